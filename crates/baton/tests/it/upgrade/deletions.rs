//! Deletions and rebuilds of the catalog beside the last release, and after its rules.

use baton_api::CatalogState;

use super::*;
use crate::control_edges::{create, first_byte, kill, revive, status, write};

const CONTROLLERS: [&str; 3] = ["c1", "c2", "c3"];

fn restart_on(site: &Site, build: u8, names: &[&str]) {
    site.install(build);
    kill(&site.cluster, names);
    revive(&site.cluster, names);
}

fn lose_catalog(site: &Site, etcd: &Etcd) {
    etcd.control("del --prefix baton/");
    let is_old = || status(&site.cluster.api).catalog == CatalogState::Old;
    wait_until("the catalog was found out", is_old);
}

fn finalise_and_rebuild(site: &Site, etcd: &Etcd) {
    roll_all(site, |_| ());
    site.baton("upgrade finalise").ok();
    site.assert_builds(NEW, &everyone_on(site, NEW));
    lose_catalog(site, etcd);
    site.baton("catalog rebuild").ok();
}

#[test]
fn deletions_on_either_release_last_and_a_catalog_that_is_lost_before_finalising_has_a_way_on() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    ["by-old", "by-new", "held", "kept"].iter().for_each(|name| drop(create(api, name)));
    ["by-old", "by-new", "kept"].iter().for_each(|name| drop(api.snapshot(name, &["held"])));
    kill(cluster, &["n3"]);
    restart_on(&site, NEW, &["c1"]);
    let paths = [
        "volumes/by-old",
        "snapshots/by-old",
        "volumes/by-new",
        "snapshots/by-new",
        "volumes/held",
    ];
    for path in paths {
        assert_eq!(site.apis[usize::from(path.ends_with("old"))].delete(path).status, 204);
    }
    let assert_listed = || {
        assert_eq!(paths.map(|path| api.get(path).status), [404; 5]);
        assert_eq!(["volumes/kept", "snapshots/kept"].map(|path| api.get(path).status), [200; 2]);
    };
    api.post("volumes/kept/salvage", serde_json::json!({ "accept_data_loss": true }))
        .refused(409, "finalise");
    api.post("catalog/distrust", Value::Null).refused(409, "finalise");

    lose_catalog(&site, &etcd);
    api.post("catalog/rebuild", Value::Null).refused(409, "roll the controllers back");
    restart_on(&site, OLD, &["c1"]);
    site.baton("catalog rebuild").ok();
    assert_listed();

    restart_on(&site, NEW, &CONTROLLERS);
    cluster.revive("n3");
    finalise_and_rebuild(&site, &etcd);
    assert_listed();
}

#[test]
fn volumes_that_the_last_release_brought_back_heal_and_outlast_their_tombstones() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let (cluster, api, names) = (&site.cluster, &site.cluster.api, ["db", "held"]);
    names.iter().for_each(|name| drop(create(api, name)));
    api.snapshot("golden", &["held"]);
    kill(cluster, &["n1", "n2"]);
    for name in names {
        wait_until("only n3 had heard of it", || {
            let answer = api.send("DELETE", &format!("volumes/{name}"), "");
            answer.body.to_string().contains("too few nodes have heard")
        });
    }
    kill(cluster, &["n3"]);
    lose_catalog(&site, &etcd);
    // So that no order which is on its way reaches the logs.
    restart_on(&site, OLD, &CONTROLLERS);
    revive(cluster, &["n1", "n2"]);
    site.baton("catalog rebuild").ok();
    let exports = api.vm("vm", "h1", &names, GIB).exports;
    exports.values().for_each(|uri| write(uri, 2));

    restart_on(&site, NEW, &CONTROLLERS);
    cluster.revive("n3");
    names.iter().for_each(|name| api.wait_healthy(name));
    finalise_and_rebuild(&site, &etcd);
    names.iter().for_each(|name| api.wait_healthy(name));
    exports.values().for_each(|uri| assert_eq!(first_byte(uri), 2));
}

