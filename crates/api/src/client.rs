//! An async client, with one method for each call.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use baton_proto::{NAME_RULE, Version, is_valid_name, is_volume_label};
use reqwest::{Method, RequestBuilder, Response};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::*;

/// Well above the time after which a controller gives up on a call and says so.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A controller whose machine acknowledges nothing for this long is dead or cut off.
const SILENCE: Duration = Duration::from_secs(2);
/// A call fails once the cluster has changed under it so often. Each of a fleet's concurrent calls may cost it one.
const GUARDED_TRIES_MAX: usize = 1024;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(10);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(320);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The controller's own answer.
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("no usable answer from the controller: {0}")]
    Transport(#[from] reqwest::Error),
    #[error("the cluster's authority is not a certificate in PEM")]
    Authority,
}

impl Error {
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Api(error) => error.retryable,
            Self::Transport(error) => !error.is_builder(),
            Self::Authority => false,
        }
    }

    /// The call has not failed, and only the same controller will have its result.
    fn is_under_way(&self) -> bool {
        self.code() == Some(Code::Rebuilding)
    }

    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }
}

/// A call's path. Unchecked, a name such as `../attachments/db` would make it another call's.
macro_rules! path {
    ($template:literal, $($name:expr),+) => { format!($template, $(checked($name)?),+) };
}

fn checked(name: &str) -> Result<&str, ApiError> {
    let complaint = || format!("{name:?} is not a name, which must be {NAME_RULE}");
    is_valid_name(name).then_some(name).ok_or_else(|| ApiError::new(Code::Malformed, complaint()))
}

/// The path of a call about a volume's copies, which a deleted volume may still have.
fn copies_path(volume: &str, call: &str) -> Result<String, ApiError> {
    let volume = if is_volume_label(volume) { volume } else { checked(volume)? };
    Ok(format!("volumes/{volume}/{call}"))
}

/// Calls one of the controllers, and turns to the next whenever a call fails as retryable.
///
/// Clones share one pool of connections, and turn together.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    apis: Arc<[String]>,
    /// How often it has turned to the next controller.
    turns: Arc<AtomicUsize>,
    token: String,
    patience: Duration,
    meant: Meant,
    is_forcing: bool,
}

impl Client {
    /// For controllers on loopback, such as `http://127.0.0.1:7400`.
    pub fn new(apis: &[String], token: &str) -> Self {
        Self::with_tls(apis, token, tls_with_roots(rustls::RootCertStore::empty()))
    }

    /// For controllers that serve HTTPS with certificates from one of these authorities.
    pub fn with_authority(apis: &[String], token: &str, ca_pem: &[u8]) -> Result<Self, Error> {
        Ok(Self::with_tls(apis, token, tls_trusting(ca_pem)?))
    }

    /// For a caller that has its own way to know a controller.
    pub fn with_tls(apis: &[String], token: &str, tls: rustls::ClientConfig) -> Self {
        assert!(!apis.is_empty(), "a client needs a controller");
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .no_proxy()
            .timeout(CALL_TIMEOUT)
            .connect_timeout(SILENCE)
            .tcp_user_timeout(SILENCE)
            // Or a call that was received, and then cut off, would have nothing to acknowledge.
            .tcp_keepalive(SILENCE / 2)
            .tcp_keepalive_interval(SILENCE / 2)
            .pool_idle_timeout(5 * SILENCE)
            .build()
            .expect("these settings are valid");
        let apis = apis.iter().map(|api| api.trim_end_matches('/').to_owned()).collect();
        let (patience, meant) = (Duration::ZERO, Meant::default());
        Self {
            http,
            apis,
            turns: Arc::default(),
            token: token.into(),
            patience,
            meant,
            is_forcing: false,
        }
    }

