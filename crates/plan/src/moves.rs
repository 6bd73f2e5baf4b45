//! When replicas move. The planner only says where a volume's replicas should be: its target copies
//! the data and changes the members.
//!
//! A controller goes round like this, and a round never waits for the volumes of the last:
//!
//! ```text
//!  observe(cluster, moves) ──▶ pages to read ──▶ pick(page, volumes) ─┬▶ volumes to look at
//!                          ├─▶ pick_busy() ───────────────────────────╯  (and each that moves)
//!                          ╰─▶ relieve() ──▶ targets to hand over
//!  decide(volume, its target's description) ──▶ start, resend or finish a move; transfer; or wait
//! ```
//!
//! Each volume is judged by its own replicas, and a move counts against any limit only while it
//! gets on. So one that can't be healed holds up no other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::limits::REPLICAS;
use baton_proto::{Condition, Description, NodeId, Placement, ShardId, Time, VolumeId};

use crate::balance::overfull;
use crate::cluster::{Cause, Cluster, Policy, condition};
use crate::headroom::Transfer;
use crate::room::{Need, Queue, Size, Urgency, footprint_bytes};
use crate::spread::{Spreader, Step};

/// The most shards whose volumes a round reads, for each cause.
const PAGES_MAX: usize = 128;
/// How many volumes a page has, unless they are small.
const PAGE_LENGTH: usize = 64;
/// How many of the smallest copies share one of a shard's slots. A move lasts for two rounds however
/// little it copies, so this is what limits their rate.
const SLOT_PARTS: usize = 64;
/// The most replicas that are being copied in the cluster.
const COPIES_MAX: usize = 4096;
/// A move counts for this long after it was last seen to copy, or ended. By then the shards'
/// reports show what it did.
const REPORT_LAG: Duration = Duration::from_secs(5);
/// Copies have stalled once their shard has fetched nothing for this long.
const STALL: Duration = Duration::from_secs(30);
/// A volume keeps off a shard for this long after it found no room there, if its size is only version
/// 18's estimate. It is short, since that may be the only place for a third copy.
const AVOIDANCE: Duration = Duration::from_secs(5 * 60);

/// A volume whose members are not yet where its placement says. The catalog keeps it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Move {
    pub from: Vec<ShardId>,
    pub to: Vec<ShardId>,
}

/// Asks for the first `limit` volumes that are placed on `shard`, by their ids, from `after` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Page {
    pub shard: ShardId,
    pub after: Option<VolumeId>,
    pub limit: usize,
    cause: Cause,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    Wait,
    /// Record the placement and the move in the catalog, and then commit `Record::Place`. The move
    /// replaces any earlier one. `cause`, `from` and `to` are those of its most urgent part.
    Start {
        placement: Placement,
        next: Move,
        cause: Cause,
        from: ShardId,
        to: ShardId,
    },
    /// The target has yet to hear of the catalog's placement.
    Resend,
    /// Delete the move from the catalog, and then erase these replicas, as of that placement.
    Finish {
        leftovers: Vec<ShardId>,
    },
    /// Ask the target to transfer to this follower.
    Transfer {
        to: ShardId,
    },
}

/// What has been seen of a move.
struct Progress {
    shards: Move,
    size: Size,
    /// Of a slot.
    parts: usize,
    /// Since when it has had something to copy, and a shard to copy to.
    copying_since: Option<Time>,
    /// When it was last seen to copy, or ended.
    active_at: Time,
    is_stalled: bool,
}

/// How far a shard's volumes have been looked through, so that those which can't move do not hide
/// the rest.
#[derive(Clone, Copy, Default)]
struct Scan {
    after: Option<VolumeId>,
    round: u64,
    /// This pass has met a crowded volume.
    has_found: bool,
}

