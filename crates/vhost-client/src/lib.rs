//! The other end of a vhost-user-blk disk, for tests and scripted fleets.
//!
//! A [`Guest`] has memory and drives the rings in it. A [`Device`] is QEMU's part, and shows those to a back end.

mod device;
mod guest;

pub use device::Device;
pub use guest::{Answer, Guest, PAGE_BYTES, Request, Shape};

use std::fs::File;
use std::io;

use rustix::fs::{MemfdFlags, memfd_create};
use vm_memory::{FileOffset, GuestAddress, GuestMemoryMmap};

/// Memory from address 0, which another process can map by the file.
fn shared_memory(bytes: u64) -> io::Result<(File, GuestMemoryMmap)> {
    let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC)?);
    file.set_len(bytes)?;
    let region = (GuestAddress(0), bytes as usize, Some(FileOffset::new(file.try_clone()?, 0)));
    Ok((file, GuestMemoryMmap::from_ranges_with_files([region]).map_err(io::Error::other)?))
}
