//! Volumes that end within an extent, or at the largest size.

use baton_core::store::Vote;
use baton_core::store::prelude::*;
use baton_proto::limits::{EXTENT_BLOCKS, VOLUME_BLOCKS_MAX};
use baton_proto::peer::Content;
use baton_proto::{Blocks, Record, SnapshotId, VolumeId};

use crate::rig::{Rig, entry, owned_state};

const CLONE: VolumeId = VolumeId(1);

/// W936.
#[test]
fn a_last_extent_that_was_lost_is_sound_once_the_volumes_own_blocks_are_written() {
    let most = VOLUME_BLOCKS_MAX;
    for size_blocks in [1, 255, 256, 257, 384, most - 255, most - 1, most] {
        let (mut rig, mut state) = (Rig::tiny(), owned_state(0));
        let extent = (size_blocks - 1) / EXTENT_BLOCKS;
        let (extent, first) = (extent as u32, extent * EXTENT_BLOCKS);
        state.size_blocks = size_blocks;
        let state = state.clone().cloned_from(VolumeId(2), SnapshotId(1), 6, state.placement);
        let mut founding = state.clone();
        founding.applied = Default::default();
        rig.store.install(CLONE, Vote::default(), founding, &[extent].into());
        rig.store.install(CLONE, Vote::default(), state, &Default::default());
        rig.store.fill(u64::MAX, CLONE, extent, vec![Content::Damaged; EXTENT_BLOCKS as usize]);
        rig.wait_until("the fill", |store| store.unfilled_extents(CLONE) == 0);
        assert!(rig.read(CLONE, Blocks { first: (size_blocks - 1) as u32, count: 1 }).is_err());

        rig.zero(CLONE, Blocks { first: first as u32, count: (size_blocks - first) as u32 });
        rig.flush();
        assert_eq!(rig.lose_power().store.incomplete_extents(CLONE), 0, "{size_blocks} blocks");
    }
}

/// Release 0.4.0 marked a whole extent as lost. Here the volume is that large while it fills, to the same effect.
#[test]
fn space_that_is_added_reads_as_zeros_though_an_earlier_release_has_marked_it_as_lost() {
    baton_known_bug::known_bug!("W936" fails with "the added space is lost");
    let (mut rig, mut state) = (Rig::tiny(), owned_state(0));
    state.size_blocks = EXTENT_BLOCKS;
    let mut state = state.clone().cloned_from(VolumeId(2), SnapshotId(1), 6, state.placement);
    let mut founding = state.clone();
    founding.applied = Default::default();
    rig.store.install(CLONE, Vote::default(), founding, &[0].into());
    rig.store.install(CLONE, Vote::default(), state.clone(), &Default::default());
    rig.store.fill(u64::MAX, CLONE, 0, vec![Content::Damaged; EXTENT_BLOCKS as usize]);
    rig.wait_until("the fill", |store| store.unfilled_extents(CLONE) == 0);
    state.size_blocks = 128;
    rig.store.install(CLONE, Vote::default(), state, &Default::default());

    rig.store.append(CLONE, entry(rig.next_index(CLONE), Record::grow_to(1 << 20)));
    rig.store.apply(CLONE);
    assert!(rig.read(CLONE, Blocks { first: 128, count: 1 }).is_ok(), "the added space is lost");
}
