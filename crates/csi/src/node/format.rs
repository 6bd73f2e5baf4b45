//! A new volume's first format.
//!
//! One that is cut short leaves a disk that is neither blank nor usable, and its next user may be on any node.
//! So the volume itself has *marks* from before its format until after. mkfs may overwrite some, but not all.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use tonic::Status;
use tracing::info;

use super::mounts::run;
use super::{device, failure};
use crate::access::FileSystem;

/// Every file system, partition table and volume manager leaves its mark within this much.
const BLANK_BYTES: u64 = 1 << 20;
const MARK_BYTES: usize = 4096;
/// Each is just short of a power of two, where neither file system keeps a structure.
const MARK_PLACES_MIB: [u64; 7] = [1, 2, 4, 8, 16, 32, 64];

/// Says whether it has formatted the disk. A read that fails is an error, and never a blank disk.
pub fn format_if_new(disk: &Path, kind: FileSystem) -> Result<bool, Status> {
    let marks = Marks::of(disk, device::size(disk)?);
    let is_new = marks.is_new().map_err(failure(disk))?;
    if is_new {
        info!(device = %disk.display(), kind = kind.name(), "formatting");
        marks.put().map_err(failure(disk))?;
        // A blank volume has nothing to trim.
        let options: &[&str] = match kind {
            FileSystem::Ext4 => &["-q", "-F", "-m", "0", "-E", "nodiscard"],
            FileSystem::Xfs => &["-q", "-f", "-K"],
        };
        run(Command::new(format!("mkfs.{}", kind.name())).args(options).arg(disk))?;
    }
    // A disk is never mounted with a mark, so no later damage can have it formatted again.
    marks.erase().map_err(failure(disk))?;
    Ok(is_new)
}

struct Marks<'a> {
    disk: &'a Path,
    size_bytes: u64,
    places: Vec<u64>,
}

impl<'a> Marks<'a> {
    fn of(disk: &'a Path, size_bytes: u64) -> Self {
        let ends = MARK_PLACES_MIB.iter().map(|mib| mib << 20).filter(|it| *it <= size_bytes);
        Self { disk, size_bytes, places: ends.map(|it| it - 3 * MARK_BYTES as u64).collect() }
    }

    fn is_new(&self) -> io::Result<bool> {
        let mut start = vec![0; BLANK_BYTES.min(self.size_bytes) as usize];
        File::open(self.disk)?.read_exact_at(&mut start, 0)?;
        let is_blank = !start.is_empty() && start.iter().all(|it| *it == 0);
        Ok(is_blank || !has_whole_file_system(&start) && !self.found()?.is_empty())
    }

    fn found(&self) -> io::Result<Vec<u64>> {
        let (file, mut block, mut found) = (File::open(self.disk)?, [0; MARK_BYTES], Vec::new());
        for &at in &self.places {
            file.read_exact_at(&mut block, at)?;
            found.extend((block[..] == mark(at)).then_some(at));
        }
        Ok(found)
    }

    fn put(&self) -> io::Result<()> {
        self.write(&self.places, mark)
    }

    fn erase(&self) -> io::Result<()> {
        let found = self.found()?;
        if found.is_empty() { Ok(()) } else { self.write(&found, |_| vec![0; MARK_BYTES]) }
    }

    fn write(&self, places: &[u64], block: impl Fn(u64) -> Vec<u8>) -> io::Result<()> {
        let file = File::options().write(true).open(self.disk)?;
        places.iter().try_for_each(|&at| file.write_all_at(&block(at), at))?;
        file.sync_all()
    }
}

/// It has its place, so that a copy in some file is no mark. Later releases must know it, so it never changes.
fn mark(at: u64) -> Vec<u8> {
    let text = format!("Baton is formatting this volume, and has put this mark at byte {at}.\n");
    text.bytes().cycle().take(MARK_BYTES).collect()
}

/// mkfs.ext4 writes its superblock last. mkfs.xfs writes it first, with a flag that it clears last.
fn has_whole_file_system(start: &[u8]) -> bool {
    let (ext4_magic, xfs_in_progress) = (1080..1082, 126);
    start.get(ext4_magic) == Some(&[0x53, 0xef])
        || start.starts_with(b"XFSB") && start.get(xfs_in_progress) == Some(&0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// H967.
    #[test]
    fn a_disk_is_formatted_again_only_if_its_first_format_was_cut_short() {
        for size_bytes in [8 << 20, 100 << 20, 100 << 30] {
            let disk = tempfile::NamedTempFile::new().unwrap();
            let (file, path) = (disk.as_file(), disk.path());
            file.set_len(size_bytes).unwrap();
            let format = || format_if_new(path, FileSystem::Ext4).unwrap();
            let lose_superblock = || file.write_all_at(&[0; 1024], 1024).unwrap();
            let stop_after_mkfs = || {
                Marks::of(path, size_bytes).put().unwrap();
                run(Command::new("mkfs.ext4").args(["-qF", "-E", "nodiscard"]).arg(path)).unwrap();
            };

            stop_after_mkfs();
            lose_superblock();
            assert!(format() && !format());
            lose_superblock();
            assert!(!format());

            stop_after_mkfs();
            assert!(!format());
            run(Command::new("e2fsck").arg("-fn").arg(path)).unwrap();
            lose_superblock();
            assert!(!format());
        }
    }
}
