//! The record of all that one VM sent, and what it got back.

use std::ops::Range;

use crate::clock::{Micros, NEVER};
use crate::traffic::Access;

#[derive(Default)]
pub struct History {
    pub disks: Vec<DiskHistory>,
    /// In the order in which they began.
    pub tenures: Vec<Tenure>,
    /// When the VM went on after its host had been stopped or killed, there or elsewhere.
    pub resumed: Vec<Micros>,
    pub handoffs: Vec<Handoff>,
    /// Connections that a living agent closed on the owner.
    pub hangups: u64,
    /// Those that have been read.
    pub snapshots: Vec<Snapshot>,
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Handoff {
    pub span: Range<Micros>,
    /// The migration held the destination's writes.
    pub is_held: bool,
}

/// A snapshot of all the VM's disks.
pub struct Snapshot {
    pub name: String,
    /// From before the call was made until after its answer came.
    pub call: Range<Micros>,
    /// What was read from it: a disk, a unit of that disk, and its value.
    pub sample: Vec<(usize, u64, Seen)>,
}

/// The VM's stay on one host, under one generation. An aborted destination has one too.
pub struct Tenure {
    pub host: usize,
    /// Until then this host is the rightful owner, and must not be refused.
    pub left: Micros,
    /// When the host woke, if the VM was forced off it.
    pub woke: Micros,
    /// A move away from here has been aborted.
    pub outlived_a_move: bool,
}

impl Tenure {
    pub fn on(host: usize) -> Self {
        Self { host, left: NEVER, woke: NEVER, outlived_a_move: false }
    }
}

#[derive(Default)]
pub struct DiskHistory {
    pub volume: String,
    /// The bytes that one stamp covers.
    pub unit: u64,
    /// In the order in which they were sent. A write's stamps carry its index.
    pub ops: Vec<Op>,
    /// What reads returned: runs of like units, each with its length.
    pub seen: Vec<(Seen, u32)>,
}

impl DiskHistory {
    pub fn units(&self, op: &Op) -> Range<u64> {
        op.access.offset / self.unit..(op.access.offset + op.access.length) / self.unit
    }

    /// Notes what the read with this index returned, unit by unit.
    pub fn saw(&mut self, read: usize, units: impl Iterator<Item = Seen>) {
        let start = self.seen.len();
        for unit in units {
            match self.seen[start..].last_mut() {
                Some((seen, count)) if *seen == unit => *count += 1,
                _ => self.seen.push((unit, 1)),
            }
        }
        self.ops[read].seen = start as u32..self.seen.len() as u32;
    }

    pub fn seen_by(&self, read: &Op) -> impl Iterator<Item = Seen> {
        let runs = &self.seen[read.seen.start as usize..read.seen.end as usize];
        runs.iter().flat_map(|(seen, count)| std::iter::repeat_n(*seen, *count as usize))
    }

    /// Every range that any write was sent to, whatever became of it. Sorted and merged.
    pub fn written(&self) -> Vec<Range<u64>> {
        let writes = self.ops.iter().map(|op| op.access).filter(|it| it.kind == Kind::Write);
        let mut ranges: Vec<_> = writes.map(|it| it.offset..it.offset + it.length).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, merged| {
            let touches = next.start <= merged.end;
            if touches {
                merged.end = merged.end.max(next.end);
            }
            touches
        });
        ranges
    }
}

/// One request on one connection. If the VM has to send it again, that is another op.
#[derive(Clone, Debug)]
pub struct Op {
    pub access: Access,
    pub purpose: Purpose,
    pub path: Path,
    pub due: Micros,
    /// Taken before the request leaves, and `answered` after its reply arrives.
    pub sent: Micros,
    pub answered: Micros,
    pub outcome: Outcome,
    /// A read's part of [`DiskHistory::seen`].
    pub seen: Range<u32>,
}

impl Op {
    pub fn is_acknowledged_write(&self) -> bool {
        self.access.kind == Kind::Write && self.outcome == Outcome::Done
    }
}

/// One connection, in the order in which a VM made them. Once a write is acknowledged on one, no
/// write from an earlier one may land: a later tenure has a higher generation, and a later dial in
/// the same tenure is to a restarted agent, which has a new session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path {
    pub tenure: u32,
    pub dial: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
    Flush,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The fill, and the ageing that follows it.
    Fill,
    /// The workload's own requests, which alone are timed.
    Load,
    /// A destination's first write.
    Handoff,
    /// The source's write after an aborted move.
    AfterAbort,
    /// A destination's first read, or a source's last flush.
    Migration,
    /// From a VM whose host is stopped, or which has been forced off it.
    Zombie,
    ReadBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Unanswered,
    Done,
    /// EPERM. Part of a long write may still have landed before the switch.
    Fenced,
    Failed {
        errno: u32,
    },
    /// The connection closed on a host that the VM had left. A write may have landed.
    Closed,
    /// The connection closed, and the VM sent the request again. A write may have landed.
    Resent,
}

/// What a read found in one unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Seen {
    Zeros,
    /// The data of the op with this index.
    Write(u32),
    /// Sound data from another offset or disk.
    Misplaced,
    Damaged,
}
