//! VMs that keep their queues full on drives that are the limit. No request may wait much longer than the drives
//! need for all that is queued, wherever its target is and however it gets there.

use std::collections::VecDeque;

use baton_proto::Time;
use baton_sim::{Ailments, Fault, Verb};
use baton_store::Config;

use super::saturation::{MB, limit_disks};
use super::*;

const HOSTS: usize = 7;
const KIB: u64 = 1024;
/// Until then caches and logs fill, so the rate is not yet the drives' own. Waits count from the start.
const WARM_UP: Duration = ms(5000);
const SPAN: Duration = ms(15_000);

/// So many VMs that are alike.
#[derive(Clone, Copy)]
struct Kind {
    count: usize,
    verb: Verb,
    depth: usize,
    kib: u64,
}

const BULK: Kind = Kind { count: 48, verb: Verb::Write, depth: 4, kib: 256 };
const DEEP: Kind = Kind { count: 1, verb: Verb::Write, depth: 32, kib: 4 };

struct Vm {
    kind: Kind,
    volume: VolumeId,
    /// When each unanswered request was sent, and how many of those the agent has taken.
    sent: VecDeque<Time>,
    taken: usize,
    requests: u64,
    longest_wait: Duration,
}

struct Fleet {
    world: World,
    vms: Vec<Vm>,
    written_bytes: u64,
}

fn spread(vm: usize) -> [Pid; 3] {
    [0, 1, 2].map(|node| (vm + node) % 3)
}

impl Fleet {
    fn new(
        hosts: usize,
        kinds: &[Kind],
        place: fn(usize) -> [Pid; 3],
        store: &Config,
    ) -> Verdict<Self> {
        let kinds = Vec::from_iter(kinds.iter().flat_map(|&kind| vec![kind; kind.count]));
        let vms = (0..kinds.len()).map(|vm| vec![place(vm)]).collect();
        let shape = Shape { nodes: 3, hosts, vms, ..shape() };
        let mut world = World::with_store(Dice::new(1), &shape, store, Trace::default())?;
        world.wait_until_attached()?;
        world.run_for(ms(1500))?;
        world.take_latencies();
        let vm = |(kind, volume)| {
            let (sent, taken, requests, longest_wait) = Default::default();
            Vm { kind, volume, sent, taken, requests, longest_wait }
        };
        let vms = kinds.into_iter().zip(world.volumes()).map(vm).collect();
        Ok(Self { world, vms, written_bytes: 0 })
    }

    fn run_for(&mut self, span: Duration) -> Verdict {
        let Self { world, vms, written_bytes } = self;
        for _ in 0..span.as_millis() / 2 {
            let now = world.now();
            for (volume, _) in world.take_latencies() {
                let vm = vms.iter_mut().find(|vm| vm.volume == volume).expect("each has a VM");
                vm.sent.pop_front();
                vm.taken -= 1;
                *written_bytes += if vm.kind.verb == Verb::Write { vm.kind.kib * KIB } else { 0 };
            }
            for vm in &mut *vms {
                vm.sent.resize(vm.kind.depth, now);
                if vm.taken < vm.kind.depth && world.accepts(vm.volume) {
                    let sectors = 2 * vm.kind.kib;
                    let first = vm.requests * sectors % EXTENT_SECTORS;
                    world.request(vm.kind.verb, vm.volume, first..first + sectors);
                    (vm.taken, vm.requests) = (vm.taken + 1, vm.requests + 1);
                }
                vm.longest_wait = vm.longest_wait.max(now - vm.sent[0]);
            }
            world.run_for(ms(2))?;
        }
        Ok(())
    }

    /// Runs on, and holds each VM's waits to so many times what all the queued writes need at the rate achieved.
    fn assert_waits(mut self, times: f64) -> Verdict {
        self.run_for(WARM_UP)?;
        self.written_bytes = 0;
        self.run_for(SPAN)?;
        let writers = self.vms.iter().map(|vm| vm.kind).filter(|kind| kind.verb == Verb::Write);
        let queued_bytes: u64 = writers.map(|kind| kind.depth as u64 * kind.kib * KIB).sum();
        let needed = SPAN.mul_f64(queued_bytes as f64 / self.written_bytes as f64);
        let first = self.vms[0].longest_wait;
        let rest = self.vms[1..].iter().map(|vm| vm.longest_wait).max().expect("there are more");
        println!("the queue needs {needed:?}; the first VM waited for {first:?}, others {rest:?}");
        assert!((ms(1000)..ms(5000)).contains(&needed), "the queue needs {needed:?}");
        assert!(first.max(rest) <= needed.mul_f64(times), "a request waited for too long");
        Ok(())
    }
}

fn on_drives_of(bytes_per_s: u64, kinds: &[Kind]) -> Verdict<Fleet> {
    let mut fleet = Fleet::new(HOSTS, kinds, spread, &Config::default())?;
    limit_disks(&mut fleet.world, bytes_per_s);
    Ok(fleet)
}

#[test]
fn a_deep_queue_of_small_writes_keeps_up_with_bulk_writers() -> Verdict {
    on_drives_of(20 * MB, &[DEEP, BULK])?.assert_waits(2.0)
}

#[test]
fn so_does_one_of_writes_of_16_kib() -> Verdict {
    on_drives_of(20 * MB, &[Kind { kib: 16, ..DEEP }, BULK])?.assert_waits(3.5)
}

#[test]
fn so_does_one_of_middling_writes() -> Verdict {
    baton_known_bug::known_bug!("T1210" fails with "a request waited for too long");
    on_drives_of(20 * MB, &[Kind { kib: 32, ..DEEP }, BULK])?.assert_waits(3.0)
}

