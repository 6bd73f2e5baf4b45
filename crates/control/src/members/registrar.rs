//! Keeps this controller's [`Roster`] up to date, and passes the news on to its machines.

use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_proto::admin::{AdminMessage, Command, Done};
use baton_proto::gateway::Gossip;
use baton_proto::{HostId, Identity, NodeId, Party, Role, Salvaged};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};

use super::{Fleet, Links, Machine, Roster};
use crate::catalog::rows::{Host, Node, ReplacedKey, RosterVersion, Succession, member_key};
use crate::catalog::{Catalog, Transaction};
use crate::failure::{Failure, Result};

/// How soon a controller hears of a change that another has made, if that one's word is lost.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long nodes are given to save a revocation, and how often each is asked.
const SAVING_TIME: Duration = Duration::from_secs(2);
const SAVING_PAUSE: Duration = Duration::from_millis(50);
/// For this long after a rebuilt catalog has come into use, a host that it lacks may be on its way back.
const HOSTS_RETURN_TIME: Duration = Duration::from_secs(10 * 60);

pub struct Registrar {
    catalog: Catalog,
    links: Arc<Links>,
    fleet: Arc<Fleet>,
    /// When the last reading of the whole roster began. It is locked during a reading.
    read_at: Mutex<Option<Instant>>,
    changed: Notify,
    /// When this controller last found the catalog to be current.
    opened_at: parking_lot::Mutex<Instant>,
}

impl Registrar {
    pub fn new(catalog: Catalog, links: Arc<Links>, fleet: Arc<Fleet>) -> Self {
        let opened_at = Instant::now().into();
        Self { catalog, links, fleet, read_at: Mutex::default(), changed: Notify::new(), opened_at }
    }

    /// Returns once `me` has been revoked.
    pub async fn follow(&self, me: &Identity) {
        while !self.fleet.roster().revoked.contains(me) {
            drop(timeout(POLL_INTERVAL, self.changed.notified()).await);
            self.fleet.note_catalog(self.refresh().await.err());
        }
    }

    /// Shuts out the keys that others have succeeded. Returns once `own` is among them.
    pub async fn follow_successions(&self, own: &ReplacedKey) {
        while !self.fleet.roster().replaced.contains(own) {
            tokio::time::sleep(POLL_INTERVAL).await;
            for member in self.fleet.roster().successions.keys() {
                // What fails is tried again in the next round.
                drop(self.shut_out_earlier_keys(member).await);
            }
        }
    }

    /// Does nothing until the key with which the name has last joined has connected.
    pub async fn shut_out_earlier_keys(&self, member: &Identity) -> Result<()> {
        let roster = self.fleet.roster();
        let Some(succession) = roster.successions.get(member) else { return Ok(()) };
        let key = succession.key;
        // A row from a backup may be for a key that has been replaced in its turn.
        if !self.links.keys_of(member).contains(&key)
            || roster.replaced.contains(&ReplacedKey::new(member, key))
        {
            return Ok(());
        }
        let mut transaction = self.catalog.transaction();
        if transaction.get(&member_key(member)).await?.as_ref() != Some(succession) {
            return Ok(());
        }
        let keys = succession.earlier.iter();
        keys.clone().for_each(|&key| transaction.put(&ReplacedKey::new(member, key)));
        transaction.delete(succession);
        self.commit(transaction).await?;
        keys.for_each(|key| tracing::info!(target: "audit", %member, %key, "shut out a key"));
        Ok(())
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

    /// Waits until a revocation that has been committed would outlast the catalog.
    pub async fn confirm_revocation(&self, member: &Identity) -> Result<()> {
        let roster = self.fleet.roster();
        let is_revoked = |it: &Node| roster.revoked.contains(&Identity::new(Role::Node, &it.name));
        let saves = async |node: &Node| loop {
            let (party, ask) =
                (Machine::Node(node.id()).party(), Command::HasRevoked(member.clone()));
            match self.links.command_if_alive(party, ask).await {
                Some(Ok(Done::Saved(true))) => return Some(node.id()),
                Some(Ok(_)) => sleep(SAVING_PAUSE).await,
                _ => return None,
            }
        };
        let nodes = roster.nodes.values().filter(|it| it.is_staying() && !is_revoked(it));
        let (mut asked, mut saved) =
            (nodes.map(saves).collect::<FuturesUnordered<_>>(), Vec::new());
        let is_node = member.role == Role::Node;
        if asked.is_empty() && (!is_node || roster.nodes.is_empty()) {
            return Ok(());
        }
        let would_outlast = |saved: &[NodeId]| match is_node {
            true => roster.would_rebuild_hear_beside_revoked(saved.iter().copied()),
            false => roster.would_rebuild_hear(saved.iter().copied()),
        };
        let enough = async {
            while let Some(node) = asked.next().await {
                saved.extend(node);
                if node.is_some() && would_outlast(&saved) {
                    return true;
                }
            }
            false
        };
        match timeout(SAVING_TIME, enough).await == Ok(true) {
            true => Ok(()),
            false if is_node => Err(Failure::UnrecordedRevocation),
            false => Err(Failure::Unrecorded("revoked")),
        }
    }

    /// Tells a machine that has just connected all that it needs of the roster.
    pub fn welcome(&self, machine: Machine) {
        self.tell(machine, &self.fleet.roster().news_since(&Roster::default()));
        self.tell(machine, &[AdminMessage::Welcomed]);
    }

    /// The catalog has been found to be current, perhaps after a rebuild.
    pub fn welcome_all(&self) {
        *self.opened_at.lock() = Instant::now();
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
            // A rebuild finds only the hosts that export something.
            let may_be_forgotten = self.catalog.era().await? > 0
                && self.opened_at.lock().elapsed() < HOSTS_RETURN_TIME;
            return Err(match (is_joining, may_be_forgotten) {
                (true, _) => Failure::Silent(identity.to_string()),
                (false, true) => Failure::Unreturned(name.to_owned()),
                (false, false) => Failure::Unknown("host", name.to_owned()),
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
        let (nodes, hosts, salvages, revoked, replaced, successions) = tokio::try_join!(
            catalog.all::<Node>(""),
            catalog.all::<Host>(""),
            catalog.all::<Salvaged>(""),
            catalog.all::<Identity>(""),
            catalog.all::<ReplacedKey>(""),
            catalog.all::<Succession>(""),
        )?;
        Ok(Roster {
            version,
            nodes: nodes.into_iter().map(|node| (node.id(), node)).collect(),
            hosts: hosts.into_iter().map(|host| (host.id(), host.name)).collect(),
            salvages: salvages.into_iter().map(|it| (it.volume, it.count)).collect(),
            revoked: revoked.into_iter().collect(),
            replaced: replaced.into_iter().collect(),
            successions: successions.into_iter().map(|it| (it.member.clone(), it)).collect(),
        })
    }

    fn adopt(&self, roster: Roster) {
        let old = self.fleet.roster();
        roster.revocations_since(&old).into_iter().for_each(|it| self.links.revoke(it));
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
