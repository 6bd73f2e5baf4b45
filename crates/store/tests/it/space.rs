//! Space and replay stay bounded, and a full store can still be emptied.

mod media;

use std::collections::BTreeSet;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::peer::{Content, Patch, PatchBlock, Space, Want};
use baton_proto::{Blocks, ReplicaId, VolumeId};
use baton_store::Config;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use self::media::{Medium, Memory, Xfs};
use crate::memory_disk::{LOGS, MemoryDisk};
use crate::rig::{Rig, Setup, block, payload, write_entry};

const VOLUME: VolumeId = VolumeId(1);
const MIB: u64 = 1 << 20;
const SLAB_BYTES: u64 = MIB / 2;
/// The most that an empty store keeps: its log's floor, one slab for homes, and two to spare.
pub const EMPTY_BYTES: u64 = 11 * SLAB_BYTES + MIB / 4;
/// The labels and roots, which no capacity counts.
const HEADER_BYTES: u64 = 4 * 4096;
const RUN_BLOCKS: u32 = 8;
const SLOW_FLUSHES: [Duration; 2] = [Duration::from_millis(11), Duration::from_millis(50)];

fn run(number: u32) -> Blocks {
    Blocks { first: number * RUN_BLOCKS, count: RUN_BLOCKS }
}

/// A volume that is written in runs, and what each run holds.
struct Filled<M: Medium = Memory> {
    rig: Rig<M::Queue>,
    medium: M,
    setup: Setup,
    preallocates: bool,
    fills: Vec<u64>,
    last_fill: u64,
}

impl<M: Medium> Filled<M> {
    fn new(capacity_bytes: Option<u64>) -> Self {
        Self::on(M::new(None), capacity_bytes, false)
    }

    fn on(medium: M, capacity_bytes: Option<u64>, preallocates: bool) -> Self {
        // Its log may grow as long as that of a real store, if there is a limit to hold it back.
        let log_bytes = capacity_bytes.map_or(0, |_| Config::default().log_bytes);
        let config = Config { cached_pages: 16, log_bytes, ..Config::tiny() };
        let setup = Setup { config, capacity_bytes, ..Setup::default() };
        let mut rig = medium.open(setup.clone(), preallocates);
        rig.create(VOLUME);
        Self { rig, medium, setup, preallocates, fills: Vec::new(), last_fill: 0 }
    }

    fn with(bytes: u64) -> Self {
        let mut this = Self::new(None);
        while this.rig.store.used_bytes(VOLUME) < bytes {
            this.write(this.fills.len());
        }
        this
    }

    fn capped(bytes: u64, capacity_bytes: u64) -> Self {
        let mut this = Self::new(Some(capacity_bytes));
        (0..bytes / 4096 / u64::from(RUN_BLOCKS)).for_each(|number| this.write(number as usize));
        this
    }

    fn write(&mut self, number: usize) {
        self.write_unflushed(number);
        self.rig.flush();
    }

    fn write_unflushed(&mut self, number: usize) {
        self.rig.wait_until("room in the log", |store| store.takes_writes());
        self.last_fill += 100;
        self.fills.resize(self.fills.len().max(number + 1), 0);
        self.fills[number] = self.last_fill;
        self.rig.write(VOLUME, run(number as u32), self.last_fill);
    }

    fn overwrite(&mut self, times: usize, depth: usize, mut check: impl FnMut(&Self)) {
        let mut random = Pcg64::seed_from_u64(1);
        for _ in 0..times * self.fills.len() / depth {
            (0..depth).for_each(|_| self.write_unflushed(random.random_range(0..self.fills.len())));
            self.rig.flush();
            check(self);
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
            most_bytes = most_bytes.max(self.medium.used_bytes());
        }
        most_bytes
    }

    fn restart(self) -> Self {
        Self { rig: self.medium.restart(self.rig, self.setup.clone(), self.preallocates), ..self }
    }

    fn restart_and_verify(self) {
        let Self { rig, fills, .. } = &mut self.restart();
        assert!(rig.store.recovery().replayed_bytes < 4 * MIB);
        for (number, fill) in (0..).zip(fills.iter().copied()) {
            assert_eq!(rig.read(VOLUME, run(number)), Ok(payload(fill, RUN_BLOCKS)));
        }
    }

    fn space(&self) -> Space {
        self.rig.store.health(self.rig.now).space
    }
}

