//! How far each follower has come, as the target's Raft library tracks it.

use baton_proto::{Index, ReplicaId};
use raft::ProgressState;

use super::Group;

/// How a follower is being sent the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// One append at a time, until an answer shows where its log matches.
    Probe,
    /// Appends follow each other without waiting.
    Replicate,
    /// Nothing, until it answers the snapshot that it was sent.
    Snapshot,
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub mode: Mode,
    /// The last entry that it has acknowledged.
    pub matched: Index,
    /// The last entry that it has acknowledged, or has been sent a snapshot of.
    pub reached: Index,
    /// The first entry that it has not been sent.
    pub next: Index,
    /// It may be sent no more until it answers.
    pub is_paused: bool,
}

impl Group {
    #[inline]
    pub fn progress(&self, follower: ReplicaId) -> Progress {
        let progress = self.raft.prs().get(follower.0).expect("each member has a progress");
        Progress {
            mode: match progress.state {
                ProgressState::Probe => Mode::Probe,
                ProgressState::Replicate => Mode::Replicate,
                ProgressState::Snapshot => Mode::Snapshot,
            },
            matched: progress.matched,
            reached: progress.matched.max(progress.pending_snapshot),
            next: progress.next_idx,
            is_paused: progress.is_paused(),
        }
    }

    /// Queues an append with no writes, even for a follower that is paused.
    pub fn probe(&mut self, follower: ReplicaId) {
        let base = self.log().base();
        let progress = self.progress_mut(follower);
        match progress.state {
            ProgressState::Replicate if progress.ins.full() => progress.ins.free_first_one(),
            ProgressState::Snapshot => progress.become_probe(),
            _ => progress.resume(),
        }
        if progress.next_idx <= base {
            // Its answer will say how much it has, and so what a snapshot must list.
            progress.become_probe();
            progress.next_idx = base + 1;
        }
        self.raft.send_append(follower.0);
    }

    /// No commit counts what the follower has acknowledged so far.
    pub fn forget_acknowledgements(&mut self, follower: ReplicaId) {
        let progress = self.progress_mut(follower);
        progress.matched = 0;
        progress.become_probe();
    }

    /// A late rejection can take the library's next entry below what is known to match.
    pub fn skip_what_matches(&mut self, follower: ReplicaId) {
        let progress = self.progress_mut(follower);
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
    }

    pub fn note_snapshot_sent(&mut self, follower: ReplicaId, up_to: Index) {
        self.progress_mut(follower).become_snapshot(up_to);
    }

    pub(super) fn progress_mut(&mut self, follower: ReplicaId) -> &mut raft::Progress {
        self.raft.mut_prs().get_mut(follower.0).expect("each member has a progress")
    }
}
