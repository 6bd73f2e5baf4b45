//! Salvage, and what becomes of the copies that it leaves behind.
//!
//! ```text
//!            news of a later history, or Salvage             Discard
//!  replica ─────────────────────────────────────▶ set aside ─────────▶ erased
//!     ▲                                               │
//!     └───────── Salvage: a new history's only voter ─┘
//! ```
//!
//! A shard never judges whether a copy from an earlier history is worth keeping. It renames the
//! copy in the store, which takes it out of reach of every message between replicas and leaves
//! room for a fresh replica. A salvage goes the same way round, so a power cut in the middle of one
//! leaves a copy that is set aside, and never a member with entries applied that were not committed.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::admin::CommandError;
use baton_proto::peer::PeerMessage;
use baton_proto::planted::Bug;
use baton_proto::{Ancestor, HostId, Message, Party, ReplicaId, Salvage, Salvaged, ShardId};
use baton_proto::{VolumeCopy, VolumeId};
use roaring::RoaringBitmap;

use super::Shard;
use crate::context::Held;
use crate::store::{Store, Vote};
use crate::tuning::LIST_MAX;

/// In the store, a copy that is set aside has its volume's id, with a slot's number above this.
const SLOT_SHIFT: u32 = 48;

/// Whether this id is kept for copies that are set aside, and so is no volume's.
pub fn is_reserved(id: VolumeId) -> bool {
    id.0 >> SLOT_SHIFT > 0
}

/// The volume that the store has a copy of under this id.
pub fn volume_of(id: VolumeId) -> VolumeId {
    VolumeId(id.0 & ((1 << SLOT_SHIFT) - 1))
}

#[derive(Default)]
pub struct Histories {
    /// The latest salvage of each volume that is known to have had one.
    latest: BTreeMap<VolumeId, u16>,
    /// The store's ids of each volume's copies that are set aside.
    set_aside: BTreeMap<VolumeId, BTreeSet<VolumeId>>,
}

impl Histories {
    pub fn found_in(store: &dyn Store) -> Self {
        let mut histories = Self::default();
        for id in store.volumes() {
            let count = store.vote(id).me.salvages();
            if is_reserved(id) {
                histories.set_aside.entry(volume_of(id)).or_default().insert(id);
            } else if count > 0 {
                histories.latest.insert(id, count);
            }
        }
        histories
    }

    /// The volumes that have a copy set aside.
    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.set_aside.keys().copied()
    }

    fn latest(&self, volume: VolumeId) -> u16 {
        self.latest.get(&volume).copied().unwrap_or(0)
    }

    fn copies(&self, volume: VolumeId) -> impl Iterator<Item = VolumeId> {
        self.set_aside.get(&volume).into_iter().flatten().copied()
    }

    fn take_slot(&mut self, volume: VolumeId) -> VolumeId {
        let taken = self.set_aside.entry(volume).or_default();
        let mut ids = (1..=u16::MAX).map(|slot| VolumeId(u64::from(slot) << SLOT_SHIFT | volume.0));
        ids.find(|&id| taken.insert(id)).expect("a volume has fewer histories than slots")
    }

    fn free_slot(&mut self, id: VolumeId) {
        let taken = self.set_aside.entry(volume_of(id)).or_default();
        if taken.remove(&id) && taken.is_empty() {
            self.set_aside.remove(&volume_of(id));
        }
    }
}

