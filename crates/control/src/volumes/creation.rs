//! Creating a volume. It is recorded and placed first, and then founded on its replicas.

use std::sync::Arc;
use std::time::Duration;

use baton_api::{self as api, Change};
use baton_plan::salvage;
use baton_proto::admin::{Command, CommandError, Limits};
use baton_proto::limits::{BLOCK_BYTES, REPLICAS, SECTOR_BYTES, VOLUME_BLOCKS_MAX};
use baton_proto::{DiskId, Epoch, Extents, Generation, NodeId, Party, RackId, ShardId, State};
use baton_proto::{Since, Version};
use futures_util::future::join_all;

use crate::catalog::rows::{
    Happening, Snapshot, Volume, VolumeName, Work, event, now_ms, unique_number,
};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Failure, Result, check_name};
use crate::intent::Caller;
use crate::members::{Fleet, Links, Marks, Targets, Versions};
use crate::nodes::stakes::Stakes;
use crate::numbers::Numbers;
use crate::part::part;
use crate::remnants::Remnants;
use crate::room::Room;
use crate::snapshots::clones::Clones;
use crate::volumes::deletion::VolumeDeletions;
use crate::volumes::views::VolumeViews;

/// How often a new volume is looked at, and for how long, until its third replica has answered.
const SETTLING_PAUSE: Duration = Duration::from_millis(2);
const SETTLING_LOOKS: u32 = 8;

part! {
    pub struct Creations {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        marks: Arc<Marks>,
        numbers: Arc<Numbers>,
        room: Arc<Room>,
        remnants: Arc<Remnants>,
        stakes: Arc<Stakes>,
        clones: Arc<Clones>,
        volume_views: Arc<VolumeViews>,
        volume_deletions: Arc<VolumeDeletions>,
        versions: Arc<Versions>,
    }
}

impl Creations {
    pub async fn create(&self, new: &api::NewVolume) -> Result<api::Volume> {
        new.creator
            .iter()
            .chain(&new.beside)
            .chain([&new.name])
            .try_for_each(|name| check_name(name))?;
        new.size_bytes.map(|it| check_size(it, self.versions.in_force())).transpose()?;
        if new.size_bytes.is_none() && new.from.is_none() {
            return Err(Failure::Malformed("give `size_bytes`, or `from` for a clone".into()));
        }
        if new.unfinished && new.creator.is_none() {
            return Err(Failure::Malformed("`unfinished` needs a `creator`".into()));
        }
        let is_filler = new.creator.as_deref().is_some_and(api::is_filler);
        if new.unfinished && !is_filler && self.versions.in_force() < Version::RESTORED_VOLUMES {
            return Err(Failure::Unfinalised("marking a volume as unfinished"));
        }
        // No later call of such a command would tell its success from its failure.
        if is_filler && !new.unfinished && self.versions.in_force() >= Version::RESTORED_VOLUMES {
            return Err(Failure::Malformed(
                "this restore or import is of release 0.3.0 or earlier, which can't mark a volume as \
                 unfinished. Upgrade `baton` on this machine, and run it again"
                    .into(),
            ));
        }
        let mut transaction = self.catalog.transaction();
        let is_same = |old: &Volume| {
            let creator = old.marked_filler().or(old.creator.as_deref());
            (new.creator.is_none() || creator == new.creator.as_deref())
                && old.from == new.from
                && new.size_bytes.is_none_or(|bytes| bytes == old.size_bytes())
        };
        let volume = match transaction.get::<Volume>(&new.name).await? {
            Some(volume) if is_same(&volume) && self.has_same_origin(&volume).await? => volume,
            Some(_) => return Err(Failure::Exists("volume", new.name.clone())),
            None => self.record_volume(&mut transaction, new).await?,
        };
        self.found(transaction, volume).await
    }

    /// Whether the name of a clone's snapshot has passed to no other.
    async fn has_same_origin(&self, volume: &Volume) -> Result<bool> {
        let Some(from) = &volume.from else { return Ok(true) };
        let named = self.catalog.get::<Snapshot>(&from.snapshot).await?;
        Ok(named.zip(volume.from_id).is_none_or(|(named, id)| named.id == id))
    }

    pub async fn finish(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        match transaction.get::<Volume>(name).await? {
            Some(volume) => self.found(transaction, volume).await.map(drop),
            None => Ok(()),
        }
    }

