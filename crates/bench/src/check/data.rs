//! What reads may return: each unit of a disk must behave as one atomic register.
//!
//! Every write has a value of its own, which makes the test exact and cheap (Gibbons and Korach,
//! "Testing shared memories", 1997). Take a value's write together with the reads that saw it. The
//! value was in place by the earliest end among them, and still in place at the latest start. The
//! history has a valid order unless two values each had to be in place before the other last was.

use super::fence::Fence;
use super::{Case, Promise};
use crate::clock::Micros;
use crate::history::{Kind, Outcome, Path, Purpose, Seen};

/// One op's part in one unit's history.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Touch {
    unit: u64,
    value: Seen,
    op: u32,
}

/// How long a value must have been in place.
struct Reign {
    /// `None` for the zeros that a disk starts with.
    write: Option<usize>,
    path: Path,
    began_after: Micros,
    began_by: Micros,
    lasted_until: Micros,
    /// The op that shows `lasted_until`.
    last_witness: usize,
}

pub fn check(fence: &Fence, case: &mut Case) {
    let mut reigns = Vec::new();
    for unit in touches(case).chunk_by(|a, b| a.unit == b.unit) {
        let offset = unit[0].unit * case.disk.unit;
        let values = unit.chunk_by(|a, b| a.value == b.value);
        reigns.clear();
        reigns.extend(values.filter_map(|value| reign(value, offset, fence, case)));
        if let Some(rivals) = rivals(&mut reigns) {
            accuse(rivals, offset, fence, case);
        } else if let Some(rivals) = out_of_turn(&mut reigns) {
            accuse(rivals, offset, fence, case);
        }
    }
}

fn touches(case: &Case) -> Vec<Touch> {
    let (disk, mut touches) = (case.disk, Vec::new());
    for (op, index) in disk.ops.iter().zip(0..) {
        let touch = |(unit, value)| Touch { unit, value, op: index };
        match op.access.kind {
            Kind::Write => touches.extend(disk.units(op).map(|it| touch((it, Seen::Write(index))))),
            Kind::Read => touches.extend(disk.units(op).zip(disk.seen_by(op)).map(touch)),
            Kind::Flush => {}
        }
    }
    touches.sort_unstable();
    touches
}

/// From all the touches of one value in one unit. A value that need never have been in place, or
/// that is a violation by itself, has no reign.
fn reign(touches: &[Touch], offset: u64, fence: &Fence, case: &mut Case) -> Option<Reign> {
    let (ops, first) = (&case.disk.ops, touches[0].op as usize);
    let last_witness = touches.last()?.op as usize;
    let lasted_until = ops[last_witness].sent;
    let write = match touches[0].value {
        Seen::Zeros => {
            return Some(Reign {
                write: None,
                path: Path::default(),
                began_after: 0,
                began_by: 0,
                lasted_until,
                last_witness,
            });
        }
        Seen::Write(write) if touches.iter().any(|touch| touch.op == write) => write as usize,
        wrong => {
            let what = format!("a read found data at {offset} that was never written: {wrong:?}");
            case.add(Promise::P7, what, &[case.exhibit(first)]);
            return None;
        }
    };
    let reads = || touches.iter().map(|touch| touch.op as usize).filter(|op| *op != write);
    if let Some((promise, closer)) = fence.forbids(&ops[write]) {
        let exhibits = [closer, case.exhibit(write), case.exhibit(reads().next()?)];
        case.add(promise, "an earlier owner's write landed after the switch".into(), &exhibits);
        return None;
    }
    let began_by =
        reads().map(|read| ops[read].answered).fold(fence.deadline(&ops[write]), Ord::min);
    let landed = ops[write].outcome == Outcome::Done || touches.len() > 1;
    let (path, began_after) = (ops[write].path, ops[write].sent);
    landed.then_some(Reign {
        write: Some(write),
        path,
        began_after,
        began_by,
        lasted_until,
        last_witness,
    })
}

/// Two values of which neither can have come first. The one to blame is given first: the older, or
/// if their writes overlapped, the one seen last.
fn rivals(reigns: &mut [Reign]) -> Option<(&Reign, &Reign)> {
    reigns.sort_unstable_by_key(|reign| reign.began_by);
    // For each prefix, the reign in it that lasted longest.
    let mut longest = Vec::<&Reign>::new();
    for (index, reign) in reigns.iter().enumerate() {
        let before = reigns[..index].partition_point(|it| it.began_by < reign.lasted_until);
        if let Some(&other) = longest[..before].last()
            && other.lasted_until > reign.began_by
        {
            let is_stale =
                other.began_by < reign.began_after || other.lasted_until > reign.lasted_until;
            return Some(if is_stale { (other, reign) } else { (reign, other) });
        }
        let so_far = longest.last().filter(|it| it.lasted_until > reign.lasted_until);
        longest.push(so_far.copied().unwrap_or(reign));
    }
    None
}

/// Writes on different paths may overlap in time, but the fence leaves them only one order.
fn out_of_turn(reigns: &mut [Reign]) -> Option<(&Reign, &Reign)> {
    reigns.sort_by_key(|reign| reign.path);
    let mut first_heir = None::<&Reign>;
    for peers in reigns.chunk_by(|a, b| a.path == b.path).rev() {
        if let Some(heir) = first_heir
            && let Some(stale) = peers.iter().find(|reign| reign.lasted_until > heir.began_by)
        {
            return Some((stale, heir));
        }
        first_heir = peers.iter().chain(first_heir).min_by_key(|reign| reign.began_by);
    }
    None
}

fn accuse((stale, newer): (&Reign, &Reign), offset: u64, fence: &Fence, case: &mut Case) {
    let ops = &case.disk.ops;
    let landed_late = stale.write.zip(newer.write).is_some_and(|(stale, newer)| {
        let (stale, newer) = (&ops[stale], &ops[newer]);
        let was_open = stale.outcome != Outcome::Done || fence.deadline(stale) < stale.answered;
        was_open && stale.path < newer.path
    });
    let (promise, what) = if landed_late {
        (Promise::P2, "a write from an earlier owner or session landed on a later one's")
    } else if ops[stale.last_witness].purpose == Purpose::ReadBack {
        (Promise::P1, "a write was lost")
    } else {
        (Promise::P3, "a read returned data that had been overwritten")
    };
    let witnesses = [newer.last_witness, stale.last_witness];
    let mut indexes: Vec<_> = stale.write.into_iter().chain(newer.write).chain(witnesses).collect();
    indexes.dedup();
    let exhibits: Vec<_> = indexes.into_iter().map(|index| case.exhibit(index)).collect();
    let [stale, newer] =
        [stale, newer].map(|it| it.write.map_or("zeros".into(), |op| format!("#{op}")));
    case.add(promise, format!("{what}: offset {offset} held {stale} after {newer}"), &exhibits);
}
