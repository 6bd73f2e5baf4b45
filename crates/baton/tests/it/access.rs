//! Each way in that must be shut.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use baton_api::{Node, Page, Volume, socket_of};
use baton_nbd_client::Client;
use baton_net::{Credentials, Directory, Endpoint, Event, Place};
use baton_proto::admin::{self, AdminMessage};
use baton_proto::*;
use serde_json::{Value, json};

use crate::etcd::{Etcd, cluster_on};
use crate::harness::{Api, Background, GIB, MIB, Ran, TestCluster, baton, fetch, run, wait_until};

/// Speaks the members' protocol with real credentials, and says whatever it likes.
struct Intruder {
    poll: mio::Poll,
    endpoint: Endpoint,
    directory: Directory,
}

impl Intruder {
    fn join(cluster: &TestCluster, credentials: &Path) -> Self {
        let config = fs::read_to_string(cluster.dir().join("config/n1.toml")).unwrap();
        let controllers = toml::from_str::<baton_node::Config>(&config).unwrap().controllers;
        Self::with(credentials, Directory::open(credentials.join("directory")), &controllers)
    }

    fn with(credentials: &Path, directory: Directory, controllers: &[baton_net::Address]) -> Self {
        let poll = mio::Poll::new().unwrap();
        let place = Place { address: Ipv4Addr::LOCALHOST.into(), listen: None, shard: 0 };
        let endpoint =
            Endpoint::new(poll.registry(), &Credentials::load(credentials).unwrap(), place);
        let mut endpoint = endpoint.unwrap();
        endpoint.join(directory.clone(), controllers);
        Self { poll, endpoint, directory }
    }

    /// Turns until `goal` makes something of an event, or of a turn without one.
    fn until<T>(&mut self, what: &str, mut goal: impl FnMut(Option<Event>) -> Option<T>) -> T {
        let (mut events, mut found) = (mio::Events::with_capacity(16), None);
        wait_until(what, || {
            self.endpoint.flush(baton_net::now());
            self.poll.poll(&mut events, Some(Duration::from_millis(10))).unwrap();
            events.iter().for_each(|event| _ = self.endpoint.handle_ready(event));
            self.endpoint.receive(baton_net::now());
            let events = std::iter::from_fn(|| self.endpoint.poll_event()).map(Some);
            found = events.chain([None]).find_map(&mut goal);
            found.is_some()
        });
        found.unwrap()
    }

    fn reach(&mut self, party: Party) {
        if let Party::Shard(shard) = party {
            self.endpoint.handle_output(Output::Connect(shard));
        }
        if !self.endpoint.is_up(party) {
            self.until("it was connected", |event| {
                (event? == Event::Link(party, Link::Up)).then_some(())
            });
        }
    }

    fn ask(&mut self, volume: &Volume, op: Op) -> Answer {
        let target = Party::Shard(shard_of(volume.target.as_ref().unwrap()));
        self.reach(target);
        let (volume, seen) = (VolumeId(volume.id), Stamp::default());
        self.endpoint.send(
            target,
            Message::Request(Request { tag: 1, volume, seen, relay: false, backlog_ms: 0, op }),
        );
        self.until("it was answered", |event| match event? {
            Event::Message(_, Message::Reply(reply)) => Some(reply.answer),
            _ => None,
        })
    }
}

fn shard_of(node: &str) -> ShardId {
    ShardId { node: NodeId::named(node), index: 0 }
}

fn issue(cluster: &TestCluster, authority: &str, member: &str) -> PathBuf {
    let mut issue = baton(&format!("cert issue {member} --authority {authority} --out intruder"));
    Ran::from(issue.current_dir(cluster.dir())).ok();
    cluster.dir().join("intruder")
}

