//! Random calls, crashes and failing writes, with every answer checked against the model.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_core::store::{StoreEvent, Ticket, Vote};
use baton_proto::peer::{Content, Patch, PatchBlock, Want};
use baton_proto::{Blocks, Entry, Epoch, Extent, Index, Position, ReplicaId, VolumeId};
use baton_store::Config;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use crate::memory_disk::MemoryDisk;
use crate::model::{EXTENTS, Model, Step, VOLUMES, fills, versions};
use crate::rig::{Rig, owned_state, payload, skip_writes, spec, write_entry, zero_entry};

#[derive(Clone, Debug)]
enum Action {
    On(VolumeId, Call),
    Notes(usize),
    Turns(usize, Duration),
    Crash {
        power: bool,
    },
    Drain(usize, bool),
    /// Pulls out each drive that is drained, and adds a blank one if there is room for it.
    Swap {
        is_thick: bool,
    },
    /// Long enough for all to be sent home.
    Idle,
}

/// Spans count back from a little past the applied index.
#[derive(Clone, Debug)]
enum Call {
    Write { blocks: Blocks, replacing: usize, apply: bool },
    Zero(Blocks),
    Apply,
    Vote(u64),
    Install { writes: u64, changed: Vec<Extent> },
    Remove(u64),
    Read(Blocks),
    Gather(Extent, Range<u64>),
    Merge { extent: Extent, blocks: BTreeMap<u8, (u64, u8)>, behind: u64, lacking: Range<u64> },
}

fn blocks() -> impl Strategy<Value = Blocks> {
    let first = prop_oneof![3 => 0..256u32, 1 => (0..16u32).prop_map(|unit| 16 * unit)];
    (0..EXTENTS, first, prop_oneof![1..4u32, 4..32u32, 1..=64u32]).prop_map(
        |(extent, first, count)| Blocks {
            first: extent * 256 + first,
            count: count.min(256 - first),
        },
    )
}

fn call() -> impl Strategy<Value = Call> {
    let edge = || prop_oneof![0..=EXTENTS * 256, (0..=EXTENTS).prop_map(|extent| extent * 256)];
    let span = || (0..20u64, 0..20u64).prop_map(|(start, length)| start..start + length);
    let scattered = prop::collection::btree_map(any::<u8>(), (0..20u64, 0..12u8), 0..80);
    let whole_units = (0..15u8, 0..8u64)
        .prop_map(|(unit, age)| (0..32).map(|at| (16 * unit + at, (age, 2))).collect());
    let patch = prop_oneof![2 => scattered, 1 => whole_units];
    prop_oneof![
        60 => (blocks(), 0..12usize, prop::bool::weighted(0.8)).prop_map(|(blocks, back, apply)| {
            Call::Write { blocks, replacing: back.saturating_sub(9), apply }
        }),
        4 => (edge(), edge()).prop_filter("empty", |(a, b)| a != b).prop_map(|(a, b)| {
            Call::Zero(Blocks { first: a.min(b), count: a.abs_diff(b) })
        }),
        16 => Just(Call::Apply),
        2 => (0..100u64).prop_map(Call::Vote),
        2 => (0..6u64, vec(0..EXTENTS, 0..3))
            .prop_map(|(writes, changed)| Call::Install { writes, changed }),
        1 => (1..100u64).prop_map(Call::Remove),
        20 => blocks().prop_map(Call::Read),
        2 => (0..EXTENTS, span()).prop_map(|(extent, gap)| Call::Gather(extent, gap)),
        6 => (0..EXTENTS, patch, 0..8u64, span()).prop_map(|(extent, blocks, behind, lacking)| {
            Call::Merge { extent, blocks, behind, lacking }
        }),
    ]
}

