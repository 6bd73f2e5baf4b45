//! A VM's connection to one disk, by either front end. Once it is made, it never blocks.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use baton_nbd_client::Errno;
use baton_vhost_client::{Answer, Device, Guest, Request, Shape};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::nbd::Nbd;
use crate::history::{Kind, Path};
use crate::traffic::Access;
use crate::workload::{Class, FrontEnd, MIB};

/// Beyond a disk's depth: the probes of a move, and a zombie's requests.
const SPARE_SLOTS: usize = 16;
const QUEUE_SIZE_MAX: usize = 1024;

pub enum Wire {
    Nbd(Nbd),
    VhostUser(Box<(Guest, Device)>),
}

impl Wire {
    /// It blocks.
    pub fn open(export: &str, class: &Class) -> io::Result<Self> {
        if class.front_end == FrontEnd::Nbd {
            return Nbd::open(export).map(Self::Nbd).map_err(io::Error::other);
        }
        let queue_size = (class.depth + SPARE_SLOTS).next_power_of_two().min(QUEUE_SIZE_MAX) as u16;
        let request_bytes_max = class.sizes().map(|it| it.0).fold(MIB, u64::max);
        let guest = Guest::new(Shape { queues: 1, queue_size, request_bytes_max })?;
        let mut device = Device::connect(export)?;
        device.size_bytes().and_then(|_| device.start(&guest))?;
        Ok(Self::VhostUser(Box::new((guest, device))))
    }
}

pub struct Connection {
    wire: Wire,
    token: Token,
    pub vm: usize,
    pub disk: usize,
    pub path: Path,
    /// Its agent is being killed, so its end will be no error.
    pub is_doomed: bool,
    /// Each request's cookie, which is its op's index, and the data that its success brings.
    in_flight: Vec<(usize, usize)>,
}

impl Connection {
    pub fn new(
        wire: Wire,
        (vm, disk, path): (usize, usize, Path),
        token: Token,
        registry: &Registry,
    ) -> Self {
        let sources = match &wire {
            Wire::Nbd(nbd) => vec![nbd.as_fd().as_raw_fd()],
            Wire::VhostUser(both) => vec![both.0.interrupt(0), both.1.as_fd().as_raw_fd()],
        };
        for source in &sources {
            registry
                .register(&mut SourceFd(source), token, Interest::READABLE)
                .expect("it can be polled");
        }
        Self { wire, token, vm, disk, path, is_doomed: false, in_flight: Vec::new() }
    }

    /// A vhost-user connection outlives its agent.
    pub fn ends_with_its_agent(&self) -> bool {
        matches!(self.wire, Wire::Nbd(_))
    }

    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = usize> {
        self.in_flight.iter().map(|(op, _)| *op)
    }

    pub fn has_room(&self) -> bool {
        match &self.wire {
            Wire::Nbd(_) => true,
            Wire::VhostUser(both) => both.0.has_room(0),
        }
    }

    /// `buffer` has room for [`HEADROOM`](super::nbd::HEADROOM), and then a write's data.
    pub fn send(&mut self, op: usize, access: Access, buffer: &mut [u8], registry: &Registry) {
        let Access { kind, offset, length } = access;
        self.in_flight.push((op, if kind == Kind::Read { length as usize } else { 0 }));
        match &mut self.wire {
            Wire::Nbd(nbd) => nbd.send(op as u64, access, buffer, (registry, self.token)),
            Wire::VhostUser(both) => {
                let request = match kind {
                    Kind::Read => Request::Read { offset, length: length as usize },
                    Kind::Write => Request::Write { offset, data: &buffer[super::nbd::HEADROOM..] },
                    Kind::Flush => Request::Flush,
                };
                both.0.submit(0, op as u64, request);
            }
        }
    }

    pub fn flush(&mut self, registry: &Registry) {
        if let Wire::Nbd(nbd) = &mut self.wire {
            nbd.flush((registry, self.token));
        }
    }

    /// Hands over each op that has been answered, with its data. An error ends the connection.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        is_closing: bool,
        mut take: impl FnMut(usize, Result<&[u8], Errno>),
    ) -> io::Result<()> {
        let guest = match &mut self.wire {
            Wire::Nbd(nbd) => return nbd.receive(scratch, is_closing, &mut self.in_flight, take),
            Wire::VhostUser(both) => &mut both.0,
        };
        while let Some(Answer { cookie, result }) = guest.poll(0) {
            self.in_flight.retain(|it| it.0 as u64 != cookie);
            take(cookie as usize, result.as_deref().or(Err(Errno::IO)));
        }
        if is_closing { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }
}
