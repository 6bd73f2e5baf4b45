//! Deals new data out over a node's drives, in proportion to their free space.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::layout::{DriveNumber, ExtentKey};

/// 2⁶⁴ over the golden ratio. Any run of its multiples lies evenly over all 64-bit numbers.
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// The drives that take new data, each with the free space of itself and of those before it.
#[derive(Default)]
pub struct Spread(Vec<(DriveNumber, u64)>);

impl Spread {
    pub fn set(&mut self, free_units: impl Iterator<Item = (DriveNumber, u64)>) {
        self.0.clear();
        for (drive, units) in free_units {
            self.0.push((drive, self.0.last().map_or(0, |it| it.1) + units));
        }
    }

    /// Neighbouring extents of a volume go to different drives, so that one stream uses them all.
    pub fn of_extent(&self, (volume, row): ExtentKey) -> Option<DriveNumber> {
        self.nth(FxBuildHasher.hash_one(volume).wrapping_add(row.extent().into()))
    }

    pub fn nth(&self, number: u64) -> Option<DriveNumber> {
        let (point, total) = (number.wrapping_mul(STEP), self.0.last()?.1);
        let at = ((u128::from(point) * u128::from(total)) >> u64::BITS) as u64;
        self.0.iter().find(|(_, end)| at < *end).map(|(drive, _)| *drive)
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::VolumeId;

    use super::*;
    use crate::layout::RowId;

    #[test]
    fn even_a_short_run_of_extents_is_shared_out_by_free_space() {
        let (mut spread, free) = (Spread::default(), [10, 0, 10, 40, 10, 10]);
        spread.set((1..=u8::MAX).filter_map(DriveNumber::new).zip(free));
        for volume in 0..100 {
            let mut dealt = [0u64; 6];
            for extent in 500..580 {
                let drive = spread.of_extent((VolumeId(volume), RowId::new(0, extent))).unwrap();
                dealt[usize::from(drive.get()) - 1] += 1;
            }
            assert!(dealt.iter().zip(free).all(|(dealt, free)| dealt.abs_diff(free) <= 2));
            assert_eq!(dealt[1], 0);
        }
    }
}
