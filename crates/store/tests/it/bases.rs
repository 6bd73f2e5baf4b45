//! Clones that share a base.

mod model;

use baton_core::store::Vote;
use baton_core::store::prelude::*;
use baton_proto::limits::VOLUME_BLOCKS_MAX;
use baton_proto::peer::Content;
use baton_proto::{AsOf, Base, BaseId, Blocks, ReplicaId, SnapshotId, VolumeId};
use baton_store::drive::{Operation, Queue};
use baton_store::{Config, DriveState};
use roaring::RoaringBitmap;

use crate::damage::{FIRST, SECOND, VOLUME, eager_to_fold, find_page, pass_a_checkpoint};
use crate::memory_disk::MemoryDisk;
use crate::rig::{Rig, block, owned_state, payload, spec};

const SOURCE: VolumeId = VolumeId(9);

pub fn add_clone<Q: Queue>(rig: &mut Rig<Q>, clone: VolumeId) {
    add_clone_with(rig, clone, &[0].into());
}

/// Its base has data in these extents.
pub fn add_clone_with<Q: Queue>(rig: &mut Rig<Q>, clone: VolumeId, extents: &RoaringBitmap) {
    add_clone_of(rig, clone, extents, 0);
}

/// The same, with the room that the base is said to take.
fn add_clone_of<Q: Queue>(rig: &mut Rig<Q>, clone: VolumeId, extents: &RoaringBitmap, bytes: u64) {
    add_sized_clone(rig, clone, extents, (bytes, VOLUME_BLOCKS_MAX));
}

/// The same, with the clone's own size too.
fn add_sized_clone<Q: Queue>(
    rig: &mut Rig<Q>,
    clone: VolumeId,
    extents: &RoaringBitmap,
    (bytes, size_blocks): (u64, u64),
) {
    let as_of = AsOf::Detached { highest: Default::default(), last_change: 5 };
    let (base, mut state) = (Base { id: BaseId { volume: SOURCE, as_of }, bytes }, owned_state(0));
    state.size_blocks = size_blocks;
    let state = state.clone().cloned_from(SOURCE, SnapshotId(1), 6, state.placement);
    let state = state.sharing(Some(base));
    let mut founding = state.clone();
    founding.applied = Default::default();
    rig.store.install(clone, Vote::default(), founding, extents);
    rig.store.install(clone, Vote::default(), state, &Default::default());
}

pub fn fill<Q: Queue>(rig: &mut Rig<Q>, clone: VolumeId) {
    let content =
        |at: u64| if at < 32 { Content::Data(payload(10 + at, 1)) } else { Content::Zeros };
    rig.store.fill(u64::MAX, clone, 0, (0..256).map(content).collect());
    rig.wait_until("the fill", |store| store.unfilled_extents(clone) == 0);
}

/// Its only clone has overwritten `FIRST`.
fn with_needless_blocks() -> Rig {
    let mut rig = eager_to_fold();
    rig.rest(1);
    add_clone(&mut rig, VOLUME);
    fill(&mut rig, VOLUME);
    rig.write(VOLUME, FIRST, 70);
    pass_a_checkpoint(&mut rig);
    rig
}

fn assert_intact(rig: &mut Rig) {
    let both = rig.read(VOLUME, Blocks { first: 0, count: 8 }).unwrap();
    assert!(both.data == [payload(70, 4).data, payload(14, 4).data].concat());
    assert!(rig.store.is_sound(VOLUME));
}

#[test]
fn a_clone_that_joins_during_a_reread_of_its_base_waits_for_another() {
    let (first, second, late) = (VOLUME, VolumeId(2), VolumeId(3));
    let mut rig = Rig::tiny();
    add_clone(&mut rig, first);
    assert!(rig.store.check_base(first), "an empty base needs no check");
    fill(&mut rig, first);
    rig.rest(8);
    assert!(rig.store.check_base(first));

    rig.drive().holds = Some(Box::new(|it| matches!(it, Operation::Read { .. })));
    add_clone(&mut rig, second);
    assert!(!rig.store.check_base(second));
    rig.rest(1);
    add_clone(&mut rig, late);
    assert!(!rig.store.check_base(second) && !rig.store.check_base(late));
    let before = rig.store.stats().scrubbed_blocks;
    rig.drive().holds = None;
    rig.wait_for("the checks", |rig| rig.store.check_base(late).then_some(()));
    assert!(rig.store.check_base(second));
    assert!(rig.store.stats().scrubbed_blocks >= before + 2 * 32);
}

