//! A thread's sockets on one io_uring, which its drives may share: one system call for each turn.
//!
//! Each socket has a multishot receive, into buffers that all of them share. The thread's other
//! descriptors stay in its poll, and the ring watches that.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use io_uring::types::{Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, cqueue, opcode, squeue};
use mio::Token;
use rustc_hash::FxHashMap;

const BUFFERS: usize = 64;
const BUFFER_BYTES: usize = 64 * 1024;
/// The top byte of an operation's `user_data`. The rest is its socket's token. A guest's is 0.
const RECEIVE: u64 = 1 << 56;
const SEND: u64 = 2 << 56;
const POLL: u64 = 3 << 56;
const CANCEL: u64 = 4 << 56;
const KIND: u64 = 0xff << 56;

pub(crate) enum Done<'a> {
    /// Nothing, if the stream has ended or the receive has.
    Received {
        token: Token,
        bytes: &'a [u8],
        is_last: bool,
        is_closed: bool,
    },
    Sent {
        token: Token,
        is_closed: bool,
    },
    /// The poll has events.
    Poll,
    Guest {
        user_data: u64,
        result: i32,
    },
}

/// The kernel's `io_uring_buf`. The first one's `tail` is that of the queue.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Provided {
    address: u64,
    length: u32,
    id: u16,
    tail: u16,
}

#[repr(C, align(4096))]
struct ProvidedQueue([Provided; BUFFERS]);

struct Sending {
    socket: RawFd,
    buffer: Vec<u8>,
    rest: std::ops::Range<usize>,
    is_open: bool,
}

pub(crate) struct Ring {
    ring: IoUring,
    poll: RawFd,
    /// Both are leaked, since the kernel may use them for a while after the ring is closed.
    provided: &'static mut ProvidedQueue,
    buffers: &'static mut [u8],
    tail: u16,
    sending: FxHashMap<Token, Sending>,
    spare: Vec<Vec<u8>>,
    /// Queued operations that end within their submission, and so must not end the wait.
    immediate: usize,
}

impl Ring {
    /// Only the calling thread may use it. Fails before Linux 6.1, and where io_uring is forbidden.
    pub fn new(poll: RawFd) -> io::Result<Self> {
        let mut builder = IoUring::builder();
        let ring = builder.setup_single_issuer().setup_defer_taskrun().build(4096)?;
        let provided = Box::leak(Box::new(ProvidedQueue([Provided::default(); BUFFERS])));
        let address = (&raw mut *provided).addr() as u64;
        // SAFETY: the queue is aligned, has that many entries, and is never freed.
        unsafe { ring.submitter().register_buf_ring_with_flags(address, BUFFERS as u16, 0, 0)? };
        let buffers = vec![0; BUFFERS * BUFFER_BYTES].leak();
        let (tail, sending, spare, immediate) = Default::default();
        let mut ring = Self { ring, poll, provided, buffers, tail, sending, spare, immediate };
        (0..BUFFERS as u16).for_each(|id| ring.provide(id));
        ring.watch_poll();
        Ok(ring)
    }

    pub fn receive(&mut self, token: Token, socket: RawFd) {
        let entry = opcode::RecvMulti::new(Fd(socket), 0).build();
        // SAFETY: it uses only the provided buffers.
        unsafe { self.push(entry.user_data(RECEIVE | token.0 as u64)) }
    }

    pub fn stop_receiving(&mut self, token: Token) {
        self.cancel(RECEIVE | token.0 as u64);
    }

    /// Sends the first `length` bytes, and leaves another buffer in this one's place.
    pub fn send(&mut self, token: Token, socket: RawFd, buffer: &mut Vec<u8>, length: usize) {
        let buffer = std::mem::replace(buffer, self.spare.pop().unwrap_or_default());
        let sending = Sending { socket, buffer, rest: 0..length, is_open: true };
        assert!(self.sending.insert(token, sending).is_none(), "a socket has one send at a time");
        self.send_rest(token, libc::MSG_DONTWAIT);
        self.immediate += 1;
    }

    /// Must come before the socket is closed, since another may then get its descriptor.
    pub fn forget(&mut self, token: Token) {
        self.stop_receiving(token);
        if let Some(sending) = self.sending.get_mut(&token) {
            sending.is_open = false;
            self.cancel(SEND | token.0 as u64);
        }
        self.submit();
    }

