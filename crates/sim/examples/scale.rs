//! A fleet and one ten times its size, placed by the real placement, through a 3 s glitch of
//! everything in which a rack is lost. What a node sends and holds must not grow with the fleet.
//!
//!     cargo run --release -p baton-sim --example scale
//!
//! Given the numbers of nodes, hosts and volumes, it instead takes that fleet through a storm, a pileup,
//! and a rack's absence and return:
//!
//!     cargo run --release -p baton-sim --example scale -- 200 6000 400000

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_plan::placement::{Load, Placer, Site};
use baton_proto::VolumeId;
use baton_sim::check::Verdict;
use baton_sim::{Dice, Fleet, ms};
use cap::Cap;
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

const RACK_NODES: usize = 10;
const HOSTS_PER_NODE: usize = 6;
/// Eight volumes to three VMs, as 40,000 are to 15,000.
const VM_DISKS: [usize; 3] = [2, 3, 3];
const GLITCH: Duration = ms(3000);
const STALL_MAX: Duration = ms(10_000);
/// When an absent rack's replicas are demoted, and when it returns.
const DEMOTIONS: Range<Duration> = ms(29_000)..ms(35_000);
const ABSENCE: Duration = ms(40_000);
const RETURN_MAX_S: u32 = 120;
/// For a fleet ten times the size. A smaller step is allowed its share of that.
const GROWTH_MAX: f64 = 1.5;

/// Each is the mean over the nodes, and the greatest.
struct Figures {
    calm_messages_per_s: [f64; 2],
    storm_messages: [f64; 2],
    memory_mib: [f64; 2],
}

fn main() -> Verdict {
    let counts = std::env::args().skip(1).map(|it| it.parse().expect("a number"));
    match counts.collect::<Vec<_>>()[..] {
        [] => compare([100, 1000], 400),
        [nodes, hosts, volumes] => weather(nodes, hosts, volumes),
        _ => panic!("give the numbers of nodes, hosts and volumes, or nothing"),
    }
}

#[test]
fn only_a_lost_racks_targets_change_through_a_storm_a_pileup_and_its_return() -> Verdict {
    weather(40, 100, 800)
}

fn weather(nodes: usize, hosts: usize, volumes: usize) -> Verdict {
    let mut fleet = populate(nodes, hosts, volumes)?;
    let (before, volumes) = (fleet.targets().clone(), fleet.targets().len() as u32);
    let (rack, busy) = (Vec::from_iter(0..RACK_NODES), fleet.busy_vms());
    println!("{nodes} nodes, {hosts} hosts, {volumes} volumes, {} busy VMs", busy.len());
    let judge = |fleet: &mut Fleet, phase: &str, lost: &[usize]| {
        let (changed, stall) = (changed_once(&before, fleet, lost), fleet.take_longest_stall());
        let [served, degraded] = fleet.service();
        println!(
            "{phase}: longest stall {stall:.3?}; {changed} changes so far, {degraded} degraded"
        );
        assert!(stall <= STALL_MAX && served >= volumes);
    };
    judge(&mut fleet, "calm", &[]);

    fleet.cut_off_hosts(GLITCH);
    fleet.run_for(GLITCH + ms(2000))?;
    judge(&mut fleet, "every host cut off for 3 s", &[]);

    for &vm in &busy {
        fleet.report_paths(vm);
        fleet.migrate(vm);
    }
    fleet.run_for(ms(2000))?;
    assert_eq!(fleet.open_calls(), 0);
    judge(&mut fleet, "every busy VM reported and moved at once", &[]);

    fleet.cut_off(&rack, ABSENCE);
    fleet.run_for(ms(3000))?;
    judge(&mut fleet, "a rack cut off", &rack);
    fleet.rest_for(DEMOTIONS.start - ms(3000))?;
    fleet.run_for(DEMOTIONS.end - DEMOTIONS.start)?;
    judge(&mut fleet, "its replicas demoted", &rack);
    fleet.rest_for(ABSENCE - DEMOTIONS.end)?;

    let mut seconds = 0;
    while fleet.service() != [volumes, 0] {
        assert!(seconds < RETURN_MAX_S, "{:?} are served, and degraded", fleet.service());
        fleet.run_for(ms(1000))?;
        seconds += 1;
    }
    judge(&mut fleet, &format!("its return, which took {seconds} s"), &rack);
    println!("{} requests checked", fleet.answered());
    Ok(())
}

