//! Threads that move an endpoint's bulk data, while its own thread would be full.
//!
//! Encrypting, copying and TCP are most of what a stream costs. So the endpoint lends a connection to
//! one of these threads, which writes what is waiting, reads what has come, and gives it back. All else
//! stays on the endpoint's thread. A connection is in one place at a time, so its messages keep their
//! order. See journal/io-threads.md.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use baton_proto::{Message, Time, Version};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{EventfdFlags, eventfd};

use crate::connection::{BATCH_BYTES, Connection, Scratch};
use crate::fault::Fault;
use crate::now;

/// Less than this is moved sooner than another thread is woken twice.
pub(crate) const BULK_BYTES: usize = BATCH_BYTES / 2;
/// A loan reads no more, since nothing that it has read is delivered until it ends.
const LOAN_READ_BYTES: usize = 4 * BATCH_BYTES;
/// An agent that moves bulk data for this share of the time is nearly full, with all else that it does.
const FULL: f64 = 0.4;
/// That is judged over this long.
const PERIOD: Duration = Duration::from_millis(10);

pub(crate) struct IoThreads {
    demand: Demand,
    threads: usize,
    threads_max: usize,
    /// How many connections have yet to be taken back.
    lent: usize,
    loans: Sender<(Token, Connection)>,
    shared: Arc<Shared>,
    returns: Receiver<thread::Result<Return>>,
}

struct Shared {
    loans: Mutex<Receiver<(Token, Connection)>>,
    returns: Sender<thread::Result<Return>>,
    /// It is written after each return. The poll is edge-triggered, so it is never read.
    signal: OwnedFd,
}

/// A connection that comes back, with what became of it.
pub(crate) struct Return {
    pub token: Token,
    pub connection: Connection,
    pub sent_bytes: usize,
    pub received_bytes: usize,
    pub messages: Vec<Message>,
    /// The latest that any of those was in.
    pub version: Option<Version>,
    pub result: Result<(), Fault>,
    took: Duration,
}

impl IoThreads {
    /// No thread starts until it is needed. The poll is woken with `token` whenever there is a [`Return`].
    pub fn new(threads_max: usize, registry: &Registry, token: Token) -> io::Result<Self> {
        let signal = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        registry.register(&mut SourceFd(&signal.as_raw_fd()), token, Interest::READABLE)?;
        let ((loans, waiting), (returned, returns)) = (mpsc::channel(), mpsc::channel());
        let shared = Arc::new(Shared { loans: Mutex::new(waiting), returns: returned, signal });
        let demand = Demand::default();
        Ok(Self { demand, threads: 0, threads_max, lent: 0, loans, shared, returns })
    }

    /// The endpoint's own thread has moved bulk data from then until now.
    pub fn note_own_work(&mut self, began: Time) {
        let ended = now();
        self.demand.note(ended, ended - began);
    }

    /// Returns whether the connection has been lent. If not, the caller moves its data.
    pub fn try_lend(&mut self, now: Time, token: Token, connection: &mut Connection) -> bool {
        if !self.demand.is_high(now) {
            return false;
        }
        if self.lent >= self.threads && self.threads < self.threads_max {
            let (shared, name) = (self.shared.clone(), format!("io-{}", self.threads));
            let spawned = thread::Builder::new().name(name).spawn(move || shared.serve());
            self.threads += usize::from(spawned.is_ok());
        }
        let Some(Ok(loan)) = (self.threads > 0).then(|| connection.lend()) else { return false };
        self.loans.send((token, loan)).expect("`shared` has the receiver");
        self.lent += 1;
        true
    }

    pub fn poll_return(&mut self, now: Time) -> Option<Return> {
        let next = (self.lent > 0).then(|| self.returns.try_recv().ok())??;
        let next = next.unwrap_or_else(|panic| resume_unwind(panic));
        self.lent -= 1;
        self.demand.note(now, next.took);
        Some(next)
    }

    #[cfg(test)]
    pub fn feign_demand(&mut self) {
        self.demand.high_until = crate::NEVER;
    }

    #[cfg(test)]
    pub fn counts(&self) -> (usize, usize) {
        (self.threads, self.lent)
    }
}

impl Shared {
    /// A thread's life, which ends with the endpoint's.
    fn serve(&self) {
        let mut scratch = Scratch::new();
        let next = || self.loans.lock().expect("no thread panics while it waits").recv();
        while let Ok((token, connection)) = next() {
            let moved = AssertUnwindSafe(|| move_data(token, connection, &mut scratch));
            let _ = self.returns.send(catch_unwind(moved));
            rustix::io::write(&self.signal, &1u64.to_ne_bytes())
                .expect("it would take ages to fill");
        }
    }
}

fn move_data(token: Token, mut connection: Connection, scratch: &mut Scratch) -> Return {
    let (began, mut sent_bytes, mut received_bytes) = (now(), 0, 0);
    let result = connection.write(scratch).and_then(|count| {
        sent_bytes = count;
        while connection.can_read() && received_bytes < LOAN_READ_BYTES {
            received_bytes += connection.read(scratch)?;
        }
        Ok(())
    });
    let (messages, version) = (std::mem::take(&mut scratch.messages), scratch.version.take());
    let took = now() - began;
    Return { token, connection, sent_bytes, received_bytes, messages, version, result, took }
}

/// How much time goes in moving bulk data, on whichever threads.
#[derive(Default)]
struct Demand {
    period_began: Time,
    worked: Duration,
    high_until: Time,
}

impl Demand {
    fn note(&mut self, now: Time, worked: Duration) {
        self.worked += worked;
        let period = now - self.period_began;
        if period >= PERIOD {
            if std::mem::take(&mut self.worked) >= period.mul_f64(FULL) {
                self.high_until = self.high_until.max(now + 2 * PERIOD);
            }
            self.period_began = now;
        }
    }

    fn is_high(&self, now: Time) -> bool {
        now < self.high_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_is_high_only_while_bulk_data_takes_much_of_the_time() {
        let (mut demand, mut now) = (Demand::default(), Time(0));
        let is_high_at_last = |worked_us| {
            for _ in 0..50 {
                now = now + Duration::from_millis(1);
                demand.note(now, Duration::from_micros(worked_us));
            }
            demand.is_high(now)
        };
        assert_eq!([300, 500, 2500, 300].map(is_high_at_last), [false, true, true, false]);
    }
}
