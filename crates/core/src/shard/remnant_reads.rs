//! Reading a remnant, for a clone that fills from it or for a host that exports it.
//!
//! A remnant never changes, so its shard answers alone, with no epoch to confirm. A remnant of a clone or
//! of a reverted volume may have unfilled extents. It borrows those from its origin for each read, and
//! stores nothing, so it needs no room. What it lacks besides is lost: no repair will come.

use std::collections::BTreeMap;

use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Loan, Patch, PeerMessage};
use baton_proto::{Access, Answer, Blocks, Epoch, Extent, Grant, Op, Origin, Payload, Reader};
use baton_proto::{Party, Refusal, Reply, Request, ShardId, SnapshotId, State, Time, VolumeId};

use super::Shard;
use super::lend::complete;
use crate::context::Caller;
use crate::peers::Touch;
use crate::replication::check;
use crate::store::prelude::*;
use crate::store::{Flawed, Store, Ticket};
use crate::tuning::{AWAY_FOR_GOOD, FETCH_TIME};

/// How many reads may be under way, each of up to an extent. Whoever is turned away asks again.
const READS_MAX: usize = 32;

#[derive(Default)]
pub struct RemnantReads {
    borrowing: BTreeMap<(VolumeId, Extent), Borrowing>,
    reading: BTreeMap<Ticket, (Read, Supply)>,
    /// Since when each remnant's origin has lent nothing that was asked of it.
    silent_since: BTreeMap<VolumeId, Time>,
}

#[derive(Clone, Copy)]
struct Read {
    slot: VolumeId,
    /// `None` for the remnant's head.
    snapshot: Option<SnapshotId>,
    asker: Asker,
}

#[derive(Clone, Copy)]
enum Asker {
    Clone(ShardId, Loan),
    Host(Caller, Blocks),
}

/// How far the origin has done its part for a read.
#[derive(Clone, Copy, PartialEq)]
enum Supply {
    /// It has given all that it ever will, or was not needed.
    Final,
    /// It may give more some day, but that is no longer worth a wait.
    Partial,
    Away,
}

struct Borrowing {
    loan: Loan,
    reads: Vec<Read>,
    /// The last of these is being asked.
    lenders: Vec<ShardId>,
    until: Time,
    /// The best of what has been lent so far.
    blocks: Vec<Content>,
    is_final: bool,
}

impl RemnantReads {
    pub fn next_at(&self) -> Option<Time> {
        self.borrowing.values().map(|it| it.until).min()
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.reading.contains_key(&ticket)
    }

    /// The remnant is gone, and the store may never end what it had begun for it.
    pub fn forget(&mut self, slot: VolumeId) {
        self.borrowing.retain(|(its, _), _| *its != slot);
        self.reading.retain(|_, (read, _)| read.slot != slot);
        self.silent_since.remove(&slot);
    }

    fn all(&self) -> impl Iterator<Item = &Read> {
        let waiting = self.borrowing.values().flat_map(|it| &it.reads);
        waiting.chain(self.reading.values().map(|(read, _)| read))
    }

    fn holds(&self, caller: Caller) -> bool {
        self.all().any(|read| {
            matches!(read.asker, Asker::Host(it, _) if (it.party, it.tag) == (caller.party, caller.tag))
        })
    }
}

impl Read {
    fn extent(&self) -> Extent {
        match self.asker {
            Asker::Clone(_, loan) => loan.extent,
            Asker::Host(_, blocks) => blocks.extent(),
        }
    }
}

