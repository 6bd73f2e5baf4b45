//! A Linux guest under stock QEMU, with the disk options that the command line prints.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use baton_api::{Attachment, Exports, Migration, MigrationState};
use serde_json::{Value, json};

use crate::guest::{Console, Guest, Qemu, VM};
use crate::harness::{TestCluster, run, wait_until};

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
fn a_guest_sees_its_disk_grow_and_does_not_notice_that_its_agent_is_killed_and_restarted() {
    let (scene, mut qemu) = Scene::start();
    let exports = scene.cluster.api.get(&format!("attachments/{VM}")).ok::<Attachment>().exports;
    let mut bystander = baton_nbd_client::Client::connect(&exports["data"]).unwrap();
    scene.cluster.baton(&format!("volume grow root --size 300M --qmp {}", qemu.spare_monitor)).ok();
    qemu.console.wait_for("vda is root, of 300 MiB");
    // The agent hangs up on QEMU unasked, and on no other client.
    scene.cluster.baton("volume grow data --size 300M").ok();
    let size = json!({ "node-name": "vdb", "size": 300 << 20 });
    wait_until("QEMU took the size", || qemu.try_to("block_resize", size.clone()).is_ok());
    qemu.console.wait_for("vdb is data, of 300 MiB");
    bystander.read(0, 512).unwrap();
    for _ in 0..3 {
        scene.cluster.process("h1").kill().unwrap();
        scene.cluster.revive("h1");
        qemu.console.wait_for_more_records();
    }
    scene.assert_nothing_lost(qemu, "h1");
}

#[test]
fn snapshots_of_a_guest_that_migrates_are_each_of_one_instant_and_can_be_backed_up() {
    const DISKS: [&str; 2] = ["root", "data"];
    let (scene, mut source) = Scene::start();
    let (api, guest) = (&scene.cluster.api, &scene.guest);
    let consoles = ["boot", "move"].map(|qemu| Console(guest.path(&format!("{qemu}.console"))));
    // Each comes with the last record that was synced before its call.
    let take = |name: String| {
        let synced = consoles.iter().map(Console::synced).max().unwrap();
        api.snapshot(&name, &DISKS);
        (name, synced)
    };

    let mut kept = vec![take("before".into())];
    let destination = scene.begin("move", &mut source, "h2");
    source.console.wait_for_more_records();
    kept.push(take("copying".into()));
    source.finish_copying();

    // They are taken back to back across the switch. Those next to the guest's return are kept.
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _end = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        scope.spawn(|| {
            let mut around = Vec::new();
            for number in (0..).take_while(|_| !is_over.load(Relaxed)) {
                let has_switched = api.volume("root").owner.as_deref() == Some("h2");
                around.push(take(format!("switching-{number}")));
                if !has_switched && around.len() > 2 {
                    api.delete(&format!("snapshots/{}", around.remove(0).0)).ok::<Value>();
                } else if around.len() == 6 {
                    break;
                }
            }
            kept.extend(around);
        });
        source.switch_over();
        destination.console.wait_for_more_records();
    });
    scene.finish("move", source, &destination);
    kept.push(take("after".into()));
    let synced = destination.cut_power();
    guest.assert_intact(&api.get(&format!("attachments/{VM}")).ok::<Attachment>().exports, synced);

    for (name, synced) in &kept {
        let clones = DISKS.map(|disk| api.clone_of(name, disk, &format!("{name}-{disk}")).name);
        let vm = json!({ "name": name, "host": "h1", "volumes": clones });
        let exports = api.post("attachments", vm).ok::<Attachment>().exports;
        let by_disk =
            DISKS.iter().zip(&clones).map(|(disk, it)| (disk.to_string(), exports[it].clone()));
        guest.assert_of_one_instant(&by_disk.collect::<Exports>(), *synced);
    }

    // The guest boots from the last clones, mounts them, and goes on.
    let clones = scene.cluster.baton("attachment show after --only qemu").ok();
    Qemu::boot_again(guest, &clones).console.wait_for_more_records();

    let folder = guest.path("backups");
    for options in ["before", "copying --since before", "after --since copying"] {
        scene.cluster.baton(&format!("snapshot backup {options} {folder} --host h1")).ok();
    }
    for (disk, snapshot) in api.export("after", "h2", None) {
        let import = format!("volume import restored-{disk} {folder}/{disk}@after.qcow2 --host h1");
        scene.cluster.baton(&import).ok();
        let volume = format!("restored-{disk}");
        let restored =
            &api.vm(&volume, "h1", &[&volume], api.volume(&disk).size_bytes).exports[&volume];
        run(&format!("qemu-img compare -f raw -F raw {snapshot} {restored}")).ok();
    }
}
