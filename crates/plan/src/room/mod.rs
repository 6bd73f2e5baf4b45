//! The account of room: what each node holds, what it has promised to copies, and what is left.
//!
//! A node keeps its own account and [enforces it](baton_proto::room), so a decision that rests on a
//! stale one wastes work at worst. All sizes are as the store counts them, in whole units.

pub mod loss;
mod queue;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use baton_proto::admin::Report;
use baton_proto::limits::REPLICAS;
use baton_proto::room::{HEADROOM_PERCENT, reservable};
use baton_proto::{Base, BaseId, Description, NodeId, ShardId};

pub(crate) use self::queue::{Queue, Urgency};
use crate::domains::{Domains, Location};

/// A node's room, or one shard's part of that. The parts add up to the whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// Promised to copies, and not yet taken by them.
    pub reserved_bytes: u64,
    /// The part of the capacity that no copy may take.
    pub headroom_bytes: u64,
    /// Some replica has stopped copying for want of room.
    pub has_stopped_copies: bool,
}

impl Account {
    /// With nothing reserved, and the usual headroom.
    pub const fn new(capacity_bytes: u64, used_bytes: u64) -> Self {
        let headroom_bytes = capacity_bytes / 100 * HEADROOM_PERCENT;
        Self {
            capacity_bytes,
            used_bytes,
            headroom_bytes,
            reserved_bytes: 0,
            has_stopped_copies: false,
        }
    }

    pub fn reported(report: &Report) -> Self {
        let Some(room) = &report.room.0 else {
            return Self::new(report.capacity_bytes, report.used_bytes);
        };
        Self {
            capacity_bytes: report.capacity_bytes,
            used_bytes: report.used_bytes,
            reserved_bytes: room.reserved_bytes,
            headroom_bytes: room.headroom_bytes,
            has_stopped_copies: room.waiting.count > 0,
        }
    }

    pub fn fullness(&self) -> f64 {
        self.used_bytes as f64 / self.capacity_bytes.max(1) as f64
    }

    /// What may still be promised to copies.
    pub fn free_bytes(&self) -> u64 {
        self.reservable_bytes().saturating_sub(self.settled().used_bytes)
    }

    /// How much must be freed before all that is reserved fits.
    pub fn lacked_bytes(&self) -> u64 {
        self.settled().used_bytes.saturating_sub(self.reservable_bytes())
    }

    /// How far a copy whose end frees its room may go beyond what can be reserved: to 91%, or to 94% on a
    /// node that is full already. The node itself lends a little more.
    pub fn lendable_bytes(&self, is_full: bool) -> u64 {
        let kept = self.headroom_bytes / 4 * if is_full { 2 } else { 3 };
        self.capacity_bytes.saturating_sub(kept).saturating_sub(self.reservable_bytes())
    }

    pub fn reserving(self, bytes: u64) -> Self {
        Self { reserved_bytes: self.reserved_bytes.saturating_add(bytes), ..self }
    }

    /// Once all that is reserved has been copied.
    pub fn settled(self) -> Self {
        let used_bytes = self.used_bytes.saturating_add(self.reserved_bytes);
        Self { used_bytes, reserved_bytes: 0, ..self }
    }

    pub fn freeing(self, bytes: u64) -> Self {
        Self { used_bytes: self.used_bytes.saturating_sub(bytes), ..self }
    }

    fn reservable_bytes(&self) -> u64 {
        reservable(self.capacity_bytes, self.headroom_bytes)
    }
}

impl std::iter::Sum for Account {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            capacity_bytes: sum.capacity_bytes.saturating_add(part.capacity_bytes),
            used_bytes: sum.used_bytes.saturating_add(part.used_bytes),
            reserved_bytes: sum.reserved_bytes.saturating_add(part.reserved_bytes),
            headroom_bytes: sum.headroom_bytes.saturating_add(part.headroom_bytes),
            has_stopped_copies: sum.has_stopped_copies || part.has_stopped_copies,
        })
    }
}

