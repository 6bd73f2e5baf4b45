//! What a controller needs to know of a held migration. The hold itself is in the volumes' logs, and the
//! two hosts' agents lift it without a controller.

use std::sync::Arc;
use std::time::Duration;

use baton_api::{MigrationState, Problem};
use baton_plan::handoff::Wish;
use baton_proto::admin::{Command, Done, Whereabouts};
use baton_proto::{HostId, Party, Version};
use futures_util::future::{join_all, try_join_all};

use crate::attachments::exports::{generations, volumes_of};
use crate::attachments::migrations::{Migrations, release_source};
use crate::catalog::Catalog;
use crate::catalog::rows::{Attachment, Exported, Migration};
use crate::failure::{Failure, Result};
use crate::members::{Links, Targets, Versions};
use crate::part::part;
use crate::problems::{NAMED_MAX, warning};

/// It leaves the call time to say what it waited for.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(3);
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(1);

/// What a source that has not let go has done since the offer.
#[derive(Clone, Copy, PartialEq)]
pub enum Unyielded {
    Idle,
    Written,
}

part! {
    pub struct MigrationHolds {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        versions: Arc<Versions>,
        migrations: Arc<Migrations>,
    }
}

impl MigrationHolds {
    /// What the source's hypervisor says now of the guest, which may have any of the disks. `None` if the
    /// source does not answer.
    pub async fn whereabouts(&self, migration: &Migration) -> Option<Whereabouts> {
        use Whereabouts::{Left, NoHypervisor, Stayed, Unknown};
        let source = Party::Host(HostId::named(&migration.from));
        let ask = async |generation| {
            let answer = self.links.command_if_alive(source, Command::Whereabouts { generation });
            match tokio::time::timeout(SOURCE_TIMEOUT, answer).await {
                Ok(Some(Ok(Done::Whereabouts(whereabouts)))) => Ok(whereabouts),
                _ => Err(()),
            }
        };
        let asked: Vec<_> = generations(&migration.disks).into_iter().map(ask).collect();
        let answers = try_join_all(asked).await.ok()?;
        [Stayed, Left, Unknown, NoHypervisor].into_iter().find(|it| answers.contains(it))
    }

    /// Refuses to infer a finish that could hand the disks to a stale guest. Nova ends the source's
    /// connections whenever the guest is inactive there, even if it went on there and then powered off.
    ///
    /// The answer is `None` if the source can write no more unnoticed. Otherwise it is only provisional,
    /// and [`fence_source`](Self::fence_source) must follow.
    pub async fn check_finish(&self, migration: &Migration) -> Result<Option<Unyielded>> {
        let source = self.unyielded(migration).await?;
        if source != Some(Unyielded::Written) {
            return Ok(source);
        }
        let (id, from) = (migration.id.clone(), migration.from.clone());
        match self.whereabouts(migration).await {
            Some(Whereabouts::Left) => Ok(source),
            Some(_) => Err(Failure::GuestStayed(id, from)),
            None if self.is_vacant(migration).await => Ok(source),
            None => Err(Failure::SourceSilent(id, from)),
        }
    }

    /// Whether the destination says that no guest has arrived, or that it has ended. That can be wrong
    /// about a guest that has lost its connection, so it may lead to an abort, and never to a finish.
    async fn is_vacant(&self, Migration { to, generation, .. }: &Migration) -> bool {
        if self.versions.in_force() < Version::VACANT_DESTINATIONS {
            return false;
        }
        let (to, generation) = (Party::Host(HostId::named(to)), *generation);
        let answer = self.links.command_if_alive(to, Command::CheckVacant { generation });
        tokio::time::timeout(DESTINATION_TIMEOUT, answer).await == Ok(Some(Ok(Done::Ok)))
    }

    /// Fences the source in every log while the destination is still held, and then checks again, since
    /// a write may have landed after the first check. Says how the migration must end.
    pub async fn fence_source(&self, migration: &Migration, checked: Unyielded) -> Result<Wish> {
        let volumes = volumes_of(&mut self.catalog.transaction(), &migration.disks).await?;
        release_source(&self.targets, migration, &volumes).await?;
        if self.unyielded(migration).await? != Some(Unyielded::Written) {
            return Ok(Wish::Finish);
        }
        match (self.whereabouts(migration).await, checked) {
            (Some(Whereabouts::Left), _) => Ok(Wish::Finish),
            (Some(Whereabouts::Stayed), _) | (_, Unyielded::Idle) => Ok(Wish::Abort),
            // It has just said that the guest has left, so an abort would most likely stop a good one.
            (Some(_), _) => Err(Failure::GuestStayed(migration.id.clone(), migration.from.clone())),
            (None, _) if self.is_vacant(migration).await => Ok(Wish::Abort),
            (None, _) => Err(Failure::SourceSilent(migration.id.clone(), migration.from.clone())),
        }
    }

    /// `None` if there is no hold, or the source has yielded, or the lead has decided.
    async fn unyielded(&self, migration: &Migration) -> Result<Option<Unyielded>> {
        if !migration.is_hold_logged.0 || migration.state != MigrationState::Open {
            return Ok(None);
        }
        let volumes = volumes_of(&mut self.catalog.transaction(), &migration.disks).await?;
        let described = try_join_all(volumes.iter().map(|it| self.targets.describe(it))).await?;
        let holds = described.iter().map(|it| it.description.state.ownership.hold());
        let holds: Vec<_> =
            holds.map(|it| it.filter(|it| it.offer == migration.generation)).collect();
        let is_held = holds[0].is_some_and(|hold| !hold.is_yielded(volumes[0].id));
        let will_be_held = described[0].description.state.ownership.highest < migration.generation;
        let is_written = holds.iter().flatten().any(|hold| hold.is_written);
        let source = if is_written { Unyielded::Written } else { Unyielded::Idle };
        Ok((is_held || will_be_held).then_some(source))
    }

    /// The holds that may be why requests wait on these hosts.
    pub async fn problems(&self, stalled: &[HostId]) -> Result<Vec<Problem>> {
        let (catalog, mut arrivals) = (&self.catalog, Vec::new());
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
        let shown = join_all(arrivals.into_iter().map(|it| self.migrations.glance_at(it))).await;
        let problem = |baton_api::Migration { id, attachment, from, to, held, .. }| {
            if !held {
                return warning(
                    format!(
                        "migration {id} has not switched, though {from} has let go. If {to} has block \
                         devices and has not watched its libvirt throughout, it holds the writes of {attachment}"
                    ),
                    format!(
                        "If no earlier guest has run on those devices: `baton migration switch {id}`. \
                         Otherwise `baton migration abort {id}`, and start the guest again on {from}."
                    ),
                );
            }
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
        let may_hold = |it: &baton_api::Migration| {
            it.hold_writes && it.state == MigrationState::Open && !it.unconfirmed
        };
        Ok(shown.into_iter().filter(may_hold).take(NAMED_MAX).map(problem).collect())
    }
}
