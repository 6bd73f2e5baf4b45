//! Runs a node's shards on as few threads as their load needs.
//!
//! Waking a thread costs more than most turns do. So each shard has a thread of its own, but while
//! its load is light it is the guest of another shard's thread, and its own sleeps. A thread that
//! has been busy for a [`BURST`] sends all of its guests home. A guest that is kept waiting, as when
//! that thread has lost its CPU, is fetched home by its own.

mod packing;
mod spacing;

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use baton_net::{Poller, now};
use baton_proto::Time;
use baton_proto::limits::HEARTBEAT_INTERVAL;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{EventfdFlags, eventfd};

pub use self::packing::PACKED;
use self::packing::{Load, Packing};
use self::spacing::Spacing;
use crate::Error;
use crate::config::CORES_MAX;

/// The tokens below this are those of guests.
pub const FIRST_TOKEN: usize = CORES_MAX as usize;
/// How often a guest's own thread looks whether it is kept waiting.
const WATCH: Duration = HEARTBEAT_INTERVAL;
pub const BURST: Duration = Duration::from_millis(2);

/// An event loop whose turns any thread can take.
pub trait Turns {
    fn poller(&mut self) -> &mut Poller;

    /// Waits for events until `deadline`, and returns whether it has any of its own. The tokens
    /// below [`FIRST_TOKEN`] go to `guest`.
    fn wait(&mut self, deadline: Time, guest: impl FnMut(usize)) -> io::Result<bool>;

    /// Waits until `end` for its drives alone, and returns whether they have finished something.
    fn await_drives(&mut self, end: Time) -> io::Result<bool>;

    /// Whether a client waits for answers before it asks for more, so that a gap would slow it down.
    fn is_awaited(&self, now: Time) -> bool;

    /// Returns when the next is due, even with no event.
    fn turn(&mut self) -> Result<Time, Error>;
}

pub struct Threads<T> {
    shards: Vec<Shard<T>>,
    packing: Mutex<Packing>,
}

struct Shard<T> {
    registry: Registry,
    /// It is always readable, so whichever thread is given it wakes once.
    knock: OwnedFd,
    /// The shard, while it is a guest.
    visit: Mutex<Option<Visit<T>>>,
    is_sent_home: Condvar,
}

struct Visit<T> {
    turns: T,
    due: Time,
    /// `None` once it has been sent home.
    thread: Option<usize>,
}

/// What a thread knows of a guest without a lock.
struct Guest {
    index: usize,
    due: Time,
}

impl<T: Turns> Threads<T> {
    /// Takes each shard's registry.
    pub fn new<'a>(registries: impl Iterator<Item = &'a Registry>) -> io::Result<Self> {
        let shard = |registry: &Registry| {
            Ok(Shard {
                registry: registry.try_clone()?,
                knock: eventfd(1, EventfdFlags::CLOEXEC)?,
                visit: Mutex::new(None),
                is_sent_home: Condvar::new(),
            })
        };
        let shards = registries.map(shard).collect::<io::Result<Vec<_>>>()?;
        Ok(Self { packing: Mutex::new(Packing::new(shards.len())), shards })
    }

    /// The life of the shard's own thread.
    pub fn run(&self, index: usize, mut own: T) -> Result<Infallible, Error> {
        loop {
            let thread = self.work(index, &mut own)?;
            own = self.visit(index, own, thread)?;
        }
    }

    /// Takes turns until another thread has room for the shard, and returns that one.
    fn work(&self, thread: usize, own: &mut T) -> Result<usize, Error> {
        let (mut guests, mut due, mut load) = (Vec::<Guest>::new(), now(), Load::new(now()));
        let mut spacing = Spacing::default();
        loop {
            let deadline = guests.iter().map(|guest| guest.due).fold(due, Time::min);
            let idle_at = now();
            let gap_end = spacing.gap_end(idle_at, deadline);
            let gap_end = gap_end.filter(|_| guests.is_empty() && !own.is_awaited(idle_at));
            let is_in_gap = gap_end.map_or(Ok(false), |end| own.await_drives(end))?;
            let has_events = is_in_gap
                || own.wait(deadline, |index| {
                    guests.retain(|guest| guest.index != index);
                    guests.push(Guest { index, due: Time(0) });
                })?;
            let woke = now();
            if !is_in_gap {
                spacing.note_look(woke);
            }
            if has_events || due <= woke {
                due = own.turn()?;
            }
            for at in (0..guests.len()).rev() {
                if guests[at].due <= woke {
                    match self.serve(thread, own, guests[at].index)? {
                        Some(due) => guests[at].due = due,
                        None => _ = guests.swap_remove(at),
                    }
                }
            }
            load.note_work(woke, now());
            if load.is_bursting() {
                guests.drain(..).for_each(|guest| self.send_home(thread, guest.index));
            }
            let Some(share) = load.take_share() else { continue };
            spacing.note_share(share);
            if let Some(other) = lock(&self.packing).report(thread, share) {
                return Ok(other);
            }
        }
    }

    /// Gives a guest its turn, unless it has left.
    fn serve(&self, thread: usize, own: &mut T, index: usize) -> Result<Option<Time>, Error> {
        let mut visit = lock(&self.shards[index].visit);
        let Some(visit) = visit.as_mut().filter(|it| it.thread == Some(thread)) else {
            return Ok(None);
        };
        visit.turns.wait(Time(0), drop)?;
        visit.due = visit.turns.turn()?;
        own.poller().note_guest(visit.turns.poller());
        Ok(Some(visit.due))
    }

    fn send_home(&self, thread: usize, index: usize) {
        let shard = &self.shards[index];
        if let Some(visit) = &mut *lock(&shard.visit) {
            visit.thread.take_if(|it| *it == thread);
        }
        shard.is_sent_home.notify_one();
    }

    /// Sleeps while the shard is the guest of `thread`.
    fn visit(&self, index: usize, mut turns: T, thread: usize) -> io::Result<T> {
        let (shard, theirs) = (&self.shards[index], &self.shards[thread].registry);
        let sources: [RawFd; 2] = [turns.poller().registry().as_raw_fd(), shard.knock.as_raw_fd()];
        let mut visit = lock(&shard.visit);
        *visit = Some(Visit { turns, due: now(), thread: Some(thread) });
        for source in &sources {
            theirs.register(&mut SourceFd(source), Token(index), Interest::READABLE)?;
        }
        let is_over = |it: &mut Visit<T>| it.thread.is_none() || now() - it.due > BURST;
        let turns = loop {
            if let Some(Visit { turns, .. }) = visit.take_if(is_over) {
                break turns;
            }
            visit = shard.is_sent_home.wait_timeout(visit, WATCH).expect(NO_PANIC).0;
        };
        drop(visit);
        sources.iter().try_for_each(|source| theirs.deregister(&mut SourceFd(source)))?;
        lock(&self.packing).note_return(index);
        Ok(turns)
    }
}

const NO_PANIC: &str = "a thread's panic ends the node";

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(NO_PANIC)
}

#[cfg(test)]
mod tests;
