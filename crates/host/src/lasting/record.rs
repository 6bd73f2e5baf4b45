//! A connection's record: its unanswered requests and its unsent replies, in memory that outlives the agent.
//!
//! A killed process can't say how many bytes its last call has moved. But `recvmmsg` and `sendmmsg` have the kernel
//! store that count, before they return. So their headers are in the record, as are the bytes that they move.
//!
//! ```text
//!  input   │ answered │ request │ answered │ request │ part of a request │ ◀── received
//!  output  │ sent             │ unsent replies │ ◀── staged
//! ```
//!
//! Each change takes effect by one store, so the record is exact wherever a kill comes. It has two *sides*, each with
//! an input and an output. Once much of a side is done with, the rest is copied to the other, which takes its place.

#![allow(unsafe_code, reason = "no library gives these calls a header of the caller's")]

#[cfg(test)]
mod tests;

use std::cell::UnsafeCell;
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64, compiler_fence};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;
use vm_memory::{FileOffset, MmapRegion};

use crate::nbd::{REQUEST_BYTES, Request, decode_request};

/// That of all in this file, and of what the record is [about](Record::about). Raise it with any change to those.
const FORMAT: u8 = 1;
const PAGE_BYTES: usize = 4096;
/// Where the first page says what the record is about.
const ABOUT: Range<usize> = 1024..PAGE_BYTES;
/// Each input and output. Only the pages that are in use take memory.
const AREA_BYTES: usize = 128 << 20;
const FILE_BYTES: usize = PAGE_BYTES + 4 * AREA_BYTES;
/// How much may be done with, beside twice the rest, before a change of sides.
const SLACK_BYTES: usize = 64 << 10;
/// A trim leaves each area this much, since a page costs more to fault in than a request does to record.
const KEPT_BYTES: usize = 128 << 10;
/// Takes the place of the first byte of an answered request.
const ANSWERED: u8 = 0xa5;
/// A request that has been replayed so often, with no answer in between, may be what ends the agents.
const REPLAYS_MAX: u8 = 8;

#[repr(C)]
struct Head {
    /// It has every unanswered request, each may be replayed, and the connection is used in no other way.
    is_whole: AtomicU8,
    is_device: AtomicU8,
    /// Another thread has found that the connection need not last.
    is_declined: AtomicU8,
    format: AtomicU8,
    side: AtomicU8,
    replays: AtomicU8,
    sides: [Side; 2],
}

#[repr(C)]
struct Side {
    input: Call,
    output: Call,
    /// The end of the output. Above it, 1 more than the place of the request that the last reply is for.
    staged: AtomicU64,
}

/// An `mmsghdr`. Its last word is `msg_len`, and above it the bytes that earlier calls have moved.
#[repr(C)]
struct Call {
    header: UnsafeCell<libc::msghdr>,
    moved: AtomicU64,
}

const _: () = {
    assert!(size_of::<Call>() == size_of::<libc::mmsghdr>() && size_of::<Head>() <= ABOUT.start);
    assert!(std::mem::offset_of!(Call, moved) == std::mem::offset_of!(libc::mmsghdr, msg_len));
    assert!(cfg!(target_endian = "little"));
};

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Input,
    Output,
}

impl Call {
    fn moved(&self) -> usize {
        let (last, earlier) = halves(&self.moved);
        last + earlier
    }

    fn set_moved(&self, bytes: usize) {
        commit(&self.moved, 0, bytes);
    }
}

fn halves(word: &AtomicU64) -> (usize, usize) {
    let word = word.load(Relaxed);
    (word as u32 as usize, (word >> 32) as usize)
}

fn commit(word: &AtomicU64, lower: usize, upper: usize) {
    in_order(|| word.store((upper as u64) << 32 | lower as u64, Relaxed));
}

/// A kill interrupts this very thread, so only the compiler could change the order of its stores.
fn in_order(store: impl FnOnce()) {
    compiler_fence(SeqCst);
    store();
    compiler_fence(SeqCst);
    #[cfg(test)]
    tests::after_store();
}

/// An unanswered request. Its data may still be arriving.
struct Entry {
    request: Request,
    at: usize,
    /// For another connection's write of the same bytes.
    has_waited: bool,
}

impl Entry {
    fn bytes(&self) -> usize {
        REQUEST_BYTES + self.request.payload_bytes()
    }
}

pub struct Record {
    memory: Memory,
    side: usize,
    /// In the order of their arrival.
    entries: VecDeque<Entry>,
    received: usize,
    /// Where the next request begins, which may be beyond what is received.
    parsed: usize,
    answered_bytes: usize,
    sent: usize,
    staged: usize,
    /// The unanswered requests that came before the record was made.
    unrecorded: usize,
    /// The most that an area has held since the last trim. None had a page in memory beyond `reach` then.
    peak: usize,
    reach: usize,
}

