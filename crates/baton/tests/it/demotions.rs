//! A node that stays away, and reboots beside it.

use std::path::Path;
use std::time::{Duration, Instant};

use baton_api::{Node, Status};
use baton_local::Shape;
use baton_nbd_client::Client;
use serde_json::json;

use crate::drives::{cluster_with, configure};
use crate::half_done::{lose_catalog, rebuild_with};
use crate::harness::{MIB, TestCluster, fetch, noise, run, wait_until};
use crate::old_disks::{IN_TIME, attach, begin_read, kill, write};

fn reboot(cluster: &TestCluster, nodes: &[&str]) {
    kill(cluster, nodes);
    for node in nodes {
        cluster.forget_boot(node);
        cluster.process(node).start().unwrap();
    }
}

/// With no controller. The disk then holds fours.
fn demote_n3(cluster: &TestCluster, uri: &str) {
    kill(cluster, &["n3", "c1"]);
    wait_for_demotions(cluster, &["n1", "n2"], 1);
    (2..5).for_each(|byte| write(uri, byte));
}

fn wait_for_demotions(cluster: &TestCluster, survivors: &[&str], count: u32) {
    wait_until("the absent node was demoted", || {
        let metrics =
            Vec::from_iter(survivors.iter().map(|it| fetch(&cluster.process(it).url("/metrics"))));
        let lines = metrics.iter().flatten().flat_map(|it| it.lines());
        let values = lines
            .filter(|it| it.contains("demotions"))
            .filter_map(|it| it.rsplit(' ').next()?.parse::<u32>().ok());
        values.sum::<u32>() == count
    });
}

fn fill(uri: &str) {
    let mut disk = Client::connect(uri).unwrap();
    (1..128).for_each(|at| disk.write(at * MIB, &noise(at, MIB as usize)).unwrap());
}

/// Starts the node with drives that need a minute or more for what `fill` wrote.
fn slow_down(cluster: &TestCluster, node: &str) {
    configure(cluster, node, |it| it.emulate = Some(toml::from_str("mib_s = 1").unwrap()));
    cluster.revive(node);
}

fn wait_until_status_names(cluster: &TestCluster, what: &str) {
    wait_until("the status named the wait", || {
        cluster.api.get("status").ok::<Status>().problems.iter().any(|it| {
            it.message.contains(what)
                && it.message.ends_with(": disk")
                && it.advice.contains("`baton node expel n2`")
        })
    });
}

/// It is one story, since a demotion takes 30 s.
#[test]
fn a_node_that_stays_away_holds_up_no_reboot_and_inherits_the_vote_of_one_that_is_expelled() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    demote_n3(&cluster, &uri);
    cluster.revive("c1");
    wait_until("n2 had reported", || cluster.api.get("nodes/n2").body["up"] == true);
    for nodes in [&["n1"][..], &["n1", "n2"]] {
        reboot(&cluster, nodes);
        assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(4)), "after {nodes:?}");
    }

    write(&uri, 5);
    wait_until("n2 had reported", || cluster.api.get("nodes/n2").body["up"] == true);
    cluster.baton("node expel n2").failed(4, "is up");
    kill(&cluster, &["n2"]);
    wait_until("it had no majority", || {
        cluster.api.get("status").ok::<Status>().unavailable.count == 1
    });
    cluster.baton("node expel n2").failed(4, "last good copy");
    cluster.forget_boot("n3");
    cluster.revive("n3");
    let read = begin_read(&uri);
    wait_until_status_names(&cluster, "wait for node n2");
    // For all that the controller can tell, it is about to reconnect.
    cluster.baton("node expel n2").failed(4, "repeat this with --revoke");
    assert!(read.try_recv().is_err());
    cluster.baton("node expel n2 --revoke").ok();
    assert_eq!(read.recv_timeout(IN_TIME), Ok(Some(5)));
    write(&uri, 6);
}

#[test]
fn five_of_six_nodes_reboot_beside_a_drained_one_whose_undrain_then_restores_its_vote() {
    let cluster = TestCluster::with(Shape { nodes: 6, cores_per_node: 1, ..Shape::default() });
    let uri = attach(&cluster);
    let replicas = cluster.api.volume("disk").replicas;
    let [absent, next] = [0, 1].map(|it| replicas[it].node.as_str());
    let others =
        Vec::from_iter(["n1", "n2", "n3", "n4", "n5", "n6"].into_iter().filter(|it| *it != absent));
    cluster.baton(&format!("node drain {absent}")).ok();
    kill(&cluster, &[absent]);
    wait_for_demotions(&cluster, &others, 1);
    (2..5).for_each(|byte| write(&uri, byte));
    reboot(&cluster, &others);
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(4)));

    cluster.forget_boot(absent);
    cluster.process(absent).start().unwrap();
    cluster.baton(&format!("node undrain {absent}")).ok();
    cluster.baton(&format!("node drain {next}")).ok();
    kill(&cluster, &[next]);
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(4)));
    write(&uri, 5);
}

