//! Whatever the timing, one host owns all of a VM's disks, and no other changes them.

use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use baton_api::{Exports, Migration};
use baton_nbd_client::{Client, Errno, Error};

use crate::control_edges::comes_true;
use crate::harness::{GIB, TestCluster, noise, wait_until};

const DISKS: [&str; 3] = ["lead", "second", "third"];
const BLOCK: u64 = 4096;

/// A VM's connections to its disks on one host.
struct Vm {
    host: &'static str,
    exports: Exports,
    disks: [Client; 3],
}

impl Vm {
    fn attach(cluster: &TestCluster) -> Self {
        Self::connect("h1", cluster.api.vm("vm", "h1", &DISKS, GIB).exports)
    }

    /// Begins a migration to the other host, and returns the VM there.
    fn begin(&self, cluster: &TestCluster, migration: &str) -> Self {
        let to = if self.host == "h1" { "h2" } else { "h1" };
        Self::connect(to, cluster.api.begin(migration, "vm", to).exports)
    }

    fn connect(host: &'static str, exports: Exports) -> Self {
        let disks = DISKS.map(|volume| Client::connect(&exports[volume]).unwrap());
        Self { host, exports, disks }
    }

    fn read(&mut self, blocks: u64) -> [Vec<u8>; 3] {
        self.disks.each_mut().map(|disk| disk.read(0, (blocks * BLOCK) as u32).unwrap())
    }

    #[track_caller]
    fn assert_owner(&mut self, cluster: &TestCluster, data: &[u8]) {
        for (disk, volume) in self.disks.iter_mut().zip(DISKS) {
            disk.write(0, data).unwrap();
            assert_eq!(cluster.api.volume(volume).owner.as_deref(), Some(self.host), "{volume}");
        }
    }

    /// Neither its connections nor new ones to its exports can write.
    #[track_caller]
    fn assert_fenced(&mut self) {
        let stale = [0xee; BLOCK as usize];
        for (disk, volume) in self.disks.iter_mut().zip(DISKS).rev() {
            let again = || Client::connect(&self.exports[volume])?.write(0, &stale);
            for result in [disk.write(0, &stale), again()] {
                assert!(result.as_ref().is_err_and(Error::is_fenced), "{volume}: {result:?}");
            }
        }
    }
}

/// How much sooner than the abort the write starts. It leans against whichever side won last, so
/// that on any machine the two arrive together.
#[derive(Default)]
struct HeadStart {
    write_us: i64,
    step_us: i64,
}

impl HeadStart {
    const STEP_US_MIN: i64 = 50;
    const STEP_US_MAX: i64 = 20_000;

    fn lean_against(&mut self, write_won: bool) {
        let direction = if write_won { -1 } else { 1 };
        let same_winner = self.step_us.signum() == direction;
        let size = if same_winner { 2 * self.step_us.abs() } else { Self::STEP_US_MIN };
        self.step_us = direction * size.min(Self::STEP_US_MAX);
        self.write_us += self.step_us;
    }

    fn race<W, A: Send>(
        &self,
        write: impl FnOnce() -> W,
        abort: impl FnOnce() -> A + Send,
    ) -> (W, A) {
        let gun = Barrier::new(2);
        let wait = |us: i64| {
            gun.wait();
            thread::sleep(Duration::from_micros(us.try_into().unwrap_or(0)));
        };
        thread::scope(|scope| {
            let aborter = scope.spawn(|| {
                wait(self.write_us);
                abort()
            });
            wait(-self.write_us);
            (write(), aborter.join().unwrap())
        })
    }
}

