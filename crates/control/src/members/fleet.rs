//! What this controller has heard of the members, and the placer that goes by it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::NodeMode;
use baton_plan::cluster::{Cluster, Mode, NodeState, Policy, ShardState};
use baton_plan::placement::{Load, Placer, Site};
use baton_proto::admin::{Cause, Report};
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::peer::{Health, Space};
use baton_proto::{ControlId, Generation, Identity, Party, ShardId, VolumeId};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::{Reports, Roster};
use crate::catalog::rows::Node;
use crate::failure::Failure;
use crate::problems::STUCK_FLUSH_US;

/// A shard that has missed this many reports counts as down. It takes fewer to give up a silent
/// gateway, and to report through another.
const REPORTS_MISSED_MAX: u32 = 4;
/// A node is admitted on its next report, or else on the one after.
const ADMISSION_TIME: Duration = REPORT_INTERVAL.saturating_mul(REPORTS_MISSED_MAX - 1);
/// A running member finds a new controller within this time. It dials at least once a second.
const DIALLING_TIME: Duration = baton_proto::limits::GATEWAY_SILENCE;
/// How many reports a shard's load is averaged over, roughly.
const SMOOTHING: f64 = 10.0;
const TURNED_AWAY_MAX: usize = 64;
/// No honest report names a higher id or generation, and to follow one would use the numbers up.
const NUMBER_MAX: u64 = 1 << 47;

pub struct Fleet {
    inner: Mutex<Inner>,
    /// With when it was made, and how many shards had reported by then.
    recent: Mutex<Option<(Instant, usize, Cluster)>>,
}

struct Inner {
    roster: Arc<Roster>,
    sightings: HashMap<ShardId, Sighting>,
    /// For each shard that has not been sighted: the longest that a peer has missed it, as of when.
    missed: HashMap<ShardId, (Duration, Instant)>,
    placer: Placer,
    started: Instant,
    /// When a shard last came or went, or a target last failed.
    unsettled: Instant,
    turned_away: BTreeMap<Identity, Failure>,
    /// By each peer, as of its latest digest.
    turned_away_elsewhere: BTreeMap<ControlId, (Instant, Vec<String>)>,
    /// The controllers that are alive, and that this one does not hear.
    cut_off: Vec<String>,
    bypassed_doubts: BTreeSet<VolumeId>,
    catalog_failure: Option<Failure>,
    write_failure: Option<Failure>,
    last_generation: Generation,
}

/// A shard as it last reported itself.
#[derive(Clone)]
pub struct Sighting {
    pub report: Arc<Report>,
    pub up: bool,
    pub at: Instant,
    /// When it last came up.
    pub since: Instant,
    pub smoothed_requests: f64,
}

impl Sighting {
    pub fn load(&self) -> Load {
        let requests_per_s = self.smoothed_requests as u64;
        Load { up: self.up, requests_per_s, ..Load::reported(&self.report) }
    }

    /// It can take no new copy, whatever room it has.
    pub fn is_hung(&self) -> bool {
        self.has_hung_for(Duration::ZERO)
    }

    /// Whether its drives have let it commit nothing for so long. A node's only drive is never written
    /// off, so such a shard is as good as down.
    fn has_hung_for(&self, span: Duration) -> bool {
        let Health { flush_us, space, .. } = self.report.health;
        // The figure stops rising after 71 minutes.
        let is_long = flush_us == u32::MAX || u128::from(flush_us) >= span.as_micros();
        is_long && u64::from(flush_us) > STUCK_FLUSH_US && space != Space::Exhausted
    }
}

impl Fleet {
    pub fn new() -> Self {
        let inner = Inner {
            roster: Arc::default(),
            sightings: HashMap::new(),
            missed: HashMap::new(),
            placer: Placer::new(&[], 0),
            started: Instant::now(),
            unsettled: Instant::now(),
            turned_away: BTreeMap::new(),
            turned_away_elsewhere: BTreeMap::new(),
            cut_off: Vec::new(),
            bypassed_doubts: BTreeSet::new(),
            catalog_failure: None,
            write_failure: None,
            last_generation: Generation::default(),
        };
        Self { inner: Mutex::new(inner), recent: Mutex::default() }
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.inner.lock().roster.clone()
    }

