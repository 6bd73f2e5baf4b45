//! The background pass over what a replica lacks: the gaps that a snapshot left, and damage.
//!
//! It goes over the incomplete extents in order and has `blocks` fetch a few at a time, so its sources
//! set the pace. From the outcomes it tells whether the replica counts as repaired, and when to look
//! again. Once it has no room for a patch, it goes over the gaps for their trims alone.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_proto::peer::{Space, Want};
use baton_proto::planted::Bug;
use baton_proto::{Entry, Extent, Member, MemberRole, Record, ShardId, Time};

use super::group::Group;
use crate::blocks::{Fetched, Verdict};
use crate::context::Context;
use crate::flow::FETCHES_PER_VOLUME;
use crate::need::{Cause, Need};
use crate::tuning::{AWAY_FOR_GOOD, FETCH_TIME, LIST_MAX, RETRY_HOPELESS_AFTER, pause_after};

/// The longest between two passes over what a drive fails to read.
const PAUSE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
enum Pass {
    #[default]
    None,
    /// In the shard's queue; this is the next extent to look at.
    At(Extent),
    /// The same, but out of the queue until one of its fetches ends.
    Full(Extent),
    /// Every fetch has been started.
    Ending,
    Due(Time),
}

#[derive(Default)]
pub struct Repair {
    /// The extents that the pass is fetching.
    fetching: Vec<Extent>,
    pass: Pass,
    /// This pass has left something that another might mend.
    postponed: bool,
    /// Or something that is only out of reach or unreadable.
    is_unsure: bool,
    /// When a gap was first left open for a source that is away.
    away_since: Option<Time>,
    /// Since when fetches have left blocks that our drives fail to read, and have mended nothing.
    in_vain_since: Option<Time>,
    /// Until then new damage waits for the next pass. A drive that fails every read reports some all the time.
    rests_until: Time,
    trims: TrimSearch,
}

/// A full replica's way through its gaps. Most of each patch is thrown away, so it goes only once.
#[derive(Default)]
struct TrimSearch {
    next: Extent,
    /// The extents before that whose fetch has brought nothing: in this pass, and in earlier ones.
    missed: BTreeSet<Extent>,
    due_again: BTreeSet<Extent>,
}

impl TrimSearch {
    /// The next extent that may hold data which has been trimmed. It gives up after a turn's worth.
    fn advance(&mut self, cx: &Context, group: &Group) -> Option<Extent> {
        let wants = std::iter::from_fn(|| {
            let want = cx.store.next_missing_block(group.volume, self.next)?;
            self.next = want.extent + 1;
            Some(want)
        });
        wants
            .take(LIST_MAX)
            .find(may_hide_trims)
            .map(|want| want.extent)
            .or_else(|| self.due_again.pop_first())
    }
}

impl Repair {
    /// There may be new missing blocks, or new hope for old ones.
    pub fn look_for_missing_blocks(&mut self, cx: &mut Context, group: &mut Group) {
        match self.pass {
            Pass::At(_) | Pass::Full(_) | Pass::Ending => self.postponed = true,
            Pass::None | Pass::Due(_) => {
                (self.pass, self.postponed, self.is_unsure) = (Pass::At(0), false, false);
                enqueue(cx, group, false);
            }
        }
    }

    /// A source may have gone, or come back.
    pub fn handle_peers_changed(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        changed: &[ShardId],
    ) {
        match self.pass {
            Pass::Due(_) => self.look_for_missing_blocks(cx, group),
            // It may now have fewer copies. Its old place in the queue does no harm.
            Pass::At(_) if sources(group).any(|it| changed.contains(&it.shard)) => {
                enqueue(cx, group, false)
            }
            _ => {}
        }
    }

    pub fn handle_damage(&mut self, cx: &mut Context, group: &mut Group) {
        group.repaired &= cx.store.is_sound(group.volume);
        match &mut self.pass {
            Pass::Due(at) if cx.now < self.rests_until => {
                *at = self.rests_until;
                group.wake_by(cx, *at);
            }
            _ => self.look_for_missing_blocks(cx, group),
        }
    }

