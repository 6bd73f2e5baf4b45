//! How a replica makes good the promises that it may have forgotten (P7).
//!
//! After a reboot, nothing shows that a disk still has the last things that it had flushed. Its
//! replicas are then in doubt. Each vote or acknowledgement of theirs went to another member, so the
//! others know between them how far those can have gone. A replica in doubt asks them all, twice.
//!
//! ```text
//!  asking ── every other voter has answered, ──▶ informed ── its log is no ──▶ out of doubt
//!     │      or an operator's word                  │        shorter than any
//!     │                                             └ it follows, and backs no shorter log
//!     └ it neither votes, follows nor confirms
//! ```
//!
//! Answers only ever hold a replica back, so one from a member that is in doubt itself, or whose
//! disk is known to be old, is as welcome as any. `journal/bugs/L1-old-disks.md` has the argument.
//!
//! A node that waits for a write-off answers [through a controller](crate::transcript).
//!
//! For a member that a salvage has frozen, its shard repeats its final answer. Nobody can catch up
//! with that one, so if its log is the longest, only an operator's word ends the doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::admin::Progress;
use baton_proto::peer::{Body, Envelope, Recall, Recalled, Remembered, Space};
use baton_proto::relay::Question;
use baton_proto::{Entry, Epoch, Member, MemberRole, Record, ShardId, Stamp, State, Time};
use baton_proto::{Index, ReplicaId, Succession, VolumeId, is_quorum};

use super::Fate;
use super::group::Group;
use super::intake::count_takeable;
use crate::context::Context;
use crate::peers::Touch;
use crate::store::Vote;
use crate::tuning::{ANSWER_TIME, STUCK_AFTER, backoff};

/// How far an operator's word moves the epoch on: past any that the disk may have forgotten.
const EPOCH_BUMP: u64 = 10_000;

#[derive(Default)]
pub struct Doubt {
    /// The latest from each shard, all given since this round of questions began.
    answers: BTreeMap<ShardId, Recalled>,
    /// All have answered once, so no target still counts an acknowledgement that we have forgotten.
    is_second_round: bool,
    /// Shards that have spoken to us, and may have members too new for us to know.
    callers: BTreeSet<ShardId>,
    /// Once informed: the longest log that we may have acknowledged.
    recovery_point: Option<Stamp>,
    /// An operator's word stands for the answers that are missing.
    is_waived: bool,
    /// A demoted member that does not answer may be the target of this epoch, or an earlier one.
    suspect_epoch: Option<Epoch>,
    /// The last entry that the volume had applied, when a controller looked during this run, by the
    /// shards that it did not hear.
    witnessed: BTreeMap<Vec<ShardId>, Index>,
    /// The target's epoch, and where its log ended when it first answered in that.
    target_began_at: Option<Stamp>,
    has_waited_for_catalog: bool,
    ask_at: Time,
    tries: u32,
}

/// What the answers add up to.
struct Survey<'a> {
    /// The latest that any replica has applied, and those that may have been committed since.
    members: &'a [Member],
    pending: Vec<Member>,
    applied: Stamp,
    epoch: Epoch,
    /// The target of that epoch, if it has answered.
    target: Option<&'a Remembered>,
}

impl Survey<'_> {
    fn voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().chain(&self.pending).filter(|it| it.is_voter())
    }

    fn is_one_of_two_voters(&self, me: ReplicaId) -> bool {
        let voters = || self.members.iter().filter(|it| it.is_voter());
        voters().count() == 2 && voters().any(|it| it.id == me)
    }

    fn is_target_in_all(&self) -> bool {
        let is_needed = |target: &Remembered| !is_quorum(self.members, |it| it.id != target.id);
        self.pending.is_empty() && self.target.is_some_and(is_needed)
    }
}

impl Doubt {
    pub fn is_informed(&self) -> bool {
        self.recovery_point.is_some()
    }

    pub fn recovery_point(&self) -> Option<Stamp> {
        self.recovery_point
    }

    pub fn note_caller(&mut self, cx: &mut Context, group: &mut Group, shard: ShardId) {
        if self.callers.insert(shard) && !self.answers.contains_key(&shard) {
            self.hurry(cx, group);
        }
    }

    pub fn hurry(&mut self, cx: &mut Context, group: &mut Group) {
        (self.ask_at, self.tries) = (cx.now, 0);
        group.wake_now(cx);
    }

