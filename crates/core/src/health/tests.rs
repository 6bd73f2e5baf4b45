use baton_proto::health::{Segments, TcpSample};
use baton_proto::limits::HEARTBEAT_INTERVAL;

use super::*;
use crate::flow::Outflow;
use crate::tuning::{LASTING, RECENT};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// What a shard with two peers meets at each heartbeat.
#[derive(Clone, Copy, Default)]
struct Conditions {
    round_trips: [Duration; 2],
    /// The part of each round trip that is spent behind the shard's own data.
    own_queue: Duration,
    /// The queue that its own writes meet, and their rate.
    outflows: [(Duration, usize); 2],
    lost_percent: [u32; 2],
    lateness: Duration,
    flush: Duration,
    read: Duration,
    drive_bytes_per_s: u64,
    peers: [Duration; 2],
    peers_best_links: Duration,
    are_peers_stale: bool,
}

#[derive(Default)]
struct Rig {
    now: Time,
    monitor: Monitor,
    links: [LinkMonitor; 2],
    drive: DriveSample,
}

impl Rig {
    fn run(&mut self, span: Duration, it: Conditions) -> Verdict {
        for _ in 0..span.div_duration_f32(HEARTBEAT_INTERVAL).round() as u32 {
            self.now = self.now + HEARTBEAT_INTERVAL;
            for (peer, link) in self.links.iter_mut().enumerate() {
                let segments = Segments { sent: 100, retransmitted: it.lost_percent[peer] };
                link.handle_tcp_sample(TcpSample { round_trip: it.round_trips[peer], segments });
                link.handle_round_trip(it.round_trips[peer] + it.own_queue);
                let (queue, bytes_per_s) = it.outflows[peer];
                link.handle_outflow(Some(Outflow { queue, bytes_per_s }));
                link.tick();
            }
            self.drive.flush = it.flush;
            self.drive.reads += 1;
            self.drive.read_time += it.read;
            self.drive.moved_bytes += it.drive_bytes_per_s / 20;
            let peers = [0, 1].map(|peer| PeerSample {
                node: NodeId(peer as u64),
                link: &self.links[peer],
                latency: it.peers[peer],
                best_links: it.peers_best_links,
                is_fresh: !it.are_peers_stale,
                verdict: Verdict::Healthy,
            });
            self.monitor.tick(self.now, it.lateness, self.drive, &peers);
        }
        self.monitor.verdict()
    }
}

fn calm() -> Conditions {
    Conditions { flush: ms(1), peers: [ms(1); 2], ..Conditions::default() }
}

fn far() -> Conditions {
    Conditions { round_trips: [ms(20); 2], ..calm() }
}

#[test]
fn every_kind_of_sickness_is_condemned_after_a_second_and_named() {
    let kinds = [
        (far(), Symptom::RoundTrip),
        (Conditions { lost_percent: [5; 2], ..calm() }, Symptom::Loss),
        (Conditions { lateness: ms(40), flush: ms(45), ..calm() }, Symptom::Cpu),
        (Conditions { flush: ms(20), drive_bytes_per_s: 100 << 20, ..calm() }, Symptom::Flush),
        (Conditions { read: ms(20), ..calm() }, Symptom::Read),
    ];
    for (conditions, symptom) in kinds {
        let mut rig = Rig::default();
        assert_eq!(rig.run(ms(5000), calm()), Verdict::Healthy);
        assert_eq!(rig.run(LASTING / 2, conditions), Verdict::Suspect);
        let verdict = rig.run(LASTING / 2 + ms(100), conditions);
        assert!(matches!(verdict, Verdict::Sick(it) if it.symptom == symptom), "{verdict:?}");
    }
}

#[test]
fn drives_that_are_all_slow_hide_no_heavy_loss_unless_that_is_everyones_too() {
    let verdict = |percent, peers_best_links| {
        let slow = Conditions { flush: ms(200), peers: [ms(200); 2], peers_best_links, ..calm() };
        Rig::default().run(ms(2000), Conditions { lost_percent: [percent; 2], ..slow })
    };
    assert!(matches!(verdict(10, ms(1)), Verdict::Sick(it) if it.symptom == Symptom::Loss));
    assert_eq!([verdict(2, ms(1)), verdict(10, ms(30))], [Verdict::Healthy; 2]);
}

#[test]
fn a_shard_is_not_blamed_for_a_peers_trouble_or_everyones_or_its_own_load() {
    let blameless = [
        Conditions { round_trips: [ms(300), ms(0)], ..calm() },
        Conditions { lost_percent: [0, 30], ..calm() },
        Conditions { peers: [ms(21); 2], ..far() },
        Conditions { peers: [ms(1), ms(21)], ..far() },
        Conditions { are_peers_stale: true, ..far() },
        Conditions { own_queue: ms(50), ..calm() },
        Conditions { read: ms(20), drive_bytes_per_s: 1 << 30, ..calm() },
        Conditions { flush: ms(4), peers: [Duration::from_micros(100); 2], ..calm() },
    ];
    for (case, conditions) in blameless.into_iter().enumerate() {
        assert_eq!(Rig::default().run(ms(10_000), conditions), Verdict::Healthy, "case {case}");
    }
}

