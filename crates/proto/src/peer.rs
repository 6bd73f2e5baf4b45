//! What shards say to each other.

use std::ops::Range;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::fetch::Fetch;
use crate::health::{Segments, Verdict};
use crate::v18::{Glean, Gleaned, Loan};
use crate::{Blocks, BootId, DiskId, Entry, Epoch, Extent, Index, Mark, Member, Party, Payload};
use crate::{ReplicaId, Reply, Request, Salvaged, Stamp, State, Time, VolumeId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerMessage {
    Heartbeat(Box<Heartbeat>),
    Replica(Envelope),
    /// A request from someone who can't reach the target.
    Relay {
        origin: Party,
        request: Request,
    },
    Relayed {
        origin: Party,
        reply: Reply,
    },
    /// Sent first on each connection, and in answer to a replica whose [history](crate::v18) is over.
    Salvaged(Vec<Salvaged>),
    /// From a replica that is being filled, to one of its origin's.
    Borrow {
        loan: Loan,
        /// A read waits for it.
        is_awaited: bool,
    },
    /// All of the extent's blocks; or none, if the lender can't give them now.
    Lent {
        loan: Loan,
        blocks: Vec<Content>,
        /// No replica will ever have those that are damaged. Otherwise some drive fails to read them.
        is_final: bool,
    },
    /// The answer to a loan is on the borrower's disk, or was of no use. That returns its credit.
    Repaid(Loan),
    /// Ahead of a change of members: the highest that the sender has witnessed on their disks.
    Marks(Vec<(DiskId, Mark)>),
    /// Asks for only those blocks of a loan that a read waits for. It is not repaid.
    Peek {
        loan: Loan,
        blocks: Blocks,
    },
    Shown {
        loan: Loan,
        blocks: Blocks,
        /// All of them, or none.
        data: Option<Payload>,
    },
    /// It has replaced `Borrow`, `Peek`, [`Body::Fetch`], [`Body::Glean`] and their answers, which are unused.
    Fetch(Box<Fetch>),
}

/// Liveness for all the volumes that two shards share, and each one's testimony on the other's
/// disk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub boot: BootId,
    pub disk: DiskId,
    /// On the sender's clock. It comes back in [`Echo::sent`], and so measures a round trip.
    pub sent: Time,
    pub echo: Option<Echo>,
    /// The sender's flushed position, once it has checked its disk against the receiver's mark.
    pub mark: Option<Mark>,
    pub health: Health,
    /// What a request would wait for at the sender, and how that compares with its peers.
    pub latency_us: u32,
    pub verdict: Verdict,
    /// It has been slow only while it was given more work than before, or its CPU is saturated.
    pub is_overloaded: bool,
    /// What even its best links add, idle ones included, or may add for all that it has measured lately.
    pub link_us: u32,
    /// What it has sent to the receiver since its last heartbeat.
    pub segments: Segments,
    /// The queue that its writes keep meeting on their way to the receiver's drive, or zero.
    pub queue_us: u32,
    /// The sender has a volume in common with the receiver, and so wants heartbeats in return.
    pub needed: bool,
    /// How many small requests a volume may keep in flight, while busy ones crowd the sender's CPU.
    pub share: crate::Since<19, Option<u16>>,
    pub hearsay: crate::Since<21, Hearsay>,
    /// After a reboot it goes on without members that are away.
    pub trusts_flushes: crate::Since<21, bool>,
}

/// What the sender of a heartbeat has seen of third nodes' starvation. Each heartbeat tells of one in turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hearsay {
    /// Version 20 has none.
    #[default]
    Unsaid,
    Calm,
    Starved {
        node: crate::NodeId,
        pause_ms: u16,
    },
}

/// What the sender of a heartbeat knows of its receiver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Echo {
    pub boot: BootId,
    pub disk: DiskId,
    pub sent: Time,
    /// When that heartbeat arrived, on the clock of the one who echoes it.
    pub arrived: Time,
    /// The highest mark witnessed on that disk.
    pub mark: Option<Mark>,
}

