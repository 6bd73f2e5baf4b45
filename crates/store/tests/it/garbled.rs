//! Drives that give wrong bytes for a while, though what they store is right.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use baton_core::store::prelude::*;
use baton_core::store::{Incomplete, StoreEvent};
use baton_proto::Blocks;
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::{Content, PatchBlock, Want};
use baton_store::drive::Operation;
use baton_store::{Config, DriveState, LABEL_BLOCKS, Lack, Pool, Replayed, Roster};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::damage::{FIRST, SECOND, VOLUME, find_page, pass_a_checkpoint, repair, with_two_writes};
use crate::memory_disk::{Drive, MemoryDisk, MemoryQueue};
use crate::rig::{Rig, block, payload, spec, write_entry};
use crate::starved_logs::HEADER_BLOCKS;

fn stick_a_bit(drive: &mut Drive) {
    let flip = |_, data: &mut [u8]| data.chunks_mut(BLOCK_BYTES).for_each(|it| it[40] ^= 8);
    drive.garbles = Some(Box::new(flip));
}

/// The same, but its label reads right. So whatever else is read passes for rotten.
fn feign_rot(drive: &mut Drive) {
    drive.garbles = Some(Box::new(|numbers, data| {
        let blocks = numbers.zip(data.chunks_mut(BLOCK_BYTES));
        blocks.filter(|(at, _)| !LABEL_BLOCKS.contains(at)).for_each(|(_, it)| it[40] ^= 8)
    }));
}

fn with_a_block_in_the_log_taken_for_damaged() -> Rig {
    let mut rig = with_two_writes().lose_power();
    feign_rot(&mut rig.drive());
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    rig
}

#[test]
fn a_block_in_the_log_that_was_taken_for_damaged_is_given_to_repair_once_it_reads_right() {
    let mut rig = with_a_block_in_the_log_taken_for_damaged();
    rig.drive().garbles = None;
    let patch = rig.gather(VOLUME, Want { extent: 0, gaps: Vec::new(), damaged: vec![1], from: 0 });
    assert_eq!(patch.blocks[0].content, Content::Data(payload(11, 1)));
}

/// W454.
#[test]
fn a_block_that_was_taken_for_damaged_is_read_as_soon_as_it_reads_right() {
    for seconds in [0, 8] {
        let mut rig = with_two_writes();
        rig.rest(seconds);
        let mut rig = rig.lose_power();
        feign_rot(&mut rig.drive());
        (0..2).for_each(|_| assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete)));
        rig.drive().garbles = None;
        assert!(!rig.store.is_sound(VOLUME));
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));

        rig.store.gather_snapshot(0, VOLUME, None, 0, &[1]);
        let patch = rig.wait_for("the patch", |rig| {
            rig.events.iter().find_map(|event| match event {
                StoreEvent::Gathered { patch, .. } => Some(patch.clone()),
                _ => None,
            })
        });
        assert_eq!(patch.blocks[0].content, Content::Data(payload(11, 1)));
    }
}

#[test]
fn a_block_in_the_log_outlasts_wrong_reads_checkpoints_and_a_restart() {
    let mut rig = with_a_block_in_the_log_taken_for_damaged();
    let before = rig.store.stats().checkpoints;
    for fill in 1..100 {
        rig.commit(VOLUME, Blocks { first: 256, count: 17 }, 1000 * fill);
        rig.commit(VOLUME, Blocks { first: 272, count: 16 }, 1000 * fill);
    }
    rig.rest(40);
    assert!(rig.store.stats().checkpoints > before + 1);
    let mut rig = rig.restart(|drive| drive.garbles = None).unwrap();
    assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().damaged[..4], [0, 1, 2, 3]);
    rig.rest(8);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
    assert!(rig.store.next_missing_block(VOLUME, 0).is_none_or(|it| it.extent > 0));
}

/// L84. The first drive is drained for a minute, and then `mend` lets that end.
fn assert_drain_loses_nothing(mut rig: Rig, mend: impl FnOnce(&mut Rig)) {
    rig.pool.add(spec(1, MemoryDisk::new(2))).unwrap();
    rig.pool.set_draining("0", true).unwrap();
    rig.rest(60);
    mend(&mut rig);
    let is_drained = |rig: &mut Rig| rig.pool.status().drives[0].state == DriveState::Drained;
    rig.wait_for("the drain", |rig| is_drained(rig).then_some(()));
    assert!(rig.read(VOLUME, FIRST) == Ok(payload(10, 4)), "the drain has lost blocks");
    assert!(rig.read(VOLUME, SECOND) == Ok(payload(20, 4)), "the drain has lost blocks");
}

