//! The NBD server: a socket for each generation, its clients, and their requests in the agent.
//! The requests of [vhost-user's](crate::vhost_user) rings go the same way.

mod handover;
mod lasting;
mod loans;
mod overlaps;
mod rivals;
mod room;
mod roomless;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use baton_core::agent::{Agent, Completion, DiskKey, Io, IoError};
use baton_proto::admin::{Export, Latencies};
use baton_proto::{Generation, ShardId, Time, VolumeId};
use bytes::Bytes;
use mio::net::UnixListener;
use mio::{Interest, Registry, Token};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::process::{Resource, getpid, getrlimit};
use serde::{Deserialize, Serialize};
use tracing::{debug, warn};

pub use self::handover::Saved;
use self::overlaps::Overlaps;
use self::rivals::Rivals;
use self::roomless::Roomless;
use crate::client::{Client, ClientError, Intake, Refusal, Shared};
use crate::last_write::LastWrites;
use crate::lasting::Holder;
use crate::latency::Recorder;
use crate::metrics::Metrics;
use crate::nbd::{Errno, Offered, Request, Terms};
use crate::sockets::{Purpose, Sockets};
use crate::usage::{Meters, Reading};
use crate::vhost_user::{Backend, Taken};
use crate::volume_metrics::VolumeMetrics;

/// One read takes a batch of small requests. It must hold any of the handshake's options.
const READ_BYTES: usize = 64 * 1024;
/// So that one VM can't use up the descriptors of all.
const CLIENTS_PER_GENERATION_MAX: usize = 256;
/// No client gets the last descriptors. These are for files, controllers, libvirt and metrics.
const OWN_DESCRIPTORS: usize = 48;
/// One for its connection, and one for that to the shard that may take its place.
const DESCRIPTORS_PER_SHARD: usize = 2;
/// A socket's default buffer takes a long reply in many turns. So many of a VM's connections get this
/// one, if `net.core.wmem_max` allows it.
const WIDE_CLIENTS_MAX: usize = 16;
const WIDE_BUFFER_BYTES: usize = 1 << 20;
/// A client that keeps another process waiting for memory, and moves no byte in so many reviews, is closed.
const IDLE_REVIEWS_MAX: u32 = 30;
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// QEMU tries to dial again every 16 s at least.
const REDIAL_TIME: Duration = Duration::from_secs(20);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

struct Door {
    token: Token,
    /// `None` until the archive has made it.
    listener: Option<UnixListener>,
    disks: Vec<Offered>,
    /// Its clients, and some that have been closed since the last one came.
    clients: Vec<Token>,
    shared: Rc<Shared>,
}

/// A request that the agent has yet to answer.
#[derive(Clone, Serialize, Deserialize)]
struct Pending {
    /// Or its ring.
    #[serde(with = "handover::SavedToken")]
    client: Token,
    key: DiskKey,
    request: Request,
    received_at: Time,
    /// A snapshot is read by backups, whose waits are not a VM's.
    is_from_vm: bool,
    /// A device's data. The kernel makes EIO of ENOSPC, at which a guest's file system would fail and
    /// QEMU would not pause. So the request waits for room.
    again: Option<Bytes>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Requests {
    pending: FxHashMap<u64, Pending>,
    last_id: u64,
    /// Those that never reached the agent.
    refused: Vec<(u64, Errno)>,
    /// Devices' requests that wait for room, and when they are next tried.
    held: Vec<u64>,
    retry_at: Option<Time>,
    /// A destination's writes that wait for the source to let go. They end with their client, since
    /// the source may have gone on and written newer data.
    unreleased: Vec<u64>,
    #[serde(skip)]
    overlaps: Overlaps,
}

impl Pending {
    /// Whether nobody waits for its answer from this agent any more.
    fn is_orphan(&self, clients: &FxHashMap<Token, Client>, rings: &Backend) -> bool {
        match Backend::owns(self.client) {
            true => !rings.awaits(self.client, self.request.cookie()),
            false => clients.get(&self.client).is_none_or(Client::has_disconnected),
        }
    }
}

impl Requests {
    /// `io` is an error if the agent is not to see it. `is_lasting` is said of its connection.
    fn submit(
        &mut self,
        agent: &mut Agent,
        pending: Pending,
        io: Result<Io, Errno>,
        is_lasting: bool,
    ) {
        self.last_id += 1;
        let (id, Pending { key, received_at, .. }) = (self.last_id, &pending);
        let is_write = pending.request.command.changes_data();
        let is_held = is_write && agent.is_held(key.generation);
        if is_held {
            self.unreleased.push(id);
        }
        match io {
            Ok(io) if is_write && !Backend::owns(pending.client) => {
                if let Some(io) = self.overlaps.admit(id, &pending, is_lasting, io) {
                    agent.submit(*received_at, id, *key, io);
                }
            }
            Ok(io) => agent.submit(*received_at, id, *key, io),
            Err(errno) => self.refused.push((id, errno)),
        }
        if is_held && Backend::owns(pending.client) {
            agent.keep_held(*key, id);
        }
        self.pending.insert(id, pending);
    }

