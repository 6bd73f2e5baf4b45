//! The backups that are owed after a rebuild of the catalog, from the volumes' [labels](super::labels).

use std::collections::{BTreeMap, BTreeSet};

use baton_api::{BackupSchedule, Problem, backup_snapshots};
use baton_plan::rebuild::{Contents, Volume};
use baton_proto::{Generation, LastVmLabel, VolumeId};

use super::job::Job;
use super::schedules::without_id;
use super::stopped::is_vm;
use crate::catalog::Catalog;
use crate::catalog::rows::{Snapshot, now_ms};
use crate::failure::Result;
use crate::problems::{list, warning};

/// The volumes that left a VM under one generation.
#[derive(Default)]
struct Leaving {
    volumes: BTreeSet<VolumeId>,
    is_owed: bool,
}

/// The VM that a volume last left. One that a salvage has made is the same VM's as the one that it replaces.
pub fn last_vm(volume: &Volume, contents: &Contents) -> Option<LastVmLabel> {
    let is_unused = volume.state.ownership.highest == Generation::default();
    let replaced = volume.state.labels.volume.lineage.0.replaces.iter().filter(|_| is_unused);
    let inherited = replaced.filter_map(|id| logged_vm(contents.volumes.get(id)?));
    logged_vm(volume).or_else(|| inherited.max_by_key(|it| it.generation))
}

/// A volume that a salvage has replaced is detached without its log, which goes on naming its owner.
fn logged_vm(volume: &Volume) -> Option<LastVmLabel> {
    let (labels, owner) = (&volume.state.labels, volume.state.ownership.owner.as_ref());
    let grant = owner.and_then(|it| labels.grant(it.grant.generation));
    let owner = grant.filter(|it| volume.is_salvaged && is_vm(&it.attachment)).map(|it| {
        LastVmLabel { name: it.attachment.clone(), generation: it.generation, is_owed: true }
    });
    owner.into_iter().chain(labels.last_vm().cloned()).max_by_key(|it| it.generation)
}

/// By VM, and then from the earliest.
fn leavings(contents: &Contents) -> BTreeMap<String, BTreeMap<Generation, Leaving>> {
    let attached = contents.attachments.iter().filter(|it| is_vm(&it.name));
    let attached = attached.flat_map(|it| &it.disks).map(|it| it.volume);
    let replaced =
        contents.volumes.values().flat_map(|it| &it.state.labels.volume.lineage.0.replaces);
    let taken = BTreeSet::from_iter(attached.chain(replaced.copied()));
    let mut left = Vec::new();
    for (&id, volume) in &contents.volumes {
        if let Some(label) = last_vm(volume, contents)
            && !(volume.state.labels.is_deleted || taken.contains(&id))
        {
            left.push((volume.state.labels.last_vm() != Some(&label), id, label));
        }
    }
    left.sort_by_key(|it| it.0);
    let mut vms = BTreeMap::<_, BTreeMap<_, Leaving>>::new();
    for (is_inferred, id, LastVmLabel { name, generation, is_owed }) in left {
        let leavings = vms.entry(name).or_default();
        // An owner's generation may be below the one at which its disks left.
        let next = leavings.range(generation..).next().filter(|_| is_inferred);
        let leaving = leavings.entry(next.map_or(generation, |it| *it.0)).or_default();
        leaving.volumes.insert(id);
        leaving.is_owed |= is_owed;
    }
    vms
}

/// A job for each VM that the default schedule covers, and that is attached or is owed a backup. Each has
/// the volumes of the VM's latest run. Those that left earlier may be a namesake's.
pub fn jobs(schedules: &[BackupSchedule], contents: &Contents) -> Vec<Job> {
    let is_default = |it: &&BackupSchedule| it.attachment.is_none() && it.every_s > 0;
    let Some(default) = schedules.iter().find(is_default) else { return Vec::new() };
    let new = |vm: &str| Job::new(vm, &without_id(default.clone()), now_ms());
    let with_debts = |job: Job, mut earlier: BTreeMap<_, Leaving>, began: Generation| {
        let own = earlier.split_off(&began).into_values().flat_map(|it| it.volumes);
        let owed = earlier.into_values().filter(|it| it.is_owed).map(|it| it.volumes);
        job.with_debts(own.collect(), owed.collect())
    };
    let (mut left, mut jobs) = (leavings(contents), Vec::new());
    for attachment in &contents.attachments {
        let (vm, disks) = (&attachment.name, &attachment.disks);
        let began = disks.iter().map(|disk| disk.generation).min().unwrap_or_default();
        let mut job = new(vm);
        job.set_volumes(disks.iter().map(|disk| disk.volume).collect());
        jobs.push(with_debts(job, left.remove(vm).unwrap_or_default(), began));
    }
    for (vm, leavings) in left.into_iter().filter(|(_, all)| all.values().any(|it| it.is_owed)) {
        let latest = leavings.keys().copied().max().unwrap_or_default();
        let mut job = with_debts(new(&vm), leavings, latest);
        job.stop();
        jobs.push(job);
    }
    let own = BTreeSet::from_iter(schedules.iter().filter_map(|it| it.attachment.as_ref()));
    jobs.retain(|it| is_vm(&it.attachment) && !own.contains(&it.attachment));
    jobs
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
