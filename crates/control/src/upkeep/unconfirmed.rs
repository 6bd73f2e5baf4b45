//! The volumes that had no target at the last rebuild, and whose facts it could not be sure of.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::sleep;

use crate::catalog::rows::{Unconfirmed, Unfinished, Work};
use crate::catalog::{Catalog, Row};
use crate::failure::Result;
use crate::members::Targets;
use crate::part::part;
use crate::recovery::Continuity;

const INTERVAL: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 64;

part! {
    pub struct Confirmations {
        catalog: Catalog,
        targets: Arc<Targets>,
        continuity: Arc<Continuity>,
    }
}

impl Confirmations {
    /// The leader's part: compares each with its log, once that has a target.
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            let Ok(rows) = self.catalog.all::<Unconfirmed>("").await else { continue };
            // What fails is looked at afresh in the next round.
            let checks: Vec<_> = rows.iter().map(|row| self.confirm(row.key())).collect();
            stream::iter(checks).buffer_unordered(ASKED_AT_ONCE).count().await;
        }
    }

    async fn confirm(&self, key: String) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(row) = transaction.get::<Unconfirmed>(&key).await? else { return Ok(()) };
        // An operator who salvages a volume gives up what its best copy lacks.
        let volume = self.catalog.volume(row.id).await?;
        let salvage = Work::Salvage.on(&row.id.to_string()).key();
        let is_salvaged = self.catalog.get::<Unfinished>(&salvage).await?.is_some();
        if let Some(volume) = volume.filter(|_| !is_salvaged) {
            let state = self.targets.describe(&volume).await?.description.state;
            if row.up_to.is_none_or(|entry| state.epoch_at(entry.index) != Some(entry.epoch)) {
                // Unless it has been rebuilt again meanwhile.
                transaction.commit().await?;
                let why = format!("volume {} has a target again, which knows more", volume.name);
                return self.continuity.condemn(why).await;
            }
        }
        transaction.delete(&row);
        Ok(transaction.commit().await?)
    }
}
