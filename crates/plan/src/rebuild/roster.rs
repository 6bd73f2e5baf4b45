//! Which nodes there are, and which members are revoked, by what the nodes remember.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::admin::{Listing, NodeMode, Recollection};
use baton_proto::limits::REPLICAS;
use baton_proto::{Identity, NodeId, Role};

pub struct Roster {
    pub nodes: BTreeMap<NodeId, Listing>,
    pub revoked: BTreeSet<Identity>,
    /// The fingerprints of keys that have been replaced.
    pub replaced: BTreeSet<(Identity, u128)>,
    /// Those that are not revoked, and of which every shard has answered.
    present: BTreeSet<NodeId>,
    /// The latest era of their marks.
    era: u64,
}

impl Roster {
    /// `catalog` is what is left of it, which any node that lists the same node overrules.
    ///
    /// A revoked node can connect to a controller that has forgotten it, and may say anything. So a
    /// node is believed only if neither the catalog nor most nodes have it as revoked.
    pub fn new(mut said: BTreeMap<NodeId, Recollection>, catalog: Recollection) -> Self {
        let mut votes = BTreeMap::<_, usize>::new();
        for member in said.values().flat_map(|it| BTreeSet::from_iter(&it.revoked)) {
            *votes.entry(member.clone()).or_default() += 1;
        }
        votes.retain(|_, count| 2 * *count > said.len());
        let mut revoked: BTreeSet<_> = votes.into_keys().chain(catalog.revoked).collect();
        let shut_out = |revoked: &BTreeSet<Identity>| -> BTreeSet<_> {
            let nodes = revoked.iter().filter(|member| member.role == Role::Node);
            nodes.map(|member| NodeId::named(&member.name)).collect()
        };
        let distrusted = shut_out(&revoked);
        said.retain(|node, _| !distrusted.contains(node));
        revoked.extend(said.values().flat_map(|it| it.revoked.iter().cloned()));
        let distrusted = shut_out(&revoked);
        said.retain(|node, _| !distrusted.contains(node));

        let mut versions = BTreeMap::<NodeId, Vec<(&Listing, usize)>>::new();
        let told =
            said.iter().flat_map(|(&teller, it)| it.nodes.iter().map(move |it| (teller, it)));
        for (teller, listing) in told {
            let versions = versions.entry(listing.node).or_default();
            // Its own word breaks a tie.
            let weight = if teller == listing.node { 3 } else { 2 };
            match versions.iter_mut().find(|(version, _)| *version == listing) {
                Some((_, votes)) => *votes += weight,
                None => versions.push((listing, weight)),
            }
        }
        let commonest =
            versions.into_values().filter_map(|it| it.into_iter().max_by_key(|it| it.1));
        let listings = catalog.nodes.into_iter().chain(commonest.map(|(it, _)| it.clone()));
        let marks = said.values().filter_map(|it| it.mark).chain(catalog.mark);
        Self {
            nodes: listings.map(|listing| (listing.node, listing)).collect(),
            revoked,
            replaced: said.values().flat_map(|it| it.replaced.iter().cloned()).collect(),
            era: marks.map(|mark| mark.era).max().unwrap_or(0),
            present: said.into_keys().collect(),
        }
    }

    /// Whether a rebuild without these nodes would pass for complete, and so miss what only they know.
    pub fn could_do_without(cluster: Recollection, absent: &BTreeSet<NodeId>) -> bool {
        let mut roster = Self::new(BTreeMap::new(), cluster);
        roster.present = roster.absent().filter(|node| !absent.contains(node)).collect();
        absent.is_empty() || roster.blind_spot().is_none()
    }

    pub fn era(&self) -> u64 {
        self.era
    }

    pub fn present(&self) -> impl Iterator<Item = &Listing> {
        self.nodes.values().filter(|it| self.present.contains(&it.node))
    }

    /// One of its shards has not answered.
    pub fn note_silent(&mut self, node: NodeId) {
        self.present.remove(&node);
    }

    pub fn is_absent(&self, node: NodeId) -> bool {
        !self.present.contains(&node)
    }

    /// Those that have not said what they hold. Even one that was removed may have a last copy.
    pub fn unlisted(&self) -> impl Iterator<Item = NodeId> {
        let is_revoked =
            |it: &Listing| self.revoked.contains(&Identity::new(Role::Node, &it.node_name));
        let nodes = self.nodes.values();
        nodes.filter(move |it| self.is_absent(it.node) && !is_revoked(it)).map(|it| it.node)
    }

    /// The absent nodes that may hold something, and may come back.
    pub fn absent(&self) -> impl Iterator<Item = NodeId> {
        self.unlisted().filter(|node| self.nodes[node].site.mode != NodeMode::Removed)
    }

    /// Why a volume could be hidden wholly, if one could. Each has been on at least two nodes, and in
    /// two racks wherever there are three.
    pub(super) fn blind_spot(&self) -> Option<String> {
        let absent: Vec<_> = self.absent().map(|node| &self.nodes[&node]).collect();
        let racks = |nodes: &mut dyn Iterator<Item = &Listing>| {
            BTreeSet::from_iter(nodes.map(|it| it.site.rack.clone())).len()
        };
        let mut in_use = self.present().filter(|it| it.site.mode != NodeMode::Removed);
        let is_one_rack =
            racks(&mut absent.iter().copied()) == 1 && racks(&mut in_use) >= REPLICAS - 1;
        if self.present.is_empty() {
            let remedy = "if this controller's log says that its key has been replaced, give it a \
                          new one with `baton cert issue`";
            Some(format!("no node has answered ({remedy})"))
        } else if absent.len() > 1 && !is_one_rack {
            Some(format!(
                "{} nodes are absent, and may have whole volumes between them",
                absent.len()
            ))
        } else {
            None
        }
    }
}
