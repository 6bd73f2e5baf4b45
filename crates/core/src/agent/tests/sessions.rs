use super::*;

const NO_SPACE: Answer = Answer::Refused(Refusal::NoSpace);

#[test]
fn nothing_is_served_before_the_session_is_open() {
    let mut story = Story::owner(1);
    story.restart();
    story.submit(1, Io::Read { offset: 0, length: 512 });
    story.write(1, 0, 4 * KIB, 1);
    for _ in ["learns the last session", "replaces it"] {
        assert_eq!(story.agent.standing(GRANT.generation), Some(Standing::Opening));
        assert_eq!(story.sent(), ["n1: v1 open"]);
        story.serve();
    }
    assert_eq!(story.sent(), ["n1: v1 read 0+1", "n1: v1 write#0 0+1"]);
}

#[test]
fn a_write_from_before_a_restart_never_lands_after_it() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.write(1, 0, 4 * KIB, 2);
    let late = story.lose_all();

    story.restart();
    story.write(1, 0, 4 * KIB, 3);
    story.serve_all();
    story.wire.extend(late);
    story.serve_all();
    assert_eq!(story.sectors(1, 1), [3]);
}

#[test]
fn an_agent_whose_session_was_replaced_does_not_take_it_back() {
    let mut story = Story::owner(1);
    replace_session(&mut story);

    let write = story.write(1, 0, 4 * KIB, 1);
    story.serve();
    assert_eq!(story.result(write), Some(Err(IoError::Fenced)));
    assert_eq!(story.sent(), NOTHING);
}

#[test]
fn a_write_that_landed_before_its_session_was_replaced_is_not_called_fenced() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    let (to, request) = story.wire.pop_front().unwrap();
    story.execute(to, &request);
    replace_session(&mut story);

    story.wait_ms(1100);
    story.serve_all();
    assert_eq!(story.result(write), Some(Err(IoError::Unconfirmed)));
}

#[test]
fn a_former_owner_that_restarts_is_refused_writes_and_may_still_read() {
    let mut story = Story::owner(1);
    story.take_over(1);
    story.restart();
    let write = story.write(1, 0, 4 * KIB, 1);
    story.serve_all();
    assert_eq!(story.result(write), Some(Err(IoError::Fenced)));
    assert_eq!(story.sectors(1, 1), [0]);
}

#[test]
fn a_write_that_landed_just_before_the_fence_is_still_acknowledged() {
    let mut story = Story::owner(1);
    let in_time = story.write(1, 0, 4 * KIB, 1);
    let (to, request) = story.wire.pop_front().unwrap();
    story.execute(to, &request);
    story.take_over(1);

    let too_late = story.write(1, 0, 4 * KIB, 2);
    story.serve();
    assert_eq!(story.result(too_late), Some(Err(IoError::Fenced)));
    story.wait_ms(1100);
    story.serve_all();
    assert!(story.is_acknowledged(in_time));
}

#[test]
fn a_full_volume_is_reported_only_once_the_write_can_no_longer_land() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    let copy = story.answer_one(0, NO_SPACE);
    assert_eq!((story.result(write), story.sent()), (None, vec!["n1: v1 open".into()]));

    story.serve();
    assert_eq!(story.result(write), Some(Err(IoError::NoSpace)));
    story.deliver(shard(1), &copy);
    assert_eq!(story.sectors(1, 1), [0]);
}

#[test]
fn a_write_ahead_of_a_refused_one_succeeds_and_those_behind_it_are_tried_again() {
    let mut story = Story::owner(1);
    let ahead = story.write(1, 0, 4 * KIB, 1);
    let refused = story.write(1, 4 * KIB, 4 * KIB, 2);
    let trim = story.submit(1, Io::Zero { offset: MIB, length: MIB, keeps_space: false });
    let behind = story.write(1, 8 * KIB, 4 * KIB, 3);
    story.answer_one(1, NO_SPACE);
    let meanwhile = story.write(1, 12 * KIB, 4 * KIB, 4);

    story.serve();
    assert_eq!(story.sent(), ["n1: v1 open"]);
    story.serve();
    assert_eq!(story.sent(), ["n1: v1 zero#1 256+256", "n1: v1 write#2 2+1", "n1: v1 write#3 3+1"]);
    story.serve();
    assert!([ahead, trim, behind, meanwhile].iter().all(|&id| story.is_acknowledged(id)));
    assert_eq!(story.result(refused), Some(Err(IoError::NoSpace)));
}

#[test]
fn a_partial_write_behind_a_refused_one_brings_back_none_of_its_data() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.serve();
    story.write(1, 0, 4 * KIB, 2);
    let behind = story.write(1, 512, 512, 3);
    story.answer_one(0, NO_SPACE);
    story.serve_all();
    assert!(story.is_acknowledged(behind));
    assert_eq!(story.sectors(1, 3), [1, 3, 1]);
}

