//! Filling a clone, or a reverted volume, from its origin.
//!
//! Such a volume begins with a gap of one version in each extent that the origin has data for. Each
//! of its replicas borrows those extents from any replica of the origin, and merges them as it
//! would a patch. Whatever has been written or trimmed since has a higher version, and so stays.
//! A snapshot never changes, so the lender need not be a target.
//!
//! ```text
//!  unfilled ──(in the background, or at once for a read)──▶ filled ──(all members are)──▶ `Filled`
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_proto::limits::{EXTENT_BLOCKS, REPLICAS};
use baton_proto::peer::{Content, Loan, Patch, PatchBlock, PeerMessage, Space, Want};
use baton_proto::{Extent, Origin, Position, ShardId, Time, VolumeId};

use super::Shard;
use super::peers::Touch;
use crate::store::{Store, StoreEvent, Ticket};

/// How many extents a shard borrows at once in the background.
const WIDTH: usize = 2;
const VOLUMES_PER_TURN: usize = 16;
/// How long a lender has, before the next is asked. A later answer is still taken.
const LOAN_TIME: Duration = Duration::from_secs(1);
/// The pause of a volume that no lender can help now, or that waits for its other replicas.
const REST: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Fills {
    /// The volumes that have an origin, by when each is next due.
    due: BTreeSet<(Time, VolumeId)>,
    due_at: BTreeMap<VolumeId, Time>,
    borrowing: BTreeMap<(VolumeId, Extent), Borrowing>,
    /// Those of them that no read has asked for.
    background: Vec<(VolumeId, Extent)>,
    /// Extents that have been merged keep their places until they are on the disk.
    flushing: VecDeque<Position>,
    /// What the store is gathering for other volumes' replicas.
    lending: BTreeMap<Ticket, (ShardId, Loan)>,
}

#[derive(Clone, Copy)]
struct Borrowing {
    asked: usize,
    step: Step,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Asking { lender: ShardId, until: Time },
    Merging(Ticket),
}

impl Fills {
    pub fn next_at(&self) -> Option<Time> {
        let due = self.due.first().map(|(at, _)| *at).filter(|_| self.has_room());
        self.borrowing.values().filter_map(Borrowing::deadline).chain(due).min()
    }

    /// The volume's replica is gone, and the store may never end what it had begun for it.
    pub fn forget(&mut self, volume: VolumeId) {
        self.unschedule(volume);
        self.borrowing.retain(|(borrower, _), _| *borrower != volume);
        self.background.retain(|(borrower, _)| *borrower != volume);
        self.lending.retain(|_, (_, loan)| loan.source != volume);
    }

    fn has_room(&self) -> bool {
        self.background.len() + self.flushing.len() < WIDTH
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
        self.fills.flushing.retain(|position| *position > flushed);
        let is_overdue = |it: &Borrowing| it.deadline().is_some_and(|at| at <= now);
        while let Some((&(volume, extent), it)) =
            self.fills.borrowing.iter().find(|(_, it)| is_overdue(it))
        {
            self.borrow(volume, extent, it.asked);
        }
        for _ in 0..VOLUMES_PER_TURN {
            match self.fills.due.first() {
                Some(&(at, volume)) if at <= now && self.fills.has_room() => {
                    self.fill_next(volume);
                }
                _ => break,
            }
        }
        while let Some((volume, extent)) = self.cx.unfilled.pop() {
            match extent {
                None => self.fills.schedule(volume, now),
                Some(extent) if self.fills.borrowing.contains_key(&(volume, extent)) => {}
                Some(extent) => self.borrow(volume, extent, 0),
            }
        }
    }

    /// Returns the event, unless it was for a loan.
    pub(super) fn take_loan_event(&mut self, event: StoreEvent) -> Option<StoreEvent> {
        match event {
            StoreEvent::Gathered { ticket, patch, .. }
                if self.fills.lending.contains_key(&ticket) =>
            {
                let (borrower, loan) = self.fills.lending.remove(&ticket)?;
                self.lend_gathered(borrower, loan, patch);
            }
            StoreEvent::Merged { ticket, .. } => {
                let mut all = self.fills.borrowing.iter();
                let found = all.find(|(_, it)| it.step == Step::Merging(ticket));
                let Some((&(volume, extent), _)) = found else { return Some(event) };
                self.end_borrowing(volume, extent);
            }
            event => return Some(event),
        }
        None
    }

    // The borrower.

    fn origin(&self, volume: VolumeId) -> Option<Origin> {
        let state = self.cx.store.state(volume).filter(|_| self.replicas.contains_key(&volume))?;
        state.snapshots.origin().cloned()
    }

    fn fill_next(&mut self, volume: VolumeId) {
        let Some(origin) = self.origin(volume) else { return self.fills.unschedule(volume) };
        self.fills.schedule(volume, self.cx.now + REST);
        match self.cx.store.next_unfilled(volume, 0) {
            Some(extent) if self.fills.borrowing.contains_key(&(volume, extent)) => {}
            Some(extent) if self.cx.health.space == Space::Ample => {
                self.fills.background.push((volume, extent));
                self.borrow(volume, extent, 0);
            }
            _ if self.cx.store.has_gaps(volume) => {}
            _ => self.with(volume, |replica, cx| replica.report_filled(cx, origin.version)),
        }
    }

