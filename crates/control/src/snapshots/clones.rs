//! Volumes that get their contents from a snapshot: clones, and volumes that are reverted.
//!
//! A clone is placed like any new volume, and its replicas fill themselves from those of its source.
//! Until they are full, a pin in the source's log keeps the snapshot, and a hold keeps the source.

use std::sync::Arc;
use std::time::Duration;

use baton_api as api;
use baton_proto::admin::Done;
use baton_proto::planted::Bug;
use baton_proto::{
    Extents, Generation, Outcome, Pin, Placement, Reader, Record, Remnant, ShardId, Since,
    SnapshotId, State, Version, VolumeId,
};
use futures_util::future::join_all;

use crate::backups::guard::StandbyGuard;
use crate::catalog::rows::{Deed, Happening, Source, Volume, Work, event};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::intent::Intent;
use crate::members::{Fleet, Targets, Versions};
use crate::numbers::Numbers;
use crate::part::part;
use crate::remnants::Remnants;
use crate::room::{Reservation, Room, mib};
use crate::snapshots::holds::Holds;
use crate::snapshots::keepers::{Keepers, taken};

/// Half of what a call may take.
const COUNT_TIMEOUT: Duration = Duration::from_secs(3);
const TOLD_AT_ONCE: usize = 128;
/// How many fills are ended when their source is at a limit, and how long each may take.
const ENDED_AT_ONCE: usize = 16;
const END_TIMEOUT: Duration = Duration::from_secs(2);

part! {
    pub struct Clones {
        catalog: Catalog,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
        numbers: Arc<Numbers>,
        room: Arc<Room>,
        remnants: Arc<Remnants>,
        keepers: Arc<Keepers>,
        holds: Arc<Holds>,
        standby_guard: Arc<StandbyGuard>,
    }
}

impl Clones {
    /// The source of a new clone; its size, which is at least the snapshot's; and what a replica takes.
    pub async fn plan(
        &self,
        transaction: &mut Transaction,
        from: &api::Origin,
        size_bytes: Option<u64>,
    ) -> Result<(Source, u64, u64)> {
        [&from.snapshot, &from.volume].into_iter().try_for_each(|name| check_name(name))?;
        let snapshot = taken(transaction, &from.snapshot).await?;
        let disk = snapshot.disks.iter().find(|disk| disk.volume == from.volume);
        let disk =
            disk.ok_or_else(|| Failure::NotIn(from.volume.clone(), from.snapshot.clone()))?;
        if size_bytes.is_some_and(|bytes| bytes < disk.size_bytes()) {
            return Err(Failure::SmallClone(disk.size_bytes()));
        }
        let source = self.catalog.volume(disk.id).await?.ok_or(CONTENDED)?;
        let keeper = self.keepers.keeper(&source, &snapshot).await;
        if keeper.is_err() {
            // It may just have been deleted, which has another answer.
            transaction.commit().await?;
        }
        let (state, remnant) = keeper?;
        // The clone would know only those shards, and its reads would wait for as long as they were down.
        let mut voters = state.members.iter().filter(|it| it.is_voter());
        if remnant.is_none() && !voters.any(|it| source.placement.shards.contains(&it.shard)) {
            return Err(Failure::InTransit(source.name));
        }
        let entry = state.snapshots.get_kept(snapshot.id).expect("its keeper has it").entry();
        let pin = self.numbers.pin(&[state]).await?;
        // A remnant may lack blocks for good, which must not pass to the snapshot's other clones.
        let shares = remnant.is_none() && !Bug::ClonesShareNothing.is_planted();
        let base = if shares { Some(self.targets.base(&source, snapshot.id).await?) } else { None };
        let source = Source {
            volume: source.id,
            placement: remnant.map_or(source.placement, |it| Placement::of_remnant(it.shard)),
            snapshot: snapshot.id,
            index: entry.index,
            epoch: Some(entry.epoch),
            pin,
            base: Since(base),
        };
        let bytes = self.size(&source).await?;
        Ok((source, size_bytes.unwrap_or(disk.size_bytes()), bytes))
    }

