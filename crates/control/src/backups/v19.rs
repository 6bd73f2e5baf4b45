//! What a rebuild makes of schedules and standbys that no node has, as in version 19.
//!
//! An old catalog's row may have been changed or deleted since. So it keeps the power to erase or
//! overwrite only what the volumes' logs show to be its own.

use std::collections::{BTreeMap, BTreeSet};

use baton_api::{
    BackupSchedule, Problem, STANDBY_PREFIX, Standby, StandbyState, StandbyUpdate, is_standbys,
};
use baton_plan::rebuild::{self as plan, Contents, ERA_BUMP};
use baton_proto::VolumeId;

use super::schedules::key;
use crate::catalog::rows::{Attachment, Rebuilt};
use crate::catalog::{Catalog, Row, Transaction};
use crate::failure::Result;
use crate::problems::{list, warning};

/// Two of the last rebuild's notes begin so. Each lists VMs, until their schedules are set or deleted.
const LOST: &str = "schedules of backups may be missing, since the nodes had no copy of them when the \
    catalog was rebuilt. These VMs had backups: ";
const STALE: &str = "schedules of backups may be missing their last changes, since they are from an \
    old catalog. These prune nothing: ";
/// A note that stays until the default schedule is set or deleted.
pub const UNVERIFIED: &str = "schedules of backups and standbys may be missing, since the nodes' \
    copies were signed under an authority that is no longer accepted";
const COMMA: &str = ", ";

/// Each goes on making backups. Its VM may since have been given a longer retention.
pub fn schedules(
    old: Vec<BackupSchedule>,
    contents: &Contents,
    notes: &mut Vec<String>,
) -> Vec<BackupSchedule> {
    let stale = BTreeSet::from_iter(old.iter().map(Row::key));
    let backed_up = contents.snapshots.taken.iter().filter_map(|it| vm_of(&it.name));
    let mut lost = BTreeSet::from_iter(backed_up.map(String::from));
    stale.iter().for_each(|vm| _ = lost.remove(&shortened(vm)));
    notes.extend(note(LOST, lost).into_iter().chain(note(STALE, stale)));
    old.into_iter().map(|it| BackupSchedule { keep: None, ..it }).collect()
}

/// Of a backup's snapshot.
fn vm_of(snapshot: &str) -> Option<&str> {
    snapshot.strip_prefix("backup.")?.rsplitn(3, '.').nth(2)
}

/// As its backups' snapshots have it.
fn shortened(vm: &str) -> String {
    vm_of(&baton_api::backup_snapshots(vm, "")[0]).unwrap_or(vm).into()
}

fn note(start: &str, vms: impl IntoIterator<Item = String>) -> Option<String> {
    let vms = Vec::from_iter(vms);
    (!vms.is_empty()).then(|| format!("{start}{}", vms.join(COMMA)))
}

fn listed(note: &str, start: &str) -> Option<Vec<String>> {
    Some(note.strip_prefix(start)?.split(COMMA).map(String::from).collect())
}

pub fn standbys(old: Vec<Standby>, contents: &Contents, notes: &mut Vec<String>) -> Vec<Standby> {
    let (traces, mut kept) = (Traces::new(contents), Vec::new());
    for old in old {
        match traces.bear_out(&old) {
            // No command that is under way has that revision.
            Some(new) => kept.push(Standby { revision: old.revision + ERA_BUMP, ..new }),
            None => notes.push(format!(
                "standby {} is forgotten, since it may have been promoted or deleted. Its volumes are \
                 left as they are",
                old.name
            )),
        }
    }
    kept
}

/// The attachments and the snapshots that standbys' updates have left, by volume.
struct Traces<'a> {
    volumes: &'a plan::Volumes,
    attachments: BTreeMap<VolumeId, &'a plan::Attachment>,
    snapshots: BTreeMap<VolumeId, Vec<&'a plan::Snapshot>>,
}

impl<'a> Traces<'a> {
    fn new(contents: &'a Contents) -> Self {
        let (mut attachments, mut snapshots) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for attachment in contents.attachments.iter().filter(|it| is_standbys(&it.name)) {
            attachments.extend(attachment.disks.iter().map(|disk| (disk.volume, attachment)));
        }
        for snapshot in contents.snapshots.taken.iter().filter(|it| is_standbys(&it.name)) {
            snapshot.disks.iter().for_each(|it| snapshots.entry(it.0).or_default().push(snapshot));
        }
        Self { volumes: &contents.volumes, attachments, snapshots }
    }

