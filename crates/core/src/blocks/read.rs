//! A read that the target's own copy can't answer soon, and that is fetched without mending that copy.
//!
//! Repair needs room on the target's drive, and a drive that then reads all the blocks at one go. So a
//! read that repair doesn't soon serve also asks the members for its blocks, the target included, and
//! keeps each good one until all are there. A read that the drive holds up does the same, as a *hedge*.

use baton_proto::fetch::Reading;
use baton_proto::limits::HICCUP;
use baton_proto::peer::PatchBlock;
use baton_proto::{Blocks, Payload, Time};

use super::found::Found;
use crate::need::Need;
use crate::tuning::{JITTER, LASTING, STUCK_AFTER, backoff, pause_after};

pub struct ReadFetch {
    reading: Reading,
    found: Found,
    begins_at: Time,
    /// `None` while the members are being asked.
    next_at: Option<Time>,
    tries: u32,
    is_hedge: bool,
    /// At the last try, no member in reach could read any of the missing blocks.
    was_in_vain: bool,
}

impl ReadFetch {
    pub fn new(now: Time, reading: Reading, blocks: Blocks, is_hedge: bool) -> Self {
        let (found, begins_at) =
            (Found::of_run(blocks), if is_hedge { now } else { now + LASTING / 2 });
        let next_at = Some(begins_at);
        Self { reading, found, begins_at, next_at, tries: 0, is_hedge, was_in_vain: false }
    }

    pub fn is_for(&self, reading: Reading) -> bool {
        (self.reading.epoch, self.reading.tag) == (reading.epoch, reading.tag)
    }

    /// The read has failed, and not for want of a little patience.
    pub fn hurry(&mut self, now: Time) {
        if std::mem::take(&mut self.is_hedge) || now < self.begins_at {
            (self.begins_at, self.next_at) = (now, self.next_at.map(|_| now));
        }
    }

    /// What to ask for, if that is due. A hedge waits until some member is far quicker.
    pub fn poll(&mut self, now: Time, has_quicker: bool) -> Option<Need> {
        self.next_at.take_if(|at| *at <= now)?;
        if self.is_hedge && !has_quicker {
            self.next_at = Some(now + HICCUP);
            return None;
        }
        let Self { reading, is_hedge, .. } = *self;
        Some(Need::Current { reading, want: self.found.want(), is_hedge })
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_at
    }

    /// Returns the read's data, once that is complete.
    pub fn add(
        &mut self,
        now: Time,
        blocks: Vec<PatchBlock>,
        have_all_tried: bool,
    ) -> Option<Payload> {
        let has_helped = self.found.add(blocks);
        self.tries = if has_helped { 0 } else { self.tries + 1 };
        let pause =
            backoff(JITTER, self.tries).min(pause_after(now - self.begins_at, LASTING).max(HICCUP));
        self.next_at = Some(now + pause);
        self.was_in_vain = have_all_tried && !has_helped;
        self.found.payload()
    }

    /// Whether every member in reach has had its chance.
    pub fn is_in_vain(&self, now: Time) -> bool {
        self.was_in_vain || now >= self.begins_at + STUCK_AFTER
    }
}
