//! What controllers and members say to each other. No I/O ever waits for any of it.
//!
//! Commands are safe to repeat. [`gateway`](crate::gateway) says how they get there.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::activity::Activity;
use crate::deposit::{DepositCommand, Receipt, SignedDeposit};
use crate::health::{Diagnosis, Verdict};
use crate::peer::Health;
use crate::roster::{Register, RosterCommand, SignedRoster};
use crate::{
    BootId, Build, DiskId, Epoch, Extents, Generation, Grant, Identity, Mark, NodeId, ReplicaId,
    Salvaged, ShardId, Since, SnapshotId, State, Time, VolumeCopy, VolumeId,
};

/// Stands for the version of a deleted volume's placement, and so is later than any real one.
/// The era of the catalog that has the deletion is added to it.
pub const DELETED: u64 = 1 << 63;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminMessage {
    /// From a node, first on each connection to a controller.
    NodeJoins {
        rack: String,
        shards: u16,
        /// How many of them, counted from the last, are to be emptied, since `cores` was lowered.
        retiring: u16,
        /// As in [`Listing`].
        address: SocketAddr,
        catalog: Option<CatalogMark>,
        /// A node that has one joins again once the cluster's version can carry it.
        zone: Since<21, Option<String>>,
    },
    /// From a host agent, first on each connection to a controller: all that it exports.
    HostJoins {
        generations: Vec<Generation>,
        /// Some are still as it read them from its folder, which may have gone back.
        may_be_old: bool,
    },
    /// From a controller: where shards listen. It adds to what the member knows.
    /// From a shard it is hearsay, which counts only while no controller is heard.
    Directory(Vec<Listing>),
    /// From a controller: those that are shut out for good. It adds to what the member knows.
    Revoked(Vec<Revocation>),
    /// From a shard, every second.
    Report(Box<Report>),
    /// The answer to a report that has no mark: the highest that the catalog remembers for that
    /// disk, for the shard to check its disk against. It also answers [`Report::unwitnessed`].
    Witness {
        boot: BootId,
        disk: DiskId,
        mark: Option<Mark>,
        /// The last entry that each of those volumes has applied. It is empty only from a controller of
        /// release 0.2.0 or earlier, which would never answer for them.
        #[serde(rename = "placed")]
        progress: Vec<(VolumeId, crate::Index)>,
        /// The same, for volumes with a shard that the controller has not heard.
        partial: Since<20, Vec<(VolumeId, Progress)>>,
    },
    Command {
        tag: u64,
        command: Command,
    },
    Done {
        tag: u64,
        result: Result<Done, CommandError>,
    },
    /// From a host agent, every second in which it has answered its VMs.
    Latencies(Latencies),
    /// From a controller to a shard: the [histories](crate::v18) that are over.
    Salvaged(Vec<Salvaged>),
    /// From a node, as its first shard, every second for as long as it waits for approval.
    WantsWriteOff(WriteOff),
    /// From a controller, for as long as it is fit to be a gateway.
    Heartbeat,
    /// From a member, before all else on each connection to a controller, and after each change:
    /// the certificates that are on its disk.
    Holds(Certificates),
    /// From a controller: certificates to use from now on.
    Certify(Certificates),
    /// From a member, on each connection to a controller, and when its version rises.
    Runs(Build),
    /// From a controller to a node, whose last one it has checked: the mark to remember instead.
    CatalogMark(CatalogMark),
    /// From a controller: the member has been told of every revocation, and will be of later ones.
    Welcomed,
    /// From a host that searches for a volume, to a shard, which answers with its `Directory`.
    WantsDirectory,
    /// From a controller, ahead of each `Revoked`. A shard shows it to whoever connects.
    Revocations(Box<SignedRevocations>),
    /// From a controller to a node, which may have been away when it was asked to save this. It is
    /// sent only once the nodes have shown that the catalog lacks no confirmed change.
    Roster(Box<SignedRoster>),
    /// From a controller: the roster's [shut-outs](crate::roster::Roster::shut_outs). A shard shows
    /// them to whoever connects. Version 18 has `Revoked` and `Revocations` instead.
    ShutOuts(Box<SignedRoster>),
    /// From a host agent, every second while it has any: the attachments whose guests an I/O error has paused.
    /// Those that are [`SUPERSEDED`] or [`ARRIVED_PAUSED`] are among them.
    PausedGuests(Vec<String>),
}

