//! The storage node: a process whose shards run on as few `threads` as their load needs.
//!
//! Shards share no lock on the path of a request. Each has its own log, port and connections,
//! and `driver` joins those to the protocol. They take their space from one pool of `drives`, and
//! share one `uplink` to the controllers.

mod affinity;
mod approval;
mod bookmark;
mod bottleneck;
mod catalog_marks;
mod config;
mod cpu_clock;
mod deep_queues;
mod deposits;
mod disk_id;
mod driver;
mod drives;
mod keeper;
mod memory;
mod monitor;
mod stop;
mod stores;
mod threads;
mod uplink;

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use baton_daemon::{DataFolder, FolderError};
use baton_net::{Credentials, Directory, PkiError, WaitError, Waiter};
use baton_proto::{Identity, NodeId, Role, Version};
use baton_store::PoolError;

pub use self::config::{Config, ConfigError, check_resources, default_drive};
pub use self::disk_id::reported_disk;
use self::driver::Driver;
use self::drives::{Drives, Labels, Stamp};
use self::keeper::Keeper;
use self::stop::Stop;
use self::threads::Threads;
use self::uplink::Uplink;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Credentials(#[from] PkiError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error("can't listen on {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("can't use {}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error(transparent)]
    Pool(#[from] PoolError),
    #[error("can't open the store: {0}; check the drives, and replace one that is failing")]
    Store(io::Error),
    #[error("can't run on CPU {cpu}: {error}; check `cpus`")]
    Cpu { cpu: usize, error: io::Error },
    #[error("the thread {0} has panicked")]
    Panic(String),
    #[error("the system is short of something: {0}")]
    System(#[from] io::Error),
}

/// Finds what can be found wrong without starting anything.
pub fn check(config: &Config) -> Result<Credentials, Error> {
    config.check()?;
    Ok(Credentials::load_as(&config.credentials, &Identity::new(Role::Node, &config.name))?)
}

/// The same for its drives. A start goes on without one that is missing, if it can.
pub fn check_drives(config: &Config, credentials: &Credentials) -> Result<(), Error> {
    drives::Drives::check(config, owner(config, credentials))
}

/// For one that no config lists yet.
pub fn check_drive(path: &std::path::Path) -> io::Result<()> {
    baton_store::drive::FileDevice::check(path)
}

/// For one that a new node is to have.
pub fn check_drive_is_free(path: &std::path::Path) -> io::Result<()> {
    drives::open_if_used(path).map(drop)
}

/// What its drives' labels say.
fn owner(config: &Config, credentials: &Credentials) -> u64 {
    NodeId::named(&format!("{}/{}", credentials.cluster(), config.name)).0
}

/// Runs the node. It returns after SIGTERM, or if it can't start or a shard fails. The process must
/// then end: the other replicas take over at once from a dead node, but must time out a crippled one.
pub fn run(config: Config) -> Result<(), Error> {
    let credentials = check(&config)?;
    let (cluster, identity) = (credentials.cluster().to_string(), credentials.identity());
    let folder = DataFolder::claim(&config.data, &cluster, &identity.to_string())?;
    folder.check_unlabelled(|| Directory::check_format(&folder.path().join("directory")))?;
    let owner = owner(&config, &credentials);
    let heard = await_version(&config, &credentials, &folder, owner)?;
    let (drives, stores) = stores::open(&config, &credentials, Stamp { owner, version: heard })?;
    // The folder or the drives may be new, or may have missed a rise.
    let latest = heard.max(drives.pool().version());
    folder.label(latest)?;
    let version = folder.cluster_version(Some(Box::new(Labels(drives.pool().clone()))));
    version.raise(latest).map_err(|it| Error::Store(io::Error::other(it)))?;
    drives.pool().raise_version(version.get());
    drives
        .pool()
        .drive_ids()
        .into_iter()
        .for_each(|id| _ = drives.pool().relabel(id, version.get()));
    let (keeper, keep) = Keeper::new(drives);

    // Every port is taken before any shard dials, which might otherwise borrow one of them.
    let bookmark = config.runtime.as_deref().map(bookmark::for_roster).transpose()?;
    let (directory, shards) =
        (Directory::open_with(folder.path().join("directory"), bookmark), stores.len() as u16);
    let mut uplink = Uplink::new(&config, shards, &credentials, &version, &directory)?;
    let bind = |index| {
        Driver::bind(&config, index, &credentials, &version, &directory, &keeper, &mut uplink)
    };
    let mut drivers = (0..shards).map(bind).collect::<Result<Vec<_>, _>>()?;
    let (disk_ids, record) = disk_id::recorder(folder.path().into());
    drivers[0].send_disk_ids_to(disk_ids);
    thread::Builder::new().name("disk-id".into()).spawn(record)?;
    let gauges: Vec<_> = drivers.iter().map(Driver::gauge).collect();
    monitor::serve(&config, &credentials, &version, gauges.clone(), keeper)?;
    baton_daemon::announce_start();

    let (ends, first_end) = mpsc::channel();
    let (stop, wait_for_stop) = Stop::on_sigterm()?;
    spawn("stop".into(), &ends, || {
        wait_for_stop();
        Ok(())
    })?;
    spawn("drives".into(), &ends, || {
        keep();
        Ok(())
    })?;
    spawn("memory".into(), &ends, move || memory::keep_ready(&gauges))?;
    spawn("uplink".into(), &ends, || Ok(uplink.run().map(drop)?))?;
    let (unpinned, watched) = mpsc::channel();
    spawn("affinity".into(), &ends, || affinity::keep(watched))?;
    let unpinned = config.cpus.is_empty().then_some(unpinned);
    let threads = Arc::new(Threads::new(drivers.iter().map(Driver::registry))?);
    let stops = std::iter::repeat_n((stop, unpinned), drivers.len());
    for (index, ((driver, store), (stop, unpinned))) in
        drivers.into_iter().zip(stores).zip(stops).enumerate()
    {
        let threads = threads.clone();
        let run = move || {
            let running = driver.start(store, stop)?;
            let _ = unpinned.map(|it| it.send(rustix::thread::gettid()));
            threads.run(index, running).map(drop)
        };
        spawn(format!("shard-{index}"), &ends, run)?;
    }
    first_end.recv().expect("this thread holds a sender")
}

/// Returns a version that the cluster has reached, and that is served.
fn await_version(
    config: &Config,
    credentials: &Credentials,
    folder: &DataFolder,
    owner: u64,
) -> Result<Version, Error> {
    let stored = match folder.version() {
        Version::NONE => Drives::version(config, owner)?,
        labelled => labelled,
    };
    let waiter = Waiter {
        credentials,
        address: config.address,
        metrics_port: config.metrics_port,
        ports: Some(config.port..=config.port + (config.cores - 1)),
        controllers: &config.controllers,
        directory: &folder.path().join("directory"),
    };
    waiter.wait(stored).map_err(|error| match error {
        WaitError::Listen(address, error) => Error::Listen { address, error },
        WaitError::Poll(error) => Error::System(error),
    })
}

/// Starts a thread whose end is the node's.
fn spawn(
    name: String,
    ends: &mpsc::Sender<Result<(), Error>>,
    work: impl FnOnce() -> Result<(), Error> + Send + 'static,
) -> io::Result<()> {
    let ends = ends.clone();
    let thread = thread::Builder::new().name(name.clone()).spawn(move || {
        let _ = ends.send(catch_unwind(AssertUnwindSafe(work)).unwrap_or(Err(Error::Panic(name))));
    });
    thread.map(drop)
}
