//! Busy volumes in the model. It checks the failure domains of each move, and that none goes back.

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::model::{Model, POLICY, shard};
use super::*;
use crate::cluster::Mode;

/// Twelve nodes in three racks, each with a steady share of 12,000 requests a second.
fn fleet() -> Model {
    let mut model = Model::new(12, 3);
    (0..12).for_each(|node| model.node(node).other_work = 3250);
    model
}

/// Adds volumes on the first three nodes, whose targets take turns.
fn add_busy(model: &mut Model, count: u64, reads: u32, writes: u32) -> Vec<usize> {
    let add = |index| {
        let volume = model.add([0, 1, 2].map(|step| shard((index + step) % 3)), 4);
        model.set_load(volume, reads, writes);
        volume
    };
    (0..count).map(add).collect()
}

fn steps(model: &Model) -> usize {
    model.started.len() + model.transfers.len()
}

fn assert_at_rest(model: &mut Model) {
    let before = steps(model);
    // Longer than any cool-down.
    model.run(2000);
    assert_eq!(steps(model), before);
}

#[test]
fn half_the_load_on_three_nodes_is_spread_whether_it_writes_or_reads_and_then_nothing_moves() {
    for (reads, writes) in [(250, 750), (2000, 0)] {
        let mut model = fleet();
        let busy = add_busy(&mut model, 12, reads, writes);
        assert!(model.imbalance() > 2.1);
        model.run(POLICY.hold_down.as_secs() - 1);
        assert_eq!(steps(&model), 0);
        model.run(300);
        assert!(model.imbalance() < 1.3, "{}", model.imbalance());
        assert!(model.started.iter().all(|it| it.1 == Cause::Hot && busy.contains(&it.0)));
        assert_at_rest(&mut model);
    }
}

#[test]
fn targets_are_transferred_and_nothing_is_copied_where_that_is_enough() {
    let mut model = Model::new(3, 3);
    for _ in 0..9 {
        let volume = model.add([0, 1, 2].map(shard), 4);
        model.set_load(volume, 3000, 0);
    }
    model.run(300);
    assert_eq!((model.transfers.len(), model.started.len(), model.imbalance()), (6, 0, 1.0));
}

#[test]
fn a_target_returns_only_after_the_cool_down_even_if_the_loads_are_reversed() {
    let mut model = Model::new(3, 3);
    let volume = add_busy(&mut model, 1, 3000, 0)[0];
    model.node(0).other_work = 20_000;
    model.node(2).other_work = 10_000;
    model.run(100);
    assert_eq!(model.transfers, [(volume, shard(1))]);
    model.node(0).other_work = 0;
    model.node(1).other_work = 20_000;
    model.run(1700);
    assert_eq!(model.transfers.len(), 1);
    model.run(200);
    assert_eq!(model.transfers[1..], [(volume, shard(0))]);
}

#[test]
fn neither_one_very_busy_volume_nor_a_light_load_is_passed_around() {
    for (count, reads) in [(1, 30_000), (9, 600)] {
        let mut model = Model::new(12, 3);
        add_busy(&mut model, count, reads, 0);
        assert_at_rest(&mut model);
    }
}

#[test]
fn a_slow_node_with_no_targets_gives_up_replicas_slowly_and_gets_no_work_for_evenness() {
    let mut model = Model::new(12, 3);
    (1..12).for_each(|node| model.node(node).other_work = 12_000);
    model.node(0).work_max = 9000;
    for index in 0..24 {
        let volume = model.add([1 + index % 4 * 3, 2 + index % 4 * 3, 0].map(shard), 4);
        model.set_load(volume, 0, 500);
    }
    model.run(POLICY.hold_down.as_secs() - 1);
    assert_eq!((model.work(0), steps(&model)), (12_000, 0));
    model.run(300);
    assert!((8000..=9000).contains(&model.work(0)), "{}", model.work(0));
    // Node 0 is by far the least busy, and has a replica of some of this one's volumes.
    model.node(1).other_work = 24_000;
    model.run(1000);
    assert!(model.work(0) <= 9000, "{}", model.work(0));
    assert_at_rest(&mut model);
}

#[test]
fn a_burst_moves_nothing() {
    let mut model = fleet();
    let bursty = add_busy(&mut model, 12, 0, 0);
    for _ in 0..20 {
        model.run(100);
        bursty.iter().for_each(|&volume| model.set_load(volume, 250, 750));
        model.run(2);
        bursty.iter().for_each(|&volume| model.set_load(volume, 0, 0));
    }
    assert_eq!(steps(&model), 0);
}

#[test]
fn load_goes_to_no_node_that_is_down_drained_full_or_sick_and_never_out_of_its_rack() {
    let mut model = fleet();
    add_busy(&mut model, 12, 250, 750);
    // That leaves the first rack no place at all, and each of the others one.
    model.set_up(3, false);
    model.node(6).mode = Mode::Draining;
    [9, 10].into_iter().for_each(|node| model.node(node).ballast = 897);
    [4, 5, 8].into_iter().for_each(|node| model.node(node).is_unwell = true);
    model.run(1000);
    let hot = model.started.iter().filter(|it| it.1 == Cause::Hot);
    let takers: BTreeSet<_> = hot.map(|&(.., to)| to).collect();
    assert_eq!(takers, [7, 11].map(shard).into());
}

#[test]
fn balancing_space_does_not_bring_busy_volumes_back() {
    let mut model = fleet();
    let busy = add_busy(&mut model, 12, 250, 750);
    // The others seem too full only once they have taken the busy volumes.
    (3..12).for_each(|node| model.node(node).ballast = 135);
    model.run(4000);
    assert!(model.imbalance() < 1.3, "{}", model.imbalance());
    assert!(model.started.iter().all(|it| it.1 == Cause::Hot || !busy.contains(&it.0)));
}

#[test]
fn under_loads_that_keep_changing_no_volume_goes_back_and_the_steps_end_when_they_settle() {
    for seed in 0..8 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut model = fleet();
        let busy = add_busy(&mut model, 10, 0, 0);
        for _ in 0..60 {
            let volume = busy[random.random_range(0..busy.len())];
            model.set_load(volume, random.random_range(0..3000), random.random_range(0..2000));
            model.run(random.random_range(1..60));
        }
        assert!(steps(&model) > 10);
        model.run(4000);
        assert_at_rest(&mut model);
    }
}
