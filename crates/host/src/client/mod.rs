//! One NBD client's connection.
//!
//! Linux may read no reply until it has sent its next request: its timeout handler holds a lock that its receiver
//! needs, and waits for its sender. So unread replies hold up only a client's reads, and its other requests pass those.

mod guest;
mod handover;
mod lasting;
mod refusal;
mod resends;
#[cfg(test)]
mod tests;

use std::cell::{Cell, OnceCell};
use std::io;
use std::os::fd::AsFd;
use std::rc::Rc;

use baton_core::agent::{Completion, IO_BYTES_MAX};
use baton_proto::{Generation, VolumeId};
use bytes::{Buf, Bytes};
use mio::net::UnixStream;
use mio::{Interest, Registry, Token};
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};

pub use self::handover::Saved;
use self::lasting::Lasting;
pub use self::refusal::Refusal;
pub use self::resends::{Resends, SETTLING_TIME};
use crate::last_write::LastWrite;
use crate::nbd::{Command, Errno, Handshake, Knock, Offered, Outbox, ProtocolError};
use crate::nbd::{REQUEST_BYTES, Request, Step, Terms, decode_request};

/// A client that leaves this much of its replies unread is *backlogged*, as is one that leaves any while its
/// attachment is crowded. Its reads are deferred.
const UNSENT_BYTES_MAX: usize = 2 * 1024 * 1024;
/// The most requests that a kernel block device has outstanding.
const DEVICE_TAGS: usize = 128;
/// A backlogged client is no longer read from once its deferred reads, or its replies' headers, take this much.
/// A block device never gets there.
const BACKLOG_HEADER_BYTES_MAX: usize = (DEVICE_TAGS + 1) * REQUEST_BYTES;
/// The data of a device's unanswered writes, which are kept in case they lack room. It may have one request more.
const KEPT_BYTES_MAX: usize = 16 * 1024 * 1024;
/// While one attachment's clients hold this much between them, each may have only one request. That
/// may take half of what is left of as much again, or be short.
const HELD_BYTES_MAX: usize = 2 * IO_BYTES_MAX as usize;
const SHORT_BYTES_MAX: usize = 128 * 1024;

/// What an attachment's clients have in common.
#[derive(Default)]
pub struct Shared {
    /// What they hold outside the agent's window: writes that are still arriving, and replies that
    /// have not been read. A block device is left out, since it must not wait for memory that its replies hold.
    held_bytes: Cell<usize>,
    /// When one of them last sent a write or a trim.
    pub written_at: LastWrite,
}

