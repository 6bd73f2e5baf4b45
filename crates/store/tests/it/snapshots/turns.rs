//! T203, T204 and T205. No turn's work grows with the store, and merges and the scrub keep to their paces.

use baton_proto::planted::{Bug, Work};
use baton_store::DriveState;

use super::*;

/// The most rows that one call or one turn may look at. Each large store here has twelve times as many.
const WORK_MAX: u64 = 1500;
const EXTENTS: u32 = 6000;
const TURN: Duration = Duration::from_micros(500);

fn one(extent: u32, block: u32) -> Blocks {
    Blocks { first: 256 * extent + block, count: 1 }
}

/// On three drives, with a loose block in each extent after each of three snapshots.
fn with_layers(extents: u32, config: Config) -> Volume {
    let mut volume =
        Volume::new(Rig::open((1..=3).map(MemoryDisk::new).collect(), config).unwrap());
    for layer in 0..3 {
        volume.take();
        for extent in 0..extents {
            volume.write(one(extent, layer));
            if extent % 16 == 0 {
                volume.rig.turn(TURN);
            }
        }
    }
    volume.rig.rest(6);
    volume.rig.wait_until("write-back", |store| store.stats().pending_blocks == 0);
    volume
}

fn large() -> Volume {
    with_layers(EXTENTS, Config { checkpoint_bytes: 16 * MIB, deltas: 0, ..Config::default() })
}

impl Volume {
    #[track_caller]
    fn within_bound<T>(&mut self, what: &str, call: impl FnOnce(&mut Self) -> T) -> T {
        Work::take();
        let (result, work) = (call(self), Work::take());
        assert!(work <= WORK_MAX, "{what} took {work} steps at once");
        result
    }

    /// Takes turns, each within the bound.
    #[track_caller]
    fn turn_until(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let give_up_at = self.rig.now + Duration::from_secs(600);
        while !is_done(self) {
            assert!(self.rig.now < give_up_at, "{what} never ends");
            self.within_bound(what, |it| it.rig.turn(TURN));
        }
    }

    /// One that has no part of the log, so that a restart can do without it.
    fn write_off_a_drive(&mut self) -> usize {
        let has_log =
            |it: &MemoryDisk| it.drive().platter.blocks.range(HOMES.end..).next().is_some();
        let number = self.rig.disks.iter().position(|it| !has_log(it)).unwrap_or(2);
        self.rig.disks[number].drive().is_dead = true;
        (0..100)
            .for_each(|extent| _ = self.rig.read(VOLUME, Blocks { count: 3, ..one(extent, 0) }));
        let wanted = self.rig.wait_for("the drive to lapse", |rig| rig.pool.wanted_write_off());
        self.rig.pool.write_off(wanted.id);
        number
    }

    fn state_of(&self, drive: usize) -> DriveState {
        self.rig.pool.status().drives[drive].state
    }
}

#[test]
fn a_write_off_takes_many_turns_and_the_drive_has_not_failed_before_the_last() {
    let mut volume = large();
    let drive = volume.write_off_a_drive();
    let mut turns = 0;
    volume.turn_until("a write-off", |it| (turns += 1, it.state_of(drive) == DriveState::Failed).1);
    assert!(turns > 100);
    volume.rig.recount();
    let incomplete = volume.rig.store.incomplete_extents(VOLUME);
    assert!(incomplete > u64::from(EXTENTS) / 4);
    volume.rig.flush();
    volume.rig.disks.remove(drive);
    assert_eq!(volume.crash().rig.store.incomplete_extents(VOLUME), incomplete);
}

/// T239.
#[test]
fn no_turn_of_a_checkpoint_copies_or_writes_all_that_a_write_off_has_left_missing() {
    let mut volume = large();
    let drive = volume.write_off_a_drive();
    volume.turn_until("a write-off", |it| it.state_of(drive) == DriveState::Failed);
    // A restart forgets which blocks only could not be read, as the later one will.
    volume.rig.flush();
    volume.rig.disks.remove(drive);
    let mut volume = volume.crash();
    let missing = |it: &Volume| {
        Vec::from_iter((0..EXTENTS).map(|extent| it.rig.store.missing_block(VOLUME, extent)))
    };
    let before = missing(&volume);
    assert!(before.iter().flatten().count() as u64 > WORK_MAX);
    let mut extents = (0..EXTENTS).cycle();
    volume.turn_until("a checkpoint", |it| {
        if it.rig.store.takes_writes() {
            it.within_bound("a write", |it| it.write(one(extents.next().unwrap(), 3)));
        }
        it.rig.store.stats().checkpoints > 1
    });
    volume.rig.flush();
    missing(&volume.crash()).iter().zip(&before).for_each(|(now, then)| assert_eq!(now, then));
}

