//! The copies that are read through because a controller is about to give up another.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::{Index, Time, VolumeId};

use crate::store::Store;
use crate::tuning::STUCK_AFTER;

/// A reading counts until nobody has asked about it for this long. That leaves an operator time to repeat a call.
const LIFE: Duration = Duration::from_secs(3600);

/// By volume and cause.
#[derive(Default)]
pub struct Rereads(BTreeMap<(VolumeId, u64), Reread>);

struct Reread {
    asked_at: Time,
    stage: Stage,
}

enum Stage {
    /// The store reads only what has been applied. So the entries that were logged when it was first asked
    /// are waited for, though only briefly, since a volume with no target applies nothing.
    Waiting {
        last_logged: Index,
        until: Time,
    },
    Begun,
}

impl Rereads {
    /// Whether the copy has been read to its end since the first call for this cause. The store must have it.
    pub fn is_done(
        &mut self,
        now: Time,
        store: &mut dyn Store,
        volume: VolumeId,
        cause: u64,
    ) -> bool {
        self.0.retain(|_, it| now - it.asked_at <= LIFE);
        let reread = self.0.entry((volume, cause)).or_insert_with(|| {
            let last_logged = store.unapplied(volume).last().map_or(0, |it| it.stamp.index);
            Reread {
                asked_at: now,
                stage: Stage::Waiting { last_logged, until: now + STUCK_AFTER },
            }
        });
        reread.asked_at = now;
        if let Stage::Waiting { last_logged, until } = reread.stage {
            if now < until && store.state(volume).is_some_and(|it| it.applied.index < last_logged) {
                return false;
            }
            store.set_rereading(volume, true);
            reread.stage = Stage::Begun;
        }
        !store.is_rereading(volume)
    }

    /// Stops a reading that another part of the shard has begun, unless a controller may wait for it too.
    pub fn stop_unless_wanted(&self, store: &mut dyn Store, volume: VolumeId) {
        if self.0.range((volume, 0)..=(volume, u64::MAX)).next().is_none() {
            store.set_rereading(volume, false);
        }
    }
}
