//! The node's drives: which it has, opening them as one pool, and changing that while it serves.

pub mod ballast;
mod roster_file;
mod spare_list;

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use baton_daemon::{Labelled, Labelling};
use baton_net::entropy;
use baton_proto::Version;
use baton_proto::admin::{CommandError, DriveCommand};
use baton_store::drive::{FileDevice, Rating, side_by_side};
use baton_store::{DriveId, DriveSpec, DriveState, DriveStatus, Pool, PoolError, Replayed, Roster};
use serde::{Deserialize, Serialize};
use tracing::{error, info};

use self::spare_list::SpareList;
use crate::{Config, Error};

const CHANGES_FILE: &str = "drives.toml";
const ROSTER_FILE: &str = "roster";
const MOUNTS_FILE: &str = "mounts";
/// A start goes on without a drive that takes longer for one operation. A node that runs takes as long
/// to ask for a write-off.
const HANG_LIMIT: Duration = Duration::from_secs(15);
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Its methods may wait for a drive, so no shard calls them.
pub struct Drives {
    pool: Pool<FileDevice>,
    list: List,
    roster: Roster,
    /// The same, as its file has it.
    saved: Roster,
    /// A drive could hold a pool that does not show, as when it reads as zeros for a while.
    may_hide_pool: bool,
}

/// What a blank drive is labelled with.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Names the node and its cluster.
    pub owner: u64,
    /// Unless the other drives have one.
    pub version: Version,
}

/// The drives in the configuration, and those added, less those removed.
struct List {
    data: PathBuf,
    configured: Vec<PathBuf>,
    spare: SpareList,
    /// Of each drive.
    capacity_bytes: Option<u64>,
    rating: Option<Rating>,
    preallocates: bool,
    entries: Vec<Entry>,
    /// A drive inside the data folder has been written off in this run.
    has_data_drive_failed: bool,
    /// When the list or the roster last failed to be saved, if that was put off.
    unsaved_since: Option<Instant>,
}

#[derive(Clone)]
pub struct Entry {
    pub path: PathBuf,
    /// Or why it could not be opened.
    pub device: Result<FileDevice, String>,
}

/// What a drive may hold when it is added.
#[derive(Clone, Copy, PartialEq)]
enum Contents {
    Blank,
    Any,
}

/// How the list differs from the configuration.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Changes {
    added: Vec<PathBuf>,
    removed: Vec<PathBuf>,
}

/// Fails only if another process has the drive. An empty folder is not opened, since that would fill it.
pub fn open_if_used(path: &Path) -> io::Result<Option<FileDevice>> {
    let is_empty = fs::read_dir(path)
        .is_ok_and(|mut it| it.all(|file| file.is_ok_and(|it| it.file_name() == "lost+found")));
    match (!is_empty).then(|| FileDevice::open(path)) {
        Some(Err(it)) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::ResourceBusy) => {
            Err(io::Error::new(it.kind(), "another process is using it"))
        }
        opened => Ok(opened.and_then(Result::ok)),
    }
}