#[test]
fn a_trim_behind_a_refused_write_succeeds_with_its_edges_and_under_a_later_write() {
    let mut story = Story::owner(1);
    story.write(1, 0, 12 * KIB, 1);
    story.serve();
    let refused = story.write(1, 0, 4 * KIB, 2);
    let trim =
        story.submit(1, Io::Zero { offset: 3584, length: 4 * KIB + 1024, keeps_space: false });
    story.answer_one(0, NO_SPACE);
    let later = story.write(1, 4 * KIB, 4 * KIB, 3);
    story.serve_all();
    assert_eq!(story.result(refused), Some(Err(IoError::NoSpace)));
    assert!(story.is_acknowledged(trim) && story.is_acknowledged(later));
    assert_eq!(story.sectors(1, 18), [1, 1, 1, 1, 1, 1, 1, 0, 3, 3, 3, 3, 3, 3, 3, 3, 0, 1]);
}

#[test]
fn a_trims_refused_edge_gets_another_try_though_its_other_edge_was_behind_it() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 8 * KIB, 1);
    let trim = story.submit(1, Io::Zero { offset: 3584, length: 1024, keeps_space: false });
    story.answer_one(1, NO_SPACE);
    story.serve_all();
    assert!(story.is_acknowledged(write) && story.is_acknowledged(trim));
    assert_eq!(story.sectors(1, 10), [1, 1, 1, 1, 1, 1, 1, 0, 0, 1]);
}

#[test]
fn a_write_that_was_sent_behind_a_retried_trim_lands_on_top_of_it() {
    let mut story = Story::owner(1);
    story.write(1, 0, 12 * KIB, 1);
    story.serve();
    let refused = story.write(1, 0, 4 * KIB, 2);
    let trim =
        story.submit(1, Io::Zero { offset: 3584, length: 4 * KIB + 1024, keeps_space: false });
    let later = story.write(1, 4 * KIB, 4 * KIB, 3);
    story.answer_one(0, NO_SPACE);
    story.serve_all();
    assert!(story.is_acknowledged(trim));
    assert!(story.is_acknowledged(later) && story.result(refused) == Some(Err(IoError::NoSpace)));
    assert_eq!(story.sectors(1, 18), [1, 1, 1, 1, 1, 1, 1, 0, 3, 3, 3, 3, 3, 3, 3, 3, 0, 1]);
}

#[test]
fn a_trim_that_landed_behind_a_refused_write_is_not_tried_again_on_top_of_a_later_one() {
    let mut story = Story::owner(1);
    let refused = story.write(1, MIB, 4 * KIB, 1);
    let trim = story.submit(1, Io::Zero { offset: 0, length: 4 * KIB, keeps_space: false });
    let later = story.write(1, 0, 4 * KIB, 2);
    let copies = story.wire.clone();
    story.wire.truncate(1);
    story.answer_one(0, NO_SPACE);
    for (to, request) in copies {
        story.execute(to, &request);
    }
    story.serve_all();
    assert!([refused, trim, later].iter().all(|&id| story.is_acknowledged(id)));
    assert_eq!(story.sectors(1, 1), [2]);
}

/// A write is refused with a trim behind it, and then the volume changes owner.
fn refused_and_taken_over(copies_land: bool) -> (Story, [u64; 2]) {
    let mut story = Story::owner(1);
    story.write(1, 0, 8 * KIB, 1);
    story.serve();
    let write = story.write(1, 0, 4 * KIB, 2);
    let trim = story.submit(1, Io::Zero { offset: 4 * KIB, length: 4 * KIB, keeps_space: false });
    let (to, zero) = story.wire.pop_back().unwrap();
    let copy = story.answer_one(0, NO_SPACE);
    for request in [copy, zero].iter().filter(|_| copies_land) {
        story.execute(to, request);
    }
    story.take_over(1);
    story.serve_all();
    (story, [write, trim])
}

#[test]
fn a_trim_that_a_full_volume_held_up_until_the_switch_is_fenced() {
    let (mut story, [write, trim]) = refused_and_taken_over(false);
    assert_eq!(story.result(write), Some(Err(IoError::NoSpace)));
    assert_eq!(story.result(trim), Some(Err(IoError::Fenced)));
    assert_eq!(story.sectors(1, 16), [1; 16]);
}

#[test]
fn a_refused_write_whose_copy_landed_before_the_switch_succeeds_and_so_does_the_trim_behind_it() {
    let (mut story, requests) = refused_and_taken_over(true);
    assert!(requests.iter().all(|&id| story.is_acknowledged(id)));
    assert_eq!(story.sectors(1, 16), [[2; 8], [0; 8]].concat());
}

