//! Calls to members, whichever controller they are connected to. One thread owns the sockets.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_daemon::ClusterVersion;
use baton_net::{Credentials, Endpoint, Event, Place, now};
use baton_plan::release::Evidence;
use baton_proto::admin::{AdminMessage, Command, CommandError, Done, DriveCommand, Report};
use baton_proto::gateway::{ControlMessage, Gossip};
use baton_proto::roster::Roster;
use baton_proto::{ControlId, Identity, Link, Op, Party, Reply, Request, ShardId, Stamp, VolumeId};
use baton_proto::{HostId, NodeId};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::switchboard::{Action, Machine, Notice, PROBE_INTERVAL, Switchboard};

/// A request can be lost, in a failover or a relay, by a shard that goes on answering others.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A shard answers a command only after a flush. One whose drive hangs still answers pings.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// A member that has let that pass is given less for a while, so that a call which asks it several
/// times still ends.
pub const HUNG_TIMEOUT: Duration = Duration::from_millis(250);
const HUNG_MEMORY: Duration = Duration::from_secs(30);
const NOTICES_MAX: usize = 16 * 1024;

/// A change to whom the endpoint has connections with.
enum Order {
    Enforce { shut_outs: Roster, members: Roster, is_current: bool },
    DialPeers(BTreeSet<SocketAddr>),
    Open,
}

pub struct Links {
    credentials: Credentials,
    waker: mio::Waker,
    switchboard: Mutex<Switchboard>,
    orders: Mutex<Vec<Order>>,
    /// When each member last let a command's whole time pass, unless it has answered one since.
    hung: Mutex<HashMap<Party, Instant>>,
    /// This controller's own is among them.
    keys: Mutex<HashMap<Identity, BTreeSet<u128>>>,
    /// A copy of the endpoint's.
    unlisted: Mutex<Vec<Identity>>,
}

impl Links {
    /// Takes the port. Nobody is answered until [`open`](Self::open).
    pub fn listen(
        credentials: &Credentials,
        version: &ClusterVersion,
        place: Place,
    ) -> io::Result<(Arc<Self>, mpsc::Receiver<Notice>)> {
        let poll = mio::Poll::new()?;
        let mut endpoint = Endpoint::new(poll.registry(), credentials, place)?;
        endpoint.follow(version.clone());
        let links = Self::new(credentials, &poll)?;
        let (notices, receiver) = mpsc::channel(NOTICES_MAX);
        let driver =
            Driver { links: links.clone(), poll, endpoint, peers: BTreeSet::new(), is_open: false };
        std::thread::Builder::new().name("links".into()).spawn(move || {
            if let Err(error) = driver.run(&notices) {
                tracing::error!(%error, "can't wait for members");
            }
        })?;
        Ok((links, receiver))
    }

    fn new(credentials: &Credentials, poll: &mio::Poll) -> io::Result<Arc<Self>> {
        let own_key = credentials.certificate().certified().key;
        Ok(Arc::new(Self {
            credentials: credentials.clone(),
            waker: mio::Waker::new(poll.registry(), mio::Token(0))?,
            switchboard: Mutex::new(Switchboard::new(rand::random())),
            orders: Mutex::default(),
            hung: Mutex::default(),
            unlisted: Mutex::default(),
            keys: Mutex::new([(credentials.identity().clone(), [own_key].into())].into()),
        }))
    }

    /// With no sockets: these members are up, and `answer` speaks for them.
    #[cfg(test)]
    pub fn played(
        credentials: &Credentials,
        members: Vec<(Party, Identity)>,
        mut answer: impl FnMut(Party, ControlMessage) -> Option<ControlMessage> + Send + 'static,
    ) -> Arc<Self> {
        use baton_proto::{Message, gateway::Forwarded};
        let hear = |board: &mut Switchboard, member, said: ControlMessage| match member {
            Party::Shard(_) => board.handle_message(now(), member, Forwarded::wrap(member, said)),
            _ => board.handle_message(now(), member, said.into()),
        };
        let poll = mio::Poll::new().unwrap();
        let links = Self::new(credentials, &poll).unwrap();
        for (member, identity) in members {
            let mut board = links.switchboard.lock();
            board.handle_up(now(), member, identity);
            if let Party::Shard(_) = member {
                hear(&mut board, member, ControlMessage::Pong);
            }
        }
        let weak = Arc::downgrade(&links);
        std::thread::spawn(move || {
            let _outlives_its_waker = poll;
            while let Some(links) = weak.upgrade() {
                std::thread::sleep(Duration::from_millis(1));
                let mut board = links.switchboard.lock();
                for action in board.take_actions() {
                    let (member, said) = match action {
                        Action::Send(member, Message::Forwarded(it)) => (member, it.message),
                        Action::Send(member, Message::Admin(it)) => {
                            (member, ControlMessage::Admin(it))
                        }
                        _ => continue,
                    };
                    answer(member, said).into_iter().for_each(|it| hear(&mut board, member, it));
                }
            }
        });
        links
    }

