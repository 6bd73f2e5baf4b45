//! The nodes that could not tell the last rebuild which volumes they hold.
//!
//! One whose drives hung was connected throughout, so its mark says nothing when they recover.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_api::NodeMode;
use baton_proto::{NodeId, Party};
use futures_util::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::leftovers;
use crate::catalog::rows::{Left, Rebuilt, VolumeName, WRITES_MAX};
use crate::controller::Controller;
use crate::failure::{Failure, Result};

const INTERVAL: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

pub async fn run(controller: &Controller) {
    loop {
        sleep(INTERVAL).await;
        let Ok(Some(Rebuilt { unlisted, .. })) = controller.catalog.get("").await else { continue };
        // What fails is looked at afresh in the next round.
        join_all(unlisted.into_iter().map(|node| hear(controller, node))).await;
    }
}

async fn hear(controller: &Controller, id: NodeId) -> Result<()> {
    let roster = controller.fleet.roster();
    let Some(node) = roster.nodes.get(&id) else { return Ok(()) };
    if !node.running_shards().all(|shard| controller.links.is_responsive(Party::Shard(shard))) {
        return Ok(());
    }
    let mut transaction = controller.catalog.transaction();
    let rebuilt = transaction.get::<Rebuilt>("").await?;
    let Some(mut rebuilt) = rebuilt.filter(|it| it.unlisted.contains(&id)) else { return Ok(()) };
    let lists: Vec<_> = node.running_shards().map(|it| leftovers::list(controller, it)).collect();
    let held = timeout(TIMEOUT, try_join_all(lists)).await.map_err(|_| Failure::TimedOut)??;
    let mut held = BTreeSet::from_iter(held.into_iter().flatten());
    let mut knows_more = !rebuilt.report.missing.is_empty() && node.mode != NodeMode::Removed;
    for volume in &held {
        knows_more = knows_more
            || controller.catalog.get::<VolumeName>(&volume.to_string()).await?.is_none();
    }
    if knows_more {
        // Unless it has been rebuilt again meanwhile.
        transaction.commit().await?;
        let why = format!("node {} knows more than it does", node.name);
        return controller.continuity.condemn(why).await;
    }
    // The rebuild could not record its leftovers, and any of them may become a last copy.
    controller.placed_on(node).await?.iter().for_each(|placed| _ = held.remove(&placed.id));
    for some in Vec::from_iter(held).chunks(WRITES_MAX / 2) {
        let mut transaction = controller.catalog.transaction();
        some.iter().for_each(|&volume| transaction.put(&Left { node: id, id: volume }));
        transaction.commit().await?;
    }
    rebuilt.unlisted.remove(&id);
    transaction.put(&rebuilt);
    Ok(transaction.commit().await?)
}
