//! One judgement of health: measurements in, a verdict on this shard out.
//!
//! Loss, distance, a narrow link, a slow drive and a starved CPU all make a request wait. So each is
//! measured as a time, and the sum is the shard's latency. A shard is sick while its latency is
//! several times its peers'. Trouble that everyone has therefore condemns nobody.
//!
//! ```text
//!  link   round trips and retransmissions ──┐
//!  drive  flushes and reads ────────────────┼─▶ latency ─▶ judge ─▶ verdict ─▶ heartbeats
//!         how late the heartbeat's timer is ┘                ▲
//!                                      the peers' latencies, from their heartbeats
//! ```
//!
//! The followers of a sick target count it as lost (`replication::election`). A verdict never removes
//! a voter or starts a rebuild, and no answer depends on one.

mod drive;
mod judge;
mod link;

use std::time::Duration;

use baton_proto::health::{Symptom, Verdict};
use baton_proto::limits::HICCUP;
use baton_proto::{NodeId, Time};

use self::drive::DriveMonitor;
pub use self::judge::FAR_SLOWER;
use self::judge::{Judge, SIGNIFICANT};
pub use self::link::LinkMonitor;
use crate::store::DriveSample;

/// A shard that is late, or whose network is, can't tell a silent peer from a slow one. It waits
/// this many times its own jitter longer before it counts one as lost, up to a limit.
const SLACK_PER_JITTER: u32 = 16;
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

    fn worst_symptom(self) -> Symptom {
        // A shard that is late also finds its drive's and its peers' answers late.
        let beyond_cpu = |time: Duration| time.saturating_sub(self.cpu);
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

/// A moving average that rises quickly and falls slowly, and so stays near the peaks.
#[derive(Clone, Copy, Debug, Default)]
struct Envelope(Duration);

impl Envelope {
    fn add(&mut self, sample: Duration) {
        let weight = if sample > self.0 { 4 } else { 32 };
        self.0 = (self.0 * (weight - 1) + sample) / weight;
    }
}

/// What a shard knows, at a heartbeat, of a peer on another node that is in touch.
pub struct PeerSample<'a> {
    pub node: NodeId,
    pub link: &'a LinkMonitor,
    /// As the peer advertises it, and whether that is fresh news.
    pub latency: Duration,
    pub is_fresh: bool,
}

#[derive(Default)]
pub struct Monitor {
    drive: DriveMonitor,
    judge: Judge,
    latency: Envelope,
    jitter: Envelope,
    ticked_at: Option<Time>,
    /// The time since the judge last had anything to compare.
    unjudged: Duration,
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
        let (round_trip, loss) = link::own_share(peers, 2 * (flush + lateness));
        let latency = Latency { round_trip, loss, cpu: lateness, flush, read };
        self.latency.add(latency.total());
        self.jitter.add(latency.jitter().min(SLACK_MAX / SLACK_PER_JITTER + SIGNIFICANT));

        self.unjudged += elapsed;
        // Stale figures alone prove nothing, since the peers may have our trouble too by now.
        if let Some(fresh) = typical_latency(peers.iter().filter(|peer| peer.is_fresh)) {
            let typical = typical_latency(peers.iter()).map_or(fresh, |all| all.max(fresh));
            // One long pause or silence is no pattern.
            self.judge.weigh(std::mem::take(&mut self.unjudged).min(HICCUP), latency, typical);
        }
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

    /// How much longer than usual to wait for any peer.
    pub fn slack(&self) -> Duration {
        self.jitter.0.saturating_sub(SIGNIFICANT) * SLACK_PER_JITTER
    }
}

/// The median. Of two peers it is the slower, since a commit without this shard needs both.
fn typical_latency<'a>(peers: impl Iterator<Item = &'a PeerSample<'a>>) -> Option<Duration> {
    let mut latencies: Vec<_> = peers.map(|peer| peer.latency).collect();
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).copied()
}

#[cfg(test)]
mod tests;
