//! What the storage says of its objects without reading them.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;
use std::{fmt, fs};

use object_store::ObjectMeta;

/// An object, or a folder of them.
pub struct Entry {
    pub name: String,
    /// `None` if the storage fails to tell.
    pub modified: Option<SystemTime>,
    pub stamp: Option<Stamp>,
}

/// It changes when an object is cut or written again, but not when its medium rots.
#[derive(Clone, Debug, PartialEq)]
pub struct Stamp {
    pub bytes: u64,
    /// The storage's own sum. A file has none, and this is when it was written.
    tag: String,
}

impl From<ObjectMeta> for Entry {
    fn from(it: ObjectMeta) -> Self {
        Self {
            name: it.location.filename().unwrap_or_default().into(),
            modified: Some(it.last_modified.into()),
            stamp: Some(Stamp { bytes: it.size, tag: it.e_tag.unwrap_or_default() }),
        }
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.bytes, self.tag)
    }
}

/// Every name in a folder. `object_store` leaves out a file that it fails to look at, and a sweep
/// would take that backup for deleted.
pub fn of_folder(folder: &Path, steps: &AtomicU64) -> io::Result<Vec<Entry>> {
    let files = match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(Vec::new());
        }
        files => files?,
    };
    let mut entries = Vec::new();
    for file in files {
        let file = file?;
        steps.fetch_add(1, Relaxed);
        let found = match fs::metadata(file.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            found => found.ok(),
        };
        let modified = found.as_ref().and_then(|it| it.modified().ok());
        let stamp = found.zip(modified).map(|(found, modified)| {
            let age = modified.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            Stamp { bytes: found.len(), tag: age.as_nanos().to_string() }
        });
        entries.push(Entry { name: file.file_name().to_string_lossy().into(), modified, stamp });
    }
    Ok(entries)
}
