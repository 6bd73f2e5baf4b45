//! A snapshot's read-only exports.
//!
//! Each has a generation of its own, like an attachment. That is pinned in each volume's log, which
//! lets the one host read the one snapshot, and it names the export's socket.

use std::sync::Arc;
use std::time::Duration;

use baton_api::{self as api, Meant};
use baton_proto::admin::{Command, Done, ExportedSnapshot, ExportedVolume, Limits};
use baton_proto::{
    Generation, Grant, HostId, Label, Outcome, Party, Pin, Reader, Record, Since, State, admin,
};
use futures_util::future::{join, try_join_all};

use crate::catalog::rows::{Pinned, Snapshot, SnapshotExport, Volume, Work};
use crate::catalog::{Catalog, Transaction};
use crate::deletions::Deletions;
use crate::failure::{CONTENDED, Failure, Result, check_name};
use crate::hosts::Hosts;
use crate::intent::{Caller, Intent};
use crate::members::{Fleet, Links, Registrar, Targets};
use crate::numbers::Numbers;
use crate::part::part;
use crate::remnants::Remnants;
use crate::snapshots::holds::Holds;
use crate::snapshots::keepers::{Keepers, taken};

const UNEXPORT_TIMEOUT: Duration = Duration::from_secs(1);

part! {
    pub struct SnapshotExports {
        catalog: Catalog,
        links: Arc<Links>,
        targets: Arc<Targets>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        numbers: Arc<Numbers>,
        hosts: Arc<Hosts>,
        deletions: Arc<Deletions>,
        remnants: Arc<Remnants>,
        keepers: Arc<Keepers>,
        holds: Arc<Holds>,
    }
}

impl SnapshotExports {
    pub async fn open(
        &self,
        name: &str,
        new: &api::NewSnapshotExport,
    ) -> Result<api::SnapshotExport> {
        new.since.iter().chain([&new.host]).try_for_each(|name| check_name(name))?;
        let mut transaction = self.catalog.transaction();
        let mut snapshot = taken(&mut transaction, name).await?;
        let volumes = self.keepers.volumes_of(&snapshot).await?;
        let since = match &new.since {
            Some(since) => Some(taken(&mut transaction, since).await),
            None => None,
        };
        let is_like = |old: &SnapshotExport| {
            old.host == new.host && old.since.as_ref().map(|it| &it.0) == new.since.as_ref()
        };
        let index = match (snapshot.exports.iter().position(is_like), since) {
            // That name has passed to another snapshot.
            (Some(index), Some(Ok(since)))
                if snapshot.exports[index].since_id() != Some(since.id) =>
            {
                return Err(Failure::Exported { snapshot: snapshot.name, host: new.host.clone() });
            }
            (Some(index), _) => {
                // One from before a salvage is opened afresh, from the remnant.
                for volume in &volumes {
                    if snapshot.exports[index].remnant_of(volume.id).is_none()
                        && self.targets.is_dormant(volume).await
                    {
                        self.remove(&mut transaction, &mut snapshot, index).await?;
                        return Err(CONTENDED);
                    }
                }
                index
            }
            (None, since) => {
                let plan = self.plan(&snapshot, &volumes, &new.host, since.transpose()?).await;
                if plan.is_err() {
                    // Either snapshot may just have been deleted, which has another answer.
                    transaction.commit().await?;
                }
                let export = plan?;
                Caller::check_current()?;
                transaction.put(&Pinned { grant: export.grant(), snapshot: name.to_owned() });
                snapshot.exports.push(export);
                record(&mut transaction, &snapshot).await?;
                snapshot.exports.len() - 1
            }
        };
        self.serve(&mut transaction, &mut snapshot, index, &volumes).await?;
        Ok(shown(&snapshot, &snapshot.exports[index]))
    }

    /// Needs no answer from the host: once the pins have ended, it can read nothing.
    pub async fn close(&self, name: &str, host: &str, intent: &Intent) -> Result<()> {
        let mut has_closed_any = false;
        loop {
            let mut transaction = self.catalog.transaction();
            let snapshot = transaction.get::<Snapshot>(name).await?;
            let Some(mut snapshot) = snapshot.filter(|it| !intent.began_on_other_than(it.id.0))
            else {
                return Ok(());
            };
            intent.check("snapshot", name, Meant::id(snapshot.id.0))?;
            let is_meant = |export: &SnapshotExport| {
                let named = intent.named().generation;
                export.host == host && named.is_none_or(|it| it == export.generation.0)
            };
            let Some(index) = snapshot.exports.iter().position(is_meant) else {
                return if has_closed_any {
                    Ok(())
                } else {
                    self.deletions.check_absence_is_sure().await
                };
            };
            has_closed_any = true;
            // The logs come first, so that a repeat finds the export until they all have this.
            let unpin = Record::Unpin(snapshot.exports[index].generation);
            let volumes = self.keepers.volumes_of(&snapshot).await?;
            let commit = |volume| self.deletions.commit(volume, unpin.clone());
            try_join_all(volumes.iter().map(commit).collect::<Vec<_>>()).await?;
            self.remove(&mut transaction, &mut snapshot, index).await?;
        }
    }