/// How a shard's disk is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// What a flush has lately taken, or what the one under way has taken so far if that is more.
    pub flush_us: u32,
    /// What even the smallest flush takes, while that is long and the drives have bandwidth to spare.
    /// Otherwise zero. Writers to such drives keep more in flight.
    pub late_ms: u16,
    pub space: Space,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    #[default]
    Ample,
    /// It counts toward no majority for a write that needs room, but takes those that the others accept.
    Low,
    /// What is left is kept for writes under way that can't be committed without it.
    Scarce,
    /// Only records without a payload fit.
    Exhausted,
}

/// A message between two replicas of a volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub volume: VolumeId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub epoch: Epoch,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// Entries up to `floor` are on every replica, and need not be kept in memory.
    Append {
        previous: Stamp,
        entries: Vec<Entry>,
        commit: Index,
        floor: Index,
    },
    Appended(Appended),
    Snapshot(CatchUp),
    /// This shard has no such replica, though it may have the volume's data up to `applied`.
    Absent {
        applied: Index,
    },
    /// This shard has erased that replica for good.
    Gone,
    /// The receiver has been removed from the volume's members.
    Dismiss,

    VoteRequest(VoteRequest),
    VoteReply {
        round: Round,
        granted: bool,
        /// With a refusal, the last entry that the sender knows to be committed. A demoted member
        /// never stands, so this is its only way to tell a candidate that its vote is not needed.
        committed: Stamp,
    },
    /// The target hands over: stand now.
    TakeOver,
    /// From a demoted member that knows of no target: it is not the target itself, in this epoch or
    /// an earlier one. A voter says the same by standing.
    Resigned,

    /// Is the sender's epoch still the latest that the receiver knows?
    Confirm {
        round: u64,
    },
    Confirmed {
        round: u64,
    },

    Fetch {
        want: Want,
        /// A read or a majority waits for it, so it must not wait behind writes.
        is_awaited: bool,
    },
    Patch(Box<Patch>),
    /// The patch for this extent has been flushed, or declined. It returns the sender's credit.
    Patched(Extent),
    /// A committed trim, for a follower that is behind for want of room. Like a patch, it is safe
    /// however late it comes, and need not come at all.
    Trimmed {
        blocks: Blocks,
        version: Index,
        snapshots_changed_at: Index,
    },
    /// From a follower that dropped an append, and now has the memory for it.
    Resend,
    /// From a candidate, to a founder that missed the volume's creation and is needed for a
    /// majority.
    Introduce(CatchUp),
    /// To the target: the sender has all the blocks of the origin of this version on its disk.
    Filled {
        version: Index,
    },
    /// From a replica whose disk may have gone back, to whatever copy a shard has of the volume.
    Recall(Recall),
    Recalled(Box<Recalled>),
    /// From the target: the receiver has applied entries that are not the volume's.
    Diverged,
    /// From the target, for a read that its own copy has failed to answer.
    Glean(Glean),
    Gleaned(Gleaned),
    /// Has the receiver long missed this member? The target asks before it demotes a voter. A follower asks
    /// of one that it hears, and that could take a free vote. Since version 19.
    Misses(ReplicaId),
    /// The follower has, and it is out of doubt. Otherwise there is no answer.
    MissesToo(ReplicaId),
    /// From the target, to a replica that is full and behind: it may be dropped, and built anew. A whole
    /// copy takes this much. Since version 19.
    MayRenew {
        footprint_bytes: u64,
        /// As in [`Description`](crate::Description).
        replaced_base_bytes: crate::Since<21, u64>,
    },
    /// It would gain by that. Otherwise there is no answer.
    Renew,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recall {
    /// It comes back in the answer, which is so known to be later than anything forgotten.
    pub boot: BootId,
    /// This comes back too: whether all had answered once before it was asked.
    pub is_second: bool,
    /// Where the sender's log ends.
    pub last: Stamp,
    /// The last entry that it knows any replica to have applied.
    pub applied: Stamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recalled {
    pub boot: BootId,
    pub is_second: bool,
    /// The sender's, and the highest id of the volume's replicas that it has erased.
    pub disk: DiskId,
    pub tombstone: ReplicaId,
    pub copy: Option<Remembered>,
}

/// How far one copy of a volume has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remembered {
    pub id: ReplicaId,
    pub epoch: Epoch,
    pub applied: Stamp,
    pub last: Stamp,
    pub members: Vec<Member>,
    /// The members that its unapplied entries name, and the last such entry.
    pub pending: Vec<Member>,
    pub pending_at: Index,
    pub leads: bool,
    pub is_in_doubt: bool,
}

