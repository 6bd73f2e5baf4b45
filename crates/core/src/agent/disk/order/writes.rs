//! Numbers a disk's writes, and does a read-modify-write for those that cover only part of a block.
//!
//! Nodes take only whole blocks, so the rest of such a block must be filled in with what the block
//! holds just before the write. Writes land in the order of their numbers. So if a write in flight
//! covers the block, the latest such write has those contents. Otherwise the block is read, and no
//! other write to it is given a number until the read is done.

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Answer, Blocks, Op, Outcome, Payload, Record, Refusal};
use bytes::Bytes;

use super::reads::Purpose;
use super::{Order, Outlet};
use crate::agent::IoError;
use crate::agent::disk::{Claim, Errand, Queue, took_effect};
use crate::agent::job::{JobKey, Numbered};
use crate::agent::piece::{Change, Partial, zeros};
use crate::agent::retransmit::Flight;

/// A piece of a client's write or zeroing.
pub struct Write {
    pub job: JobKey,
    pub blocks: Blocks,
    pub change: Change,
}

impl Write {
    pub fn is_partial(&self) -> bool {
        matches!(self.change, Change::Partial(_))
    }
}

/// A piece that has been given a number, as it was before that.
pub struct Sent {
    pub write: Write,
    pub sequence: u64,
    /// The number of its flight.
    pub flight: u64,
}

impl Sent {
    fn of(flight: Flight<Errand>) -> Self {
        let (Errand::Write(job, partial), Op::Commit(record)) = (flight.errand, flight.op) else {
            unreachable!("the flight is a write")
        };
        let (writer, blocks, whole) = match record {
            Record::Write { writer, blocks, payload, .. } => {
                (writer, blocks, Change::Write(payload))
            }
            Record::Zero { writer, blocks } => (writer, blocks, Change::Zero),
            _ => unreachable!("the flight is a write"),
        };
        // The rest of its block may have come from a write that is never to land.
        let change = partial.map_or(whole, Change::Partial);
        Self {
            write: Write { job, blocks, change },
            sequence: writer.sequence,
            flight: flight.number,
        }
    }
}

/// `None` unless the flight is a write.
pub fn numbered(flight: &Flight<Errand>) -> Option<Numbered> {
    let (&Errand::Write(job, _), Op::Commit(record)) = (&flight.errand, &flight.op) else {
        return None;
    };
    let (Record::Write { writer, blocks, .. } | Record::Zero { writer, blocks }) = record else {
        unreachable!("the flight is a write")
    };
    Some(Numbered { job, blocks: *blocks, sequence: writer.sequence })
}

fn job_of(flight: &Flight<Errand>) -> JobKey {
    let Errand::Write(job, _) = flight.errand else { unreachable!("the flight is a write") };
    job
}

impl Order {
    pub(super) fn finish_read_modify_write(
        &mut self,
        to: &mut Outlet,
        job: JobKey,
        blocks: Blocks,
        partial: Partial,
        base: Result<Bytes, IoError>,
    ) {
        self.blocks_being_read.retain(|&block| block != blocks.first);
        let base = match base {
            Err(IoError::Damaged) if partial.replaces(blocks.first, to.size_bytes) => {
                Ok(zeros(BLOCK_BYTES))
            }
            base => base,
        };
        let was_read = base.is_ok();
        match base.and_then(|base| to.check_writable().map(|()| base)) {
            Ok(base) => to.number(job, blocks, partial.whole_block(Some(&base)), Some(partial)),
            // Another write was refused meanwhile.
            Err(IoError::NoSpace) if was_read => {
                self.writes.push_front(Write { job, blocks, change: Change::Partial(partial) });
            }
            Err(error) => to.jobs.finish_piece(to.cx, job, Err(error)),
        }
    }

