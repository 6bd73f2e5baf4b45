//! Holds the record against each promise.
//!
//! | Promise | Broken when | Checked in |
//! | --- | --- | --- |
//! | P1 Durable | the final read-back lacks an acknowledged write, or fails | `data`, `errors` |
//! | P2 One owner | an earlier owner's write is acknowledged or seen; the owner is refused | `fence`, `data` |
//! | P3 Fresh reads | no single order of a unit's writes explains its reads; the owner's read fails | `data`, `errors` |
//! | P4 One target | epochs overlap; a request takes over 10 s, or is never answered; the owner's write fails | `epochs`, `stalls`, `errors` |
//! | P5 Safe abort | after an abort the source is refused, or is not the owner | `fence`, `run::moves` |
//! | P6 Whole VMs | the source writes one disk after another has switched | `fence`, `run::moves` |
//! | P7 No amnesia | a read returns damaged or misplaced data (lost data breaks P1 or P3) | `data` |
//! | P8 True snapshots | no one instant of its call explains what a snapshot holds | `snapshots` |

mod data;
pub mod epochs;
mod errors;
mod fence;
mod snapshots;
pub mod stalls;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use crate::clock::{NEVER, seconds};
use crate::history::{DiskHistory, History, Op};

/// One bug can spoil thousands of blocks, and the first few say it all.
const VIOLATIONS_PER_DISK_MAX: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub volume: String,
    pub what: String,
    pub operations: Vec<String>,
}

/// What the checker knows beyond the VMs' own records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Context {
    pub hosts: Vec<String>,
    pub nodes: Vec<String>,
    pub outages: Vec<stalls::Outage>,
    /// Each volume's nodes.
    pub replicas: std::collections::HashMap<String, Vec<usize>>,
    /// When the VMs stopped waiting.
    pub ended: crate::clock::Micros,
}

pub fn check(history: &History, context: &Context) -> Vec<Violation> {
    let switches = fence::Switches::of(history);
    let check_disk = |disk| {
        let mut case = Case { history, disk, context, violations: Vec::new() };
        let fence = fence::Fence::of(disk, &switches);
        fence.check(&mut case);
        data::check(&fence, &mut case);
        errors::check(&mut case);
        stalls::check(&mut case);
        case.violations
    };
    let snapshots = snapshots::check(history, &switches, context);
    history.disks.iter().flat_map(check_disk).chain(snapshots).collect()
}

/// One disk under examination, and what has been found against it.
struct Case<'a> {
    history: &'a History,
    disk: &'a DiskHistory,
    context: &'a Context,
    violations: Vec<Violation>,
}

/// An op, and the disk that it belongs to.
#[derive(Clone, Copy)]
struct Exhibit<'a> {
    disk: &'a DiskHistory,
    index: usize,
}

impl<'a> Exhibit<'a> {
    fn op(self) -> &'a Op {
        &self.disk.ops[self.index]
    }
}

impl<'a> Case<'a> {
    fn exhibit(&self, index: usize) -> Exhibit<'a> {
        Exhibit { disk: self.disk, index }
    }

    fn add(&mut self, promise: Promise, what: String, exhibits: &[Exhibit]) {
        let like = self.violations.iter().filter(|known| known.promise == promise);
        if like.clone().count() < VIOLATIONS_PER_DISK_MAX {
            let operations: Vec<_> = exhibits.iter().map(|it| self.describe(*it)).collect();
            if like.clone().all(|known| known.operations != operations) {
                let volume = self.disk.volume.clone();
                self.violations.push(Violation { promise, volume, what, operations });
            }
        }
    }

    fn describe(&self, exhibit: Exhibit) -> String {
        let Op { access, purpose, path, sent, answered, outcome, .. } = exhibit.op();
        let host = &self.context.hosts[self.history.tenures[path.tenure as usize].host];
        let end = match *answered {
            NEVER => String::new(),
            answered => format!(" at {:.6} s", seconds(answered)),
        };
        format!(
            "{} #{}: {:?} of {} bytes at {} ({purpose:?}) from {host} (tenure {}, dial {}), \
             sent at {:.6} s, {outcome:?}{end}",
            exhibit.disk.volume,
            exhibit.index,
            access.kind,
            access.length,
            access.offset,
            path.tenure,
            path.dial,
            seconds(*sent),
        )
    }
}
