//! What a VM has been, and which of those states a command may give. It knows nothing of Baton.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// Each volume's blocks. A block is one number, repeated.
pub type Disks = BTreeMap<String, Vec<u64>>;

/// A VM at one instant.
#[derive(Clone)]
pub struct State {
    /// By the story's own clock, which is right. No two states have the same.
    pub at: u64,
    /// The cluster that it was on.
    pub site: usize,
    /// When the VM was made or imported. Its restores and standbys have the same, and no namesake has.
    pub born: u64,
    /// The states that it has come from, by writes, restores and promotions.
    pub after: BTreeSet<u64>,
    /// The states that its cluster had backed up under this name, and those that they had come from.
    pub succeeds: BTreeSet<u64>,
    pub disks: Disks,
    /// A snapshot that leaves out a disk.
    pub is_partial: bool,
}

impl State {
    pub fn first(at: u64, site: usize, disks: Disks) -> Self {
        let (after, succeeds) = Default::default();
        Self { at, site, born: at, after, succeeds, disks, is_partial: false }
    }

    pub fn next(&self, at: u64, site: usize) -> Self {
        let after = self.after.iter().copied().chain([self.at]).collect();
        Self { at, site, after, ..self.clone() }
    }

    /// Notes a backup that was made before its own.
    pub fn succeed(&mut self, other: &Self) {
        if other.site == self.site && other.at < self.at {
            self.succeeds.extend(other.after.iter().chain(&other.succeeds));
        }
    }

    /// Whether it is that state, or has come from it.
    pub fn continues(&self, other: &Self) -> bool {
        self.at == other.at || self.after.contains(&other.at)
    }

    /// Whether the VM's name means this rather than that, whoever asks and whatever the dates say.
    /// A cluster has one VM of a name at a time.
    pub fn outdates(&self, other: &Self) -> bool {
        let is_later = self.site == other.site && self.at > other.at;
        !self.is_partial && (is_later || self.after.contains(&other.at))
    }

    /// The same for one cluster, which must not get the other's namesake in place of its own VM, nor
    /// an older branch. But once a VM has moved and been backed up there, its name has moved too.
    pub fn outdates_on(&self, site: usize, other: &Self) -> bool {
        let is_own = !self.is_partial && self.site == site && other.site != site;
        let is_namesake = self.born != other.born && !other.succeeds.contains(&self.at);
        self.outdates(other) || is_own && (is_namesake || self.at > other.at)
    }

    /// Whether a standby may go on from that state to this.
    pub fn may_follow(&self, applied: &Self) -> bool {
        self.at >= applied.at && (self.born == applied.born || self.site == applied.site)
    }

    /// Whether pruning may delete a backup of that state, if one of this stays.
    pub fn replaces(&self, other: &Self) -> bool {
        self.continues(other) && (!self.is_partial || other.is_partial)
    }
}

/// Whether these are whole states of one VM that never branched, so that the newest is not in doubt.
pub fn is_one_line(states: &[&State]) -> bool {
    let are_in_line = |a: &State, b: &State| a.continues(b) || b.continues(a);
    states.iter().all(|a| !a.is_partial && states.iter().all(|b| are_in_line(a, b)))
}

/// Each volume's size, how much of it has data, and its latest write.
pub fn summary(disks: &Disks) -> String {
    let one = |(name, blocks): (&String, &Vec<u64>)| {
        let (used, last) = (blocks.iter().filter(|it| **it != 0).count(), blocks.iter().max());
        format!("{name} with {used} of {} blocks, up to write {}", blocks.len(), last.unwrap())
    };
    Vec::from_iter(disks.iter().map(one)).join(" and ")
}

impl fmt::Debug for State {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { at, site, born, disks, .. } = self;
        write!(f, "VM {born} at {at} on cluster {site} ({})", summary(disks))
    }
}