    /// Repeats each call that fails as retryable, or gets no answer, for up to this long. Without
    /// this, a call is made once at most to each controller.
    #[must_use]
    pub fn retrying_for(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// The same client, for after a replacement of the authority.
    pub fn under_authority(&self, ca_pem: &[u8]) -> Result<Self, Error> {
        Ok(Self {
            http: Self::with_authority(&self.apis, &self.token, ca_pem)?.http,
            ..self.clone()
        })
    }

    /// For one call that destroys or fences: `client.meaning(volume.meant()).delete_volume(name)`.
    /// No try at that call can then act on anything else, however late it runs.
    #[must_use]
    pub fn meaning(&self, meant: Meant) -> Self {
        Self { meant, ..self.clone() }
    }

    /// For one detach: see [`FORCE_HEADER`](crate::FORCE_HEADER).
    #[must_use]
    pub fn forcing(self, is_forcing: bool) -> Self {
        Self { is_forcing, ..self }
    }

    /// Turns to a controller that answers promptly, which a frozen one would not for a long time.
    /// It fails only if none can be reached at all, as with a wrong address or authority.
    pub async fn probe(&self) -> Result<(), Error> {
        let mut failures = Vec::new();
        for _ in self.apis.iter() {
            match self.send_once(&Method::GET, "hosts?limit=1", &|it| it.timeout(SILENCE)).await {
                Err(Error::Transport(error)) if error.is_connect() || !error.is_timeout() => {
                    failures.push(error)
                }
                Err(error) if error.is_retryable() => {}
                _ => break,
            }
        }
        if failures.len() == self.apis.len() { Err(failures.remove(0).into()) } else { Ok(()) }
    }

    pub async fn create_volume(&self, name: &str, size_bytes: u64) -> Result<Volume, Error> {
        let (name, size_bytes) = (name.to_owned(), Some(size_bytes));
        self.create(&NewVolume { name, size_bytes, ..NewVolume::default() }).await
    }

    pub async fn create(&self, new: &NewVolume) -> Result<Volume, Error> {
        self.post("volumes", new).await
    }

    /// Fails if the volume exists, unless an earlier call with this `creator` made it.
    pub async fn create_new_volume(
        &self,
        name: &str,
        size_bytes: u64,
        creator: &str,
        beside: Option<&str>,
    ) -> Result<Volume, Error> {
        let (name, size_bytes, creator) = (name.into(), Some(size_bytes), Some(creator.into()));
        let beside = beside.map(str::to_owned);
        self.create(&NewVolume { name, size_bytes, creator, beside, ..NewVolume::default() }).await
    }

    pub async fn move_volume(&self, name: &str, beside: &str) -> Result<Volume, Error> {
        self.post(&path!("volumes/{}/move", name), &VolumeMove { beside: beside.into() }).await
    }

    /// Without `size_bytes`, the clone is as large as its snapshot.
    pub async fn clone_volume(
        &self,
        name: &str,
        from: Origin,
        size_bytes: Option<u64>,
    ) -> Result<Volume, Error> {
        let (name, from) = (name.to_owned(), Some(from));
        self.create(&NewVolume { name, size_bytes, from, ..NewVolume::default() }).await
    }

    pub async fn revert(&self, volume: &str, snapshot: &str) -> Result<Volume, Error> {
        let revert = Revert { snapshot: snapshot.to_owned() };
        self.post(&path!("volumes/{}/revert", volume), &revert).await
    }

    pub async fn volume(&self, name: &str) -> Result<Volume, Error> {
        self.call(Method::GET, &path!("volumes/{}", name)).await
    }

    pub async fn change_volume(&self, name: &str, change: &VolumeChange) -> Result<Volume, Error> {
        self.answer(Method::PATCH, &path!("volumes/{}", name), &|it| it.json(change)).await
    }

    pub async fn delete_volume(&self, name: &str) -> Result<(), Error> {
        self.delete(&path!("volumes/{}", name)).await
    }

    pub async fn republish(&self, volume: &str, host: &str, epoch: u64) -> Result<Route, Error> {
        let report = Republish { host: host.to_owned(), epoch };
        self.post(&path!("volumes/{}/republish", volume), &report).await
    }

    pub async fn salvage(&self, volume: &str, salvage: &Salvage) -> Result<Volume, Error> {
        self.post(&copies_path(volume, "salvage")?, salvage).await
    }

    pub async fn plan_salvage(&self, volume: &str, of: &CopyFilter) -> Result<SalvagePlan, Error> {
        self.answer(Method::GET, &copies_path(volume, "salvage")?, &|it| it.query(of)).await
    }

    pub async fn copies(&self, volume: &str) -> Result<Copies, Error> {
        self.call(Method::GET, &copies_path(volume, "copies")?).await
    }

    pub async fn discard(&self, volume: &str, which: &CopyFilter) -> Result<Copies, Error> {
        self.post(&copies_path(volume, "discard")?, which).await
    }

    pub async fn export_remnant(
        &self,
        volume: &str,
        new: &NewRemnantExport,
    ) -> Result<RemnantExport, Error> {
        self.post(&path!("volumes/{}/exports", volume), new).await
    }

    pub async fn unexport_remnant(&self, volume: &str, host: &str) -> Result<(), Error> {
        self.delete(&path!("volumes/{}/exports/{}", volume, host)).await
    }

    pub async fn plan_volume_write_off(
        &self,
        volume: &str,
        fill: bool,
    ) -> Result<WriteOffPlan, Error> {
        let kind = WriteOffKind { fill };
        self.answer(Method::GET, &copies_path(volume, "write-off")?, &|it| it.query(&kind)).await
    }

    pub async fn write_off_volume(
        &self,
        volume: &str,
        call: &VolumeWriteOff,
    ) -> Result<Volume, Error> {
        self.post(&copies_path(volume, "write-off")?, call).await
    }

    pub async fn history(&self, volume: &str) -> Result<History, Error> {
        self.call(Method::GET, &path!("volumes/{}/history", volume)).await
    }

    pub async fn attach(
        &self,
        name: &str,
        host: &str,
        volumes: &[impl AsRef<str>],
    ) -> Result<Attachment, Error> {
        let volumes = volumes.iter().map(|volume| volume.as_ref().to_owned()).collect();
        let (name, host) = (name.to_owned(), host.to_owned());
        self.create_attachment(&NewAttachment { name, host, volumes, ..Default::default() }).await
    }

    pub async fn create_attachment(&self, new: &NewAttachment) -> Result<Attachment, Error> {
        self.post("attachments", new).await
    }

    pub async fn attachment(&self, name: &str) -> Result<Attachment, Error> {
        self.call(Method::GET, &path!("attachments/{}", name)).await
    }

    pub async fn detach(&self, name: &str) -> Result<(), Error> {
        self.delete(&path!("attachments/{}", name)).await
    }

    /// It takes a second.
    pub async fn written_disks(&self, attachment: &str) -> Result<crate::WrittenDisks, Error> {
        self.call(Method::GET, &path!("attachments/{}/written", attachment)).await
    }

    pub async fn add_disk(&self, attachment: &str, volume: &str) -> Result<Attachment, Error> {
        self.call(Method::PUT, &path!("attachments/{}/volumes/{}", attachment, volume)).await
    }

    pub async fn remove_disk(&self, attachment: &str, volume: &str) -> Result<Attachment, Error> {
        self.call(Method::DELETE, &path!("attachments/{}/volumes/{}", attachment, volume)).await
    }

    pub async fn connect(&self, volume: &str, new: &NewConnection) -> Result<Connected, Error> {
        self.post(&path!("volumes/{}/connections", volume), new).await
    }

    pub async fn disconnect(&self, volume: &str, connection: &str) -> Result<(), Error> {
        self.delete(&path!("volumes/{}/connections/{}", volume, connection)).await
    }

    pub async fn begin_migration(
        &self,
        id: &str,
        attachment: &str,
        to: &str,
    ) -> Result<Migration, Error> {
        let (id, attachment, to) = (id.to_owned(), attachment.to_owned(), to.to_owned());
        self.create_migration(&NewMigration { id, attachment, to, hold_writes: None }).await
    }

    pub async fn create_migration(&self, new: &NewMigration) -> Result<Migration, Error> {
        self.post("migrations", new).await
    }

    pub async fn migration(&self, id: &str) -> Result<Migration, Error> {
        self.call(Method::GET, &path!("migrations/{}", id)).await
    }

    pub async fn switch_migration(&self, id: &str) -> Result<Migration, Error> {
        self.call(Method::POST, &path!("migrations/{}/switch", id)).await
    }

    pub async fn finish_migration(&self, id: &str) -> Result<Migration, Error> {
        self.call(Method::POST, &path!("migrations/{}/finish", id)).await
    }

    pub async fn abort_migration(&self, id: &str) -> Result<Migration, Error> {
        self.call(Method::POST, &path!("migrations/{}/abort", id)).await
    }

    pub async fn take_snapshot(
        &self,
        name: &str,
        volumes: &[impl AsRef<str>],
    ) -> Result<Snapshot, Error> {
        let volumes = volumes.iter().map(|volume| volume.as_ref().to_owned()).collect();
        self.take(&NewSnapshot { name: name.to_owned(), volumes, creator: None, apart: false })
            .await
    }

    pub async fn take(&self, new: &NewSnapshot) -> Result<Snapshot, Error> {
        self.post("snapshots", new).await
    }

    pub async fn snapshot(&self, name: &str) -> Result<Snapshot, Error> {
        self.call(Method::GET, &path!("snapshots/{}", name)).await
    }

    pub async fn delete_snapshot(&self, name: &str) -> Result<(), Error> {
        self.delete(&path!("snapshots/{}", name)).await
    }

    pub async fn export_snapshot(
        &self,
        name: &str,
        host: &str,
        since: Option<&str>,
    ) -> Result<SnapshotExport, Error> {
        let new = NewSnapshotExport { host: host.to_owned(), since: since.map(str::to_owned) };
        self.post(&path!("snapshots/{}/exports", name), &new).await
    }

    /// Closes all of the snapshot's exports on that host.
    pub async fn unexport_snapshot(&self, name: &str, host: &str) -> Result<(), Error> {
        self.delete(&path!("snapshots/{}/exports/{}", name, host)).await
    }

    /// It spares a schedule that is set or deleted later.
    pub async fn schedule_backups(&self, new: &BackupSchedule) -> Result<BackupSchedule, Error> {
        let replaced = schedule_path(new.attachment.as_deref())?;
        self.post_as_of_now("backup-schedules", Some(&replaced), &|it| it.json(new)).await
    }

    /// Without a VM, it deletes the default schedule. It spares one that is set later.
    pub async fn unschedule_backups(&self, vm: Option<&str>) -> Result<(), Error> {
        self.delete_as_found(&schedule_path(vm)?, BackupSchedule::meant).await
    }

    pub async fn due_backups(&self, repository: &str) -> Result<Vec<BackupJob>, Error> {
        let filter = DueBackups { repository: repository.to_owned() };
        Ok(self.answer::<Page<_>>(Method::GET, "due-backups", &|it| it.query(&filter)).await?.items)
    }

    pub async fn note_backup_place(&self, place: &BackupPlace) -> Result<BackupPlace, Error> {
        self.post("backup-places", place).await
    }

    pub async fn claim_backup(&self, vm: &str, worker: &str) -> Result<BackupJob, Error> {
        self.post(&path!("backup-jobs/{}/claim", vm), &BackupClaim { worker: worker.into() }).await
    }

    pub async fn report_backup(&self, vm: &str, report: &BackupReport) -> Result<BackupJob, Error> {
        self.post(&path!("backup-jobs/{}/report", vm), report).await
    }

    pub async fn standby(&self, vm: &str) -> Result<Standby, Error> {
        self.call(Method::GET, &path!("standbys/{}", vm)).await
    }

    /// Fails unless its revision is the next.
    pub async fn put_standby(&self, standby: &Standby) -> Result<Standby, Error> {
        self.post("standbys", standby).await
    }

    /// It spares a record that is stored later.
    pub async fn delete_standby(&self, vm: &str) -> Result<(), Error> {
        self.delete_as_found(&path!("standbys/{}", vm), Standby::meant).await
    }

    pub async fn change_host(
        &self,
        name: &str,
        change: crate::HostChange,
    ) -> Result<crate::Host, Error> {
        self.as_of_now(Method::PATCH, &path!("hosts/{}", name), None, &|it| it.json(&change)).await
    }

    pub async fn upkeep(&self) -> Result<crate::UpkeepSettings, Error> {
        self.call(Method::GET, "upkeep").await
    }

    pub async fn change_upkeep(
        &self,
        change: crate::UpkeepSettings,
    ) -> Result<crate::UpkeepSettings, Error> {
        self.as_of_now(Method::PATCH, "upkeep", None, &|it| it.json(&change)).await
    }

    pub async fn node(&self, name: &str) -> Result<Node, Error> {
        self.call(Method::GET, &path!("nodes/{}", name)).await
    }

    /// Starts a drain, which is done when [`node`](Self::node) shows no targets.
    pub async fn drain_node(&self, name: &str) -> Result<Node, Error> {
        self.post_as_of_now(&path!("nodes/{}/drain", name), None, &|it| it).await
    }

    /// The same, and none of its replicas is rebuilt for so long.
    pub async fn drain_node_for(&self, name: &str, window_s: u64) -> Result<Node, Error> {
        let options = crate::DrainOptions { window_s: Some(window_s), if_draining: false };
        self.post_as_of_now(&path!("nodes/{}/drain", name), None, &|it| it.json(&options)).await
    }

    pub async fn drain_domain(
        &self,
        domain: crate::Domain,
        name: &str,
        drain: crate::RackDrain,
    ) -> Result<crate::Rack, Error> {
        let call = path!("{}s/{}/drain", domain.noun(), name);
        self.post_as_of_now(&call, None, &|it| it.json(&drain)).await
    }

    pub async fn undrain_domain(
        &self,
        domain: crate::Domain,
        name: &str,
    ) -> Result<crate::Rack, Error> {
        self.post_as_of_now(&path!("{}s/{}/undrain", domain.noun(), name), None, &|it| it).await
    }

    pub async fn can_stop(&self, node: &str, with: &[String]) -> Result<crate::CanStop, Error> {
        let query = crate::StoppedWith { with: Some(with.join(",")) };
        self.answer(Method::GET, &path!("nodes/{}/can-stop", node), &|it| it.query(&query)).await
    }

    /// Fails unless the node is still draining, and may be.
    pub async fn check_drain(&self, name: &str) -> Result<Node, Error> {
        self.post(
            &path!("nodes/{}/drain", name),
            &crate::DrainOptions { if_draining: true, window_s: None },
        )
        .await
    }

    /// Ends a drain or a removal.
    pub async fn undrain_node(&self, name: &str) -> Result<Node, Error> {
        self.post_as_of_now(&path!("nodes/{}/undrain", name), None, &|it| it).await
    }

    pub async fn catch_up(&self, node: &str, from_id: u64) -> Result<crate::CatchUp, Error> {
        let from = crate::CatchUpFrom { from_id };
        self.answer(Method::GET, &path!("nodes/{}/catch-up", node), &|it| it.query(&from)).await
    }

    /// Starts a removal, which is done when [`node`](Self::node) shows [`NodeMode::Removed`].
    pub async fn remove_node(&self, name: &str) -> Result<Node, Error> {
        self.post_as_of_now(&path!("nodes/{}/remove", name), None, &|it| it).await
    }

    pub async fn expel_lost(
        &self,
        node: &str,
        accept_data_loss: bool,
    ) -> Result<crate::Expelled, Error> {
        let order = crate::ExpelLost { accept_data_loss };
        self.post_as_of_now(&path!("nodes/{}/expel-lost", node), None, &|it| it.json(&order)).await
    }

    pub async fn plan_expulsion(&self, node: &str) -> Result<crate::ExpulsionPlan, Error> {
        self.call(Method::GET, &path!("nodes/{}/expulsion", node)).await
    }

    pub async fn drives(&self, node: &str) -> Result<Vec<Drive>, Error> {
        Ok(self.call::<Page<_>>(Method::GET, &path!("nodes/{}/drives", node)).await?.items)
    }

    /// This, like each change to a drive, returns all of the node's drives.
    pub async fn add_drive(
        &self,
        node: &str,
        drive: &crate::NewDrive,
    ) -> Result<Vec<Drive>, Error> {
        let call = path!("nodes/{}/drives", node);
        Ok(self.post_as_of_now::<Page<_>>(&call, None, &|it| it.json(drive)).await?.items)
    }

    /// Starts a drain, which is done when [`drives`](Self::drives) shows [`DriveState::Drained`].
    pub async fn drain_drive(&self, node: &str, path: &str) -> Result<Vec<Drive>, Error> {
        self.change_drive(&path!("nodes/{}/drives/drain", node), path).await
    }

    pub async fn undrain_drive(&self, node: &str, path: &str) -> Result<Vec<Drive>, Error> {
        self.change_drive(&path!("nodes/{}/drives/undrain", node), path).await
    }

    pub async fn remove_drive(&self, node: &str, path: &str) -> Result<Vec<Drive>, Error> {
        self.change_drive(&path!("nodes/{}/drives/remove", node), path).await
    }

    /// The write-off that the node waits for. It is answered without a catalog.
    pub async fn wanted_write_off(&self, node: &str) -> Result<Option<WriteOff>, Error> {
        self.call(Method::GET, &path!("nodes/{}/drives/write-off", node)).await
    }

    /// Approves the write-off that the node waits for, whatever is lost by it.
    pub async fn write_off(&self, node: &str) -> Result<Vec<Drive>, Error> {
        let call = path!("nodes/{}/drives/write-off", node);
        Ok(self.call::<Page<_>>(Method::POST, &call).await?.items)
    }

    pub async fn doubts(&self) -> Result<crate::Doubts, Error> {
        self.call(Method::GET, "doubts").await
    }

    /// Lets the volumes that wait on these runs go on, whatever is lost by it.
    pub async fn trust_disks(&self, boots: Vec<String>) -> Result<crate::Doubts, Error> {
        let order = crate::TrustDisks { accept_data_loss: true, boots: Some(boots) };
        self.post("doubts/trust-disks", &order).await
    }

    async fn change_drive(&self, call: &str, path: &str) -> Result<Vec<Drive>, Error> {
        let drive = DrivePath { path: path.to_owned() };
        Ok(self.post_as_of_now::<Page<_>>(call, None, &|it| it.json(&drive)).await?.items)
    }

    pub async fn host(&self, name: &str) -> Result<Host, Error> {
        self.call(Method::GET, &path!("hosts/{}", name)).await
    }

    pub async fn revoke(&self, revocation: &crate::NewRevocation) -> Result<Revocation, Error> {
        self.post_as_of_now("revocations", None, &|it| it.json(revocation)).await
    }

    pub async fn metrics_token(&self) -> Result<crate::MetricsToken, Error> {
        self.call(Method::GET, "metrics-token").await
    }

    pub async fn authority(&self) -> Result<Authority, Error> {
        self.call(Method::GET, "authority").await
    }

    /// Starts a replacement, which is done when [`authority`](Self::authority) shows none.
    pub async fn replace_authority(&self, number: u32) -> Result<Authority, Error> {
        self.post("authority/replace", &AuthorityNumber { number }).await
    }

    /// Ends a replacement now, and so shuts out the members that it was waiting for.
    pub async fn retire_authority(&self, number: u32) -> Result<Authority, Error> {
        self.post("authority/retire", &AuthorityNumber { number }).await
    }

    pub async fn versions(&self) -> Result<Versions, Error> {
        self.call(Method::GET, "upgrade").await
    }

    pub async fn finalise(&self, version: u8, without: &[String]) -> Result<Versions, Error> {
        self.post("upgrade/finalise", &Finalisation { version, without: without.into() }).await
    }

    pub async fn invite(&self, invitation: &NewInvitation) -> Result<Invitation, Error> {
        self.post("invitations", invitation).await
    }

    pub async fn withdraw_invitation(&self, name: &str) -> Result<(), Error> {
        self.delete(&path!("invitations/{}", name)).await
    }

    /// The one call that needs no API token.
    pub async fn join(&self, join: &Join, options: crate::JoinOptions) -> Result<Joined, Error> {
        self.answer(Method::POST, "joins", &|it| it.query(&options).json(join)).await
    }

    /// Waits for as long as a rebuild is under way, which in a large cluster is longer than other calls.
    pub async fn rebuild_catalog(&self, options: RebuildOptions) -> Result<Rebuild, Error> {
        self.post("catalog/rebuild", &options).await
    }

    pub async fn trust_catalog(&self) -> Result<(), Error> {
        self.send(Method::POST, "catalog/trust", &|it| it).await.map(drop)
    }

    pub async fn distrust_catalog(&self) -> Result<(), Error> {
        self.send(Method::POST, "catalog/distrust", &|it| it).await.map(drop)
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.call(Method::GET, "status").await
    }

    pub async fn top(&self, query: &crate::TopQuery) -> Result<crate::Top, Error> {
        self.answer(Method::GET, "top", &|it| it.query(query)).await
    }

    pub async fn waits(&self, attachment: &str) -> Result<crate::VmWaits, Error> {
        self.call(Method::GET, &path!("attachments/{}/waits", attachment)).await
    }

    pub async fn capacity(&self) -> Result<crate::Capacity, Error> {
        self.call(Method::GET, "capacity").await
    }

    /// One page of a collection: `client.page::<Volume>(&Paging::default())`.
    pub async fn page<T: Listed>(&self, paging: &Paging) -> Result<Page<T>, Error> {
        self.answer(Method::GET, T::COLLECTION, &|it| it.query(paging)).await
    }

    /// A whole collection: `client.all::<Node>()`.
    pub async fn all<T: Listed>(&self) -> Result<Vec<T>, Error> {
        self.matching(None).await
    }

    /// Only volumes and snapshots can be searched.
    pub async fn matching<T: Listed>(&self, text: Option<String>) -> Result<Vec<T>, Error> {
        let (mut items, mut after) = (Vec::new(), None);
        loop {
            let search = Search { after, limit: Some(500), matching: text.clone() };
            let page: Page<T> =
                self.answer(Method::GET, T::COLLECTION, &|it| it.query(&search)).await?;
            items.extend(page.items);
            match page.next {
                None => return Ok(items),
                next => after = next,
            }
        }
    }

    async fn call<T: DeserializeOwned>(&self, method: Method, path: &str) -> Result<T, Error> {
        self.answer(method, path, &|it| it).await
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &(impl Serialize + Sync),
    ) -> Result<T, Error> {
        self.answer(Method::POST, path, &|it| it.json(body)).await
    }

    async fn delete(&self, path: &str) -> Result<(), Error> {
        self.send(Method::DELETE, path, &|it| it).await.map(drop)
    }

    /// Names what is there now, or else id 0. The controller of a cluster below version 20 may refuse either.
    async fn delete_as_found<T: DeserializeOwned>(
        &self,
        path: &str,
        meant: fn(&T) -> Meant,
    ) -> Result<(), Error> {
        if Version(self.versions().await?.cluster) < Version::GUARDED_DELETIONS {
            return self.delete(path).await;
        }
        let meant = self.find(path).await?.as_ref().map_or(Meant::id(0), meant);
        self.meaning(meant).delete(path).await
    }

    async fn post_as_of_now<T: DeserializeOwned>(
        &self,
        path: &str,
        schedule: Option<&str>,
        fill: Fill<'_>,
    ) -> Result<T, Error> {
        self.as_of_now(Method::POST, path, schedule, fill).await
    }

    /// Names the cluster's revision, or the `schedule` that it replaces, so that a try which runs after
    /// its caller has gone undoes no later change. While the caller waits, it looks again.
    async fn as_of_now<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        schedule: Option<&str>,
        fill: Fill<'_>,
    ) -> Result<T, Error> {
        if self.meant != Meant::default() {
            return self.answer(method, path, fill).await;
        }
        let mut tries = 0;
        loop {
            let mut meant = Meant::default();
            if let Some(schedule) = schedule {
                meant =
                    self.find(schedule).await?.as_ref().map_or(Meant::id(0), BackupSchedule::meant);
            }
            if meant.id.is_none_or(|id| id == 0) {
                // A controller of release 0.4.0 has none, and ignores these guards.
                meant.revision = self.find::<Revision>("revision").await?.map(|it| it.revision);
            }
            tries += 1;
            match self.meaning(meant).answer(method.clone(), path, fill).await {
                Err(error) if error.code() == Some(Code::Changed) && tries < GUARDED_TRIES_MAX => {}
                answer => return answer,
            }
        }
    }

