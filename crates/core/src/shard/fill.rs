//! Filling a clone, or a reverted volume, from its origin.
//!
//! Such a volume begins with a gap of one version in each extent that the origin has data for. Each
//! of its replicas borrows those extents from any replica of the origin, and merges them as it
//! would a patch. Whatever has been written or trimmed since has a higher version, and so stays.
//!
//! Until the origin is let go it is also repair's last source, and the other members stand in for an
//! origin that lends nothing. A node without room borrows only what is read, and keeps that in memory.
//!
//! ```text
//!  unfilled ──(in the background, or at once for a read)──▶ filled ──(all members are)──▶ `Filled`
//! ```

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::limits::HICCUP;
use baton_proto::limits::{EXTENT_BLOCKS, REPLICAS};
use baton_proto::peer::{Content, Loan, PeerMessage, Space};
use baton_proto::{Extent, Index, Origin, Position, ShardId, Time, VolumeId};

use super::Shard;
use crate::peers::Touch;
use crate::replication::Verdict;
use crate::store::prelude::*;
use crate::store::{Store, Ticket};
use crate::tuning::{FETCH_TIME, REPLICAS_PER_TURN};

/// How many extents a shard borrows at once in the background. Their lenders set the pace.
const WIDTH: usize = 2;

#[derive(Default)]
pub struct Fills {
    /// The volumes that have an origin, by when each is next due.
    due: BTreeSet<(Time, VolumeId)>,
    due_at: BTreeMap<VolumeId, Time>,
    /// Where each that has stalled goes on from, so that an extent that can't be had holds up no other.
    next: BTreeMap<VolumeId, Extent>,
    borrowing: BTreeMap<(VolumeId, Extent), Borrowing>,
    /// The lenders that have given up some block, in a borrowing that is under way for that version.
    given_up: BTreeMap<(VolumeId, Extent), (Index, Tried)>,
    /// Loans that have been merged. Each is repaid, and gives up its place, once it is on the disk.
    flushing: Vec<(Position, ShardId, Loan)>,
}

#[derive(Clone, Copy)]
struct Borrowing {
    /// A read waits for it.
    is_awaited: bool,
    step: Step,
}

#[derive(Clone, Copy)]
enum Step {
    Asking {
        lender: ShardId,
        /// Those that were asked before it.
        tried: Tried,
        until: Time,
    },
    Merging {
        lender: ShardId,
        loan: Loan,
        ticket: Ticket,
        is_final: bool,
        has_damage: bool,
    },
}

#[derive(Clone, Copy, Default)]
pub struct Tried([Option<ShardId>; REPLICAS]);

impl Tried {
    pub fn and(mut self, lender: ShardId) -> Self {
        self.0.rotate_right(1);
        self.0[0] = Some(lender);
        self
    }
}

impl Fills {
    pub fn next_at(&self) -> Option<Time> {
        let due = self.due.first().map(|(at, _)| *at).filter(|_| self.has_room());
        self.borrowing.values().filter_map(Borrowing::deadline).chain(due).min()
    }

    /// The volume's replica is gone, and the store may never end what it had begun for it.
    pub fn forget(&mut self, volume: VolumeId) {
        self.unschedule(volume);
        self.next.remove(&volume);
        self.borrowing.retain(|(borrower, _), _| *borrower != volume);
        self.given_up.retain(|(borrower, _), _| *borrower != volume);
    }

    pub fn is_merging(&self, ticket: Ticket) -> bool {
        self.merging(ticket).is_some()
    }

    fn merging(&self, wanted: Ticket) -> Option<(ShardId, Loan, bool, bool)> {
        self.borrowing.values().find_map(|it| match it.step {
            Step::Merging { lender, loan, ticket, is_final, has_damage } if ticket == wanted => {
                Some((lender, loan, is_final, has_damage))
            }
            _ => None,
        })
    }

    /// How many extents are being borrowed because something waits for them.
    pub fn awaited(&self) -> usize {
        self.borrowing.values().filter(|it| it.is_awaited).count()
    }

    fn has_room(&self) -> bool {
        self.borrowing.values().filter(|it| !it.is_awaited).count() + self.flushing.len() < WIDTH
    }

    fn schedule(&mut self, volume: VolumeId, at: Time) {
        self.unschedule(volume);
        self.due_at.insert(volume, at);
        self.due.insert((at, volume));
    }

