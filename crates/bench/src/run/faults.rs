//! Playing a fault from its start to its end, and keeping the list of outages by which the checker
//! excuses a stall. `holds`, `network`, `lag` and `old_disks` do the actual harm.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::time::Duration;

use baton_api::{Replica, ReplicaState, VolumeHealth};
use baton_local::Role;
use futures_util::future::{join_all, try_join_all};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use tokio::sync::OnceCell;

use super::Run;
use super::events::Scene;
use super::fleet::Volume;
use super::holds::Hold;
use super::lag::{Lag, Relay};
use super::moves::Manner;
use super::network::{Bottleneck, Filter};
use super::stage::blocking;
use crate::Error;
use crate::check::stalls::{Effect, Outage};
use crate::clock::{Micros, NEVER, micros};
use crate::traffic::Rng;
use crate::workload::{Action, Disk, Event, Operations};

/// A disk or link this slow is as good as gone, as far as the 10 s promise goes.
const DELAY_MS_HARMLESS: u64 = 1000;
/// So is a link that loses this much.
const LOSS_PERCENT_HARMLESS: f64 = 50.0;
/// A node with a slow disk is found sick, and has lost its targets, within this time.
const VERDICT_TIME: Duration = Duration::from_secs(4);
const REBUILD_POLL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Faults {
    /// Each outage, and whether it is left in place when the timed part ends.
    outages: RefCell<Vec<(Outage, bool)>>,
    /// The nodes of each event that has begun.
    choices: RefCell<HashMap<usize, Vec<usize>>>,
    relay: OnceCell<Relay>,
}

impl Faults {
    pub fn note_choice(&self, event: usize, nodes: &[usize]) {
        self.choices.borrow_mut().insert(event, nodes.to_vec());
    }

    pub fn choice_of(&self, event: usize) -> Option<Vec<usize>> {
        self.choices.borrow().get(&event).cloned()
    }

    /// How many faults a node is suffering now.
    pub fn on_node(&self, node: usize) -> usize {
        let is_on = |it: &Outage| {
            it.span.end == NEVER && it.effect != Effect::Amnesia && it.nodes.contains(&node)
        };
        self.outages.borrow().iter().filter(|(outage, _)| is_on(outage)).count()
    }

    pub fn outages(&self) -> Vec<Outage> {
        self.outages.borrow().iter().map(|(outage, _)| outage.clone()).collect()
    }

    /// The nodes that have yet to be rebuilt, each with its place in the list of outages.
    fn amnesias(&self) -> Vec<(usize, usize)> {
        let outages = self.outages().into_iter().enumerate();
        let open = outages.filter(|(_, it)| it.effect == Effect::Amnesia && it.span.end == NEVER);
        open.map(|(entry, outage)| (entry, outage.nodes[0])).collect()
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
            Action::SlowDisk { delay_ms: ..DELAY_MS_HARMLESS, .. }
            | Action::Lag { delay_ms: ..DELAY_MS_HARMLESS, .. }
            | Action::Loss { percent: ..LOSS_PERCENT_HARMLESS, .. }
            | Action::SlowLink { .. }
            | Action::SlowCpu { .. } => Effect::Harmless,
            _ => Effect::Away,
        };
        let outage = Outage { span: self.clock.now()..NEVER, effect, hosts, nodes };
        let would_slow_the_read_back = matches!(
            action,
            Action::SlowLink { .. }
                | Action::Lag { .. }
                | Action::Loss { .. }
                | Action::SlowCpu { .. }
                | Action::SlowDisk { iops: Some(_), .. }
        );
        let may_last = scene.event.for_s.is_none()
            && !would_slow_the_read_back
            && self.can_last(&outage)
            && !self.is_disk_lost_after(scene.event.at_s);
        let lasts = may_last || matches!(action, Action::FailDrive { .. });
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

    /// Does `work` while the nodes that are `sick_at_creation` have slow disks.
    pub async fn beside_sick_nodes(
        &self,
        work: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        let nodes = Vec::from_iter(0..self.workload.cluster.sick_at_creation);
        if nodes.is_empty() {
            return work.await;
        }
        let hold = Hold::SlowDisk { delay_ms: 100, iops: None };
        self.hold(Role::Node, &nodes, hold).await?;
        work.await?;
        tokio::time::sleep(VERDICT_TIME).await;
        self.release(Role::Node, &nodes, hold).await
    }

