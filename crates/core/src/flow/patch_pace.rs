//! Keeps a busy shard's CPU from filling with the patches that it sends for repairs.
//!
//! Credit only bounds the queue on one link and one drive. Where those are quick, patches would take all of
//! the CPU that requests leave, and each request would wait for a full core at every hop. So the shard rests
//! between patches, whichever paths they take. See journal/pacing-patches.md.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::HEARTBEAT_INTERVAL;

use super::share::cost;

/// While requests take less of the time, patches are not paced. With more, turns are so frequent that
/// the end of a rest needs no timer.
const LIGHT: f32 = 0.25;
/// Patches may fill the shard's time up to this share,
const FULL: f32 = 0.65;
/// and always get this much of it.
const LEAST: f32 = 0.08;

#[derive(Default)]
pub struct PatchPace {
    /// These four are since the last heartbeat.
    since: Time,
    busy: Duration,
    requests_cost: u32,
    patches_cost: u32,
    /// The time that each unit of a patch's [`cost`] is given.
    unit_time: Duration,
    rests_until: Time,
}

impl PatchPace {
    pub fn note_turn(&mut self, took: Duration) {
        self.busy += took;
    }

    pub fn note_request(&mut self, bytes: usize) {
        self.requests_cost += cost(bytes);
    }

    /// Called with no bytes when a patch is begun, and with its size once it has been read.
    pub fn note_patch(&mut self, now: Time, bytes: usize) {
        self.patches_cost += cost(bytes);
        let until = self.rests_until.max(now) + self.unit_time * cost(bytes);
        // Those that a read waits for, or that are owed to repair, go whatever the pace.
        self.rests_until = until.min(now + HEARTBEAT_INTERVAL);
    }

    /// Whether a patch may take capacity that nobody else wants.
    pub fn allows(&self, now: Time) -> bool {
        now >= self.rests_until
    }

    /// Called at each heartbeat.
    pub fn tick(&mut self, now: Time) {
        let new = Self { since: now, rests_until: self.rests_until, ..Self::default() };
        let Self { since, busy, requests_cost, patches_cost, .. } = std::mem::replace(self, new);
        let unit_work = busy / (requests_cost + patches_cost).max(1);
        let requests_share = (unit_work * requests_cost).div_duration_f32(now - since);
        if requests_share >= LIGHT {
            self.unit_time = unit_work.div_f32((FULL - requests_share).max(LEAST));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of a shard's time that patches get, if requests take so much and patches never run out.
    fn patches_percent(requests_percent: u64) -> u64 {
        const UNIT: Duration = Duration::from_micros(50);
        let (mut pace, mut patches) = (PatchPace::default(), 0);
        for step in 1..=100_000 {
            let now = Time(0) + UNIT * step as u32;
            let is_request = step * requests_percent % 100 < requests_percent;
            if is_request {
                pace.note_request(4096);
                pace.note_turn(UNIT);
            } else if pace.allows(now) {
                pace.note_patch(now, 4096);
                pace.note_turn(UNIT);
                patches += 1;
            }
            if now.0.is_multiple_of(HEARTBEAT_INTERVAL.as_micros() as u64) {
                pace.tick(now);
            }
        }
        patches / 1000
    }

    #[test]
    fn patches_take_all_of_a_quiet_shard_and_little_of_a_busy_one() {
        let shares = [0, 10, 40, 75].map(patches_percent);
        assert!(matches!(shares, [100, 90, 20..=25, 6..=8]), "{shares:?}");
    }
}
