//! Zeroing that keeps its space, as NBD's `NO_HOLE` asks.
//!
//! The agent asks the target which of the blocks are allocated. It writes zeros over those, as it
//! would any data, and trims the holes between them. So the space stays allocated on every replica,
//! through repairs and moves, and a thin volume stays thin. Both ways give zeros, so an answer that
//! is out of date can't change what the range reads as.

use std::ops::Range;

use baton_proto::{Answer, Blocks, Op};

use super::writes::Write;
use super::{Disk, Errand};
use crate::agent::job::{JobKey, Part};
use crate::agent::piece::{self, Change, Contents, bytes_of, intersection};
use crate::agent::{Context, IoError};

/// A shorter hole between two allocated runs is written with them, which saves two requests. Nodes
/// allocate in units of this size, so it takes no more room.
const HOLE_BYTES_MIN: u64 = 64 << 10;

impl Disk {
    /// Later writes wait for the answer, since none may overtake another.
    pub(super) fn ask_allocation(&mut self, job: JobKey, blocks: Blocks) {
        self.awaits_allocation = true;
        self.queue.post(Op::Allocation { grant: self.grant, blocks }, Errand::Zeroing(job, blocks));
    }

    /// Earlier writes are about to be tried again, and a zeroing that waits for its answer must stay behind them.
    pub(super) fn recall_zeroing(&mut self) {
        for flight in self.queue.recall(0..u64::MAX, |it| matches!(it, Errand::Zeroing(..))) {
            if let Errand::Zeroing(job, blocks) = flight.errand {
                self.awaits_allocation = false;
                self.writes.push_front(Write { job, blocks, change: Change::ZeroInPlace });
            }
        }
    }

    /// Puts the writes and trims that zero `blocks` at the head of the queue.
    pub(super) fn finish_allocation(
        &mut self,
        cx: &mut Context,
        job: JobKey,
        blocks: Blocks,
        answer: Answer,
    ) {
        self.awaits_allocation = false;
        let runs = match answer {
            Answer::Allocated(runs) => runs,
            Answer::Refused(refusal) => {
                return self.jobs.finish_piece(cx, job, Err(refusal.into()));
            }
            _ => return self.jobs.finish_piece(cx, job, Err(IoError::Damaged)),
        };
        let bytes = intersection(&self.jobs[job].bytes, &bytes_of(blocks));
        let (mut pieces, mut done) = (Vec::new(), bytes.start);
        let mut add = |blocks, change| pieces.push(Write { job, blocks, change });
        for run in to_overwrite(&runs, &bytes) {
            piece::changes(&(done..run.start), Contents::Hole, &mut add);
            piece::changes(&run, Contents::Zeros, &mut add);
            self.limit.charge_bytes(cx.now, run.end - run.start);
            done = run.end;
        }
        piece::changes(&(done..bytes.end), Contents::Hole, &mut add);

        self.jobs[job].pieces += pieces.len() as u32;
        pieces.into_iter().rev().for_each(|piece| self.writes.push_front(piece));
        self.jobs.finish_piece(cx, job, Ok(Part::Changed));
    }
}

/// The allocated parts of `bytes`, in order and apart, with short holes bridged.
fn to_overwrite(allocated: &[Blocks], bytes: &Range<u64>) -> Vec<Range<u64>> {
    let clipped = allocated.iter().map(|run| intersection(bytes, &bytes_of(*run)));
    let mut runs = baton_proto::union(clipped.filter(|run| !run.is_empty()).collect());
    runs.dedup_by(|next, run| {
        let is_near = next.start - run.end < HOLE_BYTES_MIN;
        if is_near {
            run.end = next.end;
        }
        is_near
    });
    runs
}
