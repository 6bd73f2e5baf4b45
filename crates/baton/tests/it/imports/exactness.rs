//! An import or an export that exits with 0 has the disk's bytes, and its size.

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;

const SEED: u64 = 1;
const QCOW2_KINDS: [(&str, &str); 6] = [
    ("d.qcow2", "qcow2"),
    ("old.qcow2", "qcow2 -o compat=0.10"),
    ("small.qcow2", "qcow2 -o cluster_size=4k"),
    ("parts.qcow2", "qcow2 -o extended_l2=on"),
    ("zlib.qcow2", "qcow2 -c"),
    ("zstd.qcow2", "qcow2 -c -o compression_type=zstd"),
];

impl Uploads {
    /// Replaces `d.raw` with a disk of this size. It has holes, and data that compresses, up to its end.
    fn random_disk(&self, dice: &mut Pcg64Mcg, length: usize) -> Vec<u8> {
        let mut disk = Vec::from_iter(noise(dice.random(), length).into_iter().map(|it| it | 0xf0));
        for _ in 0..4 {
            let at = dice.random_range(0..length - 1);
            disk[at..dice.random_range(at..length).min(at + length / 4)].fill(0);
        }
        fs::write(self.dir.path().join("d.raw"), &disk).unwrap();
        disk
    }

    /// All of the volume that has been imported, which is then deleted.
    fn take_volume(&self) -> Vec<u8> {
        let vm = json!({ "name": "reader", "host": "h1", "volumes": ["new"] });
        let vm = self.cluster.api.post("attachments", vm).ok::<Attachment>();
        let bytes = contents(&vm.exports["new"]);
        self.cluster.baton("attachment delete reader").ok();
        self.cluster.baton("volume delete new").ok();
        bytes
    }
}

fn contents(uri: &str) -> Vec<u8> {
    let mut disk = Client::connect(uri).unwrap();
    disk.read(0, disk.size() as u32).unwrap()
}

/// W123.
#[test]
fn an_image_of_any_format_and_size_is_imported_exactly_or_refused_wherever_it_is_cut() {
    let (uploads, mut dice) = (Uploads::new(), Pcg64Mcg::seed_from_u64(SEED));
    for (file, format) in QCOW2_KINDS.into_iter().chain(KINDS) {
        let length = 512 * dice.random_range(200..8000);
        let disk = uploads.random_disk(&mut dice, length);
        let exactly = if format == "vpc" { "-o force_size=on" } else { "" };
        uploads.shell(&format!("qemu-img convert -f raw -O {format} {exactly} d.raw {file}"));
        uploads.import(file).ok();
        assert!(uploads.take_volume() == disk, "{file} of {length} bytes");
        for most in [100, 1000, 4000, 60_000, 100_000] {
            let cut = dice.random_range(most / 2..most);
            uploads.shell(&format!("cp {file} cut.{file}; truncate -s -{cut} cut.{file}"));
            if uploads.import(&format!("cut.{file}")).code == Some(0) {
                assert!(uploads.take_volume() == disk, "{file} of {length} bytes, less {cut}");
            }
            assert_eq!(uploads.cluster.api.get("volumes/new").status, 404);
        }
    }
}

/// QEMU pads a compressed image to whole sectors only in `qemu-img convert`.
#[test]
fn an_image_that_ends_with_its_last_compressed_byte_is_whole() {
    let uploads = Uploads::new();
    for kind in ["zlib", "zstd"] {
        uploads.shell(&format!(
            "qemu-img create -f qcow2 -o compression_type={kind} d.qcow2 64k
             qemu-io -c 'write -c -P 7 0 64k' d.qcow2"
        ));
        uploads.import("d.qcow2").ok();
        assert!(uploads.take_volume() == [7; 64 << 10]);
        uploads.shell("truncate -s -8 d.qcow2");
        uploads.import("d.qcow2").failed(2, "cut short");
    }
}

/// W205. The disk's short last block is written first.
#[test]
fn a_vdi_is_refused_if_it_is_cut_in_whichever_block_ends_the_file() {
    let uploads = Uploads::new();
    uploads.shell(
        "qemu-img create -f vdi d.vdi 1028k; qemu-io -c 'write -P 7 1M 4k' -c 'write -P 7 0 1M' d.vdi",
    );
    uploads.import("d.vdi").ok();
    assert!(uploads.take_volume() == [7; 1028 << 10]);
    uploads.shell("truncate -s -4k d.vdi");
    uploads.import("d.vdi").failed(2, "cut short");
}

