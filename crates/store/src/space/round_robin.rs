//! Which drive is next to take new data: a round robin, weighted by free space.

use std::collections::BTreeMap;

use crate::layout::DriveNumber;

/// What a unit costs a drive with the mean free space.
const MEAN_COST: u64 = 1 << 10;
/// The least and the most that it costs any. So a drive that has just been replaced is no bottleneck.
const COSTS: (u64, u64) = (MEAN_COST * 2 / 3, MEAN_COST * 16);
/// A drive that has been passed over makes up for no more than the units of a few slabs.
const LAG_MAX: u64 = 512 * MEAN_COST;

#[derive(Default)]
pub struct RoundRobin(BTreeMap<DriveNumber, Turn>);

struct Turn {
    /// The cost of all that the drive has taken.
    place: u64,
    cost: u64,
}

impl RoundRobin {
    /// Takes each drive's free units.
    pub fn weigh(&mut self, drives: &[(DriveNumber, u64)]) {
        let mean = drives.iter().map(|(_, free)| free).sum::<u64>() / drives.len().max(1) as u64;
        let mut places = Vec::from_iter(self.0.values().map(|it| it.place));
        places.sort_unstable();
        let median = places.get(places.len() / 2).copied().unwrap_or(0);
        let turn = |&(drive, free): &(DriveNumber, u64)| {
            let place = self.0.get(&drive).map_or(median, |it| it.place);
            let cost = (MEAN_COST * mean / free.max(1)).clamp(COSTS.0, COSTS.1);
            (drive, Turn { place: place.max(median.saturating_sub(LAG_MAX)), cost })
        };
        self.0 = drives.iter().map(turn).collect();
    }

    /// The drive with the lowest is next. One that has not been weighed comes last.
    pub fn place(&self, drive: DriveNumber) -> u64 {
        self.0.get(&drive).map_or(u64::MAX, |it| it.place)
    }

    pub fn charge(&mut self, drive: DriveNumber, units: u64) {
        self.0.entry(drive).and_modify(|it| it.place += units * it.cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dealt<const N: usize>(turns: &mut RoundRobin, free: [u64; N], units: u64) -> [u64; N] {
        let drives = Vec::from_iter((1..=u8::MAX).filter_map(DriveNumber::new).zip(free));
        turns.weigh(&drives);
        let mut dealt = [0; N];
        for _ in 0..units {
            let next = (0..N).min_by_key(|at| turns.place(drives[*at].0)).unwrap();
            turns.charge(drives[next].0, 1);
            dealt[next] += 1;
        }
        dealt
    }

    #[test]
    fn drives_take_turns_by_their_free_space_but_a_blank_one_is_not_swamped() {
        assert_eq!(dealt(&mut RoundRobin::default(), [500, 501, 499], 3), [1, 1, 1]);
        assert_eq!(dealt(&mut RoundRobin::default(), [100, 200, 200], 100), [20, 40, 40]);
        let (mut turns, mut free) = (RoundRobin::default(), [200; 12]);
        dealt(&mut turns, [200; 11], 100_000);
        free[11] = 1000;
        assert!((150..200).contains(&dealt(&mut turns, free, 1200)[11]));
    }
}
