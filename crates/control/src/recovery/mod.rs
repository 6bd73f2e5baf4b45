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

mod backups;
mod continuity;
mod expulsion;
mod rows;
mod survey;
pub mod v18;
mod witnesses;

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{self as api, RebuildOutcome};
use baton_daemon::ClusterVersion;
use baton_plan::rebuild::continuity::GATHERING_TIME;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use self::backups::Backups;
pub use self::continuity::Continuity;
use self::survey::Surveyed;
pub use self::witnesses::Witnesses;
use crate::catalog::rewrite::Rewrite;
use crate::catalog::rows::{Era, Node, Rebuilt};
use crate::catalog::{Catalog, CatalogError};
use crate::failure::{Failure, Result, check_name, known};
use crate::members::{Fleet, Links, Targets, WriteOffs};

/// How long a call waits for the rebuild, which goes on without it.
const CALL_WAIT: Duration = Duration::from_secs(5);
/// A result that no call has come for by then is out of date.
const RESULT_LIFE: Duration = Duration::from_secs(10);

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
    fleet: Arc<Fleet>,
    continuity: Arc<Continuity>,
    write_offs: Arc<WriteOffs>,
    version: ClusterVersion,
}

impl Rebuilder {
    pub fn new(
        catalog: &Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        continuity: Arc<Continuity>,
        write_offs: Arc<WriteOffs>,
        version: ClusterVersion,
    ) -> Self {
        let targets = Arc::new(Targets::new(links.clone()));
        let parts = Parts {
            catalog: catalog.unguarded(),
            links,
            targets,
            fleet,
            continuity,
            write_offs,
            version,
        };
        Self { parts, job: Mutex::default() }
    }

    /// Lets a rebooted controller use its catalog though most nodes are down, unless one objects.
    pub async fn trust(&self) -> Result<()> {
        Ok(self.parts.continuity.trust().await?)
    }

    /// Has the catalog count as old.
    pub async fn distrust(&self) -> Result<()> {
        self.parts.continuity.condemn("an operator has said so".into()).await
    }

    /// Does nothing to a catalog that is current, and answers with its last rebuild.
    pub async fn rebuild(&self, options: api::RebuildOptions) -> Result<api::Rebuild> {
        if options.accept_incomplete {
            return Err(Failure::Malformed(api::NO_INCOMPLETE_REBUILDS.into()));
        }
        options.expel.iter().try_for_each(|name| check_name(name))?;
        let is_old = self.parts.catalog.get::<Era>("").await?.is_some_and(|era| era.old.is_some());
        if !is_old && !options.dry_run {
            return self.parts.last_rebuild(&options.expel).await;
        }
        let (asked, job) = self.join(options.clone());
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
            let job = self.parts.clone().run(options.clone()).map(|it| (it, Instant::now()));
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
                None => return self.last_rebuild(&options.expel).await,
            },
        };
        let Self { catalog, links, targets, fleet, write_offs, version, .. } = &self;
        let mut surveyed =
            Surveyed::gather(catalog, links, targets, fleet, write_offs, version, &options).await?;
        let (muster, contents) = (&surveyed.mustered.muster, &mut surveyed.contents);
        // Only a dry run goes on while any is absent.
        let nodes = &muster.roster.nodes() - &muster.absent;
        let backups = Backups::gather(catalog, links, &nodes, contents).await?;
        // They come first, since a long list is cut short.
        contents.notes.splice(..0, backups.notes.clone());
        let mut report = surveyed.report(&options.expel);
        let Some(mut rewrite) = rewrite else { return Ok(report) };
        report.outcome = RebuildOutcome::Rebuilt;
        rewrite.claim().await?;
        surveyed.mustered.promise(&self.links).await?;
        let creators = crate::backups::guard::creators(&backups.standbys, &surveyed.contents);
        backups.write(&mut rewrite).await?;
        rewrite.put(&surveyed.remnants).await?;
        rows::write(&mut rewrite, links, targets, &surveyed, creators, &report).await?;
        rewrite.finish(surveyed.contents.era).await?;
        tracing::warn!(?report, "the catalog has been rebuilt");
        self.last_rebuild(&options.expel).await
    }

    /// It is answered only once this controller can use the catalog.
    async fn last_rebuild(&self, expel: &[String]) -> Result<api::Rebuild> {
        self.continuity.confirmed().await?;
        for name in expel {
            let node: Node = known(self.catalog.get(name).await?, "node", name)?;
            if node.mode != api::NodeMode::Removed {
                return Err(Failure::NoRebuildToExpel(node.name));
            }
        }
        match self.catalog.get::<Rebuilt>("").await? {
            Some(rebuilt) => Ok(rebuilt.report),
            // An empty catalog passes for a new one until a node says otherwise.
            None if !self.continuity.is_vouched_for() => Err(CatalogError::Unconfirmed.into()),
            None => Ok(api::Rebuild::default()),
        }
    }
}
