//! One seed's run. The seed picks a cluster, a load and a few kinds of trouble, and then strikes at
//! random. Leaving most kinds out of each run lets the rest go deeper (Groce et al., "Swarm
//! testing").

mod acts;
mod catalogs;
mod demotions;
mod drives;
mod holds;
mod last_copies;
mod lasting;
mod old_disks;
mod room;
mod siblings;
mod sizes;
mod snapshots;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use baton_core::shard::Memory;
use baton_plan::cluster::Policy;
use baton_plan::placement::{self, Placer, Site};
use baton_plan::room::Account;
use baton_proto::VolumeId;
use baton_proto::limits::{EXTENT_BLOCKS, REPLICAS};
use strum::VariantArray;

use self::acts::Act;
use self::catalogs::CatalogActs;
use self::demotions::DemotionActs;
use self::drives::DriveActs;
use self::last_copies::LastCopyActs;
use self::lasting::LastingFaults;
use self::old_disks::OldDiskActs;
use self::room::TightRoom;
use self::siblings::SiblingActs;
use self::sizes::OddSize;
use self::snapshots::SnapshotActs;
use crate::check::{Promise, Verdict, Violation};
use crate::dice::{Dice, ms, us};
use crate::network::Sockets;
use crate::{Backup, Kind, Layout, Load, Pid, Shape, Trace, Upkeep, VOLUME_BLOCKS, Work, World};

/// The moments at which a fault may lie in wait.
const AMBUSHES: [Kind; 11] = {
    use Kind::*;
    [
        Claim,
        Committed,
        Appended,
        Members,
        Snapshot,
        Dismiss,
        VoteRequest,
        VoteReply,
        TakeOver,
        Confirm,
        Patch,
    ]
};

/// A run that sends more is taken for a storm that feeds itself. It is a few times the most that any has needed.
const MESSAGES_MAX: u64 = 5_000_000;

/// What a run that kept every promise has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub simulated: Duration,
    pub requests: u64,
    pub messages: u64,
    pub acts: u64,
    pub target_changes: u64,
    pub snapshots: u64,
    /// Those that the planner chose.
    pub moves: u64,
    pub work: Work,
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            simulated: self.simulated + other.simulated,
            requests: self.requests + other.requests,
            messages: self.messages + other.messages,
            acts: self.acts + other.acts,
            target_changes: self.target_changes + other.target_changes,
            snapshots: self.snapshots + other.snapshots,
            moves: self.moves + other.moves,
            work: self.work + other.work,
        }
    }
}

/// Which clusters a seed may pick from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clusters {
    Any,
    /// The same, with no snapshots to shift the faults of a seed that failed before there were any.
    WithoutSnapshots,
    /// One shard to a node, and one node to a rack, with the acts that there were before the
    /// simulator had more. A seed that failed then still draws the same cluster, load and acts.
    Flat,
    /// Any, with no faults but those that last.
    Calm,
    /// Any, whose agents also hand over to new processes.
    HandingOver,
    /// Any acts, in clusters with zones above their racks. Some volumes begin in fewer than three.
    Zoned,
    /// Any, with volumes that end within a block, or of 16 TiB with their guests at the end.
    OddSized,
}

pub fn run(seed: u64, trace: Trace) -> Verdict<Tally> {
    run_in(Clusters::Any, seed, trace)
}

pub fn run_in(clusters: Clusters, seed: u64, trace: Trace) -> Verdict<Tally> {
    let run = AssertUnwindSafe(|| {
        crate::membership::run(seed)?;
        Swarm::new(clusters, seed, trace)?.run()
    });
    catch_unwind(run).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        let detail = text.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default();
        Err(Violation { promise: Promise::NoPanic, detail })
    })
}

struct Swarm {
    is_flat: bool,
    is_calm: bool,
    handovers: Option<Dice>,
    dice: Dice,
    world: World,
    vms: usize,
    load: Load,
    acts: Vec<Act>,
    catalog_acts: CatalogActs,
    demotion_acts: Option<DemotionActs>,
    drive_acts: DriveActs,
    snapshot_acts: SnapshotActs,
    sibling_acts: Option<SiblingActs>,
    last_copy_acts: LastCopyActs,
    old_disk_acts: OldDiskActs,
    lasting_faults: Option<LastingFaults>,
    tight_room: Option<TightRoom>,
    backups: Vec<Backup>,
    /// The longest that a fault lasts.
    longest: Duration,
}