/// Nothing here need outlive the process: a new planner learns it again.
pub struct Planner {
    now: Time,
    round: u64,
    cluster: Cluster,
    moves: BTreeMap<VolumeId, Progress>,
    /// The volumes that have a move in the catalog.
    listed: BTreeSet<VolumeId>,
    /// The parts of each shard's slots that the copies under way take.
    arriving: BTreeMap<ShardId, usize>,
    /// How many copies are under way in all.
    copies: usize,
    /// The parts that the replicas which lately left each shard took, on average.
    typical_parts: BTreeMap<ShardId, usize>,
    /// The shards that are giving up a replica.
    giving: BTreeSet<ShardId>,
    scans: BTreeMap<(Cause, ShardId), Scan>,
    /// Shards that may have crowded volumes.
    suspects: BTreeSet<ShardId>,
    /// Each shard's missing extents, and since when that number has stood.
    fetching: BTreeMap<ShardId, (u64, Time)>,
    /// Where volumes have found no room, and when.
    starved: BTreeMap<VolumeId, Vec<(ShardId, Time)>>,
    spreader: Spreader,
    queue: Queue,
}

impl Planner {
    pub fn new(policy: Policy) -> Self {
        Self {
            now: Time(0),
            round: 0,
            cluster: Cluster::new(policy, Vec::new(), Duration::ZERO, 0),
            moves: BTreeMap::new(),
            listed: BTreeSet::new(),
            arriving: BTreeMap::new(),
            copies: 0,
            typical_parts: BTreeMap::new(),
            giving: BTreeSet::new(),
            scans: BTreeMap::new(),
            suspects: BTreeSet::new(),
            fetching: BTreeMap::new(),
            starved: BTreeMap::new(),
            spreader: Spreader::default(),
            queue: Queue::default(),
        }
    }

    /// Begins a round, given the catalog's moves. Returns the pages to read, the most urgent first.
    pub fn observe(
        &mut self,
        now: Time,
        cluster: Cluster,
        moves: impl IntoIterator<Item = (VolumeId, Move)>,
    ) -> Vec<Page> {
        if cluster.domains().may_crowd_since(self.cluster.domains()) {
            self.suspects = cluster.shards().map(|(shard, _)| shard).collect();
        }
        let fetching = cluster.shards().map(|(shard, state)| {
            let last = self.fetching.get(&shard).filter(|(it, _)| *it == state.missing_extents);
            (shard, last.copied().unwrap_or((state.missing_extents, now)))
        });
        self.fetching = fetching.collect();
        (self.now, self.round, self.cluster) = (now, self.round + 1, cluster);
        self.starved.retain(|_, shards| {
            shards.retain(|(_, at)| now - *at < AVOIDANCE);
            !shards.is_empty()
        });
        self.recount(moves);
        self.queue.observe(now, &self.cluster);
        let is_moving = |volume| self.moves.get(&volume).is_some_and(|it| it.is_active(now));
        self.spreader.observe(now, &self.cluster, |volume| {
            self.listed.contains(&volume) && is_moving(volume)
        });
        self.next_pages()
    }

    /// The targets to hand over in this round, since their shards lack headroom. No fault holds these up.
    pub fn relieve(&mut self) -> Vec<Transfer> {
        self.spreader.relieve(&self.cluster, |volume| self.listed.contains(&volume))
    }

    /// The volumes that are worth a look in this round because their shards are busy.
    pub fn pick_busy(&mut self) -> Vec<VolumeId> {
        if self.cluster.is_calm() { self.spreader.pick() } else { Vec::new() }
    }

