//! A name that joins again on another machine, while the old machine still has its key.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;

use baton_api::{CatalogState, Node, Status};
use baton_local::Role;
use baton_nbd_client::Client;
use baton_net::{Credentials, Directory};
use baton_proto::admin::Done;
use baton_proto::roster::RosterCommand;
use serde_json::{Value, json};

use crate::control_edges::{kill, revive, write};
use crate::etcd::{Etcd, cluster_on};
use crate::half_done::{lose_catalog, rebuild_with};
use crate::harness::{BATON, Background, GIB, Load, Ran, TestCluster, baton, fetch, wait_until};

/// The new machine.
pub struct Successor {
    pub root: PathBuf,
    role: Role,
    address: String,
}

impl Successor {
    pub fn join(cluster: &TestCluster, name: &str) -> Self {
        Self::join_in(cluster, name, &format!("new-{name}"))
    }

    fn join_in(cluster: &TestCluster, name: &str, folder: &str) -> Self {
        let (old, root) = (cluster.process(name), cluster.dir().join(folder));
        let [a, b, c, d] = old.entry().address.octets();
        let new = Self { root, role: old.role(), address: format!("{a}.{b}.{c}.{}", 150 + d) };
        join_again(cluster, name, &new.root, &new.address);
        if new.role == Role::Node {
            let mut config: toml::Table =
                fs::read_to_string(new.config()).unwrap().parse().unwrap();
            config.insert("capacity".into(), (GIB as i64).into());
            fs::write(new.config(), config.to_string()).unwrap();
        }
        new
    }

    fn config(&self) -> PathBuf {
        self.root.join(format!("etc/baton/{}.toml", self.role))
    }

    pub fn start(&self) -> Background {
        self.start_on(BATON.as_ref())
    }

    pub fn start_on(&self, program: &Path) -> Background {
        let words = format!("{} {} run --config", program.display(), self.role);
        let mut command = Background::command(&words);
        Background::spawn(command.arg(self.config()).stderr(Stdio::inherit()))
    }
}

pub fn join_again(cluster: &TestCluster, name: &str, root: &Path, address: &str) {
    let role = cluster.process(name).role();
    let command = cluster.baton(&format!("invite {name} --as {role} --again")).ok();
    let options = if role == Role::Node { "--rack r1 --cores 1" } else { "" };
    let words = format!("{} --address {address} {options}", &command["baton ".len()..]);
    Ran::from(baton(&words).arg("--root").arg(root)).ok();
}

pub fn log(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.process(name).log()).unwrap()
}

/// Switches the old machine on, until each of these has turned it away.
pub fn assert_refused(cluster: &TestCluster, old: &str, by: &[&str]) {
    let refusals = |name: &&str| log(cluster, name).matches("refused it: the key has").count();
    let before: Vec<_> = by.iter().map(refusals).collect();
    cluster.process(old).start().unwrap();
    for (name, before) in by.iter().zip(before) {
        wait_until(&format!("{name} had refused the old {old}"), || refusals(name) > before);
    }
    cluster.process(old).kill().unwrap();
}

fn rebuild(cluster: &TestCluster) {
    wait_until("the catalog was found out", || {
        cluster.api.get("status").ok::<Status>().catalog == CatalogState::Old
    });
    wait_until("it was rebuilt", || cluster.api.post("catalog/rebuild", Value::Null).status == 200);
}

pub fn wait_for_export(cluster: &TestCluster, root: &Path) -> String {
    let name = |it: fs::DirEntry| {
        Some(it.path()).filter(|it| it.extension().is_some_and(|it| it == "sock"))
    };
    let find = || fs::read_dir(root.join("run/baton")).ok()?.flatten().find_map(name);
    wait_until("the new machine had the export", || find().is_some());
    cluster.api.wait_healthy("disk");
    baton_api::uri("disk", find().unwrap().to_str().unwrap())
}

fn wait_for_node_at(cluster: &TestCluster, address: &str) {
    wait_until(&format!("n1 was up at {address}"), || {
        let node = cluster.api.get("nodes/n1").ok::<Node>();
        node.up && node.address.starts_with(&format!("{address}:"))
    });
}

