//! Reed-Solomon parity of a stored object, which mends up to a sixteenth of it.
//!
//! ```text
//!  table │ recovery shards │ the table again
//! ```
//!
//! The object is cut into shards of a sector each. The table has its length and the CRC of every shard,
//! which tell the damaged ones. Parity is made of what is stored, so it gives no more away than that does.
//! It proves nothing either: what it has mended must still pass its [seal](crate::seal).

use baton_proto::checksum;

/// These are part of the format.
pub const SHARD_BYTES: usize = 4096;
const SHARDS_PER_RECOVERY_SHARD: usize = 16;
/// A larger object has larger shards.
const SHARDS_MAX: usize = 16 * 1024;
const WORD: usize = size_of::<u32>();

/// All that follows from an object's length.
#[derive(Clone, Copy)]
struct Layout {
    object_bytes: usize,
    shard_bytes: usize,
    originals: usize,
    recoveries: usize,
}

/// Parity whose table is sound.
pub struct Parity<'a> {
    layout: Layout,
    /// Of the object's shards, and then of the recovery shards.
    crcs: Vec<u32>,
    recovery: &'a [u8],
}

impl Layout {
    fn of(object_bytes: usize) -> Self {
        let shard_bytes = match object_bytes {
            ..SHARD_BYTES => object_bytes.max(1).next_multiple_of(2),
            _ => object_bytes.div_ceil(SHARDS_MAX).next_multiple_of(SHARD_BYTES),
        };
        let originals = object_bytes.div_ceil(shard_bytes).max(1);
        let recoveries = originals.div_ceil(SHARDS_PER_RECOVERY_SHARD);
        Self { object_bytes, shard_bytes, originals, recoveries }
    }

    /// The object's length, the shards' CRCs, the table's own, and the length again.
    fn table_bytes(self) -> usize {
        WORD * (3 + self.originals + self.recoveries)
    }

    /// Cuts the object to its shards' length, or pads it with zeros.
    fn pad(self, mut object: Vec<u8>) -> Vec<u8> {
        object.truncate(self.object_bytes);
        object.resize(self.originals * self.shard_bytes, 0);
        object
    }
}

/// The length of the longest stretch of whole shards that an object may lose.
pub fn mendable_bytes(object_bytes: usize) -> usize {
    let Layout { shard_bytes, recoveries, .. } = Layout::of(object_bytes);
    shard_bytes * recoveries
}

/// The same object always gives the same bytes.
pub fn encode(object: &[u8]) -> Vec<u8> {
    let length = u32::try_from(object.len()).expect("no object has 4 GiB").to_le_bytes();
    let layout = Layout::of(object.len());
    let padded = layout.pad(object.into());
    let originals = padded.chunks(layout.shard_bytes);
    let recovery =
        reed_solomon_simd::encode(layout.originals, layout.recoveries, originals.clone())
            .expect("the layout is within the library's limits");
    let crcs = originals.chain(recovery.iter().map(Vec::as_slice)).map(checksum);
    let mut table = Vec::from_iter(length.into_iter().chain(crcs.flat_map(u32::to_le_bytes)));
    table.extend(checksum(&table).to_le_bytes().into_iter().chain(length));
    [&table[..], &recovery.concat(), &table].concat()
}

impl<'a> Parity<'a> {
    /// `None` if both of its tables are damaged.
    pub fn parse(stored: &'a [u8]) -> Option<Self> {
        let layout = |length: &[u8; WORD]| Layout::of(u32::from_le_bytes(*length) as usize);
        let (first, last) = (layout(stored.first_chunk()?), layout(stored.last_chunk()?));
        let starts = [Some(0), stored.len().checked_sub(last.table_bytes())];
        [first, last].into_iter().zip(starts).find_map(|(layout, start)| {
            let table = stored[start?..].get(..layout.table_bytes() - WORD)?;
            let (summed, crc) = table.split_last_chunk()?;
            let words = summed.as_chunks().0.iter().copied().map(u32::from_le_bytes);
            let is_sound = checksum(summed) == u32::from_le_bytes(*crc)
                && words.clone().next()? as usize == layout.object_bytes;
            let recovery = stored.get(layout.table_bytes()..)?;
            is_sound.then(|| Self { layout, crcs: words.skip(1).collect(), recovery })
        })
    }

    pub fn object_bytes(&self) -> usize {
        self.layout.object_bytes
    }

