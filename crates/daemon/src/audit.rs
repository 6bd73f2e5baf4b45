//! The audit log's share of this process's log.
//!
//! A blocked log drops other lines, and never these. So whoever would add to them first asks for room.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The `tracing` target of its lines.
pub const TARGET: &str = "audit";
/// The changes that are under way may add their lines to this.
const UNWRITTEN_BYTES_MAX: usize = 4 << 20;

static UNWRITTEN_BYTES: AtomicUsize = AtomicUsize::new(0);

pub fn has_room() -> bool {
    UNWRITTEN_BYTES.load(Relaxed) < UNWRITTEN_BYTES_MAX
}

/// The room of a line that waits to be written. It is given back when this is dropped.
pub struct Unwritten(usize);

impl Unwritten {
    pub fn new(line: &[u8]) -> Self {
        UNWRITTEN_BYTES.fetch_add(line.len(), Relaxed);
        Self(line.len())
    }
}

impl Drop for Unwritten {
    fn drop(&mut self) {
        UNWRITTEN_BYTES.fetch_sub(self.0, Relaxed);
    }
}