    /// Some of those that have lately been refused for a key that the roster does not list.
    pub fn unlisted(&self) -> Vec<Identity> {
        self.unlisted.lock().clone()
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// It has a gateway, or has only just lost it and is expected back.
    pub fn is_up(&self, member: Party) -> bool {
        self.switchboard.lock().is_up(member)
    }

    /// Waits while the host's agent may be handing over, and says whether the host is then up.
    pub async fn await_successor(&self, host: Party) -> bool {
        while self.switchboard.lock().may_hand_over(host) {
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        self.is_up(host)
    }

    pub fn is_responsive(&self, member: Party) -> bool {
        self.switchboard.lock().is_responsive(now(), member)
    }

    pub fn is_frozen(&self, host: HostId) -> bool {
        self.switchboard.lock().is_frozen(host)
    }

    pub fn hears(&self, peer: ControlId) -> bool {
        self.switchboard.lock().hears(peer)
    }

    /// Those whose gateway this controller is.
    pub fn machines(&self) -> Vec<Machine> {
        self.switchboard.lock().machines().collect()
    }

    /// Those that are up, through any gateway.
    pub fn members(&self) -> Vec<Party> {
        self.switchboard.lock().members().collect()
    }

    /// Each node that is up, with a shard by which to reach it.
    pub fn nodes(&self) -> BTreeMap<NodeId, Party> {
        let mut members = self.members();
        members.sort_by_cached_key(|&it| (self.is_responsive(it), std::cmp::Reverse(it)));
        let of_node = |it| if let Party::Shard(shard) = it { Some((shard.node, it)) } else { None };
        members.into_iter().filter_map(of_node).collect()
    }

    pub fn tell(&self, member: Party, message: AdminMessage) {
        self.act(|board| board.send(member, ControlMessage::Admin(message)));
    }

    /// Only its gateway can. A node passes the message to all of its shards.
    pub fn tell_machine(&self, machine: Machine, message: AdminMessage) {
        self.act(|board| board.tell(machine, message));
    }

    pub fn gossip(&self, gossip: &Gossip) {
        self.act(|board| board.gossip(gossip));
    }

    pub fn share_report(&self, shard: ShardId, report: &Report) {
        self.act(|board| board.share_report(shard, report));
    }

    /// Machines look for another gateway unless this is called again within `span`.
    pub fn stay_fit(&self, span: Duration) {
        self.switchboard.lock().stay_fit(now(), now() + span);
        self.wake();
    }

    pub fn enforce(&self, shut_outs: Roster, members: Roster, is_current: bool) {
        self.order(Order::Enforce { shut_outs, members, is_current });
    }

    /// The keys with which that name has connected to this process.
    pub fn keys_of(&self, member: &Identity) -> BTreeSet<u128> {
        self.keys.lock().get(member).cloned().unwrap_or_default()
    }

    /// To be called once it has been told of every revocation in the catalog.
    pub fn open(&self) {
        self.order(Order::Open);
    }

    /// Keeps a connection to each of these controllers, and dials no other.
    pub fn dial_peers(&self, addresses: BTreeSet<SocketAddr>) {
        self.order(Order::DialPeers(addresses));
    }

    /// One try at a request. `None` if the shard is down or silent, or has lost it.
    pub async fn request(
        &self,
        shard: ShardId,
        volume: VolumeId,
        op: Op,
        relay: bool,
    ) -> Option<Reply> {
        let answer = self.request_patiently(shard, volume, op, relay);
        tokio::time::timeout(REQUEST_TIMEOUT, answer).await.ok()?
    }

    /// The same, but it waits for ever for one that is lost.
    pub async fn request_patiently(
        &self,
        shard: ShardId,
        volume: VolumeId,
        op: Op,
        relay: bool,
    ) -> Option<Reply> {
        let member = Party::Shard(shard);
        let request = |tag| {
            ControlMessage::Request(Request {
                tag,
                volume,
                seen: Stamp::default(),
                relay,
                backlog_ms: 0,
                op,
            })
        };
        match self.while_responsive(member, self.call(member, request)).await?? {
            ControlMessage::Reply(reply) if reply.volume == volume => Some(reply),
            _ => None,
        }
    }

    /// Waits for the answer as long as the member is up.
    pub async fn command(
        &self,
        member: Party,
        command: Command,
    ) -> Option<Result<Done, CommandError>> {
        let command = |tag| ControlMessage::Admin(AdminMessage::Command { tag, command });
        match self.call(member, command).await? {
            ControlMessage::Admin(AdminMessage::Done { result, .. }) => Some(result),
            _ => None,
        }
    }

    /// Sends the command in any case, but waits for the answer only while the member shows life.
    /// Only a change to a node's drives may take as long as it likes.
    pub async fn command_if_alive(
        &self,
        member: Party,
        command: Command,
    ) -> Option<Result<Done, CommandError>> {
        let is_long = matches!(&command, Command::Drive(it) if *it != DriveCommand::List);
        let answer = self.while_responsive(member, self.command(member, command));
        if is_long {
            return answer.await?;
        }
        let is_hung = self.hung.lock().get(&member).is_some_and(|at| at.elapsed() < HUNG_MEMORY);
        let limit = if is_hung { HUNG_TIMEOUT } else { COMMAND_TIMEOUT };
        let answer = tokio::time::timeout(limit, answer).await;
        match answer {
            Err(_) if !is_hung => self.hung.lock().insert(member, Instant::now()),
            Err(_) => None,
            Ok(_) => self.hung.lock().remove(&member),
        };
        answer.ok()??
    }

    /// `None` if the shard does not answer.
    pub async fn copies_on(
        &self,
        shard: ShardId,
        volume: VolumeId,
    ) -> Option<Vec<baton_proto::VolumeCopy>> {
        self.copies_by(Evidence::Known, shard, volume).await
    }

    pub async fn copies_by(
        &self,
        evidence: Evidence,
        shard: ShardId,
        volume: VolumeId,
    ) -> Option<Vec<baton_proto::VolumeCopy>> {
        match self.command_if_alive(Party::Shard(shard), evidence.question(volume)).await? {
            Ok(Done::Copies(copies)) => Some(copies),
            _ => None,
        }
    }

    pub async fn while_responsive<T>(
        &self,
        member: Party,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        let silence = async {
            while self.is_responsive(member) {
                tokio::time::sleep(PROBE_INTERVAL).await;
                self.act(|board| board.probe(now(), member));
            }
        };
        tokio::select! {
            biased;
            answer = call => Some(answer),
            () = silence => None,
        }
    }

    async fn call(
        &self,
        member: Party,
        message: impl FnOnce(u64) -> ControlMessage,
    ) -> Option<ControlMessage> {
        let (tag, answered) = self.act(|board| board.call(now(), member, message))?;
        let _hang_up = scopeguard::guard((), |()| self.switchboard.lock().hang_up(member, tag));
        answered.await.ok()
    }

    /// Wakes the thread if `change` gives it something to send.
    fn act<T>(&self, change: impl FnOnce(&mut Switchboard) -> T) -> T {
        let mut board = self.switchboard.lock();
        let was_idle = !board.has_actions();
        let result = change(&mut board);
        if was_idle && board.has_actions() {
            drop(board);
            self.wake();
        }
        result
    }

    fn order(&self, order: Order) {
        self.orders.lock().push(order);
        self.wake();
    }

    fn wake(&self) {
        self.waker.wake().expect("the poll outlives its waker");
    }
}

/// The thread's own state.
struct Driver {
    links: Arc<Links>,
    poll: mio::Poll,
    endpoint: Endpoint,
    /// Those that it dials.
    peers: BTreeSet<SocketAddr>,
    is_open: bool,
}

impl Driver {
    fn run(mut self, notices: &mpsc::Sender<Notice>) -> io::Result<()> {
        let mut events = mio::Events::with_capacity(1024);
        loop {
            let deadline = self.links.switchboard.lock().poll_timeout();
            let timeout = baton_net::until(deadline.min(self.endpoint.poll_timeout()));
            match self.poll.poll(&mut events, timeout.filter(|_| self.is_open)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                self.endpoint.handle_ready(event);
            }
            for notice in self.turn() {
                if notices.blocking_send(notice).is_err() {
                    return Ok(());
                }
            }
        }
    }

    fn turn(&mut self) -> Vec<Notice> {
        let now = now();
        let orders = std::mem::take(&mut *self.links.orders.lock());
        orders.into_iter().for_each(|order| self.obey(order));
        if !self.is_open {
            return Vec::new();
        }
        self.endpoint.receive(now);
        *self.links.unlisted.lock() = self.endpoint.unlisted().cloned().collect();

        let mut board = self.links.switchboard.lock();
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::Link(party, Link::Up) => {
                    // Otherwise it has closed again already.
                    if let Some(identity) = self.endpoint.identity(party) {
                        let mut keys = self.links.keys.lock();
                        keys.entry(identity.clone()).or_default().extend(self.endpoint.key(party));
                        board.handle_up(now, party, identity.clone());
                    }
                }
                Event::Link(party, _) => board.handle_down(now, party),
                Event::Sample(..) => {}
                Event::Message(party, message) => board.handle_message(now, party, message),
            }
        }
        board.handle_timeout(now);
        board.call_roll(now);
        let (actions, notices) = (board.take_actions(), board.take_notices());
        drop(board);

        for action in actions {
            match action {
                Action::Send(party, message) => self.endpoint.send(party, message),
                Action::Disconnect(party) => self.endpoint.disconnect(party),
            }
        }
        self.endpoint.flush(now);
        notices
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Open => self.is_open = true,
            Order::Enforce { shut_outs, members, is_current } => {
                self.endpoint.enforce(shut_outs, members, is_current);
            }
            Order::DialPeers(peers) => {
                self.peers.difference(&peers).for_each(|&it| self.endpoint.forget_controller(it));
                peers.iter().for_each(|&it| self.endpoint.dial_controller(it));
                self.peers = peers;
            }
        }
    }
}
