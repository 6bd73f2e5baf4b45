//! The head of the journal: changes are gathered into frames, and frames into commits.
//!
//! A frame's header is always one block, so a payload's location is known as soon as it is
//! pushed, and the map can point at it while it is still in memory.

mod commit;
mod frame;
pub mod reader;

use std::collections::VecDeque;

use baton_proto::Position;
use baton_proto::limits::IO_BLOCKS_MAX;
use bytes::Bytes;

pub use commit::Committer;
pub use frame::Kind;

use crate::change::Change;
use crate::layout::{ExtentKey, Location, Segment};
use crate::segments::{Segments, Status, Summary};
use frame::{CHANGE_BYTES_MAX, Frame};

/// A frame takes no further payload past this, so that a backlog can be cut into commits.
const FRAME_BLOCKS_FULL: u64 = IO_BLOCKS_MAX;

/// The segment that is being filled.
pub struct Head {
    pub segment: Segment,
    /// Its first frame.
    pub first: Position,
    /// Its first unused block.
    pub end: Location,
    /// Of each payload so far.
    pub keys: Vec<ExtentKey>,
}

pub struct Journal {
    head: Head,
    /// Chosen early and named in every header, so that replay can look past a damaged end.
    next: Segment,
    /// The frames that are not yet durable, oldest first.
    frames: VecDeque<Frame>,
    /// Whether the last of them takes more changes.
    open: bool,
    last: Position,
    /// Taken since the store was opened.
    blocks: u64,
    backlog_blocks: u64,
    encoded: Vec<u8>,
}

impl Journal {
    pub fn new(head: Head, last: Position, segments: &mut Segments) -> Self {
        let (next, frames, encoded) = (segments.take(), VecDeque::new(), Vec::new());
        Self { head, next, frames, open: false, last, blocks: 0, backlog_blocks: 0, encoded }
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The frame that holds the latest change.
    pub fn last(&self) -> Position {
        self.last
    }

    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn backlog_blocks(&self) -> u64 {
        self.backlog_blocks
    }

    /// The size of the latest change.
    pub fn encoded_bytes(&self) -> usize {
        self.encoded.len()
    }

    /// The block at `location`, if the disk may not have it yet.
    pub fn unwritten(&self, location: Location) -> Option<Bytes> {
        self.frames.iter().find(|frame| frame.locations().contains(&location))?.block(location)
    }

    /// Adds a change, and returns the location of its payload.
    pub fn push(
        &mut self,
        change: &Change,
        payload: impl IntoIterator<Item = Bytes>,
        segments: &mut Segments,
    ) -> Location {
        let mut encoded = std::mem::take(&mut self.encoded);
        encoded.clear();
        let encoded = postcard::to_extend(change, encoded).expect("every change can be encoded");
        let (key, blocks) = change.payload().unzip();
        let blocks = blocks.unwrap_or(0);
        if encoded.len() > CHANGE_BYTES_MAX {
            assert_eq!(blocks, 0, "a change with a payload fits in one frame");
            self.push_parts(&encoded, segments);
        } else {
            self.make_room(encoded.len(), blocks, segments);
            let frame = self.frames.back_mut().expect("a frame is open");
            frame.changes.extend_from_slice(&encoded);
            payload.into_iter().for_each(|payload| frame.attach(payload));
            assert_eq!(frame.locations().end, self.head.end + blocks, "the payload is as stated");
            self.head.keys.extend(key);
            self.advance(blocks);
        }
        self.encoded = encoded;
        self.head.end - blocks
    }

    fn push_parts(&mut self, encoded: &[u8], segments: &mut Segments) {
        let parts = encoded.chunks(CHANGE_BYTES_MAX);
        let count = parts.len();
        for (number, part) in parts.enumerate() {
            if !self.fits(1, segments) {
                self.roll(segments);
            }
            let kind = Kind::Part { first: number == 0, last: number + 1 == count };
            self.start_frame(kind).changes.extend_from_slice(part);
        }
    }

    /// Leaves a frame open that has room for a change and its payload.
    fn make_room(&mut self, change_bytes: usize, blocks: u64, segments: &mut Segments) {
        let takes_it = |frame: &Frame| {
            frame.changes.len() + change_bytes <= CHANGE_BYTES_MAX
                && (blocks == 0 || frame.payload_blocks < FRAME_BLOCKS_FULL)
        };
        self.open &= self.frames.back().is_some_and(takes_it);
        if !self.fits(blocks + u64::from(!self.open), segments) {
            self.roll(segments);
        }
        if !self.open {
            self.start_frame(Kind::Changes);
        }
    }

    /// Whether the head has room for these, and then still for its closing frame.
    fn fits(&self, blocks: u64, segments: &Segments) -> bool {
        let closing = 1 + Summary::blocks_max(self.head.keys.len() + 1);
        self.head.end + blocks + closing <= segments.geometry.end(self.head.segment)
    }

    /// Closes the head, and goes on in the next segment.
    fn roll(&mut self, segments: &mut Segments) {
        let keys = std::mem::take(&mut self.head.keys);
        let (summary, list) = Summary::of(keys, self.head.end + 1);
        self.start_frame(Kind::Closing).attach(list.into());
        self.advance(summary.blocks.into());
        let status = Status::Used { first: self.head.first, summary: Some(summary) };
        segments.note_tail(summary);
        segments.close_head(self.head.segment, status, self.last.0 + 1 - self.head.first.0);

        let segment = std::mem::replace(&mut self.next, segments.take());
        let first = Position(self.last.0 + 1);
        segments.set(segment, Status::Used { first, summary: None });
        let end = segments.geometry.start(segment);
        self.head = Head { segment, first, end, keys: Vec::new() };
    }

    fn start_frame(&mut self, kind: Kind) -> &mut Frame {
        self.last.0 += 1;
        self.open = kind == Kind::Changes;
        let frame = Frame {
            position: self.last,
            location: self.head.end,
            next: self.next,
            kind,
            changes: Vec::with_capacity(512),
            payloads: Vec::new(),
            payload_blocks: 0,
        };
        self.advance(1);
        self.frames.push_back_mut(frame)
    }

    fn advance(&mut self, blocks: u64) {
        self.head.end += blocks;
        self.blocks += blocks;
        self.backlog_blocks += blocks;
    }

    /// The oldest frames, about `blocks_max` of them at most. They take no more changes.
    fn seal(&mut self, blocks_max: u64) -> &[Frame] {
        let mut blocks = 0;
        let count = self.frames.iter().take_while(|frame| {
            let fits = blocks < blocks_max;
            blocks += 1 + frame.payload_blocks;
            fits
        });
        let count = count.count();
        self.open &= count < self.frames.len();
        &self.frames.make_contiguous()[..count]
    }

    fn forget(&mut self, flushed: Position) {
        while let Some(frame) = self.frames.pop_front_if(|frame| frame.position <= flushed) {
            self.backlog_blocks -= 1 + frame.payload_blocks;
        }
    }
}
