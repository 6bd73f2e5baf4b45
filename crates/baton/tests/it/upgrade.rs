//! Rolling between an earlier release, which `scripts/last-release` builds, and this build.

mod deletions;
mod estate;
mod fetches;
mod histories;
mod holds;
mod listed_keys;
mod members;
pub mod standbys;
mod waiting;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use baton_api::{Attachment, Migration, Status, Versions, Volume};
use baton_local::{Process, Program, Role, Shape};
use baton_nbd_client::{Client, Error};
use baton_proto::Version;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::drives::SmallFileSystem;
use crate::etcd::Etcd;
use crate::harness::{Api, BATON, Background, GIB, Load, Ran, TestCluster, fetch, noise};
use crate::harness::{temporary_folder, wait_until};

const STALL_MAX: Duration = Duration::from_secs(2);
/// That of the first release.
const OLD: u8 = Version::OLDEST.0;
const SERVED: u8 = Version::OLDEST_SERVED.0;
const LAST: u8 = NEW - 1;
const NEW: u8 = Version::NEWEST.0;

/// The last build whose newest version this is.
pub fn build_for(version: u8) -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/last-release");
    match version {
        NEW => BATON.into(),
        _ => Ran::from(Command::new(script).arg(version.to_string())).ok().trim().into(),
    }
}

/// A cluster whose processes start from a link, which is changed as a package would change it.
struct Site {
    cluster: TestCluster,
    apis: Vec<Api>,
    link: PathBuf,
    builds: BTreeMap<u8, PathBuf>,
    /// The version that it was founded at.
    old: u8,
}

impl Site {
    fn start(folder: &Path, etcd: &Etcd) -> Self {
        Self::founded_at(LAST, folder, etcd, "--hosts 2")
    }

    /// That version's release founds the cluster, so that it makes the certificates too.
    fn founded_at(version: u8, folder: &Path, etcd: &Etcd, flags: &str) -> Self {
        let link = folder.join("baton");
        let builds = BTreeMap::from([version, SERVED, NEW].map(|it| (it, build_for(it))));
        std::os::unix::fs::symlink(&builds[&version], &link).unwrap();

        let (dir, urls) = (temporary_folder(), etcd.urls());
        let up = format!("up --controllers 3 --cores-per-node 2 {flags} --etcd");
        let up = format!("{} {up} {} --dir", link.display(), urls.join(","));
        let founder = Background::spawn(Background::command(&up).arg(dir.path()));
        wait_until("the cluster was up", || dir.path().join("cluster.json").exists());
        assert!(founder.end_with(Signal::INT).success());

        let shape = Shape::of(dir.path()).unwrap().unwrap();
        let cluster = TestCluster::in_folder(dir, &shape, &Program::at(&link));
        let apis = Self::urls(&cluster).iter().map(|url| Api::new(url, cluster.token())).collect();
        Self { cluster, apis, link, builds, old: version }
    }

    fn urls(cluster: &TestCluster) -> Vec<String> {
        cluster.with_role(Role::Control).map(|it| it.entry().api.unwrap()).collect()
    }

    /// The old command line, which must work throughout.
    fn baton(&self, words: &str) -> Ran {
        let (apis, token) = (Self::urls(&self.cluster).join(","), self.cluster.token());
        let mut command = Command::new(&self.builds[&self.old]);
        command.args(words.split_whitespace()).env_remove("BATON_CA");
        Ran::from(command.env("BATON_API", apis).env("BATON_TOKEN", token))
    }

    fn install(&self, build: u8) {
        fs::remove_file(&self.link).unwrap();
        std::os::unix::fs::symlink(&self.builds[&build], &self.link).unwrap();
    }

    /// As in the operator's guide.
    fn restart(&self, process: &Process) {
        let (name, is_node) = (process.name(), process.role() == Role::Node);
        if is_node {
            self.baton(&format!("node drain {name}")).ok();
        }
        process.stop().unwrap();
        self.cluster.revive(name);
        if is_node {
            self.baton(&format!("node undrain {name}")).ok();
        }
    }

    fn kill_all(&self) {
        self.cluster.processes().iter().for_each(|process| _ = process.kill());
    }

    /// It waits for none of them.
    fn start_on(&self, build: u8, names: &[&str]) {
        self.install(build);
        names.iter().for_each(|name| self.cluster.process(name).start().unwrap());
    }

    /// The upgrade from a version that is no longer served: all are killed, and start on this build.
    fn upgrade_at_once(&self) {
        self.kill_all();
        self.install(NEW);
        self.cluster.launch().unwrap();
    }

