//! Spreading busy volumes over the shards.
//!
//! A shard that has run out of [`Headroom`] hands targets over at once. The rest of this file is slow, and
//! runs only in a calm cluster: it evens out the shards' [work](baton_proto::activity) before any runs out.
//!
//! | A shard with more work than | sheds its busiest volumes by |
//! | --- | --- |
//! | [`WARM`] times the mean | transferring a target to a follower, which copies nothing |
//! | [`HOT`] times the mean, until it is no longer warm | also moving a replica to an idle shard |
//!
//! A shard that has been short of headroom for minutes counts as hot, whatever its work. Followers log
//! every write, so a slow node may have too much with no target at all.
//!
//! Three things keep volumes from flapping:
//!
//! - A step must leave the receiver with no more work than the giver. So each step lowers the sum of
//!   the squares of the shards' work, and under a steady load the steps come to an end.
//! - Work is averaged over a few seconds and over minutes, and a step must be right by both. The
//!   long average ignores bursts, and the short one shows what the last step did.
//! - Whatever the loads do, a volume does not go back to where it was until its [`COOL_DOWN`] ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::activity::{Activity, COOL_DOWN};
use baton_proto::limits::REPLICAS;
use baton_proto::{ShardId, Time, VolumeId};

use crate::cluster::Cluster;
use crate::headroom::{Headroom, Transfer};

const WARM: f64 = 1.2;
const HOT: f64 = 1.5;
/// A shard is overtaxed once it has been short of headroom for this share of the time.
const OVERTAXED: f64 = 0.8;
/// Less work than this, a second, is left uneven.
const WORK_MIN: f64 = 2_000.0;
/// A step must take at least this share of a shard's work.
const RELIEF_MIN: f64 = 0.01;
/// The time constant of the short averages. That of the long ones is a quarter of the hold-down.
const SHORT: Duration = Duration::from_millis(1500);
/// After a step, both shards wait until their short averages show it.
const REST: Duration = SHORT.saturating_mul(3);
/// The most volumes that are looked at in a round.
const LOOKS_MAX: usize = 128;

/// What to do for a volume that is busy on the shard that picked it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Transfer { to: ShardId },
    Move { from: ShardId, to: ShardId },
}

#[derive(Default)]
pub(crate) struct Spreader {
    now: Time,
    /// Those that may give and take work.
    shards: BTreeMap<ShardId, Shard>,
    mean: f64,
    /// The volumes that are due a look, each with the shard that would shed it.
    picks: BTreeMap<VolumeId, ShardId>,
    recent: BTreeMap<VolumeId, Recent>,
    headroom: Headroom,
}

#[derive(Default)]
struct Shard {
    work: Rate,
    /// The share of the time for which it has been short of headroom.
    shortage: Rate,
    is_hot: bool,
    rests_until: Time,
    /// Its busiest, while it has more work than the mean or is overtaxed.
    replicas: BTreeMap<VolumeId, Replica>,
}

#[derive(Default)]
struct Replica {
    is_target: bool,
    served: Rate,
    logged: Rate,
    picked_at: Option<Time>,
}

/// What has lately been done with a volume.
#[derive(Default)]
struct Recent {
    at: Time,
    /// These get neither its target nor a replica.
    barred: BTreeSet<ShardId>,
    moves: usize,
    copying: Option<Copying>,
}

/// A move that was begun here, and has yet to end.
struct Copying {
    giver: ShardId,
    to: ShardId,
    /// The new replica is to take over from the target, which is on `giver`.
    is_heir: bool,
}

/// Events a second.
#[derive(Clone, Copy, Default)]
struct Rate {
    short: f64,
    long: f64,
}

/// How much a new sample counts in each average.
#[derive(Clone, Copy)]
struct Weights(Rate);

impl Spreader {
    /// Begins a round. `is_moving` says whether a volume has a move that is getting on.
    pub fn observe(&mut self, now: Time, cluster: &Cluster, is_moving: impl Fn(VolumeId) -> bool) {
        let weights = Weights::new(now - self.now, cluster.policy().hold_down / 4);
        self.now = now;
        self.headroom.observe(now, cluster);
        let mut known = std::mem::take(&mut self.shards);
        for (id, state) in cluster.shards() {
            // A full or sick shard seems idle, but any target would leave it again.
            if state.load.up && !(state.load.retiring || state.load.cramped || state.load.unwell) {
                let mut shard = known.remove(&id).unwrap_or_default();
                shard.shortage.add(weights, self.headroom.is_short(id).into());
                shard.observe(weights, &state.activity, self.mean);
                self.shards.insert(id, shard);
            }
        }
        let total: f64 = self.shards.values().map(|shard| shard.work.long).sum();
        self.mean = total / self.shards.len().max(1) as f64;

        for (&volume, recent) in &mut self.recent {
            let Some(copying) = recent.copying.as_ref().filter(|_| is_moving(volume)) else {
                continue;
            };
            recent.at = now;
            for shard in [copying.giver, copying.to] {
                self.shards.entry(shard).and_modify(|shard| shard.rests_until = now + REST);
            }
        }
        self.recent.retain(|_, recent| now - recent.at < COOL_DOWN);
        self.picks
            .retain(|_, shard| self.shards.get(shard).is_some_and(|it| it.is_warm(self.mean)));
    }

