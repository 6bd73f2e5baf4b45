//! How work is spread over threads.

use std::panic::resume_unwind;

use tokio::task::{JoinError, JoinSet};

use crate::{Error, Result};

/// Packs that one repository has under way, which bounds its memory and its connections.
pub const PACKS_AT_ONCE: usize = 24;
/// Pages under way. A page with few changes has only one pack, so this hides the storage's latency.
pub const PAGES_AT_ONCE: usize = PACKS_AT_ONCE / 2;

/// Runs each in a task of its own, and returns their results in order. The first error ends them all.
pub async fn each<T: Send + 'static>(
    at_once: usize,
    jobs: Vec<impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let (mut jobs, mut running) = (jobs.into_iter().enumerate(), JoinSet::new());
    let mut results = Vec::new();
    loop {
        for (rank, job) in jobs.by_ref().take(at_once - running.len()) {
            running.spawn(async move { Ok((rank, job.await?)) });
        }
        let Some(ended) = running.join_next().await else { break };
        results.push(outcome(ended)?);
    }
    results.sort_by_key(|(rank, _)| *rank);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    outcome(tokio::task::spawn_blocking(work).await)
}

fn outcome<T>(ended: Result<Result<T>, JoinError>) -> Result<T> {
    ended.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(panic) => resume_unwind(panic),
        Err(_) => Err(Error::Overtaken("the process is ending")),
    })
}
