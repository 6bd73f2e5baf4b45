//! Which detached volumes are still a VM's, and which stopped VMs are owed their last backup.
//!
//! The catalog has that in jobs and in volumes' rows. From version 22 the volumes' logs have it too, so
//! that a rebuild can make those jobs again.

use std::collections::{BTreeMap, BTreeSet};

use baton_api::{BackupSchedule, Problem, backup_snapshots, is_scaffolding};
use baton_plan::aside;
use baton_plan::rebuild::Contents;
use baton_proto::{Generation, Label, LastVmLabel, VolumeId};
use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;

use super::job::Job;
use super::schedules::key;
use crate::catalog::rows::{Attachment, Snapshot, Volume, is_nameless, now_ms};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;
use crate::members::Targets;
use crate::problems::{list, warning};
use crate::repeat::CALL_TIMEOUT;

/// Whether the volume has left its VM, and waits for its fence.
pub fn is_set_aside(volume: &Volume) -> bool {
    volume.attachment.as_deref().is_some_and(|it| it.starts_with(aside::PREFIX))
}

/// Whether an attachment of that name is a VM's, and not one that Baton has made for itself.
pub fn is_vm(name: &str) -> bool {
    let is_hex = |it: &str| it.len() >= 10 && it.chars().all(|c| c == '-' || c.is_ascii_hexdigit());
    !is_scaffolding(name) && !name.strip_prefix(aside::PREFIX).is_some_and(is_hex)
}

fn is_detached(volume: &Volume) -> bool {
    volume.attachment.as_deref().is_none_or(is_scaffolding) || is_set_aside(volume)
}

/// For a volume that the VM has had: whether it is still there, and no other VM has had it since.
pub fn belongs_to(volume: &Volume, vm: &str) -> bool {
    let holder = if is_detached(volume) { &volume.last_vm.0 } else { &volume.attachment };
    holder.as_deref().is_none_or(|it| it == vm)
        && !(is_nameless(&volume.name) || volume.is_replaced())
}

/// Those of the job's volumes that are detached, and still belong to its VM.
pub async fn detached_volumes(catalog: &Catalog, job: &Job) -> Result<BTreeMap<VolumeId, Volume>> {
    detached_among(catalog, job, job.volumes()).await
}

pub async fn detached_among(
    catalog: &Catalog,
    job: &Job,
    ids: &BTreeSet<VolumeId>,
) -> Result<BTreeMap<VolumeId, Volume>> {
    let rows = Vec::from_iter(ids.iter().map(|&id| catalog.volume(id)));
    let found = try_join_all(rows).await?.into_iter().flatten();
    let own = found.filter(|it| is_detached(it) && belongs_to(it, &job.attachment));
    Ok(own.map(|it| (it.id, it)).collect())
}

/// For the commit of a salvage. The successor of a detached volume is the same VM's, and is owed what that was.
pub async fn pass_on(transaction: &mut Transaction, old: &Volume, new: &mut Volume) -> Result<()> {
    let Some(vm) = old.last_vm.0.as_ref().filter(|_| is_detached(old)) else { return Ok(()) };
    new.last_vm = old.last_vm.clone();
    if let Some(mut job) = transaction.get::<Job>(vm).await? {
        job.replace_volume(old.id, new.id);
        transaction.put(&job);
    }
    Ok(())
}

/// The same, for the commit in which a volume leaves that was salvaged while it was attached. Returns its
/// successor, unless a VM has had that.
pub async fn pass_on_at_leaving(
    transaction: &mut Transaction,
    old: &Volume,
) -> Result<Option<VolumeId>> {
    let Some(name) = &old.lineage.0.former_name else { return Ok(None) };
    let is_heir = |it: &Volume| {
        it.lineage.0.replaces.contains(&old.id) && is_detached(it) && it.last_vm.is_none()
    };
    let Some(new) = transaction.get::<Volume>(name).await?.filter(is_heir) else { return Ok(None) };
    transaction.put(&Volume { last_vm: old.last_vm.clone(), ..new.clone() });
    Ok(Some(new.id))
}

