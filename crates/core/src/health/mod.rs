//! One judgement of health: measurements in, a verdict on this shard out.
//!
//! Loss, distance, a narrow link, a slow drive and a starved CPU all make a request wait. So each is
//! measured as a time, and the sum is the shard's latency. A shard is sick while its latency is
//! several times its peers'. Trouble that everyone has, at once or by turns, therefore condemns nobody.
//!
//! ```text
//!  link   round trips, queues and losses ───┐
//!  drive  flushes and reads ────────────────┼─▶ latency ─▶ judge ─▶ verdict ─▶ heartbeats
//!         how late the heartbeat's timer is ┘                ▲
//!                                      the peers' latencies, from their heartbeats
//! ```
//!
//! The followers of a sick target count it as lost (`replication::election`). A verdict never removes
//! a voter or starts a rebuild, and no answer depends on one.

mod cpu;
mod drive;
mod judge;
mod link;
mod load;
mod starvation;
mod strain;

use std::collections::BTreeSet;
use std::time::Duration;

use baton_proto::health::{Symptom, Verdict};
use baton_proto::limits::{HICCUP, REPLICAS};
use baton_proto::peer::Hearsay;
use baton_proto::{NodeId, Time};

pub use self::cpu::CpuMonitor;
use self::drive::DriveMonitor;
pub use self::judge::{FAR_SLOWER, is_far_slower};
use self::judge::{Judge, Norm};
pub use self::link::LinkMonitor;
use self::load::LoadMonitor;
pub use self::starvation::{Starvation, Stutter};
pub use self::strain::StrainMeter;
use crate::store::DriveSample;
use crate::tuning::{ANSWER_TIME, JITTER, LASTING, STUCK_AFTER};

/// A shard that is late, or whose network is, can't tell a silent peer from a slow one. It waits
/// up to this much longer before it counts one as lost, in proportion to its own jitter.
pub const SLACK_MAX: Duration = Duration::from_millis(1600);

/// What a request would wait for at this shard, by cause.
#[derive(Clone, Copy, Debug, Default)]
struct Latency {
    round_trip: Duration,
    loss: Duration,
    cpu: Duration,
    flush: Duration,
    read: Duration,
}

impl Latency {
    /// A measure of how unevenly heartbeats come. Much of a round trip is steady, while losses
    /// come in runs, and TCP doubles its wait with each.
    fn jitter(self) -> Duration {
        self.round_trip / 4 + 3 * self.loss + self.cpu
    }

    fn total(self) -> Duration {
        self.round_trip + self.loss + self.cpu + self.flush.max(self.read)
    }

    /// Every other measurement waits for the shard's turns too.
    fn without(self, own_queue: Duration) -> Self {
        let [round_trip, cpu, flush, read] = [self.round_trip, self.cpu, self.flush, self.read]
            .map(|it| it.saturating_sub(own_queue));
        Self { round_trip, cpu, flush, read, ..self }
    }

    fn worst_symptom(self) -> Symptom {
        // A shard that is late also finds its drive's and its peers' answers late.
        let beyond_cpu = |time: Duration| time.saturating_sub(cpu::TURNS_TO_MEASURE * self.cpu);
        let parts = [
            (beyond_cpu(self.round_trip), Symptom::RoundTrip),
            (self.loss, Symptom::Loss),
            (beyond_cpu(self.read), Symptom::Read),
            (beyond_cpu(self.flush), Symptom::Flush),
            (self.cpu, Symptom::Cpu),
        ];
        parts.into_iter().max_by_key(|(time, _)| *time).expect("there are parts").1
    }
}

impl std::ops::Add for Latency {
    type Output = Self;

    fn add(self, more: Self) -> Self {
        Self {
            round_trip: self.round_trip + more.round_trip,
            loss: self.loss + more.loss,
            cpu: self.cpu + more.cpu,
            flush: self.flush + more.flush,
            read: self.read + more.read,
        }
    }
}

/// A moving average that rises quickly and falls slowly, and so stays near the peaks.
#[derive(Clone, Copy, Debug, Default)]
struct Envelope(Duration);

impl Envelope {
    /// It rises by one part in so many of a peak.
    const RISE: u32 = 4;

    fn add(&mut self, sample: Duration) {
        let weight = if sample > self.0 { Self::RISE } else { 32 };
        self.0 = (self.0 * (weight - 1) + sample) / weight;
    }
}

