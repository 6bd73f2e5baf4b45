//! Testing a link at a controller's request. An idle link carries only small packets, or none at all.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::{Message, Probe, ShardId, Time};

/// More than a jumbo frame holds.
const PADDING_BYTES: usize = 10 * 1024;

/// When the latest probe that each shard has returned was sent.
#[derive(Default)]
pub struct Probes(BTreeMap<ShardId, Time>);

impl Probes {
    /// The probe to send, unless the shard has returned one that is recent enough.
    pub fn due(&self, now: Time, shard: ShardId, within_us: u64) -> Option<Message> {
        let is_old = |&sent: &Time| now - sent > Duration::from_micros(within_us);
        let probe = || Probe { sent: now, is_echo: false, padding: vec![0; PADDING_BYTES] };
        self.0.get(&shard).is_none_or(is_old).then(|| Message::Probe(probe().into()))
    }

    pub fn handle_echo(&mut self, now: Time, shard: ShardId, echo: &Probe) {
        self.0.insert(shard, echo.sent.min(now));
    }
}
