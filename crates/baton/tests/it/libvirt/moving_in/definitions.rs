//! What `move-in` does to a domain's definition, and what it refuses. These guests have no system to boot.

use super::*;
use crate::upgrade::standbys::Pair;

struct Host<'a> {
    cluster: &'a TestCluster,
    libvirt: Hypervisor,
    files: Guest,
    /// Of its domain `web`. Other tests' guests run beside it, and QEMU is found by this.
    uuid: String,
}

impl<'a> Host<'a> {
    fn start(cluster: &'a TestCluster) -> Self {
        let files = Guest::without_disks();
        let uuid = fs::read_to_string("/proc/sys/kernel/random/uuid").unwrap().trim().into();
        Self { cluster, libvirt: Hypervisor::start(&files, "h1", 1), files, uuid }
    }

    fn virsh(&self, words: &str) -> String {
        self.libvirt.virsh(words).ok()
    }

    /// A disk on the image of that name, which is made if need be.
    fn disk(&self, name: &str, target: &str) -> String {
        let (file, bus) = (self.files.path(name), if target == "sda" { "sata" } else { "virtio" });
        if !Path::new(&file).exists() {
            fs::write(&file, vec![1; 4 << 20]).unwrap();
        }
        format!(
            "<disk type='file' device='disk'><driver name='qemu' type='raw' error_policy='stop'/>
             <source file='{file}'/><target dev='{target}' bus='{bus}'/></disk>"
        )
    }

    fn define(&self, name: &str, disks: &str) {
        self.define_with(name, disks, "");
    }

    fn define_with(&self, name: &str, disks: &str, more: &str) {
        let uuid =
            if name == "web" { format!("<uuid>{}</uuid>", self.uuid) } else { String::new() };
        let domain = format!(
            "<domain type='qemu'><name>{name}</name>{uuid}<memory unit='MiB'>32</memory>
             <os><type arch='x86_64'>hvm</type></os><features><acpi/></features>
             <devices>{disks}</devices>{more}</domain>"
        );
        fs::write(self.files.path("domain.xml"), domain).unwrap();
        self.virsh(&format!("define {}", self.files.path("domain.xml")));
    }

    fn boot(&self, name: &str, disks: &str) {
        self.define(name, disks);
        self.virsh(&format!("start {name}"));
    }

    fn command(&self, words: &str) -> Command {
        let mut command = baton(&format!("attachment move-in --host h1 {words}"));
        command.args(["--connect", &self.libvirt.uri, "--api", &self.cluster.api()]);
        command.env("BATON_TOKEN", self.cluster.token());
        command
    }

    fn move_in(&self, words: &str) -> Ran {
        Ran::from(&mut self.command(words))
    }

    /// Moves `web` in with a virsh that runs `script` in place of each call that matches. `real` makes that call.
    fn move_in_with(&self, pattern: &str, script: &str) -> Ran {
        let (virsh, bin) = (run("which virsh").ok(), self.files.path("bin"));
        let virsh = virsh.trim();
        let script = format!(
            "#!/bin/sh\ncase \"$*\" in {pattern}) ;; *) exec {virsh} \"$@\" ;; esac\n{}",
            script.replace("real", &format!("{virsh} \"$@\"")).replace("VIRSH", virsh)
        );
        fs::write(self.files.path("script"), script).unwrap();
        run(&format!("install -D {} {bin}/virsh", self.files.path("script"))).ok();
        let mut command = self.command("web");
        command.env("PATH", format!("{bin}:{}", env::var("PATH").unwrap()));
        Ran::from(command.env("LIBVIRT_DEFAULT_URI", &self.libvirt.uri))
    }

    fn next_boot(&self) -> String {
        self.virsh("dumpxml web --inactive")
    }

    #[track_caller]
    fn assert_refused(&self, words: &str, mentions: &str) {
        let look = || (self.virsh("dumpxml web"), self.next_boot());
        let before = look();
        self.move_in(words).failed(4, mentions);
        assert_eq!(look(), before);
        assert_eq!(self.volumes(), [""; 0]);
    }

