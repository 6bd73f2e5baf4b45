//! An orderly restart, in which the agent hands its clients' connections to its next process.
//!
//! ```text
//!           an order, and the program        no yield is due, and           `exec`, or
//!           says that it can take over       libvirt's thread has paused    systemd's store
//!  serving ─────────────────────────▶ leaving ────────────────────────▶ packed ──────▶ successor
//! ```
//!
//! The agent serves until it is packed, which is between two turns. It waits for no request, since a held or
//! stalled one may never be answered. The [`State`] and the descriptors travel in a [`Parcel`], which can be
//! opened only once. So if anything fails from then on, the connections close, as after a crash.
//! See journal/handover.md.

mod orders;
mod parcel;
mod successor;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use baton_core::agent::Handover;
use baton_proto::admin::Export;
use baton_proto::{Generation, Time};
use serde::{Deserialize, Serialize};
use tracing::warn;

pub use self::orders::{Order, Orders, RestartError, confirm, restart};
pub use self::parcel::{Descriptor, Incoming, Outgoing, Parcel, file_with, open};
#[cfg(test)]
pub use self::parcel::{decode, encode};
pub use self::successor::{ASK_FLAG, Successor, TAKE_OVER_FLAG, answer_predecessor};
use crate::sockets::Sockets;
use crate::{frontend, libvirt};

/// That of [`State`], and of all that is in it. Raise it with any change to those, and go on reading the
/// last release's, or an upgrade from that release pauses guests.
const FORMAT: u32 = 1;

/// systemd may have kept an older parcel while a build that knows of none served its disks.
const STORED_FOR_MAX: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct State {
    pub packed_at: Time,
    /// In JSON, as they are saved.
    pub exports: String,
    /// Whom the endpoint shuts out, in JSON. `None` if it has yet to find that out.
    pub shut_outs: Option<String>,
    pub agent: Handover,
    pub frontend: frontend::Saved,
    pub libvirt: Option<libvirt::Saved>,
    /// Whoever has ordered the restart, and waits to hear that it is done.
    pub caller: Option<Descriptor>,
}

/// What a successor can do without. It is JSON, in a file that no [`Descriptor`] names, so 0.4.0 passes over it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Annex {
    /// Since when libvirt's connection has brought every guest's end.
    pub watched_since: Option<Time>,
    pub devices_made_at: BTreeMap<Generation, Time>,
    /// The unanswered writes that may have landed before a crash, by their clients' tokens.
    pub replayed: BTreeMap<usize, Vec<crate::nbd::Request>>,
}

/// What the agent's last process has left to this one.
pub struct Inheritance {
    pub(crate) state: State,
    pub(crate) annex: Annex,
    pub(crate) descriptors: Incoming,
}

impl Inheritance {
    /// Call it before anything else can fail, so that no parcel is left for a later start.
    /// `is_on_stdin` says that the process was started with [`TAKE_OVER_FLAG`].
    pub fn take(is_on_stdin: bool) -> Option<Self> {
        let result = if is_on_stdin { Self::open(io::stdin()) } else { Self::take_stored()? };
        result.inspect_err(|error| warn!(%error, "can't take over: clients must connect anew")).ok()
    }

    /// What the agent's threads need as they start: its exports, their sockets, and its connection to libvirt.
    pub(crate) fn take_early(
        &mut self,
        sockets: &Sockets,
    ) -> io::Result<(Option<Vec<Export>>, Option<libvirt::Subscription>)> {
        let Self { state, annex, descriptors } = self;
        sockets.inherit(state.frontend.take_listeners(descriptors)?);
        let restore = |it: libvirt::Saved| it.restore(annex.watched_since, descriptors);
        let subscription = state.libvirt.take().map(restore).transpose()?;
        Ok((Some(serde_json::from_str(&state.exports)?), subscription))
    }

    fn take_stored() -> Option<io::Result<Self>> {
        let this = baton_daemon::take_stored_descriptor().transpose()?.and_then(Self::open);
        Some(this.and_then(|it| match baton_net::now() - it.state.packed_at <= STORED_FOR_MAX {
            true => Ok(it),
            false => Err(io::Error::other("the last process stopped too long ago")),
        }))
    }

    fn open(parcel: impl AsFd) -> io::Result<Self> {
        let (state, mut descriptors) = open(parcel)?;
        let annex = descriptors.read_file().and_then(|it| serde_json::from_slice(&it).ok());
        Ok(Self { state, annex: annex.unwrap_or_default(), descriptors })
    }
}
