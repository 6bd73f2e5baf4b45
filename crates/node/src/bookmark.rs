//! The file in which a shard's [`Bookmark`] outlives the process, and not the machine's boot.
//!
//! It is never flushed. Its folder should be one that a reboot empties, but the file names its boot
//! all the same: a stale bookmark would clear a disk that has gone back.
//!
//! So would one that is restored with the disk. A seal therefore names the file, which each start replaces.

mod tail;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use baton_core::shard::Bookmark;
use baton_daemon::{BOOT_ID, file_id};
use baton_net::RosterBookmark;
use baton_proto::{BootId, DiskId, Mark, Position};

use self::tail::Tail;
use crate::Error;

const WORDS: usize = 6;
/// Less than a word, which earlier releases overlook. Their own files have none.
type Seal = [u8; 7];

pub struct BookmarkFile {
    path: PathBuf,
    file: File,
    /// Once this run has written the whole file, unless that can't be mapped.
    tail: Option<Tail>,
    machine_boot: u64,
    kept: Option<Bookmark>,
}

impl BookmarkFile {
    pub fn open(folder: &Path, shard: u16) -> Result<Self, Error> {
        let path = folder.join(format!("shard-{shard}"));
        Self::open_in_boot(&path, machine_boot()?).map_err(|error| Error::File { path, error })
    }

    fn open_in_boot(path: &Path, machine_boot: u64) -> io::Result<Self> {
        path.parent().into_iter().try_for_each(fs::create_dir_all)?;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let kept = decode(&fs::read(path)?, machine_boot, seal(&file)?);
        Ok(Self { path: path.to_owned(), file, tail: None, machine_boot, kept })
    }

    pub fn kept(&self) -> Option<Bookmark> {
        self.kept
    }

    /// If this fails, the shard must say nothing more.
    pub fn keep(&mut self, bookmark: Bookmark) -> Result<(), Error> {
        if self.kept == Some(bookmark) {
            return Ok(());
        }
        let words @ [.., position, sum] = encode(bookmark, self.machine_boot);
        let run_of = |it: Bookmark| (it.disk, it.mark.run, it.mark.boot);
        match &mut self.tail {
            Some(tail) if self.kept.map(run_of) == Some(run_of(bookmark)) => {
                tail.store([position, sum])
            }
            _ => {
                // A full folder must not stop a restart.
                (replace(&self.path, words).map(|new| self.file = new))
                    .or_else(|_| write(&self.file, words))
                    .map_err(|error| Error::File { path: self.path.clone(), error })?;
                self.tail = Tail::map(&self.file);
            }
        }
        self.kept = Some(bookmark);
        Ok(())
    }
}

pub fn for_roster(folder: &Path) -> Result<RosterBookmark, Error> {
    Ok(RosterBookmark { path: folder.join("roster"), machine_boot: machine_boot()? })
}

fn machine_boot() -> Result<u64, Error> {
    let id = fs::read(BOOT_ID).map_err(|error| Error::File { path: BOOT_ID.into(), error })?;
    Ok(crc_fast::crc64_nvme(&id))
}

fn seal(file: &File) -> io::Result<Seal> {
    let [seal @ .., _] = crc_fast::crc64_nvme(file_id(file)?.as_bytes()).to_le_bytes();
    Ok(seal)
}

/// One write within a page, which the death of a process can't tear.
fn write(file: &File, words: [[u8; 8]; WORDS]) -> io::Result<()> {
    file.write_all_at(&[words.as_flattened(), &seal(file)?].concat(), 0)
}

/// Voids all copies so far, even one that is later written over the file.
fn replace(path: &Path, words: [[u8; 8]; WORDS]) -> io::Result<File> {
    let draft = path.with_extension("new");
    let file = File::options().read(true).write(true).create(true).truncate(true).open(&draft)?;
    write(&file, words)?;
    fs::rename(draft, path).map(|()| file)
}

