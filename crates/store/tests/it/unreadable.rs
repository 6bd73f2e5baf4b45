//! A copy that the disk fails to read is kept until a better one is in hand.

use std::time::Duration;

use baton_core::store::{Flawed, Store};
use baton_proto::Blocks;
use baton_proto::peer::{Content, Want};

use crate::damage::{FIRST, SECOND, VOLUME};
use crate::damage::{find_page, pass_a_checkpoint, repair, with_two_writes};
use crate::memory_disk::MemoryDisk;
use crate::rig::{Rig, block, payload};

fn with_unreadable_block() -> Rig {
    let mut rig = with_two_writes();
    let disk = rig.store.disk_mut();
    disk.unreadable = Some(disk.find(&block(11))[0]);
    assert_eq!(rig.read(VOLUME, FIRST), Err(Flawed));
    rig
}

fn with_unreadable_page() -> Rig {
    let mut rig = with_two_writes();
    pass_a_checkpoint(&mut rig);
    let mut rig = rig.restart(|disk| disk.unreadable = Some(find_page(disk, 10))).unwrap();
    assert_eq!(rig.read(VOLUME, FIRST), Err(Flawed));
    rig
}

/// Enough for the cleaner to want every segment several times over.
fn churn(rig: &mut Rig) {
    let before = rig.store.stats().cleaned_segments;
    for fill in 1..200 {
        rig.write(VOLUME, Blocks { first: 256, count: 32 }, 1000 * fill);
        rig.flush();
        (0..20).for_each(|_| rig.turn(Duration::from_millis(5)));
    }
    assert!(rig.store.stats().cleaned_segments > before + 20);
}

#[test]
fn what_could_not_be_read_is_there_once_the_disk_recovers_whatever_the_cleaner_did() {
    for mut rig in [with_unreadable_block(), with_unreadable_page()] {
        churn(&mut rig);
        rig.store.disk_mut().unreadable = None;
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
        assert_eq!(rig.store.flawed_extents(VOLUME), 0);
        assert_eq!(rig.lose_power().read(VOLUME, SECOND), Ok(payload(20, 4)));
    }
}

#[test]
fn an_unreadable_block_costs_its_neighbours_nothing() {
    let mut rig = with_unreadable_block();
    assert_eq!(rig.store.next_flaw(VOLUME, 0).unwrap().damaged, [1]);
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
fn an_unreadable_page_is_not_given_up_for_a_patch_that_lacks_some_of_it() {
    let (mut rig, mut peer) = (with_unreadable_page(), with_two_writes());
    let whole = peer.gather(VOLUME, rig.store.next_flaw(VOLUME, 0).unwrap());
    let (mut behind, mut damaged) = (whole.clone(), whole);
    (behind.applied, behind.blocks) = (3, Vec::new());
    damaged.blocks[0].content = Content::Damaged;
    [behind, damaged].into_iter().for_each(|patch| rig.merge(VOLUME, patch));
    rig.store.disk_mut().unreadable = None;
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn a_power_cut_while_an_unreadable_page_is_replaced_costs_no_copy() {
    // So many blocks that the patch takes several commits.
    let runs = [0, 64, 128, 192].map(|first| Blocks { first, count: 64 });
    let fill = |run: Blocks| 10 + u64::from(run.first);
    for turns in 0..12 {
        let [mut rig, mut peer] = [(); 2].map(|()| {
            let mut rig = Rig::tiny();
            rig.create(VOLUME);
            runs.into_iter().for_each(|run| rig.write(VOLUME, run, fill(run)));
            rig
        });
        pass_a_checkpoint(&mut rig);
        let mut rig = rig.restart(|disk| disk.unreadable = Some(find_page(disk, 10))).unwrap();
        assert_eq!(rig.read(VOLUME, FIRST), Err(Flawed));
        let patch = peer.gather(VOLUME, rig.store.next_flaw(VOLUME, 0).unwrap());
        rig.merge(VOLUME, patch);
        (0..turns).for_each(|_| rig.turn(Duration::from_micros(500)));

        rig.store.disk_mut().unreadable = None;
        let mut rig = rig.lose_power();
        for run in runs {
            assert_eq!(rig.read(VOLUME, run), Ok(payload(fill(run), 64)), "after {turns} turns");
        }
    }
}

#[test]
fn another_replica_is_told_that_a_block_is_bad_only_once_it_has_long_been_unreadable() {
    let mut rig = with_unreadable_block();
    let want = Want { extent: 0, gaps: Vec::new(), damaged: vec![1] };
    let patch = rig.gather(VOLUME, want.clone());
    assert_eq!((patch.applied, patch.blocks.len()), (0, 0));
    rig.turn(Duration::from_secs(31));
    assert!(rig.gather(VOLUME, want.clone()).blocks.is_empty(), "it believed a jump of the clock");
    (0..30).for_each(|_| rig.turn(Duration::from_secs(1)));
    assert_eq!(rig.gather(VOLUME, want).blocks[0].content, Content::Damaged);
}

#[test]
fn one_read_that_comes_back_wrong_costs_no_copy() {
    let data = |disk: &MemoryDisk| disk.find(&block(11))[0];
    for place in [data, |disk: &MemoryDisk| find_page(disk, 10)] {
        for meet_it in [churn, |rig: &mut Rig| drop(rig.read(VOLUME, FIRST))] {
            let mut rig = with_two_writes();
            pass_a_checkpoint(&mut rig);
            let mut rig = rig.lose_power();
            rig.store.disk_mut().misread = Some(place(rig.store.disk()));
            meet_it(&mut rig);
            assert_eq!(rig.store.disk().misread, None);
            assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
        }
    }
}