impl AdminMessage {
    pub fn witness(to: &Report, mark: Option<Mark>, mut found: Vec<(VolumeId, Progress)>) -> Self {
        let complete = found.extract_if(.., |(_, it)| it.unheard.is_empty());
        let mut progress = Vec::from_iter(complete.map(|(volume, it)| (volume, it.applied)));
        if progress.is_empty() {
            // No volume has this id.
            progress.push((VolumeId(0), 0));
        }
        Self::Witness { boot: to.boot, disk: to.disk, mark, progress, partial: Since(found) }
    }
}

/// How far a controller has found a volume to have come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The last entry that the latest copy has applied.
    pub applied: crate::Index,
    /// The shards that did not answer, and may have a later copy.
    pub unheard: Vec<ShardId>,
}

/// A member that is shut out, or just one of its keys, which another has replaced.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Revocation {
    pub member: Identity,
    /// The key's fingerprint. `None` stands for every key.
    pub key: Option<u128>,
}

impl From<Identity> for Revocation {
    fn from(member: Identity) -> Self {
        Self { member, key: None }
    }
}

/// Proves to a member that has missed them that a controller has made these revocations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRevocations {
    pub members: Vec<Revocation>,
    /// The signer's, as in [`Certificates`].
    pub chain: String,
    pub signature: Vec<u8>,
}

/// How far the catalog was once seen to have come. One that turns out to hold less than a mark is
/// empty, or has been restored from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogMark {
    /// 0 until the catalog is rebuilt. Each rebuild raises it, and ids are given out above it.
    pub era: u64,
    /// One run of one controller, drawn at random.
    pub run: u64,
    /// How often that run had written to the catalog.
    pub commits: u64,
}

/// What a node remembers of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recollection {
    pub mark: Option<CatalogMark>,
    /// Its own is among them.
    pub nodes: Vec<Listing>,
    pub revoked: Vec<Identity>,
    /// The fingerprints of keys that have been replaced.
    pub replaced: Vec<(Identity, u128)>,
}

/// A shard's replica of a volume, or a remnant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldCopy {
    pub volume: VolumeId,
    #[serde(rename = "is_set_aside")]
    pub is_remnant: bool,
    pub state: State,
}

/// A copy as a rebuild of the catalog needs it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedCopy {
    pub volume: VolumeId,
    pub id: ReplicaId,
    /// It runs: it is neither a remnant, nor in quarantine.
    pub is_member: bool,
    pub is_remnant: bool,
    /// As of the last entry of its log, which may not be committed.
    pub state: State,
    /// As of the last entry that it has applied.
    pub applied_members: Vec<crate::Member>,
    /// The last entry after that which may change what a catalog holds.
    pub unapplied_fact: Option<crate::Stamp>,
}

/// One of a host's exports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldExport {
    /// Or the snapshot's name, after [`Self::OF_SNAPSHOT`].
    pub attachment: String,
    pub generation: Generation,
    pub socket: String,
    pub volumes: Vec<VolumeId>,
    /// As in [`Export`].
    pub holds_writes: crate::Since<19, bool>,
}

impl HeldExport {
    /// No name has a slash.
    pub const OF_SNAPSHOT: &str = "snapshot/";

    pub fn is_of_snapshot(&self) -> bool {
        self.attachment.starts_with(Self::OF_SNAPSHOT)
    }
}