    fn has_room(&self, agent: &Agent, key: DiskKey) -> bool {
        agent.accepts(key) && self.overlaps.has_room(key)
    }
}

pub struct Frontend {
    registry: Rc<Registry>,
    sockets: Sockets,
    metrics: Metrics,
    pub latencies: Recorder,
    meters: Meters,
    roomless: Roomless,
    /// Until then, a QEMU that dials one of these generations may be coming back after a crash.
    redials: (Time, Vec<Generation>),
    /// If so, a connection that this process has made is a block device's.
    pub has_devices: bool,
    pub last_writes: LastWrites,
    /// With none, no connection lasts.
    pub holder: Option<Holder>,
    doors: BTreeMap<Generation, Door>,
    clients: FxHashMap<Token, Client>,
    vhost_user: Backend,
    /// All that exports have named.
    shards: FxHashSet<ShardId>,
    last_token: Token,
    requests: Requests,
    /// The clients that have input, and those that may have replies to send.
    with_input: Vec<Token>,
    with_output: Vec<Token>,
    /// Set while a client waits for memory that others hold.
    review_at: Option<Time>,
    /// When to look at every door again, after a failed `accept`. No event tells of who still waits.
    accept_again_at: Option<Time>,
    trim_records_at: Option<Time>,
    look_at_resends_at: Option<Time>,
}

impl Frontend {
    /// It uses the tokens above `last_token`.
    pub fn new(registry: Registry, last_token: Token, sockets: Sockets, metrics: Metrics) -> Self {
        let registry = Rc::new(registry);
        Self {
            vhost_user: Backend::new(registry.clone(), sockets.path(Purpose::Relays)),
            registry,
            sockets,
            metrics,
            latencies: Recorder::new(),
            meters: Meters::default(),
            roomless: Roomless::default(),
            redials: (Time(0), Vec::new()),
            has_devices: false,
            last_writes: LastWrites::default(),
            holder: None,
            doors: BTreeMap::new(),
            clients: FxHashMap::default(),
            shards: FxHashSet::default(),
            last_token,
            requests: Requests::default(),
            with_input: Vec::new(),
            with_output: Vec::new(),
            review_at: None,
            accept_again_at: None,
            trim_records_at: None,
            look_at_resends_at: None,
        }
    }

    pub fn socket(&self, generation: Generation) -> PathBuf {
        self.sockets.path(generation)
    }

