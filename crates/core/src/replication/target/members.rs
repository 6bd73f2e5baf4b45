//! Moving a volume's members to where its placement says.
//!
//! The target takes one step at a time, chosen by `reconfiguration`, and each is an entry in the
//! log. A replica on a lost disk is replaced in this way with no word from a controller.

use baton_proto::limits::REPLICAS;
use baton_proto::peer::{Body, Recall};
use baton_proto::{Condition, Time};
use baton_proto::{Index, Member, MemberRole, Position, Record, ReplicaId, is_joint, is_quorum};

use super::{Target, announce};
use crate::context::{AfterFlush, Context};
use crate::peers::Touch;
use crate::replication::chooser::Reason;
use crate::replication::demotion::{Demoter, is_away};
use crate::replication::doubt::is_stuck;
use crate::replication::group::Group;
use crate::replication::reconfiguration::{Change, Configuration, after_joint, assert_safe_step};
use crate::replication::renewal::Renewal;
use crate::replication::{Fate, vacancy};
use crate::tuning::{ELECTION_TIME, JITTER};

#[derive(Default)]
pub struct Reshaping {
    /// Something has happened that may call for another step.
    pub due: bool,
    pub weighed_at: Time,
    /// The entry of the last step. No other is taken until it is applied.
    last: Index,
    /// The last placement logged. No step is taken until that is applied either: one chosen for an
    /// earlier placement could put two voters in a rack after the log has said to use three.
    pub placement: Index,
    /// The last entry that forgets old epochs.
    forgetting: Index,
    /// Once the store has flushed this, no power cut can make us forget having applied it.
    applied_at: Position,
    /// Removed members. They are told once the rest know that their votes are no longer needed.
    removed: Vec<Member>,
    pub demoter: Demoter,
    renewal: Renewal,
}

impl Target {
    /// A replica has asked for votes though we are its target. Either it has lost touch with us, or
    /// it has been removed and doesn't know.
    pub fn handle_stray(&mut self, cx: &mut Context, group: &mut Group, from: ReplicaId) {
        if group.member(from).is_some() {
            self.followers.remind(cx, group, Some(from));
        } else if from <= group.state(cx).last_member
            && self.may_dismiss(cx, group)
            && group.sender.is_some_and(|(_, shard)| !group.placed.contains(&shard))
        {
            group.tell(cx, from, Body::Dismiss);
        }
    }

    /// A member whose disk seemed lost was removed whatever the other copies lack, and that disk may
    /// return. So it too is erased only beside a whole copy. On a shard that is placed it is never told
    /// to go, since its successor begins from its data.
    fn may_dismiss(&self, cx: &Context, group: &Group) -> bool {
        self.is_reshaped(cx, group)
            && (group.state(cx).are_leftovers_written_off()
                || self.followers.whole(cx, group).next().is_some())
    }

    /// Our own copy has become whole, or ceased to be.
    pub fn handle_own_condition(&mut self) {
        self.reshaping.due = true;
    }

    /// The other survivor has long missed this voter too.
    pub(super) fn handle_seconded(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        absent: ReplicaId,
    ) {
        self.reshaping.demoter.handle_seconded(absent);
        group.wake_now(cx);
    }

    /// A follower hears this member, and asks whether we miss it.
    pub(super) fn handle_sighting(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        follower: ReplicaId,
        member: ReplicaId,
    ) {
        if vacancy::is_worth_a_transfer(cx, group, member) {
            self.begin_transfer(cx, group, None, Reason::Vacancy(follower));
        }
    }

    pub(super) fn handle_renew(&mut self, group: &Group, from: ReplicaId) {
        self.reshaping.renewal.handle_agreed(group, from);
        self.reshaping.due = true;
    }

    /// Called each second while the volume is busy or degraded.
    pub(super) fn watch_members(&self, cx: &mut Context, group: &mut Group) {
        let Reshaping { demoter, renewal, .. } = &self.reshaping;
        let has_stand_in = group.other_voters().any(|it| is_away(cx, it))
            && self.followers.whole(cx, group).any(|it| !it.is_voter());
        let has_free_vote = group.other_voters().count() < REPLICAS - 1
            && self.followers.iter().any(|it| {
                let is_current = it.condition(cx, group) == Condition::Current;
                it.member.role == MemberRole::Demoted
                    && !is_stuck(cx, &it.member)
                    && (is_current || it.has_returned(cx, group))
            });
        let is_due = demoter.is_due(cx, group) || renewal.is_due(cx, group);
        if self.working && (has_stand_in || has_free_vote || is_due) {
            group.wake_now(cx);
        }
    }

