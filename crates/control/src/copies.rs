//! What the nodes hold of a volume, and discarding its remnants.

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_api as api;
use baton_plan::salvage::{Filter, Found};
use baton_proto::limits::{BLOCK_BYTES, EXTENT_BLOCKS, REPLICAS};
use baton_proto::{NodeId, Party, Reader, Remnant, ReplicaId, ShardId, VolumeCopy, VolumeId};
use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;

use crate::catalog::rows::{Hold, Left, Move, Node, Volume};
use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result, check_name, known};
use crate::intent::Intent;
use crate::members::{Fleet, HUNG_TIMEOUT, Links, Targets};
use crate::part::part;
use crate::remnants::Remnants;

/// What the shards hold of a volume.
pub struct Survey<'a> {
    pub volume: &'a Volume,
    pub copies: Vec<Found>,
    /// The nodes that should hold a replica, and have not answered.
    pub silent: BTreeSet<String>,
    /// Those that have answered with none, and have changed a disk or a machine.
    pub on_other_disks: BTreeSet<String>,
}

/// What would be lost with a remnant, besides the writes that only it has.
enum Need {
    Snapshots,
    Export,
    /// By its name.
    Clone(String),
}

part! {
    pub struct Copies {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        remnants: Arc<Remnants>,
    }
}

impl Copies {
    /// The volume's own copies, and the remnants of those that it has replaced.
    pub async fn list(&self, name: &str) -> Result<api::Copies> {
        let volume: Volume = self.catalog.known("volume", name).await?;
        let (lineage, mut copies) = (self.lineage(&volume).await?, Vec::new());
        let surveys = self.surveys(&lineage).await?;
        let replicas = surveys[0].copies.iter().filter(|(_, copy)| !copy.is_remnant);
        copies.extend(replicas.map(|found| self.show_copy(&volume, found)));
        for Survey { volume, copies: found, .. } in &surveys {
            for found @ (shard, copy) in
                found.iter().filter(|it| it.1.is_remnant).collect::<Vec<_>>()
            {
                let all = self.remnants.on(*shard, volume.id).await.unwrap_or_default();
                let needed_by = match all.iter().find(|it| it.copy.id == copy.id) {
                    Some(remnant) => self.need_of(volume, remnant).await?,
                    None => None,
                };
                let needed_by = needed_by.map(|need| match need {
                    Need::Snapshots => "its snapshots".to_owned(),
                    Need::Export => "an export".to_owned(),
                    Need::Clone(name) => format!("volume {name}"),
                });
                copies.push(api::VolumeCopy { needed_by, ..self.show_copy(volume, found) });
            }
        }
        copies.sort_by_key(|copy| (copy.node.clone(), copy.shard, copy.volume.clone(), copy.id));
        let silent = surveys[0].silent.iter().cloned().collect();
        Ok(api::Copies { copies, silent, revision: volume.revision })
    }

    /// Erases remnants, and returns what is left. One that is needed is passed over, unless its number is
    /// given. Even then a clone must be able to do without it.
    pub async fn discard(
        &self,
        name: &str,
        which: &api::CopyFilter,
        intent: &Intent,
    ) -> Result<api::Copies> {
        let (mut transaction, remnants) = (self.catalog.transaction(), &self.remnants);
        let volume: Volume = known(transaction.get(name).await?, "volume", name)?;
        intent.check_volume(&volume, None)?;
        let lineage = self.lineage(&volume).await?;
        let filter = self.filter(&lineage, which)?;
        // They may be all that is left of the volume.
        if filter.copy.is_none() && self.targets.describe(&volume).await.is_err() {
            return Err(Failure::LastCopies(volume.name));
        }
        let mut doomed = Vec::new();
        for Survey { volume: of, copies, .. } in self.surveys(&lineage).await? {
            for (shard, copy) in copies {
                let id = baton_proto::CopyId { volume: of.id, shard, copy: copy.id };
                if !copy.is_remnant || !filter.admits(id) {
                    continue;
                }
                let need = match remnants.on(shard, of.id).await?.iter().find(|it| it.id() == id) {
                    Some(remnant) => self.need_of(of, remnant).await?,
                    None => None,
                };
                match (need, filter.copy) {
                    (Some(_), None) => {}
                    (Some(Need::Clone(clone)), _) => return Err(Failure::RemnantInUse(clone)),
                    _ => doomed.push(id),
                }
            }
        }
        if filter.copy.is_some() && doomed.iter().any(|it| it.volume != doomed[0].volume) {
            let why = "remnants of several volumes have that number: name one with `of` (--of)";
            return Err(Failure::Malformed(why.into()));
        }
        // Or they may have been frozen by a salvage that came after the call.
        transaction.commit().await?;
        try_join_all(doomed.into_iter().map(|id| remnants.discard(id)).collect::<Vec<_>>()).await?;
        self.list(name).await
    }