    async fn record_volume(
        &self,
        transaction: &mut Transaction,
        api::NewVolume { name, from, creator, beside, unfinished, size_bytes }: &api::NewVolume,
    ) -> Result<Volume> {
        let (source, size_bytes, bytes) = match from {
            Some(from) => {
                let plan = self.clones.plan(transaction, from, *size_bytes).await?;
                (Some(plan.0), plan.1, plan.2)
            }
            None => (None, size_bytes.expect("only a clone may have no size"), 0),
        };
        let beside = match beside {
            Some(other) => {
                Some(self.catalog.known::<Volume>("volume", other).await?.placement.shards)
            }
            None => None,
        };
        let base = source.as_ref().and_then(|it| it.base.0).map(|it| it.id);
        let id = self.numbers.volume_id().await?;
        // Guards against a copy of this commit that arrives after the volume's deletion.
        transaction.get::<VolumeName>(&id.to_string()).await?;
        let (shards, reservation) = self.room.place(id, bytes, base, beside).await?;
        let roster = self.fleet.roster();
        let founders = shards.map(|shard| {
            (shard, roster.rack(shard), roster.shard(shard).expect("it has joined").disk)
        });
        let (size_blocks, overhang) = baton_proto::in_blocks(size_bytes);
        let mut volume = Volume {
            name: name.to_owned(),
            id,
            revision: unique_number(),
            last_deed: None,
            size_blocks,
            overhang,
            growing_to: None,
            growing_overhang: Default::default(),
            placement: State::new(size_blocks, founders).placement,
            founders: Some(founders),
            limits: Limits::default(),
            limits_version: 0,
            attachment: None,
            highest: Generation::default(),
            last_vm: Since(None),
            owner_changes: 0,
            salvages: 0,
            salvaging: None,
            lineage: Default::default(),
            leaving: Default::default(),
            has_had_snapshots: false,
            from: from.clone(),
            from_id: source.as_ref().map(|source| source.snapshot),
            source,
            creator: creator.clone(),
            is_unfinished: Since(
                *unfinished && self.versions.in_force() >= Version::RESTORED_VOLUMES,
            ),
            follows: Since(None),
            created_ms: now_ms(),
        };
        if *unfinished {
            volume.mark_unfinished();
        }
        volume.source.iter().for_each(|source| Clones::begin(transaction, id, source));
        transaction.put(&volume);
        let era = self.catalog.era().await?;
        transaction.put(&VolumeName { id, name: name.to_owned(), deleted: false, era });
        volume.placed().iter().for_each(|placed| transaction.put(placed));
        transaction.put(&Work::Creation.on(name));
        let recorded = async {
            self.stakes.check_staying(transaction, &shards).await?;
            Caller::check_current()?;
            Ok(transaction.commit().await?)
        };
        let recorded: Result<()> = recorded.await;
        if recorded.is_err() {
            reservation.release().await;
        }
        recorded.map(|()| volume)
    }

    async fn found(&self, mut transaction: Transaction, mut volume: Volume) -> Result<api::Volume> {
        if volume.founders.is_none() {
            return Ok(self.volume_views.show(volume).await);
        }
        let unfilled = match &volume.source {
            Some(source) => match self.clones.pin(&volume, source).await? {
                Ok(extents) => extents,
                Err(refusal) => {
                    return self
                        .volume_deletions
                        .erase(transaction, &volume)
                        .await
                        .and(Err(refusal));
                }
            },
            None => Extents::default(),
        };
        if volume.is_unplaced() {
            self.place_salvaged(&mut transaction, &mut volume).await?;
        }
        let founders = volume.founders.take().expect("it has yet to be founded");
        // A node may have missed its reservation.
        let bytes = match &volume.source {
            Some(source) => Some(self.clones.size(source).await?),
            None => None,
        };
        let answers = self.create_replicas(&volume, founders, unfilled, bytes).await;
        if answers.iter().filter(|&answer| *answer == Some(Err(CommandError::WrongDisk))).count()
            > 1
        {
            // It can never have a majority, and nobody has been told that it exists.
            self.volume_deletions.erase(transaction, &volume).await?;
            return Err(CONTENDED);
        }
        let mut described = self.targets.describe(&volume).await?;
        let all_created = answers.iter().all(|answer| matches!(answer, Some(Ok(_))));
        for look in 1..=SETTLING_LOOKS {
            if !all_created || described.description.is_settled() {
                break;
            }
            tokio::time::sleep(look * SETTLING_PAUSE).await;
            described = self.targets.describe(&volume).await?;
        }
        let (target, Epoch(epoch)) =
            (self.fleet.roster().node_name(described.target), described.epoch);
        let first = event(Change::Target, Some(&target), epoch, "the volume was created");
        transaction.put(&Happening::new(volume.id, epoch, first));
        transaction.put(&volume);
        transaction.delete(&Work::Creation.on(&volume.name));
        transaction.commit().await?;
        Ok(self.volume_views.as_described(volume, &described))
    }

