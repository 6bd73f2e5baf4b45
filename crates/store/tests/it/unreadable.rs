//! A copy that the disk fails to read is kept until a better one is in hand.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_core::store::{Incomplete, Vote};
use baton_proto::peer::{Content, Want};
use baton_proto::{Blocks, Payload};
use baton_store::drive::Operation;
use baton_store::{Config, LABEL_BLOCKS};

use crate::damage::{FIRST, SECOND, VOLUME};
use crate::damage::{eager_to_fold, find_page, pass_a_checkpoint, repair, with_two_writes};
use crate::memory_disk::{Drive, MemoryDisk};
use crate::rig::{Rig, block, payload};

fn with_unreadable_block() -> Rig {
    let mut rig = with_two_writes();
    {
        let disk = &mut *rig.drive();
        disk.unreadable = Some(disk.find(&block(11))[0]);
    }
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    rig
}

fn with_unreadable_page() -> Rig {
    let mut rig = with_two_writes();
    pass_a_checkpoint(&mut rig);
    let mut rig = rig.restart(|disk| disk.unreadable = Some(find_page(disk, 10))).unwrap();
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    rig
}

/// Enough for write-back to want every segment several times over.
fn churn(rig: &mut Rig) {
    let before = rig.store.stats().written_back_segments;
    for fill in 1..200 {
        rig.commit(VOLUME, Blocks { first: 257, count: 30 }, 1000 * fill);
        (0..20).for_each(|_| rig.turn(Duration::from_millis(5)));
    }
    assert!(rig.store.stats().written_back_segments > before + 20);
}

#[test]
fn what_could_not_be_read_is_there_once_the_disk_recovers_whatever_write_back_did() {
    for mut rig in [with_unreadable_block(), with_unreadable_page()] {
        churn(&mut rig);
        rig.drive().unreadable = None;
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
        assert_eq!(rig.store.incomplete_extents(VOLUME), 0);
        assert_eq!(rig.lose_power().read(VOLUME, SECOND), Ok(payload(20, 4)));
    }
}

#[test]
fn an_unreadable_block_costs_its_neighbours_nothing() {
    let mut rig = with_unreadable_block();
    assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().damaged, [1]);
    assert_eq!(rig.read(VOLUME, Blocks { first: 2, count: 2 }), Ok(payload(12, 2)));
}

#[test]
fn what_stays_unreadable_is_replaced_from_another_replica() {
    for mut rig in [with_unreadable_block(), with_unreadable_page()] {
        repair(&mut rig, &mut with_two_writes());
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
    }
}

#[test]
fn a_whole_unit_that_was_unreadable_is_sound_as_soon_as_it_is_replaced() {
    let unit = Blocks { first: 16, count: 16 };
    let [mut rig, mut peer] = [(); 2].map(|()| {
        let mut rig = Rig::tiny();
        rig.create(VOLUME);
        rig.commit(VOLUME, unit, 10);
        rig
    });
    rig.drive().is_dead = true;
    assert_eq!(rig.read(VOLUME, unit), Err(Incomplete));
    rig.drive().is_dead = false;
    let want = rig.store.next_missing_block(VOLUME, 0).unwrap();
    rig.merge(VOLUME, peer.gather(VOLUME, want));
    assert_eq!(rig.store.next_missing_block(VOLUME, 0), None);
}

