//! The cluster at one moment, and where it has a place for a replica.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::activity::Activity;
use baton_proto::admin::Zone;
use baton_proto::limits::REPLICAS;
use baton_proto::{BaseId, Condition, Description, NodeId, ShardId};

use crate::balance::is_worth_moving;
use crate::domains::{Domains, Level};
use crate::placement::{FULL, Load, Placer, Site};
use crate::room::{Account, Forecast, Size};

/// A full node gives a replica only to one that is then this much emptier than it was itself. So
/// nodes that are all about to be full don't pass replicas around.
const RELIEF_GAP: f64 = 0.05;
/// A node that is fuller than this does not wait for calm to give a replica to one that then has
const FILLING: f64 = 0.6;
/// this many times its share free.
const FILLING_RELIEF: f64 = 2.0;

/// The operator's settings.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// How long a shard may be away before its replicas are rebuilt elsewhere.
    pub grace: Duration,
    /// How long after a fault nothing is balanced.
    pub hold_down: Duration,
    /// How many slots a shard has for the replicas that are being copied to it.
    pub copies_per_shard: usize,
    /// A replica of this size takes a whole slot. Smaller ones share.
    pub slot_bytes: u64,
}

/// Enough that a shard whose slots are full has something to fetch until the planner's next round.
pub const SLOT_BYTES: u64 = 64 << 20;

/// What a controller knows of a node that has not been removed.
#[derive(Clone, Debug)]
pub struct NodeState {
    pub id: NodeId,
    pub zone: Zone,
    pub rack: String,
    pub mode: Mode,
    /// By their index.
    pub shards: Vec<ShardState>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Some of its shards have never been heard from.
    Joining,
    Active,
    Draining,
    Removing,
}

#[derive(Clone, Debug, Default)]
pub struct ShardState {
    /// As it last reported. `up` is ignored, since it follows from `away` and the node's mode.
    pub load: Load,
    /// How long it has been missed. `None` if it is up.
    pub away: Option<Duration>,
    /// It counts as away by its own word that it commits nothing, so its peers may well reach it.
    pub is_hung: bool,
    /// Extents that its replicas have yet to fetch.
    pub missing_extents: u64,
    /// In the second of its last report.
    pub activity: Activity,
    /// Those that its clones share.
    pub bases: BTreeSet<BaseId>,
}

/// Why a replica should move, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Its shard has been away for longer than the grace time.
    Lost,
    /// Its shard is away and another of the volume's is full, so writes have no majority with room.
    Missed,
    /// It is behind, or is being built, and its node has no room for the rest.
    Starved,
    /// Its shard is full, or nearly.
    Full,
    /// Its node is being removed, or its shard is retiring.
    Removed,
    /// Its node is filling, and has less than half the share free that some other has.
    Filling,
    /// It shares a rack or a zone with another, having been placed when there were too few.
    Crowded,
    /// The volume is busy, and so is its shard or its target's.
    Hot,
    /// Its shard is much fuller than some other.
    Uneven,
}

/// A replica that can neither become current where it is, nor go anywhere else.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stranded {
    pub shard: ShardId,
    /// Its shard is up, but has no room. Otherwise it is away.
    pub is_full: bool,
    /// The racks or zones in which a new node would be of no use.
    pub taken_domains: Vec<String>,
    pub level: Level,
}

/// A node's space, and what the moves under way will add to it and take from it.
#[derive(Clone, Copy, Default)]
struct Space {
    reported: Account,
    /// The same, but quite full if the node refuses writes.
    total: Account,
    incoming: u64,
    outgoing: u64,
}

pub struct Cluster {
    policy: Policy,
    settled_for: Duration,
    nodes: BTreeMap<NodeId, (NodeState, Space)>,
    domains: Domains,
    /// One for the cluster's level, and then one for racks if that is zones. Each is in a cell, since
    /// choosing a place draws numbers while it consults the rest.
    placers: Vec<(Level, RefCell<Placer>)>,
    /// The fullness of the emptiest shard that takes replicas.
    emptiest: f64,
}

