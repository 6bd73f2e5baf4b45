//! Three controllers on a three-member etcd.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use baton_api::{Attachment, Migration, MigrationState, Node, NodeMode, Page, Volume};
use baton_local::{Role, Shape};
use baton_nbd_client::Client;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{
    Api, Background, GIB, Load, PATIENCE, Ran, TestCluster, baton, fetch, temporary_folder,
    wait_until,
};
use crate::upkeep::reconfigure;

pub struct Etcd {
    urls: Vec<String>,
    peers: Vec<String>,
    members: Vec<Option<Background>>,
    dir: TempDir,
    options: &'static str,
}

impl Etcd {
    pub fn start() -> Self {
        Self::with("")
    }

    fn with(options: &'static str) -> Self {
        // Nothing connects from this address, so its ports stay free once they are let go.
        let [.., high, low] = std::process::id().to_be_bytes();
        let ports = [(); 6].map(|()| TcpListener::bind(format!("127.255.{high}.{low}:0")).unwrap());
        let urls = ports.map(|port| format!("http://{}", port.local_addr().unwrap()));
        let (urls, peers) = (urls[..3].to_vec(), urls[3..].to_vec());
        let mut etcd = Self { urls, peers, members: Vec::new(), dir: temporary_folder(), options };
        etcd.launch();
        etcd
    }

    fn launch(&mut self) {
        let member = |index: usize| {
            let (client, peer) = (&self.urls[index], &self.peers[index]);
            let options = format!(
                "{} --listen-client-urls {client} --advertise-client-urls {client} \
                 --listen-peer-urls {peer} {}",
                self.identity(index),
                self.options
            );
            let log = File::create(self.dir.path().join(format!("e{index}.log"))).unwrap();
            let mut etcd = Background::command(&format!("etcd {options}"));
            Some(Background::spawn(etcd.current_dir(&self.dir).stderr(log)))
        };
        self.members = (0..3).map(member).collect();
        for url in &self.urls {
            wait_until("etcd was healthy", || fetch(&format!("{url}/health")).is_some());
        }
    }

    fn identity(&self, index: usize) -> String {
        let all: Vec<_> = (0..3).map(|index| format!("e{index}={}", self.peers[index])).collect();
        let (all, peer) = (all.join(","), &self.peers[index]);
        format!("--name e{index} --initial-cluster {all} --initial-advertise-peer-urls {peer}")
    }

    fn etcdctl(&self, words: &str) -> Command {
        let mut command = Command::new("etcdctl");
        command.args(["--endpoints", &self.urls[0]]).args(words.split_whitespace());
        command.current_dir(&self.dir).env("NO_PROXY", "*");
        command
    }

    pub fn control(&self, words: &str) -> String {
        Ran::from(&mut self.etcdctl(words)).ok()
    }

    pub fn back_up(&self) {
        self.control("snapshot save backup");
    }

    /// As etcd's guide has it: every member stops, and starts again from the backup.
    pub fn restore(&mut self) {
        self.members.clear();
        for index in 0..3 {
            fs::remove_dir_all(self.dir.path().join(format!("e{index}.etcd"))).unwrap();
            self.control(&format!("snapshot restore backup {}", self.identity(index)));
        }
        self.launch();
    }

    /// Returns a call that waits until a key with this in it is written, from now on.
    pub fn watch_for(&self, text: &str) -> impl FnOnce() {
        let now: Value = serde_json::from_str(&self.control("get none -w json")).unwrap();
        let next = now["header"]["revision"].as_u64().unwrap() + 1;
        let mut watch = self.etcdctl(&format!("watch --prefix baton/ --rev {next}"));
        let mut watch = watch.stdout(Stdio::piped()).spawn().unwrap();
        move || {
            let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
            assert!(lines.any(|line| line.unwrap().contains(text)));
            watch.kill().and_then(|()| watch.wait()).unwrap();
        }
    }

    pub fn urls(&self) -> Vec<String> {
        self.urls.clone()
    }

    fn kill_leader(&mut self) {
        let leads = |url: &String| {
            fetch(&format!("{url}/metrics"))
                .is_some_and(|it| it.contains("etcd_server_is_leader 1"))
        };
        self.members[self.urls.iter().position(leads).unwrap()] = None;
    }
}

