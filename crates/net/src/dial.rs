//! Keeps trying to reach those that an endpoint wants a connection to.
//!
//! ```text
//!         due               TCP connects
//!  Waiting ──▶ Connecting ──────────────▶ Open   (also by a connection that the other end dialled)
//!     ▲            │ refused, or silent     │ closed
//!     └────────────┴────────────────────────┘
//! ```

use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use baton_proto::{Role, ShardId, Time};
use mio::Token;
use mio::net::TcpStream;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg32;
use rustc_hash::FxHashMap;

use crate::tls::Ticket;
use crate::{Credentials, NEVER, entropy};

/// TCP would repeat a lost SYN only after a second, and then ever more rarely.
const CONNECT_PATIENCE: Duration = Duration::from_millis(200);
/// When many dials go unanswered, the fault is probably one and the same. They take turns at this
/// pace, and the first that gets through sets all the others going.
const SILENT_PACE: Duration = Duration::from_millis(70);
const CONNECT_PATIENCE_MAX: Duration = Duration::from_secs(1);
/// The wait doubles from nothing, since a dying process may still accept the first dial.
const BACKOFF_MIN: Duration = Duration::from_millis(1);
const BACKOFF_MAX: Duration = Duration::from_millis(128);
/// A shard that has refused so many dials in a row, which takes about 10 s, is dialled only once in
/// [`REST`]. It dials its peers itself when it is back, and a host [hastens](Dials::hasten) a dial that it needs.
const REFUSALS_MAX: u32 = 80;
const REST: Duration = Duration::from_secs(2);
/// No I/O waits for a controller, and thousands of machines dial one that is down.
const CONTROLLER_BACKOFF_MAX: Duration = Duration::from_millis(512);
/// After a refusal that only an operator can mend.
const MISCONDUCT_BACKOFF: Duration = Duration::from_secs(1);
/// A connection that ends sooner than this after it opened counts as a failure.
const STEADY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Goal {
    Shard(ShardId),
    /// Which controller it is, its certificate will tell.
    Controller(SocketAddr),
}

impl Goal {
    pub fn role(self) -> Role {
        match self {
            Goal::Shard(_) => Role::Node,
            Goal::Controller(_) => Role::Control,
        }
    }
}

enum State {
    Waiting { until: Time },
    Connecting { token: Token, stream: TcpStream, until: Time },
    Open(Token),
}

struct Dial {
    state: State,
    /// Attempts since the last connection was up.
    failures: u32,
    /// Dials in a row that were refused, and not hastened.
    refusals: u32,
    /// Connections in a row that were up only briefly.
    flaps: u32,
    /// Its last connect had no answer.
    silent: bool,
    /// An earlier connect, which is left open beside later ones in case its answer is only late.
    /// Otherwise no member could be reached that is further away than a connect's patience.
    overdue: Option<(Token, TcpStream, Time)>,
    ticket: Option<Ticket>,
}

pub(crate) struct Dials {
    dials: FxHashMap<Goal, Dial>,
    connecting: FxHashMap<Token, Goal>,
    /// Nothing is due before this.
    next: Time,
    /// The last turn given to a silent dial.
    last_turn: Time,
    /// A silent dial has been answered, so the others are due.
    hasten: bool,
    rng: Pcg32,
}

/// How a TCP connect ended.
pub(crate) enum Connect {
    Made(TcpStream, SocketAddr),
    Refused,
    Failed,
}

impl Dials {
    pub fn new() -> Self {
        let rng = Pcg32::seed_from_u64(entropy());
        let (dials, connecting) = Default::default();
        Self { dials, connecting, next: NEVER, last_turn: Time(0), hasten: false, rng }
    }

    pub fn poll_timeout(&self) -> Time {
        self.next
    }

    /// Returns whether the goal is new.
    pub fn add(&mut self, goal: Goal) -> bool {
        let is_new = !self.dials.contains_key(&goal);
        if is_new {
            let state = State::Waiting { until: Time(0) };
            self.dials.insert(
                goal,
                Dial {
                    state,
                    failures: 0,
                    refusals: 0,
                    flaps: 0,
                    silent: false,
                    overdue: None,
                    ticket: None,
                },
            );
            self.next = Time(0);
        }
        is_new
    }

    pub fn remove(&mut self, goal: Goal) {
        self.set(goal, State::Waiting { until: NEVER });
        self.drop_overdue(goal);
        self.dials.remove(&goal);
    }

    /// The connection that serves the goal, whether or not it is up yet.
    pub fn connection(&self, goal: Goal) -> Option<Token> {
        match self.dials.get(&goal)?.state {
            State::Open(token) => Some(token),
            _ => None,
        }
    }

