//! Which bases the store has, and the copies that inherit from each.
//!
//! A base is kept as a volume of its own, which no caller can name. It comes and goes in the very
//! change that adds its first heir or removes its last, so no crash leaves one without the other.
//! None of this is in a checkpoint: each heir names its base.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use baton_proto::{BaseId, VolumeId};

use super::Volume;

/// Above the remnants' ids, and below those that stand for deletions.
const IDS: Range<u64> = 0xfffc << 48..0xfffd << 48;

pub fn is_base(id: VolumeId) -> bool {
    IDS.contains(&id.0)
}

#[derive(Clone, Default)]
pub struct Bases {
    ids: BTreeMap<BaseId, VolumeId>,
    heirs: BTreeMap<VolumeId, BTreeSet<VolumeId>>,
}

impl Bases {
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Each with its id in the store.
    pub fn all(&self) -> impl Iterator<Item = (BaseId, VolumeId)> {
        self.ids.iter().map(|(&base, &id)| (base, id))
    }

    pub fn find(&self, base: BaseId) -> Option<VolumeId> {
        self.ids.get(&base).copied()
    }

    /// Replicas and remnants alike.
    pub fn heirs(&self, base: VolumeId) -> impl Iterator<Item = VolumeId> {
        self.heirs.get(&base).into_iter().flatten().copied()
    }

    pub fn heir_count(&self, base: VolumeId) -> usize {
        self.heirs.get(&base).map_or(0, BTreeSet::len)
    }

    pub(super) fn unused_id(&self) -> VolumeId {
        VolumeId(self.heirs.last_key_value().map_or(IDS.start, |(last, _)| last.0 + 1))
    }

    pub(super) fn add(&mut self, id: VolumeId, volume: &Volume) {
        if let Some((base, its_id)) = volume.replica().state.base().zip(volume.base()) {
            let before = self.ids.insert(base.id, its_id);
            assert!(before.is_none_or(|it| it == its_id), "a store has each base once");
            self.heirs.entry(its_id).or_default().insert(id);
        }
    }

    pub(super) fn remove(&mut self, id: VolumeId, volume: &Volume) {
        if let Some((base, its_id)) = volume.replica().state.base().zip(volume.base()) {
            let heirs = self.heirs.get_mut(&its_id).expect("each heir has been added");
            if heirs.remove(&id) && heirs.is_empty() {
                self.heirs.remove(&its_id);
                self.ids.remove(&base.id);
            }
        }
    }
}
