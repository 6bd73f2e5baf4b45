//! Each story is told for several seeds, in a cluster that is never calm.

use baton_proto::planted::Bug;
use rand::RngExt;

use super::model::{CAPACITY, Model, NODES, RACKS, shard};
use crate::cluster::Mode;

type Story = fn(&mut Model) -> Result<(), String>;

macro_rules! require {
    ($holds:expr, $($why:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            return Err(format!($($why)*));
        }
    };
}

/// Also checks that it fails without damping.
#[track_caller]
fn tell(story: Story) {
    for seed in 0..3 {
        assert_eq!(story(&mut Model::new(seed)), Ok(()), "seed {seed}");
    }
    Bug::plant_in_thread(Some(Bug::UndampedBalancing));
    let undamped = story(&mut Model::new(0));
    Bug::plant_in_thread(None);
    assert!(undamped.is_err(), "the planted bug was missed");
}

/// Some node is asked for too much. Within 20 s none is, and later next to nothing moves.
fn settle(model: &mut Model) -> Result<(), String> {
    require!(model.worst_load() > 1.0, "no node is overloaded: {}", model.worst_load());
    model.run(20);
    require!(model.worst_load() < 1.0, "a node has {} of its capacity", model.worst_load());
    model.run(100);
    require!(!model.has_backlog(), "some VMs are still behind");
    let moved = model.transfers.len();
    model.run(200);
    let late = model.transfers.len() - moved;
    require!(late <= model.volumes.len() / 50, "{late} targets moved under a steady load");
    require!(model.returns == 0, "{} targets went back", model.returns);
    Ok(())
}

fn stay(model: &Model) -> Result<(), String> {
    require!(model.transfers.is_empty(), "{} targets moved", model.transfers.len());
    Ok(())
}

#[test]
fn targets_leave_nodes_that_are_half_as_fast() {
    tell(|model| {
        (0..NODES).step_by(7).for_each(|node| model.nodes[node].capacity /= 2.0);
        model.offer(0.7);
        settle(model)
    });
}

#[test]
fn nodes_that_got_no_busy_targets_take_them_from_those_that_did() {
    tell(|model| {
        for volume in &mut model.volumes {
            volume.nodes.sort_by_key(|node| node % RACKS < 2);
        }
        model.offer(0.8);
        settle(model)
    });
}

#[test]
fn a_node_that_has_few_requests_but_large_ones_is_relieved() {
    tell(|model| {
        model.offer(0.6);
        for volume in model.volumes.iter_mut().filter(|it| it.nodes[0] == 3) {
            (volume.iops, volume.request_bytes) = (volume.iops / 4.0, 192.0 * 1024.0);
        }
        settle(model)
    });
}

#[test]
fn targets_follow_a_load_that_shifts() {
    tell(|model| {
        model.offer(0.6);
        for node in [2, 11, 23] {
            let ids = 0..model.volumes.len();
            let hot: Vec<_> = ids.filter(|&it| model.volumes[it].nodes[0] == node).collect();
            hot.iter().for_each(|&it| model.volumes[it].iops *= 2.5);
            settle(model)?;
            hot.iter().for_each(|&it| model.volumes[it].iops /= 2.5);
        }
        Ok(())
    });
}

#[test]
fn a_lost_rack_stops_nothing_and_gets_none_of_its_targets_back() {
    tell(|model| {
        model.nodes[1].capacity *= 0.7;
        (0..NODES).step_by(RACKS).for_each(|node| model.lose(node));
        model.offer(0.78);
        settle(model)?;
        model.nodes.iter_mut().for_each(|node| node.is_up = true);
        model.run(60);
        require!(model.returns == 0, "{} targets went back", model.returns);
        Ok(())
    });
}

