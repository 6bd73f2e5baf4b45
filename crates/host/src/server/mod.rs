//! The thread that does all I/O.

mod leaving;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_core::agent::{self, Agent, Standing};
use baton_daemon::ClusterVersion;
use baton_net::{Awaited, Credentials, Directory, Endpoint, NEVER, Place, Poller};
use baton_proto::admin::{ARRIVED_PAUSED, SUPERSEDED};
use baton_proto::admin::{AdminMessage, Command, Done, Whereabouts};
use baton_proto::limits::PAUSED_GUESTS_MAX;
use baton_proto::{Generation, HostId, Link, Message, Party, Time, Version};
use mio::{Events, Token, Waker};
use tracing::{info, warn};

use self::leaving::Leaving;
use crate::archive::Archive;
use crate::devices::{Devices, claim_folder};
use crate::exports::{Caller, Exports};
use crate::frontend::Frontend;
use crate::handover::{Inheritance, Orders, Successor, confirm};
use crate::last_write::LastWrites;
use crate::lasting::Holder;
use crate::libvirt::{self, Departures, Libvirt, News};
use crate::metrics::Metrics;
use crate::monitor::Monitor;
use crate::sockets::Sockets;
use crate::{Config, Error, machine};

/// How the other threads say that they have something for this one.
const WAKER: Token = Token(0);
const EVENTS_PER_TURN: usize = 256;
/// How often the list of nodes is brought up to date while the agent searches for a volume.
const CENSUS_INTERVAL: Duration = Duration::from_millis(150);

/// Who has a question for libvirt.
enum Asker {
    Source(agent::Question),
    Destination(Generation, agent::Question),
    Controller(Caller),
}

pub struct Server {
    poll: Poller,
    events: Events,
    endpoint: Endpoint,
    agent: Agent,
    frontend: Frontend,
    exports: Exports,
    libvirt: Libvirt<Asker>,
    metrics: Metrics,
    monitor: Monitor,
    census_at: Time,
    /// Whether the latest answer came with a share, which only shards that are short of CPU set.
    are_shards_busy: bool,
    version: ClusterVersion,
    successor: Successor,
    orders: Orders,
    leaving: Option<Leaving>,
    /// On the folder of its devices.
    _claim: Option<File>,
}

