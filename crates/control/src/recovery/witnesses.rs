//! Has nodes flush the catalog's mark, so that no catalog from before a call can pass for current after it.
//!
//! A controller that may be restored waits for all domains but one, and so hears one of a call's two witnesses.
//! While fewer than two domains are up, only the calls that can wait fail for want of them. Recovery needs the rest.
//! A domain is a zone if volumes are kept in three, and otherwise a rack.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_api::Problem;
use baton_plan::rebuild::continuity::WITNESS_DOMAINS;
use baton_proto::admin::{CatalogMark, Command};
use baton_proto::{Party, Version};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::catalog::Catalog;
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links, Versions};
use crate::part::part;
use crate::problems::{critical, list, or_else};

/// One more than is needed, so that a slow disk delays no call.
const ASKED_AT_FIRST: usize = WITNESS_DOMAINS + 1;
/// The rest of these are asked if the first are slow.
const ASKED_MAX: usize = 4 * ASKED_AT_FIRST;
const SLOW: Duration = Duration::from_millis(250);
/// How long a flush is awaited that nothing depends on.
const PATIENCE: Duration = Duration::from_secs(3);

part! {
    pub struct Witnesses {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
    }
    owns {
        last_flushed: Mutex<Option<CatalogMark>>,
        // The nodes for want of which the last call was not confirmed.
        missed: parking_lot::Mutex<Vec<String>>,
    }
}

#[derive(Clone)]
struct Candidate {
    name: String,
    domain: String,
    party: Party,
}

impl Witnesses {
    /// To be read before a call begins, and passed to [`confirm`](Self::confirm).
    pub fn mark(&self) -> Option<CatalogMark> {
        let guard = self.catalog.guard();
        let is_possible = self.versions.in_force() >= Version::FLUSHED_MARKS;
        guard.mark().filter(|_| is_possible && guard.check().is_ok())
    }

    /// Fails unless the call that has just succeeded has its witnesses, or too few domains are up for that.
    pub async fn confirm(&self, before: Option<CatalogMark>, time_left: Duration) -> Result<()> {
        let mut domains = BTreeSet::new();
        let flush = async {
            // It may repeat a call that another controller has committed, and not had flushed.
            if before.is_some() && before == self.mark() {
                drop(or_else(self.catalog.transaction().commit(), || Ok(())).await);
            }
            self.send(&mut domains).await
        };
        let limit = if self.can_confirm() { time_left } else { time_left.min(PATIENCE) };
        let mut missed = Vec::new();
        if timeout(limit, flush).await != Ok(true) && self.can_confirm() {
            let others = self.candidates().into_iter().filter(|it| !domains.contains(&it.domain));
            missed.extend(BTreeSet::from_iter(others.map(|it| it.name)));
        }
        self.missed.lock().clone_from(&missed);
        missed.is_empty().then_some(()).ok_or_else(|| Failure::Unwitnessed(list(&missed)))
    }

    /// For a call that only the catalog records, and that no recovery needs. It fails unless as many
    /// domains are up as the cluster has, up to two.
    pub fn check_in_reach(&self) -> Result<()> {
        let (roster, up) = (self.fleet.roster(), self.candidates());
        let all = Vec::from_iter(roster.nodes_in_use().filter(|it| !roster.is_revoked(it)));
        let domains = BTreeSet::from_iter(all.iter().map(|it| roster.domain_name(it)));
        if self.mark().is_none() || domains_of(&up) >= WITNESS_DOMAINS.min(domains.len()) {
            return Ok(());
        }
        let away =
            all.iter().filter(|node| up.iter().all(|it| it.domain != roster.domain_name(node)));
        Err(Failure::NoWitnesses(list(&Vec::from_iter(away.map(|it| it.name.clone())))))
    }

    /// For upkeep, which has nobody to answer and must go on.
    pub async fn flush(&self) {
        if timeout(PATIENCE, self.send(&mut BTreeSet::new())).await != Ok(true) {
            tracing::warn!(
                "nodes that are up have not flushed the catalog's mark: check their data folders"
            );
        }
    }

    pub fn problem(&self) -> Option<Problem> {
        let missed = self.missed.lock();
        (!missed.is_empty() && self.can_confirm()).then(|| {
            critical(
                format!(
                    "the last change got 503, since nodes could not save the catalog's mark: {}",
                    list(&missed)
                ),
                "Mend the disks of their `data` folders, and repeat the call. Guests' I/O goes on.",
            )
        })
    }

    fn can_confirm(&self) -> bool {
        domains_of(&self.candidates()) >= WITNESS_DOMAINS
    }

    /// Covers all that this controller has committed so far. Calls that come together share one flush.
    /// It collects the domains that have flushed, and says whether they are enough, or as many as are up.
    async fn send(&self, domains: &mut BTreeSet<String>) -> bool {
        let Some(due) = self.mark() else { return true };
        let mut last_flushed = self.last_flushed.lock().await;
        if last_flushed.is_some_and(|it| it.run == due.run && it.commits >= due.commits) {
            return true;
        }
        let (mark, candidates) = (self.mark().unwrap_or(due), self.candidates());
        let needed = WITNESS_DOMAINS.min(domains_of(&candidates));
        let ask = async |(rank, node): (usize, Candidate)| {
            if rank >= ASKED_AT_FIRST {
                sleep(SLOW).await;
            }
            let answer = self.links.command(node.party, Command::FlushCatalogMark(mark));
            self.links.while_responsive(node.party, answer).await??.ok().map(|_| node.domain)
        };
        let mut answers = FuturesUnordered::from_iter(candidates.into_iter().enumerate().map(ask));
        while domains.len() < needed
            && let Some(answer) = answers.next().await
        {
            domains.extend(answer);
        }
        if domains.len() >= needed || !self.can_confirm() {
            *last_flushed = Some(mark);
        }
        domains.len() >= needed
    }

    /// Nodes that are up: one of each domain, then a second of each, and so on.
    fn candidates(&self) -> Vec<Candidate> {
        let (roster, linked) = (self.fleet.roster(), self.links.nodes());
        let mut nodes = Vec::from_iter(roster.nodes_in_use().filter(|it| !roster.is_revoked(it)));
        nodes.retain(|it| linked.get(&it.id()).is_some_and(|&it| self.links.is_responsive(it)));
        nodes.shuffle(&mut rand::rng());
        let mut seen = BTreeMap::<_, usize>::new();
        let ranked = nodes.into_iter().map(|it| {
            (*seen.entry(roster.domain_name(it)).and_modify(|n| *n += 1).or_default(), it)
        });
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked
            .into_iter()
            .take(ASKED_MAX)
            .map(|(_, it)| Candidate {
                name: it.name.clone(),
                domain: roster.domain_name(it),
                party: linked[&it.id()],
            })
            .collect()
    }
}

fn domains_of(candidates: &[Candidate]) -> usize {
    BTreeSet::from_iter(candidates.iter().map(|it| &it.domain)).len()
}