/// T44.
#[test]
fn a_node_that_returns_during_its_own_rebuild_votes_so_that_another_may_crash() {
    let cluster = TestCluster::with(Shape { nodes: 4, racks: 4, ..Shape::default() });
    let uri = attach(&cluster);
    fill(&uri);
    let replicas = || cluster.api.volume("disk").replicas;
    let is_on = |node: &str| replicas().iter().any(|it| it.node == node);
    let [absent, next, last] = [0, 1, 2].map(|it| replicas()[it].node.clone());
    let spare = ["n1", "n2", "n3", "n4"].into_iter().find(|it| !is_on(it)).unwrap();
    kill(&cluster, &[spare, &absent]);
    slow_down(&cluster, spare);
    wait_for_demotions(&cluster, &[&next, &last], 1);
    write(&uri, 2);
    cluster.api.post(&format!("nodes/{absent}/remove"), json!({})).ok::<Node>();
    wait_until("the rebuild had begun", || is_on(spare));
    cluster.process(spare).pause().unwrap();

    cluster.revive(&absent);
    wait_until("the volume could spare a node", || {
        cluster.api.get(&format!("nodes/{next}/can-stop")).body["can_stop"] == true
    });
    kill(&cluster, &[&next]);
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(2)));
    write(&uri, 3);
}

#[test]
fn a_survivor_that_returns_empty_is_named_and_keeps_its_place_once_its_old_disk_is_expelled() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    demote_n3(&cluster, &uri);
    kill(&cluster, &["n2"]);
    cluster.process("n2").empty_data().unwrap();
    ["c1", "n2", "n3"].into_iter().for_each(|it| cluster.revive(it));
    let read = begin_read(&uri);
    wait_until_status_names(&cluster, "the replicas that were on node n2");
    wait_until("n2 had reported", || cluster.api.get("nodes/n2").body["up"] == true);
    assert!(read.try_recv().is_err());
    cluster.baton("node expel n2").ok();
    assert_eq!(read.recv_timeout(IN_TIME), Ok(Some(4)));
    cluster.api.wait_healthy("disk");
}

/// L161. Reports tell of the risk only some seconds after the boot.
#[test]
fn a_voter_whose_disk_is_out_of_its_bay_is_not_revoked_unasked_as_the_other_reboots() {
    let cluster = TestCluster::start();
    demote_n3(&cluster, &attach(&cluster));
    cluster.revive("c1");
    kill(&cluster, &["n1", "n2"]);
    cluster.process("n2").empty_data().unwrap();
    ["n2", "n3"].into_iter().for_each(|it| cluster.revive(it));
    cluster.forget_boot("n1");
    cluster.process("n1").start().unwrap();
    wait_until("n1 had reported the wait", || {
        let answer = cluster.api.post("revocations", json!({ "role": "node", "name": "n2" }));
        answer.refused(409, "data in disk");
        cluster.api.get("nodes/n2/expulsion").body["waiting"] == 1
    });
}

/// L181.
#[test]
fn a_voter_with_an_old_disk_in_its_bay_is_not_revoked_unasked_after_the_other_reboots() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    let (data, old) = (cluster.process("n2").entry().data, cluster.dir().join("old"));
    let copy = |from: &Path, to: &Path| {
        run(&format!("cp -aT --sparse=always {} {}", from.display(), to.display())).ok()
    };
    kill(&cluster, &["n2"]);
    copy(&data, &old);
    cluster.revive("n2");
    cluster.api.wait_healthy("disk");
    demote_n3(&cluster, &uri);
    kill(&cluster, &["n1", "n2"]);
    cluster.process("n2").empty_data().unwrap();
    copy(&old, &data);
    cluster.forget_boot("n1");
    ["c1", "n2", "n3", "n1"].into_iter().for_each(|it| cluster.revive(it));
    wait_until("n1 had reported the wait", || {
        cluster.api.get("nodes/n2/expulsion").body["waiting"] == 1
    });
    // Any answers that could end the doubt have come by the end of this.
    let began = Instant::now();
    wait_until("it had been refused for long", || {
        cluster.baton("cert revoke node n2").failed(4, "data in disk");
        began.elapsed() > IN_TIME / 2
    });
    cluster.baton("node expel n2 --accept-data-loss").ok();
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(4)));
}