#[test]
fn an_unreadable_page_is_not_given_up_for_a_patch_that_lacks_some_of_it() {
    let (mut rig, mut peer) = (with_unreadable_page(), with_two_writes());
    let whole = peer.gather(VOLUME, rig.store.next_missing_block(VOLUME, 0).unwrap());
    let (mut behind, mut damaged) = (whole.clone(), whole);
    (behind.applied, behind.blocks) = (3, Vec::new());
    damaged.blocks[0].content = Content::Damaged;
    [behind, damaged].into_iter().for_each(|patch| rig.merge(VOLUME, patch));
    rig.drive().unreadable = None;
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn an_unreadable_page_is_not_given_up_for_a_patch_that_was_damaged_on_its_way() {
    let (mut rig, mut peer) = (with_unreadable_page(), with_two_writes());
    let mut patch = peer.gather(VOLUME, rig.store.next_missing_block(VOLUME, 0).unwrap());
    patch.blocks[0].content = Content::Data(Payload { data: block(99).into(), ..payload(10, 1) });
    rig.merge(VOLUME, patch);
    rig.drive().unreadable = None;
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn a_power_cut_while_an_unreadable_page_is_replaced_costs_no_copy() {
    // So many blocks that the patch takes several commits.
    let runs = [0, 64, 128, 192].map(|first| Blocks { first, count: 64 });
    let fill = |run: Blocks| 10 + u64::from(run.first);
    for turns in 0..12 {
        let [mut rig, mut peer] = [(); 2].map(|()| {
            let mut rig = eager_to_fold();
            rig.create(VOLUME);
            runs.into_iter().for_each(|run| rig.write(VOLUME, run, fill(run)));
            rig
        });
        pass_a_checkpoint(&mut rig);
        let mut rig = rig.restart(|disk| disk.unreadable = Some(find_page(disk, 10))).unwrap();
        assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
        let patch = peer.gather(VOLUME, rig.store.next_missing_block(VOLUME, 0).unwrap());
        rig.merge(VOLUME, patch);
        (0..turns).for_each(|_| rig.turn(Duration::from_micros(500)));

        rig.drive().unreadable = None;
        let mut rig = rig.lose_power();
        for run in runs {
            assert_eq!(rig.read(VOLUME, run), Ok(payload(fill(run), 64)), "after {turns} turns");
        }
    }
}

#[test]
fn wherever_the_log_ends_in_a_pages_replacement_no_copy_is_lost_and_no_gap_closes_early() {
    let runs = [0, 64, 128, 192].map(|first| Blocks { first, count: 64 });
    let [mut rig, mut peer] = [(); 2].map(|()| {
        let mut rig = eager_to_fold();
        rig.create(VOLUME);
        runs.into_iter().for_each(|run| rig.write(VOLUME, run, 10 + u64::from(run.first)));
        pass_a_checkpoint(&mut rig);
        rig
    });
    // It misses one write, and has the next.
    peer.write(VOLUME, runs[3], 5000);
    let state = peer.store.state(VOLUME).unwrap().clone();
    rig.store.install(VOLUME, Vote::default(), state, &[0].into());
    [&mut rig, &mut peer].into_iter().for_each(|rig| rig.write(VOLUME, SECOND, 6000));
    rig.flush();
    let blocks = |rig: &mut Rig| {
        let all = Want { extent: 0, gaps: Vec::new(), damaged: (0..=u8::MAX).collect(), from: 0 };
        rig.gather(VOLUME, all).blocks
    };
    let (old, new) = (blocks(&mut rig), blocks(&mut peer));

    let mut rig = rig.restart(|disk| disk.unreadable = Some(find_page(disk, 10))).unwrap();
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    let mut platter = rig.drive().platter.clone();
    rig.drive().history = Some(Vec::new());
    repair(&mut rig, &mut peer);
    rig.flush();

    let mut was_whole = BTreeSet::new();
    let history = rig.drive().history.take().unwrap();
    for (number, block) in history {
        platter.blocks.insert(number, block);
        let disk = MemoryDisk::new(1);
        disk.drive().platter = platter.clone();
        let mut rig = Rig::open(vec![disk], Config::tiny()).unwrap();
        let (found, is_whole) = (blocks(&mut rig), rig.store.incomplete_extents(VOLUME) == 0);
        assert!((0..256).all(|at| found[at] == new[at] || (found[at] == old[at] && !is_whole)));
        was_whole.insert(is_whole);
    }
    assert_eq!(was_whole.len(), 2);
}

#[test]
fn another_replica_is_told_that_a_block_is_bad_only_once_it_has_long_been_unreadable() {
    let mut rig = with_unreadable_block();
    let want = Want { extent: 0, gaps: Vec::new(), damaged: vec![1], from: 0 };
    let patch = rig.gather(VOLUME, want.clone());
    assert_eq!((patch.applied, patch.blocks.len()), (0, 0));
    rig.turn(Duration::from_secs(31));
    assert!(rig.gather(VOLUME, want.clone()).blocks.is_empty(), "it believed a jump of the clock");
    (0..30).for_each(|_| rig.turn(Duration::from_secs(1)));
    assert_eq!(rig.gather(VOLUME, want).blocks[0].content, Content::Damaged);
}

/// W271.
#[test]
fn a_drive_counts_as_out_while_it_fails_every_read_and_not_for_a_bad_sector() {
    let mut rig = with_unreadable_block();
    let is_out_after_a_read = |rig: &mut Rig| {
        assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
        rig.rest(1);
        rig.store.usage().has_lapsed_drive
    };
    assert!(!is_out_after_a_read(&mut rig));
    rig.drive().spoil(&LABEL_BLOCKS[..1], &[]);
    assert!(!is_out_after_a_read(&mut rig), "one copy of its label is only a sector");
    rig.drive().refuses = Some(Box::new(|it| matches!(it, Operation::Read { .. })));
    assert!(is_out_after_a_read(&mut rig));
    rig.drive().refuses = None;
    assert!(!is_out_after_a_read(&mut rig));

    let mut count = 0u64;
    rig.drive().unreadable = None;
    rig.drive().garbles = Some(Box::new(move |_, bytes| {
        count += 1;
        bytes.chunks_mut(8).for_each(|word| word.copy_from_slice(&count.to_le_bytes()));
    }));
    assert!(is_out_after_a_read(&mut rig), "it gives other bytes each time");
}

/// W601.
#[test]
fn a_drive_that_reads_as_zeros_throughout_is_out_and_none_of_its_blocks_is_taken_for_rotten() {
    let mut rig = with_two_writes();
    rig.drive().garbles = Some(Box::new(|_, bytes| bytes.fill(0)));
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    assert!(rig.store.may_yet_read(VOLUME, 0), "the read would be refused");
    rig.rest(40);
    assert!(rig.store.has_unread(VOLUME, 0) && rig.store.usage().has_lapsed_drive);
    assert_eq!(rig.store.stats().damaged_blocks, 0);
    rig.drive().garbles = None;
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
    assert_eq!(rig.store.incomplete_extents(VOLUME), 0);
}

#[test]
fn rot_is_known_for_that_though_one_copy_of_the_label_is_rotten_too() {
    let mut rig = with_two_writes();
    let rotten = [rig.drive().find(&block(11))[0], LABEL_BLOCKS[0]];
    rotten.iter().for_each(|at| rig.drive().platter.blocks.get_mut(at).unwrap().fill(1));
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    assert_eq!((rig.store.stats().damaged_blocks, rig.store.has_unread(VOLUME, 0)), (1, false));
}

#[test]
fn a_block_is_waited_for_however_long_its_neighbour_has_been_unreadable() {
    let mut rig = with_unreadable_block();
    (0..31).for_each(|_| rig.turn(Duration::from_secs(1)));
    {
        let disk = &mut *rig.drive();
        disk.unreadable = Some(disk.find(&block(21))[0]);
    }
    let patch = rig.gather(VOLUME, Want { extent: 0, gaps: Vec::new(), damaged: vec![5], from: 0 });
    assert_eq!((patch.applied, patch.blocks.len()), (0, 0));
}

#[test]
fn one_read_that_comes_back_wrong_costs_no_copy() {
    let data = |disk: &Drive| disk.find(&block(11))[0];
    for place in [data, |disk: &Drive| find_page(disk, 10)] {
        for meet_it in [churn, |rig: &mut Rig| drop(rig.read(VOLUME, FIRST))] {
            let mut rig = with_two_writes();
            pass_a_checkpoint(&mut rig);
            let mut rig = rig.lose_power();
            let misread = Some(place(&rig.drive()));
            rig.drive().misread = misread;
            meet_it(&mut rig);
            assert_eq!(rig.drive().misread, None);
            assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
        }
    }
}

#[test]
fn one_read_of_the_log_that_comes_back_wrong_costs_write_back_no_copy() {
    let mut rig = with_two_writes();
    rig.rest(3);
    let logged = rig.drive().find(&block(11))[0];
    (0..19).for_each(|_| rig.turn(Duration::from_millis(100)));
    rig.drive().misread = Some(logged);
    rig.rest(8);
    assert_eq!((rig.drive().misread, rig.store.stats().written_back_blocks), (None, 8));
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn an_unreadable_block_in_the_checkpoints_own_segment_does_not_fill_the_log() {
    let config = Config { checkpoint_bytes: 1 << 30, ..Config::tiny() };
    let mut rig = Rig::open(vec![MemoryDisk::new(1)], config).unwrap();
    rig.create(VOLUME);
    rig.commit(VOLUME, FIRST, 10);
    let logged = rig.drive().find(&block(11))[0];
    rig.drive().unreadable = Some(logged);
    churn(&mut rig);
}

#[test]
fn an_unreadable_page_is_not_read_over_and_over_for_the_sake_of_a_fold() {
    let mut rig = with_unreadable_page();
    rig.commit(VOLUME, Blocks { first: 64, count: 64 }, 100);
    let before = rig.store.stats().device.errors;
    rig.rest(5);
    let errors = rig.store.stats().device.errors - before;
    assert!(errors < 50, "{errors} failed reads in 5 s");
}
