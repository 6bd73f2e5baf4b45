//! What must be durable, or finished, before what. Each test holds one operation back, or cuts the
//! power at every turn.

use std::time::Duration;

use baton_core::store::StoreEvent;
use baton_core::store::prelude::*;
use baton_proto::peer::{Content, Patch, PatchBlock, Want};
use baton_proto::{Blocks, Outcome, Record, VolumeId};
use baton_store::drive::Operation;

use crate::damage::{FIRST, SECOND, VOLUME, with_two_writes};
use crate::memory_disk::{HOMES, LOGS};
use crate::rig::{Rig, block, entry, payload, write_entry};

const OTHER: VolumeId = VolumeId(2);
const TURN: Duration = Duration::from_millis(5);

fn unit(number: u32) -> Blocks {
    Blocks { first: 16 * number, count: 16 }
}

/// With both writes at home, and the number of the first's first block there.
fn at_home() -> (Rig, u64) {
    let mut rig = with_two_writes();
    rig.create(OTHER);
    rig.rest(8);
    let home = rig.drive().find(&block(10))[0];
    assert!(HOMES.contains(&home));
    (rig, home)
}

fn tear(rig: Rig) -> Rig {
    let rig = rig.restart(|drive| drive.tear(0.5)).unwrap();
    assert!(!rig.store.recovery().has_lost_writes());
    rig
}

#[test]
fn a_commit_is_flushed_only_with_its_direct_writes_and_without_them_it_is_void() {
    let (mut rig, _) = at_home();
    rig.drive().hold_writes(HOMES);
    rig.write(VOLUME, unit(0), 100);
    let position = rig.store.sync();
    rig.rest(1);
    assert!(rig.store.flushed() < position);
    assert_eq!(rig.read(VOLUME, unit(0)), Ok(payload(100, 16)));
    assert_eq!(tear(rig).read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn later_frames_are_written_beside_a_direct_write_and_are_void_without_it() {
    for lands in [false, true] {
        let (mut rig, _) = at_home();
        rig.drive().hold_writes(HOMES);
        rig.write(OTHER, unit(0), 100);
        let position = rig.store.sync();
        for fill in [200, 300, 400] {
            rig.rest(1);
            rig.write(VOLUME, FIRST, fill);
        }
        rig.rest(1);
        assert!(!rig.drive().find(&block(400)).is_empty() && rig.store.flushed() < position);
        if lands {
            rig.drive().hold_writes(LOGS..u64::MAX);
            rig.flush();
        }
        let mut rig = tear(rig);
        // The next run writes over some of the frames that were left ahead.
        for _ in 0..2 {
            assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(if lands { 400 } else { 10 }, 4)));
            rig.commit(OTHER, FIRST, 500);
            rig = tear(rig);
        }
    }
}

