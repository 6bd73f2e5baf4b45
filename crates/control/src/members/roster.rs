//! Who the members are: each controller's copy of that part of the catalog.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use baton_api::NodeMode;
use baton_plan::domains::{Domains, Level};
use baton_proto::admin::{AdminMessage, Zone};
use baton_proto::roster::{self, Enrolment, Entry, MemberState};
use baton_proto::{HostId, Identity, NodeId, RackId, Role, Salvaged, ShardId, VolumeId};

use crate::catalog::Catalog;
use crate::catalog::rows::{Enrolled, Host, Node, RosterHead, RosterVersion, Shard};
use crate::failure::Result;

/// Keeps a message well within a frame, whatever the names.
pub const LISTINGS_MAX: usize = 4096;
/// How long nodes are given to save a roster. After that another controller may take it over.
pub const SAVING_TIME: Duration = Duration::from_secs(2);
/// How soon to look again at what another is about to finish.
pub const PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Roster {
    pub version: Option<RosterVersion>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub domains: Domains,
    pub hosts: HashMap<HostId, String>,
    pub hosts_under_maintenance: BTreeSet<String>,
    pub revoked: BTreeSet<Identity>,
    pub enrolments: BTreeMap<Identity, Enrolment>,
    /// The nodes of the latest signed roster that is confirmed. Version 18 has none.
    pub confirmed: Option<BTreeSet<NodeId>>,
    /// The latest salvage of each volume that has had one. It revokes the volume's former members.
    pub salvages: BTreeMap<VolumeId, u16>,
}

impl Roster {
    pub async fn read(catalog: &Catalog) -> Result<Self> {
        // The version comes first, so that the rest is at least as new.
        let version = catalog.get::<RosterVersion>("").await?;
        let confirmed = catalog.get::<RosterHead>("").await?.map(|head| head.nodes);
        let mut enrolments = match confirmed {
            Some(_) => BTreeMap::new(),
            None => super::enrolments::v18::load_all(catalog).await?,
        };
        let (nodes, hosts, salvages, revoked, enrolled) = tokio::try_join!(
            catalog.all::<Node>(""),
            catalog.all::<Host>(""),
            catalog.all::<Salvaged>(""),
            catalog.all::<Identity>(""),
            catalog.all::<Enrolled>(""),
        )?;
        enrolments.extend(enrolled.into_iter().map(|it| (it.member, it.enrolment)));
        let roster = Self {
            version,
            domains: Domains::default(),
            nodes: nodes.into_iter().map(|node| (node.id(), node)).collect(),
            hosts_under_maintenance: (hosts.iter().filter(|it| it.is_under_maintenance.0))
                .map(|it| it.name.clone())
                .collect(),
            hosts: hosts.into_iter().map(|host| (host.id(), host.name)).collect(),
            salvages: salvages.into_iter().map(|it| (it.volume, it.count)).collect(),
            revoked: revoked.into_iter().collect(),
            enrolments,
            confirmed,
        };
        Ok(Self { domains: domains(roster.nodes.values(), &roster.revoked), ..roster })
    }

    /// The members, as a signed roster has them.
    pub fn entries(&self) -> BTreeMap<Identity, Entry> {
        let mut entries = BTreeMap::<_, Entry>::new();
        for (member, enrolment) in self.enrolments.clone() {
            entries.entry(member).or_default().enrolment = enrolment;
        }
        for name in self.hosts.values() {
            entries.entry(Identity::new(Role::Host, name)).or_default().state = MemberState::Active;
        }
        for node in self.nodes.values() {
            let entry = entries.entry(Identity::new(Role::Node, &node.name)).or_default();
            (entry.state, entry.node) = (MemberState::Active, Some(node.entry()));
            if node.mode == NodeMode::Removed {
                entry.expel();
            }
        }
        for member in self.revoked.clone() {
            entries.entry(member).or_default().state = MemberState::Revoked;
        }
        entries
    }

    /// Whom a controller refuses. A node that has been removed may still confirm its own expulsion.
    pub fn shut_outs(&self) -> roster::Roster {
        let mut members = self.entries();
        for entry in members.values_mut().filter(|it| it.state == MemberState::Expelled) {
            if entry.node.as_ref().is_some_and(|it| self.is_confirmed(it.listing.node)) {
                entry.state = MemberState::Active;
            }
        }
        roster::Roster { members, ..Default::default() }.shut_outs()
    }

    /// Those that are revoked or expelled, and so get no more certificates.
    pub fn former_members(&self) -> BTreeSet<Identity> {
        let expelled = self
            .nodes
            .values()
            .filter(|node| node.mode == NodeMode::Removed && !self.is_confirmed(node.id()));
        expelled
            .map(|node| Identity::new(Role::Node, &node.name))
            .chain(self.revoked.clone())
            .collect()
    }