impl Drives {
    /// A drive that can't be opened, is someone else's or was given up, is left out if there is another. One that
    /// is in use, forbidden or not mounted stops the start. For `cleared`, see [`Pool::open_warily`].
    pub fn open(config: &Config, stamp: Stamp, cleared: &BTreeSet<String>) -> Result<Self, Error> {
        let (mut list, Stamp { owner, version }) = (List::open(config)?, stamp);
        let absent = list.absent();
        let file = config.data.join(ROSTER_FILE);
        let roster = roster_file::read(&file).map_err(|error| Error::File { path: file, error })?;
        loop {
            let specs = list.specs(absent.as_ref())?;
            let has_another = specs.len() > 1;
            let may_hide_pool =
                roster == Roster::default() && specs.iter().any(|it| may_hide_pool(it, version));
            let store = config.store(version);
            match Pool::open_warily(specs, &roster, owner, config.cores, store, entropy(), cleared)
            {
                Ok(pool) => {
                    return Ok(Self { pool, list, saved: roster.clone(), roster, may_hide_pool });
                }
                Err(ref error @ (PoolError::Foreign(ref name) | PoolError::Former(ref name)))
                    if has_another =>
                {
                    error!(%error, "a drive is left out");
                    list.set(Path::new(name), Err(error.to_string()));
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Fails if a start would refuse a drive, or leave it out. It changes nothing, and the node may be running.
    pub fn check(config: &Config, owner: u64) -> Result<(), Error> {
        let file = config.data.join(CHANGES_FILE);
        let changes = Changes::read(&file).map_err(|error| Error::File { path: file, error })?;
        for path in changes.applied_to(&config.drive_paths()) {
            if path.starts_with(&config.data) && !path.exists() {
                continue;
            }
            FileDevice::check(&path).map_err(|error| Error::File { path: path.clone(), error })?;
            let device = match baton_daemon::is_claimed(&config.data) {
                // The node runs, so only the label can tell whose drive it is.
                true => FileDevice::peek(&path).ok(),
                false => open_if_used(&path)
                    .map_err(|error| Error::File { path: path.clone(), error })?,
            };
            if let Some(device) = device {
                let name = path.display().to_string();
                DriveSpec { name, device, capacity_bytes: None }.version(owner)?;
            }
        }
        Ok(())
    }

    /// The latest version that a drive's label has. It labels none.
    pub fn version(config: &Config, owner: u64) -> Result<Version, Error> {
        let list = List::open(config)?;
        let (specs, mut latest) = (list.specs(list.absent().as_ref())?, Version::NONE);
        for spec in &specs {
            match spec.version(owner) {
                Err(PoolError::Io(..) | PoolError::Foreign(_)) if specs.len() > 1 => {}
                version => latest = latest.max(version?.unwrap_or(Version::NONE)),
            }
        }
        Ok(latest)
    }

    pub fn pool(&self) -> &Pool<FileDevice> {
        &self.pool
    }

    /// Whether one has hung since it was opened. What the start has made of it since counts for nothing.
    pub fn has_any_hung(&self) -> bool {
        self.list.devices().any(FileDevice::has_hung)
    }

    /// From now on the shards watch for a drive that hangs.
    pub fn end_start(&self) {
        self.list.devices().for_each(FileDevice::end_limit);
    }

    /// Drives that the shards know of, in case the roster is lost or old.
    pub fn expect(&mut self, known: impl IntoIterator<Item = DriveId>) {
        self.roster.expect(known);
    }

    /// Whether the pool lacks a drive that the node has neither drained nor given up.
    pub fn is_any_missed(&self, shards: &[Replayed<FileDevice>]) -> bool {
        Replayed::is_any_drive_missed(shards, &self.roster, &self.pool)
    }

    /// Whether neither the roster nor a shard tells of an earlier run, and yet the drives may hold one's data.
    /// Only the catalog can then tell a new node from one that has lost its data folder.
    pub fn may_have_unknown_past(&self) -> bool {
        self.may_hide_pool && self.roster == Roster::default()
    }

    /// Whether a folder's files have a length and read as blank. No first start leaves them so.
    pub fn is_any_wiped(&self) -> bool {
        let mut specs = self.list.entries.iter().filter_map(|entry| self.list.spec(entry));
        specs.any(|it| is_wiped(&it))
    }

    /// What the start lacks is to be written off.
    pub fn note_write_off(&mut self) {
        if self.saved == Roster::default() {
            self.roster.close();
        }
    }

    /// So many shards have roots, and will keep them.
    pub fn note_shards(&mut self, count: u16) {
        self.roster.set_shards(count);
    }

    /// So many shards must keep their roots, or the next start would miss them.
    pub fn saved_shards(&self) -> u16 {
        self.saved.shards()
    }

    /// Gives those up for good. A new count of shards alone may stay unsaved, since a full folder stops no start.
    pub fn save_roster(&mut self) -> Result<(), Error> {
        ballast::keep(&self.list.data);
        self.roster.follow(self.pool.drive_ids());
        let (path, mounts) = (self.list.data.join(MOUNTS_FILE), self.mounts());
        if !fs::read_to_string(&path).is_ok_and(|saved| saved == mounts)
            && ballast::save(&self.list.data, &path, mounts.as_bytes()).is_err()
        {
            // A full folder stops no start. With no list, no drive passes for destroyed.
            let _ = fs::remove_file(&path);
        }
        let (path, text) = (self.list.data.join(ROSTER_FILE), roster_file::encode(&self.roster));
        if self.roster != self.saved || fs::read(&path).is_ok_and(|it| it != text.as_bytes()) {
            let mut recounted = self.saved.clone();
            recounted.set_shards(self.roster.shards());
            match ballast::save(&self.list.data, &path, text.as_bytes()) {
                Ok(()) => self.saved = self.roster.clone(),
                Err(error) if self.roster == recounted => {
                    tracing::warn!(%error, "can't mend the roster, or save its count of shards");
                }
                Err(error) => return Err(Error::File { path, error }),
            }
        }
        Ok(())
    }

    /// Whether each drive that the node last ran with is open at its path, whatever it now holds. An
    /// empty folder under a file system that is not mounted is no such drive.
    pub fn are_all_in_place(&self) -> bool {
        let (before, now) = (fs::read_to_string(self.list.data.join(MOUNTS_FILE)), self.mounts());
        before.is_ok_and(|it| {
            !it.is_empty() && it.lines().all(|line| now.lines().any(|it| it == line))
        })
    }

    /// A line for each drive of the pool: its path, and where its file system is mounted.
    fn mounts(&self) -> String {
        let pooled = self.survey().into_iter();
        let pooled = pooled.filter(|(_, it)| it.as_ref().is_some_and(|it| it.id.is_some()));
        let Ok(mountinfo) = fs::read_to_string("/proc/self/mountinfo") else {
            return String::new();
        };
        let mount = |path: &Path| mount_of(&path.canonicalize().ok()?, &mountinfo);
        pooled.map(|(it, _)| format!("{:?} {:?}\n", it.path, mount(&it.path))).collect()
    }

    /// Those of the configuration come first, in its order. One that is not in the pool has no status.
    pub fn survey(&self) -> Vec<(Entry, Option<DriveStatus>)> {
        let pooled = self.pool.status().drives;
        let status = |entry: &Entry| pooled.iter().find(|it| it.name == entry.name()).cloned();
        self.list.entries.iter().map(|entry| (entry.clone(), status(entry))).collect()
    }

    /// Safe to repeat.
    pub fn obey(&mut self, command: &DriveCommand) -> Result<(), CommandError> {
        self.note_failures();
        match command {
            DriveCommand::List => return Ok(()),
            DriveCommand::Add(path) => self.add(Path::new(path), Contents::Any),
            DriveCommand::AddBlank(path) => self.add(Path::new(path), Contents::Blank),
            DriveCommand::Drain(path) => self.set_draining(Path::new(path), true),
            DriveCommand::Undrain(path) => self.set_draining(Path::new(path), false),
            DriveCommand::Remove(path) => self.remove(Path::new(path)),
            DriveCommand::WriteOff(id) => {
                self.pool.write_off(*id);
                Ok(())
            }
        }?;
        self.note_failures();
        let saved = self.save_roster().or_else(|error| self.list.put_off(error));
        saved.map_err(|error| CommandError::Failed(error.to_string()))?;
        info!(?command, "changed the drives");
        Ok(())
    }

    /// Saves what was changed while the data folder failed, in case that works again.
    pub fn retry_saving(&mut self) {
        if self.list.unsaved_since.is_some_and(|it| it.elapsed() >= SAVE_RETRY_INTERVAL) {
            let is_saved = self.list.write().is_ok() && self.save_roster().is_ok();
            self.list.unsaved_since = (!is_saved).then(Instant::now);
        }
    }

    /// Lets go of the drives that have been written off, so that they can be unmounted.
    pub fn close_failed(&mut self) {
        for (entry, status) in self.survey() {
            if entry.device.is_ok()
                && status.is_some_and(|it| it.state == DriveState::Failed && it.id.is_some())
            {
                self.list.set(&entry.path, Err("it has been written off".into()));
            }
        }
    }

    fn note_failures(&mut self) {
        let working = self.pool.drive_ids();
        self.list.has_data_drive_failed |= self.pool.status().drives.iter().any(|drive| {
            Path::new(&drive.name).starts_with(&self.list.data)
                && drive.id.is_some_and(|id| !working.contains(&id))
        });
    }

    /// The drive's name in the pool and its state, if it is on the list.
    fn find(&self, path: &Path) -> Option<(String, DriveState)> {
        let (entry, status) = self.survey().into_iter().find(|(entry, _)| entry.path == path)?;
        Some((entry.name(), status.map_or(DriveState::Failed, |status| status.state)))
    }

    fn add(&mut self, path: &Path, contents: Contents) -> Result<(), CommandError> {
        let is_replacement = match self.find(path) {
            Some((name, DriveState::Failed)) => self.release(&name).map(|()| true)?,
            Some(_) => return Ok(()),
            None if path.is_absolute() => false,
            None => return Err(refusal(format!("{} is not an absolute path", path.display()))),
        };
        if let Some(other) = self.list.entries.iter().find(|it| are_nested(&it.path, path)) {
            return Err(refusal(format!(
                "one drive can't be inside another, and {} is one",
                other.name()
            )));
        }
        // It is on the list before it holds anything, or a restart would lose that.
        self.list.set(path, Err("it is being added".into()));
        let added = self.list.save().map_err(failure).and_then(|()| self.admit(path, contents));
        match &added {
            Ok(()) => {}
            Err(error) if is_replacement => self.list.set(path, Err(error.to_string())),
            Err(_) => self.list.strike(path).map_err(failure)?,
        }
        added
    }

    fn admit(&mut self, path: &Path, contents: Contents) -> Result<(), CommandError> {
        let device = open_device(path, &self.list.data, None)
            .map_err(|error| refusal(format!("drive {} can't be used: {error}", path.display())))?;
        self.list.set(path, Ok(device));
        let entry = self.list.entries.iter().find(|entry| entry.path == path);
        let spec = entry.and_then(|entry| self.list.spec(entry)).expect("it has just been set");
        if contents == Contents::Blank
            && (spec.has_been_written() == Some(true) || !spec.is_blank())
        {
            return Err(CommandError::NotBlank);
        }
        self.pool.add(spec).map_err(refusal)
    }

    fn set_draining(&mut self, path: &Path, is_draining: bool) -> Result<(), CommandError> {
        match self.find(path).ok_or(CommandError::NoDrive)? {
            (name, DriveState::Failed) => {
                Err(refusal(format!("drive {name} has failed; remove it, or add another there")))
            }
            (name, _) => self.pool.set_draining(&name, is_draining).map_err(refusal),
        }
    }

    fn remove(&mut self, path: &Path) -> Result<(), CommandError> {
        if let Some((name, _)) = self.find(path) {
            self.release(&name)?;
        }
        self.list.strike(path).map_err(failure)
    }

    fn release(&self, name: &str) -> Result<(), CommandError> {
        match self.pool.remove(name) {
            Ok(()) | Err(PoolError::Unknown(_)) => Ok(()),
            Err(error) => Err(refusal(error)),
        }
    }
}

/// The drives' labels, each written by itself, so that one which hangs holds up no other.
pub struct Labels(pub Pool<FileDevice>);

impl Labelled for Labels {
    fn labellings(&self, version: Version) -> Vec<Labelling> {
        let labelling = |id| {
            let pool = self.0.clone();
            Box::new(move || pool.relabel(id, version)) as Labelling
        };
        self.0.drive_ids().into_iter().map(labelling).collect()
    }

    fn adopt(&self, version: Version) {
        self.0.raise_version(version);
    }
}

impl Entry {
    pub fn name(&self) -> String {
        self.path.display().to_string()
    }
}

impl List {
    fn open(config: &Config) -> Result<Self, Error> {
        let (configured, file) = (config.drive_paths(), config.data.join(CHANGES_FILE));
        let bad_file = |error| Error::File { path: file.clone(), error };
        let (saved, spare) = (Changes::read(&file).map_err(bad_file)?, SpareList::of(config));
        let paths = match file.exists() {
            true => saved.applied_to(&configured),
            false => Changes { added: spare.drives_with_data(), removed: Vec::new() }
                .applied_to(&configured),
        };
        let capacity_bytes = config.capacity.map(|bytes| bytes / configured.len() as u64);
        let mut list = Self {
            data: config.data.clone(),
            configured,
            spare,
            capacity_bytes,
            rating: config.rating(),
            preallocates: config.preallocate,
            entries: Vec::new(),
            has_data_drive_failed: false,
            unsaved_since: None,
        };
        // There is nothing to go on with beside an only drive.
        let limit = (paths.len() > 1).then_some(HANG_LIMIT);
        let devices = side_by_side(&paths, |path| open_device(path, &config.data, limit));
        for ((path, device), number) in paths.iter().zip(devices).zip(1..) {
            let opened = match device {
                Err(error) if paths.len() == 1 && has_lost_a_file(path, &error) => {
                    set_aside(path).and_then(|()| FileDevice::open(path))
                }
                opened => opened,
            };
            let has_another =
                number < paths.len() || list.entries.iter().any(|it| it.device.is_ok());
            match opened {
                Ok(device) => list.set(path, Ok(device)),
                Err(error) if has_another && !is_withheld(path, &error) => {
                    error!(?path, %error, "a drive is left out");
                    list.set(path, Err(format!("it can't be opened: {error}")));
                }
                Err(error) => return Err(Error::File { path: path.clone(), error }),
            }
        }
        // What the configuration has caught up with is forgotten, so that it can be undone there.
        if list.changes() != saved {
            list.save().map_err(bad_file)?;
        } else if file.exists() {
            list.spare.save(&saved);
        }
        Ok(list)
    }

    fn devices(&self) -> impl Iterator<Item = &FileDevice> {
        self.entries.iter().filter_map(|entry| entry.device.as_ref().ok())
    }

    /// One that could not be opened.
    fn absent(&self) -> Option<String> {
        self.entries.iter().find(|entry| entry.device.is_err()).map(Entry::name)
    }

    /// Of those that are open. It fails if they hold nothing while another is `absent`.
    fn specs(&self, absent: Option<&String>) -> Result<Vec<DriveSpec<FileDevice>>, PoolError> {
        let specs: Vec<_> = self.entries.iter().filter_map(|entry| self.spec(entry)).collect();
        match absent.filter(|_| specs.iter().all(DriveSpec::holds_nothing)) {
            Some(absent) => Err(PoolError::MayHoldPool(absent.clone())),
            None => Ok(specs),
        }
    }

    fn spec(&self, entry: &Entry) -> Option<DriveSpec<FileDevice>> {
        let device = entry.device.clone().ok()?;
        Some(DriveSpec { name: entry.name(), device, capacity_bytes: self.capacity_bytes })
    }

    fn set(&mut self, path: &Path, device: Result<FileDevice, String>) {
        if let (Ok(device), Some(rating)) = (&device, self.rating) {
            device.emulate(rating);
        }
        device.iter().filter(|_| self.preallocates).for_each(FileDevice::preallocate);
        match self.entries.iter_mut().find(|entry| entry.path == path) {
            Some(entry) => entry.device = device,
            None => self.entries.push(Entry { path: path.into(), device }),
        }
    }

    fn strike(&mut self, path: &Path) -> io::Result<()> {
        self.entries.retain(|entry| entry.path != path);
        self.save()
    }

    fn changes(&self) -> Changes {
        let listed: Vec<_> = self.entries.iter().map(|entry| entry.path.clone()).collect();
        let beyond = |these: &[PathBuf], those: &[PathBuf]| {
            these.iter().filter(|path| !those.contains(path)).cloned().collect()
        };
        Changes {
            added: beyond(&listed, &self.configured),
            removed: beyond(&self.configured, &listed),
        }
    }

    fn save(&mut self) -> io::Result<()> {
        self.write().or_else(|error| self.put_off(error))
    }

    /// A data folder that has died with its drive must not keep that drive from being replaced. A start
    /// from the old files would miss a drive, and so would ask before it gave anything up.
    fn put_off<E: ToString>(&mut self, error: E) -> Result<(), E> {
        if !self.has_data_drive_failed {
            return Err(error);
        }
        error!(
            error = error.to_string(),
            "the data folder has failed with its drive; list every drive in `drives` before the next start"
        );
        self.unsaved_since = Some(Instant::now());
        Ok(())
    }

    fn write(&self) -> io::Result<()> {
        self.spare.save(&self.changes());
        let text = toml::to_string(&self.changes()).map_err(io::Error::other)?;
        ballast::save(&self.data, &self.data.join(CHANGES_FILE), text.as_bytes())
    }
}

impl Changes {
    fn applied_to(&self, configured: &[PathBuf]) -> Vec<PathBuf> {
        let kept = configured.iter().filter(|path| !self.removed.contains(path));
        kept.chain(self.added.iter().filter(|path| !configured.contains(path))).cloned().collect()
    }

    fn read(file: &Path) -> io::Result<Self> {
        match fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            text => toml::from_slice(&text?).map_err(io::Error::other),
        }
    }
}

/// A folder that is empty hides nothing. Before version 21 no controller tells a node that it is new, so
/// only what no first start leaves behind counts: a folder whose files have a length, and no label.
fn may_hide_pool(drive: &DriveSpec<FileDevice>, version: Version) -> bool {
    match version >= Version::BLANK_DRIVES {
        true => drive.has_been_written() != Some(false),
        false => is_wiped(drive),
    }
}

fn is_wiped(drive: &DriveSpec<FileDevice>) -> bool {
    drive.has_been_written() == Some(true) && drive.is_blank()
}

fn refusal(why: impl ToString) -> CommandError {
    CommandError::Refused(why.to_string())
}

fn failure(error: io::Error) -> CommandError {
    CommandError::Failed(format!("{CHANGES_FILE} can't be saved: {error}"))
}

/// Whoever emptied or replaced the outer would take the inner with it. Either may have yet to be made.
fn are_nested(a: &Path, b: &Path) -> bool {
    let resolve = |path: &Path| {
        let real = |it: &Path| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?));
        path.ancestors().find_map(real).unwrap_or_else(|| path.into())
    };
    let (a, b) = (resolve(a), resolve(b));
    a != b && (a.starts_with(&b) || b.starts_with(&a))
}

/// Of the mount that has this path: where it is, and which folder of its file system it shows. The
/// second tells a bind mount, as in a container, of a folder on which nothing is mounted any more.
fn mount_of<'a>(path: &Path, mountinfo: &'a str) -> Option<(&'a str, &'a str)> {
    let path = path.to_str()?.replace('\\', "\\134").replace(' ', "\\040");
    let mounts = mountinfo.lines().filter_map(|line| {
        let mut fields = line.split(' ').skip(3);
        fields.next().zip(fields.next()).map(|(root, point)| (point, root))
    });
    mounts.filter(|(point, _)| Path::new(&path).starts_with(point)).max_by_key(|it| it.0.len())
}

