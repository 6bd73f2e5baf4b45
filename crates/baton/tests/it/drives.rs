//! A node as operators build one: several drives in a pool, which come, go and fail while it serves.

mod blackouts;
mod hangs;
mod images;
mod overwritten;
mod small_files;

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use baton_api::{Drive, DriveState, Node, Page, Severity, Status, Volume, VolumeHealth};
use baton_local::{Role, Shape};
use baton_nbd_client::Client;
use baton_node::Config;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::failure_domains::delay_disk;
use crate::harness::{
    Answer, BATON, GIB, Load, MIB, TestCluster, Written, fetch, noise, run, temporary_folder,
    wait_until,
};
use crate::salvaged_snapshots::wait_until_level;
use crate::stale_calls::{abandon, assert_changed};

const BLOCK: u64 = 4096;
const NODES: [&str; 3] = ["n1", "n2", "n3"];

/// Volumes with known contents, and one more that a load keeps busy.
struct Tenants<'a> {
    cluster: &'a TestCluster,
    names: Vec<String>,
    bytes_each: u64,
    /// That of the contents which they should have.
    salt: u64,
    load: Option<Load>,
    written: Option<Written>,
}

impl<'a> Tenants<'a> {
    fn fill(cluster: &'a TestCluster, volumes: usize, bytes_each: u64) -> Self {
        let names = (0..volumes).map(|number| format!("v{number}")).collect();
        let tenants = Self { cluster, names, bytes_each, salt: 0, load: None, written: None };
        tenants.write(0);
        tenants
    }

    /// Whole MiBs go straight to their homes, and the small writes after them through the log.
    fn write(&self, salt: u64) {
        self.write_without_waiting(salt);
        self.wait_healthy();
    }

    fn write_without_waiting(&self, salt: u64) {
        for (name, number) in self.names.iter().zip(0..) {
            let mut disk = Client::connect(&self.uri(name)).unwrap();
            for at in (0..self.bytes_each).step_by(MIB as usize) {
                let (mut data, first) = (contents(number + salt, at), BLOCK as usize);
                let head = data.splice(..first, vec![1; first]).collect::<Vec<_>>();
                disk.write(at, &data).and_then(|()| disk.write(at, &head)).unwrap();
            }
        }
    }

    fn busy(mut self) -> Self {
        self.load = Some(Load::start(&self.uri("busy")));
        self
    }

    fn uri(&self, name: &str) -> String {
        self.cluster.api.vm(name, "h1", &[name], GIB).exports[name].clone()
    }

    fn all_names(&self) -> impl Iterator<Item = &str> {
        let is_busy = self.load.is_some() || self.written.is_some();
        self.names.iter().map(String::as_str).chain(is_busy.then_some("busy"))
    }

    fn wait_healthy(&self) {
        self.all_names().for_each(|name| self.cluster.api.wait_healthy(name));
    }

    fn assert_intact(&self) {
        for (name, number) in self.names.iter().zip(0..) {
            let mut disk = Client::connect(&self.uri(name)).unwrap();
            for at in (0..self.bytes_each).step_by(MIB as usize) {
                let found = disk.read(at, MIB as u32).unwrap();
                assert!(found == contents(number + self.salt, at), "{name} is wrong at {at}");
            }
        }
        self.written.iter().for_each(|written| written.assert_on(&self.uri("busy")));
    }

    /// Kills n2 and n3 in turn, and then both, so that every byte comes from n1's own drives.
    fn assert_all_on_n1(mut self) {
        let (cluster, api) = (self.cluster, &self.cluster.api);
        self.written = self.load.take().map(Load::stop);
        for other in ["n2", "n3"] {
            self.wait_healthy();
            cluster.process(other).kill().unwrap();
            self.assert_intact();
            cluster.revive(other);
        }
        self.wait_healthy();
        ["n2", "n3"].iter().for_each(|other| cluster.process(other).kill().unwrap());
        for name in self.all_names() {
            wait_until("n1 had lost its majority", || api.volume(name).target.is_none());
            let salvage = json!({ "node": "n1", "accept_data_loss": true });
            api.post(&format!("volumes/{name}/salvage"), salvage).ok::<Volume>();
        }
        for other in ["n2", "n3"] {
            cluster.process(other).empty_data().unwrap();
            cluster.revive(other);
        }
        for name in self.all_names() {
            assert_eq!(api.delete(&format!("attachments/{name}")).status, 204);
        }
        self.assert_intact();
    }
}

fn contents(volume: u64, at: u64) -> Vec<u8> {
    noise(volume << 40 | at, MIB as usize)
}

/// A file that acts as a block device, until this is dropped.
struct LoopDevice {
    path: PathBuf,
    image: PathBuf,
    _folder: tempfile::TempDir,
}

impl LoopDevice {
    fn new(bytes: u64) -> Self {
        let folder = temporary_folder();
        let image = folder.path().join("image");
        fs::File::create(&image).unwrap().set_len(bytes).unwrap();
        let path = run(&format!("losetup --find --show {}", image.display())).ok().trim().into();
        Self { path, image, _folder: folder }
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        run(&format!("losetup --detach {}", self.path.display()));
    }
}

/// A small file system in memory, until this is dropped.
pub struct SmallFileSystem(pub tempfile::TempDir);