impl Cluster {
    /// Give the nodes in the order in which they joined. `settled_for` is the time since the last
    /// sign of a fault, or since the controller started.
    pub fn new(policy: Policy, nodes: Vec<NodeState>, settled_for: Duration, seed: u64) -> Self {
        let is_staying = |node: &NodeState| matches!(node.mode, Mode::Active | Mode::Draining);
        let domains =
            Domains::new(nodes.iter().map(|it| (it.id, &it.zone, &*it.rack, is_staying(it))));
        let may_take = |node: &NodeState| domains.level().domain(&node.zone, &node.rack).is_some();
        let placer = |level: Level| {
            let site = |node: &NodeState| {
                let domain = level.domain(&node.zone, &node.rack)?.to_owned();
                Some(Site { node: node.id, domain, shards: node.shards.len() as u16 })
            };
            let sites = nodes.iter().filter(|it| is_staying(it) && may_take(it)).filter_map(site);
            (level, RefCell::new(Placer::new(&Vec::from_iter(sites), seed)))
        };
        let mut levels = vec![domains.level(), domains.level_of_racks()];
        levels.dedup();
        let mut placers = Vec::from_iter(levels.into_iter().map(placer));
        let mut by_id = BTreeMap::new();
        for mut node in nodes {
            let reported = node.shards.iter().map(|it| it.load.room).sum();
            let is_open = node.mode == Mode::Active && may_take(&node);
            for (index, ShardState { load, away, .. }) in (0..).zip(&mut node.shards) {
                load.up = away.is_none() && is_open;
                for (_, placer) in &mut placers {
                    placer.get_mut().set_load(ShardId { node: node.id, index }, *load);
                }
                if load.cramped {
                    load.room.used_bytes = load.room.used_bytes.max(load.room.capacity_bytes);
                }
            }
            let total = node.shards.iter().map(|it| it.load.room).sum();
            by_id.insert(node.id, (node, Space { reported, total, ..Space::default() }));
        }
        let cluster = Self { policy, settled_for, nodes: by_id, domains, placers, emptiest: 1.0 };
        let emptiest = cluster.loads().values().map(Load::fullness).fold(1.0, f64::min);
        Self { emptiest, ..cluster }
    }

    /// Each node's, as it last reported.
    pub fn accounts(&self) -> impl Iterator<Item = (NodeId, Account)> {
        self.nodes.iter().map(|(&id, (_, space))| (id, space.reported))
    }

    pub fn forecast(&self) -> Forecast {
        let takers = self.nodes.values().filter(|(it, _)| it.shards.iter().any(|it| it.load.up));
        let accounts = takers.map(|(it, space)| (it.id, space.reported.reserving(space.incoming)));
        let bases =
            self.shards().flat_map(|(on, it)| it.bases.iter().map(move |&it| (on.node, it)));
        Forecast::new(accounts, self.domains.clone(), bases.collect())
    }

    /// Why a volume has fewer than three current copies and will get no more, if that is so.
    pub fn stranded(&self, description: &Description) -> Option<Stranded> {
        let current = description.replicas.iter().filter(|(_, it)| *it == Condition::Current);
        if current.count() >= REPLICAS {
            return None;
        }
        let shards = description.state.placement.shards;
        shards.into_iter().find_map(|shard| {
            let cause = self.trouble(shard, description)?;
            let is_up = self.is_up(shard);
            if (is_up && !self.is_starved(shard, description))
                || self.place(cause, shard, &shards, Size::of(description), |_| true).is_some()
            {
                return None;
            }
            let level = self.domains.least_level(&shards);
            let others = shards.iter().filter(|&&other| other != shard && level > Level::Node);
            let others = others.filter_map(|other| self.nodes.get(&other.node));
            let taken = others.filter_map(|(it, _)| level.domain(&it.zone, &it.rack));
            let taken_domains = BTreeSet::from_iter(taken).into_iter().map(str::to_owned).collect();
            Some(Stranded { shard, is_full: is_up, taken_domains, level })
        })
    }

    /// Whether the volume has no replica placed on this node, or another node could take that.
    pub fn can_leave(&self, node: NodeId, description: &Description) -> bool {
        let (shards, size) = (description.state.placement.shards, Size::of(description));
        let has_place =
            |shard| self.place(Cause::Removed, shard, &shards, size, |_| true).is_some();
        shards.into_iter().filter(|shard| shard.node == node).all(has_place)
    }

    /// Whether any volume can be [`stranded`](Self::stranded).
    pub fn may_strand(&self) -> bool {
        self.shards().any(|(shard, state)| match state.away {
            Some(_) => self.is_lost(shard) || self.is_removing(shard),
            None => self.is_out_of_room(shard),
        })
    }

    /// What keeps the volume's replica from staying on `shard` at all.
    pub(crate) fn trouble(&self, shard: ShardId, description: &Description) -> Option<Cause> {
        let condition = condition(description, shard);
        // Perhaps only this controller has lost touch with the shard, so the target must agree.
        let is_agreed = condition.is_none_or(|it| it == Condition::Unreachable)
            || self.shard(shard).is_some_and(|it| it.is_hung);
        if self.is_lost(shard) && is_agreed {
            Some(Cause::Lost)
        } else if self.is_removing(shard) {
            Some(Cause::Removed)
        } else {
            self.is_starved(shard, description).then_some(Cause::Starved)
        }
    }

    /// Whether `shard` is away, while another of these refuses writes.
    pub(crate) fn is_missed(&self, shard: ShardId, shards: &[ShardId]) -> bool {
        self.shard(shard).is_some_and(|it| it.away.is_some())
            && shards.iter().any(|&it| self.refuses_writes(it))
    }

