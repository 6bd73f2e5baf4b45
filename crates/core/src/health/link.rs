//! What the link to one peer adds to a request, and how much of that is this shard's fault.

use std::time::Duration;

use baton_proto::health::{Segments, TcpSample};
use baton_proto::limits::{HEARTBEAT_INTERVAL, HICCUP};

use super::PeerSample;
use super::drive::batch_time;
use super::judge::is_far_slower;
use crate::flow::{Outflow, PATIENCE_MAX};
use crate::tuning::{ANSWER_TIME, LASTING, RECENT, STUCK_AFTER};

/// What a lost segment costs when no other follows it: Linux's least retransmission timeout.
const RETRANSMISSION_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct LinkMonitor {
    /// The latest heartbeat's, and TCP's own.
    round_trip: Duration,
    tcp_round_trip: Option<Duration>,
    /// What the peer's writes keep meeting on their way to our drive.
    queue: Duration,
    /// The same of our writes, if there have been any lately.
    outflow: Option<Outflow>,
    /// Ours, since the peer was last told.
    untold: Segments,
    /// Both directions together.
    recent: LossRate,
    lasting: LossRate,
    lasting_round_trip: Duration,
    /// How long ago the peer last sent us data, if that was lately.
    unloaded_for: Option<Duration>,
    /// The worst that the peer has advertised in this half of [`RECENT`], and in the last.
    worst_latency: [Duration; 2],
    worst_links: [Duration; 2],
    half_age: Duration,
}

impl LinkMonitor {
    pub fn handle_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// The last heartbeat's, with the queues that it met.
    pub fn message_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn handle_tcp_sample(&mut self, sample: TcpSample) {
        self.tcp_round_trip = Some(sample.round_trip);
        self.untold += sample.segments;
        self.count(sample.segments);
    }

    /// A peer that meets a queue holds back its data, so heartbeats alone would find the link clear.
    pub fn handle_queue(&mut self, queue: Duration) {
        self.queue = queue;
        if !queue.is_zero() {
            self.handle_data();
        }
    }

    pub fn handle_outflow(&mut self, outflow: Option<Outflow>) {
        self.outflow = outflow;
    }

    pub fn handle_latency(&mut self, latency: Duration, best_links: Duration) {
        self.worst_links[0] = self.worst_links[0].max(best_links);
        self.worst_latency[0] = self.worst_latency[0].max(latency);
    }

    /// The worst that the peer has lately advertised.
    pub fn worst_latency(&self) -> Duration {
        self.worst_latency[0].max(self.worst_latency[1])
    }

    pub fn worst_links(&self) -> Duration {
        self.worst_links[0].max(self.worst_links[1])
    }

    pub fn handle_data(&mut self) {
        self.unloaded_for = Some(Duration::ZERO);
    }

    /// Counts what either end has sent. Only a sender knows what was lost.
    pub fn count(&mut self, segments: Segments) {
        self.recent.add(segments);
        self.lasting.add(segments);
    }

    pub fn take_untold(&mut self) -> Segments {
        std::mem::take(&mut self.untold)
    }

    /// Called at each heartbeat.
    pub fn tick(&mut self) {
        self.unloaded_for =
            self.unloaded_for.map(|it| it + HEARTBEAT_INTERVAL).filter(|it| *it < LASTING);
        self.half_age += HEARTBEAT_INTERVAL;
        if self.half_age >= RECENT / 2 {
            self.worst_latency = [Duration::ZERO, self.worst_latency[0]];
            self.worst_links = [Duration::ZERO, self.worst_links[0]];
            self.half_age = Duration::ZERO;
        }
        self.recent.fade(kept_for(HICCUP));
        self.lasting.fade(kept_for(STUCK_AFTER));
        self.lasting_round_trip = self.lasting_round_trip.mul_f32(kept_for(STUCK_AFTER))
            + self.round_trip().mul_f32(1.0 - kept_for(STUCK_AFTER));
    }

    fn stall(&self) -> Duration {
        self.recent.stall().max(self.lasting.stall())
    }

    /// A heartbeat also waits behind our own data, and TCP for delayed acknowledgements. The first
    /// happens only on a busy link and the second only on a quiet one, so the lesser is the path's.
    pub fn round_trip(&self) -> Duration {
        self.tcp_round_trip.map_or(self.round_trip, |tcp| tcp.min(self.round_trip))
    }
}

/// How slow all of a shard's links may have become, unless some heartbeat has just come back quickly.
///
/// The other figures trail a sudden delay by a second or more. TCP times out, so that its average stands
/// still, and a silent link keeps the round trip that it last had. A peer that learns of the same delay
/// sooner must not take it for its own fault.
pub fn unrefuted_delay(peers: &[PeerSample]) -> Duration {
    let fresh = peers.iter().filter(|peer| peer.is_fresh);
    let quickest = fresh.map(|peer| peer.link.round_trip).min().unwrap_or(LASTING);
    if quickest < ANSWER_TIME { Duration::ZERO } else { quickest }
}

