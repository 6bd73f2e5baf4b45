//! What the device does for each byte stored, far beyond the map cache.

use std::io;
use std::time::Duration;

use baton_core::store::Store;
use baton_proto::{Blocks, VolumeId};
use baton_store::Config;
use baton_store::disk::{Completion, Disk, Operation, Tag};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::memory_disk::MemoryDisk;
use crate::rig::{Rig, block};

const VOLUME: VolumeId = VolumeId(1);
const MIB: u64 = 1 << 20;

/// In blocks and operations.
#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    written: f64,
    read: f64,
    writes: f64,
    reads: f64,
}

struct CountingDisk(MemoryDisk, Counts);

impl Disk for CountingDisk {
    fn push(&mut self, tag: Tag, operation: Operation) {
        let Counts { written, read, writes, reads } = &mut self.1;
        match &operation {
            Operation::Read { buffer, .. } => {
                (*read, *reads) = (*read + buffer.len() as f64 / 4096.0, *reads + 1.0)
            }
            Operation::Write { buffer, .. } => {
                (*written, *writes) = (*written + buffer.len() as f64 / 4096.0, *writes + 1.0)
            }
            _ => {}
        }
        self.0.push(tag, operation);
    }

    fn submit(&mut self) {}

    fn poll(&mut self) -> Option<Completion> {
        self.0.poll()
    }

    fn run(&mut self, operation: &mut Operation) -> io::Result<()> {
        self.0.run(operation)
    }

    fn free_bytes(&self) -> u64 {
        self.0.free_bytes()
    }
}

/// The counts since the last call, for each of `units`.
fn take_counts(rig: &mut Rig<CountingDisk>, units: u32) -> Counts {
    let Counts { written, read, writes, reads } = std::mem::take(&mut rig.store.disk_mut().1);
    let [written, read, writes, reads] =
        [written, read, writes, reads].map(|n| n / f64::from(units));
    Counts { written, read, writes, reads }
}

/// Fills a store to 80%, overwrites it at random with eight blocks a commit, and reads it back.
/// Returns the costs of the last lap. The cache holds one page in 32, and the
/// journal between checkpoints is scaled down with the store.
fn overwrite_uniformly(capacity_mib: u64, segment_bytes: u64, laps: u32) -> Counts {
    let extents = capacity_mib as u32 * 4 / 5;
    let config = Config {
        capacity_bytes: Some(capacity_mib * MIB),
        segment_bytes,
        checkpoint_segments: 1,
        cached_pages: extents as usize / 32,
        deltas_min: 0,
        scrub_bytes_per_s: 0,
        ..Config::default()
    };
    let mut rig = Rig::open(CountingDisk(MemoryDisk::new(1), Counts::default()), config).unwrap();
    rig.create(VOLUME);
    let (blocks, mut random) = (extents * 256, Pcg64::seed_from_u64(1));
    let mut fills: Vec<u64> = (1..=blocks.into()).collect();
    for first in (0..blocks).step_by(64) {
        rig.write(VOLUME, Blocks { first, count: 64 }, fills[first as usize]);
        if first % 256 == 192 {
            rig.flush();
        }
    }
    let (fill, mut last_fill) = (take_counts(&mut rig, blocks), u64::from(blocks));
    let mut lap = Counts::default();
    for _ in 0..laps {
        for _ in 0..blocks / 8 {
            for first in [(); 8].map(|()| random.random_range(0..blocks)) {
                last_fill += 1;
                fills[first as usize] = last_fill;
                rig.write(VOLUME, Blocks { first, count: 1 }, last_fill);
            }
            let position = rig.store.sync();
            while rig.store.flushed() < position {
                rig.turn(Duration::from_micros(100));
            }
        }
        lap = take_counts(&mut rig, blocks);
        println!("a lap: {lap:.2?}");
    }
    (0..2000).for_each(|_| rig.turn(Duration::from_millis(2)));
    take_counts(&mut rig, 1);
    for first in (0..blocks).step_by(64) {
        let data = rig.read(VOLUME, Blocks { first, count: 64 }).unwrap().data;
        assert!(
            data.chunks(4096)
                .zip(&fills[first as usize..])
                .all(|(data, fill)| data == block(*fill))
        );
    }
    println!("the fill: {fill:.2?}\n1 MiB read: {:.1?}", take_counts(&mut rig, extents));
    lap
}

#[test]
fn the_cleaner_reads_neither_dead_blocks_nor_pages() {
    let lap = overwrite_uniformly(256, MIB / 2, 2);
    assert!(lap.read < lap.written, "{lap:?}");
}

#[test]
#[ignore = "a measurement, which takes 3 GiB of memory"]
fn costs_in_steady_state() {
    overwrite_uniformly(2048, 2 * MIB, 3);
}
