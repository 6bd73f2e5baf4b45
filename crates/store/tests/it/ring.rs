//! The journal's ring spares the disk new space just when that is dearest.

use std::time::Duration;

use baton_core::store::Store;
use baton_proto::limits::IO_BLOCKS_MAX;
use baton_proto::{Blocks, ReplicaId, VolumeId};
use baton_store::Config;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::memory_disk::MemoryDisk;
use crate::rig::{Rig, payload};

const VOLUME: VolumeId = VolumeId(1);
const MIB: u64 = 1 << 20;
const BULK: u32 = IO_BLOCKS_MAX as u32;
const QUICK: Duration = Duration::from_micros(500);
const SLOW: Duration = Duration::from_millis(10);

/// A volume that is written from its start, and never overwritten but for its first blocks.
struct Growing {
    rig: Rig,
    /// In the order of their fills, from 1.
    runs: Vec<Blocks>,
}

impl Growing {
    /// With a ring of 12 segments of 1 MiB.
    fn on(disk: MemoryDisk) -> Self {
        let config = Config {
            segment_bytes: MIB,
            checkpoint_segments: 2,
            ring_spare_segments: 10,
            arrears_segments_max: 30,
            spread_percent: 1000,
            slack_segments: 100,
            cached_pages: 1000,
            ..Config::tiny()
        };
        let mut rig = Rig::open(disk, config).unwrap();
        rig.create(VOLUME);
        Self { rig, runs: Vec::new() }
    }

    fn commit(&mut self, blocks: Blocks, fill: u64, flush: Duration) {
        self.rig.write(VOLUME, blocks, fill);
        let position = self.rig.store.sync();
        while self.rig.store.flushed() < position {
            self.rig.turn(flush);
        }
    }

    fn grow(&mut self, count: u32, flush: Duration) {
        let end = self.runs.last().map_or(BULK, |run| run.first + run.count);
        let run = Blocks { first: end.next_multiple_of(count), count };
        self.runs.push(run);
        self.commit(run, 100 * self.runs.len() as u64, flush);
    }

    fn fill(&mut self, bytes: u64) {
        (0..bytes / 4096 / IO_BLOCKS_MAX).for_each(|_| self.grow(BULK, QUICK));
    }

    /// Small writes, half of which live on. Returns the new space that they took.
    fn serve(&mut self, bytes: u64, flush: Duration) -> u64 {
        let before = self.rig.store.allocated_bytes();
        for _ in 0..bytes / 4096 / 32 {
            self.grow(16, flush);
            self.commit(Blocks { first: 0, count: 16 }, 1, flush);
        }
        self.rig.store.allocated_bytes() - before
    }

    fn primed(&self) -> u64 {
        self.rig.store.stats().primed_segments
    }

    fn restart_and_verify(self) {
        let mut rig = self.rig.lose_power();
        for (number, run) in (1..).zip(self.runs) {
            assert_eq!(rig.read(VOLUME, run), Ok(payload(100 * number, run.count)));
        }
    }
}

#[test]
fn the_first_lap_after_a_bulk_write_takes_no_new_space() {
    let mut volume = Growing::on(MemoryDisk::new(1));
    volume.fill(40 * MIB);
    assert_eq!(volume.serve(9 * MIB, QUICK), 0);
    assert!(volume.serve(20 * MIB, QUICK) > 0);
    volume.restart_and_verify();
}

#[test]
fn primed_space_is_given_back_even_after_a_restart() {
    let mut volume = Growing::on(MemoryDisk::new(1));
    volume.fill(6 * MIB);
    volume.rig.flush();
    let mut rig = volume.rig.lose_power();
    rig.store.remove(VOLUME, ReplicaId(1));
    (0..20_000).for_each(|_| rig.turn(Duration::from_millis(5)));
    let (used, known) = (rig.store.disk().used_bytes(), rig.store.allocated_bytes());
    // The superblock lies in a segment that is not counted.
    assert!(used < known + MIB, "it takes {used} bytes, and knows of {known}");
}

