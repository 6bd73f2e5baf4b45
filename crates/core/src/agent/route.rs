//! Which replica a volume's requests go to.
//!
//! ```text
//!            a doubt, or the path is lost            a replica is in touch with
//!  Direct ─────────────────────────────▶ Unknown ──────────────────────────────▶ Through
//!    ▲  ◀───────────────────────────────    ▲       a target that we can't reach   │ │
//!    │    the target speaks, reconnects,    └──────────────────────────────────────┘ │
//!    │    or there is a newer epoch                a doubt, or that path is lost     │
//!    └───────────────────────────────────────────────────────────────────────────────┘
//!                               the target is within reach again
//! ```
//!
//! A doubt is any answer that turns a request away. While the way is unknown no read or write is
//! sent. A new target announces itself with `Serving`, and in case that is lost, the agent keeps
//! asking the replicas with `Locate`.

use std::time::Duration;

use baton_proto::{Epoch, Message, Op, Request, ShardId, Stamp, Time, VolumeId};
use rand::RngExt;

use super::Context;
use super::limits::{LOCATE_PAUSE_MAX, LOCATE_PAUSE_MIN, SHARDS_MAX};

/// No other request has this tag.
pub const LOCATE_TAG: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    Direct,
    Through(ShardId),
    Unknown,
}

/// Where requests are sent. When it changes, those sent before may be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub shard: ShardId,
    connection: u32,
    /// The epoch whose target `shard` passes them on to, if it is not the target itself.
    pub relay: Option<Epoch>,
}

pub struct Route {
    pub volume: VolumeId,
    shards: Vec<ShardId>,
    /// Where a controller last placed the volume, less the shards that a target has listed since.
    /// A target's list may date from before the move to them, so it does not rule them out.
    expected: Vec<ShardId>,
    /// The latest epoch known to have had a target. A candidate's epoch may never get one.
    epoch: Epoch,
    target: ShardId,
    way: Way,
    locate_at: Time,
    locate_pause: Duration,
}

impl Route {
    /// The first of `shards` is the likeliest target.
    pub fn new(volume: VolumeId, shards: &[ShardId]) -> Self {
        Self {
            volume,
            shards: shards.to_vec(),
            expected: shards.to_vec(),
            epoch: Epoch(0),
            target: shards[0],
            way: Way::Direct,
            locate_at: Time(0),
            locate_pause: LOCATE_PAUSE_MIN,
        }
    }

    pub fn shards(&self) -> &[ShardId] {
        &self.shards
    }

    pub fn shards_target_first(&self) -> Vec<ShardId> {
        let mut shards = self.shards.clone();
        shards.sort_by_key(|&shard| shard != self.target);
        shards
    }

    /// Takes in a replica's word on who the target is. One that is not `fresh` may date from
    /// before our latest doubt, and counts only if its epoch is new.
    pub fn hear(&mut self, cx: &Context, from: ShardId, word: (Epoch, ShardId), fresh: bool) {
        let (epoch, target) = word;
        let is_new = epoch > self.epoch;
        if !(is_new || (epoch == self.epoch && fresh && self.way == Way::Unknown)) {
            return;
        }
        (self.epoch, self.target) = word;
        self.way = if from == target {
            Way::Direct
        } else if cx.paths.is_lost(cx.now, target) {
            Way::Through(from)
        } else if is_new {
            Way::Direct
        } else {
            // The target has turned us away in this epoch. We can reach it, so we wait to hear from
            // it directly, and don't take a follower's word that it is serving again.
            Way::Unknown
        };
    }

    /// Takes in the current target's list of members. Says whether that changed anything.
    pub fn set_shards(&mut self, epoch: Epoch, shards: &[ShardId]) -> bool {
        if epoch < self.epoch || !shards.contains(&self.target) {
            return self.add_shards(shards);
        }
        let known = self.shards.len();
        self.expected.retain(|shard| !shards.contains(shard));
        self.shards.retain(|shard| shards.contains(shard) || self.expected.contains(shard));
        (self.shards.len() != known) | self.add_shards(shards)
    }

