//! What a store has done since it was opened.

use std::ops::AddAssign;

/// A block is 4 KiB.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Over all drives.
    pub device: DriveCounts,
    /// The part of `device.read_bytes` that was the data of VMs' own reads.
    pub client_read_bytes: u64,
    pub commits: u64,
    /// Headers and payloads.
    pub log_blocks: u64,
    pub appended_blocks: u64,
    pub repaired_blocks: u64,
    /// Blocks that were read with a mask of trimmed sectors laid over them.
    pub masked_blocks: u64,
    /// Blocks that went straight to fresh units, and not through the log.
    pub direct_blocks: u64,
    pub written_back_blocks: u64,
    /// Blocks that write-back put in the cold log, and not at home.
    pub cold_blocks: u64,
    /// Segments of the log that the cold log took as they were.
    pub adopted_segments: u64,
    /// Not a count, but how many blocks are in either log, and have yet to go home.
    pub pending_blocks: u64,
    /// Blocks that could not go home, and were logged again.
    pub relogged_blocks: u64,
    /// Copied, in order to free a deleted snapshot's space.
    pub merged_blocks: u64,
    /// Loose blocks that were given cells, that left those for their units' homes, and that were moved to
    /// other cells so that a unit could be freed.
    pub loosened_blocks: u64,
    pub promoted_blocks: u64,
    pub compacted_cells: u64,
    /// Not counts, but how many blocks are loose, and how many rows the index has.
    pub loose_blocks: u64,
    pub rows: u64,
    /// Not a count, but how many deleted snapshots have yet to give up all of their space.
    pub merging_layers: u64,
    /// Not a count, but how much of the log is in memory once that has its full length.
    pub cache_bytes: u64,
    /// Not a count, but how many jobs wait for a drive's reads. Each may hold an extent in memory.
    pub reading_jobs: u64,
    pub written_back_segments: u64,
    pub pages_written: u64,
    pub checkpoints: u64,
    /// Times that the log went on in another slab, because a write kept failing.
    pub detours: u64,
    /// Checkpoints that took the place of frames for which the pool had no slab.
    pub emergencies: u64,
    /// Direct writes that failed, and were logged instead.
    pub rescues: u64,
    pub scrubbed_blocks: u64,
    /// Blocks whose sums of 32 bits the scrub has replaced with ones of 64.
    pub lengthened_sums: u64,
    pub damaged_blocks: u64,
    pub damaged_pages: u64,
    /// Pages included.
    pub unreadable_blocks: u64,
}

/// Finished reads, writes and flushes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DriveCounts {
    pub operations: u64,
    /// Durable writes count too.
    pub flushes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub errors: u64,
    /// The writes and allocations that it has refused for lack of room.
    pub no_space: u64,
    /// The time that the operations took, added up.
    pub latency_us: u64,
}

impl DriveCounts {
    pub fn moved_bytes(&self) -> u64 {
        self.read_bytes + self.written_bytes
    }
}

impl AddAssign for DriveCounts {
    fn add_assign(&mut self, more: Self) {
        self.operations += more.operations;
        self.flushes += more.flushes;
        self.read_bytes += more.read_bytes;
        self.written_bytes += more.written_bytes;
        self.errors += more.errors;
        self.no_space += more.no_space;
        self.latency_us += more.latency_us;
    }
}
