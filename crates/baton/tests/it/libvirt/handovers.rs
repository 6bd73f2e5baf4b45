//! Guests whose agents restart under them. This libvirt has QEMU fail a request if its connection ends (H302).

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use baton_api::{Migration, MigrationState};
use baton_nbd_client::Client;

use super::Scene;
use super::holds::migrate;
use super::mishaps::state;
use crate::harness::{GIB, noise, wait_until};

/// Runs `work` while both agents restart, again and again. It is given their count.
fn while_restarting(scene: &Scene, work: impl FnOnce(&dyn Fn() -> u64)) {
    let (is_over, restarts) = (AtomicBool::new(false), AtomicU64::new(0));
    thread::scope(|scope| {
        scope.spawn(|| {
            for host in ["h1", "h2"].iter().cycle().take_while(|_| !is_over.load(Relaxed)) {
                scene.cluster.hand_over(host).ok();
                restarts.fetch_add(1, Relaxed);
            }
        });
        let _stop = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        work(&|| restarts.load(Relaxed));
    });
}

/// Nobody calls `switch`, and libvirt forgets the guest as it leaves. So it writes again only if the
/// source's agent has missed no event.
#[test]
fn a_guest_runs_through_restarts_of_its_agents_amid_a_failover_and_a_held_migration() {
    let (scene, h1, h2) = Scene::watched();
    while_restarting(&scene, |restarts| {
        wait_until("the agents had restarted", || restarts() >= 4);
        let target = scene.cluster.api.volume("data").target.unwrap();
        scene.cluster.process(&target).kill().unwrap();
        scene.console.wait_for_more_records();
        migrate(&scene, "move", [&h1, &h2], "", |xml| xml).ok();
        scene.console.wait_for_more_records();
    });
    assert_eq!(state(&h2), "running (migrated)");
    scene.cluster.api.step("move", "finish").ok::<Migration>();
    scene.assert_nothing_lost(&h2, &[MigrationState::Finished]);
}

/// A client of each host that writes and reads back without a pause, and notes its longest wait.
fn probe(scene: &Scene, host: &str, longest_us: &AtomicU64, is_over: &AtomicBool) {
    let attached = scene.cluster.api.vm(host, host, &[host], GIB);
    let mut client = Client::connect(&attached.exports[host]).unwrap();
    for round in (0..).take_while(|_| !is_over.load(Relaxed)) {
        let (data, began) = (noise(round, 4096), Instant::now());
        client.write(round % 64 * 4096, &data).unwrap();
        let written = Instant::now();
        assert!(client.read(round % 64 * 4096, 4096).unwrap() == data);
        longest_us.fetch_max((written - began).max(written.elapsed()).as_micros() as u64, Relaxed);
    }
}

#[test]
#[ignore = "a measurement, which takes a minute and needs an idle machine"]
fn a_guest_runs_through_a_hundred_restarts() {
    let (scene, h1, h2) = Scene::watched();
    let (scene, longest_us, is_over) = (&scene, &AtomicU64::new(0), &AtomicBool::new(false));
    // Restarts the hosts in turn until `is_done`, and prints the longest wait around each restart.
    let measure = |phase: &str, hosts: &[&str], is_done: &dyn Fn(usize) -> bool| {
        let mut waits_ms = Vec::new();
        while !is_done(waits_ms.len()) {
            longest_us.store(0, Relaxed);
            hosts.get(waits_ms.len() % 2).inspect(|host| drop(scene.cluster.hand_over(host).ok()));
            thread::sleep(Duration::from_millis(250));
            waits_ms.push(longest_us.load(Relaxed) / 1000);
        }
        waits_ms.sort();
        println!("{phase}: {} times, in ms: {waits_ms:?}", waits_ms.len());
    };
    thread::scope(|scope| {
        let _stop = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        for host in ["h1", "h2"] {
            scope.spawn(move || probe(scene, host, longest_us, is_over));
        }
        scene.console.wait_for_more_records();
        let both = &["h1", "h2"];
        measure("no restart", &[], &|count| count == 30);
        measure("calm", both, &|count| count == 50);
        for _ in 0..5 {
            // A failover is slow for a moment after a node's return, with or without a restart.
            thread::sleep(Duration::from_secs(2));
            let target = scene.cluster.api.volume("data").target.unwrap();
            scene.cluster.process(&target).kill().unwrap();
            measure("failover", both, &|count| count == 4);
            scene.cluster.revive(&target);
            ["root", "data", "h1", "h2"]
                .into_iter()
                .for_each(|it| scene.cluster.api.wait_healthy(it));
        }
        let there =
            scope.spawn(|| migrate(scene, "there", [&h1, &h2], "--bandwidth 16", |it| it).ok());
        measure("migration", both, &|_| there.is_finished());
        scene.console.wait_for_more_records();
        scene.cluster.api.step("there", "finish").ok::<Migration>();

        // No agent watches the second hypervisor, so this hold lasts until the switch.
        migrate(scene, "back", [&h2, &h1], "", |xml| xml).ok();
        measure("hold", both, &|count| count == 20);
        assert!(scene.cluster.api.get("migrations/back").ok::<Migration>().held);
        scene.cluster.api.step("back", "finish").ok::<Migration>();
    });
    assert_eq!(state(&h1), "running (migrated)");
    scene.assert_nothing_lost(&h1, &[MigrationState::Finished; 2]);
}