#[test]
fn a_refusal_for_room_that_arrives_after_the_fence_leaves_no_doubt_either() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    let trim = story.submit(1, Io::Zero { offset: MIB, length: MIB, keeps_space: false });
    let last = story.write(1, 4 * KIB, 4 * KIB, 2);
    for (to, request) in story.wire.clone().iter().take(2) {
        story.execute(*to, request);
    }
    story.take_over(1);
    story.serve_one(2);
    assert_eq!(story.result(last), Some(Err(IoError::Fenced)));
    story.answer_one(0, NO_SPACE);
    story.serve_all();
    assert!(story.is_acknowledged(trim));
}

/// A later run of the agent takes the session over, while this one has yet to stop.
fn replace_session(story: &mut Story) -> Writer {
    let (grant, session) = (GRANT, SessionId(9));
    let previous = story.volumes[&VolumeId(1)].state.ownership.owner.as_ref().unwrap().session;
    match story.commit(1, &Record::Open { grant, previous, session, serial: Default::default() }) {
        Answer::Committed { outcome: Outcome::Opened { next_sequence }, .. } => {
            Writer { grant, session, sequence: next_sequence }
        }
        other => panic!("the open came to {other:?}"),
    }
}

#[test]
fn a_late_open_never_brings_back_a_session_whose_numbers_another_agent_has_used_since() {
    let mut story = Story::owner(1);
    story.restart();
    story.serve();
    let (to, open) = story.wire.pop_front().unwrap();
    story.execute(to, &open);
    let previous = story.volumes[&VolumeId(1)].state.ownership.owner.as_ref().unwrap().session;
    let other = replace_session(&mut story);

    // Our answer was lost, so we take the other's session for an earlier run's.
    let write = story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(1100);
    story.serve_all();
    assert!(story.is_acknowledged(write));

    story.commit(
        1,
        &Record::Open {
            grant: GRANT,
            previous,
            session: other.session,
            serial: Default::default(),
        },
    );
    let zero = Record::Zero { writer: other, blocks: Blocks { first: 0, count: 1 } };
    let Answer::Committed { outcome, .. } = story.commit(1, &zero) else { unreachable!() };
    assert!(matches!(outcome, Outcome::SessionIs(_)), "it came to {outcome:?}");
}

#[test]
fn a_later_runs_write_does_not_pass_for_a_refused_one_with_the_same_number() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    story.answer_one(0, NO_SPACE);
    let writer = replace_session(&mut story);
    story.commit(1, &Record::Zero { writer, blocks: Blocks { first: 9, count: 1 } });
    story.take_over(1);
    story.serve_all();
    assert_eq!(story.sectors(1, 1), [0]);
    assert_eq!(story.result(write), Some(Err(IoError::Unconfirmed)));
}

#[test]
fn a_refused_write_whose_copy_landed_before_a_later_run_began_is_not_called_fenced() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    let copy = story.answer_one(0, NO_SPACE);
    story.execute(shard(1), &copy);
    replace_session(&mut story);
    story.serve_all();
    assert_eq!(story.sectors(1, 1), [1]);
    assert_eq!(story.result(write), Some(Err(IoError::Unconfirmed)));
}

#[test]
fn the_edge_of_a_trim_is_not_starved_by_writes_that_keep_being_refused() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.serve();
    let trim = story.submit(1, Io::Zero { offset: 512, length: 512, keeps_space: false });
    let mut write = story.write(1, MIB, 4 * KIB, 2);
    for _ in 0..30 {
        match &story.wire[0].1 {
            Request { op: Op::Commit(Record::Write { is_edge: false, .. }), .. } => {
                story.answer_one(0, NO_SPACE);
            }
            _ => story.serve_one(0),
        }
        if story.result(write).is_some() {
            write = story.write(1, MIB, 4 * KIB, 2);
        }
    }
    assert!(story.is_acknowledged(trim));
    assert_eq!(story.sectors(1, 3), [1, 0, 1]);
}

/// W317. A round trip takes 200 ms, so a session for each write would take far too long.
#[test]
fn a_deep_queue_on_full_nodes_is_answered_in_time_and_its_overwrites_land() {
    for is_overtaken in [false, true] {
        let mut story = Story::owner(1);
        let write = |n| story.write(1, if n % 4 == 3 { 0 } else { MIB }, 4 * KIB, n);
        let writes: Vec<_> = (0..64).map(write).collect();
        let mut late = Vec::new();
        for _ in 0..40 {
            story.wait_ms(200);
            let mut refused = Vec::new();
            for (to, request) in story.lose_all() {
                match describe(to, &request).ends_with(" 256+1") {
                    true => refused.push((to, request)),
                    false => story.deliver(to, &request),
                }
            }
            let prompt = if is_overtaken { refused.len().min(1) } else { refused.len() };
            let due = std::mem::replace(&mut late, refused.split_off(prompt));
            due.iter().chain(&refused).for_each(|(to, it)| story.reply(*to, it, NO_SPACE));
        }
        for (n, id) in writes.into_iter().enumerate() {
            let expected = if n % 4 == 3 { Ok(Completion::Ok) } else { Err(IoError::NoSpace) };
            assert_eq!(story.result(id), Some(expected), "write {n}");
        }
        assert_eq!(story.sectors(1, 1), [63]);
    }
}

