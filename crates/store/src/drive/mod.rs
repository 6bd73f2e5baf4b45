//! What the store needs of its drives, and the real ones: a folder, or a raw block device.

mod alarm;
mod extents;
mod files;
mod lockstep;
mod patience;
mod queue;
mod rating;
mod ring;
mod workers;

use std::io;
use std::ops::Range;

use baton_proto::limits::BLOCK_BYTES;
pub use baton_proto::{Aligned, Buffer};
pub use files::{Faults, FileDevice, Slowdown, side_by_side};
pub use lockstep::Lockstep;
pub use queue::FileQueue;
pub use rating::Rating;
use serde::Serialize;

use crate::layout::{SECTOR_BYTES, bytes, seal};

/// The size of a thin device, and the most that is used of any other: 2³² units.
pub const DEVICE_BYTES_MAX: u64 = 1 << 48;

/// The store's number for an operation under way.
pub type Tag = u64;

/// A handle on a drive: a run of bytes, all zeros when new. Offsets and lengths are multiples of
/// 4 KiB, and only a discard on a thick device crosses a multiple of 16 MiB.
///
/// A write is seen by every read that starts after it has finished. Until it is durable, a power
/// loss may keep any of its sectors and lose the rest.
pub trait Device: Clone {
    /// Does one operation and waits for it. Only opening a store and changing the pool use this.
    fn run(&self, operation: &mut Operation) -> io::Result<()>;
    /// Flushes them all, side by side if it can, and waits for that.
    fn flush_all(devices: &[&Self]) -> Vec<io::Result<()>> {
        devices.iter().map(|device| device.run(&mut Operation::Flush)).collect()
    }
    /// Calls `work` for each item and its device, many side by side if it can.
    fn for_each<T: Sync, R: Send>(
        items: &[(&Self, T)],
        work: impl Fn(&Self, &T) -> R + Sync,
    ) -> Vec<R> {
        items.iter().map(|(device, item)| work(device, item)).collect()
    }
    fn provisioning(&self) -> Provisioning;
    /// Whether a write to space that it has not lately written may cost much more than an overwrite.
    fn prefers_overwrites(&self) -> bool {
        matches!(self.provisioning(), Provisioning::Thin { .. }) && !self.is_preallocated()
    }
    /// Whether it is thin, but is to take all of its capacity ahead of need, and keep that. An allocation
    /// may then write zeros, so it must have ended before the room is used.
    fn is_preallocated(&self) -> bool {
        false
    }
    /// On a thin device, ranges outside of which nothing takes up room.
    fn allocated(&self) -> io::Result<Vec<Range<u64>>>;
    /// How many flushes have failed, on any queue. Each may have dropped any write that was not yet
    /// durable, and a later flush that succeeds says nothing of those.
    fn failed_flushes(&self) -> u64;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provisioning {
    /// All of it is ours, as a block device is.
    Thick { size_bytes: u64 },
    /// It is [`DEVICE_BYTES_MAX`] long, and takes room as it needs it from a file system that others
    /// may share. Logs go in its upper half and homes in its lower, where room allows.
    Thin { free_bytes: u64 },
}

/// One shard's way to all of the drives. Operations under way may finish in any order.
pub trait Queue {
    type Device: Device;

    /// Queues an operation. It need not start before [`submit`](Self::submit).
    fn push(&mut self, tag: Tag, device: &Self::Device, operation: Operation);
    /// Starts all that is queued, without waiting.
    fn submit(&mut self);
    /// The next operation that has finished.
    fn poll(&mut self) -> Option<Completion>;
}

#[derive(Debug)]
pub enum Operation {
    /// Fills the buffer.
    Read { offset: u64, buffer: Buffer },
    /// A `durable` write survives a power loss once it has finished. That says nothing of others.
    Write { offset: u64, buffer: Aligned, durable: bool },
    /// Makes durable every write to the device that had finished before this began.
    Flush,
    /// Takes room on a thin device, so that no write there fails for want of it. Contents stay.
    ///
    /// With `zeros`, what has never been written is written now. So it must have ended before the room is used.
    Allocate { offset: u64, bytes: u64, zeros: bool },
    /// Gives the room back. Its contents are then anything at all.
    Discard { offset: u64, bytes: u64 },
}

impl Operation {
    /// What a read was given to fill.
    pub fn into_buffer(self) -> Option<Buffer> {
        if let Self::Read { buffer, .. } = self { Some(buffer) } else { None }
    }

    /// The bytes that it touches.
    pub fn range(&self) -> Range<u64> {
        match *self {
            Self::Read { offset, ref buffer } => offset..offset + buffer.len() as u64,
            Self::Write { offset, ref buffer, .. } => offset..offset + buffer.len() as u64,
            Self::Allocate { offset, bytes, .. } | Self::Discard { offset, bytes } => {
                offset..offset + bytes
            }
            Self::Flush => 0..0,
        }
    }

    pub(crate) fn read(block: u64, blocks: u64) -> Self {
        Self::Read { offset: bytes(block), buffer: Buffer::zeroed(bytes(blocks) as usize) }
    }

    /// A durable write of one of the drive's header blocks.
    pub(crate) fn write_sector(block: u64, value: &impl Serialize) -> Self {
        Self::sector(block, value, true)
    }

    pub(crate) fn sector(block: u64, value: &impl Serialize, durable: bool) -> Self {
        let mut buffer = Buffer::zeroed(BLOCK_BYTES);
        seal(&mut buffer[..SECTOR_BYTES], value);
        Self::Write { offset: bytes(block), buffer: buffer.into(), durable }
    }
}

/// An operation, handed back with its buffer. One that failed may have been done in part.
#[derive(Debug)]
pub struct Completion {
    pub tag: Tag,
    pub operation: Operation,
    pub result: io::Result<()>,
}

/// Reads, and waits for it.
///
/// What a start finds damaged it gives up, and bits can flip on their way from the drive. So this reads
/// twice, and if the two differ a third read decides each bit.
pub(crate) fn read_now(device: &impl Device, block: u64, blocks: u64) -> io::Result<Buffer> {
    let once = || read_once(device, block, blocks);
    let (mut first, second) = (once()?, once()?);
    if first[..] != second[..] {
        for ((a, b), c) in first.iter_mut().zip(&second[..]).zip(&once()?[..]) {
            *a = *a & b | *a & c | b & c;
        }
    }
    Ok(first)
}

/// For a caller that checks what it gets, and turns to [`read_now`] before it gives anything up.
pub(crate) fn read_once(device: &impl Device, block: u64, blocks: u64) -> io::Result<Buffer> {
    let mut read = Operation::read(block, blocks);
    device.run(&mut read)?;
    Ok(read.into_buffer().expect("a read has a buffer"))
}

/// For a read at start-up whose failure would cost data.
pub(crate) fn with_retries<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    read().or_else(|_| read()).or_else(|_| read())
}
