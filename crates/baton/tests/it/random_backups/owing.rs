//! Stories of what the default schedule owes. A VM's disks come and go, its name passes on, and the catalog
//! is rebuilt, all while no worker runs. Once one has, every detached volume's last write must be in a
//! backup that pruning has kept.

use std::collections::BTreeMap;

use baton_api::{Attachment, BackupJob, Page, VolumeHealth};
use baton_nbd_client::Client;
use jiff::{SignedDuration, Timestamp};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::program;
use super::site::{Site, VM};
use crate::control_edges::{kill, revive};
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{Background, Ran, temporary_folder, wait_until};

type Step = fn(&mut Owing);

const STEPS: [(Step, u32); 8] = [
    (Owing::plug_in_a_new_disk, 5),
    (Owing::plug_in_a_former_disk, 2),
    (Owing::unplug, 3),
    (Owing::stop, 4),
    (Owing::lose_a_disk, 2),
    (Owing::salvage, 1),
    (Owing::rebuild, 2),
    (Owing::run_a_worker, 1),
];

pub struct Owing {
    site: Site,
    folder: TempDir,
    rng: Pcg64,
    /// Each volume whose last VM has the story's name.
    disks: BTreeMap<String, Disk>,
    writes: u8,
}

struct Disk {
    is_attached: bool,
    /// `None` once a salvage may have lost it.
    last_write: Option<u8>,
}

impl Owing {
    pub fn tell(seed: u64, steps: usize) {
        eprintln!("seed {seed}");
        let (site, rng) = (Site::start(&[]), Pcg64::seed_from_u64(seed));
        let mut this =
            Self { site, folder: temporary_folder(), rng, disks: BTreeMap::new(), writes: 0 };
        this.run("backup schedule --all --every 520w --keep-last 1");
        this.plug_in_a_new_disk();
        for _ in 0..steps {
            STEPS.choose_weighted(&mut this.rng, |it| it.1).unwrap().0(&mut this);
        }
        this.run_a_worker();
    }

    fn command(&self, words: &str) -> std::process::Command {
        let mut command = Background::command(&format!("{} {words}", program().display()));
        command.env("BATON_API", self.site.cluster.api());
        command.env("BATON_TOKEN", self.site.cluster.token());
        command.env("BATON_REPOSITORY", self.folder.path().join("repository"));
        command
    }

    fn run(&self, words: &str) -> String {
        eprintln!("{words}");
        Ran::from(&mut self.command(words)).ok()
    }

    fn names(&self, is_attached: bool) -> Vec<String> {
        let disks = self.disks.iter().filter(|(_, it)| it.is_attached == is_attached);
        disks.map(|(name, _)| name.clone()).collect()
    }

    fn a_former_disk(&mut self) -> Option<String> {
        self.names(false).into_iter().choose(&mut self.rng)
    }

    /// If none runs, this starts a new VM of the same name.
    fn plug_in_a_new_disk(&mut self) {
        let name = format!("disk{}", self.writes);
        self.site.create(&name, 1);
        self.plug_in(name);
    }

    fn plug_in_a_former_disk(&mut self) {
        self.a_former_disk().into_iter().for_each(|name| self.plug_in(name));
    }

    fn plug_in(&mut self, name: String) {
        match self.names(true).is_empty() {
            true => self.run(&format!("attachment create {VM} --host h2 {name}")),
            false => self.run(&format!("attachment add-disk {VM} {name}")),
        };
        self.disks.insert(name, Disk { is_attached: true, last_write: None });
        self.write();
    }

    fn write(&mut self) {
        self.writes += 1;
        let vm: Attachment = self.site.api().get(&format!("attachments/{VM}")).ok();
        for (name, uri) in vm.exports {
            Client::connect(&uri).unwrap().write(0, &[self.writes; 4096]).unwrap();
            self.disks.get_mut(&name).unwrap().last_write = Some(self.writes);
        }
    }

