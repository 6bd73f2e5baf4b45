//! A small document that is saved often: two files, overwritten in turn.
//!
//! A save is one write and one flush. Writing a new file and renaming it takes three flushes, and
//! frees blocks, which a disk that discards them pays for with a pause in everyone's I/O.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use baton_proto::checksum;
use tracing::warn;

pub struct Slots {
    /// Each is opened for each save, since the folder may be read-only, emptied or replaced.
    paths: [PathBuf; 2],
    /// Of the latest save, which is in the file of its parity.
    serial: u64,
}

impl Slots {
    /// With the latest document that was saved whole, if there is one.
    pub fn open(path: &Path) -> io::Result<(Self, Option<Vec<u8>>)> {
        let path = std::path::absolute(path)?;
        let paths = ["0", "1"].map(|slot| path.with_added_extension(slot));
        let (mut latest, mut failure) = (None, None);
        for path in &paths {
            match fs::read(path) {
                Ok(bytes) => latest = latest.max(unseal(&bytes)),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    warn!(path = %path.display(), %error, "can't read a saved copy");
                    failure = Some(error);
                }
            }
        }
        if let Some(error) = failure.filter(|_| latest.is_none()) {
            return Err(error);
        }
        let (serial, document) = latest.unzip();
        Ok((Self { paths, serial: serial.unwrap_or(0) }, document))
    }

    /// Whether the file with the latest save has been removed.
    pub fn is_lost(&self) -> bool {
        self.serial > 0 && matches!(self.paths[self.serial as usize % 2].try_exists(), Ok(false))
    }

    /// If this fails or is cut short, the save before it still stands.
    pub fn save(&mut self, document: &[u8]) -> io::Result<()> {
        let serial = self.serial + 1;
        let body = [&serial.to_le_bytes(), document].concat();
        let header = [body.len() as u32, checksum(&body)].map(u32::to_le_bytes);
        let file = open_or_create(&self.paths[serial as usize % 2])?;
        file.write_all_at(&[header.as_flattened(), &body].concat(), 0)?;
        file.sync_data()?;
        self.serial = serial;
        Ok(())
    }
}

fn open_or_create(path: &Path) -> io::Result<File> {
    let folder = path.parent().expect("the path is absolute");
    fs::create_dir_all(folder)?;
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    if file.metadata()?.len() == 0 {
        File::open(folder)?.sync_all()?;
    }
    Ok(file)
}

fn unseal(bytes: &[u8]) -> Option<(u64, Vec<u8>)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (sum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let (serial, document) = body.split_first_chunk()?;
    (checksum(body) == u32::from_le_bytes(*sum))
        .then(|| (u64::from_le_bytes(*serial), document.to_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_save_leaves_the_one_before_and_the_next_does_not_overwrite_that() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("document");
        let (mut slots, found) = Slots::open(&path).unwrap();
        assert_eq!(found, None);
        for document in ["the first, and the longest", "second", "third"] {
            slots.save(document.as_bytes()).unwrap();
        }
        assert_eq!(Slots::open(&path).unwrap().1.unwrap(), b"third");

        for _ in 0..2 {
            File::options()
                .write(true)
                .open(&slots.paths[1])
                .unwrap()
                .write_all_at(b"?", 17)
                .unwrap();
            let (mut reopened, found) = Slots::open(&path).unwrap();
            assert_eq!(found.unwrap(), b"second");
            reopened.save(b"fourth").unwrap();
        }
    }

    /// H230.
    #[test]
    fn one_readable_copy_will_do() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("document");
        Slots::open(&path).unwrap().0.save(b"first").unwrap();
        fs::create_dir(folder.path().join("document.0")).unwrap();
        assert_eq!(Slots::open(&path).unwrap().1.unwrap(), b"first");
        fs::remove_file(folder.path().join("document.1")).unwrap();
        assert!(Slots::open(&path).is_err());
    }
}
