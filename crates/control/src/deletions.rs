//! Making a deletion outlast the catalog, and no later use.
//!
//! A deletion is in the catalog first, and as a rule a majority of its volume's nodes then hear of it.
//! If they don't, every node in reach is given a tombstone, which a rebuild honours. The call is
//! confirmed only once no complete rebuild could miss it. Until then a row says that it is unfinished.
//!
//! So a rebuild can still bring back what was deleted, if it is incomplete or the call had failed, and
//! someone may then use that. Each deletion therefore keeps its era for good, each use leaves its era
//! in the volume's log, and a deletion that is older than the catalog erases nothing unchecked.

use std::collections::BTreeSet;

use baton_plan::rebuild::{ERA_LEAP, last_use, outweighs};
use baton_proto::admin::{Command, Deletion, Done};
use baton_proto::limits::REPLICAS;
use baton_proto::{Label, Party, ShardId, SnapshotId, State, VolumeId};
use futures_util::future::{join_all, try_join_all};

use crate::catalog::rows::{
    Erased, Node, Rebuilt, Unfinished, Volume, VolumeName, Work, is_nameless,
};
use crate::catalog::{Catalog, Row};
use crate::failure::{CONTENDED, Failure, Result};
use crate::members::{Fleet, Links, Targets};
use crate::recovery::Continuity;

#[derive(Clone, Copy)]
pub struct Deletions<'a> {
    pub catalog: &'a Catalog,
    pub links: &'a Links,
    pub targets: &'a Targets,
    pub fleet: &'a Fleet,
    pub continuity: &'a Continuity,
}

