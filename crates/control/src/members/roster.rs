//! Who the members are: each controller's copy of that part of the catalog.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use baton_api::NodeMode;
use baton_plan::rebuild;
use baton_proto::admin::{AdminMessage, Recollection, Revocation};
use baton_proto::{HostId, Identity, NodeId, RackId, Role, Salvaged, ShardId, VolumeId};

use crate::catalog::rows::{Node, ReplacedKey, RosterVersion, Shard, Succession};

/// Keeps a message well within a frame, whatever the names.
const LISTINGS_MAX: usize = 4096;

#[derive(Default)]
pub struct Roster {
    pub version: Option<RosterVersion>,
    pub nodes: BTreeMap<NodeId, Node>,
    pub hosts: HashMap<HostId, String>,
    pub revoked: BTreeSet<Identity>,
    pub replaced: BTreeSet<ReplacedKey>,
    pub successions: BTreeMap<Identity, Succession>,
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

    pub fn is_revoked(&self, node: &Node) -> bool {
        self.revoked.contains(&Identity::new(Role::Node, &node.name))
    }

    pub fn is_expelled(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_none_or(|it| it.mode == NodeMode::Removed || self.is_revoked(it))
    }

    /// The nodes that have not been removed.
    pub fn nodes_in_use(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values().filter(|node| node.mode != NodeMode::Removed)
    }

    /// Whether a rebuild of the catalog that is called complete must hear one of these nodes.
    pub fn would_rebuild_hear(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        self.would_hear(nodes, self.revoked.iter().cloned().collect())
    }

    /// Likewise for a rebuild that has missed the revocations, and so believes the revoked nodes.
    pub fn would_rebuild_hear_beside_revoked(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        self.would_hear(nodes, Vec::new())
    }

    fn would_hear(&self, nodes: impl Iterator<Item = NodeId>, revoked: Vec<Identity>) -> bool {
        // The disks of a node that is being removed are about to go.
        let keepers = nodes.filter(|id| self.nodes.get(id).is_some_and(Node::is_staying)).collect();
        let nodes = self.nodes.values().map(Node::listing).collect();
        let cluster = Recollection { nodes, revoked, ..Recollection::default() };
        !rebuild::Roster::could_do_without(cluster, &keepers)
    }

    pub fn revocations_since(&self, old: &Roster) -> Vec<Revocation> {
        let names = self.revoked.difference(&old.revoked).cloned().map(Revocation::from);
        names.chain(self.replaced.difference(&old.replaced).map(ReplacedKey::revocation)).collect()
    }

    /// What a member that knows `old` has yet to be told.
    pub fn news_since(&self, old: &Roster) -> Vec<AdminMessage> {
        let mut listings: Vec<_> = self.nodes.values().map(Node::listing).collect();
        listings.retain(|it| old.nodes.get(&it.node).is_none_or(|known| known.listing() != *it));
        let revoked = self.revocations_since(old);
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
