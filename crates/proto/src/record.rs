//! What a volume's log holds. Writes and changes of owner share it, and so share one order.

use serde::{Deserialize, Serialize};

use crate::limits::{IO_BLOCKS_MAX, RANGE_BLOCKS_MAX, VOLUME_BLOCKS_MAX};
use crate::{Blocks, Generation, Grant, Index, Member, Payload, Pin, Placement, SessionId};
use crate::{GrantLabel, HeldOffer, Label, OwnerOnOffer, SnapshotId, Stamp, Take};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub stamp: Stamp,
    pub record: Record,
}

/// Who sent a write, and its place in that sender's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub grant: Grant,
    pub session: SessionId,
    /// Counts from 0 in each session, with no number left out.
    pub sequence: u64,
}

/// Every record is safe to repeat and to delay.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// A new target's first entry, which commits all before it.
    Noop,
    /// At most [`IO_BLOCKS_MAX`] blocks, within one extent.
    Write {
        writer: Writer,
        blocks: Blocks,
        payload: Payload,
        /// It is the edge of a trim: one block, with a part of it zeroed. Where room is short, a
        /// target logs [`ZeroSectors`](Self::ZeroSectors) in its place.
        is_edge: bool,
    },
    /// TRIM and WRITE_ZEROES: at most [`RANGE_BLOCKS_MAX`] blocks.
    Zero {
        writer: Writer,
        blocks: Blocks,
    },
    /// Replaces the grant's session, if it is still `previous`, and so fences that one's writes.
    Open {
        grant: Grant,
        previous: Option<SessionId>,
        session: SessionId,
        /// Of the host's certificate. The shard that it is connected to fills this in.
        #[serde(default)]
        serial: crate::Since<19, crate::Serial>,
    },
    /// Lets a host read, and claim.
    Offer(Grant),
    /// The switch.
    Claim(Grant),
    /// Takes an offer back, even one that has yet to arrive.
    Withdraw(Generation),
    /// Ends an owner's, or a former owner's, access.
    Release(Generation),
    /// Raises the volume's size.
    Grow {
        blocks: u64,
        #[serde(default)]
        overhang: crate::Overhang,
    },
    /// Says where the replicas should be. The target then moves the members there.
    Place(Placement),
    /// One step of that move, from the target alone.
    Members(Vec<Member>),
    /// Takes a snapshot of this volume alone.
    Snapshot(Take),
    /// Takes one at this point in the owner's stream of writes. It has a write's outcome, whether
    /// or not the snapshot could be taken.
    Marker {
        writer: Writer,
        take: Take,
    },
    /// Deletes a snapshot, even one that has yet to be taken.
    DeleteSnapshot(SnapshotId),
    /// The same, after the pins of the clones that still fill from it. A log that has gone back in
    /// time may lack those.
    DeleteClonedSnapshot {
        snapshot: SnapshotId,
        pins: Vec<Pin>,
    },
    Pin(Pin),
    /// Ends a pin, even one that has yet to arrive.
    Unpin(Generation),
    /// Gives a volume that no host has the contents of one of its snapshots. It uses up a
    /// generation, so that a late copy can't undo a later owner's writes.
    Revert {
        snapshot: SnapshotId,
        generation: Generation,
        /// The room that each replica will take once it is filled, or an upper bound.
        #[serde(default)]
        footprint_bytes: crate::Since<19, Option<u64>>,
    },
    /// Says where a clone's source is now.
    Relocate(Placement),
    /// From the target alone: the replicas have all that they need of the origin of this version.
    Filled {
        version: Index,
    },
    /// An `Offer` that says what it is for, as controllers make it.
    LabelledOffer(Box<GrantLabel>),
    Label(Box<Label>),
    /// An operator's word: the copies outside the placement of this version may be erased, though
    /// those within it are not whole.
    WriteOffLeftovers {
        placement: u64,
    },
    /// An operator's word: the volume goes on without what it has yet to get from this origin.
    WriteOffOrigin {
        version: Index,
    },
    /// From the target alone: every member has all that came before this entry, so the epochs and
    /// rewinds that had ended by then need not be remembered.
    ForgetEpochs {
        before: Index,
    },
    /// Asks whether the migration that brought this grant has been finished. It changes nothing.
    /// It is `Repeated` if the grant has only been claimed.
    AskIfFinished(Grant),
    /// An `Offer` that can't be claimed until the source has let go.
    HeldOffer(Box<HeldOffer>),
    /// The owner lets a held offer be claimed.
    Yield(OwnerOnOffer),
    /// The owner's `Withdraw` of a held offer.
    WithdrawAsOwner(OwnerOnOffer),
    /// A controller's `Claim`, which lifts a hold and needs no key.
    Switch(Grant),
    /// Comes ahead of a migration's offer. It is answered with the key that is in force.
    Lock(crate::ClaimLock),
    /// A `Claim`, with proof that the lead volume has been claimed.
    ClaimWithKey(Grant, crate::ClaimKey),
    /// The destination lifts its own hold, since its source was released before it had written.
    LiftHold(Grant),
    /// From version 21. A `Revert` to the newest snapshot that is kept, which drops all that was written
    /// since and so needs no room. It is `Busy` if there is a later snapshot.
    Rewind {
        snapshot: SnapshotId,
        generation: Generation,
    },
    /// From version 21, and from the target alone: the edge of a trim, in a form that needs no room.
    ZeroSectors {
        writer: Writer,
        block: u32,
        sectors: crate::Sectors,
    },
}

