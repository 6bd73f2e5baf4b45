//! Another lap of the ring, for survivors that are likely to be overwritten soon.
//!
//! In the cold head such a block would take new space, and then lie there dead for a long time. In
//! the ring it costs another copy, and its space comes back within seconds. A block's chances are
//! judged by how much of its extent has been overwritten lately.

use baton_proto::Index;
use rustc_hash::FxHashMap;

use super::Turn;
use crate::change::Change;
use crate::disk::Disk;
use crate::jobs::Block;
use crate::layout::ExtentKey;
use crate::map::Slot;
use crate::store::LogStore;

/// At this heat, an extent's worth of blocks is overwritten in three or four laps.
const HOT: u32 = 56;
/// A block that has lasted this long is cold, whatever its neighbours are.
const AGE_HALF_LAPS_MAX: usize = 7;

/// Of the extents that have been overwritten in this half lap, or else in the one before.
#[derive(Default)]
pub struct Heats {
    current: FxHashMap<ExtentKey, Heat>,
    earlier: FxHashMap<ExtentKey, Heat>,
    /// What the journal has taken in this half lap.
    blocks: f64,
}

#[derive(Clone, Copy)]
struct Heat {
    /// The blocks that have been overwritten, halved at each half lap.
    degree: u32,
    /// The first version written in each of the latest half laps, newest first.
    versions: [Index; AGE_HALF_LAPS_MAX],
}

impl Heats {
    pub fn note_overwrite(&mut self, key: ExtentKey, version: Index, blocks: u32) {
        let heat = self.current.entry(key).or_insert_with(|| {
            let cold = Heat { degree: 0, versions: [version; _] };
            let Heat { degree, mut versions } = self.earlier.remove(&key).unwrap_or(cold);
            versions.rotate_right(1);
            versions[0] = version;
            Heat { degree: degree / 2, versions }
        });
        heat.degree += blocks;
    }

    /// The lowest version that is worth another lap, if the extent is hot.
    fn hot_from(&self, key: ExtentKey) -> Option<Index> {
        let heat = self.current.get(&key).or_else(|| self.earlier.get(&key))?;
        (heat.degree >= HOT).then_some(heat.versions[AGE_HALF_LAPS_MAX - 1])
    }
}

impl<D: Disk> LogStore<D> {
    pub(super) fn cool(&mut self, turn: Turn) {
        let lap_segments = self.tables.segments.young.len() as u64 + 1;
        let half_lap = (lap_segments * self.segment_blocks() / 2) as f64;
        let this = &mut self.upkeep.heats;
        this.blocks += turn.written;
        if this.blocks >= half_lap {
            this.blocks = 0.0;
            std::mem::swap(&mut this.current, &mut this.earlier);
            this.current.clear();
        }
    }

    /// Takes the hot ones out of `survivors`, and puts them back in the journal.
    pub(crate) fn send_round_again(&mut self, key: ExtentKey, survivors: &mut Vec<Block>) {
        let Some(from) = self.upkeep.heats.hot_from(key) else { return };
        if self.is_pressed() || !self.tables.volumes.contains_key(&key.0) {
            return;
        }
        // Unlike a swap, this can't wait for a page, to see whether a block has changed meanwhile.
        let Ok(view) = self.tables.view(key) else { return };
        let is_hot = |it: &mut Block| it.slot.version >= from && view.slot(it.number) == it.slot;
        let (slots, payload): (Vec<_>, Vec<_>) = (0..)
            .zip(survivors.extract_if(.., is_hot))
            .map(|(at, Block { number, slot, data, .. })| {
                let (old, data) = slot.pointer().zip(data).expect("a survivor has data");
                ((number, Slot::data(slot.version, at, old.sum)), data)
            })
            .unzip();
        if !slots.is_empty() {
            self.stats.moved_blocks += slots.len() as u64;
            self.stats.relapped_blocks += slots.len() as u64;
            self.record(Change::Blocks { key, slots }, payload);
        }
    }
}
