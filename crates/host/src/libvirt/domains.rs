//! Which of libvirt's domains use which exports, and whether they have left.
//!
//! libvirt forgets a domain as it migrates, unless a definition stays behind. To be unknown proves
//! nothing: so is a guest that resumed, wrote and quit. So such a domain has migrated only if its last
//! event says so, on the connection that brings the answer. Nothing here outlives that connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use baton_proto::{Generation, Time};

use super::rpc::{Connection, State, Uuid};
use crate::sockets::Sockets;

/// What libvirt says of a guest. If several domains have its disks, the first of these counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sighting {
    Here,
    PostCopy,
    /// With when that was heard.
    Migrated(Time),
    Stopped,
    None,
}

struct Domain {
    generations: BTreeSet<Generation>,
    sighting: Sighting,
}

pub struct Domains {
    connection: Connection,
    sockets: Sockets,
    /// Those that are active, and those that have ended whose disks are still exported.
    domains: BTreeMap<Uuid, Domain>,
    prompts: BTreeSet<Generation>,
}

impl Domains {
    pub fn survey(connection: Connection, sockets: Sockets) -> io::Result<Self> {
        let (domains, prompts) = Default::default();
        let mut this = Self { connection, sockets, domains, prompts };
        for uuid in this.connection.domains()? {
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

    /// A generation whose guest seems to have left, and is worth asking about.
    pub fn poll_prompt(&mut self) -> Option<Generation> {
        self.prompts.pop_first()
    }

    /// Where the generation's guest was at some moment of this call.
    pub fn locate(&mut self, generation: Generation) -> io::Result<Sighting> {
        loop {
            let (heard, mut found) = (self.users(generation), Sighting::None);
            for &(uuid, sighting) in &heard {
                found = found.min(self.confirm(uuid, sighting)?);
            }
            // An answer may overtake the events from before its question, but the next one can't.
            self.connection.ping()?;
            self.take_in_events()?;
            if self.users(generation) == heard {
                return Ok(found);
            }
        }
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
            (_, Some(State::Here)) => Sighting::Here,
            _ => Sighting::None,
        })
    }

    fn users(&self, generation: Generation) -> Vec<(Uuid, Sighting)> {
        let users = self.domains.iter().filter(|(_, it)| it.generations.contains(&generation));
        users.map(|(uuid, domain)| (*uuid, domain.sighting)).collect()
    }

    fn take_in_events(&mut self) -> io::Result<()> {
        while let Some((uuid, state)) = self.connection.poll_event() {
            self.note(uuid, state)?;
        }
        let is_exported = |generation: &Generation| self.sockets.path(*generation).exists();
        self.domains.retain(|_, it| {
            it.sighting == Sighting::Here || it.generations.iter().any(is_exported)
        });
        Ok(())
    }

    fn note(&mut self, uuid: Uuid, state: Option<State>) -> io::Result<()> {
        let known = self.domains.remove(&uuid);
        let sighting = match (state, &known) {
            (Some(State::Inactive), _) | (None, None) => return Ok(()),
            (Some(State::Stopped), _) => Sighting::Stopped,
            (Some(State::Here), _) => Sighting::Here,
            (Some(State::PostCopy), _) => Sighting::PostCopy,
            (Some(State::Migrated), _) => Sighting::Migrated(baton_net::now()),
            (None, Some(known)) => known.sighting,
        };
        let mut generations = known.map(|it| it.generations).unwrap_or_default();
        if let Some(xml) = self.connection.xml(uuid)? {
            let xml = roxmltree::Document::parse(&xml).map_err(io::Error::other)?;
            // Only an active domain has an id. A definition may have other disks than the guest had.
            if xml.root_element().has_attribute("id") || generations.is_empty() {
                generations = disks(&xml).filter_map(|it| self.sockets.generation_at(it)).collect();
            }
        }
        if matches!(sighting, Sighting::PostCopy | Sighting::Migrated(_)) {
            self.prompts.extend(&generations);
        }
        self.domains.insert(uuid, Domain { generations, sighting });
        Ok(())
    }
}

/// The paths of the sockets, devices and files behind a domain's disks.
fn disks<'a>(xml: &'a roxmltree::Document) -> impl Iterator<Item = &'a Path> {
    let parts =
        xml.descendants().filter(|it| it.has_tag_name("disk")).flat_map(|it| it.descendants());
    parts
        .flat_map(|it| ["socket", "dev", "file"].map(|key| it.attribute(key)))
        .flatten()
        .map(Path::new)
}