struct Memory(MmapRegion);

impl Memory {
    fn map(file: &File) -> io::Result<Self> {
        if file.metadata()?.len() != FILE_BYTES as u64 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let file = FileOffset::new(file.try_clone()?, 0);
        let this = Self(MmapRegion::from_file(file, FILE_BYTES).map_err(io::Error::other)?);
        this.advise(0..FILE_BYTES, libc::MADV_DONTDUMP);
        Ok(this)
    }

    fn head(&self) -> &Head {
        // SAFETY: the mapping is aligned and long enough, any bytes are a `Head`, and no slice covers it.
        unsafe { &*self.0.as_ptr().cast() }
    }

    /// All but the first page.
    fn areas(&mut self) -> &mut [u8] {
        // SAFETY: it is within the mapping, and only the one agent that has the data folder uses it.
        unsafe { std::slice::from_raw_parts_mut(self.0.as_ptr().add(PAGE_BYTES), 4 * AREA_BYTES) }
    }

    fn advise(&self, bytes: Range<usize>, advice: i32) {
        assert!(bytes.end <= FILE_BYTES);
        // SAFETY: it is within the mapping, and no slice of that is borrowed.
        unsafe { libc::madvise(self.0.as_ptr().add(bytes.start).cast(), bytes.len(), advice) };
    }
}

fn start_of(side: usize, way: Way) -> usize {
    (2 * side + way as usize) * AREA_BYTES
}

/// What a holder may know of a record.
pub struct Flags {
    pub is_whole: bool,
    pub is_device: bool,
}

impl Flags {
    pub fn of(file: &File) -> Self {
        let mut bytes = [0; 2];
        file.read_exact_at(&mut bytes, 0).ok();
        Self { is_whole: bytes[0] == 1, is_device: bytes[1] == 1 }
    }
}

/// Has whoever uses the record give it up.
pub fn decline(file: &File) {
    file.write_all_at(&[1], std::mem::offset_of!(Head, is_declined) as u64).ok();
}

impl Drop for Record {
    /// A panic is a crash like any other.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            in_order(|| self.memory.head().is_whole.store(0, Relaxed));
        }
    }
}