    /// For the transaction that made the plan, and that records the clone.
    pub fn begin(transaction: &mut Transaction, clone: VolumeId, source: &Source) {
        transaction.put(&source.hold_for(clone));
        transaction.put(&Work::Fill.on(&clone.0.to_string()));
    }

    /// Pins a clone's snapshot, and returns the extents that have data. The inner error says that
    /// the pin was refused, so that the clone can never be founded.
    pub async fn pin(&self, clone: &Volume, source: &Source) -> Result<Result<Extents>> {
        let volume = self.catalog.volume(source.volume).await?.ok_or(CONTENDED)?;
        let (snapshot, pin) = (source.snapshot, source.pin_for(clone.id));
        if let Some(shard) = source.placement.remnant() {
            let Some(remnant) = self.remnant_on(shard, source).await? else {
                return Ok(Err(Failure::NoRemnant(volume.name)));
            };
            return match self.remnants.amend(remnant.id(), Record::Pin(pin)).await? {
                Done::Extents(extents) => Ok(Ok(extents)),
                _ => Err(CONTENDED),
            };
        }
        Ok(match self.targets.commit(&volume, Record::Pin(pin)).await? {
            Outcome::Applied | Outcome::Repeated => {
                Ok(self.targets.extents(&volume, snapshot).await?)
            }
            Outcome::TooMany => {
                let state = self.targets.describe(&volume).await?.description.state;
                if self.end_fills(state.snapshots.pins()).await {
                    return Err(CONTENDED);
                }
                Err(Failure::TooManyPins(
                    clone.from.clone().map(|it| it.snapshot).unwrap_or_default(),
                ))
            }
            _ => Err(CONTENDED),
        })
    }

    /// The remnant there that has what the clone is made from.
    async fn remnant_on(&self, shard: ShardId, source: &Source) -> Result<Option<Remnant>> {
        let all = self.remnants.on(shard, source.volume).await?;
        Ok(all.into_iter().find(|it| match it.state.view_of_remnant(it.copy.id, source.snapshot) {
            Some(view) => source.is(view.snapshot().map_or(it.state.applied, |it| it.entry())),
            None => false,
        }))
    }

    /// Comes before each step of their source's move, which replaces one replica. So a clone always
    /// knows of two that are there, and its reads need no controller.
    pub async fn tell_all(&self, clones: &[VolumeId]) -> Result<()> {
        let tell = async |id: &VolumeId| match self.catalog.volume(*id).await? {
            Some(clone) if clone.founders.is_some() => Err(CONTENDED),
            _ => self.tend(&id.0.to_string()).await,
        };
        let mut told = Ok(());
        for some in clones.chunks(TOLD_AT_ONCE) {
            let tellings: Vec<_> = some.iter().map(tell).collect();
            told = told.and(join_all(tellings).await.into_iter().collect());
        }
        told
    }

    /// Tells a clone where its source has moved to, and lets the source go once the clone is full.
    pub async fn tend(&self, id: &str) -> Result<()> {
        let id = VolumeId(id.parse().map_err(|_| Failure::BadName(id.to_owned()))?);
        let Some(Volume { name, .. }) = self.catalog.volume(id).await? else { return Ok(()) };
        let mut transaction = self.catalog.transaction();
        let clone = transaction.get::<Volume>(&name).await?.filter(|volume| volume.id == id);
        let mut clone = clone.ok_or(CONTENDED)?;
        let Some(source) = clone.source.take_if(|_| clone.founders.is_none()) else {
            return Ok(());
        };
        let of = self.catalog.volume(source.volume).await?.ok_or(CONTENDED)?;
        if clone.is_replaced() {
            self.remnants.amend_all(&clone, Record::Relocate(of.placement.clone())).await?;
            if self.targets.is_dormant(&clone).await {
                return Ok(());
            }
        }
        let state = self.targets.describe(&clone).await?.description.state;
        match state.snapshots.origin().and_then(|it| it.source.as_ref()) {
            Some((_, known)) => {
                let placement = self.lenders(id, &of, &source, known).await?;
                if placement.version > known.version {
                    self.targets.commit(&clone, Record::Relocate(placement)).await?;
                }
            }
            None if self.remnants.may_need_origin(id).await? => {}
            None => {
                Self::end(&mut transaction, id, &source).await?;
                transaction.put(&clone);
                transaction.commit().await?;
                self.holds.try_to_release(source.pin.0).await;
            }
        }
        Ok(())
    }

