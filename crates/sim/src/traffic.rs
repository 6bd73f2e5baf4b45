//! Messages by kind: to count them, and to time a fault to one.

use baton_proto::fetch::{Step, View};
use baton_proto::limits::BLOCK_BYTES;
use baton_proto::peer::{Body, Content, PeerMessage};
use baton_proto::{Answer, Message, Op, ROUND_BITS, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Heartbeat,
    Admin,
    Request,
    Claim,
    Yield,
    Committed,
    /// The answer to a request that a replica won't serve.
    TurnedAway,
    Relay,
    Append,
    /// An append that changes the members.
    Members,
    Appended,
    Snapshot,
    Dismiss,
    VoteRequest,
    VoteReply,
    TakeOver,
    Confirm,
    Patch,
    /// A survivor agrees to a demotion.
    MissesToo,
    Other,
}

impl Kind {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Admin(_) => Self::Admin,
            Message::Request(request) => match request.op {
                Op::Commit(Record::Claim(_) | Record::ClaimWithKey(..)) => Self::Claim,
                Op::Commit(Record::Yield(_)) => Self::Yield,
                _ => Self::Request,
            },
            Message::Reply(reply) => match reply.answer {
                Answer::Committed { .. } => Self::Committed,
                // An agent asks for the way under number 0.
                Answer::Route { .. } if reply.tag >> ROUND_BITS > 0 => Self::TurnedAway,
                _ => Self::Other,
            },
            Message::Peer(PeerMessage::Heartbeat(_)) => Self::Heartbeat,
            Message::Peer(PeerMessage::Relay { .. }) => Self::Relay,
            Message::Peer(PeerMessage::Replica(envelope)) => Self::of_body(&envelope.body),
            Message::Peer(PeerMessage::Fetch(fetch)) => match (fetch.view, &fetch.step) {
                (View::Versions(_), Step::Got(_)) => Self::Patch,
                _ => Self::Other,
            },
            _ => Self::Other,
        }
    }

    fn of_body(body: &Body) -> Self {
        match body {
            Body::Append { entries, .. } => {
                let changes =
                    entries.iter().any(|entry| matches!(entry.record, Record::Members(_)));
                if changes { Self::Members } else { Self::Append }
            }
            Body::Appended(_) => Self::Appended,
            Body::Snapshot(_) | Body::Introduce(_) => Self::Snapshot,
            Body::Dismiss => Self::Dismiss,
            Body::VoteRequest(_) => Self::VoteRequest,
            Body::VoteReply { .. } => Self::VoteReply,
            Body::MissesToo(_) => Self::MissesToo,
            Body::TakeOver => Self::TakeOver,
            Body::Confirm { .. } => Self::Confirm,
            _ => Self::Other,
        }
    }
}

/// What a message takes of its receiver's CPU: a unit for each block, and one for a request.
pub fn work(message: &Message) -> u32 {
    (data_bytes(message) / BLOCK_BYTES) as u32 + u32::from(matches!(message, Message::Request(_)))
}

/// The tenants' data that a message carries.
pub fn data_bytes(message: &Message) -> usize {
    let of_record = |record: &Record| match record {
        Record::Write { payload, .. } => payload.data.len(),
        _ => 0,
    };
    match message {
        Message::Request(request) | Message::Peer(PeerMessage::Relay { request, .. }) => {
            if let Op::Commit(record) = &request.op {
                of_record(record)
            } else {
                0
            }
        }
        Message::Reply(reply) | Message::Peer(PeerMessage::Relayed { reply, .. }) => {
            if let Answer::Data(payload) = &reply.answer {
                payload.data.len()
            } else {
                0
            }
        }
        Message::Peer(PeerMessage::Replica(envelope)) => match &envelope.body {
            Body::Append { entries, .. } => entries.iter().map(|e| of_record(&e.record)).sum(),
            _ => 0,
        },
        Message::Peer(PeerMessage::Fetch(fetch)) => match (fetch.view, &fetch.step) {
            (View::Versions(_) | View::Current(..), Step::Got(patch)) => (patch.blocks.iter())
                .map(|block| if let Content::Data(p) = &block.content { p.data.len() } else { 0 })
                .sum(),
            _ => 0,
        },
        _ => 0,
    }
}

/// What has been sent, by kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traffic([(u64, u64); Kind::Other as usize + 1]);

impl Traffic {
    pub fn count(&mut self, message: &Message) {
        let (messages, bytes) = &mut self.0[Kind::of(message) as usize];
        *messages += 1;
        *bytes += data_bytes(message) as u64;
    }

    pub fn messages(&self, kind: Kind) -> u64 {
        self.0[kind as usize].0
    }

    pub fn data_bytes(&self, kind: Kind) -> u64 {
        self.0[kind as usize].1
    }

    pub fn all_messages(&self) -> u64 {
        self.0.iter().map(|(messages, _)| messages).sum()
    }
}