/// A healthy volume that h1 owns, with its connection.
fn victim(cluster: &TestCluster) -> (Volume, Client) {
    let mut disk =
        Client::connect(&cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"]).unwrap();
    disk.write(0, &[7; 4096]).unwrap();
    cluster.api.wait_healthy("disk");
    (cluster.api.volume("disk"), disk)
}

fn controller() -> Party {
    Party::Control(ControlId::named("c1"))
}

#[test]
fn a_host_touches_no_volume_that_is_not_its_own() {
    let cluster = TestCluster::start();
    let (volume, mut disk) = victim(&cluster);
    let mut intruder = Intruder::join(&cluster, &issue(&cluster, "authority", "host h9"));
    intruder.reach(controller());
    intruder.endpoint.send(
        controller(),
        Message::Admin(AdminMessage::HostJoins { generations: vec![], may_be_old: false }),
    );

    let (generation, blocks) = (Generation(volume.generation), Blocks { first: 0, count: 1 });
    let grant = |host, generation| Grant { host: HostId::named(host), generation };
    let next = Generation(generation.0 + 1);
    let mut ops = vec![
        Op::Describe,
        Op::Transfer { to: None },
        Op::Commit(Record::Offer(grant("h9", next))),
        Op::Commit(Record::Release(generation)),
    ];
    // As the owner, as itself in the owner's generation, and as itself in the next.
    for grant in [grant("h1", generation), grant("h9", generation), grant("h9", next)] {
        let session = SessionId(1);
        ops.extend([Op::Read { grant, blocks }, Op::Allocation { grant, blocks }]);
        let zero = Record::Zero { writer: Writer { grant, session, sequence: 0 }, blocks };
        let open = Record::Open { grant, previous: None, session, serial: Default::default() };
        ops.extend([Record::Claim(grant), open, zero].map(Op::Commit));
    }
    for op in ops {
        match intruder.ask(&volume, op.clone()) {
            // Not `Committed`, even as fenced: that would have taken a turn in the volume's log.
            Answer::Refused(Refusal::Denied | Refusal::Fenced) => {}
            // That generation may yet be offered, so it is told to ask again.
            Answer::Route { .. }
                if matches!(op, Op::Commit(Record::Claim(it) | Record::Open { grant: it, .. })
                    if it.generation == next) => {}
            answer => panic!("{op:?} got {answer:?}"),
        }
    }
    assert_eq!(disk.read(0, 4096).unwrap(), [7; 4096]);
    assert_eq!(cluster.api.volume("disk"), volume);
}

#[test]
fn a_host_cannot_pose_as_a_node_a_controller_or_another_host() {
    let cluster = TestCluster::start();
    let (volume, mut disk) = victim(&cluster);
    let credentials = issue(&cluster, "authority", "host h9");
    for (role, name) in [("host", "h2"), ("node", "n1"), ("control", "c1")] {
        let config = fs::read_to_string(cluster.dir().join(format!("config/{name}.toml"))).unwrap();
        let edited = cluster.dir().join("edited.toml");
        fs::write(&edited, config.replace(&format!("credentials/{name}"), "intruder")).unwrap();
        for verb in ["check", "run"] {
            Ran::from(baton(&format!("{role} {verb} --config")).arg(&edited)).failed(1, "host h9");
        }
    }

    // An attacker would leave that check out, and just say what a node or a controller says.
    let mut intruder = Intruder::join(&cluster, &credentials);
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
    intruder.reach(controller());
    for message in [
        AdminMessage::HostJoins { generations: vec![], may_be_old: false },
        AdminMessage::NodeJoins {
            zone: Default::default(),
            rack: "r9".into(),
            shards: 1,
            retiring: 0,
            address,
            catalog: None,
        },
    ] {
        intruder.endpoint.send(controller(), Message::Admin(message));
    }
    let remove =
        admin::Command::Remove { volume: VolumeId(volume.id), salvages: 0, as_of: u64::MAX };
    for node in ["n1", "n2", "n3"].map(|node| Party::Shard(shard_of(node))) {
        intruder.reach(node);
        for message in [
            AdminMessage::Command { tag: 1, command: remove.clone() },
            AdminMessage::Revoked(vec![Identity::new(Role::Host, "h1").into()]),
        ] {
            intruder.endpoint.send(node, Message::Admin(message));
        }
        intruder.endpoint.send(node, Message::Ping);
        intruder.until("the node had read all that", |event| {
            matches!(event?, Event::Message(from, Message::Pong) | Event::Link(from, Link::Down) if from == node).then_some(())
        });
    }
    disk.write(4096, &[8; 4096]).unwrap();
    assert_eq!(disk.read(0, 4096).unwrap(), [7; 4096]);
    assert_eq!(cluster.api.volume("disk").replicas, volume.replicas);
    assert_eq!(cluster.api.get("nodes").ok::<Page<Node>>().items.len(), 3);
}

#[test]
fn a_host_that_floods_a_controller_fills_neither_its_time_nor_its_log() {
    const FLOOD: u64 = 2000;
    let cluster = TestCluster::start();
    let mut intruder = Intruder::join(&cluster, &issue(&cluster, "authority", "host h9"));
    let joins =
        |generations| Message::Admin(AdminMessage::HostJoins { generations, may_be_old: false });
    intruder.reach(controller());
    intruder.endpoint.send(controller(), joins(vec![]));
    wait_until("it had joined", || {
        intruder.endpoint.flush(baton_net::now());
        cluster.api.get("hosts/h9").status == 200
    });

    for generation in 1..=FLOOD {
        let out_of_place = AdminMessage::Report(Box::default());
        intruder.endpoint.send(controller(), Message::Admin(out_of_place));
        intruder.endpoint.send(controller(), joins(vec![Generation(generation)]));
    }
    // Each join that is heeded has the catalog read, and its unknown export closed.
    let (mut heeded, mut declined, generation) = (0, 0, Generation(FLOOD));
    loop {
        let (tag, command) = intruder.until("the last join was heeded", |event| match event? {
            Event::Message(_, Message::Admin(AdminMessage::Command { tag, command })) => {
                Some((tag, command))
            }
            _ => None,
        });
        // Every host is asked these.
        if matches!(command, admin::Command::Exports | admin::Command::StrayDevices { .. }) {
            declined += 1;
            assert!(declined < 20, "a question for each join");
            let result = Err(admin::CommandError::Unsupported);
            intruder
                .endpoint
                .send(controller(), Message::Admin(AdminMessage::Done { tag, result }));
            continue;
        }
        heeded += 1;
        if command == (admin::Command::Unexport { generation }) {
            break;
        }
        // First the controller asks which volumes that export has.
        assert_eq!(command, admin::Command::HeldExports);
        let (attachment, socket, volumes) = Default::default();
        let held = vec![admin::HeldExport {
            holds_writes: Default::default(),
            attachment,
            generation,
            socket,
            volumes,
        }];
        let result = Ok(admin::Done::HeldExports(held));
        intruder.endpoint.send(controller(), Message::Admin(AdminMessage::Done { tag, result }));
    }
    let log = fs::read_to_string(cluster.process("c1").log()).unwrap();
    let complaints = log.matches("out of place").count();
    assert!(heeded < 20 && (1..20).contains(&complaints), "{heeded} joins, {complaints} lines");
}

#[test]
fn a_revoked_host_is_shut_out_for_good_even_with_the_controller_down() {
    let cluster = TestCluster::start();
    let (volume, mut disk) = victim(&cluster);
    cluster.baton("cert revoke host h1").ok();
    assert!(cluster.baton("cert revoked").ok().contains("h1"));
    let spare = json!({ "name": "spare", "size_bytes": GIB });
    cluster.api.post("volumes", spare).ok::<Volume>();
    let attach = json!({ "name": "other", "host": "h1", "volumes": ["spare"] });
    assert!(matches!(cluster.api.post("attachments", attach).status, 403 | 404 | 409));

    // The agent redials for ever, so its log is where the refusals show.
    let refusals =
        || fs::read_to_string(cluster.process("h1").log()).unwrap().matches("revoked").count();
    wait_until("h1 was refused", || refusals() > 0);
    cluster.process("c1").kill().unwrap();
    for node in ["n1", "n2", "n3"] {
        cluster.process(node).kill().unwrap();
        cluster.process(node).start().unwrap();
    }
    disk.send_write(0, &[9; 4096]).unwrap();
    let before = refusals();
    wait_until("the restarted nodes refused it too", || refusals() > before);

    cluster.revive("c1");
    assert_eq!(cluster.api.volume("disk").generation, volume.generation);
    let rescued = cluster.api.begin("rescue", "vm", "h2");
    cluster.api.step("rescue", "finish").ok::<Value>();
    assert_eq!(
        Client::connect(&rescued.exports["disk"]).unwrap().read(0, 4096).unwrap(),
        [7; 4096]
    );
}

#[test]
fn a_revoked_controller_stops_and_its_key_opens_no_member() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    let (_, mut disk) = victim(&cluster);
    let (stolen, node) = (cluster.dir().join("credentials/c3"), Party::Shard(shard_of("n1")));
    // Whoever has the key must learn where the nodes are as a member does.
    let mut scout = Intruder::join(&cluster, &issue(&cluster, "authority", "host h9"));
    scout.reach(node);
    let mut thief = Intruder::with(&stolen, scout.directory, &[]);
    cluster.process("c3").kill().unwrap();
    thief.reach(node);

    cluster.baton("cert revoke control c1").failed(4, "itself");
    cluster.baton("cert revoke control c3").ok();
    thief.until("it was cut off", |event| (event? == Event::Link(node, Link::Down)).then_some(()));
    run(&cluster.process("c3").entry().argv.join(" ")).failed(1, "c3 has been revoked");

    // One that is running stops too, and the others take its calls.
    cluster.baton("cert revoke control c2").ok();
    wait_until("c2 had stopped", || !cluster.process("c2").is_running());
    apis[0].vm("other", "h2", &["other"], GIB);

    cluster.process("c1").kill().unwrap();
    cluster.process("n1").kill().unwrap();
    let refusals = || {
        let log = fs::read_to_string(cluster.process("n1").log()).unwrap();
        log.lines().filter(|line| line.contains("control c3") && line.contains("revoked")).count()
    };
    let before = refusals();
    cluster.process("n1").start().unwrap();
    thief.until("the restarted node refused it too", |event| {
        assert_ne!(event, Some(Event::Link(node, Link::Up)));
        (refusals() > before).then_some(())
    });
    assert_eq!(disk.read(0, 4096).unwrap(), [7; 4096]);
}

