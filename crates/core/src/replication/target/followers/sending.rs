//! What one follower is sent, and when: entries, a probe if it has been silent, or a snapshot.

use baton_proto::limits::APPEND_BYTES_MAX;
use baton_proto::peer::Body;
use baton_proto::planted::Bug;
use baton_proto::{Index, Time};

use super::Follower;
use super::standing::Standing;
use crate::context::Context;
use crate::flow::Demand;
use crate::replication::catch_up;
use crate::replication::group::{Group, Mode};
use crate::tuning::{ANSWER_TIME, LASTING, backoff};

impl Follower {
    pub(super) fn next_probe(&self, cx: &Context, group: &Group, sent_at: Time) -> Option<Time> {
        let peer = cx.peers.reach(&self.member).filter(|_| !self.gone)?;
        let again = self.probed_at + backoff(ANSWER_TIME, self.probes.saturating_sub(1));
        let lacks_entries = self.progress(group).matched < group.log().last().index;
        let lacks_news = self.applied < group.committed() || self.floor_told < group.floor;
        if lacks_entries && self.waited_since.max(self.probed_at) < peer.connected_at() {
            Some(peer.connected_at())
        } else if lacks_entries || self.life != peer.life() {
            // On a congested path, the wait is no sign of a loss.
            let tries = if cx.scheduler().is_congested(self.sender.path()) { u32::MAX } else { 0 };
            Some(again.max(self.waited_since + backoff(ANSWER_TIME, tries)))
        } else if lacks_news || !self.is_whole {
            // Until the log has been idle for this long, the news rides on the next append for free.
            Some(again.max(sent_at + LASTING))
        } else {
            None
        }
    }

    /// Sends an append with no writes. The answer shows whether any were lost.
    pub(super) fn probe(&mut self, cx: &mut Context, group: &mut Group) {
        (self.probed_at, self.floor_told) = (cx.now, group.floor);
        self.probes += 1;
        group.probe(self.member.id);
    }

    /// This turn's new entries are left for its end, to go together.
    pub(super) fn send_backlog(&mut self, cx: &mut Context, group: &mut Group, sent_up_to: Index) {
        if self.progress(group).next <= sent_up_to {
            self.send_entries(cx, group);
        }
    }

    pub(super) fn send_entries(&mut self, cx: &mut Context, group: &mut Group) {
        if !self.awaits_company && !matches!(self.standing, Standing::Away | Standing::Behind) {
            while self.send_append(cx, group) {}
        }
    }

    /// Returns whether another may follow.
    fn send_append(&mut self, cx: &mut Context, group: &mut Group) -> bool {
        let (progress, log) = (self.progress(group), group.log());
        if progress.is_paused || progress.next > log.last().index {
            return false;
        }
        let (first, is_idle) = (progress.next, progress.next == progress.matched + 1);
        if first > log.base() && !log.is_write(first) {
            // A change of owner needs no credit.
            group.append_to(cx, self.member.id, 0);
            return true;
        }
        let Some(class) = self.standing.class() else { return false };
        if first <= log.base() {
            self.probe(cx, group);
            return false;
        }
        let weight_up_to = |last| log.weight_after(first - 1) - log.weight_after(last);
        let (volume, backlogged_since) = (group.volume, self.backlogged_since);
        let demand = Demand { volume, class, bytes: weight_up_to(first), backlogged_since };
        let Some(mut bytes) = cx.scheduler_mut().ask(&mut self.sender, &demand, true) else {
            return false;
        };
        if first + 2 < group.committed() {
            // It gains on the others only if its turns are longer than theirs.
            bytes = bytes.max(weight_up_to(first + 1)).min(APPEND_BYTES_MAX);
        }
        let (last, bytes) = group.append_to(cx, self.member.id, bytes);
        cx.scheduler_mut().note_sent(&mut self.sender, &demand, last, bytes);
        cx.deferred_copies.release(cx.now, self.sender.path());
        self.has_moved = true;
        if is_idle {
            self.waited_since = cx.now;
        }
        true
    }

    /// After an answer: sends a snapshot if the log no longer reaches back to what it needs.
    pub(super) fn catch_up(&mut self, cx: &mut Context, group: &mut Group) {
        let base = group.log().base();
        group.skip_what_matches(self.member.id);
        let progress = self.progress(group);
        let needs_snapshot = match progress.mode {
            Mode::Snapshot => self.applied < self.snapshot_since,
            _ => progress.next <= base,
        };
        let may_have_one = match self.standing {
            // It frees no room until it knows which of the volume's snapshots are kept.
            Standing::Spared => self.applied < group.state(cx).snapshots.changed_at(),
            standing => standing != Standing::Behind,
        };
        if needs_snapshot && may_have_one {
            self.send_snapshot(cx, group);
        }
    }

    pub(super) fn send_snapshot(&mut self, cx: &mut Context, group: &mut Group) {
        let state = group.state(cx);
        let since = if self.applied < state.salvaged_at { 0 } else { self.applied };
        let mut snapshot = catch_up::snapshot(cx, group, since);
        if Bug::SnapshotOmitsGaps.is_planted()
            && let Some(missing_block) = cx.store.next_missing_block(group.volume, 0)
        {
            snapshot.changed.remove(missing_block.extent);
        }
        (self.snapshot_since, self.snapshot_up_to) = (since, state.applied.index);
        (self.repaired, self.is_whole, self.probed_at) = (false, false, cx.now);
        group.note_snapshot_sent(self.member.id, state.applied.index);
        group.tell(cx, self.member.id, Body::Snapshot(snapshot));
        group.wake_after(cx, ANSWER_TIME);
    }
}
