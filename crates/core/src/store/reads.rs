//! What a target reads of a volume and its snapshots, to answer a host or a controller.

use baton_proto::{Blocks, Extent, Payload, Snapshot, SnapshotId, VolumeId};
use roaring::RoaringBitmap;

use super::Ticket;

/// What a target reads of a volume and its snapshots, to answer a host or a controller.
///
/// The store keeps each snapshot that the volume's state does, and frees the space of the others in
/// the background.
pub trait Reads {
    /// Reads blocks of one extent, each as of this call or later. Ends in `StoreEvent::Read`.
    fn read(&mut self, ticket: Ticket, volume: VolumeId, blocks: Blocks);
    /// Runs that cover all of `blocks` that may be other than zeros.
    fn allocated(&self, volume: VolumeId, blocks: Blocks) -> Vec<Blocks>;
    /// With its snapshots' data.
    fn used_bytes(&self, volume: VolumeId) -> u64;
    /// As [`read`](Self::read). It is [`Incomplete`] if the snapshot goes meanwhile.
    fn read_snapshot(&mut self, ticket: Ticket, volume: VolumeId, id: SnapshotId, blocks: Blocks);
    /// As [`allocated`](Self::allocated).
    fn allocated_in(&self, volume: VolumeId, snapshot: &Snapshot, blocks: Blocks) -> Vec<Blocks>;
    /// At least the extents in which it has data.
    fn extents_in(&self, volume: VolumeId, snapshot: &Snapshot) -> RoaringBitmap;
    /// Runs that cover all of `blocks` that were written or trimmed between two snapshots.
    fn written_between(&self, volume: VolumeId, two: [&Snapshot; 2], blocks: Blocks)
    -> Vec<Blocks>;
    /// The bytes that would go with a snapshot, in as many extents as a turn has time for; and the
    /// extent to go on from, if any is left.
    fn held_alone(&self, volume: VolumeId, of: &Snapshot, from: Extent) -> (u64, Option<Extent>);
    /// Reads blocks of an unfilled extent as they would be after its fill, given what the origin has
    /// in just those. It changes nothing, and ends as [`read`](Self::read) does.
    fn read_as_filled(
        &mut self,
        ticket: Ticket,
        volume: VolumeId,
        snapshot: Option<SnapshotId>,
        blocks: Blocks,
        origin: &Payload,
    );
    /// About how many more bytes the volume would take after a revert, counted as
    /// [`held_alone`](Self::held_alone) does.
    fn growth_by_revert(
        &self,
        volume: VolumeId,
        to: &Snapshot,
        from: Extent,
    ) -> (i64, Option<Extent>);
}

/// One of the blocks is damaged or unreadable, or may have a later version in a gap. The extent
/// needs repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incomplete;