    async fn find<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>, Error> {
        match self.call(Method::GET, path).await {
            Err(error) if error.code() == Some(Code::NotFound) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn answer<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        fill: Fill<'_>,
    ) -> Result<T, Error> {
        Ok(self.send(method, path, fill).await?.json().await?)
    }

    async fn send(&self, method: Method, path: &str, fill: Fill<'_>) -> Result<Response, Error> {
        let (start, mut pause, mut tries) = (Instant::now(), RETRY_PAUSE_MIN, 0);
        loop {
            let result = self.send_once(&method, path, fill).await;
            tries += usize::from(!result.as_ref().is_err_and(Error::is_under_way));
            let may_repeat = || tries < self.apis.len() || start.elapsed() < self.patience;
            match result {
                Err(error) if error.is_under_way() || (error.is_retryable() && may_repeat()) => {
                    tokio::time::sleep(pause).await;
                    pause = RETRY_PAUSE_MAX.min(2 * pause);
                }
                result => return result,
            }
        }
    }

    async fn send_once(
        &self,
        method: &Method,
        path: &str,
        fill: Fill<'_>,
    ) -> Result<Response, Error> {
        let turns = self.turns.load(Relaxed);
        let url = format!("{}/v1/{path}", self.apis[turns % self.apis.len()]);
        let mut request = fill(self.http.request(method.clone(), url).bearer_auth(&self.token));
        if self.is_forcing {
            request = request.header(crate::FORCE_HEADER, "true");
        }
        let result = match request.query(&self.meant).send().await {
            Ok(response) if response.status().is_success() => return Ok(response),
            Ok(response) => response.json().await,
            Err(error) => Err(error),
        };
        let error = result.map_or_else(Error::Transport, Error::Api);
        if error.is_retryable() && !error.is_under_way() {
            // However many calls fail on one controller, they make one turn.
            self.turns.fetch_max(turns + 1, Relaxed);
        }
        Err(error)
    }
}

fn schedule_path(vm: Option<&str>) -> Result<String, Error> {
    Ok(match vm {
        Some(vm) => path!("backup-schedules/{}", vm),
        None => "default-backup-schedule".into(),
    })
}

/// The settings of a client that trusts these authorities, and no others.
pub fn tls_trusting(ca_pem: &[u8]) -> Result<rustls::ClientConfig, Error> {
    roots_in(ca_pem).map(tls_with_roots)
}

pub(crate) fn roots_in(ca_pem: &[u8]) -> Result<rustls::RootCertStore, Error> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(ca_pem).flatten());
    if roots.is_empty() { Err(Error::Authority) } else { Ok(roots) }
}

fn tls_with_roots(roots: rustls::RootCertStore) -> rustls::ClientConfig {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but needs only gcc")]
    let provider = Arc::new(CryptoProvider {
        // Each concurrent call needs a handshake, and the default's are many times dearer.
        kx_groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1],
        ..ring::default_provider()
    });
    rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

/// Adds a call's body or query to its request.
type Fill<'a> = &'a (dyn Fn(RequestBuilder) -> RequestBuilder + Sync);

/// An item of a collection that has a paged `GET`.
pub trait Listed: DeserializeOwned {
    const COLLECTION: &str;
}

macro_rules! listed {
    ($($item:ty = $collection:literal),*) => {
        $(impl Listed for $item { const COLLECTION: &str = $collection; })*
    };
}

listed! {
    Volume = "volumes", Attachment = "attachments", Migration = "migrations",
    Snapshot = "snapshots", Node = "nodes", Host = "hosts", Revocation = "revocations",
    Certificate = "certificates", BackupSchedule = "backup-schedules", BackupJob = "backup-jobs",
    BackupPlace = "backup-places", Standby = "standbys"
}
