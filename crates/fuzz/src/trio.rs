//! Three shards that share two volumes. Their network is as simple as can be, since a fuzzer builds
//! them afresh for every input.

#[cfg(test)]
mod tests;

use baton_core::shard::Shard;
use baton_proto::admin::{AdminMessage, Command};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{
    Answer, Blocks, ControlId, Epoch, Generation, Grant, HostId, Link, Message, NodeId,
};
use baton_proto::{
    Op, Outcome, Output, Party, Payload, Placement, RackId, Record, Reply, Request, SessionId,
};
use baton_proto::{ShardId, Stamp, State, Time, VolumeId, Writer};
use baton_sim::{Dice, Image, Model, SimDisk, SimQueue, ms};
use baton_store::{Config, DriveSpec, Pool, Roster, ShardStore};

pub const GRANT: Grant = Grant { generation: Generation(1), host: HostId(1) };
/// The volume that [`GRANT`] owns, and one that is another host's.
pub const VOLUME: VolumeId = VolumeId(1);
pub const NEIGHBOUR: VolumeId = VolumeId(2);
pub const BLOCKS_WRITTEN: u32 = 80;

const CONTROL: Party = Party::Control(ControlId(1));
const HOST: Party = Party::Host(GRANT.host);
const SESSION: SessionId = SessionId(1);

pub struct Trio {
    pub shards: [Shard<ShardStore<SimQueue>>; 3],
    pub disks: [SimDisk; 3],
    /// The first few messages of each shape, with the sender and receiver.
    pub overheard: Vec<(Party, usize, Message)>,
    is_listening: bool,
    cut_off: Option<usize>,
    now: Time,
}

fn rack_id(node: usize) -> RackId {
    RackId(node as u64)
}

impl Trio {
    /// Shard 0 is the target of both volumes.
    pub fn new() -> Self {
        let now = Time(0) + ms(1000);
        let disks = [(); 3].map(|()| SimDisk::new(Dice::new(0), Model::FOLDER, Image::default()));
        let shards = std::array::from_fn(|n| {
            let store = open(&disks[n]).expect("a blank disk opens");
            Shard::new(shard_id(n), store, n as u64, now)
        });
        let mut trio =
            Self { shards, disks, overheard: Vec::new(), is_listening: false, cut_off: None, now };
        trio.run_ms(10);
        let founders =
            std::array::from_fn(|n| (shard_id(n), rack_id(n), trio.shards[n].report().disk));
        for (volume, to) in
            [VOLUME, NEIGHBOUR].into_iter().flat_map(|v| (0..3).map(move |to| (v, to)))
        {
            let command = Command::Create {
                volume,
                state: Box::new(State::new(1024, founders)),
                unfilled: Default::default(),
                footprint_bytes: Default::default(),
            };
            trio.send(CONTROL, to, Message::Admin(AdminMessage::Command { tag: 0, command }));
        }
        trio.run_ms(20);
        for (volume, grant) in
            [(VOLUME, GRANT), (NEIGHBOUR, Grant { generation: Generation(2), host: HostId(2) })]
        {
            let open = Record::Open {
                grant,
                previous: None,
                session: SESSION,
                serial: Default::default(),
            };
            for record in [Record::Offer(grant), Record::Claim(grant), open] {
                trio.ask(CONTROL, volume, Op::Commit(record));
            }
        }
        trio.run_ms(10);
        assert_eq!(trio.shards[0].stats().elections, 2);
        trio
    }

