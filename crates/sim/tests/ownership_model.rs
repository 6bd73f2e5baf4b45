//! An exhaustive check of the real [`Ownership`] rules, as a VM's disks move from host to host.
//!
//! Each disk's log is taken as given: one step applies one record to one disk. Callers are not
//! modelled one by one. The state holds every answer that anyone may have had, and any call that
//! those answers allow can be made at any later time, any number of times. That covers every
//! controller or agent that is slow, is repeated, or has died and been replaced.

use baton_proto::planted::Bug;
use baton_proto::{Generation, Grant, HostId, Outcome, Ownership, SessionId, Writer};
use stateright::{Checker, Model, Property};

const LEAD: usize = 0;

/// One VM. It is attached under generation 1, and move `m` goes to generation `m + 1`.
#[derive(Clone, Copy)]
struct Moves {
    disks: usize,
    moves: usize,
    /// Runs of the agent in each generation, each with a session of its own.
    runs: u64,
    /// Writes that each session may add on the lead disk. The other disks get one.
    writes: u64,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// Claims and withdrawals go to the disks in any order.
    NoLeadVolume,
    /// The destination acknowledges a write before all its claims are committed.
    AckBeforeClaims,
    Planted(Bug),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Promise {
    OneOwner,
    SafeAbort,
    WholeVms,
    ExactlyOnce,
    /// No caller is refused for good while it is in the right.
    TrueRefusals,
}

/// What has been answered for one generation on one disk.
#[derive(Clone, Default, Debug, PartialEq, Eq, Hash)]
struct Answers {
    offered: bool,
    claimed: bool,
    withdrawn: bool,
    /// The latest run whose session has been opened.
    run: u64,
    /// How many writes have been applied, in all runs.
    written: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Vm {
    disks: Vec<Ownership>,
    /// By move, then by disk. Move 0 is the attachment.
    answers: Vec<Vec<Answers>>,
    broken: Option<Promise>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Offer,
    Claim,
    Withdraw,
    Release,
    Open { run: u64, previous: u64 },
    Write { run: u64, sequence: u64 },
}

/// The VM goes back and forth between two hosts.
fn grant(to: usize) -> Grant {
    Grant { generation: Generation(to as u64 + 1), host: HostId(to as u64 % 2) }
}

fn session(run: u64) -> Option<SessionId> {
    (run > 0).then_some(SessionId(run))
}

impl Vm {
    fn all(&self, to: usize, has: fn(&Answers) -> bool) -> bool {
        self.answers[to].iter().all(has)
    }

    fn any(&self, to: usize, has: fn(&Answers) -> bool) -> bool {
        self.answers[to].iter().any(has)
    }

    fn is_switched(&self, to: usize) -> bool {
        self.all(to, |disk| disk.claimed)
    }

    fn is_aborted(&self, to: usize) -> bool {
        self.answers[to][LEAD].withdrawn
    }

    /// The next move needn't wait for the last one's clean-up, only for its verdict.
    fn is_begun(&self, to: usize) -> bool {
        to == 0 || self.is_switched(to - 1) || self.is_aborted(to - 1)
    }

    fn later(&self, to: usize) -> impl Iterator<Item = usize> + use<> {
        to + 1..self.answers.len()
    }

    fn is_over(&self, to: usize) -> bool {
        self.is_aborted(to) || self.later(to).any(|next| self.any(next, |disk| disk.claimed))
    }

    /// Whether each aborted move has left every disk with the generation before it.
    fn aborts_kept_the_source(&self) -> bool {
        (1..self.answers.len()).filter(|&to| self.is_aborted(to)).all(|to| {
            let source = (0..to).rfind(|&from| self.is_switched(from)).map(grant);
            let moved_on = self.later(to).any(|next| self.any(next, |disk| disk.claimed));
            let mut owners = self.disks.iter().map(|disk| disk.owner.as_ref().map(|h| h.grant));
            !self.any(to, |disk| disk.claimed) && (moved_on || owners.all(|owner| owner == source))
        })
    }
}

impl Moves {
    fn calls(&self, vm: &Vm, to: usize, disk: usize) -> Vec<Call> {
        let lead = &vm.answers[to][LEAD];
        let goes_first = disk == LEAD || self.flaw == Some(Flaw::NoLeadVolume);
        let mut calls = vec![Call::Offer];
        if to > 0 && (goes_first || lead.withdrawn) {
            calls.push(Call::Withdraw);
        }
        if vm.later(to).any(|next| vm.is_switched(next)) {
            calls.push(Call::Release);
        }
        if !vm.all(to, |disk| disk.offered) {
            return calls;
        }
        if goes_first || lead.claimed {
            calls.push(Call::Claim);
        }
        // A run learns of the sessions before it, and writes once its own is open.
        let opened = vm.answers[to][disk].run;
        for run in 1..=self.runs {
            calls.extend((0..run.min(opened + 1)).map(|previous| Call::Open { run, previous }));
        }
        let writes = if disk == LEAD { self.writes } else { 1 };
        for run in 1..=opened {
            calls.extend((0..writes * run).map(|sequence| Call::Write { run, sequence }));
        }
        calls
    }

