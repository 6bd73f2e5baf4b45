//! A disk's claim on its volume, and what the volume has said of the migration that brought it here.

use baton_proto::{Answer, ClaimKey, Grant, Op, Outcome, Record, Refusal};

use super::{Errand, Queue, took_effect};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Unsent,
    Sent,
    Committed,
    Refused,
    /// The volume has had so many owners since that it can't say. So it has left the VM.
    Forgotten,
}

pub struct Ownership {
    grant: Grant,
    claim: Claim,
    claim_key: Option<ClaimKey>,
    has_finished: bool,
    is_decided: bool,
    was_offered_held: bool,
    is_held: bool,
}

impl Ownership {
    pub fn new(grant: Grant) -> Self {
        Self {
            grant,
            claim: Claim::Unsent,
            claim_key: None,
            has_finished: false,
            is_decided: false,
            was_offered_held: false,
            is_held: true,
        }
    }

    pub fn claim(&self) -> Claim {
        self.claim
    }

    /// What its claim was answered with, if it is the lead of a locked migration.
    pub fn claim_key(&self) -> Option<ClaimKey> {
        self.claim_key
    }

    /// The volume has said that the migration is over, with every claim committed.
    pub fn has_finished(&self) -> bool {
        self.has_finished
    }

    /// It has said that the grant has been claimed or withdrawn.
    pub fn is_decided(&self) -> bool {
        self.is_decided
    }

    /// Its `Open` has met a hold on its own offer.
    pub fn was_offered_held(&self) -> bool {
        self.was_offered_held
    }

    /// It is a destination's, and sends no write until that is released.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    pub fn set_held(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    /// A controller, or another disk of the VM, has shown how the switch has ended.
    pub fn decide(&mut self, claim: Claim) {
        assert!(matches!(claim, Claim::Committed | Claim::Refused), "that is no end of a switch");
        self.claim = claim;
    }

    pub(super) fn may_write(&self) -> bool {
        matches!(self.claim, Claim::Sent | Claim::Committed) && !self.is_held
    }

    pub(super) fn note_offered_held(&mut self) {
        self.was_offered_held = true;
    }

    pub(super) fn send_claim(&mut self, queue: &mut Queue, key: Option<ClaimKey>) {
        if self.claim == Claim::Unsent {
            self.claim = Claim::Sent;
            let record =
                key.map_or(Record::Claim(self.grant), |it| Record::ClaimWithKey(self.grant, it));
            queue.post(Op::Commit(record), Errand::Claim);
        }
    }

    /// Returns what the answer says, though the claim may have been [decided](Self::decide) already.
    pub(super) fn finish_claim(&mut self, answer: &Answer) -> Claim {
        let claim = match *answer {
            _ if took_effect(answer) => Claim::Committed,
            Answer::Refused(Refusal::Forgotten)
            | Answer::Committed { outcome: Outcome::Forgotten, .. } => Claim::Forgotten,
            Answer::Committed { outcome: Outcome::Key(key), .. } => {
                self.claim_key = Some(key);
                Claim::Committed
            }
            _ => Claim::Refused,
        };
        if self.claim == Claim::Sent {
            self.claim = claim;
        }
        claim
    }

    pub(super) fn ask_if_finished(&self, queue: &mut Queue) {
        if !queue.flights().any(|it| matches!(it.errand, Errand::AskIfFinished)) {
            queue.post(Op::Commit(Record::AskIfFinished(self.grant)), Errand::AskIfFinished);
        }
    }

    pub(super) fn hear_if_finished(&mut self, answer: &Answer) {
        self.is_decided |= matches!(
            answer,
            Answer::Committed {
                outcome: Outcome::Finished
                    | Outcome::Repeated
                    | Outcome::Fenced
                    | Outcome::Forgotten,
                ..
            } | Answer::Refused(Refusal::Fenced)
        );
        self.has_finished |= matches!(answer, Answer::Committed { outcome: Outcome::Finished, .. });
    }
}
