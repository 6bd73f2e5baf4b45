//! Space and replay stay bounded, and a full store can still be emptied.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_core::store::Store;
use baton_proto::peer::Space;
use baton_proto::{Blocks, ReplicaId, VolumeId};
use baton_store::Config;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use crate::memory_disk::MemoryDisk;
use crate::rig::{Rig, block, payload, write_entry};

const VOLUME: VolumeId = VolumeId(1);
const MIB: u64 = 1 << 20;
/// Eight tiny segments.
const STAND_IN_BYTES: u64 = 4 * MIB;
const RUN_BLOCKS: u32 = 8;
/// A flush that the cleaner makes way for, and one for which it has given that up.
const SLOW_FLUSHES: [Duration; 2] = [Duration::from_millis(11), Duration::from_millis(50)];

fn run(number: u32) -> Blocks {
    Blocks { first: number * RUN_BLOCKS, count: RUN_BLOCKS }
}

/// A volume that is written in runs, and what each run holds.
struct Filled {
    rig: Rig,
    fills: Vec<u64>,
    last_fill: u64,
}

impl Filled {
    fn new(disk: MemoryDisk, capacity_bytes: Option<u64>) -> Self {
        Self::open(disk, Config { capacity_bytes, cached_pages: 16, ..Config::tiny() })
    }

    fn open(disk: MemoryDisk, config: Config) -> Self {
        let mut rig = Rig::open(disk, config).unwrap();
        rig.create(VOLUME);
        Self { rig, fills: Vec::new(), last_fill: 0 }
    }

    fn with(bytes: u64) -> Self {
        let mut this = Self::new(MemoryDisk::new(1), None);
        while this.rig.store.used_bytes(VOLUME) < bytes {
            this.write(this.fills.len());
        }
        this
    }

    /// Its cleaner may fall as many segments behind as that of a real store.
    fn yielding(bytes: u64, capacity_bytes: Option<u64>) -> Self {
        let Config { ready_segments, arrears_segments_max, .. } = Config::default();
        let tiny = Config { capacity_bytes, cached_pages: 16, ..Config::tiny() };
        let config = Config { ready_segments, arrears_segments_max, ..tiny };
        let mut this = Self::open(MemoryDisk::new(1), config);
        (0..bytes / 4096 / u64::from(RUN_BLOCKS)).for_each(|number| this.write(number as usize));
        this
    }

    fn write(&mut self, number: usize) {
        self.write_unflushed(number);
        self.rig.flush();
    }

    fn write_unflushed(&mut self, number: usize) {
        self.last_fill += 100;
        self.fills.resize(self.fills.len().max(number + 1), 0);
        self.fills[number] = self.last_fill;
        self.rig.write(VOLUME, run(number as u32), self.last_fill);
    }

    fn overwrite(&mut self, times: usize, depth: usize, mut check: impl FnMut(&Rig)) {
        let mut random = Pcg64::seed_from_u64(1);
        for _ in 0..times * self.fills.len() / depth {
            (0..depth).for_each(|_| self.write_unflushed(random.random_range(0..self.fills.len())));
            self.rig.flush();
            check(&self.rig);
        }
    }

    /// Overwrites it three times, and demands room throughout. Returns the most space that it took.
    fn overwrite_slowly(&mut self, flush: Duration) -> u64 {
        let (mut random, mut most_bytes) = (Pcg64::seed_from_u64(1), 0);
        for _ in 0..3 * self.fills.len() / 2 {
            (0..2).for_each(|_| self.write_unflushed(random.random_range(0..self.fills.len())));
            let position = self.rig.store.sync();
            self.rig.turn(Duration::ZERO);
            while self.rig.store.flushed() < position {
                self.rig.turn(flush);
            }
            assert_eq!(self.space(), Space::Ample);
            most_bytes = most_bytes.max(self.rig.store.disk().used_bytes());
        }
        most_bytes
    }

    fn restart_and_verify(self) {
        let mut rig = self.rig.lose_power();
        assert!(rig.store.recovery().replayed_bytes < 4 * MIB);
        for (number, fill) in (0..).zip(self.fills) {
            assert_eq!(rig.read(VOLUME, run(number)), Ok(payload(fill, RUN_BLOCKS)));
        }
    }

    fn space(&self) -> Space {
        self.rig.store.health(self.rig.now).space
    }
}

#[test]
fn overwriting_for_ever_takes_bounded_space_and_bounded_replay() {
    let mut filled = Filled::with(32 * MIB);
    let most_bytes = 48 * MIB + STAND_IN_BYTES;
    filled.overwrite(8, 1, |rig| assert!(rig.store.disk().used_bytes() < most_bytes));
    filled.restart_and_verify();
}