    /// A replica in doubt has said where its log ends.
    pub fn handle_recall(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        id: ReplicaId,
        recall: Recall,
    ) {
        match group.member(id) {
            Some(member) => {
                let votes = member.is_voter();
                self.followers.take_back_beyond(cx, group, id, recall.last);
                if recall.is_second {
                    self.followers.skip_ahead_if_spared(cx, group, id, recall.last);
                } else if !votes {
                    self.prove_majority(cx, group);
                }
            }
            None => self.handle_stray(cx, group, id),
        }
    }

    /// A member in doubt may go by the word of one of only two voters, once that has committed a new entry.
    fn prove_majority(&mut self, cx: &mut Context, group: &mut Group) {
        let is_idle = group.log().last().index == group.applied && !self.is_transferring();
        if is_idle && !is_quorum(&group.members, |it| it.id != group.me) {
            group.propose(cx, Record::Noop);
            self.mark_dirty(cx, group);
        }
    }

    pub(super) fn handle_new_members(&mut self, cx: &mut Context, group: &mut Group) {
        tracing::info!(volume = %group.volume, members = ?group.members, "the members changed");
        let is_votes_only = group.members.len() == self.followers.iter().count() + 1;
        self.reshaping.removed.extend(self.followers.match_members(cx, group));
        self.reshaping.last = self.reshaping.last.max(group.applied);
        self.reshaping.due = true;
        self.reshaping.applied_at = group.logged_at;
        cx.hold(group.logged_at, AfterFlush::Logged(group.volume, group.log().last()));
        self.followers.remind(cx, group, None);
        // Hosts know only where the members are, and a rack's demotion would wake each for every disk.
        if !is_votes_only {
            announce(cx, group);
        }
    }

    #[inline]
    pub(super) fn reshape(&mut self, cx: &mut Context, group: &mut Group) {
        let Reshaping { due, removed, .. } = &self.reshaping;
        if *due || !removed.is_empty() || self.transfer.is_some() || group.is_removed() {
            self.take_step(cx, group);
        }
    }

