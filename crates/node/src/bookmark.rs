//! Where a shard's [`Bookmark`] outlives the process, and not the machine's boot.
//!
//! A stale bookmark would clear a disk that has gone back, so it is in no file that could be restored
//! with the disk. It is in a [`Segment`] of the kernel's memory, and counts only beside the file in the
//! `runtime` folder that was made with it. So emptying that folder is as good as a reboot.

mod segment;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use baton_core::shard::Bookmark;
use baton_daemon::{BOOT_ID, file_id};
use baton_net::{RosterBookmark, entropy};
use baton_proto::{BootId, DiskId, Mark, Position};
use tracing::warn;

use self::segment::Segment;
use crate::Error;

/// A token that says where the bookmark counts, the bookmark, and a checksum.
type Words = [[u8; 8]; 6];

pub struct BookmarkSlot {
    segment: Segment,
    token: u64,
    kept: Option<Bookmark>,
}

impl BookmarkSlot {
    /// `None` if the machine has no place for one.
    pub fn open(folder: &Path, shard: u16) -> Result<Option<Self>, Error> {
        let path = folder.join(format!("shard-{shard}"));
        let failed = |error| Error::File { path: path.clone(), error };
        fs::create_dir_all(folder).map_err(failed)?;
        let file =
            folder.canonicalize().map_err(failed)?.join(path.file_name().expect("it has one"));
        Self::open_in_boot(&file, machine_boot()?).map(Some).or_else(|error| {
            warn!(path = %path.display(), %error, "each start will count as a reboot");
            // This run will leave behind whatever bookmark the file stands for.
            match fs::remove_file(&file) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(error)),
                _ => Ok(None),
            }
        })
    }

    fn open_in_boot(path: &Path, machine_boot: u64) -> io::Result<Self> {
        let (segment, found) = (Segment::find(path)?, Found::at(path)?);
        let is_first = segment.is_none();
        if let Some(segment) = segment {
            let token = found.token(machine_boot);
            match decode(segment.load(), token) {
                kept @ Some(_) => return Ok(Self { segment, token, kept }),
                None => segment.remove(),
            }
        }
        let inherited = found.earlier_releases_bookmark(machine_boot, is_first);

        let draft = path.with_extension("new");
        File::create(&draft)?.write_all(&entropy().to_le_bytes())?;
        fs::rename(draft, path)?;
        let token = Found::at(path)?.token(machine_boot);
        let mut this = Self { segment: Segment::create(path)?, token, kept: None };
        inherited.into_iter().for_each(|it| this.keep(it));
        Ok(this)
    }

    pub fn kept(&self) -> Option<Bookmark> {
        self.kept
    }

    pub fn keep(&mut self, bookmark: Bookmark) {
        if self.kept == Some(bookmark) {
            return;
        }
        let words @ [.., position, sum] = encode(bookmark, self.token);
        let run_of = |it: Bookmark| (it.disk, it.mark.run, it.mark.boot);
        match self.kept.replace(bookmark).map(run_of) == Some(run_of(bookmark)) {
            true => self.segment.store_last([position, sum]),
            false => self.segment.store(words),
        }
    }
}

/// A shard's file in the `runtime` folder. Both fields are empty if there is none.
#[derive(Default)]
struct Found {
    id: String,
    bytes: Vec<u8>,
}

impl Found {
    fn at(path: &Path) -> io::Result<Self> {
        match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            file => Ok(Self { id: file_id(&file?)?, bytes: fs::read(path)? }),
        }
    }

    fn token(&self, machine_boot: u64) -> u64 {
        crc_fast::crc64_nvme(
            &[&machine_boot.to_le_bytes(), self.id.as_bytes(), &self.bytes].concat(),
        )
    }

    /// Releases up to 0.3.0 kept the bookmark in the file. 0.3.0 followed it with a seal, which names
    /// the file. One with no seal could be any copy, so it counts only at the first start after it.
    fn earlier_releases_bookmark(&self, machine_boot: u64, is_first: bool) -> Option<Bookmark> {
        let (words, seal) = self.bytes.as_chunks();
        let is_believed = if seal.is_empty() { is_first } else { seal == self.seal() };
        decode(words.try_into().ok()?, machine_boot).filter(|_| is_believed)
    }

    fn seal(&self) -> [u8; 7] {
        let [seal @ .., _] = crc_fast::crc64_nvme(self.id.as_bytes()).to_le_bytes();
        seal
    }
}

pub fn for_roster(folder: &Path) -> Result<RosterBookmark, Error> {
    Ok(RosterBookmark { path: folder.join("roster"), machine_boot: machine_boot()? })
}

fn machine_boot() -> Result<u64, Error> {
    let id = fs::read(BOOT_ID).map_err(|error| Error::File { path: BOOT_ID.into(), error })?;
    Ok(crc_fast::crc64_nvme(&id))
}

fn encode(Bookmark { disk, mark }: Bookmark, token: u64) -> Words {
    let mut words =
        [token, disk.0, mark.run, mark.boot.0, mark.position.0, 0].map(u64::to_le_bytes);
    words[5] = crc_fast::crc64_nvme(words.as_flattened()).to_le_bytes();
    words
}