    /// Makes the call, notes its answer, and returns the promise that the answer breaks.
    fn call(&self, vm: &mut Vm, to: usize, disk: usize, call: Call) -> Option<Promise> {
        let (grant, ownership) = (grant(to), &mut vm.disks[disk]);
        let outcome = match call {
            Call::Offer => ownership.offer(grant),
            Call::Claim => ownership.claim(grant),
            Call::Withdraw => ownership.withdraw(grant.generation),
            Call::Release => ownership.release(grant.generation),
            Call::Open { run, previous } => {
                ownership.open(grant, session(previous), SessionId(run))
            }
            Call::Write { run, sequence } => {
                ownership.write(Writer { grant, session: SessionId(run), sequence })
            }
        };
        let answers = &mut vm.answers[to][disk];
        match (call, outcome) {
            (Call::Offer, Outcome::Applied) => answers.offered = true,
            (Call::Claim, Outcome::Applied) => answers.claimed = true,
            // An agent acknowledges the writes that have landed exactly if no claim is refused.
            (Call::Claim, _) if answers.claimed != (outcome == Outcome::Repeated) => {
                return Some(Promise::TrueRefusals);
            }
            (Call::Withdraw, Outcome::Applied) => answers.withdrawn = true,
            (Call::Withdraw, Outcome::TooLate) if !answers.claimed => {
                return Some(Promise::TrueRefusals);
            }
            (_, Outcome::Opened { next_sequence } | Outcome::Ended { next_sequence })
                if next_sequence != answers.written =>
            {
                return Some(Promise::ExactlyOnce);
            }
            // It would take another run's writes for its own.
            (Call::Open { run, previous }, Outcome::Opened { .. } | Outcome::Ended { .. })
                if ![run, previous].contains(&answers.run) =>
            {
                return Some(Promise::ExactlyOnce);
            }
            (Call::Open { run, .. }, Outcome::Opened { .. }) => {
                if run < answers.run {
                    return Some(Promise::ExactlyOnce);
                }
                answers.run = run;
            }
            (Call::Write { run, sequence }, Outcome::Applied) => {
                let in_order = (run, sequence) == (answers.run, answers.written);
                answers.written = sequence + 1;
                return self.judge_write(vm, to, disk, in_order);
            }
            (Call::Write { run, sequence }, Outcome::Repeated | Outcome::Fenced)
                if run == answers.run
                    && (sequence < answers.written) != (outcome == Outcome::Repeated) =>
            {
                return Some(Promise::ExactlyOnce);
            }
            // Nothing is known any more of an earlier run's writes.
            (Call::Write { run, .. }, Outcome::Repeated | Outcome::Fenced)
                if run != answers.run && answers.claimed =>
            {
                return Some(Promise::ExactlyOnce);
            }
            (_, Outcome::Fenced | Outcome::Ended { .. })
                if !vm.is_over(to) && !vm.any(to, |disk| disk.withdrawn) =>
            {
                return Some(Promise::TrueRefusals);
            }
            _ => {}
        }
        None
    }

