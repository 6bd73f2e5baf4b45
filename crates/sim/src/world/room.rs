//! Nodes that are nearly out of room for copies, and the judge of what copies then take.

use baton_core::store::prelude::*;
use baton_plan::room::Account;
use baton_proto::limits::{EXTENT_BYTES, REPORT_INTERVAL};
use baton_proto::peer::Space;

use super::{Fault, World};
use crate::check::{Verdict, require};
use crate::dice::ms;
use crate::disk::Ailments;
use crate::network::Pid;

impl World {
    /// By the node's latest reports.
    pub fn account(&self, node: Pid) -> Account {
        let shards = self.layout.siblings(node).filter_map(|pid| self.shard(pid));
        shards.map(|shard| Account::reported(shard.report())).sum()
    }

    /// Another program takes so much of each node's thin devices that copies have about this many
    /// bytes left there, until the run heals it. Below zero, some of the guests' room goes too.
    pub fn leave_for_copies(&mut self, wanted: &[(Pid, i64)]) -> Verdict {
        let mut free_bytes = vec![16_u64 << 20; wanted.len()];
        // The headroom changes with the capacity, so it takes a few tries.
        for _ in 0..4 {
            for (&(node, _), &free) in wanted.iter().zip(&free_bytes) {
                let ailments = Ailments { free_bytes: Some(free), ..Ailments::default() };
                self.inflict(Fault::Disk(node, ailments), ms(1_000_000));
            }
            self.run_for(REPORT_INTERVAL + ms(200))?;
            for (&(node, wanted), free) in wanted.iter().zip(&mut free_bytes) {
                let drives = self.node(node).bays().len().max(1) as i64;
                *free = free.saturating_add_signed((wanted - self.left_for_copies(node)) / drives);
            }
        }
        Ok(())
    }

    pub fn left_for_copies(&self, node: Pid) -> i64 {
        let account = self.account(node);
        account.capacity_bytes as i64 - (account.headroom_bytes + account.used_bytes) as i64
    }

    /// For nodes that had room for copies, and whose guests have only overwritten since.
    pub fn judge_room(&mut self, nodes: &[Pid]) -> Verdict {
        for &node in nodes {
            let Some(store) = self.store(node) else { continue };
            let (space, left) = (store.health(self.now).space, self.left_for_copies(node));
            let last_extents = ((self.layout.shards + 1) * EXTENT_BYTES) as i64;
            require!(
                GuestsRoom,
                space == Space::Ample && left >= -last_extents,
                "copies have left node {node} {space:?}: {:?}",
                self.account(node)
            );
            self.own_work.stopped_copies += u64::from(self.account(node).has_stopped_copies);
        }
        Ok(())
    }

    /// Once all is mended, each replica counts just the room that its data needs.
    pub(super) fn check_nothing_reserved(&self) -> Verdict {
        for pid in self.shard_pids() {
            let Some(store) = self.store(pid) else { continue };
            for volume in store.volumes().into_iter().filter(|&it| !store.has_gaps(it)) {
                let (data, room) = (store.used_bytes(volume), store.footprint_bytes(volume));
                require!(
                    GuestsRoom,
                    data <= room,
                    "shard {pid} counts {room} bytes for {data} of {volume}"
                );
            }
        }
        for node in self.node_pids() {
            let stores = || self.layout.siblings(node).filter_map(|pid| self.store(pid));
            let has_gaps = stores().any(|it| it.volumes().into_iter().any(|id| it.has_gaps(id)));
            // A shard's view of the others may be a turn old.
            let reserved = stores().map(|it| it.usage().reserved_bytes).min().unwrap_or(0);
            require!(
                GuestsRoom,
                has_gaps || reserved == 0,
                "node {node} keeps {reserved} bytes for no copy"
            );
        }
        Ok(())
    }
}
