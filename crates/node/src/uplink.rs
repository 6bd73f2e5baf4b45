//! The node's one connection to the controllers, which all of its shards share.
//!
//! It has a thread of its own, so that a shard that is stuck or busy can't make the others look
//! lost. A shard sees a controller come, speak and go as if it had a connection of its own.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use baton_daemon::ClusterVersion;
use baton_net::{Credentials, Directory, Endpoint, Event, NEVER, Place, now, until};
use baton_proto::admin::{AdminMessage, CatalogMark, Command, CommandError, Done, Listing};
use baton_proto::admin::{NodeMode, Site, Zone};
use baton_proto::deposit::{Deposit, DepositCommand};
use baton_proto::gateway::{ControlMessage, Forwarded};
use baton_proto::roster::RosterCommand;
use baton_proto::{Link, Message, NodeId, Party, ShardId, Since, Time, Version};
use mio::{Events, Poll, Registry, Token, Waker};

use crate::Config;
use crate::catalog_marks::CatalogMarks;
use crate::deposits::Deposits;

/// A shard with this many messages waiting is stuck, and further calls to it are dropped.
const WAITING_MAX: usize = 16 * 1024;
/// The shards report at about the same moment. Each report waits this long for the others, since a
/// controller pays for each packet.
const GATHERING_TIME: Duration = Duration::from_millis(20);
/// A node with this many rosters waiting to be saved has a hung disk, and drops any more.
const ROSTERS_WAITING_MAX: usize = 8;
const DEPOSITS_WAITING_MAX: usize = Deposit::SEAL as usize;
/// Each controller sends one at a time.
const MARKS_WAITING_MAX: usize = 16;

/// What the uplink passes on to a shard.
#[allow(clippy::large_enum_variant, reason = "nearly all news is an event")]
pub enum News {
    Event(Event),
    /// There are new addresses or revocations.
    Directory,
}

/// A shard's end of the uplink.
pub struct Tap {
    shard: ShardId,
    inbox: Arc<Mailbox<News>>,
    outbox: Arc<Mailbox<(Party, Forwarded)>>,
}

impl Tap {
    pub fn send(&self, controller: Party, message: Message) {
        if let Some(message) = ControlMessage::of(message) {
            self.outbox.post((controller, Forwarded { member: Party::Shard(self.shard), message }));
        }
    }

    /// To be called when the shard's poll has been woken.
    pub fn take_news(&self) -> Vec<News> {
        self.inbox.take()
    }
}

pub struct Uplink {
    /// By its own config, which says nothing of its mode.
    me: Listing,
    retiring: u16,
    zone: Option<String>,
    version: ClusterVersion,
    /// The controllers that are connected, and the version in which it has joined each.
    joined: BTreeMap<Party, Version>,
    poll: Poll,
    endpoint: Endpoint,
    directory: Directory,
    /// The directory's revision that the shards have been told of.
    revision: u64,
    /// Each shard's, by its index.
    inboxes: Vec<Arc<Mailbox<News>>>,
    outbox: Arc<Mailbox<(Party, Forwarded)>>,
    roster_orders: SyncSender<Order<RosterCommand>>,
    deposit_orders: SyncSender<Order<DepositCommand>>,
    catalog_marks: CatalogMarks,
    mark_orders: SyncSender<Order<CatalogMark>>,
    /// Taken from the outbox, and due to be sent at `send_at`.
    gathered: Vec<(Party, Forwarded)>,
    send_at: Time,
}

