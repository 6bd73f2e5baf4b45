//! Zones, against the model. Nine racks are in three halls, with a node in each rack.

use baton_proto::admin::Zone;
use baton_proto::planted::Bug;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::model::{Model, POLICY, shard};
use crate::cluster::{Cause, Mode};
use crate::domains::Level;

const HOLD_DOWN_S: u64 = POLICY.hold_down.as_secs();
const GRACE_S: u64 = POLICY.grace.as_secs();

/// Node `n` is in hall `n % 3`.
fn name_zones(model: &mut Model, nodes: impl Iterator<Item = u64>) {
    nodes.for_each(|id| model.node(id).zone = Zone::Named(format!("z{}", id % 3)));
}

fn halls() -> Model {
    let mut model = Model::new(9, 9);
    name_zones(&mut model, 0..9);
    model
}

fn is_spread(model: &Model, volume: usize) -> bool {
    model.is_whole(volume) && model.zones(model.volumes[volume].placement.shards) == 3
}

#[test]
fn volumes_are_spread_once_the_last_node_has_a_zone_with_no_needless_copy() {
    let mut model = Model::new(9, 9);
    for nodes in [[0, 1, 2], [0, 3, 4], [2, 5, 8]] {
        model.add(nodes.map(shard), 10);
    }
    name_zones(&mut model, 0..8);
    model.run(2 * HOLD_DOWN_S);
    assert_eq!(model.started, []);
    name_zones(&mut model, 8..9);
    model.run_until(|model| (0..3).all(|it| is_spread(model, it)));
    let mut moves = Vec::from_iter(model.started.iter().map(|it| (it.0, it.1)));
    moves.sort();
    assert_eq!(moves, [1, 2, 2].map(|it| (it, Cause::Crowded)));
}

#[test]
fn a_lost_zone_of_three_is_not_rebuilt_in_the_other_two_and_those_are_named() {
    let mut model = halls();
    model.add([0, 1, 2].map(shard), 10);
    [0, 3, 6].into_iter().for_each(|id| model.set_up(id, false));
    model.run(3 * GRACE_S);
    let stranded = model.stranded(0).unwrap();
    assert_eq!((stranded.level, stranded.taken_domains.join(" ")), (Level::Zone, "z1 z2".into()));
    model.set_up(6, true);
    model.run_until(|model| is_spread(model, 0) && model.is_on(0, 6));
}

#[test]
fn a_volume_whose_third_zone_has_no_room_is_rebuilt_in_three_racks_and_spread_later() {
    let mut model = halls();
    model.add([0, 3, 1].map(shard), 100);
    [2, 5, 8].into_iter().for_each(|id| model.node(id).ballast = 850);
    model.run(2 * HOLD_DOWN_S);
    assert_eq!(model.started, []);
    // With all of its first hall gone but for one rack, it gets two replicas in the second.
    [3, 6].into_iter().for_each(|id| model.set_up(id, false));
    model.run_until(|model| model.is_whole(0) && !model.is_on(0, 3));
    assert!(model.volumes[0].placement.is_in_three_racks());
    model.run(2 * HOLD_DOWN_S);
    model.node(5).ballast = 0;
    model.run_until(|model| is_spread(model, 0));
}

#[test]
fn a_node_that_joins_with_no_zone_takes_no_replica_and_ends_no_rule() {
    let mut model = halls();
    model.add([0, 1, 2].map(shard), 10);
    model.add_node(9, 9);
    model.node(9).zone = Zone::Missing;
    [0, 3, 6].into_iter().for_each(|id| model.set_up(id, false));
    model.run(3 * GRACE_S);
    assert_eq!(model.started, []);
    name_zones(&mut model, 9..10);
    model.run_until(|model| is_spread(model, 0) && model.is_on(0, 9));
}

/// Volumes that are older than the zones, and then outages, removals and full nodes. The model judges each move.
fn run(seed: u64) {
    let (mut model, mut random) = (Model::new(12, 12), Pcg64Mcg::seed_from_u64(seed));
    let mut nodes = Vec::from_iter(0..12);
    for _ in 0..12 {
        nodes.shuffle(&mut random);
        model.add([0, 1, 2].map(|at| shard(nodes[at])), random.random_range(1..60));
    }
    name_zones(&mut model, 0..12);
    for _ in 0..6 {
        let id = random.random_range(0..12);
        match random.random_range(0..5) {
            0 => model.set_up(id, false),
            1 => (id % 3..12).step_by(3).for_each(|id| model.set_up(id, false)),
            2 => model.node(id % 9).mode = Mode::Removing,
            3 => model.node(id).ballast = random.random_range(600..900),
            _ => (0..12).for_each(|id| model.set_up(id, true)),
        }
        model.run(random.random_range(1..2 * HOLD_DOWN_S));
    }
    for id in 0..12 {
        model.set_up(id, true);
        model.node(id).ballast = 0;
    }
    model.run(HOLD_DOWN_S);
    model.run_until(|model| (0..12).all(|it| is_spread(model, it)));
}

#[test]
fn whatever_fails_no_volume_leaves_a_zone_and_all_end_up_in_three() {
    (0..40).for_each(run);
}

#[test]
#[should_panic = "a volume has left a zone"]
fn a_rebuild_that_leaves_a_zone_is_caught() {
    Bug::plant_in_thread(Some(Bug::RebuildLeavesAZone));
    (0..40).for_each(run);
}

#[test]
#[should_panic = "a member's zone is unknown"]
fn a_placement_that_omits_the_zone_of_a_leaving_member_is_caught() {
    Bug::plant_in_thread(Some(Bug::LeavingZoneIsForgotten));
    (0..40).for_each(run);
}
