//! Rolling snapshots: each VM with data keeps its last few, as under a schedule of backups.

use std::collections::VecDeque;

use futures_util::future::join_all;
use rand::RngExt;

use super::Run;
use super::fleet::Vm;
use super::snapshots::Taken;
use crate::Error;
use crate::clock::micros;
use crate::protocol::Order;
use crate::traffic;
use crate::workload::Dailies;

/// One VM's.
#[derive(Default)]
pub struct Kept {
    /// The oldest first.
    snapshots: VecDeque<Taken>,
    days: usize,
}

impl Run {
    /// Plays the days that have passed before the load. Returns whether every request was answered.
    pub async fn take_past_dailies(&self) -> Result<bool, Error> {
        let Some(Dailies { keep, change, .. }) = self.workload.dailies else { return Ok(true) };
        self.watch.phase("taking the past days' snapshots");
        for day in 1..=keep {
            self.for_each_vm(async |vm| self.take_daily(vm).await).await?;
            if !self.prepare(Order::Age { share: change, round: day }).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Through the timed part, each VM at its own phase.
    pub async fn roll_dailies(&self) {
        let Some(Dailies { every_s, .. }) = self.workload.dailies else { return };
        let roll = async |vm: &Vm| {
            let (rng, timed) =
                (&mut traffic::stream(self.workload.seed, "dailies", vm.id), self.timed());
            let first = timed.start + micros(every_s * rng.random::<f64>());
            for due in (first..timed.end).step_by(micros(every_s) as usize) {
                self.clock.sleep_until(due).await;
                if self.clock.now() >= timed.end || !self.holds.is_host_up(vm.host.get()) {
                    continue;
                }
                self.take_daily(vm).await?;
                let oldest = vm.dailies.borrow_mut().snapshots.pop_front();
                let Some(oldest) = oldest else { break };
                self.check_snapshot(vm, &oldest, rng).await?;
                self.delete_snapshot(vm, &oldest.name).await?;
            }
            Ok(())
        };
        for rolled in join_all(self.fleet.vms.iter().map(roll)).await {
            self.note_failure("rolling a VM's snapshots", rolled);
        }
    }

    pub async fn delete_dailies(&self, vm: &Vm) -> Result<(), Error> {
        for Taken { name, .. } in vm.dailies.take().snapshots {
            self.delete_snapshot(vm, &name).await?;
        }
        Ok(())
    }

    async fn take_daily(&self, vm: &Vm) -> Result<(), Error> {
        if self.workload.vms[vm.class].working_set_mib > 0 {
            vm.dailies.borrow_mut().days += 1;
            let name = format!("{}-day{}", vm.name, vm.dailies.borrow().days);
            let taken = self.take_snapshot(vm, &name).await?;
            vm.dailies.borrow_mut().snapshots.extend(taken);
        }
        Ok(())
    }
}
