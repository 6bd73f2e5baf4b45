//! What a backup reads from, what a restore writes to, and who is told how far they are.

use std::ops::Range;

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
