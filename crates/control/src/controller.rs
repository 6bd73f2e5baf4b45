//! Makes a controller's parts, each from those that it uses. Nothing here is lost with the process: the
//! truth is in the volumes' logs and in the catalog, and any number of controllers may act on it at once.

use std::sync::Arc;

use baton_daemon::ClusterVersion;

use crate::Upkeep;
use crate::attachments::Attachments;
use crate::attachments::connections::Connections;
use crate::attachments::disks::Disks;
use crate::attachments::exports::Exports;
use crate::attachments::holds::MigrationHolds;
use crate::attachments::last_writes::LastWrites;
use crate::attachments::migrations::Migrations;
use crate::attachments::writes::WriteWatches;
use crate::backups::deposits::Deposits;
use crate::backups::guard::StandbyGuard;
use crate::backups::schedules::Schedules;
use crate::backups::standbys::Standbys;
use crate::catalog::Catalog;
use crate::certificates::Certificates;
use crate::copies::Copies;
use crate::deletions::Deletions;
use crate::hosts::Hosts;
use crate::http::Calls;
use crate::keys::Keys;
use crate::members::{
    Fleet, Links, Marks, PausedGuests, Registrar, Targets, Versions, Waits, WriteOffs,
};
use crate::metrics::Metrics;
use crate::nodes::additions::DriveAdditions;
use crate::nodes::bypassed_doubts::BypassedDoubts;
use crate::nodes::catch_up::CatchUps;
use crate::nodes::domains::DomainDrains;
use crate::nodes::doubts::Doubts;
use crate::nodes::drives::Drives;
use crate::nodes::link_tests::LinkTests;
use crate::nodes::losses::Losses;
use crate::nodes::modes::NodeModes;
use crate::nodes::stakes::Stakes;
use crate::nodes::views::NodeViews;
use crate::numbers::Numbers;
use crate::reception::Reception;
use crate::reception::history::Takeovers;
use crate::reception::joins::Admissions;
use crate::reception::relay::Relay;
use crate::reception::testimony::Testimony;
use crate::recovery::Rebuilder;
use crate::recovery::v18::OldRebuilds;
use crate::recovery::{Continuity, Witnesses};
use crate::remnants::Remnants;
use crate::room::Room;
use crate::salvage::Salvages;
use crate::salvage::exports::RemnantExports;
use crate::salvage::replaced::Replaced;
use crate::salvage::succession::Successions;
use crate::salvage::v18::OldSalvages;
use crate::settings::{Settings, SharedUpkeep};
use crate::snapshots::Snapshots;
use crate::snapshots::clones::Clones;
use crate::snapshots::exports::SnapshotExports;
use crate::snapshots::holds::Holds;
use crate::snapshots::keepers::Keepers;
use crate::status::Status;
use crate::status::gauges::Gauges;
use crate::status::holdups::Holdups;
use crate::status::nodes::NodeProblems;
use crate::status::volumes::VolumeProblems;
use crate::status::zones::ZoneReport;
use crate::upkeep::audit::Auditor;
use crate::upkeep::drain::Drains;
use crate::upkeep::leader::Leadership;
use crate::upkeep::leftovers::Leftovers;
use crate::upkeep::lost_disks::LostDisks;
use crate::upkeep::moves::Mover;
use crate::upkeep::past_migrations::PastMigrations;
use crate::upkeep::reconciler::Reconciler;
use crate::upkeep::removals::Removals;
use crate::upkeep::unconfirmed::Confirmations;
use crate::upkeep::unheld::Unheld;
use crate::upkeep::v18::Absentees;
use crate::upkeep::votes::Votes;
use crate::upkeep::write_offs::Approvals;
use crate::usage::Usage;
use crate::volumes::changes::VolumeChanges;
use crate::volumes::creation::Creations;
use crate::volumes::deletion::VolumeDeletions;
use crate::volumes::gathering::Gatherings;
use crate::volumes::last_copies::LastCopies;
use crate::volumes::v18::OldDeletions;
use crate::volumes::views::VolumeViews;
use crate::waiting::Waiting;

