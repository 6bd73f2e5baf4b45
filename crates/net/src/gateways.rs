//! Which controllers a machine keeps a connection to. Normally it is one, its gateway.
//!
//! Each machine ranks the controllers by rendezvous hashing. So the machines are spread evenly, and
//! those of a controller that is lost are spread over the rest. A machine dials down its ranking as
//! far as the first controller that it trusts: one that has lately sent a heartbeat, or has only
//! just been dialled. It goes on dialling those above, and so returns to them when they recover.
//!
//! A controller sends heartbeats only while it has the catalog and hears its peers. So one rule
//! covers a controller that is dead, stopped or cut off. If none is fit, a machine connects to all.
//!
//! A revoked controller might go on sending heartbeats, and keep the news of its revocation from its
//! machines. So every few minutes a machine visits one of the others, which tells it all the news.
//! It does so every few seconds once a peer has shown it such a revocation.
//!
//! A name in DNS is looked up again while one of its addresses is dialled and not trusted.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use baton_proto::limits::GATEWAY_SILENCE;
use baton_proto::{Identity, Time, checksum};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg32;

use crate::names::Names;
use crate::{Address, NEVER, entropy};

/// A connection that is no longer needed stays for this long, while the other controllers learn of
/// the better one.
const LINGER: Duration = Duration::from_secs(2);
/// How long a controller that is dialled has for its first heartbeat. After a restart it has
/// thousands of handshakes to get through, and machines that dialled on would only add to them.
const TRIAL: Duration = GATEWAY_SILENCE.saturating_mul(2);
/// The mean time between visits. Each costs the controller as much as any new connection.
const VISIT_INTERVAL: Duration = Duration::from_secs(5 * 60);
const SUSPICIOUS_VISIT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    Dial(SocketAddr),
    Drop(SocketAddr),
}

#[derive(Clone, Copy)]
enum State {
    Unused,
    Wanted { trusted_until: Time },
    Lingering { until: Time },
}

pub(crate) struct Gateways {
    me: Identity,
    names: Names,
    /// The best first.
    ranked: Vec<(SocketAddr, State)>,
    review_at: Time,
    /// `None` while every controller is being dialled.
    visit_at: Option<Time>,
    visits: usize,
    visit_interval: Duration,
    rng: Pcg32,
}

impl Gateways {
    pub fn new(me: &Identity, from: IpAddr, controllers: &[Address]) -> Self {
        let mut gateways = Self {
            me: me.clone(),
            names: Names::new(from, controllers),
            ranked: Vec::new(),
            review_at: if controllers.is_empty() { NEVER } else { Time(0) },
            visit_at: None,
            visits: 0,
            visit_interval: VISIT_INTERVAL,
            rng: Pcg32::seed_from_u64(entropy()),
        };
        gateways.rank();
        gateways
    }

    /// Takes in the latest addresses, and drops those that no name has any more.
    fn rank(&mut self) -> Vec<Change> {
        let mut new = self.names.addresses();
        let gone = self.ranked.extract_if(.., |(address, _)| !new.remove(address));
        let changes = gone.map(|(address, _)| Change::Drop(address)).collect();
        self.ranked.extend(new.into_iter().map(|it| (it, State::Unused)));
        self.ranked.sort_by_cached_key(|(address, _)| {
            // A checksum alone is linear, and would rank them alike for names that are alike.
            let seed = checksum(format!("{} {address}", self.me).as_bytes());
            Pcg32::seed_from_u64(seed.into()).random::<u64>()
        });
        changes
    }

    pub fn poll_timeout(&self) -> Time {
        self.review_at
    }

    pub fn set_suspicious(&mut self, is_suspicious: bool) {
        let interval = if is_suspicious { SUSPICIOUS_VISIT_INTERVAL } else { VISIT_INTERVAL };
        if std::mem::replace(&mut self.visit_interval, interval) != interval {
            (self.visit_at, self.review_at) = (None, Time(0));
        }
    }

    pub fn handle_heartbeat(&mut self, now: Time, from: SocketAddr) {
        self.trust(from, now + GATEWAY_SILENCE);
    }

    /// The controller has picked up, and the machine is connected to no other. So it is on trial
    /// again, and those that rank below it are not needed.
    pub fn handle_answer(&mut self, now: Time, from: SocketAddr) {
        let Some(rank) = self.ranked.iter().position(|(address, _)| *address == from) else {
            return;
        };
        self.trust(from, now + TRIAL);
        for (_, state) in &mut self.ranked[rank + 1..] {
            if !matches!(state, State::Unused) {
                *state = State::Lingering { until: now };
            }
        }
    }

    /// The connection was refused, or has closed.
    pub fn handle_failure(&mut self, of: SocketAddr) {
        self.trust(of, Time(0));
    }