    /// Whether a rebuild of the catalog would wait for the node.
    pub fn is_confirmed(&self, node: NodeId) -> bool {
        self.confirmed.as_ref().is_none_or(|nodes| nodes.contains(&node))
    }

    /// Whether the node is removed, revoked or unknown, and no loss of the catalog could undo that.
    pub fn is_expelled(&self, id: NodeId) -> bool {
        let is_out = |node: &Node| node.mode == NodeMode::Removed || self.is_revoked(node);
        self.nodes.get(&id).is_none_or(is_out)
            && self.confirmed.as_ref().is_none_or(|nodes| !nodes.contains(&id))
    }

    pub fn node_name(&self, shard: ShardId) -> String {
        self.nodes.get(&shard.node).map_or_else(|| shard.node.to_string(), |node| node.name.clone())
    }

    pub fn rack(&self, shard: ShardId) -> RackId {
        self.domains.rack(shard)
    }

    /// Such as "rack r1": the node's zone if volumes are kept in three, and otherwise its rack.
    pub fn domain_name(&self, node: &Node) -> String {
        domain_name(self.domains.level(), node)
    }

    /// The zone of a node whose config names `named`. Once volumes are kept in three zones, a config that
    /// names none does not end that.
    pub fn zone_for(&self, known: Option<&Node>, named: Option<&str>) -> Zone {
        let is_in_force = self.domains.level() == Level::Zone;
        match named.or(known.and_then(Node::zone).filter(|_| is_in_force)) {
            Some(zone) => Zone::Named(zone.into()),
            None if is_in_force => Zone::Missing,
            None => Zone::None,
        }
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

    pub fn is_revoked(&self, node: &Node) -> bool {
        self.revoked.contains(&Identity::new(Role::Node, &node.name))
    }

    /// Neither removed, being removed nor revoked: its replicas are not moved away.
    pub fn is_staying(&self, node: &Node) -> bool {
        node.is_staying() && !self.is_revoked(node)
    }

    /// Those in use, and those that a rebuild has expelled and whose replicas have yet to be replaced.
    pub fn nodes_with_replicas(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|node| node.mode != NodeMode::Removed || node.has_lost_disk.0)
    }

    /// The nodes that have not been removed.
    pub fn nodes_in_use(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|node| node.mode != NodeMode::Removed)
    }

    /// What a member that knows `old` has yet to be told.
    pub fn news_since(&self, old: &Roster) -> Vec<AdminMessage> {
        let mut listings: Vec<_> = self.nodes.values().map(Node::listing).collect();
        listings.retain(|it| old.nodes.get(&it.node).is_none_or(|known| known.listing() != *it));
        let directory =
            listings.chunks(LISTINGS_MAX).map(|some| AdminMessage::Directory(some.into()));
        let revoked = self.confirmed.is_none().then(|| v18::revocations_since(self, old));
        let salvaged = self.salvages.iter().filter(|(id, n)| old.salvages.get(id) != Some(n));
        let salvaged: Vec<_> =
            salvaged.map(|(&volume, &count)| Salvaged { volume, count }).collect();
        let salvaged = salvaged.chunks(LISTINGS_MAX).map(|it| AdminMessage::Salvaged(it.into()));
        salvaged.chain(directory).chain(revoked.unwrap_or_default()).collect()
    }
}

pub fn domains<'a>(nodes: impl Iterator<Item = &'a Node>, revoked: &BTreeSet<Identity>) -> Domains {
    Domains::new(nodes.map(|node| {
        let is_revoked = revoked.contains(&Identity::new(Role::Node, &node.name));
        let is_staying = node.is_staying() && node.has_joined() && !is_revoked;
        (node.id(), &node.zone.0, node.rack.as_str(), is_staying)
    }))
}

/// A node that lacks a zone goes by its rack.
pub fn domain_name(level: Level, node: &Node) -> String {
    match node.zone().filter(|_| level == Level::Zone) {
        Some(zone) => format!("zone {zone}"),
        None => format!("rack {}", node.rack),
    }
}

/// Until the first roster, members hear of revocations as a list.
mod v18 {
    use baton_proto::admin::Revocation;

    use super::{AdminMessage, BTreeSet, LISTINGS_MAX, Roster};

    pub fn revocations_since(new: &Roster, old: &Roster) -> Vec<AdminMessage> {
        let news = Vec::from_iter(&revocations(new) - &revocations(old));
        news.chunks(LISTINGS_MAX).map(|some| AdminMessage::Revoked(some.into())).collect()
    }

    fn revocations(roster: &Roster) -> BTreeSet<Revocation> {
        let keys = roster.enrolments.iter().flat_map(|(member, it)| {
            it.replaced.iter().map(|&key| Revocation { member: member.clone(), key: Some(key) })
        });
        roster.revoked.iter().cloned().map(Revocation::from).chain(keys).collect()
    }
}
