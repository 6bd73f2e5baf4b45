//! The pool as a node sees it: opening its drives, and adding, draining and removing one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use baton_proto::admin::WriteOff;
use baton_proto::peer::Space;
use baton_proto::{UnknownVersion, Version};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64;

use super::allocator::Allocator;
use super::label::{
    Contents, DriveLabel, Format, PoolIdentity, examine, prove_blank, shards_in_use,
};
use super::lease::Lease;
use super::ledger::{Drive, DriveState, Ledger};
use super::roster::Roster;
use crate::drive::{Device, Operation, Provisioning};
use crate::layout::{DriveId, Geometry, UNIT_BYTES, header};
use crate::{Config, DriveCounts};

/// A new pool with a small capacity takes smaller slabs, so as to have this many.
const SLABS_MIN: u64 = 2048;

pub struct DriveSpec<D> {
    /// What the operator knows it by, such as its path.
    pub name: String,
    pub device: D,
    /// The most of it that may be used.
    pub capacity_bytes: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum PoolError {
    /// Trying again may help.
    #[error("drive {0} failed: {1}")]
    Io(String, io::Error),
    #[error(
        "drive {0} holds someone else's data, and was left untouched; erase it if it is meant for this node"
    )]
    Foreign(String),
    #[error("drive {0} was left untouched: it has format {1}")]
    Format(String, UnknownVersion),
    #[error(
        "drive {0} is from another life of this node than its other drives; erase whichever is out of date"
    )]
    OtherPool(String),
    #[error("drive {0} was left untouched: it was written off or removed")]
    Former(String),
    #[error("drive {0} is in the pool already, or is a copy of one that is")]
    Duplicate(String),
    #[error("drive {0} was left untouched: another took its place in the pool while it was away")]
    NumberTaken(String),
    #[error("none of the node's drives works")]
    NoDrive,
    #[error(
        "drive {0} can't be read, and the others hold nothing, so it may hold all of this node's data; bring it back, or take it off the list of drives"
    )]
    MayHoldPool(String),
    #[error("a node can have at most 255 drives")]
    TooManyDrives,
    #[error("the node has no drive {0}")]
    Unknown(String),
    #[error("the other drives have no room for what drive {0} holds; add one first")]
    NoRoom(String),
    #[error("drive {0} still holds data; drain it first")]
    InUse(String),
}

#[derive(Clone, Debug)]
pub struct PoolStatus {
    pub space: Space,
    /// Homes and pages, and the homes that are kept for blocks still in the logs. Or a unit for each
    /// row that snapshots have added, if that is more.
    pub used_bytes: u64,
    /// Of the active drives.
    pub capacity_bytes: u64,
    pub drives: Vec<DriveStatus>,
}

#[derive(Clone, Debug)]
pub struct DriveStatus {
    pub name: String,
    /// `None` if its label could not be read.
    pub id: Option<DriveId>,
    pub state: DriveState,
    /// It has failed operations, and made nothing durable since.
    pub is_suspect: bool,
    /// A thin device has refused more room, whatever it reports as free, and has given none since.
    pub refuses_room: bool,
    /// It is preallocated, and need not grow.
    pub has_its_room: bool,
    /// On a thin device, no more than what it holds and what its file system has free.
    pub capacity_bytes: u64,
    /// Homes and pages.
    pub used_bytes: u64,
    pub log_bytes: u64,
    /// What it takes of a thin device, free stock included.
    pub allocated_bytes: u64,
    pub counts: DriveCounts,
}

/// A handle, which can be cloned. Its methods may wait for a drive, so no shard calls them.
#[derive(Clone)]
pub struct Pool<D> {
    config: Config,
    identity: PoolIdentity,
    /// Tells this opening's write-offs from those of any other.
    boot: u64,
    version: Arc<AtomicU8>,
    /// As it was when the pool was opened.
    roster: Roster,
    ledger: Arc<Mutex<Ledger<D>>>,
    /// Held through each change to the set of drives.
    admin: Arc<Mutex<Admin>>,
}