    /// Where a clone should look for its source. A remnant stands in for one that is dormant.
    async fn lenders(
        &self,
        clone: VolumeId,
        of: &Volume,
        source: &Source,
        known: &Placement,
    ) -> Result<Placement> {
        let mut placement = std::cmp::max_by_key(&of.placement, known, |it| it.version).clone();
        let remnants = &self.remnants;
        if known.remnant().is_none()
            && self.targets.is_dormant(of).await
            && let Some(remnant) =
                remnants.with_snapshot(of, source.snapshot, |it| source.is(it)).await
        {
            remnants.amend(remnant.id(), Record::Pin(source.pin_for(clone))).await?;
            if !placement.shards.contains(&remnant.shard) {
                let worth =
                    |it: &&mut ShardId| (it.node != remnant.shard.node, self.fleet.is_up(**it));
                *placement.shards.iter_mut().min_by_key(worth).expect("it has three") =
                    remnant.shard;
                placement.version += 1;
            }
        }
        Ok(placement)
    }

    /// For the transaction that records a clone as full, or erases it.
    pub async fn end(
        transaction: &mut Transaction,
        clone: VolumeId,
        source: &Source,
    ) -> Result<()> {
        transaction.delete(&Work::Fill.on(&clone.0.to_string()));
        Holds::end(transaction, source.pin.0, Record::Unpin(source.pin), vec![source.volume]).await
    }

    /// What each replica of a new clone will take.
    pub async fn size(&self, source: &Source) -> Result<u64> {
        if let Some(base) = source.base.0 {
            return Ok(base.bytes);
        }
        let volume = self.catalog.volume(source.volume).await?.ok_or(CONTENDED)?;
        let (remnants, snapshot) = (&self.remnants, source.snapshot);
        let remnant = if let Some(shard) = source.placement.remnant() {
            self.remnant_on(shard, source).await?
        } else if self.targets.is_dormant(&volume).await {
            remnants.with_snapshot(&volume, snapshot, |it| source.is(it)).await
        } else {
            return self.targets.growth_by_clone(&volume, snapshot).await;
        };
        let remnant = remnant.ok_or(Failure::NoTarget(volume.name))?;
        remnants.growth_by_clone(remnant.id(), snapshot).await
    }

