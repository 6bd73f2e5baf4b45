//! How an endpoint follows the cluster's version.
//!
//! Every frame says which version it is in, and that is all the news of a finalisation that there
//! is. A node or a controller raises its own before it takes the message, so that its store keeps
//! whatever is new in it.
//!
//! A host is not trusted with that news, and must not bring in a field that the store would drop. So
//! it speaks a version on a line only once the other end has, and is cut off if it does so sooner.

use baton_daemon::ClusterVersion;
use baton_proto::{Build, Party, Version};

use crate::fault::Fault;
use crate::greeting::Hello;

pub(super) struct Following {
    cluster: ClusterVersion,
    /// What the controllers were last told. An endpoint that keeps no version tells them nothing.
    shown: Option<Version>,
}

impl Following {
    pub fn new(cluster: ClusterVersion) -> Self {
        Self { shown: Some(cluster.recorded()), cluster }
    }

    pub fn in_memory() -> Self {
        Self { cluster: ClusterVersion::new(Version::OLDEST_SERVED, Vec::new()), shown: None }
    }

    pub fn spoken(&self) -> Version {
        self.cluster.spoken()
    }

    /// Whether the controllers have yet to be told of it.
    pub fn has_risen(&self) -> bool {
        self.shown.is_some_and(|shown| shown != self.cluster.recorded())
    }

    /// The same, for a caller that is about to tell them.
    pub fn take_rise(&mut self) -> bool {
        self.has_risen() && self.shown.replace(self.cluster.recorded()).is_some()
    }

    /// The oldest version that the other end may be at. An end that serves raises the other. A member
    /// that waits must be refused by the builds that serve below that, and a controller must hear them.
    pub fn oldest_admitted(&self, me: Party) -> Version {
        match self.spoken().is_served() || matches!(me, Party::Control(_)) {
            true => Version::OLDEST,
            false => Version::OLDEST_SERVED,
        }
    }

    /// Whether there can be a line to a party that has said this hello in that version.
    pub fn admits(&self, me: Party, party: Party, hello: &Hello, theirs: Version) -> bool {
        let ours = self.spoken();
        match (me, party) {
            _ if theirs < Version::OLDEST => false,
            _ if ours.is_served() => (hello.oldest..=hello.newest).contains(&ours),
            (Party::Control(_), _) | (_, Party::Control(_)) => true,
            // Its hello ends our wait.
            (_, Party::Shard(_)) => theirs.is_served(),
            (_, Party::Host(_)) => false,
        }
    }

    /// What to tell a controller.
    pub fn build(&self) -> Option<Build> {
        self.shown.map(Build::ours)
    }

    /// The version for a line on which this one was last `heard`.
    pub fn spoken_to(&self, me: Party, heard: Version) -> Version {
        if let Party::Host(_) = me { self.spoken().min(heard) } else { self.spoken() }
    }

    /// Takes in the version of what has just been read from a line.
    pub fn hear(
        &self,
        me: Party,
        from: Party,
        heard: Version,
        is_hello: bool,
    ) -> Result<(), Fault> {
        let cluster = &self.cluster;
        match (from, me) {
            _ if heard <= cluster.get() => Ok(()),
            // Its hello comes before it can know our version.
            (Party::Host(_), _) if is_hello => Ok(()),
            (Party::Host(_), _) if heard > cluster.spoken() => Err(Fault::Ahead(heard)),
            // None of a host's I/O may wait for its disk.
            (_, Party::Host(_)) => Ok(cluster.raise_at_once(heard)?),
            _ => Ok(cluster.raise(heard)?),
        }
    }
}
