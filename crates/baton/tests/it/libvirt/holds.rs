//! Migrations as Nova makes them: default settings, and a destination that starts by itself.

use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use baton_api::{Attachment, FrontEnd, Migration, MigrationState, socket_of};
use baton_nbd_client::Client;

use super::mishaps::{Relay, privileged, state};
use super::{Hypervisor, Scene};
use crate::guest::VM;
use crate::harness::{Ran, wait_until};

/// Begins the migration, and leaves the rest to libvirt. `edit` may change the destination's XML.
pub fn migrate(
    scene: &Scene,
    id: &str,
    [from, to]: [&Hypervisor; 2],
    options: &str,
    edit: impl FnOnce(String) -> String,
) -> Ran {
    let old = scene.cluster.api.get(&format!("attachments/{VM}")).ok::<Attachment>().exports;
    scene.cluster.baton(&format!("migration begin {id} --attachment {VM} --to {}", to.host)).ok();
    let new = migration(scene, id).exports;
    let mut xml = from.virsh(&format!("dumpxml --migratable {VM}")).ok();
    for (old, new) in old.values().zip(new.values()) {
        xml = xml.replace(socket_of(old).unwrap(), socket_of(new).unwrap());
    }
    let [file, channel] = ["xml", "incoming"].map(|it| scene.guest.path(&format!("{id}.{it}")));
    fs::write(&file, edit(xml)).unwrap();
    from.virsh(&format!(
        "migrate {VM} {} --live --p2p --persistent --undefinesource --xml {file} \
         --persistent-xml {file} --migrateuri unix://{channel} {options}",
        to.uri
    ))
}

fn migration(scene: &Scene, id: &str) -> Migration {
    scene.cluster.api.get(&format!("migrations/{id}")).ok()
}

/// L33.
#[test]
fn a_guest_that_runs_at_both_ends_loses_nothing_and_runs_on() {
    let (scene, h1, h2) = Scene::watched();
    let (relay, h2_afar) = Relay::before(&scene, &h2);
    relay.drops_finish.store(true, Ordering::SeqCst);
    // The stale copy may trip over what it reads, and must not say so on the true one's console.
    let apart = |xml: String| xml.replace(&scene.console.0, &scene.guest.path("stale"));
    let ran = migrate(&scene, "first", [&h1, &h2_afar], "", apart);
    assert!(ran.code != Some(0) && !relay.drops_finish.load(Ordering::SeqCst), "{ran:?}");
    assert!(state(&h2).starts_with("running"), "it does not run twice");
    scene.console.wait_for_more_records();
    assert_eq!(migration(&scene, "first").state, MigrationState::Open);
    h2.virsh(&format!("destroy {VM}"));
    scene.cluster.api.step("first", "abort").ok::<Migration>();
    scene.console.wait_for_more_records();

    migrate(&scene, "second", [&h1, &h2], "", |xml| xml).ok();
    scene.console.wait_for_more_records();
    assert_eq!(migration(&scene, "second").state, MigrationState::Switched);
    scene.cluster.api.step("second", "finish").ok::<Migration>();
    scene.assert_nothing_lost(&h2, &[MigrationState::Aborted, MigrationState::Finished]);
}

/// H104.
#[test]
fn a_guest_writes_after_it_has_left_a_neighbour_whose_xml_does_not_parse() {
    let (scene, h1, h2) = Scene::watched();
    let neighbour = "<domain type='qemu'><name>other</name><memory unit='MiB'>16</memory>
        <os><type arch='x86_64'>hvm</type></os>
        <metadata><app:owner xmlns:app='urn:app'><app:team xsi:nil='true'/></app:owner></metadata>
        </domain>";
    fs::write(scene.guest.path("other.xml"), neighbour).unwrap();
    h1.virsh(&format!("create {}", scene.guest.path("other.xml"))).ok();
    let once_written = |xml| {
        scene.console.wait_for_more_records();
        xml
    };
    migrate(&scene, "move", [&h1, &h2], "", once_written).ok();
    scene.console.wait_for_more_records();
    scene.cluster.api.step("move", "finish").ok::<Migration>();
    scene.assert_nothing_lost(&h2, &[MigrationState::Finished]);
}

/// T29.
#[test]
fn a_guest_writes_during_post_copy_with_no_controller() {
    let (scene, h1, h2) = Scene::watched();
    let h2 = privileged(&scene, h2);
    thread::scope(|scope| {
        let options = "--postcopy --bandwidth 1 --postcopy-bandwidth 1";
        let virsh = scope.spawn(|| migrate(&scene, "move", [&h1, &h2], options, |xml| xml));
        h1.wait_until_copying();
        scene.cluster.process("c1").kill().unwrap();
        h1.virsh(&format!("migrate-postcopy {VM}")).ok();
        wait_until("the guest ran on h2", || state(&h2).starts_with("running"));
        scene.console.wait_for_more_records();
        assert_eq!(state(&h2), "running (post-copy)");
        h1.virsh(&format!("migrate-setspeed {VM} 1000 --postcopy")).ok();
        virsh.join().unwrap().ok();
    });
    scene.cluster.revive("c1");
    scene.cluster.api.step("move", "finish").ok::<Migration>();
    scene.assert_nothing_lost(&h2, &[MigrationState::Finished]);
}