fn action() -> impl Strategy<Value = Action> {
    prop_oneof![
        100 => (0..VOLUMES, call()).prop_map(|(volume, call)| Action::On(VolumeId(volume), call)),
        2 => prop_oneof![0..100usize, 0..20_000usize].prop_map(Action::Notes),
        50 => (1..12usize, 0..8000u64).prop_map(|(n, us)| Action::Turns(n, Duration::from_micros(us))),
        1 => (0..3usize, any::<bool>()).prop_map(|(drive, begins)| Action::Drain(drive, begins)),
        1 => any::<bool>().prop_map(|is_thick| Action::Swap { is_thick }),
        1 => Just(Action::Idle),
        3 => any::<bool>().prop_map(|power| Action::Crash { power }),
    ]
}

/// Mostly overwrites of one extent, which keep it hot.
fn hot_action() -> impl Strategy<Value = Action> {
    let overwrite = (0..192u32, 1..=15u32).prop_map(|(first, count)| {
        let blocks = Blocks { first, count };
        Action::On(VolumeId(0), Call::Write { blocks, replacing: 0, apply: true })
    });
    prop_oneof![1 => overwrite, 2 => action()]
}

/// The fill of each block read, unless the read is refused.
type Answer = Option<Vec<u64>>;

struct Trial {
    rig: Rig,
    model: Model,
    /// The model as of the flushed position, and the steps since with the positions returned.
    flushed: Model,
    unflushed: VecDeque<(Step, Option<Position>)>,
    /// What each read under way may answer.
    reads: BTreeMap<Ticket, (VolumeId, Blocks, Vec<Answer>)>,
    last_fill: u64,
    /// Up to the last crash.
    written_back_blocks: u64,
    has_a_drive_left: bool,
}

impl Trial {
    fn new(seed: u64, failures: f64, config: Config) -> Self {
        Self::on(None, seed, failures, config)
    }

    /// Its drives are block devices of this size, or else folders.
    fn on(device_bytes: Option<u64>, seed: u64, failures: f64, mut config: Config) -> Self {
        if seed / 9 % 2 == 1 {
            config.log_stay_bytes = 2 * config.slab_bytes;
        }
        let disks: Vec<_> =
            (0..=seed / 3 % 3).map(|number| MemoryDisk::new(seed ^ number)).collect();
        for disk in &disks {
            let drive = &mut *disk.drive();
            (drive.eagerness, drive.failures) = ([1.0, 0.8, 0.3][seed as usize % 3], failures);
            drive.is_thick = device_bytes.is_some();
            drive.size_bytes = device_bytes.unwrap_or(drive.size_bytes);
        }
        let rig = Rig::open(disks, config).unwrap();
        let (model, flushed, unflushed, reads) = Default::default();
        let (last_fill, written_back_blocks, has_a_drive_left) = Default::default();
        Self {
            rig,
            model,
            flushed,
            unflushed,
            reads,
            last_fill,
            written_back_blocks,
            has_a_drive_left,
        }
    }

    fn act(mut self, action: Action) -> Self {
        match action {
            Action::On(volume, call) => self.call(volume, call),
            Action::Notes(length) => {
                let notes = vec![self.fresh_fill() as u8 ^ length as u8; length];
                let position = self.rig.store.save_notes(notes.clone());
                self.step(Step::Notes(notes), Some(position));
            }
            Action::Turns(count, each) => (0..count).for_each(|_| self.rig.turn(each)),
            // It is refused for a drive that the node lacks, or its last.
            Action::Drain(drive, begins) => {
                _ = self.rig.pool.set_draining(&drive.to_string(), begins)
            }
            Action::Swap { is_thick } => self.swap(is_thick),
            Action::Idle => self.rig.turn(Duration::from_secs(6)),
            Action::Crash { power } => return self.crash(power),
        }
        self.check_reads();
        let flushed = Some(self.rig.store.flushed());
        let durable = self.unflushed.iter().rposition(|(_, at)| at.is_some() && *at <= flushed);
        for (step, _) in self.unflushed.drain(..durable.map_or(0, |last| last + 1)) {
            self.flushed.take(&step);
        }
        self
    }

