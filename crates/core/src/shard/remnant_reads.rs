//! Reading a remnant, for a host that exports it.
//!
//! A remnant never changes, so its shard answers alone, with no epoch to confirm. A remnant of a clone or
//! of a reverted volume may have unfilled extents. It fetches those from its origin for each read, and
//! stores nothing, so it needs no room. What it lacks besides is lost: no repair will come.

use baton_proto::planted::Bug;
use baton_proto::{Access, Answer, Blocks, Epoch, Grant, Op, Payload};
use baton_proto::{Party, Refusal, Reply, Request, SnapshotId, State, VolumeId};

use super::Shard;
use crate::blocks::{Fetched, Verdict, needs_origin};
use crate::context::{Caller, Context};
use crate::flow::Budget;
use crate::need::{Cause, Need};
use crate::replication::check;
use crate::store::prelude::*;
use crate::store::{Incomplete, Store, Ticket};

/// How many reads may wait for an origin while memory is short, since that may be away for long. A host that gets
/// no answer inquires, and then sends its read again.
const FETCHING_MAX: usize = 32;

/// They are charged to the shard's budget for requests.
#[derive(Default)]
pub struct RemnantReads(Vec<Read>);

struct Read {
    slot: VolumeId,
    /// `None` for the remnant's head.
    snapshot: Option<SnapshotId>,
    caller: Caller,
    blocks: Blocks,
    /// `None` while it waits for the origin.
    ticket: Option<Ticket>,
    /// The origin's word on whatever that has not given.
    origin: Verdict,
}

impl RemnantReads {
    /// The remnant is gone, and the store may never end what it had begun for it.
    pub fn forget(&mut self, budget: &mut Budget, slot: VolumeId) {
        for read in self.0.extract_if(.., |read| read.slot == slot) {
            budget.release_request(read.caller.account(), read.weight());
        }
    }

    fn add(&mut self, budget: &mut Budget, read: Read) {
        budget.hold_request(read.caller.account(), read.weight());
        self.0.push(read);
    }

    fn holds(&self, caller: Caller) -> bool {
        self.0.iter().any(|it| (it.caller.party, it.caller.tag) == (caller.party, caller.tag))
    }
}

impl Read {
    fn weight(&self) -> usize {
        size_of::<Self>() + self.blocks.bytes()
    }

    fn begin(&mut self, cx: &mut Context) {
        let ticket = *self.ticket.insert(cx.ticket());
        match self.snapshot {
            Some(id) => cx.store.read_snapshot(ticket, self.slot, id, self.blocks),
            None => cx.store.read(ticket, self.slot, self.blocks),
        }
    }
}

impl<S: Store + 'static> Shard<S> {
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
            self.begin_remnant_read(Read {
                slot,
                snapshot,
                caller,
                blocks,
                ticket: None,
                origin: Verdict::Lost,
            });
        }
    }

    pub(super) fn resume_remnant_reads(&mut self, slot: VolumeId, fetched: Fetched) {
        for read in &mut self.remnant_reads.0 {
            if (read.slot, read.blocks.extent(), read.ticket) == (slot, fetched.extent, None) {
                read.origin = fetched.verdict;
                read.begin(&mut self.cx);
            }
        }
    }

    pub(super) fn handle_remnant_read(
        &mut self,
        ticket: Ticket,
        result: Result<Payload, Incomplete>,
    ) {
        let reads = &mut self.remnant_reads.0;
        let Some(read) = reads.extract_if(.., |it| it.ticket == Some(ticket)).next() else {
            return;
        };
        self.cx.budget_mut().release_request(read.caller.account(), read.weight());
        let has_unread = self.cx.store.has_unread(read.slot, read.blocks.extent());
        let verdict = read.origin.min(Verdict::of_own_drives(&self.cx, has_unread));
        let is_worth_a_wait =
            !verdict.refuses_reads() || self.cx.store.may_yet_read(read.slot, read.blocks.extent());
        let answer = match result {
            Ok(_)
                if Bug::RemnantRefusesWholeExtent.is_planted()
                    && self.cx.store.missing_block(read.slot, read.blocks.extent()).is_some() =>
            {
                Answer::Refused(Refusal::Damaged)
            }
            Ok(data) => Answer::Data(data),
            Err(Incomplete) if is_worth_a_wait => return,
            Err(Incomplete) => Answer::Refused(Refusal::Damaged),
        };
        self.answer_for_remnant(read.caller, read.slot, answer);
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

    fn begin_remnant_read(&mut self, mut read: Read) {
        let (slot, extent) = (read.slot, read.blocks.extent());
        if needs_origin(&self.cx.store, slot, read.snapshot, extent) {
            let fetching = self.remnant_reads.0.iter().filter(|it| it.ticket.is_none());
            if !self.cx.budget().can_spare(read.weight()) && fetching.count() >= FETCHING_MAX {
                return;
            }
            self.remnant_reads.add(self.cx.budget_mut(), read);
            self.fetching(slot, |fetcher, env| {
                fetcher.start(env, slot, Need::Extent(extent, Cause::Read))
            });
        } else {
            read.begin(&mut self.cx);
            self.remnant_reads.add(self.cx.budget_mut(), read);
        }
    }

    fn ask_again(&self) -> Answer {
        Answer::Route { shards: vec![self.cx.id] }
    }

    /// To a host, a remnant is a volume that has one target for good.
    fn answer_for_remnant(&mut self, caller: Caller, volume: VolumeId, answer: Answer) {
        let (tag, target) = (caller.tag, Some(self.cx.id));
        self.cx().reply(
            caller,
            Reply {
                tag,
                volume,
                epoch: Epoch(1),
                target,
                late_ms: 0,
                share: Default::default(),
                answer,
            },
        );
    }
}
