//! `baton backup` and `baton standby`, with a folder and with a real S3 server.

mod coming_and_going;
mod faults;
mod pruning;
mod rot;
mod sector_sizes;
mod times;
mod unfinished;
mod workers;

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use baton_api::{Attachment, Exports, Migration, Volume};
use baton_nbd_client::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::guest::{Guest, Qemu, VM};
use crate::harness::{
    BATON, Background, GIB, MIB, Ran, S3, TestCluster, baton, fetch, noise, post, run,
    temporary_folder, wait_until,
};

/// An encrypted repository.
struct Site {
    s3: Option<S3>,
    dir: TempDir,
}

impl Site {
    fn new(s3: Option<S3>) -> Self {
        let dir = temporary_folder();
        Ran::from(baton("backup new-key key").current_dir(&dir)).ok();
        Self { s3, dir }
    }

    fn command(&self, cluster: &TestCluster, words: &str) -> Command {
        self.command_of(BATON, cluster, words)
    }

    fn command_of(&self, program: &str, cluster: &TestCluster, words: &str) -> Command {
        let mut command = Background::command(&format!("{program} {words}"));
        command.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
        command
            .current_dir(&self.dir)
            .env("BATON_KEY_FILE", "key")
            .env("BATON_REPOSITORY", "folder");
        self.s3.iter().for_each(|s3| s3.lend_to(&mut command));
        command
    }

    fn run(&self, cluster: &TestCluster, words: &str) -> Ran {
        Ran::from(&mut self.command(cluster, words))
    }

    fn start(&self, cluster: &TestCluster, words: &str) -> Background {
        Background::spawn(&mut self.command(cluster, words))
    }

    #[track_caller]
    fn json(&self, cluster: &TestCluster, words: &str) -> Value {
        serde_json::from_str(&self.run(cluster, &format!("{words} --json")).ok()).unwrap()
    }

    fn s3(&mut self) -> &mut S3 {
        self.s3.as_mut().unwrap()
    }
}

fn attach(cluster: &TestCluster, name: &str, volumes: &[&str]) -> Exports {
    let vm = json!({ "name": name, "host": "h2", "volumes": volumes });
    cluster.api.post("attachments", vm).ok::<Attachment>().exports
}

#[track_caller]
fn assert_same(one: &str, other: &str) {
    run(&format!("qemu-img compare -f raw -F raw {one} {other}")).ok();
}

fn count(cluster: &TestCluster, collection: &str) -> usize {
    cluster.api.get(collection).ok::<Value>()["items"].as_array().unwrap().len()
}

fn slow_drives(cluster: &TestCluster, ms: u64) {
    for node in ["n1", "n2", "n3"] {
        post(&cluster.process(node).url(&format!("/faults/disk-delay?ms={ms}")));
    }
}

fn fill(uri: &str, seed: u64, mib: u64) {
    let mut disk = Client::connect(uri).unwrap();
    for at in (0..mib).step_by(16) {
        disk.write(at * MIB, &noise(seed + at, 16 * MIB as usize)).unwrap();
    }
}

