//! The HTTP API keeps to its documented shape, and every call is safe to repeat.

use baton_api::{Attachment, MigrationState, Page, Volume};
use baton_nbd_client::Client;
use serde_json::{Value, json};

use crate::harness::{Api, GIB, MIB, TestCluster};

/// Makes the call several times at once and then once more, and demands one answer of them all.
#[track_caller]
pub fn repeated(api: &Api, method: &str, path: &str, body: Value, keys: &[&str]) -> Value {
    let call = || {
        let answer: Value = api.call(method, path, body.clone()).ok();
        keys.iter().map(|&key| (key, answer[key].clone())).collect::<Value>()
    };
    let racing =
        std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(call)).map(|it| it.join()));
    let last = call();
    for answer in racing {
        assert_eq!(answer.unwrap(), last, "{method} {path}");
    }
    last
}

#[test]
fn every_call_is_safe_to_repeat() {
    let cluster = TestCluster::with(baton_local::Shape { nodes: 4, ..Default::default() });
    let api = &cluster.api;
    let post = |path: &str, body, keys: &[&str]| repeated(api, "POST", path, body, keys);
    for name in ["a", "b", "c"] {
        post("volumes", json!({ "name": name, "size_bytes": GIB }), &["id", "size_bytes"]);
    }
    let attachment = json!({ "name": "vm", "host": "h1", "volumes": ["a", "b"] });
    let attached = post("attachments", attachment.clone(), &["host", "exports"]);
    let mut source = Client::connect(attached["exports"]["a"].as_str().unwrap()).unwrap();
    source.write(0, &[1; 4096]).unwrap();
    assert_eq!(post("attachments", attachment, &["host", "exports"]), attached);
    post("volumes", json!({ "name": "a", "size_bytes": GIB }), &["id"]);

    let before = api.volume("a");
    let report = json!({ "host": "h1", "epoch": before.epoch });
    let route = post("volumes/a/republish", report, &["target", "epoch"]);
    assert_eq!(route, json!({ "target": before.target, "epoch": before.epoch }));
    repeated(api, "PATCH", "volumes/b", json!({ "size_bytes": 2 * GIB }), &["size_bytes"]);
    repeated(api, "PUT", "attachments/vm/volumes/c", Value::Null, &["volumes", "exports"]);
    repeated(api, "DELETE", "attachments/vm/volumes/c", Value::Null, &["volumes", "exports"]);

    let begin = |id| json!({ "id": id, "attachment": "vm", "to": "h2" });
    post("migrations", begin("first"), &["state", "exports"]);
    assert_eq!(post("migrations/first/abort", Value::Null, &["state"])["state"], "aborted");
    assert_eq!(post("migrations", begin("first"), &["state"])["state"], "aborted");
    source.write(4096, &[2; 4096]).unwrap();

    let begun = post("migrations", begin("second"), &["exports"]);
    assert_eq!(post("migrations/second/switch", Value::Null, &["state"])["state"], "switched");
    for step in ["finish", "switch"] {
        let path = format!("migrations/second/{step}");
        assert_eq!(post(&path, Value::Null, &["state"])["state"], "finished");
    }
    assert_eq!(post("migrations", begin("second"), &["state"])["state"], "finished");
    post("migrations/first/abort", Value::Null, &["state"]);
    let mut destination = Client::connect(begun["exports"]["a"].as_str().unwrap()).unwrap();
    assert_eq!(destination.read(0, 8192).unwrap(), [[1; 4096], [2; 4096]].concat());
    destination.write(0, &[3; 4096]).unwrap();

    api.wait_healthy("a");
    for (step, mode) in [("drain", "draining"), ("undrain", "active")] {
        assert_eq!(post(&format!("nodes/n4/{step}"), Value::Null, &["mode"])["mode"], mode);
    }
    post("revocations", json!({ "role": "host", "name": "h1" }), &["name"]);
    for path in ["attachments/vm", "volumes/a", "volumes/b", "volumes/c"] {
        repeated(api, "DELETE", path, Value::Null, &[]);
        api.get(path).refused(404, "");
    }
}

#[test]
fn a_volume_is_described_by_its_replicas() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], 20 * GIB);
    api.wait_healthy("disk");
    let volume: Value = api.get("volumes/disk").ok();
    assert_eq!((&volume["owner"], &volume["size_bytes"]), (&json!("h1"), &json!(20 * GIB)));
    assert!(volume["generation"].as_u64() > Some(0) && volume["epoch"].as_u64() > Some(0));
    let replicas = volume["replicas"].as_array().unwrap();
    let mut nodes: Vec<_> = replicas.iter().map(|it| it["node"].as_str().unwrap()).collect();
    nodes.sort();
    assert_eq!(nodes, ["n1", "n2", "n3"]);

    // The switch below goes past the controller, which can learn of it only from the replicas.
    let migration = api.begin("move", "vm", "h2");
    Client::connect(&migration.exports["disk"]).unwrap().write(0, &[1; 512]).unwrap();
    let moved = api.volume("disk");
    assert_eq!(moved.owner.as_deref(), Some("h2"));
    assert!(Some(moved.generation) > volume["generation"].as_u64());
    assert_eq!(api.get("migrations/move").body["state"], "switched");
    assert_eq!(api.get("attachments/vm").ok::<Attachment>().exports, migration.exports);
}

#[test]
fn a_migration_takes_only_the_steps_that_its_state_allows() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    api.vm("vm", "h1", &["disk"], GIB);
    assert_eq!(api.begin("first", "vm", "h2").state, MigrationState::Open);
    let second = json!({ "id": "second", "attachment": "vm", "to": "h2" });
    api.post("migrations", second).refused(409, "first");
    api.step("first", "abort").ok::<Value>();
    api.step("first", "switch").refused(409, "abort");
    api.step("first", "finish").refused(409, "abort");

    api.begin("second", "vm", "h2");
    api.step("second", "switch").ok::<Value>();
    let too_late = api.step("second", "abort");
    too_late.refused(409, "");
    assert_eq!(too_late.body["code"], "already_switched");
    assert_eq!(api.volume("disk").owner.as_deref(), Some("h2"));
}

#[test]
fn pages_list_each_item_once_and_in_order() {
    let cluster = TestCluster::start();
    let names: Vec<_> = (0..25).map(|index| format!("volume-{index:02}")).collect();
    for name in names.iter().rev() {
        cluster.api.post("volumes", json!({ "name": name, "size_bytes": MIB })).ok::<Volume>();
    }
    let (mut listed, mut path) = (Vec::new(), Some("volumes?limit=10".to_owned()));
    while let Some(this) = path {
        let page: Page<Volume> = cluster.api.get(&this).ok();
        assert!(page.items.len() <= 10);
        listed.extend(page.items.into_iter().map(|volume| volume.name));
        path = page.next.map(|after| format!("volumes?limit=10&after={after}"));
    }
    assert_eq!(listed, names);
}
