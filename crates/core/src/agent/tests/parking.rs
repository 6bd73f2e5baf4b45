use super::*;

const NOT_YET: Answer = Answer::Refused(Refusal::NoSpaceYet);

/// Refuses every write that is on the wire, and serves the new session's `Open`.
fn refuse_all(story: &mut Story, answer: &Answer) {
    while story.sent().first().is_some_and(|it| it.contains("write")) {
        story.answer_one(0, answer.clone());
    }
    assert_eq!(story.sent(), ["n1: v1 open"]);
    story.serve();
}

fn park_three(story: &mut Story) -> [u64; 3] {
    let parked = [0, 1, 2].map(|nth| story.write(1, nth * 4 * KIB, 4 * KIB, 1));
    refuse_all(story, &NOT_YET);
    assert_eq!(story.sent(), NOTHING);
    parked
}

#[test]
fn a_parked_write_is_passed_only_by_requests_that_do_not_overlap_it() {
    let mut story = Story::owner(1);
    let parked = park_three(&mut story);
    let overlapping = story.write(1, 8 * KIB, 8 * KIB, 2);
    let behind_that = story.write(1, 12 * KIB, 512, 3);
    let others = [
        story.submit(1, Io::Read { offset: 0, length: 4 * KIB }),
        story.submit(1, Io::Zero { offset: MIB, length: MIB, keeps_space: false }),
        story.write(1, 16 * KIB, 4 * KIB, 4),
    ];
    story.serve_all();
    assert!(others.iter().all(|&id| matches!(story.result(id), Some(Ok(_)))));
    let waiting = [&parked[..], &[overlapping, behind_that]].concat();
    assert!(waiting.iter().all(|&id| story.result(id).is_none()));

    story.wait_ms(500);
    assert_eq!(story.sent(), ["n1: v1 write#2 2+1", "n1: v1 write#3 2+2", "n1: v1 write#4 3+1"]);
    story.serve_all();
    assert!(waiting.iter().all(|&id| story.is_acknowledged(id)));
    let sectors = story.sectors(1, 26);
    assert_eq!([15, 16, 24, 25].map(|it| sectors[it]), [1, 2, 3, 2]);
}

#[test]
fn parked_writes_fail_at_once_when_there_is_surely_no_room() {
    let mut story = Story::owner(1);
    let parked = park_three(&mut story);
    story.wait_ms(500);
    while !story.sent().is_empty() {
        refuse_all(&mut story, &Answer::Refused(Refusal::NoSpace));
    }
    assert!(parked.iter().all(|&id| story.result(id) == Some(Err(IoError::NoSpace))));
}

#[test]
fn no_write_is_parked_for_over_thirty_seconds() {
    let mut story = Story::owner(1);
    let parked = park_three(&mut story);
    for _ in 0..60 {
        assert!(parked.iter().all(|&id| story.result(id).is_none()));
        story.wait_ms(500);
        while !story.sent().is_empty() {
            refuse_all(&mut story, &NOT_YET);
        }
    }
    assert!(parked.iter().all(|&id| story.result(id) == Some(Err(IoError::NoSpace))));
}

#[test]
fn a_refused_write_that_lands_late_is_not_parked_and_sent_again() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 4 * KIB, 1);
    let copy = story.answer_one(0, NOT_YET);
    story.deliver(shard(1), &copy);
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn a_parked_write_is_fenced_once_another_host_has_the_volume() {
    let mut story = Story::owner(1);
    let parked = park_three(&mut story);
    story.take_over(1);
    story.wait_ms(500);
    story.serve_all();
    assert!(parked.iter().all(|&id| story.result(id) == Some(Err(IoError::Fenced))));
}

#[test]
fn parked_writes_leave_the_disk_its_credit() {
    let mut story = Story::owner(1);
    for nth in 0..32 {
        assert!(story.agent.accepts(key(1)), "it takes only {nth}");
        story.write(1, nth * 256 * KIB, 256 * KIB, 1);
        refuse_all(&mut story, &NOT_YET);
    }
}

/// W530.
#[test]
fn a_write_whose_client_has_gone_is_parked_no_longer_and_nor_is_one_behind_it() {
    let mut story = Story::owner(1);
    let [first, second, living] = park_three(&mut story);
    let orphans = [first, second, story.write(1, 0, 4 * KIB, 2)];
    story.agent.note_orphans(|id| orphans.contains(&id));
    story.turn();
    while !story.sent().is_empty() {
        refuse_all(&mut story, &NOT_YET);
    }
    assert!(orphans.iter().all(|&id| story.result(id) == Some(Err(IoError::NoSpace))));
    story.wait_ms(500);
    story.serve_all();
    assert!(story.is_acknowledged(living));
    assert_eq!(story.sectors(1, 16), [0; 16]);
}
