//! Tells whether a shard's requests wait mostly for its CPU, or for its drives.
//!
//! The store can spare either at the other's expense. See journal/adopting-under-load.md.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::HEARTBEAT_INTERVAL;

use crate::threads::PACKED;

/// A shard is bound by its CPU if it has too much work to share a thread, and the CPU has this part of
/// the time in which it works or awaits a commit.
const CPU_PART: f64 = 0.7;
const PERIOD: Duration = HEARTBEAT_INTERVAL;

#[derive(Default)]
pub struct Bottleneck {
    /// When the period began, and the thread's CPU time then.
    began: (Time, Duration),
    in_turns: Duration,
    /// Between turns.
    awaiting_commits: Duration,
    /// The last turn's end, if that left a commit to wait for.
    awaits_since: Option<Time>,
}

impl Bottleneck {
    pub fn note_turn(&mut self, start: Time, end: Time, awaits_commit: bool) {
        let since = std::mem::replace(&mut self.awaits_since, awaits_commit.then_some(end));
        self.awaiting_commits += start - since.unwrap_or(start);
        self.in_turns += end - start;
    }

    /// Whether the shard has been bound by its CPU, once in each period.
    pub fn judge(&mut self, now: Time, cpu_time: impl FnOnce() -> Duration) -> Option<bool> {
        let span = Some(now - self.began.0).filter(|it| *it >= PERIOD)?;
        let next =
            Self { began: (now, cpu_time()), awaits_since: self.awaits_since, ..Self::default() };
        let past = std::mem::replace(self, next);
        // A turn may block in the kernel, and a thread may spin between turns. Neither is work.
        let worked = self.began.1.saturating_sub(past.began.1).min(past.in_turns);
        Some(
            worked >= span.mul_f64(PACKED)
                && worked >= (past.in_turns + past.awaiting_commits).mul_f64(CPU_PART),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each millisecond has one turn, and then a wait for its commit. The thread runs for `cpu_us` of it.
    fn is_cpu_bound(turn_us: u64, commit_us: u64, cpu_us: u64) -> bool {
        let mut it = Bottleneck::default();
        let verdicts = (0..200).filter_map(|ms| {
            let [start, end, committed] =
                [0, turn_us, turn_us + commit_us].map(|it| Time(1000 * ms + it));
            it.note_turn(start, end, true);
            it.note_turn(committed, committed, false);
            it.judge(start, || Duration::from_micros(ms * cpu_us))
        });
        verdicts.last().unwrap()
    }

    #[test]
    fn only_a_busy_shard_whose_drives_are_quicker_is_bound_by_its_cpu() {
        assert!(is_cpu_bound(600, 100, 600));
        assert!(!is_cpu_bound(300, 10, 300), "it has time to spare");
        assert!(!is_cpu_bound(600, 400, 600), "it waits for its drives");
        assert!(!is_cpu_bound(900, 50, 500), "it waits for them within its turns");
        assert!(!is_cpu_bound(200, 50, 1000), "it spins");
    }
}