#[test]
fn a_direct_write_does_not_wait_for_the_commit_before_its_own() {
    let (mut rig, _) = at_home();
    rig.drive().hold_writes(LOGS..u64::MAX);
    rig.write(OTHER, FIRST, 30);
    rig.rest(1);
    rig.write(VOLUME, unit(0), 100);
    rig.rest(1);
    assert!(HOMES.contains(&rig.drive().find(&block(100))[0]));
    assert_eq!(tear(rig).read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn a_direct_write_is_durable_once_it_is_flushed() {
    let (mut rig, _) = at_home();
    rig.commit(VOLUME, unit(0), 100);
    assert_eq!(tear(rig).read(VOLUME, unit(0)), Ok(payload(100, 16)));
}

#[test]
fn a_direct_write_that_fails_is_flushed_only_once_a_restart_would_find_its_data_elsewhere() {
    let mut outcomes = Vec::new();
    for (turns, applies) in (0..10).flat_map(|turns| [(turns, false), (turns, true)]) {
        let (mut rig, _) = at_home();
        let next_unit = rig.drive().platter.blocks.range(HOMES).next_back().unwrap().0 / 16 + 1;
        rig.drive().unwritable = Some(16 * next_unit);
        rig.drive().loses_failed_writes = true;
        let position = rig.store.append(VOLUME, write_entry(rig.next_index(VOLUME), unit(1), 100));
        if applies {
            rig.store.apply(VOLUME);
        }
        (0..turns).for_each(|_| rig.turn(TURN));
        let is_flushed = rig.store.flushed() >= position;
        assert!(!is_flushed || rig.store.stats().relogged_blocks == 16);

        let mut rig = tear(rig);
        if !rig.store.unapplied(VOLUME).is_empty() {
            rig.store.apply(VOLUME);
        }
        let is_kept = rig.read(VOLUME, unit(1)).unwrap() == payload(100, 16);
        assert!(is_kept || !is_flushed, "after {turns} turns");
        outcomes.push(is_flushed);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_block_goes_home_only_once_its_apply_is_durable() {
    let (mut rig, _) = at_home();
    let index = rig.next_index(VOLUME);
    rig.store.append(VOLUME, write_entry(index, FIRST, 30));
    // They take the log past that entry's segment.
    (0..10).for_each(|_| rig.commit(OTHER, Blocks { first: 0, count: 15 }, 100));
    rig.drive().hold_writes(LOGS..u64::MAX);
    rig.store.apply(VOLUME);
    rig.rest(8);

    let mut rig = rig.restart(|_| {}).unwrap();
    assert_eq!(rig.store.unapplied(VOLUME).len(), 1);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn the_log_hides_a_torn_home_or_page_whenever_the_power_fails() {
    let mut written_back = 0;
    for turns in 0..25 {
        let (mut rig, _) = at_home();
        rig.commit(VOLUME, FIRST, 30);
        rig.commit(VOLUME, Blocks { first: 8, count: 8 }, 40);
        let before = rig.store.stats();
        rig.turn(Duration::from_secs(6));
        for _ in 0..turns {
            rig.store.sync();
            rig.turn(TURN);
        }
        written_back += u32::from(rig.store.stats().pages_written > before.pages_written);
        let mut rig = tear(rig);
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(30, 4)), "after {turns} turns");
        assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)), "after {turns} turns");
    }
    assert!((3..22).contains(&written_back));
}

#[test]
fn a_flush_that_fails_elsewhere_on_the_drive_voids_a_write_back() {
    let (mut rig, home) = at_home();
    rig.drive().holds = Some(Box::new(|it| matches!(it, Operation::Flush)));
    rig.commit(VOLUME, FIRST, 30);
    rig.rest(6);
    assert!(rig.drive().platter.blocks[&home][..] == block(30));
    rig.drive().fail_flush();
    rig.drive().holds = None;
    rig.rest(20);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(30, 4)));
}

#[test]
fn a_read_of_a_home_that_write_back_overtakes_is_answered_and_finds_no_damage() {
    let (mut rig, home) = at_home();
    rig.drive().hold_reads(home);
    rig.store.read(1000, VOLUME, FIRST);
    rig.commit(VOLUME, FIRST, 30);
    rig.rest(8);
    rig.drive().holds = None;
    rig.rest(1);
    let [StoreEvent::Read { result: Ok(read), .. }] = &rig.events[..] else {
        panic!("{:?}", rig.events)
    };
    assert!([payload(10, 4), payload(30, 4)].contains(read));
    assert!(rig.store.is_sound(VOLUME));
}

#[test]
fn a_home_that_is_trimmed_while_write_back_is_writing_it_is_not_reused_till_that_ends() {
    let (mut rig, home) = at_home();
    rig.drive().holds = Some(Box::new(
        move |it| matches!(it, Operation::Write { offset, durable: false, .. } if *offset == home * 4096),
    ));
    rig.commit(VOLUME, FIRST, 30);
    rig.rest(6);
    rig.zero(VOLUME, unit(0));
    rig.rest(3);
    (0..32).for_each(|number| rig.commit(OTHER, unit(number), 100));
    rig.drive().holds = None;
    rig.rest(1);
    (0..32).for_each(|number| assert_eq!(rig.read(OTHER, unit(number)), Ok(payload(100, 16))));
}

#[test]
fn a_home_that_is_let_go_before_write_back_has_read_its_blocks_is_not_written() {
    let (mut rig, _) = at_home();
    rig.commit(VOLUME, FIRST, 30);
    let logged = rig.drive().find(&block(30))[0];
    rig.drive().hold_reads(logged);
    rig.rest(6);
    rig.commit(VOLUME, unit(0), 50);
    rig.rest(3);
    (0..32).for_each(|number| rig.commit(OTHER, unit(number), 100));
    rig.drive().holds = None;
    rig.rest(1);
    (0..32).for_each(|number| assert_eq!(rig.read(OTHER, unit(number)), Ok(payload(100, 16))));
    assert_eq!(rig.read(VOLUME, unit(0)), Ok(payload(50, 16)));
}

