//! One backup's name, and the object that says what it consists of.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use baton_api::Limits;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::descent::{Descent, Position};
use crate::page::ObjectId;
use crate::seal::random;
use crate::{Error, Result};

/// The instant of its snapshot and a random ending: `20270108T172233.123Z-5f3a9c`. It is never reused.
/// Backups of one snapshot sort as they were made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// The id that its cluster was given when it was founded. Release 0.2.0 recorded none.
    #[serde(default)]
    pub cluster: Option<String>,
    /// In the VM's order.
    pub disks: Vec<Disk>,
    /// What was read from the snapshot.
    pub read_bytes: u64,
    /// What was sent to the repository, by the attempt that finished it.
    pub sent_bytes: u64,
    /// Volumes that earlier backups had and the VM still had, but that its snapshot lacks.
    #[serde(default)]
    pub left_out: Vec<String>,
    /// Volumes that the VM had when it was made, but that neither its snapshot nor the last backup has.
    #[serde(default)]
    pub never_included: Vec<String>,
    /// A schedule has made it for a stop, a restart or a change of disks. Release 0.4.0 did not record that.
    #[serde(default)]
    pub(crate) is_after_stop: bool,
    /// The volumes that its VM ran without, and that still belonged to it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unplugged: BTreeMap<String, Unplugged>,
    /// The backup that it was built on.
    #[serde(default)]
    pub(crate) parent: Option<BackupId>,
    /// One more than its parent's, and than that of any earlier backup with that parent.
    #[serde(default)]
    pub(crate) depth: u64,
    /// Whether its descent has a rival. Release 0.3.0 goes by this.
    #[serde(default)]
    pub(crate) has_namesake: bool,
    /// Release 0.3.0 recorded none.
    #[serde(default)]
    pub(crate) descent: Option<Descent>,
}

/// How long a VM has run without one of its volumes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unplugged {
    /// The volume's. While that is the same, nothing has attached or reverted it.
    pub revision: u64,
    /// The [`Origin::created`] of the first backup that found it so.
    pub since: String,
    /// This backup or an earlier one has its last writes.
    #[serde(default)]
    pub is_saved: bool,
}

/// The part of a manifest that gives a backup its place in the [history](crate::history).
#[derive(Clone, Debug)]
pub struct Summary {
    pub id: BackupId,
    pub origin: Origin,
    pub cluster: Option<String>,
    /// See [`Manifest::left_out`].
    pub left_out: Vec<String>,
    /// Empty if the manifest can't be read.
    pub(crate) disks: Vec<DiskSummary>,
    pub(crate) parent: Option<BackupId>,
    pub(crate) descent: Option<Descent>,
}

#[derive(Clone, Debug)]
pub(crate) struct DiskSummary {
    pub volume: String,
    pub identity: Option<String>,
    pub follows: Option<BackupId>,
}

/// The snapshot that a backup holds. Its name may pass to another, but not with the same id and time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub snapshot: String,
    pub id: u64,
    /// In RFC 3339.
    pub created: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Disk {
    pub volume: String,
    /// Tells the volume from all others, of any name or cluster: `CLUSTER-ID`. Release 0.2.0 recorded none.
    #[serde(default)]
    pub identity: Option<String>,
    /// An earlier backup whose disk of this name is known to be the same volume.
    #[serde(default)]
    pub(crate) follows: Option<BackupId>,
    /// The volume is known to have been created empty, so it may be scratch. Release 0.4.0 did not record that.
    #[serde(default)]
    pub(crate) began_blank: bool,
    pub size_bytes: u64,
    /// The volume's, when the backup was made. Release 0.3.0 recorded none.
    #[serde(default)]
    pub limits: Option<Limits>,
    /// The blocks that are not zeros.
    pub data_bytes: u64,
    /// By the number of their GiB. One that has no page is all zeros.
    pub(crate) pages: BTreeMap<u64, ObjectId>,
    /// Of each page's packs, for the next backup's [audit](crate::audit).
    #[serde(default)]
    pub(crate) fingerprints: BTreeMap<u64, String>,
}