impl Record {
    /// `input` starts at a request, and has all that is read and not yet taken. `unrecorded` others are unanswered.
    pub fn create(
        about: &[u8],
        is_device: bool,
        [input, unsent]: [&[u8]; 2],
        unrecorded: usize,
    ) -> io::Result<(Self, File)> {
        if input.len().max(unsent.len()) > AREA_BYTES || about.len() > ABOUT.len() {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let file = File::from(memfd_create("baton-connection", MemfdFlags::CLOEXEC)?);
        file.set_len(FILE_BYTES as u64)?;
        file.write_all_at(about, ABOUT.start as u64)?;
        let mut this = Self::over(Memory::map(&file)?, 0);
        this.area(Way::Input)[..input.len()].copy_from_slice(input);
        this.area(Way::Output)[..unsent.len()].copy_from_slice(unsent);
        (this.received, this.staged, this.unrecorded) = (input.len(), unsent.len(), unrecorded);
        this.publish();
        this.parse(false);
        let head = this.memory.head();
        head.format.store(FORMAT, Relaxed);
        head.is_device.store(is_device.into(), Relaxed);
        in_order(|| head.is_whole.store((unrecorded == 0).into(), Relaxed));
        Ok((this, file))
    }

    /// Goes on where another process has ended. `None` if the connection can't.
    pub fn recover(file: &File) -> Option<Self> {
        let memory = Memory::map(file).ok()?;
        let head = memory.head();
        if head.format.load(Relaxed) != FORMAT || head.is_whole.load(Relaxed) == 0 {
            return None;
        }
        let index = usize::from(head.side.load(Relaxed) == 1);
        let side = &head.sides[index];
        let (received, sent) = (side.input.moved(), side.output.moved());
        let (staged, answered) = halves(&side.staged);
        let mut this = Self::over(memory, index);
        (this.received, this.sent, this.staged) = (received, sent.min(staged), staged);
        this.reach = AREA_BYTES;
        if let Some(at) = answered.checked_sub(1) {
            this.area(Way::Input)[at] = ANSWERED;
        }
        this.parse(true);
        this.change_sides();
        let replays = &this.memory.head().replays;
        (this.entries.is_empty() || replays.fetch_add(1, Relaxed) < REPLAYS_MAX).then_some(this)
    }

    fn over(memory: Memory, side: usize) -> Self {
        let [received, parsed, answered_bytes, sent, staged, unrecorded, peak, reach] = [0; _];
        let entries = VecDeque::new();
        Self {
            memory,
            side,
            entries,
            received,
            parsed,
            answered_bytes,
            sent,
            staged,
            unrecorded,
            peak,
            reach,
        }
    }

    /// What [`create`](Self::create) was given, followed by zeros.
    pub fn about(file: &File) -> io::Result<Vec<u8>> {
        let mut about = vec![0; ABOUT.len()];
        file.read_exact_at(&mut about, ABOUT.start as u64).map(|()| about)
    }

    /// Of a record that has just been recovered: the unanswered requests and what follows them, and the unsent replies.
    pub fn contents(&mut self) -> [Vec<u8>; 2] {
        assert_eq!((self.answered_bytes, self.sent), (0, 0), "it has just changed sides");
        [(Way::Input, self.received), (Way::Output, self.staged)]
            .map(|(way, end)| self.area(way)[..end].to_vec())
    }

    pub fn is_declined(&self) -> bool {
        self.memory.head().is_declined.load(Relaxed) == 1
    }

    /// Whether so many more bytes may be received, or staged.
    pub fn has_room(&self, bytes: usize) -> bool {
        self.received.max(self.staged) + bytes <= AREA_BYTES
    }

    /// As `recv` would, of at most so many bytes.
    pub fn receive(&mut self, socket: impl AsFd, wanted: usize) -> Result<&[u8], Errno> {
        let start = self.received;
        self.received += self.call(socket, Way::Input, start..start + wanted)?;
        self.parse(false);
        let end = self.received;
        Ok(&self.area(Way::Input)[start..end])
    }

    /// Whether it changes bytes that an earlier, unanswered request changes too. Its reply must wait for that one's:
    /// a successor would replay the earlier request, and so undo this one.
    pub fn must_wait(&self, request: &Request) -> bool {
        let mut earlier = self.entries.iter().map(|it| &it.request).take_while(|it| *it != request);
        // One that is not recorded came before all of these.
        earlier.any(|it| it.collides_with(request)) && self.position(request).is_some()
    }

    /// The write waits for another connection's. A successor could replay it first, and that one would then undo it.
    /// So the record is not whole until it is answered.
    pub fn note_waiting(&mut self, write: &Request) {
        if let Some(entry) = self.entries.iter_mut().find(|it| it.request == *write) {
            entry.has_waited = true;
            in_order(|| self.memory.head().is_whole.store(0, Relaxed));
        }
    }

    /// The unanswered requests that change data.
    pub fn writes(&self) -> Vec<Request> {
        self.entries.iter().map(|it| it.request).filter(|it| it.command.changes_data()).collect()
    }

    /// `fill` writes the reply, which has so many bytes.
    pub fn answer(&mut self, request: &Request, bytes: usize, fill: impl FnOnce(&mut [u8])) {
        let (start, end) = (self.staged, self.staged + bytes);
        fill(&mut self.area(Way::Output)[start..end]);
        self.staged = end;
        let entry = self.position(request).and_then(|it| self.entries.remove(it));
        let head = self.memory.head();
        commit(&head.sides[self.side].staged, end, entry.as_ref().map_or(0, |it| it.at + 1));
        head.replays.store(0, Relaxed);
        match entry {
            Some(entry) => {
                let input = self.area(Way::Input);
                in_order(|| input[entry.at] = ANSWERED);
                self.answered_bytes += entry.bytes();
                if entry.has_waited {
                    self.review_wholeness();
                }
            }
            None => {
                self.unrecorded -= 1;
                self.review_wholeness();
            }
        }
    }

    fn review_wholeness(&self) {
        let is_whole = self.unrecorded == 0 && !self.entries.iter().any(|it| it.has_waited);
        in_order(|| self.memory.head().is_whole.store(is_whole.into(), Relaxed));
    }

    /// Says how many bytes of the replies the socket has taken.
    pub fn send(&mut self, socket: impl AsFd) -> Result<usize, Errno> {
        let length = match self.call(socket, Way::Output, self.sent..self.staged) {
            Err(Errno::AGAIN) => 0,
            other => other?,
        };
        self.sent += length;
        let (used, done) = (self.received + self.staged, self.answered_bytes + self.sent);
        if done == used {
            self.start_again();
        } else if done > 2 * (used - done) + SLACK_BYTES
            || !self.has_room(AREA_BYTES / 2) && done > used / 4
        {
            self.change_sides();
        }
        Ok(length)
    }

    /// Gives back the memory that a burst has taken, if that has not been needed since the last call. Says whether a
    /// later call may give back more.
    pub fn trim(&mut self) -> bool {
        let needed = std::mem::take(&mut self.peak).max(self.received).max(self.staged);
        let kept = needed.max(KEPT_BYTES).next_multiple_of(PAGE_BYTES);
        self.reach = self.reach.max(kept);
        if self.reach > 2 * kept {
            self.reach = kept;
            for start in (PAGE_BYTES..FILE_BYTES).step_by(AREA_BYTES) {
                self.memory.advise(start + kept..start + AREA_BYTES, libc::MADV_REMOVE);
            }
        }
        self.reach > 2 * KEPT_BYTES
    }

    fn position(&self, request: &Request) -> Option<usize> {
        self.entries.iter().position(|it| it.request == *request)
    }

    fn area(&mut self, way: Way) -> &mut [u8] {
        &mut self.memory.areas()[start_of(self.side, way)..][..AREA_BYTES]
    }

    /// Moves some of these bytes of the area, which begin where the last call has ended.
    fn call(&mut self, socket: impl AsFd, way: Way, bytes: Range<usize>) -> Result<usize, Errno> {
        let (start, buffer) = (bytes.start, &mut self.area(way)[bytes]);
        let mut vector =
            libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        let side = &self.memory.head().sides[self.side];
        let call = if way == Way::Input { &side.input } else { &side.output };
        call.set_moved(start);
        let (socket, message) =
            (socket.as_fd().as_raw_fd(), std::ptr::from_ref(call).cast_mut().cast());
        // SAFETY: `message` is an `mmsghdr` that may be written. It names one buffer, which outlives the call.
        let count = unsafe {
            call.header.get().write(std::mem::zeroed());
            ((*call.header.get()).msg_iov, (*call.header.get()).msg_iovlen) = (&raw mut vector, 1);
            match way {
                Way::Input => libc::recvmmsg(socket, message, 1, 0, std::ptr::null_mut()),
                Way::Output => libc::sendmmsg(socket, message, 1, libc::MSG_NOSIGNAL as _),
            }
        };
        if count < 0 {
            return Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO));
        }
        #[cfg(test)]
        tests::after_store();
        Ok(call.moved() - start)
    }

    /// It stops at anything that is no request, for which the client is closed.
    fn parse(&mut self, is_replayed: bool) {
        while self.parsed + REQUEST_BYTES <= self.received {
            let at = self.parsed;
            let mut header: [u8; REQUEST_BYTES] =
                *self.area(Way::Input)[at..].first_chunk().expect("it is received");
            let is_answered = is_replayed && header[0] == ANSWERED;
            if is_answered {
                header[0] = Request::FIRST_BYTE;
            }
            let Ok(Some(request)) = decode_request(&header) else { return };
            let entry = Entry { request, at, has_waited: false };
            self.parsed += entry.bytes();
            self.entries.extend((!is_answered).then_some(entry));
        }
    }

    /// All is answered and sent. After each of these stores it still is.
    fn start_again(&mut self) {
        self.peak = self.peak.max(self.received).max(self.staged);
        [self.received, self.parsed, self.answered_bytes, self.sent, self.staged] = [0; _];
        self.publish();
    }

    fn publish(&self) {
        let side = &self.memory.head().sides[self.side];
        commit(&side.staged, self.staged, 0);
        side.output.set_moved(self.sent);
        side.input.set_moved(self.received);
    }

    #[cold]
    fn change_sides(&mut self) {
        self.peak = self.peak.max(self.received).max(self.staged);
        let (old, new, received) = (self.side, 1 - self.side, self.received);
        let areas = self.memory.areas();
        let mut copy = |way, bytes: Range<usize>, to| {
            let (from, length) = (start_of(old, way), bytes.len());
            areas.copy_within(from + bytes.start..from + bytes.end, start_of(new, way) + to);
            length
        };
        let (mut end, mut parsed) = (0, 0);
        for entry in &mut self.entries {
            let at = std::mem::replace(&mut entry.at, end);
            end += copy(Way::Input, at..received.min(at + entry.bytes()), end);
            parsed += entry.bytes();
        }
        end += copy(Way::Input, self.parsed.min(received)..received, end);
        self.staged = copy(Way::Output, self.sent..self.staged, 0);
        (self.side, self.received, self.parsed) = (new, end, parsed);
        (self.answered_bytes, self.sent) = (0, 0);
        self.publish();
        in_order(|| self.memory.head().side.store(new as u8, Relaxed));
    }
}
