//! Playing the workload's events: choosing the hosts and nodes of each, and carrying out drains,
//! churn and pileups. The other events are in `faults`, `maintenance` and `snapshots`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::Run;
use super::fleet::Vm;
use super::moves::Manner;
use crate::Error;
use crate::clock::{Micros, NEVER, SECOND, micros, seconds};
use crate::report::Happening;
use crate::traffic::{self, Rng};
use crate::workload::{Action, Event, Pick};

/// A pileup's requests leave within this time, so that the last still arrives within the second.
const PILEUP_SPREAD: Micros = 9 * SECOND / 10;

/// One event, as it is played.
pub struct Scene<'a> {
    pub index: usize,
    pub event: &'a Event,
    pub hosts: Vec<usize>,
    pub nodes: Vec<usize>,
    pub rng: Rng,
}

impl Run {
    /// `chosen` has the nodes of each event that had to draw them beforehand.
    pub async fn play_events(&self, chosen: &HashMap<usize, Vec<usize>>) {
        let plays = self.workload.events.iter().enumerate().map(async |(index, event)| {
            let what = format!("{} at {} s", event.action.name(), event.at_s);
            self.note_failure(&what, self.play_event(index, event, chosen.get(&index)).await);
        });
        join_all(plays).await;
    }

    async fn play_event(
        &self,
        index: usize,
        event: &Event,
        chosen: Option<&Vec<usize>>,
    ) -> Result<(), Error> {
        let (start, mut served) = (self.timed().start, Vec::new());
        let at = start + micros(event.at_s);
        if event.action.nodes().1 == Some(Pick::Busiest) {
            self.clock.sleep_until(at.saturating_sub(SECOND)).await;
            served = self.requests_served().await;
        }
        self.clock.sleep_until(at).await;
        let nodes = match chosen {
            Some(nodes) => nodes.clone(),
            None => self.draw_nodes(index, &served).await?,
        };
        self.faults.note_choice(index, &nodes);
        let mut rng = traffic::stream(self.workload.seed, "event", index);
        let hosts = self.draw_hosts(event.action.hosts(), &mut rng);
        let names = hosts.iter().map(|host| self.stage.hosts[*host].clone());
        let on = names.chain(nodes.iter().map(|node| self.stage.nodes[*node].clone())).collect();
        let since_start = |time: Micros| seconds(time.saturating_sub(start));
        let mut happening = Happening {
            event: event.action.name(),
            on,
            from_s: since_start(self.clock.now()),
            to_s: 0.0,
            is_fault: event.action.is_fault(),
        };
        self.watch.say(&format!("{:5.1} s  {happening}", happening.from_s));

        let scene = Scene { index, event, hosts, nodes, rng };
        let live = |overlap_s, abort_share| Manner::Live {
            overlap: Duration::from_secs_f64(overlap_s),
            abort_share,
        };
        let mut fault_end = None;
        match event.action {
            Action::Drain { over_s, overlap_s, abort_share, .. } => {
                self.drain(scene, micros(over_s), live(overlap_s, abort_share)).await?;
            }
            Action::Churn { per_s, overlap_s, abort_share } => {
                self.churn(scene, per_s, live(overlap_s, abort_share)).await;
            }
            Action::Pileup { republish, ownership } => {
                self.pileup(scene, republish, ownership).await?;
            }
            Action::Snapshot { per_s, keep_s } => {
                self.snapshots(scene, per_s, Duration::from_secs_f64(keep_s)).await;
            }
            Action::Restart { .. } => self.restart_in_turn(&scene.nodes).await?,
            Action::RestartAgent { .. } => self.restart_agents(&scene.hosts).await?,
            _ => fault_end = Some(self.inflict(scene).await?),
        }
        happening.to_s = match fault_end {
            Some(NEVER) => self.workload.duration_s,
            end => since_start(end.unwrap_or(self.clock.now())),
        };
        self.findings.borrow_mut().happenings.push(happening);
        Ok(())
    }

    /// Draws hosts by the seed, preferring those that are up and have loaded VMs: an event on any
    /// other would test nothing.
    fn draw_hosts(&self, count: usize, rng: &mut Rng) -> Vec<usize> {
        let mut is_used = vec![(false, false); self.stage.hosts.len()];
        for vm in &self.fleet.vms {
            let (has_load, has_vms) = &mut is_used[vm.host.get()];
            (*has_load, *has_vms) = (*has_load || vm.per_s > 0.0, true);
        }
        let mut hosts: Vec<_> = (0..is_used.len()).collect();
        hosts.shuffle(rng);
        hosts.sort_by_key(|&host| Reverse((self.holds.is_host_up(host), is_used[host])));
        hosts.truncate(count);
        hosts
    }

