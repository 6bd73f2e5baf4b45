//! The virtio block device: what it tells a guest of itself, and the guest's requests.
//!
//! A guest can change its memory while that is read. So each descriptor, header and byte of data is read once.

use baton_core::agent::{IO_BYTES_MAX, Io, SECTOR_BYTES};
use baton_proto::limits::BLOCK_BYTES;
use bytes::{Buf, BufMut};
use smallvec::SmallVec;
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Address, Bytes, GuestAddress, GuestMemory, Permissions};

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
const SEGMENT_BYTES_MAX: u32 = 256 * 1024;
const _: () = assert!((SEGMENTS_MAX * SEGMENT_BYTES_MAX) as u64 <= IO_BYTES_MAX);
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

#[derive(Debug, PartialEq)]
pub enum Work {
    Io(Io),
    GetSerial,
    Refused(Status),
}

/// Where a request's answer goes.
pub struct Reply {
    data: Segments,
    status: GuestAddress,
}

/// Pieces of the guest's memory that are read or written as one stream. None is empty.
#[derive(Default)]
struct Segments {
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
    let work = read_work(&mut sent, &data, memory).unwrap_or(Work::Refused(Status::Failed));
    memory
        .guest
        .check_range(status, 1, Permissions::Write)
        .then_some((work, Reply { data, status }))
}

fn read_work(sent: &mut Segments, data: &Segments, memory: Access) -> Option<Work> {
    let mut header = [0; HEADER_BYTES];
    sent.read(&mut header, memory)?;
    let (kind, mut sector) = ((&header[..]).get_u32_le(), &header[8..]);
    let offset = sector.get_u64_le().checked_mul(SECTOR_BYTES);
    let fits = |bytes: &usize| *bytes as u64 <= IO_BYTES_MAX;
    Some(Work::Io(match kind {
        VIRTIO_BLK_T_IN => {
            Io::Read { offset: offset?, length: Some(data.bytes_left()).filter(fits)? as u64 }
        }
        VIRTIO_BLK_T_OUT => {
            let mut data = vec![0; Some(sent.bytes_left()).filter(fits)?];
            sent.read(&mut data, memory)?;
            Io::Write { offset: offset?, data: data.into() }
        }
        VIRTIO_BLK_T_FLUSH => Io::Flush,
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
            Io::Zero { offset: sector.checked_mul(SECTOR_BYTES)?, length, keeps_space }
        }
        _ => return Some(Work::Refused(Status::Unsupported)),
    }))
}

impl Reply {
    /// Returns how many bytes it has written.
    pub fn send(mut self, answer: Result<&[bytes::Bytes], Status>, memory: Access) -> u32 {
        let room = self.data.bytes_left();
        let status = match answer {
            Ok(pieces) if pieces.iter().all(|it| self.data.write(it, memory)) => Status::Ok,
            Ok(_) => Status::Failed,
            Err(status) => status,
        };
        (room - self.data.bytes_left()) as u32
            + u32::from(memory.write(&[status as u8], self.status))
    }

    pub fn send_serial(self, serial: &str, memory: Access) -> u32 {
        let mut padded = serial.as_bytes().to_vec();
        padded.resize(self.data.bytes_left().min(VIRTIO_BLK_ID_BYTES as usize), 0);
        self.send(Ok(&[padded.into()]), memory)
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

    fn read(&mut self, mut buffer: &mut [u8], memory: Access) -> Option<()> {
        while !buffer.is_empty() {
            let (at, bytes) = self.advance(buffer.len())?;
            memory.guest.read_slice(buffer.split_off_mut(..bytes)?, at).ok()?;
        }
        Some(())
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
