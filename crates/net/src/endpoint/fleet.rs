//! How a host that hears no controller learns of nodes that have joined: it asks the shards.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_proto::admin::{AdminMessage, Listing};
use baton_proto::{Message, NodeId, Party, Time};

use super::Endpoint;
use crate::Directory;

/// A host asks one shard this seldom. A shard answers one that asks far more often with nothing.
const ASKING_INTERVAL: Duration = Duration::from_secs(2);
/// Keeps a message well within a frame, whatever the names.
const LISTINGS_AT_ONCE: usize = 1024;

impl Endpoint {
    /// The nodes that may hold replicas, each with its number of shards. Unless a controller is
    /// heard, one shard is also asked for those that it knows, for the sake of a later call.
    pub fn take_census(&mut self) -> BTreeMap<NodeId, u16> {
        let shards = self.parties.iter().filter(|(party, _)| matches!(party, Party::Shard(_)));
        let next = shards.min_by_key(|(_, token)| self.lines[token].directory_asked_at);
        if let Some((&shard, _)) = next.filter(|_| !self.is_informed())
            && self.begin_asking(shard, ASKING_INTERVAL)
        {
            self.send(shard, Message::Admin(AdminMessage::WantsDirectory));
        }
        self.directory.as_ref().map(Directory::fleet).unwrap_or_default()
    }

    pub(super) fn show_directory(&mut self, host: Party) {
        if matches!(self.me, Party::Shard(_)) && self.begin_asking(host, ASKING_INTERVAL / 2) {
            let listings = self.directory.as_ref().map(Directory::listings).unwrap_or_default();
            for some in listings.chunks(LISTINGS_AT_ONCE) {
                self.send(host, Message::Admin(AdminMessage::Directory(some.into())));
            }
        }
    }

    pub(super) fn hear_rumours(&mut self, shard: Party, listings: Vec<Listing>) {
        let was_asked = self.lines[&self.parties[&shard]].directory_asked_at.is_some();
        if let Some(directory) = self.directory.as_ref().filter(|_| was_asked) {
            directory.note_rumours(listings);
            self.dials.wake();
        }
    }

    /// Returns false if the last asking on the party's line was too lately.
    fn begin_asking(&mut self, party: Party, interval: Duration) -> bool {
        let now = self.now;
        let asked_at = &mut self.line(self.parties[&party]).directory_asked_at;
        let is_due = asked_at.is_none_or(|at: Time| now - at >= interval);
        if is_due {
            *asked_at = Some(now);
        }
        is_due
    }
}