/// W121. Each footer gets the geometry that the specification gives 8 MiB, which rounds down.
#[test]
fn a_vhd_keeps_its_end_whoever_made_it() {
    let (uploads, mut dice) = (Uploads::new(), Pcg64Mcg::seed_from_u64(SEED));
    let disk = uploads.random_disk(&mut dice, 8 * MIB as usize);
    for (kind, creator) in [("dynamic", b"vbox"), ("fixed", b"wa\0\0"), ("dynamic", b"vpc ")] {
        let options = format!("subformat={kind},force_size=on");
        uploads.shell(&format!("qemu-img convert -f raw -O vpc -o {options} d.raw d.vhd"));
        let image = fs::read(uploads.dir.path().join("d.vhd")).unwrap();
        for at in
            [0, image.len() - 512].into_iter().filter(|&at| image[at..].starts_with(b"conectix"))
        {
            let mut footer = image[at..at + 512].to_vec();
            footer[28..32].copy_from_slice(creator);
            footer[56..60].copy_from_slice(&[0, 240, 4, 17]);
            footer[64..68].fill(0);
            let sum: u32 = footer.iter().copied().map(u32::from).sum();
            footer[64..68].copy_from_slice(&(!sum).to_be_bytes());
            uploads.patch("d.vhd", at as u64, &footer);
        }
        uploads.import("d.vhd").ok();
        assert!(uploads.take_volume() == disk, "{kind}");
    }
}

/// W124.
#[test]
fn an_export_is_what_its_name_says_and_comes_back_as_the_same_disk() {
    let (uploads, mut dice) = (Uploads::new(), Pcg64Mcg::seed_from_u64(SEED));
    let export = |file: &str| {
        let path = uploads.dir.path().join(file);
        uploads.cluster.baton(&format!("volume export new {} --host h1", path.display()))
    };
    for file in ["out.raw", "out.qcow2", "out.vhd", "out.vhdx", "out.vdi", "out.vmdk"] {
        let length = 4096 * dice.random_range(1..2000);
        let disk = uploads.random_disk(&mut dice, length);
        uploads.import("d.raw").ok();
        export(file).ok();
        uploads.take_volume();
        uploads.import(file).ok();
        assert!(uploads.take_volume() == disk, "{file} of {length} bytes");
    }
    uploads.shell("grep -qa 'SPARSE \"out.vmdk\"' out.vmdk");
    uploads.import("d.raw").ok();
    for file in ["out.raw.gz", "out.qcow2.XZ", "out.ova", "out.qed"] {
        export(file).failed(2, "is named like");
        assert!(!uploads.dir.path().join(file).exists());
    }
}

/// W122. A smaller disk takes a larger one's name, and then grows.
#[test]
fn each_link_of_a_chain_is_imported_as_it_was_whatever_the_sizes_before_it() {
    let (uploads, mut dice) = (Uploads::new(), Pcg64Mcg::seed_from_u64(SEED));
    let (cluster, folder) = (&uploads.cluster, uploads.dir.path().join("chain"));
    cluster.baton("volume create root --size 1M").ok();
    let mut links: Vec<Vec<u8>> = Vec::new();
    for (link, mib) in [4, 2, 3, 1, 6, 5].into_iter().enumerate() {
        let length = (mib << 20) + 4096 * dice.random_range(0..100);
        let mut disk = links.last().filter(|it| it.len() < length).cloned().unwrap_or_default();
        if disk.is_empty() {
            cluster.baton("attachment delete db").ok();
            cluster.baton("volume delete data").ok();
            cluster.baton("volume create data --size 4K").ok();
            cluster.baton("attachment create db --host h1 root data").ok();
        }
        cluster.baton(&format!("volume grow data --size {length}")).ok();
        let data = noise(dice.random(), if disk.is_empty() { length } else { 8192 });
        disk.resize(length, 0);
        disk[..data.len()].copy_from_slice(&data);
        let uri = &cluster.api.get("attachments/db").ok::<Attachment>().exports["data"];
        Client::connect(uri).unwrap().write(0, &data).unwrap();
        cluster.baton(&format!("snapshot create s{link} --attachment db")).ok();
        let since = link.checked_sub(1).map(|it| format!("--since s{it}")).unwrap_or_default();
        cluster
            .baton(&format!("snapshot backup s{link} {} --host h1 {since}", folder.display()))
            .ok();
        links.push(disk);
    }
    let largest = links[4].len();
    uploads.import("chain/data@s4.qcow2 --snapshots").ok();
    for (link, disk) in links[..5].iter_mut().enumerate() {
        disk.resize(largest, 0);
        let uri = &cluster.api.export(&format!("new.s{link}"), "h2", None)["new"];
        assert!(contents(uri) == *disk, "link {link}");
        cluster.api.delete(&format!("snapshots/new.s{link}/exports/h2"));
        cluster.baton(&format!("snapshot delete new.s{link}")).ok();
    }
    assert!(uploads.take_volume() == links[4]);
    uploads.import("chain/data@s5.qcow2 --snapshots").failed(2, &format!("--size {largest}"));
    uploads.import("chain/data@s5.qcow2").ok();
    assert!(uploads.take_volume() == links[5]);
}