pub fn cluster_on(etcd: &Etcd) -> (TestCluster, Vec<Api>) {
    cluster_of(Shape::default(), etcd)
}

pub fn cluster_of(shape: Shape, etcd: &Etcd) -> (TestCluster, Vec<Api>) {
    let cluster = TestCluster::with(Shape { controllers: 3, etcd: etcd.urls.clone(), ..shape });
    let urls = cluster.with_role(Role::Control).map(|it| it.entry().api.unwrap());
    let apis = urls.map(|url| Api::new(&url, cluster.token())).collect();
    (cluster, apis)
}

/// Its index among the controllers.
fn leader_of(cluster: &TestCluster) -> usize {
    let mut leader = None;
    wait_until("there was a leader", || {
        leader = cluster.with_role(Role::Control).position(|controller| {
            fetch(&controller.url("/metrics")).is_some_and(|it| it.contains("_leader 1\n"))
        });
        leader.is_some()
    });
    leader.unwrap()
}

/// Moves a VM to and fro, sending each call to the next controller, as a load balancer would.
fn shuttle(apis: &[Api], vm: &Attachment, moves: &AtomicUsize, stop: &AtomicBool) {
    let mut apis = apis.iter().cycle();
    let mut call = |path: String, body: Value| {
        let mut answer = None;
        wait_until(&format!("{path} was answered"), || {
            let answer = answer.insert(apis.next().unwrap().send("POST", &path, &body.to_string()));
            answer.status != 0 && answer.body["retryable"] != true
        });
        answer.unwrap().ok::<Migration>()
    };
    let mut disk = Client::connect(&vm.exports[&vm.name]).unwrap();
    let mut hosts = ["h1", "h2"];
    for round in (0_u64..).take_while(|_| !stop.load(Relaxed)) {
        let (id, stamp) = (format!("{}-{round}", vm.name), round.to_le_bytes().repeat(64));
        let begun =
            call("migrations".into(), json!({ "id": id, "attachment": vm.name, "to": hosts[1] }));
        disk.write(0, &stamp).unwrap();
        if round % 3 == 2 {
            assert_eq!(
                call(format!("migrations/{id}/abort"), json!({})).state,
                MigrationState::Aborted
            );
        } else {
            assert_eq!(
                call(format!("migrations/{id}/finish"), json!({})).state,
                MigrationState::Finished
            );
            assert!(disk.write(0, &[0xff; 512]).unwrap_err().is_fenced());
            disk = Client::connect(&begun.exports[&vm.name]).unwrap();
            hosts.reverse();
        }
        assert_eq!(disk.read(0, 512).unwrap(), stamp);
        moves.fetch_add(1, Relaxed);
    }
}

#[test]
fn losing_a_controller_and_an_etcd_member_interrupts_no_migration() {
    let mut etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    let vms = ["a", "b", "c", "d"].map(|name| cluster.api.vm(name, "h1", &[name], GIB));
    let (moves, stop) = (vms.each_ref().map(|_| AtomicUsize::new(0)), AtomicBool::new(false));
    thread::scope(|scope| {
        let shuttles = vms.iter().zip(&moves);
        let shuttles = shuttles.map(|(vm, moves)| scope.spawn(|| shuttle(&apis, vm, moves, &stop)));
        let shuttles: Vec<_> = shuttles.collect();
        let progress = || {
            for (moves, shuttle) in moves.iter().zip(&shuttles) {
                let goal = moves.load(Relaxed) + 6;
                wait_until("each VM had moved", || {
                    moves.load(Relaxed) >= goal || shuttle.is_finished()
                });
            }
        };
        let faults = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            progress();
            cluster.process("c1").kill().unwrap();
            progress();
            etcd.kill_leader();
            progress();
            cluster.revive("c1");
            cluster.process("c2").kill().unwrap();
            progress();
        }));
        stop.store(true, Relaxed);
        faults.unwrap();
    });

    let [first, last] = [&apis[0], &apis[2]].map(|api| api.get("attachments").ok::<Value>());
    assert_eq!(first, last);
    cluster.process("c1").kill().unwrap();
    let by_the_last = Ran::from(baton("attachment list --json --dir").arg(cluster.dir())).ok();
    assert_eq!(serde_json::from_str::<Value>(&by_the_last).unwrap(), first["items"]);
}

