//! What a shard that can't start tells replicas in doubt.
//!
//! A node that waits for a write-off runs no shard. But after a blackout its volumes' other replicas
//! must hear from it before they go on. It has read its logs, so it gives the answers that its
//! shards would give at their start, and a controller carries them. `journal/answering-while-down.md`
//! has the argument.

use std::collections::BTreeMap;

use baton_proto::peer::{Recall, Recalled, Remembered};
use baton_proto::relay::{Answer, Question};
use baton_proto::{DiskId, Entry, ReplicaId, State, VolumeId};

use crate::identity::Saved;
use crate::replication::remembered;
use crate::store::Vote;

/// A log that may go on, on a drive that is away, has no transcript.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogEnd {
    Read,
    /// The shard will start with a new identity, and its copies will be in quarantine.
    Destroyed,
}

/// Those of a node, by shard.
#[derive(Default)]
pub struct Transcripts(Vec<Option<Transcript>>);

impl Transcripts {
    pub fn new(shards: Vec<Option<Transcript>>) -> Self {
        Self(shards)
    }

    pub fn answer(&self, questions: Vec<Question>) -> Vec<Answer> {
        let answer =
            |it: Question| Some(self.0.get(usize::from(it.to.index))?.as_ref()?.answer(it));
        questions.into_iter().filter_map(answer).collect()
    }
}

pub struct Transcript {
    saved: Saved,
    end: LogEnd,
    tombstones: BTreeMap<VolumeId, ReplicaId>,
    copies: BTreeMap<VolumeId, Remembered>,
}

impl Transcript {
    pub fn new(notes: &[u8], end: LogEnd, tombstones: BTreeMap<VolumeId, ReplicaId>) -> Self {
        Self { saved: Saved::read(notes), end, tombstones, copies: BTreeMap::new() }
    }

    pub fn add_copy(&mut self, volume: VolumeId, state: &State, vote: Vote, unapplied: &[&Entry]) {
        let is_member = state.member(vote.me).is_some_and(|me| Some(me.disk) == self.disk());
        // Nobody can catch up with the rest of a copy that is in quarantine.
        let unapplied = if is_member { unapplied } else { &[] };
        let last = unapplied.last().map_or(state.applied, |it| it.stamp);
        let copy = remembered(state, vote, unapplied.iter().copied());
        self.copies.insert(volume, Remembered { last, ..copy });
    }

    fn answer(&self, question: Question) -> Answer {
        let Question { volume, recall: Recall { boot, is_second, .. }, .. } = question;
        let tombstone = self.tombstones.get(&volume).copied().unwrap_or_default();
        let frozen = self.disk().and(self.saved.final_answer(volume));
        let copy = self.copies.get(&volume).or(frozen.filter(|it| it.id == tombstone)).cloned();
        // No member is on the default disk.
        let disk = self.disk().unwrap_or_default();
        let recalled = Recalled { boot, is_second, disk, tombstone, copy };
        Answer { question, recalled, marks: self.saved.marks_of(question.disk) }
    }

    /// `None` if the shard will take a new one.
    fn disk(&self) -> Option<DiskId> {
        self.saved.disk().filter(|_| self.end == LogEnd::Read)
    }
}
