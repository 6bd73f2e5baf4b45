//! The fetch of all that a copy lacks of one extent, and the storing of the answers.
//!
//! ```text
//!  members, if it is incomplete ──▶ the origin ──▶ members, for an origin that gives nothing
//! ```
//!
//! A member's answer is merged as it comes. The origin's are put together first, and merged with the
//! origin's version, so whatever has been written since stays. What a read waits for and can't be
//! stored, on a full node or in a remnant, is kept in memory.

use baton_proto::fetch::{Fetch, Image, Members, Step, View};
use baton_proto::peer::{Content, Patch, Space, Want};
use baton_proto::planted::Bug;
use baton_proto::{Extent, Index, MemberRole, ShardId, Time, VolumeId};

use super::findings::Findings;
use super::found::{Found, data_blocks};
use super::sources::{self, Candidate, Round, Source};
use super::{Env, Fetched, Verdict, image_of};
use crate::context::Context;
use crate::need::Cause;
use crate::store::Ticket;
use crate::tuning::{AWAY_FOR_GOOD, RECENT};

pub struct ExtentFetch {
    volume: VolumeId,
    extent: Extent,
    causes: Vec<Cause>,
    members: FromMembers,
    origin: Option<FromOrigin>,
    storing: Option<Storing>,
    /// For the answer that is being stored.
    receipt: Option<(ShardId, Fetch)>,
    was_unfilled: bool,
    lacks_room: bool,
}

/// It begins afresh whenever what the extent lacks has changed.
#[derive(Default)]
struct FromMembers {
    round: Round,
    want: Want,
    /// An answer from a replica that has applied less than this proves nothing.
    applied: Index,
    /// See [`held_up_to`].
    held_up_to: Option<Index>,
    /// The most hopeful that any has said of the blocks that it could not give.
    at_worst: Option<Verdict>,
    /// The source of the last answer has more versions, from this one on.
    more: Option<(Source, Index)>,
    /// The blocks that this source's answers have so far shown to be damaged there too.
    given_up: Vec<u8>,
}

struct FromOrigin {
    round: Round,
    image: Image,
    found: Found,
    /// On whatever the extent still lacks, once the answers have been dealt with.
    verdict: Option<Verdict>,
}

#[derive(Clone, Copy)]
struct Storing {
    ticket: Ticket,
    /// If the blocks are the origin's: its word on the rest.
    origin: Option<Verdict>,
}

impl ExtentFetch {
    pub fn new(volume: VolumeId, extent: Extent) -> Self {
        let (causes, members, origin, storing, receipt, was_unfilled, lacks_room) =
            Default::default();
        Self { volume, extent, causes, members, origin, storing, receipt, was_unfilled, lacks_room }
    }

