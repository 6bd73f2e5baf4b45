//! Salvage, by the controller's own decisions, and a drill that ends with nothing lost.

use baton_core::store::prelude::*;
use baton_plan::salvage::{Filter, Found, Refusal, choose};
use baton_proto::{Op, Record, ReplicaId, Stamp, VolumeId};

use super::finish::REPAIR;
use super::{Fault, World};
use crate::check::{Verdict, require};
use crate::controller::Plan;
use crate::dice::{Dice, ms, us};
use crate::guest::Load;
use crate::network::Pid;

impl World {
    /// What the running shards hold of the volume.
    pub fn copies_of(&self, volume: VolumeId) -> Vec<Found> {
        let on = |pid| {
            let copies = self.shard(pid).map(|shard| shard.copies(volume)).unwrap_or_default();
            copies.into_iter().map(move |copy| (self.layout.shard_of(pid), copy))
        };
        self.shard_pids().flat_map(on).collect()
    }

    /// Orders a salvage from this node's best copy, which must be whole.
    pub fn salvage(&mut self, volume: VolumeId, node: Pid) {
        let filter = Filter { node: Some(self.layout.shard_of(node).node), copy: None };
        self.try_salvage(volume, filter, false).expect("the node has a whole copy");
    }

    /// Orders a salvage as a controller that finds no target would, and says from which copy.
    pub fn try_salvage(
        &mut self,
        volume: VolumeId,
        filter: Filter,
        accept_part_built: bool,
    ) -> Result<Found, Refusal> {
        let plan = choose(&self.copies_of(volume), filter, None)?.expect("it is no repeat");
        let shard = self.shard(self.layout.pid_of(plan.from.0)).expect("it has a copy");
        let report = shard.report().moment();
        self.controller.salvage(volume, &plan, accept_part_built, report)?;
        self.trace.note(self.now, format_args!("ACT salvage {volume}: {plan:?}"));
        self.wake_all();
        Ok(plan.from)
    }

    /// An operator salvages a volume from a node that may be behind, half rebuilt or in the middle
    /// of a move. The others return. If the salvage lost anything, the operator goes back to a copy
    /// that was set aside, so every acknowledged write must be there in the end.
    ///
    /// It follows [`finish`](Self::finish), and returns whether it took place.
    pub fn drill_salvage(&mut self, dice: &mut Dice, load: Load) -> Verdict<bool> {
        if self.nodes.iter().any(|node| node.is_damaged()) {
            return Ok(false);
        }
        self.node_pids().for_each(|node| self.inflict(Fault::Kill(node), ms(1)));
        self.run_for(ms(1500))?;
        self.demand_repair()?;
        let volume = dice.pick(&self.volumes());
        let survivor = dice.pick(&self.placement(volume));
        self.weaken(dice, load, volume, survivor)?;

        // Every acknowledged write is at or before this entry.
        let needed = self.state(volume).expect("it is running").applied;
        let (vm, node) = (self.vm_of(volume), self.layout.machine_of(survivor));
        let others: Vec<_> = self.node_pids().filter(|&other| other != node).collect();
        others.iter().for_each(|&other| self.inflict(Fault::PowerOff(other), ms(1_000_000)));
        self.run_for(dice.span(ms(1), ms(1500)))?;
        self.begin_detachment(vm);
        let filter = Filter { node: Some(self.layout.shard_of(node).node), copy: None };
        self.insist_on_salvage(dice, volume, filter)?;

        self.heal()?;
        for _ in 0..dice.below(3) {
            self.run_for(dice.span(us(100), ms(300)))?;
            self.inflict(Fault::PowerOff(dice.pick(&others)), dice.span(ms(1), ms(500)));
        }
        self.heal_after_salvage(volume)?;
        if !self.has_kept(volume, needed) {
            let mut copies = self.copies_of(volume);
            copies.retain(|(_, it)| it.id.salvages() == 0 && it.flawed_extents == 0);
            let best = copies.iter().max_by_key(|(_, it)| it.last).filter(|it| it.1.last >= needed);
            require!(SafeSalvage, best.is_some(), "the last good copy of {volume} was erased");
            let (node, copy) = best.map(|(shard, copy)| (shard.node, copy.id)).unzip();
            self.insist_on_salvage(dice, volume, Filter { node, copy })?;
            self.heal_after_salvage(volume)?;
        }
        self.begin(vm, dice.choose(self.host_pids()).expect("there are hosts"), Plan::Attach);
        Ok(true)
    }

