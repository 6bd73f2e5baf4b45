//! Volumes that wait because a node has rebooted while another is away, and the operator's word that
//! lets them go on. It all comes from the shards' reports, and so needs no catalog once those count.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_api::{self as api, Problem};
use baton_proto::admin::{Command, CommandError};
use baton_proto::{Party, Reader, ShardId};
use futures_util::future::join_all;

use crate::catalog::rows::{RosterVersion, VolumeName};
use crate::catalog::{Catalog, CatalogError};
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links, Machine, Sighting, Tally};
use crate::nodes::bypassed_doubts::BypassedDoubts;
use crate::part::part;
use crate::problems::{LISTED_MAX, critical, list, named, or_else};
use crate::snapshots::holds::Holds;

const RISK: &str = "If one of those disks lost its last writes in the reboot, as a drive that \
    ignores flushes or a restored backup does, going on loses acknowledged writes, and may let a \
    former owner write. A disk that lost nothing risks nothing, but only the third replica could tell.";

part! {
    pub struct Doubts {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        holds: Arc<Holds>,
        bypassed: Arc<BypassedDoubts>,
    }
}

impl Doubts {
    /// Comes before volumes are shown as held or served.
    pub async fn catch_up(&self) {
        self.bypassed.catch_up().await;
    }

    pub async fn get(&self) -> api::Doubts {
        self.catch_up().await;
        let doubtful = self.doubtful_shards();
        api::Doubts {
            nodes: self.node_names(&doubtful),
            boots: doubtful.iter().map(|(_, it)| it.report.boot.to_string()).collect(),
            volumes: named(&self.catalog, &self.fleet.reports().held_in_doubt()).await,
            risk: RISK.into(),
        }
    }

    /// A node's reports count only once the catalog has agreed with them. Without one, to see no doubt is not to know of none.
    pub async fn check_that_doubts_are_known(&self) -> Result<()> {
        let sightings = self.fleet.sightings();
        let is_unseen = |machine: &Machine| match machine {
            Machine::Node(node) => sightings.iter().all(|(shard, _)| shard.node != *node),
            _ => false,
        };
        if self.doubtful_shards().is_empty() && self.links.machines().iter().any(is_unseen) {
            self.catalog.get::<RosterVersion>("").await?;
        }
        Ok(())
    }

    /// Returns what was in doubt before.
    pub async fn trust_disks(&self, order: &api::TrustDisks) -> Result<api::Doubts> {
        if !order.accept_data_loss {
            return Err(Failure::Malformed(format!("{RISK} To go on, set `accept_data_loss`")));
        }
        self.check_that_doubts_are_known().await?;
        let mut doubtful = self.doubtful_shards();
        let doubts = self.get().await;
        if let Some(boots) = &order.boots {
            doubtful.retain(|(_, it)| boots.contains(&it.report.boot.to_string()));
        }
        let trust = async |(shard, sighting): &(ShardId, Sighting)| {
            let command = Command::TrustDisk { boot: sighting.report.boot };
            let node = format!("node {}", self.fleet.roster().node_name(*shard));
            match self.links.command_if_alive(Party::Shard(*shard), command).await {
                Some(Ok(_)) => Ok(()),
                Some(Err(CommandError::Late)) | None => Err(Failure::Silent(node)),
                Some(Err(error)) => Err(Failure::Command(node, error)),
            }
        };
        join_all(doubtful.iter().map(trust)).await.into_iter().collect::<Result<()>>()?;
        Ok(doubts)
    }

