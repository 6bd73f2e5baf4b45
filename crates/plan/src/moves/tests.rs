use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::model::{Model, POLICY, shard};
use super::*;
use crate::cluster::{Mode, NodeState, ShardState, Stranded};
use crate::placement::{Load, Placer, Site};
use crate::room::Account;

const FIRST_THREE: [u64; 3] = [0, 1, 2];

/// Four nodes, of which 0 and 3 share a rack. The others are large, and the volumes are not on 3.
fn with_a_spare(sizes: &[u64]) -> Model {
    let mut model = Model::new(4, 3);
    [1, 2].into_iter().for_each(|node| model.node(node).capacity = 100_000);
    for &bytes in sizes {
        model.add(FIRST_THREE.map(shard), bytes);
    }
    model
}

fn causes(model: &Model) -> Vec<Cause> {
    model.started.iter().map(|&(_, cause, ..)| cause).collect()
}

fn all_are_whole(model: &Model) -> bool {
    (0..model.volumes.len()).all(|volume| model.is_whole(volume))
}

#[test]
fn a_full_node_whose_volumes_are_degraded_is_relieved_in_the_hold_down() {
    let mut model = with_a_spare(&[210; 5]);
    model.node(3).ballast = 600;
    model.volumes.iter_mut().for_each(|volume| *volume.members.get_mut(&shard(0)).unwrap() = 200);
    model.run(40);
    assert!(all_are_whole(&model));
    assert_eq!((causes(&model), model.used(0)), (vec![Cause::Starved], 840));
}

#[test]
fn a_full_node_sheds_just_enough_without_waiting_for_calm_if_no_other_is_far_emptier() {
    let mut model = with_a_spare(&[30; 32]);
    model.node(3).ballast = 720;
    model.run(50);
    assert_eq!((causes(&model), model.used(0)), (vec![Cause::Full; 3], 870));
}

#[test]
fn a_full_node_goes_ahead_of_a_removal_and_of_balancing() {
    let mut model = with_a_spare(&[]);
    model.add_node(6, 0);
    (model.node(6).capacity, model.node(3).capacity) = (100_000, 100_000);
    for _ in 0..20 {
        model.add([6, 1, 2].map(shard), 2000);
    }
    let filling = [0; 10].map(|_| model.add(FIRST_THREE.map(shard), 80));
    model.node(6).mode = Mode::Removing;
    model.run(70);
    assert!(model.started.iter().all(|&(_, cause, ..)| cause == Cause::Removed));

    model.node(0).ballast = 150;
    model.run(1);
    assert!(filling.iter().any(|&volume| model.is_on(volume, 3)));
}

#[test]
fn nodes_that_are_all_nearly_full_pass_nothing_around() {
    let mut model = with_a_spare(&[10; 91]);
    model.node(3).ballast = 870;
    model.run(200);
    assert_eq!(model.started, []);
}

#[test]
fn a_volume_is_not_sent_where_it_does_not_fit_and_does_not_hide_those_that_do() {
    let mut model = with_a_spare(&[200; 100]);
    model.node(3).capacity = 150;
    let small = model.add(FIRST_THREE.map(shard), 100);
    model.set_up(0, false);
    model.run(100);
    assert!(model.is_whole(small) && model.started.len() == 1);
    let (taken_domains, level) = (vec!["r1".into(), "r2".into()], crate::domains::Level::Rack);
    assert_eq!(
        model.stranded(0),
        Some(Stranded { shard: shard(0), is_full: false, taken_domains, level })
    );
    assert_eq!(model.stranded(small), None);
}

#[test]
fn a_volume_is_stranded_only_once_waiting_will_not_mend_it() {
    let mut model = with_a_spare(&[100]);
    model.set_up(1, false);
    model.run(POLICY.grace.as_secs() - 1);
    assert_eq!(model.stranded(0), None);
    model.run(1);
    assert_eq!(model.stranded(0).map(|it| it.shard), Some(shard(1)));
    model.add_node(4, 1);
    assert_eq!(model.stranded(0), None);
}

