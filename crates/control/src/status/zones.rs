//! Whether volumes are kept in three zones, and which are not in three yet.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::{Problem, Sample, Zones};
use baton_plan::domains::{Domains, Level};
use baton_proto::limits::REPLICAS;
use baton_proto::{ShardId, VolumeId};
use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::catalog::rows::{Move, Node, Volume};
use crate::failure::Result;
use crate::members::Fleet;
use crate::part::part;
use crate::problems::{LISTED_MAX, list, or_else, warning};

/// A count reads every volume's row, so it is used for this long for each.
const LIFE_PER_VOLUME: Duration = Duration::from_millis(1);
/// A count of none lasts this many times longer, since no volume leaves a zone.
const SPREAD_LIFE: u32 = 100;

part! {
    pub struct ZoneReport {
        catalog: Catalog,
        fleet: Arc<Fleet>,
    }
    owns {
        last: Mutex<Option<Count>>,
        counting: Arc<tokio::sync::Mutex<()>>,
    }
}

#[derive(Clone)]
struct Count {
    domains: Domains,
    unspread: Sample,
    expires: Instant,
}

impl ZoneReport {
    pub async fn get(self: &Arc<Self>) -> Option<Zones> {
        let roster = self.fleet.roster();
        let staying = roster.nodes.values().filter(|it| roster.is_staying(it));
        let names = BTreeSet::from_iter(staying.filter_map(Node::zone));
        let names = Vec::from_iter(names.into_iter().map(str::to_owned));
        let in_force = roster.domains.level() == Level::Zone;
        let unspread = if in_force { self.unspread(&roster.domains).await } else { None };
        (!names.is_empty()).then_some(Zones { names, in_force, unspread })
    }

    async fn unspread(self: &Arc<Self>, domains: &Domains) -> Option<Sample> {
        let last = || self.last.lock().clone().filter(|it| it.domains == *domains);
        if last().is_none_or(|it| it.expires <= Instant::now()) {
            if let Ok(counting) = self.counting.clone().try_lock_owned() {
                // It may outlast this call, and then serves the next.
                let (this, domains) = (self.clone(), domains.clone());
                tokio::spawn(async move {
                    if let Ok(count) = this.count(domains).await {
                        *this.last.lock() = Some(count);
                    }
                    drop(counting);
                });
            }
            or_else(async { drop(self.counting.lock().await) }, || ()).await;
        }
        last().map(|it| it.unspread)
    }

    async fn count(&self, domains: Domains) -> Result<Count> {
        // The moves are read last, so that a volume's is seen unless it is over.
        let place = |it: Volume| {
            let is_placed = !it.is_unplaced() && !it.is_replaced();
            is_placed.then_some((it.id, it.placement.shards, it.name))
        };
        let volumes = self.catalog.all_as("", place).await?;
        let moves = self.catalog.all::<Move>("").await?;
        let moves = HashMap::<_, _>::from_iter(moves.iter().map(|it| (it.id, it)));
        let is_unspread = |(id, placed, _): &&(VolumeId, [ShardId; REPLICAS], String)| {
            let was_spread = moves.get(id).is_none_or(|Move { from, to, .. }| {
                let before = placed.iter().filter(|it| !to.contains(it)).chain(from);
                domains.is_spread(Level::Zone, &Vec::from_iter(before.copied()))
            });
            !(was_spread && domains.is_spread(Level::Zone, placed))
        };
        let names = Vec::from_iter(volumes.iter().flatten().filter(is_unspread).map(|it| &it.2));
        let life = LIFE_PER_VOLUME * volumes.len() as u32;
        let expires = Instant::now() + if names.is_empty() { life * SPREAD_LIFE } else { life };
        let first = names.iter().take(LISTED_MAX).map(|&it| it.clone()).collect();
        Ok(Count { domains, unspread: Sample { count: names.len() as u64, first }, expires })
    }

    pub fn problems(&self, zones: Option<&Zones>) -> Vec<Problem> {
        let roster = self.fleet.roster();
        let staying = || roster.nodes.values().filter(|it| roster.is_staying(it));
        let mut problems = Vec::from_iter(misnamed_racks(staying()));
        let Some(Zones { names, in_force, unspread }) = zones else { return problems };
        let zoneless = BTreeSet::from_iter(
            staying().filter(|it| it.zone().is_none()).map(|it| it.name.clone()),
        );
        if !zoneless.is_empty() {
            let effect = match in_force {
                true => "and take no replicas",
                false => "so the loss of a zone can stop volumes",
            };
            let more = if names.len() < REPLICAS { " The cluster needs three zones." } else { "" };
            problems.push(warning(
                format!(
                    "{} nodes have no zone, {effect}: {}",
                    zoneless.len(),
                    list(&Vec::from_iter(zoneless))
                ),
                format!("Set `zone` in each one's config, and restart it.{more}"),
            ));
        }
        if let Some(Sample { count: count @ 1.., first }) = unspread {
            problems.push(warning(
                format!(
                    "{count} volumes are not in three zones yet, so the loss of one can stop them: {}",
                    list(first)
                ),
                "They are spread by themselves, from `hold_down_s` after the last fault or restart. If \
                 this number stops falling, add room to the zone that `baton capacity` shows as fullest.",
            ));
        }
        problems
    }
}

/// Two names for one rack, or two zones for it, let two replicas lie in the same place.
fn misnamed_racks<'a>(nodes: impl Iterator<Item = &'a Node>) -> Option<Problem> {
    let mut meanings = BTreeMap::<_, BTreeSet<_>>::new();
    for node in nodes {
        let rack = format!("rack {}", node.rack);
        if let Some(zone) = node.zone().map(|it| format!("zone {it}")) {
            meanings.entry(format!("{rack} is in")).or_default().insert(zone.clone());
            meanings.entry(format!("{} is spelt", zone.to_lowercase())).or_default().insert(zone);
        }
        meanings.entry(format!("{} is spelt", rack.to_lowercase())).or_default().insert(rack);
    }
    let clashes = meanings.into_iter().filter(|(_, it)| it.len() > 1);
    let clashes = Vec::from_iter(
        clashes.map(|(what, it)| format!("{what} {}", Vec::from_iter(it).join(" and "))),
    );
    (!clashes.is_empty()).then(|| {
        warning(
            format!("two replicas may share a rack or zone that has two names: {}", list(&clashes)),
            "Give each rack and zone one name, and different racks different names. Set them in the \
             nodes' configs, and restart those.",
        )
    })
}
