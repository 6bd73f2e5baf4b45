//! The checksums that tell what was stored from whatever was in its place before.
//!
//! A write that is torn or lost leaves earlier bytes behind, and tenants chose those. A CRC can't tell
//! them apart: all blocks that end with their own CRC have the same one. So these sums are a MAC,
//! AEGIS-128X2's, keyed with a secret of the store's, and they never leave the store.
//!
//! A sum is *long*, with 64 bits, since version 21. Older ones are *short*, with 32: AEGIS too, or in
//! version 18 keyed BLAKE3. Nothing records which of those two a short sum is, so a check tries both.
//! Whatever two blocks hold, one passes for the other by a chance of one in 2^64, or 2^31 if short.

use aegis::aegis128x2::Aegis128X2Mac;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Payload, Version, checksum};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// A stored sum. Its upper half is zero if, and only if, it is short. The lower half of a block's or
/// a page's long sum is its short one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sum(u64);

/// The upper halves of a write's sums, unless those are short. Its payload has the lower ones.
pub type UpperHalves = SmallVec<[u32; 4]>;

impl Sum {
    /// Of zeros, and of a block that this replica has never had.
    pub const NONE: Self = Self(0);

    pub(crate) fn from_halves(lower: u32, upper: u32) -> Self {
        Self(u64::from(upper) << u32::BITS | u64::from(lower))
    }

    pub(crate) fn short(sum: u32) -> Self {
        Self(sum.into())
    }

    pub(crate) fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub(crate) fn lower(self) -> u32 {
        self.0 as u32
    }

    pub(crate) fn upper(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }

    pub(crate) fn is_long(self) -> bool {
        self.upper() != 0
    }

    /// Mixes in a block's CRC, or takes it out again.
    pub(crate) fn with_crc(self, crc: u32) -> Self {
        Self(self.0 ^ u64::from(crc))
    }
}

