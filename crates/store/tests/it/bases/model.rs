//! Clones that come, go, move and replace their base, against a model of what each should read.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::store::Vote;
use baton_core::store::prelude::*;
use baton_proto::peer::Content;
use baton_proto::{
    Blocks, INHERITED, Outcome, Record, ReplicaId, SnapshotId, Take, Version, VolumeId,
};
use baton_store::Config;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use super::add_clone_of;
use crate::memory_disk::MemoryDisk;
use crate::model::fills;
use crate::rig::{Rig, entry, payload, writer};

const EXTENTS: u32 = 3;
const BLOCKS: u32 = 256 * EXTENTS;
const MIB: u64 = 1 << 20;

#[derive(Default)]
struct Heir {
    /// Each block's fill.
    blocks: Vec<u64>,
    snapshots: Vec<(SnapshotId, Vec<u64>)>,
    writes: u64,
    store: usize,
}

struct World {
    random: Pcg64,
    rigs: Vec<Rig>,
    heirs: BTreeMap<VolumeId, Heir>,
}

fn image(block: u32) -> u64 {
    u64::from(block) + 1
}

fn log(rig: &mut Rig, id: VolumeId, record: Record) {
    rig.wait_until("room in the log", |store| store.takes_writes());
    rig.store.append(id, entry(rig.next_index(id), record));
    assert_eq!(rig.store.apply(id), Outcome::Applied);
}

impl Heir {
    fn views(&self) -> impl Iterator<Item = (Option<SnapshotId>, &Vec<u64>)> {
        self.snapshots.iter().map(|(id, it)| (Some(*id), it)).chain([(None, &self.blocks)])
    }

    fn needs(&self, extent: u32) -> bool {
        let inherits = |block| self.views().any(|(_, it)| it[block as usize] == image(block));
        (256 * extent..256 * (extent + 1)).any(inherits)
    }

    /// A fill of 0 is a trim.
    fn change(&mut self, rig: &mut Rig, id: VolumeId, blocks: Blocks, fill: u64) {
        let (writer, payload) = (writer(4 + self.writes), payload(fill, blocks.count));
        self.writes += 1;
        for (block, at) in blocks.range().zip(0..) {
            self.blocks[block as usize] = if fill == 0 { 0 } else { fill + at };
        }
        match fill {
            0 => log(rig, id, Record::Zero { writer, blocks }),
            _ => log(rig, id, Record::Write { writer, blocks, payload, is_edge: false }),
        }
    }

    fn check(&self, rig: &mut Rig, id: VolumeId) {
        assert!(rig.store.outline(id).is_whole());
        for (snapshot, expected) in self.views() {
            for (expected, first) in expected.chunks(64).zip((0..).step_by(64)) {
                let blocks = Blocks { first, count: 64 };
                let found = match snapshot {
                    Some(snapshot) => rig.read_snapshot(id, snapshot, blocks),
                    None => rig.read(id, blocks),
                };
                assert_eq!(fills(&found.unwrap()), expected, "{id} {snapshot:?} at {first}");
            }
        }
    }
}

impl World {
    fn new(seed: u64, version_if_new: Version) -> Self {
        let deltas = [0, 1000][seed as usize % 2];
        let config = Config { deltas, version_if_new, ..Config::tiny() };
        let open = |at| Rig::open(vec![MemoryDisk::new(2 * seed + at)], config.clone()).unwrap();
        Self { random: Pcg64::seed_from_u64(seed), rigs: [0, 1].map(open).into(), heirs: [].into() }
    }

    fn add(&mut self, id: VolumeId, store: usize) {
        let rig = &mut self.rigs[store];
        add_clone_of(rig, id, &(0..EXTENTS).collect(), u64::from(EXTENTS) * MIB);
        while let Some(extent) = rig.store.next_unfilled(id, 0) {
            let content = |at| Content::Data(payload(image(256 * extent + at), 1));
            rig.store.fill(u64::MAX, id, extent, (0..256).map(content).collect());
            rig.wait_until("the fill", |store| !store.is_unfilled(id, extent));
        }
        log(rig, id, Record::Filled { version: INHERITED });
        let blocks = (0..BLOCKS).map(image).collect();
        self.heirs.insert(id, Heir { blocks, store, ..Heir::default() });
    }

