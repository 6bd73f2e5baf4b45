//! Filling a clone or a reverted volume from its origin.

use baton_proto::peer::Content;
use baton_proto::{Extent, SnapshotId, VolumeId};

use super::Ticket;

/// Filling a clone or a reverted volume from its origin.
///
/// An extent is unfilled while it has a gap of the origin's version. That alone is no missing block,
/// but a read that needs those blocks is `Incomplete` all the same.
pub trait Fills {
    /// Gathers these blocks of an extent of a snapshot, or with `None` of the volume itself. Each that it
    /// can't give is damaged or left out. Ends in `StoreEvent::Gathered`.
    fn gather_snapshot(
        &mut self,
        ticket: Ticket,
        volume: VolumeId,
        id: Option<SnapshotId>,
        extent: Extent,
        blocks: &[u8],
    );
    /// The first at or after `from`.
    fn next_unfilled(&self, volume: VolumeId, from: Extent) -> Option<Extent>;
    fn unfilled_extents(&self, volume: VolumeId) -> u64;
    /// Merges what the origin has in an extent, with the origin's version, and closes that gap. Ends
    /// in `StoreEvent::Merged`.
    ///
    /// A revert takes only the blocks that have changed since its snapshot, so that every replica
    /// gives the same ones its version. With an earlier gap the store can't tell, and takes them all.
    ///
    /// An extent that is not unfilled takes good blocks alone, in place of those that it has lost.
    fn fill(&mut self, ticket: Ticket, volume: VolumeId, extent: Extent, blocks: Vec<Content>);
    /// For a node that has no room for [`fill`](Self::fill). It changes nothing, but reads that begin
    /// at once find those blocks, and later ones may. A full store does the same with a patch.
    fn keep_for_reads(&mut self, volume: VolumeId, extent: Extent, blocks: Vec<Content>);
    /// The first call for a clone begins to read all that its base already has, so that any rot there
    /// shows as damage while the origin can still mend it. Returns whether that has ended, or is needless.
    fn check_base(&mut self, volume: VolumeId) -> bool;

    fn is_unfilled(&self, volume: VolumeId, extent: Extent) -> bool {
        self.next_unfilled(volume, extent) == Some(extent)
    }
}