    /// The same, for a cluster of which only these members are left.
    fn upgrade_without(&self, left: &[&str], dead: &[&str]) {
        self.kill_all();
        self.start_on(NEW, left);
        let body = json!({ "version": SERVED, "without": dead }).to_string();
        wait_until("the wait was over", || {
            self.apis[0].send("POST", "upgrade/finalise", &body);
            self.apis[0].send("GET", "upgrade", "").body["cluster"] == SERVED
        });
        for api in &self.apis {
            wait_until("it was trusted", || api.send("POST", "catalog/trust", "").status == 204);
        }
    }

    /// Waits until every controller shows these builds, with the newest version that each knows.
    #[track_caller]
    fn assert_builds(&self, cluster: u8, expected: &BTreeMap<String, Option<u8>>) {
        for api in &self.apis {
            wait_until(&format!("the status showed {expected:?}"), || {
                let Versions { cluster: at, groups } = api.get("status").ok::<Status>().versions;
                let shown = groups.into_iter().flat_map(|group| {
                    let newest =
                        group.build.filter(|it| it.in_force == cluster).map(|it| it.newest);
                    let names = [group.controllers, group.nodes, group.hosts].concat();
                    names.into_iter().map(move |name| (name, newest))
                });
                at == cluster && BTreeMap::from_iter(shown) == *expected
            });
        }
    }

    /// Runs the old build on a process's config, which must refuse to start, and change nothing.
    #[track_caller]
    fn assert_refuses(&self, process: &Process, mentions: &str) {
        let entry = process.entry();
        let before = files_in(&entry.data);
        Ran::from(Command::new(&self.builds[&self.old]).args(&entry.argv[1..])).failed(1, mentions);
        let after = files_in(&entry.data);
        assert!(before.iter().all(|(path, was)| after.get(path) == Some(was)), "{after:?}");
    }
}

/// Each with a value that changes when it is written.
fn files_in(folder: &Path) -> BTreeMap<PathBuf, String> {
    let state = |path: &Path| match path.ends_with("homes-0") {
        // To open a drive reserves this file's first block, which changes its time.
        true => baton_proto::checksum(&fs::read(path).unwrap()).to_string(),
        false => format!("{:?}", path.metadata().unwrap().modified().unwrap()),
    };
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = entries.flat_map(|path| match path.is_dir() {
        true => files_in(&path),
        false => [(path.clone(), state(&path))].into(),
    });
    files.collect()
}

/// A VM that migrates without pause, and times each of its requests.
struct Nomad<'a> {
    apis: &'a [Api],
    calls: usize,
    longest_stall: Duration,
}

impl Nomad<'_> {
    fn run(mut self, vm: &Attachment, moves: &AtomicU64, stop: &AtomicBool) -> Duration {
        let (mut source, mut hosts) = (vm.exports[&vm.name].clone(), ["h1", "h2"]);
        for round in (0..).take_while(|_| !stop.load(Relaxed)) {
            let (id, [before, after]) =
                (format!("{}-{round}", vm.name), [0, 1].map(|n| noise(2 * round + n, 4096)));
            let begin =
                json!({ "id": id, "attachment": vm.name, "to": hosts[1], "hold_writes": false });
            let destination = self.call("migrations", begin).exports[&vm.name].clone();
            self.io(&source, |disk| disk.write(0, &before));
            if round % 3 == 2 {
                self.call(&format!("migrations/{id}/abort"), json!({}));
                self.io(&source, |disk| disk.write(4096, &after));
            } else {
                // The first write is the switch.
                self.io(&destination, |disk| disk.write(4096, &after));
                assert!(Client::connect(&source).and_then(|mut it| it.write(0, &after)).is_err());
                self.call(&format!("migrations/{id}/finish"), json!({}));
                source = destination;
                hosts.reverse();
            }
            assert!(
                self.io(&source, |disk| disk.read(0, 8192)) == [before, after].concat(),
                "{id}"
            );
            moves.fetch_add(1, Relaxed);
        }
        self.longest_stall
    }

    /// Each try goes to the next controller, as a load balancer would send it.
    fn call(&mut self, path: &str, body: Value) -> Migration {
        let mut answer = None;
        wait_until(&format!("{path} was answered"), || {
            self.calls += 1;
            let api = &self.apis[self.calls % self.apis.len()];
            let answer = answer.insert(api.send("POST", path, &body.to_string()));
            answer.status != 0 && answer.body["retryable"] != true
        });
        answer.unwrap().ok()
    }

    /// Like QEMU, it waits for an agent that is restarting, and asks again.
    fn io<T>(&mut self, uri: &str, request: impl Fn(&mut Client) -> Result<T, Error>) -> T {
        let (began, mut result) = (Instant::now(), None);
        wait_until(&format!("{uri} answered"), || {
            result = Client::connect(uri).ok().map(|mut disk| request(&mut disk));
            !matches!(result, None | Some(Err(Error::Closed)))
        });
        self.longest_stall = self.longest_stall.max(began.elapsed());
        result.unwrap().unwrap_or_else(|error| panic!("{uri}: {error}"))
    }
}

