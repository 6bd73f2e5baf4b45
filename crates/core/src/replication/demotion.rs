//! A volume stops counting a voter that has long been away, or unable to flush.
//!
//! ```text
//!            both others have missed it            the change is committed
//!  Voter ──────────────────────────────▶ Outgoing ─────────────────────────▶ Demoted
//!    ▲                                                                          │
//!    └── it follows the log again; or it is back, and a survivor is expelled ───┘
//! ```
//!
//! Every write then goes to the two survivors, so one that reboots needs only the other's word
//! (`doubt`). The change is joint, so both have logged it before either acts on it. In one step, a
//! survivor could commit writes with the absent member, forget them, and be cleared by the other.
//!
//! The price is that no quorum is left when a survivor goes down. Its vote passes to the demoted
//! member only at an operator's word: a survivor that returned could clear an old disk which had forgotten
//! that. Where every voter trusts flushes no reboot waits, so none is demoted. `journal/demotion.md`
//! has the arguments.

use std::time::Duration;

use baton_proto::admin::{AwaitedVoter, Report};
use baton_proto::peer::Body;
use baton_proto::planted::Bug;
use baton_proto::{Entry, Epoch, Member, Record, ReplicaId, Stamp, Succession, Time};
use baton_proto::{is_joint, is_quorum};

use super::Fate;
use super::doubt::{is_stuck, stuck_for};
use super::group::Group;
use super::reconfiguration::assert_quorums_meet;
use crate::context::Context;
use crate::peers::Touch;
use crate::store::Vote;
use crate::tuning::{RECENT, STUCK_AFTER};

/// How many reports may leave out a wait while the survivor rereads its copy. A small copy is so never
/// called a risk. No expulsion reaches the volume meanwhile, so this must leave time for one within P4.
const QUIET_REPORTS: u32 = 5;

/// A target's way to the next demotion or promotion.
#[derive(Default)]
pub struct Demoter {
    /// The moment that it has booked with its shard.
    turn: Option<Time>,
    /// When it may next ask the other survivor.
    ask_at: Time,
    question: Option<Question>,
}

/// Whether the other survivor misses a voter too. An answer holds for one demotion in one absence.
struct Question {
    absent: ReplicaId,
    asked_at: Time,
    is_seconded: bool,
    /// All that came in the same turn as the answer has been read. The member's heartbeat may be among that.
    is_ripe: bool,
}

impl Demoter {
    /// Whether a voter has been away for so long that the target should look at the members again.
    pub fn is_due(&self, cx: &Context, group: &Group) -> bool {
        cx.now >= self.ask_at && group.other_voters().any(|voter| is_overdue(cx, group, voter))
    }

    /// Whether to demote this voter now. The other survivor must miss it too, or one broken link
    /// would cost the volume a voter.
    pub fn may_demote(&mut self, cx: &mut Context, group: &mut Group, absent: &Member) -> bool {
        if self.question.as_ref().is_some_and(|it| it.is_seconded && !it.is_ripe) {
            return false;
        }
        // The inputs of one turn share a time, so a return at that of the question may have followed it.
        let is_seconded = self.question.take_if(|it| it.is_seconded).is_some_and(|it| {
            it.absent == absent.id
                && cx.now - it.asked_at < RECENT
                && cx.peers.get(absent.shard).is_some_and(|peer| peer.found_at() < it.asked_at)
        });
        if !is_overdue(cx, group, absent) {
            return false;
        }
        if !is_seconded && cx.now >= self.ask_at && self.has_turn(cx, group) {
            self.ask_at = cx.now + STUCK_AFTER.min(cx.absences.demote_after());
            self.question = Some(Question {
                absent: absent.id,
                asked_at: cx.now,
                is_seconded: false,
                is_ripe: false,
            });
            for survivor in group.other_voters().filter(|it| it.id != absent.id) {
                group.tell(cx, survivor.id, Body::Misses(absent.id));
            }
        }
        is_seconded
    }

    pub fn handle_seconded(&mut self, absent: ReplicaId) {
        if let Some(question) = &mut self.question {
            question.is_seconded |= question.absent == absent;
        }
    }

