//! What survives the controller's death.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_plan::cluster::Cause;
use baton_plan::moves;
use baton_plan::rebuild::Contents;
use baton_proto::admin::{Export, ExportedVolume, Limits};
use baton_proto::limits::REPLICAS;
use baton_proto::{
    BootId, DiskId, Generation, Grant, Mark, NodeId, Placement, ShardId, SnapshotId, State,
    VolumeId,
};

use super::Upkeep;
use super::snapshots::{Snapshots, Source};
use crate::window::Window;

#[derive(Default)]
pub struct Catalog {
    pub last_generation: Generation,
    /// Each shard's disk, as last reported.
    pub disks: BTreeMap<ShardId, DiskId>,
    pub boots: BTreeMap<ShardId, BootId>,
    pub founded_in: BTreeMap<VolumeId, [BootId; REPLICAS]>,
    pub marks: BTreeMap<DiskId, Mark>,
    pub volumes: BTreeMap<VolumeId, Volume>,
    pub window: Window,
    /// Of every volume.
    pub overhang: baton_proto::Overhang,
    pub vms: Vec<Vm>,
    /// Grants whose hosts have yet to confirm that they have closed the exports.
    pub ended: Vec<Grant>,
    /// Those that have been closed. A late copy of an old command may open one again.
    pub closed: Vec<Grant>,
    pub deleted: Vec<VolumeId>,
    pub snapshots: Snapshots,
    /// Without it, replicas and targets move only when a scenario or the swarm says so.
    pub upkeep: Option<Upkeep>,
    pub removing: Option<NodeId>,
    /// Why the planner has begun each of its moves.
    pub causes: Vec<Cause>,
}

pub struct Volume {
    pub size_blocks: u64,
    /// The size asked for, which the replicas may have yet to hear of.
    pub wanted_blocks: u64,
    pub limits: Limits,
    pub placement: Placement,
    pub founding: Option<State>,
    pub is_created: bool,
    /// The members have yet to be seen where they are placed.
    pub moving: Option<moves::Move>,
    pub source: Option<Source>,
}

#[derive(Clone)]
pub struct Vm {
    /// The first is the lead volume. It has none once they are deleted.
    pub volumes: Vec<VolumeId>,
    pub home: Option<Grant>,
    pub moving: Option<Move>,
    /// Every grant that the VM has had. A late call may have had a host export any of them again.
    pub grants: Vec<Grant>,
    /// Its volumes are to be deleted.
    pub is_doomed: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub to: Grant,
    pub plan: Plan,
    pub is_exported: bool,
    pub is_switched: Option<bool>,
}

/// How a move ends. `finish` is timed from when the destination is ready, and `abort` from the
/// beginning.
#[derive(Clone, Copy, Debug)]
pub enum Plan {
    /// Detaches the VM, if it is attached, and attaches it again.
    Attach,
    /// The same, with a revert in between. That takes the generation before the move's.
    Revert {
        volume: VolumeId,
        snapshot: SnapshotId,
        /// It is a rewind, if the snapshot is the newest.
        may_rewind: bool,
    },
    Migrate {
        finish_after: Duration,
        abort_after: Option<Duration>,
    },
    /// A migration with a hold, which stays open until it is given an end.
    Held(Option<End>),
}

#[derive(Clone, Copy, Debug)]
pub enum End {
    Finish,
    Abort,
}

impl Vm {
    pub fn new(volumes: Vec<VolumeId>) -> Self {
        Self { volumes, home: None, moving: None, grants: Vec::new(), is_doomed: false }
    }
}

impl Catalog {
    pub fn export(&self, vm: usize, grant: Grant, claimed: bool) -> Export {
        let exported = |id: &VolumeId| ExportedVolume {
            id: *id,
            name: id.to_string(),
            size_blocks: self.volumes[id].size_blocks,
            overhang: self.overhang,
            shards: self.volumes[id].placement.shards.to_vec(),
            limits: self.volumes[id].limits,
            limits_version: 0,
            salvages: 0,
            vhost_user: Default::default(),
        };
        let volumes = self.vms[vm].volumes.iter().map(exported).collect();
        Export {
            attachment: vm.to_string(),
            grant,
            claimed,
            holds_writes: false,
            volumes,
            snapshot: None,
        }
    }

    /// Takes from a rebuild what no caller would repeat: the marks, and the moves that logs have begun.
    pub fn adopt(&mut self, rebuilt: &Contents) {
        self.marks = rebuilt.marks.values().flatten().copied().collect();
        for (id, volume) in &mut self.volumes {
            let found = rebuilt.volumes.get(id).filter(|it| it.state.placement == volume.placement);
            if let Some((found, old)) = found.zip(volume.moving.as_mut()) {
                // A controller's audit erases the leftovers, which here the end of the move does.
                old.to = found.moving().unwrap_or_default().to;
            }
        }
    }

    pub fn next_generation(&mut self) -> Generation {
        self.last_generation.0 += 1;
        self.last_generation
    }

    pub fn moves(&self) -> impl Iterator<Item = (VolumeId, moves::Move)> {
        self.volumes.iter().filter_map(|(&id, volume)| Some((id, volume.moving.clone()?)))
    }

    pub fn vm_of(&self, volume: VolumeId) -> usize {
        self.vms.iter().position(|vm| vm.volumes.contains(&volume)).expect("each volume is a VM's")
    }

    pub fn home_of(&self, volume: VolumeId) -> Option<Grant> {
        self.vms[self.vm_of(volume)].home
    }

    /// The move to `to`, unless it is over.
    pub fn current(&mut self, vm: usize, to: Grant) -> Option<&mut Move> {
        self.vms[vm].moving.as_mut().filter(|moving| moving.to == to)
    }
}
