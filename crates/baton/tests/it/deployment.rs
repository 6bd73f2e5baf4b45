//! What is in `deploy/`, used as docs/OPERATIONS.md says to.

use std::fs;
use std::process::Command;

use baton_api::Attachment;
use baton_local::Role;
use baton_nbd_client::Client;
use tempfile::TempDir;

use crate::harness::{
    BATON, Background, GIB, Ran, TestCluster, fetch, run, temporary_folder, wait_until,
};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const TOKEN: &str = "an-admin-token-of-good-length";

/// Network namespaces on one bridge stand in for the guide's machines.
struct Site {
    /// The operator's machine, which has the bridge.
    desk: Machine,
    running: Vec<Background>,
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
        Self { desk, running: Vec::new(), dir: temporary_folder() }
    }

    fn run(&self, words: &str) -> Ran {
        let mut command = self.desk.command(words);
        command.env("BATON_API", "https://10.0.0.1:7400").env("BATON_TOKEN", TOKEN);
        Ran::from(command.env("BATON_CA", "ca/ca.pem").current_dir(&self.dir))
    }

    fn baton(&self, words: &str) -> Ran {
        self.run(&format!("{BATON} {words}"))
    }

    /// Gives the nth member of a role a machine, a certificate and the example config, edited.
    fn install(&mut self, role: Role, n: u8) {
        let (letter, subnet) = match role {
            Role::Control => ('c', "10.0.0"),
            Role::Node => ('n', "10.0.1"),
            Role::Host => ('h', "10.0.2"),
        };
        let (name, dir) = (format!("{letter}{n}"), self.dir.path().display().to_string());
        let machine = Machine::boot(self.desk.command("unshare"));
        let cable = format!("type veth peer name eth0 netns {}", machine.0.id());
        self.desk.ip(&[&format!("link add {name} up master lan {cable}")]);
        machine.ip(&["link set eth0 up", &format!("address add {subnet}.{n}/16 dev eth0")]);

        let issue = format!("cert issue {role} {name} --authority ca --out {name}/etc/{role}");
        self.baton(&format!("{issue} --also-named {subnet}.{n}")).ok();
        let config = fs::read_to_string(format!("{DEPLOY}/config/{role}.toml"))
            .unwrap()
            .replace(&format!("\"{letter}1\""), &format!("\"{name}\""))
            .replace("\"r1\"", &format!("\"r{n}\""))
            .replace(&format!("\"{subnet}.1\""), &format!("\"{subnet}.{n}\""))
            .replace("/etc/baton", &format!("{dir}/{name}/etc"))
            .replace("/var/lib/baton", &format!("{dir}/{name}/lib"))
            .replace("/run/baton", &format!("{dir}/{name}/run"))
            .replace("cores = 4", "cores = 1")
            .replace("\"kvm\"", "\"0\"")
            .replace("ADMIN-TOKEN", TOKEN)
            .replace("READ-TOKEN", "a-read-token-of-good-length");
        fs::write(format!("{dir}/{name}.toml"), config).unwrap();

        let mut commands =
            vec![machine.command(&format!("{BATON} {role} run --config {name}.toml"))];
        if role == Role::Control {
            let issue =
                format!("cert issue control {name} --authority etcd-ca --out {name}/etc/etcd");
            self.baton(&format!("{issue} --also-named {subnet}.{n}")).ok();
            commands.push(etcd(&machine, n));
        }
        assert!(self.baton(&format!("{role} check --config {name}.toml")).ok().contains("is good"));
        for command in &mut commands {
            self.running.push(Background::spawn(command.current_dir(&self.dir)));
        }
        self.running.push(machine.0);
    }
}

/// The nth member of etcd, with its settings in the environment as Debian's unit passes them.
fn etcd(machine: &Machine, n: u8) -> Command {
    let mut etcd = machine.command("etcd --logger zap --log-level warn");
    let settings = fs::read_to_string(format!("{DEPLOY}/config/etcd.env")).unwrap();
    for line in settings.lines().filter(|line| line.starts_with("ETCD_")) {
        let (key, value) = line.split_once('=').unwrap();
        let own = value.replace("/etc/etcd", "c1/etc/etcd").replace("c1", &format!("c{n}"));
        let own = own.replace("10.0.0.1", &format!("10.0.0.{n}"));
        etcd.env(key, if key == "ETCD_INITIAL_CLUSTER" { value } else { &own });
    }
    etcd
}

