//! The fence: who may write to a volume, and how that passes from host to host.
//!
//! ```text
//!            Offer            Claim           another's Claim, or Release
//!  unseen ─────────▶ offered ───────▶ owner ─────────────────────────────▶ former
//!     │                 │             reads                                reads until
//!     │ Withdraw        │ Withdraw    and writes                           its Release
//!     └────────────▶ fenced for good
//! ```
//!
//! These rules run as committed entries are applied, on every replica alike. So each answer that
//! they give, a refusal included, is as durable as a write and has the same place in the order.

use serde::{Deserialize, Serialize};

use crate::planted::Bug;
use crate::{Generation, HostId, Outcome, SessionId, Writer};

/// How many former owners are remembered, to tell a late resend from a late write.
const FORMER_MAX: usize = 4;

/// A generation, and the one host that it is bound to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub generation: Generation,
    pub host: HostId,
}

/// A grant, and how far its writes have come.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub grant: Grant,
    pub session: Option<SessionId>,
    next_sequence: u64,
    released: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ownership {
    pub owner: Option<Holder>,
    pub offered: Option<Holder>,
    /// No generation up to this one can be offered again.
    pub highest: Generation,
    /// Oldest first.
    former: Vec<Holder>,
}

impl Ownership {
    /// The fence check. A write lands only as the next one of the owner's current session.
    pub fn write(&mut self, writer: Writer) -> Outcome {
        let is = |holder: &Option<Holder>| holder.as_ref().is_some_and(|h| h.grant == writer.grant);
        let (owns, is_offered) = (is(&self.owner), is(&self.offered));
        if !owns && !is_offered && Bug::NoFence.is_planted() {
            return Outcome::Applied;
        }
        let Some(holder) = self.holders_mut().find(|h| h.grant == writer.grant) else {
            let is_forgotten = self.may_have_forgotten(writer.grant);
            return if is_forgotten { Outcome::Forgotten } else { Outcome::Fenced };
        };
        let in_session = holder.session == Some(writer.session);
        if in_session && writer.sequence < holder.next_sequence {
            let twice = Bug::ResendAppliedTwice.is_planted();
            return if twice { Outcome::Applied } else { Outcome::Repeated };
        }
        if !owns && !is_offered {
            return Outcome::Fenced;
        }
        if !in_session {
            return Outcome::SessionIs(holder.session);
        }
        if !owns || writer.sequence > holder.next_sequence {
            return Outcome::Early;
        }
        holder.next_sequence += 1;
        Outcome::Applied
    }

    pub fn may_read(&self, grant: Grant) -> bool {
        self.holders().any(|holder| holder.grant == grant && !holder.released)
    }

    /// Any record in the name of another grant would be fenced.
    pub fn knows(&self, grant: Grant) -> bool {
        self.holders().any(|holder| holder.grant == grant)
    }

    /// Whether the grant may have been an owner, longer ago than is remembered.
    pub fn may_have_forgotten(&self, grant: Grant) -> bool {
        self.former.len() == FORMER_MAX && grant.generation < self.former[0].grant.generation
    }

    /// Whether `generation` is the owner, or was one lately.
    pub fn has_owned(&self, generation: Generation) -> bool {
        self.owner.iter().chain(&self.former).any(|h| h.grant.generation == generation)
    }

    pub fn open(&mut self, grant: Grant, previous: Option<SessionId>, new: SessionId) -> Outcome {
        let mut current = self.owner.iter_mut().chain(&mut self.offered);
        match current.find(|holder| holder.grant == grant) {
            None => Outcome::Fenced,
            Some(holder) if holder.session == Some(new) => Outcome::Repeated,
            Some(holder) if holder.session != previous => Outcome::SessionIs(holder.session),
            Some(holder) => {
                (holder.session, holder.next_sequence) = (Some(new), 0);
                Outcome::Applied
            }
        }
    }

    pub fn offer(&mut self, grant: Grant) -> Outcome {
        if grant.generation > self.highest {
            self.highest = grant.generation;
            self.offered = Some(Holder { grant, session: None, next_sequence: 0, released: false });
            Outcome::Applied
        } else if self.owner.iter().chain(&self.offered).any(|holder| holder.grant == grant) {
            Outcome::Repeated
        } else {
            Outcome::Fenced
        }
    }

    pub fn claim(&mut self, grant: Grant) -> Outcome {
        if let Some(successor) = self.offered.take_if(|holder| holder.grant == grant) {
            self.retire_owner();
            self.owner = Some(successor);
            Outcome::Applied
        } else if self.owner.as_ref().is_some_and(|holder| holder.grant == grant) {
            Outcome::Repeated
        } else {
            Outcome::Fenced
        }
    }

    pub fn withdraw(&mut self, generation: Generation) -> Outcome {
        if self.has_owned(generation) {
            return Outcome::TooLate;
        }
        self.offered.take_if(|holder| holder.grant.generation == generation);
        self.highest = self.highest.max(generation);
        Outcome::Applied
    }

    pub fn release(&mut self, generation: Generation) -> Outcome {
        if self.owner.as_ref().is_some_and(|holder| holder.grant.generation == generation) {
            self.retire_owner();
        }
        for holder in &mut self.former {
            holder.released |= holder.grant.generation == generation;
        }
        Outcome::Applied
    }

    /// Whether the host is the owner, or may make itself the owner.
    pub fn is_open_to(&self, host: HostId) -> bool {
        self.owner.iter().chain(&self.offered).any(|holder| holder.grant.host == host)
    }

    /// The hosts that may be waiting to hear of a new target.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.holders().filter(|holder| !holder.released).map(|holder| holder.grant.host)
    }

    fn retire_owner(&mut self) {
        self.former.extend(self.owner.take());
        if self.former.len() > FORMER_MAX {
            self.former.remove(0);
        }
    }

    fn holders(&self) -> impl Iterator<Item = &Holder> {
        self.owner.iter().chain(&self.offered).chain(&self.former)
    }

    fn holders_mut(&mut self) -> impl Iterator<Item = &mut Holder> {
        self.owner.iter_mut().chain(&mut self.offered).chain(&mut self.former)
    }
}
