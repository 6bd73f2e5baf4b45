//! An operator's slips, and what is set or marked for maintenance.

use std::fs;

use baton_api::{Severity, UpkeepSettings};
use baton_local::Shape;
use serde_json::json;

use crate::control_edges::{create, kill, status};
use crate::etcd::{Etcd, cluster_on};
use crate::harness::{GIB, Load, Ran, TestCluster, baton, run, temporary_folder, wait_until};

/// H505.
#[test]
fn a_disk_that_is_being_written_is_detached_only_by_force() {
    let cluster = TestCluster::start();
    let exports = cluster.api.vm("vm", "h1", &["root", "busy", "idle"], GIB).exports;
    let load = Load::start(&exports["busy"]);
    load.wait_for_writes(1);
    cluster.baton("attachment delete vm").failed(4, "writing to busy");
    cluster.baton("attachment remove-disk vm busy").failed(4, "--force");
    cluster.baton("attachment remove-disk vm idle").ok();
    load.stop().assert_on(&exports["busy"]);
    cluster.baton("attachment delete vm").ok();

    let uri = cluster.api.vm("other", "h1", &["disk"], GIB).exports["disk"].clone();
    let mut disk = baton_nbd_client::Client::connect(&uri).unwrap();
    let guest = std::thread::spawn(move || while disk.write(0, &[1; 4096]).is_ok() {});
    cluster.baton("attachment delete other --force").ok();
    guest.join().unwrap();
}

/// H507.
#[test]
fn every_controller_goes_by_the_setting_that_was_last_changed_on_any() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    kill(&cluster, &["n3"]);
    let assert_all_say = |hundreds: &str| {
        for api in &apis {
            wait_until("its advice had followed", || {
                status(api)
                    .problems
                    .iter()
                    .any(|it| it.advice.contains(&format!("elsewhere in {hundreds}")))
            });
        }
    };
    let restart = |name| {
        kill(&cluster, &[name]);
        cluster.revive(name);
    };
    crate::upkeep::reconfigure(&cluster, "c2", |config| config + "[upkeep]\ngrace_s = 7799\n");
    restart("c3");
    assert_all_say("77");

    cluster.baton("upkeep --grace 8899").ok();
    restart("c2");
    assert_all_say("88");
    let shown: UpkeepSettings = apis[1].get("upkeep").ok();
    assert_eq!((shown.grace_s, shown.hold_down_s), (Some(8899), Some(600)));
    cluster.baton("upkeep --rebuilds-per-shard 0").failed(2, "at least 1");
}

#[test]
fn a_host_under_maintenance_takes_no_vm_and_is_not_missed() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    create(&cluster.api, "spare");
    cluster.baton("host maintenance h9 on").failed(3, "h9");
    assert!(cluster.baton("host maintenance h2 on").ok().contains("under maintenance"));
    cluster.baton("attachment create other --host h2 spare").failed(4, "under maintenance");
    let begin = json!({ "id": "move", "attachment": "vm", "to": "h2" });
    cluster.api.post("migrations", begin).refused(409, "under maintenance");

    kill(&cluster, &["h2"]);
    wait_until("it was down, and all was well", || {
        let status = status(&cluster.api);
        (status.hosts_up, status.health) == (1, Severity::Ok)
    });
    cluster.baton("host maintenance h2 off").ok();
    assert!(cluster.baton("status").ok().contains("are not connected: h2"));
    cluster.revive("h2");
    wait_until("it was back", || status(&cluster.api).hosts_up == 2);
    cluster.api.begin("move", "vm", "h2");
}

/// H508.
#[test]
fn join_takes_the_drives_and_a_check_finds_what_a_start_would() {
    let (cluster, dir) = (TestCluster::start(), temporary_folder());
    let [drive, root] = ["drive", "root"].map(|it| dir.path().join(it).display().to_string());
    let command = cluster.baton("invite n4 --as node").ok();
    let words =
        format!("{} --root {root} --drives {drive} --capacity 4T", &command["baton ".len()..]);
    Ran::from(&mut baton(&words)).failed(2, "No such file");
    fs::create_dir(&drive).unwrap();
    (0..2).for_each(|_| drop(Ran::from(&mut baton(&words)).ok()));
    // H871.
    Ran::from(&mut baton(&words.replace("4T", "5T"))).failed(4, "keeps its config");

    let path = format!("{root}/etc/baton/node.toml");
    let joined = fs::read_to_string(&path).unwrap();
    let check = |capacity: &str| {
        assert!(joined.contains(&(4_u64 << 40).to_string()) && joined.contains(&drive), "{joined}");
        fs::write(&path, joined.replace(&(4_u64 << 40).to_string(), capacity)).unwrap();
        Ran::from(&mut baton(&format!("node check --config {path}")))
    };
    check("'4T'").ok();
    check("'four'").failed(1, "a size such as");
    check("4000").failed(1, "with its unit");
    assert_eq!(fs::read_dir(&drive).unwrap().count(), 0);
    run(&format!("touch {drive}/theirs")).ok();
    check("'4T'").failed(1, "not Baton's");
    fs::remove_dir_all(&drive).unwrap();
    check("'4T'").failed(1, "No such file");

    // H871: the folder of another node, which is stopped.
    kill(&cluster, &["n1"]);
    std::os::unix::fs::symlink(&cluster.process("n1").entry().drives[0], &drive).unwrap();
    check("'4T'").failed(1, "someone else's data");
}

/// H508.
#[test]
fn status_tells_of_racks_whose_names_differ_only_in_case() {
    let cluster = TestCluster::adjusted(&Shape::default(), |cluster| {
        crate::drives::configure(cluster, "n2", |it| it.rack = "R1".into());
    });
    assert!(cluster.baton("status").ok().contains("rack r1 is spelt rack R1 and rack r1"));
}

/// H501. AWS refuses a PUT with no checksum if the bucket has Object Lock, and the tests' server does not.
#[test]
fn each_object_of_a_backup_is_sent_with_a_checksum() {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::sync::{Arc, Mutex};

    let (cluster, s3) = (TestCluster::start(), crate::harness::S3::start());
    crate::control_edges::write(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"], 1);
    let mut backup = baton("backup create vm --host h1");
    backup.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
    s3.lend_to(&mut backup);
    let (key, url) =
        backup.get_envs().find(|it| it.0.to_string_lossy().starts_with("AWS_ENDPOINT")).unwrap();
    let (key, server) = (key.to_owned(), url.unwrap().to_str().unwrap().replace("http://", ""));
    let (tap, sent) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Vec::new())));
    backup.env(key, format!("http://{}", tap.local_addr().unwrap()));
    let record = sent.clone();
    std::thread::spawn(move || {
        for mut client in tap.incoming().flatten() {
            let (mut server, record) = (TcpStream::connect(&server).unwrap(), record.clone());
            let (mut answers, mut back) =
                (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut answers, &mut back));
            std::thread::spawn(move || {
                let mut piece = [0; 1 << 16];
                while let Ok(length @ 1..) = client.read(&mut piece) {
                    record.lock().unwrap().extend(&piece[..length]);
                    server.write_all(&piece[..length]).unwrap();
                }
                server.shutdown(Shutdown::Both)
            });
        }
    });
    Ran::from(&mut backup).ok();
    let sent = String::from_utf8_lossy(&sent.lock().unwrap()).into_owned();
    let heads =
        Vec::from_iter(sent.split("PUT /").skip(1).map(|it| it.split("\r\n\r\n").next().unwrap()));
    assert!(
        heads.len() > 2 && heads.iter().all(|it| it.contains("x-amz-checksum-sha256: ")),
        "{heads:?}"
    );
}
