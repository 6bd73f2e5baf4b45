//! Snapshots: taking, showing and deleting them. [`exports`] serves them, [`clones`] makes volumes
//! of them, and [`holds`] ends what any of these has begun in a volume's log.
//!
//! ```text
//!           recorded             each volume has it, with the same cut
//!  absent ───────────▶ pending ─────────────────────────────────────▶ taken
//!    ▲                    │ anything else                               │ deleted
//!    └────────────────────┴─────────────────────────────────────────────┘
//! ```
//!
//! No call can see a pending snapshot. Whether one is whole is decided by the volumes' logs alone,
//! so any controller can conclude it, whatever became of the agent or of the controller that began
//! it. The next attempt has a new id, which a late marker of this one can't pass for.

pub mod clones;
pub mod exports;
pub mod holds;
pub mod keepers;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_api::{self as api, Meant, Page};
use baton_proto::admin::{Command, Deletion};
use baton_proto::planted::Bug;
use baton_proto::{Generation, HostId, Label, Record, SnapshotId, State, Take, VolumeId};
use futures_util::future::{join_all, try_join_all};

use self::clones::Clones;
use self::exports::SnapshotExports;
use self::holds::Holds;
use self::keepers::{Keepers, taken};
use crate::backups::guard::StandbyGuard;
use crate::catalog::rows::{
    DISKS_MAX, Erased, Snapshot, SnapshotDisk, Unfinished, Volume, Work, now_ms,
};
use crate::catalog::{Catalog, Transaction};
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::hosts::Hosts;
use crate::intent::{Caller, Intent};
use crate::members::Targets;
use crate::metrics::Metrics;
use crate::numbers::Numbers;
use crate::part::part;
use crate::repeat::repeat;

/// What snapshots' volumes add to their own rows.
#[derive(Default)]
struct Details {
    volumes: HashMap<VolumeId, Volume>,
    /// The bytes that each snapshot holds alone, of the volumes that answer.
    held_alone: HashMap<(VolumeId, SnapshotId), u64>,
}

/// Who puts a snapshot in its volumes' logs.
enum Taker {
    /// At most one volume is being written, and its log needs no help to keep its own order.
    Controller,
    /// Only the owner's agent knows how several disks' writes are ordered. With each disk's grant.
    Host(HostId, Vec<(VolumeId, Generation)>),
}

part! {
    pub struct Snapshots {
        catalog: Catalog,
        targets: Arc<Targets>,
        metrics: Arc<Metrics>,
        numbers: Arc<Numbers>,
        hosts: Arc<Hosts>,
        deletions: Arc<Deletions>,
        keepers: Arc<Keepers>,
        holds: Arc<Holds>,
        snapshot_exports: Arc<SnapshotExports>,
        standby_guard: Arc<StandbyGuard>,
        clones: Arc<Clones>,
    }
}

impl Snapshots {
    pub async fn take(&self, new: &api::NewSnapshot) -> Result<api::Snapshot> {
        let own = AtomicU64::new(0);
        repeat(|| self.try_to_take(new, &own)).await
    }

