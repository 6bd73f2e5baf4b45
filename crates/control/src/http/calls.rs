//! The parts that serve the API's calls.
//!
//! Each records its intent before it acts, in the catalog or in a lead volume's log, and then takes
//! only steps that are safe to repeat and to delay. So it may die at any point, or race with itself
//! on another controller, and the reconciler can take it up from wherever it stopped.

use std::sync::Arc;

use crate::attachments::Attachments;
use crate::attachments::connections::Connections;
use crate::attachments::migrations::Migrations;
use crate::attachments::writes::WriteWatches;
use crate::backups::schedules::Schedules;
use crate::backups::standbys::Standbys;
use crate::certificates::Certificates;
use crate::copies::Copies;
use crate::hosts::Hosts;
use crate::keys::Keys;
use crate::members::Registrar;
use crate::members::Versions;
use crate::nodes::additions::DriveAdditions;
use crate::nodes::catch_up::CatchUps;
use crate::nodes::domains::DomainDrains;
use crate::nodes::doubts::Doubts;
use crate::nodes::drives::Drives;
use crate::nodes::modes::NodeModes;
use crate::nodes::views::NodeViews;
use crate::recovery::{Rebuilder, Witnesses};
use crate::room::Room;
use crate::salvage::Salvages;
use crate::salvage::exports::RemnantExports;
use crate::salvage::replaced::Replaced;
use crate::settings::Settings;
use crate::snapshots::Snapshots;
use crate::snapshots::exports::SnapshotExports;
use crate::status::Status;
use crate::upkeep::votes::Votes;
use crate::usage::Usage;
use crate::volumes::changes::VolumeChanges;
use crate::volumes::creation::Creations;
use crate::volumes::deletion::VolumeDeletions;
use crate::volumes::gathering::Gatherings;
use crate::volumes::last_copies::LastCopies;
use crate::volumes::views::VolumeViews;
use crate::waiting::Waiting;

pub struct Calls {
    pub attachments: Arc<Attachments>,
    pub catch_ups: Arc<CatchUps>,
    pub certificates: Arc<Certificates>,
    pub connections: Arc<Connections>,
    pub copies: Arc<Copies>,
    pub creations: Arc<Creations>,
    pub doubts: Arc<Doubts>,
    pub drive_additions: Arc<DriveAdditions>,
    pub drives: Arc<Drives>,
    pub votes: Arc<Votes>,
    pub gatherings: Arc<Gatherings>,
    pub hosts: Arc<Hosts>,
    pub keys: Arc<Keys>,
    pub last_copies: Arc<LastCopies>,
    pub migrations: Arc<Migrations>,
    pub node_modes: Arc<NodeModes>,
    pub node_views: Arc<NodeViews>,
    pub domain_drains: Arc<DomainDrains>,
    pub rebuilder: Arc<Rebuilder>,
    pub registrar: Arc<Registrar>,
    pub remnant_exports: Arc<RemnantExports>,
    pub replaced: Arc<Replaced>,
    pub room: Arc<Room>,
    pub salvages: Arc<Salvages>,
    pub schedules: Arc<Schedules>,
    pub snapshot_exports: Arc<SnapshotExports>,
    pub snapshots: Arc<Snapshots>,
    pub standbys: Arc<Standbys>,
    pub status: Arc<Status>,
    pub settings: Arc<Settings>,
    pub usage: Arc<Usage>,
    pub write_watches: Arc<WriteWatches>,
    pub versions: Arc<Versions>,
    pub volume_changes: Arc<VolumeChanges>,
    pub volume_deletions: Arc<VolumeDeletions>,
    pub volume_views: Arc<VolumeViews>,
    pub waiting: Arc<Waiting>,
    pub witnesses: Arc<Witnesses>,
}
