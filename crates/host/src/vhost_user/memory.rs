//! A guest's memory, and the log in which a migration learns of the pages that we have written.
//!
//! QEMU owns both files, and can take their pages away at any moment. That raises SIGBUS, which must end
//! only this one connection.

#![allow(unsafe_code, reason = "no library catches SIGBUS for a mapping")]

use std::cell::Cell;
use std::fs::File;
use std::ops::Range;
use std::sync::Once;
use std::sync::atomic::{AtomicU8, Ordering, compiler_fence};
use std::{io, ptr, thread};

use rustix::fs::{fcntl_get_seals, fstatfs};
use serde::{Deserialize, Serialize};
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryMmap};
use vm_memory::{GuestMemoryRegion, GuestRegionMmap, MmapRegion, VolatileMemory};

use super::Fault;

/// What one bit of the log stands for.
const PAGE_BYTES: u64 = 4096;
/// So that a few disks can't use up the agent's addresses.
const MAPPED_BYTES_MAX: u64 = 4 << 40;
/// For the 48 bits of a guest's addresses.
const LOG_BYTES_MAX: u64 = (1 << 48) / PAGE_BYTES / 8;

/// Part of a file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Region {
    pub guest_address: u64,
    /// Where QEMU has it, which is how QEMU names a ring's place.
    pub qemu_address: u64,
    pub extent: Extent,
}

#[derive(Default)]
pub struct Memory {
    guest: GuestMemoryMmap,
    log: Option<MmapRegion>,
    /// Where all of that is mapped.
    spans: Vec<Range<usize>>,
}

impl Drop for Memory {
    fn drop(&mut self) {
        unmap(std::mem::take(&mut self.guest));
    }
}

thread_local! {
    /// The `spans` of the memory that this thread is using, if any.
    static IN_USE: Cell<Option<*const [Range<usize>]>> = const { Cell::new(None) };
    static HAS_FAULTED: Cell<bool> = const { Cell::new(false) };
}

impl Memory {
    pub fn set_regions<'a>(
        &mut self,
        regions: impl Iterator<Item = (Region, &'a File)>,
    ) -> Result<(), Fault> {
        let (mut guest, mut left) = (GuestMemoryMmap::new(), MAPPED_BYTES_MAX);
        for (Region { guest_address, extent, .. }, file) in regions {
            left =
                left.checked_sub(extent.bytes).ok_or(Fault::Message("the memory is too large"))?;
            let region = GuestRegionMmap::new(map_file(extent, file)?, GuestAddress(guest_address));
            let added = region.and_then(|it| guest.insert_region(it.into()).ok());
            guest = added.ok_or(Fault::Message("regions of memory wrap or overlap"))?;
        }
        unmap(std::mem::replace(&mut self.guest, guest));
        self.note_spans();
        Ok(())
    }

    pub fn set_log(&mut self, log: Option<(Extent, &File)>) -> Result<(), Fault> {
        if log.is_some_and(|it| it.0.bytes > LOG_BYTES_MAX) {
            return Err(Fault::Message("the log is too large"));
        }
        self.log = log.map(|(extent, file)| map_file(extent, file)).transpose()?;
        self.note_spans();
        Ok(())
    }

    fn note_spans(&mut self) {
        let mappings = self.guest.iter().map(|it| &**it).chain(&self.log);
        self.spans =
            mappings.map(|it| it.as_ptr().addr()..it.as_ptr().addr() + it.size()).collect();
    }

    /// All use of it goes through here. If that fails, what was read may be zeros that the guest never wrote.
    pub fn access<T>(&self, work: impl FnOnce(Access) -> T) -> Result<T, Fault> {
        struct InUse;
        impl Drop for InUse {
            fn drop(&mut self) {
                compiler_fence(Ordering::SeqCst);
                IN_USE.set(None);
            }
        }
        HAS_FAULTED.set(false);
        assert!(IN_USE.replace(Some(&raw const *self.spans)).is_none(), "one is used at a time");
        let in_use = InUse;
        compiler_fence(Ordering::SeqCst);
        let result = work(Access { guest: &self.guest, log: self.log.as_ref() });
        drop(in_use);
        if HAS_FAULTED.get() { Err(Fault::MemoryGone) } else { Ok(result) }
    }
}

