//! The end of every run: with all faults gone, the cluster must serve, and mend itself.

use std::time::Duration;

use baton_core::store::Store;
use baton_proto::limits::IO_BLOCKS_MAX;
use baton_proto::{Blocks, VolumeId};

use super::{World, pid_of};
use crate::check::{Operation, Promise, Verdict, Violation, require};
use crate::dice::ms;
use crate::guest::{BLOCK_SECTORS, Load, VOLUME_BLOCKS, Verb};

/// P4's bound.
const PROGRESS: Duration = ms(10_000);
const REPAIR: Duration = ms(20_000);
/// How often the costlier conditions are tried.
const GLANCE: Duration = ms(50);

impl World {
    pub fn finish(mut self) -> Verdict<Self> {
        self.heal()?;
        self.demand_progress()?;
        self.set_load(Load::IDLE);
        self.demand_repair()?;

        for volume in self.volumes() {
            for blocks in self.written(volume) {
                self.request(Verb::Read, volume, sectors(blocks));
                let damaged = self.nodes.iter_mut().filter(|node| node.is_damaged);
                let holders =
                    damaged.filter(|n| n.store().is_some_and(|s| s.state(volume).is_some()));
                holders.for_each(|node| node.scrub(volume, blocks));
            }
        }
        self.demand(PROGRESS, "the data was not read back", |w| w.waiting_since().is_none())?;
        self.run_for(GLANCE)?;
        self.demand_repair()?;
        self.wiretap.conclude()?;
        self.compare_replicas()?;
        Ok(self)
    }

    /// Every move ends, every request is answered, and each volume takes a new write.
    fn demand_progress(&mut self) -> Verdict {
        let healed_at = self.now;
        let vms = 0..self.controller.catalog().vms.len();
        self.demand(PROGRESS, "a move has not ended", |w| {
            vms.clone().all(|vm| w.owner(vm).is_some())
        })?;
        for volume in self.volumes() {
            self.request(Verb::Write, volume, 0..BLOCK_SECTORS);
        }
        let asked_at = self.now;
        self.demand(
            PROGRESS - (asked_at - healed_at).min(PROGRESS),
            "a request is unanswered",
            |w| w.waiting_since().is_none_or(|since| since > asked_at),
        )
    }

    fn demand_repair(&mut self) -> Verdict {
        self.demand(REPAIR, "the replicas are not whole and in place", |world| {
            world.waiting_since().is_none()
                && world.volumes().into_iter().all(|v| world.is_at_rest(v))
        })?;
        self.demand(REPAIR, "a shard that is at rest holds on to memory", |world| {
            world.node_pids().all(|node| world.shard(node).is_some_and(|s| s.buffered_bytes() == 0))
        })
        .map_err(|violation| Violation { promise: Promise::BoundedMemory, ..violation })
    }

    fn demand(&mut self, limit: Duration, failure: &str, done: impl Fn(&Self) -> bool) -> Verdict {
        let deadline = self.now + limit;
        while !done(self) {
            if self.now >= deadline {
                self.describe();
            }
            require!(Progress, self.now < deadline, "{failure}");
            self.run_for(GLANCE.min(deadline - self.now))?;
        }
        Ok(())
    }

    fn is_at_rest(&self, volume: VolumeId) -> bool {
        let Some(state) = self.state(volume) else { return false };
        let placement = self.placement(volume);
        let agrees =
            |&node: &usize| self.nodes[node].store().and_then(|s| s.state(volume)) == Some(state);
        self.is_whole(volume)
            && state.members.iter().all(|member| placement.contains(&pid_of(member.shard)))
            && placement.iter().all(agrees)
    }

    /// Each replica's own copy is judged as if a guest had read it.
    fn compare_replicas(&mut self) -> Verdict {
        for volume in self.volumes() {
            let homes = self
                .controller
                .catalog()
                .vms
                .iter()
                .find(|vm| vm.volumes.contains(&volume))
                .and_then(|vm| vm.home);
            let owner =
                self.state(volume).and_then(|state| Some(state.ownership.owner.as_ref()?.grant));
            require!(WholeVms, owner == homes, "{volume} ends with {owner:?}, and not {homes:?}");
            for node in self.placement(volume) {
                for blocks in self.written(volume) {
                    self.compare(node, volume, blocks)?;
                }
            }
        }
        Ok(())
    }

    fn compare(&mut self, node: usize, volume: VolumeId, blocks: Blocks) -> Verdict {
        self.logbook.last_id += 1;
        let (id, history) = (self.logbook.last_id, &mut self.logbook.history);
        history
            .begin_read(id, Operation { volume, sectors: sectors(blocks), ..Operation::default() });
        let found =
            self.nodes[node].examine(&mut self.now, &self.machines[node].clock, volume, blocks);
        let verdict = match found.ok().filter(|payload| payload.is_intact()) {
            Some(payload) => history.end_read(id, &payload.data).map_err(|v| v.detail),
            None => Err(format!("{blocks:?} of {volume} can't be read")),
        };
        let detail = |detail| format!("on node {node}, {detail}");
        verdict.map_err(|why| Violation { promise: Promise::Agreement, detail: detail(why) })
    }

    /// Every block that was ever written, in runs that one read may take.
    fn written(&self, volume: VolumeId) -> Vec<Blocks> {
        let mut is_written = [false; VOLUME_BLOCKS as usize];
        for sectors in self.logbook.history.written(volume) {
            let blocks = sectors.start / BLOCK_SECTORS..sectors.end.div_ceil(BLOCK_SECTORS);
            blocks.for_each(|block| is_written[block as usize] = true);
        }
        let mut runs: Vec<Blocks> = Vec::new();
        for block in (0..VOLUME_BLOCKS).filter(|&block| is_written[block as usize]) {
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
        for (node, shard) in self.node_pids().filter_map(|node| Some((node, self.shard(node)?))) {
            let (store, report) = (shard.store(), shard.report());
            self.trace.note(self.now, format_args!("STUCK {node}: {report:?}"));
            for (volume, state) in
                self.volumes().into_iter().filter_map(|v| Some((v, store.state(v)?)))
            {
                let (vote, unapplied) = (store.vote(volume), store.unapplied(volume).len());
                let (applied, members, flaw) =
                    (state.applied, &state.members, store.next_flaw(volume, 0));
                let what =
                    format_args!("{vote:?}, {applied:?} + {unapplied}, {flaw:?}, {members:?}");
                self.trace.note(self.now, format_args!("STUCK {node} {volume}: {what}"));
            }
        }
    }
}

fn sectors(blocks: Blocks) -> std::ops::Range<u64> {
    blocks.range().start * BLOCK_SECTORS..blocks.range().end * BLOCK_SECTORS
}
