//! Certificates that expire, and an authority that is replaced, under load.

use std::fs;
use std::path::PathBuf;

use baton_api::{Certificate, Page, Status};
use baton_local::Role;
use baton_net::{Authority, Credentials, unix_s};
use baton_proto::Identity;
use serde_json::{Value, json};

use crate::etcd::{Etcd, cluster_on};
use crate::half_done::{lose_catalog, rebuild, rebuild_with};
use crate::harness::{Background, GIB, Load, Ran, TestCluster, baton, fetch, wait_until};
use crate::replaced_machines::log;

fn credentials(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.dir().join("credentials").join(name)
}

/// As the running process tells Prometheus.
fn expiry_s(cluster: &TestCluster, name: &str) -> u64 {
    let metrics = fetch(&cluster.process(name).url("/metrics")).unwrap();
    let series = r#"baton_certificate_expiry_timestamp_seconds{of="member"} "#;
    metrics.lines().find_map(|line| line.strip_prefix(series)).unwrap().parse().unwrap()
}

fn trusts_only(cluster: &TestCluster, name: &str, authority: u32) -> bool {
    Credentials::load(credentials(cluster, name)).is_ok_and(|it| it.trust().oldest() == authority)
}

fn warnings(cluster: &TestCluster) -> String {
    let problems = cluster.api.get("status").ok::<Status>().problems;
    problems.into_iter().map(|problem| problem.message + "\n").collect()
}

#[track_caller]
fn wait_for_warning(cluster: &TestCluster, words: &str) {
    wait_until(&format!("status said {words:?}"), || warnings(cluster).contains(words));
}

fn set_life(cluster: &TestCluster, life_s: i64) {
    let path = cluster.dir().join("config/c1.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.insert("certificate_life_s".into(), life_s.into());
    fs::write(path, config.to_string()).unwrap();
}

/// Runs a host agent beside the cluster's own, with a key that the cluster has never seen.
fn start_stranger(
    cluster: &TestCluster,
    signer: &Authority,
    name: &str,
    expires_s: u64,
) -> Background {
    let folder = cluster.dir().join(format!("stranger-{name}"));
    signer.issue_until(&Identity::new(Role::Host, name), &[], expires_s, &folder).unwrap();
    fs::copy(credentials(cluster, "c1").join("ca.pem"), folder.join("ca.pem")).unwrap();
    let h1 = cluster.process("h1").entry();
    let mut config: baton_host::Config =
        toml::from_slice(&fs::read(h1.argv.last().unwrap()).unwrap()).unwrap();
    let [a, b, c, _] = h1.address.octets();
    config.address = [a, b, c, 100 + name[1..].parse::<u8>().unwrap()].into();
    (config.name, config.data, config.credentials) =
        (name.into(), folder.join("data"), folder.clone());
    let path = folder.join("host.toml");
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    Background::start(&h1.argv[..4].join(" "), &[path.to_str().unwrap()])
}

#[test]
fn certificates_are_renewed_with_no_restart_and_overdue_ones_stop_nothing() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    cluster.process("c1").kill().unwrap();
    set_life(&cluster, 3);
    cluster.revive("c1");
    cluster.baton("cert replace-authority").ok();

    let everyone = ["c1", "n1", "n2", "n3", "h1", "h2"];
    for _ in 0..2 {
        let before = everyone.map(|name| expiry_s(&cluster, name));
        assert!(before.iter().all(|&expiry_s| expiry_s < unix_s() + 60), "{before:?}");
        for (name, before) in everyone.iter().zip(before) {
            wait_until(&format!("{name} was renewed"), || expiry_s(&cluster, name) > before);
        }
    }
    wait_for_warning(&cluster, "expire within a month");

    // With no controller, every certificate runs out. Then each connection is made again.
    cluster.process("c1").kill().unwrap();
    cluster.process("h2").kill().unwrap();
    let serving = ["n1", "n2", "n3", "h1"];
    wait_until("all were overdue", || {
        serving.iter().all(|name| expiry_s(&cluster, name) < unix_s())
    });
    for name in ["n1", "h1"] {
        cluster.process(name).kill().unwrap();
        cluster.process(name).start().unwrap();
        load.wait_for_writes(200);
    }
    // The volume's majority now needs a connection between two overdue nodes that is new.
    cluster.process("n2").kill().unwrap();
    load.wait_for_writes(200);

    set_life(&cluster, 365 * 24 * 3600);
    cluster.revive("c1");
    cluster.revive("n2");
    wait_for_warning(&cluster, "1 members (host h2) are overdue");
    cluster.revive("h2");
    wait_until("all were renewed", || !warnings(&cluster).contains("certificate"));
    load.stop().assert_on(uri);
}

