//! Requests and their replies.

use std::ops::Range;

use baton_core::agent::{Completion, IO_BYTES_MAX, Io, IoError};
use baton_proto::VolumeId;
use baton_proto::limits::BLOCK_BYTES;
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::{Outbox, ProtocolError};

pub const REQUEST_BYTES: usize = 28;
/// Block status may answer for a prefix, and this one keeps each context to 2 MiB at the worst.
const STATUS_BYTES_MAX: u32 = 1 << 30;

const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const STRUCTURED_REPLY_MAGIC: u32 = 0x668e_33ef;

const HAS_FLAGS: u16 = 1 << 0;
const READ_ONLY: u16 = 1 << 1;
const SEND_FLUSH: u16 = 1 << 2;
const SEND_FUA: u16 = 1 << 3;
const SEND_TRIM: u16 = 1 << 5;
const SEND_WRITE_ZEROES: u16 = 1 << 6;
const SEND_DF: u16 = 1 << 7;
const CAN_MULTI_CONN: u16 = 1 << 8;
const SEND_FAST_ZERO: u16 = 1 << 11;

/// FUA, NO_HOLE, DF, REQ_ONE and FAST_ZERO. Every write is durable and every reply one chunk, so
/// FUA and DF change nothing.
const COMMAND_FLAGS: u16 = 0b1_1111;
const COMMAND_FLAG_NO_HOLE: u16 = 1 << 1;
const COMMAND_FLAG_REQ_ONE: u16 = 1 << 3;
const COMMAND_FLAG_FAST_ZERO: u16 = 1 << 4;

const CHUNK_FLAG_DONE: u16 = 1 << 0;
const CHUNK_DATA: u16 = 1;
const CHUNK_BLOCK_STATUS: u16 = 5;
const CHUNK_ERROR: u16 = 1 << 15 | 1;

/// A kind of block status, with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Context {
    Allocation = 1,
    Changes = 2,
}

