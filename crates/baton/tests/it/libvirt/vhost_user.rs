//! The same recipe, for a guest with vhost-user disks.

use super::mishaps::state;
use super::*;
use crate::vhost_user::kill_with_relay;

/// Runs the script, and `fault` while the guest's memory is being copied.
fn migrate_through(
    scene: &Scene,
    [from, to]: [&Hypervisor; 2],
    fault: impl FnOnce() + Send,
) -> Ran {
    thread::scope(|scope| {
        scope.spawn(|| {
            from.wait_until_copying();
            fault();
            from.virsh(&format!("migrate-setmaxdowntime {VM} 2000"));
            from.virsh(&format!("migrate-setspeed {VM} 4096"));
        });
        scene.migrate(from, to, "--bandwidth 8")
    })
}

/// Has QEMU copy all memory while the guest runs. Left alone, it would copy most of
/// so small a guest after stopping it, and need no log of the pages that the agent writes.
fn copy_ahead(scene: &Scene, from: &Hypervisor) {
    let job = || from.virsh(&format!("domjobinfo {VM}")).stdout;
    from.virsh(&format!("migrate-setmaxdowntime {VM} 1")).ok();
    assert!(job().contains("Iteration:"), "the migration is under way");
    from.virsh(&format!("migrate-setspeed {VM} 48")).ok();
    // It may end between two looks.
    wait_until("all memory was copied", || {
        !job().lines().any(|it| it.split_whitespace().eq(["Iteration:", "1"]))
    });
    scene.console.wait_for_memory_check();
}

/// One move in three has its source's agent crash or restart, and one has a long pre-copy with no fault.
fn move_about(moves: usize) {
    let (scene, h1, h2) = Scene::with(FrontEnd::VhostUserBlk);
    scene.console.wait_for("vdb is data, of 256 MiB");
    scene.cluster.baton("volume grow data --size 300M").ok();
    scene.console.wait_for("vdb is data, of 300 MiB");
    scene.console.wait_for_memory_check();
    let mut ends = [&h1, &h2];
    for number in 0..moves {
        let host = ends[0].host;
        let fault = || {
            scene.console.wait_for_more_records();
            match number % 9 {
                0 => scene.cluster.process(host).kill().unwrap(),
                3 => return drop(scene.cluster.hand_over(host).ok()),
                _ => kill_with_relay(&scene.cluster, host),
            }
            scene.cluster.revive(host);
            scene.console.wait_for_more_records();
        };
        match number % 3 {
            0 => migrate_through(&scene, ends, || {
                fault();
                copy_ahead(&scene, ends[0]);
            })
            .ok(),
            1 => migrate_through(&scene, ends, || copy_ahead(&scene, ends[0])).ok(),
            _ => scene.migrate(ends[0], ends[1], "--auto-converge").ok(),
        };
        scene.console.wait_for_memory_check();
        ends.reverse();
    }
    scene.assert_nothing_lost(ends[0], &vec![MigrationState::Finished; moves]);
}

#[test]
fn a_guest_grows_and_moves_there_and_back_through_a_crash_of_its_agent() {
    move_about(2);
}

#[test]
#[ignore = "it takes a quarter of an hour"]
fn a_guest_moves_a_hundred_times() {
    move_about(100);
}

#[test]
fn the_source_of_a_held_move_lets_go_when_its_guest_has_left() {
    let (scene, h1, h2) = Scene::with(FrontEnd::VhostUserBlk);
    scene.show_libvirt();
    holds::migrate(&scene, "held", [&h1, &h2], "--auto-converge", |xml| xml).ok();
    scene.console.wait_for_more_records();
    scene.cluster.api.step("held", "finish").ok::<Migration>();
    scene.assert_nothing_lost(&h2, &[MigrationState::Finished]);
}

#[test]
fn a_guest_that_has_moved_while_its_connections_were_lost_is_not_resumed() {
    let (scene, h1, h2) = Scene::with(FrontEnd::VhostUserBlk);
    scene.migrate(&h1, &h2, "--postcopy").failed(2, "post-copy");
    migrate_through(&scene, [&h1, &h2], || kill_with_relay(&scene.cluster, "h1"))
        .failed(3, "out of date");
    assert!(state(&h2).starts_with("paused"));

    // If it runs all the same, it writes nothing.
    h2.virsh(&format!("resume {VM}")).ok();
    wait_until("the agent refused it", || {
        scene.cluster.process("h2").log_tail().contains("out of date")
    });
    let open = scene.cluster.api.get("migrations").ok::<Page<Migration>>().items;
    assert_eq!(open[0].state, MigrationState::Open);
    h2.virsh(&format!("destroy {VM}")).ok();
    let exports = scene.cluster.api.step(&open[0].id, "finish").ok::<Migration>().exports;
    scene.guest.assert_intact(&exports, scene.console.synced());
}
