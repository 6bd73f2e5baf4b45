//! Records on their way through the log: waiting for room, proposed, and acknowledged.

use baton_proto::limits::REPLICAS;
use baton_proto::{Answer, Outcome, Record, Refusal};

use super::queries::Question;
use super::shortage::Lack;
use super::{Target, edges};
use crate::context::{Caller, Context};
use crate::flow::Class;
use crate::replication::group::Group;
use crate::tuning::JITTER;

impl Target {
    pub(super) fn take_write(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Caller,
        record: Record,
    ) {
        self.count_request(cx, group, (REPLICAS - 1) * record.weight());
        cx.stats.writes += 1;
        let record = edges::to_log(cx, group, record);
        let lack = self.shortage.lack(cx, group, &self.followers, &record);
        match lack.filter(|_| self.transfer.is_none()) {
            None if self.pending.waiting() == 0 && self.may_admit(cx, group, record.weight()) => {
                self.log_with_credit(cx, group, caller, record)
            }
            None | Some(Lack::Answer) => self.pending.enqueue(cx.budget_mut(), caller, record),
            Some(_)
                if matches!(record, Record::Write { writer, .. }
                if group.state(cx).ownership.has_shut_out(writer)) =>
            {
                self.ask(cx, group, caller, Question::Refuse(Refusal::Fenced))
            }
            Some(Lack::Room(need)) if self.shortage.may_end(cx, group, need) => {
                self.shortage.note_dropped(cx, group, caller, need)
            }
            Some(Lack::Room(need)) => {
                match self.shortage.refusal(cx, group, &self.followers, (need, &record)) {
                    Refusal::NoSpaceYet if self.leave_for_room(cx, group) => {
                        self.pending.enqueue(cx.budget_mut(), caller, record)
                    }
                    refusal => self.ask(cx, group, caller, Question::Refuse(refusal)),
                }
            }
        }
    }

    /// A change of owner waits behind nobody's writes.
    pub(super) fn take_change(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Caller,
        record: Record,
    ) {
        if self.transfer.is_some() || is_flooded(cx, group) {
            self.pending.enqueue(cx.budget_mut(), caller, record);
        } else {
            self.propose(cx, group, caller, record);
        }
    }

    /// Moves waiting records into the log, for as long as the shard's own drive has credit.
    pub(super) fn admit(&mut self, cx: &mut Context, group: &mut Group) {
        while let Some(bytes) = self.pending.next().map(Record::weight)
            && self.still_has_room(cx, group)
            && self.may_admit(cx, group, bytes)
        {
            let (caller, record) = self.pending.dequeue(cx.budget_mut()).expect("it was next");
            self.log_with_credit(cx, group, caller, record);
        }
    }

    /// The room for the next record may have gone while it waited. The next alarm then drops it.
    fn still_has_room(&mut self, cx: &mut Context, group: &mut Group) -> bool {
        let unmet = |record| self.shortage.lack(cx, group, &self.followers, record);
        let has_room = self.pending.next().and_then(unmet).is_none();
        if !has_room {
            group.wake_after(cx, JITTER);
        }
        has_room
    }

    /// If the drive lacks credit, the volume gets a place in its queue.
    fn may_admit(&mut self, cx: &mut Context, group: &mut Group, bytes: usize) -> bool {
        if self.transfer.is_some()
            || group.uncommitted_bytes() >= uncommitted_bytes_max(cx, group)
            || self.followers.hold_back(cx, group)
        {
            return false;
        }
        let demand = self.followers.demand(group, Class::Write, bytes);
        let is_open = !cx.backlogs().is_rationed() && cx.may_admit_writes();
        (is_open && self.followers.outrun_the_target(cx, group))
            || cx.scheduler_mut().ask(&mut self.sender, &demand, is_open).is_some()
    }

    fn log_with_credit(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Caller,
        record: Record,
    ) {
        let demand = self.followers.demand(group, Class::Write, record.weight());
        self.propose(cx, group, caller, record);
        cx.scheduler_mut().note_sent(&mut self.sender, &demand, group.logged_at.0, demand.bytes);
        cx.backlogs_mut().note_target_write(demand.bytes);
        self.followers.note_admitted();
        self.charge(cx, group);
    }

    /// Answers whoever sent the entry that has just been applied.
    pub(super) fn acknowledge(&mut self, cx: &mut Context, group: &mut Group, outcome: Outcome) {
        let index = group.applied;
        if !group.log().is_write(index) && group.state(cx).snapshots.changed_at() == index {
            self.followers.tell_of_snapshots(cx, group);
        }
        match group.log().get(index).map(|entry| &entry.record) {
            Some(&Record::Zero { blocks, .. }) if outcome == Outcome::Applied => {
                self.followers.tell_of_trim(cx, group, blocks);
            }
            Some(Record::Write { .. } | Record::Zero { .. } | Record::ZeroSectors { .. }) => {
                cx.stats.fenced_writes +=
                    u64::from(matches!(outcome, Outcome::Fenced | Outcome::Forgotten));
            }
            Some(Record::Yield(_) | Record::Switch(_))
                if matches!(outcome, Outcome::Applied | Outcome::Key(_)) =>
            {
                super::holds::tell_destination(cx, group);
            }
            // Followers begin to fill as soon as they hear that it is committed.
            Some(Record::Revert { .. }) => self.followers.remind(cx, group, None),
            Some(Record::Members(_)) => self.handle_new_members(cx, group),
            _ => self.reshaping.due = true,
        }
        if let Some(caller) = self.pending.take_sender(index) {
            super::seals::hand_out(cx, group, caller);
            group.answer(cx, caller, Answer::Committed { index, outcome });
        }
        if matches!(outcome, Outcome::Early | Outcome::OutOfRange)
            && let Some(caller) = self.pending.take_dropped_copy()
        {
            group.route_here(cx, caller);
        }
    }

    /// A target that can't drain its log must not hold up those that can.
    pub(super) fn charge(&mut self, cx: &mut Context, group: &Group) {
        let drains = self.working && !self.is_stuck(cx, group);
        let bytes = if drains { group.log().weight() } else { 0 };
        cx.budget_mut().charge_log(&mut self.charged_bytes, bytes);
    }

    fn propose(&mut self, cx: &mut Context, group: &mut Group, caller: Caller, record: Record) {
        if matches!(record, Record::Revert { .. }) {
            self.make_way_for_revert(cx, group);
        }
        let is_placement = matches!(record, Record::Place(_));
        let index = group.propose(cx, record);
        if is_placement {
            self.reshaping.placement = index;
        }
        self.pending.note_proposed(index, caller);
        self.mark_dirty(cx, group);
    }
}

fn uncommitted_bytes_max(cx: &Context, group: &Group) -> usize {
    match cx.late_ms(&group.members) {
        0 => cx.memory().volume_bytes(),
        _ => cx.memory().late_volume_bytes(),
    }
}

/// Whether far more waits to be committed than writes alone could have put in the log.
fn is_flooded(cx: &Context, group: &Group) -> bool {
    group.uncommitted_bytes() > cx.memory().late_volume_bytes() + cx.memory().volume_bytes()
}
