//! A shard's operations in flight: what each is for, which space they touch, and what they cost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use baton_core::store::DriveSample;
use baton_proto::Time;
use baton_proto::planted::Bug;
use slab::Slab;

use crate::DriveCounts;
use crate::drive::{Buffer, Completion, Device, Operation, Queue};
use crate::layout::{DriveNumber, Location, blocks, bytes};

/// The longest read or write in the background. A longer one would keep the drive from commits.
pub const OPERATION_BLOCKS_MAX: u64 = 64;

/// Who waits for an operation, with that module's own number for it.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Commit(usize),
    Root(u64),
    Provision,
    Job(usize),
    WriteBack(usize),
    Fold(usize),
    Probe,
}

pub struct Finished {
    pub purpose: Purpose,
    pub drive: DriveNumber,
    pub operation: Operation,
    pub result: Result<(), ErrorKind>,
}

struct Pending {
    purpose: Purpose,
    drive: DriveNumber,
    blocks: Range<u64>,
    is_read: bool,
    started: Option<Time>,
}

pub struct Io<Q: Queue> {
    queue: Q,
    devices: BTreeMap<DriveNumber, Q::Device>,
    pending: Slab<Pending>,
    /// Those that are timed from the next submission. Between turns, `now` may be long past.
    unsubmitted: Vec<usize>,
    /// Operations for drives that have left the pool. They fail at once.
    refused: VecDeque<Completion>,
    now: Time,
    totals: DriveCounts,
    /// How many reads have finished, and what they took together.
    reads: (u64, Duration),
    /// Since the pool was last told.
    untold: BTreeMap<DriveNumber, DriveCounts>,
    /// The drives whose data has changed since this was last taken.
    changed: BTreeSet<DriveNumber>,
}

impl<Q: Queue> Io<Q> {
    pub fn new(queue: Q) -> Self {
        let (devices, pending, unsubmitted, refused, now, totals, reads, untold, changed) =
            Default::default();
        Self { queue, devices, pending, unsubmitted, refused, now, totals, reads, untold, changed }
    }

