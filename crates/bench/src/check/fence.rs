//! Who may write, and until when: P2, P5 and P6.

use std::collections::BTreeMap;

use super::{Case, Exhibit, Promise};
use crate::clock::Micros;
use crate::history::{DiskHistory, History, Op, Outcome, Path};

/// The first acknowledged write of each path, or of each tenure.
struct Firsts<'a, K>(BTreeMap<K, Exhibit<'a>>);

impl<'a, K: Ord + Copy> Firsts<'a, K> {
    fn new(disks: &'a [DiskHistory], key: impl Fn(&Op) -> K) -> Self {
        let mut firsts = BTreeMap::<K, Exhibit>::new();
        for disk in disks {
            for (index, op) in disk.ops.iter().enumerate() {
                let write = Exhibit { disk, index };
                if op.is_acknowledged_write() {
                    let first = firsts.entry(key(op)).or_insert(write);
                    *first = earlier(*first, write);
                }
            }
        }
        // A key's entry stands for all greater keys too.
        let mut earliest = None;
        for first in firsts.values_mut().rev() {
            *first = *earliest.insert(earliest.map_or(*first, |later| earlier(*first, later)));
        }
        Self(firsts)
    }

    fn after(&self, key: K) -> Option<Exhibit<'a>> {
        self.0.range(key..).find(|(other, _)| **other > key).map(|(_, first)| *first)
    }
}

fn earlier<'a>(a: Exhibit<'a>, b: Exhibit<'a>) -> Exhibit<'a> {
    std::cmp::min_by_key(a, b, |exhibit| exhibit.op().answered)
}

/// When each of a VM's owners first had a write acknowledged, on any disk.
pub struct Switches<'a>(Firsts<'a, u32>);

impl<'a> Switches<'a> {
    pub fn of(history: &'a History) -> Self {
        Self(Firsts::new(&history.disks, |op| op.path.tenure))
    }
}

pub struct Fence<'a> {
    switches: &'a Switches<'a>,
    paths: Firsts<'a, Path>,
}

impl<'a> Fence<'a> {
    pub fn of(disk: &'a DiskHistory, switches: &'a Switches) -> Self {
        Self { switches, paths: Firsts::new(std::slice::from_ref(disk), |op| op.path) }
    }

    /// The write after whose acknowledgement `op` may no longer take effect.
    pub(super) fn closer(&self, op: &Op) -> Option<Exhibit<'a>> {
        self.paths
            .after(op.path)
            .into_iter()
            .chain(self.switches.0.after(op.path.tenure))
            .reduce(earlier)
    }

    /// The promise that `op` breaks by taking effect, if it was sent when that was already too
    /// late.
    pub(super) fn forbids(&self, op: &Op) -> Option<(Promise, Exhibit<'a>)> {
        let before = |closer: &Exhibit| closer.op().answered < op.sent;
        let on_this_disk = self.paths.after(op.path).filter(before);
        let on_any_disk = self.switches.0.after(op.path.tenure).filter(before);
        on_this_disk.map(|it| (Promise::P2, it)).or(on_any_disk.map(|it| (Promise::P6, it)))
    }

    /// The time by which a write took effect, if it ever did.
    pub(super) fn deadline(&self, write: &Op) -> Micros {
        let closed = self.closer(write).map_or(Micros::MAX, |closer| closer.op().answered);
        match write.outcome {
            Outcome::Done | Outcome::Fenced => closed.min(write.answered),
            _ => closed,
        }
    }

    pub(super) fn check(&self, case: &mut Case) {
        for (index, op) in case.disk.ops.iter().enumerate() {
            let (exhibit, tenure) =
                (case.exhibit(index), &case.history.tenures[op.path.tenure as usize]);
            if op.is_acknowledged_write()
                && let Some((promise, closer)) = self.forbids(op)
            {
                let what = "an earlier owner's write was acknowledged after the switch";
                case.add(promise, what.into(), &[closer, exhibit]);
            }
            if op.outcome == Outcome::Fenced && op.answered < tenure.left {
                let promise = if tenure.outlived_a_move { Promise::P5 } else { Promise::P2 };
                case.add(promise, "the rightful owner was refused".into(), &[exhibit]);
            }
        }
    }
}