impl Swarm {
    fn new(clusters: Clusters, seed: u64, trace: Trace) -> Verdict<Self> {
        let handovers = (clusters == Clusters::HandingOver).then(|| Dice::new(!seed));
        let is_zoned = clusters == Clusters::Zoned;
        let odd = (clusters == Clusters::OddSized).then(|| OddSize::new(seed));
        let clusters =
            if handovers.is_some() || is_zoned || odd.is_some() { Clusters::Any } else { clusters };
        let (mut dice, is_flat) = (Dice::new(seed), clusters == Clusters::Flat);
        let layout =
            if is_zoned { choose_zones(&mut dice) } else { choose_layout(&mut dice, is_flat) };
        let (Layout { nodes, shards, racks, zones }, hosts) = (layout, dice.pick(&[2, 2, 3]));
        let disks: &[usize] = dice.pick(&[&[1][..], &[1], &[2], &[3], &[1, 1], &[2, 1], &[2, 2]]);
        let mut placer = (!is_flat && dice.percent(40)).then(|| placer(layout, dice.entropy()));
        let mut place = |_| match &mut placer {
            Some(placer) => placer.place().expect("all are up").map(|it| layout.pid_of(it)),
            None => any_placement(&mut dice, layout),
        };
        let vm = |&disks: &usize| (0..disks).map(&mut place).collect();
        let vms = disks.iter().map(vm).collect();
        let memory = dice.pick(&[Memory::DEFAULT, Memory::TINY]);

        let share = dice.pick(&[15, 30, 50, 100]);
        let known = if is_flat { &Act::VARIANTS[..=Act::Delete as usize] } else { Act::VARIANTS };
        let mut acts = vec![dice.pick(known)];
        for &act in known {
            let copies = if dice.percent(share) { dice.pick(&[1, 1, 3]) } else { 0 };
            acts.extend(std::iter::repeat_n(act, copies));
        }
        let longest = dice.pick(&[ms(300), ms(1200), ms(1200), ms(4000)]);
        let load = choose_load(&mut dice);
        let size_blocks = if acts.contains(&Act::Grow) { EXTENT_BLOCKS - 2 } else { VOLUME_BLOCKS };
        let OddSize { more_blocks, fewer_sectors } = odd.unwrap_or_default();
        let size_blocks = size_blocks + more_blocks;
        let lasting_percent = match clusters {
            Clusters::Any | Clusters::HandingOver | Clusters::Zoned | Clusters::OddSized => 25,
            Clusters::Calm => 100,
            Clusters::WithoutSnapshots | Clusters::Flat => 0,
        };
        let drive_acts = DriveActs::new(seed, is_flat);
        let drives = drive_acts.drives;
        let shape = Shape { nodes, shards, racks, zones, drives, hosts, memory, size_blocks, vms };
        let tiny = baton_store::Config::tiny();
        let store = baton_store::Config { log_stay_bytes: 2 * tiny.slab_bytes, ..tiny };
        let mut world = World::with_store(dice.fork(), &shape, &store, trace)?;
        world.cut_volumes_short(fewer_sectors);
        if !is_flat && dice.percent(60) {
            world.keep_up(Some(choose_upkeep(&mut dice)));
        }
        let demotion_acts = DemotionActs::new(seed, if clusters == Clusters::Any { 30 } else { 0 });
        if seed % 2 == 1 {
            world.use_sockets(Sockets::WithLanes);
        }
        world.expel_lost_voters();
        world.demote_after(demotion_acts.as_ref().map(|it| it.after));
        let sibling_acts = SiblingActs::new(seed, clusters == Clusters::Any, &mut world);
        Ok(Self {
            is_flat,
            is_calm: clusters == Clusters::Calm,
            handovers,
            dice,
            world,
            vms: disks.len(),
            load,
            acts,
            catalog_acts: CatalogActs::new(seed, clusters == Clusters::Any),
            demotion_acts,
            drive_acts,
            sibling_acts,
            snapshot_acts: SnapshotActs::new(seed, clusters == Clusters::Any),
            last_copy_acts: LastCopyActs::new(seed, clusters == Clusters::Any),
            old_disk_acts: OldDiskActs::new(seed, clusters == Clusters::Any),
            lasting_faults: LastingFaults::new(seed, lasting_percent),
            tight_room: TightRoom::new(seed, if clusters == Clusters::Any { 40 } else { 0 }),
            backups: Vec::new(),
            longest,
        })
    }

