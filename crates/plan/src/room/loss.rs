//! Whether the rest of the cluster has room to rebuild what some nodes hold.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use baton_proto::limits::REPLICAS;
use baton_proto::{Base, BaseId, NodeId, ShardId};

use super::{Account, Forecast, Need, Size};
use crate::domains::Domains;

#[derive(Clone, Copy)]
pub struct Node {
    pub shards: u16,
    pub account: Account,
    /// It is neither being removed nor revoked, and does not lack a zone.
    pub is_staying: bool,
    /// It counts as lost, beside whichever nodes are asked about.
    pub is_down: bool,
}

impl Node {
    fn takes_replicas(&self) -> bool {
        self.is_staying && !self.is_down
    }
}

pub struct Volume {
    pub shards: [ShardId; REPLICAS],
    pub size_bytes: u64,
    /// A clone's counts all of its image.
    pub footprint_bytes: u64,
    /// The same for the clones of one image.
    pub image: Option<usize>,
    /// That image, if its target has reported it.
    pub base: Option<Base>,
}

/// Which volumes each node holds.
pub struct Holdings<'a> {
    nodes: BTreeMap<NodeId, (Node, Vec<&'a Volume>)>,
    domains: Domains,
    /// Each is taken to be as large as its smallest clone.
    image_bytes: BTreeMap<usize, u64>,
    bases: BTreeSet<(NodeId, BaseId)>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Loss {
    pub copied_bytes: u64,
    /// Volumes that no room would mend: they lose their majority, or no node is in a domain that they may use.
    pub unplaceable: u64,
    /// Those of them that lose their majority.
    pub stopped: u64,
    /// Volumes that would wait for room.
    pub waiting: u64,
    pub lacked_bytes: u64,
}

impl<'a> Holdings<'a> {
    pub fn new(
        nodes: impl IntoIterator<Item = (NodeId, Node)>,
        domains: Domains,
        volumes: &'a [Volume],
    ) -> Self {
        let mut nodes = BTreeMap::from_iter(nodes.into_iter().map(|(id, it)| (id, (it, vec![]))));
        let (mut image_bytes, mut bases) = (BTreeMap::new(), BTreeSet::new());
        for volume in volumes {
            for node in BTreeSet::from(volume.shards.map(|it| it.node)) {
                nodes.entry(node).and_modify(|(_, held)| held.push(volume));
                bases.extend(volume.base.map(|it| (node, it.id)));
            }
            if let Some(image) = volume.image.filter(|_| volume.footprint_bytes > 0) {
                let least = image_bytes.entry(image).or_insert(u64::MAX);
                *least = volume.footprint_bytes.min(*least);
            }
        }
        Self { nodes, domains, image_bytes, bases }
    }

    pub fn provisioned_bytes(&self, node: NodeId) -> u64 {
        self.nodes[&node].1.iter().map(|it| it.size_bytes).fold(0, u64::saturating_add)
    }

    /// What copies may still take there.
    pub fn free_bytes(&self, node: NodeId) -> u64 {
        let node = &self.nodes[&node].0;
        if node.takes_replicas() { node.account.free_bytes() } else { 0 }
    }

    /// How much more the node would need if its clones shared nothing.
    pub fn shared_bytes(&self, node: NodeId) -> u64 {
        let (Node { account, .. }, held) = &self.nodes[&node];
        let apart = held.iter().map(|it| it.footprint_bytes).fold(0, u64::saturating_add);
        // A node that is being filled holds less than its replicas' footprints too, and shares nothing.
        let mut seen = BTreeSet::new();
        let repeated = held.iter().filter_map(|it| it.image).filter(|&it| !seen.insert(it));
        let most = repeated.map(|it| self.bytes_of(it)).fold(0, u64::saturating_add);
        apart.saturating_sub(account.settled().used_bytes).min(most)
    }

    pub fn loss_of(&self, lost: &BTreeSet<NodeId>) -> Loss {
        let (forecast, mut loss) = (self.forecast_without(lost), Loss::default());
        let takers =
            forecast.accounts.iter().map(|(at, _)| usize::from(self.nodes[&at.node].0.shards));
        let shards_left: usize = takers.sum();
        let (mut needs, mut clones) = (Vec::new(), BTreeMap::<_, usize>::new());
        let down = self.nodes.iter().filter(|(_, (it, _))| it.is_down).map(|(&id, _)| id);
        let absent = lost | &down.collect();
        for &node in &absent {
            let mut shared_bytes = self.shared_bytes(node);
            for &&Volume { shards, footprint_bytes: mut bytes, image, base, .. } in
                &self.nodes[&node].1
            {
                let size = Size { bytes, base };
                let is_asked_about = shards.iter().any(|it| lost.contains(&it.node));
                let mut gone = shards.into_iter().filter(|it| absent.contains(&it.node));
                let Some(from) = gone.next().filter(|it| it.node == node) else { continue };
                let stops = gone.next().is_some();
                if stops || !forecast.has_place(&Need { from, shards, size }) {
                    loss.stopped += u64::from(is_asked_about && stops);
                    loss.unplaceable += u64::from(is_asked_about);
                    continue;
                }
                // At worst, each shard that is left needs a copy of the image.
                if let Some(image) = image
                    && *clones.entry(image).and_modify(|it| *it += 1).or_insert(1) > shards_left
                {
                    let saved = self.bytes_of(image).min(shared_bytes).min(bytes);
                    (bytes, shared_bytes) = (bytes - saved, shared_bytes - saved);
                }
                loss.copied_bytes = loss.copied_bytes.saturating_add(bytes);
                let size = if base.is_some() { size } else { bytes.into() };
                needs.push(((), Need { from, shards, size }));
            }
        }
        needs.sort_by_key(|(_, need)| Reverse(need.size.bytes));
        let shortfall = forecast.shortfall(needs);
        let lacked_bytes = shortfall.lacked_bytes.into_values().fold(0, u64::saturating_add);
        Loss { waiting: shortfall.waiting.len() as u64, lacked_bytes, ..loss }
    }

    fn bytes_of(&self, image: usize) -> u64 {
        self.image_bytes.get(&image).copied().unwrap_or(0)
    }

    fn forecast_without(&self, lost: &BTreeSet<NodeId>) -> Forecast {
        let takers =
            self.nodes.iter().filter(|(id, (node, _))| node.takes_replicas() && !lost.contains(id));
        let accounts = takers.map(|(&id, (node, _))| (id, node.account));
        Forecast::new(accounts, self.domains.clone(), self.bases.clone())
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::admin::Zone;

    use super::*;

    /// The nodes go round the racks.
    fn in_racks(
        racks: u64,
        nodes: impl Iterator<Item = (NodeId, Node)>,
        volumes: &[Volume],
    ) -> Holdings<'_> {
        let nodes = Vec::from_iter(nodes.map(|(id, it)| (id, it, (id.0 % racks).to_string())));
        let places = nodes.iter().map(|(id, it, rack)| (*id, &Zone::None, &**rack, it.is_staying));
        Holdings::new(nodes.iter().map(|it| (it.0, it.1)), Domains::new(places), volumes)
    }

    /// Nodes 0 and 3 share a rack, and each node may fill to 870.
    fn nodes(used: [u64; 4]) -> impl Iterator<Item = (NodeId, Node)> {
        (0..).zip(used).map(|(id, used)| {
            let account = Account::new(1000, used);
            (NodeId(id), Node { shards: 1, account, is_staying: true, is_down: false })
        })
    }

    fn volumes(count: usize, footprint_bytes: u64, image: Option<usize>) -> Vec<Volume> {
        let shards = [0, 1, 2].map(|id| ShardId { node: NodeId(id), index: 0 });
        (0..count)
            .map(|_| Volume { shards, size_bytes: 500, footprint_bytes, image, base: None })
            .collect()
    }

    fn loss(used: [u64; 4], volumes: &[Volume], lost: &[u64]) -> Loss {
        in_racks(3, nodes(used), volumes).loss_of(&lost.iter().copied().map(NodeId).collect())
    }

    #[test]
    fn room_counts_only_in_a_rack_that_the_volume_may_use() {
        let volumes = volumes(3, 100, None);
        let fits = Loss { copied_bytes: 300, ..Loss::default() };
        assert_eq!(loss([300, 300, 300, 570], &volumes, &[0]), fits);
        let short = Loss { waiting: 1, lacked_bytes: 30, ..fits };
        assert_eq!(loss([300, 300, 300, 600], &volumes, &[0]), short);
        for (lost, stopped) in [(&[1][..], 0), (&[0, 3], 0), (&[0, 1], 3)] {
            assert_eq!(
                loss([300, 300, 300, 0], &volumes, lost),
                Loss { unplaceable: 3, stopped, ..Loss::default() }
            );
        }
    }

    /// Each node has a rack of its own, and the last has room for 170.
    fn beside_a_dead_node(volumes: &[Volume]) -> Holdings<'_> {
        let node = |(id, used)| {
            let account = Account::new(1000, used);
            (NodeId(id), Node { shards: 1, account, is_staying: true, is_down: id == 2 })
        };
        in_racks(5, (0..).zip([870, 870, 870, 870, 700]).map(node), volumes)
    }

    /// W328.
    #[test]
    fn a_dead_node_has_no_vote_and_no_room() {
        let volumes = volumes(1, 100, None);
        let holdings = beside_a_dead_node(&volumes);
        assert_eq!(holdings.loss_of(&[NodeId(0)].into()).unplaceable, 1);
        assert_eq!(holdings.loss_of(&[NodeId(2)].into()).unplaceable, 0);
        let nodes = nodes([0; 4]).map(|(id, it)| (id, Node { is_down: id.0 == 2, ..it }));
        let holdings = in_racks(3, nodes, &volumes);
        assert_eq!([1, 2].map(|it| holdings.free_bytes(NodeId(it))), [870, 0]);
        assert_eq!(holdings.loss_of(&[NodeId(3)].into()), Loss::default());
    }

    /// W328.
    #[test]
    fn a_dead_nodes_rebuild_takes_room_from_the_next() {
        let mut volumes = volumes(2, 100, None);
        volumes[1].shards[2].node = NodeId(3);
        let loss = beside_a_dead_node(&volumes).loss_of(&[NodeId(3)].into());
        assert_eq!((loss.waiting, loss.lacked_bytes), (1, 30));
    }

    /// W325.
    #[test]
    fn a_rack_whose_nodes_are_all_leaving_keeps_no_replicas_apart() {
        let volumes = volumes(1, 100, None);
        let nodes = nodes([0; 4]).map(|(id, it)| (id, Node { is_staying: id.0 != 2, ..it }));
        let loss = in_racks(3, nodes, &volumes).loss_of(&[NodeId(1)].into());
        assert_eq!(loss, Loss { copied_bytes: 100, ..Loss::default() });
    }

    #[test]
    fn an_image_is_counted_once_for_each_shard_only_if_its_clones_share_it() {
        let clones = volumes(8, 100, Some(0));
        assert_eq!(in_racks(3, nodes([100; 4]), &clones).shared_bytes(NodeId(0)), 700);
        assert_eq!(loss([100, 100, 100, 0], &clones, &[0]).copied_bytes, 300);
        assert_eq!(loss([800, 800, 800, 0], &clones, &[0]).copied_bytes, 800);
        assert_eq!(in_racks(3, nodes([100; 4]), &volumes(8, 100, None)).shared_bytes(NodeId(0)), 0);
    }

    #[test]
    fn one_of_ten_racks_is_repairable_up_to_the_fullness_that_the_guide_gives() {
        let placed = |nth: u64| {
            [0, 1, 2].map(|it| ShardId {
                node: NodeId((nth + it * [1, 3, 7][nth as usize / 100 % 3]) % 100),
                index: 0,
            })
        };
        let volume = |nth| Volume {
            shards: placed(nth),
            size_bytes: 0,
            footprint_bytes: 100,
            image: None,
            base: None,
        };
        let volumes = Vec::from_iter((0..40_000).map(volume));
        for (percent, fits) in [(77, true), (79, false)] {
            let account = Account::new(120_000 * 100 / percent, 120_000);
            let node =
                |id| (NodeId(id), Node { shards: 1, account, is_staying: true, is_down: false });
            let holdings = in_racks(10, (0..100).map(node), &volumes);
            assert!((0..100).all(|id| holdings.loss_of(&[NodeId(id)].into()).waiting == 0));
            for rack in 0..10 {
                let lost = (rack..100).step_by(10).map(NodeId).collect();
                assert_eq!(holdings.loss_of(&lost).waiting == 0, fits, "{percent}%");
            }
        }
    }
}
