//! Third copies that wait for company.
//!
//! A small write costs mostly its messages, wake-ups and commits, and a majority needs only two of its
//! three copies. So the third is *gathered*: it stays with its volume until another append takes the same
//! path, and then shares that one's packet, commit and acknowledgement. It goes at once if either of the
//! two is late, so a slow drive or peer delays a write by little more than [`LATE`].

use std::time::Duration;

use baton_proto::{Time, VolumeId};

use super::path::Path;
use super::scheduler::PathId;

/// The most that a write waits for one of its two copies before the third is sent. Where a copy
/// usually takes longer, nothing is gathered.
pub const LATE: Duration = Duration::from_millis(1);
/// The longest that a third copy waits for company.
const LINGER: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Gathered {
    /// Oldest first.
    copies: Vec<ThirdCopy>,
}

struct ThirdCopy {
    volume: VolumeId,
    path: PathId,
    /// The path of the second copy. The first is on the shard's own drive.
    second: PathId,
    since: Time,
}

impl Gathered {
    pub fn add(&mut self, now: Time, volume: VolumeId, second: PathId, path: PathId) {
        self.copies.push(ThirdCopy { volume, path, second, since: now });
    }

    pub fn next_due(&self, paths: &[Path]) -> Option<Time> {
        self.copies.iter().map(|copy| copy.due_at(paths)).min()
    }

    /// Once one has been sent, the others on its path are due too.
    pub fn pop_due(&mut self, now: Time, paths: &[Path]) -> Option<(VolumeId, PathId)> {
        let at = self.copies.iter().position(|copy| copy.due_at(paths) <= now)?;
        let copy = self.copies.remove(at);
        Some((copy.volume, copy.path))
    }
}

impl ThirdCopy {
    fn due_at(&self, paths: &[Path]) -> Time {
        let is_awaited = |id: PathId| paths[id.index()].has_in_flight_from(self.since);
        if paths[self.path.index()].has_written_since(self.since) {
            self.since
        } else if is_awaited(PathId::OWN_DRIVE) || is_awaited(self.second) {
            self.since + LATE
        } else {
            self.since + LINGER
        }
    }
}