#[test]
fn the_only_controller_takes_a_new_name_and_revokes_its_old_one() {
    let cluster = TestCluster::start();
    let (volume, _) = victim(&cluster);
    let old = cluster.process("c1");
    old.stop().unwrap();
    issue(&cluster, "authority", "control c2");
    let path = cluster.dir().join("config/c1.toml");
    let config = fs::read_to_string(&path).unwrap().replace("credentials/c1", "intruder");
    fs::write(path, config.replace("\"c1\"", "\"c2\"")).unwrap();
    fs::remove_file(old.entry().data.join("baton.toml")).unwrap();
    cluster.revive("c1");
    cluster.baton("cert revoke control c1").ok();
    wait_until("the members were back", || cluster.api.volume("disk") == volume);
}

#[test]
fn the_api_wants_a_token_and_lets_a_reader_only_read() {
    let cluster = TestCluster::start();
    let (volume, _) = victim(&cluster);
    let (url, token) = (cluster.manifest().api, cluster.token());
    for wrong in ["", "wrong", &token[1..], &format!("{token}x")] {
        Api::new(&url, wrong).get("volumes").refused(401, "");
        Api::new(&url, wrong).delete("attachments/vm").refused(401, "");
    }
    assert_eq!(fetch(&format!("{url}/v1/status")), None);
    cluster.baton("status --token wrong").failed(5, "token");

    // As they are pasted, or saved on Windows.
    let (token, file) = (cluster.token(), tempfile::NamedTempFile::new().unwrap());
    cluster.baton(&format!("status --token “{token}” --api {url}/#token=x,")).ok();
    cluster.baton(&format!("status --token {token}…")).failed(2, "has '…' in it");
    std::fs::write(&file, format!("\u{feff}Bearer {token}\r\n")).unwrap();
    cluster.baton(&format!("status --token wrong --token-file {}", file.path().display())).ok();
    cluster.baton("status --token-file=~/token").failed(2, "no shell has expanded");
    cluster.baton("status --ca “ca.pem”").failed(2, "has quotes");

    let reader = Api::new(&url, &cluster.manifest().read_token);
    assert_eq!(reader.volume("disk"), volume);
    let changes = [
        ("POST", "volumes", json!({ "name": "new", "size_bytes": GIB })),
        ("PATCH", "volumes/disk", json!({ "size_bytes": 2 * GIB })),
        ("POST", "migrations", json!({ "id": "m", "attachment": "vm", "to": "h2" })),
        ("POST", "revocations", json!({ "role": "host", "name": "h1" })),
        ("POST", "nodes/n1/drain", Value::Null),
        ("DELETE", "attachments/vm", Value::Null),
    ];
    for (method, path, body) in changes {
        reader.call(method, path, body).refused(403, "");
    }
    assert_eq!(reader.volume("disk"), volume);
}