    #[cold]
    fn take_step(&mut self, cx: &mut Context, group: &mut Group) {
        if group.is_removed() {
            return self.leave(cx, group);
        }
        self.press_transfer(cx, group);
        if !self.reshaping.removed.is_empty() && self.may_dismiss(cx, group) {
            let Reshaping { removed, renewal, due, .. } = &mut self.reshaping;
            let goes = |it: &Member| renewal.erases(it.id) || !group.placed.contains(&it.shard);
            for member in removed.drain(..).filter(goes) {
                assert!(group.member(member.id).is_none(), "a member would erase its copy");
                *due |= renewal.erases(member.id);
                cx.send_farewell(member.shard, group.envelope(member.id, Body::Dismiss));
            }
        }
        let is_free = self.working && self.transfer.is_none() && self.is_ready(group);
        let is_between_steps = group.applied >= self.reshaping.last.max(self.reshaping.placement);
        if !(self.reshaping.due && is_free && is_between_steps) {
            return;
        }
        (self.reshaping.due, self.reshaping.weighed_at) = (false, cx.now);
        // Its next round trip will tell, and that may change nothing else.
        if group
            .members
            .iter()
            .any(|it| cx.peers.has_other_disk(it) && !group.has_lost_disk(cx, it))
        {
            group.wake_after(cx, JITTER);
        }
        let state = group.state(cx);
        // The log's word counts here, whichever votes the group is counting.
        if is_joint(&state.members) {
            let members = after_joint(&state.members);
            return self.propose_members(cx, group, members);
        }
        let whole = match state.are_leftovers_written_off() {
            true => self.followers.current(cx, group).map(|member| member.id).collect(),
            false => self.followers.whole(cx, group).map(|member| member.id).collect(),
        };
        let returned = self.followers.iter().filter(|it| it.has_returned(cx, group));
        let configuration = Configuration::new(
            state.placement.clone(),
            self.followers.conditions(cx, group),
            whole,
            group.other_voters().filter(|it| is_away(cx, it)).map(|it| it.id).collect(),
        )
        .with_returned(returned.map(|it| it.member.id).collect())
        .with_stuck(group.members.iter().filter(|it| is_stuck(cx, it)).map(|it| it.id).collect());
        let disk_of = |shard| {
            cx.peers
                .life(shard)
                .filter(|_| cx.peers.touch(shard) > Touch::Lost)
                .map(|life| life.disk)
        };
        let change = configuration.next_change(ReplicaId(state.last_member.0 + 1), disk_of);
        // A target that is kept for its data alone hands over as if it were to be removed.
        let own_removal = configuration.is_kept(group.me).then_some(Change::Remove(group.me));
        let Reshaping { demoter, renewal, removed, .. } = &mut self.reshaping;
        let planned = (change.or(own_removal), removed.is_empty());
        let change = renewal.next_change(cx, group, &configuration, planned);
        let demotion = || {
            let absent = configuration.may_do_without(group.me)?;
            demoter.may_demote(cx, group, &absent).then_some(Change::Demote(absent.id))
        };
        let change = change.or_else(demotion);
        if let Some(Change::Promote(id)) = change
            && group.member(id).is_some_and(|it| it.role == MemberRole::Demoted)
            // A busy volume would be the first to miss the vote.
            && self.meter.served().requests == 0
            && !demoter.has_turn(cx, group)
        {
            return;
        }
        cx.stats.demotions += u64::from(matches!(change, Some(Change::Demote(_))));
        let members = match change {
            None => return self.forget_epochs(cx, group),
            Some(Change::Remove(id)) if id == group.me => {
                self.exit(cx, group);
                return group.wake_after(cx, ELECTION_TIME);
            }
            Some(change) => configuration.into_members_after(change),
        };
        self.propose_members(cx, group, members);
    }

    fn propose_members(&mut self, cx: &mut Context, group: &mut Group, members: Vec<Member>) {
        assert_safe_step(&group.state(cx).members, &members);
        self.reshaping.last = group.propose(cx, Record::Members(members));
        self.mark_dirty(cx, group);
    }

    fn forget_epochs(&mut self, cx: &mut Context, group: &mut Group) {
        let before = self.followers.iter().map(|it| it.applied()).fold(group.applied, Index::min);
        if group.state(cx).has_epochs_to_forget(before)
            && group.applied >= self.reshaping.forgetting
            && self.followers.current(cx, group).count() == group.members.len()
        {
            self.reshaping.forgetting = group.propose(cx, Record::ForgetEpochs { before });
            self.mark_dirty(cx, group);
        }
    }

    /// We were elected with our own removal in the log, and have committed it. Like any other
    /// removed member, we go once a majority knows.
    fn leave(&mut self, cx: &mut Context, group: &mut Group) {
        let removal = group.applied + 1;
        if std::mem::replace(&mut self.reshaping.last, removal) != removal {
            self.followers.remind(cx, group, None);
        }
        if self.majority_has_applied(group, removal) {
            group.fate = Fate::Dismissed;
        }
    }

    /// Whether every follower in touch knows of the last step, and so does a majority. If we alone
    /// knew, our loss would leave the rest in need of a removed member's vote.
    pub(super) fn is_reshaped(&self, cx: &Context, group: &Group) -> bool {
        let index = self.reshaping.last.max(self.first);
        let mut in_touch = self.followers.iter().filter(|f| cx.peers.reach(&f.member).is_some());
        group.applied >= index
            && cx.store.flushed() >= self.reshaping.applied_at
            && in_touch.all(|follower| follower.has_applied(index))
            && self.majority_has_applied(group, index)
    }

    fn majority_has_applied(&self, group: &Group, index: Index) -> bool {
        let knows = |id| self.followers.get(id).is_some_and(|follower| follower.has_applied(index));
        group.has_majority(|peer| knows(peer.id))
    }
}
