//! The records of standbys. Each change names the revision that it makes, so that of two followers,
//! or of a follower and a promotion, only one goes on.

use std::sync::Arc;

use baton_api::{Page, Paging, Standby, StandbyState};

use super::check_repository;
use super::deposits::Deposits;
use super::guard::StandbyGuard;
use crate::catalog::Catalog;
use crate::failure::{Failure, Result, check_name};
use crate::intent::{Caller, Intent};
use crate::part::part;

part! {
    pub struct Standbys {
        catalog: Catalog,
        deposits: Arc<Deposits>,
        guard: Arc<StandbyGuard>,
    }
}

impl Standbys {
    pub async fn put(&self, new: &Standby) -> Result<Standby> {
        [&new.name, &new.id]
            .into_iter()
            .chain(new.volumes.keys())
            .chain(&new.cluster.0)
            .try_for_each(|it| check_name(it))?;
        check_repository(&new.repository)?;
        let mut transaction = self.catalog.transaction();
        let follows = match transaction.get::<Standby>(&new.name).await? {
            Some(old) => old == *new || (&old.id, old.revision + 1) == (&new.id, new.revision),
            None => new.revision == 1,
        };
        if !follows {
            return Err(Failure::Changed("standby", new.name.clone()));
        }
        self.guard.mark(new).await?;
        Caller::check_current()?;
        self.deposits.commit(transaction, &new.name, Some(new)).await?;
        Ok(new.clone())
    }

    pub async fn get(&self, name: &str) -> Result<Standby> {
        let standby = self.catalog.known("standby", name).await?;
        self.confirm_promotion(&standby).await?;
        Ok(standby)
    }

    pub async fn page(&self, paging: &Paging) -> Result<Page<Standby>> {
        let page = crate::paging::page(&self.catalog, paging).await?;
        for standby in &page.items {
            self.confirm_promotion(standby).await?;
        }
        Ok(page)
    }

    pub async fn delete(&self, name: &str, intent: &Intent) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        if let Some(found) = transaction.get::<Standby>(name).await? {
            intent.check("standby", name, found.meant())?;
        }
        Caller::check_current()?;
        self.deposits.commit::<Standby>(transaction, name, None).await
    }

    /// Whoever sees a promotion may start the VM, so none is shown that a rebuild could undo.
    async fn confirm_promotion(&self, standby: &Standby) -> Result<()> {
        match standby.state {
            StandbyState::Promoted => self.deposits.confirm::<Standby>(&standby.name).await,
            StandbyState::Following | StandbyState::Promoting => Ok(()),
        }
    }
}
