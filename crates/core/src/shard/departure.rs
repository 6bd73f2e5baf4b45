//! Transferring a shard's targets before its node stops, so that no volume needs a failover.

use baton_proto::{Time, VolumeId};

use super::Shard;
use crate::replication::Replica;
use crate::store::Store;
use crate::tuning::REPLICAS_PER_TURN;

/// Each target is tried once. Otherwise nodes that stop together would pass them round for ever.
pub struct Departure {
    untried: Vec<VolumeId>,
    under_way: Vec<VolumeId>,
}

impl Departure {
    pub fn begin<S>(shard: &Shard<S>) -> Self {
        Self { untried: shard.replicas.keys().copied().collect(), under_way: Vec::new() }
    }

    /// To be called before each turn. Returns whether it is over.
    pub fn step<S: Store + 'static>(&mut self, now: Time, shard: &mut Shard<S>) -> bool {
        let is_under_way = |shard: &Shard<S>, id: &_| {
            shard.replicas.get(id).is_some_and(|it| it.is_transferring())
        };
        shard.observe(now);
        self.under_way.retain(|volume| is_under_way(shard, volume));
        while self.under_way.len() < REPLICAS_PER_TURN
            && let Some(volume) = self.untried.pop()
        {
            shard.with(volume, Replica::transfer_target);
            self.under_way.extend(Some(volume).filter(|volume| is_under_way(shard, volume)));
        }
        self.under_way.is_empty()
    }
}
