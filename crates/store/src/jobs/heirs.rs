//! Jobs of clones that share a base. Each becomes a job on the base, and then one on the clone.
//!
//! | Job | On the base | On the clone |
//! | --- | --- | --- |
//! | A read of inherited blocks alone | All of it | Nothing |
//! | Any other read | Gather the inherited blocks, if there are any | Read, with those as its bottom layer |
//! | A gather for repair | Gather | Gather, and put the base's blocks first |
//! | A merge | Take the inherited versions that it lacks | Take the later ones |
//!
//! The caller hears only of the clone. Damage to a base is told as damage to each of its heirs.

use baton_core::store::{StoreEvent, Ticket};
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Gaps, Patch, PatchBlock, Want};
use baton_proto::{Extent, INHERITED, VolumeId, union};
use rustc_hash::FxHashMap;

use super::{Block, Job, Jobs, Task};
use crate::bits::Bits;
use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::{ALL_VERSIONS, BASE_GAP, Change, Place, Volume, within};
use crate::layout::{BOTTOM, ExtentKey, RowId};

/// The clones' jobs that wait for a job on their base, by that one's ticket.
#[derive(Default)]
pub struct Heirs {
    waiting: FxHashMap<Ticket, Waiting>,
    last: Ticket,
}

struct Waiting {
    job: Job,
    /// For a merge: what was damaged in the base before it.
    damaged: Bits,
}

impl Heirs {
    pub fn forget(&mut self, volume: VolumeId) {
        self.waiting.retain(|_, it| it.job.key.0 != volume);
    }
}

impl Jobs {
    /// Begins a job of any volume.
    pub(super) fn begin<Q: Queue>(&mut self, engine: &mut Engine<Q>, mut job: Job) {
        let index = engine.index();
        let clone = (!index.bases().is_empty()).then(|| index.get(job.key.0)).flatten();
        let Some((clone, base)) = clone.and_then(|it| Some((it, it.base()?))) else {
            return self.resume(engine, job);
        };
        let (ticket, row) = (self.heirs.last + 1, job.key.1);
        let mut damaged = Bits::NONE;
        let task = match job.task {
            Task::Read(..) | Task::GatherSnapshot(..) => read_of_base(clone, &job, ticket),
            Task::Gather(..) => self.gather_of_base(engine, base, &mut job, ticket),
            Task::Merge(_, ref mut patch) => {
                let lacked = self.want(engine, base, row.extent());
                damaged = lacked.damaged.iter().copied().collect();
                let part = split_off_base(patch, &lacked);
                part.filter(|_| clone.inherits(row.extent())).map(|it| Task::Merge(ticket, it))
            }
            _ => None,
        };
        let Some(task) = task else { return self.resume(engine, job) };
        self.heirs.last = ticket;
        self.heirs.waiting.insert(ticket, Waiting { job, damaged });
        self.start(engine, (base, row), task);
    }

