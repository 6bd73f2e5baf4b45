//! Calls to members, over the connections that they make. One thread owns the sockets.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use baton_net::{Credentials, Endpoint, Event, Place};
use baton_proto::admin::{AdminMessage, Command, CommandError, Done};
use baton_proto::{Identity, Link, Message, Op, Party, Reply, Request, ShardId, Stamp, VolumeId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

/// A member that owes an answer, and has said nothing at all for this long, is not waited for.
const SILENCE: Duration = Duration::from_millis(300);
/// How often a call that is waiting looks whether it should go on.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A request can be lost, in a failover or a relay, by a shard that goes on answering others.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const NOTICES_MAX: usize = 16 * 1024;

/// What a member has done unasked.
pub enum Notice {
    Came(Party),
    Said(Party, Identity, AdminMessage),
    Left(Party),
}

enum Order {
    Send(Party, Message),
    Revoke(Identity),
}

pub struct Links {
    waker: mio::Waker,
    /// Each order stems from an admitted call or from a notice, and those are bounded.
    orders: Mutex<Vec<Order>>,
    up: Mutex<HashMap<Party, Calls>>,
    next_tag: AtomicU64,
}

struct Calls {
    waiting: HashMap<u64, oneshot::Sender<Message>>,
    /// When the first call was made since the member last said anything.
    unheard_since: Option<Instant>,
    pinged: Instant,
}

impl Calls {
    fn new() -> Self {
        Self { waiting: HashMap::new(), unheard_since: None, pinged: Instant::now() }
    }
}

impl Links {
    pub fn listen(
        credentials: &Credentials,
        place: Place,
    ) -> io::Result<(Arc<Self>, mpsc::Receiver<Notice>)> {
        let poll = mio::Poll::new()?;
        let endpoint = Endpoint::new(poll.registry(), credentials, place)?;
        let links = Arc::new(Self {
            waker: mio::Waker::new(poll.registry(), mio::Token(0))?,
            orders: Mutex::default(),
            up: Mutex::default(),
            // A member may still answer a call from this controller's previous run.
            next_tag: AtomicU64::new(rand::random()),
        });
        let (notices, receiver) = mpsc::channel(NOTICES_MAX);
        let driver = links.clone();
        std::thread::Builder::new().name("links".into()).spawn(move || {
            if let Err(error) = driver.drive(poll, endpoint, &notices) {
                tracing::error!(%error, "can't wait for members");
            }
        })?;
        Ok((links, receiver))
    }

    pub fn is_up(&self, party: Party) -> bool {
        self.up.lock().contains_key(&party)
    }

    pub fn is_responsive(&self, party: Party) -> bool {
        let is_silent = |calls: &Calls| calls.unheard_since.is_some_and(|t| t.elapsed() > SILENCE);
        self.up.lock().get(&party).is_some_and(|calls| !is_silent(calls))
    }

    pub fn parties(&self) -> Vec<Party> {
        self.up.lock().keys().copied().collect()
    }

    pub fn tell(&self, party: Party, message: AdminMessage) {
        self.order(Order::Send(party, Message::Admin(message)));
    }

    pub fn revoke(&self, member: Identity) {
        self.order(Order::Revoke(member));
    }

    /// One try at a request. `None` if the shard is down or silent, or has lost it.
    pub async fn request(
        &self,
        shard: ShardId,
        volume: VolumeId,
        op: Op,
        relay: bool,
    ) -> Option<Reply> {
        let party = Party::Shard(shard);
        let request =
            |tag| Message::Request(Request { tag, volume, seen: Stamp::default(), relay, op });
        let answer = self.while_responsive(party, self.call(party, request));
        match tokio::time::timeout(REQUEST_TIMEOUT, answer).await.ok()??? {
            Message::Reply(reply) if reply.volume == volume => Some(reply),
            _ => None,
        }
    }

    /// Waits for the answer as long as the connection lasts.
    pub async fn command(
        &self,
        party: Party,
        command: Command,
    ) -> Option<Result<Done, CommandError>> {
        match self.call(party, |tag| Message::Admin(AdminMessage::Command { tag, command })).await?
        {
            Message::Admin(AdminMessage::Done { result, .. }) => Some(result),
            _ => None,
        }
    }

    /// Sends the command in any case, but waits for the answer only while the member shows life.
    pub async fn command_if_alive(
        &self,
        party: Party,
        command: Command,
    ) -> Option<Result<Done, CommandError>> {
        self.while_responsive(party, self.command(party, command)).await?
    }

    async fn while_responsive<T>(&self, party: Party, call: impl Future<Output = T>) -> Option<T> {
        let silence = async {
            while self.is_responsive(party) {
                tokio::time::sleep(CHECK_INTERVAL).await;
                self.probe(party);
            }
        };
        tokio::select! {
            biased;
            answer = call => Some(answer),
            () = silence => None,
        }
    }

    /// Pings a shard that owes an answer, to tell one that is slow from one that is gone.
    fn probe(&self, party: Party) {
        if let Some(calls) = self.up.lock().get_mut(&party)
            && matches!(party, Party::Shard(_))
        {
            let since = *calls.unheard_since.get_or_insert_with(Instant::now);
            if since.elapsed() < SILENCE && calls.pinged.elapsed() >= CHECK_INTERVAL {
                calls.pinged = Instant::now();
                self.order(Order::Send(party, Message::Ping));
            }
        }
    }

    async fn call(&self, party: Party, message: impl FnOnce(u64) -> Message) -> Option<Message> {
        let tag = self.next_tag.fetch_add(1, Ordering::Relaxed);
        let (answer, answered) = oneshot::channel();
        {
            let mut up = self.up.lock();
            let calls = up.get_mut(&party)?;
            calls.waiting.insert(tag, answer);
            calls.unheard_since.get_or_insert_with(Instant::now);
        }
        let _forget = scopeguard::guard((), |()| {
            self.up.lock().get_mut(&party).map(|calls| calls.waiting.remove(&tag));
        });
        self.order(Order::Send(party, message(tag)));
        answered.await.ok()
    }

    fn order(&self, order: Order) {
        let mut orders = self.orders.lock();
        orders.push(order);
        if orders.len() == 1 {
            self.waker.wake().expect("the poll outlives its waker");
        }
    }

    fn drive(
        &self,
        mut poll: mio::Poll,
        mut endpoint: Endpoint,
        notices: &mpsc::Sender<Notice>,
    ) -> io::Result<()> {
        let mut events = mio::Events::with_capacity(1024);
        loop {
            match poll.poll(&mut events, baton_net::until(endpoint.poll_timeout())) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                endpoint.handle_ready(event);
            }
            endpoint.receive(baton_net::now());
            while let Some(event) = endpoint.poll_event() {
                if let Some(notice) = self.handle(event, &endpoint)
                    && notices.blocking_send(notice).is_err()
                {
                    return Ok(());
                }
            }
            let orders = std::mem::take(&mut *self.orders.lock());
            for order in orders {
                match order {
                    Order::Send(party, message) => endpoint.send(party, message),
                    Order::Revoke(member) => endpoint.revoke(member),
                }
            }
            endpoint.flush(baton_net::now());
        }
    }

    fn handle(&self, event: Event, endpoint: &Endpoint) -> Option<Notice> {
        let mut up = self.up.lock();
        match event {
            Event::Link(party, Link::Up) => {
                up.insert(party, Calls::new());
                Some(Notice::Came(party))
            }
            Event::Link(party, _) => up.remove(&party).map(|_| Notice::Left(party)),
            Event::Sample(..) => None,
            Event::Message(party, message) => {
                let calls = up.get_mut(&party)?;
                calls.unheard_since = None;
                match message {
                    Message::Reply(Reply { tag, .. })
                    | Message::Admin(AdminMessage::Done { tag, .. }) => {
                        // Its caller may have given up a moment ago.
                        calls.waiting.remove(&tag)?.send(message).ok();
                        None
                    }
                    Message::Admin(said) => {
                        Some(Notice::Said(party, endpoint.identity(party)?.clone(), said))
                    }
                    _ => None,
                }
            }
        }
    }
}
