//! Faults: signals, lost packets, and slow, empty and old disks.
//!
//! Events may overlap on one process, so each takes a hold on it: a process is dead while any event
//! holds it killed, and otherwise stopped while any holds it stopped.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use baton_local::{Process, Role, Signal};
use futures_util::future::{join_all, try_join_all};
use rand::SeedableRng;
use tokio::sync::Mutex;

use super::Run;
use super::events::Scene;
use super::moves::Manner;
use super::network::{Bottleneck, Filter};
use super::scratch::execute;
use super::stage::{Local, blocking};
use crate::check::stalls::{Effect, Outage};
use crate::clock::{Micros, NEVER, micros};
use crate::error::Doing;
use crate::protocol::{HostState, Order};
use crate::traffic::Rng;
use crate::workload::{Action, Disk, Event};
use crate::{Error, http};

/// A disk this slow is as good as gone, as far as the 10 s promise goes.
const DELAY_MS_HARMLESS: u64 = 1000;
/// Time for a stopped node's last writes to reach its disk.
const DISK_SETTLES: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Faults {
    holds: RefCell<HashMap<(Role, usize), Holds>>,
    /// One change of holds at a time reaches the processes.
    signalling: Mutex<()>,
    /// Each outage, and whether it is left in place when the timed part ends.
    outages: RefCell<Vec<(Outage, bool)>>,
}

#[derive(Clone, Copy, Default)]
struct Holds {
    kills: i32,
    stops: i32,
    delay_ms: i64,
}

impl Holds {
    fn state(self) -> HostState {
        match self {
            Self { kills: 1.., .. } => HostState::Killed,
            Self { stops: 1.., .. } => HostState::Stopped,
            _ => HostState::Up,
        }
    }
}

impl Faults {
    pub fn state(&self, role: Role, index: usize) -> HostState {
        self.holds(role, index).state()
    }

    fn holds(&self, role: Role, index: usize) -> Holds {
        self.holds.borrow().get(&(role, index)).copied().unwrap_or_default()
    }

    pub fn is_host_up(&self, host: usize) -> bool {
        self.state(Role::Host, host) == HostState::Up
    }

    pub fn is_node_up(&self, node: usize) -> bool {
        self.state(Role::Node, node) == HostState::Up
    }

    /// How many faults a node is suffering now.
    pub fn on_node(&self, node: usize) -> usize {
        let is_on = |it: &Outage| {
            it.span.end == NEVER && it.effect != Effect::Amnesia && it.nodes.contains(&node)
        };
        self.outages.borrow().iter().filter(|(outage, _)| is_on(outage)).count()
    }

    /// Whether processes are being killed or started just now.
    pub fn is_changing(&self) -> bool {
        self.signalling.try_lock().is_err()
    }

    pub fn outages(&self) -> Vec<Outage> {
        self.outages.borrow().iter().map(|(outage, _)| outage.clone()).collect()
    }

    /// When the last outage that can be waited out ends.
    pub fn calm_from(&self) -> Micros {
        let outages = self.outages.borrow();
        let passing = outages.iter().filter(|(_, lasts)| !lasts);
        passing.map(|(outage, _)| outage.span.end).max().unwrap_or(0)
    }
}