#[test]
fn every_member_of_the_latest_release_rolls_forward_and_back_under_load() {
    roll_under_load(LAST);
}

#[test]
fn so_does_every_member_of_the_oldest_release_that_is_served() {
    roll_under_load(SERVED);
}

fn roll_under_load(from: u8) {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(from, folder.path(), &etcd, "--hosts 2");
    let api = &site.cluster.api;
    let vm = |name: &str, host| api.vm(name, host, &[name], GIB);
    let settled = [vm("a", "h1"), vm("b", "h2"), vm("c", "h1"), vm("d", "h2")];
    let loads = settled.each_ref().map(|vm| Load::start(&vm.exports[&vm.name]));
    let (nomads, stop) = ([vm("x", "h1"), vm("y", "h1")], AtomicBool::new(false));
    let moves = [(); 2].map(|()| AtomicU64::new(0));

    let (archive, stalls) = thread::scope(|scope| {
        let stopping = scopeguard::guard((), |()| stop.store(true, Relaxed));
        let threads = [0, 1].map(|at| {
            let nomad = Nomad { apis: &site.apis, calls: at, longest_stall: Duration::ZERO };
            let (vm, moves, stop) = (&nomads[at], &moves[at], &stop);
            scope.spawn(move || nomad.run(vm, moves, stop))
        });
        let progress = || {
            loads.iter().for_each(|load| load.wait_for_writes(20));
            for (moves, thread) in moves.iter().zip(&threads) {
                let goal = moves.load(Relaxed) + 2;
                wait_until("each VM had moved", || {
                    assert!(!thread.is_finished(), "a migrating VM has failed");
                    moves.load(Relaxed) >= goal
                });
            }
        };
        let archive = upgrade(&site, progress);
        drop(stopping);
        (archive, threads.map(|thread| thread.join().unwrap()))
    });
    let written = loads.map(Load::stop);
    settled.iter().zip(&written).for_each(|(vm, it)| it.assert_on(&vm.exports[&vm.name]));
    let longest = written.iter().map(|it| it.longest_stall).chain(stalls).max().unwrap();
    println!("the longest stall was {longest:?}, through {moves:?} migrations");
    assert!(longest <= STALL_MAX, "a request took {longest:?}");

    refuse_rollback(&site);
    assert_archived(&site, &archive);
    settled.iter().zip(&written).for_each(|(vm, it)| it.assert_on(&vm.exports[&vm.name]));
}

/// Returns the export of a volume that the new build wrote in the old version.
fn upgrade(site: &Site, progress: impl Fn()) -> String {
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    let all =
        |build| cluster.processes().iter().map(|it| (it.name().into(), Some(build))).collect();
    let roll = |build: u8, names: &str| {
        site.install(build);
        for name in names.split(' ') {
            site.restart(cluster.process(name));
            progress();
        }
    };
    let finalise = || site.baton(&format!("upgrade finalise {NEW}"));
    let holds_by_default = |id: &str| {
        let body = json!({ "id": id, "attachment": "archive", "to": "h2" });
        let holds = api.post("migrations", body).ok::<Value>()["hold_writes"] == true;
        api.step(id, "abort").ok::<Migration>();
        holds
    };
    site.assert_builds(site.old, &all(site.old));

    roll(NEW, "c1 c2 c3 n1 n2 n3 h1");
    let mut builds: BTreeMap<_, _> = all(NEW);
    builds.insert("h2".into(), Some(site.old));
    site.assert_builds(site.old, &builds);
    assert!(site.baton("status").stdout.contains("has yet to reach host h2"));
    finalise().failed(4, "unknown to host h2");
    roll(NEW, "h2");
    cluster.process("c3").kill().unwrap();
    finalise().failed(4, "what control c3 would run is unknown");
    cluster.revive("c3");
    site.assert_builds(site.old, &all(NEW));

    // The old build must read all that the new one writes meanwhile.
    let archive = api.vm("archive", "h1", &["archive"], GIB).exports["archive"].clone();
    Client::connect(&archive).unwrap().write(0, &noise(1, 1 << 20)).unwrap();
    api.snapshot("archived", &["archive"]);
    assert!(holds_by_default("early"));
    roll(site.old, "n2 h1 c2 n1 c1 h2 n3 c3");
    site.assert_builds(site.old, &all(site.old));
    for uri in [&archive, &api.export("archived", "h2", None)["archive"]] {
        assert!(Client::connect(uri).unwrap().read(0, 1 << 20).unwrap() == noise(1, 1 << 20));
    }

    roll(NEW, "h2 h1 n3 n2 n1 c3 c2 c1");
    site.assert_builds(site.old, &all(NEW));
    assert!(site.baton("upgrade finalise").ok().contains(&format!("is at version {NEW}")));
    site.assert_builds(NEW, &all(NEW));
    for process in cluster.processes() {
        let metrics = fetch(&process.url("/metrics")).unwrap();
        assert!(metrics.contains(&format!("baton_cluster_version {NEW}\n")), "{metrics}");
        assert!(metrics.contains(concat!(env!("CARGO_PKG_VERSION"), "\"} 1\n")), "{metrics}");
    }
    progress();
    assert!(holds_by_default("late"));
    assert_archived(site, &archive);
    progress();
    archive
}

