//! Ends the deletions, and the notes of use, that a controller of version 18 has left unfinished.

use std::sync::Arc;

use baton_proto::{Label, SnapshotId, VolumeId};

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::deletions::Deletions;
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Targets};
use crate::part::part;

part! {
    pub struct OldDeletions {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        deletions: Arc<Deletions>,
    }
}

impl OldDeletions {
    /// For a volume whose row has gone before its log was told.
    pub async fn finish_erasure(&self, id: VolumeId) -> Result<()> {
        let roster = self.fleet.roster();
        let nodes = roster.nodes.values().filter(|node| !roster.is_expelled(node.id()));
        let shards: Vec<_> = nodes.flat_map(Node::running_shards).collect();
        match 2 * self.deletions.erase(id, &shards).await > shards.len() {
            true => Ok(()),
            false => Err(Failure::NoTarget(id.to_string())),
        }
    }

    /// Tells a volume's log that a rebuild has found it, or a snapshot of it, in use.
    pub async fn finish_use(&self, name: &str) -> Result<()> {
        let numbers = name.split_once('/').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()));
        let (id, snapshot) = numbers.ok_or_else(|| Failure::BadName(name.to_owned()))?;
        let (snapshot, era) =
            ((snapshot > 0).then_some(SnapshotId(snapshot)), self.catalog.era().await?);
        match self.catalog.volume(VolumeId(id)).await? {
            Some(volume) => self.targets.label(&volume, Label::Used { snapshot, era }).await,
            None => Ok(()),
        }
    }
}