    /// Takes in an export, or its new disks and sizes.
    pub fn open(&mut self, export: &Export) {
        let generation = export.grant.generation;
        let disks = export.volumes.iter().map(|volume| Offered {
            description: export.attachment.clone(),
            name: volume.name.clone(),
            volume: volume.id,
            size_bytes: volume.size_bytes(),
            snapshot: export.snapshot.clone(),
        });
        let disks: Vec<_> = disks.collect();
        self.shards.extend(export.volumes.iter().flat_map(|volume| &volume.shards));
        self.keep_clients_of(generation, &disks);
        self.announce_growth(generation, &disks);
        self.vhost_user.open(export);
        if let Some(door) = self.doors.get_mut(&generation) {
            door.disks = disks;
        } else {
            let token = self.next_token();
            let (clients, shared) =
                (Vec::new(), Shared::new(self.last_writes.of(generation)).into());
            self.doors.insert(generation, Door { token, listener: None, disks, clients, shared });
        }
    }

    /// Has those clients connect anew that know too small a size, if they are sure to do so unharmed.
    fn announce_growth(&self, generation: Generation, disks: &[Offered]) {
        let outdated = self.clients_of(generation).filter_map(|client| {
            let disk = disks.iter().find(|it| Some(it.volume) == client.grown_volume())?;
            Some((client.clone_socket().ok()?, disk.name.clone()))
        });
        let outdated: Vec<_> = outdated.collect();
        if !outdated.is_empty()
            && let Err(error) = crate::redial::hang_up_if_harmless(outdated)
        {
            warn!(%generation, %error, "can't tell clients that their disk has grown");
        }
    }

    /// The same for one disk, whatever becomes of them.
    pub fn reconnect(&self, key: DiskKey) {
        let clients = self.clients_of(key.generation);
        clients.filter(|it| it.grown_volume() == Some(key.volume)).for_each(Client::hang_up);
    }

    /// Their held writes end with them.
    #[cold]
    pub fn hang_up_on_devices(&mut self, generation: Generation) {
        self.clients.retain(|_, it| it.generation != generation || !it.is_device);
    }

    fn clients_of(&self, generation: Generation) -> impl Iterator<Item = &Client> {
        let tokens = self.doors.get(&generation).into_iter().flat_map(|door| &door.clients);
        tokens.filter_map(|it| self.clients.get(it))
    }

    /// Listens, unless its export has been closed meanwhile.
    pub fn listen(
        &mut self,
        purpose: impl Into<Purpose>,
        listener: UnixListener,
    ) -> io::Result<()> {
        let generation = match purpose.into() {
            Purpose::Nbd(generation) => generation,
            Purpose::VhostUser(its, slot) => return self.vhost_user.listen(its, slot, listener),
            Purpose::Relays => return self.vhost_user.listen_for_relays(listener),
        };
        let Some(door) = self.doors.get_mut(&generation) else { return Ok(()) };
        self.registry.register(door.listener.insert(listener), door.token, Interest::READABLE)
    }

    /// Closes the generation's socket and connections, and answers nothing more on them.
    pub fn close(&mut self, generation: Generation) {
        if let Some(door) = self.doors.remove(&generation) {
            door.shared.written_at.forget();
            self.clients.retain(|_, client| client.generation != generation);
            self.keep_clients_of(generation, &[]);
            self.vhost_user.close(generation);
        }
    }

    pub fn handle_ready(&mut self, event: &mio::event::Event) {
        let token = event.token();
        if Backend::owns(token) && self.vhost_user.handle_ready(token) {
            return;
        }
        let Some(client) = self.clients.get_mut(&token) else { return self.accept(token) };
        baton_proto::prefetch(client);
        if event.is_write_closed() || event.is_error() {
            return self.handle_hang_up(token);
        }
        let had_input = client.has_input();
        client.handle_ready(event);
        if client.has_input() && !had_input {
            self.with_input.push(token);
        }
        if event.is_writable() {
            self.with_output.push(token);
        }
    }

    /// Whether [`receive`](Self::receive) has work to do without waiting for an event.
    pub fn can_receive(&self, agent: &Agent) -> bool {
        self.with_input.iter().any(|&token| self.may_proceed(token, agent))
            || self.vhost_user.can_receive(agent)
            || self.has_writes_to_admit()
    }

