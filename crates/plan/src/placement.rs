//! Where replicas go. No I/O or clock, and one seed, so that a simulation can run it. A *domain* here
//! is a rack, or a zone if [the cluster goes by those](crate::domains).
//!
//! A volume's first replica goes on the least loaded shard, its anchor, and the other two on that
//! shard's neighbours. Those are on a few nodes in the next domains: on each, the shard with the same
//! index as the anchor. So a shard has a bounded number of peers however large the cluster is.
//!
//! The anchor and its first neighbour in each of the next two domains make its *copyset*, which is
//! used unless another neighbour is clearly less loaded. So nearly all of a shard's messages go to
//! four peers, and share packets. Each shard of a node has its copyset on different nodes, so a
//! failed node's load still spreads over many.
//!
//! Shards get replicas in proportion to their capacities, so that small and large nodes fill together.

use std::collections::BTreeMap;

use baton_proto::admin::Report;
use baton_proto::health::Verdict;
use baton_proto::limits::REPLICAS;
use baton_proto::peer::Space;
use baton_proto::{BaseId, NodeId, ShardId};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::room::Account;

/// The nodes that an anchor's volumes are shared with, and the most domains that those are in.
const NEIGHBOURS: usize = 6;
const NEIGHBOUR_DOMAINS: usize = 3;
/// A member of the copyset is passed over if its cost is this many times the cheapest neighbour's.
const COPYSET_SLACK: f64 = 1.125;
/// In a large cluster the anchor is the best of this many shards, drawn at random.
const ANCHOR_DRAWS: usize = 64;
/// An anchor is passed over if it needs a shard that is this many times smaller, and as many times costlier.
const OUTSIZED: f64 = 1.25;
/// How many anchors are tried for one that is not.
const ANCHOR_TRIES: usize = 16;
/// A shard that is fuller than this gets no new replica: those that it has need room to grow.
pub(crate) const FULL: f64 = 0.9;
/// Requests a second that make a shard count double.
const BUSY_REQUESTS: u64 = 20_000;
/// Each shard keeps its own copy of a base. So its clones go to one shard of each node until those have
/// this many each, and only then to the next.
const CLONES_PER_SHARD: usize = 64;
/// How many bases' clones are counted.
const BASES_MAX: usize = 4096;

/// A node that replicas can be placed on.
#[derive(Clone, Debug)]
pub struct Site {
    pub node: NodeId,
    pub domain: String,
    pub shards: u16,
}

/// What is known of a shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// It is running, and is not being drained.
    pub up: bool,
    /// It refuses writes, whatever its figures say.
    pub cramped: bool,
    /// It is far slower than its peers, or was lately.
    pub unwell: bool,
    /// Its node has fewer cores than it had, and its replicas are to move away.
    pub retiring: bool,
    pub replicas: u32,
    pub targets: u32,
    /// Its part of its node's.
    pub room: Account,
    pub requests_per_s: u64,
}

impl Load {
    /// Of a shard that is up, and is to stay.
    pub fn reported(report: &Report) -> Self {
        Self {
            up: true,
            cramped: report.health.space != Space::Ample,
            unwell: report.verdict != Verdict::Healthy,
            retiring: false,
            replicas: report.replicas,
            targets: report.targets,
            room: Account::reported(report),
            requests_per_s: report.activity.requests,
        }
    }

    pub fn fullness(&self) -> f64 {
        self.room.fullness()
    }

    fn has_room(&self) -> bool {
        !self.cramped && !self.retiring && self.fullness() < FULL
    }

    /// Volumes are thin, so their sizes say little. It is their number for each byte of capacity that
    /// counts, and each counts for more as the shard fills up. Use and load count in coarse steps, so
    /// that noise in the reports does not send a run of volumes to one shard.
    fn replica_cost(&self) -> u128 {
        let free_eighths = 8 - (self.room.settled().fullness().min(FULL) * 8.0) as u128;
        let room = free_eighths.pow(2) * u128::from(self.room.capacity_bytes.max(1));
        (u128::from(self.weigh(self.replicas)) << 64) / room
    }

    /// Whether this shard would fill well before `other`, if it took a replica each time that one did.
    fn is_outsized_by(&self, other: &Self) -> bool {
        self.up
            && self.room.capacity_bytes as f64 * OUTSIZED <= other.room.capacity_bytes as f64
            && self.replica_cost() as f64 >= other.replica_cost() as f64 * OUTSIZED
    }

