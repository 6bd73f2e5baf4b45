//! The fence's races, each as a short story. The model check in `sim` covers every ordering.

use baton_proto::Outcome::*;
use baton_proto::{Generation, Grant, HostId, Ownership, SessionId, Writer};

const SESSION: SessionId = SessionId(7);

fn grant(host: &str, generation: u64) -> Grant {
    Grant { generation: Generation(generation), host: HostId::named(host) }
}

fn write(grant: Grant, sequence: u64) -> Writer {
    Writer { grant, session: SESSION, sequence }
}

fn begin(volume: &mut Ownership, to: Grant) {
    assert_eq!(volume.offer(to), Applied);
    assert_eq!(volume.open(to, None, SESSION), Opened { next_sequence: 0 });
}

fn attached_to(owner: Grant) -> Ownership {
    let mut volume = Ownership::default();
    begin(&mut volume, owner);
    assert_eq!(volume.claim(owner), Applied);
    volume
}

#[test]
fn the_source_writes_until_the_claim_and_never_after() {
    let (a, b) = (grant("a", 1), grant("b", 2));
    let mut volume = attached_to(a);
    begin(&mut volume, b);
    assert!(volume.may_read(b));
    assert_eq!(volume.write(write(b, 0)), Early);
    assert_eq!(volume.write(write(a, 0)), Applied);

    assert_eq!(volume.claim(b), Applied);
    assert_eq!(volume.write(write(a, 1)), Fenced);
    assert_eq!(volume.write(write(b, 0)), Applied);
}

#[test]
fn a_source_whose_answer_was_lost_still_learns_that_its_write_landed() {
    let (a, b) = (grant("a", 1), grant("b", 2));
    let mut volume = attached_to(a);
    assert_eq!(volume.write(write(a, 0)), Applied);
    begin(&mut volume, b);
    volume.claim(b);
    assert_eq!(volume.write(write(a, 0)), Repeated);
}

#[test]
fn what_the_first_vm_left_in_a_buffer_is_refused_after_the_way_back() {
    let (a, b, a_again) = (grant("a", 1), grant("b", 2), grant("a", 3));
    let mut volume = attached_to(a);
    for next in [b, a_again] {
        begin(&mut volume, next);
        volume.claim(next);
    }
    assert_eq!(volume.write(write(a, 0)), Fenced);
    assert_eq!(volume.offer(a), Fenced);
    assert_eq!(volume.claim(a), Repeated);
    assert_eq!(volume.owner.map(|owner| owner.grant), Some(a_again));
}

#[test]
fn of_a_claim_and_an_abort_the_first_in_the_log_wins() {
    let (a, b) = (grant("a", 1), grant("b", 2));
    let mut claimed = attached_to(a);
    begin(&mut claimed, b);
    let mut aborted = claimed.clone();

    assert_eq!(claimed.claim(b), Applied);
    assert_eq!(claimed.withdraw(b.generation), TooLate);

    assert_eq!(aborted.withdraw(b.generation), Applied);
    assert_eq!(aborted.claim(b), Fenced);
    assert_eq!(aborted.write(write(a, 0)), Applied);
}

#[test]
fn an_abort_that_overtakes_its_offer_still_cancels_it() {
    let (a, b) = (grant("a", 1), grant("b", 2));
    let mut volume = attached_to(a);
    volume.withdraw(b.generation);
    assert_eq!(volume.offer(b), Fenced);
}

#[test]
fn another_host_cannot_use_a_generation() {
    let mut volume = attached_to(grant("a", 1));
    assert_eq!(volume.write(write(grant("thief", 1), 0)), Fenced);
    assert!(!volume.may_read(grant("thief", 1)));
}

#[test]
fn writes_land_once_and_in_order() {
    let a = grant("a", 1);
    let mut volume = attached_to(a);
    assert_eq!(volume.write(write(a, 1)), Early);
    assert_eq!(volume.write(write(a, 0)), Applied);
    assert_eq!(volume.write(write(a, 1)), Applied);
    assert_eq!(volume.write(write(a, 0)), Repeated);
}

#[test]
fn a_restarted_agent_fences_its_own_earlier_run() {
    let (a, restarted) = (grant("a", 1), SessionId(8));
    let mut volume = attached_to(a);
    assert_eq!(volume.open(a, None, restarted), SessionIs(Some(SESSION)));
    assert_eq!(volume.open(a, Some(SESSION), restarted), Opened { next_sequence: 0 });

    assert_eq!(volume.write(write(a, 0)), SessionIs(Some(restarted)));
    assert_eq!(volume.open(a, None, SESSION), SessionIs(Some(restarted)));
}

