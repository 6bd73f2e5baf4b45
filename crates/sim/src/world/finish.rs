//! The end of every run: with all faults gone, the cluster must serve, and mend itself.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::limits::IO_BLOCKS_MAX;
use baton_proto::{Blocks, VolumeId};

use super::{Fault, World};
use crate::check::{Operation, Promise, SECTOR_BYTES, Verdict, Violation, require};
use crate::dice::ms;
use crate::disk::Ailments;
use crate::guest::{BLOCK_SECTORS, Load, Verb};
use crate::network::Pid;

/// P4's bound.
pub(super) const PROGRESS: Duration = ms(10_000);
/// How much longer a write may wait, while its volume's replicas in reach lack room.
pub const PARKED_MAX: Duration = ms(30_000);
pub(super) const REPAIR: Duration = ms(20_000);
/// How often the costlier conditions are tried.
const GLANCE: Duration = ms(50);
const SWEEPS: usize = 3;

impl World {
    pub fn finish(mut self) -> Verdict<Self> {
        self.breach.clone()?;
        self.heal()?;
        let mut verdict = self.demand_progress();
        if is_stall(&verdict)
            && self.keeper_of_a_last_copy().is_some()
            && self.is_waiting_after_a_reboot()
        {
            self.trust_disks_that_guard_a_write();
            verdict = self.demand_progress();
        }
        // That word is about nodes that are away. It gives up neither a running node's log, nor a vote.
        if is_stall(&verdict)
            && let Some(node) = self.keeper_of_a_last_copy()
            && self.is_waiting_for_the_write_off_of(node)
        {
            self.write_off(node);
            verdict = self.demand_progress();
        }
        // `baton node expel` writes the drive off, and then gives up the voters that went with it.
        if is_stall(&verdict)
            && let Some(node) = self.survivor_that_waits_for_a_drive()
        {
            self.write_off(node);
            verdict = self.demand_progress();
        }
        verdict?;
        self.set_load(Load::IDLE);
        self.demand_repair()?;
        // The last checks need replicas that stay where they are.
        if self.controller.catalog().upkeep.is_some() {
            self.keep_up(None);
        }
        self.demand_snapshots()?;

        for volume in self.volumes() {
            for blocks in self.written(volume) {
                self.request(Verb::Read, volume, sectors(blocks));
                let blocks = self.window().place(blocks);
                for pid in self.shard_pids() {
                    let (node, index) = self.node_mut(pid);
                    if node.is_damaged() {
                        node.scrub(index, volume, blocks);
                    }
                }
            }
        }
        self.demand(PROGRESS, "the data was not read back", |w| w.waiting_since().is_none())?;
        self.run_for(GLANCE)?;
        self.demand_repair()?;
        self.demand(REPAIR, "a drive is not drained", Self::are_drains_over)?;
        self.check_nothing_reserved()?;
        self.node_pids().try_for_each(|it| self.node(it).recount())?;
        self.sweep_deleted()?;
        self.sweep()?;
        self.judge_bases()?;
        self.wiretap.conclude()?;
        self.breach.clone()?;
        self.copies.conclude(&self.volumes())?;
        self.compare_replicas()?;
        self.compare_snapshots()?;
        Ok(self)
    }

    /// The last checks take the stores' events, so a shard learns of damage that they found only by
    /// a restart. A run that goes on after them needs that.
    pub fn restart_after_unheard_missing_blocks(&mut self) -> Verdict {
        let nodes = Vec::from_iter(
            self.node_pids().filter(|&it| self.node(it).has_unheard_missing_block()),
        );
        for node in nodes {
            self.inflict(Fault::Kill(node), ms(1));
            self.run_for(ms(1500))?;
            self.demand_repair()?;
        }
        Ok(())
    }

