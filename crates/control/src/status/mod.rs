//! What is wrong, and what to do about it. It comes from the reports in memory and the indexes
//! of work under way, so it reads no more of the catalog however many volumes there are.

mod etcd;
pub mod gauges;
pub mod holdups;
pub mod nodes;
pub mod volumes;
pub mod zones;

use std::sync::Arc;

use baton_api::{self as api, CatalogState, Problem, Severity};
use futures_util::future::join_all;

use self::holdups::Holdups;
use self::nodes::NodeProblems;
use self::volumes::VolumeProblems;
use self::zones::ZoneReport;
use crate::attachments::holds::MigrationHolds;
use crate::attachments::migrations::Migrations;
use crate::backups::schedules::Schedules;
use crate::catalog::rows::{Rebuilt, Unfinished, Work};
use crate::catalog::{Catalog, CatalogError};
use crate::failure::Result;
use crate::hosts::{Absence, Absentees, Hosts};
use crate::keys::Keys;
use crate::members::{Fleet, PausedGuests, STALL, Versions, Waits};
use crate::nodes::doubts::Doubts;
use crate::nodes::views::NodeViews;
use crate::part::part;
use crate::problems::{NAMED_MAX, critical, list, named, or_else, warning};
use crate::recovery::{Continuity, Witnesses};
use crate::room::Room;
use crate::upkeep::reconciler::Reconciler;
use crate::upkeep::unheld::Unheld;

const BLOCKED_LOG: &str = "is blocked, so it refuses every change";
const BLOCKED_LOG_ADVICE: &str =
    "See to whatever reads its standard error, such as journald. I/O and failover go on.";

/// What to say of this controller's log, if that is blocked. Its peers hear it too.
pub fn blocked_log(name: &str) -> Option<String> {
    (!baton_daemon::audit::has_room())
        .then(|| format!("the log of controller {name} {BLOCKED_LOG}"))
}

part! {
    pub struct Status {
        name: String,
        catalog: Catalog,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
        waits: Arc<Waits>,
        paused_guests: Arc<PausedGuests>,
        continuity: Arc<Continuity>,
        keys: Arc<Keys>,
        room: Arc<Room>,
        hosts: Arc<Hosts>,
        node_views: Arc<NodeViews>,
        migrations: Arc<Migrations>,
        migration_holds: Arc<MigrationHolds>,
        volume_problems: Arc<VolumeProblems>,
        unheld: Arc<Unheld>,
        reconciler: Arc<Reconciler>,
        doubts: Arc<Doubts>,
        holdups: Arc<Holdups>,
        node_problems: Arc<NodeProblems>,
        zone_report: Arc<ZoneReport>,
        schedules: Arc<Schedules>,
        witnesses: Arc<Witnesses>,
    }
}

