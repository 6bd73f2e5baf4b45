//! What a member holds of the roster.

use baton_proto::Role;
use baton_proto::roster::{Register, Roster, SignedRoster};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rosters {
    /// Only a node is given the whole.
    pub register: Register,
    /// From a gateway, and signed so that it can be shown to others.
    shut_outs: Option<SignedRoster>,
    /// What peers have shown besides.
    #[serde(skip)]
    proven: Roster,
}

impl Rosters {
    pub fn is_empty(&self) -> bool {
        self.shut_outs.is_none() && self.register == Register::default()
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

    /// What a peer's copy would add. It shuts no controller out, since only a controller could put
    /// that right if the signer's key had leaked.
    pub fn news_in(&self, shown: &Roster) -> Option<Roster> {
        let (known, mut news) = (self.enforced(), shown.clone());
        news.members.retain(|member, _| member.role != Role::Control);
        (shown.header.era >= known.header.era && !known.covers(&news)).then_some(news)
    }

    pub fn note_proven(&mut self, news: &Roster) {
        self.proven.absorb(news);
    }

    pub fn forget_proven(&mut self) {
        self.proven = Roster::default();
    }
}
