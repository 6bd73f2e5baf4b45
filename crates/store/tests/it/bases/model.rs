//! Clones that come, go, move and replace their base, against a model of what each should read.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_core::store::Vote;
use baton_core::store::prelude::*;
use baton_proto::limits::VOLUME_BLOCKS_MAX;
use baton_proto::peer::Content;
use baton_proto::planted::Bug;
use baton_proto::{
    Blocks, INHERITED, Outcome, Record, ReplicaId, SnapshotId, Take, Version, VolumeId,
};
use baton_store::Config;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use super::add_sized_clone;
use crate::memory_disk::MemoryDisk;
use crate::model::fills;
use crate::rig::{Rig, entry, payload, writer};

const EXTENTS: u32 = 3;
const BLOCKS: u32 = 256 * EXTENTS;
const MIB: u64 = 1 << 20;

/// The extents of a volume that the model uses. Its own numbers count from the first of them.
#[derive(Clone, Copy, Default)]
struct Window {
    first_extent: u32,
    size_blocks: u64,
}

impl Window {
    const START: Self = Self { first_extent: 0, size_blocks: VOLUME_BLOCKS_MAX };

    fn at_end(size_blocks: u64) -> Self {
        Self { first_extent: size_blocks.div_ceil(256) as u32 - EXTENTS, size_blocks }
    }

    fn extents(self) -> Range<u32> {
        self.first_extent..self.first_extent + EXTENTS
    }

    /// How many of its blocks the volume has.
    fn len(self) -> u32 {
        (self.size_blocks - 256 * u64::from(self.first_extent)).min(BLOCKS.into()) as u32
    }

    /// The volume's own numbers for those of these blocks that it has.
    fn place(self, Blocks { first, count }: Blocks) -> Option<Blocks> {
        let count = count.min(self.len().checked_sub(first)?);
        (count > 0).then_some(Blocks { first: 256 * self.first_extent + first, count })
    }
}

#[derive(Default)]
struct Heir {
    window: Window,
    /// Each block's fill.
    blocks: Vec<u64>,
    snapshots: Vec<(SnapshotId, Vec<u64>)>,
    writes: u64,
    store: usize,
}

struct World {
    random: Pcg64,
    window: Window,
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
        // No clone can replace the blocks beyond its end, so their extent stays (H1600).
        self.window.len() < 256 * (extent + 1) || (256 * extent..256 * (extent + 1)).any(inherits)
    }

    /// A fill of 0 is a trim.
    fn change(&mut self, rig: &mut Rig, id: VolumeId, within: Blocks, fill: u64) {
        let Some(blocks) = self.window.place(within) else { return };
        let (writer, payload) = (writer(4 + self.writes), payload(fill, blocks.count));
        self.writes += 1;
        for (block, at) in (within.first..).zip(0..blocks.count.into()) {
            self.blocks[block as usize] = if fill == 0 { 0 } else { fill + at };
        }
        match fill {
            0 => log(rig, id, Record::Zero { writer, blocks }),
            _ => log(rig, id, Record::Write { writer, blocks, payload, is_edge: false }),
        }
    }

    fn check(&self, rig: &mut Rig, id: VolumeId) {
        assert!(rig.store.outline(id).is_whole(), "a clone lacks something");
        for (snapshot, expected) in self.views() {
            for (expected, first) in expected.chunks(64).zip((0..).step_by(64)) {
                let blocks = self.window.place(Blocks { first, count: 64 }).unwrap();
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
        let (random, rigs) = (Pcg64::seed_from_u64(seed), [0, 1].map(open).into());
        Self { random, window: Window::START, rigs, heirs: [].into() }
    }

    fn add(&mut self, id: VolumeId, store: usize) {
        let (rig, window) = (&mut self.rigs[store], self.window);
        let sizes = (u64::from(EXTENTS) * MIB, window.size_blocks);
        add_sized_clone(rig, id, &window.extents().collect(), sizes);
        while let Some(extent) = rig.store.next_unfilled(id, 0) {
            // A source of an earlier release may call lost what lies beyond the end.
            let content = |at| match 256 * (extent - window.first_extent) + at {
                block if block < window.len() => Content::Data(payload(image(block), 1)),
                _ => Content::Damaged,
            };
            rig.store.fill(u64::MAX, id, extent, (0..256).map(content).collect());
            rig.wait_until("the fill", |store| !store.is_unfilled(id, extent));
        }
        log(rig, id, Record::Filled { version: INHERITED });
        let blocks = (0..window.len()).map(image).collect();
        self.heirs.insert(id, Heir { window, blocks, store, ..Heir::default() });
    }

    fn move_over(&mut self, id: VolumeId) {
        let store = &mut self.heirs.get_mut(&id).unwrap().store;
        let [from, to] = self.rigs.get_disjoint_mut([*store, 1 - *store]).unwrap();
        let state = from.store.state(id).unwrap().clone();
        to.store.install(id, Vote::default(), state, &from.store.changed_since(id, 0));
        for extent in self.window.extents() {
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
            // Only a whole extent takes a MiB.
            let kept: u64 = rig.store.bases().map(|(_, bytes)| bytes / MIB).sum();
            let whole = 0..self.window.len().next_multiple_of(16) / 256;
            assert_eq!(kept, whole.filter(is_needed).count() as u64);
            assert_eq!(rig.store.usage().reserved_bytes, 0);
        }
    }

    fn run(mut self) {
        for step in 1..120 {
            self.act(1000 * step);
            self.rigs.iter_mut().for_each(|rig| rig.turn(Duration::from_millis(400)));
            self.heirs.iter().for_each(|(id, it)| it.check(&mut self.rigs[it.store], *id));
        }
    }
}

#[test]
fn a_base_keeps_all_that_a_clone_or_a_snapshot_reads_and_no_other_extent() {
    for seed in 0..20 {
        println!("seed {seed}");
        World::new(seed, Version::NEWEST).run();
    }
}

fn run_at_odd_ends() {
    let most = VOLUME_BLOCKS_MAX;
    let sizes = [513, 529, 640, 767, most - 255, most - 100, most - 1, most];
    for (seed, size_blocks) in (0..).zip(sizes) {
        println!("{size_blocks} blocks");
        World { window: Window::at_end(size_blocks), ..World::new(seed, Version::NEWEST) }.run();
    }
}

#[test]
fn clones_of_the_oddest_and_largest_sizes_are_whole_and_right_at_their_ends() {
    run_at_odd_ends();
}

#[test]
fn a_base_gives_up_a_last_extent_of_which_its_clone_has_replaced_all_that_it_has() {
    baton_known_bug::known_bug!("H1600" fails with "the base keeps");
    let (id, window) = (VolumeId(1), Window::at_end(640));
    let mut world = World { window, ..World::new(0, Version::NEWEST) };
    world.add(id, 0);
    let rig = &mut world.rigs[0];
    world.heirs.get_mut(&id).unwrap().change(rig, id, Blocks { first: 0, count: BLOCKS }, 0);
    rig.rest(4);
    let bytes: u64 = rig.store.bases().map(|(_, bytes)| bytes).sum();
    assert!(bytes == 0, "the base keeps {bytes} bytes");
}

/// W936.
#[test]
#[should_panic(expected = "a clone lacks something")]
fn a_fill_that_loses_blocks_beyond_the_end_is_caught() {
    Bug::plant_in_thread(Some(Bug::FillLosesBlocksBeyondTheEnd));
    run_at_odd_ends();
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
