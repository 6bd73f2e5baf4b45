//! What is wrong, and what to do about it. It comes from the reports in memory and the indexes
//! of work under way, so it reads no more of the catalog however many volumes there are.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_api::{self as api, CatalogState, DriveState, NodeMode, Problem, Severity};
use baton_proto::admin::Report;
use baton_proto::limits::{EXTENT_BYTES, REPLICAS};
use baton_proto::peer::Space;
use baton_proto::{Identity, Party, Role, VolumeId};
use futures_util::future::{join_all, try_join_all};

use crate::catalog::CatalogError;
use crate::catalog::rows::{Migration, Move, Node, Placed, Rebuilt, Unfinished, VolumeName, Work};
use crate::controller::Controller;
use crate::failure::Result;
use crate::members::{Reports, Roster, STALL, Tally};

/// The longest list of volumes or migrations.
pub(super) const LISTED_MAX: usize = 50;
/// The most names in one problem's message.
pub(super) const NAMED_MAX: usize = 8;
/// Status is needed most when the catalog is slow or down.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(1);
const SLOW_FLUSH_US: u64 = 40_000;
pub(super) const STUCK_FLUSH_US: u64 = 10_000_000;
/// A node that has been away for less may have died since a peer last listed it as connected.
const START_S: u64 = 5;
const NEARLY_FULL_PERCENT: u64 = 85;

impl Controller {
    pub async fn status(&self) -> Result<api::Status> {
        self.await_admissions().await;
        let roster = self.fleet.roster();
        let reports = self.fleet.reports();
        let service = reports.service(self.unheld.list());
        let mut nodes: Vec<_> = roster.nodes.values().collect();
        nodes.sort_by_key(|node| (&node.rack, &node.name));
        let shown = nodes
            .iter()
            .map(|&node| or_else(self.show_node(node.clone()), || self.node_as_reported(node)));
        let degraded = async {
            let degraded = self.named(&service.degraded).await;
            (self.stranded(&degraded).await, degraded)
        };
        let unreadable = reports.by_targets(|report| &report.unreadable);
        let set_aside = reports.by_replicas(|report| &report.remnants);
        let volumes = async {
            let unavailable = self.named(&service.unavailable);
            let waits = self.room().waits();
            tokio::join!(
                degraded,
                unavailable,
                self.named(&unreadable),
                self.named(&set_aside),
                waits
            )
        };
        // All at once, so that the waits for a catalog which is down don't add up.
        let (nodes, volumes, rebuilding, migrations, rebuild_left_s, catalog, doubts, last_copies) = tokio::join!(
            join_all(shown.collect::<Vec<_>>()),
            volumes,
            or_else(async { self.rebuilding().await.ok() }, || None),
            or_else(async { self.migrations_under_way().await.ok() }, || None),
            or_else(async { self.rebuild_left_s().await.ok()? }, || None),
            or_else(self.catalog_problem(), || None),
            self.doubt_problems(),
            self.last_copy_problems(&reports),
        );
        let (((stranded, remedies), degraded), unavailable, unreadable, set_aside, waits) = volumes;
        let is_partial = rebuilding.is_none() || migrations.is_none();
        let (migrations, more_migrations) = migrations.unwrap_or_default();
        let (hosts, absent_hosts) = self.hosts_and_absentees(&roster);
        let mut status = api::Status {
            health: Severity::Ok,
            problems: Vec::new(),
            catalog: self.catalog_state(),
            hosts: hosts as u64,
            hosts_up: (hosts - absent_hosts.len()) as u64,
            volumes: service.served,
            snapshots: service.snapshots,
            filling: service.filling,
            nodes,
            degraded,
            stranded,
            unavailable,
            unreadable,
            set_aside,
            rebuilding: rebuilding.unwrap_or_default(),
            rebuild_left_s,
            migrations,
            more_migrations,
            waiting_for_room: waits.volumes.clone(),
            room_needed_bytes: waits.needed_bytes.clone(),
            latency: self.waits.summary(),
            versions: self.versions.show(),
        };
        let mut problems = Vec::from_iter(catalog.into_iter().chain(doubts));
        if is_partial && status.catalog == CatalogState::Current {
            problems.push(warning(
                "the catalog did not answer, so migrations and moves under way are not listed"
                    .into(),
                "Ask again. If this lasts, check etcd, or the controller's disk.",
            ));
        }
        // An old roster would mislead.
        if status.catalog != CatalogState::Old {
            problems.extend(self.volume_problems(&status, &reports));
            problems.extend(remedies);
            problems.extend(last_copies);
            problems.extend(waits.problem());
            problems.extend(self.node_problems(&status.nodes));
            problems.extend(self.control_problems(&absent_hosts));
            let stalled = Vec::from_iter(self.waits.stalled());
            let holds = or_else(super::holds::problems(self, &stalled), || Ok(Vec::new())).await;
            problems.extend(holds.unwrap_or_default());
            problems.extend(self.keys.issuer.problems(&roster));
            problems.extend(self.versions.problem());
        }
        problems.sort_by_key(|problem| std::cmp::Reverse(problem.severity));
        status.health = problems.first().map_or(Severity::Ok, |worst| worst.severity);
        status.problems = problems;
        Ok(status)
    }

