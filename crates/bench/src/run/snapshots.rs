//! Snapshotting a VM, and reading that back later, through the same API as any backup tool.

use std::ops::Range;
use std::time::Duration;

use baton_proto::limits::SNAPSHOTS_MAX;
use futures_util::FutureExt;
use rand::SeedableRng;
use rand::seq::IteratorRandom;

use super::Run;
use super::events::Scene;
use super::fleet::Vm;
use super::moves::until;
use crate::Error;
use crate::clock::{Micros, micros};
use crate::protocol::{Answer, Order};
use crate::traffic::Rng;

pub struct Taken {
    pub name: String,
    /// By the clock of the VM's worker.
    call: Range<Micros>,
}

impl Run {
    pub async fn snapshots(&self, mut scene: Scene<'_>, per_s: f64, keep: Duration) {
        let for_s = scene.event.for_s.unwrap_or(self.workload.duration_s - scene.event.at_s);
        let start = |number| {
            let (mut rng, event) = (Rng::from_rng(&mut scene.rng), scene.index);
            async move {
                let Some(vm) = self.draw_subject(&mut rng) else { return };
                let name = format!("{}-s{event}.{number}", vm.name);
                let checked = async {
                    let Some(taken) = self.take_snapshot(vm, &name).await? else { return Ok(()) };
                    tokio::time::sleep(keep).await;
                    self.check_snapshot(vm, &taken, &mut rng).await
                };
                self.note_failure(&format!("snapshotting {}", vm.name), checked.await);
                self.note_failure(
                    &format!("deleting {name}"),
                    self.delete_snapshot(vm, &name).await,
                );
            }
        };
        self.spread((per_s * for_s).ceil() as usize, micros(for_s), start).await;
    }

    /// A VM with load that runs, and may have another snapshot. An attempt that a fault spoils
    /// counts against the limit for a moment, so some room is left.
    fn draw_subject(&self, rng: &mut Rng) -> Option<&Vm> {
        let has_room = |vm: &Vm| vm.snapshots.get() < SNAPSHOTS_MAX / 2;
        let loaded = self.fleet.vms.iter().filter(|vm| vm.per_s > 0.0);
        loaded.filter(|vm| has_room(vm) && self.holds.is_host_up(vm.host.get())).choose(rng)
    }

    /// `None` if a fault has made it impossible.
    pub async fn take_snapshot(&self, vm: &Vm, name: &str) -> Result<Option<Taken>, Error> {
        vm.snapshots.update(|count| count + 1);
        let volumes: Vec<_> = vm.volumes.iter().map(|volume| &volume.name).collect();
        let (start, began) = (self.time_at(vm).await?, self.clock.now());
        let taken = self.call("taking a snapshot", self.stage.api.take_snapshot(name, &volumes));
        match taken.await {
            // Its agent has gone for good, and only that can mark several disks at one instant.
            Err(Error::GaveUp(_)) if self.has_suffered(vm.host.get(), began) => return Ok(None),
            taken => taken?,
        };
        // Those of the past days come before the timed part is set.
        if !self.timed().is_empty() {
            self.findings.borrow_mut().snapshot_us.record(self.clock.now() - began);
        }
        Ok(Some(Taken { name: name.into(), call: start..self.time_at(vm).await? }))
    }

    /// Has the VM's worker read a sample of it, for the verdict.
    pub async fn check_snapshot(&self, vm: &Vm, taken: &Taken, rng: &mut Rng) -> Result<(), Error> {
        while !self.read_sample(vm, &taken.name, &taken.call, rng).await? {}
        Ok(())
    }

    pub async fn delete_snapshot(&self, vm: &Vm, name: &str) -> Result<(), Error> {
        let deleted = self.call("deleting a snapshot", self.stage.api.delete_snapshot(name)).await;
        vm.snapshots.update(|count| count - 1);
        deleted
    }

    pub fn has_suffered(&self, host: usize, since: Micros) -> bool {
        self.faults.outages().iter().any(|it| it.hosts.contains(&host) && it.span.end >= since)
    }

    /// The VM's writes are timed by its worker's clock, so the call must be too.
    async fn time_at(&self, vm: &Vm) -> Result<Micros, Error> {
        match self.workers.all()[vm.worker].order(Order::Time).await? {
            Answer::Time(now) => Ok(now),
            _ => Err(Error::WorkerLost),
        }
    }

    /// Reads it on any host. Returns false if a fault took that host away meanwhile.
    async fn read_sample(
        &self,
        vm: &Vm,
        name: &str,
        call: &Range<Micros>,
        rng: &mut Rng,
    ) -> Result<bool, Error> {
        let (api, worker) = (&self.stage.api, &self.workers.all()[vm.worker]);
        let hosts = || {
            let all = self.stage.hosts.iter().enumerate();
            all.filter(|(host, name)| self.holds.is_host_up(*host) && worker.hosts.contains(*name))
        };
        let any_host = until(|| hosts().next().is_some()).map(Ok::<_, Error>);
        self.patiently("finding a host to read a snapshot on", any_host).await?;
        let (host, host_name) = hosts().choose(rng).expect("one was just found");
        let began = self.clock.now();
        // This is awaited whatever becomes of the host. A call that was dropped could take effect
        // after the one that closes the export.
        let export = api.export_snapshot(name, host_name, None);
        let export = self.call("exporting a snapshot", export).await;
        let read = async {
            let export = export?;
            let exports = vm.place(host, &export.exports)?.exports;
            let order = Order::Sample { vm: vm.id, name: name.into(), call: call.clone(), exports };
            self.patiently("reading a snapshot", worker.order(order)).await
        };
        let read = tokio::select! {
            read = read => Some(read),
            () = until(|| !self.holds.is_host_up(host)) => None,
        };
        self.call("closing an export", api.unexport_snapshot(name, host_name)).await?;
        match read {
            Some(Ok(_)) => Ok(true),
            Some(Err(error)) if !self.has_suffered(host, began) => Err(error),
            _ => Ok(false),
        }
    }
}