impl SmallFileSystem {
    pub fn new(bytes: u64) -> Self {
        let folder = temporary_folder();
        run(&format!("mount -t tmpfs -o size={bytes} baton {}", folder.path().display())).ok();
        Self(folder)
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        run(&format!("umount --lazy {}", self.0.path().display()));
    }
}

/// It takes effect at the node's next start.
pub fn configure(cluster: &baton_local::Cluster, node: &str, edit: impl FnOnce(&mut Config)) {
    let path = cluster.process(node).entry().argv.pop().unwrap();
    let mut config = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    edit(&mut config);
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
}

/// Each node has this many folders for drives, of 512 MiB each.
pub fn cluster_with(drives: usize, cores_per_node: usize) -> TestCluster {
    cluster_of(&Shape { cores_per_node, ..Shape::default() }, drives)
}

pub fn cluster_of(shape: &Shape, drives: usize) -> TestCluster {
    let capacity_bytes = Some(drives as u64 * 512 * MIB);
    TestCluster::adjusted(&Shape { capacity_bytes, ..shape.clone() }, |cluster| {
        for node in cluster.with_role(Role::Node) {
            configure(cluster, node.name(), |config| {
                config.drives = (0..drives).map(|it| config.data.join(format!("d{it}"))).collect();
            });
        }
    })
}

fn folder(cluster: &TestCluster, number: usize) -> PathBuf {
    cluster.process("n1").entry().data.join(format!("d{number}"))
}

fn restart(cluster: &TestCluster, meanwhile: impl FnOnce()) {
    cluster.process("n1").kill().unwrap();
    meanwhile();
    cluster.revive("n1");
}

/// Restarts n1 with one core. The other shards' replicas move to the first, but only after `before`.
pub fn retire_shards(cluster: &TestCluster, before: impl FnOnce()) {
    ["c1", "n1"].iter().for_each(|name| cluster.process(name).kill().unwrap());
    configure(cluster, "n1", |config| config.cores = 1);
    cluster.process("n1").start().unwrap();
    wait_until("n1 had loaded its replicas", || {
        fetch(&cluster.process("n1").url("/metrics")).is_some()
            && metric(cluster, "baton_node_replicas{") > 0.0
    });
    before();
    cluster.revive("c1");
}

fn n1(cluster: &TestCluster) -> Node {
    cluster.api.get("nodes/n1").ok()
}

fn drives(cluster: &TestCluster) -> Vec<Drive> {
    cluster.api.get("nodes/n1/drives").ok::<Page<Drive>>().items
}

fn states(cluster: &TestCluster) -> Vec<DriveState> {
    drives(cluster).iter().map(|drive| drive.state).collect()
}

/// Until the controller can ask a restarted n1, it lists the drives of the run before.
fn wait_until_n1_answers(cluster: &TestCluster) {
    wait_until("n1 answered", || ask(cluster, "drain", Path::new("/none")).status == 404);
}

/// `verb` is empty to add the drive.
fn ask(cluster: &TestCluster, verb: &str, path: &Path) -> Answer {
    cluster
        .api
        .post(format!("nodes/n1/drives/{verb}").trim_end_matches('/'), json!({ "path": path }))
}

fn command(cluster: &TestCluster, verb: &str, path: &Path) -> String {
    cluster.baton(&format!("node drive {verb} n1 {}", path.display())).ok()
}

/// The sum of n1's samples whose name and labels begin so.
fn metric(cluster: &TestCluster, start: &str) -> f64 {
    let text = fetch(&cluster.process("n1").url("/metrics")).unwrap();
    let samples = text.lines().filter(|line| line.starts_with(start));
    let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
    values.reduce(|sum, value| sum + value).unwrap_or_else(|| panic!("{start} is not in {text}"))
}

fn repaired_bytes(cluster: &TestCluster) -> u64 {
    metric(cluster, "baton_node_repaired_blocks_total") as u64 * BLOCK
}

#[track_caller]
fn wait_for_problem(cluster: &TestCluster, severity: Severity, mentions: &str) {
    wait_until(&format!("the status said: {mentions}"), || {
        let problems = cluster.api.get("status").ok::<Status>().problems;
        problems.iter().any(|it| it.severity == severity && it.message.contains(mentions))
    });
}

#[track_caller]
fn wait_until_all_is_well(cluster: &TestCluster) {
    wait_until("all was well", || cluster.api.get("status").ok::<Status>().health == Severity::Ok);
}

/// Until the node restarts.
pub fn fail_first_drive(cluster: &TestCluster, node: &str) {
    crate::harness::post(&cluster.process(node).url("/fault/drive?index=0"));
}

pub fn empty(folder: &Path) {
    fs::remove_dir_all(folder).and_then(|()| fs::create_dir(folder)).unwrap();
}

fn digest(path: &Path) -> String {
    run(&format!("find {} -type f -exec sha256sum {{}} +", path.display())).ok()
}