impl Run {
    /// Returns when the fault ended, which for a zombie is before its last move does.
    pub async fn inflict(&self, mut scene: Scene<'_>) -> Result<Micros, Error> {
        let (hosts, nodes, action) =
            (scene.hosts.clone(), scene.nodes.clone(), &scene.event.action);
        let effect = match *action {
            Action::Cut { .. } => Effect::Cut,
            Action::SlowDisk { delay_ms: ..DELAY_MS_HARMLESS, .. } => Effect::Harmless,
            Action::SlowLink { .. } => Effect::Harmless,
            _ => Effect::Away,
        };
        let outage = Outage { span: self.clock.now()..NEVER, effect, hosts, nodes };
        let lasts = scene.event.for_s.is_none()
            && !matches!(action, Action::SlowLink { .. })
            && self.can_last(&outage)
            && !self.is_disk_lost_after(scene.event.at_s);
        let entry = self.faults.outages.borrow().len();
        self.faults.outages.borrow_mut().push((outage, lasts));

        let mut rng = Rng::from_rng(&mut scene.rng);
        let (begun, has_begun) = tokio::sync::oneshot::channel();
        let fault = async {
            let suffered = self.suffer(&scene, lasts, || _ = begun.send(())).await;
            let end = if lasts { NEVER } else { self.clock.now() };
            self.faults.outages.borrow_mut()[entry].0.span.end = end;
            suffered.map(|()| end)
        };
        let rescue = async {
            if matches!(action, Action::Zombie { .. }) && has_begun.await.is_ok() {
                let (hosts, vms) =
                    (Some(&scene.hosts[..]), self.fleet.on(&scene.hosts).into_iter());
                join_all(
                    vms.map(|vm| self.move_vm(vm, hosts, Manner::Forced, Rng::from_rng(&mut rng))),
                )
                .await;
            }
        };
        tokio::join!(fault, rescue).0
    }

    /// Whether every request can be answered, and all data read back, with this outage and those
    /// before it left in place. Any other that is for good ends with the timed part.
    fn can_last(&self, outage: &Outage) -> bool {
        let outages = self.faults.outages.borrow();
        let lasting = outages.iter().filter(|(_, lasts)| *lasts).map(|(outage, _)| outage);
        let lost = lasting.chain([outage]).filter(|outage| outage.effect == Effect::Away);
        let lost: BTreeSet<_> = lost.flat_map(|outage| &outage.nodes).collect();
        let racks = |nodes: &mut dyn Iterator<Item = usize>| {
            nodes.map(|node| &self.stage.racks[node]).collect::<BTreeSet<_>>().len()
        };
        let is_one_of_three_racks = racks(&mut lost.iter().map(|node| **node)) == 1
            && racks(&mut (0..self.stage.nodes.len())) >= 3;
        let befalls_only_nodes = outage.hosts.is_empty() && !outage.nodes.is_empty();
        befalls_only_nodes
            && outage.effect != Effect::Cut
            && (lost.len() <= 1 || is_one_of_three_racks)
    }

    /// A node that returns without its data needs both other replicas in order to catch up.
    fn is_disk_lost_after(&self, at_s: f64) -> bool {
        self.workload.events.iter().any(|event| {
            let loses_disk =
                matches!(event.action, Action::Kill { disk: Disk::Empty | Disk::Old, .. });
            loses_disk && event.for_s.is_some_and(|for_s| event.at_s + for_s >= at_s)
        })
    }

    /// Begins the fault and, unless it `lasts`, ends it in its time.
    async fn suffer(
        &self,
        scene: &Scene<'_>,
        lasts: bool,
        begun: impl FnOnce(),
    ) -> Result<(), Error> {
        let (kill, stop) =
            (Holds { kills: 1, ..Holds::default() }, Holds { stops: 1, ..Holds::default() });
        let (role, indexes, hold) = match scene.event.action {
            Action::Zombie { .. } => (Role::Host, &scene.hosts[..], stop),
            Action::KillAgent { .. } => (Role::Host, &scene.hosts[..], kill),
            Action::KillControl {} => (Role::Control, &[0][..], kill),
            Action::Kill { .. } => (Role::Node, &scene.nodes[..], kill),
            Action::Pause { .. } => (Role::Node, &scene.nodes[..], stop),
            Action::SlowDisk { delay_ms, .. } => (
                Role::Node,
                &scene.nodes[..],
                Holds { delay_ms: delay_ms as i64, ..Holds::default() },
            ),
            Action::SlowLink { mbit_s, .. } => {
                let bottleneck = self.narrow_links(scene, mbit_s.get()).await?;
                self.clock.sleep_until(self.end_of(scene.event)).await;
                return blocking(|| bottleneck.remove()).await;
            }
            _ => {
                let filter = self.lose_packets(scene).await?;
                if !lasts {
                    self.clock.sleep_until(self.end_of(scene.event)).await;
                    blocking(|| filter.remove()).await?;
                }
                return Ok(());
            }
        };
        if let Action::KillAgent { .. } = scene.event.action {
            self.gather_services(indexes.iter().copied()).await;
        }
        let end = self.end_of(scene.event);
        self.hold(role, indexes, hold, 1).await?;
        begun();
        if lasts {
            return Ok(());
        }
        if let Action::Kill { disk: disk @ (Disk::Empty | Disk::Old), .. } = scene.event.action {
            self.replace_disks(scene, disk).await?;
        }
        self.clock.sleep_until(end).await;
        self.hold(role, indexes, hold, -1).await
    }

