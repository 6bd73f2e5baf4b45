//! Which messages may pass which, while they wait for a full link.
//!
//! Only a sender reorders, so this is no part of any version. The messages of one [`Stream`] keep
//! their order, and so do all that are not [`Urgency::Data`] and have no stream.

use crate::peer::{Body, PeerMessage};
use crate::{Answer, Message, Op, Record, Reply, Request, VolumeId};

/// The messages of one kind for one volume, on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stream {
    /// From one of its replicas to another.
    Log(VolumeId),
    Requests(VolumeId),
    Replies(VolumeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// It passes nothing: it carries data, asks for some or acknowledges it, or measures what data would meet.
    Data,
    /// It passes all the data that waits, unless some of that is in its own stream.
    Prompt,
    /// It passes all other streams' data, and takes what waits in its own along. A volume
    /// serves nobody until its election or its change of owner is over.
    Urgent,
}

impl Message {
    pub fn urgency(&self) -> (Urgency, Option<Stream>) {
        match self {
            Self::Request(request) | Self::Peer(PeerMessage::Relay { request, .. }) => {
                (of_request(request), Some(Stream::Requests(request.volume)))
            }
            Self::Reply(reply) | Self::Peer(PeerMessage::Relayed { reply, .. }) => {
                (of_reply(reply), Some(Stream::Replies(reply.volume)))
            }
            Self::Serving { volume, .. } => (Urgency::Urgent, Some(Stream::Replies(*volume))),
            Self::Peer(PeerMessage::Replica(envelope)) => {
                (of_body(&envelope.body), Some(Stream::Log(envelope.volume)))
            }
            // What follows these may count on them, so nothing must pass them.
            Self::Peer(
                PeerMessage::Heartbeat(_) | PeerMessage::Marks(_) | PeerMessage::Salvaged(_),
            )
            | Self::Admin(_) => (Urgency::Prompt, None),
            _ => (Urgency::Data, None),
        }
    }
}

fn of_request(request: &Request) -> Urgency {
    match &request.op {
        Op::Commit(record) if !record.is_io() => Urgency::Urgent,
        Op::Hold(_) => Urgency::Prompt,
        _ => Urgency::Data,
    }
}

fn of_reply(reply: &Reply) -> Urgency {
    match reply.answer {
        Answer::Committed { .. }
        | Answer::Hold(_)
        | Answer::Awaited(_)
        | Answer::Lifted(_)
        | Answer::Sealed { .. } => Urgency::Prompt,
        _ => Urgency::Data,
    }
}

fn of_body(body: &Body) -> Urgency {
    match body {
        Body::VoteRequest(_) | Body::VoteReply { .. } | Body::TakeOver => Urgency::Urgent,
        Body::Append { entries, .. } if entries.iter().any(|it| !it.record.is_io()) => {
            Urgency::Urgent
        }
        Body::Append { entries, .. } if !entries.is_empty() => Urgency::Data,
        Body::Appended(answer) if answer.is_urgent => Urgency::Urgent,
        // If these passed, a node's own targets would take its link from the volumes that it follows.
        Body::Appended(_) => Urgency::Data,
        _ => Urgency::Prompt,
    }
}

impl Record {
    /// Whether it is in the owner's stream of writes. No guest can cause any other.
    pub fn is_io(&self) -> bool {
        use Record::{Marker, Write, Zero, ZeroSectors};
        matches!(self, Write { .. } | Zero { .. } | ZeroSectors { .. } | Marker { .. })
    }
}
