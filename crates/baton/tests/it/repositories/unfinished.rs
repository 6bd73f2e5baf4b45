//! Volumes that a restore, an import or a standby's update has only half filled.

use super::faults::start;
use super::*;
use crate::half_done::{lose_catalog, rebuild};
use crate::upgrade::standbys::Pair;

/// Kills the command once it has attached that volume, and returns its attachment's name.
fn kill_while_it_fills(site: &Site, cluster: &TestCluster, words: &str, volume: &str) -> String {
    let (url, posts) = holding_posts(&cluster.api());
    let command = site.start(cluster, &format!("{words} --host h1 --api {url}"));
    let next_post = || posts.recv_timeout(Duration::from_secs(60)).unwrap();
    drop(next_post());
    let attach = next_post();
    check_refused(site, cluster, volume);
    let id = Pid::from_raw(command.id() as i32).unwrap();
    kill_process(id, Signal::STOP).unwrap();
    drop(attach);
    wait_until("it was attached", || cluster.api.volume(volume).owner.is_some());
    command.end_with(Signal::KILL);
    cluster.api.volume(volume).attachment.unwrap()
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
        let attachment = kill_while_it_fills(&site, &cluster, words, volume);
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

/// L400. These are the calls of release 0.3.0, and of any release before version 21.
#[test]
fn a_restore_or_an_import_that_sets_no_mark_is_known_by_its_name() {
    let cluster = TestCluster::start();
    let api = &cluster.api;
    for (kind, own_snapshot) in [("restore", 409), ("import", 200)] {
        let run = format!("unfinished-{kind}-0123456789abcdef");
        let snapshot =
            |name: &str| api.post("snapshots", json!({ "name": name, "volumes": [kind] })).status;
        api.post("volumes", json!({ "name": kind, "size_bytes": MIB, "creator": run }))
            .ok::<Value>();
        assert_eq!(snapshot(kind), 409);
        attach(&cluster, &run, &[kind]);
        assert_eq!([kind, &format!("{kind}.monday")].map(snapshot), [409, own_snapshot]);
        api.delete(&format!("attachments/{run}")).ok::<Value>();
        assert_eq!(snapshot(kind), 200);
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
