//! Finding what a replica lacks, and repairing it from another.

use baton_proto::peer::{Patch, Want};
use baton_proto::{Blocks, Extent, Index, VolumeCopy, VolumeId};
use roaring::RoaringBitmap;

use super::{Fills, Ticket};

/// Finding what a replica lacks, and repairing it from another.
///
/// An extent is incomplete while it has a gap, or a block that is damaged or unreadable.
pub trait MissingBlocks: Fills {
    /// Whether any extent is unfilled, or has another gap.
    fn has_gaps(&self, volume: VolumeId) -> bool;
    /// At least the extents that any entry after `index` changed, those still in a gap included.
    fn changed_since(&self, volume: VolumeId, index: Index) -> RoaringBitmap;
    /// The highest version of any block. `None` if a missing block or an unfilled extent may hide a
    /// higher one.
    fn last_change(&self, volume: VolumeId) -> Option<Index>;
    /// How many extents have a block whose version is above `index`.
    fn extents_ahead_of(&self, volume: VolumeId, index: Index) -> u64;
    fn incomplete_extents(&self, volume: VolumeId) -> u64;
    /// Where the latest gap of those ends. `None` if any has a block that is damaged or unread.
    fn gaps_end(&self, volume: VolumeId) -> Option<Index>;
    /// Whether it may have missing blocks that [`distrust`](Self::distrust) has yet to find.
    fn is_verifying(&self, volume: VolumeId) -> bool;
    /// Begins anew, or stops, to read every block of the copy. Any rot then shows as damage.
    fn set_rereading(&mut self, volume: VolumeId, is_wanted: bool);
    /// Whether that has yet to reach the end.
    fn is_rereading(&self, volume: VolumeId) -> bool;
    /// What the first incomplete extent at or after `from` lacks.
    fn next_missing_block(&self, volume: VolumeId, from: Extent) -> Option<Want>;
    /// The first such extent that has damaged blocks. Their repair seldom needs room.
    fn next_damaged(&self, volume: VolumeId, from: Extent) -> Option<Extent>;
    /// Whether the disk has failed to read some of the extent. That is no proof that it never will.
    fn has_unread(&self, volume: VolumeId, extent: Extent) -> bool;
    /// Whether it has done so this lately that a read should wait for it.
    fn may_yet_read(&self, volume: VolumeId, extent: Extent) -> bool;
    /// Gathers what this replica has of another's want. Ends in `StoreEvent::Gathered`. While it
    /// may yet read more, the patch's `applied` is 0, so that it closes no gap and proves no loss.
    fn gather(&mut self, ticket: Ticket, volume: VolumeId, want: Want);
    /// The volume must have applied the entry that the patch [follows](Patch::follows_entry).
    ///
    /// Keeps the higher version of each block, and a good copy over a damaged one. The extent's
    /// gaps lose whatever was asked for and the sender could speak for: the want's gaps, up to
    /// the patch's `applied`, less the patch's own gaps. A gap goes too if every block of the
    /// extent that lies in the volume has been written since. Ends in `StoreEvent::Merged`.
    fn merge(&mut self, ticket: Ticket, volume: VolumeId, patch: Patch);
    /// Zeroes those of the blocks whose version is no higher, ahead of the entry that did so. It may
    /// do nothing if the volume has come that far.
    fn trim(&mut self, volume: VolumeId, blocks: Blocks, version: Index);

    /// What this extent lacks, if it is incomplete.
    fn missing_block(&self, volume: VolumeId, extent: Extent) -> Option<Want> {
        self.next_missing_block(volume, extent).filter(|want| want.extent == extent)
    }

    /// Whether the extent may lack something of its origin, which has this version.
    fn may_lack_origin(&self, volume: VolumeId, extent: Extent, version: Index) -> bool {
        self.is_unfilled(volume, extent)
            || self
                .missing_block(volume, extent)
                .is_some_and(|missing_block| missing_block.may_be_of(version))
    }

    fn is_sound(&self, volume: VolumeId) -> bool {
        self.incomplete_extents(volume) == 0 && !self.is_verifying(volume)
    }

    /// What the copy lacks, as far as that takes no pass over its extents.
    fn outline(&self, volume: VolumeId) -> VolumeCopy {
        VolumeCopy {
            incomplete_extents: self.incomplete_extents(volume),
            unfilled_extents: self.unfilled_extents(volume),
            is_verifying: self.is_verifying(volume),
            ..VolumeCopy::default()
        }
    }
}
