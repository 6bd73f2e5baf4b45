//! The virtio block device: what it tells a guest of itself, and the guest's requests.
//!
//! A guest can change its memory while that is read. So each descriptor and header is read once, and the agent
//! works on a copy of a write's data.

use baton_core::agent::{IO_BYTES_MAX, Io, SECTOR_BYTES};
use baton_proto::limits::BLOCK_BYTES;
use bytes::{Buf, BufMut};
use smallvec::SmallVec;
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Address, Bytes, GuestAddress, GuestMemory, Permissions};

use super::claims::Span;
use super::memory::Access;

/// It has no cache to flush, since each write is durable when it is answered.
pub const FEATURES: u64 = 1 << VIRTIO_F_VERSION_1
    | 1 << VIRTIO_RING_F_EVENT_IDX
    | 1 << VIRTIO_RING_F_INDIRECT_DESC
    | 1 << VIRTIO_BLK_F_SIZE_MAX
    | 1 << VIRTIO_BLK_F_SEG_MAX
    | 1 << VIRTIO_BLK_F_BLK_SIZE
    | 1 << VIRTIO_BLK_F_TOPOLOGY
    | 1 << VIRTIO_BLK_F_MQ
    | 1 << VIRTIO_BLK_F_DISCARD
    | 1 << VIRTIO_BLK_F_WRITE_ZEROES;
pub const QUEUES_MAX: usize = 64;
pub const QUEUE_SIZE_MAX: u16 = 1024;

/// With its header and its status, a request then fits a queue of QEMU's default size.
const SEGMENTS_MAX: u32 = 126;
/// FreeBSD refuses a disk that offers less. It is only advice: UEFI ignores it, and any length is served.
const SEGMENT_BYTES_MAX: u32 = 1 << 20;
/// A longer read or write is carried out in parts, one after the other.
const PART_BYTES: usize = IO_BYTES_MAX as usize;
const ZEROED_SECTORS_MAX: u32 = (1 << 30) / SECTOR_BYTES as u32;
const BLOCK_SECTORS: u32 = BLOCK_BYTES as u32 / SECTOR_BYTES as u32;
/// That of a request's header, and of the range that a discard names.
const HEADER_BYTES: usize = 16;

/// `struct virtio_blk_config`, as far as it is not zeros.
pub fn config(size_bytes: u64) -> Vec<u8> {
    let mut config = Vec::new();
    config.put_u64_le(size_bytes / SECTOR_BYTES);
    // The third is the geometry.
    [SEGMENT_BYTES_MAX, SEGMENTS_MAX, 0, SECTOR_BYTES as u32]
        .into_iter()
        .for_each(|it| config.put_u32_le(it));
    // The topology: the physical block, its alignment, and the least and the best size of a request.
    config.put_slice(&[BLOCK_SECTORS.ilog2() as u8, 0]);
    config.put_u16_le(BLOCK_SECTORS as u16);
    config.put_u32_le(0);
    // No write cache.
    config.put_u16_le(0);
    config.put_u16_le(QUEUES_MAX as u16);
    // A discard's length, ranges and alignment; a zeroing's length and ranges, and that it may free space.
    [ZEROED_SECTORS_MAX, 1, BLOCK_SECTORS, ZEROED_SECTORS_MAX, 1, 1]
        .into_iter()
        .for_each(|it| config.put_u32_le(it));
    config
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u8)]
pub enum Status {
    Ok = VIRTIO_BLK_S_OK as u8,
    Failed = VIRTIO_BLK_S_IOERR as u8,
    Unsupported = VIRTIO_BLK_S_UNSUPP as u8,
}

pub enum Work {
    Io(Task),
    GetSerial,
    Refused(Status),
}

/// What a request has yet to do to the disk.
pub enum Task {
    /// It fills the rest of its [`Reply`].
    Read {
        offset: u64,
    },
    Write {
        offset: u64,
        data: Segments,
    },
    /// A zeroing or a flush.
    Whole(Io),
}

/// Where a request's answer goes.
pub struct Reply {
    data: Segments,
    status: GuestAddress,
    /// The length that `data` had at first.
    pub room_bytes: usize,
}

/// Pieces of the guest's memory that are read or written as one stream. None is empty.
#[derive(Default)]
pub struct Segments {
    list: SmallVec<[(GuestAddress, usize); 2]>,
    next: usize,
}

/// `None` if the chain is so wrong that it has no place for a status.
pub fn decode(chain: impl Iterator<Item = Descriptor>, memory: Access) -> Option<(Work, Reply)> {
    let (mut sent, mut data, mut is_whole) = (Segments::default(), Segments::default(), false);
    for descriptor in chain.take(QUEUE_SIZE_MAX.into()) {
        let (at, bytes) = (descriptor.addr(), descriptor.len() as usize);
        let is_in_order = descriptor.is_write_only() || data.list.is_empty();
        at.checked_add(bytes as u64).filter(|_| is_in_order)?;
        let segments = if descriptor.is_write_only() { &mut data } else { &mut sent };
        segments.list.extend((bytes > 0).then_some((at, bytes)));
        is_whole = !descriptor.has_next();
    }
    let (last, bytes) = data.list.pop().filter(|_| is_whole)?;
    data.list.extend((bytes > 1).then_some((last, bytes - 1)));
    let status = last.unchecked_add(bytes as u64 - 1);
    let work = read_work(sent, memory).unwrap_or(Work::Refused(Status::Failed));
    let reply = Reply { room_bytes: data.bytes_left(), data, status };
    memory.guest.check_range(status, 1, Permissions::Write).then_some((work, reply))
}