    /// Draws an event's nodes by the seed, preferring those that other faults have spared. The
    /// busiest node is the one that has served most since the counts in `served`.
    pub async fn draw_nodes(&self, event: usize, served: &[u64]) -> Result<Vec<usize>, Error> {
        let mut nodes: Vec<_> = (0..self.stage.nodes.len()).collect();
        nodes.shuffle(&mut traffic::stream(self.workload.seed, "nodes", event));
        nodes.sort_by_key(|&node| (!self.holds.is_node_up(node), self.faults.on_node(node)));
        match self.workload.events[event].action.nodes() {
            (count, None) => nodes.truncate(count.unwrap_or(0)),
            (_, Some(Pick::All)) => nodes.sort_unstable(),
            (_, Some(Pick::Same)) => {
                let chooser = self.workload.chooser_for(event).expect("the workload is valid");
                let unknown = || Error::Impossible("the earlier event has no nodes yet".into());
                nodes = self.faults.choice_of(chooser).ok_or_else(unknown)?;
            }
            (_, Some(Pick::Rack)) => {
                let rack = &self.stage.racks[nodes[0]];
                nodes.retain(|node| self.stage.racks[*node] == *rack);
            }
            (_, Some(Pick::Zone)) => {
                let none = || Error::Impossible("a node has no zone".into());
                let zone = self.stage.zones[nodes[0]].as_ref().ok_or_else(none)?;
                nodes.retain(|node| self.stage.zones[*node].as_ref() == Some(zone));
            }
            (_, Some(Pick::Busiest)) => {
                let now = self.requests_served().await;
                if now.iter().all(|count| *count == 0)
                    && self.fleet.vms.iter().any(|vm| vm.per_s > 0.0)
                    && self.workload.warmup_s > 0.0
                {
                    return Err(Error::Impossible("no node tells of any requests served".into()));
                }
                nodes.sort_by_key(|&node| {
                    Reverse((now[node].saturating_sub(served[node]), now[node]))
                });
                nodes.truncate(1);
            }
        }
        Ok(nodes)
    }

    /// Each node's count so far, or 0 if it can't be asked.
    pub async fn requests_served(&self) -> Vec<u64> {
        let ask = async |node| {
            self.metrics(node).await.map_or(0, |it| it.sum("baton_node_requests_total"))
        };
        join_all((0..self.stage.nodes.len()).map(ask)).await
    }

    /// Starts `count` things evenly over a span from now, and waits for them all.
    pub async fn spread<F: Future>(
        &self,
        count: usize,
        over: Micros,
        mut start: impl FnMut(usize) -> F,
    ) -> Vec<F::Output> {
        let began = self.clock.now();
        let at_its_time = |index| {
            let work = start(index);
            async move {
                self.clock.sleep_until(began + over * index as u64 / count as u64).await;
                work.await
            }
        };
        join_all((0..count).map(at_its_time)).await
    }

    async fn drain(&self, mut scene: Scene<'_>, over: Micros, manner: Manner) -> Result<(), Error> {
        let mark = |change| {
            let mut draining = self.fleet.draining.borrow_mut();
            scene
                .hosts
                .iter()
                .for_each(|host| draining[*host] = draining[*host].strict_add_signed(change));
        };
        let mut vms = self.fleet.on(&scene.hosts);
        if vms.is_empty() {
            return Err(Error::Impossible("no VM is on those hosts".into()));
        }
        vms.shuffle(&mut scene.rng);
        mark(1);
        let start = |index| {
            self.move_vm(vms[index], Some(&scene.hosts), manner, Rng::from_rng(&mut scene.rng))
        };
        self.spread(vms.len(), over, start).await;
        mark(-1);
        Ok(())
    }

    async fn churn(&self, mut scene: Scene<'_>, per_s: f64, manner: Manner) {
        let for_s = scene.event.for_s.unwrap_or(self.workload.duration_s - scene.event.at_s);
        let start = |_| {
            let mut rng = Rng::from_rng(&mut scene.rng);
            async move { self.move_vm(self.draw_vm(&mut rng), None, manner, rng).await }
        };
        self.spread((per_s * for_s).ceil() as usize, micros(for_s), start).await;
    }

    /// One that is not moving already, if there is such a one.
    fn draw_vm(&self, rng: &mut Rng) -> &Vm {
        let (before, from) = self.fleet.vms.split_at(rng.random_range(0..self.fleet.vms.len()));
        from.iter().chain(before).find(|vm| vm.turn.try_lock().is_ok()).unwrap_or(&from[0])
    }

    async fn pileup(
        &self,
        mut scene: Scene<'_>,
        reports: usize,
        moves: usize,
    ) -> Result<(), Error> {
        let mut vms: Vec<_> = self.fleet.vms.iter().collect();
        vms.shuffle(&mut scene.rng);
        vms.sort_by_key(|vm| vm.turn.try_lock().is_err());
        let mut rng = Rng::from_rng(&mut scene.rng);
        let report = |_| {
            let vm = *vms.choose(&mut rng).expect("there is a VM");
            let volume = vm.volumes.choose(&mut rng).expect("a VM has a disk");
            async move {
                let (api, host) = (self.stage.api.clone(), self.stage.hosts[vm.host.get()].clone());
                let (name, epoch) = (volume.name.clone(), volume.epoch.get());
                // On other threads: this one alone could not send them all within the second.
                let send = async move { api.republish(&name, &host, epoch).await };
                self.call("a report", async { tokio::spawn(send).await.expect("no call panics") })
                    .await
            }
        };
        let manner = Manner::Live { overlap: Duration::ZERO, abort_share: 0.0 };
        let change = |index| {
            self.move_vm(vms[index % vms.len()], None, manner, Rng::from_rng(&mut scene.rng))
        };
        let reports = self.spread(reports, PILEUP_SPREAD, report);
        let (answers, _) = tokio::join!(reports, self.spread(moves, PILEUP_SPREAD, change));
        answers.into_iter().try_for_each(|answer| answer.map(drop))
    }
}