    /// `own` is the id of the snapshot that an earlier try of this call has ordered.
    async fn try_to_take(&self, new: &api::NewSnapshot, own: &AtomicU64) -> Result<api::Snapshot> {
        [&new.name].into_iter().chain(&new.volumes).try_for_each(|name| check_name(name))?;
        let distinct: BTreeSet<_> = new.volumes.iter().collect();
        if distinct.len() != new.volumes.len() || !(1..=DISKS_MAX).contains(&distinct.len()) {
            return Err(Failure::BadDisks("a snapshot"));
        }
        let mut transaction = self.catalog.transaction();
        let earlier = transaction.get::<Snapshot>(&new.name).await?;
        if let Some(taken) = earlier.as_ref().filter(|earlier| earlier.is_taken) {
            let named = transaction.get_each::<Volume>(&new.volumes).await?;
            let is_same = taken.disks.iter().map(|disk| &disk.volume).eq(&new.volumes)
                && taken.volume_ids().zip(named).all(|(id, it)| it.is_none_or(|it| it.id == id));
            if !is_same && taken.id.0 != own.load(Relaxed) {
                return Err(Failure::Exists("snapshot", new.name.clone()));
            }
            return Ok(shown(taken.clone(), &Details::default()));
        }
        let mut volumes = match (self.subjects(&mut transaction, new).await, &earlier) {
            // An earlier try may have taken it, and it must not appear after a refusal.
            (Err(_), Some(pending)) => {
                return self.resume(transaction, pending.clone()).await.and(Err(CONTENDED));
            }
            (volumes, _) => volumes?,
        };
        let states = self.keepers.states(&volumes).await?;
        let taker = self.taker(&volumes, &states, new);
        let snapshot = match earlier {
            Some(pending) if pending.volume_ids().eq(volumes.iter().map(|it| it.id)) => pending,
            Some(pending) => return self.resume(transaction, pending).await.and(Err(CONTENDED)),
            None => {
                taker.as_ref().map_err(Failure::clone)?;
                self.record(&mut transaction, &new.name, &mut volumes, &states).await?
            }
        };
        own.store(snapshot.id.0, Relaxed);
        // The record may have been slow to commit. Without markers, the reconciler undoes it.
        Caller::check_current()?;
        let ordered = async { self.order(taker?, snapshot.id, &volumes).await }.await;
        match self.conclude(transaction, snapshot, &volumes).await? {
            Some(snapshot) => Ok(shown(snapshot, &Details::default())),
            None => ordered.and(Err(CONTENDED)),
        }
    }

    pub async fn get(&self, name: &str) -> Result<api::Snapshot> {
        let snapshot = taken(&mut self.catalog.transaction(), name).await?;
        let details = self.details(std::slice::from_ref(&snapshot)).await?;
        Ok(shown(snapshot, &details))
    }

    pub async fn page(&self, search: &api::Search) -> Result<Page<api::Snapshot>> {
        let Page { mut items, next } =
            crate::paging::search(&self.catalog, search, |it: &Snapshot, has_text| {
                has_text(&it.name) || it.disks.iter().any(|disk| has_text(&disk.volume))
            })
            .await?;
        items.retain(|snapshot| snapshot.is_taken);
        let details = self.details(&items).await?;
        Ok(Page { items: items.into_iter().map(|it| shown(it, &details)).collect(), next })
    }

    pub async fn delete(&self, name: &str, intent: &Intent) -> Result<()> {
        let (mut transaction, deletions) = (self.catalog.transaction(), &self.deletions);
        let snapshot = transaction.get::<Snapshot>(name).await?;
        let Some(snapshot) = snapshot.filter(|it| !intent.began_on_other_than(it.id.0)) else {
            for work in deletions.unfinished("snapshot", name).await? {
                self.finish_deletion(&work).await?;
            }
            return Ok(());
        };
        intent.check("snapshot", name, Meant::id(snapshot.id.0))?;
        if let Some(export) = snapshot.exports.first() {
            return Err(Failure::Exported { snapshot: snapshot.name, host: export.host.clone() });
        }
        let volumes = self.keepers.volumes_of(&snapshot).await?;
        try_join_all(volumes.iter().map(|it| deletions.check_reach(it)).collect::<Vec<_>>())
            .await?;
        let work = deletions.work("snapshot", name, Deletion::Snapshot(snapshot.id)).await?;
        transaction.put(&work);
        let era = self.catalog.era().await?;
        if snapshot.id.0 <= era {
            transaction.put(&Erased { snapshot: snapshot.id, era });
        }
        Caller::check_current()?;
        self.erase(transaction, &snapshot).await?;
        self.finish_deletion(&work).await
    }

    pub async fn finish_deletion(&self, work: &Unfinished) -> Result<()> {
        if let Deletion::Snapshot(id) = Deletions::of(work)? {
            self.holds.release(&id.0.to_string()).await?;
        }
        self.deletions.strike_off(work).await
    }

