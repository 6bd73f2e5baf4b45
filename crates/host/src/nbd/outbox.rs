//! Replies that wait for a client's socket.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Buf, Bytes, BytesMut};

/// The most pieces that one system call takes.
const SLICES_MAX: usize = 64;

/// Headers are gathered in one buffer, and a read's data is sent from where it lies.
#[derive(Default)]
pub struct Outbox {
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    /// What follows the chunks.
    pub tail: BytesMut,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.chunk_bytes + self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, data: Bytes) {
        self.chunk_bytes += self.tail.len() + data.len();
        self.chunks.extend([self.tail.split().freeze(), data]);
    }

    /// Writes until it is empty, or the socket is full.
    pub fn write_to(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while !self.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_MAX];
            let parts = self.chunks.iter().map(|chunk| &chunk[..]).chain([&self.tail[..]]);
            let count =
                slices.iter_mut().zip(parts).map(|(s, part)| *s = IoSlice::new(part)).count();
            match socket.write_vectored(&slices[..count]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => self.advance(written),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn advance(&mut self, mut written: usize) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= written) {
            written -= chunk.len();
            self.chunk_bytes -= chunk.len();
        }
        match self.chunks.front_mut() {
            Some(chunk) => {
                chunk.advance(written);
                self.chunk_bytes -= written;
            }
            None => self.tail.advance(written),
        }
    }
}
