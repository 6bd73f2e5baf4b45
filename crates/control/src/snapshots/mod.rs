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

mod clones;
mod exports;
mod holds;

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use baton_api::{self as api, Meant, Page, Paging};
use baton_proto::Label;
use baton_proto::admin::{Command, CommandError, Deletion, Done};
use baton_proto::limits::{BLOCK_BYTES, REPLICAS};
use baton_proto::planted::Bug;
use baton_proto::{Generation, HostId, Party, Record, Remnant, SnapshotId, State, Take, VolumeId};
use futures_util::future::{join_all, try_join_all};

pub use self::clones::Clones;
pub use self::exports::Exports;
pub use self::holds::Holds;
use crate::catalog::rows::{DISKS_MAX, Snapshot, SnapshotDisk, Unfinished, Volume, Work, now_ms};
use crate::catalog::{Catalog, Counter, Transaction};
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result, check_name, known};
use crate::intent::{Caller, Intent};
use crate::members::{Fleet, Links, Registrar, Targets};
use crate::metrics::SnapshotMetrics;
use crate::remnants::Remnants;

/// A host answers once its volumes have, which may have to wait for a failover.
const HOST_TIMEOUT: Duration = Duration::from_secs(3);

/// The parts of a controller that snapshots use. All their state is in the catalog and the logs.
#[derive(Clone, Copy)]
pub struct Parts<'a> {
    pub catalog: &'a Catalog,
    pub generations: &'a Counter,
    pub links: &'a Links,
    pub targets: &'a Targets,
    pub fleet: &'a Fleet,
    pub registrar: &'a Registrar,
    pub deletions: Deletions<'a>,
    pub room: crate::room::Room<'a>,
    pub remnants: Remnants<'a>,
    pub metrics: &'a SnapshotMetrics,
}

pub struct Snapshots<'a>(Parts<'a>);

/// The bytes that each snapshot holds alone, of the volumes that answer.
type HeldAlone = HashMap<(VolumeId, SnapshotId), u64>;

/// Who puts a snapshot in its volumes' logs.
enum Taker {
    /// One volume's log needs no help to keep its own order.
    Controller,
    /// Only the owner's agent knows how several disks' writes are ordered. With each disk's grant.
    Host(HostId, Vec<(VolumeId, Generation)>),
}

impl<'a> Snapshots<'a> {
    pub fn new(parts: Parts<'a>) -> Self {
        Self(parts)
    }