    pub fn catalog_state(&self) -> CatalogState {
        match self.continuity.check() {
            Ok(()) => CatalogState::Current,
            Err(CatalogError::Old(_)) => CatalogState::Old,
            Err(_) => CatalogState::Unconfirmed,
        }
    }

    async fn catalog_problem(&self) -> Option<Problem> {
        match self.continuity.check() {
            Err(CatalogError::Old(why)) => Some(critical(
                format!("the catalog is empty or old ({why}), so calls and repairs are held"),
                "Run `baton catalog rebuild`, once every node is up. Meanwhile I/O, \
                 failover and open migrations' switches go on, and nothing is erased or closed.",
            )),
            Err(_) => Some(warning(
                "no node has confirmed yet that the catalog is current, so calls are held".into(),
                "Start the nodes. If all are gone for good, found a new cluster.",
            )),
            Ok(()) => {
                let Rebuilt { report, .. } = self.catalog.get("").await.ok()??;
                Some(warning(
                    format!(
                        "the catalog's last rebuild was incomplete: {}",
                        report.missing.first()?
                    ),
                    "Run `baton catalog rebuild --force` when the absent nodes are back. If they never will \
                     be, salvage what can be, revoke them, and run `baton catalog rebuild --force`.",
                ))
            }
        }
    }

    /// How many hosts there are, and which of them are not connected. Revoked ones don't count.
    pub fn hosts_and_absentees(&self, roster: &Roster) -> (usize, Vec<String>) {
        let mut hosts = Vec::from_iter(&roster.hosts);
        hosts.retain(|(_, name)| !roster.revoked.contains(&Identity::new(Role::Host, *name)));
        let absent = hosts.iter().filter(|(host, _)| !self.links.is_up(Party::Host(**host)));
        let mut absent: Vec<_> = absent.map(|(_, name)| (*name).clone()).collect();
        absent.sort();
        (hosts.len(), absent)
    }

    pub(super) async fn named(&self, tally: &Tally) -> api::Sample {
        let name = async |id: VolumeId| {
            let row = or_else(
                async { self.catalog.get::<VolumeName>(&id.to_string()).await.ok()? },
                || None,
            );
            row.await.map_or_else(|| Some(id.to_string()), |row| (!row.deleted).then_some(row.name))
        };
        let mut sample = api::Sample { count: tally.count(), first: Vec::new() };
        // A node that was away reports deleted volumes until it is told. Where there are some, there are often more.
        for some in Vec::from_iter(tally.listed().iter().copied()).chunks(LISTED_MAX) {
            let names = join_all(some.iter().copied().map(name).collect::<Vec<_>>()).await;
            let deleted = names.iter().filter(|name| name.is_none()).count() as u64;
            sample.count -= deleted;
            sample.first.extend(names.into_iter().flatten());
            if deleted == 0 {
                break;
            }
        }
        sample.first.truncate(LISTED_MAX);
        sample
    }