fn encode(Bookmark { disk, mark }: Bookmark, machine_boot: u64) -> [[u8; 8]; WORDS] {
    let mut words =
        [machine_boot, disk.0, mark.run, mark.boot.0, mark.position.0, 0].map(u64::to_le_bytes);
    words[WORDS - 1] = crc_fast::crc64_nvme(words.as_flattened()).to_le_bytes();
    words
}

fn decode(bytes: &[u8], machine_boot: u64, seal: Seal) -> Option<Bookmark> {
    let (words, rest) = bytes.as_chunks();
    if !rest.is_empty() && rest != seal {
        return None;
    }
    let words: [[u8; 8]; WORDS] = words.try_into().ok()?;
    let [_, disk, run, boot, position, _] = words.map(u64::from_le_bytes);
    let mark = Mark { run, boot: BootId(boot), position: Position(position) };
    let bookmark = Bookmark { disk: DiskId(disk), mark };
    (encode(bookmark, machine_boot) == words).then_some(bookmark)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bookmark_is_found_again_only_intact_and_in_the_same_boot() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("runtime/shard-0");
        let found = |boot| BookmarkFile::open_in_boot(&path, boot).unwrap().kept();
        assert_eq!(found(1), None);

        let mark = Mark { run: 2, boot: BootId(3), position: Position(4) };
        let bookmark = Bookmark { disk: DiskId(5), mark };
        BookmarkFile::open_in_boot(&path, 1).unwrap().keep(bookmark).unwrap();
        assert_eq!((found(1), found(2)), (Some(bookmark), None));

        let mut bytes = fs::read(&path).unwrap();
        bytes[32] ^= 4;
        fs::write(&path, bytes).unwrap();
        assert_eq!(found(1), None);
    }

    #[test]
    fn each_later_bookmark_is_in_the_file_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let open = || BookmarkFile::open_in_boot(&folder.path().join("shard-0"), 1).unwrap();
        let mut file = open();
        for (disk, run, position) in [(1, 1, 1), (1, 1, 2), (1, 2, 2), (1, 2, 9), (2, 2, 9)] {
            let mark = Mark { run, boot: BootId(3), position: Position(position) };
            let bookmark = Bookmark { disk: DiskId(disk), mark };
            file.keep(bookmark).unwrap();
            assert_eq!(open().kept(), Some(bookmark));
        }
    }

    const SOME: Bookmark =
        Bookmark { disk: DiskId(5), mark: Mark { run: 2, boot: BootId(3), position: Position(4) } };
    const LATER: Bookmark = Bookmark { mark: Mark { run: 3, ..SOME.mark }, ..SOME };

    /// L220.
    #[test]
    fn a_restored_bookmark_is_void() {
        for is_in_place in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let [path, copy] = ["shard-0", "copy"].map(|it| folder.path().join(it));
            let open = || BookmarkFile::open_in_boot(&path, 1).unwrap();
            open().keep(SOME).unwrap();
            fs::copy(&path, &copy).unwrap();
            if is_in_place {
                open().keep(LATER).unwrap();
                fs::copy(&copy, &path).unwrap();
            } else {
                fs::rename(&copy, &path).unwrap();
            }
            assert_eq!([open().kept(), open().kept()], [None; 2]);
        }
    }

    #[test]
    fn a_bookmark_outlasts_an_upgrade_restarts_and_a_rollback() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("shard-0");
        let found = || BookmarkFile::open_in_boot(&path, 1).unwrap().kept();
        fs::write(&path, encode(SOME, 1).as_flattened()).unwrap();
        assert_eq!(found(), Some(SOME));
        BookmarkFile::open_in_boot(&path, 1).unwrap().keep(LATER).unwrap();
        assert_eq!(found(), Some(LATER));

        // As release 0.2.0 reads and writes it.
        assert_eq!(fs::read(&path).unwrap().as_chunks::<8>().0, encode(LATER, 1));
        let later = Bookmark { disk: DiskId(6), ..SOME };
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(encode(later, 1).as_flattened(), 0).unwrap();
        assert_eq!(found(), Some(later));
    }
}