/// A follower's answer to an append or a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Appended {
    /// The last entry that matches and is flushed; or the `previous` that did not match.
    pub index: Index,
    /// If it did not: the last entry that might.
    pub mismatch: Option<Stamp>,
    pub applied: Index,
    /// That entry's epoch.
    pub applied_in: Epoch,
    /// It has nothing left to fetch that another member could give it now.
    pub repaired: bool,
    /// Its copy is [whole](crate::VolumeCopy::is_whole), and that is flushed.
    pub is_whole: bool,
    /// As in a heartbeat, so that a witness's mark covers every answer that it has relied on.
    pub mark: Option<Mark>,
    /// Its repair has stopped for want of room.
    pub waits_for_room: crate::Since<19, bool>,
    /// A new target or a change of owner waits for it. This is for the sender's [queue](crate::Urgency) alone.
    #[serde(skip)]
    pub is_urgent: bool,
}

/// In place of entries that the target no longer has: its state, and the extents that changed
/// after `since`. The receiver follows the log at once, and fetches those as it goes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatchUp {
    pub state: Box<State>,
    pub since: Index,
    pub changed: RoaringBitmap,
    /// The room that a whole copy takes, which the receiver reserves.
    pub footprint_bytes: crate::Since<19, Option<u64>>,
}

/// A request for a vote, and what the sender has to recommend it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoteRequest {
    pub round: Round,
    pub last: Stamp,
    pub repaired: bool,
    /// It takes itself for the best of the survivors. From 0.4.0 or earlier, that it is not sick.
    pub healthy: bool,
    /// The last entry that it knows to be committed.
    pub committed: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Round {
    /// Would you vote? It changes nothing.
    PreVote,
    Vote,
}

/// Spans of a volume's log whose writes an extent may lack. Sorted, and disjoint.
pub type Gaps = Vec<Range<Index>>;

/// What a replica lacks of one extent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub extent: Extent,
    /// Send the blocks whose version lies in one of these, or past them all: such a write may have
    /// replaced one in a gap.
    pub gaps: Gaps,
    /// And these, in every version that is kept. Blocks are numbered within the extent.
    pub damaged: Vec<u8>,
    /// Leave out the versions before this, for which earlier patches have spoken.
    pub from: Index,
}

impl Want {
    /// Whether what it lacks may be of this version.
    pub fn may_be_of(&self, version: Index) -> bool {
        !self.damaged.is_empty() || self.gaps.iter().any(|gap| gap.contains(&version))
    }
}

/// What another replica has of a [`Want`]. A block's version is the index of the entry that
/// wrote it, and only committed entries give versions. So keeping the higher version of each
/// block between one snapshot and the next is safe, whoever sent the patch and however late it comes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Patch {
    pub want: Want,
    /// With snapshots a block has many versions, and a patch may end at one snapshot for want of
    /// room. The versions from this one on are then to be asked for next.
    pub more_from: Option<Index>,
    /// The sender's. Until the receiver has applied this entry, it can't tell what to keep.
    pub snapshots_changed_at: Index,
    /// The sender knows of no write after this one,
    pub applied: Index,
    /// and may lack those in its own gaps.
    pub gaps: Gaps,
    pub blocks: Vec<PatchBlock>,
    /// Some of what it gives as damaged, or as a gap, its drive has only failed to read.
    pub has_unread: bool,
    /// Those blocks may be on a drive that fails as a whole, so a read waits for them.
    pub is_drive_out: crate::Since<20, bool>,
    /// The sender's, from the want's first gap on. Its blocks come as they are stored, without these.
    pub masks: crate::Since<21, Vec<crate::Mask>>,
}

impl Patch {
    /// The entry that a replica must have applied before it merges this. A mask that was ahead of it could be
    /// laid over a block that an entry in between has replaced.
    pub fn follows_entry(&self) -> Index {
        self.masks.0.iter().map(|it| it.version).fold(self.snapshots_changed_at, Index::max)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PatchBlock {
    pub block: u8,
    pub version: Index,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// One block.
    Data(Payload),
    Zeros,
    /// The sender's copy fails its checksum, or its drive has long failed to read it.
    Damaged,
}
