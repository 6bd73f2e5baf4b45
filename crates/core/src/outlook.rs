//! Whether a full shard would have room, if each of its replicas that is behind were built anew.
//!
//! Only their targets know what whole copies take. Each repeats that, so the shard adds it up in rounds.
//! It also paces their requests for what has changed, since a replica is loaded anew with each answer.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::{Time, VolumeId};

use crate::tuning::{FETCH_TIME, HOLD_DOWN_MAX, RECENT, STUCK_AFTER};

/// Each target speaks at least once in this time.
const ROUND: Duration = STUCK_AFTER.saturating_add(FETCH_TIME);

#[derive(Default)]
pub struct Outlook {
    /// How much each replica that was spoken of in this round would grow by.
    growth: BTreeMap<VolumeId, i128>,
    began: Time,
    /// As of the last round.
    would_fit: bool,
    waits: BTreeMap<VolumeId, Wait>,
}

/// A replica's time of being full and behind, for as long as its target has not fallen silent.
struct Wait {
    began: Time,
    heard_at: Time,
    ask_at: Time,
}

impl Outlook {
    /// Takes in one replica's growth, and what copies may take now. Either may be negative.
    pub fn would_fit(
        &mut self,
        now: Time,
        volume: VolumeId,
        growth: i128,
        free_bytes: i128,
    ) -> bool {
        let age = now - self.began;
        if age >= ROUND || self.growth.is_empty() {
            let all = std::mem::take(&mut self.growth);
            self.would_fit =
                !all.is_empty() && age < 2 * ROUND && all.values().sum::<i128>() <= free_bytes;
            self.began = now;
            self.waits.retain(|_, wait| now - wait.heard_at < ROUND);
        }
        self.growth.insert(volume, growth);
        self.would_fit
    }

    /// Called whenever its target speaks. Each answer has all of the replica's gaps fetched again, so the
    /// time between two requests doubles.
    pub fn may_ask_for_changes(&mut self, now: Time, volume: VolumeId, is_ready: bool) -> bool {
        let wait =
            self.waits.entry(volume).or_insert(Wait { began: now, heard_at: now, ask_at: now });
        wait.heard_at = now;
        let may_ask = is_ready && now >= wait.ask_at;
        if may_ask {
            wait.ask_at = now + (now - wait.began).clamp(RECENT, HOLD_DOWN_MAX);
        }
        may_ask
    }
}