struct Admin {
    random: Pcg64,
    /// The drives that were left out at the start.
    unopened: Vec<String>,
    /// More than any label that the start read, though its drive may have been left out.
    least_joins: u64,
    /// The drives whose labels are only in memory.
    unlabelled: BTreeSet<String>,
}

impl<D: Device> Pool<D> {
    /// Opens the drives that are labelled, and labels those that are blank. If any is refused,
    /// none is written to. One that fails is left out.
    ///
    /// The pool has at least `shards`, and more if the drives hold more. See [`Self::shards`].
    /// `owner` names the node and its cluster. `seed` must be one that tenants cannot guess.
    pub fn open(
        drives: Vec<DriveSpec<D>>,
        roster: &Roster,
        owner: u64,
        shards: u16,
        config: Config,
        seed: u64,
    ) -> Result<Self, PoolError> {
        let cleared = drives.iter().map(|spec| spec.name.clone()).collect();
        Self::open_warily(drives, roster, owner, shards, config, seed, &cleared)
    }

    /// The same, for a start that may have to wait. A drive that seems blank may be one that the node
    /// misses, and only read as zeros for now. So unless all such drives are `cleared`, nothing is
    /// written, and they stay [unlabelled](Self::unlabelled).
    pub fn open_warily(
        drives: Vec<DriveSpec<D>>,
        roster: &Roster,
        owner: u64,
        shards: u16,
        config: Config,
        seed: u64,
        cleared: &BTreeSet<String>,
    ) -> Result<Self, PoolError> {
        assert!((1..=header::SHARDS_MAX).contains(&shards.into()));
        let random = Pcg64::seed_from_u64(seed);
        let mut admin =
            Admin { random, unopened: Vec::new(), least_joins: 0, unlabelled: BTreeSet::new() };
        let mut found = Vec::new();
        for spec in drives {
            match read_label(&spec, owner) {
                Err(error @ PoolError::Io(..)) => admin.leave_out(spec.name, &error),
                Ok(Some(label)) if roster.is_former(label.id) => {
                    return Err(PoolError::Former(spec.name));
                }
                label => found.push((label?, spec)),
            }
        }
        let has_current = found.iter().any(|(it, _)| it.is_some_and(|it| roster.is_current(it.id)));
        for (label, spec) in found.iter().filter(|_| has_current) {
            if label.is_some_and(|it| roster.shuts_out(it.id))
                && !spec.has_none_of(config.shards_max)
            {
                return Err(PoolError::Former(spec.name.clone()));
            }
        }
        found.sort_by_key(|(label, _)| {
            Reverse(label.map(|it| (it.joins, roster.is_current(it.id))))
        });
        let latest = found.first().ok_or(PoolError::NoDrive)?.0;
        admin.least_joins = latest.map_or(0, |label| label.joins + 1);
        let identity = latest.map(|label| label.pool).unwrap_or_else(|| {
            let capacity: u64 = found.iter().map(|(_, spec)| spec.size_bytes()).sum();
            let geometry = Geometry::at_most(config.slab_bytes.min(capacity / SLABS_MIN));
            PoolIdentity { owner, id: admin.random.random(), geometry }
        });
        for (at, (label, spec)) in found.iter().enumerate() {
            let earlier = found[..at].iter().filter_map(|(label, _)| label.as_ref());
            check_belongs(&spec.name, label.as_ref(), identity, earlier)?;
        }
        let labelled = found.iter().filter(|(label, _)| label.is_some());
        let in_use = shards_in_use(labelled.map(|(_, spec)| &spec.device), config.shards_max);
        let shards = shards.max(in_use).max(roster.shards());
        let ledger = Arc::new(Mutex::new(Ledger::new(identity.geometry, shards)));
        let boot = Pcg64::seed_from_u64(!seed).random();
        let mut may_hold_pool = admin.unopened.first().cloned();
        let (roster, admin) = (roster.clone(), Arc::new(Mutex::new(admin)));
        let versions = found.iter().filter_map(|(label, _)| Some(label.as_ref()?.format.version));
        let version = Arc::new(versions.max().unwrap_or(config.version_if_new).0.into());
        let pool = Self { config, identity, boot, version, roster, ledger, admin };
        let blank = found.iter().filter(|(label, _)| label.is_none());
        let blank = BTreeSet::from_iter(blank.map(|(_, spec)| spec.name.clone()));
        // Returns whether the drive has joined.
        let try_admit = |spec: DriveSpec<D>, label| {
            let (name, admin) = (spec.name.clone(), &mut *pool.admin.lock());
            let is_doubtful = blank.contains(&name) && !admin.unlabelled.contains(&name);
            let proof = if is_doubtful { spec.prove_blank() } else { Ok(()) };
            match proof.and_then(|()| pool.admit(spec, label, admin)) {
                Err(error @ PoolError::Io(..)) => admin.leave_out(name, &error),
                admitted => return admitted.map(|()| true),
            }
            Ok(false)
        };
        // Those that keep their numbers go first, or another might take one.
        let (mut holders, mut unlabelled, mut has_store) = (BTreeMap::new(), Vec::new(), false);
        for (label, spec) in found {
            let Some(label) = label else {
                unlabelled.push(spec);
                continue;
            };
            let holder: DriveLabel = *holders.entry(label.number).or_insert(label);
            // Only a drive that has surely been replaced may be emptied.
            if holder.joins > label.joins && !pool.roster.is_current(label.id) {
                unlabelled.push(spec);
                continue;
            }
            let (name, holds_store) = (spec.name.clone(), !spec.holds_nothing());
            if holder.id != label.id {
                pool.admin.lock().leave_out(name.clone(), &PoolError::NumberTaken(name.clone()));
            } else if try_admit(spec, Some(label))? {
                has_store |= holds_store;
                continue;
            }
            may_hold_pool = may_hold_pool.or(holds_store.then_some(name));
        }
        if let Some(name) = may_hold_pool.filter(|_| !has_store) {
            return Err(PoolError::MayHoldPool(name));
        }
        // Without a roster, only the shards' indexes or the catalog can say whether a drive is missed.
        let misses_none = has_current && pool.roster.absent(&pool.drive_ids()).is_empty();
        if !misses_none && unlabelled.iter().any(|spec| !cleared.contains(&spec.name)) {
            pool.admin.lock().unlabelled = unlabelled.iter().map(|it| it.name.clone()).collect();
        }
        for spec in unlabelled {
            try_admit(spec, None)?;
        }
        let draining: Vec<_> =
            pool.ledger.lock().drives().map(|drive| drive.label.number).collect();
        if pool.ledger.lock().active().next().is_none() {
            // The drives that it was being drained to are gone.
            pool.ledger.lock().set_draining(*draining.first().ok_or(PoolError::NoDrive)?, false);
        }
        Ok(pool)
    }

