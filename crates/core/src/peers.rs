//! Liveness, kept for each pair of shards and not for each volume.
//!
//! Only a round trip counts as hearing from a peer, so a link that works one way is lost at both
//! ends. How long a peer is waited for depends on how regular the heartbeats have been:
//!
//! | It is lost after | If |
//! | --- | --- |
//! | No time at all | Its port refuses connections |
//! | 53 ms without a word | It has not answered a host's relayed request, and heartbeats have been very punctual |
//! | 115 ms or more without a word | Another peer is still heard, and heartbeats have been [punctual](crate::silence) |
//! | [`SILENCE`] without a round trip | Nothing else applies |
//! | Up to [`SLACK_MAX`] more | It is sick, its replicas still speak, this shard is itself erratic, or it or many nodes have lately been starved of CPU |

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::health::{Diagnosis, Segments, Symptom, TcpSample, Verdict};
use baton_proto::limits::{HEARTBEAT_INTERVAL, HICCUP, REDIAL_TIME, SILENCE};
use baton_proto::peer::{Body, Echo, Health, Heartbeat, Space};
use baton_proto::{BootId, DiskId, Member, NodeId, ShardId, Time};

use crate::flow::{Outflow, Pauses};
use crate::health::{
    CpuMonitor, LinkMonitor, Monitor, PeerSample, SLACK_MAX, StrainMeter, Stutter,
};
use crate::silence::{Bystander, Punctuality};
use crate::store::DriveSample;
use crate::tuning::{ANSWER_TIME, JITTER, LASTING, STUCK_AFTER};

/// One run of a shard on one disk. A target that has a new life no longer leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    pub boot: BootId,
    pub disk: DiskId,
}

/// A peer's heartbeat, with when it left by that clock and came by ours.
#[derive(Clone, Copy)]
pub struct Heard {
    pub life: Life,
    pub sent: Time,
    pub arrived: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    #[default]
    Lost,
    Recent,
    /// Heard without a break for as long as it takes to lose a target. Such peers elect one at
    /// once: after a glitch, the old target has that long to be heard again.
    Steady,
}

#[derive(Default)]
pub struct Peer {
    /// As proved by a round trip.
    life: Option<Life>,
    touch: Touch,
    /// Its port has refused a connection, and it has not been heard since.
    is_gone: bool,
    /// When it last ceased to be lost.
    found_at: Time,
    /// When it was last heard while it counted as lost.
    lost_until: Option<Time>,
    health: Health,
    /// When its space was last heard to become `Scarce`, or worse.
    filled_at: Option<Time>,
    /// When its space was last heard to be anything but `Ample`.
    short_at: Option<Time>,
    verdict: Verdict,
    /// As it advertises them.
    latency: Duration,
    best_links: Duration,
    is_overloaded: bool,
    share: Option<u16>,
    /// Its latency when the replicas last weighed its sickness.
    reviewed_latency: Duration,
    link: LinkMonitor,
    pauses: Pauses,
    stutter: Stutter,
    /// What its node has of [`Starvation::leeway`](crate::health::Starvation::leeway), as of the last heartbeat.
    leeway: Option<Duration>,
    /// Its last heartbeat, to be echoed.
    to_echo: Option<Heard>,
    /// When a replica here last had it as a member, and when it last asked for heartbeats.
    needed_at: Option<Time>,
    asked_at: Option<Time>,
    /// When we sent the latest heartbeat that has come back.
    echoed: Time,
    heard_at: Time,
    unbroken_since: Time,
    /// How much of its present silence has been put down to stalls of our own.
    excused: Duration,
    /// When any of its replicas last spoke. While they do, its heartbeat may be queued among their
    /// messages.
    spoke_at: Time,
    /// When TCP was last seen to resend something, either way.
    resent_at: Option<Time>,
    /// When a host's request was first relayed to it after some word of its own.
    relayed_at: Time,
    /// Until then, being lost for its silence has cost it only its targets.
    spared_until: Time,
    /// When it was dialled anew for being mute.
    redialled_at: Option<Time>,
    /// When its connection last came up. What was sent before then may be lost.
    connected_at: Time,
}

impl Peer {
    pub fn life(&self) -> Option<Life> {
        self.life
    }

    pub fn touch(&self) -> Touch {
        self.touch
    }

    pub fn is_gone(&self) -> bool {
        self.is_gone
    }

