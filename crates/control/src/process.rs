//! Starting a controller.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_daemon::{ClusterVersion, DataFolder, FolderError, Monitor, NOT_READY};
use baton_net::{Authority, Credentials, PkiError, Place};
use baton_proto::{Identity, Role, Version};
use prometheus_client::registry::Registry;
use tokio::task::JoinSet;

use crate::catalog::{Catalog, CatalogError, Guard};
use crate::controller::Controller;
use crate::keys::{Keys, Signer};
use crate::members::{Links, Peers, VersionError, Versions};
use crate::metrics::Metrics;
use crate::tls::{self, TlsError};
use crate::waiting::Waiting;
use crate::{Config, ConfigError, http};

/// Few, so that a pileup can't take the cores of nodes on the same machine.
const THREADS: usize = 3;
const CATALOG_RETRY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Credentials(#[from] PkiError),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error("can't write {}: {}", .0.display(), .1)]
    Mark(PathBuf, io::Error),
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error("can't listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("can't start threads: {0}")]
    Threads(io::Error),
    #[error("{0} has been revoked: it can come back only under a new name")]
    Revoked(Identity),
    #[error("another machine has joined as {0}, and this one's key is shut out")]
    Replaced(Identity),
    #[error("a part of the controller has stopped: see its log")]
    Stopped,
}

/// Finds what can be found wrong without starting anything.
pub fn check(config: &Config) -> Result<Credentials, Error> {
    config.check()?;
    config.etcd_credentials.as_deref().map(tls::for_etcd).transpose()?;
    let identity = Identity::new(Role::Control, &config.name);
    let credentials = Credentials::load_as(&config.credentials, &identity)?;
    Authority::load(&config.credentials)?;
    Ok(credentials)
}

/// Serves until the process is ended. It needs no orderly shutdown.
pub fn run(config: Config) -> Result<(), Error> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(THREADS).enable_all().build().map_err(Error::Threads)?;
    runtime.block_on(serve(config))
}

async fn serve(config: Config) -> Result<(), Error> {
    let credentials = check(&config)?;
    let (cluster, identity) = (credentials.cluster().to_string(), credentials.identity());
    let folder = DataFolder::claim(&config.data, &cluster, &identity.to_string())?;
    let version = folder.cluster_version(None);
    let signer = Signer::open(&config, credentials.clone())?;
    let at = |port| SocketAddr::new(config.address, port);
    let listening = |port| move |error| Error::Listen(at(port), error);

    let mut registry = Registry::default();
    let metrics = Metrics::new(&mut registry);
    let common = registry.sub_registry_with_prefix("baton");
    common.register_collector(credentials.metrics());
    common.register_collector(version.metrics());
    let ready = Arc::new(AtomicBool::new(false));
    let waiting = Arc::<OnceLock<Arc<Waiting>>>::default();
    let monitor = Monitor::explaining(registry, credentials.metrics_guard(&version), {
        let (ready, waiting) = (ready.clone(), waiting.clone());
        move || match waiting.get().and_then(|it| it.problem()) {
            Some(problem) => Some(problem.message),
            None => (!ready.load(Ordering::Relaxed)).then(|| NOT_READY.into()),
        }
    });
    monitor.serve(at(config.metrics_port)).map_err(listening(config.metrics_port))?;
    baton_daemon::announce_start();

    let catalog = if config.etcd.is_empty() {
        let file = folder.path().join("catalog.redb");
        folder.check_unlabelled(|| {
            Catalog::version_in(&file).map(Version::check).transpose().map(drop)
        })?;
        Catalog::embedded(&file)?
    } else {
        let credentials = config.etcd_credentials.as_ref().unwrap_or(&config.credentials);
        Catalog::etcd(&config.etcd, &cluster, tls::for_etcd(credentials)?)
    };
    settle_version(&catalog, &version, config.founded_at_version.unwrap_or(Version::NONE)).await?;
    if version.get().is_served() {
        folder.label(version.get())?;
    }
    let mark = config.credentials.join("catalog.mark");
    let mut guard = Guard::new(&mark).map_err(|error| Error::Mark(mark, error))?;
    let bookmark = match std::env::var_os("RUNTIME_DIRECTORY")
        .and_then(|it| std::env::split_paths(&it).next())
    {
        Some(of_systemd) => of_systemd.join(format!("{cluster}-{}.bookmark", config.name)),
        None => folder.path().join("catalog.bookmark"),
    };
    if let Err(error) = guard.open_bookmark(&bookmark) {
        tracing::warn!(path = %bookmark.display(), %error, "each start will count as a reboot");
    }
    let catalog = catalog.guarded(Arc::new(guard))?;

    let api_tls =
        (!config.address.is_loopback()).then(|| tls::for_api(&credentials)).transpose()?;
    let api = http::listen(at(config.api_port)).map_err(listening(config.api_port))?;
    let place = Place { address: config.address, listen: Some(config.port), shard: 0 };
    let (links, notices) =
        Links::listen(&credentials, &version, place).map_err(listening(config.port))?;
    let keys = Keys::new(&config, signer, &catalog, &links);
    let (name, upkeep) = (config.name.clone(), config.upkeep.clone());
    let controller = Controller::new(name, upkeep, catalog, links, keys, version, metrics);
    let controller = Arc::new(controller);
    // Until then, it would not know whom to shut out.
    let begin = async || {
        controller.registrar.refresh().await?;
        controller.calls.waiting.begin().await
    };
    while let Err(failure) = begin().await {
        tracing::warn!(%failure, "waiting for the catalog");
        tokio::time::sleep(CATALOG_RETRY).await;
    }
    waiting.get_or_init(|| controller.calls.waiting.clone());

    controller.links.open();

    if controller.versions.in_force().is_served() {
        // A new cluster has no node to wait for. What fails here is tried again at once.
        drop(controller.continuity.round(&controller.registrar).await);
    }

    let router = http::router(controller.calls.clone(), controller.metrics.clone(), &config);
    let reception = tokio::spawn(controller.reception.clone().run(notices));
    tokio::select! {
        biased;
        () = controller.registrar.follow(identity) => Err(Error::Revoked(identity.clone())),
        error = controller.versions.run() => Err(error.into()),
        error = work(&controller, &config, &ready) => Err(error),
        served = http::serve(api, api_tls, router) => {
            served.map_err(listening(config.api_port))
        }
        _ = reception => Err(Error::Stopped),
    }
}

