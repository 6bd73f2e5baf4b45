//! Draining and removing nodes: what an operator may ask for. The leader does the moving.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, NodeMode};
use baton_plan::domains::Level;
use baton_plan::drain::{self, Fitness};
use baton_proto::limits::{REPLICAS, REPORT_INTERVAL};
use baton_proto::peer::Space;
use baton_proto::{HostId, Member, NodeId, Party, Pin, Reader, ShardId, Since, State, VolumeId};
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::catalog::rows::{Node, RosterVersion, Volume, now_ms};
use crate::failure::{Failure, Result, known};
use crate::intent::Intent;
use crate::members::{Fleet, Registrar, Roster, Targets};
use crate::nodes::drives::Drives;
use crate::nodes::link_tests::{LinkTests, Round};
use crate::nodes::stakes::{ASKED_AT_ONCE, Stakes};
use crate::nodes::views::NodeViews;
use crate::part::part;
use crate::problems::STUCK_FLUSH_US;
use crate::remnants::Remnants;
use crate::repeat::CALL_TIMEOUT;

/// A volume that is just being created, deleted or handed over has no current follower for a
/// moment, which is no reason to refuse a drain. Nor is a cut link that the next report shows mended.
const SETTLING_TIME: Duration = REPORT_INTERVAL.saturating_add(Duration::from_millis(500));
/// After this long, a check leaves the other volumes to the call's repeat.
const ASKING_TIME: Duration = CALL_TIMEOUT.checked_div(2).unwrap();
/// That repeat may come by way of two other controllers.
pub const RESUMED_WITHIN: Duration = CALL_TIMEOUT.saturating_mul(2);
/// Volumes have only two replicas for as long as a window lasts.
const WINDOW_S_MAX: u64 = 24 * 3600;

pub fn check_window(window_s: Option<u64>) -> Result<()> {
    match window_s > Some(WINDOW_S_MAX) {
        true => Err(Failure::Malformed(format!("a window is at most {WINDOW_S_MAX} s"))),
        false => Ok(()),
    }
}

/// For a window that begins now.
pub fn window_end(window_s: Option<u64>) -> Since<19, u64> {
    Since(window_s.map_or(0, |it| now_ms() + 1000 * it))
}

/// The node, the others that stop with it, and the volumes that are exempt.
type Check = (NodeId, BTreeSet<NodeId>, BTreeSet<VolumeId>);

/// How far a check has come, on a node with more volumes than one call can ask.
struct Progress {
    next: VolumeId,
    at: Instant,
    /// It counts only while no member has changed, and nothing has failed.
    cluster: (Option<RosterVersion>, Instant),
}

/// Those who use a volume, and the members by way of which they may reach it.
struct Users {
    volume: String,
    hosts: BTreeSet<HostId>,
    clones: Vec<VolumeId>,
    stopping: Vec<Member>,
    /// Only voters.
    staying: Vec<Member>,
}

impl Users {
    fn of(volume: &Volume, state: &State, node: &Node, stays: impl Fn(ShardId) -> bool) -> Self {
        let (stopping, mut staying): (Vec<Member>, Vec<_>) =
            state.members.iter().partition(|it| it.shard.node == node.id());
        staying.retain(|it| it.is_voter() && stays(it.shard));
        let mut hosts = BTreeSet::from_iter(state.snapshots.hosts());
        hosts.extend(state.ownership.owner.as_ref().map(|it| it.grant.host));
        hosts.extend(state.ownership.offered.as_ref().map(|it| it.grant.host));
        let clones = state.snapshots.clones().collect();
        Self { volume: volume.name.clone(), hosts, clones, stopping, staying }
    }
}

fn fills_from_replicas(clone: &Volume) -> bool {
    clone.source.as_ref().is_some_and(|it| it.placement.remnant().is_none())
}

part! {
    pub struct NodeModes {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        stakes: Arc<Stakes>,
        drives: Arc<Drives>,
        node_views: Arc<NodeViews>,
        remnants: Arc<Remnants>,
        link_tests: Arc<LinkTests>,
    }
    owns {
        unfinished: Mutex<BTreeMap<Check, Progress>>,
    }
}

impl NodeModes {
    /// Changes nothing, and so can't undo an undrain.
    pub async fn check_drain(&self, name: &str) -> Result<api::Node> {
        let ended = || Failure::Changed("drain of node", name.to_owned());
        let node: Node = self.catalog.known("node", name).await?;
        if node.mode != NodeMode::Draining {
            return Err(ended());
        }
        self.check_spare(&node, &*self.registrar.refresh().await?).await?;
        self.fleet.await_reports().await;
        Some(self.node_views.get(name).await?)
            .filter(|it| it.mode == api::NodeMode::Draining)
            .ok_or_else(ended)
    }