    /// Whether it has been lost so quickly that it has yet to miss a heartbeat.
    pub fn is_lost_in_haste(&self, now: Time) -> bool {
        self.touch == Touch::Lost && !self.is_gone && now < self.spared_until
    }

    pub fn found_at(&self) -> Time {
        self.found_at
    }

    /// When a host's request was first relayed to it, if it has said nothing since.
    pub fn unanswered_since(&self) -> Option<Time> {
        self.owes_answer().then_some(self.relayed_at)
    }

    /// When the last round trip with it began.
    pub fn echoed(&self) -> Time {
        self.echoed
    }

    pub fn connected_at(&self) -> Time {
        self.connected_at
    }

    pub fn health(&self) -> Health {
        self.health
    }

    /// Whether its space has only just become `Scarce`, so that writes may have been logged in hope of it.
    pub fn has_just_filled(&self, now: Time) -> bool {
        self.health.space >= Space::Scarce && self.filled_at.is_some_and(|at| now - at < LASTING)
    }

    /// If it has ample room: how long since it was heard to lack that.
    pub fn room_for(&self, now: Time) -> Option<Duration> {
        let span = self.short_at.map_or(Duration::MAX, |at| now - at);
        (self.health.space == Space::Ample).then_some(span)
    }

    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    pub fn latency(&self) -> Duration {
        self.latency
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub fn share(&self) -> Option<u16> {
        self.share
    }

    pub fn round_trip(&self) -> Duration {
        self.link.message_round_trip()
    }

    /// The same, without the queues in both processes.
    pub fn bare_round_trip(&self) -> Duration {
        self.link.round_trip()
    }

    pub fn to_echo(&self) -> Option<Heard> {
        self.to_echo
    }

    pub fn is_needed(&self) -> bool {
        self.needed_at.is_some()
    }

    fn complete_round_trip(&mut self, now: Time, life: Life, sent: Time, monitor: &Monitor) {
        let was_broken = self.touch == Touch::Lost || now - self.heard_at > HICCUP;
        if was_broken || self.life != Some(life) {
            self.unbroken_since = now;
        }
        (self.life, self.echoed, self.excused) = (Some(life), sent, Duration::ZERO);
        // Under overload heartbeats queue behind data, and a link that is slow but flowing is not lost.
        self.heard_at = self.heard_at.max(sent).max(now.saturating_sub(ANSWER_TIME));
        self.touch = self.judge(now, monitor);
    }

    /// How long its log has been stuck, if it is.
    fn stuck_seconds(&self) -> Option<u64> {
        let flush = Duration::from_micros(self.health.flush_us.into());
        (flush >= STUCK_AFTER).then_some(flush.as_secs())
    }

    fn note_resends(&mut self, now: Time, segments: Segments) {
        if segments.retransmitted > 0 {
            self.resent_at = Some(now);
        }
    }

    fn last_word_at(&self) -> Time {
        self.to_echo.map_or(self.spoke_at, |heard| heard.arrived.max(self.spoke_at))
    }

    fn owes_answer(&self) -> bool {
        self.relayed_at > self.last_word_at()
    }

    fn judge(&self, now: Time, monitor: &Monitor) -> Touch {
        let (silence, slack) = (now - self.heard_at, monitor.slack());
        let leeway = match self.verdict {
            // The volumes that can do without it have left, and the rest gain nothing by losing it.
            Verdict::Sick(_) => SLACK_MAX,
            _ if now - self.spoke_at < HICCUP => SLACK_MAX / 2,
            _ => Duration::ZERO,
        };
        let leeway = leeway.max(self.leeway.unwrap_or_default().min(self.stutter.leeway_left()));
        if silence >= SILENCE + slack.max(leeway) {
            Touch::Lost
        } else if silence < HICCUP && now - self.unbroken_since >= SILENCE + slack {
            Touch::Steady
        } else {
            Touch::Recent
        }
    }
}

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<ShardId, Peer>,
    changed: Vec<ShardId>,
    steadied: bool,
    has_any_share: bool,
    monitor: Monitor,
    punctuality: Punctuality,
    to_redial: Vec<ShardId>,
    /// When a peer will have been mute for too long, if that is before the next heartbeat.
    mute_at: Option<Time>,
}

impl Peers {
    pub fn get(&self, shard: ShardId) -> Option<&Peer> {
        self.peers.get(&shard)
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.peers.keys().copied().collect()
    }

    pub fn life(&self, shard: ShardId) -> Option<Life> {
        self.get(shard)?.life
    }

