//! Handing targets over, within seconds, from shards that lack headroom to followers that have some.
//!
//! Nothing says how much a node can do. Processors differ, cores are taken away, and the limit may be in
//! a link or a drive. But as any of those runs out, requests wait longer. So a shard's headroom is judged by
//! its **delay**, against that of the follower that would take over, and [work](baton_proto::activity)
//! only measures out the steps.
//!
//! | What keeps it from flapping | |
//! | --- | --- |
//! | The delay has lasted | In all but [`SPARED`] of the last [`WINDOW`] reports, and in the latest. The taker has been quick in as many. So a glitch, a burst or a passing shortage moves nothing, and noise widens the gap that is needed |
//! | The gap is wide | See [`GAP`]. So trouble that everyone has moves nothing |
//! | The taker keeps up | See [`BEHIND`]. So an overload of all moves nothing, though some work theirs off sooner |
//! | Steps are small | See [`STEP`]. Both shards then wait until their reports show the outcome |
//! | Nothing goes back | A shard offers only followers that have not lately been the volume's target |

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_proto::activity::Activity;
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::planted::Bug;
use baton_proto::{ShardId, Time, VolumeId};

use crate::cluster::Cluster;

/// A shard with less work than this in a second is not slow because of it: that is about 2,000 IOPS,
/// with their copies. Whether it is sick is for its own verdict to say.
const HEAVY_WORK: f64 = 8_000.0;
/// How many reports a shard is judged by, and how many of those may disagree.
const WINDOW: usize = 8;
const SPARED: usize = 2;
/// A shard begins to give when its delay is this many times a taker's,
const GAP: f64 = 1.75;
/// or this many for [`SETTLING`] reports after it gave or took. It then ends so far from the first line that
/// noise can't carry it over.
const GAP_LEFT: f64 = 1.35;
const SETTLING: usize = 3 * WINDOW;
/// Meanwhile its last two reports are enough, if their delay is this many times what would be needed.
const SUDDEN: f64 = 3.0;
/// It is also longer by this much.
const GAP_US: f64 = 1_000.0;
/// A taker whose turns take this much of its time counts as twice as slow.
const BUSY_PERCENT: u8 = 90;
/// One that has fallen behind its VMs counts as this many times as slow as it was at its worst. That holds
/// for three times as many reports as it was behind, up to [`BEHIND_REPORTS_MAX`].
const BEHIND: f64 = 4.0;
const BEHIND_REPORTS_MAX: usize = 60;
/// The share of a shard's work that one step moves, if the giver's delay is twice the taker's. It grows with the gap.
const STEP: f64 = 0.06;
const STEP_MAX: f64 = 0.16;
/// The first report after a step may be from before it. The second shows all of it.
const REPORTS_TO_SHOW: usize = 2;
/// After this long without a report, a shard's earlier ones say nothing about it.
const STALE: Duration = REPORT_INTERVAL.saturating_mul(5).checked_div(2).unwrap();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub volume: VolumeId,
    pub from: ShardId,
    pub to: ShardId,
}

#[derive(Default)]
pub(crate) struct Headroom {
    shards: BTreeMap<ShardId, Gauge>,
    /// The median of their delays as takers.
    typical_us: f64,
}

#[derive(Default)]
struct Gauge {
    /// The latest first.
    samples: VecDeque<Sample>,
    /// When the latest ended by the shard's clock, and when it was first seen by ours.
    until: Time,
    seen_at: Time,
    /// How many reports have come since it last gave or took.
    since_step: Option<usize>,
    /// Its delay is far longer than the cluster's typical one, under heavy work.
    is_short: bool,
    /// The most work that it has kept up with ease since it last lacked headroom, if it ever has.
    ceiling: Option<f64>,
    /// For how many more reports it counts as behind its VMs, and its longest delay while it was.
    behind: Option<(usize, f64)>,
}

#[derive(Clone, Copy)]
struct Sample {
    delay_us: f64,
    work: f64,
    is_busy: bool,
}

