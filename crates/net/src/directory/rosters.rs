//! What a member holds of the roster.

use baton_proto::Role;
use baton_proto::roster::{Register, Roster, SignedRoster};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rosters {
    /// A host is given the whole only while a revoked controller has the authority's key.
    pub register: Register,
    /// From a gateway, and signed so that it can be shown to others.
    shut_outs: Option<SignedRoster>,
    /// What peers have shown besides.
    #[serde(skip)]
    proven: Roster,
    /// The controllers that peers have shown to be shut out.
    #[serde(skip)]
    accused: Roster,
    /// The members that nodes have shown since a controller last gave a roster.
    #[serde(skip)]
    pub hearsay: Roster,
}

impl Rosters {
    pub fn is_empty(&self) -> bool {
        self.shut_outs.is_none() && self.register == Register::default()
    }

    /// Returns false if it is from a catalog that is out of date.
    pub fn accept(&mut self, signed: SignedRoster) -> bool {
        let is_accepted = self.register.accept(signed);
        if is_accepted {
            self.hearsay = Roster::default();
        }
        is_accepted
    }

    pub fn shut_outs(&self) -> Option<&SignedRoster> {
        self.shut_outs.as_ref()
    }

    pub fn enforced(&self) -> Roster {
        let mut roster = self.shut_outs.as_ref().map(|it| it.roster.clone()).unwrap_or_default();
        roster.absorb(&self.proven);
        roster
    }

    /// Returns whether anything has changed.
    pub fn keep_shut_outs(&mut self, signed: SignedRoster) -> bool {
        let held = self.shut_outs.as_ref();
        if held.is_some_and(|held| *held == signed || !signed.roster.follows(&held.roster)) {
            return false;
        }
        // A rebuild may drop a change that was never confirmed.
        if held.map(|it| it.roster.header.era).unwrap_or_default() != signed.roster.header.era {
            self.forget_proven();
        }
        self.shut_outs = Some(signed);
        true
    }

    /// A peer's copy, if it would add anything.
    pub fn news_in(&self, shown: &Roster) -> Option<Roster> {
        let mut known = self.enforced();
        known.absorb(&self.accused);
        (shown.header.era >= known.header.era && !known.covers(shown)).then(|| shown.clone())
    }

    /// It shuts no controller out, since only a controller could put that right if the signer's key had
    /// leaked.
    pub fn note_proven(&mut self, news: &Roster) {
        for (kept, of_controllers) in [(&mut self.proven, false), (&mut self.accused, true)] {
            kept.absorb(news);
            kept.members.retain(|member, _| (member.role == Role::Control) == of_controllers);
        }
    }

    /// Whether a controller is shut out by a peer's word, and no gateway has said so.
    pub fn is_news_withheld(&self) -> bool {
        !self.accused.members.is_empty() && !self.enforced().covers(&self.accused)
    }

    pub fn forget_proven(&mut self) {
        (self.proven, self.accused, self.hearsay) = Default::default();
    }
}
