//! The room that snapshots and clones take, and what their loose blocks cost.

use std::collections::{BTreeSet, VecDeque};

use baton_proto::peer::Content;
use baton_proto::{INHERITED, SnapshotId, Take, Version};

use super::*;
use crate::bases::add_clone_with;

const DAILIES: usize = 7;

/// What a guest overwrites each day.
#[derive(Clone, Copy, Debug)]
struct Pattern {
    percent: u64,
    blocks_max: u64,
    /// Four writes in five go to a twentieth of the volume.
    is_skewed: bool,
}

const SCATTERED: Pattern = Pattern { percent: 1, blocks_max: 1, is_skewed: false };
const MIXED: Pattern = Pattern { percent: 2, blocks_max: 4, is_skewed: false };
const SKEWED: Pattern = Pattern { percent: 5, blocks_max: 4, is_skewed: true };

/// A volume with daily snapshots. Each is kept with the blocks that were written on the day after it.
struct Week {
    trial: Trial,
    days: VecDeque<(SnapshotId, BTreeSet<u64>)>,
}

/// Every delta is folded, so that each row has its page as on a large node.
fn trial(version_if_new: Version) -> Trial {
    let config = Config { deltas: 0, cached_log_bytes: 0, version_if_new, ..Config::default() };
    Trial::new(2 * GIB, 25, config)
}

impl Trial {
    fn log(&mut self, record: Record) {
        self.rig.store.append(VOLUME, entry(self.rig.next_index(VOLUME), record));
        self.rig.store.apply(VOLUME);
    }

    /// Returns the blocks that it has written.
    fn write_by(&mut self, pattern: Pattern) -> BTreeSet<u64> {
        let (mut left, mut written) = (self.data_blocks * pattern.percent / 100, BTreeSet::new());
        while left > 0 {
            let is_hot = pattern.is_skewed && self.random.random_bool(0.8);
            let first = self.random.random_range(0..self.data_blocks / if is_hot { 20 } else { 1 });
            let count = self.random.random_range(1..=pattern.blocks_max);
            let count = count.min(left).min(EXTENT_BLOCKS - first % EXTENT_BLOCKS);
            self.write(first, count);
            written.extend(first..first + count);
            left -= count;
            if self.writes.is_multiple_of(REQUESTS_PER_COMMIT) {
                self.commit();
            }
        }
        written
    }

    fn used_blocks(&self) -> u64 {
        self.rig.recount();
        self.rig.pool.status().used_bytes / BLOCK_BYTES as u64
    }
}

impl Week {
    fn new(version: Version) -> Self {
        let mut trial = trial(version);
        trial.fill();
        Self { trial, days: VecDeque::new() }
    }

    fn pass(&mut self, days: usize, pattern: Pattern) {
        let Self { trial, days: kept } = self;
        for _ in 0..days {
            let id = SnapshotId(trial.rig.next_index(VOLUME));
            trial.log(Record::Snapshot(Take { id, cut: 0 }));
            if kept.len() == DAILIES {
                trial.log(Record::DeleteSnapshot(kept.pop_front().unwrap().0));
            }
            kept.push_back((id, trial.write_by(pattern)));
            trial.rest();
        }
    }

    /// What it takes for each live byte, and what would do.
    fn space(&self) -> (f64, f64) {
        let kept: usize = self.days.iter().map(|(_, blocks)| blocks.len()).sum();
        let live = self.trial.data_blocks as f64;
        (self.trial.used_blocks() as f64 / live, 1.0 + kept as f64 / live)
    }

    /// Passes the second week, and prints what that cost.
    fn measure(&mut self, pattern: Pattern) -> (f64, f64) {
        let before = self.trial.rig.store.stats();
        self.pass(DAILIES, pattern);
        let (after, space) = (self.trial.rig.store.stats(), self.space());
        let each = |count: fn(&Stats) -> u64| {
            (count(&after) - count(&before)) as f64
                / (after.appended_blocks - before.appended_blocks) as f64
        };
        println!(
            "{pattern:?} at {}: space {space:.3?}; for each block {:.2} written, {:.2} read, {:.2} \
             operations; {} rows, {} loose blocks, {} promoted, {} compacted",
            self.trial.rig.store.version(),
            each(|it| it.device.written_bytes) / BLOCK_BYTES as f64,
            each(|it| it.device.read_bytes) / BLOCK_BYTES as f64,
            each(|it| it.device.operations),
            after.rows,
            after.loose_blocks,
            after.promoted_blocks,
            after.compacted_cells,
        );
        space
    }
}

