//! Rebuilding the catalog from the shards as they are, and comparing that with what was confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_plan::rebuild::{Attendance, Contents, Standing, Survey};
use baton_proto::admin::{Command, DELETED, Deletion, Done};
use baton_proto::limits::REPLICAS;
use baton_proto::{NodeId, VolumeId};

use super::{Fault, World};
use crate::check::{Verdict, require};
use crate::dice::ms;
use crate::network::Pid;

/// By so long after the last fault, the controller reaches every node again.
const RECONNECTED: Duration = ms(2000);

#[derive(Default)]
pub(super) struct Deletions {
    holders: BTreeMap<VolumeId, Holders>,
    /// These had no majority for good, and so no log that could take a deletion.
    pub(super) abandoned: BTreeSet<VolumeId>,
}

/// The nodes that got a deletion before it was confirmed, even if they were down by then.
#[derive(Default)]
struct Holders {
    logged: BTreeSet<Pid>,
    spares: BTreeSet<Pid>,
    is_confirmed: bool,
}

impl World {
    /// What a rebuild would find if it expelled these nodes, or `None` if it would be refused. No target
    /// is asked, so it all rests on the logs.
    pub fn try_rebuild(&self, expelled: &[Pid]) -> Verdict<Option<Contents>> {
        let Some(contents) = self.survey_nodes(expelled) else { return Ok(None) };
        // A disk that has lost something is a fault, and so is each expulsion. A volume survives one.
        let faulty = BTreeSet::from_iter(expelled.iter().copied().chain(self.harmed_nodes()));
        let catalog = self.controller.catalog();
        for (&id, _) in catalog.volumes.iter().filter(|(_, volume)| volume.is_created) {
            if faulty.len() <= 1 || expelled.is_empty() {
                self.judge_rebuilt_volume(id, &contents, faulty.is_empty())?;
            }
        }
        self.judge_deletions(&contents, expelled).map(|()| Some(contents))
    }

    /// Called just as a deletion is confirmed, when no copy has yet been erased.
    pub(super) fn judge_new_deletion(&mut self) -> Verdict {
        let catalog = self.controller.catalog();
        for &id in &catalog.deleted {
            let Holders { logged, spares, is_confirmed } =
                self.deletions.holders.entry(id).or_default();
            if std::mem::replace(is_confirmed, true) || self.deletions.abandoned.contains(&id) {
                continue;
            }
            require!(WholeRebuilds, logged.len() >= 2, "only {logged:?} logged {id}'s deletion");
            // It waits only briefly for a spare, so any fault may have kept the tombstone from that.
            let is_calm = self.faults.is_empty() && self.now - self.calm_since >= RECONNECTED;
            let has_spare = catalog.disks.keys().filter(|it| it.index == 0).count() > REPLICAS;
            require!(
                WholeRebuilds,
                !(is_calm && has_spare && spares.is_empty()),
                "no spare has {id}'s deletion"
            );
        }
        let down = self.nodes_down();
        self.survey_nodes(&down).map_or(Ok(()), |it| self.judge_deletions(&it, &down))
    }

    pub(super) fn note_logged_deletion(&mut self, shard: Pid, id: VolumeId) {
        let holders = self.deletions.holders.entry(id).or_default();
        if !holders.is_confirmed {
            holders.logged.insert(self.layout.machine_of(shard));
        }
    }

    pub(super) fn note_spare_tombstones(&mut self, shard: Pid) {
        let Some(store) = self.store(shard) else { return };
        let open = self.deletions.holders.iter().filter(|it| !it.1.is_confirmed).map(|it| *it.0);
        let noted = open.filter(|&id| store.tombstone(Deletion::Name(id).tombstone()).0 >= DELETED);
        for id in Vec::from_iter(noted) {
            self.deletions
                .holders
                .entry(id)
                .or_default()
                .spares
                .insert(self.layout.machine_of(shard));
        }
    }

    pub fn nodes_down(&self) -> Vec<Pid> {
        self.node_pids().filter(|&node| self.shard(node).is_none()).collect()
    }

