//! The first frame each way. The dialler says hello, and the acceptor answers it.

use baton_proto::limits::PROTOCOL_VERSION;
use baton_proto::{BootId, ShardId};
use serde::{Deserialize, Serialize};

use crate::fault::Fault;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Greeting {
    Hello(Hello),
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// Which of its node's shards the sender is. The certificate says the rest.
    pub shard: u16,
    /// The shard that the sender has dialled.
    pub to: Option<ShardId>,
    /// One run of the sender, and how many hellos that run has said.
    pub boot: BootId,
    pub serial: u64,
}

impl Hello {
    /// Whether the sender had given up this hello's connection by the time it said `other`.
    pub fn precedes(&self, other: &Hello) -> bool {
        self.boot == other.boot && self.serial < other.serial
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the member has been revoked")]
    Revoked,
    #[error("the dialler wanted someone else")]
    WrongNumber,
    #[error("the two have another connection")]
    Duplicate,
}

impl Greeting {
    /// The version comes first, in a form that no later version may change.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.extend(PROTOCOL_VERSION.to_le_bytes());
        postcard::to_io(self, buffer).expect("a greeting always fits in a growing buffer");
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Fault> {
        let (version, rest) = frame.split_first_chunk().ok_or(Fault::BadGreeting)?;
        match u32::from_le_bytes(*version) {
            PROTOCOL_VERSION => postcard::from_bytes(rest).map_err(|_| Fault::BadGreeting),
            version => Err(Fault::Version(version)),
        }
    }
}
