use super::*;
use crate::agent::limits::{AGENT_WINDOW_BYTES, FLIGHTS_MIN, VM_QUEUE_DEPTH};

#[test]
fn requests_that_are_empty_unaligned_too_long_or_past_the_end_are_invalid() {
    let mut story = Story::owner(1);
    let end = SIZE_BLOCKS * 4 * KIB;
    let bad = [(0, 0), (1, 512), (0, 513), (0, 33 * MIB), (end, 512), (u64::MAX - 511, 1024)];
    for (offset, length) in bad {
        let read = story.submit(1, Io::Read { offset, length });
        assert_eq!(story.result(read), Some(Err(IoError::Invalid)), "{offset}+{length}");
    }
}

#[test]
fn a_volume_that_has_grown_takes_writes_past_its_old_end() {
    let mut story = Story::owner(1);
    story.export.volumes[0].size_blocks += 1;
    story.export_again();
    let write = story.write(1, SIZE_BLOCKS * 4 * KIB, 4 * KIB, 1);
    story.serve();
    story.commit(1, &Record::Grow { blocks: SIZE_BLOCKS + 1, overhang: Default::default() });
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

/// W934.
#[test]
fn a_vhost_user_guest_is_refused_only_what_lies_past_the_targets_size() {
    let mut story = Story::owner(1);
    story.export.volumes[0].vhost_user.0 = Some(VhostUserDisk { slot: 0, serial: "a".into() });
    story.restart();
    story.commit(1, &Record::Grow { blocks: SIZE_BLOCKS + 2, overhang: Default::default() });
    let end = SIZE_BLOCKS * 4 * KIB;
    let within = story.write(1, end - 4 * KIB, 8 * KIB, 1);
    let later = story.write(1, end - 4 * KIB, 4 * KIB, 2);
    let across = story.write(1, end, 12 * KIB, 3);
    story.hand_over();
    story.serve_all();
    assert!(story.is_acknowledged(within) && story.is_acknowledged(later));
    assert_eq!(story.result(across), Some(Err(IoError::Invalid)));
    let firsts = [end - 4 * KIB, end, end + 4 * KIB].map(|at| story.read(1, at, 512)[0]);
    assert_eq!(firsts, [2, 1, 0]);
}

#[test]
fn a_write_past_an_end_within_the_targets_last_block_is_refused() {
    baton_known_bug::known_bug!("W1526" fails with "it lies past the end");
    let mut story = Story::owner(1);
    story.export.volumes[0].vhost_user.0 = Some(VhostUserDisk { slot: 0, serial: "a".into() });
    story.restart();
    let end = SIZE_BLOCKS * 4 * KIB + 512;
    let (blocks, overhang) = baton_proto::in_blocks(end);
    story.commit(1, &Record::Grow { blocks, overhang });
    let write = story.write(1, end, 512, 1);
    story.serve_all();
    assert!(!story.is_acknowledged(write), "it lies past the end");
}

/// W936.
#[test]
fn a_lost_block_is_mended_by_a_write_of_all_that_the_volume_has_of_it() {
    for (length, result) in [(512, Err(IoError::Damaged)), (1024, Ok(()))] {
        let mut story = Story::owner(1);
        let (blocks, overhang) = baton_proto::in_blocks(SIZE_BLOCKS * 4 * KIB + 1024);
        story.commit(1, &Record::Grow { blocks, overhang });
        let volume = &mut story.export.volumes[0];
        (volume.size_blocks, volume.overhang) = (blocks, overhang);
        story.export_again();
        story.serve_all();
        let write = story.write(1, SIZE_BLOCKS * 4 * KIB, length, 1);
        let read = story.sent().iter().position(|it| it.contains("read")).unwrap();
        story.answer_one(read, Answer::Refused(Refusal::Damaged));
        story.serve_all();
        assert_eq!(story.result(write).map(|it| it.map(drop)), Some(result));
    }
}

#[test]
fn a_disk_can_be_taken_away_and_the_lead_only_once_all_are_claimed() {
    let mut story = Story::owner(3);
    story.export.volumes.remove(1);
    story.export_again();
    let writes = [2, 3].map(|volume| story.write(volume, 0, 4 * KIB, 1));
    story.serve();
    assert_eq!(story.result(writes[0]), Some(Err(IoError::Fenced)));
    assert!(story.is_acknowledged(writes[1]));

    story.export.volumes.remove(0);
    let unclaimed = Export { claimed: false, ..story.export.clone() };
    assert!(story.agent.export(story.now, unclaimed).is_err());
    story.export_again();
    let writes = [1, 3].map(|volume| story.write(volume, 0, 4 * KIB, 2));
    story.serve();
    assert_eq!(story.result(writes[0]), Some(Err(IoError::Fenced)));
    assert!(story.is_acknowledged(writes[1]));
}

#[test]
fn stuck_volumes_are_pushed_back_and_leave_room_for_others() {
    let mut story = Story::owner(21);
    for volume in 1..=20 {
        while story.agent.accepts(key(volume)) {
            story.write(volume, 0, 64 * KIB, 1);
        }
    }
    assert!(story.agent.stats().window_bytes <= AGENT_WINDOW_BYTES + 20 * 72 * KIB);
    assert!(story.agent.accepts(key(21)));
}

/// How much of such writes the disk takes before any is answered.
fn room_bytes(story: &mut Story, volume: u64, length: u64) -> u64 {
    let before = story.agent.stats().window_bytes;
    while story.agent.accepts(key(volume)) {
        story.write(volume, 0, length, 1);
    }
    story.agent.stats().window_bytes - before
}

#[test]
fn many_long_writes_and_many_stuck_disks_leave_another_all_the_room_that_it_has_alone() {
    let alone = room_bytes(&mut Story::owner(1), 1, 64 * KIB);
    let mut story = Story::owner(13);
    let data = Bytes::from(vec![1; 32 * MIB as usize]);
    (2..=13).for_each(|it| _ = story.submit(it, Io::Write { offset: 0, data: data.clone() }));
    assert_eq!(room_bytes(&mut story, 1, 64 * KIB), alone);

    let mut story = Story::owner(41);
    (2..=41).for_each(|volume| _ = room_bytes(&mut story, volume, 64 * KIB));
    story.wait_ms(3500);
    assert_eq!(room_bytes(&mut story, 1, 64 * KIB), alone);
}

#[test]
fn a_huge_write_goes_out_a_window_at_a_time_and_shares_it_with_reads() {
    let mut story = Story::owner(1);
    let write = story.write(1, 0, 32 * MIB, 1);
    assert_eq!(story.wire.len(), FLIGHTS_MIN);
    let read = story.submit(1, Io::Read { offset: 0, length: 512 });
    story.serve();
    story.serve();
    assert!(story.result(read).is_some() && story.result(write).is_none());
    story.serve_all();
    assert!(story.is_acknowledged(write));
}

#[test]
fn a_limited_volume_gets_its_rate_and_a_short_burst() {
    let by_requests = Limits { iops: Some(100), bytes_per_s: None };
    let by_bytes = Limits { iops: None, bytes_per_s: Some(400 * KIB) };
    for limits in [by_requests, by_bytes] {
        let mut story = Story::owner(1);
        story.export.volumes[0].limits = limits;
        story.export_again();
        (0..200).for_each(|_| _ = story.write(1, 0, 4 * KIB, 1));
        assert_eq!(story.wire.len(), 11);
        story.serve();
        for _ in 0..10 {
            story.wait_ms(100);
            story.serve();
        }
        assert_eq!(story.done.len(), 111);
    }
}

#[test]
fn a_disk_takes_little_from_its_vm_while_answers_are_late_and_more_once_they_are_prompt() {
    let mut story = Story::owner(1);
    let fill = |story: &mut Story| {
        while story.agent.accepts(key(1)) {
            story.write(1, 0, 64 * KIB, 1);
        }
        story.agent.stats().window_bytes
    };
    story.write(1, 0, 4 * KIB, 1);
    story.wait_ms(350);
    assert!(fill(&mut story) < 256 * KIB);
    for _ in 0..10 {
        story.serve();
        fill(&mut story);
    }
    assert!(fill(&mut story) > 8 * MIB);
}

/// Keeps the disk full of large writes for 5 s, which are answered this long after they are sent.
/// Returns the backlog that the last of them tell of. The VM takes `idle_ms` to use any room.
fn backlog_ms(answer_ms: u64, idle_ms: u64) -> u64 {
    let (mut story, mut backlog_ms) = (Story::owner(1), 0);
    for _ in 0..=5000 / (answer_ms + idle_ms) {
        while story.agent.accepts(key(1)) {
            story.write(1, 0, 256 * KIB, 1);
        }
        backlog_ms = story.wire.iter().map(|(_, sent)| sent.backlog_ms).max().unwrap_or(0);
        story.wait_ms(answer_ms);
        story.serve_all();
        story.wait_ms(idle_ms);
    }
    backlog_ms.into()
}

#[test]
fn a_queue_that_stays_in_the_vm_is_told_of_though_each_write_is_answered_in_good_time() {
    assert_eq!(backlog_ms(250, 0), 5000);
}

#[test]
fn a_queue_is_told_of_however_seldom_it_moves() {
    assert_eq!(backlog_ms(1500, 0), 4500);
}

#[test]
fn a_vm_that_leaves_room_unused_has_no_queue_to_tell_of() {
    assert_eq!(backlog_ms(250, 200), 0);
}

#[test]
fn a_late_export_undoes_no_change_of_limits() {
    let mut story = Story::owner(1);
    let late = story.export.clone();
    story.export.volumes[0].limits = Limits { iops: Some(100), bytes_per_s: None };
    story.export.volumes[0].limits_version = 1;
    story.export_again();
    story.export = late;
    story.export_again();
    (0..200).for_each(|_| _ = story.write(1, 0, 4 * KIB, 1));
    assert_eq!(story.wire.len(), 11);
}

/// Its first answers were quick, so these seem to have stood in a queue, and earn it no credit.
#[test]
fn a_disk_whose_queue_moves_slowly_comes_to_have_all_of_it_in_flight() {
    let mut story = Story::owner(1);
    let mut in_flight = Vec::new();
    for _ in 0..8 {
        for _ in 0..25 {
            room_bytes(&mut story, 1, 4 * KIB);
            story.wait_ms(100);
        }
        let is_write = |(_, request): &&(ShardId, Request)| matches!(request.op, Op::Commit(_));
        in_flight.push(story.wire.iter().filter(is_write).count());
        story.serve();
    }
    assert!(in_flight[7] >= VM_QUEUE_DEPTH, "it had {in_flight:?} in flight");
}

/// K32. The answer for a GiB may take 2 MiB.
#[test]
fn block_status_takes_room_for_its_longest_answer_and_none_of_the_bandwidth() {
    let (offset, length) = (0, 1024 * MIB);
    for io in [Io::Status { offset, length }, Io::Changes { offset, length }] {
        let mut story = Story::owner(1);
        story.export.volumes[0].limits = Limits { iops: None, bytes_per_s: Some(KIB) };
        story.export_again();
        let mut taken = 0;
        while story.agent.accepts(key(1)) {
            story.submit(1, io.clone());
            taken += 1;
        }
        assert!(taken * 2 * MIB <= AGENT_WINDOW_BYTES, "it took {taken}");
        assert!(story.wire.len() >= FLIGHTS_MIN);
    }
}