/// Asserts that each target of the `lost` nodes has changed once, and no other. Returns their number.
fn changed_once(before: &BTreeMap<VolumeId, Vec<usize>>, fleet: &Fleet, lost: &[usize]) -> usize {
    let mut changed = 0;
    for (before, after) in before.values().zip(fleet.targets().values()) {
        let is_lost = lost.contains(before.last().expect("each volume has had a target"));
        assert_eq!(after.len(), before.len() + usize::from(is_lost), "{before:?} became {after:?}");
        changed += usize::from(is_lost);
    }
    changed
}

#[test]
fn a_node_sends_and_holds_no_more_in_a_fleet_three_times_the_size() -> Verdict {
    compare([100, 300], 16)
}

fn compare(nodes: [usize; 2], volumes_per_node: usize) -> Verdict {
    let (small, large) =
        (measure(nodes[0], volumes_per_node)?, measure(nodes[1], volumes_per_node)?);
    let growth_max = GROWTH_MAX.powf((nodes[1] as f64 / nodes[0] as f64).log10());
    println!("per node (mean, most), with nodes:{:>22}{:>22}", nodes[0], nodes[1]);
    for (name, [mean, most], [large_mean, large_most]) in [
        ("messages a second, calm", small.calm_messages_per_s, large.calm_messages_per_s),
        ("messages in the 7 s storm", small.storm_messages, large.storm_messages),
        ("MiB after it", small.memory_mib, large.memory_mib),
    ] {
        println!("{name:34}{mean:11.1}{most:11.1}{large_mean:11.1}{large_most:11.1}");
        assert!(large_mean <= growth_max * mean && large_most <= growth_max * most);
    }
    Ok(())
}

fn populate(nodes: usize, hosts: usize, volumes: usize) -> Verdict<Fleet> {
    let mut fleet = Fleet::new(Dice::new(0), nodes, hosts)?;
    let mut placer = placer(nodes);
    let vms = volumes * VM_DISKS.len() / VM_DISKS.iter().sum::<usize>();
    for (vm, disks) in VM_DISKS.into_iter().cycle().take(vms).enumerate() {
        fleet.add_vm(&Vec::from_iter((0..disks).map(|_| placer.place().expect("there is room"))));
        if vm % nodes == 0 {
            fleet.run_for(ms(2))?;
        }
    }
    fleet.run_for(ms(4000))?;
    Ok(fleet)
}

fn measure(nodes: usize, volumes_per_node: usize) -> Verdict<Figures> {
    let mut fleet = populate(nodes, HOSTS_PER_NODE * nodes, nodes * volumes_per_node)?;
    fleet.take_sent();
    fleet.run_for(ms(1000))?;
    let (calm, before) = (fleet.take_sent(), fleet.targets().clone());

    let lost = Vec::from_iter(0..RACK_NODES);
    fleet.glitch(GLITCH, &lost);
    fleet.run_for(GLITCH + ms(4000))?;
    let moved = changed_once(&before, &fleet, &lost);
    let (volumes, requests, stall) = (before.len(), fleet.answered(), fleet.take_longest_stall());
    println!("{nodes} nodes, {volumes} volumes: {moved} changed target, once each, and no other");
    println!("  {requests} requests checked; the longest stall was {stall:.2?}");
    assert!(stall <= GLITCH + ms(2000));

    let storm = fleet.take_sent();
    let weigh = |node| {
        let (shard, with) = (fleet.take_shard(node), ALLOCATOR.allocated());
        drop(shard);
        (with - ALLOCATOR.allocated()) as f64 / f64::from(1 << 20)
    };
    Ok(Figures {
        calm_messages_per_s: spread(calm.iter().map(|&sent| sent as f64)),
        storm_messages: spread(storm[RACK_NODES..].iter().map(|&sent| sent as f64)),
        memory_mib: spread((RACK_NODES..nodes).map(weigh)),
    })
}

fn placer(nodes: usize) -> Placer {
    let site =
        |n| Site { node: Fleet::shard_id(n).node, domain: (n / RACK_NODES).to_string(), shards: 1 };
    let mut placer = Placer::new(&Vec::from_iter((0..nodes).map(site)), 0);
    let load =
        Load { up: true, room: baton_plan::room::Account::new(1 << 48, 0), ..Load::default() };
    (0..nodes).for_each(|node| placer.set_load(Fleet::shard_id(node), load));
    placer
}

fn spread(values: impl ExactSizeIterator<Item = f64>) -> [f64; 2] {
    let count = values.len() as f64;
    values.fold([0.0; 2], |[mean, most], value| [mean + value / count, most.max(value)])
}