#[test]
fn the_log_says_who_changed_what_and_holds_no_token() {
    let cluster = TestCluster::start();
    cluster.baton("volume create ledger --size 1G").ok();
    cluster.baton("volume delete ledger").ok();
    let log = fs::read_to_string(cluster.process("c1").log()).unwrap();
    for method in ["POST", "DELETE"] {
        let tells = |line: &str| ["admin", method, "ledger"].iter().all(|word| line.contains(word));
        assert!(log.lines().any(tells), "{log}");
    }
    assert!(!log.contains(cluster.token()));
}

#[test]
fn exports_keys_and_tokens_are_closed_to_other_users() {
    const NOBODY: u32 = 65534;
    let cluster = TestCluster::start();
    let uri = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let secrets =
        [socket_of(uri).unwrap(), "cluster.json", "layout.json", "config", "authority/ca.key"];
    for secret in secrets.into_iter().chain(["credentials/h1/key.pem", "credentials/c1/ca.key"]) {
        let mode = fs::metadata(cluster.dir().join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o007, 0, "{secret} has mode {mode:o}");
    }
    // Only root can also try the door.
    if rustix::process::geteuid().is_root() {
        fs::set_permissions(cluster.dir(), fs::Permissions::from_mode(0o755)).unwrap();
        let mut nbdinfo = Command::new("nbdinfo");
        Ran::from(nbdinfo.arg(uri)).ok();
        Ran::from(nbdinfo.uid(NOBODY).gid(NOBODY)).failed(1, "Permission denied");
    }
}

