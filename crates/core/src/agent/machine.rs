//! Tells this machine's sessions from those of another machine that has had the host's name.
//!
//! Both use the same generations. If the name comes back, the guests that were left running here are
//! stale, and a new session would let them write over what the other machine has written. So each
//! session's id begins with its machine's mark.

use std::collections::BTreeSet;

use baton_proto::{Generation, SessionId};
use serde::{Deserialize, Serialize};

/// The rest of an id, below its first byte and its mark.
const RANDOM_BITS: u32 = 40;
/// The first byte of an id that has a mark. Releases up to 0.4.0 draw all of an id at random.
const MARKED: u64 = 0xba;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// Drawn at random, and kept for as long as the saved exports are.
    pub mark: u16,
    /// The generations that it has served since before it last joined.
    pub before_join: BTreeSet<Generation>,
}

impl Machine {
    pub(super) fn session(&self, random: u64) -> SessionId {
        let prefix = MARKED << u16::BITS | u64::from(self.mark);
        SessionId(prefix << RANDOM_BITS | random & !(u64::MAX << RANDOM_BITS))
    }

    /// Whether the generation's `current` session shows that another machine has served it meanwhile.
    pub(super) fn is_superseded(&self, generation: Generation, current: SessionId) -> bool {
        let prefix = current.0 >> RANDOM_BITS;
        self.before_join.contains(&generation)
            && prefix >> u16::BITS == MARKED
            && prefix as u16 != self.mark
    }
}
