//! What the log records. New kinds go at the end: a kind's number is part of the format.

use std::ops::Range;

use baton_core::store::Vote;
use baton_proto::peer::Gaps;
use baton_proto::{
    Blocks, Entry, Extent, Index, Mask, Position, ReplicaId, Since, State, VolumeId,
};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::chunk::{PackedChunk, StoredChunk};
use super::delta::Slot;
use super::missing_blocks::MissingPart;
use super::page::PagePointer;
use super::volume::{Loss, Replica};
use crate::bits::Bits;
use crate::layout::{Address, Cell, DriveId, DriveNumber, ExtentKey, RowId, Slab, Unit};
use crate::sums::UpperHalves;

/// Some changes have a payload: blocks that follow their frame's header.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Notes(Vec<u8>),
    Vote {
        volume: VolumeId,
        vote: Vote,
    },
    Install {
        volume: VolumeId,
        vote: Vote,
        state: Box<State>,
        changed: RoaringBitmap,
    },
    Remove {
        volume: VolumeId,
        up_to: ReplicaId,
    },
    Rename {
        from: VolumeId,
        to: VolumeId,
    },
    /// A write's data is taken out of its entry. What is not in `units` is the payload.
    Append {
        volume: VolumeId,
        entry: Entry,
        units: Vec<Unit>,
        upper_sums: Since<21, UpperHalves>,
        #[serde(skip)]
        data: Bytes,
    },
    Apply {
        volume: VolumeId,
    },
    /// The payload is a new copy of all of an unapplied write's data.
    MoveEntry {
        volume: VolumeId,
        index: Index,
    },
    /// The effect of an entry that has yet to be applied here.
    Trim {
        volume: VolumeId,
        blocks: Blocks,
        version: Index,
    },
    /// New homes and slots, from repair, write-back or a drain. Addresses count from the payload's,
    /// except in the cold log.
    Put {
        key: ExtentKey,
        homes: Vec<(usize, Option<Unit>)>,
        slots: Vec<(u8, Slot)>,
    },
    Gaps {
        volume: VolumeId,
        extent: Extent,
        gaps: Gaps,
    },
    /// The page is durable, and takes the place of the `folded` blocks' deltas.
    Page {
        key: ExtentKey,
        page: PagePointer,
        version: Index,
        folded: Bits,
    },
    DropPage {
        key: ExtentKey,
        is_replaced: bool,
    },
    /// The drive has joined the pool, or has durably taken a new mark.
    Drive {
        number: DriveNumber,
        known: KnownDrive,
    },
    Lost(Loss),
    /// Every extent must be read and checked again.
    Distrust,
    Verified(ExtentKey),
    Image(Image),
    /// The row goes, and the row below it takes what is said here. See [`RowMerge`].
    #[serde(rename = "Sink")]
    MergeDown {
        key: ExtentKey,
        how: RowMerge,
    },
    /// The cold log goes on in this slab.
    ColdSegment(Address, Slab),
    /// A deletion's tombstone is lowered to this.
    Undelete {
        volume: VolumeId,
        up_to: ReplicaId,
    },
    /// These blocks are damaged, but keep their places in the log. The drive may only have been wrong
    /// for a while, so write-back and repair go on trying them.
    DamagedInLog {
        key: ExtentKey,
        blocks: Bits,
    },
    /// The room that the volume will take once its gaps are closed.
    Expect {
        volume: VolumeId,
        bytes: u64,
    },
    /// From version 20. A base lets go of an extent that no heir needs, and has a gap there again.
    DropFromBase {
        base: VolumeId,
        extent: Extent,
    },
    /// From version 21. These loose blocks have new cells, or are owed them again.
    Cells {
        key: ExtentKey,
        cells: Vec<(u8, Option<Cell>)>,
    },
    /// From version 21. A patch has brought these.
    Masks {
        volume: VolumeId,
        extent: Extent,
        masks: Vec<Mask>,
    },
    /// From version 21. These loose blocks are durable in their units' homes, and let go of their cells.
    Promoted {
        key: ExtentKey,
        blocks: Bits,
    },
    /// From version 21. The scrub's round has come to this row.
    Scrubbed(ExtentKey),
    /// From version 21. As [`Self::Lost`], which is to follow, but for these rows alone.
    LostIn {
        volume: VolumeId,
        rows: Range<RowId>,
        loss: Loss,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RowMerge {
    /// It takes the place of the row below, of which it hides all.
    Whole,
    /// The row below takes these of its homes and slots. It has been given the other blocks already.
    /// A loose block stays loose, and keeps its cell.
    Parts { homes: Vec<usize>, slots: Vec<(u8, Slot)> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownDrive {
    pub id: DriveId,
    /// The drive holds at least this. If it turns out to hold less, it has gone back in time.
    pub mark: Mark,
}

/// How far a shard had flushed when it wrote this to a drive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub run: u64,
    pub position: Position,
}

/// A piece of a checkpoint: part of the index, as it was where the checkpoint began.
#[derive(Debug, Serialize, Deserialize)]
pub enum Image {
    Shard {
        notes: Vec<u8>,
        tombstones: Vec<(VolumeId, ReplicaId)>,
        drives: Vec<(DriveNumber, KnownDrive)>,
    },
    Volume(VolumeId, Box<Replica>),
    Chunk(VolumeId, RowId, Box<StoredChunk>),
    /// With the slabs of the log before the checkpoint and those of the cold log, and the address
    /// from which each holds.
    End(Vec<(Address, Slab)>),
    /// From version 21.
    Masks(VolumeId, Extent, Vec<Mask>),
    /// From version 21.
    PackedChunk(VolumeId, RowId, Box<PackedChunk>),
    /// From version 21.
    ScrubPlace(ExtentKey),
    /// From version 21.
    Missing(VolumeId, MissingPart),
}
