//! Appends and acknowledgements that simply carry on a stream, as nearly all do.
//!
//! These use the library's log, progress and quorum directly, and so need none of its messages.
//! Whatever it has to decide (an epoch, a conflict, a follower's mode) still goes through `step`.

use baton_proto::peer::{Appended, Body, Envelope};
use baton_proto::{Entry, Index, Record, ReplicaId, Stamp};
use raft::{ProgressState, StateRole};

use super::Group;
use crate::context::Context;

impl Group {
    /// Sends an append of about `bytes` at most, or with zero one that has no write. Returns its last
    /// entry and its weight.
    pub fn append_to(
        &mut self,
        cx: &mut Context,
        follower: ReplicaId,
        bytes: usize,
    ) -> (Index, usize) {
        // What the library has queued comes earlier in the stream.
        self.send_messages(cx);
        let (next, log) = (self.progress(follower).next, self.log());
        let previous = log.stamp(next - 1).expect("the follower is not behind the log");
        let entries = Vec::from_iter(log.batch(next, bytes).cloned());
        let last = entries.last().expect("the follower lacks an entry").stamp.index;
        let weight = log.weight_after(previous.index) - log.weight_after(last);
        self.progress_mut(follower).update_state(last);
        let (commit, floor) = (self.committed(), self.floor);
        self.tell(cx, follower, Body::Append { previous, entries, commit, floor });
        (last, weight)
    }

    /// Takes a peer's message, and gives the store whatever that changed.
    pub fn receive(&mut self, cx: &mut Context, envelope: Envelope) {
        let (from, is_current) = (envelope.from, envelope.epoch == self.epoch());
        match envelope.body {
            Body::Append { previous, entries, commit, .. }
                if is_current && self.is_continued_by(from, previous, &entries) =>
            {
                if !entries.is_empty() {
                    self.extend_log(cx, entries);
                }
                let last = self.log().last().index;
                self.commit_to(commit.min(last));
                // The answer says what is applied.
                self.apply_up_to(cx, Index::MAX);
                self.tell(cx, from, self.acknowledgement(last));
            }
            Body::Appended(Appended { index, mismatch: None, .. })
                if is_current && self.continue_progress(from, index) => {}
            _ => self.deliberate(cx, envelope),
        }
    }

    /// Adds a record to the target's log. It goes to the followers at the end of the turn.
    pub fn propose(&mut self, cx: &mut Context, record: Record) -> Index {
        assert!(self.leads(), "only a target proposes");
        let stamp = Stamp { epoch: self.epoch(), index: self.log().last().index + 1 };
        self.extend_log(cx, [Entry { stamp, record }]);
        stamp.index
    }

    /// The library reads the entries from [`Log`](super::log::Log), as it does any that it has handed over.
    fn extend_log(&mut self, cx: &mut Context, entries: impl IntoIterator<Item = Entry>) {
        assert!(self.raft.raft_log.unstable.entries.is_empty());
        self.save_entries(cx, entries);
        self.raft.raft_log.unstable.offset = self.log().last().index + 1;
    }

    /// A change of members is logged only after what its append commits has been applied.
    fn is_continued_by(&self, from: ReplicaId, previous: Stamp, entries: &[Entry]) -> bool {
        self.raft.state == StateRole::Follower
            && self.is_led_by(from)
            && previous == self.log().last()
            && !entries.iter().any(|entry| matches!(entry.record, Record::Members(_)))
    }

    /// Returns whether the acknowledgement was taken. It is unless it may call for an append.
    fn continue_progress(&mut self, from: ReplicaId, index: Index) -> bool {
        if !self.leads() || self.raft.should_bcast_commit() {
            return false;
        }
        let is_streaming =
            |it: &&mut raft::Progress| it.state == ProgressState::Replicate && !it.is_paused();
        let Some(progress) = self.raft.mut_prs().get_mut(from.0).filter(is_streaming) else {
            return false;
        };
        if progress.maybe_update(index) {
            progress.ins.free_to(index);
            if index > self.committed() {
                self.raft.maybe_commit();
            }
        }
        true
    }
}
