//! Has nodes flush the catalog's mark, so that no catalog from before a call can pass for current after it.
//!
//! A controller that may be restored waits for all racks but one, and so hears one of a call's two witnesses.
//! No call fails for want of them, since calls are needed most when few nodes are up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_plan::rebuild::continuity::WITNESS_RACKS;
use baton_proto::admin::{CatalogMark, Command};
use baton_proto::{Party, Version};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::catalog::Catalog;
use crate::members::{Fleet, Links, Versions};
use crate::part::part;

/// One more than is needed, so that a slow disk delays no call.
const ASKED_AT_FIRST: usize = WITNESS_RACKS + 1;
/// The rest of these are asked if the first are slow.
const ASKED_MAX: usize = 4 * ASKED_AT_FIRST;
const SLOW: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(3);

part! {
    pub struct Witnesses {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
    }
    owns {
        last_sent: Mutex<Option<CatalogMark>>,
    }
}

impl Witnesses {
    /// Covers all that this controller has committed so far. Calls that come together share one flush.
    pub async fn flush(&self) {
        let guard = self.catalog.guard();
        let is_possible = self.versions.in_force() >= Version::FLUSHED_MARKS;
        let Some(due) = guard.mark().filter(|_| is_possible && guard.check().is_ok()) else {
            return;
        };
        let mut last_sent = self.last_sent.lock().await;
        if last_sent.is_some_and(|it| it.run == due.run && it.commits >= due.commits) {
            return;
        }
        let mark = guard.mark().unwrap_or(due);
        if timeout(PATIENCE, self.send(mark)).await != Ok(true) {
            tracing::warn!(
                "nodes that are up have not flushed the catalog's mark: check their data folders"
            );
        }
        *last_sent = Some(mark);
    }

    /// Says whether enough racks have flushed it, or as many as are up.
    async fn send(&self, mark: CatalogMark) -> bool {
        let candidates = self.candidates();
        let needed =
            WITNESS_RACKS.min(BTreeSet::from_iter(candidates.iter().map(|it| &it.0)).len());
        let ask = async |rank: usize, rack: String, node: Party| {
            if rank >= ASKED_AT_FIRST {
                sleep(SLOW).await;
            }
            let answer = self.links.command(node, Command::FlushCatalogMark(mark));
            self.links.while_responsive(node, answer).await??.ok().map(|_| rack)
        };
        let asked =
            candidates.into_iter().enumerate().map(|(rank, (rack, node))| ask(rank, rack, node));
        let (mut answers, mut racks) = (FuturesUnordered::from_iter(asked), BTreeSet::new());
        while racks.len() < needed
            && let Some(answer) = answers.next().await
        {
            racks.extend(answer);
        }
        racks.len() >= needed
    }

    /// Nodes that are up, with their racks: one of each rack, then a second of each, and so on.
    fn candidates(&self) -> Vec<(String, Party)> {
        let (roster, linked) = (self.fleet.roster(), self.links.nodes());
        let mut nodes = Vec::from_iter(roster.nodes_in_use().filter(|it| !roster.is_revoked(it)));
        nodes.retain(|it| linked.get(&it.id()).is_some_and(|&it| self.links.is_responsive(it)));
        nodes.shuffle(&mut rand::rng());
        let mut seen = BTreeMap::<_, usize>::new();
        let ranked = nodes
            .into_iter()
            .map(|it| (*seen.entry(&it.rack).and_modify(|n| *n += 1).or_default(), it));
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked
            .into_iter()
            .take(ASKED_MAX)
            .map(|(_, it)| (it.rack.clone(), linked[&it.id()]))
            .collect()
    }
}