/// Stops everything, tries the old build in each role, and starts the new one again.
fn refuse_rollback(site: &Site) {
    let cluster = &site.cluster;
    let (processes, no_way_back) = (cluster.processes(), format!("version {NEW}, and this build"));
    let [controller, node, host] = ["c1", "n1", "h2"].map(|name| cluster.process(name));
    let without_label = |process: &Process, attempt: &dyn Fn()| {
        let label = process.entry().data.join("baton.toml");
        let text = fs::read(&label).unwrap();
        fs::remove_file(&label).unwrap();
        attempt();
        fs::write(&label, text).unwrap();
    };
    for process in [controller, node, host] {
        process.kill().unwrap();
        site.assert_refuses(process, &no_way_back);
    }
    // Each has a second line of defence: the catalog, the drives, and the other members.
    without_label(controller, &|| site.assert_refuses(controller, "the catalog is at version"));
    without_label(node, &|| site.assert_refuses(node, "/drive was left untouched: it has format"));
    without_label(host, &|| {
        site.install(site.old);
        host.start().unwrap();
        wait_until("the host was turned away", || host.log_tail().contains(&no_way_back));
        host.kill().unwrap();
    });

    site.install(NEW);
    processes.iter().for_each(|process| _ = process.kill());
    cluster.launch().unwrap();
}

fn assert_archived(site: &Site, uri: &str) {
    let (api, mut disk) = (&site.cluster.api, Client::connect(uri).unwrap());
    assert!(disk.read(0, 1 << 20).unwrap() == noise(1, 1 << 20));
    assert_eq!(api.get("volumes/archive").ok::<Volume>().owner.as_deref(), Some("h1"));
}

/// Their drives are elsewhere, and have room.
#[test]
fn finalising_stops_no_writes_on_nodes_whose_system_disks_are_full() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let disks = ["n1", "n2"].map(|name| (name, SmallFileSystem::new(1 << 20)));
    let site = Site::start(folder.path(), &etcd);
    let cluster = &site.cluster;
    site.install(NEW);
    for process in cluster.processes() {
        process.stop().unwrap();
        if let Some((_, disk)) = disks.iter().find(|(name, _)| *name == process.name()) {
            crate::tight_pools::configure(process, |config| {
                config.drives = config.drive_paths();
                let files = fs::read_dir(&config.data).unwrap().map(|it| it.unwrap());
                for file in files.filter(|it| it.path().is_file() && it.file_name() != "ballast") {
                    fs::copy(file.path(), disk.0.path().join(file.file_name())).unwrap();
                }
                config.data = disk.0.path().into();
            });
        }
        cluster.revive(process.name());
    }
    let all = cluster.processes().iter().map(|it| (it.name().into(), Some(NEW)));
    site.assert_builds(LAST, &all.collect());
    let mut disk = crate::tight_pools::disk(cluster, "disk", GIB);
    for (_, disk) in &disks {
        fs::write(disk.0.path().join("filler"), noise(1, 1 << 20)).unwrap_err();
    }
    disk.write(0, &[7; 4096]).unwrap();

    site.baton(&format!("upgrade finalise {NEW}")).ok();
    let (answer, answers) = std::sync::mpsc::channel();
    thread::spawn(move || while answer.send(disk.write(0, &[8; 4096]).is_ok()).is_ok() {});
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(10) {
        let answer = answers.recv_timeout(Duration::from_secs(10));
        assert!(answer == Ok(true), "no write was answered for 10 s");
    }
}

