//! The one type that travels on every connection, and its encoding.

use std::io::Write;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::admin::AdminMessage;
use crate::gateway::{Forwarded, Gossip};
use crate::limits::BULK_BYTES_MIN;
use crate::peer::{Body, Envelope, PeerMessage};
use crate::{Answer, Buffer, Epoch, Op, Party, Payload, Record, Reply, Request, ShardId, VolumeId};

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
    Probe(Box<Probe>),
}

/// Tests the link to a shard, which sends it back. Since version 20.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// By its first sender's clock.
    pub sent: crate::Time,
    pub is_echo: bool,
    pub padding: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} stray bytes follow the message")]
    Trailing(usize),
    #[error("bulk came with a message that has no place for it")]
    StrayBulk,
}

impl Message {
    /// Appends the message to a growing `buffer`, with no framing.
    pub fn encode(&self, buffer: &mut impl Write) {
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

    /// Takes out its *bulk*: the data of each payload of [`BULK_BYTES_MIN`] or more.
    pub fn detach_bulk(&mut self) -> Vec<Bytes> {
        let mut bulk = Vec::new();
        self.visit_payloads(|payload| {
            if payload.data.len() >= BULK_BYTES_MIN {
                bulk.push(std::mem::take(&mut payload.data));
            }
        });
        bulk
    }

    /// Undoes [`detach_bulk`](Self::detach_bulk). A payload that gets none is not intact.
    #[inline]
    pub fn with_bulk(mut self, bulk: Vec<Buffer>) -> Result<Self, DecodeError> {
        if !bulk.is_empty() {
            self.attach_bulk(bulk)?;
        }
        Ok(self)
    }

    fn attach_bulk(&mut self, bulk: Vec<Buffer>) -> Result<(), DecodeError> {
        let mut bulk = bulk.into_iter();
        self.visit_payloads(|payload| {
            if payload.data.is_empty() && payload.blocks() > 0 {
                payload.data = bulk.next().map(Bytes::from).unwrap_or_default();
            }
        });
        bulk.next().map_or(Ok(()), |_| Err(DecodeError::StrayBulk))
    }

    /// Leaves out a patch's, which are single blocks.
    fn visit_payloads(&mut self, mut visit: impl FnMut(&mut Payload)) {
        let mut visit_record = |record: &mut Record| {
            if let Record::Write { payload, .. } = record {
                visit(payload);
            }
        };
        match self {
            Self::Request(request) | Self::Peer(PeerMessage::Relay { request, .. }) => {
                if let Op::Commit(record) = &mut request.op {
                    visit_record(record);
                }
            }
            Self::Reply(reply) | Self::Peer(PeerMessage::Relayed { reply, .. }) => {
                if let Answer::Data(payload) = &mut reply.answer {
                    visit(payload);
                }
            }
            Self::Peer(PeerMessage::Replica(Envelope {
                body: Body::Append { entries, .. },
                ..
            })) => {
                entries.iter_mut().for_each(|entry| visit_record(&mut entry.record));
            }
            _ => {}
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
    /// This shard has fallen silent. A new connection takes the place of the present one if the shard
    /// answers it within [`REDIAL_TIME`](crate::limits::REDIAL_TIME). If it has been refusing connections,
    /// the next dial is hastened.
    Redial(ShardId),
    /// Stop redialling this shard.
    Forget(ShardId),
}