    fn run(mut self) -> Verdict<Tally> {
        self.world.limit_messages(MESSAGES_MAX);
        self.world.set_load(self.load);
        if self.dice.percent(80) {
            self.world.wait_until_attached()?;
        }
        let gap = self.dice.pick(&[ms(100), ms(400), ms(400), ms(1500)]);
        let ambush_percent = self.dice.pick(&[0, 30, 80]);
        // A few runs are long enough to overflow the lists of past runs, epochs and owners.
        let length =
            if self.dice.percent(2) { ms(90_000) } else { self.dice.span(ms(2000), ms(10_000)) };
        let (mut acts, mut end) = (0, self.world.now() + length);
        if self.is_calm {
            self.world.run_for(length / 10)?;
        }
        while self.world.now() < end && !self.is_calm {
            let began = self.world.now();
            self.last_copy_acts.maybe_act(&mut self.world, self.load)?;
            end = end + (self.world.now() - began);
            let sighted = if self.dice.percent(ambush_percent) {
                self.world.run_until_sent(gap, self.dice.pick(&AMBUSHES))?
            } else {
                self.world.run_for(self.dice.span(gap / 16, gap)).map(|()| None)?
            };
            if sighted.is_none() {
                self.snapshot_acts.maybe_act(&mut self.world, self.load)?;
            }
            let (a, b) = sighted.unwrap_or_else(|| (self.victim(), self.victim()));
            let (victim, other) = self.dice.pick(&[(a, b), (b, a)]);
            let act = self.dice.pick(&self.acts);
            self.maybe_hand_over();
            self.act(act, victim, other)?;
            if let Some(acts) = &mut self.sibling_acts {
                acts.maybe_act(&mut self.world)?;
            }
            self.world.judge_bases()?;
            self.catalog_acts.maybe_act(&mut self.world, self.longest)?;
            self.drive_acts.maybe_act(&mut self.world, self.longest)?;
            self.old_disk_acts.maybe_act(&mut self.world, self.longest)?;
            if let Some(acts) = &mut self.demotion_acts {
                acts.maybe_act(&mut self.world, self.longest)?;
            }
            self.snapshot_acts.maybe_act(&mut self.world, self.load)?;
            self.world.run_for(self.dice.span(us(100), gap / 4))?;
            if self.world.vacated().is_some() {
                self.world.complete_removal(self.dice.span(ms(1), self.longest))?;
            }
            self.maybe_hand_over();
            acts += 1;
        }
        // Requests wake what has gone to sleep, and so can hide that it never would have.
        if self.dice.percent(50) {
            self.world.set_load(Load::IDLE);
        }
        if !self.is_calm && self.dice.percent(60) {
            let (layout, victim) = (self.world.layout(), self.victim());
            let node = victim % layout.nodes;
            let filled = self.dice.percent(30).then(|| self.dice.index(layout.shard_pids().end));
            self.world.demand_progress_without(node, filled)?;
        }
        let mut world = self.world.finish()?;
        let layout = world.layout();
        // Outside the envelope, so it comes once all else has been judged.
        if !(self.is_flat || self.is_calm)
            && self.dice.percent(15)
            && world.drill_salvage(&mut self.dice, self.load, |dice| any_placement(dice, layout))?
        {
            world = world.finish()?;
        } else if let Some(faults) = self.lasting_faults.take() {
            world.restart_after_unheard_missing_blocks()?;
            world.demote_after(None);
            faults.drill(&mut world, self.load)?;
            world = world.finish()?;
        } else if !self.is_flat && !world.volumes().is_empty() && self.dice.percent(50) {
            world.restart_after_unheard_missing_blocks()?;
            self.world = world;
            self.drill_holds()?;
            world = self.world.finish()?;
        } else if let Some(room) = self.tight_room {
            world.restart_after_unheard_missing_blocks()?;
            room.drill(&mut world)?;
            world = world.finish()?;
        }
        if let Some(acts) = self.demotion_acts.take_if(|it| it.wants_drill(&world)) {
            acts.drill(&mut world, self.load)?;
            world = world.finish()?;
        }
        let traffic = world.take_traffic();
        let changes = world.volumes().into_iter().map(|v| world.targets(v).len() as u64 - 1);
        Ok(Tally {
            simulated: world.now() - Default::default(),
            requests: world.answered(),
            messages: traffic.all_messages(),
            acts,
            target_changes: changes.sum(),
            snapshots: traffic.messages(Kind::Snapshot),
            moves: world.causes_of_moves().len() as u64,
            work: world.work(),
        })
    }

