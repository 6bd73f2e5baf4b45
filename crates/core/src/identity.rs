//! How a shard finds out that its disk has gone back in time (P7).
//!
//! A disk that was restored from a backup, or that lied about a flush, looks sound from the inside.
//! So others witness it: its peers and the catalog each remember the highest [`Mark`] that they
//! have seen on it. After a restart the shard checks those marks against its own list of runs, and
//! of how far each run got. If it has lost something that a witness saw, the disk takes a new
//! identity. Its replicas then rejoin their volumes as new members, and nobody relies on their old
//! votes or writes.
//!
//! The list has the end of every run, and not just the latest position. Otherwise an old disk could
//! write its way past a mark before that witness had been heard.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::{BootId, DiskId, Mark, Position};
use serde::{Deserialize, Serialize};

use crate::store::Store;

/// How many runs are kept once the catalog and a peer have vouched for the disk. Only then are the
/// oldest forgotten, since any mark from before the list is taken on trust.
const RUNS_KEPT: usize = 64;
/// A shard that keeps restarting unheard forgets runs from the middle of the list. A mark from one
/// of those is not borne, which errs on the safe side.
const RUNS_MAX: usize = 1024;

/// The part that is kept on the disk.
#[derive(Default, Serialize, Deserialize)]
struct Notes {
    disk: DiskId,
    /// Where each run ended, oldest first. The last is this run, which has no end yet.
    runs: Vec<Mark>,
    /// The highest mark that we have seen on each other disk.
    witnessed: BTreeMap<DiskId, Mark>,
}

impl Notes {
    /// `found` is where the last run ended.
    fn begin_run(&mut self, boot: BootId, found: Position) {
        let mut run = 1;
        if let Some(last) = self.runs.last_mut() {
            last.position = found;
            run = last.run + 1;
        }
        self.runs.push(Mark { run, boot, position: Position(u64::MAX) });
        if self.runs.len() > RUNS_MAX {
            self.runs.remove(RUNS_MAX - RUNS_KEPT);
        }
    }

    fn bears(&self, mark: Mark) -> bool {
        let covers = |run: &Mark| run.boot == mark.boot && run.position >= mark.position;
        mark.run < self.runs[0].run || self.runs.iter().any(covers)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Witness {
    Catalog,
    Peer(DiskId),
}

pub struct Identity {
    notes: Notes,
    pub boot: BootId,
    /// Nobody hears of this run or identity before it is durable here.
    durable_at: Position,
    /// The identity dates from this run, so there is no past to forget.
    fresh: bool,
    /// The witnesses whose marks the disk has been found to bear, in this run.
    vouchers: BTreeSet<Witness>,
}

impl Identity {
    /// Begins a run. `spare` becomes the identity of a disk that has none, or has lost writes.
    pub fn start(store: &mut dyn Store, boot: BootId, spare: DiskId) -> Self {
        let found = postcard::from_bytes::<Notes>(store.notes()).ok();
        let fresh = found.is_none();
        let mut notes = found.unwrap_or(Notes { disk: spare, ..Notes::default() });
        notes.begin_run(boot, store.flushed());
        let vouchers = BTreeSet::new();
        let mut identity = Self { notes, boot, durable_at: Position(0), fresh, vouchers };
        // One change does both, since the store reports its loss only until it has made one.
        match store.has_lost_writes() {
            true => identity.renew(store, spare),
            false => identity.durable_at = identity.save(store),
        }
        identity
    }

    pub fn renew(&mut self, store: &mut dyn Store, disk: DiskId) {
        self.notes.disk = disk;
        self.notes.runs.drain(..self.notes.runs.len() - 1);
        self.fresh = true;
        self.vouchers.clear();
        store.distrust();
        self.durable_at = self.save(store);
    }

    pub fn save(&self, store: &mut dyn Store) -> Position {
        store.save_notes(postcard::to_stdvec(&self.notes).expect("notes are plain data"))
    }

    pub fn disk(&self) -> DiskId {
        self.notes.disk
    }

    pub fn is_durable(&self, flushed: Position) -> bool {
        flushed >= self.durable_at
    }

    /// Whether this disk still holds all that it held when it was marked.
    pub fn bears(&self, mark: Mark) -> bool {
        self.notes.bears(mark)
    }

    /// Records that the disk bears this witness's mark. Returns whether that is news.
    pub fn vouch(&mut self, witness: Witness) -> bool {
        let is_news = self.vouchers.insert(witness);
        if self.vouchers.contains(&Witness::Catalog) && self.vouchers.len() > 1 {
            self.notes.runs.drain(..self.notes.runs.len().saturating_sub(RUNS_KEPT));
        }
        is_news
    }

    /// Whether a replica may vote and answer, given the disks of its volume's other voters. Either
    /// all of those must have vouched for our disk, or one of them and the catalog. The sender of a
    /// message, `caller`, counts as one of them: it may have become a voter while we were away.
    pub fn is_vouched_for(
        &self,
        peers: impl Iterator<Item = DiskId> + Clone,
        caller: Option<DiskId>,
    ) -> bool {
        let vouched = |disk| self.vouchers.contains(&Witness::Peer(disk));
        self.fresh
            || peers.clone().all(vouched)
            || (self.vouchers.contains(&Witness::Catalog) && peers.chain(caller).any(vouched))
    }

    /// Our present mark. A witness gets it only once we have checked the mark that it holds, or an
    /// old disk could overwrite the evidence against it.
    pub fn mark_for(&self, witness: Witness, flushed: Position) -> Option<Mark> {
        let run = self.notes.runs.last().filter(|_| self.vouchers.contains(&witness))?;
        Some(Mark { position: flushed, ..*run })
    }

    pub fn witness(&mut self, disk: DiskId, mark: Mark) {
        let highest = self.notes.witnessed.entry(disk).or_insert(mark);
        if mark.height() > highest.height() {
            *highest = mark;
        }
    }

    pub fn testimony(&self, disk: DiskId) -> Option<Mark> {
        self.notes.witnessed.get(&disk).copied()
    }

    pub fn testimonies(&self) -> Vec<(DiskId, Mark)> {
        self.notes.witnessed.iter().map(|(&disk, &mark)| (disk, mark)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_restarts_keep_the_list_bounded_and_bear_no_mark_that_was_lost() {
        let mut notes = Notes::default();
        (1..=5000).for_each(|boot| notes.begin_run(BootId(boot), Position(10)));
        assert_eq!(notes.runs.len(), RUNS_MAX);
        let bears = |run, at| notes.bears(Mark { run, boot: BootId(run), position: Position(at) });
        assert!(bears(1, 10) && bears(4999, 10));
        assert!((1..5000).all(|run| !bears(run, 11)));
    }

    #[test]
    fn the_notes_match_the_samples() {
        baton_samples::sheet("notes", |sheet| {
            sheet.add_fixed::<super::Notes>("notes", baton_samples::Postcard);
        });
    }
}
