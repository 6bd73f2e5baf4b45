//! The checksums that tell what was stored from whatever was in its place before.
//!
//! A write that is torn or lost leaves earlier bytes behind, and tenants chose those. A CRC can't tell
//! them apart: all blocks that end with their own CRC have the same one. So these sums are BLAKE3,
//! keyed with a secret of the store's, and they never leave the store. Whatever two blocks hold,
//! they have the same sum by a chance of one in 2^32.

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Payload, checksum};

#[derive(Clone, Copy)]
pub struct SumKey([u8; blake3::KEY_LEN]);

impl SumKey {
    /// `salt` is the one in the store's root.
    pub fn new(salt: u64) -> Self {
        let mut key = [0; blake3::KEY_LEN];
        key[..size_of::<u64>()].copy_from_slice(&salt.to_le_bytes());
        Self(key)
    }

    pub fn sum(&self, bytes: &[u8]) -> u32 {
        shorten(blake3::keyed_hash(&self.0, bytes))
    }

    /// The sum of those parts, one after the other.
    pub(crate) fn sum_parts(&self, parts: &[&[u8]]) -> u32 {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        parts.iter().for_each(|part| _ = hasher.update(part));
        shorten(hasher.finalize())
    }

    /// Turns the CRC with which a block travels into its stored sum, or that back into the CRC. The
    /// one includes the other, so that a block which is damaged in between matches neither.
    pub fn convert(&self, block: &[u8], sum: u32) -> u32 {
        sum ^ self.sum(block)
    }

    /// The same for each block of a payload.
    pub(crate) fn convert_all(&self, payload: &mut Payload) {
        let blocks = payload.data.chunks(BLOCK_BYTES).zip(&mut payload.sums);
        blocks.for_each(|(block, sum)| *sum = self.convert(block, *sum));
    }

    /// The block's CRC, if it is the one that was stored with this sum.
    pub(crate) fn verify(&self, block: &[u8], stored: u32) -> Option<u32> {
        Some(checksum(block)).filter(|crc| self.convert(block, *crc) == stored)
    }
}

fn shorten(hash: blake3::Hash) -> u32 {
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn blocks_that_are_made_to_collide_in_one_store_do_not_in_another() {
        let (known, secret, mut seen) = (SumKey::new(1), SumKey::new(2), HashMap::new());
        let stored = |key: SumKey, bytes: [u8; 8]| key.convert(&bytes, checksum(&bytes));
        let mut all = (0..).map(u64::to_le_bytes);
        let (a, b) = all.find_map(|it| Some((it, seen.insert(stored(known, it), it)?))).unwrap();
        assert!(known.verify(&a, stored(known, b)).is_some());
        assert!(secret.verify(&a, stored(secret, b)).is_none());
    }
}
