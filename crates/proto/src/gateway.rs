//! How every controller reaches every member, though each machine keeps only one connection.
//!
//! ```text
//!  shard ─┐                                                     ┌─ host
//!  shard ─┼─ node ══ controller ══════════════════ controller ══┤
//!  shard ─┘    Forwarded         Forwarded, Gossip              └─ host
//! ```
//!
//! The controller that a machine is connected to is its **gateway**. It admits the machine, does
//! the catalog's work for it, tells the other controllers what it reports, and forwards their calls.

use serde::{Deserialize, Serialize};

use crate::admin::{AdminMessage, Latencies, Report, WriteOff};
use crate::{Build, Identity, Message, Party, Reply, Request, ShardId};

/// A message to or from `member`, on a connection that is not that member's own: between a node and
/// its gateway, or between two controllers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forwarded {
    pub member: Party,
    pub message: ControlMessage,
}

/// The kinds of [`Message`] that controllers and members exchange. It is a type of its own so that
/// forwarded messages can't be nested until their decoder runs out of stack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ControlMessage {
    Request(Request),
    Reply(Reply),
    Ping,
    Pong,
    Admin(AdminMessage),
}

/// What a gateway tells the other controllers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Gossip {
    /// Sent first, and then at intervals. The tags of the sender's calls have `tag_prefix` as their
    /// high half, so a gateway can return each answer without remembering the call.
    Heartbeat {
        tag_prefix: u32,
    },
    /// These members can now be reached through the sender.
    Linked(Vec<Party>),
    Unlinked(Vec<Party>),
    /// From a shard that the sender has admitted.
    Report(ShardId, Box<Report>),
    WantsWriteOff(ShardId, WriteOff),
    /// Every second: the sum of its hosts' latencies, and why it turns any members or calls away.
    Digest {
        latencies: Latencies,
        /// Those of the hosts that have a request which has waited for too long.
        stalled: Vec<crate::HostId>,
        turned_away: Vec<String>,
    },
    /// The sender has changed the catalog's list of members.
    RosterChanged,
    /// Every second: the sender and its machines, by what they run.
    Runs(Vec<(Build, Vec<Identity>)>),
    /// Every second while there are any: what its hosts have said of paused guests.
    PausedGuests(Vec<(crate::HostId, Vec<String>)>),
}

impl Forwarded {
    pub fn wrap(member: Party, message: ControlMessage) -> Message {
        Message::Forwarded(Box::new(Self { member, message }))
    }
}

impl ControlMessage {
    /// `None` for a message that is no business of a controller's.
    pub fn of(message: Message) -> Option<Self> {
        match message {
            Message::Request(request) => Some(Self::Request(request)),
            Message::Reply(reply) => Some(Self::Reply(reply)),
            Message::Ping => Some(Self::Ping),
            Message::Pong => Some(Self::Pong),
            Message::Admin(message) => Some(Self::Admin(message)),
            _ => None,
        }
    }
}

impl From<ControlMessage> for Message {
    fn from(message: ControlMessage) -> Self {
        match message {
            ControlMessage::Request(request) => Self::Request(request),
            ControlMessage::Reply(reply) => Self::Reply(reply),
            ControlMessage::Ping => Self::Ping,
            ControlMessage::Pong => Self::Pong,
            ControlMessage::Admin(message) => Self::Admin(message),
        }
    }
}
