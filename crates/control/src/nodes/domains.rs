//! Draining a whole rack or zone, and asking whether some nodes can be stopped together.
//!
//! Both go a node at a time, since one call may be too short to ask all of a rack's volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use baton_api::{CanStop, Domain, NodeMode, Rack, RackDrain, StoppedWith};
use baton_proto::{NodeId, Since};
use parking_lot::Mutex;

use crate::catalog::rows::{Node, RosterVersion};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::intent::Intent;
use crate::members::{Fleet, Registrar};
use crate::nodes::modes::{NodeModes, RESUMED_WITHIN, check_window, window_end};
use crate::nodes::views::NodeViews;
use crate::part::part;

part! {
    pub struct DomainDrains {
        catalog: Catalog,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        node_views: Arc<NodeViews>,
        node_modes: Arc<NodeModes>,
    }
    owns {
        unfinished: Mutex<BTreeMap<BTreeSet<NodeId>, Progress>>,
    }
}

/// How far the drain of these nodes has come, if one call was too short for all of them.
struct Progress {
    checked: BTreeSet<NodeId>,
    at: Instant,
    /// It counts only while nothing has failed.
    unsettled_at: Instant,
}

impl DomainDrains {
    pub async fn can_stop(&self, name: &str, others: &StoppedWith) -> Result<CanStop> {
        let node: Node = self.catalog.known("node", name).await?;
        let (roster, mut together) = (self.registrar.refresh().await?, BTreeSet::new());
        for other in others.with.iter().flat_map(|it| it.split_terminator(',')) {
            check_name(other)?;
            let found = roster.nodes.values().find(|it| it.name == other);
            together.insert(known(found, "node", other)?.id());
        }
        let reason = match self.node_modes.check_spare_with(&node, &together, &roster).await {
            Err(
                why @ (Failure::WouldLoseMajority { .. }
                | Failure::WouldStrandHost { .. }
                | Failure::WouldStrandClone { .. }
                | Failure::RemnantIsRead { .. }),
            ) => Some(why.to_string()),
            checked => checked.map(|()| None)?,
        };
        Ok(CanStop { can_stop: reason.is_none(), reason })
    }

    pub async fn drain(
        &self,
        kind: Domain,
        domain: &str,
        RackDrain { window_s }: RackDrain,
        intent: &Intent,
    ) -> Result<Rack> {
        check_window(window_s)?;
        let mut nodes = self.nodes_in(kind, domain).await?;
        nodes.sort_by_key(|it| it.mode == NodeMode::Draining);
        if let Some(node) = nodes.iter().find(|it| !it.is_staying()) {
            return Err(Failure::BeingRemoved(node.name.clone()));
        }
        let together = nodes.iter().map(Node::id).collect();
        let checked = self.check_and_drain(&nodes, &together, window_s, intent).await;
        if !matches!(checked, Err(Failure::TimedOut | Failure::ClusterChanged)) {
            self.unfinished.lock().remove(&together);
        }
        checked?;
        // Windows are renewed last, since any commit makes an unfinished check start afresh.
        for Node { name, .. } in nodes.iter().filter(|it| it.mode == NodeMode::Draining) {
            let mut transaction = self.catalog.transaction();
            transaction.get::<RosterVersion>("").await?;
            let node: Node = known(transaction.get(name).await?, "node", name)?;
            if node.mode != NodeMode::Draining {
                return Err(CONTENDED);
            } else if window_s.is_some() {
                transaction.put(&Node { window_ends_ms: window_end(window_s), ..node });
                self.commit(transaction, intent).await?;
            }
        }
        self.show(kind, domain).await
    }

    /// A node that is drained already is checked too, since the caller may be about to stop it.
    async fn check_and_drain(
        &self,
        nodes: &[Node],
        together: &BTreeSet<NodeId>,
        window_s: Option<u64>,
        intent: &Intent,
    ) -> Result<()> {
        for Node { name, .. } in nodes {
            let mut transaction = self.catalog.transaction();
            // No other drain may begin between the check and the commit.
            transaction.get::<RosterVersion>("").await?;
            let node: Node = known(transaction.get(name).await?, "node", name)?;
            let (id, roster) = (node.id(), self.registrar.refresh().await?);
            let is_checked = self.with_checked(together, |checked| checked.contains(&id));
            match node.mode {
                NodeMode::Draining if is_checked => continue,
                NodeMode::Active | NodeMode::Draining => {
                    self.node_modes.check_spare_with(&node, together, &roster).await?
                }
                NodeMode::Removing | NodeMode::Removed => {
                    return Err(Failure::BeingRemoved(node.name));
                }
            }
            if node.mode == NodeMode::Active {
                let window_ends_ms = window_end(window_s);
                transaction.put(&Node { mode: NodeMode::Draining, window_ends_ms, ..node });
                self.commit(transaction, intent).await?;
            }
            self.with_checked(together, |checked| checked.insert(id));
        }
        Ok(())
    }

    /// Those of the nodes that have passed in this call, or in its tries that timed out.
    fn with_checked<T>(
        &self,
        together: &BTreeSet<NodeId>,
        act: impl FnOnce(&mut BTreeSet<NodeId>) -> T,
    ) -> T {
        let (at, unsettled_at) = (Instant::now(), self.fleet.unsettled_at());
        let mut unfinished = self.unfinished.lock();
        unfinished
            .retain(|_, it| it.unsettled_at == unsettled_at && it.at.elapsed() < RESUMED_WITHIN);
        let new = || Progress { checked: BTreeSet::new(), at, unsettled_at };
        let progress = unfinished.entry(together.clone()).or_insert_with(new);
        progress.at = at;
        act(&mut progress.checked)
    }

    /// It ends no removal.
    pub async fn undrain(&self, kind: Domain, domain: &str, intent: &Intent) -> Result<Rack> {
        for Node { name, .. } in self.nodes_in(kind, domain).await? {
            let mut transaction = self.catalog.transaction();
            transaction.get::<RosterVersion>("").await?;
            let node = transaction.get::<Node>(&name).await?;
            if let Some(node) = node.filter(|it| it.mode == NodeMode::Draining) {
                transaction.put(&Node { mode: NodeMode::Active, window_ends_ms: Since(0), ..node });
                self.commit(transaction, intent).await?;
            }
        }
        self.show(kind, domain).await
    }

    async fn commit(&self, mut transaction: Transaction, intent: &Intent) -> Result<()> {
        intent.check_cluster(&mut transaction).await?;
        intent.note_cluster(self.registrar.commit(transaction).await?.version);
        Ok(())
    }

    async fn show(&self, kind: Domain, domain: &str) -> Result<Rack> {
        self.fleet.await_reports().await;
        let nodes = self.nodes_in(kind, domain).await?;
        let nodes = nodes.iter().map(|it| self.node_views.as_reported(it)).collect();
        Ok(Rack { name: domain.to_owned(), nodes })
    }

    async fn nodes_in(&self, kind: Domain, domain: &str) -> Result<Vec<Node>> {
        let roster = self.registrar.refresh().await?;
        let is_in = |it: &&Node| kind.of(it.zone(), &it.rack) == Some(domain);
        let mut nodes = Vec::from_iter(roster.nodes_in_use().filter(is_in).cloned());
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        if nodes.is_empty() {
            Err(Failure::NoSuchDomain(kind.noun(), domain.to_owned()))
        } else {
            Ok(nodes)
        }
    }
}