    /// The targets that should leave shards which lack headroom. None is of a volume that `is_moving`.
    pub fn relieve(
        &mut self,
        cluster: &Cluster,
        is_moving: impl Fn(VolumeId) -> bool,
    ) -> Vec<Transfer> {
        let transfers = self.headroom.relieve(cluster, |volume, to| {
            !is_moving(volume) && self.recent.get(&volume).is_none_or(|it| !it.barred.contains(&to))
        });
        for &Transfer { volume, from, to } in &transfers {
            self.record(volume, [from, to], &[from]);
        }
        transfers
    }

    /// One volume of each shard that should shed some, the busiest shards first. A shard's volumes
    /// take turns, so that one which can't move hides no other.
    pub fn pick(&mut self) -> Vec<VolumeId> {
        let (now, mean) = (self.now, self.mean);
        let mut givers: Vec<_> =
            self.shards.iter_mut().filter(|(_, it)| it.may_give(now, mean)).collect();
        givers.sort_by(|(_, a), (_, b)| b.work.least().total_cmp(&a.work.least()));
        let mut picks = Vec::new();
        for (&id, shard) in givers {
            if picks.len() < LOOKS_MAX
                && let Some(volume) = shard.pick(now, &picks)
            {
                self.picks.insert(volume, id);
                picks.push(volume);
            }
        }
        picks
    }

    /// The step, if any, for a whole volume on `shards` that has been picked. `place` finds the shard
    /// that could take its replica off the given one, among those that the filter accepts.
    pub fn step(
        &mut self,
        volume: VolumeId,
        shards: &[ShardId; REPLICAS],
        place: impl Fn(ShardId, &dyn Fn(ShardId) -> bool) -> Option<ShardId>,
    ) -> Option<Step> {
        let id = self.picks.remove(&volume).filter(|id| shards.contains(id))?;
        let giver = self.shards.get(&id).filter(|it| it.may_give(self.now, self.mean))?;
        let (replica, recent) = (giver.replicas.get(&volume)?, self.recent.get(&volume));
        let (relief, is_target) = (replica.relief().most(), replica.is_target);
        let work = |shard| self.shards.get(&shard).map_or(f64::INFINITY, |it| it.work.most());
        let limit =
            if giver.is_overtaxed() { WARM * self.mean } else { giver.work.least() - relief };
        let may_take = |to: ShardId, more: f64| {
            self.shards.get(&to).is_some_and(|taker| taker.rests_until <= self.now)
                && recent.is_none_or(|recent| !recent.barred.contains(&to))
                && work(to) + more <= limit.min(self.headroom.ceiling(to))
        };
        let mut others: Vec<_> = shards.iter().copied().filter(|&shard| shard != id).collect();
        others.sort_by(|&a, &b| work(a).total_cmp(&work(b)));

        if is_target && let Some(&to) = others.iter().find(|&&to| may_take(to, relief)) {
            self.record(volume, [id, to], shards);
            return Some(Step::Transfer { to });
        }
        if !giver.is_hot || recent.is_some_and(|recent| recent.moves >= REPLICAS) {
            return None;
        }
        // A target is given a new follower to transfer to, in place of its busiest. If it moved
        // itself, it would pass through one of those that are too busy to take it.
        let (leavers, more) = match is_target {
            true => (others.into_iter().rev().collect(), relief + replica.logged.most()),
            false => (vec![id], relief),
        };
        // The best receiver stays below the mean, and the next best at least starts there.
        let find = |ceiling: f64| {
            let suits = |to| work(to) <= ceiling && may_take(to, more);
            leavers.iter().find_map(|&from| Some((from, place(from, &suits)?)))
        };
        let (from, to) = find(self.mean - more)
            .or_else(|| find(if giver.is_overtaxed() { limit } else { self.mean }))?;
        let recent = self.record(volume, [id, to], &[from]);
        recent.moves += 1;
        recent.copying = Some(Copying { giver: id, to, is_heir: is_target });
        Some(Step::Move { from, to })
    }