/// A shard that may give targets in this round.
struct Giver {
    delay_us: f64,
    gap: f64,
    work: f64,
    given: f64,
}

/// One that may take them.
struct Taker {
    delay_us: f64,
    work: f64,
    taken: f64,
}

impl Headroom {
    pub fn observe(&mut self, now: Time, cluster: &Cluster) {
        let mut known = std::mem::take(&mut self.shards);
        for (id, state) in cluster.shards().filter(|(_, it)| it.load.up && !it.load.retiring) {
            let mut gauge = known.remove(&id).unwrap_or_default();
            gauge.observe(now, &state.activity);
            self.shards.insert(id, gauge);
        }
        let mut delays: Vec<_> =
            self.shards.values().filter_map(|it| it.at_most(|it| it.delay_us)).collect();
        delays.sort_by(f64::total_cmp);
        self.typical_us = delays.get(delays.len() / 2).copied().unwrap_or_default();
        self.shards.values_mut().for_each(|gauge| gauge.compare_with(self.typical_us));
    }

    /// This round's step, for the slowest shards first.
    pub fn relieve(
        &mut self,
        cluster: &Cluster,
        is_allowed: impl Fn(VolumeId, ShardId) -> bool,
    ) -> Vec<Transfer> {
        let is_undamped = Bug::UndampedBalancing.is_planted();
        let ready = || self.shards.iter().filter(|(_, it)| it.is_ready() || is_undamped);
        let is_fit = |id| !(cluster.load(id).cramped || cluster.load(id).unwell);
        let fit = ready().filter(|(id, _)| is_fit(**id));
        let mut takers: BTreeMap<_, _> =
            fit.filter_map(|(&id, it)| Some((id, it.as_taker()?))).collect();
        let mut givers: Vec<_> =
            ready().filter_map(|(&id, it)| Some((id, it.as_giver(self.typical_us)?))).collect();
        givers.sort_by(|(_, a), (_, b)| b.delay_us.total_cmp(&a.delay_us));

        let mut transfers = Vec::new();
        for (from, mut giver) in givers {
            for movable in cluster.activity(from).into_iter().flat_map(|it| &it.movable.0) {
                let (volume, work) = (movable.volume, f64::from(movable.work));
                let heirs =
                    movable.heirs.iter().filter(|&&to| is_allowed(volume, to) || is_undamped);
                let heirs = heirs.filter_map(|to| Some((*to, takers.get(to)?)));
                let heirs = heirs.filter(|(_, taker)| taker.may_take(&giver, work));
                let heir = heirs.min_by(|(_, a), (_, b)| a.delay_us.total_cmp(&b.delay_us));
                let Some((to, _)) = heir else { continue };
                takers.entry(to).and_modify(|taker| taker.taken += work);
                giver.given += work;
                transfers.push(Transfer { volume, from, to });
            }
        }
        for transfer in &transfers {
            self.shards.entry(transfer.from).and_modify(|it| it.ceiling = Some(0.0));
        }
        for shard in transfers.iter().flat_map(|it| [it.from, it.to]) {
            self.shards.entry(shard).and_modify(|it| it.since_step = Some(0));
        }
        transfers
    }

    /// Whether the shard has far less headroom than most.
    pub fn is_short(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_some_and(|it| it.is_short)
    }

    /// The most work that the shard should be given for evenness alone.
    pub fn ceiling(&self, shard: ShardId) -> f64 {
        self.shards.get(&shard).and_then(|it| it.ceiling).unwrap_or(f64::INFINITY)
    }
}

