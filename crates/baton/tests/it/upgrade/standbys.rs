//! Schedules and standbys, through the loss of the catalog and its return from a backup.

mod undeposited;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use baton_api::Attachment;
use baton_local::{Program, Shape};
use baton_nbd_client::Client;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::control_edges::{kill, revive};
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{BATON, Background, MIB, Ran, TestCluster, temporary_folder, wait_until};

const NODES: [&str; 3] = ["n1", "n2", "n3"];
pub const FOLLOW: &str = "standby follow vm --host h1 --once";

/// A VM with one disk on the `first` cluster, and a standby of it on the `second`.
pub struct Pair {
    pub first: TestCluster,
    pub second: TestCluster,
    /// It has the repository.
    pub folder: TempDir,
    pub live: String,
}

impl Pair {
    pub fn new() -> Self {
        Self::with(TestCluster::start(), temporary_folder())
    }

    /// The second cluster runs release 0.2.0.
    pub fn at_version_19() -> Self {
        Self::at_version(19, "")
    }

    /// The second cluster runs that version's release, and has been brought up with these options.
    pub fn at_version(version: u8, options: &str) -> Self {
        let (folder, dir) = (temporary_folder(), temporary_folder());
        let link = folder.path().join("baton");
        symlink(super::build_for(version), &link).unwrap();
        let up = format!("{} up --dir {} {options}", link.display(), dir.path().display());
        let founder = Background::start(&up, &[]);
        wait_until("the cluster was up", || dir.path().join("cluster.json").exists());
        assert!(founder.end_with(Signal::INT).success());
        let shape = Shape::of(dir.path()).unwrap().unwrap();
        Self::with(TestCluster::in_folder(dir, &shape, &Program::at(&link)), folder)
    }

    pub fn with(second: TestCluster, folder: TempDir) -> Self {
        let first = TestCluster::start();
        let live = first.api.vm("vm", "h1", &["disk"], 16 * MIB).exports["disk"].clone();
        Self { first, second, folder, live }
    }

    /// It takes the second cluster to the oldest version that is served.
    pub fn upgrade(&self) {
        self.stop_and_install();
        self.second.launch().unwrap();
    }

    pub fn stop_and_install(&self) {
        let link = self.folder.path().join("baton");
        fs::remove_file(&link).unwrap();
        symlink(BATON, link).unwrap();
        self.second.processes().iter().for_each(|process| process.stop().unwrap());
    }

    pub fn run(&self, words: &str) -> Ran {
        Ran::from(&mut self.command(&self.second, words))
    }

    pub fn command(&self, cluster: &TestCluster, words: &str) -> Command {
        let mut command = Background::command(&format!("{BATON} {words}"));
        command.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
        command.env("BATON_REPOSITORY", self.folder.path().join("repository"));
        command
    }

    pub fn items(&self, collection: &str) -> Value {
        self.second.api.get(collection).ok::<Value>()["items"].take()
    }

    pub fn back_up(&self, byte: u8) {
        Client::connect(&self.live).unwrap().write(0, &[byte; 4096]).unwrap();
        Ran::from(&mut self.command(&self.first, "backup create vm --host h2")).ok();
    }

    pub fn update(&self, byte: u8) {
        self.back_up(byte);
        self.run(FOLLOW).ok();
    }

    /// Starts the VM on the second cluster, where it must find one byte, and leaves another.
    #[track_caller]
    pub fn boot(&self, finds: u8, leaves: u8) {
        let vm = json!({ "name": "vm", "host": "h2", "volumes": ["disk"] });
        let vm: Attachment = self.second.api.post("attachments", vm).ok();
        let mut disk = Client::connect(&vm.exports["disk"]).unwrap();
        assert_eq!(disk.read(0, 4096).unwrap()[0], finds);
        disk.write(0, &[leaves; 4096]).unwrap();
        self.second.api.delete("attachments/vm").ok::<Value>();
    }

