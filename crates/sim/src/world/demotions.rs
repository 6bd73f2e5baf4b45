//! Voters that are demoted for being away, and the one wait that this may cost.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::admin::{AdminMessage, Command};
use baton_proto::limits::REPLICAS;
use baton_proto::{Member, MemberRole, Message, Stamp, VolumeCopy, VolumeId};

use super::World;
use super::finish::REPAIR;
use crate::check::{Causes, Verdict};
use crate::dice::{Dice, ms};
use crate::network::Pid;

/// The chance in each tick, which makes a mean of half a second.
const HEARS_PERCENT: u64 = 4;

impl World {
    /// `None` is the time that real nodes have, which few faults here outlast.
    pub fn demote_after(&mut self, span: Option<Duration>) {
        self.trace.note(self.now, format_args!("ACT demote after {span:?}"));
        self.silences.note_demote_after(span);
        self.nodes.iter_mut().for_each(|node| node.configure(|it| it.demote_after = span));
    }

    pub fn trust_flushes(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.configure(|it| it.trusts_flushes = true));
    }

    pub fn distrust_flushes(&mut self, node: Pid) {
        self.nodes[node].configure(|it| it.trusts_flushes = false);
    }

    /// Called as `target` logs a change to these members.
    pub(super) fn note_causes(
        &mut self,
        target: Pid,
        volume: VolumeId,
        entry: Stamp,
        members: &[Member],
    ) {
        let pid = |it: &Member| self.layout.pid_of(it.shard);
        let is_lost = |member: &&Member| {
            if self.losses.expelled_members.contains(&(volume, member.id)) {
                return true;
            }
            let runs = |it: &VolumeCopy| it.is_member && it.id == member.id;
            let is_running =
                self.shard(pid(member)).is_some_and(|it| it.copies(volume).iter().any(runs));
            // No proof requires this. It is the open bug T127.
            let is_mistaken = self.silences.is_outdated(target, pid(member));
            self.node(pid(member)).has_forgotten
                && (!is_running || is_mistaken || self.losses.has_old_disk(pid(member)))
        };
        let is_missed = |&absent: &Pid| {
            members.iter().filter(|it| it.is_new_voter()).map(pid).all(|survivor| {
                let local = self.processes[survivor].clock.read(self.now);
                self.silences.has_missed((self.now, local), survivor, absent, target)
            })
        };
        let before = self.store(target).and_then(|it| it.state(volume)).map(|it| &it.members);
        let outgoing = members
            .iter()
            .filter(|it| matches!(it.role, MemberRole::Outgoing | MemberRole::Demoted));
        let causes = Causes {
            lost: before.into_iter().flatten().filter(is_lost).map(pid).collect(),
            missed: outgoing.map(pid).filter(is_missed).collect(),
        };
        self.copies.note_causes(volume, entry, causes);
    }

    /// Whether the volume has a voter on this node.
    pub fn has_voter_on(&self, volume: VolumeId, node: Pid) -> bool {
        let mut members = self.state(volume).into_iter().flat_map(|state| &state.members);
        members.any(|it| it.is_voter() && it.shard.node == self.layout.shard_of(node).node)
    }

    /// Each volume must come to have three voters, which all know that and are out of doubt.
    pub fn demand_three_voters(&mut self) -> Verdict {
        self.demand(REPAIR, "a replica that is back has no vote", |world| {
            world.volumes().into_iter().all(|volume| {
                let members = world.state(volume).into_iter().flat_map(|it| &it.members);
                let voters = members.filter(|it| it.role == MemberRole::Voter);
                let shards = voters.filter_map(|it| world.shard(world.layout.pid_of(it.shard)));
                shards.filter(|it| !it.has_doubts()).count() == REPLICAS
            })
        })?;
        self.run_for(ms(1000))
    }

    /// The volumes that are said to wait for one of their only two voters, each with that one's node. It
    /// leaves out any of which that is not true.
    pub fn awaited_voters(&self) -> Vec<(VolumeId, Pid)> {
        let reports = self.shard_pids().filter_map(|pid| Some(self.shard(pid)?.report()));
        let awaited = reports.flat_map(|it| &it.awaited_voters.0).filter(|it| !it.is_lost);
        let said =
            awaited.flat_map(|it| it.members.iter().map(|of| (of.0, it.shard.node.0 as Pid)));
        let is_down = |node| self.shard(node).is_none() || self.node(node).has_failing_drive();
        said.filter(|&(volume, node)| is_down(node) && self.is_one_of_two_voters(volume, node))
            .collect()
    }

    fn is_one_of_two_voters(&self, volume: VolumeId, node: Pid) -> bool {
        let members = || self.state(volume).into_iter().flat_map(|it| &it.members);
        let is_heir = |member: &Member| match member.role {
            MemberRole::Outgoing | MemberRole::Demoted => true,
            MemberRole::Learner => self.shard(self.layout.pid_of(member.shard)).is_some_and(|it| {
                it.copies(volume).iter().any(|copy| copy.is_member && copy.id == member.id)
            }),
            _ => false,
        };
        self.has_voter_on(volume, node)
            && members().filter(|it| it.role == MemberRole::Voter).count() == 2
            && members().any(is_heir)
    }

    /// From now on an operator expels a lost voter as soon as a volume is truly said to wait for it.
    pub fn expel_lost_voters(&mut self) {
        self.losses.expels_lost_voters = true;
    }

    /// An operator gives the node up, and the leader tells the shards that wait for it. After `span`, an
    /// empty node joins in its place.
    pub fn expel(&mut self, node: Pid, span: Duration) -> Verdict {
        self.wipe(node, span);
        self.set_expelled(Some(node));
        // By then a doubt that is left has been reported.
        self.run_for(ms(4500))
    }

    /// A node that starts in the place of an expelled one has its id here, so all forget that at once.
    pub(super) fn set_expelled(&mut self, node: Option<Pid>) {
        if std::mem::replace(&mut self.losses.expelled, node) != node {
            self.nodes.iter_mut().for_each(|node| node.configure(|it| it.expelled = None));
        }
    }

    /// Called at each tick. A node learns of an expulsion in its own time, while it reaches the controller.
    pub(super) fn spread_expulsion(&mut self) {
        let Some(expelled) = self.losses.expelled else { return };
        let id = self.layout.shard_of(expelled).node;
        let mut dice = Dice::new(self.now.0);
        for node in self.node_pids() {
            if dice.percent(HEARS_PERCENT) && self.network.are_in_touch(node, self.controller_pid())
            {
                self.nodes[node].configure(|it| it.expelled = Some(id));
            }
        }
    }

    pub(super) fn tell_of_expulsion(&mut self, shard: Pid, message: &Message) {
        let Message::Admin(AdminMessage::Report(report)) = message else { return };
        for awaited in &report.awaited_voters.0 {
            let (node, pid) = (awaited.shard.node.0 as Pid, self.layout.pid_of(awaited.shard));
            let is_lost = |&(volume, id): &(VolumeId, _)| {
                let runs = |it: &VolumeCopy| it.is_member && it.id == id;
                self.shard(pid).is_some_and(|it| !it.copies(volume).iter().any(runs))
                    && self.is_one_of_two_voters(volume, node)
            };
            let expels_lost = self.losses.expels_lost_voters && awaited.is_lost;
            let mut members = awaited.members.clone();
            members.retain(|it| self.losses.expelled == Some(node) || (expels_lost && is_lost(it)));
            if !members.is_empty() {
                self.tell(shard, Command::Expelled(members));
            }
        }
    }
}