fn decode(words: Words, token: u64) -> Option<Bookmark> {
    let [_, disk, run, boot, position, _] = words.map(u64::from_le_bytes);
    let mark = Mark { run, boot: BootId(boot), position: Position(position) };
    let bookmark = Bookmark { disk: DiskId(disk), mark };
    (encode(bookmark, token) == words).then_some(bookmark)
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use super::*;

    const SOME: Bookmark =
        Bookmark { disk: DiskId(5), mark: Mark { run: 2, boot: BootId(3), position: Position(4) } };
    const LATER: Bookmark = Bookmark { mark: Mark { position: Position(9), ..SOME.mark }, ..SOME };

    struct Runtime {
        _folder: tempfile::TempDir,
        file: PathBuf,
        copy: PathBuf,
    }

    impl Runtime {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let [file, copy] = ["shard-0", "copy"].map(|it| folder.path().join(it));
            Self { _folder: folder, file, copy }
        }

        fn open(&self) -> BookmarkSlot {
            BookmarkSlot::open_in_boot(&self.file, 1).unwrap()
        }

        fn keep_as_release_0_3_0(&self, bookmark: Bookmark) {
            drop(fs::remove_file(&self.file));
            let mut file = File::create(&self.file).unwrap();
            let seal = Found::at(&self.file).unwrap().seal();
            file.write_all(&[encode(bookmark, 1).as_flattened(), &seal].concat()).unwrap();
        }
    }

    #[test]
    fn a_bookmark_is_found_again_only_intact_in_the_same_boot_and_beside_its_file() {
        let spoilers: [fn(&Runtime); 4] = [
            |it| assert_eq!(BookmarkSlot::open_in_boot(&it.file, 2).unwrap().kept(), None),
            |it| it.open().segment.store_last([[1; 8]; 2]),
            |it| it.open().segment.remove(),
            |it| fs::remove_file(&it.file).unwrap(),
        ];
        for spoil in spoilers {
            let runtime = Runtime::new();
            assert_eq!(runtime.open().kept(), None);
            runtime.open().keep(SOME);
            assert_eq!(runtime.open().kept(), Some(SOME));
            spoil(&runtime);
            assert_eq!([runtime.open().kept(), runtime.open().kept()], [None; 2]);
        }
    }

    #[test]
    fn each_later_bookmark_is_kept_at_once() {
        let runtime = Runtime::new();
        runtime.open().keep(SOME);
        let mut slot = runtime.open();
        for (disk, run, position) in [(1, 1, 1), (1, 1, 2), (1, 2, 2), (1, 2, 9), (2, 2, 9)] {
            let mark = Mark { run, boot: BootId(3), position: Position(position) };
            let bookmark = Bookmark { disk: DiskId(disk), mark };
            slot.keep(bookmark);
            assert_eq!(runtime.open().kept(), Some(bookmark));
        }
    }

    /// L220, L401.
    #[test]
    fn no_restore_of_the_folder_brings_back_an_earlier_bookmark() {
        let in_place: fn(&Runtime) = |it| _ = fs::copy(&it.copy, &it.file).unwrap();
        let renamed: fn(&Runtime) = |it| fs::rename(&it.copy, &it.file).unwrap();
        let nothing: fn(&Runtime) = |_| ();
        let emptied: fn(&Runtime) = |it| fs::remove_file(&it.file).unwrap();
        for (meanwhile, restore, expected) in [
            (nothing, in_place, Some(LATER)),
            (nothing, renamed, None),
            (emptied, in_place, None),
            (emptied, renamed, None),
        ] {
            let runtime = Runtime::new();
            runtime.open().keep(SOME);
            fs::copy(&runtime.file, &runtime.copy).unwrap();
            meanwhile(&runtime);
            runtime.open().keep(LATER);
            restore(&runtime);
            assert_eq!(runtime.open().kept(), expected);
        }
    }

    #[test]
    fn a_bookmark_is_void_once_an_earlier_release_has_run() {
        let runtime = Runtime::new();
        runtime.open().keep(SOME);
        fs::copy(&runtime.file, &runtime.copy).unwrap();
        runtime.keep_as_release_0_3_0(LATER);
        fs::copy(&runtime.copy, &runtime.file).unwrap();
        assert_eq!(runtime.open().kept(), None);
    }

    #[test]
    fn an_earlier_releases_bookmark_outlasts_the_upgrade_and_a_copy_of_it_is_void_afterwards() {
        let unsealed: fn(&Runtime) =
            |it| fs::write(&it.file, encode(SOME, 1).as_flattened()).unwrap();
        for keep in [unsealed, |it: &Runtime| it.keep_as_release_0_3_0(SOME)] {
            let runtime = Runtime::new();
            keep(&runtime);
            fs::copy(&runtime.file, &runtime.copy).unwrap();
            assert_eq!([runtime.open().kept(), runtime.open().kept()], [Some(SOME); 2]);
            runtime.open().keep(LATER);
            fs::copy(&runtime.copy, &runtime.file).unwrap();
            assert_eq!(runtime.open().kept(), None);
        }
    }

    #[test]
    fn a_segment_is_removed_once_its_file_has_gone() {
        let [kept, gone, next] = [(); 3].map(|()| Runtime::new());
        [&kept, &gone].into_iter().for_each(|it| it.open().keep(SOME));
        fs::remove_file(&gone.file).unwrap();
        next.open();
        assert!(Segment::find(&gone.file).unwrap().is_none());
        assert_eq!(kept.open().kept(), Some(SOME));
    }
}