#[test]
fn three_controllers_replace_the_authority_under_load_and_wait_for_those_that_are_away() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    wait_until("all were known", || {
        apis[0].get("certificates").ok::<Page<Certificate>>().items.len() == 8
    });
    let epoch = cluster.api.volume("disk").epoch;

    cluster.process("h2").kill().unwrap();
    cluster.process("c3").kill().unwrap();
    cluster.baton("cert replace-authority --timeout 0").failed(7, "still accepted");
    wait_for_warning(&cluster, "for the sake of 2 members (host h2, control c3)");
    apis[1].post("authority/replace", json!({ "number": 2 })).refused(409, "still being replaced");
    apis[1].post("authority/retire", json!({ "number": 2 })).refused(409, "no successor");
    cluster.revive("c3");
    cluster.revive("h2");
    for number in [2, 3] {
        for process in cluster.processes() {
            let name = process.name();
            wait_until(&format!("{name} trusted only {number}"), || {
                trusts_only(&cluster, name, number)
            });
        }
        load.wait_for_writes(200);
        // The repeat of an earlier call starts nothing.
        let repeated = apis[2].post("authority/replace", json!({ "number": 1 }));
        assert_eq!(repeated.ok::<baton_api::Authority>().number, number);
        if number == 2 {
            let c3 = cluster.process("c3").entry().api.unwrap();
            cluster.baton(&format!("cert replace-authority --api {c3}")).ok();
        }
    }
    let written = load.stop();
    written.assert_on(uri);
    eprintln!(
        "longest stall {:?}; epoch {epoch} to {}",
        written.longest_stall,
        cluster.api.volume("disk").epoch
    );

    // What is on the disks is enough to start from.
    cluster.processes().iter().for_each(|process| process.kill().unwrap());
    cluster.launch().unwrap();
    written.assert_on(uri);

    cluster.baton("cert revoke control c3").ok();
    wait_for_warning(&cluster, "(control c3) are revoked, but hold the key of authority 3");
    cluster.baton("cert replace-authority").ok();
    assert_eq!(Authority::load(credentials(&cluster, "c3")).unwrap().number(), 3);
    wait_until("the warning had gone", || !warnings(&cluster).contains("authority"));
}