/// What applying a record did. It is a function of the log alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// It took effect.
    Applied,
    /// An earlier copy took effect, and this one changed nothing.
    Repeated,
    /// The generation is over, or was never granted. Final.
    Fenced,
    /// A Withdraw of a generation that has been claimed. Final.
    TooLate,
    /// The grant's session is this other one.
    SessionIs(Option<SessionId>),
    /// A write ahead of its claim, or of an earlier write. Send those, and this one again.
    Early,
    /// It lies past the volume's end. A write's sequence number is not used up.
    OutOfRange,
    /// It is from an owner that is no longer remembered. This copy is fenced, but nobody can say
    /// which of that owner's writes landed. Final.
    Forgotten,
    /// The session is open. The grant's writes below this number have landed, and no others.
    Opened { next_sequence: u64 },
    /// A former owner can't open a session. Its writes below this number landed. Final.
    Ended { next_sequence: u64 },
    /// The volume has no such snapshot, or it has been deleted.
    NoSnapshot,
    /// The volume has as many snapshots, or pins, as it may.
    TooMany,
    /// The volume is still being filled from its origin. Try again later.
    Busy,
    /// The grant owns the volume, and a controller has seen its claims on all of the VM's disks.
    Finished,
    /// As `Opened`, while this generation has a held offer, lifted or not.
    OpenedInHandoff { next_sequence: u64, offer: Generation },
    /// A claim of an offer whose source has yet to let go.
    Held,
    /// The held offer that the owner names has been withdrawn, or was never made.
    NoOffer,
    /// A lock, or the claim of a lead volume that has one, has taken effect.
    Key(crate::ClaimKey),
    /// A claim that lacks the lead volume's key.
    Locked,
}

impl Record {
    pub fn grow_to(size_bytes: u64) -> Self {
        let (blocks, overhang) = crate::in_blocks(size_bytes);
        Self::Grow { blocks, overhang }
    }

    /// The grant in whose name a host may send this record, if a host may send it at all.
    pub fn grant(&self) -> Option<Grant> {
        match self {
            Self::Write { writer, .. }
            | Self::Zero { writer, .. }
            | Self::Marker { writer, .. } => Some(writer.grant),
            Self::Open { grant, .. }
            | Self::Claim(grant)
            | Self::ClaimWithKey(grant, _)
            | Self::LiftHold(grant)
            | Self::AskIfFinished(grant) => Some(*grant),
            Self::Yield(word) | Self::WithdrawAsOwner(word) => Some(word.owner),
            _ => None,
        }
    }

    /// Roughly what it takes in memory, on the wire and in the journal. A trim takes time instead, and
    /// the same budgets must bound how many a shard applies at once.
    pub fn weight(&self) -> usize {
        match self {
            Self::Write { payload, .. } => size_of::<Entry>() + payload.data.len(),
            Self::Zero { blocks, .. } => size_of::<Entry>() + blocks.range_weight(),
            Self::DeleteClonedSnapshot { pins, .. } => size_of::<Entry>() + size_of_val(&pins[..]),
            _ => size_of::<Entry>(),
        }
    }

    /// Whether it keeps to the limits, and its checksums hold.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Write { blocks, payload, is_edge, .. } => {
                (1..=if *is_edge { 1 } else { IO_BLOCKS_MAX }).contains(&blocks.count.into())
                    && blocks.in_one_extent()
                    && payload.blocks() == blocks.count as usize
                    && payload.is_intact()
            }
            Self::Zero { blocks, .. } => (1..=RANGE_BLOCKS_MAX).contains(&blocks.count.into()),
            Self::Grow { blocks, overhang } => {
                *blocks <= VOLUME_BLOCKS_MAX && usize::from(overhang.0) < crate::limits::BLOCK_BYTES
            }
            Self::Place(placement) | Self::Relocate(placement) => placement.is_well_formed(),
            Self::LabelledOffer(label) => label.is_well_formed(),
            Self::HeldOffer(offer) => offer.is_well_formed(),
            Self::Label(label) => label.is_well_formed(),
            Self::DeleteClonedSnapshot { pins, .. } => pins.len() <= crate::limits::PINS_MAX,
            _ => true,
        }
    }
}
