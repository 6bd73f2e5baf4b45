//! How the parts of a [row](super::row) are packed, so that it takes room for what it holds and no more.
//!
//! From version 21 checkpoints hold these bytes as they are, so this is part of the format.

use crate::bits::Bits;
use crate::layout::{DriveNumber, EXTENT_UNITS, Unit};

pub struct Packer<'a>(pub &'a mut Vec<u8>);

/// Takes the values in the order that they were put. Past their end it gives zeros.
pub struct Unpacker<'a>(pub &'a [u8]);

impl Packer<'_> {
    pub fn put<const N: usize>(&mut self, bytes: [u8; N]) {
        self.0.extend_from_slice(&bytes);
    }

    /// Seven bits to a byte, lowest first. The eighth says that more follow.
    pub fn put_number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.put([number as u8 | 0x80]);
            number >>= 7;
        }
        self.put([number as u8]);
    }

    /// Which units it has whole, which in part, and then the blocks of each of those.
    pub fn put_blocks(&mut self, blocks: &Bits) {
        let whole = mask(|at| blocks.group(at) == u16::MAX);
        let partial = mask(|at| blocks.has_any_of_group(at)) & !whole;
        self.put(whole.to_le_bytes());
        self.put(partial.to_le_bytes());
        ones(partial).for_each(|at| self.put(blocks.group(at).to_le_bytes()));
    }

    /// Which units have homes, which of those do not lie just after the one before, and then these.
    ///
    /// A byte before them says how many of their 32 bits are the drive's, as with twelve drives of up to 17 TB.
    /// If they don't all fit so, it is 0, and each has a fifth byte.
    pub fn put_homes(&mut self, homes: &[Option<Unit>; EXTENT_UNITS]) {
        let present = mask(|at| homes[at].is_some());
        let firsts = present & mask(|at| at == 0 || homes[at] != homes[at - 1].map(after));
        self.put(present.to_le_bytes());
        self.put(firsts.to_le_bytes());
        let units = || ones(firsts).filter_map(|at| homes[at]);
        let all = |(drives, numbers), it: Unit| (drives | it.drive.get(), numbers | it.number);
        let (drives, numbers) = units().fold((0u8, 0u32), all);
        let drive_bits = u8::BITS - drives.leading_zeros();
        if drive_bits <= numbers.leading_zeros() {
            self.put([drive_bits as u8]);
            let code = |it: Unit| it.number << drive_bits | u32::from(it.drive.get());
            return units().for_each(|it| self.put(code(it).to_le_bytes()));
        }
        self.put([0]);
        for Unit { drive, number } in units() {
            self.put([drive.get()]);
            self.put(number.to_le_bytes());
        }
    }
}

impl Unpacker<'_> {
    pub fn take<const N: usize>(&mut self) -> [u8; N] {
        let Some((bytes, rest)) = self.0.split_first_chunk() else { return [0; N] };
        self.0 = rest;
        *bytes
    }

    #[inline]
    pub fn take_number(&mut self) -> u64 {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let [byte] = self.take();
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                break;
            }
        }
        number
    }

    pub fn take_blocks(&mut self) -> Bits {
        let mut blocks = Bits::of_groups(self.take_mask());
        ones(self.take_mask()).for_each(|at| blocks.add_to_group(at, self.take_mask()));
        blocks
    }

    pub fn take_unit(&mut self) -> Option<Unit> {
        let drive = DriveNumber::new(u8::from_le_bytes(self.take()))?;
        Some(Unit { drive, number: u32::from_le_bytes(self.take()) })
    }

    pub fn take_homes(&mut self) -> [Option<Unit>; EXTENT_UNITS] {
        let (present, firsts) = (self.take_mask(), self.take_mask());
        let drive_bits = u32::from(u8::from_le_bytes(self.take())).min(u8::BITS);
        let (mut homes, mut last) = ([None; EXTENT_UNITS], None);
        for at in ones(present) {
            last = if firsts >> at & 1 == 1 { self.take_home(drive_bits) } else { last.map(after) };
            homes[at] = last;
        }
        homes
    }

    #[inline]
    fn take_home(&mut self, drive_bits: u32) -> Option<Unit> {
        if drive_bits == 0 {
            return self.take_unit();
        }
        let code = u32::from_le_bytes(self.take());
        let drive = DriveNumber::new((code & !(u32::MAX << drive_bits)) as u8)?;
        Some(Unit { drive, number: code >> drive_bits })
    }

    fn take_mask(&mut self) -> u16 {
        u16::from_le_bytes(self.take())
    }
}

fn after(unit: Unit) -> Unit {
    Unit { number: unit.number.wrapping_add(1), ..unit }
}

fn mask(has: impl Fn(usize) -> bool) -> u16 {
    const { assert!(EXTENT_UNITS == u16::BITS as usize) };
    (0..EXTENT_UNITS).fold(0, |mask, at| mask | u16::from(has(at)) << at)
}

/// The numbers of the bits that are set.
pub fn ones(mut mask: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let at = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(at)
    })
}
