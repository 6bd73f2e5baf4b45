//! Snapshots against a model that keeps every write, and what they cost.

mod loose;
mod rereads;
mod turns;

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_core::store::{StoreEvent, Vote};
use baton_proto::peer::{Content, Space, Want};
use baton_proto::{Blocks, Generation, Index, Outcome, Record, ReplicaId, Snapshot, SnapshotId};
use baton_proto::{DiskId, NodeId, RackId, ShardId, State, Take, Version, VolumeId, Writer};
use baton_store::Config;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::memory_disk::{Drive, HOMES, MemoryDisk, MemoryQueue};
use crate::model::fills;
use crate::rig::{Rig, Setup, entry, payload, writer};
use crate::space::EMPTY_BYTES;

const VOLUME: VolumeId = VolumeId(1);
const ALL: Blocks = Blocks { first: 0, count: 512 };
const MIB: u64 = 1 << 20;

/// Its index, its blocks, and the fill of the first. A fill of 0 is a trim.
type Write = (Index, Blocks, u64);

/// A replica, and each write that it has applied.
struct Volume {
    rig: Rig,
    writes: Vec<Write>,
    last_fill: u64,
}

impl Volume {
    fn new(mut rig: Rig) -> Self {
        rig.create(VOLUME);
        rig.flush();
        Self { rig, writes: Vec::new(), last_fill: 0 }
    }

    fn commit(&mut self, record: Record) -> Index {
        self.rig.wait_until("room in the log", |store| store.takes_writes());
        let index = self.rig.next_index(VOLUME);
        self.rig.store.append(VOLUME, entry(index, record));
        assert_eq!(self.rig.store.apply(VOLUME), Outcome::Applied);
        index
    }

    fn writer(&self) -> Writer {
        Writer { sequence: self.writes.len() as u64, ..writer(4) }
    }

    fn write(&mut self, blocks: Blocks) {
        self.last_fill += 100;
        let (writer, payload) = (self.writer(), payload(self.last_fill, blocks.count));
        let index = self.commit(Record::Write { writer, blocks, payload, is_edge: false });
        self.writes.push((index, blocks, self.last_fill));
    }

    fn write_all(&mut self, blocks: Blocks) {
        pieces(blocks).for_each(|piece| self.write(piece));
    }

    fn trim(&mut self, blocks: Blocks) {
        let index = self.commit(Record::Zero { writer: self.writer(), blocks });
        self.writes.push((index, blocks, 0));
    }

    fn take(&mut self) -> SnapshotId {
        self.last_fill += 100;
        let id = SnapshotId(self.last_fill);
        self.commit(Record::Snapshot(Take { id, cut: 0 }));
        id
    }

    fn delete(&mut self, id: SnapshotId) {
        self.commit(Record::DeleteSnapshot(id));
    }

    fn revert(&mut self, snapshot: SnapshotId, bytes: Option<u64>) {
        let footprint_bytes = baton_proto::Since(bytes);
        self.commit(Record::Release(Generation(1)));
        self.commit(Record::Revert { snapshot, generation: Generation(2), footprint_bytes });
    }

    fn snapshots(&self) -> Vec<Snapshot> {
        self.rig.store.state(VOLUME).unwrap().snapshots.kept().to_vec()
    }

    fn as_of(&self, index: Index) -> BTreeMap<u64, (Index, u64)> {
        as_of(&self.writes, index)
    }

    fn held_alone(&self) -> Vec<u64> {
        let total = |snapshot: &Snapshot| {
            let step = |from| self.rig.store.held_alone(VOLUME, snapshot, from);
            let steps = std::iter::successors(Some(step(0)), |(_, next)| next.map(step));
            steps.map(|(bytes, _)| bytes).sum()
        };
        self.snapshots().iter().map(total).collect()
    }

    fn check_own(&mut self) {
        check(&mut self.rig, &self.writes, true);
    }