    /// Concludes a snapshot, or opens an export, that a call left half-done.
    pub async fn finish(&self, name: &str) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        match transaction.get::<Snapshot>(name).await? {
            Some(snapshot) => self.resume(transaction, snapshot).await,
            None => Ok(()),
        }
    }

    /// It orders no marker, since the call whose instant that would have to be in is over.
    async fn resume(&self, transaction: Transaction, snapshot: Snapshot) -> Result<()> {
        if snapshot.is_taken {
            return self.snapshot_exports.finish(transaction, snapshot).await;
        }
        let volumes = self.keepers.volumes_of(&snapshot).await?;
        self.conclude(transaction, snapshot, &volumes).await.map(drop)
    }

    /// The logs say who the owner is. A destination's first write tells the catalog nothing.
    fn taker(&self, volumes: &[Volume], states: &[State], new: &api::NewSnapshot) -> Result<Taker> {
        let (volumes, states): (Vec<&Volume>, Vec<&State>) =
            volumes.iter().zip(states).filter(|(it, _)| !is_apart(it, new)).unzip();
        if volumes.len() <= 1 || Bug::SnapshotDiskByDisk.is_planted() {
            return Ok(Taker::Controller);
        }
        let owners = states.iter().map(|state| Some(state.ownership.owner.as_ref()?.grant));
        let unowned = || Failure::Fenced(volumes[0].attachment.clone().unwrap_or_default());
        let owners: Vec<_> = owners.collect::<Option<_>>().ok_or_else(unowned)?;
        let host = owners[0].host;
        if owners.iter().any(|owner| owner.host != host) {
            // The switch is under way.
            return Err(CONTENDED);
        }
        self.hosts.check_up(host)?;
        let disks = volumes.iter().zip(owners).map(|(volume, owner)| (volume.id, owner.generation));
        Ok(Taker::Host(host, disks.collect()))
    }

    async fn record(
        &self,
        transaction: &mut Transaction,
        name: &str,
        volumes: &mut [Volume],
        states: &[State],
    ) -> Result<Snapshot> {
        for (volume, state) in volumes.iter().zip(states) {
            if state.snapshots.is_full() {
                return Err(match self.clones.free_a_snapshot(state).await {
                    true => CONTENDED,
                    false => Failure::TooManySnapshots(volume.name.clone()),
                });
            }
            self.keepers.check_room(volume, "after a snapshot even an overwrite needs room")?;
        }
        let id = SnapshotId(self.numbers.pin(states).await?.0);
        for volume in volumes.iter_mut() {
            Holds::begin(transaction, volume.id, id.0);
            if !std::mem::replace(&mut volume.has_had_snapshots, true) {
                transaction.put(volume);
            }
        }
        let disk = |it: &Volume| SnapshotDisk {
            volume: it.name.clone(),
            id: it.id,
            size_blocks: 0,
            overhang: Default::default(),
            entry: None,
        };
        let snapshot = Snapshot {
            name: name.to_owned(),
            id,
            disks: volumes.iter().map(disk).collect(),
            is_taken: false,
            created_ms: now_ms(),
            exports: Vec::new(),
        };
        transaction.put(&snapshot);
        Caller::check_current()?;
        transaction.put(&Work::Snapshot.on(name));
        transaction.commit().await?;
        Ok(snapshot)
    }

    async fn order(&self, taker: Taker, id: SnapshotId, volumes: &[Volume]) -> Result<()> {
        let mut rest = Vec::from_iter(volumes);
        let cut = match taker {
            Taker::Controller => rand::random(),
            Taker::Host(host, disks) => {
                let is_marked = |volume: &mut &Volume| disks.iter().any(|it| it.0 == volume.id);
                let marked = Vec::from_iter(rest.extract_if(.., is_marked));
                self.hosts.command(host, Command::Mark { snapshot: id, disks }).await?;
                if rest.is_empty() {
                    return Ok(());
                }
                // Nothing writes to the rest, so they are still as they were at the host's instant.
                let state = self.targets.describe(marked[0]).await?.description.state;
                state.snapshots.get(id).ok_or(CONTENDED)?.cut
            }
        };
        for volume in rest {
            self.targets.commit(volume, Record::Snapshot(Take { id, cut })).await?;
        }
        Ok(())
    }

    /// Records a pending snapshot as taken if it is whole, and otherwise undoes it.
    async fn conclude(
        &self,
        mut transaction: Transaction,
        mut snapshot: Snapshot,
        volumes: &[Volume],
    ) -> Result<Option<Snapshot>> {
        let states = self.keepers.states(volumes).await?;
        let parts = states.iter().map(|state| &state.snapshots);
        let Some(parts) = baton_proto::Snapshot::if_whole(snapshot.id, parts) else {
            self.erase(transaction, &snapshot).await?;
            self.holds.try_to_release(snapshot.id.0).await;
            self.metrics.snapshots.undone.inc();
            return Ok(None);
        };
        let label =
            |(at, volume)| self.targets.label(volume, Label::Snapshot(snapshot.label(at, volume)));
        try_join_all((0..).zip(volumes).map(label).collect::<Vec<_>>()).await?;
        snapshot.is_taken = true;
        for (disk, part) in snapshot.disks.iter_mut().zip(parts) {
            (disk.size_blocks, disk.overhang) = (part.size_blocks, part.overhang);
            disk.entry = Some(part.entry());
        }
        transaction.put(&snapshot);
        transaction.delete(&Work::Snapshot.on(&snapshot.name));
        transaction.commit().await?;
        self.metrics.snapshots.taken.inc();
        Ok(Some(snapshot))
    }

    /// The catalog's part. It leaves a release for the volumes' logs.
    async fn erase(&self, mut transaction: Transaction, snapshot: &Snapshot) -> Result<()> {
        transaction.delete(snapshot);
        transaction.delete(&Work::Snapshot.on(&snapshot.name));
        let record = Record::DeleteSnapshot(snapshot.id);
        Holds::end(&mut transaction, snapshot.id.0, record, snapshot.volume_ids().collect())
            .await?;
        Ok(transaction.commit().await?)
    }

    /// Each volume is asked about one snapshot at a time, since counting takes its target's time.
    async fn details(&self, snapshots: &[Snapshot]) -> Result<Details> {
        let ids: BTreeSet<_> = snapshots.iter().flat_map(Snapshot::volume_ids).collect();
        let rows = try_join_all(Vec::from_iter(ids.into_iter().map(|id| self.catalog.volume(id))));
        let volumes = HashMap::from_iter(rows.await?.into_iter().flatten().map(|it| (it.id, it)));
        let count = async |volume: &Volume| {
            let mut held = Vec::new();
            if self.targets.is_dormant(volume).await {
                return held;
            }
            for snapshot in snapshots {
                if snapshot.volume_ids().any(|its| its == volume.id) {
                    let Ok(bytes) = self.targets.held_alone(volume, snapshot.id).await else {
                        break;
                    };
                    held.push(((volume.id, snapshot.id), bytes));
                }
            }
            held
        };
        let counts: Vec<_> = volumes.values().map(count).collect();
        let held_alone = join_all(counts).await.into_iter().flatten().collect();
        Ok(Details { volumes, held_alone })
    }

    /// The volumes to snapshot: one, or several of one attachment, and any that are [apart](is_apart).
    async fn subjects(
        &self,
        transaction: &mut Transaction,
        new: &api::NewSnapshot,
    ) -> Result<Vec<Volume>> {
        let rows = transaction.get_each::<Volume>(&new.volumes).await?;
        let rows = rows.into_iter().zip(&new.volumes);
        let volumes: Vec<_> =
            rows.map(|(row, name)| known(row, "volume", name)).collect::<Result<_>>()?;
        if let Some(unfounded) = volumes.iter().find(|volume| volume.founders.is_some()) {
            return Err(unfounded.unfounded());
        }
        for volume in &volumes {
            self.standby_guard.check_snapshot(transaction, volume, new).await?;
        }
        let mut together = volumes.iter().filter(|it| !is_apart(it, new));
        let Some(first) = together.next() else { return Ok(volumes) };
        match together.find(|it| first.attachment.is_none() || it.attachment != first.attachment) {
            Some(apart) => Err(Failure::Apart(first.name.clone(), apart.name.clone())),
            None => Ok(volumes),
        }
    }
}

