//! Volumes: creating, describing, changing and deleting them.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::{self as api, Change, Page, Paging, ReplicaState, VolumeHealth};
use baton_proto::admin::{Command, CommandError, Deletion, Limits};
use baton_proto::limits::{BLOCK_BYTES, REPLICAS, VOLUME_BLOCKS_MAX};
use baton_proto::{Condition, DiskId, Epoch, Extents, Generation, Party, Record, ShardId};
use baton_proto::{Label, RackId, Salvaged, State, VolumeId};
use futures_util::future::join_all;

use super::known;
use super::salvage::extent_bytes;
use crate::catalog::rows::{Attachment, Deed, DiskStage, Happening, Move, Volume, VolumeName};
use crate::catalog::rows::{
    Snapshot, Unfinished, Work, event, is_nameless, nameless, now_ms, unique_number,
};
use crate::catalog::{Row, Transaction};
use crate::controller::Controller;
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result, check_name};
use crate::intent::{Caller, Intent};
use crate::members::Described;
use crate::paging;
use crate::recovery::v18;
use crate::snapshots::Clones;

/// How often a new volume is looked at, and for how long, until its third replica has answered.
const SETTLING_PAUSE: Duration = Duration::from_millis(2);
const SETTLING_LOOKS: u32 = 8;

impl Controller {
    pub async fn create_volume(&self, new: &api::NewVolume) -> Result<api::Volume> {
        new.creator.iter().chain([&new.name]).try_for_each(|name| check_name(name))?;
        let size_blocks = new.size_bytes.map(blocks).transpose()?;
        if size_blocks.is_none() && new.from.is_none() {
            return Err(Failure::Malformed("give `size_bytes`, or `from` for a clone".into()));
        }
        let mut transaction = self.catalog.transaction();
        let is_same = |old: &Volume| {
            (new.creator.is_none() || old.creator == new.creator)
                && old.from == new.from
                && size_blocks.is_none_or(|blocks| blocks == old.size_blocks)
        };
        let volume = match transaction.get::<Volume>(&new.name).await? {
            Some(volume) if is_same(&volume) && self.has_same_origin(&volume).await? => volume,
            Some(_) => return Err(Failure::Exists("volume", new.name.clone())),
            None => self.record_volume(&mut transaction, new, size_blocks).await?,
        };
        self.found(transaction, volume).await
    }

    /// Whether the name of a clone's snapshot has passed to no other.
    async fn has_same_origin(&self, volume: &Volume) -> Result<bool> {
        let Some(from) = &volume.from else { return Ok(true) };
        let named = self.catalog.get::<Snapshot>(&from.snapshot).await?;
        Ok(named.zip(volume.from_id).is_none_or(|(named, id)| named.id == id))
    }

    pub async fn finish_creation(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        match transaction.get::<Volume>(name).await? {
            Some(volume) => self.found(transaction, volume).await.map(drop),
            None => Ok(()),
        }
    }

