//! A copy is read through while a deleted snapshot's layer merges.

use super::*;
use crate::rig::block;

const EXTENTS: u32 = 12;

fn unit_in(extent: u32, unit: u32) -> Blocks {
    Blocks { first: extent * 256 + unit * 16, count: 16 }
}

/// Each extent has a unit under the snapshot, and another over it. Returns the fills of the latter.
fn in_two_layers(config: Config) -> (Volume, SnapshotId, Vec<u64>) {
    let mut volume = Volume::new(Rig::open(vec![MemoryDisk::new(1)], config).unwrap());
    (0..EXTENTS).for_each(|extent| volume.write(unit_in(extent, 0)));
    let snapshot = volume.take();
    (0..EXTENTS).for_each(|extent| volume.write(unit_in(extent, 1)));
    let fills = volume.writes[EXTENTS as usize..].iter().map(|it| it.2).collect();
    volume.rig.rest(10);
    (volume, snapshot, fills)
}

fn without_scrub() -> Config {
    Config { scrub_rest: Duration::from_secs(1_000_000), ..Config::tiny() }
}

fn rot(rig: &Rig, fills: &[u64]) {
    let mut drive = rig.drive();
    for fill in fills {
        drive.find(&block(*fill)).into_iter().for_each(|number| drive.flip_bit(number));
    }
}

#[test]
fn a_reread_finds_all_rot_whenever_a_merge_begins() {
    for head_start in 0..2 * EXTENTS {
        let (mut volume, snapshot, fills) = in_two_layers(without_scrub());
        rot(&volume.rig, &fills);
        volume.rig.store.set_rereading(VOLUME, true);
        (0..head_start).for_each(|_| volume.rig.turn(Duration::from_micros(100)));
        volume.delete(snapshot);
        volume.rig.wait_until("the reading", |store| !store.is_rereading(VOLUME));
        assert_eq!(volume.rig.store.incomplete_extents(VOLUME), EXTENTS.into(), "{head_start}");
    }
}

#[test]
fn one_round_of_the_scrub_finds_all_rot_though_a_merge_overtakes_it() {
    let slow = Config { scrub_bytes_per_s: 1 << 16, ..without_scrub() };
    let (volume, snapshot, fills) = in_two_layers(slow);
    // A restart begins a round, which reads a unit each second.
    let mut volume = Volume { rig: volume.rig.lose_power(), ..volume };
    rot(&volume.rig, &fills[1..]);
    volume.rig.rest(u64::from(EXTENTS) / 2);
    volume.delete(snapshot);
    volume.rig.rest(4 * u64::from(EXTENTS));
    assert_eq!(volume.rig.store.incomplete_extents(VOLUME), u64::from(EXTENTS) - 1);
}

#[test]
fn a_merge_does_not_forget_a_block_that_could_not_be_read() {
    for layer in [0, 1] {
        let (mut volume, snapshot, _) = in_two_layers(without_scrub());
        let fill = volume.writes[(layer * EXTENTS) as usize].2;
        let place = volume.rig.drive().find(&block(fill))[0];
        assert!(HOMES.contains(&place));
        volume.rig.drive().unreadable = Some(place);
        volume.rig.store.set_rereading(VOLUME, true);
        volume.rig.wait_until("the reading", |store| !store.is_rereading(VOLUME));
        assert!(volume.rig.store.has_unread(VOLUME, 0));
        volume.delete(snapshot);
        volume.merge_down();
        assert!(volume.rig.store.has_unread(VOLUME, 0), "in layer {layer}");
    }
}
