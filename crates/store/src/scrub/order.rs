//! The order in which a copy is read through: a layer at a time, the highest first.
//!
//! A merge moves blocks only to a lower layer. So those that have yet to be read stay ahead of the walk,
//! whatever is merged meanwhile.

use baton_proto::planted::Bug;
use baton_proto::{Extent, Index, VolumeId};

use crate::index::{self, Volume};
use crate::layout::{ExtentKey, Layer, RowId};

/// Where the walk of a volume begins.
pub const TOP: RowId = RowId((Layer::MAX as u64) << Extent::BITS);

/// The volume's first row from this place on.
pub fn next_row(volume: &Volume, from: RowId) -> Option<RowId> {
    if Bug::WalkGoesUpTheLayers.is_planted() {
        let from = if from == TOP { RowId::default() } else { from };
        return Some(volume.map().extents(from).next()?.0);
    }
    let mut layers = volume.replica().layers.within(0..Index::MAX);
    layers.find_map(|layer| {
        let first = match layer.cmp(&from.layer()) {
            std::cmp::Ordering::Greater => return None,
            std::cmp::Ordering::Equal => from.extent(),
            std::cmp::Ordering::Less => 0,
        };
        Some(RowId::new(layer, volume.map().extents_in(layer, first..Extent::MAX).next()?))
    })
}

/// The same, going on to the later volumes.
pub fn next_key(index: &index::Index, (first, from): ExtentKey) -> Option<ExtentKey> {
    let start = |id: VolumeId| if id == first { from } else { TOP };
    index.volumes_from(first).find_map(|(id, volume)| Some((id, next_row(volume, start(id))?)))
}

/// Whether a row is above another. That one's check must then wait for its own, or blocks that merged
/// meanwhile could be read by neither.
pub fn may_merge_into((volume, upper): ExtentKey, (other, lower): ExtentKey) -> bool {
    volume == other && upper.extent() == lower.extent() && upper.layer() > lower.layer()
}