fn read_right_again(rig: &mut Rig) {
    rig.drive().garbles = None;
}

#[test]
fn a_drain_waits_for_a_block_in_the_log_that_reads_wrong_for_a_time() {
    assert_drain_loses_nothing(with_a_block_in_the_log_taken_for_damaged(), read_right_again);
}

#[test]
fn a_drain_waits_for_a_drive_that_reads_everything_wrong_for_a_time() {
    let mut rig = with_two_writes().lose_power();
    stick_a_bit(&mut rig.drive());
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    assert_drain_loses_nothing(rig, read_right_again);
}

#[test]
fn a_drain_waits_for_a_block_at_home_that_reads_wrong_for_a_time() {
    let mut rig = with_two_writes();
    pass_a_checkpoint(&mut rig);
    let mut rig = rig.lose_power();
    assert!(rig.read(VOLUME, FIRST).is_ok());
    let flip = |_, data: &mut [u8]| {
        data.chunks_mut(BLOCK_BYTES).filter(|it| **it == block(11)).for_each(|it| it[40] ^= 8);
    };
    rig.drive().garbles = Some(Box::new(flip));
    assert_drain_loses_nothing(rig, read_right_again);
}

#[test]
fn a_drain_ends_once_a_rotten_block_in_the_log_is_repaired() {
    let mut rig = with_two_writes().lose_power();
    let logged = rig.drive().find(&block(11))[0];
    rig.drive().flip_bit(logged);
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    assert_drain_loses_nothing(rig, |rig| {
        assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().damaged, [1]);
        repair(rig, &mut with_two_writes());
    });
}

#[test]
fn a_page_outlasts_a_drive_that_gives_the_same_wrong_bit_in_every_read() {
    assert_page_outlasts(stick_a_bit);
}

#[test]
fn a_page_outlasts_a_drive_that_gives_the_same_wrong_bit_in_all_but_its_label() {
    assert_page_outlasts(|drive| {
        drive.garbles = Some(Box::new(|blocks, data| data[40] ^= u8::from(blocks.start > 0)));
    });
}

fn assert_page_outlasts(garble: impl Fn(&mut Drive)) {
    let mut rig = with_two_writes();
    pass_a_checkpoint(&mut rig);
    let mut rig = rig.lose_power();
    garble(&mut rig.drive());
    for _ in 0..2 {
        assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
        rig.rest(35);
    }
    rig.drive().garbles = None;
    let want = Want { extent: 0, gaps: Vec::new(), damaged: vec![1], from: 0 };
    let given = rig.gather(VOLUME, want).blocks.pop().map(|it| it.content);
    assert!(given == Some(Content::Data(payload(11, 1))), "the page is lost");
}

/// A drive whose last two writes are flushed and not applied. Each has a unit and a block.
fn with_unapplied_writes() -> (MemoryDisk, Roster, impl Fn(Replayed<MemoryDisk>) -> bool) {
    let mut rig = with_two_writes();
    for fill in [100, 200] {
        let blocks = Blocks { first: 16, count: 17 };
        rig.store.append(VOLUME, write_entry(rig.next_index(VOLUME), blocks, fill));
        rig.flush();
    }
    let mut roster = Roster::default();
    roster.follow(rig.pool.drive_ids());
    roster.set_shards(1);
    let entries = rig.store.unapplied(VOLUME);
    let has_all = move |replayed| {
        let store = Replayed::open_all(vec![(replayed, MemoryQueue::default())]).unwrap().remove(0);
        store.state(VOLUME).is_some() && store.unapplied(VOLUME) == entries
    };
    (rig.disks[0].clone(), roster, has_all)
}

/// On a copy of the drive, which begins to garble once its label has been read.
fn replay(disk: &MemoryDisk, roster: &Roster, garble: impl Fn(&mut Drive)) -> Replayed<MemoryDisk> {
    let copy = MemoryDisk::new(1);
    copy.drive().platter = disk.drive().platter.clone();
    let pool = Pool::open(vec![spec(0, copy.clone())], roster, 1, 1, Config::tiny(), 9).unwrap();
    garble(&mut copy.drive());
    let replayed = Replayed::new(&pool, 0).unwrap();
    copy.drive().garbles = None;
    copy.drive().refuses = None;
    replayed
}

