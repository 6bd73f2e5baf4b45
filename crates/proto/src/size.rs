//! A volume's size. Replicas know only whole blocks, and a volume may end within its last one.
//! No host serves the rest of that block, so it stays zeros until the volume grows.

use crate::Since;
use crate::limits::BLOCK_BYTES;

/// How many bytes of a volume's last block lie beyond its end.
pub type Overhang = Since<21, u16>;

/// The blocks that hold so many bytes, and what is left over of the last.
pub fn in_blocks(size_bytes: u64) -> (u64, Overhang) {
    let block = BLOCK_BYTES as u64;
    (size_bytes.div_ceil(block), Since(((block - size_bytes % block) % block) as u16))
}

/// Undoes [`in_blocks`].
pub fn in_bytes(blocks: u64, overhang: Overhang) -> u64 {
    blocks.saturating_mul(BLOCK_BYTES as u64).saturating_sub(overhang.0.into())
}