#[test]
fn an_index_that_would_be_slow_to_restart_has_less_log_between_its_checkpoints() {
    let [usual, slow] = [u64::MAX / 2, 0].map(|long_replay_bytes| {
        let config =
            Config { checkpoint_bytes: 0, long_replay_bytes, deltas: 0, ..Config::default() };
        let mut volume = with_layers(3000, config);
        let before = volume.rig.store.stats();
        for extent in 0..3000 {
            volume.write(one(extent, 2));
            volume.rig.turn(TURN);
        }
        let after = volume.rig.store.stats();
        volume.rig.flush();
        volume.crash().rig.recount();
        (after.log_blocks - before.log_blocks) / (after.checkpoints - before.checkpoints)
    });
    assert!(3 * slow < 2 * usual && 3 * slow > usual, "{slow} blocks, against {usual}");
}

#[test]
fn no_turn_walks_the_index_to_remove_a_drive_that_has_been_drained() {
    let mut volume = large();
    volume.rig.pool.set_draining("2", true).unwrap();
    volume.rig.wait_for("the drain", |rig| {
        rig.rest(1);
        (rig.pool.status().drives[2].state == DriveState::Drained).then_some(())
    });
    assert!(volume.rig.remove_drive(2));
    (0..100).for_each(|_| volume.within_bound("a removal", |it| it.rig.turn(TURN)));
    volume.rig.recount();
}

fn merge_behind_a_sweep() {
    // The scrub must not find what the sweep has missed.
    let scrub_rest = Duration::from_secs(1_000_000);
    let mut volume = with_layers(300, Config { deltas: u64::MAX, scrub_rest, ..Config::tiny() });
    let drive = volume.write_off_a_drive();
    (0..310).for_each(|_| volume.rig.turn(TURN));
    volume.delete(volume.snapshots()[2].id);
    volume.delete(volume.snapshots()[1].id);
    volume.rig.wait_for("the sweep", |rig| {
        (rig.pool.status().drives[drive].state == DriveState::Failed).then_some(())
    });
    let whole = (0..300).filter(|it| volume.rig.store.missing_block(VOLUME, *it).is_none());
    for extent in Vec::from_iter(whole) {
        let found = volume.rig.read(VOLUME, Blocks { count: 3, ..one(extent, 0) });
        assert!(found.is_ok(), "an extent passes for whole, and is not");
    }
    volume.rig.recount();
}

#[test]
fn a_row_that_merges_behind_a_write_offs_sweep_is_lost_all_the_same() {
    merge_behind_a_sweep();
}

#[test]
#[should_panic(expected = "passes for whole")]
fn a_sweep_that_misses_such_a_row_is_caught() {
    Bug::plant_in_thread(Some(Bug::SweepMissesStrays));
    merge_behind_a_sweep();
}

#[test]
fn no_call_walks_the_rows_of_a_volume_and_no_turn_of_a_checkpoint_does() {
    let mut volume = large();
    let (snapshots, last) = (volume.snapshots(), volume.rig.next_index(VOLUME) - 1);
    for (since, extents) in
        [(0, EXTENTS), (snapshots[2].index, EXTENTS), (last - 100, 100), (last, 0)]
    {
        let changed =
            volume.within_bound("a catch-up", |it| it.rig.store.changed_since(VOLUME, since));
        assert_eq!(changed.len(), u64::from(extents));
    }
    volume.within_bound("a clone", |it| {
        assert_eq!(it.rig.store.last_change(VOLUME), Some(last));
        assert_eq!(it.rig.store.extents_in(VOLUME, &snapshots[1]).len(), u64::from(EXTENTS));
    });
    let (checkpoints, mut extents) = (volume.rig.store.stats().checkpoints, (0..EXTENTS).cycle());
    volume.turn_until("a checkpoint", |it| {
        it.rig.wait_until("room in the log", |store| store.takes_writes());
        it.within_bound("a write", |it| it.write(one(extents.next().unwrap(), 2)));
        it.rig.store.stats().checkpoints > checkpoints + 1
    });
    volume.within_bound("a doubt", |it| it.rig.store.distrust());
}

