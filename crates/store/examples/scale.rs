//! Measures the memory, the restart and the speed of a large store, with its real metadata.
//!
//! ```text
//! cargo run --release -p baton-store --example scale -- fill FOLDER --terabytes 1
//! cargo run --release -p baton-store --example scale -- restart FOLDER --terabytes 1
//! cargo run --release -p baton-store --example scale -- serve FOLDER --terabytes 1 [--cached]
//! cargo run --release -p baton-store --example scale -- walks FOLDER --terabytes 1
//! ```
//!
//! The volumes hold zeros, and the drive skips writes of zeros to homes. So the log, the checkpoints
//! and the pages are really written and read, and a terabyte takes about 8 GB of disk. `fill` writes
//! every block, and then overwrites at random until the log and the deltas are at their budgets. It
//! stops just before each shard's next checkpoint is complete, which is the worst time for a restart.
//! `--aged` and `--snapshots` give it the maps that take the most memory, and its peak is then that of the last
//! two days and what follows them. `serve` times uniform
//! 4 KiB requests on an emulated drive. Give every step the same options. `walks` fills a new store of one
//! shard on twelve drives, and then times the turns of all that goes through a whole volume or index.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use baton_core::store::prelude::*;
use baton_core::store::{StoreEvent, Vote};
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, IO_BLOCKS_MAX};
use baton_proto::{
    Blocks, DiskId, Entry, Epoch, Generation, Grant, HostId, NodeId, Outcome, Payload, RackId,
};
use baton_proto::{
    Record, ReplicaId, SessionId, ShardId, SnapshotId, Stamp, State, Take, Time, VolumeId, Writer,
};
use baton_store::drive::{Completion, Device, FileDevice, FileQueue, Lockstep, Operation};
use baton_store::drive::{Provisioning, Queue, Rating, Tag};
use baton_store::{Config, DriveSpec, DriveState, Pool, Replayed, Roster, ShardStore};
use clap::{Parser, ValueEnum};
use parking_lot::RwLock;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;
use roaring::RoaringBitmap;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
const VOLUMES_PER_SHARD: u64 = 8;
/// Those of a node of 100 TB with eight shards.
const LARGE_SHARD_TERABYTES: f64 = 12.5;
const UNIT_BLOCKS: u64 = 16;
/// A prime beyond any volume's units, so that steps of it reach each of them once.
const STRIDE: u64 = 2_654_435_761;
/// Homes lie below this offset, and logs above.
const HALF_BYTES: u64 = baton_store::drive::DEVICE_BYTES_MAX / 2;
const DRIVE: Rating = Rating { latency: Duration::from_micros(80), bytes_per_s: None, iops: None };
const TIMED: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Options {
    step: Step,
    folder: PathBuf,
    #[arg(long)]
    terabytes: f64,
    #[arg(long, default_value_t = 8)]
    shards: u16,
    /// Writes the units out of order, so that none lies beside its neighbour.
    #[arg(long)]
    aged: bool,
    /// Of each volume. One more has been taken before them, and deleted.
    #[arg(long, default_value_t = 0)]
    snapshots: u64,
    /// How much of each volume is overwritten after each snapshot,
    #[arg(long, default_value_t = 1)]
    percent: u64,
    /// by scattered writes of up to this many blocks.
    #[arg(long, default_value_t = 1)]
    blocks_max: u64,
    /// Gives the store memory for all of its pages, its deltas and its log.
    #[arg(long)]
    cached: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Step {
    Fill,
    Restart,
    Serve,
    Walks,
}

/// A folder that seems to have room without end, the units in it that have held pages, and whether it has died.
#[derive(Clone)]
struct Hollow(FileDevice, Arc<RwLock<RoaringBitmap>>, Arc<AtomicBool>);

impl Hollow {
    /// Whether a write would put zeros where there are zeros already.
    fn is_needless(&self, offset: u64, buffer: &[u8]) -> bool {
        if offset >= HALF_BYTES {
            return false;
        }
        let unit = |offset| (offset / BLOCK_BYTES as u64 / UNIT_BLOCKS) as u32;
        let units = unit(offset)..=unit(offset + buffer.len() as u64 - 1);
        if buffer.chunks(BLOCK_BYTES).all(|block| block == [0; BLOCK_BYTES]) {
            return self.1.read().range_cardinality(units) == 0;
        }
        self.1.write().insert_range(units);
        false
    }
}

impl Device for Hollow {
    fn run(&self, operation: &mut Operation) -> io::Result<()> {
        match operation {
            _ if self.2.load(Ordering::Relaxed) => Err(io::ErrorKind::Other.into()),
            Operation::Discard { offset: HALF_BYTES.., .. } => self.0.run(operation),
            Operation::Write { offset, buffer, .. } if self.is_needless(*offset, buffer) => Ok(()),
            Operation::Allocate { .. } | Operation::Discard { .. } | Operation::Flush => Ok(()),
            // Nothing here outlives a power cut, and the fill would wait long for its flushes.
            Operation::Write { durable, .. } => {
                *durable = false;
                self.0.run(operation)
            }
            Operation::Read { .. } => self.0.run(operation),
        }
    }

    fn provisioning(&self) -> Provisioning {
        Provisioning::Thin { free_bytes: HALF_BYTES }
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        self.0.allocated()
    }

    fn failed_flushes(&self) -> u64 {
        0
    }
}

/// With a node's real queue, writes of zeros to homes are done too, but all in one place.
struct HollowQueue(Option<FileQueue>, Lockstep<Hollow>);

impl Queue for HollowQueue {
    type Device = Hollow;

    fn push(&mut self, tag: Tag, device: &Hollow, mut operation: Operation) {
        let is_for_room =
            matches!(operation, Operation::Allocate { .. } | Operation::Discard { .. });
        let Some(real) = self.0.as_mut().filter(|_| !is_for_room) else {
            return self.1.push(tag, device, operation);
        };
        if let Operation::Write { offset, buffer, .. } = &mut operation
            && device.is_needless(*offset, buffer)
        {
            *offset = HALF_BYTES - buffer.len() as u64;
        }
        real.push(tag, &device.0, operation);
    }

    fn submit(&mut self) {
        self.0.iter_mut().for_each(FileQueue::submit);
    }

    fn poll(&mut self) -> Option<Completion> {
        self.1.poll().or_else(|| self.0.as_mut()?.poll())
    }
}

struct Load {
    store: ShardStore<HollowQueue>,
    volume_blocks: u64,
    aged: bool,
    snapshots: u64,
    /// How many writes follow each, and the most blocks of one.
    daily: (u64, u64),
    zeros: Payload,
    random: Pcg64,
    now: Time,
}

impl Load {
    fn serve(mut self) {
        // Enough to reach nearly every page.
        let mut count = 0;
        while count < 6 * VOLUMES_PER_SHARD * self.volume_blocks / EXTENT_BLOCKS {
            count += self.reads(64);
        }
        for depth in [1, 8, 64] {
            self.rate("reads", depth, Self::reads);
        }
        self.rate("warm-up", 64, Self::writes);
        for depth in [8, 64] {
            self.rate("writes", depth, Self::writes);
        }
    }

    fn rate(&mut self, name: &str, depth: usize, requests: fn(&mut Self, usize) -> u64) {
        let before = self.store.stats().device.operations;
        let count = requests(self, depth) as f64;
        let operations = (self.store.stats().device.operations - before) as f64 / count;
        let rate = count / TIMED.as_secs_f64();
        println!("{name} at depth {depth}: {rate:.0} a second, {operations:.2} operations each");
    }

    fn reads(&mut self, depth: usize) -> u64 {
        let (began, start, mut count, mut under_way) = (Instant::now(), self.now, 0, 0);
        while began.elapsed() < TIMED || under_way > 0 {
            while under_way < depth && began.elapsed() < TIMED {
                let volume = VolumeId(self.random.random_range(1..=VOLUMES_PER_SHARD));
                let first = self.random.random_range(0..self.volume_blocks) as u32;
                self.store.read(count, volume, Blocks { first, count: 1 });
                (count, under_way) = (count + 1, under_way + 1);
            }
            self.submit(start + began.elapsed());
            while let Some(event) = self.store.poll_event(self.now) {
                assert!(matches!(event, StoreEvent::Read { result: Ok(_), .. }), "{event:?}");
                under_way -= 1;
            }
        }
        count
    }

    fn writes(&mut self, depth: usize) -> u64 {
        let (began, start, mut count, mut under_way) =
            (Instant::now(), self.now, 0, VecDeque::new());
        while began.elapsed() < TIMED {
            while under_way.len() < depth && self.store.takes_writes() {
                self.overwrite_one();
                under_way.push_back(self.store.sync());
            }
            self.submit(start + began.elapsed());
            while self.store.poll_event(self.now).is_some() {}
            while under_way.pop_front_if(|it| *it <= self.store.flushed()).is_some() {
                count += 1;
            }
        }
        count
    }

    fn submit(&mut self, now: Time) {
        self.now = now;
        self.store.submit(now);
        thread::yield_now();
    }

    fn fill(&mut self) {
        for volume in (1..=VOLUMES_PER_SHARD).map(VolumeId) {
            let founder =
                |node| (ShardId { node: NodeId(node), index: 0 }, RackId(node), DiskId(node));
            let mut state = State::new(self.volume_blocks, [1, 2, 3].map(founder));
            state.ownership.offer(GRANT);
            state.ownership.claim(GRANT);
            state.ownership.open(GRANT, None, SessionId(1));
            self.store.install(volume, Vote::default(), state, &Default::default());
            let (count, stride) =
                if self.aged { (UNIT_BLOCKS, STRIDE) } else { (IO_BLOCKS_MAX, 1) };
            for nth in 0..self.volume_blocks / count {
                self.write(volume, nth * stride % (self.volume_blocks / count) * count, count);
                if (nth * count).is_multiple_of(2 * EXTENT_BLOCKS) {
                    self.turn();
                }
            }
        }
        let volumes = || (1..=VOLUMES_PER_SHARD).map(VolumeId);
        for day in 1..=self.snapshots + u64::from(self.snapshots > 0) {
            // The fill is far quicker than any node's, and leaves more deltas unfolded.
            if day == self.snapshots {
                std::fs::write("/proc/self/clear_refs", "5").expect("Linux can reset the peak");
            }
            for volume in volumes() {
                self.commit(volume, Record::Snapshot(Take { id: SnapshotId(day), cut: 0 }));
                if day > self.snapshots {
                    self.commit(volume, Record::DeleteSnapshot(SnapshotId(1)));
                }
            }
            while self.store.stats().merging_layers > 0 {
                self.turn();
            }
            for nth in 0..self.daily.0 {
                let (first, count) = self.daily_write(day, nth);
                volumes().for_each(|volume| self.write(volume, first, count));
                if nth.is_multiple_of(4) {
                    self.turn();
                }
            }
        }
        // Four for each extent bring the log and the deltas to their budgets.
        while self.store.stats().written_back_blocks
            < 4 * VOLUMES_PER_SHARD * self.volume_blocks / EXTENT_BLOCKS
        {
            self.overwrite();
        }
        self.overwrite_until_checkpoint();
        let period = self.overwrite_until_checkpoint();
        (0..period * 97 / 100).for_each(|_| self.overwrite());
    }

    /// The first block of one of the writes that follow a snapshot, and how many it has.
    fn daily_write(&self, day: u64, nth: u64) -> (u64, u64) {
        let mut random = Pcg64::seed_from_u64(day << u32::BITS | nth);
        let first = random.random_range(0..self.volume_blocks);
        (first, random.random_range(1..=self.daily.1).min(EXTENT_BLOCKS - first % EXTENT_BLOCKS))
    }

    fn walks(mut self, pool: &Pool<Hollow>, drive: &Hollow) {
        self.fill();
        let checkpoints = self.store.stats().checkpoints;
        self.time("writes, over two checkpoints", |it| {
            it.overwrite_one();
            it.store.stats().checkpoints < checkpoints + 2
        });
        let last = self.store.state(VolumeId(1)).expect("it is installed").applied.index;
        for since in [0, last - 1000, last / 2] {
            self.time(&format!("what has changed since {since} of {last}"), |it| {
                it.store.changed_since(VolumeId(1), since).is_empty()
            });
        }
        if self.snapshots > 0 {
            self.commit(VolumeId(1), Record::DeleteSnapshot(SnapshotId(2)));
            self.time("a merge", |it| it.store.stats().merging_layers > 0);
        }
        let used = pool.status().used_bytes;
        self.time("a removal", |it| {
            it.store.remove(VolumeId(VOLUMES_PER_SHARD), ReplicaId(1));
            false
        });
        self.time("freeing its room", |_| {
            pool.status().used_bytes > used - used / (VOLUMES_PER_SHARD + 1)
        });
        drive.2.store(true, Ordering::Relaxed);
        while pool.wanted_write_off().map(|it| pool.write_off(it.id)).is_none() {
            self.turn();
        }
        self.time("a write-off", |_| {
            pool.status().drives.iter().all(|it| it.state != DriveState::Failed)
        });
    }

    /// Takes a step and a turn until the step says that it was the last, and prints the CPU time that they took.
    fn time(&mut self, what: &str, mut step: impl FnMut(&mut Self) -> bool) {
        let cpu =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is positive");
        let (mut turns, mut goes_on) = (Vec::new(), true);
        while goes_on {
            let began = cpu();
            goes_on = step(self);
            self.turn();
            turns.push(cpu() - began);
        }
        turns.sort();
        let [p50, p99, p9999, most] =
            [0.5, 0.99, 0.9999, 1.].map(|it| turns[((turns.len() - 1) as f64 * it) as usize]);
        let (count, all) = (turns.len(), turns.iter().sum::<Duration>());
        println!(
            "{what}: {count} turns in {all:.2?}; p50 {p50:.0?}, p99 {p99:.0?}, p99.99 {p9999:.0?}, at most {most:.0?}"
        );
    }

    fn overwrite_until_checkpoint(&mut self) -> usize {
        let checkpoints = self.store.stats().checkpoints;
        (0..)
            .take_while(|_| (self.overwrite(), self.store.stats().checkpoints == checkpoints).1)
            .count()
    }

    fn overwrite(&mut self) {
        (0..32).for_each(|_| self.overwrite_one());
        self.turn();
    }

    fn overwrite_one(&mut self) {
        let volume = VolumeId(self.random.random_range(1..=VOLUMES_PER_SHARD));
        let block = self.random.random_range(0..self.volume_blocks);
        // Under a snapshot, any other block would take more room.
        let block = match self.snapshots {
            0 => block,
            kept => self.daily_write(kept + 1, block % self.daily.0).0,
        };
        self.write(volume, block, 1);
    }

    fn write(&mut self, volume: VolumeId, first: u64, count: u64) {
        let state = self.store.state(volume).expect("it is installed");
        let kept = state.snapshots.kept();
        let deleted = kept.first().map_or(0, |it| it.id.0 - 1);
        let sequence = state.applied.index - kept.len() as u64 - 2 * deleted;
        let (data, sums) = (
            self.zeros.data.slice(..count as usize * BLOCK_BYTES),
            self.zeros.sums[..count as usize].into(),
        );
        let record = Record::Write {
            writer: Writer { grant: GRANT, session: SessionId(1), sequence },
            blocks: Blocks { first: first as u32, count: count as u32 },
            payload: Payload { data, sums },
            is_edge: false,
        };
        self.commit(volume, record);
    }

    fn commit(&mut self, volume: VolumeId, record: Record) {
        while !self.store.takes_writes() {
            self.turn();
        }
        let index = self.store.state(volume).expect("it is installed").applied.index + 1;
        self.store.append(volume, Entry { stamp: Stamp { epoch: Epoch(1), index }, record });
        assert_eq!(self.store.apply(volume), Outcome::Applied);
    }

    fn turn(&mut self) {
        self.now = self.now + Duration::from_micros(100);
        while self.store.poll_event(self.now).is_some() {}
        self.store.submit(self.now);
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Options { step, folder, terabytes, shards, aged, snapshots, percent, blocks_max, cached } =
        Options::parse();
    let (shards, drives) = if step == Step::Walks { (1, 12) } else { (shards, 1) };
    // With no least sizes, all is in proportion to the data, as it is at 100 TB.
    let least = if cached { 1 << 40 } else { 0 };
    let config = Config {
        log_bytes: 0,
        cached_log_bytes: least,
        cold_log_bytes: 0,
        checkpoint_bytes: 0,
        long_replay_bytes: (Config::default().long_replay_bytes as f64 * terabytes
            / (f64::from(shards) * LARGE_SHARD_TERABYTES)) as u64,
        deltas: least,
        cached_pages: least,
        // A day passes in seconds.
        merge_bytes_per_s: 1 << 30,
        ..Config::default()
    };
    let began = Instant::now();
    let open = |number: u8| {
        let folder = folder.join(number.to_string());
        std::fs::create_dir_all(&folder)?;
        let device = Hollow(FileDevice::open(&folder)?, Arc::default(), Arc::default());
        Ok(DriveSpec { name: number.to_string(), device, capacity_bytes: None })
    };
    let drives = (0..drives).map(open).collect::<io::Result<Vec<_>>>()?;
    let device = &drives[drives.len() / 2].device.clone();
    let pool = &Pool::open(drives, &Roster::default(), 1, shards, config, 1)?;
    let replayed = thread::scope(|scope| {
        let threads: Vec<_> =
            (0..shards).map(|shard| scope.spawn(move || Replayed::new(pool, shard))).collect();
        let join =
            |thread: thread::ScopedJoinHandle<_>| thread.join().expect("replay does not panic");
        threads.into_iter().map(join).collect::<io::Result<Vec<_>>>()
    })?;
    let replay_took = began.elapsed();
    let with_queue = |it| {
        let real = (step == Step::Serve).then(FileQueue::new).transpose()?;
        Ok((it, HollowQueue(real, Lockstep::default())))
    };
    let stores =
        Replayed::open_all(replayed.into_iter().map(with_queue).collect::<io::Result<_>>()?)?;
    let replayed_bytes: u64 = stores.iter().map(|store| store.recovery().replayed_bytes).sum();
    let changes: u64 = stores.iter().map(|store| store.recovery().replayed_changes).sum();
    println!(
        "opened in {:.2?}, of which {replay_took:.2?} replayed {} MiB with {changes} changes",
        began.elapsed(),
        replayed_bytes >> 20
    );
    if step == Step::Serve {
        device.0.emulate(DRIVE);
    }
    if step != Step::Restart {
        let extents = ((terabytes * 1e12) as u64 >> 20) / (u64::from(shards) * VOLUMES_PER_SHARD);
        let zeros = Payload::new(vec![0; IO_BLOCKS_MAX as usize * BLOCK_BYTES].into());
        thread::scope(|scope| {
            for (store, seed) in stores.into_iter().zip((step as u64) << u16::BITS..) {
                let (volume_blocks, random) = (extents * EXTENT_BLOCKS, Pcg64::seed_from_u64(seed));
                let mut load = Load {
                    store,
                    volume_blocks,
                    aged,
                    snapshots,
                    daily: (volume_blocks * percent * 2 / 100 / (1 + blocks_max), blocks_max),
                    zeros: zeros.clone(),
                    random,
                    now: Time(1),
                };
                scope.spawn(move || match step {
                    Step::Fill => load.fill(),
                    Step::Walks => load.walks(pool, device),
                    _ => load.serve(),
                });
            }
        });
    }
    let (memory, status) = (procfs::process::Process::myself()?.status()?, pool.status());
    let peak_mib = memory.vmhwm.unwrap_or(0) >> 10;
    println!(
        "{:.3} TB used, after {:.0?}; at most {peak_mib} MiB resident",
        status.used_bytes as f64 / 1e12,
        began.elapsed()
    );
    Ok(())
}
