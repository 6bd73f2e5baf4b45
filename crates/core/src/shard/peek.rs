//! Answering a short read of an unfilled extent with no more than its own blocks from the origin.
//!
//! A loan is a whole extent, and all the clones of a snapshot borrow from the same three shards. If
//! each read waited for a loan, the guests of those clones could ask for far more than those can give.
//! So a short read peeks, and has its extent filled at once only while few others are. Nothing is
//! stored: the target reads as it would after the fill.

use std::collections::{BTreeMap, VecDeque};

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Loan, PeerMessage};
use baton_proto::{Blocks, Extent, Payload, ShardId, Time, VolumeId};

use super::Shard;
use super::fill::Tried;
use crate::store::prelude::*;
use crate::store::{Store, Ticket};
use crate::tuning::{FETCH_TIME, STUCK_AFTER};

/// A longer read wastes little by waiting for its extent.
const BLOCKS_MAX: u32 = EXTENT_BLOCKS as u32 / 2;
/// How many loans a shard awaits before its short reads stop asking for more.
const AWAITED_MAX: usize = 2;
/// The most blocks that a lender reads for peeks at once, so that a hung drive gathers no more.
const SHOWN_MAX: u32 = 16 * EXTENT_BLOCKS as u32;
const QUEUED_MAX: usize = 1024;

type Key = (VolumeId, u32, u32);

#[derive(Default)]
pub struct Peeks {
    asking: BTreeMap<Key, Asking>,
    /// Earliest first. Those that `asking` no longer has are passed over.
    deadlines: VecDeque<(Time, Key)>,
    /// What followers' targets have asked them for, each with when that read will have been given up.
    queued_fills: VecDeque<(VolumeId, Extent, Time)>,
    /// The lender's end.
    showing: BTreeMap<Ticket, (ShardId, Loan, Blocks)>,
    shown_blocks: u32,
}

#[derive(Clone, Copy)]
struct Asking {
    lender: ShardId,
    tried: Tried,
    until: Time,
}

impl Peeks {
    pub fn next_at(&self) -> Option<Time> {
        self.deadlines.front().map(|(at, _)| *at)
    }

    fn queue_fill(&mut self, now: Time, volume: VolumeId, extent: Extent) {
        let (until, has_room) = (now + STUCK_AFTER, self.queued_fills.len() < QUEUED_MAX);
        match self.queued_fills.iter_mut().find(|it| (it.0, it.1) == (volume, extent)) {
            Some(queued) => queued.2 = until,
            None => self.queued_fills.extend(has_room.then_some((volume, extent, until))),
        }
    }

    pub fn is_showing(&self, ticket: Ticket) -> bool {
        self.showing.contains_key(&ticket)
    }

    /// The volume's replica is gone, and the store may never end what it had begun for it.
    pub fn forget(&mut self, volume: VolumeId) {
        self.asking.retain(|(borrower, ..), _| *borrower != volume);
        self.showing.retain(|_, (_, loan, _)| loan.source != volume.volume());
        self.shown_blocks = self.showing.values().map(|(.., blocks)| blocks.count).sum();
    }
}

