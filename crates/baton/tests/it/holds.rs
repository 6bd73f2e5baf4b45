//! By default a migration's destination writes only once its source has let go.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use baton_api::{Exports, Migration, MigrationState};
use baton_nbd_client::{Client, Error};
use serde_json::json;

use crate::harness::{GIB, TestCluster, wait_until};

/// A VM on `h1` whose second disk was plugged in later, and so has a generation of its own.
fn attach(cluster: &TestCluster) -> Exports {
    cluster.api.vm("vm", "h1", &["root"], GIB);
    cluster.baton("volume create data --size 1G").ok();
    cluster.baton("attachment add-disk vm data").ok();
    cluster.api.get("attachments/vm").ok::<baton_api::Attachment>().exports
}

fn write(uri: &str, byte: u8) -> Result<(), Error> {
    Client::connect(uri)?.write(0, &[byte; 4096])
}

fn read(uri: &str) -> u8 {
    Client::connect(uri).unwrap().read(0, 4096).unwrap()[0]
}

/// Starts a write, and returns once the status tells of the hold that it waits for.
pub fn held_write(cluster: &TestCluster, uri: &str, byte: u8) -> JoinHandle<Result<(), Error>> {
    let uri = uri.to_owned();
    let write = thread::spawn(move || write(&uri, byte));
    wait_until("the status named the hold", || {
        let status = cluster.api.get("status").body["problems"].to_string();
        assert!(!write.is_finished(), "the stale copy has taken the disks");
        status.contains("holds the writes of vm on h2") && status.contains("baton migration switch")
    });
    write
}

#[test]
fn an_idle_source_lets_go_with_no_controller_even_after_both_agents_restart() {
    let cluster = TestCluster::start();
    let old = attach(&cluster);
    write(&old["data"], 1).unwrap();
    let begun = cluster.api.begin_held("m", "vm", "h2");
    assert!(begun.hold_writes && begun.held);
    cluster.process("c1").kill().unwrap();
    for (host, uri) in [("h1", &old["data"]), ("h2", &begun.exports["data"])] {
        cluster.process(host).kill().unwrap();
        cluster.process(host).start().unwrap();
        wait_until("the agent listened", || Client::connect(uri).is_ok());
    }

    let uri = begun.exports["root"].clone();
    let first = thread::spawn(move || write(&uri, 2));
    wait_until("the destination had written", || first.is_finished());
    first.join().unwrap().unwrap();
    assert!(old.values().all(|uri| write(uri, 3).is_err_and(|it| it.is_fenced())));
    assert_eq!(["root", "data"].map(|disk| read(&begun.exports[disk])), [2, 1]);
}

/// L61.
#[test]
fn a_hold_outlasts_the_loss_of_the_catalog_and_of_the_destinations_folder() {
    let cluster = TestCluster::start();
    let (api, old) = (&cluster.api, attach(&cluster));
    let new = api.begin_held("m", "vm", "h2").exports;
    write(&old["data"], 1).unwrap();
    ["c1", "h2"].into_iter().for_each(|name| cluster.process(name).kill().unwrap());
    cluster.process("c1").empty_data().unwrap();
    cluster.process("h2").empty_data().unwrap();
    cluster.revive("c1");
    cluster.process("h2").start().unwrap();
    wait_until("the catalog was found out", || api.get("status").body["catalog"] == "old");
    cluster.baton("catalog rebuild").ok();

    let repeat = json!({ "id": "m", "attachment": "vm", "to": "h2", "hold_writes": true });
    assert!(api.post("migrations", repeat).ok::<Migration>().held);
    wait_until("the export was restored", || Client::connect(&new["data"]).is_ok());
    let stale = held_write(&cluster, &new["data"], 2);
    api.step("m", "abort").ok::<Migration>();
    assert!(stale.join().unwrap().is_err_and(|it| it.is_fenced()));
    assert_eq!(read(&old["data"]), 1);
}

#[test]
fn a_migration_shows_its_hold_until_that_is_lifted() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    attach(&cluster);
    let shown = |id: &str| {
        let it = api.get(&format!("migrations/{id}")).ok::<Migration>();
        (it.state, it.hold_writes, it.held)
    };
    api.begin("unheld", "vm", "h2");
    assert_eq!(shown("unheld"), (MigrationState::Open, false, false));
    api.step("unheld", "abort").ok::<Migration>();

    let new = api.begin_held("m", "vm", "h2").exports;
    assert_eq!(shown("m"), (MigrationState::Open, true, true));
    assert!(cluster.baton("migration show m").ok().contains("baton migration switch m"));
    let other = json!({ "id": "m", "attachment": "vm", "to": "h2", "hold_writes": false });
    api.post("migrations", other).refused(409, "other arguments");
    write(&new["data"], 1).unwrap();
    assert_eq!(shown("m"), (MigrationState::Switched, true, false));
}

/// A held destination's client, whose source has written 1s. Also its export.
fn held_client(cluster: &TestCluster) -> (Client, String) {
    let source = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.baton("migration begin move --attachment vm --to h2 --hold-writes").ok();
    write(source, 1).unwrap();
    let uri = cluster.api.get("migrations/move").ok::<Migration>().exports["disk"].clone();
    (Client::connect(&uri).unwrap(), uri)
}

fn write_and_leave(mut client: Client) {
    client.send_write(0, &[2; 4096]).unwrap();
    client.send_disconnect().unwrap();
}

fn first_byte_after_a_later_write(uri: &str) -> u8 {
    Client::connect(uri).unwrap().write(4096, &[3; 4096]).unwrap();
    read(uri)
}

/// W237. The call waits for the agent, though not for ever.
#[test]
fn a_paused_agent_drops_a_write_whose_client_disconnected_before_finish() {
    let cluster = TestCluster::start();
    let (client, uri) = held_client(&cluster);
    cluster.process("h2").pause().unwrap();
    write_and_leave(client);
    let began = Instant::now();
    cluster.api.step("move", "finish").ok::<Migration>();
    assert!(began.elapsed() >= Duration::from_secs(3), "it did not wait for the destination");
    cluster.process("h2").resume().unwrap();
    assert_eq!(first_byte_after_a_later_write(&uri), 1);
}

#[test]
fn an_agent_that_is_paused_across_finish_finishes_a_write_whose_client_left_after_that() {
    baton_known_bug::known_bug!("W237" fails with "the write was dropped");
    let cluster = TestCluster::start();
    let (client, uri) = held_client(&cluster);
    cluster.process("h2").pause().unwrap();
    cluster.api.step("move", "finish").ok::<Migration>();
    write_and_leave(client);
    cluster.process("h2").resume().unwrap();
    assert_eq!(first_byte_after_a_later_write(&uri), 2, "the write was dropped");
}

/// W237. The agent has had no write, and so has not asked the log.
#[test]
fn an_agent_that_is_paused_once_finish_has_answered_finishes_a_write_whose_client_then_leaves() {
    for step in ["finish", "switch"] {
        let cluster = TestCluster::start();
        let (client, uri) = held_client(&cluster);
        cluster.api.step("move", step).ok::<Migration>();
        cluster.process("h2").pause().unwrap();
        write_and_leave(client);
        cluster.process("h2").resume().unwrap();
        assert_eq!(first_byte_after_a_later_write(&uri), 2, "the write was dropped");
    }
}
