//! Loose blocks: how they get cells and leave them, and that the room for that is always there.

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::planted::Bug;
use baton_store::DriveState;
use baton_store::drive::Operation;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use super::*;
use crate::rig::{block, spec};

const UNIT_BYTES: u64 = 16 * BLOCK_BYTES as u64;

fn one(first: u32) -> Blocks {
    Blocks { first, count: 1 }
}

/// An empty volume with a snapshot, on a node with this capacity.
fn layered(capacity_bytes: Option<u64>) -> Volume {
    let setup = Setup { capacity_bytes, ..Setup::default() };
    let rig = Rig::open_with(vec![MemoryDisk::new(1)], MemoryQueue::default, setup).unwrap();
    let mut volume = Volume::new(rig);
    volume.take();
    volume
}

impl Volume {
    /// Until all that can go to rest has.
    fn settle(&mut self) {
        self.rig.flush();
        self.rig.rest(8);
        self.rig.recount();
    }

    fn space(&self) -> Space {
        self.rig.store.health(self.rig.now).space
    }

    fn loose_blocks(&self) -> u64 {
        self.rig.store.stats().loose_blocks
    }

    /// Reads every block that has been written, in the volume and in each snapshot.
    fn check_written(&mut self) {
        for snapshot in self.snapshots().into_iter().map(Some).chain([None]) {
            for (block, (_, fill)) in self.as_of(snapshot.map_or(Index::MAX, |it| it.index)) {
                let found = match snapshot {
                    Some(it) => self.rig.read_snapshot(VOLUME, it.id, one(block as u32)),
                    None => self.rig.read(VOLUME, one(block as u32)),
                };
                assert_eq!(found.map(|it| fills(&it)), Ok(vec![fill]), "block {block}");
            }
        }
    }
}

fn promote_by_the_thirteenth_block() {
    let mut volume = layered(None);
    (2..14).for_each(|at| volume.write(one(at)));
    volume.settle();
    assert_eq!((volume.loose_blocks(), used_bytes(&volume.rig)), (12, UNIT_BYTES));
    volume.write(one(1));
    volume.rig.flush();
    assert_eq!(used_bytes(&volume.rig), 2 * UNIT_BYTES, "its home is charged at once");
    volume.settle();
    volume.check_written();
    assert_eq!((volume.loose_blocks(), used_bytes(&volume.rig)), (0, UNIT_BYTES));
    assert_eq!(volume.rig.store.stats().promoted_blocks, 12);
}

#[test]
fn the_thirteenth_block_takes_a_home_and_the_others_move_in() {
    promote_by_the_thirteenth_block();
}

#[test]
#[should_panic(expected = "block 2")]
fn a_new_home_that_drops_its_units_cells_is_caught() {
    Bug::plant_in_thread(Some(Bug::NewHomeDropsCells));
    promote_by_the_thirteenth_block();
}

#[test]
fn a_promotion_outlasts_a_power_cut_in_any_turn_and_goes_on_after_it() {
    for turns in 0..40 {
        let mut volume = layered(None);
        (2..14).for_each(|at| volume.write(one(at)));
        volume.settle();
        volume.write(one(1));
        volume.rig.flush();
        volume.rig.turn(Duration::from_secs(6));
        (0..turns).for_each(|_| volume.rig.turn(Duration::from_millis(20)));
        let mut volume = volume.crash();
        volume.check_written();
        volume.settle();
        volume.check_written();
        assert_eq!((volume.loose_blocks(), used_bytes(&volume.rig)), (0, UNIT_BYTES), "{turns}");
    }
}

/// The deletion is never flushed, so the snapshot is back after the restart.
fn crash_in_a_merge_whose_records_are_held() {
    let mut volume = Volume::new(Rig::tiny());
    volume.write_all(Blocks { first: 0, count: 16 });
    let id = volume.take();
    volume.write(one(3));
    volume.settle();
    volume.rig.drive().hold_writes(HOMES.end..u64::MAX);
    volume.delete(id);
    volume.rig.rest(1);
    let mut volume = volume.crash();
    assert_eq!(volume.snapshots().len(), 1);
    volume.check_written();
}

#[test]
fn a_merge_overwrites_no_block_that_a_restart_could_still_need() {
    crash_in_a_merge_whose_records_are_held();
}

#[test]
#[should_panic(expected = "block 3")]
fn a_promotion_that_does_not_wait_for_the_log_is_caught() {
    Bug::plant_in_thread(Some(Bug::PromotedBeforeSettled));
    crash_in_a_merge_whose_records_are_held();
}

