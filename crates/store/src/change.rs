//! What the journal records. New kinds go at the end: a kind's number is part of the format.

use baton_core::store::Vote;
use baton_proto::peer::Gaps;
use baton_proto::{Blocks, Entry, Extent, Index, Position, Record, ReplicaId, State, VolumeId};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::layout::{ExtentKey, Location, Segment};
use crate::map::{MapImage, Slot};
use crate::segments::{ColdHead, SegmentRow, Summary};
use crate::volume::Replica;

/// Some changes have a payload: blocks that follow their frame's header. No change's effect
/// depends on which map pages are in memory, so replay reads none.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    Notes(Vec<u8>),
    Vote {
        volume: VolumeId,
        vote: Vote,
    },
    Install {
        volume: VolumeId,
        name: VolumeId,
        vote: Vote,
        state: Box<State>,
        changed: RoaringBitmap,
    },
    Remove {
        volume: VolumeId,
        name: VolumeId,
        up_to: ReplicaId,
    },
    /// A write's data is taken out of its entry, and is the payload.
    Append {
        volume: VolumeId,
        entry: Entry,
        #[serde(skip)]
        data: Bytes,
    },
    Apply {
        volume: VolumeId,
    },
    /// The payload is a new copy of an unapplied write's data.
    MoveEntry {
        key: ExtentKey,
        index: Index,
        blocks: u32,
    },
    /// Blocks from a patch, or survivors that go round again. Their locations count from the start
    /// of the payload.
    Blocks {
        key: ExtentKey,
        slots: Vec<(u8, Slot)>,
    },
    /// Blocks that were moved to the cold head, or found damaged.
    Swap {
        key: ExtentKey,
        slots: Vec<(u8, Slot)>,
    },
    Gaps {
        key: ExtentKey,
        gaps: Gaps,
    },
    /// The payload is the extent's whole map.
    Page {
        key: ExtentKey,
        sum: u32,
        mapped: u16,
    },
    /// The extent's whole map is zeros of one version.
    Blank {
        key: ExtentKey,
        version: Index,
    },
    /// It follows the [`Gaps`](Self::Gaps) that it causes, or the blocks that take its place.
    PageLost {
        key: ExtentKey,
    },
    /// The cold head is durable up to `end`, with blocks of these extents.
    ColdWritten {
        end: Location,
        position: Position,
        keys: Vec<ExtentKey>,
    },
    ColdClosed(Summary),
    /// Nothing points into the segment any more.
    Free(Segment),
    Image(Image),
    /// A free segment has been given back to the device.
    Discarded(Segment),
    /// The effect of an entry that has yet to be applied here.
    Trim {
        volume: VolumeId,
        blocks: Blocks,
        version: Index,
    },
    Rename {
        volume: VolumeId,
        from: VolumeId,
        to: VolumeId,
        up_to: ReplicaId,
    },
}

/// A piece of a checkpoint: part of the tables, exactly as it is at this point in the journal.
#[derive(Debug, Serialize, Deserialize)]
pub enum Image {
    Tombstones(Vec<(VolumeId, ReplicaId)>),
    Replica(VolumeId, Box<Replica>),
    Map(VolumeId, MapImage),
    Cold(Option<ColdHead>),
    Segments { first: Segment, rows: Vec<SegmentRow> },
}

impl Change {
    /// Whose payload it has, and how many blocks.
    pub fn payload(&self) -> Option<(ExtentKey, u64)> {
        match self {
            Self::Append { volume, entry, .. } => {
                written(entry).map(|(extent, blocks)| ((*volume, extent), blocks.into()))
            }
            Self::MoveEntry { key, blocks, .. } => Some((*key, (*blocks).into())),
            Self::Blocks { key, slots } => {
                let blocks = slots.iter().filter_map(|(_, slot)| slot.pointer()).count();
                (blocks > 0).then_some((*key, blocks as u64))
            }
            Self::Page { key, .. } => Some((*key, 1)),
            _ => None,
        }
    }

    /// The volume that it changes, if it changes just one.
    pub fn volume(&self) -> Option<VolumeId> {
        match self {
            Self::Vote { volume, .. }
            | Self::Install { volume, .. }
            | Self::Remove { volume, .. }
            | Self::Append { volume, .. }
            | Self::Apply { volume }
            | Self::Trim { volume, .. }
            | Self::MoveEntry { key: (volume, _), .. }
            | Self::Blocks { key: (volume, _), .. }
            | Self::Swap { key: (volume, _), .. }
            | Self::Gaps { key: (volume, _), .. }
            | Self::Page { key: (volume, _), .. }
            | Self::Blank { key: (volume, _), .. }
            | Self::PageLost { key: (volume, _) }
            | Self::Image(Image::Replica(volume, _) | Image::Map(volume, _)) => Some(*volume),
            _ => None,
        }
    }
}

/// The extent that an entry has data for, and how many blocks of it.
pub fn written(entry: &Entry) -> Option<(Extent, u32)> {
    match &entry.record {
        Record::Write { blocks, .. } => Some((blocks.extent(), blocks.count)),
        _ => None,
    }
}
