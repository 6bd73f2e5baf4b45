//! How a node or a host waits while it has no version that it can serve at.
//!
//! It writes nothing and dials only controllers, so its old build can still take its place. The wait
//! ends with the first word from a controller or a node that serves.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use baton_daemon::{ClusterVersion, Monitor};
use baton_proto::admin::{AdminMessage, Command, CommandError, Done};
use baton_proto::gateway::{ControlMessage, Forwarded};
use baton_proto::{Link, Message, Party, Role, Version};
use mio::{Events, Poll};
use prometheus_client::registry::Registry;

use crate::{Address, Credentials, Directory, Endpoint, Event, Place, now, until};

/// A controller usually answers sooner. Only then does the member complain, and a node open its ports
/// to its peers, since hosts that it turns away there are slow to dial again.
const PATIENCE: Duration = Duration::from_secs(1);
/// How often those ports are looked at.
const TURN_MAX: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error)]
pub enum WaitError {
    #[error("can't listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("can't wait for events: {0}")]
    Poll(#[from] io::Error),
}

pub struct Waiter<'a> {
    pub credentials: &'a Credentials,
    pub address: IpAddr,
    pub metrics_port: u16,
    /// Those of a node's shards.
    pub ports: Option<RangeInclusive<u16>>,
    pub controllers: &'a [Address],
    /// The file of its [`Directory`].
    pub directory: &'a Path,
}

impl Waiter<'_> {
    /// Returns the cluster's version, at once if the `stored` one is served. The caller records it.
    pub fn wait(&self, stored: Version) -> Result<Version, WaitError> {
        if stored.is_served() {
            return Ok(stored);
        }
        let (version, why) = (ClusterVersion::new(stored, Vec::new()), explain(stored));
        let mut registry = Registry::with_prefix("baton");
        registry.register_collector(self.credentials.metrics());
        registry.register_collector(version.metrics());
        let address = SocketAddr::new(self.address, self.metrics_port);
        let shown = why.clone();
        let guard = self.credentials.metrics_guard(&version);
        let monitor = Monitor::explaining(registry, guard, move || Some(shown.clone()));
        let waited = monitor.serve_during(address, || self.listen(&version, &why));
        waited.map_err(|error| WaitError::Listen(address, error))??;
        Ok(version.get())
    }

    fn listen(&self, version: &ClusterVersion, why: &str) -> Result<(), WaitError> {
        let directory = Directory::open_read_only(self.directory);
        let open = |listen, shard, controllers| {
            let (poll, place) = (Poll::new()?, Place { address: self.address, listen, shard });
            let mut endpoint = Endpoint::new(poll.registry(), self.credentials, place)?;
            endpoint.follow(version.clone());
            endpoint.join(directory.clone(), controllers);
            io::Result::Ok(Ear { poll, endpoint })
        };
        let (mut uplink, mut shards) = (open(None, 0, self.controllers)?, Vec::new());
        let mut patient_until = Some(now() + PATIENCE);
        loop {
            if patient_until.take_if(|it| *it <= now()).is_some() {
                tracing::warn!("{why}");
                for (port, shard) in self.ports.clone().into_iter().flatten().zip(0..) {
                    let failure = |it| WaitError::Listen(SocketAddr::new(self.address, port), it);
                    shards.push(open(Some(port), shard, &[]).map_err(failure)?);
                }
                baton_daemon::announce_start();
            }
            uplink.receive(until(uplink.endpoint.poll_timeout().min(now() + TURN_MAX)))?;
            for shard in &mut shards {
                shard.receive(Some(Duration::ZERO))?;
                while shard.endpoint.poll_event().is_some() {}
                shard.endpoint.flush(now());
            }
            if version.get().is_served() {
                return Ok(());
            }
            while let Some(event) = uplink.endpoint.poll_event() {
                if let Some((controller, answer)) = self.answer(event, &directory) {
                    let first_shard = self.credentials.identity().party(0);
                    uplink.endpoint.send(controller, Forwarded::wrap(first_shard, answer));
                }
            }
            uplink.endpoint.flush(now());
        }
    }

    /// A node shows its mark of the catalog, and does nothing else.
    fn answer(&self, event: Event, directory: &Directory) -> Option<(Party, ControlMessage)> {
        match event {
            _ if self.credentials.identity().role != Role::Node => None,
            // A controller calls only a shard that it has heard from.
            Event::Link(controller, Link::Up) => Some((controller, ControlMessage::Pong)),
            Event::Message(controller, Message::Forwarded(forwarded)) => match forwarded.message {
                ControlMessage::Ping => Some((controller, ControlMessage::Pong)),
                ControlMessage::Admin(AdminMessage::Command { tag, command }) => {
                    let result = match command {
                        Command::CatalogMark => Ok(Done::CatalogMark(directory.catalog_mark())),
                        _ => Err(CommandError::Late),
                    };
                    Some((controller, ControlMessage::Admin(AdminMessage::Done { tag, result })))
                }
                _ => None,
            },
            _ => None,
        }
    }
}

/// An endpoint with a poll of its own.
struct Ear {
    poll: Poll,
    endpoint: Endpoint,
}

impl Ear {
    fn receive(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        let mut events = Events::with_capacity(64);
        match self.poll.poll(&mut events, timeout) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => events.iter().for_each(|event| _ = self.endpoint.handle_ready(event)),
        }
        self.endpoint.receive(now());
        Ok(())
    }
}

fn explain(stored: Version) -> String {
    let served = Version::OLDEST_SERVED;
    match stored {
        Version::NONE => format!(
            "waiting to hear the cluster's version, since this member is empty. It needs a \
             controller, in a cluster that is at version {served} or later: see `baton status`"
        ),
        _ => format!(
            "waiting, since this member's data is at version {stored}, and this build serves from \
             version {served}. Start every member on this build, or put the old one back: see \
             `baton status`, and UPGRADING.md"
        ),
    }
}