    fn move_over(&mut self, id: VolumeId) {
        let store = &mut self.heirs.get_mut(&id).unwrap().store;
        let [from, to] = self.rigs.get_disjoint_mut([*store, 1 - *store]).unwrap();
        let state = from.store.state(id).unwrap().clone();
        to.store.install(id, Vote::default(), state, &from.store.changed_since(id, 0));
        for extent in 0..EXTENTS {
            let mut next = to.store.missing_block(id, extent);
            while let Some(mut want) = next.take() {
                let patch = from.gather(id, want.clone());
                if let Some(more) = patch.more_from {
                    want.from = more;
                    next = Some(want);
                }
                to.merge(id, patch);
                to.turn(Duration::from_millis(600));
            }
        }
        from.store.remove(id, ReplicaId(0));
        *store = 1 - *store;
    }

    fn act(&mut self, fresh: u64) {
        let random = &mut self.random;
        let (action, store) = (random.random_range(0..20), random.random_range(0..2));
        if self.heirs.is_empty() || (action == 0 && self.heirs.len() < 3) {
            return self.add(VolumeId(fresh), store);
        }
        let nth = random.random_range(0..self.heirs.len());
        let (&id, heir) = self.heirs.iter_mut().nth(nth).unwrap();
        let (rig, first) = (&mut self.rigs[heir.store], 256 * random.random_range(0..EXTENTS));
        match action {
            0..=3 => heir.change(rig, id, Blocks { first, count: 256 }, 0),
            4 | 5 => heir.change(rig, id, Blocks { first: first + 1, count: 255 }, 0),
            6 | 7 => heir.change(rig, id, Blocks { first, count: 1 }, fresh),
            8 | 9 => (first..first + 256)
                .step_by(64)
                .for_each(|first| heir.change(rig, id, Blocks { first, count: 64 }, fresh)),
            10 | 11 if heir.snapshots.len() < 2 => {
                log(rig, id, Record::Snapshot(Take { id: SnapshotId(fresh), cut: 0 }));
                heir.snapshots.push((SnapshotId(fresh), heir.blocks.clone()));
            }
            10..=13 if !heir.snapshots.is_empty() => {
                let gone = heir.snapshots.remove(random.random_range(0..heir.snapshots.len()));
                log(rig, id, Record::DeleteSnapshot(gone.0));
            }
            14 => {
                rig.store.remove(id, ReplicaId(0));
                self.heirs.remove(&id);
            }
            15 | 16 => self.move_over(id),
            17 => {
                let mut rig = self.rigs.remove(store);
                rig.flush();
                (0..random.random_range(0..4)).for_each(|_| rig.turn(Duration::from_millis(600)));
                self.rigs.insert(store, rig.lose_power());
            }
            _ => self.assert_only_the_needed_is_kept(),
        }
    }

    fn assert_only_the_needed_is_kept(&mut self) {
        for (store, rig) in self.rigs.iter_mut().enumerate() {
            rig.rest(4);
            rig.recount();
            let is_needed =
                |at: &u32| self.heirs.values().any(|it| it.store == store && it.needs(*at));
            let kept: u64 = rig.store.bases().map(|(_, bytes)| bytes / MIB).sum();
            assert_eq!(kept, (0..EXTENTS).filter(is_needed).count() as u64);
            assert_eq!(rig.store.usage().reserved_bytes, 0);
        }
    }
}

#[test]
fn a_base_keeps_all_that_a_clone_or_a_snapshot_reads_and_no_other_extent() {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut world = World::new(seed, Version::NEWEST);
        for step in 1..120 {
            world.act(1000 * step);
            world.rigs.iter_mut().for_each(|rig| rig.turn(Duration::from_millis(400)));
            world.heirs.iter().for_each(|(id, it)| it.check(&mut world.rigs[it.store], *id));
        }
    }
}

#[test]
fn a_base_from_version_19_shrinks_once_that_is_left_and_a_later_clone_reserves_room_for_it() {
    let (mut world, id) = (World::new(0, Version(19)), VolumeId(1));
    world.add(id, 1);
    let mut rig = world.rigs.pop().unwrap();
    world.heirs.get_mut(&id).unwrap().change(&mut rig, id, Blocks { first: 0, count: BLOCKS }, 0);
    rig.rest(4);
    let (base, bytes) = rig.store.bases().next().unwrap();
    assert_eq!(bytes / MIB, 3);
    world.rigs.push(rig.lose_power());
    world.rigs[1].pool.raise_version(Version(20));
    world.assert_only_the_needed_is_kept();

    let rig = &mut world.rigs[1];
    rig.store.reserve(VolumeId(2), bytes, Some(base), rig.now + Duration::from_secs(60));
    rig.rest(1);
    assert_eq!(rig.store.usage().reserved_bytes, 3 * MIB);
}
