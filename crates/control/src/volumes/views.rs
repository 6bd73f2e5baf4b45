//! Volumes, as the API shows them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_api::{self as api, Page, ReplicaState, Search, VolumeHealth};
use baton_plan::cluster::Stranded;
use baton_plan::room::occupied_bytes;
use baton_proto::limits::REPLICAS;
use baton_proto::{Condition, Description, Epoch, HostId, Party};
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::{Exported, Happening, Volume, is_nameless};
use crate::copies::extent_bytes;
use crate::failure::{Failure, Result, check_name};
use crate::members::{Described, Fleet, Links, Registrar, Targets};
use crate::paging;
use crate::part::part;
use crate::settings::SharedUpkeep;

part! {
    pub struct VolumeViews {
        upkeep: SharedUpkeep,
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
    }
}

impl VolumeViews {
    pub async fn get(&self, name: &str) -> Result<api::Volume> {
        Ok(self.show(self.catalog.known("volume", name).await?).await)
    }

    pub async fn page(&self, search: &Search) -> Result<Page<api::Volume>> {
        let mut on_host = BTreeSet::new();
        if let Some(host) = &search.matching {
            let exports =
                self.catalog.all::<Exported>(&format!("{}/", HostId::named(host))).await?;
            on_host.extend(exports.into_iter().map(|it| it.attachment));
        }
        let found = paging::search(&self.catalog, search, |it: &Volume, has_text| {
            has_text(&it.name)
                || it.attachment.iter().any(|vm| has_text(vm) || on_host.contains(vm))
                || it.attachment.is_none() && it.last_vm.0.as_deref().is_some_and(has_text)
        });
        let Page { mut items, mut next } = found.await?;
        items.retain(|volume| !is_nameless(&volume.name));
        next.take_if(|last| is_nameless(last));
        Ok(Page { items: join_all(items.into_iter().map(|it| self.show(it))).await, next })
    }

    pub async fn show(&self, volume: Volume) -> api::Volume {
        if self.targets.is_dormant(&volume).await {
            let reason = Some(Failure::Dormant(volume.name.clone()).to_string());
            return api::Volume { reason, ..self.without_target(volume) };
        }
        match self.targets.describe(&volume).await {
            Ok(described) => self.as_described(volume, &described),
            Err(_) => self.without_target(volume),
        }
    }

    pub fn as_described(&self, volume: Volume, described: &Described) -> api::Volume {
        let (roster, description) = (self.fleet.roster(), &described.description);
        let ownership = &description.state.ownership;
        let owner = ownership.owner.as_ref().map(|owner| owner.grant);
        let replica = |(member, condition): &(baton_proto::Member, Condition)| {
            let state = match condition {
                Condition::Current if member.is_voter() => ReplicaState::Current,
                Condition::Current | Condition::CatchingUp => ReplicaState::CatchingUp,
                Condition::Unreachable => ReplicaState::Unreachable,
                Condition::Lost => ReplicaState::Lost,
            };
            api::Replica { node: roster.node_name(member.shard), shard: member.shard.index, state }
        };
        let replicas: Vec<_> = description.replicas.iter().map(replica).collect();
        let current = replicas.iter().filter(|r| r.state == ReplicaState::Current).count();
        let unreadable_bytes = extent_bytes(description.unreadable_extents);
        let origin = description.state.snapshots.origin();
        let (is_filling, source) = (origin.is_some(), origin.and_then(|it| it.source.as_ref()));
        let fills_from_remnant = source.is_some_and(|(_, placement)| placement.remnant().is_some());
        let reason = match unreadable_bytes >> 20 {
            0 if description.is_fill_stalled => {
                Some("it can't get the rest of the snapshot that it fills from".into())
            }
            0 if description.has_placed_voters()
                && !description.are_copies_whole
                && !is_filling =>
            {
                Some("its replicas lack blocks that none in reach can give them".into())
            }
            0 if current >= REPLICAS && fills_from_remnant => Some(
                "it is still copying from a remnant, which has the only copy of the rest".into(),
            ),
            0 => (current < REPLICAS).then(|| {
                let remedy =
                    self.remedy(description).map(|it| format!(": {it}")).unwrap_or_default();
                format!("only {current} of its replicas are current{remedy}")
            }),
            mib => Some(format!("up to {mib} MiB can't be read: no replica has a good copy")),
        };
        api::Volume {
            size_bytes: description.state.size_bytes().min(volume.size_bytes()),
            used_bytes: description.used_bytes,
            occupied_bytes: occupied_bytes(description),
            unreadable_bytes,
            owner: owner.map(|grant| roster.host_name(grant.host)),
            generation: owner.map_or(ownership.highest, |grant| grant.generation).0,
            target: Some(roster.node_name(described.target)),
            epoch: described.epoch.0,
            replicas,
            health: if reason.is_some() { VolumeHealth::Degraded } else { VolumeHealth::Healthy },
            reason,
            filling: is_filling,
            ..as_catalogued(volume)
        }
    }

