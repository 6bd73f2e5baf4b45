//! What `volume grow` and `host evacuate` do with guests that are not as Baton would have set them up.

mod pauses;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;

use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::encryption::{OPTIONS, make_luks};
use crate::harness::{Background, GIB, MIB, TestCluster, run, temporary_folder, wait_until};
use crate::salvage::name_once_replaced;
use crate::salvaged_snapshots::wait_until_level;

fn ask(monitor: &str, command: &str) -> Value {
    order(monitor, json!({ "execute": command }))
}

fn order(monitor: &str, request: Value) -> Value {
    let mut stream = UnixStream::connect(monitor).unwrap();
    write!(stream, r#"{{"execute": "qmp_capabilities"}} {request}"#).unwrap();
    let answer =
        |line: String| serde_json::from_str::<Value>(&line).unwrap().get("return").cloned();
    BufReader::new(stream).lines().map(Result::unwrap).filter_map(answer).nth(1).unwrap()
}

fn size_in_guest(monitor: &str) -> u64 {
    ask(monitor, "query-block")[0]["inserted"]["image"]["virtual-size"].as_u64().unwrap()
}

/// H108.
#[test]
fn a_socket_that_is_removed_comes_back_even_with_its_folder() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let socket = Path::new(baton_api::socket_of(uri).unwrap());
    let mut first = Client::connect(uri).unwrap();
    fs::remove_file(socket).unwrap();
    cluster.baton("attachment create vm --host h1 disk").ok();
    Client::connect(uri).unwrap().write(0, &[1; 512]).unwrap();

    fs::rename(socket.parent().unwrap(), socket.parent().unwrap().with_extension("gone")).unwrap();
    wait_until("the socket came back", || Client::connect(uri).is_ok());
    assert_eq!(first.read(0, 512).unwrap(), [1; 512]);
}

/// L76. Each volume has 64 MiB, and holds a thin qcow2 image of 1 GiB.
#[test]
fn growth_resizes_only_a_guests_disk_that_is_the_whole_volume() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let image = folder.path().join("thin.qcow2").display().to_string();
    run(&format!("qemu-img create -f qcow2 {image} 1G")).ok();
    for (name, nodes, kept) in [
        ("image", "driver=qcow2,file=disk", Some(GIB)),
        ("wrapped", "driver=raw,file.driver=qcow2,file.file=disk", Some(GIB)),
        ("part", "driver=raw,offset=1048576,file=disk", Some(63 * MIB)),
        ("whole", "driver=raw,file=disk", None),
        ("filtered", "driver=copy-on-read,file.driver=raw,file.file=disk", None),
    ] {
        let uri = &cluster.api.vm(name, "h1", &[name], 64 * MIB).exports[name];
        run(&format!("qemu-img convert -n -f raw -O raw {image} {uri}")).ok();
        let (socket, monitor) = (baton_api::socket_of(uri).unwrap(), format!("{image}.{name}"));
        let qemu = format!(
            "qemu-system-x86_64 -accel tcg -m 32 -nodefaults -display none -S \
             -qmp unix:{monitor},server=on,wait=off \
             -blockdev driver=nbd,node-name=disk,server.type=unix,server.path={socket},export={name},reconnect-delay=60 \
             -blockdev node-name=top,{nodes} -device virtio-blk,drive=top"
        );
        let _qemu = Background::start(&qemu, &[]);
        wait_until("QEMU listened", || UnixStream::connect(&monitor).is_ok());
        let grown = cluster.baton(&format!("volume grow {name} --size 128M --qmp {monitor}"));
        assert_eq!(size_in_guest(&monitor), kept.unwrap_or(128 * MIB), "{name}: {grown:?}");
        match kept {
            Some(_) => grown.failed(2, "a size of its own"),
            None => drop(grown.ok()),
        }
        assert_eq!(cluster.api.volume(name).size_bytes, kept.map_or(128 * MIB, |_| 64 * MIB));
    }
}

/// H180. This QEMU has no `reconnect-delay`, so the agent hangs up only when it is asked.
#[test]
fn growth_reaches_a_guest_whose_disk_copies_on_read() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let uri = &cluster.api.vm("vm", "h1", &["disk"], 64 * MIB).exports["disk"];
    Client::connect(uri).unwrap().write(0, &[1; 512]).unwrap();
    let monitor = folder.path().join("qmp").display().to_string();
    let top = "-blockdev node-name=top,driver=copy-on-read,file.driver=raw,file.file=disk";
    let _qemu = start_qemu(uri, &monitor, top);
    assert_eq!(size_in_guest(&monitor), 64 * MIB);
    cluster.baton(&format!("volume grow disk --size 128M --qmp {monitor}")).ok();
    assert_eq!(size_in_guest(&monitor), 128 * MIB);
}

/// L924. This is the last order of a smaller growth that another machine's has overtaken.
#[test]
fn a_late_order_of_a_smaller_growth_does_not_shrink_a_guests_disk() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let uri = &cluster.api.vm("vm", "h1", &["disk"], 256 * MIB).exports["disk"];
    let monitor = folder.path().join("qmp").display().to_string();
    let _qemu = start_qemu(uri, &monitor, "-blockdev node-name=top,driver=raw,file=disk");
    let arguments = json!({ "node-name": "top", "size": 128 * MIB });
    order(&monitor, json!({ "execute": "block_resize", "arguments": arguments }));
    assert_eq!(size_in_guest(&monitor), 256 * MIB);
}

