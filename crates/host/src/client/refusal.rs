//! Whether a client's guest has been paused by an I/O error, for a host whose libvirt can't say.

use std::time::Duration;

use baton_proto::Time;
use rustix::process::{Pid, getpid};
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
        client.is_guest().then_some(Self { at: now, offset: request.offset })
    }

    /// Likewise. One that is younger than this agent dials for the first time.
    pub fn of_redial(client: &Client, now: Time) -> Option<Self> {
        let is_redial = client.is_guest() && !client.process.is_some_and(is_younger);
        is_redial.then_some(Self { at: now, offset: REDIAL })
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

fn is_younger(process: Pid) -> bool {
    start_of(process).zip(start_of(getpid())).is_some_and(|(its, own)| its >= own)
}

/// In ticks since the boot.
fn start_of(process: Pid) -> Option<u64> {
    const FIELDS_BEFORE: usize = 19;
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(FIELDS_BEFORE)?.parse().ok()
}

impl Client {
    pub fn seems_paused(&self, now: Time) -> bool {
        self.refusal.is_some_and(|it| {
            it.offset != REDIAL
                || self.unanswered == 0 && !self.has_input() && now - it.at >= STOPPING_TIME
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W1527.
    #[test]
    fn a_process_that_has_started_after_this_one_is_younger() {
        let mut child = std::process::Command::new("true").spawn().unwrap();
        assert!(is_younger(Pid::from_child(&child)));
        assert!(start_of(Pid::INIT) <= start_of(getpid()) && start_of(getpid()) > Some(0));
        child.wait().unwrap();
    }
}
