//! What scripted VMs write: each unit of data says who wrote it, when, and where it belongs.
//!
//! ```text
//! disk | offset | write | host | time | noise ...
//! ```
//!
//! The noise is a fixed pool of random words, each XORed with a hash of the header. So no two
//! units have a run of bytes in common that a compressor could use, and a reader checks every byte
//! from the header alone, at about the cost of a copy.

use std::hash::BuildHasher;

use rand::RngExt;

use crate::clock::Micros;
use crate::history::Seen;
use crate::traffic;
use crate::workload::BLOCK;

const HEADER_WORDS: usize = 5;
const POOL_WORDS: usize = 2 * BLOCK as usize / 8;

/// The same for every unit of one write.
#[derive(Clone, Copy)]
pub struct Author {
    /// Differs between disks, and between runs.
    pub disk: u64,
    /// The write's place in its disk's history.
    pub write: u32,
    pub host: usize,
    pub time: Micros,
}

pub struct Stamper {
    pool: Vec<u64>,
}

impl Stamper {
    pub fn new() -> Self {
        let mut rng = traffic::stream(0, "noise", 0);
        Self { pool: (0..POOL_WORDS).map(|_| rng.random()).collect() }
    }

    pub fn write(&self, unit: &mut [u8], offset: u64, author: Author) {
        let header = [author.disk, offset, author.write.into(), author.host as u64, author.time];
        let (head, body) = unit.as_chunks_mut().0.split_at_mut(HEADER_WORDS);
        head.copy_from_slice(&header.map(u64::to_le_bytes));
        let (key, pool) = self.noise(header);
        body.iter_mut().zip(pool).for_each(|(word, noise)| *word = (noise ^ key).to_le_bytes());
    }

    pub fn read(&self, unit: &[u8], offset: u64, disk: u64) -> Seen {
        let (head, body) = unit.as_chunks().0.split_at(HEADER_WORDS);
        let header = std::array::from_fn(|i| u64::from_le_bytes(head[i]));
        let body = body.iter().map(|word| u64::from_le_bytes(*word));
        if header == [0; HEADER_WORDS] {
            let any = body.fold(0, |any, word| any | word);
            return if any == 0 { Seen::Zeros } else { Seen::Damaged };
        }
        let (key, pool) = self.noise(header);
        match body.zip(pool).fold(0, |wrong, (word, noise)| wrong | (word ^ noise ^ key)) {
            0 if header[..2] == [disk, offset] => Seen::Write(header[2] as u32),
            0 => Seen::Misplaced,
            _ => Seen::Damaged,
        }
    }

    fn noise(&self, header: [u64; HEADER_WORDS]) -> (u64, &[u64]) {
        let key = rustc_hash::FxBuildHasher.hash_one(header);
        (key, &self.pool[key as usize % (POOL_WORDS / 2)..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamped<const BYTES: usize>(write: u32) -> [u8; BYTES] {
        let mut unit = [0; BYTES];
        Stamper::new().write(&mut unit, 8192, Author { disk: 7, write, host: 1, time: 99 });
        unit
    }

    #[test]
    fn a_unit_names_its_write_only_in_its_own_place() {
        let (stamper, unit) = (Stamper::new(), stamped::<4096>(42));
        assert_eq!(stamper.read(&unit, 8192, 7), Seen::Write(42));
        assert_eq!(stamper.read(&unit, 4096, 7), Seen::Misplaced);
        assert_eq!(stamper.read(&unit, 8192, 8), Seen::Misplaced);
        assert_eq!(stamper.read(&[0; 4096], 8192, 7), Seen::Zeros);
    }

    #[test]
    fn any_flipped_bit_shows_in_data_and_in_zeros() {
        let stamper = Stamper::new();
        for (mut unit, bit) in (0..4096).flat_map(|bit| [(stamped(1), bit), ([0; 512], bit)]) {
            unit[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(stamper.read(&unit, 8192, 7), Seen::Damaged, "bit {bit}");
        }
    }

    #[test]
    fn two_writes_share_no_noise() {
        let units: Vec<u8> =
            (0..100).flat_map(|write| stamped::<4096>(write).split_at(40).1.to_vec()).collect();
        let words: std::collections::HashSet<_> = units.chunks(8).collect();
        assert_eq!(words.len(), units.len() / 8);
    }
}
