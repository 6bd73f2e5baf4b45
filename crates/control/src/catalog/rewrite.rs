//! Writing many rows to a catalog that is old.
//!
//! Each commit depends on the era's row, which names the writer. So of two rebuilds at once only one
//! writes, and none writes after the catalog is current again.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;

use crate::catalog::rows::{Era, WRITES_MAX};
use crate::catalog::{Catalog, Row, Transaction};
use crate::failure::{Failure, Result};

/// Each may have a signpost, and the era's row is read beside them.
const ROWS_AT_ONCE: usize = WRITES_MAX / 2 - 1;
const COMMITS_AT_ONCE: usize = 16;
/// A writer that lives changes the era's row well within this time.
const WRITER_SILENCE: Duration = Duration::from_secs(2);

pub struct Rewrite {
    catalog: Catalog,
    era: Era,
}

impl Rewrite {
    /// To be called before anything is read, so that [`claim`](Self::claim) fails if another has
    /// written since. `None` if the catalog is not old.
    pub async fn prepare(catalog: &Catalog) -> Result<Option<Self>> {
        let Some(era) = catalog.get::<Era>("").await?.filter(|era| era.old.is_some()) else {
            return Ok(None);
        };
        if era.writer.is_some() {
            tokio::time::sleep(WRITER_SILENCE).await;
        }
        Ok(Some(Self { catalog: catalog.clone(), era }))
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub async fn claim(&mut self) -> Result<()> {
        self.set(Era { writer: Some(rand::random()), ..self.era.clone() }).await
    }

    pub async fn finish(mut self, number: u64) -> Result<()> {
        self.set(Era { number, old: None, writer: None }).await
    }

    pub async fn put<R: Row + Sync>(&mut self, rows: &[R]) -> Result<()> {
        self.change(rows, Transaction::put).await
    }

    pub async fn delete<R: Row + Sync>(&mut self, rows: &[R]) -> Result<()> {
        self.change(rows, Transaction::delete).await
    }

    /// Makes these rows all of their table.
    pub async fn replace<R: Row + Sync>(&mut self, rows: &[R]) -> Result<()> {
        let keys: BTreeSet<_> = rows.iter().map(Row::key).collect();
        let mut others = self.catalog.all::<R>("").await?;
        others.retain(|row| !keys.contains(&row.key()));
        self.put(rows).await?;
        self.delete(&others).await
    }

    async fn change<R: Row + Sync>(
        &mut self,
        rows: &[R],
        how: fn(&mut Transaction, &R),
    ) -> Result<()> {
        // In the order of their keys, a wave's rows share a few of the database's pages.
        let mut keys = Vec::from_iter(rows.iter().map(Row::key).zip(0..));
        keys.sort_unstable();
        for wave in keys.chunks(COMMITS_AT_ONCE * ROWS_AT_ONCE) {
            let commit = async |some: &[(String, usize)]| -> Result<()> {
                let mut transaction = self.transaction().await?;
                // So that a new row gets its signpost, and a late copy of this commit does nothing.
                transaction
                    .get_each::<R>(&Vec::from_iter(some.iter().map(|it| it.0.clone())))
                    .await?;
                some.iter().for_each(|(_, at)| how(&mut transaction, &rows[*at]));
                Ok(transaction.commit().await?)
            };
            try_join_all(wave.chunks(ROWS_AT_ONCE).map(commit).collect::<Vec<_>>()).await?;
            self.claim().await?;
        }
        Ok(())
    }

    async fn set(&mut self, era: Era) -> Result<()> {
        let mut transaction = self.transaction().await?;
        transaction.put(&era);
        transaction.commit().await?;
        self.era = era;
        Ok(())
    }

    async fn transaction(&self) -> Result<Transaction> {
        let mut transaction = self.catalog.transaction();
        let is_ours = transaction.get::<Era>("").await?.as_ref() == Some(&self.era);
        if is_ours { Ok(transaction) } else { Err(Failure::Rebuilding) }
    }
}
