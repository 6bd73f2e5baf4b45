//! Opening a store for each shard, and how many shards that is.
//!
//! A shard that has held data is opened even when `cores` is lowered, or its space would count as
//! free. It is *retiring*: the controllers move its replicas away, and a later start drops it.

use std::io::{self, ErrorKind};
use std::panic::resume_unwind;
use std::path::Path;
use std::{fs, thread};

use baton_core::store::Store as _;
use baton_daemon::write_atomically;
use baton_store::drive::{FileDevice, FileQueue};
use baton_store::{Pool, Replayed, ShardStore};

use crate::config::CORES_MAX;
use crate::drives::Drives;
use crate::{Config, Error};

pub type Store = ShardStore<FileQueue>;

/// Returns at least `cores` stores, in order.
pub fn open(config: &Config, owner: u64) -> Result<(Drives, Vec<Store>), Error> {
    let file = config.data.join("shards");
    let bad_file = |error| Error::File { path: file.clone(), error };
    let mut recorded = read_count(&file).map_err(bad_file)?;
    let mut shards = recorded.max(config.cores);
    loop {
        if shards != recorded {
            write_atomically(&file, format!("{shards}\n").as_bytes()).map_err(bad_file)?;
            recorded = shards;
        }
        let drives = Drives::open(config, owner, shards)?;
        let stores = replay(drives.pool(), shards).map_err(Error::Store)?;
        let is_needed =
            |(store, index): &(&Store, u16)| *index < config.cores || !store.volumes().is_empty();
        shards = stores.iter().zip(0..shards).rfind(is_needed).map_or(0, |(_, index)| index + 1);
        if shards == recorded {
            return Ok((drives, stores));
        }
        tracing::info!(from = recorded, to = shards, "dropping the shards that have retired");
        drop(stores);
        let erase = |shard| Replayed::erase(drives.pool(), shard);
        (shards..recorded).try_for_each(erase).map_err(Error::Store)?;
    }
}

fn read_count(file: &Path) -> io::Result<u16> {
    match fs::read_to_string(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        text => (text?.trim().parse().ok().filter(|count| *count <= CORES_MAX))
            .ok_or_else(|| io::Error::other("it must hold the highest `cores` that was ever set")),
    }
}

/// The shards read their logs side by side.
fn replay(pool: &Pool<FileDevice>, shards: u16) -> io::Result<Vec<Store>> {
    let start = baton_net::now();
    let replayed = thread::scope(|scope| {
        let replay = |shard| Ok((Replayed::new(pool, shard)?, FileQueue::new()?));
        let threads: Vec<_> = (0..shards).map(|it| scope.spawn(move || replay(it))).collect();
        let joined = threads.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it)));
        joined.collect::<io::Result<_>>()
    });
    let stores = Replayed::open_all(replayed?)?;
    tracing::info!(shards, took = ?baton_net::now() - start, "opened the pool");
    Ok(stores)
}
