//! Tells a shard how far a volume has come, by the controller's own rule.

use baton_plan::witness::progress;
use baton_proto::admin::{AdminMessage, Command, Report};
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{Message, Party, ShardId, VolumeId};
use futures_util::future::join_all;

use super::calls::{Call, Response};
use super::scripts::Script;
use crate::check::Verdict;

impl Script {
    pub async fn testify(self, asker: ShardId, report: Report, volume: VolumeId) -> Verdict {
        let shards = |it: &super::Volume| (it.placement.shards, it.moving.clone());
        let Some((placed, moving)) = self.catalog().volumes.get(&volume).map(shards) else {
            return Ok(());
        };
        let ask = async |shard| {
            let call = Call::Tell(Party::Shard(shard), Command::Copies { volume });
            match self.call_within(call, 3 * REPORT_INTERVAL).await {
                Some(Response::Copies(copies)) => (shard, Some(copies)),
                _ => (shard, None),
            }
        };
        let shards = placed.into_iter().chain(moving.unwrap_or_default().from);
        if let Some(found) = progress(asker, &placed, &join_all(shards.map(ask)).await) {
            let mark = self.catalog().marks.get(&report.disk).copied();
            let witness = AdminMessage::witness(&report, mark, vec![(volume, found)]);
            self.0.borrow_mut().told.push((Party::Shard(asker), Message::Admin(witness)));
        }
        Ok(())
    }
}