#[test]
fn a_folder_gives_way_to_a_block_device_under_load_and_nothing_is_fetched() {
    let device = LoopDevice::new(GIB);
    let cluster = cluster_with(1, 2);
    let (old, new) = (&folder(&cluster, 0), &device.path);
    let tenants = Tenants::fill(&cluster, 2, 48 * MIB).busy();
    ask(&cluster, "drain", old).refused(409, "no room");
    ask(&cluster, "remove", old).refused(409, "drain it first");
    ask(&cluster, "drain", new).refused(404, "has no drive");
    ask(&cluster, "", Path::new("relative")).refused(409, "absolute");
    ask(&cluster, "", Path::new("/no/such/folder")).refused(409, "can't be used");
    let repaired = repaired_bytes(&cluster);

    for _ in 0..2 {
        assert!(command(&cluster, "add", new).contains(new.to_str().unwrap()));
    }
    assert_eq!(states(&cluster), [DriveState::Active; 2]);
    ask(&cluster, "drain", new).ok::<Page<Drive>>();
    command(&cluster, "undrain", new);
    assert_eq!(states(&cluster), [DriveState::Active; 2]);
    assert!(command(&cluster, "drain", old).contains("drained"));
    wait_for_problem(&cluster, Severity::Warning, "is drained");
    for _ in 0..2 {
        command(&cluster, "remove", old);
    }
    fs::remove_dir_all(old).unwrap();
    tenants.load.as_ref().unwrap().wait_for_writes(500);
    assert_eq!(repaired_bytes(&cluster), repaired);

    restart(&cluster, || ());
    wait_until_n1_answers(&cluster);
    let [left] = &drives(&cluster)[..] else { panic!("{:?}", drives(&cluster)) };
    assert!(
        Path::new(&left.path) == new && left.used_bytes + left.log_bytes >= 96 * MIB,
        "{left:?}"
    );
    assert!(!old.exists());
    tenants.wait_healthy();
    assert!(repaired_bytes(&cluster) <= 8 * MIB, "more was fetched than the load's blocks");
    wait_until("the status had its latency", || {
        n1(&cluster).drives.iter().any(|it| it.latency_us > 0)
    });
    assert!(cluster.baton("status").ok().contains(&left.path));
    tenants.assert_all_on_n1();
}

#[test]
fn someone_elses_data_is_refused_and_left_untouched() {
    let (device, papers) = (LoopDevice::new(64 * MIB), temporary_folder());
    run(&format!("mkfs.ext4 -q {}", device.path.display())).ok();
    fs::write(papers.path().join("thesis.tex"), "years of work").unwrap();
    let cluster = cluster_with(1, 1);
    let tenants = Tenants::fill(&cluster, 1, 4 * MIB);
    let neighbours = cluster.process("n2").entry().data.join("d0");
    ask(&cluster, "", &neighbours).refused(409, "can't be used");
    cluster.process("n2").kill().unwrap();
    let digests = || [&device.image, papers.path(), &neighbours].map(digest);
    let before = digests();

    ask(&cluster, "", &device.path).refused(409, "someone else's data");
    ask(&cluster, "", &neighbours).refused(409, "someone else's data");
    ask(&cluster, "", papers.path()).refused(409, "not Baton's");
    restart(&cluster, || ());
    wait_until_n1_answers(&cluster);
    assert_eq!(states(&cluster), [DriveState::Active]);

    let foreign = [device.path.clone(), papers.path().into(), neighbours.clone()];
    restart(&cluster, || configure(&cluster, "n1", |config| config.drives.extend(foreign)));
    wait_until_n1_answers(&cluster);
    assert_eq!(states(&cluster)[1..], [DriveState::Failed; 3]);
    wait_for_problem(&cluster, Severity::Warning, "someone else's data");
    tenants.assert_intact();

    cluster.process("n1").kill().unwrap();
    configure(&cluster, "n1", |config| config.drives = vec![device.path.clone()]);
    let config = cluster.process("n1").entry().argv.pop().unwrap();
    cluster.baton(&format!("node run --config {config}")).failed(1, "someone else's data");
    assert_eq!(digests(), before);
}

#[test]
fn an_emptied_drive_without_the_log_costs_only_what_was_on_it() {
    let cluster = cluster_with(2, 1);
    let tenants = Tenants::fill(&cluster, 2, 96 * MIB);
    let lost = drives(&cluster).into_iter().find(|drive| drive.log_bytes == 0).unwrap();
    assert!((32 * MIB..128 * MIB).contains(&lost.used_bytes), "{lost:?}");
    restart(&cluster, || empty(Path::new(&lost.path)));
    wait_until("it was refilled", || repaired_bytes(&cluster) >= lost.used_bytes * 9 / 10);
    tenants.wait_healthy();
    assert!(repaired_bytes(&cluster) <= lost.used_bytes * 11 / 10, "{}", repaired_bytes(&cluster));
    assert_eq!(states(&cluster), [DriveState::Active; 2]);
    tenants.assert_all_on_n1();
}