    /// For a revert that copies. One that could not end is refused.
    ///
    /// A promotion is an emergency, and deletes its snapshot. So it may be reverted on full nodes, and
    /// borrow the room that its end will free. What takes too long to count may need all of the snapshot.
    async fn reserve(
        &self,
        volume: &Volume,
        state: &State,
        snapshot: SnapshotId,
    ) -> Result<Reservation<'_>> {
        let growth = self.targets.growth_by_revert(volume, snapshot);
        let bytes = match tokio::time::timeout(COUNT_TIMEOUT, growth).await {
            Ok(growth) => growth?,
            Err(_) => self.targets.growth_by_clone(volume, snapshot).await?,
        };
        let is_promoted = self.is_being_promoted(volume).await?;
        let may_borrow = is_promoted && state.would_free_all_of(snapshot);
        let reservation = match is_promoted || !self.keepers.are_full(volume) {
            true => self.room.reserve_to_revert(volume, bytes, may_borrow).await?,
            false => None,
        };
        reservation.ok_or_else(|| Failure::NoRoomToRevert {
            volume: volume.name.clone(),
            mib: mib(bytes),
            way_on: match (
                self.versions.in_force() >= Version::REWINDS,
                state.snapshots.can_rewind_to(snapshot),
            ) {
                (true, _) => "delete its later snapshots, and end their exports and clones' fills",
                (false, true) => "run `baton upgrade finalise`",
                (false, false) => "run `baton upgrade finalise`, and delete its later snapshots",
            },
        })
    }

    /// Returns the volume's state once it has no origin, since only then can a revert's room be counted.
    ///
    /// When a revert comes, a target ends a fill that waits only for a laggard. This one has no generation,
    /// so it does nothing else.
    async fn end_fill(&self, volume: &Volume, snapshot: SnapshotId) -> Result<State> {
        let (generation, footprint_bytes) = Default::default();
        let revert = Record::Revert { snapshot, generation, footprint_bytes };
        self.targets.commit(volume, revert).await?;
        let state = self.targets.describe(volume).await?.description.state;
        match state.snapshots.origin() {
            Some(_) => Err(Failure::Filling(volume.name.clone())),
            None => Ok(state),
        }
    }

    /// For a volume that can have no more snapshots. A deleted one counts while clones fill from it, and they
    /// wait for all of their replicas. So it ends the oldest such fills, if they wait only for a laggard.
    /// Returns whether it has ended any.
    pub async fn free_a_snapshot(&self, state: &State) -> bool {
        let snapshots = &state.snapshots;
        let pins_of = |id| snapshots.pins().iter().filter(move |it| it.snapshot == id);
        let is_freeable = |id: &SnapshotId| {
            snapshots.get(*id).is_none() && pins_of(*id).all(|it| clone_of(it).is_some())
        };
        let oldest = snapshots.kept().iter().map(|it| it.id).filter(is_freeable);
        let pins = Vec::from_iter(oldest.flat_map(pins_of).copied());
        self.end_fills(&pins).await
    }

    async fn end_fills(&self, pins: &[Pin]) -> bool {
        let end = async |(id, snapshot): (VolumeId, SnapshotId)| {
            let clone = self.catalog.volume(id).await?.ok_or(CONTENDED)?;
            self.end_fill(&clone, snapshot).await?;
            self.tend(&id.0.to_string()).await
        };
        let clones = pins.iter().filter_map(|it| Some((clone_of(it)?, it.snapshot)));
        let ends: Vec<_> = clones
            .take(ENDED_AT_ONCE)
            .map(|it| tokio::time::timeout(END_TIMEOUT, end(it)))
            .collect();
        join_all(ends).await.iter().any(|it| matches!(it, Ok(Ok(()))))
    }

    async fn is_being_promoted(&self, volume: &Volume) -> Result<bool> {
        let standby = self.standby_guard.standby_of(volume).await?;
        Ok(standby.is_some_and(|it| it.state == api::StandbyState::Promoting))
    }

    /// A revert uses up a generation, which is recorded first. An attachment that comes after that
    /// has a higher one, and so fences a revert that is late.
    pub async fn revert(&self, name: &str, to: &api::Revert, intent: &Intent) -> Result<Volume> {
        check_name(&to.snapshot)?;
        let mut transaction = self.catalog.transaction();
        let mut volume: Volume = known(transaction.get(name).await?, "volume", name)?;
        let snapshot = taken(&mut transaction, &to.snapshot).await?;
        if let Some(attachment) = volume.attachment {
            return Err(Failure::Attached { volume: volume.name, attachment });
        }
        if !snapshot.volume_ids().any(|id| id == volume.id) {
            return Err(Failure::NotIn(volume.name, snapshot.name));
        }
        let deed = Some(Deed::Revert(snapshot.id));
        intent.check_volume(&volume, deed)?;
        let state = self.targets.describe(&volume).await?.description.state;
        let is_under_way = state.snapshots.origin().is_some_and(|it| it.snapshot == snapshot.id);
        if is_under_way && state.snapshots.was_reverted_by(state.ownership.highest) {
            // This call is a repeat, and no host has had the volume since.
            return Ok(volume);
        }
        let state = match state.snapshots.origin() {
            Some(_) => self.end_fill(&volume, snapshot.id).await?,
            None => state,
        };
        let rewinds = self.versions.in_force() >= Version::REWINDS
            && state.snapshots.can_rewind_to(snapshot.id);
        let reservation = match rewinds {
            true => None,
            false => Some(self.reserve(&volume, &state, snapshot.id).await?),
        };
        let bytes = reservation.as_ref().map(Reservation::footprint_bytes);
        let floor = volume.highest.max(state.ownership.highest);
        let generation = Generation(self.numbers.above(floor.0).await?);
        volume.highest = generation;
        volume.revise(deed);
        let is_standbys = api::is_standbys(&snapshot.name);
        volume.owner_changes += u64::from(is_standbys);
        transaction.put(&volume);
        transaction.commit().await?;
        // A node may have missed its reservation, or refused it.
        let revert = match rewinds {
            true => Record::Rewind { snapshot: snapshot.id, generation },
            false => {
                Record::Revert { snapshot: snapshot.id, generation, footprint_bytes: Since(bytes) }
            }
        };
        let outcome = self.targets.commit(&volume, revert).await?;
        if let Some(reservation) =
            reservation.filter(|_| !matches!(outcome, Outcome::Applied | Outcome::Repeated))
        {
            reservation.release().await;
        }
        match outcome {
            // A standby goes by the history to tell whether the volume has a VM's writes.
            Outcome::Applied | Outcome::Repeated if is_standbys => {
                let reason = format!("reverted to {}", snapshot.name);
                let event = event(api::Change::Owner, None, generation.0, reason);
                let mut transaction = self.catalog.transaction();
                transaction.put(&Happening::new(volume.id, volume.owner_changes, event));
                transaction.commit().await?;
                Ok(volume)
            }
            Outcome::Applied | Outcome::Repeated => Ok(volume),
            // Another snapshot has just been taken.
            Outcome::Busy if rewinds => Err(CONTENDED),
            Outcome::Busy => Err(Failure::Filling(volume.name)),
            Outcome::NoSnapshot => {
                // Unless it has just been deleted.
                transaction.commit().await?;
                Err(Failure::SnapshotLost(snapshot.name, volume.name))
            }
            _ => Err(CONTENDED),
        }
    }
}

