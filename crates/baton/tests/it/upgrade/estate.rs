//! What an old release leaves half done, or stores by rules of its own, comes through an upgrade.

use baton_api::MigrationState;

use super::*;
use crate::failure_domains::delay_disk;
use crate::harness::{MIB, PATIENCE};

const IMAGE_BYTES: usize = 24 * MIB as usize;
const MEMBERS: [&str; 8] = ["c1", "c2", "c3", "n1", "n2", "n3", "h1", "h2"];

/// Each volume is the one disk of a VM of the same name.
struct Estate<'a> {
    site: &'a Site,
    /// What each volume must begin with.
    contents: BTreeMap<String, Vec<u8>>,
}

impl Estate<'_> {
    fn api(&self) -> &Api {
        &self.site.cluster.api
    }

    fn attach(&self, name: &str) -> String {
        let body = json!({ "name": name, "host": "h1", "volumes": [name] });
        self.api().post("attachments", body).ok::<Attachment>().exports[name].clone()
    }

    fn export(&self, name: &str) -> String {
        self.api().get(&format!("attachments/{name}")).ok::<Attachment>().exports[name].clone()
    }

    fn add(&mut self, name: &str, bytes: usize) {
        let data = noise(self.contents.len() as u64, bytes);
        let export = &self.api().vm(name, "h1", &[name], GIB).exports[name];
        Client::connect(export).unwrap().write(0, &data).unwrap();
        self.api().wait_healthy(name);
        self.contents.insert(name.into(), data);
    }

    fn detach(&self, name: &str) {
        assert_eq!(self.api().delete(&format!("attachments/{name}")).status, 204);
    }

    /// The two nodes that return have copies from before the salvage.
    fn add_salvaged_volume(&mut self) {
        let cluster = &self.site.cluster;
        self.add("salvaged", MIB as usize);
        self.detach("salvaged");
        self.api().wait_healthy("salvaged");
        ["n2", "n3"].into_iter().for_each(|node| cluster.process(node).kill().unwrap());
        let body = json!({ "node": "n1", "accept_data_loss": true });
        wait_until("the salvage was accepted", || {
            self.api().post("volumes/salvaged/salvage", body.clone()).status == 200
        });
        ["n2", "n3"].into_iter().for_each(|node| cluster.revive(node));
        self.api().wait_healthy("salvaged");
        self.attach("salvaged");
        self.overwrite("salvaged", 1);
    }

    fn add_open_migration(&mut self, name: &str, hold_writes: bool) {
        self.add(name, MIB as usize);
        let body =
            json!({ "id": name, "attachment": name, "to": "h2", "hold_writes": hold_writes });
        self.api().post("migrations", body).ok::<Migration>();
    }

    /// Runs `step` while n2, whose disk is slow, has filled only a part of a new clone.
    fn while_a_clone_fills(&mut self, name: &str, step: impl FnOnce()) {
        let cluster = &self.site.cluster;
        delay_disk(cluster, "n2", 300);
        self.api().clone_of("golden", "image", name);
        self.attach(name);
        assert!(self.api().volume(name).filling);
        step();
        delay_disk(cluster, "n2", 0);
        self.contents.insert(name.into(), noise(0, IMAGE_BYTES));
    }

    fn overwrite(&mut self, name: &str, byte: u8) {
        Client::connect(&self.export(name)).unwrap().write(4096, &[byte; 4096]).unwrap();
        self.contents.get_mut(name).unwrap()[4096..8192].fill(byte);
    }

    /// Reads every volume back, and then changes it for the next time.
    fn assert_whole(&mut self, next: u8) {
        for (name, expected) in self.contents.clone() {
            let mut disk = Client::connect(&self.export(&name)).unwrap();
            assert!(disk.read(0, expected.len() as u32).unwrap() == expected, "{name} differs");
            self.overwrite(&name, next);
        }
        self.api().get("volumes/deleted").refused(404, "deleted");
        self.assert_revoked_host_is_shut_out();
    }

    fn assert_revoked_host_is_shut_out(&self) {
        let host = self.site.cluster.process("h3");
        let refusals = || fs::read_to_string(host.log()).unwrap().matches("revoked").count();
        let before = refusals();
        host.start().unwrap();
        wait_until("the revoked host was turned away", || refusals() > before);
        _ = host.kill();
    }
}

