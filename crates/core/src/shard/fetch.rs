//! Joins the shard's replicas to its fetcher: their needs go in, and the outcomes come back.

use baton_proto::fetch::{Fetch, Step, View};
use baton_proto::{ShardId, VolumeId};
use rustc_hash::FxHashMap;

use super::Shard;
use super::remnants::Remnants;
use crate::blocks::{Copies, Env, Fetcher, Outcome, Role};
use crate::need::{Cause, Need};
use crate::replication::Replica;
use crate::store::Store;
use crate::store::prelude::*;

impl Copies for (&FxHashMap<VolumeId, Box<Replica>>, &Remnants) {
    fn replica(&self, volume: VolumeId) -> Option<Role> {
        self.0.get(&volume).map(|replica| replica.role())
    }

    fn remnants(&self, volume: VolumeId) -> Vec<VolumeId> {
        self.1.of(volume).collect()
    }
}

impl<S: Store + 'static> Shard<S> {
    pub(super) fn fetch(&mut self) {
        self.with_fetcher(Fetcher::send_receipts);
        while let Some(copy) = self.fetcher.overdue(self.cx.now) {
            self.fetching(copy, Fetcher::handle_timeout);
        }
        self.fill();
        while let Some((volume, need)) = self.cx.agenda.pop_need() {
            self.start_fetch(volume, need);
        }
    }

    pub(super) fn pass_over_lost_sources(&mut self) {
        for copy in self.fetcher.waiting() {
            self.fetching(copy, |fetcher, env| fetcher.handle_peers_changed(env, copy));
        }
    }

    pub(super) fn handle_fetch(&mut self, sender: ShardId, fetch: Fetch) {
        let volume = fetch.volume;
        if let View::Versions(members) | View::Current(members, _) = fetch.view {
            self.cx.peers.note_spoken(self.cx.now, sender);
            if !self.hear_history(sender, volume, members.asker.salvages()) {
                return;
            }
        }
        // The target may be the only member that can't reach the origin.
        if let (View::Current(..), Step::Get { want, .. }) = (fetch.view, &fetch.step)
            && self.replicas.contains_key(&volume)
            && self.cx.store.is_unfilled(volume, want.extent)
        {
            self.fills.queue(self.cx.now, volume, want.extent);
        }
        if let (View::Versions(members), Step::Got(patch)) = (fetch.view, &fetch.step)
            && patch.want.gaps.is_empty()
        {
            self.with(volume, |replica, cx| replica.handle_patch(cx, members.source, patch));
        }
        self.fetching(volume, |fetcher, env| fetcher.handle_message(env, sender, fetch));
    }

    pub(super) fn start_fetch(&mut self, volume: VolumeId, need: Need) {
        match need {
            _ if !self.replicas.contains_key(&volume) => return,
            Need::Fill => return self.fills.schedule(volume, self.cx.now),
            Need::Origin(blocks) if self.fills.may_await_more() => {
                self.start_fetch(volume, Need::Extent(blocks.extent(), Cause::Read));
            }
            Need::Extent(extent, cause) if self.cx.store.is_unfilled(volume, extent) => {
                self.fills.note_begun(volume, extent, cause);
            }
            _ => {}
        }
        self.fetching(volume, |fetcher, env| fetcher.start(env, volume, need));
    }

    /// Takes a step of the fetcher for one copy, and hands out what has come of it. Returns `None` if
    /// that panics, which stops that copy alone.
    pub(super) fn fetching<T>(
        &mut self,
        copy: VolumeId,
        step: impl FnOnce(&mut Fetcher, &mut Env) -> T,
    ) -> Option<T> {
        let result = self.guard(copy, |shard| shard.with_fetcher(step));
        if result.is_none() {
            self.fetcher.forget(copy);
            self.remnant_reads.forget(self.cx.budget_mut(), copy);
        }
        while let Some((volume, outcome)) = self.with_fetcher(Fetcher::poll_outcome) {
            match outcome {
                Outcome::Extent(it) if volume.is_remnant() => self.resume_remnant_reads(volume, it),
                Outcome::Extent(fetched) => self.end_fill(volume, fetched),
                _ => {}
            }
            self.with(volume, |replica, cx| replica.handle_fetched(cx, outcome));
        }
        result
    }

    fn with_fetcher<T>(&mut self, step: impl FnOnce(&mut Fetcher, &mut Env) -> T) -> T {
        self.cx.agenda.stir();
        step(&mut self.fetcher, &mut Env::new(&mut self.cx, &(&self.replicas, &self.remnants)))
    }
}
