//! Stories of pruning, in which a VM fails over, has its data disk restored, and its repository comes and
//! goes. Nothing that a rule keeps may be gone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{fs, thread};

use rand::RngExt;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use serde_json::Value;

use super::{Asked, DATA, Story};
use crate::harness::{Background, Ran, wait_until};
use crate::random_backups::site::VM;

/// Few prunings meet a remount at a moment that matters.
const PRUNINGS_PER_STEP: usize = 40;

type Step = fn(&mut Keeping);

const STEPS: [(Step, u32); 5] = [
    (Keeping::back_up, 4),
    (Keeping::restore_the_data_disk, 3),
    (Keeping::fail_over, 2),
    (Keeping::run_a_worker, 2),
    (Keeping::prune_beside_remounts, 2),
];

pub struct Keeping {
    story: Story,
    /// The cluster that has the VM.
    site: usize,
    /// The backups of each volume, by its cluster and its id, the first made first.
    by_volume: BTreeMap<(usize, u64), Vec<String>>,
}

impl Keeping {
    pub fn tell(seed: u64, steps: usize) {
        // The VM of an odd seed has a data disk.
        let story = Story::new(2 * seed + 1);
        let mut this = Self { story, site: 0, by_volume: BTreeMap::new() };
        this.story.directly(0, "backup new-key key").ok();
        this.story.make_a_vm(0);
        this.back_up();
        for _ in 0..steps {
            STEPS.choose_weighted(&mut this.story.rng, |it| it.1).unwrap().0(&mut this);
        }
        this.story.check_all();
    }

    fn back_up(&mut self) {
        self.story.write_on(self.site);
        self.story.make_a_backup(self.site, None, 0);
        self.note_the_last_backup();
    }

    fn note_the_last_backup(&mut self) {
        for volume in self.story.sites[self.site].volumes("") {
            let id = self.story.backups.last().unwrap().0.clone();
            self.by_volume.entry((self.site, volume.id)).or_default().push(id);
        }
    }

    fn restore_the_data_disk(&mut self) {
        let (story, site) = (&mut self.story, self.site);
        let id = story.a_listed_backup().unwrap();
        story.sites[site].stop();
        story.directly(site, &format!("volume delete {DATA}")).ok();
        let restore = format!("backup restore {VM} {id} --only {DATA} --host h1");
        story.run(site, &restore, 0).success(true);
        let mut state = story.next_state(site).unwrap();
        state.disks.insert(DATA.into(), story.backup(&id).disks[DATA].clone());
        story.set_live(site, Some(state));
        self.back_up();
    }

    fn fail_over(&mut self) {
        self.back_up();
        let (story, other) = (&mut self.story, 1 - self.site);
        story.run(other, &format!("standby follow {VM} --host h1 --once"), 0).success(true);
        story.run(other, &format!("standby promote {VM}"), 0).success(true);
        let state = story.live[self.site].clone().unwrap();
        story.clear(self.site);
        story.adopt(other, &state);
        self.site = other;
        self.back_up();
    }

    /// For one backup, by the default schedule or by the VM's own.
    fn run_a_worker(&mut self) {
        let (story, site) = (&mut self.story, self.site);
        let (is_default, count) = (story.rng.random_bool(0.7), story.rng.random_range(1..3));
        let (whom, before) = (if is_default { "--all" } else { VM }, story.listed.clone());
        story.write_on(site);
        let states = Vec::from_iter(story.live[site].clone());
        story.asked = Some(Asked { site, states, is_of_now: true });
        let schedule = format!("backup schedule {whom} --every 520w --keep-last {count}");
        story.run(site, &schedule, 0).success(true);
        let job = || story.sites[site].api().get("backup-jobs").ok::<Value>()["items"][0].clone();
        let worker = Background::spawn(&mut story.command(site, "backup serve --host h1"));
        wait_until("the job was done", || job()["last"].is_string());
        worker.end_with(Signal::TERM);
        story.directly(site, &format!("backup unschedule {whom}")).ok();
        wait_until("the job was gone", || job().is_null());
        story.take_stock();
        story.asked = None;
        self.note_the_last_backup();
        self.check_kept(
            &before,
            |maker| if is_default && maker != site { usize::MAX } else { count },
        );
    }

    /// Its folder is away for moments, again and again. The pruning may fail.
    fn prune_beside_remounts(&mut self) {
        let story = &mut self.story;
        let (count, before) = (story.rng.random_range(1..4), story.listed.clone());
        let [there, away] = ["repository", "away"].map(|it| story.folder.path().join(it));
        let words = format!("backup prune --keep-last {count}");
        story.say(0, &format!("runs `{words}` beside remounts"));
        for _ in 0..PRUNINGS_PER_STEP {
            let mut command = story.command(0, &words);
            let mut pause = |most| Duration::from_micros(story.rng.random_range(0..most));
            let (stay, gap) = (pause(20_000), pause(1000));
            let pruning = thread::spawn(move || Ran::from(&mut command));
            while !pruning.is_finished() {
                thread::sleep(stay);
                fs::rename(&there, &away).unwrap();
                thread::sleep(gap);
                assert!(!there.exists(), "it has written under the mount point");
                fs::rename(&away, &there).unwrap();
            }
            pruning.join().unwrap();
        }
        story.run(0, &words, 0).success(true);
        self.check_kept(&before, |_| count);
    }

    /// `count` says how many of a volume's newest backups stay, by the cluster that has made them.
    fn check_kept(&self, before: &BTreeSet<String>, count: impl Fn(usize) -> usize) {
        let listed = &self.story.listed;
        for (&(site, volume), ids) in &self.by_volume {
            let were_there = ids.iter().filter(|it| before.contains(*it) || listed.contains(*it));
            for id in were_there.rev().take(count(site)) {
                assert!(listed.contains(id), "{id} of volume {volume} on cluster {site} is gone");
            }
        }
        self.story.directly(0, "backup verify").ok();
    }
}
