//! The copies that are read through because a controller is about to give up another.
//!
//! For each cause, the shard reads what it held when it first heard of that cause, once. What has come
//! since is as fresh as a reading would be, so no stream of new volumes puts the end off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_proto::{BaseId, Index, Time, VolumeId};

use crate::store::Store;
use crate::tuning::STUCK_AFTER;

/// A cause is remembered until nobody has asked about it for this long. That leaves an operator time to repeat a call.
const LIFE: Duration = Duration::from_secs(3600);

/// By cause.
#[derive(Default)]
pub struct Rereads(BTreeMap<u64, Unread>);

/// What has yet to be read to its end.
struct Unread {
    asked_at: Time,
    copies: BTreeMap<VolumeId, Stage>,
    /// Each is read with any of its clones.
    bases: BTreeSet<BaseId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unasked,
    /// The store reads only what has been applied. So the entries that were logged when it was first asked
    /// are waited for, though only briefly, since a volume with no target applies nothing.
    Waiting {
        last_logged: Index,
        until: Time,
    },
    Begun,
}

impl Rereads {
    /// Whether all of the copy has been read or written since the first call for this cause. The store must
    /// have it.
    pub fn is_done(
        &mut self,
        now: Time,
        store: &mut dyn Store,
        volume: VolumeId,
        cause: u64,
    ) -> bool {
        self.0.retain(|_, it| now - it.asked_at <= LIFE);
        let unread = self.0.entry(cause).or_insert_with(|| Unread::all_of(now, store));
        unread.asked_at = now;
        let base = base_of(store, volume).filter(|it| unread.bases.contains(it));
        if base.is_none() && !unread.copies.contains_key(&volume) {
            return true;
        }
        let stage = unread.copies.entry(volume).or_insert(Stage::Unasked);
        if *stage == Stage::Unasked {
            let last_logged = store.unapplied(volume).last().map_or(0, |it| it.stamp.index);
            *stage = Stage::Waiting { last_logged, until: now + STUCK_AFTER };
        }
        if let Stage::Waiting { last_logged, until } = *stage {
            if now < until && store.state(volume).is_some_and(|it| it.applied.index < last_logged) {
                return false;
            }
            store.set_rereading(volume, true);
            *stage = Stage::Begun;
        }
        if store.is_rereading(volume) {
            return false;
        }
        unread.copies.remove(&volume);
        base.iter().for_each(|it| _ = unread.bases.remove(it));
        true
    }

    /// Stops a reading that another part of the shard has begun, unless a controller may wait for it too.
    pub fn stop_unless_wanted(&self, store: &mut dyn Store, volume: VolumeId) {
        if self.0.values().all(|it| it.copies.get(&volume) != Some(&Stage::Begun)) {
            store.set_rereading(volume, false);
        }
    }
}

impl Unread {
    fn all_of(now: Time, store: &dyn Store) -> Self {
        let volumes = store.volumes();
        Self {
            asked_at: now,
            bases: volumes.iter().filter_map(|&it| base_of(store, it)).collect(),
            copies: volumes.into_iter().map(|it| (it, Stage::Unasked)).collect(),
        }
    }
}

/// A clone that has a full copy has none.
fn base_of(store: &dyn Store, volume: VolumeId) -> Option<BaseId> {
    let base = store.state(volume)?.base()?;
    (store.clones_on_base(volume) > 0).then_some(base.id)
}
