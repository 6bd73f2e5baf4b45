//! A repository's files, reached through one open handle on its folder.
//!
//! A path may lead elsewhere at any moment: to a bare mount point, or through a link that has been
//! turned. The handle stays with the folder, so one job never mixes what two places hold.
//! `object_store` goes by paths, and leaves out of a listing a file that it fails to look at.

use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::fs::{self, AtFlags, Dir, Mode, OFlags};
use rustix::io::Errno;

use crate::listing::Entry;
use crate::{Error, Result};

/// A file is written as `NAME#NUMBER`, and gets its name once it is durable.
const PARTIAL: char = '#';
const ANYONE: Mode = Mode::from_raw_mode(0o777);

/// All of its calls block. The first opens the handle, which keeps the file system busy until it is dropped.
pub struct Folder {
    path: PathBuf,
    handle: OnceLock<File>,
}

impl Folder {
    pub fn new(path: PathBuf) -> Self {
        Self { path, handle: OnceLock::new() }
    }

    /// Whatever its path leads to next.
    pub fn afresh(&self) -> Self {
        Self::new(self.path.clone())
    }

    /// With a `range`, just those bytes.
    pub fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>> {
        self.if_found(name, |root| {
            let (mut file, mut bytes) = (open(root, name, OFlags::RDONLY)?, Vec::new());
            match range {
                None => drop(file.read_to_end(&mut bytes)?),
                Some(Range { start, end }) => {
                    bytes.resize((end - start) as usize, 0);
                    let length = file.read_at(&mut bytes, start)?;
                    bytes.truncate(length);
                }
            }
            Ok(bytes)
        })
    }

    /// `None` if there is no such file or folder.
    pub fn find(&self, name: &str) -> Result<Option<()>> {
        // A network file system may answer a `stat` from its cache, but not an `open`.
        self.if_found(name, |root| open(root, name, OFlags::RDONLY).map(drop))
    }

    /// Unless it `may_replace`, it fails if there is such a file.
    pub fn put(&self, name: &str, bytes: &[u8], may_replace: bool) -> Result<()> {
        self.at(name, |root| {
            let (within, name) = name.rsplit_once('/').unwrap_or((".", name));
            let folder = open_or_make(root, within, ANYONE)?;
            let (partial, mut file) = begin(&folder, name)?;
            let written = file.write_all(bytes).and_then(|()| file.sync_all());
            drop(file);
            let named = written.and_then(|()| match may_replace {
                true => Ok(fs::renameat(&folder, &partial, &folder, name)?),
                false => Ok(fs::linkat(&folder, &partial, &folder, name, AtFlags::empty())?),
            });
            if named.is_err() || !may_replace {
                let _ = fs::unlinkat(&folder, &partial, AtFlags::empty());
            }
            named.and_then(|()| folder.sync_all())
        })
    }

    pub fn delete(&self, name: &str) -> Result<Option<()>> {
        self.if_found(name, |root| Ok(fs::unlinkat(root, name, AtFlags::empty())?))
    }

    /// Every name within, even of a file that can't be looked at. It is empty if there is no such folder.
    pub fn list(&self, within: &str, steps: &AtomicU64) -> Result<Vec<Entry>> {
        self.at(within, |root| {
            let mut files = match open(root, within, OFlags::DIRECTORY) {
                Err(error) if is_no_folder(&error) => return Ok(Vec::new()),
                folder => Dir::new(folder?)?,
            };
            let mut entries = Vec::new();
            while let Some(file) = files.read() {
                let file = file?;
                let name = file.file_name().to_string_lossy();
                if name != "." && name != ".." {
                    let found = fs::statat(files.fd()?, file.file_name(), AtFlags::empty());
                    entries.push(Entry::of_file(name.into(), found.ok()));
                    steps.fetch_add(1, Relaxed);
                }
            }
            Ok(entries)
        })
    }

    /// Makes a folder within, and leaves it to its owner and its group. Some file systems have no modes.
    pub fn shut_others_out(&self, within: &str) -> Result<()> {
        self.at(within, |root| {
            let folder = open_or_make(root, within, ANYONE - Mode::RWXO)?;
            let mode = Mode::from_raw_mode(fs::fstat(&folder)?.st_mode);
            if mode.intersects(Mode::RWXO) {
                let _ = fs::fchmod(folder, mode - Mode::RWXO);
            }
            Ok(())
        })
    }

    /// Deletes what writers that were killed have left.
    pub fn remove_partial_files(&self, within: &str, older_than: Duration, steps: &AtomicU64) {
        for Entry { name, modified, .. } in self.list(within, steps).unwrap_or_default() {
            if name.contains(PARTIAL)
                && modified.and_then(|it| it.elapsed().ok()) > Some(older_than)
            {
                drop(self.delete(&format!("{within}{name}")));
            }
        }
    }

    fn if_found<T>(
        &self,
        name: &str,
        work: impl FnOnce(&File) -> io::Result<T>,
    ) -> Result<Option<T>> {
        self.at(name, |root| match work(root) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            done => done.map(Some),
        })
    }

    fn at<T>(&self, name: &str, work: impl FnOnce(&File) -> io::Result<T>) -> Result<T> {
        let root = match self.handle.get() {
            Some(root) => root,
            None => {
                let opened = open(fs::CWD, &self.path, OFlags::DIRECTORY)
                    .map_err(|it| Error::NotFound(format!("{}: {it}", self.path.display())))?;
                self.handle.get_or_init(|| opened)
            }
        };
        work(root).map_err(|error| {
            let text = format!("{}: {error}", self.path.join(name).display());
            io::Error::new(error.kind(), text).into()
        })
    }
}

fn open(at: impl std::os::fd::AsFd, name: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
    let mode = Mode::from_raw_mode(0o666);
    Ok(fs::openat(at, name.as_ref(), flags | OFlags::CLOEXEC, mode)?.into())
}

/// It makes the folders above too, and all of them durable.
fn open_or_make(root: &File, path: &str, mode: Mode) -> io::Result<File> {
    match open(root, path, OFlags::DIRECTORY) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && path != "." => {}
        opened => return opened,
    }
    let (above, name) = path.rsplit_once('/').unwrap_or((".", path));
    let above = open_or_make(root, above, mode)?;
    match fs::mkdirat(&above, name, mode) {
        Ok(()) | Err(Errno::EXIST) => above.sync_all()?,
        Err(error) => return Err(error.into()),
    }
    open(above, name, OFlags::DIRECTORY)
}

/// A new partial file, and its name.
fn begin(folder: &File, name: &str) -> io::Result<(String, File)> {
    let mut number = 1;
    loop {
        let partial = format!("{name}{PARTIAL}{number}");
        match open(folder, &partial, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            file => return Ok((partial, file?)),
        }
    }
}

fn is_no_folder(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}
