//! Patches that a full node has no room for. They are kept in memory for a while, and reads take from
//! them what the replica lacks.
//!
//! A patch says which versions some blocks have, and that some gaps hide no others. That stays true, so
//! a read gives just what it would after the merge. Nothing else sees them: the extent stays flawed or
//! unfilled, and the copy is no more whole than it was.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Gaps, Patch, PatchBlock};
use baton_proto::{Extent, Index, VolumeId};

use super::patch::spoken_for;
use crate::index::{Place, Slot, difference};

const PATCHES_MAX: usize = 512;
/// In all of them together.
const BLOCKS_MAX: usize = 16 * EXTENT_BLOCKS as usize;
const LIFE: Duration = Duration::from_secs(10);

/// Oldest first, each with the store's uptime when it came.
#[derive(Default)]
pub struct Kept(VecDeque<(VolumeId, Duration, Arc<Patch>)>);

/// Those of one extent.
#[derive(Default)]
pub struct Overlay(Vec<Arc<Patch>>);

impl Kept {
    pub fn add(&mut self, volume: VolumeId, mut patch: Patch, uptime: Duration) {
        for block in &mut patch.blocks {
            if matches!(&block.content, Content::Data(it) if it.blocks() != 1 || !it.is_intact()) {
                block.content = Content::Damaged;
            }
        }
        if patch.blocks.is_empty() && spoken_for(&patch).is_empty() {
            return;
        }
        if self.0.len() == PATCHES_MAX {
            self.0.pop_front();
        }
        // A read may need several. The largest goes first, so that many reads' small ones can gather.
        let size = |it: &(_, _, Arc<Patch>)| it.2.blocks.len();
        while self.0.iter().map(size).sum::<usize>() + patch.blocks.len() > BLOCKS_MAX
            && let Some(largest) = (0..self.0.len()).rev().max_by_key(|&at| size(&self.0[at]))
        {
            self.0.remove(largest);
        }
        self.0.push_back((volume, uptime, Arc::new(patch)));
    }

    pub fn expire(&mut self, uptime: Duration) {
        while self.0.pop_front_if(|(_, since, _)| uptime - *since >= LIFE).is_some() {}
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.0.retain(|(its, ..)| *its != volume);
    }

    pub fn overlay(&self, volume: VolumeId, extent: Extent) -> Overlay {
        let its = self.0.iter().filter(|(its, _, it)| (*its, it.want.extent) == (volume, extent));
        Overlay(its.map(|(.., patch)| patch.clone()).collect())
    }
}

impl Overlay {
    pub fn and(mut self, patch: Patch) -> Self {
        self.0.push(Arc::new(patch));
        self
    }

    /// Those of the replica's gaps that would be left after the merges.
    pub fn narrow(&self, gaps: Gaps) -> Gaps {
        self.0.iter().fold(gaps, |gaps, patch| difference(gaps, &spoken_for(patch)))
    }

    /// Each block's latest version before `end`, in its best copy. It is empty if there is no patch.
    pub fn latest(&self, end: Index) -> Vec<Option<&PatchBlock>> {
        let mut latest = vec![None; if self.0.is_empty() { 0 } else { EXTENT_BLOCKS as usize }];
        for block in self.0.iter().flat_map(|it| &it.blocks).filter(|it| it.version < end) {
            let best = &mut latest[usize::from(block.block)];
            if best.is_none_or(|best| rank(block) > rank(best)) {
                *best = Some(block);
            }
        }
        latest
    }
}

/// Whether a merge would take the block in place of the replica's own.
pub fn outranks(block: &PatchBlock, own: Slot, is_readable: bool) -> bool {
    rank(block) > (own.version, own.place != Place::Damaged && is_readable)
}

fn rank(block: &PatchBlock) -> (Index, bool) {
    (block.version, block.content != Content::Damaged)
}
