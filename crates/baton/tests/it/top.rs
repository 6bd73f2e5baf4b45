//! `baton top` and `baton why` name what has been planted.

use baton_api::{Top, VmWaits, WaitsFor};

use crate::control_edges::kill;
use crate::harness::{GIB, Load, TestCluster, fetch, post, wait_until};

fn top(cluster: &TestCluster, query: &str) -> Top {
    cluster.api.get(&format!("top{query}")).ok()
}

fn waits_for(cluster: &TestCluster, vm: &str) -> (WaitsFor, String) {
    let disk = cluster.api.get(&format!("attachments/{vm}/waits")).ok::<VmWaits>().disks.remove(0);
    (disk.waits_for, disk.explanation)
}

#[test]
fn a_busy_vm_and_a_throttled_one_are_named_and_so_is_a_silent_host() {
    let cluster = TestCluster::start();
    let busy = cluster.api.vm("busy", "h1", &["a", "idle"], GIB);
    let held = cluster.api.vm("held", "h2", &["b"], GIB);
    cluster.baton("volume limit b --iops 5").ok();
    let loads = [Load::start(&busy.exports["a"]), Load::start(&held.exports["b"])];
    wait_until("both show", || {
        let [a, b] = &top(&cluster, "").volumes[..] else { return false };
        (a.attachment.as_deref(), a.host.as_deref()) == (Some("busy"), Some("h1"))
            && (a.name == "a" && a.traffic.throttled_share == 0.0 && a.traffic.write_p99_us > 0)
            && (b.traffic.throttled_share > 0.5 && (4.0..6.0).contains(&b.traffic.iops))
    });
    assert_eq!(top(&cluster, "?of=vms&by=throttled").vms[0].name, "held");
    assert_eq!(top(&cluster, "?of=hosts&by=bandwidth").hosts[0].name, "h1");
    let table = cluster.baton("top vms --limit 1").ok();
    assert!(table.contains("busy") && !table.contains("held"), "{table}");
    assert!(cluster.baton("why held").ok().contains("its limit held it"));
    assert!(cluster.baton("why b").ok().contains("its limit held it"));
    let metrics = fetch(&cluster.process("h2").url("/metrics/volumes")).unwrap();
    let [writes, bytes, seconds, throttled] =
        ["writes_total", "written_bytes_total", "write_seconds_total", "throttled_ratio"].map(
            |name| {
                let series = format!("baton_volume_{name}{{volume=\"b\",vm=\"held\"}} ");
                metrics
                    .lines()
                    .find_map(|it| it.strip_prefix(&series)?.parse::<f64>().ok())
                    .expect(&metrics)
            },
        );
    assert!(
        writes > 0.0 && bytes >= 512.0 * writes && seconds > 0.1 && throttled > 0.0,
        "{metrics}"
    );
    cluster.baton("why nosuch").failed(3, "nosuch");
    cluster.baton("top disks").failed(2, "volumes");
    cluster.api.get("top?limit=0").refused(400, "limit");

    drop(loads.map(Load::stop));
    kill(&cluster, &["h2"]);
    assert_eq!(top(&cluster, "").silent_hosts, ["h2"]);
}

#[test]
fn a_slow_drive_is_named_and_is_blamed_once_writes_need_it() {
    let cluster = TestCluster::start();
    let load = Load::start(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"]);
    cluster.api.wait_healthy("disk");
    post(&cluster.process("n2").url("/faults/disk-delay?ms=100"));
    wait_until("n2's drive shows", || {
        let mut nodes = top(&cluster, "?of=nodes").nodes.into_iter().filter_map(|it| it.storage);
        nodes.any(|it| it.node == "n2" && it.drive_latency_us > 50_000)
    });
    kill(&cluster, &["n3"]);
    wait_until("it is blamed", || {
        let (what, why) = waits_for(&cluster, "vm");
        what == WaitsFor::Drive && why.contains("node n2")
    });
    load.stop();
}
