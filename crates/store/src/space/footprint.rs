//! The units that indexes point to, as a restart finds them: a bit for each, in no order.

use rustc_hash::FxHashMap;

use crate::bits::Bits;
use crate::layout::{DriveNumber, Geometry, Unit};

const TILE_WORDS: usize = 256;
const TILE_UNITS: u32 = TILE_WORDS as u32 * u64::BITS;

/// Each tile by its drive, and its number there.
#[derive(Default)]
pub struct Footprint(FxHashMap<(DriveNumber, u32), Box<[u64; TILE_WORDS]>>);

impl Footprint {
    pub fn add(&mut self, unit: Unit) {
        self.tile((unit.drive, unit.number / TILE_UNITS))[word(unit)] |= bit(unit);
    }

    pub fn contains(&self, unit: Unit) -> bool {
        let tile = self.0.get(&(unit.drive, unit.number / TILE_UNITS));
        tile.is_some_and(|it| it[word(unit)] & bit(unit) != 0)
    }

    /// Adds all of another's. Returns those that it had already.
    pub fn add_all(&mut self, other: &Self) -> Vec<Unit> {
        let mut twice = Vec::new();
        for (&(drive, number), theirs) in &other.0 {
            for ((at, ours), theirs) in (0..).zip(self.tile((drive, number))).zip(theirs.iter()) {
                if *ours & theirs != 0 {
                    let first = number * TILE_UNITS + at * u64::BITS;
                    let both = Bits::of_words(&[*ours & theirs]).iter();
                    twice.extend(both.map(|it| Unit { drive, number: first + u32::from(it) }));
                }
                *ours |= theirs;
            }
        }
        twice
    }

    /// Each slab that has any, with those. They are in order, since the pool takes them fastest so.
    pub fn slabs(&self, geometry: Geometry) -> impl Iterator<Item = (DriveNumber, u32, Bits)> {
        let (mut tiles, units) = (Vec::from_iter(&self.0), geometry.slab_units() as u32);
        tiles.sort_unstable_by_key(|(place, _)| **place);
        let slabs = tiles.into_iter().flat_map(move |(&(drive, number), tile)| {
            (0..TILE_UNITS / units).map(move |nth| {
                let words = &tile[(nth * units / u64::BITS) as usize..];
                let bits = match units < u64::BITS {
                    true => Bits::of_words(&[words[0] >> (nth * units % u64::BITS)]),
                    false => Bits::of_words(words),
                };
                (drive, number * (TILE_UNITS / units) + nth, bits & Bits::below(units.into()))
            })
        });
        slabs.filter(|(.., units)| !units.is_empty())
    }

    fn tile(&mut self, place: (DriveNumber, u32)) -> &mut [u64; TILE_WORDS] {
        self.0.entry(place).or_insert_with(|| Box::new([0; TILE_WORDS]))
    }
}

fn word(unit: Unit) -> usize {
    (unit.number % TILE_UNITS / u64::BITS) as usize
}

fn bit(unit: Unit) -> u64 {
    1 << (unit.number % u64::BITS)
}
