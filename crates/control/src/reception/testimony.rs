//! What the catalog tells a shard whose disk may have gone back in time.

use std::collections::HashSet;
use std::sync::Arc;

use baton_plan::witness::progress;
use baton_proto::admin::{AdminMessage, Progress, Report};
use baton_proto::{Party, ShardId, VolumeId};
use futures_util::future::join_all;
use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::members::{Fleet, Links, Marks};
use crate::part::part;

const VOLUMES_AT_ONCE: usize = 64;

part! {
    pub struct Testimony {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        marks: Arc<Marks>,
    }
    owns {
        being_answered: Mutex<HashSet<ShardId>>,
    }
}

impl Testimony {
    /// Remembers the report's mark. One without is from a shard that has just started, which is told
    /// how far its disk was last known to have flushed. Any shard is told of the volumes that it asks about.
    pub fn hear(self: &Arc<Self>, shard: ShardId, report: &Arc<Report>) {
        if let Some(mark) = report.mark {
            self.marks.note(shard.node, report.disk, mark);
        }
        // A catalog that has lost the node has lost its marks too, and is no witness.
        if (report.mark.is_none() || report.unwitnessed.count > 0)
            && (report.replicas == 0 || self.fleet.roster().nodes.contains_key(&shard.node))
        {
            tokio::spawn(self.clone().testify(shard, report.clone()));
        }
    }

    /// The shard's next report asks again for whatever fails.
    async fn testify(self: Arc<Self>, shard: ShardId, report: Arc<Report>) {
        let Ok(mark) = self.marks.highest(shard.node, report.disk).await else { return };
        let tell = |progress| {
            self.links.tell(Party::Shard(shard), AdminMessage::witness(&report, mark, progress))
        };
        if report.mark.is_none() {
            tell(Vec::new());
        }
        if self.being_answered.lock().insert(shard) {
            for some in report.unwitnessed.first.chunks(VOLUMES_AT_ONCE) {
                let asked = Vec::from_iter(some.iter().map(|&id| self.progress(shard, id)));
                tell(join_all(asked).await.into_iter().flatten().collect());
            }
            self.being_answered.lock().remove(&shard);
        }
    }

    async fn progress(&self, asker: ShardId, id: VolumeId) -> Option<(VolumeId, Progress)> {
        let (volume, roster) = (self.catalog.volume(id).await.ok()??, self.fleet.roster());
        let placed = volume.placement.shards;
        // This controller may have yet to hear of a node that has just joined.
        let is_out = |node| roster.nodes.contains_key(&node) && roster.is_expelled(node);
        let shards = placed.into_iter().chain(volume.leaving).filter(|it| !is_out(it.node));
        let ask = async |shard| (shard, self.links.copies_on(shard, id).await);
        let answers = join_all(Vec::from_iter(shards.map(ask))).await;
        Some((id, progress(asker, &placed, &answers)?))
    }
}
