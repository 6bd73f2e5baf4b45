//! A leader's part in write-offs. It goes by the real rule, and has its answers at once.

use baton_plan::write_off::Bar;
use baton_proto::limits::REPLICAS;
use baton_proto::{Member, State, Time, VolumeId};

use super::World;
use crate::check::Verdict;
use crate::network::{Pid, Presence};

impl World {
    /// Returns whether it has started.
    pub(super) fn start_node(&mut self, node: Pid, local: Time) -> Verdict<bool> {
        // Otherwise whatever it lacks is gone already, and the write-off does no further harm.
        let is_unplugged = self.nodes[node].drives().any(|drive| drive.is_unplugged());
        let may = (!is_unplugged || self.is_write_off_within_envelope(node))
            && self.is_whole_without(node);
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
                && self.is_whole_without(node)
            {
                self.nodes[node].write_off();
                self.note_write_off(node);
            }
        }
    }

    fn is_whole_without(&self, node: Pid) -> bool {
        self.volumes().into_iter().all(|volume| self.is_whole_elsewhere(node, volume))
    }

    /// What a target would say of the volume, if enough of its voters are running to have one.
    fn served_state(&self, volume: VolumeId) -> Option<&State> {
        let state = self.state(volume)?;
        let is_running = |member: &&Member| {
            let shard = self.shard(self.layout.pid_of(member.shard));
            member.is_voter() && shard.is_some_and(|shard| shard.report().disk == member.disk)
        };
        (state.members.iter().filter(is_running).count() > REPLICAS / 2).then_some(state)
    }

    fn is_whole_elsewhere(&self, node: Pid, volume: VolumeId) -> bool {
        let placement = self.placement(volume);
        let copies_on = |pid: Pid| {
            let shard = self.shard(pid).filter(|_| self.network.presence(pid) == Presence::Running);
            shard.map(|shard| shard.copies(volume)).unwrap_or_default()
        };
        let is_own = |pid: &Pid| self.layout.machine_of(*pid) == node;
        let Some(own) = placement.into_iter().find(is_own) else { return true };
        let own = copies_on(own).iter().find(|copy| !copy.is_set_aside).map(Bar::of_copy);
        let bar = own.or_else(|| self.served_state(volume).map(Bar::of_served));
        let sound =
            placement.into_iter().filter(|it| !is_own(it) && !self.node(*it).has_failing_drive());
        bar.is_some_and(|bar| sound.flat_map(copies_on).any(|copy| bar.is_met_by(&copy)))
    }
}
