//! The steps that run a command, and what each demands of its success.

use std::collections::BTreeSet;
use std::fs;

use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::{Asked, BLOCKS, DATA, Story};
use crate::random_backups::judge::{Disks, State, summary};
use crate::random_backups::site::{VM, bytes};

impl Story {
    pub(super) fn back_up(&mut self) {
        let site = self.site_that_has_a_vm(true);
        // One would wait for the other, which waits for the story.
        if self.asked.is_none() {
            self.write_on(site);
            if self.volumes == [VM] && self.rng.random_bool(0.3) {
                self.sites[site].stop();
            }
            self.make_a_backup(site, None, 9);
        }
    }

    pub(super) fn back_up_a_snapshot(&mut self) {
        if self.asked.is_some() {
            return;
        }
        let site = self.site_that_has_a_vm(true);
        // A disk is known to be left out only if the backups so far have had it.
        let may_be_partial =
            self.volumes.len() > 1 && !self.listed.is_empty() && self.waiting.is_none();
        if may_be_partial && self.live[site].is_some() && self.rng.random_bool(0.4) {
            self.write_on(site);
            let mut state = State { is_partial: true, ..self.live[site].clone().unwrap() };
            state.disks.remove(DATA);
            let name = format!("part-{}", state.at);
            self.sites[site].api().snapshot(&name, &[VM]);
            self.make_a_backup(site, Some((name, state)), 0);
        } else if let Some(snapshot) = self.snapshots.choose(&mut self.rng).cloned() {
            self.make_a_backup(snapshot.1.site, Some(snapshot), 5);
        }
    }

    pub(super) fn make_a_backup(
        &mut self,
        site: usize,
        snapshot: Option<(String, State)>,
        stops: usize,
    ) {
        let (name, state) = snapshot.unzip();
        let state = state.or(self.live[site].clone());
        let is_plain = state.as_ref().is_some_and(|it| self.is_plain_with(it));
        let states = Vec::from_iter(state);
        self.asked = Some(Asked { site, states, is_of_now: name.is_none() });
        let mut words = format!("backup create {VM} --host h1 --json");
        words.extend(name.map(|it| format!(" --snapshot {it}")));
        words.extend(self.rng.random_bool(0.1).then_some(" --full"));
        if self.backups.is_empty() {
            words.push_str(" --new-repository");
        }
        let made = self.backups.len();
        if let Some(said) = self.run(site, &words, stops).success(is_plain) {
            let id = serde_json::from_str::<Value>(&said).unwrap()["id"].take();
            assert!(self.backups[made..].iter().any(|it| it.0 == id), "{id} was never listed");
        }
        self.asked = None;
    }

    /// By name or by id, and in place or beside.
    pub(super) fn restore(&mut self) {
        let (is_in_place, is_by_id) = (self.rng.random_bool(0.5), self.rng.random_bool(0.25));
        let site = match is_in_place {
            true => self.site_that_has_a_vm(false),
            false => self.rng.random_range(0..2),
        };
        let prefix = if is_in_place { String::new() } else { format!("r{}-", self.tick()) };
        if is_in_place && self.rng.random_bool(0.9) {
            self.clear(site);
        }
        let id = self.a_listed_backup().filter(|_| is_by_id);
        let mut words = format!("backup restore {VM} {} --host h1", id.as_deref().unwrap_or(""));
        words.extend((!is_in_place).then(|| format!(" --prefix {prefix}")));
        let is_free = self.sites[site].volumes(&prefix).is_empty();
        let is_clear = id.is_some() || !self.listed.is_empty() && self.is_plain(None);
        let (before, began) = (self.listed.clone(), self.tick());
        let outcome = self.run(site, &words, 4 + self.volumes.len());
        let is_done = outcome.success(is_free && is_clear).is_some();
        if is_done && !(is_in_place && self.changed[site] > began) {
            assert!(is_free, "it has restored over other volumes");
            let disks = self.sites[site].read(&prefix).expect("restored volumes can be attached");
            let source = match id {
                Some(id) => self.backup(&id).clone(),
                None => self.newest_with(&disks, site, &before),
            };
            assert!(disks == source.disks, "it gave {}, and not {source:?}", summary(&disks));
            if is_in_place {
                self.adopt(site, &source);
            }
        }
        match is_in_place {
            true => self.check_the_vm(site),
            false => self.sites[site].clear(&prefix),
        }
    }