/// T1503.
#[test]
fn a_queue_of_its_own_writes_condemns_a_shard_only_if_its_link_is_why() {
    let narrow = Conditions { own_queue: ms(80), outflows: [(ms(900), 2 << 20); 2], ..calm() };
    let verdict = |conditions| Rig::default().run(ms(2000), conditions);
    assert!(matches!(verdict(narrow), Verdict::Sick(it) if it.symptom == Symptom::RoundTrip));
    let blameless = [
        ("one peer keeps up", Conditions { outflows: [narrow.outflows[0], (ms(0), 0)], ..narrow }),
        ("their drives are slow", Conditions { own_queue: ms(0), ..narrow }),
        ("they are late themselves", Conditions { peers: [ms(70); 2], ..narrow }),
        ("it is only just full", Conditions { outflows: [(ms(150), 2 << 20); 2], ..narrow }),
        ("the link is fast", Conditions { outflows: [(ms(900), 1 << 30); 2], ..narrow }),
    ];
    for (why, conditions) in blameless {
        assert_eq!(verdict(conditions), Verdict::Healthy, "{why}");
    }
}

#[test]
fn a_shard_is_not_blamed_for_a_distance_that_its_peers_have_yet_to_measure() {
    let peers = [
        // Their links are silent, with the figures that they had before.
        Conditions { are_peers_stale: true, ..calm() },
        // Their heartbeats show it, and TCP's average does not.
        Conditions { own_queue: ms(400), ..calm() },
    ];
    for (case, conditions) in peers.into_iter().enumerate() {
        let (mut rig, mut peer) = (Rig::default(), Rig::default());
        let mut run = |span, own, its| {
            peer.run(HEARTBEAT_INTERVAL, its);
            let peers = [peer.monitor.advertised_latency(); 2];
            rig.run(span, Conditions { peers, peers_best_links: peer.monitor.best_links(), ..own })
        };
        let distant = Conditions { round_trips: [ms(400); 2], ..calm() };
        assert_eq!(run(ms(3000), calm(), calm()), Verdict::Healthy);
        assert_eq!(run(ms(3000), distant, conditions), Verdict::Healthy, "case {case}");
        // One quick round trip is enough to make them witnesses again.
        assert!(run(LASTING + ms(100), distant, calm()).is_sick(), "case {case}");
    }
}

#[test]
fn hiccups_are_forgiven_unless_they_fill_a_third_of_the_time() {
    let ever_sick = |bad, good| {
        let mut rig = Rig::default();
        (0..50).any(|_| rig.run(bad, far()).is_sick() || rig.run(good, calm()).is_sick())
    };
    assert!(!ever_sick(ms(500), ms(1200)));
    assert!(ever_sick(ms(100), ms(100)));
}

/// T87.
#[test]
fn starvation_is_excused_only_until_it_has_kept_a_queue_waiting() {
    let (mut rig, starved) = (Rig::default(), Conditions { lateness: ms(40), ..calm() });
    rig.monitor.note_gap(NodeId(0), ms(1000), ms(1000), true);
    rig.run(2 * LASTING, starved);
    rig.monitor.note_backlog(RECENT);
    assert_eq!(rig.run(RECENT, starved), Verdict::Suspect, "that queue was older than the trouble");
    rig.monitor.note_backlog(STUCK_AFTER);
    assert!(rig.run(HEARTBEAT_INTERVAL, starved).is_sick());
}

#[test]
fn each_relapse_doubles_the_hold_down() {
    let mut rig = Rig::default();
    for hold_down in [RECENT, 2 * RECENT, 4 * RECENT] {
        assert!(rig.run(ms(3000), far()).is_sick());
        assert!(matches!(rig.run(ms(3000) + hold_down, calm()), Verdict::Recovering(_)));
        assert_eq!(rig.run(ms(2000), calm()), Verdict::Healthy);
    }
}

#[test]
fn only_a_shard_whose_own_messages_are_late_waits_longer_for_its_peers() {
    let slack = |conditions| {
        let mut rig = Rig::default();
        rig.run(ms(3000), conditions);
        rig.monitor.slack()
    };
    assert!(slack(Conditions { flush: ms(500), ..calm() }).is_zero());
    assert!(slack(Conditions { round_trips: [ms(300), ms(0)], ..calm() }).is_zero());
    assert!(
        (SLACK_MAX * 9 / 10..=SLACK_MAX)
            .contains(&slack(Conditions { lateness: ms(900), ..calm() }))
    );
}
