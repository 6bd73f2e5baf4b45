//! The log's head: frames gather in memory, and go to the drives by group commit.
//!
//! A commit is a durable write of its frames, and one such write is in flight at a time. [Direct
//! writes](super::direct) go beside those, as soon as they come. Commits end in order, each once its
//! frames and their direct writes are on the drives.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use baton_proto::limits::EXTENT_BYTES;
use baton_proto::{Position, Time, Version};
use bytes::Bytes;
use smallvec::SmallVec;

use super::RETRY_PAUSE;
use super::arena::Arena;
use super::cache::Cache;
use super::direct::Directs;
use super::frame::{DirectWrite, Frame, Prefix, RECORD_BYTES_MAX, Stamp};
use super::latency::Latency;
use super::root::{Checkpoint, Root, RootWriter};
use super::segments::Segments;
use crate::bits::Bits;
use crate::drive::{Aligned, Device, Queue};
use crate::io::{Finished, Io, Purpose};
use crate::layout::{
    Address, DriveId, DriveNumber, Geometry, Slab, UNIT_BLOCKS, Unit, blocks, bytes,
};
use crate::space::{Claim, Lease};
use crate::sums::{Sum, SumKey};

/// How long records that no one waits for may stay in memory,
const LINGER: Duration = Duration::from_secs(1);
/// and how many blocks of them. It bounds what they add to the next commit that is awaited.
const LINGER_BLOCKS_MAX: u64 = 32;
/// A write that fails this often in one place takes a detour.
const TRIES_IN_PLACE: u32 = 3;
/// Or this often, if the pool has no slab to spare.
const TRIES_WHEN_SHORT: u32 = 50;
/// The longest [`Prefix`].
const PREFIX_BYTES_MAX: usize = 2 * 10;
/// How soon to ask the pool again for a slab.
const SLAB_POLL: Duration = Duration::from_millis(1);
/// A commit to drives that are late, and have bandwidth to spare, may be this many times as large.
const LATE_COMMIT_FACTOR: u64 = 4;
/// A flush longer ago than this says nothing about the drive now.
const HEALTH_MEMORY: Duration = Duration::from_secs(10);

/// What goes to the drives with a record.
#[derive(Default)]
pub struct Data<'a> {
    pub payloads: SmallVec<[Bytes; 2]>,
    /// The sums of the payloads' blocks, if they are at hand.
    pub sums: [&'a [Sum]; 2],
    pub direct: Vec<DirectWrite>,
}

pub struct Log {
    /// The version of its frames and sums. An older build would take a later one's frames for torn. So
    /// it rises only once a record of that version is settled, which makes such a build refuse the log.
    format: Version,
    next_format: Option<(Version, Position)>,
    geometry: Geometry,
    commit_blocks_max: u64,
    root: RootWriter,
    segments: Segments,
    /// Addresses ahead whose blocks an older segment still needs, and the slabs that those lie in.
    pinned: BTreeSet<Address>,
    shared: Vec<Slab>,

    /// The frames that are not yet written. Only the last can be open to more.
    frames: VecDeque<Frame>,
    is_open: bool,
    direct: Directs,
    /// None of those starts before this.
    direct_at: Time,
    backlog_blocks: u64,
    end: Address,
    last: Position,
    /// The latest frame that has a payload or a direct write. No emergency checkpoint can skip it.
    last_with_data: Position,
    /// It is waiting for a slab, for frames that an emergency checkpoint could skip.
    is_starved: bool,
    /// The frames of the emergency checkpoint that is under way: the first, and the last.
    emergency: Option<(Address, Position)>,
    /// The slabs that detours have left with nothing in them, each with the revision of the root
    /// that no longer names it. They are kept while the commit lasts, so that it tries others.
    abandoned: VecDeque<(u64, Slab)>,
    /// The drives that detours have left since the last checkpoint. A drive may take roots and marks
    /// and nothing else, and so pass for sound.
    shunned: Bits,

