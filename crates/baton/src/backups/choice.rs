//! Which backup a standby applies next. It takes none without proof that it is the same VM's.

use baton_api::{Client, Standby};
use baton_backup::{BackupId, Doubt, History, Manifest, Position, Summary, Vm};
use jiff::Timestamp;

use super::newest;
use super::standby::backup_of;
use crate::error::Error;
use crate::remote::if_found;

pub struct Choice {
    pub id: BackupId,
    /// The one that it is known to be from.
    pub cluster: Option<String>,
    /// The backup that the standby is as of, if that can still be read.
    pub applied: Option<Manifest>,
}

/// `None` if the standby is up to date. `accepted` is the operator's word for a backup.
pub async fn choose(
    api: &Client,
    vm: &Vm,
    record: &Standby,
    accepted: Option<BackupId>,
) -> Result<Option<Choice>, Error> {
    let (mut history, applied_id) = (vm.history().await?, backup_of(&record.applied));
    let mut applied = None;
    if let Some(id) = applied_id {
        // Its hold keeps it, so that the differences can be found even if it is pruned.
        applied = vm.find_held(id, &record.id).await?;
        let summary = match &applied {
            Some(manifest) => manifest.summary(),
            None => from_labels(api, record, id).await?,
        };
        history = history.with(summary.or_from(record.cluster.0.clone()));
    }
    let is_passed = |id| applied_id.is_some_and(|applied| history.leads_to(id, applied));
    let id = match (accepted.filter(|&id| !is_passed(id)), applied_id) {
        (Some(id), _) => check_whole(vm.manifest(id).await?)?,
        (None, Some(id)) => history.next_after(id, Timestamp::now()).map_err(|it| stop(vm, it))?.id,
        (None, None) => first(vm, record, &history).await?,
    };
    if let Some(chosen) = history.get(id).filter(|_| ![accepted, applied_id].contains(&Some(id))) {
        vm.check_known(chosen).await?;
    }
    let later = history.backups().skip_while(|it| it.id != id);
    if later.into_iter().any(|it| !it.left_out.is_empty()) {
        eprintln!(
            "warning: {}'s backups after {id} have only some of its disks, and are not applied",
            vm.name()
        );
    }
    let cluster = history.cluster_of(id).cloned();
    Ok(Some(Choice { id, cluster, applied }).filter(|_| Some(id) != applied_id))
}

/// What the standby's volumes still tell of a backup that is gone.
async fn from_labels(api: &Client, record: &Standby, id: BackupId) -> Result<Summary, Error> {
    let Some(name) = record.applied.iter().flat_map(|it| &it.volumes).next() else {
        return Ok(Summary::bare(id));
    };
    let label = if_found(api.volume(name).await)?.and_then(|it| it.follows);
    let label = label.filter(|it| it.backup == id.to_string());
    let position = label.and_then(|it| Position::of_volume(&it, &record.name));
    Ok(position.map_or(Summary::bare(id), Summary::at))
}

/// For a standby that is as of no backup, or that a rebuild of the catalog has left unable to say which.
async fn first(vm: &Vm, record: &Standby, history: &History) -> Result<BackupId, Error> {
    let newest = newest(vm, history, "Follow one with `--accept ID`")?;
    let Some(Summary { id, cluster, .. }) = history.last_of_all_disks(newest.id) else {
        return Err(Error::Usage(format!(
            "each backup of {} has only some of its disks",
            vm.name()
        )));
    };
    if record.applied.is_some() {
        let held = vm.held_by(&record.id).await?;
        let mut followed = held.iter().map(|it| &it.cluster).chain([&record.cluster.0]);
        if cluster.is_none() || !followed.any(|it| it == cluster) {
            return Err(from_elsewhere(vm, *id));
        }
    }
    Ok(*id)
}

fn check_whole(Manifest { id, left_out, .. }: Manifest) -> Result<BackupId, Error> {
    match &left_out[..] {
        [] => Ok(id),
        names => Err(Error::Usage(format!("backup {id} lacks {}", names.join(", ")))),
    }
}

fn stop(vm: &Vm, doubt: Doubt) -> Error {
    match doubt {
        Doubt::Namesakes(other, _) => from_elsewhere(vm, other),
        Doubt::Misdated(..) => Error::Conflict(format!(
            "standby {} stays as it is, since {doubt}. Follow it once with `--accept ID` of the newer",
            vm.name()
        )),
    }
}

fn from_elsewhere(vm: &Vm, id: BackupId) -> Error {
    Error::Conflict(format!(
        "backup {id} may be from another cluster than standby {} has followed. If it is of the same VM, \
         follow it once with `--accept {id}`",
        vm.name()
    ))
}
