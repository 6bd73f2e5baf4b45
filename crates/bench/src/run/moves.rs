//! Moving one VM, through the same API as any orchestrator.

use std::time::Duration;

use baton_api::NewMigration;
use baton_local::Role;
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Run;
use super::fleet::Vm;
use crate::Error;
use crate::check::{Promise, Violation};
use crate::clock::Micros;
use crate::protocol::{Order, Step};
use crate::traffic::Rng;
use crate::workload::Action;

const POLL: Duration = Duration::from_millis(50);
/// How long a woken zombie stays attached, so that its writes meet the replicas' fence and not just
/// a closed socket.
const ZOMBIE_LIFE: Duration = Duration::from_secs(1);
/// One in so many moves takes the API's default, and has the destination's writes held. The others
/// are those of an orchestrator that starts its destinations paused.
const HELD_ONE_IN: usize = 10;
/// How long a source's agent is given to lift a hold, before the switch is called for.
const YIELD_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Manner {
    Live {
        overlap: Duration,
        abort_share: f64,
    },
    /// Without the source's help.
    Forced,
}

enum Ending {
    Finished,
    Aborted,
}

/// One migration.
struct Attempt<'a> {
    run: &'a Run,
    vm: &'a Vm,
    id: String,
    to: usize,
    is_held: bool,
    /// Spent in control calls so far.
    spent: Micros,
}

impl Run {
    /// Moves the VM when its turn comes, unless by then it is on none of the hosts that it is to
    /// leave. An aborted move is tried again, and not aborted again by chance.
    pub async fn move_vm(
        &self,
        vm: &Vm,
        leaving: Option<&[usize]>,
        mut manner: Manner,
        mut rng: Rng,
    ) {
        loop {
            vm.queued.update(|queued| queued + 1);
            let mut is_stuck = vm.turn.lock().await;
            vm.queued.update(|queued| queued - 1);
            if leaving.is_some_and(|hosts| !hosts.contains(&vm.host.get())) {
                return;
            }
            let ending = match *is_stuck {
                true => Err(Error::Impossible("its last move failed".into())),
                false => self.attempt(vm, manner, &mut rng).await,
            };
            vm.bound_for.set(None);
            let ending = self.note_failure(&format!("moving {}", vm.name), ending);
            *is_stuck = ending.is_none();
            let moves = &mut self.findings.borrow_mut().moves;
            match ending {
                Some(Ending::Aborted) => moves.aborted += 1,
                Some(Ending::Finished) => return moves.finished += 1,
                None => return moves.failed += 1,
            }
            if let Manner::Live { abort_share, .. } = &mut manner {
                *abort_share = 0.0;
            }
        }
    }

    async fn attempt(&self, vm: &Vm, manner: Manner, rng: &mut Rng) -> Result<Ending, Error> {
        let to = self.patiently("finding a destination", self.destination(vm, rng)).await?;
        vm.bound_for.set(Some(to));
        vm.moves.update(|moves| moves + 1);
        // If the source fails too, held writes wait for a controller. The stall check excuses no such wait.
        let mut events = self.workload.events.iter();
        let is_held = (vm.id + vm.moves.get()).is_multiple_of(HELD_ONE_IN)
            && !events.any(|it| matches!(it.action, Action::KillControl { .. }));
        let mut attempt = Attempt { run: self, vm, id: vm.migration(), to, is_held, spent: 0 };
        let ending = attempt.carry_out(manner, rng).await?;
        self.findings.borrow_mut().move_us.record(attempt.spent);
        attempt.check_owners(&ending).await?;
        Ok(ending)
    }

