//! How a node's room is shared between guests and *copies*: rebuilds, moves, and the fills of clones
//! and reverts.
//!
//! ```text
//!  0 ──── used ──── reserved ──── free ────┤ slack ├── the guests' alone ──┤── overwrites only ──┤
//!                                         87%     88%                     92%              capacity
//!                       copies are admitted ┘      └ copies stop           └ the node is full
//! ```

use serde::{Deserialize, Serialize};

use crate::admin::Sample;

/// The share of a node's capacity that no copy may take. A very small node keeps more.
pub const HEADROOM_PERCENT: u64 = 12;

/// A copy is admitted only if it would end this far short of the headroom. So neither an error in
/// its size nor a little growth wastes hours of copying.
const SLACK_PERCENT: u64 = 1;

/// The most that may be used and reserved once a copy has been admitted. All are in one unit.
pub fn reservable(capacity: u64, headroom: u64) -> u64 {
    capacity.saturating_sub(headroom).saturating_sub(capacity / 100 * SLACK_PERCENT)
}

/// What a shard reports of that. Its bytes are the shard's equal part of its node's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoomReport {
    /// Promised to copies, and not yet taken by them.
    pub reserved_bytes: u64,
    /// The part of the capacity that no copy may take.
    pub headroom_bytes: u64,
    /// Replicas here whose copying has stopped for want of room.
    pub waiting: Sample,
    /// Those that replicas here share. Another clone of one needs no room for it.
    pub bases: crate::Since<20, std::collections::BTreeSet<crate::BaseId>>,
}