    /// Given a page, with where each volume is placed, returns those that are worth a look.
    pub fn pick(
        &mut self,
        page: Page,
        volumes: &[(VolumeId, [ShardId; REPLICAS])],
    ) -> Vec<VolumeId> {
        let Page { shard, cause, limit, .. } = page;
        let (mut picks, mut is_cut_short, mut has_found) = (Vec::new(), false, false);
        // Each page has its own count, or one shard's hopeless volumes could hide another's.
        let mut picked = BTreeMap::<ShardId, usize>::new();
        if self.cluster.is_leaving(shard) && !self.cluster.is_up(shard) {
            let load = self.cluster.load(shard);
            let bytes = load.room.used_bytes / u64::from(load.replicas.max(1));
            for &(volume, shards) in volumes {
                self.queue.join_unasked(volume, Need { from: shard, shards, size: bytes.into() });
            }
        }
        // Only a volume's target knows its size, so this finds where the smallest would go.
        let least = u64::from(matches!(cause, Cause::Full | Cause::Filling | Cause::Uneven));
        for &(volume, shards) in volumes {
            if (cause == Cause::Crowded && !self.cluster.is_crowded(shard, &shards))
                || (cause == Cause::Missed && !self.cluster.is_missed(shard, &shards))
            {
                continue;
            }
            has_found = true;
            if self.listed.contains(&volume) {
                continue;
            }
            let Some(to) = self.cluster.place(cause, shard, &shards, least.into(), |_| true) else {
                continue;
            };
            let free = self.free_slots(cause, shard, to);
            let picked = picked.entry(to).or_default();
            if *picked < free {
                *picked += 1;
                picks.push(volume);
            } else if !picks.is_empty() {
                is_cut_short = true;
                break;
            }
        }
        let scan = self.scans.entry((cause, shard)).or_default();
        scan.has_found |= has_found;
        scan.after = match is_cut_short {
            true => picks.last().copied(),
            false => volumes.last().filter(|_| volumes.len() >= limit).map(|&(last, _)| last),
        };
        if scan.after.is_none() && !std::mem::take(&mut scan.has_found) && cause == Cause::Crowded {
            self.suspects.remove(&shard);
        }
        picks
    }

    /// What to do about a volume, given its placement and any move as the catalog has them now.
    pub fn decide(
        &mut self,
        volume: VolumeId,
        placement: &Placement,
        moving: Option<&Move>,
        description: &Description,
    ) -> Decision {
        if description.state.placement.version > placement.version {
            // The catalog is from a backup. The audit brings it up to date.
            return Decision::Wait;
        }
        if let Some(start) = self.replan(volume, placement, moving, description) {
            return start;
        }
        let Some(moving) = moving else { return self.spread(volume, placement, description) };
        let is_over = description.has_come_to(placement);
        self.follow(volume, moving, description, is_over);
        if is_over && let Some(to) = self.spreader.end_move(volume, &placement.shards) {
            Decision::Transfer { to }
        } else if is_over {
            let leftovers = moving.from.iter().filter(|shard| !placement.shards.contains(shard));
            Decision::Finish { leftovers: leftovers.copied().collect() }
        } else if description.state.placement != *placement {
            Decision::Resend
        } else {
            Decision::Wait
        }
    }

    /// Whether some move is getting on, so that the next round should come soon.
    pub fn is_busy(&self) -> bool {
        self.moves.values().any(|progress| progress.is_active(self.now))
    }

