//! Tells drives that are late from drives that are busy.
//!
//! A commit takes long on both. A busy drive takes longer still if it is given more, so its writers
//! should hold back. A late one takes about as long whatever it is given, so they should send more.
//! The two differ in how a commit's time follows the bytes that the whole node moved meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::HICCUP;

/// Writers have credit enough for a drive that is quicker than this.
const LATE: Duration = Duration::from_millis(50);
/// How many commits are compared, and for how long the last of them counts.
const COMMITS: usize = 4;
const MEMORY: Duration = Duration::from_secs(10);

/// What one took, and the bytes that the node moved meanwhile.
type Commit = (Duration, u64);

#[derive(Default)]
pub struct Latency {
    commits: VecDeque<Commit>,
    ended_at: Time,
    /// What a commit takes however small it is. Zero unless that is known to be long.
    fixed: Duration,
}

impl Latency {
    pub fn note_commit(&mut self, now: Time, took: Duration, moved_bytes: u64) {
        if took < LATE || now - self.ended_at > MEMORY {
            self.commits.clear();
            self.fixed = Duration::ZERO;
        }
        self.ended_at = now;
        if took < LATE {
            return;
        }
        if self.commits.len() == COMMITS {
            self.commits.pop_front();
        }
        self.commits.push_back((took, moved_bytes));
        self.fixed = self.fixed.min(took);
        if !self.commits.iter().any(|&(its, _)| self.explains(its)) {
            let parts = self.commits.iter().filter_map(|&it| fixed_part(it, (took, moved_bytes)));
            self.fixed = parts.min().filter(|&part| part >= LATE).unwrap_or_default();
        }
    }

    /// The drives' latency, if it is long and they have bandwidth to spare. Otherwise zero.
    pub fn get(&self, now: Time) -> Duration {
        match now - self.ended_at <= MEMORY {
            true => self.fixed.max(self.presumed().unwrap_or_default()),
            false => Duration::ZERO,
        }
    }

    /// Drives that have suddenly become very slow pass for late while their commits are too alike to tell.
    /// Writers that held back would send no larger one.
    fn presumed(&self) -> Option<Duration> {
        let (&last, commits) = (self.commits.back()?, || self.commits.iter());
        let is_open =
            commits().len() < COMMITS && commits().all(|&it| fixed_part(it, last).is_none());
        commits().map(|&(took, _)| took).min().filter(|&least| is_open && least >= HICCUP)
    }

    /// Whether the latency is a fair part of what a commit took.
    fn explains(&self, took: Duration) -> bool {
        took <= 3 * self.fixed
    }
}

/// What a commit would take with no bytes at all, by the line through these two. `None` if they are
/// too alike to tell, and zero if that is not most of the lesser's time.
fn fixed_part(a: Commit, b: Commit) -> Option<Duration> {
    let ((small_took, small), (large_took, large)) = if a.1 < b.1 { (a, b) } else { (b, a) };
    (large > 2 * small).then(|| {
        let transfer =
            large_took.saturating_sub(small_took).mul_f64(small as f64 / (large - small) as f64);
        if transfer < small_took / 2 {
            (small_took - transfer).min(large_took)
        } else {
            Duration::ZERO
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each commit, in milliseconds, given what each took and the KiB moved.
    fn verdicts(commits: &[(u64, u64)]) -> Vec<u128> {
        let (mut latency, mut now) = (Latency::default(), Time(0));
        let note = |&(millis, kib): &(u64, u64)| {
            let took = Duration::from_millis(millis);
            now = now + took;
            latency.note_commit(now, took, kib << 10);
            latency.get(now).as_millis()
        };
        commits.iter().map(note).collect()
    }

    #[test]
    fn a_drive_whose_time_follows_its_bytes_is_not_late() {
        assert_eq!(verdicts(&[(100, 600), (400, 2400), (60, 360), (900, 5400)]), [0; 4]);
    }

    #[test]
    fn a_drive_that_is_suddenly_very_slow_passes_for_late_only_until_it_can_tell() {
        assert_eq!(verdicts(&[(300, 1800), (900, 5400)]), [300, 0]);
        assert_eq!(verdicts(&[(700, 4096); 5]), [700, 700, 700, 0, 0]);
    }

    #[test]
    fn a_drive_is_late_by_its_second_commit_until_it_is_quick_or_has_long_been_busy() {
        let late = [(300, 256), (300, 768), (500, 8000)];
        assert_eq!(verdicts(&[&late[..], &[(2, 4)]].concat()), [300, 300, 300, 0]);
        assert_eq!(verdicts(&[(200, 256), (200, 768)]), [0, 200]);
        assert_eq!(verdicts(&[&late[..], &[(2000, 4000); 4]].concat())[5..], [300, 0]);
    }
}
