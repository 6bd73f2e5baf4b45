//! Backups whose dates mislead, and jobs that have rested.

use super::faults::start;
use super::*;
use crate::upgrade::standbys::{FOLLOW, Pair};

/// A URL for the API, through which all snapshots seem to be from 900 years ahead.
fn ahead(cluster: &TestCluster) -> String {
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
                    client.write_all(&[if seen.ends_with(DATE) { b'9' } else { byte }])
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

fn let_the_job_rest(cluster: &TestCluster) {
    wait_until("it was covered", || count(cluster, "backup-jobs") == 1);
    cluster.baton("attachment delete db").ok();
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
