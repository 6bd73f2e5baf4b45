//! Fetching what a replica lacks from the others: the gaps that a snapshot left, and damage.
//!
//! A background pass goes over the flawed extents in order, a few at a time, and its sources set the
//! pace. A read that meets a flaw has its extent fetched at once. Either way each voter is asked in
//! turn, until the extent is sound or nobody has any more to give.

use baton_proto::peer::{Body, Content, Patch, Space, Want};
use baton_proto::planted::Bug;
use baton_proto::{Extent, Index, Member, MemberRole, ReplicaId, ShardId, Time};
use roaring::RoaringBitmap;

use super::group::Group;
use crate::context::Context;
use crate::flow::FETCHES_PER_VOLUME;
use crate::store::Ticket;
use crate::tuning::{FETCH_TIME, RETRY_HOPELESS_AFTER};

/// How the repair of an extent ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    /// A voter that might help can't be asked now, or some disk may yet read its copy.
    Postponed,
    /// Every voter has answered, and some of it is still lacking.
    Hopeless,
}

struct Job {
    want: Want,
    /// An answer from a replica that has applied less than this proves nothing.
    applied: Index,
    asked: Vec<ReplicaId>,
    answered: usize,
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
    Fetching { from: ReplicaId, until: Time },
    Merging { from: ReplicaId, ticket: Ticket },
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
    /// The extents whose last repair was hopeless.
    hopeless: RoaringBitmap,
    /// Ended jobs, for the reads that wait on them.
    pub verdicts: Vec<(Extent, Verdict)>,
}

