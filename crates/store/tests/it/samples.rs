//! A store that each version has written: on two drives, with homes, pages, snapshots, a checkpoint
//! and a log after that.

use std::fs;
use std::path::Path;
use std::time::Duration;

use baton_core::store::Vote;
use baton_core::store::prelude::*;
use baton_proto::{Blocks, Epoch, Outcome, Record, ReplicaId, SnapshotId, Take, Version};
use baton_proto::{VolumeId, Writer};
use baton_store::Config;
use baton_store::drive::{FileDevice, FileQueue};

use crate::bases::{add_clone, fill};
use crate::rig::{Rig, Setup, block, entry, payload, writer};

const VOLUME: VolumeId = VolumeId(1);
const REMOVED: VolumeId = VolumeId(2);
const BLOCKS: u32 = 1024;
const VOTE: Vote = Vote { me: ReplicaId(2), epoch: Epoch(7), voted_for: Some(ReplicaId(3)) };

enum Step {
    Write(Blocks, u64),
    Trim(Blocks),
    Snapshot(SnapshotId),
    /// Until write-back, a fold and a checkpoint have each had their turn.
    Rest,
}

/// The samples of released versions hold this history, so it must not change.
fn history() -> Vec<Step> {
    let mut steps = Vec::new();
    for round in 1..=3 {
        let fill = |number: u32| u64::from(round * 10_000 + number * 100);
        steps.push(Step::Write(Blocks { first: 256 * round, count: 40 }, fill(0)));
        // The last round is short, so that it stays in the log's tail.
        for number in 1..if round < 3 { 90 } else { 6 } {
            let first = number * (10 + round) % BLOCKS;
            steps.push(Step::Write(Blocks { first, count: 1 }, fill(number)));
        }
        steps.push(Step::Trim(Blocks { first: 250 + 5 * round, count: 12 }));
        steps.push(Step::Snapshot(SnapshotId(round.into())));
        steps.extend((round < 3).then_some(Step::Rest));
    }
    steps.push(Step::Write(Blocks { first: 11, count: 3 }, 5));
    steps
}

fn open(folder: &Path) -> Rig<FileQueue> {
    open_at(folder, Version::NEWEST)
}

fn open_at(folder: &Path, version_if_new: Version) -> Rig<FileQueue> {
    let drives = ["a", "b"].map(|name| {
        fs::create_dir_all(folder.join(name)).unwrap();
        FileDevice::open(&folder.join(name)).unwrap()
    });
    // The rig's clock races ahead while it waits, so by that clock a real drive would seem to hang.
    let config = Config { operation_patience: Duration::MAX, version_if_new, ..Config::tiny() };
    let setup = Setup { config, ..Setup::default() };
    Rig::open_with(drives.into(), || FileQueue::new().unwrap(), setup).unwrap()
}

fn make(folder: &Path) {
    let mut rig = open(folder);
    rig.create(VOLUME);
    rig.create(REMOVED);
    rig.store.remove(REMOVED, ReplicaId(9));
    rig.store.save_vote(VOLUME, VOTE);
    rig.store.save_notes(b"notes".into());
    let (mut writers, mut records) = ((0..).map(|sequence| Writer { sequence, ..writer(4) }), 0);
    for step in history() {
        let record = match step {
            Step::Write(blocks, fill) => {
                let (writer, payload) = (writers.next().unwrap(), payload(fill, blocks.count));
                Record::Write { writer, blocks, payload, is_edge: false }
            }
            Step::Trim(blocks) => Record::Zero { writer: writers.next().unwrap(), blocks },
            Step::Snapshot(id) => Record::Snapshot(Take { id, cut: 0 }),
            Step::Rest => {
                rig.rest(8);
                rig.wait_until("write-back, a fold and a checkpoint", |store| {
                    let stats = store.stats();
                    stats.written_back_blocks.min(stats.pages_written) > 0 && stats.checkpoints > 1
                });
                continue;
            }
        };
        // Each is applied only when the next comes, so the last stays unapplied.
        if records > 0 {
            assert_eq!(rig.store.apply(VOLUME), Outcome::Applied);
        }
        records += 1;
        rig.wait_until("room in the log", |store| store.takes_writes());
        rig.store.append(VOLUME, entry(rig.next_index(VOLUME), record));
        rig.flush();
    }
    assert!(rig.store.stats().direct_blocks > 0);
}

