//! Patches that a full node has no room for. They are kept in memory for a while, and reads take from
//! them what the replica lacks.
//!
//! A patch says which versions some blocks have, and that some gaps hide no others. That stays true, so
//! a read gives just what it would after the merge. Nothing else sees them: the extent stays incomplete
//! or unfilled, and the copy is no more whole than it was.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS};
use baton_proto::peer::{Content, Gaps, Patch, PatchBlock};
use baton_proto::{Extent, Index, Mask, VolumeId};

use super::patch::spoken_for;
use crate::index::{Place, Slot, difference};

const PATCHES_MAX: usize = 512;
/// In all of them together.
const BYTES_MAX: usize = 16 * EXTENT_BLOCKS as usize * (size_of::<PatchBlock>() + BLOCK_BYTES);
const LIFE: Duration = Duration::from_secs(10);

/// Oldest first.
#[derive(Default)]
pub struct Kept(VecDeque<KeptPatch>);

struct KeptPatch {
    key: (VolumeId, Extent),
    /// The store's uptime when it came.
    since: Duration,
    bytes: usize,
    /// A read has found all that it needed of the extent.
    has_served: bool,
    patch: Arc<Patch>,
}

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
        let data = patch.blocks.iter().filter(|it| matches!(it.content, Content::Data(_)));
        let bytes = patch.blocks.len() * size_of::<PatchBlock>()
            + data.count() * BLOCK_BYTES
            + size_of_val(&patch.masks.0[..]);
        let key = (volume, patch.want.extent);
        // A read may need several. The largest goes first, so that many reads' small ones can gather.
        // Those that have gathered for this extent go last, since its read is about to use them.
        // But none gives way to one that has served, or two reads could push out each other's for as
        // long as those last.
        let goes_first =
            |it: &KeptPatch| (it.key != key || it.bytes >= bytes, it.has_served, it.bytes);
        while self.0.iter().map(|it| it.bytes).sum::<usize>() + bytes > BYTES_MAX
            && let Some(at) = (0..self.0.len()).rev().max_by_key(|&at| goes_first(&self.0[at]))
        {
            self.0.remove(at);
        }
        self.0.push_back(KeptPatch {
            key,
            since: uptime,
            bytes,
            has_served: false,
            patch: Arc::new(patch),
        });
    }

    pub fn note_served(&mut self, overlay: &Overlay) {
        for patch in &overlay.0 {
            if let Some(it) = self.0.iter_mut().rfind(|it| Arc::ptr_eq(&it.patch, patch)) {
                it.has_served = true;
            }
        }
    }

    pub fn expire(&mut self, uptime: Duration) {
        while self.0.pop_front_if(|it| uptime - it.since >= LIFE).is_some() {}
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.0.retain(|it| it.key.0 != volume);
    }

    pub fn overlay(&self, volume: VolumeId, extent: Extent) -> Overlay {
        let its = self.0.iter().filter(|it| it.key == (volume, extent));
        Overlay(its.map(|it| it.patch.clone()).collect())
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

    pub fn masks(&self) -> impl Iterator<Item = &Mask> {
        self.0.iter().flat_map(|it| &it.masks.0)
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

#[cfg(test)]
mod tests {
    use baton_proto::Payload;
    use baton_proto::peer::Want;

    use super::*;

    const ORIGIN: Index = 1;
    const MISSED: Index = 5;

    fn data() -> Content {
        Content::Data(Payload::new(vec![7; BLOCK_BYTES].into()))
    }

    fn add(kept: &mut Kept, extent: Extent, version: Index, count: usize, content: &Content) {
        let block = |block| PatchBlock { block, version, content: content.clone() };
        let blocks = (0..=u8::MAX).take(count).map(block).collect();
        let gaps = Vec::from_iter(Some(version..version + 1));
        let want = Want { extent, gaps, ..Want::default() };
        let patch = Patch { want, applied: version, blocks, ..Patch::default() };
        kept.add(VolumeId(1), patch, Duration::ZERO);
    }

    fn can_read(kept: &Kept, extent: Extent) -> bool {
        let gaps = vec![ORIGIN..ORIGIN + 1, MISSED..MISSED + 1];
        kept.overlay(VolumeId(1), extent).narrow(gaps).is_empty()
    }

    #[test]
    fn the_origins_patch_does_not_push_out_the_members_that_the_same_read_needs() {
        let (mut kept, data) = (Kept::default(), data());
        (1..200).for_each(|earlier| add(&mut kept, earlier, MISSED, 32, &data));
        add(&mut kept, 0, MISSED, 64, &data);
        add(&mut kept, 0, ORIGIN, 256, &data);
        assert!(can_read(&kept, 0));
    }

    /// T140.
    #[test]
    fn reads_at_once_do_not_push_out_each_others_patches_for_those_that_have_served() {
        let (mut kept, data) = (Kept::default(), data());
        for earlier in 8..60 {
            add(&mut kept, earlier, MISSED, 100, &data);
            add(&mut kept, earlier, ORIGIN, 256, &data);
            kept.note_served(&kept.overlay(VolumeId(1), earlier));
        }
        (0..8).for_each(|extent| add(&mut kept, extent, MISSED, 200, &data));
        for extent in 0..8 {
            add(&mut kept, extent, ORIGIN, 256, &data);
            assert!(can_read(&kept, extent), "extent {extent}");
        }
    }

    #[test]
    fn patches_of_trims_gather_for_many_reads_at_once() {
        let (mut kept, data) = (Kept::default(), data());
        (64..264).for_each(|earlier| add(&mut kept, earlier, MISSED, 32, &Content::Zeros));
        (0..64).for_each(|extent| add(&mut kept, extent, MISSED, 100, &Content::Zeros));
        for extent in 0..64 {
            add(&mut kept, extent, ORIGIN, 256, &data);
            assert!(can_read(&kept, extent), "extent {extent}");
        }
    }
}
