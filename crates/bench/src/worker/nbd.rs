//! One NBD connection past its handshake, which never blocks.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use baton_nbd_client::wire::{self, Command, REPLY_BYTES, Reply};
use baton_nbd_client::{Errno, Uri};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::history::Kind;
use crate::traffic::Access;

/// What a request's buffer leaves free before its data.
pub const HEADROOM: usize = wire::REQUEST_BYTES;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// Or as much as the system allows. The default is too small for one write of 256 KiB, whose tail
/// would then wait for another turn of the engine.
const SEND_BUFFER_BYTES: usize = 1 << 20;

pub struct Nbd {
    stream: UnixStream,
    /// What the socket had no room for, and how much of the first has since gone. One buffer for
    /// all would have to be moved, and a deep queue's many MiB would hold up every VM on this
    /// thread.
    unsent: VecDeque<Vec<u8>>,
    sent: usize,
    /// The start of a reply whose rest has yet to arrive.
    partial: Vec<u8>,
}

impl AsFd for Nbd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Nbd {
    /// It blocks.
    pub fn open(uri: &str) -> Result<Self, baton_nbd_client::Error> {
        let uri: Uri = uri.parse()?;
        let mut stream = UnixStream::connect(&uri.socket)?;
        stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        wire::handshake(&mut stream, &uri.export)?;
        stream.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)
            .map_err(io::Error::from)?;
        Ok(Self { stream, unsent: VecDeque::new(), sent: 0, partial: Vec::new() })
    }

    pub fn send(
        &mut self,
        cookie: u64,
        access: Access,
        request: &mut [u8],
        registry: (&Registry, Token),
    ) {
        let command = match access.kind {
            Kind::Read => Command::Read,
            Kind::Write => Command::Write,
            Kind::Flush => Command::Flush,
        };
        let header =
            wire::Request { command, cookie, offset: access.offset, length: access.length as u32 };
        request[..HEADROOM].copy_from_slice(&header.encode());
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

    pub fn flush(&mut self, registry: (&Registry, Token)) {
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

    fn watch(&self, interest: Interest, (registry, token): (&Registry, Token)) {
        let source = &mut SourceFd(&self.stream.as_raw_fd());
        registry.reregister(source, token, interest).expect("it was registered");
    }

    /// Hands over each whole reply that has arrived, with its data. An error ends the connection.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        until_closed: bool,
        in_flight: &mut Vec<(usize, usize)>,
        mut take: impl FnMut(usize, Result<&[u8], Errno>),
    ) -> io::Result<()> {
        loop {
            let count = match self.stream.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                read => read?,
            };
            if self.partial.is_empty() {
                self.partial = Self::parse(&scratch[..count], in_flight, &mut take)?.to_vec();
            } else {
                let mut bytes = std::mem::take(&mut self.partial);
                bytes.extend_from_slice(&scratch[..count]);
                let rest = Self::parse(&bytes, in_flight, &mut take)?;
                self.partial = if rest.len() == bytes.len() { bytes } else { rest.to_vec() };
            }
            if count < scratch.len() && !until_closed {
                return Ok(());
            }
        }
    }

    /// Returns the bytes that make no whole reply.
    fn parse<'a>(
        mut bytes: &'a [u8],
        in_flight: &mut Vec<(usize, usize)>,
        take: &mut impl FnMut(usize, Result<&[u8], Errno>),
    ) -> io::Result<&'a [u8]> {
        while let Some((header, rest)) = bytes.split_first_chunk::<REPLY_BYTES>() {
            let reply = Reply::decode(header).map_err(io::Error::other)?;
            let slot = in_flight.iter().position(|it| it.0 as u64 == reply.cookie);
            let slot = slot.ok_or_else(|| io::Error::other("a reply answers no request"))?;
            let length = if reply.error.is_none() { in_flight[slot].1 } else { 0 };
            let Some((data, rest)) = rest.split_at_checked(length) else { break };
            take(in_flight.remove(slot).0, reply.error.map_or(Ok(data), Err));
            bytes = rest;
        }
        Ok(bytes)
    }
}
