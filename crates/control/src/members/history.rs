//! Changes of target, from the shards' reports into the volumes' histories.

use std::sync::Arc;

use baton_api::Change;
use baton_proto::admin::{Cause, Report, Takeover};
use baton_proto::{Epoch, ShardId};

use crate::catalog::Row;
use crate::catalog::rows::{Happening, VolumeName, WRITES_MAX, event};
use crate::controller::{Controller, repeat};
use crate::failure::Result;

impl Controller {
    /// One transaction at a time, since a failover is no moment to keep a disk busy. History is
    /// not worth a queue: what the catalog can't take now is dropped.
    pub(super) async fn record_takeovers(self: Arc<Self>, shard: ShardId, report: Arc<Report>) {
        let mut takeovers = report.takeovers.clone();
        // The call that creates a volume records its first target.
        takeovers.retain(|takeover| takeover.cause != Cause::Founded);
        for some in takeovers.chunks(WRITES_MAX / 2) {
            if repeat(|| self.record_together(shard, some)).await.is_err() {
                return;
            }
        }
    }

    async fn record_together(&self, shard: ShardId, takeovers: &[Takeover]) -> Result<()> {
        let node = self.fleet.roster().node_name(shard);
        let happening = |&Takeover { volume, epoch: Epoch(epoch), cause }| {
            Happening::new(volume, epoch, event(Change::Target, Some(&node), epoch, reason(cause)))
        };
        let happenings: Vec<_> = takeovers.iter().map(happening).collect();
        let ids: Vec<_> = takeovers.iter().map(|takeover| takeover.volume.to_string()).collect();
        let slots: Vec<_> = happenings.iter().map(Row::key).collect();

        let mut transaction = self.catalog.transaction();
        let names = transaction.get_each::<VolumeName>(&ids).await?;
        let recorded = transaction.get_each::<Happening>(&slots).await?;
        for ((new, name), old) in happenings.iter().zip(names).zip(recorded) {
            // Every controller hears of it, and the first to record it is enough.
            let is_news = old.is_none_or(|old| old.event.number < new.event.number);
            if is_news && name.is_some_and(|name| !name.deleted) {
                self.targets.note(new.id, shard);
                transaction.put(new);
            }
        }
        Ok(transaction.commit().await?)
    }
}

fn reason(cause: Cause) -> &'static str {
    match cause {
        Cause::Founded => "the volume was created",
        Cause::HandedOver => {
            "the last target handed over: a drain, a move, balancing or a slow disk"
        }
        Cause::TargetLost => "both other replicas lost the last target",
        Cause::TargetRestarted => "the last target's node restarted",
        Cause::NoTarget => "the replicas knew of no target, after a restart or a loss of majority",
    }
}
