//! A hold keeps a migration's destination from claiming until the source has let go.
//!
//! A hypervisor may start a guest at the destination and also resume it at the source. If the
//! destination's first write were the switch, its older copy would overwrite what the source has
//! saved since. So a held offer can't be claimed until the owner yields, or a controller switches.
//!
//! ```text
//!  HeldOffer ──▶ held ──── Yield ───▶ lifted ─── Claim ──▶ switched
//!                 ├────────────────────┼──────── Switch ─▶
//!                 └────────────────────┴── Withdraw, or WithdrawAsOwner ──▶ aborted
//! ```
//!
//! A controller may release the source, and die before its switch. That source can still yield or withdraw,
//! until its agent restarts. If it wrote to no disk first, the destination's `LiftHold` does as well.
//!
//! Every disk's log has the hold, and notes whether the source has written since. Only the lead's
//! enforces it, since the others are claimed after that one. The rules are in [`Ownership`](crate::Ownership).

use serde::{Deserialize, Serialize};

use crate::{Generation, Grant, GrantLabel, SessionId, VolumeId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeldOffer {
    pub grant: Grant,
    /// Whether this log is the lead volume's.
    pub is_lead: bool,
    /// All of the VM's disks, the lead first, each with the generation under which the source owns it.
    pub disks: Vec<(VolumeId, Generation)>,
    pub label: Option<GrantLabel>,
    /// Whether the hold is to have [`Hold::writes`].
    #[serde(default)]
    pub counts_writes: crate::Since<20, bool>,
    /// As in [`Hold`].
    #[serde(default)]
    pub hears_released: crate::Since<21, bool>,
}

/// What a log has of a held offer, until that is claimed or withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hold {
    pub offer: Generation,
    /// As in [`HeldOffer`].
    pub disks: Vec<(VolumeId, Generation)>,
    /// A claim is refused. It is so only in the lead's log, and there until the owner yields.
    pub bars_claim: bool,
    /// A write or a trim has landed since the offer.
    pub is_written: bool,
    /// How many have, if the offer asked for that.
    pub writes: crate::Since<20, Option<u64>>,
    /// The source's word on the offer counts even once it has been released.
    pub hears_released: crate::Since<21, bool>,
}

/// An owner's word on one offer. It counts only while both the session and the offer are current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnerOnOffer {
    pub owner: Grant,
    pub session: SessionId,
    pub offer: Generation,
}

/// How a handoff stands in one log, for the grant that asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldReport {
    /// The grant owns the volume, or is offered it.
    Current {
        highest: Generation,
        hold: Option<Box<Hold>>,
        /// The hold's source has been released, and had not written to this volume since the offer.
        is_abandoned: crate::Since<20, bool>,
    },
    /// It does neither. If it was an owner lately, this generation has claimed the volume next.
    Over { successor: Option<Generation> },
}

impl HeldOffer {
    pub(crate) fn is_well_formed(&self) -> bool {
        let fits = |label: &GrantLabel| label.is_well_formed() && label.grant() == self.grant;
        !self.disks.is_empty() && self.label.as_ref().is_none_or(fits)
    }
}

impl Hold {
    /// Of the hold in this volume's log. A disk that has taken a deleted lead's place never barred the
    /// claim, and so can't show a yield.
    pub fn is_yielded(&self, volume: VolumeId) -> bool {
        !self.bars_claim && self.disks[0].0 == volume
    }
}

impl HoldReport {
    pub fn hold(&self) -> Option<&Hold> {
        if let Self::Current { hold, .. } = self { hold.as_deref() } else { None }
    }

    /// The hold, while this offer is open.
    pub fn hold_on(&self, offer: Generation) -> Option<&Hold> {
        self.hold().filter(|hold| hold.offer == offer)
    }

    /// How many of the source's writes have landed, while this offer is open and counts them.
    pub fn writes_since(&self, offer: Generation) -> Option<u64> {
        self.hold_on(offer)?.writes.0
    }

    pub fn is_abandoned(&self, offer: Generation) -> bool {
        matches!(self, Self::Current { is_abandoned, .. } if is_abandoned.0)
            && self.hold_on(offer).is_some()
    }

    /// Of an owner's report: whether this held offer can never be claimed.
    pub fn has_withdrawn(&self, offer: Generation) -> bool {
        matches!(self, Self::Current { highest, .. } if *highest >= offer)
            && self.hold_on(offer).is_none()
    }
}
