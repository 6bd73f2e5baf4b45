//! Reserving room for clones and reverts, and saying what waits for room.
//!
//! Each node keeps its own account, and is the one to grant a reservation. So calls that race can't
//! promise the same room twice, through however many controllers, and a controller's restart forgets
//! nothing.

mod capacity;
mod waits;

use std::collections::BTreeSet;
use std::sync::Arc;

use baton_plan::placement::NoPlace;
use baton_plan::room::{Account, footprint_bytes};
use baton_proto::admin::{Command, Done};
use baton_proto::limits::REPLICAS;
use baton_proto::{BaseId, NodeId, Party, ShardId, VolumeId};
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::Volume;
use crate::failure::{Failure, Result};
use crate::members::{Fleet, Links, Targets};
use crate::part::part;
use crate::settings::SharedUpkeep;

part! {
    pub struct Room {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        upkeep: SharedUpkeep,
    }
    owns {
        report: capacity::ReportUnderWay,
        needs: waits::Needs,
    }
}

/// Room on some shards for one volume's fill. Unless that begins soon, the nodes take it back.
#[must_use]
pub struct Reservation<'a> {
    room: &'a Room,
    volume: VolumeId,
    /// What each replica holds, and what the fill will add.
    held_bytes: u64,
    more_bytes: u64,
    base: Option<BaseId>,
    shards: BTreeSet<ShardId>,
}

impl Room {
    /// Places a new volume on nodes that each reserve this much for it. Its first target comes first.
    /// A third that is full is done without, and fills once it has room.
    pub async fn place(
        &self,
        volume: VolumeId,
        bytes: u64,
        base: Option<BaseId>,
        beside: Option<[ShardId; REPLICAS]>,
    ) -> Result<([ShardId; REPLICAS], Reservation<'_>)> {
        let mut reservation = Reservation { base, ..self.reservation(volume, 0, bytes) };
        let (mut full, mut least_lacked) = (Vec::new(), u64::MAX);
        'placing: loop {
            let placed = beside.and_then(|shards| self.fleet.placer().place_beside(&shards, &full));
            let placed = match (placed, base) {
                (Some(shards), _) => Ok(shards),
                (None, Some(base)) => self.fleet.placer().place_clone(base, &full),
                (None, None) => self.fleet.placer().place_avoiding(&full),
            };
            let shards = match placed {
                Ok(shards) => shards,
                Err(why) => {
                    reservation.release().await;
                    return Err(match why {
                        NoPlace::NoRoom if !full.is_empty() => {
                            Failure::NoRoomToClone(mib(bytes), mib(least_lacked))
                        }
                        why => why.into(),
                    });
                }
            };
            // In one order, or calls that race could each get some of the nodes, and all fail.
            for shard in BTreeSet::from(shards) {
                // The placer comes back to a node that has refused only if that is full.
                if !full.contains(&shard.node)
                    && let lacked @ 1.. = reservation.extend_to(shard).await
                {
                    least_lacked = least_lacked.min(lacked);
                    full.push(shard.node);
                    continue 'placing;
                }
            }
            reservation.release_all_but(&shards).await;
            return Ok((shards, reservation));
        }
    }

    /// A majority will do, as for a write. The third replica then fills once its node has room. A revert
    /// that `may_borrow` frees as much as it takes once it ends. `None` if too few nodes have the room.
    pub async fn reserve_to_revert(
        &self,
        volume: &Volume,
        bytes: u64,
        may_borrow: bool,
    ) -> Result<Option<Reservation<'_>>> {
        let held_bytes = footprint_bytes(&self.targets.describe(volume).await?.description);
        let (mut reservation, mut refusals) = (self.reservation(volume.id, held_bytes, bytes), 0);
        for shard in BTreeSet::from(volume.placement.shards) {
            let lendable = self.lendable_bytes(shard).filter(|_| may_borrow).unwrap_or(0);
            refusals += usize::from(reservation.extend_to(shard).await > lendable);
            if refusals > REPLICAS / 2 {
                reservation.release().await;
                return Ok(None);
            }
        }
        Ok(Some(reservation))
    }

    fn lendable_bytes(&self, shard: ShardId) -> Option<u64> {
        let is_full = self.fleet.sighting(shard)?.load().cramped;
        Some(self.account(shard.node)?.lendable_bytes(is_full))
    }

    /// By the latest reports. `None` if the node has sent none.
    pub fn account(&self, node: NodeId) -> Option<Account> {
        let roster = self.fleet.roster();
        let sightings = roster.nodes.get(&node)?.running_shards().map(|it| self.fleet.sighting(it));
        sightings.map(|it| Some(Account::reported(&it?.report))).sum()
    }

    fn reservation(&self, volume: VolumeId, held_bytes: u64, more_bytes: u64) -> Reservation<'_> {
        Reservation {
            room: self,
            volume,
            held_bytes,
            more_bytes,
            base: None,
            shards: BTreeSet::new(),
        }
    }
}

impl Reservation<'_> {
    /// The room that each replica will take once it is filled.
    pub fn footprint_bytes(&self) -> u64 {
        self.held_bytes.saturating_add(self.more_bytes)
    }

    /// For a call that has failed.
    pub async fn release(mut self) {
        self.release_all_but(&[]).await;
    }

    /// Returns the bytes that the shard's node lacks, or 0 if it has reserved them.
    async fn extend_to(&mut self, shard: ShardId) -> u64 {
        if self.more_bytes == 0 || self.shards.contains(&shard) {
            return 0;
        }
        // An earlier try may have chosen another shard of this node.
        let elsewhere =
            Vec::from_iter(self.shards.iter().copied().filter(|it| it.node != shard.node));
        self.release_all_but(&elsewhere).await;
        let lacked = self.tell(shard, self.footprint_bytes()).await.or_else(|| {
            // A node that is down counts the fill once it is back. Only it knows if it has the base.
            let bytes = if self.base.is_some() { 0 } else { self.more_bytes };
            Some(self.room.account(shard.node)?.reserving(bytes).lacked_bytes())
        });
        if lacked.is_none_or(|bytes| bytes == 0) {
            self.shards.insert(shard);
        }
        lacked.unwrap_or(0)
    }

    async fn release_all_but(&mut self, kept: &[ShardId]) {
        let released: Vec<_> = self.shards.extract_if(.., |it| !kept.contains(it)).collect();
        join_all(released.into_iter().map(|shard| self.tell(shard, 0))).await;
    }

    async fn tell(&self, shard: ShardId, bytes: u64) -> Option<u64> {
        let command = Command::Reserve { volume: self.volume, bytes, base: self.base };
        match self.room.links.command_if_alive(Party::Shard(shard), command).await? {
            Ok(Done::Lacks(bytes)) => Some(bytes),
            _ => None,
        }
    }
}

pub fn mib(bytes: u64) -> u64 {
    bytes.div_ceil(1 << 20)
}
