//! The memory that long reads go to, which is used again.
//!
//! A fresh buffer must be zeroed first. That takes a shard about as long as the read's copy does
//! (journal/large-requests.md).

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::drive::Buffer;
use crate::io::OPERATION_BLOCKS_MAX;
use crate::layout::{UNIT_BYTES, bytes};

/// Reads begin about as fast as their answers leave, so few are ever spare.
const SPARES_MAX: usize = 16;

type Spares = Mutex<VecDeque<Buffer>>;

/// A handle, which can be cloned.
#[derive(Clone, Default)]
pub struct ReadBuffers(Arc<Spares>);

/// It goes back once nothing refers to its bytes.
struct Lent {
    buffer: Option<Buffer>,
    spares: Weak<Spares>,
}

impl ReadBuffers {
    /// It may hold what an earlier read found.
    pub fn take(&self, length: usize) -> Buffer {
        let spare = || {
            let spares = &mut *self.0.lock();
            spares.remove(spares.iter().position(|it| it.len() == length)?)
        };
        is_kept(length).then(spare).flatten().unwrap_or_else(|| Buffer::zeroed(length))
    }

    pub fn lend(&self, buffer: Buffer) -> Bytes {
        match is_kept(buffer.len()) {
            true => {
                Bytes::from_owner(Lent { buffer: Some(buffer), spares: Arc::downgrade(&self.0) })
            }
            false => buffer.into(),
        }
    }
}

fn is_kept(length: usize) -> bool {
    (UNIT_BYTES..=bytes(OPERATION_BLOCKS_MAX) as usize).contains(&length)
}

impl AsRef<[u8]> for Lent {
    fn as_ref(&self) -> &[u8] {
        self.buffer.as_deref().unwrap_or_default()
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some((spares, buffer)) = self.spares.upgrade().zip(self.buffer.take()) {
            let spares = &mut *spares.lock();
            spares.truncate(SPARES_MAX - 1);
            spares.push_front(buffer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_used_again_only_once_no_part_of_it_is_held() {
        let (buffers, mut buffer) = (ReadBuffers::default(), Buffer::zeroed(UNIT_BYTES));
        buffer.fill(7);
        let part = buffers.lend(buffer).slice(1..2);
        assert_eq!(buffers.take(UNIT_BYTES)[1], 0);
        drop(part);
        assert_eq!([buffers.take(2 * UNIT_BYTES)[1], buffers.take(UNIT_BYTES)[1]], [0, 7]);
    }
}
