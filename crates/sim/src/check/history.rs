//! What guests sent and got back, judged sector by sector.
//!
//! Each sector must behave as one register, whichever host uses it. Every write has data of its
//! own, so a read names the write that it saw, and no search is needed (Gibbons and Korach,
//! "Testing shared memories"). A write and the reads that saw it must take effect as one
//! unbroken run. So the history is wrong exactly when, for two writes, something of each
//! one's run ended before something of the other's began.

mod snapshots;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use baton_proto::{Generation, SnapshotId, VolumeId};

use self::snapshots::Frozen;
pub use self::snapshots::Reading;
use super::sectors::{SECTOR_BYTES, origin};
use super::{Verdict, require};
use crate::window::Window;

/// Counts the history's events, so that no two are simultaneous.
type Tick = u64;
const NEVER: Tick = Tick::MAX;

/// A generation, and a run of its agent. A later generation's first write shuts out an earlier one,
/// and a later run's first read does too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Author {
    pub generation: Generation,
    pub run: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Operation {
    pub vm: usize,
    pub volume: VolumeId,
    pub sectors: Range<u64>,
    pub author: Author,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// No answer so far. It may take effect until a later author's write is acknowledged.
    Open,
    Acknowledged,
    /// It may have taken effect, in whole or in part, but can't from now on.
    Failed,
    /// No part of it may ever be seen.
    Refused,
}

/// The last beginning and the first end, among a write and the reads that saw it in one sector.
#[derive(Clone, Copy, Debug)]
struct Run {
    begun: Tick,
    ended: Tick,
}

/// A write, a zeroing, or a return to a snapshot.
#[derive(Clone)]
struct Change {
    id: u64,
    operation: Operation,
    zeros: bool,
    /// In place of zeros, the writes that it brings back, by sector.
    restores: Option<Rc<[u64]>>,
    issued: Tick,
    /// It can't take effect after this.
    deadline: Tick,
    fate: Fate,
    /// It was issued after another generation had taken over the VM.
    too_late: bool,
    /// What reads have shown, by sector. Empty until one sees it.
    seen: Vec<Option<Run>>,
}

impl Change {
    /// The write that it leaves in this sector, or 0.
    fn leaves(&self, sector: u64) -> u64 {
        let restored = self.restores.as_ref().and_then(|writes| writes.get(sector as usize));
        if self.zeros { restored.copied().unwrap_or(0) } else { self.id }
    }

    fn seen_in(&self, sector: u64) -> Option<Run> {
        *self.seen.get((sector - self.operation.sectors.start) as usize)?
    }

    /// Its run in this sector, if it is known to have taken effect there.
    fn run(&self, sector: u64) -> Option<Run> {
        let own = Run { begun: self.issued, ended: self.deadline };
        match self.seen_in(sector) {
            Some(seen) => Some(own.with(seen)),
            None => (self.fate == Fate::Acknowledged).then_some(own),
        }
    }

    /// The change that rules out this one being what `read` saw.
    fn rival<'a>(&self, others: &[&'a Change], sector: u64, read: Run) -> Option<&'a Change> {
        let own = Run { begun: self.issued, ended: self.deadline };
        let mine = self.seen_in(sector).unwrap_or(own).with(own).with(read);
        others.iter().copied().find(|other| {
            let Some(theirs) = other.run(sector) else { return false };
            // An agent lets no write pass an earlier one that it overlaps.
            let precedes = mine.ended < theirs.begun
                || (self.operation.author, self.issued) < (other.operation.author, other.issued);
            other.id != self.id && precedes && theirs.ended < mine.begun
        })
    }

    fn note(&mut self, sector: u64, read: Run) {
        let sectors = &self.operation.sectors;
        self.seen.resize((sectors.end - sectors.start) as usize, None);
        let seen = &mut self.seen[(sector - sectors.start) as usize];
        *seen = Some(seen.unwrap_or(read).with(read));
    }

    fn describe(&self) -> String {
        let Operation { sectors, author, .. } = &self.operation;
        let kind = if self.zeros { "zeroing" } else { "write" };
        format!("{kind} #{} of {sectors:?} by {} ({:?})", self.id, author.generation, self.fate)
    }
}

impl Run {
    fn with(self, other: Run) -> Run {
        Run { begun: self.begun.max(other.begun), ended: self.ended.min(other.ended) }
    }
}

