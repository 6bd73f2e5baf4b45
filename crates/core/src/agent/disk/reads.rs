//! A disk's reads. They need no order among themselves, and no claim: a migration's destination
//! reads before the switch.

use baton_proto::{Answer, Op};

use super::{Disk, Errand};
use crate::agent::job::{JobKey, Part};
use crate::agent::limits::READ_TRIES_MAX;
use crate::agent::piece::Partial;
use crate::agent::{Context, IoError, Standing};

/// Why blocks are read, and how often they have arrived damaged.
#[derive(Default)]
pub struct Purpose {
    /// The write that needs the rest of its block. Without one, the read is a client's.
    pub partial: Option<Partial>,
    pub failures: u8,
}

impl Disk {
    /// Reads wait until the session is open, since until then writes from the agent's last run may
    /// still land. A fenced disk need not wait: the target decides whether it may still read.
    pub(super) fn start_read(&mut self) -> bool {
        if self.session.standing() == Standing::Opening {
            return false;
        }
        let Some((job, op)) = self.reads.pop_front() else { return false };
        self.queue.post(op, Errand::Read(job, Purpose::default()));
        true
    }

    pub(super) fn finish_read(
        &mut self,
        cx: &mut Context,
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
                return self.jobs.finish_piece(cx, job, Ok(Part::Differing(runs)));
            }
            Answer::Allocated(runs) => {
                return self.jobs.finish_piece(cx, job, Ok(Part::Allocated(runs)));
            }
            Answer::Refused(refusal) => Err(refusal.into()),
            Answer::Data(payload)
                if payload.data.len() == blocks.bytes() && payload.is_intact() =>
            {
                Ok(payload.data)
            }
            _ => {
                cx.stats.corrupt_reads += 1;
                purpose.failures += 1;
                if purpose.failures < READ_TRIES_MAX {
                    return self.queue.post(op, Errand::Read(job, purpose));
                }
                Err(IoError::Damaged)
            }
        };
        match purpose.partial {
            Some(partial) => self.finish_read_modify_write(cx, job, blocks, partial, data),
            None => self.jobs.finish_piece(cx, job, data.map(|data| Part::Data(blocks, data))),
        }
    }
}