    /// The drives that have been labelled only in memory. If there is any, the pool can be replayed,
    /// but must be opened again before its stores are.
    pub fn unlabelled(&self) -> BTreeSet<String> {
        self.admin.lock().unlabelled.clone()
    }

    /// Adds a drive while the node runs. It is blank, or has been in this pool before; either way it
    /// joins empty. It takes the place of a failed drive of the same name.
    pub fn add(&self, spec: DriveSpec<D>) -> Result<(), PoolError> {
        let admin = &mut *self.admin.lock();
        let label = read_label(&spec, self.identity.owner)?;
        let ledger = self.ledger.lock();
        let working = || ledger.drives().filter(|drive| !drive.has_failed);
        check_belongs(&spec.name, label.as_ref(), self.identity, working().map(|it| &it.label))?;
        if working().any(|drive| drive.name == spec.name) {
            return Err(PoolError::Duplicate(spec.name));
        }
        let failed = find(&ledger, &spec.name).ok().map(|drive| drive.label.number);
        drop(ledger);
        if label.is_none() {
            spec.prove_blank()?;
        }
        let name = spec.name.clone();
        self.admit(spec, None, admin)?;
        failed.into_iter().for_each(|number| self.ledger.lock().remove(number));
        admin.unopened.retain(|unopened| *unopened != name);
        Ok(())
    }