    /// Heals all but one node, which is switched off, and demands progress of the rest. Its whole
    /// rack or zone goes, if every volume is in three. That is promised only if each volume has been
    /// created, and no disk has lost anything. A disk that is `filled` beforehand may have writes
    /// parked, and then refused.
    ///
    /// A node that has just rebooted may have had no time to hear from that one. Then it must say so,
    /// and all must go on once that node is back, or at an operator's word. So it is if a volume has had
    /// no time to give a demoted member its vote back.
    pub fn demand_progress_without(&mut self, node: Pid, filled: Option<Pid>) -> Verdict {
        let are_created = self.controller.catalog().volumes.values().all(|v| v.is_created);
        if !are_created || self.nodes.iter().any(|node| node.has_forgotten) {
            return Ok(());
        }
        self.heal()?;
        if let Some(filled) = filled {
            self.fill_up(filled)?;
        }
        let lost = if self.are_volumes_spread() { self.layout.domain(node) } else { vec![node] };
        lost.iter().for_each(|&node| self.inflict(Fault::PowerOff(node), 6 * PROGRESS));
        let has_node = |volume, nodes: &[Pid]| {
            self.placement(volume).iter().any(|&it| nodes.contains(&self.layout.machine_of(it)))
        };
        let filled = filled.map(|it| self.layout.machine_of(it)).filter(|it| !lost.contains(it));
        let mut roomless = self.volumes();
        roomless.retain(|&it| has_node(it, filled.as_slice()) && has_node(it, &lost));
        let (mut verdict, mut has_word) = (self.demand_progress_beside(&roomless), false);
        if is_stall(&verdict) && self.is_waiting_after_a_reboot() {
            has_word = self.dice.percent(70);
            if has_word {
                self.trust_disks_that_guard_a_write()
            } else {
                self.heal()?
            }
            verdict = self.demand_progress_beside(&roomless);
        }
        if is_stall(&verdict) && self.is_waiting_for_a_survivor() {
            if lost.len() == 1 && (has_word || self.dice.percent(70)) {
                self.expel(node, 3 * PROGRESS)?;
                self.trust_disks_that_guard_a_write();
            } else {
                self.heal()?;
            }
            verdict = self.demand_progress_beside(&roomless);
            // An heir that has rebooted holds its volume up only once it has a vote.
            if is_stall(&verdict)
                && self.losses.expelled.is_some()
                && self.is_waiting_after_a_reboot()
            {
                self.trust_disks_that_guard_a_write();
                verdict = self.demand_progress_beside(&roomless);
            }
        }
        verdict
    }

    /// Judges P4's bound for each VM whose volumes could all be served. Returns whether one waits.
    /// The `roomless` volumes have no such majority without a full node.
    pub fn judge_waits(
        &self,
        could_serve: impl Fn(VolumeId) -> bool,
        roomless: &[VolumeId],
        why: &str,
    ) -> Verdict<bool> {
        let guests = self.hosts.iter().flat_map(|host| host.guests.values());
        let judged = guests.filter(|guest| guest.volumes.iter().all(|it| could_serve(*it)));
        let Some(since) = judged.clone().filter_map(|guest| guest.oldest_request()).min() else {
            return Ok(false);
        };
        let mut unexcused = judged.filter_map(|it| it.oldest_request_but_changes_of(roomless));
        let is_late = self.now - since > PROGRESS + PARKED_MAX
            || unexcused.any(|it| self.now - it > PROGRESS);
        if is_late {
            self.describe();
        }
        require!(Progress, !is_late, "a request waits beside a majority{why}");
        Ok(true)
    }

    /// A pool needs data before it takes a stock of slabs, and a moment to do so.
    fn fill_up(&mut self, node: Pid) -> Verdict {
        let has_data = |pid| self.store(pid).is_some_and(|store| store.usage().used_bytes > 0);
        if has_data(node) {
            self.run_for(ms(1500))?;
            let full = Ailments { free_bytes: Some(0), ..Ailments::default() };
            self.inflict(Fault::Disk(node, full), 3 * PROGRESS);
            let span = self.dice.span(ms(1), ms(1000));
            self.run_for(span)?;
        }
        Ok(())
    }

    pub fn demand_demotion_of(&mut self, node: Pid) -> Verdict {
        self.demand(PROGRESS, "a node that is away still votes", |world| {
            world.volumes().into_iter().all(|volume| !world.has_voter_on(volume, node))
        })?;
        // Until the survivors have flushed that, a power cut takes them back to where they need it.
        self.run_for(ms(1000))
    }

    /// Every move ends, every request is answered, and each volume takes a new write.
    pub fn demand_progress(&mut self) -> Verdict {
        self.demand_progress_beside(&[])
    }

