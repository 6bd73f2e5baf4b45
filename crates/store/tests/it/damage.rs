//! Damaged data is refused and can be repaired; a damaged log is never taken for a whole one.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_core::store::{Incomplete, StoreEvent, Vote};
use baton_proto::peer::Want;
use baton_proto::{Blocks, Payload, Record, ReplicaId, Version, VolumeId};
use baton_store::{Config, PoolError, SumKey};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::memory_disk::{Drive, HOMES, MemoryDisk, MemoryQueue};
use crate::rig::{Rig, Setup, block, entry, payload, write_entry, writer};

pub const VOLUME: VolumeId = VolumeId(1);
pub const FIRST: Blocks = Blocks { first: 0, count: 4 };
pub const SECOND: Blocks = Blocks { first: 4, count: 4 };

/// A store that gives a page even to an extent with few blocks.
pub fn eager_to_fold() -> Rig {
    Rig::open(vec![MemoryDisk::new(1)], Config { deltas: 0, ..Config::tiny() }).unwrap()
}

pub fn with_two_writes() -> Rig {
    let mut rig = eager_to_fold();
    // So that its first checkpoint lies before them.
    rig.rest(1);
    rig.create(VOLUME);
    for (blocks, fill) in [(FIRST, 10), (SECOND, 20)] {
        rig.write(VOLUME, blocks, fill);
        rig.flush();
    }
    rig
}

fn damage(disk: &mut Drive, fill: u64) {
    disk.find(&block(fill)).into_iter().for_each(|number| disk.flip_bit(number));
}

/// The header of the frame whose payload starts with this block.
fn damage_header(disk: &mut Drive, fill: u64) {
    disk.flip_bit(disk.find(&block(fill))[0] - 1);
}

pub fn repair(rig: &mut Rig, from: &mut Rig) {
    let want = rig.store.next_missing_block(VOLUME, 0).unwrap();
    let patch = from.gather(VOLUME, want);
    rig.merge(VOLUME, patch);
    assert_eq!(rig.store.incomplete_extents(VOLUME), 0);
}

/// Writes to another extent, and waits until all is at home, in pages and in a checkpoint.
pub fn pass_a_checkpoint(rig: &mut Rig) {
    rig.flush();
    let before = rig.store.stats().checkpoints;
    for fill in 1..=3 {
        rig.write(VOLUME, Blocks { first: 256, count: 64 }, 1000 * fill);
    }
    rig.rest(8);
    assert!(rig.store.stats().checkpoints > before);
}

pub fn sum_key(disk: &Drive, version: Version) -> SumKey {
    // The first shard's root follows the label. After its CRC come its head and the salt.
    let (_, salt): ((u64, u64, bool), u64) =
        postcard::from_bytes(&disk.platter.blocks[&1][4..]).unwrap();
    SumKey::new(salt, version)
}

/// The pages, old and current, of the extent that starts with this block.
fn pages(disk: &Drive, fill: u64) -> Vec<u64> {
    let Payload { data, sums } = payload(fill, 1);
    let sum = sum_key(disk, Version::NEWEST).convert(&data, sums[0]).to_bytes();
    let pages = disk.platter.blocks.range(HOMES).filter(|(_, block)| block[8..16] == sum);
    pages.map(|(number, _)| *number).collect()
}

pub fn find_page(disk: &Drive, fill: u64) -> u64 {
    *pages(disk, fill).last().expect("the extent has a page")
}

fn damage_page(disk: &mut Drive, fill: u64) {
    disk.flip_bit(find_page(disk, fill));
}

fn lose_first_page(rig: Rig) -> Rig {
    rig.restart(|disk| damage_page(disk, 10)).unwrap()
}

#[test]
fn a_damaged_block_is_refused_remembered_and_repaired() {
    let mut rig = with_two_writes();
    damage(&mut rig.drive(), 11);
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    assert!(matches!(rig.events[..], [StoreEvent::Damaged { volume: VOLUME }]));
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
    rig.flush();

    let mut rig = rig.lose_power();
    let want = Want { extent: 0, gaps: Vec::new(), damaged: vec![1], from: 0 };
    assert_eq!(rig.store.next_missing_block(VOLUME, 0), Some(want));
    repair(&mut rig, &mut with_two_writes());
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn the_scrub_finds_damage_that_no_one_reads() {
    let mut rig = with_two_writes();
    damage(&mut rig.drive(), 23);
    rig.wait_until("the scrub", |store| store.incomplete_extents(VOLUME) == 1);
    assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().damaged, [7]);
}

