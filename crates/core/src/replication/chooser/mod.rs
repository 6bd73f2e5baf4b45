//! The one chooser of targets. Every handover asks [`successor`], and every election [`is_favourite`].
//!
//! Both are pure, and go by one order of the [`Candidate`]s. The worst flaw comes first:
//!
//! 1. It is sick.
//! 2. It lacks room.
//! 3. Its node is drained.
//! 4. It is **held down**: the target has left its node within a minute, which doubles with each return.
//! 5. It is suspect, or recovering from a sickness.
//!
//! Those are [`Flaws`], and a handover waits to avoid them. Between equals, the target goes to a node that it
//! has not been on for the longest, whose room has lasted, and that is not swamped. The rest is by lot.
//!
//! An election never waits, and Raft lets only the longest log win. So there the order only breaks ties.

use std::time::Duration;

use baton_proto::activity::COOL_DOWN;
use baton_proto::health::Verdict;
use baton_proto::limits::REPLICAS;
use baton_proto::planted::Bug;
use baton_proto::{NodeId, ReplicaId, ShardId, Time};

use crate::health::is_far_slower;
use crate::tuning::{LASTING, STALL_MAX, STUCK_AFTER};

/// The first hold-down. It is also how long room must have lasted to attract a target that needs none yet.
const HOLD_DOWN: Duration = Duration::from_secs(60);
/// How often the hold-down doubles. It has then reached the [`COOL_DOWN`].
const DOUBLINGS_MAX: u8 = 5;
/// How long a target that must leave waits for a better replica to become ready.
const PATIENCE: Duration = STUCK_AFTER;
/// How long a target waits for room before it takes a successor that it would rather not.
pub const ROOM_PATIENCE: Duration = STALL_MAX.checked_div(2).expect("two is not zero");
/// No write may be refused beside two replicas that have had room for 10 s. We hear of it a little late.
const SURE_ROOM: Duration = STALL_MAX.saturating_sub(LASTING);
/// A target that has taken over from another is not offered for balancing until it is this old. By then
/// it has served the backlog of the change, and its reports show its own work.
const TENURE_MIN: Duration = Duration::from_secs(3);

/// Why a target would hand over.
#[derive(Clone, Copy, Debug)]
pub enum Reason {
    /// That shard has more headroom.
    Balance(ShardId),
    /// That follower reaches a member which could take a free vote.
    Vacancy(ReplicaId),
    /// It has `lacked` room for this long. Writes have `starved` for part of that, if any has needed some.
    Room { lacked: Duration, starved: Option<Duration> },
    /// Its node is drained. It `is_fit` if it could serve on, being neither sick nor full.
    Drain { waited: Duration, is_fit: bool },
    /// It can't stay: it is to be removed or stopped, or lacks data that it has no room for.
    Exit { waited: Duration },
}

/// A voter that is in touch.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub id: ReplicaId,
    pub shard: ShardId,
    pub verdict: Verdict,
    /// How long it has had ample room, if it has that now.
    pub room: Option<Duration>,
    pub is_drained: bool,
    pub is_overloaded: bool,
    pub latency: Duration,
    /// It could take over now.
    pub is_ready: bool,
    /// The last handover was to it, and came to nothing.
    pub has_failed: bool,
    /// Spreads a shard's volumes over equals. The highest wins.
    pub lot: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    is_sick: bool,
    is_full: bool,
    is_drained: bool,
    is_held_down: bool,
    is_suspect: bool,
    is_recovering: bool,
}

/// The nodes that have lately had a volume's target. Each replica watches for itself, so this covers
/// every kind of change, and outlasts a controller.
#[derive(Clone, Copy, Default)]
pub struct Tenures {
    present: Option<NodeId>,
    /// Those before it, the latest first, each with when the target left.
    past: [Option<(NodeId, Time)>; REPLICAS - 1],
    /// How often it has gone back, since it last stayed for a [`COOL_DOWN`].
    returns: u8,
}

impl Tenures {
    pub fn note_target(&mut self, now: Time, node: NodeId) {
        let Some(old) = self.present.replace(node).filter(|old| *old != node) else { return };
        if self.past[0].is_none_or(|(_, left_at)| now - left_at >= COOL_DOWN) {
            self.returns = 0;
        } else if self.left_at(now, node).is_some() {
            self.returns = DOUBLINGS_MAX.min(self.returns + 1);
        }
        let earlier = self.past.into_iter().flatten().find(|(it, _)| *it != node);
        self.past = [Some((old, now)), earlier];
    }

    /// Whether the present target has been that for long enough to be offered for balancing.
    pub fn is_settled(&self, now: Time) -> bool {
        self.past[0].is_none_or(|(_, left_at)| now - left_at >= TENURE_MIN)
    }

