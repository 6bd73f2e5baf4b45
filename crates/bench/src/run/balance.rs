//! How evenly the nodes are loaded, and what the controller moved to that end.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, UNIX_EPOCH};

use baton_api::{Change, Event, Node};

use super::Run;
use crate::clock::seconds;

impl Run {
    pub async fn watch_balance(&self) -> Infallible {
        if self.workload.cluster.hold_down_s.is_none() {
            return std::future::pending().await;
        }
        let mut ticks = tokio::time::interval(Duration::from_secs(1));
        loop {
            ticks.tick().await;
            if self.timed().contains(&self.clock.now())
                && let Ok(status) = self.stage.api.status().await
            {
                let work = |node: &Node| (node.requests_per_s + node.replica_writes_per_s) as f64;
                let work: Vec<_> = status.nodes.iter().map(work).collect();
                let mean = work.iter().sum::<f64>() / work.len() as f64;
                let imbalance = work.into_iter().fold(0.0, f64::max) / mean.max(1.0);
                let balance = &mut self.findings.borrow_mut().balance;
                balance.get_or_insert_default().imbalance.push((imbalance * 100.0).round() / 100.0);
            }
        }
    }

    /// Goes by the volumes' histories. `first_nodes` is where each one's replicas began.
    pub async fn count_balancing(&self, first_nodes: &[Vec<usize>]) {
        if self.findings.borrow().balance.is_none() {
            return;
        }
        for (volume, first_nodes) in self.fleet.volumes().zip(first_nodes) {
            match self.call("reading a history", self.stage.api.history(&volume.name)).await {
                Ok(history) => self.count_steps(first_nodes, history.events),
                Err(error) => return self.fail(error.to_string()),
            }
        }
    }

    fn count_steps(&self, first_nodes: &[usize], mut events: Vec<Event>) {
        let wall_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let start_s = wall_s - seconds(self.clock.now() - self.timed().start);
        let mut findings = self.findings.borrow_mut();
        let balance = findings.balance.get_or_insert_default();
        let mut homes: BTreeSet<_> = first_nodes.iter().map(|&it| &self.stage.nodes[it]).collect();
        let mut targets = BTreeSet::new();
        events.sort_by_key(|event| event.at_ms);
        for event in &events {
            let is_new = match (event.change, &event.to) {
                (Change::Replica, Some(to)) => {
                    balance.replica_moves += 1;
                    homes.insert(to)
                }
                // The first is its creation.
                (Change::Target, Some(to)) if targets.is_empty() => {
                    targets.insert(to);
                    continue;
                }
                (Change::Target, Some(to)) => {
                    balance.target_transfers += 1;
                    targets.insert(to)
                }
                _ => continue,
            };
            balance.returns += usize::from(!is_new);
            let at_s = (event.at_ms as f64 / 1000.0 - start_s).round();
            balance.last_step_s = Some(balance.last_step_s.map_or(at_s, |last| last.max(at_s)));
        }
    }
}