impl Manifest {
    pub fn disk(&self, volume: &str) -> Option<&Disk> {
        self.disks.iter().find(|disk| disk.volume == volume)
    }

    /// A backup that may be of another cluster's VM of this name, as far as this one's maker could tell.
    pub fn rival(&self) -> Option<BackupId> {
        self.descent.as_ref()?.rival
    }

    pub fn summary(&self) -> Summary {
        let disk = |it: &Disk| DiskSummary {
            volume: it.volume.clone(),
            identity: it.identity.clone(),
            follows: it.follows,
        };
        Summary {
            id: self.id,
            origin: self.origin.clone(),
            cluster: self.cluster.clone(),
            left_out: self.left_out.clone(),
            disks: self.disks.iter().map(disk).collect(),
            parent: self.parent,
            descent: self.descent.clone(),
        }
    }

    pub(crate) fn pages(&self) -> impl Iterator<Item = ObjectId> {
        self.disks.iter().flat_map(|disk| disk.pages.values().copied())
    }
}

impl Summary {
    /// For a backup of which only the id is known.
    pub fn bare(id: BackupId) -> Self {
        let (origin, left_out, disks) = Default::default();
        Self { id, origin, cluster: None, left_out, disks, parent: None, descent: None }
    }

    /// For a backup of which only a volume's label is left.
    pub fn at(Position { backup, volume: identity, snapshot }: Position) -> Self {
        Self {
            origin: Origin { id: snapshot, ..Origin::default() },
            disks: vec![DiskSummary { volume: String::new(), identity, follows: None }],
            ..Self::bare(backup)
        }
    }

    #[must_use]
    pub fn or_from(mut self, cluster: Option<String>) -> Self {
        self.cluster = self.cluster.or(cluster);
        self
    }

    pub fn is_readable(&self) -> bool {
        !self.disks.is_empty()
    }

    /// Whether it can be read and names no volume's identity, as those of release 0.2.0.
    pub(crate) fn is_nameless(&self) -> bool {
        self.is_readable() && self.identities().next().is_none()
    }

    pub fn position(&self) -> Position {
        let volume = self.identities().next().cloned();
        Position { backup: self.id, volume, snapshot: self.origin.id }
    }

    /// The names of its disks, in the VM's order.
    pub fn volumes(&self) -> impl Iterator<Item = &String> {
        self.disks.iter().map(|it| &it.volume)
    }

    pub(crate) fn identities(&self) -> impl Iterator<Item = &String> {
        self.disks.iter().flat_map(|it| &it.identity)
    }
}

impl From<&baton_api::Snapshot> for Origin {
    fn from(it: &baton_api::Snapshot) -> Self {
        Self { snapshot: it.name.clone(), id: it.id, created: it.created.clone() }
    }
}

impl BackupId {
    pub(crate) const MAX: Self = Self { instant: Timestamp::MAX, ending: [u8::MAX; 3] };

    pub(crate) fn new(created: &str) -> Result<Self> {
        let instant = created
            .parse()
            .and_then(|it: Timestamp| Timestamp::from_millisecond(it.as_millisecond()));
        let instant = instant.map_err(|_| Error::Usage(format!("{created:?} is not a time")))?;
        Ok(Self { instant, ending: random() })
    }

    /// Moves it behind those of the same snapshot, by a random step that leaves room for more.
    pub(crate) fn after(mut self, others: &[Self]) -> Self {
        const ENDINGS: u32 = 1 << 24;
        let twins = others.iter().filter(|it| it.instant == self.instant);
        let Some([a, b, c]) = twins.map(|it| it.ending).max() else { return self };
        let least = u32::from_be_bytes([0, a, b, c]) + 1;
        if least == ENDINGS {
            self.instant += SignedDuration::from_millis(1);
            return self.after(others);
        }
        let step = u32::from_be_bytes(random()) % (ENDINGS - least).div_ceil(16);
        let [_, ending @ ..] = (least + step).to_be_bytes();
        Self { ending, ..self }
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
