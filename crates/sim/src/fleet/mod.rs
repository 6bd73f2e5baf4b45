//! Thousands of processes, to see what each node sends and holds as the cluster grows.
//!
//! The shards, stores, agents and checks are those of a [`World`](crate::World), but all processes
//! move in step over a plainer network. Time on the processor is not modelled.

mod calls;
mod fabric;

use std::collections::BTreeMap;
use std::time::Duration;

use baton_core::shard::{Memory, Shard};
use baton_proto::admin::{AdminMessage, Command, Export, ExportedVolume, Limits};
use baton_proto::limits::REPLICAS;
use baton_proto::{Generation, Grant, HostId, Link, Message, NodeId, Output, Party, RackId};
use baton_proto::{Op, Record, ShardId, State, Time, VolumeId};
use baton_store::Config;

use self::calls::{Calls, Order};
use self::fabric::Fabric;
use crate::check::{Verdict, Wiretap};
use crate::clock::Clock;
use crate::controller::CONTROL;
use crate::dice::{Dice, ms, us};
use crate::guest::{Load, Logbook, VOLUME_BLOCKS, VOLUME_SECTORS};
use crate::host::Host;
use crate::network::{Input, Pid};
use crate::node::{Approval, Drives, Node, SimStore};

const STEP: Duration = us(500);
/// One host in this many has busy guests. The rest are idle.
const BUSY_HOSTS: usize = 50;
const BUSY: Load = Load { pause: Some(ms(400)), depth: 1, trim_percent: 0, ..Load::STEADY };

pub struct Fleet {
    now: Time,
    nodes: Vec<Node>,
    hosts: Vec<Host>,
    /// These three are by process: the nodes, and then the hosts.
    clocks: Vec<Clock>,
    wake_at: Vec<Time>,
    sent: Vec<u64>,
    fabric: Fabric,
    logbook: Logbook,
    wiretap: Wiretap,
    generation: Generation,
    /// Each VM's, on the host where it runs or is bound for.
    exports: Vec<Export>,
    calls: Calls,
    are_guests_resting: bool,
    /// For each volume, the nodes that have reported becoming its target.
    targets: BTreeMap<VolumeId, Vec<Pid>>,
}

impl Fleet {
    pub fn new(mut dice: Dice, nodes: usize, hosts: usize) -> Verdict<Self> {
        let (now, pids) = (Time(0), 0..nodes + hosts);
        let clocks: Vec<_> =
            pids.map(|_| Clock::new(now, now + dice.span(ms(1000), ms(9000)))).collect();
        let mut fleet = Self {
            now,
            nodes: Vec::new(),
            hosts: Vec::new(),
            wake_at: vec![now; clocks.len()],
            sent: vec![0; clocks.len()],
            fabric: Fabric::new(dice.fork()),
            logbook: Logbook::default(),
            wiretap: Wiretap::default(),
            generation: Generation(0),
            exports: Vec::new(),
            calls: Calls::default(),
            are_guests_resting: false,
            targets: BTreeMap::new(),
            clocks,
        };
        for (pid, local) in fleet.clocks.iter().map(|clock| clock.read(now)).enumerate() {
            if pid < nodes {
                let id = NodeId(pid as u64);
                let mut node =
                    Node::new(id, (1, Drives::ONE), &mut dice, Memory::DEFAULT, Config::default());
                node.start((now, local), Approval::Refused, &mut dice)?;
                node.handle(0, local, CONTROL, Input::Link(Link::Up));
                fleet.nodes.push(node);
            } else {
                fleet.hosts.push_mut(Host::new(HostId(pid as u64), dice.fork())).start(now, local);
            }
        }
        fleet.run_for(ms(20))?;
        Ok(fleet)
    }

    pub fn shard_id(node: Pid) -> ShardId {
        ShardId { node: NodeId(node as u64), index: 0 }
    }

    /// Creates a VM's volumes on these shards, already owned by the next host in turn.
    pub fn add_vm(&mut self, placements: &[[ShardId; REPLICAS]]) {
        let vm = self.exports.len();
        let host = self.nodes.len() + vm % self.hosts.len();
        self.generation.0 += 1;
        let grant = Grant { generation: self.generation, host: HostId(host as u64) };
        let volumes = placements.iter().map(|&shards| self.create(shards, grant)).collect();
        let export = Export {
            attachment: vm.to_string(),
            grant,
            claimed: true,
            holds_writes: false,
            volumes,
            snapshot: None,
        };
        self.exports.push(export.clone());
        self.command(host, Command::Export(Box::new(export)));
    }

