//! The work that is on no request's path. The [agenda](crate::agenda) says when there may be some.

use baton_proto::Time;

use super::Shard;
use crate::replication::Replica;
use crate::store::Store;
use crate::tuning::REPLICAS_PER_TURN;

impl<S: Store + 'static> Shard<S> {
    /// Does what is due, each kind of work within its budget.
    #[inline(never)]
    pub(super) fn do_chores(&mut self) {
        self.keep_in_touch();
        self.ring_alarms();
        self.start_repairs();
        self.fetch();
        self.take_census();
        // These wait for the store, which may do something in any turn.
        let awaits_store = self.fills.awaits_store()
            || self.fetcher.awaits_store()
            || self.next_report <= self.cx.now;
        match awaits_store {
            true => self.cx.agenda.stir(),
            false => self.cx.agenda.rest_until(self.next_chore()),
        }
    }

    /// It may have passed.
    #[inline(never)]
    pub(super) fn next_chore(&self) -> Time {
        let cx = &self.cx;
        let is_ready = cx.repairs().may_start() || self.census.is_some();
        let times = [
            is_ready.then_some(cx.now),
            cx.agenda.poll_timeout(cx.now),
            cx.peers.poll_timeout(),
            self.fills.next_at(),
            self.fetcher.poll_timeout(),
        ];
        times.into_iter().flatten().fold(self.next_heartbeat, Time::min)
    }

    fn ring_alarms(&mut self) {
        for _ in 0..REPLICAS_PER_TURN {
            let Some((at, volume)) = self.cx.agenda.pop_alarm(self.cx.now) else { break };
            if self.restarts.is_due(self.cx.now, volume) {
                self.load(volume);
            }
            self.with(volume, |replica, cx| replica.handle_alarm(cx, at));
        }
    }

    fn start_repairs(&mut self) {
        for _ in 0..REPLICAS_PER_TURN {
            let Some(volume) = self.cx.repairs_mut().pop() else { break };
            self.with(volume, Replica::repair_next);
        }
    }
}
