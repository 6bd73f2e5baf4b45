//! Room that is reserved for fills which have yet to begin. From then on, the index counts it.

use std::collections::BTreeMap;

use baton_proto::{Time, VolumeId};

use crate::index::{Index, Volume};

/// The size that each volume is to have, and when its fill is no longer awaited.
#[derive(Default)]
pub struct Reservations(BTreeMap<VolumeId, (u64, Time)>);

impl Reservations {
    pub fn insert(&mut self, volume: VolumeId, bytes: u64, until: Time) {
        self.0.insert(volume, (bytes, until));
    }

    pub fn remove(&mut self, volume: VolumeId) {
        self.0.remove(&volume);
    }

    pub fn bytes(&self, index: &Index) -> u64 {
        let held = |volume| index.get(volume).map_or(0, Volume::held_bytes);
        self.0.iter().map(|(&volume, (bytes, _))| bytes.saturating_sub(held(volume))).sum()
    }

    /// Hands those whose fills have begun to the index, and drops those that are overdue.
    pub fn review(&mut self, now: Time, index: &mut Index) {
        self.0.retain(|&volume, &mut (bytes, until)| {
            let is_filling = |it: &Volume| it.replica().state.snapshots.origin().is_some();
            let has_begun = index.get(volume).is_some_and(is_filling);
            if has_begun {
                index.expect_size(volume, bytes);
            }
            !has_begun && now < until
        });
    }
}
