//! Every way in which a call can fail, with what to do about it.

use baton_api::{ApiError, Code, DISKS_MAX};
use baton_net::PkiError;
use baton_plan::placement::NoPlace;
use baton_proto::admin::CommandError;
use baton_proto::limits::{BLOCK_BYTES, PINS_MAX, SNAPSHOTS_MAX, VOLUME_BLOCKS_MAX};
use baton_proto::{Identity, NAME_RULE, Refusal, Version};

use crate::waiting::Holdup;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// What a call has read is out of date. It starts again, which every call is safe to do.
pub const CONTENDED: Failure = Failure::Catalog(CatalogError::Contended);

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    #[error("the request is malformed: {0}. /v1/openapi.json describes each call")]
    Malformed(String),
    #[error("{0:?} is not a name: use {NAME_RULE}")]
    BadName(String),
    #[error(
        "{0} bytes is not a size: use a positive multiple of 512 bytes, up to {max} TiB",
        max = (VOLUME_BLOCKS_MAX * BLOCK_BYTES as u64) >> 40
    )]
    BadSize(u64),
    #[error("a clone can't be smaller than its snapshot, which has {0} bytes")]
    SmallClone(u64),
    #[error("{0} takes 1 to {DISKS_MAX} volumes, each of them once")]
    BadDisks(&'static str),
    #[error("a limit of 0 would stop all I/O: use null for no limit")]
    BadLimit,
    #[error("salvage loses acknowledged writes. {0}. To go ahead, set accept_data_loss")]
    LossNotAccepted(String),

    #[error(
        "the token is missing or wrong: send one of `admin_tokens` or `read_tokens` in the controller's \
         config, as `Authorization: Bearer TOKEN`"
    )]
    Unauthorized,
    #[error("this token may only read: use an admin token")]
    ReadOnly,
    #[error("this token {0}: get another with `baton invite`")]
    Uninvited(&'static str),

    #[error("there is no such call: /v1/openapi.json lists them")]
    NoSuchCall,
    #[error("there is no {0} named {1}: check the name against `baton {0} list`, or GET /v1/{0}s")]
    Unknown(&'static str, String),
    #[error(
        "the cluster has never met {0}, so nobody is revoked: check the role and the name against \
         `baton cert list`. To bar it all the same, give in_advance (--in-advance)"
    )]
    RevokesStranger(Identity),
    #[error("no machine named {0} has been invited, so no token is withdrawn: check the name")]
    NeverInvited(String),
    #[error("no node is in {0} {1}: check the name against `baton node list`, or GET /v1/nodes")]
    NoSuchDomain(&'static str, String),
    #[error("there is no authority {0}: GET /v1/authority gives the number")]
    NoSuchAuthority(u32),
    #[error("node {0} has no drive {1}: check the path against GET /v1/nodes/{0}/drives")]
    NoDrive(String, String),
    #[error("volume {0} is not in snapshot {1}: check it against GET /v1/snapshots/{1}")]
    NotIn(String, String),

    #[error("the {0} {1} exists, with other arguments: repeat those, or use another name")]
    Exists(&'static str, String),
    #[error(
        "the {0} {1} is not the one that this call means, or has changed, so nothing was done: look \
         at it again"
    )]
    Changed(&'static str, String),
    #[error("the cluster is no longer at the revision that this call names; look at it again")]
    ClusterChanged,
    #[error("volume {volume} is attached to {attachment}: detach it first")]
    Attached { volume: String, attachment: String },
    #[error("migration {0} of this attachment is under way: finish or abort it first")]
    Migrating(String),
    #[error(
        "the guest has written on {1} during migration {0}, and has not migrated as far as that \
         host can tell, so its copy at the destination may be stale. If it did move: `baton \
         migration switch {0}` or `baton migration finish {0}`. Otherwise destroy that copy, and run \
         `baton migration abort {0}`. A caller that keeps destinations paused until their sources \
         have stopped can connect them with `hold_writes: false`"
    )]
    GuestStayed(String, String),
    #[error(
        "host {1} has yet to say whether the guest of migration {0} has left it: try again. If that \
         host is gone for good, run `baton migration finish {0}`"
    )]
    SourceSilent(String, String),
    #[error(
        "attachment {0} may have disks that the catalog's rebuild missed: bring their nodes and its \
         host back and run `baton catalog rebuild --force`, or detach it"
    )]
    Partial(String),
    #[error("migration {0} was aborted: begin a new one")]
    Aborted(String),
    #[error(
        "migration {0} has switched: the source must not resume. Finish it; to go back, begin a \
         new one"
    )]
    AlreadySwitched(String),
    #[error(
        "it can't be told whether migration {0} had switched, since all of its disks were salvaged. \
         Resume neither guest, and boot the VM afresh"
    )]
    Untellable(String),
    #[error("the attachment is on {0} already: name another host")]
    SameHost(String),
    #[error("a volume can only grow, and this one has {0} bytes already")]
    Shrinks(u64),
    #[error("{0} is the attachment's first volume, which stays until it is detached")]
    LeadDisk(String),
    #[error("{0} stays where it is: {1}")]
    Stays(String, &'static str),
    #[error(
        "attachment {0} is on {1}: connect its other volumes to this host first, or disconnect them"
    )]
    Elsewhere(String, String),
    #[error(
        "connection {0} was closed when its VM's migration ended: delete it, and use a new name"
    )]
    Closed(String),
    #[error("attachment {0} is made of connections: add or delete one of those")]
    Connected(String),
    #[error(
        "another machine has served attachment {0} under its host's name, so its writes are refused and its \
         guest is stale: end its guests on both machines, and then delete the attachment and create it again"
    )]
    ServedElsewhere(String),
    #[error("volume {0} has too many connections: delete those that are closed")]
    TooManyConnections(String),
    #[error("{0} presents no block devices: set `devices = true` in its agent's configuration")]
    NoDevices(String),
    #[error(
        "volume {0} has a majority, and needs no salvage, unless from a remnant: name its node"
    )]
    HasMajority(String),
    #[error(
        "another salvage of volume {0} has been ordered: see what comes of that in GET \
         /v1/volumes/{0}/copies"
    )]
    OtherSalvage(String),
    #[error(
        "no such replica or copy of volume {0} is in reach: GET /v1/volumes/{0}/copies lists those that are"
    )]
    NoCopy(String),
    #[error(
        "the copy on {0} is part-built, and up to {1} MiB of the volume could not be read: bring \
         back another replica, or set accept_part_built (--accept-part-built)"
    )]
    PartBuilt(String, u64),
    #[error(
        "volume {0} is moving to three other nodes, and can be cloned once one of them has it; try \
         again, and start those nodes if they are down"
    )]
    InTransit(String),
    #[error("{0} needs the upgrade to be finalised: run `baton upgrade finalise`")]
    Unfinalised(&'static str),
    #[error(
        "host {0} is under maintenance: choose another, or run `baton host maintenance {0} off`"
    )]
    UnderMaintenance(String),
    #[error("the backup of {0} is not due, or another worker has it: take another job")]
    BackupNotDue(String),
    #[error(
        "volume {volume} is a standby's, and may be half written: run `baton standby promote \
         {standby}` first"
    )]
    Unpromoted { volume: String, standby: String },
    #[error(
        "volume {0} is unfinished: a restore, an import, a mirror or a standby has yet to fill it. Wait for that to end. If it \
         was killed, delete the volume and any attachment that it has, and run it again"
    )]
    HalfFilled(String),
    #[error(
        "volume {volume} may be half written, since standby {standby} has an update or a promotion \
         unfinished. Wait for that, or use the snapshot of its last update"
    )]
    HalfUpdated { volume: String, standby: String },
    #[error(
        "volume {0} has been salvaged, and needs a second node before it takes writes: start or add \
         one that has room, in another rack or zone. `baton volume export {0}` works meanwhile"
    )]
    NoSecondNode(String),
    #[error(
        "volume {0} has been replaced, and has no majority: bring its other nodes back, or remove or \
         revoke those that are lost"
    )]
    Dormant(String),
    #[error(
        "no such remnant of volume {0} is in reach: GET /v1/volumes/{0}/copies lists those that are, \
         and a salvage makes one"
    )]
    NoRemnant(String),
    #[error("volume {0} is still copying from that remnant: wait for that, or delete the volume")]
    RemnantInUse(String),
    #[error("volume {0} has nothing to write off: {1}")]
    NoStake(String, &'static str),
    #[error("{0}. To go ahead, set accept_data_loss (--accept-data-loss)")]
    WriteOffNotAccepted(String),
    #[error(
        "node {0} may have the last copy of data in {1}, or those volumes could not go on without it. \
         Bring their other nodes back, or run `baton node remove {0}` first. To give up that data, or \
         to shut out a hostile node at once, set accept_data_loss (--accept-data-loss)"
    )]
    RevokesLastCopies(String, String),
    #[error(
        "node {0} can't be given up yet: the other copies of {1} volumes are still being read, in case they \
         have rotted. Repeat the call. To go on at once, as for a hostile node, set accept_data_loss \
         (--accept-data-loss)"
    )]
    Rereading(String, usize),
    #[error(
        "the machine that is node {0} now may have the last copy of data in {1}, or those volumes could \
         not go on without it, and this one would shut it out. Bring it or their other nodes back, or \
         join under another name. To give up that data, set accept_data_loss (--accept-data-loss)"
    )]
    ReplacesLastCopies(String, String),
    #[error(
        "volume {0} has no majority, so its remnants may be its last copies: salvage it \
         from one, or name the copy to discard"
    )]
    LastCopies(String),
    #[error(
        "volume {volume} would lose its majority: wait until its replicas on other nodes than \
         {node} are current and in touch, and none of those is drained, full or failing{obstacles}"
    )]
    WouldLoseMajority { node: String, volume: String, obstacles: String },
    #[error(
        "host {host} reaches volume {volume} only by way of node {node}: mend its links to the \
         volume's other nodes, or move the VM to another host"
    )]
    WouldStrandHost { node: String, volume: String, host: String },
    #[error(
        "clone {clone} still fills from volume {volume}, which its node {on} reaches only by way of \
         node {node}: mend the links to the volume's other nodes, or wait until the clone is full"
    )]
    WouldStrandClone { node: String, volume: String, clone: String, on: String },
    #[error(
        "{node} has a remnant of volume {volume}, which a salvaged volume, a clone or an export still \
         reads: wait until that has its own copies, or close the export"
    )]
    RemnantIsRead { node: String, volume: String },
    #[error(
        "no other node can take the replicas of {0}: add one first, in the same rack or zone if there \
         are only three"
    )]
    Irreplaceable(String),
    #[error(
        "node {0} is being removed, and its volumes may still need it: wait until it is removed, or \
         end that with `baton node undrain {0}` and then drain it"
    )]
    BeingRemoved(String),
    #[error("{0} has been revoked: it can join only under a new name")]
    Revoked(Identity),
    #[error("{0} can't revoke itself, since it may be the last controller: call another one")]
    OwnRevocation(String),
    #[error("the id of {0} is that of {1} too: have it join under another name")]
    Collision(Identity, String),
    #[error("{0} has the id of {1}, which would be shut out too; replace the authority instead")]
    RevokesNamesake(Identity, String),
    #[error(
        "{0} holds volumes that this catalog has no record of: run `baton catalog rebuild --force`, \
         or empty the member's data folder"
    )]
    Stranger(Identity),
    #[error(
        "{0} has joined already: use another name, or set `again` (--again) to give it a new key"
    )]
    HasJoined(Identity),
    #[error("a cluster whose catalog is embedded can have no second controller: it needs etcd")]
    LoneController,
    #[error(
        "{0} is new here, and its certificate has expired or is from an earlier authority: have it \
         join with `baton invite`"
    )]
    Uncertified(Identity),
    #[error(
        "{0} has connected with another key than it joined with: `baton invite --again` if that is \
         right, and otherwise revoke it, and replace the authority"
    )]
    OtherKey(Identity),
    #[error(
        "{0} is new here, or has a new key, while a revoked controller has the authority's key: have it \
         join with `baton invite` if it is yours"
    )]
    Unlisted(Identity),
    #[error(
        "revoking a controller shuts out every key that has not joined, as those of {0}: first \
         `baton invite --again` each of them, or give --accept-data-loss if they are an intruder's"
    )]
    RevokesUnlisted(String),
    #[error(
        "a revoked controller may have the authority's key, so finalising would shut out every key that \
         has not joined, as that of {0}: first `baton invite --again`, join and restart each, or revoke \
         it if it is an intruder"
    )]
    FinalisesUnlisted(String),
    #[error(
        "{0} has connected with another key than it last joined with: start the machine that \
         joined, or `baton invite --again` the one that runs"
    )]
    EarlierKey(Identity),
    #[error("that key of {0} has been replaced, and is shut out: join with a new one")]
    ReplacedKey(Identity),
    #[error("authority {0} is still being replaced: wait for that, or retire it")]
    Replacing(u32),
    #[error("authority {0} has no successor: replace it first")]
    Unreplaced(u32),
    #[error("version {0} is unknown to {1}: upgrade every member first")]
    OlderMembers(Version, String),
    #[error("what {0} would run is unknown: start each one that is away, or remove or revoke it")]
    AbsentMembers(String),
    #[error("this build serves from version {served}, and waits to get there: {0}", served = Version::OLDEST_SERVED)]
    Waiting(Holdup),
    #[error("the cluster can't yet be taken to version {served}: {0}", served = Version::OLDEST_SERVED)]
    Unfinalisable(Holdup),
    #[error("node {0} refuses: {1}")]
    DriveRefused(String, String),
    #[error(
        "drive {0} was left untouched: it may hold data, and no node in reach has a whole copy of {1}. \
         Bring their nodes back, or add a blank drive. To empty this one all the same, set \
         accept_data_loss (--accept-data-loss)"
    )]
    EmptiesLastCopies(String, String),
    #[error(
        "drive {0} was left untouched: it may hold the only copy of a remnant of {1}. Discard that, or \
         add a blank drive. To empty this one all the same, set accept_data_loss (--accept-data-loss)"
    )]
    EmptiesRemnants(String, String),
    #[error("volumes {0} and {1} are not in one attachment: snapshot each by itself")]
    Apart(String, String),
    #[error("snapshot {snapshot} is exported on {host}: close that export first")]
    Exported { snapshot: String, host: String },
    #[error("{0} is not an earlier snapshot of the volumes of {1}: name another, or leave it out")]
    NotEarlier(String, String),
    #[error(
        "no copy of volume {1} that is in reach has snapshot {0}: bring its other nodes back, or delete it"
    )]
    SnapshotLost(String, String),
    #[error(
        "volume {0} has {SNAPSHOTS_MAX} snapshots, which is the limit: delete one. A deleted one \
         counts until no export or filling clone needs it"
    )]
    TooManySnapshots(String),
    #[error("the nodes of volume {0} are full, and {1}: add drives or nodes, or delete snapshots")]
    FullNodes(String, &'static str),
    #[error(
        "the nodes of volume {volume} are too full to copy its old blocks back, which would take up to \
         {mib} MiB more than it holds now: add drives or nodes, or delete snapshots. A revert to the \
         newest snapshot needs no room, so you can also {way_on}"
    )]
    NoRoomToRevert { volume: String, mib: u64, way_on: &'static str },
    #[error(
        "the clone needs {0} MiB on each of three nodes, and too few can spare that from their \
         guests; the nearest lacks {1} MiB: add drives or nodes, or delete volumes or snapshots"
    )]
    NoRoomToClone(u64, u64),

    #[error("the controller has too many calls waiting; try again")]
    Busy,
    #[error(
        "this controller's log is blocked, so it can't record a change: see to its reader, or call \
         another controller"
    )]
    LogBlocked,
    #[error("the caller has hung up, so nothing was done; try again")]
    HungUp,
    #[error("the {0} {1} has changed since this call began; repeat it if you still mean it")]
    Overtaken(&'static str, String),
    #[error("the catalog is being rebuilt; repeat the call")]
    Rebuilding,
    #[error(
        "a rebuild of the catalog needs every node, and these do not answer: {0}. Bring them back, and \
         repeat the call. If they are gone for good, give up their disks by naming them in `expel` \
         (--expel {0}); with `dry_run` (--dry-run) that first says what would be lost. One that runs \
         but has missed a replacement of the authority needs `baton cert issue` instead"
    )]
    AbsentNodes(String),
    #[error(
        "a rebuild of the catalog needs every node, and these run but can't say what they hold, as when \
         a drive has failed or hangs: {0}. Mend their drives, and repeat the call. If those are gone \
         for good, stop the nodes and name them in `expel` (--expel {0})"
    )]
    StuckNodes(String),
    #[error(
        "between them, the disks of {0} may have the last copies of some writes, a remnant, or a vote \
         that a volume needs. Bring those nodes \
         back if you can. To give up that data, set accept_data_loss (--accept-data-loss); with \
         `dry_run` (--dry-run) that first says what is left. If the other copies are only being \
         checked for rot, a later call needs no such word"
    )]
    ExpelsLastCopies(String),
    #[error(
        "a confirmed revocation, join or schedule may be undone, since {0} may be the only nodes that \
         saved it. Those that stay can't show that their disks have not gone back in time, as after a \
         reboot, or before an upgrade is finalised. Bring the others back if you can. To go on, set \
         accept_data_loss (--accept-data-loss), and then check `baton cert revoked`"
    )]
    ExpelsLastRosters(String),
    #[error(
        "a rebuild of the catalog needs every disk, and a drive that {0} can't read may have the last \
         copy of some volume. Bring it back, or give it up with `baton node drive write-off`, and \
         repeat the call"
    )]
    UnreadableNodes(String),
    #[error(
        "the catalog is current, so no rebuild has expelled node {0}: use `baton node remove {0}`, or \
         `baton cert revoke node {0}`"
    )]
    NoRebuildToExpel(String),
    #[error("the call is taking long, and may yet take effect; repeat it")]
    TimedOut,
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    NoPlace(#[from] NoPlace),
    #[error("volume {0} has no target in touch with a majority; try again, or see GET /v1/status")]
    NoTarget(String),
    #[error("volume {0} is still being created; try again")]
    Unfounded(String),
    #[error("volume {0} is still copying from a snapshot, as a clone or after a revert; try again")]
    Filling(String),
    #[error(
        "a volume of snapshot {0} has {PINS_MAX} exports and filling clones; try again when it has \
         fewer"
    )]
    TooManyPins(String),
    #[error("the target of volume {0} says that {1}; try again")]
    Refused(String, Refusal),
    #[error("{0} does not answer; try again once it is running")]
    Silent(String),
    #[error(
        "the change is made, but no majority of the nodes has saved it, so a lost catalog could undo \
         it. Start the nodes that are down, or `baton cert revoke` those that are lost, and try again. \
         If most have lost their credentials, first make them new ones with `baton cert issue`"
    )]
    Unconfirmed,
    #[error(
        "the change is made, but nodes in two racks or zones have not saved the catalog's mark, so a restored \
         catalog could undo it. Mend the disks of these nodes' `data` folders, and try again: {0}"
    )]
    Unwitnessed(String),
    #[error(
        "the change is made, but this controller reaches nodes in too few racks or zones, so a restored \
         catalog could undo it unnoticed. Repeat the call at another controller, or once one of these is \
         back: {0}"
    )]
    NoWitnesses(String),
    #[error(
        "node {0} is not used until a majority of the nodes has saved that it is a member: start \
         those that are down, or `baton cert revoke` those that are lost"
    )]
    Unadmitted(String),
    #[error("node {0} has a later list of members than this catalog's; try again")]
    Superseded(String),
    #[error(
        "no node that knows the cluster has answered, and is to stay: start the nodes. If this \
         controller's log says that its key has been replaced, give it a new one with `baton cert issue`"
    )]
    NoRoster,
    #[error(
        "the cluster has split in two, which never merge: {0} on one side, and {1} on the other. \
         Name the nodes of one side to be expelled (--expel)"
    )]
    Rivals(String, String),
    #[error(
        "node {0} has been expelled, and can only join anew: empty its data folder and its drives, and \
         `baton invite {0} --as node --again`"
    )]
    Expelled(String),
    #[error("the change is made, but {0} has yet to hear of it; try again to be sure that it has")]
    Untold(String),
    #[error(
        "the catalog's last rebuild was incomplete, and may have left it out; bring the absent nodes \
         back and rebuild it again, or revoke those that are lost, and then try again"
    )]
    MayBeLeftOut,
    #[error("{0} says that {1}; try again")]
    Command(String, CommandError),
    #[error("attachment {0} has lost its volumes to another call; try again, or detach it")]
    Fenced(String),
    #[error(
        "controller {0} has missed a replacement of the authority: call another, and have this one \
         join with `baton invite --again`"
    )]
    NoAuthority(String),
    #[error("the controller can't use its credentials ({0}); mend that, and try again")]
    Pki(String),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CatalogError {
    #[error("another call changed the same things at the same time; try again")]
    Contended,
    #[error("the catalog is unavailable ({0}); try again")]
    Unavailable(String),
    #[error(
        "the controller waits for the nodes to confirm that its catalog is current; try again once \
         any is running. After a reboot or an upgrade it needs all but one rack or zone of them, or \
         `baton catalog trust`"
    )]
    Unconfirmed,
    #[error(
        "the catalog is empty or old ({0}), so nothing is changed: run `baton catalog rebuild` \
         (POST /v1/catalog/rebuild)"
    )]
    Old(String),
    #[error("a row of the catalog's {table} is unreadable ({why}); run the version that wrote it")]
    Unreadable { table: &'static str, why: String },
}

