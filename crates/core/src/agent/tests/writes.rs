use super::*;

#[test]
fn a_long_unaligned_write_is_cut_at_the_limits_and_reads_back() {
    let mut story = Story::owner(1);
    let (offset, data) = (MIB - 8 * KIB - 512, (0..300 * KIB).map(|i| (i / 509) as u8));
    let data = Bytes::from_iter(data);
    story.submit(1, Io::Write { offset, data: data.clone() });
    let pieces = ["write#0 254+2", "write#1 256+64", "write#2 320+8", "read 253+1", "read 328+1"];
    assert_eq!(story.sent(), pieces.map(|piece| format!("n1: v1 {piece}")));
    story.serve_all();
    assert_eq!(story.read(1, offset, 300 * KIB), data);
}

#[test]
fn two_writes_to_parts_of_one_block_both_survive_and_share_one_read() {
    let mut story = Story::owner(1);
    story.write(1, 0, 512, 1);
    story.write(1, 1024, 512, 2);
    assert_eq!(story.sent(), ["n1: v1 read 0+1"]);
    story.serve();
    assert_eq!(story.sent(), ["n1: v1 write#0 0+1", "n1: v1 write#1 0+1"]);
    story.serve();
    assert_eq!(story.sectors(1, 4), [1, 0, 2, 0]);
}

#[test]
fn a_whole_write_waits_for_a_partial_one_that_has_read_its_block() {
    let mut story = Story::owner(1);
    story.write(1, 0, 512, 1);
    story.write(1, 0, 8 * KIB, 2);
    assert_eq!(story.sent(), ["n1: v1 read 0+1"]);
    story.serve_all();
    assert_eq!(story.sectors(1, 2), [2, 2]);
}

#[test]
fn a_partial_write_builds_on_the_latest_write_in_flight_or_on_a_trim() {
    let mut story = Story::owner(1);
    story.write(1, 0, 8 * KIB, 1);
    story.write(1, 4 * KIB, 512, 3);
    story.submit(1, Io::Zero { offset: 0, length: 4 * KIB, keeps_space: false });
    story.write(1, 3584, 1024, 2);
    story.serve();
    assert_eq!(story.sectors(1, 10), [0, 0, 0, 0, 0, 0, 0, 2, 2, 1]);
}

#[test]
fn the_edge_of_a_trim_builds_on_a_trim_in_flight() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.submit(1, Io::Zero { offset: 0, length: 4 * KIB, keeps_space: false });
    story.submit(1, Io::Zero { offset: 512, length: 512, keeps_space: false });
    story.serve();
    assert_eq!(story.sectors(1, 3), [0, 0, 0]);
}

#[test]
fn zeroing_part_of_a_block_keeps_the_rest() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.serve();
    story.submit(1, Io::Zero { offset: 512, length: 1024, keeps_space: false });
    story.serve_all();
    assert_eq!(story.sectors(1, 4), [1, 0, 0, 1]);
}

#[test]
fn a_lost_write_is_sent_again_with_those_behind_it_and_only_once() {
    let mut story = Story::owner(1);
    let writes = [1, 2, 3].map(|byte| story.write(1, 0, 4 * KIB, byte));
    story.wire.pop_front();
    story.serve_all();
    assert!(writes.iter().all(|&write| story.is_acknowledged(write)));
    assert_eq!(story.agent.stats().resends, 3);
    assert_eq!(story.sectors(1, 1), [3]);
}

#[test]
fn an_acknowledgement_covers_earlier_writes_and_is_presented_from_then_on() {
    let mut story = Story::owner(1);
    let writes = [1, 2].map(|byte| story.write(1, 0, 4 * KIB, byte));
    let (to, request) = story.wire.pop_front().unwrap();
    story.execute(to, &request);
    story.serve();
    assert!(writes.iter().all(|&write| story.is_acknowledged(write)));

    story.submit(1, Io::Read { offset: 0, length: 512 });
    assert_eq!(story.wire[0].1.seen, story.volumes[&VolumeId(1)].state.applied);
}