    fn without_target(&self, volume: Volume) -> api::Volume {
        if volume.is_unplaced() {
            return api::Volume {
                reason: Some(volume.unfounded().to_string()),
                ..as_catalogued(volume)
            };
        }
        let roster = self.fleet.roster();
        let is_up = |shard| self.links.is_responsive(Party::Shard(shard));
        let replicas = volume.placement.shards.map(|shard| api::Replica {
            node: roster.node_name(shard),
            shard: shard.index,
            state: if is_up(shard) { ReplicaState::Unknown } else { ReplicaState::Unreachable },
        });
        let down = replicas.iter().filter(|replica| replica.state == ReplicaState::Unreachable);
        let down: Vec<_> = down.map(|replica| replica.node.as_str()).collect();
        let reason = match down.len() {
            0 => {
                "its replicas can't reach each other, or too few of them have a current disk".into()
            }
            1 => format!("{} is down, and the other two replicas have no majority", down[0]),
            _ => {
                format!("no majority: {} are down. I/O is held until they return", down.join(", "))
            }
        };
        api::Volume { replicas: replicas.into(), reason: Some(reason), ..as_catalogued(volume) }
    }

    pub async fn republish(&self, name: &str, report: &api::Republish) -> Result<api::Route> {
        check_name(&report.host)?;
        let volume = self.catalog.known("volume", name).await?;
        self.registrar.known_host(&report.host).await?;
        let (target, epoch) = self.targets.locate(&volume, Epoch(report.epoch)).await?;
        Ok(api::Route { target: self.fleet.roster().node_name(target), epoch: epoch.0 })
    }

    pub async fn history(&self, name: &str) -> Result<api::History> {
        let volume: Volume = self.catalog.known("volume", name).await?;
        let happenings = self.catalog.all::<Happening>(&format!("{}/", volume.id)).await?;
        Ok(api::History { events: in_order(happenings.into_iter().map(|it| it.event).collect()) })
    }

    /// Why the volume can't get a third copy, and the remedy. `None` if it has one, or will.
    pub fn remedy(&self, description: &Description) -> Option<String> {
        let Stranded { shard, is_full, taken_domains, level } =
            self.fleet.recent_cluster(self.upkeep.policy()).stranded(description)?;
        let roster = self.fleet.roster();
        let node = roster.node_name(shard);
        let (state, remedy) = match is_full {
            true => ("full", "Delete or trim volumes on it, or add"),
            false if roster.is_expelled(shard.node) => ("gone for good", "Add"),
            false => ("away", "Bring it back, or add"),
        };
        let (noun, taken) = (level.noun(), taken_domains.join(" and "));
        let place = match taken_domains.len() {
            0 => String::new(),
            1 => format!(" outside {noun} {taken}"),
            _ => format!(" outside {noun}s {taken}"),
        };
        Some(format!(
            "{node} is {state}, and no other node can take its replica. \
             {remedy} a node or free space{place}."
        ))
    }
}

/// Controllers' clocks may differ. So numbers order each kind, and times only interleave the kinds.
fn in_order(mut events: Vec<api::Event>) -> Vec<api::Event> {
    // An owner leaves under the generation with which it came.
    events.sort_by_key(|event| (event.change, event.number, event.to.is_none()));
    let mut latest = BTreeMap::new();
    let dated = events.into_iter().map(|event| {
        let at_ms = latest.entry(event.change).or_insert(0);
        *at_ms = event.at_ms.max(*at_ms);
        (*at_ms, event)
    });
    let mut dated: Vec<_> = dated.collect();
    dated.sort_by_key(|(at_ms, _)| *at_ms);
    dated.into_iter().map(|(_, event)| event).collect()
}

/// All that can be said of a volume without its replicas.
fn as_catalogued(volume: Volume) -> api::Volume {
    api::Volume {
        last_vm: volume.last_vm.0.clone(),
        unfinished: volume.filler().is_some(),
        limits: volume.shown_limits(),
        follows: volume.shown_follows(),
        size_bytes: volume.size_bytes(),
        growing_to_bytes: volume.growing_to_bytes(),
        name: volume.name,
        id: volume.id.0,
        revision: volume.revision,
        used_bytes: 0,
        occupied_bytes: 0,
        unreadable_bytes: 0,
        owner: None,
        generation: 0,
        target: None,
        epoch: 0,
        replicas: Vec::new(),
        health: VolumeHealth::Unavailable,
        reason: None,
        attachment: volume.attachment,
        filling: volume.source.is_some(),
        from: volume.from,
        former_name: volume.lineage.0.former_name,
    }
}

#[cfg(test)]
mod tests {
    use baton_api::Change;

    use super::*;
    use crate::catalog::rows::event;

    #[test]
    fn a_history_has_its_owners_in_order_whatever_the_clocks_said() {
        let at = |at_ms, change, to, number| api::Event { at_ms, ..event(change, to, number, "") };
        let events = vec![
            at(90, Change::Target, Some("n1"), 1),
            at(100, Change::Owner, Some("h1"), 1),
            at(70, Change::Owner, Some("h2"), 2),
            at(60, Change::Owner, None, 2),
            at(110, Change::Target, Some("n2"), 2),
        ];
        assert_eq!(in_order(events.iter().rev().cloned().collect()), events);
    }
}