    fn volumes(&self) -> Vec<String> {
        let volumes = self.cluster.api.get("volumes").ok::<Page<Volume>>().items;
        volumes.into_iter().map(|it| it.name).collect()
    }
}

/// L914.
#[test]
fn a_disk_that_was_on_a_volume_already_keeps_its_format() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    let uri = &cluster.api.vm("web", "h1", &["data"], 64 << 20).exports["data"];
    let image = host.files.path("data.qcow2");
    run(&format!("qemu-img create -f qcow2 {image} 32M")).ok();
    run(&format!("qemu-img convert -n -f raw -O raw {image} {uri}")).ok();
    let data = cluster.baton("attachment show web --only libvirt").ok().replace("'raw'", "'qcow2'");
    host.boot("web", &(data + &host.disk("root.img", "vdb")));
    let first_disk = || {
        let xml = host.next_boot();
        xml[xml.find("<disk").unwrap()..xml.find("</disk>").unwrap()].to_owned()
    };
    let before = first_disk();
    host.move_in("web").ok();
    assert_eq!(first_disk(), before);
    assert!(before.contains("qcow2") && !host.next_boot().contains("root.img"));
}

/// L915. The first run is killed between its two switches, so the second must correct the definition, though
/// it then refuses to go on.
#[test]
fn disks_that_the_definition_has_renamed_are_found_by_their_sources() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    host.boot("web", &(host.disk("root.img", "sda") + &host.disk("data.img", "vda")));
    host.define("web", &(host.disk("root.img", "vda") + &host.disk("data.img", "vdb")));
    let source_of = |target: &str| {
        let list = host.virsh("domblklist web --inactive");
        list.lines().find_map(|it| Some(it.trim().strip_prefix(target)?.trim().to_owned())).unwrap()
    };
    assert_eq!(host.move_in_with("*--pivot*", "real; kill -9 $PPID").code, None);
    host.move_in("web").failed(4, "is being copied already");
    assert_eq!(["vda", "vdb"].map(source_of), ["web-sda".into(), host.files.path("data.img")]);

    host.virsh("blockjob web vda --abort");
    host.move_in("web --disks vda=data").ok();
    assert_eq!(["vda", "vdb"].map(source_of), ["web-sda", "data"]);
    assert!(!host.virsh("dumpxml web").contains("urn:baton"));
}

/// L915. libvirt itself corrects the definition only if the disk has the same target there.
#[test]
fn a_guest_that_stops_after_a_run_was_killed_at_its_switch_does_not_boot_on_its_old_disk() {
    for target in ["vdb", "vda"] {
        let cluster = TestCluster::start();
        let host = Host::start(&cluster);
        host.boot("web", &host.disk("root.img", "vda"));
        host.define("web", &host.disk("root.img", target));
        assert_eq!(host.move_in_with("*--pivot*", "real; kill -9 $PPID").code, None);
        host.virsh("destroy web");
        host.libvirt.virsh("start web").failed(1, "run-baton-attachment-move-in-again");
        if target == "vdb" {
            host.move_in("web").failed(4, "See which is newer");
            let (xml, volume) =
                (host.next_boot(), cluster.baton("attachment show web --only libvirt").ok());
            let guard = &xml[xml.find("<sysinfo").unwrap()..xml.find("<os>").unwrap()];
            host.define_with("web", &volume, guard);
        }
        host.move_in("web").failed(4, "is not running. Start it");
        host.virsh("start web");
        assert!(host.next_boot().contains("web-vda") && !host.next_boot().contains("root.img"));
    }
}

/// L915. libvirt goes on showing the copy, as it does if it is killed while it clears up after a switch.
#[test]
fn a_switch_is_found_though_libvirt_still_shows_its_copy() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    host.boot("web", &host.disk("root.img", "vda"));
    let (live, next) = (host.files.path("live.xml"), host.files.path("next.xml"));
    let script = format!(
        r#"case "$*" in
        *--pivot*) VIRSH dumpxml web >{live}; VIRSH dumpxml web --inactive >{next}
            real; VIRSH define {next}; exit 1 ;;
        *--inactive*) real ;;
        *) cat {live} || real ;;
        esac"#
    );
    host.move_in_with("*--pivot*|*dumpxml*", &script).failed(7, "has missed that switch");
    assert!(host.next_boot().contains("web-vda") && !host.next_boot().contains("root.img"));
}

