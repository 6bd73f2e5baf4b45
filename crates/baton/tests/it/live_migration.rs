//! A Linux guest under stock QEMU, with the disk options that the command line prints.

use baton_api::{Attachment, Migration, MigrationState};

use crate::guest::{Guest, Qemu, VM};
use crate::harness::{TestCluster, wait_until};

struct Scene {
    guest: Guest,
    cluster: TestCluster,
}

impl Scene {
    /// The guest is writing on `h1`.
    fn start() -> (Self, Qemu) {
        let cluster = TestCluster::start();
        let guest = Guest::install(&cluster);
        let disks = cluster.baton(&format!("attachment show {VM} --only qemu")).ok();
        let qemu = Qemu::boot(&guest, &disks);
        qemu.console.wait_for_more_records();
        (Self { guest, cluster }, qemu)
    }

    /// Returns the destination, while the source is copying its memory there.
    fn begin(&self, migration: &str, source: &mut Qemu, to: &str) -> Qemu {
        self.cluster.api.begin(migration, VM, to);
        let disks = self.cluster.baton(&format!("migration show {migration} --only qemu")).ok();
        let destination = Qemu::receive(&self.guest, migration, &disks);
        source.start_copying_to(&destination);
        destination
    }

    fn state(&self, migration: &str) -> MigrationState {
        self.cluster.api.get(&format!("migrations/{migration}")).ok::<Migration>().state
    }

    /// The guest's own first write must make the switch: nobody asks for it.
    fn finish(&self, migration: &str, source: Qemu, destination: &Qemu) {
        destination.console.wait_for_more_records();
        assert_eq!(self.state(migration), MigrationState::Switched);
        source.quit();
        self.cluster.api.step(migration, "finish").ok::<Migration>();
        destination.console.wait_for_more_records();
    }

    fn kill_target(&self, volume: &str) -> String {
        let target = self.cluster.api.volume(volume).target.unwrap();
        self.cluster.process(&target).kill().unwrap();
        target
    }

    fn assert_nothing_lost(self, qemu: Qemu, host: &str) {
        let synced = qemu.cut_power();
        let attachment: Attachment = self.cluster.api.get(&format!("attachments/{VM}")).ok();
        assert_eq!(attachment.host, host);
        self.guest.assert_intact(&attachment.exports, synced);
    }
}

#[test]
fn a_guest_moves_there_and_back_while_its_targets_are_killed() {
    let (scene, mut first) = Scene::start();

    // The lead volume loses its target while the source is still writing.
    let mut second = scene.begin("there", &mut first, "h2");
    let killed = scene.kill_target("root");
    first.console.wait_for_more_records();
    first.finish_copying();
    first.switch_over();
    scene.finish("there", first, &second);

    scene.cluster.revive(&killed);
    scene.cluster.api.wait_healthy("root");
    scene.cluster.api.wait_healthy("data");

    // It loses its target again in the blackout, so that the switch itself meets the failover.
    let third = scene.begin("back", &mut second, "h1");
    second.finish_copying();
    scene.kill_target("root");
    second.switch_over();
    scene.finish("back", second, &third);

    scene.assert_nothing_lost(third, "h1");
}

#[test]
fn a_migration_cancelled_at_the_last_moment_leaves_the_source_writing() {
    let (scene, mut source) = Scene::start();
    let _destination = scene.begin("cancelled", &mut source, "h2");
    source.finish_copying();
    source.cancel_migration();
    scene.cluster.api.step("cancelled", "abort").ok::<Migration>();

    source.console.wait_for_more_records();
    assert_eq!(scene.state("cancelled"), MigrationState::Aborted);
    scene.assert_nothing_lost(source, "h1");
}

#[test]
fn a_source_resumed_by_mistake_changes_nothing_on_disk() {
    let (scene, mut source) = Scene::start();
    let mut destination = scene.begin("move", &mut source, "h2");
    source.finish_copying();
    source.switch_over();
    destination.console.wait_for_more_records();

    destination.tell("stop");
    let exports = scene.cluster.api.get("migrations/move").ok::<Migration>().exports;
    let before = scene.guest.contents(&exports);
    source.tell("cont");
    wait_until("the source was refused", || source.status() == "io-error");
    assert!(scene.guest.contents(&exports) == before, "the source has written to a disk");

    destination.tell("cont");
    scene.finish("move", source, &destination);
    scene.assert_nothing_lost(destination, "h2");
}

#[test]
fn a_guest_does_not_notice_that_its_agent_is_killed_and_restarted() {
    let (scene, qemu) = Scene::start();
    for _ in 0..3 {
        scene.cluster.process("h1").kill().unwrap();
        scene.cluster.revive("h1");
        qemu.console.wait_for_more_records();
    }
    scene.assert_nothing_lost(qemu, "h1");
}
