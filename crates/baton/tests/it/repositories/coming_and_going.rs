//! Backups of VMs whose disks come and go one at a time.

use baton_api::VolumeHealth;

use super::workers::{back_up_once, job};
use super::*;
use crate::control_edges::{kill, revive};
use crate::half_done::{lose_catalog, rebuild};
use crate::upgrade::standbys::{FOLLOW, Pair};

fn write(uri: &str, byte: u8) {
    Client::connect(uri).unwrap().write(0, &[byte; 4096]).unwrap();
}

/// The first byte of each of these volumes.
fn read(cluster: &TestCluster, volumes: &[&str]) -> Vec<u8> {
    let exports = attach(cluster, "reader", volumes);
    let first = |it: &&str| Client::connect(&exports[*it]).unwrap().read(0, 4096).unwrap()[0];
    volumes.iter().map(first).collect()
}

fn restored(cluster: &TestCluster, site: &Site, volumes: &[&str]) -> Vec<u8> {
    site.run(cluster, "backup restore db --host h1 --prefix r-").ok();
    read(cluster, volumes)
}

fn wait_for_backups(cluster: &TestCluster, site: &Site, count: usize) {
    let worker = site.worker(cluster, "");
    wait_until("the backup was made", || site.ids(cluster).len() >= count);
    worker.end_with(Signal::TERM);
}

/// L905.
#[test]
fn a_backup_of_a_vm_that_is_starting_has_the_disks_that_it_has_yet_to_get() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    write(&cluster.api.vm("db", "h1", &["root", "logs", "data"], GIB).exports["data"], 1);
    site.back_up(&cluster, "");
    cluster.baton("attachment delete db").ok();
    write(&attach(&cluster, "db", &["logs", "root"])["root"], 2);
    site.back_up(&cluster, "");
    assert_eq!(restored(&cluster, &site, &["r-root", "r-data"]), [2, 1]);
}

/// L905.
#[test]
fn a_promotion_keeps_a_former_disk_under_another_name() {
    let pair = Pair::new();
    pair.first.baton("volume create data --size 1M").ok();
    let plugged = pair.first.baton("attachment add-disk vm data --json").ok();
    write(serde_json::from_str::<Value>(&plugged).unwrap()["exports"]["data"].as_str().unwrap(), 7);
    pair.update(1);
    pair.first.baton("attachment remove-disk vm data").ok();
    attach(&pair.first, "other", &["data"]);
    pair.update(2);
    let kept = format!("data.former-{}", pair.record()["volumes"]["data"]);
    pair.run("standby promote vm").ok();
    assert_eq!(pair.second.api.get("volumes/data").status, 404);
    assert_eq!((read(&pair.second, &[&kept]), count(&pair.second, "snapshots")), (vec![7], 0));
}

/// H1149.
#[test]
fn a_disk_that_moves_to_another_vm_passes_to_its_standby() {
    let pair = Pair::new();
    let first = |words: &str| Ran::from(&mut pair.command(&pair.first, words)).ok();
    let follow = || pair.run("standby follow heir --host h1 --once");
    pair.first.api.vm("heir", "h1", &["heir"], GIB);
    first("volume create data --size 1M");
    first("attachment add-disk vm data");
    pair.update(1);
    first("backup create heir --host h2");
    follow().ok();

    first("attachment remove-disk vm data");
    first("attachment delete heir");
    write(&attach(&pair.first, "heir", &["heir", "data"])["data"], 7);
    first("backup create heir --host h2");
    let kept = format!("volumes/data.former-{}", pair.record()["volumes"]["data"]);
    follow().ok();
    assert_eq!(pair.second.api.get(&kept).status, 200);
    pair.update(2);
    pair.run("standby promote heir").ok();
    assert_eq!(read(&pair.second, &["data"]), [7]);
}

