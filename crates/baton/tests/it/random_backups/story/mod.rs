//! The steps of a story, each of which checks what it can. A failed test prints them.

mod commands;
pub mod keeping;

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use jiff::SignedDuration;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;
use serde_json::Value;
use tempfile::TempDir;

use super::gate::Gated;
use super::judge::{Disks, State, is_one_line, summary};
use super::program;
use super::site::{Site, VM};
use crate::half_done::{lose_catalog, rebuild};
use crate::harness::{Background, Ran, temporary_folder};

/// A new volume's size, and what it grows by.
const BLOCKS: usize = 256;
const DATA: &str = "db-data";

type Step = fn(&mut Story);

/// Each with its weight by itself, and its weight while another step's command waits.
const STEPS: [(Step, u32, u32); 16] = [
    (Story::back_up, 10, 8),
    (Story::back_up_a_snapshot, 3, 1),
    (Story::restore, 7, 2),
    (Story::import, 1, 0),
    (Story::follow, 7, 2),
    (Story::promote, 4, 4),
    (Story::prune, 2, 3),
    (Story::delete_a_backup, 1, 1),
    (Story::make_a_namesake, 2, 1),
    (Story::destroy, 1, 1),
    (Story::write, 1, 2),
    (Story::change_a_disk, 2, 1),
    (Story::take_a_snapshot, 2, 0),
    (Story::use_what_is_there, 2, 5),
    (Story::set_a_clock, 3, 1),
    (Story::crash, 1, 4),
];

/// Each story leaves some troubles out, so that it gets far with the others.
#[derive(Debug)]
struct Troubles {
    namesakes: bool,
    wrong_clocks: bool,
    lost_catalogs: bool,
}

/// A backup that is being made, and what it may hold.
struct Asked {
    site: usize,
    states: Vec<State>,
    /// Or else it is of a given snapshot.
    is_of_now: bool,
}

/// How a command has ended.
struct Outcome {
    ran: Ran,
    /// Nothing has happened beside it.
    is_calm: bool,
}

pub struct Story {
    rng: Pcg64,
    troubles: Troubles,
    volumes: &'static [&'static str],
    is_encrypted: bool,
    sites: [Site; 2],
    /// It has the repository.
    folder: TempDir,
    now: u64,
    /// The VM on each cluster. It need not be running.
    live: [Option<State>; 2],
    /// When each cluster's VM last changed, came or went.
    changed: [u64; 2],
    /// The id of each cluster's standby, and the state that it was last seen at.
    applied: [Option<(Value, State)>; 2],
    /// The operators' own, by name.
    snapshots: Vec<(String, State)>,
    images: Vec<State>,
    /// All that were ever listed, by id, the first made first.
    backups: Vec<(String, State)>,
    listed: BTreeSet<String>,
    asked: Option<Asked>,
    /// The cluster on which a command waits.
    waiting: Option<usize>,
    /// A node that stays down until that command has ended.
    down: Option<(usize, &'static str)>,
    /// Something has happened that may leave the order of backups in doubt.
    is_muddled: bool,
}

impl Story {
    pub fn new(seed: u64) -> Self {
        let mut rng = Pcg64::seed_from_u64(seed);
        let [namesakes, wrong_clocks, lost_catalogs, is_encrypted] =
            [0.6, 0.5, 0.3, 0.5].map(|odds| rng.random_bool(odds));
        let troubles = Troubles { namesakes, wrong_clocks, lost_catalogs };
        let volumes: &[&str] = if seed.is_multiple_of(2) { &[VM] } else { &[VM, DATA] };
        eprintln!("seed {seed}: {volumes:?}, {troubles:?}");
        Self {
            rng,
            troubles,
            volumes,
            is_encrypted,
            sites: [(); 2].map(|()| Site::start(volumes)),
            folder: temporary_folder(),
            now: 0,
            live: Default::default(),
            changed: Default::default(),
            applied: Default::default(),
            snapshots: Vec::new(),
            images: Vec::new(),
            backups: Vec::new(),
            listed: BTreeSet::new(),
            asked: None,
            waiting: None,
            down: None,
            is_muddled: false,
        }
    }

    pub fn tell(mut self, steps: usize) {
        self.directly(0, "backup new-key key").ok();
        self.make_a_vm(0);
        self.make_a_backup(0, None, 0);
        for _ in 0..steps {
            self.step();
        }
        self.check_all();
    }