impl<S: Store + 'static> Shard<S> {
    /// All that the shard holds of the volume.
    pub fn copies(&self, volume: VolumeId) -> Vec<VolumeCopy> {
        let ids = [volume].into_iter().chain(self.histories.copies(volume));
        ids.filter_map(|id| self.describe_copy(id)).collect()
    }

    fn describe_copy(&self, id: VolumeId) -> Option<VolumeCopy> {
        let store = &self.cx.store;
        let (state, me) = (store.state(id)?, store.vote(id).me);
        let last = store.unapplied(id).last().map_or(state.applied, |entry| entry.stamp);
        let next_flaw = |from| store.next_flaw(id, from);
        let mut flaws = std::iter::successors(next_flaw(0), |it| next_flaw(it.extent + 1));
        // A clone has its origin's version even before its first entry.
        let origin = state.snapshots.origin().map_or(0, |origin| origin.version);
        Some(VolumeCopy {
            id: me,
            is_remnant: is_reserved(id),
            was_voter: state.member(me).is_some_and(|me| me.is_voter()),
            is_member: self.replicas.contains_key(&id),
            is_in_doubt: self.cx.identity.doubts(id),
            last,
            applied: state.applied.index,
            voters: state.members.iter().filter(|it| it.is_voter()).map(|it| it.id).collect(),
            gaps_end: store.gaps_end(id),
            has_gaps: flaws.any(|flaw| !flaw.gaps.is_empty()),
            ahead_extents: store.extents_ahead_of(id, last.index.max(origin)),
            used_bytes: store.used_bytes(id),
            highest: state.ownership.highest,
            ..store.outline(id)
        })
    }

    /// Ends every history before this salvage. A replica of one of those is set aside.
    pub(super) fn hear_of_salvage(&mut self, Salvaged { volume, count }: Salvaged) {
        if count == 0 || is_reserved(volume) {
            return;
        }
        self.histories.latest.insert(volume, count.max(self.histories.latest(volume)));
        // Even old news is acted on, since a late `Create` may have made a replica since.
        if self.cx.store.state(volume).is_some_and(|state| state.salvages() < count) {
            self.supersede(volume);
        }
    }

    /// Takes in which history a message between replicas belongs to, and returns whether that one
    /// goes on. If not, the sender is told.
    pub(super) fn hear_history(&mut self, sender: ShardId, volume: VolumeId, count: u16) -> bool {
        self.hear_of_salvage(Salvaged { volume, count });
        let latest = self.histories.latest(volume);
        if count < latest {
            let news = vec![Salvaged { volume, count: latest }];
            self.cx().send_peer(sender, PeerMessage::Salvaged(news));
        }
        count == latest
    }

    /// Two replicas that return together are a majority of their history. This goes ahead of our
    /// first heartbeat, so they have heard it by the time that we vouch for their disks.
    pub(super) fn tell_of_salvages(&mut self, peer: ShardId) {
        let latest = self.histories.latest.iter();
        let held = latest.filter(|(volume, _)| self.cx.store.state(**volume).is_some());
        let news: Vec<_> = held.map(|(&volume, &count)| Salvaged { volume, count }).collect();
        for some in news.chunks(LIST_MAX) {
            self.cx().send_peer(peer, PeerMessage::Salvaged(some.into()));
        }
    }

    /// Makes way for another history's replica.
    fn supersede(&mut self, volume: VolumeId) {
        tracing::warn!(%volume, "it was salvaged from another copy, so this one is set aside");
        if Bug::SalvageErasesTheRest.is_planted() {
            return self.erase(volume);
        }
        self.set_aside(volume);
    }

    /// The volume has gone on without some of this copy's writes, on an operator's word or because
    /// two disks had lost them.
    pub(super) fn set_aside_diverged(&mut self, volume: VolumeId) {
        tracing::error!(%volume, "it has gone on without writes that this copy has, so that is set aside");
        self.set_aside(volume);
    }

    pub(super) fn salvage(&mut self, volume: VolumeId, order: Salvage) -> Result<(), CommandError> {
        let state = self.cx.store.state(volume);
        let ancestor = state.and_then(|state| state.salvaged_from.as_ref());
        let count = state.map_or(0, |state| state.salvages());
        if count == order.count && ancestor.is_some_and(|it| it.copy == order.copy) {
            return Ok(());
        }
        if order.count <= count.max(self.histories.latest(volume)) {
            return Err(CommandError::Late);
        }
        let mut hosts = BTreeSet::from_iter(state.iter().flat_map(|it| it.ownership.hosts()));
        let mut id = self.find_copy(volume, order.copy).ok_or(CommandError::NoReplica)?;
        if state.is_some() {
            let replica = self.set_aside(volume);
            id = if id == volume { replica } else { id };
        }
        self.apply_all(id);
        let is_whole = self.describe_copy(id).is_some_and(|copy| copy.is_whole());

        let (shard, disk, store) = (self.cx.id, self.cx.identity.disk(), &mut self.cx.store);
        let old = store.state(id).expect("it has just been found");
        hosts.extend(old.ownership.hosts());
        let epoch_ends = if is_whole { old.epoch_ends() } else { Vec::new() };
        let ancestor = Ancestor { shard, copy: order.copy, epoch_ends };
        let state = old.salvaged(&order, store.vote(id).epoch, disk, ancestor);
        tracing::warn!(%volume, from = old.applied.index, "going on from this copy alone");
        let vote = Vote { me: state.last_member, epoch: state.applied.epoch, voted_for: None };
        store.install(id, vote, state, &RoaringBitmap::new());
        let position = store.rename(id, volume);
        self.histories.free_slot(id);
        self.cx().hold(position, Held::Salvaged(volume, hosts));
        self.load(volume);
        Ok(())
    }

    /// The salvage is durable. Hosts that hear of its epoch heed no answer from an earlier one.
    pub(super) fn announce_salvage(&mut self, volume: VolumeId, hosts: BTreeSet<HostId>) {
        let Some(state) = self.cx.store.state(volume) else { return };
        let (news, epoch) = (Salvaged { volume, count: state.salvages() }, state.applied.epoch);
        self.hear_of_salvage(news);
        let cx = self.cx();
        for peer in cx.peers.shards() {
            cx.send_peer(peer, PeerMessage::Salvaged(vec![news]));
        }
        for host in hosts {
            cx.send(Party::Host(host), Message::Serving { volume, epoch, shards: vec![cx.id] });
        }
    }

    pub(super) fn discard(&mut self, volume: VolumeId, copy: ReplicaId) {
        if let Some(id) = self.find_copy(volume, copy).filter(|&id| is_reserved(id)) {
            tracing::warn!(%volume, %copy, "discarding a copy that was set aside");
            self.cx.store.remove(id, ReplicaId::default());
            self.histories.free_slot(id);
        }
    }

    /// For a volume that has been deleted.
    pub(super) fn discard_all(&mut self, volume: VolumeId) {
        for id in self.histories.set_aside.remove(&volume).into_iter().flatten() {
            self.cx.store.remove(id, ReplicaId::default());
        }
    }

    /// Returns the copy's new id in the store.
    fn set_aside(&mut self, volume: VolumeId) -> VolumeId {
        self.unload(volume);
        // A member that was dismissed may now have the best copy that is left.
        self.cx().forget_farewells(volume);
        let id = self.histories.take_slot(volume);
        self.cx.store.rename(volume, id);
        self.cx.identity.end_doubt(volume);
        self.apply_all(id);
        id
    }

    /// Any of its entries may have been acknowledged, with the other copy on a lost replica.
    fn apply_all(&mut self, id: VolumeId) {
        for _ in self.cx.store.unapplied(id) {
            self.cx.store.apply(id);
        }
    }

    fn find_copy(&self, volume: VolumeId, copy: ReplicaId) -> Option<VolumeId> {
        let store = &self.cx.store;
        let mut ids = [volume].into_iter().chain(self.histories.copies(volume));
        ids.find(|&id| store.state(id).is_some() && store.vote(id).me == copy)
    }
}
