//! Read-only exports of a remnant, which need no other node than its own.

use std::sync::Arc;

use baton_api as api;
use baton_plan::salvage::{Filter, rank};
use baton_proto::admin::{Command, ExportedVolume, Limits};
use baton_proto::{Grant, HostId, Party, Pin, Reader, Record, SnapshotId, VolumeId};

use crate::catalog::Catalog;
use crate::catalog::rows::{Pinned, Volume};
use crate::copies::Copies;
use crate::failure::{Failure, Result};
use crate::hosts::Hosts;
use crate::members::Links;
use crate::numbers::Numbers;
use crate::part::part;
use crate::remnants::Remnants;
use crate::snapshots::exports::SnapshotExports;

part! {
    pub struct RemnantExports {
        catalog: Catalog,
        links: Arc<Links>,
        numbers: Arc<Numbers>,
        hosts: Arc<Hosts>,
        remnants: Arc<Remnants>,
        copies: Arc<Copies>,
        snapshot_exports: Arc<SnapshotExports>,
    }
}

impl RemnantExports {
    /// If no copy is named, only a remnant that stands for the volume will do: the one that it waits to
    /// be made from, or the best of one that has been replaced.
    pub async fn export(
        &self,
        name: &str,
        new: &api::NewRemnantExport,
    ) -> Result<api::RemnantExport> {
        let (volume, remnants) =
            (self.catalog.known::<Volume>("volume", name).await?, &self.remnants);
        let lineage = self.copies.lineage(&volume).await?;
        let mut filter = self.copies.filter(&lineage, &new.from)?;
        match volume.lineage.0.source.filter(|_| volume.founders.is_some()) {
            _ if !filter.is_open() => {}
            Some(it) => {
                let (volume, node) = (Some(it.volume), Some(it.shard.node));
                filter = Filter { volume, node, copy: Some(it.copy) };
            }
            None if volume.is_replaced() => filter.volume = Some(volume.id),
            None => return Err(Failure::NoRemnant(volume.name)),
        }
        let mut best = None;
        for of in lineage.iter().rev() {
            let admitted = remnants.of(of).await.into_iter().filter(|it| filter.admits(it.id()));
            best = admitted.max_by_key(|it| rank(&it.copy)).map(|it| (of, it)).or(best);
        }
        let (of, remnant) = best.ok_or(Failure::NoRemnant(volume.name))?;
        let host = self.hosts.ready(&new.host).await?;
        let snapshot = format!("{}{}/{}", prefix(volume.id), of.id, remnant.copy.id);
        let earlier = self.snapshot_exports.on(host).await?;
        let generation = match earlier.iter().find(|it| it.snapshot == snapshot) {
            Some(earlier) => earlier.grant.generation,
            None => self.numbers.pin(std::slice::from_ref(&remnant.state)).await?,
        };
        let (mut transaction, grant) = (self.catalog.transaction(), Grant { generation, host });
        transaction.put(&Pinned { grant, snapshot });
        transaction.commit().await?;
        let (snapshot, reader) = (SnapshotId::head_of(remnant.copy.id), Reader::Host(host));
        let pin = Pin { generation, snapshot, since: None, reader };
        remnants.amend(remnant.id(), Record::Pin(pin)).await?;
        let exported = ExportedVolume {
            id: remnant.slot,
            name: name.to_owned(),
            size_blocks: remnant.state.size_blocks,
            overhang: remnant.state.overhang,
            shards: vec![remnant.shard],
            limits: Limits::default(),
            limits_version: 0,
            salvages: 0,
            vhost_user: Default::default(),
        };
        let socket = self.snapshot_exports.tell(name, grant, vec![exported], None).await?;
        Ok(api::RemnantExport {
            export: api::uri(name, &socket),
            size_bytes: remnant.state.size_bytes(),
            from: self.copies.show_copy(of, &(remnant.shard, remnant.copy)),
        })
    }

    /// Needs no answer from the host or the node. The audit ends the pin.
    pub async fn unexport(&self, name: &str, host: &str) -> Result<()> {
        let Some(volume) = self.catalog.get::<Volume>(name).await? else { return Ok(()) };
        let (host, prefix) = (HostId::named(host), prefix(volume.id));
        let mut rows = self.snapshot_exports.on(host).await?;
        rows.retain(|row| row.snapshot.starts_with(&prefix));
        for row in rows {
            let mut transaction = self.catalog.transaction();
            transaction.delete(&row);
            transaction.commit().await?;
            let close = Command::Unexport { generation: row.grant.generation };
            self.links.command_if_alive(Party::Host(host), close).await;
        }
        Ok(())
    }
}

/// Begins what stands for a snapshot's name in the row of such an export. No name has a slash.
fn prefix(volume: VolumeId) -> String {
    format!("remnant/{volume}/")
}
