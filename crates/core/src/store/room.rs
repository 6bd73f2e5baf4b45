//! The room that a volume takes, and whether a change needs more. See [`baton_proto::room`].

use baton_proto::peer::Patch;
use baton_proto::{BaseId, Blocks, Extent, Snapshot, Time, VolumeId};

/// The store's side of the account of room. Admission, repair and fills ask.
///
/// Room is reserved for every replica that has gaps: its expected size less what it holds, or a whole
/// extent for each gap if the store has been told no size.
pub trait Room {
    /// The room that the replica takes, with what is reserved for it. A clone counts all of its base.
    fn footprint_bytes(&self, volume: VolumeId) -> u64;
    fn base_share(&self, volume: VolumeId) -> BaseShare;
    /// How many replicas here have its base, itself among them.
    fn clones_on_base(&self, volume: VolumeId) -> u64;
    /// About how much a clone of the snapshot would take, or with `None` one of the volume itself.
    fn growth_by_clone(&self, volume: VolumeId, of: Option<&Snapshot>) -> u64;
    /// The replica will have this size once its gaps are closed, whether or not that fits.
    fn expect_size(&mut self, volume: VolumeId, bytes: u64);
    /// The same for a fill that will begin before `until`, but only if it fits. The store may lack
    /// the volume. Returns how many bytes the node lacks, and reserves nothing unless that is 0.
    /// The clones of one base need the room only once.
    fn reserve(&mut self, volume: VolumeId, bytes: u64, base: Option<BaseId>, until: Time) -> u64;
    /// Whether what the extent lacks may be stored. Writes that the
    /// replica has missed are the guests' own, and may take their room. A copy may not.
    fn has_room_to_fetch(&self, volume: VolumeId, extent: Extent) -> bool;
    /// Whether a write of these blocks, which lie in one extent, would take no more room.
    fn is_overwrite(&self, volume: VolumeId, blocks: Blocks) -> bool;
    /// On every replica, a block that has been written since the last snapshot has room for so many
    /// aligned blocks around it.
    fn blocks_per_allocation(&self, volume: VolumeId) -> u32;
    /// Whether the patch takes no more room, frees more, or may take what it does.
    fn has_room_to_merge(&self, volume: VolumeId, patch: &Patch) -> bool;
    /// The part of a patch that replaces damaged blocks and needs no room, if any does. It closes no gap.
    fn repairs_in_place(&self, volume: VolumeId, patch: Patch) -> Option<Patch>;
}

/// What a replica's footprint does not say of its base. It is the default if there is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct BaseShare {
    /// The part that it has replaced, and that a new copy would not need.
    pub replaced_bytes: u64,
    /// Another clone on the shard has the same base, and may keep that part from being freed.
    pub is_shared: bool,
}
