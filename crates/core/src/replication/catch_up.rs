//! How a replica that has fallen behind the target's log, or a new one, rejoins it.
//!
//! The target sends it a snapshot, which carries no data: only the volume's state, and a list of
//! the extents that have changed. The replica notes that those have a gap, and follows the log at
//! once. So after one round trip it counts toward a majority for new writes. `repair` then fills
//! the gaps.

use baton_proto::peer::{Body, CatchUp, Envelope};
use baton_proto::{Index, ReplicaId, ShardId, Since, State, VolumeId};

use super::Fate;
use super::group::Group;
use crate::context::Context;
use crate::store::Vote;

/// Whether the message would have a new member begin from data here that is not the volume's.
pub fn would_join_diverged(cx: &Context, envelope: &Envelope) -> bool {
    let (Body::Snapshot(CatchUp { state, .. }), Some(ours)) =
        (&envelope.body, cx.store.state(envelope.volume))
    else {
        return false;
    };
    // The later epoch is the one that the volume has gone on in.
    state.applied.epoch > ours.applied.epoch && ours.has_diverged_from(state)
}

/// Handles a message for a replica that this shard doesn't have. Returns whether it does now.
pub fn join(cx: &mut Context, sender: ShardId, envelope: &Envelope) -> bool {
    let &Envelope { volume, from, to: me, epoch, .. } = envelope;
    let answer = |cx: &mut Context, body| {
        cx.send_envelope(sender, Envelope { volume, from: me, to: from, epoch, body });
        false
    };
    let applied = cx.store.state(volume).map_or(0, |state| state.applied.index);
    let CatchUp { state, since, changed, footprint_bytes } = match &envelope.body {
        Body::Append { .. } | Body::Snapshot(_) | Body::VoteRequest(_)
            if me <= cx.store.tombstone(volume) =>
        {
            return answer(cx, Body::Gone);
        }
        Body::Append { .. } => return answer(cx, Body::Absent { applied }),
        Body::Snapshot(snapshot) => snapshot,
        Body::VoteRequest(_) if is_latecomer(cx, volume, me) => {
            return answer(cx, Body::Absent { applied });
        }
        Body::Introduce(snapshot) if is_latecomer(cx, volume, me) => snapshot,
        _ => return false,
    };
    let is_ours = state.member(me).is_some_and(|member| cx.is_home_of(member));
    if !is_ours || applied > state.applied.index {
        return false;
    }
    // Whatever a former member applied here was committed, so it is a sound base, even on an old
    // disk. Two of version 18's histories may have the same number, and then neither gives way.
    if cx
        .store
        .state(volume)
        .is_some_and(|ours| ours.salvaged_at != state.salvaged_at || ours.has_diverged_from(state))
    {
        return false;
    }
    if *since > applied {
        return answer(cx, Body::Absent { applied });
    }
    let vote = Vote { me, epoch, voted_for: Some(from) };
    cx.identity.doubt_newcomer(&mut cx.store, volume, state.founding_run(me));
    cx.store.install(volume, vote, State::clone(state), changed);
    footprint_bytes.0.inspect(|&bytes| cx.store.expect_size(volume, bytes));
    cx.stats.snapshots_installed += 1;
    true
}

/// Whether this may be a founder or an heir that has yet to be set up, and so has promised nothing.
///
/// A disk that has lost the replica looks the same. But an empty one is not the disk that the
/// members name, and on one that has rebooted since the creation the new replica begins in doubt.
/// An heir begins in doubt on a disk that has ever rebooted.
fn is_latecomer(cx: &Context, volume: VolumeId, me: ReplicaId) -> bool {
    me > cx.store.tombstone(volume) && cx.store.state(volume).is_none()
}

/// Sets up a latecomer when there is no target to do it. Any replica's applied state will serve,
/// since all of that is committed.
pub fn introduce(cx: &mut Context, group: &Group, latecomer: ReplicaId) {
    let introduction = Body::Introduce(snapshot(cx, group, 0));
    group.tell(cx, latecomer, introduction);
}

/// For a replica that has applied the entries up to `since`.
pub fn snapshot(cx: &Context, group: &Group, since: Index) -> CatchUp {
    CatchUp {
        state: Box::new(group.state(cx).clone()),
        since,
        changed: cx.store.changed_since(group.volume, since),
        footprint_bytes: Since(Some(cx.store.footprint_bytes(group.volume))),
    }
}

/// Takes a snapshot from the current target, and answers it.
pub fn install(cx: &mut Context, group: &mut Group, target: ReplicaId, snapshot: CatchUp) {
    let CatchUp { state, since, changed, footprint_bytes } = snapshot;
    // We may have acknowledged some of our unapplied entries, which makes ours one of only two
    // copies. So all that the snapshot shows to be committed are applied, not dropped.
    let agrees = |&index: &Index| {
        group.log().get(index).is_some_and(|e| state.epoch_at(index) == Some(e.stamp.epoch))
    };
    if let Some(committed) = (group.committed() + 1..).take_while(agrees).last() {
        group.commit_to(committed);
    }
    group.apply_up_to(cx, Index::MAX);

    // The target learns from the answer that we have diverged.
    let up_to = state.applied.index;
    if (since..up_to).contains(&group.applied) && !group.state(cx).has_diverged_from(&state) {
        let (vote, applied) = (cx.store.vote(group.volume), state.applied);
        group.logged_at = cx.store.install(group.volume, vote, *state, &changed);
        footprint_bytes.0.inspect(|&bytes| cx.store.expect_size(group.volume, bytes));
        (group.applied, group.applied_in) = (up_to, applied.epoch);
        group.repaired = cx.store.is_sound(group.volume);
        group.review_copy(cx);
        group.fate = Fate::Reload;
        cx.stats.snapshots_installed += 1;
    }
    group.tell(cx, target, group.appended(group.applied, None));
}