/// W230.
#[test]
fn the_status_calls_no_expulsion_harmless_that_would_give_up_another_volumes_last_copy() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let (api, uri) = (&cluster.api, attach(&cluster));
    let is_on_n1 = |volume: &str| api.volume(volume).replicas.iter().any(|it| it.node == "n1");
    let [survivor, other] = if is_on_n1("disk") { ["n1", "n4"] } else { ["n4", "n1"] };
    kill(&cluster, &["n3"]);
    wait_for_demotions(&cluster, &[survivor, "n2"], 1);
    (2..5).for_each(|byte| write(&uri, byte));
    wait_until("a volume was on the other node", || {
        api.post("volumes", json!({ "name": "late", "size_bytes": MIB })).ok::<serde_json::Value>();
        is_on_n1("late") == (other == "n1") || api.delete("volumes/late").status != 204
    });
    kill(&cluster, &["n2", other]);
    cluster.revive("n3");
    wait_until_status_names(&cluster, "wait for node n2");
    cluster.baton("node expel n2 --revoke").failed(4, "1 volumes: late");
    let problems = api.get("status").ok::<Status>().problems;
    assert!(problems.iter().all(|it| !it.advice.contains("loses nothing")), "{problems:?}");
}

#[test]
fn a_survivor_that_waits_for_a_drive_is_not_revoked_by_an_expulsion() {
    let cluster = cluster_with(2, 1);
    let uri = attach(&cluster);
    demote_n3(&cluster, &uri);
    // No write-off is approved unasked for a volume that n3 has never had.
    cluster.revive("c1");
    wait_until("it was created", || {
        cluster
            .api
            .post("volumes", serde_json::json!({ "name": "late", "size_bytes": 1 << 20 }))
            .body["name"]
            == "late"
    });
    wait_for_demotions(&cluster, &["n1", "n2"], 2);
    (0..3).for_each(|_| write(&uri, 4));
    // A target on n1 would give n3 that volume. After a restart n1 has none, and can't be elected.
    kill(&cluster, &["n2", "n1"]);
    std::fs::remove_dir_all(cluster.process("n2").entry().data.join("d0")).unwrap();
    ["n1", "n3"].into_iter().for_each(|it| cluster.revive(it));
    wait_until("both volumes waited for n2", || {
        cluster.api.get("nodes/n2/expulsion").body["waiting"] == 2
    });
    cluster.baton("node expel n2").failed(4, "repeat this with --revoke");

    cluster.process("n2").start().unwrap();
    wait_until("the status said what to do", || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|it| it.advice.contains("is running, and stays"))
            && problems.iter().any(|it| it.message.contains("n2 waits to write off"))
    });
    cluster.baton("node expel n2 --revoke").failed(4, "is running");
    cluster.baton("node expel n2").ok();
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(4)));
    cluster.api.wait_healthy("late");
    cluster.api.wait_healthy("disk");
}

/// The disk then holds twos.
fn begin_rebuild_on_n3(cluster: &TestCluster) -> String {
    let uri = attach(cluster);
    fill(&uri);
    write(&uri, 2);
    kill(cluster, &["n3"]);
    cluster.process("n3").empty_data().unwrap();
    slow_down(cluster, "n3");
    wait_until("the rebuild had begun", || {
        cluster.api.get("nodes/n3").body["rebuilding_extents"].as_u64() > Some(0)
    });
    uri
}

/// H195.
#[test]
fn one_of_two_voters_is_written_off_unasked_if_that_costs_it_no_vote() {
    let cluster = cluster_with(3, 1);
    let uri = begin_rebuild_on_n3(&cluster);
    kill(&cluster, &["n2"]);
    std::fs::remove_dir_all(cluster.process("n2").entry().data.join("d2")).unwrap();
    cluster.process("n2").start().unwrap();
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(2)));
    write(&uri, 3);
}

/// H130 and H131.
#[test]
fn one_of_two_voters_is_not_written_off_unasked_and_a_learner_inherits_its_vote() {
    let cluster = cluster_with(2, 1);
    let uri = begin_rebuild_on_n3(&cluster);
    kill(&cluster, &["n2"]);
    std::fs::remove_dir_all(cluster.process("n2").entry().data.join("d0")).unwrap();
    cluster.process("n2").start().unwrap();
    wait_until("the write-off waited for the vote", || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|it| it.message.ends_with("a vote that is needed by disk"))
    });
    wait_until_status_names(&cluster, "wait for node n2");
    cluster.baton("node expel n2").ok();
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(2)));
    write(&uri, 3);
}