#[test]
fn a_replaced_host_is_refused_with_or_without_a_controller_and_fences_nobody() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.process("h1").kill().unwrap();
    let new = Successor::join(&cluster, "h1");
    let _running = new.start();
    let uri = &wait_for_export(&cluster, &new.root);
    let load = Load::start(uri);
    load.wait_for_writes(50);
    assert_refused(&cluster, "h1", &["c1"]);
    load.wait_for_writes(50);

    cluster.process("c1").kill().unwrap();
    for node in ["n1", "n2", "n3"] {
        cluster.process(node).kill().unwrap();
        cluster.process(node).start().unwrap();
    }
    load.wait_for_writes(50);
    assert_refused(&cluster, "h1", &["h1"]);
    load.wait_for_writes(50);
    load.stop().assert_on(uri);
}

#[test]
fn a_replaced_node_stays_out_after_a_restore_and_can_have_its_name_back_with_a_new_key() {
    let mut etcd = Etcd::start();
    let (cluster, _) = cluster_on(&etcd);
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB / 16).exports["disk"];
    let load = Load::start(uri);
    etcd.back_up();
    cluster.process("n1").kill().unwrap();
    let new = Successor::join(&cluster, "n1");
    let running = new.start();
    wait_for_node_at(&cluster, &new.address);
    cluster.api.wait_healthy("disk");
    assert_refused(&cluster, "n1", &["n1"]);

    etcd.restore();
    rebuild(&cluster);
    wait_for_node_at(&cluster, &new.address);
    assert_refused(&cluster, "n1", &["n1"]);
    // Only a key that the catalog takes for the name's own is certified again.
    cluster.baton("cert replace-authority --timeout 40").ok();

    drop(running);
    let folder = cluster.dir().join("credentials/n1");
    let key = || Credentials::load(&folder).unwrap().certificate().key;
    let (shut_out, address) = (key(), cluster.process("n1").entry().address.to_string());
    join_again_in_place(&cluster, "n1");
    assert_ne!(key(), shut_out);
    cluster.revive("n1");
    wait_for_node_at(&cluster, &address);
    cluster.api.wait_healthy("disk");
    load.stop().assert_on(uri);
}

fn has_shown_another_key(cluster: &TestCluster) -> bool {
    let problems = cluster.api.get("status").ok::<Status>().problems;
    problems.iter().any(|it| it.message.contains("host h1 has connected with another key"))
}

/// Switches the old h1 on, while the new one is off.
fn assert_old_host_stays_out(cluster: &TestCluster) {
    let is_up = || cluster.api.get("hosts/h1").body["up"] == true;
    wait_until("the new machine was off", || !is_up());
    cluster.process("h1").start().unwrap();
    let is_refused = || log(cluster, "c1").contains("refused it: the key has");
    wait_until("the old machine had dialled", || is_up() || is_refused());
    assert!(is_refused(), "the old machine is let in");
}

/// The new machine has had the export, and is off.
fn replace_a_host_whose_key_was_lost(cluster: &TestCluster) -> Successor {
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    kill(cluster, &["h1"]);
    lose_catalog(cluster);
    rebuild(cluster);
    let new = Successor::join(cluster, "h1");
    let _running = new.start();
    wait_for_export(cluster, &new.root);
    new
}

/// Whether the roster on the node's disk shuts anyone out.
fn has_saved_a_shut_out(cluster: &TestCluster, node: &str) -> bool {
    let saved = Directory::open(cluster.process(node).entry().data.join("directory"));
    let Ok(Done::Register(register)) = saved.obey(RosterCommand::Show) else { unreachable!() };
    register.held.is_some_and(|it| !it.roster.shut_outs().members.is_empty())
}

/// The new machine first connects while only n3 is up. Everything is off afterwards.
fn replace_a_host_while_only_n3_is_up(cluster: &TestCluster) {
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.api.wait_healthy("disk");
    let new = Successor::join(cluster, "h1");
    kill(cluster, &["h1", "n1", "n2"]);
    let _running = new.start();
    wait_until("n3 had saved it", || has_saved_a_shut_out(cluster, "n3"));
    kill(cluster, &["n3", "c1"]);
}