    /// Another host that is up and that the VM's worker can reach; if possible, one that is not
    /// being drained.
    async fn destination(&self, vm: &Vm, rng: &mut Rng) -> Result<usize, Error> {
        let in_reach = &self.workers.all()[vm.worker].hosts;
        if in_reach.len() < 2 {
            return Err(Error::Impossible("its worker reaches no other host".into()));
        }
        loop {
            let hosts = (0..self.stage.hosts.len()).filter(|&host| {
                let is_elsewhere = host != vm.host.get() && self.holds.is_host_up(host);
                is_elsewhere && in_reach.contains(&self.stage.hosts[host])
            });
            let staying = hosts.clone().filter(|host| self.fleet.draining.borrow()[*host] == 0);
            if let Some(host) = staying.choose(rng).or_else(|| hosts.choose(rng)) {
                return Ok(host);
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

pub async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        tokio::time::sleep(POLL).await;
    }
}

impl Attempt<'_> {
    async fn carry_out(&mut self, manner: Manner, rng: &mut Rng) -> Result<Ending, Error> {
        let (run, vm, id, to) = (self.run, self.vm, self.id.clone(), self.to);
        let (api, from) = (&run.stage.api, vm.host.get());
        let new = NewMigration {
            id: id.clone(),
            attachment: vm.name.clone(),
            to: run.stage.hosts[to].clone(),
            hold_writes: (!self.is_held).then_some(false),
        };
        let begin = api.create_migration(&new);
        let place = vm.place(to, &self.call("begin", begin).await?.exports)?;
        let socket = place.socket();

        let (overlap, abort_share) = match manner {
            Manner::Live { overlap, abort_share } => (overlap, abort_share),
            Manner::Forced => (Duration::ZERO, 0.0),
        };
        let overlap = tokio::time::sleep(overlap);
        // A hypervisor gives up a migration whose destination has died.
        let is_ready = tokio::select! {
            biased;
            prepared = self.step(Step::Prepare(place)) => prepared.map(|()| true)?,
            () = until(|| !run.holds.is_host_up(to)) => false,
        };
        overlap.await;
        if rng.random_bool(abort_share) || !is_ready || !run.holds.is_host_up(to) {
            self.step(Step::TurnBack).await?;
            self.call("abort", api.abort_migration(&id)).await?;
            self.step(Step::Stay).await?;
            return Ok(Ending::Aborted);
        }

        if let Manner::Forced = manner {
            self.step(Step::Abandon).await?;
            self.call("switch", api.switch_migration(&id)).await?;
        }
        self.step(if self.is_held { Step::Leave } else { Step::Switch }).await?;
        let has_yielded = self.is_held && self.lift_hold(manner).await?;
        vm.host.set(to);
        vm.socket.set(socket);
        if let Manner::Forced = manner {
            let zombie = async {
                until(|| run.holds.is_host_up(from)).await;
                tokio::time::sleep(ZOMBIE_LIFE).await;
            };
            tokio::select! {
                () = zombie => {}
                () = until(|| vm.queued.get() > 0) => {}
            }
        }
        self.call("finish", api.finish_migration(&id)).await?;
        let moves = &mut run.findings.borrow_mut().moves;
        moves.held += u64::from(self.is_held);
        moves.unheld += u64::from(!self.is_held);
        moves.yielded += u64::from(has_yielded);
        Ok(Ending::Finished)
    }

    /// Sees the destination's first writes through. Says whether the source's agent let go by itself.
    async fn lift_hold(&mut self, manner: Manner) -> Result<bool, Error> {
        let (run, id) = (self.run, self.id.clone());
        let arrival = Order::Move { vm: self.vm.id, step: Step::Arrive };
        let arrival = run.workers.all()[self.vm.worker].order(arrival);
        let mut arrival = std::pin::pin!(run.patiently("waiting for its disks", arrival));
        if let Manner::Live { .. } = manner {
            // An idle VM's agent needs no word from libvirt.
            if (self.vm.per_s == 0.0 || self.report_departure())
                && let Ok(arrived) = tokio::time::timeout(YIELD_PATIENCE, &mut arrival).await
            {
                return arrived.map(|_| true);
            }
            // A guest is waiting, so this goes ahead of the calls that are queued.
            let began = run.clock.now();
            run.patiently("switch", run.stage.api.switch_migration(&id)).await?;
            self.spent += run.clock.now() - began;
        }
        arrival.await.map(|_| false)
    }

    fn report_departure(&self) -> bool {
        let Some(local) = &self.run.stage.cluster else { return false };
        let agent = local.process(Role::Host, self.vm.host.get()).entry().pid;
        local.libvirt.as_ref().is_some_and(|it| it.report(agent, self.vm.socket.take()))
    }

    async fn call<T>(
        &mut self,
        what: &str,
        call: impl Future<Output = Result<T, baton_api::Error>>,
    ) -> Result<T, Error> {
        let began = self.run.clock.now();
        let answer = self.run.call(what, call).await;
        self.spent += self.run.clock.now() - began;
        answer
    }

    async fn step(&self, step: Step) -> Result<(), Error> {
        let order =
            self.run.workers.all()[self.vm.worker].order(Order::Move { vm: self.vm.id, step });
        self.run.patiently("waiting for its disks", order).await.map(drop)
    }

    /// However a move has ended, each of the VM's volumes must be owned by the host that it is on.
    async fn check_owners(&self, ending: &Ending) -> Result<(), Error> {
        let (owners, home) =
            (self.run.owners(self.vm).await?, &self.run.stage.hosts[self.vm.host.get()]);
        let is_home = |owner: &Option<String>| owner.as_ref() == Some(home);
        let Some(stray) = owners.iter().position(|owner| !is_home(owner)) else { return Ok(()) };
        let (promise, call) = match ending {
            Ending::Aborted => (Promise::P5, "abort"),
            Ending::Finished if owners.iter().any(is_home) => (Promise::P6, "finish"),
            Ending::Finished => (Promise::P2, "finish"),
        };
        let told = self.vm.volumes.iter().zip(&owners).map(|(volume, owner)| {
            format!("{} is owned by {}", volume.name, owner.as_deref().unwrap_or("nobody"))
        });
        self.run.findings.borrow_mut().violations.push(Violation {
            promise,
            volume: self.vm.volumes[stray].name.clone(),
            what: format!("after a move's {call}, {home} does not own the volume"),
            operations: [format!("{call} of {} succeeded", self.id)]
                .into_iter()
                .chain(told)
                .collect(),
        });
        Ok(())
    }
}
