//! What an export has on the host's own disk: its socket, its line in the log, and its saved copy,
//! so that a restart needs no controller.
//!
//! Any call to a file system may wait for a busy disk. So they are all made on a thread of their
//! own, and no I/O waits for it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use baton_net::Directory;
use baton_proto::Generation;
use baton_proto::admin::Export;
use mio::net::UnixListener;
use tracing::{info, warn};

use crate::slots::Slots;
use crate::sockets::{FileId, Purpose, Sockets};

/// How long a change that nobody awaits may wait to share a flush. The disk may be a node's too.
const SAVE_DELAY_MAX: Duration = Duration::from_millis(500);

/// How often sockets and saves that are missing are made again.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// Counts the changes that are awaited.
pub type Revision = u64;

pub enum News {
    /// It comes before the `Saved` of the change that made the export. It replaces any earlier one.
    Listening(Purpose, UnixListener),
    /// All changes up to this one have been saved, or could not be.
    Saved(Revision, io::Result<()>),
}

struct Change {
    generation: Generation,
    /// `None` removes the generation.
    export: Option<Export>,
    awaited: Option<Revision>,
}

pub struct Archive {
    changes: Sender<Change>,
    news: Receiver<News>,
    revision: Revision,
}

impl Archive {
    /// Returns what the file holds, or the `inherited` exports, which are newer. Their sockets are the first
    /// news. From then on, `wake` is called whenever there is more for [`poll_news`](Self::poll_news).
    pub fn open(
        path: &Path,
        inherited: Option<Vec<Export>>,
        sockets: Sockets,
        directory: Directory,
        wake: impl Fn() + Send + 'static,
    ) -> io::Result<(Self, Vec<Export>)> {
        let (slots, text) = Slots::open(path)?;
        let saved: Vec<Export> = text.map_or(Ok(Vec::new()), |it| serde_json::from_slice(&it))?;
        let ((changes, inbox), (outbox, news)) = (mpsc::channel(), mpsc::channel());
        let (exports, bound) = Default::default();
        let newer = inherited.filter(|exports| *exports != saved);
        let (unsaved_since, is_in_both) = (newer.is_some().then(Instant::now), false);
        let saved = newer.unwrap_or(saved);
        let mut writer =
            Writer { slots, sockets, bound, exports, unsaved_since, is_in_both, directory, outbox };
        for export in &saved {
            if let Err(error) = writer.listen_for(export) {
                warn!(attachment = export.attachment, %error, "an export has no socket yet");
            }
            writer.exports.insert(export.grant.generation, export.clone());
        }
        thread::Builder::new()
            .name("archive".to_owned())
            .spawn(move || writer.run(&inbox, wake))?;
        Ok((Self { changes, news, revision: 0 }, saved))
    }

    /// Saves the export at once. A new one gets its socket first.
    pub fn save(&mut self, export: Export) -> Revision {
        self.revision += 1;
        let generation = export.grant.generation;
        self.send(Change { generation, export: Some(export), awaited: Some(self.revision) });
        self.revision
    }

    /// Saves a change soon. `None` removes the generation, and its socket.
    pub fn note(&self, generation: Generation, export: Option<Export>) {
        self.send(Change { generation, export, awaited: None });
    }

    pub fn poll_news(&self) -> Option<News> {
        self.news.try_recv().ok()
    }

    fn send(&self, change: Change) {
        self.changes.send(change).expect("the archive's thread runs as long as the archive");
    }
}

struct Writer {
    slots: Slots,
    sockets: Sockets,
    /// The sockets that exports were given, but for those that have gone and can't be made again.
    bound: BTreeMap<Purpose, FileId>,
    exports: BTreeMap<Generation, Export>,
    unsaved_since: Option<Instant>,
    /// Both slots are known to have the latest save.
    is_in_both: bool,
    /// Where the exports' shards listen, without which they would be of no use.
    directory: Directory,
    outbox: Sender<News>,
}

