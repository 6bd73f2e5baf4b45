//! One shard's thread: it waits for the network and the disk, and gives the protocol its turns.

use std::convert::Infallible;
use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use baton_net::{Credentials, Directory, Endpoint, Event, Place, entropy, now, until};
use baton_proto::admin::AdminMessage;
use baton_proto::{Link, Message, NodeId, Party, ShardId, Time};
use baton_store::disk::{Delay, FileDisk};
use baton_store::{LogStore, OpenError};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::thread::{CpuSet, sched_setaffinity};
use tracing::{error, info, info_span};

use crate::monitor::{Gauge, Reading};
use crate::{Config, Error};

type Shard = baton_core::shard::Shard<LogStore<FileDisk>>;

const DISK: Token = Token(0);
const EVENTS_PER_TURN: usize = 1024;

pub struct Driver {
    id: ShardId,
    folder: PathBuf,
    /// The whole node's, of which each of its `shards` gets an equal part.
    capacity: Option<u64>,
    shards: u16,
    cpu: Option<usize>,
    /// The first message to each controller.
    joins: AdminMessage,
    poll: Poll,
    endpoint: Endpoint,
    gauge: Gauge,
    turns: u64,
    busy_us: u64,
}

impl Driver {
    /// Takes the shard's port. Nothing is dialled or answered until it runs.
    pub fn bind(
        config: &Config,
        index: u16,
        credentials: &Credentials,
        directory: &Directory,
    ) -> Result<Self, Error> {
        let address = SocketAddr::new(config.address, config.port + index);
        let place = Place { address: address.ip(), listen: Some(address.port()), shard: index };
        let poll = Poll::new()?;
        let mut endpoint = Endpoint::new(poll.registry(), credentials, place)
            .map_err(|error| Error::Listen { address, error })?;
        endpoint.join(directory.clone(), &config.controllers);
        Ok(Self {
            id: ShardId { node: NodeId::named(&config.name), index },
            folder: config.data.join(format!("shard-{index}")),
            capacity: config.capacity,
            shards: config.cores,
            cpu: config.cpus.get(usize::from(index)).copied(),
            joins: AdminMessage::NodeJoins {
                rack: config.rack.clone(),
                shards: config.cores,
                address,
            },
            poll,
            endpoint,
            gauge: Gauge::default(),
            turns: 0,
            busy_us: 0,
        })
    }

    pub fn gauge(&self) -> Gauge {
        self.gauge.clone()
    }

    pub fn run(mut self, delay: Delay) -> Result<Infallible, Error> {
        let _span = info_span!("shard", index = self.id.index).entered();
        let mut shard = self.open(delay)?;
        self.take_core()?;
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        loop {
            self.wait(&mut events, shard.poll_timeout())?;
            let start = now();
            self.turn(&mut shard, start);
            self.publish(&shard, start);
        }
    }

    /// Each wait for a core is in some write's latency, and a long one loses the shard its targets.
    fn take_core(&self) -> Result<(), Error> {
        // Without the privilege to go first, it takes its chance.
        let _ = rustix::process::nice(-10);
        let Some(cpu) = self.cpu else { return Ok(()) };
        let mut own = CpuSet::new();
        own.set(cpu);
        sched_setaffinity(None, &own).map_err(|error| Error::Cpu { cpu, error: error.into() })
    }

    fn open(&self, delay: Delay) -> Result<Shard, Error> {
        let start = now();
        let store = match self.open_store(delay.clone()) {
            Err(Error::Store { error: error @ OpenError::Damaged(_), .. }) => {
                let kept = self.set_aside()?;
                error!(%error, ?kept, "starting empty; delete what is kept once all volumes are healthy");
                self.open_store(delay)
            }
            opened => opened,
        }?;
        let disk = store.disk().as_raw_fd();
        self.poll.registry().register(&mut SourceFd(&disk), DISK, Interest::READABLE)?;
        let recovery = *store.recovery();
        let shard = Shard::new(self.id, store, entropy(), now());
        info!(id = %self.id, took = ?now() - start, ?recovery, "opened the store");
        Ok(shard)
    }

    fn open_store(&self, delay: Delay) -> Result<LogStore<FileDisk>, Error> {
        let path = || self.folder.clone();
        let disk = FileDisk::open(&self.folder, delay).map_err(|error| match error.kind() {
            ErrorKind::NotFound => {
                Error::Store { path: path(), error: OpenError::Damaged("set of files") }
            }
            _ => Error::File { path: path(), error },
        })?;
        let capacity = self.capacity.map_or_else(|| disk.total_bytes(), Ok)?;
        let capacity_bytes = Some(capacity / u64::from(self.shards));
        let config = baton_store::Config { capacity_bytes, ..Default::default() };
        LogStore::open(disk, config, entropy())
            .map_err(|error| Error::Store { path: path(), error })
    }

    /// A store that can't be read is as good as a replaced disk, and its replicas are rebuilt. It
    /// is not erased, in case it turns out to hold the last copy of something.
    fn set_aside(&self) -> Result<PathBuf, Error> {
        let kept = self.folder.with_extension(format!("damaged-{:08x}", entropy() as u32));
        fs::rename(&self.folder, &kept)
            .map_err(|error| Error::File { path: self.folder.clone(), error })?;
        Ok(kept)
    }

    /// The disk's event needs no handling, since every turn takes in what the disk has finished.
    fn wait(&mut self, events: &mut Events, deadline: Time) -> io::Result<()> {
        let deadline = deadline.min(self.endpoint.poll_timeout());
        // io_uring interrupts the wait in order to post completions.
        while let Err(error) = self.poll.poll(events, until(deadline)) {
            if error.kind() != ErrorKind::Interrupted {
                return Err(error);
            }
        }
        for event in &*events {
            self.endpoint.handle_ready(event);
        }
        Ok(())
    }

    fn turn(&mut self, shard: &mut Shard, now: Time) {
        self.endpoint.receive(now);
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::Message(from, message) => shard.handle_message(now, from, message),
                Event::Link(party, link) => {
                    if let (Party::Control(_), Link::Up) = (party, link) {
                        self.endpoint.send(party, Message::Admin(self.joins.clone()));
                    }
                    shard.handle_link(now, party, link);
                }
            }
        }
        shard.turn(now);
        while let Some(output) = shard.poll_output() {
            self.endpoint.handle_output(output);
        }
        self.endpoint.flush(now);
        self.endpoint.pause_hosts(!shard.accepts_host_input());
    }

    fn publish(&mut self, shard: &Shard, start: Time) {
        self.turns += 1;
        self.busy_us += now().0 - start.0;
        let report = shard.report();
        self.gauge.set(Reading {
            at: start,
            has_controller: self.endpoint.has_controller(),
            connections: self.endpoint.parties().len(),
            pushes_back: !shard.accepts_host_input(),
            jammed_lanes: shard.jammed_lanes(),
            bulk_pause: shard.bulk_pause(),
            turns: self.turns,
            busy_us: self.busy_us,
            shard: *shard.stats(),
            store: *shard.store().stats(),
            device: shard.store().device_stats(),
            net: *self.endpoint.stats(),
            health: report.health,
            used_bytes: report.used_bytes,
            allocated_bytes: shard.store().allocated_bytes(),
            capacity_bytes: report.capacity_bytes,
            replicas: report.replicas,
            targets: report.targets,
            degraded: report.degraded.count,
            leaderless: report.leaderless.count,
            quarantined: report.quarantined.count,
            flawed_extents: report.flawed_extents,
        });
    }
}
