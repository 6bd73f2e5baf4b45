//! Who the members are: each controller's copy of that part of the catalog.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use baton_api::NodeMode;
use baton_proto::admin::{AdminMessage, Listing};
use baton_proto::{HostId, Identity, NodeId, Party, RackId, Role, Salvaged, ShardId, VolumeId};

use crate::catalog::Transaction;
use crate::catalog::rows::{Host, Node, RosterVersion, Shard};
use crate::controller::Controller;
use crate::failure::{Failure, Result};

/// How soon a controller hears of a change that another has made.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Keeps a message well within a frame, whatever the names.
const LISTINGS_MAX: usize = 4096;

#[derive(Default)]
pub struct Roster {
    pub version: Option<RosterVersion>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub hosts: HashMap<HostId, String>,
    pub revoked: BTreeSet<Identity>,
    /// The latest salvage of each volume that has had one. It revokes the volume's former members.
    pub salvages: BTreeMap<VolumeId, u16>,
}

impl Roster {
    pub fn node_name(&self, shard: ShardId) -> String {
        self.nodes.get(&shard.node).map_or_else(|| shard.node.to_string(), |node| node.name.clone())
    }

    pub fn rack(&self, shard: ShardId) -> RackId {
        self.nodes.get(&shard.node).map(|node| RackId::named(&node.rack)).unwrap_or_default()
    }

    pub fn host_name(&self, host: HostId) -> String {
        self.hosts.get(&host).cloned().unwrap_or_else(|| host.to_string())
    }

    pub fn shard(&self, shard: ShardId) -> Option<&Shard> {
        self.nodes.get(&shard.node)?.shards.get(&shard.index)
    }

    pub fn is_active(&self, shard: ShardId) -> bool {
        self.nodes.get(&shard.node).is_some_and(|node| node.mode == NodeMode::Active)
    }

    /// The nodes that have not been removed.
    pub fn nodes_in_use(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|node| node.mode != NodeMode::Removed)
    }

    /// What a member that knows `old` has yet to be told.
    pub fn news_since(&self, old: &Roster) -> Vec<AdminMessage> {
        let mut listings = Vec::new();
        for node in self.nodes.values() {
            for (shard, &Shard { address, .. }) in node.shard_ids().zip(node.shards.values()) {
                if old.shard(shard).is_none_or(|known| known.address != address) {
                    listings.push(Listing { shard, node_name: node.name.clone(), address });
                }
            }
        }
        let revoked: Vec<_> = self.revoked.difference(&old.revoked).cloned().collect();
        let directory =
            listings.chunks(LISTINGS_MAX).map(|some| AdminMessage::Directory(some.into()));
        let revoked = revoked.chunks(LISTINGS_MAX).map(|some| AdminMessage::Revoked(some.into()));
        let salvaged = self.salvages.iter().filter(|(id, n)| old.salvages.get(id) != Some(n));
        let salvaged: Vec<_> =
            salvaged.map(|(&volume, &count)| Salvaged { volume, count }).collect();
        let salvaged = salvaged.chunks(LISTINGS_MAX).map(|it| AdminMessage::Salvaged(it.into()));
        salvaged.chain(directory).chain(revoked).collect()
    }
}

impl Controller {
    /// Returns once this controller has been revoked.
    pub async fn follow_roster(&self) {
        let me = Identity::new(Role::Control, &self.name);
        while !self.fleet.roster().revoked.contains(&me) {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.fleet.note_catalog(self.refresh_roster().await.err());
        }
    }

    /// Catches up with the catalog, and passes the news on to every member.
    pub async fn refresh_roster(&self) -> Result<Arc<Roster>> {
        let version = self.catalog.get::<RosterVersion>("").await?;
        if version == self.fleet.roster().version {
            return Ok(self.fleet.roster());
        }
        let _one_at_a_time = self.reading_roster.lock().await;
        let (old, version) = (self.fleet.roster(), self.catalog.get::<RosterVersion>("").await?);
        if version == old.version {
            return Ok(old);
        }
        let (nodes, hosts) =
            (self.catalog.all::<Node>("").await?, self.catalog.all::<Host>("").await?);
        let salvages = self.catalog.all::<Salvaged>("").await?;
        let roster = Arc::new(Roster {
            salvages: salvages.into_iter().map(|it| (it.volume, it.count)).collect(),
            version,
            nodes: nodes.into_iter().map(|node| (node.id(), node)).collect(),
            hosts: hosts.into_iter().map(|host| (host.id(), host.name)).collect(),
            revoked: self.catalog.all("").await?.into_iter().collect(),
        });
        roster
            .revoked
            .difference(&old.revoked)
            .for_each(|member| self.links.revoke(member.clone()));
        self.fleet.set_roster(roster.clone(), || {
            let news = roster.news_since(&old);
            self.links.parties().into_iter().for_each(|party| self.tell(party, &news));
        });
        Ok(roster)
    }

    /// Commits a change to the nodes, hosts, revocations or salvages.
    pub async fn commit_roster(&self, mut transaction: Transaction) -> Result<Arc<Roster>> {
        transaction.put(&RosterVersion(rand::random()));
        transaction.commit().await?;
        self.refresh_roster().await
    }

    pub fn tell(&self, party: Party, news: &[AdminMessage]) {
        let is_shard = matches!(party, Party::Shard(_));
        let news = news.iter().filter(|it| is_shard || !matches!(it, AdminMessage::Salvaged(_)));
        news.for_each(|message| self.links.tell(party, message.clone()));
    }

    /// The id of a host that has joined, and has not been revoked.
    pub async fn known_host(&self, name: &str) -> Result<HostId> {
        let (id, identity) = (HostId::named(name), Identity::new(Role::Host, name));
        let knows = |roster: &Roster| roster.hosts.get(&id).is_some_and(|known| known == name);
        if !knows(&self.fleet.roster()) && !knows(&*self.refresh_roster().await?) {
            // It may have connected a moment ago, and be on its way into the catalog.
            let is_joining = self.links.is_up(Party::Host(id));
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
}