#[test]
fn volumes_with_no_target_hide_no_other() {
    let mut model = with_a_spare(&[1; 40]);
    model.volumes[..39].iter_mut().for_each(|volume| volume.is_silent = true);
    model.set_up(0, false);
    model.run(60);
    assert!(model.is_whole(39));
}

#[test]
fn moves_that_are_stuck_give_up_their_slots() {
    let breakages: [fn(&mut Model, usize); 3] = [
        |model, volume| model.volumes[volume].is_silent = true,
        |model, volume| model.volumes[volume].is_uncopyable = true,
        |model, _| model.set_up(4, false),
    ];
    for breakage in breakages {
        let mut model = with_a_spare(&[]);
        model.add_node(4, 1);
        let stuck = [0; 2].map(|_| model.add([0, 4, 2].map(shard), 100));
        let other = model.add(FIRST_THREE.map(shard), 100);
        (model.node(0).mode, model.node(1).mode) = (Mode::Removing, Mode::Draining);
        for volume in stuck {
            model.run_until(|model| model.is_on(volume, 3));
            breakage(&mut model, volume);
        }
        model.run(90);
        assert!(model.is_whole(other) && model.is_on(other, 3));
        assert!(!model.is_vacated(0) && !model.planner.is_busy());
    }
}

#[test]
fn no_more_are_copied_to_a_shard_than_it_has_slots_however_long_they_take() {
    let mut model = with_a_spare(&[2000; 5]);
    model.node(3).capacity = 100_000;
    model.set_up(0, false);
    model.run(110);
    assert_eq!(model.started.len(), POLICY.copies_per_shard);
}

#[test]
fn empty_replicas_share_slots_and_let_no_more_large_ones_in() {
    let sizes = Vec::from_iter((0..600).map(|at| if at % 100 == 99 { 2000 } else { 0 }));
    let mut model = with_a_spare(&sizes);
    model.node(3).capacity = 100_000;
    model.set_up(0, false);
    model.run(POLICY.grace.as_secs() + 15);
    assert!((0..199).filter(|&at| model.is_whole(at)).count() > 150);
    for _ in 0..400 {
        model.run(1);
        let large = model.volumes.iter().filter(|it| it.bytes > 0 && it.moving.is_some());
        assert!(large.count() <= POLICY.copies_per_shard);
    }
    assert!(all_are_whole(&model));
}

#[test]
fn a_stuck_move_and_a_degraded_volume_stop_no_balancing() {
    let mut model = with_a_spare(&[100; 6]);
    model.add_node(4, 1);
    model.add_node(5, 2);
    let stuck = model.add([3, 4, 5].map(shard), 10);
    model.volumes[stuck].is_uncopyable = true;
    model.set_up(4, false);
    model.run(300);
    assert!(model.volumes[stuck].moving.is_some());
    assert!(model.used(0) <= 400, "{:?}", model.started);
}

#[test]
fn a_move_whose_destination_fills_up_or_dies_goes_back() {
    let failures: [fn(&mut Model); 2] =
        [|model| model.node(3).ballast = 1000, |model| model.set_up(3, false)];
    for failure in failures {
        let mut model = with_a_spare(&[300, 300]);
        model.run_until(|model| model.used(3) > 0);
        failure(&mut model);
        model.run(200);
        assert!(all_are_whole(&model) && model.started.len() == 2 && model.used(0) == 600);
        assert!(model.volumes.iter().all(|volume| volume.moving.is_none()));
    }
}

#[test]
fn a_rebuild_whose_destination_fills_up_goes_on_elsewhere() {
    let mut model = with_a_spare(&[300]);
    model.set_up(0, false);
    model.run(25);
    model.add_node(6, 0);
    model.node(3).ballast = 1000 - model.used(3);
    model.run(30);
    assert!(model.is_whole(0) && model.is_on(0, 6));
}

