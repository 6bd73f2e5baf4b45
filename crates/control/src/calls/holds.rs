//! What a controller needs to know of a held migration. The hold itself is in the volumes' logs, and the
//! two hosts' agents lift it without a controller.

use std::time::Duration;

use baton_api::Problem;
use baton_proto::admin::{Command, Done, Whereabouts};
use baton_proto::{HostId, Party};
use futures_util::future::{join_all, try_join_all};

use super::exports::volumes_of;
use super::status::{NAMED_MAX, warning};
use crate::catalog::rows::{Attachment, Exported, Migration};
use crate::controller::Controller;
use crate::failure::{Failure, Result};

/// An agent answers sooner, even if its hypervisor hangs.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);

/// What the source's hypervisor says now of the guest.
pub async fn whereabouts(controller: &Controller, migration: &Migration) -> Whereabouts {
    let command = Command::Whereabouts { generation: migration.disks[0].generation };
    let source = Party::Host(HostId::named(&migration.from));
    let answer = controller.links.command_if_alive(source, command);
    match tokio::time::timeout(SOURCE_TIMEOUT, answer).await {
        Ok(Some(Ok(Done::Whereabouts(whereabouts)))) => whereabouts,
        _ => Whereabouts::Unknown,
    }
}

/// Refuses to infer a finish that could hand the disks to a stale guest. Nova ends the source's
/// connections whenever the guest is inactive there, even if it went on there and then powered off.
pub async fn check_finish(controller: &Controller, migration: &Migration) -> Result<()> {
    if !migration.is_hold_logged.0
        || whereabouts(controller, migration).await != Whereabouts::Stayed
    {
        return Ok(());
    }
    let volumes = volumes_of(&mut controller.catalog.transaction(), &migration.disks).await?;
    let described = try_join_all(volumes.iter().map(|it| controller.targets.describe(it))).await?;
    let mut holds = described.iter().filter_map(|it| it.description.state.ownership.hold());
    match holds.any(|hold| hold.is_written) {
        true => Err(Failure::GuestStayed(migration.id.clone(), migration.from.clone())),
        false => Ok(()),
    }
}

/// The holds that may be why requests wait on these hosts.
pub async fn problems(controller: &Controller, stalled: &[HostId]) -> Result<Vec<Problem>> {
    let (catalog, mut arrivals) = (&controller.catalog, Vec::new());
    for host in stalled.iter().take(NAMED_MAX) {
        let exported = catalog.all::<Exported>(&format!("{host}/")).await?;
        let mut names: Vec<_> = exported.iter().map(|it| it.attachment.as_str()).collect();
        names.sort_unstable();
        names.dedup();
        let mut transaction = catalog.transaction();
        let attachments = transaction.get_each::<Attachment>(&names).await?;
        let ids: Vec<_> = attachments.into_iter().filter_map(|it| it?.migration).collect();
        let migrations = transaction.get_each::<Migration>(&ids).await?.into_iter().flatten();
        arrivals.extend(migrations.filter(|it| HostId::named(&it.to) == *host));
    }
    let shown = join_all(arrivals.into_iter().map(|it| controller.glance_at(it))).await;
    let problem = |baton_api::Migration { id, attachment, from, to, .. }| {
        warning(
            format!(
                "migration {id} holds the writes of {attachment} on {to}, until {from} lets go"
            ),
            format!(
                "If the guest has left {from} for good: `baton migration switch {id}`. If it has gone \
                 on there: `baton migration abort {id}`, and destroy its copy on {to}."
            ),
        )
    };
    Ok(shown.into_iter().filter(|it| it.held).take(NAMED_MAX).map(problem).collect())
}