/// H1149.
#[test]
fn a_vm_that_is_attached_under_a_new_name_gets_its_standbys_volumes() {
    let pair = Pair::new();
    let first = |words: &str| Ran::from(&mut pair.command(&pair.first, words)).ok();
    pair.update(1);
    // A backup of the volume alone takes it from no VM.
    first("backup create disk --host h2");
    pair.run("standby follow disk --host h1 --once").failed(4, "standby vm has the volume disk");
    first("attachment delete vm");
    write(&attach(&pair.first, "renamed", &["disk"])["disk"], 2);
    first("backup create renamed --host h2");
    for _ in 0..2 {
        pair.run("standby follow vm renamed --host h1 --once").ok();
    }
    pair.run("standby promote renamed").ok();
    pair.boot(2, 3);
}

/// H1164.
#[test]
fn a_former_disk_that_returns_after_a_rebuild_does_not_stop_a_standby() {
    let pair = Pair::new();
    pair.first.baton("volume create data --size 1M").ok();
    pair.first.baton("attachment add-disk vm data").ok();
    pair.update(1);
    pair.first.baton("attachment remove-disk vm data").ok();
    write(&attach(&pair.first, "rescue", &["data"])["data"], 7);
    pair.update(2);
    lose_catalog(&pair.second);
    rebuild(&pair.second);
    pair.first.baton("attachment delete rescue").ok();
    pair.first.baton("attachment add-disk vm data").ok();
    pair.update(3);
    pair.run("standby promote vm").ok();
    assert_eq!(read(&pair.second, &["disk", "data"]), [3, 7]);
}

/// H1275.
#[test]
fn two_vms_that_swap_disks_stop_neither_standby() {
    let pair = Pair::new();
    let first = |words: &str| Ran::from(&mut pair.command(&pair.first, words)).ok();
    let round = || {
        first("backup create a --host h2");
        first("backup create b --host h2");
        pair.run("standby follow a b --host h1 --once")
    };
    pair.first.api.vm("a", "h1", &["a", "x"], GIB);
    pair.first.api.vm("b", "h1", &["b", "y"], GIB);
    round().ok();
    first("attachment delete a");
    first("attachment delete b");
    write(&attach(&pair.first, "a", &["a", "y"])["y"], 1);
    write(&attach(&pair.first, "b", &["b", "x"])["x"], 2);
    round().ok();
    pair.run("standby promote a").ok();
    pair.run("standby promote b").ok();
    assert_eq!(read(&pair.second, &["y", "x"]), [1, 2]);
}

/// H1542. The update is one that has made a new `data`, and was then cut short.
#[test]
fn a_standby_that_has_given_a_disk_up_and_is_getting_it_back_can_be_promoted() {
    let pair = Pair::new();
    let first = |words: &str| Ran::from(&mut pair.command(&pair.first, words)).ok();
    first("volume create data --size 1M");
    first("attachment add-disk vm data");
    pair.update(1);
    first("attachment remove-disk vm data");
    attach(&pair.first, "heir", &["data"]);
    first("backup create heir --host h2");
    pair.run("standby follow heir --host h1 --once").ok();
    first("attachment delete heir");
    first("attachment add-disk vm data");
    pair.back_up(2);
    let _follower = stopped_at_its_snapshot(&pair);
    pair.run("standby promote vm").ok();
    pair.boot(1, 3);
}

/// W1544.
#[test]
fn a_promotion_undoes_the_settings_of_an_unfinished_update() {
    check_that_settings_are_undone(Pair::new());
}

/// W1544.
#[test]
fn a_promotion_undoes_the_settings_of_an_unfinished_update_at_version_21() {
    baton_known_bug::known_bug!("W1544" fails with "it has the undone settings");
    check_that_settings_are_undone(at_version_21());
}

fn check_that_settings_are_undone(pair: Pair) {
    pair.update(1);
    let before = pair.second.api.volume("disk");
    pair.first.baton("volume limit disk --iops 100").ok();
    pair.back_up(2);
    let _follower = stopped_at_its_snapshot(&pair);
    assert_ne!(pair.second.api.volume("disk").limits, before.limits);
    pair.run("standby promote vm").ok();
    let after = pair.second.api.volume("disk");
    let [before, after] = [before, after].map(|it| (it.limits, it.follows));
    assert_eq!(after, before, "it has the undone settings");
}