    flushed: Position,
    settled: Position,
    /// What the next commit attests: all up to here is written, or has been logged again.
    attested: Position,
    /// The data of every direct write that has failed is logged again by here.
    rescued: Position,
    awaited: Position,
    awaited_settled: Position,

    /// Those that have begun and not ended. They hold the first frames, in order.
    under_way: VecDeque<Commit>,
    /// The writes of the latest one's frames, until all have ended. One that has is `None`.
    writes: SmallVec<[Option<Write>; 1]>,
    /// No frame is written until the root has this revision, which names this run and the latest detour.
    needed_revision: u64,
    /// When the oldest record that no commit has taken was first seen, and first due.
    lingering: Option<Time>,
    due_since: Option<Time>,
    wake_at: Option<Time>,
    /// A moving average, and when it last moved.
    flush_time: (Duration, Time),
    latency: Latency,
    arena: Arena,
    cache: Cache,
    commits: u64,
    logged_blocks: u64,
    detours: u64,
}

struct Commit {
    frames: usize,
    attests: Position,
    started: Time,
    /// When its writes began, and the bytes that the node had moved by then.
    began: (Time, u64),
}

struct Write {
    address: Address,
    tries: u32,
    /// While it waits to be started: its buffer, and its time.
    waiting: Option<(Aligned, Time)>,
}

/// The blocks that some frames write to each drive, if they have one yet. They take as long as the busiest.
#[derive(Default)]
struct Load {
    blocks: SmallVec<[(Option<DriveNumber>, u64); 4]>,
    busiest: u64,
}

impl Load {
    fn add(&mut self, drive: Option<DriveNumber>, blocks: u64) {
        let at = self.blocks.iter().position(|it| it.0 == drive).unwrap_or_else(|| {
            self.blocks.push((drive, 0));
            self.blocks.len() - 1
        });
        self.blocks[at].1 += blocks;
        self.busiest = self.busiest.max(self.blocks[at].1);
    }
}

impl Log {
    /// Goes on from `end`.
    pub fn new<D: Device>(
        root: RootWriter,
        segments: Segments,
        end: Address,
        commit_bytes_max: u64,
        lease: &Lease<D>,
    ) -> Self {
        let (last, needed_revision) = (root.get().inherited, root.get().head.revision);
        Self {
            format: lease.version(),
            next_format: None,
            geometry: lease.geometry(),
            commit_blocks_max: blocks(commit_bytes_max),
            root,
            segments,
            pinned: BTreeSet::new(),
            shared: Vec::new(),
            frames: VecDeque::new(),
            is_open: false,
            direct: Directs::default(),
            direct_at: Time(0),
            backlog_blocks: 0,
            end,
            last,
            last_with_data: Position(0),
            is_starved: false,
            emergency: None,
            abandoned: VecDeque::new(),
            shunned: Bits::NONE,
            flushed: last,
            settled: last,
            attested: last,
            rescued: last,
            awaited: last,
            awaited_settled: last,
            under_way: VecDeque::new(),
            writes: SmallVec::new(),
            needed_revision,
            lingering: None,
            due_since: None,
            wake_at: None,
            flush_time: Default::default(),
            latency: Latency::default(),
            arena: Arena::default(),
            cache: Cache::default(),
            commits: 0,
            logged_blocks: 0,
            detours: 0,
        }
    }

    // Adding to it.

