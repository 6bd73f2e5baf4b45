//! The snapshots that a VM's backups to one repository take for themselves.

use std::time::Duration;

use baton_api::{BackupJob, BackupPlace, Client, Meant, NewSnapshot, Snapshot, backup_snapshots};
use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;

use super::create::discard;
use super::membership::Members;
use crate::error::Error;
use crate::remote::if_found;

/// A snapshot can't be deleted while one of its volumes is unavailable, as one that a salvage has
/// replaced may be for good. After this long it is left to the next backup.
const DELETION_TIMEOUT: Duration = Duration::from_secs(5);
/// For a call that is unlikely to do anything.
const BRIEFLY: Duration = Duration::from_secs(1);

async fn take_of(api: &Client, name: &str, members: &Members) -> Result<Snapshot, Error> {
    let (volumes, apart) = (members.names.clone(), !members.detached.is_empty());
    let snapshot =
        api.take(&NewSnapshot { name: name.into(), volumes, creator: None, apart }).await?;
    for (volume, &revision) in &members.detached {
        if if_found(api.volume(volume).await)?.is_none_or(|it| it.revision != revision) {
            discard(api, Some(snapshot)).await?;
            return Err(Error::Conflict(format!("{volume} has changed meanwhile")));
        }
    }
    Ok(snapshot)
}

/// Takes one whose instant is later than this call. Returns it, and the earlier ones that are left.
pub async fn take(
    api: &Client,
    names: &[String],
    base: Option<&Snapshot>,
    volumes: &Members,
) -> Result<(Snapshot, Vec<Snapshot>), Error> {
    let found = try_join_all(names.iter().map(async |it| if_found(api.snapshot(it).await))).await?;
    let mut earlier = Vec::from_iter(found.into_iter().flatten());
    let mut spare =
        Vec::from_iter(names.iter().filter(|name| base.is_none_or(|it| it.name != **name)));
    spare.sort_by_key(|name| earlier.iter().any(|it| it.name == **name && is_out_of_reach(it)));
    let mut spare = spare.into_iter().peekable();
    let name = loop {
        let name = spare.next().expect("the last one ends the loop");
        let free = free(api, name, earlier.iter().find(|it| it.name == *name).cloned(), volumes);
        if spare.peek().is_none() {
            break free.await.map(|()| name)?;
        }
        match timeout(DELETION_TIMEOUT, free).await {
            Ok(Ok(())) => break name,
            Ok(Err(error)) if !error.is_unanswered() => return Err(error),
            _ => {}
        }
    };
    earlier.retain(|it| it.name != *name);
    Ok((take_of(api, name, volumes).await?, earlier))
}

/// No call shows a snapshot that a controller has left half taken, but taking one of that name would
/// complete it. So a name that seems free is freed all the same.
async fn free(
    api: &Client,
    name: &str,
    mut found: Option<Snapshot>,
    volumes: &Members,
) -> Result<(), Error> {
    // No snapshot has this id, so a late copy of the call can't delete the one that is taken next.
    let probe = api.meaning(Meant::id(0));
    if found.is_none() && !matches!(timeout(BRIEFLY, probe.delete_snapshot(name)).await, Ok(Ok(())))
    {
        // One is half taken. Or the catalog is rebuilt, and confirms no absence while a volume is in doubt.
        found = Some(take_of(api, name, volumes).await?);
    }
    discard(api, found).await
}

/// What fails is left to the next backup.
pub async fn tidy(api: &Client, needless: Vec<Snapshot>) {
    let one = async |it: Snapshot| match is_out_of_reach(&it) {
        false => drop(discard(api, Some(it)).await),
        true => drop(timeout(BRIEFLY, discard(api, Some(it))).await),
    };
    join_all(needless.into_iter().map(one)).await;
}

fn is_out_of_reach(snapshot: &Snapshot) -> bool {
    snapshot.held_bytes().is_none()
}

/// A VM that this cluster has backed up to that repository, if it can tell of one.
pub async fn backed_up_to(api: &Client, repository: &str) -> Result<Option<String>, Error> {
    let mut places = if_found(api.all::<BackupPlace>().await)?.into_iter().flatten();
    if let Some(place) = places.find(|it| it.repository == repository) {
        return Ok(Some(place.vm));
    }
    // Version 19 noted none.
    for Snapshot { name, .. } in api.matching::<Snapshot>(Some("backup.".into())).await? {
        let vm = name.strip_prefix("backup.").and_then(|it| it.rsplitn(3, '.').last());
        if let Some(vm) = vm.filter(|vm| backup_snapshots(vm, repository).contains(&name)) {
            return Ok(Some(vm.into()));
        }
    }
    let mut jobs = if_found(api.all::<BackupJob>().await)?.into_iter().flatten();
    Ok(jobs.find(|it| it.repository == repository && it.last.is_some()).map(|it| it.attachment))
}
