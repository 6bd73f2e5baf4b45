//! A small document that is saved often: two files, overwritten in turn.
//!
//! A save is one write and one flush. Writing a new file and renaming it takes three flushes, and
//! frees blocks, which a disk that discards them pays for with a pause in everyone's I/O.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use baton_proto::checksum;

pub struct Slots {
    files: [File; 2],
    /// Of the latest save, which is in the file of its parity.
    serial: u64,
}

impl Slots {
    /// With the latest document that was saved whole, if there is one.
    pub fn open(path: &Path) -> io::Result<(Self, Option<Vec<u8>>)> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false);
        let open = |slot| options.open(path.with_added_extension(slot));
        let mut files = [open("0")?, open("1")?];
        File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;

        let mut latest = None;
        for file in &mut files {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            latest = latest.max(unseal(&bytes));
        }
        let (serial, document) = latest.unzip();
        Ok((Self { files, serial: serial.unwrap_or(0) }, document))
    }

    /// If this fails or is cut short, the save before it still stands.
    pub fn save(&mut self, document: &[u8]) -> io::Result<()> {
        let serial = self.serial + 1;
        let body = [&serial.to_le_bytes(), document].concat();
        let header = [body.len() as u32, checksum(&body)].map(u32::to_le_bytes);
        let file = &self.files[serial as usize % 2];
        file.write_all_at(&[header.as_flattened(), &body].concat(), 0)?;
        file.sync_data()?;
        self.serial = serial;
        Ok(())
    }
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
            slots.files[1].write_all_at(b"?", 17).unwrap();
            let (mut reopened, found) = Slots::open(&path).unwrap();
            assert_eq!(found.unwrap(), b"second");
            reopened.save(b"fourth").unwrap();
        }
    }
}
