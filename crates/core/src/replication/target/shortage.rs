//! What a target does with writes that too few of its replicas have room for.
//!
//! ENOSPC pauses a VM until someone resumes it, so there are two answers. It is `NoSpace` if the
//! replicas that lack room leave no majority. While one that is away or slow could still make one, a write
//! is dropped for its host to repeat. That holds up the host's later writes and trims, so after a few seconds
//! the answer is `NoSpaceYet`, and the host parks it.

use baton_proto::peer::Patch;
use baton_proto::{Blocks, Record, Refusal, ReplicaId, Time, Version};

use super::edges;
use super::followers::Followers;
use super::need::Need;
use super::overwrites::Overwrites;
use super::pending::Pending;
use super::transfer::awaits_successor;
use crate::context::{Caller, Context};
use crate::replication::group::Group;
use crate::tuning::{JITTER, STUCK_AFTER};

#[derive(Default)]
pub struct Shortage {
    /// Since when writes of each [`Need`] have found no room.
    since: [Option<Time>; 2],
    /// The senders of writes that were dropped, and have yet to be told so.
    dropped: Vec<(Caller, Need)>,
    overwrites: Option<Box<Overwrites>>,
}

/// Why a record can't be logged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    /// Too few replicas have this.
    Room(Need),
    /// It is an overwrite, and a full follower has yet to say whether it has those blocks.
    Answer,
}

impl Shortage {
    pub fn lack(
        &mut self,
        cx: &mut Context,
        group: &Group,
        followers: &Followers,
        record: &Record,
    ) -> Option<Lack> {
        if self.has_room(cx, group, followers, Need::Growth) {
            self.overwrites = None;
            return None;
        }
        let need = Need::of(cx, group, record)?;
        match (need, record) {
            _ if self.has_room(cx, group, followers, need) => None,
            (Need::Overwrite, &Record::Write { blocks, .. }) => {
                self.lack_for_overwrite(cx, group, followers, blocks)
            }
            _ => Some(Lack::Room(need)),
        }
    }

    /// Only full followers that are behind could make a majority, if any can.
    fn lack_for_overwrite(
        &mut self,
        cx: &mut Context,
        group: &Group,
        followers: &Followers,
        blocks: Blocks,
    ) -> Option<Lack> {
        self.overwrites.take_if(|it| !it.is_current(cx, group));
        let known = self.overwrites.get_or_insert_with(|| Box::new(Overwrites::new(cx, group)));
        let fits = |unless_known| {
            let fits_behind = |id| known.fits(id, blocks).unwrap_or(unless_known);
            is_met(cx, group, followers, Need::Overwrite, fits_behind)
        };
        if fits(false) {
            return None;
        }
        let mut is_awaited = false;
        if fits(true) {
            for member in Vec::from_iter(followers.full_and_behind(cx, group)) {
                is_awaited |= known.fits(member.id, blocks).is_none()
                    && known.ask(cx, group, &member, blocks);
            }
        }
        Some(if is_awaited { Lack::Answer } else { Lack::Room(Need::Overwrite) })
    }

    pub fn handle_patch(&mut self, cx: &Context, group: &Group, from: ReplicaId, patch: &Patch) {
        if let Some(overwrites) = &mut self.overwrites {
            overwrites.handle_patch(cx, group, from, patch);
        }
    }

    pub fn free_buffers(&mut self) {
        self.overwrites = None;
    }

    /// Whether a write is dropped, for its host to repeat once a silent peer is back or we have handed over.
    pub fn may_end(&mut self, cx: &Context, group: &Group, need: Need) -> bool {
        let since = *self.since[need as usize].get_or_insert(cx.now);
        // An overwrite does not begin anew a wait that the volume's growth has had already.
        let since = self.since[Need::Growth as usize].map_or(since, |it| it.min(since));
        need.is_met(cx, group, true)
            && (cx.now - since < STUCK_AFTER || awaits_successor(cx, group, since))
    }

    /// Since when writes have found no room.
    pub fn since(&self) -> Option<Time> {
        self.since.into_iter().flatten().min()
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
            match self.lack(cx, group, followers, &record) {
                Some(Lack::Room(need)) => self.note_dropped(cx, group, caller, need),
                Some(Lack::Answer) | None => pending.enqueue(cx.budget_mut(), caller, record),
            }
        }
        for (caller, need) in std::mem::take(&mut self.dropped) {
            match !self.has_room(cx, group, followers, need) && self.may_end(cx, group, need) {
                true => self.note_dropped(cx, group, caller, need),
                false => group.route_here(cx, caller),
            }
        }
    }

    /// The answer to a write that has found no room, and is dropped no longer.
    pub fn refusal(
        &self,
        cx: &Context,
        group: &Group,
        followers: &Followers,
        (need, record): (Need, &Record),
    ) -> Refusal {
        let may_fit = |id| match (&self.overwrites, record) {
            (Some(known), &Record::Write { blocks, .. }) => known.fits(id, blocks) != Some(false),
            _ => false,
        };
        let may_park = cx.store.version() >= Version::PARKED_WRITES;
        match may_park && followers.may_yet_have_room(cx, group, need, may_fit) {
            true => Refusal::NoSpaceYet,
            false => Refusal::NoSpace,
        }
    }

    /// For any blocks.
    fn has_room(&mut self, cx: &Context, group: &Group, followers: &Followers, need: Need) -> bool {
        let has_room = is_met(cx, group, followers, need, |_| false);
        if has_room {
            self.since[..=need as usize].fill(None);
        }
        has_room
    }
}

/// Without a majority in touch, a write waits or is turned away, whatever the room. `fits_behind` is
/// whether a follower that is behind has the blocks of an overwrite.
fn is_met(
    cx: &Context,
    group: &Group,
    followers: &Followers,
    need: Need,
    fits_behind: impl Fn(ReplicaId) -> bool,
) -> bool {
    let others_have = group.reaches_majority(cx, |peer| need.is_met_at(peer.health().space))
        && !followers.lean_on_a_full_disk(cx, group, need, fits_behind);
    // One burst can use up all of the room between two heartbeats.
    let we_have = need.is_met_at(cx.health().space)
        && (need == Need::Overwrite || need.is_met_at(cx.store.health(cx.now).space));
    we_have && (others_have || !group.is_in_touch(cx))
}
