//! What a shard holds and has erased, for a controller, a page at a time.

use baton_proto::admin::{Command, DELETED, Done, HeldCopy, LoggedCopy};
use baton_proto::planted::Bug;
use baton_proto::{Record, VolumeId};

use super::Shard;
use crate::store::Store;
use crate::store::prelude::*;
use crate::tuning::LIST_MAX;

/// About 200 volumes, so that a page holds up no I/O for long.
const PAGE_BYTES: usize = 64 * 1024;
const PAGE_REPLICAS_MAX: usize = 512;

impl<S: Store + 'static> Shard<S> {
    /// `None` for any other kind of command.
    pub fn inventory(&self, question: &Command) -> Option<Done> {
        let (store, identity) = (&self.cx.store, &self.cx.identity);
        Some(match *question {
            Command::HeldCopies { after } => {
                Done::HeldCopies(self.page(after).into_iter().map(|(_, copy)| copy).collect())
            }
            Command::Inventory { after } => {
                Done::Inventory { disk: identity.disk(), copies: self.logged_copies(after) }
            }
            Command::LastErased { volume } => Done::LastErased(store.tombstone(volume)),
            Command::Deleted { after } => {
                let page = store.deleted(after, LIST_MAX).into_iter();
                Done::Tombstones(page.map(|id| (id, store.tombstone(id).0 - DELETED)).collect())
            }
            Command::Marks => Done::Marks(identity.testimonies()),
            _ => return None,
        })
    }

    /// A replica may not know that the end of its log is committed, so all of it counts.
    fn logged_copies(&self, after: VolumeId) -> Vec<LoggedCopy> {
        let logged = |(id, HeldCopy { volume, is_remnant, mut state }): (_, HeldCopy)| {
            let (applied_members, mut unapplied_fact) = (state.members.clone(), None);
            let unapplied = self.cx.store.unapplied(id).into_iter();
            for entry in unapplied.filter(|_| !Bug::RebuildSkipsUnapplied.is_planted()) {
                state.apply(&entry);
                unapplied_fact = is_fact(&entry.record).then_some(entry.stamp).or(unapplied_fact);
            }
            let (id, is_member) = (self.cx.store.vote(id).me, self.has_member(id));
            LoggedCopy { volume, id, is_member, is_remnant, state, applied_members, unapplied_fact }
        };
        self.page(after).into_iter().map(logged).collect()
    }

    pub(super) fn ids_after(&self, after: VolumeId, limit: usize) -> Vec<VolumeId> {
        with_remnants(|after, limit| self.cx.store.volumes_after(after, limit), after, limit)
    }

    /// Each with its id in the store. A page ends between two volumes.
    fn page(&self, after: VolumeId) -> Vec<(VolumeId, HeldCopy)> {
        let (mut page, mut bytes) = (Vec::<(_, HeldCopy)>::new(), 0);
        for id in self.ids_after(after, PAGE_REPLICAS_MAX) {
            let volume = id.volume();
            if bytes > PAGE_BYTES && page.last().is_some_and(|(_, last)| last.volume != volume) {
                break;
            }
            let state = self.cx.store.state(id).expect("it has just been listed").clone();
            bytes += postcard::to_stdvec(&state).expect("a state is plain data").len();
            page.push((id, HeldCopy { volume, is_remnant: id.is_remnant(), state }));
        }
        page
    }
}

/// The ids that `list` has for the first `limit` replicas of later volumes, and for every remnant of the
/// volumes up to the last of those. They are in the order of their volumes.
fn with_remnants(
    list: impl Fn(VolumeId, usize) -> Vec<VolumeId>,
    after: VolumeId,
    limit: usize,
) -> Vec<VolumeId> {
    let (mut ids, highest) = (list(after, limit), VolumeId(u64::MAX).volume());
    ids.retain(|id| !id.is_remnant());
    let last = ids.get(limit - 1).copied().unwrap_or(highest);
    let remnants = list(highest, usize::MAX).into_iter();
    ids.extend(remnants.filter(|id| after < id.volume() && id.volume() <= last));
    ids.sort_by_key(|&id| id.volume());
    ids
}

/// Whether the record may change what a catalog holds of its volume.
fn is_fact(record: &Record) -> bool {
    !matches!(
        record,
        Record::Noop
            | Record::Write { .. }
            | Record::Zero { .. }
            | Record::ZeroSectors { .. }
            | Record::Open { .. }
            | Record::ForgetEpochs { .. }
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_any_length_list_each_replica_and_remnant_once() {
        let slot = VolumeId(u64::MAX).volume().0 + 1;
        let held = [2, 3, 5, 8, slot + 1, slot + 3, slot + 4, slot + 9, 2 * slot + 3].map(VolumeId);
        let list = |after, limit| held.into_iter().filter(|&id| id > after).take(limit).collect();
        let mut in_order = held;
        in_order.sort_by_key(|id| id.volume());
        for limit in 1..=held.len() {
            let first = with_remnants(list, VolumeId(0), limit);
            let next =
                |page: &Vec<VolumeId>| Some(with_remnants(list, page.last()?.volume(), limit));
            assert!(std::iter::successors(Some(first), next).flatten().eq(in_order), "{limit}");
        }
    }
}