#[test]
fn a_vms_backups_in_a_folder_hold_only_changes_and_each_restores_without_the_others() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let live = cluster.api.vm("vm", "h1", &["root", "data"], 2 * GIB + 4096).exports;
    let mut root = Client::connect(&live["root"]).unwrap();
    let back_up = || site.json(&cluster, "backup create vm --host h2");
    fill(&live["root"], 1, 16);
    Client::connect(&live["data"]).unwrap().write(2 * GIB, &noise(2, 4096)).unwrap();
    let first = back_up();
    assert_eq!(first["read_bytes"], 16 * MIB + 4096);
    cluster.api.snapshot("first", &["root", "data"]);

    root.write(MIB + 512, &noise(3, 512)).unwrap();
    root.trim(4 * MIB, 5 * MIB as u32).unwrap();
    root.write(12 * MIB, &[0; MIB as usize]).unwrap();
    cluster.api.call("PATCH", "volumes/data", json!({ "size_bytes": 3 * GIB })).ok::<Value>();
    let second = back_up();
    assert_eq!(second["read_bytes"], MIB + 4096);
    assert!(second["sent_bytes"].as_u64().unwrap() < 3 * 4096, "one block, its parity and a page");
    assert_eq!(count(&cluster, "snapshots"), 2, "one is kept for the next backup");

    let pruned =
        site.json(&cluster, &format!("backup delete vm {}", first["id"].as_str().unwrap()));
    assert!(pruned["freed_bytes"].as_u64().unwrap() > 4 * MIB);
    site.run(&cluster, "backup restore vm --host h1").failed(4, "--prefix");
    site.run(&cluster, "backup restore vm --host h1 --prefix b-").ok();
    for (name, uri) in attach(&cluster, "b", &["b-root", "b-data"]) {
        assert_same(&uri, &live[&name[2..]]);
    }

    // A revert brings back blocks that the last backup has as zeros, and a clone has its source's.
    cluster.api.delete("attachments/vm").ok::<Value>();
    cluster.baton("volume revert root --to first").ok();
    cluster.api.clone_of("first", "root", "clone");
    let live = attach(&cluster, "vm", &["root", "clone"]);
    back_up();
    site.run(&cluster, "backup prune --keep-last 1").ok();
    site.run(&cluster, "backup restore vm --host h1 --prefix c-").ok();
    for (name, uri) in attach(&cluster, "c", &["c-root", "c-clone"]) {
        assert_same(&uri, &live[&name[2..]]);
    }

    site.run(&cluster, "backup new-key key").failed(4, "exists");
    site.run(&cluster, "backup new-key other").ok();
    site.run(&cluster, "backup list --key-file other").failed(2, "another key");
    site.run(&cluster, "backup list nobody").failed(3, "no backup of nobody");
    site.run(&cluster, "backup create vm --host h1 -r nosuch://x").failed(2, "s3://BUCKET");
}

#[test]
fn a_backup_resumes_after_it_or_its_server_is_killed_and_a_lost_object_is_never_restored() {
    let (cluster, mut site) = (TestCluster::start(), Site::new(Some(S3::start())));
    let live = &cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"];
    fill(live, 1, 128);
    slow_drives(&cluster, 300);
    let backup = site.start(&cluster, "backup create vm --host h2");
    wait_until("it had stored a pack", || !site.s3().objects("vm").is_empty());
    backup.end_with(Signal::KILL);
    let stored = site.s3().objects("vm").len();
    let mut backup =
        site.command(&cluster, "backup create vm --host h1 --retry-for 1").spawn().unwrap();
    wait_until("it had stored more", || site.s3().objects("vm").len() > stored + 4);
    site.s3().kill();
    slow_drives(&cluster, 0);
    assert_eq!(backup.wait().unwrap().code(), Some(7));
    site.s3().revive();
    assert_eq!(site.json(&cluster, "backup list"), json!([]));
    site.run(&cluster, "backup prune").ok();

    let sent = site.json(&cluster, "backup create vm --host h2")["sent_bytes"].as_u64().unwrap();
    assert!(sent < 125 * MIB, "it has sent {sent} bytes");
    assert_eq!(site.json(&cluster, "backup prune")[0]["holds"], 0);
    site.run(&cluster, "backup verify").ok();
    site.run(&cluster, "backup restore vm --host h1 --prefix new-").ok();
    assert_same(live, &attach(&cluster, "new", &["new-disk"])["new-disk"]);

    let lost = site.s3().objects("vm").pop().unwrap();
    fs::remove_dir_all(&lost).unwrap();
    let verified = site.run(&cluster, "backup verify");
    assert!(verified.stdout.contains(lost.file_name().unwrap().to_str().unwrap()));
    verified.failed(2, "1 of 1 backups are damaged");
    site.run(&cluster, "backup restore vm --host h1 --prefix bad-").failed(2, "is missing");
    assert_eq!((count(&cluster, "volumes"), count(&cluster, "attachments")), (2, 2));
    Ran::from(site.command(&cluster, "backup list").env("AWS_SECRET_ACCESS_KEY", "wrong"))
        .failed(5, "refuses");
}

