//! Keeps this controller's [`Roster`] up to date, and passes the news on to its machines.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_api::NodeMode;
use baton_net::Fingerprint;
use baton_proto::admin::AdminMessage;
use baton_proto::gateway::Gossip;
use baton_proto::roster::{self, Enrolment};
use baton_proto::{HostId, Identity, NodeId, Party, Role};
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{sleep, timeout};

use super::allowlist::Allowlist;
use super::enrolments;
use super::publisher::Publisher;
use super::roster::{PAUSE, SAVING_TIME};
use super::{Fleet, Links, Machine, Roster};
use crate::catalog::rows::{Node, RosterVersion};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{CONTENDED, Failure, Result};

/// How soon a controller hears of a change that another has made, if that one's word is lost.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct Registrar {
    catalog: Catalog,
    links: Arc<Links>,
    fleet: Arc<Fleet>,
    publisher: Publisher,
    allowlist: Allowlist,
    /// When the last reading of the whole roster began. It is locked during a reading.
    read_at: Mutex<Option<Instant>>,
    changed: Notify,
    to_publish: Notify,
    /// Every change that was committed before this time is confirmed.
    confirmed_up_to: watch::Sender<Option<Instant>>,
}

impl Registrar {
    pub fn new(catalog: Catalog, links: Arc<Links>, fleet: Arc<Fleet>) -> Self {
        let publisher = Publisher::new(catalog.clone(), links.clone());
        let (read_at, changed, to_publish, confirmed_up_to) = Default::default();
        let allowlist = Allowlist::open(links.credentials().folder());
        links.enforce(Default::default(), allowlist.update(Default::default(), false), false);
        Self {
            catalog,
            links,
            fleet,
            publisher,
            allowlist,
            read_at,
            changed,
            to_publish,
            confirmed_up_to,
        }
    }

    /// Returns once `me` has been revoked.
    pub async fn follow(&self, me: &Identity) {
        while !self.fleet.roster().revoked.contains(me) {
            drop(timeout(POLL_INTERVAL, self.changed.notified()).await);
            self.fleet.note_catalog(self.refresh().await.err());
        }
    }