    /// Allocation and changes are exact.
    fn check_counts(&self) {
        let (store, snapshots) = (&self.rig.store, self.snapshots());
        let numbers = |runs: Vec<Blocks>| Vec::from_iter(runs.into_iter().flat_map(Blocks::range));
        for (at, snapshot) in snapshots.iter().enumerate() {
            let before = at.checked_sub(1).map(|it| &snapshots[it]);
            let (blocks, start) = (self.as_of(snapshot.index), before.map_or(0, |it| it.index));
            let data = blocks.iter().filter(|(_, (_, fill))| *fill > 0);
            let allocated = numbers(store.allocated_in(VOLUME, snapshot, ALL));
            assert_eq!(allocated, Vec::from_iter(data.clone().map(|(block, _)| *block)));

            let Some(before) = before else { continue };
            let told = numbers(store.written_between(VOLUME, [before, snapshot], ALL));
            for (block, (version, _)) in &blocks {
                assert_eq!(told.contains(block), *version > start, "{block}");
            }
            assert!(told.iter().all(|block| blocks[block].0 > start));
        }
    }

    /// Deletes a snapshot, which must free what it was said to hold. A footprint counts a page for each
    /// row, and a snapshot only those that have been written.
    fn check_deletion(&mut self, at: usize) {
        self.merge_down();
        let (said_at_once, promoted) =
            (self.held_alone()[at], self.rig.store.stats().promoted_blocks);
        self.rig.rest(2);
        let promoted = self.rig.store.stats().promoted_blocks - promoted;
        let (said, before) = (self.held_alone()[at], self.rig.store.footprint_bytes(VOLUME));
        self.delete(self.snapshots()[at].id);
        self.merge_down();
        let freed = before.saturating_sub(self.rig.store.footprint_bytes(VOLUME));
        assert!((said..=said + 2 * 4096).contains(&freed), "{said} were to go, and {freed} have");
        // Promotions follow a merge, and each block of those may keep a home that was counted as freed.
        assert!(
            said_at_once <= freed + promoted * 64 * 1024,
            "{said_at_once} were to go before {promoted} promotions, and {freed} have"
        );
    }

    fn crash(mut self) -> Self {
        self.rig = self.rig.lose_power();
        self.rig.store.unapplied(VOLUME).iter().for_each(|_| _ = self.rig.store.apply(VOLUME));
        let applied = self.rig.store.state(VOLUME).unwrap().applied.index;
        self.writes.retain(|write| write.0 <= applied);
        self
    }

    fn merge_down(&mut self) {
        self.rig.wait_until("the layers to merge", |store| store.stats().merging_layers == 0);
    }

    /// Sends the follower this state, as a target does.
    fn catch_up(&mut self, follower: &mut Rig) {
        self.rig.flush();
        let since = follower.store.state(VOLUME).map_or(0, |state| state.applied.index);
        let (store, state) = (&self.rig.store, self.rig.store.state(VOLUME).unwrap().clone());
        follower.store.install(VOLUME, Vote::default(), state, &store.changed_since(VOLUME, since));
    }

    /// Returns how many patches it took, up to `limit`.
    fn repair(&mut self, follower: &mut Rig, limit: usize) -> usize {
        let mut more = None;
        for count in 0..limit {
            let Some(want) = more.take().or(follower.store.next_missing_block(VOLUME, 0)) else {
                return count;
            };
            let patch = self.rig.gather(VOLUME, want.clone());
            assert!(patch.blocks.len() <= 256);
            more = patch.more_from.map(|from| Want { from, ..want });
            follower.merge(VOLUME, patch);
        }
        limit
    }
}

/// The version and the fill of each block that was written or trimmed up to this entry.
fn as_of(writes: &[Write], index: Index) -> BTreeMap<u64, (Index, u64)> {
    let each = |&(version, blocks, fill): &Write| {
        blocks.range().zip((fill..).map(move |it| (version, if fill == 0 { 0 } else { it })))
    };
    writes.iter().filter(|write| write.0 <= index).flat_map(each).collect()
}