    /// When the target left this node, if that was within the [`COOL_DOWN`].
    fn left_at(&self, now: Time, node: NodeId) -> Option<Time> {
        let (_, at) = self.past.into_iter().flatten().find(|(it, _)| *it == node)?;
        (now - at < COOL_DOWN).then_some(at)
    }

    fn grown(&self, span: Duration) -> Duration {
        span * (1 << self.returns)
    }

    fn flaws(&self, now: Time, it: &Candidate) -> Flaws {
        let left_at = self.left_at(now, it.shard.node);
        Flaws {
            is_sick: it.verdict.is_sick(),
            is_full: it.room.is_none(),
            is_drained: it.is_drained,
            is_held_down: left_at.is_some_and(|at| now - at < self.grown(HOLD_DOWN)),
            is_suspect: it.verdict == Verdict::Suspect,
            is_recovering: matches!(it.verdict, Verdict::Recovering(_)),
        }
    }

    /// The least is the best.
    fn rank(&self, now: Time, it: &Candidate, all: &[Candidate]) -> impl Ord + use<> {
        let is_room_new = it.room.is_some_and(|room| room < HOLD_DOWN);
        let is_swamped =
            it.is_overloaded && all.iter().any(|other| is_far_slower(it.latency, other.latency));
        let left_at = self.left_at(now, it.shard.node);
        (self.flaws(now, it), it.has_failed, left_at, is_room_new, is_swamped, !it.lot)
    }
}

/// The replica that a target should hand over to now, if any.
pub fn successor(
    now: Time,
    reason: Reason,
    tenures: &Tenures,
    candidates: &[Candidate],
) -> Option<ReplicaId> {
    let flaws = |it: &Candidate| tenures.flaws(now, it);
    let least_flaws = candidates.iter().map(flaws).min()?;
    let is_acceptable = |it: &&Candidate| {
        let flaws = flaws(it);
        let (is_flawless, is_best) = (flaws == Flaws::default(), flaws == least_flaws);
        match reason {
            Reason::Balance(to) => {
                it.shard == to && is_flawless && tenures.left_at(now, to.node).is_none()
            }
            Reason::Vacancy(to) => it.id == to && is_flawless,
            Reason::Room { .. } if Bug::RoomIsChased.is_planted() => !flaws.is_full,
            Reason::Room { starved: None, .. } => is_flawless && it.room >= Some(HOLD_DOWN),
            // Full nodes have room by turns, whenever a little is freed. A target that went to whichever
            // had some would never rest.
            Reason::Room { lacked, starved: Some(starved) } => match it.room {
                None => false,
                Some(room) if flaws.is_held_down && room < SURE_ROOM => {
                    starved >= tenures.grown(2 * ROOM_PATIENCE)
                }
                Some(room) => {
                    let is_sound = !(flaws.is_sick || flaws.is_drained || flaws.is_held_down);
                    let is_due = is_sound || lacked >= ROOM_PATIENCE;
                    starved >= ROOM_PATIENCE || (is_best && is_due && room >= ROOM_PATIENCE)
                }
            },
            Reason::Drain { .. } if flaws.is_drained => false,
            // It would only pass the target back.
            Reason::Drain { waited, is_fit: true }
                if flaws.is_held_down && (flaws.is_sick || flaws.is_full) =>
            {
                waited >= tenures.grown(2 * PATIENCE)
            }
            Reason::Drain { waited, .. } | Reason::Exit { waited } => is_best || waited >= PATIENCE,
        }
    };
    // One that keeps failing must not keep the target from a worse one that would take it.
    let is_impatient = match reason {
        Reason::Drain { waited, .. } | Reason::Exit { waited } => waited >= PATIENCE,
        Reason::Room { starved, .. } => starved >= Some(ROOM_PATIENCE),
        Reason::Balance(_) | Reason::Vacancy(_) => false,
    };
    let rank = |it: &&Candidate| (is_impatient && it.has_failed, tenures.rank(now, it, candidates));
    candidates
        .iter()
        .filter(|it| it.is_ready)
        .filter(is_acceptable)
        .min_by_key(rank)
        .map(|it| it.id)
}

/// Whether this replica should win an election, if its log is as long as any.
///
/// The last target may be in touch and yet not stand. So it counts only if it has fewer flaws, or else the
/// others would tie whenever the lot fell on it.
pub fn is_favourite(now: Time, tenures: &Tenures, me: ReplicaId, all: &[Candidate]) -> bool {
    let own_flaws = all.iter().find(|it| it.id == me).map(|it| tenures.flaws(now, it));
    let counts = |it: &&Candidate| {
        it.id == me
            || tenures.present != Some(it.shard.node)
            || Some(tenures.flaws(now, it)) < own_flaws
    };
    let best = all.iter().filter(counts).min_by_key(|it| tenures.rank(now, it, all));
    best.is_some_and(|it| it.id == me)
}

#[cfg(test)]
mod tests;
