//! What is needed to word a problem, and to do so even if the catalog is slow or down.

use std::time::Duration;

use baton_api::{self as api, Problem, Severity};
use baton_proto::VolumeId;
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::VolumeName;
use crate::members::Tally;

/// The longest list of volumes or migrations.
pub const LISTED_MAX: usize = 50;
/// The most names in one problem's message.
pub const NAMED_MAX: usize = 8;
/// Status is needed most when the catalog is slow or down.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(1);
pub const STUCK_FLUSH_US: u64 = 10_000_000;

pub async fn or_else<T>(lookup: impl Future<Output = T>, fallback: impl FnOnce() -> T) -> T {
    tokio::time::timeout(CATALOG_TIMEOUT, lookup).await.unwrap_or_else(|_| fallback())
}

pub fn list(names: &[String]) -> String {
    let more = if names.len() > NAMED_MAX { ", …" } else { "" };
    names[..names.len().min(NAMED_MAX)].join(", ") + more
}

pub fn warning(message: String, advice: impl Into<String>) -> Problem {
    Problem { severity: Severity::Warning, message, advice: advice.into() }
}

pub fn critical(message: String, advice: impl Into<String>) -> Problem {
    Problem { severity: Severity::Critical, ..warning(message, advice) }
}

pub async fn named(catalog: &Catalog, tally: &Tally) -> api::Sample {
    let name = async |id: VolumeId| {
        let row =
            or_else(async { catalog.get::<VolumeName>(&id.to_string()).await.ok()? }, || None);
        row.await.map_or_else(|| Some(id.to_string()), |row| (!row.deleted).then_some(row.name))
    };
    let mut sample = api::Sample { count: tally.count(), first: Vec::new() };
    // A node that was away reports deleted volumes until it is told. Where there are some, there are often more.
    for some in Vec::from_iter(tally.listed().iter().copied()).chunks(LISTED_MAX) {
        let names = join_all(some.iter().copied().map(name).collect::<Vec<_>>()).await;
        let deleted = names.iter().filter(|name| name.is_none()).count() as u64;
        sample.count -= deleted;
        sample.first.extend(names.into_iter().flatten());
        if deleted == 0 {
            break;
        }
    }
    sample.first.truncate(LISTED_MAX);
    sample
}