#[test]
fn the_example_configs_make_a_cluster_with_its_api_and_etcd_behind_tls() {
    let mut site = Site::new();
    site.baton("cert authority ca").ok();
    site.baton("cert authority etcd-ca").ok();
    site.baton("cert authority ca").failed(1, "already");
    for (role, count) in [(Role::Control, 3), (Role::Node, 3), (Role::Host, 1)] {
        (1..=count).for_each(|n| site.install(role, n));
    }
    wait_until("all had joined", || {
        let status = site.baton("status").stdout;
        status.contains("3 of 3 up") && status.contains("1 of 1 up")
    });
    site.baton("volume create disk --size 20G").ok();
    let attached =
        site.baton("attachment create vm --host h1 disk --json --api https://10.0.0.2:7400");
    let attached: Attachment = serde_json::from_str(&attached.ok()).unwrap();
    Client::connect(&attached.exports["disk"]).unwrap().write(0, &[1; 4096]).unwrap();

    site.baton("status --api http://10.0.0.1:7400").failed(7, "no answer");
    site.baton("status --ca etcd-ca/ca.pem").failed(7, "certificate");
    let curl = format!("curl -sS --noproxy * --cacert ca/ca.pem --oauth2-bearer {TOKEN}");
    let answer = site.run(&format!("{curl} https://10.0.0.1:7400/v1/volumes/disk"));
    assert!(answer.ok().contains(r#""owner":"h1""#));

    let read_catalog_as = |credentials: &str| {
        let curl = format!(
            "curl -fsS --noproxy * --cacert etcd-ca/ca.pem --cert {credentials}/cert.pem \
             --key {credentials}/key.pem -d {{\"key\":\"YQ==\"}} https://10.0.0.1:2379/v3/kv/range"
        );
        site.run(&curl)
    };
    read_catalog_as("c2/etc/etcd").ok();
    assert_ne!(read_catalog_as("h1/etc/host").code, Some(0), "a host can reach the catalog");
}

#[test]
fn a_config_with_a_mistake_is_refused_and_the_mistake_named() {
    let dir = temporary_folder();
    let mistakes = [
        ("node", "rack = ", "rak = ", "rak"),
        ("node", "cores = 4", "cores = 0", "cores"),
        ("node", "/etc/baton", "/nowhere", "/nowhere/node/ca.pem"),
        ("host", "10.0.0.2:7401", "10.0.0.2", "controllers"),
        ("host", "kvm", "no-such-group", "no-such-group"),
        ("control", "", "", "token of alice"),
        ("control", "-TOKEN", "-TOKEN-OF-GOOD-LENGTH", "/etc/baton/etcd/cert.pem"),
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
    for role in ["node", "host", "control"] {
        let name = format!("baton-{role}.service");
        let unit = fs::read_to_string(format!("{DEPLOY}/systemd/{name}")).unwrap();
        fs::write(dir.path().join(&name), unit.replace("/usr/local/bin/baton", BATON)).unwrap();
        let verdict = run(&format!("systemd-analyze verify {}/{name}", dir.path().display()));
        assert!(verdict.code == Some(0) && !verdict.stderr.contains(&name), "{verdict:?}");
    }
}

#[test]
fn the_alerts_fire_when_they_should() {
    run(&format!("promtool check config {DEPLOY}/prometheus/prometheus.yml")).ok();
    run(&format!("promtool test rules {DEPLOY}/prometheus/alerts-test.yml")).ok();
}

#[test]
fn every_metric_that_an_alert_uses_is_served() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let scrape = |name| fetch(&cluster.process(name).url("/metrics")).unwrap();
    let served = ["c1", "n1", "h1"].map(scrape).concat();
    let series = served.lines().filter(|line| !line.starts_with('#'));
    let names: Vec<_> = series.filter_map(|line| line.split(['{', ' ']).next()).collect();
    assert!(names.iter().all(|name| name.starts_with("baton_")), "{served}");

    let rules = fs::read_to_string(format!("{DEPLOY}/prometheus/alerts.yml")).unwrap();
    let words = rules.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let used: Vec<_> = words.filter(|word| word.starts_with("baton_")).collect();
    assert!(!used.is_empty());
    for metric in used {
        assert!(names.contains(&metric), "no process serves {metric}");
    }
}
