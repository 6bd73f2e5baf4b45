//! Random stories of three clusters with wrong clocks, checked against what truly happened.

use super::*;

const CLUSTERS: usize = 3;

/// An instant of a VM's life.
#[derive(Clone)]
struct Instant {
    cluster: usize,
    volume: String,
    number: u64,
    date: u64,
    /// The label of its volume.
    follows: Option<Position>,
    /// The earlier instants that it has truly replaced.
    replaces: BTreeSet<usize>,
}

struct Story {
    vm: Vm,
    random: Pcg64,
    instants: Vec<Instant>,
    /// What a snapshot of each cluster's VM would be now.
    live: [Instant; CLUSTERS],
    /// The instant of each backup that was ever made.
    backups: BTreeMap<BackupId, usize>,
}

impl Story {
    async fn new(seed: u64) -> Self {
        let live = std::array::from_fn(|cluster| Instant {
            cluster,
            volume: format!("{cluster}-first"),
            number: 0,
            date: 0,
            follows: None,
            replaces: BTreeSet::new(),
        });
        let (vm, random) = (new_vm().await, Pcg64::seed_from_u64(seed));
        Self { vm, random, instants: Vec::new(), live, backups: BTreeMap::new() }
    }

    fn take_snapshot(&mut self, cluster: usize) -> usize {
        let (index, live) = (self.instants.len(), &mut self.live[cluster]);
        let is_ahead = self.random.random_ratio(1, 4);
        live.number += self.random.random_range(1..4);
        live.date = 1 + index as u64 + if is_ahead { 2 * NOW } else { 0 };
        self.instants.push(live.clone());
        live.replaces.insert(index);
        index
    }

    async fn back_up(&mut self, index: usize, is_late: bool) {
        let Instant { cluster, volume, number, date, follows, .. } = self.instants[index].clone();
        let mut new = snapshot(&self.vm, &volume, number, date).await;
        new.disks[0].size_bytes = BLOCK;
        new.evidence.follows.extend(follows);
        new.evidence.late = is_late.then(|| match self.live[cluster].volume.clone() {
            holder if holder == volume => {
                Late { kept_names: vec!["disk".into()], successors: vec![] }
            }
            holder => Late { kept_names: vec![], successors: vec![holder] },
        });
        self.backups.insert(back_up(&self.vm, new).await.id, index);
    }

    /// Each controller numbers snapshots from a block of its own, so the new volume's may be lower.
    fn replace_volume(&mut self, cluster: usize, from: Option<&Summary>) {
        let live = &mut self.live[cluster];
        live.volume = format!("{cluster}-{}", self.random.random::<u64>());
        (live.number, live.follows) = (0, from.map(Summary::position));
        if let Some(from) = from.map(|it| self.backups[&it.id]) {
            live.replaces.extend(self.instants[from].replaces.iter().chain([&from]));
        }
    }

    fn is_as_new(&self, one: BackupId, other: BackupId) -> bool {
        let (one, other) = (self.backups[&one], self.backups[&other]);
        one == other || self.instants[one].replaces.contains(&other)
    }

    async fn step(&mut self, clusters: usize) {
        let (cluster, history) =
            (self.random.random_range(0..clusters), self.vm.history().await.unwrap());
        let ids = Vec::from_iter(history.backups().map(|it| it.id));
        let some_backup = ids.get(self.random.random_range(0..=ids.len())).copied();
        match (self.random.random_range(0..10), some_backup) {
            (0 | 1, _) => drop(self.take_snapshot(cluster)),
            (2 | 3, _) if !self.instants.is_empty() => {
                let index = self.random.random_range(0..self.instants.len());
                self.back_up(index, true).await;
            }
            (4, _) => self.replace_volume(cluster, None),
            (5 | 6, Some(id)) => self.replace_volume(cluster, history.end_of_line(id)),
            (7, Some(id)) => self.vm.delete(id).await.unwrap(),
            _ => {
                let index = self.take_snapshot(cluster);
                self.back_up(index, false).await;
                let newest = newest(&self.vm).await.map(|it| self.backups[&it]);
                assert!(clusters > 1 || newest == Ok(index), "a fresh backup leaves a doubt");
            }
        }
    }
}

/// W371 and W451.
#[tokio::test]
async fn no_restore_or_standby_is_given_a_backup_that_another_has_replaced_or_is_unrelated_to() {
    let mut answers = 0;
    for seed in 0..300 {
        let (mut story, mut standby) = (Story::new(seed).await, None::<Summary>);
        for step in 0..30 {
            story.step(1 + seed as usize % CLUSTERS).await;
            let history = story.vm.history().await.unwrap();
            if let Ok(Some(newest)) = history.newest(now()) {
                let missed = history.backups().find(|it| !story.is_as_new(newest.id, it.id));
                assert!(missed.is_none(), "seed {seed}, step {step}: {newest:?} over {missed:?}");
                standby.get_or_insert(newest.clone());
                answers += 1;
            }
            let Some(applied) = &mut standby else { continue };
            if let Ok(next) = history.with(applied.clone()).next_after(applied.id, now()) {
                assert!(story.is_as_new(next.id, applied.id), "seed {seed}: it has gone back");
                let mut own = history.backups().filter(|it| it.cluster == applied.cluster);
                assert!(own.all(|it| story.is_as_new(next.id, it.id)), "seed {seed}: it lags");
                *applied = next.clone();
            }
        }
    }
    assert!(answers > 3000, "only {answers} of 9000 were answered");
}
