//! Takes the memory for the shards' caches from the kernel before they need it.
//!
//! The first touch of a huge page can take milliseconds: the kernel may have to compact memory, and a
//! hypervisor to back it. A shard whose cache was filling would stall for that many times a second.
//! So a thread of its own touches the memory first. A node's allocator never gives any back.

use std::hint::black_box;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use procfs::process::Process;
use procfs::{Current, Meminfo};

use crate::monitor::Gauge;

const INTERVAL: Duration = Duration::from_millis(250);
/// Less than a huge page, so that one byte of each piece touches them all.
const PIECE_BYTES: u64 = 1 << 20;

/// The machine's memory, or less if a control group limits the process. It is 0 if that can't be read.
pub fn limit_bytes() -> u64 {
    let groups = Process::myself().and_then(|it| it.cgroups()).map_or(Vec::new(), |it| it.0);
    let read = |file| fs::read_to_string(format!("/sys/fs/cgroup{file}")).ok()?.trim().parse().ok();
    let limit = |group: &Path| {
        let group = group.display();
        read(format!("{group}/memory.max"))
            .or_else(|| read(format!("/memory{group}/memory.limit_in_bytes")))
    };
    let limits = groups.iter().flat_map(|it| Path::new(&it.pathname).ancestors()).filter_map(limit);
    limits.fold(Meminfo::current().map_or(0, |it| it.mem_total), u64::min)
}

/// A cache's size follows its shard's data, so a node with little data takes little.
pub fn keep_ready(shards: &[Gauge]) -> ! {
    let mut ready_bytes = 0;
    loop {
        let cache_bytes: u64 = shards.iter().map(|shard| shard.get().store.cache_bytes).sum();
        // Alignment and the allocator's size classes add a third or more.
        let wanted_bytes = cache_bytes * 3 / 2;
        if wanted_bytes > ready_bytes + ready_bytes / 16 {
            grow_to(wanted_bytes);
            ready_bytes = wanted_bytes;
        }
        thread::sleep(INTERVAL);
    }
}

/// The allocator gives out what it has before it takes more, so all the pieces are held at once.
fn grow_to(bytes: u64) {
    let is_short = |_: &u64| resident_bytes().is_some_and(|resident| resident < bytes);
    let touch = |_| {
        let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
        piece.push(1u8);
        piece
    };
    black_box((0..bytes / PIECE_BYTES).take_while(is_short).map(touch).collect::<Vec<_>>());
}

fn resident_bytes() -> Option<u64> {
    let pages = fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}
