//! The other end of a fill: lending a snapshot's extents to the volumes whose origin it is.
//!
//! A snapshot never changes, so any replica or remnant may lend it. A loan that no read waits for stands in the
//! queue of the path to its borrower, as a repair does, and so takes only what writes leave.

use std::collections::BTreeMap;

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, EXTENT_BYTES};
use baton_proto::peer::{Content, Loan, Patch, PeerMessage};
use baton_proto::{Extent, Index, ShardId, Snapshot, SnapshotId, Time, VolumeId};

use super::Shard;
use crate::flow::{Call, Class, Demand, FETCHES_PER_SHARD, Sender};
use crate::replication::Verdict;
use crate::store::prelude::*;
use crate::store::{DELETED_TOMBSTONE, Store, Ticket};
use crate::tuning::FETCH_TIME;

/// How many extents are kept in part.
const PARTIAL_MAX: usize = 16;

type SnapshotExtent = (VolumeId, SnapshotId, Index, Extent);

#[derive(Default)]
pub struct Loans {
    waiting: Vec<Waiting>,
    gathering: BTreeMap<Ticket, (ShardId, Loan)>,
    /// The good blocks of extents that could not be read in full, and when each was last tried.
    partial: BTreeMap<SnapshotExtent, (Vec<Content>, Time)>,
}

struct Waiting {
    borrower: ShardId,
    loan: Loan,
    /// After this, the borrower would have given up by the time that it had the blocks.
    expires_at: Time,
    sender: Sender,
}

impl Loans {
    pub fn is_gathering(&self, ticket: Ticket) -> bool {
        self.gathering.contains_key(&ticket)
    }

    /// The volume's replica is gone, and the store may never end what it had begun for it.
    pub fn forget(&mut self, volume: VolumeId) {
        self.gathering.retain(|_, (_, loan)| loan.source != volume);
        self.partial.retain(|(source, ..), _| *source != volume);
    }

    /// Adds the blocks that earlier tries have read. A drive that fails some reads at random may
    /// never give a whole extent at one go.
    pub fn assemble(&mut self, now: Time, loan: Loan, gathered: Patch) -> Vec<Content> {
        let mut blocks = lost();
        gathered.blocks.into_iter().for_each(|it| blocks[usize::from(it.block)] = it.content);
        let key = (loan.source, loan.snapshot, loan.index, loan.extent);
        complete(&mut blocks, self.partial.remove(&key).map(|it| it.0).unwrap_or_default());
        self.partial.retain(|_, (_, tried_at)| now - *tried_at < FETCH_TIME);
        let has_data = blocks.iter().any(|it| matches!(it, Content::Data(_)));
        if has_data && blocks.contains(&Content::Damaged) && self.partial.len() < PARTIAL_MAX {
            self.partial.insert(key, (blocks.clone(), now));
        }
        blocks
    }
}

/// Replaces the damaged blocks with those of an earlier try.
pub fn complete(blocks: &mut [Content], earlier: Vec<Content>) {
    for (block, earlier) in blocks.iter_mut().zip(earlier) {
        if *block == Content::Damaged {
            *block = earlier;
        }
    }
}

