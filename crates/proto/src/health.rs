//! What shards tell each other, and their controllers, of their health.

use std::fmt;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How a shard compares with its peers. It decides where targets are, and nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    #[default]
    Healthy,
    /// It has just become far slower than its peers. No volume would gain by depending on it.
    Suspect,
    /// It has stayed far slower. Its followers replace its targets.
    Sick(Diagnosis),
    /// It was sick lately. It is given no target that could go elsewhere.
    Recovering(Diagnosis),
}

impl Verdict {
    pub fn is_sick(self) -> bool {
        matches!(self, Self::Sick(_))
    }

    pub fn is_slow(self) -> bool {
        matches!(self, Self::Suspect | Self::Sick(_))
    }

    pub fn diagnosis(self) -> Option<Diagnosis> {
        match self {
            Self::Sick(diagnosis) | Self::Recovering(diagnosis) => Some(diagnosis),
            Self::Healthy | Self::Suspect => None,
        }
    }
}

/// The measurement that condemned a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// What has added most to its latency.
    pub symptom: Symptom,
    /// What a request would wait for at this shard, and at its typical peer.
    pub latency_us: u32,
    pub peers_latency_us: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Symptom {
    RoundTrip,
    Loss,
    Cpu,
    Flush,
    Read,
    /// No peer answers it at all. Only controllers are told of this one.
    Silence,
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let symptom = match self.symptom {
            Symptom::RoundTrip => "long round trips",
            Symptom::Loss => "lost packets",
            Symptom::Cpu => "waits for a CPU",
            Symptom::Flush => "slow flushes",
            Symptom::Read => "slow reads",
            Symptom::Silence => {
                return write!(f, "no answer from any peer for {} s", self.latency_us / 1_000_000);
            }
        };
        let [own, peers] = [self.latency_us, self.peers_latency_us].map(|us| f64::from(us) / 1e3);
        write!(f, "{symptom}: {own:.1} ms for a request, against {peers:.1} ms at its peers")
    }
}

/// What the kernel has seen of a connection since its last sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TcpSample {
    /// Smoothed. It leaves out the queues in both processes, but includes delayed acknowledgements.
    pub round_trip: Duration,
    pub segments: Segments,
}

/// TCP segments that carried data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segments {
    pub sent: u32,
    pub retransmitted: u32,
}

impl AddAssign for Segments {
    fn add_assign(&mut self, more: Self) {
        self.sent = self.sent.saturating_add(more.sent);
        self.retransmitted = self.retransmitted.saturating_add(more.retransmitted);
    }
}