    /// Asks all who are in touch. It asks again until the doubt is over, since members change, and
    /// the longest log may end in entries that are never committed.
    pub fn handle_alarm(&mut self, cx: &mut Context, group: &mut Group) {
        if self.ask_at <= cx.now {
            self.ask_at = cx.now + backoff(ANSWER_TIME, self.tries);
            self.tries += 1;
            let (recall, shards) = self.round(cx, group);
            for shard in shards {
                cx.need_peer(shard);
                // A peer that is in touch has had its chance to condemn the disk.
                if cx.peers.touch(shard) > Touch::Lost {
                    cx.send_envelope(shard, group.envelope(group.me, Body::Recall(recall)));
                }
            }
        }
        group.wake_by(cx, self.ask_at);
    }

    /// This round's question, and whom it is for.
    fn round(&self, cx: &Context, group: &Group) -> (Recall, BTreeSet<ShardId>) {
        let own = group.remembered(cx);
        let survey = self.survey(&own);
        let (boot, is_second) = (cx.identity.boot, self.is_second_round);
        let recall = Recall { boot, is_second, last: own.last, applied: survey.applied };
        let members = survey.members.iter().chain(&survey.pending).map(|it| it.shard);
        let others = self.callers.iter().chain(self.witnessed.keys().flatten());
        (recall, members.chain(group.placed).chain(others.copied()).collect())
    }

