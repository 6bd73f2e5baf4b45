//! The memory that commits are written from, and that the cache then keeps.

use baton_proto::limits::BLOCK_BYTES;
use bytes::{Buf, Bytes, BytesMut};

/// One allocation and one block of padding serve dozens of commits.
const CHUNK_BYTES: usize = (512 << 10) - BLOCK_BYTES;

#[derive(Default)]
pub struct Arena(BytesMut);

impl Arena {
    /// What `fill` appends, which is this many bytes of whole blocks, on a block's boundary.
    pub fn write(&mut self, bytes: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes {
        if self.0.capacity() < bytes {
            self.0 = BytesMut::with_capacity(bytes.max(CHUNK_BYTES) + BLOCK_BYTES);
            let padding = self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
            self.0.resize(padding, 0);
            self.0.advance(padding);
        }
        fill(&mut self.0);
        assert!(self.0.len() == bytes && bytes.is_multiple_of(BLOCK_BYTES), "it stays aligned");
        self.0.split().freeze()
    }
}