/// The public part of a member's credentials, in PEM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificates {
    /// The member's own, and then any that links it to the previous authority.
    pub chain: String,
    /// The authorities that it accepts, the newest first.
    pub trusted: String,
}

/// A node's request to give up data that it can't read: a drive's, or a whole shard's. That data may
/// be intact, and the last copy. So the node overwrites none of it until a controller has found its
/// volumes whole elsewhere, or an operator approves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteOff {
    /// Changes with what is at stake, so that a late approval gives up nothing else.
    pub id: u64,
    /// For the operator.
    pub what: String,
    /// From a node that has yet to start, and so can't be asked: all the volumes that it holds. `None`
    /// if a drive that may return has the rest of a log, or if it has a remnant.
    pub held: Option<Vec<HeldReplica>>,
    /// A node that has yet to start lacks part of a log, or an entry's data. Without that, the shard
    /// takes a new identity, and its replicas vote no more.
    #[serde(rename = "is_list_partial")]
    pub may_cost_votes: bool,
    /// The node has found no trace of an earlier run. If the catalog has none either, nothing is given up.
    pub may_be_new: Since<21, bool>,
}

/// A replica on a node that waits for a write-off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldReplica {
    pub volume: VolumeId,
    pub salvages: u16,
    /// The last entry whose data the write-off may give up.
    pub at_stake: crate::Stamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub node: NodeId,
    pub node_name: String,
    /// Where its first shard listens. The others have the ports that follow.
    pub address: SocketAddr,
    pub site: Site,
}

/// The rest of a node's row in the catalog, which others keep in case that is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// `RACK`, or from version 21 `ZONE/RACK`. The roster's file and its signature have no version, and
    /// so can take no new field.
    #[serde(rename = "rack")]
    path: String,
    pub shards: u16,
    pub mode: NodeMode,
}

impl Site {
    pub fn new(zone: &Zone, rack: &str, shards: u16, mode: NodeMode) -> Self {
        let path = match zone {
            Zone::None => rack.into(),
            Zone::Named(zone) => format!("{zone}/{rack}"),
            Zone::Missing => format!("/{rack}"),
        };
        Self { path, shards, mode }
    }

    pub fn rack(&self) -> &str {
        self.path.split_once('/').map_or(&self.path, |(_, rack)| rack)
    }

    pub fn zone(&self) -> Zone {
        match self.path.split_once('/') {
            None => Zone::None,
            Some(("", _)) => Zone::Missing,
            Some((zone, _)) => Zone::Named(zone.into()),
        }
    }
}

/// A node's zone, as the cluster knows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Zone {
    /// While such a node is to stay, volumes are not kept in three zones.
    #[default]
    None,
    Named(String),
    /// It named none, though volumes were being kept in three zones. They still are, so it takes no replicas.
    Missing,
}