    /// The same, but writes to the `roomless` volumes may be parked first.
    fn demand_progress_beside(&mut self, roomless: &[VolumeId]) -> Verdict {
        let healed_at = self.now;
        self.demand(PROGRESS, "a move has not ended", Self::are_vms_settled)?;
        for volume in self.volumes() {
            self.request(Verb::Write, volume, 0..BLOCK_SECTORS);
        }
        // A guest sends them in its next turn.
        let deadline = healed_at + PROGRESS;
        self.run_until(deadline - self.now, Self::has_sent_requests)?;
        let asked_at = self.now;
        let is_done = |w: &Self| w.waiting_since().is_none_or(|since| since > asked_at);
        let may_be_parked = |w: &Self| {
            let mut guests = w.hosts.iter().flat_map(|host| host.guests.values());
            !roomless.is_empty()
                && w.has_sent_requests()
                && guests.all(|it| {
                    it.oldest_request_but_changes_of(roomless).is_none_or(|since| since > asked_at)
                })
        };
        let left = deadline - asked_at;
        self.demand(left, "a request is unanswered", |w| is_done(w) || may_be_parked(w))?;
        if is_done(self) {
            return Ok(());
        }
        self.demand(deadline + PARKED_MAX - self.now, "a request is unanswered", is_done)
    }

    pub(super) fn demand_repair(&mut self) -> Verdict {
        self.demand(REPAIR, "the replicas are not whole and in place", |world| {
            world.waiting_since().is_none()
                && world.volumes().into_iter().all(|v| world.is_at_rest(v))
        })
    }

    /// Removes the replicas that missed their volume's deletion, and those that a target has made
    /// anew meanwhile.
    fn sweep_deleted(&mut self) -> Verdict {
        let deleted = self.controller.catalog().deleted.clone();
        for volume in deleted {
            for _ in 0..SWEEPS {
                for node in self.holders(volume) {
                    self.remove(volume, node, u64::MAX);
                }
                self.wake_all();
                self.run_for(ms(1000))?;
            }
            let holders = self.holders(volume);
            require!(Agreement, holders.is_empty(), "{holders:?} still hold the deleted {volume}");
        }
        Ok(())
    }

    fn holders(&self, volume: VolumeId) -> Vec<Pid> {
        let holds = |&node: &Pid| self.store(node).is_some_and(|s| s.state(volume).is_some());
        self.shard_pids().filter(holds).collect()
    }

    /// Removes the replicas that never heard of their dismissal, as a controller's sweep does.
    /// Then no shard has any reason to keep a request or an entry in memory.
    fn sweep(&mut self) -> Verdict {
        for volume in self.volumes() {
            let placement = self.placement(volume);
            for node in self.holders(volume).into_iter().filter(|node| !placement.contains(node)) {
                self.remove(volume, node, self.placement_version(volume));
            }
        }
        self.wake_all();
        let is_sure = |w: &Self, node| w.shard(node).is_some_and(|s| !s.has_doubts());
        self.demand(PROGRESS, "a doubt has not ended", |w| {
            w.shard_pids().all(|it| is_sure(w, it))
        })?;
        let is_empty = |w: &Self, node| w.shard(node).is_some_and(|s| s.buffered_bytes() == 0);
        let failure = "a shard that is at rest holds on to memory";
        let verdict =
            self.demand(REPAIR, failure, |w| w.shard_pids().all(|node| is_empty(w, node)));
        verdict.map_err(|violation| Violation { promise: Promise::BoundedMemory, ..violation })
    }

    pub(super) fn demand(
        &mut self,
        limit: Duration,
        failure: &str,
        done: impl Fn(&Self) -> bool,
    ) -> Verdict {
        let deadline = self.now + limit;
        while !done(self) {
            if self.now >= deadline {
                self.describe();
                self.describe_write_offs();
            }
            require!(Progress, self.now < deadline, "{failure}");
            // What is demanded next may have to be done by the same deadline, so the last glance ends early.
            let is_last = deadline - self.now <= GLANCE;
            self.run_until(GLANCE.min(deadline - self.now), |world| is_last && done(world))?;
        }
        Ok(())
    }

    fn is_at_rest(&self, volume: VolumeId) -> bool {
        let Some(state) = self.state(volume) else { return false };
        let placement = self.placement(volume);
        let agrees = |&node: &usize| self.store(node).and_then(|s| s.state(volume)) == Some(state);
        let guest = self.owner(self.vm_of(volume));
        let size_blocks = self.controller.catalog().volumes[&volume].wanted_blocks;
        self.is_whole(volume)
            && state.size_blocks == size_blocks
            && guest.is_some_and(|guest| guest.sizes[&volume] == self.sectors_in(size_blocks))
            && state
                .members
                .iter()
                .all(|member| placement.contains(&self.layout.pid_of(member.shard)))
            && placement.iter().all(agrees)
    }