#[test]
fn abort_against_the_first_write_has_exactly_one_winner() {
    const ROUNDS: u64 = 300;

    let cluster = TestCluster::start();
    let mut source = Vm::attach(&cluster);
    let mut expected = source.read(1);
    let (mut head_start, mut switches) = (HeadStart::default(), 0);
    for round in 0..ROUNDS {
        let (migration, first_disk) = (format!("race-{round}"), round as usize % DISKS.len());
        let mut destination = source.begin(&cluster, &migration);
        let first_data = noise(2 * round, BLOCK as usize);
        let (write, abort) = head_start.race(
            || destination.disks[first_disk].write(0, &first_data),
            || cluster.api.step(&migration, "abort"),
        );

        let write_won = match (&write, abort.status) {
            (Ok(()), 409) if abort.body["code"] == "already_switched" => true,
            (Err(error), 200) if error.is_fenced() => false,
            _ => panic!("in round {round} the write got {write:?}, and the abort {abort:?}"),
        };
        let (mut winner, mut loser) =
            if write_won { (destination, source) } else { (source, destination) };
        loser.assert_fenced();
        if write_won {
            expected[first_disk] = first_data;
            switches += 1;
            cluster.api.step(&migration, "finish").ok::<Migration>();
        }
        assert!(winner.read(1) == expected, "round {round} left the loser's data, or lost some");

        expected.fill(noise(2 * round + 1, BLOCK as usize));
        winner.assert_owner(&cluster, &expected[0]);
        head_start.lean_against(write_won);
        source = winner;
    }
    println!("the write won {switches} of {ROUNDS}, {} µs ahead", head_start.write_us);
    assert!((ROUNDS / 10..=ROUNDS - ROUNDS / 10).contains(&switches), "that was no race");
}

/// A VM whose agent was stopped with a write in flight to each of the first blocks of each disk.
struct Zombie(Vm);

impl Zombie {
    const BLOCKS: u64 = 16;
    const DATA: [u8; BLOCK as usize] = [0x2b; _];
    const SLEEP: Duration = Duration::from_secs(10);

    /// The earlier writes are anywhere between the agent and the disks. The later ones are sure to
    /// be waiting in the agent's sockets.
    fn stop(cluster: &TestCluster, mut vm: Vm) -> Self {
        for block in 0..Self::BLOCKS {
            if block == Self::BLOCKS / 2 {
                cluster.process(vm.host).pause().unwrap();
            }
            for disk in &mut vm.disks {
                disk.send_write(block * BLOCK, &Self::DATA).unwrap();
            }
        }
        Self(vm)
    }

    fn wake_later(&self, cluster: &TestCluster) {
        thread::sleep(Self::SLEEP);
        cluster.process(self.0.host).resume().unwrap();
    }

    /// Only a write that had landed by the switch may be acknowledged, and no new one.
    fn assert_refused(mut self, at_switch: &[Vec<u8>; 3]) {
        for (disk, contents) in self.0.disks.iter_mut().zip(at_switch) {
            for _ in 0..Self::BLOCKS {
                match disk.receive() {
                    Ok((write, Ok(_))) => {
                        let landed = contents[write.offset as usize..].starts_with(&Self::DATA);
                        assert!(landed, "{write:?} was acknowledged, but came after the switch");
                    }
                    Ok((_, Err(Errno::PERM))) => {}
                    Err(Error::Closed) => break,
                    other => panic!("{other:?}"),
                }
            }
        }
        self.0.assert_fenced();
    }
}

/// Forces the VM off a stopped `h1`, and writes over the first block. Returns the zombie, its
/// successor, and what the disks held at the switch.
fn force_off_a_stopped_host(cluster: &TestCluster) -> (Zombie, Vm, [Vec<u8>; 3]) {
    let mut source = Vm::attach(cluster);
    source.assert_owner(cluster, &[1; BLOCK as usize]);
    let mut successor = source.begin(cluster, "there");
    let zombie = Zombie::stop(cluster, source);
    cluster.api.step("there", "switch").ok::<Migration>();
    let at_switch = successor.read(Zombie::BLOCKS);
    successor.assert_owner(cluster, &[2; BLOCK as usize]);
    (zombie, successor, at_switch)
}

/// The source stays exported, so that nothing but the replicas' fence stands in its way.
#[test]
fn a_source_stopped_with_writes_in_flight_gets_none_applied_after_the_switch() {
    let cluster = TestCluster::start();
    let (zombie, mut successor, at_switch) = force_off_a_stopped_host(&cluster);
    let before = successor.read(Zombie::BLOCKS);

    zombie.wake_later(&cluster);
    zombie.assert_refused(&at_switch);
    assert!(successor.read(Zombie::BLOCKS) == before, "a zombie's write has landed");
}