impl Serialize for Sum {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match Version::being_coded() >= Version::LONG_SUMS {
            true => self.0.serialize(to),
            false => self.lower().serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Sum {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        match Version::being_coded() >= Version::LONG_SUMS {
            true => u64::deserialize(from).map(Self),
            false => u32::deserialize(from).map(Self::short),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    V18,
    Short,
    Long,
}

#[derive(Clone, Copy)]
pub struct SumKey {
    salt: u64,
    kind: Kind,
}

impl SumKey {
    /// `salt` is the one in the store's root. The sums that it makes are those of `version`.
    pub fn new(salt: u64, version: Version) -> Self {
        let kind = match version {
            _ if version >= Version::LONG_SUMS => Kind::Long,
            _ if version >= Version::FAST_SUMS => Kind::Short,
            _ => Kind::V18,
        };
        Self { salt, kind }
    }

    pub(crate) fn is_v18(self) -> bool {
        self.kind == Kind::V18
    }

    pub(crate) fn is_long(self) -> bool {
        self.kind == Kind::Long
    }

    /// Whether `make` gives the stored sum, with any kind of key that could have made that.
    pub(crate) fn reproduces(self, stored: Sum, make: impl Fn(Self) -> Sum) -> bool {
        let kinds: &[Kind] = match self.kind {
            _ if stored.is_long() => &[Kind::Long],
            Kind::V18 => &[Kind::V18, Kind::Short],
            Kind::Short | Kind::Long => &[Kind::Short, Kind::V18],
        };
        kinds.iter().any(|&kind| make(Self { kind, ..self }) == stored)
    }

    pub(crate) fn sum(self, bytes: &[u8]) -> Sum {
        self.sum_parts(&[bytes])
    }

    /// The sum of those parts, one after the other.
    pub(crate) fn sum_parts(self, parts: &[&[u8]]) -> Sum {
        if self.is_v18() {
            return Sum::short(v18::sum_parts(&self.key(), parts));
        }
        let mut mac = Aegis128X2Mac::<16>::new(&self.key());
        parts.iter().for_each(|part| mac.update(part));
        let tag = Sum::from_bytes(*mac.finalize().first_chunk().expect("a tag is longer"));
        Sum::from_halves(tag.lower(), if self.is_long() { tag.upper().max(1) } else { 0 })
    }

    /// The sum of each block's bytes alone, as it goes into the sum of a frame or a unit.
    pub(crate) fn block_sums(self, blocks: &[u8]) -> impl Iterator<Item = Sum> {
        blocks.chunks(BLOCK_BYTES).map(move |block| self.sum(block))
    }

    /// Those sums in a row, each at this key's length. They are made anew unless all are `known`.
    pub(crate) fn digest(self, blocks: &[u8], known: &[Sum]) -> SmallVec<[u8; 128]> {
        let mut bytes = SmallVec::new();
        let length = if self.is_long() { size_of::<u64>() } else { size_of::<u32>() };
        let add = |sum: Sum| bytes.extend_from_slice(&sum.to_bytes()[..length]);
        let are_known = known.len() * BLOCK_BYTES == blocks.len()
            && known.iter().all(|it| it.is_long() == self.is_long());
        match are_known {
            true => known.iter().copied().for_each(add),
            false => self.block_sums(blocks).for_each(add),
        }
        bytes
    }

    pub(crate) fn matches(self, bytes: &[u8], sum: Sum) -> bool {
        self.reproduces(sum, |key| key.sum(bytes))
    }

    /// Turns the CRC with which a block travels into its stored sum. That includes the CRC, so that a
    /// block which was damaged on its way does not match it.
    pub fn convert(self, block: &[u8], crc: u32) -> Sum {
        self.sum(block).with_crc(crc)
    }

    /// Gives each block the CRC that its stored sum vouches for. A damaged block gets a wrong one.
    pub(crate) fn restore_crcs(self, payload: &mut Payload, stored: impl Iterator<Item = Sum>) {
        let blocks = payload.data.chunks(BLOCK_BYTES).zip(stored);
        let crc = |(block, sum)| self.verify(block, sum).unwrap_or_else(|| !checksum(block));
        payload.sums = blocks.map(crc).collect();
    }

    /// The block's CRC, if it is the one that was stored with this sum.
    pub(crate) fn verify(self, block: &[u8], stored: Sum) -> Option<u32> {
        Some(checksum(block)).filter(|crc| self.matches(block, stored.with_crc(*crc)))
    }

    fn key<const BYTES: usize>(self) -> [u8; BYTES] {
        let mut key = [0; BYTES];
        key[..size_of::<u64>()].copy_from_slice(&self.salt.to_le_bytes());
        key
    }
}

mod v18 {
    pub fn sum_parts(key: &[u8; blake3::KEY_LEN], parts: &[&[u8]]) -> u32 {
        let mut hasher = blake3::Hasher::new_keyed(key);
        parts.iter().for_each(|part| _ = hasher.update(part));
        u32::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const VERSIONS: [Version; 3] = [Version(18), Version::FAST_SUMS, Version::LONG_SUMS];

    #[test]
    fn blocks_that_are_made_to_collide_in_one_store_do_not_in_another() {
        for version in [Version(18), Version::FAST_SUMS] {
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
        let (key, mut seen) = (SumKey::new(1, Version::NEWEST), HashMap::new());
        for block in (0..1 << 20).map(u64::to_le_bytes) {
            let stored = key.convert(&block, checksum(&block));
            if let Some(other) = seen.insert(stored.lower(), block) {
                assert!(key.verify(&other, stored).is_none(), "two blocks have one sum");
            }
        }
    }

    /// With another CPU or release of the library, a sum that changed would damage every stored block.
    #[test]
    fn a_blocks_sum_never_changes() {
        let sum = |version| SumKey::new(1, version).sum(&[7; BLOCK_BYTES]).0;
        assert_eq!(
            [Version::FAST_SUMS, Version::LONG_SUMS].map(sum),
            [0x0169_5ec8, 0x6629_a05b_0169_5ec8]
        );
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