impl Repair {
    /// There may be new flaws, or new hope for old ones.
    pub fn look_for_flaws(&mut self, cx: &mut Context, group: &mut Group) {
        match self.pass {
            Pass::At(_) | Pass::Full(_) | Pass::Ending => self.postponed = true,
            Pass::None | Pass::Due(_) => {
                (self.pass, self.postponed) = (Pass::At(0), false);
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
        self.hopeless.clear();
        self.look_for_flaws(cx, group);
    }

    pub fn is_hopeless(&self, extent: Extent) -> bool {
        self.hopeless.contains(extent)
    }

    /// The shard has room for one more background job, and it is this volume's turn.
    pub fn next(&mut self, cx: &mut Context, group: &mut Group) {
        let Pass::At(from) = self.pass else { return };
        let can_fetch = cx.health().space == Space::Ample
            && sources(group).any(|peer| cx.peers.reach(peer).is_some());
        match cx.store.next_flaw(group.volume, from) {
            Some(want) if can_fetch => {
                self.pass = Pass::Full(want.extent + 1);
                self.start(cx, group, want.extent, true);
                self.resume_pass(cx, group);
            }
            left => {
                self.postponed |= left.is_some();
                self.pass = Pass::Ending;
                self.maybe_end_pass(cx, group);
            }
        }
    }

    /// A read waits for this extent, so it is fetched at once.
    pub fn fetch_now(&mut self, cx: &mut Context, group: &mut Group, extent: Extent) {
        self.start(cx, group, extent, false);
        // The background pass may have asked for it already, and be waiting in a queue.
        let is_queued = |job: &&mut Job| job.want.extent == extent && !job.is_awaited;
        if let Some(job) = self.jobs.iter_mut().find(is_queued) {
            job.is_awaited = true;
            if let Step::Fetching { from, .. } = job.step {
                job.ask(cx, group, from);
            }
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
        // The disk has filled up since it asked. Its last room is for writes that a majority needs.
        if job.paced && cx.store.health(cx.now).space >= Space::Scarce {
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
        job.answered += usize::from(
            was_asked && patch.applied >= job.applied && job.learns_nothing_more(&patch),
        );
        let data = patch.blocks.iter().filter(|block| matches!(block.content, Content::Data(_)));
        cx.stats.repaired_blocks += data.count() as u64;
        let ticket = cx.ticket();
        job.step = Step::Merging { from, ticket };
        cx.store.merge(ticket, group.volume, patch);
    }

    pub fn handle_merged(&mut self, cx: &mut Context, group: &mut Group, ticket: Ticket) {
        // A full disk takes nothing from a patch, which is no sign that the patch had nothing.
        if cx.store.health(cx.now).space == Space::Exhausted {
            self.jobs.iter_mut().for_each(|job| job.answered = 0);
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

    fn start(&mut self, cx: &mut Context, group: &mut Group, extent: Extent, paced: bool) {
        if self.jobs.iter().all(|job| job.want.extent != extent) {
            let want = Want { extent, ..Want::default() };
            let step = Step::Merging { from: group.me, ticket: 0 };
            if paced {
                cx.repairs_mut().note_started();
            }
            let (asked, lost, is_awaited) = (Vec::new(), Vec::new(), !paced);
            let job = Job {
                want,
                applied: 0,
                asked,
                answered: 0,
                step,
                more: None,
                lost,
                paced,
                is_awaited,
            };
            self.proceed(cx, group, job);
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

    /// Asks the next voter for what the job's extent still lacks, or ends the job.
    fn proceed(&mut self, cx: &mut Context, group: &mut Group, mut job: Job) {
        let extent = job.want.extent;
        let Some(want) = cx.store.next_flaw(group.volume, extent).filter(|w| w.extent == extent)
        else {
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
            job = Job { want, applied: group.applied, asked: Vec::new(), answered: 0, ..job };
        }
        let unasked = sources(group).filter(|peer| !job.asked.contains(&peer.id));
        let unasked = unasked.filter_map(|peer| Some((peer.id, cx.peers.reach(peer)?)));
        // Of the healthy shards, the target's is the surest to have applied all that we lack.
        let best = unasked
            .min_by_key(|(id, peer)| (peer.verdict().is_slow(), id.0 != group.raft.leader_id));
        match best {
            Some((from, _)) => {
                job.asked.push(from);
                job.ask(cx, group, from);
                self.jobs.push(job);
            }
            None if job.answered == sources(group).count()
                && !cx.store.may_yet_read(group.volume, extent) =>
            {
                tracing::error!(volume = %group.volume, extent, "no replica has a good copy");
                self.end(cx, group, &job, Verdict::Hopeless);
            }
            None => self.end(cx, group, &job, Verdict::Postponed),
        }
    }

    fn end(&mut self, cx: &mut Context, group: &mut Group, job: &Job, verdict: Verdict) {
        cx.repairs_mut().note_ended(job.paced.into());
        self.resume_pass(cx, group);
        if verdict == Verdict::Sound {
            cx.repairs_mut().note_repaired();
        }
        self.postponed |= verdict == Verdict::Postponed;
        group.has_lost_blocks |= verdict == Verdict::Hopeless;
        match verdict {
            Verdict::Hopeless => _ = self.hopeless.insert(job.want.extent),
            Verdict::Sound => _ = self.hopeless.remove(job.want.extent),
            Verdict::Postponed => {}
        }
        self.verdicts.push((job.want.extent, verdict));
        self.maybe_end_pass(cx, group);
    }

    fn maybe_end_pass(&mut self, cx: &mut Context, group: &mut Group) {
        if !matches!(self.pass, Pass::Ending) || !self.jobs.is_empty() {
            return;
        }
        let is_sound = cx.store.is_sound(group.volume);
        self.postponed |= cx.store.is_verifying(group.volume);
        // What nobody has must not keep a rebuilt replica from ever taking its place.
        let whole = is_sound || !self.postponed;
        if whole && !group.whole && !Bug::WholeBeforeDurable.is_planted() {
            group.logged_at = cx.store.sync();
        }
        group.whole = whole;
        group.has_lost_blocks &= !is_sound;
        self.pass = Pass::None;
        if !is_sound {
            let at = cx.now + if whole { RETRY_HOPELESS_AFTER } else { FETCH_TIME / 4 };
            self.pass = Pass::Due(at);
            group.wake_by(cx, at);
        }
    }
}

impl Job {
    /// Whether this is the source's last patch, and it has none of the blocks that we found damaged.
    /// If it has one that we still lack afterwards, our disk is failing, and the block is not lost.
    fn learns_nothing_more(&mut self, patch: &Patch) -> bool {
        let damaged = patch.blocks.iter().filter(|block| block.content == Content::Damaged);
        self.lost.extend(damaged.map(|block| block.block));
        let has_good_copy = patch.want.damaged.iter().any(|block| !self.lost.contains(block));
        patch.more_from.is_none() && !(has_good_copy && patch.gaps.is_empty())
    }

    fn ask(&mut self, cx: &mut Context, group: &mut Group, from: ReplicaId) {
        // A target that is not whole holds up its volume, and is not a matter for the background.
        let is_awaited = self.is_awaited || (group.leads() && !group.whole);
        let until = cx.now + if is_awaited { FETCH_TIME / 4 } else { FETCH_TIME };
        self.step = Step::Fetching { from, until };
        group.tell(cx, from, Body::Fetch { want: self.want.clone(), is_awaited });
        group.wake_by(cx, until);
    }
}

/// The other members that may hold one of the two copies of an acknowledged write.
fn sources(group: &Group) -> impl Iterator<Item = &Member> {
    group.members.iter().filter(|m| m.id != group.me && m.role != MemberRole::Learner)
}

/// Volumes with the fewest copies are repaired first.
fn enqueue(cx: &mut Context, group: &Group, has_begun: bool) {
    let copies = sources(group).filter(|source| cx.peers.reach(source).is_some()).count();
    cx.repairs_mut().push(group.volume, copies, has_begun);
}
