//! Zeroing that keeps its space, as NBD's `NO_HOLE` asks.
//!
//! The agent asks the target which of the blocks are allocated. It writes zeros over those, as it
//! would any data, and trims the holes between them. So the space stays allocated on every replica,
//! through repairs and moves, and a thin volume stays thin. Both ways give zeros, so an answer that
//! is out of date can't change what the range reads as.
//!
//! A zeroing keeps its place in the queue of writes, and gives up one piece at a time. Each piece pays
//! the volume's bandwidth limit as it goes. Those that a later write waits for go first.

use std::collections::VecDeque;
use std::ops::Range;

use baton_proto::{Answer, Blocks, Op};

use super::writes::Write;
use super::{Order, Outlet};
use crate::agent::IoError;
use crate::agent::disk::Errand;
use crate::agent::job::{JobKey, Jobs, Part};
use crate::agent::limits::IO_BYTES_MAX;
use crate::agent::piece::{self, Change, Contents, bytes_of, intersection};

/// One zeroing of each length is under way at a time. So a short one never waits for a long one to
/// end, and only two lists of pieces take memory.
#[derive(Clone, Copy, PartialEq)]
pub enum Length {
    /// No longer than a write may be.
    Short,
    Long,
}

/// For each [`Length`], the unsent pieces of the zeroing that is under way, in the order of their
/// blocks. It has none until the target has said what is allocated.
#[derive(Default)]
pub struct Zeroings([Option<VecDeque<Write>>; 2]);

impl Order {
    pub(super) fn may_begin_zeroing(&self, jobs: &Jobs, job: JobKey) -> bool {
        self.zeroings.0[length_of(jobs, job) as usize].is_none()
    }

    pub(super) fn begin_zeroing(&mut self, to: &mut Outlet, place: usize) {
        let Write { job, blocks, .. } = self.writes[place];
        self.writes[place].change = Change::RestOfZeroing;
        self.zeroings.0[length_of(to.jobs, job) as usize] = Some(VecDeque::new());
        to.queue.post(
            Op::Allocation { grant: to.session.grant(), blocks },
            Errand::Zeroing(job, blocks),
        );
    }

    /// Makes the writes and trims that zero `blocks`.
    pub fn finish_allocation(
        &mut self,
        to: &mut Outlet,
        job: JobKey,
        blocks: Blocks,
        answer: Answer,
    ) {
        let length = length_of(to.jobs, job);
        let place = self.place_of(to.jobs, length);
        let bytes = intersection(&to.jobs[job].bytes, &bytes_of(blocks));
        let (pieces, result) = match answer {
            Answer::Allocated(runs) => (cut(job, &runs, &bytes), Ok(Part::Changed)),
            Answer::Refused(refusal) => (Vec::new(), Err(refusal.into())),
            _ => (Vec::new(), Err(IoError::Damaged)),
        };
        // An edge may wait for its block, and other zeroings must not wait with it.
        let (mut queued, whole): (VecDeque<_>, _) = pieces.into_iter().partition(Write::is_partial);
        queued.extend(span(&whole).map(|blocks| Write {
            job,
            blocks,
            change: Change::RestOfZeroing,
        }));
        self.zeroings.0[length as usize] = Some(whole).filter(|it| !it.is_empty());

        to.jobs[job].pieces += queued.len() as u32;
        self.writes.remove(place);
        queued.into_iter().rev().for_each(|write| self.writes.insert(place, write));
        to.jobs.finish_piece(to.cx, job, result);
    }

    /// The zeroing's place in the queue, and its next piece's rank and blocks, if the limit allows that piece.
    pub(super) fn next_zeros(&self, to: &Outlet, length: Length) -> Option<(usize, usize, Blocks)> {
        let pieces = self.zeroings.0[length as usize].as_ref()?;
        let place = self.place_of(to.jobs, length);
        let awaited = self.writes.range(place + 1..).find_map(|it| first_within(pieces, it.blocks));
        let rank = awaited.unwrap_or(0);
        let next = pieces.get(rank)?;
        let is_allowed = matches!(next.change, Change::Zero) || to.flow.allows_zeros(to.cx.now);
        is_allowed.then_some((place, rank, next.blocks))
    }