#[test]
fn the_scrub_and_a_reread_find_a_damaged_page_though_a_good_copy_is_cached() {
    for is_reread in [false, true] {
        let mut rig = with_two_writes();
        pass_a_checkpoint(&mut rig);
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
        damage_page(&mut rig.drive(), 10);
        if is_reread {
            rig.store.set_rereading(VOLUME, true);
            rig.wait_until("the reading", |store| !store.is_rereading(VOLUME));
        } else {
            rig.rest(10);
        }
        assert_eq!(rig.store.incomplete_extents(VOLUME), 1);
        // No read may take that back.
        _ = rig.read(VOLUME, FIRST);
        repair(&mut rig, &mut with_two_writes());
        rig.flush();
        assert_eq!(rig.lose_power().read(VOLUME, FIRST), Ok(payload(10, 4)));
    }
}

/// L1601. The page has rotted, and the block is newer. Or the page fails only while the reading passes.
#[test]
fn a_copy_does_not_pass_for_whole_with_a_rotten_block_behind_a_bad_page() {
    for has_rotted in [true, false] {
        let config = Config { scrub_rest: Duration::from_secs(1_000_000), ..Config::tiny() };
        let [mut rig, mut peer] = [(); 2].map(|()| {
            let mut rig = Rig::open(vec![MemoryDisk::new(1)], config.clone()).unwrap();
            rig.create(VOLUME);
            rig.commit(VOLUME, Blocks { first: 0, count: 64 }, 10);
            pass_a_checkpoint(&mut rig);
            rig.commit(VOLUME, Blocks { first: 100, count: 1 }, 500);
            rig
        });
        let page = find_page(&rig.drive(), 10);
        damage(&mut rig.drive(), if has_rotted { 500 } else { 11 });
        if has_rotted {
            rig.drive().flip_bit(page)
        } else {
            rig.drive().unreadable = Some(page)
        }
        rig.store.set_rereading(VOLUME, true);
        rig.wait_until("the reading", |store| !store.is_rereading(VOLUME));
        rig.drive().unreadable = None;
        while let Some(want) = rig.store.next_missing_block(VOLUME, 0) {
            let patch = peer.gather(VOLUME, want);
            rig.merge(VOLUME, patch);
            rig.wait_until("the reading", |store| !store.is_rereading(VOLUME));
        }
        assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
        assert_eq!(rig.read(VOLUME, Blocks { first: 100, count: 1 }), Ok(payload(500, 1)));
    }
}

#[test]
fn a_damaged_page_becomes_a_gap_that_a_replica_without_the_later_writes_can_fill() {
    let [mut rig, mut peer] = [(); 2].map(|()| with_two_writes());
    let history = 1..rig.next_index(VOLUME);
    pass_a_checkpoint(&mut rig);
    rig.write(VOLUME, FIRST, 30);
    rig.flush();
    let mut rig = lose_first_page(rig);
    assert_eq!(rig.read(VOLUME, SECOND), Err(Incomplete));
    assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().gaps, [history]);
    repair(&mut rig, &mut peer);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(30, 4)));
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
}

#[test]
fn a_page_lost_at_any_point_of_a_checkpoint_is_still_a_gap_after_a_restart() {
    let start = |extent: u64| Blocks { first: extent as u32 * 256, count: 16 };
    let mut rig = Rig::tiny();
    rig.create(VOLUME);
    (2..2000).for_each(|extent| rig.commit(VOLUME, start(extent), 1_000_000 + 100 * extent));
    rig.rest(10);
    let mut rig = rig.lose_power();

    // The last extents are the last to be imaged.
    let mut lost = Vec::new();
    for extent in (2..2000).rev() {
        let Some(page) = pages(&rig.drive(), 1_000_000 + 100 * extent).pop() else { continue };
        rig.drive().flip_bit(page);
        assert_eq!(rig.read(VOLUME, start(extent)), Err(Incomplete));
        lost.push(extent);
        rig.write(VOLUME, FIRST, 10);
        if rig.store.stats().checkpoints == 2 {
            break;
        }
    }
    assert_eq!(rig.store.stats().checkpoints, 2);
    assert!(lost.len() > 20, "only {} pages were lost", lost.len());
    rig.flush();
    let mut rig = rig.lose_power();
    lost.retain(|extent| rig.read(VOLUME, start(*extent)).is_ok());
    assert_eq!(lost, [0; 0]);
}

