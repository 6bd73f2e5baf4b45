//! The asking end: all of a shard's fetches, their deadlines, and what they have found.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_proto::fetch::{Fetch, Image, Members, Reading, Step, View};
use baton_proto::limits::EXTENT_BLOCKS;
use baton_proto::peer::{Content, Patch, Want};
use baton_proto::{Blocks, Epoch, Extent, ShardId, Time, VolumeCopy, VolumeId};

use super::extent::ExtentFetch;
use super::findings::Findings;
use super::found::Found;
use super::sources::{self, Candidate, Round, Source};
use super::{Env, Outcome, Verdict, image_of};
use crate::need::{Cause, Need};
use crate::store::{Store, Ticket};

#[derive(Default)]
pub struct Resolver {
    jobs: BTreeMap<Key, Job>,
    deadlines: BTreeSet<(Time, Key)>,
    storing: BTreeMap<Ticket, Key>,
    /// Only for copies of which something has been found.
    findings: BTreeMap<VolumeId, Findings>,
    outcomes: VecDeque<(VolumeId, Outcome)>,
}

type Key = (VolumeId, Goal);

/// Needs with the same goal share one fetch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Goal {
    Extent(Extent),
    Origin { first: u32, count: u32 },
    Current(Epoch, u64),
}

enum Job {
    Extent(Box<ExtentFetch>),
    Read(ForRead),
}

/// The fetch of one read's blocks. Nothing is stored.
struct ForRead {
    view: ReadView,
    round: Round,
    found: Found,
}

#[derive(Clone, Copy)]
enum ReadView {
    Origin(Option<Image>, Blocks),
    Current(Reading, Asks),
}

#[derive(Clone, Copy)]
enum Asks {
    All,
    FarQuicker,
    /// It only passes on an answer that has come after its time.
    Nobody,
}

impl Resolver {
    pub fn start(&mut self, env: &mut Env, volume: VolumeId, need: Need) {
        let (goal, job, cause) = match need {
            Need::Fill => unreachable!("the shard asks for one extent after another"),
            Need::Extent(extent, cause) => {
                (Goal::Extent(extent), Job::of_extent(volume, extent), Some(cause))
            }
            Need::Origin(blocks @ Blocks { first, count }) => {
                let view = ReadView::Origin(image_of(&env.cx.store, volume), blocks);
                (Goal::Origin { first, count }, Job::of_read(view, Found::of_run(blocks)), None)
            }
            Need::Current { reading, want, is_hedge } => {
                let asks = if is_hedge { Asks::FarQuicker } else { Asks::All };
                let job = Job::of_read(ReadView::Current(reading, asks), Found::of(&want));
                (Goal::Current(reading.epoch, reading.tag), job, None)
            }
        };
        self.jobs.entry((volume, goal)).or_insert(job);
        self.drive(env, (volume, goal), |job, env, _| {
            if let (Job::Extent(job), Some(cause)) = (job, cause) {
                job.add_cause(env.cx, cause);
            }
        });
    }

    /// An answer that comes after its fetch has ended is still used, or none might ever be in time.
    pub fn handle_answer(
        &mut self,
        env: &mut Env,
        from: ShardId,
        volume: VolumeId,
        view: View,
        answer: Patch,
    ) {
        let extent = answer.want.extent;
        let is_ours = match view {
            View::Versions(members) | View::Current(members, _) => {
                env.active(volume).is_some_and(|role| role.id == members.asker)
            }
            View::Origin(image, _) => image_of(&env.cx.store, volume) == Some(image),
        };
        let goal = match view {
            View::Versions(_) | View::Origin(_, None) => Goal::Extent(extent),
            View::Origin(_, Some(Blocks { first, count })) => Goal::Origin { first, count },
            View::Current(_, reading) => Goal::Current(reading.epoch, reading.tag),
        };
        let key = (volume, goal);
        if is_ours && !self.jobs.contains_key(&key) && env.copies.replica(volume).is_some() {
            self.jobs.extend(Job::of_late_answer(env, volume, view, &answer).map(|it| (key, it)));
        }
        if is_ours && self.jobs.contains_key(&key) {
            self.drive(env, key, |job, env, findings| match job {
                Job::Extent(job) => job.handle_answer(env, findings, (from, view), answer),
                Job::Read(job) => job.handle_answer(from, view, answer),
            });
        } else if !view.is_for_read() {
            env.send(from, Fetch { volume, view, step: Step::Receipt(extent) });
        }
    }

