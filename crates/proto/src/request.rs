//! What hosts and controllers ask of a volume's target.

use serde::{Deserialize, Serialize};

use crate::limits::REPLICAS;
use crate::{
    Blocks, Epoch, Extent, Extents, Grant, Index, Member, Outcome, Payload, Record, ShardId, Stamp,
};
use crate::{Generation, HoldReport, MemberRole, Placement, SnapshotId, State, VolumeId};

/// The low bits of a host's tag change each time that it resends its requests. So two tags that
/// differ only in this many low bits belong to copies of one request.
pub const ROUND_BITS: u32 = u8::BITS;
/// The tag of a reply that answers no request.
pub const UNASKED: u64 = u64::MAX;

/// A request may be lost with its connection or its target, so the sender repeats it until it
/// has a final answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The sender's own number for it, returned in the reply.
    pub tag: u64,
    pub volume: VolumeId,
    /// The latest entry acknowledged to the sender. A target whose log lacks it has lost an
    /// acknowledged write, and stops serving.
    pub seen: Stamp,
    /// The sender can't reach the target, so a follower must pass this on and not redirect it.
    pub relay: bool,
    /// For how long the VM has had requests waiting. The longer, the less its writes make way.
    pub backlog_ms: u16,
    pub op: Op,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Commit and apply a record. One sender's records enter the log in the order received.
    Commit(Record),
    /// At most `IO_BLOCKS_MAX` blocks, within one extent. The grant of a pin reads its snapshot.
    Read { grant: Grant, blocks: Blocks },
    /// Which of at most `RANGE_BLOCKS_MAX` blocks may hold data.
    Allocation { grant: Grant, blocks: Blocks },
    /// Which of as many were written or trimmed between a pin's `since` and its snapshot. With no
    /// `since`, all were.
    Changes { grant: Grant, blocks: Blocks },
    /// Which of a snapshot's extents may hold data. Controllers only.
    Extents { snapshot: SnapshotId },
    /// How much data a snapshot alone holds, in some of the extents from this one on. Controllers only.
    HeldAlone { snapshot: SnapshotId, from: Extent },
    /// The committed state, under a confirmed epoch. Controllers only.
    Describe,
    /// A path-failure report. A replica answers at once with the route that it knows, unless it
    /// relays the report to the target.
    Locate,
    /// Make this voter the target, or with `None` any other that is up to date. Controllers only.
    /// It is answered with `Route` as soon as it has been tried.
    Transfer { to: Option<ShardId> },
    /// What has become of the request with this same tag? A target that still holds it says
    /// nothing. Any other answer is `Route`.
    Inquire,
    /// How much more room a revert would take, counted as for `HeldAlone`. Controllers only.
    GrowthByRevert { snapshot: SnapshotId, from: Extent },
    /// How a held migration stands, under a confirmed epoch. From a destination that is still held, it
    /// also says that a write is waiting there.
    Hold(Grant),
    /// How much room a clone would take, in one [`Answer::Growth`]. Controllers only.
    GrowthByClone { snapshot: SnapshotId },
    /// What a clone would share with others, in an [`Answer::Base`]. Controllers only.
    Base { snapshot: SnapshotId },
    /// The request's `seen` has been [sealed](Answer::Sealed) with this. It has no answer.
    Prove(Seal),
}

