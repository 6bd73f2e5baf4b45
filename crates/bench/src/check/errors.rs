//! The rightful owner gets no error. No workload's faults or size leave room for one.

use super::{Case, Promise};
use crate::history::{Kind, Outcome, Purpose};

pub(super) fn check(case: &mut Case) {
    for (index, op) in case.disk.ops.iter().enumerate() {
        let had_left = op.answered >= case.history.tenures[op.path.tenure as usize].left;
        let (promise, what) = match (op.outcome, op.access.kind) {
            (Outcome::Failed { .. } | Outcome::Closed, _) if op.purpose == Purpose::ReadBack => {
                (Promise::P1, "what was written could not be read back")
            }
            (Outcome::Failed { .. }, Kind::Read) if !had_left => (Promise::P3, "a read failed"),
            (Outcome::Failed { .. }, _) if !had_left => (Promise::P4, "a write or flush failed"),
            _ => continue,
        };
        case.add(promise, what.into(), &[case.exhibit(index)]);
    }
}