#[test]
fn under_hot_overwrites_the_journal_goes_round_a_few_segments_though_there_is_room_for_more() {
    let config = Config { spread_percent: 1000, slack_segments: 1000, ..Config::tiny() };
    let mut filled = Filled::open(MemoryDisk::new(1), config);
    let mut homes = BTreeSet::new();
    for number in 0..600 {
        // Half the writes live on, so no segment empties by itself.
        filled.write(1 + number);
        filled.write(0);
        let copies = filled.rig.store.disk().find(&block(filled.last_fill));
        homes.extend(copies.iter().map(|location| location * 4096 / Config::tiny().segment_bytes));
    }
    assert!(homes.len() < 12, "80 segments' worth of commits went to {homes:?}");
    filled.restart_and_verify();
}

#[test]
fn a_first_fill_is_not_copied() {
    let config = Config { spread_percent: 200, ..Config::tiny() };
    let mut filled = Filled::open(MemoryDisk::new(1), config);
    (0..600).for_each(|number| filled.write(number));
    assert!(filled.rig.store.stats().checkpoints > 2);
    assert_eq!(filled.rig.store.stats().moved_blocks, 0);
}

#[test]
fn a_store_near_its_capacity_can_be_overwritten_without_running_low() {
    let mut filled = Filled::new(MemoryDisk::new(1), Some(64 * MIB));
    while filled.rig.store.usage().used_bytes < filled.rig.store.usage().capacity_bytes / 10 * 9 {
        filled.write(filled.fills.len());
    }
    filled.overwrite(4, 16, |rig| {
        assert!(rig.store.disk().used_bytes() <= 64 * MIB);
        assert_eq!(rig.store.health(rig.now).space, Space::Ample);
    });
    filled.restart_and_verify();
}

#[test]
fn a_cleaner_that_makes_way_takes_bounded_space_and_gives_it_back_when_idle() {
    let at_ease = 48 * MIB + STAND_IN_BYTES;
    let arrears = Config::default().arrears_segments_max * Config::tiny().segment_bytes;
    for flush in SLOW_FLUSHES {
        let mut filled = Filled::yielding(32 * MIB, None);
        let more_bytes = filled.overwrite_slowly(flush).saturating_sub(at_ease);
        assert!((arrears / 5..arrears).contains(&more_bytes), "{more_bytes} more at {flush:?}");
        (0..6000).for_each(|_| filled.rig.turn(Duration::from_millis(5)));
        assert!(filled.rig.store.disk().used_bytes() < 48 * MIB);
        filled.restart_and_verify();
    }
}

#[test]
fn making_way_does_not_run_a_store_low_near_its_capacity() {
    // Only the first has room for the cleaner to fall behind.
    for live_mib in [30, 36, 42] {
        for flush in SLOW_FLUSHES {
            let mut filled = Filled::yielding(live_mib * MIB, Some(64 * MIB));
            assert!(filled.overwrite_slowly(flush) <= 64 * MIB);
            filled.restart_and_verify();
        }
    }
}

#[test]
fn a_cleaner_that_is_behind_catches_up_when_another_program_takes_most_of_the_device() {
    let mut filled = Filled::yielding(32 * MIB, None);
    let behind_bytes = filled.overwrite_slowly(SLOW_FLUSHES[0]);
    let disk = filled.rig.store.disk_mut();
    disk.size_bytes = disk.used_bytes() + 4 * MIB;
    filled.overwrite_slowly(SLOW_FLUSHES[0]);
    let used_bytes = filled.rig.store.disk().used_bytes();
    assert!(used_bytes + 4 * MIB < behind_bytes, "{behind_bytes}, and then {used_bytes}");
    filled.restart_and_verify();
}

#[test]
fn a_full_store_runs_low_before_it_runs_out_and_a_trim_relieves_it() {
    let mut small_disk = MemoryDisk::new(1);
    small_disk.size_bytes = 32 * MIB;
    for (disk, capacity) in [(small_disk, None), (MemoryDisk::new(1), Some(32 * MIB))] {
        let mut filled = Filled::new(disk, capacity);
        while filled.space() == Space::Ample {
            filled.write(filled.fills.len());
        }
        assert_eq!(filled.space(), Space::Low);
        assert!(filled.rig.store.usage().used_bytes > 16 * MIB);
        while filled.space() == Space::Low {
            filled.write(filled.fills.len());
        }
        assert!(filled.rig.store.disk().used_bytes() <= 32 * MIB);

        filled.rig.zero(VOLUME, Blocks { first: 0, count: 4096 });
        filled.rig.wait_for("room", |rig| {
            (rig.store.health(rig.now).space == Space::Ample).then_some(())
        });
    }
}

#[test]
fn scattered_blocks_and_their_pages_are_not_moved_for_ever() {
    let mut rig = Rig::tiny();
    rig.create(VOLUME);
    for extent in 0..4000 {
        rig.write(VOLUME, Blocks { first: extent * 256, count: 1 }, 1);
        rig.flush();
    }
    let mut rest = || {
        (0..5000).for_each(|_| rig.turn(Duration::from_millis(5)));
        rig.store.stats().commits
    };
    assert_eq!(rest(), rest());
}