/// The label for a volume that leaves this attachment, which has only its other disks left.
pub async fn label_at_leaving(
    catalog: &Catalog,
    attachment: &Attachment,
    volume: &Volume,
) -> Result<Option<Label>> {
    let (vm, has_stopped) = match &volume.last_vm.0 {
        _ if is_scaffolding(&attachment.name) => return Ok(None),
        _ if !is_set_aside(volume) => (&attachment.name, attachment.disks.is_empty()),
        Some(vm) if attachment.name == aside::name(vm, volume.id) => {
            (vm, catalog.get::<Attachment>(vm).await?.is_none())
        }
        _ => return Ok(None),
    };
    let schedules = catalog.transaction().get_each::<BackupSchedule>(&[vm, key(None)]).await?;
    let is_owed = has_stopped && matches!(&schedules[..], [None, Some(it)] if it.every_s > 0);
    let label = LastVmLabel { name: vm.clone(), generation: attachment.highest, is_owed };
    Ok(Some(Label::LastVm(label)))
}

/// For the volumes of a job that has ended, as they were before that. If this fails, a rebuild makes
/// one backup too many.
pub async fn owe_nothing(targets: &Targets, vm: &str, volumes: &BTreeMap<VolumeId, Volume>) {
    let labels = volumes.values().map(|volume| {
        let label = LastVmLabel { name: vm.into(), generation: volume.highest, is_owed: false };
        targets.label(volume, Label::LastVm(label))
    });
    let _ = timeout(CALL_TIMEOUT / 4, join_all(Vec::from_iter(labels))).await;
}

/// For a rebuild: a job for each VM that the default schedule covers, and that is attached or is owed
/// its last backup. Each has the volumes that the VM has had in its latest run.
pub fn rebuilt_jobs(schedules: &[BackupSchedule], contents: &Contents) -> Vec<Job> {
    let is_default = |it: &&BackupSchedule| it.attachment.is_none() && it.every_s > 0;
    let Some(default) = schedules.iter().find(is_default) else { return Vec::new() };
    let mut left = BTreeMap::<_, Vec<_>>::new();
    for (&id, volume) in contents.volumes.iter().filter(|(_, it)| !it.state.labels.is_deleted) {
        if let Some(label) = volume.state.labels.last_vm() {
            left.entry(label.name.as_str()).or_default().push((id, label));
        }
    }
    let left_since = |vm: &str, since: Generation| {
        left.get(vm).into_iter().flatten().filter(move |(_, label)| label.generation >= since)
    };
    let mut vms = BTreeMap::<_, BTreeSet<_>>::new();
    for (&vm, labels) in &left {
        let latest = labels.iter().map(|(_, label)| label.generation).max().unwrap_or_default();
        if left_since(vm, latest).any(|(_, label)| label.is_owed) {
            vms.insert(vm, left_since(vm, latest).map(|it| it.0).collect());
        }
    }
    for attachment in &contents.attachments {
        let (vm, disks) = (attachment.name.as_str(), &attachment.disks);
        let began = disks.iter().map(|disk| disk.generation).min().unwrap_or_default();
        let unplugged = left_since(vm, began).map(|it| it.0);
        vms.insert(vm, disks.iter().map(|disk| disk.volume).chain(unplugged).collect());
    }
    for vm in schedules.iter().filter_map(|it| it.attachment.as_deref()) {
        vms.remove(vm);
    }
    vms.retain(|vm, _| is_vm(vm));
    let job = |(vm, volumes)| {
        let mut job = Job::new(vm, &super::schedules::without_id(default.clone()), now_ms());
        job.set_volumes(volumes);
        job
    };
    vms.into_iter().map(job).collect()
}

/// Names the VMs that stopped before version 22, and whose jobs a rebuild has lost. The end of a job
/// deletes its snapshot, so each has left one from before the rebuild.
pub async fn forgotten(
    catalog: &Catalog,
    default: Option<&BackupSchedule>,
    is_covered: impl Fn(&str) -> bool,
) -> Result<Option<Problem>> {
    let era = catalog.era().await?;
    let Some(default) = default.filter(|it| it.every_s > 0 && era > 0) else { return Ok(None) };
    let mut vms = BTreeSet::new();
    for snapshot in catalog.all::<Snapshot>("backup.").await? {
        let name = &snapshot.name;
        if let Some(vm) = name.strip_prefix("backup.").and_then(|it| it.rsplitn(3, '.').last())
            && snapshot.id.0 <= era
            && !is_covered(vm)
            && backup_snapshots(vm, &default.repository).contains(name)
        {
            vms.insert(vm.to_owned());
        }
    }
    let vms = Vec::from_iter(vms);
    Ok((!vms.is_empty()).then(|| {
        warning(
            format!(
                "the last writes of {} stopped VMs may be in no backup: {}",
                vms.len(),
                list(&vms)
            ),
            "The catalog was rebuilt after they stopped. Attach each one, which makes its backup \
             due. If it needs none, delete its snapshot `backup.VM.…`.",
        )
    }))
}
