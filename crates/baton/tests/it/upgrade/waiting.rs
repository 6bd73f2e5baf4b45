//! This build beside a cluster whose version it no longer serves.

use baton_local::http;

use super::standbys::Pair;
use super::*;
use crate::control_edges::{first_byte, kill, revive, status, write};
use crate::harness::PATIENCE;

const CONTROLLERS: [&str; 3] = ["c1", "c2", "c3"];
const MEMBERS: [&str; 8] = ["c1", "c2", "c3", "n1", "n2", "n3", "h1", "h2"];

/// With a VM on h1, whose first byte is 1.
fn site_at(version: u8, folder: &Path, etcd: &Etcd) -> (Site, String) {
    let site = Site::founded_at(version, folder, etcd, "--hosts 2");
    let uri = site.cluster.api.vm("vm", "h1", &["disk"], GIB).exports["disk"].clone();
    write(&uri, 1);
    site.cluster.api.wait_healthy("disk");
    (site, uri)
}

fn all_but(name: &str) -> Vec<&'static str> {
    MEMBERS.into_iter().filter(|it| *it != name).collect()
}

#[track_caller]
fn wait_until_it_says(process: &Process, words: &str) {
    wait_until(&format!("{} said {words:?}", process.name()), || {
        let answer = http::send(http::request("GET", &process.url("/ready"), PATIENCE));
        answer.is_ok_and(|(status, body)| status == 503 && body.contains(words))
            && fs::read_to_string(process.log()).unwrap().contains(words)
    });
}

fn label(process: &Process) -> PathBuf {
    process.entry().data.join("baton.toml")
}

fn relabel(process: &Process, version: u8) {
    let mut table: toml::Table = fs::read_to_string(label(process)).unwrap().parse().unwrap();
    table.insert("format".into(), version.into());
    fs::write(label(process), table.to_string()).unwrap();
}

fn set_catalogs_version(etcd: &Etcd, version: u8) {
    let keys = etcd.control("get --prefix baton/ --keys-only");
    let key = keys.lines().find(|key| key.ends_with("/format/")).unwrap();
    etcd.control(&format!("put {key} {version}"));
}

/// W231 and W329 too, which need this build to serve beside such a member.
#[test]
fn one_old_member_keeps_the_others_waiting_and_the_old_release_can_be_put_back() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let (site, uri) = site_at(19, folder.path(), &etcd);
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    site.kill_all();
    for (old, build) in [("h2", 19), ("n3", SERVED), ("c3", 19)] {
        let stored = || {
            let members = all_but(old).into_iter().map(|it| cluster.process(it));
            let folders = members.filter(|it| it.role() != Role::Control);
            let rows = (old != "c3").then(|| etcd.control("get --prefix baton/"));
            (Vec::from_iter(folders.map(|it| files_in(&it.entry().data))), rows)
        };
        let before = stored();
        site.start_on(build, &[old]);
        site.start_on(NEW, &all_but(old));
        let why = format!("an older build runs on {} {old}.", cluster.process(old).role());
        wait_until_it_says(cluster.process("c1"), &why);
        for name in ["n1", "h1"] {
            wait_until_it_says(cluster.process(name), "this member's data is at version 19");
        }
        assert!(cluster.baton("status").stdout.contains(&why));
        cluster.baton(&format!("upgrade finalise --without {old}")).failed(4, &why);
        assert_eq!(api.send("GET", "volumes/disk", "").status, 503);
        assert!(Client::connect(&uri).is_err(), "an agent that waits has no export");
        site.kill_all();
        assert!(stored() == before, "something was written beside the old {old}");
    }

    site.install(19);
    cluster.launch().unwrap();
    site.assert_builds(19, &everyone_on(&site, 19));
    assert_eq!(first_byte(&uri), 1);
}

