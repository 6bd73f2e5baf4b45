//! The waits that only an operator may end, since they guard a write. Any other fails the run.
//!
//! A shard must name such a wait, but its word is not enough. The stores must show that the voters
//! which are here, and can have forgotten nothing, are no majority.

use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::{Member, Record, VolumeCopy, VolumeId, is_quorum};

use super::World;
use super::finish::PROGRESS;
use crate::dice::ms;
use crate::network::Pid;

/// So long with no fault ends every doubt, and an earlier reboot then excuses nothing.
const CALM: Duration = ms(3000);

impl World {
    pub(super) fn forget_old_reboots(&mut self) {
        let has_dead_drive = || self.nodes.iter().any(|it| it.drives().any(|it| it.is_dead()));
        let lacks_a_voter = |volume| {
            let members = self.configurations(volume).concat();
            members.iter().any(|it| it.is_voter() && self.is_away(volume, it))
        };
        let has_doubts = |pid| self.shard(pid).is_some_and(|it| it.has_doubts());
        if !self.faults.is_empty()
            || has_dead_drive()
            || (self.shard_pids().any(has_doubts) && self.volumes().into_iter().any(lacks_a_voter))
        {
            self.calm_since = self.now;
        } else if self.now - self.calm_since >= CALM {
            self.nodes.iter_mut().for_each(|it| it.has_rebooted = false);
        }
    }

    /// The operator's word, for those shards alone that can't do without it.
    pub(super) fn trust_disks_that_guard_a_write(&mut self) {
        let guards = |pid, volume| {
            let is_its_own = |it: &&Member| self.layout.pid_of(it.shard) == pid;
            let members = self.configurations(volume).concat();
            self.guards_a_write(volume)
                && members.iter().filter(is_its_own).any(|it| self.may_have_forgotten(volume, it))
        };
        let mut waiting = self.waiting_in_doubt();
        waiting.retain(|&pid| self.volumes().into_iter().any(|volume| guards(pid, volume)));
        waiting.into_iter().for_each(|pid| self.trust_disk(pid));
    }

    fn guards_a_write(&self, volume: VolumeId) -> bool {
        let counts =
            |it: &Member| !self.is_away(volume, it) && !self.may_have_forgotten(volume, it);
        self.configurations(volume).iter().any(|members| !is_quorum(members, counts))
    }

    /// It has just rebooted, and could have committed a write with those that are away.
    fn may_have_forgotten(&self, volume: VolumeId, member: &Member) -> bool {
        let pid = self.layout.pid_of(member.shard);
        let copies = self.shard(pid).map(|it| it.copies(volume)).unwrap_or_default();
        let is_partner = |it: &Member| it.id == member.id || self.is_away(volume, it);
        // One that is away may have yet to apply a joint configuration, and count by its old side alone.
        let could_commit = |members: &Vec<Member>| {
            let old = Vec::from_iter(members.iter().filter(|it| it.is_old_voter()));
            is_quorum(members, is_partner)
                || 2 * old.iter().filter(|it| is_partner(it)).count() > old.len()
        };
        self.node(pid).has_rebooted
            && copies.iter().any(|it| it.is_in_doubt)
            && self.configurations(volume).iter().any(could_commit)
    }

    /// Its shard is down, can't flush, or has it no longer.
    fn is_away(&self, volume: VolumeId, member: &Member) -> bool {
        let pid = self.layout.pid_of(member.shard);
        self.shard(pid).is_none_or(|it| {
            self.is_stuck(pid)
                || it.report().disk != member.disk
                || it.store().tombstone(volume) >= member.id
        })
    }

    /// The latest members that a running shard has applied, and any later ones that may be committed.
    fn configurations(&self, volume: VolumeId) -> Vec<Vec<Member>> {
        let Some(state) = self.state(volume) else { return Vec::new() };
        let stores = self.shard_pids().filter_map(|pid| self.store(pid));
        let logged =
            stores.filter(|it| it.state(volume).is_some()).flat_map(|it| it.unapplied(volume));
        let later = logged.filter_map(|entry| match entry.record {
            Record::Members(members) if entry.stamp > state.applied => Some(members),
            _ => None,
        });
        later.chain([state.members.clone()]).collect()
    }

    pub(super) fn keeper_of_a_last_copy(&self) -> Option<Pid> {
        self.away_with_a_last_copy().or_else(|| self.running_with_a_last_copy())
    }

    pub(super) fn is_waiting_for_the_write_off_of(&self, node: Pid) -> bool {
        match self.shard(node) {
            Some(_) => self.are_waits_explained(self.write_off_obstacles(node)),
            None => self.waiting_in_doubt().is_empty() && self.is_waiting_for_a_survivor(),
        }
    }

    /// A node can't start without a write-off, which only volumes that are said to wait for its vote
    /// stand in the way of.
    pub(super) fn survivor_that_waits_for_a_drive(&self) -> Option<Pid> {
        let awaited = self.awaited_voters();
        awaited.iter().map(|&(_, node)| node).find(|&node| {
            let obstacles = self.write_off_obstacles(node);
            self.shard(node).is_none()
                && !obstacles.is_empty()
                && obstacles.iter().all(|&volume| awaited.contains(&(volume, node)))
                && self.is_waiting_for_a_survivor()
        })
    }

