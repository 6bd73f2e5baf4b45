//! A scripted VM's part in a move, and what it does as a zombie.
//!
//! ```text
//!  Prepare ─▶ Connected     Switch ─▶ Quiet ───────────────────▶ Written ─▶ done
//!             at the                  the source has answered     a write to each disk
//!             destination             all, or can't               at the destination
//! ```

use super::vm::Vm;
use super::wires::Wires;
use crate::clock::{Micros, NEVER};
use crate::history::{Handoff, Kind, Op, Purpose};
use crate::protocol::{Answer, Call, ProcessState, Step};
use crate::traffic::Access;

/// The writes that a woken zombie tries on each disk.
const ZOMBIE_WRITES: usize = 4;

/// What the coordinator is waiting for.
#[derive(Clone, Copy)]
pub enum Goal {
    Connected,
    Quiet { last_answer: Option<Micros>, is_held: bool },
    Written { since: Micros, disks_left: usize, last_answer: Micros, is_held: bool },
}

impl Goal {
    /// Takes an answer from the VM's current host.
    pub fn note(&mut self, op: &Op) {
        match self {
            Self::Quiet { last_answer, .. } => *last_answer = Some(op.answered),
            Self::Written { disks_left, last_answer, .. } if op.purpose == Purpose::Handoff => {
                (*disks_left, *last_answer) = (*disks_left - 1, op.answered);
            }
            _ => {}
        }
    }
}

impl Vm {
    pub fn step(&mut self, call: Call, step: Step, wires: &mut Wires) {
        match step {
            Step::Prepare(place) => {
                self.take_seat(place, wires);
                self.goal = Some((Some(call), Goal::Connected));
            }
            Step::Abandon => {
                self.tenure(self.current).left = wires.clock.now();
                wires.answer(call, Answer::Done);
            }
            Step::Switch | Step::Leave => {
                let is_held = matches!(step, Step::Leave);
                self.goal = Some((Some(call), Goal::Quiet { last_answer: None, is_held }));
            }
            Step::Arrive => match &mut self.goal {
                Some((waiting, _)) => *waiting = Some(call),
                None => wires.answer(call, Answer::Done),
            },
            Step::TurnBack => {
                self.goal = None;
                self.leave_seat(self.newest(), wires);
                self.tenure(self.current).outlived_a_move = true;
                wires.answer(call, Answer::Done);
            }
            Step::Stay => {
                for disk in 0..self.disks.len() {
                    let access = self.probe(disk);
                    self.enqueue(disk, wires.request(access, Purpose::AfterAbort), wires);
                }
                wires.answer(call, Answer::Done);
            }
        }
        self.advance(wires);
    }

    /// Goes as far towards the goal as the answers so far allow.
    pub fn advance(&mut self, wires: &mut Wires) {
        match self.goal {
            Some((call, Goal::Connected)) => {
                let seat = self.seat(self.newest());
                if seat.is_connected() && seat.is_quiet(wires) {
                    self.reach(call, wires);
                }
            }
            Some((_, Goal::Quiet { last_answer, .. })) => self.quieten(last_answer, wires),
            Some((call, Goal::Written { since, disks_left: 0, last_answer, is_held })) => {
                self.history.handoffs.push(Handoff { span: since..last_answer, is_held });
                self.reach(call, wires);
            }
            _ => {}
        }
        if self.seats.len() > 1 {
            self.haunt(wires);
        }
    }

    fn reach(&mut self, call: Option<Call>, wires: &Wires) {
        self.goal = None;
        call.into_iter().for_each(|call| wires.answer(call, Answer::Done));
    }