    /// Frees an extent that no heir needs, and says so, unless it has no data. It stays while any job
    /// is at work there, since a read may have begun before its blocks were replaced.
    pub fn drop_from_base<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        base: VolumeId,
        extent: Extent,
    ) -> bool {
        let (key, index) = ((base, RowId::new(BOTTOM, extent)), engine.index());
        let may_go = index.extent(key).is_some_and(|it| !it.row.data.is_empty())
            && index.needless(key) == Bits::ALL
            && self.reading.values().chain(&self.held).all(|job| job.key != key);
        if may_go {
            engine.record(Change::DropFromBase { base, extent });
            self.unreadable.forget_row(key);
        }
        may_go
    }

    /// Takes an event of a base's. Returns the clone's own, if that follows at once.
    pub(super) fn pass_on<Q: Queue>(
        &mut self,
        engine: &mut Engine<Q>,
        event: StoreEvent,
    ) -> Option<StoreEvent> {
        match event {
            StoreEvent::Read { ticket, result, .. } => {
                let Job { key, task, .. } = self.heirs.waiting.remove(&ticket)?.job;
                let Task::Read(ticket, ..) = task else { unreachable!("only a read leads to one") };
                return Some(StoreEvent::Read { ticket, volume: key.0, result });
            }
            StoreEvent::Gathered { ticket, patch, .. } => {
                let mut job = self.heirs.waiting.remove(&ticket)?.job;
                job.take_from_base(patch);
                self.resume(engine, job);
            }
            StoreEvent::Merged { ticket, volume: base } => {
                let Some(Waiting { job, damaged }) = self.heirs.waiting.remove(&ticket) else {
                    self.report_damage(base);
                    return None;
                };
                // A patch that closes a gap may bring blocks that are damaged. One that mends the last damage
                // is news for the heirs that had given up hope.
                let missing_blocks = &engine.index().volume(base).replica().missing_blocks;
                let is_worse = !(missing_blocks.damaged_in_any_layer(job.key.1.extent())
                    & !damaged)
                    .is_empty();
                if is_worse || (!damaged.is_empty() && missing_blocks.extents().is_empty()) {
                    let others = engine.index().bases().heirs(base).filter(|it| *it != job.key.0);
                    others.for_each(|heir| self.report_damage(heir));
                }
                self.resume(engine, job);
            }
            StoreEvent::Damaged { volume: base } => {
                self.events
                    .retain(|it| !matches!(it, StoreEvent::Damaged { volume } if *volume == base));
                // They take its place, ahead of the end of the read that found it.
                for volume in engine.index().bases().heirs(base) {
                    self.events.push_front(StoreEvent::Damaged { volume });
                }
            }
        }
        None
    }

    /// If the base need not be read, the job is given the base's word at once.
    fn gather_of_base<Q: Queue>(
        &self,
        engine: &Engine<Q>,
        base: VolumeId,
        job: &mut Job,
        ticket: Ticket,
    ) -> Option<Task> {
        let Task::Gather(_, want) = &job.task else { unreachable!("it is a gather") };
        let (extent, gaps) = (want.extent, gap_of_base(&want.gaps));
        // A gap that hides nothing of this clone's must not make its good blocks seem doubtful.
        let is_dropped = engine.index().volume(job.key.0).replaced_extents().contains(extent)
            && engine.index().volume(base).replica().missing_blocks.unfilled().contains(extent);
        if gaps.is_empty() && (want.damaged.is_empty() || is_dropped) {
            return None;
        }
        let (mut word, is_first) =
            (Patch { applied: INHERITED, ..Patch::default() }, want.from <= INHERITED);
        if !engine.index().volume(job.key.0).inherits(extent) {
            let zeros = |&block| PatchBlock { block, version: INHERITED, content: Content::Zeros };
            word.blocks = want.damaged.iter().filter(|_| is_first).map(zeros).collect();
        } else if is_first {
            return Some(Task::Gather(ticket, Want { gaps, from: 0, ..want.clone() }));
        } else {
            // An earlier patch had the base's blocks, but the asker judges by the last.
            word.gaps = self.want(engine, base, extent).gaps;
            word.applied = if self.may_yet_read(base, extent) { 0 } else { INHERITED };
        }
        job.of_base = Some(Box::new(word));
        None
    }
}

impl Job {
    fn take_from_base(&mut self, mut patch: Patch) {
        // A block that was never written is inherited as zeros, unless a gap may hide it. For a
        // read, the base has already given such a block as damaged.
        let is_read = !matches!(self.task, Task::Gather(..));
        patch.blocks.retain(|it| is_read || it.version == INHERITED || patch.gaps.is_empty());
        patch.blocks.iter_mut().for_each(|it| it.version = INHERITED);
        if is_read {
            let blocks = Patch { blocks: std::mem::take(&mut patch.blocks), ..Patch::default() };
            self.overlay = std::mem::take(&mut self.overlay).and(blocks);
        }
        self.of_base = Some(Box::new(patch));
    }
}

