//! The capacity report, and the gauges for its alerts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::ZoneCapacity;
use baton_api::{Capacity, NodeCapacity, NodeMode, Outlook, RackCapacity, Repairability, SpaceUse};
use baton_plan::domains::Domains;
use baton_plan::room::loss::{self, Holdings, Loss};
use baton_proto::admin::Zone;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::Room;
use super::waits::GAUGE_INTERVAL;
use crate::catalog::rows::{Node, Volume};
use crate::failure::{Failure, Result};
use crate::metrics::Metrics;
use crate::repeat::CALL_TIMEOUT;

/// A report reads every volume's row, so the leader rests for this long for each before its next.
const REST_PER_VOLUME: Duration = Duration::from_millis(10);

/// The report that is being made, or that its caller has left.
#[derive(Default)]
pub struct ReportUnderWay(Mutex<Option<JoinHandle<Made>>>);

/// With when it was ready.
type Made = (Result<Capacity>, Instant);

impl Room {
    /// One report is made at a time. A large fleet's may outlast its call, and goes to the call's repeat.
    pub async fn capacity(self: &Arc<Self>) -> Result<Capacity> {
        let mut under_way = self.report.0.lock().await;
        loop {
            let is_own = under_way.is_none();
            let this = self.clone();
            let make = async move { (this.make_report().await, Instant::now()) };
            let made = under_way.get_or_insert_with(|| tokio::spawn(make)).await;
            *under_way = None;
            let (report, made_at) = made.map_err(|_| Failure::TimedOut)?;
            if is_own || made_at.elapsed() < CALL_TIMEOUT {
                return report;
            }
        }
    }

    async fn make_report(&self) -> Result<Capacity> {
        let (sizes, mut images, mut unmeasured_volumes) =
            (self.reported_sizes(|_| true), HashMap::new(), 0);
        let measure = |row: Volume| {
            let size_bytes = row.size_bytes();
            let (image, next) = (row.from_id.zip(row.from.map(|it| it.volume)), images.len());
            unmeasured_volumes += u64::from(!sizes.contains_key(&row.id));
            let size = sizes.get(&row.id).copied().unwrap_or_default();
            loss::Volume {
                shards: row.placement.shards,
                size_bytes,
                footprint_bytes: size.bytes,
                base: size.base,
                image: image.map(|it| *images.entry(it).or_insert(next)),
            }
        };
        let (racks, zones) = self.domains(self.catalog.all_as("", measure).await?).await?;
        Ok(Capacity {
            total: racks.iter().map(|it| it.space).sum(),
            racks,
            zones,
            unmeasured_volumes,
        })
    }

    async fn domains(
        &self,
        volumes: Vec<loss::Volume>,
    ) -> Result<(Vec<RackCapacity>, Vec<ZoneCapacity>)> {
        let roster = self.fleet.roster();
        let surveyed = |node: &Node| {
            let works = |shard| {
                self.fleet.is_up(shard)
                    && !self.fleet.sighting(shard).is_some_and(|it| it.is_hung())
            };
            // One that is down for maintenance is expected back.
            let is_there = node.mode == NodeMode::Draining || node.running_shards().all(works);
            let planned = loss::Node {
                shards: node.cores(),
                account: self.account(node.id()).unwrap_or_default(),
                is_staying: roster.is_staying(node) && node.zone.0 != Zone::Missing,
                is_down: !is_there || roster.is_revoked(node),
            };
            (node.clone(), planned)
        };
        let nodes = roster.nodes_in_use().map(surveyed).collect();
        let domains = roster.domains.clone();
        let report = tokio::task::spawn_blocking(move || by_domain(nodes, domains, &volumes));
        report.await.map_err(|_| Failure::TimedOut)
    }

    /// Keeps the leader's gauges up to date.
    pub async fn watch_capacity(self: &Arc<Self>, metrics: &Metrics) {
        let set = |racks: &[RackCapacity], zones: &[ZoneCapacity]| {
            let of_racks =
                racks.iter().map(|it| it.if_lost).chain(zones.iter().map(|it| it.if_lost));
            let of_racks = of_racks.map(|it| it.room_needed_bytes);
            let of_nodes =
                racks.iter().flat_map(|it| &it.nodes).map(|it| it.if_lost.room_needed_bytes);
            metrics.node_loss_room_needed_bytes.set(of_nodes.max().unwrap_or(0) as i64);
            metrics.rack_loss_room_needed_bytes.set(of_racks.max().unwrap_or(0) as i64);
        };
        let _step_down = scopeguard::guard((), |()| set(&[], &[]));
        loop {
            sleep(GAUGE_INTERVAL).await;
            if let Ok(capacity) = self.capacity().await {
                set(&capacity.racks, &capacity.zones);
                let targets = self.fleet.sightings().into_iter().map(|(_, it)| it.report.targets);
                sleep(REST_PER_VOLUME * targets.fold(0, u32::saturating_add)).await;
            }
        }
    }
}

fn by_domain(
    mut nodes: Vec<(Node, loss::Node)>,
    domains: Domains,
    volumes: &[loss::Volume],
) -> (Vec<RackCapacity>, Vec<ZoneCapacity>) {
    nodes.sort_by(|a, b| a.0.name.cmp(&b.0.name));
    let holdings = Holdings::new(nodes.iter().map(|(node, it)| (node.id(), *it)), domains, volumes);
    let mut racks = BTreeMap::<_, (BTreeSet<_>, Vec<_>)>::new();
    let mut zones = BTreeMap::<_, (BTreeSet<_>, Vec<_>)>::new();
    for (node, loss::Node { account, .. }) in nodes {
        let id = node.id();
        let space = SpaceUse {
            capacity_bytes: account.capacity_bytes,
            provisioned_bytes: holdings.provisioned_bytes(id),
            used_bytes: account.used_bytes,
            shared_bytes: holdings.shared_bytes(id),
            reserved_bytes: account.reserved_bytes,
            free_for_copies_bytes: holdings.free_bytes(id),
        };
        let if_lost = repairability(holdings.loss_of(&[id].into()));
        let zone = node.zone().map(str::to_owned);
        if let Some((ids, spaces)) = zone.clone().map(|it| zones.entry(it).or_default()) {
            ids.insert(id);
            spaces.push(space);
        }
        let (ids, shown) = racks.entry((zone, node.rack)).or_default();
        ids.insert(id);
        shown.push(NodeCapacity { name: node.name, space, if_lost });
    }
    let rack = |((zone, name), (ids, nodes)): (_, (_, Vec<NodeCapacity>))| RackCapacity {
        name,
        zone,
        space: nodes.iter().map(|it| it.space).sum(),
        if_lost: repairability(holdings.loss_of(&ids)),
        nodes,
    };
    let zone = |(name, (ids, spaces)): (_, (_, Vec<SpaceUse>))| ZoneCapacity {
        name,
        space: spaces.into_iter().sum(),
        if_lost: repairability(holdings.loss_of(&ids)),
    };
    (racks.into_iter().map(rack).collect(), zones.into_iter().map(zone).collect())
}

fn repairability(loss: Loss) -> Repairability {
    Repairability {
        outlook: match loss {
            Loss { waiting: 1.., .. } => Outlook::NoRoom,
            Loss { unplaceable: 1.., .. } => Outlook::NoNode,
            _ => Outlook::Repairable,
        },
        copied_bytes: loss.copied_bytes,
        room_needed_bytes: loss.lacked_bytes,
        unrepaired_volumes: loss.waiting + loss.unplaceable,
        stopped_volumes: loss.stopped,
    }
}
