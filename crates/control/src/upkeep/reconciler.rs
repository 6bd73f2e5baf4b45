//! Finishing what a call left unfinished, on this controller or on one that died.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use parking_lot::Mutex;

use crate::attachments::connections::Connections;
use crate::attachments::disks::Disks;
use crate::attachments::exports::Exports;
use crate::catalog::Catalog;
use crate::catalog::rows::{Unfinished, Work};
use crate::deletions::Deletions;
use crate::failure::{Failure, Result};
use crate::metrics::Metrics;
use crate::part::part;
use crate::repeat::repeat;
use crate::salvage::replaced::Replaced;
use crate::snapshots::Snapshots;
use crate::snapshots::clones::Clones;
use crate::snapshots::holds::Holds;
use crate::volumes::changes::VolumeChanges;
use crate::volumes::creation::Creations;
use crate::volumes::deletion::VolumeDeletions;
use crate::volumes::v18::OldDeletions;

const INTERVAL_MIN: Duration = Duration::from_secs(1);
const INTERVAL_MAX: Duration = Duration::from_secs(6);
/// To list the unfinished work, etcd walks all that has finished since its last compaction, and
/// holds up its writes meanwhile. So the reconciler rests for this many times as long as that took.
const REST_RATIO: u32 = 100;
/// Work is left to its own call for this long, and looked at again as often.
const PAUSE_MIN: Duration = Duration::from_secs(3);
/// Work that keeps failing is tried less often, so that it does not crowd out the rest.
const PAUSE_MAX: Duration = Duration::from_secs(12);
const AT_ONCE: usize = 64;

struct Watched {
    since: Instant,
    pause: Duration,
    failure: Option<Failure>,
}

impl Watched {
    fn new() -> Self {
        Self { since: Instant::now(), pause: PAUSE_MIN, failure: None }
    }
}

part! {
    pub struct Reconciler {
        catalog: Catalog,
        metrics: Arc<Metrics>,
        deletions: Arc<Deletions>,
        holds: Arc<Holds>,
        clones: Arc<Clones>,
        snapshots: Arc<Snapshots>,
        exports: Arc<Exports>,
        disks: Arc<Disks>,
        connections: Arc<Connections>,
        old_deletions: Arc<OldDeletions>,
        volume_deletions: Arc<VolumeDeletions>,
        creations: Arc<Creations>,
        volume_changes: Arc<VolumeChanges>,
        replaced: Arc<Replaced>,
    }
    owns {
        stuck: Mutex<Vec<(Unfinished, Failure)>>,
    }
}

impl Reconciler {
    /// The work that it could not finish, and why.
    pub fn stuck(&self) -> Vec<(Unfinished, Failure)> {
        self.stuck.lock().clone()
    }

    pub async fn run(self: Arc<Self>) {
        let mut watched = HashMap::<Unfinished, Watched>::new();
        let mut interval = INTERVAL_MIN;
        loop {
            tokio::time::sleep(interval).await;
            let began = Instant::now();
            let Ok(unfinished) = self.catalog.all::<Unfinished>("").await else {
                continue;
            };
            interval = (began.elapsed() * REST_RATIO).clamp(INTERVAL_MIN, INTERVAL_MAX);
            let mut known = std::mem::take(&mut watched);
            for work in unfinished {
                let state = known.remove(&work).unwrap_or_else(Watched::new);
                watched.insert(work, state);
            }
            let due = watched.iter_mut().filter(|(_, state)| state.since.elapsed() >= state.pause);
            let tries: Vec<_> = due.map(|(work, state)| self.try_again(work, state)).collect();
            futures_util::stream::iter(tries).buffer_unordered(AT_ONCE).count().await;

            let stuck = watched
                .iter()
                .filter_map(|(work, state)| Some((work.clone(), state.failure.clone()?)));
            let stuck: Vec<_> = stuck.collect();
            self.metrics.unfinished.set(watched.len() as i64);
            self.metrics.stuck.set(stuck.len() as i64);
            *self.stuck.lock() = stuck;
        }
    }

    async fn try_again(&self, work: &Unfinished, state: &mut Watched) {
        state.failure = repeat(|| self.resume(work)).await.err();
        state.pause =
            if state.failure.is_some() { PAUSE_MAX.min(2 * state.pause) } else { PAUSE_MIN };
        state.since = Instant::now();
    }

    async fn resume(&self, Unfinished { work, name }: &Unfinished) -> Result<()> {
        match work {
            Work::Creation => self.creations.finish(name).await,
            Work::Attachment => self.disks.finish(name).await,
            Work::Update => self.exports.update(name).await,
            Work::Migration => self.connections.tend_migration(name).await,
            Work::Snapshot => self.snapshots.finish(name).await,
            Work::Fill => self.clones.tend(name).await,
            Work::Release => self.holds.release(name).await,
            Work::Erasure => self.volume_deletions.erase_unless_held(name).await,
            Work::Growth => self.volume_changes.finish_growth(name).await,
            Work::Deletion => self.volume_deletions.finish(&work.on(name)).await,
            Work::Use => {
                self.old_deletions.finish_use(name).await?;
                self.deletions.strike_off(&work.on(name)).await
            }
            Work::Salvage => self.replaced.tend(name).await,
        }
    }
}
