//! Taking the disks that users have: other formats, archives, old chains, and those of running VMs.

mod exactness;

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

use baton_api::{Attachment, Page, Volume};
use baton_nbd_client::Client;
use serde_json::json;
use tempfile::TempDir;

use crate::guest::{Guest, Qemu};
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{MIB, Ran, TestCluster, baton, noise, run, temporary_folder, wait_until};

/// A folder with `d.raw`, which has a hole, and an odd number of sectors.
struct Uploads {
    cluster: TestCluster,
    dir: TempDir,
}

impl Uploads {
    fn new() -> Self {
        let (cluster, dir) = (TestCluster::start(), temporary_folder());
        let disk = [noise(1, MIB as usize), vec![0; 4 * MIB as usize], noise(2, 3 * 512)];
        fs::write(dir.path().join("d.raw"), disk.concat()).unwrap();
        fs::create_dir(dir.path().join("tmp")).unwrap();
        Self { cluster, dir }
    }

    #[track_caller]
    fn shell(&self, script: &str) {
        let script = format!("umask 022; {script}");
        Ran::from(Command::new("sh").args(["-ec", &script]).current_dir(&self.dir)).ok();
    }

    fn patch(&self, file: &str, at: u64, bytes: &[u8]) {
        let file = fs::File::options().write(true).open(self.dir.path().join(file)).unwrap();
        file.write_all_at(bytes, at).unwrap();
    }

    fn import(&self, words: &str) -> Ran {
        let mut command = baton(&format!("volume import new --host h1 {words}"));
        command.env("BATON_API", self.cluster.api()).env("BATON_TOKEN", self.cluster.token());
        let ran = Ran::from(command.env("TMPDIR", "tmp").current_dir(&self.dir));
        assert_eq!(fs::read_dir(self.dir.path().join("tmp")).unwrap().count(), 0);
        ran
    }

    #[track_caller]
    fn assert_imports(&self, words: &str) {
        self.import(words).ok();
        let vm = json!({ "name": "vm", "host": "h1", "volumes": ["new"] });
        let uri = &self.cluster.api.post("attachments", vm).ok::<Attachment>().exports["new"];
        self.shell(&format!("qemu-img compare -f raw -F raw d.raw '{uri}'"));
        self.cluster.baton("attachment delete vm").ok();
        self.cluster.baton("volume delete new").ok();
    }
}

const KINDS: [(&str, &str); 6] = [
    ("d.vmdk", "vmdk"),
    ("stream.vmdk", "vmdk -o subformat=streamOptimized"),
    ("D.VHDX", "vhdx -o block_size=1M"),
    ("d.vhd", "vpc"),
    ("fixed.vhd", "vpc -o subformat=fixed,force_size=on"),
    ("d.vdi", "vdi"),
];

/// W453.
#[test]
fn an_ova_is_imported_only_if_its_disk_matches_its_manifest() {
    let uploads = Uploads::new();
    uploads.shell("echo '<Envelope/>' >d.ovf; cp d.raw 'vm (1).raw'");
    for manifest in [
        "sha256sum --tag d.ovf *\\).raw | sed 's/ (/(/; s/) =/)=/'",
        "sha1sum --tag *\\).raw | sed 's/$/\\r/; 1s/^/\\xef\\xbb\\xbf/'",
        "sha512sum --tag ./*\\).raw | sed 's/=.*/\\U&/'",
    ] {
        let pack = "tar -cf d.ova d.ovf *\\).raw d.mf";
        uploads.shell(&format!("cp d.raw *\\).raw; {manifest} >d.mf; {pack}"));
        uploads.assert_imports("d.ova");
        uploads.patch("vm (1).raw", 2 * MIB, &[1]);
        uploads.shell(pack);
        uploads.import("d.ova").failed(2, "does not match its manifest");
    }
    assert!(uploads.cluster.api.get("volumes").ok::<Page<Volume>>().items.is_empty());
}

