//! How a client asks to be hung up on, so that it can connect anew and be told a greater size.
//!
//! QEMU can't be told to reconnect, but it can be told to read. A request that it sends itself needs no
//! controller, and can't arrive once its guest runs again (journal/growing-under-a-guest.md).

use serde::{Deserialize, Serialize};

use super::{Command, Request};

/// The lengths of so many reads in a row, all at one offset. No file system makes those.
pub const KNOCK_BYTES: [u32; 4] = [52 << 10, 12 << 10, 44 << 10, 28 << 10];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Knock {
    heard: usize,
    offset: u64,
}

impl Knock {
    pub fn is_completed_by(&mut self, request: &Request) -> bool {
        let is_read_of = |length| request.command == Command::Read && request.length == length;
        self.heard = match KNOCK_BYTES.get(self.heard) {
            Some(&next) if is_read_of(next) && request.offset == self.offset => self.heard + 1,
            _ => is_read_of(KNOCK_BYTES[0]).into(),
        };
        self.offset = request.offset;
        self.heard == KNOCK_BYTES.len()
    }
}