    /// No node has a copy, and each that should have one has said so, or has been given up.
    pub async fn is_lost_for_good(&self, volume: &Volume) -> Result<bool> {
        let (Survey { copies, silent, .. }, roster) =
            (self.survey(volume).await?, self.fleet.roster());
        let may_return = |name: &String| {
            let node = roster.nodes.get(&NodeId::named(name));
            node.is_some_and(|it| it.is_staying() && !roster.is_revoked(it))
        };
        Ok(copies.is_empty() && !silent.iter().any(may_return))
    }

    /// Strikes off a copy that was left on a node, if that no longer holds it.
    pub async fn forget_left(&self, left: &Left) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        transaction.get::<Left>(&left.key()).await?;
        let roster = self.fleet.roster();
        let shards = roster.nodes.get(&left.node).into_iter().flat_map(Node::running_shards);
        let asked: Vec<_> = shards.map(|shard| self.links.copies_on(shard, left.id)).collect();
        if join_all(asked).await.iter().all(|copies| copies.as_ref().is_some_and(Vec::is_empty)) {
            transaction.delete(left);
            transaction.commit().await?;
        }
        Ok(())
    }

    /// The volume, and then those that it has replaced and that still exist, the latest first.
    pub async fn lineage(&self, volume: &Volume) -> Result<Vec<Volume>> {
        let mut lineage = vec![volume.clone()];
        for &id in &volume.lineage.0.replaces {
            lineage.extend(self.catalog.volume(id).await?);
        }
        Ok(lineage)
    }

    /// The filter's node must be up, or its copies would be passed over in silence.
    pub fn filter(&self, lineage: &[Volume], which: &api::CopyFilter) -> Result<Filter> {
        let api::CopyFilter { of, node, copy } = which;
        if let Some(name) = node {
            check_name(name)?;
            let roster = self.fleet.roster();
            let node = roster.nodes.get(&NodeId::named(name));
            let mut shards = node.into_iter().flat_map(Node::running_shards);
            if !shards.all(|shard| self.links.is_responsive(Party::Shard(shard))) {
                return Err(Failure::Silent(format!("node {name}")));
            }
        }
        let volume = of.as_ref().map(|name| {
            let found = lineage.iter().find(|it| it.name == *name);
            found.map(|it| it.id).ok_or_else(|| Failure::NoCopy(lineage[0].name.clone()))
        });
        let (node, copy) = (node.as_deref().map(NodeId::named), copy.map(ReplicaId));
        Ok(Filter { volume: volume.transpose()?, node, copy })
    }

    pub async fn surveys<'v>(&self, lineage: &'v [Volume]) -> Result<Vec<Survey<'v>>> {
        try_join_all(lineage.iter().map(|volume| self.survey(volume)).collect::<Vec<_>>()).await
    }

    pub fn show_copy(&self, of: &Volume, (shard, copy): &Found) -> api::VolumeCopy {
        api::VolumeCopy {
            volume: of.name.clone(),
            id: copy.id.0,
            node: self.fleet.roster().node_name(*shard),
            shard: shard.index,
            set_aside: copy.is_remnant,
            quarantined: !copy.is_remnant && !copy.is_member,
            needed_by: None,
            part_built: copy.is_part_built(),
            verifying: copy.is_verifying,
            last_entry: copy.last.index,
            used_bytes: copy.used_bytes,
            unreadable_bytes: extent_bytes(copy.incomplete_extents),
            unfilled_bytes: extent_bytes(copy.unfilled_extents),
            ahead_bytes: extent_bytes(copy.ahead_extents),
        }
    }

    /// Asks every shard, since a leftover far from the placement may be the best copy there is.
    async fn survey<'v>(&self, volume: &'v Volume) -> Result<Survey<'v>> {
        let roster = self.fleet.roster();
        let moving = self.catalog.get::<Move>(&volume.id.to_string()).await?;
        let mut expected = volume.leaving.clone();
        expected.extend(moving.into_iter().flat_map(|it| it.from).chain(volume.placement.shards));
        let shards: Vec<_> = roster.nodes.values().flat_map(Node::running_shards).collect();
        let asked: Vec<_> = shards.iter().map(|&it| self.ask(it, volume.id)).collect();
        let (copies, silent, on_other_disks) = Default::default();
        let mut survey = Survey { volume, copies, silent, on_other_disks };
        for (&shard, answer) in shards.iter().zip(join_all(asked).await) {
            if answer.is_none() && expected.contains(&shard) {
                survey.silent.insert(roster.node_name(shard));
            } else if answer.as_ref().is_some_and(Vec::is_empty)
                && expected.contains(&shard)
                && roster.nodes[&shard.node].has_lost_disk.0
            {
                survey.on_other_disks.insert(roster.node_name(shard));
            }
            survey.copies.extend(answer.into_iter().flatten().map(|copy| (shard, copy)));
        }
        Ok(survey)
    }

    /// A call that has waited for a target has too little time left to find out that a shard hangs.
    /// So this takes the shard's own word for it.
    async fn ask(&self, shard: ShardId, volume: VolumeId) -> Option<Vec<VolumeCopy>> {
        let copies = self.links.copies_on(shard, volume);
        match self.fleet.sighting(shard).is_some_and(|it| it.is_hung()) {
            true => timeout(HUNG_TIMEOUT, copies).await.ok()?,
            false => copies.await,
        }
    }

    /// A volume that is served has its snapshots itself, and lends them too.
    async fn need_of(&self, volume: &Volume, remnant: &Remnant) -> Result<Option<Need>> {
        let is_served = self.targets.is_served(volume).await;
        let mut need = remnant.state.snapshots.hosts().next().map(|_| Need::Export);
        let has = |id| remnant.state.view_of_remnant(remnant.copy.id, id).is_some();
        for hold in self.catalog.all::<Hold>(&format!("{}/", volume.id)).await? {
            match hold.pin.map(|pin| (pin.reader, has(pin.snapshot))) {
                Some((Reader::Clone(id), true)) => {
                    let Some(clone) = self.catalog.volume(id).await? else { continue };
                    let lender = clone.source.as_ref().and_then(|it| it.placement.remnant());
                    if lender.map_or(!is_served, |shard| shard == remnant.shard)
                        && !self.can_fill_itself(&clone).await?
                    {
                        return Ok(Some(Need::Clone(clone.name)));
                    }
                }
                None if !is_served && has(baton_proto::SnapshotId(hold.number)) => {
                    need = Some(Need::Snapshots)
                }
                _ => {}
            }
        }
        Ok(need)
    }

    /// A third replica can fill from the other two. Its node may have room only once the remnant is gone.
    async fn can_fill_itself(&self, clone: &Volume) -> Result<bool> {
        let copies = self.survey(clone).await?.copies;
        let count = |is: fn(&VolumeCopy) -> bool| copies.iter().filter(|it| is(&it.1)).count();
        Ok(count(|it| it.is_member && it.is_whole()) > REPLICAS / 2
            && !self.remnants.may_need_origin(clone.id).await?)
    }

    /// The present names of the volumes that had this one before a salvage, and are still attached.
    pub async fn attached_before(&self, name: &str) -> Result<Vec<String>> {
        let Some(volume) = self.catalog.get::<Volume>(name).await? else { return Ok(Vec::new()) };
        let earlier = self.lineage(&volume).await?.into_iter().skip(1);
        Ok(earlier.filter(|it| it.attachment.is_some()).map(|it| it.name).collect())
    }
}

pub fn extent_bytes(extents: u64) -> u64 {
    extents * EXTENT_BLOCKS * BLOCK_BYTES as u64
}