    /// The volume's move has brought it to `shards`. Returns the one that is now to be its target.
    pub fn end_move(&mut self, volume: VolumeId, shards: &[ShardId]) -> Option<ShardId> {
        let Copying { giver, to, is_heir } = self.recent.get_mut(&volume)?.copying.take()?;
        let has_heir = is_heir && shards.contains(&to);
        self.record(volume, [giver, to], if has_heir { shards } else { &[] });
        has_heir.then_some(to)
    }

    /// Whether balancing space should leave this replica where it is, lest it undo a step.
    pub fn is_pinned(&self, volume: VolumeId, activity: Option<&Activity>) -> bool {
        let mut busiest = activity.into_iter().flat_map(|activity| &activity.busiest);
        self.recent.contains_key(&volume)
            || busiest.any(|it| it.volume == volume && it.work() as f64 > WORK_MIN / 10.0)
    }

    fn record(
        &mut self,
        volume: VolumeId,
        parties: [ShardId; 2],
        barred: &[ShardId],
    ) -> &mut Recent {
        for shard in parties {
            self.shards.entry(shard).and_modify(|shard| shard.rests_until = self.now + REST);
        }
        let recent = self.recent.entry(volume).or_default();
        recent.at = self.now;
        recent.barred.extend(barred);
        recent
    }
}

impl Shard {
    fn observe(&mut self, weights: Weights, activity: &Activity, mean: f64) {
        self.work.add(weights, activity.work() as f64);
        let turns_hot = self.work.least() > HOT * mean || self.is_overtaxed();
        self.is_hot = self.is_warm(mean) && (self.is_hot || turns_hot);
        let may_shed = self.is_hot || self.work.most() > mean.max(WORK_MIN);
        let mut known = std::mem::take(&mut self.replicas);
        for busy in activity.busiest.iter().filter(|_| may_shed) {
            let mut replica = known.remove(&busy.volume).unwrap_or_default();
            replica.is_target = busy.requests > 0;
            replica.served.add(weights, busy.served() as f64);
            replica.logged.add(weights, busy.logged() as f64);
            self.replicas.insert(busy.volume, replica);
        }
    }

    fn is_warm(&self, mean: f64) -> bool {
        self.work.least() > (WARM * mean).max(WORK_MIN) || self.is_overtaxed()
    }

    fn is_overtaxed(&self) -> bool {
        self.shortage.least() > OVERTAXED
    }

    fn may_give(&self, now: Time, mean: f64) -> bool {
        self.is_warm(mean) && self.rests_until <= now
    }

    /// Of the volumes whose load is steady, the one that has waited longest, or else the busiest.
    fn pick(&mut self, now: Time, taken: &[VolumeId]) -> Option<VolumeId> {
        let (work, is_hot) = (self.work.least(), self.is_hot);
        let is_due = |replica: &Replica| {
            let relief = replica.relief();
            (replica.is_target || is_hot)
                && relief.least() >= (relief.most() / 2.0).max(RELIEF_MIN * work)
                && replica.picked_at.is_none_or(|at| now - at >= REST)
        };
        let due = self.replicas.iter_mut().filter(|(id, it)| !taken.contains(id) && is_due(it));
        let (&volume, replica) =
            due.min_by_key(|(_, it)| (it.picked_at, Reverse(it.relief().least() as u64)))?;
        replica.picked_at = Some(now);
        Some(volume)
    }
}

impl Replica {
    /// The work that a step takes off its shard. A target becomes a follower, and a follower leaves.
    fn relief(&self) -> Rate {
        if self.is_target { self.served } else { self.logged }
    }
}

impl Rate {
    fn add(&mut self, Weights(weights): Weights, sample: f64) {
        self.short += weights.short * (sample - self.short);
        self.long += weights.long * (sample - self.long);
    }

    fn least(self) -> f64 {
        self.short.min(self.long)
    }

    fn most(self) -> f64 {
        self.short.max(self.long)
    }
}

impl Weights {
    fn new(elapsed: Duration, long: Duration) -> Self {
        // After a gap, one sample must not stand for all that was missed.
        let elapsed = elapsed.min(SHORT).as_secs_f64();
        let weight = |constant: Duration| elapsed / (elapsed + constant.as_secs_f64());
        Self(Rate { short: weight(SHORT), long: weight(long.max(SHORT)) })
    }
}