macro_rules! in_memory_and_on_xfs {
    ($($test:ident,)*) => {
        mod in_memory {
            $(#[test] fn $test() { super::$test::<super::Memory>() })*
        }
        mod on_xfs {
            $(#[test] fn $test() { super::$test::<super::Xfs>() })*
        }
    };
}

in_memory_and_on_xfs! {
    a_store_on_a_full_disk_restarts_and_takes_overwrites_and_trims,
    overwriting_for_ever_takes_bounded_space_and_bounded_replay,
    a_stream_of_overwrites_leaves_an_exhausted_store_able_to_commit,
    a_trim_gives_its_space_back_even_if_the_store_restarts_at_once,
    a_store_that_is_nine_tenths_full_can_be_overwritten_without_running_low,
}

/// H955. Guests fill the disk, or it is the node's alone, and then its last bytes go too.
fn a_store_on_a_full_disk_restarts_and_takes_overwrites_and_trims<M: Medium>() {
    for preallocates in [false, true] {
        let capacity_bytes = preallocates.then_some(24 * MIB);
        let mut filled = Filled::on(M::new(Some(32 * MIB)), capacity_bytes, preallocates);
        while filled.space() < Space::Scarce {
            filled.write(filled.fills.len());
        }
        filled.medium.fill();
        for _ in 0..2 {
            filled = filled.restart();
            filled.overwrite(1, 16, |_| {});
        }
        filled.rig.zero(VOLUME, Blocks { first: 0, count: 8192 });
        filled.rig.flush();
    }
}

fn overwriting_for_ever_takes_bounded_space_and_bounded_replay<M: Medium>() {
    let mut filled = Filled::<M>::with(32 * MIB);
    let most_bytes = 48 * MIB;
    filled.overwrite(8, 1, |it| assert!(it.medium.used_bytes() < most_bytes));
    filled.restart_and_verify();
}

#[test]
fn under_hot_overwrites_the_log_goes_round_a_few_segments_though_there_is_room_for_more() {
    let mut filled = <Filled>::new(None);
    let mut slabs = BTreeSet::new();
    for number in 0..600 {
        // Half the writes live on, so no segment empties by itself.
        filled.write(1 + number);
        filled.write(0);
        let copies = filled.rig.drive().find(&block(filled.last_fill));
        slabs
            .extend(copies.iter().filter_map(|at| Some(at.checked_sub(LOGS)? * 4096 / SLAB_BYTES)));
    }
    assert!((2..12).contains(&slabs.len()), "80 segments' worth of commits went to {slabs:?}");
    filled.restart_and_verify();
}

#[test]
fn a_first_fill_by_whole_units_is_written_once() {
    let mut rig = Rig::open(vec![MemoryDisk::new(1)], Config::default()).unwrap();
    rig.create(VOLUME);
    (0..200).for_each(|number| rig.commit(VOLUME, Blocks { first: 64 * number, count: 64 }, 1));
    rig.rest(10);
    let stats = rig.store.stats();
    assert_eq!((stats.written_back_blocks, stats.relogged_blocks), (0, 0));
    assert!(stats.device.written_bytes < 50 * MIB * 105 / 100);
}

fn a_store_that_is_nine_tenths_full_can_be_overwritten_without_running_low<M: Medium>() {
    let mut filled = Filled::<M>::new(Some(192 * MIB));
    while filled.rig.store.used_bytes(VOLUME) < 192 * MIB / 10 * 9 {
        filled.write(filled.fills.len());
    }
    filled.overwrite(4, 16, |it| {
        let used_bytes = it.medium.used_bytes();
        assert!(used_bytes <= 192 * MIB + HEADER_BYTES + M::MAP_BYTES, "it takes {used_bytes}");
        assert_eq!(it.space(), Space::Ample);
    });
    filled.restart_and_verify();
}

#[test]
fn a_long_log_on_a_slow_drive_takes_bounded_space_and_gives_it_back_when_idle() {
    for flush in SLOW_FLUSHES {
        let mut filled = <Filled>::capped(32 * MIB, 1 << 40);
        let most_bytes = filled.overwrite_slowly(flush);
        // Its target is the size of the data, and write-back keeps it near that.
        assert!((60 * MIB..74 * MIB).contains(&most_bytes), "{most_bytes} at {flush:?}");
        filled.rig.rest(30);
        assert!(filled.rig.drive().used_bytes() < 48 * MIB);
        filled.restart_and_verify();
    }
}

#[test]
fn a_long_log_does_not_run_a_store_low_near_its_capacity() {
    for live_mib in [30, 36, 42, 50] {
        for flush in SLOW_FLUSHES {
            let mut filled = <Filled>::capped(live_mib * MIB, 64 * MIB);
            assert!(filled.overwrite_slowly(flush) <= 64 * MIB + HEADER_BYTES);
            filled.restart_and_verify();
        }
    }
}

#[test]
fn a_long_log_does_not_run_a_store_low_when_another_program_takes_most_of_the_device() {
    let mut filled = <Filled>::capped(32 * MIB, 1 << 40);
    filled.overwrite_slowly(SLOW_FLUSHES[0]);
    let size_bytes = filled.rig.drive().used_bytes() + 4 * MIB;
    filled.rig.drive().size_bytes = size_bytes;
    filled.overwrite_slowly(SLOW_FLUSHES[0]);
    let used_bytes = filled.rig.drive().used_bytes();
    assert!(used_bytes + 4 * MIB < size_bytes, "it took {used_bytes} bytes of {size_bytes}");
    filled.restart_and_verify();
}

#[test]
fn a_full_store_runs_low_before_it_runs_out_and_a_trim_relieves_it() {
    run_low_and_out_and_trim::<Memory>();
}

#[test]
fn so_does_one_on_xfs() {
    baton_known_bug::known_bug!("T1570" may fail with "left: Ample");
    run_low_and_out_and_trim::<Xfs>();
}

fn run_low_and_out_and_trim<M: Medium>() {
    for (size, capacity) in [(Some(32 * MIB), None), (None, Some(32 * MIB))] {
        let mut filled = Filled::on(M::new(size), capacity, false);
        while filled.space() == Space::Ample {
            filled.write(filled.fills.len());
        }
        assert_eq!(filled.space(), Space::Low);
        assert!(filled.rig.store.usage().used_bytes > 16 * MIB);
        while filled.space() == Space::Low {
            filled.write(filled.fills.len());
        }
        assert_eq!(filled.space(), Space::Scarce);
        while filled.space() == Space::Scarce {
            filled.write(filled.fills.len());
        }
        assert!(filled.medium.used_bytes() <= 32 * MIB + HEADER_BYTES + M::MAP_BYTES);

        filled.rig.zero(VOLUME, Blocks { first: 0, count: 4096 });
        filled.rig.wait_for("room", |rig| {
            (rig.store.health(rig.now).space == Space::Ample).then_some(())
        });
    }
}

/// H530. Each is applied only once the next is flushed, as on a follower.
fn a_stream_of_overwrites_leaves_an_exhausted_store_able_to_commit<M: Medium>() {
    let mut filled = Filled::<M>::new(Some(16 * MIB));
    let has_room = |filled: &Filled<M>| filled.rig.store.has_room_for(1, RUN_BLOCKS.into());
    // Each rest frees some of the log, until the data has had the last spare slab.
    while has_room(&filled) {
        while has_room(&filled) {
            filled.write(filled.fills.len());
        }
        filled.rig.rest(10);
    }
    assert_eq!(filled.space(), Space::Exhausted);
    let rig = &mut filled.rig;
    for fill in 0..1000 {
        rig.wait_until("room in the log", |store| store.takes_writes());
        let one = Blocks { first: fill % 500, count: 1 };
        rig.store.append(VOLUME, write_entry(rig.next_index(VOLUME), one, fill.into()));
        rig.flush();
        (0..3).for_each(|_| rig.turn(Duration::from_micros(100)));
        if fill > 0 {
            rig.store.apply(VOLUME);
        }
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

fn a_trim_gives_its_space_back_even_if_the_store_restarts_at_once<M: Medium>() {
    let mut filled = Filled::<M>::with(32 * MIB);
    filled.rig.zero(VOLUME, Blocks { first: 0, count: 8192 });
    filled.rig.flush();
    let Filled { rig, medium, .. } = &mut filled.restart();
    assert_eq!(rig.store.used_bytes(VOLUME), 0);
    rig.wait_for("the space", |_| (medium.used_bytes() < EMPTY_BYTES).then_some(()));
}

#[test]
fn what_has_just_been_written_back_is_given_back_too_when_its_volume_goes() {
    let mut rig = <Filled>::with(32 * MIB).rig;
    (0..512).for_each(|number| rig.zero(VOLUME, run(2 * number)));
    let rest = |rig: &mut Rig| (0..20_000).for_each(|_| rig.turn(Duration::from_millis(5)));
    rest(&mut rig);
    assert!(rig.store.stats().written_back_blocks > 2000);
    rig.store.remove(VOLUME, ReplicaId(1));
    rest(&mut rig);
    let used_bytes = rig.drive().used_bytes();
    assert!(used_bytes < EMPTY_BYTES, "an empty store takes {used_bytes} bytes");
}

#[test]
fn a_bad_sector_under_a_dead_block_costs_its_neighbours_nothing_when_they_are_written_back() {
    let mut rig = Rig::tiny();
    rig.create(VOLUME);
    rig.commit(VOLUME, run(0), 10);
    let dead = rig.drive().find(&block(13))[0];
    rig.drive().unreadable = Some(dead);
    rig.zero(VOLUME, Blocks { first: 3, count: 1 });
    rig.rest(6);
    assert_eq!(
        (rig.store.stats().written_back_blocks, rig.store.incomplete_extents(VOLUME)),
        (7, 0)
    );
    assert_eq!(rig.read(VOLUME, Blocks { first: 4, count: 4 }), Ok(payload(14, 4)));
}

#[test]
fn an_entry_that_is_never_applied_outlives_its_segment() {
    let (mut filled, idle) = (<Filled>::with(MIB), VolumeId(2));
    filled.rig.create(idle);
    let entry = write_entry(filled.rig.next_index(idle), run(0), 1);
    filled.rig.store.append(idle, entry.clone());
    filled.rig.flush();
    let first_home = filled.rig.drive().find(&block(1));
    filled.overwrite(30, 1, |_| {});
    assert_ne!(filled.rig.drive().find(&block(1)), first_home);
    assert_eq!(filled.rig.lose_power().store.unapplied(idle), [entry]);
}

#[test]
fn a_segment_is_not_reused_while_a_read_of_it_is_under_way() {
    let mut filled = <Filled>::with(MIB);
    let (last, read) = (filled.fills.len() - 1, block(filled.last_fill));
    let logged = *filled.rig.drive().find(&read).last().unwrap();
    filled.rig.drive().hold_reads(logged);
    filled.rig.store.read(1, VOLUME, run(last as u32));
    filled.write(last);
    filled.overwrite(30, 1, |it| assert!(it.rig.drive().platter.blocks[&logged][..] == read));
    assert!(filled.rig.store.stats().written_back_segments > 10);
}

#[test]
fn a_checkpoints_log_is_kept_until_the_next_is_in_the_root() {
    let mut filled = <Filled>::with(MIB);
    filled.rig.drive().hold_writes(0..1024);
    // The log is full long before the end of this, and takes them all the same.
    for fill in 1..1000 {
        filled.rig.write(VOLUME, run(1), fill);
        filled.rig.flush();
    }
    let mut rig = filled.rig.lose_power();
    assert!(!rig.store.recovery().cut_short);
    assert_eq!(rig.read(VOLUME, run(0)), Ok(payload(filled.fills[0], RUN_BLOCKS)));
}

#[test]
fn a_volume_never_shows_what_was_removed_before_it() {
    let mut rig = <Filled>::with(2 * MIB).rig;
    rig.store.remove(VOLUME, ReplicaId(1));
    rig.create(VOLUME);
    rig.flush();
    assert_eq!(rig.lose_power().read(VOLUME, Blocks { first: 0, count: 1 }), Ok(payload(0, 1)));
}

#[test]
fn ten_thousand_idle_volumes_cause_no_writes_and_one_wake_a_second() {
    let mut rig = Rig::open(vec![MemoryDisk::new(1)], Config::default()).unwrap();
    rig.rest(1);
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

#[test]
fn scattered_writes_count_for_a_unit_each_from_the_start_so_all_that_were_taken_get_home() {
    let mut rig = <Filled>::new(Some(32 * MIB)).rig;
    let scattered = |number: u32| Blocks { first: 16 * number, count: 1 };
    let mut written = 0;
    while rig.store.health(rig.now).space != Space::Scarce {
        rig.commit(VOLUME, scattered(written), 1 + u64::from(written));
        written += 1;
        assert!(rig.pool.status().used_bytes >= u64::from(written) << 16);
    }
    assert!(written > 340, "only {written} were taken");
    rig.rest(10);
    let stats = rig.store.stats();
    assert_eq!((stats.written_back_blocks, stats.relogged_blocks), (u64::from(written), 0));
    let mut rig = rig.lose_power();
    for number in 0..written {
        assert_eq!(rig.read(VOLUME, scattered(number)), Ok(payload(1 + u64::from(number), 1)));
    }
}

#[test]
fn an_idle_store_comes_to_rest_though_an_entry_is_unapplied_or_a_block_is_ahead() {
    let unapplied = |rig: &mut Rig| {
        rig.store.append(VOLUME, write_entry(rig.next_index(VOLUME), run(0), 1));
    };
    let ahead = |rig: &mut Rig| {
        let block = PatchBlock { block: 0, version: 1000, content: Content::Data(payload(1, 1)) };
        let want = Want { extent: 0, gaps: Vec::new(), damaged: Vec::new(), from: 0 };
        rig.merge(
            VOLUME,
            Patch { want, applied: 0, gaps: Vec::new(), blocks: vec![block], ..Patch::default() },
        );
    };
    for prepare in [unapplied, ahead] {
        let mut rig = Rig::tiny();
        rig.create(VOLUME);
        prepare(&mut rig);
        rig.rest(20);
        let commits = rig.store.stats().commits;
        rig.rest(20);
        assert_eq!(rig.store.stats().commits, commits);
    }
}
