//! The promises, checked from outside as a run goes: [`History`] sees what guests see,
//! [`Wiretap`] what travels between processes, and [`Copies`] what the stores have flushed.

mod copies;
mod history;
mod sectors;
mod silences;
mod wiretap;

use std::fmt;

pub use copies::{Causes, Copies};
pub use history::{Author, Fate, History, Operation, Reading};
pub use sectors::{SECTOR_BYTES, origin, stamped};
pub use silences::Silences;
pub use wiretap::{Wiretap, is_promise};

/// P1 to P8 are as in `docs/PROMISES.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: an acknowledged write is flushed on two nodes, and in two racks or zones.
    Durable,
    /// P1: no step of a move leaves a volume that the loss of one node, rack or zone would stop.
    SpareDomain,
    /// P1 and P3. A guest can't tell a lost write from a stale read.
    FreshReads,
    /// P2.
    OneOwner,
    /// P4: one target at a time.
    OneTarget,
    /// P4: no request is dropped, and a healed cluster serves within 10 s.
    Progress,
    /// A fault or an order costs a volume only a few epochs, and nothing else costs it any.
    NoFlapping,
    /// P5.
    SafeAbort,
    /// P6.
    WholeVms,
    /// P7.
    NoAmnesia,
    /// P8.
    TrueSnapshots,
    /// In a held migration, no write lands from a guest that lacks one acknowledged to the source.
    NoStaleGuest,
    /// A vote is flushed before it is sent.
    DurableVotes,
    /// A replica that says that it is whole has flushed all of its data.
    DurableCopies,
    /// A catch-up snapshot lists every extent that the receiver may lack a write in.
    CompleteSnapshots,
    ExactlyOnce,
    /// No request fails for a reason that isn't so.
    TrueRefusals,
    /// A volume's replicas have one log, and in the end the same data.
    Agreement,
    /// No salvage takes a part-built copy unasked, erases the last good one, or hides its losses.
    SafeSalvage,
    /// No loss of the catalog undoes a change of members that was confirmed.
    LastingMembers,
    /// No rebuild, move or fill takes the room that is kept for guests, or keeps any reserved once it is over.
    GuestsRoom,
    /// A rebuilt catalog has all that was confirmed, and nothing that was deleted.
    WholeRebuilds,
    /// A store keeps a base for just as long as one of its copies is a clone of that.
    SharedBases,
    BoundedMemory,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

impl std::error::Error for Violation {}

pub type Verdict<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the promise unless the condition holds.
macro_rules! require {
    ($promise:ident, $holds:expr, $($detail:tt)+) => {{
        let holds: bool = $holds;
        if !holds {
            let (promise, detail) = ($crate::check::Promise::$promise, format!($($detail)+));
            return Err($crate::check::Violation { promise, detail });
        }
    }};
}

pub(crate) use require;