fn overwrite_a_block_whose_promotion_is_slow() {
    let mut volume = layered(None);
    volume.write(Blocks { first: 2, count: 12 });
    volume.settle();
    let old = block(volume.last_fill);
    volume.rig.drive().holds = Some(Box::new(
        move |it| matches!(it, Operation::Write { buffer, .. } if buffer.starts_with(&old)),
    ));
    volume.write(one(1));
    volume.settle();
    volume.write(one(2));
    volume.settle();
    volume.rig.drive().holds = None;
    volume.settle();
    assert_eq!((volume.loose_blocks(), volume.rig.store.stats().pending_blocks), (0, 0));
    volume.crash().check_written();
}

#[test]
fn a_slow_promotion_lands_on_no_later_version() {
    overwrite_a_block_whose_promotion_is_slow();
}

#[test]
#[should_panic(expected = "block 2")]
fn write_back_that_overtakes_a_promotion_is_caught() {
    Bug::plant_in_thread(Some(Bug::WriteBackOvertakesPromotion));
    overwrite_a_block_whose_promotion_is_slow();
}

#[test]
fn a_home_that_takes_no_promoted_block_is_given_up() {
    let mut volume = Volume::new(Rig::tiny());
    volume.write_all(Blocks { first: 0, count: 16 });
    let (third, id) = (block(volume.last_fill + 3), volume.take());
    volume.write(one(3));
    volume.settle();
    let place = volume.rig.drive().find(&third).into_iter().find(|it| HOMES.contains(it));
    volume.rig.drive().unwritable = place;
    volume.delete(id);
    (0..3).for_each(|_| volume.settle());
    assert_eq!(volume.loose_blocks(), 0);
    volume.crash().check_written();
}

#[test]
fn sparse_rows_share_a_page_which_stays_until_the_last_has_left_it() {
    let mut volume = Volume::new(
        Rig::open(vec![MemoryDisk::new(1)], Config { deltas: 0, ..Config::tiny() }).unwrap(),
    );
    volume.take();
    (0..32).for_each(|extent| volume.write(Blocks { first: 256 * extent + 5, count: 3 }));
    volume.settle();
    let mut volume = volume.crash();
    let reads = |volume: &mut Volume| {
        let before = volume.rig.store.stats().device.operations;
        (0..32).for_each(|extent| _ = volume.rig.read(VOLUME, one(256 * extent + 6)).unwrap());
        volume.rig.store.stats().device.operations - before
    };
    assert!(reads(&mut volume) < 32 + 16, "each row has a page of its own");
    // One after another, they grow too large to share.
    for extent in 0..32 {
        volume.write(Blocks { first: 256 * extent + 32, count: 32 });
        volume.rig.flush();
        volume.rig.rest(1);
        volume.rig.recount();
    }
    volume.crash().check_written();
}

#[test]
fn a_loose_block_is_overwritten_in_its_cell_and_only_it_counts_as_having_room() {
    let mut volume = layered(None);
    volume.write(one(3));
    volume.settle();
    let in_homes = |volume: &Volume| {
        let copies = volume.rig.drive().find(&block(volume.last_fill));
        copies.into_iter().filter(|it| HOMES.contains(it)).min()
    };
    let cell = in_homes(&volume).unwrap();
    let is_overwrite = |first| volume.rig.store.is_overwrite(VOLUME, one(first));
    assert_eq!([3, 4].map(is_overwrite), [true, false]);
    volume.write(one(3));
    volume.settle();
    assert_eq!(in_homes(&volume), Some(cell));
}

/// Guests may go on until a node is `Low`, and what is then in flight until it is `Scarce`.
#[test]
fn every_thirteenth_block_that_a_filling_node_takes_finds_its_home() {
    let mut volume = layered(Some(32 * MIB));
    let mut units = 0;
    while used_bytes(&volume.rig) < 18 * MIB {
        volume.write(Blocks { first: 16 * units, count: 12 });
        volume.rig.flush();
        units += 1;
    }
    volume.settle();
    let mut promoted = 0;
    while volume.space() < Space::Scarce && promoted < units {
        volume.write(one(16 * promoted + 12));
        volume.rig.flush();
        promoted += 1;
    }
    assert!(promoted < units, "the node never filled");
    volume.settle();
    volume.write(one(0));
    volume.settle();
    let stats = volume.rig.store.stats();
    assert_eq!((stats.relogged_blocks, stats.pending_blocks), (0, 0));
    assert_eq!(stats.loose_blocks, 12 * u64::from(units - promoted));
    volume.crash().check_written();
}

