//! What a target does with writes that too few of its replicas have room for.
//!
//! ENOSPC pauses a VM until someone resumes it, so there are two answers. It is `NoSpace` if the
//! replicas that lack room leave no majority. While one that is away or slow could still make one, a write
//! is dropped for its host to repeat. That holds up the host's later writes and trims, so after a few seconds
//! the answer is `NoSpaceYet`, and the host parks it.

use baton_proto::{Record, Refusal, Time, Version};

use super::edges;
use super::followers::Followers;
use super::need::Need;
use super::pending::Pending;
use crate::context::{Caller, Context};
use crate::replication::group::Group;
use crate::tuning::{JITTER, STUCK_AFTER};

#[derive(Default)]
pub struct Shortage {
    /// Since when writes of each [`Need`] have found no room.
    since: [Option<Time>; 2],
    /// The senders of writes that were dropped, and have yet to be told so.
    dropped: Vec<(Caller, Need)>,
}

impl Shortage {
    /// What the record needs, if too few replicas have that.
    pub fn unmet_need(
        &mut self,
        cx: &Context,
        group: &Group,
        followers: &Followers,
        record: &Record,
    ) -> Option<Need> {
        if self.has_room(cx, group, followers, Need::Growth) {
            return None;
        }
        Need::of(cx, group, record).filter(|&need| !self.has_room(cx, group, followers, need))
    }

    /// Whether a write is dropped, for its host to repeat once a silent peer is back or we have handed over.
    pub fn may_end(&mut self, cx: &Context, group: &Group, need: Need) -> bool {
        let since = *self.since[need as usize].get_or_insert(cx.now);
        // An overwrite does not begin anew a wait that the volume's growth has had already.
        let since = self.since[Need::Growth as usize].map_or(since, |it| it.min(since));
        need.is_met(cx, group, true) && cx.now - since < STUCK_AFTER
    }

    /// A host repeats all of its requests when one is turned away, so its latest is enough.
    pub fn note_dropped(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        caller: Caller,
        need: Need,
    ) {
        self.dropped
            .retain(|(earlier, its_need)| (earlier.party, *its_need) != (caller.party, need));
        self.dropped.push((caller, need));
        group.wake_after(cx, JITTER);
    }

    pub fn has_dropped(&self) -> bool {
        !self.dropped.is_empty()
    }

    pub fn take_dropped(&mut self) -> impl Iterator<Item = Caller> {
        self.dropped.drain(..).map(|(caller, _)| caller)
    }

    /// A full disk has room only for what is in the log, so the rest is dropped. Its senders are told
    /// to repeat it as soon as it can be either taken or refused.
    pub fn review(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        followers: &Followers,
        pending: &mut Pending,
    ) {
        for _ in 0..pending.waiting() {
            let (caller, record) = pending.dequeue(cx.budget_mut()).expect("they were counted");
            let record = edges::to_log(cx, group, record);
            match self.unmet_need(cx, group, followers, &record) {
                Some(need) => self.note_dropped(cx, group, caller, need),
                None => pending.enqueue(cx.budget_mut(), caller, record),
            }
        }
        for (caller, need) in std::mem::take(&mut self.dropped) {
            match !self.has_room(cx, group, followers, need) && self.may_end(cx, group, need) {
                true => self.note_dropped(cx, group, caller, need),
                false => group.route_here(cx, caller),
            }
        }
    }

    /// Without a majority in touch, a write waits or is turned away, whatever the room.
    fn has_room(&mut self, cx: &Context, group: &Group, followers: &Followers, need: Need) -> bool {
        let others_have = group.reaches_majority(cx, |peer| need.is_met_at(peer.health().space))
            && !followers.lean_on_a_full_disk(cx, group, need);
        // One burst can use up all of the room between two heartbeats.
        let we_have = need.is_met_at(cx.health().space)
            && (need == Need::Overwrite || need.is_met_at(cx.store.health(cx.now).space));
        let has_room = we_have && (others_have || !group.is_in_touch(cx));
        if has_room {
            self.since[..=need as usize].fill(None);
        }
        has_room
    }
}

/// The answer to a write that has found no room, and is dropped no longer.
pub fn refusal(cx: &Context, group: &Group, followers: &Followers, need: Need) -> Refusal {
    let may_park = cx.store.version() >= Version::PARKED_WRITES;
    match may_park && followers.may_yet_have_room(cx, group, need) {
        true => Refusal::NoSpaceYet,
        false => Refusal::NoSpace,
    }
}
