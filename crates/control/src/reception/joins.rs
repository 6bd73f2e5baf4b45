//! Admitting nodes and hosts to the catalog. Each machine has a task of its own.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_api::NodeMode;
use baton_proto::admin::Report;
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{DiskId, Generation, HostId, Identity, NodeId, Party, Serial, ShardId, Since};
use futures_util::future::join;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::attachments::exports::Exports;
use crate::catalog::rows::{Host, Node, Shard, now_ms};
use crate::catalog::{Catalog, CatalogError};
use crate::failure::{Failure, Result, check_name};
use crate::keys::Keys;
use crate::members::{Fleet, Links, Registrar, Roster};
use crate::part::part;
use crate::repeat::repeat;

/// A node's shards start together, and are given this long to be admitted in one transaction.
const GATHERING_TIME: Duration = Duration::from_millis(50);
const REPORTS_WAITING_MAX: usize = 1024;

type Reported = (ShardId, Arc<Report>);

part! {
    pub struct Admissions {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        registrar: Arc<Registrar>,
        keys: Arc<Keys>,
        exports: Arc<Exports>,
    }
}

/// What a node said of itself when it connected.
pub struct NodeJoins {
    pub identity: Identity,
    pub rack: String,
    pub zone: Option<String>,
    pub shards: u16,
    pub retiring: u16,
    pub address: SocketAddr,
}

/// A shard's reports count only once the node's row agrees with them, and a confirmed roster has the
/// node. So no volume is placed on one that a rebuild of the catalog could overlook.
pub struct NodeAdmission {
    applicant: Arc<Applicant>,
    waiting: mpsc::Sender<Reported>,
}

struct Applicant {
    admissions: Arc<Admissions>,
    joins: NodeJoins,
}

impl NodeAdmission {
    /// Its task ends when it is dropped.
    pub fn begin(admissions: Arc<Admissions>, joins: NodeJoins) -> Self {
        let (waiting, reports) = mpsc::channel(REPORTS_WAITING_MAX);
        let applicant = Arc::new(Applicant { admissions, joins });
        tokio::spawn(applicant.clone().admit(reports));
        Self { applicant, waiting }
    }

    pub fn zone(&self) -> Option<&str> {
        self.applicant.joins.zone.as_deref()
    }

    pub fn handle_report(&self, shard: ShardId, report: Arc<Report>) {
        let Applicant { admissions, joins } = &*self.applicant;
        let roster = admissions.fleet.roster();
        let known = roster.nodes.get(&shard.node).filter(|_| roster.is_confirmed(shard.node));
        if known.is_some_and(|node| joins.agrees(&roster, node, shard, &report)) {
            self.applicant.accept((shard, report));
        } else {
            // A rebuild that expels a voter needs the survivor's word, and no node is admitted before it.
            if !report.awaited_voters.0.is_empty()
                && matches!(admissions.catalog.guard().check(), Err(CatalogError::Old(_)))
            {
                self.applicant.accept((shard, report.clone()));
            }
            // If it is dropped, or its admission fails, the next report tries again.
            drop(self.waiting.try_send((shard, report)));
        }
    }
}

impl Applicant {
    async fn admit(self: Arc<Self>, mut waiting: mpsc::Receiver<Reported>) {
        let (fleet, identity) = (&self.admissions.fleet, &self.joins.identity);
        while let Some(first) = waiting.recv().await {
            sleep(GATHERING_TIME).await;
            let others = std::iter::from_fn(|| waiting.try_recv().ok());
            let reports: Vec<_> = [first].into_iter().chain(others).collect();
            let registered = repeat(|| self.register(&reports)).await;
            match registered {
                // The node has left meanwhile.
                _ if waiting.is_closed() => return,
                Ok(()) => {
                    fleet.note_join(identity, None);
                    reports.into_iter().for_each(|report| self.accept(report));
                }
                Err(Failure::Catalog(_) | Failure::TimedOut) => {}
                Err(failure) => fleet.note_join(identity, Some(failure)),
            }
        }
    }