/// L460. The expulsion would approve the write-off, for the node's other volumes too.
#[test]
fn an_expulsion_writes_off_no_last_copy_of_blocks_that_have_rotted_unnoticed() {
    let shape = Shape { nodes: 4, racks: 4, cores_per_node: 1, ..Shape::default() };
    let cluster = crate::drives::cluster_of(&shape, 2);
    cluster.baton("node drain n3").ok();
    crate::last_copies::rotten_volume(&cluster, 1, ["n1", "n4"]);
    cluster.baton("node undrain n3").ok();
    cluster.baton("node drain n4").ok();
    begin_rebuild_on_n3(&cluster);
    kill(&cluster, &["n2"]);
    std::fs::remove_dir_all(cluster.process("n2").entry().data.join("d0")).unwrap();
    cluster.process("n2").start().unwrap();
    wait_until("it asked", || cluster.api.get("nodes/n2").ok::<Node>().write_off.is_some());
    wait_until("a volume had been read, and waited for the vote", || {
        let plan = cluster.api.get("nodes/n2/expulsion").body;
        plan["waiting"] == 1 && plan["at_risk"]["first"][0] != "disk"
    });
    // The other volume is at risk whenever its slowed node passes for failing.
    wait_until("it was refused for the rotten volume alone", || {
        let ran = cluster.baton("node expel n2");
        assert_eq!(ran.code, Some(4), "{ran:?}");
        ran.stderr.contains("1 volumes: db")
    });
}

/// H132.
#[test]
fn an_expulsion_ends_the_wait_though_half_of_the_nodes_are_down() {
    let cluster = TestCluster::with(Shape { nodes: 4, ..Shape::default() });
    let uri = attach(&cluster);
    let is_on_n1 = cluster.api.volume("disk").replicas.iter().any(|it| it.node == "n1");
    let [gone, other] = if is_on_n1 { ["n1", "n4"] } else { ["n4", "n1"] };
    kill(&cluster, &["n3"]);
    wait_for_demotions(&cluster, &[gone, "n2"], 1);
    (2..5).for_each(|byte| write(&uri, byte));
    kill(&cluster, &["n1", "n4"]);
    cluster.revive("n3");
    wait_until("the volume waited for it", || {
        cluster.api.get(&format!("nodes/{gone}/expulsion")).body["waiting"] == 1
    });
    cluster.baton(&format!("node expel {gone} --revoke")).ok();
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(4)));

    // No majority has saved the revocation when the catalog is lost.
    write(&uri, 5);
    crate::half_done::lose_catalog(&cluster);
    cluster.process(other).start().unwrap();
    crate::half_done::rebuild(&cluster);
    assert!(cluster.baton("cert revoked").ok().contains(gone));
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(5)));
}

#[test]
fn nodes_that_trust_their_flushes_go_on_after_a_power_cut_that_kills_one() {
    let cluster = TestCluster::adjusted(&Shape::default(), |cluster| {
        ["n1", "n2"].iter().for_each(|it| configure(cluster, it, |it| it.trust_flushes = true));
    });
    let uri = attach(&cluster);
    kill(&cluster, &["n3", "c1"]);
    reboot(&cluster, &["n1", "n2"]);
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(1)));
}

#[test]
fn a_controller_that_keeps_restarting_puts_off_no_rebuild() {
    let cluster = TestCluster::with(Shape {
        nodes: 4,
        racks: 4,
        repair_grace_s: Some(9),
        ..Shape::default()
    });
    attach(&cluster);
    let absent = cluster.api.volume("disk").replicas[0].node.clone();
    kill(&cluster, &[&absent]);
    let mut started = Instant::now();
    wait_until("its replica was rebuilt", || {
        if started.elapsed() > Duration::from_secs(7) {
            kill(&cluster, &["c1"]);
            started = Instant::now();
            cluster.revive("c1");
        }
        cluster.api.volume("disk").replicas.iter().filter(|it| it.node != absent).count() == 3
    });
}

/// L281.
#[test]
fn a_voter_is_not_revoked_unasked_before_the_other_has_said_that_it_reads_its_copy() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    fill(&uri);
    demote_n3(&cluster, &uri);
    kill(&cluster, &["n1", "n2"]);
    cluster.revive("c1");
    cluster.revive("n1");
    crate::failure_domains::delay_disk(&cluster, "n1", 400);
    cluster.revive("n3");
    wait_until("the wait was reported", || {
        cluster.baton("cert revoke node n2").failed(4, "disk");
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|it| it.message.contains("wait for node n2"))
    });
}

/// L325.
#[test]
fn a_rebuild_expels_no_voter_unasked_before_the_other_has_read_its_copy() {
    let cluster = TestCluster::start();
    let uri = attach(&cluster);
    fill(&uri);
    demote_n3(&cluster, &uri);
    kill(&cluster, &["n1", "n2"]);
    cluster.revive("c1");
    slow_down(&cluster, "n1");
    lose_catalog(&cluster);
    cluster.revive("n3");
    rebuild_with(&cluster, "--expel n2").failed(4, "last copies");

    kill(&cluster, &["n1"]);
    configure(&cluster, "n1", |it| it.emulate = None);
    cluster.revive("n1");
    wait_until("the copy had been read", || {
        cluster.api.send("POST", "catalog/rebuild", r#"{"expel":["n2"]}"#).status == 200
    });
    assert_eq!(begin_read(&uri).recv_timeout(IN_TIME), Ok(Some(4)));
}