    /// The shard has room for one more background fetch, and it is this volume's turn.
    pub fn next(&mut self, cx: &mut Context, group: &mut Group) {
        let Pass::At(from) = self.pass else { return };
        let has_source = sources(group).any(|peer| cx.peers.reach(peer).is_some())
            || group.origin_version(cx).is_some();
        let missing_block = cx.store.next_missing_block(group.volume, from);
        // Without room it goes on until a patch needs some. Those of missed overwrites don't.
        if let Some(want) = &missing_block {
            group.waits_for_room = !cx.store.has_room_to_fetch(group.volume, want.extent)
                && (group.waits_for_room || cx.health().space == Space::Exhausted);
        }
        let mut next = missing_block.map(|want| want.extent);
        let mut resume_at = None;
        if group.waits_for_room && next.is_some() {
            // Damage can keep room from being freed: a log's slabs, or a deleted snapshot's layer.
            self.postponed = true;
            let may_merge = cx.health().space < Space::Exhausted;
            next = cx.store.next_damaged(group.volume, from).filter(|_| may_merge);
            if next.is_none() && has_source {
                (next, resume_at) = (self.trims.advance(cx, group), Some(from));
                group.seeks_trims |= next.is_some();
            }
        }
        match next {
            Some(extent) if has_source => {
                self.pass = Pass::Full(resume_at.unwrap_or(extent + 1));
                self.fetching.push(extent);
                cx.repairs_mut().note_started();
                cx.need(group.volume, Need::Extent(extent, Cause::Repair));
                self.resume_pass(cx, group);
            }
            left => {
                self.postponed |= left.is_some();
                self.pass = Pass::Ending;
                self.maybe_end_pass(cx, group);
            }
        }
    }

    /// The log's writes fill a replica that is being built, even while no patch comes. So it says that
    /// it waits for room as soon as there is none, and the target then spares it those.
    ///
    /// Returns how many of the entries it may take. A write to an extent that it has yet to copy
    /// needs room as that copy would, whatever the target has heard. A demoted member that inherits a
    /// vote hears of that in a snapshot, so no write that it has refused stands in the way.
    pub fn check_room_to_build(cx: &Context, group: &mut Group, entries: &[Entry]) -> usize {
        let (store, volume) = (&cx.store, group.volume);
        if group.member(group.me).is_none_or(Member::is_voter) {
            return entries.len();
        }
        let lacks_room = |extent| !store.has_room_to_fetch(volume, extent);
        let refused = entries.iter().position(|entry| match entry.record {
            Record::Write { blocks, .. } => {
                lacks_room(blocks.extent())
                    && store.missing_block(volume, blocks.extent()).is_some()
                    && !store.is_overwrite(volume, blocks)
            }
            _ => false,
        });
        group.waits_for_room |= refused.is_some()
            || store.next_missing_block(volume, 0).is_some_and(|want| lacks_room(want.extent));
        refused.unwrap_or(entries.len())
    }

    /// The fetch of an extent has ended, whoever began it.
    pub fn handle_fetched(&mut self, cx: &mut Context, group: &mut Group, fetched: Fetched) {
        let Fetched { extent, verdict, origin, has_filled, lacks_room } = fetched;
        let ended = self.fetching.extract_if(.., |it| *it == extent).count();
        cx.repairs_mut().note_ended(ended);
        self.resume_pass(cx, group);

        let missing_block = cx.store.missing_block(group.volume, extent);
        if origin == Some(Verdict::Lost) || (has_filled && missing_block.is_none()) {
            group.fill_stalled_since = None;
        } else if origin.is_some()
            && (missing_block.is_some() || cx.store.is_unfilled(group.volume, extent))
        {
            group.note_fill_in_vain(cx);
        }
        if missing_block.is_none() {
            self.in_vain_since = None;
        } else if cx.store.has_unread(group.volume, extent) {
            self.in_vain_since.get_or_insert(cx.now);
        }
        if let Some(missing_block) = missing_block {
            // A replica that lacks whole writes is no stand-in for one that is only restarting.
            let is_awaited = verdict == Verdict::Away
                && !missing_block.gaps.is_empty()
                && cx.now - *self.away_since.get_or_insert(cx.now) < AWAY_FOR_GOOD;
            self.postponed |= verdict == Verdict::Postponed || is_awaited;
            self.is_unsure |= verdict != Verdict::Lost;
            group.has_lost_blocks |= verdict.is_hopeless();
            group.waits_for_room |= lacks_room;
            let is_passed = ended > 0 && extent < self.trims.next && may_hide_trims(&missing_block);
            if is_passed && !lacks_room && !verdict.is_hopeless() {
                self.trims.missed.insert(extent);
            }
            // A fill may bring damage, which no pass would come to.
            if has_filled || matches!(self.pass, Pass::None) {
                group.repaired = false;
                self.look_for_missing_blocks(cx, group);
            }
        } else if verdict == Verdict::Sound && !has_filled {
            cx.repairs_mut().note_repaired();
        }
        self.maybe_end_pass(cx, group);
    }