impl<S: Store + 'static> Shard<S> {
    pub(super) fn peek(&mut self) {
        while let Some(&(at, key @ (volume, first, count))) = self.peeks.deadlines.front() {
            let asking = self.peeks.asking.get(&key).copied().filter(|it| it.until == at);
            if asking.is_some() && at > self.cx.now {
                break;
            }
            self.peeks.deadlines.pop_front();
            if let Some(Asking { lender, tried, .. }) = asking {
                self.ask_to_peek(volume, Blocks { first, count }, tried.and(lender));
            }
        }
        while let Some((volume, blocks)) = self.cx.pop_wanted_peek() {
            let is_short = blocks.count <= BLOCKS_MAX;
            // A follower can give its target only what it has stored.
            let is_target = self.replicas.get(&volume).is_some_and(|it| it.is_target());
            if !is_target {
                self.peeks.queue_fill(self.cx.now, volume, blocks.extent());
                continue;
            }
            if !is_short || self.fills.awaited() < AWAITED_MAX {
                self.fill_now(volume, blocks.extent());
            }
            if is_short && !self.peeks.asking.contains_key(&key(volume, blocks)) {
                self.ask_to_peek(volume, blocks, Tried::default());
            }
        }
        while self.fills.awaited() < AWAITED_MAX
            && let Some((volume, extent, until)) = self.peeks.queued_fills.pop_front()
        {
            let is_here = self.replicas.contains_key(&volume);
            if self.cx.now < until && is_here && self.cx.store.is_unfilled(volume, extent) {
                self.fill_now(volume, extent);
            }
        }
    }

    /// If no lender is left, the read waits for a fill, which has the other members to turn to.
    fn ask_to_peek(&mut self, volume: VolumeId, blocks: Blocks, tried: Tried) {
        let (key, extent) = (key(volume, blocks), blocks.extent());
        let origin = self.origin(volume);
        let Some((lender, loan)) = origin.and_then(|it| self.next_loan(volume, extent, it, tried))
        else {
            self.peeks.asking.remove(&key);
            return self.cx().want_fill(volume, Some(extent));
        };
        let until = self.cx.now + FETCH_TIME / 4;
        self.peeks.asking.insert(key, Asking { lender, tried, until });
        self.peeks.deadlines.push_back((until, key));
        match lender == self.cx.id {
            true => self.handle_peek(lender, loan, blocks),
            false => self.cx().send_peer(lender, PeerMessage::Peek { loan, blocks }),
        }
    }

    pub(super) fn handle_peek(&mut self, borrower: ShardId, loan: Loan, blocks: Blocks) {
        let has_room = self.peeks.shown_blocks + BLOCKS_MAX <= SHOWN_MAX;
        let replica = || self.has_snapshot_of(loan).then_some((loan.source, Some(loan.snapshot)));
        let lender = self.lending_remnant(loan).or_else(replica);
        let Some((id, snapshot)) = lender.filter(|_| has_room && fits(loan, blocks)) else {
            return self.show(borrower, loan, blocks, None);
        };
        let ticket = self.cx().ticket();
        self.peeks.showing.insert(ticket, (borrower, loan, blocks));
        self.peeks.shown_blocks += blocks.count;
        match snapshot {
            Some(snapshot) => self.cx.store.read_snapshot(ticket, id, snapshot, blocks),
            None => self.cx.store.read(ticket, id, blocks),
        }
    }

    pub(super) fn handle_peek_read(&mut self, ticket: Ticket, data: Option<Payload>) {
        if let Some((borrower, loan, blocks)) = self.peeks.showing.remove(&ticket) {
            self.peeks.shown_blocks -= blocks.count;
            self.show(borrower, loan, blocks, data);
        }
    }

    fn show(&mut self, borrower: ShardId, loan: Loan, blocks: Blocks, data: Option<Payload>) {
        match borrower == self.cx.id {
            true => self.handle_shown(borrower, loan, blocks, data),
            false => self.cx().send_peer(borrower, PeerMessage::Shown { loan, blocks, data }),
        }
    }

    /// An answer that comes after its time is as good, or none might ever be in time.
    pub(super) fn handle_shown(
        &mut self,
        from: ShardId,
        loan: Loan,
        blocks: Blocks,
        data: Option<Payload>,
    ) {
        let (volume, key) = (loan.borrower, key(loan.borrower, blocks));
        let is_current = fits(loan, blocks)
            && self
                .origin(volume)
                .is_some_and(|it| super::fill::loan(volume, loan.extent, it) == loan);
        match data.filter(|it| is_current && it.blocks() == blocks.count as usize && it.is_intact())
        {
            Some(data) => {
                self.peeks.asking.remove(&key);
                self.with(volume, |replica, cx| replica.handle_peeked(cx, blocks, &data));
            }
            None => {
                if let Some(&Asking { lender, tried, .. }) = self.peeks.asking.get(&key)
                    && lender == from
                {
                    self.ask_to_peek(volume, blocks, tried.and(lender));
                }
            }
        }
    }
}

fn key(volume: VolumeId, Blocks { first, count }: Blocks) -> Key {
    (volume, first, count)
}

fn fits(loan: Loan, blocks: Blocks) -> bool {
    (1..=BLOCKS_MAX).contains(&blocks.count)
        && blocks.in_one_extent()
        && blocks.extent() == loan.extent
}
