use std::collections::{BTreeMap, BTreeSet};

use super::*;

const IDLE: Load = Load {
    up: true,
    cramped: false,
    unwell: false,
    retiring: false,
    replicas: 0,
    targets: 0,
    room: Account::new(1000, 0),
    requests_per_s: 0,
};

/// Node `n` is in rack `n % racks`.
fn cluster(nodes: u64, racks: u64, shards: u16) -> Placer {
    let site = |n| Site { node: NodeId(n), domain: format!("r{}", n % racks), shards };
    let mut placer = Placer::new(&(0..nodes).map(site).collect::<Vec<_>>(), 7);
    for node in 0..nodes {
        (0..shards).for_each(|index| placer.set_load(ShardId { node: NodeId(node), index }, IDLE));
    }
    placer
}

fn shard(node: u64) -> ShardId {
    ShardId { node: NodeId(node), index: 0 }
}

fn place(placer: &mut Placer, volumes: usize) -> Vec<[ShardId; 3]> {
    (0..volumes).map(|_| placer.place().unwrap()).collect()
}

fn counts(shards: impl IntoIterator<Item = ShardId>) -> BTreeMap<ShardId, usize> {
    let mut counts = BTreeMap::new();
    shards.into_iter().for_each(|shard| *counts.entry(shard).or_default() += 1);
    counts
}

fn least_and_most(counts: &BTreeMap<ShardId, usize>) -> (usize, usize) {
    (*counts.values().min().unwrap(), *counts.values().max().unwrap())
}

fn peers(volumes: &[[ShardId; 3]]) -> BTreeMap<ShardId, usize> {
    let pairs =
        volumes.iter().flat_map(|&[a, b, c]| [(a, b), (a, c), (b, a), (b, c), (c, a), (c, b)]);
    counts(pairs.collect::<BTreeSet<_>>().into_iter().map(|(shard, _)| shard))
}

#[test]
fn replicas_are_in_three_racks_or_as_many_as_there_are() {
    for (nodes, racks) in [(3, 3), (7, 3), (40, 8), (4, 2), (3, 1), (20, 1)] {
        for shards in place(&mut cluster(nodes, racks, 2), 500) {
            let distinct = |of| shards.iter().map(|s| s.node.0 % of).collect::<BTreeSet<_>>().len();
            assert_eq!((distinct(nodes), distinct(racks) as u64), (3, racks.min(3)));
        }
    }
}

#[test]
fn replicas_and_first_targets_are_even_from_the_first_volumes_on() {
    for volumes in [48, 1200] {
        let placed = place(&mut cluster(6, 3, 2), volumes);
        for counts in [counts(placed.concat()), counts(placed.iter().map(|shards| shards[0]))] {
            let (least, most) = least_and_most(&counts);
            assert!(counts.len() == 12 && most - least <= 2, "{counts:?}");
        }
    }
}

#[test]
fn a_shard_has_as_few_peers_among_a_thousand_nodes_as_among_a_hundred() {
    for (nodes, racks) in [(99, 3), (999, 3), (100, 10), (1000, 25)] {
        let placed = place(&mut cluster(nodes, racks, 2), 200 * nodes as usize);
        let (fewest_peers, most_peers) = least_and_most(&peers(&placed));
        assert!(fewest_peers >= 4 && most_peers <= 18, "{nodes}: {fewest_peers} to {most_peers}");
        for counts in [counts(placed.concat()), counts(placed.iter().map(|shards| shards[0]))] {
            let (least, most) = least_and_most(&counts);
            assert!(most * 10 <= least * 12, "{nodes} nodes: {least} to {most}");
        }
    }
}