    /// A node stays down, and so is away, since what it can't read may be the last copy of something:
    /// the end of a log, an entry that no other has, or data of a volume whose other voter with the longest log
    /// lacks blocks that the third is not known to have. What a clone has yet to fill counts only if its origin lacks it so.
    fn away_with_a_last_copy(&self) -> Option<Pid> {
        let voters = |volume| {
            let copies = self.copies_of(volume).into_iter().map(|(_, copy)| copy);
            let filled = copies.map(|copy| VolumeCopy { unfilled_extents: 0, ..copy });
            Vec::from_iter(filled.filter(|it| it.is_member && it.was_voter))
        };
        let is_lacking = |voters: Vec<VolumeCopy>| {
            voters.iter().max_by_key(|it| (it.last, it.is_whole())).is_some_and(|best| {
                !best.is_whole() && !voters.iter().any(|it| has_all_that_is_lacked(it, best))
            })
        };
        let lacks_a_stand_in = |volume| {
            self.lineage(volume).flat_map(voters).any(|it| it.is_in_doubt)
                && self.lineage(volume).map(voters).any(is_lacking)
        };
        let mut down = self.node_pids().filter(|&pid| self.shard(pid).is_none());
        down.find(|&pid| {
            let is_there = |it: &VolumeId| {
                self.placement(*it).iter().any(|&it| self.layout.machine_of(it) == pid)
            };
            let is_ahead = |it: &baton_proto::admin::HeldReplica| {
                let copies = self.copies_of(it.volume);
                copies.iter().any(|(_, copy)| copy.is_in_doubt)
                    && copies.iter().all(|(_, copy)| copy.last < it.at_stake)
            };
            self.node(pid).held().is_none_or(|held| held.iter().any(is_ahead))
                || self.volumes().into_iter().filter(is_there).any(lacks_a_stand_in)
        })
    }

    /// A running node wants to write off a dead drive, has a shard that is stuck, and has entries that no
    /// other has, of a volume that waits for it.
    fn running_with_a_last_copy(&self) -> Option<Pid> {
        let is_ahead = |node: Pid, volume| {
            let is_own = |shard| self.layout.machine_of(self.layout.pid_of(shard)) == node;
            let (own, others): (Vec<_>, Vec<_>) =
                self.copies_of(volume).into_iter().partition(|(shard, _)| is_own(*shard));
            others.iter().any(|(_, it)| it.is_in_doubt)
                && own.iter().any(|(_, own)| others.iter().all(|(_, it)| it.last < own.last))
        };
        self.node_pids().find(|&node| {
            self.node(node).wants_write_off()
                && self.layout.siblings(node).any(|pid| self.is_stuck(pid))
                && self.volumes().into_iter().any(|volume| is_ahead(node, volume))
        })
    }

    fn is_stuck(&self, shard: Pid) -> bool {
        let flush_us = self.shard(shard).map_or(0, |it| it.report().health.flush_us);
        Duration::from_micros(flush_us.into()) > PROGRESS / 2
    }

    pub(super) fn is_waiting_after_a_reboot(&self) -> bool {
        !self.waiting_in_doubt().is_empty() && self.are_waits_explained(Vec::new())
    }

    pub(super) fn is_waiting_for_a_survivor(&self) -> bool {
        !self.awaited_voters().is_empty() && self.are_waits_explained(Vec::new())
    }

    /// Whether only these volumes wait, and those that are in doubt or lack one of their two voters,
    /// and each to guard a write. One volume's wait excuses no other VM's,
    /// but for a clone that still fills from it.
    fn are_waits_explained(&self, mut named: Vec<VolumeId>) -> bool {
        let waiting = self.waiting_in_doubt();
        let reports = waiting.iter().filter_map(|&pid| Some(self.shard(pid)?.report()));
        named.extend(reports.flat_map(|it| it.in_doubt.first.iter().copied()));
        named.extend(self.awaited_voters().into_iter().map(|(volume, _)| volume));
        named.retain(|&it| self.guards_a_write(it));
        let waits = |it| self.lineage(it).any(|it| named.contains(&it));
        let is_explained = |volumes: &[VolumeId]| volumes.iter().copied().any(waits);
        let is_long = |since| self.now - since > PROGRESS / 2;
        let mut guests = self.hosts.iter().flat_map(|host| host.guests.values());
        let catalog = self.controller.catalog();
        let mut vms = catalog.vms.iter().enumerate();
        waiting.iter().all(|&pid| self.node(pid).has_rebooted)
            && guests
                .all(|it| !it.waiting_since().is_some_and(is_long) || is_explained(&it.volumes))
            && vms.all(|(vm, it)| {
                it.volumes.is_empty() || self.owner(vm).is_some() || is_explained(&it.volumes)
            })
    }

    /// The volume, the one that it fills from, and so on.
    fn lineage(&self, volume: VolumeId) -> impl Iterator<Item = VolumeId> {
        let source = |it: &VolumeId| Some(self.state(*it)?.snapshots.origin()?.source.as_ref()?.0);
        std::iter::successors(Some(volume), source)
    }
}

/// The plainest case in which one copy can mend another. It shares no code with the leader's rule.
fn has_all_that_is_lacked(source: &VolumeCopy, copy: &VolumeCopy) -> bool {
    let Some(needed) = copy.gaps_end.map(|end| end.saturating_sub(1)) else {
        return source.is_whole()
            && source.last == copy.last
            && !copy.is_part_built()
            && !copy.is_verifying;
    };
    let epoch_at = |it: &VolumeCopy| {
        Some(it.detail.0.as_ref()?.epoch_ends.iter().find(|end| end.index >= needed)?.epoch)
    };
    let mended = VolumeCopy { has_gaps: false, incomplete_extents: 0, ..copy.clone() };
    source.is_whole()
        && mended.is_whole()
        && (needed <= source.applied || epoch_at(source) == epoch_at(copy))
}