    /// Alarms ring after a turn's inputs. Returns whether an answer has just become ripe.
    pub fn handle_alarm(&mut self) -> bool {
        let answered = self.question.as_mut().filter(|it| it.is_seconded);
        answered.is_some_and(|it| !std::mem::replace(&mut it.is_ripe, true))
    }

    /// Paces the changes of a shard's volumes. If it is not yet this one's turn, it is woken for that.
    pub fn has_turn(&mut self, cx: &mut Context, group: &mut Group) -> bool {
        let turn = *self.turn.get_or_insert_with(|| cx.absences.book_change(cx.now));
        if turn > cx.now {
            group.wake_by(cx, turn);
        }
        self.turn.take_if(|turn| *turn <= cx.now).is_some()
    }
}

fn is_overdue(cx: &Context, group: &Group, voter: &Member) -> bool {
    let span = cx.absences.demote_after();
    would_demote(cx, group, voter, if Bug::DemotesEarly.is_planted() { span * 2 / 3 } else { span })
}

/// Whether the member has been of no use for `span`, and the volume would gain by its demotion.
fn would_demote(cx: &Context, group: &Group, member: &Member, span: Duration) -> bool {
    let others = || group.other_voters();
    missed_for(cx, member).or_else(|| stuck_for(cx, member)) >= Some(span)
        && !cx.peers.get(member.shard).is_some_and(|peer| peer.is_lost_in_haste(cx.now))
        && !(cx.absences.trusts_flushes() && others().all(|it| cx.identity.is_trusting(it.disk)))
        // From then on each write needs both survivors, even if this member is the first to recover.
        && Duration::from_micros(cx.health().flush_us.into()) < STUCK_AFTER
        && others().all(|it| it.id == member.id || !is_stuck(cx, it))
}

/// A follower's answer to the target's question. It needs less time, since it may have restarted.
pub fn second(cx: &mut Context, group: &Group, target: ReplicaId, absent: ReplicaId) {
    let is_due = |it: &Member| would_demote(cx, group, it, cx.absences.demote_after() / 2);
    if group.member(absent).is_some_and(is_due) && !cx.identity.doubts(group.volume) {
        group.tell(cx, target, Body::MissesToo(absent));
    }
}

/// Whether the member has been out of reach for longer than a restart or a glitch takes.
pub fn is_away(cx: &Context, member: &Member) -> bool {
    missed_for(cx, member) > Some(STUCK_AFTER)
}

/// How long the member has been out of reach, if it is.
pub fn missed_for(cx: &Context, member: &Member) -> Option<Duration> {
    let peer = cx.peers.get(member.shard).filter(|peer| peer.touch() == Touch::Lost)?;
    Some(cx.absences.missed_for(member.shard, peer.found_at()))
}

/// Passes the vote of an expelled survivor to the demoted member, or a learner. No quorum is left to
/// commit that, so this is the one change of members that is made without one.
#[derive(Default)]
pub struct Reinstatement {
    /// The last voter whose shard has said that it is frozen or erased.
    ended: Option<ReplicaId>,
    /// For how many reports in a row the volume has waited for the other survivor.
    reports_waited: u32,
}

impl Reinstatement {
    pub fn handle_ended(&mut self, cx: &mut Context, group: &mut Group, id: ReplicaId) {
        if group.member(id).is_some_and(Member::is_voter) && self.ended.replace(id) != Some(id) {
            group.wake_now(cx);
        }
    }

