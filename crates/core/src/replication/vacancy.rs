//! A volume that lacks a voter passes its target to the replica that can reach the next one.
//!
//! A member catches up only from the target. So if the link between those two is cut, it would never get
//! the vote that is free. The other voter sees to that:
//!
//! ```text
//!  follower ── "do you miss this member? I hear it" ──▶ target ── if it does, it hands over ──▶ follower
//! ```

use baton_proto::health::Verdict;
use baton_proto::limits::REPLICAS;
use baton_proto::peer::{Body, Space};
use baton_proto::{Member, MemberRole, ReplicaId, Time};

use super::demotion::is_away;
use super::group::Group;
use crate::context::Context;
use crate::tuning::{RECENT, STUCK_AFTER};

/// A follower's part.
#[derive(Default)]
pub struct Vacancy {
    ask_at: Time,
}

impl Vacancy {
    /// Called each second. Returns whether it must be called again though nothing happens.
    pub fn watch(&mut self, cx: &mut Context, group: &Group, target: ReplicaId) -> bool {
        let votes = group.member(group.me).is_some_and(Member::is_voter);
        let Some(next) = best_in_reach(cx, group).filter(|_| votes) else { return false };
        let has_lasted =
            cx.peers.reach(&next).is_some_and(|it| cx.now - it.found_at() >= STUCK_AFTER);
        // One that is sick or full would only hand back.
        let is_fit = cx.verdict() == Verdict::Healthy && cx.health().space == Space::Ample;
        if has_lasted && is_fit && cx.now >= self.ask_at {
            self.ask_at = cx.now + RECENT;
            group.tell(cx, target, Body::Misses(next.id));
        }
        true
    }
}

/// Whether the target should hand over to a follower that hears this member. It must be a better one than
/// any that the target hears, so that two cuts can't pass the role to and fro.
pub fn is_worth_a_transfer(cx: &Context, group: &Group, id: ReplicaId) -> bool {
    let own_best = best_in_reach(cx, group).as_ref().map(has_voted);
    candidates(cx, group).any(|it| it.id == id && is_away(cx, it) && Some(has_voted(it)) > own_best)
}

fn best_in_reach(cx: &Context, group: &Group) -> Option<Member> {
    candidates(cx, group).filter(|it| cx.peers.reach(it).is_some()).copied().max_by_key(has_voted)
}

/// The members that would get the vote that is free, if they were current.
fn candidates<'a>(cx: &'a Context, group: &'a Group) -> impl Iterator<Item = &'a Member> {
    let voters = || group.members.iter().filter(|it| it.is_voter());
    group.members.iter().filter(move |it| {
        !it.is_voter()
            && voters().count() < REPLICAS
            && !voters().any(|voter| group.state(cx).placement.shares_failure_domain(it, voter))
    })
}

/// Such a member lacks only what it has missed, and a learner may lack everything.
fn has_voted(member: &Member) -> bool {
    member.role == MemberRole::Demoted
}
