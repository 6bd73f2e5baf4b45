//! What a join token can't be used for. `deployment.rs` builds whole clusters with them.

use std::fs;

use baton_api::{Invitation, JoinToken, Joined};
use baton_local::Shape;
use baton_net::{Key, Trust, unix_s};
use baton_proto::{Identity, Role};
use serde_json::{Value, json};

use crate::harness::{Answer, Api, Ran, TestCluster, baton, temporary_folder, wait_until};

pub fn invite(cluster: &TestCluster, body: Value) -> JoinToken {
    cluster.api.post("invitations", body).ok::<Invitation>().token.parse().unwrap()
}

pub fn new_key() -> Key {
    Key::open(temporary_folder().path()).unwrap()
}

/// As a stranger, with no API token.
pub fn join(cluster: &TestCluster, role: &str, name: &str, secret: &str, request: &str) -> Answer {
    let body = json!({ "role": role, "name": name, "secret": secret, "request": request });
    Api::new(&cluster.manifest().api, "").post("joins", body)
}

#[test]
fn a_token_is_good_for_one_key_under_its_own_name_and_role() {
    let cluster = TestCluster::start();
    let secret = &invite(&cluster, json!({ "name": "m7", "roles": ["host"] })).secret;
    invite(&cluster, json!({ "name": "m8", "roles": ["node", "host"] }));
    let key = new_key();
    let request = &key.request().unwrap();
    for role in ["node", "control"] {
        join(&cluster, role, "m7", secret, request).refused(401, "not for that role");
    }
    for (role, name) in [("host", "m8"), ("host", "h1"), ("node", "n1"), ("control", "c1")] {
        join(&cluster, role, name, secret, request).refused(401, "unknown");
    }
    for wrong in ["", &secret[1..], cluster.token()] {
        join(&cluster, "host", "m7", wrong, request).refused(401, "unknown");
    }
    // A letter of the signature, which is at the end.
    let at = request.rfind("\n-----END").unwrap() - 10;
    let at = at - usize::from(request.as_bytes()[at] == b'\n');
    let mut unsigned = request.clone();
    unsigned.replace_range(at..=at, if request.as_bytes()[at] == b'A' { "B" } else { "A" });
    join(&cluster, "host", "m7", secret, &unsigned).refused(400, "request");
    join(&cluster, "host", "m7", secret, &(request.clone() + &"\n".repeat(4096)))
        .refused(400, "limit");
    Api::new(&cluster.manifest().api, secret).get("volumes").refused(401, "");

    // None of that has used it up, and its answer may be asked for again.
    for _ in 0..2 {
        let joined: Joined = join(&cluster, "host", "m7", secret, request).ok();
        let certificate = Trust::parse(&joined.trusted).unwrap().verify(&joined.chain).unwrap();
        assert_eq!(
            (certificate.identity, certificate.key),
            (Identity::new(Role::Host, "m7"), key.public())
        );
        assert!(joined.secrets.is_none());
    }
    join(&cluster, "host", "m7", secret, &new_key().request().unwrap())
        .refused(401, "has been used");

    let controller = cluster.process("c1");
    let catalog = fs::read(controller.entry().data.join("catalog.redb")).unwrap();
    for kept in [fs::read(controller.log()).unwrap(), catalog] {
        assert!(!String::from_utf8_lossy(&kept).contains(secret));
    }
}

#[test]
fn a_token_dies_with_time_a_withdrawal_a_newer_token_a_revocation_or_its_authority() {
    let cluster = TestCluster::start();
    let request = &new_key().request().unwrap();
    let host = |name| invite(&cluster, json!({ "name": name, "roles": ["host"] }));
    let use_up = |token: &JoinToken| join(&cluster, "host", &token.name, &token.secret, request);

    let brief = invite(&cluster, json!({ "name": "brief", "roles": ["host"], "valid_for_s": 1 }));
    let invited_s = unix_s();
    let [withdrawn, replaced, newer, revoked, late] = ["a", "b", "b", "c", "d"].map(host);
    cluster.baton("invite a --withdraw").ok();
    cluster.baton("cert revoke host c").ok();
    wait_until("a second had passed", || unix_s() > invited_s);
    use_up(&brief).refused(401, "expired");
    use_up(&withdrawn).refused(401, "withdrawn");
    use_up(&replaced).refused(401, "replaced");
    use_up(&revoked).refused(409, "revoked");
    use_up(&newer).ok::<Joined>();
    cluster.baton("cert replace-authority --timeout 0").failed(7, "host b");
    use_up(&late).refused(401, "before the authority was replaced");
}

/// K70.
#[test]
fn a_misspelt_name_passes_for_neither_revoked_nor_withdrawn() {
    let cluster = TestCluster::start();
    for member in ["host H1", "node h1", "control c2"] {
        cluster.baton(&format!("cert revoke {member}")).failed(3, "--in-advance");
    }
    assert_eq!(cluster.api.get("revocations").body["items"], json!([]));
    cluster.baton("cert revoke host h9 --in-advance").ok();
    cluster.baton("cert revoke host h9").ok();
    cluster.baton("invite h9 --as host").failed(4, "revoked");

    cluster.baton("invite m7 --as host").ok();
    cluster.baton("invite M7 --withdraw").failed(3, "check the name");
    (0..2).for_each(|_| drop(cluster.baton("invite m7 --withdraw").ok()));
}

