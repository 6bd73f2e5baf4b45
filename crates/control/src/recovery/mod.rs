//! Finding out that the catalog is empty or old, and rebuilding it. `baton_plan::rebuild` decides.
//!
//! ```text
//!                 nodes vouch for it             it lacks a mark
//!  unconfirmed ───────────────────────▶ current ─────────────────▶ old
//!     │   ▲                                                        │ ▲
//!     │   └──────────────── a rebuild begins a new era ────────────┘ │
//!     └──────────────────────── it lacks a mark ─────────────────────┘
//! ```
//!
//! That a catalog is old is written in it, so every controller knows, and no restart forgets. Only a
//! rebuild's last commit takes that back.

mod continuity;
mod rewrite;
mod rows;
mod survey;
pub mod v18;

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, RebuildOutcome};
use baton_plan::rebuild::continuity::GATHERING_TIME;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

pub use self::continuity::Continuity;
pub use self::rewrite::Rewrite;
use self::survey::Surveyed;
use crate::catalog::rows::{Era, Rebuilt};
use crate::catalog::{Catalog, CatalogError};
use crate::failure::{Failure, Result};
use crate::members::{Links, Targets};

/// How long a call waits for the rebuild, which goes on without it.
const CALL_WAIT: Duration = Duration::from_secs(5);
/// A result that no call has come for by then is out of date.
const RESULT_LIFE: Duration = Duration::from_secs(10);

const NAMED_MAX: usize = 8;

pub struct Rebuilder {
    parts: Parts,
    job: Mutex<Option<(api::RebuildOptions, Job)>>,
}

/// It ends with its result, and the time of that.
type Job = Shared<BoxFuture<'static, (Result<api::Rebuild>, Instant)>>;

#[derive(Clone)]
struct Parts {
    /// Unguarded.
    catalog: Catalog,
    links: Arc<Links>,
    targets: Arc<Targets>,
    continuity: Arc<Continuity>,
}

impl Rebuilder {
    pub fn new(catalog: &Catalog, links: Arc<Links>, continuity: Arc<Continuity>) -> Self {
        let targets = Arc::new(Targets::new(links.clone()));
        let parts = Parts { catalog: catalog.unguarded(), links, targets, continuity };
        Self { parts, job: Mutex::default() }
    }

    /// Does nothing to a catalog that is current, and answers with its last rebuild.
    pub async fn rebuild(&self, options: api::RebuildOptions) -> Result<api::Rebuild> {
        let is_old = self.parts.catalog.get::<Era>("").await?.is_some_and(|era| era.old.is_some());
        if !is_old && !options.dry_run {
            return self.parts.last_rebuild().await;
        }
        let (asked, job) = self.join(options);
        let (result, _) = timeout(CALL_WAIT, job.clone()).await.map_err(|_| Failure::Rebuilding)?;
        self.job.lock().take_if(|(_, current)| current.ptr_eq(&job) || current.peek().is_some());
        if asked == options { result } else { Err(Failure::Rebuilding) }
    }

    /// The job that is under way, or else a new one.
    fn join(&self, options: api::RebuildOptions) -> (api::RebuildOptions, Job) {
        let mut current = self.job.lock();
        // The catalog has been found old again since any rebuild that succeeded, or this is a dry run.
        let is_stale = |(result, at): &(Result<api::Rebuild>, Instant)| {
            let has_rebuilt = result.as_ref().is_ok_and(|it| it.outcome != RebuildOutcome::DryRun);
            has_rebuilt || at.elapsed() > RESULT_LIFE
        };
        current.take_if(|(_, job)| job.peek().is_some_and(is_stale));
        let begin = || {
            let job = self.parts.clone().run(options).map(|it| (it, Instant::now()));
            let job = job.boxed().shared();
            tokio::spawn(job.clone());
            (options, job)
        };
        current.get_or_insert_with(begin).clone()
    }
}

impl Parts {
    async fn run(self, options: api::RebuildOptions) -> Result<api::Rebuild> {
        // Members have yet to connect after a start, and calls that were under way have yet to end.
        sleep(GATHERING_TIME.saturating_sub(self.continuity.age())).await;
        let rewrite = match options.dry_run {
            true => None,
            false => match Rewrite::prepare(&self.catalog).await? {
                Some(rewrite) => Some(rewrite),
                None => return self.last_rebuild().await,
            },
        };
        let surveyed = Surveyed::gather(&self.catalog, &self.links, &self.targets).await?;
        let mut report = surveyed.report();
        let Some(mut rewrite) = rewrite else { return Ok(report) };
        let may_go_on = options.accept_incomplete || surveyed.contents.rests_on_hosts;
        if !report.missing.is_empty() && !may_go_on {
            report.absent.truncate(NAMED_MAX);
            let missing = report.missing.remove(0);
            return Err(match report.absent.is_empty() && report.nodes > 0 {
                true => Failure::IncompleteWithAll(missing),
                false if report.absent.is_empty() => Failure::Incomplete(missing, "none".into()),
                false => Failure::Incomplete(missing, report.absent.join(", ")),
            });
        }
        report.outcome = RebuildOutcome::Rebuilt;
        rewrite.claim().await?;
        if let Ok(mustered) = crate::members::muster(&self.catalog, &self.links, &[], false).await {
            let crate::members::Mustered { is_new_incarnation, .. } = mustered;
            tracing::info!(is_new_incarnation, "the nodes have been mustered");
            mustered.write(&self.links, &mut rewrite, |_| ()).await?;
        }
        rows::write(&mut rewrite, &self.targets, &surveyed, &report).await?;
        rewrite.finish(surveyed.contents.era).await?;
        tracing::warn!(?report, "the catalog has been rebuilt");
        self.last_rebuild().await
    }

    /// It is answered only once this controller can use the catalog.
    async fn last_rebuild(&self) -> Result<api::Rebuild> {
        self.continuity.confirmed().await?;
        match self.catalog.get::<Rebuilt>("").await? {
            Some(rebuilt) => Ok(rebuilt.report),
            // An empty catalog passes for a new one until a node says otherwise.
            None if !self.continuity.is_vouched_for() => Err(CatalogError::Unconfirmed.into()),
            None => Ok(api::Rebuild::default()),
        }
    }
}