impl Status {
    pub async fn get(&self) -> Result<api::Status> {
        self.node_views.await_admissions().await;
        self.hosts.await_dialling().await;
        tokio::join!(or_else(self.unheld.catch_up(), || ()), self.doubts.catch_up());
        let roster = self.fleet.roster();
        let reports = self.fleet.reports();
        let service = reports.service(self.unheld.list());
        let mut nodes: Vec<_> = roster.nodes.values().collect();
        nodes.sort_by_key(|node| (node.zone(), &node.rack, &node.name));
        let shown = nodes.iter().map(|&node| {
            or_else(self.node_views.show(node.clone()), || self.node_views.as_reported(node))
        });
        let degraded = async {
            let degraded = named(&self.catalog, &service.degraded).await;
            (self.volume_problems.stranded(&degraded).await, degraded)
        };
        let unreadable = reports.by_targets(|report| &report.unreadable);
        let set_aside = reports.by_replicas(|report| &report.remnants);
        let volumes = async {
            let unavailable = named(&self.catalog, &service.unavailable);
            let waits = self.room.waits();
            tokio::join!(
                degraded,
                unavailable,
                named(&self.catalog, &unreadable),
                named(&self.catalog, &set_aside),
                waits
            )
        };
        let catalog = async {
            let members = etcd::problems(&self.catalog, self.versions.controller_names());
            let (state, members) = tokio::join!(or_else(self.catalog_problem(), || None), members);
            Vec::from_iter(state.into_iter().chain(members))
        };
        // All at once, so that the waits for a catalog which is down don't add up.
        let (nodes, volumes, rebuilding, migrations, rebuild_left_s, catalog, held, risks) = tokio::join!(
            join_all(shown.collect::<Vec<_>>()),
            volumes,
            or_else(async { self.volume_problems.rebuilding().await.ok() }, || None),
            or_else(async { self.migrations.under_way().await.ok() }, || None),
            or_else(async { self.volume_problems.rebuild_left_s().await.ok()? }, || None),
            catalog,
            async { tokio::join!(self.doubts.problems(), self.holdups.problems()) },
            async {
                let racks = or_else(self.volume_problems.of_changed_racks(), || None);
                let last_copies = self.volume_problems.of_last_copies(&reports);
                let rebuilds = self.node_views.rebuilds_of_absentees();
                tokio::join!(last_copies, racks, rebuilds, self.zone_report.get())
            },
        );
        let (((stranded, remedies), degraded), unavailable, unreadable, set_aside, waits) = volumes;
        let is_partial = rebuilding.is_none() || migrations.is_none();
        let (migrations, more_migrations) = migrations.unwrap_or_default();
        let (hosts, absent_hosts) = self.hosts.count_and_absentees(&roster);
        let is_unconfirmed = self.continuity.state() == CatalogState::Unconfirmed;
        let mut status = api::Status {
            waiting_for_reports: self.fleet.is_new() && is_unconfirmed
                || roster.nodes_in_use().any(|it| self.fleet.is_awaited(it)),
            health: Severity::Ok,
            problems: Vec::new(),
            catalog: self.continuity.state(),
            hosts: hosts as u64,
            hosts_up: (hosts - absent_hosts.len()) as u64,
            hosts_under_maintenance: roster.hosts_under_maintenance.iter().cloned().collect(),
            volumes: service.served,
            snapshots: service.snapshots,
            filling: service.filling,
            nodes,
            zones: risks.3,
            degraded,
            stranded,
            unavailable,
            unreadable,
            set_aside,
            rebuilding: rebuilding.unwrap_or_default(),
            rebuild_left_s,
            migrations,
            more_migrations,
            waiting_for_room: waits.volumes.clone(),
            room_needed_bytes: waits.needed_bytes.clone(),
            latency: self.waits.summary(),
            versions: self.versions.show(),
        };
        let mut problems = Vec::from_iter(catalog.into_iter().chain(held.0).chain(held.1));
        if is_partial && status.catalog == CatalogState::Current {
            problems.push(warning(
                "the catalog did not answer, so migrations and moves under way are not listed"
                    .into(),
                "Ask again. If this lasts, check etcd, or the controller's disk.",
            ));
        }
        problems.extend(blocked_log(&self.name).map(|it| critical(it, BLOCKED_LOG_ADVICE)));
        // An old roster would mislead.
        if status.catalog != CatalogState::Old {
            problems.extend(self.volume_problems.list(&status, &reports, &service.unavailable));
            problems.extend(remedies);
            problems.extend(risks.0.into_iter().chain(risks.1));
            problems.extend(self.zone_report.problems(status.zones.as_ref()));
            problems.extend(waits.problem());
            problems.extend(self.node_problems.list(&status, &risks.2));
            problems.extend(self.control_problems(&absent_hosts));
            let stalled = Vec::from_iter(self.waits.stalled());
            let holds = or_else(self.migration_holds.problems(&stalled), || Ok(Vec::new())).await;
            problems.extend(holds.unwrap_or_default());
            problems.extend(self.of_paused_guests());
            problems.extend(self.of_superseded());
            problems.extend(self.keys.issuer.problems(&roster));
            problems.extend(self.versions.problems());
            problems.extend(self.schedules.problems());
            problems.extend(self.witnesses.problem());
        }
        problems.sort_by_key(|problem| std::cmp::Reverse(problem.severity));
        status.health = problems.first().map_or(Severity::Ok, |worst| worst.severity);
        status.problems = problems;
        Ok(status)
    }

    async fn catalog_problem(&self) -> Option<Problem> {
        match self.continuity.check() {
            Err(CatalogError::Old(why)) => Some(critical(
                format!("the catalog is empty or old ({why}), so calls and repairs are held"),
                "Run `baton catalog rebuild`, once every node is up. Meanwhile I/O, \
                 failover and open migrations' switches go on, and nothing is erased or closed. \
                 But a node that reboots while another is down holds their volumes until then.",
            )),
            Err(_) if self.continuity.may_be_restored() => Some(warning(
                "the controller has rebooted or been upgraded, and too few nodes have confirmed that \
                 its catalog is current, so calls are held".into(),
                "Start the nodes: it needs most of them, and all but one rack or zone. If they are gone, and the \
                 controller was not restored from a backup, run `baton catalog trust`, which needs one \
                 node. If it was, run `baton catalog rebuild --force`.",
            )),
            Err(_) => Some(warning(
                "no node has confirmed yet that the catalog is current, so calls are held".into(),
                "Start the nodes. If all are gone for good, found a new cluster.",
            )),
            Ok(()) => {
                let Rebuilt { report, .. } = self.catalog.get("").await.ok()??;
                Some(warning(
                    format!(
                        "the catalog's last rebuild was incomplete: {}",
                        report.missing.first()?
                    ),
                    "Run `baton catalog rebuild --force` when the absent nodes are back. If they never will \
                     be, salvage what can be, revoke them, and run `baton catalog rebuild --force`.",
                ))
            }
        }
    }