    fn swap(&mut self, is_thick: bool) {
        let drained = (0..self.rig.disks.len()).find(|&number| self.rig.remove_drive(number));
        let Rig { pool, disks, .. } = &mut self.rig;
        self.has_a_drive_left |= drained.is_some();
        let Some(number) = drained.or(Some(disks.len()).filter(|count| *count < 3)) else { return };
        let disk = MemoryDisk::new(self.last_fill);
        {
            let (new, model) = (&mut *disk.drive(), disks[0].drive());
            (new.eagerness, new.failures) = (model.eagerness, model.failures);
            (new.is_thick, new.size_bytes) = (is_thick, 1 << 30);
        }
        pool.add(spec(number, disk.clone())).unwrap();
        disks.splice(number..disks.len().min(number + 1), [disk]);
    }

    fn call(&mut self, id: VolumeId, call: Call) {
        let Some(volume) = self.model.volumes.get(&id) else {
            let (vote, state) = (Vote::default(), owned_state(0));
            let position = self.rig.store.install(id, vote, state.clone(), &Default::default());
            return self.step(Step::Install(id, vote, Box::new(state), Vec::new()), Some(position));
        };
        let (applied, unapplied) = (volume.state.applied.index, volume.unapplied.len());
        let next = applied + 1 + unapplied as u64;
        let back = |steps: u64| (applied + 4).saturating_sub(steps).max(1);
        match call {
            Call::Write { blocks, replacing, apply } => {
                let index = next - replacing.min(unapplied) as u64;
                let entry = write_entry(index, blocks, self.fresh_fill());
                self.append(id, entry);
                if apply {
                    self.call(id, Call::Apply);
                }
            }
            Call::Zero(blocks) => self.append(id, zero_entry(next, blocks)),
            Call::Apply if unapplied == 0 => {}
            Call::Apply => {
                self.rig.store.apply(id);
                self.step(Step::Apply(id), None);
            }
            Call::Vote(epoch) => {
                let vote = Vote { me: ReplicaId(1), epoch: Epoch(epoch), voted_for: None };
                let position = self.rig.store.save_vote(id, vote);
                self.step(Step::Vote(id, vote), Some(position));
            }
            Call::Install { writes, changed } => {
                let (vote, mut state) = (volume.vote, volume.state.clone());
                skip_writes(&mut state, writes);
                let bitmap = changed.iter().collect();
                let position = self.rig.store.install(id, vote, state.clone(), &bitmap);
                self.step(Step::Install(id, vote, Box::new(state), changed), Some(position));
            }
            Call::Remove(up_to) => {
                self.reads.retain(|_, (volume, ..)| *volume != id);
                let position = self.rig.store.remove(id, ReplicaId(up_to));
                self.step(Step::Remove(id, ReplicaId(up_to)), Some(position));
            }
            Call::Read(blocks) => {
                let ticket = self.rig.ticket();
                self.reads.insert(ticket, (id, blocks, vec![volume.read(blocks)]));
                self.rig.store.read(ticket, id, blocks);
            }
            Call::Gather(extent, gap) => {
                self.gather(id, extent, back(gap.end + 1)..back(gap.start))
            }
            Call::Merge { extent, blocks, behind, lacking } => {
                let blocks = blocks.into_iter().map(|(block, (age, kind))| {
                    let content = match kind {
                        0 => Content::Damaged,
                        1 => Content::Zeros,
                        _ => Content::Data(payload(self.fresh_fill(), 1)),
                    };
                    PatchBlock { block, version: back(age), content }
                });
                let blocks = blocks.collect();
                let missing_block =
                    self.rig.store.next_missing_block(id, extent).filter(|w| w.extent == extent);
                let want = missing_block.unwrap_or(Want {
                    extent,
                    gaps: Vec::new(),
                    damaged: Vec::new(),
                    from: 0,
                });
                let gap = back(lacking.end)..back(lacking.start);
                self.merge(
                    id,
                    Patch {
                        want,
                        applied: back(behind),
                        gaps: vec![gap],
                        blocks,
                        ..Patch::default()
                    },
                );
            }
        }
    }

