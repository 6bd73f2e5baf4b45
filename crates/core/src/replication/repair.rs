//! Fetching what a replica lacks from the others: the gaps that a snapshot left, and damage.
//!
//! A background pass goes over the flawed extents in order, a few at a time, and its sources set the
//! pace. A read that meets a flaw has its extent fetched at once. Either way each member is asked in
//! turn, and then the origin if there is one, until the extent is sound or nobody has any more to give.

use baton_proto::peer::{Body, Content, Patch, Space, Want};
use baton_proto::planted::Bug;
use baton_proto::{
    Entry, Extent, Index, Member, MemberRole, Record, ReplicaId, ShardId, Time, VolumeCopy,
};
use roaring::RoaringBitmap;

use super::group::Group;
use crate::context::Context;
use crate::flow::FETCHES_PER_VOLUME;
use crate::store::Ticket;
use crate::tuning::{AWAY_FOR_GOOD, FETCH_TIME, RECENT, RETRY_HOPELESS_AFTER};

/// How the repair of an extent ended. Of two sources' verdicts, the earlier here stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Sound,
    /// A member that might help can't be asked now, or some disk may yet read its copy.
    Postponed,
    /// Only a learner, the origin or a member that is being replaced might help. Reads wait for that
    /// one, but the volume's rebuild does not.
    Away,
    /// All have answered, and some drive has long failed to read its copy. Reads are refused, but the
    /// block is not lost, and nothing that may hold it is given up.
    Unreadable,
    /// All have answered, and none has it.
    Lost,
}

impl Verdict {
    /// Whether it is of no use to wait.
    pub fn is_hopeless(self) -> bool {
        self >= Self::Unreadable
    }
}

/// The extents whose last repair was hopeless, as far as some sources go.
#[derive(Default)]
struct Findings {
    unreadable: RoaringBitmap,
    lost: RoaringBitmap,
}

/// What is known of one origin.
#[derive(Default)]
struct OriginNotes {
    version: Option<Index>,
    findings: Findings,
    /// If it is a remnant: the extents of which it has said that it lacks some blocks.
    torn: RoaringBitmap,
    /// Since when it has lent nothing that was asked of it.
    silent_since: Option<Time>,
}

struct Job {
    want: Want,
    /// An answer from a replica that has applied less than this proves nothing.
    applied: Index,
    asked: Vec<ReplicaId>,
    answered: Vec<ReplicaId>,
    /// One of them has a copy that its drive fails to read.
    has_met_unread: bool,
    /// The origin's verdict, once it has been asked or if it is not to be.
    borrowed: Option<Verdict>,
    /// It is also for the origin's blocks in an unfilled extent, since the origin has not lent them.
    fills: bool,
    step: Step,
    /// The source of the patch in hand has more versions, from this one on.
    more: Option<(ReplicaId, Index)>,
    /// The blocks that the source's patches have so far shown to be damaged there too.
    lost: Vec<u8>,
    /// It is part of the background pass.
    paced: bool,
    /// A read waits for it.
    is_awaited: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Fetching {
        from: ReplicaId,
        until: Time,
    },
    Merging {
        from: ReplicaId,
        ticket: Ticket,
    },
    /// From the origin. The shard's fills see to that.
    Borrowing,
}

#[derive(Default)]
enum Pass {
    #[default]
    None,
    /// In the shard's queue; this is the next extent to look at.
    At(Extent),
    /// The same, but out of the queue until one of its jobs ends.
    Full(Extent),
    /// Every job has been started.
    Ending,
    Due(Time),
}

#[derive(Default)]
pub struct Repair {
    jobs: Vec<Job>,
    pass: Pass,
    /// This pass has left something that another might mend.
    postponed: bool,
    /// Or something that is only out of reach or unreadable.
    is_unsure: bool,
    /// When a gap was first left open for a source that is away.
    away_since: Option<Time>,
    /// By the members' answers.
    findings: Findings,
    origin: OriginNotes,
    /// Ended jobs, for the reads that wait on them.
    pub verdicts: Vec<(Extent, Verdict)>,
}

