//! A controller's parts. Nothing here is lost with the process: the truth is in the volumes' logs
//! and in the catalog, and any number of controllers may act on it at once.

use std::sync::Arc;
use std::time::Duration;

use baton_daemon::ClusterVersion;
use tokio::time::{sleep, timeout};

use crate::Upkeep;
use crate::calls::Salvages;
use crate::catalog::{Catalog, Counter};
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result};
use crate::keys::Keys;
use crate::members::{Fleet, Links, Marks, Registrar, Targets, Versions, Waits, WriteOffs};
use crate::metrics::Metrics;
use crate::recovery::{Continuity, Rebuilder};
use crate::remnants::Remnants;
use crate::room::{Promises, Room};
use crate::snapshots::{Parts, Snapshots};
use crate::upkeep::{Stuck, Unheld};

/// A call that has not ended by now is answered as retryable.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
const CONTENTION_PAUSE_MAX_MS: u64 = 64;

pub struct Controller {
    pub name: String,
    pub upkeep: Upkeep,
    pub catalog: Catalog,
    pub volume_ids: Counter,
    pub generations: Counter,
    pub links: Arc<Links>,
    pub continuity: Arc<Continuity>,
    pub rebuilder: Rebuilder,
    pub keys: Keys,
    pub targets: Targets,
    pub fleet: Arc<Fleet>,
    pub registrar: Registrar,
    pub versions: Versions,
    pub marks: Marks,
    pub waits: Waits,
    pub promises: Promises,
    pub write_offs: Arc<WriteOffs>,
    pub stuck: Stuck,
    pub unheld: Unheld,
    pub metrics: Metrics,
}

impl Controller {
    pub fn new(
        name: String,
        upkeep: Upkeep,
        catalog: Catalog,
        links: Arc<Links>,
        keys: Keys,
        version: ClusterVersion,
        metrics: Metrics,
    ) -> Self {
        let fleet = Arc::new(Fleet::new());
        let continuity = Arc::new(Continuity::new(&catalog, links.clone()));
        let write_offs = Arc::<WriteOffs>::default();
        let rebuilder = Rebuilder::new(
            &catalog,
            links.clone(),
            continuity.clone(),
            write_offs.clone(),
            version.clone(),
        );
        Self {
            versions: Versions::new(&name, version, catalog.clone(), links.clone(), fleet.clone()),
            name,
            upkeep,
            volume_ids: Counter::new(catalog.clone(), "volumes"),
            generations: Counter::new(catalog.clone(), "generations"),
            targets: Targets::new(links.clone()),
            registrar: Registrar::new(catalog.clone(), links.clone(), fleet.clone()),
            rebuilder,
            continuity,
            fleet,
            marks: Marks::new(catalog.clone()),
            waits: Waits::default(),
            promises: Promises::default(),
            write_offs,
            stuck: Stuck::default(),
            unheld: Unheld::default(),
            catalog,
            links,
            keys,
            metrics,
        }
    }

    pub fn deletions(&self) -> Deletions<'_> {
        let Self { catalog, links, targets, fleet, continuity, .. } = self;
        Deletions { catalog, links, targets, fleet, continuity }
    }

    pub fn room(&self) -> Room<'_> {
        let Self { catalog, links, targets, fleet, upkeep, promises, .. } = self;
        Room { catalog, links, targets, fleet, upkeep, version: self.versions.in_force(), promises }
    }

    pub fn remnants(&self) -> Remnants<'_> {
        let Self { catalog, links, fleet, versions, .. } = self;
        Remnants { catalog, links, fleet, versions }
    }

    pub fn salvages(&self) -> Salvages<'_> {
        Salvages(self)
    }

    pub fn snapshots(&self) -> Snapshots<'_> {
        let Self { catalog, generations, links, targets, fleet, registrar, .. } = self;
        let (deletions, metrics) = (self.deletions(), &self.metrics.snapshots);
        Snapshots::new(Parts {
            catalog,
            generations,
            links,
            targets,
            fleet,
            registrar,
            deletions,
            room: self.room(),
            remnants: self.remnants(),
            metrics,
        })
    }
}

/// Runs a call, and again from its start whenever another has got in its way. To give up on it
/// half-way is no worse than a crash, which every call is built to survive.
pub async fn repeat<T, F: Future<Output = Result<T>>>(mut call: impl FnMut() -> F) -> Result<T> {
    let tries = async {
        let mut pause_ms = 1;
        loop {
            match call().await {
                Err(CONTENDED) => {}
                result => return result,
            }
            sleep(Duration::from_millis(rand::random_range(0..pause_ms))).await;
            pause_ms = CONTENTION_PAUSE_MAX_MS.min(2 * pause_ms);
        }
    };
    timeout(CALL_TIMEOUT, tries).await.unwrap_or(Err(Failure::TimedOut))
}