impl<S: Store + 'static> Shard<S> {
    /// A remnant here that has what the loan names, and which of its snapshots that is.
    ///
    /// A remnant's last entries may never have been committed, and may have taken the snapshot with
    /// other contents. A label or the borrower's pin shows that they did not.
    pub(super) fn remnant_for(&self, loan: Loan) -> Option<(VolumeId, Option<SnapshotId>)> {
        let store = &self.cx.store;
        self.remnants.of(loan.source.volume()).find_map(|slot| {
            let state = store.state(slot)?;
            let snapshot = state.view_of_remnant(store.vote(slot).me, loan.snapshot)?.snapshot();
            let its_pin = (loan.snapshot, Reader::Clone(loan.borrower.volume()));
            let is_meant = match loan.source.is_remnant() {
                true => loan.source == slot,
                false => {
                    snapshot.is_none()
                        || state.labels.snapshot(loan.snapshot).is_some()
                        || state
                            .snapshots
                            .pins()
                            .iter()
                            .any(|it| (it.snapshot, it.reader) == its_pin)
                }
            };
            let index = snapshot.map_or(state.applied.index, |it| it.index);
            (is_meant && index == loan.index).then_some((slot, snapshot.map(|it| it.id)))
        })
    }

    pub(super) fn lend_from_remnant(
        &mut self,
        (slot, snapshot): (VolumeId, Option<SnapshotId>),
        borrower: ShardId,
        loan: Loan,
    ) {
        self.begin_remnant_read(Read { slot, snapshot, asker: Asker::Clone(borrower, loan) });
    }

    /// A host that searches for its remnant may ask any shard, and others may have one of that id. So this
    /// shard answers only for a pin that it has, or has had.
    pub(super) fn is_for_remnant(&self, caller: Caller, request: &Request) -> bool {
        let state = self.cx.store.state(request.volume).filter(|_| request.volume.is_remnant());
        state.is_some_and(|State { snapshots, .. }| match request.op {
            Op::Read { grant, .. } | Op::Allocation { grant, .. } | Op::Changes { grant, .. } => {
                snapshots.pin_of(grant).is_some() || snapshots.has_ended(grant.generation)
            }
            _ => snapshots.hosts().any(|host| caller.party == Party::Host(host)),
        })
    }

    /// A host that has a pin may read. Nothing else is ever served.
    pub(super) fn handle_remnant_request(&mut self, caller: Caller, slot: VolumeId, op: &Op) {
        let store = &self.cx.store;
        let answer = check(caller.party, op).and_then(|()| match *op {
            Op::Read { grant, blocks } => self.view(slot, grant, blocks).map(|_| None),
            Op::Allocation { grant, blocks } => {
                Ok(Some(Answer::Allocated(match self.view(slot, grant, blocks)?.snapshot() {
                    Some(snapshot) => store.allocated_in(slot, snapshot, blocks),
                    None => store.allocated(slot, blocks),
                })))
            }
            Op::Changes { grant, blocks } => {
                self.view(slot, grant, blocks).map(|_| Some(Answer::Allocated(vec![blocks])))
            }
            Op::Inquire if self.remnant_reads.holds(caller) => Ok(None),
            Op::Locate | Op::Inquire => Ok(Some(self.ask_again())),
            _ => Err(Refusal::Denied),
        });
        if let Some(answer) = answer.unwrap_or_else(|refusal| Some(Answer::Refused(refusal))) {
            self.answer_for_remnant(caller, slot, answer);
        } else if let Op::Read { grant, blocks } = *op
            && let Ok(view) = self.view(slot, grant, blocks)
        {
            let snapshot = view.snapshot().map(|it| it.id);
            self.begin_remnant_read(Read { slot, snapshot, asker: Asker::Host(caller, blocks) });
        }
    }

    /// Turns to the next lender wherever one has had its time.
    pub(super) fn tend_remnant_reads(&mut self) {
        let now = self.cx.now;
        while let Some((&key, _)) = self.remnant_reads.borrowing.iter().find(|it| it.1.until <= now)
        {
            self.take_loan(key, Vec::new(), false);
        }
    }

    pub(super) fn handle_lent_to_remnant(
        &mut self,
        lender: ShardId,
        loan: Loan,
        blocks: Vec<Content>,
        is_final: bool,
    ) {
        self.repay(lender, loan);
        let key = (loan.borrower, loan.extent);
        let Some(borrowing) = self.remnant_reads.borrowing.get(&key) else { return };
        // A whole extent that comes after its time is as good, or none might ever be in time.
        let is_whole = !blocks.is_empty() && !blocks.contains(&Content::Damaged);
        if borrowing.loan == loan && (is_whole || borrowing.lenders.last() == Some(&lender)) {
            self.take_loan(key, blocks, is_final);
        }
    }

    pub(super) fn handle_remnant_read(&mut self, ticket: Ticket, result: Result<Payload, Flawed>) {
        let Some((read, supply)) = self.remnant_reads.reading.remove(&ticket) else { return };
        let Asker::Host(caller, _) = read.asker else { unreachable!("a clone's is gathered") };
        let answer = match result {
            Ok(data) => Answer::Data(data),
            Err(Flawed) if self.is_worth_a_wait(read, supply) => return self.turn_away(read),
            Err(Flawed) => Answer::Refused(Refusal::Damaged),
        };
        self.answer_for_remnant(caller, read.slot, answer);
    }

    pub(super) fn handle_remnant_gathered(&mut self, ticket: Ticket, patch: Patch) {
        let Some((read, supply)) = self.remnant_reads.reading.remove(&ticket) else { return };
        let Asker::Clone(borrower, loan) = read.asker else { unreachable!("a host's is read") };
        let is_final = supply == Supply::Final && !patch.has_unread;
        let blocks = self.loans.assemble(self.cx.now, loan, patch);
        match blocks.contains(&Content::Damaged) {
            true if self.is_worth_a_wait(read, supply) => self.turn_away(read),
            has_damage => self.answer_loan(borrower, loan, blocks, is_final || !has_damage),
        }
    }

    /// What the grant reads, if it may read these blocks.
    fn view(&self, slot: VolumeId, grant: Grant, blocks: Blocks) -> Result<Access<'_>, Refusal> {
        let state = self.cx.store.state(slot).ok_or(Refusal::Fenced)?;
        let pin = state.snapshots.pin_of(grant).ok_or(Refusal::Fenced)?;
        let view = state.view_of_remnant(self.cx.store.vote(slot).me, pin.snapshot);
        let view = view.ok_or(Refusal::Fenced)?;
        let size_blocks = view.snapshot().map_or(state.size_blocks, |it| it.size_blocks);
        if blocks.range().end <= size_blocks { Ok(view) } else { Err(Refusal::Invalid) }
    }

    fn begin_remnant_read(&mut self, read: Read) {
        if self.remnant_reads.all().count() >= READS_MAX {
            return self.turn_away(read);
        }
        let key @ (slot, extent) = (read.slot, read.extent());
        let Some(origin) = self.needed_origin(read) else {
            return self.read_remnant(read, Supply::Final);
        };
        if let Some(borrowing) = self.remnant_reads.borrowing.get_mut(&key) {
            return borrowing.reads.push(read);
        }
        // A revert's origin is one of the remnant's own snapshots.
        let mut lenders = origin.source.as_ref().map_or(vec![self.cx.id], |it| it.1.shards.into());
        lenders.dedup();
        lenders.sort_by_key(|&lender| lender == self.cx.id);
        let (loan, until) = (super::fill::loan(slot, extent, origin), self.cx.now);
        let (reads, blocks) = (vec![read], Vec::new());
        self.ask_lender(Borrowing { loan, reads, lenders, until, blocks, is_final: true });
    }

    fn needed_origin(&self, read: Read) -> Option<Origin> {
        let snapshots = &self.cx.store.state(read.slot)?.snapshots;
        let (origin, taken) =
            (snapshots.origin()?, read.snapshot.and_then(|it| snapshots.get_kept(it)));
        let is_needed = taken.is_none_or(|it| it.index >= origin.version)
            && self.cx.store.may_lack_origin(read.slot, read.extent(), origin.version);
        is_needed.then(|| origin.clone())
    }

    /// Takes in the answer of the lender that is being asked. It is empty if that has lent nothing.
    fn take_loan(&mut self, key: (VolumeId, Extent), mut blocks: Vec<Content>, is_final: bool) {
        let mut borrowing = self.remnant_reads.borrowing.remove(&key).expect("it has been found");
        borrowing.lenders.pop();
        borrowing.is_final &= is_final;
        if blocks.len() == EXTENT_BLOCKS as usize {
            complete(&mut blocks, borrowing.blocks);
            borrowing.lenders.retain(|_| blocks.contains(&Content::Damaged));
            borrowing.is_final |= !blocks.contains(&Content::Damaged);
            borrowing.blocks = blocks;
        }
        self.ask_lender(borrowing);
    }

    /// If none is left, the reads go on with whatever has been lent.
    fn ask_lender(&mut self, borrowing: Borrowing) {
        let (loan, now) = (borrowing.loan, self.cx.now);
        let key @ (slot, extent) = (loan.borrower, loan.extent);
        if let Some(&lender) = borrowing.lenders.last() {
            let until = now + FETCH_TIME / 4;
            self.remnant_reads.borrowing.insert(key, Borrowing { until, ..borrowing });
            self.cx().need_peer(lender);
            return match self.cx.peers.touch(lender) {
                _ if lender == self.cx.id => self.handle_borrow(lender, loan, true),
                touch if touch <= Touch::Lost => self.take_loan(key, Vec::new(), false),
                _ => self.cx().send_peer(lender, PeerMessage::Borrow { loan, is_awaited: true }),
            };
        }
        let supply = if borrowing.blocks.is_empty() {
            let since = *self.remnant_reads.silent_since.entry(slot).or_insert(now);
            if now - since < AWAY_FOR_GOOD { Supply::Away } else { Supply::Partial }
        } else {
            self.remnant_reads.silent_since.remove(&slot);
            self.cx.store.keep_for_reads(slot, extent, borrowing.blocks);
            if borrowing.is_final { Supply::Final } else { Supply::Partial }
        };
        borrowing.reads.into_iter().for_each(|read| self.read_remnant(read, supply));
    }

    fn read_remnant(&mut self, read: Read, supply: Supply) {
        let (ticket, Read { slot, snapshot, asker }) = (self.cx().ticket(), read);
        self.remnant_reads.reading.insert(ticket, (read, supply));
        let store = &mut self.cx.store;
        match (asker, snapshot) {
            (Asker::Clone(_, loan), _) => {
                store.gather_snapshot(ticket, slot, snapshot, loan.extent)
            }
            (Asker::Host(_, blocks), Some(id)) => store.read_snapshot(ticket, slot, id, blocks),
            (Asker::Host(_, blocks), None) => store.read(ticket, slot, blocks),
        }
    }

    fn is_worth_a_wait(&self, read: Read, supply: Supply) -> bool {
        supply == Supply::Away || self.cx.store.may_yet_read(read.slot, read.extent())
    }

    /// A host gets no answer. It inquires after a pause, and then sends the read again.
    fn turn_away(&mut self, read: Read) {
        if let Asker::Clone(borrower, loan) = read.asker {
            self.answer_loan(borrower, loan, Vec::new(), false);
        }
    }

    fn ask_again(&self) -> Answer {
        Answer::Route { shards: vec![self.cx.id] }
    }

    /// To a host, a remnant is a volume that has one target for good.
    fn answer_for_remnant(&mut self, caller: Caller, volume: VolumeId, answer: Answer) {
        let (tag, target) = (caller.tag, Some(self.cx.id));
        self.cx().reply(caller, Reply { tag, volume, epoch: Epoch(1), target, late_ms: 0, answer });
    }
}