#[test]
fn a_client_turns_from_a_controller_that_is_frozen_or_dies_to_one_that_works() {
    let etcd = Etcd::start();
    let (cluster, _) = cluster_on(&etcd);
    let urls: Vec<_> = cluster.with_role(Role::Control).filter_map(|it| it.entry().api).collect();
    let client = baton_api::Client::new(&urls, cluster.token()).retrying_for(PATIENCE);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        cluster.process("c1").pause().unwrap();
        client.probe().await.unwrap();
        client.create_volume("first", GIB).await.unwrap();
        cluster.process("c2").kill().unwrap();
        client.create_volume("second", GIB).await.unwrap();
    });
    let audit = |name| fs::read_to_string(cluster.process(name).log()).unwrap();
    assert!(audit("c2").contains("first") && audit("c3").contains("second"));
}

/// How many machines are connected to each of these controllers.
fn machines_of<const N: usize>(cluster: &TestCluster, names: [&str; N]) -> [usize; N] {
    names.map(|name| {
        let page = fetch(&cluster.process(name).url("/metrics")).unwrap();
        let gauge = page.lines().find_map(|line| line.strip_prefix("baton_control_machines "));
        gauge.unwrap().parse().unwrap()
    })
}

#[test]
fn each_machine_keeps_one_connection_and_any_controller_reaches_it_whichever_others_fail() {
    const ALL: [&str; 3] = ["c1", "c2", "c3"];
    const MACHINES: usize = 9;
    let etcd = Etcd::start();
    let (cluster, apis) =
        cluster_of(Shape { hosts: 6, cores_per_node: 2, ..Shape::default() }, &etcd);
    let one_each = || machines_of(&cluster, ALL).iter().sum::<usize>() == MACHINES;
    wait_until("each machine had one connection", one_each);
    // It needs every host, and two of the nodes.
    let mut rounds = 0..;
    let mut start_vms = |api: &Api| {
        let round = rounds.next().unwrap();
        for host in 1..=6 {
            let name = format!("vm{round}-{host}");
            api.vm(&name, &format!("h{host}"), &[&name], GIB);
        }
    };
    apis.iter().for_each(&mut start_vms);

    let shares = machines_of(&cluster, ALL);
    let busiest = (0..3).max_by_key(|&index| shares[index]).unwrap();
    let [busiest, next, last] = [0, 1, 2].map(|step| (busiest + step) % 3);
    cluster.process(ALL[busiest]).pause().unwrap();
    start_vms(&apis[next]);
    cluster.process(ALL[next]).kill().unwrap();
    let killed = Instant::now();
    start_vms(&apis[last]);
    // The third node may still be trying the one that is paused. It has as long as one call has.
    while machines_of(&cluster, [ALL[last]]) != [MACHINES] {
        assert!(killed.elapsed() < Duration::from_secs(6), "a machine has no gateway");
        thread::sleep(Duration::from_millis(50));
    }

    cluster.process(ALL[busiest]).resume().unwrap();
    cluster.revive(ALL[next]);
    wait_until("they had their old shares", || machines_of(&cluster, ALL) == shares);
    apis.iter().for_each(&mut start_vms);

    // A controller that has no catalog can't admit or witness, so none is relied on alone.
    drop(etcd);
    wait_until("each machine had all three", || machines_of(&cluster, ALL) == [MACHINES; 3]);
}

#[test]
fn with_every_controller_and_etcd_down_io_failover_and_a_begun_switch_go_on() {
    let etcd = Etcd::start();
    let (cluster, _) = cluster_on(&etcd);
    let source = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    let destination = &cluster.api.begin("move", "vm", "h2").exports["disk"];
    cluster.api.wait_healthy("disk");
    let target = cluster.api.volume("disk").target.unwrap();
    let load = Load::start(source);

    drop(etcd);
    cluster.with_role(Role::Control).for_each(|controller| controller.kill().unwrap());
    cluster.process(&target).kill().unwrap();
    load.wait_for_writes(100);
    load.stop().assert_on(destination);
    Client::connect(destination).unwrap().write(0, &[1; 512]).unwrap();
    assert!(Client::connect(source).and_then(|mut disk| disk.write(0, &[2; 512])).is_err());
}

