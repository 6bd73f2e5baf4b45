//! One bit for each block of the disk: whether a map points to it.
//!
//! A block that a blind delta hides keeps its bit until the page or the cleaner comes by. The bits
//! are not on the disk. The recount after a restart rebuilds them, and until then they say nothing.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_proto::VolumeId;

use crate::layout::Location;

#[derive(Default)]
pub struct LiveBits {
    words: Vec<u64>,
    /// Some live blocks may have no bit.
    is_partial: bool,
    /// Volumes that have lost blocks without clearing their bits.
    stale: BTreeSet<VolumeId>,
}

impl LiveBits {
    pub fn mark_partial(&mut self) {
        self.is_partial = true;
    }

    pub fn mark_stale(&mut self, volume: VolumeId) {
        self.stale.insert(volume);
    }

    pub fn is_exact_for(&self, volume: VolumeId) -> bool {
        !self.is_partial && !self.stale.contains(&volume)
    }

    pub fn get(&self, location: Location) -> bool {
        self.words.get(location as usize / 64).is_some_and(|word| word >> (location % 64) & 1 == 1)
    }

    pub fn set(&mut self, location: Location, is_live: bool) {
        let (word, bit) = (location as usize / 64, location % 64);
        if self.words.len() <= word {
            self.words.resize(word + 1, 0);
        }
        self.words[word] = self.words[word] & !(1 << bit) | u64::from(is_live) << bit;
    }

    /// Clears a segment, which is a whole number of words.
    pub fn clear(&mut self, segment: Range<Location>) {
        let words = self.words.iter_mut().take(segment.end as usize / 64);
        words.skip(segment.start as usize / 64).for_each(|word| *word = 0);
    }
}
