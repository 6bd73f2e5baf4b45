//! What salvage needs of a store: a copy under another id, and an end to gaps that nobody can fill.

use baton_core::store::Vote;
use baton_core::store::prelude::*;
use baton_proto::peer::Patch;
use baton_proto::{Blocks, ReplicaId, VolumeId};

use crate::rig::{Rig, owned_state, payload};

const VOLUME: VolumeId = VolumeId(1);
const OTHER: VolumeId = VolumeId(1 << 63 | 1);

#[test]
fn a_renamed_volume_outlasts_write_back_and_power_cuts_beside_a_new_one_with_its_old_id() {
    let (mut rig, blocks) = (Rig::tiny(), Blocks { first: 0, count: 15 });
    rig.create(VOLUME);
    rig.store.save_vote(VOLUME, Vote { me: ReplicaId(2), ..Vote::default() });
    rig.write(VOLUME, blocks, 1);
    rig.store.rename(VOLUME, OTHER);
    assert_eq!(rig.store.volumes(), [OTHER]);
    rig.create(VOLUME);
    for _ in 0..3 {
        let mut fill = 100;
        while rig.store.stats().written_back_segments < 20 || rig.store.stats().checkpoints < 2 {
            fill += 16;
            rig.write(VOLUME, blocks, fill);
            rig.flush();
        }
        rig = rig.lose_power();
        assert_eq!(rig.read(OTHER, blocks), Ok(payload(1, 15)));
        assert_eq!(rig.read(VOLUME, blocks), Ok(payload(fill, 15)));
        assert_eq!(rig.store.tombstone(VOLUME), ReplicaId(2));
    }

    rig.store.remove(VOLUME, ReplicaId(3));
    // Removing what is not there must not strike the volume that once had the id.
    rig.store.remove(VOLUME, ReplicaId(3));
    rig.store.rename(OTHER, VOLUME);
    rig.flush();
    rig = rig.lose_power();
    assert_eq!(rig.store.volumes(), [VOLUME]);
    assert_eq!(rig.read(VOLUME, blocks), Ok(payload(1, 15)));
}

#[test]
fn a_gap_that_nobody_can_fill_goes_once_every_block_has_been_written_since() {
    let mut rig = Rig::tiny();
    rig.store.install(VOLUME, Vote::default(), owned_state(5), &[0].into());
    for (first, count, incomplete) in [(0, 255, 1), (255, 1, 0)] {
        rig.zero(VOLUME, Blocks { first, count });
        let want = rig.store.next_missing_block(VOLUME, 0).unwrap();
        rig.merge(
            VOLUME,
            Patch { want, applied: 0, gaps: Vec::new(), blocks: Vec::new(), ..Patch::default() },
        );
        assert_eq!(rig.store.incomplete_extents(VOLUME), incomplete);
    }
}
