//! The questions that a controller carries to a node which can't start, and its answers.

use baton_proto::relay::{Answer, Question};
use baton_proto::{NodeId, VolumeId};

use super::Shard;
use crate::store::Store;

/// So that the answers hold up no I/O for long.
const PAGE_QUESTIONS: usize = 256;

impl<S: Store + 'static> Shard<S> {
    /// A page ends between two volumes.
    pub fn open_questions(&self, to: NodeId, after: VolumeId) -> Vec<Question> {
        let mut page = Vec::new();
        for replica in self.cx.identity.doubts_after(after).filter_map(|it| self.replicas.get(&it))
        {
            page.extend(replica.open_questions(&self.cx).into_iter().filter(|it| it.to.node == to));
            if page.len() >= PAGE_QUESTIONS {
                break;
            }
        }
        page
    }

    pub(super) fn take_answer(&mut self, answer: Answer) {
        if answer.question.disk != self.cx.identity.disk() {
            return;
        }
        match answer.marks.iter().all(|&mark| self.cx.identity.bears(mark)) {
            true => {
                self.with(answer.question.volume, |it, cx| it.handle_relayed_answer(cx, answer))
            }
            false => self.quarantine(),
        }
    }
}