#[derive(Clone, Copy)]
pub struct Access<'a> {
    /// Whoever writes to this must [mark](Self::mark) what it has written.
    pub guest: &'a GuestMemoryMmap,
    log: Option<&'a MmapRegion>,
}

impl Access<'_> {
    /// Says whether all of that place is in the guest's memory.
    #[must_use]
    pub fn write(self, data: &[u8], at: GuestAddress) -> bool {
        let written = self.guest.write(data, at).unwrap_or(0);
        self.mark(at, written as u64);
        written == data.len()
    }

    /// Call it after the write, or QEMU could copy the page in between.
    pub fn mark(self, GuestAddress(at): GuestAddress, bytes: u64) {
        let Some(log) = self.log.filter(|_| bytes > 0) else { return };
        let (mut page, end) = (at / PAGE_BYTES, (at + (bytes - 1)) / PAGE_BYTES + 1);
        while page < end {
            let count = (8 - page % 8).min(end - page);
            let Ok(bits) = log.get_atomic_ref::<AtomicU8>((page / 8) as usize) else {
                return HAS_FAULTED.set(true);
            };
            bits.fetch_or((u8::MAX >> (8 - count)) << (page % 8), Ordering::SeqCst);
            page += count;
        }
    }

    pub fn mark_all(self) {
        self.guest.iter().for_each(|region| self.mark(region.start_addr(), region.len()));
    }
}

/// Any other file could keep the agent waiting for a disk, or for a file system of QEMU's making.
pub fn check_in_memory(file: &File) -> Result<(), Fault> {
    fcntl_get_seals(file).map(drop).map_err(|_| Fault::NotInMemory)
}

fn map_file(Extent { offset, bytes }: Extent, file: &File) -> Result<MmapRegion, Fault> {
    static HANDLER: Once = Once::new();
    HANDLER.call_once(catch_bus_errors);
    check_in_memory(file)?;
    let page_bytes = fstatfs(file).map_err(io::Error::from)?.f_bsize as u64;
    // Such a mapping could be neither replaced nor removed.
    if page_bytes > PAGE_BYTES && !bytes.is_multiple_of(page_bytes) {
        return Err(Fault::Message("a region ends within a huge page"));
    }
    let file = FileOffset::new(file.try_clone()?, offset);
    let mapping = MmapRegion::from_file(file, bytes as usize).map_err(io::Error::other)?;
    // SAFETY: the advice only keeps a tenant's memory out of the agent's core dumps.
    unsafe { libc::madvise(mapping.as_ptr().cast(), mapping.size(), libc::MADV_DONTDUMP) };
    Ok(mapping)
}

/// That takes time for each page that has been touched, so it is left to another thread.
fn unmap(guest: GuestMemoryMmap) {
    if guest.num_regions() > 0 {
        drop(thread::Builder::new().name("unmap".into()).spawn(|| drop(guest)));
    }
}

fn catch_bus_errors() {
    // SAFETY: all zeros are a valid `sigaction`, and the handler makes only calls that a handler may.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut())
    };
    assert_eq!(result, 0, "SIGBUS can be caught");
}

/// Puts private zeros in place of the mapping that has failed, so that the access can end.
/// Any other bus error ends the process.
extern "C" fn handle_bus_error(signal: i32, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel gives a valid `info`. `IN_USE` is set only while its spans are borrowed, and each of
    // those is a whole mapping that is read and written only as volatile memory.
    unsafe {
        let address = (*info).si_addr().addr();
        let spans = IN_USE.get().map_or(&[][..], |it| &*it);
        if let Some(span) = spans.iter().find(|it| it.contains(&address)) {
            let flags =
                libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
            let (start, access) = (span.start as *mut _, libc::PROT_READ | libc::PROT_WRITE);
            if libc::mmap(start, span.len(), access, flags, -1, 0) != libc::MAP_FAILED {
                return HAS_FAULTED.set(true);
            }
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_module_of_memory_in_a_plain_file_does_not_end_its_guests_disks() {
        baton_known_bug::known_bug!("H976" fails with "the connection is closed");
        let file = File::open(std::env::current_exe().unwrap()).unwrap();
        let extent = Extent { offset: 0, bytes: PAGE_BYTES };
        let module = Region { guest_address: 4 << 30, qemu_address: 0, extent };
        let plugged = Memory::default().set_regions([(module, &file)].into_iter());
        assert!(plugged.is_ok(), "the connection is closed: {plugged:?}");
    }
}
