//! What the catalog holds.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use baton_api::{Change, Event, NodeMode, Origin};
pub use baton_api::{Connection, DISKS_MAX};
use baton_net::{Certificate, Fingerprint, Trust};
use baton_proto::admin::{self, Limits, Listing, Moment, Site};
use baton_proto::limits::REPLICAS;
use baton_proto::roster::{Enrolment, Header, NodeEntry};
use baton_proto::{
    BootId, DiskId, Generation, Grant, HostId, Identity, Mark, NodeId, Placement, RackId, ReplicaId,
};
use baton_proto::{CopyId, Lineage, Pin, Reader, SnapshotLabel, Stamp, VolumeLabel};
use baton_proto::{Overhang, in_blocks, in_bytes};
use baton_proto::{Position, Record, Role, Salvaged, ShardId, SnapshotId, Version, VolumeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::backups::job::Job;
use crate::backups::schedules;
use crate::failure::Failure;

/// The most rows that one transaction reads, or writes.
pub const WRITES_MAX: usize = 3 * DISKS_MAX + 8;
/// How many changes of each kind a volume's history keeps.
const HISTORY_SLOTS: u64 = 16;

/// A value that is kept, as JSON and a stamp, under `TABLE/key`.
pub trait Row: Serialize + DeserializeOwned {
    const TABLE: &str;
    /// Whether the table grows with the fleet and is listed, so that it needs [signposts](super::signposts).
    const IS_LONG: bool = false;
    fn key(&self) -> String;
}

macro_rules! tables {
    ($($row:ty: $table:literal, $(long = $is_long:literal,)? |$this:pat_param| $key:expr;)*) => {
        #[cfg(test)]
        pub(super) fn add_samples(sheet: &mut baton_samples::Sheet) {
            $(sheet.add::<$row>($table, super::tests::KeyAndValue);)*
        }

        $(impl Row for $row {
            const TABLE: &str = $table;
            $(const IS_LONG: bool = $is_long;)?

            fn key(&self) -> String {
                let $this = self;
                $key
            }
        })*
    };
}

tables! {
    Volume: "volumes", long = true, |volume| volume.name.clone();
    VolumeName: "volume-names", |row| row.id.to_string();
    Placed: "placed", |row| format!("{}/{}", row.shard, row.id);
    Move: "moves", |row| row.id.to_string();
    Happening: "history", |row| format!("{}/{}/{}", row.id, row.event.change, row.slot);
    Attachment: "attachments", long = true, |attachment| attachment.name.clone();
    Exported: "exported", |row| format!("{}/{}", row.grant.host, row.grant.generation);
    Migration: "migrations", long = true, |migration| migration.id.clone();
    Ended: "ended", |row| format!("{:016}/{}", row.at_ms, row.migration);
    Snapshot: "snapshots", long = true, |snapshot| snapshot.name.clone();
    Pinned: "pinned", |row| format!("{}/{}", row.grant.host, row.grant.generation);
    Hold: "holds", |hold| format!("{}/{}", hold.volume, hold.number);
    Release: "releases", |release| release.number.to_string();
    Unfinished: "unfinished", |row| format!("{:?}/{}", row.work, row.name);
    Node: "nodes", |node| node.name.clone();
    Host: "hosts", long = true, |host| host.name.clone();
    Identity: "revoked", |member| member_key(member);
    Authorities: "authorities", |_| String::new();
    Holding: "certificates", long = true, |row| member_key(&row.member);
    Enrolled: "enrolments", long = true, |row| member_key(&row.member);
    RosterHead: "roster-head", |_| String::new();
    Succession: "successions", |row| member_key(&row.member);
    ReplacedKey: "replaced-keys", |row| format!("{}/{}", member_key(&row.member), row.key);
    Invitation: "invitations", |row| row.name.clone();
    Salvaged: "salvaged", |row| row.volume.to_string();
    RemnantOn: "superseded", |row| format!("{}/{}", row.node, row.id);
    Left: "left", |row| format!("{}/{}", row.node, row.id);
    Erased: "erased", |row| row.snapshot.to_string();
    RosterVersion: "roster", |_| String::new();
    Witnessed: "marks", |row| row.node.to_string();
    Presence: "controllers", |row| row.controller.clone();
    crate::settings::SettingsRow: "settings", |_| String::new();
    Leader: "leader", |_| String::new();
    Era: "era", |_| String::new();
    Unconfirmed: "unconfirmed", |row| format!("{}{}", Unconfirmed::prefix(row.up_to.is_some()), row.id);
    Rebuilt: "rebuilt", |_| String::new();
    baton_api::BackupSchedule: "backup-schedules", |row| schedules::key(row.attachment.as_deref()).into();
    baton_api::BackupPlace: "backup-places", |place| place.digest();
    Job: "backup-jobs", long = true, |job| job.attachment.clone();
    baton_api::Standby: "standbys", long = true, |standby| standby.name.clone();
    Deposited: "deposits", |row| row.deposit.slot.to_string();
    crate::attachments::last_writes::DeviceHost: "device-hosts", |row| row.host.to_string();
    crate::attachments::unsaved::Unsaved: "unsaved", |row| crate::attachments::unsaved::key(&row.attachment);
    Format: "format", |_| String::new();
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Volume {
    pub name: String,
    pub id: VolumeId,
    /// See [`revise`](Self::revise).
    pub revision: u64,
    /// What that was drawn for, if doing so again would undo nothing.
    pub last_deed: Option<Deed>,
    /// What hosts are told, and so only what the volume's log has committed.
    pub size_blocks: u64,
    /// A larger size, which the log may or may not have yet.
    pub growing_to: Option<u64>,
    /// Of `size_blocks`, and of `growing_to`.
    #[serde(default)]
    pub overhang: Overhang,
    #[serde(default)]
    pub growing_overhang: Overhang,
    pub placement: Placement,
    /// Other shards that its target may be on, until a move ends: those of earlier placements.
    #[serde(default)]
    pub leaving: BTreeSet<ShardId>,
    /// Kept until the volume has a target, since every copy of `Create` must say the same.
    pub founders: Option<[(ShardId, RackId, DiskId); REPLICAS]>,
    pub limits: Limits,
    /// Drawn like a generation at each change of those, so that it rises through a rebuild too.
    pub limits_version: u64,
    pub attachment: Option<String>,
    /// The attachment that it last left, unless that was [scaffolding](baton_api::is_scaffolding).
    #[serde(default)]
    pub last_vm: baton_proto::Since<21, Option<String>>,
    /// The highest generation that it had seen when it was last detached. While it is attached,
    /// this and `owner_changes` are kept in the attachment's row instead, so that a migration need
    /// not write a row for each volume.
    pub highest: Generation,
    pub owner_changes: u64,
    /// How many [histories](baton_proto::v18) were ordered for it.
    #[serde(default)]
    pub salvages: u16,
    /// The last of those, until it is known to be complete, or never to be carried out.
    pub salvaging: Option<Salvaging>,
    /// If not, nothing can have a [`Hold`] on it.
    #[serde(default)]
    pub has_had_snapshots: bool,
    /// What it was cloned from.
    pub from: Option<Origin>,
    /// That snapshot's id, since its name may pass to another.
    pub from_id: Option<SnapshotId>,
    /// Kept until the clone is full.
    pub source: Option<Source>,
    /// As its creation gave it, but for [a filler's marks](Self::marked_filler). A standby's volume has a
    /// pointer to [its record](crate::backups::guard) instead.
    pub creator: Option<String>,
    pub created_ms: u64,
    #[serde(default)]
    pub lineage: baton_proto::Since<19, Lineage>,
    /// See [`filler`](Self::filler).
    #[serde(default)]
    pub is_unfinished: baton_proto::Since<21, bool>,
    #[serde(default)]
    pub follows: baton_proto::Since<21, Option<Box<baton_proto::FollowedBackup>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Salvaging {
    pub shard: ShardId,
    pub copy: ReplicaId,
    /// The report that its latest order names.
    pub report: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Deed {
    Revert(SnapshotId),
    Limit(Limits),
    Salvage(ShardId, ReplicaId),
}

/// A number that even a catalog from a backup won't give again, and that any JSON reader can hold.
pub fn unique_number() -> u64 {
    rand::random_range(1..1 << f64::MANTISSA_DIGITS)
}

/// Where a clone's data comes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub volume: VolumeId,
    /// That volume's when the clone was recorded, since every copy of `Create` must say the same.
    pub placement: Placement,
    pub snapshot: SnapshotId,
    /// The entry that took it.
    pub index: baton_proto::Index,
    /// That entry's, unless a rebuild could not find it.
    pub epoch: Option<baton_proto::Epoch>,
    pub pin: Generation,
    /// For `Create` alone. A clone without one takes a full copy.
    #[serde(default)]
    pub base: baton_proto::Since<19, Option<baton_proto::Base>>,
}

impl Source {
    /// All of a remnant, which ends with that entry.
    pub fn of_remnant(
        CopyId { volume, shard, copy }: CopyId,
        last: Stamp,
        pin: Generation,
    ) -> Self {
        let (placement, snapshot) = (Placement::of_remnant(shard), SnapshotId::head_of(copy));
        let (index, epoch) = (last.index, Some(last.epoch));
        Self { volume, placement, snapshot, index, epoch, pin, base: Default::default() }
    }

    /// Whether this is the entry that took its snapshot.
    pub fn is(&self, entry: Stamp) -> bool {
        entry.index == self.index && self.epoch.is_none_or(|epoch| epoch == entry.epoch)
    }

    pub fn hold_for(&self, clone: VolumeId) -> Hold {
        Hold { volume: self.volume, number: self.pin.0, pin: Some(self.pin_for(clone)) }
    }

    pub fn pin_for(&self, clone: VolumeId) -> Pin {
        let reader = Reader::Clone(clone);
        Pin { generation: self.pin, snapshot: self.snapshot, since: None, reader }
    }
}

/// What stands for the name of a volume that is deleted but held. Only salvage and its like take
/// such a name, and it sorts after all that can be given.
pub fn nameless(volume: &Volume) -> String {
    format!("~{}.{}", volume.name, volume.id)
}

pub fn name_before_deletion(name: &str) -> &str {
    name.strip_prefix('~').and_then(|it| it.rsplit_once('.')).map_or(name, |(name, _)| name)
}

pub fn is_nameless(name: &str) -> bool {
    name.starts_with('~')
}

/// The index from a volume's id to its name. The row outlives its volume: replicas are erased only
/// because it says `deleted`, never because the catalog knows nothing of them.
#[derive(Serialize, Deserialize)]
pub struct VolumeName {
    pub id: VolumeId,
    pub name: String,
    pub deleted: bool,
    /// The catalog's, when the row was written.
    pub era: u64,
}

/// The index from a shard to the volumes that are placed on it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Placed {
    pub shard: ShardId,
    pub id: VolumeId,
    pub name: String,
    pub shards: [ShardId; REPLICAS],
}

impl Volume {
    pub fn size_bytes(&self) -> u64 {
        in_bytes(self.size_blocks, self.overhang)
    }

    pub fn set_size(&mut self, bytes: u64) {
        (self.size_blocks, self.overhang) = in_blocks(bytes);
    }

    pub fn growing_to_bytes(&self) -> Option<u64> {
        self.growing_to.map(|blocks| in_bytes(blocks, self.growing_overhang))
    }

    pub fn set_growing_to(&mut self, bytes: Option<u64>) {
        let size = bytes.map(in_blocks);
        (self.growing_to, self.growing_overhang) =
            (size.map(|it| it.0), size.unwrap_or_default().1);
    }

    /// Shuts out the calls that were asked for before now, and would undo what comes next.
    pub fn revise(&mut self, deed: Option<Deed>) {
        (self.revision, self.last_deed) = (unique_number(), deed);
    }

    pub fn shown_limits(&self) -> baton_api::Limits {
        baton_api::Limits { iops: self.limits.iops, bytes_per_s: self.limits.bytes_per_s }
    }

    pub fn shown_follows(&self) -> Option<baton_api::FollowedBackup> {
        self.follows.0.clone().map(|it| (*it).into())
    }

    /// A salvage has given its name to another.
    pub fn is_replaced(&self) -> bool {
        self.lineage.0.former_name.is_some()
    }

    pub fn name_once_replaced(&self) -> String {
        let mut label = self.label(0);
        label.give_up_name(self.id);
        label.name
    }

    /// A salvage has made it, and it waits for a second node. Meanwhile its placement is its remnant's.
    pub fn is_unplaced(&self) -> bool {
        self.placement.remnant().is_some()
    }

    /// Why it can't be used while it has [`founders`](Self::founders).
    pub fn unfounded(&self) -> Failure {
        match self.lineage.0.source {
            Some(_) => Failure::NoSecondNode(self.name.clone()),
            None => Failure::Unfounded(self.name.clone()),
        }
    }

    /// A clone of a remnant, with this volume's size and limits. It has yet to be given an id.
    pub fn unplaced_clone(&self, source: Source) -> Self {
        let (placement, mut original) = (source.placement.clone(), self.clone());
        // No filler's attachment will guard the clone.
        original.mark_unfinished();
        Self {
            growing_to: None,
            growing_overhang: Overhang::default(),
            founders: Some(placement.shards.map(|shard| (shard, RackId(0), DiskId(0)))),
            placement,
            leaving: BTreeSet::new(),
            attachment: None,
            last_vm: Default::default(),
            owner_changes: 0,
            salvages: 0,
            salvaging: None,
            has_had_snapshots: false,
            source: Some(source),
            ..original
        }
    }

    pub fn label(&self, version: u64) -> VolumeLabel {
        VolumeLabel {
            version,
            name: self.name.clone(),
            created_ms: self.created_ms,
            limits: self.limits,
            from: self.from.clone().map(|from| (from.snapshot, from.volume)),
            from_id: self.from_id,
            lineage: self.lineage.clone(),
            is_unfinished: self.is_unfinished,
            follows: self.follows.clone(),
            // A rebuild finds a standby's volumes by its record. Their mark is no name.
            creator: baton_proto::Since(
                self.creator
                    .clone()
                    .filter(|it| baton_proto::is_valid_name(it) && !baton_api::is_standbys(it)),
            ),
        }
    }

    pub fn placed(&self) -> [Placed; REPLICAS] {
        let (id, shards) = (self.id, self.placement.shards);
        shards.map(|shard| Placed { shard, id, name: self.name.clone(), shards })
    }
}

/// A volume whose members are not yet where its placement says.
#[derive(Clone, Serialize, Deserialize)]
pub struct Move {
    pub id: VolumeId,
    pub name: String,
    pub from: Vec<ShardId>,
    pub to: Vec<ShardId>,
}

/// A node that may hold a remnant of a volume. One that is down, or can't read its index, reports none.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename = "Superseded")]
pub struct RemnantOn {
    pub node: NodeId,
    pub id: VolumeId,
    /// A replica of an earlier [history](baton_proto::v18) than this will be one too.
    pub salvages: u16,
}

impl RemnantOn {
    pub fn new(node: NodeId, id: VolumeId) -> Self {
        Self { node, id, salvages: 0 }
    }
}

/// A node that may hold a copy of a volume which is not placed there: one that a move has left
/// behind, or one of a dormant volume. That may come to be the last copy.
#[derive(Serialize, Deserialize)]
pub struct Left {
    pub node: NodeId,
    pub id: VolumeId,
}

/// A deleted snapshot from before the catalog's era. Its absence alone may be the rebuild's doing.
#[derive(Serialize, Deserialize)]
pub struct Erased {
    pub snapshot: SnapshotId,
    /// That of its deletion.
    pub era: u64,
}

/// An event of a volume's history. Each overwrites the oldest of a few slots, so the history stays
/// short without ever being read and pruned.
#[derive(Serialize, Deserialize)]
pub struct Happening {
    pub id: VolumeId,
    slot: u64,
    pub event: Event,
}

impl Happening {
    /// `count` is how many changes of that kind the volume has had.
    pub fn new(id: VolumeId, count: u64, event: Event) -> Self {
        Self { id, slot: count % HISTORY_SLOTS, event }
    }

    /// That of the volume's change with this count.
    pub fn key_of(id: VolumeId, change: Change, count: u64) -> String {
        format!("{id}/{change}/{}", count % HISTORY_SLOTS)
    }
}

pub fn event(change: Change, to: Option<&str>, number: u64, reason: impl Into<String>) -> Event {
    Event { at_ms: now_ms(), change, to: to.map(str::to_owned), number, reason: reason.into() }
}

/// The wall clock. It dates events and lets things expire; no answer rests on it.
pub fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attachment {
    pub name: String,
    /// Tells it from an earlier one of that name.
    pub id: u64,
    pub host: String,
    /// The first is the lead volume.
    pub disks: Vec<Disk>,
    /// No generation above this one has been offered to any of the disks.
    pub highest: Generation,
    /// The id of the migration that has been begun, and is not yet finished or aborted.
    pub migration: Option<String>,
    /// If there are any, each disk that is not leaving has one, or is waiting for a migration to end.
    #[serde(default)]
    pub connections: Vec<Connection>,
    /// A rebuild of version 18 may have missed some of its disks. An export replaces a host's whole
    /// list, so none is sent. Nor can it migrate, since those disks would stay behind.
    pub is_partial: bool,
    /// Of its latest migration that was aborted.
    #[serde(default)]
    pub last_aborted: baton_proto::Since<20, Generation>,
    /// The last volume in each slot that has had one. The slot that has been free for longest is first.
    #[serde(default)]
    pub used_slots: baton_proto::Since<22, Vec<(u8, VolumeId)>>,
}

impl Attachment {
    pub fn check_whole(&self) -> Result<(), Failure> {
        if self.is_partial { Err(Failure::Partial(self.name.clone())) } else { Ok(()) }
    }

    pub fn front_end(&self) -> baton_proto::FrontEnd {
        self.disks.first().map(|disk| disk.front_end.0).unwrap_or_default()
    }

    /// The latest of its disks', which no other attachment has had, and which a rebuild recovers.
    pub fn generation(&self) -> Generation {
        self.disks.iter().map(|disk| disk.generation).max().unwrap_or_default()
    }

    /// Unlike its generation, it changes with an abort. A rebuild recovers it too.
    pub fn revision(&self) -> u64 {
        self.generation().max(self.last_aborted.0).0
    }

    /// It has no disks yet.
    pub fn new(name: &str, host: &str) -> Self {
        Self {
            name: name.to_owned(),
            id: unique_number(),
            host: host.to_owned(),
            disks: Vec::new(),
            highest: Generation::default(),
            migration: None,
            connections: Vec::new(),
            is_partial: false,
            last_aborted: Default::default(),
            used_slots: Default::default(),
        }
    }
}

/// A volume in an attachment. Disks that join together, or migrate, share a generation. One that
/// joins later has its own, since it may have seen a higher one than theirs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disk {
    pub name: String,
    pub id: VolumeId,
    /// Where the guest finds it, for as long as it is attached. A later disk may be given it again.
    pub slot: u8,
    pub generation: Generation,
    pub stage: DiskStage,
    pub owner_changes: u64,
    /// One that was attached without a serial stays so: libvirt moves no guest whose serials differ.
    #[serde(default)]
    pub serial: baton_proto::Since<19, Option<String>>,
    /// Likewise, since a running guest's device must not change.
    #[serde(default)]
    pub discard_granularity: baton_proto::Since<21, Option<u32>>,
    /// The same for all of an attachment's disks.
    #[serde(default)]
    pub front_end: baton_proto::Since<21, baton_proto::FrontEnd>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DiskStage {
    Joining,
    /// The path is empty after a rebuild, until the host has said it.
    Exported {
        socket: String,
    },
    Leaving,
}

/// The index from a host to what it should export. A row is written before the export is asked
/// for, and deleted once its generation is over.
#[derive(Serialize, Deserialize)]
pub struct Exported {
    pub grant: Grant,
    pub attachment: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Migration {
    pub id: String,
    pub attachment: String,
    pub attachment_id: u64,
    pub from: String,
    pub to: String,
    /// The generation that is offered to the destination.
    pub generation: Generation,
    /// The destination's NBD socket, once it is ready.
    pub socket: Option<String>,
    /// The attachment's disks, with the source's generations.
    pub disks: Vec<Disk>,
    /// What the lead volume's log was last seen to have decided. The log may be further on.
    pub state: baton_api::MigrationState,
    /// Zero once the beginning has been given up, which version 18 takes for too long ago.
    pub begun_ms: u64,
    /// A connection has ended without ending the migration, since the VM may have left the source unannounced.
    pub may_have_moved: bool,
    /// It has a hold of version 18, which only the destination's agent enforces, and only a call lifts.
    pub holds_writes: bool,
    /// Its offers are held ones.
    #[serde(default)]
    pub is_hold_logged: baton_proto::Since<19, bool>,
}

impl Migration {
    pub fn give_up(&mut self) {
        assert!(self.socket.is_none(), "a caller may have been told that it has begun");
        self.begun_ms = 0;
    }

    /// It is to be aborted, and no caller has been told that it has begun.
    pub fn is_given_up(&self) -> bool {
        self.begun_ms == 0 && self.socket.is_none()
    }
}

/// The index by which migrations are forgotten, long after their end.
#[derive(Serialize, Deserialize)]
pub struct Ended {
    pub at_ms: u64,
    pub migration: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: String,
    pub id: SnapshotId,
    pub disks: Vec<SnapshotDisk>,
    /// Until it is known to be whole, it is pending.
    pub is_taken: bool,
    pub created_ms: u64,
    pub exports: Vec<SnapshotExport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotDisk {
    /// The volume's name at the time. Another may have it now.
    pub volume: String,
    pub id: VolumeId,
    /// 0 while the snapshot is pending.
    pub size_blocks: u64,
    #[serde(default)]
    pub overhang: Overhang,
    /// The entry that took it, from then on.
    pub entry: Option<baton_proto::Stamp>,
}

impl SnapshotDisk {
    pub fn size_bytes(&self) -> u64 {
        in_bytes(self.size_blocks, self.overhang)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotExport {
    pub host: String,
    pub generation: Generation,
    pub since: Option<(String, SnapshotId)>,
    /// For each disk, whether `since` has it too. If not, all of it counts as changed.
    pub is_compared: Vec<bool>,
    /// Once the host serves it.
    pub socket: Option<String>,
    /// Those that stand in for its volumes, each with its id in its store.
    #[serde(default)]
    pub remnants: baton_proto::Since<19, Vec<(CopyId, VolumeId)>>,
}

impl Snapshot {
    /// For the log of the volume at that position.
    pub fn label(&self, position: usize, volume: &Volume) -> SnapshotLabel {
        let (id, name, created_ms) = (self.id, self.name.clone(), self.created_ms);
        let (former, then) = (volume.lineage.0.former_name.as_ref(), &self.disks[position].volume);
        let is_after_salvage = baton_proto::Since(former.is_some_and(|former| former != then));
        let (position, count) = (position as u8, self.disks.len() as u8);
        SnapshotLabel { id, name, created_ms, position, count, is_after_salvage }
    }

    pub fn volume_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.disks.iter().map(|disk| disk.id)
    }
}

impl SnapshotExport {
    pub fn grant(&self) -> Grant {
        Grant { generation: self.generation, host: HostId::named(&self.host) }
    }

    pub fn remnant_of(&self, volume: VolumeId) -> Option<(CopyId, VolumeId)> {
        self.remnants.0.iter().copied().find(|(copy, _)| copy.volume == volume)
    }

    pub fn since_id(&self) -> Option<SnapshotId> {
        self.since.as_ref().map(|(_, id)| *id)
    }
}

/// The index from a host to the snapshots that it should export, as [`Exported`] is to attachments.
#[derive(Serialize, Deserialize)]
pub struct Pinned {
    pub grant: Grant,
    pub snapshot: String,
}

/// The index from a volume to the snapshots and filling clones that need its replicas.
#[derive(Serialize, Deserialize)]
pub struct Hold {
    pub volume: VolumeId,
    /// The snapshot's id, or the generation of the clone's pin.
    pub number: u64,
    /// A clone's, which the volume's log may have lost.
    pub pin: Option<Pin>,
}

impl Hold {
    pub fn new(volume: VolumeId, number: u64) -> Self {
        Self { volume, number, pin: None }
    }
}

/// A snapshot or a pin that is over, and the record that has yet to tell its volumes so.
#[derive(Serialize, Deserialize)]
pub struct Release {
    pub number: u64,
    pub record: Record,
    pub volumes: Vec<VolumeId>,
}

/// The index of work that has been begun, for whichever controller is left to finish it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unfinished {
    pub work: Work,
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Work {
    /// A volume has yet to be founded.
    Creation,
    /// An attachment has disks that are joining or leaving.
    Attachment,
    /// An attachment's hosts have yet to hear of a new size, limit or placement.
    Update,
    Migration,
    /// A snapshot is pending, or has an export that is yet to be opened.
    Snapshot,
    /// A clone, named by its id, needs its source.
    Fill,
    Release,
    /// A nameless volume may have lost its last hold.
    Erasure,
    /// A volume, named by its id, has been replaced in a salvage.
    Salvage,
    /// A volume has a size that it is growing to.
    Growth,
    /// Of a volume or a snapshot, whose log may have yet to commit it.
    Deletion,
    /// A rebuild of version 18 has found a volume or a snapshot in use, and its log has yet to say so.
    Use,
}

impl Work {
    pub fn on(self, name: &str) -> Unfinished {
        Unfinished { work: self, name: name.to_owned() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub rack: String,
    #[serde(default)]
    pub zone: baton_proto::Since<21, admin::Zone>,
    /// Where its first shard listens.
    pub address: SocketAddr,
    pub joined_ms: u64,
    pub mode: NodeMode,
    /// How many shards it runs.
    pub shard_count: u16,
    /// How many of those, counted from the last, are being emptied.
    #[serde(default)]
    pub retiring: u16,
    /// Those that have ever joined.
    pub shards: BTreeMap<u16, Shard>,
    /// The first few volumes that its removal waits for, though they are placed elsewhere. They are
    /// kept here so that the removal does not end just because the node is away.
    #[serde(default)]
    pub needed_by: BTreeSet<String>,
    /// It was drained when its removal began, and so may be stopped at any moment.
    #[serde(default)]
    pub was_drained: bool,
    /// As in [`NodeEntry`].
    #[serde(default)]
    pub has_lost_disk: baton_proto::Since<19, bool>,
    /// It is drained, and until then its absence starts no rebuild.
    #[serde(default)]
    pub window_ends_ms: baton_proto::Since<19, u64>,
    /// The disks that it has had at other addresses, and not since.
    #[serde(default)]
    pub former_disks: baton_proto::Since<20, Vec<(std::net::IpAddr, DiskId)>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    pub disk: DiskId,
}

impl Node {
    /// The row that a rebuild makes. `old` is what is left of the catalog.
    pub fn of(entry: &NodeEntry, old: Option<&Self>) -> Self {
        let Listing { node_name, address, site, .. } = entry.listing.clone();
        Self {
            name: node_name,
            rack: site.rack().into(),
            zone: baton_proto::Since(site.zone()),
            address,
            joined_ms: old.map_or_else(now_ms, |old| old.joined_ms),
            mode: match site.mode {
                admin::NodeMode::Active => NodeMode::Active,
                admin::NodeMode::Draining => NodeMode::Draining,
                admin::NodeMode::Removing => NodeMode::Removing,
                admin::NodeMode::Removed => NodeMode::Removed,
            },
            shard_count: site.shards,
            retiring: 0,
            shards: entry.disks.iter().map(|(&index, &disk)| (index, Shard { disk })).collect(),
            needed_by: old.map(|old| old.needed_by.clone()).unwrap_or_default(),
            // Only the lost catalog knew whether it was.
            was_drained: site.mode == admin::NodeMode::Removing,
            has_lost_disk: baton_proto::Since(entry.has_lost_disk),
            window_ends_ms: baton_proto::Since(0),
            former_disks: Default::default(),
        }
    }

    pub fn entry(&self) -> NodeEntry {
        let disks = self.shards.iter().map(|(&index, shard)| (index, shard.disk)).collect();
        NodeEntry { listing: self.listing(), disks, has_lost_disk: self.has_lost_disk.0 }
    }

    pub fn id(&self) -> NodeId {
        NodeId::named(&self.name)
    }

    pub fn listing(&self) -> Listing {
        let mode = match self.mode {
            NodeMode::Active => admin::NodeMode::Active,
            NodeMode::Draining => admin::NodeMode::Draining,
            NodeMode::Removing => admin::NodeMode::Removing,
            NodeMode::Removed => admin::NodeMode::Removed,
        };
        let site = Site::new(&self.zone.0, &self.rack, self.shard_count, mode);
        Listing { node: self.id(), node_name: self.name.clone(), address: self.address, site }
    }

    pub fn zone(&self) -> Option<&str> {
        self.zone.0.name()
    }

    /// Whether each of its shards has been heard from.
    pub fn has_joined(&self) -> bool {
        (0..self.shard_count).all(|index| self.shards.contains_key(&index))
    }

    pub fn is_staying(&self) -> bool {
        matches!(self.mode, NodeMode::Active | NodeMode::Draining)
    }

    pub fn window_left_s(&self) -> u64 {
        match self.mode {
            NodeMode::Draining => self.window_ends_ms.0.saturating_sub(now_ms()).div_ceil(1000),
            _ => 0,
        }
    }

    /// The shards that may be given replicas come first, and are this many.
    pub fn cores(&self) -> u16 {
        self.shard_count.saturating_sub(self.retiring)
    }

    /// Those that have joined, less those that have retired and been dropped.
    pub fn running_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shard_ids().filter(|shard| shard.index < self.shard_count)
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + Clone {
        let node = self.id();
        self.shards.keys().map(move |&index| ShardId { node, index })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    #[serde(default)]
    pub is_under_maintenance: baton_proto::Since<21, bool>,
}

impl Host {
    pub fn new(name: String) -> Self {
        Self { name, is_under_maintenance: baton_proto::Since(false) }
    }

    pub fn id(&self) -> HostId {
        HostId::named(&self.name)
    }
}

pub fn member_key(member: &Identity) -> String {
    format!("{}.{}", member.role, member.name)
}

#[derive(Serialize, Deserialize)]
pub struct Authorities {
    /// What every member's `ca.pem` should hold.
    pub trusted: String,
    /// During a replacement: the new authority, which only the old one's key can open.
    pub sealed: Option<String>,
}

/// A member's key, and the certificates that it last said were on its disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub member: Identity,
    pub key: Fingerprint,
    pub authority: u32,
    /// Of its `ca.pem`.
    pub trust: Fingerprint,
    pub trust_version: u64,
    pub expires_s: u64,
}

impl Holding {
    pub fn new(certificate: &Certificate, trust: &Trust) -> Self {
        let Certificate { identity, key, authority, expires_s, .. } = certificate.clone();
        let (key, trust_version) = (key.fingerprint(), trust.version());
        let trust = trust.fingerprint();
        Self { member: identity, key, authority, trust, trust_version, expires_s }
    }

    pub fn is_behind(&self, trust: &Trust) -> bool {
        self.authority < trust.newest() || self.trust != trust.fingerprint()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Enrolled {
    pub member: Identity,
    pub enrolment: Enrolment,
}

/// The latest roster, but for its members, which are in the other rows.
#[derive(Serialize, Deserialize)]
pub struct RosterHead {
    pub header: Header,
    /// The rows that it was made of.
    pub of: Option<RosterVersion>,
    pub is_confirmed: bool,
    /// Those of the latest roster that is confirmed.
    pub nodes: BTreeSet<NodeId>,
}

/// Version 18's form of an [`Enrolment`] whose latest join has yet to connect.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Succession {
    pub member: Identity,
    pub key: Fingerprint,
    /// Unused, and always false: the row goes when the key connects.
    pub has_connected: bool,
    /// Those that are yet to be shut out.
    pub earlier: BTreeSet<Fingerprint>,
    /// Unused, and always false: a key that was lost with the catalog can't be told from a later one.
    pub lacks_one: bool,
}

/// Version 18's form of one of [`Enrolment::replaced`].
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplacedKey {
    pub member: Identity,
    pub key: Fingerprint,
}

/// The latest invitation for a name.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    pub name: String,
    /// Of the token's secret, and of the token of the admin who invited.
    pub digest: Fingerprint,
    /// The roles that it is for, each with the key that has used it.
    pub keys: BTreeMap<Role, Option<Fingerprint>>,
    /// Whether the name may be in use already.
    pub again: bool,
    pub authority: u32,
    /// Moves on as it ages, so the time from here to its end is the most that it has left.
    pub made_s: u64,
    /// Zero once it has been withdrawn, or found to have expired, so that no clock brings it back.
    pub expires_s: u64,
    /// By the id of a machine's boot: the uptime at which it ends. That runs on while no controller does.
    #[serde(default)]
    pub uptime_deadlines_s: baton_proto::Since<20, BTreeMap<String, u64>>,
}

/// A random number that changes whenever the nodes, hosts, revocations, enrolments or salvages do,
/// so that controllers need poll only this row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RosterVersion(pub u64);

/// The highest mark that any controller has seen on each of a node's disks, past ones included. Every
/// mark rises every second, so a node's share one row, in few bytes.
#[derive(Serialize, Deserialize)]
pub struct Witnessed {
    node: NodeId,
    /// The one that rose last comes last.
    marks: Vec<(DiskId, u64, BootId, Position)>,
}

impl Witnessed {
    /// Only a node that makes up disks comes near this.
    const DISKS_MAX: usize = 1024;

    pub fn new(node: NodeId) -> Self {
        Self { node, marks: Vec::new() }
    }

    pub fn mark(&self, disk: DiskId) -> Option<Mark> {
        let &(_, run, boot, position) = self.marks.iter().find(|mark| mark.0 == disk)?;
        Some(Mark { run, boot, position })
    }

    /// Returns whether the mark is the disk's highest yet.
    pub fn raise(&mut self, disk: DiskId, mark: Mark) -> bool {
        let is_higher = self.mark(disk).is_none_or(|saved| saved.height() < mark.height());
        if is_higher {
            self.marks.retain(|saved| saved.0 != disk);
            self.marks.push((disk, mark.run, mark.boot, mark.position));
            self.marks.drain(..self.marks.len().saturating_sub(Self::DISKS_MAX));
        }
        is_higher
    }
}

/// Where the other controllers find this one. It shows that it lives by changing `heartbeat`.
#[derive(Serialize, Deserialize)]
pub struct Presence {
    pub controller: String,
    pub address: SocketAddr,
    pub heartbeat: u64,
}

/// The controller that repairs and balances. It shows that it lives by raising `heartbeat`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Leader {
    pub controller: String,
    pub heartbeat: u64,
}

/// The catalog's life since its last rebuild. There is no row until it is first found to be old.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Era {
    /// Ids and generations up to this one are from before that rebuild.
    pub number: u64,
    /// Why it is known to be empty or old. No controller uses it until it has been rebuilt.
    pub old: Option<String>,
    /// Drawn at random by the rebuild that is writing, and again every so often.
    pub writer: Option<u64>,
}

/// A volume that had no target at the last rebuild.
#[derive(Serialize, Deserialize)]
pub struct Unconfirmed {
    pub id: VolumeId,
    /// The catalog is right if this entry was committed. `None` if too few logs were left to tell.
    pub up_to: Option<baton_proto::Stamp>,
}

impl Unconfirmed {
    pub fn prefix(has_entry: bool) -> &'static str {
        if has_entry { "logged/" } else { "stranded/" }
    }
}

/// The last rebuild. Only one of version 18 goes without any node, or brings a volume back.
#[derive(Default, Serialize, Deserialize)]
pub struct Rebuilt {
    pub report: baton_api::Rebuild,
    /// The nodes that were away from an incomplete one. The catalog is old again when any is back.
    pub awaited: BTreeSet<NodeId>,
    /// The nodes that have yet to say which volumes they hold, such as those whose drives hung.
    pub unlisted: BTreeSet<NodeId>,
    /// The nodes that may have tombstones of volumes that a rebuild has brought back.
    pub behind: BTreeSet<NodeId>,
}

/// What the nodes are to hold in one slot.
#[derive(Serialize, Deserialize)]
pub struct Deposited {
    pub deposit: baton_proto::deposit::Deposit,
    /// A majority of them has flushed it.
    pub is_confirmed: bool,
}

/// The cluster's version. No row is of a later one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Format(pub Version);