    /// Finds a new shard for each replica that should move and can.
    fn replan(
        &mut self,
        volume: VolumeId,
        placement: &Placement,
        moving: Option<&Move>,
        description: &Description,
    ) -> Option<Decision> {
        let cause =
            |shard| Some((self.cause(volume, shard, placement, moving, description)?, shard));
        let mut due: Vec<_> = placement.shards.into_iter().filter_map(cause).collect();
        due.sort_by(|a, b| self.by_urgency(a, b));
        let starved = self.starved.get(&volume).into_iter().flatten();
        let avoided: Vec<_> = starved.map(|&(shard, _)| shard).chain(placement.shards).collect();
        let (mut shards, mut first) = (placement.shards, None);
        let is_borrowed_from = description.state.snapshots.clones().next().is_some();
        self.queue.leave(volume);
        for (cause, from) in due {
            // A clone must still find the volume if it hears nothing of this step.
            if (cause >= Cause::Filling || is_borrowed_from) && first.is_some() {
                break;
            }
            let urgency = Urgency::of(cause, description);
            // Balancing is not to gather clones on the shards that have their base.
            let size = match cause {
                Cause::Uneven => footprint_bytes(description).into(),
                _ => Size::of(description),
            };
            let onward = || {
                let is_allowed = |to| !avoided.contains(&to) && self.may_take(urgency, to, size);
                let to = self.cluster.place(cause, from, &shards, size, is_allowed);
                to.filter(|&to| self.free_slots(cause, from, to) > 0)
            };
            let ways_back = || self.ways_back(from, shards, moving);
            let is_good = |&old: &ShardId| {
                condition(description, old) == Some(Condition::Current)
                    && self.cluster.load(old).up
                    && !self.cluster.is_removing(old)
            };
            // A part-built copy that can't be finished gives its room back, even if that leaves the
            // volume on a node that is lost.
            let gives_way = cause == Cause::Starved && !has_voted(description, from);
            let to = (ways_back().find(is_good).or_else(onward))
                .or_else(|| ways_back().find(|&old| gives_way && has_voted(description, old)));
            let Some(to) = to else {
                if self.cluster.is_leaving(from) {
                    self.queue.join(volume, urgency, Need { from, shards, size });
                }
                continue;
            };
            shards = shards.map(|shard| if shard == from { to } else { shard });
            first.get_or_insert((cause, from, to));
            self.typical_parts
                .insert(from, (3 * self.typical_parts(from) + self.parts(description)) / 4);
            if cause == Cause::Starved && description.footprint_bytes.0.is_none() {
                self.starved.entry(volume).or_default().push((from, self.now));
            }
        }
        Some(self.start(volume, placement, moving, shards, first?, description))
    }

    /// Takes work off the shard for which the volume was picked as busy, if it was and if that helps.
    fn spread(
        &mut self,
        volume: VolumeId,
        placement: &Placement,
        description: &Description,
    ) -> Decision {
        if !self.cluster.is_calm() || !description.has_come_to(placement) || !description.is_whole()
        {
            return Decision::Wait;
        }
        let (shards, size) = (placement.shards, footprint_bytes(description).into());
        // Lent out, since the search for a place reads the rest of the planner.
        let mut spreader = std::mem::take(&mut self.spreader);
        let step = spreader.step(volume, &shards, |from, suits| {
            let is_allowed = |to| {
                suits(to)
                    && !shards.contains(&to)
                    && self.free_slots(Cause::Hot, from, to) > 0
                    && self.may_take(Urgency::Balancing, to, size)
            };
            self.cluster.place(Cause::Hot, from, &shards, size, is_allowed)
        });
        self.spreader = spreader;
        match step {
            None => Decision::Wait,
            Some(Step::Transfer { to }) => Decision::Transfer { to },
            Some(Step::Move { from, to }) => {
                let shards = shards.map(|shard| if shard == from { to } else { shard });
                self.start(volume, placement, None, shards, (Cause::Hot, from, to), description)
            }
        }
    }

    /// Begins to move a volume to `shards`, and counts that ahead of the catalog.
    fn start(
        &mut self,
        volume: VolumeId,
        placement: &Placement,
        moving: Option<&Move>,
        shards: [ShardId; REPLICAS],
        (cause, from, to): (Cause, ShardId, ShardId),
        description: &Description,
    ) -> Decision {
        let (size, parts) = (Size::of(description), self.parts(description));
        let mut next = moving.cloned().unwrap_or_default();
        let left: Vec<_> = placement.shards.into_iter().filter(|it| !shards.contains(it)).collect();
        let new: Vec<_> = shards.into_iter().filter(|it| !placement.shards.contains(it)).collect();
        next.from.retain(|shard| !shards.contains(shard));
        next.to.retain(|shard| shards.contains(shard));
        next.from.extend(&left);
        next.to.extend(&new);
        new.iter().for_each(|&shard| self.cluster.count_replica(shard));
        self.count(&Move { from: left, to: new }, size, Some(parts));
        let progress = Progress { size, parts, ..Progress::new(next.clone(), self.now) };
        self.moves.insert(volume, progress);
        self.suspects.extend(shards.into_iter().filter(|&it| self.cluster.is_crowded(it, &shards)));
        let placement = self.cluster.domains().placement(placement.version + 1, shards, &next.from);
        Decision::Start { placement, next, cause, from, to }
    }