    /// A deletion is lost only with every disk that had it. Expulsions alone must leave its volume ended.
    fn judge_deletions(&self, contents: &Contents, expelled: &[Pid]) -> Verdict {
        for id in &self.controller.catalog().deleted {
            let Some(found) = contents.volumes.get(id) else { continue };
            let is_back = !found.state.labels.is_deleted && found.standing != Standing::Ended;
            let Holders { logged, spares, .. } = &self.deletions.holders[id];
            let (holders, harmed) = (logged | spares, BTreeSet::from_iter(self.harmed_nodes()));
            let is_lost = |it: &Pid| harmed.contains(it) || expelled.contains(it);
            let is_excused = if self.deletions.abandoned.contains(id) {
                let members = found.state.members.iter().map(|it| it.shard.node.0 as Pid);
                let lost = BTreeSet::from_iter(members.filter(is_lost));
                lost.len() >= 2 && !lost.is_disjoint(&harmed)
            } else {
                holders.iter().all(is_lost) && !holders.is_disjoint(&harmed)
            };
            require!(WholeRebuilds, !is_back || is_excused, "{id} is back: {:?}", found.standing);
        }
        Ok(())
    }

    /// The controller dies, and goes on from the moves and marks that a rebuild finds.
    pub fn lose_catalog(&mut self, span: Duration) -> Verdict {
        if let Some(contents) = self.try_rebuild(&[])? {
            self.trace.note(self.now, format_args!("FAULT the catalog is lost, and rebuilt"));
            self.inflict(Fault::Kill(self.controller_pid()), span);
            self.controller.adopt(&contents);
            self.losses.note_catalog_lost(&self.controller.catalog().marks);
        }
        Ok(())
    }

    fn survey_nodes(&self, expelled: &[Pid]) -> Option<Contents> {
        let catalog = self.controller.catalog();
        let pids =
            self.shard_pids().filter(|&pid| !expelled.contains(&self.layout.machine_of(pid)));
        let shards = Vec::from_iter(pids.map(|pid| self.layout.shard_of(pid)));
        let disks =
            shards.iter().map(|it| (*it, catalog.disks.get(it).copied().unwrap_or_default()));
        let harmed = self.harmed_nodes().map(|node| NodeId(node as u64));
        let mut survey = Survey::new(Attendance::new(disks.collect(), harmed.collect()));
        let ask = |shard, question| self.shard(self.layout.pid_of(shard))?.inventory(&question);
        for shard in shards {
            let mut question = Some(Survey::FIRST_QUESTION);
            while let Some(answer) = question.and_then(|question| ask(shard, question)) {
                question = survey.hear(shard, answer);
            }
        }
        for (volume, shard) in survey.to_trace() {
            if let Some(Done::LastErased(up_to)) = ask(shard, Command::LastErased { volume }) {
                survey.add_erased(volume, shard, up_to);
            }
        }
        survey.attendance().obstacle(&BTreeSet::new()).is_none().then(|| survey.conclude(0))
    }

    fn judge_rebuilt_volume(&self, id: VolumeId, contents: &Contents, is_sound: bool) -> Verdict {
        let catalog = self.controller.catalog();
        let (volume, vm) = (&catalog.volumes[&id], &catalog.vms[catalog.vm_of(id)]);
        let found = contents.volumes.get(&id).filter(|it| it.standing != Standing::Ended);
        require!(WholeRebuilds, found.is_some(), "{id} is left out, or has ended");
        let Some(found) = found.filter(|it| it.standing.is_sure()) else {
            require!(WholeRebuilds, !is_sound, "{id} lacks a quorum of logs");
            return Ok(());
        };
        let state = &found.state;
        require!(WholeRebuilds, state.size_blocks >= volume.size_blocks, "{id} has shrunk");
        if vm.is_doomed {
            return Ok(());
        }
        require!(WholeRebuilds, !state.labels.is_deleted, "{id} passes for deleted");
        let owner = state.ownership.owner.as_ref().map(|owner| owner.grant);
        require!(WholeRebuilds, vm.moving.is_some() || owner == vm.home, "{owner:?} has {id}");
        let is_placed = volume.moving.is_some() || state.placement == volume.placement;
        require!(WholeRebuilds, is_placed, "{id} is back at {:?}", state.placement);
        for (_, taken) in catalog.snapshots.taken().into_iter().filter(|it| it.0 == id) {
            require!(
                WholeRebuilds,
                state.snapshots.get(taken.id).is_some(),
                "{id} lacks {taken:?}"
            );
        }
        for snapshot in state.snapshots.live() {
            let is_known = catalog.snapshots.rows.contains_key(&snapshot.id);
            require!(WholeRebuilds, is_known, "the deleted {} of {id} is back", snapshot.id);
        }
        Ok(())
    }
}