    pub fn poll_timeout(&self) -> Time {
        let retry_at = self.vhost_user.poll_timeout().unwrap_or(baton_net::NEVER);
        self.timers_at().min(self.latencies.poll_timeout()).min(retry_at)
    }

    /// Gives each client that has input one turn.
    pub fn receive(&mut self, now: Time, agent: &mut Agent, scratch: &mut [u8]) {
        self.admit_waiting_writes(now, agent);
        if now >= self.timers_at() {
            self.handle_timers(now, agent);
        }
        let (mut with_input, scratch) =
            (std::mem::take(&mut self.with_input), &mut scratch[..READ_BYTES]);
        // Whoever comes first gets the room that there is.
        if with_input.len() > 1 {
            with_input.rotate_left(1);
        }
        with_input.retain(|&token| self.receive_from(token, now, agent, scratch));
        self.with_input = with_input;
        self.admit_waiting_writes(now, agent);
        self.watch_crowds(now);
        self.receive_from_rings(now, agent);
        if !self.requests.unreleased.is_empty() {
            self.cancel_orphans(now, agent);
        }
        self.note_orphans(agent);
        for (id, errno) in std::mem::take(&mut self.requests.refused) {
            self.reply(now, id, Err(errno));
        }
    }

    /// Call it between the last new request and the agent's turn.
    pub fn note_orphans(&self, agent: &mut Agent) {
        agent.note_orphans(|id| {
            self.requests.pending.get(&id).is_none_or(|it| {
                it.is_orphan(&self.clients, &self.vhost_user)
                    || self.clients.get(&it.client).is_some_and(Client::has_hung_up)
            })
        });
    }

    fn receive_from_rings(&mut self, now: Time, agent: &mut Agent) {
        self.vhost_user.receive(
            now,
            agent,
            |agent, Taken { ring: client, cookie, disk: key, io }| {
                let request = Request::of_ring(cookie, &io);
                if request.command.changes_data() {
                    self.doors[&key.generation].shared.written_at.set(now);
                }
                let pending = Pending {
                    client,
                    key,
                    request,
                    received_at: now,
                    is_from_vm: true,
                    again: None,
                };
                self.requests.submit(agent, pending, Ok(io), false);
            },
        );
    }

    fn timers_at(&self) -> Time {
        let timers = [
            self.review_at,
            self.accept_again_at,
            self.requests.retry_at,
            self.trim_records_at,
            self.look_at_resends_at,
        ];
        timers.into_iter().flatten().fold(baton_net::NEVER, Time::min)
    }

    #[cold]
    fn handle_timers(&mut self, now: Time, agent: &mut Agent) {
        if self.review_at.take_if(|at| *at <= now).is_some() {
            let waiting = self.clients.iter().filter(|(_, it)| it.waits_for_memory());
            let waiting: Vec<_> =
                waiting.map(|(token, it)| (*token, it.generation, it.process)).collect();
            self.clients.retain(|token, client| {
                let another_waits =
                    waiting.iter().any(|&(other, generation, process)| {
 let is_same = other == *token || process.is_some() && process == client.process;
 generation == client.generation && !is_same });
                let is_stuck = client.review(another_waits) >= IDLE_REVIEWS_MAX;
                if is_stuck {
                    warn!(generation = %client.generation, "closing a client that has stopped half-way");
                }
                !is_stuck
            });
        }
        if self.accept_again_at.take_if(|at| *at <= now).is_some() {
            let tokens = self.doors.values().map(|door| door.token);
            let tokens = Vec::from_iter(tokens.chain(self.vhost_user.listeners()));
            tokens.into_iter().for_each(|token| self.accept(token));
        }
        if self.trim_records_at.take_if(|at| *at <= now).is_some() {
            self.trim_records(now);
        }
        if self.look_at_resends_at.take_if(|at| *at <= now).is_some() {
            self.look_at_resends(now, agent);
        }
        if self.requests.retry_at.take_if(|at| *at <= now).is_some() {
            self.retry_held(now, agent);
        }
    }

