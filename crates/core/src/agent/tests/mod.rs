//! Each race as a short story. The test decides what becomes of every message, and the real
//! [`State`] decides what each record does.

mod arrivals;
mod departures;
mod handovers;
mod limits;
mod parking;
mod routing;
mod sessions;
mod snapshots;
mod switch;
mod writes;
mod zeroing;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_proto::admin::{Export, ExportedVolume, Limits};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::*;
use bytes::Bytes;

use super::*;

const KIB: u64 = 1024;
const MIB: u64 = 1024 * KIB;
const SIZE_BLOCKS: u64 = 1 << 20;
const GRANT: Grant = Grant { generation: Generation(2), host: HostId(1) };
const NOTHING: [&str; 0] = [];

fn shard(node: u64) -> ShardId {
    ShardId { node: NodeId(node), index: 0 }
}

fn shards() -> Vec<ShardId> {
    (1..=3).map(shard).collect()
}

fn key(volume: u64) -> DiskKey {
    DiskKey { volume: VolumeId(volume), generation: GRANT.generation }
}

/// What a volume's replicas have committed.
struct Volume {
    state: State,
    blocks: BTreeMap<u64, Bytes>,
}

struct Story {
    agent: Agent,
    machine: Machine,
    export: Export,
    now: Time,
    volumes: BTreeMap<VolumeId, Volume>,
    epoch: Epoch,
    target: ShardId,
    /// Sent by the agent, and neither delivered nor lost yet.
    wire: VecDeque<(ShardId, Request)>,
    /// The nodes that answer pings.
    alive: Vec<u64>,
    last_id: u64,
    done: Vec<(u64, Result<Completion, IoError>)>,
    marked: Vec<u64>,
    /// Those about holds.
    events: Vec<Event>,
}

impl Story {
    /// A migration's destination, just told to export volumes that it has been offered.
    fn offered(volumes: u64) -> Self {
        let mut story = Self::unoffered(volumes);
        story.commit_on_all(&Record::Offer(GRANT));
        story.restart();
        story
    }

    fn unoffered(volumes: u64) -> Self {
        let volume = |id| ExportedVolume {
            id: VolumeId(id),
            name: format!("disk-{id}"),
            size_blocks: SIZE_BLOCKS,
            overhang: Default::default(),
            shards: shards(),
            limits: Limits::default(),
            limits_version: 0,
            salvages: 0,
            vhost_user: Default::default(),
        };
        let volumes: Vec<_> = (1..=volumes).map(volume).collect();
        let state = State::new(
            SIZE_BLOCKS,
            [1, 2, 3].map(|node| (shard(node), RackId(node), DiskId(node))),
        );
        let empty = || Volume { state: state.clone(), blocks: BTreeMap::new() };
        let now = Time(0) + Duration::from_secs(1);
        Self {
            agent: Agent::new(0, now),
            machine: Machine::default(),
            volumes: volumes.iter().map(|volume| (volume.id, empty())).collect(),
            export: Export {
                attachment: "vm".into(),
                grant: GRANT,
                claimed: false,
                holds_writes: false,
                volumes,
                snapshot: None,
            },
            now,
            epoch: Epoch(1),
            target: shard(1),
            wire: VecDeque::new(),
            alive: vec![1, 2, 3],
            last_id: 0,
            done: Vec::new(),
            marked: Vec::new(),
            events: Vec::new(),
        }
    }

    /// A destination whose sessions are open.
    fn destination(volumes: u64) -> Self {
        let mut story = Self::offered(volumes);
        story.serve_all();
        story
    }

    fn owner(volumes: u64) -> Self {
        let mut story = Self::destination(volumes);
        story.commit_on_all(&Record::Claim(GRANT));
        story.export.claimed = true;
        story.export_again();
        story
    }

    /// What the last run sent stays on the wire.
    fn restart(&mut self) {
        self.start_agent();
        self.export_again();
    }

    fn start_agent(&mut self) {
        self.last_id += 1;
        self.agent = Agent::new(self.last_id, self.now);
        self.agent.set_machine(self.machine.clone());
        for shard in shards() {
            self.agent.handle_link(self.now, Party::Shard(shard), Link::Up);
        }
    }

    fn export_again(&mut self) {
        self.agent.export(self.now, self.export.clone()).unwrap();
        self.turn();
    }

    fn submit(&mut self, volume: u64, io: Io) -> u64 {
        self.last_id += 1;
        self.agent.submit(self.now, self.last_id, key(volume), io);
        self.turn();
        self.last_id
    }

    fn write(&mut self, volume: u64, offset: u64, length: u64, byte: u8) -> u64 {
        self.submit(volume, Io::Write { offset, data: vec![byte; length as usize].into() })
    }