    fn weigh(&self, count: u32) -> u64 {
        (u64::from(count) + 1) * (1 + self.requests_per_s / BUSY_REQUESTS)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoPlace {
    #[error("a volume needs three nodes, two of them up; start more, and try again")]
    TooFewNodes,
    #[error("too few nodes have room for a volume: add nodes, or delete or trim volumes")]
    NoRoom,
}

struct Slot {
    shard: ShardId,
    domain: usize,
    /// The node's place in its domain.
    rank: usize,
    load: Load,
}

pub struct Placer {
    slots: Vec<Slot>,
    slot_of: BTreeMap<ShardId, usize>,
    /// Each domain's nodes, and the slots of each node's shards.
    domains: Vec<Vec<std::ops::Range<usize>>>,
    /// How many shards in each domain are up and have room.
    open: Vec<usize>,
    /// How many clones of each base it has placed. To forget that costs only some balance.
    clones: BTreeMap<BaseId, usize>,
    random: Pcg64Mcg,
}

impl Placer {
    /// Give the sites in the order in which they joined: then a new one changes few neighbours.
    /// Every shard counts as down until [`set_load`](Self::set_load).
    pub fn new(sites: &[Site], seed: u64) -> Self {
        let (mut slots, mut domains) = (Vec::new(), Vec::<Vec<_>>::new());
        let mut domain_numbers = BTreeMap::new();
        for site in sites {
            let domain = *domain_numbers.entry(&site.domain).or_insert(domains.len());
            domains.resize(domain_numbers.len(), Vec::new());
            let rank = domains[domain].len();
            domains[domain].push(slots.len()..slots.len() + usize::from(site.shards));
            slots.extend((0..site.shards).map(|index| {
                let shard = ShardId { node: site.node, index };
                Slot { shard, domain, rank, load: Load::default() }
            }));
        }
        let slot_of = slots.iter().enumerate().map(|(at, slot)| (slot.shard, at)).collect();
        Self {
            slots,
            slot_of,
            open: vec![0; domains.len()],
            domains,
            clones: BTreeMap::new(),
            random: Pcg64Mcg::seed_from_u64(seed),
        }
    }

    pub fn set_load(&mut self, shard: ShardId, load: Load) {
        if let Some(&at) = self.slot_of.get(&shard) {
            let (slot, is_open) = (&mut self.slots[at], |load: Load| load.up && load.has_room());
            self.open[slot.domain] += usize::from(is_open(load));
            self.open[slot.domain] -= usize::from(is_open(slot.load));
            slot.load = load;
        }
    }

    /// The shards of a new volume, its first target first. They are in three domains, if there are
    /// three. The last may be down, or else full, if no other will do. They are counted at once, ahead of
    /// their next reports.
    pub fn place(&mut self) -> Result<[ShardId; REPLICAS], NoPlace> {
        self.place_avoiding(&[])
    }

    /// The same, on the shards of another disk of its VM, unless one of those should take no more or
    /// is on a node that is `full`. A VM stops with any of its disks, so fewer then stop in a failure.
    pub fn place_beside(
        &mut self,
        shards: &[ShardId; REPLICAS],
        full: &[NodeId],
    ) -> Option<[ShardId; REPLICAS]> {
        let mut chosen = Vec::new();
        for shard in shards {
            let suits = |it: &Slot| it.load.up && !full.contains(&it.shard.node);
            chosen.push(self.cheapest([*self.slot_of.get(shard)?], &chosen, suits)?);
        }
        Some(self.settle_on(chosen.try_into().expect("each shard has given one")))
    }

    fn settle_on(&mut self, mut chosen: [usize; REPLICAS]) -> [ShardId; REPLICAS] {
        chosen.sort_by_key(|&at| {
            let load = &self.slots[at].load;
            (!load.up || !load.has_room(), load.weigh(load.targets))
        });
        self.slots[chosen[0]].load.targets += 1;
        let shards = chosen.map(|at| self.slots[at].shard);
        shards.iter().for_each(|&shard| self.count_replica(shard));
        shards
    }

    /// Like [`place`](Self::place), but on none of these nodes, unless it is full and no other will do.
    pub fn place_avoiding(&mut self, full: &[NodeId]) -> Result<[ShardId; REPLICAS], NoPlace> {
        self.place_among(full, None)
    }

    /// The same for a clone that shares this base.
    pub fn place_clone(
        &mut self,
        base: BaseId,
        full: &[NodeId],
    ) -> Result<[ShardId; REPLICAS], NoPlace> {
        if self.clones.len() > BASES_MAX {
            self.clones.clear();
        }
        let nodes = self.domains.iter().map(Vec::len).sum::<usize>().max(1);
        let placed = self.clones.entry(base).or_default();
        // Every controller begins a base on the same shards, and different bases on different ones.
        let first = usize::from(Pcg64Mcg::seed_from_u64(base.number()).random::<u16>());
        let nth = first + *placed * REPLICAS / (nodes * CLONES_PER_SHARD);
        *placed += 1;
        self.place_among(full, Some(nth)).or_else(|_| self.place_among(full, None))
    }

    /// With `nth`, each node has only that shard, counted round and round.
    fn place_among(
        &mut self,
        full: &[NodeId],
        nth: Option<usize>,
    ) -> Result<[ShardId; REPLICAS], NoPlace> {
        let is_avoided = |at: &usize| {
            let Slot { shard, domain, rank, load } = &self.slots[*at];
            let is_other =
                |nth| nth % self.domains[*domain][*rank].len() != usize::from(shard.index);
            (full.contains(&shard.node) || nth.is_some_and(is_other)) && !load.cramped
        };
        let avoided: Vec<_> = (0..self.slots.len()).filter(is_avoided).collect();
        avoided.iter().for_each(|&at| self.slots[at].load.cramped = true);
        let chosen = self.choose().ok_or_else(|| self.why_not());
        let two = (chosen.is_err() && nth.is_none()).then(|| self.choose_two()).flatten();
        avoided.iter().for_each(|&at| self.slots[at].load.cramped = false);
        let chosen = chosen.or_else(|why| two.and_then(|it| self.beside_full(it)).ok_or(why))?;
        Ok(self.settle_on(chosen))
    }

    /// A new shard for a volume that stays on the `kept` ones. It is up, and `suits`.
    pub fn replacement(
        &mut self,
        kept: &[ShardId],
        suits: impl Fn(ShardId) -> bool,
    ) -> Option<ShardId> {
        let known: Vec<_> = kept.iter().filter_map(|s| self.slot_of.get(s).copied()).collect();
        // When a domain is down or full, thousands of volumes ask in vain. They search nothing.
        let is_free = |domain| {
            self.domains() < REPLICAS || known.iter().all(|&at| self.slots[at].domain != domain)
        };
        if !(0..self.domains()).any(|domain| self.open[domain] > 0 && is_free(domain)) {
            return None;
        }
        let near = known.iter().flat_map(|&at| self.neighbours(at).concat()).collect();
        let at = self.cheapest_of_all(near, &known, |slot| slot.load.up && suits(slot.shard))?;
        Some(self.slots[at].shard)
    }

    pub fn domains(&self) -> usize {
        self.domains.len()
    }

    pub fn count_replica(&mut self, shard: ShardId) {
        if let Some(&at) = self.slot_of.get(&shard) {
            self.slots[at].load.replicas += 1;
        }
    }

    /// A large anchor whose neighbours are small would overfill them. Other anchors are then tried, and
    /// the one is taken whose costliest shard costs least.
    fn choose(&mut self) -> Option<[usize; REPLICAS]> {
        let mut tried = Vec::new();
        while tried.len() < ANCHOR_TRIES {
            let Some(chosen) = self.choose_without(&tried) else { break };
            tried.push(chosen);
            let [anchor, others @ ..] = chosen.map(|at| self.slots[at].load);
            if !others.iter().any(|it| it.is_outsized_by(&anchor)) {
                break;
            }
        }
        let cost = |at: usize| (!self.slots[at].load.up, self.slots[at].load.replica_cost());
        tried.into_iter().min_by_key(|chosen| chosen.map(cost).into_iter().max())
    }

    fn choose_two(&mut self) -> Option<[usize; 2]> {
        let anchor = self.cheapest_of_all(Vec::new(), &[], |slot| slot.load.up)?;
        Some([anchor, self.companion(&[anchor], |slot| slot.load.up)?])
    }

    /// Adds a shard that is full. The two take a volume's writes, as they would if that one were down.
    fn beside_full(&self, taken: [usize; 2]) -> Option<[usize; REPLICAS]> {
        let is_apart = |at: usize| {
            let (slot, has_domains) = (&self.slots[at], self.domains() >= REPLICAS);
            let mut others = taken.iter().map(|&it| &self.slots[it]);
            others.all(|it| {
                it.shard.node != slot.shard.node && (it.domain != slot.domain || !has_domains)
            })
        };
        let is_full = |load: Load| !load.has_room() && !load.retiring;
        let full = (0..self.slots.len()).filter(|&at| is_full(self.slots[at].load) && is_apart(at));
        let cost = |&at: &usize| (!self.slots[at].load.up, self.slots[at].load.replica_cost());
        Some([taken[0], taken[1], full.min_by_key(cost)?])
    }

    /// With another anchor than those that have been `tried`.
    fn choose_without(&mut self, tried: &[[usize; REPLICAS]]) -> Option<[usize; REPLICAS]> {
        let passed = Vec::from_iter(tried.iter().map(|&[anchor, ..]| self.slots[anchor].shard));
        let count = self.slots.len();
        let draws = if count > ANCHOR_DRAWS { ANCHOR_DRAWS } else { 0 };
        let drawn = (0..draws).map(|_| self.random.random_range(0..count)).collect();
        let may_anchor = |slot: &Slot| slot.load.up && !passed.contains(&slot.shard);
        let anchor = self.cheapest_of_all(drawn, &[], may_anchor)?;
        let second = self.companion(&[anchor], |slot| slot.load.up)?;
        let mut third = self.companion(&[anchor, second], |_| true)?;
        if !self.slots[third].load.up {
            // A stranger that runs is better than a neighbour that may never return.
            let [own, taken @ ..] = [third, anchor, second].map(|at| self.slots[at].domain);
            let suits = |it: &Slot| it.load.up && (it.domain == own || !taken.contains(&it.domain));
            third = self.companion(&[anchor, second], suits).unwrap_or(third);
        }
        Some([anchor, second, third])
    }

    /// One more shard for a volume. `taken` begins with its anchor.
    fn companion(&mut self, taken: &[usize], allowed: impl Fn(&Slot) -> bool) -> Option<usize> {
        let near = self.neighbours(taken[0]);
        let best = self.cheapest_of_all(near.concat(), taken, &allowed)?;
        let Slot { load, domain, .. } = self.slots[best];
        let cost_max = load.replica_cost() as f64 * COPYSET_SLACK;
        let taken_domains: Vec<_> = taken.iter().map(|&at| self.slots[at].domain).collect();
        let is_as_good = |slot: &Slot| {
            let is_apart = slot.domain == domain || !taken_domains.contains(&slot.domain);
            slot.load.up && is_apart && slot.load.replica_cost() as f64 <= cost_max
        };
        let copyset = near.iter().take(REPLICAS - 1).filter_map(|domain| domain.first().copied());
        self.cheapest(copyset, taken, is_as_good).or(Some(best))
    }

    fn why_not(&self) -> NoPlace {
        let some_are_full = self.slots.iter().any(|slot| !slot.load.has_room());
        if some_are_full { NoPlace::NoRoom } else { NoPlace::TooFewNodes }
    }

    /// The best of `preferred`, or of the whole cluster if none of those will do.
    fn cheapest_of_all(
        &mut self,
        preferred: Vec<usize>,
        taken: &[usize],
        allowed: impl Fn(&Slot) -> bool,
    ) -> Option<usize> {
        let all = 0..self.slots.len();
        self.cheapest(preferred, taken, &allowed).or_else(|| self.cheapest(all, taken, &allowed))
    }

    fn cheapest(
        &mut self,
        candidates: impl IntoIterator<Item = usize>,
        taken: &[usize],
        allowed: impl Fn(&Slot) -> bool,
    ) -> Option<usize> {
        let Self { slots, domains, random, .. } = self;
        let shares_node =
            |at: usize| taken.iter().any(|&t| slots[t].shard.node == slots[at].shard.node);
        let shares_domain = |at: usize| taken.iter().any(|&t| slots[t].domain == slots[at].domain);
        candidates
            .into_iter()
            .filter(|&at| domains.len() < REPLICAS || !shares_domain(at))
            .filter(|&at| slots[at].load.has_room() && !shares_node(at) && allowed(&slots[at]))
            .min_by_key(|&at| {
                let load = &slots[at].load;
                (shares_domain(at), !load.up, load.replica_cost(), random.random::<u32>())
            })
    }

    /// Those in each of the next domains.
    fn neighbours(&self, at: usize) -> Vec<Vec<usize>> {
        let Slot { shard, domain, rank, .. } = self.slots[at];
        let own_shards = self.domains[domain][rank].len();
        // With too few domains, the anchor's own comes round again.
        let domains = (self.domains.len() - 1).clamp(REPLICAS - 1, NEIGHBOUR_DOMAINS);
        let in_domain = |distance: usize| {
            let nodes = &self.domains[(domain + distance) % self.domains.len()];
            let first = rank + distance * (usize::from(shard.index) + 1);
            let on_node = |step: usize| {
                let node = nodes[(first + step) % nodes.len()].clone();
                let stride = own_shards.min(node.len());
                node.skip(usize::from(shard.index) % stride).step_by(stride)
            };
            (0..nodes.len().min(NEIGHBOURS / domains)).flat_map(on_node).collect()
        };
        (1..=domains).map(in_domain).collect()
    }
}

#[cfg(test)]
mod tests;
