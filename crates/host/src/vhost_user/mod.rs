//! The vhost-user-blk front end: a socket for each disk, through which QEMU shares its guest's memory.
//!
//! ```text
//!  QEMU ─▶ relay ─▶ protocol ─▶ device ─▶ ring ─▶ block ─▶ the same requests as NBD's
//!          outlives  settings    starts    order   one request
//!          the agent             and stops
//! ```
//!
//! Nothing here is handed to a successor. Each relay brings its settings, and each ring says where it stands.
//! See journal/vhost-user-blk.md.

mod block;
mod claims;
mod device;
mod interrupt;
mod memory;
mod protocol;
mod redial;
mod relay;
mod ring;
mod ring_count;
mod size_note;

use std::collections::BTreeMap;
use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::rc::Rc;

use baton_core::agent::{Agent, Completion, DiskKey, Io};
use baton_proto::admin::Export;
use baton_proto::{Generation, Time};
use mio::net::UnixListener;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use tracing::warn;

pub use self::device::{Description, Device};
pub use self::protocol::Settings;
use self::relay::Relay;
pub use self::relay::{DETACHED_FLAG, Packet, RELAY_VERB, run as run_relay};
use crate::client::has_hung_up;
use crate::nbd::Errno;

/// Above those of the NBD server, and below those of the network.
const FIRST_TOKEN: usize = 1 << 44;
const RELAYS: Token = Token(FIRST_TOKEN);
/// A connection has one token for its relay, and those that follow for its rings.
const TOKENS_EACH: usize = (block::QUEUES_MAX + 1).next_power_of_two();
/// A guest has one. The rest is for tools, and for one that has ended and is not yet known to have.
const CONNECTIONS_PER_DISK_MAX: usize = 4;
/// How often one connection's rings are looked at in a turn.
const TAKES_PER_TURN: usize = 64;

