//! Backups whose dates mislead, and jobs that have rested.

use std::process::Command;

use super::faults::start;
use super::*;
use crate::upgrade::standbys::{FOLLOW, Pair};

/// A URL for the API, through which all snapshots seem to be from 900 years ahead.
fn ahead(cluster: &TestCluster) -> String {
    ahead_for(cluster, "")
}

/// The same, for only those whose names begin so.
fn ahead_for(cluster: &TestCluster, start: &'static str) -> String {
    const DATE: &[u8] = br#""created":"20"#;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let real = cluster.api().trim_start_matches("http://").to_owned();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let server = TcpStream::connect(&real).unwrap();
            let [mut from, mut to] = [&client, &server].map(|it| it.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut seen = Vec::new();
                io::BufReader::new(server).bytes().try_for_each(|byte| {
                    let byte = byte?;
                    seen.push(byte);
                    let is_ahead = seen.ends_with(DATE)
                        && String::from_utf8_lossy(&seen)
                            .rsplit(r#""name":""#)
                            .next()
                            .unwrap()
                            .starts_with(start);
                    client.write_all(&[if is_ahead { b'9' } else { byte }])
                })
            });
        }
    });
    url
}

/// Returns the backup's id.
fn back_up_ahead(pair: &Pair, byte: u8) -> String {
    Client::connect(&pair.live).unwrap().write(0, &[byte; 4096]).unwrap();
    let mut command = pair.command(&pair.first, "backup create vm --host h2 --json");
    let made = Ran::from(command.env("BATON_API", ahead(&pair.first))).ok();
    let id = serde_json::from_str::<Value>(&made).unwrap()["id"].as_str().unwrap().to_owned();
    assert!(id.starts_with("29"), "{id}");
    id
}

/// L150.
#[test]
fn a_standby_does_not_go_back_as_backups_from_the_future_are_deleted() {
    let pair = Pair::new();
    pair.back_up(1);
    let ids = [2, 3].map(|byte| back_up_ahead(&pair, byte));
    pair.run(FOLLOW).ok();
    for id in ids.iter().rev() {
        pair.run(&format!("backup delete vm {id}")).ok();
        pair.run(FOLLOW).ok();
    }
    pair.run("standby promote vm").ok();
    pair.boot(3, 4);
}

/// W211.
#[test]
fn a_standby_goes_on_though_both_clusters_clocks_were_ahead() {
    let pair = Pair::new();
    let url = ahead(&pair.second);
    let follow = || Ran::from(pair.command(&pair.second, FOLLOW).env("BATON_API", &url)).ok();
    let id = back_up_ahead(&pair, 1);
    follow();
    pair.run(&format!("backup delete vm {id}")).ok();
    pair.back_up(2);
    follow();
    pair.run("standby promote vm").ok();
    pair.boot(2, 3);
}

/// H191.
#[test]
fn a_backup_is_made_while_the_only_other_is_from_the_future() {
    let pair = Pair::new();
    back_up_ahead(&pair, 1);
    pair.back_up(2);
    pair.run("backup prune --keep-last 1").ok();
    pair.run("backup restore vm --host h1").ok();
    pair.boot(2, 3);
}

/// L231.
#[test]
fn neither_a_standby_nor_a_restore_takes_another_clusters_vm_for_its_own() {
    let (pair, other) = (Pair::new(), TestCluster::start());
    pair.update(1);
    other.api.vm("vm", "h1", &["disk"], 16 * MIB);
    Ran::from(&mut pair.command(&other, "backup create vm --host h1")).ok();
    pair.run(FOLLOW).failed(4, "from another cluster");
    pair.update(2);
    pair.run("backup restore vm --host h1 --prefix new-").failed(2, "two clusters");
    pair.run("standby promote vm").ok();
    pair.boot(2, 3);
}

