//! The limits that an operator has set on a volume's requests and bytes a second.

use std::time::Duration;

use baton_proto::Time;
use baton_proto::admin::Limits;

/// How long a limited volume may save up its allowance.
const BURST: Duration = Duration::from_millis(100);

/// Token buckets. A request may overdraw them, so that one of any size gets its turn.
#[derive(Default)]
pub struct RateLimit {
    limits: Limits,
    is_waived: bool,
    requests: Bucket,
    bytes: Bucket,
    /// The share of `bytes` for requests that pay piece by piece.
    pieces: Bucket,
}

/// Kept as the time at which it is back to zero tokens.
#[derive(Default)]
struct Bucket {
    repaid_at: Duration,
}

impl RateLimit {
    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Debts run up under other limits are forgiven.
    pub fn set_limits(&mut self, limits: Limits) {
        if limits != self.limits {
            *self = Self { limits, is_waived: self.is_waived, ..Self::default() };
        }
    }

    /// While they are waived, nothing is charged or owed.
    pub fn waive(&mut self, is_waived: bool) {
        *self = Self { limits: self.limits, is_waived, ..Self::default() };
    }

    pub fn ready_at(&self) -> Time {
        Time(0) + self.requests.repaid_at.max(self.bytes.repaid_at)
    }

    pub fn charge(&mut self, now: Time, bytes: u64) {
        if self.is_waived {
            return;
        }
        self.requests.charge(now, 1, self.limits.iops);
        self.bytes.charge(now, bytes, self.limits.bytes_per_s);
    }

    pub fn piece_ready_at(&self) -> Time {
        Time(0) + self.pieces.repaid_at
    }

    /// For a piece of a request whose size is known only after it has been let in. Such pieces get
    /// half of the rate while other requests wait, so that neither kind starves.
    pub fn charge_piece(&mut self, now: Time, bytes: u64, others_wait: bool) {
        if self.is_waived {
            return;
        }
        self.bytes.charge(now, bytes, self.limits.bytes_per_s);
        self.pieces.charge(
            now,
            if others_wait { 2 * bytes } else { bytes },
            self.limits.bytes_per_s,
        );
    }
}

impl Bucket {
    fn charge(&mut self, now: Time, tokens: u64, tokens_per_s: Option<u64>) {
        if let Some(tokens_per_s) = tokens_per_s {
            let full_since = (now - Time(0)).saturating_sub(BURST);
            let cost = Duration::from_nanos(tokens * 1_000_000_000 / tokens_per_s.max(1));
            self.repaid_at = self.repaid_at.max(full_since) + cost;
        }
    }
}
