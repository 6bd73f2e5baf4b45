//! What the hypervisors do with a guest during a held migration, and the judge of that.
//!
//! A guest may come to run at both ends. Its copy at the destination is stale once a write has been
//! acknowledged to the source since that copy was made. No write of a stale copy may land.

use std::collections::BTreeSet;

use baton_proto::{Generation, Grant};

use crate::check::{Verdict, require};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    Runs,
    /// For the last of its memory to be copied.
    Paused,
    /// Paused, and its hypervisor says that it has migrated or is in post-copy.
    Left,
}

/// One held migration, until a controller is asked to end it.
pub struct LiveMigration {
    pub vm: usize,
    pub from: Grant,
    pub to: Grant,
    source: Source,
    copy: Option<GuestCopy>,
    /// The destination's unanswered writes, and those of them that came from a stale copy.
    unanswered: BTreeSet<u64>,
    stale: BTreeSet<u64>,
    has_switched: bool,
}

struct GuestCopy {
    is_stale: bool,
}

impl LiveMigration {
    pub fn new(vm: usize, from: Grant, to: Grant) -> Self {
        let (unanswered, stale) = Default::default();
        Self {
            vm,
            from,
            to,
            source: Source::Runs,
            copy: None,
            unanswered,
            stale,
            has_switched: false,
        }
    }

    pub fn source(&self) -> Source {
        self.source
    }

    pub fn has_copy(&self) -> bool {
        self.copy.is_some()
    }

    pub fn is_copy_stale(&self) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.is_stale)
    }

    /// A write of the destination's has been acknowledged.
    pub fn has_switched(&self) -> bool {
        self.has_switched
    }

    pub fn has_held_stale_writes(&self) -> bool {
        !self.stale.is_empty()
    }

    pub fn is_stopped(&self, guest: Generation) -> bool {
        (guest == self.from.generation && self.source != Source::Runs)
            || (guest == self.to.generation && self.copy.is_none())
    }

    pub fn has_left(&self, guest: Generation) -> bool {
        guest == self.from.generation && self.source == Source::Left
    }

    pub fn set_source(&mut self, source: Source) {
        assert!(source != Source::Left || !self.is_copy_stale(), "a host has one copy at a time");
        self.source = source;
    }

    pub fn start_copy(&mut self) {
        self.copy = Some(GuestCopy { is_stale: false });
    }

    pub fn destroy_copy(&mut self) {
        self.copy = None;
    }

    pub fn note_issued(&mut self, guest: Generation, write: u64) {
        if guest == self.to.generation {
            self.unanswered.insert(write);
            self.stale.extend(self.is_copy_stale().then_some(write));
        }
    }

    pub fn note_acknowledged(&mut self, guest: Generation, write: u64) -> Verdict {
        if guest == self.from.generation {
            require!(NoStaleGuest, !self.has_switched, "the destination wrote without #{write}");
            self.stale.append(&mut self.unanswered);
            self.copy.iter_mut().for_each(|copy| copy.is_stale = true);
        } else if guest == self.to.generation {
            require!(NoStaleGuest, !self.stale.contains(&write), "the stale #{write} has landed");
            self.unanswered.remove(&write);
            self.has_switched = true;
        }
        Ok(())
    }
}
