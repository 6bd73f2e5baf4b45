//! The orderly restarts of docs/OPERATIONS.md. They are no outage, so they excuse no stall.

use std::time::Duration;

use baton_api::Status;
use baton_local::Role;
use futures_util::future::try_join_all;

use super::Run;
use super::holds::Hold;
use super::stage::blocking;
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

    /// All at once. Another event may stop or kill one meanwhile, and its restart then counts for nothing.
    pub async fn restart_agents(&self, hosts: &[usize]) -> Result<(), Error> {
        let began = self.clock.now();
        self.gather_services(hosts.iter().copied()).await;
        let restart = async |&host: &usize| {
            let local = self.stage.local().clone();
            let restarted = blocking(move || local.process(Role::Host, host).hand_over()).await;
            if self.has_suffered(host, began) { Ok(()) } else { restarted }
        };
        let awake = hosts.iter().filter(|host| self.holds.is_host_up(**host));
        Ok(try_join_all(awake.map(restart)).await.map(drop)?)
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
