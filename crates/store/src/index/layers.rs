//! Which layer of a volume's map each version belongs in.
//!
//! A snapshot begins a new, empty layer, and so freezes those below it. Each layer has rows, homes
//! and pages of its own, and holds only the blocks that were written while it was on top. A read
//! takes each block from the highest layer that holds it.
//!
//! ```text
//!  layer 3   . . X . . .     the volume
//!  ─────────────────────     a snapshot
//!  layer 2   . X . . X .     its snapshot is gone: it merges into layer 1, a row at a time
//!  layer 1   . X X . . .
//!  ─────────────────────     a snapshot
//!  layer 0   X X X X X X     all that a volume without snapshots has
//! ```
//!
//! The versions between two snapshots are a *span*. Only the highest of each block's is needed.

use std::ops::Range;

use baton_proto::{INHERITED, Index, Snapshot};
use serde::{Deserialize, Serialize};

use crate::layout::{BOTTOM, Layer};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layers {
    /// Those above the bottom, lowest first.
    uppers: Vec<Upper>,
    /// The last to be begun. Its number is never used again.
    last: Layer,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Upper {
    layer: Layer,
    /// The index of the snapshot that began it.
    base: Index,
    #[serde(rename = "is_sinking")]
    is_merging: bool,
}

impl Layers {
    /// Begins a layer for each new snapshot, and lets those merge whose snapshots are gone. A base that
    /// the volume shares counts as its first snapshot.
    pub fn follow(&mut self, snapshots: &[Snapshot], shares_base: bool) {
        let shared = shares_base.then_some(INHERITED);
        for upper in &mut self.uppers {
            upper.is_merging = shared != Some(upper.base)
                && snapshots.binary_search_by_key(&upper.base, |it| it.index).is_err();
        }
        let top = self.uppers.last().map_or(0, |upper| upper.base);
        let all = shared.into_iter().chain(snapshots.iter().map(|it| it.index));
        for base in all.filter(|index| *index > top) {
            self.last += 1;
            self.uppers.push(Upper { layer: self.last, base, is_merging: false });
        }
    }

    /// Ends the layers whose versions are all from this one on, and returns the lowest of them.
    pub fn drop_from(&mut self, version: Index) -> Option<Layer> {
        let staying = self.uppers.partition_point(|upper| upper.base + 1 < version);
        self.uppers.drain(staying..).next().map(|upper| upper.layer)
    }

    pub fn drop_merged(&mut self, has_rows: impl Fn(Layer) -> bool) {
        self.uppers.retain(|upper| !upper.is_merging || has_rows(upper.layer));
    }

    /// Lowest first.
    pub fn merging(&self) -> impl Iterator<Item = Layer> {
        self.uppers.iter().filter(|upper| upper.is_merging).map(|upper| upper.layer)
    }

    /// The layers of some whole spans, highest first.
    pub fn within(&self, versions: Range<Index>) -> impl DoubleEndedIterator<Item = Layer> {
        let count_below = |version| self.uppers.partition_point(|upper| upper.base + 1 < version);
        let uppers =
            self.uppers[count_below(versions.start)..count_below(versions.end)].iter().rev();
        uppers.map(|upper| upper.layer).chain((versions.start == 0).then_some(BOTTOM))
    }

    /// A range that has those, and no other layer that is in use.
    pub fn range(&self, versions: Range<Index>) -> Range<Layer> {
        let mut layers = self.within(versions);
        layers.next().map_or(0..0, |top| layers.next_back().unwrap_or(top)..top + 1)
    }

    /// In order. The last never ends.
    pub fn spans(&self) -> impl Iterator<Item = Range<Index>> {
        let frozen = self.uppers.iter().filter(|upper| !upper.is_merging);
        let ends = frozen.map(|upper| upper.base + 1).chain([Index::MAX]);
        ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end))
    }

    /// The lowest that can be in the layer.
    pub fn first_version(&self, layer: Layer) -> Index {
        self.upper(layer).map_or(0, |upper| upper.base + 1)
    }

    pub fn span_of(&self, layer: Layer) -> Range<Index> {
        let first = self.first_version(layer);
        self.spans().find(|span| span.contains(&first)).expect("the spans leave nothing out")
    }

    /// Where a version of one extent goes. A merging layer takes it only while it has a row there.
    pub fn of(&self, version: Index, has_row: impl Fn(Layer) -> bool) -> Layer {
        let mut earlier = self.uppers.iter().rev().skip_while(|upper| upper.base >= version);
        earlier.find(|it| !it.is_merging || has_row(it.layer)).map_or(BOTTOM, |upper| upper.layer)
    }

    /// Where one extent of this layer merges to, if the layer is merging.
    pub fn below(&self, layer: Layer, has_row: impl Fn(Layer) -> bool) -> Option<Layer> {
        self.upper(layer).filter(|upper| upper.is_merging).map(|upper| self.of(upper.base, has_row))
    }

    fn upper(&self, layer: Layer) -> Option<&Upper> {
        self.uppers.iter().find(|upper| upper.layer == layer)
    }
}
