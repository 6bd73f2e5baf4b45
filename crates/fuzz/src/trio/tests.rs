//! What a host could do to volumes that are not its own, with messages too long or too many for a
//! fuzzer to come upon.

use std::time::Instant;

use baton_core::shard::Memory;
use baton_proto::limits::{FRAME_BYTES_MAX, RANGE_BLOCKS_MAX};

use super::*;

fn request(relay: bool, record: Record) -> Message {
    let op = Op::Commit(record);
    Message::Request(Request {
        tag: 1,
        volume: NEIGHBOUR,
        seen: Stamp::default(),
        relay,
        backlog_ms: 0,
        op,
    })
}

/// A shard closes a connection on which it would have to send such a frame.
#[test]
fn a_relayed_request_never_outgrows_a_frame() {
    let write = |bytes| {
        let writer = Writer { grant: GRANT, session: SESSION, sequence: 0 };
        let payload = Payload { data: vec![0; bytes].into(), sums: Default::default() };
        request(
            true,
            Record::Write {
                writer,
                blocks: Blocks { first: 0, count: 1 },
                payload,
                is_edge: false,
            },
        )
    };
    let overhead = write(FRAME_BYTES_MAX).encoded_len() - FRAME_BYTES_MAX;
    let longest = write(FRAME_BYTES_MAX - overhead);
    assert_eq!(longest.encoded_len(), FRAME_BYTES_MAX);

    let mut trio = Trio::new();
    for message in [longest, request(true, Record::Claim(GRANT))] {
        trio.deliver(HOST, 1, message);
    }
    while let Some(output) = trio.shards[1].poll_output() {
        assert!(!matches!(output, Output::Send(_, sent) if sent.encoded_len() > FRAME_BYTES_MAX));
    }
    assert_eq!(trio.shards[1].stats().relayed, 1);
}

/// Sends more claims than the shard has memory for, until it pushes back.
fn flood_with_claims(volume: VolumeId) -> Trio {
    let mut trio = Trio::new();
    let (pending_bytes, target_log_bytes) =
        (Memory::DEFAULT.request_bytes(), Memory::DEFAULT.log_bytes());
    let claim = Record::Claim(GRANT);
    let (op, seen) = (Op::Commit(claim.clone()), Stamp::default());
    let request = Request { tag: 1, volume, seen, relay: false, backlog_ms: 0, op };
    for _ in 0..(pending_bytes + target_log_bytes) / claim.weight() {
        if trio.shards[0].accepts_input_from(HOST) {
            trio.deliver(HOST, 0, Message::Request(request.clone()));
        }
    }
    trio
}

#[test]
fn an_owners_flood_of_claims_is_pushed_back() {
    assert!(!flood_with_claims(VOLUME).shards[0].accepts_input_from(HOST));
}

/// Each takes the shard up to a millisecond, whatever the host's own agent would have held back.
#[test]
fn a_shard_takes_only_a_turns_worth_of_long_trims_or_questions_at_once() {
    let blocks = Blocks { first: 0, count: RANGE_BLOCKS_MAX as u32 };
    let writer = |sequence| Writer { grant: GRANT, session: SESSION, sequence };
    let trim = |sequence| Op::Commit(Record::Zero { writer: writer(sequence), blocks });
    for op in [&trim as &dyn Fn(u64) -> Op, &|_| Op::Allocation { grant: GRANT, blocks }] {
        let mut trio = Trio::new();
        trio.ask(
            CONTROL,
            VOLUME,
            Op::Commit(Record::Grow { blocks: RANGE_BLOCKS_MAX, overhang: Default::default() }),
        );
        trio.run_ms(10);
        let mut tag = 0;
        while trio.shards[0].accepts_input_from(HOST) {
            let (op, seen) = (op(tag), Stamp::default());
            let request = Request { tag, volume: VOLUME, seen, relay: false, backlog_ms: 0, op };
            trio.deliver(HOST, 0, Message::Request(request));
            tag += 1;
            assert!(tag < 200, "it takes more and more");
        }
        trio.run_ms(200);
        assert!(trio.shards[0].accepts_input_from(HOST));
    }
}

#[test]
fn a_strangers_flood_of_claims_is_dropped_and_shuts_nobody_out() {
    let shard = &flood_with_claims(NEIGHBOUR).shards[0];
    assert!(
        shard.buffered_bytes() < Memory::DEFAULT.request_bytes() && shard.accepts_input_from(HOST)
    );
}

#[test]
fn a_request_costs_no_more_for_the_flood_that_came_before_it() {
    let claim = request(false, Record::Claim(GRANT));
    let (tag, seen) = (u64::MAX, Stamp::default());
    let inquiry =
        Request { tag, volume: NEIGHBOUR, seen, relay: false, backlog_ms: 0, op: Op::Inquire };
    for message in [claim.clone(), Message::Request(inquiry)] {
        let mut trio = Trio::new();
        let [early, late] = [2_000, 40_000].map(|claims| {
            (0..claims).for_each(|_| trio.deliver(HOST, 0, claim.clone()));
            // The fastest of many, so that a busy machine doesn't matter.
            let time = |_| {
                let began = Instant::now();
                (0..10).for_each(|_| trio.deliver(HOST, 0, message.clone()));
                began.elapsed()
            };
            (0..50).map(time).min().unwrap()
        });
        assert!(late < 5 * early, "{message:?} took {early:?}, and then {late:?}");
    }
}