impl Uplink {
    /// Nothing is dialled until it runs.
    pub fn new(
        config: &Config,
        shards: u16,
        credentials: &Credentials,
        version: &ClusterVersion,
        directory: &Directory,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let place = Place { address: config.address, listen: None, shard: 0 };
        let mut endpoint = Endpoint::new(poll.registry(), credentials, place)?;
        endpoint.follow(version.clone());
        endpoint.join(directory.clone(), &config.controllers);
        let outbox = Mailbox::new(poll.registry(), Token(0))?;
        let (rosters, mut deposits) = (directory.clone(), Deposits::new(&config.data));
        let marks = CatalogMarks::open(&config.data);
        Ok(Self {
            me: Listing {
                node: NodeId::named(&config.name),
                node_name: config.name.clone(),
                address: SocketAddr::new(config.address, config.port),
                site: Site::new(&Zone::None, &config.rack, shards, NodeMode::default()),
            },
            retiring: shards.saturating_sub(config.cores),
            zone: config.zone.clone(),
            version: version.clone(),
            joined: BTreeMap::new(),
            endpoint,
            directory: directory.clone(),
            revision: directory.revision(),
            inboxes: Vec::new(),
            roster_orders: keep("roster", ROSTERS_WAITING_MAX, &outbox, move |it| {
                rosters.obey(it)
            })?,
            deposit_orders: keep("deposits", DEPOSITS_WAITING_MAX, &outbox, move |it| {
                deposits.obey(it)
            })?,
            catalog_marks: marks.clone(),
            mark_orders: keep("marks", MARKS_WAITING_MAX, &outbox, move |it| marks.flush(it))?,
            outbox,
            gathered: Vec::new(),
            send_at: NEVER,
            poll,
        })
    }

    /// Connects the next shard, whose poll is then woken with `token` whenever it has news.
    pub fn tap(&mut self, registry: &Registry, token: Token) -> io::Result<Tap> {
        let shard = ShardId { node: self.me.node, index: self.inboxes.len() as u16 };
        let inbox = Mailbox::new(registry, token)?;
        self.inboxes.push(inbox.clone());
        Ok(Tap { shard, inbox, outbox: self.outbox.clone() })
    }

    pub fn run(mut self) -> io::Result<Infallible> {
        // As the shards do, or they would starve it on a busy node.
        let _ = rustix::process::nice(-10);
        let mut events = Events::with_capacity(16);
        loop {
            match self.poll.poll(&mut events, until(self.endpoint.poll_timeout().min(self.send_at)))
            {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                self.endpoint.handle_ready(event);
            }
            self.endpoint.receive(now());
            if self.revision != self.directory.revision() {
                self.revision = self.directory.revision();
                self.endpoint.reread_directory();
                self.tell_all(|| News::Directory);
            }
            while let Some(event) = self.endpoint.poll_event() {
                self.handle(event);
            }
            self.tell_zone();
            self.send(now());
        }
    }

