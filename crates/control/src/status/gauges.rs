//! The status's counts, as metrics.

use std::sync::Arc;

use baton_api::CatalogState;

use crate::hosts::Hosts;
use crate::members::Fleet;
use crate::metrics::Metrics;
use crate::nodes::views::NodeViews;
use crate::part::part;
use crate::recovery::Continuity;
use crate::upkeep::unheld::Unheld;

part! {
    pub struct Gauges {
        fleet: Arc<Fleet>,
        continuity: Arc<Continuity>,
        metrics: Arc<Metrics>,
        hosts: Arc<Hosts>,
        node_views: Arc<NodeViews>,
        unheld: Arc<Unheld>,
    }
}

impl Gauges {
    pub fn update(&self) {
        let (metrics, roster) = (&self.metrics, self.fleet.roster());
        let nodes: Vec<_> =
            roster.nodes_in_use().map(|node| self.node_views.as_reported(node)).collect();
        metrics.catalog_up.set(self.fleet.catalog_failure().is_none().into());
        metrics.catalog_old.set((self.continuity.state() == CatalogState::Old).into());
        metrics.log_blocked.set((!baton_daemon::audit::has_room()).into());
        metrics.nodes.set(nodes.len() as i64);
        metrics.nodes_down.set(nodes.iter().filter(|node| !node.up).count() as i64);
        let (hosts, absent_hosts) = self.hosts.count_and_absentees(&roster);
        metrics.hosts.set(hosts as i64);
        let missed = absent_hosts.keys().filter(|it| !roster.hosts_under_maintenance.contains(*it));
        metrics.hosts_down.set(missed.count() as i64);
        let reports = self.fleet.reports();
        let service = reports.service(self.unheld.list());
        for (gauge, count) in [
            (&metrics.volumes_served, service.served),
            (&metrics.volumes_filling, service.filling),
            (&metrics.volume_snapshots, service.snapshots),
            (&metrics.volumes_unavailable, service.unavailable.count()),
            (&metrics.volumes_degraded, service.degraded.count()),
            (&metrics.volumes_unreadable, reports.by_targets(|it| &it.unreadable).count()),
            (&metrics.volumes_set_aside, reports.by_replicas(|it| &it.remnants).count()),
        ] {
            gauge.set(count as i64);
        }
    }
}
