//! A scripted VM: it queues requests, keeps its disks connected, and records what comes back.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_nbd_client::Errno;
use mio::Token;

use super::connection::{Connection, Wire};
use super::moving::Goal;
use super::wires::{Request, Wires};
use crate::clock::{Micros, NEVER};
use crate::history::{DiskHistory, History, Kind, Outcome, Path, Purpose, Tenure};
use crate::image;
use crate::protocol::{Call, Place, ProcessState};
use crate::traffic::{Access, Arrivals, Mix, Pattern, Rng};

pub struct Vm {
    pub id: usize,
    pub class: usize,
    pub mix: Arc<Mix>,
    pub rng: Rng,
    /// Apart from `rng`, so that the timing of moves does not change the seed's load.
    pub probe_rng: Rng,
    pub arrivals: Arrivals,
    pub disks: Vec<Disk>,
    pub history: History,
    /// Its presence on each host: the current one, a destination, and any that it was forced off.
    pub seats: Vec<Seat>,
    /// The tenure under which it runs.
    pub current: u32,
    pub goal: Option<(Option<Call>, Goal)>,
    dials: u32,
}

pub struct Disk {
    /// Marks its stamps.
    pub tag: u64,
    pub pattern: Pattern,
    pub waiting: VecDeque<Request>,
}

pub struct Seat {
    pub tenure: u32,
    pub host: usize,
    exports: Vec<Arc<str>>,
    /// Each disk's connection, while it has one.
    pub links: Vec<Option<usize>>,
}

impl Seat {
    pub fn is_connected(&self) -> bool {
        self.links.iter().all(Option::is_some)
    }

    pub fn is_quiet(&self, wires: &Wires) -> bool {
        self.links.iter().flatten().all(|link| wires.connections[*link].in_flight().len() == 0)
    }
}

impl Vm {
    /// A VM with no seat yet. Its disks' tags start at `tag`.
    pub fn new(id: usize, class: usize, mix: Arc<Mix>, per_s: f64, tag: u64, mut rng: Rng) -> Self {
        let disk = |(index, size)| {
            let pattern = Pattern::new(size, &mix, &mut rng);
            let pattern = match mix.images.get::<usize>(index) {
                Some(image) => pattern.placed_by(image.scatter.clone()),
                None => pattern,
            };
            Disk { tag: tag.wrapping_add(index as u64), pattern, waiting: VecDeque::new() }
        };
        let disks = mix.class.volumes().enumerate().map(disk).collect();
        let arrivals = Arrivals::new(per_s, mix.class.burst, &mut rng);
        let probe_rng = rand::SeedableRng::from_rng(&mut rng);
        Self {
            id,
            class,
            mix,
            rng,
            probe_rng,
            arrivals,
            disks,
            history: History::default(),
            seats: Vec::new(),
            current: 0,
            goal: None,
            dials: 0,
        }
    }

    pub fn boot(&mut self, call: Call, volumes: Vec<String>, place: Place, wires: &mut Wires) {
        let disk = |volume| DiskHistory { volume, unit: self.mix.unit, ..DiskHistory::default() };
        self.history.disks = volumes.into_iter().map(disk).collect();
        self.take_seat(place, wires);
        self.goal = Some((Some(call), Goal::Connected));
    }

    pub fn take_seat(&mut self, Place { host, exports }: Place, wires: &mut Wires) {
        let tenure = self.history.tenures.len() as u32;
        self.history.tenures.push(Tenure::on(host));
        let exports: Vec<Arc<str>> = exports.into_iter().map(Arc::from).collect();
        exports
            .iter()
            .enumerate()
            .for_each(|(disk, uri)| wires.dial(uri, &self.mix, self.id, disk, tenure));
        self.seats.push(Seat { tenure, host, links: vec![None; exports.len()], exports });
    }

    pub fn leave_seat(&mut self, tenure: u32, wires: &mut Wires) {
        let left = &mut self.tenure(tenure).left;
        *left = wires.clock.now().min(*left);
        for link in self.seat(tenure).links.clone().into_iter().flatten() {
            self.hang_up(link, wires);
        }
        self.seats.retain(|seat| seat.tenure != tenure);
    }

    pub fn seat(&self, tenure: u32) -> &Seat {
        self.seats.iter().find(|seat| seat.tenure == tenure).expect("the seat is taken")
    }

    pub fn tenure(&mut self, tenure: u32) -> &mut Tenure {
        &mut self.history.tenures[tenure as usize]
    }

    pub fn has_left(&self, tenure: u32) -> bool {
        self.history.tenures[tenure as usize].left != NEVER
    }

    /// Whether it runs. A VM that doesn't is due nothing.
    pub fn is_running(&self, wires: &Wires) -> bool {
        !self.has_left(self.current)
            && wires.state(self.seat(self.current).host) == ProcessState::Up
    }

    /// Draws the request that was due at `due`. Returns whether the VM was there to make it.
    pub fn arrive(&mut self, due: Micros, wires: &mut Wires) -> bool {
        let disk = rand::RngExt::random_range(&mut self.rng, 0..self.disks.len());
        let access = self.disks[disk].pattern.next(&self.mix, &mut self.rng);
        let is_running = self.is_running(wires);
        if is_running {
            self.enqueue(disk, Request { due, ..wires.request(access, Purpose::Load) }, wires);
        }
        is_running
    }

    pub fn enqueue(&mut self, disk: usize, request: Request, wires: &mut Wires) {
        self.disks[disk].waiting.push_back(request);
        self.pump(disk, wires);
    }