    fn maybe_hand_over(&mut self) {
        let Some(dice) = &mut self.handovers else { return };
        for host in self.world.host_pids().filter(|_| dice.percent(40)) {
            self.world.hand_over(host);
        }
    }

    fn volume(&mut self) -> VolumeId {
        self.dice.pick(&self.world.volumes())
    }

    /// Targets suffer most, and then the other nodes.
    fn victim(&mut self) -> Pid {
        let volume = self.volume();
        match (self.dice.below(3), self.world.targets(volume).last()) {
            (0, Some(&target)) => target,
            (1, _) if self.is_flat || self.dice.percent(30) => {
                self.dice.index(self.world.shard_pids().end)
            }
            (1, _) => self.dice.pick(&self.world.placement(volume)),
            _ => self.dice.pick(&self.world.everyone()),
        }
    }
}

fn choose_layout(dice: &mut Dice, is_flat: bool) -> Layout {
    if is_flat {
        let nodes = dice.pick(&[3, 3, 4, 4, 5]);
        return Layout { nodes, shards: 1, racks: nodes, zones: 0 };
    }
    let nodes = dice.pick(&[3, 3, 4, 4, 4, 5, 6]);
    let racks = dice.pick(&[1, 2, 3, 3, 3, 3, 4]).min(nodes);
    Layout { nodes, shards: dice.pick(&[1, 2, 2, 3]), racks, zones: 0 }
}

fn choose_zones(dice: &mut Dice) -> Layout {
    let (nodes, racks, zones) = dice.pick(&[(4, 4, 3), (5, 5, 3), (6, 6, 3), (6, 5, 3), (6, 6, 4)]);
    Layout { nodes, shards: dice.pick(&[1, 1, 2]), racks, zones }
}

fn placer(layout: Layout, seed: u64) -> Placer {
    let (shards, id) = (layout.shards as u16, |pid| layout.shard_of(pid));
    let site =
        |node| Site { node: id(node).node, domain: layout.domain_of(node).to_string(), shards };
    let mut placer = Placer::new(&Vec::from_iter((0..layout.nodes).map(site)), seed);
    let load = placement::Load { up: true, room: Account::new(1 << 30, 0), ..Default::default() };
    layout.shard_pids().for_each(|pid| placer.set_load(id(pid), load));
    placer
}

fn choose_upkeep(dice: &mut Dice) -> Upkeep {
    let policy = Policy {
        grace: dice.pick(&[ms(0), ms(1000), ms(3000)]),
        hold_down: dice.pick(&[ms(0), ms(0), ms(2000)]),
        copies_per_shard: dice.pick(&[1, 4]),
        // Some of a run's volumes are larger than this, and some smaller.
        slot_bytes: 1 << 20,
    };
    let capacity_bytes = dice.pick(&[128 << 10, 512 << 10, 2 << 20, u64::MAX]);
    Upkeep { policy, capacity_bytes, request_weight: dice.pick(&[1, 1000]) }
}

/// Three shards on three nodes, which is all that replicas may count on. More often than not they
/// are in as many racks or zones as can be.
fn any_placement(dice: &mut Dice, layout: Layout) -> [Pid; REPLICAS] {
    let spreads = (layout.racks < layout.nodes || layout.zones > 0)
        && layout.racks >= REPLICAS
        && dice.percent(70);
    let mut left: Vec<Pid> = (0..layout.nodes).collect();
    std::array::from_fn(|_| {
        let node = left.swap_remove(dice.index(left.len()));
        left.retain(|&other| !spreads || layout.domain_of(other) != layout.domain_of(node));
        if layout.shards == 1 { node } else { dice.pick(&Vec::from_iter(layout.siblings(node))) }
    })
}

fn choose_load(dice: &mut Dice) -> Load {
    let (pause, depth) = dice.pick(&[(30, 1), (60, 3), (150, 4), (400, 12), (3000, 4)]);
    Load {
        pause: Some(ms(pause)),
        depth,
        read_percent: dice.pick(&[10, 40, 70]),
        trim_percent: dice.pick(&[0, 5, 30]),
        partial_percent: dice.pick(&[0, 20, 70]),
        large_percent: dice.pick(&[0, 0, 0, 2]),
        is_narrow: dice.percent(15),
    }
}