/// H440.
#[test]
fn growth_refuses_a_read_only_disk_before_it_touches_the_guest() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let uri = &cluster.api.vm("vm", "h1", &["disk"], 64 * MIB).exports["disk"];
    let monitor = folder.path().join("qmp").display().to_string();
    let top = "-blockdev node-name=top,driver=raw,file=disk,read-only=on";
    let _qemu = start_qemu(uri, &monitor, top);
    cluster.baton(&format!("volume grow disk --size 128M --qmp {monitor}")).failed(2, "read-only");
    assert_eq!(cluster.api.volume("disk").size_bytes, 64 * MIB);
}

/// A QEMU with no `reconnect-delay`. Its disk is the node `top`, which `nodes` puts on the export `disk`.
fn start_qemu(uri: &str, monitor: &str, nodes: &str) -> Background {
    let socket = baton_api::socket_of(uri).unwrap();
    let qemu = format!(
        "qemu-system-x86_64 -accel tcg -m 32 -nodefaults -display none -S \
         -qmp unix:{monitor},server=on,wait=off \
         -blockdev driver=nbd,node-name=disk,server.type=unix,server.path={socket},export=disk \
         {nodes} -device virtio-blk,drive=top"
    );
    let qemu = Background::start(&qemu, &[]);
    wait_until("QEMU listened", || UnixStream::connect(monitor).is_ok());
    qemu
}

/// H334.
#[test]
fn growth_reaches_a_guest_whose_encrypted_disk_copies_on_read() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let uri = &cluster.api.vm("vm", "h1", &["disk"], 64 * MIB).exports["disk"];
    let key = "--object secret,id=key,data=sesame";
    make_luks(&format!("qemu-img create {key} -f luks -o {OPTIONS} {uri} 1M"));
    let monitor = folder.path().join("qmp").display().to_string();
    let top = "driver=copy-on-read,file.driver=luks,file.key-secret=key,file.file=disk";
    let _qemu = start_qemu(uri, &monitor, &format!("{key} -blockdev node-name=top,{top}"));
    let before = size_in_guest(&monitor);
    cluster.baton(&format!("volume grow disk --size 128M --qmp {monitor}")).ok();
    assert_eq!(size_in_guest(&monitor), before + 64 * MIB);
}

/// H341.
#[test]
fn growth_reaches_a_guest_whose_volume_a_salvage_has_renamed() {
    let (cluster, folder) = (TestCluster::start(), temporary_folder());
    let uri = &cluster.api.vm("vm", "h1", &["disk"], 64 * MIB).exports["disk"];
    let monitor = folder.path().join("qmp").display().to_string();
    let _qemu = start_qemu(uri, &monitor, "-blockdev node-name=top,driver=raw,file=disk");
    assert_eq!(size_in_guest(&monitor), 64 * MIB);
    wait_until_level(&cluster.api, "disk");
    let (old, away) = (name_once_replaced(&cluster, "disk"), ["n1", "n2"]);
    away.iter().for_each(|node| cluster.process(node).kill().unwrap());
    cluster.baton("volume salvage disk --accept-data-loss").ok();
    away.iter().for_each(|node| cluster.revive(node));
    cluster.api.wait_healthy(&old);
    cluster.baton(&format!("volume grow {old} --size 128M --qmp {monitor}")).ok();
    assert_eq!(size_in_guest(&monitor), 128 * MIB);
}

/// W305.
#[test]
fn a_used_id_does_not_pass_for_a_second_rescue() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let steps = |id: &str, to: &str| {
        [format!("begin --attachment vm --to {to}"), "switch".into(), "finish".into()]
            .map(|step| cluster.baton(&format!("migration {step} {id}")))
    };
    for (id, to) in [("rescue", "h2"), ("rescue", "h2"), ("back", "h1")] {
        steps(id, to).into_iter().for_each(|ran| drop(ran.ok()));
    }
    steps("rescue", "h2").into_iter().for_each(|ran| ran.failed(4, "with a new id"));
}

/// W125. An idle guest runs at the destination before the switch, and one in post-copy needs its source after it.
#[test]
fn neither_end_of_an_unsettled_migration_is_called_empty() {
    let cluster = TestCluster::with(baton_local::Shape { hosts: 3, ..Default::default() });
    let evacuate = |from, to| cluster.baton(&format!("host evacuate {from} --to {to}"));
    let assert_left_on = |host| {
        let ran = evacuate(host, "h3");
        assert!(ran.code == Some(7) && ran.stdout.contains("migration m is under way"), "{ran:?}");
    };
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.api.begin_held("m", "vm", "h2");
    for step in ["switch", "finish"] {
        ["h1", "h2"].into_iter().for_each(assert_left_on);
        evacuate("h3", "h1").ok();
        cluster.api.step("m", step).ok::<Value>();
    }
    evacuate("h1", "h3").ok();
}