    /// The record as the logs show it, if they can tell.
    fn bear_out(&self, old: &Standby) -> Option<Standby> {
        let mut ids = BTreeSet::from_iter(old.volumes.values().copied().map(VolumeId));
        ids.retain(|id| self.volumes.get(id).is_some_and(|it| !it.state.labels.is_deleted));
        if ids.is_empty() {
            return None;
        } else if old.state == StandbyState::Promoted {
            return Some(old.clone());
        }
        let attachment = ids.iter().find_map(|id| self.attachments.get(id));
        let attached =
            Vec::from_iter(attachment.iter().flat_map(|it| &it.disks).map(|it| it.volume));
        ids.extend(&attached);
        let snapshots = ids.iter().filter_map(|id| self.snapshots.get(id)).flatten();
        let snapshots = BTreeMap::from_iter(snapshots.map(|&it| (&it.name, it)));
        if !ids.iter().all(|id| self.volumes[id].standing.is_sure()) {
            return None;
        }
        let Some(attachment) = attachment else {
            // A promotion ends by deleting the last update's snapshot. Which backup that had is unknown.
            let applied = old.applied.clone().filter(|_| snapshots.is_empty())?;
            let applied = Some(StandbyUpdate { backup: String::new(), ..applied });
            let state = StandbyState::Promoted;
            return Some(Standby { state, applied, applying: None, ..old.clone() });
        };
        // A promotion detaches the volumes. A follower that it has overtaken may attach them once more,
        // but then neither writes nor takes a snapshot. Those are numbered as generations are.
        let own = snapshots.get(&attachment.name);
        let is_before_own = |generation| own.is_some_and(|it| generation < it.id.0);
        let owners = attached.iter().map(|id| &self.volumes[id].state.ownership.owner);
        if !owners.flatten().any(|it| it.has_written() || is_before_own(it.grant.generation.0)) {
            return None;
        }
        if own.is_none() && snapshots.len() > 1 {
            return None;
        }
        let whole = own.or(snapshots.values().next());
        let kept = Vec::from_iter(whole.iter().flat_map(|it| &it.disks).map(|disk| disk.0));
        let name = |id: &VolumeId| self.volumes[id].name.clone();
        let update = |called: &String, ids: &[VolumeId]| {
            let known = old.applied.iter().chain(&old.applying).find(|it| it.name == *called);
            let backup = known.map(|it| it.backup.clone()).unwrap_or_default();
            StandbyUpdate {
                backup,
                volumes: ids.iter().map(name).collect(),
                name: called.clone(),
                settings: Default::default(),
            }
        };
        Some(Standby {
            volumes: attached.iter().chain(&kept).map(|id| (name(id), id.0)).collect(),
            applied: whole.map(|it| update(&it.name, &kept)),
            applying: own.is_none().then(|| update(&attachment.name, &attached)),
            ..old.clone()
        })
    }
}

/// What the last rebuild may have forgotten.
pub async fn problems(catalog: &Catalog) -> Result<Vec<Problem>> {
    let mut problems = Vec::new();
    let Some(Rebuilt { report, .. }) = catalog.get("").await? else { return Ok(problems) };
    let advice = [
        "Set each again with `baton backup schedule`. If a VM had none, `baton backup unschedule` takes \
         it off this list. Either one with `--all` ends the warning.",
        "Set each again with `baton backup schedule`, or end it with `baton backup unschedule`. `*` is \
         that of `--all`.",
    ];
    for (start, advice) in [LOST, STALE].into_iter().zip(advice) {
        let vms = report.notes.iter().find_map(|it| listed(it, start));
        problems.extend(vms.map(|vms| warning(format!("{start}{}", list(&vms)), advice)));
    }
    problems.extend(report.notes.iter().find(|it| *it == UNVERIFIED).map(|note| {
        let advice = "Set the schedules again. `baton backup schedule` or `unschedule` with `--all` \
                      ends the warning.";
        warning(note.clone(), advice)
    }));
    let mut strays = catalog.all::<Attachment>(STANDBY_PREFIX).await?;
    let standbys = catalog.all::<Standby>("").await?;
    let owned = BTreeSet::from_iter(standbys.iter().flat_map(|it| it.volumes.values()));
    strays
        .retain(|it| is_standbys(&it.name) && !it.disks.iter().any(|it| owned.contains(&it.id.0)));
    let strays = Vec::from_iter(strays.into_iter().map(|it| it.name));
    if !strays.is_empty() {
        problems.push(warning(
            format!(
                "{} standbys are forgotten, and follow no more: {}",
                strays.len(),
                list(&strays)
            ),
            "Delete each of these attachments. To use its volumes, revert them to their snapshot \
             `standby-…`. To follow again, delete that snapshot and the volumes.",
        ));
    }
    Ok(problems)
}

/// An operator has seen to this VM's schedule. The default is that of each VM that has none.
pub async fn end_doubt(transaction: &mut Transaction, vm: &str) -> Result<()> {
    let Some(mut rebuilt) = transaction.get::<Rebuilt>("").await? else { return Ok(()) };
    let short = shortened(vm);
    let rest = |old: &String| match (listed(old, LOST), listed(old, STALE)) {
        (Some(_), _) if vm == key(None) => None,
        (Some(lost), _) => note(LOST, lost.into_iter().filter(|it| *it != short)),
        (_, Some(stale)) => note(STALE, stale.into_iter().filter(|it| it != vm)),
        _ if vm == key(None) && old == UNVERIFIED => None,
        (None, None) => Some(old.clone()),
    };
    let notes = Vec::from_iter(rebuilt.report.notes.iter().filter_map(rest));
    if notes != rebuilt.report.notes {
        rebuilt.report.notes = notes;
        transaction.put(&rebuilt);
    }
    Ok(())
}