#[test]
fn of_a_former_owners_writes_only_the_last_sessions_are_known_to_be_shut_out() {
    let (a, b, second) = (grant("a", 1), grant("b", 2), SessionId(8));
    let mut volume = attached_to(a);
    assert_eq!(volume.write(write(a, 0)), Applied);
    volume.open(a, Some(SESSION), second);
    begin(&mut volume, b);
    volume.claim(b);
    assert!(volume.has_shut_out(Writer { session: second, ..write(a, 1) }));
    assert!(!volume.has_shut_out(write(a, 0)));
    assert_eq!(volume.write(write(a, 0)), SessionIs(Some(second)));
}

#[test]
fn an_open_says_how_many_writes_have_landed_even_to_a_former_owner() {
    let (a, b, second) = (grant("a", 1), grant("b", 2), SessionId(8));
    let mut volume = attached_to(a);
    assert_eq!(volume.write(write(a, 0)), Applied);
    for _ in ["first", "repeated"] {
        assert_eq!(volume.open(a, Some(SESSION), second), Opened { next_sequence: 1 });
    }
    assert_eq!(volume.write(write(a, 1)), SessionIs(Some(second)));
    assert_eq!(volume.write(Writer { session: second, ..write(a, 1) }), Applied);

    begin(&mut volume, b);
    assert_eq!(volume.claim(b), Applied);
    assert_eq!(volume.open(a, Some(second), SessionId(9)), Ended { next_sequence: 2 });
    assert_eq!(volume.open(a, Some(SESSION), SessionId(9)), SessionIs(Some(second)));
}

#[test]
fn a_source_reads_until_it_is_released() {
    let (a, b) = (grant("a", 1), grant("b", 2));
    let mut volume = attached_to(a);
    begin(&mut volume, b);
    volume.claim(b);
    assert!(volume.may_read(a));
    volume.release(a.generation);
    assert!(!volume.may_read(a));
    assert_eq!(volume.write(write(b, 0)), Applied);
}

#[test]
fn a_resend_from_five_owners_ago_is_told_that_nobody_knows_whether_it_landed() {
    let first = grant("a", 1);
    let mut volume = attached_to(first);
    assert_eq!(volume.write(write(first, 0)), Applied);
    for (later, outcome) in (2..).zip([Repeated, Repeated, Repeated, Repeated, Forgotten]) {
        begin(&mut volume, grant("b", later));
        volume.claim(grant("b", later));
        assert_eq!(volume.write(write(first, 0)), outcome);
        let never_landed = if outcome == Repeated { Fenced } else { Forgotten };
        assert_eq!(volume.write(write(first, 1)), never_landed);
    }
}

#[test]
fn no_number_of_aborted_moves_makes_a_volume_forget_its_owners_writes() {
    let owner = grant("a", 1);
    let mut volume = attached_to(owner);
    assert_eq!(volume.write(write(owner, 0)), Applied);
    for aborted in 2..20 {
        begin(&mut volume, grant("b", aborted));
        volume.withdraw(Generation(aborted));
        volume.release(Generation(aborted));
    }
    assert_eq!(volume.write(write(owner, 0)), Repeated);
}

#[test]
fn a_new_owners_data_is_read_by_the_source_of_its_migration_and_no_other_former_owner() {
    use baton_proto::*;

    let founder = |node| (ShardId { node: NodeId(node), index: 0 }, RackId(node), DiskId(node));
    let mut state = State::new(1, [1, 2, 3].map(founder));
    let mut readers_after = |generation, source: Option<u64>| {
        let [id, from, host, attachment] = ["move", "a", "a", "vm"].map(String::from);
        let migration = source.map(|it| MigrationLabel {
            id,
            from,
            source: Generation(it),
            is_held: Default::default(),
        });
        let generation = Generation(generation);
        let label = GrantLabel {
            generation,
            host,
            attachment,
            position: 0,
            slot: 0,
            migration,
            serial: Default::default(),
            discard_granularity: Default::default(),
            front_end: Default::default(),
        };
        for record in [Record::LabelledOffer(label.clone().into()), Record::Claim(label.grant())] {
            let stamp = Stamp { epoch: Epoch(1), index: state.applied.index + 1 };
            assert_eq!(state.apply(&Entry { stamp, record }), Applied);
        }
        (1..=4).filter(|&it| state.access(grant("a", it)).is_some()).collect::<Vec<_>>()
    };
    assert_eq!(readers_after(1, None), [1]);
    assert_eq!(readers_after(2, Some(1)), [1, 2]);
    assert_eq!(readers_after(3, Some(2)), [2, 3]);
    assert_eq!(readers_after(4, None), [4]);
}