/// The links that show whether this shard's own is narrow, given what even its `best` add.
///
/// Heartbeats alone may slip through a narrow link, so those that bring data say more. But it takes two
/// nodes to tell their fault from ours, and a peer whose every link is bad tells nothing.
pub fn telling<'a>(peers: &[PeerSample<'a>], best: Duration) -> Vec<&'a LinkMonitor> {
    let tells = |peer: &&PeerSample| {
        peer.link.unloaded_for.is_some() && !is_far_slower(peer.best_links, best)
    };
    let mut nodes = peers.iter().filter(tells).map(|peer| peer.node);
    let has_two = nodes.next().is_some_and(|first| nodes.any(|node| node != first));
    peers.iter().filter(|peer| !has_two || tells(peer)).map(|peer| peer.link).collect()
}

/// The round trip and the cost of loss that this shard has even on the best third of these links. A bad
/// link is the fault of one end or the other, and only at the faulty end are all links bad. So much
/// of a peer's queue is `explained` by this shard's drive and CPU, and not by its link.
pub fn own_share(mut links: Vec<&LinkMonitor>, explained: Duration) -> (Duration, Duration) {
    let queue = |link: &LinkMonitor| link.queue.saturating_sub(explained + link.stall());
    let lasting =
        |link: &LinkMonitor| link.lasting_round_trip.max(queue(link)) + link.lasting.cost();
    links.sort_unstable_by_key(|link| lasting(link));
    let best = || links.iter().take((links.len() / 3).max(1));
    let loss = best().fold(LossRate::default(), |sum, link| sum.pooled_with(link.recent));
    (best().map(|link| link.round_trip().max(queue(link))).min().unwrap_or_default(), loss.cost())
}

/// What this shard's own writes wait for its outgoing link, if they keep meeting a queue on their way to
/// two nodes or more, and even on the best third of their paths. Credit puts [`PATIENCE_MAX`] of that on any
/// link that is full, however briefly, and losses add more. Only the rest counts.
///
/// TCP may pace its packets so well that its round trip shows no queue at all. Heartbeats show some, and wait
/// for no drive, so they tell a full link from slow followers. As with a drive, a link is only as late as the
/// time in which it moves a batch.
pub fn outgoing_queue(peers: &[PeerSample]) -> Duration {
    let used = peers.iter().filter_map(|peer| Some((peer, peer.link.outflow?)));
    let nodes = used.clone().map(|(peer, _)| peer.node);
    if nodes.clone().min() == nodes.max() {
        return Duration::ZERO;
    }
    let beyond = |(peer, it): (&PeerSample, Outflow)| {
        it.queue.saturating_sub(PATIENCE_MAX + peer.link.stall())
    };
    let queue = best_third(used.clone().map(beyond).collect());
    let on_the_link = used.clone().map(|(it, _)| it.link.round_trip.saturating_sub(it.latency));
    let batch = batch_time(used.map(|(_, it)| it.bytes_per_s as f64).sum());
    queue.min(on_the_link.max()).unwrap_or_default().min(batch)
}

/// The heartbeats' round trip, with all the queues that they met, within which the best third of these
/// links stay. Slower ones may be the peers' fault.
pub fn queued_round_trip(links: &[&LinkMonitor]) -> Option<Duration> {
    best_third(links.iter().map(|link| link.round_trip).collect())
}

fn best_third(mut times: Vec<Duration>) -> Option<Duration> {
    let rank = times.len().checked_sub(1)? / 3;
    Some(*times.select_nth_unstable(rank).1)
}

/// What is kept at each heartbeat of an average over about this span.
fn kept_for(span: Duration) -> f32 {
    1.0 - HEARTBEAT_INTERVAL.div_duration_f32(span)
}

#[derive(Clone, Copy, Default)]
struct LossRate {
    sent: f32,
    lost: f32,
}

impl LossRate {
    fn add(&mut self, segments: Segments) {
        let (sent, lost) = (segments.sent as f32, segments.retransmitted as f32);
        *self = self.pooled_with(Self { sent, lost });
    }

    fn pooled_with(self, other: Self) -> Self {
        Self { sent: self.sent + other.sent, lost: self.lost + other.lost }
    }

    fn fade(&mut self, kept: f32) {
        *self = Self { sent: self.sent * kept, lost: self.lost * kept };
    }

    /// What the unlucky few wait, which their sender can't tell from a queue.
    fn stall(self) -> Duration {
        50 * self.cost()
    }

    /// The mean wait of a request and its answer, each of which may be lost.
    fn cost(self) -> Duration {
        2 * RETRANSMISSION_TIME.mul_f32(self.lost / self.sent.max(self.lost).max(1.0))
    }
}
