//! The layer's own operations, of which one is under way at a time. It has no clock: after a
//! failure it waits for the store to try again.

use std::io;

use super::roster::{Roster, StandIn, start_of};
use super::{CHORE_TAG, StandIns, Unsettled};
use crate::disk::{Buffer, Completion, Disk, Operation};
use crate::layout::Segment;

#[derive(Clone, Copy, Debug)]
pub enum Chore {
    AllocateRoster,
    Allocate(StandIn),
    Release,
    Read(Segment, StandIn),
    Copy(Segment, StandIn),
    Record(usize),
}

impl<D: Disk> StandIns<D> {
    /// Moves a segment that is written up to `end`. Returns whether it could begin.
    pub(super) fn start_move(&mut self, segment: Segment, end: u64) -> bool {
        // In turn, since a stand-in may be bad too.
        let chosen = self.stock.iter().nth(self.moves_tried % self.stock.len().max(1));
        let (Some(&stand_in), None, None) = (chosen, self.chore, self.unsettled) else {
            return false;
        };
        tracing::warn!(segment, "writes keep failing, so the segment moves to a stand-in");
        self.moves_tried += 1;
        self.unsettled = Some(Unsettled { segment, unrecorded: None, vacated: None });
        let written = end % self.roster.segment_bytes;
        if written == 0 {
            self.assign(segment, stand_in);
        } else {
            let (offset, buffer) =
                (self.roster.locate(end - written), Buffer::zeroed(written as _));
            self.begin(Chore::Read(segment, stand_in), Operation::Read { offset, buffer });
        }
        true
    }

    pub(super) fn start_chore(&mut self) {
        if self.chore.is_some() {
            return;
        }
        if let Some(copy) = self.unsettled.and_then(|unsettled| unsettled.unrecorded) {
            self.begin(Chore::Record(copy), self.roster.write(copy));
        } else if let Some(segment) = self.held.iter().find_map(|(_, held)| self.moves_back(held)) {
            let vacated = self.roster.moved.remove(&segment);
            self.record(segment, vacated);
        } else {
            self.restock();
        }
    }

    pub(super) fn finish_chore(&mut self, Completion { operation, result, .. }: Completion) {
        let chore = self.chore.take().expect("a chore is under way");
        if let Err(error) = result {
            return self.fail(chore, &error);
        }
        match chore {
            Chore::AllocateRoster => self.has_room_for_roster = true,
            Chore::Allocate(stand_in) => {
                self.stock.insert(stand_in);
                self.leftovers.retain(|leftover| *leftover != stand_in);
            }
            Chore::Release => {}
            Chore::Read(segment, stand_in) => {
                let buffer = operation.into_buffer().expect("a read has a buffer");
                let copy = Operation::Write { offset: start_of(stand_in), buffer, durable: true };
                self.begin(Chore::Copy(segment, stand_in), copy);
            }
            Chore::Copy(segment, stand_in) => self.assign(segment, stand_in),
            Chore::Record(copy) => match &mut self.unsettled {
                Some(its) if copy + 1 < Roster::COPIES.len() => its.unrecorded = Some(copy + 1),
                _ => self.settle(),
            },
        }
        self.start_chore();
    }

    fn fail(&mut self, chore: Chore, error: &io::Error) {
        tracing::debug!(?chore, %error, "an operation on a stand-in failed");
        match chore {
            Chore::Read(..) | Chore::Copy(..) => self.settle(),
            Chore::Record(_) => self.refused.extend(self.held.drain(..).map(|(tag, operation)| {
                Completion { tag, operation, result: Err(error.kind().into()) }
            })),
            _ if self.held.is_empty() => {}
            _ => self.start_chore(),
        }
    }

    /// It always takes the lowest numbers. So after a restart it finds its stock again, even on a
    /// device with no room for another.
    fn restock(&mut self) {
        let (Some(wanted), bytes) = (self.stock_wanted, self.roster.segment_bytes) else { return };
        if self.stock.len() >= wanted {
            let surplus = if self.stock.len() > wanted { self.stock.pop_last() } else { None };
            if let Some(offset) = surplus.or_else(|| self.leftovers.pop()).map(start_of) {
                self.begin(Chore::Release, Operation::Discard { offset, bytes });
            }
            return;
        }
        let is_new = |number: &StandIn| !self.stock.contains(number) && !self.worn.contains(number);
        let Some(stand_in) = self.roster.unused().find(is_new) else { return };
        let allocate = Operation::Allocate { offset: start_of(stand_in), bytes };
        match self.has_room_for_roster {
            true => self.begin(Chore::Allocate(stand_in), allocate),
            false => self.begin(Chore::AllocateRoster, Roster::allocate()),
        }
    }

    fn assign(&mut self, segment: Segment, stand_in: StandIn) {
        self.stock.remove(&stand_in);
        self.worn.extend(self.roster.moved.insert(segment, stand_in));
        self.record(segment, None);
    }

    fn record(&mut self, segment: Segment, vacated: Option<StandIn>) {
        self.roster.revision += 1;
        self.unsettled = Some(Unsettled { segment, unrecorded: Some(0), vacated });
        self.start_chore();
    }

    fn settle(&mut self) {
        self.stock.extend(self.unsettled.take().and_then(|unsettled| unsettled.vacated));
        for (tag, operation) in std::mem::take(&mut self.held) {
            self.push(tag, operation);
        }
    }

    fn begin(&mut self, chore: Chore, operation: Operation) {
        self.chore = Some(chore);
        self.device.push(CHORE_TAG, operation);
    }
}
