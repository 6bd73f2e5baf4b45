//! Copying much to or from an export: many threads at once, each with many requests in flight.

use std::io::{BufReader, Read, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Buf;

use crate::client::dial;
use crate::wire::{self, Command, REPLY_BYTES, Reply, Request};
use crate::{Errno, Error, Uri};

const CONNECTIONS: usize = 4;
/// Requests in flight on one connection. Their headers fit in a socket's buffer, so the two ends
/// never both wait to send.
const WINDOW: usize = 64;
const REQUEST_BYTES_MAX: usize = 1 << 20;
const ZERO_BYTES_MAX: u64 = 1 << 30;
const STATUS_BYTES_MAX: u64 = 1 << 30;
const CHUNK_BYTES_MAX: usize = 32 << 20;

type Stream = BufReader<UnixStream>;

/// One export. Connections are made when they are first needed.
pub struct Bulk {
    uri: Uri,
    /// That of allocation, and perhaps that of changes.
    contexts: Vec<String>,
    for_data: Pool<()>,
    /// With the ids of the contexts.
    for_status: Pool<Vec<u32>>,
}

/// Ranges of bytes, in order.
#[derive(Debug, Default, PartialEq)]
pub struct Map {
    /// All else reads as zeros.
    pub data: Vec<Range<u64>>,
    /// What has been written or trimmed since the earlier snapshot, if one was named.
    pub changed: Vec<Range<u64>>,
}

#[derive(Default)]
struct Pool<T> {
    connections: [Mutex<Option<(Stream, T)>>; CONNECTIONS],
    turn: AtomicUsize,
}

impl Bulk {
    /// `since` is the earlier snapshot with which a snapshot was exported.
    pub fn new(uri: &str, since: Option<&str>) -> Result<Self, Error> {
        let changes = since.map(|since| format!("qemu:dirty-bitmap:{since}"));
        let contexts = ["base:allocation".into()].into_iter().chain(changes).collect();
        let (for_data, for_status) = Default::default();
        Ok(Self { uri: uri.parse()?, contexts, for_data, for_status })
    }

    pub fn map(&self, bytes: Range<u64>) -> Result<Map, Error> {
        const HOLE: u32 = 1;
        const DIRTY: u32 = 1;
        let open = |it: &mut _| wire::handshake_for_status(it, &self.uri.export, &self.contexts);
        self.for_status.with(&self.uri, open, |stream, ids| {
            let (mut map, mut offset) = (Map::default(), bytes.start);
            while offset < bytes.end {
                let length = (bytes.end - offset).min(STATUS_BYTES_MAX) as u32;
                let request = Request { command: Command::BlockStatus, cookie: 0, offset, length };
                stream.get_mut().write_all(&request.encode())?;
                let answers = read_status(stream, ids, offset)?;
                // Each context may answer for a prefix of its own.
                let ends = answers.iter().map(|it| it.last().map_or(offset, |(run, _)| run.end));
                let end = ends.fold(bytes.end, u64::min);
                if end == offset {
                    return Err(Error::Protocol("block status is empty"));
                }
                let lists = [(&mut map.data, HOLE, 0), (&mut map.changed, DIRTY, DIRTY)];
                for (extents, (list, flag, wanted)) in answers.into_iter().zip(lists) {
                    let found = extents.into_iter().filter(|(_, state)| state & flag == wanted);
                    let found = found.map(|(run, _)| run.start..run.end.min(end));
                    list.extend(found.filter(|run| !run.is_empty()));
                }
                offset = end;
            }
            Ok(map)
        })
    }

    /// The bytes of all these ranges, one after the other.
    pub fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<u8>, Error> {
        let requests = requests(Command::Read, ranges, REQUEST_BYTES_MAX as u64);
        let mut data = vec![0; requests.last().map_or(0, |(_, place)| place.end)];
        self.exchange(&requests, &[], &mut data)?;
        Ok(data)
    }

    /// Writes each part of `data` at its offset.
    pub fn write(&self, data: &[u8], parts: &[(u64, Range<usize>)]) -> Result<(), Error> {
        let cut = |(offset, part): &(u64, Range<usize>)| {
            let (range, start) = (*offset..offset + part.len() as u64, part.start);
            let requests = requests(Command::Write, &[range], REQUEST_BYTES_MAX as u64).into_iter();
            requests.map(move |(request, place)| (request, start + place.start..start + place.end))
        };
        self.exchange(&Vec::from_iter(parts.iter().flat_map(cut)), data, &mut [])
    }

    /// Frees their space too.
    pub fn zero(&self, ranges: &[Range<u64>]) -> Result<(), Error> {
        self.exchange(&requests(Command::WriteZeroes, ranges, ZERO_BYTES_MAX), &[], &mut [])
    }

    /// Each request comes with the place of its data: in `from` for a write, and in `to` for a read.
    fn exchange(
        &self,
        requests: &[(Request, Range<usize>)],
        from: &[u8],
        to: &mut [u8],
    ) -> Result<(), Error> {
        let open = |it: &mut _| wire::handshake(it, &self.uri.export).map(drop);
        self.for_data.with(&self.uri, open, |stream, ()| {
            let mut is_awaited = Vec::with_capacity(requests.len());
            for answered in 0..requests.len() {
                while is_awaited.len() < requests.len().min(answered + WINDOW) {
                    let (request, place) = &requests[is_awaited.len()];
                    let request = Request { cookie: is_awaited.len() as u64, ..*request };
                    stream.get_mut().write_all(&request.encode())?;
                    if request.command == Command::Write {
                        stream.get_mut().write_all(&from[place.clone()])?;
                    }
                    is_awaited.push(true);
                }
                let mut header = [0; REPLY_BYTES];
                stream.read_exact(&mut header)?;
                let Reply { cookie, error } = Reply::decode(&header)?;
                if !is_awaited.get_mut(cookie as usize).is_some_and(std::mem::take) {
                    return Err(Error::Protocol("a reply answers no request"));
                }
                error.map_or(Ok(()), |errno| Err(Error::Refused(errno)))?;
                let (request, place) = &requests[cookie as usize];
                if request.command == Command::Read {
                    stream.read_exact(&mut to[place.clone()])?;
                }
            }
            Ok(())
        })
    }
}

impl<T> Pool<T> {
    /// A connection on which anything has failed is not used again.
    fn with<R>(
        &self,
        uri: &Uri,
        handshake: impl FnOnce(&mut UnixStream) -> Result<T, Error>,
        work: impl FnOnce(&mut Stream, &T) -> Result<R, Error>,
    ) -> Result<R, Error> {
        let mut slot = match self.connections.iter().find_map(|it| it.try_lock().ok()) {
            Some(idle) => idle,
            None => {
                let next = &self.connections[self.turn.fetch_add(1, Relaxed) % CONNECTIONS];
                next.lock().map_err(|_| Error::Closed)?
            }
        };
        let (mut stream, terms) = match slot.take() {
            Some(open) => open,
            None => {
                let mut stream = dial(&uri.socket)?;
                let terms = handshake(&mut stream)?;
                (BufReader::new(stream), terms)
            }
        };
        let done = work(&mut stream, &terms)?;
        *slot = Some((stream, terms));
        Ok(done)
    }
}

/// Each with its place among the bytes of all the ranges.
fn requests(command: Command, ranges: &[Range<u64>], most: u64) -> Vec<(Request, Range<usize>)> {
    let (mut requests, mut at) = (Vec::new(), 0);
    for range in ranges {
        for offset in range.clone().step_by(most as usize) {
            let length = (range.end - offset).min(most) as u32;
            let place = at..at + length as usize;
            at = place.end;
            requests.push((Request { command, cookie: 0, offset, length }, place));
        }
    }
    requests
}

/// Ranges of bytes, each with its state.
type Extents = Vec<(Range<u64>, u32)>;

/// The chunks of one reply, by context.
fn read_status(stream: &mut Stream, ids: &[u32], offset: u64) -> Result<Vec<Extents>, Error> {
    const MAGIC: u32 = 0x668e_33ef;
    const DONE: u16 = 1;
    const BLOCK_STATUS: u16 = 5;
    const ERROR: u16 = 1 << 15;
    const MALFORMED: Error = Error::Protocol("a reply to block status is malformed");

    let mut answers = vec![Vec::new(); ids.len()];
    loop {
        let mut header = [0; 20];
        stream.read_exact(&mut header)?;
        let mut rest = &header[..];
        let (magic, flags, kind) = (rest.get_u32(), rest.get_u16(), rest.get_u16());
        let (_cookie, length) = (rest.get_u64(), rest.get_u32() as usize);
        if magic != MAGIC || !(4..=CHUNK_BYTES_MAX).contains(&length) {
            return Err(MALFORMED);
        }
        let mut body = vec![0; length];
        stream.read_exact(&mut body)?;
        let mut body = &body[..];
        let first = body.get_u32();
        if kind & ERROR != 0 {
            return Err(Error::Refused(Errno(first)));
        }
        let context = ids.iter().position(|id| kind == BLOCK_STATUS && *id == first);
        let (extents, mut at) = (&mut answers[context.ok_or(MALFORMED)?], offset);
        for mut extent in body.chunks_exact(8) {
            let end = at + u64::from(extent.get_u32());
            extents.push((at..end, extent.get_u32()));
            at = end;
        }
        if flags & DONE != 0 {
            return Ok(answers);
        }
    }
}
