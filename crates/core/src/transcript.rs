//! What a shard that can't start tells replicas in doubt.
//!
//! A node that waits for a write-off runs no shard. But after a blackout its volumes' other replicas
//! must hear from it before they go on. It has read its logs, so it gives the answers that its
//! shards would give at their start, and any entries that only it has. A controller carries them.
//! `journal/answering-while-down.md` has the argument.

use std::collections::BTreeMap;

use baton_proto::limits::FRAME_BYTES_MAX;
use baton_proto::peer::{Recall, Recalled, Remembered};
use baton_proto::relay::{Answer, Question};
use baton_proto::{DiskId, Entry, ReplicaId, Stamp, State, VolumeId};

use crate::identity::Saved;
use crate::replication::remembered;
use crate::store::Vote;

/// Of the entries in one batch of answers. The last may go beyond it.
const ENTRY_BYTES_MAX: usize = FRAME_BYTES_MAX / 4;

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
        let mut bytes_left = ENTRY_BYTES_MAX;
        let answer = |it: Question| {
            Some(self.0.get(usize::from(it.to.index))?.as_ref()?.answer(it, &mut bytes_left))
        };
        let helps = |it: &Answer| !it.question.wants_entries || !it.entries.is_empty();
        questions.into_iter().filter_map(answer).filter(helps).collect()
    }
}

pub struct Transcript {
    saved: Saved,
    end: LogEnd,
    tombstones: BTreeMap<VolumeId, ReplicaId>,
    copies: BTreeMap<VolumeId, Log>,
}

struct Log {
    remembered: Remembered,
    /// The unapplied entries, up to the first whose data is damaged.
    intact: Vec<Entry>,
}

impl Transcript {
    pub fn new(notes: &[u8], end: LogEnd, tombstones: BTreeMap<VolumeId, ReplicaId>) -> Self {
        Self { saved: Saved::read(notes), end, tombstones, copies: BTreeMap::new() }
    }

    pub fn add_copy(
        &mut self,
        volume: VolumeId,
        state: &State,
        vote: Vote,
        mut unapplied: Vec<Entry>,
    ) {
        // Nobody can catch up with the rest of a copy that is in quarantine.
        if state.member(vote.me).is_none_or(|me| Some(me.disk) != self.disk()) {
            unapplied.clear();
        }
        let last = unapplied.last().map_or(state.applied, |it| it.stamp);
        let remembered = Remembered { last, ..remembered(state, vote, unapplied.iter()) };
        let intact = unapplied.into_iter().take_while(|it| it.record.is_well_formed()).collect();
        self.copies.insert(volume, Log { remembered, intact });
    }

    fn answer(&self, question: Question, bytes_left: &mut usize) -> Answer {
        let Question { volume, recall: Recall { boot, is_second, last, .. }, .. } = question;
        let tombstone = self.tombstones.get(&volume).copied().unwrap_or_default();
        let frozen = self.disk().and(self.saved.final_answer(volume));
        let log = self.copies.get(&volume);
        let copy = log.map(|it| &it.remembered).or(frozen.filter(|it| it.id == tombstone)).cloned();
        // No member is on the default disk.
        let disk = self.disk().unwrap_or_default();
        let recalled = Recalled { boot, is_second, disk, tombstone, copy };
        let wanted = log.filter(|_| question.wants_entries).map_or(&[][..], |it| it.after(last));
        let fits = |it: &&Entry| {
            std::mem::replace(bytes_left, bytes_left.saturating_sub(it.record.weight())) > 0
        };
        let entries = wanted.iter().take_while(fits).cloned().collect();
        Answer { question, recalled, marks: self.saved.marks_of(question.disk), entries }
    }

    /// `None` if the shard will take a new one.
    fn disk(&self) -> Option<DiskId> {
        self.saved.disk().filter(|_| self.end == LogEnd::Read)
    }
}

impl Log {
    /// There are none unless this log has that very entry, and so all that lie before it.
    fn after(&self, last: Stamp) -> &[Entry] {
        let mut stamps =
            [self.remembered.applied].into_iter().chain(self.intact.iter().map(|it| it.stamp));
        stamps.position(|it| it == last).map_or(&[], |count| &self.intact[count..])
    }
}
