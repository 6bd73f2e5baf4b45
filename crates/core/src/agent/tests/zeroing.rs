use super::*;

fn zero_in_place(story: &mut Story, offset: u64, length: u64) -> u64 {
    story.submit(1, Io::Zero { offset, length, keeps_space: true })
}

fn allocated(story: &Story) -> Vec<u64> {
    story.volumes[&VolumeId(1)].blocks.keys().copied().collect()
}

#[test]
fn zeros_that_keep_their_space_free_no_block_and_fill_no_hole() {
    let mut story = Story::owner(1);
    story.write(1, 0, 8 * KIB, 1);
    story.write(1, 1024 * MIB - 4 * KIB, 12 * KIB, 2);
    story.serve_all();
    let before = allocated(&story);

    let zeroing = zero_in_place(&mut story, 512, 1500 * MIB);
    story.serve_all();
    assert!(story.is_acknowledged(zeroing));
    assert_eq!(allocated(&story), before);
    assert_eq!(story.sectors(1, 10), [1, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    assert_eq!(story.read(1, 1024 * MIB - 4 * KIB, 12 * KIB), vec![0; 12 << 10]);

    // This leaves nothing but zeros in its block.
    zero_in_place(&mut story, 0, 512);
    story.serve_all();
    assert_eq!(allocated(&story), before);
    assert_eq!(story.sectors(1, 1), [0]);
}

/// W1104.
#[test]
fn the_short_holes_between_scattered_blocks_stay_holes() {
    let mut story = Story::owner(1);
    [1, 3, 4].into_iter().for_each(|block| _ = story.write(1, block * 4 * KIB, 4 * KIB, 1));
    story.serve_all();
    zero_in_place(&mut story, 0, MIB);
    story.serve();
    let pieces = ["zero#3 0+1", "write#4 1+1", "zero#5 2+1", "write#6 3+2", "zero#7 5+251"];
    assert_eq!(story.sent(), pieces.map(|piece| format!("n1: v1 {piece}")));
    story.serve_all();
    assert_eq!(allocated(&story), [1, 3, 4]);
}

#[test]
fn zeros_that_keep_their_space_land_after_earlier_writes_and_before_later_ones() {
    let mut story = Story::owner(1);
    story.write(1, 0, 8 * KIB, 1);
    zero_in_place(&mut story, 0, 8 * KIB);
    story.write(1, 4 * KIB, 4 * KIB, 2);
    assert_eq!(story.sent(), ["n1: v1 write#0 0+2", "n1: v1 status 0+2"]);
    story.serve_one(1);
    story.serve_all();
    assert_eq!(story.sectors(1, 9), [0, 0, 0, 0, 0, 0, 0, 0, 2]);
}

#[test]
fn a_former_owner_is_refused_zeros_even_over_a_hole() {
    let mut story = Story::owner(1);
    story.take_over(1);
    let requests = [zero_in_place(&mut story, 0, MIB), story.write(1, 0, 4 * KIB, 1)];
    story.serve_all();
    requests.into_iter().for_each(|id| assert_eq!(story.result(id), Some(Err(IoError::Fenced))));
}

#[test]
fn zeros_stay_behind_a_write_that_is_tried_again() {
    let mut story = Story::owner(1);
    story.write(1, MIB, 4 * KIB, 1);
    let requests = [story.write(1, 0, 4 * KIB, 2), zero_in_place(&mut story, 0, 4 * KIB)];
    story.answer_one(0, Answer::Refused(Refusal::NoSpace));
    // The new session opens before the question of what is allocated has its answer.
    story.serve_one(story.wire.len() - 1);
    story.serve_all();
    assert!(requests.into_iter().all(|id| story.is_acknowledged(id)));
    assert_eq!(story.sectors(1, 1), [0]);
}

/// Its first 40 MiB are allocated, and it may move 4 MiB a second.
fn limited() -> Story {
    let mut story = Story::owner(1);
    (0..2).for_each(|half| _ = story.write(1, half * 20 * MIB, 20 * MIB, 1));
    story.serve_all();
    story.export.volumes[0].limits = Limits { iops: None, bytes_per_s: Some(4 * MIB) };
    story.export_again();
    story
}

fn ms_until_answered(story: &mut Story, id: u64) -> u64 {
    let is_answered = |_: &u64| {
        story.wait_ms(10);
        story.serve_all();
        story.result(id).is_some_and(|it| it.is_ok())
    };
    (0..60_000).step_by(10).find(is_answered).expect("it was never answered")
}

/// T94.
#[test]
fn zeros_keep_to_the_limit_and_leave_no_debt() {
    let mut story = limited();
    let ids = [0, 1, 2, 3].map(|it| zero_in_place(&mut story, it * 10 * MIB, 10 * MIB));
    let ms = ms_until_answered(&mut story, ids[3]);
    assert!((9500..10_500).contains(&ms), "they took {ms} ms");
    let read = story.submit(1, Io::Read { offset: 0, length: 512 });
    assert!(ms_until_answered(&mut story, read) < 100);
}

/// T94.
#[test]
fn zeros_and_other_requests_each_get_half_of_the_limit() {
    for (zeros_mib, writes_mib) in [(4, 30), (40, 4)] {
        let mut story = limited();
        let zeroing = zero_in_place(&mut story, 0, zeros_mib * MIB);
        let writes =
            Vec::from_iter((0..writes_mib * 4).map(|_| story.write(1, 50 * MIB, MIB / 4, 1)));
        let shorter = if zeros_mib < writes_mib { zeroing } else { writes[writes.len() - 1] };
        let ms = ms_until_answered(&mut story, shorter);
        assert!((1500..2500).contains(&ms), "4 MiB took {ms} ms");
    }
}

/// T96.
#[test]
fn a_long_zeroing_holds_up_only_the_writes_that_overlap_it() {
    let mut story = Story::owner(1);
    (0..4).for_each(|it| _ = story.write(1, it * 32 * MIB, 32 * MIB, 1));
    story.serve_all();
    let long = zero_in_place(&mut story, MIB, 127 * MIB);
    let within = story.write(1, 127 * MIB, 4 * KIB, 2);
    let apart = [story.write(1, 0, 4 * KIB, 3), zero_in_place(&mut story, 4 * KIB, 4 * KIB)];
    while !apart.iter().all(|&id| story.is_acknowledged(id)) {
        story.serve_one(0);
    }
    assert_eq!(story.result(long), None);
    story.serve_all();
    assert!(story.is_acknowledged(long) && story.is_acknowledged(within));
    assert_eq!(story.read(1, 127 * MIB, 8 * KIB), [[2; 4096], [0; 4096]].concat());
}

/// W226.
#[test]
fn a_slow_zeroing_and_a_write_that_waits_for_it_get_no_later_writes_refusal() {
    let mut story = limited();
    let early = [zero_in_place(&mut story, 0, 40 * MIB), story.write(1, 39 * MIB, 4 * KIB, 2)];
    story.serve_all();
    let mut later = Vec::new();
    for _ in 0..200 {
        later.push(story.write(1, 400 * MIB, 4 * KIB, 3));
        story.wait_ms(100);
        while let Some(next) = story.sent().first() {
            match next.ends_with(" 102400+1") {
                true => _ = story.answer_one(0, Answer::Refused(Refusal::NoSpace)),
                false => story.serve_one(0),
            }
        }
    }
    assert_eq!(early.map(|id| story.result(id).map(Result::err)), [Some(None); 2]);
    assert!(later.iter().all(|&id| story.result(id) == Some(Err(IoError::NoSpace))));
}

/// H217.
#[test]
fn writes_that_wait_for_a_zeroing_leave_room_for_other_requests() {
    write_behind_zeroings(1);
}

#[test]
fn writes_that_wait_for_a_second_zeroing_leave_room_for_other_requests() {
    baton_known_bug::known_bug!("H217" fails with "the disk takes no more requests");
    write_behind_zeroings(2);
}

fn write_behind_zeroings(count: usize) {
    let mut story = limited();
    (0..count).for_each(|_| _ = zero_in_place(&mut story, 0, 40 * MIB));
    (0..32).for_each(|it| _ = story.write(1, 30 * MIB + it * MIB / 4, MIB / 4, 2));
    for _ in 0..500 {
        story.wait_ms(10);
        story.serve_all();
    }
    assert!(story.agent.accepts(key(1)), "the disk takes no more requests");
    for _ in 0..2500 {
        story.wait_ms(10);
        story.serve_all();
    }
    story.export.volumes[0].limits = Limits::default();
    story.export_again();
    for (at_mib, byte) in [(0, 0), (29, 0), (30, 2), (37, 2), (38, 0)] {
        assert!(story.read(1, at_mib * MIB, MIB) == vec![byte; MIB as usize]);
    }
}
