//! The first frame each way. The dialler says hello, and the acceptor answers it.
//!
//! Two members connect if each one's range has the version that the other is at.

use baton_proto::{BootId, ShardId, Version};
use serde::{Deserialize, Serialize};

use crate::fault::Fault;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Greeting {
    Hello(Hello),
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The range of versions that the sender lets the other end be at.
    pub oldest: Version,
    pub newest: Version,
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
    #[error("the build of one does not serve at the version that the other is at")]
    Version,
    #[error("the key has been replaced, by a machine that has joined under the same name")]
    ReplacedKey,
    #[error("the node has been expelled: it can only join again, with empty disks")]
    Expelled,
    #[error(
        "a controller has been revoked, so only the roster's keys are admitted until the authority is \
         replaced: a new key needs `baton invite`"
    )]
    Unlisted,
}

impl Greeting {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("a greeting always fits in a growing buffer");
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Fault> {
        postcard::from_bytes(frame).map_err(|_| Fault::BadGreeting)
    }
}