    /// The generation's hold is lifted. Lets the writes go of those clients that are still there.
    pub fn release(&mut self, now: Time, generation: Generation, agent: &mut Agent) {
        let has_left = |it: &Client| it.has_hung_up() || it.has_end_unread();
        self.clients.retain(|_, it| it.generation != generation || !has_left(it));
        self.vhost_user.drop_ended(generation);
        self.admit_waiting_writes(now, agent);
        self.cancel_orphans(now, agent);
        agent.release(now, generation);
    }

    /// Whether a client that has left may have a write to the disk that is not done yet.
    pub fn has_writes_left(&self, key: DiskKey) -> bool {
        let mut clients = self.clients_of(key.generation);
        let is_left = |it: &Pending| {
            it.key == key
                && it.request.command.changes_data()
                && it.is_orphan(&self.clients, &self.vhost_user)
        };
        clients.any(|it| it.volume() == Some(key.volume) && it.has_end_unread())
            || self.requests.pending.values().any(is_left)
    }

    pub fn is_open(&self, generation: Generation) -> bool {
        self.clients_of(generation).next().is_some() || self.vhost_user.is_open(generation)
    }

    /// Call it once the exports are restored, if their connections were not handed over.
    pub fn expect_redials(&mut self, now: Time) {
        self.redials = (now + REDIAL_TIME, self.doors.keys().copied().collect());
    }

    /// The generations whose guests seem to be paused by an I/O error.
    pub fn refused(&self, now: Time) -> impl Iterator<Item = Generation> {
        self.clients.values().filter(move |it| it.seems_paused(now)).map(|it| it.generation)
    }

    /// Whether there are any such, or may soon be.
    pub fn has_refusals(&self) -> bool {
        self.clients.values().any(|it| it.refusal.is_some())
    }

    pub fn written_at(&self, generation: Generation) -> Time {
        self.doors.get(&generation).map_or(Time(0), |door| door.shared.written_at.get())
    }

    #[cold]
    fn cancel_orphans(&mut self, now: Time, agent: &mut Agent) {
        for id in std::mem::take(&mut self.requests.unreleased) {
            let pending = self.requests.pending.get(&id);
            let Some(pending) = pending.filter(|it| agent.is_held(it.key.generation)) else {
                continue;
            };
            if pending.is_orphan(&self.clients, &self.vhost_user) && agent.cancel(pending.key, id) {
                self.reply(now, id, Err(Errno::Perm));
            } else {
                self.requests.unreleased.push(id);
            }
        }
    }

    /// If the client has gone, its request was still seen through, and only the reply is dropped.
    pub fn finish(&mut self, now: Time, id: u64, result: Result<Completion, IoError>) {
        let pending = || self.requests.pending.get(&id);
        let of_device = || pending().filter(|it| it.again.is_some());
        match result {
            Err(IoError::NoSpace) if of_device().is_some() => self.hold(now, id),
            Ok(Completion::Ok)
                if self.has_devices
                    && of_device().is_some_and(|it| self.has_passed_a_write(id, it)) =>
            {
                self.hold(now, id);
                self.wake_followers(now, id);
            }
            // Its guest has lost the disk, and must not run on through an error.
            Err(IoError::Unconfirmed) if pending().is_some_and(|it| Backend::owns(it.client)) => {
                self.reply(now, id, Err(Errno::Perm))
            }
            _ => self.reply(now, id, result.map_err(Errno::from)),
        }
    }

    /// The report for the controllers, if one is due.
    pub fn poll_latencies(&mut self, now: Time) -> Option<Latencies> {
        let pending = self.requests.pending.values().filter(|it| it.is_from_vm);
        let unanswered = pending.map(|it| (it.request.command, it.received_at));
        let roomless = self.roomless.all().map(|(_, command, since)| (command, since));
        let report = self.latencies.poll_report(now, unanswered.chain(roomless));
        if report.is_some() && !self.roomless.is_empty() {
            self.roomless.tidy(&self.vhost_user);
            self.latencies.expect_report(now);
        }
        if !self.requests.pending.is_empty() {
            self.latencies.expect_report(now);
        }
        report
    }