    /// The object as it was, unless more shards are damaged than there are recovery shards.
    pub fn mend(&self, damaged: Vec<u8>) -> Option<Vec<u8>> {
        let Layout { object_bytes, shard_bytes, originals, recoveries } = self.layout;
        let mut object = self.layout.pad(damaged);
        let (of_object, of_recovery) = self.crcs.split_at(originals);
        let found = reed_solomon_simd::decode(
            originals,
            recoveries,
            sound_shards(&object, shard_bytes, of_object),
            sound_shards(self.recovery, shard_bytes, of_recovery),
        );
        for (number, shard) in found.ok()? {
            object[number * shard_bytes..][..shard_bytes].copy_from_slice(&shard);
        }
        object.truncate(object_bytes);
        Some(object)
    }
}

/// Each with its number.
fn sound_shards<'a>(
    bytes: &'a [u8],
    shard_bytes: usize,
    crcs: &'a [u32],
) -> impl Iterator<Item = (usize, &'a [u8])> {
    let shards = bytes.chunks_exact(shard_bytes).take(crcs.len()).enumerate();
    shards.filter(|(number, shard)| checksum(shard) == crcs[*number])
}

#[cfg(test)]
mod tests {
    use rand::seq::index::sample;
    use rand::{Rng, RngExt, SeedableRng};
    use rand_pcg::Pcg64;

    use super::*;

    fn noise(random: &mut Pcg64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        random.fill_bytes(&mut bytes);
        bytes
    }

    fn mend(parity: &[u8], damaged: Vec<u8>) -> Option<Vec<u8>> {
        Parity::parse(parity)?.mend(damaged)
    }

    #[test]
    fn as_many_shards_as_there_are_recovery_shards_may_be_lost_of_either_and_no_more() {
        for seed in 0..300 {
            let mut random = Pcg64::seed_from_u64(seed);
            let most = 1 << random.random_range(0..21);
            let length = random.random_range(1..=most);
            let (object, layout) = (noise(&mut random, length), Layout::of(length));
            let Layout { shard_bytes, originals, recoveries, .. } = layout;
            for lost in [0, random.random_range(0..=recoveries), recoveries, recoveries + 1] {
                let (mut damaged, mut parity) = (object.clone(), encode(&object));
                for shard in sample(&mut random, originals + recoveries, lost) {
                    let within = random.random_range(0..shard_bytes);
                    match shard.checked_sub(originals) {
                        None => damaged[(shard * shard_bytes + within).min(length - 1)] ^= 1,
                        Some(it) => parity[layout.table_bytes() + it * shard_bytes + within] ^= 1,
                    }
                }
                let within = random.random_range(0..layout.table_bytes());
                let at = if random.random() { within } else { parity.len() - 1 - within };
                parity[at] ^= 1 << random.random_range(0..8);
                let expected = (lost <= recoveries).then(|| object.clone());
                assert!(mend(&parity, damaged) == expected, "seed {seed}, {lost} lost");
            }
        }
    }

    #[test]
    fn an_object_that_is_cut_short_or_has_grown_is_mended_by_parity_that_is_cut_short() {
        let object = noise(&mut Pcg64::seed_from_u64(1), 1 << 20);
        let parity = encode(&object);
        for length in [object.len() - 30_000, object.len() + 30_000] {
            let mut damaged = object.clone();
            damaged.resize(length, 7);
            assert!(mend(&parity[..parity.len() - 10_000], damaged).as_ref() == Some(&object));
        }
    }

    #[test]
    fn noise_is_no_parity() {
        let mut random = Pcg64::seed_from_u64(1);
        assert!((0..2000).all(|length| Parity::parse(&noise(&mut random, length)).is_none()));
    }

    #[test]
    fn a_full_pack_takes_under_seven_percent_more_and_the_largest_object_can_be_encoded() {
        let pack = noise(&mut Pcg64::seed_from_u64(1), (4 << 20) + 100);
        assert!(encode(&pack).len() * 100 < pack.len() * 7);
        let Layout { originals, recoveries, .. } = Layout::of(u32::MAX as usize);
        assert!(reed_solomon_simd::ReedSolomonEncoder::supports(originals, recoveries));
    }

    /// With another release of the library, parity that changed would mend no stored object.
    #[test]
    fn an_objects_parity_never_changes() {
        let object = Vec::from_iter((0..200_000u32).map(|it| (it % 251) as u8));
        assert_eq!(checksum(&encode(&object)), 0xb599_24f1);
    }
}