/// With the credentials that the cluster's own process of that name uses.
pub fn join_again_in_place(cluster: &TestCluster, name: &str) {
    let (process, root) = (cluster.process(name), cluster.dir().join(format!("old-{name}")));
    let link = root.join(format!("var/lib/baton/credentials/{}", process.role()));
    fs::create_dir_all(link.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(cluster.dir().join("credentials").join(name), link).unwrap();
    join_again(cluster, name, &root, &process.entry().address.to_string());
}

fn rebuild_without_n3(cluster: &TestCluster) {
    cluster.process("c1").empty_data().unwrap();
    revive(cluster, &["c1", "n1", "n2"]);
    rebuild_with(cluster, "--expel n3").ok();
}

#[test]
fn a_key_that_was_lost_with_the_catalog_is_shut_out_when_it_shows_itself() {
    let cluster = TestCluster::start();
    replace_a_host_whose_key_was_lost(&cluster);
    assert_old_host_stays_out(&cluster);
}

#[test]
fn a_later_key_is_not_taken_for_one_that_was_lost_with_the_catalog() {
    let cluster = TestCluster::start();
    let new = replace_a_host_whose_key_was_lost(&cluster);
    let folder = new.root.join("var/lib/baton/credentials/host");
    fs::remove_dir_all(&folder).unwrap();
    let mut issue = baton("cert issue host h1 --authority");
    Ran::from(issue.arg(cluster.dir().join("credentials/c1")).arg("--out").arg(folder)).ok();
    let _running = new.start();
    let is_shut_out = || log(&cluster, "c1").contains("refused it: the key has");
    wait_until("it had connected", || is_shut_out() || has_shown_another_key(&cluster));
    assert!(!is_shut_out());
    let uri = &cluster.api.vm("next", "h1", &["next"], GIB).exports["next"];
    Client::connect(uri).unwrap().write(0, &[1; 4096]).unwrap();
    assert!(!is_shut_out());
}

#[test]
fn a_shut_out_that_only_one_node_has_heard_of_outlasts_a_rebuild() {
    let cluster = TestCluster::start();
    replace_a_host_while_only_n3_is_up(&cluster);
    cluster.process("c1").empty_data().unwrap();
    revive(&cluster, &["c1", "n1", "n2", "n3"]);
    rebuild(&cluster);
    assert_old_host_stays_out(&cluster);
}

/// W66.
#[test]
fn a_shut_out_outlasts_a_rebuild_without_one_of_the_nodes_that_confirmed_it() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.api.wait_healthy("disk");
    kill(&cluster, &["h1", "n1"]);
    let new = Successor::join(&cluster, "h1");
    let running = new.start();
    wait_until("n2 had saved it", || has_saved_a_shut_out(&cluster, "n2"));
    drop(running);
    kill(&cluster, &["n2", "n3", "c1"]);
    rebuild_without_n3(&cluster);
    assert_old_host_stays_out(&cluster);
}

#[test]
fn a_join_that_the_catalog_has_lost_still_shuts_the_old_key_out() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    kill(&cluster, &["h1"]);
    let new = Successor::join(&cluster, "h1");
    lose_catalog(&cluster);
    rebuild(&cluster);
    let running = new.start();
    wait_for_export(&cluster, &new.root);
    drop(running);
    assert_old_host_stays_out(&cluster);
}

