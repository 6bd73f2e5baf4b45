//! All that a client sends on one NBD connection, down to the agent.

use baton_core::agent::{Agent, DiskKey, Event};
use baton_host::nbd::{
    Errno, Handshake, Offered, Outbox, REQUEST_BYTES, Step, Terms, decode_request,
};
use baton_proto::admin::{Export, ExportedVolume, Limits};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Link, Message, Op, Output, Party, Record, Time};
use bytes::{BufMut, Bytes, BytesMut};

use crate::trio::{GRANT, VOLUME, shard_id};

const SIZE_BLOCKS: u64 = 1 << 20;

pub fn run(mut input: &[u8]) {
    let size_bytes = SIZE_BLOCKS * BLOCK_BYTES as u64;
    let disks = [Offered {
        description: "vm".into(),
        name: "disk".into(),
        volume: VOLUME,
        size_bytes,
        snapshot: None,
    }];
    let mut out = BytesMut::new();
    let mut handshake = Handshake::greet(&mut out);
    loop {
        match handshake.step(&mut input, &disks, &mut out) {
            Ok(Some(Step::Continue)) => {}
            Ok(Some(Step::Transmit(terms))) => return transmit(input, terms),
            _ => return,
        }
    }
}

fn transmit(mut input: &[u8], terms: Terms) {
    let (now, key) = (Time(0), DiskKey { volume: VOLUME, generation: GRANT.generation });
    let (mut agent, mut outbox, mut requests) = (agent(), Outbox::default(), Vec::new());
    while let Ok(Some(request)) = decode_request(input) {
        let Some(data) = input.split_off(..REQUEST_BYTES + request.payload_bytes()) else { break };
        match terms.io(&request, Bytes::copy_from_slice(&data[REQUEST_BYTES..])) {
            Ok(io) => agent.submit(now, requests.len() as u64, key, io),
            Err(errno) => terms.reply(&request, Err(errno), &mut outbox),
        }
        requests.push(request);
    }
    // The first turn opens the session, and the second sends the I/O.
    for _ in 0..2 {
        agent.turn(now);
        while let Some(output) = agent.poll_output() {
            if let Output::Send(from, Message::Request(request)) = output {
                check(&request.op);
                if let Op::Commit(Record::Open { .. }) = request.op {
                    agent.handle_message(now, from, crate::trio::opened(&request));
                }
            }
        }
    }
    while let Some(Event::Done { id, result }) = agent.poll_event() {
        terms.reply(&requests[id as usize], result.map_err(Errno::from), &mut outbox);
    }
}

/// Whatever a client asks, no node is asked for anything malformed or past the end.
fn check(op: &Op) {
    if let Op::Commit(record) = op {
        assert!(record.is_well_formed(), "{record:?}");
    }
    if let Op::Commit(Record::Write { blocks, .. } | Record::Zero { blocks, .. })
    | Op::Read { blocks, .. }
    | Op::Allocation { blocks, .. } = op
    {
        assert!(blocks.count > 0 && blocks.range().end <= SIZE_BLOCKS, "{op:?}");
    }
}

fn agent() -> Agent {
    let (name, shards, limits) = ("disk".into(), vec![shard_id(0)], Limits::default());
    let volumes = vec![ExportedVolume {
        id: VOLUME,
        name,
        size_blocks: SIZE_BLOCKS,
        overhang: Default::default(),
        shards,
        limits,
        limits_version: 0,
        salvages: 0,
        vhost_user: Default::default(),
    }];
    let mut agent = Agent::new(0, Time(0));
    let export = Export {
        attachment: "vm".into(),
        grant: GRANT,
        claimed: true,
        holds_writes: false,
        volumes,
        snapshot: None,
    };
    agent.export(Time(0), export).expect("the export is sound");
    agent.handle_link(Time(0), Party::Shard(shard_id(0)), Link::Up);
    agent
}

pub fn samples() -> Vec<Vec<u8>> {
    let string = |text: &str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
    let go = [string("disk"), vec![0, 1, 0, 3]].concat();
    let contexts = [string("disk"), vec![0, 0, 0, 1], string("base:allocation")].concat();
    let (export_name, list, info, structured, set_context) = (1, 3, 6, 8, 10);
    let handshakes = [
        vec![(export_name, b"disk".to_vec())],
        vec![
            (list, vec![]),
            (info, go.clone()),
            (structured, vec![]),
            (set_context, contexts),
            (7, go),
        ],
    ];
    let sample = |options: Vec<(u32, Vec<u8>)>| {
        let mut input = vec![0, 0, 0, 3];
        for (code, data) in options {
            input.put_slice(b"IHAVEOPT");
            input.put_u32(code);
            input.put_u32(data.len() as u32);
            input.put_slice(&data);
        }
        for command in (0..8).rev() {
            input.put_u32(0x2560_9513);
            input.put_u32(command);
            input.put_u64(command.into());
            input.put_u64(3584);
            input.put_u32(if command == 1 { 512 } else { 1 << 20 });
            input.put_bytes(7, if command == 1 { 512 } else { 0 });
        }
        input
    };
    handshakes.map(sample).into()
}
