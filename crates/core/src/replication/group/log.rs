//! The part of a volume's log that is in memory: what is unapplied, and what a follower may lack.
//!
//! The Raft library sees only each entry's stamp. Records stay here, so that no payload ever
//! passes through protobuf. Nothing older is ever read back from the disk: a replica that has
//! fallen behind this gets a snapshot.

use std::collections::VecDeque;

use baton_proto::limits::APPEND_BYTES_MAX;
use baton_proto::{Entry, Index, Record, Stamp};
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};

pub struct Log {
    /// The last entry that has been dropped.
    base: Stamp,
    /// Each with the total weight of all entries before it.
    entries: VecDeque<(Entry, usize)>,
    total_weight: usize,
    /// Read once, as the Raft group starts.
    initial: Box<RaftState>,
}

impl Log {
    pub fn new(base: Stamp, entries: Vec<Entry>, initial: RaftState) -> Self {
        let mut log =
            Self { base, entries: VecDeque::new(), total_weight: 0, initial: Box::new(initial) };
        entries.into_iter().for_each(|entry| log.push(entry));
        log
    }

    /// The oldest entry is the next to be dropped, and the newest the next to be applied.
    pub fn prefetch(&self) {
        self.entries.front().into_iter().chain(self.entries.back()).for_each(baton_proto::prefetch);
    }

    pub fn base(&self) -> Index {
        self.base.index
    }

    pub fn last(&self) -> Stamp {
        self.entries.back().map_or(self.base, |(entry, _)| entry.stamp)
    }

    pub fn get(&self, index: Index) -> Option<&Entry> {
        self.slot(index).map(|(entry, _)| entry)
    }

    pub fn stamp(&self, index: Index) -> Option<Stamp> {
        let base = (index == self.base.index).then_some(self.base);
        self.get(index).map(|entry| entry.stamp).or(base)
    }

    pub fn is_write(&self, index: Index) -> bool {
        self.get(index).is_some_and(|entry| matches!(entry.record, Record::Write { .. }))
    }

    /// The entries of an append that begins at `first`: `bytes` of them, give or take one. With zero,
    /// those that come before the next write.
    pub fn batch(&self, first: Index, bytes: usize) -> impl ExactSizeIterator<Item = &Entry> {
        let rest = self.entries.range((first - self.base.index - 1) as usize..);
        let start = self.total_weight - self.weight_after(first - 1);
        let fits = |(entry, before): &&(Entry, usize)| {
            let is_within = |max| *before == start || before + entry.record.weight() - start <= max;
            match bytes {
                0 => is_within(APPEND_BYTES_MAX) && !matches!(entry.record, Record::Write { .. }),
                _ => is_within(bytes),
            }
        };
        let count = rest.clone().take_while(fits).count();
        rest.take(count).map(|(entry, _)| entry)
    }

    pub fn weight(&self) -> usize {
        self.weight_after(0)
    }

    pub fn weight_after(&self, index: Index) -> usize {
        self.slot(index.max(self.base.index) + 1)
            .map_or(0, |(_, before)| self.total_weight - before)
    }

    /// Adds an entry, in place of any from its index on.
    pub fn push(&mut self, entry: Entry) {
        self.entries.truncate((entry.stamp.index - self.base.index - 1) as usize);
        let before = self.entries.back().map_or(0, |(last, before)| before + last.record.weight());
        self.total_weight = before + entry.record.weight();
        self.entries.push_back((entry, before));
    }

    pub fn drop_up_to(&mut self, index: Index) {
        while let Some((entry, _)) = self.entries.pop_front_if(|(e, _)| e.stamp.index <= index) {
            self.base = entry.stamp;
        }
    }

    pub fn shrink(&mut self) {
        self.entries.shrink_to_fit();
    }

    fn slot(&self, index: Index) -> Option<&(Entry, usize)> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }
}

/// An entry as the Raft library sees it.
pub fn outline(stamp: Stamp) -> eraftpb::Entry {
    eraftpb::Entry { term: stamp.epoch.0, index: stamp.index, ..Default::default() }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::clone(&self.initial))
    }

    fn entries(
        &self,
        low: Index,
        high: Index,
        _: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        // Its own appends get no write, so that none leaves without credit.
        let high = if context.can_async() {
            high.min(low + self.batch(low, 0).len() as u64)
        } else {
            high
        };
        let entries = (low..high).map_while(|index| self.get(index));
        Ok(entries.map(|entry| outline(entry.stamp)).collect())
    }

    fn term(&self, index: Index) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.stamp.epoch.0),
            None if index == self.base.index => Ok(self.base.epoch.0),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<Index> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<Index> {
        Ok(self.last().index)
    }

    /// The target sends snapshots itself, since each depends on what the follower has.
    fn snapshot(&self, _: Index, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
