//! What a backup reads from, what a restore writes to, and who is told how far they are.

use std::ops::Range;
use std::sync::Arc;

use crate::{Bulk, Map, Result};

/// A snapshot of one disk. Its methods block, and many threads call them at once.
pub trait Source: Send + Sync {
    fn map(&self, bytes: Range<u64>) -> Result<Map>;
    /// The bytes of all these ranges, one after the other.
    fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<u8>>;
}

/// A disk that is being restored. What it has been given is durable when the call returns.
pub trait Sink: Send + Sync {
    /// Writes each part of `data` at its offset.
    fn write(&self, data: &[u8], parts: &[(u64, Range<usize>)]) -> Result<()>;
    fn zero(&self, ranges: &[Range<u64>]) -> Result<()>;
}

/// In bytes. More work is found as maps are read.
pub trait Progress: Send + Sync {
    fn waits(&self, _for_what: &str) {}
    /// A backup has met this damage, and does not build on it.
    fn avoids(&self, _damage: &str) {}
    fn found(&self, _bytes: u64) {}
    fn done(&self, _bytes: u64) {}
}

impl Progress for () {}

impl Source for Bulk {
    fn map(&self, bytes: Range<u64>) -> Result<Map> {
        Ok(self.map(bytes)?)
    }

    fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<u8>> {
        Ok(self.read(ranges)?)
    }
}

impl Sink for Bulk {
    fn write(&self, data: &[u8], parts: &[(u64, Range<usize>)]) -> Result<()> {
        Ok(self.write(data, parts)?)
    }

    fn zero(&self, ranges: &[Range<u64>]) -> Result<()> {
        Ok(self.zero(ranges)?)
    }
}

/// A repository holds whole blocks, and a disk may end within its last. The rest of that one reads as
/// zeros, and is never written.
pub(crate) struct WholeBlocks<T: ?Sized> {
    disk: Arc<T>,
    size_bytes: u64,
}

impl<T: ?Sized> WholeBlocks<T> {
    pub fn new(disk: Arc<T>, size_bytes: u64) -> Self {
        Self { disk, size_bytes }
    }

    fn within(&self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        ranges.iter().map(|it| it.start..it.end.min(self.size_bytes)).collect()
    }
}

impl Source for WholeBlocks<dyn Source> {
    fn map(&self, bytes: Range<u64>) -> Result<Map> {
        self.disk.map(bytes)
    }

    fn read(&self, ranges: &[Range<u64>]) -> Result<Vec<u8>> {
        let mut data = self.disk.read(&self.within(ranges))?;
        let beyond = ranges.last().map_or(0, |it| it.end.saturating_sub(self.size_bytes));
        data.resize(data.len() + beyond as usize, 0);
        Ok(data)
    }
}

impl Sink for WholeBlocks<dyn Sink> {
    fn write(&self, data: &[u8], parts: &[(u64, Range<usize>)]) -> Result<()> {
        let within = |(offset, part): &(u64, Range<usize>)| {
            let length = (part.len() as u64).min(self.size_bytes.saturating_sub(*offset));
            (*offset, part.start..part.start + length as usize)
        };
        self.disk.write(data, &Vec::from_iter(parts.iter().map(within)))
    }

    fn zero(&self, ranges: &[Range<u64>]) -> Result<()> {
        self.disk.zero(&self.within(ranges))
    }
}
