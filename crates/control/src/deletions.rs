//! A deletion counts once it is in its volume's log, where every rebuild of the catalog finds it.
//!
//! ```text
//!  the log is in reach ──▶ the catalog takes the name ──▶ the log has it ──▶ 204; copies are erased
//!      │ if not                  │ until then
//!      ▼                         ▼
//!  503, and nothing is done      503, and a row says that it is unfinished
//! ```
//!
//! A volume that has ended commits nothing more. Its deletions are noted beside its copies instead.
//! A volume's deletion is also noted on [other nodes](spare_witnesses), since its log needs only two.

use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use baton_plan::ended::{Reach, has_ended};
use baton_plan::witness::spare_witnesses;
use baton_proto::admin::{Command, Deletion, Done, HeldCopy};
use baton_proto::{Generation, Label, Party, Record, ShardId, VolumeId};
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use crate::catalog::rows::{Unconfirmed, Unfinished, Volume, VolumeName, Work};
use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links, Targets};
use crate::part::part;
use crate::recovery::v18::OldRebuilds;

/// A target answers well within this time, so most calls never ask whether a volume has ended.
const HEAD_START: Duration = Duration::from_millis(200);
/// How long a deletion waits for a spare witness. A sick node must not hold up other nodes' volumes.
const SPARE_WAIT: Duration = Duration::from_millis(500);

part! {
    pub struct Deletions {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        old_rebuilds: Arc<OldRebuilds>,
    }
}

impl Deletions {
    /// For the transaction that takes the name.
    pub async fn work(&self, kind: &str, name: &str, deletion: Deletion) -> Result<Unfinished> {
        let era = self.catalog.era().await?;
        Ok(Work::Deletion.on(&format!("{kind}/{name}/{era}/{}", deletion.tombstone().0)))
    }

    /// What [`work`](Self::work) was given.
    pub fn of(work: &Unfinished) -> Result<Deletion> {
        let tombstone = work.name.rsplit('/').next().and_then(|it| it.parse().ok());
        tombstone.map(VolumeId).map(Deletion::of).ok_or_else(|| Failure::BadName(work.name.clone()))
    }

    /// What a call must finish that finds nothing to delete, since it may be a repeat.
    pub async fn unfinished(&self, kind: &str, name: &str) -> Result<Vec<Unfinished>> {
        self.check_absence_is_sure().await?;
        Ok(self.catalog.all(&Work::Deletion.on(&format!("{kind}/{name}/")).key()).await?)
    }

    /// Comes before a call is confirmed because there is nothing to delete. A rebuild may have read that
    /// deletion at the end of a log, where it may yet be dropped.
    pub async fn check_absence_is_sure(&self) -> Result<()> {
        self.old_rebuilds.check_nothing_is_left_out().await?;
        let rows = self.catalog.page::<Unconfirmed>(Unconfirmed::prefix(true), None, 1).await?;
        let Some(row) = rows.first() else { return Ok(()) };
        let volume = self.catalog.volume(row.id).await?;
        Err(Failure::NoTarget(volume.map_or_else(|| row.id.to_string(), |it| it.name)))
    }