    /// Whether this is the rest of a zeroing that has no piece left in these blocks.
    pub(super) fn has_zeroed(&self, jobs: &Jobs, write: &Write, blocks: Blocks) -> bool {
        matches!(write.change, Change::RestOfZeroing)
            && self.zeroings.0[length_of(jobs, write.job) as usize]
                .as_ref()
                .is_some_and(|it| !it.is_empty() && first_within(it, blocks).is_none())
    }

    /// Takes that piece. The last one takes over the place's part in the job's count of pieces.
    pub(super) fn take_zeros(
        &mut self,
        to: &mut Outlet,
        length: Length,
        place: usize,
        rank: usize,
    ) -> Write {
        let pieces = self.zeroings.0[length as usize].as_mut().expect("it is under way");
        let piece = pieces.remove(rank).expect("it has a next piece");
        if let Some(rest) = span(pieces) {
            self.writes[place].blocks = rest;
            to.jobs[piece.job].pieces += 1;
        } else {
            self.writes.remove(place);
            self.zeroings.0[length as usize] = None;
        }
        if matches!(piece.change, Change::WriteZeros) {
            to.flow.charge_zeros(to.cx.now, piece.blocks.bytes() as u64);
        }
        piece
    }

    pub fn is_zeroing(&self) -> bool {
        self.zeroings.0.iter().any(Option::is_some)
    }

    /// The caller empties the queue of writes.
    pub(super) fn drop_zeroings(&mut self, to: &mut Outlet) {
        to.queue.recall(0..u64::MAX, |it| matches!(it, Errand::Zeroing(..)));
        self.zeroings = Zeroings::default();
    }

    fn place_of(&self, jobs: &Jobs, length: Length) -> usize {
        let is_it = |it: &Write| {
            matches!(it.change, Change::RestOfZeroing) && length_of(jobs, it.job) == length
        };
        self.writes.iter().position(is_it).expect("a zeroing that is under way keeps its place")
    }
}

fn length_of(jobs: &Jobs, job: JobKey) -> Length {
    let bytes = &jobs[job].bytes;
    if bytes.end - bytes.start > IO_BYTES_MAX { Length::Long } else { Length::Short }
}

fn cut(job: JobKey, allocated: &[Blocks], bytes: &Range<u64>) -> Vec<Write> {
    let (mut pieces, mut done) = (Vec::new(), bytes.start);
    let mut add = |blocks, change| pieces.push(Write { job, blocks, change });
    for run in to_overwrite(allocated, bytes) {
        piece::changes(&(done..run.start), Contents::Hole, &mut add);
        piece::changes(&run, Contents::Zeros, &mut add);
        done = run.end;
    }
    piece::changes(&(done..bytes.end), Contents::Hole, &mut add);
    pieces
}

fn first_within(pieces: &VecDeque<Write>, blocks: Blocks) -> Option<usize> {
    let rank = pieces.partition_point(|it| it.blocks.range().end <= blocks.range().start);
    (pieces.get(rank)?.blocks.range().start < blocks.range().end).then_some(rank)
}

fn span(pieces: &VecDeque<Write>) -> Option<Blocks> {
    let (first, last) = (pieces.front()?.blocks.first, pieces.back()?.blocks);
    Some(Blocks { first, count: last.first - first + last.count })
}

/// The allocated parts of `bytes`, in order and apart. Even a hole of one block is left out, since it may take no room.
fn to_overwrite(allocated: &[Blocks], bytes: &Range<u64>) -> Vec<Range<u64>> {
    let clipped = allocated.iter().map(|run| intersection(bytes, &bytes_of(*run)));
    baton_proto::union(clipped.filter(|run| !run.is_empty()).collect())
}
