//! Replies that wait for a client's socket.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::AsFd;

use bytes::{Buf, Bytes, BytesMut};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, send, sendmsg};
use smallvec::SmallVec;

/// The most pieces of data that one system call takes.
const CHUNKS_MAX: usize = 128;

/// Headers are gathered in one buffer, and a read's data is sent from where it lies.
#[derive(Default)]
pub struct Outbox {
    pub headers: BytesMut,
    /// Each with how many bytes of headers lie between it and the one before.
    chunks: VecDeque<(usize, Bytes)>,
    chunk_bytes: usize,
    /// The headers that go before the last chunk.
    placed_bytes: usize,
}

impl Outbox {
    pub fn with(unsent: Bytes) -> Self {
        let mut this = Self::default();
        if !unsent.is_empty() {
            this.push(unsent);
        }
        this
    }

    pub fn len(&self) -> usize {
        self.chunk_bytes + self.headers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, data: Bytes) {
        self.chunk_bytes += data.len();
        self.chunks.push_back((self.headers.len() - self.placed_bytes, data));
        self.placed_bytes = self.headers.len();
    }

    /// All that it has yet to write, in order.
    pub fn to_bytes(&self) -> Bytes {
        let (mut all, mut headers) = (Vec::with_capacity(self.len()), &self.headers[..]);
        for (before, chunk) in &self.chunks {
            all.extend_from_slice(headers.split_off(..*before).expect("they were counted"));
            all.extend_from_slice(chunk);
        }
        all.extend_from_slice(headers);
        all.into()
    }

    /// Fills `copy` with the last of what it has yet to write.
    pub fn copy_last(&self, mut copy: &mut [u8]) {
        let (mut headers, mut chunks) = (&self.headers[..], self.chunks.iter().rev());
        let mut put = |piece: &[u8]| {
            let length = piece.len().min(copy.len());
            let place = copy.split_off_mut(copy.len() - length..).expect("it is no longer");
            place.copy_from_slice(&piece[piece.len() - length..]);
            copy.is_empty()
        };
        let mut after = headers.len() - self.placed_bytes;
        while !put(headers.split_off(headers.len() - after..).expect("they were counted")) {
            let (before, chunk) = chunks.next().expect("it has so much");
            put(chunk);
            after = *before;
        }
    }

    /// Writes until it is empty, or a short write shows that the socket is full.
    pub fn write_to(&mut self, socket: impl AsFd) -> io::Result<()> {
        while !self.is_empty() {
            let (offered, result) = match self.chunks.is_empty() {
                true => (self.headers.len(), send(&socket, &self.headers, SendFlags::NOSIGNAL)),
                false => {
                    let (slices, control) = (self.slices(), &mut SendAncillaryBuffer::default());
                    let offered = slices.iter().map(|slice| slice.len()).sum();
                    (offered, sendmsg(&socket, &slices, control, SendFlags::NOSIGNAL))
                }
            };
            let written = if result == Err(Errno::AGAIN) { 0 } else { result? };
            self.advance(written);
            if written < offered {
                break;
            }
        }
        Ok(())
    }

    fn slices(&self) -> SmallVec<[IoSlice<'_>; 8]> {
        let (mut slices, mut headers) = (SmallVec::new(), &self.headers[..]);
        for (before, chunk) in self.chunks.iter().take(CHUNKS_MAX) {
            slices.push(IoSlice::new(headers.split_off(..*before).expect("they were counted")));
            slices.push(IoSlice::new(chunk));
        }
        if self.chunks.len() <= CHUNKS_MAX {
            slices.push(IoSlice::new(headers));
        }
        slices
    }

    /// So many bytes have been written.
    pub fn advance(&mut self, mut written: usize) {
        while let Some((before, chunk)) = self.chunks.front_mut() {
            let of_headers = written.min(*before);
            let of_chunk = chunk.len().min(written - of_headers);
            written -= of_headers + of_chunk;
            self.headers.advance(of_headers);
            *before -= of_headers;
            self.placed_bytes -= of_headers;
            chunk.advance(of_chunk);
            self.chunk_bytes -= of_chunk;
            if *before + chunk.len() > 0 {
                return;
            }
            self.chunks.pop_front();
        }
        match written == self.headers.len() {
            true => self.headers.clear(),
            false => self.headers.advance(written),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_and_data_leave_in_order_however_little_the_socket_takes() {
        for step in [1, 2, 7, 100, usize::MAX] {
            let (mut outbox, mut expected, mut sent) = (Outbox::default(), Vec::new(), Vec::new());
            let mut write = |outbox: &mut Outbox| {
                let before = sent.len();
                sent.extend(outbox.slices().iter().flat_map(|it| it.to_vec()).take(step));
                outbox.advance(sent.len() - before);
            };
            for number in 0..3 * CHUNKS_MAX {
                let (header, data) = (vec![number as u8; number % 3], vec![255; number % 5]);
                expected.extend([&header[..], &data[..]].concat());
                outbox.headers.extend(header);
                if !data.is_empty() {
                    outbox.push(data.into());
                }
                if number % 200 == 9 {
                    write(&mut outbox);
                }
            }
            assert!(
                outbox.to_bytes().len() == outbox.len() && expected.ends_with(&outbox.to_bytes())
            );
            for length in 0..outbox.len() {
                let mut last = vec![0; length];
                outbox.copy_last(&mut last);
                assert!(expected.ends_with(&last));
            }
            while !outbox.is_empty() {
                write(&mut outbox);
            }
            assert_eq!(sent, expected, "{step} at a time");
        }
    }
}