#[test]
fn an_emptied_drive_with_a_log_costs_that_shards_replicas_and_what_else_it_held() {
    let cluster = cluster_with(3, 3);
    let tenants = Tenants::fill(&cluster, 6, 16 * MIB).busy();
    assert!(drives(&cluster).iter().all(|drive| drive.log_bytes > 0), "{:?}", drives(&cluster));
    let held = drives(&cluster)[1].used_bytes;
    assert!(held <= 36 * MIB, "it held {held} of 96 MiB");
    let replicas = tenants.names.iter().flat_map(|name| cluster.api.volume(name).replicas);
    let own = replicas.filter(|it| it.node == "n1" && it.shard == 1).count() as u64;
    restart(&cluster, || empty(&folder(&cluster, 1)));
    wait_until("it was refilled", || repaired_bytes(&cluster) >= 16 * MIB);
    tenants.wait_healthy();
    // `held` has a third of the shard's volumes. The rest is for the busy volume's 8 MiB, and for pages.
    let most = held + (2 * own.min(4) * 16 * MIB + 32 * MIB) / 3;
    assert!(repaired_bytes(&cluster) <= most, "{} with {own} volumes", repaired_bytes(&cluster));
    tenants.assert_all_on_n1();
}

/// The places in n1's first drive that have this block.
fn places_of(cluster: &TestCluster, block: &[u8]) -> Vec<(PathBuf, u64)> {
    places_on(&folder(cluster, 0), block)
}

fn places_on(drive: &Path, block: &[u8]) -> Vec<(PathBuf, u64)> {
    let files = fs::read_dir(drive).unwrap().map(|it| it.unwrap().path());
    let places_in = |path: PathBuf| {
        let (file, mut found, mut at) = (fs::File::open(&path).unwrap(), Vec::new(), 0);
        let mut read = vec![0; block.len()];
        while let Ok(next) = rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(at))
            && file.read_exact_at(&mut read, next).is_ok()
        {
            found.extend((read == block).then(|| (path.clone(), next)));
            at = next + BLOCK;
        }
        found
    };
    files.flat_map(places_in).collect()
}

/// H98. The copy with the damaged write is kept, since its volume's other two nodes are down.
#[test]
fn a_damaged_write_in_a_kept_copy_costs_no_other_volume_its_replica_at_a_later_restart() {
    let cluster = cluster_of(&Shape { nodes: 5, racks: 5, ..Shape::default() }, 1);
    let api = &cluster.api;
    let others = |name: &str| {
        let nodes = api.volume(name).replicas.into_iter().map(|it| it.node);
        Vec::from_iter(nodes.filter(|it| it != "n1"))
    };
    let stuck = (0..10).map(|it| format!("s{it}")).find_map(|name| {
        let uri = api.vm(&name, "h1", &[&name], GIB).exports[&name].clone();
        api.wait_healthy(&name);
        (api.volume(&name).target.as_deref() == Some("n1")).then_some((name, uri))
    });
    let (stuck, uri) = stuck.expect("n1 is some volume's target");
    let (mut disk, block) = (Client::connect(&uri).unwrap(), noise(1, BLOCK as usize));
    disk.write(0, &[1; BLOCK as usize]).unwrap();
    let gone = others(&stuck);
    gone.iter().for_each(|node| delay_disk(&cluster, node, 60_000));
    let unanswered = block.clone();
    thread::spawn(move || disk.write(0, &unanswered));
    wait_until("n1 had logged the write", || !places_of(&cluster, &block).is_empty());
    gone.iter().for_each(|node| cluster.process(node).kill().unwrap());
    wait_until("the volume had stopped", || api.volume(&stuck).target.is_none());

    let tenants = Tenants::fill(&cluster, 1, 4 * MIB);
    restart(&cluster, || {
        for (path, at) in places_of(&cluster, &block) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[!block[0]], at).unwrap();
        }
    });
    wait_until("n1 had found the loss", || metric(&cluster, "baton_node_quarantines_total") == 1.0);
    tenants.write(100);

    cluster.process(&others("v0")[0]).kill().unwrap();
    tenants.write_without_waiting(0);
    restart(&cluster, || ());
    wait_until_n1_answers(&cluster);
    assert_eq!(metric(&cluster, "baton_node_quarantines_total"), 0.0, "it gave up its replicas");
    tenants.assert_intact();
}

#[test]
fn an_old_copy_of_any_one_drive_is_never_believed() {
    let cluster = cluster_with(2, 1);
    let tenants = Tenants::fill(&cluster, 2, 64 * MIB).busy();
    for drive in [0, 1].map(|number| folder(&cluster, number)) {
        let copy = drive.with_extension("old");
        tenants.write(100);
        restart(&cluster, || {
            run(&format!("cp -a --sparse=always {} {}", drive.display(), copy.display())).ok();
        });
        tenants.write(0);
        restart(&cluster, || {
            fs::remove_dir_all(&drive).and_then(|()| fs::rename(&copy, &drive)).unwrap();
        });
        tenants.assert_intact();
        wait_until("it was refilled", || repaired_bytes(&cluster) >= 16 * MIB);
        tenants.wait_healthy();
    }
    tenants.assert_all_on_n1();
}

