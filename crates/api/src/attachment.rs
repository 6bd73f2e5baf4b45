//! Attachments, and the migrations that move them.

use std::collections::BTreeMap;

use baton_proto::Since;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::words;

/// With the value `true`, a detach gives its host's last writes no extra time. It is no query parameter, since
/// older controllers would refuse that, and they never give any.
pub const FORCE_HEADER: &str = "baton-force";
/// Ends the reason of a detach, in its volume's history, if the wait for those writes was given up.
pub const LAST_WRITES_UNCONFIRMED: &str =
    "its host did not confirm that its last writes were saved, so those may be lost";
/// Comes just before that, if the host has block devices. Programs have been told that such writes are done.
pub const BUFFERS_AT_STAKE: &str = "its block device may have had writes buffered, and ";

/// The answer to a detach that may have lost writes which a block device had buffered. The detach is complete.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnsavedDetach {
    /// The volumes.
    pub may_have_lost_writes: Vec<String>,
}

impl crate::Event {
    /// Whether it is a detach that may have lost writes which a block device had buffered.
    pub fn is_unsaved_detach(&self) -> bool {
        let start = self.reason.strip_suffix(LAST_WRITES_UNCONFIRMED);
        start.is_some_and(|it| it.ends_with(BUFFERS_AT_STAKE))
    }
}

impl crate::History {
    /// The volume's latest detach, if that may have lost such writes.
    pub fn unsaved_detach(&self) -> Option<&crate::Event> {
        let is_detach = |it: &&crate::Event| it.change == crate::Change::Owner && it.to.is_none();
        self.events.iter().rfind(is_detach).filter(|it| it.is_unsaved_detach())
    }
}

/// The most disks in one attachment.
pub const DISKS_MAX: usize = 32;

/// Each volume's NBD URI: `nbd+unix:///VOLUME?socket=PATH`. With vhost-user-blk, the path of its socket.
pub type Exports = BTreeMap<String, String>;

pub fn uri(volume: &str, socket: &str) -> String {
    format!("nbd+unix:///{volume}?socket={socket}")
}

/// The path of an export's socket.
pub fn socket_of(export: &str) -> Option<&str> {
    let in_uri = export.split_once("?socket=").map(|(_, socket)| socket);
    in_uri.or(export.starts_with('/').then_some(export))
}

words! {
    /// How a hypervisor reaches an attachment's disks.
    #[derive(Default)]
    FrontEnd {
        #[default]
        Nbd = "nbd",
        /// It needs cluster version 21, and a guest whose memory is shared.
        VhostUserBlk = "vhost-user-blk",
    }
}

impl FrontEnd {
    fn is_nbd(&self) -> bool {
        *self == Self::Nbd
    }
}

impl From<FrontEnd> for baton_proto::FrontEnd {
    fn from(it: FrontEnd) -> Self {
        if it.is_nbd() { Self::Nbd } else { Self::VhostUserBlk }
    }
}