/// Reads the volume and each snapshot. Unless the replica is whole, a read may be refused.
fn check(rig: &mut Rig, writes: &[Write], is_whole: bool) {
    let snapshots = rig.store.state(VOLUME).unwrap().snapshots.kept().to_vec();
    for snapshot in snapshots.into_iter().map(Some).chain([None]) {
        let expected = as_of(writes, snapshot.map_or(Index::MAX, |it| it.index));
        for blocks in pieces(ALL) {
            let found = match snapshot {
                Some(snapshot) => rig.read_snapshot(VOLUME, snapshot.id, blocks),
                None => rig.read(VOLUME, blocks),
            };
            let expected = blocks.range().map(|it| expected.get(&it).map_or(0, |found| found.1));
            if is_whole || found.is_ok() {
                assert_eq!(fills(&found.unwrap()), Vec::from_iter(expected), "{snapshot:?}");
            }
        }
    }
}

/// There are more of them than the state has room for, so it takes in the blocks between some.
#[test]
fn very_many_trims_are_all_marked_as_changes_on_any_replica_and_mark_no_data_that_is_unchanged() {
    let (mut volume, mut follower) = (Volume::new(Rig::tiny()), Rig::tiny());
    let one = |first| Blocks { first, count: 1 };
    (0..64).for_each(|at| volume.write(one(3 * at + 1)));
    volume.take();
    (0..200).for_each(|at| volume.trim(one(3 * at)));
    let between = volume.take();
    (200..600).for_each(|at| volume.trim(one(3 * at)));
    volume.take();
    volume.delete(between);
    volume.catch_up(&mut follower);
    volume.repair(&mut follower, usize::MAX);
    let snapshots = volume.snapshots();
    for mut rig in [volume.rig, follower] {
        let all = Blocks { first: 0, count: 1800 };
        rig.store.sync();
        rig.flush();
        let told =
            rig.lose_power().store.written_between(VOLUME, [&snapshots[0], &snapshots[1]], all);
        let is_told = |block| told.iter().any(|run| run.range().contains(&block));
        assert!((0..600).all(|at| is_told(3 * at)), "a trim is not marked");
        assert!(!(0..64).any(|at| is_told(3 * at + 1)), "data that has not changed is marked");
    }
}

fn pieces(blocks: Blocks) -> impl Iterator<Item = Blocks> {
    let end = blocks.first + blocks.count;
    (blocks.first..end).step_by(64).map(move |first| Blocks { first, count: 64.min(end - first) })
}

fn used_bytes(rig: &Rig) -> u64 {
    rig.pool.status().used_bytes
}

#[derive(Clone, Debug)]
enum Action {
    Write(Blocks),
    Trim(Blocks),
    Take,
    Delete(usize),
    Turns(usize, Duration),
    Crash,
    Drain(bool),
    Check,
    /// The follower fetches this many patches, and maybe loses power.
    CatchUp(usize, bool),
}

fn action() -> impl Strategy<Value = Action> {
    let first = prop_oneof![0..48u32, (0..4u32).prop_map(|unit| 16 * unit), 256..280u32];
    let blocks = (first, prop_oneof![3 => 1..4u32, 1 => 4..40u32, 1 => Just(16)])
        .prop_map(|(first, count)| Blocks { first, count });
    let extents = prop_oneof![Just(Blocks { first: 0, count: 256 }), Just(ALL)];
    prop_oneof![
        60 => blocks.clone().prop_map(Action::Write),
        6 => prop_oneof![4 => blocks, 1 => extents].prop_map(Action::Trim),
        10 => Just(Action::Take),
        9 => any::<usize>().prop_map(Action::Delete),
        30 => (1..8usize, 0..60_000u64).prop_map(|(n, us)| Action::Turns(n, Duration::from_micros(us))),
        3 => Just(Action::Turns(3, Duration::from_secs(6))),
        3 => Just(Action::Crash),
        1 => any::<bool>().prop_map(Action::Drain),
        1 => Just(Action::Check),
        3 => (0..5usize, any::<bool>()).prop_map(|(count, crashes)| Action::CatchUp(count, crashes)),
    ]
}