#[derive(Default)]
pub struct History {
    /// Sectors count from its start, and blocks from the volume's.
    pub window: Window,
    tick: Tick,
    /// In order of id. Each volume's first is the zeros that it began with.
    changes: BTreeMap<VolumeId, Vec<Change>>,
    reads: BTreeMap<u64, (Operation, Tick)>,
    /// By VM: the latest generation that has had a write acknowledged, and on which volumes.
    writers: BTreeMap<usize, (Generation, Vec<VolumeId>)>,
    snapshots: BTreeMap<SnapshotId, Frozen>,
    /// The volume that each clone comes from.
    sources: BTreeMap<VolumeId, VolumeId>,
}

impl History {
    /// All that the volume has, or may grow to.
    pub fn sectors(&self, volume: VolumeId) -> Range<u64> {
        self.changes[&volume][0].operation.sectors.clone()
    }

    pub fn add_volume(&mut self, volume: VolumeId, sectors: u64) {
        let operation = Operation { volume, sectors: 0..sectors, ..Operation::default() };
        self.changes.insert(volume, Vec::new());
        self.begin_change(0, operation, true);
        let tick = self.tick();
        let zeros = &mut self.changes.get_mut(&volume).expect("just added")[0];
        (zeros.fate, zeros.deadline) = (Fate::Acknowledged, tick);
    }

    /// Ids rise with each operation, from 1.
    pub fn begin_change(&mut self, id: u64, operation: Operation, zeros: bool) {
        let issued = self.tick();
        let writer = self.writers.get(&operation.vm);
        let too_late = id > 0 && writer.is_some_and(|w| w.0 > operation.author.generation);
        let changes = self.changes.get_mut(&operation.volume).expect("a known volume");
        let (deadline, fate, seen) = (NEVER, Fate::Open, Vec::new());
        changes.push(Change {
            id,
            operation,
            zeros,
            restores: None,
            issued,
            deadline,
            fate,
            too_late,
            seen,
        });
    }

    pub fn end_change(&mut self, id: u64, volume: VolumeId, fate: Fate) -> Verdict {
        let tick = self.tick();
        let changes = self.changes.get_mut(&volume).expect("a known volume");
        let place = changes.binary_search_by_key(&id, |change| change.id).expect("it was begun");
        let change = &mut changes[place];
        (change.fate, change.deadline) = (fate, change.deadline.min(tick));
        let was_seen = !change.seen.is_empty();
        require!(OneOwner, !(fate == Fate::Refused && was_seen), "{} was read", change.describe());
        if fate != Fate::Acknowledged {
            return Ok(());
        }
        let Operation { vm, author, .. } = change.operation;
        let (writer, written) = self.writers.entry(vm).or_default();
        let what = || format!("{volume}: {} was issued after {writer} wrote", change.describe());
        require!(OneOwner, !(change.too_late && written.contains(&volume)), "{}", what());
        require!(WholeVms, !change.too_late, "{} to {written:?}", what());
        if author.generation > *writer {
            (*writer, *written) = (author.generation, Vec::new());
        }
        if author.generation == *writer && !written.contains(&volume) {
            written.push(volume);
        }
        self.shut_out(volume, |earlier| earlier < author);
        Ok(())
    }

    /// From now on, no change by these authors may take effect.
    fn shut_out(&mut self, volume: VolumeId, is_shut_out: impl Fn(Author) -> bool) {
        let changes = self.changes.get_mut(&volume).into_iter().flatten();
        for change in changes.filter(|change| is_shut_out(change.operation.author)) {
            change.deadline = change.deadline.min(self.tick);
        }
    }

    /// Every sector of the volume that anyone has tried to write.
    pub fn written(&self, volume: VolumeId) -> impl Iterator<Item = Range<u64>> {
        let writes = self.changes[&volume].iter().filter(|change| !change.zeros);
        let inherited =
            self.changes[&volume][0].restores.iter().flat_map(|it| (0..).zip(it.iter()));
        let inherited = inherited.filter(|(_, write)| **write > 0).map(|(at, _)| at..at + 1);
        writes.map(|write| write.operation.sectors.clone()).chain(inherited)
    }

    pub fn begin_read(&mut self, id: u64, operation: Operation) {
        let tick = self.tick();
        self.reads.insert(id, (operation, tick));
    }

