//! Notes that a guest has started or ended on a device, which a hook of libvirt's leaves beside the sockets.
//!
//! libvirt runs its hooks whether or not an agent is watching. So if it has noted a guest's start, the lack of a
//! note of an end shows that no guest has ended there.
//!
//! A note is a second name of the device's link. So it speaks of that device alone, and is void once that is renewed.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use baton_proto::Generation;

use crate::sockets::{DEPARTURES, LINKS, Sockets};

#[derive(Clone, Copy)]
pub enum Note {
    Started,
    Ended,
}

impl Note {
    fn prefix(self) -> &'static str {
        match self {
            Self::Started => "started.",
            Self::Ended => "ended.",
        }
    }

    /// The hook's part. It passes over any disk that is not an agent's device.
    pub fn leave(self, disks: &[PathBuf]) -> io::Result<()> {
        let place = |link: &Path| {
            let folder = link.parent().filter(|it| it.ends_with(LINKS))?.with_file_name(DEPARTURES);
            let name = format!("{}{}", self.prefix(), link.file_name()?.to_str()?);
            (folder.is_dir() && link.is_symlink()).then(|| folder.join(name))
        };
        for (link, note) in disks.iter().filter_map(|link| Some((link, place(link)?))) {
            if !is_same_file(link, &note) {
                fs::remove_file(&note).ok();
                fs::hard_link(link, note)?;
            }
        }
        Ok(())
    }

    /// The generations that have a device with such a note.
    pub fn generations(self, sockets: &Sockets) -> BTreeSet<Generation> {
        self.all(sockets).map(|(generation, _)| generation).collect()
    }

    pub fn remove(self, sockets: &Sockets, generation: Generation) {
        let notes = self.all(sockets).filter(|(its, _)| *its == generation);
        notes.for_each(|(_, path)| drop(fs::remove_file(path)));
    }

    /// It removes those that are void.
    fn all(self, sockets: &Sockets) -> impl Iterator<Item = (Generation, PathBuf)> {
        let entries = fs::read_dir(sockets.departures()).into_iter().flatten().flatten();
        entries.filter_map(move |entry| {
            let link =
                sockets.links().join(entry.file_name().to_str()?.strip_prefix(self.prefix())?);
            if is_same_file(&link, &entry.path()) {
                return Some((sockets.generation_at(&link)?, entry.path()));
            }
            // Where there is a link, the hook may be replacing this note.
            if !link.is_symlink() {
                fs::remove_file(entry.path()).ok();
            }
            None
        })
    }
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    let id = |path: &Path| fs::symlink_metadata(path).map(|it| (it.dev(), it.ino())).ok();
    id(one).is_some_and(|it| Some(it) == id(other))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// L921.
    #[test]
    fn a_note_speaks_only_of_the_device_that_its_guest_had() {
        let folder = tempfile::tempdir().unwrap();
        let sockets = Sockets::prepare(folder.path(), "c", None).unwrap();
        [sockets.links(), sockets.departures()].into_iter().try_for_each(fs::create_dir).unwrap();
        let (generation, link) = (Generation(7), sockets.link(Generation(7), "root"));
        let disks = [sockets.path(Generation(8)), "/dev/sda".into(), link.clone()];
        for _ in 0..2 {
            symlink("/dev/nbd0", &link).unwrap();
            assert!(Note::Ended.generations(&sockets).is_empty());
            Note::Ended.leave(&disks).unwrap();
            assert_eq!(Note::Ended.generations(&sockets), [generation].into());
            assert!(Note::Started.generations(&sockets).is_empty());
            fs::remove_file(&link).unwrap();
        }
        assert!(Note::Ended.generations(&sockets).is_empty());
        assert_eq!(fs::read_dir(sockets.departures()).unwrap().count(), 0);
    }
}