    pub async fn restart_node(&self, node: usize) -> Result<(), Error> {
        let kill = Holds { kills: 1, ..Holds::default() };
        self.hold(Role::Node, &[node], kill, 1).await?;
        self.hold(Role::Node, &[node], kill, -1).await
    }

    /// When a fault that begins now ends.
    fn end_of(&self, event: &Event) -> Micros {
        event.for_s.map_or(self.timed().end, |for_s| self.clock.now() + micros(for_s))
    }

    async fn lose_packets(&self, scene: &Scene<'_>) -> Result<Filter, Error> {
        let local = self.stage.local();
        let addresses = |role, indexes: &[usize]| -> Vec<_> {
            indexes.iter().map(|index| local.process(role, *index).entry().address).collect()
        };
        let (hosts, nodes) =
            (addresses(Role::Host, &scene.hosts), addresses(Role::Node, &scene.nodes));
        let (these, those) = match scene.event.action {
            Action::Cut { hosts: 0, .. } => (nodes.clone(), Some(nodes)),
            Action::Cut { .. } => (hosts, Some(nodes)),
            _ => ([hosts, nodes].concat(), None),
        };
        let (event, metrics_port) = (scene.index, local.process(Role::Node, 0).metrics().port());
        blocking(move || Filter::install(event, &these, those.as_deref(), metrics_port)).await
    }

    async fn narrow_links(&self, scene: &Scene<'_>, mbit_s: u32) -> Result<Bottleneck, Error> {
        let address = |node: &usize| self.stage.local().process(Role::Node, *node).entry().address;
        let (event, nodes): (_, Vec<_>) = (scene.index, scene.nodes.iter().map(address).collect());
        blocking(move || Bottleneck::install(event, &nodes, mbit_s)).await
    }

    /// Takes a hold on each process, or with `times` = -1 lets go of it.
    async fn hold(
        &self,
        role: Role,
        indexes: &[usize],
        hold: Holds,
        times: i32,
    ) -> Result<(), Error> {
        let turn = self.faults.signalling.lock().await;
        let mut changes = Vec::new();
        for &index in indexes {
            let mut holds = self.faults.holds.borrow_mut();
            let holds = holds.entry((role, index)).or_default();
            let before = holds.state();
            holds.kills += times * hold.kills;
            holds.stops += times * hold.stops;
            holds.delay_ms += i64::from(times) * hold.delay_ms;
            changes.extend((holds.state() != before).then_some((index, before, holds.state())));
        }
        // VMs must expect a closed connection before it closes, but send their last writes to an
        // agent that has already stopped. A stall counts from before the agent's start.
        self.tell_workers(role, &changes, &[HostState::Killed, HostState::Up]).await?;
        let (local, signals) = (self.stage.local().clone(), changes.clone());
        blocking(move || signal(&local, role, &signals)).await?;
        self.tell_workers(role, &changes, &[HostState::Stopped]).await?;
        drop(turn);

        let is_slow =
            |index: &&usize| hold.delay_ms != 0 || self.faults.holds(role, **index).delay_ms != 0;
        let delays = indexes.iter().filter(is_slow).map(|node| self.delay_disk(*node));
        try_join_all(delays).await.map(drop)
    }

    async fn tell_workers(
        &self,
        role: Role,
        changes: &[Change],
        states: &[HostState],
    ) -> Result<(), Error> {
        for &state in states {
            let hosts: Vec<_> = changes.iter().filter(|it| it.2 == state).map(|it| it.0).collect();
            if role == Role::Host && !hosts.is_empty() {
                self.workers.order_all(Order::Host { hosts, state }).await?;
            }
        }
        Ok(())
    }