impl Context {
    /// The state of the runs that the agent reports, and of all else.
    fn states(self) -> [u32; 2] {
        const HOLE_OF_ZEROS: u32 = 0b11;
        const DIRTY: u32 = 1;
        match self {
            Self::Allocation => [0, HOLE_OF_ZEROS],
            Self::Changes => [DIRTY, 0],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Read,
    Write,
    Disconnect,
    Flush,
    Trim,
    WriteZeroes,
    BlockStatus,
    Unknown,
}

impl Command {
    pub fn changes_data(self) -> bool {
        matches!(self, Self::Write | Self::Trim | Self::WriteZeroes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub command: Command,
    flags: u16,
    cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    pub const FIRST_BYTE: u8 = REQUEST_MAGIC.to_be_bytes()[0];

    /// What stands for a ring's request, where requests are counted and awaited.
    pub fn of_ring(cookie: u64, io: &Io) -> Self {
        let (command, offset, length) = match *io {
            Io::Read { offset, length } => (Command::Read, offset, length),
            Io::Write { offset, ref data } => (Command::Write, offset, data.len() as u64),
            Io::Zero { offset, length, .. } => (Command::WriteZeroes, offset, length),
            Io::Status { offset, length } | Io::Changes { offset, length } => {
                (Command::BlockStatus, offset, length)
            }
            Io::Flush => (Command::Flush, 0, 0),
        };
        Self { command, flags: 0, cookie, offset, length: length as u32 }
    }

    pub fn cookie(&self) -> u64 {
        self.cookie
    }

    /// Whether both change some of the same bytes.
    pub fn collides_with(&self, other: &Self) -> bool {
        let end = |it: &Self| it.offset.saturating_add(it.length.into());
        let both_change = self.command.changes_data() && other.command.changes_data();
        both_change && self.offset < end(other) && other.offset < end(self)
    }

    /// As it was sent, if it is a write.
    pub fn encode_write(&self) -> Vec<u8> {
        let mut header = Vec::with_capacity(REQUEST_BYTES);
        header.put_u32(REQUEST_MAGIC);
        [self.flags, 1].into_iter().for_each(|it| header.put_u16(it));
        [self.cookie, self.offset].into_iter().for_each(|it| header.put_u64(it));
        header.put_u32(self.length);
        header
    }

    /// The simple reply that fails it.
    pub fn refusal(&self, errno: Errno) -> Bytes {
        let mut out = Outbox::default();
        simple(self, errno as u32, &mut out);
        out.to_bytes()
    }

    /// The data that follows it.
    pub fn payload_bytes(&self) -> usize {
        if self.command == Command::Write { self.length as usize } else { 0 }
    }

    /// The most data that it or its reply may carry.
    pub fn data_bytes_max(&self) -> usize {
        match self.command {
            Command::Read | Command::Write => self.length as usize,
            // An extent for each block, in each of two contexts.
            Command::BlockStatus => self.length as usize / BLOCK_BYTES * 2 * size_of::<[u32; 2]>(),
            _ => 0,
        }
    }
}

/// The request that `input` starts with, once its [`REQUEST_BYTES`] are there.
pub fn decode_request(input: &[u8]) -> Result<Option<Request>, ProtocolError> {
    let Some(mut header) = input.get(..REQUEST_BYTES) else { return Ok(None) };
    if header.get_u32() != REQUEST_MAGIC {
        return Err(ProtocolError::Magic);
    }
    let flags = header.get_u16();
    let command = match header.get_u16() {
        0 => Command::Read,
        1 => Command::Write,
        2 => Command::Disconnect,
        3 => Command::Flush,
        4 => Command::Trim,
        6 => Command::WriteZeroes,
        7 => Command::BlockStatus,
        _ => Command::Unknown,
    };
    let (cookie, offset, length) = (header.get_u64(), header.get_u64(), header.get_u32());
    let request = Request { command, flags, cookie, offset, length };
    if request.payload_bytes() as u64 > IO_BYTES_MAX {
        return Err(ProtocolError::TooLong(length));
    }
    Ok(Some(request))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Errno {
    Perm = 1,
    Io = 5,
    Inval = 22,
    NoSpc = 28,
    NotSup = 95,
}

impl From<IoError> for Errno {
    fn from(error: IoError) -> Self {
        match error {
            IoError::Fenced => Self::Perm,
            IoError::Invalid => Self::Inval,
            IoError::NoSpace => Self::NoSpc,
            IoError::Damaged | IoError::Unconfirmed => Self::Io,
        }
    }
}

/// What a client and the server have agreed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub volume: VolumeId,
    pub size_bytes: u64,
    /// The size that the client was told. The disk may have grown since.
    pub told_bytes: u64,
    pub structured: bool,
    /// It is a snapshot.
    pub is_read_only: bool,
    /// The contexts that block status answers with.
    pub allocation: bool,
    pub changes: bool,
}

impl Terms {
    /// A VM's disk is never read-only, not even before the switch: QEMU would refuse to start on it.
    pub(super) fn flags(&self) -> u16 {
        let changes = SEND_FUA | SEND_TRIM | SEND_WRITE_ZEROES | SEND_FAST_ZERO;
        let access = if self.is_read_only { READ_ONLY } else { changes };
        HAS_FLAGS | SEND_FLUSH | CAN_MULTI_CONN | access | if self.structured { SEND_DF } else { 0 }
    }

    /// What the request asks of the agent.
    pub fn io(&self, request: &Request, data: Bytes) -> Result<Io, Errno> {
        let (offset, length) = (request.offset, u64::from(request.length));
        let fits = offset.checked_add(length).is_some_and(|end| end <= self.size_bytes);
        match request.command {
            Command::Flush => Ok(Io::Flush),
            _ if request.flags & !COMMAND_FLAGS != 0 => Err(Errno::Inval),
            Command::Write | Command::WriteZeroes if !fits => Err(Errno::NoSpc),
            _ if !fits => Err(Errno::Inval),
            Command::Read => Ok(Io::Read { offset, length }),
            Command::Write => Ok(Io::Write { offset, data }),
            Command::Trim => Ok(Io::Zero { offset, length, keeps_space: false }),
            Command::WriteZeroes => {
                let keeps_space = request.flags & COMMAND_FLAG_NO_HOLE != 0;
                // To keep the space, the zeros are written, which is no quicker than a write.
                if keeps_space && request.flags & COMMAND_FLAG_FAST_ZERO != 0 {
                    return Err(Errno::NotSup);
                }
                Ok(Io::Zero { offset, length, keeps_space })
            }
            Command::BlockStatus if self.changes => {
                Ok(Io::Changes { offset, length: status_bytes(request).end - offset })
            }
            Command::BlockStatus if self.allocation => {
                Ok(Io::Status { offset, length: status_bytes(request).end - offset })
            }
            Command::BlockStatus | Command::Disconnect | Command::Unknown => Err(Errno::Inval),
        }
    }

    pub fn reply(&self, request: &Request, result: Result<Completion, Errno>, out: &mut Outbox) {
        let has_payload = matches!(request.command, Command::Read | Command::BlockStatus);
        let structured = self.structured && has_payload;
        match result {
            Ok(Completion::Ok) => simple(request, 0, out),
            Ok(Completion::Data(data)) => {
                if structured {
                    let length: usize = data.iter().map(Bytes::len).sum();
                    chunk(request, CHUNK_FLAG_DONE, CHUNK_DATA, 8 + length, out);
                    out.headers.put_u64(request.offset);
                } else {
                    simple(request, 0, out);
                }
                data.into_iter().for_each(|piece| out.push(piece));
            }
            Ok(Completion::Allocated(runs)) => {
                status(request, CHUNK_FLAG_DONE, Context::Allocation, &runs, out);
            }
            Ok(Completion::Changes { allocated, changed }) => {
                if self.allocation {
                    status(request, 0, Context::Allocation, &allocated, out);
                }
                status(request, CHUNK_FLAG_DONE, Context::Changes, &changed, out);
            }
            Err(errno) if structured => {
                chunk(request, CHUNK_FLAG_DONE, CHUNK_ERROR, 6, out);
                out.headers.put_u32(errno as u32);
                out.headers.put_u16(0);
            }
            Err(errno) => simple(request, errno as u32, out),
        }
    }
}

fn status_bytes(request: &Request) -> Range<u64> {
    request.offset..request.offset + u64::from(request.length.min(STATUS_BYTES_MAX))
}

fn status(request: &Request, flags: u16, context: Context, runs: &[Range<u64>], out: &mut Outbox) {
    let mut extents = extents(status_bytes(request), runs, context.states());
    if request.flags & COMMAND_FLAG_REQ_ONE != 0 {
        extents.truncate(1);
    }
    chunk(request, flags, CHUNK_BLOCK_STATUS, 4 + 8 * extents.len(), out);
    out.headers.put_u32(context as u32);
    extents.into_iter().flatten().for_each(|field| out.headers.put_u32(field));
}

/// The length and state of each run, and of each gap around them.
fn extents(bytes: Range<u64>, runs: &[Range<u64>], [in_run, in_gap]: [u32; 2]) -> Vec<[u32; 2]> {
    let ends = runs.iter().flat_map(|run| [(run.start, in_gap), (run.end, in_run)]);
    let mut start = bytes.start;
    let extent = |(end, state)| [(end - std::mem::replace(&mut start, end)) as u32, state];
    let extents = ends.chain([(bytes.end, in_gap)]).map(extent);
    extents.filter(|&[length, _]| length > 0).collect()
}

fn simple(request: &Request, error: u32, out: &mut Outbox) {
    out.headers.put_u32(SIMPLE_REPLY_MAGIC);
    out.headers.put_u32(error);
    out.headers.put_u64(request.cookie);
}

fn chunk(request: &Request, flags: u16, kind: u16, length: usize, out: &mut Outbox) {
    out.headers.put_u32(STRUCTURED_REPLY_MAGIC);
    out.headers.put_u16(flags);
    out.headers.put_u16(kind);
    out.headers.put_u64(request.cookie);
    out.headers.put_u32(length as u32);
}