/// The cluster runs the last release, which would follow a member that spoke a later version.
#[test]
fn an_emptied_node_host_or_catalog_takes_no_cluster_past_its_version() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let (site, uri) = site_at(19, folder.path(), &etcd);
    let cluster = &site.cluster;
    site.kill_all();
    site.install(SERVED);
    cluster.launch().unwrap();
    let empty_and_visit = |names: &[&str], until: &dyn Fn()| {
        names.iter().for_each(|name| cluster.process(name).empty_data().unwrap());
        site.start_on(NEW, names);
        until();
        kill(cluster, names);
        assert!(names.iter().all(|name| !label(cluster.process(name)).exists()));
        site.install(SERVED);
        revive(cluster, names);
    };

    kill(cluster, &["n3", "h2"]);
    empty_and_visit(&["n3", "h2"], &|| {
        wait_until_it_says(cluster.process("n3"), "since this member is empty");
        for process in ["n3", "h2"].map(|it| cluster.process(it)) {
            wait_until("it was refused", || process.log_tail().contains("the other end refused"));
        }
    });
    cluster.api.wait_healthy("disk");

    kill(cluster, &CONTROLLERS);
    etcd.control("del --prefix baton/");
    empty_and_visit(&CONTROLLERS, &|| {
        wait_until_it_says(cluster.process("c1"), "the catalog is empty");
        wait_until("the nodes had dialled", || {
            let shown = cluster.baton("upgrade status").stdout;
            ["n1", "n2", "n3"].iter().all(|node| shown.contains(node))
        });
        assert_eq!(etcd.control("get --prefix baton/"), "");
    });
    crate::half_done::rebuild(cluster);
    site.assert_builds(19, &everyone_on(&site, SERVED));
    assert_eq!(first_byte(&uri), 1);
}

#[test]
fn a_catalog_that_is_old_is_left_to_the_old_release() {
    let pair = Pair::at_version_19();
    let (cluster, controller) = (&pair.second, pair.second.process("c1"));
    let (file, copy) = (controller.entry().data.join("catalog.redb"), pair.folder.path().join("c"));
    kill(cluster, &["c1"]);
    fs::copy(&file, &copy).unwrap();
    cluster.revive("c1");
    cluster.api.vm("later", "h1", &["later"], GIB);
    pair.stop_and_install();
    fs::copy(&copy, &file).unwrap();
    cluster.processes().iter().for_each(|it| it.start().unwrap());
    wait_until_it_says(controller, "the catalog is old");
    cluster.baton("upgrade finalise --without h1").failed(4, "Put the old release back");
    assert_eq!(cluster.api.get("upgrade").ok::<Versions>().cluster, 19);
}

/// Each round begins with what a crash after one more step would leave.
#[test]
fn the_upgrade_goes_on_after_a_kill_at_each_step() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let (site, uri) = site_at(OLD, folder.path(), &etcd);
    let cluster = &site.cluster;
    let has_risen = |name| {
        let text = fs::read_to_string(label(cluster.process(name))).unwrap();
        text.contains(&format!("format = {SERVED}"))
    };
    site.kill_all();
    site.start_on(NEW, &all_but("n3"));
    wait_until_it_says(cluster.process("c1"), "nothing is heard from node n3.");
    site.kill_all();

    // The version is committed, and nobody has it in a label.
    set_catalogs_version(&etcd, SERVED);
    site.start_on(NEW, &["c1"]);
    wait_until("the controller had it", || has_risen("c1"));
    site.kill_all();

    // One node has it in its folder and not on its drive. No controller runs.
    relabel(cluster.process("n1"), SERVED);
    site.start_on(NEW, &["n1", "n2"]);
    wait_until("the other had heard it from that one", || has_risen("n2"));
    site.kill_all();

    // The controllers have begun to found the roster.
    site.start_on(NEW, &MEMBERS);
    wait_until("the last node had it", || has_risen("n3"));
    site.upgrade_at_once();
    site.assert_builds(SERVED, &everyone_on(&site, NEW));
    assert_eq!(first_byte(&uri), 1);
    write(&uri, 2);
    cluster.api.wait_healthy("disk");

    // The catalog and the controllers' disks go back, and the nodes outrank them.
    kill(cluster, &CONTROLLERS);
    set_catalogs_version(&etcd, OLD);
    CONTROLLERS.iter().for_each(|name| relabel(cluster.process(name), OLD));
    revive(cluster, &CONTROLLERS);
    site.assert_builds(SERVED, &everyone_on(&site, NEW));
    assert_eq!((first_byte(&uri), status(&cluster.api).volumes), (2, 1));
}

