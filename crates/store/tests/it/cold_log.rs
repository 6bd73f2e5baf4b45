//! Scattered survivors, which go to the cold log and not home.

use std::cell::Cell;
use std::rc::Rc;

use baton_core::store::Incomplete;
use baton_core::store::prelude::*;
use baton_proto::Blocks;
use baton_proto::peer::Space;
use baton_store::drive::Operation;
use baton_store::{Config, DriveState};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::memory_disk::MemoryDisk;
use crate::pools::{VOLUME, disk, state};
use crate::rig::{Rig, payload};

const MIB: u64 = 1 << 20;
const BLOCKS: u32 = 2048;
const DATA_BYTES: u64 = 4096 * BLOCKS as u64;

struct Scattered {
    rig: Rig,
    /// What each block should hold.
    fills: Vec<u64>,
    random: Pcg64,
}

impl Scattered {
    fn new(drives: u64, cold_log_bytes: u64) -> Self {
        Self::on(drives, false, cold_log_bytes)
    }

    fn on(drives: u64, are_block_devices: bool, cold_log_bytes: u64) -> Self {
        Self::with((0..drives).map(|seed| disk(seed, are_block_devices)).collect(), cold_log_bytes)
    }

    fn with(disks: Vec<MemoryDisk>, cold_log_bytes: u64) -> Self {
        let mut rig = Rig::open(disks, Config { cold_log_bytes, ..Config::tiny() }).unwrap();
        rig.create(VOLUME);
        for first in (0..BLOCKS).step_by(64) {
            rig.commit(VOLUME, Blocks { first, count: 64 }, 1 + u64::from(first));
        }
        Self { rig, fills: (1..=BLOCKS.into()).collect(), random: Pcg64::seed_from_u64(1) }
    }

    fn overwrite(&mut self, count: u32) {
        for _ in 0..count {
            let (first, fill) = (self.random.random_range(0..BLOCKS), self.random.random::<u32>());
            self.rig.wait_until("room in the log", |store| store.takes_writes());
            self.rig.commit(VOLUME, Blocks { first, count: 1 }, fill.into());
            self.fills[first as usize] = fill.into();
        }
    }

    /// How many blocks are refused. All others must be right.
    fn refused(&mut self) -> usize {
        let is_refused = |&(first, fill): &(u32, &u64)| {
            let read = self.rig.read(VOLUME, Blocks { first, count: 1 });
            assert!(
                read == Err(Incomplete) || read == Ok(payload(*fill, 1)),
                "block {first} is wrong"
            );
            read.is_err()
        };
        (0..).zip(&self.fills).filter(is_refused).count()
    }
}

#[test]
fn scattered_blocks_stay_in_a_cold_log_of_twice_the_data_through_power_cuts() {
    let mut it = Scattered::new(1, 1 << 30);
    for _ in 0..16 {
        it.overwrite(BLOCKS / 2 + 77);
        let stats = it.rig.store.stats();
        assert!(stats.cold_blocks > 500.max(4 * stats.written_back_blocks), "{stats:?}");
        assert!(it.rig.drive().used_bytes() < 3 * DATA_BYTES + 16 * MIB);
        it.rig = it.rig.lose_power();
        assert_eq!(it.refused(), 0);
    }
    it.rig.rest(30);
    assert!(it.rig.drive().used_bytes() < DATA_BYTES + 12 * MIB, "an idle store gives it back");
    assert_eq!(it.refused(), 0);
}

#[test]
fn on_a_block_device_the_cold_log_adopts_segments_and_copies_far_fewer_blocks() {
    let [folder, device] = [false, true].map(|is_block_device| {
        let mut it = Scattered::on(1, is_block_device, 1 << 30);
        it.overwrite(6 * BLOCKS);
        assert!(it.rig.pool.status().drives[0].log_bytes < 2 * DATA_BYTES + 8 * MIB);
        assert_eq!(it.refused(), 0);
        it.rig.store.stats()
    });
    assert!(folder.adopted_segments == 0 && device.adopted_segments > 100);
    let copied = device.cold_blocks + device.written_back_blocks;
    assert!(3 * copied < 2 * folder.cold_blocks, "{device:?} {folder:?}");
}

