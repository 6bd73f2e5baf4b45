//! One store, driven as a shard drives it: append, wait for the flush, apply.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use baton_core::store::{Store, StoreEvent, Vote};
use baton_proto::limits::{BLOCK_BYTES, IO_BLOCKS_MAX};
use baton_proto::{
    Blocks, DiskId, Entry, Epoch, Generation, Grant, HostId, NodeId, Outcome, RackId,
};
use baton_proto::{Payload, Position, Record, SessionId, ShardId, Stamp, State, Time};
use baton_proto::{VolumeId, Writer};
use baton_store::LogStore;
use baton_store::disk::FileDisk;
use hdrhistogram::Histogram;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::load::{EXTENT, Load};

const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
const SESSION: SessionId = SessionId(1);
const SPARSE_VOLUME: VolumeId = VolumeId(u64::MAX);
const IO_BLOCKS: u32 = IO_BLOCKS_MAX as u32;
const FILL_BACKLOG_BYTES: usize = 4 << 20;

/// In microseconds. Requests count from when they were handed to the store.
pub struct Timings {
    pub writes: Histogram<u64>,
    pub reads: Histogram<u64>,
    /// How long each call of `submit` held the loop.
    pub submits: Histogram<u64>,
}

pub struct Shard {
    pub store: LogStore<FileDisk>,
    pub timings: Timings,
    started: Instant,
    data: Payload,
    /// The writes appended to each volume.
    sequences: HashMap<VolumeId, u64>,
    unflushed: VecDeque<(Position, VolumeId, Time)>,
}

impl Default for Timings {
    fn default() -> Self {
        let [writes, reads, submits] = [3; 3].map(|digits| Histogram::new(digits).unwrap());
        Self { writes, reads, submits }
    }
}

fn entry(index: u64, record: Record) -> Entry {
    Entry { stamp: Stamp { epoch: Epoch(1), index }, record }
}

impl Shard {
    pub fn new(store: LogStore<FileDisk>) -> Self {
        let data = Payload::new(vec![0xba; IO_BLOCKS_MAX as usize * BLOCK_BYTES].into());
        let (timings, sequences, unflushed) = Default::default();
        Self { store, timings, started: Instant::now(), data, sequences, unflushed }
    }

    pub fn fill(&mut self, load: &Load, sparse_extents: u32) {
        let founder = |node| (ShardId { node: NodeId(node), index: 0 }, RackId(node), DiskId(node));
        let mut state = State::new(1 << 32, [1, 2, 3].map(founder));
        let open = Record::Open { grant: GRANT, previous: None, session: SESSION };
        for (index, record) in (1..).zip([Record::Offer(GRANT), Record::Claim(GRANT), open]) {
            state.apply(&entry(index, record));
        }
        let dense =
            load.working_sets().map(|(volume, blocks)| (volume, blocks, IO_BLOCKS, IO_BLOCKS));
        let sparse = (SPARSE_VOLUME, sparse_extents * EXTENT, EXTENT, 1);
        for (volume, blocks, stride, count) in dense.chain([sparse]) {
            self.store.install(volume, Vote::default(), state.clone(), &Default::default());
            for first in (0..blocks).step_by(stride as usize) {
                self.write(volume, Blocks { first, count });
                while self.store.usage().backlog_bytes > FILL_BACKLOG_BYTES {
                    self.turn(None);
                }
            }
        }
        while !self.unflushed.is_empty() {
            self.turn(None);
        }
    }

    pub fn run(&mut self, load: &mut Load, span: Duration) {
        let end = self.now() + span;
        let mut due_us = self.now().0 as f64;
        while self.now() < end {
            while due_us <= self.now().0 as f64 {
                due_us += load.gap_us();
                let request = load.request();
                if request.is_write {
                    self.write(request.volume, request.blocks);
                } else {
                    self.store.read(self.now().0, request.volume, request.blocks);
                }
            }
            self.turn(Some(Time(due_us as u64 + 1)));
        }
    }

    fn write(&mut self, volume: VolumeId, blocks: Blocks) {
        let sequence = self.sequences.entry(volume).or_default();
        let writer = Writer { grant: GRANT, session: SESSION, sequence: *sequence };
        *sequence += 1;
        let sums = self.data.sums[..blocks.count as usize].to_vec();
        let payload = Payload { data: self.data.data.slice(..blocks.bytes()), sums };
        let entry =
            entry(writer.sequence + 4, Record::Write { writer, blocks, payload, is_edge: false });
        let position = self.store.append(volume, entry);
        self.unflushed.push_back((position, volume, self.now()));
    }

    /// Submits, sleeps until there is something to do, and takes in what has finished.
    fn turn(&mut self, wake: Option<Time>) {
        let before = self.now();
        self.store.submit(before);
        self.timings.submits += self.now().0 - before.0;
        let wake = wake.into_iter().chain(self.store.poll_timeout()).min();
        let timeout = wake.and_then(|wake| Timespec::try_from(wake - self.now()).ok());
        // Neither an interruption nor an empty counter matters: the store is polled anyway.
        poll(&mut [PollFd::new(self.store.disk(), PollFlags::IN)], timeout.as_ref()).ok();
        rustix::io::read(self.store.disk(), &mut [0; 8]).ok();

        let now = self.now();
        while let Some(event) = self.store.poll_event(now) {
            let StoreEvent::Read { ticket: issued_us, result: Ok(_), .. } = event else {
                panic!("{event:?}")
            };
            self.timings.reads += now.0 - issued_us;
        }
        let flushed = self.store.flushed();
        while let Some((_, volume, issued)) = self.unflushed.pop_front_if(|w| w.0 <= flushed) {
            assert_eq!(self.store.apply(volume), Outcome::Applied);
            self.timings.writes += now.0 - issued.0;
        }
    }

    fn now(&self) -> Time {
        Time(1) + self.started.elapsed()
    }
}
