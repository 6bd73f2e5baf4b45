//! A leader's part in write-offs. It goes by the real rule, and has its answers at once.

use std::collections::BTreeSet;

use baton_core::store::prelude::*;
use baton_plan::release::{AtStake, Others, Wait, may_release};
use baton_proto::admin::{AdminMessage, Command, HeldReplica};
use baton_proto::limits::REPLICAS;
use baton_proto::{Member, Message, State, Time, Version, VolumeCopy, VolumeId};

use super::World;
use crate::check::Verdict;
use crate::network::{Pid, Presence};
use crate::node::Approval;

impl World {
    /// Returns whether it has started.
    pub(super) fn start_node(&mut self, node: Pid, local: Time) -> Verdict<bool> {
        // Otherwise whatever it lacks is gone already, and the write-off does no further harm.
        let is_unplugged = self.nodes[node].drives().any(|drive| drive.is_unplugged());
        let may = if self.losses.approved.take_if(|it| *it == node).is_some() {
            Approval::Given
        } else if is_unplugged && !self.is_write_off_within_envelope(node) {
            Approval::Refused
        } else if self.is_whole_without(node, None) {
            Approval::Given
        } else if self.is_whole_without(node, self.nodes[node].held()) {
            Approval::AsListed
        } else {
            Approval::Refused
        };
        let before = self.nodes[node].work().write_offs;
        let started = self.nodes[node].start((self.now, local), may, &mut self.dice)?;
        let Some(gone_back) = started else { return Ok(false) };
        if is_unplugged && self.nodes[node].work().write_offs > before {
            self.note_write_off(node);
        }
        self.note_start(node, &gone_back);
        Ok(true)
    }

    pub(super) fn approve_write_offs(&mut self) {
        for node in self.node_pids() {
            if self.nodes[node].wants_write_off()
                && self.is_write_off_within_envelope(node)
                && self.is_whole_without(node, None)
            {
                self.nodes[node].write_off();
                self.note_write_off(node);
            }
        }
    }

    /// Called as the controller gets a report. The nodes that it reaches, and that wait to start, answer at once.
    pub(super) fn relay_questions(&mut self, asker: Pid, message: &Message) {
        let Message::Admin(AdminMessage::Report(report)) = message else { return };
        let Some(shard) = self.shard(asker).filter(|_| report.in_doubt.count > 0) else { return };
        let is_reached = |&node: &Pid| self.network.is_clear(node, self.controller_pid());
        let answers = Vec::from_iter(self.node_pids().filter(is_reached).flat_map(|node| {
            let questions = shard.open_questions(self.layout.shard_of(node).node, VolumeId(0));
            self.node(node).transcripts().answer(questions)
        }));
        if !answers.is_empty() && shard.store().version() >= Version::RELAYED_RECALLS {
            self.tell(asker, Command::TakeAnswers(answers));
        }
    }

    /// For the trace of a run that is stuck: what each write-off waits for.
    pub(super) fn describe_write_offs(&self) {
        for pid in self.node_pids() {
            let node = self.node(pid);
            if self.shard(pid).is_some() && !node.wants_write_off() {
                continue;
            }
            let volumes = self.write_off_obstacles(pid);
            let copies = Vec::from_iter(volumes.into_iter().map(|it| (it, self.copies_of(it))));
            let (is_up, held) = (self.shard(pid).is_some(), node.held());
            let what = format!("node {pid} (up: {is_up}) lists {held:?}, and waits for {copies:?}");
            self.trace.note(self.now, format_args!("STUCK {what}"));
        }
    }

    /// A volume here may be placed on a node that has never joined, and then waits for it to start.
    fn is_whole_without(&self, node: Pid, held: Option<&[HeldReplica]>) -> bool {
        let catalog = self.controller.catalog();
        let mut created = catalog.volumes.iter().filter(|(_, it)| it.is_created);
        created.all(|(&volume, _)| self.is_whole_elsewhere(node, volume, held))
    }

    /// What a target would say of the volume, if enough of its voters are running, and out of doubt.
    fn served_state(&self, volume: VolumeId) -> Option<&State> {
        let state = self.state(volume)?;
        let is_running = |member: &&Member| {
            let shard = self.shard(self.layout.pid_of(member.shard));
            let is_sure = |copy: &VolumeCopy| !copy.is_in_doubt;
            member.is_voter()
                && shard.is_some_and(|it| {
                    it.report().disk == member.disk && it.copies(volume).iter().all(is_sure)
                })
        };
        (state.members.iter().filter(is_running).count() > REPLICAS / 2).then_some(state)
    }

    fn is_whole_elsewhere(
        &self,
        node: Pid,
        volume: VolumeId,
        held: Option<&[HeldReplica]>,
    ) -> bool {
        let placement = self.placement(volume);
        let copies_on = |pid: Pid, volume| {
            let shard = self.shard(pid).filter(|_| self.network.presence(pid) == Presence::Running);
            shard.map(|shard| shard.copies(volume))
        };
        let is_own = |pid: &Pid| self.layout.machine_of(*pid) == node;
        let Some(own) = placement.into_iter().find(is_own) else { return true };
        let id = self.layout.shard_of(node).node;
        let copy = AtStake::new(id, volume, copies_on(own, volume).as_deref(), held);
        // A leader looks at both ends of a move.
        let members = self.state(volume).into_iter().flat_map(|state| &state.members);
        let shards = members.map(|it| it.shard).chain(placement.map(|it| self.layout.shard_of(it)));
        let (mut others, mut next) =
            (Others::default(), Some((volume, BTreeSet::from_iter(shards))));
        while let Some((volume, shards)) = next {
            let pids = shards.into_iter().map(|it| self.layout.pid_of(it));
            let sound = pids.filter(|it| !is_own(it) && !self.node(*it).has_failing_drive());
            let found = sound.flat_map(|pid| {
                let copies = copies_on(pid, volume).into_iter().flatten();
                copies.map(move |it| (self.layout.shard_of(pid), it))
            });
            next = others.add(found.collect());
            if let Some((source, shards)) = &mut next
                && let Some(row) = self.controller.catalog().volumes.get(source)
            {
                let members = self.state(*source).into_iter().flat_map(|state| &state.members);
                shards.extend(members.map(|it| it.shard).chain(row.placement.shards));
            }
        }
        if may_release(copy, &others) == Err(Wait::Unknown) {
            self.served_state(volume).inspect(|state| others.add_served(state));
        }
        may_release(copy, &others).is_ok()
    }

    /// The volumes that a status names as keeping this node from its write-off.
    pub fn write_off_obstacles(&self, node: Pid) -> Vec<VolumeId> {
        let is_wanted = self.shard(node).is_none() || self.node(node).wants_write_off();
        let mut volumes = self.volumes();
        volumes
            .retain(|&it| is_wanted && !self.is_whole_elsewhere(node, it, self.node(node).held()));
        volumes
    }

    /// An operator approves the write-off that the node waits for.
    pub fn write_off(&mut self, node: Pid) {
        if self.node(node).wants_write_off() {
            self.nodes[node].write_off();
        } else {
            self.losses.approved = Some(node);
        }
        self.note_write_off(node);
    }
}