    /// Leaves the survivor as it is, behind, or in the middle of copying. No request is under way.
    fn weaken(&mut self, dice: &mut Dice, load: Load, volume: VolumeId, survivor: Pid) -> Verdict {
        let way = dice.below(4);
        if way == 0 {
            self.inflict(Fault::PowerOff(survivor), ms(1_000_000));
        }
        self.set_load(load);
        self.run_for(dice.span(ms(100), ms(1500)))?;
        self.set_load(Load::IDLE);
        self.demand(REPAIR, "a request is unanswered", |w| w.waiting_since().is_none())?;
        self.run_for(ms(1500))?;
        let mut placement = self.placement(volume);
        let mut copier = survivor;
        match way {
            0 => self.heal()?,
            1 => self.wipe(survivor, ms(1)),
            2 => {
                copier = dice.pick(&Vec::from_iter(self.layout.siblings(survivor)));
                placement.iter_mut().filter(|it| **it == survivor).for_each(|it| *it = copier);
                self.place(volume, placement);
            }
            _ => return Ok(()),
        }
        let has_copy = |w: &Self| w.store(copier).is_some_and(|it| it.state(volume).is_some());
        let has_gaps = |w: &Self| {
            has_copy(w) && w.store(copier).is_some_and(|it| it.flawed_extents(volume) > 0)
        };
        if way > 0 || dice.percent(50) {
            self.run_until(ms(2000), has_gaps)?;
        }
        self.run_for(dice.span(us(10), ms(3)))?;
        self.demand(REPAIR, "the survivor has no copy", has_copy)
    }

    /// Tells the checks that the VM's generation is to end. It changes nothing in an owner's volume.
    fn begin_detachment(&mut self, vm: usize) {
        let (lead, home) = {
            let vm = &self.controller.catalog().vms[vm];
            (vm.volumes[0], vm.home.expect("it is attached"))
        };
        self.ask(lead, Op::Commit(Record::Withdraw(home.generation)));
    }

    /// Repeats a salvage until one outlasts the power cuts that may strike in the middle of it.
    fn insist_on_salvage(
        &mut self,
        dice: &mut Dice,
        volume: VolumeId,
        mut filter: Filter,
    ) -> Verdict {
        for _ in 0..20 {
            let tried = self.try_salvage(volume, filter, false);
            let (shard, copy) = match tried {
                Ok(ref from) => Ok(from.clone()),
                Err(_) => self.try_salvage(volume, filter, true),
            }
            .expect("the survivor has a copy");
            let (pid, count) =
                (self.layout.pid_of(shard), self.controller.catalog().volumes[&volume].salvages);
            let is_done = |w: &Self| {
                w.store(pid)
                    .and_then(|it| it.state(volume))
                    .is_some_and(|it| it.salvages() == count)
            };
            self.run_until(ms(1000), is_done)?;
            let store = self.store(pid).filter(|_| is_done(self));
            let is_whole = store.is_none_or(|store| store.flawed_extents(volume) == 0);
            require!(
                SafeSalvage,
                tried.is_err() || is_whole,
                "{copy:?} was taken without its flag"
            );
            if dice.percent(40) {
                self.run_for(dice.span(us(1), ms(2)))?;
                // A copy that has never been flushed would just be gone.
                let is_unflushed = self.after_power_loss(pid).is_some_and(|durable| {
                    durable.state(volume).is_none() && durable.tombstone(volume) == ReplicaId(0)
                });
                if !is_unflushed {
                    self.inflict(Fault::PowerOff(pid), ms(1));
                }
            }
            self.run_for(ms(1100))?;
            if is_done(self) {
                return Ok(());
            }
            // The cut may have left the copy set aside, with the id of the new history's member.
            let left = self.copies_of(volume).into_iter().find(|it| it.1.id.salvages() == count);
            filter.copy = filter.copy.and(left.map(|(_, copy)| copy.id)).or(filter.copy);
        }
        require!(Progress, false, "no salvage of {volume} was carried out");
        Ok(())
    }

    /// Waits for three voters, and for the truth about them. Then the audit has its turn.
    fn heal_after_salvage(&mut self, volume: VolumeId) -> Verdict {
        self.demand(REPAIR, "a salvaged volume does not heal", |world| {
            let (state, placement) = (world.state(volume), world.placement(volume));
            let agrees = |&pid: &Pid| world.store(pid).and_then(|it| it.state(volume)) == state;
            let is_voter = |&pid: &Pid| {
                let mut members = state.iter().flat_map(|state| &state.members);
                members.any(|it| it.is_voter() && world.layout.pid_of(it.shard) == pid)
            };
            placement.iter().all(|pid| agrees(pid) && is_voter(pid))
        })?;
        self.run_for(ms(3000))?;
        let has_flaws =
            |&pid: &Pid| self.store(pid).is_some_and(|it| it.flawed_extents(volume) > 0);
        let is_unreadable = self.placement(volume).iter().all(has_flaws);
        let mut reports = self.shard_pids().filter_map(|pid| Some(self.shard(pid)?.report()));
        let is_reported = reports.any(|report| report.unreadable.first.contains(&volume));
        require!(
            SafeSalvage,
            is_reported == is_unreadable,
            "{volume} is unreadable: {is_unreadable}, and reported as that: {is_reported}"
        );
        self.audit_copies(volume)
    }

    /// Erases those that are set aside and of no more use, as a controller's audit does.
    pub fn audit_copies(&mut self, volume: VolumeId) -> Verdict {
        self.controller.discard_redundant(volume, self.copies_of(volume));
        self.wake_all();
        self.run_for(ms(500))
    }

    /// Whether the volume went on from a whole copy of the first history that had this entry.
    fn has_kept(&self, volume: VolumeId, needed: Stamp) -> bool {
        let from = self.state(volume).and_then(|state| state.salvaged_from.as_ref());
        from.is_some_and(|it| it.copy.salvages() == 0 && it.epoch_ends.last() >= Some(&needed))
    }
}
