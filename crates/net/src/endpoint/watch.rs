//! Gives up lines that aren't getting anywhere. Only those in a handshake, or with bytes that may
//! not have arrived, are looked at.
//!
//! Silence alone proves nothing: the other process may be stopped or busy, and a new connection
//! would not help then. But its kernel still acknowledges what we send. If even that stops, packets
//! are being lost. TCP then waits ever longer between its tries, which can turn a 3 s glitch into a
//! 6 s stall, so it is quicker to dial again.

use std::mem;
use std::time::Duration;

use baton_proto::health::TcpSample;
use baton_proto::{Message, Party, Time};
use mio::Token;

use super::{BACKLOG_BYTES_MAX, Endpoint, Event, Line};
use crate::NEVER;
use crate::fault::Fault;
use crate::socket::Delivery;

pub(super) const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// Long, so that diallers don't fill the backlog of a process that is stopped.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
/// When the places for handshakes are all taken, perhaps by strangers who say nothing.
const CROWDED_HANDSHAKE_PATIENCE: Duration = Duration::from_millis(500);
/// Of all of a shard's or a controller's lines together. Over this, the one with the most is closed.
const TOTAL_BACKLOG_BYTES_MAX: usize = 2 * BACKLOG_BYTES_MAX;

#[derive(Default)]
pub(super) struct Watch {
    listed: bool,
    failing_since: Option<Time>,
}

impl Endpoint {
    pub(super) fn watch(&mut self, token: Token) {
        let line = self.lines.get_mut(&token).expect("only an open line is watched");
        if !mem::replace(&mut line.watch.listed, true) {
            self.watched.push(token);
        }
        self.sweep_at = self.sweep_at.min(self.now + SWEEP_INTERVAL);
    }

    pub(super) fn sweep(&mut self) {
        if self.now >= self.sweep_at {
            self.sweep_at = NEVER;
            self.inspect_watched();
            self.shed_backlog();
            if let (Party::Shard(_), Some(token)) = (self.me, self.hosts.worst_stopped(self.now)) {
                self.close(token, Fault::Overflow);
            }
            self.reassure_hosts();
        }
    }

    /// The hosts whose input is waiting for us.
    pub(super) fn hosts_kept_waiting(&self) -> impl Iterator<Item = &Token> {
        self.readable.hosts.iter().chain(self.hosts.asking())
    }

    fn inspect_watched(&mut self) {
        let patience =
            if self.is_crowded() { CROWDED_HANDSHAKE_PATIENCE } else { HANDSHAKE_PATIENCE };
        for token in mem::take(&mut self.watched) {
            let Some(line) = self.lines.get_mut(&token) else { continue };
            line.watch.listed = false;
            let inspection = line.connection.inspect();
            if inspection.as_ref().is_ok_and(|(_, sample)| sample.segments.sent > 0) {
                self.hosts.note_moved(self.now, token);
            }
            if let (Party::Shard(_), Some(Party::Shard(peer)), Ok((_, sample))) =
                (self.me, line.party(), &inspection)
            {
                self.events.push_back(Event::Sample(peer, *sample));
            }
            match inspection.map_err(Fault::from).and_then(|it| line.review(self.now, patience, it))
            {
                Ok(true) => self.watch(token),
                Ok(false) => {}
                Err(fault) => self.close(token, fault),
            }
        }
    }

    fn shed_backlog(&mut self) {
        let backlog = |token: &Token| self.lines[token].connection.backlog_bytes();
        if !matches!(self.me, Party::Host(_))
            && self.watched.iter().map(backlog).sum::<usize>() > TOTAL_BACKLOG_BYTES_MAX
            && let Some(worst) = self.watched.iter().copied().max_by_key(backlog)
        {
            self.close(worst, Fault::Overflow);
        }
    }

    /// A host that we aren't reading can't have its pings answered, and would think us dead.
    /// Hosts ping only shards.
    fn reassure_hosts(&mut self) {
        if !matches!(self.me, Party::Shard(_)) {
            return;
        }
        for token in self.hosts_kept_waiting().copied().collect::<Vec<_>>() {
            let idle = self.lines.get(&token).filter(|line| line.connection.backlog_bytes() == 0);
            if let Some(host) = idle.and_then(|line| line.party()) {
                self.send(host, Message::Pong);
            }
        }
    }
}

impl Line {
    /// Returns whether the line still needs watching.
    fn review(
        &mut self,
        now: Time,
        handshake_patience: Duration,
        (delivery, TcpSample { round_trip, .. }): (Delivery, TcpSample),
    ) -> Result<bool, Fault> {
        let is_up = self.party().is_some();
        // If there is something to read or to write, it is we who are slow.
        if !is_up && !self.to_read && !self.to_write && now - self.since > handshake_patience {
            return Err(Fault::SlowHandshake);
        }
        let failing_since = self.watch.failing_since.take().unwrap_or(now);
        let patience = 2 * round_trip + self.connection.loss().patience();
        match delivery {
            Delivery::Complete => Ok(!is_up || self.connection.backlog_bytes() > 0),
            Delivery::Pending => Ok(true),
            // The retransmission has had its chance.
            Delivery::Failing if now - failing_since > patience => Err(Fault::Lossy),
            Delivery::Failing => {
                self.watch.failing_since = Some(failing_since);
                Ok(true)
            }
        }
    }
}