    async fn register(&self, reports: &[Reported]) -> Result<()> {
        let (Admissions { registrar, catalog, .. }, joins) = (&*self.admissions, &self.joins);
        let identity = &joins.identity;
        check_name(&joins.rack)?;
        joins.zone.as_deref().map_or(Ok(()), check_name)?;
        let roster = registrar.refresh().await?;
        if let Some(other) = roster.nodes.get(&NodeId::named(&identity.name))
            && other.name != identity.name
        {
            return Err(Failure::Collision(identity.clone(), other.name.clone()));
        }
        registrar.promote(identity).await?;
        let mut transaction = catalog.transaction();
        let known = transaction.get::<Node>(&identity.name).await?;
        // The catalog has forgotten this node, and so its volumes. If it were let in, their ids
        // would be given out again, and their data shown to new owners.
        if known.is_none() && reports.iter().any(|(_, report)| report.replicas > 0) {
            return Err(Failure::Stranger(identity.clone()));
        }
        if known.is_none() {
            self.admissions.keys.issuer.enrol(identity).await?;
        }
        let mut node = joins.row(&roster, known.as_ref(), reports);
        if let Some(expelled) = known.as_ref().filter(|it| it.mode == NodeMode::Removed) {
            let is_empty = |(_, report): &Reported| {
                report.replicas == 0 && expelled.shards.values().all(|it| it.disk != report.disk)
            };
            if !reports.iter().all(is_empty)
                || registrar.promote_in(&mut transaction, identity).await?.is_none()
            {
                return Err(Failure::Expelled(node.name));
            }
            (node.mode, node.has_lost_disk) = (NodeMode::Active, expelled.has_lost_disk);
        }
        if known.as_ref() != Some(&node) {
            transaction.put(&node);
            registrar.commit(transaction).await?;
            for (shard, report) in reports {
                tracing::info!(node = node.name, shard = shard.index, disk = %report.disk, "registered");
            }
        }
        if !self.admissions.fleet.roster().is_confirmed(node.id()) {
            registrar.confirm().await.map_err(|_| Failure::Unadmitted(node.name))?;
        }
        Ok(())
    }

    fn accept(&self, (shard, report): Reported) {
        self.admissions.links.share_report(shard, &report);
        self.admissions.fleet.note_report(shard, report);
    }
}

impl NodeJoins {
    fn agrees(&self, roster: &Roster, node: &Node, shard: ShardId, report: &Report) -> bool {
        (&node.name, &node.rack, node.address) == (&self.identity.name, &self.rack, self.address)
            && node.zone.0 == roster.zone_for(Some(node), self.zone.as_deref())
            && (node.shard_count, node.retiring) == (self.shards, self.retiring)
            && node.shards.get(&shard.index).is_some_and(|known| known.disk == report.disk)
    }

    /// The node's row, brought up to date.
    fn row(&self, roster: &Roster, known: Option<&Node>, reports: &[Reported]) -> Node {
        let mut shards = known.map(|node| node.shards.clone()).unwrap_or_default();
        let is_replaced = |(shard, report): &Reported| {
            let disk = shards.get(&shard.index).map(|it| it.disk).unwrap_or_default();
            disk != DiskId::default() && disk != report.disk
        };
        let has_lost_disk =
            known.is_some_and(|it| it.has_lost_disk.0) || reports.iter().any(is_replaced);
        let mut former_disks = known.map(|it| it.former_disks.0.clone()).unwrap_or_default();
        if let Some(address) = known.map(|it| it.address.ip()) {
            let is_former = |index| {
                address != self.address.ip()
                    || reports.iter().any(|it| it.0.index == index && is_replaced(it))
            };
            let former = shards.iter().filter(|(index, _)| is_former(**index));
            former_disks.extend(former.map(|(_, it)| (address, it.disk)));
        }
        former_disks.retain(|(_, disk)| reports.iter().all(|(_, it)| it.disk != *disk));
        shards.extend(reports.iter().map(|(shard, it)| (shard.index, Shard { disk: it.disk })));
        Node {
            name: self.identity.name.clone(),
            rack: self.rack.clone(),
            zone: Since(roster.zone_for(known, self.zone.as_deref())),
            address: self.address,
            shard_count: self.shards,
            retiring: self.retiring,
            joined_ms: known.map_or_else(now_ms, |node| node.joined_ms),
            mode: known.map_or(NodeMode::Active, |node| node.mode),
            shards,
            has_lost_disk: Since(has_lost_disk),
            window_ends_ms: Since(known.map_or(0, |node| node.window_ends_ms.0)),
            former_disks: Since(former_disks),
            was_drained: known.is_some_and(|node| node.was_drained),
            needed_by: known.map(|node| node.needed_by.clone()).unwrap_or_default(),
        }
    }
}

