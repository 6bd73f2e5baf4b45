//! Where a volume has been trimmed since each of its snapshots.
//!
//! A replica keeps no record of a trim of blocks that are zeros already, since a trim needs no room.
//! Yet the changes between two snapshots include those blocks. So the state has the ranges, up to a
//! fixed number. Beyond that the nearest are joined, and take in the blocks between them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::limits::SNAPSHOTS_MAX;
use crate::{Blocks, Index, union};

const TRIMS_MAX: usize = 2 * SNAPSHOTS_MAX;

/// In order. Those after one snapshot neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trims(Vec<Trim>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Trim {
    /// The index of the last snapshot before it.
    after: Index,
    first: u32,
    last: u32,
}

impl Trims {
    pub fn add(&mut self, after: Index, Blocks { first, count }: Blocks) {
        let Some(more) = count.checked_sub(1) else { return };
        let trim = Trim { after, first, last: first.saturating_add(more) };
        self.0.insert(self.0.partition_point(|it| *it < trim), trim);
        self.join_touching();
        if self.0.len() > TRIMS_MAX {
            self.join_nearest();
        }
    }

    /// The trims after a snapshot that is gone now follow the one before it, if there is one.
    pub fn follow(&mut self, last_up_to: impl Fn(Index) -> Option<Index>) {
        self.0.retain_mut(|trim| last_up_to(trim.after).map(|it| trim.after = it).is_some());
        self.0.sort_unstable();
        self.0.shrink_to_fit();
        self.join_touching();
    }

    /// At least the blocks that were trimmed after a snapshot with one of these indexes, and before the next.
    pub fn after(&self, snapshots: Range<Index>) -> Vec<Range<u64>> {
        let trims = self.0.iter().filter(|trim| snapshots.contains(&trim.after));
        union(trims.map(|trim| trim.first.into()..u64::from(trim.last) + 1).collect())
    }

    fn join_touching(&mut self) {
        self.0.dedup_by(|later, earlier| {
            let joins =
                later.after == earlier.after && later.first <= earlier.last.saturating_add(1);
            if joins {
                earlier.last = earlier.last.max(later.last);
            }
            joins
        });
    }

    /// Of the snapshot that has the most, so that earlier trims never blur a later one's few.
    fn join_nearest(&mut self) {
        let spans = self.0.chunk_by(|a, b| a.after == b.after);
        let after = spans.rev().max_by_key(|span| span.len()).expect("there are too many")[0].after;
        let pairs = self.0.windows(2).zip(1..);
        let pairs = pairs.filter(|(two, _)| two.iter().all(|trim| trim.after == after));
        let nearest = pairs.min_by_key(|(two, _)| two[1].first - two[0].last);
        let (_, at) = nearest.expect("there are more trims than snapshots");
        self.0[at - 1].last = self.0.remove(at).last;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn one(first: u32) -> Blocks {
        Blocks { first, count: 1 }
    }

    #[test]
    fn any_number_of_trims_take_a_fixed_room_and_none_is_left_out() {
        let (mut trims, place) = (Trims::default(), |n: u32| n.wrapping_mul(2_654_435_761));
        let all = || (0..100 * SNAPSHOTS_MAX as u32).map(|n| (Index::from(n / 100), place(n)));
        all().for_each(|(after, block)| trims.add(after, one(block)));
        assert_eq!(trims.0.len(), TRIMS_MAX);
        let has = |trims: &Trims, after, block: u32| {
            trims.after(after..after + 1).iter().any(|it| it.contains(&block.into()))
        };
        assert!(all().all(|(after, block)| has(&trims, after, block)));

        trims.follow(|index| (index >= 10).then_some(index / 10 * 10));
        assert!(all().skip(1000).all(|(after, block)| has(&trims, after / 10 * 10, block)));
        assert!(trims.after(0..10).is_empty());
    }

    #[test]
    fn a_few_trims_are_exact_after_a_snapshot_that_had_many() {
        let mut trims = Trims::default();
        (0..1000).for_each(|n| trims.add(1, one(1000 * n)));
        [0, 2, 3, u32::MAX].into_iter().for_each(|block| trims.add(2, one(block)));
        assert_eq!(trims.after(2..3), [0..1, 2..4, u32::MAX.into()..1 << 32]);
    }
}