    fn unplug(&mut self) {
        let vm = self.site.api().get(&format!("attachments/{VM}"));
        let volumes = if vm.status == 404 { Vec::new() } else { vm.ok::<Attachment>().volumes };
        // The first stays until the VM stops.
        if let Some(name) = volumes.into_iter().skip(1).choose(&mut self.rng) {
            self.write();
            self.run(&format!("attachment remove-disk {VM} {name}"));
            self.disks.get_mut(&name).unwrap().is_attached = false;
        }
    }

    fn stop(&mut self) {
        if !self.names(true).is_empty() {
            self.write();
            self.run(&format!("attachment delete {VM}"));
            self.disks.values_mut().for_each(|it| it.is_attached = false);
        }
    }

    fn lose_a_disk(&mut self) {
        let Some(name) = self.a_former_disk() else { return };
        self.disks.remove(&name);
        match self.rng.random() {
            true => self.run(&format!("volume delete {name}")),
            false => self.run(&format!("attachment create with-{name} --host h2 {name}")),
        };
    }

    fn salvage(&mut self) {
        let Some(name) = self.a_former_disk() else { return };
        let is_healthy = || self.site.api().volume(&name).health == VolumeHealth::Healthy;
        wait_until("it had its copies", is_healthy);
        kill(&self.site.cluster, &["n1", "n2"]);
        self.run(&format!("volume salvage {name} --accept-data-loss"));
        revive(&self.site.cluster, &["n1", "n2"]);
        wait_until("it was placed", is_healthy);
        self.disks.get_mut(&name).unwrap().last_write = None;
    }

    fn rebuild(&mut self) {
        eprintln!("the catalog is rebuilt");
        lose_catalog(&self.site.cluster);
        rebuild(&self.site.cluster);
    }

    fn run_a_worker(&mut self) {
        let worker = Background::spawn(&mut self.command("backup serve --host h1"));
        let tomorrow = Timestamp::now() + SignedDuration::from_hours(24);
        let is_idle = |job: &BackupJob| {
            job.worker.is_none()
                && !job.stopped
                && job.next.parse::<Timestamp>().unwrap() > tomorrow
        };
        wait_until("no backup was due", || {
            self.site.api().get("backup-jobs").ok::<Page<BackupJob>>().items.iter().all(is_idle)
        });
        worker.end_with(Signal::TERM);
        if !self.disks.is_empty() {
            self.check();
        }
    }

    fn check(&self) {
        let listed = Ran::from(&mut self.command(&format!("backup list {VM} --json"))).stdout;
        let listed: Vec<Value> = serde_json::from_str(&listed).unwrap_or_default();
        let has = |backup: &Value, name: &str| {
            backup["disks"].as_array().unwrap().iter().any(|it| it["volume"] == name)
        };
        for (name, disk) in &self.disks {
            if disk.is_attached {
                assert!(listed.last().is_some_and(|it| has(it, name)), "the newest lacks {name}");
                continue;
            }
            let last = listed.iter().rfind(|it| has(it, name));
            let id =
                last.unwrap_or_else(|| panic!("{name} is in no backup"))["id"].as_str().unwrap();
            self.run(&format!("backup restore {VM} {id} --only {name} --prefix r- --host h1"));
            // No schedule covers an export's attachment.
            let (reader, copy) = ("unfinished-export-0000000000000000", format!("r-{name}"));
            let new = json!({ "name": reader, "host": "h1", "volumes": [copy] });
            let exports = self.site.api().post("attachments", new).ok::<Attachment>().exports;
            let found = Client::connect(&exports[&copy]).unwrap().read(0, 4096).unwrap()[0];
            let is_last = disk.last_write.is_none_or(|it| it == found);
            assert!(is_last, "the last write to {name} is in no backup");
            self.site.api().delete(&format!("attachments/{reader}")).ok::<Value>();
            self.site.api().delete(&format!("volumes/{copy}")).ok::<Value>();
        }
    }
}
