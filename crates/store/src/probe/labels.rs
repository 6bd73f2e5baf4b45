//! Tells a drive that fails every read from one that has a bad sector, by reading its label.
//!
//! A sector that stays unreadable is given up, and a read of it gets an error. A drive that can't give
//! either copy of its label says nothing of any sector. It counts as out, as one that takes no writes does:
//! reads wait for it, new data goes elsewhere, and in time its node asks to write it off.

use std::collections::BTreeMap;

use baton_proto::Time;

use super::{INTERVAL, PROBATION};
use crate::drive::Queue;
use crate::engine::Engine;
use crate::io::{Finished, Purpose};
use crate::layout::{DriveNumber, Location, header};
use crate::space::DriveLabel;

/// A drive is out once this many reads of its label in a row have failed. They follow each other at once.
const FAILURES: usize = 8;

#[derive(Default)]
pub struct LabelProbes {
    /// The drives that have failed a read, and have not given their labels since.
    drives: BTreeMap<DriveNumber, Probe>,
    /// A read that failed just before a drive recovered may still be on its way to being answered.
    probation_ends_at: Option<Time>,
}

#[derive(Default)]
struct Probe {
    failures: usize,
    /// `None` while a read is in flight.
    read_at: Option<Time>,
}

impl LabelProbes {
    pub fn is_any_out(&self) -> bool {
        self.probation_ends_at.is_some() || self.drives.values().any(Probe::is_out)
    }

    /// Returns when it wants another turn, other than for an operation's end.
    pub fn step<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>) -> Option<Time> {
        self.probation_ends_at.take_if(|at| *at <= now);
        for drive in engine.io_mut().take_misread() {
            self.drives.entry(drive).or_insert(Probe { failures: 0, read_at: Some(now) });
        }
        self.drives.retain(|&drive, probe| {
            let is_here = engine.lease().drive(drive).is_some();
            if is_here && probe.read_at.take_if(|at| *at <= now).is_some() {
                let block = header::LABELS[probe.failures % header::LABELS.len()];
                engine.io_mut().read(Purpose::Label, Location { drive, block }, 1);
            }
            is_here || probe.read_at.is_none()
        });
        self.drives.values().filter_map(|probe| probe.read_at).chain(self.probation_ends_at).min()
    }

    pub fn finish<Q: Queue>(&mut self, now: Time, engine: &mut Engine<Q>, done: Finished) {
        let drive = done.drive;
        let mut probe = self.drives.remove(&drive).expect("it was started");
        if done.into_data().is_some_and(|block| DriveLabel::is_in(&block)) {
            if probe.is_out() {
                self.probation_ends_at = Some(now + PROBATION);
            }
            return engine.io_mut().set_unreadable(drive, false);
        }
        probe.failures += 1;
        probe.read_at = Some(if probe.is_out() { now + INTERVAL } else { now });
        engine.io_mut().set_unreadable(drive, probe.is_out());
        self.drives.insert(drive, probe);
    }
}

impl Probe {
    fn is_out(&self) -> bool {
        self.failures >= FAILURES
    }
}
