//! Nodes and hosts, as an operator sees and steers them. The leader does the moving.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use baton_api::{self as api, NodeMode, Page, Paging, Problem};
use baton_proto::health::Verdict;
use baton_proto::limits::{REPLICAS, REPORT_INTERVAL};
use baton_proto::peer::Space;
use baton_proto::{Condition, Identity, Member, Party, Role, ShardId, VolumeId, is_quorum};
use futures_util::future::{join_all, try_join_all};

use super::known;
use super::status::{NAMED_MAX, STUCK_FLUSH_US, list, or_else, warning};
use crate::catalog::rows::{Host, Node, Placed, RosterVersion, Volume};
use crate::catalog::rows::{Left, Move, VolumeName};
use crate::catalog::{Row, Transaction};
use crate::controller::Controller;
use crate::failure::{CONTENDED, Failure, Result, check_name};
use crate::keys::enrolments;
use crate::members::Roster;

/// How many volumes a drain asks at a time whether they can spare the node.
pub(super) const ASKED_AT_ONCE: usize = 256;
/// A volume that is just being created, deleted or handed over has no current follower for a
/// moment, which is no reason to refuse a drain.
const SETTLING_TIME: Duration = Duration::from_secs(1);

/// A volume that a node may have a copy of.
pub struct Stake {
    pub id: VolumeId,
    pub name: String,
    /// Where it is placed, where it is moving from, and where on that node it may have been left.
    pub shards: BTreeSet<ShardId>,
}

impl Controller {
    pub async fn node(&self, name: &str) -> Result<api::Node> {
        self.await_admissions().await;
        Ok(self.show_node(self.row("node", name).await?).await)
    }

    pub async fn nodes(&self, paging: &Paging) -> Result<Page<api::Node>> {
        self.await_admissions().await;
        self.page(paging, |node| self.show_node(node)).await
    }

    pub(super) async fn await_admissions(&self) {
        if self.catalog.is_open() {
            self.fleet.await_admissions(|it| self.links.is_responsive(Party::Shard(it))).await;
        }
    }

    pub(super) async fn show_node(&self, node: Node) -> api::Node {
        let mut shown = self.node_as_reported(&node);
        // A removal's progress must show even if the node is dead.
        if node.mode == NodeMode::Removed {
            shown.replicas = 0;
        } else if node.mode == NodeMode::Removing
            && let Ok(placed) = self.placed_on(&node).await
        {
            shown.replicas = placed.len() as u64;
            shown.problems.extend(self.lack_of_places(&node).await);
        }
        shown
    }

    /// Only its first few volumes are asked. The others leave, and then those that can't come first.
    async fn lack_of_places(&self, node: &Node) -> Option<Problem> {
        let prefix = format!("{}/", node.id());
        let placed = self.catalog.page::<Placed>(&prefix, None, NAMED_MAX).await.ok()?;
        let ask = async |placed: &Placed| {
            let volume = self.catalog.get::<Volume>(&placed.name).await.ok()??;
            let description = self.targets.describe(&volume).await.ok()?.description;
            let cluster = self.fleet.recent_cluster(self.upkeep.policy());
            (!cluster.can_leave(node.id(), &description)).then_some(volume.name)
        };
        let asked: Vec<_> = placed.iter().map(|it| or_else(ask(it), || None)).collect();
        let stuck: Vec<_> = join_all(asked).await.into_iter().flatten().collect();
        let (Node { name, rack, .. }, volumes) = (node, list(&stuck));
        (!stuck.is_empty()).then(|| {
            warning(
                format!("node {name} can't be removed yet: no other node can take its replicas of {volumes}"),
                format!("Add a node or free space, in rack {rack} or in one that those volumes don't use. Or end the removal: `baton node undrain {name}`."),
            )
        })
    }

