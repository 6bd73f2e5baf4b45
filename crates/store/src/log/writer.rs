//! The log's head: frames gather in memory, and go to the drives by group commit.
//!
//! A commit is a durable write of its frames, and beside that one for each run of its direct writes.
//! Several may be in flight, and the drives may finish them in any order. But they *retire* in the
//! order in which they began, and nothing counts as flushed, or is attested, until then. So replay,
//! which ends at the first frame that is torn, loses nothing that was reported flushed.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

use baton_proto::limits::EXTENT_BYTES;
use baton_proto::{Position, Time};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::RETRY_PAUSE;
use super::cache::Cache;
use super::frame::{DirectWrite, Frame, Prefix, Stamp};
use super::root::{Checkpoint, Root, RootWriter};
use super::segments::Segments;
use crate::drive::{Aligned, Buffer, Device, Queue};
use crate::io::{Finished, Io, Purpose};
use crate::layout::{
    Address, DriveId, DriveNumber, Geometry, Slab, UNIT_BLOCKS, Unit, blocks, bytes,
};
use crate::space::Lease;

/// How long records that no one waits for may stay in memory,
const LINGER: Duration = Duration::from_secs(1);
/// and how many blocks of them. It bounds what they add to the next commit that is awaited.
const LINGER_BLOCKS_MAX: u64 = 32;
/// How many commits may be in flight.
const COMMITS_MAX: usize = 4;
            runs.chain([failed]).for_each(|run| run.retain(|write| write.unit.drive != drive));
        }
    }

    /// Returns the root's new revision.
    pub fn set_checkpoint(&mut self, checkpoint: Checkpoint, has_lost_writes: bool) -> u64 {
        self.root.update(|root| {
            root.previous = std::mem::replace(&mut root.checkpoint, checkpoint);
            root.detours.retain(|(from, _)| *from > checkpoint.start);
            root.has_lost_writes = has_lost_writes;
        })
    }

    // Looking at it.

    pub fn end(&self) -> Address {
        self.end
    }

    /// Nothing before this address is waiting to be written.
    pub fn written_end(&self) -> Address {
        self.frames.front().map_or(self.end, |frame| frame.address)
    }

    pub fn last(&self) -> Position {
        self.last
    }

    pub fn flushed(&self) -> Position {
        self.flushed
    }

    pub fn settled(&self) -> Position {
        self.settled
    }

    pub fn is_rescuing(&self) -> bool {
        self.settled < self.rescued
    }

    pub fn backlog_blocks(&self) -> u64 {
        self.backlog_blocks
    }

    /// The slabs that it must yet take for the frames so far.
    pub fn unplaced_segments(&self) -> u64 {
        let head = self.geometry.segment(self.end);
        (head + 1).saturating_sub(self.segments.numbers().next_back().unwrap_or(head))
    }

    pub fn unwritten_block(&self, address: Address) -> Option<Bytes> {
        let after = self.frames.partition_point(|frame| frame.address < address);
        self.frames[after.checked_sub(1)?].block(address)
    }

    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    pub fn cache_mut(&mut self) -> &mut Cache {
        &mut self.cache
    }

    pub fn unwritten_unit(&self, unit: Unit) -> Option<&Bytes> {
        self.direct.get(&unit)
    }

    pub fn segments(&self) -> &Segments {
        &self.segments
    }

    pub fn segments_mut(&mut self) -> &mut Segments {
        &mut self.segments
    }

    pub fn root(&self) -> &Root {
        self.root.get()
    }

    pub fn is_root_durable<D: Device>(&self, revision: u64, lease: &Lease<D>) -> bool {
        self.root.is_durable(revision, lease)
    }

    pub fn is_root_stale<D: Device>(&self, lease: &Lease<D>) -> bool {
        self.root.is_stale(lease)
    }

    /// The slab that it goes on in, after the present segment.
    pub fn next_slab(&self) -> Option<Slab> {
        self.segments.slab(self.geometry.addresses(self.geometry.segment(self.end)).end)
    }

    pub fn commits(&self) -> u64 {
        self.commits
    }

    pub fn detours(&self) -> u64 {
        self.detours
    }

    pub fn logged_blocks(&self) -> u64 {
        self.logged_blocks
    }

    /// What a flush has lately taken, or what the one that is due has taken so far if that is more.
    pub fn flush_time(&self, now: Time) -> Duration {
        let since = self.in_flight.front().map(|commit| commit.started).or(self.due_since);
        self.usual_flush(now).max(since.map(|since| now - since).unwrap_or_default())
    }

    pub fn timeout(&self) -> Option<Time> {
        self.wake_at
    }

    // Driving it.

    pub fn step<Q: Queue>(&mut self, now: Time, io: &mut Io<Q>, lease: &mut Lease<Q::Device>) {
        self.wake_at = None;
        if self.in_flight.is_empty() && self.is_due(now) {
            self.due_since.get_or_insert(now);
            self.begin_commit(now, io, lease);
        } else if self.may_overlap() {
            self.begin_commit(now, io, lease);
        }
        self.start_frame_writes(now, io, lease);
        self.root.step(now, io, lease).into_iter().for_each(|at| self.wake_by(at));
    }

    pub fn finish_root(&mut self, drive: DriveId, revision: u64, done: &Finished, now: Time) {
        self.root.finish(drive, revision, done, now);
    }

    pub fn finish_write(&mut self, commit: u64, number: usize, done: Finished, now: Time) {
        let at = (commit - self.in_flight[0].number) as usize;
        let (result, buffer) = (done.result, done.into_written());
        match (self.in_flight[at].writes[number].take().expect("it ends once"), result) {
            (Write::Frames { address, .. }, Ok(())) => {
                self.cache.add(address, buffer.expect("a write has a buffer").into())
            }
            (Write::Direct(_), Ok(())) => {}
            // After a failed flush nothing is known of what the drive holds, so all is written again.
            (Write::Frames { address, tries, .. }, Err(_)) => {
                // A drive that hangs keeps the buffer.
                let (first, count) = (self.frames_before(at), self.in_flight[at].frames);
                let buffer = buffer
                    .unwrap_or_else(|| self.encode(first..first + count).swap_remove(number).1);
                let waiting = Some((buffer, now + RETRY_PAUSE));
                self.in_flight[at].writes[number] =
                    Some(Write::Frames { address, tries: tries + 1, waiting });
            }
            (Write::Direct(writes), Err(_)) => self.in_flight[at].failed.extend(writes),
        }
    }

    /// Retires the oldest commit, if it has ended, and returns its direct writes that have failed. A
    /// rescue must follow, before the next is retired.
    pub fn retire(&mut self, now: Time) -> Option<Vec<DirectWrite>> {
        let mut commit = self.in_flight.pop_front_if(|commit| commit.has_ended())?;
        if std::mem::take(&mut commit.is_displaced) {
            commit.writes = self.frame_writes(0..commit.frames, now);
            self.in_flight.push_front(commit);
            return None;
        }
        let written = Position(self.frames[commit.frames - 1].address);
        for frame in self.frames.drain(..commit.frames) {
            frame.direct.iter().for_each(|write| drop(self.direct.remove(&write.unit)));
            self.backlog_blocks -= size(&frame);
        }
        self.settled = commit.attests;
        if commit.failed.is_empty() && written >= self.rescued {
            self.attested = written;
        }
        if !self.is_rescuing() {
            self.flushed = self.attested;
        }
        self.flush_time = ((3 * self.usual_flush(now) + (now - commit.started)) / 4, now);
        Some(commit.failed)
    }

    fn begin_frame(&mut self, is_aligned: bool) {
        self.frames.push_back(Frame::new(self.end, is_aligned));
        (self.is_open, self.last) = (true, Position(self.end));
        self.end += 1;
        self.backlog_blocks += 1;
    }

    fn is_due(&mut self, now: Time) -> bool {
        let must_attest = self.settled < self.awaited_settled;
        if self.frames.is_empty() {
            if !must_attest {
                return false;
            }
            self.begin_frame(true);
        }
        let until = *self.lingering.get_or_insert(now) + LINGER;
        let is_awaited = must_attest || self.awaited > self.flushed;
        let is_due = is_awaited || self.backlog_blocks >= LINGER_BLOCKS_MAX || now >= until;
        if !is_due {
            self.wake_by(until);
        }
        is_due
    }

    /// Only for what is awaited, and only while all goes well: detours are taken in order.
    fn may_overlap(&self) -> bool {
        let next = self.frames.get(self.frames_before(self.in_flight.len()));
        (1..COMMITS_MAX).contains(&self.in_flight.len())
            && next.is_some_and(|frame| {
                frame.address <= self.awaited.0 && self.segments.slab(frame.address).is_some()
            })
            && !self.in_flight.iter().any(Commit::is_troubled)
    }

    /// Those of the first so many commits in flight.
    fn frames_before(&self, commits: usize) -> usize {
        self.in_flight.range(..commits).map(|commit| commit.frames).sum()
    }

    fn frame_writes(&self, frames: Range<usize>, now: Time) -> Vec<Option<Write>> {
        let write = |(address, buffer)| {
            Some(Write::Frames { address, tries: 0, waiting: Some((buffer, now)) })
        };
        self.encode(frames).into_iter().map(write).collect()
    }

    fn begin_commit<Q: Queue>(&mut self, now: Time, io: &mut Io<Q>, lease: &mut Lease<Q::Device>) {
        let (number, first) = (self.commits, self.frames_before(self.in_flight.len()));
        let (mut frames, mut blocks) = (first..first, 0);
        while frames.end < self.frames.len()
            && blocks < self.commit_blocks_max
            && self.place(self.frames[frames.end].address, lease)
        {
            blocks += size(&self.frames[frames.end]);
            frames.end += 1;
        }
        if frames.is_empty() {
            return self.wake_by(now + SLAB_POLL);
        }
        self.is_open &= frames.end < self.frames.len();
        self.logged_blocks +=
            self.frames.range(frames.clone()).map(|it| 1 + it.payload_blocks).sum::<u64>();
        let mut writes = self.frame_writes(frames.clone(), now);
        let direct: Vec<_> =
            self.frames.range(frames.clone()).flat_map(|frame| &frame.direct).cloned().collect();
        let are_neighbours = |a: &DirectWrite, b: &DirectWrite| {
            a.unit.start().plus(UNIT_BLOCKS) == b.unit.start()
                && self.geometry.split(b.unit.number).1 > 0
        };
        for run in direct.chunk_by(are_neighbours) {
            let buffer = DirectWrite::join(run);
            io.write(Purpose::Commit(number, writes.len()), run[0].unit.start(), buffer, true);
            writes.push(Some(Write::Direct(run.to_vec())));
        }
        let started = self.due_since.take().unwrap_or(now);
        self.in_flight.push_back(Commit {
            number,
            frames: frames.len(),
            attests: self.attested,
            started,
            writes,
            failed: Vec::new(),
            is_displaced: false,
        });
        self.lingering = None;
        self.commits += 1;
    }

    /// Gets the slabs that a frame at `address` needs: its own, and the next, which it names.
    fn place<D: Device>(&mut self, address: Address, lease: &mut Lease<D>) -> bool {
        let next = self.geometry.addresses(self.geometry.segment(address)).end;
        if self.segments.slab(address).is_none() && !self.take_detour(address, lease) {
            return false;
        }
        self.segments.slab(next).is_some()
            || lease.take_slab().map(|slab| self.segments.insert(next, slab)).is_some()
    }

    fn take_detour<D: Device>(&mut self, from: Address, lease: &mut Lease<D>) -> bool {
        let slab = self.root.get().has_room_for_detour().then(|| lease.take_slab());
        let Some(slab) = slab.flatten() else { return false };
        self.segments.insert(from, slab);
        self.needed_revision = self.root.update(|root| {
            root.detours.retain(|(earlier, _)| *earlier != from);
            root.detours.push((from, slab));
        });
        true
    }

    /// One buffer for each segment that these frames touch, which is nearly always one.
    fn encode(&self, frames: Range<usize>) -> Vec<(Address, Aligned)> {
        let (salt, run) = (self.root.get().salt, self.root.get().head.run);
        let (stamp, geometry) = (Stamp { salt, run, attested: self.attested }, self.geometry);
        let mut runs = Vec::<(Address, Buffer)>::new();
        for frame in self.frames.range(frames.clone()) {
            let segment = geometry.addresses(geometry.segment(frame.address));
            if runs.last().is_none_or(|(start, _)| *start < segment.start) {
                let here =
                    self.frames.range(frames.clone()).filter(|it| segment.contains(&it.address));
                let end = here.map(Frame::end).max().unwrap_or(frame.end());
                runs.push((
                    frame.address,
                    Buffer::with_capacity(bytes(end - frame.address) as usize),
                ));
            }
            let (start, buffer) = runs.last_mut().expect("there is one");
            frame.write_to(buffer, stamp, self.segments.slab(segment.end).expect("it is placed"));
            if frame.end() > segment.end {
                let overflow = buffer.split_off(bytes(segment.end - *start) as usize);
                runs.push((segment.end, overflow));
            }
        }
        runs.into_iter().map(|(address, buffer)| (address, buffer.into())).collect()
    }

    fn start_frame_writes<Q: Queue>(
        &mut self,
        now: Time,
        io: &mut Io<Q>,
        lease: &mut Lease<Q::Device>,
    ) {
        let mut in_flight = std::mem::take(&mut self.in_flight);
        let detours = self.detours;
        for (order, commit) in in_flight.iter_mut().enumerate() {
            commit.is_displaced |= self.detours > detours;
            for (number, write) in commit.writes.iter_mut().enumerate() {
                let Some(Write::Frames { address, tries, waiting }) = write else { continue };
                let Some((_, at)) = *waiting else { continue };
                let slab = |log: &Self| log.segments.slab(*address).expect("it is placed");
                let is_hopeless = *tries >= TRIES_IN_PLACE || lease.device_of(slab(self)).is_none();
                if is_hopeless && order > 0 {
                    continue;
                }
                if now >= at && is_hopeless && self.take_detour(*address, lease) {
                    (*tries, self.detours) = (0, self.detours + 1);
                }
                if now < at || lease.device_of(slab(self)).is_none() {
                    self.wake_by(at.max(now + SLAB_POLL));
                } else if self.root.is_durable(self.needed_revision, lease) {
                    let (buffer, _) = waiting.take().expect("it is waiting");
                    let location = self.segments.locate(*address).expect("it is placed");
                    io.write(Purpose::Commit(commit.number, number), location, buffer, true);
                }
            }
        }
        self.in_flight = in_flight;
    }

    fn usual_flush(&self, now: Time) -> Duration {
        let (average, measured) = self.flush_time;
        if now - measured < HEALTH_MEMORY { average } else { Duration::ZERO }
    }

    fn wake_by(&mut self, time: Time) {
        self.wake_at = Some(self.wake_at.map_or(time, |at| at.min(time)));
    }
}

/// In blocks, with its direct writes.
fn size(frame: &Frame) -> u64 {
    1 + frame.payload_blocks + frame.direct.len() as u64 * UNIT_BLOCKS
}
