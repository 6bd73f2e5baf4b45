//! Pages of the API's collections.

use baton_api::{Page, Paging, Search};

use crate::catalog::{Catalog, Row};
use crate::failure::{Failure, Result};

const PAGE_DEFAULT: usize = 100;
const PAGE_MAX: usize = 1000;
/// How many of the longest pages one call looks through.
const PAGES_SEARCHED: usize = 10;

fn limit(asked: Option<usize>) -> Result<usize> {
    let limit = asked.unwrap_or(PAGE_DEFAULT);
    if !(1..=PAGE_MAX).contains(&limit) {
        return Err(Failure::Malformed(format!("`limit` must be 1 to {PAGE_MAX}")));
    }
    Ok(limit)
}

pub async fn page<R: Row>(catalog: &Catalog, paging: &Paging) -> Result<Page<R>> {
    let limit = limit(paging.limit)?;
    if paging.after.as_ref().is_some_and(|after| !after.bytes().all(|b| b.is_ascii_graphic())) {
        return Err(Failure::Malformed("`after` must be the `next` of a page".into()));
    }
    let mut items = catalog.page::<R>("", paging.after.as_deref(), limit + 1).await?;
    let next = (items.len() > limit).then(|| items[limit - 1].key());
    items.truncate(limit);
    Ok(Page { items, next })
}

/// `matches` is given a row, and a test for whether a name has the text that is sought.
pub async fn search<R: Row>(
    catalog: &Catalog,
    search: &Search,
    matches: impl Fn(&R, &dyn Fn(&str) -> bool) -> bool,
) -> Result<Page<R>> {
    let after = search.after.clone();
    let Some(text) = search.matching.as_ref().map(|it| it.to_ascii_lowercase()) else {
        return page(catalog, &Paging { after, limit: search.limit }).await;
    };
    let (limit, mut items, mut next) = (limit(search.limit)?, Vec::<R>::new(), after);
    for _ in 0..PAGES_SEARCHED {
        let all = page(catalog, &Paging { after: next, limit: Some(PAGE_MAX) }).await?;
        let has_text = |name: &str| name.to_ascii_lowercase().contains(&text);
        items.extend(all.items.into_iter().filter(|row| matches(row, &has_text)));
        next = if items.len() > limit { Some(items[limit - 1].key()) } else { all.next };
        if items.len() > limit || next.is_none() {
            break;
        }
    }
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