    /// Reads through the agent, with nothing else in the way.
    fn read(&mut self, volume: u64, offset: u64, length: u64) -> Bytes {
        let id = self.submit(volume, Io::Read { offset, length });
        self.serve_all();
        match self.result(id) {
            Some(Ok(Completion::Data(data))) => data.concat().into(),
            other => panic!("the read came to {other:?}"),
        }
    }

    /// The first byte of each sector.
    fn sectors(&mut self, volume: u64, count: u64) -> Vec<u8> {
        self.read(volume, 0, count * 512).chunks(512).map(|sector| sector[0]).collect()
    }

    fn result(&self, id: u64) -> Option<Result<Completion, IoError>> {
        let mut results = self.done.iter().filter(|(done, _)| *done == id);
        let result = results.next().map(|(_, result)| result.clone());
        assert!(results.next().is_none(), "{id} was answered twice");
        result
    }

    fn is_acknowledged(&self, id: u64) -> bool {
        self.result(id) == Some(Ok(Completion::Ok))
    }

    fn turn(&mut self) {
        self.agent.turn(self.now);
        while let Some(output) = self.agent.poll_output() {
            match output {
                Output::Send(Party::Shard(to), Message::Request(request)) => {
                    self.wire.push_back((to, request));
                }
                Output::Send(party @ Party::Shard(to), _) if self.alive.contains(&to.node.0) => {
                    self.agent.handle_message(self.now, party, Message::Pong);
                }
                _ => {}
            }
        }
        while let Some(event) = self.agent.poll_event() {
            match event {
                Event::Done { id, result } => self.done.push((id, result)),
                Event::Marked { id } => self.marked.push(id),
                Event::ExportChanged(_) => {}
                event => self.events.push(event),
            }
        }
    }

    fn wait_ms(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while let Some(at) = self.agent.poll_timeout().filter(|&at| at <= end) {
            self.now = self.now.max(at);
            self.turn();
        }
        self.now = end;
    }

    fn link(&mut self, node: u64, link: Link) {
        self.agent.handle_link(self.now, Party::Shard(shard(node)), link);
        self.turn();
    }

    fn receive(&mut self, from: ShardId, message: Message) {
        self.agent.handle_message(self.now, Party::Shard(from), message);
        self.turn();
    }

    fn elect(&mut self, node: u64) {
        (self.epoch, self.target) = (Epoch(self.epoch.0 + 1), shard(node));
    }

    fn announce(&mut self, volume: u64) {
        let (volume, epoch) = (VolumeId(volume), self.epoch);
        self.receive(self.target, Message::Serving { volume, epoch, shards: shards() });
    }

    /// What is on the wire, in words.
    fn sent(&self) -> Vec<String> {
        self.wire.iter().map(|(to, request)| describe(*to, request)).collect()
    }

    fn payloads(&self) -> Vec<String> {
        self.sent().into_iter().filter(|sent| !sent.ends_with("locate")).collect()
    }

    fn lose_all(&mut self) -> Vec<(ShardId, Request)> {
        self.wire.drain(..).collect()
    }

    /// Delivers what is on the wire now, and each reply.
    fn serve(&mut self) {
        for (to, request) in self.lose_all() {
            self.deliver(to, &request);
        }
    }

    fn serve_all(&mut self) {
        while !self.wire.is_empty() {
            self.serve();
        }
    }

    fn serve_one(&mut self, index: usize) {
        let (to, request) = self.wire.remove(index).unwrap();
        self.deliver(to, &request);
    }

    fn deliver(&mut self, to: ShardId, request: &Request) {
        if self.alive.contains(&to.node.0) {
            let answer = self.execute(to, request);
            self.reply(to, request, answer);
        }
    }

    fn answer_one(&mut self, index: usize, answer: Answer) -> Request {
        let (to, request) = self.wire.remove(index).unwrap();
        self.reply(to, &request, answer);
        request
    }

    fn reply(&mut self, from: ShardId, request: &Request, answer: Answer) {
        let (tag, volume, epoch) = (request.tag, request.volume, self.epoch);
        let target = Some(self.target).filter(|&target| target != shard(0));
        self.receive(
            from,
            Message::Reply(Reply {
                tag,
                volume,
                epoch,
                target,
                late_ms: 0,
                share: Default::default(),
                answer,
            }),
        );
    }

    fn execute(&mut self, to: ShardId, request: &Request) -> Answer {
        let volume = &self.volumes[&request.volume];
        match &request.op {
            _ if to != self.target && !request.relay => Answer::Route { shards: shards() },
            Op::Commit(record) => self.commit(request.volume.0, record),
            Op::Hold(grant) => Answer::Hold(volume.state.ownership.report_hold(*grant)),
            Op::Read { grant, .. } if !volume.state.ownership.may_read(*grant) => {
                Answer::Refused(Refusal::Fenced)
            }
            Op::Read { blocks, .. } => {
                let zeros = Bytes::from_static(&[0; BLOCK_BYTES]);
                let data =
                    blocks.range().map(|block| &volume.blocks.get(&block).unwrap_or(&zeros)[..]);
                Answer::Data(Payload::new(data.collect::<Vec<_>>().concat().into()))
            }
            Op::Allocation { blocks, .. } if blocks.range().end > volume.state.size_blocks => {
                Answer::Refused(Refusal::Invalid)
            }
            Op::Allocation { blocks, .. } => {
                let written = volume.blocks.range(blocks.range()).map(|(&block, _)| block as u32);
                Answer::Allocated(written.map(|first| Blocks { first, count: 1 }).collect())
            }
            _ => Answer::Route { shards: shards() },
        }
    }