impl CatalogError {
    pub(crate) fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }
}

impl Failure {
    fn code(&self) -> Code {
        use Failure::*;
        match self {
            Malformed(_) | BadName(_) | BadSize(_) | SmallClone(_) | BadDisks(_) | BadLimit
            | LossNotAccepted(_) => Code::Malformed,
            Unauthorized | Uninvited(_) => Code::Unauthorized,
            ReadOnly => Code::Forbidden,
            NoSuchCall | NoSuchDomain(..) | NoSuchAuthority(_) | Unknown(..) | NoDrive(..)
            | NotIn(..) | RevokesStranger(_) | NeverInvited(_) => Code::NotFound,
            Exists(..) | HasJoined(_) => Code::Exists,
            LoneController | Uncertified(_) | OtherKey(_) | EarlierKey(_) | Replacing(_)
            | Unreplaced(_) | Unlisted(_) | RevokesUnlisted(_) | FinalisesUnlisted(_) => {
                Code::Conflict
            }
            NoAuthority(_) | Pki(_) | AbsentNodes(_) | StuckNodes(_) | UnreadableNodes(_) => {
                Code::Unavailable
            }
            NoRebuildToExpel(_) => Code::Conflict,
            Changed(..) | ClusterChanged | ReplacedKey(_) => Code::Changed,
            OtherSalvage(_) | Partial(_) | Untellable(_) => Code::Conflict,
            MayBeLeftOut => Code::Unavailable,
            HungUp | LogBlocked | Overtaken(..) | Unconfirmed | Unwitnessed(_) => Code::Unavailable,
            NoWitnesses(_) => Code::Unavailable,
            NoRemnant(_) | RemnantInUse(_) => Code::Conflict,
            NoSecondNode(_) | Dormant(_) | InTransit(_) => Code::Unavailable,
            SourceSilent(..) | Rereading(..) => Code::Unavailable,
            Unfinalised(_) | UnderMaintenance(_) | BackupNotDue(_) => Code::Conflict,
            Unpromoted { .. } | HalfFilled(_) | HalfUpdated { .. } => Code::Conflict,
            Rebuilding => Code::Rebuilding,
            Superseded(_) | Unadmitted(_) | NoRoster => Code::Unavailable,
            Rivals(..) | Expelled(_) => Code::Conflict,
            Attached { .. } => Code::Attached,
            Exported { .. } => Code::Exported,
            Migrating(_) | GuestStayed(..) => Code::Migrating,
            Aborted(_) => Code::Aborted,
            AlreadySwitched(_) => Code::AlreadySwitched,
            WouldLoseMajority { .. }
            | WouldStrandHost { .. }
            | WouldStrandClone { .. }
            | RemnantIsRead { .. }
            | Irreplaceable(_)
            | BeingRemoved(_) => Code::Unsafe,
            RevokesLastCopies(..)
            | ReplacesLastCopies(..)
            | ExpelsLastCopies(_)
            | ExpelsLastRosters(_) => Code::Unsafe,
            Unfinalisable(holdup) if holdup.ends_by_itself() => Code::Unavailable,
            OlderMembers(..) | AbsentMembers(_) | Unfinalisable(_) => Code::Unsafe,
            Waiting(_) => Code::Unavailable,
            SameHost(_) | Shrinks(_) | LeadDisk(_) | HasMajority(_) | NoCopy(_) | PartBuilt(..)
            | LastCopies(_) | Revoked(_) | OwnRevocation(_) | Collision(..) | Stranger(_)
            | DriveRefused(..) => Code::Conflict,
            EmptiesLastCopies(..) | EmptiesRemnants(..) => Code::Conflict,
            NoStake(..) | RevokesNamesake(..) | Stays(..) => Code::Conflict,
            WriteOffNotAccepted(_) => Code::Malformed,
            Apart(..) | NotEarlier(..) | SnapshotLost(..) | TooManySnapshots(_) => Code::Conflict,
            Elsewhere(..) | Closed(_) | Connected(_) | TooManyConnections(_) | NoDevices(_) => {
                Code::Conflict
            }
            ServedElsewhere(_) => Code::Conflict,
            Busy | TooManyPins(_) => Code::Busy,
            NoRoomToClone(..) => Code::NoRoom,
            NoPlace(self::NoPlace::NoRoom) | FullNodes(..) | NoRoomToRevert { .. } => Code::NoRoom,
            TimedOut | Catalog(_) | NoPlace(_) | NoTarget(_) | Unfounded(_) | Refused(..)
            | Silent(_) | Untold(_) | Command(..) | Fenced(_) | Filling(_) => Code::Unavailable,
        }
    }
}

impl From<PkiError> for Failure {
    fn from(error: PkiError) -> Self {
        Self::Pki(error.to_string())
    }
}

impl From<Failure> for ApiError {
    fn from(failure: Failure) -> Self {
        Self::new(failure.code(), failure.to_string())
    }
}

pub fn check_name(name: &str) -> Result<()> {
    if baton_proto::is_valid_name(name) {
        Ok(())
    } else {
        Err(Failure::BadName(name.chars().take(140).collect()))
    }
}

pub fn known<R>(row: Option<R>, kind: &'static str, name: &str) -> Result<R> {
    row.ok_or_else(|| Failure::Unknown(kind, name.to_owned()))
}
