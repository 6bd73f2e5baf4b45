//! The requests of vhost-user rings that wait for room.
//!
//! A ring tries such a write again each second, and its guest hears of no refusal. So the meters count it once,
//! from its first try.

use baton_core::agent::DiskKey;
use baton_proto::Time;
use mio::Token;
use rustc_hash::FxHashMap;

use super::Pending;
use crate::nbd::Command;
use crate::vhost_user::Backend;

/// By their rings and cookies.
#[derive(Default)]
pub struct Roomless(FxHashMap<(Token, u64), (DiskKey, Command, Time)>);

impl Roomless {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[cold]
    pub(super) fn note_refused(&mut self, it: &Pending) {
        let first = (it.key, it.request.command, it.received_at);
        self.0.entry((it.client, it.request.cookie())).or_insert(first);
    }

    /// When a request that has now ended was first tried.
    #[cold]
    pub(super) fn finish(&mut self, it: &Pending) -> Time {
        self.0.remove(&(it.client, it.request.cookie())).map_or(it.received_at, |first| first.2)
    }

    /// Forgets those that have been handed back.
    pub fn tidy(&mut self, rings: &Backend) {
        self.0.retain(|&(ring, cookie), _| rings.awaits(ring, cookie));
    }

    /// Each with the time of its first try.
    pub fn all(&self) -> impl Iterator<Item = (DiskKey, Command, Time)> {
        self.0.values().copied()
    }
}