    pub fn touch(&self, shard: ShardId) -> Touch {
        self.get(shard).map_or(Touch::Lost, |peer| peer.touch)
    }

    /// The peers that have been lost, found, reconnected or restarted, or have filled, since the last call.
    pub fn take_changed(&mut self) -> Vec<ShardId> {
        std::mem::take(&mut self.changed)
    }

    /// Whether any peer has become steady since the last call. That matters to few replicas, and
    /// happens often under load, so it does not count as a change.
    pub fn take_steadied(&mut self) -> bool {
        std::mem::take(&mut self.steadied)
    }

    /// Whether some peer may have set a share.
    pub fn has_any_share(&self) -> bool {
        self.has_any_share
    }

    /// A peer's, in which this shard's own show too. It has none while either is late through its own work,
    /// since those long turns are a queue.
    pub fn pauses(&self, peer: &Peer) -> Pauses {
        let is_busy = peer.is_overloaded && !peer.verdict.is_slow();
        if is_busy || self.monitor.is_saturated() { Pauses::default() } else { peer.pauses }
    }

    /// How this shard itself is doing.
    pub fn monitor(&self) -> &Monitor {
        &self.monitor
    }

    pub fn cpu_mut(&mut self) -> &mut CpuMonitor {
        self.monitor.cpu_mut()
    }

    pub fn note_request(&mut self, bytes: usize) {
        self.monitor.note_request(bytes);
    }

    pub fn strain_mut(&mut self) -> &mut StrainMeter {
        self.monitor.strain_mut()
    }

    pub fn note_backlog(&mut self, backlog: Duration) {
        self.monitor.note_backlog(backlog);
    }

    /// What controllers are told. A shard that hears nobody has no peers to compare itself with.
    pub fn standing(&self, now: Time) -> Verdict {
        let known = self.peers.values().filter(|peer| peer.life.is_some());
        match known.map(|peer| now - peer.heard_at).min() {
            Some(silence) if silence >= SILENCE + SLACK_MAX => Verdict::Sick(Diagnosis {
                symptom: Symptom::Silence,
                latency_us: silence.as_micros().try_into().unwrap_or(u32::MAX),
                peers_latency_us: 0,
            }),
            _ => self.monitor.standing(),
        }
    }

    /// The member's shard, if it is in touch and still has the member's disk.
    pub fn reach(&self, member: &Member) -> Option<&Peer> {
        let has_disk = |peer: &Peer| peer.life.is_some_and(|life| life.disk == member.disk);
        self.get(member.shard).filter(|peer| peer.touch > Touch::Lost && has_disk(peer))
    }

    /// The member's shard is in touch, with another disk.
    pub fn has_other_disk(&self, member: &Member) -> bool {
        self.touch(member.shard) > Touch::Lost && self.reach(member).is_none()
    }

    /// Returns whether the shard was not needed until now.
    pub fn need(&mut self, now: Time, shard: ShardId) -> bool {
        self.peers.entry(shard).or_default().needed_at.replace(now).is_none()
    }

    /// Forgets peers that neither side has needed since `since`, and returns those that we have
    /// just ceased to need.
    pub fn prune(&mut self, since: Time) -> Vec<ShardId> {
        let mut unneeded = Vec::new();
        self.peers.retain(|shard, peer| {
            unneeded.extend(peer.needed_at.take_if(|at| *at < since).map(|_| *shard));
            peer.needed_at.is_some() || peer.asked_at >= Some(since)
        });
        unneeded
    }