    /// What a controller may carry to shards that can't start. A shard that runs would keep a mark of
    /// our run, for the sake of any copy of this disk. Here the catalog must.
    pub fn open_questions(&self, cx: &Context, group: &Group) -> Vec<Question> {
        if !cx.identity.is_vouched_for_by_catalog() {
            return Vec::new();
        }
        let (recall, mut shards) = self.round(cx, group);
        match self.recovery_point {
            None => shards.retain(|it| *it != cx.id && !self.answers.contains_key(it)),
            Some(point) => {
                let is_ahead =
                    |it: &&Member| self.copy_of_voter(it).is_some_and(|it| it.last >= point);
                shards = group.other_voters().filter(is_ahead).map(|it| it.shard).collect();
                shards.retain(|_| recall.last < point && may_take_entries(cx, group));
            }
        }
        let (volume, from, disk, wants_entries) =
            (group.volume, group.me, cx.disk(), self.is_informed());
        shards
            .into_iter()
            .map(|to| Question { volume, from, disk, to, recall, wants_entries })
            .collect()
    }

    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        from: ShardId,
        answer: Recalled,
    ) {
        if answer.is_second != self.is_second_round {
            return;
        }
        let voters = |it: &Recalled| it.copy.clone().map(|it| (it.members, it.pending));
        let has_others = voters(&answer).is_some_and(|(members, pending)| {
            members.iter().chain(&pending).any(|it| group.member(it.id).is_none())
        });
        let is_news = self.answers.get(&from).is_none_or(|old| voters(old) != voters(&answer));
        self.answers.insert(from, answer);
        if has_others && is_news {
            self.hurry(cx, group);
        }
    }

    /// Any controller's word in this run is later than all that the disk may have forgotten.
    pub fn handle_progress(&mut self, cx: &mut Context, group: &mut Group, progress: Progress) {
        let applied = self.witnessed.entry(progress.unheard).or_insert(progress.applied);
        *applied = progress.applied.min(*applied);
        self.hurry(cx, group);
    }

    pub fn handle_voucher(&mut self, cx: &mut Context, group: &mut Group) {
        if self.has_waited_for_catalog {
            self.hurry(cx, group);
        }
    }

    /// Whether it waits for a controller to say how far the volume has come.
    pub fn needs_witness(&self, cx: &Context, group: &Group) -> bool {
        let own = group.remembered(cx);
        let survey = self.survey(&own);
        !self.is_waived
            && survey.voters().any(|it| self.has_lost_disk(it))
            && !self.is_witnessed(cx, &survey)
    }

    /// Becomes informed, if the answers allow it.
    pub fn weigh(&mut self, cx: &mut Context, group: &mut Group) {
        let own = group.remembered(cx);
        if self.is_waived {
            // The word has deposed any target. If that one has no vote, nobody will get the end of its log.
            return self.inform(cx, group, &own);
        }
        if let Some(&Remembered { epoch, last, .. }) = self.survey(&own).target {
            self.target_began_at.take_if(|it| it.epoch != epoch);
            self.target_began_at.get_or_insert(Stamp { epoch, index: last.index });
        }
        let survey = self.survey(&own);
        if !self.have_voters_answered(cx, group, &survey) {
            // Only the first round has an idle target show that it still commits.
            let is_away = |it: &Member| cx.peers.reach(it).is_none();
            let is_cut_off =
                survey.voters().all(|it| it.id != group.me) && survey.voters().any(is_away);
            if is_cut_off && !self.is_informed() && survey.is_target_in_all() {
                self.is_second_round &= self.has_target_committed(&survey);
            }
            return;
        }
        // A demoted member may lead on, or stand for want of the news. If it is dead it is never
        // heard, so it is enough that the voters will have nothing more to do with it.
        let is_silent = |it: &Member| {
            it.role == MemberRole::Demoted
                && it.id != group.me
                && !self.answers.contains_key(&it.shard)
        };
        if !self.is_informed() && survey.members.iter().any(is_silent) {
            let voters = || survey.members.iter().filter_map(|it| self.copy_of_voter(it));
            let knows = |voter: &Remembered| {
                survey
                    .members
                    .iter()
                    .filter(|it| is_silent(it))
                    .all(|it| voter.members.contains(it))
            };
            if !voters().all(knows) {
                return;
            }
            // We may have forgotten that it has inherited the vote of the only other voter. A controller
            // has us shut out an expelled node, which then can't answer in the second round.
            if survey.is_one_of_two_voters(group.me) && !cx.identity.is_vouched_for_by_catalog() {
                self.has_waited_for_catalog = true;
                return;
            }
            let (highest, lowest) = (survey.epoch, voters().map(|it| it.epoch).min());
            if survey.target.is_none() {
                let suspect = *self.suspect_epoch.get_or_insert(highest);
                if group.epoch() <= suspect {
                    group.abstain(cx, Epoch(suspect.0 + 1));
                    self.hurry(cx, group);
                }
                if lowest.is_some_and(|lowest| lowest <= suspect) {
                    return;
                }
            }
        }
        if !self.is_informed() && !self.is_second_round {
            // Between one answer and the next, a target may have committed an entry by our forgotten
            // word and the first one's, and then lost its own copy, which it had yet to flush.
            self.is_second_round = true;
            self.callers.extend(std::mem::take(&mut self.answers).into_keys());
            return self.hurry(cx, group);
        }
        self.inform(cx, group, &own);
    }

    /// Whether only an operator's word, or a member that is away, could let the volume go on.
    pub fn holds_up_volume(&self, cx: &Context, group: &Group) -> bool {
        let own = group.remembered(cx);
        let survey = self.survey(&own);
        let is_here = |it: &Member| self.is_here(cx, group, it);
        let takes_part = |it: &Member| is_here(it) && !is_stuck(cx, it);
        let is_sure = |it: &Member| {
            takes_part(it) && self.copy_of_voter(it).is_some_and(|copy| !copy.is_in_doubt)
        };
        // One whose promotion is in the log would hold the volume up as soon as the others went on.
        let mut roles = survey.members.iter().chain(&survey.pending);
        is_quorum(&self.electorate(cx, group, survey.members), is_here)
            && !is_quorum(survey.members, is_sure)
            && roles.any(|it| it.id == group.me && it.is_voter())
            && (!self.is_informed() || !survey.members.iter().all(takes_part))
    }

    /// Whether the members that it waits for have all been frozen or erased, and so will never return.
    pub fn waits_for_good(&self, cx: &Context, group: &Group) -> bool {
        let own = group.remembered(cx);
        let members = self.survey(&own).members;
        members.iter().any(|it| self.has_ended(it))
            && members.iter().all(|it| self.has_ended(it) || self.is_here(cx, group, it))
    }

    /// Takes an operator's word that the members who are away or frozen know of nothing more.
    pub fn waive(&mut self, cx: &mut Context, group: &mut Group) {
        self.answers.retain(|&shard, it| cx.peers.touch(shard) > Touch::Lost && !is_final(it));
        self.is_waived = true;
        let own = group.remembered(cx);
        if !self.is_informed() {
            // If an epoch were used twice, nothing would tell the two histories apart.
            group.abstain(cx, Epoch(self.survey(&own).epoch.0 + EPOCH_BUMP));
        }
        self.inform(cx, group, &own);
    }

    /// As far as any answer has applied them.
    pub fn latest_members(&self, cx: &Context, group: &Group) -> Vec<Member> {
        self.survey(&group.remembered(cx)).members.to_vec()
    }

    /// The target, if it has answered.
    pub fn target(&self, cx: &Context, group: &Group) -> Option<ReplicaId> {
        self.survey(&group.remembered(cx)).target.map(|it| it.id)
    }

    fn inform(&mut self, cx: &mut Context, group: &mut Group, own: &Remembered) {
        let survey = self.survey(own);
        let voters = survey.members.iter().filter_map(|it| self.copy_of_voter(it));
        let recovery_point =
            voters.chain(survey.target).map(|it| it.last).fold(survey.applied, Ord::max);
        if !self.is_informed() {
            group.abstain(cx, survey.epoch);
        }
        // Any recovery point would have done, had the log reached it at once. One that rose might never
        // be reached.
        let recovery_point =
            self.recovery_point.map_or(recovery_point, |earlier| earlier.min(recovery_point));
        (self.recovery_point, group.recovery_point) = (Some(recovery_point), recovery_point);
    }

    fn survey<'a>(&'a self, own: &'a Remembered) -> Survey<'a> {
        let copies = || self.answers.values().filter_map(|it| it.copy.as_ref()).chain([own]);
        let latest = copies().max_by_key(|it| it.applied.index).expect("ours is among them");
        let epoch = copies().map(|it| it.epoch).max().expect("ours is among them");
        let ahead = copies().filter(|it| it.last > latest.applied);
        Survey {
            members: &latest.members,
            pending: ahead
                .filter(|it| it.pending_at > latest.applied.index)
                .flat_map(|it| it.pending.iter().copied())
                .collect(),
            applied: latest.applied,
            epoch,
            target: copies().find(|it| it.leads && it.epoch == epoch),
        }
    }

    fn have_voters_answered(&self, cx: &Context, group: &Group, survey: &Survey) -> bool {
        let voters = || survey.voters();
        let has_spoken = |it: &Member| it.id == group.me || self.has_answered(it);
        // A copy in quarantine makes no majority: as with an empty disk, the real one may be out of its bay.
        let counts = |it: &Member| it.id == group.me || (has_spoken(it) && !self.has_lost_disk(it));
        let has_majority = is_quorum(&self.electorate(cx, group, survey.members), counts);
        if survey.target.is_some() && voters().all(|it| it.id != group.me) {
            // If we had been promoted, one of any majority would know of it. So would a target that is in
            // every majority, as one of only two voters is; unless it has been expelled, and so can commit
            // nothing more.
            return has_majority
                || (survey.is_target_in_all() && self.has_target_committed(survey));
        }
        if !has_majority || voters().all(|it| it.id == group.me) {
            return false;
        }
        let is_witnessed = self.is_witnessed(cx, survey);
        voters().all(|it| has_spoken(it) || (is_witnessed && self.has_lost_disk(it)))
    }

    /// A voter's lost disk can't be told from our own being so old that the volume has moved on to
    /// members whom no answer names. So the answers must have come as far as a controller has found it.
    fn is_witnessed(&self, cx: &Context, survey: &Survey) -> bool {
        let is_reached = |(unheard, applied): (&Vec<ShardId>, &Index)| {
            survey.applied.index >= *applied
                && unheard.iter().all(|it| self.answers.contains_key(it))
        };
        cx.identity.is_vouched_for_by_catalog() && self.witnessed.iter().any(is_reached)
    }

    /// Whether it has committed an entry that it logged during this run of ours.
    fn has_target_committed(&self, survey: &Survey) -> bool {
        survey.target.zip(self.target_began_at).is_some_and(|(it, at)| it.applied.index > at.index)
    }

    fn has_lost_disk(&self, member: &Member) -> bool {
        self.answers.get(&member.shard).is_some_and(|answer| answer.disk != member.disk)
    }

    /// The members, with a vote for a demoted one that could inherit it once this doubt is over.
    fn electorate(&self, cx: &Context, group: &Group, members: &[Member]) -> Vec<Member> {
        // A voter's lost disk may only be out of its bay, with writes that we have forgotten. So the doubt
        // lasts until that one is expelled, and the operator hears of the risk first.
        let is_gone =
            |it: &Member| self.has_ended(it) || cx.absences.is_expelled(group.volume, it.id);
        let is_here = |it: &Member| self.is_here(cx, group, it);
        Succession::find(members, &group.state(cx).placement, is_gone, is_here)
            .map_or_else(|| members.to_vec(), |it| it.with_heir(members))
    }

    /// A founder that has yet to be set up has nothing to tell. A member that has been erased knew
    /// of later members than these.
    fn has_answered(&self, member: &Member) -> bool {
        self.answers.get(&member.shard).is_some_and(|answer| match &answer.copy {
            Some(copy) if copy.id == member.id => true,
            _ => answer.disk == member.disk && answer.tombstone < member.id,
        })
    }

    fn is_here(&self, cx: &Context, group: &Group, member: &Member) -> bool {
        let is_in_reach = cx.peers.reach(member).is_some();
        member.id == group.me
            || (is_in_reach && self.has_answered(member) && !self.has_ended(member))
    }

    fn has_ended(&self, member: &Member) -> bool {
        self.answers.get(&member.shard).is_some_and(|answer| shows_end_of(answer, member))
    }

    fn copy_of_voter(&self, member: &Member) -> Option<&Remembered> {
        let copy = self.answers.get(&member.shard)?.copy.as_ref()?;
        (member.is_voter() && copy.id == member.id).then_some(copy)
    }
}

