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
//! An offer may be [held](crate::Hold), and can then be claimed only once its source has let go.
//! It may be [locked](crate::ClaimLock), and can then be claimed only after its VM's lead volume.
//!
//! Every replica runs these rules as it applies the committed entries of the volume's log. So all
//! replicas reach the same answers, and a refusal is as final as an acknowledgement: no crash or
//! failover can take either back.

mod lock;

use serde::{Deserialize, Serialize};

pub use self::lock::*;
use crate::limits::FORMER_MAX;
use crate::planted::Bug;
use crate::{Generation, HostId, Outcome, Serial, SessionId, Since, Writer};
use crate::{HeldOffer, Hold, HoldReport, OwnerOnOffer};

/// A generation, and the one host that it is bound to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub generation: Generation,
    pub host: HostId,
}

/// A grant, its current session, and the number that its next write must have. A session goes on
/// from the number at which the one before it stopped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub grant: Grant,
    pub session: Option<SessionId>,
    next_sequence: u64,
    released: bool,
    /// The highest of any machine that has used the grant under its host's name.
    serial: Since<19, Serial>,
}

impl Holder {
    /// Whether any write or marker of its has landed.
    pub fn has_written(&self) -> bool {
        self.next_sequence > 0
    }

    fn has_landed(&self, writer: Writer) -> bool {
        self.session == Some(writer.session) && writer.sequence < self.next_sequence
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ownership {
    pub owner: Option<Holder>,
    pub offered: Option<Holder>,
    /// No generation up to this one can be offered again.
    pub highest: Generation,
    /// Oldest first.
    former: Vec<Holder>,
    /// It lasts exactly as long as its offer.
    hold: crate::Since<19, Option<Box<Hold>>>,
    /// Of the latest migration. It outlasts the claim, which an agent repeats if it restarts.
    lock: Since<20, Option<Box<ClaimLock>>>,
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
            return self.turn_away(writer.grant);
        };
        if holder.has_landed(writer) {
            let twice = Bug::ResendAppliedTwice.is_planted();
            return if twice { Outcome::Applied } else { Outcome::Repeated };
        }
        // Only the latest session's writes are known, so no other's can be called fenced.
        if holder.session != Some(writer.session) {
            return Outcome::SessionIs(holder.session);
        }
        if !owns && !is_offered {
            return Outcome::Fenced;
        }
        if !owns || writer.sequence > holder.next_sequence {
            return Outcome::Early;
        }
        holder.next_sequence += 1;
        Outcome::Applied
    }

    /// Whether this is a former owner's write that did not land, and so never will.
    pub fn has_shut_out(&self, writer: Writer) -> bool {
        self.former.iter().any(|holder| {
            (holder.grant, holder.session) == (writer.grant, Some(writer.session))
                && !holder.has_landed(writer)
        })
    }

    pub fn may_read(&self, grant: Grant) -> bool {
        self.holders().any(|holder| holder.grant == grant && !holder.released)
    }

    /// Whether the grant is offered, owns, or is remembered. A record from any other is fenced.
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

    /// Whether the owner is the same as it was then, and a write or a marker of its has landed since.
    pub fn has_written_since(&self, then: &Self) -> bool {
        let owners = self.owner.as_ref().zip(then.owner.as_ref());
        owners.is_some_and(|(now, was)| {
            now.grant == was.grant && now.next_sequence > was.next_sequence
        })
    }

    pub(crate) fn has_released(&self, former: Generation) -> bool {
        self.former.iter().any(|holder| holder.grant.generation == former && holder.released)
    }

    /// Whether a machine may open a session. One that has been replaced can't take the volume back
    /// from its successor, even where no roster says so.
    pub(crate) fn admit(&mut self, grant: Grant, serial: Serial) -> bool {
        self.holders_mut().filter(|holder| holder.grant == grant).all(|holder| {
            holder.serial.0 = holder.serial.0.max(serial);
            holder.serial.0 == serial
        })
    }

    /// Starts a session, which shuts out the writes of the one before. The sender must name that
    /// one, so that a delayed `Open` from an agent's earlier run can't displace a later run's.
    pub fn open(&mut self, grant: Grant, previous: Option<SessionId>, new: SessionId) -> Outcome {
        let is_former = self.former.iter().any(|holder| holder.grant == grant);
        let Some(holder) = self.holders_mut().find(|holder| holder.grant == grant) else {
            return self.turn_away(grant);
        };
        // The count may then include another run's writes, so even a former owner is not told it.
        if holder.session != previous && holder.session != Some(new) {
            return Outcome::SessionIs(holder.session);
        }
        if is_former {
            let next_sequence = holder.next_sequence;
            // No new session begins, so only this shuts out a late `Yield` of the old one's.
            if self.source().is_some_and(|it| it.grant == grant) {
                self.hold.0.iter_mut().for_each(|hold| hold.hears_released.0 = false);
            }
            return Outcome::Ended { next_sequence };
        }
        holder.session = Some(new);
        let next_sequence = holder.next_sequence;
        match self.hold() {
            Some(hold) => Outcome::OpenedInHandoff { next_sequence, offer: hold.offer },
            None => Outcome::Opened { next_sequence },
        }
    }

