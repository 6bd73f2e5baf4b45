//! Finishing what a call left unfinished, on this controller or on one that died.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use parking_lot::Mutex;

use crate::catalog::rows::{Unfinished, Work};
use crate::controller::{Controller, repeat};
use crate::failure::{Failure, Result};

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

/// The work that the reconciler could not finish, and why.
#[derive(Default)]
pub struct Stuck(Mutex<Vec<(Unfinished, Failure)>>);

impl Stuck {
    pub fn list(&self) -> Vec<(Unfinished, Failure)> {
        self.0.lock().clone()
    }
}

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

pub struct Reconciler {
    controller: Arc<Controller>,
}

impl Reconciler {
    pub fn new(controller: Arc<Controller>) -> Self {
        Self { controller }
    }

    pub async fn run(self) {
        let mut watched = HashMap::<Unfinished, Watched>::new();
        let mut interval = INTERVAL_MIN;
        loop {
            tokio::time::sleep(interval).await;
            let began = Instant::now();
            let Ok(unfinished) = self.controller.catalog.all::<Unfinished>("").await else {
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
            self.controller.metrics.unfinished.set(watched.len() as i64);
            self.controller.metrics.stuck.set(stuck.len() as i64);
            *self.controller.stuck.0.lock() = stuck;
        }
    }

    async fn try_again(&self, work: &Unfinished, state: &mut Watched) {
        state.failure = repeat(|| self.resume(work)).await.err();
        state.pause =
            if state.failure.is_some() { PAUSE_MAX.min(2 * state.pause) } else { PAUSE_MIN };
        state.since = Instant::now();
    }

    async fn resume(&self, Unfinished { work, name }: &Unfinished) -> Result<()> {
        let controller = &self.controller;
        match work {
            Work::Creation => controller.finish_creation(name).await,
            Work::Attachment => controller.finish_attachment(name).await,
            Work::Update => controller.update_exports(name).await,
            Work::Migration => controller.tend_migration(name).await,
            Work::Snapshot => controller.snapshots().finish(name).await,
            Work::Fill => controller.snapshots().clones().tend(name).await,
            Work::Release => controller.snapshots().holds().release(name).await,
            Work::Erasure => controller.erase_unless_held(name).await,
            Work::Growth => controller.finish_growth(name).await,
            Work::Deletion => controller.finish_deletion(&work.on(name)).await,
            Work::Use => {
                crate::recovery::v18::finish_use(controller.deletions(), name).await?;
                controller.deletions().strike_off(&work.on(name)).await
            }
            Work::Salvage => controller.salvages().tend(name).await,
        }
    }
}
