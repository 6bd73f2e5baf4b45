//! An endpoint whose lines, once they are up, are served by an io_uring instead of the poll.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use io_uring::squeue;

use super::Endpoint;
use crate::ring::{Done, Ring};

impl Endpoint {
    /// To be called on the thread that will use it, before any line is up.
    pub fn use_ring(&mut self, poll: RawFd) -> io::Result<()> {
        self.ring = Some(Ring::new(poll)?);
        Ok(())
    }

    pub fn has_ring(&self) -> bool {
        self.ring.is_some()
    }

    /// Queues an operation of the caller's own, whose `user_data` is below 2⁵⁶.
    ///
    /// # Safety
    ///
    /// All that the entry points to must stay valid until [`enter`](Self::enter) has finished it.
    pub unsafe fn push_guest(&mut self, entry: squeue::Entry) {
        // SAFETY: the caller has promised it.
        unsafe { self.ring.as_mut().expect("it has a ring").push(entry) }
    }

    /// Takes the place of waiting on the poll. Returns whether the poll has events.
    pub fn enter(
        &mut self,
        timeout: Option<Duration>,
        mut finish_guest: impl FnMut(u64, i32),
    ) -> io::Result<bool> {
        let Self { ring, lines, readable, writable, .. } = self;
        let ring = ring.as_mut().expect("it has a ring");
        ring.enter(timeout)?;
        let mut has_events = false;
        while ring.reap(|done| match done {
            Done::Received { token, bytes, is_last, is_closed } => {
                let Some(line) = lines.get_mut(&token) else { return };
                line.connection.handle_received(bytes, is_last, is_closed);
                line.schedule(token, readable, writable);
            }
            Done::Sent { token, is_closed } => {
                let Some(line) = lines.get_mut(&token) else { return };
                line.connection.handle_sent(is_closed);
                line.schedule(token, readable, writable);
            }
            Done::Poll => has_events = true,
            Done::Guest { user_data, result } => finish_guest(user_data, result),
        }) {}
        for token in &readable.hosts {
            if lines.get_mut(token).is_some_and(|line| line.connection.must_stop_receiving()) {
                ring.stop_receiving(*token);
            }
        }
        Ok(has_events)
    }
}