fn failing_rig(seed: u64) -> Rig {
    let disks = vec![MemoryDisk::new(seed), MemoryDisk::new(!seed)];
    for disk in &disks {
        let drive = &mut *disk.drive();
        (drive.eagerness, drive.failures) = ([1.0, 0.8, 0.3][seed as usize % 3], 0.02);
    }
    Rig::open(disks, Config::tiny()).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 96, failure_persistence: None, ..Default::default() })]

    #[test]
    fn snapshots_hold_through_deletions_crashes_and_repair_and_leave_no_space_behind(
        seed: u64,
        actions in vec(action(), 0..500),
    ) {
        let (mut volume, mut follower) = (Volume::new(failing_rig(seed)), failing_rig(seed / 3));
        for action in actions {
            match action {
                Action::Write(blocks) => volume.write(blocks),
                Action::Trim(blocks) => volume.trim(blocks),
                Action::Take => _ = volume.take(),
                Action::Delete(which) => {
                    let all = volume.snapshots();
                    all.get(which % all.len().max(1)).into_iter().for_each(|it| volume.delete(it.id));
                }
                Action::Turns(count, each) => {
                    (0..count).for_each(|_| [&mut volume.rig, &mut follower].map(|it| it.turn(each))[0]);
                }
                Action::Crash => volume = volume.crash(),
                Action::Drain(begins) => _ = volume.rig.pool.set_draining("0", begins),
                Action::Check => {
                    volume.rig.recount();
                    volume.check_counts();
                    volume.check_own();
                }
                Action::CatchUp(patches, crashes) => {
                    volume.catch_up(&mut follower);
                    follower.flush();
                    volume.repair(&mut follower, patches);
                    follower = if crashes { follower.lose_power() } else { follower };
                    check(&mut follower, &volume.writes, false);
                }
            }
        }
        volume.check_own();
        volume.check_counts();
        volume.catch_up(&mut follower);
        assert!(volume.repair(&mut follower, 1000) < 1000);
        check(&mut follower, &volume.writes, true);

        for left in (1..=volume.snapshots().len()).rev().step_by(2) {
            volume.check_deletion(seed as usize % left);
        }
        volume.snapshots().into_iter().for_each(|it| volume.delete(it.id));
        volume.merge_down();
        volume.check_own();
        let data = volume.as_of(Index::MAX).into_values().filter(|(_, fill)| *fill > 0);
        assert_eq!(volume.rig.store.used_bytes(VOLUME), 4096 * data.count() as u64);
        for rig in [&mut volume.rig, &mut follower] {
            let stats = rig.store.stats();
            assert_eq!(stats.damaged_blocks + stats.damaged_pages, 0);
            rig.recount();
            rig.store.remove(VOLUME, ReplicaId(1));
            rig.wait_for("all units to be freed", |rig| (rig.store.usage().used_bytes == 0).then_some(()));
        }
    }
}

#[test]
fn blocks_in_the_cold_log_stay_with_their_snapshots_and_merge_down_with_their_rows() {
    scatter_between_snapshots(Version(20), 1);
}

/// Only their overwrites go there.
#[test]
fn so_do_loose_blocks_in_the_cold_log() {
    scatter_between_snapshots(Version::NEWEST, 4);
}

/// It writes to one block in `spacing`.
fn scatter_between_snapshots(version_if_new: Version, spacing: u32) {
    let config = Config { cold_log_bytes: 1 << 30, version_if_new, ..Config::tiny() };
    let mut volume = Volume::new(Rig::open(vec![MemoryDisk::new(1)], config).unwrap());
    volume.write_all(ALL);
    let mut scattered =
        (0..).map(|step: u32| Blocks { first: step * 37 * spacing % ALL.count, count: 1 });
    let mut kept = Vec::new();
    for round in 0..12 {
        kept.push(volume.take());
        for (blocks, step) in scattered.by_ref().zip(0..300) {
            volume.write(blocks);
            volume.rig.flush();
            // In turn the oldest snapshot goes, one in the middle, and the latest.
            if kept.len() > 3 && step == 20 * round {
                volume.delete(kept.remove([0, 2, 3][round % 3]));
            }
        }
        let stats = volume.rig.store.stats();
        assert!(round == 0 || stats.cold_blocks > 0, "{stats:?}");
        volume.check_own();
        volume = volume.crash();
        volume.check_own();
        volume.check_counts();
    }
    kept.into_iter().for_each(|id| volume.delete(id));
    volume.merge_down();
    volume.rig.rest(30);
    volume.check_own();
    assert!(used_bytes(&volume.rig) < 3 * MIB + EMPTY_BYTES);
}