    fn check_all(&self) {
        for (id, state) in self.backups.iter().filter(|it| self.listed.contains(&it.0)) {
            assert!(self.contents(1 - state.site, id) == state.disks, "backup {id} has changed");
        }
        (0..2).for_each(|site| self.check_the_vm(site));
    }

    fn step(&mut self) {
        let weight = |it: &(Step, u32, u32)| if self.waiting.is_some() { it.2 } else { it.1 };
        STEPS.choose_weighted(&mut self.rng, weight).unwrap().0(self);
    }

    // What a tenant does.

    fn make_a_vm(&mut self, site: usize) {
        self.clear(site);
        self.volumes.iter().for_each(|it| self.sites[site].create(it, BLOCKS));
        let disks = self.volumes.iter().map(|it| (it.to_string(), vec![0; BLOCKS])).collect();
        let state = State::first(self.tick(), site, disks);
        self.say(site, &format!("makes VM {}", state.born));
        self.set_live(site, Some(state));
        self.write_on(site);
    }

    fn make_a_namesake(&mut self) {
        if self.troubles.namesakes {
            let site = self.site_that_has_a_vm(false);
            self.make_a_vm(site);
        }
    }

    fn write(&mut self) {
        let site = self.site_that_has_a_vm(true);
        self.write_on(site);
    }

    fn write_on(&mut self, site: usize) {
        let Some(mut state) = self.next_state(site) else { return };
        for (volume, blocks) in &mut state.disks {
            for number in [state.at, 0, state.at] {
                let first = self.rng.random_range(0..blocks.len());
                let range = first..blocks.len().min(first + self.rng.random_range(1..100));
                self.sites[site].write(volume, range.clone(), number);
                blocks[range].fill(number);
            }
        }
        self.say(site, &format!("writes {}", state.at));
        self.set_live(site, Some(state));
    }

    /// Grows the last, or puts an empty one in its place.
    fn change_a_disk(&mut self) {
        let site = self.site_that_has_a_vm(true);
        let Some(mut state) = self.next_state(site) else { return };
        let (volume, on) = (*self.volumes.last().unwrap(), &self.sites[site]);
        let blocks = state.disks.get_mut(volume).unwrap();
        if volume == VM || self.rng.random() {
            blocks.extend([0; BLOCKS]);
            on.grow(volume, blocks.len());
        } else {
            blocks.fill(0);
            on.stop();
            on.api().delete(&format!("volumes/{volume}")).ok::<Value>();
            on.create(volume, blocks.len());
        }
        self.say(site, &format!("changes a disk: {state:?}"));
        self.set_live(site, Some(state));
        self.check_the_vm(site);
    }

    fn take_a_snapshot(&mut self) {
        let site = self.site_that_has_a_vm(true);
        self.write_on(site);
        let Some(state) = self.live[site].clone() else { return };
        let name = format!("at-{}", state.at);
        self.sites[site].api().snapshot(&name, self.volumes);
        self.say(site, &format!("takes snapshot {name}"));
        self.snapshots.push((name, state));
    }

    fn destroy(&mut self) {
        let site = self.rng.random_range(0..2);
        self.clear(site);
    }

    /// Whatever can be cloned or booted must be whole, whichever command has made it or is making it.
    fn use_what_is_there(&mut self) {
        let site = self.site_that_has_a_vm(false);
        self.say(site, "clones and boots what is there");
        let clone = self.sites[site].read_a_clone();
        if let Some(state) = &self.live[site] {
            assert!(clone.as_ref() == Some(&state.disks[VM]), "a clone differs from {state:?}");
            return self.check_the_vm(site);
        }
        if let Some(blocks) = clone
            && self.sources(site).all(|it| it.disks[VM] != blocks)
        {
            let disks = Disks::from([(VM.into(), blocks)]);
            panic!("a clone has a disk that no VM had: {}", summary(&disks));
        }
        if let Some(disks) = self.sites[site].read("") {
            let source = self.source_of(site, &disks);
            self.adopt(
                site,
                &source.unwrap_or_else(|| panic!("a VM boots on a mix: {}", summary(&disks))),
            );
        }
    }

    // Faults.

    fn set_a_clock(&mut self) {
        if self.troubles.wrong_clocks {
            let days = *[-400, -1, 0, 0, 1, 400].choose(&mut self.rng).unwrap();
            let site = self.rng.random_range(0..2);
            self.say(site, &format!("has its clock {days} days ahead"));
            self.sites[site].clock.set(SignedDuration::from_hours(24 * days));
            self.is_muddled |= days != 0;
        }
    }

