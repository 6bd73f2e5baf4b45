//! Lasting connections: a guest's NBD connection outlives a crash of its agent (journal/lasting-connections.md).
//!
//! ```text
//!  guest ◀── socket ──▶ agent ──▶ record          the holder only keeps the socket and the record open
//! ```
//!
//! The agent keeps the connection's unanswered requests and unsent replies in a [`Record`]. Its successor gets the
//! socket and the record from the [`holder`], sends those replies, and replays those requests in their order.
//!
//! Two kinds of client need that. A block device would resend its requests late, behind newer ones. A QEMU with no
//! `reconnect-delay` would pause its guest. Any other client is better served by a connection that closes.

mod holder;
mod record;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{io, thread};

use tracing::warn;

use self::holder::Line;
pub use self::holder::{Connection, HOLDER_VERB, run_holder};
pub use self::record::Record;
use crate::sockets::Sockets;

/// The socket's copy, the record's, and the one that goes with its mapping.
const DESCRIPTORS_PER_LEASE: usize = 3;
const START_RETRY: Duration = Duration::from_secs(1);

enum Order {
    /// With its export's name, if it may be a QEMU that dials again by itself.
    Keep(u64, Connection, Option<String>),
    Release(u64),
    LookAtLine,
}

impl Connection {
    pub fn is_device(&self) -> bool {
        record::Flags::of(&self.record).is_device
    }
}

/// The agent's end. A thread does the talking, and starts a holder whenever one is needed.
pub struct Holder(Rc<Sender<Order>>);

/// The holder keeps a connection until this is dropped.
pub struct Lease(Rc<Sender<Order>>, u64);

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.send(Order::Release(self.1)).ok();
    }
}

impl Holder {
    /// With the connections that an earlier agent has left. Call it before any export's socket listens.
    pub fn start(sockets: &Sockets) -> io::Result<(Self, Vec<Connection>)> {
        let path = sockets.folder().join(format!("holder.{}.sock", sockets.cluster_tag()));
        let ((orders, inbox), mut left) = (mpsc::channel(), Vec::new());
        let line = Line::dial(&path).ok().filter(|it| it.list(&mut left).is_ok());
        let mut agent = Link { path, line: None, orders: orders.clone(), kept: BTreeMap::new() };
        line.map(|it| agent.adopt(it)).transpose()?;
        thread::Builder::new().name("holder".into()).spawn(move || agent.run(&inbox))?;
        Ok((Self(Rc::new(orders)), left))
    }

    /// If `export` is given, and its client turns out to dial again by itself, the record is declined.
    pub fn keep(&self, connection: Connection, export: Option<String>) -> io::Result<Lease> {
        let id = rustix::fs::fstat(&connection.socket)?.st_ino;
        self.0.send(Order::Keep(id, connection, export)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(Lease(self.0.clone(), id))
    }

    pub fn descriptors(&self) -> usize {
        DESCRIPTORS_PER_LEASE * (Rc::strong_count(&self.0) - 1)
    }
}

struct Link {
    path: PathBuf,
    line: Option<Line>,
    orders: Sender<Order>,
    /// For the next holder, if this one is killed.
    kept: BTreeMap<u64, Connection>,
}

impl Link {
    fn run(mut self, inbox: &Receiver<Order>) {
        let mut has_warned = false;
        loop {
            if self.line.is_none() && !self.kept.is_empty() {
                let started = Line::start_holder(&self.path).and_then(|it| self.adopt(it));
                if let Some(error) = started.as_ref().err().filter(|_| !has_warned) {
                    warn!(%error, "can't start the holder, so a crash would close guests' connections");
                }
                has_warned = started.is_err();
            }
            let lacks_holder = self.line.is_none() && !self.kept.is_empty();
            match inbox.recv_timeout(if lacks_holder { START_RETRY } else { Duration::MAX }) {
                Ok(order) => self.take(order),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn adopt(&mut self, line: Line) -> io::Result<()> {
        self.kept.iter().try_for_each(|(id, connection)| line.keep(*id, connection))?;
        let (await_loss, orders, since) =
            (line.watch()?, self.orders.clone(), std::time::Instant::now());
        thread::Builder::new().name("holder".into()).spawn(move || {
            await_loss();
            // In case each holder ends as it starts.
            thread::sleep(START_RETRY.saturating_sub(since.elapsed()));
            orders.send(Order::LookAtLine).ok();
        })?;
        self.line = Some(line);
        Ok(())
    }

    fn take(&mut self, order: Order) {
        match order {
            Order::Keep(_, it, Some(export)) if crate::redial::will_redial(&it.socket, &export) => {
                record::decline(&it.record);
            }
            Order::Keep(id, connection, _) => {
                self.line.take_if(|line| line.keep(id, &connection).is_err());
                self.kept.insert(id, connection);
            }
            Order::Release(id) => {
                self.kept.remove(&id);
                self.line.take_if(|line| line.release(id).is_err());
            }
            Order::LookAtLine => _ = self.line.take_if(|line| line.is_lost()),
        }
    }
}
