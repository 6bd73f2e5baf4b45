//! Laying [masks](Mask) over the blocks of a read. Repair and the store's own tasks take blocks as they are stored.

use baton_proto::planted::Bug;
use baton_proto::{Index, Mask, checksum};

use super::Block;

/// Notes which sectors of each block have been trimmed since its version, and before `end`. That must be done
/// as the blocks are chosen, since a later write takes their masks away.
pub(super) fn note<'a>(blocks: &mut [Block], masks: impl Iterator<Item = &'a Mask>, end: Index) {
    for mask in masks.filter(|it| it.version < end) {
        let is_under = |it: &&mut Block| {
            it.number == mask.block
                && (it.slot.version < mask.version || Bug::MaskOutlivesWrite.is_planted())
        };
        if let Some(block) = blocks.iter_mut().find(is_under) {
            block.trimmed = block.trimmed.and(mask.sectors);
        }
    }
}

/// Zeroes those sectors, once the blocks have been read and checked. Returns how many blocks have changed.
pub(super) fn apply(blocks: &mut [Block]) -> u64 {
    let mut count = 0;
    for block in blocks.iter_mut().filter(|it| !it.trimmed.is_empty()) {
        let Some(mut data) = block.data.as_deref().map(<[u8]>::to_vec) else { continue };
        block.trimmed.zero(&mut data);
        (block.crc, block.data) = (checksum(&data), Some(data.into()));
        count += 1;
    }
    count
}