    /// Ends the last update's attachment.
    pub fn detach(&self) {
        let attachment = self.second.api.volume("disk").attachment.unwrap();
        self.run(&format!("attachment delete {attachment}")).ok();
    }

    #[track_caller]
    pub fn check_guarded(&self) {
        self.run("attachment create vm --host h2 disk").failed(4, "baton standby promote vm");
    }

    fn revert(&self) {
        let to = json!({ "snapshot": self.record()["applied"]["name"] });
        self.second.api.post("volumes/disk/revert", to).ok::<Value>();
    }

    pub fn record(&self) -> Value {
        self.second.api.get("standbys/vm").ok()
    }

    fn schedules(&self) -> Value {
        self.items("backup-schedules")
    }

    fn has_problem(&self, words: &str) -> bool {
        self.second.api.get("status").ok::<Value>()["problems"].to_string().contains(words)
    }

    fn copy_catalog(&self, is_restoring: bool) {
        let file = self.second.process("c1").entry().data.join("catalog.redb");
        let copy = self.folder.path().join("catalog");
        let (from, to) = if is_restoring { (copy, file) } else { (file, copy) };
        kill(&self.second, &["c1"]);
        fs::copy(from, to).unwrap();
        self.second.revive("c1");
    }

    fn back_up_catalog(&self) {
        self.copy_catalog(false);
    }

    /// With the record as it is during the first update.
    fn back_up_catalog_early(&self) {
        let swap = || {
            let (old, mut new) = (self.record(), self.record());
            (new["applied"], new["applying"]) = (old["applying"].clone(), old["applied"].clone());
            new["revision"] = json!(old["revision"].as_u64().unwrap() + 1);
            self.second.api.post("standbys", new).ok::<Value>();
        };
        swap();
        self.back_up_catalog();
        swap();
    }

    fn restore_catalog(&self) {
        self.copy_catalog(true);
        rebuild(&self.second);
    }

    fn lose_catalog(&self) {
        lose_catalog(&self.second);
        rebuild(&self.second);
    }

    /// Leaves the nodes as they are until they have saved what version 19 kept in the catalog alone.
    /// `harm` changes the controller's folder meanwhile.
    fn rebuild_without_deposits(&self, harm: impl FnOnce(&Path)) {
        let all = ["c1", "n1", "n2", "n3"];
        kill(&self.second, &all);
        for node in NODES {
            // A majority has that folder.
            _ = fs::remove_dir_all(self.second.process(node).entry().data.join("deposits"));
        }
        harm(&self.second.process("c1").entry().data.join("catalog.redb"));
        revive(&self.second, &all);
        rebuild(&self.second);
    }

    fn upgrade_and_restore_catalog(&self) {
        self.upgrade();
        let copy = self.folder.path().join("catalog");
        self.rebuild_without_deposits(|file| _ = fs::copy(copy, file).unwrap());
    }

    fn wait_for_deposits(&self, node: &str, count: usize) {
        let folder = self.second.process(node).entry().data.join("deposits");
        wait_until("the node had the deposits", || {
            let files = fs::read_dir(&folder).into_iter().flatten().flatten();
            files.filter(|it| it.path().extension().is_none()).count() == count
        });
    }
}

fn upgraded() -> Pair {
    let pair = Pair::at_version_19();
    pair.upgrade();
    pair
}

fn with_record_brought_back(back_up_catalog: fn(&Pair)) -> Pair {
    let pair = Pair::at_version_19();
    pair.update(1);
    back_up_catalog(&pair);
    pair.run("standby promote vm").ok();
    pair.boot(1, 2);
    pair.restore_catalog();
    pair.upgrade();
    pair
}