    /// Ends each node's amnesia once all of its volumes have reported it rebuilt. It runs beside the
    /// load, and so asks about one volume at a time, and about none again that has said so.
    pub async fn watch_rebuilds(&self) -> Infallible {
        let volumes: Vec<_> = self.fleet.volumes().collect();
        // For each outage, how many of the volumes need its node's rebuild no more.
        let mut rebuilt = HashMap::<usize, usize>::new();
        loop {
            tokio::time::sleep(REBUILD_POLL).await;
            for (entry, node) in self.faults.amnesias() {
                let count = rebuilt.entry(entry).or_default();
                while *count < volumes.len() && self.is_rebuilt(volumes[*count], node).await {
                    *count += 1;
                }
                if *count == volumes.len() {
                    self.faults.outages.borrow_mut()[entry].0.span.end = self.clock.now();
                }
            }
        }
    }

    /// A volume that another fault keeps from being healthy still tells which replicas are current.
    async fn is_rebuilt(&self, volume: &Volume, node: usize) -> bool {
        if !volume.replicas.borrow().contains(&node) {
            return true;
        }
        let is_current =
            |it: &Replica| it.node == self.stage.nodes[node] && it.state == ReplicaState::Current;
        self.holds.is_node_up(node)
            && self.stage.api.volume(&volume.name).await.is_ok_and(|described| {
                described.health == VolumeHealth::Healthy
                    || described.replicas.iter().any(is_current)
            })
    }

    /// Whether every request can be answered, and all data read back, with this outage and those
    /// before it left in place. Any other that is for good ends with the timed part.
    fn can_last(&self, outage: &Outage) -> bool {
        let outages = self.faults.outages.borrow();
        let lasting = outages.iter().filter(|(_, lasts)| *lasts).map(|(outage, _)| outage);
        let lost = lasting.chain([outage]).filter(|outage| outage.effect == Effect::Away);
        let lost: BTreeSet<_> = lost.flat_map(|outage| &outage.nodes).collect();
        let racks = Vec::from_iter(self.stage.racks.iter().cloned().map(Some));
        let is_one_of_three = |domains: &[Option<String>]| {
            BTreeSet::from_iter(lost.iter().map(|node| &domains[**node])).len() == 1
                && domains.iter().all(Option::is_some)
                && BTreeSet::from_iter(domains).len() >= 3
        };
        let befalls_only_nodes = outage.hosts.is_empty() && !outage.nodes.is_empty();
        befalls_only_nodes
            && outage.effect != Effect::Cut
            && (lost.len() <= 1 || is_one_of_three(&racks) || is_one_of_three(&self.stage.zones))
    }

    /// A node that has lost data needs both other replicas in order to catch up.
    fn is_disk_lost_after(&self, at_s: f64) -> bool {
        self.workload.events.iter().any(|event| match event.action {
            Action::Kill { disk: Disk::Empty | Disk::Old, .. } => {
                event.for_s.is_some_and(|for_s| event.at_s + for_s >= at_s)
            }
            Action::FailDrive { .. } => event.at_s >= at_s,
            _ => false,
        })
    }

