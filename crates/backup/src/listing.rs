//! What the storage says of its objects without reading them.

use std::fmt;
use std::time::{Duration, SystemTime};

use object_store::ObjectMeta;
use rustix::fs::Stat;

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

impl Entry {
    pub fn of_file(name: String, found: Option<Stat>) -> Self {
        let age = |it: &Stat| {
            Duration::new(it.st_mtime.try_into().unwrap_or_default(), it.st_mtime_nsec as u32)
        };
        let stamp =
            |it: &Stat| Stamp { bytes: it.st_size as u64, tag: age(it).as_nanos().to_string() };
        let modified = found.as_ref().and_then(|it| SystemTime::UNIX_EPOCH.checked_add(age(it)));
        Self { name, modified, stamp: found.as_ref().map(stamp) }
    }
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