    /// On a node that is drained already, a window replaces the one that it has.
    pub async fn drain(
        &self,
        name: &str,
        window_s: Option<u64>,
        intent: &Intent,
    ) -> Result<api::Node> {
        check_window(window_s)?;
        self.set_for(name, NodeMode::Draining, window_s, intent).await
    }

    pub async fn set(&self, name: &str, mode: NodeMode, intent: &Intent) -> Result<api::Node> {
        self.set_for(name, mode, None, intent).await
    }

    async fn set_for(
        &self,
        name: &str,
        mode: NodeMode,
        window_s: Option<u64>,
        intent: &Intent,
    ) -> Result<api::Node> {
        let mut transaction = self.catalog.transaction();
        // Two nodes that may each go, but not both, must not be let go at once.
        transaction.get::<RosterVersion>("").await?;
        let mut node: Node = known(transaction.get(name).await?, "node", name)?;
        let roster = self.registrar.refresh().await?;
        let is_repeat = (node.mode == mode && window_s.is_none()) || node.mode == NodeMode::Removed;
        if !is_repeat {
            intent.check_cluster(&mut transaction).await?;
        }
        match (node.mode, mode) {
            // It still votes, and one mode can't say both that it is leaving and that it may be down.
            (NodeMode::Removing, NodeMode::Draining) => {
                return Err(Failure::BeingRemoved(node.name));
            }
            (NodeMode::Removing | NodeMode::Removed, NodeMode::Draining | NodeMode::Removing) => {
                return Ok(self.node_views.show(node).await);
            }
            (NodeMode::Removed, _) => {
                return Err(Failure::Expelled(node.name));
            }
            // It only looks again. A commit that met an undrain would be repeated, and undo that.
            (NodeMode::Draining, NodeMode::Draining) if window_s.is_none() => {
                self.check_spare(&node, &roster).await?;
                self.fleet.await_reports().await;
                return self.node_views.get(name).await;
            }
            (_, NodeMode::Draining) => self.check_spare(&node, &roster).await?,
            (_, NodeMode::Removing) => self.check_replaceable(&node, &roster).await?,
            _ => {}
        }
        node.was_drained = (node.mode, mode) == (NodeMode::Draining, NodeMode::Removing);
        node.mode = mode;
        node.window_ends_ms = window_end(window_s);
        node.zone.0 = roster.zone_for(Some(&node), node.zone());
        node.needed_by.clear();
        transaction.put(&node);
        self.registrar.commit(transaction).await?;
        if mode != NodeMode::Removing {
            self.fleet.await_reports().await;
        }
        Ok(self.node_views.show(node).await)
    }

    async fn check_spare(&self, node: &Node, roster: &Roster) -> Result<()> {
        self.check_spare_with(node, &BTreeSet::new(), roster).await
    }

    /// Every volume on the node must have a majority elsewhere that is current, and here to stay
    /// though the `others` stop too.
    pub async fn check_spare_with(
        &self,
        node: &Node,
        others: &BTreeSet<NodeId>,
        roster: &Roster,
    ) -> Result<()> {
        self.check_spare_but_for(node, others, &BTreeSet::new(), roster).await
    }