    /// `announce` runs before anyone can see the new roster, so that none of this controller's
    /// machines is asked to reach a shard that it has not been told of.
    pub fn set_roster(&self, roster: Arc<Roster>, announce: impl FnOnce()) {
        let mut inner = self.inner.lock();
        announce();
        let old = std::mem::replace(&mut inner.roster, roster);
        if old.revoked != inner.roster.revoked {
            inner.review_last_generation();
        }
        if old.nodes != inner.roster.nodes || old.domains != inner.roster.domains {
            inner.placer = Placer::new(&sites(&inner.roster), rand::random());
            let shards: Vec<_> = inner.sightings.keys().copied().collect();
            shards.into_iter().for_each(|shard| inner.update_placer(shard));
        }
    }

    pub fn placer(&self) -> MappedMutexGuard<'_, Placer> {
        MutexGuard::map(self.inner.lock(), |inner| &mut inner.placer)
    }

    pub fn note_report(&self, shard: ShardId, report: Arc<Report>) {
        let (mut inner, now) = (self.inner.lock(), Instant::now());
        let last = inner.sightings.get(&shard).filter(|last| last.up);
        // A node that is changing its gateway reports through both.
        if last.is_some_and(|it| it.report.boot == report.boot && it.report.sent >= report.sent) {
            return;
        }
        let (since, smoothed) =
            last.map_or((now, 0.0), |last| (last.since, last.smoothed_requests));
        let smoothed_requests = smoothed + (report.activity.requests as f64 - smoothed) / SMOOTHING;
        for &(absent, seconds) in &report.missed.0 {
            if !inner.sightings.contains_key(&absent) {
                let said = (Duration::from_secs(seconds), now);
                let known = inner.missed.entry(absent).or_insert(said);
                *known = said.max((known.0.saturating_add(now - known.1), now));
            }
        }
        // A failover is a sign of a fault, even one that this controller can't see.
        let is_planned = |cause| matches!(cause, Cause::Founded | Cause::HandedOver);
        let has_failed_over = report.takeovers.iter().any(|takeover| !is_planned(takeover.cause));
        inner.unsettled = inner.unsettled.max(if has_failed_over { now } else { since });
        if report.last_generation > inner.last_generation
            && inner.believes(shard, report.last_generation.0)
        {
            inner.last_generation = report.last_generation;
        }
        inner
            .sightings
            .insert(shard, Sighting { report, up: true, at: now, since, smoothed_requests });
        inner.update_placer(shard);
    }

    pub fn note_gone(&self, shard: ShardId) {
        self.inner.lock().mark_down(shard);
    }

    pub fn note_silences(&self) {
        let mut inner = self.inner.lock();
        let is_silent = |sighting: &Sighting| sighting.up && is_overdue(sighting.at);
        let silent: Vec<_> =
            inner.sightings.iter().filter(|(_, s)| is_silent(s)).map(|(&shard, _)| shard).collect();
        silent.into_iter().for_each(|shard| inner.mark_down(shard));
    }

    /// Why a member could not join, or `None` once it has.
    pub fn note_join(&self, member: &Identity, failure: Option<Failure>) {
        let turned_away = &mut self.inner.lock().turned_away;
        match failure {
            Some(failure) if turned_away.get(member) == Some(&failure) => {}
            Some(failure) => {
                tracing::error!(%failure, "a member can't join");
                turned_away.insert(member.clone(), failure);
            }
            None => drop(turned_away.remove(member)),
        }
    }

    /// No member could be admitted until now, and a rebuild may have taken in what they hold.
    pub fn start_afresh(&self) {
        let mut inner = self.inner.lock();
        (inner.started, inner.unsettled) = (Instant::now(), Instant::now());
        let started = inner.started;
        inner.review_last_generation();
        inner.sightings.values_mut().filter(|it| !it.up).for_each(|it| it.at = started);
        inner.turned_away.retain(|_, why| !matches!(why, Failure::Stranger(_)));
    }

    /// Comes before nodes are shown as up or down. No report counts while the catalog is out of use,
    /// so a connected shard seems to be down until its first report after that. So does one whose
    /// node has yet to dial a controller that has just started.
    pub async fn await_admissions(&self, is_connected: impl Fn(ShardId) -> bool) {
        let is_awaited = || {
            let roster = self.roster();
            let age = self.inner.lock().started.elapsed();
            let mut shards = roster.nodes_in_use().flat_map(Node::running_shards);
            age < ADMISSION_TIME
                && shards
                    .any(|shard| !self.is_up(shard) && (age < DIALLING_TIME || is_connected(shard)))
        };
        while is_awaited() {
            tokio::time::sleep(REPORT_INTERVAL / 20).await;
        }
    }

    /// Gives absent members the time to find a controller that has just started.
    pub async fn await_dialling(&self, is_absent: impl Fn() -> bool) {
        let is_early = || self.inner.lock().started.elapsed() < DIALLING_TIME;
        while is_early() && is_absent() {
            tokio::time::sleep(REPORT_INTERVAL / 20).await;
        }
    }

    /// Members that are running may have yet to find this controller.
    pub fn is_new(&self) -> bool {
        self.inner.lock().started.elapsed() < 2 * ADMISSION_TIME
    }

    /// Whether it is too early to call the node down.
    pub fn is_awaited(&self, node: &Node) -> bool {
        self.is_new() && node.running_shards().any(|shard| self.sighting(shard).is_none())
    }

    /// A drain is done when the node shows no targets, so no earlier report may be shown: it may
    /// be from before the node had any. Likewise, after a restart, for other nodes' reports of
    /// what it still lacks.
    pub async fn await_reports(&self) {
        let now = Instant::now();
        while self.sightings().iter().any(|(_, sighting)| sighting.at < now) {
            tokio::time::sleep(REPORT_INTERVAL / 20).await;
        }
    }

    /// Why, for the first few.
    pub fn turned_away_here(&self) -> Vec<String> {
        let inner = self.inner.lock();
        inner.turned_away.values().take(TURNED_AWAY_MAX).map(Failure::to_string).collect()
    }

    pub fn note_turned_away_by(&self, peer: ControlId, reasons: Vec<String>) {
        self.inner.lock().turned_away_elsewhere.insert(peer, (Instant::now(), reasons));
    }

    /// By any controller.
    pub fn turned_away(&self) -> BTreeSet<String> {
        let (here, inner) = (self.turned_away_here(), self.inner.lock());
        let fresh = inner.turned_away_elsewhere.values().filter(|(at, _)| !is_overdue(*at));
        fresh.flat_map(|(_, reasons)| reasons.clone()).chain(here).collect()
    }

    pub fn note_cut_off(&self, controllers: Vec<String>) {
        self.inner.lock().cut_off = controllers;
    }

    pub fn cut_off(&self) -> Vec<String> {
        self.inner.lock().cut_off.clone()
    }

    pub fn note_catalog(&self, failure: Option<Failure>) {
        self.inner.lock().catalog_failure = failure;
    }

    pub fn note_catalog_writes(&self, failure: Option<Failure>) {
        self.inner.lock().write_failure = failure;
    }

    /// Why the latest look at the catalog failed, or else the latest claim to lead.
    pub fn catalog_failure(&self) -> Option<Failure> {
        let inner = self.inner.lock();
        inner.catalog_failure.clone().or(inner.write_failure.clone())
    }

    pub fn sighting(&self, shard: ShardId) -> Option<Sighting> {
        self.inner.lock().sightings.get(&shard).cloned()
    }

    /// The shards that are up.
    pub fn sightings(&self) -> Vec<(ShardId, Sighting)> {
        let inner = self.inner.lock();
        inner.sightings.iter().filter(|(_, s)| s.up).map(|(&shard, s)| (shard, s.clone())).collect()
    }

    /// Those that are down too, each as it was last seen.
    pub fn last_sightings(&self) -> Vec<(ShardId, Sighting)> {
        self.inner.lock().sightings.iter().map(|(&shard, it)| (shard, it.clone())).collect()
    }

    /// Whether either shard says that it misses the other.
    pub fn is_cut(&self, a: ShardId, b: ShardId) -> bool {
        let misses = |shard, peer| {
            let sighting = self.sighting(shard).filter(|it| it.up);
            sighting.is_some_and(|it| it.report.missed.0.iter().any(|missed| missed.0 == peer))
        };
        misses(a, b) || misses(b, a)
    }

    /// The pairs of nodes that both report, and have been out of touch for longer than a dead one seems up.
    pub fn lasting_cuts(&self) -> BTreeSet<[String; 2]> {
        let (inner, mut cuts) = (self.inner.lock(), BTreeSet::new());
        let is_long_up =
            |it| inner.sightings.get(it).is_some_and(|it| it.up && is_overdue(it.since));
        for (shard, sighting) in inner.sightings.iter().filter(|(it, _)| is_long_up(*it)) {
            for (peer, seconds) in &sighting.report.missed.0 {
                if *seconds > REPORTS_MISSED_MAX.into() && is_long_up(peer) {
                    let mut names = [*shard, *peer].map(|it| inner.roster.node_name(it));
                    names.sort();
                    cuts.insert(names);
                }
            }
        }
        cuts
    }

    pub fn reports(&self) -> Reports {
        let bypassed = self.inner.lock().bypassed_doubts.clone();
        Reports::new(self.sightings().into_iter().map(|(shard, it)| (shard, it.report)))
            .with_bypassed_doubts(bypassed)
    }

    pub fn change_bypassed_doubts(&self, change: impl FnOnce(&mut BTreeSet<VolumeId>)) {
        change(&mut self.inner.lock().bypassed_doubts);
    }

    /// The highest volume id in any shard's latest report.
    pub fn last_volume(&self) -> VolumeId {
        let inner = self.inner.lock();
        VolumeId(inner.highest(|report| report.last_volume.0))
    }

    /// The highest generation that any shard has reported.
    pub fn last_generation(&self) -> Generation {
        self.inner.lock().last_generation
    }

    /// When a shard last came or went, or a target last failed.
    pub fn unsettled_at(&self) -> Instant {
        self.inner.lock().unsettled
    }

    pub fn is_up(&self, shard: ShardId) -> bool {
        self.away_for(shard).is_none()
    }

    /// How long this controller has missed the shard. `None` if it is up.
    pub fn away_for(&self, shard: ShardId) -> Option<Duration> {
        self.inner.lock().away_for(shard)
    }

    /// All that the planner goes by, as it is now.
    pub fn cluster(&self, policy: Policy) -> Cluster {
        let inner = self.inner.lock();
        let mut nodes: Vec<_> = inner.roster.nodes_with_replicas().collect();
        nodes.sort_by_key(|node| (node.joined_ms, &node.name));
        let nodes = nodes.into_iter().map(|node| inner.node_state(node, policy.grace)).collect();
        let settled_for = inner.unsettled.elapsed();
        drop(inner);
        Cluster::new(policy, nodes, settled_for, rand::random())
    }

    /// The same, but up to one report old, for calls that ask about each of many volumes. It lacks no
    /// shard that has reported.
    pub fn recent_cluster(&self, policy: Policy) -> MappedMutexGuard<'_, Cluster> {
        MutexGuard::map(self.recent.lock(), |recent| {
            let shards = self.inner.lock().sightings.len();
            recent.take_if(|(at, known, _)| at.elapsed() > REPORT_INTERVAL || *known != shards);
            &mut recent.get_or_insert_with(|| (Instant::now(), shards, self.cluster(policy))).2
        })
    }
}

