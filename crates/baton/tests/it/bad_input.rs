//! Bad input gets a clear error, and harms nothing.

use std::fs;
use std::process::Command;

use baton_api::{Attachment, Page, Volume};
use baton_nbd_client::{Client, Errno, Error};
use serde_json::{Value, json};

use crate::harness::{GIB, Ran, TestCluster, baton};

/// A VM with data on its disk, which must not notice what a test does.
struct Bystander {
    attachment: Attachment,
    disk: Client,
}

impl Bystander {
    const DATA: [u8; 4096] = [7; 4096];

    fn on(cluster: &TestCluster) -> Self {
        let attachment = cluster.api.vm("vm", "h1", &["disk"], GIB);
        let mut disk = Client::connect(&attachment.exports["disk"]).unwrap();
        disk.write(GIB - 4096, &Self::DATA).unwrap();
        Self { attachment, disk }
    }

    fn assert_unharmed(mut self, cluster: &TestCluster) {
        assert_eq!(self.disk.read(GIB - 4096, 4096).unwrap(), Self::DATA);
        self.disk.write(0, &Self::DATA).unwrap();
        assert_eq!(
            cluster.api.get("attachments").ok::<Page<Attachment>>().items,
            [self.attachment]
        );
        cluster.api.wait_healthy("disk");
        assert!(cluster.processes().iter().all(|process| process.is_running()));
    }
}

#[test]
fn a_malformed_request_gets_400() {
    let cluster = TestCluster::start();
    let (api, bystander) = (&cluster.api, Bystander::on(&cluster));
    for body in ["", "{", "[]", r#"{"name": "a"}"#, r#"{"name": "a", "size_bytes": -4096}"#] {
        api.send("POST", "volumes", body).refused(400, "");
    }
    for name in ["", "-a", ".a", "a/b", "a b", "é", &"a".repeat(129)] {
        api.post("volumes", json!({ "name": name, "size_bytes": GIB })).refused(400, "128");
    }
    for size in [0, 511, GIB + 256, GIB + 1, u64::MAX - 4095] {
        api.post("volumes", json!({ "name": "a", "size_bytes": size })).refused(400, "");
    }
    for volumes in [json!([]), json!(["disk", "disk"]), json!("disk")] {
        let attachment = json!({ "name": "other", "host": "h1", "volumes": volumes });
        api.post("attachments", attachment).refused(400, "");
    }
    api.get("volumes?limit=many").refused(400, "");
    assert_eq!(api.get("volumes").ok::<Page<Volume>>().items.len(), 1);
    bystander.assert_unharmed(&cluster);
}

#[test]
fn a_name_on_the_command_line_cannot_turn_one_call_into_another() {
    let cluster = TestCluster::start();
    let bystander = Bystander::on(&cluster);
    for command in
        ["volume delete ../attachments/vm", "attachment delete vm#2", "node drain n1/remove?"]
    {
        cluster.baton(command).failed(2, "is not a name");
    }
    bystander.assert_unharmed(&cluster);
}

#[test]
fn an_unknown_name_gets_404() {
    let cluster = TestCluster::start();
    let (api, bystander) = (&cluster.api, Bystander::on(&cluster));
    api.post("volumes", json!({ "name": "spare", "size_bytes": GIB })).ok::<Volume>();
    for collection in ["volumes", "attachments", "migrations", "nodes", "hosts"] {
        api.get(&format!("{collection}/nobody")).refused(404, "nobody");
    }
    for step in ["switch", "finish", "abort"] {
        api.step("nobody", step).refused(404, "nobody");
    }
    let calls = [
        ("attachments", json!({ "name": "b", "host": "nobody", "volumes": ["spare"] })),
        ("attachments", json!({ "name": "b", "host": "h1", "volumes": ["spare", "nobody"] })),
        ("migrations", json!({ "id": "m", "attachment": "nobody", "to": "h2" })),
        ("migrations", json!({ "id": "m", "attachment": "vm", "to": "nobody" })),
        ("volumes/nobody/republish", json!({ "host": "h1", "epoch": 1 })),
        ("nodes/nobody/drain", Value::Null),
    ];
    for (path, body) in calls {
        api.post(path, body).refused(404, "nobody");
    }
    api.get("no-such-collection").refused(404, "");
    let other_export = bystander.attachment.exports["disk"].replace("///disk", "///spare");
    assert!(matches!(Client::connect(&other_export), Err(Error::Export(_))));
    assert_eq!(api.volume("spare").owner, None);
    bystander.assert_unharmed(&cluster);
}

