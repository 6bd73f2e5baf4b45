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

use crate::catalog::rows::{Attachment, Rebuilt};
use crate::catalog::{Catalog, Transaction};
use crate::failure::Result;
use crate::problems::{list, warning};

/// It stays among the last rebuild's notes until a schedule is set or deleted.
const SCHEDULES_IN_DOUBT: &str = "schedules of backups may be missing or out of date, since the \
    nodes had no copy of them when the catalog was rebuilt. Those that are left prune nothing";

/// Each goes on making backups. Its VM may since have been given a longer retention.
pub fn schedules(
    old: Vec<BackupSchedule>,
    contents: &Contents,
    notes: &mut Vec<String>,
) -> Vec<BackupSchedule> {
    let has_backups = contents.snapshots.taken.iter().any(|it| it.name.starts_with("backup."));
    if has_backups || !old.is_empty() {
        notes.push(SCHEDULES_IN_DOUBT.into());
    }
    old.into_iter().map(|it| BackupSchedule { keep: None, ..it }).collect()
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
        // but writes nothing, and takes no snapshot.
        let own = snapshots.get(&attachment.name);
        let owners = attached.iter().map(|id| &self.volumes[id].state.ownership.owner);
        if own.is_none() && !owners.flatten().any(|owner| owner.has_written()) {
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
            StandbyUpdate { backup, volumes: ids.iter().map(name).collect(), name: called.clone() }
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
    if report.notes.iter().any(|note| note == SCHEDULES_IN_DOUBT) {
        problems.push(warning(
            SCHEDULES_IN_DOUBT.into(),
            "Set each one again with `baton backup schedule`. If there were none, `baton backup \
             unschedule --all` ends this warning.",
        ));
    }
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

/// An operator is seeing to the schedules.
pub async fn end_doubt(transaction: &mut Transaction) -> Result<()> {
    if let Some(mut rebuilt) = transaction.get::<Rebuilt>("").await?
        && rebuilt.report.notes.extract_if(.., |note| note == SCHEDULES_IN_DOUBT).count() > 0
    {
        transaction.put(&rebuilt);
    }
    Ok(())
}