    pub fn set_devices(&mut self, devices: impl Iterator<Item = (DriveNumber, Q::Device)>) {
        self.devices = devices.collect();
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    pub fn start(&mut self, purpose: Purpose, drive: DriveNumber, operation: Operation) {
        let Range { start, end } = operation.range();
        let (blocks, is_read) =
            (blocks(start)..blocks(end), matches!(operation, Operation::Read { .. }));
        let pending = Pending { purpose, drive, blocks, is_read, started: None };
        let tag = self.pending.insert(pending) as u64;
        self.unsubmitted.push(tag as usize);
        match self.devices.get(&drive) {
            Some(device) => self.queue.push(tag, device, operation),
            None => {
                let result = Err(ErrorKind::NotFound.into());
                self.refused.push_back(Completion { tag, operation, result });
            }
        }
    }

    pub fn read(&mut self, purpose: Purpose, at: Location, blocks: u64) {
        self.start(purpose, at.drive, Operation::read(at.block, blocks));
    }

    pub fn write(&mut self, purpose: Purpose, at: Location, buffer: Buffer, durable: bool) {
        self.start(
            purpose,
            at.drive,
            Operation::Write { offset: bytes(at.block), buffer, durable },
        );
    }

    pub fn submit(&mut self) {
        for tag in self.unsubmitted.drain(..) {
            self.pending
                .get_mut(tag)
                .into_iter()
                .for_each(|pending| pending.started = Some(self.now));
        }
        self.queue.submit();
    }

    pub fn poll(&mut self) -> Option<Finished> {
        let Completion { tag, operation, result } =
            self.refused.pop_front().or_else(|| self.queue.poll())?;
        let Pending { purpose, drive, is_read, started, .. } = self.pending.remove(tag as usize);
        let took = started.map(|started| self.now - started).unwrap_or_default();
        if is_read {
            self.reads = (self.reads.0 + 1, self.reads.1 + took);
        }
        if let Err(error) = &result {
            tracing::debug!(?purpose, drive, %error, "a drive failed an operation");
        }
        let result = result.map_err(|error| error.kind());
        let (read_bytes, written_bytes, is_flush) = match &operation {
            Operation::Read { buffer, .. } => (buffer.len() as u64, 0, false),
            Operation::Write { buffer, durable, .. } => (0, buffer.len() as u64, *durable),
            Operation::Flush => (0, 0, true),
            Operation::Allocate { .. } | Operation::Discard { .. } => {
                return Some(Finished { purpose, drive, operation, result });
            }
        };
        let counts = DriveCounts {
            operations: 1,
            flushes: is_flush.into(),
            read_bytes,
            written_bytes,
            errors: result.is_err_and(|kind| kind != ErrorKind::StorageFull).into(),
            latency_us: took.as_micros() as u64,
        };
        self.totals += counts;
        *self.untold.entry(drive).or_default() += counts;
        if is_flush && !matches!(purpose, Purpose::Probe | Purpose::Root(_)) {
            self.changed.insert(drive);
        }
        Some(Finished { purpose, drive, operation, result })
    }

    pub fn has_refusals(&self) -> bool {
        !self.refused.is_empty()
    }

    /// Whether an operation in flight touches any of these blocks.
    pub fn is_busy(&self, first: Location, blocks: u64) -> bool {
        self.pending.iter().any(|(_, pending)| {
            pending.drive == first.drive
                && pending.blocks.start < first.block + blocks
                && first.block < pending.blocks.end
        })
    }

    pub fn totals(&self) -> DriveCounts {
        self.totals
    }

    /// All but the time of a flush, which is the log's to say.
    pub fn sample(&self, now: Time) -> DriveSample {
        let unfinished = self.pending.iter().filter(|(_, pending)| pending.is_read);
        DriveSample {
            oldest_read: unfinished
                .filter_map(|(_, read)| Some(now - read.started?))
                .max()
                .unwrap_or_default(),
            reads: self.reads.0,
            read_time: self.reads.1,
            moved_bytes: self.totals.read_bytes + self.totals.written_bytes,
            ..DriveSample::default()
        }
    }

    pub fn take_counts(&mut self) -> BTreeMap<DriveNumber, DriveCounts> {
        std::mem::take(&mut self.untold)
    }

    pub fn take_changed(&mut self) -> BTreeSet<DriveNumber> {
        std::mem::take(&mut self.changed)
    }

    pub fn queue(&self) -> &Q {
        &self.queue
    }

    fn failed_flushes(&self, drive: DriveNumber) -> Option<u64> {
        self.devices.get(&drive).map(Device::failed_flushes)
    }
}

/// A set of plain writes that are made durable together, by one flush of each drive.
#[derive(Default)]
pub struct WriteBatch {
    /// Each drive written to, with its count of failed flushes before the first write.
    drives: BTreeMap<DriveNumber, Option<u64>>,
    in_flight: usize,
    is_flushed: bool,
}

impl WriteBatch {
    pub fn write<Q: Queue>(
        &mut self,
        io: &mut Io<Q>,
        purpose: Purpose,
        at: Location,
        buffer: Buffer,
    ) {
        assert!(!self.is_flushed, "a write would miss the batch's flush");
        self.drives.entry(at.drive).or_insert_with(|| io.failed_flushes(at.drive));
        self.in_flight += 1;
        io.write(purpose, at, buffer, false);
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn finish(&mut self, done: &Finished) {
        self.in_flight -= 1;
        if matches!(done.operation, Operation::Flush) && done.result.is_err() {
            self.drives.insert(done.drive, None);
        }
    }

    /// To be called after the last write, until it returns that the flushes have finished.
    pub fn flush<Q: Queue>(&mut self, io: &mut Io<Q>, purpose: Purpose) -> bool {
        if self.in_flight == 0
            && !std::mem::replace(&mut self.is_flushed, true)
            && !Bug::HomesNotFlushed.is_planted()
        {
            self.in_flight = self.drives.len();
            self.drives.keys().for_each(|&drive| io.start(purpose, drive, Operation::Flush));
        }
        self.in_flight == 0
    }

    /// Once it is flushed: whether its successful writes to this drive are durable.
    pub fn is_durable<Q: Queue>(&self, io: &Io<Q>, drive: DriveNumber) -> bool {
        let before = self.drives.get(&drive).copied().flatten();
        self.is_flushed && before.is_some() && before == io.failed_flushes(drive)
    }
}

/// How many of these locations, from the first on, one operation can cover. It may skip `holes`
/// blocks at a time, and stays within a slab.
pub fn run_length(
    mut locations: impl Iterator<Item = Location>,
    holes: u64,
    slab_blocks: u64,
) -> usize {
    let Some(first) = locations.next() else { return 0 };
    let end =
        (first.block + OPERATION_BLOCKS_MAX).min((first.block + 1).next_multiple_of(slab_blocks));
    let mut last = first.block;
    let follows = |next: &Location| {
        let reach = last + 1..end.min(last + 2 + holes);
        last = next.block;
        next.drive == first.drive && reach.contains(&next.block)
    };
    1 + locations.take_while(follows).count()
}