/// W317.
#[test]
fn an_overwrite_that_has_long_waited_behind_a_refused_write_is_tried_again() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.serve();
    story.write(1, MIB, 4 * KIB, 2);
    let overwrite = story.write(1, 0, 4 * KIB, 3);
    story.wait_ms(5000);
    story.answer_one(0, NO_SPACE);
    story.serve_all();
    assert_ne!(story.result(overwrite), Some(Err(IoError::NoSpace)), "the overwrite was refused");
    assert!(story.is_acknowledged(overwrite));
}

#[test]
fn an_edge_that_is_refused_twice_gives_up() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.serve();
    let trim = story.submit(1, Io::Zero { offset: 512, length: 512, keeps_space: false });
    for _ in 0..2 {
        story.serve();
        story.answer_one(0, NO_SPACE);
        story.serve();
    }
    assert_eq!(story.result(trim), Some(Err(IoError::NoSpace)));
}

#[test]
fn a_generation_that_was_unexported_stays_so() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    story.agent.unexport(GRANT.generation);
    story.serve_all();
    assert_eq!(story.result(write), None);
    assert_eq!(story.agent.stats().window_bytes, 0);
    assert_eq!(story.agent.export(story.now, story.export.clone()), Err(CommandError::Fenced));
}

#[test]
fn what_a_vm_left_behind_is_refused_after_it_returns_to_the_same_host() {
    let mut story = Story::owner(1);
    let stale = story.write(1, 0, 4 * KIB, 1);
    story.take_over(1);
    story.export.grant.generation = Generation(4);
    story.commit(1, &Record::Offer(story.export.grant));
    story.commit(1, &Record::Claim(story.export.grant));
    story.export_again();

    let key = DiskKey { generation: Generation(4), ..key(1) };
    story.agent.submit(story.now, 99, key, Io::Write { offset: 0, data: vec![2; 4096].into() });
    story.serve_all();
    assert_eq!(story.result(stale), Some(Err(IoError::Fenced)));
    assert!(story.is_acknowledged(99));
}

#[test]
fn a_write_that_landed_before_a_later_run_and_a_move_is_not_called_fenced() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    let (to, request) = story.wire.pop_front().unwrap();
    story.execute(to, &request);
    replace_session(&mut story);
    story.take_over(1);

    story.wait_ms(1100);
    story.serve_all();
    assert_eq!(story.sectors(1, 1), [1]);
    assert_eq!(story.result(write), Some(Err(IoError::Unconfirmed)));
}

/// L1143.
#[test]
fn a_machine_that_joins_again_writes_only_if_no_other_has_served_its_guest_meanwhile() {
    for restart in [Story::restart, Story::hand_over] {
        for (mark, outcome) in [(1, Ok(Completion::Ok)), (2, Err(IoError::Fenced))] {
            let mut story = Story::owner(1);
            story.machine.mark = 1;
            story.restart();
            story.serve_all();

            let first = std::mem::replace(&mut story.agent, Agent::new(0, story.now));
            story.machine.mark = mark;
            story.restart();
            story.serve_all();

            story.agent = first;
            story.machine = Machine { mark: 1, before_join: [GRANT.generation].into() };
            for _ in ["the join's restart", "a later one"] {
                restart(&mut story);
                let write = story.write(1, 0, 4 * KIB, 1);
                story.serve_all();
                assert_eq!(story.result(write), Some(outcome.clone()));
                assert_eq!(story.sectors(1, 1), [outcome.is_ok().into()]);
            }
        }
    }
}

/// It has a new mark, and remembers no export. So it looks like any machine that the name is given to.
#[test]
fn a_machine_that_has_lost_its_data_folder_does_not_write_after_another_has_served_its_guest() {
    baton_known_bug::known_bug!("L1143" fails with "a stale guest has written");
    let mut story = Story::owner(1);
    for mark in [1, 2, 3] {
        story.agent = Agent::new(0, story.now);
        story.machine.mark = mark;
        story.restart();
        story.serve_all();
    }
    let write = story.write(1, 0, 4 * KIB, 1);
    story.serve_all();
    assert!(story.result(write) != Some(Ok(Completion::Ok)), "a stale guest has written");
}