/// Runs the parts that change anything, once the cluster is at a version that is served.
async fn work(controller: &Arc<Controller>, config: &Config, ready: &AtomicBool) -> Error {
    let at = |port| SocketAddr::new(config.address, port);
    let Controller { catalog, links, fleet, calls, .. } = &**controller;
    let (name, address) = (config.name.clone(), at(config.port));
    let mut peers = Peers::new(name, address, catalog.unguarded(), links.clone(), fleet.clone());
    tokio::select! {
        biased;
        () = calls.waiting.wait() => {}
        never = peers.keep_dialling() => match never {},
    }

    let mut parts = JoinSet::new();
    parts.spawn({
        let it = calls.waiting.clone();
        async move {
            it.finish().await;
            std::future::pending().await
        }
    });
    parts.spawn({
        let it = controller.clone();
        async move { it.registrar.keep_publishing(|why| it.continuity.condemn(why)).await }
    });
    parts.spawn({
        let it = controller.clone();
        async move { it.registrar.keep_proving().await }
    });
    parts.spawn(controller.reception.clone().digest_reports());
    parts.spawn(controller.reception.clone().save_marks());
    parts.spawn(controller.calls.settings.clone().follow());
    parts.spawn(controller.unheld.clone().watch());
    parts.spawn(controller.bypassed_doubts.clone().watch());
    parts.spawn(controller.calls.hosts.last_writes().clone().watch_hosts());
    parts.spawn(controller.calls.schedules.clone().run());
    parts.spawn(controller.standby_guard.clone().run());
    parts.spawn(crate::volumes::v20::run(controller.catalog.clone(), controller.calls.clone()));
    parts.spawn(controller.deposits.clone().run());
    parts.spawn(controller.reconciler.clone().run());
    match config.etcd.is_empty() {
        true => parts.spawn(controller.leadership.clone().lead()),
        false => parts.spawn(controller.leadership.clone().stand_for_election()),
    };
    // So the others know of one that is ready. If this fails, each round tries again.
    drop(peers.announce().await);
    parts.spawn(peers.run());
    ready.store(true, Ordering::Relaxed);
    tracing::info!(api = %at(config.api_port), members = %at(config.port), "serving");
    let revoked = || controller.fleet.roster().former_members();
    let sign_anew = || controller.calls.certificates.sign_anew();
    tokio::select! {
        biased;
        () = controller.registrar.follow_joins() => {
            Error::Replaced(links.credentials().identity().clone())
        }
        () = controller.continuity.run(&controller.registrar) => Error::Stopped,
        () = controller.keys.issuer.keep_renewing(revoked, sign_anew) => Error::Stopped,
        () = controller.keys.invitations.keep_sweeping() => Error::Stopped,
        _ = parts.join_next() => Error::Stopped,
    }
}

/// Waits for the catalog, and labels a new one.
async fn settle_version(
    catalog: &Catalog,
    version: &ClusterVersion,
    if_empty: Version,
) -> Result<(), VersionError> {
    loop {
        match Versions::settle(catalog, version, if_empty).await {
            Err(VersionError::Catalog(CatalogError::Contended)) => {}
            Err(VersionError::Catalog(error))
                if !matches!(error, CatalogError::Unreadable { .. }) =>
            {
                tracing::warn!(%error, "waiting for the catalog");
                tokio::time::sleep(CATALOG_RETRY).await;
            }
            settled => return settled.map(drop),
        }
    }
}
