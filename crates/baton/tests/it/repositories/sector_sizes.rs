//! Volumes that end within a block, through everything that copies one.

use std::fs::{self, File};
use std::process::Stdio;

use super::*;
use crate::half_done::{lose_catalog, rebuild};

const SIZE: u64 = MIB + 3 * 512;

fn read_all(uri: &str) -> Vec<u8> {
    let mut disk = Client::connect(uri).unwrap();
    let size = disk.size();
    let read = |at: u64| disk.read(at, MIB.min(size - at) as u32).unwrap();
    (0..size).step_by(MIB as usize).flat_map(read).collect()
}

fn contents(cluster: &TestCluster, volume: &str) -> Vec<u8> {
    let data = crate::control_edges::visiting(&cluster.api, volume, read_all);
    assert_eq!(cluster.api.volume(volume).size_bytes, data.len() as u64);
    data
}

#[test]
fn a_volume_keeps_its_exact_size_in_snapshots_clones_backups_and_a_rebuilt_catalog() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let uri = &cluster.api.vm("vm", "h1", &["disk"], SIZE).exports["disk"];
    let (mut disk, first) = (Client::connect(uri).unwrap(), noise(1, SIZE as usize));
    disk.write(0, &first).unwrap();
    assert!(disk.write(SIZE, &[1; 512]).is_err());
    cluster.api.snapshot("small", &["disk"]);
    site.run(&cluster, "backup create vm --host h2").ok();
    site.run(&cluster, "backup restore vm --host h2 --prefix first-").ok();

    cluster.baton(&format!("volume grow disk --size {}", SIZE + 512)).ok();
    cluster.baton(&format!("volume grow disk --size {SIZE}")).failed(4, "can only grow");
    assert!(read_all(uri) == [&first[..], &[0; 512]].concat());
    let second = [first.clone(), noise(2, 512)].concat();
    Client::connect(uri).unwrap().write(SIZE, &second[SIZE as usize..]).unwrap();
    site.run(&cluster, "backup create vm --host h2").ok();
    site.run(&cluster, "backup restore vm --host h2 --prefix second-").ok();

    lose_catalog(&cluster);
    rebuild(&cluster);
    cluster.api.clone_of("small", "disk", "clone");
    assert!(read_all(&cluster.api.export("small", "h2", None)["disk"]) == first);
    assert!(contents(&cluster, "clone") == first && contents(&cluster, "first-disk") == first);
    assert!(read_all(uri) == second && contents(&cluster, "second-disk") == second);

    cluster.baton("snapshot unexport small --host h2").ok();
    cluster.api.delete("attachments/vm");
    cluster.baton("volume revert disk --to small").ok();
    assert!(contents(&cluster, "disk") == [&first[..], &[0; 512]].concat());
    site.run(&cluster, "volume export clone out.raw --host h1").ok();
    assert!(fs::read(site.dir.path().join("out.raw")).unwrap() == first);
}

#[test]
fn an_image_is_imported_from_a_pipe_and_one_of_the_wrong_length_leaves_nothing() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let image = [noise(1, 5000), vec![0; 33 * MIB as usize], noise(2, 3 * 512 + 120)].concat();
    let (length, path) = (image.len(), site.dir.path().join("image"));
    fs::write(&path, &image).unwrap();
    run(&format!("qemu-img convert -f raw -O qcow2 {0} {0}2", path.display())).ok();
    let import = |file: &str, words: &str| {
        let mut cat = Command::new("cat");
        cat.stdin(File::open(site.dir.path().join(file)).unwrap()).stdout(Stdio::piped());
        let mut cat = cat.spawn().unwrap();
        let mut import = site.command(&cluster, &format!("volume import {words} - --host h1"));
        let ran = Ran::from(import.stdin(cat.stdout.take().unwrap()));
        drop(import);
        cat.wait().unwrap();
        ran
    };
    import("image", "grown").ok();
    import("image", &format!("sized --size {length}")).ok();
    import("image2", "spooled --format qcow2").ok();
    for volume in ["grown", "sized", "spooled"] {
        assert!(contents(&cluster, volume) == image, "{volume}");
    }
    assert!(cluster.api.volume("grown").used_bytes < MIB);

    import("image", "short --size 1G").failed(2, "less than --size");
    import("image", "long --size 32M").failed(2, "more than --size");
    fs::write(&path, &image[..length - 1]).unwrap();
    import("image", &format!("cut --size {length}")).failed(2, "less than --size");
    import("image", "cut").failed(2, "within a sector");
    fs::write(&path, [&b"XFSB\0\0\x10\0"[..], &256_u64.to_be_bytes(), &[0; 4080]].concat())
        .unwrap();
    import("image", "cut").failed(2, "file system needs 1048576");
    import("image2", "guessed").failed(2, "--format");
    assert_eq!((count(&cluster, "volumes"), count(&cluster, "attachments")), (3, 0));
}

/// W933.
#[test]
fn a_pipe_that_breaks_at_the_end_of_a_sector_is_not_imported() {
    baton_known_bug::known_bug!("W933" fails with "half of the image has passed");
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let mut import = site.command(&cluster, "volume import half - --host h1");
    let mut import = import.stdin(Stdio::piped()).spawn().unwrap();
    import.stdin.take().unwrap().write_all(&noise(1, 8192)[..4096]).unwrap();
    assert!(!import.wait().unwrap().success(), "half of the image has passed for all of it");
}
