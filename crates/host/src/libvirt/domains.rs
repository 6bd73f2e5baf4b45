//! Which of libvirt's domains use which exports, and whether they have left.
//!
//! libvirt forgets a domain as it migrates, unless a definition stays behind. To be unknown proves
//! nothing: so is a guest that resumed, wrote and quit. So such a domain has migrated only if its last
//! event says so, on the connection that brings the answer. Nothing here outlives that connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use baton_proto::{Generation, Time};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::launchers::ITS_OWN;
use super::rpc::{Connection, Refusal, State, Uuid};
use crate::sockets::Sockets;

/// A launcher has one. This only bounds what a tenant can make the agent keep.
const LAUNCHERS_DOMAINS_MAX: usize = 8;

/// Which exports a daemon's domains may have.
#[derive(Clone)]
pub enum Scope {
    /// Those that their XML names.
    Machine(Sockets),
    /// Each has [`ITS_OWN`].
    Launcher,
}

/// What libvirt says of a guest. If several domains have its disks, the first of these counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sighting {
    Here,
    PostCopy,
    /// With when that was heard.
    Migrated(Time),
    /// The same, but another domain runs whose disks libvirt won't tell.
    MigratedUnlessOpen(Time),
    Stopped,
    None,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Disks {
    Listed(BTreeSet<Generation>),
    /// XML that doesn't parse.
    Garbled(String),
    /// libvirt has answered with an error.
    Hidden,
}

struct Domain {
    disks: Disks,
    sighting: Sighting,
    /// Its last state, if that is `Failed` or `Paused`.
    pause: Option<State>,
}

impl Domain {
    /// A garbled one may keep a guest here, but can't take it away.
    fn uses(&self, generation: Generation) -> bool {
        match &self.disks {
            Disks::Listed(generations) => generations.contains(&generation),
            Disks::Garbled(xml) => {
                self.sighting == Sighting::Here && xml.contains(&format!("/{generation}."))
            }
            Disks::Hidden => false,
        }
    }
}

/// A connection that another process can go on with, so that no event is missed.
///
/// An event does not say which disks its domain had, so those go with it. No sighting does.
pub struct Subscription {
    pub stream: UnixStream,
    pub active: BTreeMap<Uuid, Disks>,
    /// `None` if the last process did not say.
    pub watched_since: Option<Time>,
}

pub struct Domains {
    connection: Connection,
    scope: Scope,
    /// Those that are active, and those that have ended whose disks are still exported.
    domains: BTreeMap<Uuid, Domain>,
    /// Those that were there at first. They are kept, since a new agent may have yet to get its exports.
    surveyed: BTreeSet<Uuid>,
    prompts: BTreeSet<Generation>,
    /// Those that a domain had as it stopped.
    ends: BTreeSet<Generation>,
    /// No domain has stopped since then whose disks are unknown.
    watched_since: Time,
}

impl Domains {
    pub fn survey(connection: Connection, scope: Scope) -> io::Result<Self> {
        Self::survey_knowing(BTreeMap::new(), None, connection, scope)
    }

    pub fn resume(subscription: Subscription, scope: Scope) -> io::Result<Self> {
        let Subscription { stream, active, watched_since } = subscription;
        Self::survey_knowing(active, watched_since, Connection::inherit(stream), scope)
    }

    /// It is good until the next call that talks to libvirt.
    pub fn subscription(&mut self) -> io::Result<Subscription> {
        let watched_since = Some(self.catch_up()?);
        let is_active = |it: &Domain| matches!(it.sighting, Sighting::Here | Sighting::PostCopy);
        let active = self.domains.iter().filter(|(_, domain)| is_active(domain));
        let active = active.map(|(uuid, domain)| (*uuid, domain.disks.clone())).collect();
        let stream = self.connection.as_fd().try_clone_to_owned()?.into();
        Ok(Subscription { stream, active, watched_since })
    }

