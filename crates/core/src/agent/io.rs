//! What a driver hands to the agent, and what it gets back.

use std::ops::Range;

use baton_proto::{Generation, VolumeId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One volume, as one generation's VM sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskKey {
    pub volume: VolumeId,
    pub generation: Generation,
}

/// Offsets and lengths are in bytes, and are multiples of 512.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Io {
    Read {
        offset: u64,
        length: u64,
    },
    Write {
        offset: u64,
        data: Bytes,
    },
    /// TRIM and WRITE_ZEROES.
    Zero {
        offset: u64,
        length: u64,
        /// Blocks that are allocated stay so.
        keeps_space: bool,
    },
    /// Which of these bytes may hold data.
    Status {
        offset: u64,
        length: u64,
    },
    /// Of an exported snapshot: the same, and which bytes have changed since the earlier one.
    Changes {
        offset: u64,
        length: u64,
    },
    /// Answered at once, since each write is durable before it is acknowledged.
    Flush,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Completion {
    Ok,
    /// In the pieces in which it arrived, in order.
    Data(SmallVec<[Bytes; 1]>),
    /// The runs of bytes that may hold data: in order, apart, and within the range asked about.
    Allocated(Vec<Range<u64>>),
    /// The same, and likewise the runs that were written or trimmed.
    Changes {
        allocated: Vec<Range<u64>>,
        changed: Vec<Range<u64>>,
    },
}

/// A failure that no retry or failover would cure. A write that fails may have landed in part, but
/// never lands after its error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum IoError {
    #[error("this generation no longer owns the volume")]
    Fenced,
    #[error("the request is empty, unaligned, too long, or past the volume's end")]
    Invalid,
    #[error("too few of the volume's replicas have room")]
    NoSpace,
    #[error("no replica has a good copy of these blocks")]
    Damaged,
    #[error("the write may have landed, but the VM moved on before that could be confirmed")]
    Unconfirmed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Done {
        id: u64,
        result: Result<Completion, IoError>,
    },
    /// Each of a snapshot's markers has landed, or has been fenced or dropped.
    Marked {
        id: u64,
    },
    /// A volume of this generation has moved to other shards, or its switch has been confirmed.
    /// Save its export again for a restarted agent, soon. No promise rests on when.
    ExportChanged(Generation),
    /// Find out whether this generation's guest has migrated or is in post-copy, and tell
    /// [`handle_answer`](super::Agent::handle_answer). The hypervisor must be asked after this event.
    AskHypervisor {
        generation: Generation,
        question: Question,
    },
    /// Find out whose writes this destination's block devices may hold, and tell
    /// [`handle_guests`](super::Agent::handle_guests). The hypervisor must be asked after this event.
    AskAboutGuests {
        generation: Generation,
        question: Question,
    },
    /// This destination may write. [Cancel](super::Agent::cancel) the writes of every client that has
    /// gone, and then [release](super::Agent::release) the others.
    HoldLifted(Generation),
    /// A write has long waited for the source to let go. It comes once.
    HeldLong(Generation),
    /// A disk of this generation is fenced here, since [another machine](super::Machine) has served it.
    Superseded(Generation),
}

/// Ties a hypervisor's answer to the moment at which it was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub(super) offer: Generation,
    pub(super) number: u64,
}

/// Whose writes a held destination's block devices may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guests {
    /// Only the present guest's. The driver has seen each earlier one end, and has dropped its writes.
    One,
    Unknown,
}

/// Where an attachment's sessions stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Opening,
    Open,
    Fenced,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Requests sent to a shard more than once.
    pub resends: u64,
    /// Requests sent by way of a replica other than the target.
    pub relayed: u64,
    pub locates: u64,
    /// Blocks read in order to write part of them.
    pub read_modify_writes: u64,
    /// Answers whose data failed its checksums.
    pub corrupt_reads: u64,
    /// How much of the agent's window is in use now.
    pub window_bytes: u64,
}
