//! The storage node: a process with one thread for each shard.
//!
//! Shards share no lock on the path of a request. Each has its own log, port and connections,
//! and `driver` joins those to the protocol. They take their space from one pool of `drives`.

mod config;
mod driver;
mod drives;
mod monitor;

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{fs, io, thread};

use baton_daemon::{DataFolder, FolderError, write_atomically};
use baton_net::{Credentials, Directory, PkiError};
use baton_proto::{Identity, NodeId, Role};
use baton_store::drive::{FileDevice, FileQueue};
use baton_store::{Pool, PoolError, Replayed};

pub use self::config::{Config, ConfigError};
use self::driver::{Driver, Store};
use self::drives::Drives;

/// The version of the data folder's layout. Each drive has a version of its own.
const FOLDER_FORMAT: u32 = 5;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Credentials(#[from] PkiError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(
        "{} says that this node has {found} cores, not {wanted}, and each holds replicas; set \
         `cores` back, or remove the node from the cluster and then empty its data folder",
        path.display()
    )]
    CoresChanged { path: PathBuf, found: String, wanted: u16 },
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
    #[error("shard {0} has panicked")]
    Panic(u16),
    #[error("the system is short of something: {0}")]
    System(#[from] io::Error),
}

/// Finds what can be found wrong without starting anything.
pub fn check(config: &Config) -> Result<Credentials, Error> {
    config.check()?;
    Ok(Credentials::load_as(&config.credentials, &Identity::new(Role::Node, &config.name))?)
}

/// Runs the node. It returns only if it can't start or a shard fails, and the process must then
/// end: the other replicas take over at once from a dead node, but must time out a crippled one.
/// There is no orderly stop, since a node is always ready to be killed.
pub fn run(config: Config) -> Result<(), Error> {
    let credentials = check(&config)?;
    let (cluster, identity) = (credentials.cluster().to_string(), credentials.identity());
    let folder = DataFolder::claim(&config.data, &cluster, &identity.to_string(), FOLDER_FORMAT)?;
    check_cores(folder.path(), config.cores)?;

    // Every port is taken before any shard dials, which might otherwise borrow one of them.
    let directory = Directory::open(folder.path().join("directory"));
    let bind = |index| Driver::bind(&config, index, &credentials, &directory);
    let drivers = (0..config.cores).map(bind).collect::<Result<Vec<_>, _>>()?;
    let owner = NodeId::named(&format!("{cluster}/{}", config.name)).0;
    let drives = Arc::new(Drives::open(&config, owner, config.cores)?);
    monitor::serve(&config, drivers.iter().map(Driver::gauge).collect(), drives.clone())?;
    baton_daemon::announce_start();
    let stores = open_stores(drives.pool(), config.cores).map_err(Error::Store)?;

    let (failures, first_failure) = mpsc::channel();
    for (index, (driver, store)) in (0..).zip(drivers.into_iter().zip(stores)) {
        let failures = failures.clone();
        thread::Builder::new().name(format!("shard-{index}")).spawn(move || {
            let outcome = catch_unwind(AssertUnwindSafe(|| driver.run(store)));
            let Err(error) = outcome.unwrap_or(Err(Error::Panic(index)));
            let _ = failures.send(error);
        })?;
    }
    Err(first_failure.recv().expect("this thread holds a sender"))
}

/// The shards read their logs side by side.
fn open_stores(pool: &Pool<FileDevice>, shards: u16) -> io::Result<Vec<Store>> {
    let start = baton_net::now();
    let replayed = thread::scope(|scope| {
        let replay = |shard| Ok((Replayed::new(pool, shard)?, FileQueue::new()?));
        let threads: Vec<_> = (0..shards).map(|it| scope.spawn(move || replay(it))).collect();
        let join =
            |it: thread::ScopedJoinHandle<_>| it.join().unwrap_or_else(|it| resume_unwind(it));
        threads.into_iter().map(join).collect::<io::Result<_>>()
    });
    let stores = Replayed::open_all(replayed?)?;
    tracing::info!(shards, took = ?baton_net::now() - start, "opened the pool");
    Ok(stores)
}

/// Replicas are placed on shards, so fewer shards would lose some without a word.
fn check_cores(folder: &Path, wanted: u16) -> Result<(), Error> {
    let path = folder.join("cores");
    match fs::read_to_string(&path) {
        Ok(found) if found.trim().parse() == Ok(wanted) => Ok(()),
        Ok(found) => Err(Error::CoresChanged { path, found: found.trim().into(), wanted }),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let written = write_atomically(&path, format!("{wanted}\n").as_bytes());
            written.map_err(|error| Error::File { path, error })
        }
        Err(error) => Err(Error::File { path, error }),
    }
}