    fn append(&mut self, id: VolumeId, entry: Entry) {
        let position = self.rig.store.append(id, entry.clone());
        self.step(Step::Append(id, entry), Some(position));
    }

    fn gather(&mut self, id: VolumeId, extent: Extent, gap: Range<Index>) {
        let start = gap.start.min(gap.end);
        let patch =
            self.rig.gather(id, Want { extent, gaps: vec![gap], damaged: Vec::new(), from: 0 });
        let volume = &self.model.volumes[&id];
        let blocks = volume.blocks.range(extent * 256..(extent + 1) * 256);
        let expected = blocks.filter(|(_, (version, _))| *version >= start);
        let expected: BTreeSet<_> = expected.map(|(block, version)| (*block, *version)).collect();
        let gathered = versions(&patch).collect();
        let wrong: Vec<_> = expected.symmetric_difference(&gathered).collect();
        assert!(wrong.is_empty(), "{:?} differs in {wrong:?}", patch.want);
        assert_eq!(patch.applied, volume.state.applied.index);
        let missing = volume.missing.iter().filter(|(gapped, _)| *gapped == extent);
        assert!(patch.gaps.into_iter().flatten().eq(missing.map(|(_, index)| *index)));
    }

    fn merge(&mut self, id: VolumeId, patch: Patch) {
        self.rig.merge(id, patch.clone());
        for (block, version) in versions(&patch) {
            self.step(Step::MergeBlock(id, block, version), None);
        }
        let spoken = |i: &Index| *i <= patch.applied && !patch.gaps.iter().any(|g| g.contains(i));
        let closed = patch.want.gaps.iter().cloned().flatten().filter(spoken).collect();
        self.step(Step::CloseGaps(id, patch.want.extent, closed), None);
    }

    fn step(&mut self, step: Step, position: Option<Position>) {
        self.model.take(&step);
        self.unflushed.push_back((step, position));
        for (volume, blocks, allowed) in self.reads.values_mut() {
            allowed.push(self.model.volumes[volume].read(*blocks));
        }
    }

    fn check_reads(&mut self) {
        let stats = self.rig.store.stats();
        assert_eq!(stats.damaged_blocks + stats.damaged_pages + stats.unreadable_blocks, 0);
        for event in self.rig.events.drain(..) {
            // When a drive leaves, each volume with a gap is reported again.
            let StoreEvent::Read { ticket, result, .. } = event else {
                assert!(
                    self.has_a_drive_left && matches!(event, StoreEvent::Damaged { .. }),
                    "{event:?}"
                );
                continue;
            };
            if let Some((_, blocks, allowed)) = self.reads.remove(&ticket) {
                let answer = result.ok().as_ref().map(fills);
                assert!(allowed.contains(&answer), "{blocks:?} held {answer:?}, not {allowed:?}");
            }
        }
    }

    fn crash(mut self, power: bool) -> Self {
        let flushed = self.rig.store.flushed();
        self.written_back_blocks += self.rig.store.stats().written_back_blocks;
        self.rig = if power { self.rig.lose_power() } else { self.rig.restart(|_| {}).unwrap() };
        assert!(self.rig.store.flushed() >= flushed);
        assert!(!self.rig.store.recovery().cut_short);
        let found = Model::observe(&mut self.rig);
        while self.flushed != found {
            let (step, _) = self.unflushed.pop_front().expect("the store is as after some call");
            self.flushed.take(&step);
        }
        self.model = found;
        self.unflushed.clear();
        self.reads.clear();
        self
    }