/// Only a voter can pass them on, and a change of members needs a target to see it through.
fn may_take_entries(cx: &Context, group: &Group) -> bool {
    group.member(group.me).is_some_and(Member::is_voter)
        && group.remembered(cx).pending.is_empty()
        && cx.health().space < Space::Exhausted
}

/// Adds to the log what follows its end in the log of a voter that can't start. The two are then the same, so
/// this replica can win just those elections that the other could have. It acknowledges them to nobody.
pub fn take_entries(cx: &mut Context, group: &mut Group, mut entries: Vec<Entry>) {
    entries.truncate(count_takeable(cx, entries.iter()));
    let mut last = group.log().last();
    for entry in entries {
        let follows = entry.stamp.index == last.index + 1
            && (last.epoch..=group.epoch()).contains(&entry.stamp.epoch);
        if !follows || !entry.record.is_well_formed() || matches!(entry.record, Record::Members(_))
        {
            break;
        }
        (last, group.fate) = (entry.stamp, Fate::Reload);
        tracing::info!(volume = %group.volume, ?last, "took an entry from a node that can't start");
        cx.store.append(group.volume, entry);
    }
}

/// Whether the member's shard runs, and has long been unable to flush a vote or an entry. Its answer
/// still counts, even against an operator's word: its drive may be only slow.
pub fn is_stuck(cx: &Context, member: &Member) -> bool {
    stuck_for(cx, member).is_some()
}