#[test]
fn what_the_first_release_left_outlasts_an_upgrade_a_rollback_and_finalising() {
    leave_work_half_done_and_upgrade(OLD);
}

#[test]
fn what_the_second_release_left_outlasts_an_upgrade_a_rollback_and_finalising() {
    leave_work_half_done_and_upgrade(19);
}

/// Open migrations, a filling clone, a salvage and a revocation.
fn leave_work_half_done_and_upgrade(from: u8) {
    let (folder, etcd) = (temporary_folder(), Etcd::start());
    let site = Site::founded_at(from, folder.path(), &etcd, "--hosts 3");
    let (cluster, api) = (&site.cluster, &site.cluster.api);
    let mut estate = Estate { site: &site, contents: BTreeMap::new() };
    estate.add("image", IMAGE_BYTES);
    api.snapshot("golden", &["image"]);
    estate.add_salvaged_volume();
    estate.add_open_migration("moving", false);
    estate.add_open_migration("held", true);
    api.post("volumes", json!({ "name": "deleted", "size_bytes": GIB })).ok::<Volume>();
    assert_eq!(api.delete("volumes/deleted").status, 204);
    cluster.process("h3").stop().unwrap();
    site.baton("cert revoke host h3").ok();
    estate.while_a_clone_fills("first-clone", || {
        site.kill_all();
        site.start_on(NEW, &MEMBERS);
        MEMBERS.iter().for_each(|name| cluster.process(name).wait_ready(PATIENCE).unwrap());
        site.assert_builds(SERVED, &MEMBERS.map(|name| (name.into(), Some(NEW))).into());
    });
    estate.assert_whole(2);
    // That takes a leader of a few seconds, and until then n1 rightly can't be drained.
    wait_until("the salvage had let go of its remnant", || {
        cluster.baton("node can-stop n1").code == Some(0)
    });
    let busy = [("a", "h1"), ("b", "h2")].map(|(vm, host)| api.vm(vm, host, &[vm], GIB));
    let loads = busy.each_ref().map(|vm| Load::start(&vm.exports[&vm.name]));

    for (round, build) in (3..).zip([SERVED, NEW]) {
        site.install(build);
        estate.while_a_clone_fills(&format!("clone-{round}"), || {
            cluster.process("n2").kill().unwrap();
            cluster.revive("n2");
        });
        for name in estate.contents.keys().chain(busy.iter().map(|vm| &vm.name)) {
            wait_until("the clone was full", || !api.volume(name).filling);
            api.wait_healthy(name);
        }
        for name in MEMBERS {
            site.restart(cluster.process(name));
            loads.iter().for_each(|load| load.wait_for_writes(20));
        }
        site.assert_builds(SERVED, &MEMBERS.map(|name| (name.into(), Some(build))).into());
        estate.assert_whole(round);
    }
    estate.while_a_clone_fills("last-clone", || _ = site.baton("upgrade finalise").ok());
    site.assert_builds(NEW, &MEMBERS.map(|name| (name.into(), Some(NEW))).into());
    estate.assert_whole(5);

    // The nodes' own records must be enough, though an old release wrote them.
    lose_and_rebuild_catalog(&site, &etcd);
    estate.assert_whole(6);
    for name in ["moving", "held"] {
        let migration = api.get(&format!("migrations/{name}")).ok::<Migration>();
        assert_eq!((migration.state, migration.held), (MigrationState::Open, name == "held"));
        api.step(name, "finish").ok::<Migration>();
        assert_eq!(api.volume(name).owner.as_deref(), Some("h2"));
    }
    let written = loads.map(Load::stop);

    MEMBERS.iter().for_each(|name| cluster.process(name).kill().unwrap());
    MEMBERS.iter().for_each(|name| cluster.revive(name));
    estate.assert_whole(7);
    busy.iter().zip(&written).for_each(|(vm, it)| it.assert_on(&vm.exports[&vm.name]));
    estate.contents.keys().for_each(|name| api.wait_healthy(name));
}

fn lose_and_rebuild_catalog(site: &Site, etcd: &Etcd) {
    let controllers = || site.cluster.with_role(Role::Control);
    controllers().for_each(|it| it.kill().unwrap());
    etcd.control("del --prefix baton/");
    controllers().for_each(|it| it.start().unwrap());
    wait_until("the catalog was rebuilt", || {
        site.cluster.api.send("POST", "catalog/rebuild", "").status == 200
    });
}