#[test]
fn a_drive_that_fails_under_load_is_given_up_shown_and_replaced() {
    let cluster = cluster_with(2, 2);
    let tenants = Tenants::fill(&cluster, 4, 24 * MIB).busy();
    let (failing, pid) = (folder(&cluster, 0), cluster.process("n1").entry().pid);
    fail_first_drive(&cluster, "n1");
    tenants.assert_intact();
    wait_for_problem(
        &cluster,
        Severity::Warning,
        &format!("{} of node n1 has failed", failing.display()),
    );
    assert_eq!(states(&cluster), [DriveState::Failed, DriveState::Active]);
    assert!(drives(&cluster)[0].errors > 0);
    let labels = format!("{{drive=\"{}\"}}", failing.display());
    assert_eq!(metric(&cluster, &format!("baton_drive_failed{labels}")), 1.0);
    assert!(metric(&cluster, &format!("baton_drive_errors_total{labels}")) > 0.0);
    wait_until("the node held it all again", || n1(&cluster).used_bytes >= 96 * MIB);
    tenants.wait_healthy();

    empty(&failing);
    command(&cluster, "add", &failing);
    assert_eq!(states(&cluster), [DriveState::Active; 2]);
    wait_until_all_is_well(&cluster);
    tenants.write(0);
    assert!(drives(&cluster)[0].used_bytes > 0);
    assert_eq!(cluster.process("n1").entry().pid, pid);
    tenants.assert_all_on_n1();
}

#[test]
fn drives_that_cannot_be_opened_are_shown_and_stop_no_node_that_has_another() {
    let cluster = cluster_with(2, 2);
    let tenants = Tenants::fill(&cluster, 4, 16 * MIB).busy();
    let (maimed, missing) = (folder(&cluster, 0), PathBuf::from("/dev/no-such-drive"));
    restart(&cluster, || {
        fs::remove_file(maimed.join("logs-3")).unwrap();
        configure(&cluster, "n1", |config| config.drives.push(missing.clone()));
    });
    wait_until_n1_answers(&cluster);
    assert_eq!(states(&cluster), [DriveState::Failed, DriveState::Active, DriveState::Failed]);
    wait_for_problem(&cluster, Severity::Warning, "no-such-drive of node n1 has failed");
    assert!(!missing.exists());
    ask(&cluster, "drain", &missing).refused(409, "has failed");
    for path in [&maimed, &missing] {
        command(&cluster, "remove", path);
    }
    wait_until_all_is_well(&cluster);
    restart(&cluster, || ());
    wait_until_n1_answers(&cluster);
    assert_eq!(states(&cluster), [DriveState::Active]);
    tenants.assert_all_on_n1();
}

#[test]
fn a_folder_inside_another_drive_is_refused() {
    let cluster = cluster_with(1, 1);
    let (inner, link) = (folder(&cluster, 0).join("inner"), folder(&cluster, 7));
    std::os::unix::fs::symlink(folder(&cluster, 0), &link).unwrap();
    for path in [&inner, &link.join("inner")] {
        ask(&cluster, "", path).refused(409, "inside another");
    }
    assert!(!inner.exists());
    assert_eq!(states(&cluster), [DriveState::Active]);
}

/// Restarts all three nodes at once, and does something to each one's second drive meanwhile.
fn restart_all(cluster: &TestCluster, meanwhile: impl Fn(&Path)) {
    NODES.iter().for_each(|node| cluster.process(node).kill().unwrap());
    NODES.iter().for_each(|node| meanwhile(&cluster.process(node).entry().data.join("d1")));
    NODES.iter().for_each(|node| cluster.process(node).start().unwrap());
    for node in NODES {
        wait_for_problem(cluster, Severity::Warning, &format!("node {node} waits to write off"));
    }
}

#[test]
fn a_drive_that_is_missing_on_every_node_is_waited_for_and_nothing_is_lost() {
    let cluster = cluster_with(2, 2);
    let tenants = Tenants::fill(&cluster, 4, 8 * MIB);
    restart_all(&cluster, |drive| fs::rename(drive, drive.with_extension("away")).unwrap());
    for drive in NODES.map(|node| cluster.process(node).entry().data.join("d1")) {
        let files = fs::read_dir(drive.with_extension("away")).unwrap().map(Result::unwrap);
        files.for_each(|file| fs::rename(file.path(), drive.join(file.file_name())).unwrap());
    }
    wait_until_all_is_well(&cluster);
    tenants.assert_intact();
    assert_eq!(repaired_bytes(&cluster), 0);
}

#[test]
fn a_drive_that_returns_after_its_write_off_is_left_untouched_until_it_is_added() {
    let cluster = cluster_with(2, 2);
    let tenants = Tenants::fill(&cluster, 2, 4 * MIB);
    let (drive, away) = (folder(&cluster, 0), folder(&cluster, 0).with_extension("away"));
    restart(&cluster, || fs::rename(&drive, &away).unwrap());
    tenants.wait_healthy();
    let mut before = String::new();
    restart(&cluster, || {
        fs::rename(&drive, drive.with_extension("new")).unwrap();
        fs::rename(&away, &drive).unwrap();
        before = digest(&drive);
    });
    wait_for_problem(&cluster, Severity::Warning, "it was written off");
    assert_eq!(digest(&drive), before);
    command(&cluster, "add", &drive);
    wait_until_all_is_well(&cluster);
    tenants.assert_intact();
}

/// The leader considers a request four times a second, so by now it has turned this one down.
#[track_caller]
fn assert_left_waiting(cluster: &TestCluster, node: &str) {
    wait_for_problem(cluster, Severity::Warning, &format!("node {node} waits to write off"));
    thread::sleep(Duration::from_secs(2));
    assert!(!cluster.api.get(&format!("nodes/{node}")).ok::<Node>().up, "{node} has started");
}

