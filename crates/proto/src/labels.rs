//! What the catalog knows of a volume, copied into the volume's own log.
//!
//! Nodes act on none of it. It is there so that a lost catalog can be rebuilt: each label is
//! committed before the call that it describes is answered, and lasts as long as its subject.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::admin::Limits;
use crate::{Generation, Grant, HostId, Outcome, Ownership, SnapshotId, Snapshots, is_valid_name};
use crate::{Lineage, Since};

/// How many of an attachment's migrations outlast the catalog.
const ENDED_MAX: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a record has it in a box")]
pub enum Label {
    Volume(VolumeLabel),
    /// The volume has been deleted. It is erased once no snapshot or clone needs it.
    Deleted,
    /// It is given only to a snapshot that is whole.
    Snapshot(SnapshotLabel),
    /// The name of the host that has the pin of this generation.
    Reader(Generation, String),
    Connections(ConnectionsLabel),
    /// A catalog of version 18 has used the volume, or that snapshot of it, in this era. No tombstone
    /// from before its rebuild counts any more.
    Used {
        snapshot: Option<SnapshotId>,
        era: u64,
    },
    LastVm(LastVmLabel),
}

/// The VM that a volume last left.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LastVmLabel {
    pub name: String,
    /// The attachment's highest. Disks that leave one by one as their VM stops have the same.
    pub generation: Generation,
    /// The default schedule has yet to back up what the VM last wrote to it.
    pub is_owed: bool,
}

