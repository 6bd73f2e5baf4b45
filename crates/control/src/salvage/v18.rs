//! Ends a salvage that a controller of version 18 has ordered, and has left unfinished.

use std::sync::Arc;

use baton_proto::{Record, Salvaged};

use crate::catalog::Transaction;
use crate::catalog::rows::{Volume, Work};
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links, Registrar, Targets};
use crate::part::part;

part! {
    pub struct OldSalvages {
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
    }
}

impl OldSalvages {
    /// If the order was carried out, that goes in the roster, so that replicas which return hear of it.
    pub async fn finish(&self, mut transaction: Transaction, mut volume: Volume) -> Result<()> {
        if let Some(order) = volume.salvaging.take() {
            let sighting = self.fleet.sighting(order.shard).filter(|it| it.up);
            if sighting.is_some_and(|it| !order.report.is_stale_at(it.report.moment())) {
                return Ok(());
            }
            let copies = self.links.copies_on(order.shard, volume.id).await;
            let copies = copies.ok_or_else(|| Failure::NoTarget(volume.name.clone()))?;
            if let Some(count @ 1..) = copies.iter().map(|copy| copy.id.salvages()).max() {
                self.targets.commit(&volume, Record::grow_to(volume.size_bytes())).await?;
                let known = transaction.get::<Salvaged>(&volume.id.to_string()).await?;
                let count = known.map_or(count, |it| it.count.max(count));
                transaction.put(&Salvaged { volume: volume.id, count });
            }
        }
        transaction.put(&volume);
        transaction.delete(&Work::Salvage.on(&volume.id.to_string()));
        self.registrar.commit(transaction).await.map(drop)
    }
}