    pub fn read_meters(&self, now: Time) -> Reading {
        let pending = self.requests.pending.values();
        let pending = pending.map(|it| (it.key, it.request.command, it.received_at));
        self.meters.read(now, pending.chain(self.roomless.all()))
    }

    pub fn volume_metrics(&self, now: Time, agent: &Agent) -> VolumeMetrics {
        self.meters.by_volume(now, agent)
    }

    pub fn send(&mut self) {
        self.with_output.sort_unstable();
        self.with_output.dedup();
        while let Some(token) = self.with_output.pop() {
            let Some(client) = self.clients.get_mut(&token) else { continue };
            if client.send(&self.registry, token).is_err() {
                self.handle_hang_up(token);
            } else if client.is_finished() {
                self.clients.remove(&token);
            }
        }
        self.vhost_user.send();
        self.metrics
            .set_served(self.doors.len(), self.clients.len() + self.vhost_user.connections());
    }

    fn watch_crowds(&mut self, now: Time) {
        if self.with_input.iter().filter_map(|it| self.clients.get(it)).any(Client::is_crowded) {
            self.review_at.get_or_insert(now + REVIEW_INTERVAL);
        }
    }

    /// Says whether the client still has input.
    fn receive_from(
        &mut self,
        token: Token,
        now: Time,
        agent: &mut Agent,
        scratch: &mut [u8],
    ) -> bool {
        if !self.may_proceed(token, agent) {
            return self.clients.contains_key(&token);
        }
        let client = self.clients.get_mut(&token).expect("it may proceed");
        let generation = client.generation;
        let result = match client.is_alone {
            true => ToAgent::new(agent, &mut self.requests, now, token, client).read(
                client,
                scratch,
                &[],
            ),
            false => self.read_among_rivals(token, now, agent, scratch),
        };
        match result {
            Ok(has_input) => {
                self.with_output.push(token);
                return has_input;
            }
            Err(ClientError::Protocol(error)) => warn!(%generation, %error, "closing a client"),
            Err(ClientError::Io(error)) => debug!(%generation, %error, "lost a client"),
        }
        self.clients.remove(&token);
        false
    }

    /// For a client that shares its disk, or has yet to choose one.
    #[inline(never)]
    fn read_among_rivals(
        &mut self,
        token: Token,
        now: Time,
        agent: &mut Agent,
        scratch: &mut [u8],
    ) -> Result<bool, ClientError> {
        let mut client = self.clients.remove(&token).expect("it may proceed");
        let door = &self.doors[&client.generation];
        let mut intake = ToAgent::new(agent, &mut self.requests, now, token, &client);
        intake.rivals = Some(Rivals::of(token, client.is_gone(), &door.clients, &self.clients));
        let result = intake.read(&mut client, scratch, &door.disks);
        if let Some(volume) = client.volume() {
            client.is_alone = !rivals::tell_of_company(volume, &door.clients, &mut self.clients);
        }
        let is_due = !client.is_vetted && client.volume().is_some() && result.is_ok();
        self.clients.insert(token, client);
        if is_due {
            self.vet(now, token);
        }
        result
    }

    fn may_proceed(&self, token: Token, agent: &Agent) -> bool {
        let Some(client) = self.clients.get(&token) else { return false };
        let generation = client.generation;
        let rivals =
            || Rivals::of(token, client.is_gone(), &self.doors[&generation].clients, &self.clients);
        client.may_proceed(|volume| {
            self.requests.has_room(agent, DiskKey { volume, generation })
                && (client.is_alone || !rivals().is_known_to_go_first(volume))
        })
    }

    /// Unless it has disconnected in order, what it left unread stays so.
    #[cold]
    fn handle_hang_up(&mut self, token: Token) {
        let Some(client) = self.clients.get_mut(&token) else { return };
        let had_input = client.has_input();
        if !client.note_hang_up() {
            self.clients.remove(&token);
        } else if !had_input {
            self.with_input.push(token);
        }
    }

