//! Striking a lost disk off the roster, once each of its volumes has a majority without it. Until
//! then, another node's copy may be a volume's last, which a rebuild of the catalog must know.

use std::sync::Arc;
use std::time::Duration;

use baton_api::NodeMode;
use baton_proto::Since;
use futures_util::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::failure::Result;
use crate::members::{Fleet, Registrar, Targets};
use crate::nodes::stakes::{Stake, Stakes};
use crate::part::part;

const INTERVAL: Duration = Duration::from_secs(2);
const VOLUMES_AT_ONCE: usize = 32;

part! {
    pub struct LostDisks {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        stakes: Arc<Stakes>,
    }
}

impl LostDisks {
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            let roster = self.fleet.roster();
            let nodes = roster.nodes.values().filter(|node| node.has_lost_disk.0);
            // What fails is looked at afresh in the next round.
            join_all(nodes.map(|node| self.strike_off(&node.name)).collect::<Vec<_>>()).await;
        }
    }

    async fn strike_off(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(node) = transaction.get::<Node>(name).await? else { return Ok(()) };
        // The planner looks at an expelled node only until then.
        if node.mode == NodeMode::Removed && !self.stakes.placed_on(&node).await?.is_empty() {
            return Ok(());
        }
        let check = async |stake: &Stake| match self.catalog.volume(stake.id).await? {
            Some(volume) => self.targets.describe(&volume).await.map(drop),
            None => Ok(()),
        };
        for some in self.stakes.of(&node).await?.chunks(VOLUMES_AT_ONCE) {
            try_join_all(some.iter().map(check).collect::<Vec<_>>()).await?;
        }
        transaction.put(&Node { has_lost_disk: Since(false), ..node });
        self.registrar.commit(transaction).await.map(drop)
    }
}