    /// The backup that a restore by name has taken, which must be the right one.
    fn newest_with(&self, disks: &Disks, site: usize, before: &BTreeSet<String>) -> State {
        let rivals = Vec::from_iter(before.intersection(&self.listed).map(|it| self.backup(it)));
        let mut taken = Vec::from_iter(before.union(&self.listed).map(|it| self.backup(it)));
        taken.retain(|it| it.disks == *disks);
        let last = taken.iter().max_by_key(|it| it.at);
        let last = last.unwrap_or_else(|| panic!("no backup has {}", summary(disks)));
        assert!(!last.is_partial, "a restore by name took {last:?}, which lacks a disk");
        let better = |taken: &State| rivals.iter().find(|it| it.outdates_on(site, taken));
        match taken.iter().filter(|it| better(it).is_none()).min_by_key(|it| it.at) {
            Some(&right) => right.clone(),
            None => panic!("a restore by name took {last:?}, and not {:?}", better(last).unwrap()),
        }
    }

    pub(super) fn import(&mut self) {
        if self.volumes != [VM] || !self.troubles.namesakes {
            return;
        }
        let (site, at) = (self.site_that_has_a_vm(false), self.tick());
        let blocks = Vec::from_iter((0..BLOCKS).map(|_| at * self.rng.random_range(0..2)));
        fs::write(self.folder.path().join("image.raw"), bytes(&blocks)).unwrap();
        let image = State::first(at, site, Disks::from([(VM.into(), blocks)]));
        self.images.push(image.clone());
        self.clear(site);
        let began = self.tick();
        let outcome = self.run(site, &format!("volume import {VM} image.raw --host h1"), 5);
        if outcome.success(true).is_some() && self.changed[site] < began {
            self.adopt(site, &image);
        }
        self.check_the_vm(site);
    }

    pub(super) fn follow(&mut self) {
        let site = self.site_that_has_a_vm(false);
        if self.sites[site].standby()["state"] != "following" && self.rng.random_bool(0.7) {
            self.clear(site);
        }
        let (on, applied) = (&self.sites[site], self.applied[site].as_ref().map(|it| &it.1));
        let is_free = on.volumes("").is_empty() || applied.is_some() && self.live[site].is_none();
        // A VM that has gone on from another cluster may need the operator's word.
        let has_moved = applied.is_some_and(|applied| {
            self.listed.iter().any(|it| self.backup(it).site != applied.site)
        });
        let is_plain = is_free && !has_moved && !self.listed.is_empty() && self.is_plain(applied);
        let (before, began) = (self.listed.clone(), self.tick());
        let words = format!("standby follow {VM} --host h1 --once");
        let outcome = self.run(site, &words, 12 + self.volumes.len());
        let applied = self.watch_the_standby(site);
        if outcome.success(is_plain).is_some()
            && self.sites[site].standby()["state"] == "following"
            && self.changed[site] < began
        {
            let applied = applied.expect("a standby that has caught up has a backup");
            let mut rivals = before.intersection(&self.listed).map(|it| self.backup(it));
            let newer = rivals.find(|it| it.outdates(&applied));
            assert!(newer.is_none(), "the standby has caught up with {applied:?}, not {newer:?}");
        }
        self.check_the_vm(site);
    }

    pub(super) fn promote(&mut self) {
        let is_following =
            |site: &usize| self.applied[*site].is_some() && self.live[*site].is_none();
        let Some(site) = (0..2).find(is_following) else { return };
        let began = self.tick();
        let outcome = self.run(site, &format!("standby promote {VM}"), 8);
        let applied = self.watch_the_standby(site);
        if outcome.success(true).is_some() && self.changed[site] < began {
            self.adopt(site, &applied.expect("a promoted standby has a backup"));
        }
        self.check_the_vm(site);
    }

    /// Returns the state that its record gives.
    fn watch_the_standby(&mut self, site: usize) -> Option<State> {
        let record = self.sites[site].standby();
        let state = record["applied"]["backup"].as_str().map(|id| self.backup(id).clone());
        assert!(!state.as_ref().is_some_and(|it| it.is_partial), "the standby lacks a disk");
        if let Some((id, last)) = self.applied[site].take()
            && id == record["id"]
        {
            let may = state.as_ref().is_some_and(|it| it.may_follow(&last));
            assert!(may, "the standby has gone from {last:?} to {state:?}");
        }
        self.applied[site] = state.clone().map(|it| (record["id"].clone(), it));
        state
    }

    pub(super) fn prune(&mut self) {
        let before = self.listed.clone();
        let words = format!("backup prune --keep-last {}", self.rng.random_range(1..4));
        self.run(0, &words, 0).success(true);
        for gone in before.difference(&self.listed).map(|it| self.backup(it)) {
            let is_replaced = self.listed.iter().any(|it| self.backup(it).replaces(gone));
            assert!(is_replaced, "pruning has deleted {gone:?}, which nothing replaces");
        }
    }

    pub(super) fn delete_a_backup(&mut self) {
        let Some(id) = self.a_listed_backup() else { return };
        let mut rest = self.listed.clone();
        rest.remove(&id);
        self.run(0, &format!("backup delete {VM} {id}"), 0).success(true);
        assert_eq!(self.listed, rest);
    }
}