#[test]
fn other_hypervisors_images_are_imported_bare_or_packed_but_not_if_they_are_cut_short() {
    let uploads = Uploads::new();
    for (file, format) in KINDS {
        uploads.shell(&format!("qemu-img convert -f raw -O {format} d.raw {file}"));
        uploads.assert_imports(file);
    }
    uploads.shell(
        "qemu-img convert -f raw -O qcow2 d.raw d.img; gzip -k d.img d.vdi stream.vmdk; xz -0 -k d.raw
         echo '<Envelope/>' >d.ovf; tar -cf d.ova d.ovf stream.vmdk; gzip -k d.ova
         tar -cf two.ova d.ovf d.vhd stream.vmdk.gz",
    );
    for words in ["d.vdi.gz", "d.raw.xz", "d.img.gz --format qcow2", "d.ova", "d.ova.gz"] {
        uploads.assert_imports(words);
    }
    uploads.import("two.ova").failed(2, "--disk");
    uploads.assert_imports("two.ova --disk stream.vmdk.gz");

    // Its last block is mostly padding, which is all that a first cut takes.
    uploads.shell("truncate --size=-600K D.VHDX");
    uploads.assert_imports("D.VHDX");
    for file in KINDS.map(|it| it.0).into_iter().chain(["d.vdi.gz", "d.raw.xz", "d.ova"]) {
        uploads.shell(&format!("truncate --size=-600K {file}"));
        assert_eq!(uploads.import(file).code, Some(2), "{file}");
    }
    assert_eq!(uploads.cluster.api.get("volumes").ok::<Page<Volume>>().items, []);
}

/// K1
#[test]
fn no_such_image_or_archive_leads_to_another_file() {
    let uploads = Uploads::new();
    uploads.shell(
        "qemu-img convert -f raw -O vmdk d.raw secret.vmdk; qemu-img convert -f raw -O vpc d.raw delta.vhd
         qemu-img create -f vmdk -F vmdk -b $PWD/secret.vmdk delta.vmdk
         qemu-img create -f qcow2 -F raw -b $PWD/d.raw delta.qcow2; gzip delta.qcow2
         qemu-img create -f vmdk -o subformat=monolithicFlat flat.vmdk 1M
         qemu-img create -f vmdk -o subformat=twoGbMaxExtentSparse split.vmdk 1M
         qemu-img create -f vmdk hollow.vmdk 1M; qemu-img create -f vdi delta.vdi 1M
         cp delta.vmdk short.vmdk; cp secret.vmdk shared.vmdk; chmod o+w shared.vmdk
         tar -cf delta.ova delta.vmdk; ln -s $PWD/secret.vmdk link.vmdk; tar -cf link.ova link.vmdk",
    );
    let extent = format!("RW 2048 FLAT \"{}/d.raw\" 0", uploads.dir.path().display());
    uploads.patch("hollow.vmdk", 12, &[0; 8]);
    uploads.patch("hollow.vmdk", 512, format!("CID=1\nparentCID=ffffffff\ncreateType=\"monolithicFlat\"\n# \"monolithicSparse\"\n{extent}\n\0").as_bytes());
    uploads.patch("short.vmdk", 36, &[0; 8]);
    uploads.patch("delta.vdi", 0x4c, &[4]);
    let footer = fs::metadata(uploads.dir.path().join("delta.vhd")).unwrap().len() - 512;
    uploads.patch("delta.vhd", footer + 63, &[4]);
    for name in ["delta", "flat", "split", "split-s001", "hollow", "short"] {
        uploads.import(&format!("{name}.vmdk")).failed(2, "names other files");
    }
    for file in ["delta.ova", "delta.vdi", "delta.vhd"] {
        uploads.import(file).failed(2, "names other files");
    }
    uploads.import("delta.qcow2.gz").failed(2, "not an earlier backup");
    uploads.import("link.ova").failed(2, "no plain file");
    uploads.import("shared.vmdk").failed(2, "another user can write");
    assert_eq!(uploads.cluster.api.get("volumes").ok::<Page<Volume>>().items, []);
}