/// Restarts every member on the new build, after `prepare` has had its way with each.
fn roll_all(site: &Site, prepare: impl Fn(&Process)) {
    site.install(NEW);
    for process in site.cluster.processes() {
        process.stop().unwrap();
        prepare(process);
        site.cluster.revive(process.name());
    }
    site.assert_builds(LAST, &everyone_on(site, NEW));
}

fn everyone_on(site: &Site, build: u8) -> BTreeMap<String, Option<u8>> {
    site.cluster.processes().iter().map(|it| (it.name().into(), Some(build))).collect()
}

#[test]
fn finalising_cuts_off_neither_a_node_with_a_hung_drive_nor_a_controller_with_a_full_disk() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let run = |words: &str| Ran::from(Command::new("sh").args(["-c", words]).current_dir(&folder));
    run("truncate -s 300M image && mkfs.ext4 -q image && mkdir frozen").ok();
    run("mount -o loop image frozen").ok();
    let _unmount = scopeguard::guard((), |()| drop(run("umount --lazy frozen")));
    let (site, small) = (Site::start(folder.path(), &etcd), SmallFileSystem::new(1 << 20));
    let cluster = &site.cluster;
    roll_all(&site, |process| match process.name() {
        "n1" => crate::tight_pools::configure(process, |config| {
            config.drives = [config.drive_paths(), vec![folder.path().join("frozen")]].concat();
        }),
        "c2" => {
            let data = process.entry().data;
            fs::remove_dir_all(&data).unwrap();
            std::os::unix::fs::symlink(small.0.path(), data).unwrap();
        }
        _ => {}
    });
    let mut disk = crate::tight_pools::disk(cluster, "disk", GIB);
    fs::write(small.0.path().join("filler"), noise(1, 1 << 20)).unwrap_err();
    run("fsfreeze -f frozen").ok();
    let _thaw = scopeguard::guard((), |()| drop(run("fsfreeze -u frozen")));

    cluster.api.post("upgrade/finalise", json!({ "version": NEW })).ok::<Versions>();
    site.assert_builds(NEW, &everyone_on(&site, NEW));
    disk.write(0, &[7; 4096]).unwrap();
}

/// The labels are put back as they were, as if none of them could be written.
#[test]
fn a_node_that_has_missed_its_labels_goes_by_its_log_and_a_host_that_is_ahead_is_served() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::start(folder.path(), &etcd);
    let (cluster, node) = (&site.cluster, site.cluster.process("n1"));
    roll_all(&site, |_| {});
    let relabel = |process: &Process, from, to| {
        let path = process.entry().data.join("baton.toml");
        let [from, to] = [from, to].map(|it: u8| format!("format = {it}"));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(&from, &to)).unwrap();
    };
    let host = cluster.process("h1");
    host.stop().unwrap();
    relabel(host, LAST, NEW);
    cluster.revive("h1");
    let mut disk = crate::tight_pools::disk(cluster, "disk", GIB);
    disk.write(0, &[7; 4096]).unwrap();
    assert_eq!(cluster.api.get("upgrade").ok::<Versions>().cluster, LAST);

    let drive = node.entry().data.join("drive/homes-0");
    let drive = fs::File::options().read(true).write(true).open(drive).unwrap();
    let mut header = vec![0; 4 << 20];
    drive.read_exact_at(&mut header, 0).unwrap();
    let blocks = (0..).step_by(4096).zip(header.chunks(4096));
    let labels: Vec<_> = blocks.filter(|it| it.1.windows(8).any(|it| it == b"BatonLog")).collect();
    assert_eq!(labels.len(), 2);
    site.baton(&format!("upgrade finalise {NEW}")).ok();
    disk.write(0, &[8; 4096]).unwrap();
    cluster.api.wait_healthy("disk");
    node.stop().unwrap();
    cluster.processes().iter().for_each(|process| _ = process.kill());
    relabel(node, NEW, LAST);
    labels.iter().for_each(|(at, block)| drive.write_all_at(block, *at).unwrap());

    site.assert_refuses(node, &format!("its log has version {NEW}"));
    node.start().unwrap();
    let mut metrics = None;
    wait_until("the node had started", || metrics.insert(fetch(&node.url("/metrics"))).is_some());
    assert!(metrics.flatten().unwrap().contains(&format!("baton_cluster_version {NEW}\n")));
}
