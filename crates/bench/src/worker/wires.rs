//! What a worker's VMs share: connections, buffers, the clock and the counts.

use std::sync::{Arc, Weak};

use mio::Registry;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::connection::{Connection, Wire};
use super::engine::{Handle, Input};
use super::nbd::HEADROOM;
use super::{Answers, REDIAL_PAUSE};
use crate::clock::{Clock, Micros, NEVER};
use crate::history::{DiskHistory, Kind, Op, Outcome, Path, Purpose};
use crate::protocol::{Answer, Call, ProcessState, Progress};
use crate::stamp::{Author, Stamper};
use crate::traffic::{Access, Mix};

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
        let data_bytes = if kind == Kind::Write { length as usize } else { 0 };
        let (index, sent, total) = (disk.ops.len(), self.clock.now(), HEADROOM + data_bytes);
        if self.outgoing.len() < total {
            self.outgoing.resize(total, 0);
        }
        let data = &mut self.outgoing[HEADROOM..total];
        let author = Author { disk: tag, write: index as u32, host, time: sent };
        for (unit, i) in data.chunks_exact_mut(disk.unit as usize).zip(0..) {
            self.stamper.write(unit, offset + i * disk.unit, author);
        }
        let connection = &mut self.connections[link];
        connection.send(index, request.access, &mut self.outgoing[..total], &self.registry);
        disk.ops.push(request.into_op(connection.path, sent));
    }

    /// Dials on another thread until it succeeds, or nobody holds the URI any more.
    pub fn dial(&self, uri: &Arc<str>, mix: &Arc<Mix>, vm: usize, disk: usize, tenure: u32) {
        let (uri, mix, engine) = (Arc::downgrade(uri), mix.clone(), self.engine.clone());
        self.runtime.spawn(async move {
            while let Some(uri) = Weak::upgrade(&uri) {
                let mix = mix.clone();
                if let Ok(Ok(wire)) =
                    tokio::task::spawn_blocking(move || Wire::open(&uri, &mix.class)).await
                {
                    return engine.send(Input::Dialled { vm, disk, tenure, wire });
                }
                tokio::time::sleep(REDIAL_PAUSE).await;
            }
        });
    }
}