    pub(crate) fn refuses_writes(&self, shard: ShardId) -> bool {
        self.is_up(shard) && self.load(shard).cramped
    }

    fn is_starved(&self, shard: ShardId, description: &Description) -> bool {
        let is_current = condition(description, shard) == Some(Condition::Current);
        self.is_out_of_room(shard) && !is_current
    }

    /// Whether the shard is up, and its replicas have no room to fetch what they lack.
    pub(crate) fn is_out_of_room(&self, shard: ShardId) -> bool {
        let (load, account) = (self.load(shard), self.space(shard).total);
        self.is_up(shard)
            && (load.cramped || (load.room.has_stopped_copies && account.lacked_bytes() > 0))
    }

    /// Whether that will still be so when the moves under way are over.
    pub(crate) fn stays_out_of_room(&self, shard: ShardId) -> bool {
        let Space { total, outgoing, .. } = self.space(shard);
        match self.load(shard).cramped {
            true => self.is_full(shard),
            false => self.is_out_of_room(shard) && total.lacked_bytes() > outgoing,
        }
    }

    /// The shard that should take a replica of this size off `from`, one of the volume's `shards`.
    pub(crate) fn place(
        &self,
        cause: Cause,
        from: ShardId,
        shards: &[ShardId; REPLICAS],
        size: Size,
        is_allowed: impl Fn(ShardId) -> bool,
    ) -> Option<ShardId> {
        // A move that can wait has to bring the volume nearer to three zones.
        let can_wait = cause > Cause::Removed;
        let least = if can_wait { self.domains.level() } else { self.domains.least_level(shards) };
        let mut placers = self.placers.iter().filter(|(level, _)| *level >= least);
        placers.find_map(|it| self.place_by(it, cause, from, shards, size, &is_allowed))
    }

    fn place_by(
        &self,
        (level, placer): &(Level, RefCell<Placer>),
        cause: Cause,
        from: ShardId,
        shards: &[ShardId; REPLICAS],
        size: Size,
        is_allowed: impl Fn(ShardId) -> bool,
    ) -> Option<ShardId> {
        let kept: Vec<_> = shards.iter().copied().filter(|&shard| shard != from).collect();
        let suits = |to: ShardId| {
            let ((giver, taker), bytes) = (self.weigh(from, to), self.cost(to, size));
            let filled = taker.reserving(bytes).settled().fullness();
            let helps = match cause {
                Cause::Full => filled < giver.fullness() - RELIEF_GAP,
                Cause::Filling => is_far_roomier(filled, giver.fullness()),
                _ => true,
            };
            let fits = bytes <= taker.free_bytes() && helps;
            to != from && fits && is_allowed(to) && self.is_apart(*level, to, &kept)
        };
        let mut to = placer.borrow_mut().replacement(&kept, suits)?;
        // Each shard of that node would keep a copy of the base for itself.
        let is_cheaper =
            |it: ShardId| it.node == to.node && self.cost(it, size) < self.cost(to, size);
        let indexes = 0..self.nodes[&to.node].0.shards.len() as u16;
        if indexes.map(|index| ShardId { index, ..to }).any(is_cheaper) {
            let suits = |it| is_cheaper(it) && suits(it);
            to = placer.borrow_mut().replacement(&kept, suits).unwrap_or(to);
        }
        let (giver, taker) = self.weigh(from, to);
        (cause != Cause::Uneven || is_worth_moving(size.bytes, giver, taker)).then_some(to)
    }

    /// What a replica of this size would add to the shard.
    pub(crate) fn cost(&self, shard: ShardId, size: Size) -> u64 {
        size.beside(|base| self.shard(shard).is_some_and(|it| it.bases.contains(&base)))
    }

    /// The space on each side of a move, once the moves under way are over. It is that of the two
    /// nodes, since a node's shards share one pool.
    fn weigh(&self, from: ShardId, to: ShardId) -> (Account, Account) {
        let giver = self.space(from);
        (giver.total.freeing(giver.outgoing), self.once_filled(to))
    }

    /// The account of the shard's node, once all that is on its way there has come.
    pub(crate) fn once_filled(&self, shard: ShardId) -> Account {
        let space = self.space(shard);
        space.total.reserving(space.incoming).settled()
    }

    /// Counts a move's bytes ahead of the reports. Reports that already show some of them make a
    /// giver seem emptier and a taker fuller, which only delays further moves.
    pub(crate) fn expect(&mut self, from: &[ShardId], to: &[ShardId], size: Size) {
        for &shard in from.iter().chain(to) {
            let cost = self.cost(shard, size);
            let Some((node, space)) = self.nodes.get_mut(&shard.node) else { continue };
            if from.contains(&shard) {
                space.outgoing = space.outgoing.saturating_add(size.bytes);
                continue;
            }
            space.incoming = space.incoming.saturating_add(cost);
            if let Some(state) = node.shards.get_mut(usize::from(shard.index)) {
                state.bases.extend(size.base.map(|it| it.id));
            }
        }
    }