#[test]
fn a_dead_node_is_passed_over_and_follows_on_any_build_that_knows_the_version() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let (site, uri) = site_at(19, folder.path(), &etcd);
    let (cluster, node) = (&site.cluster, site.cluster.process("n3"));
    site.kill_all();
    site.start_on(NEW, &all_but("n3"));
    wait_until_it_says(cluster.process("c1"), "nothing is heard from node n3.");
    cluster.baton("upgrade finalise").failed(4, "--without NAME");
    cluster.baton("upgrade finalise --without n9").failed(3, "n9");
    let said = cluster.baton("upgrade finalise --without n3").ok();
    assert!(said.contains(&format!("at version {SERVED}.")), "{said}");
    write(&uri, 2);

    site.start_on(19, &["n3"]);
    wait_until("it was refused", || node.log_tail().contains(&format!("version {SERVED}, and")));
    node.kill().unwrap();
    site.install(SERVED);
    cluster.revive("n3");
    cluster.api.wait_healthy("disk");

    node.kill().unwrap();
    wait_until("it was finalised", || {
        cluster.baton("upgrade finalise --without n3").code == Some(0)
    });
    site.install(NEW);
    cluster.revive("n3");
    site.assert_builds(NEW, &everyone_on(&site, NEW));
    kill(cluster, &["n1"]);
    assert_eq!(first_byte(&uri), 2);
}

/// W942.
#[test]
fn a_refused_call_passes_no_node_over_so_its_repeat_goes_no_further() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let (site, _) = site_at(19, folder.path(), &etcd);
    let (cluster, control) = (&site.cluster, site.cluster.process("c1"));
    site.kill_all();
    site.start_on(NEW, &Vec::from_iter(all_but("n3").into_iter().filter(|it| *it != "n2")));
    wait_until_it_says(control, "nothing is heard from");
    cluster.baton("upgrade finalise --without n3").failed(4, "n2");
    site.start_on(NEW, &["n2"]);
    wait_until_it_says(control, "nothing is heard from node n3.");
    let said = cluster.baton("upgrade finalise --without n3").ok();
    assert!(said.contains(&format!("at version {SERVED}.")), "{said}");
}

#[test]
fn a_host_that_is_off_is_waited_for_a_while_and_follows_when_it_returns() {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let (site, uri) = site_at(19, folder.path(), &etcd);
    let (cluster, began) = (&site.cluster, Instant::now());
    site.kill_all();
    site.start_on(NEW, &all_but("h1"));
    wait_until_it_says(cluster.process("c1"), "an older build may still dial from host h1");
    cluster.process("c1").wait_ready(PATIENCE).unwrap();
    assert!(began.elapsed() >= Duration::from_secs(10));
    cluster.revive("h1");
    assert_eq!(first_byte(&uri), 1);
}

#[test]
fn the_package_is_not_installed_over_a_member_that_runs_at_such_a_version() {
    let root = temporary_folder();
    let (configs, data) = (root.path().join("etc/baton"), root.path().join("srv/a node"));
    [&configs, &data].iter().for_each(|it| fs::create_dir_all(it).unwrap());
    fs::write(configs.join("node.toml"), "name = 'n1'\ndata = \"/srv/a node\"  # here\n").unwrap();
    let install = |version: u8| {
        fs::write(data.join("baton.toml"), format!("format = {version}\nedition = 1\n")).unwrap();
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/debian/preinst");
        Ran::from(Command::new(script).arg("upgrade").env("DPKG_ROOT", root.path()))
    };
    install(19).ok();
    let running = fs::File::open(&data).unwrap();
    running.lock().unwrap();
    install(SERVED).ok();
    install(19).failed(1, "stop every member");
}