/// Leaves the standby as one with read-only keys.
fn remove_holds(pair: &Pair) {
    for file in pair.folder.path().join("repository/vms/vm/backups").read_dir().unwrap() {
        let path = file.unwrap().path();
        if path.extension().is_some_and(|it| it == "hold") {
            fs::remove_file(path).unwrap();
        }
    }
}

/// W381.
#[test]
fn a_standby_with_no_hold_goes_on_though_its_backup_from_the_future_is_pruned() {
    let pair = Pair::new();
    back_up_ahead(&pair, 1);
    take_snapshot(&pair, 2);
    pair.run(FOLLOW).ok();
    remove_holds(&pair);
    back_up_snapshot(&pair, 2);
    pair.run("backup prune --keep-last 1").ok();
    pair.run(FOLLOW).ok();
    pair.run("standby promote vm").ok();
    pair.boot(2, 3);
}

/// W176.
#[test]
fn a_standby_with_no_hold_stays_as_of_a_deleted_backup_from_the_future_until_there_is_a_newer() {
    let pair = Pair::new();
    pair.back_up(1);
    let id = back_up_ahead(&pair, 2);
    pair.run(FOLLOW).ok();
    remove_holds(&pair);
    pair.run(&format!("backup delete vm {id}")).ok();
    pair.run(FOLLOW).ok();
    assert_eq!(pair.record()["applied"]["backup"], id, "it has gone back to an older backup");
    pair.update(3);
    pair.run("standby promote vm").ok();
    pair.boot(3, 4);
}

/// W380.
#[test]
fn a_standby_that_is_as_of_the_last_releases_backup_refuses_another_clusters() {
    let (pair, other) = (Pair::new(), TestCluster::start());
    last_release_on_first(&pair, "backup create vm --host h2");
    pair.run(FOLLOW).ok();
    other.api.vm("vm", "h1", &["disk"], 16 * MIB);
    Ran::from(&mut pair.command(&other, "backup create vm --host h1")).ok();
    let code = pair.command(&pair.second, FOLLOW).output().unwrap().status.code();
    assert_ne!(code, Some(0), "another cluster's backup was applied");
    pair.update(1);
    pair.run("standby promote vm").ok();
    pair.boot(1, 2);
}

/// W380.
#[test]
fn a_standby_applies_a_backup_that_names_no_cluster_once_it_is_accepted_and_writes_only_the_changes()
 {
    let pair = Pair::new();
    fill(&pair.live, 1, 16);
    pair.update(1);
    Client::connect(&pair.live).unwrap().write(0, &[2; 4096]).unwrap();
    last_release_on_first(&pair, "backup create vm --host h2");
    let listed: Value = serde_json::from_str(&pair.run("backup list --json").ok()).unwrap();
    let id = listed[1]["id"].as_str().unwrap();
    pair.run(FOLLOW).failed(4, &format!("--accept {id}"));
    let accept = format!("{FOLLOW} --accept {id} --json");
    let news: Value = serde_json::from_str(&pair.run(&accept).ok()).unwrap();
    assert_eq!(news["written_bytes"], 4096);
    pair.back_up(3);
    pair.run(&accept).ok();
    pair.run("standby promote vm").ok();
    pair.boot(3, 4);
}

/// W451.
#[test]
fn a_restore_by_name_takes_no_other_clusters_vm_until_that_is_said_to_supersede_it() {
    let (pair, other) = (Pair::new(), TestCluster::start());
    pair.back_up(1);
    let listed: Value = serde_json::from_str(&pair.run("backup list --json").ok()).unwrap();
    let supersedes = format!("--supersedes {}", listed[0]["id"].as_str().unwrap());
    other.api.vm("vm", "h1", &["disk"], 16 * MIB);
    let back_up = |options| {
        Ran::from(&mut pair.command(&other, &format!("backup create vm --host h1 {options}")))
    };
    assert!(back_up("").stderr.contains(&supersedes));
    let restore = "backup restore vm --host h1 --prefix r-";
    Ran::from(&mut pair.command(&pair.first, restore)).failed(2, "two clusters");
    pair.run(FOLLOW).failed(2, "two clusters");
    back_up(&supersedes).ok();
    assert_eq!(back_up("").stderr, "");
    prune_and_restore(&pair, 0);
}