#[test]
fn data_that_fails_its_checksum_is_asked_for_again_and_never_served() {
    let corrupt = Answer::Data(Payload { data: vec![1; BLOCK_BYTES].into(), sums: vec![0].into() });
    let mut story = Story::owner(1);
    let read = story.submit(1, Io::Read { offset: 0, length: 512 });
    for _ in 0..3 {
        story.answer_one(0, corrupt.clone());
    }
    assert_eq!(story.result(read), Some(Err(IoError::Damaged)));
}

#[test]
fn block_status_is_merged_and_kept_within_the_range_asked_about() {
    let mut story = Story::owner(1);
    story.write(1, 0, 8 * KIB, 1);
    story.write(1, 1024 * MIB - 4 * KIB, 8 * KIB, 1);
    story.serve();
    let status = story.submit(1, Io::Status { offset: 512, length: 2048 * MIB });
    story.wire.make_contiguous().reverse();
    story.serve();
    let runs = vec![512..8 * KIB, 1024 * MIB - 4 * KIB..1024 * MIB + 4 * KIB];
    assert_eq!(story.result(status), Some(Ok(Completion::Allocated(runs))));
}

#[test]
fn overlapping_writes_land_in_order_however_messages_are_lost_repeated_or_reordered() {
    for seed in 0..200 {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let mut story = Story::destination(1);
        let mut expected = [0; 32];
        let mut writes = Vec::new();
        for byte in 1..=40 {
            let first = rng.random_range(0..32);
            let sectors = first..rng.random_range(first..32).min(first + 17) + 1;
            let (offset, length) = (first as u64 * 512, sectors.len() as u64 * 512);
            let byte = if rng.random_ratio(1, 5) { 0 } else { byte };
            expected[sectors].fill(byte);
            writes.push(match byte {
                0 => story.submit(1, Io::Zero { offset, length, keeps_space: false }),
                _ => story.write(1, offset, length, byte),
            });
            while !story.wire.is_empty() && rng.random_ratio(3, 4) {
                let index = rng.random_range(0..story.wire.len());
                match rng.random_range(0..8) {
                    0 => drop(story.wire.remove(index)),
                    1 => story.wire.push_back(story.wire[index].clone()),
                    _ => story.serve_one(index),
                }
            }
        }
        for _ in 0..100 {
            story.serve_all();
            story.wait_ms(100);
        }
        assert!(writes.iter().all(|&write| story.is_acknowledged(write)), "seed {seed}");
        assert_eq!(story.sectors(1, 32), expected, "seed {seed}");
    }
}

/// T93.
#[test]
fn writes_to_parts_of_a_block_that_is_out_of_reach_hold_up_no_other_block() {
    let mut story = Story::owner(1);
    let stuck: Vec<_> = (0..200).map(|it| story.write(1, it % 8 * 512, 512, it as u8)).collect();
    let others = [story.write(1, MIB, 4 * KIB, 1), story.write(1, 2 * MIB, 512, 1)];
    story.wait_ms(5000);
    story.serve_all_but("read 0+1");
    assert!(others.iter().all(|&write| story.is_acknowledged(write)));
    assert!(stuck.iter().all(|&write| story.result(write).is_none()));
    assert!(story.agent.accepts(key(1)));
    story.serve_all();
    assert_eq!(story.sectors(1, 8), Vec::from_iter(192..200));
}

/// T93.
#[test]
fn a_whole_write_mends_a_block_that_is_out_of_reach_and_ends_the_partial_ones_before_it() {
    let mut story = Story::owner(1);
    let writes = [(0, 512, 1), (512, 512, 2), (0, 8 * KIB, 3), (1024, 512, 4)]
        .map(|(offset, length, byte)| story.write(1, offset, length, byte));
    story.wait_ms(5000);
    assert!(writes.iter().all(|&write| story.result(write).is_none()));
    story.serve_all_but("read 0+1");
    assert!(writes.iter().all(|&write| story.is_acknowledged(write)));
    story.serve_all();
    assert_eq!(story.sectors(1, 4), [3, 3, 4, 3]);
}

