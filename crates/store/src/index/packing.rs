//! How the index is packed in memory, so that it takes room for what it holds and no more.
//!
//! None of this is a format: checkpoints have their own.

use std::ops::Range;

use crate::bits::Bits;
use crate::layout::{DriveNumber, EXTENT_UNITS, Unit};

/// More than the longest row takes.
const BYTES_MAX: usize = 192;

pub struct Packer {
    bytes: [u8; BYTES_MAX],
    length: usize,
}

/// Takes the values in the order that they were put.
pub struct Unpacker<'a>(pub &'a [u8]);

impl Packer {
    pub fn new() -> Self {
        Self { bytes: [0; BYTES_MAX], length: 0 }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    pub fn put(&mut self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        self.bytes[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    /// Which units it has whole, which in part, and then the blocks of each of those.
    pub fn put_blocks(&mut self, blocks: &Bits) {
        let whole = mask(|at| blocks.group(at) == u16::MAX);
        let partial = mask(|at| blocks.has_any_of_group(at)) & !whole;
        self.put(whole.to_ne_bytes());
        self.put(partial.to_ne_bytes());
        ones(partial).for_each(|at| self.put(blocks.group(at).to_ne_bytes()));
    }

    pub fn put_unit(&mut self, unit: Option<Unit>) {
        self.put([unit.map_or(0, |it| it.drive.get())]);
        unit.inspect(|it| self.put(it.number.to_ne_bytes()));
    }

    /// Which units have homes, which of those do not lie just after the one before, and then these.
    pub fn put_homes(&mut self, homes: &[Option<Unit>; EXTENT_UNITS]) {
        let present = mask(|at| homes[at].is_some());
        let firsts = present & mask(|at| at == 0 || homes[at] != homes[at - 1].map(after));
        self.put(present.to_ne_bytes());
        self.put(firsts.to_ne_bytes());
        ones(firsts).for_each(|at| self.put_unit(homes[at]));
    }
}

impl Unpacker<'_> {
    pub fn take<const N: usize>(&mut self) -> [u8; N] {
        let (bytes, rest) = self.0.split_first_chunk().expect("they were put");
        self.0 = rest;
        *bytes
    }

    pub fn take_blocks(&mut self) -> Bits {
        let mut blocks = Bits::of_groups(self.take_mask());
        ones(self.take_mask()).for_each(|at| blocks.add_to_group(at, self.take_mask()));
        blocks
    }

    pub fn take_unit(&mut self) -> Option<Unit> {
        let drive = DriveNumber::new(u8::from_ne_bytes(self.take()))?;
        Some(Unit { drive, number: u32::from_ne_bytes(self.take()) })
    }

    pub fn take_homes(&mut self) -> [Option<Unit>; EXTENT_UNITS] {
        let (present, firsts) = (self.take_mask(), self.take_mask());
        let (mut homes, mut last) = ([None; EXTENT_UNITS], None);
        for at in ones(present) {
            last = if firsts >> at & 1 == 1 { self.take_unit() } else { last.map(after) };
            homes[at] = last;
        }
        homes
    }

    fn take_mask(&mut self) -> u16 {
        u16::from_ne_bytes(self.take())
    }
}

/// Leaves no spare capacity.
pub fn splice(bytes: &mut Box<[u8]>, old: Range<usize>, new: &[u8]) {
    match old.len() == new.len() {
        true => bytes[old].copy_from_slice(new),
        false => *bytes = [&bytes[..old.start], new, &bytes[old.end..]].concat().into(),
    }
}

fn after(unit: Unit) -> Unit {
    Unit { number: unit.number.wrapping_add(1), ..unit }
}

fn mask(has: impl Fn(usize) -> bool) -> u16 {
    const { assert!(EXTENT_UNITS == u16::BITS as usize) };
    (0..EXTENT_UNITS).fold(0, |mask, at| mask | u16::from(has(at)) << at)
}

fn ones(mut mask: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let at = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(at)
    })
}