    /// Returns the address of the record's payload.
    pub fn push(&mut self, record: &[u8], Data { payloads, sums, direct }: Data) -> Address {
        let payload_blocks = blocks(payloads.iter().map(|payload| payload.len() as u64).sum());
        let mut prefix = [0; PREFIX_BYTES_MAX];
        let prefix =
            postcard::to_slice(&Prefix { bytes: record.len(), payload_blocks }, &mut prefix)
                .expect("it is two numbers");
        let needs = match payloads.is_empty() && direct.is_empty() {
            true => prefix.len(),
            false => prefix.len() + record.len(),
        };
        // So every segment has a header, to name the next.
        let blocks_max = self.geometry.slab_blocks.min(blocks(EXTENT_BYTES as u64));
        let fits = |frame: &Frame| {
            frame.room(direct.len()) >= needs && frame.payload_blocks + payload_blocks < blocks_max
        };
        let is_clear = self.pinned_within(payload_blocks).is_none();
        if !(self.is_open && is_clear && self.frames.back().is_some_and(fits)) {
            self.skip_pinned(1 + payload_blocks);
            self.begin_frame(true);
        }
        let frame = self.frames.back_mut().expect("one is open");
        assert!(fits(frame), "a record with data fits in a frame");
        let address = frame.end();
        if payload_blocks > 0 || !direct.is_empty() {
            self.last_with_data = self.last;
        }
        payloads.into_iter().for_each(|payload| frame.attach(payload));
        if self.format >= Version::FAST_SUMS {
            sums.into_iter().for_each(|sums| frame.sums.extend_from_slice(sums));
        }
        self.backlog_blocks += payload_blocks + direct.len() as u64 * UNIT_BLOCKS;
        frame.direct.extend(direct.iter().map(|write| (write.unit, write.sum)));
        self.direct.add(self.last, direct);
        frame.records.extend_from_slice(prefix);
        self.end = frame.end();

        let mut rest = record;
        loop {
            let frame = self.frames.back_mut().expect("one is open");
            let taken = rest.split_off(..rest.len().min(frame.room(0))).expect("it is no longer");
            frame.records.extend_from_slice(taken);
            if rest.is_empty() {
                let later = Some(Version(record[0])).filter(|it| *it > self.format);
                self.next_format = self.next_format.or(later.map(|it| (it, self.last)));
                return address;
            }
            self.begin_frame(false);
        }
    }

    /// The next record begins a frame, at the address returned.
    pub fn close_frame(&mut self) -> Address {
        self.is_open = false;
        self.end
    }

    /// The next record begins a segment.
    pub fn close_segment(&mut self) {
        self.begin_frame(true);
        self.frames.back_mut().expect("one is open").ends_segment = true;
        (self.is_open, self.end) = (false, self.end.next_multiple_of(self.geometry.slab_blocks));
        self.sync();
    }

    /// Whether the segment after the present one may yet be given a slab by [`Self::reuse`].
    pub fn may_reuse(&self) -> bool {
        self.emergency.is_none()
            && self.shunned.is_empty()
            && self.segments.slab(self.end).is_some()
            && self.next_slab().is_none()
    }

    /// The next segment shares this slab with older ones, which keep the blocks at these offsets.
    pub fn reuse(&mut self, slab: Slab, offsets: &[u64]) {
        let start = self.geometry.addresses(self.geometry.segment(self.end)).end;
        self.segments.insert(start, slab);
        self.pin(slab, offsets.iter().map(|offset| start + offset));
    }

    /// Nothing is written at these addresses, and no detour frees their slab.
    pub fn pin(&mut self, slab: Slab, addresses: impl Iterator<Item = Address>) {
        self.pinned.extend(addresses);
        self.pinned.retain(|address| *address > self.end);
        self.unshare(slab);
        self.shared.push(slab);
    }

    /// No older segment needs the slab any more.
    pub fn unshare(&mut self, slab: Slab) {
        self.shared.retain(|it| *it != slab);
    }

    /// The slabs that an emergency checkpoint with these records takes.
    pub fn emergency_slabs(&self, records: &[Vec<u8>]) -> u64 {
        let bytes: usize = records.iter().map(|record| PREFIX_BYTES_MAX + record.len()).sum();
        let blocks = bytes.div_ceil(RECORD_BYTES_MAX - PREFIX_BYTES_MAX) as u64;
        blocks.div_ceil(self.geometry.slab_blocks) + 1
    }

