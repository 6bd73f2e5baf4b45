//! Moving a new volume beside another disk of its VM, for a caller that learns of the VM only after the
//! creation, as Cinder does. The call begins an ordinary move, which the leader sees through.

use std::sync::Arc;

use baton_api::{self as api, Change};
use baton_plan::cluster::SLOT_BYTES;
use baton_plan::room::footprint_bytes;
use baton_proto::{Record, ShardId};
use futures_util::future::{OptionFuture, join};

use crate::attachments::exports::Exports;
use crate::catalog::Catalog;
use crate::catalog::rows::{Happening, Move, Volume, event};
use crate::failure::{Failure, Result, check_name, known};
use crate::members::{Fleet, Targets};
use crate::nodes::stakes::Stakes;
use crate::part::part;
use crate::upkeep::moves::record_placement;
use crate::volumes::views::VolumeViews;

part! {
    pub struct Gatherings {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        stakes: Arc<Stakes>,
        exports: Arc<Exports>,
        volume_views: Arc<VolumeViews>,
    }
}

impl Gatherings {
    pub async fn move_beside(&self, name: &str, to: &api::VolumeMove) -> Result<api::Volume> {
        check_name(&to.beside)?;
        let mut transaction = self.catalog.transaction();
        let mut volume: Volume = known(transaction.get(name).await?, "volume", name)?;
        let other = self.catalog.known::<Volume>("volume", &to.beside).await?;
        let (id, old) = (volume.id, volume.placement.shards);
        let on_its_node = |shard: ShardId| old.into_iter().find(|it| it.node == shard.node);
        let wanted = other.placement.shards.map(|shard| on_its_node(shard).unwrap_or(shard));
        let new = Vec::from_iter(wanted.into_iter().filter(|it| !old.contains(it)));
        let Some(&first) = new.first() else { return Ok(self.volume_views.show(volume).await) };

        if volume.founders.is_some() {
            return Err(volume.unfounded());
        }
        let stays = |why| Failure::Stays(name.to_owned(), why);
        let is_moving = transaction.get::<Move>(&id.to_string()).await?.is_some();
        let description = self.targets.describe(&volume).await?.description;
        // The planner paces every other move, and tells clones of their source's.
        let base_bytes = description.state.base().map_or(0, |it| it.bytes);
        if volume.has_had_snapshots || footprint_bytes(&description) + base_bytes >= SLOT_BYTES {
            return Err(stays("it has too much data, or has had snapshots"));
        }
        if is_moving || !description.is_whole() || !description.has_come_to(&volume.placement) {
            return Err(stays("it is being moved, filled or repaired"));
        }
        let shards = self.fleet.placer().place_beside(&wanted, &[]);
        let shards = shards.ok_or_else(|| stays("one of those nodes is down, drained or full, or shares a rack or zone with another"))?;
        self.stakes.check_staying(&mut transaction, &new).await?;

        let (roster, version) = (self.fleet.roster(), volume.placement.version + 1);
        let from = Vec::from_iter(old.into_iter().filter(|it| !shards.contains(it)));
        let placement = roster.domains.placement(version, shards, &from);
        record_placement(&mut transaction, &mut volume, placement.clone());
        let reason = format!("it was to be beside {}", other.name);
        let moved = event(Change::Replica, Some(&roster.node_name(first)), version, reason);
        transaction.put(&Happening::new(id, version, moved));
        transaction.put(&Move { id, name: name.to_owned(), from, to: new });
        transaction.commit().await?;
        let tell = volume.attachment.as_deref().map(|name| self.exports.update(name));
        let place = self.targets.commit(&volume, Record::Place(placement));
        join(place, OptionFuture::from(tell)).await.0?;
        Ok(self.volume_views.show(volume).await)
    }
}