#[test]
fn a_leaked_authority_buys_no_certificate_from_the_next_and_is_shut_out_with_it() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    let leaked = Authority::load(credentials(&cluster, "c1")).unwrap();
    cluster.process("h2").kill().unwrap();
    cluster.baton("cert replace-authority --timeout 0").failed(7, "host h2");

    // As a member that is away, and as a new one, by way of a successor of its own making.
    let tomorrow_s = unix_s() + 24 * 3600;
    let _as_h2 = start_stranger(&cluster, &leaked, "h2", tomorrow_s);
    let _as_h9 = start_stranger(&cluster, &leaked.successor().unwrap(), "h9", tomorrow_s);
    let forged =
        |name: &str| fs::read(cluster.dir().join(format!("stranger-{name}/cert.pem"))).unwrap();
    let before = ["h2", "h9"].map(forged);
    wait_for_warning(&cluster, "host h2 has connected with another key");
    wait_for_warning(&cluster, "host h9 is new here");
    wait_for_warning(&cluster, "for the sake of 1 members (host h2)");

    assert!(cluster.baton("cert replace-authority --force --timeout 1").ok().contains("host h2"));
    wait_for_warning(&cluster, "1 hosts are not connected: h2");
    wait_for_warning(&cluster, "(host h2) have missed a replacement");
    assert_eq!(["h2", "h9"].map(forged), before);

    // The real h2 is shut out too, until it joins again.
    let command = cluster.baton("invite h2 --as host --again").ok();
    let root = cluster.dir().join("root");
    fs::create_dir_all(root.join("var/lib/baton/credentials")).unwrap();
    fs::create_dir_all(root.join("etc/baton")).unwrap();
    std::os::unix::fs::symlink(
        credentials(&cluster, "h2"),
        root.join("var/lib/baton/credentials/host"),
    )
    .unwrap();
    fs::copy(cluster.dir().join("config/h2.toml"), root.join("etc/baton/host.toml")).unwrap();
    Ran::from(baton(command.strip_prefix("baton ").unwrap()).arg("--root").arg(root)).ok();
    cluster.revive("h2");
    wait_until("h2 was back", || !warnings(&cluster).contains("h2"));
    load.stop().assert_on(uri);
}

#[test]
fn an_authority_that_was_planted_in_a_member_is_removed_or_reported() {
    let cluster = TestCluster::start();
    let foreign = Authority::generate().unwrap();
    let [h1, h2] = ["h1", "h2"].map(|name| credentials(&cluster, name).join("ca.pem"));
    let genuine = fs::read_to_string(&h1).unwrap();
    fs::write(&h1, genuine.clone() + foreign.trust().pem()).unwrap();
    // This one claims to be later than the cluster's, so the member won't go back.
    fs::write(&h2, genuine.clone() + foreign.successor().unwrap().trust().pem()).unwrap();
    for name in ["h1", "h2"] {
        cluster.process(name).kill().unwrap();
        cluster.revive(name);
    }
    wait_until("h1 was mended", || fs::read_to_string(&h1).unwrap() == genuine);
    wait_for_warning(&cluster, "1 members (host h2) trust an authority that");
}

#[test]
fn a_revoked_controller_does_not_get_back_in_under_another_name() {
    let cluster = TestCluster::start();
    // Every controller has this key.
    let its_key = Authority::load(credentials(&cluster, "c1")).unwrap();
    cluster.baton("cert revoke control c2 --in-advance").ok();
    let _as_h9 = start_stranger(&cluster, &its_key, "h9", unix_s() + 3600);
    let has_joined = || cluster.api.get("hosts/h9").status == 200;
    wait_until("it was judged", || has_joined() || warnings(&cluster).contains("h9 is new here"));
    assert!(!has_joined(), "it is a member again");
}

#[test]
fn expiry_bars_a_member_that_has_never_joined() {
    let cluster = TestCluster::start();
    let authority = Authority::load(credentials(&cluster, "c1")).unwrap();
    let _overdue = start_stranger(&cluster, &authority, "h8", unix_s() - 1);
    let _in_time = start_stranger(&cluster, &authority, "h9", unix_s() + 3600);
    wait_until("h9 had joined", || cluster.api.get("hosts/h9").status == 200);
    wait_for_warning(&cluster, "host h8 is new here, and its certificate has expired");
    cluster.api.get("hosts/h8").refused(404, "h8");
    assert!(!cluster.baton("cert list").ok().contains("h8"));
}

fn schedule_backups(cluster: &TestCluster) {
    cluster.baton("backup schedule --all --every 1d --repository /mnt/backups").ok();
}

