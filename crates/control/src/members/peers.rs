//! The other controllers: finding them, and judging whether this one is fit to be a gateway.
//!
//! Each controller keeps a row in the catalog, with its address and a number that it changes every
//! second. A peer whose row goes on changing is alive. If it is not heard all the same, the two are
//! cut off from each other, and each must let its machines go to where the other can reach them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_proto::{ControlId, Identity, Role};

use super::{Fleet, Links};
use crate::catalog::rows::Presence;
use crate::catalog::{Catalog, CatalogError};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Long enough to ride out an election in etcd.
const FIT_FOR: Duration = ROUND_INTERVAL.saturating_mul(4);
/// A peer that has just died may have changed its row once more, and one that has just started must be
/// found, and dialled through a crowd of machines.
const CHANGES_UNHEARD_MAX: u32 = 6;
/// A peer whose row stands still for longer than this is dead, or has lost the catalog.
const ROUNDS_UNCHANGED_MAX: u32 = 3;

pub struct Peers {
    me: Presence,
    catalog: Catalog,
    links: Arc<Links>,
    fleet: Arc<Fleet>,
    watched: BTreeMap<String, Watched>,
}

/// A peer's row, as last read.
#[derive(Default)]
struct Watched {
    heartbeat: u64,
    /// How often it has changed since the peer was last heard.
    changes_unheard: u32,
    rounds_unchanged: u32,
}

impl Peers {
    pub fn new(
        name: String,
        address: SocketAddr,
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
    ) -> Self {
        let me = Presence { controller: name, address, heartbeat: 0 };
        Self { me, catalog, links, fleet, watched: BTreeMap::new() }
    }

    /// For a controller that waits: it dials the others, but changes no row and is nobody's gateway.
    pub async fn keep_dialling(&self) -> Infallible {
        loop {
            // The catalog's troubles are reported elsewhere.
            drop(self.dial().await);
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    pub async fn run(mut self) {
        loop {
            if self.round().await.is_ok() {
                let cut_off = self.watched.iter().filter(|(_, peer)| peer.is_cut_off());
                let cut_off: Vec<_> = cut_off.map(|(name, _)| name.clone()).collect();
                self.links.stay_fit(if cut_off.is_empty() { FIT_FOR } else { Duration::ZERO });
                self.fleet.note_cut_off(cut_off);
            }
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    pub async fn announce(&mut self) -> Result<(), CatalogError> {
        self.me.heartbeat = rand::random();
        let mut transaction = self.catalog.transaction();
        transaction.put(&self.me);
        transaction.commit().await
    }

    async fn round(&mut self) -> Result<(), CatalogError> {
        self.announce().await?;
        let peers = self.dial().await?;
        let mut known = std::mem::take(&mut self.watched);
        for Presence { controller, heartbeat, .. } in peers {
            let mut peer = known.remove(&controller).unwrap_or_default();
            peer.observe(heartbeat, self.links.hears(ControlId::named(&controller)));
            self.watched.insert(controller, peer);
        }
        Ok(())
    }

    /// Returns the other controllers' rows.
    async fn dial(&self) -> Result<Vec<Presence>, CatalogError> {
        let (mut peers, roster) = (self.catalog.all::<Presence>("").await?, self.fleet.roster());
        peers.retain(|peer| {
            let is_revoked =
                roster.revoked.contains(&Identity::new(Role::Control, &peer.controller));
            !is_revoked && peer.controller != self.me.controller && peer.address != self.me.address
        });
        // Only one of each two dials, or their connections would replace each other for ever.
        let dialled = peers.iter().filter(|peer| peer.controller > self.me.controller);
        self.links.dial_peers(dialled.map(|peer| peer.address).collect());
        Ok(peers)
    }
}

impl Watched {
    fn observe(&mut self, heartbeat: u64, is_heard: bool) {
        if std::mem::replace(&mut self.heartbeat, heartbeat) == heartbeat {
            self.rounds_unchanged = self.rounds_unchanged.saturating_add(1);
        } else {
            (self.rounds_unchanged, self.changes_unheard) =
                (0, self.changes_unheard.saturating_add(1));
        }
        let is_dead = self.rounds_unchanged > ROUNDS_UNCHANGED_MAX;
        if is_heard || is_dead {
            self.changes_unheard = 0;
        }
    }

    fn is_cut_off(&self) -> bool {
        self.changes_unheard >= CHANGES_UNHEARD_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_is_not_heard_is_cut_off_only_while_it_lives() {
        let mut peer = Watched::default();
        let mut verdicts = |heartbeats: &[u64], is_heard| -> Vec<_> {
            let round = |&heartbeat| {
                peer.observe(heartbeat, is_heard);
                peer.is_cut_off()
            };
            heartbeats.iter().map(round).collect()
        };
        assert_eq!(verdicts(&[1, 2, 3, 4], true), [false; 4]);
        assert_eq!(verdicts(&[5; 6], false), [false; 6]);
        assert_eq!(verdicts(&[6, 7, 8, 8, 9, 10], false), [false; 6]);
        assert_eq!(verdicts(&[11, 11, 12], false), [true; 3]);
        assert_eq!(verdicts(&[12; 4], false), [true, true, true, false]);
    }
}