#[test]
fn nodes_that_are_cut_off_from_all_who_know_do_not_serve_a_replaced_host() {
    let cluster = TestCluster::start();
    let uri = cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    kill(&cluster, &["h1"]);
    let rosters = ["n1", "n2"].map(|name| cluster.process(name).entry().data.join("directory"));
    let stale = rosters.each_ref().map(|path| fs::read(path).unwrap());
    let new = Successor::join(&cluster, "h1");
    let running = new.start();
    Client::connect(&wait_for_export(&cluster, &new.root)).unwrap().write(0, &[2; 4096]).unwrap();
    drop(running);
    kill(&cluster, &["c1", "n1", "n2", "n3"]);
    // As in a larger cluster, whose other nodes have confirmed the change.
    rosters.iter().zip(stale).for_each(|(path, stale)| fs::write(path, stale).unwrap());
    ["n1", "n2", "h1"].iter().for_each(|name| cluster.process(name).start().unwrap());
    wait_until("it had its export", || Client::connect(&uri).is_ok());
    let write = thread::spawn(move || Client::connect(&uri).unwrap().write(0, &[1; 4096]));
    wait_until("the write was answered", || write.is_finished());
    assert!(write.join().unwrap().is_err(), "the old machine is let in");
}

#[test]
fn a_rebuild_that_no_node_answers_says_how_to_mend_a_controller_whose_key_is_shut_out() {
    let cluster = TestCluster::start();
    kill(&cluster, &["n1", "n2", "n3"]);
    lose_catalog(&cluster);
    let report =
        cluster.api.send("POST", "catalog/rebuild", &json!({ "dry_run": true }).to_string());
    let report = report.body.to_string();
    assert!(report.contains("baton cert issue"), "{report}");
}

#[test]
fn a_join_that_is_abandoned_shuts_nobody_out_and_is_shut_out_by_the_next() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    let abandoned = Successor::join(&cluster, "h1");
    for name in ["c1", "h1"] {
        cluster.process(name).kill().unwrap();
        cluster.revive(name);
        load.wait_for_writes(50);
    }
    wait_until("the old machine was named", || has_shown_another_key(&cluster));

    join_again_in_place(&cluster, "h1");
    wait_until("a key was shut out", || log(&cluster, "c1").contains("shut out a key"));
    let _late = abandoned.start();
    wait_until("it was refused", || log(&cluster, "c1").contains("refused it: the key has"));
    load.wait_for_writes(50);
    load.stop().assert_on(uri);
}

#[test]
fn a_replaced_controller_stops_and_its_successor_serves() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    let (old, root) = (cluster.process("c3"), cluster.dir().join("new"));
    let is_known = || cluster.baton("cert list").ok().contains("c3");
    wait_until("its key was known", is_known);
    old.kill().unwrap();
    let new = Successor { root, role: Role::Control, address: old.entry().address.to_string() };
    let config = fs::read_to_string(cluster.dir().join("config/c3.toml")).unwrap();
    let mut config: toml::Table = config.parse().unwrap();
    for (key, path) in [("credentials", "var/lib/baton/credentials/control"), ("data", "data")] {
        config.insert(key.into(), new.root.join(path).to_str().unwrap().into());
    }
    fs::create_dir_all(new.root.join("etc/baton")).unwrap();
    fs::write(new.config(), config.to_string()).unwrap();
    join_again(&cluster, "c3", &new.root, &new.address);
    let running = new.start();
    wait_until("a key was shut out", || has_saved_a_shut_out(&cluster, "n1"));
    drop(running);

    old.start().unwrap();
    wait_until("the old one had stopped", || !old.is_running());
    assert!(log(&cluster, "c3").contains("this one's key is shut out"));
    let _running = new.start();
    wait_until("the new one was ready", || fetch(&old.url("/ready")).is_some());
    wait_until("it served", || apis[2].get("status").ok::<Status>().hosts_up == 2);
    apis[2].vm("vm", "h1", &["disk"], GIB);
}

#[test]
fn machines_whose_names_were_joined_in_vain_are_certified_by_the_next_authority() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    for name in ["h1", "h2", "n1"] {
        join_again(&cluster, name, &cluster.dir().join(format!("new-{name}")), "127.9.9.9");
    }
    cluster.process("h2").kill().unwrap();
    cluster.revive("h2");
    cluster.baton("cert replace-authority --timeout 45").ok();
    load.wait_for_writes(50);
    load.stop().assert_on(uri);
    cluster.api.vm("next", "h2", &["next"], GIB);
}

