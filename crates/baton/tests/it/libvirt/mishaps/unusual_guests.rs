//! The script and `volume grow`, with guests that are paused, changed since they booted, or wanted by both.

use std::process::Command;
use std::{fs, thread};

use baton_api::{Migration, MigrationState};

use super::{IDLE, attachment, boot_afresh, privileged, script_with_virsh, state};
use crate::guest::VM;
use crate::harness::{MIB, Ran, baton, run, wait_until};
use crate::libvirt::{Hypervisor, SCRIPT, Scene};

fn growth(scene: &Scene, on: &Hypervisor) -> Command {
    let mut command = baton(&format!("volume grow data --size 300M --domain {VM}"));
    scene.set_environment(&mut command).env("LIBVIRT_DEFAULT_URI", &on.uri);
    command
}

/// L250.
#[test]
fn a_migration_that_copies_storage_copies_an_overlay_on_a_volume() {
    let (scene, h1, h2) = Scene::start();
    boot_afresh(&scene, &h1, IDLE);
    let [file, source, destination] =
        ["local/top", "h1/local/top", "h2/local/top"].map(|it| scene.guest.path(it));
    let volume = &attachment(&scene).exports["data"];
    for overlay in [&source, &destination] {
        run(&format!("qemu-img create -f qcow2 -F raw -b {volume} {overlay}")).ok();
    }
    let in_overlay = |path: &str, order: &str| {
        let image = format!(r#"json:{{"driver":"qcow2","backing":null,"file.filename":"{path}"}}"#);
        Ran::from(Command::new("qemu-io").args([&image, "-c", order])).ok()
    };
    in_overlay(&source, "write -P 77 8M 1M");
    h1.virsh(&format!(
        "snapshot-create-as {VM} --disk-only --no-metadata --reuse-external \
         --diskspec vda,snapshot=no --diskspec vdb,snapshot=external,file={file}"
    ))
    .ok();

    let channel = scene.guest.path("disks.incoming");
    let copy = format!("--unsafe --copy-storage-inc --disks-uri unix://{channel}");
    scene.migrate(&h1, &h2, &copy).ok();
    h2.virsh(&format!("destroy {VM}")).ok();
    in_overlay(&destination, "read -P 77 8M 1M");
}

/// H330, H331 and H336.
#[test]
fn a_paused_guest_moves_once_and_is_then_neither_grown_nor_moved_until_it_has_run() {
    let (scene, h1, h2) = Scene::start();
    for order in ["suspend", "managedsave", "start"] {
        h1.virsh(&format!("{order} {VM}")).ok();
    }
    scene.migrate(&h1, &h2, "").ok();

    Ran::from(&mut growth(&scene, &h2)).failed(4, "has not run since");
    scene.migrate(&h2, &h1, "").failed(1, "has not run since");
    for order in ["resume", "suspend"] {
        h2.virsh(&format!("{order} {VM}")).ok();
    }
    Ran::from(&mut growth(&scene, &h2)).ok();
    scene.migrate(&h2, &h1, "").ok();
    h1.virsh(&format!("resume {VM}")).ok();
    scene.assert_nothing_lost(&h1, &[MigrationState::Finished; 2]);
}

/// H335 and W310.
#[test]
fn a_guest_moves_with_a_disk_that_its_definition_lacks_but_not_with_one_that_would_be_swapped() {
    let (scene, h1, h2) = Scene::start();
    let file = scene.guest.path("twin.xml");
    let old = format!("db.v{}", scene.cluster.api.volume("data").id + 1);
    let give = |order: &str, known_as: &str| {
        let disks = scene.cluster.baton("attachment show twin --only libvirt").ok();
        let domain = format!(
            "<domain type='qemu'><name>twin</name><uuid>ba701000-0000-4000-8000-000000000aaa</uuid>
             <memory unit='MiB'>16</memory><os><type arch='x86_64'>hvm</type></os>
             <devices>{disks}</devices></domain>"
        );
        fs::write(&file, domain.replace(&format!("'{old}'"), &format!("'{known_as}'"))).unwrap();
        h1.virsh(&format!("{order} {file}")).ok();
    };
    let mut script = Command::new(SCRIPT);
    scene.set_environment(&mut script).env("LIBVIRT_DEFAULT_URI", &h1.uri);
    let channel = format!("unix://{}", scene.guest.path("twin.incoming"));
    script.args(["twin", "h2", &h2.uri, "--migrateuri", &channel]);

    scene.cluster.api.vm("twin", "h1", &[&old], MIB);
    give("define", &old);
    scene.cluster.baton("volume create db --size 1M").ok();
    scene.cluster.baton("attachment add-disk twin db").ok();
    // This is how a guest looks once its volume has been salvaged, and the new one added to it.
    give("create", "db");
    Ran::from(&mut script).failed(1, "a salvaged volume");
    h1.virsh("destroy twin").ok();
    give("create", &old);
    Ran::from(&mut script).ok();
    for order in ["destroy", "start"] {
        h2.virsh(&format!("{order} twin")).ok();
    }
}

/// H332. Each command's `virsh` holds it where the other is to overtake it.
#[test]
fn a_growth_and_a_move_that_start_together_take_turns() {
    let (scene, h1, h2) = Scene::start();
    let begin = format!("baton migration begin m --attachment {VM} --to h2 >/dev/null");
    let line = format!("[[ $* != *object-add* ]] || {begin}");
    Ran::from(&mut script_with_virsh(&scene, growth(&scene, &h1), &line))
        .failed(4, "has begun to migrate");
    scene.cluster.api.step("m", "abort").ok::<Migration>();

    let [growing, seen, resumed] = ["growing", "seen", "resumed"].map(|it| scene.guest.path(it));
    let line = format!(
        "case $* in
         *block_resize*) : >{growing}; until [[ -e {seen} ]] || ((SECONDS > 60)); do sleep 0.05; done ;;
         resume*) : >{resumed} ;;
         esac"
    );
    let mut growth = script_with_virsh(&scene, growth(&scene, &h1), &line);
    let line = format!(
        "case $* in
         *qom-list*) : >{seen} ;;
         migrate*) [[ -e {resumed} ]] || {{ echo 'the growth is overtaken' | tee {seen} >&2; exit 1; }} ;;
         esac"
    );
    let mut script = script_with_virsh(&scene, scene.script(&h1, &h2, ""), &line);
    thread::scope(|scope| {
        scope.spawn(move || Ran::from(&mut growth).ok());
        wait_until("the growth was at work", || fs::exists(&growing).unwrap());
        Ran::from(&mut script).ok();
    });
    scene.console.wait_for("vdb is data, of 300 MiB");
    scene.assert_nothing_lost(&h2, &[MigrationState::Aborted, MigrationState::Finished]);
}

