//! What the loss of two or three nodes in different racks costs the target fleet, as the real placer lays
//! it out. Every such pair and triple is counted.
//!
//! ```text
//! cargo run --release -p baton-plan --example blast_radius [-- NODES RACKS SHARDS]
//! ```

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::placement::{Load, Placer, Site};
use baton_plan::room::Account;
use baton_proto::limits::REPLICAS;
use baton_proto::{NodeId, ShardId};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

const VMS_PER_NODE: u64 = 150;
/// Every three VMs have eight disks.
const DISKS: [usize; 3] = [3, 3, 2];
/// One VM in this many is busy, and those make half of the load.
const BUSY_ONE_IN: u32 = 100;

type Disk = [ShardId; REPLICAS];

#[derive(Clone, Copy)]
struct Shape {
    nodes: u64,
    racks: u64,
    shards: u16,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Result<Vec<u64>, _> = std::env::args().skip(1).map(|it| it.parse()).collect();
    let shape = match numbers?[..] {
        [] => Shape { nodes: 100, racks: 10, shards: 16 },
        [nodes @ (1..), racks @ (3..), shards @ 1..=256] if nodes.is_multiple_of(racks) => {
            Shape { nodes, racks, shards: shards as u16 }
        }
        _ => return Err("give NODES RACKS SHARDS, with three or more racks of one size".into()),
    };
    let (racks, each) = (shape.racks, shape.nodes / shape.racks);
    let pairs = racks * (racks - 1) / 2 * each.pow(2);
    let triples = racks * (racks - 1) * (racks - 2) / 6 * each.pow(3);
    for (name, is_together) in [("spread", false), ("together", true)] {
        let (_, vms) = lay_out(shape, is_together);
        let (stopped, lost) = (vms_on_every(&vms, 2), vms_on_every(&vms, 3));
        println!("A VM's disks {name}:");
        show("VMs stopped by two nodes", stopped.values().map(BTreeSet::len), pairs);
        show("VMs stopped by three", stopped_by_three(shape, &stopped).into_iter(), triples);
        show("VMs that lose data with three", lost.values().map(BTreeSet::len), triples);
        let rebuilds = (0..shape.nodes).step_by(each as usize + 1);
        let rebuilds = Vec::from_iter(rebuilds.map(|it| rebuild(shape, is_together, NodeId(it))));
        let [sources, takers] =
            [0, 1].map(|at| rebuilds.iter().map(|it| it[at]).sum::<usize>() / rebuilds.len());
        println!("  One node's rebuild is read from {sources} nodes, and written to {takers}");
        let [node, shard] = [busiest(&vms, |it| it.node), busiest(&vms, |it| it)];
        println!("  The busiest node logs {node:.2} times the mean, and shard {shard:.1} times");
    }
    Ok(())
}

fn lay_out(shape: Shape, is_together: bool) -> (Placer, Vec<Vec<Disk>>) {
    let Shape { nodes, racks, shards } = shape;
    let site = |node| Site { node: NodeId(node), domain: format!("r{}", node % racks), shards };
    let mut placer = Placer::new(&Vec::from_iter((0..nodes).map(site)), 1);
    let idle = Load { up: true, room: Account::new(1 << 40, 0), ..Load::default() };
    for node in (0..nodes).map(NodeId) {
        (0..shards).for_each(|index| placer.set_load(ShardId { node, index }, idle));
    }
    let vm = |&count: &usize| {
        let mut disks = Vec::<Disk>::new();
        for _ in 0..count {
            let beside = disks.first().filter(|_| is_together);
            let shards = beside.and_then(|first| placer.place_beside(first, &[]));
            disks.push(shards.unwrap_or_else(|| placer.place().expect("every node has room")));
        }
        disks
    };
    let vms = DISKS.iter().cycle().take((nodes * VMS_PER_NODE) as usize).map(vm).collect();
    (placer, vms)
}

/// For each set of so many nodes, the VMs that have a disk on all of them.
fn vms_on_every(vms: &[Vec<Disk>], count: usize) -> BTreeMap<Vec<u64>, BTreeSet<usize>> {
    let mut found = BTreeMap::<_, BTreeSet<_>>::new();
    for (vm, disks) in vms.iter().enumerate() {
        for (disk, first) in disks.iter().flat_map(|it| (0..REPLICAS).map(move |at| (it, at))) {
            let nodes = disk.iter().cycle().skip(first).take(count).map(|it| it.node.0);
            found.entry(Vec::from_iter(BTreeSet::from_iter(nodes))).or_default().insert(vm);
        }
    }
    found
}

/// The count for each triple that stops any.
fn stopped_by_three(shape: Shape, by_two: &BTreeMap<Vec<u64>, BTreeSet<usize>>) -> Vec<usize> {
    let mut counts = Vec::new();
    for pair in by_two.keys() {
        let is_apart = |third: &u64| pair.iter().all(|it| it % shape.racks != third % shape.racks);
        for third in (0..shape.nodes).filter(is_apart) {
            let others = pair.iter().map(|&it| vec![it.min(third), it.max(third)]);
            let others = Vec::from_iter(others.filter(|it| by_two.contains_key(it)));
            // A triple is counted with the first of its pairs.
            if others.iter().all(|it| it > pair) {
                let vms = others.iter().chain([pair]).flat_map(|it| &by_two[it]);
                counts.push(BTreeSet::from_iter(vms).len());
            }
        }
    }
    counts
}

/// How many nodes hold the other copies of a node's volumes, and how many take the new ones.
fn rebuild(shape: Shape, is_together: bool, dead: NodeId) -> [usize; 2] {
    let (mut placer, vms) = lay_out(shape, is_together);
    (0..shape.shards)
        .for_each(|index| placer.set_load(ShardId { node: dead, index }, Load::default()));
    let (mut sources, mut takers) = (BTreeSet::new(), BTreeSet::new());
    for disk in vms.iter().flatten() {
        let kept = Vec::from_iter(disk.iter().copied().filter(|it| it.node != dead));
        if kept.len() < REPLICAS {
            sources.extend(kept.iter().map(|it| it.node));
            let taker = placer.replacement(&kept, |_| true).inspect(|&it| placer.count_replica(it));
            takers.extend(taker.map(|it| it.node));
        }
    }
    [sources.len(), takers.len()]
}

/// The most writes that any one place logs, over the mean. A VM's are shared evenly by its disks.
fn busiest<P: Ord>(vms: &[Vec<Disk>], place: impl Fn(ShardId) -> P) -> f64 {
    let (mut writes, mut random) = (BTreeMap::<P, f64>::new(), Pcg64Mcg::seed_from_u64(1));
    for disks in vms {
        let load = if random.random_ratio(1, BUSY_ONE_IN) { BUSY_ONE_IN - 1 } else { 1 };
        for &shard in disks.iter().flatten() {
            *writes.entry(place(shard)).or_default() += f64::from(load) / disks.len() as f64;
        }
    }
    let most = writes.values().copied().fold(0.0, f64::max);
    most * writes.len() as f64 / writes.values().sum::<f64>()
}

/// `counts` are those of the cases that touch any VM.
fn show(what: &str, counts: impl Iterator<Item = usize> + Clone, cases: u64) {
    let mean = counts.clone().sum::<usize>() as f64 / cases as f64;
    let percent = 100.0 * counts.clone().count() as f64 / cases as f64;
    let most = counts.max().unwrap_or(0);
    println!("  {what}: {mean:.3} on average, and {most} at most; some in {percent:.2}% of cases");
}
