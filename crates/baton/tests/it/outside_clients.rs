//! NBD clients from outside the project agree with Baton, and with each other, across a migration.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::thread;

use baton_api::{Migration, MigrationState};
use serde_json::{Value, json};

use crate::harness::{GIB, MIB, Ran, TestCluster, noise, run};

/// A cluster with one volume on `h1`, and its export there.
fn start(size_bytes: u64) -> (TestCluster, String) {
    let cluster = TestCluster::start();
    let export = cluster.api.vm("vm", "h1", &["disk"], size_bytes).exports["disk"].clone();
    (cluster, export)
}

/// Returns the destination's export.
fn begin(cluster: &TestCluster, to: &str) -> String {
    cluster.api.begin(to, "vm", to).exports["disk"].clone()
}

fn assert_state(cluster: &TestCluster, to: &str, state: MigrationState) {
    assert_eq!(cluster.api.get(&format!("migrations/{to}")).ok::<Migration>().state, state);
}

/// A sparse file with noise in these ranges of bytes.
fn image(cluster: &TestCluster, seed: u64, size_bytes: u64, runs: &[Range<u64>]) -> String {
    let path = cluster.dir().join(format!("{seed}.raw"));
    let file = File::create(&path).unwrap();
    file.set_len(size_bytes).unwrap();
    for run in runs {
        let data = noise(seed + run.start, (run.end - run.start) as usize);
        file.write_all_at(&data, run.start).unwrap();
    }
    path.display().to_string()
}

/// Each job has a connection and a part of the volume to itself, and all run at once. A block
/// holds its offset and the number of the pass that wrote it.
fn fio(export: &str, pass: u8, mode: &str) -> Ran {
    let jobs = [
        // Neighbours in one 4 KiB block are in flight together.
        ("--bs=512 --rw=write --iodepth=32", MIB / 2),
        ("--bs=512 --rw=randwrite --iodepth=16", MIB / 2 + 512),
        ("--bs=4k --rw=randwrite --iodepth=32", 4 * MIB),
        ("--bs=7680 --rw=randwrite --iodepth=8", 512 * 7680),
        ("--bs=1049088 --rw=randwrite --iodepth=4", 16 * 1_049_088),
        ("--bs=32m --rw=write --iodepth=2", 64 * MIB),
    ];
    let mut words = format!(
        "fio --ioengine=nbd --uri={export} --verify=pattern --verify_pattern=0x{pass:02x}%o \
         --verify_fatal=1 --verify_state_save=0 {mode}"
    );
    let mut offset = 500 * GIB - 128 * MIB;
    for (job, bytes) in jobs {
        words += &format!(" --name=at{offset} --offset={offset} --size={bytes} {job}");
        offset += bytes;
    }
    run(&words)
}

#[test]
fn fio_verifies_on_one_host_what_it_wrote_on_another() {
    const WRITE_AND_VERIFY: &str = "--do_verify=1 --end_fsync=1";
    const VERIFY: &str = "--verify_only";

    let (cluster, mut source) = start(500 * GIB);
    for (pass, to) in [(1, "h2"), (3, "h1")] {
        let destination = thread::scope(|scope| {
            scope.spawn(|| fio(&source, pass, WRITE_AND_VERIFY).ok());
            begin(&cluster, to)
        });
        fio(&destination, pass, VERIFY).ok();
        assert_state(&cluster, to, MigrationState::Open);

        fio(&destination, pass + 1, WRITE_AND_VERIFY).ok();
        assert_state(&cluster, to, MigrationState::Switched);
        assert_ne!(fio(&source, pass, WRITE_AND_VERIFY).code, Some(0), "the source still writes");
        cluster.api.step(to, "finish").ok::<Migration>();

        fio(&destination, pass + 1, VERIFY).ok();
        assert_ne!(fio(&destination, pass, VERIFY).code, Some(0), "fio can't tell passes apart");
        source = destination;
    }
}

#[test]
fn qemu_img_finds_on_the_destination_what_it_converted() {
    let (cluster, source) = start(GIB);
    let old = image(&cluster, 1, GIB, &[0..9 * MIB, 70 * MIB + 512..71 * MIB, GIB - 512..GIB]);
    // Its holes lie over the old data, which must be zeroed to the sector.
    let new = image(&cluster, 2, GIB, &[1536..MIB + 1024, 300 * MIB..340 * MIB]);
    let convert = |image, export| {
        run(&format!("qemu-img convert -n -W -S 512 -f raw -O raw {image} {export}"))
    };
    let compare = |image, export| run(&format!("qemu-img compare -f raw -F raw {image} {export}"));

    convert(&old, &source).ok();
    let destination = begin(&cluster, "h2");
    compare(&old, &destination).ok();
    assert_state(&cluster, "h2", MigrationState::Open);

    convert(&new, &destination).ok();
    convert(&old, &source).failed(1, "Operation not permitted");
    cluster.api.step("h2", "finish").ok::<Migration>();
    compare(&new, &destination).ok();
}

#[test]
fn nbdcopy_reads_back_on_the_destination_what_it_copied_to_the_source() {
    let (cluster, source) = start(128 * MIB);
    let original = image(&cluster, 1, 128 * MIB, &[0..40 * MIB, 100 * MIB + 512..128 * MIB]);
    run(&format!("nbdcopy --connections=4 --threads=4 --flush {original} {source}")).ok();

    let destination = begin(&cluster, "h2");
    cluster.api.step("h2", "finish").ok::<Migration>();
    // Once skipping what block status calls holes, and once reading them.
    for option in ["", "--no-extents"] {
        let copy = format!("{original}.copy");
        run(&format!("nbdcopy {option} {destination} {copy}")).ok();
        assert!(
            fs::read(&copy).unwrap() == fs::read(&original).unwrap(),
            "differs with {option:?}"
        );
    }
}

#[test]
fn nbdinfo_sees_the_same_thin_writable_disk_on_both_hosts() {
    let (cluster, source) = start(20 * GIB);
    let head = image(&cluster, 1, 8 * MIB, &[2 * MIB..3 * MIB, 5 * MIB..7 * MIB]);
    run(&format!("nbdcopy {head} {source}")).ok();

    for export in [begin(&cluster, "h2"), source] {
        let nbdinfo = |option| -> Value {
            serde_json::from_str(&run(&format!("nbdinfo --json {option} {export}")).ok()).unwrap()
        };
        let promised = json!({
            "export-name": "disk", "export-size": 20 * GIB, "is_read_only": false,
            "can_flush": true, "can_fua": true, "can_trim": true, "can_zero": true,
            "can_multi_conn": true, "block_size_maximum": 32 * MIB,
        });
        let found = &nbdinfo("")["exports"][0];
        for (key, value) in promised.as_object().unwrap() {
            assert_eq!(&found[key], value, "{key}");
        }

        let map = nbdinfo("--map");
        let data = map.as_array().unwrap().iter().filter(|run| run["description"] == "data");
        let data: Vec<_> = data.map(|run| json!([run["offset"], run["length"]])).collect();
        assert_eq!(data, [json!([2 * MIB, MIB]), json!([5 * MIB, 2 * MIB])]);
    }
    assert_state(&cluster, "h2", MigrationState::Open);
}
