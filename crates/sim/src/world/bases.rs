//! The bases that clones share: harm to them, and the judge of when a store keeps one.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_core::store::prelude::*;
use baton_proto::BaseId;

use super::World;
use crate::check::{Verdict, require};
use crate::network::Pid;

impl World {
    /// New clones then share nothing, as in version 18.
    pub fn copy_clones_in_full(&mut self, in_full: bool) {
        self.controller.copy_clones_in_full(in_full);
    }

    pub fn rot_a_base(&mut self, shard: Pid, is_unreadable: bool) {
        self.own_work.rotten_bases += u64::from(self.shares_a_base(shard));
        if is_unreadable { self.make_unreadable(shard, 30) } else { self.flip_bits(shard, 30) }
    }

    /// The shard's node returns after `span` with one drive empty.
    pub fn lose_part_of_a_base(&mut self, shard: Pid, span: Duration) {
        self.own_work.lost_bases += u64::from(self.shares_a_base(shard));
        let bays = self.bays(shard);
        let bay = self.dice.pick(&bays);
        self.wipe_drive(shard, bay, span);
    }

    /// A store has each base that one of its replicas or remnants names, once, and no other.
    pub fn judge_bases(&self) -> Verdict {
        for (pid, store) in self.shard_pids().filter_map(|pid| Some((pid, self.store(pid)?))) {
            let kept = Vec::from_iter(store.inner.bases().map(|(base, _)| base));
            let needed = BTreeSet::from_iter(self.bases_named(pid));
            require!(SharedBases, kept.iter().eq(&needed), "{pid} has {kept:?} for {needed:?}");
        }
        Ok(())
    }

    fn shares_a_base(&self, shard: Pid) -> bool {
        let named = self.bases_named(shard);
        BTreeSet::from_iter(&named).len() < named.len()
    }

    fn bases_named(&self, shard: Pid) -> Vec<BaseId> {
        let Some(store) = self.store(shard) else { return Vec::new() };
        store.volumes().into_iter().filter_map(|it| Some(store.state(it)?.base()?.id)).collect()
    }
}