/// Whether nothing can be writing to the volume, and the caller checks that nothing has.
fn is_apart(volume: &Volume, new: &api::NewSnapshot) -> bool {
    new.apart && volume.attachment.as_deref().is_none_or(api::is_exporter)
}

fn shown(snapshot: Snapshot, details: &Details) -> api::Snapshot {
    let disk = |disk: &SnapshotDisk| api::SnapshotDisk {
        volume: disk.volume.clone(),
        volume_id: Some(disk.id.0),
        size_bytes: disk.size_bytes(),
        held_bytes: details.held_alone.get(&(disk.id, snapshot.id)).copied(),
        limits: details.volumes.get(&disk.id).map(Volume::shown_limits),
        follows: details.volumes.get(&disk.id).and_then(Volume::shown_follows),
        began_blank: details.volumes.get(&disk.id).is_some_and(Volume::began_blank),
    };
    let created = jiff::Timestamp::from_millisecond(snapshot.created_ms.cast_signed());
    api::Snapshot {
        id: snapshot.id.0,
        volumes: snapshot.disks.iter().map(|disk| disk.volume.clone()).collect(),
        created: format!("{:.3}", created.unwrap_or_default()),
        disks: snapshot.disks.iter().map(disk).collect(),
        exported: snapshot.exports.iter().map(|it| exports::shown(&snapshot, it)).collect(),
        name: snapshot.name,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rig::Rig;

    /// W240. A call that is contended starts again, just as a repeat does.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_snapshot_whose_volume_is_deleted_meanwhile_is_refused_only_if_it_is_undone() {
        for is_marked in [false, true] {
            let rig = Rig::new().await;
            rig.add_volume("a").await;
            let snapshots = &rig.calls.snapshots;
            let new = api::NewSnapshot {
                name: "s".into(),
                volumes: vec!["a".into()],
                creator: None,
                apart: false,
            };
            rig.members.lock().delay_next = Some(|it| matches!(it, Record::Snapshot(_)));
            tokio::select! {
                ended = snapshots.take(&new) => panic!("{ended:?}"),
                () = rig.until_a_record_is_delayed() => {}
            }
            if is_marked {
                rig.members.lock().deliver_delayed();
            }
            let intent = Intent::new(Meant::default(), Caller::new(|| true));
            repeat(|| rig.calls.volume_deletions.delete("a", &intent)).await.unwrap();
            let answer = snapshots.take(&new).await;
            rig.members.lock().deliver_delayed();
            snapshots.finish("s").await.unwrap();
            assert_eq!([answer.is_ok(), snapshots.get("s").await.is_ok()], [is_marked; 2]);
        }
    }

    /// W243.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_call_knows_its_snapshot_though_its_volumes_name_has_passed_on() {
        let rig = Rig::new().await;
        rig.add_volume("a").await;
        let new = api::NewSnapshot {
            name: "s".into(),
            volumes: vec!["a".into()],
            creator: None,
            apart: false,
        };
        rig.members.lock().delay_next = Some(|it| matches!(it, Record::Label(_)));
        let mut take = std::pin::pin!(rig.calls.snapshots.take(&new));
        tokio::select! {
            ended = &mut take => panic!("{ended:?}"),
            () = rig.until_a_record_is_delayed() => {}
        }
        let intent = Intent::new(Meant::default(), Caller::new(|| true));
        repeat(|| rig.calls.volume_deletions.delete("a", &intent)).await.unwrap();
        rig.add_volume("a").await;
        assert_eq!(take.await.unwrap().disks[0].volume_id, Some(1));
        let later = rig.calls.snapshots.take(&new).await;
        assert!(matches!(later, Err(Failure::Exists(..))), "{later:?}");
    }
}
