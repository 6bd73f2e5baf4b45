//! What a shard has done since its last report, and how long that made requests wait.
//!
//! **Work** is counted in small requests. Data adds one for each [`REQUEST_COST_BYTES`] that the shard
//! receives or sends. So a target's work for a write is a request, an entry and three times its data, and a
//! follower's is an entry and its data.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::REQUEST_COST_BYTES;
use crate::{ShardId, Since, Time, VolumeId};

/// Balancing brings no target or replica back to a shard that it left within this time.
pub const COOL_DOWN: Duration = Duration::from_secs(30 * 60);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// Reads and writes served as a target.
    pub requests: u64,
    /// Entries logged, as a target or a follower. Nearly all are writes.
    pub writes: u64,
    /// The replicas that did most work.
    pub busiest: Vec<Busy>,
    /// The data of both.
    pub bytes: Since<21, u64>,
    pub strain: Since<21, Option<Strain>>,
    /// The busiest targets that could be handed over, the busiest first.
    pub movable: Since<21, Vec<Movable>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Busy {
    pub volume: VolumeId,
    pub requests: u32,
    pub writes: u32,
    /// What it has sent as a target: the data of each read, and of each write twice.
    pub sent_bytes: Since<21, u64>,
    pub logged_bytes: Since<21, u64>,
}

/// How near a shard has been to the limit of its CPU, its link or its drives, whichever is nearest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Strain {
    /// The end of the measurement, by the shard's clock.
    pub until: Time,
    /// The mean of what a request has waited for all three, or would have.
    pub delay_us: u32,
    /// The share of the time that its turns took.
    pub busy_percent: u8,
    /// Most of its requests were of VMs that had long had a queue. So it has no headroom, whatever its delay.
    pub is_behind: Since<22, bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Movable {
    pub volume: VolumeId,
    /// What would go with the target, in each second.
    pub work: u32,
    /// The followers that are current, and have not been the target within the [`COOL_DOWN`].
    pub heirs: Vec<ShardId>,
}

impl Activity {
    const BUSIEST_MAX: usize = 8;
    const MOVABLE_MAX: usize = 64;

    pub fn add(&mut self, busy: Busy) {
        self.requests += u64::from(busy.requests);
        self.writes += u64::from(busy.writes);
        self.bytes.0 += busy.sent_bytes.0 + busy.logged_bytes.0;
        let rank = self.busiest.partition_point(|other| other.work() >= busy.work());
        if busy.work() > 0 && rank < Self::BUSIEST_MAX {
            self.busiest.insert(rank, busy);
            self.busiest.truncate(Self::BUSIEST_MAX);
        }
    }

    /// Asks for the heirs only if the target is among the busiest.
    pub fn add_movable(
        &mut self,
        volume: VolumeId,
        work: u64,
        heirs: impl FnOnce() -> Vec<ShardId>,
    ) {
        let (movable, work) = (&mut self.movable.0, work.try_into().unwrap_or(u32::MAX));
        let rank = movable.partition_point(|other| other.work >= work);
        if work > 0
            && rank < Self::MOVABLE_MAX
            && let Some(heirs) = Some(heirs()).filter(|it| !it.is_empty())
        {
            movable.insert(rank, Movable { volume, work, heirs });
            movable.truncate(Self::MOVABLE_MAX);
        }
    }

    pub fn work(&self) -> u64 {
        work(self.requests.saturating_add(self.writes), self.bytes.0)
    }
}

impl Busy {
    /// The part of its work that it has only because it is the target.
    pub fn served(&self) -> u64 {
        work(self.requests.into(), self.sent_bytes.0)
    }

    /// The part that every replica has.
    pub fn logged(&self) -> u64 {
        work(self.writes.into(), self.logged_bytes.0)
    }

    pub fn work(&self) -> u64 {
        self.served() + self.logged()
    }
}

fn work(count: u64, bytes: u64) -> u64 {
    count.saturating_add(bytes / REQUEST_COST_BYTES as u64)
}
