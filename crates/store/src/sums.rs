//! The checksums that tell what was stored from whatever was in its place before.
//!
//! A write that is torn or lost leaves earlier bytes behind, and tenants chose those. A CRC can't tell
//! them apart: all blocks that end with their own CRC have the same one. So these sums are a MAC,
//! AEGIS-128X2's, keyed with a secret of the store's, and they never leave the store.
//!
//! Version 18's sums are keyed BLAKE3. Nothing records which kind a sum is, so a check that fails tries
//! the other. Whatever two blocks hold, one passes for the other by a chance of one in 2^31.

use aegis::aegis128x2::Aegis128X2Mac;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Payload, Version, checksum};

/// The sum of a block's bytes alone, as it goes into the sum of a frame or a unit.
pub type BlockSum = [u8; size_of::<u32>()];

#[derive(Clone, Copy)]
pub struct SumKey {
    salt: u64,
    is_v18: bool,
}

impl SumKey {
    /// `salt` is the one in the store's root. The sums that it makes are those of `version`.
    pub fn new(salt: u64, version: Version) -> Self {
        Self { salt, is_v18: version < Version::FAST_SUMS }
    }

    pub(crate) fn is_v18(self) -> bool {
        self.is_v18
    }

    /// Those that a stored sum may have been made with, the likelier first.
    pub(crate) fn kinds(self) -> impl Iterator<Item = Self> {
        [self, Self { is_v18: !self.is_v18, ..self }].into_iter()
    }

    pub(crate) fn sum(self, bytes: &[u8]) -> u32 {
        self.sum_parts(&[bytes])
    }

    /// The sum of those parts, one after the other.
    pub(crate) fn sum_parts(self, parts: &[&[u8]]) -> u32 {
        if self.is_v18 {
            return v18::sum_parts(&self.key(), parts);
        }
        let mut mac = Aegis128X2Mac::<16>::new(&self.key());
        parts.iter().for_each(|part| mac.update(part));
        shorten(&mac.finalize())
    }

    pub(crate) fn block_sums(self, blocks: &[u8]) -> impl Iterator<Item = BlockSum> {
        blocks.chunks(BLOCK_BYTES).map(move |block| self.sum(block).to_le_bytes())
    }

    pub(crate) fn matches(self, bytes: &[u8], sum: u32) -> bool {
        self.kinds().any(|key| key.sum(bytes) == sum)
    }

    /// Turns the CRC with which a block travels into its stored sum. That includes the CRC, so that a
    /// block which was damaged on its way does not match it.
    pub fn convert(self, block: &[u8], crc: u32) -> u32 {
        crc ^ self.sum(block)
    }

    /// Turns each block's stored sum back into its CRC. A damaged block gets a wrong one.
    pub(crate) fn restore_crcs(self, payload: &mut Payload) {
        for (block, sum) in payload.data.chunks(BLOCK_BYTES).zip(&mut payload.sums) {
            *sum = self.verify(block, *sum).unwrap_or_else(|| self.convert(block, *sum));
        }
    }

    /// The block's CRC, if it is the one that was stored with this sum.
    pub(crate) fn verify(self, block: &[u8], stored: u32) -> Option<u32> {
        Some(checksum(block)).filter(|crc| self.matches(block, crc ^ stored))
    }

    fn key<const BYTES: usize>(self) -> [u8; BYTES] {
        let mut key = [0; BYTES];
        key[..size_of::<u64>()].copy_from_slice(&self.salt.to_le_bytes());
        key
    }
}

fn shorten(tag: &[u8]) -> u32 {
    u32::from_le_bytes(*tag.first_chunk().expect("a tag is longer"))
}

mod v18 {
    pub fn sum_parts(key: &[u8; blake3::KEY_LEN], parts: &[&[u8]]) -> u32 {
        let mut hasher = blake3::Hasher::new_keyed(key);
        parts.iter().for_each(|part| _ = hasher.update(part));
        super::shorten(hasher.finalize().as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const VERSIONS: [Version; 2] = [Version(18), Version::FAST_SUMS];

    #[test]
    fn blocks_that_are_made_to_collide_in_one_store_do_not_in_another() {
        for version in VERSIONS {
            let (known, secret) = (SumKey::new(1, version), SumKey::new(2, version));
            let stored = |key: SumKey, bytes: [u8; 8]| key.convert(&bytes, checksum(&bytes));
            let (mut all, mut seen) = ((0..).map(u64::to_le_bytes), HashMap::new());
            let (a, b) =
                all.find_map(|it| Some((it, seen.insert(stored(known, it), it)?))).unwrap();
            assert!(known.verify(&a, stored(known, b)).is_some());
            assert!(secret.verify(&a, stored(secret, b)).is_none());
        }
    }

    /// No secret is used: these are merely a lot of blocks.
    #[test]
    fn no_block_passes_for_another_by_chance() {
        baton_known_bug::known_bug!("W340" fails with "two blocks have one sum");
        let (key, mut seen) = (SumKey::new(1, Version::NEWEST), HashMap::new());
        for block in (0..1 << 20).map(u64::to_le_bytes) {
            let stored = key.convert(&block, checksum(&block));
            if let Some(other) = seen.insert(stored, block) {
                assert!(key.verify(&other, stored).is_none(), "two blocks have one sum");
            }
        }
    }

    /// With another CPU or release of the library, a sum that changed would damage every stored block.
    #[test]
    fn a_blocks_sum_never_changes() {
        assert_eq!(SumKey::new(1, Version::FAST_SUMS).sum(&[7; BLOCK_BYTES]), 0x0169_5ec8);
    }

    #[test]
    fn a_block_passes_whichever_version_summed_it() {
        let (block, keys) = ([7; BLOCK_BYTES], VERSIONS.map(|it| SumKey::new(1, it)));
        let sums = keys.map(|key| key.convert(&block, checksum(&block)));
        assert_ne!(sums[0], sums[1]);
        for (key, sum) in keys.into_iter().flat_map(|key| sums.map(|sum| (key, sum))) {
            assert_eq!(key.verify(&block, sum), Some(checksum(&block)));
            assert_eq!(key.verify(&[8; BLOCK_BYTES], sum), None);
        }
    }
}