/// Starts n1 alone while these bytes of its drive read as `fill`. It must leave the drive
/// as it is, and start by itself once that reads right.
fn assert_outlasts(fill: u8, wrong: Range<u64>) {
    let cluster = cluster_with(1, 1);
    let tenants = Tenants::fill(&cluster, 1, MIB);
    NODES.iter().for_each(|node| cluster.process(node).kill().unwrap());
    let path = folder(&cluster, 0).join("homes-0");
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let read = || {
        let mut data = vec![0; (wrong.end - wrong.start) as usize];
        file.read_exact_at(&mut data, wrong.start).map(|()| data).unwrap()
    };
    let write = |data: &[u8]| file.write_all_at(data, wrong.start).and(file.sync_all()).unwrap();
    let stored = read();
    write(&vec![fill; stored.len()]);
    cluster.process("n1").start().unwrap();
    assert_left_waiting(&cluster, "n1");
    assert!(read().iter().all(|byte| *byte == fill), "it has written to the drive");

    // No look at the drive may find it half restored.
    cluster.process("n1").pause().unwrap();
    write(&stored);
    cluster.process("n1").resume().unwrap();
    wait_until("n1 has started", || cluster.api.get("nodes/n1").ok::<Node>().up);
    ["n2", "n3"].iter().for_each(|node| cluster.revive(node));
    tenants.assert_all_on_n1();
}

#[test]
fn a_drive_that_reads_as_blank_at_a_start_is_not_labelled_and_is_taken_back() {
    assert_outlasts(0, 0..4 * MIB);
}

#[test]
fn a_start_that_found_no_root_but_zeros_waits_and_looks_again() {
    assert_outlasts(0, BLOCK..4 * MIB);
}

/// The first shard's root is in blocks 1 and 514.
#[test]
fn a_start_that_found_its_roots_garbled_looks_again() {
    assert_outlasts(0x55, BLOCK..515 * BLOCK);
}

/// The drive can't be opened from now on, or can again.
fn swap_plug(drive: &Path) {
    let (file, away) = (drive.join("logs-3"), drive.with_extension("logs-3"));
    fs::rename(&file, &away).or_else(|_| fs::rename(&away, &file)).unwrap();
}

#[test]
fn a_drive_that_was_written_off_does_not_pass_for_the_pool_when_the_roster_is_lost() {
    let cluster = cluster_with(2, 1);
    let tenants = Tenants::fill(&cluster, 1, MIB);
    let [old, current] = [0, 1].map(|number| folder(&cluster, number));
    restart(&cluster, || swap_plug(&old));
    tenants.wait_healthy();

    NODES.iter().for_each(|node| cluster.process(node).kill().unwrap());
    fs::remove_file(cluster.process("n1").entry().data.join("roster")).unwrap();
    [&old, &current].iter().for_each(|drive| swap_plug(drive));
    cluster.process("n1").start().unwrap();
    assert_left_waiting(&cluster, "n1");

    swap_plug(&current);
    ["n2", "n3"].iter().for_each(|node| cluster.revive(node));
    tenants.assert_all_on_n1();
}

/// The drive that is left has none of the log, and so can't say which other there was.
#[test]
fn a_drive_that_was_written_off_unseen_and_without_a_roster_does_not_return_as_the_pool() {
    let cluster = cluster_with(2, 1);
    let mut tenants = Tenants::fill(&cluster, 1, MIB);
    let [first, second] = [0, 1].map(|number| folder(&cluster, number));
    restart(&cluster, || swap_plug(&second));
    tenants.wait_healthy();
    restart(&cluster, || {
        fs::remove_file(cluster.process("n1").entry().data.join("roster")).unwrap();
        [&first, &second].iter().for_each(|drive| swap_plug(drive));
    });
    tenants.salt = 7;
    tenants.write(7);

    restart(&cluster, || swap_plug(&first));
    let left_out = format!("{} was left untouched: it was written off", first.display());
    wait_for_problem(&cluster, Severity::Warning, &left_out);
    tenants.assert_all_on_n1();
}

#[test]
fn a_blank_drive_beside_one_that_was_written_off_is_not_made_a_new_pool() {
    let cluster = cluster_with(2, 1);
    let tenants = Tenants::fill(&cluster, 1, MIB);
    let [old, current, blank] = [0, 1, 2].map(|number| folder(&cluster, number));
    restart(&cluster, || swap_plug(&old));
    tenants.wait_healthy();

    restart(&cluster, || {
        [&old, &current].iter().for_each(|drive| swap_plug(drive));
        configure(&cluster, "n1", |config| config.drives.push(blank.clone()));
        let config = cluster.process("n1").entry().argv.pop().unwrap();
        let start = format!("timeout 10 {} node run --config {config}", BATON);
        run(&start).failed(1, "may hold all of this node's data");
        swap_plug(&current);
    });
    tenants.assert_all_on_n1();
}