    pub async fn problems(&self) -> Vec<Problem> {
        let reports = self.fleet.reports();
        let for_good = reports.by_replicas(|report| &report.in_doubt_for_good.0);
        let for_now = reports.held_in_doubt().without(&for_good);
        let unwitnessed = reports.by_replicas(|report| &report.unwitnessed);
        // The controller's word may be all that these lack, and that risks nothing.
        if self.catalog.guard().check() == Err(CatalogError::Unconfirmed)
            && !for_now.listed().is_disjoint(unwitnessed.listed())
        {
            let api::Sample { count, first } = named(&self.catalog.unguarded(), &for_now).await;
            return vec![critical(
                format!(
                    "{count} volumes wait after a reboot, with their I/O held, while the catalog is \
                     not confirmed: {}",
                    list(&first)
                ),
                "Start the nodes, or run `baton catalog trust`. Then ask again: they may need no more.",
            )];
        }
        let advice = format!(
            "Bring back {}, and they go on by themselves. If it is gone, or waits for a write-off of a \
             drive that is dead,",
            self.absent_nodes()
                .map_or("the absent node".into(), |it| format!("the absent node ({it})"))
        );
        let (absent, frozen) = tokio::join!(
            self.doubt_problem(&for_now, "only an absent node has", &advice),
            self.doubt_problem(
                &for_good,
                "the third replica had, before it was frozen as a remnant or erased",
                "No node's return will end this. `baton volume copies` lists any remnant, which keeps \
                 those writes.",
            ),
        );
        absent.into_iter().chain(frozen).collect()
    }

    async fn doubt_problem(&self, doubted: &Tally, cause: &str, advice: &str) -> Option<Problem> {
        let volumes = named(&self.catalog, doubted).await;
        let (count, nodes, names) =
            (volumes.count, list(&self.node_names(&self.doubtful_shards())), list(&volumes.first));
        if count == 0 {
            return None;
        }
        let clones =
            or_else(async { self.clones_of_the_doubted(doubted).await.ok()? }, || None).await;
        let clones = match clones.as_deref() {
            Some([]) => String::new(),
            Some(it) => format!(
                ". {} clones still fill from those, and may wait too: {}",
                it.len(),
                list(it)
            ),
            None => ". Any clone that still fills from those may wait too".into(),
        };
        Some(critical(
            format!(
                "{count} volumes wait, with their I/O held, since {nodes} rebooted and may have \
                 lost writes that {cause}: {names}{clones}"
            ),
            format!(
                "{advice} `baton node trust-disks --accept-data-loss` lets them go on with their VMs \
                 attached. That loses acknowledged writes only if a rebooted disk has lost its last \
                 ones, as a drive that ignores flushes or a restored backup does."
            ),
        ))
    }

    /// The names of the volumes that fill from one that waits, or from a clone of it that does.
    /// `None` if too many wait to ask about each.
    async fn clones_of_the_doubted(&self, doubted: &Tally) -> Result<Option<Vec<String>>> {
        if doubted.count() > LISTED_MAX as u64 {
            return Ok(None);
        }
        let mut sources = Vec::from_iter(doubted.listed().iter().copied());
        let (mut seen, mut names) = (BTreeSet::from_iter(sources.clone()), Vec::new());
        while let Some(source) = sources.pop() {
            for pin in self.holds.pins_of_clones(source).await? {
                if let Reader::Clone(clone) = pin.reader
                    && seen.insert(clone)
                {
                    let row = self.catalog.get::<VolumeName>(&clone.to_string()).await?;
                    names.extend(row.filter(|it| !it.deleted).map(|it| it.name));
                    sources.push(clone);
                }
            }
        }
        names.sort();
        Ok(Some(names))
    }

    /// Those that the shards in doubt miss, if any.
    fn absent_nodes(&self) -> Option<String> {
        let (roster, doubtful) = (self.fleet.roster(), self.doubtful_shards());
        let missed = doubtful.iter().flat_map(|(_, it)| &it.report.missed.0);
        let names = BTreeSet::from_iter(missed.map(|&(shard, _)| roster.node_name(shard)));
        (!names.is_empty()).then(|| list(&Vec::from_iter(names)))
    }

    fn node_names(&self, shards: &[(ShardId, Sighting)]) -> Vec<String> {
        let roster = self.fleet.roster();
        Vec::from_iter(BTreeSet::from_iter(shards.iter().map(|(it, _)| roster.node_name(*it))))
    }

    fn doubtful_shards(&self) -> Vec<(ShardId, Sighting)> {
        let mut sightings = self.fleet.sightings();
        sightings.retain(|(_, it)| it.report.in_doubt.count > 0);
        sightings
    }
}
