//! What a worker's VMs share: connections, buffers, the clock and the counts.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_nbd_client::Uri;
use baton_nbd_client::wire::{self, Command, REQUEST_BYTES};
use mio::Registry;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::connection::Connection;
use super::engine::{Handle, Input};
use super::{Answers, REDIAL_PAUSE};
use crate::clock::{Clock, Micros, NEVER};
use crate::history::{DiskHistory, Kind, Op, Outcome, Path, Purpose};
use crate::protocol::{Answer, Call, ProcessState, Progress};
use crate::stamp::{Author, Stamper};
use crate::traffic::Access;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// Or as much as the system allows. The default is too small for one write of 256 KiB, whose tail
/// would then wait for another turn of the engine.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// Something that a VM wants done.
#[derive(Clone, Copy)]
pub struct Request {
    pub access: Access,
    pub purpose: Purpose,
    pub due: Micros,
}

impl Request {
    pub fn into_op(self, path: Path, sent: Micros) -> Op {
        let Self { access, purpose, due } = self;
        let outcome = Outcome::Unanswered;
        Op { access, purpose, path, due, sent, answered: NEVER, outcome, seen: 0..0 }
    }
}

pub struct Wires {
    pub clock: Clock,
    pub registry: Registry,
    pub connections: Slab<Connection>,
    pub stamper: Stamper,
    pub progress: Progress,
    /// Each host that is stopped or killed, and since when.
    pub away: FxHashMap<usize, (ProcessState, Micros)>,
    /// Pending requests of a fill or a read-back.
    pub sweeping: usize,
    pub outgoing: Vec<u8>,
    pub answers: Answers,
    pub engine: Handle,
    pub runtime: tokio::runtime::Handle,
}

impl Wires {
    pub fn state(&self, host: usize) -> ProcessState {
        self.away.get(&host).map_or(ProcessState::Up, |(state, _)| *state)
    }

    pub fn answer(&self, call: Call, answer: Answer) {
        let _ = self.answers.send((call, answer));
    }

    /// A request that is due now. It is pending until it is retired.
    pub fn request(&mut self, access: Access, purpose: Purpose) -> Request {
        self.progress.pending += 1;
        Request { access, purpose, due: self.clock.now() }
    }

    pub fn retire(&mut self, op: &Op) {
        self.progress.pending -= 1;
        self.progress.answered += 1;
        match op.purpose {
            Purpose::Load => self.progress.latencies.record(op.access.kind, op.answered - op.due),
            Purpose::Fill | Purpose::ReadBack => self.sweeping -= 1,
            _ => {}
        }
    }

    /// Sends a request on a connection, and enters it in its disk's history.
    pub fn send(
        &mut self,
        link: usize,
        request: Request,
        disk: &mut DiskHistory,
        tag: u64,
        host: usize,
    ) {
        let Access { kind, offset, length } = request.access;
        let (command, data_bytes, reply_bytes) = match kind {
            Kind::Read => (Command::Read, 0, length as usize),
            Kind::Write => (Command::Write, length as usize, 0),
            Kind::Flush => (Command::Flush, 0, 0),
        };
        let (index, sent, total) = (disk.ops.len(), self.clock.now(), REQUEST_BYTES + data_bytes);
        if self.outgoing.len() < total {
            self.outgoing.resize(total, 0);
        }
        let (header, data) = self.outgoing[..total].split_at_mut(REQUEST_BYTES);
        let (cookie, length) = (index as u64, length as u32);
        header.copy_from_slice(&wire::Request { command, cookie, offset, length }.encode());
        let author = Author { disk: tag, write: index as u32, host, time: sent };
        for (unit, i) in data.chunks_exact_mut(disk.unit as usize).zip(0..) {
            self.stamper.write(unit, offset + i * disk.unit, author);
        }
        let connection = &mut self.connections[link];
        connection.send(index, &self.outgoing[..total], reply_bytes, &self.registry);
        disk.ops.push(request.into_op(connection.path, sent));
    }

    /// Dials on another thread until it succeeds, or nobody holds the URI any more.
    pub fn dial(&self, uri: &Arc<str>, vm: usize, disk: usize, tenure: u32) {
        let (uri, engine) = (Arc::downgrade(uri), self.engine.clone());
        self.runtime.spawn(async move {
            while let Some(uri) = Weak::upgrade(&uri) {
                if let Ok(Ok(stream)) = tokio::task::spawn_blocking(move || open(&uri)).await {
                    return engine.send(Input::Dialled { vm, disk, tenure, stream });
                }
                tokio::time::sleep(REDIAL_PAUSE).await;
            }
        });
    }
}

fn open(uri: &str) -> Result<UnixStream, baton_nbd_client::Error> {
    let uri: Uri = uri.parse()?;
    let mut stream = UnixStream::connect(&uri.socket)?;
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    wire::handshake(&mut stream, &uri.export)?;
    stream.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)
        .map_err(io::Error::from)?;
    Ok(stream)
}