    /// Takes in a heartbeat, and its echo if that is of this run. Returns whether the
    /// peer's run is new to us, in which case it waits for an echo of its own.
    pub fn hear(
        &mut self,
        now: Time,
        shard: ShardId,
        heartbeat: &Heartbeat,
        echo: Option<&Echo>,
    ) -> bool {
        let life = Life { boot: heartbeat.boot, disk: heartbeat.disk };
        let peer = self.peers.entry(shard).or_default();
        let (old_life, old_touch, old_verdict) = (peer.life, peer.touch, peer.verdict);
        let was_stuck_for = peer.stuck_seconds();
        peer.is_gone = false;
        self.monitor.hear(heartbeat.hearsay.0);
        peer.link.count(heartbeat.segments);
        peer.note_resends(now, heartbeat.segments);
        let heard = Heard { life, sent: heartbeat.sent, arrived: now };
        let previous = peer.to_echo.replace(heard).filter(|old| old.life == life);
        if let Some(old) = previous {
            self.punctuality.note(now, (now - old.arrived).saturating_sub(HEARTBEAT_INTERVAL));
            peer.pauses.fade(now - old.arrived);
            peer.pauses.note_silence(now - old.arrived.max(peer.spoke_at));
            let latency = Duration::from_micros(heartbeat.latency_us.into());
            if old_life == Some(life) && old_touch == Touch::Lost {
                peer.lost_until = Some(now);
            }
            // A heartbeat that was made just before a pause leaves only after it, and the next has the gap.
            let gap = heard.sent - old.sent;
            let was_lost = peer.lost_until.is_some_and(|at| now - at < gap);
            let may_recur = was_lost || heartbeat.is_overloaded;
            self.monitor.note_gap(shard.node, gap, latency, may_recur);
            // One that is late only through its own work would take that along to the next target.
            let is_busy = heartbeat.is_overloaded && !heartbeat.verdict.is_slow();
            peer.stutter.note_gap(gap, is_busy);
        }
        if heartbeat.needed {
            peer.asked_at = Some(now);
        }
        if let Some(&Echo { sent, arrived, .. }) =
            echo.filter(|e| e.sent > peer.echoed && e.sent <= now)
        {
            let round_trip = (now - sent).saturating_sub(heartbeat.sent - arrived);
            peer.link.handle_round_trip(round_trip);
            peer.link.handle_queue(Duration::from_micros(heartbeat.queue_us.into()));
            if peer.health.space < Space::Scarce && heartbeat.health.space >= Space::Scarce {
                peer.filled_at = Some(now);
                self.changed.push(shard);
            }
            if heartbeat.health.space != Space::Ample {
                peer.short_at = Some(now);
            }
            (peer.health, peer.verdict) = (heartbeat.health, heartbeat.verdict);
            peer.latency = Duration::from_micros(heartbeat.latency_us.into());
            peer.best_links = Duration::from_micros(heartbeat.link_us.into());
            peer.link.handle_latency(peer.latency, peer.best_links);
            (peer.is_overloaded, peer.share) = (heartbeat.is_overloaded, heartbeat.share.0);
            self.has_any_share |= peer.share.is_some();
            peer.complete_round_trip(now, life, sent, &self.monitor);
        }
        let is_found = old_touch == Touch::Lost && peer.touch != Touch::Lost;
        if is_found {
            peer.found_at = now;
        }
        let has_new_life = peer.life != old_life;
        self.steadied |= old_touch != Touch::Steady && peer.touch == Touch::Steady;
        let has_new_verdict = peer.verdict != old_verdict;
        let is_stuck_longer = peer.stuck_seconds() > was_stuck_for;
        if is_found || has_new_life || is_stuck_longer || (has_new_verdict && old_verdict.is_sick())
        {
            self.changed.push(shard);
        }
        if has_new_verdict || (peer.verdict.is_sick() && peer.latency > 2 * peer.reviewed_latency) {
            peer.reviewed_latency = peer.latency;
            self.review_the_sick();
        }
        previous.is_none() || is_found
    }

    pub fn hear_replica(&mut self, now: Time, shard: ShardId, body: &Body) {
        let Some(peer) = self.note_spoken(now, shard) else { return };
        if matches!(body, Body::Append { entries, .. } if !entries.is_empty()) {
            peer.link.handle_data();
        }
    }

    /// One of its replicas has spoken.
    pub fn note_spoken(&mut self, now: Time, shard: ShardId) -> Option<&mut Peer> {
        let peer = self.peers.get_mut(&shard)?;
        // An answer that was long awaited may have come between two heartbeats that were on time.
        if peer.owes_answer() && peer.touch > Touch::Lost {
            self.punctuality.note(now, now - peer.relayed_at);
        }
        peer.pauses.note_silence(now - peer.last_word_at());
        (peer.spoke_at, peer.is_gone) = (now, false);
        Some(peer)
    }

    pub fn handle_tcp_sample(&mut self, now: Time, shard: ShardId, sample: TcpSample) {
        if let Some(peer) = self.peers.get_mut(&shard) {
            peer.note_resends(now, sample.segments);
            peer.link.handle_tcp_sample(sample);
        }
    }

    /// Called at each heartbeat.
    pub fn note_outflows(&mut self, of: impl Fn(ShardId) -> Option<Outflow>) {
        self.peers.iter_mut().for_each(|(&shard, peer)| peer.link.handle_outflow(of(shard)));
    }