    /// Asks the next lender that is in touch, after the first few.
    fn borrow(&mut self, volume: VolumeId, extent: Extent, asked: usize) {
        let origin = self.origin(volume).filter(|_| self.cx.store.is_unfilled(volume, extent));
        let Some(origin) = origin else { return self.end_borrowing(volume, extent) };
        let lenders = self.lenders(volume, &origin);
        lenders.iter().for_each(|lender| self.cx().need_peer(*lender));
        let is_in_touch = |it: ShardId| it == self.cx.id || self.cx.peers.touch(it) > Touch::Lost;
        let Some(at) = (asked..REPLICAS).find(|at| is_in_touch(lenders[*at])) else {
            return self.end_borrowing(volume, extent);
        };
        let step = Step::Asking { lender: lenders[at], until: self.cx.now + LOAN_TIME };
        self.fills.borrowing.insert((volume, extent), Borrowing { asked: at + 1, step });
        let Origin { source, snapshot, index, version } = origin;
        let source = source.map_or(volume, |(source, _)| source);
        let loan = Loan { borrower: volume, version, source, snapshot, index, extent };
        match lenders[at] {
            lender if lender == self.cx.id => self.lend(lender, loan),
            lender => self.cx().send_peer(lender, PeerMessage::Borrow(loan)),
        }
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

    pub(super) fn handle_lent(&mut self, from: ShardId, loan: Loan, blocks: Vec<Content>) {
        let Loan { borrower: volume, version, extent, .. } = loan;
        let borrowing = self.fills.borrowing.get(&(volume, extent)).copied();
        if self.origin(volume).is_none_or(|origin| origin.version != version)
            || !self.cx.store.is_unfilled(volume, extent)
            || borrowing.is_some_and(|it| it.deadline().is_none())
        {
            return;
        }
        if blocks.len() == EXTENT_BLOCKS as usize {
            let blocks = (0..=u8::MAX).zip(blocks);
            let blocks = blocks.map(|(block, content)| PatchBlock { block, version, content });
            let gaps = Vec::from_iter(Some(version..version + 1));
            let want = Want { extent, gaps, ..Want::default() };
            let patch =
                Patch { want, applied: version, blocks: blocks.collect(), ..Patch::default() };
            let ticket = self.cx().ticket();
            let step = Step::Merging(ticket);
            self.fills.borrowing.insert((volume, extent), Borrowing { asked: 0, step });
            self.cx.store.merge(ticket, volume, patch);
        } else if let Some(Borrowing { asked, step: Step::Asking { lender, .. } }) = borrowing
            && lender == from
        {
            self.borrow(volume, extent, asked);
        }
    }

    fn end_borrowing(&mut self, volume: VolumeId, extent: Extent) {
        self.fills.borrowing.remove(&(volume, extent));
        self.fills.background.retain(|it| *it != (volume, extent));
        if !self.replicas.contains_key(&volume) {
            return;
        }
        let is_filled = !self.cx.store.is_unfilled(volume, extent);
        if is_filled {
            self.cx.stats.filled_extents += 1;
            self.fills.flushing.push_back(self.cx.store.sync());
            self.fills.schedule(volume, self.cx.now);
        }
        self.with(volume, |replica, cx| replica.handle_borrowed(cx, extent, is_filled));
    }

    // The lender.

    pub(super) fn lend(&mut self, borrower: ShardId, loan: Loan) {
        let is_active = self.replicas.get(&loan.source).is_some_and(|replica| replica.is_active());
        match self.cx.store.state(loan.source).filter(|_| is_active) {
            Some(state) if state.snapshots.get_kept(loan.snapshot).is_some() => {
                let ticket = self.cx().ticket();
                self.fills.lending.insert(ticket, (borrower, loan));
                self.cx.store.gather_snapshot(ticket, loan.source, loan.snapshot, loan.extent);
            }
            // The pin has ended, or was lost in a salvage. The borrower's peers may have the blocks.
            Some(state) if state.applied.index >= loan.index => {
                self.answer_loan(borrower, loan, lost())
            }
            _ => self.answer_loan(borrower, loan, Vec::new()),
        }
    }

    /// A block is lent as damaged only once repair has found that no replica has it.
    fn lend_gathered(&mut self, borrower: ShardId, loan: Loan, patch: Patch) {
        let mut blocks = lost();
        patch.blocks.into_iter().for_each(|it| blocks[usize::from(it.block)] = it.content);
        let mut may_lend = !blocks.contains(&Content::Damaged);
        if !may_lend {
            self.with(loan.source, |replica, cx| {
                may_lend = !replica.mend(cx, loan.extent, loan.index)
            });
        }
        self.answer_loan(borrower, loan, if may_lend { blocks } else { Vec::new() });
    }

    fn answer_loan(&mut self, borrower: ShardId, loan: Loan, blocks: Vec<Content>) {
        if borrower == self.cx.id {
            self.handle_lent(borrower, loan, blocks);
        } else {
            self.cx().send_peer(borrower, PeerMessage::Lent { loan, blocks });
        }
    }
}

fn lost() -> Vec<Content> {
    vec![Content::Damaged; EXTENT_BLOCKS as usize]
}