    pub fn end_read(&mut self, id: u64, data: &[u8]) -> Verdict {
        let (Operation { volume, sectors, author, .. }, begun) =
            self.reads.remove(&id).expect("it was begun");
        let bytes = (sectors.end - sectors.start) * SECTOR_BYTES;
        require!(FreshReads, data.len() as u64 == bytes, "read #{id} got {} bytes", data.len());
        let found = sectors.clone().zip(data.chunks(SECTOR_BYTES as usize));
        let found = found.map(|(sector, bytes)| (sector, self.origin(bytes, volume, sector)));
        let (found, read) = (found.collect::<Vec<_>>(), Run { begun, ended: self.tick() });
        self.judge(id, volume, read, &found)?;
        self.shut_out(volume, |other| other.generation == author.generation && other < author);
        Ok(())
    }

    /// Block status: all that lies outside `allocated` has in effect been read as zeros.
    pub fn end_status(&mut self, id: u64, allocated: &[Range<u64>]) -> Verdict {
        let (Operation { volume, sectors, .. }, begun) =
            self.reads.remove(&id).expect("it was begun");
        let byte = |sector: &u64| self.window.first_byte() + sector * SECTOR_BYTES;
        let is_hole = |sector: &u64| !allocated.iter().any(|run| run.contains(&byte(sector)));
        let holes: Vec<_> = sectors.filter(is_hole).map(|sector| (sector, Some(0))).collect();
        let read = Run { begun, ended: self.tick() };
        self.judge(id, volume, read, &holes).map(drop)
    }

    /// A clone's sectors may have been written to any volume that it comes from.
    fn origin(&self, bytes: &[u8], volume: VolumeId, sector: u64) -> Option<u64> {
        let mut lineage = std::iter::successors(Some(volume), |it| self.sources.get(it).copied());
        lineage.find_map(|volume| origin(bytes, volume, sector))
    }

    /// Returns each change that the read is sure to have seen, with the sector.
    fn judge(
        &mut self,
        id: u64,
        volume: VolumeId,
        read: Run,
        found: &[(u64, Option<u64>)],
    ) -> Verdict<Vec<(u64, u64)>> {
        let changes = self.changes.get_mut(&volume).expect("a known volume");
        let (Some(first), Some(last)) = (found.first(), found.last()) else {
            return Ok(Vec::new());
        };
        let overlaps = |range: &Range<u64>| range.start <= last.0 && first.0 < range.end;
        let nearby: Vec<&Change> = changes
            .iter()
            .filter(|c| overlaps(&c.operation.sectors) && c.issued < read.ended)
            .collect();
        let (mut sightings, mut covering) = (Vec::new(), Vec::new());
        for &(sector, write) in found {
            covering.clear();
            covering.extend(nearby.iter().filter(|c| c.operation.sectors.contains(&sector)));
            let place = || format!("read #{id} of {volume}, sector {sector}");
            sightings.extend(explain(&covering, sector, write, read, place)?.map(|c| (c, sector)));
        }
        for &(change, sector) in &sightings {
            let place = changes.binary_search_by_key(&change, |c| c.id).expect("just found");
            changes[place].note(sector, read);
        }
        Ok(sightings)
    }

    fn tick(&mut self) -> Tick {
        self.tick += 1;
        self.tick
    }
}

/// The change that a read saw in one sector, or `None` if several zeroings could explain it.
fn explain(
    covering: &[&Change],
    sector: u64,
    write: Option<u64>,
    read: Run,
    place: impl Fn() -> String,
) -> Verdict<Option<u64>> {
    let matches = |c: &&&Change| write == Some(c.leaves(sector));
    let is_allowed = |change: &Change| change.fate != Fate::Refused && !change.too_late;
    let candidates = || covering.iter().rev().filter(matches);
    let mut possible =
        candidates().filter(|c| is_allowed(c) && c.rival(covering, sector, read).is_none());
    if let Some(change) = possible.next() {
        return Ok(possible.next().is_none().then_some(change.id));
    }
    let seen = candidates().find(|change| !change.zeros || is_allowed(change));
    require!(FreshReads, seen.is_some(), "{} holds what nobody wrote there", place());
    let seen = seen.expect("just required");
    require!(OneOwner, is_allowed(seen), "{} saw the fenced {}", place(), seen.describe());
    let rival = seen.rival(covering, sector, read).expect("nothing else rules it out");
    let detail = format!("{} saw {} in place of {}", place(), seen.describe(), rival.describe());
    Err(super::Violation { promise: super::Promise::FreshReads, detail })
}

#[cfg(test)]
mod tests;