    async fn record_volume(
        &self,
        transaction: &mut Transaction,
        api::NewVolume { name, from, creator, .. }: &api::NewVolume,
        size_blocks: Option<u64>,
    ) -> Result<Volume> {
        let (source, size_blocks) = match from {
            Some(from) => {
                let plan = self.snapshots().clones().plan(transaction, from, size_blocks).await?;
                (Some(plan.0), plan.1)
            }
            None => (None, size_blocks.expect("only a clone may have no size")),
        };
        let bytes = match &source {
            Some(source) => self.snapshots().clones().size(source).await?,
            None => 0,
        };
        // A catalog from a backup lacks the latest volumes, and an id of theirs would bring its
        // data.
        let id = VolumeId(self.volume_ids.next_above(self.fleet.last_volume().0).await?);
        // Guards against a copy of this commit that arrives after the volume's deletion.
        transaction.get::<VolumeName>(&id.to_string()).await?;
        let (shards, reservation) = self.room().place(id, bytes).await?;
        let roster = self.fleet.roster();
        let founders = shards.map(|shard| {
            (shard, roster.rack(shard), roster.shard(shard).expect("it has joined").disk)
        });
        let volume = Volume {
            name: name.to_owned(),
            id,
            revision: unique_number(),
            last_deed: None,
            size_blocks,
            growing_to: None,
            placement: State::new(size_blocks, founders).placement,
            founders: Some(founders),
            limits: Limits::default(),
            limits_version: 0,
            attachment: None,
            highest: Generation::default(),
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
            created_ms: now_ms(),
        };
        volume.source.iter().for_each(|source| Clones::begin(transaction, id, source));
        transaction.put(&volume);
        let era = self.catalog.era().await?;
        transaction.put(&VolumeName { id, name: name.to_owned(), deleted: false, era });
        volume.placed().iter().for_each(|placed| transaction.put(placed));
        transaction.put(&Work::Creation.on(name));
        let recorded = async {
            self.check_staying(transaction, &shards).await?;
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
            return Ok(self.show_volume(volume).await);
        }
        let unfilled = match &volume.source {
            Some(source) => match self.snapshots().clones().pin(&volume, source).await? {
                Ok(extents) => extents,
                Err(refusal) => return self.erase(transaction, &volume).await.and(Err(refusal)),
            },
            None => Extents::default(),
        };
        if volume.is_unplaced() {
            self.salvages().place(&mut transaction, &mut volume).await?;
        }
        let founders = volume.founders.take().expect("it has yet to be founded");
        // A node may have missed its reservation.
        let bytes = match &volume.source {
            Some(source) => Some(self.snapshots().clones().size(source).await?),
            None => None,
        };
        let answers = self.create_replicas(&volume, founders, unfilled, bytes).await;
        if answers.iter().filter(|&answer| *answer == Some(Err(CommandError::WrongDisk))).count()
            > 1
        {
            // It can never have a majority, and nobody has been told that it exists.
            self.erase(transaction, &volume).await?;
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
        Ok(self.volume_as_described(volume, &described))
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
        }
        let create = async |shard| {
            let (state, unfilled) = (Box::new(state.clone()), unfilled.clone());
            let footprint_bytes = baton_proto::Since(bytes);
            let command = Command::Create { volume: volume.id, state, unfilled, footprint_bytes };
            let answer = self.links.command_if_alive(Party::Shard(shard), command).await;
            answer.map(|result| result.map(drop))
        };
        let [first, others @ ..] = founders.map(|(shard, ..)| shard);
        let mut answers = join_all(others.map(&create)).await;
        answers.push(create(first).await);
        answers
    }

    pub async fn volume(&self, name: &str) -> Result<api::Volume> {
        Ok(self.show_volume(self.row("volume", name).await?).await)
    }

    pub async fn volumes(&self, paging: &Paging) -> Result<Page<api::Volume>> {
        let Page { mut items, mut next } = paging::page::<Volume>(&self.catalog, paging).await?;
        items.retain(|volume| !is_nameless(&volume.name));
        next.take_if(|last| is_nameless(last));
        Ok(Page { items: join_all(items.into_iter().map(|it| self.show_volume(it))).await, next })
    }

    async fn show_volume(&self, volume: Volume) -> api::Volume {
        if self.targets.is_dormant(&volume).await {
            let reason = Some(Failure::Dormant(volume.name.clone()).to_string());
            return api::Volume { reason, ..self.volume_without_target(volume) };
        }
        match self.targets.describe(&volume).await {
            Ok(described) => self.volume_as_described(volume, &described),
            Err(_) => self.volume_without_target(volume),
        }
    }

