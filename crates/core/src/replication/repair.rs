//! Fetching what a replica lacks from the others: the gaps that a snapshot left, and damage.
//!
//! A background pass goes over the flawed extents in order, at the shard's pace. A read that meets
//! a flaw has its extent fetched at once. Either way each voter is asked in turn, until the extent
//! is sound or nobody has any more to give.

use baton_proto::peer::{Body, Content, Patch, Space, Want};
use baton_proto::planted::Bug;
use baton_proto::{Extent, Index, Member, MemberRole, ReplicaId, Time};

use roaring::RoaringBitmap;

use super::group::Group;
use crate::shard::context::Context;
use crate::shard::tuning::{
    CROWDED_FETCH_TIME, CROWDED_REPAIR_COST, FETCH_TIME, RETRY_HOPELESS_AFTER,
    RETRY_POSTPONED_AFTER, SLOW_DISK_REPAIR_COST, SLOW_FLUSH_US,
};
use crate::store::Ticket;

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
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Fetching { from: ReplicaId, until: Time },
    Merging(Ticket),
}

#[derive(Default)]
enum Pass {
    #[default]
    None,
    /// In the shard's queue; this is the next extent to look at.
    At(Extent),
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
    /// Other replicas' fetches, which the store is gathering.
    gathering: Vec<(Ticket, ReplicaId)>,
    /// The extents whose last repair was hopeless.
    hopeless: RoaringBitmap,
    /// Ended jobs, for the reads that wait on them.
    pub verdicts: Vec<(Extent, Verdict)>,
}

impl Repair {
    /// There may be new flaws, or new hope for old ones.
    pub fn look_for_flaws(&mut self, cx: &mut Context, group: &mut Group) {
        match self.pass {
            Pass::At(_) | Pass::Ending => self.postponed = true,
            Pass::None | Pass::Due(_) => {
                (self.pass, self.postponed) = (Pass::At(0), false);
                cx.repairs.queue.push_back(group.volume);
            }
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.pass, Pass::Due(_))
    }

    pub fn is_hopeless(&self, extent: Extent) -> bool {
        self.hopeless.contains(extent)
    }

