//! A file that gets its name only when it is whole and flushed, and never in another's place.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::error::Error;
use crate::tool::path_of;

/// Only its owner may read it. It is removed if it is dropped before it has its name.
pub struct Draft {
    file: File,
    temporary: PathBuf,
    path: PathBuf,
}

impl Draft {
    /// `NAME.partial`, or `NAME.2.partial` and so on: one that exists may be another run's.
    pub fn create(path: &Path) -> Result<Self, Error> {
        let (mut temporary, mut number) = (path.with_added_extension("partial"), 1);
        loop {
            match File::options().write(true).create_new(true).mode(0o600).open(&temporary) {
                Ok(file) => return Ok(Self { file, temporary, path: path.to_owned() }),
                Err(error) if error.kind() == ErrorKind::AlreadyExists => number += 1,
                Err(error) => return Err(Error::file(&temporary)(error)),
            }
            temporary = path.with_added_extension(format!("{number}.partial"));
        }
    }

    /// The path by which another program is to write it.
    pub fn target(&self) -> io::Result<PathBuf> {
        path_of(&self.file)
    }

    pub fn publish(self) -> Result<(), Error> {
        let published = self.file.sync_all().and_then(|()| self.rename()).and_then(|()| {
            File::open(self.path.parent().ok_or(ErrorKind::InvalidInput)?)?.sync_all()
        });
        published.map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => Error::Conflict(format!("{} exists", self.path.display())),
            _ => Error::file(&self.path)(error),
        })
    }

    fn rename(&self) -> io::Result<()> {
        if !self.is_at(&self.temporary) {
            return Err(io::Error::other("its partial file has been removed"));
        }
        match renameat_with(CWD, &self.temporary, CWD, &self.path, RenameFlags::NOREPLACE) {
            // NFS lacks that flag, and some other file systems lack links too.
            Err(Errno::INVAL | Errno::NOSYS) => match fs::hard_link(&self.temporary, &self.path) {
                Ok(()) => fs::remove_file(&self.temporary),
                Err(_) if self.path.symlink_metadata().is_ok() => {
                    Err(ErrorKind::AlreadyExists.into())
                }
                Err(_) => fs::rename(&self.temporary, &self.path),
            },
            renamed => Ok(renamed?),
        }
    }

    fn is_at(&self, path: &Path) -> bool {
        let both = self.file.metadata().ok().zip(path.symlink_metadata().ok());
        both.is_some_and(|(ours, found)| (ours.dev(), ours.ino()) == (found.dev(), found.ino()))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if self.is_at(&self.temporary) {
            drop(fs::remove_file(&self.temporary));
        }
    }
}