impl Op {
    /// The most data that a host's request, or its answer, can carry.
    pub fn data_bytes_max(&self) -> usize {
        match self {
            Self::Commit(Record::Write { blocks, .. }) | Self::Read { blocks, .. } => {
                blocks.bytes()
            }
            Self::Allocation { blocks, .. } | Self::Changes { blocks, .. } => {
                blocks.runs_bytes_max()
            }
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub tag: u64,
    pub volume: VolumeId,
    /// The epoch of the replica that answered.
    pub epoch: Epoch,
    /// That epoch's target, if it is known and in touch with a majority.
    pub target: Option<ShardId>,
    /// [`Health::late_ms`](crate::peer::Health::late_ms) of the drives that the volume's majority needs,
    /// or the long pauses of the followers that it needs.
    pub late_ms: u16,
    /// The least [`share`](crate::peer::Heartbeat::share) of the volume's shards.
    pub share: crate::Since<19, Option<u16>>,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// The record is durable on a majority, at this index in the reply's epoch.
    Committed {
        index: Index,
        outcome: Outcome,
    },
    Data(Payload),
    /// The runs that may hold data, or may have changed, in order. No other block does, or has.
    Allocated(Vec<Blocks>),
    Extents(Extents),
    /// With the first extent that has yet to be counted.
    HeldAlone {
        bytes: u64,
        next: Option<Extent>,
    },
    /// Likewise.
    Growth {
        bytes: i64,
        next: Option<Extent>,
    },
    Description(Box<Description>),
    /// Ask the reply's target; if there is none, ask again soon. A record answered in this way
    /// may still take effect. `shards` is where this replica believes the members to be, and is
    /// empty if the shard holds no replica.
    Route {
        shards: Vec<ShardId>,
    },
    Refused(Refusal),
    Hold(HoldReport),
    /// [Unasked](UNASKED), to the owner: this offer's destination has a write waiting for its `Yield`.
    Awaited(Generation),
    /// Unasked, to this offer's destination: ask about the hold again.
    Lifted(Generation),
    Base(Box<crate::Base>),
    /// Unasked, to this offer's destination: proof that it is acknowledged this index in the reply's epoch.
    Sealed {
        offer: Generation,
        index: Index,
        seal: Seal,
    },
}

/// Authenticates an entry's stamp, with a key that a host lacks for as long as it is only offered the VM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("this generation may no longer read the volume")]
    Fenced,
    #[error("the request is malformed, or lies past the volume's end")]
    Invalid,
    #[error("the sender's certificate does not allow this request")]
    Denied,
    /// The write's sequence number is not used up, and a copy sent earlier may yet land. So the
    /// host opens a new session before it reports the failure.
    #[error("too few of the volume's replicas have room")]
    NoSpace,
    #[error("no replica has a good copy of these blocks")]
    Damaged,
    /// As [`Outcome::Forgotten`], for a record that was kept out of the log.
    #[error("this generation was over long ago")]
    Forgotten,
    /// From version 21. As `NoSpace`, but enough replicas may have room once one that is away or slow
    /// is back. The host parks the write, and sends it again under a new number.
    #[error("too few of the volume's replicas that are in reach have room")]
    NoSpaceYet,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub state: State,
    /// Each member, as the target sees it.
    pub replicas: Vec<(Member, Condition)>,
    /// Space in use on the target.
    pub used_bytes: u64,
    /// Extents with a block that no replica can read.
    pub unreadable_extents: u64,
    /// A majority has the last change of members on disk. Until then, a power cut and a lost node
    /// could leave the others in need of a removed member's vote.
    pub is_reshaped: bool,
    /// Each of the three members that are placed has a [whole](crate::VolumeCopy::is_whole) copy.
    pub are_copies_whole: bool,
    /// The target has long been unable to get the rest of its origin.
    pub is_fill_stalled: bool,
    /// The room that a whole copy takes. A sparse volume's is up to sixteen times its data.
    pub footprint_bytes: crate::Since<19, Option<u64>>,
    /// That counts all of a clone's base. A new copy would not need this much of it.
    pub replaced_base_bytes: crate::Since<21, u64>,
    /// How many clones on the target's shard have that base, this one among them.
    pub clones_on_base: crate::Since<22, u64>,
}

impl Description {
    /// Each member that its placement names is a current voter.
    pub fn has_placed_voters(&self) -> bool {
        let is_settled = |(member, condition): &&(Member, Condition)| {
            let is_placed = self.state.placement.shards.contains(&member.shard);
            member.role == MemberRole::Voter && is_placed && *condition == Condition::Current
        };
        self.replicas.iter().filter(is_settled).count() == REPLICAS
    }

    /// And it has no others. They may still lack what no member can give them.
    pub fn is_settled(&self) -> bool {
        self.replicas.len() == REPLICAS && self.has_placed_voters()
    }

    pub fn is_whole(&self) -> bool {
        self.is_settled() && self.are_copies_whole
    }

    /// Whether any replica outside this placement is a leftover, and may be erased.
    pub fn has_come_to(&self, placement: &Placement) -> bool {
        let may_erase = self.are_copies_whole || self.state.are_leftovers_written_off();
        self.state.placement == *placement && self.is_settled() && self.is_reshaped && may_erase
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It follows the log, and lacks nothing that another member could give it now.
    Current,
    CatchingUp,
    Unreachable,
    /// Its shard is back with another disk.
    Lost,
}
