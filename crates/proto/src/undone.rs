//! The parts of a volume's log whose writes a [rewind](crate::Record::Rewind) has undone.
//!
//! A rewind gives no block a new version, so the highest version no longer wins: one between the snapshot
//! and the rewind is void. A replica that skips the rewind learns that here, and so does one that is
//! sent blocks by a replica which has yet to apply it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Index;
use crate::planted::Bug;

/// How many are remembered even if no member needs them. A former member may come back with its data.
const SPANS_KEPT: usize = 256;
/// A state must fit in a frame, however long a member has been away. One that has missed more is rebuilt.
const SPANS_MAX: usize = 1 << 15;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undone {
    /// In order, and apart. Each begins just after a snapshot, and ends at the entry that rewound to it.
    spans: Vec<Range<Index>>,
    /// The end of the last span that is no longer among those.
    forgotten_before: Index,
}

impl Undone {
    pub fn contains(&self, version: Index) -> bool {
        self.missed_by(version).first().is_some_and(|span| span.contains(&version))
    }

    /// Those that a replica has yet to undo, if it has applied up to this entry.
    pub fn missed_by(&self, applied: Index) -> &[Range<Index>] {
        &self.spans[self.spans.partition_point(|span| span.end <= applied)..]
    }

    /// Whether such a replica may have void versions that nothing here names.
    pub fn has_outrun(&self, applied: Index) -> bool {
        applied < self.forgotten_before
    }

    pub(crate) fn add(&mut self, snapshot: Index, rewind: Index) {
        self.spans.retain(|span| span.start <= snapshot);
        self.spans.push(snapshot + 1..rewind);
        let most = if Bug::FewRewindsRemembered.is_planted() { 1 } else { SPANS_MAX };
        self.forget(self.spans.len().saturating_sub(most));
    }

    /// How many spans may be forgotten, once every member has applied this entry.
    pub(crate) fn needless(&self, applied: Index) -> usize {
        self.spans.len().saturating_sub(self.missed_by(applied).len().max(SPANS_KEPT))
    }

    pub(crate) fn forget(&mut self, oldest: usize) {
        if let Some(last) = self.spans.drain(..oldest).next_back() {
            self.forgotten_before = last.end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rewind_to_an_older_snapshot_takes_in_the_later_ones() {
        let mut undone = Undone::default();
        [(2, 5), (10, 15), (20, 25), (10, 30)].into_iter().for_each(|(a, b)| undone.add(a, b));
        assert_eq!(undone.missed_by(4), [3..5, 11..30]);
        assert_eq!(undone.missed_by(5), undone.missed_by(29));
        assert!(undone.missed_by(30).is_empty());
        let void = [2, 3, 4, 5, 10, 11, 20, 29, 30].map(|it| undone.contains(it));
        assert_eq!(void, [false, true, true, false, false, true, true, true, false]);
    }

    #[test]
    fn only_a_replica_that_has_missed_a_forgotten_rewind_is_outrun() {
        let mut undone = Undone::default();
        (0..=SPANS_MAX as Index).for_each(|nth| undone.add(10 * nth + 1, 10 * nth + 5));
        assert!(undone.has_outrun(4) && !undone.has_outrun(5));
        assert_eq!(undone.missed_by(5).len(), SPANS_MAX);
    }
}
