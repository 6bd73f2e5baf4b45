//! The allocator's settings. By default it keeps a process small, which suits host agents. A node
//! trades memory for speed.
//!
//! So huge pages are off in the other roles. They would grow an idle agent from 11 MiB to 18
//! (journal/node-memory.md), and an agent gains as much from [a single one](one_page).

mod classes;
mod one_page;
mod recycler;

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

#[global_allocator]
static ALLOCATOR: one_page::Allocator = one_page::Allocator;

const NODE_SETTINGS: [(&str, &str); 2] = [
    // Linux frees a killed process's memory before it closes its sockets, so failover waits for
    // that. With huge pages it is twenty times quicker.
    ("MIMALLOC_ALLOW_THP", "2"),
    // Giving memory back interrupts every shard, and the next burst takes it again.
    ("MIMALLOC_PURGE_DELAY", "-1"),
];

/// For the thread that will do an agent's I/O.
pub fn suit_an_agent() {
    one_page::take();
}

/// mimalloc reads its settings before `main`, so the process starts itself again with those that
/// its environment lacks. If it can't, it goes on as it is.
pub fn suit_a_node() {
    let lacking: Vec<_> =
        NODE_SETTINGS.into_iter().filter(|(name, _)| env::var_os(name).is_none()).collect();
    if let (false, Ok(program)) = (lacking.is_empty(), env::current_exe()) {
        // The default has turned huge pages off, here or in a parent, and that outlasts `exec`.
        let _ = rustix::thread::disable_transparent_huge_pages(false);
        let mut arguments = env::args_os();
        let name = arguments.next().unwrap_or_default();
        let error = Command::new(program).arg0(name).args(arguments).envs(lacking).exec();
        tracing::warn!(%error, "the allocator keeps its default settings");
    }
}