    /// The VMs that do I/O.
    pub fn busy_vms(&self) -> Vec<usize> {
        (0..self.exports.len()).filter(|vm| is_busy(vm % self.hosts.len())).collect()
    }

    /// Begins to move a VM to another host that is as busy. Its guest goes on at the source until it is fenced.
    pub fn migrate(&mut self, vm: usize) {
        let (export, first_host) = (&mut self.exports[vm], self.nodes.len());
        let (old, from) = (export.grant, export.grant.host.0 as Pid);
        let to = first_host + (from - first_host + BUSY_HOSTS) % self.hosts.len();
        self.generation.0 += 1;
        export.grant = Grant { generation: self.generation, host: HostId(to as u64) };
        let on = |disks: &[ExportedVolume], record: Record| {
            Vec::from_iter(
                disks.iter().map(|it| Order::ToTarget(it.id, Op::Commit(record.clone()))),
            )
        };
        let offered = Box::new(Export { claimed: false, ..export.clone() });
        let steps = [
            on(&export.volumes, Record::Offer(export.grant)),
            vec![Order::ToHost(to, Command::Export(offered))],
            on(&export.volumes[..1], Record::Claim(export.grant)),
            on(&export.volumes, Record::Claim(export.grant)),
            on(&export.volumes, Record::Release(old.generation)),
            vec![Order::ToHost(from, Command::Unexport { generation: old.generation })],
        ];
        self.calls.begin(steps.into());
    }

    /// Reports a failed path for each of a VM's disks.
    pub fn report_paths(&mut self, vm: usize) {
        let reports = self.exports[vm].volumes.iter().map(|it| Order::ToTarget(it.id, Op::Locate));
        self.calls.begin([reports.collect()].into());
    }

    /// How many migrations and reports are unfinished.
    pub fn open_calls(&self) -> usize {
        self.calls.open()
    }

    /// Cuts every host off for a while.
    pub fn cut_off_hosts(&mut self, span: Duration) {
        self.fabric.glitch((self.now, self.now + span), |pid| pid >= self.nodes.len(), |_| true);
    }

    /// Likewise these nodes, which go on running.
    pub fn cut_off(&mut self, nodes: &[Pid], span: Duration) {
        self.fabric.glitch((self.now, self.now + span), |pid| nodes.contains(&pid), |_| true);
    }

    /// By the nodes' latest reports: how many volumes are served, and how many of those are degraded.
    pub fn service(&self) -> [u32; 2] {
        let reports = self.nodes.iter().filter_map(|node| Some(node.shard(0)?.report()));
        reports.fold([0; 2], |[served, degraded], it| {
            [served + it.targets, degraded + it.degraded.count]
        })
    }

    /// Cuts every path for a while. The `lost` nodes never come back.
    pub fn glitch(&mut self, span: Duration, lost: &[Pid]) {
        self.fabric.glitch((self.now, self.now + span), |_| true, |pid| !lost.contains(&pid));
        lost.iter().for_each(|&node| drop(self.take_shard(node)));
    }

