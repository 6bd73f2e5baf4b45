//! What an operator can do to a world, and see of it.

use std::ops::Range;
use std::time::Duration;

use baton_core::agent::DiskKey;
use baton_core::shard::{Memory, Shard};
use baton_core::store::prelude::*;
use baton_plan::cluster::Cause;
use baton_plan::moves::is_vacated;
use baton_proto::admin::{Command, Limits};
use baton_proto::limits::REPLICAS;
use baton_proto::peer::{Envelope, PeerMessage};
use baton_proto::{HostId, Message, Op, Party, Request, Since, State, Time, VolumeId, in_bytes};
use baton_store::Config;

use super::{Role, World};
use crate::check::{SECTOR_BYTES, Verdict, require};
use crate::controller::{Plan, Upkeep};
use crate::dice::{Dice, ms};
use crate::guest::{BLOCK_SECTORS, Guest, Load, VOLUME_SECTORS, Verb};
use crate::layout::Layout;
use crate::network::Pid;
use crate::node::{Drives, SimStore};
use crate::trace::Trace;
use crate::traffic::Traffic;
use crate::window::Window;

pub struct Shape {
    pub nodes: usize,
    /// Of each node.
    pub shards: usize,
    pub racks: usize,
    pub zones: usize,
    pub drives: Drives,
    pub hosts: usize,
    pub memory: Memory,
    /// How large each volume is at first.
    pub size_blocks: u64,
    /// For each VM, the shards of each of its volumes, the first target first.
    pub vms: Vec<Vec<[Pid; REPLICAS]>>,
}

impl World {
    /// Starts every process. The controller then creates the volumes, numbered from 1, and
    /// attaches the VMs to the hosts in turn.
    pub fn new(dice: Dice, shape: &Shape, trace: Trace) -> Verdict<Self> {
        Self::with_store(dice, shape, &Config::tiny(), trace)
    }

    pub fn with_store(dice: Dice, shape: &Shape, store: &Config, trace: Trace) -> Verdict<Self> {
        let mut world = Self::empty(dice, shape, store, trace);
        for pid in world.everyone() {
            world.boot(pid)?;
        }
        for (vm, volumes) in shape.vms.iter().enumerate() {
            let placements = volumes.iter().map(|pids| pids.map(|pid| world.layout.shard_of(pid)));
            world.controller.add_vm(shape.size_blocks, &placements.collect::<Vec<_>>());
            world.begin(vm, world.host_pids().start + vm % shape.hosts, Plan::Attach);
        }
        world.logbook.history.window = world.controller.catalog().window;
        for volume in world.volumes() {
            let sectors = world.sectors_to_judge(shape.size_blocks);
            world.logbook.history.add_volume(volume, sectors);
        }
        Ok(world)
    }

    /// Every volume ends so many sectors before the end of its last block. The world must not have run yet.
    pub fn cut_volumes_short(&mut self, sectors: u64) {
        assert!(self.now == Time(0) && sectors < BLOCK_SECTORS);
        self.controller.set_overhang(Since((sectors * SECTOR_BYTES) as u16));
    }

    /// How many a guest can use, of a volume of this size.
    pub fn sectors_in(&self, size_blocks: u64) -> u64 {
        let bytes = in_bytes(size_blocks, self.controller.catalog().overhang);
        (bytes - self.window().first_byte()) / SECTOR_BYTES
    }

    /// Those of all the blocks that it has, or may grow to.
    pub(super) fn sectors_to_judge(&self, size_blocks: u64) -> u64 {
        VOLUME_SECTORS.max(self.sectors_in(size_blocks).next_multiple_of(BLOCK_SECTORS))
    }

    pub(crate) fn window(&self) -> Window {
        self.logbook.history.window
    }

    pub fn wait_until_attached(&mut self) -> Verdict {
        let all = self.run_until(ms(10_000), Self::are_vms_settled)?;
        require!(Progress, all, "a VM was not attached within 10 s");
        Ok(())
    }

    pub fn set_load(&mut self, load: Load) {
        self.load = load;
        self.wake_all();
    }

    /// Has the guest that owns the volume make a request.
    pub fn request(&mut self, verb: Verb, volume: VolumeId, sectors: Range<u64>) {
        let home = self.controller.catalog().home_of(volume);
        let guest = home.and_then(|home| {
            let host = self.hosts.iter_mut().find(|host| host.id == home.host)?;
            host.guests.get_mut(&home.generation)
        });
        if let Some(guest) = guest {
            guest.request(verb, volume, sectors);
        }
        self.wake_all();
    }

    /// The same, unless the agent would leave it in the VM's socket.
    pub fn offer(&mut self, verb: Verb, volume: VolumeId, sectors: Range<u64>) {
        if self.accepts(volume) {
            self.request(verb, volume, sectors);
        }
    }

