//! Nodes, as the API shows them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_api::{self as api, NodeMode, Page, Paging, Problem};
use baton_plan::domains::Level;
use baton_proto::health::Verdict;
use baton_proto::limits::REPLICAS;
use baton_proto::{NodeId, Party};
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::{Node, Placed, Volume};
use crate::failure::Result;
use crate::members::{Fleet, Links, Targets};
use crate::nodes::drives::Drives;
use crate::nodes::stakes::Stakes;
use crate::part::part;
use crate::problems::{NAMED_MAX, list, or_else, warning};
use crate::room::Room;
use crate::settings::SharedUpkeep;

/// What would become of a node's replicas if it never returned, as far as its first few volumes show.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Rebuild {
    Whole,
    Partial,
    /// No other node can take any of them.
    NoPlace,
    /// None of them has a majority, or the catalog does not answer.
    #[default]
    Held,
}

part! {
    pub struct NodeViews {
        upkeep: SharedUpkeep,
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        room: Arc<Room>,
        stakes: Arc<Stakes>,
        drives: Arc<Drives>,
    }
}

impl NodeViews {
    pub async fn get(&self, name: &str) -> Result<api::Node> {
        self.await_admissions().await;
        Ok(self.show(self.catalog.known("node", name).await?).await)
    }

    pub async fn page(&self, paging: &Paging) -> Result<Page<api::Node>> {
        self.await_admissions().await;
        crate::paging::shown(&self.catalog, paging, |node| self.show(node)).await
    }

    pub async fn await_admissions(&self) {
        let can_be_admitted =
            |it| self.catalog.is_open() && self.links.is_responsive(Party::Shard(it));
        self.fleet.await_admissions(can_be_admitted).await;
    }

    pub async fn show(&self, node: Node) -> api::Node {
        let mut shown = self.as_reported(&node);
        // A removal's progress must show even if the node is dead.
        if node.mode == NodeMode::Removed {
            shown.replicas = 0;
        } else if node.mode == NodeMode::Removing
            && let Ok(placed) = self.stakes.count_placed_on(&node).await
        {
            shown.replicas = placed;
            shown.problems.extend(self.lack_of_places(&node).await);
        }
        shown
    }

