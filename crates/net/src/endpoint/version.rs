//! How an endpoint follows the cluster's version.
//!
//! Every frame says which version it is in, and that is all the news of a finalisation that there
//! is. A node or a controller records a later version before it takes the message, which may hold
//! something that an older build must never find on its disk.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use baton_daemon::ClusterVersion;
use baton_proto::admin::AdminMessage;
use baton_proto::{Build, Message, Party, Time, Version};
use tracing::warn;

use super::Endpoint;
use crate::fault::Fault;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Following {
    cluster: ClusterVersion,
    /// What the controllers were last told. An endpoint that keeps no version tells them nothing.
    shown: Option<Version>,
    /// A host's latest attempt to record a version, and when it began.
    recording: Option<(JoinHandle<()>, Time)>,
}

impl Following {
    pub fn in_memory() -> Self {
        Self {
            cluster: ClusterVersion::new(Version::OLDEST, |_| Ok(())),
            shown: None,
            recording: None,
        }
    }

    pub fn spoken(&self) -> Version {
        self.cluster.spoken()
    }

    fn in_force(&self) -> Version {
        self.cluster.get()
    }

    /// None of a host's I/O may wait for its disk. It goes on in the old version meanwhile.
    fn raise_in_background(&mut self, now: Time, to: Version) {
        let is_over = |(thread, at): &(JoinHandle<()>, Time)| {
            thread.is_finished() && now - *at >= RETRY_PAUSE
        };
        if self.recording.as_ref().is_none_or(is_over) {
            let cluster = self.cluster.clone();
            let raise = move || {
                if let Err(error) = cluster.raise(to) {
                    warn!(%error, "can't record the cluster's new version");
                }
            };
            self.recording = thread::Builder::new().spawn(raise).ok().map(|it| (it, now));
        }
    }
}

impl Endpoint {
    /// Speaks this version from now on, and raises it when another member is found to be ahead.
    /// Until this is called, the endpoint keeps a version in memory alone.
    pub fn follow(&mut self, version: ClusterVersion) {
        self.version = Following { shown: Some(version.get()), cluster: version, recording: None };
    }

    pub(super) fn hear_version(&mut self, from: Party, heard: Version) -> Result<(), Fault> {
        match (from, self.me) {
            _ if heard <= self.version.in_force() => {}
            // A host is not trusted to say that the operator has finalised.
            (Party::Host(_), _) => {}
            (_, Party::Host(_)) => self.version.raise_in_background(self.now, heard),
            _ => self.version.cluster.raise(heard).map_err(Fault::Unrecorded)?,
        }
        Ok(())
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
        let in_force = self.version.in_force();
        if self.version.shown.is_some_and(|shown| shown != in_force) {
            self.version.shown = Some(in_force);
            self.parties().collect::<Vec<_>>().into_iter().for_each(|it| self.show_build(it));
        }
    }
}