    /// Begins or ends moving a drive's contents to the others. A drain goes on after a restart.
    pub fn set_draining(&self, name: &str, is_draining: bool) -> Result<(), PoolError> {
        let _admin = self.admin.lock();
        let ledger = self.ledger.lock();
        let drive = find(&ledger, name)?;
        let is_leaving = is_draining && drive.state() == DriveState::Active;
        if is_leaving && ledger.space(Some(drive.label.number)) != Space::Ample {
            return Err(PoolError::NoRoom(name.into()));
        }
        let DriveLabel { id, number, .. } = drive.label;
        drop(ledger);
        let written = self.rewrite_label(id, |label| label.is_draining = is_draining);
        written.map_err(|error| PoolError::Io(name.into(), error))?;
        self.ledger.lock().set_draining(number, is_draining);
        Ok(())
    }

    /// The one that the stores write in.
    pub fn version(&self) -> Version {
        Version(self.version.load(Ordering::Acquire))
    }

    /// The stores write in this version from now on. It waits for nothing, since each record states
    /// its version. The labels only let an older build refuse the pool before it reads any.
    pub fn raise_version(&self, version: Version) {
        self.version.fetch_max(version.0, Ordering::AcqRel);
    }

    /// Brings a drive's label up to a version, unless it has left. It holds up no other drive.
    pub fn relabel(&self, id: DriveId, version: Version) -> io::Result<()> {
        let is_behind = |it: &Drive<D>| it.label.id == id && it.label.format.version < version;
        if !self.ledger.lock().drives().any(is_behind) {
            return Ok(());
        }
        self.rewrite_label(id, |label| label.format = Format::of(label.format.version.max(version)))
    }

    /// Rewrites a copy of a drive's label that has gone bad. The good one is not touched.
    pub fn mend_label(&self, id: DriveId) {
        let Some((label, device, labelling)) = self.label_of(id) else { return };
        let Some(place) = label.bad_copy(&device) else { return };
        let _turn = labelling.lock();
        let Some((label, ..)) = self.label_of(id) else { return };
        let result = device.run(&mut Operation::write_sector(place, &label));
        let drive =
            self.ledger.lock().drives().find(|it| it.label.id == id).map(|it| it.name.clone());
        tracing::warn!(
            drive,
            ?result,
            "a copy of a drive's label was damaged, and is written again"
        );
    }

    /// Of a drive that has not failed: its label, its device, and the lock for writing one to the other.
    fn label_of(&self, id: DriveId) -> Option<(DriveLabel, D, Arc<Mutex<()>>)> {
        let ledger = self.ledger.lock();
        let drive = ledger.drives().find(|it| it.label.id == id && !it.has_failed)?;
        Some((drive.label, drive.device.clone()?, drive.labelling.clone()))
    }

    /// Changes a label on its drive, and then in the ledger.
    fn rewrite_label(&self, id: DriveId, change: impl Fn(&mut DriveLabel)) -> io::Result<()> {
        let Some((.., labelling)) = self.label_of(id) else { return Ok(()) };
        let _turn = labelling.lock();
        let Some((mut label, device, _)) = self.label_of(id) else { return Ok(()) };
        change(&mut label);
        label.write(&device)?;
        self.ledger.lock().change_label(id, change);
        Ok(())
    }

    /// The drives that keep failing stay in the pool, and are used again if they recover, until this
    /// is approved.
    pub fn wanted_write_off(&self) -> Option<WriteOff> {
        let ledger = self.ledger.lock();
        let (lapses, drives) = ledger.lapsed()?;
        let names: Vec<_> = drives.iter().map(|drive| format!("drive {}", drive.name)).collect();
        let id = self.boot.wrapping_add(lapses);
        Some(WriteOff { id, what: names.join(" and "), ..WriteOff::default() })
    }

    /// Gives up those drives, and all that they hold, if that is still what is wanted.
    pub fn write_off(&self, id: u64) {
        let ledger = &mut *self.ledger.lock();
        if ledger.lapsed().is_some_and(|(lapses, _)| self.boot.wrapping_add(lapses) == id) {
            ledger.write_off_lapsed();
        }
    }

