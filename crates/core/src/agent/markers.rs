//! Snapshots of several disks at one instant, with no pause.
//!
//! In one step of the agent, each disk gives a marker the next number of its session, as it would a
//! write. Writes land in the order of their numbers. A write that was acknowledged before that step
//! has a lower number than its disk's marker, and one that is issued later gets a higher one. So if
//! every marker lands, the snapshots that they take are the disks as they were at that step.
//!
//! A handoff or a restart may stop some of the markers. The agent neither judges nor remembers
//! that: the controller asks the volumes which they took, and deletes a snapshot that is not whole.

use rustc_hash::FxHashMap;

/// The orders whose markers are on their way.
#[derive(Default)]
pub struct Markers {
    unanswered: FxHashMap<u64, usize>,
}

impl Markers {
    pub fn begin(&mut self, order: u64, disks: usize) {
        assert!(self.unanswered.insert(order, disks).is_none(), "each order has its own id");
    }

    /// One of the order's markers has landed, or never will. Says whether it was the last.
    pub fn finish_one(&mut self, order: u64) -> bool {
        let left = self.unanswered.get_mut(&order).expect("a marker ends only once");
        *left -= 1;
        *left == 0 && self.unanswered.remove(&order).is_some()
    }
}
