//! All nodes are suddenly very far apart.

use std::collections::{BTreeMap, VecDeque};

use baton_proto::Time;
use baton_sim::{Fault, Verb};
use baton_store::Config;

use super::*;

const DEPTH: usize = 32;

/// One volume's writes, as its VM has them: when each was sent, and how many the agent has taken.
#[derive(Default)]
struct Queue {
    sent: VecDeque<Time>,
    taken: usize,
}

fn delay_nodes(world: &mut World, by: Duration) {
    for from in world.node_pids() {
        for to in world.node_pids().filter(|&to| to != from) {
            world.inflict(Fault::Lag { from, to, by }, FOREVER);
        }
    }
}

/// Each volume writes 8 or 64 KiB twenty times a second, unless its queue is full. The simulator's TCP has no
/// window, so a lag that wavers stands for the waits that a real one causes while it grows.
fn longest_wait(seed: u64, fault: Option<Fault>) -> Verdict<Duration> {
    let mut dice = Dice::new(seed);
    let shape = Shape { hosts: 1, vms: vec![vec![[0, 1, 2]]; 24], ..shape() };
    let mut world = World::with_store(dice.fork(), &shape, &Config::default(), Trace::default())?;
    world.wait_until_attached()?;
    world.run_for(ms(1500))?;
    world.take_latencies();
    fault.into_iter().for_each(|fault| world.inflict(fault, FOREVER));

    let mut queues: BTreeMap<_, _> =
        world.volumes().into_iter().map(|volume| (volume, Queue::default())).collect();
    let mut longest = ms(0);
    for step in 0..25_000 {
        if step >= 1000 && step % 250 == 0 {
            delay_nodes(&mut world, ms(if step % 500 == 0 { 410 } else { 600 }));
        }
        let now = world.now();
        for (volume, _) in world.take_latencies() {
            let queue = queues.get_mut(&volume).expect("each volume has a queue");
            queue.sent.pop_front();
            queue.taken -= 1;
        }
        for (&volume, queue) in &mut queues {
            if queue.sent.len() < DEPTH && dice.below(50) == 0 {
                queue.sent.push_back(now);
            }
            if queue.taken < queue.sent.len() && world.accepts(volume) {
                let first = dice.below(4) * 512;
                world.request(
                    Verb::Write,
                    volume,
                    first..first + 2 * if volume == LEAD { 64 } else { 8 },
                );
                queue.taken += 1;
            }
            longest = longest.max(queue.sent.front().map_or(ms(0), |&sent| now - sent));
        }
        world.run_for(ms(1))?;
    }
    Ok(longest)
}

fn keeps_p4(fault: Option<Fault>) -> Verdict {
    for seed in 0..2 {
        let longest = longest_wait(seed, fault)?;
        assert!(longest <= ms(10_000), "a write waited for {longest:?}");
    }
    Ok(())
}

/// T62.
#[test]
fn a_very_long_route_whose_round_trips_waver_keeps_p4() -> Verdict {
    keeps_p4(None)
}

#[test]
fn a_very_long_route_that_is_also_narrow_keeps_p4() -> Verdict {
    keeps_p4(Some(Fault::Uplink { from: TARGET, bytes_per_s: 8_000_000 }))
}