fn promoted_standby_keeps_its_writes(pair: &Pair, back_up_catalog: fn(&Pair), restore: fn(&Pair)) {
    pair.update(1);
    back_up_catalog(pair);
    pair.run("standby promote vm").ok();
    pair.boot(1, 2);
    restore(pair);
    assert!(!pair.run("standby list").ok().contains("following"));
    pair.back_up(3);
    pair.run(FOLLOW);
    pair.run("standby delete vm").ok();
    pair.boot(2, 2);
    pair.run("volume delete disk").ok();
}

/// L77.
#[test]
fn a_promotion_outlasts_an_old_catalog() {
    let pair = Pair::new();
    for back_up_catalog in [Pair::back_up_catalog, Pair::back_up_catalog_early] {
        promoted_standby_keeps_its_writes(&pair, back_up_catalog, Pair::restore_catalog);
    }
}

/// L77.
#[test]
fn a_promotion_outlasts_an_old_catalog_of_version_19() {
    for back_up_catalog in [Pair::back_up_catalog, Pair::back_up_catalog_early] {
        let (pair, restore) = (Pair::at_version_19(), Pair::upgrade_and_restore_catalog);
        promoted_standby_keeps_its_writes(&pair, back_up_catalog, restore);
    }
}

/// L77.
#[test]
fn a_record_that_the_last_release_has_brought_back_destroys_nothing() {
    for back_up_catalog in [Pair::back_up_catalog, Pair::back_up_catalog_early] {
        let pair = with_record_brought_back(back_up_catalog);
        pair.back_up(3);
        pair.run(FOLLOW).failed(4, "has been in use");
        pair.run("standby delete vm").ok();
        pair.boot(2, 2);
    }
}

/// W145.
#[test]
fn a_record_that_the_last_release_has_brought_back_locks_no_vm_out() {
    for back_up_catalog in [Pair::back_up_catalog, Pair::back_up_catalog_early] {
        let pair = with_record_brought_back(back_up_catalog);
        pair.boot(2, 3);
        pair.boot(3, 4);
    }
}

/// L77.
#[test]
fn a_standby_goes_on_from_its_last_update_after_an_old_catalog() {
    for (pair, first) in [
        (Pair::new(), Pair::restore_catalog as fn(&Pair)),
        (Pair::at_version_19(), Pair::upgrade_and_restore_catalog),
    ] {
        for (byte, restore) in [(1, first), (3, Pair::restore_catalog)] {
            pair.update(byte);
            pair.back_up_catalog();
            pair.update(byte + 1);
            restore(&pair);
        }
        pair.run("standby promote vm").ok();
        pair.boot(4, 4);
        assert_eq!(pair.items("snapshots"), json!([]));
    }
}

/// W145.
#[test]
fn a_standby_of_the_last_release_is_guarded_through_each_rebuild() {
    let pair = Pair::at_version_19();
    pair.update(1);
    pair.back_up_catalog();
    pair.run("volume create later --size 1M").ok();
    pair.restore_catalog();
    pair.detach();
    pair.upgrade();
    pair.check_guarded();
    pair.run("upgrade finalise").ok();
    pair.wait_for_deposits("n1", 2);
    pair.lose_catalog();
    pair.check_guarded();
    pair.revert();
    pair.run("standby promote vm").ok();
    pair.boot(1, 2);
}

/// L126 and H170.
#[test]
fn a_vms_writes_to_a_standby_outlast_its_history_and_go_only_with_a_revert() {
    for loses_catalog in [false, true] {
        let pair = Pair::at_version_19();
        pair.update(1);
        pair.detach();
        pair.boot(1, 2);
        pair.upgrade();
        if loses_catalog {
            pair.run("upgrade finalise").ok();
            pair.wait_for_deposits("n1", 2);
            pair.lose_catalog();
        } else {
            pair.run("attachment create unfinished-export-0123456789abcdef --host h1 disk").ok();
            pair.detach();
        }
        pair.run("standby promote vm").failed(4, "has been in use");
        pair.revert();
        pair.check_guarded();
        pair.run("standby promote vm").ok();
        pair.boot(1, 3);
    }
}

