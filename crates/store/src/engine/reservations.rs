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

    /// Those whose fills have begun, with their sizes. Those that are overdue are dropped.
    pub fn take_begun(&mut self, now: Time, index: &Index) -> Vec<(VolumeId, u64)> {
        self.0.retain(|_, (_, until)| now < *until);
        let is_filling = |it: &Volume| it.replica().state.snapshots.origin().is_some();
        let begun = self.0.extract_if(.., |&volume, _| index.get(volume).is_some_and(is_filling));
        begun.map(|(volume, (bytes, _))| (volume, bytes)).collect()
    }
}