#[test]
fn a_guest_writes_and_migrates_through_five_scheduled_backups_and_boots_on_another_cluster() {
    let (cluster, mut site) = (TestCluster::start(), Site::new(Some(S3::start())));
    let guest = Guest::install(&cluster);
    let mut source = Qemu::boot(&guest, &cluster.baton("attachment show vm --only qemu").ok());
    let job = || cluster.api.get("backup-jobs").ok::<Value>()["items"][0].take();
    let has_problem = |words| cluster.baton("status").ok().contains(words);
    let next_backup = || {
        let last = job()["last"].take();
        wait_until("another backup was made", || job()["last"] != last);
    };

    site.run(&cluster, "backup schedule --all --every 2s --keep-last 2").ok();
    wait_until("it was overdue", || has_problem("VMs are overdue: vm"));
    let metrics = cluster.process("c1").url("/metrics");
    wait_until("the alert's metric rose", || {
        fetch(&metrics).unwrap().contains("backups_overdue 1")
    });
    let workers = ["h1", "h2"]
        .map(|it| site.start(&cluster, &format!("backup serve --host {it} --retry-for 1")));
    next_backup();
    source.console.wait_for_more_records();
    next_backup();

    cluster.api.begin("move", VM, "h2");
    let destination =
        Qemu::receive(&guest, "move", &cluster.baton("migration show move --only qemu").ok());
    source.start_copying_to(&destination);
    site.s3().kill();
    wait_until("the failure was told", || has_problem("the repository failed"));
    site.s3().revive();
    next_backup();
    source.finish_copying();
    source.switch_over();
    destination.console.wait_for_more_records();
    source.quit();
    cluster.api.step("move", "finish").ok::<Migration>();
    let synced = destination.console.synced();
    // The first of these two may have begun already.
    next_backup();
    next_backup();
    destination.cut_power();
    drop(workers);
    drop(cluster);

    let other = TestCluster::start();
    let kept = site.json(&other, "backup verify").as_array().unwrap().len();
    assert!((2..=3).contains(&kept), "{kept} backups are kept");
    site.run(&other, "backup restore vm --host h1").ok();
    guest.assert_of_one_instant(&attach(&other, VM, &["root", "data"]), synced);
    let disks = other.baton("attachment show vm --only qemu").ok();
    Qemu::boot_again(&guest, &disks).console.wait_for_more_records();
}

#[test]
fn the_default_schedule_covers_new_vms_spares_exempt_ones_and_keeps_nothing_of_those_that_go() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let worker = site.start(&cluster, "backup serve --host h1");
    wait_until("it was told", || cluster.baton("status").ok().contains("no schedule names that"));
    cluster.api.vm("exempt", "h1", &["scratch"], GIB);
    site.run(&cluster, "backup schedule exempt --never").ok();
    site.run(&cluster, "backup schedule nobody --every 1d").failed(3, "no attachment named");
    site.run(&cluster, "backup schedule --all --every 1d").ok();
    cluster.api.vm("vm", "h2", &["disk"], GIB);
    let job = || site.json(&cluster, "backup status")["jobs"][0].clone();
    wait_until("it was backed up", || job()["last"].is_string());
    assert_eq!((count(&cluster, "backup-jobs"), count(&cluster, "snapshots")), (1, 1));
    assert_eq!(site.json(&cluster, "backup list")[0]["vm"], "vm");
    let status = cluster.baton("status").ok().replace(std::env::temp_dir().to_str().unwrap(), "");
    assert!(!status.contains("backup"), "{status}");

    cluster.api.delete("attachments/vm").ok::<Value>();
    wait_until("its job had ended", || job().is_null());
    assert_eq!(count(&cluster, "snapshots"), 0);
    assert!(worker.end_with(Signal::TERM).success());
}

