//! Real endpoints on loopback, all turned by the test's one thread.

mod credentials;
mod flow;
mod lending;
mod links;
mod records;
mod refusals;
mod renewal;
mod rosters;
mod samples;
mod urgency;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use baton_proto::admin::Listing;
use baton_proto::{Answer, Epoch, Identity, Link, Message, Output, Party, Payload};
use baton_proto::{Reply, Role, ShardId, VolumeId};
use mio::{Events, Poll};
use tempfile::TempDir;

use crate::{Authority, Credentials, Directory, Endpoint, Event, Place, now};

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

struct Cluster {
    authority: Authority,
    folder: TempDir,
}

impl Cluster {
    fn new() -> Self {
        Self { authority: Authority::generate().unwrap(), folder: TempDir::new().unwrap() }
    }

    fn issue(&self, role: Role, name: &str) -> PathBuf {
        let folder = self.folder.path().join(name);
        self.authority.issue(&Identity::new(role, name), &folder).unwrap();
        folder
    }

    fn credentials(&self, role: Role, name: &str) -> Credentials {
        Credentials::load(self.issue(role, name)).unwrap()
    }

    fn start(&self, role: Role, name: &str) -> Member {
        let listen = (role != Role::Host).then_some(0);
        self.start_at(&self.credentials(role, name), Place { address: LOOPBACK, listen, shard: 0 })
    }

    fn start_at(&self, credentials: &Credentials, place: Place) -> Member {
        let poll = Poll::new().unwrap();
        let mut endpoint = Endpoint::new(poll.registry(), credentials, place).unwrap();
        let identity = credentials.identity();
        let directory = Directory::open(self.folder.path().join(&identity.name).join("directory"));
        if identity.role != Role::Control {
            endpoint.join(directory.clone(), &[]);
        }
        let party = identity.party(place.shard);
        let (links, messages) = Default::default();
        Member { poll, endpoint, directory, party, links, messages, samples: 0 }
    }
}

struct Member {
    poll: Poll,
    endpoint: Endpoint,
    directory: Directory,
    party: Party,
    links: Vec<Link>,
    messages: Vec<Message>,
    samples: usize,
}

impl Member {
    /// Takes a turn only if a real driver would, so that a missed wake-up hangs the test.
    fn turn(&mut self) {
        if self.poll() {
            self.receive();
            self.endpoint.flush(now());
        }
    }

    fn poll(&mut self) -> bool {
        let mut events = Events::with_capacity(256);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        assert!(events.iter().all(|event| self.endpoint.handle_ready(event)));
        !events.is_empty() || now() >= self.endpoint.poll_timeout()
    }

    fn receive(&mut self) {
        self.endpoint.receive(now());
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::Link(_, link) => self.links.push(link),
                Event::Sample(..) => self.samples += 1,
                Event::Message(_, message) => self.messages.push(message),
            }
        }
    }

    fn shard(&self) -> ShardId {
        let Party::Shard(shard) = self.party else { panic!("{:?} is no shard", self.party) };
        shard
    }

    fn address(&self) -> SocketAddr {
        self.endpoint.local_address().unwrap()
    }

    fn dial(&mut self, other: &Member) {
        self.dial_at(other.shard(), other.address());
    }

    fn dial_at(&mut self, shard: ShardId, address: SocketAddr) {
        let address = SocketAddr::new(address.ip(), address.port() - shard.index);
        self.directory.list(vec![Listing {
            node: shard.node,
            node_name: "n".into(),
            address,
            site: Default::default(),
        }]);
        self.endpoint.handle_output(Output::Connect(shard));
    }

    fn is_up(&self) -> bool {
        self.links.last() == Some(&Link::Up)
    }

    fn rejected(&self) -> u64 {
        self.endpoint.stats().rejected
    }
}

#[track_caller]
fn run_until<const N: usize>(
    mut members: [&mut Member; N],
    mut done: impl FnMut(&[&mut Member; N]) -> bool,
) {
    let start = Instant::now();
    while !done(&members) {
        let links = members.iter().map(|member| &member.links);
        assert!(start.elapsed().as_secs() < 20, "stuck after {:?}", links.collect::<Vec<_>>());
        members.iter_mut().for_each(|member| member.turn());
        std::thread::sleep(Duration::from_micros(50));
    }
}

/// For showing that something does not happen.
fn run_for<const N: usize>(members: [&mut Member; N], span: Duration) {
    let start = Instant::now();
    run_until(members, |_| start.elapsed() >= span);
}

fn connect(dialler: &mut Member, acceptor: &mut Member) {
    dialler.dial(acceptor);
    let (from, to) = (dialler.party, acceptor.party);
    run_until([dialler, acceptor], |[a, b]| a.endpoint.is_up(to) && b.endpoint.is_up(from));
}

fn host_and_node(cluster: &Cluster) -> (Member, Member) {
    let (mut host, mut node) = (cluster.start(Role::Host, "h1"), cluster.start(Role::Node, "n1"));
    connect(&mut host, &mut node);
    (host, node)
}

fn data(tag: u64, blocks: usize) -> Message {
    let bytes: Vec<u8> = (0..blocks * 4096).map(|i| (i as u64 % 251 + tag) as u8).collect();
    let answer = Answer::Data(Payload::new(bytes.into()));
    Message::Reply(Reply {
        tag,
        volume: VolumeId(1),
        epoch: Epoch(1),
        target: None,
        late_ms: 0,
        share: Default::default(),
        answer,
    })
}