    /// The first founder stands as soon as it is created, so the others are there before it.
    async fn create_replicas(
        &self,
        volume: &Volume,
        founders: [(ShardId, RackId, DiskId); REPLICAS],
        unfilled: Extents,
        bytes: Option<u64>,
    ) -> Vec<Option<Result<(), CommandError>>> {
        let mut state = State::new(volume.size_blocks, founders);
        state.overhang = volume.overhang;
        state.labels.volume = volume.label(0);
        for (run, (shard, _, disk)) in state.founded_in.iter_mut().zip(founders) {
            *run = match self.fleet.sighting(shard) {
                Some(sighting) => sighting.report.boot,
                // It has been away since this controller started.
                None => {
                    let mark = self.marks.highest(shard.node, disk).await.ok().flatten();
                    mark.map(|it| it.boot).unwrap_or_default()
                }
            };
        }
        if let Some(source) = &volume.source {
            state = state.cloned_from(
                source.volume,
                source.snapshot,
                source.index,
                source.placement.clone(),
            );
            state = state.sharing(source.base.0);
        }
        let create = async |shard| {
            let (state, unfilled) = (Box::new(state.clone()), unfilled.clone());
            let footprint_bytes = Since(bytes);
            let command = Command::Create { volume: volume.id, state, unfilled, footprint_bytes };
            let answer = self.links.command_if_alive(Party::Shard(shard), command).await;
            answer.map(|result| result.map(drop))
        };
        let [first, others @ ..] = founders.map(|(shard, ..)| shard);
        let mut answers = join_all(others.map(&create)).await;
        answers.push(create(first).await);
        answers
    }

    /// Chooses the founders of a salvaged volume, and commits them.
    pub async fn place_salvaged(
        &self,
        transaction: &mut Transaction,
        volume: &mut Volume,
    ) -> Result<()> {
        let source = volume.lineage.0.source.expect("it is a clone of a remnant");
        let old = self.catalog.volume(source.volume).await?.ok_or(CONTENDED)?.placement;
        let (fleet, roster) = (&self.fleet, self.fleet.roster());
        let head = baton_proto::SnapshotId::head_of(source.copy);
        let bytes = self.remnants.growth_by_clone(source, head).await?;
        let lacks_room = |node: &NodeId| {
            self.room.account(*node).is_some_and(|it| it.reserving(bytes).lacked_bytes() > 0)
        };
        let full = Vec::from_iter(roster.nodes.keys().copied().filter(lacks_room));
        let place = |full| salvage::place(&mut fleet.placer(), &old, full, |it| roster.rack(it));
        // A fill that waits for room is better than no volume.
        let shards = place(&full)
            .or_else(|_| place(&[]))
            .map_err(|_| Failure::NoSecondNode(volume.name.clone()))?;
        self.stakes.check_staying(transaction, &shards[..2]).await?;
        let founders = shards.map(|shard| {
            // A node that is just back with a new disk reports that before the roster has it.
            let disk = fleet.sighting(shard).map(|sighting| sighting.report.disk);
            let disk = disk.or(roster.shard(shard).map(|it| it.disk));
            (shard, roster.rack(shard), disk.unwrap_or_default())
        });
        volume.placement = State::new(volume.size_blocks, founders).placement;
        volume.founders = Some(founders);
        volume.placed().iter().for_each(|placed| transaction.put(placed));
        transaction.put(volume);
        Ok(transaction.commit().await?)
    }
}

pub fn check_size(size_bytes: u64, version: Version) -> Result<()> {
    let (block, is_sectors) = (BLOCK_BYTES as u64, size_bytes.is_multiple_of(SECTOR_BYTES));
    if !is_sectors || !(1..=VOLUME_BLOCKS_MAX * block).contains(&size_bytes) {
        return Err(Failure::BadSize(size_bytes));
    }
    match size_bytes.is_multiple_of(block) || version >= Version::SECTOR_SIZES {
        true => Ok(()),
        false => Err(Failure::Malformed(format!(
            "{size_bytes} bytes is not a multiple of 4 KiB, which it must be until `baton upgrade finalise`"
        ))),
    }
}
