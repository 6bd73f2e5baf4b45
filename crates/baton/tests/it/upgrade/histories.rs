//! Volumes that the first release has salvaged.

use baton_api::Copies;

use super::*;
use crate::control_edges::{first_byte, kill, revive, visiting, write};

/// The two replicas of the earlier history are a majority of that, and return only after the upgrade.
#[test]
fn an_earlier_history_serves_nobody_and_can_be_salvaged() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(OLD, folder.path(), &etcd, "--hosts 2");
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    api.post("volumes", json!({ "name": "db", "size_bytes": GIB })).ok::<Volume>();
    api.wait_healthy("db");
    kill(cluster, &["n1"]);
    visiting(api, "db", |uri| write(uri, 1));
    kill(cluster, &["n2", "n3"]);
    cluster.revive("n1");
    site.baton("volume salvage db --accept-data-loss").ok();
    visiting(api, "db", |uri| write(uri, 2));

    site.upgrade_without(&["c1", "c2", "c3", "h1", "h2", "n1"], &["n2", "n3"]);
    assert_eq!(visiting(api, "db", first_byte), 2, "its only voter serves on");
    kill(cluster, &["n1"]);
    revive(cluster, &["n2", "n3"]);
    wait_until("both were remnants", || {
        let Copies { copies, .. } = api.get("volumes/db/copies").ok();
        copies.iter().filter(|copy| copy.set_aside).count() == 2
    });
    cluster.revive("n1");
    api.wait_healthy("db");
    assert_eq!(visiting(api, "db", first_byte), 2);

    let go_back =
        || api.post("volumes/db/salvage", json!({ "node": "n2", "accept_data_loss": true }));
    let old = crate::salvage::name_once_replaced(cluster, "db");
    wait_until("it went back", || go_back().status == 200);
    assert_eq!(["db", &old].map(|volume| visiting(api, volume, first_byte)), [1, 2]);
}