#[test]
fn a_gap_is_filled_with_a_later_version_where_the_sender_has_no_other_left() {
    let [mut rig, mut peer] = [(); 2].map(|()| with_two_writes());
    pass_a_checkpoint(&mut rig);
    peer.write(VOLUME, SECOND, 40);
    let mut rig = lose_first_page(rig);
    assert_eq!(rig.read(VOLUME, SECOND), Err(Incomplete));
    repair(&mut rig, &mut peer);
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(40, 4)));
}

#[test]
fn a_patch_that_waits_for_a_page_is_not_merged_into_a_later_replica_of_the_volume() {
    let [mut rig, mut given_up, mut salvaged] = [(); 3].map(|()| with_two_writes());
    pass_a_checkpoint(&mut rig);
    given_up.write(VOLUME, FIRST, 30);
    let patch =
        given_up.gather(VOLUME, Want { extent: 0, gaps: Vec::new(), damaged: vec![1], from: 0 });
    let mut rig = rig.lose_power();
    let ticket = rig.ticket();
    rig.store.merge(ticket, VOLUME, patch);

    // As when it hears of a salvage, which has given up the last write.
    rig.store.remove(VOLUME, ReplicaId(1));
    let state = salvaged.store.state(VOLUME).unwrap().clone();
    rig.store.install(VOLUME, Vote::default(), state, &salvaged.store.changed_since(VOLUME, 0));
    rig.flush();
    repair(&mut rig, &mut salvaged);
    assert!(rig.read(VOLUME, FIRST) == Ok(payload(10, 4)), "the write has come back");
}

#[test]
fn damaged_data_in_the_middle_of_the_log_costs_only_that_block() {
    let rig = with_two_writes();
    let flushed = rig.store.flushed();
    let mut rig = rig.restart(|disk| damage(disk, 10)).unwrap();
    assert_eq!((rig.store.flushed(), rig.store.recovery().cut_short), (flushed, false));
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
}

#[test]
fn a_damaged_header_in_the_middle_of_the_log_is_not_taken_for_its_end() {
    let mut rig = with_two_writes();
    rig.write(VOLUME, FIRST, 30);
    rig.flush();
    let flushed = rig.store.flushed();
    let mut rig = rig.restart(|disk| damage_header(disk, 20)).unwrap();
    assert!(rig.store.recovery().cut_short && rig.store.flushed() < flushed);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));

    // A frame of the same length leads up to the one that the cut left behind.
    rig.store.save_notes(b"an old disk".into());
    rig.write(VOLUME, SECOND, 40);
    rig.flush();
    let mut rig = rig.lose_power();
    assert!(!rig.store.recovery().cut_short);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn a_cut_is_reported_until_a_run_has_lasted_long_enough_to_act_on_it() {
    let mut rig = with_two_writes().restart(|disk| damage_header(disk, 10)).unwrap();
    for _ in 0..3 {
        assert!(rig.store.recovery().cut_short);
        rig.store.save_notes(b"an old disk".into());
        rig = rig.lose_power();
    }
}

#[test]
fn a_bad_sector_in_the_logs_data_costs_only_the_read_that_meets_it() {
    let bad = |disk: &mut Drive| disk.unreadable = Some(disk.find(&block(10))[0]);
    let mut rig = with_two_writes().restart(bad).unwrap();
    assert!(!rig.store.recovery().cut_short);
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
}

#[test]
fn a_bad_sector_beyond_the_logs_end_costs_nothing() {
    let bad = |disk: &mut Drive| disk.unreadable = Some(disk.find(&block(23))[0] + 10);
    let mut rig = with_two_writes().restart(bad).unwrap();
    assert_eq!(rig.read(VOLUME, SECOND), Ok(payload(20, 4)));
}