    /// Each replica's own copy is judged as if a guest had read it.
    fn compare_replicas(&mut self) -> Verdict {
        for volume in self.volumes() {
            let home = self.controller.catalog().home_of(volume);
            let owner =
                self.state(volume).and_then(|state| Some(state.ownership.owner.as_ref()?.grant));
            require!(WholeVms, owner == home, "{volume} ends with {owner:?}, and not {home:?}");
            for node in self.placement(volume) {
                self.compare(node, volume)?;
            }
        }
        Ok(())
    }

    fn compare(&mut self, pid: Pid, volume: VolumeId) -> Verdict {
        for blocks in self.written(volume) {
            self.logbook.last_id += 1;
            // The rest of a last block must be zeros.
            let end = self.sectors_in(self.controller.catalog().volumes[&volume].size_blocks);
            let sectors = sectors(blocks).start..sectors(blocks).end.min(end);
            let bytes = ((sectors.end - sectors.start) * SECTOR_BYTES) as usize;
            let (id, history) = (self.logbook.last_id, &mut self.logbook.history);
            let read = Operation { volume, sectors, ..Operation::default() };
            history.begin_read(id, read);
            let blocks = history.window.place(blocks);
            let (node, index) = (self.layout.machine_of(pid), self.layout.shard_of(pid).index);
            let (node, clock) = (&mut self.nodes[node], &self.processes[pid].clock);
            let Ok(payload) = node.examine(index, (&mut self.now, clock), volume, None, blocks)
            else {
                // Rot in a map page stays hidden for as long as the page is in the cache.
                let is_news =
                    node.is_damaged() && node.has_just_found_missing_block(index, volume, blocks);
                require!(Agreement, is_news, "shard {pid} can't read {blocks:?} of {volume}");
                continue;
            };
            let verdict = history.end_read(id, &payload.data[..bytes]);
            require!(
                Agreement,
                verdict.is_ok()
                    && payload.is_intact()
                    && payload.data[bytes..].iter().all(|it| *it == 0),
                "on shard {pid}, {verdict:?}"
            );
        }
        Ok(())
    }

    /// Every block that was ever written, in runs that one read may take.
    fn written(&self, volume: VolumeId) -> Vec<Blocks> {
        let end = self.logbook.history.written(volume).map(|it| it.end).max();
        let blocks = end.unwrap_or(0).div_ceil(BLOCK_SECTORS);
        let mut is_written = vec![false; blocks as usize];
        for sectors in self.logbook.history.written(volume) {
            let blocks = sectors.start / BLOCK_SECTORS..sectors.end.div_ceil(BLOCK_SECTORS);
            blocks.for_each(|block| is_written[block as usize] = true);
        }
        let mut runs: Vec<Blocks> = Vec::new();
        for block in (0..blocks).filter(|&block| is_written[block as usize]) {
            match runs.last_mut() {
                Some(run) if run.range().end == block && block % IO_BLOCKS_MAX > 0 => {
                    run.count += 1
                }
                _ => runs.push(Blocks { first: block as u32, count: 1 }),
            }
        }
        runs
    }

    /// Puts in the trace what each node has, for whoever must find out why it is stuck.
    fn describe(&self) {
        for (pid, node) in self.nodes.iter().enumerate() {
            self.trace.note(self.now, format_args!("STUCK {pid}: {:?}", node.status()));
        }
        for (node, shard) in self.shard_pids().filter_map(|node| Some((node, self.shard(node)?))) {
            let (store, report) = (shard.store(), shard.report());
            self.trace.note(self.now, format_args!("STUCK {node}: {report:?}"));
            for (volume, state) in
                self.volumes().into_iter().filter_map(|v| Some((v, store.state(v)?)))
            {
                let (vote, unapplied) = (store.vote(volume), store.unapplied(volume).len());
                let (applied, members, missing_block) =
                    (state.applied, &state.members, store.next_missing_block(volume, 0));
                let what = format_args!(
                    "{vote:?}, {applied:?} + {unapplied}, {missing_block:?}, {members:?}"
                );
                self.trace.note(self.now, format_args!("STUCK {node} {volume}: {what}"));
            }
        }
    }
}

fn is_stall(verdict: &Verdict) -> bool {
    matches!(verdict, Err(Violation { promise: Promise::Progress, .. }))
}

fn sectors(blocks: Blocks) -> std::ops::Range<u64> {
    blocks.range().start * BLOCK_SECTORS..blocks.range().end * BLOCK_SECTORS
}