/// A follower whose update has written everything. Its next call is held for as long as this lives.
fn stopped_at_its_snapshot(pair: &Pair) -> (Background, mpsc::Sender<()>) {
    let (url, posts) = holding_posts(&pair.second.api());
    let follower = Background::spawn(pair.command(&pair.second, FOLLOW).env("BATON_API", url));
    let is_described = |_: &_| {
        let follows = pair.second.api.volume("disk").follows;
        follows.is_some_and(|it| pair.record()["applying"]["backup"] == it.backup)
    };
    let next = || posts.recv_timeout(Duration::from_secs(60)).unwrap();
    (follower, std::iter::repeat_with(next).find(is_described).unwrap())
}

/// H1040.
#[test]
fn a_standby_follows_a_vm_that_is_restored_from_before_a_growth() {
    let pair = Pair::new();
    let first = |words: &str| Ran::from(&mut pair.command(&pair.first, words)).ok();
    pair.update(1);
    let small = pair.record()["applied"]["backup"].take();
    first("attachment delete vm");
    first("volume grow disk --size 32M");
    let live = attach(&pair.first, "vm", &["disk"]);
    Client::connect(&live["disk"]).unwrap().write(16 << 20, &[2; 4096]).unwrap();
    write(&live["disk"], 2);
    first("backup create vm --host h2");
    pair.run(FOLLOW).ok();

    first("attachment delete vm");
    first("volume delete disk");
    first(&format!("backup restore vm {} --host h1", small.as_str().unwrap()));
    attach(&pair.first, "vm", &["disk"]);
    first("backup create vm --host h2");
    pair.run(FOLLOW).ok();
    pair.run("standby promote vm").ok();
    let mut disk = Client::connect(&attach(&pair.second, "vm", &["disk"])["disk"]).unwrap();
    assert_eq!([0, 16 << 20].map(|at| disk.read(at, 4096).unwrap()[0]), [1, 0]);
}

/// H968.
#[test]
fn a_former_disk_does_not_stop_a_standby_after_a_rebuild() {
    let pair = Pair::new();
    pair.first.baton("volume create data --size 1M").ok();
    pair.first.baton("attachment add-disk vm data").ok();
    pair.update(1);
    pair.first.baton("attachment remove-disk vm data").ok();
    pair.first.baton("volume delete data").ok();
    pair.update(2);
    lose_catalog(&pair.second);
    rebuild(&pair.second);
    pair.back_up(3);
    pair.run(FOLLOW).ok();
    pair.run("standby promote vm").ok();
    pair.boot(3, 4);
}

/// L906.
#[test]
fn an_unplugged_disks_last_writes_are_backed_up_at_once() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let live = cluster.api.vm("db", "h1", &["root", "data"], GIB).exports;
    back_up_once(&cluster, &site, "1w");
    write(&live["data"], 2);
    cluster.baton("attachment remove-disk db data").ok();
    wait_for_backups(&cluster, &site, 2);
    assert_eq!(restored(&cluster, &site, &["r-data"]), [2]);
}

/// L906 and L907. The VM has never been backed up, so only the volumes' logs tell of it.
#[test]
fn a_stopped_vms_whole_last_backup_is_owed_after_a_rebuild_and_only_once() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    site.run(&cluster, "backup schedule --all --every 1w").ok();
    let live = cluster.api.vm("db", "h1", &["root", "data"], GIB).exports;
    live.values().for_each(|uri| write(uri, 2));
    cluster.baton("attachment remove-disk db data").ok();
    cluster.baton("attachment delete db").ok();
    lose_catalog(&cluster);
    rebuild(&cluster);
    let worker = site.worker(&cluster, "");
    wait_until("it was let go of", || job(&cluster).is_null());
    worker.end_with(Signal::TERM);
    assert_eq!(restored(&cluster, &site, &["r-root", "r-data"]), [2, 2]);

    lose_catalog(&cluster);
    rebuild(&cluster);
    let jobs = cluster.api.get("backup-jobs").ok::<Value>()["items"].take();
    assert!(jobs.as_array().unwrap().iter().all(|it| it["attachment"] != "db"), "{jobs}");
}