/// L1182.
#[test]
fn a_leftover_volume_that_is_plugged_in_is_not_taken_for_a_switch() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    host.boot("web", &host.disk("root.img", "vda"));
    assert_eq!(host.move_in_with("*blockcopy*", "real; kill -9 $PPID").code, None);
    host.virsh("blockjob web vda --abort");
    let leftover = cluster.baton("attachment show web --only libvirt").ok();
    let leftover =
        leftover.replace("dev='vda'", "dev='vdb'").replace("</disk>", "<readonly/></disk>");
    fs::write(host.files.path("leftover.xml"), leftover).unwrap();
    host.virsh(&format!("attach-device web {} --live", host.files.path("leftover.xml")));

    let before = host.next_boot();
    host.move_in("web").failed(4, "If an earlier run has left it");
    assert_eq!(host.next_boot(), before);
    assert!(cluster.api.volume("web-vda").unfinished);
}

/// L1182.
#[test]
fn a_leftover_volume_that_is_plugged_in_its_old_disks_place_is_not_taken_for_a_switch() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    // A guest with no system can let go only of a SCSI disk.
    let on_scsi = |disk: String| disk.replace("dev='vda' bus='virtio'", "dev='sdb' bus='scsi'");
    host.boot(
        "web",
        &(on_scsi(host.disk("root.img", "vda")) + "<controller type='scsi' model='virtio-scsi'/>"),
    );
    assert_eq!(host.move_in_with("*--info*|*--pivot*", "kill -9 $PPID").code, None);
    host.virsh("blockjob web sdb --abort");
    host.virsh("detach-disk web sdb --live");
    let socket = &cluster.api.get("attachments/web").ok::<Attachment>().exports["web-sdb"];
    let leftover = format!(
        "<disk type='network' device='disk'><driver name='qemu' type='raw'/><target dev='sdb' bus='scsi'/>
         <source protocol='nbd' name='web-sdb'><host transport='unix' socket='{}'/></source></disk>",
        baton_api::socket_of(socket).unwrap()
    );
    fs::write(host.files.path("leftover.xml"), leftover).unwrap();
    host.virsh(&format!("attach-device web {} --live", host.files.path("leftover.xml")));

    host.move_in("web").failed(4, "or be half copied");
    assert!(host.next_boot().contains("root.img"));
}

/// L916.
#[test]
fn a_guest_is_not_saved_if_a_remote_source_or_a_file_in_qemus_arguments_has_gone() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    cluster.api.vm("remote", "h1", &["iso"], 4 << 20);
    let remote = cluster
        .baton("attachment show remote --only libvirt")
        .ok()
        .replace("</disk>", "<readonly/></disk>");
    let (root, file) = (
        host.disk("root.img", "vdb").replace("error_policy='stop'", ""),
        host.files.path("settings"),
    );
    fs::write(&file, "1").unwrap();
    let arguments = format!(
        "<q:commandline xmlns:q='http://libvirt.org/schemas/domain/qemu/1.0'>
         <q:arg value='-fw_cfg'/><q:arg value='name=opt/it,file={file}'/></q:commandline>"
    );
    host.define_with("web", &(remote + &root), &arguments);
    host.virsh("start web");
    fs::remove_file(&file).unwrap();
    host.move_in("web --allow-pause").failed(4, "settings is gone");
    fs::write(&file, "1").unwrap();

    // Its socket stays.
    cluster.process("h1").kill().unwrap();
    host.move_in("web --allow-pause").failed(4, "can't be opened again");
}

