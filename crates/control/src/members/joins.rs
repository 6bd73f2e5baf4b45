//! Messages that members send unasked: that they have joined, and their reports.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use baton_api::NodeMode;
use baton_proto::admin::{AdminMessage, Cause, Report};
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{Generation, HostId, Identity, Party, ShardId};
use futures_util::future::join;
use tokio::sync::{mpsc, watch};

use super::{Notice, Roster};
use crate::catalog::rows::{Host, Node, Shard, now_ms};
use crate::controller::{Controller, repeat};
use crate::failure::{Failure, Result, check_name};

/// What a shard said of itself when it connected.
struct Joined {
    identity: Identity,
    rack: String,
    shard_count: u16,
    retiring: u16,
    address: SocketAddr,
}

impl Controller {
    /// Returns when the connections' thread has ended.
    pub async fn hear_members(self: Arc<Self>, mut notices: mpsc::Receiver<Notice>) {
        let (mut joined, mut host_joins) = (HashMap::new(), HashMap::new());
        while let Some(notice) = notices.recv().await {
            match notice {
                Notice::Came(party) => self.welcome(party),
                Notice::Said(
                    Party::Shard(shard),
                    identity,
                    AdminMessage::NodeJoins { rack, shards, retiring, address },
                ) => {
                    joined.insert(
                        shard,
                        Arc::new(Joined { identity, rack, shard_count: shards, retiring, address }),
                    );
                }
                Notice::Said(Party::Shard(shard), _, AdminMessage::Report(report)) => {
                    if let Some(joined) = joined.get(&shard) {
                        self.hear_report(shard, joined, report.into());
                    }
                }
                Notice::Said(
                    Party::Host(host),
                    identity,
                    AdminMessage::HostJoins { generations },
                ) => {
                    let joins = host_joins.entry(host).or_insert_with(|| {
                        let (sender, joins) = watch::channel(Vec::new());
                        tokio::spawn(self.clone().follow_joins(host, identity, joins));
                        sender
                    });
                    joins.send_replace(generations);
                }
                Notice::Said(Party::Host(host), _, AdminMessage::Latencies(report)) => {
                    self.waits.note(host, report);
                }
                Notice::Said(Party::Shard(shard), _, AdminMessage::WantsWriteOff(wanted)) => {
                    self.write_offs.note(shard, wanted);
                }
                Notice::Said(_, member, _) => tracing::warn!(%member, "a message out of place"),
                Notice::Left(Party::Shard(shard)) => self.fleet.note_gone(shard),
                Notice::Left(_) => {}
            }
        }
    }