    pub fn review(&mut self, now: Time) -> Vec<Change> {
        let mut changes = Vec::new();
        if now < self.review_at {
            return changes;
        }
        self.review_at = NEVER;
        if self.names.collect() {
            changes = self.rank();
        }
        let mut has_gateway = false;
        for (address, state) in &mut self.ranked {
            let on_trial = State::Wanted { trusted_until: now + TRIAL };
            *state = match (*state, has_gateway) {
                (State::Unused, false) => {
                    changes.push(Change::Dial(*address));
                    on_trial
                }
                (State::Lingering { .. }, false) => on_trial,
                (State::Wanted { .. }, true) => State::Lingering { until: now + LINGER },
                (State::Lingering { until }, true) if until <= now => {
                    changes.push(Change::Drop(*address));
                    State::Unused
                }
                (unchanged, _) => unchanged,
            };
            if let State::Wanted { trusted_until: end } | State::Lingering { until: end } = *state
                && end > now
            {
                has_gateway = true;
                self.review_at = self.review_at.min(end);
            }
        }
        changes.extend(self.visit(now).map(Change::Dial));
        let is_failing = |address: &SocketAddr| {
            let mut states = self.ranked.iter().filter(|it| it.0 == *address).map(|it| it.1);
            states.any(|it| matches!(it, State::Wanted { trusted_until } if trusted_until <= now))
        };
        self.review_at = self.review_at.min(self.names.ask(now, is_failing));
        changes
    }

    /// Returns the controller to visit, if a visit is due. The unused ones take turns.
    fn visit(&mut self, now: Time) -> Option<SocketAddr> {
        let is_unused = |(_, state): &&mut (SocketAddr, State)| matches!(state, State::Unused);
        let mut unused: Vec<_> = self.ranked.iter_mut().filter(is_unused).collect();
        if unused.is_empty() {
            self.visit_at = None;
            return None;
        }
        let next = || now + self.visit_interval.mul_f32(self.rng.random_range(0.5..1.5));
        let due = *self.visit_at.get_or_insert_with(next);
        if now < due {
            self.review_at = self.review_at.min(due);
            return None;
        }
        let (address, state) = unused.swap_remove(self.visits % unused.len());
        *state = State::Lingering { until: now + TRIAL };
        (self.visit_at, self.visits) = (None, self.visits + 1);
        self.review_at = self.review_at.min(now + TRIAL);
        Some(*address)
    }

    fn trust(&mut self, controller: SocketAddr, until: Time) {
        match self.ranked.iter_mut().find(|(address, _)| *address == controller) {
            Some((_, State::Wanted { trusted_until })) => *trusted_until = until,
            Some((_, State::Lingering { until: end })) => *end = until.min(*end),
            _ => return,
        }
        self.review_at = Time(0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use baton_proto::Role;

    use super::Change::{Dial, Drop};
    use super::*;

    fn host(number: usize) -> (Gateways, [SocketAddr; 3]) {
        let controllers = [1, 2, 3].map(|last| SocketAddr::from(([10, 0, 0, last], 7401)));
        let gateways = Gateways::new(
            &Identity::new(Role::Host, format!("h{number}")),
            [10, 0, 1, 1].into(),
            &controllers.map(Address::from),
        );
        let ranked = [0, 1, 2].map(|rank| gateways.ranked[rank].0);
        (gateways, ranked)
    }

    #[test]
    fn machines_are_spread_evenly_and_so_are_those_of_a_lost_controller() {
        let mut counts = BTreeMap::<_, usize>::new();
        (0..6000).for_each(|number| *counts.entry(host(number).1).or_default() += 1);
        assert_eq!(counts.len(), 6);
        assert!(counts.values().all(|count| (900..1100).contains(count)), "{counts:?}");
    }

    #[test]
    fn a_machine_leaves_a_dead_controller_at_once_and_returns_when_it_is_back() {
        let (mut gateways, [first, second, _]) = host(1);
        let mut now = Time(1);
        assert_eq!(gateways.review(now), [Dial(first)]);
        gateways.handle_failure(first);
        assert_eq!(gateways.review(now), [Dial(second)]);

        let mut run = |alive: &[SocketAddr]| -> Vec<_> {
            let step = |_| {
                now = now + GATEWAY_SILENCE / 3;
                alive.iter().for_each(|&it| gateways.handle_heartbeat(now, it));
                gateways.review(now)
            };
            (0..20).flat_map(step).collect()
        };
        assert_eq!(run(&[second]), []);
        assert_eq!(run(&[first, second]), [Drop(second)]);
    }

    #[test]
    fn when_all_return_together_a_machine_waits_for_the_best_that_answers() {
        let (mut gateways, [first, second, third]) = host(1);
        for controller in [first, second, third] {
            assert_eq!(gateways.review(Time(1)), [Dial(controller)]);
            gateways.handle_failure(controller);
        }
        gateways.handle_answer(Time(2), second);
        assert_eq!(gateways.review(Time(2)), [Drop(third)]);
        gateways.handle_answer(Time(3), first);
        assert_eq!(gateways.review(Time(3)), [Drop(second)]);
        assert_eq!(gateways.poll_timeout(), Time(3) + TRIAL);
    }

    #[test]
    fn a_machine_visits_each_other_controller_in_turn_however_well_its_gateway_behaves() {
        let (mut gateways, [first, second, third]) = host(1);
        let (mut now, mut changes) = (Time(1), Vec::new());
        while changes.len() < 5 {
            assert!(now < Time(0) + 4 * VISIT_INTERVAL, "only {changes:?}");
            now = now + GATEWAY_SILENCE / 3;
            gateways.handle_heartbeat(now, first);
            changes.extend(gateways.review(now));
        }
        assert_eq!(changes, [Dial(first), Dial(second), Drop(second), Dial(third), Drop(third)]);
    }

    #[test]
    fn while_no_controller_sends_heartbeats_a_machine_keeps_to_all() {
        let (mut gateways, ranked) = host(1);
        let mut changes = Vec::new();
        while gateways.poll_timeout() != NEVER {
            changes.extend(gateways.review(gateways.poll_timeout()));
        }
        assert_eq!(changes, ranked.map(Dial));
    }
}