#[test]
fn most_of_a_shards_volumes_are_shared_with_four_peers_and_a_nodes_with_many() {
    for (nodes, racks) in [(48, 3), (100, 10), (97, 10), (1000, 25)] {
        let placed = place(&mut cluster(nodes, racks, 4), 400 * nodes as usize);
        let mut shared = BTreeMap::<ShardId, Vec<ShardId>>::new();
        for &[a, b, c] in &placed {
            for (shard, others) in [(a, [b, c]), (b, [a, c]), (c, [a, b])] {
                shared.entry(shard).or_default().extend(others);
            }
        }
        let (mut with_four, mut peer_nodes) = (0, BTreeMap::<NodeId, BTreeSet<NodeId>>::new());
        for (shard, others) in shared {
            let mut ranked = Vec::from_iter(counts(others));
            ranked.sort_by_key(|&(_, volumes)| std::cmp::Reverse(volumes));
            for &(peer, volumes) in ranked.iter().take(4) {
                with_four += volumes;
                peer_nodes.entry(shard.node).or_default().insert(peer.node);
            }
        }
        let share = with_four as f64 / (6 * placed.len()) as f64;
        let fewest = peer_nodes.values().map(BTreeSet::len).min().unwrap();
        assert!(share >= 0.8 && fewest >= 10, "{nodes} nodes: {share}, {fewest}");
    }
}

#[test]
fn a_fuller_or_busier_shard_gets_fewer_volumes() {
    for load in
        [Load { room: Account::new(1000, 500), ..IDLE }, Load { requests_per_s: 50_000, ..IDLE }]
    {
        let mut placer = cluster(6, 3, 1);
        placer.set_load(shard(0), load);
        let counts = counts(place(&mut placer, 600).concat());
        assert!(2 * counts[&shard(0)] < counts[&shard(3)], "{counts:?}");
    }
}

#[test]
fn a_node_that_is_down_is_used_only_if_its_rack_has_no_other_and_never_as_the_target() {
    let mut placer = cluster(4, 3, 1);
    placer.set_load(shard(0), Load::default());
    assert!(!place(&mut placer, 50).concat().contains(&shard(0)));
    placer.set_load(shard(3), Load::default());
    assert!(place(&mut placer, 50).iter().all(|[.., last]| last.node.0 % 3 == 0));
    placer.set_load(shard(1), Load::default());
    assert_eq!(placer.place(), Err(NoPlace::TooFewNodes));
}

/// W940.
#[test]
fn one_full_rack_of_three_is_done_without_and_two_leave_no_room() {
    for full in [Load { room: Account::new(1000, 950), ..IDLE }, Load { cramped: true, ..IDLE }] {
        let mut placer = cluster(3, 3, 1);
        placer.set_load(shard(1), full);
        assert!(place(&mut placer, 10).iter().all(|[.., last]| *last == shard(1)));
        for second in [full, Load::default()] {
            placer.set_load(shard(2), second);
            assert_eq!(placer.place(), Err(NoPlace::NoRoom));
        }
        assert_eq!(cluster(3, 3, 1).place_avoiding(&[NodeId(1)]), Err(NoPlace::NoRoom));
        let mut placer = cluster(4, 3, 1);
        placer.set_load(shard(0), full);
        assert!(!place(&mut placer, 10).concat().contains(&shard(0)));
    }
}

#[test]
fn fewer_than_three_nodes_hold_no_volume() {
    for nodes in 0..3 {
        assert_eq!(cluster(nodes, 3, 4).place(), Err(NoPlace::TooFewNodes));
    }
}

#[test]
fn a_lost_nodes_replicas_spread_over_several_others_and_keep_to_three_racks() {
    let mut placer = cluster(30, 3, 1);
    let lost = shard(4);
    let mut heirs = Vec::new();
    for shards in place(&mut placer, 3000).into_iter().filter(|shards| shards.contains(&lost)) {
        let kept: Vec<_> = shards.into_iter().filter(|&shard| shard != lost).collect();
        let heir = placer.replacement(&kept, |to| to != lost).unwrap();
        assert!(heir != lost && heir.node.0 % 3 == lost.node.0 % 3);
        placer.count_replica(heir);
        heirs.push(heir);
    }
    assert!(counts(heirs).len() >= 4);
    assert_eq!(cluster(3, 3, 1).replacement(&[shard(0), shard(1)], |to| to != shard(2)), None);
}