/// Why a connection is closed. A guest alone can cause none of these.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("a message is wrong: {0}")]
    Message(&'static str),
    #[error("message {0} is not supported")]
    Unsupported(u32),
    #[error("the guest's memory must be a shared memfd, or a shared file in tmpfs or hugetlbfs")]
    NotInMemory,
    #[error("the guest's memory, or the log of its migration, has been cut short")]
    MemoryGone,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A request that a ring has given.
pub struct Taken {
    pub ring: Token,
    pub cookie: u64,
    pub disk: DiskKey,
    pub io: Io,
}

struct Door {
    slot: u8,
    description: Description,
    listener: Option<(Token, UnixListener)>,
}

struct Connection {
    relay: mio::net::UnixStream,
    /// `None` until the relay has said what it is for.
    served: Option<Served>,
}

struct Served {
    /// Only to see whether QEMU has gone, and to send it away.
    qemu: UnixStream,
    device: Device,
}

pub struct Backend {
    registry: Rc<Registry>,
    doors: BTreeMap<DiskKey, Door>,
    relay: Relay,
    /// Where relays dial.
    address: PathBuf,
    listener: Option<UnixListener>,
    connections: FxHashMap<Token, Connection>,
    last_token: Token,
    /// The connections that may have requests to take, and those that may have some to report.
    with_input: Vec<Token>,
    with_output: Vec<Token>,
    turns: usize,
    retry_at: Option<Time>,
}

impl Backend {
    pub fn new(registry: Rc<Registry>, address: PathBuf) -> Self {
        Self {
            registry,
            doors: BTreeMap::new(),
            relay: Relay::default(),
            address,
            listener: None,
            connections: FxHashMap::default(),
            last_token: RELAYS,
            with_input: Vec::new(),
            with_output: Vec::new(),
            turns: 0,
            retry_at: None,
        }
    }

    pub fn owns(token: Token) -> bool {
        (FIRST_TOKEN..baton_net::FIRST_TOKEN).contains(&token.0)
    }

    /// Takes in an export, or its new disks and sizes.
    pub fn open(&mut self, export: &Export) {
        let generation = export.grant.generation;
        let is_listed = |key: DiskKey| export.volumes.iter().any(|it| it.id == key.volume);
        self.close_doors(|key| key.generation == generation && !is_listed(key));
        for volume in &export.volumes {
            let Some(disk) = &volume.vhost_user.0 else { continue };
            let key = DiskKey { volume: volume.id, generation };
            let size_bytes = volume.size_bytes();
            let description = Description { size_bytes, serial: disk.serial.clone() };
            let door = Door { slot: disk.slot, description, listener: None };
            self.doors.entry(key).or_insert(door).description.size_bytes = size_bytes;
            let served = self.connections.values_mut().flat_map(|it| &mut it.served);
            served.filter(|it| it.device.disk() == key).for_each(|it| it.device.resize(size_bytes));
        }
    }

    pub fn close(&mut self, generation: Generation) {
        self.close_doors(|key| key.generation == generation);
    }

    /// Listens for a disk's QEMU, unless the disk has been closed meanwhile.
    pub fn listen(
        &mut self,
        generation: Generation,
        slot: u8,
        mut listener: UnixListener,
    ) -> io::Result<()> {
        let token = self.next_token();
        let mut doors = self.doors.iter_mut();
        if let Some((_, door)) = doors.find(|it| (it.0.generation, it.1.slot) == (generation, slot))
        {
            self.registry.register(&mut listener, token, Interest::READABLE)?;
            door.listener = Some((token, listener));
        }
        Ok(())
    }

    pub fn listen_for_relays(&mut self, listener: UnixListener) -> io::Result<()> {
        self.registry.register(self.listener.insert(listener), RELAYS, Interest::READABLE)
    }

    /// Returns false if the token is a listener's. That needs [`accept`](Self::accept).
    pub fn handle_ready(&mut self, token: Token) -> bool {
        let (token, ring) = split(token);
        let Some(connection) = self.connections.get_mut(&token) else { return ring.is_some() };
        match ring.zip(connection.served.as_mut()) {
            Some((index, served)) => served.device.handle_kick(index),
            None => self.read_relay(token),
        }
        self.with_input.push(token);
        true
    }

    pub fn listeners(&self) -> impl Iterator<Item = Token> {
        self.doors
            .values()
            .filter_map(|door| Some(door.listener.as_ref()?.0))
            .chain(self.listener.as_ref().map(|_| RELAYS))
    }

    /// Takes one connection that waits at this listener.
    #[cold]
    pub fn accept(&mut self, token: Token) -> io::Result<()> {
        if let Some(listener) = self.listener.as_ref().filter(|_| token == RELAYS) {
            let (mut relay, token) = (listener.accept()?.0, self.next_token());
            self.registry.register(&mut relay, token, Interest::READABLE)?;
            self.connections.insert(token, Connection { relay, served: None });
            return Ok(());
        }
        let mut listeners =
            self.doors.iter().filter_map(|(key, it)| Some((key, it.listener.as_ref()?)));
        let (&key, (_, listener)) =
            listeners.find(|it| it.1.0 == token).ok_or(io::ErrorKind::WouldBlock)?;
        let qemu = listener.accept()?.0;
        rustix::io::ioctl_fionbio(&qemu, false)?;
        self.relay.adopt(qemu, &self.address, Settings::new(key).save().0)
    }

    pub fn descriptors(&self) -> usize {
        self.doors.len() + self.served().map(|it| 2 + it.device.descriptors()).sum::<usize>()
    }

    pub fn connections(&self) -> usize {
        self.connections.len()
    }

    pub fn is_open(&self, generation: Generation) -> bool {
        self.served().any(|it| it.device.disk().generation == generation)
    }

    /// Drops the connections of each QEMU that has gone, by the kernel's word. Their relays may not have said so yet.
    #[cold]
    pub fn drop_ended(&mut self, generation: Generation) {
        let has_ended =
            |it: &Served| it.device.disk().generation == generation && has_hung_up(&it.qemu);
        self.connections.retain(|_, it| !it.served.as_ref().is_some_and(has_ended));
    }

    pub fn can_receive(&self, agent: &Agent) -> bool {
        let mut devices = self.with_input.iter().filter_map(|&token| self.device(token));
        devices.any(|it| {
            it.has_input() && agent.accepts(it.disk())
                || it.awaits_claim() && agent.is_claimed(it.disk().generation)
        })
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.retry_at
    }

    /// Gives each connection that has input one turn.
    pub fn receive(
        &mut self,
        now: Time,
        agent: &mut Agent,
        mut submit: impl FnMut(&mut Agent, Taken),
    ) {
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            self.handle_timeout(now);
        }
        if self.with_input.is_empty() {
            return;
        }
        let mut with_input = std::mem::take(&mut self.with_input);
        with_input.sort_unstable();
        with_input.dedup();
        // Whoever comes first gets the room that there is.
        self.turns += 1;
        let first = self.turns % with_input.len();
        with_input.rotate_left(first);
        with_input.retain(|&token| {
            self.with_output.push(token);
            self.work_on(token, |device| {
                let disk = device.disk();
                if !device.is_claimed() && agent.is_claimed(disk.generation) {
                    device.note_claimed();
                }
                for _ in 0..TAKES_PER_TURN {
                    if !device.has_input() || !agent.accepts(disk) {
                        break;
                    } else if let Some((index, cookie, io)) = device.take()? {
                        submit(agent, Taken { ring: Token(token.0 + 1 + index), cookie, disk, io });
                    }
                }
                Ok(())
            });
            self.device(token).is_some_and(|it| it.has_input() || it.awaits_claim())
        });
        self.with_input = with_input;
    }

    /// Whether a guest still waits for this request from this agent. If not, it has ended, or has been handed it back.
    pub fn awaits(&self, ring: Token, cookie: u64) -> bool {
        let (token, index) = split(ring);
        self.device(token).zip(index).is_some_and(|(device, index)| device.awaits(index, cookie))
    }

    pub fn finish(
        &mut self,
        now: Time,
        ring: Token,
        cookie: u64,
        result: Result<Completion, Errno>,
    ) {
        let (token, Some(index)) = split(ring) else { unreachable!("a ring has given it") };
        let is_error = result.is_err();
        self.work_on(token, |device| device.finish(now, (index, cookie), result));
        self.with_output.push(token);
        if is_error {
            self.expect_retry(token);
        }
    }

    pub fn send(&mut self) {
        self.with_output.sort_unstable();
        self.with_output.dedup();
        while let Some(token) = self.with_output.pop() {
            self.work_on(token, Device::report);
            self.with_input.extend(self.device(token).filter(|it| it.has_input()).map(|_| token));
        }
    }

    #[cold]
    fn handle_timeout(&mut self, now: Time) {
        for token in Vec::from_iter(self.connections.keys().copied()) {
            self.work_on(token, |device| {
                device.handle_timeout(now);
                Ok(())
            });
            self.expect_retry(token);
            self.with_input.push(token);
        }
    }

    fn expect_retry(&mut self, token: Token) {
        let retry_at = self.device(token).and_then(Device::retry_at);
        self.retry_at = self.retry_at.into_iter().chain(retry_at).min();
    }

    /// A relay sends one message, and awaits the answer. A hang-up that has come with that fails the answer.
    #[cold]
    fn read_relay(&mut self, token: Token) {
        while let Some(connection) = self.connections.get_mut(&token) {
            let packet = match Packet::receive(&connection.relay) {
                Ok(packet) => packet,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                // If the relay lives, it dials again.
                Err(_) => return drop(self.connections.remove(&token)),
            };
            let Some(Served { device, .. }) = &mut connection.served else {
                self.greet(token, packet);
                continue;
            };
            match device.handle_message(packet) {
                Ok(reply) if relay::answer(&connection.relay, &reply, device.save()).is_ok() => {
                    return;
                }
                Ok(_) => drop(self.connections.remove(&token)),
                Err(fault) => self.hang_up(token, Some(fault)),
            }
        }
    }

    fn greet(&mut self, token: Token, greeting: Packet) {
        let mut connection = self.connections.remove(&token).expect("it has sent the greeting");
        let Ok((qemu, state)) = greeting.into_greeting() else { return };
        match self.serve(token, state, &qemu) {
            Ok(device) => {
                connection.served = Some(Served { qemu, device });
                self.connections.insert(token, connection);
            }
            Err(fault) => {
                warn!(%fault, "turning away a vhost-user client");
                drop(qemu.shutdown(Shutdown::Both));
            }
        }
    }

    fn serve(&mut self, token: Token, state: Packet, qemu: &UnixStream) -> Result<Device, Fault> {
        let settings = Settings::restore(state)?;
        // What an ended guest has left in its rings must not land on what this one writes.
        self.drop_ended(settings.disk.generation);
        let refusal = |why| Err(io::Error::other(why).into());
        let others = self.served().filter(|it| it.device.disk() == settings.disk).count();
        match self.doors.get(&settings.disk) {
            _ if has_hung_up(qemu) => refusal("it has gone"),
            None => refusal("its disk is not exported"),
            Some(_) if others >= CONNECTIONS_PER_DISK_MAX => refusal("its disk has too many"),
            Some(Door { description, .. }) => Device::new(
                settings,
                description.clone(),
                self.registry.clone(),
                Token(token.0 + 1),
            ),
        }
    }

    fn work_on(&mut self, token: Token, work: impl FnOnce(&mut Device) -> Result<(), Fault>) {
        let served = self.connections.get_mut(&token).and_then(|it| it.served.as_mut());
        if let Some(Err(fault)) = served.map(|it| work(&mut it.device)) {
            self.hang_up(token, Some(fault));
        }
    }

    /// That ends the relay's part too.
    #[cold]
    fn hang_up(&mut self, token: Token, fault: Option<Fault>) {
        let Some(Served { qemu, device }) =
            self.connections.remove(&token).and_then(|it| it.served)
        else {
            return;
        };
        fault.inspect(|fault| warn!(disk = ?device.disk(), %fault, "closing a vhost-user client"));
        drop(qemu.shutdown(Shutdown::Both));
    }

    fn close_doors(&mut self, is_over: impl Fn(DiskKey) -> bool) {
        self.doors.retain(|key, _| !is_over(*key));
        let tokens = self.connections.keys().copied();
        let over = tokens.filter(|&token| self.device(token).is_some_and(|it| is_over(it.disk())));
        Vec::from_iter(over).into_iter().for_each(|token| self.hang_up(token, None));
    }

    fn served(&self) -> impl Iterator<Item = &Served> {
        self.connections.values().flat_map(|it| &it.served)
    }

    fn device(&self, token: Token) -> Option<&Device> {
        Some(&self.connections.get(&token)?.served.as_ref()?.device)
    }

    fn next_token(&mut self) -> Token {
        self.last_token.0 += TOKENS_EACH;
        self.last_token
    }
}

/// The connection's own token, and the ring if it is one's.
fn split(Token(token): Token) -> (Token, Option<usize>) {
    (Token(token - token % TOKENS_EACH), (token % TOKENS_EACH).checked_sub(1))
}
