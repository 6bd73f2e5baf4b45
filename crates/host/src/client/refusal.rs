//! Whether a client's guest has been paused by an I/O error, for a host whose libvirt can't say.

use std::time::Duration;

use baton_proto::Time;
use serde::{Deserialize, Serialize};

use super::Client;
use crate::nbd::Request;

/// A guest that is being paused has sent all that it will by then.
const STOPPING_TIME: Duration = Duration::from_secs(1);
/// In place of an offset, which no write has.
const REDIAL: u64 = u64::MAX;

/// The last write that a guest was refused for want of room. Or its QEMU has dialled again after the agent's
/// crash, which it does only for a request. If it then sends none, it had given up on that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Refusal {
    at: Time,
    offset: u64,
}

impl Refusal {
    /// `None` unless the client is a QEMU that runs a guest.
    pub fn of(client: &Client, now: Time, request: &Request) -> Option<Self> {
        Some(Self { offset: request.offset, ..Self::of_redial(client, now)? })
    }

    /// Likewise.
    pub fn of_redial(client: &Client, now: Time) -> Option<Self> {
        client.is_guest().then_some(Self { at: now, offset: REDIAL })
    }

    /// Whether this request, which has succeeded, shows that the guest runs. QEMU repeats the refused write
    /// as it resumes.
    pub fn is_ended_by(&self, request: &Request, received_at: Time) -> bool {
        self.offset == REDIAL
            || request.command.changes_data()
                && received_at > self.at
                && (request.offset == self.offset || received_at - self.at >= STOPPING_TIME)
    }
}

impl Client {
    pub fn seems_paused(&self, now: Time) -> bool {
        self.refusal.is_some_and(|it| {
            it.offset != REDIAL
                || self.unanswered == 0 && !self.has_input() && now - it.at >= STOPPING_TIME
        })
    }
}
