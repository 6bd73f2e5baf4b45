//! Keeps apart the [histories](baton_proto::v18) of volumes that were salvaged under version 18.

use std::collections::BTreeMap;

use baton_proto::peer::PeerMessage;
use baton_proto::{Salvaged, ShardId, VolumeId};

use super::Shard;
use crate::store::Store;
use crate::store::prelude::*;
use crate::tuning::LIST_MAX;

/// The latest history of each volume that is known to have had several.
pub struct Histories(BTreeMap<VolumeId, u16>);

impl Histories {
    pub fn found_in(store: &dyn Store) -> Self {
        let all = store.volumes().into_iter().map(|id| (id, store.vote(id).me.salvages()));
        Self(all.filter(|&(id, count)| count > 0 && !id.is_remnant()).collect())
    }
}

impl<S: Store + 'static> Shard<S> {
    /// A replica of any earlier history becomes a remnant.
    pub(super) fn hear_of_salvage(&mut self, Salvaged { volume, count }: Salvaged) {
        if count == 0 || volume.is_remnant() {
            return;
        }
        let latest = self.histories.0.entry(volume).or_default();
        *latest = count.max(*latest);
        if self.cx.store.state(volume).is_some_and(|state| state.salvages() < count) {
            tracing::warn!(%volume, "it was salvaged from another copy, so this one is frozen as a remnant");
            self.freeze(volume);
        }
    }

    /// Takes in which history a message between replicas belongs to, and returns whether that one
    /// goes on. If not, the sender is told.
    pub(super) fn hear_history(&mut self, sender: ShardId, volume: VolumeId, count: u16) -> bool {
        self.hear_of_salvage(Salvaged { volume, count });
        let latest = self.histories.0.get(&volume).copied().unwrap_or(0);
        if count < latest {
            let news = vec![Salvaged { volume, count: latest }];
            self.cx().send_peer(sender, PeerMessage::Salvaged(news));
        }
        count == latest
    }

    /// Two replicas that return together are a majority of their history. This goes ahead of our
    /// first heartbeat, so they have heard it by the time that we vouch for their disks.
    pub(super) fn tell_of_salvages(&mut self, peer: ShardId) {
        let latest = self.histories.0.iter();
        let held = latest.filter(|(volume, _)| self.cx.store.state(**volume).is_some());
        let news: Vec<_> = held.map(|(&volume, &count)| Salvaged { volume, count }).collect();
        for some in news.chunks(LIST_MAX) {
            self.cx().send_peer(peer, PeerMessage::Salvaged(some.into()));
        }
    }
}