impl Zone {
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Named(name) => Some(name),
            Self::None | Self::Missing => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeMode {
    #[default]
    Active,
    Draining,
    Removing,
    Removed,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// By the shard's own clock.
    pub sent: Time,
    pub boot: BootId,
    pub disk: DiskId,
    /// The flushed position, once the shard has checked its disk against the catalog's mark.
    pub mark: Option<Mark>,
    pub health: Health,
    pub verdict: Verdict,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// A drive has had one of its operations for over a second.
    pub waits_for_drive: bool,
    pub replicas: u32,
    /// Those of them that are targets, and in touch with a majority.
    pub targets: u32,
    /// The snapshots that those targets have, and how many of them are being filled from one.
    pub snapshots: u32,
    pub filling: u32,
    /// The highest id that has data here. A catalog that has gone back in time must not reuse it.
    pub last_volume: VolumeId,
    /// Likewise, the highest generation that any volume here has seen.
    pub last_generation: Generation,
    pub activity: Activity,
    /// Targets here that have a replica which is not current.
    pub degraded: Sample,
    /// Replicas here that know of no working target.
    pub leaderless: Sample,
    /// Replicas here that may have lost writes in a reboot, and whose volumes wait for a member
    /// that is away and could tell.
    pub in_doubt: Sample,
    /// Replicas here that have rebooted beside a voter whose disk is gone, and wait for a controller to
    /// say how far their volumes have come.
    #[serde(rename = "alone")]
    pub unwitnessed: Sample,
    /// Data kept from a former identity of this disk, which no member uses now.
    pub quarantined: Sample,
    /// Targets here with blocks that no replica can read.
    pub unreadable: Sample,
    /// Targets here whose placed members are all current voters, and yet not all whole, and not just for a fill.
    pub lacking: Sample,
    /// Replicas here that have long been unable to get the rest of their origins.
    pub stalled_fills: Sample,
    /// Volumes with a [remnant](crate::Remnant) here.
    #[serde(rename = "set_aside")]
    pub remnants: Sample,
    /// Extents that replicas here have yet to fetch.
    #[serde(rename = "flawed_extents")]
    pub incomplete_extents: u64,
    /// How many they have lately repaired in a second.
    pub repairs_per_s: u32,
    /// The replicas here that have become targets since a controller was last told.
    pub takeovers: Vec<Takeover>,
    /// The node's, which its first shard reports.
    pub drives: Vec<DriveReport>,
    /// Each of its `targets`.
    pub served: Since<19, Vec<Served>>,
    pub room: Since<19, Option<crate::room::RoomReport>>,
    /// Those of `in_doubt` that wait for a member which has been frozen or erased.
    pub in_doubt_for_good: Since<19, Sample>,
    /// The shards that some of `in_doubt` wait for, which run and can't flush.
    pub stuck_peers: Since<19, std::collections::BTreeSet<ShardId>>,
    pub awaited_voters: Since<19, Vec<AwaitedVoter>>,
    /// The peers that are away, each with for how many seconds. A controller that restarts goes by it.
    pub missed: Since<19, Vec<(ShardId, u64)>>,
}

/// A shard with members that are each one of a volume's only two voters, and are down or lost. The
/// member that each volume had demoted is back, and gets that vote at an operator's word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AwaitedVoter {
    pub shard: ShardId,
    /// The shard runs, with another disk; or has frozen or erased them.
    pub is_lost: bool,
    /// The reporter's own copies are not whole, or are in doubt.
    pub may_have_last_copy: bool,
    pub members: Vec<(VolumeId, ReplicaId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Served {
    pub volume: VolumeId,
    pub snapshots: u32,
    pub is_filling: bool,
    /// The room that a whole copy takes.
    pub footprint_bytes: u64,
    /// The part of that which it shares with other clones.
    pub base: Since<20, Option<crate::Base>>,
}

/// A time by a shard's own clock, which means nothing in another boot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub boot: BootId,
    pub time: Time,
}

impl Moment {
    const LIFE: Duration = Duration::from_secs(3);

    pub fn is_stale_at(self, now: Self) -> bool {
        self.boot != now.boot || now.time - self.time > Self::LIFE
    }
}

impl Report {
    pub fn add_served(&mut self, served: Served) {
        self.targets += 1;
        self.snapshots += served.snapshots;
        self.filling += u32::from(served.is_filling);
        self.served.0.push(served);
    }

    pub fn add_awaited_voter(&mut self, new: AwaitedVoter) {
        let kind = |it: &AwaitedVoter| (it.shard, it.is_lost, it.may_have_last_copy);
        match self.awaited_voters.0.iter_mut().find(|it| kind(it) == kind(&new)) {
            Some(awaited) => awaited.members.extend(new.members),
            None => self.awaited_voters.0.push(new),
        }
    }

    pub fn bases(&self) -> impl Iterator<Item = crate::BaseId> {
        self.room.0.iter().flat_map(|it| &it.bases.0).copied()
    }