    /// What was asked for the background may stand in a queue, so it is asked again once it is awaited.
    pub fn add_cause(&mut self, cx: &Context, cause: Cause) {
        if cause == Cause::Read && cx.store.is_unfilled(self.volume, self.extent) {
            self.add_cause(cx, Cause::Fill);
        }
        if self.has(cause) {
            return;
        }
        let was_awaited = self.is_awaited();
        self.causes.push(cause);
        if self.is_awaited() != was_awaited {
            self.members.round.interrupt();
        }
        if let (Cause::Read, Some(origin)) = (cause, &mut self.origin) {
            origin.round.interrupt();
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.members.round.deadline().or(self.origin.as_ref().and_then(|it| it.round.deadline()))
    }

    pub fn pass_over(&mut self, which: impl Fn(Source) -> bool) {
        self.members.round.pass_over(&which);
        self.origin.iter_mut().for_each(|origin| origin.round.pass_over(&which));
    }

    /// The store's number for the merge that is under way.
    pub fn ticket(&self) -> Option<Ticket> {
        self.storing.map(|it| it.ticket)
    }

    /// The origin may have what has just been damaged, and a merge that is under way has left that block out.
    pub fn handle_damage(&mut self) {
        self.origin.take_if(|it| it.verdict.is_some_and(Verdict::is_hopeless));
        if let Some(Storing { origin: Some(word), .. }) = &mut self.storing {
            *word = Verdict::Away;
        }
    }

    /// Takes the next step, if it waits for nothing. Returns the outcome once there is none left.
    pub fn proceed(&mut self, env: &mut Env, findings: &mut Findings) -> Option<Fetched> {
        if self.storing.is_some() || self.deadline().is_some() {
            return None;
        }
        let (volume, extent) = (self.volume, self.extent);
        let image = image_of(&env.cx.store, volume);
        self.origin.take_if(|origin| Some(origin.image) != image);
        self.was_unfilled |= env.cx.store.is_unfilled(volume, extent);
        let verdict = match () {
            () if self.lacks_room => Verdict::Postponed,
            () if volume.is_remnant() => self.resolve_for_remnant(env, findings, image)?,
            () => self.resolve(env, findings, image)?,
        };
        if env.cx.store.missing_block(volume, extent).is_none() {
            findings.members.set(extent, Verdict::Sound);
            findings.origin.set(extent, Verdict::Sound);
        }
        let (has_filled, lacks_room) = (self.has_filled(env.cx), self.lacks_room);
        Some(Fetched { extent, verdict, origin: self.origin_verdict(), has_filled, lacks_room })
    }

    /// Takes in an answer. One that comes after its time is as good, or none might ever be in time.
    pub fn handle_answer(
        &mut self,
        env: &mut Env,
        findings: &mut Findings,
        (from, view): (ShardId, View),
        answer: Patch,
    ) {
        let receipt = Fetch { volume: self.volume, view, step: Step::Receipt(self.extent) };
        if self.storing.is_some() {
            return env.send(from, receipt);
        }
        self.was_unfilled |= env.cx.store.is_unfilled(self.volume, self.extent);
        match view {
            View::Versions(it) => self.merge(env, Source::Member(from, it.source), answer),
            View::Origin(image, _) => self.collect(env, findings, from, image, answer),
            View::Current(..) => unreachable!("that is for one read"),
        }
        match self.storing {
            Some(_) => self.receipt = Some((from, receipt)),
            None => env.send(from, receipt),
        }
    }

    pub fn handle_stored(&mut self, env: &mut Env, findings: &mut Findings) {
        let (volume, extent, store) = (self.volume, self.extent, &env.cx.store);
        let storing = self.storing.take().expect("it was found by its ticket");
        env.after_flush.extend(self.receipt.take());
        // A disk that is full or failing may take nothing, which is no sign that the answer had nothing.
        let is_full = store.health(env.cx.now).space == Space::Exhausted;
        let Some(word) = storing.origin else {
            if is_full {
                self.members.round.void_last_words();
            }
            return;
        };
        let verdict = match () {
            () if is_full || store.is_unfilled(volume, extent) => Verdict::Away,
            () if store.has_unread(volume, extent) => {
                word.min(Verdict::of_own_drives(env.cx, true))
            }
            () => word,
        };
        env.cx.stats.filled_extents += 1;
        self.conclude_origin(env.cx, findings, verdict);
    }

    /// Each `?` is a wait for a source or for the store.
    fn resolve(
        &mut self,
        env: &mut Env,
        findings: &mut Findings,
        image: Option<Image>,
    ) -> Option<Verdict> {
        let (volume, extent) = (self.volume, self.extent);
        let missing_block = env.cx.store.missing_block(volume, extent);
        let is_unfilled = env.cx.store.is_unfilled(volume, extent);
        let fills = is_unfilled && self.has(Cause::Fill);
        if missing_block.is_none() && !fills {
            return Some(Verdict::Sound);
        }
        // The replica must hear at once of damage that a fill has brought. A member may have those blocks.
        if self.has_filled(env.cx) && self.origin.is_some() {
            findings.members.set(extent, Verdict::Sound);
            return Some(Verdict::Sound);
        }
        let mut of_members = Verdict::Lost;
        if let Some(want) = missing_block.clone() {
            of_members = self.ask_members(env, findings, want)?;
            if of_members == Verdict::Lost && findings.members.get(extent) != Verdict::Lost {
                tracing::error!(%volume, extent, "no replica has a good copy");
            }
            findings.members.set(extent, of_members);
        }
        let may_help = |it: &Image| env.cx.store.may_lack_origin(volume, extent, it.version);
        let Some(image) = image.filter(may_help) else { return Some(of_members) };

        // A wider gap is the members' to close, for as long as they may.
        let has_damage = missing_block.as_ref().is_some_and(|it| !it.damaged.is_empty());
        let is_due = (fills || has_damage || of_members.is_hopeless())
            && self.causes != [Cause::OlderSnapshot];
        let of_origin = match self.origin_verdict() {
            Some(verdict) => verdict,
            None if !is_unfilled && findings.origin.get(extent) == Verdict::Lost => Verdict::Lost,
            None if is_due => self.ask_origin(env, findings, image)?,
            None => Verdict::Away,
        };

        // The other members may have filled it already.
        let is_overdue = findings.origin_silent_for(env.cx.now) >= RECENT
            && env.cx.store.has_room_to_fetch(volume, extent);
        if missing_block.is_none()
            && of_origin == Verdict::Away
            && (self.has(Cause::Read) || is_overdue)
        {
            let gaps = Vec::from_iter(Some(image.version..image.version + 1));
            of_members =
                self.ask_members(env, findings, Want { extent, gaps, ..Want::default() })?;
        }
        Some(of_members.min(of_origin))
    }

    /// A remnant has no members, and no operator would hear that its origin is away for good.
    fn resolve_for_remnant(
        &mut self,
        env: &mut Env,
        findings: &mut Findings,
        image: Option<Image>,
    ) -> Option<Verdict> {
        let Some(image) = image else { return Some(Verdict::Lost) };
        let verdict = self.origin_verdict().or_else(|| self.ask_origin(env, findings, image))?;
        let is_gone = findings.origin_silent_for(env.cx.now) >= AWAY_FOR_GOOD;
        Some(if is_gone { Verdict::Unreadable } else { verdict })
    }

    fn ask_members(&mut self, env: &mut Env, findings: &Findings, want: Want) -> Option<Verdict> {
        let (volume, is_awaited, it) = (self.volume, self.is_awaited(), &mut self.members);
        let Some(role) = env.active(volume) else { return Some(Verdict::Postponed) };
        let more = it.more.take();
        it.want.from = more.map_or(0, |(_, version)| version);
        if more.is_none() {
            it.given_up.clear();
            if want != it.want || it.held_up_to > Some(applied(env.cx, volume)) {
                let (applied, held_up_to) =
                    (applied(env.cx, volume), held_up_to(env.cx, volume, &want));
                *it = FromMembers { want, applied, held_up_to, ..Default::default() };
            }
        }
        let all = sources::members(env, volume);
        let next = more.map(|(source, _)| source).or(it.round.unasked(&all).next());
        let Some(next @ Source::Member(shard, source)) = next else {
            return Some(self.judge_members(env.cx, findings, all));
        };
        let is_awaited = is_awaited || role.holds_up_volume;
        it.round.note_asked(env.cx.now, next, is_awaited);
        let view = View::Versions(Members { asker: role.id, source });
        let step = Step::Get { want: it.question(), is_awaited };
        env.send(shard, Fetch { volume, view, step });
        None
    }

    /// Every member in reach has been asked. Our own drive counts as one more source.
    fn judge_members(&self, cx: &Context, findings: &Findings, mut all: Vec<Candidate>) -> Verdict {
        let (volume, extent) = (self.volume, self.extent);
        let ours = Verdict::of_own_drives(cx, cx.store.has_unread(volume, extent));
        let at_worst = self.members.at_worst.map_or(ours, |theirs| theirs.min(ours));
        if at_worst == Verdict::Lost && findings.members.get(extent) == Verdict::Lost {
            // Those that are away had their say the last time.
            all.retain(|it| it.is_in_reach);
        }
        match self.members.round.verdict(&all).min(at_worst) {
            _ if cx.store.may_yet_read(volume, extent) => Verdict::Postponed,
            // Every member fills from the same remnant, so no read waits for one that is away or full.
            verdict if findings.torn.contains(extent) => {
                verdict.max(Verdict::Unreadable).min(at_worst)
            }
            verdict => verdict,
        }
    }

    fn merge(&mut self, env: &mut Env, source: Source, mut patch: Patch) {
        let (volume, is_awaited, it) = (self.volume, self.is_awaited(), &mut self.members);
        let cx = &mut *env.cx;
        if it.question() != patch.want || it.round.deadline().is_none() {
            return;
        }
        let was_asked = it.round.awaited().any(|awaited| awaited == source);
        it.round.pass_over(|_| true);
        // Until we have applied the same snapshots as its source, we can't tell which versions to keep.
        let is_ahead = patch.follows_entry() > applied(cx, volume)
            && !Bug::PatchReachesFrozenLayer.is_planted();
        if is_ahead || it.held_up_to > Some(applied(cx, volume)) {
            return;
        }
        // A learner serves no read, and a clone that waits for it has other sources.
        let me = cx.store.state(volume).and_then(|state| state.member(cx.store.vote(volume).me));
        let can_wait = !is_awaited || me.is_some_and(|me| me.role == MemberRole::Learner);
        if can_wait && !cx.store.has_room_to_merge(volume, &patch) {
            self.lacks_room = true;
            let Some(part) = part_that_frees_room(cx, volume, patch) else { return };
            patch = part;
        } else {
            it.more = patch.more_from.map(|version| (source, version));
            if was_asked && patch.applied >= it.applied && it.is_last_word(&patch) {
                it.round.note_answer(source, Some(Verdict::Lost));
            }
            it.at_worst =
                Some(Verdict::of_answer(&patch).min(it.at_worst.unwrap_or(Verdict::Lost)));
        }
        cx.stats.repaired_blocks += data_blocks(&patch) as u64;
        let ticket = cx.ticket();
        self.storing = Some(Storing { ticket, origin: None });
        cx.store.merge(ticket, volume, patch);
    }

    fn collect(
        &mut self,
        env: &mut Env,
        findings: &mut Findings,
        from: ShardId,
        image: Image,
        answer: Patch,
    ) {
        self.origin.take_if(|origin| origin.image != image);
        let it = self.origin.get_or_insert_with(|| FromOrigin::new(image, self.extent));
        if it.verdict.is_some_and(|verdict| verdict != Verdict::Away) {
            return;
        }
        it.round.note_answer(Source::Origin(from), it.found.add_answer(answer));
        if it.found.is_complete() {
            it.round.interrupt();
            self.members.round.interrupt();
            self.ask_origin(env, findings, image);
        }
    }

    fn ask_origin(
        &mut self,
        env: &mut Env,
        findings: &mut Findings,
        image: Image,
    ) -> Option<Verdict> {
        let (volume, is_awaited) = (self.volume, self.has(Cause::Read));
        let is_of_use = is_awaited || self.may_fill(env.cx, findings, image, false);
        let it = self.origin.get_or_insert_with(|| FromOrigin::new(image, self.extent));
        if it.found.is_complete() {
            return self.store_origin(env.cx, findings, Verdict::Lost);
        }
        let all = sources::origin(env.cx, volume);
        let next = it.round.unasked(&all).next().filter(|_| is_of_use);
        if let Some(source) = next {
            it.round.note_asked(env.cx.now, source, is_awaited);
            let step = Step::Get { want: it.found.want(), is_awaited };
            env.send(source.shard(), Fetch { volume, view: View::Origin(image, None), step });
            return None;
        }
        // A holder has asked the others before it gives up. That may refuse a read, but ends no fill.
        let at_least = it.round.best().map_or(Verdict::Away, |it| it.min(Verdict::Unreadable));
        let word = it.round.verdict(&all).max(at_least);
        self.store_origin(env.cx, findings, word)
    }

    /// `word` is the origin's on all that it has not given.
    fn store_origin(
        &mut self,
        cx: &mut Context,
        findings: &mut Findings,
        word: Verdict,
    ) -> Option<Verdict> {
        let (volume, extent, is_awaited) = (self.volume, self.extent, self.has(Cause::Read));
        let it = self.origin.as_mut().expect("it has been asked");
        let (image, found) = (it.image, std::mem::replace(&mut it.found, Found::of_extent(extent)));
        let has_damage = !found.is_complete();
        // What the origin may yet give is left unfilled, unless it comes with blocks that a write-off
        // would lose, or a read waits.
        let is_wanted = word.is_hopeless()
            && (found.has_any() || is_awaited || it.round.worst() == Some(Verdict::Lost));
        // Repair must see a block's damage before a read can be refused, so that takes the last room.
        if is_wanted && self.may_fill(cx, findings, image, is_awaited && has_damage) {
            if has_damage && is_clone_of_remnant(cx, volume) {
                findings.torn.insert(extent);
            }
            let ticket = cx.ticket();
            self.storing = Some(Storing { ticket, origin: Some(word) });
            cx.store.fill(ticket, volume, extent, found.into_contents());
            return None;
        }
        let is_kept = is_awaited
            && found.has_any()
            && cx.store.may_lack_origin(volume, extent, image.version);
        if is_kept {
            cx.store.keep_for_reads(volume, extent, found.into_contents());
        }
        let verdict = match () {
            () if volume.is_remnant() => word,
            () if is_kept && !has_damage => Verdict::Postponed,
            () => Verdict::Away,
        };
        self.conclude_origin(cx, findings, verdict);
        Some(verdict)
    }

    /// A revert must know what has changed before it, so older gaps go first unless that is hopeless.
    fn may_fill(
        &self,
        cx: &Context,
        findings: &Findings,
        Image { version, .. }: Image,
        takes_last_room: bool,
    ) -> bool {
        let (volume, extent, store) = (self.volume, self.extent, &cx.store);
        let has_older_gap =
            |missing_block: Want| missing_block.gaps.iter().any(|gap| gap.start < version);
        !volume.is_remnant()
            && store.may_lack_origin(volume, extent, version)
            && match takes_last_room {
                true => store.health(cx.now).space < Space::Exhausted,
                false => store.has_room_to_fetch(volume, extent),
            }
            && (!store.missing_block(volume, extent).is_some_and(has_older_gap)
                || findings.members.get(extent).is_hopeless())
    }

    fn conclude_origin(&mut self, cx: &Context, findings: &mut Findings, verdict: Verdict) {
        let image = image_of(&cx.store, self.volume);
        if let Some(origin) = self.origin.as_mut().filter(|it| Some(it.image) == image) {
            origin.verdict = Some(verdict);
            findings.origin.set(self.extent, verdict);
            findings.note_origin(cx.now, verdict.is_hopeless());
        }
    }

    fn origin_verdict(&self) -> Option<Verdict> {
        self.origin.as_ref()?.verdict
    }

    fn has_filled(&self, cx: &Context) -> bool {
        self.was_unfilled && !cx.store.is_unfilled(self.volume, self.extent)
    }

    fn has(&self, cause: Cause) -> bool {
        self.causes.contains(&cause)
    }

    fn is_awaited(&self) -> bool {
        self.has(Cause::Read) || self.has(Cause::OlderSnapshot)
    }
}

impl FromMembers {
    /// A source sends every version past the last gap. An empty gap at the end spares it those that
    /// the log has brought since, which under heavy writes would grow faster than they are repaired.
    fn question(&self) -> Want {
        let mut want = self.want.clone();
        want.gaps.extend(self.held_up_to.map(|last| last + 1..last + 1));
        want
    }