#[test]
fn a_standby_applies_only_changes_and_is_promoted_as_of_its_last_whole_backup() {
    let (cluster, other, site) = (TestCluster::start(), TestCluster::start(), Site::new(None));
    let live = cluster.api.vm("vm", "h1", &["root", "data"], GIB).exports;
    let back_up = || {
        site.run(&cluster, "backup create vm --host h2").ok();
        site.run(&cluster, "backup prune --keep-last 1").ok();
    };
    let follow = || site.json(&other, "standby follow vm --host h1 --once")["written_bytes"].take();
    // Returns a follower that has written part of an update.
    let interrupt = || {
        let used = || other.api.volume("data").used_bytes;
        let before = used();
        slow_drives(&other, 100);
        let follower = site.start(&other, "standby follow vm --host h2 --once");
        wait_until("it had written some", || used() > before);
        kill_process(Pid::from_raw(follower.id() as i32).unwrap(), Signal::STOP).unwrap();
        slow_drives(&other, 0);
        assert!(site.json(&other, "standby list")[0]["applying"].is_object());
        follower
    };
    fill(&live["root"], 1, 16);
    back_up();
    site.run(&cluster, "standby follow vm --host h1 --once").failed(4, "a volume root of its own");
    assert_eq!(follow(), 16 * MIB);
    let mut root = Client::connect(&live["root"]).unwrap();
    root.write(MIB, &noise(2, 8192)).unwrap();
    root.trim(4 * MIB, 4 * MIB as u32).unwrap();
    cluster.api.call("PATCH", "volumes/root", json!({ "size_bytes": 2 * GIB })).ok::<Value>();
    back_up();
    assert_eq!(follow(), 8192);
    assert!(site.json(&other, "standby list")[0]["behind_s"].is_u64());

    // What a killed update has written must go, though the next backup has zeros there as the last had.
    fill(&live["data"], 3, 128);
    back_up();
    drop(interrupt());
    Client::connect(&live["data"]).unwrap().trim(0, 128 * MIB as u32).unwrap();
    back_up();
    assert_eq!(follow(), 0);
    cluster.api.snapshot("whole", &["root", "data"]);
    wait_until("the revert had ended", || other.api.volume("data").used_bytes == 0);

    fill(&live["data"], 4, 128);
    back_up();
    let mut late = interrupt();
    site.run(&other, "standby promote vm").ok();
    kill_process(Pid::from_raw(late.id() as i32).unwrap(), Signal::CONT).unwrap();
    wait_until("the late follower had ended", || !late.is_running());
    site.run(&other, "standby follow vm --host h1").ok();
    site.run(&other, "standby promote vm").ok();
    site.run(&other, "standby delete vm").ok();
    let promoted = attach(&other, "vm", &["root", "data"]);
    for (name, uri) in cluster.api.export("whole", "h1", None) {
        assert_same(&uri, &promoted[&name]);
    }
    assert_eq!(other.api.get("volumes/root").ok::<Volume>().size_bytes, 2 * GIB);
    assert_eq!((count(&other, "snapshots"), count(&other, "standbys")), (0, 0));
}

/// Returns a URL for this API. Each POST to it waits until what the channel gives for it is dropped.
fn holding_posts(api: &str) -> (String, mpsc::Receiver<mpsc::Sender<()>>) {
    let (listener, (held, posts)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let address = api.trim_start_matches("http://").to_owned();
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let (mut far, held) = (TcpStream::connect(&address).unwrap(), held.clone());
            let mut answers = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut answers.0, &mut answers.1));
            thread::spawn(move || {
                let mut bytes = [0; 4096];
                while let Ok(count @ 1..) = near.read(&mut bytes) {
                    if bytes.starts_with(b"POST ") {
                        let (hold, released) = mpsc::channel();
                        _ = held.send(hold);
                        _ = released.recv();
                    }
                    far.write_all(&bytes[..count]).unwrap();
                }
            });
        }
    });
    (url, posts)
}

#[test]
fn a_promotion_that_a_follower_overtakes_succeeds_with_that_update() {
    let (cluster, other, site) = (TestCluster::start(), TestCluster::start(), Site::new(None));
    let live = cluster.api.vm("vm", "h1", &["root"], GIB).exports;
    let update = |seed| {
        fill(&live["root"], seed, 1);
        site.run(&cluster, "backup create vm --host h2").ok();
        site.run(&other, "standby follow vm --host h1 --once").ok();
    };
    update(1);
    let (url, posts) = holding_posts(&other.api());
    let mut promotion = site.start(&other, &format!("standby promote vm --api {url}"));
    let first_save = posts.recv_timeout(Duration::from_secs(30)).unwrap();
    update(2);
    drop((first_save, posts));
    promotion.wait_for_success();
    assert_same(&live["root"], &attach(&other, "vm", &["root"])["root"]);
}
