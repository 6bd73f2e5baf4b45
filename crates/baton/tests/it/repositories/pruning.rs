//! Which backups a worker's pruning leaves, and where it leaves them.

use std::os::unix::fs::symlink;

use super::faults::start;
use super::workers::job;
use super::*;

/// Sets a schedule, and has a worker make one backup and prune.
fn work_once(cluster: &TestCluster, site: &Site, schedule: &str) {
    site.run(cluster, &format!("backup schedule {schedule}")).ok();
    let worker = site.worker(cluster, "");
    wait_until("it had made a backup", || site.count_in_log("backed up") > 0);
    wait_until("it had pruned", || job(cluster)["worker"].is_null());
    worker.end_with(Signal::TERM);
}

/// L902.
#[test]
fn a_worker_and_a_follower_go_where_the_repositorys_path_now_leads() {
    let (cluster, site, _) = start();
    let other = TestCluster::start();
    fs::create_dir(site.path("old")).unwrap();
    symlink("old", site.path("folder")).unwrap();
    let first = site.back_up(&cluster, "");
    let _worker = site.worker(&cluster, "");
    let _follower = site.start(&other, "standby follow db --host h1 --every 100ms");
    let is_as_of = |id: &str| other.api.get("standbys/db").body["applied"]["backup"] == id;
    wait_until("it had followed", || is_as_of(&first));

    run(&format!("cp -a {0}/old {0}/new", site.dir.path().display())).ok();
    symlink("new", site.path("next")).unwrap();
    fs::rename(site.path("next"), site.path("folder")).unwrap();
    site.run(&cluster, "backup schedule db --every 1w").ok();
    wait_until("it had made a backup", || job(&cluster)["last"].is_string());
    let ids = site.ids(&cluster);
    assert!(ids.len() > 1, "the backup is not in the repository");
    wait_until("it had followed that", || ids[1..].iter().any(|it| is_as_of(it)));
}

/// L903.
#[test]
fn another_clusters_backups_are_pruned_only_by_the_own_schedule_of_a_vm_that_follows_them() {
    let (first, site, _) = start();
    let second = TestCluster::start();
    let made = [(); 3].map(|()| site.back_up(&first, ""));
    let left = || made.iter().filter(|it| site.ids(&second).contains(it)).count();

    second.api.vm("db", "h1", &["namesake"], GIB);
    work_once(&second, &site, "db --every 1w --keep-last 1");
    assert_eq!(left(), 3, "a namesake's rule has pruned them");
    site.run(&second, "backup unschedule db").ok();
    second.baton("attachment delete db").ok();
    wait_until("it had no job", || job(&second).is_null());

    site.run(&second, &format!("backup restore db {} --host h1", made[2])).ok();
    attach(&second, "db", &["db"]);
    work_once(&second, &site, "--all --every 1w --keep-last 1");
    assert_eq!(left(), 3, "the default has pruned them");
    assert!(site.count_in_log(&made[0]) > 0, "they are not named");

    work_once(&second, &site, "db --every 2s --keep-last 1");
    assert_eq!(left(), 1);
}

/// L904. Each way replaces the disk three times.
#[test]
fn a_disk_that_is_replaced_by_one_with_data_is_not_taken_for_scratch() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    cluster.api.vm("db", "h1", &["root", "data"], 16 * MIB);
    cluster.api.snapshot("good", &["data"]);
    fs::write(site.path("image.raw"), noise(1, MIB as usize)).unwrap();
    let mut ids = vec![site.back_up(&cluster, "")];
    let blank = "volume create data --size 16M";
    let ways = [
        &format!("backup restore db {} --only data --host h1", ids[0]),
        "volume import data image.raw --host h1",
        "volume create data --from good",
    ];
    for way in ways.into_iter().flat_map(|it| [it; 3]).chain([blank; 3]) {
        cluster.baton("attachment delete db").ok();
        cluster.baton("volume delete data").ok();
        site.run(&cluster, way).ok();
        attach(&cluster, "db", &["root", "data"]);
        ids.push(site.back_up(&cluster, ""));
    }
    let deleted = site.json(&cluster, "backup prune --keep-last 1")[0]["deleted"].take();
    assert_eq!(deleted, json!([ids[10]]), "only the first of the three blank ones is scratch");
}

/// L904.
#[test]
fn a_stopped_vms_last_backup_leaves_the_scheduled_one_before_it() {
    let (cluster, site, live) = start();
    work_once(&cluster, &site, "--all --every 1w --keep-last 1");
    let scheduled = site.ids(&cluster);
    fill(&live, 2, 16);
    cluster.baton("attachment delete db").ok();
    work_once(&cluster, &site, "--all --every 1w --keep-last 1");
    let ids = site.ids(&cluster);
    assert!(ids.len() == 2 && ids[..1] == scheduled, "{ids:?}");
}