    /// The shard has room for one more background job, and it is this volume's turn.
    pub fn next(&mut self, cx: &mut Context, group: &mut Group) {
        let Pass::At(from) = self.pass else { return };
        let can_fetch = cx.health.space == Space::Ample
            && sources(group).any(|peer| cx.peers.reach(peer).is_some());
        match cx.store.next_flaw(group.volume, from) {
            Some(want) if can_fetch => {
                self.pass = Pass::At(want.extent + 1);
                cx.repairs.queue.push_front(group.volume);
                self.start(cx, group, want.extent, true);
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
    }

    pub fn handle_fetch(&mut self, cx: &mut Context, group: &Group, from: ReplicaId, want: Want) {
        let ticket = cx.ticket();
        self.gathering.push((ticket, from));
        cx.store.gather(ticket, group.volume, want);
    }

    pub fn handle_gathered(
        &mut self,
        cx: &mut Context,
        group: &Group,
        ticket: Ticket,
        patch: Patch,
    ) {
        if let Some(at) = self.gathering.iter().position(|(waiting, _)| *waiting == ticket) {
            let (_, asker) = self.gathering.swap_remove(at);
            group.tell(cx, asker, Body::Patch(patch));
        }
    }

    pub fn handle_patch(
        &mut self,
        cx: &mut Context,
        group: &mut Group,
        from: ReplicaId,
        patch: Patch,
    ) {
        let Some(at) = self.jobs.iter().position(|job| job.want == patch.want) else { return };
        let job = &mut self.jobs[at];
        let Step::Fetching { from: asked, .. } = job.step else { return };
        // The disk has filled up since it asked. Its last room is for writes that a majority needs.
        if job.paced && cx.store.health(cx.now).space >= Space::Scarce {
            let job = self.jobs.swap_remove(at);
            return self.end(cx, group, &job, Verdict::Postponed);
        }
        // Until we have applied the same snapshots as its source, we can't tell which versions to keep.
        if patch.snapshots_changed_at > group.applied && !Bug::PatchReachesFrozenLayer.is_planted()
        {
            let job = self.jobs.swap_remove(at);
            return self.proceed(cx, group, job);
        }
        job.more = patch.more_from.map(|version| (from, version));
        // A slow answer from an earlier source is as good, or none might ever be in time.
        job.answered += usize::from(
            from == asked && patch.applied >= job.applied && job.learns_nothing_more(&patch),
        );
        let data = patch.blocks.iter().filter_map(|block| match &block.content {
            Content::Data(payload) => Some(payload.data.len()),
            _ => None,
        });
        cx.stats.repaired_blocks += data.clone().count() as u64;
        if job.paced && !cx.budget.is_idle(cx.now) {
            let cost = cost_of_patch(cx, group, from);
            cx.repairs.charge(cx.now, cost * data.sum::<usize>());
        }
        let ticket = cx.ticket();
        job.step = Step::Merging(ticket);
        cx.store.merge(ticket, group.volume, patch);
    }

    pub fn handle_merged(&mut self, cx: &mut Context, group: &mut Group, ticket: Ticket) {
        // A full disk takes nothing from a patch, which is no sign that the patch had nothing.
        if cx.store.health(cx.now).space == Space::Exhausted {
            self.jobs.iter_mut().for_each(|job| job.answered = 0);
        }
        self.proceed_if(cx, group, |step| step == Step::Merging(ticket));
    }

    pub fn handle_alarm(&mut self, cx: &mut Context, group: &mut Group) {
        let now = cx.now;
        let is_overdue = |step| matches!(step, Step::Fetching { until, .. } if until <= now);
        self.proceed_if(cx, group, is_overdue);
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
        cx.repairs.running -= self.jobs.iter().filter(|job| job.paced).count();
    }

    fn start(&mut self, cx: &mut Context, group: &mut Group, extent: Extent, paced: bool) {
        if self.jobs.iter().all(|job| job.want.extent != extent) {
            let want = Want { extent, ..Want::default() };
            let step = Step::Merging(0);
            if paced {
                cx.repairs.note_start(cx.now, cx.budget.is_idle(cx.now));
            }
            let job = Job {
                want,
                more: None,
                lost: Vec::new(),
                applied: 0,
                asked: Vec::new(),
                answered: 0,
                step,
                paced,
            };
            self.proceed(cx, group, job);
        }
    }

    fn proceed_if(&mut self, cx: &mut Context, group: &mut Group, ready: impl Fn(Step) -> bool) {
        while let Some(at) = self.jobs.iter().position(|job| ready(job.step)) {
            let job = self.jobs.swap_remove(at);
            self.proceed(cx, group, job);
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
            let until = cx.now + FETCH_TIME;
            job.step = Step::Fetching { from: source, until };
            group.tell(cx, source, Body::Fetch(job.want.clone()));
            group.wake_by(cx, until);
            return self.jobs.push(job);
        }
        job.want.from = 0;
        job.lost.clear();
        if want != job.want {
            job = Job { want, applied: group.applied, asked: Vec::new(), answered: 0, ..job };
        }
        let unasked = sources(group).filter(|peer| !job.asked.contains(&peer.id));
        let unasked = unasked.filter_map(|peer| Some((peer.id, cx.peers.reach(peer)?)));
        // Of the sound disks, the target's is the surest to have applied all that we lack.
        let best = unasked.min_by_key(|(id, peer)| {
            (peer.health.flush_us >= SLOW_FLUSH_US, id.0 != group.raft.leader_id)
        });
        match best {
            Some((from, peer)) => {
                let is_crowded = peer.transit.inbound.is_crowded();
                let until = cx.now + if is_crowded { CROWDED_FETCH_TIME } else { FETCH_TIME };
                job.asked.push(from);
                job.step = Step::Fetching { from, until };
                group.tell(cx, from, Body::Fetch(job.want.clone()));
                group.wake_by(cx, until);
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
        cx.repairs.running -= usize::from(job.paced);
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
            let at = cx.now + if whole { RETRY_HOPELESS_AFTER } else { RETRY_POSTPONED_AFTER };
            self.pass = Pass::Due(at);
            group.wake_by(cx, at);
        }
    }
}

/// The other members that may hold one of the two copies of an acknowledged write.
fn sources(group: &Group) -> impl Iterator<Item = &Member> {
    group.members.iter().filter(|m| m.id != group.me && m.role != MemberRole::Learner)
}

/// How many times over a patch counts against the pace. A replica that has its vote already makes
/// way for the writes that a link or a disk can hardly carry. One that is being rebuilt can't wait.
fn cost_of_patch(cx: &Context, group: &Group, from: ReplicaId) -> usize {
    let source = group.member(from).and_then(|member| cx.peers.reach(member));
    if !group.member(group.me).is_some_and(Member::is_voter) {
        1
    } else if source.is_some_and(|peer| peer.transit.inbound.is_crowded()) {
        CROWDED_REPAIR_COST
    } else if cx.health.flush_us >= SLOW_FLUSH_US {
        SLOW_DISK_REPAIR_COST
    } else {
        1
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
}
