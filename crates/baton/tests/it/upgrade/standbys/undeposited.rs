//! Rebuilds around the end of version 19, whose schedules and standbys are in the catalog alone.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{NODES, Pair, upgraded};
use crate::harness::{Background, MIB, wait_until};

/// While a file has their folder's name, the nodes can save no deposits.
fn without_deposits(pair: &Pair, act: impl FnOnce()) {
    let paths = NODES.map(|node| pair.second.process(node).entry().data.join("deposits"));
    paths.iter().for_each(|it| std::fs::write(it, "").unwrap());
    act();
    paths.iter().for_each(|it| std::fs::remove_file(it).unwrap());
}

fn assert_keeps_refusing(pair: &Pair) {
    let began = Instant::now();
    wait_until("it had refused for 3 s", || {
        let asked_after = began.elapsed();
        let status = pair.second.api.send("GET", "backup-schedules", "").status;
        assert_eq!(status, 503, "after {asked_after:?}");
        asked_after >= Duration::from_secs(3)
    });
}

/// L140. The controller is killed after it has committed the version.
#[test]
fn no_call_is_answered_until_the_nodes_have_the_schedules() {
    let pair = Pair::at_version_19();
    pair.run("backup schedule --all --every 1d --keep-last 3").ok();
    let before = pair.schedules();
    without_deposits(&pair, || {
        pair.upgrade();
        assert_keeps_refusing(&pair);
        pair.second.process("c1").kill().unwrap();
        pair.second.revive("c1");
        assert_keeps_refusing(&pair);
    });
    assert_eq!(pair.schedules(), before);
    pair.lose_catalog();
    assert_eq!(pair.schedules(), before);
}

/// L140.
#[test]
fn a_schedule_that_is_deleted_just_after_an_upgrade_stays_deleted() {
    let pair = Pair::at_version_19();
    pair.run("backup schedule --all --every 1d").ok();
    pair.back_up_catalog();
    pair.upgrade();
    pair.run("backup unschedule --all").ok();
    pair.restore_catalog();
    assert_eq!(pair.schedules(), json!([]));
}

/// H171. The promotion is cut short before it deletes the snapshot.
#[test]
fn an_updates_attachment_that_comes_again_after_a_promotion_is_not_believed() {
    let pair = Pair::at_version_19();
    pair.update(1);
    pair.back_up_catalog();
    let (api, mut record) = (&pair.second.api, pair.record());
    let name = api.volume("disk").attachment.unwrap();
    pair.run(&format!("attachment delete {name}")).ok();
    record["revision"] = json!(record["revision"].as_u64().unwrap() + 1);
    record["state"] = json!("promoted");
    api.post("standbys", record).ok::<Value>();
    pair.boot(1, 2);
    pair.run(&format!("attachment create {name} --host h1 disk")).ok();
    pair.upgrade_and_restore_catalog();
    assert_eq!(pair.items("standbys"), json!([]));
}

/// W201.
#[test]
fn each_schedule_in_doubt_is_named_until_it_is_seen_to() {
    let pair = Pair::at_version_19();
    for vm in ["x", "y.z"] {
        pair.second.api.vm(vm, "h1", &[vm], MIB);
        pair.run(&format!("backup create {vm} --host h1")).ok();
        pair.run(&format!("backup schedule {vm} --every 1h --keep-last 3")).ok();
    }
    pair.back_up_catalog();
    pair.second.api.vm("later", "h1", &["later"], MIB);
    let see_to_both = |last: &str| {
        wait_until("both were named", || pair.has_problem(": x, y.z"));
        pair.run("backup schedule x --every 1h").ok();
        wait_until("the other was named", || pair.has_problem(": y.z"));
        pair.run(last).ok();
        wait_until("the warning had ended", || !pair.has_problem("schedules of backups"));
    };
    pair.upgrade_and_restore_catalog();
    see_to_both("backup schedule y.z --every 1h");
    pair.rebuild_without_deposits(|file| std::fs::remove_file(file).unwrap());
    see_to_both("backup unschedule y.z");
}

/// L81.
#[test]
fn a_schedule_outlasts_the_catalog_after_an_upgrade_from_19() {
    let pair = upgraded();
    pair.run("backup schedule --all --every 1d").ok();
    pair.lose_catalog();
    assert_ne!(pair.schedules(), json!([]), "it is forgotten");
}

/// W145.
#[test]
fn a_standbys_guard_outlasts_the_catalog_after_an_upgrade_from_19() {
    let pair = upgraded();
    pair.update(1);
    pair.detach();
    pair.lose_catalog();
    assert_ne!(pair.run("attachment create vm --host h2 disk").code, Some(0), "a VM has got it");
}

/// L132.
#[test]
fn an_unmounted_repository_that_has_left_no_snapshot_is_missed_after_an_upgrade_from_19() {
    let pair = upgraded();
    pair.second.api.vm("own", "h1", &["own"], MIB);
    pair.second.api.snapshot("monday", &["own"]);
    let back_up = || pair.run("backup create own --host h1 --snapshot monday");
    back_up().ok();
    let [here, away] = ["repository", "away"].map(|it| pair.folder.path().join(it));
    std::fs::rename(here, away).unwrap();
    assert_ne!(back_up().code, Some(0), "it was begun afresh");
}

fn job(pair: &Pair) -> Value {
    pair.items("backup-jobs")[0].clone()
}

fn with_a_scheduled_backup() -> Pair {
    let pair = upgraded();
    pair.second.api.vm("own", "h1", &["own"], MIB);
    pair.run("backup schedule --all --every 1w").ok();
    let worker = Background::spawn(&mut pair.command(&pair.second, "backup serve --host h2"));
    wait_until("it had a backup", || job(&pair)["last"].is_string());
    worker.end_with(Signal::TERM);
    pair
}

/// W173.
#[test]
fn a_job_knows_its_last_backups_volumes_without_its_snapshot_after_an_upgrade_from_19() {
    let pair = with_a_scheduled_backup();
    let snapshot = pair.items("snapshots")[0]["name"].take();
    pair.run(&format!("snapshot delete {}", snapshot.as_str().unwrap())).ok();
    pair.run("volume create new --size 1M").ok();
    pair.run("attachment add-disk own new").ok();
    assert_eq!(job(&pair)["last"], Value::Null, "a backup without that volume counts");
}

/// W174.
#[test]
fn a_job_keeps_its_times_through_a_detach_after_an_upgrade_from_19() {
    let pair = with_a_scheduled_backup();
    pair.run("attachment delete own").ok();
    wait_until("it was let go of", || job(&pair).is_null());
    pair.run("attachment create own --host h1 own").ok();
    wait_until("it was covered again", || !job(&pair).is_null());
    assert!(job(&pair)["last"].is_string(), "its backup's age is forgotten");
}