    pub fn run_for(&mut self, span: Duration) -> Verdict {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + STEP;
            let target_of = |volume| *self.targets[&volume].last().expect("it has had a target");
            for (to, message) in self.calls.take_messages(target_of) {
                self.wiretap.observe(CONTROL, self.party(to), &message)?;
                self.deliver(CONTROL, to, Input::Message(message));
            }
            for (to, from, input) in self.fabric.step(self.now) {
                self.deliver(self.party(from), to, input);
            }
            for pid in 0..self.wake_at.len() {
                if self.wake_at[pid] <= self.now {
                    self.turn(pid)?;
                }
            }
        }
        Ok(())
    }

    /// The same with no new I/O, since the simulated disks keep each write in memory.
    pub fn rest_for(&mut self, span: Duration) -> Verdict {
        self.are_guests_resting = true;
        self.run_for(span)?;
        self.are_guests_resting = false;
        self.wake_at.fill(self.now);
        Ok(())
    }

    /// How many messages each node has sent since this was last asked.
    pub fn take_sent(&mut self) -> Vec<u64> {
        self.sent[..self.nodes.len()].iter_mut().map(std::mem::take).collect()
    }

    pub fn targets(&self) -> &BTreeMap<VolumeId, Vec<Pid>> {
        &self.targets
    }

    /// The longest that any request has waited, answered or not, since this was last asked.
    pub fn take_longest_stall(&mut self) -> Duration {
        let guests = self.hosts.iter().flat_map(|host| host.guests.values());
        let waits = guests.filter_map(|guest| Some(self.now - guest.waiting_since()?));
        waits.fold(std::mem::take(&mut self.logbook.longest_stall), Duration::max)
    }

    pub fn answered(&self) -> u64 {
        self.logbook.answered
    }

    /// Takes a node's shard away, so that its memory can be weighed. Its disk stays.
    pub fn take_shard(&mut self, node: Pid) -> Option<Shard<SimStore>> {
        self.nodes[node].stop(self.now, false).pop()
    }

    fn create(&mut self, shards: [ShardId; REPLICAS], grant: Grant) -> ExportedVolume {
        let volume = VolumeId(self.targets.len() as u64 + 1);
        let running = |shard: ShardId| self.nodes[shard.node.0 as Pid].shard(0).expect("it runs");
        let founder = |shard: ShardId| (shard, RackId(shard.node.0), running(shard).report().disk);
        let mut state = State::new(VOLUME_BLOCKS, shards.map(founder));
        state.ownership.offer(grant);
        state.ownership.claim(grant);
        for shard in shards {
            let state = Box::new(state.clone());
            self.command(
                shard.node.0 as Pid,
                Command::Create {
                    volume,
                    state,
                    unfilled: Default::default(),
                    footprint_bytes: Default::default(),
                },
            );
        }
        self.targets.insert(volume, Vec::new());
        self.logbook.history.add_volume(volume, VOLUME_SECTORS);
        let (name, shards, limits) = (volume.to_string(), shards.to_vec(), Limits::default());
        ExportedVolume {
            id: volume,
            name,
            size_blocks: VOLUME_BLOCKS,
            overhang: Default::default(),
            shards,
            limits,
            limits_version: 0,
            salvages: 0,
            vhost_user: Default::default(),
        }
    }

    fn command(&mut self, to: Pid, command: Command) {
        let message = Message::Admin(AdminMessage::Command { tag: 0, command });
        self.deliver(CONTROL, to, Input::Message(message));
    }

    fn deliver(&mut self, from: Party, to: Pid, input: Input) {
        let local = self.clocks[to].read(self.now);
        self.wake_at[to] = self.now;
        match to.checked_sub(self.nodes.len()) {
            None => self.nodes[to].handle(0, local, from, input),
            Some(host) => self.hosts[host].handle(self.now, local, from, input),
        }
    }

    fn turn(&mut self, pid: Pid) -> Verdict {
        let (now, clock) = (self.now, &self.clocks[pid]);
        let (outputs, wake_at) = match pid.checked_sub(self.nodes.len()) {
            None => {
                self.nodes[pid].take_facts(0);
                self.nodes[pid].turn(0, now, clock)?
            }
            Some(host) => {
                let load =
                    if is_busy(host) && !self.are_guests_resting { &BUSY } else { &Load::IDLE };
                self.hosts[host].turn((now, clock), load, &mut self.logbook, &mut self.wiretap)?
            }
        };
        self.wake_at[pid] = wake_at;
        outputs.into_iter().try_for_each(|output| self.emit(pid, output))
    }

    fn emit(&mut self, from: Pid, output: Output) -> Verdict {
        match output {
            Output::Connect(shard) => self.fabric.connect(from, shard.node.0 as Pid),
            Output::Redial(_) | Output::Forget(_) => {}
            Output::Send(to, message) => {
                self.sent[from] += 1;
                self.wiretap.observe(self.party(from), to, &message)?;
                match (to, message) {
                    (
                        Party::Shard(ShardId { node: NodeId(to), .. }) | Party::Host(HostId(to)),
                        message,
                    ) => {
                        self.fabric.send(from, to as Pid, message);
                    }
                    (_, Message::Admin(AdminMessage::Report(report))) => {
                        for takeover in &report.takeovers {
                            self.targets.entry(takeover.volume).or_default().push(from);
                        }
                    }
                    (_, message) => self.calls.hear(from, &message)?,
                }
            }
        }
        Ok(())
    }

    fn party(&self, pid: Pid) -> Party {
        if pid < self.nodes.len() {
            Party::Shard(Self::shard_id(pid))
        } else {
            Party::Host(HostId(pid as u64))
        }
    }
}

fn is_busy(host: usize) -> bool {
    host.is_multiple_of(BUSY_HOSTS)
}
