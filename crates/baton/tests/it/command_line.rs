//! The command line's tables, JSON and exit codes.

use std::fs::{self, File};
use std::process::Command;
use std::thread;
use std::time::Instant;

use baton_api::{Migration, Status, Volume};
use baton_nbd_client::Client;
use baton_proto::limits::REPORT_INTERVAL;
use serde_json::{Value, json};

use crate::harness::{Background, GIB, Ran, TestCluster, baton, wait_until};

fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

#[test]
fn a_vm_lives_its_whole_life_by_the_command_line() {
    let cluster = TestCluster::start();
    let by_dir = |words: &str| Ran::from(baton(words).arg("--dir").arg(cluster.dir())).ok();
    by_dir("volume create root --size 20G");
    let created: Volume =
        serde_json::from_str(&by_dir("volume create data --size 1.5T --json")).unwrap();
    assert_eq!(created.size_bytes, 1536 * GIB);
    by_dir("attachment create vm --host h1 root data");
    let listed = by_dir("volume list");
    let rows: Vec<_> = listed.lines().map(words).collect();
    assert_eq!(
        [&rows[0][..2], &rows[1][..2], &rows[2][..2]],
        [["NAME", "SIZE"], ["data", "1.5"], ["root", "20"]]
    );

    let begun = by_dir("migration begin move --attachment vm --to h2 --json");
    let begun: Migration = serde_json::from_str(&begun).unwrap();
    Client::connect(&begun.exports["data"]).unwrap().write(0, &[1; 512]).unwrap();
    cluster.baton("migration abort move --json").failed(4, r#""code":"already_switched""#);
    assert!(by_dir("migration finish move").contains("finished"));
    assert_eq!(
        words(by_dir("attachment list").lines().nth(1).unwrap()),
        ["vm", "h2", "root,data", "-"]
    );
    let history = by_dir("volume history root");
    let owners = history.lines().map(words).filter(|row| row[1] == "owner").map(|row| row[2]);
    assert_eq!(owners.collect::<Vec<_>>(), ["h1", "h2"], "{history}");

    cluster.baton("volume delete root").failed(4, "vm");
    by_dir("attachment delete vm");
    by_dir("volume delete root");
    cluster.baton("volume show root").failed(3, "root");
}

#[test]
fn qemu_starts_with_the_options_that_show_prints() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["root", "data"], GIB);
    cluster.api.begin("move", "vm", "h2");
    for show in ["attachment show vm", "migration show move"] {
        let options = cluster.baton(&format!("{show} --only qemu")).ok();
        let qemu = "printf 'info block\\nquit\\n' | qemu-system-x86_64 -accel tcg -S -nodefaults \
                    -display none -monitor stdio $0";
        let monitor = Ran::from(Command::new("sh").args(["-c", qemu, &options])).ok();
        assert!(
            monitor.contains("///root?socket=") && monitor.contains("///data?socket="),
            "{monitor}"
        );
    }
}

#[test]
fn status_says_what_is_wrong_and_what_to_do() {
    let cluster = TestCluster::start();
    cluster.api.vm("vm", "h1", &["disk"], GIB);
    let status = || serde_json::from_str::<Status>(&cluster.baton("status --json").ok()).unwrap();
    wait_until("all was well", || status().problems.is_empty() && status().volumes == 1);
    assert_eq!(words(cluster.baton("status").ok().lines().next().unwrap()), ["health", "ok"]);

    cluster.process("n2").kill().unwrap();
    wait_until("the volume counted as degraded", || status().degraded.first == ["disk"]);
    let problem = status().problems.into_iter().find(|problem| problem.message.contains("n2"));
    let text = cluster.baton("status").ok();
    assert!(text.contains("2 of 3 up") && text.contains(&problem.unwrap().advice), "{text}");

    cluster.revive("n2");
    wait_until("all was well again", || status().problems.is_empty());
}

#[test]
fn status_raises_no_alarm_over_volumes_that_are_being_created() {
    let cluster = TestCluster::start();
    let began = Instant::now();
    thread::scope(|scope| {
        for creator in 0..16 {
            let api = &cluster.api;
            scope.spawn(move || {
                for index in (0..).take_while(|_| began.elapsed() < 3 * REPORT_INTERVAL) {
                    let volume =
                        json!({ "name": format!("v{creator}-{index}"), "size_bytes": GIB });
                    api.post("volumes", volume).ok::<Volume>();
                    assert_eq!(api.get("status").ok::<Status>().unavailable.count, 0);
                }
            });
        }
    });
}

#[test]
fn a_command_that_cannot_find_its_cluster_says_how_to() {
    Ran::from(&mut baton("volume list")).failed(2, "BATON_API");
    Ran::from(&mut baton("volume list --api http://127.0.0.1:1")).failed(2, "BATON_TOKEN");
    Ran::from(&mut baton("volume list --api https://127.0.0.1:1 --token t")).failed(2, "BATON_CA");
    Ran::from(&mut baton("volume list --api 127.0.0.1:1 --token t")).failed(2, "not a URL");
    Ran::from(&mut baton("volume list --api http://127.0.0.1:1 --token t")).failed(7, "refused");
    Ran::from(&mut baton("volume create disk --size big")).failed(2, "20G");
}

#[test]
fn bash_completes_verbs() {
    let script = Ran::from(&mut baton("completions bash")).ok();
    let press_tab = r#"source /dev/stdin; COMP_WORDS=(baton node dr); COMP_CWORD=2
                       _baton baton dr node; echo "${COMPREPLY[@]}""#;
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, script).unwrap();
    let mut bash = Command::new("bash");
    assert_eq!(
        Ran::from(bash.args(["-c", press_tab]).stdin(file.reopen().unwrap())).ok(),
        "drain drive\n"
    );
}

#[test]
fn logs_can_be_json() {
    let cluster = TestCluster::start();
    let controller = cluster.process("c1");
    controller.stop().unwrap();
    let (argv, log) = (controller.entry().argv, cluster.dir().join("json.log"));
    let mut command = Background::command("env BATON_LOG_FORMAT=json");
    let _controller = Background::spawn(command.args(argv).stderr(File::create(&log).unwrap()));
    let read = || fs::read_to_string(&log).unwrap();
    wait_until("it logged a line", || read().contains('\n'));
    let event: Value = serde_json::from_str(read().lines().next().unwrap()).unwrap();
    assert!(event["level"].is_string() && event["message"].is_string(), "{event}");
}