/// W371 and W451.
#[test]
fn a_promoted_standbys_backups_are_the_vms_newest_though_its_catalog_is_lost() {
    let pair = Pair::new();
    back_up_ahead(&pair, 1);
    pair.run(FOLLOW).ok();
    pair.run("standby promote vm").ok();
    pair.run("standby delete vm").ok();
    pair.boot(1, 2);
    crate::half_done::lose_catalog(&pair.second);
    crate::half_done::rebuild(&pair.second);
    pair.run("snapshot create s disk").ok();
    pair.run("volume delete disk").ok();
    pair.run("backup create vm --host h1 --snapshot s").ok();
    prune_and_restore(&pair, 2);
}

/// The standby is as one with read-only keys, whose backup `remove` is given to take away.
fn a_standby_with_no_hold_refuses_another_cluster(pair: Pair, remove: impl FnOnce(&Pair, &str)) {
    let other = TestCluster::start();
    pair.update(1);
    remove_holds(&pair);
    remove(&pair, pair.items("standbys")[0]["applied"]["backup"].as_str().unwrap());
    other.api.vm("vm", "h1", &["disk"], 16 * MIB);
    Ran::from(&mut pair.command(&other, "backup create vm --host h1")).ok();
    let code = pair.command(&pair.second, FOLLOW).output().unwrap().status.code();
    assert_ne!(code, Some(0), "another cluster's backup was applied");
    assert_eq!(code, Some(4));
    pair.run("standby promote vm").ok();
    pair.boot(1, 2);
}

fn prune_after_another(pair: &Pair, _: &str) {
    pair.back_up(2);
    pair.run("backup prune --keep-last 1").ok();
}

/// L276.
#[test]
fn a_standby_whose_backup_was_pruned_refuses_another_clusters() {
    a_standby_with_no_hold_refuses_another_cluster(Pair::new(), prune_after_another);
}

/// L276. The record can't name the cluster.
#[test]
fn a_standby_at_version_19_whose_backup_was_pruned_refuses_another_clusters() {
    a_standby_with_no_hold_refuses_another_cluster(Pair::at_version_19(), prune_after_another);
}

/// L277.
#[test]
fn a_standby_whose_clusters_backups_were_all_deleted_refuses_another_clusters() {
    a_standby_with_no_hold_refuses_another_cluster(Pair::new(), |pair, id| {
        pair.run(&format!("backup delete vm {id}")).ok();
    });
}

/// L277.
#[test]
fn a_standby_at_version_19_whose_clusters_backups_were_all_deleted_refuses_another_clusters() {
    a_standby_with_no_hold_refuses_another_cluster(Pair::at_version_19(), |pair, id| {
        pair.run(&format!("backup delete vm {id}")).ok();
    });
}

fn on_first(pair: &Pair, words: &str) {
    Ran::from(&mut pair.command(&pair.first, words)).ok();
}

fn last_release_on_first(pair: &Pair, words: &str) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/last-release");
    let mut old = Command::new(Ran::from(Command::new(script).arg("19")).ok().trim());
    old.args(words.split(' '));
    old.envs(pair.command(&pair.first, "").get_envs().filter_map(|it| Some((it.0, it.1?))));
    Ran::from(&mut old).ok();
}

fn restore_in_place(pair: &mut Pair) {
    on_first(pair, "attachment delete vm");
    on_first(pair, "volume delete disk");
    restore_on_first(pair);
}

fn restore_on_first(pair: &mut Pair) {
    on_first(pair, "backup restore vm --host h1");
    on_first(pair, "attachment create vm --host h1 disk");
    let vm = pair.first.api.get("attachments/vm").ok::<Value>();
    pair.live = vm["exports"]["disk"].as_str().unwrap().into();
}

