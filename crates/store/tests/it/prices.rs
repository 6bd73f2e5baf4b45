//! What a node counts as used, against what its volumes say that they take.

use baton_core::store::prelude::*;
use baton_proto::{Blocks, Outcome, Record, SnapshotId, Take, Version, VolumeId, Writer};
use baton_store::Config;

use crate::rig::{Rig, entry, payload, writer};
use crate::starved_logs::block_device;

const VOLUME: VolumeId = VolumeId(1);
const MIB: u64 = 1 << 20;
const EXTENTS: u32 = 32;
const CAPACITY_BYTES: u64 = 1024 * MIB;

/// One block of each extent is written before each snapshot.
fn with_snapshots(snapshots: u64, memory_bytes: u64) -> Rig {
    with_snapshots_in(Config { memory_bytes, ..Config::default() }, snapshots)
}

fn with_snapshots_in(config: Config, snapshots: u64) -> Rig {
    let (mut rig, mut sequence) =
        (Rig::open(vec![block_device(CAPACITY_BYTES)], config).unwrap(), 0);
    rig.create(VOLUME);
    let add = |rig: &mut Rig, record| {
        rig.wait_until("room in the log", |store| store.takes_writes());
        rig.store.append(VOLUME, entry(rig.next_index(VOLUME), record));
        assert_eq!(rig.store.apply(VOLUME), Outcome::Applied);
    };
    for id in 1..=snapshots {
        for first in (0..EXTENTS).map(|extent| 256 * extent) {
            let (writer, blocks) = (Writer { sequence, ..writer(4) }, Blocks { first, count: 1 });
            add(
                &mut rig,
                Record::Write { writer, blocks, payload: payload(id, 1), is_edge: false },
            );
            sequence += 1;
        }
        add(&mut rig, Record::Snapshot(Take { id: SnapshotId(id), cut: 0 }));
    }
    rig.rest(10);
    rig
}

/// W937.
#[test]
fn a_volume_says_what_its_node_counts_however_many_snapshots_and_however_much_memory() {
    for (snapshots, memory_bytes) in [(7, 0), (31, 0), (128, 0), (128, 4 * MIB), (128, 1024 * MIB)]
    {
        let rig = with_snapshots(snapshots, memory_bytes);
        let (used, said) = (rig.pool.status().used_bytes, rig.store.footprint_bytes(VOLUME));
        let story = format!("{snapshots} snapshots, {memory_bytes} of memory: {used} and {said}");
        // The volume counts a page for each row, though neighbours share one.
        assert!(used <= said + MIB && said <= 2 * used, "{story}");
    }
}

/// W937.
#[test]
fn rows_count_for_more_than_their_blocks_only_if_memory_is_scarce() {
    let used = |memory_bytes| with_snapshots(64, memory_bytes).pool.status().used_bytes;
    assert_eq!(used(MIB), 64 * u64::from(EXTENTS) * 64 * 1024);
    assert!(used(1024 * MIB) < 16 * MIB);
}

/// W937.
#[test]
fn a_revert_asks_for_the_price_of_the_rows_that_it_adds() {
    let rig = with_snapshots(2, 0);
    let first = rig.store.state(VOLUME).unwrap().snapshots.kept()[0];
    let growth = rig.store.growth_by_revert(VOLUME, &first, 0);
    assert_eq!(growth, (i64::from(EXTENTS) * 64 * 1024, None));
}

#[test]
fn a_volume_says_what_it_takes_on_a_node_with_less_memory_than_its_target() {
    baton_known_bug::known_bug!("W937" fails with "the follower counts more");
    let said = with_snapshots(64, 1024 * MIB).store.footprint_bytes(VOLUME);
    let used = with_snapshots(64, MIB).pool.status().used_bytes;
    assert!(used <= said + MIB, "the follower counts more: {used} against {said}");
}

/// W1501.
#[test]
fn rows_count_as_an_earlier_release_counts_them_until_the_cluster_is_finalised() {
    let version_if_new = Version(Version::ROW_PRICES.0 - 1);
    let config = Config { memory_bytes: 1024 * MIB, version_if_new, ..Config::default() };
    let mut rig = with_snapshots_in(config, 64);
    assert_eq!(rig.pool.status().used_bytes, 64 * u64::from(EXTENTS) * 64 * 1024);
    rig.pool.raise_version(Version::ROW_PRICES);
    rig.rest(10);
    assert!(rig.pool.status().used_bytes < 16 * MIB);
}