    /// Lets a host read, and claim. It takes the place of any earlier offer.
    pub fn offer(&mut self, grant: Grant) -> Outcome {
        if grant.generation > self.highest {
            (self.highest, self.hold.0) = (grant.generation, None);
            self.offered = Some(Holder {
                grant,
                session: None,
                next_sequence: 0,
                released: false,
                serial: Since::default(),
            });
            Outcome::Applied
        } else if self.owner.iter().chain(&self.offered).any(|holder| holder.grant == grant) {
            Outcome::Repeated
        } else {
            Outcome::Fenced
        }
    }

    /// As [`offer`](Self::offer), but on the lead volume the claim must wait for the owner's `Yield`.
    pub fn offer_held(&mut self, held: &HeldOffer) -> Outcome {
        let outcome = self.offer(held.grant);
        if outcome == Outcome::Applied {
            let (offer, disks) = (held.grant.generation, held.disks.clone());
            let writes = Since(held.counts_writes.0.then_some(0));
            let (bars_claim, hears_released) = (held.is_lead, held.hears_released);
            let hold = Hold { offer, disks, bars_claim, is_written: false, writes, hears_released };
            self.hold.0 = Some(Box::new(hold));
        }
        outcome
    }

    /// The hold on the present offer, if that was made with one.
    pub fn hold(&self) -> Option<&Hold> {
        self.hold.0.as_deref()
    }

    /// Whether the grant is offered, and may not claim yet.
    pub fn is_held(&self, grant: Grant) -> bool {
        self.offered.as_ref().is_some_and(|holder| holder.grant == grant)
            && self.hold().is_some_and(|hold| hold.bars_claim)
    }

    /// Whose word on a held offer counts: the owner's, or that of the one that was released under it.
    pub fn source(&self) -> Option<&Holder> {
        self.owner.as_ref().or_else(|| {
            let (hold, last) = (self.hold().filter(|it| it.hears_released.0)?, self.former.last()?);
            hold.disks.iter().any(|it| it.1 == last.grant.generation).then_some(last)
        })
    }

    pub fn report_hold(&self, grant: Grant) -> HoldReport {
        if self.source().into_iter().chain(&self.offered).any(|holder| holder.grant == grant) {
            let (hold, is_abandoned) = (self.hold.0.clone(), Since(self.is_hold_abandoned()));
            return HoldReport::Current { highest: self.highest, hold, is_abandoned };
        }
        let mut since = self.former.iter().chain(&self.owner).skip_while(|it| it.grant != grant);
        HoldReport::Over { successor: since.nth(1).map(|holder| holder.grant.generation) }
    }

    /// The owner has changed some of the volume's blocks.
    pub(crate) fn note_change(&mut self) {
        if let Some(hold) = &mut self.hold.0 {
            hold.is_written = true;
            hold.writes.0 = hold.writes.0.map(|count| count.saturating_add(1));
        }
    }

    /// The owner lifts the hold. It stays the owner until the claim, so an abort still works.
    pub fn yield_to(&mut self, word: OwnerOnOffer) -> Outcome {
        self.refuse_word(word).unwrap_or_else(|| {
            self.lift_hold();
            Outcome::Applied
        })
    }

    /// The owner takes back a held offer, since its guest has gone on after a `Yield`.
    pub fn withdraw_as_owner(&mut self, word: OwnerOnOffer) -> Outcome {
        self.refuse_word(word).unwrap_or_else(|| self.withdraw(word.offer))
    }

    /// A source that has been released may be dead. If it had not written, no copy of its guest is stale.
    pub fn lift_abandoned_hold(&mut self, grant: Grant) -> Outcome {
        if !self.is_held(grant) {
            Outcome::NoOffer
        } else if self.is_hold_abandoned() {
            self.lift_hold();
            Outcome::Applied
        } else {
            Outcome::Held
        }
    }