    /// What we have sent to it since this was last asked.
    pub fn take_segments(&mut self, shard: ShardId) -> Segments {
        self.peers.get_mut(&shard).map(|peer| peer.link.take_untold()).unwrap_or_default()
    }

    /// It has a new connection. If it was lost meanwhile, the replicas hear of that once it is found.
    pub fn connected(&mut self, now: Time, shard: ShardId) {
        if let Some(peer) = self.peers.get_mut(&shard) {
            peer.connected_at = now;
            self.changed.extend((peer.touch != Touch::Lost).then_some(shard));
        }
    }

    /// Its process is gone, so there is no need to wait out the silence.
    pub fn refused(&mut self, now: Time, shard: ShardId) {
        if let Some(peer) = self.peers.get_mut(&shard) {
            (peer.echoed, peer.is_gone) = (now, true);
            if std::mem::take(&mut peer.touch) != Touch::Lost {
                self.changed.push(shard);
            }
        }
    }

    /// Called for each heartbeat, with how late it is.
    pub fn tick(&mut self, now: Time, own: NodeId, lateness: Duration, drive: DriveSample) {
        self.peers.values_mut().for_each(|peer| peer.link.tick());
        self.has_any_share = self.peers.values().any(|peer| peer.share.is_some());
        let comparable =
            self.peers.iter().filter(|(shard, peer)| shard.node != own && peer.touch > Touch::Lost);
        let samples: Vec<_> = comparable
            .map(|(shard, peer)| PeerSample {
                node: shard.node,
                link: &peer.link,
                latency: peer.latency,
                best_links: peer.best_links,
                is_fresh: now - peer.heard_at < HICCUP,
                verdict: peer.verdict,
            })
            .collect();
        let old_verdict = self.monitor.verdict();
        self.monitor.tick(now, lateness, drive, &samples);
        if self.monitor.verdict() != old_verdict {
            self.review_the_sick();
        }
        for (shard, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.touch != Touch::Lost) {
            peer.leeway = self.monitor.starvation().leeway(shard.node);
            let touch = peer.judge(now, &self.monitor);
            match (std::mem::replace(&mut peer.touch, touch), touch) {
                (_, Touch::Lost) => self.changed.push(*shard),
                (Touch::Recent, Touch::Steady) => self.steadied = true,
                _ => {}
            }
        }
        self.punctuality.note(now, lateness);
        self.lose_the_mute(now);
    }

    /// A host's request has been relayed to this shard, which should answer at once. Returns whether that
    /// has set a timer.
    pub fn note_relay(&mut self, now: Time, shard: ShardId) -> bool {
        let Some(peer) = self.peers.get_mut(&shard).filter(|it| !it.owes_answer()) else {
            return false;
        };
        peer.relayed_at = now;
        let due = self.punctuality.haste(peer.last_word_at(), now);
        self.mute_at = self.mute_at.into_iter().chain(due).min();
        due.is_some()
    }

    pub fn poll_redial(&mut self) -> Option<ShardId> {
        self.to_redial.pop()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.mute_at
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if self.mute_at.is_some_and(|at| at <= now) {
            self.lose_the_mute(now);
        }
    }

    /// Loses the peers that have been mute for far longer than any has been lately. In a glitch of
    /// everything nobody is heard at first, and then a heartbeat is late.
    fn lose_the_mute(&mut self, now: Time) {
        self.mute_at = None;
        let bystander = |peer: &Peer| Bystander::new(now, peer.last_word_at(), peer.resent_at);
        let best = self.peers.values().map(bystander).max().unwrap_or(Bystander::Unheard);
        let Some(patience) = self.punctuality.patience(best, self.monitor.slack()) else { return };
        let is_prompt = |peer: &Peer| {
            peer.touch > Touch::Lost && !peer.verdict.is_sick() && peer.leeway.is_none()
        };
        let is_calm = best == Bystander::Clear && self.monitor.slack().is_zero();
        let latest_word_at = self.peers.values().map(Peer::last_word_at).max().unwrap_or_default();
        for (shard, peer) in self.peers.iter_mut().filter(|(_, peer)| is_prompt(peer)) {
            let mut due = peer.last_word_at() + patience;
            // A later word of another peer's shows that this shard's own links work.
            if is_calm && peer.owes_answer() && latest_word_at > peer.relayed_at {
                due = self
                    .punctuality
                    .haste(peer.last_word_at(), peer.relayed_at)
                    .map_or(due, |it| it.min(due));
            }
            if due <= now {
                // One that was made longer ago may have met a glitch that has ended since.
                let wait = REDIAL_TIME + 3 * peer.round_trip().min(JITTER);
                peer.redialled_at.take_if(|at| now - *at > wait + 2 * JITTER);
                self.to_redial.extend(peer.redialled_at.is_none().then_some(*shard));
                due = *peer.redialled_at.get_or_insert(now) + wait;
            }
            if due <= now {
                let silence = now - peer.last_word_at();
                tracing::info!(peer = %shard, ?silence, ?patience, "a peer has fallen silent");
                (peer.touch, peer.spared_until) = (Touch::Lost, peer.last_word_at() + ANSWER_TIME);
                self.changed.push(*shard);
            } else if due < now + HEARTBEAT_INTERVAL {
                self.mute_at = Some(self.mute_at.map_or(due, |at| at.min(due)));
            }
        }
    }