    /// Promotes the machines that have joined again. Returns once one has this controller's name.
    pub async fn follow_joins(&self) {
        let own = self.links.credentials().certificate();
        loop {
            let roster = self.fleet.roster();
            if roster.enrolments.get(&own.identity).is_some_and(|it| it.refuses(own.certified())) {
                return;
            }
            for (member, _) in roster.enrolments.iter().filter(|(_, it)| it.next.is_some()) {
                // What fails is tried again in the next round.
                drop(self.promote(member).await);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Shuts out a name's earlier machines, if the one that has last joined has connected.
    pub async fn promote(&self, member: &Identity) -> Result<()> {
        if !self
            .fleet
            .roster()
            .enrolments
            .get(member)
            .is_some_and(|it| self.has_connected(member, it))
        {
            return Ok(());
        }
        let mut transaction = self.catalog.transaction();
        let node =
            transaction.get::<Node>(&member.name).await?.filter(|_| member.role == Role::Node);
        let is_expelled = node.is_some_and(|it| it.mode == NodeMode::Removed);
        if !is_expelled && let Some(former) = self.promote_in(&mut transaction, member).await? {
            self.commit(transaction).await?;
            for key in former.into_iter().map(Fingerprint::from) {
                tracing::info!(target: "audit", %member, %key, "shut out a key");
            }
        }
        Ok(())
    }

    /// Returns the keys that this shuts out, if there is such a machine.
    pub async fn promote_in(
        &self,
        transaction: &mut Transaction,
        member: &Identity,
    ) -> Result<Option<BTreeSet<u128>>> {
        let mut enrolment = enrolments::load(&self.catalog, transaction, member).await?;
        if !self.has_connected(member, &enrolment) {
            return Ok(None);
        }
        let former = enrolment.promote();
        enrolments::store(transaction, member, enrolment);
        Ok(Some(former))
    }

    fn has_connected(&self, member: &Identity, enrolment: &Enrolment) -> bool {
        enrolment.next.is_some_and(|next| self.links.keys_of(member).contains(&next.key))
    }

    /// Has the nodes confirm each change, for ever. `condemn` is told why if one shows the catalog to be old.
    pub async fn keep_publishing<F: Future<Output = Result<()>>>(
        &self,
        condemn: impl Fn(String) -> F,
    ) {
        loop {
            self.catalog.opened().await;
            // What fails is tried again in the next round.
            if self.publish(&condemn).await == Err(CONTENDED) {
                sleep(PAUSE).await;
            } else {
                drop(timeout(POLL_INTERVAL, self.to_publish.notified()).await);
            }
        }
    }

    /// Until the catalog is proven, this is also how a node that was away gets the roster.
    pub async fn keep_proving(&self) {
        loop {
            self.catalog.opened().await;
            self.publisher.prove().await;
            sleep(POLL_INTERVAL / 2).await;
        }
    }

    async fn publish<F: Future<Output = Result<()>>>(
        &self,
        condemn: impl Fn(String) -> F,
    ) -> Result<()> {
        let began = Instant::now();
        let roster = self.refresh().await?;
        match self.publisher.publish(&roster).await {
            Ok(()) => {
                self.confirmed_up_to.send_replace(Some(began));
                Ok(())
            }
            // A later roster of this catalog's would be made of later rows.
            Err(Failure::Superseded(_)) if self.refresh().await?.version != roster.version => {
                Err(CONTENDED)
            }
            Err(Failure::Superseded(node)) => {
                condemn(format!("node {node} knows more than it does")).await
            }
            failed => failed,
        }
    }

    /// Waits until no loss of the catalog could undo the changes that have been committed.
    pub async fn confirm(&self) -> Result<()> {
        let (asked_at, mut confirmed) = (Instant::now(), self.confirmed_up_to.subscribe());
        self.to_publish.notify_one();
        let confirmed = confirmed.wait_for(|up_to| *up_to >= Some(asked_at));
        timeout(2 * SAVING_TIME, confirmed).await.map(drop).map_err(|_| Failure::Unconfirmed)
    }

    /// Returns those of the `nodes` that have flushed a roster without `out`.
    pub async fn save_expulsion(&self, out: NodeId, nodes: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        self.publisher.save_expulsion(out, nodes).await
    }

    /// Another controller says that it has changed the roster.
    pub fn note_change(&self) {
        self.changed.notify_one();
    }

    /// The roster, with every change that was committed before this call.
    pub async fn refresh(&self) -> Result<Arc<Roster>> {
        let asked_at = Instant::now();
        // Until the catalog is known to be current, the roster only shuts out and shows members.
        let catalog =
            if self.catalog.is_open() { &self.catalog } else { &self.catalog.unguarded() };
        if catalog.get::<RosterVersion>("").await? == self.fleet.roster().version {
            return Ok(self.fleet.roster());
        }
        let mut read_at = self.read_at.lock().await;
        // When thousands of members join at once, one reading does for all that were waiting.
        if read_at.is_none_or(|at| at <= asked_at) {
            let began = Instant::now();
            self.adopt(Roster::read(catalog).await?);
            *read_at = Some(began);
        }
        Ok(self.fleet.roster())
    }

    /// Commits a change to the nodes, hosts, revocations or salvages.
    pub async fn commit(&self, mut transaction: Transaction) -> Result<Arc<Roster>> {
        transaction.put(&RosterVersion(rand::random()));
        transaction.commit().await?;
        self.links.gossip(&Gossip::RosterChanged);
        self.refresh().await
    }

    /// Tells a machine that has just connected all that it needs of the roster.
    pub fn welcome(&self, machine: Machine) {
        let roster = self.fleet.roster();
        self.tell(machine, &roster.news_since(&Roster::default()));
        match roster.confirmed {
            Some(_) if self.catalog.is_open() => self.publisher.welcome(machine),
            _ => self.tell(machine, &[AdminMessage::Welcomed]),
        }
    }

    /// The catalog has been found to be current, perhaps after a rebuild.
    pub async fn welcome_all(&self) {
        let reading = self.read_at.lock().await;
        self.enforce(&self.fleet.roster());
        drop(reading);
        self.publisher.start_afresh();
        self.to_publish.notify_one();
        self.fleet.start_afresh();
        self.links.machines().into_iter().for_each(|machine| self.welcome(machine));
    }

    /// The id of a host that has joined, and has not been revoked.
    pub async fn known_host(&self, name: &str) -> Result<HostId> {
        let (id, identity) = (HostId::named(name), Identity::new(Role::Host, name));
        let knows = |roster: &Roster| roster.hosts.get(&id).is_some_and(|known| known == name);
        if !knows(&self.fleet.roster()) && !knows(&*self.refresh().await?) {
            // It may have connected a moment ago, and be on its way into the catalog.
            return Err(match self.links.is_up(Party::Host(id)) {
                true => Failure::Silent(identity.to_string()),
                false => Failure::Unknown("host", name.to_owned()),
            });
        }
        if self.fleet.roster().revoked.contains(&identity) {
            return Err(Failure::Revoked(identity));
        }
        Ok(id)
    }

    fn adopt(&self, roster: Roster) {
        let old = self.fleet.roster();
        self.enforce(&roster);
        let news = roster.news_since(&old);
        self.fleet.set_roster(Arc::new(roster), || {
            self.links.machines().into_iter().for_each(|machine| self.tell(machine, &news));
        });
        self.to_publish.notify_one();
    }

    fn enforce(&self, roster: &Roster) {
        let members = roster::Roster { members: roster.entries(), ..Default::default() };
        let is_current = self.catalog.is_open();
        let members = self.allowlist.update(members, is_current);
        self.links.enforce(roster.shut_outs(), members, is_current);
    }

    fn tell(&self, machine: Machine, news: &[AdminMessage]) {
        let is_open = self.catalog.is_open();
        let news = news.iter().filter(|it| match it {
            // Even an old catalog is right about these, since no salvage is ever undone.
            AdminMessage::Salvaged(_) => matches!(machine, Machine::Node(_)),
            // Members may know better, and a rebuild relies on that. They are welcomed later.
            _ => is_open,
        });
        news.for_each(|message| self.links.tell_machine(machine, message.clone()));
    }
}
