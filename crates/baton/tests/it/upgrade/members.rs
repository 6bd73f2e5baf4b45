//! Machines that were replaced before an upgrade, or during it, stay out afterwards.

use super::*;
use crate::half_done::rebuild;
use crate::replaced_machines::{Successor, assert_refused};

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