    pub(super) fn volume_as_described(&self, volume: Volume, described: &Described) -> api::Volume {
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
            0 if current >= REPLICAS && !description.are_copies_whole && !is_filling => {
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
            size_bytes: description.state.size_blocks.min(volume.size_blocks) * BLOCK_BYTES as u64,
            used_bytes: description.used_bytes,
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

    fn volume_without_target(&self, volume: Volume) -> api::Volume {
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
        let volume = self.row("volume", name).await?;
        self.registrar.known_host(&report.host).await?;
        let (target, epoch) = self.targets.locate(&volume, Epoch(report.epoch)).await?;
        Ok(api::Route { target: self.fleet.roster().node_name(target), epoch: epoch.0 })
    }

    pub async fn history(&self, name: &str) -> Result<api::History> {
        let volume: Volume = self.row("volume", name).await?;
        let happenings = self.catalog.all::<Happening>(&format!("{}/", volume.id)).await?;
        Ok(api::History { events: in_order(happenings.into_iter().map(|it| it.event).collect()) })
    }

    pub async fn change_volume(
        &self,
        name: &str,
        change: &api::VolumeChange,
        intent: &Intent,
    ) -> Result<api::Volume> {
        let size_blocks = change.size_bytes.map(blocks).transpose()?;
        if change.limits.is_some_and(|limits| [limits.iops, limits.bytes_per_s].contains(&Some(0)))
        {
            return Err(Failure::BadLimit);
        }
        let mut transaction = self.catalog.transaction();
        let mut volume: Volume = known(transaction.get(name).await?, "volume", name)?;
        if volume.founders.is_some() {
            return Err(volume.unfounded());
        }
        let mut limited = volume.limits;
        if let Some(api::Limits { iops, bytes_per_s }) = change.limits {
            (limited.iops, limited.bytes_per_s) = (iops, bytes_per_s);
        }
        let deed = change.limits.map(|_| Deed::Limit(limited));
        intent.check_volume(&volume, deed)?;
        if let Some(attachment) = &volume.attachment {
            // Its host could not be told.
            self.catalog.get(attachment).await?.as_ref().map_or(Ok(()), Attachment::check_whole)?;
        }
        if let Some(blocks) = size_blocks {
            if volume.growing_to.is_some_and(|earlier| earlier > blocks) {
                self.grow(&mut transaction, &mut volume).await?;
            }
            if blocks < volume.size_blocks {
                return Err(Failure::Shrinks(volume.size_blocks * BLOCK_BYTES as u64));
            }
            // The record may be committed with no answer, and then someone must go on.
            if volume.growing_to.replace(blocks) != Some(blocks) {
                transaction.put(&volume);
                transaction.put(&Work::Growth.on(name));
                transaction.commit().await?;
            }
            self.grow(&mut transaction, &mut volume).await?;
        }
        if let Some(api::Limits { iops, bytes_per_s }) = change.limits {
            volume.limits = Limits { iops, bytes_per_s };
            volume.limits_version = self.generations.next_above(volume.limits_version).await?;
            let latest = self.targets.describe(&volume).await?.description.state.labels.volume;
            // Or a call that has paused since it read the row would replace a later call's label.
            transaction.commit().await?;
            volume.revise(deed);
            self.targets.relabel(&volume, Label::Volume(volume.label(latest.version + 1))).await?;
        }
        transaction.put(&volume);
        volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
        transaction.commit().await?;
        if let Some(attachment) = &volume.attachment {
            // The reconciler tells a silent host when it is back. Until then it serves the old size.
            self.update_exports(attachment).await.map_err(|failure| match failure {
                Failure::Silent(host) => Failure::Untold(host),
                failure => failure,
            })?;
        }
        Ok(self.show_volume(volume).await)
    }

    pub async fn finish_growth(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(mut volume) = transaction.get::<Volume>(name).await? else {
            transaction.delete(&Work::Growth.on(name));
            return Ok(transaction.commit().await?);
        };
        self.grow(&mut transaction, &mut volume).await?;
        match &volume.attachment {
            Some(attachment) => self.update_exports(attachment).await,
            None => Ok(()),
        }
    }

    /// The replicas first, so that no host is ever told of space that they would refuse.
    async fn grow(&self, transaction: &mut Transaction, volume: &mut Volume) -> Result<()> {
        if let Some(blocks) = volume.growing_to.take() {
            self.targets.commit(volume, Record::Grow { blocks }).await?;
            volume.size_blocks = blocks;
            transaction.put(volume);
            volume.attachment.iter().for_each(|name| transaction.put(&Work::Update.on(name)));
        }
        transaction.delete(&Work::Growth.on(&volume.name));
        Ok(transaction.commit().await?)
    }

    pub async fn delete_volume(&self, name: &str, intent: &Intent) -> Result<()> {
        let (mut transaction, deletions) = (self.catalog.transaction(), self.deletions());
        let volume = transaction.get::<Volume>(name).await?;
        let Some(volume) = volume.filter(|it| !intent.began_on_other_than(it.id.0)) else {
            for work in deletions.unfinished("volume", name).await? {
                self.finish_deletion(&work).await?;
            }
            return Ok(());
        };
        if let Some(attachment) = volume.attachment.clone() {
            let row: Attachment = transaction.get(&attachment).await?.ok_or(CONTENDED)?;
            // A migration can't end without its volumes, and one with no copy can't be salvaged.
            if row.migration.is_some() && self.salvages().is_lost_for_good(&volume).await? {
                super::migrations::drop_disk(&mut transaction, row, &volume).await?;
            } else if let Some(disk) = row.disks.iter().find(|disk| disk.id == volume.id) {
                if disk.stage != DiskStage::Leaving {
                    return Err(Failure::Attached { volume: volume.name, attachment });
                }
                // Its detachment is confirmed as soon as the volume has lost its name.
                deletions.end_grant(&volume, disk.generation).await?;
            }
        }
        intent.check_volume(&volume, None)?;
        deletions.check_reach(&volume).await?;
        let work = deletions.work("volume", name, Deletion::Name(volume.id)).await?;
        transaction.put(&work);
        Caller::check_current()?;
        take_name(transaction, volume, self.catalog.era().await?).await?;
        self.finish_deletion(&work).await
    }

    pub async fn finish_deletion(&self, work: &Unfinished) -> Result<()> {
        let deletions = self.deletions();
        match Deletions::of(work)? {
            Deletion::Name(id) => {
                if let Some(volume) = self.catalog.volume(id).await? {
                    self.erase_unless_held(&volume.name).await?;
                }
            }
            Deletion::Snapshot(_) => return self.snapshots().finish_deletion(work).await,
            Deletion::Volume(id) => v18::finish_erasure(deletions, id).await?,
            Deletion::SuccessorOf(_) => {}
        }
        deletions.strike_off(work).await
    }

    /// Commits the deletion of a nameless volume, and then erases it, unless it has a hold.
    pub async fn erase_unless_held(&self, nameless: &str) -> Result<()> {
        let (mut transaction, work) = (self.catalog.transaction(), Work::Erasure.on(nameless));
        // A hold that ends after this writes the row again, and so keeps it from being deleted.
        transaction.get::<Unfinished>(&work.key()).await?;
        transaction.delete(&work);
        let volume = transaction.get::<Volume>(nameless).await?;
        if let Some(volume) = volume.filter(|volume| is_nameless(&volume.name)) {
            self.deletions().commit(&volume, Record::Label(Label::Deleted.into())).await?;
            if !self.snapshots().holds().is_held(volume.id).await? {
                self.deletions().note_replaced(&volume).await?;
                return self.erase(transaction, &volume).await;
            }
        }
        Ok(transaction.commit().await?)
    }

    pub async fn revert(
        &self,
        name: &str,
        to: &api::Revert,
        intent: &Intent,
    ) -> Result<api::Volume> {
        self.snapshots().clones().revert(name, to, intent).await?;
        self.volume(name).await
    }

    /// A replica that this misses is found once it reports trouble, or else when the leader next
    /// lists its shard.
    async fn erase(&self, mut transaction: Transaction, volume: &Volume) -> Result<()> {
        let history = self.catalog.all::<Happening>(&format!("{}/", volume.id)).await?;
        history.iter().for_each(|happening| transaction.delete(happening));
        volume.placed().iter().for_each(|placed| transaction.delete(placed));
        transaction.delete(volume);
        if let Some(source) = &volume.source {
            Clones::end(&mut transaction, volume.id, source).await?;
        }
        transaction.delete(&Salvaged { volume: volume.id, count: volume.salvages });
        transaction.delete(&Work::Creation.on(&volume.name));
        transaction.delete(&Work::Salvage.on(&volume.id.to_string()));
        let era = self.catalog.era().await?;
        transaction.put(&VolumeName {
            id: volume.id,
            name: volume.name.clone(),
            deleted: true,
            era,
        });
        transaction.commit().await?;
        self.targets.forget(volume.id);
        let shards = Vec::from_iter(volume.placement.shards.iter().chain(&volume.leaving).copied());
        self.deletions().erase(volume.id, &shards).await;
        Ok(())
    }

    /// `as_of` is the version of the placement under which they were found to be needless, and
    /// `salvages` is the history that was found to have that placement.
    pub async fn remove_replicas(
        &self,
        volume: VolumeId,
        salvages: u16,
        as_of: u64,
        shards: &[ShardId],
    ) {
        let command = || Command::Remove { volume, salvages, as_of };
        let remove = |&shard| self.links.command_if_alive(Party::Shard(shard), command());
        join_all(shards.iter().map(remove)).await;
    }
}

/// Makes a volume nameless in every row that names it, and returns what stands for its name.
async fn take_name(mut transaction: Transaction, mut volume: Volume, era: u64) -> Result<String> {
    let (id, name) = (volume.id, nameless(&volume));
    transaction.delete(&volume);
    transaction.delete(&Work::Creation.on(&volume.name));
    (volume.name, volume.attachment, volume.founders) = (name.clone(), None, None);
    transaction.put(&volume);
    transaction.put(&VolumeName { id, name: name.clone(), deleted: false, era });
    volume.placed().iter().for_each(|placed| transaction.put(placed));
    if let Some(moving) = transaction.get::<Move>(&id.to_string()).await? {
        transaction.put(&Move { name: name.clone(), ..moving });
    }
    transaction.put(&Work::Erasure.on(&name));
    transaction.commit().await?;
    Ok(name)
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

fn blocks(size_bytes: u64) -> Result<u64> {
    let blocks = size_bytes / BLOCK_BYTES as u64;
    let is_valid =
        size_bytes.is_multiple_of(BLOCK_BYTES as u64) && (1..=VOLUME_BLOCKS_MAX).contains(&blocks);
    if is_valid { Ok(blocks) } else { Err(Failure::BadSize(size_bytes)) }
}

/// All that can be said of a volume without its replicas.
fn as_catalogued(volume: Volume) -> api::Volume {
    api::Volume {
        name: volume.name,
        id: volume.id.0,
        revision: volume.revision,
        size_bytes: volume.size_blocks * BLOCK_BYTES as u64,
        growing_to_bytes: volume.growing_to.map(|blocks| blocks * BLOCK_BYTES as u64),
        used_bytes: 0,
        unreadable_bytes: 0,
        owner: None,
        generation: 0,
        target: None,
        epoch: 0,
        replicas: Vec::new(),
        health: VolumeHealth::Unavailable,
        reason: None,
        attachment: volume.attachment,
        limits: api::Limits { iops: volume.limits.iops, bytes_per_s: volume.limits.bytes_per_s },
        filling: volume.source.is_some(),
        from: volume.from,
        former_name: volume.lineage.0.former_name,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
