//! Which volumes a backup of a VM has.
//!
//! A VM may get its disks one at a time as it starts, and give them up one at a time as it stops. So a
//! detached volume stays in its VM's backups, until it is deleted or given to another VM, or until the VM
//! has run without it for [`UNPLUGGED_FOR`] and a backup has its last writes. Even then each manifest
//! names it, so that standbys keep their copies.

use std::collections::BTreeMap;

use baton_api::{
    BackupJob, Change, Client, Code, DISKS_MAX, Volume, VolumeHealth, is_exporter, is_scaffolding,
};
use baton_backup::{History, Manifest, Summary, Unplugged, Vm};
use baton_plan::aside;
use baton_proto::ERA_BUMP;
use jiff::{SignedDuration, Timestamp};

use super::create::{cluster_id, identity};
use crate::error::Error;
use crate::remote::if_found;

/// No start or stop takes so long.
const UNPLUGGED_FOR: SignedDuration = SignedDuration::from_hours(1);
/// How many manifests are read in search of a VM's last backup.
const SEARCHED_MAX: usize = 32;
/// Each takes a call at each backup.
const FORMER_DISKS_MAX: usize = 8 * DISKS_MAX;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Members {
    /// The volumes to snapshot.
    pub names: Vec<String>,
    /// The revisions of those that are detached. The snapshot is of one instant only while those last.
    pub detached: BTreeMap<String, u64>,
    /// The VM's other volumes, which can't be snapshotted now.
    pub lacked: Vec<String>,
    /// Those that are unplugged for good, and stay only until a backup has their last writes. A backup
    /// that lacks one still has all of the VM.
    pub long_gone: Vec<String>,
    /// Whether one of those that are lacked has yet to be fenced, which seldom takes long.
    pub is_fencing: bool,
    /// By name, the revision of each volume that the VM runs without, and what the last backup has noted.
    unplugged: BTreeMap<String, (u64, Option<Unplugged>)>,
}

impl Members {
    /// Without a job, an operator asks for the backup, and the name may also be a volume's.
    pub async fn of(
        api: &Client,
        vm: &Vm,
        history: &History,
        job: Option<&BackupJob>,
    ) -> Result<Self, Error> {
        let (name, lost) = (vm.name(), job.map_or(&[][..], |it| &it.lost));
        let owed = job.iter().flat_map(|it| &it.volumes).filter(|it| !lost.contains(it));
        let owed = &Vec::from_iter(owed.cloned())[..];
        let mut attached = match (api.attachment(name).await, job) {
            (Err(error), None) if error.code() == Some(Code::NotFound) => {
                return Self::of_one_volume(api, name, history).await;
            }
            (Err(error), Some(job)) if error.code() == Some(Code::NotFound) && job.stopped => {
                Vec::new()
            }
            (attachment, _) => attachment?.volumes,
        };
        let cluster = cluster_id(api).await?;
        if job.is_some_and(|it| it.stopped) && !attached.is_empty() && !owed.is_empty() {
            // What runs under a stopped VM's name is another VM, unless it has one of that one's volumes.
            let last = last_backup(api, vm, history, &cluster, owed).await?;
            if !last.iter().flat_map(volumes_of).chain(owed).any(|it| attached.contains(it)) {
                attached.clear();
            }
        }
        let is_running = !attached.is_empty();
        let present = [&attached[..], owed].concat();
        let last = last_backup(api, vm, history, &cluster, &present).await?;
        let mut names = Vec::new();
        let former = last.iter().flat_map(|it| it.unplugged.keys()).cloned();
        for name in last.iter().flat_map(volumes_of).cloned().chain(present).chain(former) {
            names.extend((!names.contains(&name)).then_some(name));
        }

        let mut members = Self::default();
        for name in names {
            if attached.contains(&name) {
                members.names.push(name);
                continue;
            }
            let is_owed = owed.contains(&name);
            let is_known = |it: &Volume| {
                let last = last.as_ref().filter(|last| volumes_of(last).any(|it| *it == name));
                is_owed || last.is_some_and(|last| has_volume(last, vm, &cluster, it))
            };
            match own_volume(api, vm.name(), &name, is_known).await? {
                None if is_owed && !is_running => {
                    return Err(Error::Conflict(format!("{name} is no longer {}'s", vm.name())));
                }
                None => {}
                Some(volume) => {
                    let has_room = attached.len() + members.detached.len() < DISKS_MAX;
                    members.add(volume, last.as_ref(), is_running, is_owed, has_room);
                }
            }
        }
        if members.detached.is_empty() && is_running {
            members.names = attached;
        }
        let lost =
            lost.iter().filter(|it| !members.names.contains(it) && !members.lacked.contains(it));
        members.lacked.extend(Vec::from_iter(lost.cloned()));
        Ok(members)
    }