#[test]
fn a_start_gives_up_nothing_unasked_whenever_its_drive_begins_to_read_zeros() {
    let (disk, roster, has_all) = with_unapplied_writes();
    for good_reads in 0..200 {
        for bad_reads in [2, 6, 20, 10_000] {
            let replayed = replay(&disk, &roster, |drive| {
                let mut reads = 0;
                drive.garbles = Some(Box::new(move |_, data| {
                    if (good_reads..good_reads + bad_reads).contains(&reads) {
                        data.fill(0);
                    }
                    reads += 1;
                }));
            });
            assert!(replayed.lacks().is_some() || has_all(replayed), "{good_reads} {bad_reads}");
        }
    }
}

#[test]
fn a_start_gives_up_nothing_unasked_though_a_share_of_its_reads_are_zeros() {
    let (disk, roster, has_all) = with_unapplied_writes();
    for (seed, share) in (0..300).zip([0.2, 0.3, 0.5].into_iter().cycle()) {
        let replayed = replay(&disk, &roster, |drive| {
            let mut random = Pcg64::seed_from_u64(seed);
            drive.garbles = Some(Box::new(move |_, data| {
                if random.random_bool(share) {
                    data.fill(0);
                }
            }));
        });
        assert!(replayed.lacks().is_some() || has_all(replayed), "seed {seed}");
    }
}

#[test]
fn a_start_gives_up_nothing_unasked_if_its_drive_reads_zeros_and_then_fails() {
    let (disk, roster, has_all) = with_unapplied_writes();
    for good_reads in 0..200 {
        for zero_reads in [2, 3, 4] {
            let replayed = replay(&disk, &roster, |drive| {
                let reads = Rc::new(Cell::new(0));
                let so_far = Rc::clone(&reads);
                drive.refuses = Some(Box::new(move |_| so_far.get() >= good_reads + zero_reads));
                drive.garbles = Some(Box::new(move |_, data| {
                    if reads.replace(reads.get() + 1) >= good_reads {
                        data.fill(0);
                    }
                }));
            });
            assert!(replayed.lacks().is_some() || has_all(replayed), "{good_reads} {zero_reads}");
        }
    }
}

#[test]
fn a_start_gives_up_nothing_unasked_if_all_but_the_header_reads_zeros_and_then_fails() {
    let (disk, roster, has_all) = with_unapplied_writes();
    for good_reads in 0..60 {
        for zero_reads in [1, 2, 3, 4] {
            let replayed = replay(&disk, &roster, |drive| {
                let reads = Rc::new(Cell::new(0));
                let so_far = Rc::clone(&reads);
                drive.refuses = Some(Box::new(move |operation| {
                    let is_data = matches!(operation, Operation::Read { offset, .. }
                        if *offset >= HEADER_BLOCKS * BLOCK_BYTES as u64);
                    is_data && so_far.get() >= good_reads + zero_reads
                }));
                drive.garbles = Some(Box::new(move |blocks, data| {
                    if blocks.start >= HEADER_BLOCKS && reads.replace(reads.get() + 1) >= good_reads
                    {
                        data.fill(0);
                    }
                }));
            });
            assert!(replayed.lacks().is_some() || has_all(replayed), "{good_reads} {zero_reads}");
        }
    }
}

#[test]
fn a_shard_whose_roots_read_as_zeros_does_not_pass_for_a_new_one() {
    let (disk, roster, _) = with_unapplied_writes();
    let replayed = replay(&disk, &roster.to_string().parse().unwrap(), |drive| {
        drive.garbles = Some(Box::new(|_, data| data.fill(0)));
    });
    assert_eq!(replayed.lacks(), Some(Lack::All));
}

fn with_a_page_that_seems_rotten() -> Rig {
    let mut rig = with_two_writes();
    pass_a_checkpoint(&mut rig);
    let mut rig = rig.lose_power();
    let page = find_page(&rig.drive(), 10);
    let flip =
        move |blocks: Range<u64>, data: &mut [u8]| data[40] ^= u8::from(blocks.start == page);
    rig.drive().garbles = Some(Box::new(flip));
    assert_eq!(rig.read(VOLUME, SECOND), Err(Incomplete));
    rig
}

