//! Seeing from volumes' logs that their owner is writing.

use std::time::Duration;

use baton_proto::State;
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::catalog::rows::Volume;
use crate::failure::Result;
use crate::members::Targets;

const STEP: Duration = Duration::from_millis(50);

pub async fn is_written_within(
    targets: &Targets,
    volumes: &[Volume],
    time: Duration,
) -> Result<bool> {
    let look = || try_join_all(volumes.iter().map(|it| targets.describe(it)));
    // A snapshot's marker is numbered like a write, and an agent sends it with no VM.
    let has_written = |old: &State, new: &State| {
        old.snapshots == new.snapshots && new.ownership.has_written_since(&old.ownership)
    };
    let (end, mut before) = (Instant::now() + time, look().await?);
    while Instant::now() < end {
        sleep(STEP).await;
        let after = look().await?;
        let mut pairs = before.iter().zip(&after);
        if pairs.any(|(old, new)| has_written(&old.description.state, &new.description.state)) {
            return Ok(true);
        }
        before = after;
    }
    Ok(false)
}