    /// Adds a volume of the VM that its attachment lacks.
    fn add(
        &mut self,
        volume: Volume,
        last: Option<&Manifest>,
        is_running: bool,
        is_owed: bool,
        has_room: bool,
    ) {
        let Volume { name, revision, .. } = volume;
        let is_free = volume.attachment.as_deref().is_none_or(is_exporter);
        let can_be_read = has_room && is_free && volume.health != VolumeHealth::Unavailable;
        let noted =
            last.and_then(|it| it.unplugged.get(&name)).filter(|it| it.revision == revision);
        let is_saved = noted.is_some_and(|it| it.is_saved);
        if let Some((last, noted)) = last.zip(noted)
            && is_unplugged_for_good(noted, &last.origin.created)
            && !is_owed
        {
            if is_saved {
                if self.unplugged.len() < FORMER_DISKS_MAX {
                    self.unplugged.insert(name, (revision, Some(noted.clone())));
                }
                return;
            }
            self.long_gone.push(name.clone());
        }
        if is_running || noted.is_some() {
            self.unplugged.insert(name.clone(), (revision, noted.cloned()));
        }
        // A stopped VM has no later backup. So this one fails and is tried again, if need be.
        if can_be_read || !is_running && !is_saved && has_room {
            self.detached.insert(name.clone(), revision);
            self.names.push(name);
        } else {
            self.is_fencing |= !is_free;
            self.lacked.push(name);
        }
    }

    /// For a snapshot that an operator gives. It may be from before a volume's last writes.
    pub async fn besides_snapshot(api: &Client, vm: &Vm, history: &History) -> Result<Self, Error> {
        if if_found(api.attachment(vm.name()).await)?.is_none() {
            return Ok(Self::default());
        }
        Ok(Self { detached: BTreeMap::new(), ..Self::of(api, vm, history, None).await? })
    }

    /// A volume that only has the name of a stopped VM must not pass for all of it.
    async fn of_one_volume(api: &Client, name: &str, history: &History) -> Result<Self, Error> {
        let mut others = left_by(api, name).await?;
        for known in known_volumes(history) {
            others.extend(if_found(api.volume(&known).await)?.map(|it| it.name));
        }
        match others.iter().find(|it| *it != name) {
            Some(other) => Err(Error::Conflict(format!(
                "{name} is not attached, and the volume {name} is not all of it: it also has \
                 {other}. Attach it first, or give --snapshot to back up just that"
            ))),
            None if !history.backups().any(|it| it.is_readable())
                && is_forgotten(api, name).await? =>
            {
                Err(Error::Conflict(format!(
                    "{name} is not attached, and since the catalog was rebuilt nothing tells whether \
                     the volume {name} is all of it. Attach it first, or give --snapshot to back up \
                     just that"
                )))
            }
            None => Ok(Self { names: vec![name.into()], ..Self::default() }),
        }
    }

    /// For a controller that can't snapshot attached and detached volumes together.
    pub fn without_detached(&self) -> Option<Self> {
        let (detached, names): (Vec<_>, Vec<_>) =
            self.names.iter().cloned().partition(|it| self.detached.contains_key(it));
        (!detached.is_empty() && !names.is_empty()).then(|| Self {
            names,
            detached: BTreeMap::new(),
            lacked: [&self.lacked[..], &detached].concat(),
            ..self.clone()
        })
    }

    /// Whether the VM has given up a disk since its last backup, as it may do when it begins to stop.
    pub fn has_newly_unplugged(&self) -> bool {
        self.unplugged.values().any(|(_, noted)| noted.is_none())
    }

    /// For the manifest of a snapshot that was created at that time.
    pub fn unplugged(&self, created: &str) -> BTreeMap<String, Unplugged> {
        let noted = |(name, (revision, noted)): (String, (u64, Option<Unplugged>))| {
            let new = Unplugged { revision, since: created.into(), is_saved: false };
            let mut noted = noted.unwrap_or(new);
            noted.is_saved |= self.detached.contains_key(&name);
            (name, noted)
        };
        self.unplugged.clone().into_iter().map(noted).collect()
    }
}

fn is_unplugged_for_good(noted: &Unplugged, as_of: &str) -> bool {
    let times = noted.since.parse::<Timestamp>().ok().zip(as_of.parse::<Timestamp>().ok());
    times.is_some_and(|(since, as_of)| as_of.duration_since(since) >= UNPLUGGED_FOR)
}