    /// Whether a sick shard's targets can leave it depends on the other replicas' verdicts too.
    fn review_the_sick(&mut self) {
        let sick = self.peers.iter().filter(|(_, peer)| peer.verdict.is_sick());
        self.changed.extend(sick.map(|(shard, _)| *shard));
    }

    /// We were stalled ourselves, so the silence says nothing about anyone else. But a peer that
    /// has not answered between our stalls either is excused only for their length, and not for ever.
    pub fn discount_stall(&mut self, now: Time, stall: Duration) {
        for peer in self.peers.values_mut().filter(|peer| peer.touch != Touch::Lost) {
            peer.heard_at = match peer.excused {
                Duration::ZERO => now,
                used => now.min(peer.heard_at + stall.min(SLACK_MAX.saturating_sub(used))),
            };
            // One long stall must not use up the excuse for a short one that follows it.
            peer.excused += stall.min(LASTING);
            (peer.unbroken_since, peer.touch) = (now, Touch::Recent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_whose_echoes_come_late_is_in_touch_for_as_long_as_they_come() {
        let (mut peers, shard) = (Peers::default(), ShardId { node: NodeId(1), index: 0 });
        let (boot, disk) = (BootId(1), DiskId(1));
        let heartbeat = Heartbeat { boot, disk, needed: true, ..Heartbeat::default() };
        let mut now = Time(0);
        for sent in (1..40).map(|heartbeats| Time(0) + heartbeats * HEARTBEAT_INTERVAL) {
            now = sent + 2 * SILENCE;
            let echo = Echo { boot, disk, sent, arrived: heartbeat.sent, mark: None };
            peers.hear(now, shard, &heartbeat, Some(&echo));
            assert_ne!(peers.touch(shard), Touch::Lost);
        }
        peers.tick(
            now + SILENCE + Duration::from_secs(1),
            NodeId(0),
            Duration::ZERO,
            DriveSample::default(),
        );
        assert_eq!(peers.touch(shard), Touch::Lost);
    }

    /// T261.
    #[test]
    fn a_pause_is_remembered_wherever_in_its_turn_the_peer_was_stopped() {
        let (shard, boot, disk) = (ShardId { node: NodeId(1), index: 0 }, BootId(1), DiskId(1));
        let at = |heartbeats: u32| Time(0) + heartbeats * HEARTBEAT_INTERVAL;
        for has_unsent in [false, true] {
            let mut peers = Peers::default();
            let hear = |peers: &mut Peers, now, sent, latency: Duration| {
                let latency_us = latency.as_micros() as u32;
                let heartbeat = Heartbeat { boot, disk, sent, latency_us, ..Heartbeat::default() };
                let echo = Echo { boot, disk, sent, arrived: sent, mark: None };
                peers.hear(now, shard, &heartbeat, Some(&echo));
            };
            for beat in 1..=40 {
                if beat < 20 {
                    hear(&mut peers, at(beat), at(beat), Duration::ZERO);
                }
                peers.tick(at(beat), NodeId(0), Duration::ZERO, DriveSample::default());
            }
            assert_eq!(peers.touch(shard), Touch::Lost);
            if has_unsent {
                hear(&mut peers, at(40), at(20), Duration::ZERO);
            }
            hear(&mut peers, at(40) + JITTER, at(40), HICCUP);
            assert_eq!(peers.monitor().starvation().leeway(shard.node), Some(SLACK_MAX));
        }
    }
}
