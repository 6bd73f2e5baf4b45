//! The exports on the host's own disk, so that a restart needs no controller. They are saved on a
//! thread of their own, and no I/O waits for it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use baton_net::Directory;
use baton_proto::Generation;
use baton_proto::admin::Export;

use crate::slots::Slots;

/// Counts the changes handed to the archive.
pub type Revision = u64;

/// All changes up to this one have been saved, or could not be.
pub type Saved = (Revision, io::Result<()>);

type Change = (Revision, Generation, Option<Export>);

pub struct Archive {
    changes: Sender<Change>,
    saved: Receiver<Saved>,
    revision: Revision,
}

impl Archive {
    /// Returns what the file holds. `wake` is called whenever there is news for
    /// [`poll_saved`](Self::poll_saved).
    pub fn open(
        path: &Path,
        directory: Directory,
        wake: impl Fn() + Send + 'static,
    ) -> io::Result<(Self, Vec<Export>)> {
        let (slots, text) = Slots::open(path)?;
        let exports: Vec<Export> =
            text.map_or(Ok(Vec::new()), |text| serde_json::from_slice(&text))?;
        let mut writer = Writer {
            slots,
            exports: exports
                .iter()
                .map(|export| (export.grant.generation, export.clone()))
                .collect(),
            is_saved: true,
            directory,
        };
        let (changes, to_save) = mpsc::channel();
        let (report, saved) = mpsc::channel();
        thread::Builder::new().name("archive".to_owned()).spawn(move || {
            while let Ok(first) = to_save.recv() {
                // All that came during the last flush shares the next.
                report.send(writer.save([first].into_iter().chain(to_save.try_iter()))).ok();
                wake();
            }
        })?;
        Ok((Self { changes, saved, revision: 0 }, exports))
    }

    /// `None` removes the generation.
    pub fn set(&mut self, generation: Generation, export: Option<Export>) -> Revision {
        self.revision += 1;
        let change = (self.revision, generation, export);
        self.changes.send(change).expect("the archive's thread runs as long as the archive");
        self.revision
    }

    pub fn poll_saved(&self) -> Option<Saved> {
        self.saved.try_recv().ok()
    }
}

struct Writer {
    slots: Slots,
    exports: BTreeMap<Generation, Export>,
    is_saved: bool,
    /// Where the exports' shards listen, without which they would be of no use.
    directory: Directory,
}

impl Writer {
    fn save(&mut self, changes: impl Iterator<Item = Change>) -> Saved {
        let mut last = 0;
        for (revision, generation, export) in changes {
            last = revision;
            self.is_saved &= self.exports.get(&generation) == export.as_ref();
            match export {
                Some(export) => self.exports.insert(generation, export),
                None => self.exports.remove(&generation),
            };
        }
        (last, self.write())
    }

    fn write(&mut self) -> io::Result<()> {
        if !self.is_saved {
            let text = serde_json::to_vec(&self.exports.values().collect::<Vec<_>>())?;
            self.slots.save(&text)?;
            self.is_saved = true;
        }
        self.directory.save()
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{Grant, HostId};

    use super::*;

    #[test]
    fn a_restart_finds_what_was_reported_saved() {
        let folder = tempfile::tempdir().unwrap();
        let (wake, woken) = mpsc::channel();
        let open = || {
            let (wake, directory) =
                (wake.clone(), Directory::open(folder.path().join("directory")));
            Archive::open(&folder.path().join("exports"), directory, move || _ = wake.send(()))
                .unwrap()
        };
        let export = |generation| Export {
            attachment: "vm".into(),
            grant: Grant { generation: Generation(generation), host: HostId(u64::MAX) },
            claimed: true,
            volumes: Vec::new(),
        };

        let (mut archive, _) = open();
        archive.set(Generation(1), Some(export(1)));
        archive.set(Generation(2), Some(export(2)));
        let last = archive.set(Generation(1), None);
        woken.iter().find(|()| archive.poll_saved().unwrap().0 == last);
        assert_eq!(open().1, [export(2)]);
    }
}
