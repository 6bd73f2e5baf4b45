//! Whether a full shard would have room, if each of its replicas that is behind were built anew.
//!
//! Only their targets know what whole copies take. Each repeats that, so the shard adds it up in rounds.

use std::collections::BTreeMap;

use baton_proto::{Time, VolumeId};

use crate::tuning::{FETCH_TIME, STUCK_AFTER};

#[derive(Default)]
pub struct Outlook {
    /// How much each replica that was spoken of in this round would grow by.
    growth: BTreeMap<VolumeId, i128>,
    began: Time,
    /// As of the last round.
    would_fit: bool,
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
        let (age, round) = (now - self.began, STUCK_AFTER + FETCH_TIME);
        if age >= round || self.growth.is_empty() {
            let all = std::mem::take(&mut self.growth);
            self.would_fit =
                !all.is_empty() && age < 2 * round && all.values().sum::<i128>() <= free_bytes;
            self.began = now;
        }
        self.growth.insert(volume, growth);
        self.would_fit
    }
}
