//! What the API's calls do.
//!
//! Each records its intent before it acts, in the catalog or in a lead volume's log, and then takes
//! only steps that are safe to repeat and to delay. So it may die at any point, or race with itself
//! on another controller, and the reconciler can take it up from wherever it stopped.

mod attachments;
mod drives;
mod exports;
mod keys;
mod migrations;
mod nodes;
mod salvage;
mod status;
mod stranded;
mod volumes;

use baton_api::{Page, Paging};

use crate::catalog::Row;
use crate::controller::Controller;
use crate::failure::{Failure, Result};

const PAGE_DEFAULT: usize = 100;
const PAGE_MAX: usize = 1000;

impl Controller {
    async fn row<R: Row>(&self, kind: &'static str, name: &str) -> Result<R> {
        known(self.catalog.get(name).await?, kind, name)
    }

    /// A page of rows, each turned into what the API shows of it.
    async fn page<R: Row, T, F: Future<Output = T>>(
        &self,
        paging: &Paging,
        show: impl Fn(R) -> F,
    ) -> Result<Page<T>> {
        let limit = paging.limit.unwrap_or(PAGE_DEFAULT);
        if !(1..=PAGE_MAX).contains(&limit) {
            return Err(Failure::Malformed(format!("`limit` must be 1 to {PAGE_MAX}")));
        }
        if paging.after.as_ref().is_some_and(|after| !after.bytes().all(|b| b.is_ascii_graphic())) {
            return Err(Failure::Malformed("`after` must be the `next` of a page".into()));
        }
        let mut rows = self.catalog.page::<R>("", paging.after.as_deref(), limit + 1).await?;
        let next = (rows.len() > limit).then(|| rows[limit - 1].key());
        rows.truncate(limit);
        Ok(Page { items: futures_util::future::join_all(rows.into_iter().map(show)).await, next })
    }
}

fn known<R>(row: Option<R>, kind: &'static str, name: &str) -> Result<R> {
    row.ok_or_else(|| Failure::Unknown(kind, name.to_owned()))
}
