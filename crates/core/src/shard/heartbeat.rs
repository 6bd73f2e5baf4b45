//! The shard's heartbeat: heartbeats to its peers, what it makes of theirs, and its disk's standing.

use std::time::Duration;

use baton_proto::health::Verdict;
use baton_proto::peer::{Echo, Heartbeat, PeerMessage};
use baton_proto::{Mark, Message, ShardId, Since, Time};

use super::Shard;
use crate::identity::Witness;
use crate::peers::Heard;
use crate::replication::Replica;
use crate::store::Store;
use crate::tuning::{ANSWER_TIME, on_the_heartbeat};

/// In place of an echo's time: another heartbeat follows at once, with another mark.
const MORE_MARKS: baton_proto::Time = baton_proto::Time(0);

impl<S: Store + 'static> Shard<S> {
    /// Gives the disk a new identity, because it has lost some of what it once held. Its replicas
    /// cease to be members, and their data is kept for their successors to start from.
    pub(super) fn quarantine(&mut self) {
        self.report_loss();
        self.cx().renew_identity();
        self.load_all();
        self.cx().drop_held();
        self.next_report = self.cx.now;
    }

    pub(super) fn report_loss(&mut self) {
        tracing::error!(shard = %self.cx.id, "the disk has lost writes; it must catch up as new");
        self.cx.stats.quarantines += 1;
    }

    pub(super) fn keep_in_touch(&mut self) {
        let now = self.cx.now;
        if now >= self.next_heartbeat {
            let lateness = now - self.next_heartbeat;
            self.next_heartbeat = on_the_heartbeat(Time(now.0 + 1));
            self.check_health(lateness);
            self.cx.tick_scheduler();
            if now >= self.waits_for_witnesses_until && self.cx.identity.stop_waiting() {
                self.with_each(Replica::handle_voucher);
            }
            // Their pings are stuck behind their own writes. If they took us for lost, they would
            // send all of those again through a relay. A pong also says that the host's own link is not
            // why they are late, which we know only if ours is slow.
            let is_link_slow = self.cx.peers.monitor().best_links() >= ANSWER_TIME;
            for party in std::mem::take(&mut self.kept_waiting) {
                self.cx().send(party, if is_link_slow { Message::Pong } else { Message::Ping });
            }
            for shard in self.cx.peers.shards() {
                self.heartbeat(shard);
            }
        }
        self.cx.peers.handle_timeout(now);
        self.cx().redial_the_mute();
        if self.cx.peers.take_steadied() {
            for volume in self.cx.agenda.take_awaiting_steady_peers() {
                self.with(volume, Replica::reconsider);
            }
        }
        let changed = self.cx.peers.take_changed();
        if !changed.is_empty() {
            self.with_each(|replica, cx| replica.handle_peers_changed(cx, &changed));
            self.pass_over_lost_sources();
        }
    }

    pub(super) fn heartbeat(&mut self, to: ShardId) {
        let cx = self.cx();
        let (flushed, segments) = (cx.store.flushed(), cx.peers.take_segments(to));
        let monitor = cx.peers.monitor();
        let Some(peer) = cx.peers.get(to).filter(|_| cx.identity.is_durable(flushed)) else {
            return;
        };
        let micros = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
        let heartbeat = Heartbeat {
            boot: cx.identity.boot,
            disk: cx.disk(),
            sent: cx.now,
            echo: peer.to_echo().map(|Heard { life, sent, arrived }| {
                let mark = cx.identity.testimony(life.disk);
                Echo { boot: life.boot, disk: life.disk, sent, arrived, mark }
            }),
            mark: peer
                .life()
                .and_then(|life| cx.identity.mark_for(Witness::Peer(life.disk), flushed)),
            health: cx.health(),
            queue_us: micros(cx.scheduler().standing_queue(to)),
            latency_us: micros(monitor.advertised_latency()),
            link_us: micros(monitor.best_links()),
            verdict: monitor.verdict(),
            is_overloaded: monitor.is_overloaded(),
            segments,
            needed: peer.is_needed(),
            share: Since(cx.sharing.share()),
            hearsay: Since(monitor.starvation().tell(to.node)),
            trusts_flushes: Since(cx.absences.trusts_flushes()),
        };
        // An echo has room for one mark. The peer reads them all before anything else of ours.
        if let Some(echo) = &heartbeat.echo {
            for mark in cx.identity.show(cx.now, echo.disk) {
                let (echo, segments) = (
                    Some(Echo { mark: Some(mark), sent: MORE_MARKS, ..*echo }),
                    Default::default(),
                );
                cx.send_peer(
                    to,
                    PeerMessage::Heartbeat(Heartbeat { echo, segments, ..heartbeat }.into()),
                );
            }
        }
        cx.send_peer(to, PeerMessage::Heartbeat(heartbeat.into()));
    }

    pub(super) fn handle_heartbeat(&mut self, from: ShardId, heartbeat: &Heartbeat) {
        let cx = self.cx();
        cx.agenda.stir();
        if let Some(mark) = heartbeat.mark {
            cx.identity.witness(heartbeat.disk, mark);
        }
        cx.identity.note_trust(heartbeat.disk, heartbeat.trusts_flushes.0);
        let echo =
            heartbeat.echo.as_ref().filter(|e| (e.boot, e.disk) == (cx.identity.boot, cx.disk()));
        if let Some(echo) = echo.filter(|_| heartbeat.mark.is_some()) {
            cx.identity.note_shown(heartbeat.disk, echo.sent);
        }
        let life = cx.peers.life(from);
        let wants_echo = cx.peers.hear(cx.now, from, heartbeat, echo);
        if life.is_some() && life != cx.peers.life(from) {
            cx.scheduler_mut().handle_restarted(from);
        }
        // Only the last vouches for the disk, or our new mark could replace one that we have yet to read.
        let is_condemned = |it: &Echo| it.mark.is_some_and(|mark| !self.cx.identity.bears(mark));
        if let Some(echo) = echo.filter(|it| it.sent != MORE_MARKS || is_condemned(it)) {
            self.hear_witness(Witness::Peer(heartbeat.disk), echo.mark);
        }
        if wants_echo {
            self.heartbeat(from);
        }
    }

    pub(super) fn hear_witness(&mut self, witness: Witness, mark: Option<Mark>) {
        if mark.is_some_and(|mark| !self.cx.identity.bears(mark)) {
            self.quarantine();
        } else if self.cx.identity.vouch(witness) {
            self.with_each(Replica::handle_voucher);
        }
    }

    fn check_health(&mut self, lateness: Duration) {
        let cx = self.cx();
        cx.poll_health();
        let was_sick = cx.verdict().is_sick();
        cx.peers.tick(cx.now, cx.id.node, lateness, cx.store.drive_sample(cx.now));
        match cx.verdict() {
            Verdict::Sick(diagnosis) if !was_sick => {
                tracing::warn!(shard = %cx.id, "sick, with {diagnosis}");
            }
            verdict if was_sick && !verdict.is_sick() => {
                tracing::info!(shard = %cx.id, "well again")
            }
            _ => {}
        }
        if cx.peers.monitor().is_in_doubt() && cx.store.usage().backlog_bytes == 0 {
            // Another flush, or an idle disk would be judged by one bad moment.
            cx.identity.save(&mut cx.store);
        }
    }
}
