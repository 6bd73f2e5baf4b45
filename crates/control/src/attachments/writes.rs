//! Seeing from volumes' logs that their owner is writing.

use std::sync::Arc;
use std::time::Duration;

use baton_api::WrittenDisks;
use baton_proto::State;
use futures_util::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::catalog::Catalog;
use crate::catalog::rows::{Attachment, Volume};
use crate::failure::Result;
use crate::members::Targets;
use crate::part::part;

const STEP: Duration = Duration::from_millis(50);
/// How long an operator's question takes.
const WATCH: Duration = Duration::from_secs(1);

part! {
    pub struct WriteWatches {
        catalog: Catalog,
        targets: Arc<Targets>,
    }
}

impl WriteWatches {
    pub async fn watch(&self, attachment: &str) -> Result<WrittenDisks> {
        let attachment: Attachment = self.catalog.known("attachment", attachment).await?;
        let if_written = async |id| {
            let volume = [self.catalog.volume(id).await.ok()??];
            let watched =
                timeout(2 * WATCH, is_written_within(&self.targets, &volume, WATCH)).await;
            let [volume] = volume;
            (watched == Ok(Ok(true))).then_some(volume.name)
        };
        let watches = Vec::from_iter(attachment.disks.iter().map(|it| if_written(it.id)));
        Ok(WrittenDisks { volumes: join_all(watches).await.into_iter().flatten().collect() })
    }
}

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
