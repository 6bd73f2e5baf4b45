//! Volumes that a restore, an import or a standby's update has only half filled.

use super::faults::start;
use super::*;
use crate::half_done::{lose_catalog, rebuild};
use crate::upgrade::build_for;
use crate::upgrade::standbys::Pair;

/// Returns the command, paused, once it has attached that volume. `before` runs just ahead of that.
fn pause_at_attach(
    program: &str,
    site: &Site,
    cluster: &TestCluster,
    words: &str,
    volume: &str,
    before: impl FnOnce(),
) -> Background {
    let (url, posts) = holding_posts(&cluster.api());
    let words = format!("{words} --host h1 --api {url}");
    let command = Background::spawn(&mut site.command_of(program, cluster, &words));
    let next_post = || posts.recv_timeout(Duration::from_secs(60)).unwrap();
    drop(next_post());
    let attach = next_post();
    before();
    signal(&command, Signal::STOP);
    drop(attach);
    wait_until("it was exported", || {
        let name = cluster.api.volume(volume).attachment;
        name.is_some_and(|it| {
            cluster.api.get(&format!("attachments/{it}")).body["exports"][volume].is_string()
        })
    });
    command
}

fn signal(command: &Background, signal: Signal) {
    kill_process(Pid::from_raw(command.id() as i32).unwrap(), signal).unwrap();
}

#[track_caller]
fn check_refused(site: &Site, cluster: &TestCluster, volume: &str) {
    for words in [
        format!("snapshot create {volume}.golden {volume}"),
        format!("backup create {volume} --host h2"),
    ] {
        site.run(cluster, &words).failed(4, "is unfinished");
    }
    site.run(cluster, &format!("attachment create vm --host h2 {volume}")).failed(4, volume);
    assert!(cluster.api.volume(volume).unfinished);
}

/// L400 and W450.
#[test]
fn what_a_killed_restore_or_import_has_left_can_only_be_deleted() {
    let (cluster, site, _) = start();
    site.back_up(&cluster, "");
    fs::write(site.path("disk.raw"), noise(1, MIB as usize)).unwrap();
    let commands =
        [("backup restore db --prefix r-", "r-db"), ("volume import base disk.raw", "base")];
    for (words, volume) in commands {
        let before = || check_refused(&site, &cluster, volume);
        pause_at_attach(BATON, &site, &cluster, words, volume, before).end_with(Signal::KILL);
        let attachment = cluster.api.volume(volume).attachment.unwrap();
        check_refused(&site, &cluster, volume);
        cluster.baton(&format!("attachment delete {attachment}")).ok();
    }
    lose_catalog(&cluster);
    rebuild(&cluster);
    for (words, volume) in commands {
        check_refused(&site, &cluster, volume);
        cluster.baton(&format!("volume delete {volume}")).ok();
        site.run(&cluster, &format!("{words} --host h1")).ok();
    }
    lose_catalog(&cluster);
    rebuild(&cluster);
    attach(&cluster, "vm", &["r-db", "base"]);
}

/// L465. Each deletes the attachment in its own way, and that of this release is guarded against all.
#[test]
fn a_killed_restores_volume_stays_guarded_without_its_attachment_at_version_20() {
    let (pair, site) = (Pair::at_version_19(), Site::new(None));
    pair.upgrade();
    let (cluster, old) = (&pair.second, build_for(20).display().to_string());
    fill(&pair.first.api.vm("db", "h1", &["db"], GIB).exports["db"], 1, 1);
    site.back_up(&pair.first, "");
    let (api, token) = (cluster.api(), cluster.token());
    let cases = [(BATON, "bare"), (BATON, "command"), (&old, "command"), (&old, "curl")];
    let volumes = Vec::from_iter((0..cases.len()).map(|it| format!("r{it}-db")));
    for (number, (program, deleter)) in cases.into_iter().enumerate() {
        let (words, volume) = (format!("backup restore db --prefix r{number}-"), &volumes[number]);
        pause_at_attach(program, &site, cluster, &words, volume, || {}).end_with(Signal::KILL);
        let name = cluster.api.volume(volume).attachment.unwrap();
        match deleter {
            "command" => drop(cluster.baton(&format!("attachment delete {name}")).ok()),
            _ => {
                let agent = format!("User-Agent:{}", if deleter == "curl" { " curl" } else { "" });
                let mut curl = Command::new("curl");
                curl.args(["-f", "--noproxy", "*", "-X", "DELETE", "-H", &agent]);
                curl.args(["--oauth2-bearer", token]);
                Ran::from(curl.arg(format!("{api}/v1/attachments/{name}"))).ok();
            }
        }
        check_refused(&site, cluster, volume);
    }
    for (program, prefix) in [(BATON, "new-"), (&old, "old-")] {
        let words = format!("backup restore db --host h1 --prefix {prefix}");
        Ran::from(&mut site.command_of(program, cluster, &words)).ok();
    }
    lose_catalog(cluster);
    rebuild(cluster);
    volumes.iter().for_each(|volume| check_refused(&site, cluster, volume));
    cluster.baton("volume delete r0-db").ok();
    cluster.baton("volume finish r3-db").ok();
    attach(cluster, "vm", &["new-db", "old-db", "r3-db"]);
}

