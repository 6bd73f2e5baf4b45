//! The copies that a shard has frozen.
//!
//! ```text
//!            Freeze, or the volume has gone on without it            Discard, or the volume's deletion
//!  replica ──────────────────────────────────────────────▶ remnant ───────────────────────────────────▶ erased
//! ```
//!
//! A shard never judges whether a remnant is worth keeping. It renames the copy in the store, which
//! takes it out of reach of every message between replicas, and leaves room for a fresh replica.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::admin::{CommandError, Done, Moment};
use baton_proto::peer::{Body, Envelope};
use baton_proto::planted::Bug;
use baton_proto::{CopyDetail, Member, Since, State, VolumeCopy, VolumeId};
use baton_proto::{Extents, Outcome, Pin, Reader, Record, Remnant, ReplicaId};
use roaring::RoaringBitmap;

use super::Shard;
use crate::store::Store;
use crate::store::prelude::*;

/// The store's ids of each volume's remnants.
#[derive(Default)]
pub struct Remnants(BTreeMap<VolumeId, BTreeSet<VolumeId>>);

impl Remnants {
    /// It also completes any freezing that a crash has cut short.
    pub fn found_in(store: &mut dyn Store) -> Self {
        let mut remnants = Self::default();
        for slot in store.volumes().into_iter().filter(|id| id.is_remnant()) {
            remnants.0.entry(slot.volume()).or_default().insert(slot);
            apply_all(store, slot);
        }
        remnants
    }

    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.0.keys().copied()
    }

    pub fn of(&self, volume: VolumeId) -> impl Iterator<Item = VolumeId> {
        self.0.get(&volume).into_iter().flatten().copied()
    }

    fn take_slot(&mut self, volume: VolumeId) -> VolumeId {
        let taken = self.0.entry(volume).or_default();
        volume.slots().find(|&id| taken.insert(id)).expect("a volume has fewer remnants than slots")
    }

    fn free_slot(&mut self, slot: VolumeId) {
        let taken = self.0.entry(slot.volume()).or_default();
        if taken.remove(&slot) && taken.is_empty() {
            self.0.remove(&slot.volume());
        }
    }
}

/// Any of a copy's entries may have been acknowledged, with the other copy on a lost replica.
fn apply_all(store: &mut dyn Store, slot: VolumeId) {
    for _ in store.unapplied(slot) {
        store.apply(slot);
    }
}

fn detail(store: &dyn Store, id: VolumeId, state: &State) -> CopyDetail {
    let voters = |members: &[Member]| {
        Vec::from_iter(members.iter().filter(|it| it.is_voter()).map(|it| (it.id, it.shard.node)))
    };
    let missing_blocks = std::iter::successors(store.next_missing_block(id, 0), |it| {
        store.next_missing_block(id, it.extent + 1)
    });
    let mut detail = CopyDetail {
        voters: voters(&state.members),
        voters_as_of: 0,
        epoch_ends: state.epoch_ends().collect(),
        missing_blocks: (store.incomplete_extents(id) <= CopyDetail::LIST_MAX as u64)
            .then(|| missing_blocks.collect()),
        origin: state.snapshots.origin().cloned(),
    };
    for entry in store.unapplied(id) {
        detail.epoch_ends.pop_if(|end| end.epoch == entry.stamp.epoch);
        detail.epoch_ends.push(entry.stamp);
        match entry.record {
            Record::Members(members) => {
                detail.voters.extend(voters(&members));
                detail.voters_as_of = entry.stamp.index;
            }
            Record::Filled { .. } | Record::WriteOffOrigin { .. } => detail.origin = None,
            _ => {}
        }
    }
    detail.epoch_ends.drain(..detail.epoch_ends.len().saturating_sub(CopyDetail::LIST_MAX));
    detail
}

