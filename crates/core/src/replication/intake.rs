//! Which of an append's entries a follower takes now, and which wait for its store.
//!
//! A store refuses writes while its write-back is behind. The follower then keeps them in memory,
//! unacknowledged, so that they hold on to their sender's credit and nothing is sent twice. To the
//! protocol that is only a late message.

use std::collections::VecDeque;

use baton_proto::limits::{IO_BLOCKS_MAX, SILENCE};
use baton_proto::peer::{Body, Space};
use baton_proto::{Entry, Epoch, Index, Record, Stamp};

use super::election::Followed;
use super::group::Group;
use super::repair::Repair;
use crate::context::Context;

#[derive(Default)]
pub struct Intake {
    /// While there is one, the volume is in the shard's [`Backlogs`](crate::flow::Backlogs).
    backlog: Option<Box<Backlog>>,
}

/// Entries of one epoch that follow each other, and that the store has yet to take.
#[derive(Default)]
struct Backlog {
    epoch: Epoch,
    previous: Stamp,
    entries: VecDeque<Entry>,
    /// The last entry that has come. Any after `entries` were dropped for want of memory.
    last: Stamp,
    commit: Index,
}

impl Intake {
    /// Leaves in an append only what the store can take now.
    pub fn screen(&mut self, cx: &mut Context, group: &mut Group, epoch: Epoch, append: &mut Body) {
        let Body::Append { previous, entries, commit, .. } = append else { return };
        if let Some(backlog) = &mut self.backlog {
            if (backlog.epoch, backlog.last) == (epoch, *previous) {
                *previous = backlog.previous;
                hurry_if_urgent(cx, group, &*entries);
                return backlog.extend(cx, std::mem::take(entries), *commit);
            }
            backlog.clear(cx);
        }
        let is_write = |entry: &Entry| matches!(entry.record, Record::Write { .. });
        let taken = match cx.backlogs().is_rationed() {
            true => entries.iter().position(is_write).unwrap_or(entries.len()),
            false => count_takeable(cx, entries.iter()),
        };
        let kept = entries.split_off(taken);
        if drop_if_full(cx, group, entries, (epoch, *commit)) || kept.is_empty() {
            return;
        }
        let backlog = self.backlog.get_or_insert_with(|| {
            cx.backlogs_mut().push(group.volume);
            Box::default()
        });
        let previous = entries.last().map_or(*previous, |entry| entry.stamp);
        **backlog = Backlog { epoch, previous, last: previous, ..Backlog::default() };
        hurry_if_urgent(cx, group, &kept);
        backlog.extend(cx, kept, *commit);
    }

    /// The store takes writes again. Returns an append of as much of the backlog as fits.
    pub fn resume(&mut self, cx: &mut Context, group: &mut Group, from: Followed) -> Option<Body> {
        let mut backlog = self.backlog.take()?;
        if backlog.epoch != group.epoch() {
            backlog.clear(cx);
            return None;
        }
        let count = count_takeable(cx, backlog.entries.iter());
        let mut entries = Vec::from_iter(backlog.entries.drain(..count));
        cx.backlogs_mut().note_resumed(weight(&entries));
        let (previous, commit) = (backlog.previous, backlog.commit);
        backlog.previous = entries.last().map_or(previous, |entry| entry.stamp);
        if drop_if_full(cx, group, &mut entries, (backlog.epoch, commit)) {
            backlog.clear(cx);
        } else if !backlog.entries.is_empty() {
            cx.backlogs_mut().push(group.volume);
            hurry_if_urgent(cx, group, &backlog.entries);
            self.backlog = Some(backlog);
        } else if backlog.previous != backlog.last {
            group.tell(cx, from.id, Body::Resend);
        }
        Some(Body::Append { previous, entries, commit, floor: group.floor })
    }

    pub fn abandon(&mut self, cx: &mut Context) {
        if let Some(mut backlog) = self.backlog.take() {
            backlog.clear(cx);
        }
    }
}

impl Backlog {
    fn extend(&mut self, cx: &mut Context, entries: Vec<Entry>, commit: Index) {
        let has_all = self.previous.index + self.entries.len() as u64 == self.last.index;
        self.last = entries.last().map_or(self.last, |entry| entry.stamp);
        self.commit = self.commit.max(commit);
        if has_all && cx.backlogs_mut().try_hold(weight(&entries)) {
            self.entries.extend(entries);
        }
    }

    fn clear(&mut self, cx: &mut Context) {
        cx.backlogs_mut().release(weight(&std::mem::take(self).entries));
    }
}

/// A new target's first entry or a change of owner waits for its own volume's writes, and for no other follower's.
fn hurry_if_urgent<'a>(
    cx: &mut Context,
    group: &Group,
    entries: impl IntoIterator<Item = &'a Entry>,
) {
    if !entries.into_iter().all(|entry| entry.record.is_io()) {
        cx.backlogs_mut().hurry(group.volume);
    }
}

fn weight<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> usize {
    entries.into_iter().map(|entry| entry.record.weight()).sum()
}

/// How many of these the store's log can take at once.
pub fn count_takeable<'a>(cx: &Context, entries: impl Iterator<Item = &'a Entry>) -> usize {
    let (mut writes, mut total) = (0, 0);
    let fits = |entry: &&Entry| {
        let Record::Write { blocks, .. } = entry.record else { return true };
        (writes, total) = (writes + 1, total + u64::from(blocks.count));
        if writes == 1 { cx.takes_appends() } else { cx.store.has_room_for(writes, total) }
    };
    entries.take_while(fits).count()
}

/// Drops the writes that a full disk or a learner has no room for, and all behind them. Returns whether it did.
/// The target hears of the disk by its heartbeats, or from the learner, and sends them again once it has room.
fn drop_if_full(
    cx: &Context,
    group: &mut Group,
    entries: &mut Vec<Entry>,
    (epoch, commit): (Epoch, Index),
) -> bool {
    let sent = entries.len();
    if !group.repaired {
        entries.truncate(Repair::check_room_to_build(cx, group, entries));
    }
    let space = cx.store.health(cx.now).space;
    let has_room = match space {
        Space::Ample | Space::Low => true,
        // Until the targets have heard, they also send what they could do without.
        Space::Scarce => cx.short_of_room_for() >= SILENCE,
        Space::Exhausted => false,
    };
    let (mut writes, mut total) = (0, 0);
    let is_refused = |entry: &Entry| {
        let Record::Write { is_edge, blocks, .. } = entry.record else { return false };
        (writes, total) = (writes + 1, total + u64::from(blocks.count));
        // A new target can't withdraw such a write, and serves nothing until it is committed.
        let is_inherited = entry.stamp.epoch < epoch && entry.stamp.index > commit;
        let may_overwrite = is_edge || space < Space::Exhausted;
        !((may_overwrite && cx.store.is_overwrite(group.volume, blocks))
            || (is_edge && cx.has_room_for_edges(writes))
            || (space == Space::Exhausted && is_inherited && may_inherit(cx, writes, total)))
    };
    if !has_room && let Some(at) = entries.iter().position(is_refused) {
        entries.truncate(at);
    }
    entries.len() < sent
}

/// The edges of trims may have had the last spare slab. So up to one longest write needs none, as
/// long as the store has what it keeps for its homes and its emergency checkpoints.
fn may_inherit(cx: &Context, writes: u64, blocks: u64) -> bool {
    cx.store.has_room_for(writes, blocks)
        || (blocks <= IO_BLOCKS_MAX && cx.store.has_room_for(0, 0))
}