#[test]
fn a_header_that_cannot_be_read_is_not_taken_for_the_logs_end() {
    let bad = |disk: &mut Drive| disk.unreadable = Some(disk.find(&block(20))[0] - 1);
    assert!(with_two_writes().restart(bad).unwrap().store.recovery().has_lost_writes());
}

#[test]
fn a_damaged_unapplied_entry_keeps_its_place_in_the_log() {
    let mut rig = with_two_writes();
    for (blocks, fill) in [(FIRST, 30), (SECOND, 40)] {
        rig.store.append(VOLUME, write_entry(rig.next_index(VOLUME), blocks, fill));
        rig.flush();
    }
    let mut rig = rig.restart(|disk| damage(disk, 30)).unwrap();
    assert_eq!(rig.store.recovery().damaged_entries, 1);
    let intact = rig.store.unapplied(VOLUME).into_iter().map(|e| e.record.is_well_formed());
    assert!(intact.eq([false, true]));
    rig.store.apply(VOLUME);
    assert_eq!(rig.read(VOLUME, FIRST), Err(Incomplete));
}

#[test]
fn another_stores_log_written_as_data_never_passes_for_this_ones() {
    let setup = Setup { seed: 666, ..Setup::default() };
    let mut forger = Rig::open_with(vec![MemoryDisk::new(1)], MemoryQueue::default, setup).unwrap();
    for notes in 0..60 {
        forger.store.save_notes(vec![notes]);
        forger.flush();
    }
    // Each forged frame comes to lie at the very address that it names.
    let mut rig = with_two_writes();
    let header = rig.drive().platter.blocks.last_key_value().unwrap().0 + 1;
    let frames = (1..=15).flat_map(|at| forger.drive().platter.blocks[&(header + at)].to_vec());
    let payload = Payload::new(frames.collect());

    let (index, blocks) = (rig.next_index(VOLUME), Blocks { first: 0, count: 15 });
    rig.store.append(
        VOLUME,
        entry(index, Record::Write { writer: writer(index), blocks, payload, is_edge: false }),
    );
    rig.flush();
    let rig = rig.restart(|disk| disk.flip_bit(header)).unwrap();
    assert!(!rig.store.recovery().cut_short);
    assert_eq!(rig.next_index(VOLUME), index);
}

#[test]
fn either_copy_of_the_label_or_the_root_will_do_but_one_is_needed() {
    const LABELS: [u64; 2] = [0, 513];
    const ROOTS: [u64; 2] = [1, 514];
    let without = |copies: &[u64]| {
        with_two_writes().restart(|disk| {
            copies.iter().for_each(|copy| disk.platter.blocks.get_mut(copy).unwrap()[20] ^= 1);
        })
    };
    for copy in [LABELS, ROOTS].concat() {
        assert_eq!(without(&[copy]).unwrap().read(VOLUME, SECOND), Ok(payload(20, 4)));
    }
    assert!(without(&LABELS).is_err_and(|error| error.is::<PoolError>()));
    let store = without(&ROOTS).unwrap().store;
    assert!(store.flushed().0 == 0 && store.volumes().is_empty(), "it is not a new disk");
}

#[test]
fn a_damaged_block_in_the_log_does_not_go_home_as_a_good_one_or_keep_its_segment_once_repaired() {
    let mut rig = with_two_writes();
    damage(&mut rig.drive(), 11);
    rig.rest(9);
    assert_eq!(rig.store.stats().written_back_blocks, 7);
    assert_eq!(rig.store.stats().written_back_segments, 0);
    assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().damaged, [1]);
    repair(&mut rig, &mut with_two_writes());
    rig.rest(2);
    assert_eq!(rig.store.stats().written_back_segments, 1);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn homes_that_are_newer_than_a_log_that_was_cut_short_are_found_before_the_volume_is_sound() {
    let mut rig = with_two_writes();
    rig.rest(7);
    rig.flush();
    let old = rig.drive().platter.blocks.clone();
    rig.commit(VOLUME, FIRST, 30);
    rig.rest(7);
    let all_but_homes = old.into_iter().filter(|(number, _)| !HOMES.contains(number));
    rig.drive().platter.blocks.retain(|number, _| HOMES.contains(number));
    rig.drive().platter.blocks.extend(all_but_homes);

    let mut rig = rig.lose_power();
    rig.store.distrust();
    rig.flush();
    let mut rig = rig.lose_power();
    for _ in 0..20 {
        assert!(!rig.store.is_sound(VOLUME));
        rig.turn(Duration::ZERO);
    }
    assert!(!rig.store.is_verifying(VOLUME));
    assert_eq!(rig.store.next_missing_block(VOLUME, 0).unwrap().damaged, [0, 1, 2, 3]);
    repair(&mut rig, &mut with_two_writes());
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(10, 4)));
}