    /// Called each second. It names the survivor that the volume waits for, if the demoted member is
    /// back and could take its place. A replica in doubt may have heard of later members, `latest`.
    pub fn watch(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        latest: Option<&[Member]>,
        report: &mut Report,
    ) {
        let is_lost = |it: &Member| self.ended == Some(it.id) || cx.peers.has_other_disk(it);
        let is_down = |it: &Member| is_lost(it) || cx.peers.reach(it).is_none() || is_stuck(cx, it);
        // A word that was overtaken by the member's return must not decide a later wait.
        let is_back = |it: &&Member| cx.absences.is_expelled(group.volume, it.id) && !is_down(it);
        if let Some(member) = group.members.iter().find(is_back) {
            return cx.absences.forget_expelled(group.volume, member.id);
        }
        let members = latest.unwrap_or(&group.members);
        if succession(cx, group, members, |it| is_gone(cx, group, it)).is_some() {
            group.wake_now(cx);
        } else if let Some(Succession { gone, .. }) = succession(cx, group, members, is_down) {
            // An expulsion would leave this copy as the only one, so it must have no rot that nobody has found.
            if self.reports_waited == 0 {
                cx.store.set_rereading(group.volume, true);
            }
            self.reports_waited += 1;
            let is_rereading = cx.store.is_rereading(group.volume);
            let is_unfit = !(group.is_whole && cx.store.is_sound(group.volume))
                || cx.identity.doubts(group.volume);
            if is_unfit || !is_rereading || self.reports_waited > QUIET_REPORTS {
                report.add_awaited_voter(AwaitedVoter {
                    shard: gone.shard,
                    is_lost: is_lost(&gone),
                    may_have_last_copy: is_unfit || is_rereading,
                    members: vec![(group.volume, gone.id)],
                });
            }
        } else if std::mem::take(&mut self.reports_waited) > 0 {
            cx.rereads.stop_unless_wanted(&mut cx.store, group.volume);
        }
    }

    /// Returns whether it has changed the members.
    pub fn handle_alarm(&self, cx: &mut Context, group: &mut Group) -> bool {
        let Some(succession) = succession(cx, group, &group.members, |it| is_gone(cx, group, it))
        else {
            return false;
        };
        if is_joint(&group.members) {
            // The outgoing member may have committed writes that we lack. So the two of us end the
            // joint configuration by the old side's majority, which meets every quorum that could be.
            group.count_votes_as(cx, succession.with_heir(&group.members));
            group.wake_now(cx);
        } else if !cx.identity.doubts(group.volume) && group.is_flushed() {
            commit_alone(cx, group, succession);
        } else {
            return false;
        }
        true
    }
}

fn is_gone(cx: &Context, group: &Group, member: &Member) -> bool {
    cx.absences.is_expelled(group.volume, member.id)
        || (Bug::VoteReturnsUnasked.is_planted() && cx.peers.reach(member).is_none())
}

/// `None` unless this replica has a vote, and the heir is in reach.
fn succession(
    cx: &Context,
    group: &Group,
    members: &[Member],
    is_gone: impl Fn(&Member) -> bool,
) -> Option<Succession> {
    let votes = members.iter().any(|it| it.id == group.me && it.is_voter());
    if !votes || members.iter().all(Member::is_new_voter) {
        return None;
    }
    Succession::find(
        members,
        &group.state(cx).placement,
        |it| it.id != group.me && is_gone(it),
        |it| it.id == group.me || cx.peers.reach(it).is_some(),
    )
}

/// One of two voters is in every quorum. So its log has all that is committed, and no target can have
/// dropped any of the rest. That holds up to the next change of members, after which it looks again.
fn commit_alone(cx: &mut Context, group: &mut Group, succession: Succession) {
    let (volume, me) = (group.volume, group.me);
    let logged = &group.state(cx).members;
    assert!(!is_quorum(logged, |it| it.id != me), "{logged:?} could commit without {me}");
    group.fate = Fate::Reload;
    for entry in cx.store.unapplied(volume) {
        cx.store.apply(volume);
        if matches!(entry.record, Record::Members(_)) {
            return;
        }
    }
    tracing::warn!(%volume, ?succession, "a voter is expelled; another member takes its vote");
    cx.stats.reinstatements += 1;
    cx.absences.forget_expelled(volume, succession.gone.id);
    // Nobody can have led in this epoch without our vote.
    let epoch = Epoch(group.epoch().0 + 1);
    cx.store.save_vote(volume, Vote { me, epoch, voted_for: Some(me) });
    // Each entry changes one vote, so the log is an ordinary one wherever a crash cuts it.
    let three = succession.with_heir(&group.members);
    let two = succession.without_gone(&three);
    assert_quorums_meet(&group.state(cx).members, &three);
    assert_quorums_meet(&three, &two);
    // It may be on the node of the one that is gone, which votes no more.
    assert_ne!(succession.heir.shard.node, cx.id.node, "this node would be a quorum");
    for (index, members) in (group.log().last().index + 1..).zip([three, two]) {
        let entry = Entry { stamp: Stamp { epoch, index }, record: Record::Members(members) };
        cx.store.append(volume, entry);
        cx.store.apply(volume);
    }
}