#[test]
fn a_merge_leaves_loose_blocks_where_they_are_and_takes_no_home_for_more_than_twelve() {
    let mut volume = layered(None);
    (0..32).for_each(|unit| volume.write(Blocks { first: 16 * unit, count: 10 }));
    let between = volume.take();
    (0..32).for_each(|unit| volume.write(Blocks { first: 16 * unit + 4, count: 10 }));
    volume.take();
    volume.write_all(Blocks { first: 0, count: 256 });
    volume.settle();
    let before = used_bytes(&volume.rig);
    volume.delete(between);
    volume.merge_down();
    volume.settle();
    assert_eq!((volume.loose_blocks(), volume.rig.store.stats().merged_blocks), (32 * 14, 0));
    assert!(used_bytes(&volume.rig) < before);
    volume.check_written();
    volume.snapshots().into_iter().rev().for_each(|it| volume.delete(it.id));
    volume.merge_down();
    volume.settle();
    volume.crash().check_written();
}

#[test]
fn a_copy_takes_no_more_room_than_its_source_says_though_its_loose_blocks_are_in_the_bottom_layer()
{
    let (mut volume, mut follower) = (layered(None), Rig::tiny());
    (0..320).for_each(|unit| volume.write(Blocks { first: 16 * unit, count: 1 + unit % 14 }));
    volume.delete(volume.snapshots()[0].id);
    volume.merge_down();
    volume.catch_up(&mut follower);
    volume.repair(&mut follower, usize::MAX);
    follower.rest(8);
    let said = volume.rig.store.footprint_bytes(VOLUME);
    assert!(said < 320 * UNIT_BYTES * 2 / 3);
    assert!(used_bytes(&follower) <= said + 2 * UNIT_BYTES);
}

#[test]
fn trims_among_loose_blocks_give_a_full_node_its_room_back() {
    let (mut volume, mut random) = (layered(Some(32 * MIB)), Pcg64::seed_from_u64(1));
    let mut written = Vec::new();
    while volume.space() != Space::Exhausted {
        let first = 16 * written.len() as u32 / 8;
        volume.write(Blocks { first, count: 8 });
        volume.rig.flush();
        written.extend(first..first + 8);
    }
    volume.settle();
    written.shuffle(&mut random);
    let kept = written.len() as u64 / 2;
    written[kept as usize..].iter().for_each(|block| volume.trim(one(*block)));
    while volume.space() != Space::Ample
        || used_bytes(&volume.rig) > kept * BLOCK_BYTES as u64 * 5 / 4
    {
        assert!(volume.rig.now.0 < 600_000_000_000, "it takes {}", used_bytes(&volume.rig));
        volume.rig.flush();
        (0..random.random_range(0..200)).for_each(|_| volume.rig.turn(Duration::from_millis(5)));
        volume.rig.recount();
        volume = if random.random_bool(0.3) { volume.crash() } else { volume };
    }
    volume.settle();
    let commits = volume.rig.store.stats().commits;
    volume.settle();
    assert_eq!(volume.rig.store.stats().commits, commits, "compaction never ends");
    volume.check_written();
}

#[test]
fn a_drain_moves_loose_blocks_and_waits_for_the_repair_of_a_rotten_one() {
    let (mut volume, mut peer) = (layered(None), Rig::tiny());
    (0..100).for_each(|unit| volume.write(one(16 * unit)));
    volume.settle();
    volume.catch_up(&mut peer);
    volume.repair(&mut peer, usize::MAX);
    let copies = volume.rig.drive().find(&block(volume.last_fill));
    copies.into_iter().for_each(|it| volume.rig.drive().flip_bit(it));
    volume.rig.disks.push(MemoryDisk::new(2));
    volume.rig.pool.add(spec(1, volume.rig.disks[1].clone())).unwrap();
    volume.rig.pool.set_draining("0", true).unwrap();
    volume.settle();
    let state = |volume: &Volume| volume.rig.pool.status().drives[0].state;
    assert_eq!(state(&volume), DriveState::Draining);
    let want = volume.rig.store.next_missing_block(VOLUME, 0).unwrap();
    assert_eq!(want.damaged.len(), 1);
    let patch = peer.gather(VOLUME, want);
    volume.rig.merge(VOLUME, patch);
    (0..2).for_each(|_| volume.settle());
    assert_eq!((state(&volume), volume.loose_blocks()), (DriveState::Drained, 100));
    volume.crash().check_written();
}

#[test]
fn a_cell_that_takes_no_writes_is_given_up() {
    let mut volume = layered(None);
    volume.write(one(0));
    volume.settle();
    let copies = volume.rig.drive().find(&block(volume.last_fill));
    let cell = copies.into_iter().filter(|it| HOMES.contains(it)).min().unwrap();
    volume.rig.drive().unwritable = Some(cell + 1);
    (1..4).for_each(|unit| volume.write(one(16 * unit)));
    (0..2).for_each(|_| volume.settle());
    volume.write(one(0));
    volume.settle();
    assert_eq!(volume.rig.store.stats().pending_blocks, 0);
    volume.crash().check_written();
}