fn read_work(mut sent: Segments, memory: Access) -> Option<Work> {
    let mut header = [0; HEADER_BYTES];
    sent.read(&mut header, memory)?;
    let (kind, mut sector) = ((&header[..]).get_u32_le(), &header[8..]);
    let offset = sector.get_u64_le().checked_mul(SECTOR_BYTES);
    Some(Work::Io(match kind {
        VIRTIO_BLK_T_IN => Task::Read { offset: offset? },
        VIRTIO_BLK_T_OUT => Task::Write { offset: offset?, data: sent },
        VIRTIO_BLK_T_FLUSH => Task::Whole(Io::Flush),
        VIRTIO_BLK_T_GET_ID => return Some(Work::GetSerial),
        VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES => {
            sent.read(&mut header, memory).filter(|()| sent.bytes_left() == 0)?;
            let mut range = &header[..];
            let (sector, sectors, flags) =
                (range.get_u64_le(), range.get_u32_le(), range.get_u32_le());
            let keeps_space = match (kind, flags) {
                (_, 0) => kind == VIRTIO_BLK_T_WRITE_ZEROES,
                (VIRTIO_BLK_T_WRITE_ZEROES, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP) => false,
                _ => return Some(Work::Refused(Status::Unsupported)),
            };
            let length =
                (sectors <= ZEROED_SECTORS_MAX).then(|| u64::from(sectors) * SECTOR_BYTES)?;
            Task::Whole(Io::Zero { offset: sector.checked_mul(SECTOR_BYTES)?, length, keeps_space })
        }
        _ => return Some(Work::Refused(Status::Unsupported)),
    }))
}

impl Work {
    /// The bytes that it changes.
    pub fn span(&self) -> Span {
        let (offset, length) = match self {
            Self::Io(Task::Write { offset, data }) => (*offset, data.bytes_left() as u64),
            Self::Io(Task::Whole(Io::Zero { offset, length, .. })) => (*offset, *length),
            _ => (0, 0),
        };
        offset..offset.saturating_add(length)
    }
}

impl Task {
    pub fn changes_data(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Whole(Io::Zero { .. }))
    }

    /// It is the same until it is [finished](Self::finish_part). `None` if its data is not in the guest's memory.
    pub fn next_part(&self, reply: &Reply, memory: Access) -> Option<Io> {
        Some(match self {
            Self::Read { offset } => {
                Io::Read { offset: *offset, length: reply.data.bytes_left().min(PART_BYTES) as u64 }
            }
            Self::Write { offset, data } => {
                let mut part = vec![0; data.bytes_left().min(PART_BYTES)];
                data.peek(&mut part, memory)?;
                Io::Write { offset: *offset, data: part.into() }
            }
            Self::Whole(io) => io.clone(),
        })
    }

    /// `pieces` are what the part has read. Returns the request's status, unless it has another part.
    pub fn finish_part(
        &mut self,
        pieces: &[bytes::Bytes],
        reply: &mut Reply,
        memory: Access,
    ) -> Option<Status> {
        let (offset, bytes_left) = match self {
            Self::Read { offset } => (offset, reply.data.bytes_left()),
            Self::Write { offset, data } => {
                let bytes_left = data.bytes_left();
                data.skip(PART_BYTES);
                (offset, bytes_left)
            }
            Self::Whole(_) => return Some(Status::Ok),
        };
        if !pieces.iter().all(|it| reply.data.write(it, memory)) {
            return Some(Status::Failed);
        }
        *offset = offset.saturating_add(PART_BYTES as u64);
        (bytes_left <= PART_BYTES).then_some(Status::Ok)
    }
}

impl Reply {
    /// Returns how many bytes have been written to the guest.
    pub fn send(&self, status: Status, memory: Access) -> u32 {
        (self.room_bytes - self.data.bytes_left()) as u32
            + u32::from(memory.write(&[status as u8], self.status))
    }

    pub fn send_serial(mut self, serial: &str, memory: Access) -> u32 {
        let mut padded = serial.as_bytes().to_vec();
        padded.resize(self.data.bytes_left().min(VIRTIO_BLK_ID_BYTES as usize), 0);
        let status = if self.data.write(&padded, memory) { Status::Ok } else { Status::Failed };
        self.send(status, memory)
    }
}

impl Segments {
    fn bytes_left(&self) -> usize {
        self.list[self.next..].iter().map(|it| it.1).sum()
    }

    /// The place of as many of the next `wanted` bytes as lie together.
    fn advance(&mut self, wanted: usize) -> Option<(GuestAddress, usize)> {
        let (at, left) = self.list.get_mut(self.next)?;
        let piece = (*at, wanted.min(*left));
        (*at, *left) = (at.unchecked_add(piece.1 as u64), *left - piece.1);
        self.next += usize::from(*left == 0);
        Some(piece)
    }

    /// As far as it has any.
    fn skip(&mut self, mut bytes: usize) {
        while bytes > 0
            && let Some((_, skipped)) = self.advance(bytes)
        {
            bytes -= skipped;
        }
    }

    fn peek(&self, mut buffer: &mut [u8], memory: Access) -> Option<()> {
        let mut segments = self.list[self.next..].iter();
        while !buffer.is_empty() {
            let &(at, bytes) = segments.next()?;
            memory.guest.read_slice(buffer.split_off_mut(..bytes.min(buffer.len()))?, at).ok()?;
        }
        Some(())
    }

    fn read(&mut self, buffer: &mut [u8], memory: Access) -> Option<()> {
        self.peek(buffer, memory).map(|()| self.skip(buffer.len()))
    }

    fn write(&mut self, mut data: &[u8], memory: Access) -> bool {
        while !data.is_empty() {
            match self.advance(data.len()) {
                Some((at, bytes)) if memory.write(&data[..bytes], at) => data = &data[bytes..],
                _ => return false,
            }
        }
        true
    }
}