    /// It has been through reads, writes, checkpoints, a catch-up and a target transfer.
    pub fn after_a_long_life() -> Self {
        let mut trio = Self { is_listening: true, ..Self::new() };
        let (grant, blocks) = (GRANT, Blocks { first: 0, count: 1 });
        let writer = |sequence: u32| Writer { grant, session: SESSION, sequence: sequence.into() };
        for first in 0..BLOCKS_WRITTEN {
            let (writer, blocks) = (writer(first), Blocks { first, count: 1 });
            trio.ask(
                HOST,
                VOLUME,
                Op::Commit(Record::Write {
                    writer,
                    blocks,
                    payload: contents(first),
                    is_edge: false,
                }),
            );
            trio.cut_off = (first == 3).then_some(2);
            trio.run_ms(if first == 3 { 600 } else { 3 });
        }
        let zero = Record::Zero { writer: writer(BLOCKS_WRITTEN), blocks };
        let open = Record::Open {
            grant,
            previous: Some(SESSION),
            session: SessionId(2),
            serial: Default::default(),
        };
        let reads = [Op::Read { grant, blocks }, Op::Allocation { grant, blocks }, Op::Locate];
        for op in [zero, open, Record::Claim(grant)].map(Op::Commit).into_iter().chain(reads) {
            trio.ask(HOST, VOLUME, op);
        }
        trio.run_ms(500);
        let order = [2, 1, 0];
        let place = Record::Place(Placement {
            version: 1,
            shards: order.map(shard_id),
            racks: order.map(rack_id),
            zones: Default::default(),
        });
        for op in [Op::Commit(place), Op::Describe, Op::Transfer { to: None }] {
            trio.ask(CONTROL, VOLUME, op);
        }
        trio.run_ms(1200);
        trio
    }

    pub fn send(&mut self, from: Party, to: usize, message: Message) {
        self.deliver(from, to, message);
        self.run_ms(1);
    }

    pub fn run_ms(&mut self, span_ms: u64) {
        for _ in 0..span_ms {
            self.now = self.now + ms(1);
            for from in 0..self.shards.len() {
                self.disks[from].device().advance(self.now);
                self.shards[from].turn(self.now);
                while let Some(output) = self.shards[from].poll_output() {
                    self.carry(from, output);
                }
            }
        }
    }

    fn carry(&mut self, from: usize, output: Output) {
        match output {
            Output::Connect(to) => {
                self.shards[from].handle_link(self.now, Party::Shard(to), Link::Up)
            }
            Output::Send(Party::Shard(to), message) => {
                let is_cut = |to| [from, to].map(Some).contains(&self.cut_off);
                if let Some(to) = (0..3).find(|&n| shard_id(n) == to && !is_cut(n)) {
                    self.deliver(Party::Shard(shard_id(from)), to, message);
                }
            }
            Output::Send(_, message) => self.overhear(Party::Shard(shard_id(from)), 0, &message),
            Output::Redial(_) | Output::Forget(_) => {}
        }
    }

    fn deliver(&mut self, from: Party, to: usize, message: Message) {
        self.overhear(from, to, &message);
        self.shards[to].handle_message(self.now, from, message);
    }

    fn overhear(&mut self, from: Party, to: usize, message: &Message) {
        let is_alike =
            |(_, _, other): &(_, _, Message)| other.encoded_len() == message.encoded_len();
        if self.is_listening && self.overheard.iter().filter(|heard| is_alike(heard)).count() < 8 {
            self.overheard.push((from, to, message.clone()));
        }
    }

    fn ask(&mut self, from: Party, volume: VolumeId, op: Op) {
        let request =
            Request { tag: 1, volume, seen: Stamp::default(), relay: false, backlog_ms: 0, op };
        self.send(from, 0, Message::Request(request));
    }
}

/// The store of a node that has one shard, and this one disk.
pub fn open(disk: &SimDisk) -> Option<ShardStore<SimQueue>> {
    let drive = DriveSpec { name: String::new(), device: disk.clone(), capacity_bytes: None };
    let pool = Pool::open(vec![drive], &Roster::default(), 0, 1, Config::tiny(), 0).ok()?;
    ShardStore::open_all(&pool, [SimQueue::new(0)]).ok()?.pop()
}

pub fn shard_id(node: usize) -> ShardId {
    ShardId { node: NodeId(node as u64), index: 0 }
}

pub fn contents(block: u32) -> Payload {
    Payload::new(vec![block as u8 + 1; BLOCK_BYTES].into())
}

pub fn encoded(message: &Message) -> Vec<u8> {
    let mut frame = Vec::new();
    message.encode(&mut frame);
    frame
}

pub fn opened(&Request { tag, volume, .. }: &Request) -> Message {
    let answer = Answer::Committed { index: 1, outcome: Outcome::Opened { next_sequence: 0 } };
    Message::Reply(Reply {
        tag,
        volume,
        epoch: Epoch(1),
        target: Some(shard_id(0)),
        late_ms: 0,
        share: Default::default(),
        answer,
    })
}
