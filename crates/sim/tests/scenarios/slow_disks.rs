//! Disks that are capped or hung, under VMs that send a request only once another is answered.

use std::collections::VecDeque;

use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::saturation::MB;
use super::*;

const SLOW: Pid = 0;
const VOLUMES: usize = 12;
const SEEDS: u64 = 3;

struct Fleet {
    world: World,
    dice: Dice,
    reads_percent: u64,
    /// The volumes that have no request under way.
    ready: VecDeque<VolumeId>,
}

impl Fleet {
    /// Three nodes, and so many of the volumes have their target on the first.
    fn new(seed: u64, targets: usize, reads_percent: u64) -> Verdict<Self> {
        let mut dice = Dice::new(seed);
        let place = |vm| if vm < targets { [SLOW, 1, 2] } else { [1 + vm % 2, 2 - vm % 2, SLOW] };
        let vms = (0..VOLUMES).map(|vm| vec![place(vm)]).collect();
        let shape = Shape { nodes: 3, hosts: 3, vms, ..shape() };
        let mut world =
            World::with_store(dice.fork(), &shape, &Config::default(), Trace::default())?;
        world.wait_until_attached()?;
        world.volumes().into_iter().for_each(|volume| world.request(Verb::Write, volume, 0..2048));
        world.run_for(ms(1500))?;
        world.take_latencies();
        let ready = world.volumes().into();
        let mut fleet = Self { world, dice, reads_percent, ready };
        fleet.work(ms(500))?;
        Ok(fleet)
    }

    /// Up to a request each millisecond, and 70 MB/s. Returns the longest that any has waited.
    fn work(&mut self, span: Duration) -> Verdict<Duration> {
        let Self { world, dice, reads_percent, ready } = self;
        for _ in 0..span.as_millis() {
            ready.extend(world.take_latencies().into_iter().map(|(volume, _)| volume));
            if let Some(volume) = ready.pop_front() {
                let verb = if dice.percent(*reads_percent) { Verb::Read } else { Verb::Write };
                let (first, kib) = (dice.below(4) * 512, dice.pick(&[4, 4, 16, 16, 128, 256]));
                world.request(verb, volume, first..first + 2 * kib);
            }
            world.run_for(ms(1))?;
        }
        Ok(world.take_longest_stall())
    }

    fn cap(&mut self, node: Pid, bytes_per_s: u64) {
        let ailments = Ailments { ration_bytes: Some(bytes_per_s / 10), ..Ailments::default() };
        self.world.inflict(Fault::Disk(node, ailments), FOREVER);
    }

    /// Within 5 s nothing waits for the slow disk, and only its own targets have changed, once.
    fn assert_recovery(mut self, targets: usize, stall_max: Duration) -> Verdict {
        let stall = self.work(ms(5000))?;
        assert!(stall <= stall_max, "a request waited for {stall:?}");
        let stall = self.work(ms(2000))?;
        assert!(stall < ms(25), "a request still waited for {stall:?}");
        let expected: Vec<_> = (0..VOLUMES).map(|vm| usize::from(vm < targets)).collect();
        assert_eq!(changes(&self.world), expected);
        Ok(())
    }
}

#[test]
fn targets_leave_a_capped_disk_though_many_of_its_flushes_are_quick() -> Verdict {
    (0..SEEDS).try_for_each(|seed| {
        let mut fleet = Fleet::new(seed, 10, 90)?;
        fleet.cap(SLOW, 25 * MB);
        fleet.assert_recovery(10, ms(500))
    })
}

#[test]
fn targets_leave_a_hung_disk_though_no_further_request_comes() -> Verdict {
    [0, 30].into_iter().try_for_each(|reads_percent| {
        let mut fleet = Fleet::new(1, VOLUMES, reads_percent)?;
        let ailments = Ailments { delay: ms(60_000), ..Ailments::default() };
        fleet.world.inflict(Fault::Disk(SLOW, ailments), FOREVER);
        fleet.assert_recovery(VOLUMES, ms(3000))
    })
}

#[test]
fn a_capped_disk_that_has_no_target_delays_nothing() -> Verdict {
    let mut fleet = Fleet::new(1, 0, 30)?;
    fleet.cap(SLOW, 5 * MB);
    fleet.assert_recovery(0, ms(25))
}

#[test]
fn disks_that_are_all_capped_and_equally_busy_change_no_target() -> Verdict {
    for (seed, reads_percent) in [(0, 30), (1, 60), (2, 90)] {
        let mut fleet = Fleet::new(seed, VOLUMES / 3, reads_percent)?;
        fleet.world.node_pids().for_each(|node| fleet.cap(node, 15 * MB));
        let answered = fleet.world.answered();
        fleet.work(ms(10_000))?;
        // Disks that kept up would answer one each millisecond.
        let answered = fleet.world.answered() - answered;
        assert!(answered < 7500, "that was no overload: {answered} were answered");
        assert_eq!(changes(&fleet.world), [0; VOLUMES]);
    }
    Ok(())
}

#[test]
fn disks_that_are_all_capped_so_low_that_requests_wait_long_change_no_target() -> Verdict {
    for (seed, reads_percent) in [(0, 30), (1, 60), (2, 90)] {
        let mut fleet = Fleet::new(seed, VOLUMES / 3, reads_percent)?;
        fleet.world.node_pids().for_each(|node| fleet.cap(node, 5 * MB));
        assert!(fleet.work(ms(10_000))? > ms(100), "that was no overload");
        assert_eq!(changes(&fleet.world), [0; VOLUMES]);
    }
    Ok(())
}