    /// Only a goal that has been added has one.
    pub fn ticket(&mut self, goal: Goal, credentials: &Credentials) -> Option<&Ticket> {
        let dial = self.dials.get_mut(&goal)?;
        dial.ticket.take_if(|ticket| ticket.is_outdated(credentials));
        Some(dial.ticket.get_or_insert_with(|| Ticket::blank(credentials)))
    }

    /// The goals to dial now. Each then waits, as for an unknown address, unless it is
    /// [`started`](Self::started) or [`failed`](Self::failed).
    pub fn take_due(&mut self, now: Time) -> Vec<Goal> {
        let mut due = Vec::new();
        if now >= self.next {
            self.next = NEVER;
            let hasten = mem::take(&mut self.hasten);
            for (goal, dial) in &mut self.dials {
                match dial.state.deadline() {
                    deadline if deadline <= now || (hasten && dial.silent) => {
                        dial.silent = !hasten && matches!(dial.state, State::Connecting { .. });
                        due.push(*goal);
                    }
                    deadline => self.next = self.next.min(deadline),
                }
            }
            due.iter().for_each(|goal| self.give_up_attempt(now, *goal));
        }
        due
    }

    /// Addresses have been learnt: tries again those that were waiting for one, or resting.
    pub fn wake(&mut self) {
        for dial in self.dials.values_mut() {
            if let State::Waiting { until } = &mut dial.state
                && (*until == NEVER || dial.refusals >= REFUSALS_MAX)
            {
                (*until, self.next) = (Time(0), Time(0));
            }
        }
    }

    /// Something waits for this goal. If it is resting, it is dialled now, and often for about a second.
    pub fn hasten(&mut self, goal: Goal) {
        let Some(dial) = self.dials.get_mut(&goal) else { return };
        if let (State::Waiting { until }, REFUSALS_MAX..) = (&mut dial.state, dial.refusals) {
            (*until, self.next) = (Time(0), Time(0));
        }
        dial.refusals = dial.refusals.min(REFUSALS_MAX - REFUSALS_MAX / 10);
    }

    pub fn started(&mut self, now: Time, goal: Goal, token: Token, stream: TcpStream) {
        let mut until = now + self.jitter(CONNECT_PATIENCE);
        if self.dials[&goal].silent {
            until = (self.last_turn + SILENT_PACE).clamp(until, now + CONNECT_PATIENCE_MAX);
            self.last_turn = until;
        }
        self.set(goal, State::Connecting { token, stream, until });
        self.connecting.insert(token, goal);
    }

    /// Looks at a connecting socket that has had an event.
    pub fn finish(&mut self, now: Time, token: Token) -> Option<(Goal, Connect)> {
        let goal = self.connecting.remove(&token)?;
        self.note_answer(goal);
        if let Some((_, stream, until)) =
            self.dials.get_mut(&goal)?.overdue.take_if(|it| it.0 == token)
        {
            self.set(goal, State::Connecting { token, stream, until });
        }
        self.drop_overdue(goal);
        let dial = self.dials.get_mut(&goal)?;
        let State::Connecting { stream, .. } = mem::replace(&mut dial.state, State::Open(token))
        else {
            unreachable!("only a connecting dial has its token listed");
        };
        let address = match stream.take_error() {
            Ok(None) => stream.peer_addr(),
            Ok(Some(error)) | Err(error) => Err(error),
        };
        Some(match address {
            Ok(address) => (goal, Connect::Made(stream, address)),
            Err(error) => (goal, self.failed(now, goal, &error)),
        })
    }

    pub fn failed(&mut self, now: Time, goal: Goal, error: &io::Error) -> Connect {
        let is_refused = error.kind() == ErrorKind::ConnectionRefused;
        let mut at_least = Duration::ZERO;
        if let (Goal::Shard(_), Some(dial)) = (goal, self.dials.get_mut(&goal)) {
            dial.refusals = if is_refused { dial.refusals.saturating_add(1) } else { 0 };
            if dial.refusals >= REFUSALS_MAX {
                at_least = REST;
            }
        }
        self.back_off(now, goal, at_least);
        if is_refused { Connect::Refused } else { Connect::Failed }
    }

    /// This connection is up, whoever dialled it, so any attempt of ours can end.
    pub fn reached(&mut self, goal: Goal, token: Token) {
        self.note_answer(goal);
        self.drop_overdue(goal);
        self.set(goal, State::Open(token));
    }