    fn crash(&mut self) {
        let site = self.waiting.unwrap_or_else(|| self.rng.random_range(0..2));
        let member = *["c1", "h1", "h1", "n1", "n2", "n3"].choose(&mut self.rng).unwrap();
        let cluster = &self.sites[site].cluster;
        if self.troubles.lost_catalogs && self.rng.random_bool(0.4) {
            self.say(site, "loses its catalog");
            lose_catalog(cluster);
            rebuild(cluster);
            self.is_muddled = true;
        } else {
            self.say(site, &format!("has {member} crash"));
            cluster.process(member).kill().unwrap();
            match self.waiting.is_some() && member.starts_with('n') {
                true => self.down = Some((site, member)),
                false => cluster.revive(member),
            }
        }
    }

    /// Runs a command that has about this many stops. It may wait at one of them, while
    /// another step is taken, and may then be killed or interrupted.
    fn run(&mut self, site: usize, words: &str, stops: usize) -> Outcome {
        let is_disturbed = stops > 0 && self.waiting.is_none() && self.rng.random_bool(0.5);
        let stop = if is_disturbed { self.rng.random_range(0..stops) } else { usize::MAX };
        let [is_overtaken, is_ended, is_killed] =
            [0.7, 0.4, 0.7].map(|odds| self.rng.random_bool(odds));
        self.say(site, &format!("runs `{words}`"));
        let mut gated = Gated::start(&mut self.command(site, words));
        let next = gated.pass(stop, self.sites[site].api(), &self.sites[site].clock);
        let is_ended = next.is_some() && (is_ended || !is_overtaken);
        if let Some(call) = &next {
            self.say(site, &format!("has it wait before {call}"));
            self.waiting = Some(site);
            self.take_stock();
            if is_overtaken {
                self.step();
            }
            self.waiting = None;
        }
        if !(is_ended && is_killed) {
            if is_ended {
                gated.interrupt();
            }
            gated.pass(usize::MAX, self.sites[site].api(), &self.sites[site].clock);
        }
        let (ran, stops) = gated.end();
        if let Some((site, node)) = self.down.take() {
            self.sites[site].cluster.revive(node);
        }
        self.say(site, &format!("sees {:?} after {stops} stops {}", ran.code, ran.stderr.trim()));
        self.take_stock();
        Outcome { ran, is_calm: next.is_none() }
    }

    // Keeping track.

    /// Lists the backups, and restores each new one, which must hold what was asked for.
    fn take_stock(&mut self) {
        let list = self.directly(0, "backup list --json").ok();
        let list: Vec<BTreeMap<String, Value>> = serde_json::from_str(&list).unwrap();
        self.listed = list.iter().map(|it| it["id"].as_str().unwrap().to_owned()).collect();
        let is_new = |id: &&String| self.backups.iter().all(|it| it.0 != **id);
        let Some(id) = self.listed.iter().find(is_new).cloned() else { return };
        let Asked { site, states, is_of_now } =
            self.asked.as_ref().expect("a backup was asked for");
        let (site, disks) = (*site, self.contents(*site, &id));
        let source = self.source_of(site, &disks);
        let mut state = match (states.iter().find(|it| it.disks == disks), source) {
            (Some(state), _) => state.clone(),
            // No VM has booted on the volumes yet. A standby's are no newer than its backup.
            (None, Some(source)) if *is_of_now && self.live[site].is_none() => {
                if self.sites[site].standby()["state"] == "following" {
                    self.is_muddled = true;
                    source
                } else {
                    self.adopt(site, &source);
                    self.live[site].clone().unwrap_or(source)
                }
            }
            _ => panic!("backup {id} has {}, but the VM was {states:?}", summary(&disks)),
        };
        self.backups.iter().for_each(|it| state.succeed(&it.1));
        self.say(site, &format!("has made backup {id} of {state:?}"));
        self.backups.push((id, state));
    }

    fn contents(&self, site: usize, id: &str) -> Disks {
        self.directly(site, &format!("backup restore {VM} {id} --host h1 --prefix seen-")).ok();
        let disks = self.sites[site].read("seen-").expect("restored volumes can be attached");
        self.sites[site].clear("seen-");
        disks
    }

    /// The cluster's VM now goes on from this state. Half a VM is thrown away.
    fn adopt(&mut self, site: usize, source: &State) {
        let state = self.sites[site].as_kept(source).next(self.tick(), site);
        self.say(site, &format!("has {state:?}, from {}", source.at));
        self.set_live(site, Some(state));
        self.check_the_vm(site);
        if source.is_partial {
            self.clear(site);
        }
    }