#[test]
fn io_past_the_end_is_refused_whole() {
    let cluster = TestCluster::start();
    let mut bystander = Bystander::on(&cluster);
    let disk = &mut bystander.disk;
    for offset in [GIB - 4096, GIB, u64::MAX - 4095] {
        let answers = [
            disk.read(offset, 8192).map(drop),
            disk.write(offset, &[9; 8192]),
            disk.trim(offset, 8192),
            disk.write_zeroes(offset, 8192),
        ];
        for answer in answers {
            assert!(
                matches!(answer, Err(Error::Refused(Errno::INVAL | Errno::NOSPC))),
                "{answer:?}"
            );
        }
    }
    bystander.assert_unharmed(&cluster);
}

#[test]
fn an_attached_volume_is_neither_attached_again_nor_deleted() {
    let cluster = TestCluster::start();
    let (api, bystander) = (&cluster.api, Bystander::on(&cluster));
    api.post("volumes", json!({ "name": "spare", "size_bytes": GIB })).ok::<Volume>();
    for (name, host) in [("other", "h2"), ("other", "h1"), ("vm", "h2")] {
        let attachment = json!({ "name": name, "host": host, "volumes": ["spare", "disk"] });
        api.post("attachments", attachment).refused(409, "vm");
    }
    api.delete("volumes/disk").refused(409, "vm");
    api.post("volumes", json!({ "name": "disk", "size_bytes": 2 * GIB })).refused(409, "disk");
    assert_eq!(api.volume("spare").owner, None);
    bystander.assert_unharmed(&cluster);
}

#[test]
fn a_data_folder_that_is_in_use_is_refused() {
    let cluster = TestCluster::start();
    let bystander = Bystander::on(&cluster);
    for name in ["n1", "h1", "c1"] {
        let argv = cluster.process(name).entry().argv;
        Ran::from(Command::new(&argv[0]).args(&argv[1..])).failed(1, "in use");
    }
    Ran::from(baton("up --dir").arg(cluster.dir())).failed(1, "already running");
    cluster.baton(&format!("status --dir {}", cluster.dir().display())).ok();
    bystander.assert_unharmed(&cluster);
}

#[test]
fn a_data_folder_of_another_cluster_or_member_is_refused() {
    let (ours, theirs) = (TestCluster::start(), TestCluster::start());
    let bystander = Bystander::on(&ours);
    let run_on_our_data = |stranger: &baton_local::Process, name: &str| {
        let entry = stranger.entry();
        let [their_data, our_data] = [&entry.data, &ours.process(name).entry().data]
            .map(|data| format!("data = {:?}", data.display()));
        let config = fs::read_to_string(entry.argv.last().unwrap()).unwrap();
        let edited = theirs.dir().join("edited.toml");
        fs::write(&edited, config.replace(&their_data, &our_data)).unwrap();
        Ran::from(baton(&format!("{} run --config", entry.role)).arg(edited))
    };
    theirs.stop();
    for name in ["n1", "h1", "c1"] {
        ours.process(name).stop().unwrap();
        run_on_our_data(theirs.process(name), name).failed(1, "cluster");
        ours.revive(name);
    }
    ours.process("n1").stop().unwrap();
    run_on_our_data(ours.process("n2"), "n1").failed(1, "n1");
    ours.revive("n1");

    let disk = Client::connect(&bystander.attachment.exports["disk"]).unwrap();
    Bystander { disk, ..bystander }.assert_unharmed(&ours);
}
