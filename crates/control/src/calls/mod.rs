//! What the API's calls do.
//!
//! Each records its intent before it acts, in the catalog or in a lead volume's log, and then takes
//! only steps that are safe to repeat and to delay. So it may die at any point, or race with itself
//! on another controller, and the reconciler can take it up from wherever it stopped.

mod attachments;
mod catch_up;
mod connections;
mod doubts;
mod drives;
mod exports;
mod holds;
mod keys;
mod last_copies;
mod migrations;
mod nodes;
mod salvage;
mod status;
mod stranded;
mod volumes;

use baton_api::{Page, Paging};

pub use self::catch_up::catch_up;
pub use self::nodes::Stake;
pub use self::salvage::Salvages;
use crate::catalog::Row;
use crate::controller::Controller;
use crate::failure::{Result, known};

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
        let Page { items: rows, next } = crate::paging::page(&self.catalog, paging).await?;
        Ok(Page { items: futures_util::future::join_all(rows.into_iter().map(show)).await, next })
    }
}
