//! Making, finding and amending [remnants](Remnant).
//!
//! A remnant's pins need no release. The catalog has each before the remnant does, so the audit ends
//! any that it finds on a remnant and then not in the catalog.
//!
//! A remnant may be the only trace of its volume. So the record of who has one is deposited on the
//! nodes, where a rebuild of the catalog finds it though that node is away.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_plan::salvage::rank;
use baton_proto::admin::{Command, Done};
use baton_proto::{
    CopyId, Grant, NodeId, Party, Pin, Reader, Record, Remnant, ShardId, SnapshotId, Stamp,
    VolumeCopy, VolumeId,
};
use futures_util::future::{join_all, try_join_all};

use crate::backups::deposits::{Deposits, collect, rows_in};
use crate::catalog::rows::{Deposited, Hold, Node, Pinned, RemnantOn, Volume, VolumeName};
use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links};
use crate::part::part;

part! {
    pub struct Remnants {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        deposits: Arc<Deposits>,
    }
}

impl Remnants {
    /// It is recorded first, since a command may be carried out unanswered.
    pub async fn freeze(&self, id @ CopyId { volume, shard, copy }: CopyId) -> Result<Remnant> {
        let sighting = self.fleet.sighting(shard).filter(|sighting| sighting.up);
        let report = sighting.ok_or_else(|| Failure::Silent(self.node(shard)))?.report.moment();
        self.record(shard, volume).await?;
        self.order(shard, Command::Freeze { volume, copy, report }).await?;
        let remnant = self.on(shard, volume).await?.into_iter().find(|it| it.id() == id);
        remnant.ok_or(crate::failure::CONTENDED)
    }

    pub async fn on(&self, shard: ShardId, volume: VolumeId) -> Result<Vec<Remnant>> {
        match self.order(shard, Command::Remnants { volume }).await? {
            Done::Remnants(remnants) if remnants.iter().all(|it| it.shard == shard) => Ok(remnants),
            _ => Err(Failure::Silent(self.node(shard))),
        }
    }

    /// Those in reach. One that has just been frozen is in no report yet.
    pub async fn of(&self, volume: &Volume) -> Vec<Remnant> {
        let reported =
            self.fleet.sightings().into_iter().filter(|it| it.1.report.remnants.count > 0);
        let mut shards = BTreeSet::from_iter(reported.map(|(shard, _)| shard));
        shards.extend(volume.placement.shards.iter().chain(&volume.leaving));
        let asked: Vec<_> = shards.into_iter().map(|shard| self.on(shard, volume.id)).collect();
        join_all(asked).await.into_iter().flatten().flatten().collect()
    }

    /// The best one that has the snapshot. A remnant's last entries may never have been committed, so
    /// it must have taken the snapshot in the entry that was.
    pub async fn with_snapshot(
        &self,
        volume: &Volume,
        id: SnapshotId,
        is_committed: impl Fn(Stamp) -> bool,
    ) -> Option<Remnant> {
        let mut all = self.of(volume).await;
        all.retain(|it| it.state.snapshots.get_kept(id).is_some_and(|it| is_committed(it.entry())));
        all.into_iter().max_by_key(|it| (rank(&it.copy), it.shard))
    }

    pub async fn amend(
        &self,
        CopyId { volume, shard, copy }: CopyId,
        record: Record,
    ) -> Result<Done> {
        self.order(shard, Command::Amend { volume, copy, record }).await
    }

    /// What each replica of a clone of the remnant's head or snapshot would take.
    pub async fn growth_by_clone(
        &self,
        CopyId { volume, shard, copy }: CopyId,
        snapshot: SnapshotId,
    ) -> Result<u64> {
        match self.order(shard, Command::GrowthByClone { volume, copy, snapshot }).await? {
            Done::Growth(bytes) => Ok(bytes),
            _ => Err(Failure::Silent(self.node(shard))),
        }
    }

    pub async fn amend_all(&self, volume: &Volume, record: Record) -> Result<()> {
        let remnants = self.of(volume).await;
        let amended: Vec<_> =
            remnants.iter().map(|it| self.amend(it.id(), record.clone())).collect();
        try_join_all(amended).await.map(drop)
    }

    pub async fn discard(&self, CopyId { volume, shard, copy }: CopyId) -> Result<()> {
        self.order(shard, Command::Discard { volume, copy }).await.map(drop)
    }