/// Acts only on a host's latest join, and rests in between, so that no host can keep the catalog
/// busy by joining again and again.
pub struct HostAdmission {
    admissions: Arc<Admissions>,
    host: HostId,
    identity: Identity,
    /// Shared by all hosts.
    turns: Arc<Semaphore>,
}

impl HostAdmission {
    /// Returns where to send the exports that the host names each time that it joins, and whether
    /// they may be old.
    pub fn begin(
        admissions: Arc<Admissions>,
        host: HostId,
        identity: Identity,
        turns: Arc<Semaphore>,
    ) -> watch::Sender<(Vec<Generation>, bool)> {
        let (sender, mut joins) = watch::channel((Vec::new(), false));
        let admission = Self { admissions, host, identity, turns };
        tokio::spawn(async move {
            let is_known = || admission.admissions.fleet.roster().hosts.contains_key(&host);
            let mut was_known = false;
            loop {
                match timeout(REPORT_INTERVAL, joins.changed()).await {
                    Ok(Ok(())) => {}
                    Ok(Err(_)) => return,
                    // A catalog that has been replaced may have forgotten it.
                    Err(_) if was_known && !is_known() => {}
                    Err(_) => continue,
                }
                let (exports, may_be_old) = joins.borrow_and_update().clone();
                // Boxed, since the task spends its life waiting and should be small.
                Box::pin(admission.admit(&exports, may_be_old)).await;
                was_known |= is_known();
                sleep(REPORT_INTERVAL).await;
            }
        });
        sender
    }

    async fn admit(&self, exports: &[Generation], may_be_old: bool) {
        let Self { admissions, host, identity, turns } = self;
        while admissions.links.is_up(Party::Host(*host)) {
            admissions.catalog.opened().await;
            match repeat(|| self.register(exports)).await {
                Ok(()) => {
                    admissions.fleet.note_join(identity, None);
                    let _turn = turns.acquire().await;
                    // If these fail, the audit and the reconciler come to them.
                    let reconcile = admissions.exports.reconcile(*host, exports);
                    return drop(
                        join(reconcile, admissions.exports.resend_updates(*host, may_be_old)).await,
                    );
                }
                Err(Failure::Catalog(_) | Failure::TimedOut | Failure::Unconfirmed) => {
                    sleep(REPORT_INTERVAL).await
                }
                // A node may yet show that it is the catalog which is at fault.
                Err(failure @ Failure::Stranger(_)) => {
                    admissions.fleet.note_join(identity, Some(failure));
                    sleep(REPORT_INTERVAL).await;
                }
                Err(failure) => return admissions.fleet.note_join(identity, Some(failure)),
            }
        }
    }

    async fn register(&self, exports: &[Generation]) -> Result<()> {
        let (Admissions { registrar, catalog, .. }, identity) = (&*self.admissions, &self.identity);
        let roster = registrar.refresh().await?;
        // Before it is given any export, which an earlier machine could take from it.
        registrar.promote(identity).await?;
        if roster.enrolments.get(identity).is_some_and(|it| it.latest() > Serial(0)) {
            registrar.confirm().await?;
        }
        match roster.hosts.get(&self.host) {
            Some(name) if *name == identity.name => Ok(()),
            Some(other) => Err(Failure::Collision(identity.clone(), other.clone())),
            // The catalog knows none of its exports, and would close them all under running VMs.
            // A rebuilt one knows every host that has any which is still wanted.
            None if !exports.is_empty() && catalog.era().await? == 0 => {
                Err(Failure::Stranger(identity.clone()))
            }
            None => {
                self.admissions.keys.issuer.enrol(identity).await?;
                let mut transaction = catalog.transaction();
                // This read makes the commit conditional. Without it, a late copy of the commit
                // could put back an old version of the roster.
                transaction.get::<Host>(&identity.name).await?;
                transaction.put(&Host::new(identity.name.clone()));
                registrar.commit(transaction).await.map(drop)
            }
        }
    }
}