/// As on rented machines, where all delays are long and erratic, and no node is far slower than the rest.
#[test]
fn the_busiest_targets_leave_nodes_whose_cores_are_stolen_and_noise_moves_few_others() {
    tell(|model| {
        model.offer(0.4);
        model.noise = 2.0;
        model.nodes.iter_mut().for_each(|node| node.extra_us = 5000.0);
        let stolen = [4, 13, 21];
        stolen.iter().for_each(|&node| model.nodes[node].extra_us = 17_000.0);
        model.run(20);
        let left = model.volumes[..5 * NODES].iter().filter(|it| stolen.contains(&it.nodes[0]));
        let left = left.filter(|it| !it.nodes.iter().all(|node| stolen.contains(node)));
        require!(left.clone().count() == 0, "{} of their busiest are left", left.count());
        model.run(100);
        let others = model.transfers.iter().filter(|it| !stolen.map(shard).contains(&it.from));
        require!(
            others.clone().count() <= model.volumes.len() / 20,
            "{} others moved",
            others.count()
        );
        Ok(())
    });
}

#[test]
fn a_taker_that_turns_out_to_have_no_room_passes_targets_on_at_once() {
    let mut model = Model::new(0);
    model.offer(0.6);
    model.nodes[0].capacity /= 2.0;
    model.run(6);
    let taker = model.transfers[0].to;
    model.nodes[taker.node.0 as usize].extra_us = 50_000.0;
    model.run(2);
    assert!(model.transfers.iter().any(|it| it.from == taker));
}

#[test]
fn no_target_goes_to_a_node_that_is_drained_or_was_lately_sick() {
    let mut model = Model::new(0);
    model.offer(0.6);
    model.nodes[0].capacity /= 2.0;
    (1..NODES).step_by(RACKS).for_each(|node| model.nodes[node].mode = Mode::Draining);
    (3..NODES).step_by(RACKS).for_each(|node| model.nodes[node].is_unwell = true);
    // The model checks each transfer.
    model.run(30);
    assert!(model.transfers.iter().any(|it| it.from == shard(0)));
}

#[test]
fn an_even_load_moves_nothing_be_it_light_heavy_or_too_much() {
    tell(|model| {
        for share in [0.05, 0.3, 0.6, 2.0] {
            model.offer(share);
            model.run(100);
        }
        stay(model)
    });
}

/// T890.
#[test]
fn an_overload_of_all_moves_nothing_though_some_work_it_off_sooner() {
    tell(|model| {
        (0..NODES).step_by(7).for_each(|node| model.nodes[node].capacity *= 0.85);
        model.offer(2.0);
        model.run(10);
        model.offer(0.55);
        model.run(60);
        require!(!model.has_backlog(), "some VMs are still behind");
        stay(model)
    });
}

#[test]
fn a_glitch_and_the_rush_after_it_move_nothing() {
    tell(|model| {
        model.offer(0.25);
        for _ in 0..5 {
            model.run(20);
            model.nodes.iter_mut().for_each(|node| node.capacity = 1.0);
            model.run(3);
            model.nodes.iter_mut().for_each(|node| node.capacity = CAPACITY);
        }
        stay(model)
    });
}

/// T47, under load.
#[test]
fn a_shortage_that_goes_round_moves_nothing() {
    tell(|model| {
        model.offer(0.4);
        for rack in (0..RACKS).cycle().take(20) {
            let nodes = || (rack..NODES).step_by(RACKS);
            nodes().for_each(|node| model.nodes[node].extra_us = 50_000.0);
            model.run(5);
            nodes().for_each(|node| model.nodes[node].extra_us = 0.0);
            model.run(1);
        }
        stay(model)
    });
}

#[test]
fn one_volume_that_is_too_much_for_any_node_is_not_passed_around() {
    tell(|model| {
        model.offer(0.3);
        model.volumes[0].iops = CAPACITY / 3.0;
        model.run(200);
        require!(model.transfers.iter().all(|it| it.volume.0 != 0), "it has moved");
        Ok(())
    });
}

#[test]
fn no_target_goes_back_however_the_nodes_speeds_change() {
    tell(|model| {
        model.offer(0.6);
        for _ in 0..40 {
            let node = model.random.random_range(0..NODES);
            model.nodes[node].capacity = CAPACITY * model.random.random_range(0.4..1.5);
            let seconds = model.random.random_range(1..20);
            model.run(seconds);
        }
        require!(model.transfers.len() > 100, "only {} targets moved", model.transfers.len());
        require!(model.returns == 0, "{} targets went back", model.returns);
        Ok(())
    });
}