/// H970.
#[test]
fn a_clones_reread_ends_though_later_clones_have_its_base_read_again() {
    let mut rig = Rig::tiny();
    add_clone(&mut rig, VOLUME);
    fill(&mut rig, VOLUME);
    rig.rest(8);
    rig.store.set_rereading(VOLUME, true);
    rig.wait_until("the reading", |store| !store.is_rereading(VOLUME));
    add_clone(&mut rig, VolumeId(2));
    assert!(!rig.store.check_base(VolumeId(2)));
    assert!(!rig.store.is_rereading(VOLUME));
}

#[test]
fn a_bases_unreadable_page_is_replaced_though_no_peer_has_a_block_that_nobody_needs() {
    let (rig, mut peer) = (with_needless_blocks(), with_needless_blocks());
    let mut rig = rig.restart(|disk| disk.unreadable = Some(find_page(disk, 10))).unwrap();
    assert!(rig.read(VOLUME, SECOND).is_err());
    let mut patch = peer.gather(VOLUME, rig.store.next_missing_block(VOLUME, 0).unwrap());
    patch.blocks[0].content = Content::Damaged;
    rig.merge(VOLUME, patch);
    assert_intact(&mut rig);

    add_clone(&mut rig, VolumeId(2));
    assert_eq!(rig.store.missing_block(VolumeId(2), 0).unwrap().damaged, [0]);
    assert!(rig.read(VolumeId(2), FIRST).is_err());
}

#[test]
fn an_unreadable_block_that_no_clone_needs_holds_up_no_drain() {
    let mut rig = with_needless_blocks();
    let copies = rig.drive().find(&block(10));
    rig.drive().spoil(&copies, &[]);
    rig.disks.push(MemoryDisk::new(2));
    rig.pool.add(spec(1, rig.disks[1].clone())).unwrap();
    rig.pool.set_draining("0", true).unwrap();
    rig.rest(20);
    assert_eq!(rig.pool.status().drives[0].state, DriveState::Drained);
    assert_intact(&mut rig);
}

#[test]
fn a_remnant_keeps_its_base_and_is_unfilled_for_as_long_as_that_is() {
    let (mut rig, remnant) = (Rig::tiny(), VOLUME.slots().next().unwrap());
    add_clone(&mut rig, VOLUME);
    rig.store.rename(VOLUME, remnant);
    rig.flush();
    let mut rig = rig.lose_power();
    assert_eq!(rig.store.outline(remnant).unfilled_extents, 1);

    add_clone(&mut rig, VolumeId(2));
    fill(&mut rig, VolumeId(2));
    rig.store.remove(VolumeId(2), ReplicaId(3));
    rig.flush();
    let mut rig = rig.lose_power();
    assert_eq!(rig.store.volumes(), [remnant]);
    assert!(
        rig.store.outline(remnant).is_whole() && rig.read(remnant, FIRST) == Ok(payload(10, 4))
    );
    rig.store.remove(remnant, ReplicaId(0));
    assert_eq!(rig.store.bases().count(), 0);
}

/// H285.
#[test]
fn a_base_keeps_no_room_once_the_last_gap_that_a_clone_needs_is_filled() {
    let config = Config { version_if_new: baton_proto::Version(19), ..Config::tiny() };
    let mut rig = Rig::open(vec![MemoryDisk::new(1)], config).unwrap();
    add_clone_of(&mut rig, VolumeId(2), &[0, 1].into(), 2 << 20);
    add_clone_of(&mut rig, VOLUME, &[0].into(), 2 << 20);
    rig.store.remove(VolumeId(2), ReplicaId(3));
    fill(&mut rig, VOLUME);
    rig.rest(3);
    assert_eq!(rig.store.usage().reserved_bytes, 0);
}