    pub fn handle_stored(&mut self, env: &mut Env, ticket: Ticket) {
        let Some(key) = self.storing.remove(&ticket) else { return };
        self.drive(env, key, |job, env, findings| {
            if let Job::Extent(job) = job {
                job.handle_stored(env, findings);
            }
        });
    }

    /// The new damage may lie in an extent that was hopeless, and yet be curable.
    pub fn handle_damage(&mut self, volume: VolumeId) {
        if let Some(findings) = self.findings.get_mut(&volume) {
            (findings.members, findings.origin) = Default::default();
        }
        for (_, job) in self.jobs.range_mut(keys_of(volume)) {
            if let Job::Extent(job) = job {
                job.handle_damage();
            }
        }
    }

    /// Nobody waits for a source that has been lost.
    pub fn handle_peers_changed(&mut self, env: &mut Env, copy: VolumeId) {
        for key in Vec::from_iter(self.jobs.range(keys_of(copy)).map(|(key, _)| *key)) {
            self.drive(env, key, |job, env, _| {
                job.pass_over(|source| !sources::is_in_touch(env.cx, source.shard()))
            });
        }
    }

    /// The first source that has had its time gives way to the next.
    pub fn handle_timeout(&mut self, env: &mut Env) {
        if let Some(&(_, key)) = self.deadlines.first().filter(|it| it.0 <= env.cx.now) {
            self.drive(env, key, |job, _, _| job.pass_over(|_| true));
        }
    }

    pub fn poll_outcome(&mut self) -> Option<(VolumeId, Outcome)> {
        self.outcomes.pop_front()
    }

    /// Earliest first, each with its copy.
    pub fn deadlines(&self) -> impl Iterator<Item = (Time, VolumeId)> {
        self.deadlines.iter().map(|&(at, (copy, _))| (at, copy))
    }

    /// What the extent's last fetch found among the members, and at this origin if one is given.
    pub fn finding(&self, volume: VolumeId, extent: Extent, origin: Option<Image>) -> Verdict {
        self.findings.get(&volume).map_or(Verdict::Postponed, |it| {
            let of_origin = origin.map_or(Verdict::Lost, |image| it.of_origin(image, extent));
            it.members.get(extent).min(of_origin)
        })
    }

    pub fn is_done_with_origin(&self, store: &dyn Store, volume: VolumeId) -> bool {
        let Some(image) = image_of(store, volume) else { return true };
        let findings = self.findings.get(&volume);
        let next_missing_block = |from| store.next_missing_block(volume, from);
        let mut missing_blocks =
            std::iter::successors(next_missing_block(0), |it| next_missing_block(it.extent + 1));
        let is_beyond_help = |missing_block: Want| {
            !missing_block.may_be_of(image.version)
                || findings
                    .is_some_and(|it| it.of_origin(image, missing_block.extent) == Verdict::Lost)
        };
        VolumeCopy { incomplete_extents: 0, ..store.outline(volume) }.is_whole()
            && missing_blocks.all(is_beyond_help)
    }

    pub fn forget(&mut self, copy: VolumeId) {
        for (key, job) in self.jobs.extract_if(keys_of(copy), |_, _| true) {
            job.deadline().map(|at| self.deadlines.remove(&(at, key)));
        }
        self.storing.retain(|_, key| key.0 != copy);
        self.findings.remove(&copy);
        self.outcomes.retain(|(volume, _)| *volume != copy);
    }

    /// Gives an event to a fetch, and lets that go on until it waits again or ends.
    fn drive(
        &mut self,
        env: &mut Env,
        key @ (volume, _): Key,
        event: impl FnOnce(&mut Job, &mut Env, &mut Findings),
    ) {
        let job = self.jobs.get_mut(&key).expect("only a fetch under way has a key anywhere");
        let findings = self.findings.entry(volume).or_default();
        findings.set_origin(image_of(&env.cx.store, volume));
        job.deadline().map(|at| self.deadlines.remove(&(at, key)));
        event(job, env, findings);
        let outcome = match job {
            Job::Extent(job) => {
                let fetched = job.proceed(env, findings);
                self.storing.extend(job.ticket().map(|ticket| (ticket, key)));
                fetched.map(Outcome::Extent)
            }
            Job::Read(job) => job.proceed(env, volume),
        };
        match outcome {
            Some(outcome) => {
                self.jobs.remove(&key);
                self.outcomes.push_back((volume, outcome));
            }
            None => self.deadlines.extend(job.deadline().map(|at| (at, key))),
        }
        if findings.is_empty() {
            self.findings.remove(&volume);
        }
    }
}

impl Job {
    fn of_extent(volume: VolumeId, extent: Extent) -> Self {
        Self::Extent(Box::new(ExtentFetch::new(volume, extent)))
    }

