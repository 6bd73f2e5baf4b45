//! Who is busy, and where a VM's requests wait. The hosts are asked at each call, and nothing is kept.

mod ranking;
mod verdict;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use baton_api::{self as api, NodeSpeed, Top, TopBy, TopOf, TopQuery, VmWaits};
use baton_proto::admin::{Command, Done};
use baton_proto::peer::Space;
use baton_proto::usage::{DiskWaits, Grouping};
use baton_proto::{HostId, Identity, Party, Role, ShardId};
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::catalog::rows::{Attachment, Migration, Node};
use crate::failure::{Failure, Result};
use crate::hosts::Hosts;
use crate::members::{Fleet, Links, PausedGuests};
use crate::nodes::drives::Drives;
use crate::part::part;

/// So that a hung host can't keep the answer for over a second.
const PATIENCE: Duration = Duration::from_millis(700);
const ROWS: usize = 100;
const ROWS_MAX: usize = 1000;

part! {
    pub struct Usage {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        hosts: Arc<Hosts>,
        drives: Arc<Drives>,
        paused_guests: Arc<PausedGuests>,
    }
}

impl Usage {
    pub async fn top(&self, query: TopQuery) -> Result<Top> {
        let (of, by) = (query.of.unwrap_or(TopOf::Volumes), query.by.unwrap_or(TopBy::Iops));
        let limit @ 1..=ROWS_MAX = query.limit.unwrap_or(ROWS) else {
            return Err(Failure::Malformed(format!("the limit must be 1 to {ROWS_MAX}")));
        };
        let mut top = Top::default();
        let (grouping, rows) = match of {
            TopOf::Volumes => (Grouping::Volume, &mut top.volumes),
            TopOf::Vms => (Grouping::Vm, &mut top.vms),
            TopOf::Hosts => (Grouping::Host, &mut top.hosts),
            TopOf::Nodes => (Grouping::Node, &mut top.nodes),
        };
        let roster = self.fleet.roster();
        let mut hosts = Vec::from_iter(roster.hosts.values());
        hosts.retain(|name| !roster.revoked.contains(&Identity::new(Role::Host, *name)));
        hosts.sort();
        let mut asked = Vec::new();
        for host in &hosts {
            let party = Party::Host(HostId::named(host));
            let answer = self.links.command(party, Command::Usage(grouping));
            asked.push(tokio::time::timeout(PATIENCE, answer));
        }
        let mut answers = Vec::new();
        for (answer, host) in join_all(asked).await.into_iter().zip(hosts) {
            match answer {
                Ok(Some(Ok(Done::Usage(usage)))) => answers.push((host.as_str(), usage)),
                _ => top.silent_hosts.push(host.clone()),
            }
        }
        *rows = match of {
            TopOf::Nodes => {
                let speed = |it: &Node| (it.id(), self.speed(it, it.running_shards()));
                ranking::of_nodes(answers, roster.nodes_in_use().map(speed))
            }
            _ => ranking::of_hosts(answers),
        };
        ranking::keep_first(rows, by, limit);
        Ok(top)
    }

    pub async fn waits(&self, name: &str) -> Result<VmWaits> {
        let attachment: Attachment = self.catalog.known("attachment", name).await?;
        let mut hosts = BTreeSet::from([attachment.host]);
        if let Some(id) = &attachment.migration {
            hosts.extend(self.catalog.get::<Migration>(id).await?.map(|it| it.to));
        }
        let (mut disks, mut failure) = (Vec::new(), None);
        let paused = self.paused_guests.all();
        for host in hosts {
            let is_paused = paused.get(&HostId::named(&host)).is_some_and(|it| it.contains(name));
            let command = Command::Waits { attachment: name.to_owned() };
            match self.hosts.command(HostId::named(&host), command).await {
                Ok(Done::Waits(waits)) => {
                    disks.extend(waits.into_iter().map(|it| self.show(&host, it, is_paused)));
                }
                other => failure = other.err(),
            }
        }
        if self.paused_guests.superseded().contains(name) {
            for disk in &mut disks {
                disk.waits_for = api::WaitsFor::Host;
                disk.explanation = Failure::ServedElsewhere(name.to_owned()).to_string();
            }
        }
        match failure {
            Some(failure) if disks.is_empty() => Err(failure),
            _ => Ok(VmWaits { attachment: attachment.name, disks }),
        }
    }

    fn show(&self, host: &str, disk: DiskWaits, is_paused: bool) -> api::DiskWaits {
        let roster = self.fleet.roster();
        let speed = |&shard: &ShardId| match roster.nodes.get(&shard.node) {
            Some(node) => self.speed(node, [shard].into_iter()),
            None => NodeSpeed { node: roster.node_name(shard), ..NodeSpeed::default() },
        };
        let replicas: Vec<_> = disk.shards.iter().map(speed).collect();
        let space = |shard| Some(self.fleet.sighting(shard)?.report.health.space);
        let full = disk.shards.iter().filter(|&&it| space(it) == Some(Space::Exhausted));
        let full = Vec::from_iter(full.map(|&shard| roster.node_name(shard)));
        let (waits_for, explanation) = match is_paused {
            true => verdict::of_paused(host, &full),
            false => verdict::judge(host, &disk, &replicas, &full),
        };
        api::DiskWaits {
            volume: disk.volume,
            host: host.to_owned(),
            traffic: ranking::traffic(disk.figures),
            mean_us: disk.mean_us.unwrap_or(0).into(),
            waits_for,
            explanation,
            replicas,
        }
    }

    /// By the worst of these shards of the node.
    fn speed(&self, node: &Node, shards: impl Iterator<Item = ShardId>) -> NodeSpeed {
        let mut speed = NodeSpeed { node: node.name.clone(), ..NodeSpeed::default() };
        let report = |shard| Some(self.fleet.sighting(shard).filter(|it| it.up)?.report);
        let Some(reports) = shards.map(report).collect::<Option<Vec<_>>>() else { return speed };
        let diagnoses = reports.iter().filter_map(|it| it.verdict.diagnosis());
        speed.up = true;
        speed.flush_us = reports.iter().map(|it| it.health.flush_us).max().unwrap_or(0).into();
        speed.sickness = diagnoses.max_by_key(|it| it.latency_us).map(|it| it.to_string());
        if let Some(drive) = self.drives.reported(node).into_iter().max_by_key(|it| it.latency_us) {
            (speed.slowest_drive, speed.drive_latency_us) = (Some(drive.path), drive.latency_us);
        }
        speed
    }
}
