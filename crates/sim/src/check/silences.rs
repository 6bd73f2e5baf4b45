//! Which shards have gone without an answer from which, by the heartbeats that the network delivered.
//! It asks no shard whom it misses.

use std::time::Duration;

use baton_proto::limits::HEARTBEAT_INTERVAL;
use baton_proto::peer::{Body, Heartbeat, PeerMessage};
use baton_proto::{BootId, Message, Time};
use rustc_hash::FxHashMap;

use crate::network::{Input, Pid};

/// How long real nodes wait before they demote a voter.
const DEMOTE_AFTER: Duration = Duration::from_secs(30);
/// How long a member's consent to be built anew justifies its demotion.
const RENEWAL_TIME: Duration = Duration::from_secs(10);
/// No shorter wait for a flush justifies a demotion.
const STUCK: Duration = Duration::from_secs(3);
/// How long a survivor's agreement holds, for a member that is in touch and can't flush.
const AGREEMENT_TIME: Duration = Duration::from_secs(10);

/// The target must have missed a voter for the whole time, and the other survivor for half of it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Proposer,
    Seconder,
}

const PARTS: [Part; 2] = [Part::Proposer, Part::Seconder];

pub struct Silences {
    /// The shortest that the run has had, since a demotion may be committed long after it was agreed.
    demote_after: Duration,
    /// The last answer, by who got it and who gave it.
    answers: FxHashMap<(Pid, Pid), Answer>,
    /// When each first had to do with another, by the true time and by its own clock.
    met: FxHashMap<(Pid, Pid), (Time, Time)>,
    /// When the last silence ended that would justify a part in a demotion.
    ended: FxHashMap<(Pid, Pid, Part), Time>,
    /// When each last agreed to be built anew, which begins with a demotion too.
    renewed: FxHashMap<Pid, Time>,
    /// When each last heard that another had flushed nothing for long enough to justify that.
    stuck: FxHashMap<(Pid, Pid, Part), Time>,
    /// Each one's run, by the last heartbeat that anyone got from it.
    boots: FxHashMap<Pid, BootId>,
}

/// Its times are by the clock of the shard that got it.
struct Answer {
    boots: [BootId; 2],
    asked: Time,
    arrived: Time,
    /// The same by the true time, since that clock begins anew with its machine.
    truly_arrived: Time,
}

impl Default for Silences {
    fn default() -> Self {
        let (answers, met, ended, renewed, stuck, boots) = Default::default();
        Self { demote_after: DEMOTE_AFTER, answers, met, ended, renewed, stuck, boots }
    }
}

impl Silences {
    pub fn note_demote_after(&mut self, span: Option<Duration>) {
        self.demote_after = self.demote_after.min(span.unwrap_or(DEMOTE_AFTER));
    }

    pub fn note_contact(&mut self, times: (Time, Time), shard: Pid, peer: Pid) {
        self.met.entry((shard, peer)).or_insert(times);
    }

    /// `local` is what the clock of `to` shows.
    pub fn observe(&mut self, (now, local): (Time, Time), from: Pid, to: Pid, input: &Input) {
        self.note_contact((now, local), to, from);
        if let Input::Message(Message::Peer(PeerMessage::Heartbeat(it))) = input {
            self.boots.insert(from, it.boot);
            let flush_time = Duration::from_micros(it.health.flush_us.into());
            for part in PARTS {
                if flush_time >= STUCK.max(self.patience(part)) {
                    self.stuck.insert((to, from, part), now);
                }
            }
        }
        // With no time to wait, a refused connection or a restart is absence enough.
        let is_hasty = self.demote_after.is_zero();
        let were_silent = match input {
            // That lasts until the next answer.
            Input::Link(_) => [is_hasty && self.answers.remove(&(to, from)).is_some(); 2],
            Input::Message(Message::Peer(PeerMessage::Heartbeat(heartbeat)))
                if let Heartbeat { boot, echo: Some(echo), .. } = &**heartbeat =>
            {
                let answer = Answer {
                    boots: [echo.boot, *boot],
                    asked: echo.sent,
                    arrived: local,
                    truly_arrived: now,
                };
                let were_silent = match self.answers.get(&(to, from)) {
                    Some(last) if last.boots == answer.boots && last.asked >= answer.asked => {
                        return;
                    }
                    Some(last) if last.boots != answer.boots && is_hasty => [true; 2],
                    _ => PARTS.map(|part| self.is_silent((now, local), from, to, part)),
                };
                if is_hasty {
                    self.answers.retain(|key, it| key.0 != to || it.boots[0] == echo.boot);
                }
                self.answers.insert((to, from), answer);
                were_silent
            }
            Input::Message(Message::Peer(PeerMessage::Replica(it))) => {
                self.renewed.extend(matches!(it.body, Body::Renew).then_some((from, now)));
                return;
            }
            Input::Message(_) => return,
        };
        for (part, _) in PARTS.into_iter().zip(were_silent).filter(|it| it.1) {
            self.ended.insert((to, from, part), now);
        }
    }

    /// Whether `survivor` has had cause to agree to a demotion since `target` last heard from the member.
    pub fn has_missed(&self, times: (Time, Time), survivor: Pid, absent: Pid, target: Pid) -> bool {
        let since = self.answers.get(&(target, absent)).map_or(Time(0), |it| it.truly_arrived);
        let part = if survivor == target { Part::Proposer } else { Part::Seconder };
        let key = (survivor, absent, part);
        self.is_silent(times, absent, survivor, part)
            || self.renewed.get(&absent).is_some_and(|at| times.0 - *at < RENEWAL_TIME)
            || self.stuck.get(&key).is_some_and(|at| times.0 - *at < AGREEMENT_TIME)
            || self.ended.get(&key).is_some_and(|at| *at >= since)
    }

    /// Whether the last answer that `shard` has from `peer` is of an earlier run.
    pub fn is_outdated(&self, shard: Pid, peer: Pid) -> bool {
        self.answers
            .get(&(shard, peer))
            .is_some_and(|it| self.boots.get(&peer) != Some(&it.boots[1]))
    }

    fn patience(&self, part: Part) -> Duration {
        match part {
            Part::Proposer => self.demote_after,
            Part::Seconder => self.demote_after / 2,
        }
    }

    fn is_silent(&self, (now, local): (Time, Time), from: Pid, to: Pid, part: Part) -> bool {
        let enough = self.patience(part).max(2 * HEARTBEAT_INTERVAL);
        let is_long =
            |(truly, by_its_clock): (Time, Time)| (now - truly).max(local - by_its_clock) >= enough;
        match self.answers.get(&(to, from)) {
            Some(last) => {
                let is_to_earlier_run = self.boots.get(&to) != Some(&last.boots[0]);
                (is_to_earlier_run && self.demote_after.is_zero())
                    || is_long((last.truly_arrived, last.arrived))
            }
            None => {
                self.demote_after.is_zero()
                    || self.met.get(&(to, from)).copied().is_some_and(is_long)
            }
        }
    }
}