#[test]
fn a_failing_write_is_retried_and_never_reported_flushed() {
    let mut rig = with_two_writes();
    rig.drive().failures = 1.0;
    let flushed = rig.store.flushed();
    rig.write(VOLUME, FIRST, 30);
    (0..100).for_each(|_| rig.turn(Duration::from_millis(10)));
    assert_eq!(rig.store.flushed(), flushed);
    assert!(rig.store.health(rig.now).flush_us > 900_000);
    assert_eq!(rig.read(VOLUME, FIRST), Ok(payload(30, 4)));

    rig.drive().failures = 0.0;
    rig.flush();
    assert_eq!(rig.lose_power().read(VOLUME, FIRST), Ok(payload(30, 4)));
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn whatever_bits_flip_no_wrong_block_is_served_and_no_loss_is_silent(
        writes in prop::collection::vec((0..48u32, 1..=16u32), 1..300),
        flips in prop::collection::vec(any::<Index>(), 1..30),
    ) {
        let mut rig = Rig::tiny();
        rig.create(VOLUME);
        let base = rig.next_index(VOLUME);
        let writes = writes.iter().map(|(run, count)| Blocks { first: 16 * run, count: *count });
        let writes: Vec<_> = writes.zip((100..).step_by(100)).collect();
        for (blocks, fill) in &writes {
            rig.write(VOLUME, *blocks, *fill);
            rig.flush();
        }
        // Damage to the last commit alone looks like a torn write, so only witnesses can tell.
        let written: Vec<_> = rig.drive().platter.blocks.clone().into_iter().collect();
        rig.store.save_notes(Vec::new());
        rig.flush();
        let reopened = rig.restart(|disk| {
            for (number, contents) in flips.iter().map(|flip| flip.get(&written)) {
                if disk.platter.blocks.get(number) == Some(contents) {
                    disk.flip_bit(*number);
                }
            }
        });
        let mut rig = match reopened {
            Err(error) if matches!(error.downcast_ref(), Some(PoolError::Foreign(_))) => return Ok(()),
            // It is then another disk altogether.
            Ok(rig) if rig.store.flushed().0 == 0 && rig.store.volumes().is_empty() => return Ok(()),
            result => result.unwrap(),
        };
        let applied = rig.store.state(VOLUME).map_or(0, |state| state.applied.index + 1 - base);
        prop_assert!(applied == writes.len() as u64 || rig.store.recovery().cut_short);
        let mut expected = [0; 768];
        for (blocks, fill) in &writes[..applied as usize] {
            blocks.range().zip(*fill..).for_each(|(at, fill)| expected[at as usize] = fill);
        }
        // Write-back and the scrub meet the damage too.
        rig.rest(6);
        for (first, fill) in (0..).zip(expected).filter(|_| applied > 0) {
            let read = rig.read(VOLUME, Blocks { first, count: 1 });
            prop_assert!(read == Err(Incomplete) || read == Ok(payload(fill, 1)));
        }
    }
}

#[test]
fn a_drive_whose_labels_are_both_damaged_is_not_taken_for_one_of_another_version() {
    const MAGIC: &[u8] = b"BatonLog";
    for bit in 0..u8::BITS {
        let reopened = Rig::tiny().restart(|disk| {
            let labels = disk.platter.blocks.values_mut().filter(|it| it[4..].starts_with(MAGIC));
            // The version in the first, and a later byte in the second.
            for (label, at) in labels.zip([4 + MAGIC.len(), 20]) {
                label[at] ^= 1 << bit;
            }
        });
        let error = reopened.err().expect("it has no label");
        assert!(matches!(error.downcast_ref(), Some(PoolError::Foreign(_))), "{error}");
    }
}