#[test]
fn one_seed_gives_one_placement() {
    assert_eq!(place(&mut cluster(200, 5, 2), 300), place(&mut cluster(200, 5, 2), 300));
}

/// H82.
#[test]
fn no_replica_is_placed_on_a_node_that_is_down_while_any_other_would_do() {
    let sites = [0, 1, 2, 3, 4].map(|n| Site { node: NodeId(n), domain: n.to_string(), shards: 1 });
    for down in (0..5).flat_map(|a| (0..a).map(move |b| [NodeId(a), NodeId(b)])) {
        let mut placer = Placer::new(&sites, 0);
        for &Site { node, .. } in &sites {
            placer.set_load(ShardId { node, index: 0 }, Load { up: !down.contains(&node), ..IDLE });
        }
        for _ in 0..20 {
            assert!(placer.place().unwrap().iter().all(|it| !down.contains(&it.node)));
        }
    }
}

#[test]
fn a_bases_clones_keep_to_few_shards_of_every_node_until_they_are_many() {
    let as_of = baton_proto::AsOf::Detached { highest: Default::default(), last_change: 1 };
    let base = BaseId { volume: baton_proto::VolumeId(1), as_of };
    let mut placer = cluster(6, 3, 8);
    let all = Vec::from_iter((0..1024).flat_map(|_| placer.place_clone(base, &[]).unwrap()));
    let (hundred, thousand) = (counts(all[..300].to_vec()), counts(all));
    assert_eq!((hundred.len(), thousand.len()), (6, 48));
    assert!(least_and_most(&hundred).1 <= 54 && least_and_most(&thousand).1 <= 68);

    let down = Load { up: false, ..IDLE };
    hundred.keys().for_each(|&shard| placer.set_load(shard, down));
    assert!(placer.place_clone(base, &[]).unwrap().iter().all(|it| !hundred.contains_key(it)));
}

#[test]
fn a_disk_goes_beside_another_unless_a_shard_there_is_down_full_or_shares_a_rack() {
    let mut placer = cluster(6, 3, 1);
    let first = placer.place().unwrap();
    let second = placer.place_beside(&first, &[]).unwrap();
    assert!(BTreeSet::from(first) == BTreeSet::from(second) && first[0] != second[0]);

    assert_eq!(placer.place_beside(&first, &[first[1].node]), None);
    assert_eq!(placer.place_beside(&[0, 1, 3].map(shard), &[]), None);
    for load in [Load { up: false, ..IDLE }, Load { room: Account::new(1000, 950), ..IDLE }] {
        placer.set_load(first[2], load);
        assert_eq!(placer.place_beside(&first, &[]), None);
    }
}

/// How many replicas the small nodes get for each byte, over what the large ones get.
fn small_nodes_excess(nodes: u64, racks: u64, is_small: impl Fn(u64) -> bool) -> f64 {
    let (mut placer, capacity) = (cluster(nodes, racks, 1), |n| if is_small(n) { 1 } else { 10 });
    for node in 0..nodes {
        placer.set_load(shard(node), Load { room: Account::new(capacity(node) << 40, 0), ..IDLE });
    }
    let counts = counts(place(&mut placer, 100 * nodes as usize).concat());
    let most = |small| {
        let alike = counts.iter().filter(|(it, _)| is_small(it.node.0) == small);
        alike.map(|(it, &count)| count as f64 / capacity(it.node.0) as f64).fold(0.0, f64::max)
    };
    most(true) / most(false)
}

/// W461.
#[test]
fn shards_get_replicas_in_proportion_to_their_capacities() {
    let excesses = [
        small_nodes_excess(6, 3, |node| node < 3),
        small_nodes_excess(100, 10, |node| node % 3 == 0),
        // The older half of each rack, and then whole racks that are each other's neighbours.
        small_nodes_excess(96, 3, |node| node < 48),
        small_nodes_excess(100, 10, |node| node % 10 < 4),
    ];
    assert!(excesses.iter().all(|it| (0.5..1.5).contains(it)), "{excesses:?}");
}