    pub fn node_as_reported(&self, node: &Node) -> api::Node {
        let sightings: Vec<_> =
            node.running_shards().filter_map(|shard| self.fleet.sighting(shard)).collect();
        let last = || sightings.iter().map(|sighting| &sighting.report);
        let live =
            || sightings.iter().filter(|sighting| sighting.up).map(|sighting| &sighting.report);
        let account = self.room().account(node.id()).unwrap_or_default();
        api::Node {
            name: node.name.clone(),
            rack: node.rack.clone(),
            address: node.address.to_string(),
            shards: node.shard_count,
            retiring_shards: node.retiring,
            up: live().count() >= node.shard_count.into(),
            mode: match node.mode {
                NodeMode::Removed if !self.fleet.roster().is_expelled(node.id()) => {
                    NodeMode::Removing
                }
                mode => mode,
            },
            used_bytes: last().map(|report| report.used_bytes).fold(0, u64::saturating_add),
            capacity_bytes: last().map(|report| report.capacity_bytes).fold(0, u64::saturating_add),
            reserved_bytes: account.reserved_bytes,
            free_for_copies_bytes: account.free_bytes(),
            replicas: last().map(|report| u64::from(report.replicas)).sum(),
            targets: live().map(|report| u64::from(report.targets)).sum(),
            requests_per_s: live()
                .map(|report| report.activity.requests)
                .fold(0, u64::saturating_add),
            replica_writes_per_s: live()
                .map(|report| report.activity.writes)
                .fold(0, u64::saturating_add),
            flush_us: live().map(|report| report.health.flush_us).max().unwrap_or(0).into(),
            sickness: sickness(live().map(|report| report.verdict)),
            degraded: live().map(|report| u64::from(report.degraded.count)).sum(),
            rebuilding_extents: live()
                .map(|report| report.flawed_extents)
                .fold(0, u64::saturating_add),
            drives: self.reported_drives(node),
            problems: self.removal_problems(node),
            write_off: (self.write_offs.of(node.id()).map(|it| it.write_off))
                .map(|it| api::WriteOff { id: it.id, what: it.what }),
        }
    }

    fn removal_problems(&self, node: &Node) -> Vec<Problem> {
        let (Node { name, rack, .. }, mut problems) = (node, Vec::new());
        if node.is_staying() {
            return problems;
        }
        if !node.needed_by.is_empty() {
            let volumes = list(&Vec::from_iter(node.needed_by.iter().cloned()));
            problems.push(warning(
                format!(
                    "node {name} can't be removed yet: it may have the last copy of writes to \
                     {volumes}"
                ),
                format!(
                    "If `baton volume copies` shows that copy as a remnant, salvage from it or \
                     `baton volume discard` it. Any other goes once its volume is healthy. \
                     To give them up: `baton cert revoke node {name}`."
                ),
            ));
        }
        let roster = self.fleet.roster();
        let is_down = |it: &Node| !it.running_shards().any(|shard| self.fleet.is_up(shard));
        if node.mode == NodeMode::Removed
            && !roster.is_expelled(node.id())
            && roster.nodes_in_use().any(is_down)
        {
            problems.push(warning(
                format!(
                    "the removal of node {name} ends once a majority of the nodes has saved it"
                ),
                "Start those that are down, or `baton cert revoke` those that are lost.",
            ));
        }
        let staying = roster.nodes.values().filter(|other| other.is_staying());
        let racks: BTreeSet<_> = staying.map(|other| &other.rack).collect();
        let former: BTreeSet<_> = roster.nodes.values().map(|other| &other.rack).collect();
        if racks.len() < REPLICAS && former.len() >= REPLICAS && !racks.contains(rack) {
            let left = racks.len();
            problems.push(warning(
                format!(
                    "without node {name} there are only {left} racks, so the loss of one can stop \
                     volumes and lose acknowledged writes"
                ),
                "Add a node in a third rack. The volumes then spread out by themselves.",
            ));
        }
        problems
    }