/// What a shard knows, at a heartbeat, of a peer on another node that is in touch.
pub struct PeerSample<'a> {
    pub node: NodeId,
    pub link: &'a LinkMonitor,
    /// As the peer advertises them, and whether that is fresh news.
    pub latency: Duration,
    pub best_links: Duration,
    pub is_fresh: bool,
    pub verdict: Verdict,
}

#[derive(Default)]
pub struct Monitor {
    cpu: CpuMonitor,
    drive: DriveMonitor,
    judge: Judge,
    load: LoadMonitor,
    starvation: Starvation,
    strain: StrainMeter,
    latency: Envelope,
    best_links: Envelope,
    /// See [`link::unrefuted_delay`]. It is not averaged, or a glitch would blind peers for seconds.
    unrefuted_delay: Duration,
    /// With the queue that the shard itself puts on the drive, since peers' writes meet that too.
    flush: Envelope,
    jitter: Envelope,
    ticked_at: Option<Time>,
    /// Its last pause, and when that ended. A peer may take it for a queue, and tell of that for over a
    /// second, however quick the answers have been since.
    pause: Option<(Duration, Time)>,
    /// The time since the judge last had anything to compare.
    unjudged: Duration,
    /// The longest that hosts have reported in that time.
    backlog: Duration,
}

impl Monitor {
    /// Called at each heartbeat, with how late it is.
    pub fn tick(
        &mut self,
        now: Time,
        lateness: Duration,
        drive: DriveSample,
        peers: &[PeerSample],
    ) {
        let elapsed = now - self.ticked_at.replace(now).unwrap_or(now);
        let (flush, read) = self.drive.tick(elapsed, drive);
        // A write may wait for two flushes, and for a late shard before and after.
        self.flush.add(drive.flush);
        let busy = self.cpu.busy();
        let own_queue = self.cpu.tick(elapsed);
        // A shard with a queue of its own also leaves in its sockets all that peers have credit for.
        let unread = if own_queue.is_zero() { Duration::ZERO } else { HICCUP };
        self.pause = match lateness >= HICCUP {
            true => Some((lateness, now)),
            false => self.pause.filter(|(_, ended)| now - *ended < 2 * LASTING),
        };
        let late = self.pause.map_or(lateness, |(pause, _)| pause);
        let explained = 2 * (drive.flush.max(self.flush.0) + late) + unread;
        let best = link::own_share(peers.iter().map(|peer| peer.link).collect(), explained);
        self.best_links.add(best.0 + best.1);
        self.unrefuted_delay = link::unrefuted_delay(peers);
        let telling = link::telling(peers, self.best_links.0);
        let queued_round_trip = link::queued_round_trip(&telling);
        let (round_trip, loss) = link::own_share(telling, explained);
        let round_trip = round_trip.max(link::outgoing_queue(peers));
        let latency = Latency { round_trip, loss, cpu: lateness, flush, read };
        if let Some(queued) = queued_round_trip {
            let delay = Latency { round_trip: round_trip.max(queued), ..latency };
            self.strain.tick(elapsed, busy, delay.total());
        }
        self.latency.add(latency.total());
        self.jitter.add(latency.jitter().min(ANSWER_TIME + JITTER));

        let is_starved =
            |verdict| matches!(verdict, Verdict::Sick(it) if it.symptom == Symptom::Cpu);
        for peer in peers.iter().filter(|peer| is_starved(peer.verdict)) {
            self.starvation.note_starved_peer(peer.node);
        }
        if lateness >= ANSWER_TIME {
            self.starvation.note_own(lateness);
        }
        if self.judge.is_starved() {
            self.starvation.note_own(Duration::ZERO);
        }
        self.starvation.tick(elapsed, || count_nodes(peers));

        self.unjudged += elapsed;
        let whole = norm(peers, |it| it.latency.max(it.best_links), LinkMonitor::worst_latency);
        let links = norm(peers, |it| it.best_links, LinkMonitor::worst_links);
        if let Some((whole, links)) = whole.zip(links) {
            let span = std::mem::take(&mut self.unjudged);
            let own = latency.without(own_queue);
            // A queue takes many turns. One that stood before the shard was slow is not its doing.
            let waited = std::mem::take(&mut self.backlog).min(self.judge.slow_for());
            let may_pass = self.starvation.is_recent() && waited + self.latency.0 < STUCK_AFTER;
            self.judge.weigh(span, own, whole, links, may_pass);
            let is_slow = is_far_slower(latency.total(), whole.typical);
            self.load.weigh(span, is_slow, self.judge.has_evidence());
        }
    }