    /// Takes in a controller's placement. Says whether that added a shard.
    pub fn expect_shards(&mut self, shards: &[ShardId]) -> bool {
        self.expected = shards.to_vec();
        self.add_shards(shards)
    }

    /// Takes in a list that may be out of date. Says whether that changed anything.
    pub fn add_shards(&mut self, shards: &[ShardId]) -> bool {
        let mut changed = false;
        for &shard in shards {
            if !self.shards.contains(&shard) {
                if self.shards.len() >= SHARDS_MAX {
                    let worth = |it: ShardId| (it == self.target, self.expected.contains(&it));
                    let oldest = (0..self.shards.len()).min_by_key(|&at| worth(self.shards[at]));
                    self.shards.remove(oldest.expect("the list is full"));
                }
                self.shards.push(shard);
                changed = true;
            }
        }
        changed
    }

    pub fn doubt(&mut self) {
        self.way = Way::Unknown;
    }

    /// A request has had its final answer, so the next search starts afresh.
    pub fn note_progress(&mut self) {
        self.locate_pause = LOCATE_PAUSE_MIN;
        self.hurry();
    }

    /// The path to a shard has been lost or regained. After a glitch the target is most likely
    /// still the target, and thousands of disks must not ask before they try.
    pub fn handle_path(&mut self, shard: ShardId, is_up: bool) {
        if shard == self.target && is_up {
            self.way = Way::Direct;
        }
        if self.shards.contains(&shard) {
            self.hurry();
        }
    }

    fn hurry(&mut self) {
        self.locate_at = Time(0);
    }

    /// Where to send now, if anywhere; and when to ask the replicas again, if that is needed.
    pub fn steer(&mut self, cx: &mut Context) -> (Option<Leg>, Option<Time>) {
        let target_is_quiet = cx.paths.watch(cx.now, self.target);
        let leg = self.leg(cx);
        if leg.is_some() {
            if !target_is_quiet {
                return (leg, None);
            }
            // A quiet target is far more often busy or briefly cut off than replaced, so ask
            // seldom.
            self.locate_pause = LOCATE_PAUSE_MAX;
        }
        // With nobody to ask there is no timer to set: a path that comes back will hurry us.
        (leg, self.locate(cx).then_some(self.locate_at))
    }

    fn leg(&mut self, cx: &Context) -> Option<Leg> {
        let (shard, relay) = match self.way {
            Way::Unknown => return None,
            Way::Through(shard) if cx.paths.connection(self.target).is_none() => {
                (shard, Some(self.epoch))
            }
            Way::Direct | Way::Through(_) => {
                self.way = Way::Direct;
                (self.target, None)
            }
        };
        let connection = cx.paths.connection(shard);
        if connection.is_none() {
            self.doubt();
        }
        Some(Leg { shard, connection: connection?, relay })
    }

    pub fn locate_now(&mut self, cx: &mut Context) {
        self.hurry();
        self.locate(cx);
    }

    /// Returns whether any replica is within reach.
    fn locate(&mut self, cx: &mut Context) -> bool {
        let is_due = self.locate_at <= cx.now;
        for &shard in &self.shards {
            cx.paths.watch(cx.now, shard);
            if is_due && cx.paths.connection(shard).is_some() {
                let (tag, volume, seen) = (LOCATE_TAG, self.volume, Stamp::default());
                let request = Request { tag, volume, seen, relay: false, op: Op::Locate };
                cx.paths.send(shard, Message::Request(request));
                cx.stats.locates += 1;
            }
        }
        if is_due {
            self.locate_at = cx.now + self.locate_pause.mul_f64(cx.rng.random_range(0.5..1.0));
            self.locate_pause = self.locate_pause.mul_f64(1.5).min(LOCATE_PAUSE_MAX);
        }
        self.shards.iter().any(|&shard| cx.paths.connection(shard).is_some())
    }
}