    /// Sends what the disk's depth allows.
    pub fn pump(&mut self, disk: usize, wires: &mut Wires) {
        let is_pausing = matches!(self.goal, Some((_, Goal::Quiet { .. })));
        if self.disks[disk].waiting.is_empty() || is_pausing || !self.is_running(wires) {
            return;
        }
        while let Some(link) = self.seat(self.current).links[disk]
            && wires.connections[link].in_flight().len() < self.mix.class.depth
            && wires.connections[link].has_room()
            && let Some(request) = self.disks[disk].waiting.pop_front()
        {
            self.send(link, request, wires);
        }
    }

    /// Sends a request that waits for nothing, if the disk is connected.
    pub fn send_now(
        &mut self,
        tenure: u32,
        disk: usize,
        access: Access,
        purpose: Purpose,
        wires: &mut Wires,
    ) {
        if let Some(link) =
            self.seat(tenure).links[disk].filter(|it| wires.connections[*it].has_room())
        {
            self.send(link, wires.request(access, purpose), wires);
        }
    }

    fn send(&mut self, link: usize, request: Request, wires: &mut Wires) {
        let Connection { disk, path, .. } = wires.connections[link];
        let (tag, host) = (self.disks[disk].tag, self.tenure(path.tenure).host);
        wires.send(link, request, &mut self.history.disks[disk], tag, host);
    }

    pub fn connect(&mut self, disk: usize, tenure: u32, wire: Wire, wires: &mut Wires) {
        let Some(seat) = self.seats.iter_mut().find(|seat| seat.tenure == tenure) else { return };
        self.dials += 1;
        let (path, slot) = (Path { tenure, dial: self.dials }, wires.connections.vacant_entry());
        let link = *seat.links[disk].insert(slot.key());
        slot.insert(Connection::new(wire, (self.id, disk, path), Token(link), &wires.registry));
        if tenure > self.current {
            let access = Access { kind: Kind::Read, offset: 0, length: self.mix.unit };
            self.send_now(tenure, disk, access, Purpose::Migration, wires);
        }
        self.pump(disk, wires);
        self.advance(wires);
    }

    /// Takes the replies that have arrived on a connection.
    pub fn receive(
        &mut self,
        link: usize,
        is_closing: bool,
        scratch: &mut [u8],
        wires: &mut Wires,
    ) {
        let Connection { disk, path, .. } = wires.connections[link];
        let (history, tag) = (&mut self.history.disks[disk], self.disks[disk].tag);
        let (image, mut answered) = (self.mix.images.get(disk), Vec::new());
        let open = wires.connections[link].receive(scratch, is_closing, |index, result| {
            let (data, unit) = (result.unwrap_or_default(), history.unit);
            let op = &mut history.ops[index];
            op.answered = wires.clock.now();
            op.outcome = match result.err() {
                None => Outcome::Done,
                Some(Errno::PERM) => Outcome::Fenced,
                Some(Errno(errno)) => Outcome::Failed { errno },
            };
            let units =
                data.chunks_exact(unit as usize).zip((op.access.offset..).step_by(unit as usize));
            history
                .saw(index, units.map(|(it, at)| image::judge(&wires.stamper, image, it, at, tag)));
            answered.push(index);
        });
        for index in answered {
            let op = &self.history.disks[disk].ops[index];
            wires.retire(op);
            if let Some((_, goal)) = &mut self.goal
                && path.tenure == self.current
            {
                goal.note(op);
            }
        }
        if open.is_err() {
            self.lose(link, wires);
        }
        self.pump(disk, wires);
        self.advance(wires);
    }

    /// The agent has closed a connection. As QEMU does, the VM dials again and resends.
    fn lose(&mut self, link: usize, wires: &mut Wires) {
        let Connection { disk, path: Path { tenure, .. }, is_doomed, .. } = wires.connections[link];
        self.hang_up(link, wires);
        if !self.has_left(tenure) {
            let seat = self.seat(tenure);
            wires.dial(&seat.exports[disk], &self.mix, self.id, disk, tenure);
            let was_killed = is_doomed || wires.state(seat.host) == ProcessState::Killed;
            self.history.hangups += u64::from(tenure == self.current && !was_killed);
        }
    }

    fn hang_up(&mut self, link: usize, wires: &mut Wires) {
        let connection = wires.connections.remove(link);
        let (disk, tenure) = (connection.disk, connection.path.tenure);
        let is_home = tenure == self.current && !self.has_left(tenure);
        let seats = self.seats.iter_mut().filter(|seat| seat.tenure == tenure);
        seats.for_each(|seat| seat.links[disk] = None);
        let mut resends = VecDeque::new();
        for index in connection.in_flight() {
            let op = &mut self.history.disks[disk].ops[index];
            op.answered = wires.clock.now();
            if is_home && op.purpose != Purpose::Migration {
                op.outcome = Outcome::Resent;
                resends.push_back(Request { access: op.access, purpose: op.purpose, due: op.due });
            } else {
                op.outcome = Outcome::Closed;
                wires.retire(op);
            }
        }
        resends.append(&mut self.disks[disk].waiting);
        self.disks[disk].waiting = resends;
    }

    /// Enters what never got as far as being sent in the history, so that it too is counted.
    pub fn give_up(&mut self) {
        let path = Path { tenure: self.current, dial: self.dials };
        for (disk, history) in self.disks.iter_mut().zip(&mut self.history.disks) {
            history.ops.extend(disk.waiting.drain(..).map(|it| it.into_op(path, it.due)));
        }
    }
}
