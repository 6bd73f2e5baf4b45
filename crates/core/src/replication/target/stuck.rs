//! Keeps a volume that makes no progress from holding up the others on its shard.
//!
//! A volume can be stuck for long: its followers may answer heartbeats and nothing else, or a read may
//! wait for a replica that is away. A few such volumes would take all the memory that the shard has
//! for requests. So when memory is short their requests are dropped, for the hosts to send again.

use std::time::Duration;

use super::Target;
use crate::context::Context;
use crate::replication::group::Group;
use crate::tuning::STUCK_AFTER;

impl Target {
    /// Called each second. Whatever it drops, the sender inquires about, and repeats.
    pub fn watch_progress(&mut self, cx: &mut Context, group: &mut Group) {
        // Committed entries count too: a follower that they are kept for may never take them.
        let has_entries = group.applied < group.log().last().index || group.log().weight() > 0;
        if !has_entries || self.awaited.is_none_or(|(index, _)| index <= group.applied) {
            self.awaited = has_entries.then_some((group.applied + 1, cx.now));
        }
        self.charge(cx, group);
        self.watch_members(cx, group);
        if !cx.budget().can_spare(0) {
            self.queries.drop_stale(cx);
        }
        self.shed_if_stuck(cx, group);
        if self.is_overfilled(cx, group) {
            group.wake_now(cx);
        }
        // A VM whose requests all wait sends no other that would make us look.
        if self.has_work(group) {
            self.leave_if_full(cx, group);
            self.press_transfer(cx, group);
        }
    }

    pub(super) fn is_stuck(&self, cx: &Context, group: &Group) -> bool {
        self.has_waited(cx, group, STUCK_AFTER)
    }

    pub(super) fn has_waited(&self, cx: &Context, group: &Group, time: Duration) -> bool {
        self.awaited.is_some_and(|(index, since)| index > group.applied && cx.now - since >= time)
    }

    pub(super) fn shed_if_stuck(&mut self, cx: &mut Context, group: &Group) {
        if !cx.budget().can_spare(0) && self.is_stuck(cx, group) {
            while self.pending.dequeue(cx.budget_mut()).is_some() {}
        }
    }
}