    pub fn handle_alarm(&mut self, cx: &mut Context, group: &mut Group) {
        match self.pass {
            Pass::Due(at) if at <= cx.now => self.look_for_missing_blocks(cx, group),
            Pass::Due(at) => group.wake_by(cx, at),
            _ => {}
        }
    }

    pub fn retire(&self, cx: &mut Context) {
        cx.repairs_mut().note_ended(self.fetching.len());
    }

    fn resume_pass(&mut self, cx: &mut Context, group: &Group) {
        if let Pass::Full(next) = self.pass
            && self.fetching.len() < FETCHES_PER_VOLUME
        {
            self.pass = Pass::At(next);
            enqueue(cx, group, true);
        }
    }

    fn maybe_end_pass(&mut self, cx: &mut Context, group: &mut Group) {
        if !matches!(self.pass, Pass::Ending) || !self.fetching.is_empty() {
            return;
        }
        let is_sound = cx.store.is_sound(group.volume);
        self.postponed |= cx.store.is_verifying(group.volume);
        // What nobody can give must not keep a rebuilt replica from ever taking its place.
        let repaired = is_sound || !self.postponed;
        if repaired && !group.repaired && !Bug::WholeBeforeDurable.is_planted() {
            group.logged_at = cx.store.sync();
            group.repaired_at = group.logged_at;
        }
        group.repaired = repaired;
        group.has_lost_blocks &= !is_sound;
        group.waits_for_room &= !is_sound;
        self.away_since.take_if(|_| is_sound);
        if is_sound {
            self.trims = TrimSearch::default();
        }
        let TrimSearch { next, missed, due_again } = &mut self.trims;
        due_again.append(missed);
        group.seeks_trims = group.waits_for_room
            && (!due_again.is_empty()
                || cx.store.next_missing_block(group.volume, *next).is_some());
        self.pass = Pass::None;
        self.in_vain_since.take_if(|_| is_sound);
        let in_vain_for = self.in_vain_since.map_or(Duration::ZERO, |since| cx.now - since);
        self.rests_until = cx.now + pause_after(in_vain_for, PAUSE_MAX);
        if !is_sound {
            let wait = match repaired {
                false => FETCH_TIME / 4,
                true if self.is_unsure => FETCH_TIME,
                true => RETRY_HOPELESS_AFTER,
            };
            let at = self.rests_until.max(cx.now + wait);
            self.pass = Pass::Due(at);
            group.wake_by(cx, at);
        }
    }
}

/// An extent that has never been copied has next to nothing to free.
fn may_hide_trims(want: &Want) -> bool {
    want.gaps.first().is_some_and(|gap| gap.start > 1)
}

fn sources(group: &Group) -> impl Iterator<Item = &Member> {
    group.members.iter().filter(|member| member.id != group.me)
}

fn is_learner(member: &Member) -> bool {
    member.role == MemberRole::Learner
}

/// Volumes with the fewest copies are repaired first.
fn enqueue(cx: &mut Context, group: &Group, has_begun: bool) {
    let is_copy = |source: &&Member| !is_learner(source) && cx.peers.reach(source).is_some();
    let copies = sources(group).filter(is_copy).count();
    cx.repairs_mut().push(group.volume, copies, has_begun);
}