#[test]
fn a_folder_adopts_segments_only_while_its_shard_is_bound_by_its_cpu() {
    let mut it = Scattered::new(1, 1 << 30);
    for is_cpu_bound in [false, true, false] {
        it.rig.store.set_cpu_bound(is_cpu_bound);
        let before = it.rig.store.stats().adopted_segments;
        it.overwrite(BLOCKS);
        assert_eq!(it.rig.store.stats().adopted_segments > before, is_cpu_bound);
    }
    assert_eq!(it.refused(), 0);
}

#[test]
fn a_folder_keeps_every_block_as_adoption_comes_and_goes_among_power_cuts() {
    for seed in 0..4 {
        let (mut it, mut dice) =
            (Scattered::new(1 + seed % 2, 1 << 30), Pcg64::seed_from_u64(seed));
        for _ in 0..24 {
            it.rig.store.set_cpu_bound(dice.random_bool(0.6));
            it.overwrite(dice.random_range(1..BLOCKS / 4));
            it.rig.recount();
            assert!(it.rig.drive().used_bytes() < 3 * DATA_BYTES + 16 * MIB);
            if dice.random_bool(0.2) {
                it.rig = it.rig.lose_power();
                assert_eq!(it.refused(), 0);
            }
        }
        it.rig.rest(30);
        assert!(it.rig.drive().used_bytes() < DATA_BYTES + 12 * MIB, "an idle store gives it back");
        assert_eq!(it.refused(), 0);
    }
}

#[test]
fn slabs_get_zeros_only_for_adoption_and_one_whose_zeros_hang_is_never_written() {
    let (mut it, hung) = (Scattered::new(2, 1 << 30), Rc::new(Cell::new(None)));
    let first = hung.clone();
    it.rig.drive().holds = Some(Box::new(move |operation| {
        let &Operation::Allocate { offset, zeros: true, .. } = operation else { return false };
        first.set(first.get().or(Some(offset)));
        first.get() == Some(offset)
    }));
    it.overwrite(BLOCKS);
    assert_eq!(hung.get(), None);
    it.rig.store.set_cpu_bound(true);
    for _ in 0..4 * BLOCKS {
        it.overwrite(u32::from(hung.get().is_none()));
    }
    let hung = hung.get().expect("a slab is given zeros");
    it.rig.rest(15);
    it.rig.drive().holds = None;
    it.rig.drive().history = Some(Vec::new());
    it.rig.rest(5);
    it.overwrite(4 * BLOCKS);
    let written = it.rig.drive().history.take().unwrap();
    assert!(written.iter().any(|(block, _)| block * 4096 > hung), "the log has gone beyond it");
    assert!(written.iter().all(|(block, _)| block * 4096 != hung));
    assert_eq!(it.refused(), 0);
}

#[test]
fn a_restart_takes_writes_at_once_though_it_finds_the_adopted_segments_in_its_log() {
    let mut it = Scattered::on(1, true, 1 << 30);
    for _ in 0..8 {
        it.overwrite(BLOCKS / 2 + 77);
        assert!(it.rig.store.stats().adopted_segments > 8);
        it.rig = it.rig.lose_power();
        assert!(it.rig.store.takes_writes());
        assert_eq!(it.refused(), 0);
    }
    it.rig.rest(30);
    assert_eq!(it.rig.store.stats().pending_blocks, 0);
    assert!(it.rig.pool.status().drives[0].log_bytes < 4 * MIB, "an idle store gives them back");
    assert_eq!(it.refused(), 0);
}

#[test]
fn what_the_cold_log_has_no_room_for_goes_home() {
    let mut it = Scattered::new(1, DATA_BYTES);
    it.overwrite(4 * BLOCKS);
    let stats = it.rig.store.stats();
    assert!(stats.cold_blocks > 1000 && stats.written_back_blocks > 1000, "{stats:?}");
    assert!(it.rig.drive().used_bytes() < 2 * DATA_BYTES + 16 * MIB);
    it.rig = it.rig.lose_power();
    assert_eq!(it.refused(), 0);
}

#[test]
fn the_cold_log_leaves_a_drive_that_is_drained_under_load() {
    let mut it = Scattered::new(2, 1 << 30);
    it.overwrite(BLOCKS);
    assert!(it.rig.store.stats().cold_blocks > 1000);
    drain_under_load(it);
}