#[test]
fn a_new_volume_never_shows_a_deleted_ones_data() {
    const SIZE: u64 = 16 * MIB;
    let cluster = TestCluster::start();
    for round in 0..3 {
        let uri = &cluster.api.vm("vm", "h1", &["disk"], SIZE).exports["disk"];
        let mut disk = Client::connect(uri).unwrap();
        // A small write makes the store allocate around it.
        disk.write(MIB + 512, &[0; 512]).unwrap();
        assert!(disk.read(0, SIZE as u32).unwrap().iter().all(|&byte| byte == 0), "round {round}");
        disk.write(0, &vec![0xa5; SIZE as usize]).unwrap();
        cluster.baton("attachment delete vm").ok();
        cluster.baton("volume delete disk").ok();
        for node in ["n1", "n2", "n3"].iter().filter(|_| round == 1) {
            cluster.process(node).kill().unwrap();
            cluster.revive(node);
        }
    }
}

/// K35.
#[test]
fn a_reader_who_asks_for_due_backups_is_not_taken_for_a_worker() {
    let cluster = TestCluster::start();
    let is_named_after_asking = |api: &Api, repository: &str| {
        api.get(&format!("due-backups?repository={repository}")).ok::<Value>();
        cluster.api.get("status").body.to_string().contains(repository)
    };
    wait_until("status named the worker", || is_named_after_asking(&cluster.api, "/workers"));
    let reader = Api::new(&cluster.api(), &cluster.manifest().read_token);
    assert!(!is_named_after_asking(&reader, "/readers"));
}

