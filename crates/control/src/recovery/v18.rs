//! What a controller of version 18 may have left in the catalog.
//!
//! It rebuilt from whichever nodes were up, and gave a deletion to any nodes as a tombstone. So its
//! last rebuild may have left a volume out, or have brought a deleted one back.

use std::sync::Arc;

use baton_plan::rebuild::v18::is_used_since;
use baton_proto::ShardId;
use baton_proto::admin::{Deletion, HeldCopy};

use crate::catalog::Catalog;
use crate::catalog::rows::Rebuilt;
use crate::failure::{CONTENDED, Failure, Result};
use crate::members::Fleet;
use crate::part::part;
use crate::recovery::Continuity;

part! {
    pub struct OldRebuilds {
        catalog: Catalog,
        fleet: Arc<Fleet>,
        continuity: Arc<Continuity>,
    }
}

impl OldRebuilds {
    /// That the catalog lacks a name proves nothing while nodes that its rebuild lacked may return.
    pub async fn check_nothing_is_left_out(&self) -> Result<()> {
        let awaited = last_rebuild(&self.catalog).await?.awaited;
        match awaited.into_iter().all(|node| self.fleet.roster().is_expelled(node)) {
            true => Ok(()),
            false => Err(Failure::MayBeLeftOut),
        }
    }

    /// Comes before a deletion from an earlier era erases these copies.
    pub async fn check_erasure(&self, shard: ShardId, copies: &[HeldCopy], era: u64) -> Result<()> {
        if last_rebuild(&self.catalog).await?.unlisted.contains(&shard.node) {
            return Err(CONTENDED);
        }
        match copies.iter().find(|it| is_used_since(&it.state, Deletion::Volume(it.volume), era)) {
            Some(HeldCopy { volume, .. }) => {
                let why = format!("volume {volume} has been used since a deletion that it has");
                self.continuity.condemn(why).await.and(Err(CONTENDED))
            }
            None => Ok(()),
        }
    }
}

pub async fn last_rebuild(catalog: &Catalog) -> Result<Rebuilt> {
    Ok(catalog.get("").await?.unwrap_or_default())
}