/// W1103.
#[test]
fn partial_writes_land_in_order_though_the_whole_write_that_covered_them_lacks_room() {
    let mut story = Story::owner(1);
    story.write(1, 0, 4 * KIB, 1);
    story.serve_all();
    let trim = story.submit(1, Io::Zero { offset: 0, length: 1024, keeps_space: false });
    let [earlier, whole, later] = [(512, 1024, 2), (0, 128 * KIB, 3), (1024, 512, 4)]
        .map(|(offset, length, byte)| story.write(1, offset, length, byte));
    story.wait_ms(1500);
    let place = story.sent().iter().position(|it| it.ends_with(" 0+32")).unwrap();
    story.answer_one(place, Answer::Refused(Refusal::NoSpace));
    story.wire.retain(|(to, it)| !describe(*to, it).contains("write"));
    story.serve_all();
    assert_eq!(story.result(whole), Some(Err(IoError::NoSpace)));
    assert_eq!([trim, earlier, later].map(|id| story.is_acknowledged(id)), [true; 3]);
    assert_eq!(story.sectors(1, 4), [0, 2, 4, 1]);
}

#[test]
fn overlapping_writes_and_zeroings_land_in_order_however_long_their_reads_wait() {
    for seed in 0..500 {
        let mut rng = Pcg64Mcg::seed_from_u64(seed);
        let mut story = Story::owner(1);
        let mut expected = [0; 64];
        let mut writes = Vec::new();
        for byte in 1..=60 {
            let first = rng.random_range(0..64);
            let end = rng.random_range(first..64).min(first + 20) + 1;
            let (offset, length) = (first as u64 * 512, (end - first) as u64 * 512);
            let zero = |length, keeps_space| Io::Zero { offset, length, keeps_space };
            let (io, end, byte) = match rng.random_range(0..16) {
                0 => (zero(40 * MIB, true), 64, 0),
                1 | 2 => (zero(length, true), end, 0),
                3 | 4 => (zero(length, false), end, 0),
                _ => (Io::Write { offset, data: vec![byte; length as usize].into() }, end, byte),
            };
            expected[first..end].fill(byte);
            writes.push(story.submit(1, io));
            while !story.wire.is_empty() && rng.random_ratio(3, 4) {
                let index = rng.random_range(0..story.wire.len());
                match rng.random_range(0..12) {
                    0 => drop(story.wire.remove(index)),
                    1 => story.wait_ms(1100),
                    _ => story.serve_one(index),
                }
            }
        }
        for _ in 0..100 {
            story.serve_all();
            story.wait_ms(100);
        }
        assert!(writes.iter().all(|&write| story.is_acknowledged(write)), "seed {seed}");
        assert_eq!(story.sectors(1, 64), expected, "seed {seed}");
    }
}

/// W730.
#[test]
fn a_read_waits_only_for_the_writes_of_its_bytes_whose_client_has_gone() {
    let mut story = Story::owner(1);
    let orphan = story.write(1, 0, 4 * KIB, 1);
    story.write(1, 4 * KIB, 4 * KIB, 2);
    let reads = [0, 1, 2].map(|block| {
        story.last_id += 1;
        let read = Io::Read { offset: block * 4 * KIB, length: 4 * KIB };
        story.agent.submit(story.now, story.last_id, key(1), read);
        story.last_id
    });
    story.agent.note_orphans(|id| id == orphan);
    story.turn();
    while story.wire.len() > 2 {
        story.serve_one(2);
    }
    assert_eq!(reads.map(|id| story.result(id).is_some()), [false, true, true]);
    story.serve_all();
    let Some(Ok(Completion::Data(data))) = story.result(reads[0]) else { panic!("it is unread") };
    assert_eq!(data.concat(), [1; 4096]);
}