    fn reply(&mut self, now: Time, id: u64, result: Result<Completion, Errno>) {
        self.wake_followers(now, id);
        let Some(pending) = self.requests.pending.remove(&id) else { return };
        if pending.request.command.changes_data() {
            self.requests.overlaps.note_answered(id, pending.key);
        }
        let mut latency = now - pending.received_at;
        self.metrics.observe(&pending.request, result.as_ref().err().copied(), latency);
        if matches!(result, Err(Errno::NoSpc)) && Backend::owns(pending.client) {
            self.roomless.note_refused(&pending);
            self.latencies.expect_report(now);
        } else if pending.is_from_vm {
            if !self.roomless.is_empty() {
                latency = now - self.roomless.finish(&pending);
            }
            self.latencies.record(now, pending.request.command, latency);
            self.meters.record(now, pending.key, &pending.request, latency);
        }
        if Backend::owns(pending.client) {
            self.vhost_user.finish(now, pending.client, pending.request.cookie(), result);
        } else if let Some(client) = self.clients.get_mut(&pending.client) {
            match result {
                Err(Errno::NoSpc) => client.refusal = Refusal::of(client, now, &pending.request),
                Ok(_) => {
                    _ = client
                        .refusal
                        .take_if(|it| it.is_ended_by(&pending.request, pending.received_at))
                }
                Err(_) => {}
            }
            client.reply(&pending.request, result);
            if client.is_lasting() {
                self.trim_records_at.get_or_insert(now + lasting::TRIM_INTERVAL);
            }
            if client.is_crowded() {
                self.review_at.get_or_insert(now + REVIEW_INTERVAL);
            }
            self.with_output.push(pending.client);
        }
    }

    #[cold]
    fn accept(&mut self, token: Token) {
        loop {
            match self.accept_one(token) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(error) => {
                    self.accept_again_at.get_or_insert(baton_net::now() + ACCEPT_RETRY);
                    return warn!(%error, "can't accept a client");
                }
            }
        }
    }

    fn accept_one(&mut self, token: Token) -> io::Result<()> {
        if self.vhost_user.listeners().any(|it| it == token) {
            return self.check_descriptors().and_then(|()| self.vhost_user.accept(token));
        }
        let door = self.doors.iter().find(|(_, door)| door.token == token);
        let door = door.and_then(|(its, door)| Some((*its, door.listener.as_ref()?)));
        let (generation, listener) = door.ok_or(io::ErrorKind::WouldBlock)?;
        let (stream, _) = self.check_descriptors().and_then(|()| listener.accept())?;
        self.welcome(generation, stream);
        Ok(())
    }

    /// A client that took the descriptor of a lost connection to a node would stall every VM.
    fn check_descriptors(&self) -> io::Result<()> {
        let reserved = OWN_DESCRIPTORS
            + DESCRIPTORS_PER_SHARD * self.shards.len()
            + self.holder.as_ref().map_or(0, Holder::descriptors)
            + self.vhost_user.descriptors();
        match getrlimit(Resource::Nofile).current {
            Some(limit) if (reserved + self.doors.len() + self.clients.len()) as u64 >= limit => {
                Err(io::Error::other(format!("raise the agent's limit of {limit} open files")))
            }
            _ => Ok(()),
        }
    }