    /// Each shard takes only a few moves at a time.
    async fn rebuilding(&self) -> Result<api::Sample> {
        let mut moves = self.catalog.all::<Move>("").await?;
        // One that has given way to guests is back on its lost node, and copies nothing.
        let cluster = self.fleet.recent_cluster(self.upkeep.policy());
        moves.retain(|it| it.to.is_empty() || !it.to.iter().all(|&to| cluster.is_leaving(to)));
        let count = moves.len() as u64;
        Ok(api::Sample {
            count,
            first: moves.into_iter().take(LISTED_MAX).map(|m| m.name).collect(),
        })
    }

    /// A replica whose move has yet to begin is taken to be of its shard's average size.
    async fn rebuild_left_s(&self) -> Result<Option<u64>> {
        let sightings = self.fleet.last_sightings();
        let live = || sightings.iter().filter(|(_, it)| it.up).map(|(_, it)| &it.report);
        let per_s: u64 = live().map(|report| u64::from(report.repairs_per_s)).sum();
        if per_s == 0 {
            return Ok(None);
        }
        let leaving: Vec<_> = {
            let cluster = self.fleet.recent_cluster(self.upkeep.policy());
            sightings.iter().filter(|(shard, _)| cluster.is_leaving(*shard)).collect()
        };
        let mut extents = live().map(|report| report.flawed_extents).fold(0, u64::saturating_add);
        for (shard, sighting) in leaving {
            let Report { used_bytes, replicas, .. } = *sighting.report;
            let unmoved = self.catalog.all::<Placed>(&format!("{shard}/")).await?.len() as u64;
            let each = used_bytes.div_ceil(u64::from(replicas.max(1)) * EXTENT_BYTES as u64);
            extents = extents.saturating_add(unmoved * each);
        }
        Ok((extents > 0).then(|| extents.div_ceil(per_s)))
    }

    /// The first few, and how many more there are.
    async fn migrations_under_way(&self) -> Result<(Vec<api::Migration>, u64)> {
        let prefix = crate::catalog::Row::key(&Work::Migration.on(""));
        let open = self.catalog.all::<Unfinished>(&prefix).await?;
        let (open, more) = open.split_at(open.len().min(LISTED_MAX));
        let rows: Vec<_> =
            open.iter().map(|work| self.catalog.get::<Migration>(&work.name)).collect();
        let rows = try_join_all(rows).await?.into_iter().flatten();
        Ok((rows.map(super::migrations::shown).collect(), more.len() as u64))
    }