    fn quieten(&mut self, last_answer: Option<Micros>, wires: &mut Wires) {
        let (source, now) = (self.current, wires.clock.now());
        let seat = self.seat(source);
        if self.has_left(source) || wires.state(seat.host) == ProcessState::Stopped {
            let stopped = wires.away.get(&seat.host).map_or(NEVER, |(_, since)| *since);
            let tenure = self.tenure(source);
            tenure.left = tenure.left.min(now);
            let since = tenure.left.min(stopped);
            self.history.resumed.push(now);
            self.go_on_at_destination(since, wires);
        } else if seat.is_connected() && seat.is_quiet(wires) {
            if let Some(since) = last_answer {
                self.go_on_at_destination(since, wires);
                self.leave_seat(source, wires);
            } else {
                // QEMU flushes here too. It gives an idle VM a last answer to measure from.
                let flush = Access { kind: Kind::Flush, offset: 0, length: 0 };
                for disk in 0..self.disks.len() {
                    self.send_now(source, disk, flush, Purpose::Migration, wires);
                }
            }
        }
    }

    fn go_on_at_destination(&mut self, since: Micros, wires: &mut Wires) {
        let Some((mut call, Goal::Quiet { is_held, .. })) = self.goal else {
            unreachable!("a VM leaves only when it is told to");
        };
        self.reach(call.take_if(|_| is_held), wires);
        let disks_left = self.disks.len();
        self.current = self.newest();
        self.goal = Some((call, Goal::Written { since, disks_left, last_answer: since, is_held }));
        for disk in 0..self.disks.len() {
            let request = wires.request(self.probe(disk), Purpose::Handoff);
            self.disks[disk].waiting.push_front(request);
            self.pump(disk, wires);
        }
    }

    /// Some hosts have stopped, died or returned.
    pub fn hosts_change(&mut self, hosts: &[usize], state: ProcessState, wires: &mut Wires) {
        let seat = self.seat(self.current);
        match state {
            _ if !hosts.contains(&seat.host) => {}
            ProcessState::Up => {
                self.history.resumed.push(wires.clock.now());
                (0..self.disks.len()).for_each(|disk| self.pump(disk, wires));
            }
            ProcessState::Killed => {
                seat.links.iter().flatten().for_each(|link| {
                    let connection = &mut wires.connections[*link];
                    connection.is_doomed = connection.ends_with_its_agent();
                });
            }
            ProcessState::Stopped if self.arrivals.is_idle() => {}
            // A stop that caught no write in flight would test nothing.
            ProcessState::Stopped => {
                for disk in 0..self.disks.len() {
                    let access = self.probe(disk);
                    self.send_now(self.current, disk, access, Purpose::Zombie, wires);
                }
            }
        }
        self.advance(wires);
    }

    /// On each host that the VM was forced off, once that is awake and the VM runs elsewhere, the
    /// VM that was left behind reads and overwrites what its successor wrote last. Then it quits.
    fn haunt(&mut self, wires: &mut Wires) {
        let is_switching = matches!(self.goal, Some((_, Goal::Written { .. })));
        let awake = self.seats.iter().filter(|seat| wires.state(seat.host) == ProcessState::Up);
        let ghosts: Vec<_> =
            awake.map(|seat| seat.tenure).filter(|it| *it < self.current).collect();
        for ghost in ghosts {
            if self.tenure(ghost).woke == NEVER && !is_switching {
                self.tenure(ghost).woke = wires.clock.now();
                (0..self.disks.len()).for_each(|disk| self.haunt_disk(ghost, disk, wires));
            }
            if self.tenure(ghost).woke != NEVER && self.seat(ghost).is_quiet(wires) {
                self.leave_seat(ghost, wires);
            }
        }
    }

    fn haunt_disk(&mut self, ghost: u32, disk: usize, wires: &mut Wires) {
        let ops = self.history.disks[disk].ops.iter().rev();
        let latest = ops.filter(|op| op.is_acknowledged_write()).take(ZOMBIE_WRITES);
        let latest: Vec<_> = latest.map(|op| op.access).collect();
        for kind in [Kind::Read, Kind::Write] {
            for access in &latest {
                self.send_now(ghost, disk, Access { kind, ..*access }, Purpose::Zombie, wires);
            }
        }
    }

    fn probe(&mut self, disk: usize) -> Access {
        self.disks[disk].pattern.probe(&self.mix, &mut self.probe_rng)
    }

    fn newest(&self) -> u32 {
        self.history.tenures.len() as u32 - 1
    }
}
