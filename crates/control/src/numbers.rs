//! The ids and generations that a controller gives out. None is ever given twice.

use std::sync::Arc;

use baton_proto::{Generation, SnapshotId, State, VolumeId};

use crate::catalog::Catalog;
use crate::catalog::counter::Counter;
use crate::failure::Result;
use crate::members::Fleet;

pub struct Numbers {
    fleet: Arc<Fleet>,
    volume_ids: Counter,
    generations: Counter,
}

impl Numbers {
    pub fn new(catalog: &Catalog, fleet: &Arc<Fleet>) -> Arc<Self> {
        let [volume_ids, generations] =
            ["volumes", "generations"].map(|name| Counter::new(catalog.clone(), name));
        Arc::new(Self { fleet: fleet.clone(), volume_ids, generations })
    }

    /// A catalog from a backup lacks the latest volumes, and an id of theirs would bring its data.
    pub async fn volume_id(&self) -> Result<VolumeId> {
        Ok(VolumeId(self.volume_ids.next_above(self.fleet.last_volume().0).await?))
    }

    /// From the generations' counter, for a caller that knows all that it must exceed.
    pub async fn above(&self, floor: u64) -> Result<u64> {
        Ok(self.generations.next_above(floor).await?)
    }

    /// It is above all that the shards have reported too, since a catalog that was restored from a
    /// backup doesn't know the latest generations.
    pub async fn generation(&self, above: Generation) -> Result<Generation> {
        let floor = above.max(self.fleet.last_generation());
        Ok(Generation(self.generations.next_above(floor.0).await?))
    }

    /// A number for a snapshot or a pin, which none of these volumes has seen or could take for a
    /// late one. That holds even if the catalog is from a backup.
    pub async fn pin(&self, states: &[State]) -> Result<Generation> {
        let floor = states.iter().map(|state| state.snapshots.highest_number());
        let floor = floor.fold(self.fleet.last_generation().0, Ord::max);
        loop {
            let number = self.generations.next_above(floor).await?;
            if states.iter().all(|state| state.snapshots.get_kept(SnapshotId(number)).is_none()) {
                return Ok(Generation(number));
            }
        }
    }
}