/// The sample was written by the binary of commit f5624b6, after these changes to a volume of 8 MiB.
#[test]
fn a_chain_of_version_17_restores_with_each_link_as_a_snapshot() {
    const KIB: usize = 1024;
    let days = [
        ("monday", [(0..256, 1), (4096..4100, 2)]),
        ("tuesday", [(4..8, 3), (128..192, 0)]),
        ("wednesday", [(8188..8192, 4), (4096..4100, 0)]),
    ];
    let uploads = Uploads::new();
    let (api, samples) =
        (&uploads.cluster.api, concat!(env!("CARGO_MANIFEST_DIR"), "/../../samples"));
    uploads.shell(&format!("tar --no-same-owner -xf {samples}/backups/chain-17.tar.gz"));
    uploads.import("disk@wednesday.qcow2 --snapshots").ok();
    let mut expected = vec![0; 8 * MIB as usize];
    let contents = |uri: &str| Client::connect(uri).unwrap().read(0, 8 * MIB as u32).unwrap();
    for (day, changes) in days {
        for (kib, byte) in changes {
            expected[kib.start * KIB..kib.end * KIB].fill(byte);
        }
        assert!(
            contents(&api.export(&format!("new.{day}"), "h2", None)["new"]) == expected,
            "{day}"
        );
    }
    assert!(contents(&api.vm("vm", "h1", &["new"], 8 * MIB).exports["new"]) == expected);
}

/// The recipe of HYPERVISORS.md.
#[test]
fn a_running_guests_disks_are_mirrored_into_volumes() {
    const DISKS: [&str; 2] = ["root", "data"];
    // The guest is installed elsewhere, and runs from the images that this leaves.
    let (guest, cluster) = (Guest::install(&TestCluster::start()), TestCluster::start());
    let drive = |disk| format!("-drive file={},format=raw,if=virtio,id={disk} ", guest.path(disk));
    let mut qemu = Qemu::boot(&guest, &DISKS.map(drive).concat());
    qemu.console.wait_for_more_records();

    let exports = cluster.api.vm("vm", "h1", &DISKS, 256 * MIB).exports;
    for disk in DISKS {
        let (node, socket) = (format!("baton-{disk}"), baton_api::socket_of(&exports[disk]));
        let target = json!({
            "driver": "nbd", "node-name": node, "server": { "type": "unix", "path": socket },
            "export": disk, "reconnect-delay": 30, "discard": "unmap",
        });
        qemu.ask("blockdev-add", target);
        qemu.ask(
            "blockdev-mirror",
            json!({ "job-id": disk, "device": disk, "target": node, "sync": "full" }),
        );
    }
    let jobs = |qemu: &mut Qemu| qemu.tell("query-block-jobs").as_array().unwrap().clone();
    wait_until("both were ready", || {
        jobs(&mut qemu).iter().filter(|it| it["ready"] == true).count() == 2
    });
    for disk in DISKS {
        qemu.ask("job-complete", json!({ "id": disk }));
    }
    wait_until("both had ended", || jobs(&mut qemu).is_empty());
    run(&format!("truncate --size=0 {}", DISKS.map(|it| guest.path(it)).join(" "))).ok();
    qemu.console.wait_for_more_records();
    guest.assert_intact(&exports, qemu.cut_power());
}

/// W295. It is the first change that an import or a restore makes.
#[test]
fn a_creation_can_be_repeated_by_its_creator_alone_after_a_rebuild() {
    let cluster = TestCluster::start();
    let create = |creator: &str| {
        cluster.api.post("volumes", json!({ "name": "new", "size_bytes": MIB, "creator": creator }))
    };
    let made: Volume = create("unfinished-import-1").ok();
    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_eq!(create("unfinished-import-1").ok::<Volume>().id, made.id);
    assert_eq!(create("unfinished-import-2").status, 409);
}
