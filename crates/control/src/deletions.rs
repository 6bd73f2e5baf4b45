//! Making a deletion outlast the catalog.
//!
//! A deletion is in the catalog first, and as a rule a majority of its volume's nodes then hear of it.
//! If they don't, every node in reach is given a tombstone, which a rebuild honours. The call is
//! confirmed only after one or the other. Until then a row says that it is unfinished.

use baton_proto::admin::Deletion;
use baton_proto::{Party, VolumeId};
use futures_util::future::join_all;

use crate::catalog::rows::{Era, Node, Unfinished, Work};
use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links};

pub struct Deletions<'a> {
    pub catalog: &'a Catalog,
    pub links: &'a Links,
    pub fleet: &'a Fleet,
}

impl Deletions<'_> {
    /// For the transaction that deletes it.
    pub fn work(kind: &str, name: &str, deletion: Deletion) -> Unfinished {
        Work::Deletion.on(&format!("{kind}/{name}/{}", deletion.tombstone().0))
    }

    /// `is_heard` says that a majority of its own nodes have it.
    pub async fn confirm(&self, work: &Unfinished, is_heard: bool) -> Result<()> {
        if !is_heard {
            self.tell_all(&work.name).await?;
        }
        let mut transaction = self.catalog.transaction();
        transaction.delete(work);
        // Or else the reconciler does.
        drop(transaction.commit().await);
        Ok(())
    }

    /// For a call that finds nothing to delete, and may be a repeat.
    pub async fn confirm_earlier(&self, kind: &str, name: &str) -> Result<()> {
        let prefix = Work::Deletion.on(&format!("{kind}/{name}/")).key();
        for work in self.catalog.all::<Unfinished>(&prefix).await? {
            self.confirm(&work, false).await?;
        }
        Ok(())
    }

    async fn tell_all(&self, work: &str) -> Result<()> {
        let tombstone = work.rsplit('/').next().and_then(|it| it.parse().ok());
        let tombstone = tombstone.ok_or_else(|| Failure::BadName(work.to_owned()))?;
        let (deletion, roster) = (Deletion::of(VolumeId(tombstone)), self.fleet.roster());
        let era = self.catalog.get::<Era>("").await?.unwrap_or_default().number;
        // Any shard may have a replica to erase.
        let is_erasure = matches!(deletion, Deletion::Volume(_));
        let shards = roster.nodes.values().flat_map(Node::running_shards);
        let shards: Vec<_> = shards.filter(|shard| is_erasure || shard.index == 0).collect();
        let tell = |&shard| self.links.command_if_alive(Party::Shard(shard), deletion.command(era));
        let answers = join_all(shards.iter().map(tell).collect::<Vec<_>>()).await;
        // The disks of a node that is being removed are about to go.
        let is_kept = |(shard, answer): (&baton_proto::ShardId, _)| {
            roster.nodes[&shard.node].is_staying() && matches!(answer, Some(Ok(_)))
        };
        if shards.iter().zip(answers).any(is_kept) { Ok(()) } else { Err(Failure::Unrecorded) }
    }
}