#[test]
fn a_replica_that_misses_its_volumes_deletion_goes_long_before_the_next_audit() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_on(&etcd);
    let leader = leader_of(&cluster);
    let gateway = (leader + 1) % 3;
    reconfigure(&cluster, "n3", |config| {
        let mut config: baton_node::Config = toml::from_str(&config).unwrap();
        config.controllers = vec![config.controllers[gateway].clone()];
        toml::to_string(&config).unwrap()
    });
    let gateway = format!("c{}", gateway + 1);
    let all_hold = |replicas| {
        let nodes = apis[leader].get("nodes").ok::<Page<Node>>().items;
        nodes.iter().all(|node| node.up && node.replicas == replicas)
    };

    // The audit that a node gets when it returns might find the first, but not the second too.
    for _ in 0..2 {
        apis[leader].post("volumes", json!({ "name": "v", "size_bytes": GIB })).ok::<Value>();
        wait_until("each node had a replica", || all_hold(1));
        // The order to n3 dies with its gateway, which is back before n3 counts as down.
        cluster.process(&gateway).pause().unwrap();
        assert_eq!(apis[leader].delete("volumes/v").status, 204);
        cluster.process(&gateway).kill().unwrap();
        cluster.revive(&gateway);
        // An idle replica notices nothing until its peers restart, as for maintenance.
        for node in ["n1", "n2"] {
            cluster.process(node).kill().unwrap();
            cluster.revive(node);
        }
        wait_until("the replicas were gone", || all_hold(0));
    }
}

#[test]
fn a_controller_that_has_yet_to_hear_of_a_nodes_removal_places_no_volume_on_it() {
    let etcd = Etcd::start();
    let (cluster, apis) = cluster_of(Shape { nodes: 4, ..Shape::default() }, &etcd);
    let leader = leader_of(&cluster);
    let (leader, late) = (&apis[leader], (leader + 1) % 3);
    let (sleeper, late) = (cluster.process(&format!("c{}", late + 1)), &apis[late]);
    wait_until("it knew every node", || late.get("nodes/n4").body["up"] == true);

    sleeper.pause().unwrap();
    thread::scope(|scope| {
        let create = |index| {
            let new = json!({ "name": format!("v{index}"), "size_bytes": GIB });
            scope.spawn(move || late.post("volumes", new).ok::<Volume>())
        };
        let creations: Vec<_> = (0..8).map(create).collect();
        leader.post("nodes/n4/remove", Value::Null).ok::<Node>();
        wait_until("n4 was removed", || {
            leader.get("nodes/n4").ok::<Node>().mode == NodeMode::Removed
        });
        sleeper.resume().unwrap();
        for volume in creations.into_iter().map(|creation| creation.join().unwrap()) {
            assert!(volume.replicas.iter().all(|replica| replica.node != "n4"), "{volume:?}");
        }
    });
}

#[test]
fn a_replica_leaves_a_removed_node_under_load_and_the_volume_then_depends_on_its_successor() {
    let etcd = Etcd::start();
    let (cluster, _) = cluster_of(Shape { nodes: 4, ..Shape::default() }, &etcd);
    let disk = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    cluster.api.wait_healthy("disk");
    let load = Load::start(disk);
    load.wait_for_writes(100);
    let holds = |node: &str| cluster.api.volume("disk").replicas.iter().any(|it| it.node == node);
    // Only rack r1 has a second node.
    let node = if holds("n1") { "n1" } else { "n4" };
    cluster.baton(&format!("node remove {node} --timeout 120")).ok();
    assert!(!holds(node));

    cluster.process(node).kill().unwrap();
    cluster.process("n2").kill().unwrap();
    load.wait_for_writes(100);
    load.stop().assert_on(disk);
}

#[test]
fn status_is_not_ok_while_etcd_is_full() {
    let etcd = Etcd::with("--quota-backend-bytes 4194304");
    let (_cluster, apis) = cluster_on(&etcd);
    let filler = "x".repeat(100_000);
    let put = |number| Ran::from(&mut etcd.etcdctl(&format!("put filler{number} {filler}")));
    assert!((0..1000).any(|number| put(number).code != Some(0)));
    for api in &apis {
        wait_until("status said so", || {
            api.get("status").body["problems"].to_string().contains("space exceeded")
        });
    }
}
