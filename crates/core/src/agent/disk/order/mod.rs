//! A disk's pieces, from when they are cut until they are answered, and the order in which they go.

mod parking;
mod reads;
mod turns;
mod writes;
mod zeroing;

use std::collections::VecDeque;
use std::ops::Range;

use baton_proto::{Grant, Op};

use self::parking::Parking;
pub use self::parking::may_park;
pub use self::reads::Purpose;
pub use self::turns::Stalled;
use self::turns::Turns;
pub use self::writes::{Sent, Write, leaves_doubt, numbered};
use self::zeroing::Zeroings;
use super::flow::Flow;
use super::session::Session;
use super::{Claim, Queue};
use crate::agent::job::{Job, JobKey, Jobs};
use crate::agent::piece::{self, Change, Contents};
use crate::agent::{Context, Io};

#[derive(Default)]
pub struct Order {
    /// Pieces that wait for the session, the claim, or room in flight.
    reads: VecDeque<(JobKey, Op)>,
    writes: VecDeque<Write>,
    /// Reads and writes take turns at that room.
    writes_go_first: bool,
    /// Blocks that are being read in order to write part of them.
    blocks_being_read: Vec<u32>,
    /// Set while one of those reads has waited for long.
    stalled: Option<Stalled>,
    parking: Option<Parking>,
    zeroings: Zeroings,
    turns: Turns,
    /// The last write to be answered was refused for want of room.
    lacks_room: bool,
}

/// The rest of the disk, which pieces are sent through and answered to.
pub struct Outlet<'a> {
    pub cx: &'a mut Context,
    pub jobs: &'a mut Jobs,
    pub queue: &'a mut Queue,
    pub session: &'a mut Session,
    pub flow: &'a mut Flow,
    pub claim: Claim,
    pub size_bytes: u64,
}

impl Order {
    /// How many pieces have yet to be started.
    pub fn unsent(&self) -> usize {
        self.reads.len() + self.writes.len()
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub fn stalled(&self) -> Stalled {
        self.parking.as_ref().map(|it| it.waiting).or(self.stalled).unwrap_or_default()
    }

    pub fn lacks_room(&self) -> bool {
        self.lacks_room || self.parking.is_some()
    }

    /// Cuts up what is left of the job.
    pub fn cut(&mut self, jobs: &mut Jobs, grant: Grant, key: JobKey) {
        let (job, before) = (&mut jobs[key], self.unsent());
        if job.error().is_none() {
            job.landed.for_each_run_left(&job.bytes, |bytes| self.cut_run(grant, key, job, bytes));
        }
        job.keeps_space = matches!(job.io, Io::Zero { keeps_space: true, .. });
        job.pieces = (self.unsent() - before) as u32;
    }

    fn cut_run(&mut self, grant: Grant, job: JobKey, whole: &Job, bytes: Range<u64>) {
        let mut write = |blocks, change| self.writes.push_back(Write { job, blocks, change });
        match &whole.io {
            Io::Read { .. } => {
                let ops = piece::reads(&bytes).map(|blocks| Op::Read { grant, blocks });
                self.reads.extend(ops.map(|op| (job, op)));
            }
            Io::Status { .. } => {
                let ops = piece::ranges(&bytes).map(|blocks| Op::Allocation { grant, blocks });
                self.reads.extend(ops.map(|op| (job, op)));
            }
            Io::Changes { .. } => {
                let ask =
                    |blocks| [Op::Allocation { grant, blocks }, Op::Changes { grant, blocks }];
                self.reads.extend(piece::ranges(&bytes).flat_map(ask).map(|op| (job, op)));
            }
            Io::Write { offset, data } => {
                piece::changes(&bytes, Contents::Data(*offset, data), write)
            }
            Io::Zero { keeps_space: false, .. } => piece::changes(&bytes, Contents::Hole, write),
            Io::Zero { keeps_space: true, .. } => {
                piece::ranges(&bytes).for_each(|blocks| write(blocks, Change::ZeroInPlace));
            }
            Io::Flush => unreachable!("a flush is answered when it is submitted"),
        }
    }

    /// Drops the job's unsent pieces, and says how many it had.
    pub fn cancel(&mut self, job: JobKey) -> usize {
        let before = self.unsent();
        self.reads.retain(|(its, _)| *its != job);
        self.writes.retain(|write| write.job != job);
        before - self.unsent()
    }

    /// Puts back a piece that was numbered and will never land. It goes before all that are waiting.
    pub fn retry(&mut self, write: Write) {
        self.writes.push_front(write);
    }

    /// Starts a piece, if any may go.
    pub fn start_piece(&mut self, to: &mut Outlet, may_write: bool) -> bool {
        let has_started = (!self.writes_go_first && self.start_read(to))
            || (may_write && self.start_write(to))
            || self.start_read(to);
        self.writes_go_first ^= has_started;
        has_started
    }

    pub fn shrink(&mut self) {
        self.reads.shrink_to_fit();
        self.writes.shrink_to_fit();
    }
}
