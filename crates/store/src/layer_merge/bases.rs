//! Frees the extents of a base that all of its heirs have replaced.
//!
//! Such an extent becomes a gap again, as it was before the base was filled. So a later heir fetches
//! it from its origin or from another replica, and nobody takes it for zeros.

use std::time::Duration;

use baton_proto::limits::{BLOCK_BYTES, EXTENT_BYTES};
use baton_proto::{Time, Version, VolumeId};
use roaring::RoaringBitmap;

use crate::drive::Queue;
use crate::engine::Engine;
use crate::index::FOOTPRINT_BYTES_MAX;
use crate::jobs::Jobs;

const EXTENTS_PER_TURN: usize = 64;
/// The pause between two rounds of the bases.
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BaseShrinker {
    cursor: VolumeId,
    rest_until: Time,
}

impl BaseShrinker {
    /// Looks at one base. Returns whether it wants another turn at once.
    pub fn step<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>, jobs: &mut Jobs) -> bool {
        if now < self.rest_until || engine.lease().version() < Version::SHRINKING_BASES {
            return false;
        }
        let next =
            engine.index().bases().all().map(|it| it.1).filter(|it| *it >= self.cursor).min();
        let Some(base) = next.filter(|_| engine.has_placed_its_records()) else {
            (self.cursor, self.rest_until) = (VolumeId::default(), now + REST);
            return false;
        };
        let (mut needed, mut replaced) = (RoaringBitmap::new(), RoaringBitmap::new());
        let mut whole_bytes = 0;
        for heir in engine.index().bases().heirs(base).map(|it| engine.index().volume(it)) {
            needed |= heir.needed_extents();
            replaced |= heir.replaced_extents();
            whole_bytes = heir.replica().state.base().map_or(0, |it| it.bytes);
        }
        let needless = replaced - &needed - gaps(engine, base);
        let dropped = needless.iter().filter(|it| jobs.drop_from_base(engine, base, *it));
        if dropped.take(EXTENTS_PER_TURN).count() < EXTENTS_PER_TURN {
            self.cursor = VolumeId(base.0 + 1);
        }
        reserve(engine, base, &needed, whole_bytes.min(FOOTPRINT_BYTES_MAX));
        true
    }
}

/// Keeps room for the gaps that will be filled, and for no others.
fn reserve<Q: Queue>(
    engine: &mut Engine<Q>,
    id: VolumeId,
    needed: &RoaringBitmap,
    whole_bytes: u64,
) {
    let base = engine.index().volume(id);
    let most = gaps(engine, id).intersection_len(needed) * (EXTENT_BYTES + BLOCK_BYTES) as u64;
    let to_come = most.min(whole_bytes.saturating_sub(base.held_bytes()));
    if to_come != base.reserved_bytes() {
        engine.expect_size(id, base.held_bytes() + to_come);
    }
}

fn gaps<Q: Queue>(engine: &Engine<Q>, base: VolumeId) -> &RoaringBitmap {
    engine.index().volume(base).replica().missing_blocks.unfilled()
}
