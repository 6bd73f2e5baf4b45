//! Slabs that damaged blocks keep from being freed.
//!
//! A block that fails its checksum in a log stays where it is until it is repaired or overwritten,
//! since the drive may only be reading it wrong. The log meanwhile uses the rest of that slab again,
//! for later segments, and writes around the block. So several segments can share a slab.

use std::collections::BTreeMap;

use baton_proto::Position;

use crate::layout::{Address, Geometry, Slab, UNIT_BLOCKS};

/// A shorter run of blocks between two damaged ones is of little use to the log.
const USEFUL_RUN_BLOCKS: u64 = UNIT_BLOCKS;

/// The segments that hold only damaged blocks: the addresses of those, and the position since which
/// that is so.
#[derive(Default)]
pub struct Pinned(BTreeMap<u64, (Vec<Address>, Position)>);

impl Pinned {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, segment: u64, blocks: Vec<Address>, position: Position) {
        if self.0.get(&segment).is_none_or(|(known, _)| *known != blocks) {
            self.0.insert(segment, (blocks, position));
        }
    }

    /// A segment that shared a slab with this one is gone as of `position`. Until then a restart needs it.
    pub fn postpone(&mut self, segment: u64, position: Position) {
        self.0.entry(segment).and_modify(|(_, since)| *since = position);
    }

    pub fn remove(&mut self, segment: u64) {
        self.0.remove(&segment);
    }

    /// The slabs that the log could use again, each with the offsets to write around. `segments` are
    /// all that have slabs. `is_past` says that no restart needs more of one than it held at a position.
    pub fn reusable(
        &self,
        geometry: Geometry,
        segments: impl Iterator<Item = (u64, Slab)>,
        is_past: impl Fn(u64, Position) -> bool,
    ) -> impl Iterator<Item = (Slab, Vec<u64>)> {
        let mut slabs = BTreeMap::new();
        for (segment, slab) in segments {
            let (_, offsets) =
                slabs.entry((slab.drive_id, slab.number)).or_insert((slab, Some(Vec::new())));
            match (self.0.get(&segment), offsets.as_mut()) {
                (Some((blocks, since)), Some(offsets)) if is_past(segment, *since) => {
                    offsets.extend(blocks.iter().map(|it| it % geometry.slab_blocks))
                }
                _ => *offsets = None,
            }
        }
        slabs.into_values().filter_map(move |(slab, offsets)| {
            let mut offsets = offsets?;
            offsets.sort_unstable();
            is_useful(geometry, &offsets).then_some((slab, offsets))
        })
    }
}

/// A segment may have to begin with a header, and no frame can skip as much as a slab.
fn is_useful(geometry: Geometry, offsets: &[u64]) -> bool {
    let ends = offsets.iter().chain([&geometry.slab_blocks]);
    let runs = [&0].into_iter().chain(offsets).zip(ends).map(|(start, end)| end - start);
    let useful: u64 = runs.filter(|blocks| *blocks > USEFUL_RUN_BLOCKS).sum();
    !offsets.contains(&0)
        && offsets.len() as u64 <= geometry.slab_blocks / USEFUL_RUN_BLOCKS
        && 2 * useful >= geometry.slab_blocks
}