impl<S: Store + 'static> Shard<S> {
    /// All that the shard holds of the volume.
    pub fn copies(&self, volume: VolumeId) -> Vec<VolumeCopy> {
        let ids = [volume].into_iter().chain(self.remnants.of(volume));
        ids.filter_map(|id| self.describe_copy(id)).collect()
    }

    pub fn remnants(&self, volume: VolumeId) -> Vec<Remnant> {
        let describe = |slot| {
            let (copy, state) = (self.describe_copy(slot)?, self.cx.store.state(slot)?.clone());
            Some(Remnant { shard: self.cx.id, slot, copy, state })
        };
        self.remnants.of(volume).filter_map(describe).collect()
    }

    fn describe_copy(&self, id: VolumeId) -> Option<VolumeCopy> {
        let store = &self.cx.store;
        let (state, me) = (store.state(id)?, store.vote(id).me);
        let last = store.unapplied(id).last().map_or(state.applied, |entry| entry.stamp);
        let next_missing_block = |from| store.next_missing_block(id, from);
        let mut missing_blocks =
            std::iter::successors(next_missing_block(0), |it| next_missing_block(it.extent + 1));
        // A clone has its origin's version even before its first entry.
        let origin = state.snapshots.origin().map_or(0, |origin| origin.version);
        Some(VolumeCopy {
            id: me,
            is_remnant: id.is_remnant(),
            was_voter: state.member(me).is_some_and(|me| me.is_voter()),
            is_member: self.has_member(id),
            is_in_doubt: self.cx.identity.doubts(id),
            last,
            applied: state.applied.index,
            voters: state.members.iter().filter(|it| it.is_voter()).map(|it| it.id).collect(),
            gaps_end: store.gaps_end(id),
            has_gaps: missing_blocks.any(|missing_block| !missing_block.gaps.is_empty()),
            ahead_extents: store.extents_ahead_of(id, last.index.max(origin)),
            used_bytes: store.used_bytes(id),
            highest: state.ownership.highest,
            detail: Since(Some(Box::new(detail(store, id, state)))),
            ..store.outline(id)
        })
    }

    pub(super) fn freeze_on_command(
        &mut self,
        volume: VolumeId,
        copy: ReplicaId,
        report: Moment,
    ) -> Result<(), CommandError> {
        if self.slot_of(volume, copy).is_some() {
            return Ok(());
        }
        if report.is_stale_at(Moment { boot: self.cx.identity.boot, time: self.cx.now }) {
            return Err(CommandError::Late);
        }
        if self.cx.store.state(volume).is_none() || self.cx.store.vote(volume).me != copy {
            return Err(CommandError::NoReplica);
        }
        tracing::warn!(%volume, %copy, "freezing this copy as a remnant, to be salvaged");
        let answer = self.replicas.get(&volume).and_then(|it| it.final_answer(&self.cx));
        self.freeze(volume);
        if let Some(answer) = answer {
            self.cx.identity.keep_final_answer(&mut self.cx.store, volume, answer);
        }
        Ok(())
    }

    /// The volume has gone on without some of this copy's writes, on an operator's word or because
    /// two disks had lost them.
    pub(super) fn freeze_diverged(&mut self, volume: VolumeId) {
        tracing::error!(%volume, "it has gone on without writes that this copy has, so that is frozen as a remnant");
        self.freeze(volume);
    }

    pub(super) fn freeze(&mut self, volume: VolumeId) {
        self.unload(volume);
        let slot = self.remnants.take_slot(volume);
        let cx = self.cx();
        // A member that was dismissed may now have the best copy that is left.
        cx.forget_farewells(volume);
        // Our shard lives on, so nothing else would tell the others if this was their target.
        let vote = cx.store.vote(volume);
        let members = cx.store.state(volume).expect("only a copy is frozen").members.clone();
        for member in members.iter().filter(|member| member.id != vote.me) {
            let (from, to, epoch) = (vote.me, member.id, vote.epoch);
            let body =
                if Bug::SalvageErasesTheRest.is_planted() { Body::Dismiss } else { Body::Gone };
            cx.send_farewell(member.shard, Envelope { volume, from, to, epoch, body });
        }
        cx.store.rename(volume, slot);
        cx.identity.end_doubt(volume);
        apply_all(&mut cx.store, slot);
    }

    pub(super) fn amend(
        &mut self,
        volume: VolumeId,
        copy: ReplicaId,
        record: &Record,
    ) -> Result<Done, CommandError> {
        let slot = self.slot_of(volume, copy).ok_or(CommandError::NoReplica)?;
        let store = &mut self.cx.store;
        let mut state = store.state(slot).expect("it has just been found").clone();
        match state.amend(record) {
            Some(Outcome::TooMany) => Err(CommandError::Failed("it has too many pins".into())),
            Some(Outcome::Fenced) if matches!(record, Record::Pin(_)) => Err(CommandError::Fenced),
            Some(_) => Ok(()),
            None => Err(CommandError::Unsupported),
        }?;
        let done = match *record {
            Record::Pin(Pin { snapshot, reader: Reader::Clone(_), .. }) => {
                let view = state.view_of_remnant(copy, snapshot).ok_or(CommandError::NoReplica)?;
                Done::Extents(Extents(match view.snapshot() {
                    Some(snapshot) => store.extents_in(slot, snapshot),
                    None => store.changed_since(slot, 0),
                }))
            }
            _ => Done::Ok,
        };
        if store.state(slot) != Some(&state) {
            store.install(slot, store.vote(slot), state, &RoaringBitmap::new());
        }
        Ok(done)
    }

    /// `None` if there is no such remnant, or it lacks the snapshot.
    pub(super) fn growth_by_clone_of_remnant(
        &self,
        volume: VolumeId,
        copy: ReplicaId,
        snapshot: baton_proto::SnapshotId,
    ) -> Option<u64> {
        let (store, slot) = (&self.cx.store, self.slot_of(volume, copy)?);
        let view = store.state(slot)?.view_of_remnant(copy, snapshot)?;
        Some(store.growth_by_clone(slot, view.snapshot()))
    }

    pub(super) fn discard(&mut self, volume: VolumeId, copy: ReplicaId) {
        if let Some(slot) = self.slot_of(volume, copy) {
            tracing::warn!(%volume, %copy, "discarding a remnant");
            self.erase_remnant(slot);
        }
    }

    /// For a volume that has been deleted.
    pub(super) fn discard_all(&mut self, volume: VolumeId) {
        self.cx.identity.forget_final_answer(volume);
        Vec::from_iter(self.remnants.of(volume)).into_iter().for_each(|it| self.erase_remnant(it));
    }

    fn erase_remnant(&mut self, slot: VolumeId) {
        self.remnant_reads.forget(self.cx.budget_mut(), slot);
        self.fetcher.forget(slot);
        self.cx.store.remove(slot, ReplicaId::default());
        self.remnants.free_slot(slot);
    }

    fn slot_of(&self, volume: VolumeId, copy: ReplicaId) -> Option<VolumeId> {
        self.remnants.of(volume).find(|&slot| self.cx.store.vote(slot).me == copy)
    }
}