    fn welcome(&mut self, generation: Generation, stream: mio::net::UnixStream) {
        let token = self.next_token();
        let door = self.doors.get_mut(&generation).expect("it came through that door");
        door.clients.retain(|it| self.clients.contains_key(it));
        if door.clients.len() >= CLIENTS_PER_GENERATION_MAX {
            return warn!(%generation, "turning away a client: the attachment has too many");
        }
        if door.clients.len() < WIDE_CLIENTS_MAX {
            let _ = set_socket_send_buffer_size(&stream, WIDE_BUFFER_BYTES);
        }
        match Client::new(generation, stream, &self.registry, token) {
            Ok(mut client) => {
                client.is_device = self.has_devices && client.process == Some(getpid());
                let now = baton_net::now();
                if now < self.redials.0 && self.redials.1.contains(&generation) {
                    client.refusal = Refusal::of_redial(&client, now);
                    self.latencies.expect_report(now);
                }
                self.clients.insert(token, client.sharing(&door.shared));
                door.clients.push(token);
                self.with_output.push(token);
            }
            Err(error) => warn!(%generation, %error, "can't serve a client"),
        }
    }

    /// Drops the generation's clients and requests that have a disk other than these.
    fn keep_clients_of(&mut self, generation: Generation, disks: &[Offered]) {
        let find = |volume| disks.iter().find(|disk| disk.volume == volume);
        self.clients.retain(|_, client| {
            match (client.generation == generation, client.terms_mut()) {
                (true, Some(terms)) => {
                    find(terms.volume).inspect(|disk| terms.size_bytes = disk.size_bytes).is_some()
                }
                _ => true,
            }
        });
        let is_kept = |key: DiskKey| key.generation != generation || find(key.volume).is_some();
        self.requests.pending.retain(|_, pending| is_kept(pending.key));
        self.requests.overlaps.retain(is_kept);
        self.meters.retain(is_kept);
    }

    fn next_token(&mut self) -> Token {
        self.last_token.0 += 1;
        self.last_token
    }
}

/// Hands one client's requests to the agent.
struct ToAgent<'a> {
    agent: &'a mut Agent,
    requests: &'a mut Requests,
    rivals: Option<Rivals<'a>>,
    has_written: bool,
    now: Time,
    generation: Generation,
    token: Token,
    is_device: bool,
    is_lasting: bool,
    /// Those that wait for writes that they overlap.
    waiting: Vec<Request>,
}

impl<'a> ToAgent<'a> {
    fn new(
        agent: &'a mut Agent,
        requests: &'a mut Requests,
        now: Time,
        token: Token,
        client: &Client,
    ) -> Self {
        let Client { generation, is_device, .. } = *client;
        Self {
            agent,
            requests,
            rivals: None,
            has_written: false,
            now,
            generation,
            token,
            is_device,
            is_lasting: client.is_lasting(),
            waiting: Vec::new(),
        }
    }

    /// Says whether the client still has input.
    fn read(
        self,
        client: &mut Client,
        scratch: &mut [u8],
        disks: &[Offered],
    ) -> Result<bool, ClientError> {
        self.feed(client, |client, this| client.receive(scratch, disks, this))
            .map(|()| client.has_input())
    }

    fn feed<T>(mut self, client: &mut Client, hand: impl FnOnce(&mut Client, &mut Self) -> T) -> T {
        let result = hand(client, &mut self);
        self.waiting.iter().for_each(|it| client.note_waiting(it));
        if self.has_written {
            client.shared.written_at.set(self.now);
        }
        result
    }
}

impl Intake for ToAgent<'_> {
    fn has_room(&self, volume: VolumeId) -> bool {
        self.requests.has_room(self.agent, DiskKey { volume, generation: self.generation })
            && !self.rivals.as_ref().is_some_and(|rivals| rivals.goes_first(volume))
    }

    fn take(&mut self, terms: &Terms, request: Request, data: Bytes) {
        let key = DiskKey { volume: terms.volume, generation: self.generation };
        let (received_at, is_from_vm) = (self.now, !terms.is_read_only);
        let again = self.is_device.then(|| data.clone());
        let pending = Pending { client: self.token, key, request, received_at, is_from_vm, again };
        self.has_written |= request.command.changes_data();
        self.requests.submit(self.agent, pending, terms.io(&request, data), self.is_lasting);
        self.waiting
            .extend(self.requests.overlaps.is_waiting(self.requests.last_id).then_some(request));
    }
}