    pub fn moment(&self) -> Moment {
        Moment { boot: self.boot, time: self.sent }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DriveReport {
    pub path: String,
    pub state: DriveState,
    /// Why it could not be opened, or can't grow.
    pub problem: Option<String>,
    pub used_bytes: u64,
    pub log_bytes: u64,
    pub capacity_bytes: u64,
    /// The mean, over its latest operations.
    pub latency_us: u64,
    /// Operations that have failed since it was opened.
    pub errors: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriveState {
    Active,
    Draining,
    Drained,
    /// Its latest operations have all failed, but it has not been given up.
    Failing,
    Failed,
}

/// A drive is named by its path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DriveCommand {
    List,
    Add(String),
    Drain(String),
    Undrain(String),
    Remove(String),
    /// Approves the [`WriteOff`] with this id, if the node still wants it.
    WriteOff(u64),
    /// As `Add`, unless that would empty the drive.
    AddBlank(String),
}

/// How long VMs have waited: times in microseconds, each with how many requests took about that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    pub reads: Vec<(u32, u32)>,
    pub writes: Vec<(u32, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Takeover {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub cause: Cause,
}

/// Why a replica stood for target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    #[default]
    HandedOver,
    Founded,
    TargetLost,
    TargetRestarted,
    TargetSick(ShardId, Diagnosis),
    /// It had itself restarted, or the target had stepped down.
    NoTarget,
}

/// How many of a shard's volumes are of some kind, and which.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub count: u32,
    pub first: Vec<VolumeId>,
}

impl Sample {
    /// More than a shard is meant to hold. It keeps a report within a frame.
    const FIRST_MAX: usize = 1 << 16;

