//! A revoked controller still has the authority's key. That must open nothing, and lock nobody out.

use baton_net::{Authority, unix_s};
use baton_proto::admin::Certificates;

use super::leaked_keys::read_as_a_node;
use super::*;
use crate::etcd::{Etcd, cluster_on};
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{Load, wait_until};
use crate::replaced_machines::{Successor, join_again_in_place, log};

/// With a later serial than any that the name has had.
fn forge(cluster: &TestCluster, role: Role, name: &str) -> PathBuf {
    let folder = cluster.dir().join(format!("forged-{name}"));
    let leaked = Authority::load(cluster.dir().join("authority")).unwrap();
    leaked.issue_again(&Identity::new(role, name), &folder).unwrap();
    folder
}

fn refusals(cluster: &TestCluster, by: &str, of: &str) -> usize {
    log(cluster, by).lines().filter(|it| it.contains(of) && it.contains("roster's keys")).count()
}

/// A forged `member` dials `by`, until that has turned it away.
#[track_caller]
fn assert_refused(cluster: &TestCluster, (role, name): (Role, &str), by: &str) {
    let is_node = cluster.process(by).role() == Role::Node;
    let (of, controllers) = (format!("{role} {name}"), controllers(cluster));
    let before = refusals(cluster, by, &of);
    let mut thief =
        Rogue::new(cluster, &forge(cluster, role, name), if is_node { &[] } else { &controllers });
    if let (true, Party::Shard(shard)) = (is_node, shard_of(by)) {
        thief.endpoint.handle_output(Output::Connect(shard));
    }
    let refused =
        thief.within(PATIENCE, |_, _| (refusals(cluster, by, &of) > before).then_some(()));
    assert!(refused.is_some(), "{by} has let in a forged {of}");
}

fn revoke_a_controller(cluster: &TestCluster) {
    cluster.baton("cert revoke control c2 --in-advance").ok();
}

fn restart(cluster: &TestCluster, name: &str) {
    cluster.process(name).kill().unwrap();
    cluster.process(name).start().unwrap();
}

/// Gives the only controller a new name and key, as after a break-in.
fn rename_controller(cluster: &TestCluster, old: &str, new: &str) {
    let process = cluster.process("c1");
    process.stop().unwrap();
    let (folder, path) = (credentials(cluster, "c1"), cluster.dir().join("config/c1.toml"));
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(forge(cluster, Role::Control, new), folder).unwrap();
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, config.replace(&format!("\"{old}\""), &format!("\"{new}\""))).unwrap();
    fs::remove_file(process.entry().data.join("baton.toml")).unwrap();
    process.start().unwrap();
}

fn wait_until_all_are_connected(cluster: &TestCluster) {
    wait_until("all were connected", || {
        let status = cluster.api.get("status");
        status.status == 200 && {
            let Status { nodes, problems, .. } = status.ok();
            nodes.iter().all(|it| it.up)
                && !problems.iter().any(|it| it.message.contains("not connected"))
        }
    });
}

/// K41.
#[test]
fn no_name_that_a_revoked_controller_certifies_is_let_in_even_once_the_catalog_is_lost() {
    let cluster = TestCluster::start();
    let volume = victim(&cluster);
    let mut early = Rogue::new(&cluster, &forge(&cluster, Role::Node, "n8"), &[]);
    wait_until("it could read", || is_secret(&read_as_a_node(&mut early, &volume)));
    revoke_a_controller(&cluster);
    let target = shard_of(volume.target.as_ref().unwrap());
    let closed = early.within(PATIENCE, |endpoint, _| (!endpoint.is_up(target)).then_some(()));
    assert!(closed.is_some(), "its connection has outlived the revocation");
    for member in [(Role::Node, "n9"), (Role::Host, "h1"), (Role::Control, "c9")] {
        ["n1", "c1"].iter().for_each(|by| assert_refused(&cluster, member, by));
    }

    // No node is there to tell the controller.
    cluster.processes().iter().for_each(|it| it.kill().unwrap());
    cluster.process("c1").empty_data().unwrap();
    cluster.process("c1").start().unwrap();
    assert_refused(&cluster, (Role::Node, "n1"), "c1");
    cluster.process("c1").kill().unwrap();
    cluster.process("n1").start().unwrap();
    assert_refused(&cluster, (Role::Node, "n2"), "n1");
}

