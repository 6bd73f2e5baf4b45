use super::model::{Model, POLICY, shard};
use super::*;
use crate::cluster::Mode;

/// Nodes 0, 3 and 6 share a rack. Node 3 is empty, and may be given 870 bytes. The others are large.
fn with_a_small_spare() -> Model {
    let mut model = Model::new(4, 3);
    model.add_node(6, 0);
    [0, 1, 2, 6].into_iter().for_each(|node| model.node(node).capacity = 100_000);
    model.node(6).mode = Mode::Draining;
    model
}

fn add(model: &mut Model, node: u64, sizes: &[u64]) -> Vec<usize> {
    sizes.iter().map(|&bytes| model.add([node, 1, 2].map(shard), bytes)).collect()
}

#[test]
fn a_rebuild_or_a_removal_leaves_the_guests_room_through_restarts_of_the_planner() {
    let losses: [fn(&mut Model); 2] =
        [|model| model.set_up(0, false), |model| model.node(0).mode = Mode::Removing];
    for lose in losses {
        let mut model = with_a_small_spare();
        add(&mut model, 0, &[280; 5]);
        lose(&mut model);
        for _ in 0..50 {
            model.run(4);
            model.planner = Planner::new(POLICY);
        }
        assert_eq!((model.started.len(), model.used(3)), (3, 840));
    }
}

#[test]
fn a_rebuild_gives_way_to_a_guest_and_begins_again_as_soon_as_it_fits() {
    let mut model = with_a_small_spare();
    add(&mut model, 0, &[600]);
    model.set_up(0, false);
    model.run_until(|model| model.used(3) >= 200);
    model.node(3).ballast = 400;
    model.run(100);
    assert!(model.is_on(0, 0) && model.stranded(0).is_some());
    assert_eq!((model.started.len(), model.used(3)), (2, 400));
    model.node(3).ballast = 270;
    model.run(40);
    assert!(model.is_whole(0));
}

#[test]
fn no_more_copies_give_way_than_must() {
    let mut model = with_a_small_spare();
    add(&mut model, 0, &[400, 400]);
    model.set_up(0, false);
    model.run_until(|model| model.used(3) >= 200);
    model.node(3).ballast = 300;
    model.run(100);
    assert_eq!((model.started.len(), model.used(3)), (3, 700));
}

#[test]
fn room_that_is_freed_goes_to_volumes_with_two_copies_before_a_removal() {
    let mut model = with_a_small_spare();
    add(&mut model, 6, &[100; 8]);
    let degraded = add(&mut model, 0, &[280; 3]);
    model.node(3).ballast = 860;
    model.set_up(0, false);
    model.node(6).mode = Mode::Removing;
    model.run(60);
    // Their targets answer later than the others do.
    degraded.iter().for_each(|&volume| model.volumes[volume].is_silent = true);
    model.node(3).ballast = 0;
    model.run(3);
    degraded.iter().for_each(|&volume| model.volumes[volume].is_silent = false);
    model.run(200);
    assert!(degraded.iter().all(|&volume| model.is_whole(volume)));
}

#[test]
fn a_volume_that_fits_nowhere_keeps_no_room_from_a_removal() {
    let mut model = with_a_small_spare();
    add(&mut model, 6, &[100; 8]);
    add(&mut model, 0, &[2000]);
    model.set_up(0, false);
    model.run(30);
    model.node(6).mode = Mode::Removing;
    model.run(200);
    assert!(model.is_vacated(6));
}

#[test]
fn the_shortfall_is_just_what_ends_the_wait() {
    let mut model = with_a_small_spare();
    let volumes = add(&mut model, 0, &[200; 3]);
    model.node(3).ballast = 500;
    model.set_up(0, false);
    let need = Need { from: shard(0), shards: [0, 1, 2].map(shard), size: 200.into() };
    let shortfall = model.cluster().forecast().shortfall(volumes.iter().map(|&it| (it, need)));
    assert_eq!(
        (shortfall.waiting, shortfall.lacked_bytes),
        (vec![1, 2], [(NodeId(3), 230)].into())
    );
    for (freed, whole) in [(229, 2), (230, 3)] {
        model.node(3).ballast = 500 - freed;
        model.run(100);
        assert_eq!(volumes.iter().filter(|&&it| model.is_whole(it)).count(), whole);
    }
}

/// W461. A fault in every second keeps the cluster in its hold-down.
#[test]
fn a_filling_node_is_relieved_long_before_it_is_full_though_the_cluster_is_never_calm() {
    for volumes in [1, 10] {
        let mut model = with_a_small_spare();
        add(&mut model, 3, &vec![0; volumes]);
        for _ in 0..200 {
            model.unsettled = model.now;
            for volume in &mut model.volumes {
                let (before, more) = (volume.bytes, 10 / volumes as u64);
                volume.bytes += more;
                volume.members.values_mut().filter(|it| **it == before).for_each(|it| *it += more);
            }
            // The old replica of a volume that goes on growing needs room until the new one is whole.
            if model.started.is_empty() || volumes > 1 {
                assert!(model.used(3) < 800, "{volumes} volumes have {}", model.used(3));
            }
            model.run(1);
        }
        let causes = Vec::from_iter(model.started.iter().map(|&(_, cause, from, _)| (cause, from)));
        assert!(!causes.is_empty() && causes.iter().all(|it| *it == (Cause::Filling, shard(3))));
    }
}

/// W939.
#[test]
fn only_a_volume_that_cannot_be_written_is_rebuilt_within_the_grace_time() {
    let mut model = Model::new(5, 5);
    let [blocked, detached, served] =
        [[0, 1, 2], [0, 1, 2], [0, 2, 3]].map(|nodes| model.add(nodes.map(shard), 10));
    [blocked, served].into_iter().for_each(|it| model.volumes[it].is_attached = true);
    model.set_up(0, false);
    model.node(1).ballast = 980;
    model.run(POLICY.grace.as_secs() / 2);
    let is_rebuilt = |volume| !model.is_on(volume, 0);
    assert_eq!([blocked, detached, served].map(is_rebuilt), [true, false, false]);
}