    fn judge_write(&self, vm: &Vm, to: usize, disk: usize, in_order: bool) -> Option<Promise> {
        let is_acknowledged = |next| {
            vm.any(next, |disk| disk.written > 0)
                && (vm.is_switched(next) || self.flaw == Some(Flaw::AckBeforeClaims))
        };
        if vm.later(to).any(|next| vm.answers[next][disk].written > 0) {
            Some(Promise::OneOwner)
        } else if vm.later(to).any(is_acknowledged) {
            Some(Promise::WholeVms)
        } else if vm.is_aborted(to) {
            Some(Promise::SafeAbort)
        } else {
            (!in_order).then_some(Promise::ExactlyOnce)
        }
    }
}

impl Model for Moves {
    type State = Vm;
    /// The move, the disk, and what is asked of it.
    type Action = (usize, usize, Call);

    fn init_states(&self) -> Vec<Vm> {
        vec![Vm {
            disks: vec![Ownership::default(); self.disks],
            answers: vec![vec![Answers::default(); self.disks]; self.moves + 1],
            broken: None,
        }]
    }

    fn actions(&self, vm: &Vm, actions: &mut Vec<Self::Action>) {
        for to in (0..=self.moves).filter(|&to| vm.broken.is_none() && vm.is_begun(to)) {
            for disk in 0..self.disks {
                actions.extend(self.calls(vm, to, disk).into_iter().map(|call| (to, disk, call)));
            }
        }
    }

    fn next_state(&self, before: &Vm, (to, disk, call): Self::Action) -> Option<Vm> {
        if let Some(Flaw::Planted(bug)) = self.flaw {
            Bug::plant_in_thread(Some(bug));
        }
        let mut vm = before.clone();
        vm.broken = self.call(&mut vm, to, disk, call);
        (vm != *before).then_some(vm)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("P2", |_, vm: &Vm| vm.broken != Some(Promise::OneOwner)),
            Property::always("P5", |_, vm: &Vm| {
                vm.broken != Some(Promise::SafeAbort) && vm.aborts_kept_the_source()
            }),
            Property::always("P6", |model: &Moves, vm: &Vm| {
                let is_torn = |to| vm.any(to, |d| d.claimed) && vm.any(to, |d| d.withdrawn);
                vm.broken != Some(Promise::WholeVms) && !(0..=model.moves).any(is_torn)
            }),
            Property::always("exactly once", |_, vm: &Vm| vm.broken != Some(Promise::ExactlyOnce)),
            Property::always("true refusals", |_, vm: &Vm| {
                vm.broken != Some(Promise::TrueRefusals)
            }),
            Property::sometimes("every move is made, and written to", |model: &Moves, vm: &Vm| {
                (0..=model.moves).all(|to| vm.all(to, |disk| disk.written > 0))
            }),
            Property::sometimes("a move follows an abort", |_, vm: &Vm| {
                vm.is_aborted(1) && vm.is_switched(2)
            }),
        ]
    }
}

const SMALL: Moves = Moves { disks: 2, moves: 2, runs: 1, writes: 1, flaw: None };

fn check(model: Moves) -> impl Checker<Moves> {
    let checker = model.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

/// The safety properties that the flaw breaks.
fn broken_by(flaw: Flaw) -> Vec<&'static str> {
    let checker = check(Moves { flaw: Some(flaw), ..SMALL });
    let safety = ["P2", "P5", "P6", "exactly once", "true refusals"];
    safety.into_iter().filter(|name| checker.discovery(name).is_some()).collect()
}

#[test]
fn two_disks_keep_every_promise_through_two_moves_and_restarted_agents() {
    check(Moves { runs: 2, writes: 2, ..SMALL }).assert_properties();
}

#[test]
fn three_disks_keep_every_promise_through_two_moves() {
    check(Moves { disks: 3, ..SMALL }).assert_properties();
}

#[test]
fn without_a_lead_volume_an_abort_can_tear_a_vm() {
    let broken = broken_by(Flaw::NoLeadVolume);
    assert!(broken.contains(&"P5") && broken.contains(&"P6"), "{broken:?}");
}

#[test]
fn acknowledging_before_every_claim_lets_both_hosts_write() {
    assert_eq!(broken_by(Flaw::AckBeforeClaims), ["P6"]);
}

#[test]
fn without_the_fence_a_former_owner_overwrites_the_new_one() {
    assert!(broken_by(Flaw::Planted(Bug::NoFence)).contains(&"P2"));
}

#[test]
fn a_resend_applied_twice_is_found() {
    assert!(broken_by(Flaw::Planted(Bug::ResendAppliedTwice)).contains(&"exactly once"));
}
