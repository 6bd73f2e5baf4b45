//! Which detached volumes are still a VM's.

use std::collections::{BTreeMap, BTreeSet};

use baton_api::is_scaffolding;
use baton_plan::aside;
use baton_proto::VolumeId;
use futures_util::future::try_join_all;

use super::job::Job;
use crate::catalog::rows::{Volume, VolumeName, is_nameless, name_before_deletion, now_ms};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;

/// A rebuild records the salvages that no log has within this long, if there are any.
const SUCCESSION_MS_MAX: u64 = 60 * 1000;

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

/// Whether the job waits for a salvage that a rebuild is about to record again.
pub async fn awaits_successor(catalog: &Catalog, job: &Job) -> Result<bool> {
    if job.is_newer_than(SUCCESSION_MS_MAX, now_ms()) {
        for &id in job.volumes() {
            let name = catalog.volume(id).await?.and_then(|it| it.lineage.0.former_name);
            if let Some(name) = name
                && catalog.get::<Volume>(&name).await?.is_none()
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The names that these volumes have, or had before they were deleted.
pub async fn names_of(catalog: &Catalog, ids: &[VolumeId]) -> Result<Vec<String>> {
    let keys = Vec::from_iter(ids.iter().map(ToString::to_string));
    let rows = catalog.transaction().get_each::<VolumeName>(&keys).await?;
    Ok(rows.iter().flatten().map(|it| name_before_deletion(&it.name).to_owned()).collect())
}