    /// Writes land strictly in order. So if this one has landed, all before it have too, and if it
    /// is refused, none after it can land. Those before a refused one still wait for answers of
    /// their own, since they may have landed.
    pub fn finish_write(&mut self, to: &mut Outlet, flight: Flight<Errand>, answer: &Answer) {
        let number = flight.number;
        if !to.jobs[job_of(&flight)].is_trim() {
            self.lacks_room =
                matches!(answer, Answer::Refused(Refusal::NoSpace | Refusal::NoSpaceYet));
        }
        let has_found_room =
            took_effect(answer) && to.jobs[job_of(&flight)].first_parked_at.is_some();
        if has_found_room || *answer == Answer::Refused(Refusal::NoSpace) {
            self.unpark_all(to.jobs);
        }
        if took_effect(answer) {
            let earlier = to.queue.recall(0..number, Errand::is_write);
            for Numbered { job, blocks, .. } in earlier.iter().chain([&flight]).filter_map(numbered)
            {
                to.jobs.finish_landed(to.cx, job, blocks);
            }
            return;
        }
        let may_have_landed = flight.is_resent && leaves_doubt(answer);
        let later = to.queue.recall(number..u64::MAX, Errand::is_write);
        let stopped = [flight].into_iter().chain(later).map(Sent::of);
        match answer {
            Answer::Refused(refusal) if IoError::from(*refusal) != IoError::Fenced => {
                to.session.abandon(stopped, to.jobs, *refusal);
            }
            _ => {
                to.session.fence();
                let error = if may_have_landed { IoError::Unconfirmed } else { IoError::Fenced };
                stopped.for_each(|sent| to.jobs.finish_piece(to.cx, sent.write.job, Err(error)));
            }
        }
    }

    pub fn refuse_writes(&mut self, to: &mut Outlet) {
        self.drop_zeroings(to);
        for write in self.writes.drain(..) {
            to.jobs.finish_piece(to.cx, write.job, Err(IoError::Fenced));
        }
    }

    pub(super) fn send_write(&mut self, to: &mut Outlet, Write { job, blocks, change }: Write) {
        match change {
            Change::Write(payload) => to.number(job, blocks, Some(payload), None),
            Change::WriteZeros => {
                to.number(job, blocks, Some(Payload::new(zeros(blocks.bytes()))), None)
            }
            Change::Zero => to.number(job, blocks, None, None),
            Change::ZeroInPlace | Change::RestOfZeroing => unreachable!("it is sent in pieces"),
            Change::Partial(partial) => match base_in_flight(to.queue, blocks.first) {
                Some(base) => to.number(job, blocks, partial.whole_block(base), Some(partial)),
                None => self.start_read_modify_write(to, job, blocks, partial),
            },
        }
    }

    fn start_read_modify_write(
        &mut self,
        to: &mut Outlet,
        job: JobKey,
        blocks: Blocks,
        partial: Partial,
    ) {
        to.cx.stats.read_modify_writes += 1;
        self.blocks_being_read.push(blocks.first);
        let purpose = Purpose { partial: Some(partial), failures: 0 };
        to.queue.post(Op::Read { grant: to.session.grant(), blocks }, Errand::Read(job, purpose));
    }
}

impl Outlet<'_> {
    /// Why a write can't be given a number now, if it can't.
    fn check_writable(&self) -> Result<(), IoError> {
        if self.claim == Claim::Refused { Err(IoError::Fenced) } else { self.session.check_open() }
    }

    /// Gives a piece the session's next number, and sends it. No `payload` is zeros.
    fn number(
        &mut self,
        job: JobKey,
        blocks: Blocks,
        payload: Option<Payload>,
        partial: Option<Partial>,
    ) {
        let (writer, is_edge) = (self.session.next_writer(), self.jobs[job].is_trim());
        let record = match payload {
            Some(payload) => Record::Write { writer, blocks, payload, is_edge },
            None => Record::Zero { writer, blocks },
        };
        self.queue.post(Op::Commit(record), Errand::Write(job, partial));
    }
}

/// What the writes in flight will leave in the block, if any covers it. `Some(None)` is zeros.
fn base_in_flight(queue: &Queue, block: u32) -> Option<Option<&[u8]>> {
    let covers = |blocks: &Blocks| blocks.range().contains(&block.into());
    queue.flights().rev().find_map(|flight| match &flight.op {
        Op::Commit(Record::Write { blocks, payload, .. }) if covers(blocks) => {
            Some(payload.data.chunks(BLOCK_BYTES).nth((block - blocks.first) as usize))
        }
        Op::Commit(Record::Zero { blocks, .. }) if covers(blocks) => Some(None),
        _ => None,
    })
}

/// Whether the volume no longer knows how far our session got: it has had too many owners since,
/// or another agent has started under our host's name.
pub fn leaves_doubt(answer: &Answer) -> bool {
    matches!(
        answer,
        Answer::Committed { outcome: Outcome::Forgotten | Outcome::SessionIs(_), .. }
            | Answer::Refused(Refusal::Forgotten)
    )
}