#[test]
fn a_copy_that_a_salvage_has_passed_over_is_written_off_only_on_an_operators_word() {
    let cluster = cluster_with(2, 1);
    let mut tenants = Tenants::fill(&cluster, 1, MIB);
    let (api, logs) = (&cluster.api, folder(&cluster, 0));
    cluster.process("n3").kill().unwrap();
    tenants.salt = 1;
    tenants.write_without_waiting(1);
    ["n1", "n2"].iter().for_each(|node| cluster.process(node).kill().unwrap());
    cluster.revive("n3");
    api.post("volumes/v0/salvage", json!({ "accept_data_loss": true })).ok::<Volume>();
    cluster.process("n2").empty_data().unwrap();
    cluster.revive("n2");

    // The later writes are on n1 alone: first before it has a replica of the new volume, and then after.
    for _ in 0..2 {
        wait_until("n1 was down", || !n1(&cluster).up);
        swap_plug(&logs);
        cluster.process("n1").start().unwrap();
        assert_left_waiting(&cluster, "n1");
        swap_plug(&logs);
        tenants.wait_healthy();
        cluster.process("n1").kill().unwrap();
    }
    cluster.revive("n1");
    tenants.wait_healthy();
    api.post("volumes/v0/salvage", json!({ "node": "n1", "accept_data_loss": true }))
        .ok::<Volume>();
    assert_eq!(api.delete("attachments/v0").status, 204);
    tenants.wait_healthy();
    tenants.assert_intact();

    // With no remnant left, the leader decides again.
    cluster.baton("volume discard v0").ok();
    fail_first_drive(&cluster, "n1");
    tenants.write(1);
    wait_until("it was written off", || states(&cluster)[0] == DriveState::Failed);
}

#[test]
fn a_replica_that_is_being_moved_away_is_kept_until_its_volume_is_whole_elsewhere() {
    let cluster = cluster_of(&Shape { nodes: 4, racks: 4, ..Shape::default() }, 2);
    let tenants = Tenants::fill(&cluster, 1, 64 * MIB);
    let holders = || cluster.api.volume("v0").replicas.into_iter().map(|replica| replica.node);
    let (old, all): (Vec<_>, _) = (holders().collect(), ["n1", "n2", "n3", "n4"]);
    let new = all.into_iter().find(|node| !old.iter().any(|old| old == node)).unwrap();
    delay_disk(&cluster, new, 1000);
    cluster.api.post(&format!("nodes/{}/remove", old[0]), json!({})).ok::<Node>();
    wait_until("the move had begun", || holders().any(|node| node == new));

    all.iter().for_each(|node| cluster.process(node).kill().unwrap());
    wait_until("it was down", || !cluster.api.get(&format!("nodes/{}", old[0])).ok::<Node>().up);
    let logs = |node: &String| cluster.process(node).entry().data.join("d0");
    old.iter().for_each(|node| swap_plug(&logs(node)));
    all.iter().for_each(|node| cluster.process(node).start().unwrap());
    assert_left_waiting(&cluster, &old[0]);

    old[..2].iter().for_each(|node| swap_plug(&logs(node)));
    tenants.assert_intact();
}

#[test]
fn what_is_whole_nowhere_is_written_off_only_on_an_operators_word() {
    let cluster = cluster_with(2, 2);
    Tenants::fill(&cluster, 4, 8 * MIB);
    restart_all(&cluster, empty);
    cluster.baton("node drive write-off n1").failed(2, "--accept-data-loss");
    cluster.baton("node drive write-off n1 --accept-data-loss").ok();
    wait_until("n1 was up", || n1(&cluster).up);
    wait_for_problem(&cluster, Severity::Warning, "node n2 waits to write off");
}

#[test]
fn a_write_off_that_was_given_up_or_means_an_earlier_request_approves_nothing() {
    let cluster = cluster_with(2, 2);
    Tenants::fill(&cluster, 4, 8 * MIB);
    restart_all(&cluster, empty);
    let wanted = || n1(&cluster).write_off.map(|it| it.id);
    wait_until("n1 asked", || wanted().is_some());
    let (path, earlier) = ("nodes/n1/drives/write-off", wanted().unwrap());
    abandon(&cluster, &[("POST", path, json!({}))]);
    assert!(!n1(&cluster).up, "a call that had been given up was carried out");

    cluster.process("n1").kill().unwrap();
    cluster.process("n1").start().unwrap();
    wait_until("n1 asked anew", || wanted().is_some_and(|id| id != earlier));
    assert_changed(cluster.api.post(&format!("{path}?if_id={earlier}"), json!({})));
}

#[test]
fn a_drive_that_fails_on_every_node_at_once_is_kept_and_nothing_is_lost() {
    let cluster = cluster_with(2, 1);
    let tenants = Tenants::fill(&cluster, 2, 8 * MIB).busy();
    NODES.iter().for_each(|node| fail_first_drive(&cluster, node));
    for node in NODES {
        wait_for_problem(&cluster, Severity::Warning, &format!("node {node} waits to write off"));
    }
    // A restart ends the fault.
    NODES.iter().for_each(|node| cluster.process(node).kill().unwrap());
    NODES.iter().for_each(|node| cluster.revive(node));
    wait_until_all_is_well(&cluster);
    tenants.assert_all_on_n1();
}

