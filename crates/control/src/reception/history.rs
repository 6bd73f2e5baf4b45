//! Copies each change of target that a shard reports into its volume's history.

use std::sync::Arc;

use baton_api::Change;
use baton_proto::admin::{Cause, Report, Takeover};
use baton_proto::{Epoch, ShardId};

use crate::catalog::rows::{Happening, Placed, WRITES_MAX, event};
use crate::catalog::{Catalog, Row};
use crate::failure::Result;
use crate::members::{Fleet, Roster, Targets};
use crate::part::part;
use crate::repeat::repeat;

part! {
    pub struct Takeovers {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
    }
}

impl Takeovers {
    /// One transaction at a time, since a failover is no moment to keep a disk busy. History is not
    /// worth a queue: what the catalog can't take now is dropped.
    pub fn record(self: &Arc<Self>, shard: ShardId, report: &Report) {
        let mut takeovers = report.takeovers.clone();
        // The call that creates a volume records its first target.
        takeovers.retain(|takeover| takeover.cause != Cause::Founded);
        if takeovers.is_empty() {
            return;
        }
        let this = self.clone();
        tokio::spawn(async move {
            for some in takeovers.chunks(WRITES_MAX / 2) {
                if repeat(|| this.record_together(shard, some)).await.is_err() {
                    return;
                }
            }
        });
    }

    async fn record_together(&self, shard: ShardId, takeovers: &[Takeover]) -> Result<()> {
        let roster = self.fleet.roster();
        let mut transaction = self.catalog.transaction();
        let keys: Vec<_> = takeovers.iter().map(|it| format!("{shard}/{}", it.volume)).collect();
        let placed = transaction.get_each::<Placed>(&keys).await?;
        let mut happenings = Vec::new();
        for (takeover, placed) in takeovers.iter().zip(placed) {
            // There is no row if the volume has been deleted, or this replica is on its way out.
            let Some(placed) = placed else { continue };
            let (node, Epoch(epoch)) = (roster.node_name(shard), takeover.epoch);
            let event =
                event(Change::Target, Some(&node), epoch, reason(takeover.cause, &placed, &roster));
            happenings.push(Happening::new(placed.id, epoch, event));
        }
        let slots: Vec<_> = happenings.iter().map(Row::key).collect();
        for (new, old) in happenings.iter().zip(transaction.get_each::<Happening>(&slots).await?) {
            // A node that is changing its gateway reports it to both.
            if old.is_none_or(|old| old.event.number < new.event.number) {
                self.targets.note(new.id, shard);
                transaction.put(new);
            }
        }
        Ok(transaction.commit().await?)
    }
}

fn reason(cause: Cause, placed: &Placed, roster: &Roster) -> String {
    let drained = placed.shards.into_iter().find(|&shard| !roster.is_active(shard));
    match (cause, drained) {
        (Cause::HandedOver, Some(shard)) => format!("{} was drained", roster.node_name(shard)),
        (Cause::HandedOver, None) => {
            "handed over, for a move, for balance, from a full disk or before a stop".into()
        }
        (Cause::TargetSick(shard, diagnosis), _) => {
            format!("{} was sick, with {diagnosis}", roster.node_name(shard))
        }
        (Cause::Founded, _) => "the volume was created".into(),
        (Cause::TargetLost, _) => "both other replicas lost the last target".into(),
        (Cause::TargetRestarted, _) => "the last target's node restarted".into(),
        (Cause::NoTarget, _) => "there was none, after a restart or a loss of majority".into(),
    }
}