/// A folder elsewhere that is missing is most likely on a file system that is not mounted.
fn open_device(path: &Path, data: &Path, limit: Option<Duration>) -> io::Result<FileDevice> {
    if path.starts_with(data) && !path.exists() {
        baton_daemon::create_folder(path)?;
    }
    limit.map_or_else(|| FileDevice::open(path), |limit| FileDevice::open_within(path, limit))
}

/// Such a drive is most likely sound, and soon to be had, so it is not worth a rebuild. The
/// kernel keeps a killed process's locks for as long as its last writes take. And after a power cut, every
/// node may be late to mount a folder's file system.
fn is_withheld(path: &Path, error: &io::Error) -> bool {
    use ErrorKind::{PermissionDenied, ResourceBusy, TimedOut, WouldBlock};
    match error.kind() {
        WouldBlock | ResourceBusy | PermissionDenied => true,
        // To look for it might hang too.
        TimedOut => false,
        _ => !path.starts_with("/dev") && path.try_exists().is_ok_and(|exists| !exists),
    }
}

fn has_lost_a_file(path: &Path, error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound && path.is_dir()
}

/// A folder that can't be read is as good as a replaced drive, and its replicas are rebuilt. It is
/// not erased, in case it turns out to hold the last copy of something.
fn set_aside(folder: &Path) -> io::Result<()> {
    let kept = folder.with_added_extension(format!("damaged-{:08x}", entropy() as u32));
    fs::rename(folder, &kept)?;
    error!(?kept, "a drive has lost a file; delete what is kept once all volumes are healthy");
    fs::create_dir(folder)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_bind_mount_of_a_folder_on_which_nothing_is_mounted_is_another_mount() {
        let of = |mounts| super::mount_of("/a b/drive".as_ref(), mounts);
        let with_disk = "1 0 8:1 / / rw\n2 1 8:17 / /a\\040b rw\n3 1 8:33 / /a rw";
        let without = "1 0 8:1 / / rw\n2 1 8:1 /mnt/disk /a\\040b rw";
        assert_eq!(of(with_disk), Some(("/a\\040b", "/")));
        assert_eq!(of(without), Some(("/a\\040b", "/mnt/disk")));
        assert_eq!(of("1 0 8:1 / / rw"), Some(("/", "/")), "the bind mount itself is missing");
    }

    #[test]
    fn the_saved_changes_match_the_samples() {
        baton_samples::sheet("drives", |sheet| {
            let encode = |it: &super::Changes| toml::to_string(it).unwrap().replace('\n', ";");
            let decode = |text: &str| toml::from_str(&text.replace(';', "\n")).ok();
            sheet.add_fixed(super::CHANGES_FILE, (encode, decode));
        });
    }
}
