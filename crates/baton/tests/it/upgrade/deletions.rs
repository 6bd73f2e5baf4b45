//! What the first release's deletions and rebuilds of the catalog have left.

use baton_api::CatalogState;

use super::*;
use crate::control_edges::{create, first_byte, kill, revive, status, write};

const CONTROLLERS: [&str; 3] = ["c1", "c2", "c3"];

fn lose_catalog(site: &Site, etcd: &Etcd) {
    etcd.control("del --prefix baton/");
    let is_old = || status(&site.cluster.api).catalog == CatalogState::Old;
    wait_until("the catalog was found out", is_old);
}

fn finalise_and_rebuild(site: &Site, etcd: &Etcd) {
    site.baton("upgrade finalise").ok();
    site.assert_builds(NEW, &everyone_on(site, NEW));
    lose_catalog(site, etcd);
    site.baton("catalog rebuild").ok();
}

#[test]
fn deletions_that_a_node_has_missed_outlast_a_rebuild_by_either_release() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 2");
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    ["gone", "held", "kept"].iter().for_each(|name| drop(create(api, name)));
    ["gone", "kept"].iter().for_each(|name| drop(api.snapshot(name, &["held"])));
    kill(cluster, &["n3"]);
    let paths = ["volumes/gone", "snapshots/gone", "volumes/held"];
    paths.iter().for_each(|path| assert_eq!(api.delete(path).status, 204));
    let assert_listed = || {
        assert_eq!(paths.map(|path| api.get(path).status), [404; 3]);
        assert_eq!(["volumes/kept", "snapshots/kept"].map(|path| api.get(path).status), [200; 2]);
    };
    lose_catalog(&site, &etcd);
    site.baton("catalog rebuild").ok();
    assert_listed();

    site.upgrade_at_once();
    assert_listed();
    finalise_and_rebuild(&site, &etcd);
    assert_listed();
}

#[test]
fn volumes_that_the_first_release_brought_back_heal_and_outlast_their_tombstones() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 2");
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
    kill(cluster, &CONTROLLERS);
    revive(cluster, &["c1", "c2", "c3", "n1", "n2"]);
    site.baton("catalog rebuild").ok();
    let exports = api.vm("vm", "h1", &names, GIB).exports;
    exports.values().for_each(|uri| write(uri, 2));

    site.upgrade_without(&["c1", "c2", "c3", "n1", "n2", "h1", "h2"], &["n3"]);
    cluster.revive("n3");
    names.iter().for_each(|name| api.wait_healthy(name));
    finalise_and_rebuild(&site, &etcd);
    names.iter().for_each(|name| api.wait_healthy(name));
    exports.values().for_each(|uri| assert_eq!(first_byte(uri), 2));
}

/// W79, with a catalog that the first release has rebuilt.
#[test]
fn no_deletion_is_confirmed_of_what_an_incomplete_rebuild_may_have_left_out() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 2");
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    kill(cluster, &["n3"]);
    create(api, "db");
    kill(cluster, &["n1", "n2"]);
    lose_catalog(&site, &etcd);
    cluster.revive("n3");
    site.baton("catalog rebuild --accept-incomplete").ok();

    site.upgrade_without(&["c1", "c2", "c3", "n3", "h1", "h2"], &["n1", "n2"]);
    assert_eq!(api.get("volumes/db").status, 404);
    assert_eq!(api.send("DELETE", "volumes/db", "").status, 503);
    revive(cluster, &["n1", "n2"]);
    wait_until("their return was noticed", || status(api).catalog == CatalogState::Old);
}

/// K18. The first release's rebuild lists a node that is away, and knows nothing of its key.
#[test]
fn revoking_a_name_does_not_shut_out_a_node_with_the_same_id_that_missed_a_rebuild() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 2");
    let api = &site.cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    kill(&site.cluster, &["n3"]);
    lose_catalog(&site, &etcd);
    site.baton("catalog rebuild").ok();
    site.upgrade_without(&["c1", "c2", "c3", "n1", "n2", "h1", "h2"], &["n3"]);
    let name = crate::hostile::grants::name_with_the_id_of("n3");
    api.post("revocations", json!({ "name": name, "role": "node" }))
        .refused(409, "has the id of n3");
}

#[test]
fn a_catalog_that_is_lost_before_any_node_has_a_roster_is_rebuilt_whole() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 3");
    let (cluster, nodes) = (&site.cluster, ["n1", "n2", "n3"]);
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    write(uri, 1);
    site.baton("cert revoke host h3").ok();
    let paths = nodes.map(|name| cluster.process(name).entry().data.join("directory"));
    let without_rosters = paths.each_ref().map(|path| std::fs::read(path).unwrap());
    site.upgrade_at_once();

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