#[test]
fn the_end_of_a_guest_that_never_left_finishes_no_migration() {
    let (scene, h1, _h2) = Scene::watched();
    let baton = |words: &str| scene.cluster.baton(words);
    baton("volume create plugged --size 64M").ok();
    let source = baton("attachment connect nova plugged old --host h1").ok();
    // The agent must learn of a disk that comes later, too.
    let (disk, file) =
        (baton("attachment show nova --only libvirt").ok(), scene.guest.path("disk.xml"));
    fs::write(&file, disk.replace("vda", "sda").replace("virtio", "usb")).unwrap();
    h1.virsh(&format!("attach-device {VM} {file}")).ok();
    baton("attachment connect nova plugged new --host h2").ok();
    Client::connect(source.trim()).unwrap().write(0, &[1; 4096]).unwrap();
    h1.virsh(&format!("destroy {VM}")).ok();
    baton("attachment disconnect plugged old").failed(4, "has not migrated");
    // Nor does it once nobody remembers that guest.
    scene.cluster.process("h1").kill().unwrap();
    scene.cluster.revive("h1");
    baton("attachment disconnect plugged old").failed(4, "has not migrated");
    // Nor if the agent starts while libvirt has no socket.
    scene.cluster.process("h1").kill().unwrap();
    fs::remove_file(scene.runtime.path().join("libvirt")).unwrap();
    scene.cluster.revive("h1");
    baton("attachment disconnect plugged old").failed(4, "has not migrated");
    assert_eq!(scene.cluster.api.volume("plugged").owner.as_deref(), Some("h1"));
}

/// T45. To the agent, it is as if libvirt had restarted.
#[test]
fn a_guest_writes_though_libvirt_forgot_it_while_its_agent_had_no_connection() {
    leave_unwatched(Hypervisor::hooked);
}

#[test]
fn so_does_one_whose_libvirt_has_no_hook() {
    baton_known_bug::known_bug!("H963" fails with "its writes are still held");
    leave_unwatched(Hypervisor::start);
}

fn leave_unwatched(start: fn(&super::Guest, &'static str, u8) -> Hypervisor) {
    let (scene, h1, h2) = Scene::on(start, FrontEnd::Nbd);
    let folder = scene.runtime.path().join("libvirt");
    fs::create_dir(&folder).unwrap();
    let listener = UnixListener::bind(folder.join("libvirt-sock")).unwrap();
    let agents = ["h1", "h2"].map(|_| listener.accept().unwrap().0);
    for agent in &agents {
        let daemon = UnixStream::connect(scene.guest.path("h1/libvirt/libvirt-sock")).unwrap();
        for ends in [[agent, &daemon], [&daemon, agent]] {
            let [mut from, mut to] = ends.map(|it| it.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
        }
    }
    scene.wait_until_watched();
    let unwatched = |xml| {
        fs::remove_dir_all(&folder).unwrap();
        agents.iter().for_each(|it| it.shutdown(Shutdown::Both).unwrap());
        scene.console.wait_for_more_records();
        xml
    };
    migrate(&scene, "move", [&h1, &h2], "", unwatched).ok();
    scene.show_libvirt();
    let resumed = Instant::now();
    wait_until("the disks switched", || {
        assert!(resumed.elapsed() < Duration::from_secs(10), "its writes are still held");
        migration(&scene, "move").state == MigrationState::Switched
    });
}

/// T45's other history. The agents never see libvirt, and have only its hook.
#[test]
fn the_hook_frees_no_stale_copy_when_a_guest_that_went_on_at_its_source_ends() {
    let (scene, h1, h2) = Scene::on(Hypervisor::hooked, FrontEnd::Nbd);
    let (relay, h2_afar) = Relay::before(&scene, &h2);
    relay.drops_finish.store(true, Ordering::SeqCst);
    let apart = |xml: String| xml.replace(&scene.console.0, &scene.guest.path("stale"));
    assert_ne!(migrate(&scene, "move", [&h1, &h2_afar], "", apart).code, Some(0));
    scene.console.wait_for_more_records();
    h1.virsh(&format!("destroy {VM}")).ok();
    assert!(state(&h2).starts_with("running"), "there is no stale copy");
    // The source is asked anew each second.
    thread::sleep(Duration::from_secs(3));
    assert!(migration(&scene, "move").held);
}