impl Server {
    pub fn new(
        config: &Config,
        credentials: &Credentials,
        version: &ClusterVersion,
        mut inheritance: Option<Inheritance>,
    ) -> Result<Self, Error> {
        let poll = Poller::new(config.spin_us)?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let wake = move || waker.wake().expect("an eventfd can always be written");

        let directory = Directory::open(config.data.join("directory"));
        let place = Place { address: config.address, listen: None, shard: 0 };
        let mut endpoint = Endpoint::new(poll.registry(), credentials, place)?;
        endpoint.allow_io_threads(config.io_threads())?;
        endpoint.follow(version.clone());
        endpoint.join(directory.clone(), &config.controllers);

        let mut registry = prometheus_client::registry::Registry::default();
        let metrics = Metrics::new(&mut registry);
        let common = registry.sub_registry_with_prefix("baton");
        common.register_collector(credentials.metrics());
        common.register_collector(version.metrics());
        let folder = config.sockets.clone().unwrap_or_else(|| config.data.join("sockets"));
        let (sockets, _claim) = Sockets::prepare(
            &folder,
            &credentials.cluster().to_string(),
            config.socket_group_id()?,
        )
        .and_then(|it| {
            let claim = config.devices.then(|| claim_folder(&it, &config.name)).transpose()?;
            Ok((it, claim))
        })
        .map_err(|source| Error::Sockets { folder, source })?;
        let (inherited, subscription) = match &mut inheritance {
            Some(inheritance) => inheritance.take_early(&sockets).map_err(Error::TakeOver)?,
            None => (None, None),
        };
        let mut frontend =
            Frontend::new(poll.registry().try_clone()?, WAKER, sockets.clone(), metrics.clone());
        frontend.has_devices = config.devices;
        let (holder, connections) = Holder::start(&sockets)?;
        frontend.holder = Some(holder);
        frontend.last_writes = LastWrites::open(&sockets);
        let knows_writes = inheritance.is_some() || frontend.last_writes.is_whole();

        let made_at = inheritance.as_ref().map(|it| it.annex.devices_made_at.clone());
        let start = || Devices::start(sockets.clone(), &made_at.unwrap_or_default(), wake.clone());
        let devices = config.devices.then(start);
        let devices = devices.transpose().map_err(Error::Devices)?;

        let addresses = libvirt::addresses(|key| std::env::var(key).ok());
        let is_connected = metrics.libvirt_connected.clone();
        let kubelet = config.kubelet.as_deref();
        let libvirt = Libvirt::start(
            addresses,
            subscription,
            Departures::open(sockets.clone(), knows_writes)?,
            kubelet,
            is_connected,
            wake.clone(),
        )?;

        let mut agent = Agent::new(baton_net::entropy(), baton_net::now());
        agent.set_has_devices(config.devices);
        let path = config.data.join("exports");
        let exports = Archive::open(&path, inherited, sockets, directory.clone(), wake.clone())
            .and_then(|(archive, saved)| {
                let restored = saved.iter().map(|it| it.grant.generation).collect();
                let serial = credentials.certificate().serial;
                agent.set_machine(machine::load(&config.data.join("machine"), serial, restored));
                let mut exports = Exports::new(HostId::named(&config.name), archive, devices);
                exports.restore(saved, &mut agent, &mut frontend).map(|()| exports)
            })
            .map_err(|source| Error::Exports { path, source })?;

        let address = SocketAddr::new(config.address, config.metrics_port);
        let admits = credentials.metrics_guard(version);
        let monitor = Monitor::start(address, registry, admits, directory, wake.clone())
            .map_err(|source| Error::Metrics { address, source })?;
        info!(name = config.name, attachments = agent.generations().count(), "serving");

        let successor = Successor::new(config, credentials);
        let orders = Orders::start(&config.data, &successor, version, wake)?;
        let events = Events::with_capacity(EVENTS_PER_TURN);
        let census_at = Time(0);
        let mut server = Self {
            poll,
            events,
            endpoint,
            agent,
            frontend,
            exports,
            libvirt,
            metrics,
            monitor,
            census_at,
            are_shards_busy: false,
            version: version.clone(),
            successor,
            orders,
            leaving: None,
            _claim,
        };
        match inheritance {
            Some(inheritance) => server.take_over(inheritance).map_err(Error::TakeOver)?,
            None => {
                server.endpoint.await_revocations(baton_net::now());
                server.frontend.expect_redials(baton_net::now());
            }
        }
        server.frontend.last_writes.seal();
        server.agent.turn(baton_net::now());
        server.exports.take_in_ends(&server.agent, &mut server.frontend);
        server.frontend.start_all_lasting();
        server.frontend.recover(baton_net::now(), &mut server.agent, connections);
        server.agent.turn(baton_net::now());
        server.send(baton_net::now());
        Ok(server)
    }

    fn take_over(
        &mut self,
        Inheritance { mut state, annex, mut descriptors }: Inheritance,
    ) -> io::Result<()> {
        state.frontend.add_replayed(annex.replayed);
        self.agent.take_over(state.agent);
        self.frontend.restore(state.frontend, &mut descriptors)?;
        self.frontend.note_orphans(&mut self.agent);
        self.frontend.latencies.expect_report(baton_net::now());
        // The wait is for news that came while no agent ran, or that the last one had yet to save.
        if state.shut_outs != self.shut_outs() {
            self.endpoint.await_revocations(baton_net::now());
        }
        if let Some(caller) = state.caller {
            confirm(&descriptors.take(caller)?, Ok(()));
        }
        info!(after = ?(baton_net::now() - state.packed_at), "has taken over");
        Ok(())
    }

    fn shut_outs(&self) -> Option<String> {
        serde_json::to_string(&self.endpoint.shut_outs()?).ok()
    }