    pub async fn strike_off(&self, work: &Unfinished) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        transaction.delete(work);
        Ok(transaction.commit().await?)
    }

    /// Comes before the catalog's part, so that a deletion which can't be committed changes nothing.
    pub async fn check_reach(&self, volume: &Volume) -> Result<()> {
        self.unless_ended(volume, self.targets.describe(volume)).await.map(drop)
    }

    /// Commits a record that ends something, unless the volume itself has ended.
    pub async fn commit(&self, volume: &Volume, record: Record) -> Result<()> {
        // A dormant volume is told of these if it is ever served again. It is no VM's disk any more.
        let can_wait =
            matches!(record, Record::Withdraw(_) | Record::Release(_) | Record::Unpin(_))
                || matches!(&record, Record::Label(label) if matches!(**label, Label::LastVm(_)));
        if can_wait && self.targets.is_dormant(volume).await {
            return Ok(());
        }
        let commit = self.targets.commit(volume, record.clone());
        let Some(keepers) = self.unless_ended(volume, commit).await? else { return Ok(()) };
        let deletion = match record {
            Record::Label(label) if *label == Label::Deleted => match volume.is_unplaced() {
                true => Deletion::Volume(volume.id),
                false => Deletion::Name(volume.id),
            },
            Record::DeleteSnapshot(snapshot) | Record::DeleteClonedSnapshot { snapshot, .. } => {
                Deletion::Snapshot(snapshot)
            }
            _ => return Ok(()),
        };
        self.note(deletion, &keepers).await
    }

    /// Leaves a tombstone beside the remnants on these shards.
    pub async fn note(&self, deletion: Deletion, keepers: &[ShardId]) -> Result<()> {
        let command = deletion.command(self.catalog.era().await?);
        let notes: Vec<_> = keepers.iter().map(|&it| self.command(it, command.clone())).collect();
        try_join_all(notes).await.map(drop)
    }

    /// Comes once the volume's log has its deletion, so that the loss of no two disks brings it back.
    pub async fn note_elsewhere(&self, volume: &Volume) -> Result<()> {
        let command = Deletion::Name(volume.id).command(self.catalog.era().await?);
        let roster = self.fleet.roster();
        let nodes = roster.nodes.values().filter(|it| it.is_staying() && !roster.is_revoked(it));
        let shards = nodes.map(|it| ShardId { node: it.id(), index: 0 });
        let shards = shards.filter(|&it| self.links.is_responsive(Party::Shard(it)));
        let spares = spare_witnesses(volume.id, &volume.placement.shards, shards);
        let notes = FuturesUnordered::from_iter(spares.map(|it| self.command(it, command.clone())));
        drop(timeout(SPARE_WAIT, notes.any(|it| ready(it.is_ok()))).await);
        Ok(())
    }

    /// Comes before a salvaged volume is erased. A shard that misses this keeps the log that says the same.
    pub async fn note_replaced(&self, volume: &Volume) -> Result<()> {
        for &old in &volume.lineage.0.replaces {
            let command = Deletion::SuccessorOf(old).command(self.catalog.era().await?);
            join_all(volume.placement.shards.map(|it| self.command(it, command.clone()))).await;
        }
        Ok(())
    }

    /// The Withdraw stops an Offer or a Claim that is still on its way.
    pub async fn end_grant(&self, volume: &Volume, generation: Generation) -> Result<()> {
        self.commit(volume, Record::Withdraw(generation)).await?;
        self.commit(volume, Record::Release(generation)).await
    }

    /// Erases a deleted volume's copies on these shards, if its row says so. Returns how many obeyed.
    pub async fn erase(&self, id: VolumeId, shards: &[ShardId]) -> usize {
        let row = self.catalog.get::<VolumeName>(&id.to_string()).await;
        let Ok(Some(VolumeName { deleted: true, era, .. })) = row else { return 0 };
        let erase = async |&shard: &ShardId| {
            if era < self.catalog.era().await? {
                self.old_rebuilds.check_erasure(shard, &self.held(shard, id).await?, era).await?;
            }
            self.command(shard, Deletion::Volume(id).command(era)).await
        };
        let answers = join_all(shards.iter().map(erase).collect::<Vec<_>>()).await;
        let obeyed = answers.iter().flatten().count();
        // If one replica missed its erasure, the others may have too. An idle one would notice
        // nothing, and keep its space until its shard's next audit.
        let mut others = BTreeSet::new();
        for answer in answers {
            if let Ok(Done::Deleted(members)) = answer {
                others.extend(members.into_iter().filter(|shard| !shards.contains(shard)));
            }
        }
        join_all(others.iter().map(erase).collect::<Vec<_>>()).await;
        obeyed
    }

    /// Waits for a request to the volume's target. If the volume has ended, this instead returns those
    /// of its shards that answer.
    async fn unless_ended<T>(
        &self,
        volume: &Volume,
        request: impl Future<Output = Result<T>>,
    ) -> Result<Option<Vec<ShardId>>> {
        if let Some(shard) = volume.placement.remnant() {
            // It has no log yet, but a rebuild would find its pin on the remnant.
            return match self.fleet.roster().is_expelled(shard.node) {
                true => Ok(Some(Vec::new())),
                false => self.reach(shard, volume.id).await.map(|_| Some(vec![shard])),
            };
        }
        let ended = async {
            sleep(HEAD_START).await;
            match self.keepers_if_ended(volume).await {
                Some(keepers) => keepers,
                None => pending().await,
            }
        };
        tokio::select! {
            answer = request => answer.map(|_| None),
            keepers = ended => Ok(Some(keepers)),
        }
    }

    async fn keepers_if_ended(&self, volume: &Volume) -> Option<Vec<ShardId>> {
        let roster = self.fleet.roster();
        // This controller may have yet to hear of a node that has just joined.
        let is_out = |node| roster.nodes.contains_key(&node) && roster.is_expelled(node);
        let mut shards = volume.leaving.clone();
        shards.extend(volume.placement.shards);
        shards.retain(|it| !is_out(it.node));
        let ask = async |&shard: &ShardId| {
            (shard, self.reach(shard, volume.id).await.unwrap_or(Reach::Silent))
        };
        let found = join_all(shards.iter().map(ask).collect::<Vec<_>>()).await;
        let answering = found.iter().filter(|(_, it)| !matches!(it, Reach::Silent));
        has_ended(&found, volume.salvages > 0).then(|| answering.map(|it| it.0).collect())
    }

    async fn reach(&self, shard: ShardId, volume: VolumeId) -> Result<Reach> {
        Ok(match self.command(shard, Command::Copies { volume }).await? {
            Done::Copies(copies) if copies.is_empty() => Reach::NoCopy(
                self.fleet.roster().shard(shard).map(|it| it.disk).unwrap_or_default(),
            ),
            Done::Copies(copies) if copies.iter().all(|it| !it.is_member) => Reach::NoMember,
            _ => {
                let replica = self.held(shard, volume).await?.into_iter().find(|it| !it.is_remnant);
                replica.map_or(Reach::Silent, |it| Reach::Member(it.state.into()))
            }
        })
    }

    pub async fn held(&self, shard: ShardId, id: VolumeId) -> Result<Vec<HeldCopy>> {
        let mut page = self.held_after(shard, VolumeId(id.0.saturating_sub(1))).await?;
        page.retain(|copy| copy.volume == id);
        Ok(page)
    }

    pub async fn held_after(&self, shard: ShardId, after: VolumeId) -> Result<Vec<HeldCopy>> {
        match self.command(shard, Command::HeldCopies { after }).await? {
            Done::HeldCopies(page) => Ok(page),
            _ => Err(Failure::Silent(shard.to_string())),
        }
    }

    pub async fn command(&self, shard: ShardId, command: Command) -> Result<Done> {
        let answer = self.links.command_if_alive(Party::Shard(shard), command).await;
        answer.and_then(Result::ok).ok_or_else(|| Failure::Silent(shard.to_string()))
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
