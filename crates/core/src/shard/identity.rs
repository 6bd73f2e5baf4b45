//! No amnesia: a disk can't tell that it is old, so others witness it.
//!
//! Peers and the catalog remember the highest [`Mark`] that they have seen on each disk. After a
//! restart the shard holds each of those against the history of its own runs. If the history lacks
//! one, the disk has gone back in time, and takes a new identity. To its volumes it is then a new
//! member with some data to start from, and none of its old promises is asked of it.
//!
//! Keeping every run's end, and not just the latest position, means that an old disk can't write
//! its way past a mark before that witness is heard.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::{BootId, DiskId, Mark, Position};
use serde::{Deserialize, Serialize};

use crate::store::Store;

const RUNS_MAX: usize = 64;

/// The part that is kept on the disk.
#[derive(Default, Serialize, Deserialize)]
struct Notes {
    disk: DiskId,
    /// Where each run ended, oldest first. The last is this run, which has no end yet.
    runs: Vec<Mark>,
    /// Our testimony on other disks.
    witnessed: BTreeMap<DiskId, Mark>,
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
    vouchers: BTreeSet<Witness>,
}

impl Identity {
    /// Begins a run. `spare` becomes the identity of a disk that has none, or has lost writes.
    pub fn start(store: &mut dyn Store, boot: BootId, spare: DiskId) -> Self {
        let found = postcard::from_bytes::<Notes>(store.notes()).ok();
        let fresh = found.is_none();
        let mut notes = found.unwrap_or(Notes { disk: spare, ..Notes::default() });
        let mut run = 1;
        if let Some(last) = notes.runs.last_mut() {
            last.position = store.flushed();
            run = last.run + 1;
        }
        notes.runs.push(Mark { run, boot, position: Position(u64::MAX) });
        notes.runs.drain(..notes.runs.len().saturating_sub(RUNS_MAX));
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
        let covers = |run: &Mark| run.boot == mark.boot && run.position >= mark.position;
        mark.run < self.notes.runs[0].run || self.notes.runs.iter().any(covers)
    }

    /// Records that the disk bears this witness's mark. Returns whether that is news.
    pub fn vouch(&mut self, witness: Witness) -> bool {
        self.vouchers.insert(witness)
    }

    /// Whether a replica whose fellow voters have these disks may vote and answer: all of them
    /// must have vouched for this one, or one of them and the catalog. That one may be a `caller`
    /// who became a voter while the replica was away.
    pub fn is_vouched_for(
        &self,
        fellows: impl Iterator<Item = DiskId> + Clone,
        caller: Option<DiskId>,
    ) -> bool {
        let vouched = |disk| self.vouchers.contains(&Witness::Peer(disk));
        self.fresh
            || fellows.clone().all(vouched)
            || (self.vouchers.contains(&Witness::Catalog) && fellows.chain(caller).any(vouched))
    }

    /// Our present mark, which a witness gets only once we have passed its old one.
    pub fn mark_for(&self, witness: Witness, flushed: Position) -> Option<Mark> {
        let run = self.notes.runs.last().filter(|_| self.vouchers.contains(&witness))?;
        Some(Mark { position: flushed, ..*run })
    }

    pub fn witness(&mut self, disk: DiskId, mark: Mark) {
        let highest = self.notes.witnessed.entry(disk).or_insert(mark);
        if (mark.run, mark.position) > (highest.run, highest.position) {
            *highest = mark;
        }
    }

    pub fn testimony(&self, disk: DiskId) -> Option<Mark> {
        self.notes.witnessed.get(&disk).copied()
    }
}