#[test]
fn small_writes_never_wait_behind_zeros() {
    let mut volume = Growing::on(MemoryDisk::new(1));
    for _ in 0..100 {
        volume.grow(BULK, QUICK);
        volume.grow(1, QUICK);
    }
    assert_eq!(volume.primed(), 0);
}

#[test]
fn a_device_that_is_short_of_room_is_not_primed() {
    let mut disk = MemoryDisk::new(1);
    disk.size_bytes = 400 * MIB;
    let mut volume = Growing::on(disk);
    volume.fill(40 * MIB);
    assert_eq!(volume.primed(), 0);
}

#[test]
fn priming_on_a_disk_that_fails_writes_loses_nothing() {
    let mut volume = Growing::on(MemoryDisk::new(1));
    (volume.rig.store.disk_mut().failures, volume.rig.store.disk_mut().eagerness) = (0.2, 0.5);
    volume.fill(40 * MIB);
    assert!(volume.primed() > 20);
    volume.restart_and_verify();
}

#[test]
fn zeros_that_are_slow_to_be_written_land_on_no_data() {
    let mut volume = Growing::on(MemoryDisk::new(1));
    volume.rig.store.disk_mut().holds_zeros = true;
    volume.fill(10 * MIB);
    assert_eq!(volume.primed(), 0);
    volume.rig.store.disk_mut().holds_zeros = false;
    volume.rig.wait_until("the zeros", |store| store.stats().primed_segments > 0);
    volume.restart_and_verify();
}

/// Overwrites 16 extents at random, which takes a little longer than a lap. Returns the new space
/// that this takes once it has settled.
fn overwrite_evenly(volume: &mut Growing) -> u64 {
    let (mut random, mut before) = (Pcg64::seed_from_u64(1), 0);
    let mut fills = vec![0; 512];
    let run = |number: usize| Blocks { first: number as u32 * 8, count: 8 };
    for fill in 1..=4000 {
        let number = random.random_range(0..fills.len());
        fills[number] = 100 * fill;
        volume.commit(run(number), fills[number], QUICK);
        if fill == 2000 {
            before = volume.rig.store.allocated_bytes();
        }
    }
    for (number, fill) in fills.into_iter().enumerate().filter(|(_, fill)| *fill > 0) {
        assert_eq!(volume.rig.read(VOLUME, run(number)), Ok(payload(fill, 8)));
    }
    volume.rig.store.allocated_bytes() - before
}

#[test]
fn survivors_of_hot_extents_die_in_the_ring() {
    let new_bytes = overwrite_evenly(&mut Growing::on(MemoryDisk::new(1)));
    assert!(new_bytes < 22 * MIB, "29 MiB outlast one lap, and {new_bytes} took new space");
}

#[test]
fn a_block_that_outlives_its_hot_neighbours_stops_going_round() {
    let mut volume = Growing::on(MemoryDisk::new(1));
    let (hot, lasting) = (Blocks { first: 0, count: 16 }, Blocks { first: 16, count: 8 });
    (0..2).for_each(|_| volume.commit(lasting, 7, QUICK));
    (0..2500).for_each(|_| volume.commit(hot, 1, QUICK));
    let relapped = volume.rig.store.stats().relapped_blocks;
    assert!((8..=3 * 8).contains(&relapped), "{relapped} blocks, in twelve laps");
    assert_eq!(volume.rig.lose_power().read(VOLUME, lasting), Ok(payload(7, 8)));
}

#[test]
fn the_cleaner_makes_way_while_flushes_are_long_and_catches_up_afterwards() {
    let mut volume = Growing::on(MemoryDisk::new(1));
    let mut cleaned_in_12_mib = |flush| {
        let before = volume.rig.store.stats().cleaned_segments;
        volume.serve(12 * MIB, flush);
        volume.rig.store.stats().cleaned_segments - before
    };
    let at_ease = [QUICK; 4].map(&mut cleaned_in_12_mib)[3];
    let [strained, afterwards] = [SLOW, QUICK].map(cleaned_in_12_mib);
    assert!(strained + 3 < at_ease, "{at_ease} at ease, and {strained} under strain");
    assert!(afterwards > at_ease + 3, "{at_ease} at ease, and {afterwards} afterwards");
    volume.restart_and_verify();
}