    /// Changes nothing, and so can't undo an undrain.
    pub async fn check_drain(&self, name: &str) -> Result<api::Node> {
        let ended = || Failure::Changed("drain of node", name.to_owned());
        let node: Node = self.row("node", name).await?;
        if node.mode != NodeMode::Draining {
            return Err(ended());
        }
        self.check_spare(&node, &*self.registrar.refresh().await?).await?;
        self.await_reports().await;
        Some(self.node(name).await?)
            .filter(|it| it.mode == api::NodeMode::Draining)
            .ok_or_else(ended)
    }

    pub async fn set_node_mode(&self, name: &str, mode: NodeMode) -> Result<api::Node> {
        let mut transaction = self.catalog.transaction();
        // Two nodes that may each go, but not both, must not be let go at once.
        transaction.get::<RosterVersion>("").await?;
        let mut node: Node = known(transaction.get(name).await?, "node", name)?;
        let roster = self.registrar.refresh().await?;
        match (node.mode, mode) {
            // It still votes, and one mode can't say both that it is leaving and that it may be down.
            (NodeMode::Removing, NodeMode::Draining) => {
                return Err(Failure::BeingRemoved(node.name));
            }
            (NodeMode::Removing | NodeMode::Removed, NodeMode::Draining | NodeMode::Removing) => {
                return Ok(self.show_node(node).await);
            }
            (NodeMode::Removed, _) if enrolments::has_roster(&mut transaction).await? => {
                return Err(Failure::Expelled(node.name));
            }
            // It only looks again. A commit that met an undrain would be repeated, and undo that.
            (NodeMode::Draining, NodeMode::Draining) => {
                self.check_spare(&node, &roster).await?;
                self.await_reports().await;
                return self.node(name).await;
            }
            (_, NodeMode::Draining) => self.check_spare(&node, &roster).await?,
            (_, NodeMode::Removing) => self.check_replaceable(&node, &roster).await?,
            _ => {}
        }
        node.was_drained = (node.mode, mode) == (NodeMode::Draining, NodeMode::Removing);
        node.mode = mode;
        node.needed_by.clear();
        transaction.put(&node);
        self.registrar.commit(transaction).await?;
        if mode != NodeMode::Removing {
            self.await_reports().await;
        }
        Ok(self.show_node(node).await)
    }

    /// A drain is done when the node shows no targets, so no earlier report may be shown: it may
    /// be from before the node had any. Likewise, after a restart, for other nodes' reports of
    /// what it still lacks.
    pub(super) async fn await_reports(&self) {
        let now = Instant::now();
        while self.fleet.sightings().iter().any(|(_, sighting)| sighting.at < now) {
            tokio::time::sleep(REPORT_INTERVAL / 20).await;
        }
    }

    pub async fn placed_on(&self, node: &Node) -> Result<Vec<Placed>> {
        Ok(self.catalog.all(&format!("{}/", node.id())).await?)
    }

    /// A replica that is being moved is placed elsewhere already, but it votes until the move ends.
    /// The tables are read in the order in which a copy passes through them, so none is missed.
    pub async fn stakes(&self, node: &Node) -> Result<Vec<Stake>> {
        let placed = self.placed_on(node).await?.into_iter();
        let mut all: Vec<_> = placed.map(|it| (it.id, it.name, it.shards.to_vec())).collect();
        for Move { id, name, from, to } in self.catalog.all("").await? {
            let mut shards = [from, to].concat();
            // A move does not name the replicas that stay where they are.
            if shards.iter().any(|shard| shard.node == node.id()) {
                let volume = self.catalog.get::<Volume>(&name).await?.filter(|it| it.id == id);
                shards.extend(volume.into_iter().flat_map(|it| it.placement.shards));
            }
            all.push((id, name, shards));
        }
        for Left { id, .. } in self.catalog.all(&format!("{}/", node.id())).await? {
            let name = self.catalog.get::<VolumeName>(&id.to_string()).await?;
            if let Some(VolumeName { name, deleted: false, .. }) = name {
                let volume: Volume = self.catalog.get(&name).await?.ok_or(CONTENDED)?;
                let shards = volume.placement.shards.into_iter().chain(volume.leaving);
                all.push((id, name, shards.chain(node.running_shards()).collect()));
            }
        }
        let mut stakes = BTreeMap::new();
        for (id, name, shards) in all {
            let stake = stakes.entry(id).or_insert(Stake { id, name, shards: BTreeSet::new() });
            stake.shards.extend(shards);
        }
        let is_own = |stake: &Stake| stake.shards.iter().any(|shard| shard.node == node.id());
        Ok(stakes.into_values().filter(is_own).collect())
    }