/// L400 and L465. These are the calls of release 0.3.0.
#[test]
fn a_restore_or_an_import_that_sets_no_mark_is_known_by_its_name_and_refused_from_version_21() {
    let pair = Pair::at_version_19();
    pair.upgrade();
    let (cluster, api) = (&pair.second, &pair.second.api);
    for (kind, own_snapshot) in [("restore", 409), ("import", 200)] {
        let run = format!("unfinished-{kind}-0123456789abcdef");
        let snapshot =
            |name: &str| api.post("snapshots", json!({ "name": name, "volumes": [kind] })).status;
        api.post("volumes", json!({ "name": kind, "size_bytes": MIB, "creator": run }))
            .ok::<Value>();
        assert_eq!(snapshot(kind), 409);
        attach(cluster, &run, &[kind]);
        assert_eq!([kind, &format!("{kind}.monday")].map(snapshot), [409, own_snapshot]);
        api.delete(&format!("attachments/{run}")).ok::<Value>();
        assert_eq!(snapshot(kind), 200);
        let new = json!({ "name": kind, "size_bytes": MIB, "creator": run });
        let refusal = pair.first.api.post("volumes", new);
        assert!(refusal.status == 400 && refusal.body.to_string().contains("Upgrade `baton`"));
    }
}

/// L400.
#[test]
fn a_standby_takes_no_snapshot_from_the_start_of_an_update_until_that_ends_or_is_undone() {
    let pair = Pair::new();
    pair.update(1);
    pair.back_up(2);
    let (url, posts) = holding_posts(&pair.second.api());
    let words = format!("standby follow vm --host h1 --once --api {url}");
    let follower = Background::spawn(&mut pair.command(&pair.second, &words));
    // It is killed as it asks for its snapshot, or whatever it does first once it has attached.
    let first = pair.second.api.volume("disk").attachment;
    let last_post = posts.iter().find(|_| {
        let attachment = pair.second.api.volume("disk").attachment;
        attachment.is_some() && attachment != first
    });
    follower.end_with(Signal::KILL);
    pair.run("snapshot create half disk").failed(4, "half written");
    pair.run("backup create disk --host h2").failed(4, "half written");
    pair.run("standby promote vm").ok();
    drop(last_post);
    pair.run("snapshot create whole disk").ok();
    pair.boot(1, 2);
}

/// L400.
#[test]
fn no_vm_gets_the_blank_volume_that_a_follower_has_yet_to_record() {
    let cluster = TestCluster::start();
    let new = json!({ "name": "disk", "size_bytes": MIB, "creator": "standby-0123456789abcdef" });
    cluster.api.post("volumes", new).ok::<Value>();
    cluster.baton("attachment create vm --host h1 disk").failed(4, "is unfinished");
    cluster.baton("snapshot create blank disk").failed(4, "is unfinished");
}

/// W451.
#[test]
fn a_standby_is_not_backed_up_to_the_repository_that_it_follows() {
    let ((cluster, site, _), other) = (start(), TestCluster::start());
    site.back_up(&cluster, "");
    site.run(&other, "standby follow db --host h1 --once").ok();
    site.run(&other, "backup create db --host h1").failed(4, "is a standby here");
    site.back_up(&other, "--repository other");
}

/// L415. A link stands in for a copy of the cluster, whose socket would have that very path.
#[test]
fn a_command_on_the_host_of_a_copied_cluster_writes_nothing_there() {
    let ((original, site, live), copy) = (start(), TestCluster::start());
    site.back_up(&original, "");
    fill(&live, 2, 16);
    fs::write(site.path("disk.raw"), noise(3, MIB as usize)).unwrap();
    for words in ["volume import db disk.raw", "backup restore db"] {
        let mut command = pause_at_attach(BATON, &site, &copy, words, "db", || {});
        let name = copy.api.volume("db").attachment.unwrap();
        let exports = copy.api.get(&format!("attachments/{name}")).ok::<Attachment>().exports;
        let [theirs, ours] = [&live, &exports["db"]].map(|it| baton_api::socket_of(it).unwrap());
        let link = format!("{ours}.link");
        std::os::unix::fs::symlink(theirs, &link).unwrap();
        fs::rename(link, ours).unwrap();
        signal(&command, Signal::CONT);
        wait_until("it had ended", || !command.is_running());
        let found = Client::connect(&live).unwrap().read(0, 4096).unwrap();
        assert!(
            found == noise(2, 16 * MIB as usize)[..4096],
            "`{words}` has overwritten a VM's disk"
        );
        copy.baton("volume delete db").ok();
    }
}

/// H971.
#[test]
fn an_import_that_ends_under_a_controller_that_is_rolled_back_is_whole_after_the_upgrade_too() {
    let (pair, site) = (Pair::at_version(20, ""), Site::new(None));
    pair.upgrade();
    let (cluster, link) = (&pair.second, pair.folder.path().join("baton"));
    let install = |program: &std::path::Path| {
        cluster.process("c1").stop().unwrap();
        fs::remove_file(&link).unwrap();
        std::os::unix::fs::symlink(program, &link).unwrap();
        cluster.revive("c1");
    };
    let mut import = site.command(cluster, "volume import db - --size 48M --host h1");
    let mut import = import.stdin(std::process::Stdio::piped()).spawn().unwrap();
    let mut pipe = import.stdin.take().unwrap();
    pipe.write_all(&[vec![7; 4096], vec![0; 47 * MIB as usize - 4096]].concat()).unwrap();
    wait_until("it had begun", || cluster.api.get("volumes/db").body["attachment"].is_string());
    install(&build_for(20));
    pipe.write_all(&vec![0; MIB as usize]).unwrap();
    drop(pipe);
    assert!(import.wait().unwrap().success());

    install(BATON.as_ref());
    wait_until("its snapshot was gone", || count(cluster, "snapshots") == 0);
    let mut disk = Client::connect(&attach(cluster, "vm", &["db"])["db"]).unwrap();
    assert_eq!(disk.read(0, 4096).unwrap(), [7; 4096]);
}
