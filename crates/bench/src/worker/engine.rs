//! The thread that drives a worker's VMs: one epoll loop, with a timer good to microseconds.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, mem, panic, process, thread};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use super::Answers;
use super::connection::Wire;
use super::sample::{self, Sample};
use super::vm::Vm;
use super::wires::Wires;
use crate::check::{self, Context};
use crate::clock::{Micros, SECOND};
use crate::history::{Kind, Purpose, Snapshot};
use crate::image::Image;
use crate::protocol::{Answer, Call, Order, Plan, ProcessState, Progress};
use crate::stamp::Stamper;
use crate::tally::Tally;
use crate::traffic::{self, Access, Mix};
use crate::workload::MIB;

const WAKER: Token = Token(usize::MAX);
const TIMER: Token = Token(usize::MAX - 1);
/// Requests that are made before replies get their turn, when the engine has fallen behind.
const ARRIVALS_PER_TURN: usize = 64;
/// The requests in flight of a fill or a read-back, each of up to 1 MiB.
const SWEEP_DEPTH: usize = 8;
/// The 4 KiB writes in flight of the ageing.
const AGE_DEPTH: usize = 512;
const RECEIVE_BYTES: usize = 256 * 1024;

pub enum Input {
    Order(Call, Order),
    Dialled { vm: usize, disk: usize, tenure: u32, wire: Wire },
    Sampled { vm: usize, call: Call, snapshot: Snapshot },
}

#[derive(Clone)]
pub struct Handle(mpsc::Sender<Input>, Arc<Waker>);

impl Handle {
    pub fn send(&self, input: Input) {
        let _ = self.0.send(input);
        let _ = self.1.wake();
    }
}

struct Engine {
    plan: Plan,
    mixes: Vec<Arc<Mix>>,
    vms: FxHashMap<usize, Vm>,
    wires: Wires,
    /// Each loaded VM's next arrival.
    due: BinaryHeap<Reverse<(Micros, usize)>>,
    load: Range<Micros>,
    timed: Range<Micros>,
    /// What a fill, an ageing or a read-back has yet to ask of each (VM, disk).
    sweep: VecDeque<(usize, usize, Access)>,
    sweep_depth: usize,
    tally: Tally,
}

pub fn start(plan: Plan, answers: Answers) -> io::Result<Handle> {
    let poll = Poll::new()?;
    let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
    let (sender, inputs) = mpsc::channel();
    let handle = Handle(sender, Arc::new(Waker::new(poll.registry(), WAKER)?));
    let wires = Wires {
        clock: plan.clock,
        registry: poll.registry().try_clone()?,
        connections: Default::default(),
        stamper: Stamper::new(),
        progress: Progress::default(),
        away: Default::default(),
        sweeping: 0,
        outgoing: Vec::new(),
        answers,
        engine: handle.clone(),
        runtime: tokio::runtime::Handle::current(),
    };
    let mix = |class: usize| Mix::new(plan.classes[class].clone(), Image::all_of(&plan, class));
    let mixes = (0..plan.classes.len()).map(mix).map(Arc::new).collect();
    let engine = Engine {
        plan,
        mixes,
        vms: FxHashMap::default(),
        wires,
        due: BinaryHeap::new(),
        load: 0..0,
        timed: 0..0,
        sweep: VecDeque::new(),
        sweep_depth: 0,
        tally: Tally::default(),
    };
    thread::Builder::new().name("engine".into()).spawn(move || {
        let _ = panic::catch_unwind(panic::AssertUnwindSafe(|| engine.run(poll, &timer, &inputs)));
        // It ends only by a panic. The coordinator must not be left waiting.
        process::exit(1)
    })?;
    Ok(handle)
}

impl Engine {
    fn run(mut self, mut poll: Poll, timer: &OwnedFd, inputs: &mpsc::Receiver<Input>) {
        let (mut events, mut scratch) = (Events::with_capacity(256), vec![0; RECEIVE_BYTES]);
        let mut armed = None;
        loop {
            self.make_due_requests();
            self.continue_sweep();
            let next = self.due.peek().map(|Reverse((due, _))| *due);
            let is_behind = next.is_some_and(|due| due <= self.wires.clock.now());
            if let Some(due) = next.filter(|_| !is_behind && next != armed) {
                set_timer(timer, self.plan.clock.origin + due.cast_signed());
                armed = next;
            }
            match poll.poll(&mut events, is_behind.then_some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                polled => polled.expect("epoll works"),
            }
            for event in &events {
                let Token(link) = event.token();
                // An earlier event may have closed it.
                let Some(connection) = self.wires.connections.get_mut(link) else { continue };
                if event.is_writable() {
                    connection.flush(&self.wires.registry);
                }
                if event.is_readable() || event.is_read_closed() {
                    let vm = self.vms.get_mut(&connection.vm).expect("a connection has a VM");
                    vm.receive(link, event.is_read_closed(), &mut scratch, &mut self.wires);
                }
            }
            for input in inputs.try_iter() {
                self.take(input);
                self.make_due_requests();
            }
        }
    }

