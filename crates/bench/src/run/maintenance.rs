//! The rolling restart of docs/OPERATIONS.md. It is no outage, so it excuses no stall.

use std::time::Duration;

use baton_api::Status;
use baton_local::Role;

use super::Run;
use super::holds::Hold;
use crate::Error;

const POLL: Duration = Duration::from_millis(200);

impl Run {
    pub async fn restart_in_turn(&self, nodes: &[usize]) -> Result<(), Error> {
        for &node in nodes {
            let (api, name) = (&self.stage.api, &self.stage.nodes[node]);
            self.call("a node's drain", api.drain_node(name)).await?;
            let is_drained = |status: &Status| {
                status.nodes.iter().any(|node| node.name == *name && node.targets == 0)
            };
            self.await_status("a node's drain", is_drained).await?;
            self.hold(Role::Node, &[node], Hold::Kill).await?;
            self.release(Role::Node, &[node], Hold::Kill).await?;
            self.call("the end of a node's drain", api.undrain_node(name)).await?;
            self.await_status("a node's catching up", is_whole).await?;
        }
        Ok(())
    }

    async fn await_status(&self, what: &str, goal: impl Fn(&Status) -> bool) -> Result<(), Error> {
        let wait = async {
            while !goal(&self.stage.api.status().await?) {
                tokio::time::sleep(POLL).await;
            }
            Ok(())
        };
        self.call(what, wait).await
    }
}

fn is_whole(status: &Status) -> bool {
    status.degraded.count == 0
        && status.nodes.iter().all(|node| node.up && node.rebuilding_extents == 0)
}