impl Inner {
    fn believes(&self, shard: ShardId, number: u64) -> bool {
        let is_its = |it: &Identity| it.party(shard.index) == Party::Shard(shard);
        number <= NUMBER_MAX && !self.roster.revoked.iter().any(is_its)
    }

    /// Of the latest reports. A revoked node may have got in while the catalog was old.
    fn highest(&self, of: fn(&Report) -> u64) -> u64 {
        self.sightings.iter().fold(0, |highest, (&shard, it)| match of(&it.report) {
            number if number > highest && self.believes(shard, number) => number,
            _ => highest,
        })
    }

    fn review_last_generation(&mut self) {
        self.last_generation = Generation(self.highest(|report| report.last_generation.0));
    }

    fn away_for(&self, shard: ShardId) -> Option<Duration> {
        match self.sightings.get(&shard) {
            Some(sighting) => (!sighting.up).then(|| sighting.at.elapsed()),
            None => Some(self.started.elapsed().max(self.missed_by_peers(shard))),
        }
    }

    /// An absence may have begun before this controller did. That counts once the shard has had its
    /// time to report, since a peer may miss one that is up.
    fn missed_by_peers(&self, shard: ShardId) -> Duration {
        let said = self.missed.get(&shard).filter(|_| is_overdue(self.started));
        said.map_or(Duration::ZERO, |(span, at)| span.saturating_add(at.elapsed()))
    }