    fn volume_problems(&self, status: &api::Status, reports: &Reports) -> Vec<Problem> {
        let api::Status { unavailable, unreadable, set_aside, degraded, .. } = status;
        let mut problems = Vec::new();
        // Those that wait for a frozen replica have no node to bring back, and a problem of their own.
        if unavailable.count > reports.by_replicas(|report| &report.in_doubt_for_good.0).count() {
            let (count, names) = (unavailable.count, list(&unavailable.first));
            problems.push(critical(
                format!("{count} volumes have no majority, and their I/O is held: {names}"),
                "Bring their nodes back. If two of a volume's three are gone for good, \
                 `baton volume salvage` makes a new one from the third, which may lack acknowledged \
                 writes, and needs a second node in another rack.",
            ));
        }
        if unreadable.count > 0 {
            let (count, names) = (unreadable.count, list(&unreadable.first));
            problems.push(critical(
                format!("{count} volumes have unreadable blocks, with no good copy: {names}"),
                "If drives are failing, bring them back. If `baton volume copies` shows a whole \
                 remnant, salvage from that. Otherwise write or trim those blocks again, as \
                 by restoring a backup. Until then no old replica is erased, but by `baton volume write-off`.",
            ));
        }
        if set_aside.count > 0 {
            let (count, names) = (set_aside.count, list(&set_aside.first));
            problems.push(warning(
                format!("{count} volumes have a remnant, a copy that is set aside: {names}"),
                "It takes space, and may have writes that no volume has. `baton volume copies` \
                 lists them. Go back to one with `baton volume salvage`, or `baton volume discard` them.",
            ));
        }
        if degraded.count > status.stranded.count {
            let (count, names) = (degraded.count, list(&degraded.first));
            let roster = self.fleet.roster();
            let outlook = match roster.nodes_in_use().any(|node| roster.is_revoked(node)) {
                true => {
                    "A revoked node's are rebuilt elsewhere, and any other catches up once its node is up."
                }
                false => "They catch up by themselves once their nodes are up.",
            };
            problems.push(warning(
                format!("{count} volumes have a replica that is not current: {names}"),
                format!("{outlook} Restart no other node until then."),
            ));
        }
        let quarantined = reports.by_replicas(|report| &report.quarantined).count();
        if quarantined > 0 {
            problems.push(warning(
                format!(
                    "{quarantined} volumes have data in quarantine, on a disk that came back old"
                ),
                "Nothing: it is brought up to date, or erased once its volume is whole elsewhere.",
            ));
        }
        problems
    }

    fn node_problems(&self, nodes: &[api::Node]) -> Vec<Problem> {
        let roster = self.fleet.roster();
        let mut problems: Vec<_> = nodes.iter().flat_map(|node| node.problems.clone()).collect();
        let in_use: Vec<_> = nodes.iter().filter(|node| node.mode != NodeMode::Removed).collect();
        if in_use.len() < REPLICAS {
            let message =
                format!("only {} nodes have joined, and a volume needs three", in_use.len());
            problems.push(critical(message, "Start more nodes."));
        }
        let cramped: BTreeSet<_> = (self.fleet.sightings().into_iter())
            .filter(|(_, sighting)| sighting.report.health.space != Space::Ample)
            .map(|(shard, _)| roster.node_name(shard))
            .collect();
        for api::Node { name, up, mode, .. } in &in_use {
            if !up && let Some(node) = roster.nodes.get(&baton_proto::NodeId::named(name)) {
                // One that waits for a write-off is running, and is listed below.
                let is_absent = self.write_offs.of(node.id()).is_none();
                problems.extend(is_absent.then(|| self.absence(node)));
            } else if *mode == NodeMode::Draining {
                let advice = format!("After its maintenance: `baton node undrain {name}`.");
                problems.push(warning(format!("node {name} is drained"), advice));
            }
        }
        for wanted in self.write_offs.all() {
            let (name, what) = (roster.node_name(wanted.from), wanted.write_off.what);
            problems.push(warning(
                format!("node {name} waits to write off {what}, which may hold the last copy of something"),
                format!(
                    "Bring back its drives, or the other replicas' nodes, and it goes on by itself. \
                     If it has a copy from before a salvage, it needs its drives or your word. \
                     To go on without that data: `baton node drive write-off {name} --accept-data-loss`."
                ),
            ));
        }
        for node in in_use.iter().filter(|node| node.up) {
            let (name, more_room) = (&node.name, "Add drives or nodes, or delete or trim volumes.");
            if cramped.contains(name) {
                problems
                    .push(critical(format!("node {name} is full, and refuses writes"), more_room));
            } else if node.used_bytes / NEARLY_FULL_PERCENT > node.capacity_bytes / 100 {
                problems.push(warning(format!("node {name} is nearly full"), more_room));
            }
            problems.extend(node.drives.iter().filter_map(|drive| drive_problem(name, drive)));
            if node.flush_us > STUCK_FLUSH_US {
                let is_failing = node.drives.iter().any(|it| it.state == DriveState::Failing);
                let is_late = self.fleet.sightings().into_iter().any(|(shard, sighting)| {
                    sighting.report.waits_for_drive && roster.node_name(shard) == *name
                });
                let (reason, advice) = match cramped.contains(name) && !is_failing && !is_late {
                    true => ("it is out of space", more_room),
                    false => {
                        ("a drive fails its writes, or does not finish them", "Check its drives.")
                    }
                };
                let waited_s = node.flush_us / 1_000_000;
                let message =
                    format!("node {name} can't commit, for {waited_s} s so far: {reason}");
                problems.push(critical(message, advice));
            } else if let Some(api::Sickness { diagnosis, recovering, .. }) = &node.sickness {
                let tense = if *recovering { "was lately" } else { "is" };
                problems.push(warning(
                    format!("node {name} {tense} sick, with {diagnosis}"),
                    "Check its network, CPU or drives. Its targets leave by themselves, wherever \
                     both other replicas are well.",
                ));
            } else if node.flush_us > SLOW_FLUSH_US {
                let message = format!("node {name} takes {} ms to flush", node.flush_us / 1000);
                problems
                    .push(warning(message, "Check its disk. Its peers cover for it meanwhile."));
            }
        }
        problems
    }

