//! Salvage, by the controller's own decisions, and a drill after which both volumes are judged.

use baton_core::store::prelude::*;
use baton_plan::salvage::{Filter, Found, Refusal, choose};
use baton_proto::admin::Command;
use baton_proto::limits::REPLICAS;
use baton_proto::{CopyId, Remnant, ReplicaId, SnapshotId, VolumeId};

use super::finish::REPAIR;
use super::{Fault, World};
use crate::check::{Verdict, require};
use crate::dice::{Dice, ms, us};
use crate::guest::{Load, Verb};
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

    /// Chooses a copy as a controller that finds no target would, and orders it to be frozen.
    pub fn order_freeze(
        &mut self,
        volume: VolumeId,
        node: Pid,
        accept_part_built: bool,
    ) -> Result<CopyId, Refusal> {
        let filter = Filter { node: Some(self.layout.shard_of(node).node), ..Filter::default() };
        let plan = choose(&[(volume, self.copies_of(volume))], filter, false)?;
        let id @ CopyId { shard, copy, .. } = plan.accept(accept_part_built)?;
        let pid = self.layout.pid_of(shard);
        let report = self.shard(pid).expect("it has a copy").report().moment();
        self.trace.note(self.now, format_args!("ACT salvage {volume}: {plan:?}"));
        self.allow_replica_to_be_lost(pid);
        self.tell(pid, Command::Freeze { volume, copy, report });
        Ok(id)
    }

    /// A copy that is salvaged later must be its volume as of some instant from now on, unless it is torn.
    pub fn expect_remnant_from_now(&mut self) {
        self.logbook.history.begin_salvage();
    }

    pub fn remnant(&self, id: CopyId) -> Option<Remnant> {
        let all = self.shard(self.layout.pid_of(id.shard))?.remnants(id.volume);
        all.into_iter().find(|it| it.id() == id)
    }

    /// Gives a clone of the remnant to a new VM, as soon as two of those shards are in reach.
    pub fn clone_remnant(
        &mut self,
        id: CopyId,
        shards: [Pid; REPLICAS],
        host: Pid,
    ) -> Verdict<VolumeId> {
        self.demand(REPAIR, "a copy is not frozen", |world| world.remnant(id).is_some())?;
        self.controller.pin_remnant(self.remnant(id).expect("it has just been found"));
        self.wake_all();
        let is_pinned = |it: &Self| !it.controller.catalog().snapshots.unfounded.is_empty();
        self.demand(4 * REPAIR, "a remnant is not read", is_pinned)?;
        let copy = self.remnant(id).expect("it has just been read").copy;
        if copy.incomplete_extents + copy.ahead_extents == 0 {
            self.logbook.history.judge_whole_remnant(SnapshotId::head_of(id.copy), id.volume)?;
        }
        Ok(self.found_on(shards, host).expect("it has its pin"))
    }

    /// Deletes a VM's volumes, which have no majority and never will.
    pub fn abandon(&mut self, vm: usize) {
        self.deletions.abandoned.extend(&self.controller.catalog().vms[vm].volumes);
        self.controller.abandon(vm);
        self.wake_all();
    }

    /// An operator salvages a volume from a node that may be behind, half rebuilt or in the middle of a
    /// move. The others are off, or else are cut off with the VM, which goes on writing. In the end the
    /// old volume must have every acknowledged write, and the new one all that the remnant has.
    ///
    /// It follows [`finish`](Self::finish), and returns whether it took place.
    pub fn drill_salvage(
        &mut self,
        dice: &mut Dice,
        load: Load,
        shards: impl FnOnce(&mut Dice) -> [Pid; REPLICAS],
    ) -> Verdict<bool> {
        if self.nodes.iter().any(|node| node.is_damaged()) {
            return Ok(false);
        }
        self.node_pids().for_each(|node| self.inflict(Fault::Kill(node), ms(1)));
        self.run_for(ms(1500))?;
        self.demand_repair()?;
        let volume = dice.pick(&self.volumes());
        let survivor = dice.pick(&self.placement(volume));
        self.expect_remnant_from_now();
        if !self.logbook.data_was_lost {
            self.logbook.intact = self.volumes();
        }
        self.weaken(dice, load, volume, survivor)?;

        // Every write that has been acknowledged so far is at or before this entry.
        let needed = self.state(volume).expect("it is running").applied;
        let node = self.layout.machine_of(survivor);
        let mut others = self.placement(volume).map(|pid| self.layout.machine_of(pid)).to_vec();
        others.retain(|&other| other != node);
        if dice.percent(50) {
            let home = self.home(self.vm_of(volume));
            let is_with_them = |pid: &Pid| others.contains(pid) || Some(*pid) == home;
            let (theirs, ours): (Vec<_>, Vec<_>) =
                self.everyone().into_iter().partition(is_with_them);
            self.partition(&theirs, &ours, ms(1_000_000));
            self.own_work.living_salvages += 1;
        } else {
            others.iter().for_each(|&other| self.inflict(Fault::PowerOff(other), ms(1_000_000)));
        }
        self.set_load(load);
        self.run_for(dice.span(ms(1), ms(1500)))?;
        let remnant = self.insist_on_freezing(dice, volume, node)?;
        let host = dice.choose(self.host_pids()).expect("there are hosts");
        let new = self.clone_remnant(remnant.id(), shards(dice), host)?;
        self.run_for(dice.span(us(100), ms(1500)))?;
        self.inflict(
            Fault::Kill(dice.pick(&[node, self.controller_pid()])),
            dice.span(ms(1), ms(500)),
        );
        self.run_for(dice.span(us(100), ms(1500)))?;

        self.heal()?;
        for _ in 0..dice.below(3) {
            self.run_for(dice.span(us(100), ms(300)))?;
            self.inflict(Fault::PowerOff(dice.pick(&others)), dice.span(ms(1), ms(500)));
        }
        self.set_load(Load::IDLE);
        self.run_for(ms(4000))?;
        let has_all = |(_, it): &Found| it.incomplete_extents == 0 && it.last >= needed;
        let is_kept = self.copies_of(volume).iter().any(has_all);
        require!(SafeSalvage, is_kept, "the last good copy of {volume} was erased");
        // Nobody can catch up with the frozen member, if that has the longest log.
        if self
            .copies_of(volume)
            .iter()
            .all(|(_, it)| !(it.is_member && it.was_voter) || it.last < remnant.copy.last)
        {
            self.trust_disks_that_guard_a_write();
        }
        self.heal_after_salvage(new).map(|()| true)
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
            has_copy(w) && w.store(copier).is_some_and(|it| it.incomplete_extents(volume) > 0)
        };
        if way > 0 || dice.percent(50) {
            self.run_until(ms(2000), has_gaps)?;
        }
        self.run_for(dice.span(us(10), ms(3)))?;
        self.demand(REPAIR, "the survivor has no copy", has_copy)
    }

    /// Repeats the order until it outlasts the power cuts that may strike in the middle of it.
    fn insist_on_freezing(
        &mut self,
        dice: &mut Dice,
        volume: VolumeId,
        node: Pid,
    ) -> Verdict<Remnant> {
        let mut tries = 0..20;
        loop {
            require!(Progress, tries.next().is_some(), "no copy of {volume} was frozen");
            let tried = self.order_freeze(volume, node, false);
            let id = tried.or_else(|_| self.order_freeze(volume, node, true));
            let id = id.expect("the survivor has a copy");
            let pid = self.layout.pid_of(id.shard);
            self.run_until(ms(1000), |world| world.remnant(id).is_some())?;
            let is_whole = self.remnant(id).is_none_or(|it| it.copy.incomplete_extents == 0);
            require!(SafeSalvage, tried.is_err() || is_whole, "{id:?} was taken without its flag");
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
            if let Some(remnant) = self.remnant(id) {
                return Ok(remnant);
            }
        }
    }

    /// Waits for three filled voters, and for the truth about them. What was lost is then trimmed.
    fn heal_after_salvage(&mut self, volume: VolumeId) -> Verdict {
        self.demand(REPAIR, "a salvaged volume is not filled", |world| {
            let state = world.state(volume);
            let agrees = |&pid: &Pid| world.store(pid).and_then(|it| it.state(volume)) == state;
            state.is_some_and(|it| it.snapshots.origin().is_none())
                && world.placement(volume).iter().all(agrees)
                && world.are_vms_settled()
        })?;
        self.run_for(ms(3000))?;
        let has_missing_blocks =
            |&pid: &Pid| self.store(pid).is_some_and(|it| it.incomplete_extents(volume) > 0);
        let is_unreadable = self.placement(volume).iter().all(has_missing_blocks);
        let mut reports = self.shard_pids().filter_map(|pid| Some(self.shard(pid)?.report()));
        let is_reported = reports.any(|report| report.unreadable.first.contains(&volume));
        require!(
            SafeSalvage,
            is_reported == is_unreadable,
            "{volume} is unreadable: {is_unreadable}, and reported as that: {is_reported}"
        );
        if self.logbook.data_was_lost {
            let size_blocks = self.state(volume).expect("it is running").size_blocks;
            self.request(Verb::Trim, volume, 0..self.sectors_in(size_blocks));
            self.run_for(ms(61_000))?;
        }
        Ok(())
    }
}