    /// Begins the fault and, unless it `lasts`, ends it in its time.
    async fn suffer(
        &self,
        scene: &Scene<'_>,
        lasts: bool,
        begun: impl FnOnce(),
    ) -> Result<(), Error> {
        let (role, indexes, hold) = match scene.event.action {
            Action::Zombie { .. } => (Role::Host, &scene.hosts[..], Hold::Stop),
            Action::KillAgent { .. } => (Role::Host, &scene.hosts[..], Hold::Kill),
            Action::KillControl {} => (Role::Control, &[0][..], Hold::Kill),
            Action::Kill { .. } => (Role::Node, &scene.nodes[..], Hold::Kill),
            Action::Pause { .. } => (Role::Node, &scene.nodes[..], Hold::Stop),
            Action::SlowDisk { delay_ms, only: Some(Operations::Reads), .. } => {
                (Role::Node, &scene.nodes[..], Hold::SlowReads { delay_ms })
            }
            Action::SlowDisk { delay_ms, iops, .. } => {
                (Role::Node, &scene.nodes[..], Hold::SlowDisk { delay_ms, iops })
            }
            Action::SlowCpu { percent, period_ms, .. } => {
                return self.starve(scene, percent, micros(period_ms / 1000.0)).await;
            }
            Action::Lag { delay_ms, .. } => {
                let lag = self.delay_packets(scene, Duration::from_millis(delay_ms)).await?;
                self.clock.sleep_until(self.end_of(scene.event)).await;
                return blocking(|| lag.remove()).await;
            }
            Action::FailDrive { .. } => return self.fail_drives(scene).await,
            Action::SlowLink { mbit_s, outbound, .. } => {
                let bottleneck = self.narrow_links(scene, mbit_s.get(), outbound).await?;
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
        self.hold(role, indexes, hold).await?;
        begun();
        if lasts {
            return Ok(());
        }
        if let Action::Kill { disk: disk @ (Disk::Empty | Disk::Old), .. } = scene.event.action {
            for &node in &scene.nodes {
                let (span, hosts, nodes) = (self.clock.now()..NEVER, Vec::new(), vec![node]);
                let amnesia = Outage { span, effect: Effect::Amnesia, hosts, nodes };
                self.faults.outages.borrow_mut().push((amnesia, true));
            }
            self.replace_disks(scene, disk).await?;
        }
        self.clock.sleep_until(end).await;
        self.release(role, indexes, hold).await
    }

    /// One of each node, drawn by the seed from those that still work.
    async fn fail_drives(&self, scene: &Scene<'_>) -> Result<(), Error> {
        let mut rng = scene.rng.clone();
        let fail = |&node: &usize| {
            let failed = self.holds.failed_drives(node);
            let working =
                (0..self.workload.cluster.drives_per_node).filter(|it| !failed.contains(it));
            let hold = Hold::FailedDrive { index: working.choose(&mut rng).unwrap_or(0) };
            async move { self.hold(Role::Node, &[node], hold).await }
        };
        try_join_all(scene.nodes.iter().map(fail)).await.map(drop)
    }

    /// When a fault that begins now ends.
    fn end_of(&self, event: &Event) -> Micros {
        event.for_s.map_or(self.timed().end, |for_s| self.clock.now() + micros(for_s))
    }

    /// Stops the nodes for the rest of each period once they have had their share, as a quota does.
    async fn starve(&self, scene: &Scene<'_>, percent: f64, period: Micros) -> Result<(), Error> {
        let (end, share) = (self.end_of(scene.event), (period as f64 * percent / 100.0) as Micros);
        while self.clock.now() < end {
            self.hold(Role::Node, &scene.nodes, Hold::Stop).await?;
            self.hold(Role::Host, &scene.hosts, Hold::Stop).await?;
            self.clock.sleep_until(end.min(self.clock.now() + period - share)).await;
            self.release(Role::Host, &scene.hosts, Hold::Stop).await?;
            self.release(Role::Node, &scene.nodes, Hold::Stop).await?;
            self.clock.sleep_until(self.clock.now() + share).await;
        }
        Ok(())
    }

    async fn lose_packets(&self, scene: &Scene<'_>) -> Result<Filter, Error> {
        let hosts = self.addresses(Role::Host, &scene.hosts);
        let nodes = self.addresses(Role::Node, &scene.nodes);
        let (these, those, percent) = match scene.event.action {
            Action::Cut { hosts: 0, .. } => (nodes.clone(), Some(nodes), 100.0),
            Action::Cut { .. } => (hosts, Some(nodes), 100.0),
            Action::Loss { percent, .. } => ([hosts, nodes].concat(), None, percent),
            _ => ([hosts, nodes].concat(), None, 100.0),
        };
        let (event, port) = (scene.index, self.metrics_port());
        blocking(move || Filter::install(event, &these, those.as_deref(), percent, port)).await
    }

    async fn delay_packets(&self, scene: &Scene<'_>, delay: Duration) -> Result<Lag, Error> {
        let (event, port) = (scene.index, self.metrics_port());
        let start = || blocking(move || Relay::start(port));
        let relay = self.faults.relay.get_or_try_init(start).await?.clone();
        let nodes = self.addresses(Role::Node, &scene.nodes);
        blocking(move || relay.delay(event, nodes, delay)).await
    }

    /// Where events overlap, the narrowest holds.
    async fn narrow_links(
        &self,
        scene: &Scene<'_>,
        mbit_s: u32,
        outbound: bool,
    ) -> Result<Bottleneck, Error> {
        let is_narrower = |(index, event): &(usize, &Event)| match event.action {
            Action::SlowLink { mbit_s: other, .. } => (other.get(), *index) < (mbit_s, scene.index),
            _ => false,
        };
        let rank = self.workload.events.iter().enumerate().filter(is_narrower).count();
        let (nodes, port) = (self.addresses(Role::Node, &scene.nodes), self.metrics_port());
        blocking(move || Bottleneck::install(rank, &nodes, mbit_s, outbound, port)).await
    }

    fn addresses(&self, role: Role, indexes: &[usize]) -> Vec<Ipv4Addr> {
        indexes
            .iter()
            .map(|index| self.stage.local().process(role, *index).entry().address)
            .collect()
    }

    fn metrics_port(&self) -> u16 {
        self.stage.local().process(Role::Node, 0).metrics().port()
    }
}
