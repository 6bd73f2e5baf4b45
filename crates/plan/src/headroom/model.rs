//! Nodes as queues. Each has a capacity that the planner is not told, and a delay that grows without bound
//! as its work nears that. What it can't serve waits in the VMs, and follows their targets.

use std::time::Duration;

use baton_proto::activity::{Activity, Busy, COOL_DOWN, Strain};
use baton_proto::limits::REQUEST_COST_BYTES;
use baton_proto::{NodeId, ShardId, Since, Time, VolumeId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::Transfer;
use crate::cluster::{Cluster, Mode, NodeState, Policy, SLOT_BYTES, ShardState};
use crate::moves::Planner;
use crate::placement::Load;
use crate::room::Account;

pub const NODES: usize = 30;
pub const RACKS: usize = 5;
const VOLUMES: usize = 40 * NODES;
/// The work that a usual node can do in a second.
pub const CAPACITY: f64 = 60_000.0;
const WRITE_SHARE: f64 = 0.75;
const IDLE_DELAY_US: f64 = 500.0;
/// The defaults. No run is ever calm for that long.
const POLICY: Policy = Policy {
    grace: Duration::from_secs(600),
    hold_down: Duration::from_secs(600),
    copies_per_shard: 2,
    slot_bytes: SLOT_BYTES,
};

#[derive(Clone)]
pub struct Node {
    pub capacity: f64,
    pub mode: Mode,
    pub is_up: bool,
    pub is_unwell: bool,
    /// Added to its delay, whatever its work.
    pub extra_us: f64,
}

pub struct Volume {
    /// The target first.
    pub nodes: [usize; 3],
    pub iops: f64,
    pub request_bytes: f64,
    /// Requests that wait in the VM.
    backlog: f64,
    /// The nodes that its target has left, when, and whether in a failover.
    left: Vec<(usize, Time, bool)>,
}

impl Volume {
    /// For one request.
    fn work_on(&self, node: usize) -> f64 {
        let data = self.request_bytes / REQUEST_COST_BYTES as f64;
        let served = if node == self.nodes[0] { 1.0 + (1.0 + WRITE_SHARE) * data } else { 0.0 };
        served + WRITE_SHARE * (1.0 + data)
    }
}

pub struct Model {
    pub nodes: Vec<Node>,
    pub volumes: Vec<Volume>,
    pub transfers: Vec<Transfer>,
    /// Those of them that went back within the cool-down.
    pub returns: usize,
    /// Each second's delay is up to this many times too long or too short.
    pub noise: f64,
    pub random: Pcg64Mcg,
    now: Time,
    planner: Planner,
}

pub fn shard(node: usize) -> ShardId {
    ShardId { node: NodeId(node as u64), index: 0 }
}

impl Model {
    /// Node `n` is in rack `n % RACKS`. Each is the target of as many volumes, whose loads differ.
    pub fn new(seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let volume = |index: usize| {
            let first = index % NODES;
            let mut in_rack = |step: usize| {
                (first + step) % RACKS + RACKS * random.random_range(0..NODES / RACKS)
            };
            let nodes = [first, in_rack(1 + index / NODES % 2), in_rack(3 + index / NODES / 2 % 2)];
            let iops = ((1 + index / NODES) as f64).powf(-0.5);
            Volume { nodes, iops, request_bytes: 8192.0, backlog: 0.0, left: Vec::new() }
        };
        let volumes = (0..VOLUMES).map(volume).collect();
        let node = Node {
            capacity: CAPACITY,
            mode: Mode::Active,
            is_up: true,
            is_unwell: false,
            extra_us: 0.0,
        };
        Self {
            nodes: vec![node; NODES],
            volumes,
            transfers: Vec::new(),
            returns: 0,
            noise: 1.4,
            random,
            now: Time(0),
            planner: Planner::new(POLICY),
        }
    }

    /// Scales the load to this share of what the running nodes can do together.
    pub fn offer(&mut self, share: f64) {
        let up = || (0..NODES).filter(|&node| self.nodes[node].is_up);
        let work = self.offered();
        let times = share * up().map(|it| self.nodes[it].capacity).sum::<f64>()
            / up().map(|it| work[it]).sum::<f64>();
        self.volumes.iter_mut().for_each(|volume| volume.iops *= times);
    }

    /// The most that any running node is asked for, as a share of its capacity.
    pub fn worst_load(&self) -> f64 {
        let loads = self.offered().into_iter().zip(&self.nodes);
        loads.filter(|(_, it)| it.is_up).map(|(work, it)| work / it.capacity).fold(0.0, f64::max)
    }

    pub fn has_backlog(&self) -> bool {
        self.volumes.iter().any(|volume| volume.backlog > 0.0)
    }

    /// Its targets go to either survivor.
    pub fn lose(&mut self, node: usize) {
        self.nodes[node].is_up = false;
        for volume in self.volumes.iter_mut().filter(|volume| volume.nodes[0] == node) {
            volume.nodes.swap(0, *[1, 2].choose(&mut self.random).unwrap());
            volume.left.push((node, self.now, true));
        }
    }

    pub fn run(&mut self, seconds: usize) {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            let cluster = self.serve();
            self.planner.observe(self.now, cluster, []);
            self.planner.relieve().into_iter().for_each(|transfer| self.transfer(transfer));
        }
    }

    fn offered(&self) -> Vec<f64> {
        let (served, followed) = self.work(|volume| volume.iops);
        served.iter().zip(followed).map(|(served, followed)| served + followed).collect()
    }

    /// Each node's, for the volumes whose target it is and for the others.
    fn work(&self, requests: impl Fn(&Volume) -> f64) -> (Vec<f64>, Vec<f64>) {
        let (mut served, mut followed) = (vec![0.0; NODES], vec![0.0; NODES]);
        for volume in &self.volumes {
            let ([target, followers @ ..], requests) = (volume.nodes, requests(volume));
            served[target] += requests * volume.work_on(target);
            followers.iter().for_each(|&it| followed[it] += requests * volume.work_on(it));
        }
        (served, followed)
    }

    /// One second. A node serves its own volumes with what following the others leaves it.
    fn serve(&mut self) -> Cluster {
        for volume in &mut self.volumes {
            volume.backlog += volume.iops * self.random.random_range(0.8..1.2);
        }
        // A VM's queue is only so deep.
        let wanted = |volume: &Volume| volume.backlog.min(2.0 * volume.iops);
        let (asked, _) = self.work(wanted);
        let (mut shares, mut loads) = ([1.0; NODES], [0.0; NODES]);
        for _ in 0..3 {
            let (_, followed) = self.work(|volume| wanted(volume) * shares[volume.nodes[0]]);
            for (index, node) in self.nodes.iter().enumerate() {
                let share = (node.capacity - followed[index]) / asked[index].max(1.0);
                shares[index] = (shares[index] + share.clamp(0.0, 1.0)) / 2.0;
                loads[index] = (asked[index] + followed[index]) / node.capacity;
            }
        }
        let mut activities = vec![Activity::default(); NODES];
        let mut backlogged = [0.0; NODES];
        for (id, volume) in (0..).map(VolumeId).zip(&mut self.volumes) {
            let [target, followers @ ..] = volume.nodes;
            let requests = wanted(volume) * shares[target];
            volume.backlog -= requests;
            backlogged[target] += if volume.backlog >= volume.iops { requests } else { 0.0 };
            let (writes, bytes) = (WRITE_SHARE * requests, volume.request_bytes);
            let logged = Busy {
                volume: id,
                writes: writes as u32,
                logged_bytes: Since((writes * bytes) as u64),
                ..Busy::default()
            };
            let sent_bytes = Since(((requests + writes) * bytes) as u64);
            let served = Busy { requests: requests as u32, sent_bytes, ..logged };
            followers.iter().for_each(|&it| activities[it].add(logged));
            activities[target].add(served);
            // Only failovers are left out, so that the planner's own memory is tested.
            let is_heir = |node: &usize| {
                self.nodes[*node].is_up && !volume.left.iter().any(|it| it.0 == *node && it.2)
            };
            let heirs = || followers.into_iter().filter(is_heir).map(shard).collect();
            activities[target].add_movable(id, served.served(), heirs);
        }
        let state = |(index, mut activity): (usize, Activity)| {
            let (node, load) = (&self.nodes[index], loads[index]);
            let queued = IDLE_DELAY_US * CAPACITY / node.capacity / (1.0 - load).max(0.01);
            let delay_us = ((queued + node.extra_us)
                * self.noise.powf(self.random.random_range(-1.0..1.0)))
                as u32;
            let busy_percent = (100.0 * load.min(1.0)) as u8;
            let is_behind = Since(backlogged[index] > 0.75 * activity.requests as f64);
            activity.strain.0 = Some(Strain { until: self.now, delay_us, busy_percent, is_behind });
            let room = Account::new(1 << 40, 0);
            let state = ShardState {
                load: Load { unwell: node.is_unwell, room, ..Load::default() },
                away: (!node.is_up).then_some(Duration::ZERO),
                activity,
                ..ShardState::default()
            };
            let rack = format!("r{}", index % RACKS);
            NodeState {
                id: shard(index).node,
                zone: Default::default(),
                rack,
                mode: node.mode,
                shards: vec![state],
            }
        };
        Cluster::new(
            POLICY,
            activities.into_iter().enumerate().map(state).collect(),
            Duration::ZERO,
            0,
        )
    }

    fn transfer(&mut self, transfer: Transfer) {
        let volume = &mut self.volumes[transfer.volume.0 as usize];
        let [from, to] = [transfer.from, transfer.to].map(|it| it.node.0 as usize);
        let node = &self.nodes[to];
        assert!(
            volume.nodes[0] == from && node.is_up && !node.is_unwell && node.mode == Mode::Active
        );
        let is_back = volume.left.iter().any(|&(it, at, _)| it == to && self.now - at < COOL_DOWN);
        self.returns += usize::from(is_back);
        let place = volume.nodes.iter().position(|&it| it == to).expect("it has a replica");
        volume.nodes.swap(0, place);
        volume.left.push((from, self.now, false));
        self.transfers.push(transfer);
    }
}
