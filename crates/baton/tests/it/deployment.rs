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

/// A network of its own with the guide's addresses, which are not loopback ones.
struct Site {
    running: Vec<Background>,
    dir: TempDir,
}

impl Site {
    fn new() -> Self {
        let dir = temporary_folder();
        let script =
            "ip link set lo up; ip route add local 10.0.0.0/16 dev lo; touch up; exec sleep inf";
        let mut holder = Background::command("unshare --map-root-user --net sh -ec");
        let site =
            Self { running: vec![Background::spawn(holder.arg(script).current_dir(&dir))], dir };
        wait_until("the network was up", || site.dir.path().join("up").exists());
        site
    }

    fn command(&self, words: &str) -> Command {
        let mut command =
            Background::command("nsenter --user --net --preserve-credentials --target");
        command.arg(self.running[0].id().to_string()).args(words.split_whitespace());
        command.env("BATON_API", "https://10.0.0.1:7400").env("BATON_TOKEN", TOKEN);
        command.env("BATON_CA", "ca/ca.pem").current_dir(&self.dir);
        command
    }

    fn baton(&self, words: &str) -> Ran {
        Ran::from(&mut self.command(&format!("{BATON} {words}")))
    }

    fn start(&mut self, words: &str) {
        self.running.push(Background::spawn(&mut self.command(words)));
    }

    /// Issues the nth member of a role its certificate, edits the example config, and starts it.
    fn install(&mut self, role: Role, n: u8) {
        let (letter, subnet) = match role {
            Role::Control => ('c', "10.0.0"),
            Role::Node => ('n', "10.0.1"),
            Role::Host => ('h', "10.0.2"),
        };
        let (name, dir) = (format!("{letter}{n}"), self.dir.path().display().to_string());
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
        assert!(self.baton(&format!("{role} check --config {name}.toml")).ok().contains("is good"));
        self.start(&format!("{BATON} {role} run --config {name}.toml --log warn"));
    }
}

#[test]
fn the_example_configs_make_a_cluster_whose_api_speaks_only_tls() {
    let mut site = Site::new();
    site.baton("cert authority ca").ok();
    site.baton("cert authority ca").failed(1, "already");
    // The configs also name two more members of etcd and a third controller, which are down.
    let etcd = "http://10.0.0.2:2379";
    site.start(&format!("etcd --listen-client-urls {etcd} --advertise-client-urls {etcd} --log-outputs etcd.log --logger zap"));
    for (role, count) in [(Role::Control, 2), (Role::Node, 3), (Role::Host, 1)] {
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
    site.baton("cert authority other").ok();
    site.baton("status --ca other/ca.pem").failed(7, "certificate");
    let curl = format!("curl -sS --noproxy * --cacert ca/ca.pem --oauth2-bearer {TOKEN}");
    let answer =
        Ran::from(&mut site.command(&format!("{curl} https://10.0.0.1:7400/v1/volumes/disk")));
    assert!(answer.ok().contains(r#""owner":"h1""#));
}

#[test]
fn a_config_with_a_mistake_is_refused_and_the_mistake_named() {
    let dir = temporary_folder();
    let mistakes = [
        ("node", "rack = ", "rak = ", "rak"),
        ("node", "cores = 4", "cores = 0", "cores"),
        ("node", "/etc/baton", "/nowhere", "/nowhere/node/ca.pem"),
        ("host", "10.0.0.2:7401", "10.0.0.2", "controllers"),
        ("control", "", "", "token of alice"),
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
