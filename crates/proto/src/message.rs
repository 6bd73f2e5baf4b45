//! The one type that travels on every connection, and its encoding.

use serde::{Deserialize, Serialize};

use crate::admin::AdminMessage;
use crate::gateway::{Forwarded, Gossip};
use crate::peer::PeerMessage;
use crate::{Epoch, Party, Reply, Request, ShardId, VolumeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Request(Request),
    Reply(Reply),
    /// From a volume's target to its hosts, when it takes over or the members change.
    Serving {
        volume: VolumeId,
        epoch: Epoch,
        shards: Vec<ShardId>,
    },
    /// From a host or controller that is waiting for a shard.
    Ping,
    Pong,
    Peer(PeerMessage),
    Admin(AdminMessage),
    Forwarded(Box<Forwarded>),
    Gossip(Box<Gossip>),
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} stray bytes follow the message")]
    Trailing(usize),
}

impl Message {
    /// Appends the message to `buffer`, with no framing.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("a message always fits in a growing buffer");
    }

    /// How many bytes [`encode`](Self::encode) appends.
    pub fn encoded_len(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("counting can't fail")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, DecodeError> {
        match postcard::take_from_bytes(frame)? {
            (message, []) => Ok(message),
            (_, rest) => Err(DecodeError::Trailing(rest.len())),
        }
    }
}

/// What became of the connection to a party. Messages on one connection arrive in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// A new connection is ready. Whatever was sent on an earlier one may have been lost.
    Up,
    /// It closed. Until it is up again, messages to that party are dropped.
    Down,
    /// Dialling was refused: the machine is there, and the process is not.
    Refused,
}

/// What the protocol asks of the network.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    Send(Party, Message),
    /// Keep a connection to this shard from now on, redialling as needed.
    Connect(ShardId),
    /// Stop redialling this shard.
    Forget(ShardId),
}
