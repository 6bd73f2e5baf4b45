//! Bounds the record of migrations that have ended, which is kept so that their calls can be repeated.
//!
//! One is forgotten when it is old, or when the record is full and it is among the oldest. Clocks may be
//! wrong, so either way the leader first knows of it for an hour by its own.

use std::time::Duration;

use baton_api::MigrationState as State;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::catalog::rows::{Ended, Migration, WRITES_MAX, now_ms};
use crate::catalog::{Catalog, Row};
use crate::failure::Result;
use crate::part::part;
use crate::settings::SharedUpkeep;

/// The target fleet makes 504,000 in a week. Ten times as many would fill etcd.
const REMEMBERED_MAX: usize = 600_000;
const MEMORY_MIN: Duration = Duration::from_secs(3600);
/// How many can be forgotten in that time. Ten times the target fleet makes 30,000.
const DUE_MAX: usize = 250_000;
/// Each has two rows, and perhaps a signpost.
const FORGOTTEN_PER_COMMIT: usize = WRITES_MAX / 3;
const FORGOTTEN_PER_ROUND: usize = 64 * FORGOTTEN_PER_COMMIT;
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// While none is due.
const SEARCH_INTERVAL: Duration = Duration::from_secs(60);

part! {
    pub struct PastMigrations {
        upkeep: SharedUpkeep,
        catalog: Catalog,
    }
}

impl PastMigrations {
    /// The leader's work. What fails is found again.
    pub async fn run(&self) {
        let in_force = || Duration::from_secs(self.upkeep.get().migration_memory_s);
        loop {
            let memory = in_force();
            let due = self.due(memory, REMEMBERED_MAX).await.unwrap_or_default();
            let wait = if due.is_empty() { SEARCH_INTERVAL } else { MEMORY_MIN };
            sleep(wait.min(memory).max(ROUND_INTERVAL)).await;
            for round in due.chunks(FORGOTTEN_PER_ROUND).take_while(|_| in_force() <= memory) {
                let commits = round.chunks(FORGOTTEN_PER_COMMIT).map(|it| self.forget(it));
                join_all(Vec::from_iter(commits)).await;
                sleep(ROUND_INTERVAL).await;
            }
        }
    }

    async fn due(&self, memory: Duration, remembered_max: usize) -> Result<Vec<Ended>> {
        let key = |at_ms| Ended { at_ms, migration: String::new() }.key();
        let horizon = key(now_ms().saturating_sub(memory.as_millis() as u64));
        let old = self.catalog.before(&horizon, DUE_MAX).await?;
        let excess = self.catalog.estimate::<Migration>().await?.saturating_sub(remembered_max);
        match excess.min(DUE_MAX) {
            excess if excess > old.len() => Ok(self.catalog.before("~", excess).await?),
            _ => Ok(old),
        }
    }

    async fn forget(&self, old: &[Ended]) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let ids: Vec<_> = old.iter().map(|ended| ended.migration.as_str()).collect();
        let migrations = transaction.get_each::<Migration>(&ids).await?;
        // After a rebuild, the id may have passed to one that is under way.
        let is_over = |it: &&Migration| !matches!(it.state, State::Open | State::Switched);
        migrations.iter().flatten().filter(is_over).for_each(|it| transaction.delete(it));
        old.iter().for_each(|ended| transaction.delete(ended));
        Ok(transaction.commit().await?)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
    const MADE: u64 = 12_000;

    /// One migration has ended in each of the last `MADE` seconds.
    async fn record(folder: &std::path::Path) -> std::sync::Arc<PastMigrations> {
        let catalog = Catalog::embedded(&folder.join("catalog")).unwrap();
        let (mut transaction, first_ms) = (catalog.transaction(), now_ms() - MADE * 1000);
        for nth in 0..MADE {
            let (id, at_ms) = (format!("m{nth}"), first_ms + nth * 1000);
            let row = json!({
                "id": id, "attachment": "vm", "attachment_id": 1, "from": "h1", "to": "h2",
                "generation": nth, "disks": [], "state": State::Finished, "begun_ms": at_ms,
                "may_have_moved": false, "holds_writes": false,
            });
            assert!(transaction.get::<Migration>(&id).await.unwrap().is_none());
            transaction.put(&serde_json::from_value::<Migration>(row).unwrap());
            transaction.put(&Ended { at_ms, migration: id });
        }
        transaction.commit().await.unwrap();
        PastMigrations::new(&SharedUpkeep::new(Default::default()), &catalog)
    }

    /// W947.
    #[tokio::test]
    async fn a_change_of_the_memory_takes_effect_without_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let past = record(folder.path()).await;
        let remember = |migration_memory_s| {
            past.upkeep.set(crate::config::Upkeep { migration_memory_s, ..Default::default() });
        };
        remember(1);
        let mut run = std::pin::pin!(past.run());
        assert!(futures_util::poll!(&mut run).is_pending());
        remember(WEEK.as_secs());
        // The first round would come within that time.
        drop(tokio::time::timeout(3 * ROUND_INTERVAL, run).await);
        assert_eq!(past.catalog.count::<Ended>("").await, Ok(MADE));
    }

    #[tokio::test]
    async fn the_oldest_are_forgotten_early_only_while_the_record_is_full() {
        let folder = tempfile::tempdir().unwrap();
        let past = record(folder.path()).await;
        assert!(past.due(WEEK, 2 * MADE as usize).await.unwrap().is_empty());
        let by_age = past.due(Duration::from_secs(MADE - 1000), 2 * MADE as usize).await.unwrap();
        assert!((1000..1100).contains(&by_age.len()), "{}", by_age.len());

        for _ in 0..3 {
            past.forget(&past.due(WEEK, 6000).await.unwrap()).await.unwrap();
        }
        let left: Vec<Migration> = past.catalog.all("").await.unwrap();
        assert!((4000..8000).contains(&left.len()), "{}", left.len());
        assert!(left.iter().all(|it| it.generation.0 >= MADE - left.len() as u64));
        assert_eq!(past.catalog.count::<Ended>("").await, Ok(left.len() as u64));
    }
}
