//! Opening a store for each shard.
//!
//! A shard that has held data is opened even when `cores` is lowered, or its space would count as
//! free. It is *retiring*: the controllers move its replicas away, and a later start drops it.
//!
//! A start that would give up data waits, and overwrites nothing. It goes on once the write-off is
//! approved, or the drives are back. A drive may also give wrong bytes for a while, so it keeps reading them.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::resume_unwind;
use std::time::Duration;
use std::{io, thread};

use baton_core::store::prelude::*;
use baton_core::transcript::Transcripts;
use baton_net::{Credentials, entropy, now};
use baton_proto::Since;
use baton_proto::admin::WriteOff;
use baton_store::drive::{FileDevice, FileQueue};
use baton_store::{DriveId, Lack, Pool, Replayed, ShardStore};

use crate::approval::Approval;
use crate::drives::{Drives, Stamp};
use crate::{Config, Error};

/// How often a start that waits looks for its drives again.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// It hears no approval while it replays the logs, so it rests this many times as long as that took.
const REPLAY_REST: u32 = 3;
/// So that the list fits in a frame.
const HELD_MAX: usize = 100_000;

pub type Store = ShardStore<FileQueue>;

/// Returns at least `cores` stores, in order, unless the drives have no room for more logs.
pub fn open(
    config: &Config,
    credentials: &Credentials,
    stamp: Stamp,
) -> Result<(Drives, Vec<Store>), Error> {
    let mut approved: Option<Finding> = None;
    // The blank drives that may be labelled.
    let mut cleared = BTreeSet::new();
    // A shard whose roots can't be read stays, however often it is dropped.
    let mut has_dropped = false;
    loop {
        let mut drives = Drives::open(config, stamp, &cleared)?;
        let replayed = replay(drives.pool()).map_err(Error::Store)?;
        if drives.has_any_hung() {
            continue;
        }
        let found = Finding::new(&replayed, &mut drives);
        cleared.retain(|name| found.drives.get(name).is_none_or(Option::is_none));
        if found.wanted.is_some() && !approved.as_ref().is_some_and(|it| it.covers(&found)) {
            let transcripts = Replayed::transcripts(&replayed, drives.are_all_in_place());
            drop((replayed, drives));
            approved = match wait(config, credentials, stamp, &cleared, &found, transcripts)? {
                true => Some(found.and(approved)),
                false => None,
            };
            continue;
        }
        let unlabelled = drives.pool().unlabelled();
        if !unlabelled.is_empty() {
            // Each is examined once more before it is labelled.
            cleared.extend(unlabelled);
            continue;
        }
        if found.wanted.is_some_and(|it| !it.may_be_new.0) {
            drives.note_write_off();
        }
        let with_queue = |shard| Ok((shard, FileQueue::new()?));
        let shards = replayed.into_iter().map(with_queue).collect::<io::Result<_>>()?;
        let stores = Replayed::open_all(shards);
        if drives.has_any_hung() {
            continue;
        }
        let stores = stores.map_err(Error::Store)?;
        let is_needed =
            |(store, index): &(&Store, u16)| *index < config.cores || !store.volumes().is_empty();
        let needed =
            stores.iter().zip(0..drives.pool().shards()).rfind(is_needed).map_or(0, |it| it.1 + 1);
        // Only now do the roots say that writes may be lost, whatever the roster does.
        drives.note_shards(needed);
        drives.save_roster()?;
        let pool = drives.pool();
        let must_keep_all = needed == pool.shards() || needed < drives.saved_shards();
        if must_keep_all || std::mem::replace(&mut has_dropped, true) {
            drives.end_start();
            return Ok((drives, stores));
        }
        tracing::info!(from = pool.shards(), to = needed, "dropping the shards that have retired");
        drop(stores);
        let erase = |shard| Replayed::erase(pool, shard);
        (needed..pool.shards()).try_for_each(erase).map_err(Error::Store)?;
    }
}

