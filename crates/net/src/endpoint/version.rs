//! How an endpoint follows the cluster's version.
//!
//! Every frame says which version it is in, and that is all the news of a finalisation that there
//! is. A node or a controller raises its own before it takes the message, so that its store keeps
//! whatever is new in it.
//!
//! A host is not trusted with that news, and must not bring in a field that the store would drop. So
//! it speaks a version on a line only once the other end has, and is cut off if it does so sooner.

use baton_daemon::ClusterVersion;
use baton_proto::admin::AdminMessage;
use baton_proto::{Build, Message, Party, Version};
use mio::Token;

use super::{Endpoint, Line};
use crate::fault::Fault;

pub(super) struct Following {
    cluster: ClusterVersion,
    /// What the controllers were last told. An endpoint that keeps no version tells them nothing.
    shown: Option<Version>,
}

impl Following {
    pub fn in_memory() -> Self {
        Self { cluster: ClusterVersion::new(Version::OLDEST, Vec::new()), shown: None }
    }

    pub fn in_force(&self) -> Version {
        self.cluster.get()
    }

    pub fn spoken(&self) -> Version {
        self.cluster.spoken()
    }

    /// Whether the controllers have yet to be told of it.
    pub fn has_risen(&self) -> bool {
        self.shown.is_some_and(|shown| shown != self.cluster.recorded())
    }

    pub fn spoken_on(&self, me: Party, line: &Line) -> Version {
        if let Party::Host(_) = me { self.spoken().min(line.heard) } else { self.spoken() }
    }
}

impl Endpoint {
    /// Speaks this version from now on, and raises it when another member is found to be ahead.
    /// Until this is called, the endpoint keeps a version in memory alone.
    pub fn follow(&mut self, version: ClusterVersion) {
        self.version = Following { shown: Some(version.recorded()), cluster: version };
    }

    /// Takes in the version of what has just been read from a line.
    pub(super) fn hear_version(&mut self, token: Token, from: Party) -> Result<(), Fault> {
        let Some(heard) = self.scratch.version else { return Ok(()) };
        self.line(token).heard = heard;
        let cluster = &self.version.cluster;
        match (from, self.me) {
            _ if heard <= cluster.get() => Ok(()),
            // Its hello comes before it can know our version.
            (Party::Host(_), _) if self.scratch.messages.is_empty() => Ok(()),
            (Party::Host(_), _) if heard > cluster.spoken() => Err(Fault::Ahead(heard)),
            // None of a host's I/O may wait for its disk.
            (_, Party::Host(_)) => Ok(cluster.raise_at_once(heard)?),
            _ => Ok(cluster.raise(heard)?),
        }
    }

    pub(super) fn show_build(&mut self, to: Party) {
        if matches!(to, Party::Control(_))
            && !matches!(self.me, Party::Control(_))
            && let Some(build) = self.version.shown.map(Build::ours)
        {
            self.send(to, Message::Admin(AdminMessage::Runs(build)));
        }
    }

    /// Tells the controllers of a rise, whichever of the process's threads has made it.
    pub(super) fn show_new_version(&mut self) {
        if self.version.has_risen() {
            self.version.shown = Some(self.version.cluster.recorded());
            self.parties().collect::<Vec<_>>().into_iter().for_each(|it| self.show_build(it));
        }
    }
}
