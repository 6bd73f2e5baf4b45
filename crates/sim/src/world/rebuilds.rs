//! Rebuilding the catalog from the shards as they are, and comparing that with what was confirmed.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_plan::rebuild::{Attendance, Contents, Standing, Survey};
use baton_proto::admin::{Command, DELETED, Deletion, Done};
use baton_proto::{Label, NodeId, Record, VolumeId};

use super::{Fault, World};
use crate::check::{Verdict, require};
use crate::network::Pid;

/// The nodes that had a deletion when it was confirmed.
pub(super) struct Holders {
    seen: BTreeSet<Pid>,
    /// These were down or harmed by then, and may have had it.
    unseen: BTreeSet<Pid>,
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
        let (down, mut new) = (self.nodes_down(), self.controller.catalog().deleted.clone());
        new.retain(|id| !self.deletions.contains_key(id));
        for id in new {
            let shards = self.shard_pids().filter(|&shard| self.has_deletion(shard, id));
            let seen = shards.map(|shard| self.layout.machine_of(shard)).collect();
            let unseen = down.iter().copied().chain(self.harmed_nodes()).collect();
            self.deletions.insert(id, Holders { seen, unseen });
        }
        self.survey_nodes(&down).map_or(Ok(()), |it| self.judge_deletions(&it, &down))
    }

    fn has_deletion(&self, shard: Pid, id: VolumeId) -> bool {
        let Some(store) = self.store(shard) else { return false };
        let record = Record::Label(Label::Deleted.into());
        store.tombstone(Deletion::Name(id).tombstone()).0 >= DELETED
            || store.state(id).is_some_and(|state| {
                state.labels.is_deleted || store.unapplied(id).iter().any(|it| it.record == record)
            })
    }

    pub fn nodes_down(&self) -> Vec<Pid> {
        self.node_pids().filter(|&node| self.shard(node).is_none()).collect()
    }

    /// A deletion is lost only with every disk that had it. Expulsions alone must leave its volume ended.
    fn judge_deletions(&self, contents: &Contents, expelled: &[Pid]) -> Verdict {
        for id in &self.controller.catalog().deleted {
            let Some(found) = contents.volumes.get(id) else { continue };
            let is_back = !found.state.labels.is_deleted && found.standing != Standing::Ended;
            let (Holders { seen, unseen }, harmed) =
                (&self.deletions[id], BTreeSet::from_iter(self.harmed_nodes()));
            let members = found.state.members.iter().map(|it| it.shard.node.0 as Pid).collect();
            let holders = seen | &(unseen & &members);
            let lost = &holders & &harmed.iter().chain(expelled).copied().collect();
            let is_excused = seen.is_subset(&lost) && lost.len() >= 2 && !lost.is_disjoint(&harmed);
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
            self.losses.note_catalog_lost();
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
