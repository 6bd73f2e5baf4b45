//! Asks the whole fleet for volumes that none of their known shards has word of.
//!
//! All of a volume's replicas may have moved while this agent was away, their old nodes may be gone,
//! and no controller may be in reach. So every shard is dialled in turn, and sent `Locate`. A node's
//! other shards are tried only once its first has answered, so a dead node costs one dial.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_proto::{NodeId, ShardId, Time};
use rand::seq::SliceRandom;

use super::Context;
use crate::tuning::{FETCH_TIME, LASTING};

/// Every host may search at once after a power cut, and must not bury the nodes in handshakes.
const DIALS_MAX: usize = 32;
const PATIENCE_MAX: Duration = LASTING.saturating_mul(4);

#[derive(Default)]
pub struct Search {
    /// How many shards each node has.
    fleet: BTreeMap<NodeId, u16>,
    unasked: VecDeque<ShardId>,
    /// Each with when it is given up for this pass.
    dialling: BTreeMap<ShardId, Time>,
    /// How long a dial is waited for. It grows with each pass, and is zero between searches.
    patience: Duration,
    next_pass_at: Time,
}

impl Search {
    pub fn set_fleet(&mut self, cx: &mut Context, fleet: BTreeMap<NodeId, u16>) {
        if self.is_under_way() {
            let mut new = Vec::from_iter(fleet.keys().filter(|it| !self.fleet.contains_key(it)));
            new.shuffle(&mut cx.rng);
            new.into_iter().for_each(|&node| self.unasked.push_front(ShardId { node, index: 0 }));
        }
        self.fleet = fleet;
    }

    pub fn is_under_way(&self) -> bool {
        !self.patience.is_zero()
    }

    pub fn dialling(&self) -> impl Iterator<Item = &ShardId> {
        self.dialling.keys()
    }

    pub fn end(&mut self, cx: &mut Context) {
        cx.shards_changed |= !self.dialling.is_empty();
        *self = Self { fleet: std::mem::take(&mut self.fleet), ..Self::default() };
    }

    /// Returns the shards to ask now.
    pub fn advance(&mut self, cx: &mut Context) -> Vec<ShardId> {
        if !(self.unasked.is_empty() && self.dialling.is_empty()) {
            self.next_pass_at = cx.now + FETCH_TIME;
        } else if self.next_pass_at <= cx.now {
            self.unasked.extend(self.fleet.keys().map(|&node| ShardId { node, index: 0 }));
            self.unasked.make_contiguous().shuffle(&mut cx.rng);
            self.patience = (2 * self.patience).clamp(LASTING, PATIENCE_MAX);
            self.next_pass_at = cx.now + FETCH_TIME;
        }
        let mut reached = Vec::new();
        loop {
            let room = DIALS_MAX.saturating_sub(self.dialling.len()).min(self.unasked.len());
            self.dialling.extend(self.unasked.drain(..room).map(|it| (it, cx.now + self.patience)));
            let is_up = |shard: &ShardId| cx.paths.connection(*shard).is_some();
            let over = self.dialling.extract_if(.., |it, until| is_up(it) || *until <= cx.now);
            let over: Vec<_> = over.map(|(shard, _)| shard).collect();
            cx.shards_changed |= room > 0 || !over.is_empty();
            if over.is_empty() {
                return reached;
            }
            for shard in over.into_iter().filter(is_up) {
                let count = self.fleet.get(&shard.node).filter(|_| shard.index == 0);
                let others =
                    (1..count.copied().unwrap_or(0)).map(|index| ShardId { index, ..shard });
                others.for_each(|other| self.unasked.push_front(other));
                reached.push(shard);
            }
        }
    }
}