/// L915 and L916.
#[test]
fn a_guest_that_could_boot_on_its_old_disk_or_not_be_restored_is_refused_untouched() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    let (image, aside) = (host.files.path("root.img"), host.files.path("aside"));
    run(&format!("qemu-img create -f qcow2 {image} 4M")).ok();
    let root = host.disk("root.img", "vda").replace("'raw' error_policy='stop'", "'qcow2'");
    let cd = host.disk("cd.iso", "sda").replace("'disk'", "'cdrom'");
    host.boot("web", &(root.clone() + &cd));
    let refused = |mentions| host.assert_refused("web --allow-pause", mentions);

    host.define("web", &host.disk("copy.img", "vda"));
    refused("may be an older copy");
    host.define("web", &host.disk("root.img", "vda"));
    refused("in another format");
    host.define("web", &root);
    host.virsh("snapshot-create-as web monday");
    refused("snapshot monday");
    host.virsh("snapshot-delete web monday");

    fs::rename(host.files.path("cd.iso"), &aside).unwrap();
    refused("cd.iso is gone");
    fs::rename(&aside, host.files.path("cd.iso")).unwrap();
    fs::copy(&image, &aside).unwrap();
    fs::rename(&aside, &image).unwrap();
    refused("has taken the place of");
}

/// L916.
#[test]
fn a_guest_that_has_not_run_since_it_arrived_is_refused() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    let other = Hypervisor::start(&host.files, "h2", 2);
    host.define("web", &host.disk("root.img", "vda").replace("error_policy='stop'", ""));
    host.virsh("undefine web");
    other.virsh(&format!("create {}", host.files.path("domain.xml"))).ok();
    other.virsh("suspend web").ok();
    let (to, channel) = (&host.libvirt.uri, host.files.path("incoming"));
    let options = format!("--live --unsafe --persistent --migrateuri unix://{channel}");
    other.virsh(&format!("migrate web {to} {options}")).ok();
    host.assert_refused("web --allow-pause", "has not run since it was migrated");
    host.virsh("resume web");
    host.move_in("web --allow-pause").ok();
}

/// W932.
#[test]
fn a_name_that_is_another_domains_id_or_uuid_is_a_name() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    host.boot("web", &host.disk("root.img", "vda"));
    let id = host.virsh("domid web").trim().to_owned();
    host.move_in(&id).failed(1, "failed to get domain");
    for name in [&id, &host.uuid] {
        host.define(name, &host.disk(name, "vda"));
        host.assert_refused(name, "is not running");
    }
}

/// L1020. The first copy fails once it is in step.
#[test]
fn a_copy_that_ends_while_another_runs_leaves_no_volume() {
    let cluster = TestCluster::start();
    let host = Host::start(&cluster);
    host.boot("web", &(host.disk("root.img", "vda") + &host.disk("data.img", "vdb")));
    let ran = host.move_in_with("*blockcopy*vdb*", "VIRSH blockjob web vda --abort; real");
    assert_eq!(host.volumes(), [""; 0]);
    ran.failed(1, "the copy of vda has failed");
}

/// L908.
#[test]
fn a_half_copied_disk_is_not_snapshotted_at_version_20() {
    let pair = Pair::at_version_19();
    pair.upgrade();
    let (cluster, host) = (&pair.second, Host::start(&pair.second));
    fs::write(host.files.path("root.img"), vec![1; 32 << 20]).unwrap();
    host.boot("web", &host.disk("root.img", "vda"));
    let mut slow = Background::spawn(&mut host.command("web --bandwidth 64K"));
    wait_until("the copy had begun", || host.virsh("dumpxml web").contains("<mirror"));
    cluster.baton("snapshot create half web-vda").failed(4, "unfinished");
    host.virsh("blockjob web vda --bandwidth 1000");
    slow.wait_for_success();
    cluster.baton("snapshot create whole web-vda").ok();
    assert_the_guides_mirror_is_guarded(cluster);
}

/// L908.
#[test]
fn the_guides_mirror_is_not_snapshotted_until_it_is_finished() {
    assert_the_guides_mirror_is_guarded(&TestCluster::start());
}

fn assert_the_guides_mirror_is_guarded(cluster: &TestCluster) {
    cluster.baton("volume create db-root --size 1G --unfinished-for db").ok();
    cluster.baton("attachment create other --host h1 db-root").failed(4, "unfinished");
    cluster.baton("attachment create db --host h1 db-root").ok();
    cluster.baton("snapshot create early db-root").failed(4, "unfinished");
    cluster.baton("volume finish db-root").ok();
    cluster.baton("snapshot create late db-root").ok();
}