    /// Whether the owner's agent would take another request from its VM.
    pub fn accepts(&self, volume: VolumeId) -> bool {
        self.controller.catalog().home_of(volume).is_some_and(|home| {
            let key = DiskKey { volume, generation: home.generation };
            self.hosts.iter().any(|host| host.id == home.host && host.accepts(key))
        })
    }

    pub fn begin(&mut self, vm: usize, host: Pid, plan: Plan) {
        self.trace.note(self.now, format_args!("ACT VM {vm} to {host}: {plan:?}"));
        self.controller.begin(vm, HostId(host as u64), plan);
        self.wake_all();
    }

    pub fn place(&mut self, volume: VolumeId, shards: [Pid; REPLICAS]) {
        self.trace.note(self.now, format_args!("ACT place {volume} on {shards:?}"));
        self.controller.place(volume, shards.map(|pid| self.layout.shard_of(pid)));
        self.wake_all();
    }

    pub fn keep_up(&mut self, upkeep: Option<Upkeep>) {
        self.trace.note(self.now, format_args!("ACT {upkeep:?}"));
        self.controller.keep_up(self.now, upkeep);
        self.wake_all();
    }

    /// In place of any removal that is under way.
    pub fn begin_removal(&mut self, node: Pid) {
        self.trace.note(self.now, format_args!("ACT remove node {node}"));
        self.controller.set_removing(Some(self.layout.shard_of(node).node));
    }

    /// The node that is being removed, once the planner says that it may go.
    pub fn vacated(&self) -> Option<Pid> {
        let catalog = self.controller.catalog();
        let node = catalog.removing?;
        let mut placed = catalog.volumes.values().flat_map(|volume| volume.placement.shards);
        let moves = catalog.moves().map(|(_, moving)| moving);
        is_vacated(node, placed.any(|shard| shard.node == node), moves).then_some(node.0 as Pid)
    }

    pub fn causes_of_moves(&self) -> Vec<Cause> {
        self.controller.catalog().causes.clone()
    }

    pub fn ask(&mut self, volume: VolumeId, op: Op) {
        self.trace.note(self.now, format_args!("ACT {volume} {op:?}"));
        self.controller.ask(volume, op);
        self.wake_all();
    }

    /// Tells every node that just these are drained. Nobody asks their targets to leave.
    pub fn mark_drained(&mut self, nodes: &[Pid]) {
        self.trace.note(self.now, format_args!("ACT drained {nodes:?}"));
        let ids = Vec::from_iter(nodes.iter().map(|&it| self.layout.shard_of(it).node));
        self.nodes.iter_mut().for_each(|node| node.configure(|it| it.drained.clone_from(&ids)));
    }

    /// Drains every other node, and asks the volume's target to leave. Unlike balancing, that can take it back.
    pub fn drain_towards(&mut self, volume: VolumeId, node: Pid) {
        self.mark_drained(&Vec::from_iter(self.node_pids().filter(|&it| it != node)));
        self.ask(volume, Op::Transfer { to: None });
    }

    pub fn grow(&mut self, volume: VolumeId, by_blocks: u64) {
        self.trace.note(self.now, format_args!("ACT grow {volume} by {by_blocks}"));
        let most = self.window().end_block();
        self.controller.change(volume, |volume| {
            volume.wanted_blocks = most.min(volume.wanted_blocks + by_blocks);
        });
        self.wake_all();
    }

    pub fn limit(&mut self, volume: VolumeId, limits: Limits) {
        self.trace.note(self.now, format_args!("ACT {volume} {limits:?}"));
        self.controller.change(volume, |volume| volume.limits = limits);
        self.wake_all();
    }

    /// Detaches the VM and deletes its volumes, unless it is on the move.
    pub fn delete(&mut self, vm: usize) {
        self.trace.note(self.now, format_args!("ACT delete VM {vm}"));
        self.controller.delete(vm);
        self.wake_all();
    }

    /// Sends a request from the host, behind its agent's back.
    pub fn forge(&mut self, host: Pid, node: Pid, request: Request) -> Verdict {
        self.send(host, Party::Shard(self.layout.shard_of(node)), Message::Request(request))
    }

    /// Sends a message from the shard, behind its back.
    pub fn forge_envelope(&mut self, from: Pid, to: Pid, envelope: Envelope) -> Verdict {
        let message = Message::Peer(PeerMessage::Replica(envelope));
        self.send(from, Party::Shard(self.layout.shard_of(to)), message)
    }

    pub fn tell(&mut self, shard: Pid, command: Command) {
        if let Command::Expelled(members) = &command {
            self.losses.expelled_members.extend(members);
        }
        self.controller.tell(self.layout.shard_of(shard), command);
        self.wake_all();
    }

    pub fn remove(&mut self, volume: VolumeId, node: Pid, as_of: u64) {
        let salvages = self.state(volume).map_or(0, State::salvages);
        self.tell(node, Command::Remove { volume, salvages, as_of });
    }