#[test]
fn no_turn_walks_the_rows_that_a_rewind_a_merge_a_compaction_or_a_removal_is_for() {
    let mut volume = large();
    let (snapshots, full) = (volume.snapshots(), used_bytes(&volume.rig));
    volume.delete(snapshots[1].id);
    volume.turn_until("a merge", |it| it.rig.store.stats().merging_layers == 0);

    volume.commit(Record::Release(Generation(1)));
    let rewind = Record::Rewind { snapshot: snapshots[2].id, generation: Generation(2) };
    volume.within_bound("a rewind", |it| it.commit(rewind));
    volume.turn_until("what follows a rewind", |it| used_bytes(&it.rig) < full * 3 / 4);
    volume.rig.recount();
    volume.within_bound("a removal", |it| it.rig.store.remove(VOLUME, ReplicaId(1)));
    volume.turn_until("what follows a removal", |it| it.rig.store.usage().used_bytes == 0);

    let mut volume = large();
    volume.snapshots().into_iter().for_each(|it| volume.delete(it.id));
    volume.turn_until("merges", |it| it.rig.store.stats().merging_layers == 0);
    for extent in (0..EXTENTS).step_by(2) {
        volume.trim(Blocks { count: 3, ..one(extent, 0) });
    }
    volume.turn_until("compaction", |it| it.rig.store.stats().compacted_cells > 2000);
}

#[test]
fn a_deleted_snapshots_loose_blocks_go_home_at_an_even_pace_and_not_through_the_log() {
    let config = Config { merge_bytes_per_s: 8 * MIB, ..Config::default() };
    let mut volume = Volume::new(Rig::open(vec![MemoryDisk::new(1)], config).unwrap());
    volume.write_all(Blocks { first: 0, count: 64 * 256 });
    let id = volume.take();
    (0..64 * 16).for_each(|unit| volume.write(Blocks { first: 16 * unit + 3, count: 4 }));
    volume.rig.rest(8);
    let (before, began) = (volume.rig.store.stats(), volume.rig.now);
    volume.delete(id);
    while volume.rig.store.stats().loose_blocks > 0 {
        let read = volume.rig.store.stats().device.read_bytes;
        (0..200).for_each(|_| volume.rig.turn(TURN));
        assert!(volume.rig.store.stats().device.read_bytes - read < MIB, "that is a burst");
    }
    // Each run of 16 KiB counts twice.
    let (after, took) = (volume.rig.store.stats(), volume.rig.now - began);
    assert!((3900..4500).contains(&took.as_millis()), "{took:?}");
    assert_eq!(after.merged_blocks - before.merged_blocks, 4096);
    assert_eq!(after.written_back_blocks, before.written_back_blocks);
    assert!(after.log_blocks - before.log_blocks < 4096 / 8);
    volume.crash().check_own();
}

#[test]
fn the_scrub_keeps_its_pace_over_sparse_rows_and_goes_on_where_it_was_after_a_restart() {
    let config = Config {
        scrub_bytes_per_s: 120 << 10,
        scrub_rest: Duration::from_secs(5),
        ..Config::default()
    };
    let mut volume = with_layers(1000, config);
    let scrubbed = |volume: &Volume| volume.rig.store.stats().scrubbed_blocks;
    // Returns how many blocks it has read since the start, once it pauses.
    let end_round = |volume: &mut Volume| loop {
        let before = scrubbed(volume);
        volume.rig.rest(1);
        if scrubbed(volume) == before {
            break before;
        }
    };
    let earlier = end_round(&mut volume);
    volume.rig.wait_until("a round", |store| store.stats().scrubbed_blocks > earlier);
    volume.rig.rest(70);
    assert!((2050..2150).contains(&(scrubbed(&volume) - earlier)), "30 a second are due");
    let mut volume = volume.crash();
    let rest = end_round(&mut volume);
    assert!((900..1200).contains(&rest), "it read {rest} of 3,000 blocks after the restart");
}
