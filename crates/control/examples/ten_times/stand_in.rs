//! Members that hold no volume. Each has a real endpoint, which chooses and redials controllers as
//! any member's does, and says to them all that a busy member says.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;

use baton_net::{Credentials, Directory, Endpoint, Event, Place, entropy, now};
use baton_proto::activity::{Activity, Busy};
use baton_proto::admin::{AdminMessage, Command, Done, DriveReport, DriveState, Latencies, Report};
use baton_proto::gateway::{ControlMessage, Forwarded};
use baton_proto::limits::REPORT_INTERVAL;
use baton_proto::{
    BootId, DiskId, Identity, Link, Mark, Message, Party, Position, Role, Time, VolumeId,
};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

/// How often the stand-ins' timers are looked at.
const TICK: Duration = Duration::from_millis(10);

pub fn run(folder: &Path, names: &[String], cores: u16, controllers: &[SocketAddr]) -> ! {
    // They share one copy of what they are told, to spare memory.
    let directory = Directory::open(folder.join(&names[0]).join("directory"));
    let start = |name| StandIn::new(&folder.join(name), cores, &directory, controllers);
    let mut stand_ins: Vec<_> = names.iter().map(start).collect();
    let mut poll = Poll::new().unwrap();
    for (index, stand_in) in stand_ins.iter().enumerate() {
        let own_poll = &mut SourceFd(&stand_in.poll.as_raw_fd());
        poll.registry().register(own_poll, Token(index), Interest::READABLE).unwrap();
    }
    let (mut ready, mut events) = (Events::with_capacity(names.len()), Events::with_capacity(16));
    let mut next_tick = now();
    loop {
        drop(poll.poll(&mut ready, baton_net::until(next_tick)));
        ready.iter().for_each(|event| stand_ins[event.token().0].turn(&mut events));
        let now = now();
        if now >= next_tick {
            next_tick = now + TICK;
            stand_ins
                .iter_mut()
                .filter(|it| it.poll_timeout() <= now)
                .for_each(|it| it.turn(&mut events));
        }
    }
}

struct StandIn {
    identity: Identity,
    poll: Poll,
    endpoint: Endpoint,
    /// None for a host.
    shards: Vec<Shard>,
    report_at: Time,
}

struct Shard {
    boot: BootId,
    disk: DiskId,
    is_vouched_for: bool,
}

impl StandIn {
    fn new(folder: &Path, cores: u16, directory: &Directory, controllers: &[SocketAddr]) -> Self {
        let (credentials, poll) = (Credentials::load(folder).unwrap(), Poll::new().unwrap());
        let place = Place { address: Ipv4Addr::LOCALHOST.into(), listen: None, shard: 0 };
        let mut endpoint = Endpoint::new(poll.registry(), &credentials, place).unwrap();
        endpoint.join(directory.clone(), &Vec::from_iter(controllers.iter().map(|&it| it.into())));
        let identity = credentials.identity().clone();
        let shard =
            |_| Shard { boot: BootId(entropy()), disk: DiskId(entropy()), is_vouched_for: false };
        let shards = (0..if identity.role == Role::Node { cores } else { 0 }).map(shard).collect();
        let report_at = now() + Duration::from_millis(entropy() % 1000);
        Self { identity, poll, endpoint, shards, report_at }
    }

    fn poll_timeout(&self) -> Time {
        self.endpoint.poll_timeout().min(self.report_at)
    }

    fn turn(&mut self, events: &mut Events) {
        drop(self.poll.poll(events, Some(Duration::ZERO)));
        events.iter().for_each(|event| _ = self.endpoint.handle_ready(event));
        let now = now();
        self.endpoint.receive(now);
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::Link(controller, Link::Up) => self.join(controller),
                Event::Link(..) | Event::Sample(..) => {}
                Event::Message(controller, Message::Forwarded(forwarded)) => {
                    self.answer(controller, forwarded.member, forwarded.message.into());
                }
                Event::Message(controller, message) => {
                    self.answer(controller, self.identity.party(0), message);
                }
            }
        }
        if now >= self.report_at {
            self.report_at = now + REPORT_INTERVAL;
            for controller in self.endpoint.parties().collect::<Vec<_>>() {
                (0..self.shards.len().max(1)).for_each(|index| self.report(controller, index));
            }
        }
        self.endpoint.flush(now);
    }

    fn join(&mut self, controller: Party) {
        let number: u32 = self.identity.name[1..].parse().unwrap();
        let joins = match self.shards.len() as u16 {
            0 => AdminMessage::HostJoins { generations: Vec::new(), may_be_old: false },
            shards => AdminMessage::NodeJoins {
                zone: Default::default(),
                rack: format!("r{}", number % 25),
                shards,
                retiring: 0,
                address: (Ipv4Addr::from_bits(10 << 24 | number), 7410).into(),
                catalog: None,
            },
        };
        self.endpoint.send(controller, Message::Admin(joins));
        (0..self.shards.len()).for_each(|index| self.report(controller, index));
    }

    fn answer(&mut self, controller: Party, member: Party, message: Message) {
        let answer = match (member, message) {
            (Party::Shard(shard), Message::Admin(AdminMessage::Witness { .. })) => {
                return self.shards[usize::from(shard.index)].is_vouched_for = true;
            }
            (_, Message::Admin(AdminMessage::Command { tag, command })) => {
                let done = match command {
                    Command::List { .. } => Done::Volumes(Vec::new()),
                    Command::Roster(_) | Command::Deposit(_) => Done::Saved(true),
                    Command::Exports => Done::Generations(Vec::new()),
                    Command::Drive(_) => Done::Drives(vec![drive()]),
                    command => unreachable!("{command:?} needs a volume"),
                };
                ControlMessage::Admin(AdminMessage::Done { tag, result: Ok(done) })
            }
            (_, Message::Ping) => ControlMessage::Pong,
            _ => return,
        };
        self.send(controller, member, answer);
    }

    fn report(&mut self, controller: Party, index: usize) {
        let report = match self.shards.get(index) {
            None => {
                let times: Vec<_> = (1..=40).map(|step| (100 * step, 5)).collect();
                AdminMessage::Latencies(Latencies { reads: times.clone(), writes: times })
            }
            Some(&Shard { boot, disk, is_vouched_for }) => AdminMessage::Report(Box::new(Report {
                sent: now(),
                boot,
                disk,
                mark: is_vouched_for.then(|| Mark { run: 1, boot, position: Position(now().0) }),
                used_bytes: 5 << 40,
                capacity_bytes: 20 << 40,
                activity: Activity {
                    requests: 600,
                    writes: 1350,
                    busiest: (1..=8).map(busy).collect(),
                    ..Activity::default()
                },
                ..Report::default()
            })),
        };
        self.send(controller, self.identity.party(index as u16), ControlMessage::Admin(report));
    }

    fn send(&mut self, controller: Party, member: Party, message: ControlMessage) {
        let message = match member {
            Party::Shard(_) => Forwarded::wrap(member, message),
            _ => message.into(),
        };
        self.endpoint.send(controller, message);
    }
}

fn busy(rank: u64) -> Busy {
    Busy { volume: VolumeId(400_000 + rank), requests: 50, writes: 40, ..Busy::default() }
}

fn drive() -> DriveReport {
    DriveReport {
        path: "/dev/nvme0n1".into(),
        state: DriveState::Active,
        problem: None,
        used_bytes: 0,
        log_bytes: 0,
        capacity_bytes: 0,
        latency_us: 0,
        errors: 0,
    }
}