    /// Why the volume's replica should leave `shard`.
    fn cause(
        &self,
        volume: VolumeId,
        shard: ShardId,
        placement: &Placement,
        moving: Option<&Move>,
        description: &Description,
    ) -> Option<Cause> {
        let (cluster, trouble) = (&self.cluster, self.cluster.trouble(shard, description));
        let can_be_relieved = || {
            let (shards, size) = (&placement.shards, Size::of(description));
            description.used_bytes > 0
                && cluster.place(Cause::Filling, shard, shards, size, |_| true).is_some()
        };
        let is_missed = cluster.is_missed(shard, &placement.shards)
            && condition(description, shard) == Some(Condition::Unreachable)
            && description.state.ownership.owner.is_some();
        match trouble {
            // A move would wait for ever for a replica that can't become current.
            Some(cause) if moving.is_some() && cluster.load(shard).cramped => Some(cause),
            // Enough is leaving already, and then this one has room to catch up.
            Some(Cause::Starved) if !cluster.stays_out_of_room(shard) => None,
            Some(cause) => Some(cause),
            None if is_missed => Some(Cause::Missed),
            None if moving.is_some() => None,
            // The old replica stays until all the others are whole, so nothing would be gained.
            None if !description.is_whole() => None,
            None if cluster.is_full(shard) && description.used_bytes > 0 => Some(Cause::Full),
            None if cluster.is_filling(shard) && can_be_relieved() => Some(Cause::Filling),
            None if !cluster.is_calm() || !cluster.load(shard).up => None,
            None if cluster.is_crowded(shard, &placement.shards) => Some(Cause::Crowded),
            None if self.spreader.is_pinned(volume, cluster.activity(shard)) => None,
            None => Some(Cause::Uneven),
        }
    }

    /// The shards that a move to `shard` was leaving. To go back to one copies nothing.
    fn ways_back(
        &self,
        shard: ShardId,
        shards: [ShardId; REPLICAS],
        moving: Option<&Move>,
    ) -> impl Iterator<Item = ShardId> {
        let kept: Vec<_> = shards.into_iter().filter(|&other| other != shard).collect();
        let left = moving.filter(|it| it.to.contains(&shard)).into_iter().flat_map(|it| &it.from);
        let (cluster, level) = (&self.cluster, self.cluster.domains().least_level(&shards));
        left.copied().filter(move |&old| {
            cluster.domains().location(old.node).is_some() && cluster.is_apart(level, old, &kept)
        })
    }

    /// Whether a copy leaves enough room on `to` for the volumes that are at more risk.
    fn may_take(&self, urgency: Urgency, to: ShardId, size: Size) -> bool {
        let free = self.cluster.once_filled(to).free_bytes();
        self.cluster.cost(to, size) <= free.saturating_sub(self.queue.kept_from(urgency, to.node))
    }

    /// How many more copies like the last from that shard may begin. What can wait leaves slots free for what can't.
    fn free_slots(&self, cause: Cause, from: ShardId, to: ShardId) -> usize {
        let all = self.cluster.policy().copies_per_shard;
        let (slots, in_cluster) = match cause {
            Cause::Lost | Cause::Missed | Cause::Starved | Cause::Full => (all, COPIES_MAX),
            Cause::Removed if !self.cluster.is_up(from) => (all, COPIES_MAX),
            Cause::Removed | Cause::Filling | Cause::Crowded | Cause::Hot => {
                (all.div_ceil(2), COPIES_MAX / 2)
            }
            Cause::Uneven => {
                // A shard that is being rebuilt is not as empty as it seems.
                let is_rebuilding = !self.has_stood_still(to) && self.fetching[&to].0 > 0;
                (usize::from(!is_rebuilding && !self.giving.contains(&from)), COPIES_MAX / 2)
            }
        };
        let arriving = self.arriving.get(&to).copied().unwrap_or(0);
        let free_parts = slots.saturating_mul(SLOT_PARTS).saturating_sub(arriving);
        // Balancing weighs each move by the outcome of the last.
        let free = match cause {
            Cause::Hot | Cause::Uneven => free_parts / SLOT_PARTS,
            _ => free_parts.div_ceil(self.typical_parts(from)),
        };
        free.min(in_cluster.saturating_sub(self.copies))
    }