#[test]
fn taking_a_snapshot_copies_nothing_and_the_first_write_after_it_costs_one_block() {
    let mut volume = Volume::new(Rig::tiny());
    volume.write_all(ALL);
    volume.rig.rest(7);
    let before = volume.rig.store.stats();
    volume.take();
    volume.write(Blocks { first: 3, count: 1 });
    volume.rig.rest(7);
    let after = volume.rig.store.stats();
    assert_eq!(after.written_back_blocks - before.written_back_blocks, 1);
    assert_eq!(
        (after.direct_blocks, after.relogged_blocks),
        (before.direct_blocks, before.relogged_blocks)
    );
    volume.check_own();
}

#[test]
fn a_read_under_sixty_four_snapshots_reads_no_more_data_than_with_none() {
    let config = Config { deltas: 0, cached_pages: 1000, ..Config::tiny() };
    let mut volume = Volume::new(Rig::open(vec![MemoryDisk::new(1)], config).unwrap());
    volume.write_all(ALL);
    for first in 0..64 {
        volume.take();
        volume.write(Blocks { first: 4 * first, count: 2 });
    }
    volume.rig.rest(7);
    let before = volume.rig.store.stats().client_read_bytes;
    (0..256).for_each(|first| _ = volume.rig.read(VOLUME, Blocks { first, count: 1 }).unwrap());
    assert_eq!(volume.rig.store.stats().client_read_bytes - before, MIB);
    volume.check_own();
}

#[test]
fn deleting_a_snapshot_copies_only_from_units_that_were_overwritten_in_part() {
    let mut volume = Volume::new(Rig::tiny());
    volume.write_all(ALL);
    let id = volume.take();
    volume.write_all(Blocks { first: 64, count: 448 });
    volume.write(Blocks { first: 5, count: 3 });
    volume.rig.rest(7);
    volume.delete(id);
    volume.merge_down();
    assert_eq!(volume.rig.store.stats().merged_blocks, 3);
    assert_eq!(volume.rig.store.used_bytes(VOLUME), 2 * MIB);
    volume.check_own();
}

#[test]
fn a_new_replica_gets_many_versions_of_an_extent_a_frame_at_a_time_and_few_all_at_once() {
    for (blocks, patches) in [(256, 8), (4, 1)] {
        let (mut volume, mut follower) = (Volume::new(Rig::tiny()), Rig::tiny());
        for _ in 0..8 {
            volume.write_all(Blocks { first: 0, count: blocks });
            volume.take();
        }
        volume.catch_up(&mut follower);
        assert_eq!(volume.repair(&mut follower, 100), patches);
        check(&mut follower, &volume.writes, true);
    }
}

#[test]
fn a_store_that_snapshots_have_filled_has_room_again_once_they_are_deleted() {
    fill_by_snapshots_and_delete_them(Version(20), 1);
}

#[test]
fn so_has_one_that_their_loose_blocks_have_filled() {
    fill_by_snapshots_and_delete_them(Version::NEWEST, 8);
}

