//! The last two words of a bookmark's file. They change with each commit, so they are mapped.

#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::ptr::null_mut;

use super::WORDS;

/// One instruction stores it, so the death of a process can't tear it.
#[cfg(target_arch = "x86_64")]
type Pair = std::arch::x86_64::__m128i;
/// If it is ever torn, it fails its checksum, and the shard starts as after a reboot.
#[cfg(not(target_arch = "x86_64"))]
type Pair = u128;

const FILE_BYTES: usize = WORDS * size_of::<u64>();
const OFFSET: usize = FILE_BYTES - size_of::<Pair>();
const _: () = assert!(OFFSET.is_multiple_of(align_of::<Pair>()));

pub struct Tail {
    file: *mut libc::c_void,
}

// SAFETY: a mapping belongs to no thread.
unsafe impl Send for Tail {}

impl Tail {
    /// The file must hold a whole bookmark.
    pub fn map(file: &File) -> Option<Self> {
        let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: the kernel chooses addresses that nothing uses.
        let file = unsafe { libc::mmap(null_mut(), FILE_BYTES, access, libc::MAP_SHARED, fd, 0) };
        (file != libc::MAP_FAILED).then(|| Self { file })
    }

    pub fn store(&mut self, words: [[u8; 8]; 2]) {
        // SAFETY: any bytes are a valid pair. Its place is mapped and aligned, and no reference points there.
        unsafe {
            let pair = std::mem::transmute::<[[u8; 8]; 2], Pair>(words);
            self.file.byte_add(OFFSET).cast::<Pair>().write_volatile(pair);
        }
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        // SAFETY: nothing else knows of the mapping.
        unsafe { libc::munmap(self.file, FILE_BYTES) };
    }
}