impl Repair {
    /// There may be new flaws, or new hope for old ones.
    pub fn look_for_flaws(&mut self, cx: &mut Context, group: &mut Group) {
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
            Pass::Due(_) => self.look_for_flaws(cx, group),
            // It may now have fewer copies. Its old place in the queue does no harm.
            Pass::At(_) if sources(group).any(|it| changed.contains(&it.shard)) => {
                enqueue(cx, group, false)
            }
            _ => {}
        }
        for job in &mut self.jobs {
            if let Step::Fetching { from, until } = &mut job.step
                && group.member(*from).and_then(|member| cx.peers.reach(member)).is_none()
            {
                *until = cx.now;
                group.wake_now(cx);
            }
        }
    }

    /// The new damage may lie in an extent that was hopeless, and yet be curable.
    pub fn handle_damage(&mut self, cx: &mut Context, group: &mut Group) {
        group.repaired &= cx.store.is_sound(group.volume);
        (self.findings, self.origin.findings) = Default::default();
        for job in &mut self.jobs {
            job.borrowed.take_if(|verdict| verdict.is_hopeless());
        }
        self.look_for_flaws(cx, group);
    }

    /// What the extent's last repair found among the members, and perhaps at the origin too.
    pub fn finding(
        &mut self,
        cx: &Context,
        group: &Group,
        extent: Extent,
        with_origin: bool,
    ) -> Verdict {
        let needs_origin = with_origin && may_need_origin(cx, group, extent);
        let at_origin = needs_origin.then(|| self.origin.of(cx, group).findings.get(extent));
        self.findings.get(extent).min(at_origin.unwrap_or(Verdict::Lost))
    }

    /// Whether the copy is whole but for what its origin can never give it.
    pub fn is_done_with_origin(&mut self, cx: &Context, group: &Group) -> bool {
        let Some(version) = group.origin_version(cx) else { return true };
        let (volume, findings) = (group.volume, &self.origin.of(cx, group).findings);
        let next_flaw = |from| cx.store.next_flaw(volume, from);
        let mut flaws = std::iter::successors(next_flaw(0), |it| next_flaw(it.extent + 1));
        let is_beyond_help =
            |flaw: Want| !flaw.may_be_of(version) || findings.get(flaw.extent) == Verdict::Lost;
        VolumeCopy { flawed_extents: 0, ..cx.store.outline(volume) }.is_whole()
            && flaws.all(is_beyond_help)
    }

    /// The origin has been asked for this extent, for a job or for a fill. It is `Postponed` if that
    /// has lent all of it, and there is no room.
    pub fn handle_borrowed(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        extent: Extent,
        verdict: Verdict,
        is_awaited: bool,
    ) {
        let (volume, origin) = (group.volume, self.origin.of(cx, group));
        let (is_lent, is_unfilled) = (verdict.is_hopeless(), cx.store.is_unfilled(volume, extent));
        let is_flawed = cx.store.flaw(volume, extent).is_some();
        origin.findings.set(extent, if is_flawed { verdict } else { Verdict::Sound });
        origin.silent_since = (!is_lent).then(|| origin.silent_since.unwrap_or(cx.now));
        let is_long_silent = origin.silent_since.is_some_and(|since| cx.now - since >= RECENT);
        match verdict {
            Verdict::Lost => group.fill_stalled_since = None,
            _ if is_unfilled || is_flawed => group.note_fill_in_vain(cx),
            _ => {}
        }
        // The other members may have filled it already.
        let fills = is_unfilled
            && (cx.store.has_room_to_fetch(volume, extent)
                || (is_awaited && verdict != Verdict::Postponed));
        let job = self.jobs.iter().position(|job| job.want.extent == extent);
        match job.map(|at| (at, self.jobs[at].step)) {
            Some((at, Step::Borrowing)) => {
                let job = Job { borrowed: Some(verdict), ..self.jobs.swap_remove(at) };
                return self.proceed(cx, group, job);
            }
            Some((at, _)) if fills && is_awaited => {
                let job = &mut self.jobs[at];
                (job.borrowed, job.fills) = (Some(verdict), true);
                return self.fetch_now(cx, group, extent);
            }
            None if fills && (is_awaited || is_long_silent) => {
                let job = Job { borrowed: Some(verdict), fills, is_awaited, ..Job::new(extent) };
                return self.proceed(cx, group, job);
            }
            // A full node never closes the gaps that it has beside the origin's, so a read needs the
            // members' patches too. It is tried at once, since those may be in memory already.
            None if verdict == Verdict::Postponed && is_awaited && is_unfilled && is_flawed => {
                self.verdicts.push((extent, verdict));
                let job = Job { borrowed: Some(verdict), is_awaited, ..Job::new(extent) };
                return self.proceed(cx, group, job);
            }
            _ => {}
        }
        self.verdicts.push((extent, if is_unfilled { Verdict::Postponed } else { Verdict::Sound }));
        if is_lent && is_flawed {
            // The origin had no good copy of some block, and a member may.
            self.findings.set(extent, Verdict::Sound);
            group.repaired = false;
            self.look_for_flaws(cx, group);
        }
    }

    pub fn note_torn(&mut self, cx: &Context, group: &Group, extent: Extent) {
        self.origin.of(cx, group).torn.insert(extent);
    }

    /// The shard has room for one more background job, and it is this volume's turn.
    pub fn next(&mut self, cx: &mut Context, group: &mut Group) {
        let Pass::At(from) = self.pass else { return };
        let has_source = sources(group).any(|peer| cx.peers.reach(peer).is_some())
            || group.origin_version(cx).is_some();
        let flaw = cx.store.next_flaw(group.volume, from);
        // Without room it goes on until a patch needs some. Those of missed overwrites don't.
        if let Some(want) = &flaw {
            group.waits_for_room = !cx.store.has_room_to_fetch(group.volume, want.extent)
                && (group.waits_for_room || cx.health().space == Space::Exhausted);
        }
        match flaw {
            Some(want) if has_source && !group.waits_for_room => {
                self.pass = Pass::Full(want.extent + 1);
                self.start(cx, group, Job { paced: true, ..Job::new(want.extent) });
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
    /// needs room as that copy would, whatever the target has heard.
    pub fn check_room_to_build(cx: &Context, group: &mut Group, entries: &[Entry]) -> usize {
        let (store, volume) = (&cx.store, group.volume);
        if !group.member(group.me).is_some_and(is_learner) {
            return entries.len();
        }
        let lacks_room = |extent| !store.has_room_to_fetch(volume, extent);
        let refused = entries.iter().position(|entry| match entry.record {
            Record::Write { blocks, .. } => {
                lacks_room(blocks.extent())
                    && store.flaw(volume, blocks.extent()).is_some()
                    && !store.is_overwrite(volume, blocks)
            }
            _ => false,
        });
        group.waits_for_room |= refused.is_some()
            || store.next_flaw(volume, 0).is_some_and(|want| lacks_room(want.extent));
        refused.unwrap_or(entries.len())
    }

    /// A read waits for this extent, so it is fetched at once.
    pub fn fetch_now(&mut self, cx: &mut Context, group: &mut Group, extent: Extent) {
        self.start(cx, group, Job { is_awaited: true, ..Job::new(extent) });
        // The background pass may have asked for it already, and be waiting in a queue.
        let is_queued = |job: &&mut Job| job.want.extent == extent && !job.is_awaited;
        if let Some(job) = self.jobs.iter_mut().find(is_queued) {
            job.is_awaited = true;
            if let Step::Fetching { from, .. } = job.step {
                job.ask(cx, group, from);
            }
        }
    }

    /// The same, for what is older than the origin. A fill waits for it, and so can't be waited for.
    pub fn fetch_from_members(&mut self, cx: &mut Context, group: &mut Group, extent: Extent) {
        let borrowed = Some(Verdict::Away);
        let job = Job { is_awaited: true, borrowed, ..Job::new(extent) };
        match self.jobs.iter().any(|job| job.want.extent == extent) {
            true => self.fetch_now(cx, group, extent),
            false => self.proceed(cx, group, job),
        }
    }

    pub fn handle_patch(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        from: ReplicaId,
        patch: Patch,
    ) {
        let decline = Body::Patched(patch.want.extent);
        let wants = |job: &Job| job.want == patch.want && matches!(job.step, Step::Fetching { .. });
        let Some(at) = self.jobs.iter().position(wants) else {
            return group.tell(cx, from, decline);
        };
        let job = &mut self.jobs[at];
        // A learner serves no read, and a clone that waits for it has other lenders.
        let can_wait = job.paced || group.member(group.me).is_some_and(is_learner);
        if can_wait && !cx.store.has_room_to_merge(group.volume, &patch) {
            group.waits_for_room = true;
            group.tell(cx, from, decline);
            let job = self.jobs.swap_remove(at);
            return self.end(cx, group, &job, Verdict::Postponed);
        }
        // Until we have applied the same snapshots as its source, we can't tell which versions to keep.
        if patch.snapshots_changed_at > group.applied && !Bug::PatchReachesFrozenLayer.is_planted()
        {
            group.tell(cx, from, decline);
            let job = self.jobs.swap_remove(at);
            return self.proceed(cx, group, job);
        }
        job.more = patch.more_from.map(|version| (from, version));
        let was_asked = matches!(job.step, Step::Fetching { from: asked, .. } if asked == from);
        // A slow answer from an earlier source is as good, or none might ever be in time.
        if was_asked && patch.applied >= job.applied && job.learns_nothing_more(&patch) {
            job.answered.push(from);
        }
        job.has_met_unread |= patch.has_unread;
        let data = patch.blocks.iter().filter(|block| matches!(block.content, Content::Data(_)));
        cx.stats.repaired_blocks += data.count() as u64;
        let ticket = cx.ticket();
        job.step = Step::Merging { from, ticket };
        cx.store.merge(ticket, group.volume, patch);
    }

    pub fn handle_merged(&mut self, cx: &mut Context, group: &mut Group, ticket: Ticket) {
        // A full disk takes nothing from a patch, which is no sign that the patch had nothing.
        if cx.store.health(cx.now).space == Space::Exhausted {
            self.jobs.iter_mut().for_each(|job| job.answered.clear());
        }
        let merged = self.jobs.iter().enumerate().find_map(|(at, job)| match job.step {
            Step::Merging { from, ticket: its } if its == ticket => Some((at, from)),
            _ => None,
        });
        let Some((at, from)) = merged else { return };
        let job = self.jobs.swap_remove(at);
        if let Some(source) = group.member(from) {
            // The source's credit covers our drive too, so it is returned once that has the patch.
            let (position, patched) = (cx.store.sync(), Body::Patched(job.want.extent));
            cx.send_once_flushed(position, source.shard, group.envelope(from, patched));
        }
        self.proceed(cx, group, job);
    }

    pub fn handle_alarm(&mut self, cx: &mut Context, group: &mut Group) {
        let now = cx.now;
        let is_overdue =
            |job: &Job| matches!(job.step, Step::Fetching { until, .. } if until <= now);
        while let Some(at) = self.jobs.iter().position(is_overdue) {
            let job = self.jobs.swap_remove(at);
            self.proceed(cx, group, job);
        }
        for job in &self.jobs {
            if let Step::Fetching { until, .. } = job.step {
                group.wake_by(cx, until);
            }
        }
        match self.pass {
            Pass::Due(at) if at <= now => self.look_for_flaws(cx, group),
            Pass::Due(at) => group.wake_by(cx, at),
            _ => {}
        }
    }

    pub fn retire(&self, cx: &mut Context) {
        cx.repairs_mut().note_ended(self.jobs.iter().filter(|job| job.paced).count());
    }

    fn start(&mut self, cx: &mut Context, group: &mut Group, job: Job) {
        if self.jobs.iter().all(|other| other.want.extent != job.want.extent) {
            if job.paced {
                cx.repairs_mut().note_started();
            }
            self.proceed(cx, group, job);
        } else if job.paced {
            // The one that is under way may leave the origin out.
            self.is_unsure = true;
        }
    }

    fn resume_pass(&mut self, cx: &mut Context, group: &Group) {
        if let Pass::Full(next) = self.pass
            && self.jobs.len() < FETCHES_PER_VOLUME
        {
            self.pass = Pass::At(next);
            enqueue(cx, group, true);
        }
    }

    /// Asks the next source for what the job's extent still lacks, or ends the job.
    fn proceed(&mut self, cx: &mut Context, group: &mut Group, mut job: Job) {
        let extent = job.want.extent;
        let unfilled = group
            .origin_version(cx)
            .filter(|_| job.fills && cx.store.is_unfilled(group.volume, extent))
            .map(|it| Want { extent, gaps: Vec::from_iter(Some(it..it + 1)), ..Want::default() });
        let Some(want) = cx.store.flaw(group.volume, extent).or(unfilled) else {
            return self.end(cx, group, &job, Verdict::Sound);
        };
        if let Some((source, version)) = job.more.take() {
            job.want.from = version;
            job.ask(cx, group, source);
            return self.jobs.push(job);
        }
        job.want.from = 0;
        job.lost.clear();
        if want != job.want {
            let (asked, answered, has_met_unread) = Default::default();
            job = Job { want, applied: group.applied, asked, answered, has_met_unread, ..job };
        }
        let unasked = sources(group).filter(|peer| !job.asked.contains(&peer.id));
        let unasked = unasked.filter_map(|peer| Some((peer, cx.peers.reach(peer)?)));
        // Of the healthy shards, the target's is the surest to have applied all that we lack.
        let best = unasked.min_by_key(|(member, peer)| {
            (is_learner(member), peer.verdict().is_slow(), !group.is_led_by(member.id))
        });
        if let Some(from) = best.map(|(member, _)| member.id) {
            job.asked.push(from);
            job.ask(cx, group, from);
            return self.jobs.push(job);
        }

        let mut verdict = self.judge_members(cx, group, &job);
        // Every member fills from the same remnant, so no read waits for one that is away or full.
        if self.origin.of(cx, group).torn.contains(extent)
            && !cx.store.may_yet_read(group.volume, extent)
        {
            verdict = verdict.max(Verdict::Unreadable);
        }
        if cx.store.flaw(group.volume, extent).is_some() {
            self.findings.set(extent, verdict);
        }
        if may_need_origin(cx, group, extent) {
            let known = self.origin.of(cx, group).findings.get(extent);
            let is_unfilled = cx.store.is_unfilled(group.volume, extent);
            let borrowed =
                job.borrowed.or((known == Verdict::Lost && !is_unfilled).then_some(known));
            // A wider gap is the members' to close, for as long as they may.
            let is_due = verdict.is_hopeless() || !job.want.damaged.is_empty();
            if borrowed.is_none() && is_due {
                cx.want_fill(group.volume, Some(extent));
                return self.jobs.push(Job { step: Step::Borrowing, ..job });
            }
            verdict = verdict.min(borrowed.unwrap_or(Verdict::Away));
        }
        self.end(cx, group, &job, verdict);
    }

    /// Every member in reach has been asked.
    fn judge_members(&self, cx: &Context, group: &Group, job: &Job) -> Verdict {
        let (volume, extent) = (group.volume, job.want.extent);
        let silent = || sources(group).filter(|member| !job.answered.contains(&member.id));
        let is_away = |member: &Member| cx.peers.reach(member).is_none();
        let is_outside =
            |it: &Member| is_learner(it) || is_away(it) && !group.placed.contains(&it.shard);
        let has_unread = job.has_met_unread || cx.store.has_unread(volume, extent);
        // Those that are away had their say the last time.
        let was_lost = !has_unread && self.findings.get(extent) == Verdict::Lost;
        match () {
            () if cx.store.may_yet_read(volume, extent) => Verdict::Postponed,
            () if was_lost && silent().all(is_away) => Verdict::Lost,
            () if !silent().all(is_outside) => Verdict::Postponed,
            () if silent().next().is_some() => Verdict::Away,
            () if has_unread => Verdict::Unreadable,
            () => {
                if cx.store.flaw(volume, extent).is_some() {
                    tracing::error!(%volume, extent, "no replica has a good copy");
                }
                Verdict::Lost
            }
        }
    }

    fn end(&mut self, cx: &mut Context, group: &mut Group, job: &Job, verdict: Verdict) {
        let extent = job.want.extent;
        cx.repairs_mut().note_ended(job.paced.into());
        self.resume_pass(cx, group);
        if verdict == Verdict::Sound {
            cx.repairs_mut().note_repaired();
            self.findings.set(extent, verdict);
            self.origin.findings.set(extent, verdict);
        }
        if job.fills && !cx.store.is_unfilled(group.volume, extent) {
            group.fill_stalled_since = None;
            cx.want_fill(group.volume, None);
        }
        if verdict != Verdict::Sound && cx.store.flaw(group.volume, extent).is_some() {
            // A replica that lacks whole writes is no stand-in for one that is only restarting.
            let is_awaited = verdict == Verdict::Away
                && !job.want.gaps.is_empty()
                && cx.now - *self.away_since.get_or_insert(cx.now) < AWAY_FOR_GOOD;
            self.postponed |= verdict == Verdict::Postponed || is_awaited;
            self.is_unsure |= verdict != Verdict::Lost;
            group.has_lost_blocks |= verdict.is_hopeless();
            // A fill has brought damage, and no pass would come to it.
            if matches!(self.pass, Pass::None) {
                group.repaired = false;
                self.look_for_flaws(cx, group);
            }
        }
        self.verdicts.push((extent, verdict));
        self.maybe_end_pass(cx, group);
    }

    fn maybe_end_pass(&mut self, cx: &mut Context, group: &mut Group) {
        if !matches!(self.pass, Pass::Ending) || !self.jobs.is_empty() {
            return;
        }
        let is_sound = cx.store.is_sound(group.volume);
        self.postponed |= cx.store.is_verifying(group.volume);
        // What nobody can give must not keep a rebuilt replica from ever taking its place.
        let repaired = is_sound || !self.postponed;
        if repaired && !group.repaired && !Bug::WholeBeforeDurable.is_planted() {
            group.logged_at = cx.store.sync();
        }
        group.repaired = repaired;
        group.has_lost_blocks &= !is_sound;
        group.waits_for_room &= !is_sound;
        self.away_since.take_if(|_| is_sound);
        self.pass = Pass::None;
        if !is_sound {
            let at = cx.now
                + match repaired {
                    false => FETCH_TIME / 4,
                    true if self.is_unsure => FETCH_TIME,
                    true => RETRY_HOPELESS_AFTER,
                };
            self.pass = Pass::Due(at);
            group.wake_by(cx, at);
        }
    }
}

impl Findings {
    fn get(&self, extent: Extent) -> Verdict {
        match () {
            () if self.lost.contains(extent) => Verdict::Lost,
            () if self.unreadable.contains(extent) => Verdict::Unreadable,
            () => Verdict::Postponed,
        }
    }

    /// What is lost stays so, though a source can't be asked again.
    fn set(&mut self, extent: Extent, verdict: Verdict) {
        self.unreadable.remove(extent);
        match verdict {
            Verdict::Sound => _ = self.lost.remove(extent),
            Verdict::Postponed | Verdict::Away => {}
            Verdict::Unreadable => _ = (self.lost.remove(extent), self.unreadable.insert(extent)),
            Verdict::Lost => _ = self.lost.insert(extent),
        }
    }
}

impl OriginNotes {
    /// Those of an earlier origin are dropped.
    fn of(&mut self, cx: &Context, group: &Group) -> &mut Self {
        let version = group.origin_version(cx);
        if self.version != version {
            *self = Self { version, ..Self::default() };
        }
        self
    }
}

impl Job {
    fn new(extent: Extent) -> Self {
        Self {
            want: Want { extent, ..Want::default() },
            applied: 0,
            asked: Vec::new(),
            answered: Vec::new(),
            has_met_unread: false,
            borrowed: None,
            fills: false,
            step: Step::Borrowing,
            more: None,
            lost: Vec::new(),
            paced: false,
            is_awaited: false,
        }
    }

    /// Whether this is the source's last patch, and it has none of the blocks that we found damaged.
    /// If it has one that we still lack afterwards, our disk is failing, and the block is not lost.
    fn learns_nothing_more(&mut self, patch: &Patch) -> bool {
        let damaged = patch.blocks.iter().filter(|block| block.content == Content::Damaged);
        self.lost.extend(damaged.map(|block| block.block));
        let has_good_copy = patch.want.damaged.iter().any(|block| !self.lost.contains(block));
        patch.more_from.is_none() && !(has_good_copy && patch.gaps.is_empty())
    }

    fn ask(&mut self, cx: &mut Context, group: &mut Group, from: ReplicaId) {
        // A target that lacks data holds up its volume, and is not a matter for the background.
        let is_awaited = self.is_awaited || (group.leads() && !group.repaired);
        let until = cx.now + if is_awaited { FETCH_TIME / 4 } else { FETCH_TIME };
        self.step = Step::Fetching { from, until };
        group.tell(cx, from, Body::Fetch { want: self.want.clone(), is_awaited });
        group.wake_by(cx, until);
    }
}

/// Any other member may hold the last good copy of a block.
fn sources(group: &Group) -> impl Iterator<Item = &Member> {
    group.members.iter().filter(|member| member.id != group.me)
}

fn is_learner(member: &Member) -> bool {
    member.role == MemberRole::Learner
}

/// Whether the volume's origin may have some of what the extent lacks.
fn may_need_origin(cx: &Context, group: &Group, extent: Extent) -> bool {
    group.origin_version(cx).is_some_and(|it| cx.store.may_lack_origin(group.volume, extent, it))
}

/// Volumes with the fewest copies are repaired first.
fn enqueue(cx: &mut Context, group: &Group, has_begun: bool) {
    let is_copy = |source: &&Member| !is_learner(source) && cx.peers.reach(source).is_some();
    let copies = sources(group).filter(is_copy).count();
    cx.repairs_mut().push(group.volume, copies, has_begun);
}