    /// How much of a slot a copy of the volume takes. A clone may have to bring its base along.
    fn parts(&self, description: &Description) -> usize {
        let base_bytes = description.state.base().map_or(0, |it| it.bytes);
        let bytes = footprint_bytes(description).saturating_add(base_bytes);
        let slot_bytes = self.cluster.policy().slot_bytes;
        match bytes < slot_bytes {
            true => 1 + (bytes * SLOT_PARTS as u64 / slot_bytes) as usize,
            false => SLOT_PARTS,
        }
    }

    fn typical_parts(&self, from: ShardId) -> usize {
        self.typical_parts.get(&from).copied().unwrap_or(SLOT_PARTS)
    }

    fn has_stood_still(&self, shard: ShardId) -> bool {
        self.fetching.get(&shard).is_none_or(|&(_, since)| self.now - since >= STALL)
    }

    /// Notes how a move is getting on.
    fn follow(
        &mut self,
        volume: VolumeId,
        moving: &Move,
        description: &Description,
        is_over: bool,
    ) {
        let is_copying = moving.to.iter().any(|&to| {
            let is_due = !matches!(
                condition(description, to),
                Some(Condition::Current | Condition::Unreachable)
            );
            is_due && self.cluster.is_up(to) && !self.cluster.is_out_of_room(to)
        });
        let (now, stands_still) = (self.now, moving.to.iter().all(|&to| self.has_stood_still(to)));
        let (new, parts) = (|| Progress::new(moving.clone(), now), self.parts(description));
        let progress = self.moves.entry(volume).or_insert_with(new);
        (progress.size, progress.parts) = (Size::of(description), parts);
        progress.copying_since = is_copying.then(|| progress.copying_since.unwrap_or(now));
        let is_long = progress.copying_since.is_some_and(|since| now - since >= STALL);
        progress.is_stalled = is_copying && (progress.is_stalled || (is_long && stands_still));
        if is_copying || is_over {
            progress.active_at = now;
        }
    }

    /// Takes in the catalog's moves, and counts those that are getting on.
    fn recount(&mut self, listed: impl IntoIterator<Item = (VolumeId, Move)>) {
        let (now, mut moves) = (self.now, std::mem::take(&mut self.moves));
        self.listed.clear();
        for (volume, shards) in listed {
            self.listed.insert(volume);
            let new = || Progress::new(Move::default(), now);
            moves.entry(volume).or_insert_with(new).shards = shards;
        }
        // One that is not listed has just ended, or is about to be recorded.
        moves.retain(|volume, progress| self.listed.contains(volume) || progress.is_active(now));
        self.copies = 0;
        self.arriving.clear();
        self.giving.clear();
        for progress in moves.values().filter(|progress| progress.is_active(now)) {
            let parts = progress.copying_since.map(|_| progress.parts);
            self.count(&progress.shards, progress.size, parts);
        }
        self.moves = moves;
    }

    /// It takes `parts` of a slot only while it is copying.
    fn count(&mut self, Move { from, to }: &Move, size: Size, parts: Option<usize>) {
        self.cluster.expect(from, to, size);
        if let Some(parts) = parts {
            self.copies += to.len();
            self.giving.extend(from);
            to.iter().for_each(|&to| *self.arriving.entry(to).or_default() += parts);
        }
    }