    /// Drops the frames that wait, and goes on with a checkpoint that takes their place, in a segment
    /// that only a root can lead to. Nothing counts as flushed until the log has [landed](Self::land).
    /// Returns the checkpoint's start.
    pub fn emergency(&mut self, records: &[Vec<u8>]) -> Address {
        assert!(self.is_starved(), "only frames without data can be skipped");
        // Replay looks a segment beyond the end, and must find none of this there.
        let start = self.geometry.addresses(self.geometry.segment(self.end) + 2).start;
        self.frames.clear();
        (self.is_open, self.is_starved, self.backlog_blocks, self.end) = (false, false, 0, start);
        records.iter().for_each(|record| _ = self.push(record, Data::default()));
        self.close_frame();
        self.emergency = Some((start, self.sync()));
        start
    }

    /// The root that names the emergency checkpoint is durable, and attests all of it.
    pub fn land(&mut self) {
        if let Some((_, last)) = self.emergency.take() {
            (self.attested, self.flushed, self.settled) = (last, last, last);
        }
    }

    /// Asks for all so far to be flushed.
    pub fn sync(&mut self) -> Position {
        self.awaited = self.last;
        self.last
    }

    /// Asks for this to be settled.
    pub fn settle(&mut self, position: Position) {
        self.awaited_settled = self.awaited_settled.max(position);
        self.awaited = self.awaited.max(position);
    }

    /// The data of the direct writes that have failed, or were dropped, has now been logged again.
    /// Replay would end at those writes unless it was told to trust them. So nothing more counts as
    /// flushed until a commit attests all of this.
    pub fn note_rescue(&mut self) {
        self.rescued = self.last;
        self.settle(self.last);
    }

    /// Drops the direct writes to a drive that has left the pool. A rescue must follow.
    pub fn drop_direct_writes(&mut self, drive: DriveNumber) {
        self.direct.forget_drive(drive);
        for frame in &mut self.frames {
            let dropped = frame.direct.extract_if(.., |(unit, _)| unit.drive == drive).count();
            self.backlog_blocks -= dropped as u64 * UNIT_BLOCKS;
        }
    }

    /// Returns the root's new revision.
    pub fn set_checkpoint(&mut self, checkpoint: Checkpoint, has_lost_writes: bool) -> u64 {
        if self.root.get().detours.iter().all(|(from, _)| *from <= checkpoint.start) {
            self.shunned = Bits::NONE;
        }
        self.root.update(|root| {
            root.previous = std::mem::replace(&mut root.checkpoint, checkpoint);
            root.detours.retain(|(from, _)| *from > checkpoint.start);
            root.has_lost_writes = has_lost_writes;
        })
    }

    // Looking at it.

    pub fn format(&self) -> Version {
        self.format
    }

    pub fn sum_key(&self) -> SumKey {
        SumKey::new(self.root().salt, self.format)
    }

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

    /// Whether someone waits for a commit.
    pub fn is_awaited(&self) -> bool {
        self.awaited > self.flushed
    }

    pub fn is_rescuing(&self) -> bool {
        self.settled < self.rescued
    }

    pub fn backlog_blocks(&self) -> u64 {
        self.backlog_blocks
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved && self.written_end() > self.last_with_data.0
    }

    /// Whether this frame would be found by a restart whose root led to it.
    pub fn is_in_place(&self, last: Position) -> bool {
        self.flushed >= last || (self.emergency.is_some() && self.written_end() > last.0)
    }

    /// The slabs that it must yet take for the frames so far, apart from those of an emergency
    /// checkpoint.
    pub fn unplaced_segments(&self) -> u64 {
        let placed = self.segments.numbers().next_back();
        let skipped_to = self.emergency.map(|(_, last)| self.geometry.segment(last.0) + 1);
        let placed = placed.max(skipped_to).unwrap_or(0);
        let placed = placed.max(self.geometry.segment(self.written_end()) - 1);
        (self.geometry.segment(self.end) + 1).saturating_sub(placed)
    }

