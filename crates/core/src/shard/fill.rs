//! Which unfilled extent of a clone, or of a reverted volume, is fetched next.
//!
//! Such a volume begins with a gap of one version in each extent that its origin has data for. Each
//! of its replicas fetches those extents for itself. What one clone fetches of a base that it shares,
//! the shard's other clones of that base have too. A clone reads what it finds there before it lets go
//! of its origin, since that may have rotted.
//!
//! ```text
//!  unfilled ──(in the background, or at once for a read)──▶ filled ──(all members are)──▶ `Filled`
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_proto::limits::HICCUP;
use baton_proto::{Extent, Position, Time, VolumeId};

use super::Shard;
use crate::blocks::Fetched;
use crate::need::{Cause, Need};
use crate::replication::Replica;
use crate::store::Store;
use crate::store::prelude::*;
use crate::tuning::{REPLICAS_PER_TURN, STUCK_AFTER};

/// How many extents a shard fills at once in the background, and how many more for reads that can do
/// without. All the clones of an image fill from the same three shards, whose guests could otherwise
/// ask for far more than those can give.
const WIDTH: usize = 2;
const QUEUED_MAX: usize = 1024;
/// How many extents that lack room a revert looks past at a time.
const PASSED_MAX: usize = 1024;

#[derive(Default)]
pub struct Fills {
    /// The volumes that have an origin, by when each is next due.
    due: BTreeSet<(Time, VolumeId)>,
    due_at: BTreeMap<VolumeId, Time>,
    /// Where each that has stalled goes on from, so that an extent that can't be had holds up no other.
    next: BTreeMap<VolumeId, Extent>,
    background: BTreeSet<(VolumeId, Extent)>,
    awaited: BTreeSet<(VolumeId, Extent)>,
    /// An extent that has been filled gives up its place once it is on the disk.
    flushing: VecDeque<Position>,
    /// What followers' targets have asked them for, each with when that read will have been given up.
    queued: VecDeque<(VolumeId, Extent, Time)>,
}

impl Fills {
    pub fn awaits_store(&self) -> bool {
        !self.flushing.is_empty()
    }

    pub fn next_at(&self) -> Option<Time> {
        self.due.first().map(|(at, _)| *at).filter(|_| self.has_room())
    }

    pub fn schedule(&mut self, volume: VolumeId, at: Time) {
        self.unschedule(volume);
        self.due_at.insert(volume, at);
        self.due.insert((at, volume));
    }

    /// A follower can give its target only what it has stored.
    pub fn queue(&mut self, now: Time, volume: VolumeId, extent: Extent) {
        let (until, has_room) = (now + STUCK_AFTER, self.queued.len() < QUEUED_MAX);
        match self.queued.iter_mut().find(|it| (it.0, it.1) == (volume, extent)) {
            Some(queued) => queued.2 = until,
            None => self.queued.extend(has_room.then_some((volume, extent, until))),
        }
    }

    pub fn note_begun(&mut self, volume: VolumeId, extent: Extent, cause: Cause) {
        let key = (volume, extent);
        match cause {
            Cause::Fill => _ = self.background.insert(key),
            Cause::Read => _ = (self.background.remove(&key), self.awaited.insert(key)),
            Cause::Repair | Cause::OlderSnapshot => {}
        }
    }

    pub fn may_await_more(&self) -> bool {
        self.awaited.len() < WIDTH
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.unschedule(volume);
        self.next.remove(&volume);
        self.background.retain(|it| it.0 != volume);
        self.awaited.retain(|it| it.0 != volume);
        self.queued.retain(|it| it.0 != volume);
    }

    fn has_begun(&self, key: (VolumeId, Extent)) -> bool {
        self.background.contains(&key) || self.awaited.contains(&key)
    }

    fn has_room(&self) -> bool {
        self.background.len() + self.flushing.len() < WIDTH
    }

    fn unschedule(&mut self, volume: VolumeId) {
        if let Some(at) = self.due_at.remove(&volume) {
            self.due.remove(&(at, volume));
        }
    }
}