    /// The exports of snapshots that a host should have.
    pub async fn on(&self, host: HostId) -> Result<Vec<Pinned>> {
        Ok(self.catalog.all(&format!("{host}/")).await?)
    }

    /// Tells a host of an export again, and so where its volumes are now.
    pub async fn resend(&self, Pinned { grant, snapshot }: &Pinned) -> Result<()> {
        let mut transaction = self.catalog.transaction();
        let Some(mut snapshot) = transaction.get::<Snapshot>(snapshot).await? else {
            return Ok(());
        };
        let is_it = |it: &SnapshotExport| it.grant() == *grant && it.socket.is_some();
        let Some(index) = snapshot.exports.iter().position(is_it) else { return Ok(()) };
        let (export, volumes) =
            (&snapshot.exports[index], self.keepers.volumes_of(&snapshot).await?);
        let socket = Some(self.send(&snapshot, export, &volumes).await?);
        // The path changes with the host's config.
        if export.socket != socket {
            snapshot.exports[index].socket = socket;
            transaction.put(&snapshot);
            transaction.commit().await?;
        }
        Ok(())
    }

    /// Opens those that are recorded and have no socket yet.
    pub async fn finish(&self, mut transaction: Transaction, mut snapshot: Snapshot) -> Result<()> {
        let volumes = self.keepers.volumes_of(&snapshot).await?;
        while let Some(index) = snapshot.exports.iter().position(|it| it.socket.is_none()) {
            self.serve(&mut transaction, &mut snapshot, index, &volumes).await?;
        }
        Ok(())
    }

    async fn plan(
        &self,
        snapshot: &Snapshot,
        volumes: &[Volume],
        host: &str,
        since: Option<Snapshot>,
    ) -> Result<SnapshotExport> {
        self.hosts.check_up(self.registrar.known_host(host).await?)?;
        let keepers: Vec<_> = volumes.iter().map(|it| self.keepers.keeper(it, snapshot)).collect();
        let (states, remnants): (Vec<_>, Vec<_>) = try_join_all(keepers).await?.into_iter().unzip();
        let mut compared = Vec::new();
        for State { snapshots, .. } in &states {
            let index = snapshots.get_kept(snapshot.id).expect("its keeper has it").index;
            let earlier = since.as_ref().and_then(|since| snapshots.get(since.id));
            compared.push(earlier.map(|earlier| earlier.index < index));
        }
        // One from before a salvage is compared with nothing, and so all counts as changed.
        let is_ours =
            |id| volumes.iter().any(|it| it.id == id || it.lineage.0.replaces.contains(&id));
        if let Some(since) = &since
            && (compared.contains(&Some(false)) || !since.volume_ids().any(is_ours))
        {
            return Err(Failure::NotEarlier(since.name.clone(), snapshot.name.clone()));
        }
        Ok(SnapshotExport {
            host: host.to_owned(),
            generation: self.numbers.pin(&states).await?,
            since: since.map(|since| (since.name, since.id)),
            is_compared: compared.iter().map(Option::is_some).collect(),
            socket: None,
            remnants: Since(remnants.iter().flatten().map(|it| (it.id(), it.slot)).collect()),
        })
    }

