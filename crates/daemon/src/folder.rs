//! A process's data folder, which no other process, member or cluster may use.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::UNIX_EPOCH;
use std::time::{Duration, Instant};

use baton_proto::{UnknownVersion, Version};
use serde::{Deserialize, Serialize};

use crate::{ClusterVersion, Labelled, Labelling};

const LABEL_FILE: &str = "baton.toml";
/// The formats of version 18 changed from commit to commit. This is the form that is released.
const EDITION: u8 = 1;
/// A process that has just been killed keeps its lock until the kernel has torn it down.
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("the data folder {} {problem}", path.display())]
pub struct FolderError {
    pub path: PathBuf,
    pub problem: Problem,
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("is in use by another process; stop that one, or give this one a folder of its own")]
    InUse,
    #[error(
        "belongs to another cluster ({found}, not {ours}); use that cluster's credentials, or an \
         empty folder"
    )]
    OtherCluster { found: String, ours: String },
    #[error("belongs to {found}, not to {ours}; use that member's name, or an empty folder")]
    OtherMember { found: String, ours: String },
    #[error("was left untouched: it has format {0}")]
    UnknownFormat(#[from] UnknownVersion),
    #[error(
        "was left untouched: it has an unreleased form of version 18, which this build can't read. \
         Copy its volumes to a new cluster: `baton volume export` with the build that made it, and \
         `baton volume import` with this one"
    )]
    OtherEdition,
    #[error(
        "has an unreadable {LABEL_FILE} ({0}); if the folder is this member's, delete that file"
    )]
    BadLabel(String),
    #[error("can't be used: {0}")]
    Io(#[from] io::Error),
}

/// Says whose folder this is.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FolderLabel {
    /// The cluster's version.
    format: Version,
    #[serde(default)]
    edition: u8,
    cluster: String,
    member: String,
}

/// The part of the label that every later format keeps.
#[derive(Deserialize)]
struct Format {
    format: Version,
}

/// The folder is this process's until the value is dropped.
#[derive(Debug)]
pub struct DataFolder {
    file: LabelFile,
    /// What its label said when it was claimed, if it had one.
    found: Option<Version>,
    _lock: File,
}

#[derive(Clone, Debug)]
struct LabelFile {
    folder: PathBuf,
    /// The latest that was found, or is to be written. It is locked while the file is written.
    label: Arc<Mutex<FolderLabel>>,
}

impl DataFolder {
    /// Locks the folder and checks its label. A new folder is made, and nothing is written in it.
    pub fn claim(path: impl AsRef<Path>, cluster: &str, member: &str) -> Result<Self, FolderError> {
        let path = path.as_ref().to_owned();
        let ours = FolderLabel {
            format: Version::NONE,
            edition: EDITION,
            cluster: cluster.into(),
            member: member.into(),
        };
        match lock(&path).and_then(|lock| Ok((check_label(&path, &ours)?, lock))) {
            Ok((found, lock)) => {
                let label = FolderLabel { format: found.unwrap_or(ours.format), ..ours };
                let file = LabelFile { folder: path, label: Arc::new(Mutex::new(label)) };
                Ok(Self { file, found, _lock: lock })
            }
            Err(problem) => Err(FolderError { path, problem }),
        }
    }

    pub fn path(&self) -> &Path {
        &self.file.folder
    }

    /// If the folder has no label, refuses it on what `check` says of the files in it.
    pub fn check_unlabelled(
        &self,
        check: impl FnOnce() -> Result<(), UnknownVersion>,
    ) -> Result<(), FolderError> {
        if self.found.is_some() { Ok(()) } else { check().map_err(|it| self.error(it.into())) }
    }

    /// What its label said when it was claimed.
    pub fn version(&self) -> Version {
        self.found.unwrap_or(Version::NONE)
    }

    /// Labels a folder that had none. That comes once the process has found its data to be of a
    /// version that it knows, or the label would shut out the build that wrote them.
    pub fn label(&self, version: Version) -> Result<(), FolderError> {
        assert!(version.is_served(), "nothing is labelled until the cluster's version is known");
        if self.found.is_none() {
            // The folder itself may be new too.
            let flush = |()| File::open(self.path().join(".."))?.sync_all();
            self.file.write(version).and_then(flush).map_err(|it| self.error(it.into()))?;
        }
        Ok(())
    }

    /// The version that the label has, and keeps from now on. The process may have data `elsewhere` too.
    pub fn cluster_version(&self, elsewhere: Option<Box<dyn Labelled>>) -> ClusterVersion {
        let places = elsewhere.into_iter().chain([Box::new(self.file.clone()) as _]);
        ClusterVersion::new(self.version(), places.collect())
    }

    fn error(&self, problem: Problem) -> FolderError {
        FolderError { path: self.path().into(), problem }
    }
}

impl Labelled for LabelFile {
    fn labellings(&self, version: Version) -> Vec<Labelling> {
        let file = self.clone();
        vec![Box::new(move || file.write(version))]
    }
}

impl LabelFile {
    fn write(&self, version: Version) -> io::Result<()> {
        let mut label = self.label.lock().unwrap_or_else(PoisonError::into_inner);
        label.format = label.format.max(version);
        let text = toml::to_string(&*label).expect("a label is plain TOML");
        let path = self.folder.join(LABEL_FILE);
        write_atomically(&path, text.as_bytes()).or_else(|error| {
            // A full file system still lets a file be overwritten. Only the first sector changes.
            let file = File::options().write(true).open(&path).ok();
            let fits = |file: &File| file.metadata().is_ok_and(|it| it.len() == text.len() as u64);
            let file = file.filter(fits).ok_or(error)?;
            file.write_all_at(text.as_bytes(), 0).and_then(|()| file.sync_data())
        })
    }
}