    /// Each second: notices the shards that have fallen silent, and saves what the others said.
    pub async fn digest_reports(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            self.fleet.note_silences();
            self.waits.digest();
            self.update_gauges();
            self.marks.save().await;
        }
    }

    fn welcome(&self, party: Party) {
        self.tell(party, &self.fleet.roster().news_since(&Roster::default()));
    }

    fn hear_report(self: &Arc<Self>, shard: ShardId, joined: &Arc<Joined>, report: Arc<Report>) {
        let known = self.fleet.roster();
        match report.mark {
            Some(mark) => self.marks.note(report.disk, mark),
            // A catalog that has lost the node has lost its marks too, and is no witness.
            None if report.replicas > 0 && !known.nodes.contains_key(&shard.node) => {}
            None => drop(tokio::spawn(self.clone().testify(shard, report.clone()))),
        }
        if report.takeovers.iter().any(|takeover| takeover.cause != Cause::Founded) {
            self.fleet.note_takeovers(&report.takeovers);
            tokio::spawn(self.clone().record_takeovers(shard, report.clone()));
        }
        if known
            .nodes
            .get(&shard.node)
            .is_some_and(|node| *node == joined.node(shard, &report, Some(node)))
        {
            return self.fleet.note_report(shard, report);
        }
        // If this fails, the next report tries again.
        let (this, joined) = (self.clone(), joined.clone());
        tokio::spawn(async move {
            match repeat(|| this.register_shard(shard, &joined, &report)).await {
                Ok(()) => {
                    this.fleet.note_join(&joined.identity, None);
                    this.fleet.note_report(shard, report);
                }
                Err(Failure::Catalog(_) | Failure::TimedOut) => {}
                Err(failure) => this.fleet.note_join(&joined.identity, Some(failure)),
            }
        });
    }

    /// Tells a shard that has just started how far its disk was last known to have flushed.
    async fn testify(self: Arc<Self>, shard: ShardId, report: Arc<Report>) {
        if let Ok(mark) = self.marks.highest(report.disk).await {
            let witness = AdminMessage::Witness { boot: report.boot, disk: report.disk, mark };
            self.links.tell(Party::Shard(shard), witness);
        }
    }

    async fn register_shard(&self, shard: ShardId, joined: &Joined, report: &Report) -> Result<()> {
        let identity = &joined.identity;
        check_name(&joined.rack)?;
        if let Some(other) = self.refresh_roster().await?.nodes.get(&shard.node)
            && other.name != identity.name
        {
            return Err(Failure::Collision(identity.clone(), other.name.clone()));
        }
        let mut transaction = self.catalog.transaction();
        let known = transaction.get::<Node>(&identity.name).await?;
        // The catalog has forgotten this node, and so its volumes. If it were let in, their ids
        // would be given out again, and their data shown to new owners.
        if known.is_none() && report.replicas > 0 {
            return Err(Failure::Stranger(identity.clone()));
        }
        let node = joined.node(shard, report, known.as_ref());
        if known.as_ref() != Some(&node) {
            transaction.put(&node);
            self.commit_roster(transaction).await?;
            tracing::info!(node = node.name, shard = shard.index, disk = %report.disk, "registered");
        }
        Ok(())
    }

    /// Acts only on a host's latest join, and rests in between, so that no host can keep the
    /// catalog busy by joining again and again.
    async fn follow_joins(
        self: Arc<Self>,
        host: HostId,
        identity: Identity,
        mut joins: watch::Receiver<Vec<Generation>>,
    ) {
        while joins.changed().await.is_ok() {
            let exports = joins.borrow_and_update().clone();
            self.admit_host(host, &identity, &exports).await;
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }

    async fn admit_host(&self, host: HostId, identity: &Identity, exports: &[Generation]) {
        while self.links.is_up(Party::Host(host)) {
            match repeat(|| self.register_host(host, identity, exports)).await {
                Ok(()) => {
                    self.fleet.note_join(identity, None);
                    // If these fail, the steward's rounds and the sweep come to them.
                    let reconcile = self.reconcile_exports(host, exports);
                    return drop(join(reconcile, self.resend_updates(host)).await);
                }
                Err(Failure::Catalog(_) | Failure::TimedOut) => {
                    tokio::time::sleep(REPORT_INTERVAL).await
                }
                Err(failure) => return self.fleet.note_join(identity, Some(failure)),
            }
        }
    }

    async fn register_host(
        &self,
        host: HostId,
        identity: &Identity,
        exports: &[Generation],
    ) -> Result<()> {
        match self.refresh_roster().await?.hosts.get(&host) {
            Some(name) if *name == identity.name => Ok(()),
            Some(other) => Err(Failure::Collision(identity.clone(), other.clone())),
            // The catalog knows none of its exports, and would close them all under running VMs.
            None if !exports.is_empty() => Err(Failure::Stranger(identity.clone())),
            None => {
                let mut transaction = self.catalog.transaction();
                // This read makes the commit conditional. Without it, a late copy of the commit
                // could put back an old version of the roster.
                transaction.get::<Host>(&identity.name).await?;
                transaction.put(&Host { name: identity.name.clone() });
                self.commit_roster(transaction).await.map(drop)
            }
        }
    }
}

impl Joined {
    /// The node's row, brought up to date with this shard.
    fn node(&self, shard: ShardId, report: &Report, known: Option<&Node>) -> Node {
        let mut node = Node {
            name: self.identity.name.clone(),
            rack: self.rack.clone(),
            shard_count: self.shard_count,
            retiring: self.retiring,
            joined_ms: known.map_or_else(now_ms, |node| node.joined_ms),
            mode: known.map_or(NodeMode::Active, |node| node.mode),
            shards: known.map(|node| node.shards.clone()).unwrap_or_default(),
            needed_by: known.map(|node| node.needed_by.clone()).unwrap_or_default(),
        };
        node.shards.insert(shard.index, Shard { address: self.address, disk: report.disk });
        node
    }
}
