//! Which targets have answered this agent, and when: the evidence that a checker needs to show
//! that an older epoch never served a request issued after a newer one had answered.

use std::collections::VecDeque;

use baton_proto::{Epoch, ShardId, Time, VolumeId};
use rustc_hash::FxHashMap;

use crate::tuning::HISTORY_MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TargetRow {
    pub volume_id: VolumeId,
    pub volume: String,
    pub epoch: Epoch,
    pub target: ShardId,
    pub first_answered: Time,
    /// The latest time at which a request that this target answered was handed to the agent.
    pub last_issued: Time,
    pub requests: u64,
}

pub type Key = (VolumeId, Epoch, ShardId);

#[derive(Default)]
pub struct Targets {
    rows: FxHashMap<Key, TargetRow>,
    oldest_first: VecDeque<Key>,
}

impl Targets {
    pub fn record(&mut self, key: Key, name: &str, issued_at: Time, now: Time) {
        let (volume_id, epoch, target) = key;
        let row = self.rows.entry(key).or_insert_with(|| {
            self.oldest_first.push_back(key);
            TargetRow {
                volume_id,
                volume: name.to_owned(),
                epoch,
                target,
                first_answered: now,
                last_issued: issued_at,
                requests: 0,
            }
        });
        row.last_issued = row.last_issued.max(issued_at);
        row.requests += 1;
        if self.rows.len() > HISTORY_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.rows.remove(&oldest);
        }
    }

    pub fn rows(&self) -> impl Iterator<Item = &TargetRow> {
        self.oldest_first.iter().map(|key| &self.rows[key])
    }
}