/// H333 and H342.
#[test]
fn a_guest_runs_on_arrival_though_that_agent_has_restarted_and_its_source_hangs() {
    let (scene, h1, h2) = Scene::start();
    let [sent, waited] = ["sent", "waited"].map(|it| scene.guest.path(it));
    let line = format!(
        "[[ $1 != migrate ]] || : >{sent}
         if [[ $1 == list && -e {sent} ]]; then read -t 60 <> <(:); : >{waited}; fi"
    );
    let mut script = script_with_virsh(&scene, scene.script(&h1, &h2, "--bandwidth 1"), &line);
    thread::scope(|scope| {
        scope.spawn(move || Ran::from(&mut script).ok());
        h1.wait_until_copying();
        scene.cluster.kill_with_holder("h2");
        scene.cluster.revive("h2");
        h1.virsh(&format!("migrate-setspeed {VM} 1000")).ok();
    });
    scene.assert_nothing_lost(&h2, &[MigrationState::Finished]);
    assert!(!fs::exists(waited).unwrap(), "the guest was paused for as long as its source hung");
}

/// H339.
#[test]
fn a_guest_whose_destination_ends_in_post_copy_is_called_lost() {
    let (scene, h1, h2) = Scene::start();
    let h2 = privileged(&scene, h2);
    thread::scope(|scope| {
        let options = "--postcopy --bandwidth 1 --postcopy-bandwidth 1";
        scope.spawn(|| scene.migrate(&h1, &h2, options).failed(3, "has ended on h2 in post-copy"));
        h1.wait_until_copying();
        h1.virsh(&format!("migrate-postcopy {VM}")).ok();
        wait_until("the guest ran on h2", || state(&h2).starts_with("running"));
        // The migration's own job may be the first to see that this has ended QEMU.
        let destroyed = h2.virsh(&format!("destroy {VM}"));
        if !destroyed.stderr.contains("domain is not running") {
            destroyed.ok();
        }
    });
}
