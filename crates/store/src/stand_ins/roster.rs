//! Which stand-in holds which segment, as the disk records it.

use std::collections::BTreeMap;

use baton_proto::limits::BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use crate::OpenError;
use crate::disk::{ANNEX, Buffer, Disk, Operation};
use crate::journal::reader::read;
use crate::layout::{Geometry, Segment, blocks, bytes, seal, unseal};

/// The number of a stand-in.
pub type StandIn = u8;

/// There are two copies, written one after the other.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Rises with each change, to tell the newer copy.
    pub revision: u64,
    /// The superblock has it too, but this is read first.
    pub segment_bytes: u64,
    pub moved: BTreeMap<Segment, StandIn>,
}

pub fn start_of(stand_in: StandIn) -> u64 {
    ANNEX + (1 + u64::from(stand_in)) * Geometry::SEGMENT_BYTES_MAX
}

impl Roster {
    pub const COPIES: [u64; 2] = [ANNEX, ANNEX + bytes(8)];

    /// Leaves both copies alike and durable, since either may be all that the next run finds.
    pub fn open(disk: &mut impl Disk) -> Result<Self, OpenError> {
        let found = Self::COPIES.map(|copy| read(disk, blocks(copy), 1));
        let copies = found.each_ref().map(|block| Self::held_by(block.as_ref().ok()?));
        let Some(newest) = copies.iter().flatten().max_by_key(|copy| copy.revision) else {
            found.into_iter().try_for_each(|block| block.map(drop))?;
            return Err(OpenError::Damaged("roster of stand-ins"));
        };
        disk.run(&mut Operation::Flush)?;
        for copy in (0..copies.len()).filter(|copy| copies[*copy].as_ref() != Some(newest)) {
            disk.run(&mut newest.write(copy))?;
        }
        Ok(newest.clone())
    }

    /// A blank block holds the empty roster. Nothing rests on a later one until both copies have it.
    fn held_by(block: &[u8]) -> Option<Self> {
        match block.iter().all(|byte| *byte == 0) {
            true => Some(Self::default()),
            false => Some(unseal::<Self>(block)?.0),
        }
    }

    pub fn allocate() -> Operation {
        Operation::Allocate { offset: ANNEX, bytes: Self::COPIES[1] + bytes(1) - ANNEX }
    }

    pub fn write(&self, copy: usize) -> Operation {
        let mut buffer = Buffer::zeroed(BLOCK_BYTES);
        seal(&mut buffer, self, &[]);
        Operation::Write { offset: Self::COPIES[copy], buffer, durable: true }
    }

    pub fn unused(&self) -> impl Iterator<Item = StandIn> {
        (0..=StandIn::MAX).filter(|number| self.moved.values().all(|used| used != number))
    }

    /// `None` for the superblock, which never moves.
    pub fn segment(&self, offset: u64) -> Option<Segment> {
        offset.checked_div(self.segment_bytes)?.try_into().ok().filter(|segment| *segment > 0)
    }

    /// Where a segment's byte lies on the device.
    pub fn locate(&self, offset: u64) -> u64 {
        match self.segment(offset).and_then(|segment| self.moved.get(&segment)) {
            Some(stand_in) => start_of(*stand_in) + offset % self.segment_bytes,
            None => offset,
        }
    }
}