    /// It is too late for a first lock once the offer is made, since the lead may be claimed with no key.
    pub fn lock(&mut self, new: ClaimLock) -> Outcome {
        let lock = match self.lock.0.as_deref() {
            Some(&old) if old.offer == new.offer && (old.is_lead || new.is_lead) => {
                ClaimLock { is_lead: true, ..old }
            }
            // The lead's key is new only if its log has begun afresh.
            Some(old) if old.offer == new.offer => new,
            old if new.offer > self.highest && old.is_none_or(|it| it.offer < new.offer) => new,
            _ => return Outcome::TooLate,
        };
        self.lock.0 = Some(Box::new(lock));
        Outcome::Key(lock.key)
    }

    pub fn lock_on(&self, offer: Generation) -> Option<ClaimLock> {
        self.lock.0.as_deref().copied().filter(|it| it.offer == offer)
    }

    /// A controller's claim, which no hold or lock keeps waiting.
    pub fn switch(&mut self, grant: Grant) -> Outcome {
        if self.is_held(grant) {
            self.lift_hold();
        }
        self.claim_with(grant, self.lock_on(grant.generation).map(|it| it.key))
    }

    /// The switch: the offered grant becomes the owner. A former owner is told that it did, since
    /// its agent acknowledges no write that has landed until it has heard so.
    pub fn claim(&mut self, grant: Grant) -> Outcome {
        self.claim_with(grant, None)
    }

    pub fn claim_with(&mut self, grant: Grant, key: Option<ClaimKey>) -> Outcome {
        let lock = self.lock_on(grant.generation).filter(|it| !it.is_lead && Some(it.key) != key);
        if self.is_held(grant) {
            Outcome::Held
        } else if lock.is_some() && self.offered.as_ref().is_some_and(|it| it.grant == grant) {
            Outcome::Locked
        } else if let Some(successor) = self.offered.take_if(|holder| holder.grant == grant) {
            self.retire_owner();
            (self.owner, self.hold.0) = (Some(successor), None);
            Outcome::Applied
        } else if self.knows(grant) {
            Outcome::Repeated
        } else {
            self.turn_away(grant)
        }
    }

    /// Takes an offer back, unless it has been claimed. An offer that arrives later is fenced.
    pub fn withdraw(&mut self, generation: Generation) -> Outcome {
        if self.has_owned(generation) {
            return Outcome::TooLate;
        }
        self.offered.take_if(|holder| holder.grant.generation == generation);
        self.hold.0.take_if(|hold| hold.offer == generation);
        self.highest = self.highest.max(generation);
        Outcome::Applied
    }

    /// Ends all access for an owner or a former owner, reads included.
    pub fn release(&mut self, generation: Generation) -> Outcome {
        if self.owner.as_ref().is_some_and(|holder| holder.grant.generation == generation) {
            self.retire_owner();
        }
        for holder in &mut self.former {
            holder.released |= holder.grant.generation == generation;
        }
        Outcome::Applied
    }

    pub(crate) fn release_former_but(&mut self, spared: Option<Generation>) {
        for holder in &mut self.former {
            holder.released |= Some(holder.grant.generation) != spared;
        }
    }

    /// Whether the host is the owner, or may make itself the owner. A destination that waits for a
    /// hold may not, here or at the lead volume, which has this one's key.
    pub fn is_open_to(&self, host: HostId) -> bool {
        let is_barred = self.hold().is_some_and(|hold| {
            hold.bars_claim || self.lock_on(hold.offer).is_some_and(|lock| !lock.is_lead)
        });
        let offered = self.offered.iter().filter(|_| !is_barred);
        self.owner.iter().chain(offered).any(|holder| holder.grant.host == host)
    }

    /// The hosts that may be waiting to hear of a new target.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.holders().filter(|holder| !holder.released).map(|holder| holder.grant.host)
    }

    fn refuse_word(&self, word: OwnerOnOffer) -> Option<Outcome> {
        match self.source().filter(|source| source.grant == word.owner) {
            None => Some(self.turn_away(word.owner)),
            Some(it) if it.session != Some(word.session) => Some(Outcome::SessionIs(it.session)),
            Some(_) if self.hold().is_none_or(|it| it.offer != word.offer) => {
                Some(Outcome::NoOffer)
            }
            Some(_) => None,
        }
    }

    fn is_hold_abandoned(&self) -> bool {
        let is_released = |hold: &Hold| hold.disks.iter().any(|&(_, it)| self.has_released(it));
        self.owner.is_none() && self.hold().is_some_and(|it| !it.is_written && is_released(it))
    }

    fn lift_hold(&mut self) {
        self.hold.0.as_mut().expect("the offer is held").bars_claim = false;
    }

    fn turn_away(&self, stranger: Grant) -> Outcome {
        if self.may_have_forgotten(stranger) { Outcome::Forgotten } else { Outcome::Fenced }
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