    fn commit(&mut self, volume: u64, record: &Record) -> Answer {
        assert!(record.is_well_formed());
        let Volume { state, blocks: stored } = self.volumes.get_mut(&VolumeId(volume)).unwrap();
        let stamp = Stamp { epoch: self.epoch, index: state.applied.index + 1 };
        let outcome = state.apply(&Entry { stamp, record: record.clone() });
        match (outcome, record) {
            (Outcome::Applied, Record::Write { blocks, payload, .. }) => {
                let data = payload.data.chunks(BLOCK_BYTES).map(Bytes::copy_from_slice);
                stored.extend(blocks.range().zip(data));
            }
            (Outcome::Applied, Record::Zero { blocks, .. }) => {
                stored.retain(|block, _| !blocks.range().contains(block));
            }
            _ => {}
        }
        Answer::Committed { index: stamp.index, outcome }
    }

    fn commit_on_all(&mut self, record: &Record) {
        for volume in 1..=self.volumes.len() as u64 {
            self.commit(volume, record);
        }
    }

    /// Makes a held offer of one of the disks, all of which `source` owns.
    fn offer_held(&mut self, volume: u64, source: Generation, grant: Grant) {
        let disks = self.volumes.keys().map(|&volume| (volume, source)).collect();
        let offer = HeldOffer {
            grant,
            is_lead: volume == 1,
            disks,
            label: None,
            counts_writes: Since(true),
            hears_released: Since(true),
        };
        self.commit(volume, &Record::HeldOffer(Box::new(offer)));
    }

    /// News from the lead's target.
    fn hear(&mut self, answer: Answer) {
        let (volume, epoch, target) = (VolumeId(1), self.epoch, Some(self.target));
        let reply = Reply {
            tag: UNASKED,
            volume,
            epoch,
            target,
            late_ms: 0,
            share: Default::default(),
            answer,
        };
        self.receive(self.target, Message::Reply(reply));
    }

    /// Serves everything but the requests that have these words, and leaves those on the wire.
    fn serve_all_but(&mut self, words: &str) {
        while let Some(index) = self.sent().iter().position(|sent| !sent.contains(words)) {
            self.serve_one(index);
        }
    }

    fn ownership(&self, volume: u64) -> &Ownership {
        &self.volumes[&VolumeId(volume)].state.ownership
    }

    /// Another host's VM takes the volume.
    fn take_over(&mut self, volume: u64) {
        let successor = Grant { generation: Generation(3), host: HostId(9) };
        self.commit(volume, &Record::Offer(successor));
        self.commit(volume, &Record::Claim(successor));
    }
}

fn describe(to: ShardId, request: &Request) -> String {
    let span = |blocks: &Blocks| format!("{}+{}", blocks.first, blocks.count);
    let op = match &request.op {
        Op::Commit(Record::Write { writer, blocks, .. }) => {
            format!("write#{} {}", writer.sequence, span(blocks))
        }
        Op::Commit(Record::Zero { writer, blocks }) => {
            format!("zero#{} {}", writer.sequence, span(blocks))
        }
        Op::Commit(Record::Marker { writer, .. }) => format!("marker#{}", writer.sequence),
        Op::Commit(Record::Open { .. }) => "open".into(),
        Op::Commit(Record::Claim(_) | Record::ClaimWithKey(..)) => "claim".into(),
        Op::Commit(Record::LiftHold(_)) => "lift".into(),
        Op::Commit(Record::AskIfFinished(_)) => "ask if finished".into(),
        Op::Read { blocks, .. } => format!("read {}", span(blocks)),
        Op::Allocation { blocks, .. } => format!("status {}", span(blocks)),
        Op::Changes { blocks, .. } => format!("changes {}", span(blocks)),
        Op::Commit(Record::Yield(_)) => "yield".into(),
        Op::Commit(Record::WithdrawAsOwner(_)) => "withdraw".into(),
        Op::Hold(_) => "ask about the hold".into(),
        Op::Locate => "locate".into(),
        Op::Inquire => "inquire".into(),
        other => panic!("a host never sends {other:?}"),
    };
    let relay = if request.relay { " (relay)" } else { "" };
    format!("n{}{relay}: {} {op}", to.node.0, request.volume)
}
