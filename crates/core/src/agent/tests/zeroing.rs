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

#[test]
fn scattered_blocks_are_zeroed_by_one_write() {
    let mut story = Story::owner(1);
    [1, 3, 9].into_iter().for_each(|block| _ = story.write(1, block * 4 * KIB, 4 * KIB, 1));
    story.serve_all();
    zero_in_place(&mut story, 0, MIB);
    story.serve();
    let pieces = ["zero#3 0+1", "write#4 1+9", "zero#5 10+246"];
    assert_eq!(story.sent(), pieces.map(|piece| format!("n1: v1 {piece}")));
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