    /// For each cause, the shards that have waited longest.
    fn next_pages(&mut self) -> Vec<Page> {
        let cluster = &self.cluster;
        let is_any_full = cluster.shards().any(|(shard, _)| cluster.refuses_writes(shard));
        let urgency = |shard| match () {
            () if cluster.is_lost(shard) => Some((Cause::Lost, shard)),
            () if cluster.is_removing(shard) => Some((Cause::Removed, shard)),
            () if is_any_full && !cluster.is_up(shard) => Some((Cause::Missed, shard)),
            () if cluster.stays_out_of_room(shard) => Some((Cause::Starved, shard)),
            () if cluster.is_full(shard) => Some((Cause::Full, shard)),
            () => cluster.is_filling(shard).then_some((Cause::Filling, shard)),
        };
        let mut due: Vec<_> = cluster.shards().filter_map(|(shard, _)| urgency(shard)).collect();
        if cluster.is_calm() {
            let suspects = self.suspects.iter().filter(|&&shard| cluster.load(shard).up);
            due.extend(suspects.map(|&shard| (Cause::Crowded, shard)));
            due.extend(overfull(&cluster.loads()).into_iter().map(|shard| (Cause::Uneven, shard)));
        }
        // A shard that is relieved in steps goes on from where it was.
        self.scans.retain(|(_, shard), _| self.fetching.contains_key(shard));
        let scan = |key: &(Cause, ShardId)| self.scans.get(key).copied().unwrap_or_default();
        due.sort_by_cached_key(|key| (key.0, scan(key).round));
        let by_cause = due.chunk_by(|a, b| a.0 == b.0);
        let mut due: Vec<_> =
            by_cause.flat_map(|some| some.iter().take(PAGES_MAX)).copied().collect();
        due.sort_by(|a, b| self.by_urgency(a, b));
        let length_max = (COPIES_MAX / 4 / due.len().max(1)).max(PAGE_LENGTH);
        let page = |(cause, shard)| {
            let length = (PAGE_LENGTH * SLOT_PARTS / self.typical_parts(shard)).min(length_max);
            let scan = self.scans.entry((cause, shard)).or_default();
            scan.round = self.round;
            // Balancing takes few at a time, and some shards are uneven for good.
            let is_balancing = matches!(cause, Cause::Filling | Cause::Uneven);
            let limit = if is_balancing { PAGE_LENGTH / 8 } else { length };
            Page { shard, after: scan.after, limit, cause }
        };
        due.into_iter().map(page).collect()
    }

    /// By cause, and then the fullest first.
    fn by_urgency(&self, a: &(Cause, ShardId), b: &(Cause, ShardId)) -> std::cmp::Ordering {
        let fullness = |shard| self.cluster.load(shard).fullness();
        a.0.cmp(&b.0).then_with(|| fullness(b.1).total_cmp(&fullness(a.1)))
    }
}

impl Progress {
    /// Until its volume has been described, a move takes a whole slot.
    fn new(shards: Move, now: Time) -> Self {
        let (size, parts) = (Size::default(), SLOT_PARTS);
        Self { shards, size, parts, copying_since: Some(now), active_at: now, is_stalled: false }
    }

    fn is_active(&self, now: Time) -> bool {
        !self.is_stalled && now - self.active_at < REPORT_LAG
    }
}

/// Whether the shard has a member that votes, or did until it was demoted.
fn has_voted(description: &Description, shard: ShardId) -> bool {
    let is_built = |it: &baton_proto::Member| it.role != baton_proto::MemberRole::Learner;
    description.replicas.iter().any(|(member, _)| member.shard == shard && is_built(member))
}

/// Whether a node's removal is complete: nothing is placed on it, and no volume may still need a
/// replica that it holds.
pub fn is_vacated(node: NodeId, has_placed: bool, moves: impl IntoIterator<Item = Move>) -> bool {
    !has_placed && moves.into_iter().flat_map(|it| it.from).all(|shard| shard.node != node)
}

#[cfg(test)]
mod load_tests;
#[cfg(test)]
mod model;
#[cfg(test)]
mod room_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod zone_tests;
