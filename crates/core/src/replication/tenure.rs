//! Which members have lately been a volume's target, so that balancing undoes no earlier change.
//!
//! Each replica watches for itself. So this covers failovers and drains too, and outlasts a controller.

use std::time::Duration;

use baton_proto::activity::COOL_DOWN;
use baton_proto::limits::REPLICAS;
use baton_proto::{ReplicaId, Time};

/// A target that has taken over from another is not offered for balancing until it is this old. By then
/// it has served the backlog of the change, and its reports show its own work.
const TENURE_MIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Tenures {
    present: Option<ReplicaId>,
    /// Those before it, the latest first, each with when it was replaced.
    past: [Option<(ReplicaId, Time)>; REPLICAS - 1],
}

impl Tenures {
    pub fn note_target(&mut self, now: Time, target: ReplicaId) {
        if let Some(old) = self.present.replace(target).filter(|old| *old != target) {
            let earlier = self.past.into_iter().flatten().find(|(id, _)| *id != target);
            self.past = [Some((old, now)), earlier];
        }
    }

    /// Whether balancing may pass the present target's role to this member.
    pub fn may_pass_to(&self, now: Time, heir: ReplicaId) -> bool {
        let wait = |id| if id == heir { COOL_DOWN } else { TENURE_MIN };
        self.past.into_iter().flatten().all(|(id, ended)| now - ended >= wait(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_target_stays_for_a_while_and_goes_back_to_neither_of_the_last_two() {
        let ([a, b, c], mut tenures) = ([1, 2, 3].map(ReplicaId), Tenures::default());
        let heirs = |it: &Tenures, now| [a, b, c].map(|heir| it.may_pass_to(now, heir));
        tenures.note_target(Time(0), a);
        assert_eq!(heirs(&tenures, Time(0)), [true; 3]);

        tenures.note_target(Time(0), b);
        assert_eq!(heirs(&tenures, Time(1)), [false; 3]);
        let later = Time(0) + TENURE_MIN;
        tenures.note_target(later, b);
        assert_eq!(heirs(&tenures, later), [false, true, true]);

        tenures.note_target(later, c);
        assert_eq!(heirs(&tenures, later + TENURE_MIN), [false, false, true]);
        assert_eq!(heirs(&tenures, Time(0) + COOL_DOWN), [true, false, true]);
    }
}