    fn node_state(&self, node: &Node, grace: Duration) -> NodeState {
        let id = node.id();
        let mode = match node.mode {
            NodeMode::Removing | NodeMode::Removed => Mode::Removing,
            _ if self.roster.is_revoked(node) => Mode::Removing,
            _ if !node.has_joined() => Mode::Joining,
            NodeMode::Draining => Mode::Draining,
            NodeMode::Active => Mode::Active,
        };
        // Within its window, a node seems to have only just left.
        let is_excused = mode == Mode::Draining && node.window_left_s() > 0;
        let state = |index| {
            let shard = ShardId { node: id, index };
            let sighting = self.sightings.get(&shard);
            let mut load = sighting.map(Sighting::load).unwrap_or_default();
            if index >= node.shard_count {
                // Its part of the node's space has gone to the others.
                load = Load::default();
            }
            let is_hung = sighting.is_some_and(|it| it.up && it.has_hung_for(grace));
            let away = self.away_for(shard).or(is_hung.then_some(grace));
            ShardState {
                load: Load { retiring: index >= node.cores(), ..load },
                away: away.map(|it| if is_excused { Duration::ZERO } else { it }),
                is_hung,
                missing_extents: sighting.map_or(0, |it| it.report.incomplete_extents),
                activity: sighting.map(|it| it.report.activity.clone()).unwrap_or_default(),
                bases: sighting.into_iter().flat_map(|it| it.report.bases()).collect(),
            }
        };
        // A shard is dropped once it is empty, but a replica may have been placed there and never built.
        let ever = node.shards.keys().last().map_or(0, |last| last.saturating_add(1));
        let shards = (0..ever.max(node.shard_count)).map(state).collect();
        NodeState { id, zone: node.zone.0.clone(), rack: node.rack.clone(), mode, shards }
    }

