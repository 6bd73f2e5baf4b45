//! Recognises a resend of a request that the target already holds, so that a host that has waited
//! long causes no extra work.

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Party, ROUND_BITS, ShardId};

use super::Target;
use crate::context::{Caller, Context};
use crate::flow::Memory;
use crate::replication::group::Group;

/// Among how many of a volume's requests a copy is looked for. An honest host has fewer in flight,
/// and to miss one costs only a resend.
const COPIES_SOUGHT_AMONG: usize = Memory::DEFAULT.late_volume_bytes() / BLOCK_BYTES;

impl Target {
    /// Whether the caller's request, or a copy of it, is sure to be answered.
    pub(super) fn holds(&self, caller: Caller) -> bool {
        let queries = self.queries.callers().take(COPIES_SOUGHT_AMONG);
        self.records().take(COPIES_SOUGHT_AMONG).chain(queries).any(|held| is_copy(held, caller))
    }

    /// Whether a record can be dropped, since an earlier copy's answer will do for both. That
    /// answer keeps its own tag: this epoch may be over by now, and must then not seem to serve a
    /// request that was sent after its end.
    pub(super) fn holds_record_of(&self, caller: Caller) -> bool {
        // A host's numbers rise, so a new request is told at a glance.
        let not_earlier = |held: &Caller| held.tag >> ROUND_BITS >= caller.tag >> ROUND_BITS;
        let latest = self.records().rev().take(COPIES_SOUGHT_AMONG);
        latest.take_while(not_earlier).any(|held| is_copy(held, caller))
    }

    /// A host heeds no call for a resend that bears the tag of an earlier round. So when the first
    /// copies get one, the last copy does too.
    pub(super) fn turn_away_copy(&mut self, cx: &mut Context, group: &Group, to: Option<ShardId>) {
        if let Some(caller) = self.dropped_copy.take() {
            group.route(cx, caller, to);
        }
    }

    fn records(&self) -> impl DoubleEndedIterator<Item = Caller> {
        let proposed = self.proposed.iter().map(|(_, caller)| *caller);
        proposed.chain(self.waiting.iter().map(|(caller, _)| *caller))
    }
}

/// One that came by another way doesn't count, since its answer may not get back.
fn is_copy(a: Caller, b: Caller) -> bool {
    matches!(a.party, Party::Host(_))
        && (a.party, a.via, a.tag >> ROUND_BITS) == (b.party, b.via, b.tag >> ROUND_BITS)
}
