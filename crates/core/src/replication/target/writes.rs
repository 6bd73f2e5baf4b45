//! Records on their way through the log: waiting for room, proposed, and acknowledged.

use baton_proto::peer::Space;
use baton_proto::{Answer, Member, Outcome, Record, Refusal, is_quorum};

use super::Target;
use super::queries::Question;
use crate::context::{Caller, Context};
use crate::flow::Class;
use crate::replication::group::Group;
use crate::tuning::{JITTER, STUCK_AFTER};

/// What a write needs of a replica's disk, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Room in the log alone, which write-back gives back.
    Overwrite,
    /// Room for good.
    Growth,
}

impl Need {
    /// Only writes have one, and not the edge of a trim if that is one block in place of another.
    fn of(cx: &Context, group: &Group, record: &Record) -> Option<Self> {
        let Record::Write { blocks, is_edge, .. } = record else { return None };
        match cx.store.is_overwrite(group.volume, *blocks) {
            true => (!is_edge).then_some(Self::Overwrite),
            // A target that is behind may only have missed the block.
            false => (!is_edge
                || !group.state(cx).snapshots.kept().is_empty()
                || cx.store.allocated(group.volume, *blocks).is_empty())
            .then_some(Self::Growth),
        }
    }

    pub fn is_met_at(self, space: Space) -> bool {
        match self {
            Self::Overwrite => space < Space::Exhausted,
            Self::Growth => space == Space::Ample,
        }
    }

    /// Whether a majority has the room. A member that is out of reach has it `if_away`.
    pub fn is_met(self, cx: &Context, group: &Group, if_away: bool) -> bool {
        is_quorum(&group.members, |member: &Member| match member.id == group.me {
            true => self.is_met_at(cx.health().space),
            false => {
                cx.peers.reach(member).map_or(if_away, |peer| self.is_met_at(peer.health().space))
            }
        })
    }
}

impl Target {
    pub(super) fn take_write(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Caller,
        record: Record,
    ) {
        self.count_request(cx, group);
        cx.stats.writes += 1;
        match self.unmet_need(cx, group, &record).filter(|_| self.transfer.is_none()) {
            None => self.enqueue(cx, caller, record),
            Some(_)
                if matches!(record, Record::Write { writer, .. }
                if group.state(cx).ownership.has_shut_out(writer)) =>
            {
                self.ask(cx, group, caller, Question::Refuse(Refusal::Fenced))
            }
            Some(need) if self.may_find_room(cx, group, need) => self.shed(cx, group, caller, need),
            Some(_) => self.ask(cx, group, caller, Question::Refuse(Refusal::NoSpace)),
        }
    }

    /// What the record needs, if too few replicas have that.
    fn unmet_need(&mut self, cx: &Context, group: &Group, record: &Record) -> Option<Need> {
        if self.has_room(cx, group, Need::Growth) {
            return None;
        }
        Need::of(cx, group, record).filter(|&need| !self.has_room(cx, group, need))
    }

    /// Without a majority in touch, a write waits or is turned away, whatever the room.
    fn has_room(&mut self, cx: &Context, group: &Group, need: Need) -> bool {
        let others_have = group.reaches_majority(cx, |peer| need.is_met_at(peer.health().space))
            && !self.followers.lean_on_a_full_disk(cx, group, need);
        let has_room = need.is_met_at(cx.health().space) && (others_have || !group.is_in_touch(cx));
        if has_room {
            self.cramped_since[..=need as usize].fill(None);
        }
        has_room
    }

    /// A full disk has room only for what is in the log, so the rest is dropped. Its senders are told
    /// to repeat it as soon as it can be either taken or refused.
    pub(super) fn review_room(&mut self, cx: &mut Context, group: &mut Group) {
        if !self.shed.is_empty() || !self.waiting.is_empty() {
            self.leave_if_full(cx, group);
        }
        if self.transfer.is_some() {
            return;
        }
        for _ in 0..self.waiting.len() {
            let (caller, record) = self.waiting.pop_front().expect("they were counted");
            if let Some(need) = self.unmet_need(cx, group, &record) {
                cx.budget_mut().release_request(record.weight());
                self.shed(cx, group, caller, need);
            } else {
                self.waiting.push_back((caller, record));
            }
        }
        for (caller, need) in std::mem::take(&mut self.shed) {
            match !self.has_room(cx, group, need) && self.may_find_room(cx, group, need) {
                true => self.shed(cx, group, caller, need),
                false => group.route_here(cx, caller),
            }
        }
    }

