//! Stand-ins: space that is taken in advance, for segments that turn out to take no writes.
//!
//! The maps point at a block before it is written, so a write that fails can't go elsewhere. Its
//! segment can. This layer lies between the store and its disk, and moves a segment whose writes
//! keep failing, be it for a bad sector or because someone else has filled the device:
//!
//! ```text
//!  read what it holds ─▶ copy that to a stand-in ─▶ record the roster, twice ─▶ let writes go on
//! ```
//!
//! The old place is left as it is, for the reads under way. A segment moves back when it is
//! discarded. All this rests on how segments are written: from their start, one write at a time.

mod chores;
mod roster;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use self::chores::Chore;
use self::roster::{Roster, StandIn};
use crate::OpenError;
use crate::disk::{Completion, Disk, Operation, Tag};
use crate::layout::{Geometry, Segment, bytes};

/// The part of a store's reserve that is allocated, and so is left when another fills the device.
pub const STOCK_MAX: u64 = 8;
/// Even replicas with no data must record votes, trims and changes of owner on a full device.
pub const STOCK_MIN: u64 = 1;
/// A segment moves when this many writes to it have failed in a row.
const FAILURES_MAX: u32 = 3;
/// The store never counts this far.
const CHORE_TAG: Tag = Tag::MAX;

pub struct StandIns<D> {
    pub device: D,
    roster: Roster,
    /// Allocated and unused.
    stock: BTreeSet<StandIn>,
    stock_wanted: Option<usize>,
    /// What an earlier run may have had in stock.
    leftovers: Vec<StandIn>,
    has_room_for_roster: bool,
    /// Those that have failed the segments that they held. This run uses them no more.
    worn: BTreeSet<StandIn>,
    moves_tried: usize,
    chore: Option<Chore>,
    unsettled: Option<Unsettled>,
    failures: BTreeMap<Segment, u32>,
    /// The operations under way that write or have been redirected, with their own offsets.
    under_way: Vec<(Tag, u64, Access)>,
    held: VecDeque<(Tag, Operation)>,
    refused: VecDeque<Completion>,
}

/// A segment that nothing may change, since a restart might look for it in either of two places.
#[derive(Clone, Copy)]
struct Unsettled {
    segment: Segment,
    /// The next copy of the roster to write, once that has changed.
    unrecorded: Option<usize>,
    /// The stand-in that it is giving up.
    vacated: Option<StandIn>,
}

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Write(Segment),
    Other,
}

impl<D: Disk> StandIns<D> {
    pub fn open(mut device: D) -> Result<Self, OpenError> {
        let roster = Roster::open(&mut device)?;
        Ok(Self {
            leftovers: roster.unused().take(STOCK_MAX as usize).collect(),
            roster,
            device,
            stock: BTreeSet::new(),
            stock_wanted: None,
            has_room_for_roster: false,
            worn: BTreeSet::new(),
            moves_tried: 0,
            chore: None,
            unsettled: None,
            failures: BTreeMap::new(),
            under_way: Vec::new(),
            held: VecDeque::new(),
            refused: VecDeque::new(),
        })
    }

    pub fn set_geometry(&mut self, geometry: Geometry) {
        self.roster.segment_bytes = bytes(geometry.segment_blocks);
    }

    /// Takes space or gives it back, so as to have this many unused. If that fails, it is tried
    /// again at the next call.
    pub fn keep_in_stock(&mut self, count: usize) {
        self.stock_wanted = Some(count);
        self.start_chore();
    }

    /// Whether the latest write to some segment has failed.
    pub fn is_failing(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Whether a segment waits for a stand-in, and there is none.
    pub fn has_run_out(&self) -> bool {
        self.stock.is_empty() && self.failures.values().any(|failures| *failures >= FAILURES_MAX)
    }

    fn must_hold(&self, operation: &Operation) -> bool {
        let (Operation::Write { offset, .. } | Operation::Discard { offset, .. }) = operation
        else {
            return false;
        };
        self.unsettled.is_some_and(|its| Some(its.segment) == self.roster.segment(*offset))
            || self.moves_back(operation).is_some()
    }

    fn moves_back(&self, operation: &Operation) -> Option<Segment> {
        let Operation::Discard { offset, .. } = operation else { return None };
        self.roster.segment(*offset).filter(|segment| self.roster.moved.contains_key(segment))
    }

    fn pass_on(&mut self, tag: Tag, mut operation: Operation) {
        let is_write = matches!(operation, Operation::Write { .. });
        if let Some(offset) = operation.offset_mut() {
            let own = std::mem::replace(offset, self.roster.locate(*offset));
            match self.roster.segment(own).filter(|_| is_write).map(Access::Write) {
                Some(write) => {
                    let is_alone = self.under_way.iter().all(|(.., other)| *other != write);
                    assert!(is_alone, "a segment takes one write at a time");
                    self.under_way.push((tag, own, write));
                }
                None if own != *offset => self.under_way.push((tag, own, Access::Other)),
                None => {}
            }
        }
        self.device.push(tag, operation);
    }

    fn take_back(&mut self, done: &mut Completion) {
        let Some(at) = self.under_way.iter().position(|(tag, ..)| *tag == done.tag) else { return };
        let (_, own, access) = self.under_way.swap_remove(at);
        done.operation.offset_mut().into_iter().for_each(|offset| *offset = own);
        let Access::Write(segment) = access else { return };
        let failures = self.failures.remove(&segment).unwrap_or(0) + 1;
        if done.result.is_err() && !(failures >= FAILURES_MAX && self.start_move(segment, own)) {
            self.failures.insert(segment, failures);
        }
    }
}

impl<D: Disk> Disk for StandIns<D> {
    fn push(&mut self, tag: Tag, operation: Operation) {
        if self.must_hold(&operation) {
            self.held.push_back((tag, operation));
            self.start_chore();
        } else {
            self.pass_on(tag, operation);
        }
    }

    fn submit(&mut self) {
        self.device.submit();
    }

    fn poll(&mut self) -> Option<Completion> {
        while self.refused.is_empty() {
            let mut done = self.device.poll()?;
            if done.tag != CHORE_TAG {
                self.take_back(&mut done);
                return Some(done);
            }
            self.finish_chore(done);
        }
        self.refused.pop_front()
    }

    fn run(&mut self, operation: &mut Operation) -> io::Result<()> {
        let Some(offset) = operation.offset_mut() else { return self.device.run(operation) };
        *offset = self.roster.locate(*offset);
        self.device.run(operation)
    }

    fn free_bytes(&self) -> u64 {
        self.device.free_bytes() + self.stock.len() as u64 * self.roster.segment_bytes
    }
}