    pub fn turn(&mut self) -> io::Result<()> {
        let is_woken = self.wait()?;
        self.endpoint.receive(baton_net::now());
        // Read after the answers, and before the requests, so that `/targets` errs on the safe
        // side.
        let now = baton_net::now();
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                baton_net::Event::Message(shard @ Party::Shard(_), message) => {
                    if let Message::Reply(reply) = &message {
                        self.are_shards_busy = reply.share.0.is_some();
                        self.poll.note_disk(reply.volume);
                    }
                    self.agent.handle_message(now, shard, message)
                }
                event => self.handle_network(now, event),
            }
        }
        self.exports.review_loans(&mut self.agent, &mut self.frontend);
        self.frontend.receive(now, &mut self.agent, self.endpoint.scratch());
        if is_woken || now >= self.libvirt.poll_timeout() {
            self.hear_libvirt(now);
        }
        self.agent.set_informed(self.endpoint.is_informed());
        if self.agent.is_searching() && self.census_at <= now {
            self.census_at = now + CENSUS_INTERVAL;
            self.agent.set_fleet(self.endpoint.take_census());
        }
        self.agent.turn(now);
        while let Some(event) = self.agent.poll_event() {
            match event {
                agent::Event::Done { id, result } => self.frontend.finish(now, id, result),
                event => self.hear_agent(now, event),
            }
        }
        self.send(now);
        self.metrics.set_stats(self.agent.stats());
        self.monitor.set_ready(self.endpoint.has_controller());
        if is_woken || self.leaving.is_some() {
            self.advance_handover(now);
        }
        Ok(())
    }

    /// All but the ends of requests.
    #[cold]
    fn hear_agent(&mut self, now: Time, event: agent::Event) {
        match event {
            agent::Event::Done { .. } => {}
            agent::Event::HoldLifted(generation) => {
                self.exports.take_in_ends(&self.agent, &mut self.frontend);
                self.frontend.release(now, generation, &mut self.agent)
            }
            agent::Event::AskHypervisor { generation, question } => {
                self.libvirt.ask(Asker::Source(question), generation)
            }
            agent::Event::AskAboutGuests { generation, question } => {
                self.libvirt.ask_about_ends(Asker::Destination(generation, question), generation)
            }
            agent::Event::HeldLong(generation) => warn!(
                %generation,
                attachment = self.agent.exported(generation).map(|it| it.attachment),
                "writes are held, since the source has not let go, or libvirt was not watching these \
                 block devices throughout: if the guest is to run here, and is the first to have had \
                 them, use `baton migration switch` or `finish`, and otherwise `abort`"
            ),
            agent::Event::Superseded(generation) => {
                self.exports.note_superseded(generation, &self.agent);
                self.frontend.latencies.expect_report(now);
            }
            agent::Event::Marked { id } => self.exports.note_marked(id),
            agent::Event::ExportChanged(generation) => {
                self.exports.note_changed(generation, &self.agent)
            }
        }
    }

    #[cold]
    fn hear_libvirt(&mut self, now: Time) {
        while let Some(news) = self.libvirt.poll_news(
            now,
            |it| vm_written_at(&self.agent, &self.frontend, it),
            |it| self.frontend.is_open(it),
        ) {
            match news {
                News::Prompt(generation) => self.agent.prompt(now, generation),
                News::Ended(generation) => {
                    self.exports.note_ended(generation, &self.agent, &mut self.frontend)
                }
                News::WatchedSince(Asker::Destination(generation, question), time) => {
                    self.exports.take_in_ends(&self.agent, &mut self.frontend);
                    self.agent.handle_guests(now, question, self.exports.guests(generation, time))
                }
                News::WatchedSince(..) => {}
                News::Answer(asker, whereabouts) => self.tell(now, asker, whereabouts),
            }
        }
        if !self.libvirt.paused().is_empty() || !self.exports.superseded().is_empty() {
            self.frontend.latencies.expect_report(now);
        }
    }

    fn tell(&mut self, now: Time, asker: Asker, whereabouts: Whereabouts) {
        match asker {
            Asker::Source(question) => {
                self.agent.handle_answer(now, question, whereabouts == Whereabouts::Left);
            }
            Asker::Destination(..) => {}
            Asker::Controller((controller, tag)) => {
                let result = Ok(Done::Whereabouts(whereabouts));
                self.endpoint.send(controller, Message::Admin(AdminMessage::Done { tag, result }));
            }
        }
    }

    /// Says whether another thread has woken it.
    fn wait(&mut self) -> io::Result<bool> {
        let deadline = match self.frontend.can_receive(&self.agent) {
            true => Time(0),
            false => self.endpoint.poll_timeout().min(self.agent.poll_timeout().unwrap_or(NEVER)),
        };
        let deadline = deadline.min(self.frontend.poll_timeout()).min(self.libvirt.poll_timeout());
        let deadline = self.leaving.as_ref().map_or(deadline, |it| deadline.min(it.poll_timeout()));
        let awaited = match self.agent.stats().window_bytes {
            0 => Awaited::Client,
            _ if self.are_shards_busy => Awaited::BusyMember,
            _ => Awaited::Member,
        };
        // After a pause, news of clients that have gone must come before their input is read.
        self.poll.wait(&mut self.events, deadline, awaited)?;
        baton_proto::prefetch(self);
        let mut is_woken = false;
        for event in &self.events {
            if event.token() == WAKER {
                is_woken = true;
                self.exports.take_in_news(&mut self.frontend)?;
                self.monitor.answer_questions(&self.agent, &self.frontend);
            } else if !self.endpoint.handle_ready(event) {
                self.frontend.handle_ready(event);
            }
        }
        Ok(is_woken)
    }

    /// All but messages from shards.
    #[cold]
    fn handle_network(&mut self, now: Time, event: baton_net::Event) {
        use baton_net::Event;
        match event {
            Event::Link(controller @ Party::Control(_), Link::Up) => {
                let joins = AdminMessage::HostJoins {
                    generations: self.agent.generations().collect(),
                    may_be_old: self.exports.may_be_old(),
                };
                self.endpoint.send(controller, Message::Admin(joins));
            }
            Event::Link(controller @ Party::Control(_), _) => self.exports.forget(controller),
            Event::Link(party, link) => self.agent.handle_link(now, party, link),
            Event::Message(controller @ Party::Control(_), message) => match message {
                Message::Admin(AdminMessage::Command {
                    tag,
                    command: Command::Whereabouts { generation },
                }) => {
                    let asker = Asker::Controller((controller, tag));
                    self.libvirt.ask(asker, generation);
                }
                Message::Admin(AdminMessage::Command { tag, command }) => {
                    let (agent, frontend) = (&mut self.agent, &mut self.frontend);
                    self.exports.handle_command(now, (controller, tag), command, agent, frontend);
                }
                Message::Ping => self.endpoint.send(controller, Message::Pong),
                _ => {}
            },
            Event::Sample(..) | Event::Message(..) => {}
        }
    }

    fn send(&mut self, now: Time) {
        self.exports.conclude(&mut self.agent, &mut self.frontend);
        while let Some(((controller, tag), result)) = self.exports.poll_answer() {
            self.endpoint.send(controller, Message::Admin(AdminMessage::Done { tag, result }));
        }
        while let Some(output) = self.agent.poll_output() {
            self.endpoint.handle_output(output);
        }
        self.endpoint.drop_stale_requests(|| self.agent.awaited_tags().collect());
        self.frontend.send();
        self.exports.review_loans(&mut self.agent, &mut self.frontend);
        if let Some(latencies) = self.frontend.poll_latencies(now) {
            self.tell_controllers(AdminMessage::Latencies(latencies));
            self.report_paused_guests(now);
        }
        self.endpoint.flush(now);
    }

    /// It goes with the latencies, and keeps those coming while there are any such guests.
    #[cold]
    fn report_paused_guests(&mut self, now: Time) {
        let by_libvirt = |has_failed| {
            self.libvirt.paused().iter().filter(move |it| *it.1 == has_failed).map(|it| *it.0)
        };
        let paused = self.frontend.refused(now).chain(by_libvirt(true));
        let arrived = by_libvirt(false).filter(|it| self.frontend.written_at(*it) == Time(0));
        // A guest that is fenced must stay paused.
        let paused = paused.filter(|&it| self.agent.standing(it) != Some(Standing::Fenced));
        let name = |generation| Some(self.agent.exported(generation)?.attachment);
        let superseded = self.exports.superseded().iter().filter_map(|it| name(*it));
        let superseded = superseded.map(|it| format!("{SUPERSEDED}{it}"));
        let arrived = arrived.filter_map(name).map(|it| format!("{ARRIVED_PAUSED}{it}"));
        let others =
            superseded.chain(arrived).filter(|_| self.version.get() >= Version::PREFIXED_GUESTS);
        let names: BTreeSet<_> = paused.filter_map(name).chain(others).collect();
        if !names.is_empty() && self.version.get() >= Version::PAUSED_GUESTS {
            self.tell_controllers(AdminMessage::PausedGuests(
                names.into_iter().take(PAUSED_GUESTS_MAX).collect(),
            ));
        }
        if self.frontend.has_refusals() || !self.libvirt.paused().is_empty() {
            self.frontend.latencies.expect_report(now);
        }
    }

    fn tell_controllers(&mut self, message: AdminMessage) {
        let controllers = self.endpoint.parties().filter(|it| matches!(it, Party::Control(_)));
        for controller in controllers.collect::<Vec<_>>() {
            self.endpoint.send(controller, Message::Admin(message.clone()));
        }
    }
}

/// When any disk of this generation's VM was last sent a write. One that was plugged in has a generation
/// of its own, and a guest that has come back may write to only some.
fn vm_written_at(agent: &Agent, frontend: &Frontend, generation: Generation) -> Time {
    let vm = |generation| agent.exported(generation).map(|it| it.attachment);
    let own = vm(generation);
    let all = agent.generations().filter(|&it| own.is_none() || vm(it) == own);
    all.map(|it| frontend.written_at(it)).max().unwrap_or(Time(0))
}