    fn check_the_vm(&self, site: usize) {
        let Some(state) = &self.live[site] else { return };
        let disks = self.sites[site].read("").expect("a VM's volumes can be attached");
        assert!(disks == state.disks, "{state:?} has become {}", summary(&disks));
    }

    /// Frees the VM's names, as an operator would.
    fn clear(&mut self, site: usize) {
        self.say(site, "deletes what it has");
        self.check_the_vm(site);
        if !self.sites[site].standby().is_null() {
            self.directly(site, &format!("standby delete {VM}")).ok();
        }
        self.sites[site].clear("");
        self.applied[site] = None;
        self.set_live(site, None);
    }

    fn set_live(&mut self, site: usize, state: Option<State>) {
        if let Some(asked) = self.asked.as_mut().filter(|it| it.site == site && it.is_of_now) {
            asked.states.extend(state.clone());
        }
        (self.live[site], self.changed[site]) = (state, self.tick());
    }

    fn next_state(&mut self, site: usize) -> Option<State> {
        let at = self.tick();
        self.live[site].as_ref().map(|it| it.next(at, site))
    }

    /// Whether the listed backups and this state leave no doubt that would excuse a refusal.
    fn is_plain(&self, with: Option<&State>) -> bool {
        let states = Vec::from_iter(self.listed.iter().map(|it| self.backup(it)).chain(with));
        is_one_line(&states) && !self.is_muddled
    }

    /// Only another cluster's VM excuses the refusal of a backup, or a standby that has the name.
    fn is_plain_with(&self, state: &State) -> bool {
        let mut listed = self.listed.iter().map(|it| self.backup(it));
        let standby = self.sites[state.site].standby();
        listed.all(|it| it.site == state.site || it.born == state.born)
            && (standby.is_null() || standby["state"] == "promoted")
    }

    /// What a command may have filled volumes with.
    fn sources(&self, site: usize) -> impl Iterator<Item = State> {
        let all = self.backups.iter().map(|it| &it.1).chain(&self.images);
        all.map(move |it| self.sites[site].as_kept(it))
    }

    fn source_of(&self, site: usize, disks: &Disks) -> Option<State> {
        self.sources(site).filter(|it| it.disks == *disks).min_by_key(|it| it.at)
    }

    fn backup(&self, id: &str) -> &State {
        &self.backups.iter().find(|it| it.0 == id).expect("that backup was listed").1
    }

    fn a_listed_backup(&mut self) -> Option<String> {
        let ids = self.backups.iter().map(|it| &it.0).filter(|it| self.listed.contains(*it));
        Vec::from_iter(ids).choose(&mut self.rng).map(|it| it.to_string())
    }

    /// Mostly the one on which a command waits, or else one that has, or has not.
    fn site_that_has_a_vm(&mut self, has: bool) -> usize {
        let (site, is_choosy) = (self.rng.random_range(0..2), self.rng.random_bool(0.8));
        match self.waiting {
            Some(waiting) if is_choosy => waiting,
            _ if is_choosy && self.live[site].is_some() != has => 1 - site,
            _ => site,
        }
    }

    fn command(&self, site: usize, words: &str) -> Command {
        let mut command = Background::command(&format!("{} {words}", program().display()));
        let cluster = &self.sites[site].cluster;
        command.env("BATON_API", cluster.api()).env("BATON_TOKEN", cluster.token());
        command.current_dir(&self.folder).env("BATON_REPOSITORY", "repository");
        command.envs(self.is_encrypted.then_some(("BATON_KEY_FILE", "key")));
        command
    }

    /// With no gate.
    fn directly(&self, site: usize, words: &str) -> Ran {
        Ran::from(&mut self.command(site, words))
    }

    fn tick(&mut self) -> u64 {
        self.now += 1;
        self.now
    }

    fn say(&self, site: usize, what: &str) {
        eprintln!("{}cluster {site} {what}", if self.waiting.is_some() { "    " } else { "" });
    }
}

impl Outcome {
    /// What it printed, if it exited with 0. It must, if its job `is_plain` and nothing disturbed it.
    #[track_caller]
    fn success(self, is_plain: bool) -> Option<String> {
        let is_done = self.ran.code == Some(0);
        assert!(is_done || !(is_plain && self.is_calm), "it failed needlessly: {:?}", self.ran);
        is_done.then_some(self.ran.stdout)
    }
}