    pub fn exports(&self) -> Exports<'a> {
        Exports(self.0)
    }

    pub fn clones(&self) -> Clones<'a> {
        Clones(self.0)
    }

    pub fn holds(&self) -> Holds<'a> {
        Holds(self.0)
    }

    pub async fn new_pin(&self, state: &State) -> Result<Generation> {
        self.0.new_number(std::slice::from_ref(state)).await
    }

    pub async fn take(&self, new: &api::NewSnapshot) -> Result<api::Snapshot> {
        [&new.name].into_iter().chain(&new.volumes).try_for_each(|name| check_name(name))?;
        let distinct: BTreeSet<_> = new.volumes.iter().collect();
        if distinct.len() != new.volumes.len() || !(1..=DISKS_MAX).contains(&distinct.len()) {
            return Err(Failure::BadDisks("a snapshot"));
        }
        let mut transaction = self.0.catalog.transaction();
        let earlier = transaction.get::<Snapshot>(&new.name).await?;
        if let Some(taken) = earlier.as_ref().filter(|earlier| earlier.is_taken) {
            let named = transaction.get_each::<Volume>(&new.volumes).await?;
            let is_same = taken.disks.iter().map(|disk| &disk.volume).eq(&new.volumes)
                && taken.volume_ids().zip(named).all(|(id, it)| it.is_none_or(|it| it.id == id));
            if !is_same {
                return Err(Failure::Exists("snapshot", new.name.clone()));
            }
            return Ok(shown(taken.clone(), &HashMap::new()));
        }
        let mut volumes = subjects(&mut transaction, &new.volumes).await?;
        let states = self.0.states(&volumes).await?;
        let taker = self.taker(&volumes, &states);
        let snapshot = match earlier {
            Some(pending) if pending.volume_ids().eq(volumes.iter().map(|it| it.id)) => pending,
            Some(pending) => return self.resume(transaction, pending).await.and(Err(CONTENDED)),
            None => {
                taker.as_ref().map_err(Failure::clone)?;
                self.record(&mut transaction, &new.name, &mut volumes, &states).await?
            }
        };
        // The record may have been slow to commit. Without markers, the reconciler undoes it.
        Caller::check_current()?;
        let ordered = async { self.order(taker?, snapshot.id, &volumes).await }.await;
        match self.conclude(transaction, snapshot, &volumes).await? {
            Some(snapshot) => Ok(shown(snapshot, &HashMap::new())),
            None => ordered.and(Err(CONTENDED)),
        }
    }

    pub async fn get(&self, name: &str) -> Result<api::Snapshot> {
        let snapshot = taken(&mut self.0.catalog.transaction(), name).await?;
        let held = self.held_alone(std::slice::from_ref(&snapshot)).await;
        Ok(shown(snapshot, &held))
    }

    pub async fn page(&self, paging: &Paging) -> Result<Page<api::Snapshot>> {
        let Page { mut items, next } =
            crate::paging::page::<Snapshot>(self.0.catalog, paging).await?;
        items.retain(|snapshot| snapshot.is_taken);
        let held = self.held_alone(&items).await;
        Ok(Page { items: items.into_iter().map(|it| shown(it, &held)).collect(), next })
    }

    pub async fn delete(&self, name: &str, intent: &Intent) -> Result<()> {
        let (mut transaction, deletions) = (self.0.catalog.transaction(), self.0.deletions);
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
        let volumes = self.0.volumes_of(&snapshot).await?;
        try_join_all(volumes.iter().map(|it| deletions.check_reach(it)).collect::<Vec<_>>())
            .await?;
        let work = deletions.work("snapshot", name, Deletion::Snapshot(snapshot.id)).await?;
        transaction.put(&work);
        Caller::check_current()?;
        self.erase(transaction, &snapshot).await?;
        self.finish_deletion(&work).await
    }

    pub async fn finish_deletion(&self, work: &Unfinished) -> Result<()> {
        if let Deletion::Snapshot(id) = Deletions::of(work)? {
            self.holds().release(&id.0.to_string()).await?;
        }
        self.0.deletions.strike_off(work).await
    }

    /// Concludes a snapshot, or opens an export, that a call left half-done.
    pub async fn finish(&self, name: &str) -> Result<()> {
        let mut transaction = self.0.catalog.transaction();
        match transaction.get::<Snapshot>(name).await? {
            Some(snapshot) => self.resume(transaction, snapshot).await,
            None => Ok(()),
        }
    }

    /// It orders no marker, since the call whose instant that would have to be in is over.
    async fn resume(&self, transaction: Transaction, snapshot: Snapshot) -> Result<()> {
        if snapshot.is_taken {
            return self.exports().finish(transaction, snapshot).await;
        }
        let volumes = self.0.volumes_of(&snapshot).await?;
        self.conclude(transaction, snapshot, &volumes).await.map(drop)
    }

    /// The logs say who the owner is. A destination's first write tells the catalog nothing.
    fn taker(&self, volumes: &[Volume], states: &[State]) -> Result<Taker> {
        if volumes.len() == 1 || Bug::SnapshotDiskByDisk.is_planted() {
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
        self.0.check_up(host)?;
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
                return Err(Failure::TooManySnapshots(volume.name.clone()));
            }
            self.0.check_room(volume, "after a snapshot even an overwrite needs room")?;
        }
        let id = SnapshotId(self.0.new_number(states).await?.0);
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
        match taker {
            Taker::Controller => {
                let take = Record::Snapshot(Take { id, cut: rand::random() });
                for volume in volumes {
                    self.0.targets.commit(volume, take.clone()).await?;
                }
                Ok(())
            }
            Taker::Host(host, disks) => {
                self.0.command(host, Command::Mark { snapshot: id, disks }).await.map(drop)
            }
        }
    }

    /// Records a pending snapshot as taken if it is whole, and otherwise undoes it.
    async fn conclude(
        &self,
        mut transaction: Transaction,
        mut snapshot: Snapshot,
        volumes: &[Volume],
    ) -> Result<Option<Snapshot>> {
        let states = self.0.states(volumes).await?;
        let parts = states.iter().map(|state| &state.snapshots);
        let Some(parts) = baton_proto::Snapshot::if_whole(snapshot.id, parts) else {
            self.erase(transaction, &snapshot).await?;
            self.holds().try_to_release(snapshot.id.0).await;
            self.0.metrics.undone.inc();
            return Ok(None);
        };
        let label = |(at, volume)| {
            self.0.targets.label(volume, Label::Snapshot(snapshot.label(at, volume)))
        };
        try_join_all((0..).zip(volumes).map(label).collect::<Vec<_>>()).await?;
        snapshot.is_taken = true;
        for (disk, part) in snapshot.disks.iter_mut().zip(parts) {
            (disk.size_blocks, disk.entry) = (part.size_blocks, Some(part.entry()));
        }
        transaction.put(&snapshot);
        transaction.delete(&Work::Snapshot.on(&snapshot.name));
        transaction.commit().await?;
        self.0.metrics.taken.inc();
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
    async fn held_alone(&self, snapshots: &[Snapshot]) -> HeldAlone {
        let count = async |id| {
            let mut held = HeldAlone::new();
            let Ok(Some(volume)) = self.0.volume(id).await else { return held };
            if self.0.targets.is_dormant(&volume).await {
                return held;
            }
            for snapshot in snapshots {
                if snapshot.volume_ids().any(|its| its == id) {
                    let Ok(bytes) = self.0.targets.held_alone(&volume, snapshot.id).await else {
                        break;
                    };
                    held.insert((id, snapshot.id), bytes);
                }
            }
            held
        };
        let volumes: BTreeSet<_> = snapshots.iter().flat_map(Snapshot::volume_ids).collect();
        let counts: Vec<_> = volumes.into_iter().map(count).collect();
        join_all(counts).await.into_iter().flatten().collect()
    }
}

