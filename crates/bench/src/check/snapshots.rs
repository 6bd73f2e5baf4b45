//! P8: one instant of the call must explain all that a snapshot holds, on all of the VM's disks.
//!
//! Each unit that was read bounds that instant on both sides. It came after the unit's value was
//! sent, and before any write that replaced that value was acknowledged. The promise is broken if
//! the latest bound of the first kind is after the earliest of the second.

use rustc_hash::FxHashMap;

use super::fence::{Fence, Switches};
use super::{Case, Context, Exhibit, Promise, Violation};
use crate::clock::{Micros, seconds};
use crate::history::{DiskHistory, History, Kind, Seen, Snapshot};

/// A time that the instant can't be on the other side of, and the write that shows it. Without a
/// write, it is an end of the call.
#[derive(Clone, Copy)]
struct Bound<'a>(Micros, Option<Exhibit<'a>>);

/// One disk, with the writes to each unit that any snapshot was read at.
struct Writes<'a> {
    disk: &'a DiskHistory,
    fence: Fence<'a>,
    by_unit: FxHashMap<u64, Vec<usize>>,
}

pub fn check(history: &History, switches: &Switches, context: &Context) -> Vec<Violation> {
    if history.snapshots.is_empty() {
        return Vec::new();
    }
    let disks = (0..history.disks.len()).map(|disk| Writes::of(history, disk, switches));
    let disks: Vec<_> = disks.collect();
    let mut case = Case { history, disk: &history.disks[0], context, violations: Vec::new() };
    history.snapshots.iter().for_each(|snapshot| check_one(snapshot, &disks, &mut case));
    case.violations
}

fn check_one<'a>(snapshot: &Snapshot, disks: &[Writes<'a>], case: &mut Case<'a>) {
    let Snapshot { name, call, sample } = snapshot;
    let (mut after, mut before) = (Bound(call.start, None), Bound(call.end, None));
    for &(disk, unit, seen) in sample {
        let writes = &disks[disk];
        case.disk = writes.disk;
        let Ok(write) = writes.author(unit, seen) else {
            let offset = unit * writes.disk.unit;
            let what = format!("{name} has data at {offset} that no owner wrote: {seen:?}");
            return case.add(Promise::P8, what, &[]);
        };
        if let Some(write) = write.filter(|write| write.op().sent > after.0) {
            after = Bound(write.op().sent, Some(write));
        }
        if let Some(heir) = writes.first_heir(unit, write).filter(|it| it.op().answered < before.0)
        {
            before = Bound(heir.op().answered, Some(heir));
        }
    }
    if after.0 > before.0 {
        let flaw = match (after.1, before.1) {
            (None, _) => "lacks a write that was acknowledged before the call",
            (_, None) => "has a write that was sent after the answer",
            _ => "has a write, and lacks one that was acknowledged before that was sent",
        };
        let exhibits: Vec<_> = after.1.into_iter().chain(before.1).collect();
        let [from, to] = [call.start, call.end].map(seconds);
        case.disk = exhibits[0].disk;
        case.add(Promise::P8, format!("{name}, of {from:.6} to {to:.6} s, {flaw}"), &exhibits);
    }
}

impl<'a> Writes<'a> {
    fn of(history: &'a History, index: usize, switches: &'a Switches) -> Self {
        let disk = &history.disks[index];
        let sampled = history.snapshots.iter().flat_map(|snapshot| &snapshot.sample);
        let mut by_unit: FxHashMap<_, Vec<_>> =
            sampled.filter(|it| it.0 == index).map(|it| (it.1, Vec::new())).collect();
        for (write, op) in disk.ops.iter().enumerate().filter(|it| it.1.access.kind == Kind::Write)
        {
            for unit in disk.units(op) {
                by_unit.entry(unit).and_modify(|writes| writes.push(write));
            }
        }
        Self { disk, fence: Fence::of(disk, switches), by_unit }
    }

    /// The write that a unit's value is from, or `None` for zeros.
    fn author(&self, unit: u64, seen: Seen) -> Result<Option<Exhibit<'a>>, ()> {
        match seen {
            Seen::Zeros => Ok(None),
            Seen::Write(index) if self.by_unit[&unit].contains(&(index as usize)) => {
                let write = Exhibit { disk: self.disk, index: index as usize };
                self.fence.forbids(write.op()).map_or(Ok(Some(write)), |_| Err(()))
            }
            _ => Err(()),
        }
    }

    /// Of the writes that surely landed on top of `write`, the first to be acknowledged.
    fn first_heir(&self, unit: u64, write: Option<Exhibit>) -> Option<Exhibit<'a>> {
        let is_later = |heir: &Exhibit| {
            write.is_none_or(|write| {
                heir.op().path > write.op().path || heir.op().sent > self.fence.deadline(write.op())
            })
        };
        let writes = self.by_unit[&unit].iter().map(|&index| Exhibit { disk: self.disk, index });
        let heirs = writes.filter(|heir| heir.op().is_acknowledged_write()).filter(is_later);
        heirs.min_by_key(|heir| heir.op().answered)
    }
}