/// A restart checks the last commit's direct writes, even those that it overwrote itself.
#[test]
fn a_unit_of_the_last_commit_is_not_reused_until_another_attests_that() {
    let (mut rig, _) = at_home();
    rig.write(VOLUME, unit(1), 100);
    rig.commit(VOLUME, unit(1), 200);
    rig.drive().hold_writes(LOGS..u64::MAX);
    rig.turn(TURN);
    (0..3).for_each(|number| rig.write(OTHER, unit(number), 300));
    rig.rest(1);
    assert_eq!(tear(rig).read(VOLUME, unit(1)), Ok(payload(200, 16)));
}

#[test]
fn an_entry_that_is_replaced_or_fenced_touches_no_live_unit_and_frees_its_own() {
    let (mut rig, _) = at_home();
    let (used_bytes, index) = (rig.pool.status().used_bytes, rig.next_index(VOLUME));
    let blocks = Blocks { first: 0, count: 64 };
    rig.store.append(VOLUME, write_entry(index, blocks, 100));
    rig.flush();
    assert_eq!(rig.pool.status().used_bytes, used_bytes + (256 << 10));

    let mut rig = tear(rig);
    assert_eq!(rig.pool.status().used_bytes, used_bytes + (256 << 10));
    let mut record = write_entry(index, blocks, 200).record;
    let Record::Write { writer, .. } = &mut record else { unreachable!() };
    writer.grant.generation.0 -= 1;
    rig.store.append(VOLUME, entry(index, record));
    assert_ne!(rig.store.apply(VOLUME), Outcome::Applied);
    rig.rest(3);
    assert_eq!(rig.pool.status().used_bytes, used_bytes);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn a_restart_never_sends_an_old_block_home_over_a_newer_one() {
    let (mut rig, _) = at_home();
    rig.commit(VOLUME, FIRST, 30);
    rig.commit(VOLUME, unit(0), 100);
    rig.commit(VOLUME, SECOND, 40);
    rig.zero(VOLUME, SECOND);
    rig.flush();
    for _ in 0..2 {
        rig = tear(rig);
        rig.rest(8);
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(100, 4)));
        assert!(rig.read(VOLUME, SECOND).unwrap().data.iter().all(|byte| *byte == 0));
    }
}

#[test]
fn a_block_that_is_ahead_of_the_applied_entry_outlasts_the_replacement_of_its_unit() {
    let (mut rig, _) = at_home();
    let ahead = PatchBlock { block: 0, version: 1000, content: Content::Data(payload(30, 1)) };
    let want = Want { extent: 0, gaps: Vec::new(), damaged: Vec::new(), from: 0 };
    rig.merge(
        VOLUME,
        Patch { want, applied: 0, gaps: Vec::new(), blocks: vec![ahead], ..Patch::default() },
    );
    rig.rest(8);
    rig.commit(VOLUME, unit(0), 100);
    assert_eq!(tear(rig).read(VOLUME, Blocks { first: 0, count: 1 }), Ok(payload(30, 1)));
}

#[test]
fn a_direct_write_can_be_rescued_however_long_it_takes_to_fail() {
    let (mut rig, _) = at_home();
    rig.drive().holds = Some(Box::new(
        |it| matches!(it, Operation::Write { durable: true, buffer, .. } if buffer[..4096] == block(100)),
    ));
    rig.write(VOLUME, unit(0), 100);
    rig.rest(2);
    rig.drive().holds = None;
    rig.drive().loses_failed_writes = true;
    rig.drive().failures = 1.0;
    rig.turn(TURN);
    rig.drive().failures = 0.0;
    rig.flush();
    assert_eq!(rig.store.stats().rescues, 1);
    assert_eq!(tear(rig).read(VOLUME, unit(0)), Ok(payload(100, 16)));
}

#[test]
fn a_commit_that_takes_a_detour_waits_for_the_root_that_names_it() {
    let mut rig = with_two_writes();
    let next = rig.drive().find(&block(23))[0] + 1;
    rig.drive().unwritable = Some(next);
    rig.drive().loses_failed_writes = true;
    rig.drive().hold_writes(0..HOMES.start);
    rig.write(VOLUME, FIRST, 30);
    let position = rig.store.sync();
    rig.rest(1);
    assert!(rig.store.stats().detours == 1 && rig.store.flushed() < position);
    rig.drive().holds = None;
    rig.flush();
    assert_eq!(tear(rig).read(VOLUME, FIRST), Ok(payload(30, 4)));
}