/// The newest backup that has one of these volumes, of the very newest and this cluster's latest. Those
/// after it are of other VMs that have had the name.
async fn last_backup(
    api: &Client,
    vm: &Vm,
    history: &History,
    cluster: &str,
    present: &[String],
) -> Result<Option<Manifest>, Error> {
    use baton_backup::Error::{Damaged, NotFound};
    let readable = || history.backups().filter(|it| it.is_readable());
    let own = readable().rev().filter(|it| it.cluster.as_deref() == Some(cluster));
    let may_be_its = |(age, it): &(usize, &Summary)| {
        *age == 0 || it.volumes().chain(&it.left_out).any(|name| present.contains(name))
    };
    let own = own.enumerate().filter(may_be_its).take(SEARCHED_MAX).map(|it| it.1);
    for backup in readable().next_back().into_iter().chain(own) {
        let manifest = match vm.manifest(backup.id).await {
            Err(NotFound(_) | Damaged { .. }) => continue,
            manifest => manifest?,
        };
        for name in present.iter().filter(|&name| volumes_of(&manifest).any(|it| it == name)) {
            let found = if_found(api.volume(name).await)?;
            if found.is_some_and(|it| has_volume(&manifest, vm, cluster, &it)) {
                return Ok(Some(manifest));
            }
        }
    }
    Ok(None)
}

/// Those that the VM had, and that this backup or an earlier one has.
fn volumes_of(backup: &Manifest) -> impl Iterator<Item = &String> {
    let unplugged = backup.never_included.iter().filter(|it| backup.unplugged.contains_key(*it));
    backup.disks.iter().map(|it| &it.volume).chain(&backup.left_out).chain(unplugged)
}

/// For a volume whose name the backup has: whether it is the same one, or a restore of it.
fn has_volume(backup: &Manifest, vm: &Vm, cluster: &str, volume: &Volume) -> bool {
    let recorded = backup.disk(&volume.name).and_then(|it| it.identity.as_ref());
    let own = identity(cluster, Some(volume.id)).unwrap_or_default();
    // An identity may have been given an ending.
    recorded.is_none_or(|it| format!("{it}-").starts_with(&format!("{own}-")))
        || volume.follows.as_ref().is_some_and(|it| it.vm == vm.name())
}

/// The volume of that name, if it is this VM's. `is_known` decides for one that names no VM.
async fn own_volume(
    api: &Client,
    vm: &str,
    name: &str,
    is_known: impl Fn(&Volume) -> bool,
) -> Result<Option<Volume>, Error> {
    let Some(volume) = if_found(api.volume(name).await)? else { return Ok(None) };
    let is_own = holder(api, &volume).await?.map_or_else(|| is_known(&volume), |it| it == vm);
    Ok((is_own && !volume.unfinished).then_some(volume))
}

/// The VM that has the volume, or else the one that it last left, if the cluster can tell.
async fn holder(api: &Client, volume: &Volume) -> Result<Option<String>, Error> {
    let is_vm = |name: &&str| !is_scaffolding(name) && !name.starts_with(aside::PREFIX);
    let attachment = volume.attachment.as_deref().filter(|it| !is_exporter(it));
    let attachment = attachment.filter(|it| !it.starts_with(aside::PREFIX));
    if let Some(vm) = attachment.or(volume.last_vm.as_deref()) {
        return Ok(Some(vm.into()));
    }
    // Before version 21, only its history says.
    let events = if_found(api.history(&volume.name).await)?.into_iter().flat_map(|it| it.events);
    let owners = Vec::from_iter(events.filter(|it| it.change == Change::Owner));
    let vms = owners
        .iter()
        .filter_map(|it| Some((it.number, it.reason.strip_prefix("attached to ").filter(is_vm)?)));
    Ok(vms.max().map(|(_, vm)| vm.into()))
}

/// Whether a rebuild of the catalog may have forgotten which VM the volume last left. From version 22 a
/// log keeps that.
async fn is_forgotten(api: &Client, name: &str) -> Result<bool, Error> {
    let Some(volume) = if_found(api.volume(name).await)? else { return Ok(false) };
    let events = if_found(api.history(name).await)?.map(|it| it.events).unwrap_or_default();
    let mut owners = events.iter().filter(|it| it.change == Change::Owner);
    Ok(volume.generation > 0
        && !volume.unfinished
        && owners.all(|it| it.number >= volume.id + ERA_BUMP)
        && holder(api, &volume).await?.is_none())
}

/// The detached volumes that have last left a VM of that name.
pub async fn left_by(api: &Client, vm: &str) -> Result<Vec<String>, Error> {
    let mut names = Vec::new();
    for volume in api.matching::<Volume>(Some(vm.into())).await? {
        if volume.former_name.is_none() && holder(api, &volume).await?.is_some_and(|it| it == vm) {
            names.push(volume.name);
        }
    }
    Ok(names)
}