impl From<baton_proto::FrontEnd> for FrontEnd {
    fn from(it: baton_proto::FrontEnd) -> Self {
        if it == Self::Nbd.into() { Self::Nbd } else { Self::VhostUserBlk }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewAttachment {
    /// The VM's name.
    pub name: String,
    pub host: String,
    /// The first is the lead volume.
    pub volumes: Vec<String>,
    /// It stays for the attachment's life, through its migrations.
    #[serde(default, skip_serializing_if = "FrontEnd::is_nbd")]
    pub front_end: FrontEnd,
}

/// One VM's volumes on one host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    pub name: String,
    /// The latest under which its host owns any of its volumes. No other attachment has the same.
    pub generation: u64,
    /// Unlike `generation`, it also changes when a migration is aborted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    pub host: String,
    pub volumes: Vec<String>,
    /// Where the guest is to find each volume. A volume keeps its slot while it is attached, and one
    /// that is added gets the slot that it had before, or else one that no volume has had. Once 23 have
    /// been used, it gets the one that has been free for longest.
    #[serde(default)]
    pub slots: BTreeMap<String, u8>,
    /// The serial number that the guest is to see for each volume: its name, or if that is over 20 characters,
    /// its start and a checksum. A volume that was attached before cluster version 19 has none.
    #[serde(default)]
    pub serials: BTreeMap<String, String>,
    /// The discard granularity that the guest is to see for each volume, in bytes. A trim of less can need
    /// room. A volume that was attached before cluster version 21 has none.
    #[serde(default)]
    pub discard_granularities: BTreeMap<String, u32>,
    #[serde(default)]
    pub front_end: FrontEnd,
    /// Each volume's NBD URI on `host`, or the path of its vhost-user socket.
    #[schema(value_type = BTreeMap<String, String>)]
    pub exports: Exports,
    /// The migration that is open, or switched and not yet finished.
    pub migration: Option<String>,
    /// Empty unless it was made one volume at a time.
    #[serde(default)]
    pub connections: Vec<Connection>,
    /// Only in a list: its volumes could not be asked, and the switch may have happened since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// Only in the answer to a disk's removal: that volume, if writes which its block device had buffered may be lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub may_have_lost_writes: Vec<String>,
}

/// A VM's use of one volume on one host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Connection {
    pub name: String,
    pub volume: String,
    pub host: String,
    /// A migration has ended on the other host, so its export is gone for good.
    pub is_closed: bool,
    /// Tells it from others of its name. One from before cluster version 20 has none, which counts as 0.
    #[serde(default, skip_serializing_if = "Since::is_none")]
    #[schema(value_type = Option<u64>)]
    pub id: Since<20, Option<u64>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewConnection {
    /// One that this volume has never had, so that a late call can't end the wrong connection.
    pub name: String,
    /// The VM's name.
    pub attachment: String,
    pub host: String,
    /// Ask for a block device too. The host's agent must have `devices` set.
    #[serde(default)]
    pub device: bool,
    /// As for a migration, if this connection begins one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_writes: Option<bool>,
}

/// Where a connection's volume is on its host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Connected {
    /// An NBD URI.
    pub export: String,
    /// The path of a link to its block device, if that was asked for.
    pub device: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewMigration {
    pub id: String,
    pub attachment: String,
    /// The destination host.
    pub to: String,
    /// Whether the destination's writes wait until the source has let go of the guest, or for `switch` or
    /// `finish`. They do by default. Say `false` only if the destination stays
    /// paused until you know that the source will not run again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_writes: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Migration {
    pub id: String,
    pub attachment: String,
    pub from: String,
    pub to: String,
    /// The one that the destination is offered. No other migration has the same.
    pub generation: u64,
    pub state: MigrationState,
    /// Whether it was begun with a hold.
    #[serde(default)]
    pub hold_writes: bool,
    /// The destination's writes wait just now, since the source has yet to let go. `switch` or `finish`
    /// lets them go on, and `abort` fails them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held: bool,
    /// Each volume's NBD URI on the destination.
    #[schema(value_type = BTreeMap<String, String>)]
    pub exports: Exports,
    /// Only in a list: its volumes could not be asked, and the switch may have happened since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
}

words! {
    MigrationState {
        /// Both hosts may read, and the source may write.
        Open = "open",
        /// The destination owns the volumes.
        Switched = "switched",
        Finished = "finished",
        Aborted = "aborted",
        /// It is over, and the VM is detached. Every disk was salvaged while it was open, so
        /// nothing says any more whether it had switched.
        Unknown = "unknown",
    }
}

/// Whether a command has made this attachment for its own copying, and so it is no VM.
pub fn is_scaffolding(attachment: &str) -> bool {
    const KINDS: [&str; 4] =
        ["unfinished-import", "unfinished-export", "unfinished-restore", "standby"];
    attachment.rsplit_once('-').is_some_and(|(kind, random)| {
        KINDS.contains(&kind) && random.len() == 16 && u64::from_str_radix(random, 16).is_ok()
    })
}

/// Whether this names a restore or an import, which is the creator of its volumes and their attachment.
pub fn is_filler(name: &str) -> bool {
    is_scaffolding(name) && !is_standbys(name) && !name.starts_with("unfinished-export-")
}

/// Whether this names the attachment of an export, which only reads its volume.
pub fn is_exporter(name: &str) -> bool {
    is_scaffolding(name) && name.starts_with("unfinished-export-")
}

/// Before version 21, only a filler's volumes can be marked as unfinished. This one stands for a VM that
/// fills its own new disks, and so may attach them.
pub fn filler_for_vm(vm: &str) -> String {
    format!("unfinished-import-{:016x}", baton_proto::checksum(vm.as_bytes()))
}

pub const FINISH_PREFIX: &str = "finished.";

/// A controller of release 0.3.0 can't take a filler's mark off a volume. So the filler leaves a snapshot
/// of this name, by which a later release does.
pub fn finish_snapshot(filler: &str, volume_id: u64) -> String {
    format!("{FINISH_PREFIX}{filler}.{volume_id}")
}

pub const STANDBY_PREFIX: &str = "standby-";

/// Whether this names a standby's id, or the attachment and the snapshot of one of its updates.
pub fn is_standbys(name: &str) -> bool {
    name.starts_with(STANDBY_PREFIX) && is_scaffolding(name)
}

/// From the history of a standby's volume: the generation up to which its last writer is known, and
/// whether that was a VM. An event's reason ends with its attachment's or snapshot's name.
pub fn last_writer(history: &[crate::Event]) -> Option<(u64, bool)> {
    let owners = history.iter().filter(|it| it.change == crate::Change::Owner);
    let (written, is_vm) = owners
        .clone()
        .filter_map(|it| Some((it.number, it.reason.rsplit(' ').next()?)))
        .filter(|(_, name)| is_standbys(name) || !is_scaffolding(name))
        .map(|(generation, name)| (generation, !is_standbys(name)))
        .max()?;
    // Later owners have only read, but a rebuild of the catalog may have forgotten some.
    let known = owners.map(|it| it.number).filter(|&it| it < written + baton_proto::ERA_BUMP);
    Some((known.max()?, is_vm))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WrittenDisks {
    /// Those that were written while the call watched them. One that can't be asked is left out.
    pub volumes: Vec<String>,
}
