//! What is in `deploy/`, used as docs/INSTALL.md says to.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use baton_api::{Attachment, Status};
use baton_nbd_client::Client;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{
    BATON, Background, GIB, Load, PATIENCE, Ran, TestCluster, fetch, run, temporary_folder,
    wait_until,
};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// Network namespaces on one bridge stand in for the guide's machines.
struct Site {
    /// The operator's machine, which has the bridge.
    desk: Machine,
    running: Vec<Background>,
    machines: BTreeMap<String, Machine>,
    token: String,
    metrics_token: String,
    dir: TempDir,
}

/// The process that holds a network namespace open.
struct Machine(Background);

impl Machine {
    fn boot(mut unshare: Command) -> Self {
        let machine = Self(Background::spawn(unshare.args(["--net", "sleep", "inf"])));
        let program = format!("/proc/{}/comm", machine.0.id());
        wait_until("it had its namespace", || fs::read_to_string(&program).unwrap() == "sleep\n");
        machine.ip(&["link set lo up"]);
        machine
    }

    fn command(&self, words: &str) -> Command {
        let pid = self.0.id();
        Background::command(&format!(
            "nsenter --user --net --preserve-credentials -t {pid} {words}"
        ))
    }

    fn ip(&self, commands: &[&str]) {
        for words in commands {
            Ran::from(&mut self.command(&format!("ip {words}"))).ok();
        }
    }
}

impl Site {
    fn new() -> Self {
        let desk = Machine::boot(Background::command("unshare --map-root-user"));
        desk.ip(&["link add lan up type bridge", "address add 10.0.9.1/16 dev lan"]);
        let (running, machines, token, metrics_token) = Default::default();
        Self { desk, running, machines, token, metrics_token, dir: temporary_folder() }
    }

    /// They are c1 to c3, on etcd, with the nodes n1 to n3 and the host h1.
    fn with_three_controllers() -> Self {
        let mut site = Self::new();
        site.found("c1", "--etcd");
        for n in [2, 3] {
            site.join(&format!("c{n}"), &format!("10.0.0.{n}"), "control");
            let list = format!("cert list --api https://10.0.0.{n}:7400");
            wait_until("the new controller answered", || site.baton(&list).code == Some(0));
        }
        (1..=3).for_each(|n| site.join(&format!("n{n}"), &format!("10.0.1.{n}"), "node"));
        site.join("h1", "10.0.2.1", "host");
        site.wait_for(3, 1);
        site
    }

    fn run(&self, words: &str) -> Ran {
        let mut command = self.desk.command(words);
        command.env("BATON_API", "https://10.0.0.1:7400").env("BATON_TOKEN", &self.token);
        Ran::from(command.env("BATON_CA", "ca.pem").current_dir(&self.dir))
    }

    fn baton(&self, words: &str) -> Ran {
        self.run(&format!("{BATON} {words}"))
    }

    fn add_machine(&self, name: &str, address: &str) -> Machine {
        let machine = Machine::boot(self.desk.command("unshare"));
        let cable = format!("type veth peer name eth0 netns {}", machine.0.id());
        self.desk.ip(&[&format!("link add {name} up master lan {cable}")]);
        machine.ip(&["link set eth0 up", &format!("address add {address}/16 dev eth0")]);
        machine
    }

    /// Runs `baton init` or `baton join` on a machine whose files are in the folder `name`.
    fn set_up(&self, machine: &Machine, name: &str, words: &str) -> Ran {
        let mut command = machine.command(&format!("{BATON} {words} --cores 1 --root {name}"));
        Ran::from(command.current_dir(&self.dir))
    }

