//! Machines that were replaced before an upgrade, or during it, stay out afterwards.

use super::*;
use crate::half_done::{allow_cuts, cut, rebuild};
use crate::harness::run;
use crate::replaced_machines::{Successor, assert_refused};
use crate::wrong_mtu::has_run_isolated;

fn wait_until_up(site: &Site, host: &str, is_up: bool) {
    wait_until(&format!("{host} was up: {is_up}"), || {
        site.apis.iter().all(|api| api.get(&format!("hosts/{host}")).body["up"] == is_up)
    });
}

fn replace(site: &Site, host: &str) -> Background {
    site.cluster.process(host).kill().unwrap();
    wait_until_up(site, host, false);
    let running = Successor::join(&site.cluster, host).start();
    wait_until_up(site, host, true);
    running
}

#[test]
fn keys_that_version_18_has_replaced_or_was_about_to_stay_out_of_the_roster_and_a_rebuild() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::with_hosts(folder.path(), &etcd, 4);
    let cluster = &site.cluster;
    let roll = |names: &[&str]| names.iter().for_each(|it| site.restart(cluster.process(it)));
    let _h1 = replace(&site, "h1");
    site.install(NEW);
    roll(&["c1", "c2", "c3", "n1"]);
    let _h2 = replace(&site, "h2");
    site.baton("cert revoke host h4").ok();
    assert_refused(cluster, "h2", &["h2"]);

    site.install(OLD);
    roll(&["c1"]);
    assert_refused(cluster, "h2", &["c1"]);
    site.install(NEW);
    let h3 = Successor::join(cluster, "h3");
    roll(&["c1", "n2", "n3", "h3"]);
    wait_until("it was finalised", || {
        site.baton(&format!("upgrade finalise {NEW}")).code == Some(0)
    });

    etcd.control("del --prefix baton/");
    rebuild(cluster);
    assert!(site.baton("cert revoked").ok().contains("h4"));
    cluster.process("h3").kill().unwrap();
    wait_until_up(&site, "h3", false);
    let _h3 = h3.start();
    for host in ["h1", "h2", "h3"] {
        wait_until_up(&site, host, true);
        assert_refused(cluster, host, &["c1"]);
        let uri = &cluster.api.vm(host, host, &[host], GIB).exports[host];
        Client::connect(uri).unwrap().write(0, &[1; 4096]).unwrap();
    }
}

/// Cuts the links that `ends` makes of the two followers' nodes, once `upgraded` run this build.
fn assert_target_is_needed(test: &str, upgraded: &[&str], ends: fn([&str; 2]) -> Vec<[&str; 2]>) {
    // The old release may have to be built, which needs the network.
    run(&format!("{}/../../scripts/last-release {OLD}", env!("CARGO_MANIFEST_DIR"))).ok();
    if has_run_isolated(&format!("upgrade::members::{test}")) {
        return;
    }
    allow_cuts();
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let (cluster, api) = (&site.cluster, &site.apis[0]);
    site.install(NEW);
    let processes = cluster.processes().iter();
    let is_upgraded = |name: &str| upgraded.iter().any(|it| name.starts_with(it));
    processes.filter(|it| is_upgraded(it.name())).for_each(|it| site.restart(it));
    api.vm("vm", "h1", &["disk"], GIB);
    api.wait_healthy("disk");
    let target = api.volume("disk").target.unwrap();
    let can_stop = || api.get(&format!("nodes/{target}/can-stop")).body["can_stop"].clone();
    wait_until("it could be spared", || can_stop() == true);
    let rest = Vec::from_iter(["n1", "n2", "n3"].into_iter().filter(|it| *it != target));
    ends([rest[0], rest[1]]).into_iter().for_each(|[a, b]| cut(cluster, a, b));
    let cut_at = Instant::now();
    wait_until("it was needed", || {
        assert!(cut_at.elapsed() < Duration::from_secs(10), "it was allowed to stop");
        can_stop() == false
    });
}

/// W150.
#[test]
fn a_target_may_not_stop_beside_a_cut_link_before_finalising() {
    let test = "a_target_may_not_stop_beside_a_cut_link_before_finalising";
    assert_target_is_needed(test, &["c", "n", "h"], |followers| vec![followers]);
}

#[test]
fn a_target_may_not_stop_beside_a_cut_link_between_old_nodes() {
    let test = "a_target_may_not_stop_beside_a_cut_link_between_old_nodes";
    assert_target_is_needed(test, &["c"], |followers| vec![followers]);
}

#[test]
fn the_only_node_that_a_host_reaches_may_not_stop_before_finalising() {
    baton_known_bug::known_bug!("W231" fails with "it was allowed to stop");
    let test = "the_only_node_that_a_host_reaches_may_not_stop_before_finalising";
    assert_target_is_needed(test, &["c", "n", "h"], |followers| {
        followers.map(|it| ["h1", it]).into()
    });
}