/// W457.
#[test]
fn a_reinstalled_node_keeps_its_rack_and_cores_and_never_falls_back_on_the_systems_disk() {
    let limit = 1 << 30;
    let cluster = TestCluster::with(Shape {
        drives_per_node: 2,
        capacity_bytes: Some(limit),
        ..Shape::default()
    });
    let former = cluster.process("n2").entry();
    let join = |root: &str, options: &str| {
        let command = cluster.baton("invite n2 --as node --again").ok();
        let mut join = baton(&format!("{} {options} --root", &command["baton ".len()..]));
        let root = cluster.dir().join(root);
        let ran = Ran::from(join.arg(&root));
        assert_eq!(ran.code, Some(0), "{ran:?}");
        let config = fs::read(root.join("etc/baton/node.toml")).unwrap();
        (toml::from_slice::<baton_node::Config>(&config).unwrap(), ran.stderr)
    };
    cluster.process("n2").kill().unwrap();
    let (config, said) = join("same", "");
    assert_eq!((config.rack.as_str(), config.cores, config.drives), ("r2", 1, former.drives));
    assert!(said.contains("not started, since n2 had the drives"), "{said}");
    // W1144. The node rounds its limit down to whole slabs.
    assert!((limit / 10 * 9..=limit).contains(&config.capacity.unwrap()));

    cluster.process("c1").kill().unwrap();
    cluster.revive("c1");
    let (config, said) = join("moved", "--rack r9 --cores 2");
    assert_eq!((config.rack.as_str(), config.cores), ("r9", 2));
    assert!(said.contains("not started, since the controller has not seen which drives"), "{said}");
    // W1144.
    assert_eq!(join("moved", "").1.lines().last(), said.lines().last());
    let drive = cluster.dir().join("new-drive");
    fs::create_dir(&drive).unwrap();
    let (config, said) = join("moved", &format!("--drives {} --capacity 2G", drive.display()));
    assert_eq!((config.drives, config.capacity), (vec![drive], Some(2 << 30)));
    assert!(!said.contains("not started"), "{said}");
}

/// W943.
#[test]
fn a_repeated_join_refuses_another_address_or_other_controllers() {
    let cluster = TestCluster::start();
    for role in ["node", "host"] {
        let join = |options: &str| {
            let command = cluster.baton(&format!("invite m7 --as {role} --again")).ok();
            let mut join = baton(&format!("{} {options} --root", &command["baton ".len()..]));
            Ran::from(join.arg(cluster.dir().join(role)))
        };
        let first = "--address 127.0.0.7 --controllers 127.0.0.1:1";
        [first, first, ""].into_iter().for_each(|options| drop(join(options).ok()));
        join("--address 127.0.0.8").failed(4, "`address`");
        join("--controllers 127.0.0.1:2").failed(4, "`controllers`");
    }
}

/// W943.
#[test]
fn a_drive_that_another_node_runs_on_passes_no_check_and_no_join() {
    let cluster = TestCluster::start();
    let (path, theirs) =
        (cluster.dir().join("config/n1.toml"), &cluster.process("n2").entry().drives[0]);
    let check = || Ran::from(baton("node check --config").arg(&path));
    check().ok();
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.insert("drives".into(), vec![theirs.to_str().unwrap()].into());
    fs::write(&path, config.to_string()).unwrap();
    check().failed(1, theirs.to_str().unwrap());

    let command = cluster.baton("invite m7 --as node").ok();
    let mut join = baton(&format!("{} --drives", &command["baton ".len()..]));
    Ran::from(join.arg(theirs).arg("--root").arg(cluster.dir().join("m7")))
        .failed(4, "is using it");
}

#[test]
fn only_an_admin_invites_and_never_by_accident_under_a_name_in_use() {
    let cluster = TestCluster::start();
    let (api, read_token) = (cluster.manifest().api, cluster.manifest().read_token);
    let new = json!({ "name": "m7", "roles": ["node"] });
    Api::new(&api, "").post("invitations", new.clone()).refused(401, "");
    Api::new(&api, &read_token).post("invitations", new).refused(403, "");
    Api::new(&api, &read_token).post("authority/replace", json!({ "number": 1 })).refused(403, "");
    cluster.baton("invite n1 --as node").failed(4, "--again");
    cluster.baton("invite m7 --as control").failed(4, "needs etcd");
    cluster.baton("invite m7 --as host --valid-for 90000").failed(2, "86400");
    cluster.baton("cert revoke host h2").ok();
    cluster.baton("invite h2 --as host --again").failed(4, "revoked");
}

#[test]
fn an_invitation_ends_with_the_token_of_the_admin_who_made_it() {
    let cluster = TestCluster::start();
    let set_other_token = |token: &str| {
        let path = cluster.dir().join("config/c1.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["admin_tokens"].as_table_mut().unwrap().insert("other".into(), token.into());
        fs::write(&path, config.to_string()).unwrap();
        cluster.process("c1").kill().unwrap();
        cluster.revive("c1");
    };
    let leaked = &"a".repeat(32);
    set_other_token(leaked);
    let kept = invite(&cluster, json!({ "name": "m7", "roles": ["host"] }));
    let by_thief = |name: &str| -> JoinToken {
        let body = json!({ "name": name, "roles": ["host"] });
        let answer = Api::new(&cluster.manifest().api, leaked).post("invitations", body);
        answer.ok::<Invitation>().token.parse().unwrap()
    };
    let (unused, used) = (by_thief("m8"), by_thief("m9"));
    let request = &new_key().request().unwrap();
    join(&cluster, "host", "m9", &used.secret, request).ok::<Joined>();

    set_other_token(&"b".repeat(32));
    for JoinToken { name, secret, .. } in [unused, used] {
        join(&cluster, "host", &name, &secret, request).refused(401, "token has changed");
    }
    join(&cluster, "host", "m7", &kept.secret, request).ok::<Joined>();
}