    /// A host repeats all of its requests when one is turned away, so its latest is enough.
    fn shed(&mut self, cx: &mut Context, group: &mut Group, caller: Caller, need: Need) {
        self.shed.retain(|(earlier, its_need)| (earlier.party, *its_need) != (caller.party, need));
        self.shed.push((caller, need));
        group.wake_after(cx, JITTER);
    }

    /// ENOSPC pauses a VM until someone resumes it. So while only one disk is known to be full, a
    /// write is dropped, for its host to repeat once a silent peer is back or we have handed over.
    fn may_find_room(&mut self, cx: &Context, group: &Group, need: Need) -> bool {
        let since = *self.cramped_since[need as usize].get_or_insert(cx.now);
        // An overwrite does not begin anew a wait that the volume's growth has had already.
        let since = self.cramped_since[Need::Growth as usize].map_or(since, |it| it.min(since));
        need.is_met(cx, group, true) && cx.now - since < STUCK_AFTER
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
            self.enqueue(cx, caller, record);
        } else {
            self.propose(cx, group, caller, record);
        }
    }

    /// Moves waiting records into the log, for as long as the shard's own drive has credit.
    pub(super) fn admit(&mut self, cx: &mut Context, group: &mut Group) {
        while let Some(bytes) = self.waiting.front().map(|(_, record)| record.weight())
            && self.transfer.is_none()
            && group.uncommitted_bytes() < uncommitted_bytes_max(cx, group)
            && !self.followers.hold_back(cx, group)
        {
            let demand = self.followers.demand(group, Class::Write, bytes);
            let is_open = cx.may_admit_writes();
            let needs_credit = !(is_open && self.followers.outrun_the_target(cx, group));
            if needs_credit && cx.scheduler_mut().ask(&mut self.sender, &demand, is_open).is_none()
            {
                return;
            }
            let (caller, record) = self.waiting.pop_front().expect("it was at the front");
            cx.budget_mut().release_request(bytes);
            self.propose(cx, group, caller, record);
            cx.scheduler_mut().note_sent(&mut self.sender, &demand, group.logged_at.0, bytes);
            self.followers.note_admitted();
            self.charge(cx, group);
        }
    }

    /// Answers whoever sent the entry that has just been applied.
    pub(super) fn acknowledge(&mut self, cx: &mut Context, group: &mut Group, outcome: Outcome) {
        let index = group.applied;
        if group.state(cx).snapshots.changed_at() == index {
            self.followers.tell_of_snapshots(cx, group);
        }
        match group.log().get(index).map(|entry| &entry.record) {
            Some(&Record::Zero { blocks, .. }) if outcome == Outcome::Applied => {
                self.followers.tell_of_trim(cx, group, blocks);
            }
            Some(Record::Write { .. } | Record::Zero { .. }) => {
                cx.stats.fenced_writes +=
                    u64::from(matches!(outcome, Outcome::Fenced | Outcome::Forgotten));
            }
            Some(Record::Yield(_) | Record::Switch(_)) if outcome == Outcome::Applied => {
                super::holds::tell_destination(cx, group);
            }
            // Followers begin to fill as soon as they hear that it is committed.
            Some(Record::Revert { .. }) => self.followers.remind(cx, group, None),
            Some(Record::Members(_)) => self.handle_new_members(cx, group),
            _ => self.reshaping.due = true,
        }
        if let Some((_, caller)) = self.proposed.pop_front_if(|(at, _)| *at == index) {
            group.answer(cx, caller, Answer::Committed { index, outcome });
        }
        if matches!(outcome, Outcome::Early | Outcome::OutOfRange) {
            let here = cx.id;
            self.turn_away_copy(cx, group, Some(here));
        }
    }

    /// A target that can't drain its log must not hold up those that can.
    pub(super) fn charge(&mut self, cx: &mut Context, group: &Group) {
        let drains = self.working && !self.is_stuck(cx, group);
        let bytes = if drains { group.log().weight() } else { 0 };
        cx.budget_mut().charge_log(&mut self.charged_bytes, bytes);
    }

    fn enqueue(&mut self, cx: &mut Context, caller: Caller, record: Record) {
        cx.budget_mut().hold_request(record.weight());
        self.waiting.push_back((caller, record));
    }

    fn propose(&mut self, cx: &mut Context, group: &mut Group, caller: Caller, record: Record) {
        let is_placement = matches!(record, Record::Place(_));
        let index = group.propose(cx, record);
        if is_placement {
            self.reshaping.placement = index;
        }
        self.proposed.push_back((index, caller));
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