/// H390.
#[test]
fn a_standby_follows_a_restore_in_place_after_the_authority_was_replaced() {
    let mut pair = Pair::new();
    pair.update(1);
    on_first(&pair, "cert replace-authority");
    pair.back_up(2);
    restore_in_place(&mut pair);
    on_first(&pair, "backup create vm --host h1");
    pair.run(FOLLOW).ok();
    pair.run("standby promote vm").ok();
    pair.boot(2, 3);
}

/// Writes the number, and takes a snapshot that is named by it.
fn take_snapshot(pair: &Pair, number: u8) {
    Client::connect(&pair.live).unwrap().write(0, &[number; 4096]).unwrap();
    on_first(pair, &format!("snapshot create s{number} disk"));
}

/// Snapshot 1 was taken while the clock was ahead.
fn back_up_snapshot(pair: &Pair, number: u8) {
    let url = if number == 1 { ahead(&pair.first) } else { pair.first.api().to_string() };
    let words = format!("backup create vm --host h2 --snapshot s{number}");
    Ran::from(pair.command(&pair.first, &words).env("BATON_API", url)).ok();
}

fn prune_and_restore(pair: &Pair, finds: u8) {
    pair.run("backup prune --keep-last 1").ok();
    pair.run("backup restore vm --host h1").ok();
    pair.boot(finds, finds + 1);
}

/// Backs up snapshots 1 and 2 in this order, and prunes. The first was taken while the clock was ahead.
fn the_later_snapshot_is_kept(order: [u8; 2]) {
    let pair = Pair::new();
    [1, 2].into_iter().for_each(|number| take_snapshot(&pair, number));
    order.into_iter().for_each(|number| back_up_snapshot(&pair, number));
    prune_and_restore(&pair, 2);
}

/// L275.
#[test]
fn a_backup_of_a_given_snapshot_is_newer_than_an_earlier_ones_from_the_future() {
    the_later_snapshot_is_kept([1, 2]);
}

/// L278.
#[test]
fn a_late_backup_of_a_snapshot_from_the_future_is_older_than_a_later_snapshots() {
    the_later_snapshot_is_kept([2, 1]);
}

/// L291.
#[test]
fn a_late_backup_is_older_than_one_that_the_last_release_made_of_a_later_snapshot() {
    let pair = Pair::new();
    [1, 2].into_iter().for_each(|number| take_snapshot(&pair, number));
    last_release_on_first(&pair, "backup create vm --host h2 --snapshot s2");
    let mut late = pair.command(&pair.first, "backup create vm --host h2 --snapshot s1");
    Ran::from(late.env("BATON_API", ahead_for(&pair.first, "s1"))).ok();
    prune_and_restore(&pair, 2);
}

/// W371.
#[test]
fn a_restored_vms_backup_is_newer_than_its_old_volumes_from_the_future() {
    let mut pair = Pair::new();
    back_up_ahead(&pair, 1);
    restore_in_place(&mut pair);
    take_snapshot(&pair, 2);
    pair.run(FOLLOW).ok();
    back_up_snapshot(&pair, 2);
    pair.run(FOLLOW).ok();
    pair.run("standby promote vm").ok();
    pair.boot(2, 3);
}

/// W371. This machine's clock must not be what tells: it may be the slow one (W382).
#[test]
fn a_backup_after_a_failover_is_newer_than_the_old_clusters_from_the_future() {
    let mut pair = Pair::new();
    back_up_ahead(&pair, 1);
    pair.first = TestCluster::start();
    restore_on_first(&mut pair);
    take_snapshot(&pair, 2);
    back_up_snapshot(&pair, 2);
    prune_and_restore(&pair, 2);
}

