//! A guest that runs on files is moved into volumes.

mod definitions;

use baton_api::Volume;
use rustix::process::Signal;

use super::*;

/// The second disk ends within a block.
const DATA_BYTES: u64 = (256 << 20) + 512;

/// The guest is restarted on a qcow2 file and a raw one, with libvirt's defaults, and its volumes are deleted.
fn move_out(scene: &Scene, on: &Hypervisor) {
    let Scene { cluster, guest, .. } = scene;
    on.virsh(&format!("destroy {VM}")).ok();
    let exports = cluster.api.get(&format!("attachments/{VM}")).ok::<Attachment>().exports;
    let mut disks = String::new();
    for (volume, format, target) in [("root", "qcow2", "vda"), ("data", "raw", "vdb")] {
        let file = guest.path(&format!("{volume}.{format}"));
        // The image that was installed, since the guest counts its records from the first.
        run(&format!("qemu-img convert -f raw -O {format} {} {file}", guest.path(volume))).ok();
        disks += &format!(
            "<disk type='file' device='disk'><driver name='qemu' type='{format}'/><source file='{file}'/>
             <target dev='{target}' bus='virtio'/><serial>{volume}</serial></disk>"
        );
    }
    run(&format!("qemu-img resize -f raw {} {DATA_BYTES}", guest.path("data.raw"))).ok();
    cluster.api.delete(&format!("attachments/{VM}"));
    exports.keys().for_each(|it| drop(cluster.baton(&format!("volume delete {it}")).ok()));
    let mut domain = fs::read_to_string(guest.path("domain.xml")).unwrap();
    let old = domain.find("<disk").unwrap()..domain.rfind("</disk>").unwrap() + "</disk>".len();
    domain.replace_range(old, &disks);
    fs::write(guest.path("domain.xml"), domain).unwrap();
    fs::write(guest.path("console"), "").unwrap();
    on.virsh(&format!("undefine {VM}")).ok();
    on.virsh(&format!("define {}", guest.path("domain.xml"))).ok();
    on.virsh(&format!("start {VM}")).ok();
    scene.console.wait_for_more_records();
}

#[test]
fn a_writing_guest_is_moved_in_at_the_second_try_and_then_migrates() {
    let (scene, h1, h2) = Scene::start();
    move_out(&scene, &h1);
    let command = |options: &str| {
        let disks = "--disks vda=root,vdb=data";
        let mut command = baton(&format!("attachment move-in {VM} --host h1 {disks} {options}"));
        scene.set_environment(&mut command).env("LIBVIRT_DEFAULT_URI", &h1.uri);
        command
    };
    let volumes = || scene.cluster.api.get("volumes").ok::<Page<Volume>>().items;
    Ran::from(&mut command("")).failed(4, "--allow-pause");
    assert!(volumes().is_empty());

    let slow = Background::spawn(&mut command("--allow-pause --bandwidth 64K"));
    wait_until("a copy had begun", || {
        h1.virsh(&format!("dumpxml {VM}")).stdout.contains("<mirror")
    });
    scene.cluster.baton("snapshot create half root").failed(4, "root");
    assert!(!slow.end_with(Signal::INT).success());
    assert!(volumes().is_empty());
    scene.console.wait_for_more_records();

    (0..2).for_each(|_| drop(Ran::from(&mut command("")).ok()));
    assert!(volumes().iter().all(|it| !it.unfinished));
    assert_eq!(scene.cluster.api.volume("data").size_bytes, DATA_BYTES);
    for options in ["", "--inactive"] {
        let xml = h1.virsh(&format!("dumpxml {VM} {options}")).ok();
        let counts = ["error_policy='stop'", "protocol='nbd'", "<source file"]
            .map(|it| xml.matches(it).count());
        assert_eq!(counts, [2, 2, 0], "{xml}");
    }
    scene.console.wait_for_more_records();
    scene.migrate(&h1, &h2, "").ok();
    scene.assert_nothing_lost(&h2, &[MigrationState::Finished]);
}

/// L870. QEMU gets the order to switch, and libvirt does not know: as if that had died just then.
#[test]
fn a_switch_that_libvirt_has_missed_loses_nothing() {
    let (scene, h1, _h2) = Scene::start();
    move_out(&scene, &h1);
    let (bin, virsh) = (temporary_folder(), run("which virsh").ok());
    let (virsh, stand_in) = (virsh.trim(), bin.path().join("virsh"));
    let script = format!(
        r#"#!/bin/sh
        case "$*" in *--pivot*) ;; *) exec {virsh} "$@" ;; esac
        jobs() {{ {virsh} qemu-monitor-command {VM} query-jobs; }}
        order=$(jobs | jq -c '.return[] | select(.id | contains("vda")) | {{id}}')
        {virsh} qemu-monitor-command {VM} job-complete "$order"
        while jobs | grep -q vda; do sleep 0.05; done
        exit 1"#
    );
    fs::write(bin.path().join("script"), script).unwrap();
    run(&format!("install {}/script {}", bin.path().display(), stand_in.display())).ok();
    let move_in = |path: &str| {
        let options = "--host h1 --disks vda=root,vdb=data --allow-pause";
        let mut command = baton(&format!("attachment move-in {VM} {options}"));
        scene.set_environment(&mut command).env("LIBVIRT_DEFAULT_URI", &h1.uri);
        Ran::from(command.env("PATH", format!("{path}:{}", env::var("PATH").unwrap())))
    };
    for path in [bin.path().to_str().unwrap(), "/usr/bin"] {
        move_in(path).failed(7, "libvirt has missed that switch");
    }
    scene.console.wait_for_more_records();
    h1.virsh(&format!("destroy {VM}")).ok();

    let exports = scene.cluster.api.get(&format!("attachments/{VM}")).ok::<Attachment>().exports;
    assert_eq!(Vec::from_iter(exports.keys()), ["root"]);
    let next_boot = h1.virsh(&format!("dumpxml {VM}")).ok();
    assert!(next_boot.contains("name='root'") && !next_boot.contains("root.qcow2"), "{next_boot}");
    let mut disks = exports;
    disks.insert("data".into(), scene.guest.path("data.raw"));
    scene.guest.assert_intact(&disks, scene.console.synced());
}