    /// The placer may have yet to hear of a removal, and nothing moves a replica off a node whose
    /// removal is complete. So the transaction commits only while these shards' nodes are to stay.
    pub async fn check_staying(
        &self,
        transaction: &mut Transaction,
        shards: &[ShardId],
    ) -> Result<()> {
        let roster = self.fleet.roster();
        let names: Vec<_> = shards.iter().map(|&shard| roster.node_name(shard)).collect();
        if transaction.get_each::<Node>(&names).await?.iter().flatten().all(Node::is_staying) {
            return Ok(());
        }
        self.registrar.refresh().await?;
        Err(CONTENDED)
    }

    /// Every volume on the node must have a majority elsewhere that is current, and here to stay.
    async fn check_spare(&self, node: &Node, roster: &Roster) -> Result<()> {
        let stays = |shard: ShardId| {
            let may_stop = |it: &Node| it.mode == NodeMode::Draining || it.was_drained;
            shard.node != node.id() && !roster.nodes.get(&shard.node).is_some_and(may_stop)
        };
        // An idle volume's replica is current though its node could commit nothing.
        let report = |shard| self.fleet.sighting(shard).map(|it| it.report);
        let commits = |shard: ShardId| {
            let is_failing = |node| {
                self.reported_drives(node).iter().any(|it| it.state == api::DriveState::Failing)
            };
            !roster.nodes.get(&shard.node).is_some_and(is_failing)
                && report(shard).is_none_or(|it| u64::from(it.health.flush_us) <= STUCK_FLUSH_US)
        };
        let has_room = |shard| report(shard).is_none_or(|it| it.health.space == Space::Ample);
        let check = async |stake: &Stake| {
            let deadline = Instant::now() + SETTLING_TIME;
            while let Some(volume) = self.catalog.get::<Volume>(&stake.name).await?
                && volume.id == stake.id
            {
                let is_last_look = Instant::now() >= deadline;
                let described = self.targets.describe(&volume).await;
                let replicas = described.map(|it| it.description.replicas).unwrap_or_default();
                let members: Vec<_> = replicas.iter().map(|(member, _)| *member).collect();
                let is_current =
                    |member: &Member| replicas.contains(&(*member, Condition::Current));
                let placed = volume.placement.shards;
                let mut homes = members.iter().map(|it| it.shard).chain(placed);
                // With no target to name the members, any shard that it is leaving may have one.
                let is_here = |shard: ShardId| shard.node == node.id();
                let is_leaving = members.is_empty() && volume.leaving.iter().copied().any(is_here);
                let is_spared = !is_leaving && !homes.any(is_here);
                // A volume that takes no writes as it is loses none, and its nodes may need restarts for room.
                let is_full = !is_quorum(&members, |it| has_room(it.shard));
                let has_majority = is_quorum(&members, |it| {
                    stays(it.shard)
                        && is_current(it)
                        && commits(it.shard)
                        && (is_full || has_room(it.shard))
                });
                // A move may end while the node is away.
                let will_have = !placed.into_iter().any(is_here)
                    || placed.into_iter().filter(|&shard| stays(shard)).count() > REPLICAS / 2;
                if is_spared || (has_majority && will_have) {
                    break;
                }
                if is_last_look {
                    let (node, volume) = (node.name.clone(), volume.name);
                    tracing::info!(node, volume, ?replicas, "refused a drain");
                    return Err(Failure::WouldLoseMajority { node, volume });
                }
                tokio::time::sleep(SETTLING_TIME / 4).await;
            }
            Ok(())
        };
        for some in self.stakes(node).await?.chunks(ASKED_AT_ONCE) {
            let checks: Vec<_> = some.iter().map(check).collect();
            try_join_all(checks).await?;
        }
        Ok(())
    }