/// Moves each node's deposits aside, and leaves a file in their folder's place. Or undoes that.
fn set_deposits_aside(cluster: &TestCluster, is_aside: bool) {
    for node in cluster.with_role(Role::Node) {
        let [folder, aside] = ["deposits", "aside"].map(|it| node.entry().data.join(it));
        node.kill().unwrap();
        if is_aside {
            fs::create_dir_all(&folder).and_then(|()| fs::rename(&folder, aside)).unwrap();
            fs::write(folder, "").unwrap();
        } else {
            fs::remove_file(&folder).and_then(|()| fs::rename(aside, folder)).unwrap();
        }
        node.start().unwrap();
    }
}

/// L192.
#[test]
fn an_authority_is_retired_only_once_the_nodes_have_the_schedules_under_the_next() {
    let cluster = TestCluster::start();
    schedule_backups(&cluster);
    set_deposits_aside(&cluster, true);
    cluster.api.post("authority/replace", json!({ "number": 1 })).ok::<Value>();
    wait_until("it had got as far as it could", || {
        trusts_only(&cluster, "c1", 2) || warnings(&cluster).contains("no majority of the nodes")
    });
    assert!(!trusts_only(&cluster, "c1", 2), "it was retired too soon");
    set_deposits_aside(&cluster, false);
    wait_until("it was retired", || trusts_only(&cluster, "c1", 2));
    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_eq!(cluster.api.get("backup-schedules").ok::<Page<Value>>().items.len(), 1);
}

/// L192.
#[test]
fn a_rebuild_tells_of_schedules_that_a_forced_replacement_has_voided() {
    let cluster = TestCluster::start();
    schedule_backups(&cluster);
    set_deposits_aside(&cluster, true);
    cluster.baton("cert replace-authority --force").ok();
    cluster.process("c1").kill().unwrap();
    set_deposits_aside(&cluster, false);
    cluster.process("c1").empty_data().unwrap();
    cluster.revive("c1");
    assert!(rebuild_with(&cluster, "").ok().contains("no longer accepted"));
    wait_for_warning(&cluster, "no longer accepted");
    schedule_backups(&cluster);
    wait_until("the warning had gone", || !warnings(&cluster).contains("no longer accepted"));
}

/// H245.
#[test]
fn a_forced_replacement_with_no_patience_shuts_out_no_member_that_is_running() {
    let cluster = TestCluster::start();
    let said = cluster.baton("cert replace-authority --force --timeout 0").ok();
    assert!(!said.contains("behind"), "{said}");
    wait_until("all had the new one", || {
        cluster.processes().iter().all(|it| trusts_only(&cluster, it.name(), 2))
    });
}

/// K36.
#[test]
fn a_rebuild_forgets_neither_an_absent_controller_nor_that_a_revoked_one_has_the_key() {
    let mut etcd = Etcd::start();
    etcd.back_up();
    let (cluster, _) = cluster_on(&etcd);
    let listed = || cluster.api.get("certificates").ok::<Page<Certificate>>().items.len();
    wait_until("all were known", || listed() == 8);
    ["c2", "c3"].iter().for_each(|name| cluster.process(name).kill().unwrap());
    cluster.baton("cert revoke control c2").ok();
    etcd.restore();
    rebuild(&cluster);
    cluster.baton("cert replace-authority --timeout 0").failed(7, "control c3");
    cluster.revive("c3");
    wait_until("it was retired, and the roster knew", || {
        let has_noted = |it: &&str| log(&cluster, it).contains("a revoked controller's authority");
        ["c1", "c3"].iter().all(|it| trusts_only(&cluster, it, 2))
            && ["c1", "c3"].iter().any(has_noted)
    });

    // Only c3 has had the key of the second.
    cluster.baton("cert revoke control c3").ok();
    etcd.restore();
    rebuild(&cluster);
    assert!(cluster.baton("cert list").ok().contains("c3"));
    // That has the controller read the new catalog.
    cluster.api.get("authority").ok::<Value>();
    wait_for_warning(&cluster, "1 members (control c3) are revoked, but hold the key");
}
