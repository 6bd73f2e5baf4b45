//! How a shard's event loop drives its store.

use baton_proto::peer::Patch;
use baton_proto::{Payload, Time, VolumeId};

use super::Incomplete;

/// How a shard's event loop drives its store.
pub trait Turns {
    /// Takes in what the disk has finished. Called until it returns `None`.
    fn poll_event(&mut self, now: Time) -> Option<StoreEvent>;
    /// Ends a turn: hands the disk the changes so far, and any background work that is due.
    fn submit(&mut self, now: Time);
    /// When to call [`submit`](Self::submit) even if nothing else has happened.
    fn poll_timeout(&self) -> Option<Time>;
}

/// The caller's number for a read, a gather or a merge. If the volume is removed or renamed
/// meanwhile, its event may never come, or may name another volume.
pub type Ticket = u64;

#[derive(Debug)]
pub enum StoreEvent {
    Read {
        ticket: Ticket,
        volume: VolumeId,
        result: Result<Payload, Incomplete>,
    },
    Gathered {
        ticket: Ticket,
        volume: VolumeId,
        patch: Patch,
    },
    Merged {
        ticket: Ticket,
        volume: VolumeId,
    },
    /// A read, the scrub or the cleaner has found damage in this volume.
    Damaged {
        volume: VolumeId,
    },
}

impl StoreEvent {
    pub fn volume(&self) -> VolumeId {
        let (Self::Read { volume, .. }
        | Self::Gathered { volume, .. }
        | Self::Merged { volume, .. }
        | Self::Damaged { volume }) = self;
        *volume
    }
}
