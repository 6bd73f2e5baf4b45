//! Calls the volumes whose turn has come: on a path, or at a store that was short of log.

use super::Shard;
use crate::replication::Replica;
use crate::store::Store;
use crate::tuning::REPLICAS_PER_TURN;

impl<S: Store + 'static> Shard<S> {
    pub(super) fn call_queues(&mut self) {
        self.cx.backlogs_mut().set_rationed(false);
        let (mut calls, mut followers) = (0, 0);
        loop {
            let may_resume = followers < REPLICAS_PER_TURN && self.cx.may_resume_appends();
            let may_call = !may_resume || self.cx.backlogs().is_targets_turn();
            if may_call && calls < REPLICAS_PER_TURN && self.call_next() {
                calls += 1;
            } else if may_resume {
                followers += 1;
                let volume = self.cx.backlogs_mut().pop().expect("one is waiting");
                self.with(volume, Replica::resume_appends);
            } else {
                break;
            }
        }
        let is_awaited = self.cx.is_log_awaited();
        self.cx.backlogs_mut().set_rationed(is_awaited);
    }

    /// Returns whether any path had a turn to give.
    fn call_next(&mut self) -> bool {
        if !self.cx.scheduler().may_call(true) {
            return false;
        }
        let is_drive_open = self.cx.may_admit_writes();
        let Some(call) = self.cx.scheduler_mut().call(is_drive_open) else { return false };
        if self.fetching(call.volume, |it, env| it.handle_call(env, call)) == Some(false) {
            self.with(call.volume, |replica, cx| replica.handle_call(cx, call));
        }
        true
    }
}
