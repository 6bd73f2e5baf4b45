//! The volumes that had no target at the last rebuild, and whose facts it could not be sure of.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::sleep;

use crate::catalog::Row;
use crate::catalog::rows::{Unconfirmed, Unfinished, Work};
use crate::controller::Controller;
use crate::failure::Result;

const INTERVAL: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 64;

/// The leader's part: compares each with its log, once that has a target.
pub async fn confirm_volumes(controller: &Controller) {
    loop {
        sleep(INTERVAL).await;
        let Ok(rows) = controller.catalog.all::<Unconfirmed>("").await else { continue };
        // What fails is looked at afresh in the next round.
        let checks: Vec<_> = rows.iter().map(|row| confirm(controller, row.key())).collect();
        stream::iter(checks).buffer_unordered(ASKED_AT_ONCE).count().await;
    }
}

async fn confirm(controller: &Controller, key: String) -> Result<()> {
    let mut transaction = controller.catalog.transaction();
    let Some(row) = transaction.get::<Unconfirmed>(&key).await? else { return Ok(()) };
    // An operator who salvages a volume gives up what its best copy lacks.
    let volume = controller.catalog.volume(row.id).await?;
    let salvage = Work::Salvage.on(&row.id.to_string()).key();
    let is_salvaged = controller.catalog.get::<Unfinished>(&salvage).await?.is_some();
    if let Some(volume) = volume.filter(|_| !is_salvaged) {
        let state = controller.targets.describe(&volume).await?.description.state;
        if row.up_to.is_none_or(|entry| state.epoch_at(entry.index) != Some(entry.epoch)) {
            // Unless it has been rebuilt again meanwhile.
            transaction.commit().await?;
            let why = format!("volume {} has a target again, which knows more", volume.name);
            return controller.continuity.condemn(why).await;
        }
    }
    transaction.delete(&row);
    Ok(transaction.commit().await?)
}