#[test]
fn a_successor_is_certified_though_the_old_machine_has_connected_since_its_join() {
    let cluster = TestCluster::start();
    let new = Successor::join(&cluster, "h1");
    cluster.process("h1").kill().unwrap();
    cluster.revive("h1");
    wait_until("the old machine was named", || has_shown_another_key(&cluster));
    cluster.process("h1").kill().unwrap();
    let _running = new.start();
    wait_until("a key was shut out", || log(&cluster, "c1").contains("shut out a key"));
    cluster.baton("cert replace-authority --timeout 45").ok();
    assert!(!has_shown_another_key(&cluster));
}

/// H58.
#[test]
fn a_machine_that_has_its_name_back_stays_in_when_an_earlier_shut_out_comes_to_light() {
    let cluster = TestCluster::start();
    replace_a_host_while_only_n3_is_up(&cluster);
    rebuild_without_n3(&cluster);
    join_again_in_place(&cluster, "h1");

    cluster.process("n3").start().unwrap();
    cluster.process("h1").start().unwrap();
    let is_up = || cluster.api.get("hosts/h1").body["up"] == true;
    let is_refused = || log(&cluster, "c1").contains("refused it: the key has");
    wait_until("it had dialled", || is_up() || is_refused());
    assert!(!is_refused(), "the rightful machine is shut out");
    let exports = || cluster.api.get("attachments/vm").ok::<baton_api::Attachment>().exports;
    wait_until("it had named its socket", || !exports().is_empty());
    let uri = &exports()["disk"];
    let load = Load::start(uri);
    load.wait_for_writes(50);
    load.stop().assert_on(uri);
}

/// H281.
#[test]
fn a_local_cluster_comes_up_again_without_a_member_that_has_been_replaced() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    cluster.process("h1").kill().unwrap();
    let new = Successor::join(&cluster, "h1");
    let running = new.start();
    wait_for_export(&cluster, &new.root);
    wait_until("n1 had saved the replacement", || has_saved_a_shut_out(&cluster, "n1"));
    drop(running);
    ["c1", "n1", "n2", "n3", "h2"].iter().for_each(|it| cluster.process(it).kill().unwrap());
    cluster.launch().unwrap();
    assert_eq!(cluster.api.get("hosts/h2").ok::<Value>()["up"], true);
}

/// L280.
#[test]
fn a_machine_does_not_take_a_last_copys_name_back_unasked_though_it_had_the_same_address() {
    join_after_a_successor_at_the_same_address(|_| ()).failed(4, "last copy of data in db");
}

/// W352.
#[test]
fn a_rebuilt_catalog_tells_a_former_machine_from_its_successor_at_the_same_address() {
    let join = join_after_a_successor_at_the_same_address(|cluster| {
        lose_catalog(cluster);
        rebuild(cluster);
    });
    assert_ne!(join.code, Some(0), "the join asked for nothing");
    join.failed(4, "last copy of data in db");
}

fn join_after_a_successor_at_the_same_address(meanwhile: fn(&TestCluster)) -> Ran {
    let cluster = TestCluster::start();
    let start = |machine: &Successor| {
        let disks = || {
            let log = log(&cluster, "c1");
            let disks = log.split("node=\"n1\" shard=0 disk=").skip(1);
            BTreeSet::from_iter(disks.filter_map(|it| it.lines().next())).len()
        };
        let (before, running) = (disks(), machine.start());
        wait_until("the catalog had its disk", || disks() > before);
        running
    };
    let first = Successor::join(&cluster, "n1");
    kill(&cluster, &["n1"]);
    drop(start(&first));
    let running = start(&Successor::join_in(&cluster, "n1", "second"));
    let uri = &cluster.api.vm("vm", "h1", &["db"], GIB).exports["db"];
    cluster.api.wait_healthy("db");
    meanwhile(&cluster);
    cluster.api.wait_healthy("db");
    kill(&cluster, &["n3"]);
    write(uri, 7);

    let invited = cluster.baton("invite n1 --as node --again").ok();
    let words = format!("{} --address {}", &invited["baton ".len()..], first.address);
    let join = Ran::from(baton(&words).arg("--root").arg(&first.root));
    drop(running);
    join
}