    fn of_read(view: ReadView, found: Found) -> Self {
        Self::Read(ForRead { view, round: Round::default(), found })
    }

    /// A fetch that the answer is enough for, so that it leads to no more answers.
    fn of_late_answer(env: &Env, volume: VolumeId, view: View, answer: &Patch) -> Option<Self> {
        let extent = answer.want.extent;
        let good = answer.blocks.iter().filter(|it| it.content != Content::Damaged).count() as u64;
        match view {
            View::Origin(image, None) if good == EXTENT_BLOCKS => {
                let mut job = Box::new(ExtentFetch::new(volume, extent));
                job.add_cause(env.cx, Cause::Fill);
                let is_wanted = env.cx.store.may_lack_origin(volume, extent, image.version);
                is_wanted.then_some(Self::Extent(job))
            }
            View::Origin(image, Some(blocks)) if good == u64::from(blocks.count) => {
                Some(Self::of_read(ReadView::Origin(Some(image), blocks), Found::of_run(blocks)))
            }
            View::Current(_, reading) if good > 0 => {
                let view = ReadView::Current(reading, Asks::Nobody);
                Some(Self::of_read(view, Found::of_extent(extent)))
            }
            _ => None,
        }
    }

    fn deadline(&self) -> Option<Time> {
        match self {
            Self::Extent(job) => job.deadline(),
            Self::Read(job) => job.round.deadline(),
        }
    }

    fn pass_over(&mut self, which: impl Fn(Source) -> bool) {
        match self {
            Self::Extent(job) => job.pass_over(which),
            Self::Read(job) => job.round.pass_over(which),
        }
    }
}

impl ForRead {
    fn handle_answer(&mut self, from: ShardId, view: View, answer: Patch) {
        let source = match (view, self.view) {
            (View::Origin(image, _), ReadView::Origin(ours, _)) if ours == Some(image) => {
                Source::Origin(from)
            }
            (View::Current(members, _), _) => Source::Member(from, members.source),
            _ => return,
        };
        self.round.note_answer(source, self.found.add_answer(answer));
    }

    fn proceed(&mut self, env: &mut Env, volume: VolumeId) -> Option<Outcome> {
        let is_complete = self.found.is_complete();
        if self.round.deadline().is_some() && !is_complete {
            return None;
        }
        match self.view {
            // All the clones of an image ask the same three shards, so those are asked one by one.
            ReadView::Origin(image, blocks) => {
                let Some(image) = image.filter(|_| image == image_of(&env.cx.store, volume)) else {
                    return Some(Outcome::Origin(blocks, None));
                };
                let all = if is_complete { Vec::new() } else { sources::origin(env.cx, volume) };
                let Some(source) = self.round.unasked(&all).next() else {
                    return Some(Outcome::Origin(blocks, self.found.payload()));
                };
                self.ask(env, volume, source, View::Origin(image, Some(blocks)));
                None
            }
            // The read is late already, and some drive is to blame, so the members are asked at once.
            ReadView::Current(reading, asks) => {
                let (mut all, role) = (sources::members(env, volume), env.active(volume));
                all.extend(role.map(|role| Candidate {
                    source: Source::Member(env.cx.id, role.id),
                    is_in_reach: true,
                    silence: Verdict::Postponed,
                }));
                all.retain(|it| it.is_in_reach);
                let suits = |source: &Source| match asks {
                    Asks::All => !is_complete,
                    Asks::FarQuicker => {
                        !is_complete && sources::is_far_quicker(env.cx, source.shard())
                    }
                    Asks::Nobody => false,
                };
                for next in Vec::from_iter(self.round.unasked(&all).filter(suits)) {
                    if let (Some(role), Source::Member(_, source)) = (role, next) {
                        let members = Members { asker: role.id, source };
                        self.ask(env, volume, next, View::Current(members, reading));
                    }
                }
                (is_complete || self.round.deadline().is_none()).then(|| Outcome::Current {
                    reading,
                    blocks: self.found.take_blocks(),
                    have_all_tried: self.round.verdict(&all).is_hopeless(),
                })
            }
        }
    }

    fn ask(&mut self, env: &mut Env, volume: VolumeId, source: Source, view: View) {
        self.round.note_asked(env.cx.now, source, true);
        let step = Step::Get { want: self.found.want(), is_awaited: true };
        env.send(source.shard(), Fetch { volume, view, step });
    }
}

fn keys_of(volume: VolumeId) -> std::ops::RangeInclusive<Key> {
    (volume, Goal::Extent(0))..=(volume, Goal::Current(Epoch(u64::MAX), u64::MAX))
}
