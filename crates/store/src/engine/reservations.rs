//! Room that is reserved for fills which have yet to begin. From then on, the index counts it.

use std::collections::BTreeMap;

use baton_proto::{BaseId, Time, VolumeId};

use crate::index::{Index, Volume};
use crate::space::RowPrice;

#[derive(Default)]
pub struct Reservations(BTreeMap<VolumeId, Reservation>);

struct Reservation {
    /// The size that the volume is to have.
    bytes: u64,
    base: Option<BaseId>,
    /// When its fill is no longer awaited.
    until: Time,
}

impl Reservations {
    pub fn insert(&mut self, volume: VolumeId, bytes: u64, base: Option<BaseId>, until: Time) {
        self.0.insert(volume, Reservation { bytes, base, until });
    }

    pub fn remove(&mut self, volume: VolumeId) {
        self.0.remove(&volume);
    }

    pub fn bytes(&self, index: &Index, price: RowPrice) -> u64 {
        let held = |volume| index.get(volume).map_or(0, |it| it.charged_bytes(price));
        let (mut own, mut bases) = (0, BTreeMap::new());
        for (&volume, it) in &self.0 {
            match it.base {
                None => own += it.bytes.saturating_sub(held(volume)),
                Some(base) if has_whole(index, base) => {}
                Some(base) => {
                    let kept = index.bases().find(base).map_or(0, held);
                    bases.insert(base, it.bytes.saturating_sub(kept));
                }
            }
        }
        own + bases.values().sum::<u64>()
    }

    /// Whether the store has the base, or has reserved room for it.
    pub fn has_room_for(&self, base: BaseId, index: &Index) -> bool {
        has_whole(index, base) || self.0.values().any(|it| it.base == Some(base))
    }

    /// Those whose fills have begun, with their sizes. Those that are overdue are dropped.
    pub fn take_begun(&mut self, now: Time, index: &Index) -> Vec<(VolumeId, u64)> {
        self.0.retain(|_, it| now < it.until);
        let is_filling = |it: &Volume| it.replica().state.snapshots.origin().is_some();
        let begun = self.0.extract_if(.., |&volume, _| index.get(volume).is_some_and(is_filling));
        begun.map(|(volume, it)| (volume, it.bytes)).collect()
    }
}

/// Whether the store has all of the base, or room for the rest.
fn has_whole(index: &Index, base: BaseId) -> bool {
    index.bases().find(base).is_some_and(|id| !index.volume(id).has_unreserved_gaps())
}