pub fn stuck_for(cx: &Context, member: &Member) -> Option<Duration> {
    let flush = Duration::from_micros(cx.peers.reach(member)?.health().flush_us.into());
    (flush >= STUCK_AFTER).then_some(flush)
}

/// Whether the member has been frozen or erased, on a disk that is still there.
fn shows_end_of(answer: &Recalled, member: &Member) -> bool {
    answer.disk == member.disk && answer.tombstone >= member.id
}

/// Whether it was given for a member that is frozen.
fn is_final(answer: &Recalled) -> bool {
    let Some(copy) = &answer.copy else { return false };
    copy.members.iter().any(|it| it.id == copy.id && shows_end_of(answer, it))
}

impl Group {
    pub fn remembered(&self, cx: &Context) -> Remembered {
        let unapplied = (self.applied + 1..).map_while(|index| self.log().get(index));
        let vote = Vote { me: self.me, epoch: self.epoch(), voted_for: None };
        Remembered {
            last: self.log().last(),
            leads: self.leads(),
            is_in_doubt: cx.identity.doubts(self.volume),
            ..remembered(self.state(cx), vote, unapplied)
        }
    }
}

/// Answers for a shard on which the volume has no running replica. Of a copy in quarantine, only
/// what was applied is of use, since nobody can catch up with the rest.
pub fn answer_without_replica(cx: &mut Context, sender: ShardId, asked: &Envelope, recall: Recall) {
    let &Envelope { volume, from, epoch, .. } = asked;
    let copy = cx.store.state(volume);
    let copy = copy.map(|state| remembered(state, cx.store.vote(volume), std::iter::empty()));
    // A later member that has come and gone here knew more than the frozen one.
    let frozen = cx.identity.final_answer(volume).filter(|it| it.id == cx.store.tombstone(volume));
    let copy = copy.or_else(|| frozen.cloned());
    let body = answer(cx, volume, recall, copy);
    cx.send_envelope(sender, Envelope { volume, from, to: from, epoch, body });
}

pub fn answer(cx: &Context, volume: VolumeId, recall: Recall, copy: Option<Remembered>) -> Body {
    let (disk, tombstone) = (cx.disk(), cx.store.tombstone(volume));
    let Recall { boot, is_second, .. } = recall;
    Body::Recalled(Box::new(Recalled { boot, is_second, disk, tombstone, copy }))
}

pub fn remembered<'a>(
    state: &State,
    vote: Vote,
    unapplied: impl Iterator<Item = &'a Entry>,
) -> Remembered {
    let (mut pending, mut pending_at) = (Vec::new(), 0);
    for entry in unapplied {
        if let Record::Members(members) = &entry.record {
            pending.extend(members);
            pending_at = entry.stamp.index;
        }
    }
    Remembered {
        id: vote.me,
        epoch: vote.epoch,
        applied: state.applied,
        last: state.applied,
        members: state.members.clone(),
        pending,
        pending_at,
        leads: false,
        is_in_doubt: true,
    }
}
