//! A migration's records, and what the lead volume's answers to them mean.
//!
//! The order in the lead's log decides between a switch and an abort. The other volumes follow it.

use baton_proto::{
    ClaimKey, ClaimLock, Generation, Grant, GrantLabel, HeldOffer, Outcome, Ownership, Record,
    Since, VolumeId,
};

/// What a call asks of a migration.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wish {
    /// Only to know how things stand.
    Look,
    Begin,
    Switch,
    Finish,
    Abort,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Switched,
    Aborted,
}

/// What follows an answer of the lead's.
#[derive(Debug, PartialEq)]
pub enum Next {
    Decided(Verdict),
    /// Commit this on the lead, and pass on its outcome too.
    Commit(Record),
    /// Nothing has been decided.
    Retry,
}

#[derive(Clone, Copy)]
pub struct Handoff {
    pub to: Grant,
    /// Whether the logs hold the destination's writes until the source has let go.
    pub is_held: bool,
}

impl Handoff {
    /// For the lead, before any offer.
    pub fn lock_lead(self, key: ClaimKey) -> Record {
        Record::Lock(ClaimLock { offer: self.to.generation, key, is_lead: true })
    }

    /// For each of the other volumes, given the lead's answer to its lock.
    pub fn lock_others(self, outcome: Outcome) -> Option<Record> {
        let Outcome::Key(key) = outcome else { return None };
        Some(Record::Lock(ClaimLock { offer: self.to.generation, key, is_lead: false }))
    }

    /// For the disk at that position. `disks` has the source's generations, the lead's first.
    pub fn offer(
        self,
        disks: &[(VolumeId, Generation)],
        position: usize,
        label: Option<GrantLabel>,
    ) -> Record {
        if !self.is_held {
            return label.map_or(Record::Offer(self.to), |it| Record::LabelledOffer(it.into()));
        }
        let (grant, is_lead, disks) = (self.to, position == 0, disks.into());
        let (counts_writes, hears_released) = (Since(true), Since(true));
        let offer = HeldOffer { grant, is_lead, disks, label, counts_writes, hears_released };
        Record::HeldOffer(Box::new(offer))
    }

    /// Moves the lead without the source's help.
    pub fn switch(self) -> Record {
        if self.is_held { Record::Switch(self.to) } else { Record::Claim(self.to) }
    }

    pub fn abort(self) -> Record {
        Record::Withdraw(self.to.generation)
    }

    /// The lead has answered a [`switch`](Self::switch) or an [`abort`](Self::abort).
    pub fn after(self, record: &Record, outcome: Outcome) -> Next {
        match (record, outcome) {
            (Record::Withdraw(_), Outcome::TooLate) => Next::Decided(Verdict::Switched),
            (Record::Withdraw(_), _) => Next::Decided(Verdict::Aborted),
            (_, Outcome::Held) => Next::Retry,
            // It has taken a deleted lead's place.
            (_, Outcome::Locked) => Next::Commit(Record::Switch(self.to)),
            // It was withdrawn, or a salvage has lost its offer, a copy of which may yet arrive.
            (_, Outcome::Fenced | Outcome::Forgotten) => Next::Commit(self.abort()),
            _ => Next::Decided(Verdict::Switched),
        }
    }

    /// What the lead has decided unasked, as by the destination's first write.
    pub fn seen(self, lead: &Ownership) -> Option<Verdict> {
        let is_offered = lead.offered.as_ref().is_some_and(|it| it.grant == self.to);
        if lead.has_owned(self.to.generation) {
            Some(Verdict::Switched)
        } else if is_offered || lead.highest < self.to.generation {
            None
        } else {
            Some(Verdict::Aborted)
        }
    }

    /// For each of the other volumes. One that answers `Locked` needs a `Switch`.
    pub fn follow(self, verdict: Verdict) -> Record {
        match verdict {
            Verdict::Switched => Record::Claim(self.to),
            Verdict::Aborted => self.abort(),
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{DiskId, Entry, Epoch, HostId, NodeId, RackId, ShardId, Stamp, State};

    use super::*;

    const FROM: Grant = Grant { generation: Generation(1), host: HostId(1) };
    const TO: Grant = Grant { generation: Generation(2), host: HostId(2) };

    fn commit(lead: &mut State, record: Record) -> Outcome {
        let stamp = Stamp { epoch: Epoch(1), index: lead.applied.index + 1 };
        lead.apply(&Entry { stamp, record })
    }

    fn decide(handoff: Handoff, lead: &mut State, record: Record) -> Verdict {
        match handoff.after(&record, commit(lead, record.clone())) {
            Next::Decided(verdict) => verdict,
            Next::Commit(next) => decide(handoff, lead, next),
            Next::Retry => panic!("{record:?} has decided nothing"),
        }
    }

    #[test]
    fn the_first_verdict_stands_in_whatever_order_offers_switches_and_aborts_arrive() {
        for (is_held, order) in (0..3_u32.pow(5)).flat_map(|it| [(false, it), (true, it)]) {
            let handoff = Handoff { to: TO, is_held };
            let founder = |it| (ShardId { node: NodeId(it), index: 0 }, RackId(0), DiskId(0));
            let mut lead = State::new(1, [1, 2, 3].map(founder));
            commit(&mut lead, Record::Offer(FROM));
            commit(&mut lead, Record::Claim(FROM));
            let (mut is_offered, mut expected) = (false, None);
            for step in (0..5).map(|it| order / 3_u32.pow(it) % 3) {
                if step == 0 {
                    commit(&mut lead, handoff.offer(&[(VolumeId(1), FROM.generation)], 0, None));
                    is_offered = true;
                } else {
                    let (record, if_first) = match step {
                        1 if is_offered => (handoff.switch(), Verdict::Switched),
                        1 => (handoff.switch(), Verdict::Aborted),
                        _ => (handoff.abort(), Verdict::Aborted),
                    };
                    assert_eq!(
                        decide(handoff, &mut lead, record),
                        *expected.get_or_insert(if_first)
                    );
                }
                assert_eq!(handoff.seen(&lead.ownership), expected, "in order {order}");
            }
        }
    }
}