    /// Whether some remnant of this clone may have yet to get a part of its origin.
    pub async fn may_need_origin(&self, clone: VolumeId) -> Result<bool> {
        let roster = self.fleet.roster();
        let rows = self.catalog.all::<RemnantOn>("").await?.into_iter().filter(|it| it.id == clone);
        for node in Vec::from_iter(rows.filter_map(|row| roster.nodes.get(&row.node))) {
            let lacks =
                |it: &VolumeCopy| it.is_remnant && it.unfilled_extents + it.incomplete_extents > 0;
            if self.copies_on(node, clone).await.is_none_or(|copies| copies.iter().any(lacks)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For remnants that a shard has reported: records them, and ends their pins that are over.
    pub async fn audit(&self, shard: ShardId, volume: VolumeId) -> Result<()> {
        for remnant in self.on(shard, volume).await? {
            self.record(shard, volume).await?;
            for pin in remnant.state.snapshots.pins() {
                if !self.is_wanted(volume, pin).await? {
                    self.amend(remnant.id(), Record::Unpin(pin.generation)).await?;
                }
            }
        }
        Ok(())
    }

    /// Strikes off the nodes that no longer hold one.
    pub async fn forget_discarded(&self) -> Result<()> {
        let roster = self.fleet.roster();
        for row in self.catalog.all::<RemnantOn>("").await? {
            let mut transaction = self.catalog.transaction();
            transaction.get::<RemnantOn>(&row.key()).await?;
            let is_member = |it: &VolumeCopy| !it.is_remnant && it.id.salvages() >= row.salvages;
            let is_rid = match roster.nodes.get(&row.node) {
                Some(node) => {
                    self.copies_on(node, row.id).await.is_some_and(|it| it.iter().all(is_member))
                }
                None => true,
            };
            if is_rid {
                transaction.delete(&row);
                transaction.commit().await?;
            }
        }
        Ok(())
    }

    /// The keys of the records that are deposited.
    pub async fn deposited(&self) -> Result<BTreeSet<String>> {
        let slots = self.catalog.all::<Deposited>("").await?;
        let rows = slots.iter().flat_map(|it| rows_in::<RemnantOn>(&it.deposit));
        rows.map(|row| Ok(row?.key())).collect()
    }

    /// Makes the deposits agree with the catalog, and keeps `deposited` up to date.
    pub async fn deposit(&self, deposited: &mut BTreeSet<String>) -> Result<()> {
        let rows = self.catalog.all::<RemnantOn>("").await?;
        for key in &BTreeSet::from_iter(rows.iter().map(Row::key)) ^ deposited {
            let mut transaction = self.catalog.transaction();
            let row = transaction.get::<RemnantOn>(&key).await?;
            match self.deposits.commit(transaction, &key, row.as_ref()).await {
                // Too few nodes are up. The others are sent it when they return.
                Err(Failure::Unconfirmed) => {}
                committed => committed?,
            }
            deposited.remove(&key);
            deposited.extend(row.map(|_| key));
        }
        Ok(())
    }

    /// A rebuild of the catalog may have given a clone's pin another number, or have yet to bring back a
    /// salvaged volume that only its pin tells of.
    pub async fn is_wanted(&self, volume: VolumeId, pin: &Pin) -> Result<bool> {
        Ok(match pin.reader {
            Reader::Clone(clone) => {
                let holds = self.catalog.all::<Hold>(&format!("{volume}/")).await?;
                holds.iter().any(|hold| hold.pin.is_some_and(|it| it.reader == pin.reader))
                    || self.catalog.get::<VolumeName>(&clone.to_string()).await?.is_none()
            }
            Reader::Host(host) => {
                let grant = Grant { generation: pin.generation, host };
                let row = Pinned { grant, snapshot: String::new() };
                self.catalog.get::<Pinned>(&row.key()).await?.is_some()
            }
        })
    }

    async fn record(&self, shard: ShardId, id: VolumeId) -> Result<()> {
        let (mut transaction, row) = (self.catalog.transaction(), RemnantOn::new(shard.node, id));
        if transaction.get::<RemnantOn>(&row.key()).await?.is_none() {
            transaction.put(&row);
            transaction.commit().await?;
        }
        Ok(())
    }

    /// `None` unless all of its shards answer.
    async fn copies_on(&self, node: &Node, volume: VolumeId) -> Option<Vec<VolumeCopy>> {
        let asked: Vec<_> =
            node.running_shards().map(|it| self.links.copies_on(it, volume)).collect();
        Some(join_all(asked).await.into_iter().collect::<Option<Vec<_>>>()?.concat())
    }

    async fn order(&self, shard: ShardId, command: Command) -> Result<Done> {
        let answer = self.links.command_if_alive(Party::Shard(shard), command).await;
        let answer = answer.ok_or_else(|| Failure::Silent(self.node(shard)))?;
        answer.map_err(|error| Failure::Command(self.node(shard), error))
    }

    fn node(&self, shard: ShardId) -> String {
        format!("node {}", self.fleet.roster().node_name(shard))
    }
}

/// For a rebuild of the catalog: the records that these nodes have, or that the old catalog has.
pub async fn recorded(
    catalog: &Catalog,
    links: &Links,
    nodes: &BTreeSet<NodeId>,
) -> Result<Vec<RemnantOn>> {
    let mut rows = catalog.all::<RemnantOn>("").await?;
    for deposit in collect(links, nodes).await?.0.values() {
        rows.extend(rows_in(deposit).collect::<Result<Vec<RemnantOn>, _>>()?);
    }
    Ok(BTreeMap::from_iter(rows.into_iter().map(|it| (it.key(), it))).into_values().collect())
}