#[test]
fn adopted_segments_leave_a_drive_that_is_drained_under_load() {
    let mut it = Scattered::on(2, true, 1 << 30);
    it.overwrite(BLOCKS);
    assert!(it.rig.store.stats().adopted_segments > 8);
    drain_under_load(it);
}

fn drain_under_load(mut it: Scattered) {
    it.rig.pool.set_draining("0", true).unwrap();
    let is_drained = |it: &mut Scattered| {
        it.overwrite(16);
        it.rig.pool.status().drives[0].state == DriveState::Drained
    };
    assert!((0..200).any(|_| is_drained(&mut it)));
    it.rig.pool.remove("0").unwrap();
    it.rig.disks.remove(0);
    it.rig = it.rig.lose_power();
    assert_eq!(it.refused(), 0);
}

#[test]
fn cold_blocks_on_a_drive_that_returns_old_are_known_to_be_lost_without_a_read() {
    let mut it = Scattered::new(3, 1 << 30);
    it.rig.pool.set_draining("0", true).unwrap();
    it.rig.wait_for("the drain", |rig| (state(rig, 0) == DriveState::Drained).then_some(()));
    it.rig.rest(8);
    let old = it.rig.disks[1].drive().platter.clone();
    it.overwrite(BLOCKS / 2);
    // The log goes back to the first drive, and leaves the cold log behind.
    it.rig.pool.set_draining("0", false).unwrap();
    it.overwrite(BLOCKS / 2);
    it.rig.rest(1);
    assert!(it.rig.pool.status().drives[1].log_bytes > 0);
    it.rig.disks[1].drive().platter = old;
    it.rig = it.rig.lose_power();
    assert!(!it.rig.store.recovery().has_lost_writes() && it.refused() > 0);
    assert_eq!(it.rig.store.stats().damaged_blocks, 0);
}

#[test]
fn a_store_that_fills_up_faster_than_its_cold_log_empties_still_commits_and_can_be_trimmed() {
    fill_up_quickly(false, false);
}

#[test]
fn a_store_that_fills_up_faster_than_its_adopted_segments_empty_does_too() {
    fill_up_quickly(true, false);
}

#[test]
fn a_folder_that_fills_up_while_it_adopts_segments_does_too() {
    fill_up_quickly(false, true);
}

fn fill_up_quickly(is_block_device: bool, is_cpu_bound: bool) {
    // Each write's blocks, the writes in a turn, and the room that is left on the drive.
    for (count, burst, left_mib) in
        [(64, 16, 24), (64, 2, 24), (1, 64, 24), (1, 16, 0), (1, 256, 24), (64, 1, 0), (1, 64, 2)]
    {
        let mut it = Scattered::on(1, is_block_device, 1 << 30);
        it.rig.store.set_cpu_bound(is_cpu_bound);
        it.overwrite(3 * BLOCKS);
        let rig = &mut it.rig;
        let size_bytes = rig.drive().used_bytes() + left_mib * MIB;
        match is_block_device {
            true => assert!(rig.store.stats().adopted_segments > 8),
            false => rig.drive().size_bytes = size_bytes,
        }
        let mut first = BLOCKS;
        while rig.store.health(rig.now).space < Space::Scarce {
            rig.wait_until("room in the log", |store| store.takes_writes());
            for _ in 0..burst {
                if rig.store.takes_writes() {
                    rig.write(VOLUME, Blocks { first, count }, 1);
                    first += 64;
                }
            }
            rig.flush();
        }
        rig.zero(VOLUME, Blocks { first: BLOCKS, count: first });
        rig.flush();
        rig.wait_until("room in the log", |store| store.takes_writes());
        it.rig = it.rig.lose_power();
        assert_eq!(it.refused(), 0);
    }
}

#[test]
fn in_a_preallocated_folder_the_cold_log_adopts_segments_through_power_cuts() {
    let folder = disk(0, false);
    folder.drive().is_preallocated = true;
    let mut it = Scattered::with(vec![folder], 1 << 30);
    for _ in 0..3 {
        it.overwrite(2 * BLOCKS);
        assert!(it.rig.store.stats().adopted_segments > 20);
        it.rig = it.rig.lose_power();
        assert_eq!(it.refused(), 0);
    }
}
