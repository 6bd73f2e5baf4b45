//! A disk's reads. They need no order among themselves, and no claim: a migration's destination
//! reads before the switch.

use baton_proto::{Answer, Op};

use super::{Order, Outlet};
use crate::agent::disk::Errand;
use crate::agent::job::{JobKey, Part};
use crate::agent::limits::READ_TRIES_MAX;
use crate::agent::piece::Partial;
use crate::agent::{IoError, Standing};

/// Why blocks are read, and how often they have arrived damaged.
#[derive(Default)]
pub struct Purpose {
    /// The write that needs the rest of its block. Without one, the read is a client's.
    pub partial: Option<Partial>,
    pub failures: u8,
}

impl Order {
    /// Reads wait until the session is open, since until then writes from the agent's last run may
    /// still land. A fenced disk need not wait: the target decides whether it may still read.
    /// A read also waits for the writes of its bytes that a client has left behind.
    pub(super) fn start_read(&mut self, to: &mut Outlet) -> bool {
        if to.session.standing() == Standing::Opening {
            return false;
        }
        let next = self.reads.iter().position(|(job, _)| !to.jobs.follows_orphan(*job));
        let Some((job, op)) = next.and_then(|it| self.reads.remove(it)) else { return false };
        to.queue.post(op, Errand::Read(job, Purpose::default()));
        true
    }

    pub fn finish_read(
        &mut self,
        to: &mut Outlet,
        job: JobKey,
        op: Op,
        mut purpose: Purpose,
        answer: Answer,
    ) {
        let (Op::Read { blocks, .. } | Op::Allocation { blocks, .. } | Op::Changes { blocks, .. }) =
            op
        else {
            unreachable!("only reads have a purpose");
        };
        let data = match answer {
            Answer::Allocated(runs) if matches!(op, Op::Changes { .. }) => {
                return to.jobs.finish_piece(to.cx, job, Ok(Part::Differing(runs)));
            }
            Answer::Allocated(runs) => {
                return to.jobs.finish_piece(to.cx, job, Ok(Part::Allocated(runs)));
            }
            Answer::Refused(refusal) => Err(refusal.into()),
            Answer::Data(payload)
                if payload.data.len() == blocks.bytes() && payload.is_intact() =>
            {
                Ok(payload.data)
            }
            _ => {
                to.cx.stats.corrupt_reads += 1;
                purpose.failures += 1;
                if purpose.failures < READ_TRIES_MAX {
                    return to.queue.post(op, Errand::Read(job, purpose));
                }
                Err(IoError::Damaged)
            }
        };
        match purpose.partial {
            Some(partial) => self.finish_read_modify_write(to, job, blocks, partial, data),
            None => to.jobs.finish_piece(to.cx, job, data.map(|data| Part::Data(blocks, data))),
        }
    }
}
