//! A cluster in outline, for the planner's tests: nodes with one pool of space each, and targets
//! that copy and swap members as real ones do. It checks each decision as it carries it out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::activity::{Activity, Busy, Strain};
use baton_proto::admin::Zone;
use baton_proto::{Condition, Description, DiskId, Member, MemberRole, NodeId, Placement, RackId};
use baton_proto::{Entry, Epoch, Generation, Grant, HostId, Record, Stamp};
use baton_proto::{ReplicaId, ShardId, State, Time, VolumeId};

use super::{Decision, Move, Planner, is_vacated};
use crate::cluster::{Cause, Cluster, Mode, NodeState, Policy, ShardState, Stranded};
use crate::placement::Load;
use crate::room::Account;

pub const POLICY: Policy = Policy {
    grace: Duration::from_secs(20),
    hold_down: Duration::from_secs(60),
    copies_per_shard: 2,
    slot_bytes: 1,
};
/// What a replica fetches in a second.
const COPY_RATE: u64 = 20;

pub struct Node {
    pub zone: Zone,
    pub rack: u64,
    pub shards: u16,
    /// The last so many of them.
    pub retiring: u16,
    pub capacity: u64,
    pub mode: Mode,
    pub down_since: Option<Time>,
    /// Space that belongs to no volume.
    pub ballast: u64,
    pub is_unwell: bool,
    /// Of its first shard, for volumes that are too many to model and too idle to move.
    pub other_work: u64,
    /// With more work than this, its requests queue.
    pub work_max: u64,
}

impl Node {
    fn headroom(&self) -> u64 {
        Account::new(self.capacity, 0).headroom_bytes
    }
}

pub struct Volume {
    pub bytes: u64,
    pub placement: Placement,
    /// The placement as its target knows it.
    heard: Placement,
    /// The bytes that each member has.
    pub members: BTreeMap<ShardId, u64>,
    /// Those of them that are being built.
    learners: BTreeSet<ShardId>,
    pub moving: Option<Move>,
    pub is_attached: bool,
    /// Its target never answers.
    pub is_silent: bool,
    /// Its target answers, but no copy gets anywhere.
    pub is_uncopyable: bool,
    target: ShardId,
    /// A second.
    reads: u32,
    writes: u32,
    /// The shards that its target, or a replica, has left for load's sake, and when.
    left: Vec<(ShardId, Time)>,
}

pub struct Model {
    pub now: Time,
    pub nodes: BTreeMap<u64, Node>,
    pub volumes: Vec<Volume>,
    pub started: Vec<(usize, Cause, ShardId, ShardId)>,
    pub transfers: Vec<(usize, ShardId)>,
    pub unsettled: Time,
    pub planner: Planner,
}

pub fn shard(node: u64) -> ShardId {
    ShardId { node: NodeId(node), index: 0 }
}

impl Model {
    /// Node `n` is in rack `n % racks`, has one shard, and holds 1,000 bytes.
    pub fn new(nodes: u64, racks: u64) -> Self {
        let mut model = Self {
            now: Time(0),
            nodes: BTreeMap::new(),
            volumes: Vec::new(),
            started: Vec::new(),
            transfers: Vec::new(),
            unsettled: Time(0),
            planner: Planner::new(POLICY),
        };
        (0..nodes).for_each(|node| model.add_node(node, node % racks));
        model
    }

    pub fn add_node(&mut self, id: u64, rack: u64) {
        let mode = Mode::Active;
        let node = Node {
            zone: Zone::None,
            rack,
            shards: 1,
            retiring: 0,
            capacity: 1000,
            mode,
            down_since: None,
            ballast: 0,
            is_unwell: false,
            other_work: 0,
            work_max: u64::MAX,
        };
        self.nodes.insert(id, node);
        self.unsettled = self.now;
    }

    pub fn node(&mut self, id: u64) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn set_up(&mut self, id: u64, is_up: bool) {
        self.node(id).down_since = (!is_up).then_some(self.now);
        self.unsettled = self.now;
    }

    pub fn add(&mut self, shards: [ShardId; 3], bytes: u64) -> usize {
        let racks = shards.map(|shard| self.rack(shard));
        let placement = Placement::new(0, shards, racks);
        self.volumes.push(Volume {
            bytes,
            heard: placement.clone(),
            placement,
            members: shards.into_iter().map(|shard| (shard, bytes)).collect(),
            learners: BTreeSet::new(),
            moving: None,
            is_attached: false,
            is_silent: false,
            is_uncopyable: false,
            target: shards[0],
            reads: 0,
            writes: 0,
            left: Vec::new(),
        });
        self.volumes.len() - 1
    }

