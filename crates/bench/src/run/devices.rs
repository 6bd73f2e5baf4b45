//! What the nodes' devices do, as the nodes' metrics tell it.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use baton_local::Role;
use futures_util::future::join_all;

use super::Run;
use crate::clock::micros;
use crate::http;
use crate::report::{DeviceWork, DriveWork, Repair};
use crate::workload::BLOCK;

/// A node's counts end with its process, so a kill loses up to this much of them.
const POLL: Duration = Duration::from_millis(500);

/// The text of one process's metrics.
pub struct Metrics(String);

impl Metrics {
    /// Over all its labels.
    pub fn sum(&self, name: &str) -> u64 {
        self.each(name).sum::<f64>() as u64
    }

    fn each(&self, name: &str) -> impl Iterator<Item = f64> {
        let samples = self.0.lines().filter_map(move |line| line.strip_prefix(name));
        let samples = samples.filter(|rest| rest.starts_with([' ', '{']));
        samples.filter_map(|rest| rest.rsplit(' ').next()?.parse().ok())
    }

    fn drive_work(&self) -> impl Iterator<Item = DriveWork> {
        let [written, read, operations, flushes, seconds] =
            ["written_bytes", "read_bytes", "operations", "flushes", "operation_seconds"]
                .map(|name| Vec::from_iter(self.each(&format!("baton_drive_{name}_total"))));
        (0..written.len()).map(move |at| DriveWork {
            written_bytes: written[at] as u64,
            read_bytes: read[at] as u64,
            operations: operations[at] as u64,
            flushes: flushes[at] as u64,
            micros: micros(seconds[at]),
        })
    }

    fn device_work(&self, node: &str) -> DeviceWork {
        let drives = self.drive_work().enumerate().map(|(at, work)| ((node.into(), at), work));
        let blocks = ["baton_node_appended_blocks_total", "baton_node_repaired_blocks_total"];
        DeviceWork {
            written_bytes: self.sum("baton_device_written_bytes_total"),
            read_bytes: self.sum("baton_device_read_bytes_total"),
            client_read_bytes: self.sum("baton_client_read_bytes_total"),
            operations: self.sum("baton_device_operations_total"),
            flushes: self.sum("baton_device_flushes_total"),
            stored_bytes: blocks.map(|name| self.sum(name) * BLOCK).iter().sum(),
            repaired_bytes: self.sum("baton_node_repaired_blocks_total") * BLOCK,
            pending_bytes: self.sum("baton_node_pending_blocks") * BLOCK,
            write_requests: self.sum("baton_node_writes_total"),
            drives: drives.collect(),
        }
    }
}

/// The last counts of each process that a node has been, by node and process id.
#[derive(Default)]
pub struct Meter(RefCell<HashMap<(usize, u32), DeviceWork>>);

impl Meter {
    fn total(&self) -> DeviceWork {
        self.0.borrow().values().fold(DeviceWork::default(), |sum, it| sum.zip(it, |a, b| a + b))
    }
}

impl Run {
    /// Nothing, if the node can't be asked.
    pub async fn metrics(&self, node: usize) -> Option<Metrics> {
        let url = self.stage.local().process(Role::Node, node).url("/metrics");
        if self.holds.is_node_up(node) {
            http::get(url, String::new()).await.ok().map(Metrics)
        } else {
            None
        }
    }

    /// Does `work`, and tells what the devices did meanwhile, if the cluster is the run's own.
    pub async fn metered<T>(&self, work: impl Future<Output = T>) -> (T, Option<DeviceWork>) {
        if self.stage.cluster.is_none() {
            return (work.await, None);
        }
        let nodes = || 0..self.stage.nodes.len();
        let total = async || {
            join_all(nodes().map(|node| self.read_meter(node))).await;
            self.meter.total()
        };
        // Each at its own pace, so that one that does not answer holds up no other.
        let polls = join_all(nodes().map(async |node| {
            loop {
                tokio::time::sleep(POLL).await;
                self.read_meter(node).await;
            }
        }));
        let before = total().await;
        let done = tokio::select! {
            done = work => done,
            _ = polls => unreachable!("the polls go on for ever"),
        };
        (done, Some(total().await.zip(&before, u64::saturating_sub)))
    }

    async fn read_meter(&self, node: usize) {
        let pid = || self.stage.local().process(Role::Node, node).entry().pid;
        let asked = pid();
        if let Some(metrics) = self.metrics(node).await
            && pid() == asked
        {
            let work = metrics.device_work(&self.stage.nodes[node]);
            let total = work.repaired_bytes;
            let before = self.meter.0.borrow_mut().insert((node, asked), work);
            self.findings.borrow_mut().repairs.push(Repair {
                at: self.clock.now(),
                node,
                bytes: total.saturating_sub(before.map_or(0, |it| it.repaired_bytes)),
                degraded: metrics.sum("baton_node_degraded_volumes"),
            });
        }
    }
}
