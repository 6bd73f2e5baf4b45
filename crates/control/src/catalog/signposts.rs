//! Bounds what a page of a long table costs.
//!
//! etcd walks its index to the end of a range, whatever the limit. So a page's range must end near
//! its last row, and signposts tell where that is. One key in 128, chosen by its checksum, has one.
//! One signpost in 128 stands on the level above, as in a skip list.
//!
//! Any key may end a range, so a signpost that is missing or stale costs only time.

use std::ops::Range;

use super::backend::{Backend, CatalogError, Value};

const LEVELS: u32 = 2;
const SPACING: usize = 128;
/// The most that one estimate reads of a level. They stand for a million rows.
const COUNTED_MAX: usize = 8192;

/// The key and value of the row's signpost, if it gets one.
pub fn of(path: &str) -> Option<(String, Value)> {
    let level = baton_proto::checksum(path.as_bytes()).trailing_zeros() / SPACING.ilog2();
    (level > 0).then(|| (key(level.min(LEVELS), path), path.into()))
}

/// Like [`Backend::range`], a stretch at a time.
pub async fn range(
    backend: &dyn Backend,
    mut keys: Range<String>,
    limit: usize,
) -> Result<Vec<Value>, CatalogError> {
    let mut values = Vec::new();
    while values.len() < limit && !keys.is_empty() {
        let stretch = stretch(backend, keys.clone(), limit - values.len()).await?;
        keys.start.clone_from(&stretch.end);
        values.extend(backend.range(stretch, limit - values.len()).await?);
    }
    Ok(values)
}

/// A first part of `keys` that probably has this many rows, and not very many more.
pub(super) async fn stretch(
    backend: &dyn Backend,
    mut keys: Range<String>,
    rows: usize,
) -> Result<Range<String>, CatalogError> {
    for level in (1..=LEVELS).rev() {
        // At least two, since the first may stand at the very start.
        let count = rows / SPACING.pow(level) + 2;
        let ahead = backend.range(key(level, &keys.start)..key(level, &keys.end), count).await?;
        if let Some(last) = ahead.get(count - 1) {
            keys.end = String::from_utf8_lossy(last).into_owned();
        }
    }
    Ok(keys)
}

/// About how many rows there are: one in [`SPACING`] has a signpost.
pub async fn estimate(backend: &dyn Backend, keys: Range<String>) -> Result<usize, CatalogError> {
    let mut count = 0;
    for level in 1..=LEVELS {
        let signposts = key(level, &keys.start)..key(level, &keys.end);
        count += backend.range(signposts, COUNTED_MAX).await?.len();
    }
    Ok(count * SPACING)
}

fn key(level: u32, path: &str) -> String {
    format!("signposts/{level}/{path}")
}