    fn absence(&self, node: &Node) -> Problem {
        let name = &node.name;
        if self.fleet.roster().is_revoked(node) {
            return warning(
                format!("node {name} in rack {} is revoked, and can't return", node.rack),
                format!(
                    "Its replicas are rebuilt at once, as far as other nodes can take them. \
                     `baton node remove {name}` waits for that, and ends this warning."
                ),
            );
        }
        let away_s = node
            .running_shards()
            .filter_map(|s| self.fleet.away_for(s))
            .max()
            .unwrap_or_default()
            .as_secs();
        // A shard says nothing until it has made a commit. One that has frozen or lost power since
        // it spoke is still linked, for as long as its connection seems open.
        let is_starting = away_s >= START_S
            && self.versions.is_connected(&Identity::new(Role::Node, name))
            && node.running_shards().any(|shard| !self.links.is_up(Party::Shard(shard)));
        let (state, remedy) = match is_starting {
            true => (
                "has connected, but has not reported",
                "It has yet to read its logs and make a first commit: check its drives, and their \
                 free space.",
            ),
            false => ("has been down", "Start it."),
        };
        let advice = match self.upkeep.grace_s.checked_sub(away_s) {
            Some(left_s) if node.mode != NodeMode::Removing => format!(
                "{remedy} Otherwise its replicas are rebuilt elsewhere in {left_s} s, \
                 or at once after `baton node remove {name}`."
            ),
            _ => format!(
                "Its replicas are rebuilt as far as other nodes can take them: with only three racks, \
                 that needs one in rack {}. If it is gone for good: `baton node remove {name}`.",
                node.rack
            ),
        };
        let is_due = away_s > self.upkeep.grace_s || node.mode == NodeMode::Removing;
        let advice = if is_starting && is_due { format!("{remedy} {advice}") } else { advice };
        warning(format!("node {name} in rack {} {state} for {away_s} s", node.rack), advice)
    }