/// The room that one more replica of the volume would take.
pub fn footprint_bytes(description: &Description) -> u64 {
    description.footprint_bytes.0.unwrap_or(description.used_bytes)
}

/// The room that a replica accounts for on its node. The clones of a base each have an equal part of it.
pub fn occupied_bytes(description: &Description) -> u64 {
    let base = description.state.base().map_or(0, |base| base.bytes);
    let part = match description.clones_on_base.0 {
        // Before version 22 no target says.
        0 => 0,
        1 => base.saturating_sub(description.replaced_base_bytes.0),
        clones => base / clones,
    };
    footprint_bytes(description).saturating_sub(base) + part
}

/// The room that a copy takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    /// With what it needs of its base.
    pub bytes: u64,
    pub base: Option<Base>,
}

impl Size {
    pub fn of(description: &Description) -> Self {
        let replaced = description.replaced_base_bytes.0;
        let base = description.state.base().map(|it| it.less(replaced));
        Self { bytes: footprint_bytes(description).saturating_sub(replaced), base }
    }

    /// What it adds to a place that may have its base already.
    pub fn beside(self, has: impl FnOnce(BaseId) -> bool) -> u64 {
        self.bytes.saturating_sub(self.base.filter(|it| has(it.id)).map_or(0, |it| it.bytes))
    }
}

impl From<u64> for Size {
    fn from(bytes: u64) -> Self {
        Self { bytes, base: None }
    }
}

/// A replica that is to be copied off `from`, one of its volume's `shards`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    pub from: ShardId,
    pub shards: [ShardId; REPLICAS],
    pub size: Size,
}

/// The accounts of the nodes that take replicas, in which copies can be booked ahead of time.
#[derive(Clone, Debug, Default)]
pub struct Forecast {
    accounts: Vec<(Location, Account)>,
    /// The same, the roomiest first, so that a booking need not look at every node.
    by_room: BTreeSet<Rank>,
    domains: Domains,
    /// Those that some shard of each node has. A clone that moves to the node goes to that shard.
    bases: BTreeSet<(NodeId, BaseId)>,
}

/// What an account lacks, what it would have left after a copy, and its place among the accounts.
type Rank = (u64, Reverse<i128>, usize);

fn rank(at: usize, account: &Account, cost: u64) -> Rank {
    (account.lacked_bytes(), Reverse(i128::from(account.free_bytes()) - i128::from(cost)), at)
}

/// The copies that don't fit, and the room that would let them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfall<T> {
    pub waiting: Vec<T>,
    pub lacked_bytes: BTreeMap<NodeId, u64>,
}

impl Forecast {
    pub(crate) fn new(
        accounts: impl Iterator<Item = (NodeId, Account)>,
        domains: Domains,
        bases: BTreeSet<(NodeId, BaseId)>,
    ) -> Self {
        let locate = |(node, account)| Some((domains.location(node)?, account));
        let accounts = Vec::from_iter(accounts.filter_map(locate));
        let by_room = accounts.iter().enumerate().map(|(at, it)| rank(at, &it.1, 0)).collect();
        Self { accounts, by_room, domains, bases }
    }

    /// What would be left waiting, if these copies were made in turn. One that no amount of room
    /// would help, for want of a node in another failure domain, is left out.
    pub fn shortfall<T>(mut self, needs: impl IntoIterator<Item = (T, Need)>) -> Shortfall<T> {
        let unmet: Vec<_> = needs.into_iter().filter(|it| self.book(&it.1).is_none()).collect();
        let (mut waiting, mut lacked_bytes) = (Vec::new(), BTreeMap::new());
        for (name, need) in unmet {
            if let Some(at) = self.roomiest(&need) {
                let node = self.charge(at, &need);
                lacked_bytes.insert(node, self.accounts[at].1.lacked_bytes());
                waiting.push(name);
            }
        }
        Shortfall { waiting, lacked_bytes }
    }