impl<S: Store + 'static> Shard<S> {
    pub(super) fn fill(&mut self) {
        let (now, flushed) = (self.cx.now, self.cx.store.flushed());
        while self.fills.flushing.pop_front_if(|at| *at <= flushed).is_some() {}
        for _ in 0..REPLICAS_PER_TURN {
            match self.fills.due.first() {
                Some(&(at, volume)) if at <= now && self.fills.has_room() => self.fill_next(volume),
                _ => break,
            }
        }
        while self.fills.may_await_more()
            && let Some((volume, extent, until)) = self.fills.queued.pop_front()
        {
            if now < until && self.cx.store.is_unfilled(volume, extent) {
                self.start_fetch(volume, Need::Extent(extent, Cause::Read));
            }
        }
    }

    pub(super) fn end_fill(&mut self, volume: VolumeId, fetched: Fetched) {
        let (fills, key @ (_, extent)) = (&mut self.fills, (volume, fetched.extent));
        let (was_background, _) = (fills.background.remove(&key), fills.awaited.remove(&key));
        let is_stalled =
            || self.replicas.get(&volume).is_some_and(|it| it.is_fill_stalled(&self.cx));
        if self.cx.store.is_unfilled(volume, extent) {
            if was_background && (is_stalled() || fills.next.contains_key(&volume)) {
                fills.next.insert(volume, extent + 1);
            }
        } else if fetched.has_filled || fetched.origin.is_some() {
            fills.schedule(volume, self.cx.now);
            fills.flushing.extend(fetched.has_filled.then(|| self.cx.store.sync()));
        }
    }

    fn fill_next(&mut self, volume: VolumeId) {
        let origin = self.cx.store.state(volume).and_then(|state| state.snapshots.origin());
        let Some((version, is_revert)) = origin.map(|it| (it.version, it.source.is_none())) else {
            self.fills.next.remove(&volume);
            self.with(volume, Replica::review_copy);
            return self.fills.unschedule(volume);
        };
        self.fills.schedule(volume, self.cx.now + HICCUP);
        let is_base_checked = self.cx.store.check_base(volume);
        let store = &self.cx.store;
        let from = self.fills.next.get(&volume).copied().unwrap_or(0);
        let base_of = |volume| Some(store.state(volume)?.base()?.id);
        let siblings = self.fills.background.iter().chain(&self.fills.awaited).filter(|it| {
            it.0 != volume && base_of(volume).is_some_and(|base| base_of(it.0) == Some(base))
        });
        let taken = Vec::from_iter(siblings.map(|(_, extent)| *extent));
        let next = |from| store.next_unfilled(volume, from);
        let free =
            std::iter::successors(next(from), |it| next(it + 1)).find(|it| !taken.contains(it));
        // A sibling may be cut off from its origin, so no clone leaves its last extents to one.
        match free.or_else(|| next(0)) {
            Some(extent) if self.fills.has_begun((volume, extent)) => {}
            Some(extent) if store.has_room_to_fetch(volume, extent) => {
                self.start_fetch(volume, Need::Extent(extent, Cause::Fill))
            }
            Some(extent) if is_revert => self.revert_beyond(volume, extent),
            Some(_) => self.with(volume, |replica, cx| replica.lack_room_to_fill(cx)),
            None if self.fetcher.is_done_with_origin(store, volume) => {
                self.with(volume, Replica::review_copy);
                if is_base_checked {
                    self.with(volume, |replica, cx| replica.report_filled(cx, version))
                }
            }
            None => {}
        }
    }

    /// Looks past an extent that lacks room, since a revert's later ones may need none, or free some.
    fn revert_beyond(&mut self, volume: VolumeId, lacks_room: Extent) {
        let store = &self.cx.store;
        let after = |extent: &Extent| store.next_unfilled(volume, extent + 1);
        let mut later = std::iter::successors(after(&lacks_room), after);
        match later.by_ref().take(PASSED_MAX).find(|it| store.has_room_to_fetch(volume, *it)) {
            Some(extent) => {
                self.fills.next.insert(volume, extent);
                self.fills.schedule(volume, self.cx.now);
            }
            None => {
                self.fills.next.insert(volume, later.next().unwrap_or(0));
                self.with(volume, |replica, cx| replica.lack_room_to_fill(cx));
            }
        }
    }
}