impl Writer {
    fn run(mut self, inbox: &Receiver<Change>, wake: impl Fn()) {
        let (mut last, mut round_at) = (0, Instant::now());
        loop {
            if round_at.elapsed() >= ROUND_INTERVAL {
                round_at = Instant::now();
                self.replace_lost_sockets(&wake);
                self.note_lost_save();
            }
            let first = match inbox.recv_timeout(self.save_due_in().min(ROUND_INTERVAL)) {
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            // All that came during the last flush shares the next.
            let (mut awaited, mut result) = (None, Ok(()));
            for change in iter::chain(first, inbox.try_iter()) {
                awaited = change.awaited.or(awaited);
                result = result.and(self.apply(change));
            }
            if awaited.is_some() || result.is_err() || self.save_due_in().is_zero() {
                last = awaited.unwrap_or(last);
                let result = result.and(self.write(awaited.is_some()));
                self.outbox.send(News::Saved(last, result)).ok();
                wake();
            }
        }
    }

    fn save_due_in(&self) -> Duration {
        let left = |since: Instant| SAVE_DELAY_MAX.saturating_sub(since.elapsed());
        self.unsaved_since.map_or(Duration::MAX, left)
    }

    fn apply(&mut self, Change { generation, export, awaited }: Change) -> io::Result<()> {
        let is_new = export.is_some() && !self.exports.contains_key(&generation);
        // The agent serves the export even so, and each round tries its sockets again.
        let listening = export
            .iter()
            .filter(|_| is_new || awaited.is_some())
            .try_for_each(|it| self.listen_for(it));
        if self.exports.get(&generation) == export.as_ref() {
            return listening;
        }
        let needed = export.as_ref().map_or(Vec::new(), Purpose::all_of);
        for old in self.exports.get(&generation).map_or(Vec::new(), Purpose::all_of) {
            if old.generation().is_some() && !needed.contains(&old) {
                self.sockets.unlink(old);
                self.bound.remove(&old);
            }
        }
        if let Some(export) = export {
            if is_new {
                info!(%generation, attachment = export.attachment, "exporting");
            }
            self.exports.insert(generation, export);
        } else {
            info!(%generation, "no longer exporting");
            self.exports.remove(&generation);
        }
        self.unsaved_since.get_or_insert_with(Instant::now);
        listening
    }

    fn note_lost_save(&mut self) {
        if self.unsaved_since.is_none() && self.slots.is_lost() {
            warn!("the saved exports have gone, and are being saved again");
            self.unsaved_since = Some(Instant::now());
        }
    }

    fn has_socket(&self, purpose: Purpose) -> bool {
        self.bound.get(&purpose).is_some_and(|it| self.sockets.file_at(purpose) == Some(*it))
    }

    fn replace_lost_sockets(&mut self, wake: impl Fn()) {
        let lost =
            self.exports.values().flat_map(Purpose::all_of).filter(|it| !self.has_socket(*it));
        for purpose in BTreeSet::from_iter(lost) {
            let is_news = self.bound.remove(&purpose).is_some();
            match self.listen(purpose) {
                Ok(()) => {
                    warn!(?purpose, "an export's socket had gone, and has been made again");
                    wake();
                }
                Err(error) if is_news => warn!(?purpose, %error, "an export's socket has gone"),
                Err(_) => {}
            }
        }
    }

    /// Makes the sockets that it lacks.
    fn listen_for(&mut self, export: &Export) -> io::Result<()> {
        let mut needed = Purpose::all_of(export).into_iter();
        needed.try_for_each(|it| if self.has_socket(it) { Ok(()) } else { self.listen(it) })
    }

    fn listen(&mut self, purpose: Purpose) -> io::Result<()> {
        let listener = self.sockets.bind(purpose).map_err(|error| {
            let socket = self.sockets.path(purpose);
            io::Error::new(error.kind(), format!("can't listen on {}: {error}", socket.display()))
        })?;
        self.bound.extend(self.sockets.file_at(purpose).map(|file| (purpose, file)));
        self.outbox.send(News::Listening(purpose, listener)).ok();
        Ok(())
    }

    fn write(&mut self, is_awaited: bool) -> io::Result<()> {
        self.note_lost_save();
        if self.unsaved_since.is_some() || (is_awaited && !self.is_in_both) {
            // If it fails, it is tried again after the same delay.
            self.unsaved_since = Some(Instant::now());
            let document = serde_json::to_vec(&self.exports.values().collect::<Vec<_>>())?;
            self.slots.save(&document)?;
            // What a controller is told of is in both slots, so that damage to one undoes nothing.
            if is_awaited {
                self.slots.save(&document)?;
            }
            (self.unsaved_since, self.is_in_both) = (None, is_awaited);
        }
        self.directory.save()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use baton_proto::{Grant, HostId};

    use super::*;

    fn open(folder: &Path) -> (Archive, Vec<Export>) {
        let sockets = Sockets::prepare(&folder.join("sockets"), "c", None).unwrap();
        let directory = Directory::open(folder.join("directory"));
        Archive::open(&folder.join("exports"), None, sockets, directory, || ()).unwrap()
    }

    fn export(generation: u64) -> Export {
        Export {
            attachment: "vm".into(),
            grant: Grant { generation: Generation(generation), host: HostId(u64::MAX) },
            claimed: true,
            holds_writes: false,
            volumes: Vec::new(),
            snapshot: None,
        }
    }

    /// The sockets that came before the save, and its result.
    fn await_save(archive: &Archive, revision: Revision) -> (Vec<UnixListener>, io::Result<()>) {
        let mut listeners = Vec::new();
        loop {
            match archive.news.recv_timeout(Duration::from_secs(30)).unwrap() {
                News::Listening(_, listener) => listeners.push(listener),
                News::Saved(saved, result) if saved == revision => return (listeners, result),
                News::Saved(..) => {}
            }
        }
    }

    fn first_socket(folder: &Path) -> std::path::PathBuf {
        folder.join(format!("sockets/g1.{:08x}.sock", baton_proto::checksum(b"c")))
    }

    #[test]
    fn a_restart_finds_what_was_reported_saved() {
        let folder = tempfile::tempdir().unwrap();
        let (mut archive, _) = open(folder.path());
        archive.save(export(1));
        archive.note(Generation(1), None);
        let last = archive.save(export(2));
        await_save(&archive, last).1.unwrap();

        let (archive, saved) = open(folder.path());
        assert_eq!(saved, [export(2)]);
        assert!(matches!(
            archive.poll_news(),
            Some(News::Listening(Purpose::Nbd(Generation(2)), _))
        ));
    }

    #[test]
    fn a_change_that_nobody_awaits_is_saved_all_the_same() {
        let folder = tempfile::tempdir().unwrap();
        let (mut archive, _) = open(folder.path());
        let revision = archive.save(export(1));
        await_save(&archive, revision).1.unwrap();
        archive.note(Generation(1), None);
        await_save(&archive, revision).1.unwrap();
        assert!(!first_socket(folder.path()).exists());
        assert_eq!(open(folder.path()).1, []);
    }

    #[test]
    fn what_was_reported_saved_outlasts_damage_to_either_slot_though_it_was_no_change() {
        for slot in ["exports.0", "exports.1"] {
            let folder = tempfile::tempdir().unwrap();
            let (mut archive, _) = open(folder.path());
            // As when a save has failed, and is tried again before the controller repeats its command.
            archive.note(Generation(1), Some(export(1)));
            await_save(&archive, 0).1.unwrap();
            let revision = archive.save(export(1));
            await_save(&archive, revision).1.unwrap();
            std::fs::write(folder.path().join(slot), "damaged").unwrap();
            assert_eq!(open(folder.path()).1, [export(1)]);
        }
    }

    #[test]
    fn an_export_that_gets_no_socket_fails_and_can_be_asked_for_again() {
        let folder = tempfile::tempdir().unwrap();
        let (mut archive, _) = open(folder.path());
        let socket = first_socket(folder.path());
        std::fs::create_dir(&socket).unwrap();
        let first = archive.save(export(1));
        assert!(await_save(&archive, first).1.is_err());

        std::fs::remove_dir(&socket).unwrap();
        let second = archive.save(export(1));
        let (_listeners, result) = await_save(&archive, second);
        result.unwrap();
        UnixStream::connect(socket).unwrap();
    }

    #[test]
    fn the_saved_exports_match_the_samples() {
        baton_samples::sheet("exports", |sheet| {
            sheet.add::<Vec<Export>>("exports", crate::as_json());
        });
    }
}