    /// Those of them that it takes to write all of the data, and to log the direct writes if they fail.
    pub fn promised_slabs(&self) -> u64 {
        let Position(last) = self.last_with_data;
        let later = self.geometry.segment(self.end) - self.geometry.segment(last);
        let rescue = self.direct.count() * (UNIT_BLOCKS + 1) / self.geometry.slab_blocks;
        if last < self.written_end() {
            0
        } else {
            self.unplaced_segments().saturating_sub(later) + rescue
        }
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
        self.direct.data(unit)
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
        let since = self.under_way.front().map(|commit| commit.started).or(self.due_since);
        self.usual_flush(now).max(since.map(|since| now - since).unwrap_or_default())
    }

    /// What even the smallest commit takes, if that is long and a larger one takes little more. Otherwise zero.
    pub fn latency(&self, now: Time) -> Duration {
        self.latency.get(now)
    }

    pub fn timeout(&self) -> Option<Time> {
        self.wake_at
    }

    // Driving it.

    pub fn step<Q: Queue>(&mut self, now: Time, io: &mut Io<Q>, lease: &mut Lease<Q::Device>) {
        (self.wake_at, self.is_starved) = (None, false);
        if self.writes.is_empty() && self.is_due(now) {
            self.due_since.get_or_insert(now);
            self.begin_commit(now, io, lease);
        }
        self.start_frame_writes(now, io, lease);
        if self.direct.are_waiting() && now < self.direct_at {
            self.wake_by(self.direct_at);
        } else if self.direct.are_waiting() {
            let window = self.window(now).max(self.committed_frames());
            self.direct.start(Position(self.frames[window - 1].address), self.geometry, io);
        }
    }

    /// Whether frames wait for a root, which only [`Self::keep_up`] writes.
    pub fn awaits_root(&self) -> bool {
        !self.root().detours.is_empty()
    }

    /// The rest of its work, which no commit needs at once. Returns when to be called again.
    pub fn keep_up<Q: Queue>(
        &mut self,
        now: Time,
        io: &mut Io<Q>,
        lease: &mut Lease<Q::Device>,
    ) -> Option<Time> {
        self.free_abandoned(io, lease);
        self.root.step(now, io, lease)
    }

    pub fn finish_root(
        &mut self,
        drive: DriveId,
        at: usize,
        revision: u64,
        done: &Finished,
        now: Time,
    ) {
        self.root.finish(drive, at, revision, done, now);
    }

    /// [`Self::end_commits`] must follow.
    pub fn finish_write(&mut self, done: Finished, now: Time) {
        match done.purpose {
            Purpose::Commit(number) => self.finish_frame_write(number, done, now),
            Purpose::Direct(number) => self.direct.finish(number, done.result.is_ok()),
            other => unreachable!("{other:?} is no part of a commit"),
        }
    }

    /// Ends those whose writes have ended. Returns their direct writes that have failed, and a rescue must
    /// follow. Unless it `may_rescue`, those are tried again instead.
    pub fn end_commits(
        &mut self,
        now: Time,
        node_bytes: u64,
        may_rescue: bool,
    ) -> Vec<DirectWrite> {
        let mut failed = Vec::new();
        while self.under_way.len() > usize::from(!self.writes.is_empty()) {
            let written = Position(self.frames[self.under_way[0].frames - 1].address);
            if !self.direct.have_ended(written) {
                break;
            }
            if !may_rescue && self.direct.retry(written) {
                self.direct_at = now + RETRY_PAUSE;
                break;
            }
            let commit = self.under_way.pop_front().expect("it was just seen");
            failed.extend(self.direct.take_failed(written));
            self.end_commit(&commit, written, failed.is_empty());
            self.flush_time = ((3 * self.usual_flush(now) + (now - commit.started)) / 4, now);
            let (began_at, bytes_before) = commit.began;
            self.latency.note_commit(now, now - began_at, node_bytes.saturating_sub(bytes_before));
        }
        failed
    }