    /// Three nodes must be left, and as many racks, up to three, unless the node is dead anyway.
    async fn check_replaceable(&self, node: &Node, roster: &Roster) -> Result<()> {
        let stays = |other: &&Node| other.name != node.name && other.mode != NodeMode::Removing;
        let others: Vec<_> = roster.nodes_in_use().filter(stays).collect();
        let racks: BTreeSet<_> = others.iter().map(|other| &other.rack).collect();
        let loses_rack = racks.len() < REPLICAS && !racks.contains(&node.rack);
        let is_needed = others.len() < REPLICAS || (loses_rack && self.node_as_reported(node).up);
        // An empty node may be where another's replicas are to go.
        let is_leaving = |it: &&Node| it.name == node.name || it.mode == NodeMode::Removing;
        for leaving in roster.nodes.values().filter(is_leaving).filter(|_| is_needed) {
            if !self.placed_on(leaving).await?.is_empty() {
                return Err(Failure::Irreplaceable(node.name.clone()));
            }
        }
        Ok(())
    }

    pub async fn host(&self, name: &str) -> Result<api::Host> {
        Ok(self.show_host(self.row("host", name).await?))
    }

    pub async fn hosts(&self, paging: &Paging) -> Result<Page<api::Host>> {
        self.page(paging, |host| async { self.show_host(host) }).await
    }

    fn show_host(&self, host: Host) -> api::Host {
        api::Host { up: self.links.is_up(Party::Host(host.id())), name: host.name }
    }

    pub async fn revoke(&self, revocation: &api::Revocation) -> Result<api::Revocation> {
        check_name(&revocation.name)?;
        let role = Role::from(revocation.role);
        if role == Role::Control && revocation.name == self.name {
            return Err(Failure::OwnRevocation(self.name.clone()));
        }
        let mut transaction = self.catalog.transaction();
        let member = Identity::new(role, &revocation.name);
        self.keys.invitations.check_revocable(&member).await?;
        // Or a late copy of this commit would put back an old version of the roster.
        if transaction.get::<Identity>(&member.key()).await?.is_none()
            && role == Role::Node
            && let Some(node) = transaction.get::<Node>(&member.name).await?
            && node.mode != NodeMode::Removed
        {
            transaction.put(&Node { has_lost_disk: baton_proto::Since(true), ..node });
        }
        transaction.put(&member);
        self.registrar.commit(transaction).await?;
        self.registrar.confirm_revocation(&member).await?;
        Ok(revocation.clone())
    }

    pub async fn revocations(&self, paging: &Paging) -> Result<Page<api::Revocation>> {
        self.page(paging, |Identity { role, name }| async move {
            api::Revocation { role: role.into(), name }
        })
        .await
    }
}

/// That of the worst of a node's shards.
fn sickness(verdicts: impl Iterator<Item = Verdict>) -> Option<api::Sickness> {
    let diagnosed = verdicts.filter_map(|verdict| Some((verdict.is_sick(), verdict.diagnosis()?)));
    let (is_sick, diagnosis) = diagnosed.max_by_key(|(is_sick, it)| (*is_sick, it.latency_us))?;
    Some(api::Sickness {
        diagnosis: diagnosis.to_string(),
        latency_us: diagnosis.latency_us.into(),
        peers_latency_us: diagnosis.peers_latency_us.into(),
        recovering: !is_sick,
    })
}