    /// Forgets a drive that is drained or has failed.
    pub fn remove(&self, name: &str) -> Result<(), PoolError> {
        let unopened = &mut self.admin.lock().unopened;
        if unopened.extract_if(.., |unopened| unopened == name).count() > 0 {
            return Ok(());
        }
        let ledger = &mut *self.ledger.lock();
        let drive = find(ledger, name)?;
        if !matches!(ledger.state_of(drive), DriveState::Drained | DriveState::Failed) {
            return Err(PoolError::InUse(name.into()));
        }
        ledger.remove(drive.label.number);
        Ok(())
    }

    pub fn status(&self) -> PoolStatus {
        let unopened = self.admin.lock().unopened.clone();
        let (ledger, slab_bytes) = (self.ledger.lock(), self.identity.geometry.slab_bytes());
        let failed = |name| DriveStatus {
            name,
            id: None,
            state: DriveState::Failed,
            is_suspect: true,
            refuses_room: false,
            has_its_room: false,
            capacity_bytes: 0,
            used_bytes: 0,
            log_bytes: 0,
            allocated_bytes: 0,
            counts: DriveCounts::default(),
        };
        let status = |drive: &Drive<D>| match ledger.state_of(drive) {
            DriveState::Failed => DriveStatus {
                id: Some(drive.label.id),
                counts: drive.counts,
                ..failed(drive.name.clone())
            },
            state => DriveStatus {
                name: drive.name.clone(),
                id: Some(drive.label.id),
                state,
                is_suspect: drive.is_suspect || drive.is_on_probation,
                refuses_room: drive.allocator.is_refused(),
                has_its_room: drive.allocator.has_its_room(),
                capacity_bytes: drive.allocator.capacity_slabs() * slab_bytes,
                used_bytes: drive.allocator.used_units() * UNIT_BYTES as u64,
                log_bytes: drive.allocator.log_slabs() * slab_bytes,
                allocated_bytes: drive.allocator.backed_slabs() * slab_bytes,
                counts: drive.counts,
            },
        };
        PoolStatus {
            space: ledger.space(None),
            used_bytes: ledger.charged_units() * UNIT_BYTES as u64,
            capacity_bytes: ledger.capacity_units() * UNIT_BYTES as u64,
            drives: ledger.drives().map(status).chain(unopened.into_iter().map(failed)).collect(),
        }
    }

    /// Of those that have not failed.
    pub fn drive_ids(&self) -> BTreeSet<DriveId> {
        self.ledger.lock().drives().filter(|it| !it.has_failed).map(|it| it.label.id).collect()
    }

    /// How many stores must be opened. One that was left out would see its space reused.
    pub fn shards(&self) -> u16 {
        self.ledger.lock().shards()
    }

    pub(crate) fn roster(&self) -> &Roster {
        &self.roster
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    pub(crate) fn random(&self) -> u64 {
        self.admin.lock().random.random()
    }

    pub(crate) fn lease(&self, shard: u16) -> Lease<D> {
        Lease::new(self.ledger.clone(), self.version.clone(), self.identity.geometry, shard)
    }

    /// Without a label, the drive gets a new one, and so a new identity.
    fn admit(
        &self,
        spec: DriveSpec<D>,
        label: Option<DriveLabel>,
        admin: &mut Admin,
    ) -> Result<(), PoolError> {
        let DriveSpec { name, device, capacity_bytes } = spec;
        let failure = |error| PoolError::Io(name.clone(), error);
        let label = match label {
            Some(label) => label,
            None => {
                let mut ledger = self.ledger.lock();
                let joins = ledger.drives().map(|drive| drive.label.joins + 1);
                let joins = joins.fold(admin.least_joins, Ord::max);
                let label = DriveLabel {
                    format: Format::of(self.version()),
                    pool: self.identity,
                    id: DriveId(admin.random.random()),
                    number: ledger.unused_number(joins).ok_or(PoolError::TooManyDrives)?,
                    joins,
                    is_draining: false,
                };
                ledger.set_joins(label.joins);
                // One that is failing or hung must not keep its replacement out.
                let others = ledger.drives().filter(|it| !it.has_failed && !it.is_suspect);
                let others: Vec<_> = others.map(|it| it.label.id).collect();
                drop(ledger);
                if !admin.unlabelled.contains(&name) {
                    others.into_iter().for_each(|id| drop(self.rewrite_label(id, |_| {})));
                    label.write(&device).map_err(failure)?;
                }
                label
            }
        };
        // A process that was killed may have left writes that replay would see, and take for durable.
        device.run(&mut Operation::Flush).map_err(failure)?;
        let allocated = device.allocated().map_err(failure)?;
        let mut allocator = Allocator::new(
            self.identity.geometry,
            device.provisioning(),
            capacity_bytes,
            &allocated,
        );
        if device.is_preallocated() {
            allocator.preallocate();
        }
        self.ledger.lock().add(name, device, label, allocator);
        Ok(())
    }
}

impl<D: Device> DriveSpec<D> {
    pub fn is_blank(&self) -> bool {
        matches!(examine(&self.device), Ok(Contents::Blank))
    }