    fn finish_frame_write(&mut self, number: usize, done: Finished, now: Time) {
        let Write { address, tries, .. } = self.writes[number].take().expect("it ends once");
        let (result, buffer) = (done.result, done.into_written());
        if result.is_ok() {
            self.cache.add(address, buffer.expect("a write has a buffer").into());
        } else {
            // After a failed flush nothing is known of what the drive holds, so all is written again.
            // A drive that hangs keeps the buffer.
            let buffer = buffer.unwrap_or_else(|| self.encode().swap_remove(number).1);
            let waiting = Some((buffer, now + RETRY_PAUSE));
            self.writes[number] = Some(Write { address, tries: tries + 1, waiting });
        }
        if self.writes.iter().all(Option::is_none) {
            self.writes.clear();
        }
    }

    /// `is_whole` says that no direct write up to `written` awaits its rescue.
    fn end_commit(&mut self, commit: &Commit, written: Position, is_whole: bool) {
        for frame in self.frames.drain(..commit.frames) {
            frame.direct.iter().for_each(|(unit, _)| self.direct.forget(*unit));
            self.backlog_blocks -= size(&frame);
        }
        if self.emergency.is_none() {
            self.settled = commit.attests;
            let risen = self.next_format.take_if(|(_, since)| *since <= self.settled);
            self.format = risen.map_or(self.format, |(format, _)| format);
            if is_whole && written >= self.rescued {
                self.attested = written;
            }
            if !self.is_rescuing() {
                self.flushed = self.attested;
            }
        }
    }

    /// How many of the frames belong to commits.
    fn committed_frames(&self) -> usize {
        self.under_way.iter().map(|commit| commit.frames).sum()
    }

    /// How many of the frames may be on their way to the drives at once.
    fn window(&self, now: Time) -> usize {
        let factor = if self.latency(now).is_zero() { 1 } else { LATE_COMMIT_FACTOR };
        let mut load = Load::default();
        let fills_it = |frame: &Frame| {
            let slab = self.segments.slab(frame.address);
            load.add(slab.map(|it| it.drive), 1 + frame.payload_blocks);
            frame.direct.iter().for_each(|(unit, _)| load.add(Some(unit.drive), UNIT_BLOCKS));
            load.busiest >= factor * self.commit_blocks_max
        };
        let but_last = self.frames.len() - 1;
        1 + self.frames.range(..but_last).position(fills_it).unwrap_or(but_last)
    }

    /// The first that is in the way of this many more blocks, or of the header after them.
    fn pinned_within(&self, blocks: u64) -> Option<Address> {
        self.pinned.range(self.end..=self.end + blocks).next().copied()
    }

    /// Adds empty frames that skip what is pinned, until there is room for this many blocks.
    fn skip_pinned(&mut self, blocks: u64) {
        while let Some(first) = self.pinned_within(blocks) {
            let after = (first..).find(|it| !self.pinned.contains(it)).expect("they are few");
            let mut frame = Frame::new(self.end, false);
            frame.skipped_blocks = after - frame.end();
            self.frames.push_back(frame);
            self.end = after;
            self.backlog_blocks += 1;
        }
    }

    fn begin_frame(&mut self, is_aligned: bool) {
        self.skip_pinned(1);
        self.frames.push_back(Frame::new(self.end, is_aligned));
        (self.is_open, self.last) = (true, Position(self.end));
        self.end += 1;
        self.backlog_blocks += 1;
    }

