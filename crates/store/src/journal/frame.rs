//! The journal's unit: one header block that holds changes, and then their payloads.

use std::ops::Range;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Position, checksum};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::disk::Buffer;
use crate::layout::{Location, Segment, blocks, bytes, seal};

/// What a header block has left for changes, after its checksum and the largest [`Header`].
pub const CHANGE_BYTES_MAX: usize = BLOCK_BYTES - 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub salt: u64,
    pub run: u64,
    /// Frames are numbered densely, from 1.
    pub position: Position,
    /// Every frame up to this one was durable before this frame was written. That is how replay
    /// tells damage from a torn write.
    pub flushed: Position,
    /// Where the journal goes on after this segment.
    pub next: Segment,
    pub kind: Kind,
    pub change_bytes: u16,
    pub payload_blocks: u32,
    pub payload_sum: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// Whole changes.
    Changes,
    /// Part of one change that is too long for a frame. It counts only with its last part.
    Part { first: bool, last: bool },
    /// The segment's last frame. Its payload is the summary.
    Closing,
}

/// A frame that is not yet durable.
pub struct Frame {
    pub position: Position,
    pub location: Location,
    pub next: Segment,
    pub kind: Kind,
    pub changes: Vec<u8>,
    pub payloads: Vec<Bytes>,
    pub payload_blocks: u64,
}

impl Frame {
    pub fn locations(&self) -> Range<Location> {
        self.location..self.location + 1 + self.payload_blocks
    }

    /// The payload block at `location`.
    pub fn block(&self, location: Location) -> Option<Bytes> {
        let mut offset = bytes(location.checked_sub(self.location + 1)?) as usize;
        for payload in &self.payloads {
            if offset < payload.len() {
                return Some(payload.slice(offset..offset + BLOCK_BYTES));
            }
            offset -= payload.len();
        }
        None
    }

    pub fn attach(&mut self, payload: Bytes) {
        self.payload_blocks += blocks(payload.len() as u64);
        self.payloads.push(payload);
    }

    pub fn write_to(&self, buffer: &mut Buffer, salt: u64, run: u64, flushed: Position) {
        let start = buffer.len();
        buffer.resize(start + BLOCK_BYTES);
        self.payloads.iter().for_each(|payload| buffer.extend(payload));
        let (block, payload) = buffer[start..].split_at_mut(BLOCK_BYTES);
        let header = Header {
            salt,
            run,
            position: self.position,
            flushed,
            next: self.next,
            kind: self.kind,
            change_bytes: self.changes.len() as u16,
            payload_blocks: self.payload_blocks as u32,
            payload_sum: checksum(payload),
        };
        seal(block, &header, &self.changes);
    }
}
