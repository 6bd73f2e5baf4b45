//! Opening a store for each shard.
//!
//! A shard that has held data is opened even when `cores` is lowered, or its space would count as
//! free. It is *retiring*: the controllers move its replicas away, and a later start drops it.
//!
//! A start that would give up data waits, and overwrites nothing. It goes on once the write-off is
//! approved, or the drives are back.

use std::collections::BTreeSet;
use std::panic::resume_unwind;
use std::time::Duration;
use std::{io, thread};

use baton_core::store::Store as _;
use baton_net::{Credentials, entropy};
use baton_proto::admin::WriteOff;
use baton_store::drive::{FileDevice, FileQueue};
use baton_store::{DriveId, Lack, Pool, Replayed, ShardStore};

use crate::approval::Approval;
use crate::drives::Drives;
use crate::{Config, Error};

/// How often a start that waits looks for its drives again.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// So that the list fits in a frame.
const HELD_MAX: usize = 100_000;

pub type Store = ShardStore<FileQueue>;

/// Returns at least `cores` stores, in order, unless the drives have no room for more logs.
pub fn open(
    config: &Config,
    credentials: &Credentials,
    owner: u64,
) -> Result<(Drives, Vec<Store>), Error> {
    // The drives with which the node may go on, whatever it then lacks.
    let mut approved = None;
    // A shard whose roots can't be read stays, however often it is dropped.
    let mut has_dropped = false;
    loop {
        let mut drives = Drives::open(config, owner)?;
        let ids = drives.pool().drive_ids();
        let replayed = replay(drives.pool()).map_err(Error::Store)?;
        drives.expect(replayed.iter().flat_map(Replayed::known_drives));
        if let Some(what) = lacks(&replayed, &drives).filter(|_| approved.as_ref() != Some(&ids)) {
            let held = Replayed::held(&replayed, drives.are_all_in_place());
            let held = held.filter(|it| it.len() <= HELD_MAX);
            let is_list_partial = !replayed.iter().all(Replayed::has_whole_log);
            let wanted = WriteOff { id: entropy(), what, held, is_list_partial };
            let may_read = replayed.iter().any(Replayed::has_failed_reads);
            drop((replayed, drives));
            approved = wait(config, credentials, owner, wanted, &ids, may_read)?.then_some(ids);
            continue;
        }
        if lacks(&replayed, &drives).is_some() {
            drives.note_write_off();
        }
        let with_queue = |shard| Ok((shard, FileQueue::new()?));
        let shards = replayed.into_iter().map(with_queue).collect::<io::Result<_>>()?;
        let stores = Replayed::open_all(shards).map_err(Error::Store)?;
        // Only now do the roots say that writes may be lost, whatever the roster does.
        drives.save_roster()?;
        let pool = drives.pool();
        let is_needed =
            |(store, index): &(&Store, u16)| *index < config.cores || !store.volumes().is_empty();
        let needed = stores.iter().zip(0..pool.shards()).rfind(is_needed).map_or(0, |it| it.1 + 1);
        if needed == pool.shards() || std::mem::replace(&mut has_dropped, true) {
            return Ok((drives, stores));
        }
        tracing::info!(from = pool.shards(), to = needed, "dropping the shards that have retired");
        drop(stores);
        let erase = |shard| Replayed::erase(pool, shard);
        (needed..pool.shards()).try_for_each(erase).map_err(Error::Store)?;
    }
}

/// Returns true once the write-off is approved, and false if the drives change before that. If
/// they `may_read` what they have failed to, that is a change too.
fn wait(
    config: &Config,
    credentials: &Credentials,
    owner: u64,
    wanted: WriteOff,
    ids: &BTreeSet<DriveId>,
    may_read: bool,
) -> Result<bool, Error> {
    let what = &wanted.what;
    tracing::error!(what, "waiting for the drives to return, or for approval to write this off");
    baton_daemon::announce_start();
    let mut approval = Approval::ask(config, credentials, wanted)?;
    while !approval.wait(LOOK_INTERVAL)? {
        // It would log the same complaints each time.
        let quiet = tracing::subscriber::NoSubscriber::new();
        let reads_all =
            |pool: &_| replay(pool).is_ok_and(|it| !it.iter().any(Replayed::has_failed_reads));
        let has_changed =
            |it: Drives| it.pool().drive_ids() != *ids || (may_read && reads_all(it.pool()));
        if tracing::subscriber::with_default(quiet, || {
            Drives::open(config, owner).is_ok_and(has_changed)
        }) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// What opening these would give up, in an operator's words.
fn lacks(shards: &[Replayed<FileDevice>], drives: &Drives) -> Option<String> {
    let lacking = |lack| {
        let shards = shards.iter().zip(0..).filter(|(shard, _)| shard.lacks() == Some(lack));
        shards.map(|(_, index): (_, u16)| index.to_string()).collect::<Vec<_>>().join(", ")
    };
    let absent =
        drives.survey().into_iter().filter(|(_, it)| it.as_ref().is_none_or(|it| it.id.is_none()));
    let absent: Vec<_> = absent.map(|(entry, _)| entry.name()).collect();
    let cause = match absent.is_empty() {
        true if shards.iter().any(Replayed::has_failed_reads) => {
            "a drive fails to read a log".into()
        }
        true => "a drive is empty, old, damaged or no longer listed".into(),
        false => format!("{} can't be opened", absent.join(" and ")),
    };
    let parts = [("all", lacking(Lack::All)), ("part", lacking(Lack::Part))];
    let parts = parts.iter().filter(|(_, shards)| !shards.is_empty());
    let parts: Vec<_> = parts.map(|(share, shards)| format!("{share} of shard {shards}")).collect();
    match parts.is_empty() {
        true => drives.is_any_missed(shards).then(|| format!("a drive ({cause})")),
        false => Some(format!("{} ({cause})", parts.join(" and "))),
    }
}

/// The shards read their logs side by side.
fn replay(pool: &Pool<FileDevice>) -> io::Result<Vec<Replayed<FileDevice>>> {
    let (start, shards) = (baton_net::now(), pool.shards());
    let replayed = thread::scope(|scope| {
        let replay = |shard| scope.spawn(move || Replayed::new(pool, shard));
        let threads: Vec<_> = (0..shards).map(replay).collect();
        threads.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it))).collect()
    });
    tracing::info!(shards, took = ?baton_net::now() - start, "read the pool");
    replayed
}
