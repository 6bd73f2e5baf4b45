//! What the journal records. New kinds go at the end: a kind's number is part of the format.

use baton_core::store::Vote;
use baton_proto::peer::Gaps;
use baton_proto::{Blocks, Entry, Extent, Index, Position, Record, ReplicaId, State, VolumeId};
use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::layout::{Location, Owner, Segment};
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
        vote: Vote,
        state: Box<State>,
        changed: RoaringBitmap,
    },
    Remove {
        volume: VolumeId,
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
        owner: Owner,
        index: Index,
        blocks: u32,
    },
    /// Blocks from a patch, or survivors that go round again. Their locations count from the start
    /// of the payload.
    Blocks {
        owner: Owner,
        slots: Vec<(u8, Slot)>,
    },
    /// Blocks that were moved to the cold head, or found damaged.
    Swap {
        owner: Owner,
        slots: Vec<(u8, Slot)>,
    },
    Gaps {
        owner: Owner,
        gaps: Gaps,
    },
    /// The payload is the extent's whole map.
    Page {
        owner: Owner,
        sum: u32,
        mapped: u16,
    },
    /// The extent's whole map is zeros of one version.
    Blank {
        owner: Owner,
        version: Index,
    },
    /// It follows the [`Gaps`](Self::Gaps) that it causes.
    PageLost {
        owner: Owner,
    },
    /// The cold head is durable up to `end`, with blocks of these owners.
    ColdWritten {
        end: Location,
        position: Position,
        owners: Vec<Owner>,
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
    pub fn payload(&self) -> Option<(Owner, u64)> {
        match self {
            Self::Append { volume, entry, .. } => {
                written(entry).map(|(extent, blocks)| ((*volume, extent), blocks.into()))
            }
            Self::MoveEntry { owner, blocks, .. } => Some((*owner, (*blocks).into())),
            Self::Blocks { owner, slots } => {
                let blocks = slots.iter().filter_map(|(_, slot)| slot.pointer()).count();
                (blocks > 0).then_some((*owner, blocks as u64))
            }
            Self::Page { owner, .. } => Some((*owner, 1)),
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
            | Self::MoveEntry { owner: (volume, _), .. }
            | Self::Blocks { owner: (volume, _), .. }
            | Self::Swap { owner: (volume, _), .. }
            | Self::Gaps { owner: (volume, _), .. }
            | Self::Page { owner: (volume, _), .. }
            | Self::Blank { owner: (volume, _), .. }
            | Self::PageLost { owner: (volume, _) }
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