    /// Whether this is the source's last patch, and it has none of the blocks that we found damaged.
    /// If it has one that we still lack afterwards, our disk is failing, and the block is not lost.
    fn is_last_word(&mut self, patch: &Patch) -> bool {
        let damaged = patch.blocks.iter().filter(|block| block.content == Content::Damaged);
        self.given_up.extend(damaged.map(|block| block.block));
        let has_good_copy = patch.want.damaged.iter().any(|block| !self.given_up.contains(block));
        patch.more_from.is_none() && !(has_good_copy && patch.gaps.is_empty())
    }
}

impl FromOrigin {
    fn new(image: Image, extent: Extent) -> Self {
        Self { round: Round::default(), image, found: Found::of_extent(extent), verdict: None }
    }
}

/// A patch's trims, and its repairs in place, since damage can keep room from being freed. It closes no gap.
fn part_that_frees_room(cx: &Context, volume: VolumeId, mut patch: Patch) -> Option<Patch> {
    let others = patch.blocks.extract_if(.., |it| it.content != Content::Zeros).collect();
    let repairs = cx.store.repairs_in_place(volume, Patch { blocks: others, ..patch.clone() });
    patch.blocks.extend(repairs.into_iter().flat_map(|it| it.blocks));
    patch.want.gaps.clear();
    Some(patch).filter(|it| !it.blocks.is_empty())
}

fn applied(cx: &Context, volume: VolumeId) -> Index {
    cx.store.state(volume).map_or(0, |state| state.applied.index)
}

fn is_clone_of_remnant(cx: &Context, volume: VolumeId) -> bool {
    let origin = cx.store.state(volume).and_then(|state| state.snapshots.origin());
    origin.and_then(|it| it.source.as_ref()).is_some_and(|(_, at)| at.remnant().is_some())
}

/// The last of the entries that have been applied since the extent's gaps, if the copy surely has all
/// that those wrote, and they are in the same layer as the gaps.
fn held_up_to(cx: &Context, volume: VolumeId, want: &Want) -> Option<Index> {
    let (state, last_gap) = (cx.store.state(volume)?, want.gaps.last()?);
    let is_plain = want.damaged.is_empty()
        && !cx.store.has_unread(volume, want.extent)
        && state.snapshots.origin().is_none()
        && state.snapshots.changed_at() < last_gap.start;
    Some(state.applied.index).filter(|&applied| is_plain && applied >= last_gap.end)
}