    /// The shard has taken a read as a target, or a write as any member.
    pub fn note_request(&mut self, bytes: usize) {
        self.load.note_request(bytes);
    }

    /// A request has come from a VM that has had some waiting for this long.
    pub fn note_backlog(&mut self, backlog: Duration) {
        self.backlog = self.backlog.max(backlog);
        self.strain.note_backlog(backlog);
    }

    /// A peer's heartbeats have had this gap by its own clock, and it now advertises this `latency`. Those
    /// that were lost with a connection leave a gap too, but only a pause shows in the latency.
    pub fn note_gap(&mut self, node: NodeId, gap: Duration, latency: Duration, may_recur: bool) {
        if gap <= 2 * Envelope::RISE * latency {
            self.starvation.note_pause(node, gap, may_recur);
        }
    }

    /// Unlike a verdict, it includes the queues that the shard's own load makes.
    pub fn strain_mut(&mut self) -> &mut StrainMeter {
        &mut self.strain
    }

    pub fn hear(&mut self, hearsay: Hearsay) {
        self.starvation.hear(hearsay);
    }

    pub fn starvation(&self) -> &Starvation {
        &self.starvation
    }

    pub fn cpu_mut(&mut self) -> &mut CpuMonitor {
        &mut self.cpu
    }

    /// Whether it has been slow only while it was given more work than before, or is saturated.
    pub fn is_overloaded(&self) -> bool {
        self.load.is_overloaded() || self.is_saturated()
    }

    /// Whether it has lately had all the work that its CPU can do.
    pub fn is_saturated(&self) -> bool {
        self.cpu.is_saturated()
    }

    pub fn verdict(&self) -> Verdict {
        self.judge.verdict()
    }

    /// The same, less any mere suspicion.
    pub fn standing(&self) -> Verdict {
        self.judge.standing()
    }

    /// Whether it has been slow lately, so that a fresh measurement might clear it.
    pub fn is_in_doubt(&self) -> bool {
        self.judge.has_evidence()
    }

    /// What peers compare themselves with. It errs on the high side, so that where everyone's
    /// latency is erratic, nobody's bad moment stands out.
    pub fn advertised_latency(&self) -> Duration {
        self.latency.0
    }

    /// What even its best links may add. A peer is not to blame for a link to it that is no worse.
    pub fn best_links(&self) -> Duration {
        self.best_links.0.max(self.unrefuted_delay)
    }

    /// How much longer than usual to wait for any peer.
    pub fn slack(&self) -> Duration {
        SLACK_MAX.mul_f64(self.jitter.0.saturating_sub(JITTER).div_duration_f64(ANSWER_TIME))
    }
}

fn norm(
    peers: &[PeerSample],
    now: fn(&PeerSample) -> Duration,
    lately: fn(&LinkMonitor) -> Duration,
) -> Option<Norm> {
    // Stale figures alone prove nothing, since the peers may have our trouble too by now.
    let fresh = typical_latency(peers.iter().filter(|peer| peer.is_fresh).map(now).collect())?;
    let typical = typical_latency(peers.iter().map(now).collect())?.max(fresh);
    Some(Norm { typical, common: common_latency(peers, lately) })
}

fn count_nodes(peers: &[PeerSample]) -> usize {
    BTreeSet::from_iter(peers.iter().map(|peer| peer.node)).len()
}

/// The median. Of two peers it is the slower, since a commit without this shard needs both.
fn typical_latency(mut latencies: Vec<Duration>) -> Option<Duration> {
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).copied()
}

/// The worst that more than half of the peers have each had at some time lately. Fewer than three
/// nodes show no pattern, since each may take a bad link to this shard for its own.
fn common_latency(peers: &[PeerSample], lately: fn(&LinkMonitor) -> Duration) -> Duration {
    if count_nodes(peers) < REPLICAS {
        return Duration::ZERO;
    }
    let mut worst: Vec<_> = peers.iter().map(|peer| lately(peer.link)).collect();
    worst.sort_unstable();
    worst.into_iter().nth_back(peers.len() / 2).unwrap_or_default()
}

#[cfg(test)]
mod tests;