    pub fn add(&mut self, volume: VolumeId) {
        self.count += 1;
        if self.first.len() < Self::FIRST_MAX {
            self.first.push(volume);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// To a shard: create its replica of a new volume. Every copy of this command must carry the
    /// same state, so the catalog remembers the volume's first members, its founders. It is enough
    /// for two of them to obey, since either can then set up the third. A clone has yet
    /// to be filled with the extents of its origin that hold data, and will then take `footprint_bytes`.
    Create {
        volume: VolumeId,
        state: Box<State>,
        unfilled: Extents,
        footprint_bytes: crate::Since<19, Option<u64>>,
    },
    /// To a shard: erase the volume, which has been deleted or has all its replicas elsewhere.
    /// `as_of` is the version of the placement that says so. If a later placement has put a replica
    /// here again, the command is stale and does nothing.
    /// `salvages` says whose placement that is: a replica of an earlier history is frozen, and
    /// one of a later history stays. Only from [`DELETED`] on does every copy go.
    Remove { volume: VolumeId, salvages: u16, as_of: u64 },
    /// To a shard: the volumes that it holds after this one, in order, a page at a time.
    List { after: VolumeId },
    /// Unused.
    Salvage { volume: VolumeId, report: Moment, salvage: Box<crate::v18::Salvage> },
    /// To a shard: describe what it holds of the volume.
    Copies { volume: VolumeId },
    /// To a shard: erase a remnant. A replica is never erased by this.
    Discard { volume: VolumeId, copy: ReplicaId },
    /// To a host: serve this attachment, or take in new sizes, disks and limits. It is answered
    /// once the exports would survive a restart and their sessions are open.
    Export(Box<Export>),
    /// To a host: close that generation's exports for good.
    Unexport { generation: Generation },
    /// To a host: the generations that it exports.
    Exports,
    /// To the host that owns these disks: put a marker in each one's stream of writes, at one
    /// instant. It is answered once each has landed or never will; the volumes can tell which.
    Mark { snapshot: SnapshotId, disks: Vec<(VolumeId, Generation)> },
    /// To a node, through any shard's driver. It is answered with the drives as they then are.
    Drive(DriveCommand),
    /// To a node, as any of its shards: its [`CatalogMark`].
    CatalogMark,
    /// To a node, as any of its shards: its [`Recollection`].
    Recollect,
    /// To a shard: its copies of the volumes after this one, in order, a page at a time.
    HeldCopies { after: VolumeId },
    /// To a shard: likewise, the [tombstones](Deletion::tombstone) of the deletions that it knows.
    Deleted { after: VolumeId },
    /// To a shard of a volume that has ended: remember this for a rebuild. It erases nothing.
    NoteDeletion { deletion: Deletion, era: u64 },
    /// To a shard: a rebuild of version 18 has undone this. It erased a replica with an id up to this.
    ForgetDeletion { deletion: Deletion, up_to: ReplicaId },
    /// To a shard: the highest mark that it has seen on each other disk.
    Marks,
    /// To a node, from a controller of version 18: the salvages that it knows, a page at a time.
    Salvaged { after: VolumeId },
    /// To a host: all of its exports.
    HeldExports,
    /// To a host that presents block devices: the path of an exported volume's, once it is usable.
    Device { generation: Generation, volume: String },
    /// To a shard, in this run alone: let the volumes that it reports as in doubt go on, without the
    /// members that they wait for. It is answered with the first few.
    TrustDisk { boot: BootId },
    /// Unused.
    Shun(crate::Salvaged),
    /// To a node, as any of its shards: whether it has this revocation on its disk.
    HasRevoked(Identity),
    /// To a shard: make a remnant of this copy. Its group loses that member. The command names the
    /// shard's latest report, and is refused once that is stale: the group may be at work again.
    Freeze { volume: VolumeId, copy: ReplicaId, report: Moment },
    /// To a shard: its remnants of the volume.
    Remnants { volume: VolumeId },
    /// To a shard: change the pins, labels or snapshots of a remnant. A clone's pin is answered with the extents that
    /// may hold data.
    Amend { volume: VolumeId, copy: ReplicaId, record: crate::Record },
    /// To a host: what its hypervisor says now of this export's guest.
    Whereabouts { generation: Generation },
    /// To a node, as any of its shards. It is answered once its register is flushed.
    Roster(RosterCommand),
    /// To a shard: keep room for its replica of the volume to grow to this size, by a fill that is
    /// about to begin. It is answered with [`Done::Lacks`]. A size of 0 gives the room back.
    /// The clones of one base need that room only once.
    Reserve { volume: VolumeId, bytes: u64, base: Option<crate::BaseId> },
    /// To a shard: like `HeldCopies`, with all of each log.
    Inventory { after: VolumeId },
    /// To a shard: the highest member of the volume that it has erased.
    LastErased { volume: VolumeId },
    /// To a host, before a detach. It is answered once the writes are done that the disk's clients
    /// have left behind them.
    FinishWrites { volume: VolumeId, generation: Generation },
    /// To a shard: how much room a clone of a remnant's head or snapshot would take.
    GrowthByClone { volume: VolumeId, copy: ReplicaId, snapshot: crate::SnapshotId },
    /// To a shard that reports an [`AwaitedVoter`]: an operator has given up these members for good.
    Expelled(Vec<(VolumeId, ReplicaId)>),
    /// To a host: what its VMs' disks have done lately. Idle ones are left out.
    Usage(crate::usage::Grouping),
    /// To a host: what it knows of where this VM's requests wait.
    Waits { attachment: String },
    /// To a host: hang up on the disk's clients that were told a smaller size than it has now.
    Reconnect { volume: VolumeId, generation: Generation },
    /// To a node, as any of its shards.
    Deposit(DepositCommand),
    /// To a shard or a host: whether that shard has returned a [`Probe`](crate::Probe) that was sent
    /// within this time. If not, it is sent another. Since version 20.
    Probe { shard: ShardId, within_us: u64 },
    /// To a host: end these, of the block devices that no export has claimed since its agent started,
    /// and list the rest. Each is a generation, and a volume's name. Since version 20.
    StrayDevices { over: Vec<(Generation, String)> },
    /// To a node, as any of its shards. It is answered once the mark is flushed. Since version 21.
    FlushCatalogMark(CatalogMark),
    /// To a node, as any of its shards: the marks that it has flushed. Since version 21.
    FlushedCatalogMarks,
    /// To a shard: like `Copies`, but its replica counts as being verified until it has been read through.
    /// That begins with the first of these commands for each `cause`. Since version 21.
    Reread { volume: VolumeId, cause: u64 },
    /// To a shard: what its replicas in doubt have yet to hear from this node, a page at a time. Since version 21.
    OpenQuestions { to: NodeId, after: VolumeId },
    /// To a node that can't start. It leaves out those that its drives can't answer. Since version 21.
    AnswerQuestions(Vec<crate::relay::Question>),
    /// To the shard that asked. Since version 21.
    TakeAnswers(Vec<crate::relay::Answer>),
    /// To a migration's destination. It fails if a guest may be using that export. Since version 21.
    CheckVacant { generation: Generation },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Done {
    Ok,
    Volumes(Vec<VolumeId>),
    Copies(Vec<VolumeCopy>),
    Generations(Vec<Generation>),
    /// The path of the socket that serves each of the attachment's volumes by name.
    Exported {
        socket: String,
    },
    Drives(Vec<DriveReport>),
    CatalogMark(Option<CatalogMark>),
    Recollection(Recollection),
    HeldCopies(Vec<HeldCopy>),
    Marks(Vec<(DiskId, Mark)>),
    Salvaged(Vec<Salvaged>),
    HeldExports(Vec<HeldExport>),
    Device {
        path: String,
    },
    /// A deleted volume's replica is gone. These are the shards of the members that it knew of.
    Deleted(Vec<ShardId>),
    /// Each with the era of the latest catalog that has sent it.
    Tombstones(Vec<(VolumeId, u64)>),
    Saved(bool),
    Remnants(Vec<crate::Remnant>),
    Extents(Extents),
    Whereabouts(Whereabouts),
    Register(Box<Register>),
    /// The bytes that the node lacks for a reservation, or 0 if that has been made.
    Lacks(u64),
    Inventory {
        disk: DiskId,
        copies: Vec<LoggedCopy>,
    },
    LastErased(ReplicaId),
    /// In bytes, for each replica.
    Growth(u64),
    Usage(Vec<crate::usage::Usage>),
    Waits(Vec<crate::usage::DiskWaits>),
    Receipts(std::collections::BTreeMap<u16, Receipt>),
    Deposit(Option<Box<SignedDeposit>>),
    Reaches(bool),
    StrayDevices(Vec<(Generation, String)>),
    CatalogMarks(Vec<CatalogMark>),
    Questions(Vec<crate::relay::Question>),
    Answers(Vec<crate::relay::Answer>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    #[error("the shard has another disk than the one named")]
    WrongDisk,
    #[error("there is no such replica on this shard")]
    NoReplica,
    #[error("the generation has been fenced")]
    Fenced,
    #[error("this member does not take that command")]
    Unsupported,
    #[error("{0}")]
    Failed(String),
    #[error("the command came too late, and was not carried out")]
    Late,
    #[error("the node has no such drive")]
    NoDrive,
    /// Trying again will not help.
    #[error("{0}")]
    Refused(String),
    #[error("the drive is not blank")]
    NotBlank,
}

/// Comes before the name of an attachment that another machine has served under its host's name. That host refuses its
/// writes, and answers a [`Command::CheckVacant`] with [`CommandError::Refused`]. No name has these characters.
pub const SUPERSEDED: &str = "(superseded) ";

/// Comes before the name of one whose guest is paused, and has never written on that host. Only its last host knew why.
pub const ARRIVED_PAUSED: &str = "(arrived paused) ";

/// What a migration's source knows of its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
    /// It has migrated, or is in post-copy.
    Left,
    /// It runs there, is paused there, or has ended there.
    Stayed,
    /// The hypervisor is absent or down, or knows of no such guest.
    Unknown,
    /// As `Unknown`. Only agents of 0.2.0 say it.
    NoHypervisor,
}

/// One VM's volumes on one host, under one generation; or one snapshot's, under a pin's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Export {
    /// Or the snapshot's name.
    pub attachment: String,
    pub grant: Grant,
    /// Every claim is known to be committed, so the first write need not make them.
    pub claimed: bool,
    /// A hold of version 18, which no log has: until it is claimed, a write waits, and makes no claim.
    pub holds_writes: bool,
    /// The first is the lead volume.
    pub volumes: Vec<ExportedVolume>,
    pub snapshot: Option<ExportedSnapshot>,
}

/// Makes an export read-only, with no session and no claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportedSnapshot {
    /// The name of the earlier snapshot with which the pin compares it.
    pub since: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExportedVolume {
    pub id: VolumeId,
    pub name: String,
    pub size_blocks: u64,
    /// Where its replicas are, the likeliest target first.
    pub shards: Vec<ShardId>,
    pub limits: Limits,
    /// Rises with each change of those, so that a late export undoes none.
    pub limits_version: u64,
    /// How often it is known to have been salvaged. No target of an earlier history may serve it.
    pub salvages: u16,
    /// `None` if it is served over NBD alone.
    #[serde(default)]
    pub vhost_user: crate::Since<21, Option<crate::VhostUserDisk>>,
    #[serde(default)]
    pub overhang: crate::Overhang,
}

impl ExportedVolume {
    pub fn size_bytes(&self) -> u64 {
        crate::in_bytes(self.size_blocks, self.overhang)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    pub iops: Option<u64>,
    pub bytes_per_s: Option<u64>,
}

/// What a shard can be told has been deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deletion {
    Volume(VolumeId),
    /// The volume is kept only for its snapshots and clones.
    Name(VolumeId),
    Snapshot(SnapshotId),
    /// The volume to which this one has lost its name in a salvage, and which may have been the last to
    /// know of that. Since version 19.
    SuccessorOf(VolumeId),
}

impl Deletion {
    /// Ids are below 2^48. A store uses the ranges just above that for remnants.
    const SUCCESSORS: u64 = 0xfffd << 48;
    const NAMES: u64 = 0xfffe << 48;
    const SNAPSHOTS: u64 = 0xffff << 48;

    /// The id under which a store keeps it, among its volumes' tombstones.
    pub fn tombstone(self) -> VolumeId {
        match self {
            Self::Volume(id) => id,
            Self::SuccessorOf(id) => VolumeId(Self::SUCCESSORS.saturating_add(id.0)),
            Self::Name(id) => VolumeId(Self::NAMES.saturating_add(id.0)),
            Self::Snapshot(id) => VolumeId(Self::SNAPSHOTS.saturating_add(id.0)),
        }
    }

    pub fn of(tombstone: VolumeId) -> Self {
        match tombstone.0 {
            id @ Self::SNAPSHOTS.. => Self::Snapshot(SnapshotId(id - Self::SNAPSHOTS)),
            id @ Self::NAMES.. => Self::Name(VolumeId(id - Self::NAMES)),
            id @ Self::SUCCESSORS.. => Self::SuccessorOf(VolumeId(id - Self::SUCCESSORS)),
            _ => Self::Volume(tombstone),
        }
    }

    /// Tells a shard that the catalog of this era has it.
    pub fn command(self, era: u64) -> Command {
        match self {
            Self::Volume(volume) => Command::Remove { volume, salvages: 0, as_of: DELETED | era },
            deletion => Command::NoteDeletion { deletion, era },
        }
    }
}