    fn of_paused_guests(&self) -> Option<Problem> {
        let (roster, paused) = (self.fleet.roster(), self.paused_guests.all());
        let mut hosts = Vec::from_iter(paused.keys().map(|&host| roster.host_name(host)));
        let mut guests = Vec::from_iter(paused.into_values().flatten());
        hosts.sort();
        guests.sort();
        (!guests.is_empty()).then(|| {
            warning(
                format!("{} guests are paused by an I/O error: {}", guests.len(), list(&guests)),
                format!(
                    "Their agent was down for long, or their nodes were full. Nothing is lost. \
                     Once that is over, run `baton host resume {}`. \
                     For a guest that libvirt does not run, add `--qmp SOCKET`.",
                    hosts.join(" ")
                ),
            )
        })
    }

    fn of_superseded(&self) -> Option<Problem> {
        let names = Vec::from_iter(self.paused_guests.superseded());
        (!names.is_empty()).then(|| {
            warning(
                format!(
                    "{} attachments refuse all writes, since another machine has served them under their \
                     hosts' names: {}",
                    names.len(),
                    list(&names)
                ),
                "End their guests on both machines. Then delete each attachment, and create it again.".to_owned(),
            )
        })
    }

    fn control_problems(&self, absent: &Absentees) -> Vec<Problem> {
        let (roster, mut problems) = (self.fleet.roster(), Vec::new());
        for (absence, state, remedy) in [
            (Absence::Disconnected, "are not connected", "Start their agents."),
            (Absence::Frozen, "do not answer", "Their agents are paused or hung: restart them."),
        ] {
            let names = absent.iter().filter(|(name, it)| {
                **it == absence && !roster.hosts_under_maintenance.contains(*name)
            });
            let names = Vec::from_iter(names.map(|(name, _)| name.clone()));
            if !names.is_empty() {
                problems.push(warning(
                    format!("{} hosts {state}: {}", names.len(), list(&names)),
                    format!(
                        "{remedy} To force a VM off a dead host, migrate it and call `switch`. \
                         Revoke a host that is gone for good."
                    ),
                ));
            }
        }
        let mut stalled =
            Vec::from_iter(self.waits.stalled().into_iter().map(|it| roster.host_name(it)));
        stalled.sort();
        if !stalled.is_empty() {
            let (count, stall_s, names) = (stalled.len(), STALL.as_secs(), list(&stalled));
            problems.push(warning(
                format!(
                    "{count} hosts have requests that have waited for over {stall_s} s: {names}"
                ),
                "If no other problem explains it, check that they reach the nodes, and their \
                 volumes' limits.",
            ));
        }
        if let Some(failure) = self.fleet.catalog_failure() {
            let advice = "Check etcd, or the controller's disk. If etcd is full, compact and defragment \
                          it, and disarm its alarm. I/O and failover go on without it.";
            problems.push(warning(failure.to_string(), advice));
        }
        for peer in self.fleet.cut_off() {
            problems.push(warning(
                format!("controllers {} and {peer} can't reach each other", self.name),
                "Open their `port` to each other. Until then, nodes and hosts connect to both.",
            ));
        }
        for reason in self.fleet.turned_away().into_iter().take(NAMED_MAX) {
            let advice = match reason.ends_with(BLOCKED_LOG) {
                true => BLOCKED_LOG_ADVICE,
                false => "Nothing that it holds is erased or closed until then.",
            };
            problems.push(warning(reason, advice));
        }
        for (Unfinished { work, name }, failure) in self.reconciler.stuck().iter().take(NAMED_MAX) {
            let message = format!("{} {name} is held up: {failure}", describe(*work));
            problems.push(warning(message, "It goes on by itself once that is mended."));
        }
        problems
    }
}

fn describe(work: Work) -> &'static str {
    match work {
        Work::Creation => "the creation of volume",
        Work::Attachment => "a change to attachment",
        Work::Update => "an update to the hosts of",
        Work::Migration => "migration",
        Work::Snapshot => "snapshot",
        Work::Fill => "the filling of the clone with id",
        Work::Release => "the end of the snapshot or export with id",
        Work::Erasure => "the erasure of volume",
        Work::Growth => "the growth of volume",
        Work::Deletion => "the deletion of",
        Work::Salvage => "the salvage of the volume with id",
        Work::Use => "the note of a use of the volume and snapshot with ids",
    }
}
