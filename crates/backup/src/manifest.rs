//! One backup's name, and the object that says what it consists of.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::page::ObjectId;
use crate::seal::random;
use crate::{Error, Result};

/// The instant of its snapshot and a random ending: `20270108T172233.123Z-5f3a9c`. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct BackupId {
    instant: Timestamp,
    ending: [u8; 3],
}

/// Stored as JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub id: BackupId,
    pub origin: Origin,
    /// In the VM's order.
    pub disks: Vec<Disk>,
    /// What was read from the snapshot.
    pub read_bytes: u64,
    /// What was sent to the repository, by the attempt that finished it.
    pub sent_bytes: u64,
}

/// The snapshot that a backup holds. Its name may pass to another, but not with the same id and time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub snapshot: String,
    pub id: u64,
    /// In RFC 3339.
    pub created: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Disk {
    pub volume: String,
    pub size_bytes: u64,
    /// The blocks that are not zeros.
    pub data_bytes: u64,
    /// By the number of their GiB. One that has no page is all zeros.
    pub(crate) pages: BTreeMap<u64, ObjectId>,
}

impl Manifest {
    pub fn disk(&self, volume: &str) -> Option<&Disk> {
        self.disks.iter().find(|disk| disk.volume == volume)
    }

    pub(crate) fn pages(&self) -> impl Iterator<Item = ObjectId> {
        self.disks.iter().flat_map(|disk| disk.pages.values().copied())
    }
}

impl From<&baton_api::Snapshot> for Origin {
    fn from(it: &baton_api::Snapshot) -> Self {
        Self { snapshot: it.name.clone(), id: it.id, created: it.created.clone() }
    }
}

impl BackupId {
    pub(crate) fn new(created: &str) -> Result<Self> {
        let instant = created
            .parse()
            .and_then(|it: Timestamp| Timestamp::from_millisecond(it.as_millisecond()));
        let instant = instant.map_err(|_| Error::Usage(format!("{created:?} is not a time")))?;
        Ok(Self { instant, ending: random() })
    }

    pub fn instant(self) -> Timestamp {
        self.instant
    }
}

impl fmt::Display for BackupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.instant.strftime("%Y%m%dT%H%M%S%.3fZ"), hex::encode(self.ending))
    }
}

impl FromStr for BackupId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (instant, ending) = text.rsplit_once('-')?;
            let ending = hex::decode(ending).ok()?.try_into().ok()?;
            Some(Self { instant: instant.parse().ok()?, ending })
                .filter(|it| it.to_string() == text)
        };
        parse().ok_or_else(|| Error::Usage("that is not an id from `baton backup list`".into()))
    }
}

impl From<BackupId> for String {
    fn from(id: BackupId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for BackupId {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}