impl<S: Store + 'static> Shard<S> {
    pub(super) fn handle_borrow(&mut self, borrower: ShardId, loan: Loan, is_awaited: bool) {
        if borrower == self.cx.id {
            return self.lend(borrower, loan, None);
        }
        let now = self.cx.now;
        self.loans
            .waiting
            .retain(|it| now < it.expires_at && (it.borrower, it.loan) != (borrower, loan));
        let scheduler = self.cx.scheduler_mut();
        let mut sender = Sender::new(scheduler.path_to(borrower));
        if is_awaited || scheduler.ask(&mut sender, &demand(loan, now), true).is_some() {
            self.lend(borrower, loan, Some(sender));
        } else {
            let expires_at = now + FETCH_TIME / 2;
            self.loans.waiting.push(Waiting { borrower, loan, expires_at, sender });
        }
    }

    /// Returns whether it was a loan's turn.
    pub(super) fn take_loan_call(&mut self, call: Call) -> bool {
        let waiting = &mut self.loans.waiting;
        let Some(at) = waiting.iter_mut().position(|it| it.sender.begin_turn(call)) else {
            return false;
        };
        let Waiting { borrower, loan, expires_at, sender } = waiting.swap_remove(at);
        if self.cx.now < expires_at {
            self.lend(borrower, loan, Some(sender));
        }
        true
    }

    /// A block is lent as damaged only once repair has found that no replica can give it. Unless
    /// it is lost, the borrower asks again, and keeps its pin.
    pub(super) fn handle_loan_gathered(&mut self, ticket: Ticket, patch: Patch) {
        let Some((borrower, loan)) = self.loans.gathering.remove(&ticket) else { return };
        let has_unread = patch.has_unread;
        let blocks = self.loans.assemble(self.cx.now, loan, patch);
        if !blocks.contains(&Content::Damaged) {
            return self.answer_loan(borrower, loan, blocks, true);
        }
        let mut verdict = Verdict::Postponed;
        self.with(loan.source, |replica, cx| verdict = replica.mend(cx, loan.extent, loan.index));
        let blocks = if verdict.is_hopeless() { blocks } else { Vec::new() };
        let is_final = verdict == Verdict::Lost && !has_unread;
        self.answer_loan(borrower, loan, blocks, is_final);
    }

    pub(super) fn handle_repaid(&mut self, borrower: ShardId, loan: Loan) {
        let scheduler = self.cx.scheduler_mut();
        let path = scheduler.path_to(borrower);
        scheduler.handle_patched(path, loan.borrower, loan.extent);
    }

    /// A loan within the shard has no `sender`.
    fn lend(&mut self, borrower: ShardId, loan: Loan, sender: Option<Sender>) {
        if let Some(mut sender) = sender {
            let demand = demand(loan, self.cx.now);
            self.cx.scheduler_mut().note_sent(
                &mut sender,
                &demand,
                loan.extent.into(),
                demand.bytes,
            );
        }
        if let Some(remnant) = self.lending_remnant(loan) {
            return self.lend_from_remnant(remnant, borrower, loan);
        }
        let may_lend = self.replicas.get(&loan.source).is_some_and(|replica| replica.is_active())
            && self.loans.gathering.len() < FETCHES_PER_SHARD;
        match self.cx.store.state(loan.source).filter(|_| may_lend) {
            Some(_) if self.has_snapshot_of(loan) => {
                let ticket = self.cx().ticket();
                self.loans.gathering.insert(ticket, (borrower, loan));
                self.cx.store.gather_snapshot(
                    ticket,
                    loan.source,
                    Some(loan.snapshot),
                    loan.extent,
                );
            }
            // The pin has ended, or was lost with a disk that an operator trusted.
            // The borrower's peers may have the blocks, and so may a copy that will be frozen.
            // A revert that is over needs no such answer: its borrower will read that in its log.
            Some(state) if state.applied.index >= loan.index && loan.source != loan.borrower => {
                self.answer_loan(borrower, loan, lost(), false)
            }
            None if self.cx.store.tombstone(loan.source) >= DELETED_TOMBSTONE => {
                self.answer_loan(borrower, loan, lost(), true)
            }
            _ => self.answer_loan(borrower, loan, Vec::new(), false),
        }
    }

    /// A remnant comes first, unless it lacks something that a replica here could fetch.
    pub(super) fn lending_remnant(&self, loan: Loan) -> Option<(VolumeId, Option<SnapshotId>)> {
        let store = &self.cx.store;
        self.remnant_for(loan).filter(|&(slot, _)| {
            store.flaw(slot, loan.extent).is_none() || !self.has_snapshot_of(loan)
        })
    }

    pub(super) fn has_snapshot_of(&self, loan: Loan) -> bool {
        let is_same = |snapshot: &Snapshot| snapshot.index == loan.index;
        let state = self.cx.store.state(loan.source);
        self.replicas.get(&loan.source).is_some_and(|replica| replica.is_active())
            && state.and_then(|it| it.snapshots.get_kept(loan.snapshot)).is_some_and(is_same)
    }

    pub(super) fn answer_loan(
        &mut self,
        borrower: ShardId,
        loan: Loan,
        blocks: Vec<Content>,
        is_final: bool,
    ) {
        if borrower == self.cx.id {
            return self.handle_lent(borrower, loan, blocks, is_final);
        }
        let data = blocks.iter().filter(|block| matches!(block, Content::Data(_)));
        let (scheduler, bytes) = (self.cx.scheduler_mut(), data.count().max(1) * BLOCK_BYTES);
        let path = scheduler.path_to(borrower);
        scheduler.handle_gathered(path, loan.borrower, loan.extent, bytes);
        self.cx().send_peer(borrower, PeerMessage::Lent { loan, blocks, is_final });
    }
}

/// Until it has been read, a loan counts as a whole extent.
fn demand(loan: Loan, now: Time) -> Demand {
    Demand {
        volume: loan.borrower,
        class: Class::Repair,
        bytes: EXTENT_BYTES,
        backlogged_since: now,
    }
}

fn lost() -> Vec<Content> {
    vec![Content::Damaged; EXTENT_BLOCKS as usize]
}