/// L906. Before version 22 no log says that a backup is owed, as none does here.
#[test]
fn status_names_a_stopped_vm_that_a_rebuild_has_made_no_job_for() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    cluster.api.vm("db", "h1", &["root"], GIB);
    site.back_up(&cluster, "");
    cluster.baton("attachment delete db").ok();
    site.run(&cluster, "backup schedule --all --every 1w").ok();
    lose_catalog(&cluster);
    rebuild(&cluster);
    let problems = || cluster.api.get("status").ok::<Value>()["problems"].to_string();
    wait_until("status said so", || problems().contains("may be in no backup: db"));
}

/// L907.
#[test]
fn a_volume_does_not_pass_for_a_stopped_vm_that_was_never_backed_up() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    cluster.api.vm("db", "h1", &["db", "data"], GIB);
    cluster.baton("attachment delete db").ok();
    site.run(&cluster, "backup create db --host h1").failed(4, "also has data");
}

fn at_version_21() -> Pair {
    let pair = Pair::at_version(21, "");
    pair.upgrade();
    pair
}

/// L907. No log of version 21 names a volume's last VM.
#[test]
fn a_volume_does_not_pass_for_a_stopped_vm_that_a_rebuild_has_forgotten() {
    let (cluster, site) = (&at_version_21().second, Site::new(None));
    cluster.api.vm("db", "h1", &["db", "data"], GIB);
    cluster.baton("attachment delete db").ok();
    lose_catalog(cluster);
    rebuild(cluster);
    site.run(cluster, "backup create db --host h1").failed(4, "nothing tells whether");
    attach(cluster, "db", &["db", "data"]);
    site.back_up(cluster, "");
}

/// A VM that has had no backup has stopped, and has left a 2 in each of these volumes.
fn stop_unsaved(cluster: &TestCluster, volumes: &[&str]) {
    cluster.api.vm("db", "h1", volumes, GIB).exports.values().for_each(|uri| write(uri, 2));
    cluster.baton("attachment delete db").ok();
}

fn make_last_backups(cluster: &TestCluster, site: &Site) {
    let worker = site.worker(cluster, "");
    wait_until("it was let go of", || job(cluster).is_null());
    worker.end_with(Signal::TERM);
}

/// L906.
#[test]
fn a_stopped_vm_that_has_lost_a_volume_gets_a_last_backup_that_says_so() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let live = cluster.api.vm("db", "h1", &["root", "data"], GIB).exports;
    back_up_once(&cluster, &site, "1w");
    write(&live["data"], 2);
    cluster.baton("attachment delete db").ok();
    cluster.baton("volume delete root").ok();
    cluster.baton("volume create root --size 1M").ok();
    make_last_backups(&cluster, &site);
    site.run(&cluster, "backup restore db --host h1 --prefix r-").failed(2, "lacks its disk root");
    site.run(&cluster, "backup restore db --host h1 --prefix r- --only data").ok();
    assert_eq!(read(&cluster, &["r-data"]), [2]);
}

/// L906.
#[test]
fn a_vm_that_stopped_before_version_22_is_owed_its_last_backup_after_a_rebuild() {
    baton_known_bug::known_bug!("L906" fails with "no backup is owed");
    let (cluster, site) = (&at_version_21().second, Site::new(None));
    site.run(cluster, "backup schedule --all --every 1w").ok();
    stop_unsaved(cluster, &["root"]);
    lose_catalog(cluster);
    rebuild(cluster);
    assert!(!job(cluster).is_null(), "no backup is owed");
}