/// Whether it is a block of a base that must leave the log or a drive, can't be read, and will never be
/// repaired, since every heir has replaced it.
pub(super) fn is_in_the_way<Q: Queue>(engine: &Engine<Q>, key: ExtentKey, block: &Block) -> bool {
    block.is_unreadable
        && engine.index().needless(key).contains(block.number)
        && (matches!(block.slot.place, Place::Log(_))
            || block.location().is_some_and(|at| !engine.lease().is_active(at.drive)))
}

/// Gives up those of the job's blocks. A later heir fetches them anew.
pub(super) fn give_up_needless<Q: Queue>(engine: &mut Engine<Q>, job: &Job) {
    let needless = job.blocks.iter().filter(|it| is_in_the_way(engine, job.key, it));
    let slots = Vec::from_iter(needless.map(|it| (it.number, it.slot.at(Place::Damaged))));
    if !slots.is_empty() {
        engine.record(Change::Put { key: job.key, homes: Vec::new(), slots });
    }
}

/// Completes what a clone has gathered with what its base has.
pub fn join(patch: &mut Patch, of_base: Patch, is_for_repair: bool) {
    patch.has_unread |= of_base.has_unread;
    if of_base.applied == 0 {
        patch.applied = 0;
    }
    patch.gaps = union([gap_of_base(&of_base.gaps), std::mem::take(&mut patch.gaps)].concat());
    if is_for_repair {
        patch.blocks.retain(|it| it.version > INHERITED);
        if (of_base.blocks.len() + patch.blocks.len()) as u64 > EXTENT_BLOCKS {
            (patch.blocks, patch.more_from) = (Vec::new(), Some(BASE_GAP.end));
        }
        patch.blocks.splice(..0, of_base.blocks);
    }
}

fn read_of_base(clone: &Volume, job: &Job, ticket: Ticket) -> Option<Task> {
    let extent = job.key.1.extent();
    let (snapshot, all) = match job.task {
        Task::Read(_, snapshot, blocks) => (snapshot, within(blocks, extent).collect()),
        Task::GatherSnapshot(_, snapshot, blocks) => (snapshot, blocks),
        _ => unreachable!("it reads through the layers"),
    };
    let mut inherited = all & clone.inherited(extent, clone.versions_of(snapshot)?.end);
    // The read may have brought the origin's blocks with it.
    job.overlay
        .latest(BASE_GAP.end)
        .into_iter()
        .flatten()
        .for_each(|it| inherited.set(it.block, false));
    match job.task {
        _ if inherited.is_empty() => None,
        Task::Read(.., blocks)
            if inherited == all
                && clone.replica().missing_blocks.gaps(extent).is_empty()
                && (clone.masks().blocks(extent, &ALL_VERSIONS) & all).is_empty() =>
        {
            Some(Task::Read(ticket, None, blocks))
        }
        _ => Some(Task::GatherSnapshot(ticket, None, inherited)),
    }
}

/// Takes the inherited versions out of a clone's patch. Returns a patch of those that the base lacks,
/// so that nothing which is done for one clone changes what another reads.
fn split_off_base(patch: &mut Patch, lacked: &Want) -> Option<Patch> {
    let has_gap = !lacked.gaps.is_empty();
    let is_wanted = |it: &PatchBlock| {
        it.version == INHERITED && (has_gap || lacked.damaged.contains(&it.block))
    };
    let blocks = patch.blocks.extract_if(.., |it| it.version <= INHERITED).filter(is_wanted);
    let blocks = Vec::from_iter(blocks);
    let gaps = if has_gap { gap_of_base(&patch.want.gaps) } else { Gaps::new() };
    (patch.want.from <= INHERITED && !(blocks.is_empty() && gaps.is_empty())).then(|| Patch {
        want: Want { extent: patch.want.extent, gaps, ..Want::default() },
        applied: patch.applied.min(INHERITED),
        gaps: gap_of_base(&patch.gaps),
        blocks,
        ..Patch::default()
    })
}

fn gap_of_base(gaps: &Gaps) -> Gaps {
    Gaps::from_iter(gaps.iter().any(|gap| gap.contains(&INHERITED)).then_some(BASE_GAP))
}
