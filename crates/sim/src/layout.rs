//! Which processes are one node's shards, and which nodes share a rack or a zone.

use std::ops::Range;

use baton_plan::domains::Domains;
use baton_proto::admin::Zone;
use baton_proto::{NodeId, RackId, ShardId};

use crate::network::Pid;

/// The shards are numbered across the nodes: first each node's shard 0, then each node's shard 1,
/// and so on. So a node's number is also that of its first shard. The nodes go round the racks.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub nodes: usize,
    /// Of each node.
    pub shards: usize,
    pub racks: usize,
    /// The racks go round these. It is 0, or at least three.
    pub zones: usize,
}

impl Layout {
    pub fn shard_pids(self) -> Range<Pid> {
        0..self.nodes * self.shards
    }

    pub fn pid_of(self, shard: ShardId) -> Pid {
        usize::from(shard.index) * self.nodes + shard.node.0 as Pid
    }

    pub fn shard_of(self, pid: Pid) -> ShardId {
        ShardId { node: NodeId(self.machine_of(pid) as u64), index: (pid / self.nodes) as u16 }
    }

    /// A shard's node. A host or the controller is a machine of its own.
    pub fn machine_of(self, pid: Pid) -> Pid {
        if self.shard_pids().contains(&pid) { pid % self.nodes } else { pid }
    }

    /// All that runs on the same machine, `pid` included.
    pub fn siblings(self, pid: Pid) -> impl Iterator<Item = Pid> + Clone {
        let count = if self.shard_pids().contains(&pid) { self.shards } else { 1 };
        (self.machine_of(pid)..).step_by(self.nodes).take(count)
    }

    pub fn rack_of(self, shard: Pid) -> usize {
        self.machine_of(shard) % self.racks
    }

    pub fn rack_name(self, shard: Pid) -> String {
        self.rack_of(shard).to_string()
    }

    pub fn rack_id(self, shard: ShardId) -> RackId {
        RackId::named(&self.rack_name(self.pid_of(shard)))
    }

    pub fn zone(self, shard: Pid) -> Zone {
        match self.zones {
            0 => Zone::None,
            _ => Zone::Named(self.domain_of(shard).to_string()),
        }
    }

    /// The widest failure domain that it is in: its zone, or its rack if there are none.
    pub fn domain_of(self, shard: Pid) -> usize {
        self.rack_of(shard).checked_rem(self.zones).unwrap_or(self.rack_of(shard))
    }

    /// The nodes in the same one as this shard.
    pub fn domain(self, shard: Pid) -> Vec<Pid> {
        (0..self.nodes).filter(|&it| self.domain_of(it) == self.domain_of(shard)).collect()
    }

    pub fn domains(self) -> Domains {
        let nodes = Vec::from_iter((0..self.nodes).map(|it| (self.zone(it), self.rack_name(it))));
        Domains::new((0..).zip(&nodes).map(|(id, (zone, rack))| (NodeId(id), zone, &**rack, true)))
    }

    /// The nodes in the same rack as this shard.
    pub fn rack(self, shard: Pid) -> Vec<Pid> {
        (self.rack_of(shard)..self.nodes).step_by(self.racks).collect()
    }
}
