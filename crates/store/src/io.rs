//! The disk operations under way, and what each is for.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::disk::{Buffer, Completion, Disk, Operation, Tag};
use crate::jobs::FetchId;
use crate::layout::{Location, Pointer, Segment, bytes};

/// A read that fails even these puts its blocks in doubt.
const READ_RETRIES: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Commit,
    Cold,
    Superblock,
    Page(Pointer),
    /// The blocks of a fetch, from the first of these up to the second.
    Blocks(FetchId, usize, usize),
    Summary,
    /// This piece of the cleaner's victim.
    Piece(usize),
    Tail,
    Prime(Segment),
    Discard(Segment),
}

/// What the device has done since the store was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceStats {
    pub written_bytes: u64,
    pub read_bytes: u64,
    /// The part of `read_bytes` that was the data of VMs' own reads.
    pub client_read_bytes: u64,
    pub operations: u64,
    /// A durable write counts as one.
    pub flushes: u64,
}

impl DeviceStats {
    fn count(&mut self, operation: &Operation) {
        self.operations += 1;
        match operation {
            Operation::Read { buffer, .. } => self.read_bytes += buffer.len() as u64,
            Operation::Write { buffer, durable, .. } => {
                self.written_bytes += buffer.len() as u64;
                self.flushes += u64::from(*durable);
            }
            Operation::Flush => self.flushes += 1,
            Operation::Allocate { .. } | Operation::Discard { .. } => {}
        }
    }
}

pub struct Io<D> {
    pub disk: D,
    pub stats: DeviceStats,
    next_tag: Tag,
    under_way: FxHashMap<Tag, UnderWay>,
    /// Background reads that wait here, so that commits don't wait behind them in the device.
    held_back: VecDeque<(Tag, u64)>,
    background_reads: usize,
    pub background_reads_max: usize,
}

/// Whether anyone is waiting for a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Foreground,
    Background,
}

struct UnderWay {
    purpose: Purpose,
    /// Where a read starts, and how many more times it may be tried.
    read: Option<(Location, u8)>,
    urgency: Urgency,
}

impl<D: Disk> Io<D> {
    pub fn new(disk: D) -> Self {
        let (under_way, held_back) = Default::default();
        Self {
            disk,
            stats: DeviceStats::default(),
            next_tag: 0,
            under_way,
            held_back,
            background_reads: 0,
            background_reads_max: 1,
        }
    }

    pub fn start(&mut self, purpose: Purpose, operation: Operation) {
        let tag = self.register(UnderWay { purpose, read: None, urgency: Urgency::Foreground });
        self.disk.push(tag, operation);
    }

    pub fn read(&mut self, purpose: Purpose, urgency: Urgency, location: Location, blocks: u64) {
        let tag =
            self.register(UnderWay { purpose, read: Some((location, READ_RETRIES)), urgency });
        match urgency {
            Urgency::Foreground => self.push_read(tag, blocks),
            Urgency::Background => self.held_back.push_back((tag, blocks)),
        }
    }

    pub fn submit(&mut self) {
        while self.background_reads < self.background_reads_max
            && let Some((tag, blocks)) = self.held_back.pop_front()
        {
            self.background_reads += 1;
            self.push_read(tag, blocks);
        }
        self.disk.submit();
    }

    pub fn poll(&mut self) -> Option<(Purpose, Completion)> {
        loop {
            let done = self.disk.poll()?;
            self.stats.count(&done.operation);
            let UnderWay { purpose, read, urgency } =
                self.under_way.remove(&done.tag).expect("the disk finishes what it was given");
            match read {
                Some((location, retries @ 1..)) if done.result.is_err() => {
                    let read = Some((location, retries - 1));
                    let tag = self.register(UnderWay { purpose, read, urgency });
                    self.disk.push(tag, done.operation);
                }
                _ => {
                    self.background_reads -= usize::from(urgency == Urgency::Background);
                    return Some((purpose, done));
                }
            }
        }
    }

    pub fn is_reading(&self, locations: Range<Location>) -> bool {
        let mut reads = self.under_way.values().filter_map(|under_way| under_way.read);
        reads.any(|(location, _)| locations.contains(&location))
    }

    fn register(&mut self, under_way: UnderWay) -> Tag {
        self.next_tag += 1;
        self.under_way.insert(self.next_tag, under_way);
        self.next_tag
    }

    fn push_read(&mut self, tag: Tag, blocks: u64) {
        let (location, _) = self.under_way[&tag].read.expect("it is a read");
        let buffer = Buffer::zeroed(bytes(blocks) as usize);
        self.disk.push(tag, Operation::Read { offset: bytes(location), buffer });
    }
}