    fn send(&mut self, now: Time) {
        for (controller, said) in self.outbox.take() {
            // One with no mark is from a shard that has just started, and is waiting for an answer.
            let may_wait = matches!(&said.message, ControlMessage::Admin(AdminMessage::Report(it)) if it.mark.is_some());
            self.send_at = self.send_at.min(if may_wait { now + GATHERING_TIME } else { now });
            self.gathered.push((controller, said));
        }
        if self.send_at <= now {
            self.send_at = NEVER;
            for (controller, said) in self.gathered.drain(..) {
                self.endpoint.send(controller, Message::Forwarded(Box::new(said)));
            }
        }
        self.endpoint.flush(now);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Link(controller, link) => {
                if link == Link::Up {
                    self.join(controller);
                } else {
                    self.joined.remove(&controller);
                }
                self.tell_all(|| News::Event(Event::Link(controller, link)));
            }
            Event::Sample(..) => {}
            Event::Message(controller, Message::Forwarded(forwarded)) => {
                if let Some(answer) = self.answer(&forwarded.message) {
                    let answer = Forwarded::wrap(forwarded.member, ControlMessage::Admin(answer));
                    self.endpoint.send(controller, answer);
                } else if let ControlMessage::Admin(AdminMessage::Command {
                    tag,
                    command: Command::Roster(command),
                }) = forwarded.message
                {
                    let order = Order { controller, member: forwarded.member, tag, command };
                    drop(self.roster_orders.try_send(order));
                } else if let ControlMessage::Admin(AdminMessage::Command {
                    tag,
                    command: Command::Deposit(command),
                }) = forwarded.message
                {
                    let order = Order { controller, member: forwarded.member, tag, command };
                    drop(self.deposit_orders.try_send(order));
                } else if let ControlMessage::Admin(AdminMessage::Command {
                    tag,
                    command: Command::FlushCatalogMark(command),
                }) = forwarded.message
                {
                    let order = Order { controller, member: forwarded.member, tag, command };
                    drop(self.mark_orders.try_send(order));
                } else if let Party::Shard(shard) = forwarded.member
                    && shard.node == self.me.node
                    && let Some(inbox) = self.inboxes.get(usize::from(shard.index))
                    && inbox.waiting().len() < WAITING_MAX
                {
                    inbox.post(News::Event(Event::Message(controller, forwarded.message.into())));
                }
            }
            Event::Message(_, Message::Admin(AdminMessage::CatalogMark(mark))) => {
                self.directory.set_catalog_mark(mark);
            }
            Event::Message(controller, message) => {
                if let Message::Admin(AdminMessage::Salvaged(news)) = &message {
                    self.directory.note_salvages(news);
                }
                self.tell_all(|| News::Event(Event::Message(controller, message.clone())));
            }
        }
    }

    /// Sends the first message to a controller.
    fn join(&mut self, controller: Party) {
        self.joined.insert(controller, self.version.spoken());
        let Listing { address, site, .. } = &self.me;
        let joins = AdminMessage::NodeJoins {
            rack: site.rack().into(),
            shards: site.shards,
            retiring: self.retiring,
            address: *address,
            catalog: self.directory.catalog_mark(),
            zone: Since(self.zone.clone()),
        };
        self.endpoint.send(controller, Message::Admin(joins));
    }

    /// A join from before the cluster was finalised could not name the zone.
    fn tell_zone(&mut self) {
        while self.zone.is_some()
            && self.version.spoken() >= Version::ZONES
            && let Some((&controller, _)) = self.joined.iter().find(|it| *it.1 < Version::ZONES)
        {
            self.join(controller);
        }
    }

    /// `None` unless it is a command that concerns the node as a whole.
    fn answer(&self, message: &ControlMessage) -> Option<AdminMessage> {
        let ControlMessage::Admin(AdminMessage::Command { tag, command }) = message else {
            return None;
        };
        let done = match command {
            Command::CatalogMark => Done::CatalogMark(self.directory.catalog_mark()),
            Command::FlushedCatalogMarks => Done::CatalogMarks(self.catalog_marks.list()),
            Command::Recollect => {
                let (mut recollection, mut me) = (self.directory.recollect(), self.me.clone());
                for listed in recollection.nodes.extract_if(.., |it| it.node == self.me.node) {
                    me.site.mode = listed.site.mode;
                }
                recollection.nodes.push(me);
                Done::Recollection(recollection)
            }
            Command::Salvaged { after } => Done::Salvaged(self.directory.salvages(*after)),
            _ => return None,
        };
        Some(AdminMessage::Done { tag: *tag, result: Ok(done) })
    }

    fn tell_all(&self, news: impl Fn() -> News) {
        self.inboxes.iter().for_each(|inbox| inbox.post(news()));
    }
}

struct Order<C> {
    controller: Party,
    /// The shard that was asked.
    member: Party,
    tag: u64,
    command: C,
}

/// Starts a thread for commands that write files, since the uplink must not wait for a flush.
fn keep<C: Send + 'static>(
    name: &str,
    waiting_max: usize,
    outbox: &Arc<Mailbox<(Party, Forwarded)>>,
    mut obey: impl FnMut(C) -> Result<Done, CommandError> + Send + 'static,
) -> io::Result<SyncSender<Order<C>>> {
    let ((sender, orders), outbox) = (mpsc::sync_channel(waiting_max), outbox.clone());
    std::thread::Builder::new().name(name.into()).spawn(move || {
        for Order { controller, member, tag, command } in orders {
            let done = AdminMessage::Done { tag, result: obey(command) };
            outbox.post((controller, Forwarded { member, message: ControlMessage::Admin(done) }));
        }
    })?;
    Ok(sender)
}

/// A queue that wakes its reader's poll.
struct Mailbox<T> {
    waiting: Mutex<Vec<T>>,
    waker: Waker,
}

impl<T> Mailbox<T> {
    fn new(registry: &Registry, token: Token) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { waiting: Mutex::default(), waker: Waker::new(registry, token)? }))
    }

    fn post(&self, item: T) {
        let mut waiting = self.waiting();
        waiting.push(item);
        if waiting.len() == 1 {
            drop(waiting);
            self.waker.wake().expect("an eventfd can always be written");
        }
    }

    fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.waiting())
    }

    fn waiting(&self) -> MutexGuard<'_, Vec<T>> {
        self.waiting.lock().expect("no thread panics with a mailbox locked")
    }
}