    /// Pins the volumes and tells the host. An export whose pins are refused is removed.
    async fn serve(
        &self,
        transaction: &mut Transaction,
        snapshot: &mut Snapshot,
        index: usize,
        volumes: &[Volume],
    ) -> Result<()> {
        let export = &snapshot.exports[index];
        let pin = async |(volume, &is_compared): (&Volume, &bool)| {
            let Grant { generation, host } = export.grant();
            let since = export.since_id().filter(|_| is_compared);
            let pin = Pin { generation, snapshot: snapshot.id, since, reader: Reader::Host(host) };
            if let Some((remnant, _)) = export.remnant_of(volume.id) {
                return self
                    .remnants
                    .amend(remnant, Record::Pin(pin))
                    .await
                    .and(Ok(Outcome::Applied));
            }
            let outcome = self.targets.commit(volume, Record::Pin(pin)).await?;
            self.targets.label(volume, Label::Reader(generation, export.host.clone())).await?;
            Ok(outcome)
        };
        let pins: Vec<_> = volumes.iter().zip(&export.is_compared).map(pin).collect();
        let outcomes = try_join_all(pins).await?;
        if !outcomes.iter().all(|it| matches!(it, Outcome::Applied | Outcome::Repeated)) {
            self.remove(transaction, snapshot, index).await?;
            let is_full = outcomes.contains(&Outcome::TooMany);
            return Err(if is_full {
                Failure::TooManyPins(snapshot.name.clone())
            } else {
                CONTENDED
            });
        }
        let socket = Some(self.send(snapshot, export, volumes).await?);
        if export.socket != socket {
            snapshot.exports[index].socket = socket;
            record(transaction, snapshot).await?;
        }
        Ok(())
    }

    /// Returns the path of the export's socket.
    async fn send(
        &self,
        snapshot: &Snapshot,
        export: &SnapshotExport,
        volumes: &[Volume],
    ) -> Result<String> {
        let roster = self.fleet.roster();
        let volumes = snapshot.disks.iter().zip(volumes).map(|(disk, volume)| {
            let (id, shards) = match export.remnant_of(disk.id) {
                Some((remnant, slot)) => (slot, vec![remnant.shard]),
                None => (disk.id, self.targets.shards(volume)),
            };
            ExportedVolume {
                id,
                name: disk.volume.clone(),
                size_blocks: disk.size_blocks,
                overhang: disk.overhang,
                shards,
                limits: Limits::default(),
                limits_version: 0,
                salvages: roster.salvages.get(&id).copied().unwrap_or(0),
                vhost_user: Default::default(),
            }
        });
        let (volumes, since) = (volumes.collect(), export.since.clone().map(|(name, _)| name));
        self.tell(&snapshot.name, export.grant(), volumes, since).await
    }

    /// Has the grant's host serve these read-only, and returns the path of the socket.
    pub async fn tell(
        &self,
        name: &str,
        grant: Grant,
        volumes: Vec<ExportedVolume>,
        since: Option<String>,
    ) -> Result<String> {
        let export = admin::Export {
            attachment: name.to_owned(),
            grant,
            claimed: false,
            holds_writes: false,
            volumes,
            snapshot: Some(ExportedSnapshot { since }),
        };
        match self.hosts.command(grant.host, Command::Export(Box::new(export))).await? {
            Done::Exported { socket } => Ok(socket),
            _ => Err(Failure::Silent(self.hosts.host_name(grant.host))),
        }
    }

    async fn remove(
        &self,
        transaction: &mut Transaction,
        snapshot: &mut Snapshot,
        index: usize,
    ) -> Result<()> {
        let grant @ Grant { generation, host } = snapshot.exports.remove(index).grant();
        let Generation(number) = generation;
        transaction.delete(&Pinned { grant, snapshot: snapshot.name.clone() });
        let volumes = snapshot.volume_ids().collect();
        Holds::end(transaction, number, Record::Unpin(generation), volumes).await?;
        record(transaction, snapshot).await?;
        // A host that misses this is reconciled when it is back.
        let close =
            self.links.command_if_alive(Party::Host(host), Command::Unexport { generation });
        let close = tokio::time::timeout(UNEXPORT_TIMEOUT, close);
        drop(join(close, self.holds.try_to_release(number)).await);
        Ok(())
    }
}

/// Leaves work for the reconciler for as long as any export has yet to be opened.
async fn record(transaction: &mut Transaction, snapshot: &Snapshot) -> Result<()> {
    let work = Work::Snapshot.on(&snapshot.name);
    match snapshot.exports.iter().any(|export| export.socket.is_none()) {
        true => transaction.put(&work),
        false => transaction.delete(&work),
    }
    transaction.put(snapshot);
    Ok(transaction.commit().await?)
}

pub fn shown(snapshot: &Snapshot, export: &SnapshotExport) -> api::SnapshotExport {
    let uri = |volume: &String| Some((volume.clone(), api::uri(volume, export.socket.as_ref()?)));
    api::SnapshotExport {
        host: export.host.clone(),
        generation: export.generation.0,
        since: export.since.clone().map(|(name, _)| name),
        exports: snapshot.disks.iter().filter_map(|disk| uri(&disk.volume)).collect(),
    }
}