/// W371.
#[test]
fn a_vm_that_was_restored_twice_and_deleted_has_its_last_snapshot_for_its_newest_backup() {
    let mut pair = Pair::new();
    back_up_ahead(&pair, 1);
    for number in [2, 3] {
        restore_in_place(&mut pair);
        take_snapshot(&pair, number);
        on_first(&pair, "attachment delete vm");
        on_first(&pair, "volume delete disk");
        back_up_snapshot(&pair, number);
    }
    prune_and_restore(&pair, 3);
}

/// W371.
#[test]
fn late_backups_of_a_replaced_volume_are_older_than_the_restored_vms() {
    for number in [1, 2] {
        let mut pair = Pair::new();
        pair.back_up(3);
        take_snapshot(&pair, number);
        restore_in_place(&mut pair);
        pair.back_up(4);
        back_up_snapshot(&pair, number);
        prune_and_restore(&pair, 4);
    }
}

/// Another VM has its volume meanwhile, so that no last backup is due.
fn let_the_job_rest(cluster: &TestCluster) {
    wait_until("it was covered", || count(cluster, "backup-jobs") == 1);
    cluster.baton("attachment delete db").ok();
    cluster.api.vm("exempt", "h1", &["exempt"], MIB);
    cluster.baton("backup schedule exempt --never").ok();
    cluster.baton("attachment add-disk exempt db").ok();
    wait_until("it was let go of", || count(cluster, "backup-jobs") == 0);
}

/// H190.
#[test]
fn the_end_of_a_resting_job_leaves_the_snapshot_of_a_manual_backup() {
    let (cluster, site, _) = start();
    site.run(&cluster, "backup schedule --all --every 1d").ok();
    let_the_job_rest(&cluster);
    site.run(&cluster, "backup create db --host h1").ok();
    site.run(&cluster, "backup schedule --all --every 1d --repository other").ok();
    // Once the second has a job, a whole survey has ended.
    for (jobs, vm) in [(1, "one"), (2, "two")] {
        cluster.api.vm(vm, "h1", &[vm], MIB);
        wait_until("it was surveyed", || count(&cluster, "backup-jobs") == jobs);
    }
    assert_eq!(count(&cluster, "snapshots"), 1);
}

/// W210.
#[test]
fn a_new_vm_is_not_overdue_for_its_namesake() {
    let (cluster, site, _) = start();
    let due = || {
        wait_until("it was covered", || count(&cluster, "backup-jobs") == 1);
        let jobs = cluster.api.get("backup-jobs").ok::<Value>();
        jobs["items"][0]["next"].as_str().unwrap().to_owned()
    };
    site.run(&cluster, "backup schedule --all --every 1d").ok();
    let namesakes = due();
    let_the_job_rest(&cluster);
    cluster.api.vm("db", "h1", &["new-disk"], MIB);
    assert!(due() > namesakes, "its wait counts from before it was made");
}

/// L905. The wrong clock makes it seem that the disk has been unplugged for long.
#[test]
fn a_standby_keeps_an_unplugged_disk_for_as_long_as_it_is_its_vms() {
    let pair = Pair::new();
    for name in ["kept", "deleted"] {
        pair.first.baton(&format!("volume create {name} --size 1M")).ok();
        pair.first.baton(&format!("attachment add-disk vm {name}")).ok();
    }
    pair.update(1);
    pair.first.baton("attachment remove-disk vm kept").ok();
    pair.first.baton("attachment remove-disk vm deleted").ok();
    pair.update(2);
    for byte in 3..7 {
        if byte == 6 {
            pair.first.baton("volume delete deleted").ok();
        }
        back_up_ahead(&pair, byte);
        pair.run(FOLLOW).ok();
    }
    let record = pair.record();
    assert_eq!(record["applied"]["volumes"], json!(["disk"]));
    pair.run("standby promote vm").ok();
    let volumes = pair.items("volumes");
    let names = Vec::from_iter(volumes.as_array().unwrap().iter().map(|it| it["name"].clone()));
    assert_eq!(names, ["disk", &format!("kept.former-{}", record["volumes"]["kept"])]);
}
