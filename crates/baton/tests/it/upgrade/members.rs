//! Machines that were replaced before an upgrade, or during it, stay out afterwards.

use super::*;
use crate::half_done::rebuild;
use crate::replaced_machines::{Successor, assert_refused};

fn wait_until_up(site: &Site, host: &str, is_up: bool) {
    wait_until(&format!("{host} was up: {is_up}"), || {
        site.apis.iter().all(|api| api.get(&format!("hosts/{host}")).body["up"] == is_up)
    });
}

fn replace(site: &Site, host: &str) -> Successor {
    site.cluster.process(host).kill().unwrap();
    wait_until_up(site, host, false);
    let successor = Successor::join(&site.cluster, host);
    let _running = successor.start_on(&site.link);
    wait_until_up(site, host, true);
    assert_refused(&site.cluster, host, &["c1"]);
    successor
}

#[test]
fn keys_that_version_18_has_replaced_or_was_about_to_stay_out_of_the_roster_and_a_rebuild() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 4");
    let cluster = &site.cluster;
    let successors = ["h1", "h2"].map(|host| replace(&site, host));
    site.baton("cert revoke host h4").ok();
    let h3 = Successor::join(cluster, "h3");

    site.kill_all();
    site.start_on(NEW, &["c1", "c2", "c3", "n1", "n2", "n3", "h3"]);
    let _running = successors.each_ref().map(Successor::start);
    finalise_and_see_them_stay_out(&site, &etcd, &h3);
}

#[test]
fn keys_that_are_replaced_under_mixed_controllers_stay_out_of_the_roster_and_a_rebuild() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(LAST, folder.path(), &etcd, "--hosts 4");
    let cluster = &site.cluster;
    let roll = |names: &[&str]| names.iter().for_each(|it| site.restart(cluster.process(it)));
    let h1 = replace(&site, "h1");
    site.install(NEW);
    roll(&["c1", "n1"]);
    let h2 = replace(&site, "h2");
    site.baton("cert revoke host h4").ok();
    // Each release deletes one, through its own controller.
    for (api, name) in site.apis.iter().zip(["by-new", "by-old"]) {
        crate::control_edges::create(api, name);
        assert_eq!(api.delete(&format!("volumes/{name}")).status, 204);
    }
    assert_refused(cluster, "h2", &["c1", "c2"]);

    site.install(LAST);
    roll(&["c1"]);
    assert_refused(cluster, "h2", &["c1"]);
    site.install(NEW);
    let h3 = Successor::join(cluster, "h3");
    roll(&["c1", "c2", "c3", "n2", "n3", "h3"]);
    let _running = [h1.start(), h2.start()];
    finalise_and_see_them_stay_out(&site, &etcd, &h3);
    assert_eq!(
        ["by-new", "by-old"].map(|it| cluster.api.get(&format!("volumes/{it}")).status),
        [404; 2]
    );
}

/// Hosts 1 and 2 have been replaced, 3 is about to be, and 4 is revoked.
fn finalise_and_see_them_stay_out(site: &Site, etcd: &Etcd, h3: &Successor) {
    let cluster = &site.cluster;
    wait_until("it was finalised", || {
        site.baton(&format!("upgrade finalise {NEW}")).code == Some(0)
    });

    etcd.control("del --prefix baton/");
    rebuild(cluster);
    assert!(site.baton("cert revoked").ok().contains("h4"));
    cluster.process("h3").kill().unwrap();
    wait_until_up(site, "h3", false);
    let _h3 = h3.start();
    for host in ["h1", "h2", "h3"] {
        wait_until_up(site, host, true);
        assert_refused(cluster, host, &["c1"]);
        let uri = &cluster.api.vm(host, host, &[host], GIB).exports[host];
        Client::connect(uri).unwrap().write(0, &[1; 4096]).unwrap();
    }
}