#[test]
fn a_trim_gives_its_space_back_even_if_the_store_restarts_at_once() {
    let mut rig = Filled::with(32 * MIB).rig;
    rig.zero(VOLUME, Blocks { first: 0, count: 8192 });
    rig.flush();
    let mut rig = rig.lose_power();
    assert_eq!(rig.store.used_bytes(VOLUME), 0);
    rig.wait_until("the space", |store| store.disk().used_bytes() < 3 * MIB);
}

#[test]
fn what_the_cleaner_has_just_moved_is_given_back_too_when_its_volume_goes() {
    let mut rig = Filled::with(32 * MIB).rig;
    (0..512).for_each(|number| rig.zero(VOLUME, run(2 * number)));
    let rest = |rig: &mut Rig| (0..20_000).for_each(|_| rig.turn(Duration::from_millis(5)));
    rest(&mut rig);
    assert!(rig.store.stats().moved_blocks > 2000);
    rig.store.remove(VOLUME, ReplicaId(1));
    rest(&mut rig);
    let used_bytes = rig.store.disk().used_bytes();
    assert!(used_bytes < 3 * MIB, "an empty store takes {used_bytes} bytes");
}

#[test]
fn a_bad_sector_under_a_dead_block_costs_its_neighbours_nothing_when_they_are_moved() {
    let Filled { mut rig, fills, .. } = Filled::with(8 * MIB);
    let dead = rig.store.disk().find(&block(fills[0]))[0];
    let home = rig.store.disk().find(&block(fills[1]));
    rig.store.disk_mut().unreadable = Some(dead);
    (0..128).for_each(|number| rig.zero(VOLUME, run(2 * number)));
    rig.wait_until("the move", |store| {
        store.flawed_extents(VOLUME) > 0 || store.disk().find(&block(fills[1])) != home
    });
    assert_eq!(rig.read(VOLUME, run(1)), Ok(payload(fills[1], RUN_BLOCKS)));
}

#[test]
fn an_entry_that_is_never_applied_outlives_its_segment() {
    let (mut filled, idle) = (Filled::with(MIB), VolumeId(2));
    filled.rig.create(idle);
    let entry = write_entry(filled.rig.next_index(idle), run(0), 1);
    filled.rig.store.append(idle, entry.clone());
    filled.rig.flush();
    let first_home = filled.rig.store.disk().find(&block(1));
    filled.overwrite(30, 1, |_| {});
    assert_ne!(filled.rig.store.disk().find(&block(1)), first_home);
    assert_eq!(filled.rig.lose_power().store.unapplied(idle), [entry]);
}

#[test]
fn a_segment_is_not_reused_while_a_read_of_it_is_under_way() {
    let mut filled = Filled::with(MIB);
    let read = block(filled.fills[0]);
    let home = filled.rig.store.disk().find(&read)[0];
    filled.rig.store.disk_mut().stuck_at = Some(home);
    filled.rig.store.read(1, VOLUME, run(0));
    filled.rig.store.disk_mut().stuck_at = None;
    filled.overwrite(30, 1, |rig| assert!(rig.store.disk().platter.blocks[&home][..] == read));
    assert!(filled.rig.store.stats().cleaned_segments > 10);
}

#[test]
fn a_checkpoints_journal_is_kept_until_the_next_is_in_the_superblock() {
    let mut filled = Filled::with(MIB);
    filled.rig.store.disk_mut().stuck_at = Some(0);
    filled.overwrite(30, 1, |_| {});
    let mut rig = filled.rig.lose_power();
    assert!(!rig.store.recovery().cut_short);
    assert_eq!(rig.read(VOLUME, run(0)), Ok(payload(filled.fills[0], RUN_BLOCKS)));
}

#[test]
fn a_volume_never_shows_what_was_removed_before_it() {
    let mut rig = Filled::with(2 * MIB).rig;
    rig.store.remove(VOLUME, ReplicaId(1));
    rig.create(VOLUME);
    rig.flush();
    assert_eq!(rig.lose_power().read(VOLUME, Blocks { first: 0, count: 1 }), Ok(payload(0, 1)));
}

#[test]
fn ten_thousand_idle_volumes_cause_no_writes_and_one_wake_a_second() {
    let mut rig = Rig::open(MemoryDisk::new(1), Config::default()).unwrap();
    (0..10_000).for_each(|volume| rig.create(VolumeId(volume)));
    rig.flush();
    (0..10).for_each(|_| rig.turn(Duration::from_millis(10)));
    let commits = rig.store.stats().commits;
    for _ in 0..30 {
        let rest = rig.store.poll_timeout().unwrap() - rig.now;
        assert_eq!(rest, Duration::from_secs(1));
        rig.turn(rest);
    }
    assert_eq!(rig.store.stats().commits, commits);
}