    fn check_everything(&mut self) {
        while !self.reads.is_empty() {
            self.rig.wait_for("the reads", |rig| rig.events.first().map(drop));
            self.check_reads();
        }
        assert!(Model::observe(&mut self.rig) == self.model);
        for (id, volume) in &self.model.volumes {
            let runs = self.rig.store.allocated(*id, Blocks { first: 0, count: EXTENTS * 256 });
            let allocated: BTreeSet<_> = runs.into_iter().flat_map(Blocks::range).collect();
            let since = volume.state.applied.index / 2;
            let changed = self.rig.store.changed_since(*id, since);
            for (block, (version, fill)) in &volume.blocks {
                assert!(*fill == Some(0) || allocated.contains(&u64::from(*block)));
                assert!(*version <= since || changed.contains(block / 256));
            }
            let damaged = volume.blocks.iter().filter(|(_, (_, fill))| fill.is_none());
            let incomplete = damaged.map(|(block, _)| block / 256);
            let incomplete: BTreeSet<_> =
                incomplete.chain(volume.missing.iter().map(|m| m.0)).collect();
            assert_eq!(self.rig.store.incomplete_extents(*id), incomplete.len() as u64);
            let data = volume.blocks.values().filter(|(_, fill)| *fill != Some(0));
            assert_eq!(self.rig.store.used_bytes(*id), 4096 * data.count() as u64);
        }
    }

    /// Far enough from the last that no two blocks are alike.
    fn fresh_fill(&mut self) -> u64 {
        self.last_fill += 100;
        self.last_fill
    }
}

/// Returns how many blocks were written back.
fn try_out(trial: Trial, actions: Vec<Action>) -> u64 {
    let mut trial = actions.into_iter().fold(trial, Trial::act);
    trial.check_everything();
    trial.rig.flush();
    let expected = trial.model.clone();
    let trial = trial.crash(true);
    assert!(trial.model == expected);
    trial.written_back_blocks
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn every_answer_and_every_restart_agrees_with_the_model(
        seed: u64,
        actions in vec(action(), 0..1200),
    ) {
        try_out(Trial::new(seed, 0.02, Config::tiny()), actions);
    }

    /// Three failures in a row are then common, and each takes a detour.
    #[test]
    fn the_store_agrees_with_the_model_though_half_of_all_writes_fail(seed: u64, actions in vec(action(), 0..600)) {
        try_out(Trial::new(seed, 0.5, Config::tiny()), actions);
    }
}

#[test]
fn the_store_agrees_with_the_model_while_hot_blocks_are_written_back() {
    const CASES: u32 = 128;
    let config = Config { cached_pages: 6, cached_log_bytes: 2 << 20, ..Config::tiny() };
    let options = ProptestConfig { cases: CASES, failure_persistence: None, ..Default::default() };
    let writing_back = Cell::new(0);
    let cases = (any::<u64>(), vec(hot_action(), 400..1200));
    let verdict = TestRunner::new(options).run(&cases, |(seed, actions)| {
        let written_back = try_out(Trial::new(seed, 0.02, config.clone()), actions);
        writing_back.set(writing_back.get() + u32::from(written_back > 0));
        Ok(())
    });
    verdict.unwrap();
    assert!(writing_back.get() > CASES / 2, "only {} cases wrote any back", writing_back.get());
}

#[test]
fn the_store_agrees_with_the_model_while_block_devices_are_sent_discards() {
    const CASES: u32 = 128;
    let options = ProptestConfig { cases: CASES, failure_persistence: None, ..Default::default() };
    let discarding = Cell::new(0);
    let action = prop_oneof![15 => action(), 1 => Just(Action::Idle)];
    let cases = (any::<u64>(), vec(action, 400..1200));
    let verdict = TestRunner::new(options).run(&cases, |(seed, actions)| {
        let trial = Trial::on(Some(128 << 20), seed, 0.02, Config::tiny());
        let first = trial.rig.disks[0].clone();
        try_out(trial, actions);
        discarding.set(discarding.get() + u32::from(first.drive().discards.len() > 10));
        Ok(())
    });
    verdict.unwrap();
    assert!(discarding.get() > CASES / 2, "only {} cases discarded much", discarding.get());
}