/// L1279.
#[test]
fn a_rebuild_forgets_the_last_backup_of_no_namesake() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    site.run(&cluster, "backup schedule --all --every 1w").ok();
    stop_unsaved(&cluster, &["old-root", "old-data"]);
    stop_unsaved(&cluster, &["new"]);
    lose_catalog(&cluster);
    rebuild(&cluster);
    make_last_backups(&cluster, &site);
    let first = &site.ids(&cluster)[0];
    site.run(&cluster, &format!("backup restore db {first} --host h1 --prefix r-")).ok();
    assert_eq!(restored(&cluster, &site, &["r-old-root", "r-old-data", "r-new"]), [2; 3]);
}

/// L1545, W1541. The present VM is backed up first, and is gone before its next backup.
#[test]
fn an_earlier_vms_last_backup_is_whole_and_comes_before_its_namesakes() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    let live = cluster.api.vm("db", "h1", &["old-root", "old-data"], GIB).exports;
    back_up_once(&cluster, &site, "1w");
    write(&live["old-data"], 2);
    cluster.baton("attachment remove-disk db old-data").ok();
    cluster.baton("attachment delete db").ok();
    write(&cluster.api.vm("db", "h1", &["new"], GIB).exports["new"], 3);
    let present = site.back_up(&cluster, "");
    cluster.baton("attachment delete db").ok();
    cluster.baton("volume delete new").ok();
    make_last_backups(&cluster, &site);
    let ids = site.ids(&cluster);
    assert_eq!(ids[2..], [present]);
    site.run(&cluster, &format!("backup restore db {} --host h1 --prefix r-", ids[1])).ok();
    assert_eq!(restored(&cluster, &site, &["r-old-root", "r-old-data", "r-new"]), [0, 2, 3]);
}

/// L1273. The catalog is lost before the salvaged volume has a second node, or after.
#[test]
fn a_salvaged_volume_is_in_the_last_backup_after_a_rebuild() {
    for is_placed in [false, true] {
        let (cluster, site) = (TestCluster::start(), Site::new(None));
        site.run(&cluster, "backup schedule --all --every 1w").ok();
        stop_unsaved(&cluster, &["root", "data"]);
        kill(&cluster, &["n1", "n2"]);
        cluster.baton("volume salvage data --accept-data-loss").ok();
        let wait_for_its_nodes = || {
            let is_healthy = || cluster.api.volume("data").health == VolumeHealth::Healthy;
            wait_until("it was placed", is_healthy);
        };
        if is_placed {
            revive(&cluster, &["n1", "n2"]);
            wait_for_its_nodes();
            lose_catalog(&cluster);
        } else {
            lose_catalog(&cluster);
            revive(&cluster, &["n1", "n2"]);
        }
        rebuild(&cluster);
        wait_for_its_nodes();
        make_last_backups(&cluster, &site);
        site.run(&cluster, "backup restore db --host h1 --prefix r- --only data").ok();
    }
}

/// L905.
#[test]
fn a_given_snapshot_of_a_vm_that_is_starting_does_not_pass_for_all_of_it() {
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    cluster.api.vm("db", "h1", &["root", "data"], GIB);
    site.back_up(&cluster, "");
    cluster.baton("attachment delete db").ok();
    attach(&cluster, "db", &["root"]);
    cluster.api.snapshot("early", &["root"]);
    site.back_up(&cluster, "--snapshot early");
    site.run(&cluster, "backup restore db --host h1 --prefix r-").failed(2, "lacks its disk data");
}

/// L908. The writes are those of a mirror that the operator has begun by hand.
#[test]
fn a_half_mirrored_disk_that_nobody_has_marked_is_not_backed_up() {
    baton_known_bug::known_bug!("L908" fails with "half a copy is backed up");
    let (cluster, site) = (TestCluster::start(), Site::new(None));
    write(&cluster.api.vm("db", "h1", &["root"], GIB).exports["root"], 1);
    let made = site.run(&cluster, "backup create db --host h1");
    assert_ne!(made.code, Some(0), "half a copy is backed up");
}