/// W79, with a catalog that the last release has rebuilt.
#[test]
fn no_deletion_is_confirmed_of_what_an_incomplete_rebuild_may_have_left_out() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    kill(cluster, &["n3"]);
    create(api, "db");
    kill(cluster, &["n1", "n2"]);
    lose_catalog(&site, &etcd);
    cluster.revive("n3");
    site.baton("catalog rebuild --accept-incomplete").ok();

    restart_on(&site, NEW, &CONTROLLERS);
    site.trust_catalog();
    assert_eq!(api.get("volumes/db").status, 404);
    assert_eq!(api.send("DELETE", "volumes/db", "").status, 503);
    revive(cluster, &["n1", "n2"]);
    wait_until("their return was noticed", || status(api).catalog == CatalogState::Old);
}

/// K18. The last release's rebuild lists a node that is away, and knows nothing of its key.
#[test]
fn revoking_a_name_does_not_shut_out_a_node_with_the_same_id_that_missed_a_rebuild() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let api = &site.cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    kill(&site.cluster, &["n3"]);
    lose_catalog(&site, &etcd);
    site.baton("catalog rebuild").ok();
    restart_on(&site, NEW, &CONTROLLERS);
    let name = crate::hostile::grants::name_with_the_id_of("n3");
    api.post("revocations", json!({ "name": name, "role": "node" }))
        .refused(409, "has the id of n3");
}

#[test]
fn a_catalog_that_is_lost_before_any_node_has_a_roster_is_rebuilt_whole() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::with_hosts(folder.path(), &etcd, 3);
    let (cluster, nodes) = (&site.cluster, ["n1", "n2", "n3"]);
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    write(uri, 1);
    roll_all(&site, |_| ());
    site.baton("cert revoke host h3").ok();
    let paths = nodes.map(|name| cluster.process(name).entry().data.join("directory"));
    let without_rosters = paths.each_ref().map(|path| std::fs::read(path).unwrap());
    site.baton("upgrade finalise").ok();
    wait_until("the nodes had heard of that", || {
        let metrics = |name| fetch(&cluster.process(name).url("/metrics")).unwrap();
        nodes.into_iter().all(|it| metrics(it).contains(&format!("baton_cluster_version {NEW}\n")))
    });

    kill(cluster, &[CONTROLLERS, nodes].concat());
    paths.iter().zip(without_rosters).for_each(|(path, it)| std::fs::write(path, it).unwrap());
    etcd.control("del --prefix baton/");
    revive(cluster, &["c1", "c2", "c3", "n1", "n2"]);
    crate::half_done::rebuild_with(cluster, "--retry-for 8").failed(7, "--expel n3");
    cluster.revive("n3");
    crate::half_done::rebuild(cluster);
    assert!(site.baton("cert revoked").ok().contains("h3"));
    assert_eq!(cluster.api.volume("disk").attachment.as_deref(), Some("vm"));
    assert_eq!(first_byte(uri), 1);
}

/// H100.
#[test]
fn a_catalog_that_is_lost_once_the_nodes_are_upgraded_is_rebuilt_before_finalising() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let api = &site.cluster.api;
    let uri = &api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    write(uri, 1);
    create(api, "deleted");
    roll_all(&site, |_| ());
    assert_eq!(api.delete("volumes/deleted").status, 204);

    lose_catalog(&site, &etcd);
    restart_on(&site, OLD, &["c1"]);
    site.baton("catalog rebuild --retry-for 20").ok();
    assert_eq!(api.volume("disk").attachment.as_deref(), Some("vm"));
    assert_eq!((first_byte(uri), api.get("volumes/deleted").status), (1, 404));

    finalise_and_rebuild(&site, &etcd);
    assert_eq!((first_byte(uri), api.get("volumes/deleted").status), (1, 404));
}