    fn unschedule(&mut self, volume: VolumeId) {
        if let Some(at) = self.due_at.remove(&volume) {
            self.due.remove(&(at, volume));
        }
    }
}

impl Borrowing {
    fn deadline(&self) -> Option<Time> {
        if let Step::Asking { until, .. } = self.step { Some(until) } else { None }
    }
}

impl<S: Store + 'static> Shard<S> {
    pub(super) fn fill(&mut self) {
        let (now, flushed) = (self.cx.now, self.cx.store.flushed());
        while let Some(at) = self.fills.flushing.iter().position(|it| it.0 <= flushed) {
            let (_, lender, loan) = self.fills.flushing.swap_remove(at);
            self.repay(lender, loan);
        }
        let is_overdue = |it: &Borrowing| it.deadline().is_some_and(|at| at <= now);
        while let Some((
            &(volume, extent),
            &Borrowing { is_awaited, step: Step::Asking { lender, tried, .. } },
        )) = self.fills.borrowing.iter().find(|(_, it)| is_overdue(it))
        {
            self.borrow(volume, extent, tried.and(lender), is_awaited);
        }
        for _ in 0..REPLICAS_PER_TURN {
            match self.fills.due.first() {
                Some(&(at, volume)) if at <= now && self.fills.has_room() => self.fill_next(volume),
                _ => break,
            }
        }
        self.peek();
        while let Some((volume, extent)) = self.cx.pop_wanted_fill() {
            match extent {
                None => self.fills.schedule(volume, now),
                Some(extent) => self.fill_now(volume, extent),
            }
        }
    }

    pub(super) fn handle_lent(
        &mut self,
        lender: ShardId,
        loan: Loan,
        blocks: Vec<Content>,
        is_final: bool,
    ) {
        if loan.borrower.is_remnant() {
            return self.handle_lent_to_remnant(lender, loan, blocks, is_final);
        }
        let Loan { borrower: volume, version, extent, .. } = loan;
        let borrowing = self.fills.borrowing.get(&(volume, extent)).copied();
        let is_awaited = borrowing.is_some_and(|it| it.is_awaited);
        // An answer that comes after its time is as good, or none might ever be in time.
        let is_usable = self.origin(volume).is_some_and(|origin| origin.version == version)
            && borrowing.is_none_or(|it| it.deadline().is_some())
            && blocks.len() == EXTENT_BLOCKS as usize;
        // Repair must see a block's damage before a read can be refused, so that takes the last room.
        let has_damage = blocks.contains(&Content::Damaged);
        let is_wanted = is_usable
            // What the origin may yet give is left unfilled, unless it comes with blocks that a
            // write-off would lose, or a read waits.
            && (is_final || is_awaited || blocks.iter().any(|it| *it != Content::Damaged))
            && self.may_fill(volume, extent, version, is_awaited && has_damage);
        if !is_wanted {
            self.repay(lender, loan);
            if is_usable && is_awaited && self.lacks_room_for(volume, extent, version) {
                self.cx.store.keep_for_reads(volume, extent, blocks);
                let verdict = if has_damage { Verdict::Away } else { Verdict::Postponed };
                return self.end_borrowing(volume, extent, verdict, is_awaited);
            }
            if let Some(Borrowing { is_awaited, step: Step::Asking { lender: asked, tried, .. } }) =
                borrowing
                && asked == lender
            {
                self.borrow(volume, extent, tried.and(lender), is_awaited);
            }
            return;
        }
        let ticket = self.cx().ticket();
        let step = Step::Merging { lender, loan, ticket, is_final, has_damage };
        self.fills.borrowing.insert((volume, extent), Borrowing { is_awaited, step });
        self.cx.store.fill(ticket, volume, extent, blocks);
    }

    pub(super) fn handle_loan_merged(&mut self, ticket: Ticket) {
        if let Some((lender, loan, is_final, has_damage)) = self.fills.merging(ticket) {
            self.cx.stats.filled_extents += 1;
            self.fills.flushing.push((self.cx.store.sync(), lender, loan));
            let (Loan { borrower: volume, extent, .. }, store) = (loan, &self.cx.store);
            // A disk that is full or failing may have taken nothing.
            let is_taken = !store.is_unfilled(volume, extent)
                && store.health(self.cx.now).space != Space::Exhausted;
            let verdict = match is_taken {
                false => Verdict::Away,
                true if is_final && !store.has_unread(volume, extent) => Verdict::Lost,
                true => Verdict::Unreadable,
            };
            let is_awaited = self.fills.borrowing[&(volume, extent)].is_awaited;
            let source = self.origin(volume).and_then(|origin| origin.source);
            if has_damage && source.is_some_and(|(_, placement)| placement.remnant().is_some()) {
                self.with(volume, |replica, cx| replica.note_torn(cx, extent));
            }
            if verdict == Verdict::Lost
                && has_damage
                && let Some(tried) = self.note_given_up(lender, loan)
            {
                return self.borrow(volume, extent, tried, is_awaited);
            }
            self.end_borrowing(volume, extent, verdict, is_awaited);
        }
    }

    /// A lender that never had a block can't know that another's copy may yet read right, so each must
    /// give it up. Returns those that have, if others are still to be asked.
    fn note_given_up(&mut self, lender: ShardId, loan: Loan) -> Option<Tried> {
        let Loan { borrower: volume, version, extent, .. } = loan;
        let origin = self.origin(volume).filter(|it| {
            it.version == version && self.cx.store.may_lack_origin(volume, extent, version)
        })?;
        let earlier = self.fills.given_up.get(&(volume, extent)).filter(|it| it.0 == version);
        let mut tried = earlier.map(|it| it.1).unwrap_or_default();
        if !tried.0.contains(&Some(lender)) {
            tried = tried.and(lender);
        }
        self.fills.given_up.insert((volume, extent), (version, tried));
        let lenders = self.lenders(volume, &origin);
        lenders.iter().any(|it| !tried.0.contains(&Some(*it))).then_some(tried)
    }

    pub(super) fn origin(&self, volume: VolumeId) -> Option<Origin> {
        let state = self.cx.store.state(volume).filter(|_| self.replicas.contains_key(&volume))?;
        state.snapshots.origin().cloned()
    }

    /// If so, the extent is still borrowed for a read, but is not stored.
    fn lacks_room_for(&self, volume: VolumeId, extent: Extent, version: Index) -> bool {
        let store = &self.cx.store;
        store.may_lack_origin(volume, extent, version) && !store.has_room_to_fetch(volume, extent)
    }

    /// A revert must know what has changed before it, so repair goes first unless that is hopeless.
    fn may_fill(
        &mut self,
        volume: VolumeId,
        extent: Extent,
        version: Index,
        takes_last_room: bool,
    ) -> bool {
        let store = &self.cx.store;
        let has_room = match takes_last_room {
            true => store.health(self.cx.now).space < Space::Exhausted,
            false => store.has_room_to_fetch(volume, extent),
        };
        if !store.may_lack_origin(volume, extent, version) || !has_room {
            return false;
        }
        let flaw = store.flaw(volume, extent);
        let mut must_wait =
            flaw.is_some_and(|flaw| flaw.gaps.iter().any(|gap| gap.start < version));
        if must_wait {
            self.with(volume, |replica, cx| {
                must_wait = !replica.mend(cx, extent, version).is_hopeless()
            });
        }
        !must_wait
    }

    fn fill_next(&mut self, volume: VolumeId) {
        let Some(origin) = self.origin(volume) else {
            self.fills.next.remove(&volume);
            return self.fills.unschedule(volume);
        };
        self.fills.schedule(volume, self.cx.now + HICCUP);
        let (store, from) = (&self.cx.store, self.fills.next.get(&volume).copied().unwrap_or(0));
        match store.next_unfilled(volume, from).or_else(|| store.next_unfilled(volume, 0)) {
            Some(extent) if self.fills.borrowing.contains_key(&(volume, extent)) => {}
            Some(extent) if store.has_room_to_fetch(volume, extent) => {
                self.borrow(volume, extent, Tried::default(), false)
            }
            Some(_) => self.with(volume, |replica, cx| replica.lack_room_to_fill(cx)),
            None => self.with(volume, |replica, cx| replica.report_filled(cx, origin.version)),
        }
    }

    /// The background may have asked for the extent already, and be waiting in a queue.
    pub(super) fn fill_now(&mut self, volume: VolumeId, extent: Extent) {
        match self.fills.borrowing.get(&(volume, extent)) {
            None | Some(Borrowing { is_awaited: false, step: Step::Asking { .. } }) => {
                self.borrow(volume, extent, Tried::default(), true);
            }
            Some(_) => {}
        }
    }

    fn borrow(&mut self, volume: VolumeId, extent: Extent, tried: Tried, is_awaited: bool) {
        let origin = self.origin(volume).filter(|it| {
            self.may_fill(volume, extent, it.version, false)
                || (is_awaited && self.lacks_room_for(volume, extent, it.version))
        });
        let Some(origin) = origin else {
            return self.end_borrowing(volume, extent, Verdict::Away, is_awaited);
        };
        let Some((lender, loan)) = self.next_loan(volume, extent, origin, tried) else {
            return self.end_borrowing(volume, extent, Verdict::Away, is_awaited);
        };
        let until = self.cx.now + if is_awaited { FETCH_TIME / 4 } else { FETCH_TIME };
        let step = Step::Asking { lender, tried, until };
        self.fills.borrowing.insert((volume, extent), Borrowing { is_awaited, step });
        match lender == self.cx.id {
            true => self.handle_borrow(lender, loan, is_awaited),
            false => self.cx().send_peer(lender, PeerMessage::Borrow { loan, is_awaited }),
        }
    }

    /// The next lender that is in touch, and what to ask of it. One that is slow comes last.
    pub(super) fn next_loan(
        &mut self,
        volume: VolumeId,
        extent: Extent,
        origin: Origin,
        tried: Tried,
    ) -> Option<(ShardId, Loan)> {
        let lenders = self.lenders(volume, &origin);
        lenders.iter().for_each(|lender| self.cx().need_peer(*lender));
        let is_in_touch = |it: ShardId| it == self.cx.id || self.cx.peers.touch(it) > Touch::Lost;
        let is_slow = |it: &ShardId| match self.cx.peers.get(*it) {
            Some(peer) if *it != self.cx.id => peer.verdict().is_slow() || peer.latency() >= HICCUP,
            _ => self.cx.verdict().is_slow(),
        };
        let left =
            lenders.into_iter().filter(|it| is_in_touch(*it) && !tried.0.contains(&Some(*it)));
        Some((left.min_by_key(is_slow)?, loan(volume, extent, origin)))
    }

    /// This shard first, if it is one. Otherwise each borrower begins with a different lender.
    fn lenders(&self, volume: VolumeId, origin: &Origin) -> [ShardId; REPLICAS] {
        let own = &self.cx.store.state(volume).expect("it has an origin").placement;
        let mut shards = origin.source.as_ref().map_or(own, |(_, placement)| placement).shards;
        let spread = (volume.0 + self.cx.store.vote(volume).me.0) as usize % REPLICAS;
        let first = shards.iter().position(|shard| *shard == self.cx.id).unwrap_or(spread);
        shards.rotate_left(first);
        shards
    }

    pub(super) fn repay(&mut self, lender: ShardId, loan: Loan) {
        if lender != self.cx.id {
            self.cx().send_peer(lender, PeerMessage::Repaid(loan));
        }
    }

    /// `verdict` is on whatever the extent still lacks.
    fn end_borrowing(
        &mut self,
        volume: VolumeId,
        extent: Extent,
        verdict: Verdict,
        is_awaited: bool,
    ) {
        self.fills.borrowing.remove(&(volume, extent));
        // One lender's word is enough to refuse a read, though not to end the fill.
        let verdict = match self.fills.given_up.remove(&(volume, extent)) {
            Some(_) if verdict == Verdict::Away => Verdict::Unreadable,
            _ => verdict,
        };
        let Some(replica) = self.replicas.get(&volume) else { return };
        let is_stalled = replica.is_fill_stalled(&self.cx);
        if !self.cx.store.is_unfilled(volume, extent) {
            self.fills.schedule(volume, self.cx.now);
        } else if !is_awaited && (is_stalled || self.fills.next.contains_key(&volume)) {
            self.fills.next.insert(volume, extent + 1);
        }
        self.with(volume, |replica, cx| replica.handle_borrowed(cx, extent, verdict, is_awaited));
    }
}

pub fn loan(borrower: VolumeId, extent: Extent, origin: Origin) -> Loan {
    let Origin { source, snapshot, index, version } = origin;
    let source = source.map_or(borrower, |(source, _)| source);
    Loan { borrower, version, source, snapshot, index, extent }
}