    pub async fn rebuilds_of_absentees(&self) -> BTreeMap<NodeId, Rebuild> {
        let roster = self.fleet.roster();
        let foresee = async |node: &Node| {
            let places = self.places(node).await?;
            let has = |answer| places.iter().any(|(_, it)| *it == answer);
            let rebuild = match (has(Some(true)), has(Some(false)), has(None)) {
                (_, false, false) => Rebuild::Whole,
                (true, ..) => Rebuild::Partial,
                (false, true, _) => Rebuild::NoPlace,
                (false, false, true) => Rebuild::Held,
            };
            Some((node.id(), rebuild))
        };
        let is_absent = |it: &&Node| !it.running_shards().all(|shard| self.fleet.is_up(shard));
        let asked = Vec::from_iter(roster.nodes_in_use().filter(is_absent).map(foresee));
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Whether another node could take the replica, for each of the node's first few volumes. The others
    /// leave, and then those that can't come first. It is `None` for one whose target does not answer.
    async fn places(&self, node: &Node) -> Option<Vec<(String, Option<bool>)>> {
        let prefix = format!("{}/", node.id());
        let placed = async { self.catalog.page::<Placed>(&prefix, None, NAMED_MAX).await.ok() };
        let placed = or_else(placed, || None).await?;
        let ask = async |placed: &Placed| {
            let volume = self.catalog.get::<Volume>(&placed.name).await.ok()??;
            if !self.targets.is_served(&volume).await {
                return None;
            }
            let description = self.targets.describe(&volume).await.ok()?.description;
            let cluster = self.fleet.recent_cluster(self.upkeep.policy());
            Some(cluster.can_leave(node.id(), &description))
        };
        let asked: Vec<_> = placed.iter().map(|it| or_else(ask(it), || None)).collect();
        let answers = join_all(asked).await;
        Some(placed.into_iter().map(|it| it.name).zip(answers).collect())
    }

    async fn lack_of_places(&self, node: &Node) -> Option<Problem> {
        let places = self.places(node).await?.into_iter();
        let stuck = Vec::from_iter(places.filter(|it| it.1 == Some(false)).map(|it| it.0));
        let (name, volumes) = (&node.name, list(&stuck));
        let domain = self.fleet.roster().domain_name(node);
        (!stuck.is_empty()).then(|| {
            warning(
                format!("node {name} can't be removed yet: no other node can take its replicas of {volumes}"),
                format!("Add a node or free space, in {domain} or in one that those volumes don't use. Or end the removal: `baton node undrain {name}`."),
            )
        })
    }

    pub fn as_reported(&self, node: &Node) -> api::Node {
        let sightings: Vec<_> =
            node.running_shards().filter_map(|shard| self.fleet.sighting(shard)).collect();
        let last = || sightings.iter().map(|sighting| &sighting.report);
        let live =
            || sightings.iter().filter(|sighting| sighting.up).map(|sighting| &sighting.report);
        let account = self.room.account(node.id()).unwrap_or_default();
        api::Node {
            name: node.name.clone(),
            rack: node.rack.clone(),
            zone: node.zone().map(str::to_owned),
            address: node.address.to_string(),
            shards: node.shard_count,
            retiring_shards: node.retiring,
            up: live().count() >= node.shard_count.into(),
            mode: match node.mode {
                NodeMode::Removed if !self.fleet.roster().is_expelled(node.id()) => {
                    NodeMode::Removing
                }
                mode => mode,
            },
            used_bytes: last().map(|report| report.used_bytes).fold(0, u64::saturating_add),
            capacity_bytes: last().map(|report| report.capacity_bytes).fold(0, u64::saturating_add),
            reserved_bytes: account.reserved_bytes,
            free_for_copies_bytes: account.free_bytes(),
            replicas: last().map(|report| u64::from(report.replicas)).sum(),
            targets: live().map(|report| u64::from(report.targets)).sum(),
            requests_per_s: live()
                .map(|report| report.activity.requests)
                .fold(0, u64::saturating_add),
            replica_writes_per_s: live()
                .map(|report| report.activity.writes)
                .fold(0, u64::saturating_add),
            flush_us: live().map(|report| report.health.flush_us).max().unwrap_or(0).into(),
            sickness: sickness(live().map(|report| report.verdict)),
            degraded: live().map(|report| u64::from(report.degraded.count)).sum(),
            rebuilding_extents: live()
                .map(|report| report.incomplete_extents)
                .fold(0, u64::saturating_add),
            drives: self.drives.reported(node),
            problems: self.removal_problems(node),
            write_off: self.drives.wanted_write_off(&node.name),
        }
    }

    fn removal_problems(&self, node: &Node) -> Vec<Problem> {
        let (name, mut problems) = (&node.name, Vec::new());
        let roster = self.fleet.roster();
        if roster.is_staying(node) {
            return problems;
        }
        if !node.needed_by.is_empty() {
            let volumes = list(&Vec::from_iter(node.needed_by.iter().cloned()));
            problems.push(warning(
                format!(
                    "node {name} can't be removed yet: it may have the last copy of writes to \
                     {volumes}"
                ),
                format!(
                    "If `baton volume copies` shows that copy as a remnant, salvage from it or \
                     `baton volume discard` it. Any other goes once its volume is healthy. \
                     To give them up: `baton cert revoke node {name} --accept-data-loss`."
                ),
            ));
        }
        let is_down = |it: &Node| !it.running_shards().any(|shard| self.fleet.is_up(shard));
        if node.mode == NodeMode::Removed
            && !roster.is_expelled(node.id())
            && roster.nodes_in_use().any(is_down)
        {
            problems.push(warning(
                format!(
                    "the removal of node {name} ends once a majority of the nodes has saved it"
                ),
                "Start those that are down, or `baton cert revoke` those that are lost.",
            ));
        }
        for level in [Level::Rack, Level::Zone] {
            let domains = |counts: &dyn Fn(&Node) -> bool| {
                let nodes = roster.nodes.values().filter(|it| counts(it));
                BTreeSet::from_iter(nodes.filter_map(|it| level.domain(&it.zone.0, &it.rack)))
            };
            let (left, former) = (domains(&|it| roster.is_staying(it)), domains(&|_| true));
            let is_last =
                level.domain(&node.zone.0, &node.rack).is_some_and(|it| !left.contains(it));
            if left.len() < REPLICAS && former.len() >= REPLICAS && is_last {
                let (left, noun) = (left.len(), level.noun());
                problems.push(warning(
                    format!(
                        "without node {name} there are only {left} {noun}s, so the loss of one can \
                         stop volumes and lose acknowledged writes"
                    ),
                    format!(
                        "Add a node in a third {noun}. The volumes then spread out by themselves."
                    ),
                ));
            }
        }
        problems
    }
}

/// That of the worst of a node's shards.
fn sickness(verdicts: impl Iterator<Item = Verdict>) -> Option<api::Sickness> {
    let diagnosed = verdicts.filter_map(|verdict| Some((verdict.is_sick(), verdict.diagnosis()?)));
    let (is_sick, diagnosis) = diagnosed.max_by_key(|(is_sick, it)| (*is_sick, it.latency_us))?;
    Some(api::Sickness {
        diagnosis: diagnosis.to_string(),
        latency_us: diagnosis.latency_us.into(),
        peers_latency_us: diagnosis.peers_latency_us.into(),
        recovering: !is_sick,
    })
}

#[cfg(test)]
mod tests {
    use baton_proto::{Identity, Role};
    use serde_json::{from_value, json};

    use super::*;
    use crate::catalog::rows::RosterVersion;
    use crate::rig::Rig;

    /// W325.
    #[tokio::test(flavor = "multi_thread")]
    async fn revoking_a_third_racks_last_node_is_warned_of() {
        let rig = Rig::new().await;
        let mut transaction = rig.catalog.transaction();
        for (name, rack) in [("n1", "r1"), ("n2", "r2"), ("n3", "r3"), ("n4", "r3")] {
            let row = json!({
                "name": name, "rack": rack, "address": "127.0.0.1:1", "joined_ms": 0,
                "mode": "active", "shard_count": 1, "retiring": 0, "shards": {}, "needed_by": [],
                "was_drained": false,
            });
            transaction.put(&from_value::<Node>(row).unwrap());
        }
        for (version, name, is_last) in [(2, "n3", false), (3, "n4", true)] {
            transaction.put(&Identity::new(Role::Node, name));
            transaction.put(&RosterVersion(version));
            transaction.commit().await.unwrap();
            rig.calls.registrar.refresh().await.unwrap();
            let node = rig.catalog.known("node", name).await.unwrap();
            let problems = rig.calls.node_views.as_reported(&node).problems;
            assert_eq!(problems.iter().any(|it| it.message.contains("only 2 racks")), is_last);
        }
    }
}