/// Between two snapshots it writes `count` blocks of each unit.
fn fill_by_snapshots_and_delete_them(version_if_new: Version, count: u32) {
    let config = Config { version_if_new, ..Config::tiny() };
    let setup = Setup { config, capacity_bytes: Some(32 * MIB), ..Setup::default() };
    let rig = Rig::open_with(vec![MemoryDisk::new(1)], MemoryQueue::default, setup).unwrap();
    let mut volume = Volume::new(rig);
    volume.write_all(ALL);
    let space = |rig: &Rig| rig.store.health(rig.now).space;
    for first in (0..512).step_by(16).cycle() {
        if first == 0 {
            volume.take();
        }
        if space(&volume.rig) == Space::Exhausted {
            break;
        }
        volume
            .write(Blocks { first: first + volume.snapshots().len() as u32 % (17 - count), count });
        volume.rig.flush();
    }
    volume.rig.rest(7);
    volume.check_own();
    volume.snapshots().into_iter().rev().for_each(|it| volume.delete(it.id));
    volume.merge_down();
    volume.rig.rest(10);
    assert_eq!(space(&volume.rig), Space::Ample);
    assert!(used_bytes(&volume.rig) <= 2 * MIB + EMPTY_BYTES);
    volume.check_own();
}

#[test]
fn a_replica_that_joins_a_clone_after_its_first_entry_is_unfilled_and_has_no_missing_block() {
    let founder = |node| (ShardId { node: NodeId(node), index: 0 }, RackId(node), DiskId(node));
    let state = State::new(512, [1, 2, 3].map(founder));
    let mut state = state.clone().cloned_from(VolumeId(2), SnapshotId(1), 9, state.placement);
    state.apply(&entry(1, Record::Noop));
    let mut rig = Rig::tiny();
    rig.store.install(VOLUME, Vote::default(), state, &[1].into());
    assert_eq!((rig.store.next_unfilled(VOLUME, 0), rig.store.is_sound(VOLUME)), (Some(1), true));

    // It is late for the end of the fill as well, so now its peers must supply the extent.
    rig.store.append(VOLUME, entry(2, Record::Filled { version: 1 }));
    rig.store.apply(VOLUME);
    assert_eq!(
        (rig.store.next_unfilled(VOLUME, 0), rig.store.incomplete_extents(VOLUME)),
        (None, 1)
    );
}

#[test]
fn a_revert_takes_back_only_the_blocks_that_have_changed() {
    let mut volume = Volume::new(Rig::tiny());
    volume.write_all(ALL);
    let snapshot = volume.take();
    volume.write(Blocks { first: 5, count: 3 });
    volume.revert(snapshot, None);
    let (rig, blocks) = (&mut volume.rig, Blocks { first: 0, count: 16 });
    assert_eq!([0, 1].map(|extent| rig.store.is_unfilled(VOLUME, extent)), [true, false]);
    assert!(rig.read(VOLUME, blocks).is_err());

    let old = (100..356).map(|fill| Content::Data(payload(fill, 1))).collect();
    rig.store.fill(0, VOLUME, 0, old);
    rig.wait_until("the fill", |store| !store.has_gaps(VOLUME));
    assert_eq!(fills(&rig.read(VOLUME, blocks).unwrap()), Vec::from_iter(100..116));
    assert_eq!(volume.held_alone(), [3 * 4096]);
}

#[test]
fn a_replica_that_missed_a_reverts_reservation_goes_by_the_size_in_its_entry() {
    const SPARSE: u64 = 2 * (64 + 4) * 1024;
    // Two rows take a unit and two a block, each with a page. Where memory is scarce, each counts as a unit.
    const STORED: u64 = 2 * (64 + 4) * 1024 + 2 * (4 + 4) * 1024;
    const PRICED: u64 = 4 * 64 * 1024;
    // A size of 100 MiB is a mere bound, which is more than its two extents can take.
    const FULL: u64 = STORED + 2 * (MIB + 4096);
    for (memory_bytes, held, told, footprint) in [
        (u64::MAX, STORED, SPARSE, STORED + SPARSE),
        (u64::MAX, STORED, 100 * MIB, FULL),
        (0, PRICED, SPARSE, PRICED + SPARSE),
        (0, PRICED, 100 * MIB, FULL),
    ] {
        let config = Config { memory_bytes, ..Config::tiny() };
        let mut volume = Volume::new(Rig::open(vec![MemoryDisk::new(1)], config).unwrap());
        let scatter = |it: &mut Volume| [0, 256].map(|first| it.write(Blocks { first, count: 1 }));
        scatter(&mut volume);
        let snapshot = volume.take();
        scatter(&mut volume);
        assert_eq!(volume.rig.store.footprint_bytes(VOLUME), held);
        volume.revert(snapshot, Some(held + told));
        assert_eq!(volume.rig.store.footprint_bytes(VOLUME), footprint);
    }
}

