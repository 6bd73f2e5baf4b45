//! Pages of the API's collections.

use baton_api::{Page, Paging};

use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result};

const PAGE_DEFAULT: usize = 100;
const PAGE_MAX: usize = 1000;

pub async fn page<R: Row>(catalog: &Catalog, paging: &Paging) -> Result<Page<R>> {
    let limit = paging.limit.unwrap_or(PAGE_DEFAULT);
    if !(1..=PAGE_MAX).contains(&limit) {
        return Err(Failure::Malformed(format!("`limit` must be 1 to {PAGE_MAX}")));
    }
    if paging.after.as_ref().is_some_and(|after| !after.bytes().all(|b| b.is_ascii_graphic())) {
        return Err(Failure::Malformed("`after` must be the `next` of a page".into()));
    }
    let mut items = catalog.page::<R>("", paging.after.as_deref(), limit + 1).await?;
    let next = (items.len() > limit).then(|| items[limit - 1].key());
    items.truncate(limit);
    Ok(Page { items, next })
}

/// A page of rows, each turned into what the API shows of it.
pub async fn shown<R: Row, T, F: Future<Output = T>>(
    catalog: &Catalog,
    paging: &Paging,
    show: impl Fn(R) -> F,
) -> Result<Page<T>> {
    let Page { items: rows, next } = page(catalog, paging).await?;
    Ok(Page { items: futures_util::future::join_all(rows.into_iter().map(show)).await, next })
}