#[test]
fn seven_dailies_take_at_most_a_tenth_more_than_the_ideal() {
    for pattern in [SCATTERED, MIXED, SKEWED] {
        let mut week = Week::new(Version::NEWEST);
        week.pass(DAILIES, pattern);
        let (taken, ideal) = week.measure(pattern);
        assert!(taken <= 1.1 * ideal, "{pattern:?} takes {taken}, and not {ideal}");
    }
}

#[test]
fn a_volume_of_version_20_has_no_loose_block_and_gains_as_its_snapshots_expire() {
    for pattern in [SCATTERED, MIXED, SKEWED] {
        let mut week = Week::new(Version(20));
        week.pass(DAILIES, pattern);
        assert!(week.measure(pattern).0 > 1.8);
        assert_eq!(week.trial.rig.store.stats().loose_blocks, 0);
        week.trial.rig.pool.raise_version(Version::LOOSE_BLOCKS);
        let (taken, ideal) = week.measure(pattern);
        assert!(taken <= 1.1 * ideal, "{pattern:?} takes {taken}, and not {ideal}");
    }
}

#[test]
fn a_clone_takes_little_more_than_it_has_written() {
    for pattern in [Pattern { percent: 5, ..SCATTERED }, Pattern { percent: 5, ..MIXED }, SKEWED] {
        let mut trial = trial(Version::NEWEST);
        let extents = 0..(trial.data_blocks / EXTENT_BLOCKS) as u32;
        trial.rig.store.remove(VOLUME, baton_proto::ReplicaId(0));
        add_clone_with(&mut trial.rig, VOLUME, &extents.clone().collect());
        let block = Content::Data(Payload::new(vec![0; BLOCK_BYTES].into()));
        for extent in extents {
            trial.rig.store.fill(u64::MAX, VOLUME, extent, vec![block.clone(); 256]);
            trial.rig.wait_until("the fill", |store| !store.is_unfilled(VOLUME, extent));
        }
        trial.log(Record::Filled { version: INHERITED });
        trial.rest();
        let (base, written) = (trial.used_blocks(), trial.write_by(pattern).len() as f64);
        trial.rest();
        let taken = (trial.used_blocks() - base) as f64 / written;
        println!("{pattern:?}: a clone takes {taken:.3} times what it has written");
        assert!(taken <= 1.3, "{pattern:?}");
    }
}

#[test]
fn a_layer_takes_little_more_than_its_blocks_however_dense_they_become() {
    let mut trial = Trial::new(GIB, 5, Config::default());
    trial.fill();
    trial.log(Record::Snapshot(Take { id: SnapshotId(1), cut: 0 }));
    trial.rest();
    let (below, mut written) = (trial.used_blocks(), BTreeSet::new());
    for _ in 0..12 {
        written.extend(trial.write_by(Pattern { percent: 20, ..MIXED }));
        trial.rest();
        let taken = (trial.used_blocks() - below) as f64 / written.len() as f64;
        assert!(taken <= 1.2, "{} blocks take {taken} times their size", written.len());
    }
    let stats = trial.rig.store.stats();
    assert!(stats.promoted_blocks > 0 && stats.compacted_cells > 0);
}

#[test]
fn a_volume_without_snapshots_has_no_loose_blocks_even_if_it_has_had_some() {
    let mut trial = trial(Version::NEWEST);
    for id in [SnapshotId(1), SnapshotId(2)] {
        trial.write_by(SKEWED);
        trial.rest();
        let stats = trial.rig.store.stats();
        assert_eq!((stats.loosened_blocks, stats.loose_blocks), (0, 0));
        trial.log(Record::Snapshot(Take { id, cut: 0 }));
        trial.log(Record::DeleteSnapshot(id));
    }
}