#[test]
fn a_large_snapshots_space_is_counted_in_several_steps() {
    const EXTENTS: u32 = 2500;
    let mut volume = Volume::new(Rig::tiny());
    volume.commit(Record::Grow { blocks: 256 * u64::from(EXTENTS), overhang: Default::default() });
    (0..EXTENTS).for_each(|extent| volume.write(Blocks { first: 256 * extent, count: 1 }));
    volume.take();
    volume.trim(Blocks { first: 0, count: 256 * EXTENTS });
    let (_, next) = volume.rig.store.held_alone(VOLUME, &volume.snapshots()[0], 0);
    assert!(next.is_some_and(|next| next < EXTENTS / 2));
    assert_eq!(volume.held_alone(), [(64 << 10) * u64::from(EXTENTS)], "each block has a unit");
}

/// The peer records the second trim, since it has a gap. This replica doesn't, and then gets two gaps.
#[test]
fn a_lost_page_brings_back_no_data_that_was_trimmed_twice() {
    let config = Config { deltas: 0, ..Config::tiny() };
    let open = || Volume::new(Rig::open(vec![MemoryDisk::new(1)], config.clone()).unwrap());
    let (mut volume, mut peer, trimmed) = (open(), open(), Blocks { first: 1, count: 1 });
    let skip = |volume: &mut Volume, changed: &[u32]| {
        let mut state = volume.rig.store.state(VOLUME).unwrap().clone();
        state.apply(&entry(state.applied.index + 1, Record::Noop));
        volume.rig.store.install(VOLUME, Vote::default(), state, &changed.iter().collect());
    };
    for (it, changed) in [(&mut volume, &[][..]), (&mut peer, &[0])] {
        it.write(trimmed);
        it.take();
        it.write(Blocks { first: 16, count: 8 });
        it.trim(trimmed);
        it.rig.rest(7);
        skip(it, changed);
        it.trim(trimmed);
    }
    skip(&mut volume, &[0]);
    skip(&mut peer, &[]);
    volume.rig.flush();
    let lose_pages = |disk: &mut Drive| {
        let is_page = |bytes: &[u8]| bytes.chunks(8).any(|it| *it != bytes[..8]);
        let pages = disk.platter.blocks.range(HOMES).filter(|(_, bytes)| is_page(&bytes[..]));
        Vec::from_iter(pages.map(|it| *it.0)).into_iter().for_each(|page| disk.flip_bit(page));
    };
    let mut rig = volume.rig.restart(lose_pages).unwrap();
    assert!(rig.read(VOLUME, Blocks { first: 0, count: 256 }).is_err());
    let want = rig.store.next_missing_block(VOLUME, 0).unwrap();
    assert_eq!(want.gaps.len(), 2);
    rig.merge(VOLUME, peer.rig.gather(VOLUME, want));
    assert_eq!(rig.read(VOLUME, trimmed).map(|it| fills(&it)), Ok(vec![0]));
}

#[test]
fn a_block_in_the_log_that_was_taken_for_damaged_keeps_its_place_and_its_mark_as_it_merges_down() {
    let mut it = Volume::new(Rig::tiny());
    it.write(Blocks { first: 0, count: 4 });
    let (id, later) = (it.take(), Blocks { first: 1, count: 1 });
    it.write(later);
    it.rig.flush();
    it.rig = it.rig.lose_power();
    let logged = it.rig.drive().find(&crate::rig::block(it.last_fill))[0];
    let stored = it.rig.drive().platter.blocks[&logged].clone();
    it.rig.drive().flip_bit(logged);
    assert!(it.rig.read(VOLUME, later).is_err());
    it.delete(id);
    it.rig.rest(10);
    assert_eq!(it.rig.store.next_missing_block(VOLUME, 0).unwrap().damaged, [1]);
    it.rig.drive().platter.blocks.insert(logged, stored);
    it.rig.rest(3);
    assert_eq!(it.rig.read(VOLUME, later), Ok(payload(it.last_fill, 1)));
}

