use baton_proto::health::{Diagnosis, Symptom};

use super::*;

const SLOW: Diagnosis =
    Diagnosis { symptom: Symptom::Cpu, latency_us: 90_000, peers_latency_us: 1000 };
const AT_ONCE: Duration = Duration::ZERO;

fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A replica with no flaw. The lot favours the higher node.
fn on(node: u64) -> Candidate {
    Candidate {
        id: ReplicaId(node),
        shard: ShardId { node: NodeId(node), index: 0 },
        verdict: Verdict::Healthy,
        room: Some(Duration::MAX),
        is_drained: false,
        is_overloaded: false,
        latency: Duration::from_millis(1),
        is_ready: true,
        has_failed: false,
        lot: node,
    }
}

/// The target has been on these nodes, and all of that just now.
fn after(nodes: &[u64]) -> Tenures {
    let mut tenures = Tenures::default();
    nodes.iter().for_each(|&node| tenures.note_target(Time(0), NodeId(node)));
    tenures
}

fn choice(reason: Reason, tenures: &Tenures, candidates: [Candidate; 2]) -> Option<u64> {
    successor(Time(0), reason, tenures, &candidates).map(|it| it.0)
}

/// The last that takes itself for that.
fn favourite(now: Time, tenures: &Tenures, all: &[Candidate]) -> Option<ReplicaId> {
    all.iter().rev().map(|it| it.id).find(|&it| is_favourite(now, tenures, it, all))
}

fn drain(waited: Duration) -> Reason {
    Reason::Drain { waited, is_fit: true }
}

fn starved(span: Duration) -> Reason {
    Reason::Room { lacked: span, starved: Some(span) }
}

/// Node 2 with each flaw, the worst first, and the tenures that go with it.
fn flawed() -> [(Candidate, Tenures); 6] {
    [
        (Candidate { verdict: Verdict::Sick(SLOW), ..on(2) }, after(&[0])),
        (Candidate { room: None, ..on(2) }, after(&[0])),
        (Candidate { is_drained: true, ..on(2) }, after(&[0])),
        (on(2), after(&[2, 0])),
        (Candidate { verdict: Verdict::Suspect, ..on(2) }, after(&[0])),
        (Candidate { verdict: Verdict::Recovering(SLOW), ..on(2) }, after(&[0])),
    ]
}

#[test]
fn no_handover_or_election_prefers_a_flawed_replica_to_a_sound_one() {
    for (it, tenures) in flawed() {
        for waited in [AT_ONCE, Duration::MAX] {
            let idle = Reason::Room { lacked: waited, starved: None };
            for reason in [idle, starved(waited), drain(waited), Reason::Exit { waited }] {
                assert_eq!(choice(reason, &tenures, [on(1), it]), Some(1), "{reason:?} {it:?}");
            }
        }
        for reason in [Reason::Balance(it.shard), Reason::Vacancy(it.id)] {
            assert_eq!(choice(reason, &tenures, [on(1), it]), None, "{reason:?} {it:?}");
            assert_eq!(choice(reason, &after(&[0]), [on(1), on(2)]), Some(2));
        }
        assert_eq!(favourite(Time(0), &tenures, &[on(1), it]), Some(ReplicaId(1)), "{it:?}");
    }
}

/// T1642.
#[test]
fn no_flawed_replica_ties_with_a_sound_last_target() {
    for (it, tenures) in flawed() {
        let claims = [0, 2].map(|id| is_favourite(Time(0), &tenures, ReplicaId(id), &[on(0), it]));
        assert_eq!(claims, [true, false], "{it:?}");
    }
}

/// T880.
#[test]
fn a_drain_settles_for_a_sicker_replica_only_if_a_better_one_does_not_take_over() {
    let (well, recovering, sick) =
        (Verdict::Healthy, Verdict::Recovering(SLOW), Verdict::Sick(SLOW));
    for (better, worse) in [(well, sick), (well, recovering), (recovering, sick)] {
        let (better, worse) =
            (Candidate { verdict: better, ..on(1) }, Candidate { verdict: worse, ..on(2) });
        let (behind, failed) =
            (Candidate { is_ready: false, ..better }, Candidate { has_failed: true, ..better });
        let drained = |waited, it| choice(drain(waited), &after(&[0]), [it, worse]);
        assert_eq!([behind, failed].map(|it| drained(PATIENCE - LASTING, it)), [None, Some(1)]);
        assert_eq!([behind, failed].map(|it| drained(PATIENCE, it)), [Some(2); 2]);
    }
    let both = [1, 2].map(|it| Candidate { verdict: sick, ..on(it) });
    assert_eq!(choice(drain(AT_ONCE), &after(&[0]), both), Some(2));
}

