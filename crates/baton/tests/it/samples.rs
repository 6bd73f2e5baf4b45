//! A whole cluster's folder from each version: three nodes', two agents', and the catalog. It was
//! killed in the middle of a migration. Its keys are for this test alone.

use std::fs;
use std::path::Path;
use std::process::Command;

use baton_api::{Migration, MigrationState, Snapshot, Versions, Volume};
use baton_local::{Cluster, Error, Program, Role, Shape};
use baton_nbd_client::Client;
use baton_proto::Version;
use serde_json::json;

use crate::harness::{Api, BATON, GIB, MIB, PATIENCE, Ran, temporary_folder, wait_until};

/// Small, so that the stores' slabs are too.
fn shape() -> Shape {
    Shape { capacity_bytes: Some(GIB), ..Shape::default() }
}

/// Whole units, and a few blocks that go through the log.
fn contents(fill: u8) -> Vec<u8> {
    (0..35).flat_map(|block| [fill + block; 4096]).collect()
}

fn assert_holds(uri: &str, fill: u8) {
    let expected = contents(fill);
    let read = Client::connect(uri).unwrap().read(MIB, expected.len() as u32).unwrap();
    assert!(read == expected, "{uri}");
}

fn make(dir: &Path) {
    let cluster = Cluster::start(dir, &shape(), &Program::at(BATON)).unwrap();
    let api = Api::new(&cluster.api(), cluster.token());
    let exports = api.vm("vm", "h1", &["root", "data"], 64 * MIB).exports;
    let write = |disk: &str, fill| {
        Client::connect(&exports[disk]).unwrap().write(MIB, &contents(fill)).unwrap();
    };
    write("root", 1);
    write("data", 50);
    api.snapshot("before", &["root", "data"]);
    write("root", 100);
    api.clone_of("before", "root", "clone");
    api.begin("move", "vm", "h2");
    wait_until("the clone was full", || !api.volume("clone").filling);
    ["root", "data", "clone"].into_iter().for_each(|volume| api.wait_healthy(volume));
    drop(cluster);
    for made_afresh in ["config", "logs", "h1/sockets", "h2/sockets"] {
        fs::remove_dir_all(dir.join(made_afresh)).unwrap();
    }
}

/// A sample's addresses are fixed, so runs of this test on one machine take turns.
fn lay_out(dir: &Path) -> Cluster {
    let mut cluster = None;
    wait_until("the sample's addresses were free", || {
        match Cluster::lay_out(dir, &shape(), &Program::at(BATON)) {
            Err(Error::SubnetInUse(_)) => {}
            other => cluster = Some(other.unwrap()),
        }
        cluster.is_some()
    });
    cluster.unwrap()
}

fn check(dir: &Path, version: Version) {
    let cluster = lay_out(dir);
    let controller = cluster.process("c1");
    // No controller runs yet, so the members go by their own folders. Unless they wait for one.
    if !version.is_served() {
        controller.start().unwrap();
    }
    for member in cluster.processes().iter().filter(|it| it.role() != Role::Control) {
        member.start().unwrap();
    }
    let uri = |host: &str, volume: &str| {
        let mut socket = None;
        wait_until(&format!("{host} had restored its export"), || {
            assert!(
                cluster.processes()[1..].iter().all(|it| it.is_running()),
                "a member has ended"
            );
            let files =
                fs::read_dir(dir.join(host).join("sockets")).into_iter().flatten().flatten();
            socket = files.map(|it| it.path()).find(|it| it.extension() == Some("sock".as_ref()));
            socket.is_some()
        });
        format!("nbd+unix:///{volume}?socket={}", socket.unwrap().display())
    };
    let (source, destination) = (uri("h1", "root"), uri("h2", "root"));
    assert_holds(&source, 100);
    assert_holds(&uri("h2", "data"), 50);

    if version.is_served() {
        controller.start().unwrap();
    }
    controller.wait_ready(PATIENCE).unwrap();
    let api = Api::new(&cluster.api(), cluster.token());
    assert_eq!(api.get("upgrade").ok::<Versions>().cluster, version.max(Version::OLDEST_SERVED).0);
    assert_eq!(api.get("snapshots/before").ok::<Snapshot>().volumes, ["root", "data"]);
    assert_eq!(api.get("migrations/move").ok::<Migration>().state, MigrationState::Open);
    api.step("move", "finish").ok::<Migration>();
    let Volume { owner, size_bytes, .. } = api.volume("root");
    assert_eq!((owner.as_deref(), size_bytes), (Some("h2"), 64 * MIB));
    Client::connect(&destination).unwrap().write(0, &[1; 512]).unwrap();
    assert_holds(&api.export("before", "h1", None)["root"], 1);
    let clone = json!({ "name": "second", "host": "h1", "volumes": ["clone"] });
    assert_holds(&api.post("attachments", clone).ok::<baton_api::Attachment>().exports["clone"], 1);
}

#[test]
fn a_cluster_comes_back_from_folders_that_match_the_samples() {
    baton_samples::archive("cluster", make, check);
}

#[test]
fn a_folder_a_drive_and_a_catalog_of_version_17_are_refused_and_left_untouched() {
    let (old, new) = (temporary_folder(), temporary_folder());
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../samples/refused/cluster.tar.gz");
    Ran::from(Command::new("tar").args(["-xzf", archive, "-C"]).arg(old.path())).ok();
    let cluster = Cluster::lay_out(new.path(), &shape(), &Program::at(BATON)).unwrap();
    // Gives a member a copy of its old folder, without some files.
    let refuses = |name: &str, without: &[&str], why: &str| {
        let entry = cluster.process(name).entry();
        let (original, copy) = (old.path().join(name), &entry.data);
        without.iter().for_each(|file| fs::remove_file(original.join(file)).unwrap());
        let _ = fs::remove_dir_all(copy);
        Ran::from(Command::new("cp").arg("-aT").args([&original, copy])).ok();
        let why = format!(
            "{why} version 17, and this build of Baton ({}) knows",
            env!("CARGO_PKG_VERSION")
        );
        for mentions in [&why, "`baton volume export`"] {
            Ran::from(Command::new(BATON).args(&entry.argv[1..])).failed(1, mentions);
        }
        Ran::from(Command::new("diff").arg("-r").args([&original, copy])).ok();
    };
    for name in ["n1", "h1", "c1"] {
        refuses(name, &[], "was left untouched: it has format");
    }
    for name in ["n1", "h1"] {
        refuses(name, &["baton.toml"], "was left untouched: it has format");
    }
    refuses("n1", &["directory", "roster"], "/drive was left untouched: it has format");
    refuses("c1", &["baton.toml"], "was left untouched: it has format");

    // In a folder of this version it stands for etcd. Opening the file alters it, though no row is written.
    let (control, entry) = (cluster.process("c1"), cluster.process("c1").entry());
    fs::remove_dir_all(&entry.data).unwrap();
    control.start().unwrap();
    wait_until("the folder had a label", || entry.data.join("baton.toml").exists());
    control.kill().unwrap();
    fs::copy(old.path().join("c1/catalog.redb"), entry.data.join("catalog.redb")).unwrap();
    for mentions in ["the catalog is at version 17, and this build", "`baton volume export`"] {
        Ran::from(Command::new(BATON).args(&entry.argv[1..])).failed(1, mentions);
    }
}
