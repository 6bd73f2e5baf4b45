//! Whether a client's guest has been paused by ENOSPC, for a host whose libvirt can't say.

use std::time::Duration;

use baton_proto::Time;
use rustix::process::Pid;
use serde::{Deserialize, Serialize};

use crate::nbd::Request;

/// A guest that is being paused has sent all that it will by then.
const STOPPING_TIME: Duration = Duration::from_secs(1);

/// The last write that a guest was refused for want of room.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Refusal {
    at: Time,
    offset: u64,
}

impl Refusal {
    /// `None` unless the process is a QEMU that runs a guest.
    pub fn of(process: Option<Pid>, now: Time, request: &Request) -> Option<Self> {
        process.is_some_and(super::runs_guest).then_some(Self { at: now, offset: request.offset })
    }

    /// Whether this request, which has succeeded, shows that the guest runs. QEMU repeats the refused write
    /// as it resumes.
    pub fn is_ended_by(&self, request: &Request, received_at: Time) -> bool {
        request.command.changes_data()
            && received_at > self.at
            && (request.offset == self.offset || received_at - self.at >= STOPPING_TIME)
    }
}
