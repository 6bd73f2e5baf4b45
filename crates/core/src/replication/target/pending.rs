//! The records that a target has taken and not yet answered.
//!
//! It also recognises a resend of one of those, so that a host that has waited long causes no extra work.

use std::collections::VecDeque;

use baton_proto::limits::BLOCK_BYTES;
use baton_proto::{Index, Party, ROUND_BITS, Record};

use crate::context::Caller;
use crate::flow::{Budget, Memory};

/// Among how many of a volume's requests a copy is looked for. An honest host has fewer in flight,
/// and to miss one costs only a resend.
pub const COPIES_SOUGHT_AMONG: usize = Memory::DEFAULT.late_volume_bytes() / BLOCK_BYTES;

#[derive(Default)]
pub struct Pending {
    /// Not yet admitted to the log. They are charged to the shard's budget for requests.
    waiting: VecDeque<(Caller, Record)>,
    /// In the log, and not yet applied.
    proposed: VecDeque<(Index, Caller)>,
    /// The last copy of one of these that was dropped.
    dropped_copy: Option<Caller>,
}

impl Pending {
    pub fn enqueue(&mut self, budget: &mut Budget, caller: Caller, record: Record) {
        budget.hold_request(caller.account(), record.weight());
        self.waiting.push_back((caller, record));
    }

    /// The record that has waited longest.
    pub fn next(&self) -> Option<&Record> {
        self.waiting.front().map(|(_, record)| record)
    }

    pub fn dequeue(&mut self, budget: &mut Budget) -> Option<(Caller, Record)> {
        let (caller, record) = self.waiting.pop_front()?;
        budget.release_request(caller.account(), record.weight());
        Some((caller, record))
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn count(&self) -> usize {
        self.waiting.len() + self.proposed.len()
    }

    pub fn note_proposed(&mut self, index: Index, caller: Caller) {
        assert!(self.proposed.back().is_none_or(|(last, _)| *last < index));
        self.proposed.push_back((index, caller));
    }

    /// Who sent the entry that has just been applied, unless the target made it itself.
    pub fn take_sender(&mut self, index: Index) -> Option<Caller> {
        self.proposed.pop_front_if(|(at, _)| *at == index).map(|(_, caller)| caller)
    }

    /// Drops those that wait, and returns every sender. Those in the log may yet be answered.
    pub fn abandon(&mut self, budget: &mut Budget) -> Vec<Caller> {
        let mut callers = Vec::from_iter(self.proposed.iter().map(|(_, caller)| *caller));
        callers.extend(std::iter::from_fn(|| self.dequeue(budget)).map(|(caller, _)| caller));
        callers.extend(self.take_dropped_copy());
        callers
    }

    /// Whether the caller's record, or a copy of it, is sure to be answered.
    pub fn holds(&self, caller: Caller) -> bool {
        has_copy(self.callers(), caller)
    }

    /// Whether a record can be dropped, since an earlier copy's answer will do for both. That
    /// answer keeps its own tag: this epoch may be over by now, and must then not seem to serve a
    /// request that was sent after its end.
    pub fn drop_if_copy(&mut self, caller: Caller) -> bool {
        // A host's numbers rise, so a new request is told at a glance.
        let not_earlier = |held: &Caller| held.tag >> ROUND_BITS >= caller.tag >> ROUND_BITS;
        let is_copy = has_copy(self.callers().rev().take_while(not_earlier), caller);
        if is_copy {
            self.dropped_copy = Some(caller);
        }
        is_copy
    }

    /// A host heeds no call for a resend that bears the tag of an earlier round. So when the first
    /// copies get one, the last copy must too.
    pub fn take_dropped_copy(&mut self) -> Option<Caller> {
        self.dropped_copy.take()
    }

    pub fn free_buffers(&mut self) {
        self.waiting.shrink_to_fit();
        self.proposed.shrink_to_fit();
    }

    fn callers(&self) -> impl DoubleEndedIterator<Item = Caller> {
        let proposed = self.proposed.iter().map(|(_, caller)| *caller);
        proposed.chain(self.waiting.iter().map(|(caller, _)| *caller))
    }
}

pub fn has_copy(held: impl Iterator<Item = Caller>, caller: Caller) -> bool {
    matches!(caller.party, Party::Host(_))
        && held.take(COPIES_SOUGHT_AMONG).any(|it| is_copy(it, caller))
}

/// One that came by another way doesn't count, since its answer may not get back.
pub fn is_copy(held: Caller, caller: Caller) -> bool {
    // Only hosts number their rounds.
    let round_bits = if matches!(caller.party, Party::Host(_)) { ROUND_BITS } else { 0 };
    let request = |it: Caller| (it.party, it.via, it.tag >> round_bits);
    request(held) == request(caller)
}

#[cfg(test)]
mod tests {
    use baton_proto::{HostId, VolumeId};

    use super::*;

    fn caller(number: u64, round: u64) -> Caller {
        Caller {
            party: Party::Host(HostId(1)),
            volume: VolumeId(1),
            tag: number << ROUND_BITS | round,
            via: None,
        }
    }

    #[test]
    fn a_resend_is_dropped_and_is_turned_away_with_the_first_copies() {
        let (mut pending, mut budget) = (Pending::default(), Budget::new(Memory::DEFAULT));
        pending.note_proposed(7, caller(1, 0));
        pending.enqueue(&mut budget, caller(2, 0), Record::Noop);
        assert!(pending.drop_if_copy(caller(1, 1)) && !pending.drop_if_copy(caller(3, 1)));

        let tags = pending.abandon(&mut budget).into_iter().map(|it| it.tag);
        assert!(tags.eq([caller(1, 0), caller(2, 0), caller(1, 1)].map(|it| it.tag)));
        assert_eq!(budget.request_bytes(), 0);
        assert!(pending.take_sender(6).is_none() && pending.take_sender(7).is_some());
    }
}
