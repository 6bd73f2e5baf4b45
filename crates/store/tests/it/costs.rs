//! What the store costs its drives in steady state, by counts that hold on any machine.
//!
//! Every block written is zeros, and the drive keeps only what is not. So a store of gigabytes takes
//! little memory, and still checks every block and page that it reads.

mod loose;

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, IO_BLOCKS_MAX};
use baton_proto::peer::Space;
use baton_proto::{Blocks, Outcome, Payload, Record, VolumeId};
use baton_store::drive::{Device, Lockstep, Operation, Provisioning};
use baton_store::{Config, Stats};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::rig::{Rig, Setup, entry, writer};

const VOLUME: VolumeId = VolumeId(1);
const GIB: u64 = 1 << 30;
const REQUESTS_PER_COMMIT: u64 = 8;

#[derive(Clone)]
struct CountingDisk {
    size_bytes: u64,
    blocks: Rc<RefCell<HashMap<u64, Vec<u8>>>>,
}

impl Device for CountingDisk {
    fn run(&self, operation: &mut Operation) -> io::Result<()> {
        let (mut blocks, offsets) =
            (self.blocks.borrow_mut(), operation.range().step_by(BLOCK_BYTES));
        match operation {
            Operation::Read { buffer, .. } => {
                for (offset, block) in offsets.zip(buffer.chunks_mut(BLOCK_BYTES)) {
                    block.copy_from_slice(
                        blocks.get(&offset).map_or(&[0; BLOCK_BYTES], |it| &it[..]),
                    );
                }
            }
            Operation::Write { buffer, .. } => {
                for (offset, block) in offsets.zip(buffer.chunks(BLOCK_BYTES)) {
                    match block == [0; BLOCK_BYTES] {
                        true => blocks.remove(&offset),
                        false => blocks.insert(offset, block.to_vec()),
                    };
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn provisioning(&self) -> Provisioning {
        Provisioning::Thick { size_bytes: self.size_bytes }
    }

    fn allocated(&self) -> io::Result<Vec<Range<u64>>> {
        Ok(Vec::new())
    }

    fn failed_flushes(&self) -> u64 {
        0
    }
}

struct Trial {
    rig: Rig<Lockstep<CountingDisk>>,
    data_blocks: u64,
    writes: u64,
    zeros: Payload,
    random: Pcg64,
}

/// Device bytes for each byte stored.
#[derive(Debug)]
struct Cost {
    written: f64,
    read: f64,
}

impl Trial {
    fn new(size_bytes: u64, percent_full: u64, config: Config) -> Self {
        let disk = CountingDisk { size_bytes, blocks: Rc::default() };
        let mut rig = Rig::open_with(
            vec![disk],
            Lockstep::default,
            Setup { config, seed: 1, ..Setup::default() },
        )
        .unwrap();
        rig.create(VOLUME);
        let data_blocks =
            size_bytes / BLOCK_BYTES as u64 * percent_full / 100 / EXTENT_BLOCKS * EXTENT_BLOCKS;
        let zeros = Payload::new(vec![0; IO_BLOCKS_MAX as usize * BLOCK_BYTES].into());
        Self { rig, data_blocks, writes: 0, zeros, random: Pcg64::seed_from_u64(1) }
    }

    fn fill(&mut self) {
        for first in (0..self.data_blocks).step_by(IO_BLOCKS_MAX as usize) {
            self.write(first, IO_BLOCKS_MAX);
            if (first + IO_BLOCKS_MAX).is_multiple_of(EXTENT_BLOCKS) {
                self.commit();
            }
        }
    }

    fn overwrite(&mut self, blocks: u64) {
        for _ in 0..blocks / REQUESTS_PER_COMMIT {
            for _ in 0..REQUESTS_PER_COMMIT {
                let block = self.random.random_range(0..self.data_blocks);
                self.write(block, 1);
            }
            self.commit();
        }
    }

    /// Long enough for all that was deferred to be done.
    fn rest(&mut self) {
        let mut quiet = 0;
        while quiet < 10_000 {
            let before = self.rig.store.stats().device.written_bytes;
            self.rig.turn(Duration::from_millis(1));
            quiet =
                if self.rig.store.stats().device.written_bytes == before { quiet + 1 } else { 0 };
        }
    }

    fn cost_of(&mut self, work: impl FnOnce(&mut Self)) -> Cost {
        let before = self.rig.store.stats();
        work(self);
        let after = self.rig.store.stats();
        assert_eq!(after.damaged_blocks + after.damaged_pages, 0);
        let stored = (after.appended_blocks - before.appended_blocks) * BLOCK_BYTES as u64;
        let ratio =
            |bytes: fn(&Stats) -> u64| (bytes(&after) - bytes(&before)) as f64 / stored as f64;
        let cost = Cost {
            written: ratio(|it| it.device.written_bytes),
            read: ratio(|it| it.device.read_bytes),
        };
        println!("{cost:.2?}");
        cost
    }

    /// The reads for each MiB of the volume's start, read in order.
    fn operations_to_read(&mut self) -> f64 {
        let (before, extents) = (self.rig.store.stats().device.operations, 200);
        for first in (0..extents * EXTENT_BLOCKS as u32).step_by(IO_BLOCKS_MAX as usize) {
            self.rig.read(VOLUME, Blocks { first, count: IO_BLOCKS_MAX as u32 }).unwrap();
        }
        (self.rig.store.stats().device.operations - before) as f64 / f64::from(extents)
    }

    fn write(&mut self, first: u64, count: u64) {
        self.rig.wait_until("room in the log", |store| store.takes_writes());
        assert_eq!(self.rig.store.health(self.rig.now).space, Space::Ample);
        let (data, sums) = (
            self.zeros.data.slice(..count as usize * BLOCK_BYTES),
            self.zeros.sums[..count as usize].into(),
        );
        let (index, blocks) =
            (self.rig.next_index(VOLUME), Blocks { first: first as u32, count: count as u32 });
        let write = Record::Write {
            writer: writer(4 + self.writes),
            blocks,
            payload: Payload { data, sums },
            is_edge: false,
        };
        self.rig.store.append(VOLUME, entry(index, write));
        assert_eq!(self.rig.store.apply(VOLUME), Outcome::Applied);
        self.writes += 1;
    }

    fn commit(&mut self) {
        self.rig.turn(Duration::from_micros(500));
    }
}

#[test]
fn large_writes_are_written_once() {
    let cost = Trial::new(4 * GIB, 75, Config::default()).cost_of(|trial| {
        trial.fill();
        trial.rest();
    });
    assert!(cost.written <= 1.25, "{cost:?}");
}

/// A fill's data goes straight to its homes, so its log has nothing but changes.
#[test]
fn a_restart_after_a_fill_replays_no_more_changes_than_its_bytes_allow_for() {
    const CHECKPOINT_BYTES: u64 = 4 << 20;
    let config = Config { checkpoint_bytes: CHECKPOINT_BYTES, ..Config::default() };
    let mut trial = Trial::new(GIB, 50, config.clone());
    let mut most = 0;
    for unit in 0..trial.data_blocks / 16 {
        trial.write(16 * unit, 16);
        if unit % 16 == 15 {
            trial.commit();
        }
        // The count must outlast a restart, or a node that kept crashing would never reach it.
        if unit % 512 == 511 {
            trial.rig.flush();
            let Rig { store, pool, disks, .. } = trial.rig;
            drop((store, pool));
            let setup = Setup { config: config.clone(), seed: unit, ..Setup::default() };
            trial.rig = Rig::open_with(disks, Lockstep::default, setup).unwrap();
            most = most.max(trial.rig.store.recovery().replayed_changes);
        }
    }
    let allowed = CHECKPOINT_BYTES / 1024;
    assert!((allowed / 2..2 * allowed).contains(&most), "{most} changes");
}

#[test]
fn a_block_that_the_log_has_in_memory_is_read_from_there() {
    let reads_with = |cached_log_bytes| {
        let mut trial = Trial::new(GIB, 10, Config { cached_log_bytes, ..Config::default() });
        trial.write(7, 1);
        trial.rig.flush();
        let before = trial.rig.store.stats().client_read_bytes;
        let read = trial.rig.read(VOLUME, Blocks { first: 7, count: 1 }).unwrap();
        assert!(read.is_intact());
        (trial.rig.store.stats().client_read_bytes - before) / BLOCK_BYTES as u64
    };
    assert_eq!([reads_with(0), reads_with(GIB)], [1, 0]);
}

/// One shard's half of a node of 8 GiB. The log begins empty, and is emptied again at the end.
/// It is not cached, so that its reads count.
#[test]
fn uniform_small_writes_cost_little_more_than_two_on_a_drive_three_quarters_full() {
    let mut trial = Trial::new(4 * GIB, 75, Config { cached_log_bytes: 0, ..Config::default() });
    trial.fill();
    let new = trial.operations_to_read();
    let cost = trial.cost_of(|trial| {
        trial.overwrite(trial.data_blocks);
        trial.rest();
    });
    assert!(cost.written <= 2.4 && cost.read <= 1.4, "{cost:?}");
    let aged = trial.operations_to_read();
    println!("{new:.1} reads for each MiB when new, and {aged:.1} when aged");
    assert!(0.7 * aged <= new, "{aged} reads for each MiB, against {new}");
}

/// With no least sizes, the log, the deltas and the cache have the share of the data that they have
/// at 100 TB.
#[test]
fn they_cost_little_more_far_beyond_the_caches() {
    let config = Config {
        slab_bytes: 0,
        log_bytes: 0,
        cached_log_bytes: 0,
        checkpoint_bytes: 0,
        deltas: 0,
        cached_pages: 0,
        ..Config::default()
    };
    let mut trial = Trial::new(8 * GIB, 80, config);
    trial.fill();
    trial.overwrite(100_000);
    let cost = trial.cost_of(|trial| trial.overwrite(400_000));
    assert!(cost.written <= 2.8 && cost.read <= 1.6, "{cost:?}");
}