/// Returns true once the write-off is approved, and false if the drives change before that, or give
/// other answers.
fn wait(
    config: &Config,
    credentials: &Credentials,
    stamp: Stamp,
    cleared: &BTreeSet<String>,
    asked: &Finding,
    transcripts: Transcripts,
) -> Result<bool, Error> {
    let wanted = WriteOff { id: entropy(), ..asked.wanted.clone().expect("it lacks something") };
    let what = &wanted.what;
    match wanted.may_be_new.0 {
        true => {
            tracing::warn!("the drives seem blank; waiting for a controller's approval to use them")
        }
        false => tracing::error!(
            what,
            "waiting for the drives to return, or for approval to write this off"
        ),
    }
    baton_daemon::announce_start();
    let mut approval = Approval::ask(config, credentials, wanted, transcripts)?;
    let (mut replay_at, mut last) = (now(), None);
    let mut has_changed = |mut drives: Drives| {
        let start = now();
        if identities(&drives) != asked.drives {
            return true;
        } else if start < replay_at {
            return false;
        }
        let Ok(replayed) = replay(drives.pool()) else { return false };
        let found = Finding::new(&replayed, &mut drives);
        replay_at = now() + (now() - start) * REPLAY_REST;
        // A request that changed with each wrong read could never be approved.
        let is_news = found.wanted.is_none() || (found != *asked && last.as_ref() == Some(&found));
        last = Some(found);
        is_news
    };
    while !approval.wait(LOOK_INTERVAL)? {
        // It would log the same complaints each time.
        let quiet = tracing::subscriber::NoSubscriber::new();
        if tracing::subscriber::with_default(quiet, || {
            Drives::open(config, stamp, cleared).is_ok_and(&mut has_changed)
        }) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// What one reading of the drives has shown.
#[derive(PartialEq)]
struct Finding {
    drives: BTreeMap<String, Option<DriveId>>,
    /// By shard.
    lacks: BTreeMap<usize, Lack>,
    /// It has no id yet.
    wanted: Option<WriteOff>,
}

impl Finding {
    fn new(shards: &[Replayed<FileDevice>], drives: &mut Drives) -> Self {
        drives.expect(shards.iter().flat_map(Replayed::known_drives));
        let wanted = lacks(shards, drives).map(|what| {
            let held = Replayed::held(shards, drives.are_all_in_place());
            let held = held.filter(|it| it.len() <= HELD_MAX);
            let may_cost_votes = shards.iter().any(Replayed::may_lose_writes);
            let lacks_nothing = shards.iter().all(|it| it.lacks().is_none());
            let may_be_new =
                Since(lacks_nothing && drives.may_have_unknown_past() && !drives.is_any_wiped());
            WriteOff { id: 0, what, held, may_cost_votes, may_be_new }
        });
        let lacks = shards.iter().enumerate().filter_map(|(at, it)| Some((at, it.lacks()?)));
        Self { drives: identities(drives), lacks: lacks.collect(), wanted }
    }

    /// Whether an approval of this holds for a later reading, which may have been a worse one.
    fn covers(&self, later: &Self) -> bool {
        self.has_drives_of(later)
            && later.lacks.iter().all(|(shard, lack)| self.lacks.get(shard) >= Some(lack))
    }

    /// A blank one may have been labelled since.
    fn has_drives_of(&self, later: &Self) -> bool {
        self.drives.keys().eq(later.drives.keys())
            && self.drives.iter().all(|(name, id)| id.is_none() || later.drives[name] == *id)
    }

    /// Approvals add up, so that a drive which never reads alike twice needs only a few.
    fn and(mut self, earlier: Option<Self>) -> Self {
        let earlier = earlier.filter(|it| it.has_drives_of(&self));
        for (shard, lack) in earlier.into_iter().flat_map(|it| it.lacks) {
            self.lacks.entry(shard).and_modify(|it| *it = lack.max(*it)).or_insert(lack);
        }
        self
    }
}

/// The drives in the pool, by name. One that is still blank has no id.
fn identities(drives: &Drives) -> BTreeMap<String, Option<DriveId>> {
    let (blank, all) = (drives.pool().unlabelled(), drives.pool().status().drives);
    let pooled = all.into_iter().filter(|it| it.id.is_some());
    pooled.map(|it| (it.name.clone(), it.id.filter(|_| !blank.contains(&it.name)))).collect()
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
        true if drives.may_have_unknown_past() && drives.is_any_wiped() => Some(
            "whatever its drives held (a folder's files read as zeros: mend its disk, or delete them if the node is new)"
                .into(),
        ),
        true if drives.may_have_unknown_past() => Some(
            "whatever its drives held (they seem blank, and its data folder lists none)".into(),
        ),
        true => drives.is_any_missed(shards).then(|| format!("a drive ({cause})")),
        false => Some(format!("{} ({cause})", parts.join(" and "))),
    }
}

/// The shards read their logs side by side.
fn replay(pool: &Pool<FileDevice>) -> io::Result<Vec<Replayed<FileDevice>>> {
    let (start, shards) = (now(), pool.shards());
    let replayed = thread::scope(|scope| {
        let replay = |shard| scope.spawn(move || Replayed::new(pool, shard));
        let threads: Vec<_> = (0..shards).map(replay).collect();
        threads.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it))).collect()
    });
    tracing::info!(shards, took = ?now() - start, "read the pool");
    replayed
}