/// K42.
#[test]
fn a_revoked_controller_at_a_controllers_address_plants_no_authority() {
    let cluster = TestCluster::start();
    revoke_a_controller(&cluster);
    // A host obeys only once it has heard all that came before.
    victim(&cluster);
    cluster.process("c1").kill().unwrap();

    let address = controllers(&cluster)[0];
    let (poll, forged) = (mio::Poll::new().unwrap(), forge(&cluster, Role::Control, "c9"));
    let place = Place { address: address.ip(), listen: Some(address.port()), shard: 0 };
    let endpoint = Endpoint::new(poll.registry(), &Credentials::load(&forged).unwrap(), place);
    let mut thief = Rogue { poll, endpoint: endpoint.unwrap(), tags: 0 };
    let leaked = Authority::load(forged).unwrap();
    let planted = leaked.successor().unwrap();
    let trusted = [&planted, &leaked].map(|it| it.trust().pem().to_owned()).concat();
    for name in ["h1", "n1"] {
        let held = || Credentials::load(credentials(&cluster, name));
        let own = held().unwrap().certificate();
        let chain =
            planted.sign(&own.identity, &own.key, own.serial, &[], unix_s() + 3600).unwrap();
        let certify = AdminMessage::Certify(Certificates { chain, trusted: trusted.clone() });
        let is_planted = || held().is_ok_and(|it| it.trust().newest() == 2);
        let judged = thief.within(PATIENCE, |endpoint, _| {
            endpoint.send(own.identity.party(0), Message::Admin(certify.clone()));
            (is_planted() || refusals(&cluster, name, "control c9") > 0).then_some(())
        });
        assert!(judged.is_some() && !is_planted(), "{name} trusts the planted authority");
    }
}

#[test]
fn joins_rebuilds_and_a_new_authority_go_on_beside_a_revoked_controller() {
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let load = Load::start(uri);
    revoke_a_controller(&cluster);
    cluster.process("h2").kill().unwrap();
    let _h2 = Successor::join(&cluster, "h2").start();
    wait_until_all_are_connected(&cluster);
    cluster.api.vm("other", "h2", &["other"], GIB);
    lose_catalog(&cluster);
    rebuild(&cluster);
    assert_refused(&cluster, (Role::Host, "h9"), "c1");
    load.wait_for_writes(50);

    cluster.baton("cert replace-authority").ok();
    // The new authority's certificates need no listing.
    let (folder, n9) = (cluster.dir().join("issued"), Identity::new(Role::Node, "n9"));
    Authority::load(credentials(&cluster, "c1")).unwrap().issue(&n9, &folder).unwrap();
    let mut issued = Rogue::new(&cluster, &folder, &controllers(&cluster));
    wait_until("it was let in", || issued.reaches(shard_of("n1")));
    wait_until("it was let in", || issued.reaches(Party::Control(ControlId::named("c1"))));
    load.stop().assert_on(uri);
}

#[test]
fn members_that_were_away_learn_of_a_new_node_with_no_controller() {
    let cluster = TestCluster::start();
    revoke_a_controller(&cluster);
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.api.wait_healthy("disk");
    ["h1", "n3"].iter().for_each(|it| cluster.process(it).kill().unwrap());
    cluster.process("n2").kill().unwrap();
    cluster.process("n3").start().unwrap();
    let old = cluster.dir().join("old-directory");
    let directory = cluster.process("n3").entry().data.join("directory");
    fs::copy(&directory, &old).unwrap();
    fs::remove_dir_all(credentials(&cluster, "n2")).unwrap();
    fs::create_dir(credentials(&cluster, "n2")).unwrap();
    join_again_in_place(&cluster, "n2");
    cluster.revive("n2");
    cluster.api.wait_healthy("disk");

    // A join needs two nodes of three, so n3 is given back what it knew before.
    ["c1", "n3"].iter().for_each(|it| cluster.process(it).kill().unwrap());
    fs::copy(old, directory).unwrap();
    ["h1", "n3"].iter().for_each(|it| cluster.process(it).start().unwrap());
    wait_until("h1 served", || Client::connect(uri).is_ok());
    let load = Load::start(uri);
    load.wait_for_writes(50);
    let mut n2 = Rogue::in_place_of(&cluster, "n2", &[]);
    wait_until("n3 had let n2 in", || n2.reaches(shard_of("n3")));
    drop(n2);
    cluster.process("n2").start().unwrap();
    cluster.process("n1").kill().unwrap();
    load.wait_for_writes(50);
    load.stop().assert_on(uri);
}

