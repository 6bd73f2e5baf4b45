//! The settings that all controllers must share, since any of them may lead or be asked.
//!
//! The catalog has them. A config changes one by differing from what that controller's config last said,
//! which at first is the default. So an edit of any one config holds for all, and a controller that joins
//! with the defaults undoes nothing. Until version 21, each goes by its own config.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_api::UpkeepSettings;
use baton_plan::cluster::Policy;
use baton_proto::Version;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Upkeep;
use crate::catalog::Catalog;
use crate::failure::{Failure, Result};
use crate::intent::Intent;
use crate::members::{Registrar, Versions};
use crate::part::part;

/// How soon a controller hears of another's change.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The settings that are in force.
#[derive(Clone)]
pub struct SharedUpkeep(Arc<Mutex<Upkeep>>);

impl SharedUpkeep {
    pub fn new(upkeep: Upkeep) -> Self {
        Self(Arc::new(upkeep.into()))
    }

    pub fn get(&self) -> Upkeep {
        self.0.lock().clone()
    }

    #[cfg(test)]
    pub fn set(&self, upkeep: Upkeep) {
        *self.0.lock() = upkeep;
    }

    pub fn policy(&self) -> Policy {
        self.0.lock().policy()
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SettingsRow {
    upkeep: Upkeep,
    /// What each controller's config last said, unless that was the defaults.
    configs: BTreeMap<String, Upkeep>,
}

part! {
    pub struct Settings {
        name: String,
        configured: Upkeep,
        in_force: SharedUpkeep,
        catalog: Catalog,
        versions: Arc<Versions>,
        registrar: Arc<Registrar>,
    }
}

impl Settings {
    pub async fn follow(self: Arc<Self>) {
        loop {
            self.catalog.opened().await;
            // What fails is tried again in the next round.
            drop(self.get().await);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn get(&self) -> Result<UpkeepSettings> {
        match self.versions.in_force() >= Version::SHARED_SETTINGS {
            true => self.update(UpkeepSettings::default(), None).await,
            false => Ok(show(&self.configured)),
        }
    }

    pub async fn change(&self, change: UpkeepSettings, intent: &Intent) -> Result<UpkeepSettings> {
        self.update(change, Some(intent)).await
    }

    /// It first takes in what is new in this controller's config.
    async fn update(
        &self,
        change: UpkeepSettings,
        intent: Option<&Intent>,
    ) -> Result<UpkeepSettings> {
        if self.versions.in_force() < Version::SHARED_SETTINGS {
            return Err(Failure::Unfinalised("a setting for all controllers"));
        } else if change.rebuilds_per_shard == Some(0) {
            return Err(Failure::Malformed("`rebuilds_per_shard` must be at least 1".into()));
        }
        let mut transaction = self.catalog.transaction();
        let old = transaction.get::<SettingsRow>("").await?.unwrap_or_default();
        let mut row = old.clone();
        let said =
            row.configs.insert(self.name.clone(), self.configured.clone()).unwrap_or_default();
        row.configs.retain(|_, it| *it != Upkeep::default());
        apply(&mut row.upkeep, news(&said, &self.configured));
        apply(&mut row.upkeep, change);
        if let Some(intent) = intent.filter(|_| row.upkeep != old.upkeep) {
            intent.check_cluster(&mut transaction).await?;
        }
        // Even a call that changes nothing draws a revision, so that an earlier one can't undo it.
        if row != old || intent.is_some() {
            transaction.put(&row);
            self.registrar.commit(transaction).await?;
            tracing::info!(upkeep = ?row.upkeep, "changed the settings of all controllers");
        }
        *self.in_force.0.lock() = row.upkeep.clone();
        Ok(show(&row.upkeep))
    }
}

fn show(upkeep: &Upkeep) -> UpkeepSettings {
    UpkeepSettings {
        grace_s: Some(upkeep.grace_s),
        hold_down_s: Some(upkeep.hold_down_s),
        rebuilds_per_shard: Some(upkeep.rebuilds_per_shard),
        migration_memory_s: Some(upkeep.migration_memory_s),
    }
}

fn news(old: &Upkeep, new: &Upkeep) -> UpkeepSettings {
    let new = show(new);
    UpkeepSettings {
        grace_s: new.grace_s.filter(|it| *it != old.grace_s),
        hold_down_s: new.hold_down_s.filter(|it| *it != old.hold_down_s),
        rebuilds_per_shard: new.rebuilds_per_shard.filter(|it| *it != old.rebuilds_per_shard),
        migration_memory_s: new.migration_memory_s.filter(|it| *it != old.migration_memory_s),
    }
}

fn apply(upkeep: &mut Upkeep, change: UpkeepSettings) {
    *upkeep = Upkeep {
        grace_s: change.grace_s.unwrap_or(upkeep.grace_s),
        hold_down_s: change.hold_down_s.unwrap_or(upkeep.hold_down_s),
        rebuilds_per_shard: change.rebuilds_per_shard.unwrap_or(upkeep.rebuilds_per_shard),
        migration_memory_s: change.migration_memory_s.unwrap_or(upkeep.migration_memory_s),
    };
}
