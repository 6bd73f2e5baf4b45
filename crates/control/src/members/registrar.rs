//! Keeps this controller's [`Roster`] up to date, and passes the news on to its machines.

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_proto::admin::AdminMessage;
use baton_proto::gateway::Gossip;
use baton_proto::{HostId, Identity, Party, Role, Salvaged};
use tokio::sync::{Mutex, Notify};

use super::{Fleet, Links, Machine, Roster};
use crate::catalog::rows::{Host, Node, RosterVersion};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result};

/// How soon a controller hears of a change that another has made, if that one's word is lost.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct Registrar {
    catalog: Catalog,
    links: Arc<Links>,
    fleet: Arc<Fleet>,
    /// When the last reading of the whole roster began. It is locked during a reading.
    read_at: Mutex<Option<Instant>>,
    changed: Notify,
}

impl Registrar {
    pub fn new(catalog: Catalog, links: Arc<Links>, fleet: Arc<Fleet>) -> Self {
        Self { catalog, links, fleet, read_at: Mutex::default(), changed: Notify::new() }
    }

    /// Returns once `me` has been revoked.
    pub async fn follow(&self, me: &Identity) {
        while !self.fleet.roster().revoked.contains(me) {
            drop(tokio::time::timeout(POLL_INTERVAL, self.changed.notified()).await);
            self.fleet.note_catalog(self.refresh().await.err());
        }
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
            self.adopt(Self::read(catalog).await?);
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
        self.tell(machine, &self.fleet.roster().news_since(&Roster::default()));
        self.tell(machine, &[AdminMessage::Welcomed]);
    }

    /// The catalog has been found to be current, perhaps after a rebuild.
    pub fn welcome_all(&self) {
        self.fleet.start_afresh();
        self.links.machines().into_iter().for_each(|machine| self.welcome(machine));
    }

    /// The id of a host that has joined, and has not been revoked.
    pub async fn known_host(&self, name: &str) -> Result<HostId> {
        let (id, identity) = (HostId::named(name), Identity::new(Role::Host, name));
        let knows = |roster: &Roster| roster.hosts.get(&id).is_some_and(|known| known == name);
        if !knows(&self.fleet.roster()) && !knows(&*self.refresh().await?) {
            // It may have connected a moment ago, and be on its way into the catalog.
            let is_joining = self.links.is_up(Party::Host(id));
            self.catalog.era().await?;
            return Err(match is_joining {
                true => Failure::Silent(identity.to_string()),
                false => Failure::Unknown("host", name.to_owned()),
            });
        }
        if self.fleet.roster().revoked.contains(&identity) {
            return Err(Failure::Revoked(identity));
        }
        Ok(id)
    }

    async fn read(catalog: &Catalog) -> Result<Roster> {
        // The version comes first, so that the rest is at least as new.
        let version = catalog.get::<RosterVersion>("").await?;
        let (nodes, hosts, salvages, revoked) = tokio::try_join!(
            catalog.all::<Node>(""),
            catalog.all::<Host>(""),
            catalog.all::<Salvaged>(""),
            catalog.all::<Identity>(""),
        )?;
        Ok(Roster {
            version,
            nodes: nodes.into_iter().map(|node| (node.id(), node)).collect(),
            hosts: hosts.into_iter().map(|host| (host.id(), host.name)).collect(),
            salvages: salvages.into_iter().map(|it| (it.volume, it.count)).collect(),
            revoked: revoked.into_iter().collect(),
        })
    }

    fn adopt(&self, roster: Roster) {
        let old = self.fleet.roster();
        roster.revoked.difference(&old.revoked).for_each(|it| self.links.revoke(it.clone()));
        let news = roster.news_since(&old);
        self.fleet.set_roster(Arc::new(roster), || {
            self.links.machines().into_iter().for_each(|machine| self.tell(machine, &news));
        });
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
