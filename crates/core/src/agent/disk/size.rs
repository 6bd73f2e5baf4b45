//! How far a disk reaches.
//!
//! A controller tells the agent of each growth. But a migrating guest may have learnt of one at its source,
//! while its destination is cut off from the controllers. An NBD client keeps to the size that this agent has
//! told it, and a vhost-user guest does not. So the target is asked before such a guest's request is refused.

use baton_proto::limits::{BLOCK_BYTES, VOLUME_BLOCKS_MAX};
use baton_proto::{Answer, Blocks, Grant, Op};

use super::{Errand, Queue};
use crate::agent::job::Jobs;

const BLOCK: u64 = BLOCK_BYTES as u64;

#[derive(Default)]
pub struct Size {
    /// As a controller has said.
    bytes: u64,
    /// The same, or the end of a later block that the target has.
    reach: u64,
    /// How many are unanswered. No job is cut up meanwhile, so that they keep their order.
    questions: u32,
}

impl Size {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn grow(&mut self, bytes: u64) {
        (self.bytes, self.reach) = (self.bytes.max(bytes), self.reach.max(bytes));
    }

    pub fn reach(&self) -> u64 {
        self.reach
    }

    pub fn reaches(&self, end: u64) -> bool {
        end <= self.reach
    }

    pub fn is_asking(&self) -> bool {
        self.questions > 0
    }

    /// Asks whether the volume has grown as far as the job with this id needs. False if none can.
    #[cold]
    pub fn ask(&mut self, queue: &mut Queue, grant: Grant, id: u64, end: u64) -> bool {
        // The block that the known size ends in is there in any case.
        let block = ((end - 1) / BLOCK).max(self.bytes.div_ceil(BLOCK));
        if block >= VOLUME_BLOCKS_MAX {
            return false;
        }
        let blocks = Blocks { first: block as u32, count: 1 };
        queue.post(Op::Allocation { grant, blocks }, Errand::AskSize(id, blocks));
        self.questions += 1;
        true
    }

    #[cold]
    pub fn hear(&mut self, jobs: &mut Jobs, id: u64, blocks: Blocks, answer: &Answer) {
        self.questions -= 1;
        match *answer {
            // The job may have been cancelled.
            Answer::Refused(refusal) => {
                jobs.find(id).into_iter().for_each(|job| jobs.fail(job, refusal.into()))
            }
            _ => self.reach = self.reach.max(blocks.range().end * BLOCK),
        }
    }
}