    /// The same, where the node has no voter of the `exempt` volumes.
    pub async fn check_spare_but_for(
        &self,
        node: &Node,
        others: &BTreeSet<NodeId>,
        exempt: &BTreeSet<VolumeId>,
        roster: &Roster,
    ) -> Result<()> {
        let fitness = |shard: ShardId| {
            let node = roster.nodes.get(&shard.node);
            let health = self.fleet.sighting(shard).map(|it| it.report.health);
            let mut drives = node.into_iter().flat_map(|it| self.drives.reported(it));
            Fitness {
                may_stop: others.contains(&shard.node)
                    || node.is_some_and(|it| it.mode == NodeMode::Draining || it.was_drained),
                commits: drives.all(|it| it.state != api::DriveState::Failing)
                    && health.is_none_or(|it| u64::from(it.flush_us) <= STUCK_FLUSH_US),
                has_room: health.is_none_or(|it| it.space == Space::Ample),
            }
        };
        let obstacle = |shard: ShardId| {
            let other = roster.nodes.get(&shard.node).filter(|it| it.name != node.name)?;
            let name = &other.name;
            match other.mode {
                _ if others.contains(&shard.node) => {
                    Some(format!(". It is on {name} too, so stop those two apart"))
                }
                NodeMode::Draining => {
                    Some(format!(". It is on {name} too, which is drained: undrain that first"))
                }
                _ => None,
            }
        };
        let name_cut = |ends: [ShardId; 2]| {
            let [a, b] = ends.map(|it| roster.node_name(it));
            format!(". It is on {a} and {b} too, which can't reach each other")
        };
        let cut = |rest: &[ShardId]| {
            let &[a, b] = rest else { return None };
            let is_cut = self.fleet.is_up(a) && self.fleet.is_up(b) && self.fleet.is_cut(a, b);
            is_cut.then(|| name_cut([a, b]))
        };
        let round = self.link_tests.begin();
        let stays = |shard: ShardId| shard.node != node.id() && !fitness(shard).may_stop;
        let remnants = self.stakes.remnants_on(node).await?;
        let check = async |(id, name): &(VolumeId, Option<String>)| {
            if remnants.contains(id) {
                self.check_remnants(node, *id).await?;
            }
            let deadline = Instant::now() + SETTLING_TIME;
            while let Some(name) = name
                && let Some(volume) = self.catalog.get::<Volume>(name).await?
                && volume.id == *id
                // That has no majority to lose.
                && !self.targets.is_dormant(&volume).await
            {
                let is_last_look = Instant::now() >= deadline;
                let described = self.targets.describe(&volume).await.ok();
                let target = described.as_ref().map(|it| it.target);
                // With no report from either end, nothing is known of a link between followers.
                let are_linked = |a, b| {
                    target.is_some_and(|it| it == a || it == b)
                        || ((self.fleet.is_up(a) || self.fleet.is_up(b))
                            && !self.fleet.is_cut(a, b))
                };
                let replicas = described.as_ref().map_or(&[][..], |it| &it.description.replicas);
                let (placed, leaving) =
                    (volume.placement.shards, &Vec::from_iter(volume.leaving.clone()));
                let found = drain::Volume { replicas, placed, leaving };
                if found.can_spare(node.id(), fitness, are_linked) {
                    let Some(described) = &described else { break };
                    let users = Users::of(&volume, &described.description.state, node, stays);
                    let cuts = round.cuts(&users.staying).await;
                    let passed = |a, b| !cuts.contains(&[a, b]) && !cuts.contains(&[b, a]);
                    let has_majority = cuts.is_empty()
                        || found
                            .can_spare(node.id(), fitness, |a, b| are_linked(a, b) && passed(a, b));
                    if !has_majority {
                        let (node, volume) = (node.name.clone(), volume.name);
                        let obstacles = cuts.into_iter().map(name_cut).collect();
                        return Err(Failure::WouldLoseMajority { node, volume, obstacles });
                    }
                    return Ok(Some(users));
                }
                if is_last_look {
                    let rest = Vec::from_iter(placed.into_iter().filter(|it| it.node != node.id()));
                    let (node, volume) = (node.name.clone(), volume.name);
                    tracing::info!(node, volume, ?replicas, "refused a drain");
                    let obstacles =
                        placed.into_iter().filter_map(obstacle).chain(cut(&rest)).collect();
                    return Err(Failure::WouldLoseMajority { node, volume, obstacles });
                }
                tokio::time::sleep(SETTLING_TIME / 6).await;
            }
            Ok(None)
        };
        let (key, cluster) = (
            (node.id(), others.clone(), exempt.clone()),
            (roster.version, self.fleet.unsettled_at()),
        );
        self.unfinished
            .lock()
            .retain(|_, it| it.cluster == cluster && it.at.elapsed() < RESUMED_WITHIN);
        let first = self.unfinished.lock().remove(&key).map(|it| it.next).unwrap_or_default();
        let (stakes, began) = (self.stakes.of(node).await?, Instant::now());
        // A volume that has left the node may still have a remnant there. Only the others are named.
        let mut volumes = BTreeMap::from_iter(remnants.iter().map(|&id| (id, None)));
        let stakes = stakes.into_iter().filter(|it| !exempt.contains(&it.id));
        volumes.extend(stakes.map(|it| (it.id, Some(it.name))));
        // It takes long to find that a link is silent, so the next volumes are asked meanwhile.
        let (mut tests, mut next) = (FuturesUnordered::new(), None);
        for some in Vec::from_iter(volumes.split_off(&first)).chunks(ASKED_AT_ONCE) {
            if began.elapsed() > ASKING_TIME {
                next = Some(some[0].0);
                break;
            }
            let mut checks = try_join_all(Vec::from_iter(some.iter().map(check)));
            let users = loop {
                tokio::select! {
                    users = &mut checks => break users?,
                    Some::<Result<()>>(tested) = tests.next() => tested?,
                }
            };
            for users in users.into_iter().flatten() {
                tests.push(self.check_users(node, users, &stays, &round, roster));
            }
        }
        tests.try_collect::<()>().await?;
        let Some(next) = next else { return Ok(()) };
        self.unfinished.lock().insert(key, Progress { next, at: Instant::now(), cluster });
        Err(Failure::TimedOut)
    }