fn lock(path: &Path) -> Result<File, Problem> {
    create_with_mode(path, 0o755)?;
    let folder = File::open(path)?;
    let start = Instant::now();
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(_) if start.elapsed() > LOCK_PATIENCE => return Err(Problem::InUse),
            Err(_) => thread::sleep(Duration::from_millis(5)),
        }
    }
}

fn check_label(folder: &Path, ours: &FolderLabel) -> Result<Option<Version>, Problem> {
    let text = match fs::read(folder.join(LABEL_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text?,
    };
    let bad = |error: toml::de::Error| Problem::BadLabel(error.message().into());
    let Format { format } = toml::from_slice(&text).map_err(bad)?;
    format.check()?;
    let found: FolderLabel = toml::from_slice(&text).map_err(bad)?;
    if found.edition != ours.edition {
        return Err(Problem::OtherEdition);
    }
    if found.cluster != ours.cluster {
        return Err(Problem::OtherCluster { found: found.cluster, ours: ours.cluster.clone() });
    }
    if found.member != ours.member {
        return Err(Problem::OtherMember { found: found.member, ours: ours.member.clone() });
    }
    Ok(Some(found.format))
}

/// Makes a folder and those above it, so that they outlast a power loss.
pub fn create_folder(path: impl AsRef<Path>) -> io::Result<()> {
    create_with_mode(path.as_ref(), 0o777)
}

fn create_with_mode(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|it| File::open(it)?.sync_all())
}

/// Replaces a file durably: after a power loss it has the old contents or the new, and once this
/// returns, the new. Only one thread at a time may write a given file.
pub fn write_atomically(path: impl AsRef<Path>, contents: &[u8]) -> io::Result<()> {
    replace(path.as_ref(), contents, 0o666)
}

/// Like [`write_atomically`], for a file that only its owner may read.
pub fn write_secret(path: impl AsRef<Path>, contents: &[u8]) -> io::Result<()> {
    replace(path.as_ref(), contents, 0o600)
}

fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let draft = path.with_added_extension("new");
    // One that a crash has left could have another mode or owner.
    let _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(&draft, &path)?;
    File::open(path.parent().ok_or(ErrorKind::InvalidInput)?)?.sync_all()
}

/// Whether a process has ever run on this data folder.
pub fn is_labelled(folder: &Path) -> bool {
    folder.join(LABEL_FILE).exists()
}

/// Whether a process has claimed the folder, and still runs.
pub fn is_claimed(folder: &Path) -> bool {
    File::open(folder).is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Differs between a file and any copy of it, even one that has taken its place.
pub fn file_id(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {}", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second_claim(cluster: &str, member: &str) -> Result<DataFolder, Problem> {
        let folder = tempfile::tempdir().unwrap();
        DataFolder::claim(&folder, "c1", "n1").unwrap().label(Version::NEWEST).unwrap();
        DataFolder::claim(&folder, cluster, member).map_err(|error| error.problem)
    }

    #[test]
    fn a_folder_is_claimed_again_only_by_the_same_member_and_cluster() {
        assert!(second_claim("c1", "n1").is_ok());
        assert!(matches!(second_claim("c2", "n1"), Err(Problem::OtherCluster { .. })));
        assert!(matches!(second_claim("c1", "n2"), Err(Problem::OtherMember { .. })));
    }

    #[test]
    fn a_folder_of_an_unreleased_form_of_version_18_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let label = "format = 18\ncluster = 'c1'\nmember = 'n1'";
        fs::write(folder.path().join(LABEL_FILE), label).unwrap();
        let error = DataFolder::claim(&folder, "c1", "n1").unwrap_err();
        assert!(error.to_string().contains("an unreleased form of version 18"), "{error}");
    }

    #[test]
    fn an_empty_folder_gets_no_label_until_a_version_that_is_served_is_heard() {
        let path = tempfile::tempdir().unwrap();
        let version = DataFolder::claim(&path, "c1", "n1").unwrap().cluster_version(None);
        version.raise(Version(19)).unwrap();
        assert_eq!((version.get(), version.spoken()), (Version::NONE, Version::OLDEST));
        assert!(!is_labelled(path.path()));

        version.raise(Version::OLDEST_SERVED).unwrap();
        while version.recorded() == Version::NONE {
            thread::yield_now();
        }
        assert_eq!(DataFolder::claim(&path, "c1", "n1").unwrap().version(), Version::OLDEST_SERVED);
    }

    #[test]
    fn a_folder_in_use_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let _first = DataFolder::claim(&folder, "c1", "n1").unwrap();
        let error = DataFolder::claim(&folder, "c1", "n1").unwrap_err();
        assert!(matches!(error.problem, Problem::InUse), "{error}");
    }

    #[test]
    fn a_later_format_is_named_even_if_its_label_has_changed() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(LABEL_FILE), "format = 207\nowner = 'n1'").unwrap();
        let error = DataFolder::claim(&folder, "c1", "n1").unwrap_err();
        assert!(
            matches!(error.problem, Problem::UnknownFormat(UnknownVersion(Version(207)))),
            "{error}"
        );
    }
}