    fn survey_knowing(
        active: BTreeMap<Uuid, Disks>,
        watched_since: Option<Time>,
        mut connection: Connection,
        scope: Scope,
    ) -> io::Result<Self> {
        let (prompts, ends) = Default::default();
        let watched_since = watched_since.unwrap_or_else(baton_net::now);
        let surveyed = connection.domains()?.into_iter().chain(active.keys().copied()).collect();
        let here = |(uuid, disks)| (uuid, Domain { disks, sighting: Sighting::Here, pause: None });
        let domains = active.into_iter().map(here).collect();
        let mut this = Self { connection, scope, domains, surveyed, prompts, ends, watched_since };
        for uuid in this.surveyed.clone() {
            if let Some(state) = this.connection.state(uuid)? {
                this.note(uuid, Some(state))?;
            }
        }
        this.take_in_events().map(|()| this)
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// Call when the connection is readable.
    pub fn receive(&mut self) -> io::Result<()> {
        self.connection.receive_event()?;
        self.take_in_events()
    }

    /// A generation whose guest seems to have left or ended, and is worth asking about.
    pub fn poll_prompt(&mut self) -> Option<Generation> {
        self.prompts.pop_first()
    }

    /// The generations whose guests are paused, each with whether libvirt blames an I/O error.
    pub fn paused(&self) -> BTreeMap<Generation, bool> {
        let listed =
            self.domains.values().filter_map(|domain| match (&domain.disks, domain.pause) {
                (Disks::Listed(all), Some(pause)) => {
                    Some(all.iter().map(move |it| (*it, pause == State::Failed)))
                }
                _ => None,
            });
        listed.flatten().collect()
    }

    /// A generation whose guest has ended. Another may have taken its place by now.
    pub fn poll_end(&mut self) -> Option<Generation> {
        self.ends.pop_first()
    }

    /// Returns a time. [`poll_end`](Self::poll_end) has had, or now has, every end between that and this call.
    pub fn catch_up(&mut self) -> io::Result<Time> {
        self.connection.ping()?;
        self.take_in_earlier_events().map(|()| self.watched_since)
    }

    /// Call after an answer. That may overtake the events from before its question, but the next one can't.
    fn take_in_earlier_events(&mut self) -> io::Result<()> {
        self.connection.ping()?;
        self.take_in_events()
    }

    /// Where the generation's guest was at some moment of this call.
    pub fn locate(&mut self, generation: Generation) -> io::Result<Sighting> {
        self.hidden().into_iter().try_for_each(|uuid| self.note(uuid, None))?;
        loop {
            let (heard, mut found) = (self.users(generation), Sighting::None);
            for &(uuid, sighting) in &heard {
                found = found.min(self.confirm(uuid, sighting)?);
            }
            self.take_in_earlier_events()?;
            if self.users(generation) == heard {
                return Ok(match found {
                    _ if self.hidden().is_empty() => found,
                    Sighting::PostCopy => Sighting::None,
                    Sighting::Migrated(at) => Sighting::MigratedUnlessOpen(at),
                    _ => found,
                });
            }
        }
    }

    /// The running domains that could have any disk.
    fn hidden(&self) -> Vec<Uuid> {
        let is_hidden = |it: &Domain| {
            matches!(it, Domain { disks: Disks::Hidden, sighting: Sighting::Here, .. })
        };
        self.domains.iter().filter(|it| is_hidden(it.1)).map(|it| *it.0).collect()
    }

    /// Only a departure needs it. A question about a domain that is being torn down would wait for
    /// that, and so would every other guest's.
    fn confirm(&mut self, uuid: Uuid, heard: Sighting) -> io::Result<Sighting> {
        if matches!(heard, Sighting::Here | Sighting::Stopped) {
            return Ok(heard);
        }
        Ok(match (heard, self.connection.state(uuid)?) {
            (Sighting::Migrated(_), None | Some(State::Migrated)) => heard,
            (_, Some(State::PostCopy)) => Sighting::PostCopy,
            (_, Some(State::Here | State::Failed | State::Paused)) => Sighting::Here,
            _ => Sighting::None,
        })
    }

    fn users(&self, generation: Generation) -> Vec<(Uuid, Sighting)> {
        let users = self.domains.iter().filter(|(_, it)| it.uses(generation));
        users.map(|(uuid, domain)| (*uuid, domain.sighting)).collect()
    }

    fn take_in_events(&mut self) -> io::Result<()> {
        while let Some((uuid, state)) = self.connection.poll_event() {
            self.note(uuid, state)?;
        }
        let Scope::Machine(sockets) = &self.scope else { return Ok(()) };
        let is_exported = |generation: &Generation| sockets.is_bound(*generation);
        self.domains.retain(|uuid, it| {
            it.sighting == Sighting::Here
                || self.surveyed.contains(uuid)
                || matches!(&it.disks, Disks::Listed(all) if all.iter().any(is_exported))
        });
        Ok(())
    }

    fn note(&mut self, uuid: Uuid, state: Option<State>) -> io::Result<()> {
        let known = self.domains.remove(&uuid);
        let sighting = match (state, &known) {
            (Some(State::Inactive), _) | (None, None) => return Ok(()),
            (Some(State::Stopped), _) => Sighting::Stopped,
            (Some(State::Here | State::Failed | State::Paused), _) => Sighting::Here,
            (Some(State::PostCopy), _) => Sighting::PostCopy,
            (Some(State::Migrated), _) => Sighting::Migrated(baton_net::now()),
            (None, Some(known)) => known.sighting,
        };
        let pause = state.or(known.as_ref().and_then(|it| it.pause));
        let pause = pause.filter(|it| matches!(it, State::Failed | State::Paused));
        let is_start = known.as_ref().is_none_or(|it| it.sighting != Sighting::Here)
            && sighting == Sighting::Here;
        let disks = match (&self.scope, known.map(|it| it.disks)) {
            (Scope::Launcher, _) if self.domains.len() >= LAUNCHERS_DOMAINS_MAX => {
                return Err(io::Error::other("a launcher has too many domains"));
            }
            (Scope::Launcher, _) => Disks::Listed([ITS_OWN].into()),
            // By now libvirt may describe the next guest.
            (_, Some(disks)) if state == Some(State::Stopped) => disks,
            (Scope::Machine(sockets), known) => {
                let xml = self.connection.xml(uuid)?;
                let has_gone = matches!(xml, Err(Refusal::NoDomain))
                    || xml.as_ref().is_ok_and(|it| !is_active(it));
                if is_start && has_gone {
                    self.watched_since = baton_net::now();
                }
                Self::disks_from(uuid, xml, known, sockets)
            }
        };
        match (state, &disks) {
            (Some(State::Stopped), Disks::Listed(all)) => self.ends.extend(all),
            (Some(State::Stopped), _) => self.watched_since = baton_net::now(),
            _ => {}
        }
        if sighting != Sighting::Here
            && let Disks::Listed(all) = &disks
        {
            self.prompts.extend(all);
        }
        self.domains.insert(uuid, Domain { disks, sighting, pause });
        Ok(())
    }

    fn disks_from(
        uuid: Uuid,
        xml: Result<String, Refusal>,
        known: Option<Disks>,
        sockets: &Sockets,
    ) -> Disks {
        match (xml, known) {
            // A definition may have other disks than the guest had.
            (Ok(xml), Some(known)) if !is_active(&xml) => known,
            (Ok(xml), _) => match generations(&xml, sockets) {
                Some(generations) => Disks::Listed(generations),
                None => {
                    let domain = format!("{uuid:032x}");
                    warn!(domain, "can't read a domain's disks, so its departure lifts no hold");
                    Disks::Garbled(xml)
                }
            },
            (Err(Refusal::NoDomain), known) => known.unwrap_or(Disks::Listed(BTreeSet::new())),
            (Err(_), Some(Disks::Hidden)) => Disks::Hidden,
            (Err(error), _) => {
                warn!(domain = format!("{uuid:032x}"), %error, "libvirt won't describe a domain");
                Disks::Hidden
            }
        }
    }
}

/// Only an active domain has an id.
fn is_active(xml: &str) -> bool {
    xml.split('>').next().is_some_and(|root| root.contains(" id="))
}

fn generations(xml: &str, sockets: &Sockets) -> Option<BTreeSet<Generation>> {
    Some(disk_paths(xml)?.iter().filter_map(|it| sockets.generation_at(it)).collect())
}

/// The sockets, devices and files behind a domain's disks.
///
/// `<metadata>` is other programs' XML, which libvirt passes on though it may not parse, or may have a
/// `<disk>` of its own. It comes before libvirt's `<devices>`, so only the last of those is read.
pub fn disk_paths(xml: &str) -> Option<Vec<PathBuf>> {
    let devices = xml[xml.rfind("<devices>")?..].split_inclusive("</devices>").next()?;
    let devices = roxmltree::Document::parse(devices).ok()?;
    let disks = devices.descendants().filter(|it| it.has_tag_name("disk"));
    let parts = disks.flat_map(|it| it.descendants());
    let paths = parts.flat_map(|it| ["socket", "path", "dev", "file"].map(|key| it.attribute(key)));
    Some(paths.flatten().map(PathBuf::from).collect())
}