#[test]
fn a_drained_node_gets_only_a_target_that_could_not_serve_on() {
    let both = [1, 2].map(|it| Candidate { is_drained: true, ..on(it) });
    let chosen = |reason| choice(reason, &after(&[0]), both);
    assert_eq!(chosen(drain(Duration::MAX)), None);
    assert_eq!(chosen(Reason::Room { lacked: Duration::MAX, starved: None }), None);
    assert_eq!([AT_ONCE, ROOM_PATIENCE].map(|it| chosen(starved(it))), [None, Some(2)]);
    assert_eq!(chosen(Reason::Exit { waited: AT_ONCE }), Some(2));
}

#[test]
fn a_drain_goes_back_at_once_to_the_node_that_was_left_first_if_there_is_no_other() {
    let mut tenures = after(&[1, 2]);
    tenures.note_target(Time(1), NodeId(0));
    assert_eq!(successor(Time(1), drain(AT_ONCE), &tenures, &[on(1), on(2)]), Some(ReplicaId(1)));
}

#[test]
fn a_drain_is_ever_slower_to_return_a_target_that_would_come_back() {
    let pair = [Candidate { is_ready: false, ..on(1) }, Candidate { room: None, ..on(2) }];
    let wait = |nodes| (0..).find(|&it| choice(drain(secs(it)), &after(nodes), pair).is_some());
    assert_eq!([&[0][..], &[2, 0], &[2, 0, 2, 0]].map(wait), [3, 6, 24].map(Some));
}

#[test]
fn starved_writes_wait_ever_longer_for_a_return_unless_the_room_there_has_lasted() {
    let wait = |nodes, room| {
        let pair = [1, 2].map(|it| Candidate { room: Some(secs(room)), ..on(it) });
        (0..).find(|&it| choice(starved(secs(it)), &after(nodes), pair).is_some())
    };
    let (never, once, often) = (&[0][..], &[1, 2, 0][..], &[0, 1, 2, 0, 1, 2, 0][..]);
    assert_eq!([never, once, often].map(|it| wait(it, 1)), [5, 10, 160].map(Some));
    assert_eq!([never, once, often].map(|it| wait(it, 10)), [0, 5, 5].map(Some));
}

#[test]
fn a_target_that_has_long_been_full_keeps_no_write_waiting_for_a_return() {
    let chosen = |lacked| {
        choice(Reason::Room { lacked, starved: Some(AT_ONCE) }, &after(&[1, 2, 0]), [on(1), on(2)])
    };
    assert_eq!([LASTING, ROOM_PATIENCE].map(chosen), [None, Some(2)]);
}

#[test]
fn the_hold_down_doubles_with_each_return_until_the_target_has_long_stayed() {
    let hold_down = |tenures: &Tenures, from: Time| {
        (0..).find(|&it| !tenures.flaws(from + secs(it), &on(1)).is_held_down)
    };
    let mut tenures = after(&[1, 0]);
    for seconds in [60, 240, 960, 1800, 1800] {
        assert_eq!(hold_down(&tenures, Time(0)), Some(seconds));
        [1, 0].into_iter().for_each(|node| tenures.note_target(Time(0), NodeId(node)));
    }
    let later = Time(0) + COOL_DOWN;
    [1, 2].into_iter().for_each(|node| tenures.note_target(later, NodeId(node)));
    assert_eq!(hold_down(&tenures, later), Some(60));
}

#[test]
fn balancing_leaves_a_new_target_for_a_while_and_goes_back_to_neither_of_the_last_two() {
    let heirs = |tenures: &Tenures, now| {
        let all = [0, 1, 2].map(on);
        all.map(|it| successor(now, Reason::Balance(it.shard), tenures, &all).is_some())
    };
    let mut tenures = after(&[0]);
    assert!(tenures.is_settled(Time(0)));
    assert_eq!(heirs(&tenures, Time(0)), [true; 3]);

    tenures.note_target(Time(0), NodeId(1));
    assert!(!tenures.is_settled(Time(1)));
    let later = Time(0) + TENURE_MIN;
    tenures.note_target(later, NodeId(1));
    assert!(tenures.is_settled(later));
    assert_eq!(heirs(&tenures, later), [false, true, true]);

    tenures.note_target(later, NodeId(2));
    assert_eq!(heirs(&tenures, later + TENURE_MIN), [false, false, true]);
    assert_eq!(heirs(&tenures, Time(0) + COOL_DOWN), [true, false, true]);
}

#[test]
fn overload_counts_only_beside_a_replica_that_is_far_quicker() {
    let chosen = |millis| {
        let latency = Duration::from_millis(millis);
        let pair = [on(1), Candidate { is_overloaded: true, latency, ..on(2) }];
        favourite(Time(0), &after(&[0]), &pair).map(|it| it.0)
    };
    assert_eq!([2, 50].map(chosen), [Some(2), Some(1)]);
}
