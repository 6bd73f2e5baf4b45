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

impl Run {
    pub async fn snapshots(&self, mut scene: Scene<'_>, per_s: f64, keep: Duration) {
        let for_s = scene.event.for_s.unwrap_or(self.workload.duration_s - scene.event.at_s);
        let start = |number| {
            let (mut rng, event) = (Rng::from_rng(&mut scene.rng), scene.index);
            async move {
                let Some(vm) = self.draw_subject(&mut rng) else { return };
                let name = format!("{}-s{event}.{number}", vm.name);
                vm.snapshots.update(|count| count + 1);
                let checked = self.snapshot(vm, &name, keep, &mut rng).await;
                self.note_failure(&format!("snapshotting {}", vm.name), checked);
                let deleted =
                    self.call("deleting a snapshot", self.stage.api.delete_snapshot(&name));
                self.note_failure(&format!("deleting {name}"), deleted.await);
                vm.snapshots.update(|count| count - 1);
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

    async fn snapshot(
        &self,
        vm: &Vm,
        name: &str,
        keep: Duration,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        let volumes: Vec<_> = vm.volumes.iter().map(|volume| &volume.name).collect();
        let (start, began) = (self.time_at(vm).await?, self.clock.now());
        let taken = self.call("taking a snapshot", self.stage.api.take_snapshot(name, &volumes));
        match taken.await {
            // Its agent has gone for good, and only that can mark several disks at one instant.
            Err(Error::GaveUp(_)) if self.has_suffered(vm.host.get(), began) => return Ok(()),
            taken => taken?,
        };
        self.findings.borrow_mut().snapshot_us.record(self.clock.now() - began);
        let call = start..self.time_at(vm).await?;
        tokio::time::sleep(keep).await;
        while !self.read_sample(vm, name, &call, rng).await? {}
        Ok(())
    }

    fn has_suffered(&self, host: usize, since: Micros) -> bool {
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
