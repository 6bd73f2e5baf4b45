//! A read of cold data asks the drives for all that it needs at once, and checks it no less for that.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use baton_core::store::StoreEvent;
use baton_core::store::prelude::*;
use baton_proto::{Blocks, Payload, Record, SnapshotId, Take, Writer};
use baton_store::drive::Operation;

use crate::damage::{FIRST, VOLUME, find_page, pass_a_checkpoint, with_two_writes};
use crate::rig::{Rig, block, entry, payload, writer};

const SECOND_EXTENT: Blocks = Blocks { first: 256, count: 64 };

fn with_pages() -> Rig {
    let mut rig = with_two_writes();
    pass_a_checkpoint(&mut rig);
    rig.flush();
    rig
}

/// The drive answers only the reads that it was given before it had answered any.
fn read_in_one_trip(rig: Rig, blocks: Blocks) -> (Payload, usize) {
    let (mut rig, asked) = (rig.lose_power(), Rc::new(RefCell::new(BTreeSet::new())));
    let is_read = |it: &Operation| matches!(it, Operation::Read { .. });
    let noted = asked.clone();
    rig.drive().holds = Some(Box::new(move |it| {
        is_read(it) && (noted.borrow_mut().insert(it.range().start), true).1
    }));
    rig.store.read(1000, VOLUME, blocks);
    assert!(rig.store.poll_event(rig.now).is_none());
    let operations = asked.borrow().len();
    rig.drive().holds =
        Some(Box::new(move |it| is_read(it) && !asked.borrow().contains(&it.range().start)));
    let Some(StoreEvent::Read { result, .. }) = rig.store.poll_event(rig.now) else {
        panic!("it needs a second trip")
    };
    assert_eq!(rig.store.drive_sample(rig.now).reads, operations as u64);
    (result.unwrap(), operations)
}

#[test]
fn a_cold_block_and_its_page_are_read_together() {
    let read = read_in_one_trip(with_pages(), Blocks { first: 5, count: 1 });
    assert_eq!(read, (payload(21, 1), 2));
}

#[test]
fn so_are_the_blocks_and_pages_of_many_layers() {
    let mut rig = with_pages();
    for layer in 1..=5 {
        let index = rig.next_index(VOLUME);
        let writer = Writer { sequence: writer(index).sequence + 1 - layer, ..writer(index) };
        let blocks = Blocks { first: SECOND_EXTENT.first + 10 * layer as u32, count: 9 };
        let write =
            Record::Write { writer, blocks, payload: payload(100 * layer, 9), is_edge: false };
        let take = Record::Snapshot(Take { id: SnapshotId(layer), cut: 0 });
        for (index, record) in (index..).zip([take, write]) {
            rig.store.append(VOLUME, entry(index, record));
            rig.store.apply(VOLUME);
        }
        rig.rest(8);
    }
    let expected = rig.read(VOLUME, SECOND_EXTENT).unwrap();
    rig.flush();
    let (read, operations) = read_in_one_trip(rig, SECOND_EXTENT);
    assert_eq!(read, expected);
    let runs = 11;
    assert!(operations > runs + 2, "{operations} reads: the cache could hold all of its pages");
}

#[test]
fn so_are_a_loose_block_and_its_page() {
    let mut rig = with_pages();
    let snapshot = rig.next_index(VOLUME);
    rig.store.append(VOLUME, entry(snapshot, Record::Snapshot(Take { id: SnapshotId(1), cut: 0 })));
    rig.store.apply(VOLUME);
    for unit in 0..16 {
        let (writer, payload) = (writer(snapshot + u64::from(unit)), payload(500, 8));
        let blocks = Blocks { first: 16 * unit, count: 8 };
        let write = Record::Write { writer, blocks, payload, is_edge: false };
        rig.store.append(VOLUME, entry(rig.next_index(VOLUME), write));
        rig.store.apply(VOLUME);
    }
    rig.rest(8);
    rig.flush();
    assert_eq!(rig.store.stats().loose_blocks, 128);
    assert_eq!(read_in_one_trip(rig, Blocks { first: 37, count: 1 }), (payload(505, 1), 2));
}

#[test]
fn a_write_home_that_the_drive_lost_is_found_out() {
    let (mut rig, one) = (with_pages(), Blocks { first: SECOND_EXTENT.first, count: 1 });
    let home = rig.drive().find(&block(3000))[0];
    rig.commit(VOLUME, Blocks { count: 8, ..one }, 70);
    rig.rest(8);
    rig.flush();
    assert!(rig.drive().platter.blocks[&home][..] == block(70));
    let mut rig = rig.lose_power();
    rig.drive().platter.blocks.get_mut(&home).unwrap().copy_from_slice(&block(3000));
    assert!(rig.read(VOLUME, one).is_err());
    assert_eq!(rig.store.stats().damaged_blocks, 1);
}

#[test]
fn a_block_that_is_replaced_while_its_page_is_read_is_not_taken_for_damaged() {
    let mut rig = with_pages().lose_power();
    let page = find_page(&rig.drive(), 10);
    rig.drive().hold_reads(page);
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
fn a_bad_sector_in_a_cold_read_costs_only_its_own_block() {
    let mut rig = with_pages().lose_power();
    let home = rig.drive().find(&block(3007))[0];
    rig.drive().unreadable = Some(home);
    assert!(rig.read(VOLUME, SECOND_EXTENT).is_err());
    assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().damaged, [7]);
}