    /// Starts all that is queued, and waits for one completion.
    pub fn enter(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        let wanted = std::mem::take(&mut self.immediate) + 1;
        let timeout = Timespec::from(timeout.unwrap_or(Duration::from_secs(3600)));
        match self.ring.submitter().submit_with_args(wanted, &SubmitArgs::new().timespec(&timeout))
        {
            Err(error) if !matches!(error.raw_os_error(), Some(libc::ETIME | libc::EINTR)) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Handles one completion. Returns false if there was none.
    pub fn reap(&mut self, handle: impl FnOnce(Done)) -> bool {
        let Some(entry) = self.ring.completion().next() else { return false };
        let (user_data, result) = (entry.user_data(), entry.result());
        let (token, is_last) = (Token((user_data & !KIND) as usize), !cqueue::more(entry.flags()));
        match user_data & KIND {
            RECEIVE => {
                let id = cqueue::buffer_select(entry.flags());
                let start = usize::from(id.unwrap_or(0)) * BUFFER_BYTES;
                let bytes = &self.buffers[start..][..result.max(0) as usize];
                let is_closed = result <= 0 && !matches!(-result, libc::ENOBUFS | libc::ECANCELED);
                handle(Done::Received { token, bytes, is_last, is_closed });
                id.into_iter().for_each(|id| self.provide(id));
            }
            SEND => {
                let sending = self.sending.get_mut(&token).expect("it was lent");
                sending.rest.start += result.max(0) as usize;
                let is_closed = !sending.is_open || (result < 0 && -result != libc::EAGAIN);
                if is_closed || sending.rest.is_empty() {
                    self.spare.extend(self.sending.remove(&token).map(|sending| sending.buffer));
                    handle(Done::Sent { token, is_closed });
                } else {
                    self.send_rest(token, 0);
                }
            }
            POLL => {
                if is_last {
                    self.watch_poll();
                }
                handle(Done::Poll);
            }
            CANCEL => {}
            _ => handle(Done::Guest { user_data, result }),
        }
        true
    }

    /// # Safety
    ///
    /// All that the entry points to must stay valid until it has completed.
    pub unsafe fn push(&mut self, entry: squeue::Entry) {
        // SAFETY: the caller has promised it.
        while unsafe { self.ring.submission().push(&entry) }.is_err() {
            self.submit();
        }
    }

    fn submit(&mut self) {
        self.immediate = 0;
        self.ring.submit().expect("the kernel takes what is queued");
    }

    fn send_rest(&mut self, token: Token, flags: i32) {
        let Sending { socket, buffer, rest, .. } = &self.sending[&token];
        let rest = &buffer[rest.clone()];
        let send = opcode::Send::new(Fd(*socket), rest.as_ptr(), rest.len() as u32);
        let entry = send.flags(flags | libc::MSG_NOSIGNAL).build();
        // SAFETY: the buffer stays in `sending` until the completion.
        unsafe { self.push(entry.user_data(SEND | token.0 as u64)) }
    }

    fn cancel(&mut self, user_data: u64) {
        // SAFETY: it points to nothing.
        unsafe { self.push(opcode::AsyncCancel::new(user_data).build().user_data(CANCEL)) }
    }

    fn watch_poll(&mut self) {
        let entry = opcode::PollAdd::new(Fd(self.poll), libc::POLLIN as u32).multi(true).build();
        // SAFETY: it points to nothing.
        unsafe { self.push(entry.user_data(POLL)) }
    }

    /// The kernel reads the queue only during this thread's own calls, so no fence is needed.
    fn provide(&mut self, id: u16) {
        let address = self.buffers[usize::from(id) * BUFFER_BYTES..].as_mut_ptr().addr() as u64;
        let slot = &mut self.provided.0[usize::from(self.tail) % BUFFERS];
        *slot = Provided { address, length: BUFFER_BYTES as u32, id, tail: slot.tail };
        self.tail = self.tail.wrapping_add(1);
        self.provided.0[0].tail = self.tail;
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // The kernel may yet read them.
        std::mem::forget(std::mem::take(&mut self.sending));
    }
}
