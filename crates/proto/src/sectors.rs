//! Trims of parts of a block, which replicas can keep without any data.

use serde::{Deserialize, Serialize};

use crate::Index;
use crate::limits::{BLOCK_BYTES, SECTOR_BYTES};

const SECTOR: usize = SECTOR_BYTES as usize;
const _: () = assert!(BLOCK_BYTES / SECTOR == u8::BITS as usize);

/// Some of one block's sectors, with the first in the lowest bit.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Sectors(pub u8);

/// An entry has zeroed some sectors of a block. The block keeps its data and its version, and a read lays
/// each later mask over it. Only committed entries make masks, so one stays true whoever tells of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mask {
    /// Numbered within its extent.
    pub block: u8,
    /// The index of that entry.
    pub version: Index,
    pub sectors: Sectors,
}

impl Sectors {
    /// Those in which the block has only zeros.
    pub fn zeros_of(block: &[u8]) -> Self {
        let bit = |(sector, at): (&[u8], u32)| u8::from(sector == [0; SECTOR]) << at;
        Self(block.chunks(SECTOR).zip(0..u8::BITS).map(bit).sum())
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn and(self, more: Self) -> Self {
        Self(self.0 | more.0)
    }

    pub fn zero(self, block: &mut [u8]) {
        let sectors = block.chunks_mut(SECTOR).zip(0..u8::BITS);
        sectors.filter(|(_, at)| self.0 >> at & 1 == 1).for_each(|(sector, _)| sector.fill(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sectors_that_were_zeroed_are_found_again() {
        for sectors in (0..=u8::MAX).map(Sectors) {
            let mut block = [0; BLOCK_BYTES];
            block.iter_mut().skip(SECTOR - 1).step_by(SECTOR).for_each(|it| *it = 1);
            sectors.zero(&mut block);
            assert_eq!(Sectors::zeros_of(&block), sectors);
        }
    }
}