#[test]
fn a_volume_larger_than_a_shards_share_moves_and_none_moves_within_a_pool() {
    let mut model = with_a_spare(&[460, 460]);
    [0, 3].into_iter().for_each(|node| model.node(node).shards = 8);
    model.run(300);
    assert_eq!((model.started.len(), model.used(0), model.used(3)), (1, 460, 460));
}

#[test]
fn retiring_shards_give_even_a_large_replica_to_the_shard_that_stays() {
    let mut model = Model::new(3, 3);
    model.node(0).shards = 8;
    for (index, bytes) in [(3, 400), (7, 10)] {
        model.add([ShardId { index, ..shard(0) }, shard(1), shard(2)], bytes);
    }
    model.node(0).retiring = 7;
    model.run(100);
    assert!(all_are_whole(&model));
    assert!(model.volumes.iter().all(|volume| volume.placement.shards.contains(&shard(0))));
    assert_eq!(causes(&model), [Cause::Removed; 2]);
}

#[test]
fn replicas_that_share_a_rack_spread_out_once_there_is_a_third_and_then_no_page_is_read() {
    let mut model = Model::new(3, 2);
    for _ in 0..70 {
        model.add(FIRST_THREE.map(shard), 1);
    }
    model.run(100);
    model.add_node(3, 2);
    model.run(400);
    assert!(model.volumes.iter().all(|volume| volume.placement.is_in_three_racks()));
    assert_eq!(causes(&model), [Cause::Crowded; 70]);
    let cluster = model.cluster();
    assert_eq!(model.planner.observe(model.now, cluster, []), []);
}

#[test]
fn a_round_among_a_thousand_nodes_reads_few_pages_and_each_shard_has_its_turn() {
    let node = |id: u64| {
        let load = Load { room: Account::new(1000, 0), ..Load::default() };
        let away = id.is_multiple_of(3).then_some(POLICY.grace);
        let shards = vec![ShardState { load, away, ..ShardState::default() }; 8];
        NodeState {
            id: NodeId(id),
            zone: Default::default(),
            rack: format!("r{}", id % 3),
            mode: Mode::Active,
            shards,
        }
    };
    let (mut planner, mut read) = (Planner::new(POLICY), BTreeSet::new());
    let lost = 333 * 8_usize;
    for round in 0..lost.div_ceil(PAGES_MAX) as u64 {
        let cluster = Cluster::new(POLICY, (0..999).map(node).collect(), Duration::ZERO, round);
        let pages = planner.observe(Time(round), cluster, []);
        assert_eq!(pages.len(), PAGES_MAX);
        for page in pages {
            read.insert(page.shard);
            let rows: Vec<_> =
                (0..64).map(|id| (VolumeId(id), [page.shard, shard(1), shard(2)])).collect();
            assert_eq!(planner.pick(page, &rows), []);
        }
    }
    assert_eq!(read.len(), lost);
}

/// A fleet that is about half full, and then loses, removes, fills and gains nodes at random.
fn troubled_fleet(seed: u64) -> Model {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let (nodes, racks) = (random.random_range(4..14), random.random_range(1..6));
    let mut model = Model::new(nodes, racks);
    let mut sites = Vec::new();
    for (&id, node) in &mut model.nodes {
        (node.shards, node.capacity) =
            (1 << random.random_range(0..3), 800 * random.random_range(1..4));
        sites.push(Site { node: NodeId(id), domain: node.rack.to_string(), shards: node.shards });
    }
    let mut placer = Placer::new(&sites, seed);
    for (shard, _) in model.cluster().shards() {
        placer.set_load(shard, Load { up: true, room: Account::new(1, 0), ..Load::default() });
    }
    for _ in 0..nodes * 3 {
        model.add(placer.place().unwrap(), random.random_range(1..120));
    }
    for newcomer in nodes..nodes + 6 {
        let id = random.random_range(0..nodes);
        match random.random_range(0..6) {
            0 => model.set_up(id, false),
            1 => model.set_up(id, true),
            2 => model.node(id).mode = Mode::Removing,
            3 => model.add_node(newcomer, random.random_range(0..racks + 1)),
            4 => model.planner = Planner::new(POLICY),
            _ => {
                // It is full, and has missed the latest writes.
                let on_it = model.volumes.iter_mut().flat_map(|volume| &mut volume.members);
                on_it.filter(|(it, _)| it.node.0 == id).for_each(|(_, has)| *has = *has * 3 / 4);
                let room = model.nodes[&id].capacity.saturating_sub(model.used(id));
                model.node(id).ballast += room;
            }
        }
        model.run(random.random_range(0..40));
    }
    model
}