/// The parts that the process runs or serves.
pub struct Controller {
    pub calls: Arc<Calls>,
    pub catalog: Catalog,
    pub links: Arc<Links>,
    pub fleet: Arc<Fleet>,
    pub registrar: Arc<Registrar>,
    pub versions: Arc<Versions>,
    pub continuity: Arc<Continuity>,
    pub keys: Arc<Keys>,
    pub metrics: Arc<Metrics>,
    pub reception: Arc<Reception>,
    pub deposits: Arc<Deposits>,
    pub standby_guard: Arc<StandbyGuard>,
    pub unheld: Arc<Unheld>,
    pub bypassed_doubts: Arc<BypassedDoubts>,
    pub reconciler: Arc<Reconciler>,
    pub leadership: Arc<Leadership>,
}

impl Controller {
    pub fn new(
        name: String,
        upkeep: Upkeep,
        catalog: Catalog,
        links: Arc<Links>,
        keys: Keys,
        version: ClusterVersion,
        metrics: Metrics,
    ) -> Self {
        let (keys, metrics) = (Arc::new(keys), Arc::new(metrics));
        let fleet = Arc::new(Fleet::new());
        let targets = Arc::new(Targets::new(links.clone()));
        let marks = Arc::new(Marks::new(catalog.clone()));
        let (waits, write_offs) = (Arc::<Waits>::default(), Arc::<WriteOffs>::default());
        let paused_guests = Arc::<PausedGuests>::default();
        let registrar = Arc::new(Registrar::new(catalog.clone(), links.clone(), fleet.clone()));
        let continuity = Arc::new(Continuity::new(&catalog, links.clone(), version.clone()));
        let rebuilder = Arc::new(Rebuilder::new(
            &catalog,
            links.clone(),
            fleet.clone(),
            continuity.clone(),
            write_offs.clone(),
            version.clone(),
        ));
        let versions =
            Arc::new(Versions::new(&name, version, catalog.clone(), links.clone(), fleet.clone()));
        let witnesses = Witnesses::new(&catalog, &links, &fleet, &versions);
        let (configured, upkeep) = (upkeep.clone(), SharedUpkeep::new(upkeep));
        let settings = Settings::new(&name, &configured, &upkeep, &catalog, &versions, &registrar);
        let numbers = Numbers::new(&catalog, &fleet);
        let room = Room::new(&catalog, &links, &targets, &fleet, &upkeep);

        let last_writes = LastWrites::new(&catalog, &links, &targets, &fleet, &versions);
        let hosts = Hosts::new(&catalog, &links, &fleet, &registrar, &versions, &last_writes);
        let old_rebuilds = OldRebuilds::new(&catalog, &fleet, &continuity);
        let deletions = Deletions::new(&catalog, &links, &targets, &fleet, &old_rebuilds);
        let deposits = Deposits::new(&catalog, &links);
        let remnants = Remnants::new(&catalog, &links, &fleet, &deposits);
        let copies = Copies::new(&catalog, &links, &targets, &fleet, &remnants);
        let stakes = Stakes::new(&catalog, &fleet, &registrar);
        let drives = Drives::new(&catalog, &links, &fleet, &write_offs);
        let node_views =
            NodeViews::new(&upkeep, &catalog, &links, &targets, &fleet, &room, &stakes, &drives);
        let node_modes = NodeModes::new(
            &catalog,
            &targets,
            &fleet,
            &registrar,
            &stakes,
            &drives,
            &node_views,
            &remnants,
            &LinkTests::new(&links),
        );
        let domain_drains =
            DomainDrains::new(&catalog, &fleet, &registrar, &node_views, &node_modes);
        let catch_ups = CatchUps::new(&catalog, &targets, &fleet, &stakes);
        let keepers = Keepers::new(&catalog, &targets, &fleet, &remnants);
        let holds = Holds::new(&catalog, &deletions);
        let standby_guard = StandbyGuard::new(&catalog, &targets);
        let clones = Clones::new(
            &catalog,
            &targets,
            &fleet,
            &versions,
            &numbers,
            &room,
            &remnants,
            &keepers,
            &holds,
            &standby_guard,
        );
        let snapshot_exports = SnapshotExports::new(
            &catalog, &links, &targets, &fleet, &registrar, &numbers, &hosts, &deletions,
            &remnants, &keepers, &holds,
        );
        let snapshots = Snapshots::new(
            &catalog,
            &targets,
            &metrics,
            &numbers,
            &hosts,
            &deletions,
            &keepers,
            &holds,
            &snapshot_exports,
            &standby_guard,
            &clones,
        );
        let exports = Exports::new(
            &catalog,
            &links,
            &targets,
            &fleet,
            &continuity,
            &hosts,
            &snapshot_exports,
        );
        let disks = Disks::new(
            &catalog,
            &targets,
            &versions,
            &numbers,
            &hosts,
            &deletions,
            &exports,
            &standby_guard,
        );
        let migrations =
            Migrations::new(&catalog, &targets, &registrar, &numbers, &hosts, &exports, &disks);
        let migration_holds =
            MigrationHolds::new(&catalog, &links, &targets, &versions, &migrations);
        let connections = Connections::new(
            &catalog,
            &targets,
            &hosts,
            &copies,
            &disks,
            &migrations,
            &migration_holds,
        );
        let attachments =
            Attachments::new(&catalog, &hosts, &deletions, &copies, &disks, &migrations);
        let volume_views =
            VolumeViews::new(&upkeep, &catalog, &links, &targets, &fleet, &registrar);
        let old_deletions = OldDeletions::new(&catalog, &targets, &fleet, &deletions);
        let volume_deletions = VolumeDeletions::new(
            &catalog,
            &targets,
            &deletions,
            &copies,
            &holds,
            &snapshots,
            &old_deletions,
        );
        let creations = Creations::new(
            &catalog,
            &links,
            &targets,
            &fleet,
            &marks,
            &numbers,
            &room,
            &remnants,
            &stakes,
            &clones,
            &volume_views,
            &volume_deletions,
            &versions,
        );
        let volume_changes = VolumeChanges::new(
            &catalog,
            &targets,
            &numbers,
            &hosts,
            &clones,
            &exports,
            &volume_views,
            &versions,
        );
        let gatherings =
            Gatherings::new(&catalog, &targets, &fleet, &stakes, &exports, &volume_views);
        let volume_problems =
            VolumeProblems::new(&upkeep, &catalog, &targets, &fleet, &volume_views);
        let last_copies = LastCopies::new(&catalog, &targets, &fleet, &volume_views);
        let successions =
            Successions::new(&catalog, &targets, &fleet, &numbers, &hosts, &copies, &standby_guard);
        let old_salvages = OldSalvages::new(&links, &targets, &fleet, &registrar);
        let replaced = Replaced::new(
            &catalog,
            &targets,
            &registrar,
            &deletions,
            &remnants,
            &successions,
            &old_salvages,
        );
        let remnant_exports = RemnantExports::new(
            &catalog,
            &links,
            &numbers,
            &hosts,
            &remnants,
            &copies,
            &snapshot_exports,
        );
        let leftovers =
            Leftovers::new(&catalog, &links, &targets, &fleet, &continuity, &deletions, &copies);
        let unheld = Unheld::new(&catalog, &targets, &fleet, &leftovers);
        let salvages = Salvages::new(
            &catalog,
            &targets,
            &remnants,
            &copies,
            &volume_views,
            &creations,
            &successions,
            &replaced,
        );
        let mover = Mover::new(
            &upkeep, &catalog, &links, &targets, &fleet, &metrics, &deletions, &copies, &stakes,
            &clones, &exports, &witnesses,
        );
        let auditor = Auditor::new(
            &catalog, &metrics, &links, &fleet, &deletions, &remnants, &exports, &leftovers,
        );
        let past_migrations = PastMigrations::new(&upkeep, &catalog);
        let drains = Drains::new(&catalog, &links, &fleet);
        let lost_disks = LostDisks::new(&catalog, &targets, &fleet, &registrar, &stakes);
        let losses = Losses::new(&catalog, &links, &targets, &fleet, &versions, &stakes);
        let approvals = Approvals::new(&catalog, &write_offs, &stakes, &drives, &losses);
        let drive_additions =
            DriveAdditions::new(&catalog, &registrar, &drives, &losses, &versions);
        let removals = Removals::new(&catalog, &fleet, &registrar, &leftovers, &losses);
        let waiting = Waiting::new(&catalog, &fleet, &registrar, &versions, &continuity, &deposits);
        let certificates = Certificates::new(
            &name,
            &catalog,
            &fleet,
            &links,
            &registrar,
            &versions,
            &keys,
            &drives,
            &losses,
            &node_modes,
            &deposits,
        );
        let confirmations = Confirmations::new(&catalog, &targets, &continuity);
        let absentees = Absentees::new(
            &catalog,
            &targets,
            &fleet,
            &registrar,
            &continuity,
            &deletions,
            &stakes,
            &leftovers,
        );
        let votes = Votes::new(&catalog, &links, &fleet, &registrar, &write_offs, &stakes, &losses);
        let leadership = Leadership::new(
            &name,
            &catalog,
            &fleet,
            &metrics,
            &room,
            &mover,
            &auditor,
            &past_migrations,
            &drains,
            &lost_disks,
            &removals,
            &approvals,
            &votes,
            &confirmations,
            &absentees,
        );
        let reconciler = Reconciler::new(
            &catalog,
            &metrics,
            &deletions,
            &holds,
            &clones,
            &snapshots,
            &exports,
            &disks,
            &connections,
            &old_deletions,
            &volume_deletions,
            &creations,
            &volume_changes,
            &replaced,
        );
        let bypassed_doubts = BypassedDoubts::new(&targets, &fleet);
        let doubts = Doubts::new(&catalog, &links, &fleet, &holds, &bypassed_doubts);
        let node_problems = NodeProblems::new(&upkeep, &links, &fleet, &versions, &write_offs);
        let gauges = Gauges::new(&fleet, &continuity, &metrics, &hosts, &node_views, &unheld);
        let schedules = Schedules::new(
            &catalog,
            &versions,
            &deposits,
            &metrics,
            &targets,
            &snapshots,
            &snapshot_exports,
        );
        let status = Status::new(
            &name,
            &catalog,
            &fleet,
            &versions,
            &waits,
            &paused_guests,
            &continuity,
            &keys,
            &room,
            &hosts,
            &node_views,
            &migrations,
            &migration_holds,
            &volume_problems,
            &unheld,
            &reconciler,
            &doubts,
            &Holdups::new(&catalog, &links, &fleet, &write_offs, &losses, &approvals, &votes),
            &node_problems,
            &ZoneReport::new(&catalog, &fleet),
            &schedules,
            &witnesses,
        );
        let takeovers = Takeovers::new(&catalog, &targets, &fleet);
        let admissions = Admissions::new(&catalog, &links, &fleet, &registrar, &keys, &exports);
        let testimony = Testimony::new(&catalog, &links, &fleet, &marks);
        let relay = Relay::new(&links, &fleet, &versions, &write_offs);
        let reception = Reception::new(
            &testimony,
            &relay,
            &links,
            &fleet,
            &registrar,
            &versions,
            &marks,
            &waits,
            &paused_guests,
            &write_offs,
            &continuity,
            &keys,
            &metrics,
            &gauges,
            &takeovers,
            &admissions,
        );
        let usage = Usage::new(&catalog, &links, &fleet, &hosts, &drives, &paused_guests);

        let calls = Arc::new(Calls {
            witnesses,
            attachments,
            catch_ups,
            certificates,
            connections,
            copies,
            creations,
            doubts,
            drive_additions,
            drives,
            hosts,
            keys: keys.clone(),
            last_copies,
            migrations,
            node_modes,
            node_views,
            domain_drains,
            settings,
            write_watches: WriteWatches::new(&catalog, &targets),
            rebuilder,
            registrar: registrar.clone(),
            remnant_exports,
            replaced,
            room,
            salvages,
            schedules,
            snapshot_exports,
            snapshots,
            standbys: Standbys::new(&catalog, &deposits, &standby_guard),
            status,
            usage,
            versions: versions.clone(),
            gatherings,
            volume_changes,
            volume_deletions,
            volume_views,
            votes,
            waiting,
        });
        Self {
            calls,
            catalog,
            links,
            fleet,
            registrar,
            versions,
            continuity,
            keys,
            metrics,
            reception,
            deposits,
            standby_guard,
            unheld,
            bypassed_doubts,
            reconciler,
            leadership,
        }
    }
}