#[test]
fn so_does_one_of_writes_as_large_as_theirs() -> Verdict {
    baton_known_bug::known_bug!("T1210" fails with "a request waited for too long");
    on_drives_of(20 * MB, &[Kind { kib: 256, ..DEEP }, BULK])?.assert_waits(3.0)
}

#[test]
fn a_deep_queue_of_large_writes_keeps_up_with_many_of_small_ones() -> Verdict {
    let kinds = [Kind { kib: 256, ..DEEP }, Kind { count: 100, kib: 8, ..DEEP }];
    on_drives_of(16 * MB, &kinds)?.assert_waits(2.5)
}

#[test]
fn targets_and_followers_share_a_log_that_is_short() -> Verdict {
    let store = Config { commit_bytes_max: 4 << 20, ..Config::tiny() };
    let kinds = [Kind { depth: 1, ..DEEP }, Kind { count: 32, ..BULK }];
    let mut fleet = Fleet::new(HOSTS, &kinds, spread, &store)?;
    for node in fleet.world.node_pids() {
        let ailments = Ailments { delay: ms(100), ..Ailments::default() };
        fleet.world.inflict(Fault::Disk(node, ailments), FOREVER);
    }
    // Room comes in lumps here, and a write waits for it at its target and again at a follower.
    fleet.assert_waits(7.0)
}

/// The drives have bandwidth to spare, and would need two flushes for all that is queued.
#[test]
fn a_log_that_is_short_keeps_p4_on_drives_that_are_late() -> Verdict {
    baton_known_bug::known_bug!("T1504" fails with "a request waited for");
    let store = Config { commit_bytes_max: 4 << 20, ..Config::tiny() };
    let mut fleet = Fleet::new(HOSTS, &[Kind { count: 40, ..BULK }], spread, &store)?;
    for node in fleet.world.node_pids() {
        let ailments = Ailments { delay: ms(150), ..Ailments::default() };
        fleet.world.inflict(Fault::Disk(node, ailments), FOREVER);
    }
    fleet.run_for(WARM_UP + SPAN)?;
    let longest = fleet.vms.iter().map(|vm| vm.longest_wait).max().expect("there are VMs");
    assert!(longest <= ms(10_000), "a request waited for {longest:?}");
    Ok(())
}

/// The first VM's host, which has a seventh of the bulk writers too, can't reach the target of all.
fn through_a_follower(first: Kind) -> Verdict {
    let kinds = [first, Kind { count: 72, ..BULK }];
    let mut fleet = Fleet::new(HOSTS, &kinds, |_| [TARGET, 1, 2], &Config::default())?;
    limit_disks(&mut fleet.world, 30 * MB);
    let host = fleet.world.home(0).expect("it is attached");
    fleet.world.partition(&[host], &[TARGET], FOREVER);
    fleet.assert_waits(2.0)
}

#[test]
fn relayed_reads_have_their_turn_at_a_target_that_is_full_of_writes() -> Verdict {
    through_a_follower(Kind { verb: Verb::Read, depth: 1, ..DEEP })
}

#[test]
fn so_do_relayed_writes() -> Verdict {
    through_a_follower(DEEP)
}

/// Most requests wait in their hosts' sockets. For a second, the target's answers to one host are so late.
fn with_answers_late_by(by: Duration) -> Verdict {
    let kinds = [Kind { count: 112, ..BULK }];
    let mut fleet = Fleet::new(HOSTS, &kinds, |_| [TARGET, 1, 2], &Config::default())?;
    limit_disks(&mut fleet.world, 30 * MB);
    fleet.run_for(WARM_UP)?;
    let to = fleet.world.home(0).expect("it is attached");
    fleet.world.inflict(Fault::Lag { from: TARGET, to, by }, ms(1000));
    fleet.assert_waits(1.7)
}

#[test]
fn hosts_that_are_left_unread_wait_about_as_long_as_the_queue_needs() -> Verdict {
    with_answers_late_by(ms(0))
}

/// The host takes a detour with all of its requests, and on its return sends them all again.
#[test]
fn a_needless_detour_does_not_double_that() -> Verdict {
    baton_known_bug::known_bug!("T1320" fails with "a request waited for too long");
    with_answers_late_by(ms(1000))
}

/// T1500. Three times as much is queued as the target keeps of relayed requests.
#[test]
fn writes_that_are_all_relayed_keep_the_drives_busy_with_what_lands() -> Verdict {
    let kinds = [Kind { count: 96, ..BULK }];
    let mut fleet = Fleet::new(HOSTS, &kinds, |_| [TARGET, 1, 2], &Config::default())?;
    limit_disks(&mut fleet.world, 30 * MB);
    let hosts = Vec::from_iter(fleet.world.host_pids());
    fleet.world.partition(&hosts, &[TARGET], FOREVER);
    fleet.assert_waits(2.0)
}

#[test]
fn many_queues_of_one_disk_keep_up_with_bulk_writers_on_their_hosts_full_link() -> Verdict {
    baton_known_bug::known_bug!("T1108" fails with "a request waited for too long");
    let kinds = [Kind { depth: 512, ..DEEP }, Kind { count: 16, depth: 8, ..BULK }];
    let mut fleet = Fleet::new(1, &kinds, spread, &Config::default())?;
    let from = fleet.world.home(0).expect("it is attached");
    fleet.world.inflict(Fault::Uplink { from, bytes_per_s: 10 * MB }, FOREVER);
    fleet.assert_waits(2.8)
}
