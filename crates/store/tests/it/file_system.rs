//! A small file system of a test's own.

use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use rustix::fs::FallocateFlags;

/// It needs root, as the tests with loop devices do.
pub struct FileSystem(tempfile::TempDir);

impl FileSystem {
    pub fn mount(kind: &str) -> Self {
        let (image, folder) =
            (tempfile::NamedTempFile::new().unwrap(), tempfile::tempdir().unwrap());
        image.as_file().set_len(if kind == "xfs" { 300 << 20 } else { 128 << 20 }).unwrap();
        let script = format!(r#"/sbin/mkfs.{kind} -q "$0" && mount -o loop "$0" "$1""#);
        let ran =
            Command::new("sh").args(["-c", &script]).args([image.path(), folder.path()]).output();
        assert!(ran.as_ref().is_ok_and(|it| it.status.success()), "{ran:?}");
        Self(folder)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Another program takes all but this much.
    pub fn leave(&self, free_bytes: u64) {
        let room = rustix::fs::statvfs(self.path()).unwrap();
        let file = std::fs::File::create_new(self.path().join("other")).unwrap();
        let bytes = room.f_bavail * room.f_frsize - free_bytes;
        rustix::fs::fallocate(file, FallocateFlags::empty(), 0, bytes).unwrap();
    }

    pub fn fill(&self) {
        let mut filler = std::fs::File::create(self.path().join("filler")).unwrap();
        for bytes in [1 << 20, 4096, 4096] {
            while filler.write_all(&vec![1; bytes]).is_ok() {}
            rustix::fs::syncfs(&filler).unwrap();
        }
    }
}

impl Drop for FileSystem {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.path()).status();
    }
}

pub fn used_bytes(folder: &Path) -> u64 {
    let files = folder.read_dir().unwrap();
    files.map(|file| 512 * file.unwrap().metadata().unwrap().blocks()).sum()
}