    /// `was_up_for` is `None` if the connection never got past its handshake.
    pub fn closed(
        &mut self,
        now: Time,
        goal: Goal,
        was_up_for: Option<Duration>,
        misconduct: bool,
    ) {
        if let (Some(dial), Some(span)) = (self.dials.get_mut(&goal), was_up_for) {
            dial.flaps = if span < STEADY { dial.flaps.saturating_add(1) } else { 0 };
            (dial.failures, dial.refusals) = (dial.flaps, 0);
        }
        self.back_off(now, goal, if misconduct { MISCONDUCT_BACKOFF } else { Duration::ZERO });
    }

    fn give_up_attempt(&mut self, now: Time, goal: Goal) {
        if self.dials[&goal].overdue.as_ref().is_some_and(|(.., until)| *until <= now) {
            self.drop_overdue(goal);
        }
        let dial = self.dials.get_mut(&goal).expect("only a goal is dialled");
        match mem::replace(&mut dial.state, State::Waiting { until: NEVER }) {
            State::Connecting { token, stream, .. } if dial.overdue.is_none() => {
                dial.overdue = Some((token, stream, now + 2 * CONNECT_PATIENCE_MAX));
            }
            State::Connecting { token, .. } => drop(self.connecting.remove(&token)),
            _ => {}
        }
    }

    fn drop_overdue(&mut self, goal: Goal) {
        if let Some((token, ..)) = self.dials.get_mut(&goal).and_then(|dial| dial.overdue.take()) {
            self.connecting.remove(&token);
        }
    }

    /// If it was silent, the way may be open to the others too.
    fn note_answer(&mut self, goal: Goal) {
        if self.dials.get_mut(&goal).is_some_and(|dial| mem::take(&mut dial.silent)) {
            (self.hasten, self.next, self.last_turn) = (true, Time(0), Time(0));
        }
    }

    fn back_off(&mut self, now: Time, goal: Goal, at_least: Duration) {
        let Some(dial) = self.dials.get_mut(&goal) else { return };
        let longest = match goal {
            Goal::Shard(_) => BACKOFF_MAX,
            Goal::Controller(_) => CONTROLLER_BACKOFF_MAX,
        };
        let wait = (BACKOFF_MIN * ((1 << dial.failures.min(16)) / 2)).min(longest);
        dial.failures = dial.failures.saturating_add(1);
        let until = now + self.jitter(wait.max(at_least));
        self.set(goal, State::Waiting { until });
    }

    fn set(&mut self, goal: Goal, state: State) {
        let Some(dial) = self.dials.get_mut(&goal) else { return };
        self.next = self.next.min(state.deadline());
        if let State::Connecting { token, .. } = mem::replace(&mut dial.state, state) {
            self.connecting.remove(&token);
        }
    }

    fn jitter(&mut self, span: Duration) -> Duration {
        span.mul_f32(self.rng.random_range(0.75..1.25))
    }
}

impl State {
    fn deadline(&self) -> Time {
        match self {
            State::Waiting { until } | State::Connecting { until, .. } => *until,
            State::Open(_) => NEVER,
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::NodeId;

    use super::*;

    const GOAL: Goal = Goal::Shard(ShardId { node: NodeId(1), index: 0 });

    /// Refuses each dial for this long, and counts them.
    fn refuse(dials: &mut Dials, now: &mut Time, span: Duration) -> usize {
        let (until, mut count) = (*now + span, 0);
        while *now < until {
            for goal in dials.take_due(*now) {
                dials.failed(*now, goal, &ErrorKind::ConnectionRefused.into());
                count += 1;
            }
            *now = *now + BACKOFF_MIN;
        }
        count
    }

    /// T201.
    #[test]
    fn a_long_dead_shard_is_dialled_seldom_unless_it_is_needed_or_there_is_news() {
        let (mut dials, mut now, second) = (Dials::new(), Time(1), Duration::from_secs(1));
        dials.add(GOAL);
        assert!(refuse(&mut dials, &mut now, 15 * second) >= REFUSALS_MAX as usize);
        assert!((4..=7).contains(&refuse(&mut dials, &mut now, 10 * second)));
        dials.wake();
        assert_eq!(refuse(&mut dials, &mut now, BACKOFF_MIN), 1);
        dials.hasten(GOAL);
        assert_eq!(refuse(&mut dials, &mut now, BACKOFF_MIN), 1);
        for _ in 0..20 {
            assert!(refuse(&mut dials, &mut now, 2 * BACKOFF_MAX) >= 1);
            dials.hasten(GOAL);
        }
        assert!(refuse(&mut dials, &mut now, 10 * second) <= 15);
    }
}