    fn is_due(&mut self, now: Time) -> bool {
        let must_attest = self.settled < self.awaited_settled;
        if self.frames.len() == self.committed_frames() {
            if !must_attest || !self.under_way.is_empty() {
                return false;
            }
            self.begin_frame(true);
        }
        let until = *self.lingering.get_or_insert(now) + LINGER;
        // Whatever no one waits for can wait until those have ended.
        if !self.under_way.is_empty() {
            return self.awaited.0 >= self.frames[self.committed_frames()].address;
        }
        let is_awaited = must_attest || self.is_awaited();
        let is_due = is_awaited || self.backlog_blocks >= LINGER_BLOCKS_MAX || now >= until;
        if !is_due {
            self.wake_by(until);
        }
        is_due
    }

    fn begin_commit<Q: Queue>(&mut self, now: Time, io: &mut Io<Q>, lease: &mut Lease<Q::Device>) {
        let (first, window) = (self.committed_frames(), self.window(now));
        if first >= window {
            return;
        }
        let mut end = first;
        while end < window
            && self.emergency.is_none_or(|(_, last)| self.frames[end].address <= last.0)
            && self.place(self.frames[end].address, lease)
        {
            end += 1;
        }
        if end == first {
            let outlook = lease.outlook();
            // Otherwise it only waits for a thin device to back one.
            self.is_starved =
                self.emergency.is_none() && outlook.free_slabs <= outlook.emergency_slabs;
            return self.wake_by(now + SLAB_POLL);
        }
        self.is_open &= end < self.frames.len();
        self.logged_blocks +=
            self.frames.range(first..end).map(|it| 1 + it.payload_blocks).sum::<u64>();
        let started = self.due_since.take().unwrap_or(now);
        let (attests, began) = (self.attested, (now, lease.node_bytes(io)));
        self.under_way.push_back(Commit { frames: end - first, attests, started, began });
        let write =
            |(address, buffer)| Some(Write { address, tries: 0, waiting: Some((buffer, now)) });
        self.writes = self.encode().into_iter().map(write).collect();
        self.lingering = None;
        self.commits += 1;
    }

    /// Gets the slabs that a frame at `address` needs: its own, and the next, which it names.
    fn place<D: Device>(&mut self, address: Address, lease: &mut Lease<D>) -> bool {
        let next = self.geometry.addresses(self.geometry.segment(address)).end;
        let claim = match self.emergency {
            Some(_) => Claim::Emergency,
            None if address <= self.last_with_data.0 => Claim::Data,
            None => Claim::Records,
        };
        let begins_emergency = self.emergency.is_some_and(|(start, _)| start == address);
        if self.segments.slab(address).is_none() && !begins_emergency {
            self.take_detour(address, claim, true, lease);
        }
        let mut has_slab = |from, may_take: bool| {
            self.segments.slab(from).is_some()
                || may_take
                    .then(|| lease.take_slab(claim, self.shunned))
                    .flatten()
                    .map(|slab| self.segments.insert(from, slab))
                    .is_some()
        };
        has_slab(address, begins_emergency) && has_slab(next, true)
    }

    fn take_detour<D: Device>(
        &mut self,
        from: Address,
        claim: Claim,
        is_forced: bool,
        lease: &mut Lease<D>,
    ) -> bool {
        if !self.root.get().has_room_for_detour(from, is_forced) {
            return false;
        }
        let left = self.segments.slab(from).filter(|slab| lease.device_of(*slab).is_some());
        if let Some(left) = left {
            self.shunned.set(left.drive.get(), true);
            // If they have all failed, they take turns.
            if lease
                .drives()
                .iter()
                .all(|it| it.is_draining || self.shunned.contains(it.number.get()))
            {
                self.shunned = Bits::from_iter([left.drive.get()]);
            }
        }
        let Some(slab) = lease.take_slab(claim, self.shunned) else { return false };
        let unused = self.segments.take_unused(from).filter(|it| !self.shared.contains(it));
        self.segments.insert(from, slab);
        self.needed_revision = self.root.update(|root| {
            root.detours.retain(|(earlier, _)| *earlier != from);
            root.detours.push((from, slab));
        });
        self.abandoned.extend(unused.map(|slab| (self.needed_revision, slab)));
        true
    }