fn check(folder: &Path, version: Version) {
    let mut rig = open(folder);
    let found = rig.store.recovery();
    assert!(
        !found.is_replaced && !rig.store.recovery().has_lost_writes() && found.lost_drives == 0
    );
    assert_eq!((rig.pool.version(), rig.store.notes()), (version, &b"notes"[..]));
    assert_eq!((rig.store.volumes(), rig.store.tombstone(REMOVED)), (vec![VOLUME], ReplicaId(9)));
    assert_eq!((rig.store.vote(VOLUME), rig.store.unapplied(VOLUME).len()), (VOTE, 1));
    assert_eq!(rig.store.apply(VOLUME), Outcome::Applied);

    let mut fills = [0; BLOCKS as usize];
    let mut compare = |fills: &[u64], snapshot: Option<SnapshotId>| {
        for (first, fills) in (0..).step_by(64).zip(fills.chunks(64)) {
            let blocks = Blocks { first, count: 64 };
            let read = match snapshot {
                Some(id) => rig.read_snapshot(VOLUME, id, blocks),
                None => rig.read(VOLUME, blocks),
            };
            let expected: Vec<_> = fills.iter().flat_map(|fill| block(*fill)).collect();
            assert!(read.unwrap().data == expected, "{blocks:?} of {snapshot:?}");
        }
    };
    for step in history() {
        match step {
            Step::Write(blocks, fill) => {
                blocks.range().zip(fill..).for_each(|(at, fill)| fills[at as usize] = fill);
            }
            Step::Trim(blocks) => blocks.range().for_each(|at| fills[at as usize] = 0),
            Step::Snapshot(id) => compare(&fills, Some(id)),
            Step::Rest => {}
        }
    }
    compare(&fills, None);
}

#[test]
fn the_blocks_of_a_store_match_the_samples() {
    baton_samples::archive("store", make, check);
}

const CLONES: [VolumeId; 2] = [VolumeId(3), VolumeId(4)];
/// Each has a whole unit, and blocks beside it. The first is written before the finalisation.
const RUNS: [Blocks; 2] = [Blocks { first: 15, count: 18 }, Blocks { first: 47, count: 18 }];
const OVERWRITTEN: Blocks = Blocks { first: 0, count: 4 };

fn make_finalised(folder: &Path) {
    let mut rig = open_at(folder, Version::OLDEST);
    rig.create(VOLUME);
    rig.commit(VOLUME, RUNS[0], 100);
    rig.pool.raise_version(Version::NEWEST);
    rig.commit(VOLUME, RUNS[1], 200);
    add_clone(&mut rig, CLONES[0]);
    fill(&mut rig, CLONES[0]);
    rig.commit(CLONES[0], OVERWRITTEN, 300);
    let checkpoints = rig.store.stats().checkpoints;
    while rig.store.stats().checkpoints < checkpoints + 2 {
        rig.commit(VOLUME, Blocks { first: 512, count: 4 }, 400);
    }
    add_clone(&mut rig, CLONES[1]);
    rig.flush();
}

fn check_finalised(folder: &Path, version: Version) {
    let mut rig = open(folder);
    assert!(!rig.store.recovery().is_replaced && !rig.store.recovery().has_lost_writes());
    assert_eq!((rig.pool.version(), rig.store.bases().count()), (version, 1));
    assert_eq!(RUNS.map(|it| rig.read(VOLUME, it)), [100, 200].map(|it| Ok(payload(it, 18))));
    for (clone, first) in CLONES.into_iter().zip([300, 10]) {
        let expected = [payload(first, 4).data, payload(14, 28).data].concat();
        assert!(rig.read(clone, Blocks { first: 0, count: 32 }).unwrap().data == expected);
        assert!(rig.store.outline(clone).is_whole());
    }
}

/// It has two versions' sums, and a base with one heir in its checkpoint and one in its log.
#[test]
fn the_blocks_of_a_finalised_store_with_clones_match_the_samples() {
    baton_samples::archive("finalised-store", make_finalised, check_finalised);
}

#[test]
fn a_record_of_a_later_version_stops_the_start_and_is_not_taken_for_damage() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut rig = open(folder.path());
    rig.pool.raise_version(Version(Version::NEWEST.0 + 1));
    rig.create(VOLUME);
    rig.flush();
    drop(rig);
    let drives = ["a", "b"].map(|name| FileDevice::open(&folder.path().join(name)).unwrap());
    let opened = Rig::open_with(drives.into(), || FileQueue::new().unwrap(), Setup::default());
    let error = format!("{:?}", opened.err().expect("the store has been replaced"));
    assert!(error.contains("no way back"), "{error}");
}
