//! What a controller tells Prometheus.

use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
pub struct Call {
    pub method: String,
    pub route: String,
    pub status: u16,
}

#[derive(Default)]
pub struct SnapshotMetrics {
    pub taken: Counter,
    pub undone: Counter,
}

pub struct Metrics {
    pub snapshots: SnapshotMetrics,
    pub calls: Family<Call, Counter>,
    pub call_seconds: Histogram,
    pub leader: Gauge,
    pub unfinished: Gauge,
    pub stuck: Gauge,
    pub moves: Gauge,
    pub shards_audited: Gauge,
    pub volumes_waiting_for_room: Gauge,
    pub room_needed_bytes: Gauge,
    pub node_loss_room_needed_bytes: Gauge,
    pub rack_loss_room_needed_bytes: Gauge,
    pub machines: Gauge,
    pub catalog_up: Gauge,
    pub catalog_old: Gauge,
    pub log_blocked: Gauge,
    pub nodes: Gauge,
    pub nodes_down: Gauge,
    pub hosts: Gauge,
    pub hosts_down: Gauge,
    pub volumes_served: Gauge,
    pub volumes_degraded: Gauge,
    pub volumes_unavailable: Gauge,
    pub volumes_unreadable: Gauge,
    pub volumes_set_aside: Gauge,
    pub volumes_filling: Gauge,
    pub volume_snapshots: Gauge,
    pub backups_overdue: Gauge,
}

impl Metrics {
    pub fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("baton_control");
        let (calls, call_seconds) =
            (Family::default(), Histogram::new(exponential_buckets(0.001, 2.0, 14)));
        registry.register("calls", "API calls answered", calls.clone());
        registry.register("call_seconds", "How long API calls took", call_seconds.clone());
        let snapshots = SnapshotMetrics::default();
        registry.register("snapshots_taken", "Snapshots found whole", snapshots.taken.clone());
        let help = "Attempts at a snapshot that a handoff or a fault spoiled";
        registry.register("snapshots_undone", help, snapshots.undone.clone());
        let mut gauge = |name, help| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        Self {
            snapshots,
            calls,
            call_seconds,
            leader: gauge("leader", "1 on the controller that repairs and balances"),
            unfinished: gauge(
                "unfinished",
                "Calls and fills that have been begun, and not finished",
            ),
            stuck: gauge("stuck", "Those of them that the reconciler can't complete"),
            moves: gauge("moves", "Volumes with a replica on its way to another node"),
            shards_audited: gauge(
                "shards_audited",
                "On the leader: shards whose last audit left nothing to clear",
            ),
            volumes_waiting_for_room: gauge(
                "volumes_waiting_for_room",
                "On the leader: volumes with a rebuild, a move or a fill that does not fit",
            ),
            room_needed_bytes: gauge("room_needed_bytes", "The room that would end their wait"),
            node_loss_room_needed_bytes: gauge(
                "node_loss_room_needed_bytes",
                "On the leader: the most room that the rebuild of any one node would lack",
            ),
            rack_loss_room_needed_bytes: gauge(
                "rack_loss_room_needed_bytes",
                "On the leader: the most room that the rebuild of any one rack or zone would lack",
            ),
            machines: gauge("machines", "Nodes and hosts that are connected to this controller"),
            catalog_up: gauge("catalog_up", "1 if the catalog answers"),
            catalog_old: gauge("catalog_old", "1 if it is empty or old, and must be rebuilt"),
            log_blocked: gauge("log_blocked", "1 if its log is blocked, so it refuses changes"),
            nodes: gauge("nodes", "Nodes that have not been removed"),
            nodes_down: gauge("nodes_down", "Those of them with a shard that is not reporting"),
            hosts: gauge("hosts", "Hosts that have joined, and are not revoked"),
            hosts_down: gauge(
                "hosts_down",
                "Those of them that are not connected, or do not answer",
            ),
            volumes_served: gauge("volumes_served", "Volumes whose target has a majority"),
            volumes_degraded: gauge(
                "volumes_degraded",
                "Volumes with a replica that is not current",
            ),
            volumes_filling: gauge("volumes_filling", "Volumes still copying from a snapshot"),
            volume_snapshots: gauge("volume_snapshots", "Snapshots, counted once for each volume"),
            backups_overdue: gauge("backups_overdue", "VMs whose scheduled backup is overdue"),
            volumes_unavailable: gauge("volumes_unavailable", "Volumes that have no such target"),
            volumes_unreadable: gauge(
                "volumes_unreadable",
                "Volumes with blocks that no replica can read",
            ),
            volumes_set_aside: gauge("volumes_set_aside", "Volumes with a remnant"),
        }
    }

    /// Says that this controller leads, until the guard is dropped. Only a leader counts the moves.
    pub fn lead(&self) -> impl Sized {
        self.leader.set(1);
        scopeguard::guard(self, |metrics| {
            metrics.leader.set(0);
            metrics.moves.set(0);
            metrics.shards_audited.set(0);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W93
    #[test]
    fn a_controller_that_has_stopped_leading_tells_of_no_moves() {
        let metrics = Metrics::new(&mut Registry::default());
        let leading = metrics.lead();
        metrics.moves.set(7);
        assert_eq!(metrics.leader.get(), 1);
        drop(leading);
        assert_eq!([metrics.leader.get(), metrics.moves.get()], [0, 0]);
    }
}