#[test]
fn a_page_outlasts_a_repair_from_a_replica_whose_page_seems_rotten_too_and_a_restart() {
    let [mut rig, mut peer] = [(); 2].map(|()| with_a_page_that_seems_rotten());
    let patch = peer.gather(VOLUME, rig.store.next_missing_block(VOLUME, 0).unwrap());
    rig.merge(VOLUME, patch);
    assert!(!rig.store.is_sound(VOLUME) && !rig.store.may_yet_read(VOLUME, 0));
    rig.rest(40);
    rig.flush();
    let mut rig = rig.restart(|drive| drive.garbles = None).unwrap();
    assert!(rig.read(VOLUME, SECOND) == Ok(payload(20, 4)), "the page is lost");
    repair(&mut peer, &mut rig);
    assert_eq!(peer.read(VOLUME, SECOND), Ok(payload(20, 4)));
}

/// The blocks are marked as damaged, and then folded into the page, which alone has their sums.
#[test]
fn a_page_outlasts_a_repair_that_has_only_damage_where_its_own_blocks_have_read_wrong() {
    let mut rig = with_two_writes();
    pass_a_checkpoint(&mut rig);
    let mut rig = rig.lose_power();
    assert!(rig.read(VOLUME, FIRST).is_ok());
    feign_rot(&mut rig.drive());
    let all = Vec::from_iter(Some(1..rig.next_index(VOLUME)));
    let mut patch = rig.gather(VOLUME, Want { extent: 0, gaps: all, ..Want::default() });
    assert!(patch.blocks.iter().all(|it| it.content == Content::Damaged));
    rig.rest(8);
    rig.flush();

    let mut rig = rig.restart(|drive| drive.garbles = None).unwrap();
    let one = Want { extent: 0, damaged: vec![1], ..Want::default() };
    feign_rot(&mut rig.drive());
    rig.gather(VOLUME, one.clone());
    patch.want = rig.store.next_missing_block(VOLUME, 0).unwrap();
    assert!(!patch.want.gaps.is_empty(), "the page does not seem rotten");
    rig.merge(VOLUME, patch);

    rig.drive().garbles = None;
    let content = &rig.gather(VOLUME, one).blocks[0].content;
    assert!(*content == Content::Data(payload(11, 1)), "the block is lost");
}

#[test]
fn a_page_that_seems_rotten_is_a_gap_to_repair_which_still_gets_the_later_writes() {
    let mut rig = with_a_page_that_seems_rotten();
    let (gaps, version) =
        (rig.store.next_missing_block(VOLUME, 0).unwrap().gaps, rig.next_index(VOLUME));
    rig.write(VOLUME, Blocks { first: 0, count: 1 }, 30);
    let all = Vec::from_iter(Some(1..version + 1));
    let patch = rig.gather(VOLUME, Want { extent: 0, gaps: all, damaged: vec![5], from: 0 });
    assert_eq!((patch.gaps, patch.applied), (gaps, version));
    let content = Content::Data(payload(30, 1));
    assert_eq!(patch.blocks, [PatchBlock { block: 0, version, content }]);
}

#[test]
fn a_page_that_seems_rotten_goes_once_all_its_blocks_are_overwritten() {
    let [mut rig, mut peer] = [(); 2].map(|()| with_a_page_that_seems_rotten());
    (0..256).step_by(64).for_each(|first| rig.write(VOLUME, Blocks { first, count: 64 }, 500));
    repair(&mut rig, &mut peer);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(500, 4)));
}

#[test]
fn a_drain_waits_for_a_page_that_seems_rotten_for_a_time() {
    assert_drain_loses_nothing(with_a_page_that_seems_rotten(), read_right_again);
}

#[test]
fn a_drain_ends_once_a_page_that_seems_rotten_is_repaired() {
    let mend = |rig: &mut Rig| repair(rig, &mut with_two_writes());
    assert_drain_loses_nothing(with_a_page_that_seems_rotten(), mend);
}

#[test]
fn a_page_that_seems_rotten_is_rebuilt_from_two_replicas_that_each_lack_another_write() {
    let (mut rig, mut peer) = (with_a_page_that_seems_rotten(), with_two_writes());
    let second = peer.next_index(VOLUME) - 1;
    // Repair asks again whenever what it wants has changed.
    for missed in [second - 1, second, second - 1] {
        let mut patch = peer.gather(VOLUME, rig.store.next_missing_block(VOLUME, 0).unwrap());
        patch.gaps.push(missed..missed + 1);
        patch.blocks.retain(|it| it.version != missed);
        rig.merge(VOLUME, patch);
        if rig.store.is_sound(VOLUME) {
            break;
        }
    }
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
}