    pub fn set_load(&mut self, volume: usize, reads: u32, writes: u32) {
        (self.volumes[volume].reads, self.volumes[volume].writes) = (reads, writes);
    }

    /// The busiest shard's work, over the mean.
    pub fn imbalance(&self) -> f64 {
        let activities = self.activities();
        let work = || activities.values().map(|it| it.requests + it.writes);
        (work().max().unwrap() * self.nodes.len() as u64) as f64 / work().sum::<u64>() as f64
    }

    fn activities(&self) -> BTreeMap<ShardId, Activity> {
        let other = |node: &Node| Activity { requests: node.other_work, ..Activity::default() };
        let mut activities: BTreeMap<_, _> =
            self.nodes.iter().map(|(&id, node)| (shard(id), other(node))).collect();
        for (volume, it) in (1..).map(VolumeId).zip(&self.volumes) {
            for &shard in it.members.keys().filter(|_| it.reads + it.writes > 0) {
                let requests = if shard == it.target { it.reads + it.writes } else { 0 };
                activities.entry(shard).or_default().add(Busy {
                    volume,
                    requests,
                    writes: it.writes,
                    ..Busy::default()
                });
            }
        }
        for (shard, activity) in &mut activities {
            let is_queued = activity.work() > self.nodes[&shard.node.0].work_max;
            let delay_us = if is_queued { 5000 } else { 500 };
            activity.strain.0 = Some(Strain { until: self.now, delay_us, ..Strain::default() });
        }
        activities
    }

    pub fn work(&self, node: u64) -> u64 {
        self.activities()[&shard(node)].work()
    }

    pub fn used(&self, node: u64) -> u64 {
        let members = self.volumes.iter().flat_map(|volume| &volume.members);
        let held = members.filter(|(shard, _)| shard.node.0 == node).map(|(_, bytes)| bytes);
        held.sum::<u64>() + self.nodes[&node].ballast
    }

    pub fn is_whole(&self, volume: usize) -> bool {
        self.describe(volume).is_some_and(|it| it.has_come_to(&self.volumes[volume].placement))
    }

    pub fn is_on(&self, volume: usize, node: u64) -> bool {
        self.volumes[volume].placement.shards.iter().any(|shard| shard.node.0 == node)
    }

    pub fn stranded(&self, volume: usize) -> Option<Stranded> {
        self.cluster().stranded(&self.describe(volume)?)
    }

    pub fn is_vacated(&self, node: u64) -> bool {
        let has_placed = (0..self.volumes.len()).any(|volume| self.is_on(volume, node));
        is_vacated(NodeId(node), has_placed, self.volumes.iter().filter_map(|it| it.moving.clone()))
    }