fn clone_of(pin: &Pin) -> Option<VolumeId> {
    match pin.reader {
        Reader::Clone(clone) => Some(clone),
        Reader::Host(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::NodeId;
    use serde_json::{from_value, json};

    use super::*;
    use crate::rig::Rig;
    use crate::upkeep::moves::record_placement;

    /// T116.
    #[tokio::test(flavor = "multi_thread")]
    async fn no_clone_is_made_that_would_know_only_the_empty_destinations_of_a_move() {
        let rig = Rig::new().await;
        rig.add_volume("disk").await;
        let snapshot = from_value(json!({ "name": "s", "volumes": ["disk"] })).unwrap();
        rig.calls.snapshots.take(&snapshot).await.unwrap();
        let mut transaction = rig.catalog.transaction();
        let mut volume: Volume = transaction.get("disk").await.unwrap().unwrap();
        let shards = ["n4", "n5", "n6"].map(|it| ShardId { node: NodeId::named(it), index: 0 });
        let placement = Placement { shards, ..volume.placement.clone() };
        record_placement(&mut transaction, &mut volume, placement);
        transaction.commit().await.unwrap();

        let clone = json!({ "name": "clone", "from": { "snapshot": "s", "volume": "disk" } });
        let made = rig.calls.creations.create(&from_value(clone).unwrap()).await;
        assert_eq!(made.err(), Some(Failure::InTransit("disk".into())));
    }
}