#[test]
fn members_that_have_outlived_their_controllers_get_back_in() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    let listed = || cluster.baton("cert list").ok();
    wait_until("all were known", || listed().matches("control").count() == 3);
    cluster.baton("cert revoke control c3").ok();
    cluster.api.vm("other", "h2", &["other"], GIB);
    ["h2", "n3", "c2"].iter().for_each(|it| cluster.process(it).kill().unwrap());
    let (folder, c2) = (credentials(&cluster, "c2"), Identity::new(Role::Control, "c2"));
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    join_again_in_place(&cluster, "c2");
    cluster.revive("c2");
    let key = Credentials::load(folder).unwrap().certificate().certified().key;
    wait_until("the nodes that were up had its key", || {
        ["n1", "n2"].iter().all(|node| {
            let path = cluster.process(node).entry().data.join("directory");
            let shown = Directory::open(path).obey(roster::RosterCommand::Show);
            let Ok(Done::Register(register)) = shown else { return false };
            register.held.is_some_and(|it| it.roster.members[&c2].enrolment.knows(key))
        })
    });
    cluster.process("c1").kill().unwrap();
    ["h2", "n3"].iter().for_each(|it| cluster.process(it).start().unwrap());
    wait_until("both were back", || {
        let status = apis[1].get("status");
        status.status == 200 && status.ok::<Status>().nodes.iter().all(|it| it.up)
    });
    apis[1].vm("third", "h2", &["third"], GIB);
}

#[test]
fn new_credentials_let_members_meet_a_controller_that_nobody_lists() {
    let cluster = TestCluster::start();
    revoke_a_controller(&cluster);
    let volume = victim(&cluster);
    rename_controller(&cluster, "c1", "c3");
    let authority = Authority::load(cluster.dir().join("authority")).unwrap();
    for member in cluster.processes().iter().filter(|it| it.role() != Role::Control) {
        let name = member.name();
        wait_until("it was refused", || refusals(&cluster, name, "control c3") > 0);
    }
    for node in cluster.with_role(Role::Node) {
        let (name, identity) = (node.name(), Identity::new(Role::Node, node.name()));
        authority.issue_again(&identity, &credentials(&cluster, name)).unwrap();
        restart(&cluster, name);
    }
    // The hosts hear of it from the nodes.
    wait_until_all_are_connected(&cluster);
    cluster.api.vm("other", "h2", &["other"], GIB);
    assert_eq!(cluster.api.volume("disk").id, volume.id);
}

#[test]
fn a_controller_is_not_revoked_unawares_while_a_member_runs_with_a_key_that_never_joined() {
    let cluster = TestCluster::start();
    cluster.process("h2").kill().unwrap();
    fs::remove_dir_all(credentials(&cluster, "h2")).unwrap();
    fs::rename(forge(&cluster, Role::Host, "h2"), credentials(&cluster, "h2")).unwrap();
    cluster.process("h2").start().unwrap();
    wait_until("it was noticed", || warnings(&cluster).concat().contains("another key"));
    cluster.baton("cert revoke control c2 --in-advance").failed(4, "host h2");
    cluster.baton("cert revoke control c2 --in-advance --accept-data-loss").ok();
    wait_until("it was refused", || refusals(&cluster, "c1", "host h2") > 0);
}

/// T1643.
#[test]
fn a_restored_controller_that_lists_none_of_the_nodes_names_a_way_out_that_works() {
    let cluster = TestCluster::start();
    let volume = victim(&cluster);
    revoke_a_controller(&cluster);
    let (controller, backup) = (cluster.process("c1"), cluster.dir().join("backup"));
    let folders = [controller.entry().data, credentials(&cluster, "c1")];
    let copy = |from: &Path, to: &Path| {
        assert!(
            std::process::Command::new("cp")
                .arg("-aT")
                .args([from, to])
                .status()
                .unwrap()
                .success()
        );
    };
    controller.kill().unwrap();
    fs::create_dir(&backup).unwrap();
    let saved = ["data", "credentials"].map(|it| backup.join(it));
    folders.iter().zip(&saved).for_each(|(folder, saved)| copy(folder, saved));
    cluster.revive("c1");
    for node in ["n1", "n2", "n3"] {
        wait_until_all_are_connected(&cluster);
        cluster.process(node).kill().unwrap();
        fs::remove_dir_all(credentials(&cluster, node)).unwrap();
        fs::create_dir(credentials(&cluster, node)).unwrap();
        join_again_in_place(&cluster, node);
        cluster.revive(node);
        cluster.api.wait_healthy("disk");
    }
    controller.kill().unwrap();
    for (folder, saved) in folders.iter().zip(&saved) {
        fs::remove_dir_all(folder).unwrap();
        copy(saved, folder);
    }
    controller.start().unwrap();
    wait_until("the way out was named", || {
        cluster.api.send("GET", "status", "").body.to_string().contains("delete allowlist.json")
    });

    controller.kill().unwrap();
    controller.empty_data().unwrap();
    fs::remove_file(folders[1].join("allowlist.json")).unwrap();
    cluster.revive("c1");
    rebuild(&cluster);
    wait_until_all_are_connected(&cluster);
    assert_eq!(cluster.api.volume("disk").id, volume.id);
    assert_refused(&cluster, (Role::Host, "h9"), "c1");
}