#[test]
fn a_zombie_stays_fenced_when_the_vm_returns_to_its_host() {
    let cluster = TestCluster::start();
    let (zombie, mut successor, at_switch) = force_off_a_stopped_host(&cluster);
    let before = successor.read(Zombie::BLOCKS);
    cluster.api.step("there", "finish").ok::<Migration>();

    // The agent wakes to the old writes and the new generation at once.
    let mut returned = thread::scope(|scope| {
        scope.spawn(|| zombie.wake_later(&cluster));
        successor.begin(&cluster, "back")
    });
    returned.assert_owner(&cluster, &[2; BLOCK as usize]);
    zombie.assert_refused(&at_switch);
    successor.assert_fenced();
    assert!(returned.read(Zombie::BLOCKS) == before, "a zombie's write has landed");
}

/// The VM runs at both ends, and its copy at the destination has a write under way.
fn start_unasked(cluster: &TestCluster) -> (Vm, thread::JoinHandle<Result<(), Error>>) {
    let mut source = Vm::attach(cluster);
    cluster.baton("migration begin m --attachment vm --to h2 --hold-writes").ok();
    let exports = cluster.api.get("migrations/m").ok::<Migration>().exports;
    // The hold must outlast both of these.
    cluster.process("h2").kill().unwrap();
    cluster.revive("h2");
    cluster.baton("volume grow second --size 2G").ok();
    let mut destination = Vm::connect("h2", exports.clone());
    let held = thread::spawn(move || Client::connect(&exports["third"])?.write(0, &[2; 4096]));
    for round in 0..20 {
        let data = noise(round, BLOCK as usize);
        source.assert_owner(cluster, &data);
        assert!(destination.read(1).iter().all(|it| *it == data));
        thread::sleep(Duration::from_millis(50));
    }
    assert!(!held.is_finished());
    (source, held)
}

#[test]
fn held_writes_go_on_at_a_switch_or_a_finish() {
    for step in ["switch", "finish"] {
        let cluster = TestCluster::start();
        let (mut source, held) = start_unasked(&cluster);
        let moved: Migration = cluster.api.step("m", step).ok();
        held.join().unwrap().unwrap();
        source.assert_fenced();
        assert_eq!(Vm::connect("h2", moved.exports).read(1)[2], [2; 4096]);
    }
}

#[test]
fn held_writes_go_on_though_no_controller_tells_their_agent_of_the_switch() {
    let cluster = TestCluster::start();
    Vm::attach(&cluster);
    cluster.baton("migration begin m --attachment vm --to h2 --hold-writes").ok();
    cluster.process("h2").kill().unwrap();
    let uri = cluster.api.step("m", "switch").ok::<Migration>().exports["third"].clone();
    cluster.process("c1").kill().unwrap();
    cluster.process("h2").start().unwrap();
    wait_until("the agent listened", || Client::connect(&uri).is_ok());
    let write = thread::spawn(move || Client::connect(&uri)?.write(0, &[2; 4096]));
    assert!(comes_true(|| write.is_finished()), "it is still held");
    write.join().unwrap().unwrap();
}

#[test]
fn held_writes_fail_at_an_abort() {
    let cluster = TestCluster::start();
    let (mut source, held) = start_unasked(&cluster);
    let before = source.read(1);
    cluster.api.step("m", "abort").ok::<Migration>();
    assert!(held.join().unwrap().is_err_and(|it| it.is_fenced()));
    assert!(source.read(1) == before);
}

#[test]
fn a_migration_that_holds_no_writes_does_not_pass_for_one_that_does() {
    let cluster = TestCluster::start();
    Vm::attach(&cluster).begin(&cluster, "m");
    cluster.baton("migration begin m --attachment vm --to h2 --hold-writes").failed(4, "exists");
}