    /// A thin device shows that by its length, whatever it reads as. `None` for a thick one.
    pub fn has_been_written(&self) -> Option<bool> {
        let is_thin = matches!(self.device.provisioning(), Provisioning::Thin { .. });
        is_thin.then(|| !self.device.allocated().is_ok_and(|it| it.is_empty()))
    }

    /// The version in its label, or `None` if it is blank. It only reads.
    pub fn version(&self, owner: u64) -> Result<Option<Version>, PoolError> {
        Ok(read_label(self, owner)?.map(|label| label.format.version))
    }

    /// It is blank, or has a label and no store, as after a start that waited for a write-off.
    pub fn holds_nothing(&self) -> bool {
        self.has_none_of(u16::MAX)
    }

    /// For one that reads as blank, and is about to be labelled.
    fn prove_blank(&self) -> Result<(), PoolError> {
        if self.has_been_written() == Some(false) {
            return Ok(());
        }
        prove_blank(&self.device).map_err(|error| PoolError::Io(self.name.clone(), error))
    }

    fn has_none_of(&self, shards: u16) -> bool {
        match examine(&self.device) {
            Ok(Contents::Blank) => true,
            Ok(Contents::Labelled(_)) => shards_in_use([&self.device].into_iter(), shards) == 0,
            _ => false,
        }
    }

    fn size_bytes(&self) -> u64 {
        let (Provisioning::Thick { size_bytes: room } | Provisioning::Thin { free_bytes: room }) =
            self.device.provisioning();
        self.capacity_bytes.map_or(room, |capacity| capacity.min(room))
    }
}

impl Admin {
    fn leave_out(&mut self, name: String, error: &PoolError) {
        tracing::error!(%error, "a drive is left out");
        self.unopened.push(name);
    }
}

/// `None` if the drive is blank.
fn read_label<D: Device>(spec: &DriveSpec<D>, owner: u64) -> Result<Option<DriveLabel>, PoolError> {
    let name = spec.name.clone();
    match examine(&spec.device) {
        Ok(Contents::Blank) => Ok(None),
        Ok(Contents::Labelled(label)) if label.pool.owner == owner => Ok(Some(label)),
        Ok(Contents::Labelled(_) | Contents::Foreign) => Err(PoolError::Foreign(name)),
        Ok(Contents::OtherFormat(version)) => Err(PoolError::Format(name, version)),
        Err(error) => Err(PoolError::Io(name, error)),
    }
}

fn check_belongs<'a>(
    name: &str,
    label: Option<&DriveLabel>,
    pool: PoolIdentity,
    mut others: impl Iterator<Item = &'a DriveLabel>,
) -> Result<(), PoolError> {
    match label {
        Some(label) if label.pool != pool => Err(PoolError::OtherPool(name.into())),
        Some(label) if others.any(|other| other.id == label.id) => {
            Err(PoolError::Duplicate(name.into()))
        }
        _ => Ok(()),
    }
}

fn find<'a, D: Device>(ledger: &'a Ledger<D>, name: &str) -> Result<&'a Drive<D>, PoolError> {
    ledger.drives().find(|drive| drive.name == name).ok_or_else(|| PoolError::Unknown(name.into()))
}