impl Deletions<'_> {
    /// For the transaction that deletes it.
    pub fn work(kind: &str, name: &str, deletion: Deletion, era: u64) -> Unfinished {
        Work::Deletion.on(&format!("{kind}/{name}/{era}/{}", deletion.tombstone().0))
    }

    /// What [`work`](Self::work) was given.
    pub fn of(work: &Unfinished) -> Result<(Deletion, u64)> {
        let mut numbers = work.name.rsplit('/').map(str::parse);
        match (numbers.next(), numbers.next()) {
            (Some(Ok(tombstone)), Some(Ok(era))) => Ok((Deletion::of(VolumeId(tombstone)), era)),
            _ => Err(Failure::BadName(work.name.clone())),
        }
    }

    /// The era for a new deletion of these volumes, or of a snapshot of them.
    ///
    /// Nodes that have been away since an incomplete rebuild may go on to one of their own, whose era
    /// is no higher. So a volume of theirs is dated by the last era that it is known to have seen.
    pub async fn date(&self, volumes: &[Volume]) -> Result<u64> {
        let mut era = self.catalog.era().await?;
        let Some(rebuilt) = self.catalog.get::<Rebuilt>("").await? else { return Ok(era) };
        let unused = Vec::from_iter(volumes.iter().filter(|volume| volume.highest.0 <= era));
        for volume in unused {
            let shards = volume.placement.shards.iter();
            if shards.filter(|it| rebuilt.unlisted.contains(&it.node)).count() > REPLICAS / 2 {
                let row = self.catalog.get::<VolumeName>(&volume.id.to_string()).await?;
                era = era.min(row.ok_or(CONTENDED)?.era);
            }
        }
        Ok(era)
    }

    /// Comes before the answer to a call that relies on these volumes, or on that snapshot of them.
    /// An attachment or a new snapshot needs none, since its own number tells its era.
    pub async fn note_use(&self, volumes: &[Volume], snapshot: Option<SnapshotId>) -> Result<()> {
        let era = self.catalog.era().await?;
        let may_be_back = |volume: &&Volume| snapshot.map_or(volume.id.0, |id| id.0) <= era;
        let label = |volume| self.targets.label(volume, Label::Used { snapshot, era });
        let labels: Vec<_> = volumes.iter().filter(may_be_back).map(label).collect();
        try_join_all(labels).await.map(drop)
    }

    /// For a rebuild that has found it attached or exported, and could not tell its log.
    pub fn use_work(volume: VolumeId, snapshot: Option<SnapshotId>) -> Unfinished {
        Work::Use.on(&format!("{}/{}", volume.0, snapshot.map_or(0, |id| id.0)))
    }

    pub async fn finish_use(&self, name: &str) -> Result<()> {
        let numbers = name.split_once('/').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()));
        let (id, snapshot) = numbers.ok_or_else(|| Failure::BadName(name.to_owned()))?;
        let snapshot = (snapshot > 0).then_some(SnapshotId(snapshot));
        let row = self.catalog.get::<VolumeName>(&VolumeId(id).to_string()).await?;
        if let Some(row) = row.filter(|row| !row.deleted) {
            let is_deleted = match snapshot {
                Some(id) => self.catalog.get::<Erased>(&id.to_string()).await?.is_some(),
                None => is_nameless(&row.name),
            };
            let volume = self.catalog.get::<Volume>(&row.name).await?;
            let volume = volume.filter(|it| it.id == row.id).ok_or(CONTENDED)?;
            if !is_deleted {
                self.note_use(&[volume], snapshot).await?;
            }
        }
        let mut transaction = self.catalog.transaction();
        transaction.delete(&Work::Use.on(name));
        Ok(transaction.commit().await?)
    }

    /// Comes before a deletion of this era goes into the volume's log, where it is final.
    pub async fn check(&self, volume: &Volume, deletion: Deletion, era: u64) -> Result<()> {
        if era >= self.catalog.era().await? {
            return Ok(());
        }
        let state = self.targets.describe(volume).await?.description.state;
        if matches!(deletion, Deletion::Name(_)) && state.labels.is_deleted {
            return Ok(());
        }
        self.weigh(volume.id, &state, deletion, era).await
    }

    /// Erases a deleted volume's copies on these shards, if its row says so. Returns how many obeyed.
    pub async fn erase(&self, id: VolumeId, shards: &[ShardId]) -> usize {
        let row = self.catalog.get::<VolumeName>(&id.to_string()).await;
        let Ok(Some(VolumeName { deleted: true, era, .. })) = row else { return 0 };
        let tell = |&shard| self.tell(shard, Deletion::Volume(id), era);
        let answers = join_all(shards.iter().map(tell).collect::<Vec<_>>()).await;
        let obeyed = answers.iter().flatten().count();
        // If one replica missed its volume's deletion, the others may have too. An idle one would
        // notice nothing, and keep its space until its shard's next audit.
        let mut others = BTreeSet::new();
        for answer in answers {
            if let Ok(Done::Deleted(members)) = answer {
                others.extend(members.into_iter().filter(|shard| !shards.contains(shard)));
            }
        }
        join_all(others.iter().map(tell).collect::<Vec<_>>()).await;
        obeyed
    }

    /// `is_heard` says that a majority of its own nodes have it.
    pub async fn confirm(&self, work: &Unfinished, is_heard: bool) -> Result<()> {
        if !is_heard {
            let (deletion, era) = Self::of(work)?;
            self.tell_all(deletion, era).await?;
            self.check_dated(deletion, era).await?;
        }
        let mut transaction = self.catalog.transaction();
        transaction.delete(work);
        // Or else the reconciler does.
        drop(transaction.commit().await);
        Ok(())
    }

    /// A deletion that is [dated](Self::date) before the rebuild before last would lose to a use
    /// between the two, of which absent nodes may know.
    async fn check_dated(&self, deletion: Deletion, era: u64) -> Result<()> {
        let previous = self.catalog.era().await?.saturating_sub(ERA_LEAP);
        if matches!(deletion, Deletion::Volume(_)) || !outweighs(previous, era) {
            return Ok(());
        }
        let rebuilt = self.catalog.get::<Rebuilt>("").await?;
        let Some(rebuilt) = rebuilt.filter(|it| !it.report.missing.is_empty()) else {
            return Ok(());
        };
        let roster = self.fleet.roster();
        let is_awaited = |it: &Node| rebuilt.unlisted.contains(&it.id()) && !roster.is_revoked(it);
        match roster.nodes_in_use().any(is_awaited) {
            true => Err(Failure::Backdated),
            false => Ok(()),
        }
    }

    /// For a call that finds nothing to delete, and may be a repeat.
    pub async fn confirm_earlier(&self, kind: &str, name: &str) -> Result<()> {
        let prefix = Work::Deletion.on(&format!("{kind}/{name}/")).key();
        for work in self.catalog.all::<Unfinished>(&prefix).await? {
            self.confirm(&work, false).await?;
        }
        // That row may have gone with a catalog, and the tombstone that was found has no name.
        if let Some(Rebuilt { report, unlisted, .. }) = self.catalog.get("").await?
            && !report.missing.is_empty()
        {
            let roster = self.fleet.roster();
            if !roster.would_rebuild_hear(
                roster.nodes.keys().copied().filter(|it| !unlisted.contains(it)),
            ) {
                return Err(Failure::Unrecorded("deleted"));
            }
        }
        Ok(())
    }

    async fn tell_all(&self, deletion: Deletion, era: u64) -> Result<()> {
        let roster = self.fleet.roster();
        // Any shard may have a replica to erase.
        let is_erasure = matches!(deletion, Deletion::Volume(_));
        let shards = roster.nodes.values().flat_map(Node::running_shards);
        let shards: Vec<_> = shards.filter(|shard| is_erasure || shard.index == 0).collect();
        let tell = |&shard| self.tell(shard, deletion, era);
        let answers = join_all(shards.iter().map(tell).collect::<Vec<_>>()).await;
        let heard = shards.iter().zip(answers).filter(|it| it.1.is_ok()).map(|it| it.0.node);
        if roster.would_rebuild_hear(heard) { Ok(()) } else { Err(Failure::Unrecorded("deleted")) }
    }

    async fn tell(&self, shard: ShardId, deletion: Deletion, era: u64) -> Result<Done> {
        if let Deletion::Volume(id) = deletion
            && era < self.catalog.era().await?
        {
            // A node that is just back may call for another rebuild. Its own copy may be too far
            // behind to show a use.
            let rebuilt = self.catalog.get::<Rebuilt>("").await?;
            if rebuilt.is_some_and(|it| it.unlisted.contains(&shard.node)) {
                return Err(CONTENDED);
            }
            let list = Command::HeldCopies { after: VolumeId(id.0.saturating_sub(1)) };
            let Done::HeldCopies(page) = self.command(shard, list).await? else {
                return Err(Failure::Silent(shard.to_string()));
            };
            for copy in page.iter().filter(|copy| copy.volume == id) {
                self.weigh(id, &copy.state, deletion, era).await?;
            }
        }
        self.command(shard, deletion.command(era)).await
    }

    /// A use that the last rebuild did not see calls for another, which undoes the deletion.
    async fn weigh(&self, id: VolumeId, state: &State, deletion: Deletion, era: u64) -> Result<()> {
        let last_use = last_use(state, deletion);
        // This catalog may itself have salvaged a volume that is not erased, or used its snapshots.
        let is_ours =
            !matches!(deletion, Deletion::Volume(_)) && last_use >= self.catalog.era().await?;
        if is_ours || !outweighs(last_use, era) {
            return Ok(());
        }
        let why = format!("volume {id} has been used since a deletion that it has");
        self.continuity.condemn(why).await.and(Err(CONTENDED))
    }

    async fn command(&self, shard: ShardId, command: Command) -> Result<Done> {
        let answer = self.links.command_if_alive(Party::Shard(shard), command).await;
        answer.and_then(Result::ok).ok_or_else(|| Failure::Silent(shard.to_string()))
    }
}