    fn found(&mut self, name: &str, options: &str) {
        let (machine, init) =
            (self.add_machine(name, "10.0.0.1"), format!("init {name} --address 10.0.0.1"));
        self.set_up(&machine, name, &format!("{init} {options}")).ok();
        let key = self.path(&format!("{name}/var/lib/baton/credentials/control/ca.key"));
        let before = fs::read(&key).unwrap();
        self.set_up(&machine, name, &init).failed(4, "already");
        assert!(fs::read(&key).unwrap() == before, "the cluster's key was overwritten");
        let config = fs::read(self.path(&format!("{name}/etc/baton/control.toml"))).unwrap();
        let config: baton_control::Config = toml::from_slice(&config).unwrap();
        self.token = config.admin_tokens["admin"].clone();
        fs::copy(config.credentials.join("ca.pem"), self.path("ca.pem")).unwrap();
        self.start_units(machine, name);
        wait_until("the controller answered", || self.baton("cert list").code == Some(0));
        self.metrics_token = self.baton("cert metrics-token").ok().trim().into();
    }

    /// The words of the command that `baton invite` prints.
    fn invite(&self, name: &str, roles: &str) -> String {
        self.baton(&format!("invite {name} --as {roles}")).ok().replace("baton join", "join")
    }

    fn join(&mut self, name: &str, address: &str, roles: &str) {
        let machine = self.add_machine(name, address);
        self.set_up(&machine, name, &self.invite(name, roles)).ok();
        self.start_units(machine, name);
    }

    /// The command of its member of etcd, if it has one, behind that prefix.
    fn etcd(&self, machine: &Machine, name: &str, prefix: &str) -> Option<Command> {
        let settings = fs::read_to_string(self.path(&format!("{name}/etc/default/etcd"))).ok()?;
        let mut etcd = machine.command(&format!("{prefix} etcd --logger zap --log-level warn"));
        let settings = settings.lines().filter(|line| line.starts_with("ETCD_"));
        etcd.envs(settings.filter_map(|line| line.split_once('=')));
        Some(etcd)
    }

    /// Starts what has been configured, as systemd would.
    fn start_units(&mut self, machine: Machine, name: &str) {
        let mut commands = Vec::from_iter(self.etcd(&machine, name, ""));
        for role in ["control", "node", "host"] {
            let path = self.path(&format!("{name}/etc/baton/{role}.toml"));
            if path.exists() {
                commands.push(
                    machine.command(&format!("{BATON} {role} run --config {}", path.display())),
                );
            }
        }
        self.running.extend(commands.iter_mut().map(Background::spawn));
        self.machines.insert(name.into(), machine);
    }

    fn path(&self, within: &str) -> PathBuf {
        self.dir.path().join(within)
    }

    fn wait_for(&self, nodes: usize, hosts: usize) {
        wait_until("all had joined", || {
            serde_json::from_str(&self.baton("status --json").stdout).is_ok_and(|status: Status| {
                let up = status.nodes.iter().filter(|node| node.up).count();
                (up, status.hosts_up) == (nodes, hosts as u64)
            })
        });
    }

    /// Silently drops what passes between these addresses and the members' port of either side.
    fn cut(&self, controller: &str, addresses: &str) {
        let rules = format!(
            "add table ip cut ; add chain ip cut in {{ type filter hook input priority 0 ; }} ; \
             add rule ip cut in ip saddr {addresses} tcp dport 7401 drop ; \
             add rule ip cut in ip saddr {addresses} tcp sport 7401 drop"
        );
        Ran::from(&mut self.machines[controller].command(&format!("nft {rules}"))).ok();
    }

    fn heal(&self, controller: &str) {
        Ran::from(&mut self.machines[controller].command("nft delete table ip cut")).ok();
    }

    /// How many nodes and hosts are connected to each controller.
    fn gateways(&self) -> [u32; 3] {
        [1, 2, 3].map(|n| {
            let metrics =
                self.scrape(&format!("10.0.0.{n}:7402/metrics"), &self.metrics_token).ok();
            let count = metrics.lines().find_map(|it| it.strip_prefix("baton_control_machines "));
            count.unwrap().parse().unwrap()
        })
    }

    fn scrape(&self, url: &str, token: &str) -> Ran {
        let bearer = if token.is_empty() { "" } else { "--oauth2-bearer" };
        self.run(&format!("curl -sS --fail --noproxy * {bearer} {token} {url}"))
    }