#[test]
fn a_file_system_that_another_program_has_filled_shows_in_the_status() {
    let disk = SmallFileSystem::new(GIB);
    let (drive, filler) = (disk.0.path().join("drive"), disk.0.path().join("filler"));
    fs::create_dir(&drive).unwrap();
    let cluster = TestCluster::adjusted(&Shape::default(), |cluster| {
        configure(cluster, "n1", |config| config.drives = vec![drive]);
    });
    let mut tenants = Tenants::fill(&cluster, 1, 16 * MIB).busy();
    wait_until_all_is_well(&cluster);
    run(&format!("dd if=/dev/zero of={} bs=1M", filler.display())).failed(1, "No space");
    wait_for_problem(&cluster, Severity::Warning, "its file system is full");
    // This is more than the node could gain by shrinking its log. A full node is sent no write that
    // the others can commit, so it must catch up afterwards.
    (tenants.bytes_each, tenants.salt) = (128 * MIB, 1);
    tenants.write_without_waiting(1);
    wait_until("v0 was degraded", || cluster.api.volume("v0").health == VolumeHealth::Degraded);
    fs::remove_file(filler).unwrap();
    tenants.wait_healthy();
    wait_until_all_is_well(&cluster);
    tenants.assert_all_on_n1();
}

#[test]
fn one_volume_fills_nine_tenths_of_nodes_with_eight_cores_and_is_overwritten_there() {
    const WRITERS: u64 = 8;
    let shape = Shape { cores_per_node: 8, capacity_bytes: Some(2 * GIB), ..Shape::default() };
    let cluster = TestCluster::with(shape);
    let uri = &cluster.api.vm("vm", "h1", &["big"], 2 * GIB).exports["big"];
    let mibs = (2 * GIB / MIB * 9).div_ceil(10);
    let write = |writer: u64| {
        let mut disk = Client::connect(uri).unwrap();
        let mut random = rand_pcg::Pcg64::seed_from_u64(writer);
        let own: Vec<_> = (writer..mibs).step_by(WRITERS as usize).map(|mib| mib * MIB).collect();
        let mut versions = vec![0; own.len()];
        // It fills, overwriting blocks behind it, and then overwrites blocks and whole MiBs alike.
        for step in 0..own.len() * 3 / 2 {
            let whole = if step < own.len() { step } else { random.random_range(0..own.len()) };
            versions[whole] += 1;
            disk.write(own[whole], &contents(versions[whole], own[whole])).unwrap();
            let part = random.random_range(0..own.len().min(step + 1));
            let data = contents(versions[part], own[part]);
            for _ in 0..8 {
                let within = random.random_range(0..MIB / BLOCK) * BLOCK;
                disk.write(own[part] + within, &data[within as usize..][..BLOCK as usize]).unwrap();
            }
        }
        for (at, version) in own.into_iter().zip(versions) {
            assert!(disk.read(at, MIB as u32).unwrap() == contents(version, at), "wrong at {at}");
        }
    };
    thread::scope(|scope| (0..WRITERS).for_each(|writer| drop(scope.spawn(move || write(writer)))));
    cluster.api.wait_healthy("big");
    wait_until("every node showed that it held it all", || {
        let nodes = cluster.api.get("status").ok::<Status>().nodes;
        nodes.iter().all(|node| node.used_bytes >= mibs * MIB && node.capacity_bytes <= 2 * GIB)
    });
}

#[test]
fn cores_go_up_and_down_across_restarts_and_no_replica_is_lost() {
    let cluster = cluster_with(1, 2);
    let set_cores = |cores| restart(&cluster, || configure(&cluster, "n1", |it| it.cores = cores));
    let wait_for_shards = |expected| {
        wait_until("n1 had its shards", || {
            let node = n1(&cluster);
            node.up && (node.shards, node.retiring_shards) == expected
        });
    };
    let create = |name: &str| {
        cluster.api.post("volumes", json!({ "name": name, "size_bytes": GIB })).ok::<Volume>()
    };
    let shard_of =
        |volume: &Volume| volume.replicas.iter().find(|it| it.node == "n1").unwrap().shard;
    let mut tenants = Tenants::fill(&cluster, 2, 16 * MIB);
    // A healthy replica may be a little behind, and that would be repaired.
    tenants.names.iter().for_each(|name| wait_until_level(&cluster.api, name));

    set_cores(4);
    wait_for_shards((4, 0));
    tenants.assert_intact();
    assert_eq!(repaired_bytes(&cluster), 0);
    tenants = Tenants::fill(&cluster, 8, 16 * MIB).busy();
    let volumes = || cluster.api.get("volumes").ok::<Page<Volume>>().items;
    assert!(volumes().iter().any(|volume| shard_of(volume) >= 2), "{:?}", volumes());

    retire_shards(&cluster, || {
        wait_until("n1 had kept them all", || metric(&cluster, "baton_node_replicas{") == 9.0);
    });
    wait_for_shards((4, 3));
    assert!((0..4).all(|number| shard_of(&create(&format!("new{number}"))) == 0));
    wait_until("the first shard had them all", || {
        let held = |start| metric(&cluster, start);
        held("baton_node_replicas{shard=\"0\"}") == 13.0 && held("baton_node_replicas{") == 13.0
    });
    wait_until_all_is_well(&cluster);

    set_cores(1);
    wait_for_shards((1, 0));
    wait_until_all_is_well(&cluster);
    assert!(n1(&cluster).capacity_bytes <= 512 * MIB);
    tenants.write(0);
    set_cores(3);
    wait_for_shards((3, 0));
    assert_ne!(shard_of(&create("last")), 0);
    cluster.api.wait_healthy("last");
    tenants.assert_all_on_n1();
}
