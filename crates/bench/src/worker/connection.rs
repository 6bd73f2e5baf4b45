//! One NBD connection past its handshake, which never blocks.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use baton_nbd_client::wire::{REPLY_BYTES, Reply};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::history::Path;

pub struct Connection {
    stream: UnixStream,
    token: Token,
    pub vm: usize,
    pub disk: usize,
    pub path: Path,
    /// Its agent is being killed, so its end will be no error.
    pub is_doomed: bool,
    /// Each request's cookie, which is its op's index, and the data that its success brings.
    in_flight: Vec<(usize, usize)>,
    /// What the socket had no room for, and how much of the first has since gone. One buffer for
    /// all would have to be moved, and a deep queue's many MiB would hold up every VM on this
    /// thread.
    unsent: VecDeque<Vec<u8>>,
    sent: usize,
    /// The start of a reply whose rest has yet to arrive.
    partial: Vec<u8>,
}

impl Connection {
    pub fn new(
        stream: UnixStream,
        (vm, disk, path): (usize, usize, Path),
        token: Token,
        registry: &Registry,
    ) -> Self {
        let source = &mut SourceFd(&stream.as_raw_fd());
        registry.register(source, token, Interest::READABLE).expect("a socket can be polled");
        Self {
            stream,
            token,
            vm,
            disk,
            path,
            in_flight: Vec::new(),
            unsent: VecDeque::new(),
            sent: 0,
            partial: Vec::new(),
            is_doomed: false,
        }
    }

    pub fn in_flight(&self) -> impl ExactSizeIterator<Item = usize> {
        self.in_flight.iter().map(|(op, _)| *op)
    }

    pub fn send(&mut self, op: usize, request: &[u8], reply_bytes: usize, registry: &Registry) {
        self.in_flight.push((op, reply_bytes));
        let was_clear = self.unsent.is_empty();
        // A broken socket is dealt with when reading finds it so.
        let written = if was_clear { self.stream.write(request).unwrap_or(0) } else { 0 };
        if written < request.len() {
            self.unsent.push_back(request[written..].to_vec());
        }
        if was_clear && !self.unsent.is_empty() {
            self.watch(Interest::READABLE | Interest::WRITABLE, registry);
        }
    }

    pub fn flush(&mut self, registry: &Registry) {
        while let Some(first) = self.unsent.front() {
            self.sent += self.stream.write(&first[self.sent..]).unwrap_or(0);
            if self.sent < first.len() {
                break;
            }
            self.unsent.pop_front();
            self.sent = 0;
        }
        // A Unix socket reports room each time its peer reads, which would double the wake-ups.
        if self.unsent.is_empty() {
            self.watch(Interest::READABLE, registry);
        }
    }

    fn watch(&self, interest: Interest, registry: &Registry) {
        let source = &mut SourceFd(&self.stream.as_raw_fd());
        registry.reregister(source, self.token, interest).expect("it was registered");
    }

    /// Hands over each whole reply that has arrived, with its data. An error ends the connection.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        until_closed: bool,
        mut take: impl FnMut(Reply, &[u8]),
    ) -> io::Result<()> {
        loop {
            let count = match self.stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                read => read?,
            };
            if self.partial.is_empty() {
                self.partial = self.parse(&scratch[..count], &mut take)?.to_vec();
            } else {
                let mut bytes = std::mem::take(&mut self.partial);
                bytes.extend_from_slice(&scratch[..count]);
                let rest = self.parse(&bytes, &mut take)?;
                self.partial = if rest.len() == bytes.len() { bytes } else { rest.to_vec() };
            }
            if count < scratch.len() && !until_closed {
                return Ok(());
            }
        }
    }

    /// Returns the bytes that make no whole reply.
    fn parse<'a>(
        &mut self,
        mut bytes: &'a [u8],
        take: &mut impl FnMut(Reply, &[u8]),
    ) -> io::Result<&'a [u8]> {
        while let Some((header, rest)) = bytes.split_first_chunk::<REPLY_BYTES>() {
            let reply = Reply::decode(header).map_err(io::Error::other)?;
            let slot = self.in_flight().position(|op| op as u64 == reply.cookie);
            let slot = slot.ok_or_else(|| io::Error::other("a reply answers no request"))?;
            let length = if reply.error.is_none() { self.in_flight[slot].1 } else { 0 };
            let Some((data, rest)) = rest.split_at_checked(length) else { break };
            self.in_flight.remove(slot);
            take(reply, data);
            bytes = rest;
        }
        Ok(bytes)
    }
}
