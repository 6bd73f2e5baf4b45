//! A controller's revocation shuts out no sound member, in an upgrade or in a rollback.

use baton_net::Authority;
use baton_proto::Identity;

use super::*;
use crate::replaced_machines::{join_again_in_place, log};

/// Kills the member, and returns its emptied folder of credentials.
fn lose_key(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.process(name).kill().unwrap();
    let folder = cluster.dir().join("credentials").join(name);
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    folder
}

fn start_with_issued_key(cluster: &TestCluster, host: &str) {
    let (folder, member) = (lose_key(cluster, host), Identity::new(baton_proto::Role::Host, host));
    let authority = Authority::load(cluster.dir().join("authority")).unwrap();
    authority.issue_again(&member, &folder).unwrap();
    cluster.process(host).start().unwrap();
}

fn restart_on(site: &Site, build: u8, names: &[&str]) {
    site.install(build);
    for name in names {
        site.cluster.process(name).stop().unwrap();
        site.cluster.revive(name);
    }
}

#[track_caller]
fn assert_writable(uri: &str) {
    wait_until("the host served", || Client::connect(uri).is_ok());
    Load::start(uri).stop();
}

/// T1640.
#[test]
fn a_key_that_never_joined_serves_through_an_upgrade_and_holds_up_its_finalising() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let cluster = &site.cluster;
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    site.baton("cert revoke control c4 --in-advance").ok();
    start_with_issued_key(cluster, "h1");
    assert_writable(uri);

    site.upgrade_at_once();
    assert_writable(uri);
    site.assert_builds(LAST, &everyone_on(&site, NEW));
    // Only one of them is its gateway.
    for api in &site.apis {
        let answer = api.send("POST", "upgrade/finalise", &json!({ "version": NEW }).to_string());
        let said = answer.body.to_string();
        assert!(answer.status == 409 && said.contains("as that of host h1"), "{said}");
    }

    cluster.process("h1").kill().unwrap();
    join_again_in_place(cluster, "h1");
    cluster.revive("h1");
    site.assert_builds(LAST, &everyone_on(&site, NEW));
    site.baton("upgrade finalise").ok();
    site.assert_builds(NEW, &everyone_on(&site, NEW));
    assert_writable(uri);

    // The list binds now, with no restart.
    start_with_issued_key(cluster, "h1");
    let refuses = |node: &&str| log(cluster, node).contains("roster's keys");
    wait_until("a node had refused it", || ["n1", "n2", "n3"].iter().any(refuses));
    wait_until("it was told why", || log(cluster, "h1").contains("roster's keys"));
}

/// T1641.
#[test]
fn an_upgraded_host_admits_the_nodes_that_join_after_the_controllers_are_rolled_back() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let cluster = &site.cluster;
    site.baton("cert revoke control c4 --in-advance").ok();
    restart_on(&site, NEW, &["c1", "c2", "c3", "h1"]);
    // A host obeys only once it has heard all that came before.
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    restart_on(&site, LAST, &["c1", "c2", "c3"]);
    for node in ["n2", "n3"] {
        lose_key(cluster, node);
        join_again_in_place(cluster, node);
        cluster.revive(node);
        cluster.api.wait_healthy("disk");
    }
    cluster.process("n1").stop().unwrap();
    assert_writable(uri);
}