    /// No host, and no shard of a clone that still fills, may reach the volume only by way of the node.
    async fn check_users(
        &self,
        node: &Node,
        Users { volume, hosts, clones, stopping, staying }: Users,
        stays: &(dyn Fn(ShardId) -> bool + Sync),
        round: &Round<'_>,
        roster: &Roster,
    ) -> Result<()> {
        let test = async |user: Party, refusal: Failure| {
            if round.strands(user, &stopping, &staying).await { Err(refusal) } else { Ok(()) }
        };
        let (names, mut tests) = (|| (node.name.clone(), volume.clone()), Vec::new());
        for id in hosts {
            let ((node, volume), host) = (names(), roster.host_name(id));
            tests.push(test(Party::Host(id), Failure::WouldStrandHost { node, volume, host }));
        }
        for id in clones {
            let Some(clone) = self.catalog.volume(id).await? else { continue };
            let shards = clone.placement.shards.into_iter().chain(clone.leaving.iter().copied());
            for shard in shards.filter(|&it| stays(it) && fills_from_replicas(&clone)) {
                let ((node, volume), on) = (names(), roster.node_name(shard));
                let refusal =
                    Failure::WouldStrandClone { node, volume, clone: clone.name.clone(), on };
                tests.push(test(Party::Shard(shard), refusal));
            }
        }
        try_join_all(tests).await.map(drop)
    }

    /// Nothing stands in for a remnant that is being read.
    async fn check_remnants(&self, node: &Node, id: VolumeId) -> Result<()> {
        let Some(volume) = self.catalog.volume(id).await? else { return Ok(()) };
        for shard in node.running_shards().filter(|&it| self.fleet.is_up(it)) {
            for remnant in self.remnants.on(shard, id).await? {
                for pin in remnant.state.snapshots.pins() {
                    if self.remnants.is_wanted(id, pin).await?
                        && !self.reads_replicas(&volume, pin).await?
                    {
                        let (node, volume) = (node.name.clone(), volume.name);
                        return Err(Failure::RemnantIsRead { node, volume });
                    }
                }
            }
        }
        Ok(())
    }

    /// A remnant keeps the pins that it had as a replica. Their clones fill from the volume itself,
    /// while that is served.
    async fn reads_replicas(&self, volume: &Volume, pin: &Pin) -> Result<bool> {
        let Reader::Clone(clone) = pin.reader else { return Ok(false) };
        Ok(self.catalog.volume(clone).await?.is_some_and(|it| fills_from_replicas(&it))
            && self.targets.is_served(volume).await)
    }

    /// Three nodes must be left, and as many racks or zones, up to three, unless the node is dead anyway.
    async fn check_replaceable(&self, node: &Node, roster: &Roster) -> Result<()> {
        let stays = |other: &&Node| other.name != node.name && roster.is_staying(other);
        let others: Vec<_> = roster.nodes_in_use().filter(stays).collect();
        let is_last_in = |level: Level| {
            let left = BTreeSet::from_iter(
                others.iter().filter_map(|it| level.domain(&it.zone.0, &it.rack)),
            );
            let own = level.domain(&node.zone.0, &node.rack);
            left.len() < REPLICAS && own.is_some_and(|it| !left.contains(it))
        };
        let is_needed = others.len() < REPLICAS
            || (is_last_in(roster.domains.level()) && self.node_views.as_reported(node).up);
        // An empty node may be where another's replicas are to go.
        let is_leaving = |it: &&Node| it.name == node.name || it.mode == NodeMode::Removing;
        for leaving in roster.nodes.values().filter(is_leaving).filter(|_| is_needed) {
            if !self.stakes.placed_on(leaving).await?.is_empty() {
                return Err(Failure::Irreplaceable(node.name.clone()));
            }
        }
        Ok(())
    }
}