    fn curl(&self, ca: &str, path: &str) -> Ran {
        let curl = format!("curl -sS --noproxy * --cacert {ca} --oauth2-bearer {}", self.token);
        self.run(&format!("{curl} https://10.0.0.1:7400/v1/{path}"))
    }
}

#[test]
fn three_machines_make_a_cluster_that_grows_and_changes_its_authority_under_load() {
    let mut site = Site::new();
    site.found("m1", "--as node,host");
    site.join("m2", "10.0.0.2", "node,host");
    site.join("m3", "10.0.0.3", "node,host");
    site.wait_for(3, 3);
    site.baton("volume create disk --size 20G").ok();
    let attached = site.baton("attachment create vm --host m2 disk --json").ok();
    let uri = &serde_json::from_str::<Attachment>(&attached).unwrap().exports["disk"];
    let load = Load::start(uri);

    // A client that knows either authority goes on working, with no restart of the API.
    site.baton("cert replace-authority").ok();
    fs::write(site.path("new-ca.pem"), site.baton("cert authority").ok()).unwrap();
    for ca in ["ca.pem", "new-ca.pem"] {
        assert!(site.curl(ca, "volumes/disk").ok().contains(r#""owner":"m2""#));
        site.baton(&format!("status --ca {ca}")).ok();
    }

    // A token that is for another cluster's authority sends no secret to this one.
    let (machine, join) = (site.add_machine("m4", "10.0.0.4"), site.invite("m4", "node"));
    let authority = join.split('/').nth(1).unwrap();
    site.set_up(&machine, "m4", &join.replace(authority, "1234")).failed(7, "certificate");
    assert!(!site.baton("cert list").ok().contains("m4"));
    site.set_up(&machine, "m4", &join).ok();
    site.set_up(&machine, "thief", &join).failed(5, "has been used");
    site.set_up(&machine, "m4", &site.invite("m5", "node")).failed(4, "already");
    assert!(!site.baton("cert list").ok().contains("m5"));
    site.start_units(machine, "m4");
    site.wait_for(4, 3);
    load.stop().assert_on(uri);
}

/// K50.
#[test]
fn off_loopback_metrics_need_a_token_that_can_do_nothing_else_and_ends_with_its_authority() {
    let mut site = Site::new();
    site.found("m1", "--as node,host");
    site.wait_for(1, 1);
    let paths =
        ["7402/metrics", "7403/metrics", "7404/metrics", "7404/metrics/volumes", "7404/targets"];
    let urls = paths.map(|it| format!("10.0.0.1:{it}"));
    for url in &urls {
        site.scrape(url, &site.metrics_token).ok();
        for other in ["", "00", &site.token] {
            site.scrape(url, other).failed(22, "401");
        }
    }
    wait_until("it was ready", || site.scrape("10.0.0.1:7404/ready", "").code == Some(0));
    site.scrape("--cacert ca.pem https://10.0.0.1:7400/v1/status", &site.metrics_token)
        .failed(22, "401");

    site.baton("cert replace-authority").ok();
    let new = site.baton("cert metrics-token").ok();
    for url in &urls {
        wait_until("the old token had ended", || {
            site.scrape(url, &site.metrics_token).code == Some(22)
        });
        site.scrape(url, new.trim()).ok();
    }
}

#[test]
fn the_example_configs_make_a_cluster_with_its_api_and_etcd_behind_tls() {
    let site = Site::with_three_controllers();
    let config = fs::read(site.path("h1/etc/baton/host.toml")).unwrap();
    assert_eq!(toml::from_slice::<baton_host::Config>(&config).unwrap().controllers.len(), 3);
    site.baton("volume create disk --size 20G").ok();
    let attached =
        site.baton("attachment create vm --host h1 disk --json --api https://10.0.0.2:7400");
    let attached: Attachment = serde_json::from_str(&attached.ok()).unwrap();
    Client::connect(&attached.exports["disk"]).unwrap().write(0, &[1; 4096]).unwrap();

    site.baton("status --api http://10.0.0.1:7400").failed(7, "no answer");
    site.baton("status --ca c1/etc/etcd/ca.pem").failed(7, "certificate");
    assert!(site.curl("ca.pem", "volumes/disk").ok().contains(r#""owner":"h1""#));

    let read_catalog_as = |machine: &str, role: &str| {
        let credentials = format!("{machine}/var/lib/baton/credentials/{role}");
        let curl = format!(
            "curl -fsS --noproxy * --cacert c1/etc/etcd/ca.pem --cert {credentials}/cert.pem \
             --key {credentials}/key.pem -d {{\"key\":\"YQ==\"}} https://10.0.0.1:2379/v3/kv/range"
        );
        site.run(&curl)
    };
    read_catalog_as("c2", "etcd").ok();
    assert_ne!(read_catalog_as("h1", "host").code, Some(0), "a host can reach the catalog");
}

#[test]
fn a_controller_serves_calls_while_it_is_cut_off_from_its_machines_or_from_its_peers() {
    const MACHINES: u32 = 5;
    let mut site = Site::with_three_controllers();
    site.join("h2", "10.0.2.2", "host");
    site.wait_for(3, 2);
    site.baton("volume create disk --size 20G").ok();
    let attached = site.baton("attachment create vm --host h1 disk --json").ok();
    let uri = &serde_json::from_str::<Attachment>(&attached).unwrap().exports["disk"];
    let load = Load::start(uri);

    // Between them, these calls need all three nodes and both hosts.
    let move_a_vm = |name: &str, controller: usize| {
        let api = format!("--api https://10.0.0.{controller}:7400");
        let status = || site.baton(&format!("status --json {api}")).stdout;
        wait_until("it saw every member", || {
            serde_json::from_str(&status()).is_ok_and(|status: Status| {
                status.nodes.iter().all(|node| node.up) && status.hosts_up == 2
            })
        });
        for words in [
            format!("volume create {name} --size 20G"),
            format!("attachment create {name} --host h1 {name}"),
            format!("migration begin {name} --attachment {name} --to h2"),
            format!("migration finish {name}"),
        ] {
            site.baton(&format!("{words} {api}")).ok();
        }
        assert!(site.curl("ca.pem", &format!("volumes/{name}")).ok().contains(r#""owner":"h2""#));
    };
    let wait_for_one_gateway_each = || {
        wait_until("each had one gateway", || site.gateways().iter().sum::<u32>() == MACHINES);
    };

    wait_for_one_gateway_each();
    let before = site.gateways();
    let busiest = (0..3).max_by_key(|&at| before[at]).unwrap();
    let (name, others) = (format!("c{}", busiest + 1), [(busiest + 1) % 3, (busiest + 2) % 3]);
    site.cut(&name, "10.0.1.0-10.0.2.255");
    wait_until("the others had its machines", || {
        let now = site.gateways();
        now[others[0]] + now[others[1]] == MACHINES
    });
    move_a_vm("forwarded", busiest + 1);
    site.heal(&name);
    wait_until("its machines had returned", || site.gateways() == before);

    site.cut(&name, "10.0.0.0/24");
    wait_until("it had every machine", || site.gateways()[busiest] == MACHINES);
    let status = site.baton(&format!("status --api https://10.0.0.{}:7400", busiest + 1));
    assert!(status.stdout.contains("can't reach each other"), "{status:?}");
    (1..=3).for_each(|controller| move_a_vm(&format!("apart-{controller}"), controller));
    site.heal(&name);
    wait_for_one_gateway_each();
    load.stop().assert_on(uri);
}

#[test]
fn a_leader_that_reaches_only_etcd_gives_way() {
    let site = Site::with_three_controllers();
    let leads = |n: &u32| {
        let metrics = site.scrape(&format!("10.0.0.{n}:7402/metrics"), &site.metrics_token).ok();
        metrics.lines().any(|line| line == "baton_control_leader 1")
    };
    let mut leaders = Vec::new();
    wait_until("one led", || {
        leaders = (1..=3).filter(leads).collect();
        leaders.len() == 1
    });
    let leader = leaders[0];
    site.cut(&format!("c{leader}"), "10.0.0.0/16");
    wait_until("another led", || (1..=3).any(|n| n != leader && leads(&n)));

    // Each controller's live page shows the whole cluster, over HTTPS.
    site.heal(&format!("c{leader}"));
    let mut tab = crate::page::Tab::launch(site.desk.command("sh -c"));
    for n in 1..=3 {
        tab.visit(&format!("https://10.0.0.{n}:7400/#token={}", site.token));
        tab.wait_for("#figures", "Nodes up 3 of 3 Hosts up 1 of 1");
        tab.wait_for("#capacity", "rack n3");
    }
}

#[test]
fn the_package_has_the_units_examples_completions_and_manual_pages() {
    let dir = temporary_folder();
    let package = run(&format!("{DEPLOY}/debian/build {BATON} {}", dir.path().display())).ok();
    let files = run(&format!("dpkg-deb --contents {package}")).ok();
    for file in [
        "usr/bin/baton",
        "lib/systemd/system/baton-node.service",
        "lib/systemd/system/baton-helper.socket",
        "lib/systemd/system/baton-host.service.d/no-privileges.conf",
        "lib/udev/rules.d/59-baton.rules",
        "usr/lib/sysusers.d/baton.conf",
        "usr/share/doc/baton/examples/host.toml",
        "usr/share/bash-completion/completions/baton",
        "usr/share/man/man1/baton.1.gz",
        "usr/share/man/man1/baton-volume-create.1.gz",
    ] {
        assert!(files.contains(&format!("./{file}\n")), "{file} is not in {files}");
    }
    assert!(run(&format!("dpkg-deb --field {package} Depends")).ok().contains("libc6 (>="));
}

#[test]
fn a_config_with_a_mistake_is_refused_and_the_mistake_named() {
    let dir = temporary_folder();
    let mistakes = [
        ("node", "rack = ", "rak = ", "rak"),
        ("node", "cores = 4", "cores = 0", "cores"),
        ("node", "/var/lib/baton/credentials", "/nowhere", "/nowhere/node/ca.pem"),
        ("host", "10.0.0.2:7401", "10.0.0.2", "controllers"),
        ("host", "kvm", "no-such-group", "no-such-group"),
        ("control", "", "", "token of alice"),
        ("control", "-TOKEN", "-TOKEN-OF-GOOD-LENGTH", "/credentials/etcd/cert.pem"),
    ];
    for (role, good, bad, complaint) in mistakes {
        let config = fs::read_to_string(format!("{DEPLOY}/config/{role}.toml")).unwrap();
        let path = dir.path().join("edited.toml");
        fs::write(&path, config.replace(good, bad)).unwrap();
        for verb in ["check", "run"] {
            run(&format!("{BATON} {role} {verb} --config {}", path.display())).failed(1, complaint);
        }
    }
}

#[test]
fn a_data_folder_of_an_unknown_format_is_refused() {
    let cluster = TestCluster::start();
    cluster.stop();
    for name in ["c1", "n1", "h1"] {
        let entry = cluster.process(name).entry();
        fs::write(entry.data.join("baton.toml"), "format = 99").unwrap();
        run(&entry.argv.join(" ")).failed(1, "format version 99");
    }
}

#[test]
fn systemd_finds_no_fault_with_the_units() {
    let dir = temporary_folder();
    let socket = "baton-helper.socket";
    fs::copy(format!("{DEPLOY}/systemd/{socket}"), dir.path().join(socket)).unwrap();
    for role in ["node", "helper", "host", "control", "backup"] {
        let name = format!("baton-{role}.service");
        let unit = fs::read_to_string(format!("{DEPLOY}/systemd/{name}")).unwrap();
        fs::write(dir.path().join(&name), unit.replace("/usr/bin/baton", BATON)).unwrap();
        let verdict = run(&format!("systemd-analyze verify {}/{name}", dir.path().display()));
        assert!(verdict.code == Some(0) && !verdict.stderr.contains(&name), "{verdict:?}");
    }
}

#[test]
fn the_alerts_fire_when_they_should() {
    let dir = temporary_folder();
    run(&format!("cp -rT {DEPLOY}/prometheus {}", dir.path().display())).ok();
    fs::write(dir.path().join("baton-token"), "").unwrap();
    run(&format!("promtool check config {}/prometheus.yml", dir.path().display())).ok();
    run(&format!("promtool test rules {DEPLOY}/prometheus/alerts-test.yml")).ok();
}

#[test]
fn every_metric_that_an_alert_or_the_dashboard_uses_is_served() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let scrape = |name| fetch(&cluster.process(name).url("/metrics")).unwrap();
    let mut served = ["c1", "n1", "h1"].map(scrape).concat();
    assert!(!served.contains("volume=\""), "a series for each volume is served unasked");
    served += &fetch(&cluster.process("h1").url("/metrics/volumes")).unwrap();
    let series = served.lines().filter(|line| !line.starts_with('#'));
    let names: Vec<_> = series.filter_map(|line| line.split(['{', ' ']).next()).collect();
    assert!(names.iter().all(|name| name.starts_with("baton_")), "{served}");

    // The dashboard's queries are made into rules, so that Prometheus can parse them.
    let dashboard = fs::read_to_string(format!("{DEPLOY}/grafana/baton.json")).unwrap();
    let dashboard: Value =
        serde_json::from_str(&dashboard.replace("$__rate_interval", "1m")).unwrap();
    let queries = dashboard["panels"]
        .as_array()
        .unwrap()
        .iter()
        .flat_map(|it| it["targets"].as_array().unwrap());
    let rules = Vec::from_iter(queries.map(|it| json!({ "record": "panel", "expr": it["expr"] })));
    let mut rules = json!({ "groups": [{ "name": "dashboard", "rules": rules }] }).to_string();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, &rules).unwrap();
    run(&format!("promtool check rules --lint=none {}", file.path().display())).ok();

    rules += &fs::read_to_string(format!("{DEPLOY}/prometheus/alerts.yml")).unwrap();
    let words = rules.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let used: Vec<_> = words.filter(|word| word.starts_with("baton_")).collect();
    assert!(!used.is_empty());
    for metric in used {
        assert!(names.contains(&metric), "no process serves {metric}");
    }
}

/// c3 loses what is in that folder, and joins again. etcd must then do without c2.
fn join_a_controller_again(lost: &str, new_address: Option<&str>) {
    let mut site = Site::with_three_controllers();
    // Each controller has two processes.
    site.running.drain(4..6).for_each(|it| _ = it.end_with(Signal::KILL));
    fs::remove_dir_all(site.path(lost)).unwrap();
    let old = site.machines.remove("c3").unwrap();
    let machine = new_address.map_or(old, |address| site.add_machine("new", address));
    let mut invited = None;
    wait_until("it was invited", || {
        invited = Some(site.baton("invite c3 --as control --again"));
        invited.as_ref().is_some_and(|it| it.code == Some(0))
    });
    site.set_up(&machine, "c3", &invited.unwrap().ok().replace("baton join", "join")).ok();
    site.start_units(machine, "c3");
    let api = format!("--api https://{}:7400", new_address.unwrap_or("10.0.0.3"));
    wait_until("it answered", || site.baton(&format!("cert list {api}")).code == Some(0));

    site.running.drain(2..4).for_each(|it| _ = it.end_with(Signal::KILL));
    let create = format!("volume create disk --size 1G {api}");
    wait_until("two members made a majority", || site.baton(&create).code == Some(0));
}

#[test]
fn a_controller_joins_again_on_a_blank_machine_with_its_member_of_etcd() {
    join_a_controller_again("c3", None);
}

#[test]
fn a_controller_joins_again_at_another_address_with_its_member_of_etcd() {
    join_a_controller_again("c3", Some("10.0.0.4"));
}

#[test]
fn a_controller_that_has_lost_all_its_credentials_gets_those_for_etcd_too() {
    join_a_controller_again("c3/var/lib/baton/credentials", None);
}

/// W1152.
#[test]
fn a_controller_whose_member_of_etcd_has_lost_its_data_gets_a_new_one() {
    join_a_controller_again("c3/var/lib/etcd", None);
}

/// H1151 and W1152.
#[test]
fn a_lost_etcd_is_founded_again_only_on_request_and_its_missing_members_are_named() {
    let mut site = Site::with_three_controllers();
    let again = "init c1 --address 10.0.0.1 --etcd --again";
    site.baton("volume create disk --size 1G").ok();
    site.set_up(&site.machines["c1"], "c1", again).failed(4, "still runs");
    // The founder lists no other member.
    site.running.drain(..2).for_each(|it| _ = it.end_with(Signal::KILL));
    fs::remove_dir_all(site.path("c1/var/lib/etcd/baton")).unwrap();
    site.set_up(&site.machines["c1"], "c1", again).failed(4, "still runs at 10.0.0.");
    site.running.drain(..4).for_each(|it| _ = it.end_with(Signal::KILL));
    let [c1, c2, c3] = ["c1", "c2", "c3"].map(|name| {
        fs::remove_dir_all(site.path(&format!("{name}/var/lib/etcd"))).unwrap();
        site.machines.remove(name).unwrap()
    });
    let mut etcd = site.etcd(&c1, "c1", &format!("timeout {}", PATIENCE.as_secs())).unwrap();
    Ran::from(&mut etcd).failed(1, "cannot fetch cluster info");

    site.set_up(&c1, "c1", again).ok();
    site.start_units(c1, "c1");
    wait_until("it was rebuilt", || {
        site.baton("catalog rebuild");
        site.baton("volume show disk").code == Some(0)
    });
    let status = |site: &Site| site.baton("status").stdout;
    wait_until("they were missed", || status(&site).contains("etcd answers for c2, c3"));
    for (machine, name, left) in [(c2, "c2", "etcd answers for c3"), (c3, "c3", "health ok")] {
        site.set_up(&machine, name, &site.invite(name, "control --again")).ok();
        site.start_units(machine, name);
        wait_until(left, || {
            Vec::from_iter(status(&site).split_whitespace()).join(" ").contains(left)
        });
    }
    site.running.remove(site.running.len() - 2).end_with(Signal::KILL);
    wait_until("it was missed", || status(&site).contains("etcd answers for c3"));
}

#[test]
fn a_controllers_successor_takes_no_member_of_etcd_away_that_still_runs() {
    let site = Site::with_three_controllers();
    let (machine, join) =
        (site.add_machine("new", "10.0.0.4"), site.invite("c1", "control --again"));
    site.set_up(&machine, "new", &join).failed(4, "still runs");
    site.baton("volume create disk --size 1G").ok();
}

#[test]
fn a_controller_that_has_its_name_back_has_a_member_of_etcd_again() {
    let mut site = Site::with_three_controllers();
    let stop = |site: &mut Site, first: usize| {
        site.running.drain(first..first + 2).for_each(|it| _ = it.end_with(Signal::KILL));
    };
    let join = |site: &mut Site, machine, folder, address| {
        let invite = "invite c3 --as control --again";
        wait_until("etcd had a leader", || site.baton(invite).code == Some(0));
        site.set_up(&machine, folder, &site.invite("c3", "control --again")).ok();
        site.start_units(machine, folder);
        let list = format!("cert list --api https://{address}:7400");
        wait_until("it answered", || site.baton(&list).code == Some(0));
        let health = format!("etcdctl --endpoints https://{address}:2379 endpoint health");
        let keys = "c1/var/lib/baton/credentials/etcd";
        let keys = format!("--cacert {keys}/ca.pem --cert {keys}/cert.pem --key {keys}/key.pem");
        wait_until("its etcd answered", || site.run(&format!("{health} {keys}")).code == Some(0));
    };
    stop(&mut site, 4);
    let (old, new) = (site.machines.remove("c3").unwrap(), site.add_machine("new", "10.0.0.4"));
    join(&mut site, new, "new", "10.0.0.4");
    let last = site.running.len() - 2;
    stop(&mut site, last);
    join(&mut site, old, "c3", "10.0.0.3");
}