impl Parts<'_> {
    async fn volume(&self, id: VolumeId) -> Result<Option<Volume>> {
        self.catalog.volume(id).await
    }

    /// None of them is erased before the snapshot is deleted.
    async fn volumes_of(&self, snapshot: &Snapshot) -> Result<Vec<Volume>> {
        let volumes: Vec<_> = snapshot.volume_ids().map(|id| self.volume(id)).collect();
        try_join_all(volumes).await?.into_iter().collect::<Option<_>>().ok_or(CONTENDED)
    }

    /// Who has this volume's part of a snapshot, and in what state: its target, or else a remnant.
    async fn keeper(
        &self,
        volume: &Volume,
        snapshot: &Snapshot,
    ) -> Result<(State, Option<Remnant>)> {
        let disk = snapshot.disks.iter().find(|disk| disk.id == volume.id);
        let disk = disk.expect("the volume is one of the snapshot's");
        let keeper = if self.targets.is_dormant(volume).await {
            let is_committed = |entry| Some(entry) == disk.entry;
            let remnant = self.remnants.with_snapshot(volume, snapshot.id, is_committed).await;
            remnant.map(|it| (it.state.clone(), Some(it)))
        } else {
            let state = self.targets.describe(volume).await?.description.state;
            state.snapshots.get(snapshot.id).is_some().then_some((state, None))
        };
        keeper.ok_or_else(|| Failure::SnapshotLost(snapshot.name.clone(), disk.volume.clone()))
    }

    async fn states(&self, volumes: &[Volume]) -> Result<Vec<State>> {
        let described: Vec<_> = volumes.iter().map(|it| self.targets.describe(it)).collect();
        Ok(try_join_all(described).await?.into_iter().map(|it| it.description.state).collect())
    }

    /// A number for a snapshot or a pin, which none of these volumes has seen or could take for a
    /// late one. That holds even if the catalog is from a backup.
    async fn new_number(&self, states: &[State]) -> Result<Generation> {
        let floor = states.iter().map(|state| state.snapshots.highest_number());
        let floor = floor.fold(self.fleet.last_generation().0, Ord::max);
        loop {
            let number = self.generations.next_above(floor).await?;
            if states.iter().all(|state| state.snapshots.get_kept(SnapshotId(number)).is_none()) {
                return Ok(Generation(number));
            }
        }
    }

    fn check_room(&self, volume: &Volume, why: &'static str) -> Result<()> {
        let sightings = volume.placement.shards.iter().filter_map(|&it| self.fleet.sighting(it));
        match sightings.filter(|sighting| sighting.load().cramped).count() > REPLICAS / 2 {
            true => Err(Failure::FullNodes(volume.name.clone(), why)),
            false => Ok(()),
        }
    }

    fn check_up(&self, host: HostId) -> Result<()> {
        let is_up = self.links.is_up(Party::Host(host));
        if is_up { Ok(()) } else { Err(Failure::Silent(self.host_name(host))) }
    }

    async fn command(&self, host: HostId, command: Command) -> Result<Done> {
        let answer = self.links.command(Party::Host(host), command);
        match tokio::time::timeout(HOST_TIMEOUT, answer).await.ok().flatten() {
            Some(Ok(done)) => Ok(done),
            Some(Err(CommandError::Fenced)) => Err(CONTENDED),
            Some(Err(error)) => Err(Failure::Command(self.host_name(host), error)),
            None => Err(Failure::Silent(self.host_name(host))),
        }
    }

    fn host_name(&self, host: HostId) -> String {
        format!("host {}", self.fleet.roster().host_name(host))
    }
}

/// The volumes to snapshot: one, or several of one attachment.
async fn subjects(transaction: &mut Transaction, names: &[String]) -> Result<Vec<Volume>> {
    let rows = transaction.get_each::<Volume>(names).await?.into_iter().zip(names);
    let volumes: Vec<_> =
        rows.map(|(row, name)| known(row, "volume", name)).collect::<Result<_>>()?;
    if let Some(unfounded) = volumes.iter().find(|volume| volume.founders.is_some()) {
        return Err(unfounded.unfounded());
    }
    let attachment = &volumes[0].attachment;
    match volumes[1..].iter().find(|it| attachment.is_none() || it.attachment != *attachment) {
        Some(apart) => Err(Failure::Apart(volumes[0].name.clone(), apart.name.clone())),
        None => Ok(volumes),
    }
}

async fn taken(transaction: &mut Transaction, name: &str) -> Result<Snapshot> {
    known(transaction.get::<Snapshot>(name).await?.filter(|it| it.is_taken), "snapshot", name)
}

fn shown(snapshot: Snapshot, held: &HeldAlone) -> api::Snapshot {
    let disk = |disk: &SnapshotDisk| api::SnapshotDisk {
        volume: disk.volume.clone(),
        size_bytes: disk.size_blocks * BLOCK_BYTES as u64,
        held_bytes: held.get(&(disk.id, snapshot.id)).copied(),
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
