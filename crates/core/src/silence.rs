//! How long a peer may be mute before it counts as lost, judged by how punctual everyone has been.
//!
//! A stopped peer looks like a slow one. So the wait is short only while no heartbeat has been late,
//! this shard's own included, and grows to [`SILENCE`] once one has been a whole interval late.
//!
//! It also looks like one whose connection is in TCP's timeout of 200 ms. So it is then dialled anew,
//! and is lost only if that brings no word either.
//!
//! Heartbeats are too far apart to tell any sooner. But a host's request that is relayed to the peer should
//! bring a word at once. So in a very punctual cluster one that brings none [shortens the wait](Punctuality::haste).

use std::time::Duration;

use baton_proto::Time;
use baton_proto::limits::{HEARTBEAT_INTERVAL, HICCUP, SILENCE};

use crate::tuning::{JITTER, RECENT};

/// A glitch that takes a peer's heartbeat, and the redial too, has then taken one of every other peer's.
const PATIENCE_MIN: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// The least for a peer that owes an answer. With the redial, that outlasts a pause of 40 ms and the long turn after it.
const HASTE: Duration = Duration::from_millis(38);
/// A peer is waited for this many times as long as any heartbeat has lately been late.
const MARGIN: u32 = (SILENCE.as_millis() / HEARTBEAT_INTERVAL.as_millis()) as u32;

/// What some other peer shows about the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bystander {
    /// It is mute too.
    Unheard,
    /// Its link has just lost packets, so a redial may be lost too.
    Lossy,
    Clear,
}

impl Bystander {
    pub fn new(now: Time, last_word_at: Time, resent_at: Option<Time>) -> Self {
        if now - last_word_at >= HEARTBEAT_INTERVAL + 2 * JITTER {
            Self::Unheard
        } else if resent_at.is_some_and(|at| now - at < HICCUP) {
            Self::Lossy
        } else {
            Self::Clear
        }
    }
}

#[derive(Default)]
pub struct Punctuality {
    /// The most that a heartbeat was late in the present period, and in the one before.
    lateness: [Duration; 2],
    period_began: Option<Time>,
}

impl Punctuality {
    pub fn note(&mut self, now: Time, lateness: Duration) {
        let before = match self.period_began {
            // Nothing is known of the time before the start.
            None => Some(HICCUP / MARGIN),
            Some(began) => (now - began >= RECENT / 2).then_some(self.lateness[0]),
        };
        if let Some(before) = before {
            (self.lateness, self.period_began) = ([Duration::ZERO, before], Some(now));
        }
        self.lateness[0] = self.lateness[0].max(lateness.min(SILENCE));
    }

    /// `None` if being mute proves nothing. `best` is the best of all the peers.
    pub fn patience(&self, best: Bystander, slack: Duration) -> Option<Duration> {
        let least = match best {
            Bystander::Unheard => return None,
            Bystander::Lossy => HICCUP,
            Bystander::Clear => PATIENCE_MIN,
        };
        let patience = least.max(MARGIN * self.lateness[0].max(self.lateness[1])) + slack;
        (patience < SILENCE).then_some(patience)
    }

    /// When to give up on a peer that has not spoken since a request was relayed to it.
    pub fn haste(&self, last_word_at: Time, relayed_at: Time) -> Option<Time> {
        let is_punctual = MARGIN / 2 * self.lateness[0].max(self.lateness[1]) <= HASTE;
        // The host has waited for the rest before it asked.
        is_punctual.then(|| (last_word_at + HASTE).max(relayed_at + HASTE / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_is_short_only_after_a_spell_of_punctual_heartbeats() {
        let (mut punctuality, mut now) = (Punctuality::default(), Time(0));
        let mut after = |seconds: u32, late_ms| {
            for _ in 0..seconds {
                now = now + Duration::from_secs(1);
                punctuality.note(now, Duration::from_millis(late_ms));
            }
            punctuality.patience(Bystander::Clear, Duration::ZERO).map(|it| it.as_millis())
        };
        assert_eq!([after(4, 1), after(6, 1), after(1, 20)], [250, 100, 160].map(Some));
        assert_eq!([after(1, 50), after(4, 1), after(6, 1)], [None, None, Some(100)]);
    }
}