    pub fn remove_leftover(&mut self, volume: VolumeId, node: Pid) {
        self.controller.remove_leftover(volume, self.layout.shard_of(node));
        self.wake_all();
    }

    /// Whether every volume must survive the loss of any one zone, or rack if there are none.
    pub fn are_volumes_spread(&self) -> bool {
        self.volumes().into_iter().all(|it| self.copies.is_spread(it, self.placement_version(it)))
    }

    pub fn placement_version(&self, volume: VolumeId) -> u64 {
        self.controller.catalog().volumes[&volume].placement.version
    }

    pub fn repeat_an_old_call(&mut self) {
        self.controller.repeat_an_old_call();
        self.wake_all();
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn shard_pids(&self) -> Range<Pid> {
        self.layout.shard_pids()
    }

    /// Each node, by its first shard.
    pub fn node_pids(&self) -> Range<Pid> {
        0..self.nodes.len()
    }

    pub fn host_pids(&self) -> Range<Pid> {
        self.shard_pids().end..self.controller_pid()
    }

    pub fn controller_pid(&self) -> Pid {
        self.processes.len() - 1
    }

    pub fn volumes(&self) -> Vec<VolumeId> {
        self.controller.catalog().volumes.keys().copied().collect()
    }

    pub fn vm_of(&self, volume: VolumeId) -> usize {
        self.controller.catalog().vm_of(volume)
    }

    pub fn placement(&self, volume: VolumeId) -> [Pid; REPLICAS] {
        self.controller.catalog().volumes[&volume].placement.shards.map(|it| self.layout.pid_of(it))
    }

    /// `None` unless it is a shard, and running.
    pub fn shard(&self, pid: Pid) -> Option<&Shard<SimStore>> {
        let Role::Shard(node, index) = self.role(pid) else { return None };
        self.nodes[node].shard(index)
    }

    pub fn store(&self, pid: Pid) -> Option<&SimStore> {
        self.shard(pid).map(Shard::store)
    }

    /// The target of each epoch that has served the volume.
    pub fn targets(&self, volume: VolumeId) -> Vec<Pid> {
        self.wiretap
            .targets(volume)
            .into_iter()
            .map(|(_, shard)| self.layout.pid_of(shard))
            .collect()
    }

    /// The volume's state, from whichever running shard has the latest.
    pub fn state(&self, volume: VolumeId) -> Option<&State> {
        let states = self.shard_pids().filter_map(|pid| self.store(pid)?.state(volume));
        states.max_by_key(|state| state.applied.index)
    }

    /// The host whose guest runs the VM, unless it is on the move.
    pub fn home(&self, vm: usize) -> Option<Pid> {
        self.owner(vm).and(self.controller.catalog().vms[vm].home).map(|home| home.host.0 as Pid)
    }

    /// The longest that any request has waited since this was last asked, answered or not.
    pub fn take_longest_stall(&mut self) -> Duration {
        let waiting = self.waiting_since().map(|since| self.now - since).unwrap_or_default();
        std::mem::take(&mut self.logbook.longest_stall).max(waiting)
    }

    /// What each request took, of those answered since the last call.
    pub fn take_latencies(&mut self) -> Vec<(VolumeId, Duration)> {
        self.logbook.latencies.replace(Vec::new()).unwrap_or_default()
    }

    /// Whether the guests have sent all that they were told to.
    pub fn has_sent_requests(&self) -> bool {
        self.waiting_since() != Some(Time(0))
    }

    /// When the oldest unanswered request was made.
    pub fn waiting_since(&self) -> Option<Time> {
        self.hosts
            .iter()
            .flat_map(|host| host.guests.values())
            .filter_map(Guest::waiting_since)
            .min()
    }

    pub fn answered(&self) -> u64 {
        self.logbook.answered
    }

    pub fn refused_for_space(&self) -> u64 {
        self.logbook.refused_for_space
    }

    pub fn refused_for_damage(&self) -> u64 {
        self.logbook.refused_for_damage
    }

    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.traffic)
    }

    /// Whether each VM runs at its home, or has been deleted.
    pub(super) fn are_vms_settled(&self) -> bool {
        let vms = &self.controller.catalog().vms;
        (0..vms.len()).all(|vm| vms[vm].volumes.is_empty() || self.owner(vm).is_some())
    }

    pub(super) fn owner(&self, vm: usize) -> Option<&Guest> {
        let vm = &self.controller.catalog().vms[vm];
        let home = vm.home.filter(|_| vm.moving.is_none() && !vm.is_doomed)?;
        self.hosts.iter().find(|host| host.id == home.host)?.guests.get(&home.generation)
    }

    pub(super) fn wake_all(&mut self) {
        self.processes.iter_mut().for_each(|process| process.wake_at = self.now);
    }
}
