//! A set of numbers below 256: the blocks of an extent, or the units of a slab.

use std::ops::{BitAnd, BitOr, BitXor, Not, Range};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bits([u64; 4]);

impl Bits {
    pub const NONE: Self = Self([0; 4]);
    pub const ALL: Self = Self([u64::MAX; 4]);

    pub fn below(end: u64) -> Self {
        let count = |word: usize| end.saturating_sub(64 * word as u64).min(64) as u32;
        Self(std::array::from_fn(|word| u64::MAX.unbounded_shr(64 - count(word))))
    }

    /// By the bits of the first four.
    pub fn of_words(words: &[u64]) -> Self {
        Self(std::array::from_fn(|at| words.get(at).copied().unwrap_or(0)))
    }

    /// Those of these numbers that are from `first` on, and below `first + 256`, less `first`.
    pub fn of_range(numbers: &Range<u64>, first: u64) -> Self {
        let below = |end: u64| Self::below(end.saturating_sub(first));
        below(numbers.end) & !below(numbers.start)
    }

    pub fn contains(&self, number: u8) -> bool {
        self.0[usize::from(number / 64)] & 1 << (number % 64) != 0
    }

    pub fn set(&mut self, number: u8, is_in: bool) {
        let (word, bit) = (&mut self.0[usize::from(number / 64)], number % 64);
        *word = *word & !(1 << bit) | u64::from(is_in) << bit;
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    pub fn first(&self) -> Option<u8> {
        let word = self.0.iter().position(|word| *word != 0)?;
        Some(word as u8 * 64 + self.0[word].trailing_zeros() as u8)
    }

    /// In order.
    pub fn iter(mut self) -> impl Iterator<Item = u8> {
        std::iter::from_fn(move || self.first().inspect(|&number| self.set(number, false)))
    }

    /// Each stretch of numbers that follow one another, in order.
    pub fn runs(mut self) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            let start = self.first()?.into();
            let end = (!self & !Self::below(start)).first().map_or(256, u64::from);
            self = self & !Self::below(end);
            Some(start..end)
        })
    }

    /// Whether it has any of the sixteen numbers from `16 * group` on.
    pub fn has_any_of_group(&self, group: usize) -> bool {
        self.group(group) != 0
    }

    /// A bit for each of those numbers.
    pub fn group(&self, group: usize) -> u16 {
        (self.0[group / 4] >> (group % 4 * 16)) as u16
    }

    pub fn add_to_group(&mut self, group: usize, bits: u16) {
        self.0[group / 4] |= u64::from(bits) << (group % 4 * 16);
    }

    /// All of each group whose bit is set.
    pub fn of_groups(groups: u16) -> Self {
        // The first product copies each of four bits to the start of its group, and the second fills that.
        let spread = |four: u64| ((four * 0x2000_4000_8001) & 0x1_0001_0001_0001) * 0xffff;
        Self(std::array::from_fn(|word| spread(u64::from(groups >> (4 * word) & 0xf))))
    }

    /// All of each group that it has any of.
    pub fn whole_groups(&self) -> Self {
        Self::of_groups((0..16).map(|group| u16::from(self.has_any_of_group(group)) << group).sum())
    }

    /// How many of the sixteen such groups it has any of.
    pub fn groups(&self) -> u64 {
        const LOW: u64 = 0x7fff_7fff_7fff_7fff;
        // The sum carries into a group's highest bit if it has any of the others.
        self.0
            .iter()
            .map(|word| u64::from(((((word & LOW) + LOW) | word) & !LOW).count_ones()))
            .sum()
    }
}

impl FromIterator<u8> for Bits {
    fn from_iter<I: IntoIterator<Item = u8>>(numbers: I) -> Self {
        let mut bits = Self::NONE;
        numbers.into_iter().for_each(|number| bits.set(number, true));
        bits
    }
}

impl BitOr for Bits {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

impl BitAnd for Bits {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }
}

impl BitXor for Bits {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] ^ other.0[word]))
    }
}

impl Not for Bits {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|word| !word))
    }
}