    pub fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            self.plan();
            self.copy();
        }
    }

    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + 2 * POLICY.hold_down;
        while !condition(self) {
            assert!(self.now < deadline, "waited in vain");
            self.run(1);
        }
    }

    pub fn cluster(&self) -> Cluster {
        let mut counts = BTreeMap::<ShardId, (u32, u64)>::new();
        for volume in &self.volumes {
            for (&shard, has) in &volume.members {
                let (replicas, missing) = counts.entry(shard).or_default();
                (*replicas, *missing) = (*replicas + 1, *missing + volume.bytes - has);
            }
        }
        let activities = self.activities();
        let node = |(&id, node): (&u64, &Node)| {
            let (used, shares) = (self.used(id), u64::from(node.shards));
            let shard = |index| {
                let counts = counts.get(&ShardId { node: NodeId(id), index });
                let (replicas, missing_extents) = counts.copied().unwrap_or_default();
                let load = Load {
                    cramped: used >= node.capacity,
                    retiring: index >= node.shards - node.retiring,
                    unwell: node.is_unwell,
                    replicas,
                    room: Account {
                        capacity_bytes: node.capacity / shares,
                        used_bytes: used / shares,
                        reserved_bytes: missing_extents,
                        headroom_bytes: node.headroom() / shares,
                        has_stopped_copies: missing_extents > 0
                            && used + node.headroom() >= node.capacity,
                    },
                    ..Load::default()
                };
                let activity = activities.get(&ShardId { node: NodeId(id), index });
                let away = node.down_since.map(|at| self.now - at);
                ShardState {
                    load,
                    away,
                    is_hung: false,
                    missing_extents,
                    activity: activity.cloned().unwrap_or_default(),
                    bases: Default::default(),
                }
            };
            let (rack, shards) = (format!("r{}", node.rack), (0..node.shards).map(shard).collect());
            NodeState { id: NodeId(id), zone: node.zone.clone(), rack, mode: node.mode, shards }
        };
        let nodes = self.nodes.iter().map(node).collect();
        Cluster::new(POLICY, nodes, self.now - self.unsettled, self.now.0)
    }

    fn plan(&mut self) {
        let ids = || (1..).map(VolumeId).zip(&self.volumes);
        let moves: Vec<_> = ids().filter_map(|(id, it)| Some((id, it.moving.clone()?))).collect();
        let mut due: Vec<_> = moves.iter().map(|&(id, _)| id).collect();
        let cluster = self.cluster();
        for page in self.planner.observe(self.now, cluster, moves) {
            let rows = ids().map(|(id, volume)| (id, volume.placement.shards));
            let rows = rows.filter(|(id, it)| it.contains(&page.shard) && Some(*id) > page.after);
            due.extend(self.planner.pick(page, &rows.take(page.limit).collect::<Vec<_>>()));
        }
        due.extend(self.planner.pick_busy());
        let mut seen = BTreeSet::new();
        due.into_iter().filter(|&id| seen.insert(id)).for_each(|id| self.look_at(id));
    }

    fn look_at(&mut self, id: VolumeId) {
        let at = id.0 as usize - 1;
        let Some(description) = self.describe(at) else { return };
        let Volume { placement, moving, .. } = &self.volumes[at];
        match self.planner.decide(id, placement, moving.as_ref(), &description) {
            Decision::Wait => {}
            Decision::Resend => self.volumes[at].heard = placement.clone(),
            // The record is lost, so that each move needs a resend.
            Decision::Start { placement: new, next, cause, from, to } => {
                assert!(new.is_well_formed() && new.version == placement.version + 1);
                assert_eq!(new.racks, new.shards.map(|shard| self.rack(shard)));
                let staying = self.nodes.values().filter(|node| node.mode != Mode::Removing);
                let racks = staying.map(|node| node.rack).collect::<BTreeSet<_>>().len();
                assert!(racks < 3 || !placement.is_in_three_racks() || new.is_in_three_racks());
                self.check_zones(at, &new);
                let Volume { members, learners, .. } = &self.volumes[at];
                let gives_way =
                    cause == Cause::Starved && members.contains_key(&to) && !learners.contains(&to);
                assert!(
                    gives_way || (self.is_up(to) && self.nodes[&to.node.0].mode == Mode::Active)
                );
                if cause == Cause::Hot {
                    self.leave(at, from, to);
                }
                self.started.push((at, cause, from, to));
                (self.volumes[at].placement, self.volumes[at].moving) = (new, Some(next));
            }
            Decision::Finish { leftovers } => {
                assert!(self.is_whole(at));
                assert!(leftovers.iter().all(|it| !self.volumes[at].members.contains_key(it)));
                self.volumes[at].moving = None;
            }
            Decision::Transfer { to } => {
                assert!(self.is_whole(at) && placement.shards.contains(&to));
                let from = std::mem::replace(&mut self.volumes[at].target, to);
                self.leave(at, from, to);
                self.transfers.push((at, to));
            }
        }
    }

    /// How many zones the shards are in.
    pub fn zones(&self, shards: impl IntoIterator<Item = ShardId>) -> usize {
        let zone = |shard: ShardId| self.nodes[&shard.node.0].zone.name();
        BTreeSet::from_iter(shards.into_iter().filter_map(zone)).len()
    }

    /// While the cluster has three zones, no volume leaves one, and its target can tell each member's.
    fn check_zones(&self, at: usize, new: &Placement) {
        let staying = || self.nodes.iter().filter(|(_, node)| node.mode != Mode::Removing);
        if staying().any(|(_, node)| node.zone == Zone::None)
            || self.zones(staying().map(|(&id, _)| shard(id))) < 3
        {
            return assert!(new.zones.is_none());
        }
        let Volume { placement, members, .. } = &self.volumes[at];
        let is_spread = self.zones(new.shards) == 3;
        assert!(is_spread || self.zones(placement.shards) < 3, "a volume has left a zone");
        let is_known = |it: &ShardId| {
            new.zones.0.as_ref().is_some_and(|zones| zones.contains_key(&it.node))
                || self.zones([*it]) == 0
        };
        assert!(!is_spread || members.keys().all(is_known), "a member's zone is unknown");
        assert!(
            new.shards.iter().all(|&it| placement.shards.contains(&it) || self.zones([it]) == 1)
        );
    }

    /// A step for load's sake goes to a healthy node, and undoes none of the last half hour.
    fn leave(&mut self, at: usize, from: ShardId, to: ShardId) {
        assert!(!self.nodes[&to.node.0].is_unwell);
        let left = &mut self.volumes[at].left;
        assert!(
            left.iter().all(|&(old, at)| old != to || self.now - at >= Duration::from_secs(1800))
        );
        left.push((from, self.now));
    }

    fn copy(&mut self) {
        let mut used: BTreeMap<_, _> = self.nodes.keys().map(|&id| (id, self.used(id))).collect();
        for at in 0..self.volumes.len() {
            if self.describe(at).is_none() || self.volumes[at].is_uncopyable {
                continue;
            }
            let (placed, bytes) = (self.volumes[at].heard.shards, self.volumes[at].bytes);
            let up: Vec<_> = placed.into_iter().filter(|&shard| self.is_up(shard)).collect();
            let Volume { members, learners, .. } = &mut self.volumes[at];
            for shard in &up {
                if !members.contains_key(shard) {
                    learners.insert(*shard);
                }
                let (node, used) =
                    (&self.nodes[&shard.node.0], used.get_mut(&shard.node.0).unwrap());
                let headroom = if learners.contains(shard) { node.headroom() } else { 0 };
                let room = node.capacity.saturating_sub(*used + headroom);
                let has = members.entry(*shard).or_default();
                let fetched = (bytes - *has).min(COPY_RATE).min(room);
                (*has, *used) = (*has + fetched, *used + fetched);
            }
            let is_done = up.len() == 3 && placed.iter().all(|shard| members[shard] == bytes);
            members.retain(|shard, has| placed.contains(shard) || (!is_done && *has == bytes));
            learners.retain(|shard| members.get(shard).is_some_and(|has| *has < bytes));
            let volume = &mut self.volumes[at];
            if !volume.members.contains_key(&volume.target) {
                volume.target = placed[0];
            }
        }
    }

    /// `None` unless two members are current.
    fn describe(&self, at: usize) -> Option<Description> {
        let volume = &self.volumes[at];
        let replica = |(id, (&shard, &has))| {
            let condition = match () {
                () if !self.is_up(shard) => Condition::Unreachable,
                () if has < volume.bytes => Condition::CatchingUp,
                () => Condition::Current,
            };
            let role = if volume.learners.contains(&shard) {
                MemberRole::Learner
            } else {
                MemberRole::Voter
            };
            let (rack, disk) = (self.rack(shard), DiskId(1));
            (Member { id: ReplicaId(id), shard, rack, disk, role }, condition)
        };
        let replicas: Vec<_> = (1..).zip(&volume.members).map(replica).collect();
        let current = replicas.iter().filter(|(_, it)| *it == Condition::Current).count();
        let founders = volume.heard.shards.map(|shard| (shard, self.rack(shard), DiskId(1)));
        let mut state = State::new(1, founders);
        state.placement = volume.heard.clone();
        if volume.is_attached {
            let grant = Grant { generation: Generation(1), host: HostId(1) };
            for (index, record) in (1..).zip([Record::Offer(grant), Record::Claim(grant)]) {
                state.apply(&Entry { stamp: Stamp { epoch: Epoch(1), index }, record });
            }
        }
        let description = Description {
            state,
            replicas,
            used_bytes: volume.bytes,
            unreadable_extents: 0,
            are_copies_whole: true,
            is_fill_stalled: false,
            footprint_bytes: baton_proto::Since(Some(volume.bytes)),
            replaced_base_bytes: Default::default(),
            clones_on_base: Default::default(),
            is_reshaped: true,
        };
        (current >= 2 && !volume.is_silent).then_some(description)
    }

    fn is_up(&self, shard: ShardId) -> bool {
        self.nodes[&shard.node.0].down_since.is_none()
    }

    fn rack(&self, shard: ShardId) -> RackId {
        RackId::named(&format!("r{}", self.nodes[&shard.node.0].rack))
    }
}