    fn make_due_requests(&mut self) {
        for _ in 0..ARRIVALS_PER_TURN {
            let now = self.wires.clock.now();
            let Some(&Reverse((due, id))) = self.due.peek().filter(|it| it.0.0 <= now) else {
                return;
            };
            self.due.pop();
            let vm = self.vms.get_mut(&id).expect("only booted VMs are due");
            if vm.arrive(due, &mut self.wires) && self.timed.contains(&due) {
                self.tally.lateness.record(now - due);
            }
            self.due
                .extend(vm.arrivals.next(&self.load, &mut vm.rng).map(|due| Reverse((due, id))));
        }
    }

    fn continue_sweep(&mut self) {
        while self.wires.sweeping < self.sweep_depth
            && let Some((vm, disk, access)) = self.sweep.pop_front()
        {
            let purpose =
                if access.kind == Kind::Write { Purpose::Fill } else { Purpose::ReadBack };
            self.wires.sweeping += 1;
            let (vm, wires) = self.vm(vm);
            vm.enqueue(disk, wires.request(access, purpose), wires);
        }
    }

    fn vm(&mut self, id: usize) -> (&mut Vm, &mut Wires) {
        (self.vms.get_mut(&id).expect("the VM was booted here"), &mut self.wires)
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Dialled { vm, disk, tenure, wire } => {
                let (vm, wires) = self.vm(vm);
                vm.connect(disk, tenure, wire, wires);
            }
            Input::Sampled { vm, call, snapshot } => {
                self.vm(vm).0.history.snapshots.push(snapshot);
                self.wires.answer(call, Answer::Done);
            }
            Input::Order(call, order) => {
                if let Some(answer) = self.obey(call, order) {
                    self.wires.answer(call, answer);
                }
            }
        }
    }

    /// Returns the answer, unless a VM will give it.
    fn obey(&mut self, call: Call, order: Order) -> Option<Answer> {
        match order {
            Order::Boot { vm: id, class, per_s, volumes, place } => {
                let tag = self.plan.nonce.wrapping_add((id as u64) << 16);
                let rng = traffic::stream(self.plan.seed, "vm", id);
                let vm = Vm::new(id, class, self.mixes[class].clone(), per_s, tag, rng);
                self.vms.entry(id).or_insert(vm).boot(call, volumes, place, &mut self.wires);
                return None;
            }
            Order::Images { class, exports } => {
                let (mix, answers) = (self.mixes[class].clone(), self.wires.answers.clone());
                self.wires.runtime.spawn_blocking(move || {
                    let written =
                        mix.images.iter().zip(&exports).try_for_each(|(it, to)| it.write_to(to));
                    let failed = |error: baton_nbd_client::Error| Answer::Failed(error.to_string());
                    drop(answers.send((call, written.map_or_else(failed, |()| Answer::Done))));
                });
                return None;
            }
            Order::Move { vm, step } => {
                let (vm, wires) = self.vm(vm);
                vm.step(call, step, wires);
                return None;
            }
            Order::Host { hosts, state } => self.change_hosts(&hosts, state),
            Order::Time => return Some(Answer::Time(self.wires.clock.now())),
            Order::Sample { vm, name, call: span, exports } => {
                self.sample(call, vm, Snapshot { name, call: span, sample: Vec::new() }, exports);
                return None;
            }
            Order::Fill => self.plan_sweep(SWEEP_DEPTH, |vm, disk| {
                let runs = 0..if vm.mix.class.cloned { 0 } else { vm.mix.class.working_set_mib };
                runs.map(|run| vm.disks[disk].pattern.fill(run)).collect()
            }),
            Order::Age { share, round } => {
                let seed = self.plan.seed.wrapping_add((round as u64) << 32);
                self.plan_sweep(AGE_DEPTH, |vm, disk| {
                    let rng = &mut traffic::stream(seed, "age", (vm.id << 16) + disk);
                    vm.disks[disk].pattern.age(share, &vm.mix.class, rng)
                });
                // In turns, the small working sets would be done long before the large ones.
                self.sweep.make_contiguous().shuffle(&mut traffic::stream(seed, "age order", 0));
            }
            Order::Load { span, timed } => {
                (self.load, self.timed) = (span, timed);
                for vm in self.vms.values_mut() {
                    let first = vm.arrivals.next(&self.load, &mut vm.rng);
                    self.due.extend(first.map(|due| Reverse((due, vm.id))));
                }
            }
            Order::ReadBack => self.plan_sweep(SWEEP_DEPTH, |vm, disk| {
                vm.history.disks[disk].written().into_iter().flat_map(reads_of).collect()
            }),
            Order::Progress => {
                let pending = self.wires.progress.pending;
                let fresh = Progress { pending, ..Progress::default() };
                let mut progress = mem::replace(&mut self.wires.progress, fresh);
                progress.pending += self.sweep.len() as u64 + u64::from(!self.due.is_empty());
                return Some(Answer::Progress(Box::new(progress)));
            }
            Order::Judge(context) => return Some(self.judge(&context)),
        }
        Some(Answer::Done)
    }

    /// The reading blocks, so it is done on another thread.
    fn sample(&mut self, call: Call, id: usize, mut snapshot: Snapshot, exports: Vec<String>) {
        let rng = &mut traffic::stream(self.plan.seed, &snapshot.name, id);
        let (vm, wires) = self.vm(id);
        let disks = vm.history.disks.iter().zip(&vm.disks);
        let samples: Vec<_> = disks
            .map(|(history, disk)| Sample::of(history, disk.tag, &snapshot.call, rng))
            .collect();
        let (engine, answers, mix) = (wires.engine.clone(), wires.answers.clone(), vm.mix.clone());
        wires.runtime.spawn_blocking(move || match sample::read(&samples, &mix.images, &exports) {
            Ok(sample) => {
                snapshot.sample = sample;
                engine.send(Input::Sampled { vm: id, call, snapshot });
            }
            Err(error) => drop(answers.send((call, Answer::Failed(error.to_string())))),
        });
    }

    fn change_hosts(&mut self, hosts: &[usize], state: ProcessState) {
        let now = self.wires.clock.now();
        for &host in hosts {
            match state {
                ProcessState::Up => self.wires.away.remove(&host),
                _ => self.wires.away.insert(host, (state, now)),
            };
        }
        for vm in self.vms.values_mut() {
            if vm.seats.iter().any(|seat| hosts.contains(&seat.host)) {
                vm.hosts_change(hosts, state, &mut self.wires);
            }
        }
    }

    /// The disks take turns, so that a sweep keeps many shards busy.
    fn plan_sweep(&mut self, depth: usize, accesses: impl Fn(&Vm, usize) -> Vec<Access>) {
        let mut all = Vec::new();
        for vm in self.vms.values() {
            for disk in 0..vm.disks.len() {
                let turns = accesses(vm, disk).into_iter().enumerate();
                all.extend(turns.map(|(turn, access)| (turn, (vm.id, disk, access))));
            }
        }
        self.sweep_depth = depth;
        all.sort_by_key(|(turn, _)| *turn);
        self.sweep = all.into_iter().map(|(_, request)| request).collect();
    }

    fn judge(&mut self, context: &Context) -> Answer {
        let mut violations = Vec::new();
        for vm in self.vms.values_mut() {
            vm.give_up();
            violations.extend(check::check(&vm.history, context));
            self.tally.count(&vm.history, vm.class, &self.timed, context);
        }
        Answer::Verdict(Box::new(mem::take(&mut self.tally)), violations)
    }
}

fn reads_of(range: Range<u64>) -> impl Iterator<Item = Access> {
    let end = range.end;
    let read = move |offset| Access { kind: Kind::Read, offset, length: MIB.min(end - offset) };
    range.step_by(MIB as usize).map(read)
}

/// Unlike epoll's own timeout, a timerfd has no slack. Setting it also clears it.
fn set_timer(timer: &OwnedFd, monotonic: i64) {
    let second = SECOND.cast_signed();
    let it_value = Timespec { tv_sec: monotonic / second, tv_nsec: monotonic % second * 1000 };
    let once = Itimerspec { it_interval: Timespec { tv_sec: 0, tv_nsec: 0 }, it_value };
    time::timerfd_settime(timer, TimerfdTimerFlags::ABSTIME, &once).expect("the time is valid");
}