#[test]
fn random_fleets_come_to_rest_with_every_volume_healed_or_reported() {
    // The last few once found bugs.
    for seed in (0..100).chain([795, 1106, 1264, 1717, 2228]) {
        let mut model = troubled_fleet(seed);
        model.run(700);
        let started = model.started.len();
        model.run(100);
        assert_eq!(model.started[started..], [], "seed {seed}: it never rests");
        assert!(!model.planner.is_busy(), "seed {seed}");

        let cluster = model.cluster();
        for (at, volume) in model.volumes.iter().enumerate() {
            let moves = model.started.iter().filter(|it| it.0 == at).count();
            assert!(moves <= 8, "seed {seed}: volume {at} moved {moves} times");
            let is_current =
                |(&shard, &has): (&ShardId, &u64)| cluster.is_up(shard) && has == volume.bytes;
            match volume.members.iter().filter(|&member| is_current(member)).count() {
                0 | 1 => continue,
                2 => assert!(model.stranded(at).is_some(), "seed {seed}: volume {at} is forgotten"),
                _ => {}
            }
            // What stays on a full or leaving node has nowhere to go.
            let shards = volume.placement.shards;
            for shard in shards.into_iter().filter(|_| model.is_whole(at)) {
                let cause = match () {
                    () if cluster.is_removing(shard) => Cause::Removed,
                    () if cluster.is_full(shard) => Cause::Full,
                    () => continue,
                };
                let place = cluster.place(cause, shard, &shards, volume.bytes.into(), |_| true);
                assert_eq!(place, None, "seed {seed}: volume {at} stays on {shard}");
            }
        }
    }
}

#[test]
fn one_seed_gives_one_history() {
    let [a, b] = [7, 7].map(troubled_fleet);
    assert!(!a.started.is_empty() && a.started == b.started);
}

#[test]
fn a_move_is_finished_only_once_the_new_copies_are_whole_or_the_old_are_written_off() {
    use baton_proto::{DiskId, State};
    let state =
        State::new(1, FIRST_THREE.map(|it| (shard(it), baton_proto::RackId(it), DiskId(it))));
    let replicas = state.members.iter().map(|member| (*member, Condition::Current)).collect();
    let mut volume = Description {
        state,
        replicas,
        used_bytes: 0,
        unreadable_extents: 1,
        is_reshaped: true,
        are_copies_whole: false,
        is_fill_stalled: false,
        footprint_bytes: Default::default(),
        replaced_base_bytes: Default::default(),
        clones_on_base: Default::default(),
    };
    let moving = Move { from: vec![shard(3)], to: vec![shard(2)] };
    let decide = |it: &Description| {
        Planner::new(POLICY).decide(VolumeId(1), &it.state.placement, Some(&moving), it)
    };
    let finish = Decision::Finish { leftovers: vec![shard(3)] };
    assert_eq!(decide(&volume), Decision::Wait);
    assert_eq!(decide(&Description { are_copies_whole: true, ..volume.clone() }), finish);
    volume.state.written_off = Some(volume.state.placement.version);
    assert_eq!(decide(&volume), finish);
}
