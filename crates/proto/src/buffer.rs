//! Memory that direct I/O accepts.

use std::fmt;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use crate::limits::BLOCK_BYTES;

/// Bytes that start on a 4 KiB boundary, and stay there when the buffer is moved.
pub struct Buffer {
    /// Padding up to the boundary, and then the contents.
    memory: Vec<u8>,
    padding: usize,
}

impl Buffer {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut memory = Vec::<u8>::with_capacity(bytes + BLOCK_BYTES);
        let padding = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        memory.resize(padding, 0);
        Self { memory, padding }
    }

    pub fn zeroed(bytes: usize) -> Self {
        let mut buffer = Self::with_capacity(bytes);
        buffer.resize(bytes);
        buffer
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.make_room(self.len() + bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    /// Cuts it short, or fills it out with zeros.
    pub fn resize(&mut self, bytes: usize) {
        self.make_room(bytes);
        self.memory.resize(self.padding + bytes, 0);
    }

    /// Cuts it short, and returns a copy of the rest.
    pub fn split_off(&mut self, bytes: usize) -> Self {
        let mut rest = Self::with_capacity(self.len() - bytes);
        rest.extend(&self[bytes..]);
        self.resize(bytes);
        rest
    }

    /// A `Vec` that grew by itself would lose its alignment.
    fn make_room(&mut self, bytes: usize) {
        if self.padding + bytes > self.memory.capacity() {
            let mut larger = Self::with_capacity(2 * bytes);
            larger.memory.extend_from_slice(self);
            *self = larger;
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.padding..]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.padding..]
    }
}

impl From<Buffer> for Bytes {
    fn from(buffer: Buffer) -> Bytes {
        Bytes::from(buffer.memory).slice(buffer.padding..)
    }
}

/// Shows the length alone: a tenant's data never reaches a log.
impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len())
    }
}

/// Shared bytes that start on a 4 KiB boundary.
pub struct Aligned(Bytes);

impl Aligned {
    /// `None` if they would have to be copied.
    pub fn new(bytes: Bytes) -> Option<Self> {
        bytes.as_ptr().addr().is_multiple_of(BLOCK_BYTES).then_some(Self(bytes))
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<Buffer> for Aligned {
    fn from(buffer: Buffer) -> Self {
        Self(buffer.into())
    }
}

impl From<Aligned> for Bytes {
    fn from(aligned: Aligned) -> Bytes {
        aligned.0
    }
}

impl fmt::Debug for Aligned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Aligned({} bytes)", self.len())
    }
}