/// W247.
#[test]
fn a_schedule_that_makes_no_backups_takes_no_key_in_its_repository_either() {
    let schedule = json!({ "repository": "s3://id:secret@bucket", "every_s": 0 });
    TestCluster::start().api.post("backup-schedules", schedule).refused(400, "repository");
}

/// K34, K37.
#[test]
fn a_slip_in_a_tokens_line_is_refused_without_showing_the_token() {
    let cluster = TestCluster::start();
    let mut config: toml::Table =
        fs::read_to_string(cluster.dir().join("config/c1.toml")).unwrap().parse().unwrap();
    config.remove("read_tokens");
    let (path, token) = (cluster.dir().join("edited.toml"), cluster.token());
    for (line, complaint) in [
        (format!("read_tokens.ann = \"{token}"), "line 1, column"),
        (format!("read_tokens.ann \"{token}\""), "line 1, column"),
        (format!("read_tokens.ann = {token}"), "line 1, column"),
        (format!("read_tokens = \"{token}\""), "expected a map"),
        (format!("read_token.ann = \"{token}\""), "unknown field"),
        (format!("read_tokens.ann = \"{token}\""), "is an admin token too"),
        (format!("read_tokens.\"{token}\" = \"ann\""), "printable characters"),
    ] {
        fs::write(&path, format!("{line}\n{config}")).unwrap();
        let said = Ran::from(baton("control check --config").arg(&path));
        assert!(said.stderr.contains(complaint) && !said.stderr.contains(token), "{said:?}");
    }
}

/// W1148.
#[test]
fn another_controllers_status_names_a_log_that_is_blocked() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    cluster.process("c2").kill().unwrap();
    let (_log, writer) = std::io::pipe().unwrap();
    let mut command = Background::command(&cluster.process("c2").entry().argv.join(" "));
    let _controller = Background::spawn(command.stderr(writer));
    let ready = cluster.process("c2").url("/ready");
    wait_until("it was ready", || fetch(&ready).is_some());

    let body = "x".repeat(60_000);
    wait_until("its log was blocked", || {
        apis[1].send("POST", "volumes", &body).body.to_string().contains("log is blocked")
    });
    wait_until("its peer said so", || {
        apis[0].get("status").body["problems"].to_string().contains("controller c2 is blocked")
    });
}

/// H455. Each call is malformed, and is logged with its body all the same.
#[test]
fn a_controller_whose_log_is_blocked_refuses_changes_and_loses_no_audit_line() {
    let cluster = TestCluster::start();
    cluster.process("c1").kill().unwrap();
    let (log, writer) = std::io::pipe().unwrap();
    let mut command = Background::command(&cluster.process("c1").entry().argv.join(" "));
    let _controller = Background::spawn(command.stderr(writer));
    let ready = cluster.process("c1").url("/ready");
    wait_until("it was ready", || fetch(&ready).is_some());

    let body = "x".repeat(60_000);
    let call = || cluster.api.send("POST", "volumes", &body);
    let taken = (0..200).take_while(|_| call().status == 400).count();
    let refusal = call();
    assert!(refusal.status == 503 && refusal.body.to_string().contains("log is blocked"));
    let problems = cluster.api.get("status").body["problems"].to_string();
    assert!(problems.contains("is blocked, so it refuses"), "W1148: {problems}");
    assert_eq!(cluster.api.get("volumes").status, 200);

    let lines = std::io::BufRead::lines(std::io::BufReader::new(log)).map(Result::unwrap);
    let mut ends = lines.filter(|it| it.contains("audit") && it.contains("status=400"));
    assert!(ends.nth(taken - 1).is_some());
    wait_until("it took changes again", || call().status == 400);
}