impl Gauge {
    fn observe(&mut self, now: Time, activity: &Activity) {
        if now - self.seen_at > STALE {
            self.samples.clear();
        }
        let Some(strain) = activity.strain.0.filter(|it| it.until != self.until) else { return };
        (self.until, self.seen_at) = (strain.until, now);
        self.since_step = self.since_step.map(|it| it + 1).filter(|it| *it < SETTLING);
        self.samples.push_front(Sample {
            delay_us: strain.delay_us.max(1).into(),
            work: activity.work() as f64,
            is_busy: strain.busy_percent >= BUSY_PERCENT,
        });
        self.samples.truncate(WINDOW);
        let (reports, delay_us) = self.behind.unwrap_or_default();
        self.behind = match strain.is_behind.0 {
            true => {
                Some((BEHIND_REPORTS_MAX.min(reports + 3), delay_us.max(strain.delay_us.into())))
            }
            false => (reports > 0).then(|| (reports - 1, delay_us)),
        };
    }

    fn compare_with(&mut self, typical_us: f64) {
        self.is_short =
            self.as_giver(typical_us).is_some_and(|it| is_gap(GAP, it.delay_us, typical_us));
        if self.is_short {
            self.ceiling = Some(0.0);
        } else if self.since_step.is_none() {
            self.ceiling = self.ceiling.map(|it| it.max(self.at_least(|it| it.work).unwrap_or(it)));
        }
    }

    fn is_ready(&self) -> bool {
        self.since_step.is_none_or(|it| it >= REPORTS_TO_SHOW)
    }

    fn as_giver(&self, typical_us: f64) -> Option<Giver> {
        // A link shows no queue until it is full. So a taker may have taken too much, and then can't wait.
        let sudden_us = match self.since_step {
            Some(REPORTS_TO_SHOW..) => {
                self.samples.iter().take(2).map(|it| it.delay_us).reduce(f64::min)?
            }
            _ => 0.0,
        };
        let delay_us = self.at_least(|it| it.delay_us)?.max(sudden_us / SUDDEN);
        let gap = if self.since_step.is_some() { GAP_LEFT } else { GAP };
        let giver = Giver {
            delay_us,
            // Of many followers, some will have had a lucky few seconds.
            gap: if delay_us > typical_us { gap } else { 2.0 * gap },
            work: self.samples[0].work,
            given: 0.0,
        };
        (self.at_least(|it| it.work)? >= HEAVY_WORK).then_some(giver)
    }

    fn as_taker(&self) -> Option<Taker> {
        let (delay_us, latest) = (self.at_most(|it| it.delay_us)?, self.samples[0]);
        let delay_us = if latest.is_busy { 2.0 * delay_us } else { delay_us };
        Some(Taker {
            delay_us: self.behind.map_or(delay_us, |(_, worst_us)| delay_us.max(BEHIND * worst_us)),
            work: latest.work,
            taken: 0.0,
        })
    }

    /// What a figure has been in the latest report, and in all but [`SPARED`] of a window of them. Those
    /// that have yet to come count against it.
    fn at_least(&self, figure: impl Fn(&Sample) -> f64) -> Option<f64> {
        let mut values: Vec<_> = self.samples.iter().map(figure).collect();
        let latest = *values.first()?;
        if Bug::UndampedBalancing.is_planted() {
            return Some(latest);
        }
        values.sort_by(|a, b| b.total_cmp(a));
        values.get(WINDOW - SPARED - 1).map(|it| it.min(latest))
    }

    fn at_most(&self, figure: impl Fn(&Sample) -> f64) -> Option<f64> {
        self.at_least(|it| -figure(it)).map(|it| -it)
    }
}

impl Taker {
    fn may_take(&self, giver: &Giver, work: f64) -> bool {
        if Bug::UndampedBalancing.is_planted() {
            return giver.delay_us > self.delay_us;
        }
        let step = (STEP * (giver.delay_us / self.delay_us - 1.0)).min(STEP_MAX);
        // A volume that is larger than a step might only take its trouble along.
        let fits = self.taken + work <= step * self.work.max(giver.work)
            || (self.taken == 0.0 && self.work + work <= giver.work - giver.given - work);
        is_gap(giver.gap, giver.delay_us, self.delay_us) && giver.given < step * giver.work && fits
    }
}

fn is_gap(times: f64, longer_us: f64, shorter_us: f64) -> bool {
    longer_us >= (times * shorter_us).max(shorter_us + GAP_US)
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;
