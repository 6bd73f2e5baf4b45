//! A replica that is full and behind frees the data that the volume no longer has.
//!
//! It is spared the log, so it doesn't know of trims that came while it was away. While the other two
//! voters are whole, the target tells it the size of a whole copy. If that is smaller by enough, it asks
//! which extents have changed. `repair` then takes their trims, and spends that room on the missed writes.
//! Otherwise it keeps its old copy, since a salvage can read that, but can't read gaps.
//!
//! A member that has no vote and gains nothing so is dropped, and built anew in the same place, if its
//! shard could then hold all that it should. So is any whose trims have stopped its shard.
//!
//! ```text
//!  Voter ── it agrees ──▶ demoted, jointly ──▶ removed, and erased ──▶ added anew, as demoted
//! ```
//!
//! A voter's successor is not a learner, so that it is the first to inherit a vote (`demotion`).

use std::time::Duration;

use baton_proto::peer::{Body, Space};
use baton_proto::room::reservable;
use baton_proto::{Member, ReplicaId, Since, Time};

use super::group::Group;
use super::reconfiguration::{Change, Configuration};
use crate::context::Context;
use crate::tuning::STUCK_AFTER;

/// A copy of which this share is data that the volume no longer has can catch up on a node that stays
/// full, even if its guest writes on for a while.
const STALE_SHARE: u64 = 4;

/// A target's part.
#[derive(Default)]
pub struct Renewal {
    offer_at: Time,
    /// The member that has agreed, until its successor is added.
    agreed: Option<Member>,
}

impl Renewal {
    pub fn is_due(&self, cx: &Context, group: &Group) -> bool {
        cx.now >= self.offer_at && group.members.iter().any(|it| is_full(cx, it))
    }

    pub fn handle_agreed(&mut self, group: &Group, id: ReplicaId) {
        self.agreed = group.member(id).copied().or(self.agreed);
    }

    /// Whether this member is to erase its copy, though it is on a shard that is placed.
    pub fn erases(&self, id: ReplicaId) -> bool {
        self.agreed.is_some_and(|it| it.id == id)
    }

    /// Makes an offer or takes the next step, given the change that the placement calls for.
    /// `is_told` is whether every member that was removed has been dismissed.
    pub fn next_change(
        &mut self,
        cx: &mut Context,
        group: &Group,
        configuration: &Configuration,
        (planned, is_told): (Option<Change>, bool),
    ) -> Option<Change> {
        match (planned, self.agreed) {
            // Its successor would otherwise begin from its data.
            (Some(Change::Add(new)), Some(old)) if new.shard == old.shard && !old.is_voter() => {
                self.agreed.take_if(|_| is_told)?;
                return Some(Change::Add(Member { role: old.role, ..new }));
            }
            (Some(_), _) => return planned,
            (None, _) => {}
        }
        let laggard = configuration.spare_laggard(group.me).filter(|it| is_full(cx, it));
        self.agreed = laggard.filter(|it| self.erases(it.id));
        if let Some(member) = self.agreed {
            return Some(if member.is_voter() { Change::Demote } else { Change::Remove }(
                member.id,
            ));
        }
        if cx.now >= self.offer_at {
            self.offer_at = cx.now + STUCK_AFTER;
            let (to, footprint_bytes) = (laggard?.id, cx.store.footprint_bytes(group.volume));
            let replaced_base_bytes = Since(cx.store.base_share(group.volume).replaced_bytes);
            group.tell(cx, to, Body::MayRenew { footprint_bytes, replaced_base_bytes });
        }
        None
    }
}

fn is_full(cx: &Context, member: &Member) -> bool {
    cx.peers.reach(member).is_some_and(|peer| peer.health().space > Space::Ample)
}

/// A follower's answer to the offer. The target's copy takes `whole_bytes`, of which it has `replaced` so
/// much of its base.
pub fn consider(
    cx: &mut Context,
    group: &Group,
    target: ReplicaId,
    whole_bytes: u64,
    replaced: u64,
) {
    let (own_bytes, base) =
        (cx.store.footprint_bytes(group.volume), cx.store.base_share(group.volume));
    let (own_bytes, whole_bytes) = match base.is_shared {
        true => (own_bytes, whole_bytes),
        false => (
            own_bytes - base.replaced_bytes,
            whole_bytes.saturating_sub(replaced.max(base.replaced_bytes)),
        ),
    };
    let is_stale = own_bytes.saturating_sub(whole_bytes) > own_bytes / STALE_SHARE;
    // Each trim of a block that it has yet to copy takes room in its map. Those can outgrow the room that
    // is kept for a checkpoint, and the shard then commits nothing, though its drives are idle.
    let is_choked = Duration::from_micros(cx.health().flush_us.into()) >= STUCK_AFTER
        && !cx.store.usage().waits_for_drive
        && cx.store.incomplete_extents(group.volume) > 0;
    let usage = cx.store.usage();
    let free_bytes = reservable(usage.capacity_bytes, usage.headroom_bytes) as i128
        - i128::from(usage.used_bytes);
    let growth = i128::from(whole_bytes) - i128::from(own_bytes);
    let would_fit = cx.outlook.would_fit(cx.now, group.volume, growth, free_bytes);
    let is_voter = group.member(group.me).is_some_and(Member::is_voter);
    if (is_stale && would_fit && !is_voter && !group.seeks_trims) || is_choked {
        tracing::warn!(volume = %group.volume, "this copy is full and behind, and is to be built anew");
        group.tell(cx, target, Body::Renew);
    } else if (is_stale || (would_fit && growth < 0))
        && cx.outlook.may_ask_for_changes(cx.now, group.volume, !group.seeks_trims)
    {
        group.tell(cx, target, Body::Absent { applied: group.applied });
    }
}
