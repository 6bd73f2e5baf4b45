//! What one process of the agent leaves to the next, so that its clients notice nothing (journal/handover.md).
//!
//! The successor opens a new session, which shuts out all that the last one has in flight. The answer says how
//! far that one's writes got. It then sends what is left of each request, in their old order. So no part of
//! a write lands twice, or after a later write.
//!
//! Nothing that the predecessor has heard about a hold is passed on. The successor asks for itself.

use std::ops::{Range, RangeInclusive};

use baton_proto::planted::Bug;
use baton_proto::{Blocks, SessionId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::piece::{bytes_of, covering, intersection};
use super::{DiskKey, Io, IoError};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Handover(pub(super) Vec<DiskHandover>);

#[derive(Debug, Serialize, Deserialize)]
pub struct DiskHandover {
    pub key: DiskKey,
    /// One of these is the volume's current session, unless another agent has started as this host.
    pub sessions: Vec<SessionId>,
    /// In the order of their ids.
    pub requests: Vec<Unanswered>,
    /// It has a write that waits for a migration's source to let go.
    pub holds_writes: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Unanswered {
    pub id: u64,
    pub io: Io,
    pub landed: Landed,
    /// The pieces that have a number and no answer, each with that number.
    pub sent: Vec<(Blocks, u64)>,
    /// A write has failed in part, and its client is told once the rest can no longer land.
    pub error: Option<IoError>,
}

/// The blocks that a write is done with. It has landed there, or a later one has landed in its stead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Landed(RoaringBitmap);

impl Landed {
    pub fn all_of(bytes: &Range<u64>) -> Self {
        let mut this = Self::default();
        this.0.insert_range(numbers(covering(bytes)));
        this
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, blocks: Blocks) {
        self.0.insert_range(numbers(blocks.range()));
    }

    /// Calls `visit` with each run of the request's `bytes` that has yet to land.
    pub fn for_each_run_left(&self, bytes: &Range<u64>, mut visit: impl FnMut(Range<u64>)) {
        if self.is_empty() || Bug::HandoverRepeatsWrites.is_planted() {
            return visit(bytes.clone());
        }
        let left = Self::all_of(bytes).0 - &self.0;
        let mut runs = left.iter();
        while let Some(run) = runs.next_range() {
            let blocks = Blocks { first: *run.start(), count: run.end() - run.start() + 1 };
            visit(intersection(bytes, &bytes_of(blocks)));
        }
    }
}

fn numbers(blocks: Range<u64>) -> RangeInclusive<u32> {
    blocks.start as u32..=(blocks.end - 1) as u32
}