    fn control_problems(&self, absent: &[String]) -> Vec<Problem> {
        let mut problems = Vec::new();
        if !absent.is_empty() {
            problems.push(warning(
                format!("{} hosts are not connected: {}", absent.len(), list(absent)),
                "Start their agents. To force a VM off a dead host, migrate it and call `switch`. \
                 Revoke a host that is gone for good.",
            ));
        }
        let roster = self.fleet.roster();
        let mut stalled =
            Vec::from_iter(self.waits.stalled().into_iter().map(|it| roster.host_name(it)));
        stalled.sort();
        if !stalled.is_empty() {
            let (count, stall_s, names) = (stalled.len(), STALL.as_secs(), list(&stalled));
            problems.push(warning(
                format!(
                    "{count} hosts have requests that have waited for over {stall_s} s: {names}"
                ),
                "If no other problem explains it, check that they reach the nodes, and their \
                 volumes' limits.",
            ));
        }
        if let Some(failure) = self.fleet.catalog_failure() {
            let advice = "Check etcd, or the controller's disk. If etcd is full, compact and defragment \
                          it, and disarm its alarm. I/O and failover go on without it.";
            problems.push(warning(failure.to_string(), advice));
        }
        for peer in self.fleet.cut_off() {
            problems.push(warning(
                format!("controllers {} and {peer} can't reach each other", self.name),
                "Open their `port` to each other. Until then, nodes and hosts connect to both.",
            ));
        }
        for reason in self.fleet.turned_away().into_iter().take(NAMED_MAX) {
            problems.push(warning(reason, "Nothing that it holds is erased or closed until then."));
        }
        for (Unfinished { work, name }, failure) in self.stuck.list().iter().take(NAMED_MAX) {
            let message = format!("{} {name} is held up: {failure}", describe(*work));
            problems.push(warning(message, "It goes on by itself once that is mended."));
        }
        problems
    }
}

fn drive_problem(node: &str, drive: &api::Drive) -> Option<Problem> {
    let api::Drive { path, state, problem, .. } = drive;
    let (what, advice) = match state {
        DriveState::Failed => (
            format!(
                "has failed{}",
                problem.as_ref().map(|it| format!(": {it}")).unwrap_or_default()
            ),
            format!(
                "What it held is rebuilt from other nodes. Replace it, and then \
                 `baton node drive add {node} {path}`; or `baton node drive remove {node} {path}`."
            ),
        ),
        DriveState::Failing => (
            "is failing every operation".into(),
            "Check it. If this lasts it is written off, once its volumes are whole elsewhere."
                .into(),
        ),
        DriveState::Drained => (
            "is drained".into(),
            format!("`baton node drive remove {node} {path}`, or `undrain` it."),
        ),
        DriveState::Active | DriveState::Draining => (
            format!("can't grow: {}", problem.as_ref()?),
            "Free some room there, or add drives.".into(),
        ),
    };
    Some(warning(format!("drive {path} of node {node} {what}"), advice))
}

fn describe(work: Work) -> &'static str {
    match work {
        Work::Creation => "the creation of volume",
        Work::Attachment => "a change to attachment",
        Work::Update => "an update to the hosts of",
        Work::Migration => "migration",
        Work::Snapshot => "snapshot",
        Work::Fill => "the filling of the clone with id",
        Work::Release => "the end of the snapshot or export with id",
        Work::Erasure => "the erasure of volume",
        Work::Growth => "the growth of volume",
        Work::Deletion => "the deletion of",
        Work::Salvage => "the salvage of the volume with id",
        Work::Use => "the note of a use of the volume and snapshot with ids",
    }
}

pub(super) async fn or_else<T>(lookup: impl Future<Output = T>, fallback: impl FnOnce() -> T) -> T {
    tokio::time::timeout(CATALOG_TIMEOUT, lookup).await.unwrap_or_else(|_| fallback())
}

pub(super) fn list(names: &[String]) -> String {
    let more = if names.len() > NAMED_MAX { ", …" } else { "" };
    names[..names.len().min(NAMED_MAX)].join(", ") + more
}

pub(super) fn warning(message: String, advice: impl Into<String>) -> Problem {
    Problem { severity: Severity::Warning, message, advice: advice.into() }
}

pub(super) fn critical(message: String, advice: impl Into<String>) -> Problem {
    Problem { severity: Severity::Critical, ..warning(message, advice) }
}
