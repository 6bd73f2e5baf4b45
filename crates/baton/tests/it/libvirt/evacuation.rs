//! `baton host evacuate`

use std::os::unix::process::CommandExt;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process_group};

use super::*;
use crate::encryption::{OPTIONS, make_luks};
use crate::harness::MIB;

const SECRET: &str = "ba701000-0000-4000-8000-00000000005e";

/// A guest that boots nothing, from an encrypted disk.
fn add_idle_guest(scene: &Scene, name: &str, hypervisors: [&Hypervisor; 2]) {
    let [key, xml] = ["key", "idle.xml"].map(|it| scene.guest.path(it));
    fs::write(&key, "a passphrase").unwrap();
    let export = &scene.cluster.api.vm(name, "h1", &[name], 16 * MIB).exports[name];
    make_luks(&format!(
        "qemu-img create --object secret,id=key,file={key} -f luks -o {OPTIONS} {export} 1M"
    ));
    fs::write(&xml, format!("<secret><uuid>{SECRET}</uuid></secret>")).unwrap();
    for hypervisor in hypervisors {
        hypervisor.virsh(&format!("secret-define {xml}")).ok();
        hypervisor.virsh(&format!("secret-set-value {SECRET} --file {key} --plain")).ok();
    }
    let disks =
        scene.cluster.baton(&format!("attachment show {name} --only libvirt --luks {SECRET}")).ok();
    let domain = format!(
        "<domain type='qemu'><name>{name}</name><memory unit='MiB'>16</memory>
         <os><type arch='x86_64'>hvm</type></os><devices>{disks}</devices></domain>"
    );
    fs::write(&xml, domain).unwrap();
    hypervisors[0].virsh(&format!("create {xml}")).ok();
}

#[test]
fn an_evacuation_that_is_interrupted_can_be_run_again_and_says_where_each_vm_is() {
    let (scene, h1, h2) = Scene::start();
    add_idle_guest(&scene, "web", [&h1, &h2]);
    scene.cluster.api.vm("without-domain", "h1", &["spare"], MIB);
    let evacuate = |options: &str, is_interrupted: bool| {
        let (uri, channel) =
            (h1.uri.replace("/h1/", "/{host}/"), scene.guest.path("{vm}.incoming"));
        let mut command = baton(&format!(
            "host evacuate h1 --to h2 --connect {uri} {options} --migrateuri unix://{channel}"
        ));
        let child = scene
            .set_environment(&mut command)
            .process_group(0)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        if is_interrupted {
            h1.wait_until_copying();
            kill_process_group(Pid::from_child(&child), Signal::INT).unwrap();
        }
        let output = child.wait_with_output().unwrap();
        let table = String::from_utf8(output.stdout).unwrap();
        let rows =
            table.lines().skip(1).map(|it| Vec::from_iter(it.split_whitespace().take(3)).join(" "));
        (output.status.code().unwrap(), Vec::from_iter(rows).join(", "))
    };
    scene.cluster.baton("host evacuate h1 --to h1").failed(2, "can't both");
    let stayed = "vm h1 h1, web h1 h1, without-domain h1 h1";
    assert_eq!(evacuate("--parallel 1 -- --bandwidth 1", true), (7, stayed.into()));
    let moved = "vm h1 h2, web h1 h2, without-domain h1 h1";
    assert_eq!(evacuate("-- --bandwidth 1000", false), (7, moved.into()));
    scene.cluster.baton("attachment delete without-domain").ok();
    assert_eq!(evacuate("--", false), (0, String::new()));

    scene.console.wait_for_more_records();
    h2.virsh(&format!("destroy {VM}")).ok();
    let attachment: Attachment = scene.cluster.api.get(&format!("attachments/{VM}")).ok();
    scene.guest.assert_intact(&attachment.exports, scene.console.synced());
}
