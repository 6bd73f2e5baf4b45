//! The snapshots that a standby's record no longer names, and that a command was too short-lived to delete.

use std::collections::BTreeMap;

use baton_api::{Client, STANDBY_PREFIX, Snapshot, Standby, StandbyState, is_standbys};

use super::create::discard;
use crate::error::Error;
use crate::remote::if_found;

/// Deletes those of one standby, or else of all. A record names an update before its snapshot is
/// taken, and never again once it has dropped it. So the records are read last, and anyone may do this.
pub async fn sweep(api: &Client, vm: Option<&str>) -> Result<(), Error> {
    let records = async || match vm {
        Some(vm) => if_found(api.standby(vm).await).map(Vec::from_iter),
        None => if_found(api.all::<Standby>().await).map(Option::unwrap_or_default),
    };
    let texts = match vm {
        Some(_) => records().await?.into_iter().flat_map(|it| it.volumes.into_keys()).collect(),
        None => vec![STANDBY_PREFIX.to_owned()],
    };
    let mut snapshots = BTreeMap::new();
    for text in texts {
        let found = api.matching::<Snapshot>(Some(text)).await?.into_iter();
        snapshots.extend(found.filter(|it| is_standbys(&it.name)).map(|it| (it.name.clone(), it)));
    }
    let mut records = records().await?;
    // One whose own snapshot is missing may be out of date, and another be the last whole backup.
    records.retain(|record| match record.applied.as_ref().or(record.applying.as_ref()) {
        Some(own) => record.state == StandbyState::Promoted || snapshots.contains_key(&own.name),
        None => true,
    });
    let owners = records.iter().flat_map(|it| it.volumes.values().map(move |id| (id, it)));
    let (owners, mut outcome) = (BTreeMap::from_iter(owners), Ok(()));
    for (name, snapshot) in snapshots {
        let owner = snapshot.disks.iter().find_map(|disk| owners.get(&disk.volume_id?).copied());
        if owner.is_some_and(|it| it.applied.iter().chain(&it.applying).all(|it| it.name != name)) {
            outcome = outcome.and(discard(api, Some(snapshot)).await);
        }
    }
    outcome
}