impl Shared {
    pub fn new(written_at: LastWrite) -> Self {
        Self { written_at, ..Self::default() }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Where a client's requests go.
pub trait Intake {
    fn has_room(&self, volume: VolumeId) -> bool;
    /// The request is answered later, through [`Client::reply`].
    fn take(&mut self, terms: &Terms, request: Request, data: Bytes);
}

#[derive(Clone, Serialize, Deserialize)]
enum Phase {
    Handshake(Handshake),
    Transmission(Terms),
}

/// A block device's connection is lent to the process that grows it.
#[derive(Clone, Copy, PartialEq)]
pub enum Loan {
    /// It takes only those requests that it has begun to read.
    Draining,
    Lent,
}

pub struct Client {
    pub generation: Generation,
    pub is_device: bool,
    pub loan: Option<Loan>,
    pub process: Option<Pid>,
    is_guest: OnceCell<bool>,
    /// It has chosen its disk, and no other client has had that one open since.
    pub is_alone: bool,
    /// Set while its guest seems to be paused for want of room.
    pub refusal: Option<Refusal>,
    /// It has been decided whether its connection is to last.
    pub is_vetted: bool,
    lasting: Option<Box<Lasting>>,
    /// The unanswered writes that an agent may have carried out before it crashed.
    pub replayed: Vec<Request>,
    /// Set while its requests wait for those that the kernel has yet to resend.
    pub resends: Option<Box<Resends>>,
    stream: UnixStream,
    phase: Phase,
    /// Read from the socket, but not yet taken: part of a message, or requests that lack room.
    unread: Vec<u8>,
    /// `unread` starts with so many bytes of deferred reads. Only reads are unread while a write is arriving.
    deferred_bytes: usize,
    /// The rest of `unread` may hold a whole message.
    is_held_up: bool,
    /// A write whose data is still arriving, straight into the buffer that will be sent on.
    receiving: Option<(Request, Vec<u8>)>,
    /// The socket may have more to read.
    is_readable: bool,
    /// The client has shut its side, and no further event will say so.
    is_shut: bool,
    /// It has sent all that it will, and is closed once that is answered.
    is_leaving: bool,
    /// It has hung up after an orderly disconnect, and is kept until its last writes are taken.
    is_gone: bool,
    unanswered: usize,
    /// The data of those that are writes.
    unanswered_bytes: usize,
    outbox: Outbox,
    awaits_writable: bool,
    pub shared: Rc<Shared>,
    /// Its own part of what the attachment's clients hold.
    held_bytes: usize,
    /// How often it has been found holding memory since it last moved a byte.
    idle_reviews: u32,
    knock: Knock,
}

/// The process that has connected, unless it is in a namespace that we can't see.
pub fn peer_of(stream: &impl AsFd) -> Option<Pid> {
    Pid::from_raw(getsockopt(stream, PeerCredentials).ok()?.pid())
}

/// Asks the kernel, since an event may be out of date.
pub fn has_hung_up(stream: &impl AsFd) -> bool {
    socket_reports(stream, PollFlags::HUP)
}

/// A hang-up or an error counts too.
fn socket_reports(stream: &impl AsFd, flags: PollFlags) -> bool {
    let mut socket = [PollFd::new(stream, flags)];
    rustix::io::retry_on_intr(|| poll(&mut socket, Some(&Timespec::default()))) != Ok(0)
}

/// Of the request that `input` starts with, if it has one.
fn command_of(input: &[u8]) -> Option<Command> {
    Some(decode_request(input).ok()??.command)
}

impl Drop for Client {
    fn drop(&mut self) {
        self.shared.held_bytes.update(|all| all - self.held_bytes);
        // The holder has it open too. A panic is a crash like any other.
        if self.is_lasting() && !std::thread::panicking() {
            self.hang_up();
        }
    }
}

impl Client {
    pub fn new(
        generation: Generation,
        mut stream: UnixStream,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        registry.register(&mut stream, token, Interest::READABLE)?;
        let mut outbox = Outbox::default();
        Ok(Self {
            generation,
            is_device: false,
            loan: None,
            process: peer_of(&stream),
            is_guest: OnceCell::new(),
            is_alone: false,
            refusal: None,
            is_vetted: false,
            lasting: None,
            replayed: Vec::new(),
            resends: None,
            stream,
            phase: Phase::Handshake(Handshake::greet(&mut outbox.headers)),
            unread: Vec::new(),
            deferred_bytes: 0,
            is_held_up: false,
            receiving: None,
            is_readable: false,
            is_shut: false,
            is_leaving: false,
            is_gone: false,
            unanswered: 0,
            unanswered_bytes: 0,
            outbox,
            awaits_writable: false,
            shared: Rc::default(),
            held_bytes: 0,
            idle_reviews: 0,
            knock: Knock::default(),
        })
    }

    /// For a new client.
    pub fn sharing(mut self, shared: &Rc<Shared>) -> Self {
        self.shared = shared.clone();
        self.recount();
        self
    }

    pub fn is_guest(&self) -> bool {
        *self.is_guest.get_or_init(|| self.process.is_some_and(guest::runs_guest))
    }

    pub fn is_lasting(&self) -> bool {
        self.lasting.is_some()
    }

    pub fn is_crowded(&self) -> bool {
        self.shared.held_bytes.get() >= HELD_BYTES_MAX && !self.is_device
    }

    fn is_backlogged(&self) -> bool {
        self.outbox.len() >= UNSENT_BYTES_MAX || self.is_crowded() && self.has_unsent()
    }

    /// Whether `input` starts with a read that must wait until the client has read its replies.
    fn defers(&self, input: &[u8]) -> bool {
        self.is_backlogged()
            && matches!(command_of(input), Some(Command::Read | Command::BlockStatus))
    }

    /// Whether its next request waits for memory, and not for it to read its own replies.
    pub fn waits_for_memory(&self) -> bool {
        let next = &self.unread[self.still_deferred_bytes()..];
        self.has_input()
            && self.receiving.is_none()
            && self.is_crowded()
            && !self.fits_in_crowd(next)
    }

    /// Of the request that `input` starts with, if it has one.
    fn fits_in_crowd(&self, input: &[u8]) -> bool {
        let Ok(Some(request)) = decode_request(input) else { return true };
        let left = (2 * HELD_BYTES_MAX).saturating_sub(self.shared.held_bytes.get());
        self.defers(input) || request.data_bytes_max() <= SHORT_BYTES_MAX.max(left / 2)
    }

    /// Returns at how many reviews in a row it has held memory that another waits for, unmoving.
    pub fn review(&mut self, another_waits: bool) -> u32 {
        let is_in_the_way = another_waits && self.held_bytes > 0;
        self.idle_reviews = if is_in_the_way { self.idle_reviews + 1 } else { 0 };
        self.idle_reviews
    }

    fn recount(&mut self) {
        let arriving = self.receiving.as_ref().map_or(0, |(_, data)| data.capacity());
        let held = if self.is_device { 0 } else { arriving + self.outbox.len() };
        let before = std::mem::replace(&mut self.held_bytes, held);
        self.shared.held_bytes.update(|all| all - before + self.held_bytes);
    }

    pub fn terms_mut(&mut self) -> Option<&mut Terms> {
        match &mut self.phase {
            Phase::Transmission(terms) => Some(terms),
            Phase::Handshake(_) => None,
        }
    }

    pub fn volume(&self) -> Option<VolumeId> {
        match &self.phase {
            Phase::Transmission(terms) => Some(terms.volume),
            Phase::Handshake(_) => None,
        }
    }

    /// Its disk, if that has grown since it connected. A block device is told so by other means.
    pub fn grown_volume(&self) -> Option<VolumeId> {
        let Phase::Transmission(terms) = &self.phase else { return None };
        (terms.told_bytes < terms.size_bytes && !self.is_device).then_some(terms.volume)
    }

    pub fn clone_socket(&self) -> io::Result<std::os::unix::net::UnixStream> {
        Ok(self.stream.as_fd().try_clone_to_owned()?.into())
    }

    /// What follows is as if the client had hung up.
    pub fn hang_up(&self) {
        drop(self.stream.shutdown(std::net::Shutdown::Both));
    }

    pub fn handle_ready(&mut self, event: &mio::event::Event) {
        self.is_readable |= event.is_readable();
        self.is_shut |= event.is_read_closed();
    }

    pub fn has_hung_up(&self) -> bool {
        has_hung_up(&self.stream)
    }

    /// Whether an end of its requests lies among those that have yet to be taken.
    pub fn has_end_unread(&self) -> bool {
        !self.is_leaving
            && (socket_reports(&self.stream, PollFlags::RDHUP)
                || self.writes_before_disconnect().is_some())
    }

    /// It can be sent nothing more. Says whether it has left requests that must still be taken:
    /// writes before an orderly disconnect.
    pub fn note_hang_up(&mut self) -> bool {
        self.is_gone = !self.is_leaving && self.writes_before_disconnect().is_some_and(|it| it > 0);
        self.stop_lasting();
        (self.is_readable, self.is_shut, self.outbox) = (true, true, Outbox::default());
        self.recount();
        self.is_gone
    }

    pub fn is_gone(&self) -> bool {
        self.is_gone
    }

    /// Whether it is known to have sent all that it will.
    pub fn has_disconnected(&self) -> bool {
        self.is_leaving || self.is_gone
    }

    /// Looks ahead through all that it has sent, and takes none of it. `None` if it has no disconnect.
    fn writes_before_disconnect(&self) -> Option<usize> {
        let mut queued = vec![0; rustix::io::ioctl_fionread(&self.stream).unwrap_or(0) as usize];
        let length = recv(&self.stream, &mut queued[..], RecvFlags::PEEK).map_or(0, |it| it.0);
        let unread = if self.receiving.is_some() { &[] } else { &self.unread[..] };
        let input = [unread, &queued[..length]].concat();
        let mut next =
            self.receiving.as_ref().map_or(0, |(it, data)| it.payload_bytes() - data.len());
        let mut writes = usize::from(self.receiving.is_some());
        while let Some(Ok(Some(request))) = input.get(next..).map(decode_request) {
            if request.command == Command::Disconnect {
                return self.volume().map(|_| writes);
            }
            writes += usize::from(request.command.changes_data());
            next += REQUEST_BYTES + request.payload_bytes();
        }
        None
    }

    pub fn has_input(&self) -> bool {
        !self.is_leaving && (self.is_readable || self.is_held_up || self.deferred_bytes > 0)
    }

    /// Whether more of its input may be taken now.
    pub fn may_proceed(&self, has_room: impl Fn(VolumeId) -> bool) -> bool {
        let next = self.still_deferred_bytes();
        let has_unread = self.is_held_up || next < self.deferred_bytes;
        let has_more = self.is_readable || has_unread && self.receiving.is_none();
        let has_begun = next < self.unread.len() || self.receiving.is_some();
        has_more
            && (self.loan.is_none() || has_begun)
            && self.may_take(&self.unread[next..], has_room)
    }

    fn still_deferred_bytes(&self) -> usize {
        if self.is_backlogged() { self.deferred_bytes } else { 0 }
    }

    /// Whether all that it has read is answered, so that another process could go on from here.
    pub fn is_between_requests(&self) -> bool {
        self.is_unused() && !self.has_unsent() && self.resends.is_none()
    }

    /// Whether it has no request, nor a part of one.
    pub fn is_unused(&self) -> bool {
        self.unread.is_empty() && self.receiving.is_none() && self.unanswered == 0
    }

    pub fn has_unsent(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// `input` is as much of its next messages as has been read.
    fn may_take(&self, input: &[u8], has_room: impl Fn(VolumeId) -> bool) -> bool {
        let has_room = match &self.phase {
            Phase::Transmission(terms) => has_room(terms.volume),
            Phase::Handshake(_) => true,
        };
        let is_idle = self.unanswered == 0;
        let has_room = has_room && (!self.is_crowded() || is_idle && self.fits_in_crowd(input));
        let has_room = has_room && !(self.is_device && self.unanswered_bytes >= KEPT_BYTES_MAX);
        // The kernel's queue bounds those.
        let has_room = has_room || self.resends.is_some();
        self.receiving.is_some() || (has_room && (!self.is_backlogged() || self.may_read_on(input)))
    }

    /// For a backlogged client. The end of its requests waits for the reads that came before.
    fn may_read_on(&self, input: &[u8]) -> bool {
        let is_end = self.is_shut || command_of(input) == Some(Command::Disconnect);
        let header_bytes = self.deferred_bytes.max(self.outbox.headers.len());
        self.volume().is_some() && !is_end && header_bytes < BACKLOG_HEADER_BYTES_MAX
    }

    pub fn is_finished(&self) -> bool {
        self.is_leaving && (self.is_gone || self.unanswered == 0 && self.outbox.is_empty())
    }

    /// Takes in what one read of the socket brings, so that each client has its turn. All clients
    /// share `scratch`, and an idle one holds no buffer.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        disks: &[Offered],
        intake: &mut impl Intake,
    ) -> Result<(), ClientError> {
        if self.receiving.is_some() {
            return Ok(self.receive_data(intake)?);
        }
        if self.still_deferred_bytes() < self.deferred_bytes {
            (self.deferred_bytes, self.is_held_up) = (0, true);
        }
        let mut unread = std::mem::take(&mut self.unread);
        let mut length = unread.len();
        scratch[..length].copy_from_slice(&unread);
        if !self.is_held_up {
            let end = self.loan.map_or(scratch.len(), |_| self.deferred_bytes + REQUEST_BYTES);
            let place = &mut scratch[length..end];
            self.review_record(place.len());
            let result = match &mut self.lasting {
                Some(it) => (it.record.receive(&self.stream, place.len()))
                    .inspect(|bytes| place[..bytes.len()].copy_from_slice(bytes))
                    .map(<[u8]>::len),
                None => recv(&self.stream, place, RecvFlags::empty()).map(|it| it.0),
            };
            length += self.note_read(result, end - length)?;
        }
        // The socket's end is read again after the deferred reads.
        if self.deferred_bytes > 0 && std::mem::take(&mut self.is_leaving) {
            (self.is_readable, self.is_shut) = (true, true);
        }
        unread.truncate(self.deferred_bytes);
        let mut input = &scratch[self.deferred_bytes..length];
        while !self.is_leaving {
            self.is_held_up = !input.is_empty() && !self.may_take(input, |v| intake.has_room(v));
            if self.is_held_up {
                break;
            } else if self.defers(input) {
                unread.extend(input.split_off(..REQUEST_BYTES).expect("it is whole"));
                self.deferred_bytes = unread.len();
            } else if !self.take_message(&mut input, disks, intake)? {
                break;
            }
        }
        self.unread = [&unread, input].concat();
        if self.receiving.is_some() && self.is_readable {
            self.receive_data(intake)?;
        }
        Ok(())
    }

    pub fn reply(&mut self, request: &Request, mut result: Result<Completion, Errno>) {
        if let Some(at) = self.replayed.iter().position(|it| it == request) {
            self.replayed.swap_remove(at);
            // EPERM promises that nothing has landed.
            result = result.map_err(|it| if matches!(it, Errno::Perm) { Errno::Io } else { it });
        }
        match self.lasting {
            Some(_) => self.reply_in_order(request, result),
            None => self.put_reply(request, result),
        }
    }

    fn put_reply(&mut self, request: &Request, result: Result<Completion, Errno>) {
        let Phase::Transmission(terms) = &self.phase else {
            unreachable!("requests come after the handshake");
        };
        if !self.is_gone {
            terms.reply(request, result, &mut self.outbox);
        }
        self.unanswered -= 1;
        self.unanswered_bytes -= request.payload_bytes();
        self.recount();
    }

    /// Asks to hear of room in the socket only while it lacks some. Otherwise each reply that the
    /// client reads would wake us.
    pub fn send(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let unsent = self.outbox.len();
        match &mut self.lasting {
            Some(it) if unsent > 0 => self.outbox.advance(it.record.send(&self.stream)?),
            _ => self.outbox.write_to(&self.stream)?,
        }
        if self.outbox.len() < unsent {
            self.idle_reviews = 0;
        }
        self.recount();
        if self.awaits_writable == self.outbox.is_empty() {
            self.awaits_writable ^= true;
            let both = Interest::READABLE | Interest::WRITABLE;
            let interest = if self.awaits_writable { both } else { Interest::READABLE };
            registry.reregister(&mut self.stream, token, interest)?;
        }
        Ok(())
    }

    /// Says whether `input` held a whole message.
    fn take_message(
        &mut self,
        input: &mut &[u8],
        disks: &[Offered],
        intake: &mut impl Intake,
    ) -> Result<bool, ProtocolError> {
        if let Phase::Handshake(handshake) = &mut self.phase {
            match handshake.step(input, disks, &mut self.outbox.headers)? {
                None => return Ok(false),
                Some(Step::Continue) => {}
                Some(Step::Transmit(terms)) => self.phase = Phase::Transmission(terms),
                Some(Step::Close) => self.is_leaving = true,
            }
            return Ok(true);
        }
        let Some(request) = decode_request(input)? else { return Ok(false) };
        input.advance(REQUEST_BYTES);
        if self.grown_volume().is_some() && self.knock.is_completed_by(&request) {
            self.hang_up();
        }
        if request.command == Command::Disconnect {
            self.is_leaving = true;
        } else {
            let mut data = Vec::with_capacity(request.payload_bytes());
            data.extend_from_slice(&input[..request.payload_bytes().min(input.len())]);
            input.advance(data.len());
            self.take_once_whole(request, data, intake);
        }
        Ok(true)
    }

    fn receive_data(&mut self, intake: &mut impl Intake) -> io::Result<()> {
        if let Some((request, mut data)) = self.receiving.take() {
            let wanted = request.payload_bytes() - data.len();
            assert_eq!(data.capacity(), request.payload_bytes(), "it would take the next request");
            self.review_record(wanted);
            let result = match &mut self.lasting {
                Some(it) => (it.record.receive(&self.stream, wanted))
                    .inspect(|bytes| data.extend_from_slice(bytes))
                    .map(<[u8]>::len),
                None => {
                    recv(&self.stream, spare_capacity(&mut data), RecvFlags::empty()).map(|it| it.0)
                }
            };
            self.note_read(result, wanted)?;
            self.take_once_whole(request, data, intake);
        }
        Ok(())
    }

    fn take_once_whole(&mut self, request: Request, data: Vec<u8>, intake: &mut impl Intake) {
        match &self.phase {
            _ if self.is_gone && !request.command.changes_data() => {}
            Phase::Transmission(terms) if data.len() == request.payload_bytes() => {
                self.unanswered += 1;
                self.unanswered_bytes += data.len();
                match &mut self.resends {
                    Some(resends) => resends.take(request, data.into()),
                    None => intake.take(terms, request, data.into()),
                }
            }
            _ => self.receiving = Some((request, data)),
        }
        self.recount();
    }

    /// A short read has emptied the socket, which spares the call that would say so.
    fn note_read(&mut self, result: rustix::io::Result<usize>, wanted: usize) -> io::Result<usize> {
        let length = match result {
            Ok(0) => {
                self.is_leaving = true;
                0
            }
            Err(rustix::io::Errno::AGAIN) => 0,
            other => other?,
        };
        if length > 0 {
            self.idle_reviews = 0;
        }
        self.is_readable = length == wanted || (self.is_shut && length > 0);
        Ok(length)
    }
}