    /// A node that is down is told when it returns, and may then need a moment to listen.
    async fn delay_disk(&self, node: usize) -> Result<(), Error> {
        let (process, began) = (self.stage.local().process(Role::Node, node), self.clock.now());
        while self.faults.is_node_up(node) {
            let delay_ms = self.faults.holds(Role::Node, node).delay_ms;
            match http::call("POST", &process.url(&format!("/faults/disk-delay?ms={delay_ms}")))
                .await
            {
                Err(_) if self.clock.now() < began + super::PATIENCE => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                told => return told.map(drop).doing(format!("slow {}'s disk", process.name())),
            }
        }
        Ok(())
    }

    async fn replace_disks(&self, scene: &Scene<'_>, disk: Disk) -> Result<(), Error> {
        let (local, event, nodes) = (self.stage.local().clone(), scene.index, scene.nodes.clone());
        let (span, hosts) = (self.clock.now()..NEVER, Vec::new());
        let amnesia = Outage { span, effect: Effect::Amnesia, hosts, nodes: nodes.clone() };
        self.faults.outages.borrow_mut().push((amnesia, true));
        let replace = move |node| {
            let process = local.process(Role::Node, node);
            process.empty_data()?;
            if disk == Disk::Old {
                let copy = old_disk(&local, event, node);
                fs::rename(copy, process.entry().data).doing("put an old disk back")?;
            }
            Ok(())
        };
        blocking(move || nodes.into_iter().try_for_each(replace)).await
    }

    fn old_disk_events(&self) -> impl Iterator<Item = usize> {
        let is_old = |event: &Event| matches!(event.action, Action::Kill { disk: Disk::Old, .. });
        self.workload.events.iter().enumerate().filter(move |it| is_old(it.1)).map(|it| it.0)
    }

    pub fn wants_old_disks(&self) -> bool {
        self.old_disk_events().next().is_some()
    }

    /// Draws the nodes of each event that brings old disks back, and copies their disks as a power
    /// cut would leave them. Every node is stopped meanwhile, so that none takes another for lost.
    pub async fn copy_old_disks(
        &self,
        served: &[u64],
    ) -> Result<HashMap<usize, Vec<usize>>, Error> {
        let mut chosen = HashMap::new();
        for event in self.old_disk_events() {
            chosen.insert(event, self.draw_nodes(event, served).await?);
        }
        let local = self.stage.local().clone();
        blocking(move || {
            let all = || local.cluster.with_role(Role::Node);
            all().try_for_each(Process::pause)?;
            std::thread::sleep(DISK_SETTLES);
            for (&event, &node) in
                chosen.iter().flat_map(|(event, nodes)| nodes.iter().map(move |node| (event, node)))
            {
                let (data, copy) =
                    (local.process(Role::Node, node).entry().data, old_disk(&local, event, node));
                execute(Command::new("cp").args(["-a", "--reflink=auto"]).args([&data, &copy]))?;
                execute(Command::new("sync").arg("--file-system").arg(&copy))?;
            }
            all().try_for_each(Process::resume)?;
            Ok(chosen)
        })
        .await
    }
}

/// A process, the state that it was in, and the one that it is to be in.
type Change = (usize, HostState, HostState);

fn signal(local: &Local, role: Role, changes: &[Change]) -> Result<(), Error> {
    for &(index, before, after) in changes {
        let process = local.process(role, index);
        if before == HostState::Killed {
            process.start()?;
        }
        process.signal(match after {
            HostState::Up => Signal::CONT,
            HostState::Stopped => Signal::STOP,
            HostState::Killed => Signal::KILL,
        })?;
    }
    // Only now, so that a rack dies all at once.
    let killed = changes.iter().filter(|change| change.2 == HostState::Killed);
    killed.for_each(|change| local.process(role, change.0).wait_gone());
    Ok(())
}

fn old_disk(local: &Local, event: usize, node: usize) -> PathBuf {
    local.scratch.path().join(format!("old-disk-{event}-{node}"))
}