/// Those that the VM had at its last backup.
pub fn known_volumes(history: &History) -> Vec<String> {
    let last = history.backups().rfind(|it| it.is_readable());
    last.into_iter().flat_map(|it| it.volumes().chain(&it.left_out)).cloned().collect()
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    /// Adds an unavailable volume, given the last backup's `disks` and `unplugged`.
    fn with_a_disk_away(is_running: bool, is_saved: bool, is_noted: bool) -> Members {
        let volume = json!({
            "name": "data", "id": 1, "revision": 7, "size_bytes": 0, "used_bytes": 0,
            "generation": 0, "epoch": 0, "replicas": [], "health": "unavailable", "limits": {},
        });
        let disk = json!({ "volume": "data", "size_bytes": 0, "data_bytes": 0, "pages": {} });
        let since = "2027-01-01T00:00:00Z";
        let noted = json!({ "data": { "revision": 7, "since": since, "is_saved": is_saved } });
        let last = json!({
            "id": "20270101T000000.000Z-000000", "read_bytes": 0, "sent_bytes": 0,
            "origin": { "snapshot": "s", "id": 1, "created": "2027-01-01T00:00:00Z" },
            "disks": Vec::from_iter(is_saved.then_some(disk)),
            "unplugged": if is_noted { noted } else { json!({}) },
        });
        let (mut members, last) = (Members::default(), from_value(last).unwrap());
        members.add(from_value(volume).unwrap(), Some(&last), is_running, false, true);
        members
    }

    /// L1163.
    #[test]
    fn a_last_backup_insists_on_a_disk_whose_last_writes_are_in_none() {
        assert_eq!(with_a_disk_away(false, false, true).names, ["data"]);
        assert_eq!(with_a_disk_away(false, true, true).lacked, ["data"]);
        assert_eq!(with_a_disk_away(true, false, true).lacked, ["data"]);
    }

    /// L1163, L905.
    #[test]
    fn an_unplugged_disk_stays_until_a_backup_has_it_and_is_named_after_that() {
        let mut last = json!({
            "id": "20270101T000000.000Z-000000", "read_bytes": 0, "sent_bytes": 0, "disks": [],
            "origin": { "snapshot": "s", "id": 1, "created": "2027-01-01T00:00:00Z" },
        });
        let (away, back) = ("unavailable", "healthy");
        for (hour, health) in (1..).zip([away, away, away, away, back, back]) {
            let volume = json!({
                "name": "data", "id": 1, "revision": 7, "size_bytes": 0, "used_bytes": 0,
                "generation": 0, "epoch": 0, "replicas": [], "health": health, "limits": {},
            });
            let (mut members, manifest) = (Members::default(), from_value(last.clone()).unwrap());
            members.add(from_value(volume).unwrap(), Some(&manifest), true, false, true);
            let counts = [&members.lacked, &members.names, &members.long_gone].map(Vec::len);
            assert_eq!(counts, [hour < 5, hour == 5, (3..6).contains(&hour)].map(usize::from));
            let created = format!("2027-01-01T0{hour}:00:00Z");
            last["unplugged"] = json!(members.unplugged(&created));
            last["origin"]["created"] = json!(created);
        }
        assert_eq!(last["unplugged"]["data"]["is_saved"], true);
    }

    /// L1160.
    #[test]
    fn only_the_first_backup_after_an_unplug_may_be_of_a_stop() {
        assert!(with_a_disk_away(true, true, false).has_newly_unplugged());
        assert!(!with_a_disk_away(true, true, true).has_newly_unplugged());
    }

    #[test]
    fn a_volume_leaves_the_backups_once_its_vm_has_run_without_it_for_an_hour() {
        let is_kept = |created: &str, revision: u64| {
            let volume = json!({
                "name": "old", "id": 1, "revision": revision, "size_bytes": 0, "used_bytes": 0,
                "generation": 0, "epoch": 0, "replicas": [], "health": "healthy", "limits": {},
            });
            let last = json!({
                "id": "20270101T000000.000Z-000000", "read_bytes": 0, "sent_bytes": 0,
                "origin": { "snapshot": "s", "id": 1, "created": created },
                "disks": [{ "volume": "old", "size_bytes": 0, "data_bytes": 0, "pages": {} }],
                "unplugged": { "old": { "revision": 7, "since": "2027-01-01T00:00:00Z", "is_saved": true } },
            });
            let (mut members, last) = (Members::default(), from_value(last).unwrap());
            members.add(from_value(volume).unwrap(), Some(&last), true, false, true);
            members.names == ["old"]
        };
        assert!(is_kept("2027-01-01T00:59:00Z", 7));
        assert!(!is_kept("2027-01-01T01:00:00Z", 7));
        assert!(is_kept("2027-01-01T01:00:00Z", 8), "it has been plugged in since");
    }
}
