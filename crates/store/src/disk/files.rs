//! The files behind a [`FileDisk`](super::FileDisk), and blocking operations on them.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, FallocateFlags, OFlags};

use super::{ANNEX, Operation};
use crate::layout::Geometry;

/// The disk is dealt out over the files in stripes. No operation crosses a segment's end, and so
/// none crosses a stripe's.
const FILES: u64 = 16;
const STRIPE_BYTES: u64 = Geometry::SEGMENT_BYTES_MAX;
/// The kernel holds a killed process's locks until its last write has landed.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

pub struct Files {
    files: Vec<File>,
    /// Without direct I/O, a write and its flush take turns with others. The kernel tells of a page
    /// that it failed to write only once, and to whichever flush comes first.
    turns: Option<Mutex<()>>,
}

impl Files {
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let names = (0..FILES).map(|number| format!("segments-{number:02}"));
        let paths = names.chain(["annex".into()]).map(|name| folder.join(name));
        // All of them are made before any is written to. One made later would read as zeros, which
        // in the journal look like its end.
        let is_new = paths.clone().all(|path| !fs::metadata(path).is_ok_and(|file| file.len() > 0));
        let files: Vec<_> =
            paths.map(|path| open_locked(&path, is_new)).collect::<Result<_, _>>()?;
        files.iter().try_for_each(forget_cache)?;
        let folder = fs::canonicalize(folder)?;
        for folder in folder.ancestors().take(2) {
            File::open(folder)?.sync_all()?;
        }
        let are_direct = rustix::fs::fcntl_getfl(&files[0])?.contains(OFlags::DIRECT);
        Ok(Self { files, turns: (!are_direct).then(Mutex::default) })
    }

    pub fn are_direct(&self) -> bool {
        self.turns.is_none()
    }

    /// The file that holds `offset`, and the offset within it.
    pub fn locate(&self, offset: u64) -> (&File, u64) {
        if let Some(within) = offset.checked_sub(ANNEX) {
            return (&self.files[FILES as usize], within);
        }
        let (stripe, within) = (offset / STRIPE_BYTES, offset % STRIPE_BYTES);
        (&self.files[(stripe % FILES) as usize], stripe / FILES * STRIPE_BYTES + within)
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.files[0])?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }

    pub fn total_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.files[0])?;
        Ok(stats.f_blocks.saturating_mul(stats.f_frsize))
    }

    pub fn run(&self, operation: &mut Operation) -> io::Result<()> {
        match operation {
            Operation::Read { offset, buffer } => {
                let (file, offset) = self.locate(*offset);
                let read =
                    rustix::io::retry_on_intr(|| rustix::io::pread(file, &mut **buffer, offset))?;
                self.finish(operation, read)
            }
            Operation::Write { offset, buffer, durable } => {
                let (file, offset) = self.locate(*offset);
                let _turn = self.turns.as_ref().map(Mutex::lock);
                file.write_all_at(buffer, offset)?;
                if *durable { file.sync_data() } else { Ok(()) }
            }
            Operation::Flush => self.files.iter().try_for_each(File::sync_data),
            Operation::Allocate { offset, bytes } => {
                let (file, offset) = self.locate(*offset);
                Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), offset, *bytes)?)
            }
            Operation::Discard { offset, bytes } => {
                let (file, offset) = self.locate(*offset);
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                Ok(rustix::fs::fallocate(file, flags, offset, *bytes)?)
            }
        }
    }

    /// Judges a read or write that has moved this many bytes. Past a file's end lie zeros.
    pub fn finish(&self, operation: &mut Operation, moved: usize) -> io::Result<()> {
        match operation {
            Operation::Read { offset, buffer } if moved < buffer.len() => {
                let (file, offset) = self.locate(*offset);
                // The file may have grown since, but not over blocks that anyone was reading.
                if moved > 0 && offset + (moved as u64) < file.metadata()?.len() {
                    return Err(io::Error::other("a read stopped short"));
                }
                buffer[moved..].fill(0);
                Ok(())
            }
            Operation::Write { buffer, .. } if moved < buffer.len() => {
                Err(io::Error::other("a write stopped short"))
            }
            _ => Ok(()),
        }
    }
}

/// After a failed flush, the page cache shows as written what the device may never have taken.
fn forget_cache(file: &File) -> io::Result<()> {
    file.sync_data()?;
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

fn open_locked(path: &Path, may_create: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(may_create).truncate(false).mode(0o600);
    let file = match options.clone().custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
        // The file system has no direct I/O.
        Err(error) if error.kind() == ErrorKind::InvalidInput => options.open(path),
        result => result,
    }?;
    // Or each read dirties the inode, which the next commit may wait for. Only an owner may ask.
    let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::fcntl_getfl(&file)? | OFlags::NOATIME);
    let deadline = Instant::now() + LOCK_PATIENCE;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(5));
            }
            result => return result.map(|()| file).map_err(io::Error::from),
        }
    }
}