/// H171.
#[test]
fn an_idle_vms_standby_outlasts_an_old_catalog_of_version_19() {
    let pair = Pair::at_version_19();
    pair.update(1);
    Ran::from(&mut pair.command(&pair.first, "backup create vm --host h2")).ok();
    pair.run(FOLLOW).ok();
    pair.back_up_catalog();
    pair.run("volume create later --size 1M").ok();
    pair.upgrade_and_restore_catalog();
    pair.run("standby promote vm").ok();
    pair.boot(1, 2);
}

/// L81.
#[test]
fn schedules_and_standbys_of_version_19_outlast_the_catalog_from_the_first_call_on() {
    let pair = Pair::at_version_19();
    pair.update(1);
    pair.run("backup schedule --all --every 1d --keep-last 3").ok();
    let before = (pair.record(), pair.schedules());
    pair.upgrade();
    assert_eq!(pair.record(), before.0);
    pair.lose_catalog();
    assert_eq!((pair.record(), pair.schedules()), before);
    pair.update(2);
    pair.run("standby promote vm").ok();
    pair.boot(2, 2);
}

/// L81.
#[test]
fn a_schedule_is_confirmed_by_a_majority_and_reaches_the_nodes_that_were_away() {
    let pair = Pair::new();
    pair.second.api.vm("own", "h1", &["own"], MIB);
    pair.run("backup schedule own --every 1h --keep-last 1").ok();
    pair.back_up_catalog();
    kill(&pair.second, &["n1"]);
    pair.run("backup unschedule own").ok();
    revive(&pair.second, &["n1"]);
    pair.restore_catalog();
    assert_eq!(pair.schedules(), json!([]));

    kill(&pair.second, &["n1", "n2"]);
    pair.run("backup schedule --all --every 1d --retry-for 1").failed(7, "no majority");
    revive(&pair.second, &["n2"]);
    pair.run("backup schedule --all --every 1d --keep-last 9").ok();
    let confirmed = pair.schedules();
    revive(&pair.second, &["n1"]);
    pair.wait_for_deposits("n1", 3);
    wait_until("it had the deletion too", || {
        let files = fs::read_dir(pair.second.process("n1").entry().data.join("deposits")).unwrap();
        let mut files = files.flatten().flat_map(|it| fs::read(it.path()));
        !files.any(|it| String::from_utf8_lossy(&it).contains("backup-schedules/own"))
    });
    kill(&pair.second, &NODES);
    for node in ["n2", "n3"] {
        fs::remove_dir_all(pair.second.process(node).entry().data.join("deposits")).unwrap();
    }
    lose_catalog(&pair.second);
    revive(&pair.second, &NODES);
    rebuild(&pair.second);
    assert_eq!(pair.schedules(), confirmed);
}

/// L81.
#[test]
fn an_old_schedule_of_version_19_prunes_nothing_and_what_is_forgotten_is_told() {
    let pair = Pair::at_version_19();
    pair.update(1);
    pair.second.api.vm("own", "h1", &["own"], MIB);
    pair.run("backup create own --host h1").ok();
    pair.run("backup schedule own --every 1h --keep-last 1").ok();
    pair.back_up_catalog();
    pair.run("backup schedule own --every 1h --keep-last 100").ok();
    pair.upgrade_and_restore_catalog();
    let schedule = pair.schedules()[0].take();
    assert_eq!((&schedule["every_s"], &schedule["keep"]), (&json!(3600), &Value::Null));
    wait_until("it was told", || pair.has_problem("schedules of backups may be missing"));
    pair.run("backup schedule own --every 1h --keep-last 100").ok();
    wait_until("the warning had ended", || !pair.has_problem("schedules of backups"));

    pair.rebuild_without_deposits(|file| fs::remove_file(file).unwrap());
    wait_until("it was told", || pair.has_problem("schedules of backups may be missing"));
    assert!(pair.has_problem("1 standbys are forgotten"));
}
