//! What the store needs of a device.

mod buffer;
mod file;
mod files;
mod ring;
mod workers;

use std::io;

pub use buffer::Buffer;
pub use file::{Delay, FileDisk};

/// No segment lies this far out. What follows is kept for stand-ins.
pub const ANNEX: u64 = 1 << 60;

/// The store's number for an operation under way.
pub type Tag = u64;

/// A sparse run of bytes, all zeros when new. Offsets and lengths are multiples of 4 KiB.
///
/// Operations under way may finish in any order. A write is seen by every read that starts after
/// it has finished. Until it is durable, a power loss may keep any of its sectors and lose the
/// rest.
pub trait Disk {
    /// Queues an operation. It need not start before [`submit`](Self::submit).
    fn push(&mut self, tag: Tag, operation: Operation);
    /// Starts all that is queued, without waiting.
    fn submit(&mut self);
    /// The next operation that has finished.
    fn poll(&mut self) -> Option<Completion>;
    /// Does one operation and waits for it. Only opening the store uses this.
    fn run(&mut self, operation: &mut Operation) -> io::Result<()>;
    /// How many more bytes the device could hold. It is asked about once a second.
    fn free_bytes(&self) -> u64;
}

#[derive(Debug)]
pub enum Operation {
    /// Fills the buffer.
    Read { offset: u64, buffer: Buffer },
    /// A `durable` write survives a power loss once it has finished. That says nothing of others.
    Write { offset: u64, buffer: Buffer, durable: bool },
    /// Makes durable every write that had finished before this began.
    Flush,
    /// Takes the space, so that no write to it fails for want of room. Its contents stay.
    Allocate { offset: u64, bytes: u64 },
    /// Gives the space back. Its contents are then anything at all.
    Discard { offset: u64, bytes: u64 },
}

impl Operation {
    pub fn into_buffer(self) -> Option<Buffer> {
        match self {
            Self::Read { buffer, .. } | Self::Write { buffer, .. } => Some(buffer),
            Self::Flush | Self::Allocate { .. } | Self::Discard { .. } => None,
        }
    }

    pub fn offset_mut(&mut self) -> Option<&mut u64> {
        match self {
            Self::Read { offset, .. }
            | Self::Write { offset, .. }
            | Self::Allocate { offset, .. }
            | Self::Discard { offset, .. } => Some(offset),
            Self::Flush => None,
        }
    }
}

/// An operation, handed back with its buffer. One that failed may have been done in part.
#[derive(Debug)]
pub struct Completion {
    pub tag: Tag,
    pub operation: Operation,
    pub result: io::Result<()>,
}
