//! Group commit. One commit is in flight at a time: more only queue in the device, and lengthen
//! the tail.

use std::time::Duration;

use baton_proto::{Position, Time};

use super::frame::Frame;
use super::{Journal, Kind};
use crate::disk::{Buffer, Operation};
use crate::layout::{Superblock, blocks, bytes};

/// How long changes that no one waits for may stay in memory,
const LINGER: Duration = Duration::from_secs(1);
/// and how many blocks of them. It bounds what they add to the next commit that is awaited.
const LINGER_BLOCKS_MAX: u64 = 32;
/// How long even awaited changes are held back while the cleaner is falling behind. Writers then
/// slow down, instead of being refused.
const BRAKE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A flush longer ago than this says nothing about the disk now.
const HEALTH_MEMORY: Duration = Duration::from_secs(10);

pub struct Committer {
    salt: u64,
    run: u64,
    blocks_max: u64,
    flushed: Position,
    awaited: Position,
    /// When the oldest change that no commit has taken was first seen.
    lingering: Option<Time>,
    commit: Option<Commit>,
    /// A moving average, and when it last moved.
    flush_time: (Duration, Time),
    spare: Option<Buffer>,
}

/// A write for each segment that it touches, which is nearly always one.
struct Commit {
    last: Position,
    started: Time,
    unfinished: usize,
    failed: Vec<Operation>,
    retry_at: Time,
}

impl Committer {
    pub fn new(superblock: &Superblock, bytes_max: u64) -> Self {
        Self {
            salt: superblock.salt,
            run: superblock.run,
            blocks_max: blocks(bytes_max).max(1),
            flushed: superblock.inherited,
            awaited: superblock.inherited,
            lingering: None,
            commit: None,
            flush_time: Default::default(),
            spare: None,
        }
    }

    pub fn flushed(&self) -> Position {
        self.flushed
    }

    pub fn hurry(&mut self, position: Position) {
        self.awaited = position;
    }

    /// The writes to start now.
    pub fn writes(&mut self, journal: &mut Journal, braking: bool, now: Time) -> Vec<Operation> {
        if let Some(commit) = &mut self.commit {
            let due = now >= commit.retry_at;
            return if due { std::mem::take(&mut commit.failed) } else { Vec::new() };
        }
        if journal.last() == self.flushed {
            return Vec::new();
        }
        let since = *self.lingering.get_or_insert(now);
        let may_linger = journal.backlog_blocks() < LINGER_BLOCKS_MAX && now < since + LINGER;
        if (may_linger && self.awaited <= self.flushed) || (braking && now < since + BRAKE) {
            return Vec::new();
        }
        let frames = journal.seal(self.blocks_max);
        let segments = frames.split_inclusive(|frame| frame.kind == Kind::Closing);
        let writes: Vec<_> = segments.map(|frames| self.write(frames)).collect();
        self.lingering = None;
        self.commit = Some(Commit {
            last: frames[frames.len() - 1].position,
            started: now,
            unfinished: writes.len(),
            failed: Vec::new(),
            retry_at: now,
        });
        writes
    }

    pub fn finish(&mut self, write: Operation, journal: &mut Journal, now: Time) {
        if let Operation::Write { buffer, .. } = write {
            self.spare = Some(buffer);
        }
        let last_write = |commit: &mut Commit| {
            commit.unfinished -= 1;
            commit.unfinished == 0
        };
        if let Some(commit) = self.commit.take_if(last_write) {
            self.flushed = commit.last;
            journal.forget(commit.last);
            self.flush_time = ((3 * self.usual_flush(now) + (now - commit.started)) / 4, now);
        }
    }

    /// After a failed flush nothing is known of what the disk holds, so all is written again.
    pub fn retry(&mut self, write: Operation, now: Time) {
        let commit = self.commit.as_mut().expect("a write belongs to a commit");
        commit.failed.push(write);
        commit.retry_at = now + RETRY_PAUSE;
    }

    pub fn timeout(&self) -> Option<Time> {
        match &self.commit {
            Some(commit) => (!commit.failed.is_empty()).then_some(commit.retry_at),
            None => self.lingering.map(|since| since + LINGER),
        }
    }

    pub fn flush_time(&self, now: Time) -> Duration {
        let so_far = self.commit.as_ref().map(|commit| now - commit.started);
        self.usual_flush(now).max(so_far.unwrap_or_default())
    }

    fn usual_flush(&self, now: Time) -> Duration {
        let (average, measured) = self.flush_time;
        if now - measured < HEALTH_MEMORY { average } else { Duration::ZERO }
    }

    fn write(&mut self, frames: &[Frame]) -> Operation {
        let (start, end) = (frames[0].location, frames[frames.len() - 1].locations().end);
        let fresh = || Buffer::with_capacity(bytes(end - start) as usize);
        let mut buffer = self.spare.take().unwrap_or_else(fresh);
        buffer.resize(0);
        for frame in frames {
            frame.write_to(&mut buffer, self.salt, self.run, self.flushed);
        }
        Operation::Write { offset: bytes(start), buffer, durable: true }
    }
}
