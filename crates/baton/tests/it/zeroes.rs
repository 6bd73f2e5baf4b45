//! What zeroing does to a volume's space (W86).

use serde_json::Value;

use crate::harness::{GIB, MIB, Ran, TestCluster, run};

fn qemu_io(export: &str, commands: &[&str]) {
    let mut command = std::process::Command::new("qemu-io");
    command.args(["-f", "raw", export]).args(commands.iter().flat_map(|it| ["-c", it]));
    Ran::from(&mut command).ok();
}

/// The offset and the length of each run of data.
fn allocated(export: &str) -> Vec<[u64; 2]> {
    let map = run(&format!("nbdinfo --json --map {export}")).ok();
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    let data = map.iter().filter(|run| run["description"] == "data");
    data.map(|run| ["offset", "length"].map(|key| run[key].as_u64().unwrap())).collect()
}

/// `qemu-io` sends `NO_HOLE` unless it is given `-u`.
#[test]
fn zeros_without_holes_keep_the_allocated_space_on_every_replica_and_allocate_no_more() {
    let cluster = TestCluster::start();
    let export = &cluster.api.vm("vm", "h1", &["disk"], 2 * GIB).exports["disk"];
    qemu_io(export, &["write -P 7 1M 40M", "write -P 7 1023M 2M"]);

    qemu_io(export, &["write -z 0 2000M"]);
    for node in ["n1", "n2", "n3"] {
        cluster.api.wait_healthy("disk");
        cluster.baton(&format!("node drain {node}")).ok();
        assert_eq!(allocated(export), [[MIB, 40 * MIB], [1023 * MIB, 2 * MIB]]);
        qemu_io(export, &["read -P 0 0 42M", "read -P 0 1022M 4M"]);
        cluster.baton(&format!("node undrain {node}")).ok();
    }

    qemu_io(export, &["write -z -u 0 2000M"]);
    assert!(allocated(export).is_empty());
}
