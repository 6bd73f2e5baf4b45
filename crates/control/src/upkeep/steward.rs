//! Which controller is the steward, and its rounds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::catalog::rows::Steward;
use crate::controller::Controller;
use crate::failure::Result;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A steward whose beat stands still for this long, on another's clock, is replaced by it.
const TERM: Duration = Duration::from_secs(8);

impl Controller {
    /// Does the steward's rounds for ever. A lone controller calls this without standing first.
    pub async fn act_as_steward(self: Arc<Self>) {
        self.metrics.steward.set(1);
        tokio::join!(
            self.keep_moving(),
            self.keep_completing_removals(),
            self.keep_draining(),
            self.keep_auditing(),
            self.keep_approving_write_offs(),
            self.keep_balancing_targets()
        );
    }

    pub async fn stand_for_steward(self: Arc<Self>) {
        let mut seen = (None, Instant::now());
        loop {
            if self.beat(&mut seen).await == Ok(true) {
                tracing::info!("this controller is the steward");
                let in_office = async {
                    while self.beat(&mut seen).await == Ok(true) {
                        sleep(HEARTBEAT_INTERVAL).await;
                    }
                };
                tokio::select! {
                    () = self.clone().act_as_steward() => {}
                    () = in_office => {}
                }
                self.metrics.steward.set(0);
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Takes or keeps the office if it can, and says whether it did. `seen` is the row as it was
    /// last found, and since when it has been so.
    async fn beat(&self, seen: &mut (Option<Steward>, Instant)) -> Result<bool> {
        let mut transaction = self.catalog.transaction();
        let holder = transaction.get::<Steward>("").await?;
        if holder != seen.0 {
            *seen = (holder.clone(), Instant::now());
        }
        let is_anothers = holder.as_ref().is_some_and(|holder| holder.controller != self.name);
        if is_anothers && seen.1.elapsed() < TERM {
            return Ok(false);
        }
        let beat = holder.map_or(0, |holder| holder.beat + 1);
        transaction.put(&Steward { controller: self.name.clone(), beat });
        transaction.commit().await?;
        Ok(true)
    }
}