impl LastVmLabel {
    /// Of two labels, the later has the higher rank. So a late record changes nothing.
    fn rank(&self) -> (Generation, bool) {
        (self.generation, !self.is_owed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeLabel {
    /// Rises with each change, so that a late record changes nothing.
    pub version: u64,
    pub name: String,
    pub created_ms: u64,
    pub limits: Limits,
    /// The names of the snapshot and of the volume that it was cloned from.
    pub from: Option<(String, String)>,
    /// That snapshot's id.
    pub from_id: Option<SnapshotId>,
    #[serde(default)]
    pub lineage: Since<19, Lineage>,
    /// The only caller that may repeat its creation.
    #[serde(default)]
    pub creator: Since<20, Option<String>>,
    /// Its creator has yet to fill it.
    #[serde(default)]
    pub is_unfinished: Since<21, bool>,
    #[serde(default)]
    pub follows: Since<21, Option<Box<FollowedBackup>>>,
}

/// The backup that a restored volume's own backups come after. Only the repository's readers interpret it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FollowedBackup {
    pub vm: String,
    pub backup: String,
    pub volume: Option<String>,
    pub snapshot: u64,
}

impl FollowedBackup {
    pub fn names(&self) -> impl Iterator<Item = &String> {
        [&self.vm, &self.backup].into_iter().chain(&self.volume)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotLabel {
    pub id: SnapshotId,
    pub name: String,
    pub created_ms: u64,
    /// This volume's place among the snapshot's, and how many those are.
    pub position: u8,
    pub count: u8,
    /// A salvage had already taken the volume's former name.
    #[serde(default)]
    pub is_after_salvage: Since<19, bool>,
}

/// What a generation is offered for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GrantLabel {
    pub generation: Generation,
    pub host: String,
    pub attachment: String,
    /// This volume's place in the attachment. The lead volume's is 0.
    pub position: u8,
    /// Where the guest finds it. Unlike the position, it stays when other disks leave.
    pub slot: u8,
    pub migration: Option<MigrationLabel>,
    /// The serial number that the guest sees.
    #[serde(default)]
    pub serial: Since<19, Option<String>>,
    /// In bytes, as the guest is told it.
    #[serde(default)]
    pub discard_granularity: Since<21, Option<u32>>,
    #[serde(default)]
    pub front_end: Since<21, crate::FrontEnd>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MigrationLabel {
    pub id: String,
    /// The source, and the generation under which it owns this volume.
    pub from: String,
    pub source: Generation,
    /// Whether its offer was a [`HeldOffer`](crate::HeldOffer).
    #[serde(default)]
    pub is_held: crate::Since<19, bool>,
}

/// A volume's connections. They end with the release of its last owner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConnectionsLabel {
    /// As in [`VolumeLabel`].
    pub version: u64,
    pub connections: Vec<Connection>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Connection {
    pub name: String,
    pub host: String,
    pub is_closed: bool,
    #[serde(default)]
    pub id: Since<20, Option<u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    pub volume: VolumeLabel,
    pub is_deleted: bool,
    pub connections: ConnectionsLabel,
    grants: Vec<GrantLabel>,
    /// Oldest first. They go with the release of the last owner.
    ended: Vec<EndedMigration>,
    snapshots: Vec<SnapshotLabel>,
    readers: Vec<(Generation, String)>,
    /// The latest era of any [`Label::Used`], and that of each snapshot which has had one.
    used: u64,
    used_snapshots: Vec<(SnapshotId, u64)>,
    #[serde(default)]
    last_vm: Since<22, Option<Box<LastVmLabel>>>,
}

/// A migration whose grant is over. If it were forgotten, a repeat of its calls would begin it anew.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedMigration {
    pub grant: GrantLabel,
    pub has_switched: bool,
}

impl Labels {
    pub fn ended_migrations(&self) -> &[EndedMigration] {
        &self.ended
    }

    pub fn last_vm(&self) -> Option<&LastVmLabel> {
        self.last_vm.0.as_deref()
    }

    /// `None` once the generation has been withdrawn or released.
    pub fn grant(&self, generation: Generation) -> Option<&GrantLabel> {
        self.grants.iter().find(|label| label.generation == generation)
    }

    pub fn snapshot(&self, id: SnapshotId) -> Option<&SnapshotLabel> {
        self.snapshots.iter().find(|label| label.id == id)
    }

    pub fn reader(&self, pin: Generation) -> Option<&str> {
        self.readers.iter().find(|(generation, _)| *generation == pin).map(|(_, host)| &**host)
    }

    /// The latest era of a [`Label::Used`] for that snapshot, or else for anything. 0 if there is none.
    pub fn used_in(&self, snapshot: Option<SnapshotId>) -> u64 {
        let Some(id) = snapshot else { return self.used };
        self.used_snapshots.iter().find(|it| it.0 == id).map_or(0, |it| it.1)
    }

    pub(crate) fn add(&mut self, label: &Label) -> Outcome {
        match label {
            Label::Volume(label) if label.version > self.volume.version => {
                self.volume.clone_from(label);
            }
            Label::Connections(label) if label.version > self.connections.version => {
                self.connections.clone_from(label);
            }
            Label::Deleted => self.is_deleted = true,
            Label::Snapshot(label) if self.snapshot(label.id).is_none() => {
                self.snapshots.push(label.clone());
            }
            Label::Reader(pin, host) if self.reader(*pin).is_none() => {
                self.readers.push((*pin, host.clone()));
            }
            &Label::Used { snapshot, era } if era > self.used_in(snapshot) => {
                self.used = era.max(self.used);
                self.used_snapshots.retain(|it| Some(it.0) != snapshot);
                self.used_snapshots.extend(snapshot.map(|id| (id, era)));
            }
            Label::LastVm(label) if self.last_vm().is_none_or(|it| it.rank() < label.rank()) => {
                self.last_vm = Since(Some(Box::new(label.clone())));
            }
            _ => return Outcome::Repeated,
        }
        Outcome::Applied
    }

    /// For a remnant, where a snapshot can also be renamed.
    pub(crate) fn amend(&mut self, label: &Label) -> Outcome {
        if let Label::Snapshot(new) = label
            && let Some(old) = self.snapshots.iter_mut().find(|it| it.id == new.id)
        {
            old.name.clone_from(&new.name);
        }
        self.add(label)
    }

    pub(crate) fn add_grant(&mut self, label: &GrantLabel) {
        self.grants.push(label.clone());
    }

    /// Drops the labels whose subjects are over, or never began.
    pub(crate) fn prune(&mut self, ownership: &Ownership, snapshots: &Snapshots) {
        let is_over = |label: &mut GrantLabel| !ownership.may_read(label.grant());
        let over: Vec<_> = self.grants.extract_if(.., is_over).collect();
        if !over.is_empty() && self.grants.is_empty() {
            self.connections.connections.clear();
            self.ended.clear();
        } else {
            for grant in over.into_iter().filter(|grant| grant.migration.is_some()) {
                let has_switched = ownership.has_owned(grant.generation);
                self.ended.push(EndedMigration { grant, has_switched });
            }
            self.ended.drain(..self.ended.len().saturating_sub(ENDED_MAX));
        }
        self.snapshots.retain(|label| snapshots.get_kept(label.id).is_some());
        self.used_snapshots.retain(|&(id, _)| snapshots.get(id).is_some());
        if !self.readers.is_empty() {
            let pins: BTreeSet<_> = snapshots.pins().iter().map(|pin| pin.generation).collect();
            self.readers.retain(|(pin, _)| pins.contains(pin));
        }
    }
}

impl Label {
    pub(crate) fn is_well_formed(&self) -> bool {
        match self {
            Self::Volume(VolumeLabel { name, from, creator, follows, .. }) => {
                let origin = from.iter().flat_map(|(snapshot, of)| [snapshot, of]);
                let followed = follows.0.iter().flat_map(|it| it.names());
                are_names(origin.chain([name]).chain(&creator.0).chain(followed))
            }
            Self::Connections(label) => {
                are_names(label.connections.iter().flat_map(|it| [&it.name, &it.host]))
            }
            Self::Deleted | Self::Used { .. } => true,
            Self::Snapshot(SnapshotLabel { name, .. })
            | Self::LastVm(LastVmLabel { name, .. })
            | Self::Reader(_, name) => is_valid_name(name),
        }
    }
}

impl GrantLabel {
    pub fn grant(&self) -> Grant {
        Grant { generation: self.generation, host: HostId::named(&self.host) }
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        let of_migration = self.migration.iter().flat_map(|it| [&it.id, &it.from]);
        are_names(of_migration.chain([&self.host, &self.attachment]).chain(&self.serial.0))
    }
}

fn are_names<'a>(mut names: impl Iterator<Item = &'a String>) -> bool {
    names.all(|name| is_valid_name(name))
}