    fn mark_down(&mut self, shard: ShardId) {
        if let Some(sighting) = self.sightings.get_mut(&shard) {
            sighting.up = false;
            self.unsettled = Instant::now();
            self.update_placer(shard);
        }
    }

    fn update_placer(&mut self, shard: ShardId) {
        let sighting = &self.sightings[&shard];
        let mut load = sighting.load();
        load.up &= self.roster.is_active(shard) && !sighting.is_hung();
        self.placer.set_load(shard, load);
    }
}

fn is_overdue(last_report: Instant) -> bool {
    last_report.elapsed() > REPORTS_MISSED_MAX * REPORT_INTERVAL
}

/// The nodes that are here to stay, and whose shards have all joined.
fn sites(roster: &Roster) -> Vec<Site> {
    let mut nodes: Vec<_> = roster.nodes.values().collect();
    nodes.retain(|node| node.is_staying() && node.has_joined());
    nodes.sort_by_key(|node| (node.joined_ms, &node.name));
    let site = |node: &Node| {
        let domain = roster.domains.level().domain(&node.zone.0, &node.rack)?.to_owned();
        Some(Site { node: node.id(), domain, shards: node.cores() })
    };
    nodes.into_iter().filter_map(site).collect()
}

#[cfg(test)]
mod tests {
    use baton_proto::{NodeId, Role};

    use super::*;

    /// H284.
    #[test]
    fn a_shard_that_has_committed_nothing_for_the_grace_time_counts_as_lost() {
        let node: Node = serde_json::from_value(serde_json::json!({
            "name": "n1", "rack": "r1", "address": "127.0.0.1:1", "joined_ms": 0,
            "mode": NodeMode::Active, "shard_count": 1, "shards": {},
        }))
        .unwrap();
        let grace = Duration::from_secs(600);
        for (hung_s, away) in [(599, None), (600, Some(grace))] {
            let fleet = Fleet::new();
            let health = Health { flush_us: hung_s * 1_000_000, ..Health::default() };
            let report = Report { health, ..Report::default() };
            fleet.note_report(ShardId { node: node.id(), index: 0 }, report.into());
            assert_eq!(fleet.inner.lock().node_state(&node, grace).shards[0].away, away);
        }
    }

    #[test]
    fn the_counters_follow_no_number_of_a_revoked_nodes_and_none_that_would_use_them_up() {
        let fleet = Fleet::new();
        for (node, number) in [("n1", 7), ("n2", u64::MAX - 1), ("n3", 1 << 40)] {
            let (last_volume, last_generation) = (VolumeId(number), Generation(number));
            let report = Report { last_volume, last_generation, ..Report::default() };
            fleet.note_report(ShardId { node: NodeId::named(node), index: 1 }, report.into());
        }
        let highest = || [fleet.last_volume().0, fleet.last_generation().0];
        assert_eq!(highest(), [1 << 40; 2]);
        let revoked = [Identity::new(Role::Node, "n3")].into();
        fleet.set_roster(Roster { revoked, ..Roster::default() }.into(), || {});
        assert_eq!(highest(), [7; 2]);
    }
}
