//! Turns "far slower than its peers just now" into a verdict that neither hiccups nor flaps.
//!
//! ```text
//!  Healthy ◀──▶ Suspect ──▶ Sick ──▶ Recovering ──▶ Healthy
//!                  ▲                     │  (after a hold-down, which each relapse doubles)
//!                  └─────────────────────┘
//! ```

use std::time::Duration;

use baton_proto::health::{Diagnosis, Symptom, Verdict};
use baton_proto::limits::HICCUP;

use super::Latency;
use crate::tuning::{AWAY_FOR_GOOD, HOLD_DOWN_MAX, JITTER, LASTING, RECENT, STUCK_AFTER};

/// A shard is far slower than another if its latency is this many times as long, and longer by more
/// than jitter.
pub const FAR_SLOWER: u32 = 4;

pub fn is_far_slower(latency: Duration, other: Duration) -> bool {
    latency >= (other * FAR_SLOWER).max(other + JITTER)
}

/// The cost of losing one packet in twenty. Less is not worth an election on slow drives.
const HEAVY_LOSS: Duration = JITTER.saturating_mul(FAR_SLOWER);

/// What a shard's peers show of one measure.
#[derive(Clone, Copy)]
pub struct Norm {
    pub typical: Duration,
    /// Most have lately been as slow as this.
    pub common: Duration,
}

impl Norm {
    /// What a moment counts for in which the shard has measured `own`.
    fn weight_of(self, own: Duration) -> f32 {
        if !is_far_slower(own, self.typical) {
            return 0.0;
        }
        // A trouble that goes round would be at the next target soon. So it must last for as long as
        // the peers' is remembered, unless requests can't wait for that.
        let goes_round = !is_far_slower(own, self.common) && own < LASTING;
        if goes_round { LASTING.div_duration_f32(RECENT) } else { 1.0 }
    }
}

#[derive(Default)]
pub struct Judge {
    /// The time spent far slower, less half of the time spent otherwise. So a fault that bites
    /// only at times, as a capped drive's does, still adds up. It condemns once it is
    /// [`LASTING`], and a quarter of that makes a suspect.
    evidence: Duration,
    /// The time spent far slower, less all of the time spent otherwise. It goes on growing for as long as
    /// a trouble lasts.
    slow_for: Duration,
    /// The worst moment since there was last no evidence.
    worst: Option<Diagnosis>,
    /// All the bad moments since then, by cause. Any one of them may be put down to the wrong one.
    causes: Latency,
    /// Either `Healthy`, `Sick` or `Recovering`.
    standing: Verdict,
    hold_down: Duration,
    /// How long ago it ceased to be sick.
    well_for: Duration,
}

impl Judge {
    /// Takes in that the shard's latency and its peers' have been these for the `span` just past. Its loss
    /// is also weighed against their `links` alone, since drives that are all slow would hide it.
    ///
    /// If `starvation_may_pass`, a lack of CPU condemns only once it has lasted [`AWAY_FOR_GOOD`].
    pub fn weigh(
        &mut self,
        span: Duration,
        own: Latency,
        peers: Norm,
        links: Norm,
        starvation_may_pass: bool,
    ) {
        // One long pause or silence is no pattern.
        let (lasted, span) = (span.min(STUCK_AFTER), span.min(HICCUP));
        let loss = if own.loss >= HEAVY_LOSS { links.weight_of(own.loss) } else { 0.0 };
        let weight = peers.weight_of(own.total()).max(loss);
        if weight > 0.0 {
            // Only what stands out is a symptom.
            let only_loss = Latency { loss: own.loss, ..Latency::default() };
            let cause = if is_far_slower(own.total(), peers.typical) { own } else { only_loss };
            self.evidence = (self.evidence + span.mul_f64(weight.into())).min(2 * LASTING);
            self.slow_for = (self.slow_for + lasted).min(AWAY_FOR_GOOD);
            self.causes = self.worst.map_or(cause, |_| self.causes + cause);
            let diagnosis = diagnose(self.causes.worst_symptom(), own, peers.typical);
            let worse = self.worst.filter(|worst| worst.latency_us > diagnosis.latency_us);
            self.worst =
                Some(Diagnosis { symptom: diagnosis.symptom, ..worse.unwrap_or(diagnosis) });
        } else {
            self.evidence = self.evidence.saturating_sub(span / 2);
            self.slow_for = self.slow_for.saturating_sub(lasted);
            self.worst = self.worst.filter(|_| !self.evidence.is_zero());
        }

        let is_excused = starvation_may_pass && self.is_starved() && self.slow_for < AWAY_FOR_GOOD;
        self.well_for += span;
        match (self.standing, self.worst) {
            (Verdict::Sick(diagnosis), None) => {
                (self.standing, self.well_for) = (Verdict::Recovering(diagnosis), Duration::ZERO);
            }
            (Verdict::Sick(_), Some(_)) => {}
            (_, Some(diagnosis)) if self.evidence >= LASTING && !is_excused => {
                let is_relapse = self.well_for < HOLD_DOWN_MAX;
                self.hold_down = if is_relapse { 2 * self.hold_down } else { Duration::ZERO };
                self.hold_down = self.hold_down.clamp(RECENT, HOLD_DOWN_MAX);
                self.standing = Verdict::Sick(diagnosis);
            }
            _ if self.well_for >= self.hold_down => self.standing = Verdict::Healthy,
            _ => {}
        }
    }

    /// Whether it is suspect or sick, and mostly for lack of CPU.
    pub fn is_starved(&self) -> bool {
        self.verdict().is_slow() && self.worst.is_some_and(|it| it.symptom == Symptom::Cpu)
    }

    pub fn slow_for(&self) -> Duration {
        self.slow_for
    }

    pub fn has_evidence(&self) -> bool {
        !self.evidence.is_zero()
    }

    pub fn standing(&self) -> Verdict {
        self.standing
    }

    pub fn verdict(&self) -> Verdict {
        let is_suspect = self.evidence >= LASTING / 4 && !self.standing.is_sick();
        if is_suspect { Verdict::Suspect } else { self.standing }
    }
}

fn diagnose(symptom: Symptom, own: Latency, peers: Duration) -> Diagnosis {
    let micros = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
    Diagnosis { symptom, latency_us: micros(own.total()), peers_latency_us: micros(peers) }
}
