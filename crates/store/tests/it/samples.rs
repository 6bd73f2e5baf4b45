//! A store that each version has written: on two drives, with homes, pages, snapshots, a checkpoint
//! and a log after that.

use std::fs;
use std::path::Path;
use std::time::Duration;

use baton_core::store::Vote;
use baton_core::store::prelude::*;
use baton_proto::limits::{BLOCK_BYTES, SECTOR_BYTES};
use baton_proto::{Blocks, Epoch, Generation, Outcome, Record, ReplicaId, Sectors, SnapshotId};
use baton_proto::{Take, Version, VolumeId, Writer};
use baton_store::drive::{FileDevice, FileQueue};
use baton_store::{Config, Stats};

use crate::bases::{add_clone, fill};
use crate::rig::{Rig, Setup, entry, payload, writer};

const VOLUME: VolumeId = VolumeId(1);
const REMOVED: VolumeId = VolumeId(2);
const BLOCKS: u32 = 1024;
const VOTE: Vote = Vote { me: ReplicaId(2), epoch: Epoch(7), voted_for: Some(ReplicaId(3)) };

#[derive(Clone, Copy)]
enum Step {
    Write(Blocks, u64),
    Trim(Blocks),
    Snapshot(SnapshotId),
    /// From version 21.
    TrimSectors(u32, Sectors),
    /// From version 21. The owner leaves, and comes back after it.
    Rewind(SnapshotId),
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

/// What version 21 has added. The first round ends up in the checkpoint, and the end stays in the log.
/// It must not change either.
fn loose_history() -> Vec<Step> {
    let one = |first| Blocks { first, count: 1 };
    let until_a_checkpoint =
        || (0..100).map(|_| Step::Write(Blocks { first: 1000, count: 4 }, 900));
    let mut steps = vec![Step::Write(Blocks { first: 0, count: 32 }, 100)];
    steps.extend(until_a_checkpoint());
    for round in 1..=2 {
        let (fill, unit) = (u64::from(round) * 10_000, 64 + 32 * round);
        let [below, above] = [2 * round, 2 * round + 1].map(|it| SnapshotId(it.into()));
        let (sectors, rest) = (Sectors(0b11 << round), (round == 1).then_some(Step::Rest));
        steps.push(Step::Snapshot(below));
        // Rows with so few blocks share a page.
        steps.extend((0..12).map(|it| Step::Write(one(83 * it + round), fill + u64::from(it))));
        steps.push(Step::Write(Blocks { first: 300 + round, count: 5 }, fill + 100));
        steps.push(Step::Write(Blocks { first: unit, count: 12 }, fill + 200));
        steps.extend([Step::TrimSectors(10 + round, sectors)].into_iter().chain(rest));
        // The thirteenth block takes a home, and the others move in.
        steps.push(Step::Write(one(unit + 12), fill + 300));
        steps.extend([Step::TrimSectors(303, sectors)].into_iter().chain(rest));
        steps.push(Step::Snapshot(above));
        steps.push(Step::Write(Blocks { first: 8, count: 6 }, fill + 400));
        steps.push(Step::Rewind(above));
        steps.extend(until_a_checkpoint().filter(|_| round == 1));
    }
    steps.extend([Step::Write(one(700), 5), Step::TrimSectors(700, Sectors(0x81))]);
    steps.push(Step::Write(Blocks { first: 20, count: 3 }, 6));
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

fn make(folder: &Path, history: Vec<Step>) -> Stats {
    let mut rig = open(folder);
    rig.create(VOLUME);
    rig.create(REMOVED);
    rig.store.remove(REMOVED, ReplicaId(9));
    rig.store.save_vote(VOLUME, VOTE);
    rig.store.save_notes(b"notes".into());
    let mut next = writer(4);
    for step in history {
        let writer = next;
        let records = match step {
            Step::Write(blocks, fill) => {
                let payload = payload(fill, blocks.count);
                vec![Record::Write { writer, blocks, payload, is_edge: false }]
            }
            Step::Trim(blocks) => vec![Record::Zero { writer, blocks }],
            Step::TrimSectors(block, sectors) => {
                vec![Record::ZeroSectors { writer, block, sectors }]
            }
            Step::Snapshot(id) => vec![Record::Snapshot(Take { id, cut: 0 })],
            Step::Rewind(snapshot) => rewind(snapshot, &mut next),
            Step::Rest => {
                rig.rest(8);
                rig.wait_until("write-back, a fold and a checkpoint", |store| {
                    let stats = store.stats();
                    stats.written_back_blocks.min(stats.pages_written) > 0 && stats.checkpoints > 1
                });
                continue;
            }
        };
        next.sequence +=
            u64::from(matches!(step, Step::Write(..) | Step::Trim(_) | Step::TrimSectors(..)));
        for record in records {
            // Each is applied only when the next comes, so the last stays unapplied.
            if rig.store.unapplied(VOLUME).len() == 1 {
                let outcome = rig.store.apply(VOLUME);
                assert!(
                    matches!(outcome, Outcome::Applied | Outcome::Opened { .. }),
                    "{outcome:?}"
                );
            }
            rig.wait_until("room in the log", |store| store.takes_writes());
            rig.store.append(VOLUME, entry(rig.next_index(VOLUME), record));
            rig.flush();
        }
    }
    rig.store.stats()
}

/// It leaves `writer` as that of the next owner.
fn rewind(snapshot: SnapshotId, writer: &mut Writer) -> Vec<Record> {
    let [old, generation, new] = [0, 1, 2].map(|it| Generation(writer.grant.generation.0 + it));
    (writer.grant.generation, writer.sequence) = (new, 0);
    let Writer { grant, session, .. } = *writer;
    vec![
        Record::Release(old),
        Record::Rewind { snapshot, generation },
        Record::Offer(grant),
        Record::Claim(grant),
        Record::Open { grant, previous: None, session, serial: Default::default() },
    ]
}

fn check(folder: &Path, version: Version, history: Vec<Step>) -> Stats {
    let mut rig = open(folder);
    let found = rig.store.recovery();
    assert!(
        !found.is_replaced && !rig.store.recovery().has_lost_writes() && found.lost_drives == 0
    );
    assert_eq!((rig.pool.version(), rig.store.notes()), (version, &b"notes"[..]));
    assert_eq!((rig.store.volumes(), rig.store.tombstone(REMOVED)), (vec![VOLUME], ReplicaId(9)));
    assert_eq!((rig.store.vote(VOLUME), rig.store.unapplied(VOLUME).len()), (VOTE, 1));
    assert_eq!(rig.store.apply(VOLUME), Outcome::Applied);

    let bytes =
        |it: Blocks| it.first as usize * BLOCK_BYTES..(it.first + it.count) as usize * BLOCK_BYTES;
    let mut compare = |image: &[u8], snapshot: Option<SnapshotId>| {
        for blocks in (0..BLOCKS).step_by(64).map(|first| Blocks { first, count: 64 }) {
            let read = match snapshot {
                Some(id) => rig.read_snapshot(VOLUME, id, blocks),
                None => rig.read(VOLUME, blocks),
            };
            assert!(read.unwrap().data == image[bytes(blocks)], "{blocks:?} of {snapshot:?}");
        }
    };
    let (mut image, mut newest) = (vec![0; BLOCKS as usize * BLOCK_BYTES], Vec::new());
    for step in history {
        match step {
            Step::Write(blocks, fill) => {
                image[bytes(blocks)].copy_from_slice(&payload(fill, blocks.count).data);
            }
            Step::Trim(blocks) => image[bytes(blocks)].fill(0),
            Step::TrimSectors(first, Sectors(bits)) => {
                let block = &mut image[bytes(Blocks { first, count: 1 })];
                let sectors = block.chunks_mut(SECTOR_BYTES as usize).enumerate();
                sectors.filter(|(at, _)| bits >> at & 1 == 1).for_each(|(_, it)| it.fill(0));
            }
            Step::Snapshot(id) => {
                compare(&image, Some(id));
                newest.clone_from(&image);
            }
            Step::Rewind(_) => image.clone_from(&newest),
            Step::Rest => {}
        }
    }
    compare(&image, None);
    rig.store.stats()
}

#[test]
fn the_blocks_of_a_store_match_the_samples() {
    baton_samples::archive(
        "store",
        |folder| assert!(make(folder, history()).direct_blocks > 0),
        |folder, version| _ = check(folder, version, history()),
    );
}

#[test]
fn loose_masked_and_rewound_blocks_match_the_samples() {
    baton_samples::archive(
        "loose-store",
        |folder| assert_eq!(make(folder, loose_history()).promoted_blocks, 12),
        |folder, version| {
            let stats = check(folder, version, loose_history());
            assert!(stats.loose_blocks > 0 && stats.masked_blocks > 0, "{stats:?}");
        },
    );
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