#[test]
fn a_block_at_home_that_reads_wrong_for_a_while_outlasts_the_deletion_of_a_snapshot() {
    for is_marked_first in [false, true] {
        let mut it = Volume::new(Rig::tiny());
        it.write(Blocks { first: 0, count: 4 });
        let (id, later) = (it.take(), Blocks { first: 1, count: 1 });
        it.write(later);
        it.rig.rest(10);
        it.rig = it.rig.lose_power();
        let stored = it.rig.drive().platter.clone();
        let places = it.rig.drive().find(&crate::rig::block(it.last_fill));
        places.iter().for_each(|at| it.rig.drive().flip_bit(*at));
        assert!(!is_marked_first || it.rig.read(VOLUME, later).is_err());
        it.delete(id);
        it.rig.rest(10);
        for at in places {
            it.rig.drive().platter.blocks.insert(at, stored.blocks[&at].clone());
        }
        let patch = it.rig.gather(VOLUME, it.rig.store.next_missing_block(VOLUME, 0).unwrap());
        it.rig.merge(VOLUME, patch);
        assert!(it.rig.read(VOLUME, later) == Ok(payload(it.last_fill, 1)), "the block is lost");
        it.rig.wait_until("the layers to merge", |store| store.stats().merging_layers == 0);
        assert_eq!(it.rig.read(VOLUME, later), Ok(payload(it.last_fill, 1)));
    }
}

/// W117. A node that has no room for a fill keeps the origin's blocks in memory.
#[test]
fn the_origins_block_does_not_stand_in_for_a_later_trim_whose_page_cannot_be_read() {
    let config = Config { deltas: 0, ..Config::tiny() };
    let mut volume = Volume::new(Rig::open(vec![MemoryDisk::new(1)], config).unwrap());
    let trimmed = Blocks { first: 1, count: 1 };
    volume.write(trimmed);
    let mut origin = vec![Content::Zeros; 256];
    origin[1] = Content::Data(payload(volume.last_fill, 1));
    let snapshot = volume.take();
    volume.write(Blocks { first: 0, count: 8 });
    volume.revert(snapshot, None);

    let mut writer = Writer { sequence: 0, ..volume.writer() };
    writer.grant.generation = Generation(3);
    let Writer { grant, session, .. } = writer;
    volume.commit(Record::Offer(grant));
    volume.commit(Record::Claim(grant));
    let open = Record::Open { grant, previous: None, session, serial: Default::default() };
    volume.rig.store.append(VOLUME, entry(volume.rig.next_index(VOLUME), open));
    volume.rig.store.apply(VOLUME);
    volume.commit(Record::Zero { writer, blocks: trimmed });
    let later = volume.take();
    volume.rig.rest(7);
    volume.rig.flush();

    let spoil_page = |disk: &mut Drive| {
        let is_page = |bytes: &[u8]| bytes.chunks(8).any(|it| *it != bytes[..8]);
        let pages = disk.platter.blocks.range(HOMES).filter(|(_, bytes)| is_page(&bytes[..]));
        Vec::from_iter(pages.map(|it| *it.0)).into_iter().for_each(|page| disk.flip_bit(page));
    };
    let mut rig = volume.rig.restart(spoil_page).unwrap();
    rig.store.keep_for_reads(VOLUME, 0, origin);
    for view in [None, Some(later)] {
        rig.store.gather_snapshot(0, VOLUME, view, 0, &[1]);
        let given = rig.wait_for("the block", |it| match it.events.pop()? {
            StoreEvent::Gathered { patch, .. } => Some(patch),
            _ => None,
        });
        assert!(given.has_unread, "its page was read");
        assert!(!given.blocks.iter().any(|it| matches!(it.content, Content::Data(_))), "{view:?}");
    }
}