    pub(crate) fn count_replica(&mut self, shard: ShardId) {
        self.placers.iter_mut().for_each(|(_, it)| it.get_mut().count_replica(shard));
    }

    /// Whether `shard` is in another domain than each of the `others`.
    pub(crate) fn is_apart(&self, level: Level, shard: ShardId, others: &[ShardId]) -> bool {
        others.iter().all(|other| self.domains.are_apart(level, shard.node, other.node))
    }

    pub(crate) fn is_crowded(&self, shard: ShardId, shards: &[ShardId]) -> bool {
        let level = self.domains.level();
        shards.iter().any(|&other| other != shard && !self.is_apart(level, shard, &[other]))
    }

    /// Whether the shard has no room, and will have none when the moves under way are over.
    pub(crate) fn is_full(&self, shard: ShardId) -> bool {
        let (load, Space { total, outgoing, .. }) = (self.load(shard), self.space(shard));
        let relief = Account { used_bytes: outgoing, ..total }.fullness();
        self.is_up(shard) && load.fullness() - relief >= FULL
    }

    /// Whether the shard's node is so much fuller than some other, once the moves under way are over,
    /// that its guests may run out of room before the cluster is calm.
    pub(crate) fn is_filling(&self, shard: ShardId) -> bool {
        let Space { total, outgoing, .. } = self.space(shard);
        self.load(shard).up && is_far_roomier(self.emptiest, total.freeing(outgoing).fullness())
    }

    /// Whether all of its replicas are to be copied elsewhere.
    pub fn is_leaving(&self, shard: ShardId) -> bool {
        self.is_lost(shard) || self.is_removing(shard)
    }

    pub fn leaving(&self) -> Vec<ShardId> {
        self.shards().map(|(shard, _)| shard).filter(|&shard| self.is_leaving(shard)).collect()
    }

    pub(crate) fn is_lost(&self, shard: ShardId) -> bool {
        self.shard(shard).and_then(|it| it.away).is_some_and(|away| away >= self.policy.grace)
    }

    pub(crate) fn is_removing(&self, shard: ShardId) -> bool {
        let is_leaving = |(node, _): &(NodeState, _)| node.mode == Mode::Removing;
        self.nodes.get(&shard.node).is_some_and(is_leaving) || self.load(shard).retiring
    }

    pub(crate) fn is_up(&self, shard: ShardId) -> bool {
        self.shard(shard).is_some_and(|it| it.away.is_none())
    }

    /// Whether the cluster has been free of new faults for long enough to be balanced. Old ones
    /// don't count, since they may never be mended.
    pub(crate) fn is_calm(&self) -> bool {
        self.settled_for >= self.policy.hold_down
    }

    pub(crate) fn policy(&self) -> Policy {
        self.policy
    }

    pub fn domains(&self) -> &Domains {
        &self.domains
    }

    pub(crate) fn load(&self, shard: ShardId) -> Load {
        self.shard(shard).map(|it| it.load).unwrap_or_default()
    }

    pub(crate) fn activity(&self, shard: ShardId) -> Option<&Activity> {
        self.shard(shard).map(|it| &it.activity)
    }

    /// The load of each shard that is up and staying, on a node that is active.
    pub(crate) fn loads(&self) -> BTreeMap<ShardId, Load> {
        let loads = self.shards().map(|(shard, it)| (shard, it.load));
        loads.filter(|(_, load)| load.up && !load.retiring).collect()
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = (ShardId, &ShardState)> {
        self.nodes.iter().flat_map(|(&node, (state, _))| {
            (0..).map(move |index| ShardId { node, index }).zip(&state.shards)
        })
    }

    fn shard(&self, shard: ShardId) -> Option<&ShardState> {
        self.nodes.get(&shard.node)?.0.shards.get(usize::from(shard.index))
    }

    fn space(&self, shard: ShardId) -> Space {
        self.nodes.get(&shard.node).map(|(_, space)| *space).unwrap_or_default()
    }
}

/// Compares two nodes' fullness. The first is then the emptier, so no replica moves back and forth.
fn is_far_roomier(taker: f64, giver: f64) -> bool {
    giver > FILLING && 1.0 - taker > FILLING_RELIEF * (1.0 - giver).max(1.0 - FULL)
}

/// How the target sees the volume's member on `shard`, if it has one.
pub(crate) fn condition(description: &Description, shard: ShardId) -> Option<Condition> {
    description.replicas.iter().find(|(member, _)| member.shard == shard).map(|&(_, it)| it)
}