    fn free_abandoned<Q: Queue>(&mut self, io: &Io<Q>, lease: &mut Lease<Q::Device>) {
        let has_spare = !self.writes.is_empty() && lease.spare_slabs().is_some_and(|it| it > 0);
        let kept = if has_spare { lease.outlook().log_share_slabs / 2 } else { 0 };
        let mut at = 0;
        while at + (kept as usize) < self.abandoned.len() {
            let (revision, slab) = self.abandoned[at];
            let is_busy = io.is_busy(self.geometry.start(slab), self.geometry.slab_blocks);
            if !is_busy && self.root.is_durable(revision, lease) {
                self.abandoned.remove(at);
                lease.free_slab(slab);
            } else {
                at += 1;
            }
        }
    }

    /// One buffer for each stretch of a slab that the latest commit's frames fill, which is nearly always one.
    fn encode(&mut self) -> SmallVec<[(Address, Aligned); 1]> {
        let (count, commit) =
            (self.committed_frames(), self.under_way.back().expect("it has begun"));
        let (mut first, attested) = (count - commit.frames, commit.attests);
        let (salt, run) = (self.root.get().salt, self.root.get().head.run);
        let (stamp, key) = (Stamp { salt, run, attested }, self.sum_key());
        let Self { frames, segments, arena, geometry, .. } = self;
        let segment_end = |address| geometry.addresses(geometry.segment(address)).end;
        let mut runs = SmallVec::new();
        while first < count {
            let is_apart = |at: &usize| frames[*at].address != frames[at - 1].end();
            let next = (first + 1..count).find(is_apart).unwrap_or(count);
            let (mut address, end) = (frames[first].address, frames[next - 1].end());
            let mut encoded = arena.write(bytes(end - address) as usize, |buffer| {
                for frame in frames.range(first..next) {
                    let slab = segments.slab(segment_end(frame.address)).expect("it is placed");
                    frame.write_to(buffer, key, stamp, slab);
                }
            });
            while address < end {
                let until = segment_end(address).min(end);
                let part = Aligned::new(encoded.split_to(bytes(until - address) as usize));
                runs.push((
                    std::mem::replace(&mut address, until),
                    part.expect("blocks are aligned"),
                ));
            }
            first = next;
        }
        runs
    }

    fn start_frame_writes<Q: Queue>(
        &mut self,
        now: Time,
        io: &mut Io<Q>,
        lease: &mut Lease<Q::Device>,
    ) {
        let (mut writes, mut previous) = (std::mem::take(&mut self.writes), None);
        for (number, write) in writes.iter_mut().enumerate() {
            let Some(Write { address, tries, waiting }) = write else { continue };
            // A detour moves the rest of a segment, so the writes to one segment take turns.
            let segment = self.geometry.segment(*address);
            let is_next = previous.replace(segment) != Some(segment);
            let Some(&(_, at)) = waiting.as_ref().filter(|_| is_next) else { continue };
            let slab = |log: &Self| log.segments.slab(*address).expect("it is placed");
            let is_gone = lease.device_of(slab(self)).is_none();
            let has_spare = lease.spare_slabs().is_some_and(|it| it > 0);
            let is_hopeless =
                is_gone || *tries >= if has_spare { TRIES_IN_PLACE } else { TRIES_WHEN_SHORT };
            if now >= at && is_hopeless && self.take_detour(*address, Claim::Detour, is_gone, lease)
            {
                (*tries, self.detours) = (0, self.detours + 1);
            }
            if now < at || lease.device_of(slab(self)).is_none() {
                self.wake_by(at.max(now + SLAB_POLL));
            } else if self.root.is_durable(self.needed_revision, lease) {
                let (buffer, _) = waiting.take().expect("it is waiting");
                let location = self.segments.locate(*address).expect("it is placed");
                io.write(Purpose::Commit(number), location, buffer, true);
            }
        }
        self.writes = writes;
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
