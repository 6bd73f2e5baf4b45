//! A few words of System V shared memory. They outlive the process and not the machine's boot, and no
//! file holds them, so no backup or snapshot of a file system can put them back.
//!
//! Each segment belongs to one file, whose path gives its key. The kernel has only a few thousand, so
//! those whose files are gone are removed whenever another is made.

#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::ptr::{NonNull, null, null_mut};
use std::{fs, mem};

use procfs::{Current, SharedMemorySegments};

use super::Words;

/// One instruction stores it, so the death of a process can't tear it.
#[cfg(target_arch = "x86_64")]
type Pair = std::arch::x86_64::__m128i;
/// If it is ever torn, it fails its checksum, and the shard starts as after a reboot.
#[cfg(not(target_arch = "x86_64"))]
type Pair = u128;

const LAST_PAIR: usize = size_of::<Words>() - size_of::<Pair>();
const _: () = assert!(LAST_PAIR.is_multiple_of(align_of::<Pair>()));

const MAGIC: [u8; 8] = *b"batonbm1";
const OWNER_ONLY: i32 = 0o600;

#[repr(C)]
#[derive(Clone, Copy)]
struct Contents {
    words: Words,
    owner: Owner,
}

/// The file that a segment belongs to.
#[repr(C)]
#[derive(Clone, Copy)]
struct Owner {
    magic: [u8; 8],
    /// A path means something only in this mount namespace.
    namespace: u64,
    path: [u8; libc::PATH_MAX as usize],
}

pub struct Segment {
    id: i32,
    contents: NonNull<Contents>,
}

// SAFETY: a mapping belongs to no thread.
unsafe impl Send for Segment {}

impl Segment {
    /// The one that was made for this file in this boot, if it is ours alone.
    pub fn find(file: &Path) -> io::Result<Option<Self>> {
        let is_gone = |errno| [libc::ENOENT, libc::EINVAL, libc::EIDRM].contains(&errno);
        match get(file, 0).and_then(Self::attach) {
            Err(error) if error.raw_os_error().is_some_and(is_gone) => Ok(None),
            found => found.map(Some),
        }
    }

    /// Makes one of zeros. The file must exist, and have none yet.
    pub fn create(file: &Path) -> io::Result<Self> {
        let namespace = mount_namespace()?;
        remove_orphans(namespace);
        let mut owner = Owner { magic: MAGIC, namespace, path: [0; _] };
        let path = file.as_os_str().as_bytes();
        owner.path[..path.len()].copy_from_slice(path);
        let this = Self::attach(get(file, libc::IPC_CREAT | libc::IPC_EXCL | OWNER_ONLY)?)?;
        // SAFETY: the place is mapped and aligned, and no reference points there.
        unsafe { (&raw mut (*this.contents.as_ptr()).owner).write_volatile(owner) };
        Ok(this)
    }

    fn attach(id: i32) -> io::Result<Self> {
        // SAFETY: zeros are a valid `shmid_ds`, and the kernel writes only that.
        let status = unsafe {
            let mut status: libc::shmid_ds = mem::zeroed();
            check(libc::shmctl(id, libc::IPC_STAT, &mut status))?;
            status
        };
        let is_ours = status.shm_perm.cuid == rustix::process::geteuid().as_raw()
            && i32::from(status.shm_perm.mode) & 0o777 == OWNER_ONLY
            && status.shm_segsz == size_of::<Contents>();
        if !is_ours {
            return Err(io::Error::other(format!("shared memory {id} is another program's")));
        }
        // SAFETY: the kernel chooses addresses that nothing uses.
        let address = unsafe { libc::shmat(id, null(), 0) };
        check(if address as isize == -1 { -1 } else { 0 })?;
        Ok(Self { id, contents: NonNull::new(address.cast()).expect("the kernel has chosen it") })
    }

    /// Another process may have done so first.
    pub fn remove(self) {
        // SAFETY: this command takes no buffer.
        unsafe { libc::shmctl(self.id, libc::IPC_RMID, null_mut()) };
    }

    pub fn load(&self) -> Words {
        self.read().words
    }

    pub fn store(&mut self, words: Words) {
        // SAFETY: the place is mapped and aligned, and no reference points there.
        unsafe { self.contents.cast::<Words>().write_volatile(words) }
    }

    /// Changes the last two words at once.
    pub fn store_last(&mut self, words: [[u8; 8]; 2]) {
        // SAFETY: any bytes are a valid pair. Its place is mapped and aligned, and no reference points there.
        unsafe {
            let pair = mem::transmute::<[[u8; 8]; 2], Pair>(words);
            self.contents.byte_add(LAST_PAIR).cast::<Pair>().write_volatile(pair);
        }
    }

    fn read(&self) -> Contents {
        // SAFETY: the segment has this size, and any bytes are valid contents.
        unsafe { self.contents.read_volatile() }
    }

    fn is_orphan(&self, namespace: u64) -> bool {
        let owner = self.read().owner;
        let is_gone =
            |path: &CStr| fs::exists(OsStr::from_bytes(path.to_bytes())).is_ok_and(|it| !it);
        (owner.magic, owner.namespace) == (MAGIC, namespace)
            && CStr::from_bytes_until_nul(&owner.path).is_ok_and(is_gone)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: nothing else knows of the mapping.
        unsafe { libc::shmdt(self.contents.as_ptr().cast()) };
    }
}

fn get(file: &Path, flags: i32) -> io::Result<i32> {
    // Zero would ask for a segment with no key.
    let key = crc_fast::crc64_nvme(file.as_os_str().as_bytes()) as libc::key_t | 1;
    // SAFETY: it takes no pointers.
    check(unsafe { libc::shmget(key, size_of::<Contents>(), flags) })
}

fn check(result: i32) -> io::Result<i32> {
    if result == -1 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn mount_namespace() -> io::Result<u64> {
    Ok(fs::metadata("/proc/self/ns/mnt")?.ino())
}

fn remove_orphans(namespace: u64) {
    let all = SharedMemorySegments::current().into_iter().flat_map(|it| it.0);
    let ours = all.filter_map(|it| Segment::attach(it.shmid as i32).ok());
    ours.filter(|it| it.is_orphan(namespace)).for_each(Segment::remove);
}
