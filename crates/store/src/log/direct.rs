//! The direct writes of the frames that are not yet written.
//!
//! Each goes to a fresh unit, which nothing points to until its frame is found whole. So it can start
//! before that frame's commit, and end after the frames of later ones.

use std::collections::VecDeque;

use baton_proto::Position;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::frame::DirectWrite;
use crate::drive::Queue;
use crate::io::{Io, Purpose};
use crate::layout::{DriveNumber, Geometry, UNIT_BLOCKS, Unit};

/// Those of one frame, or a part of them.
type Writes = (Position, Vec<DirectWrite>);

#[derive(Default)]
pub struct Directs {
    /// For reads meanwhile.
    data: FxHashMap<Unit, Bytes>,
    waiting: VecDeque<Writes>,
    /// Each is one operation.
    in_flight: Slab<Writes>,
    failed: Vec<Writes>,
}

impl Directs {
    pub fn add(&mut self, frame: Position, writes: Vec<DirectWrite>) {
        self.data.extend(writes.iter().map(|write| (write.unit, write.data())));
        match self.waiting.back_mut() {
            Some((last, earlier)) if *last == frame => earlier.extend(writes),
            _ if writes.is_empty() => {}
            _ => self.waiting.push_back((frame, writes)),
        }
    }

    pub fn count(&self) -> u64 {
        self.data.len() as u64
    }

    pub fn data(&self, unit: Unit) -> Option<&Bytes> {
        self.data.get(&unit)
    }

    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Starts those of the frames up to `last`.
    pub fn start<Q: Queue>(&mut self, last: Position, geometry: Geometry, io: &mut Io<Q>) {
        let are_neighbours = |a: &DirectWrite, b: &DirectWrite| {
            a.unit.start().plus(UNIT_BLOCKS) == b.unit.start()
                && geometry.split(b.unit.number).1 > 0
                && b.is_worth_joining_to(a)
        };
        while let Some((frame, writes)) = self.waiting.pop_front_if(|it| it.0 <= last) {
            for run in writes.chunk_by(are_neighbours) {
                let purpose = Purpose::Direct(self.in_flight.insert((frame, run.to_vec())));
                io.write(purpose, run[0].unit.start(), DirectWrite::join(run), true);
            }
        }
    }

    pub fn finish(&mut self, number: usize, is_written: bool) {
        let writes = self.in_flight.remove(number);
        self.failed.extend((!is_written).then_some(writes));
    }

    /// Whether those of the frames up to `last` have all ended, well or not.
    pub fn have_ended(&self, last: Position) -> bool {
        let in_flight = self.in_flight.iter().take(self.in_flight.len()).map(|(_, it)| it);
        in_flight.chain(self.waiting.front()).all(|(frame, _)| *frame > last)
    }

    /// Its frame is written.
    pub fn forget(&mut self, unit: Unit) {
        self.data.remove(&unit);
    }

    /// Those up to `last` that have failed wait to be started again. Returns whether there are any.
    pub fn retry(&mut self, last: Position) -> bool {
        let waiting = self.waiting.len();
        self.waiting.extend(self.failed.extract_if(.., |it| it.0 <= last && !it.1.is_empty()));
        self.waiting.make_contiguous().sort_by_key(|(frame, _)| *frame);
        self.waiting.len() > waiting
    }

    pub fn take_failed(&mut self, last: Position) -> impl Iterator<Item = DirectWrite> {
        self.failed.extract_if(.., move |it| it.0 <= last).flat_map(|(_, writes)| writes)
    }

    /// By the time that one of them fails, its unit's number may be another drive's.
    pub fn forget_drive(&mut self, drive: DriveNumber) {
        self.data.retain(|unit, _| unit.drive != drive);
        let in_flight = self.in_flight.iter_mut().map(|(_, it)| it);
        for (_, writes) in in_flight.chain(&mut self.waiting).chain(&mut self.failed) {
            writes.retain(|write| write.unit.drive != drive);
        }
        self.waiting.retain(|(_, writes)| !writes.is_empty());
    }
}