    /// Returns the node that it was booked on, if it fits on any, and what it takes there.
    fn book(&mut self, need: &Need) -> Option<(NodeId, u64)> {
        let at = self.roomiest(need)?;
        let bytes = self.cost(at, need);
        (bytes <= self.accounts[at].1.free_bytes()).then(|| (self.charge(at, need), bytes))
    }

    fn cost(&self, at: usize, need: &Need) -> u64 {
        need.size.beside(|base| self.bases.contains(&(self.accounts[at].0.node, base)))
    }

    fn charge(&mut self, at: usize, need: &Need) -> NodeId {
        let (bytes, (Location { node, .. }, account)) =
            (self.cost(at, need), &mut self.accounts[at]);
        if bytes > 0 {
            self.by_room.remove(&rank(at, account, 0));
            *account = account.reserving(bytes);
            self.by_room.insert(rank(at, account, 0));
        }
        self.bases.extend(need.size.base.map(|it| (*node, it.id)));
        *node
    }

    /// The account that would have the most left.
    fn roomiest(&self, need: &Need) -> Option<usize> {
        let (is_apart, least_cost) = (self.apart_from_kept(need), need.size.beside(|_| true));
        let mut best = None;
        for &(.., at) in &self.by_room {
            let (location, account) = &self.accounts[at];
            if best.is_some_and(|best| best < rank(at, account, least_cost)) {
                break;
            }
            if is_apart(*location) {
                best = best.into_iter().chain([rank(at, account, self.cost(at, need))]).min();
            }
        }
        best.map(|(.., at)| at)
    }

    fn has_place(&self, need: &Need) -> bool {
        let is_apart = self.apart_from_kept(need);
        self.accounts.iter().any(|&(location, _)| is_apart(location))
    }

    fn apart_from_kept(&self, need: &Need) -> impl Fn(Location) -> bool + use<> {
        let level = self.domains.least_level(&need.shards);
        let kept = need.shards.map(|it| self.domains.location(it.node).filter(|_| it != need.from));
        move |location| kept.iter().flatten().all(|&other| !level.joins(location, other))
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::admin::Zone;
    use baton_proto::{AsOf, VolumeId};
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;

    fn base(number: u64) -> Base {
        let as_of = AsOf::Detached { highest: Default::default(), last_change: 0 };
        Base { id: BaseId { volume: VolumeId(number), as_of }, bytes: 5 * number }
    }

    #[test]
    fn a_copy_is_booked_where_a_look_at_every_node_would_put_it() {
        for seed in 0..200 {
            let mut random = Pcg64Mcg::seed_from_u64(seed);
            let account = |it| (NodeId(it), Account::new(100, random.random_range(0..99)));
            let racks = (0..12).map(NodeId).zip(["a", "b", "c", "d"].into_iter().cycle());
            let domains = Domains::new(racks.map(|(node, rack)| (node, &Zone::None, rack, true)));
            let mut forecast = Forecast::new((0..12).map(account), domains, [].into());
            for _ in 0..100 {
                let shards = [(); REPLICAS]
                    .map(|()| ShardId { node: NodeId(random.random_range(0..12)), index: 0 });
                let base = random.random_bool(0.5).then(|| base(random.random_range(0..3)));
                let size = Size { bytes: random.random_range(0..25), base };
                let need = Need { from: shards[0], shards, size };
                let is_apart = forecast.apart_from_kept(&need);
                let apart = forecast.accounts.iter().enumerate().filter(|(_, it)| is_apart(it.0));
                let best = apart.map(|(at, it)| rank(at, &it.1, forecast.cost(at, &need))).min();
                let (.., at) = best.expect("two racks are left");
                assert_eq!(forecast.roomiest(&need), Some(at), "seed {seed}");
                forecast.charge(at, &need);
            }
        }
    }
}
