//! A block device's writes wait for room, since the kernel would make EIO of ENOSPC.
//!
//! Such a write is tried again, and so could land on top of a later one. Its writer may be dead by then. So a write
//! that has passed an earlier one of the same bytes is not acknowledged yet: it is done again once that one has ended.

use std::time::Duration;

use baton_core::agent::Agent;
use baton_proto::Time;

use super::{Frontend, Pending};
use crate::client::Client;
use crate::nbd::Errno;

/// How often a write is tried again while its volume lacks room.
pub const ROOM_RETRY: Duration = Duration::from_secs(1);

impl Frontend {
    pub(super) fn hold(&mut self, now: Time, id: u64) {
        self.requests.held.push(id);
        self.requests.retry_at.get_or_insert(now + ROOM_RETRY);
    }

    /// For a device's request that has succeeded.
    pub(super) fn has_passed_a_write(&self, id: u64, pending: &Pending) -> bool {
        // The search is through all clients' requests, so it needs a reason.
        let is_behind = || {
            self.clients
                .get(&pending.client)
                .is_some_and(|it| it.is_behind_a_write(&pending.request))
        };
        (!self.requests.held.is_empty() || is_behind())
            && self.colliding(id).any(|other| other < id)
    }

    /// Call it as the agent is done with the request, before any answer. A write that waits for it need not wait for the next try.
    pub(super) fn wake_followers(&mut self, now: Time, id: u64) {
        if !self.requests.held.is_empty()
            && self.colliding(id).any(|it| self.requests.held.contains(&it))
        {
            self.requests.retry_at = Some(now);
        }
    }

    /// Of writes that overlap, only the earliest is tried, and only while the agent has none of the others.
    pub(super) fn retry_held(&mut self, now: Time, agent: &mut Agent) {
        let held = &self.requests.held;
        let must_wait = |id: &u64| self.colliding(*id).any(|it| it < *id || !held.contains(&it));
        let (waiting, due): (Vec<_>, Vec<_>) = held.iter().copied().partition(must_wait);
        self.requests.held.clear();
        waiting.into_iter().for_each(|id| self.hold(now, id));
        due.into_iter().for_each(|id| self.retry(now, id, agent));
    }

    /// The same client's other unanswered requests that change some of the same bytes, and have been tried.
    fn colliding(&self, id: u64) -> impl Iterator<Item = u64> {
        let all = &self.requests.pending;
        all.get(&id).into_iter().flat_map(move |own| {
            let collides = move |it: &Pending| {
                it.client == own.client && it.request.collides_with(&own.request)
            };
            all.iter()
                .filter(move |(other, it)| {
                    **other != id && collides(it) && !self.requests.overlaps.is_waiting(**other)
                })
                .map(|(other, _)| *other)
        })
    }

    /// If its connection has ended, the kernel has sent it again by another, and newer writes too.
    fn retry(&mut self, now: Time, id: u64, agent: &mut Agent) {
        let Some(Pending { client, key, request, again: Some(data), .. }) =
            self.requests.pending.get(&id)
        else {
            return;
        };
        let client = self.clients.get_mut(client).filter(|it| !it.has_hung_up());
        match client.and_then(Client::terms_mut).map(|terms| terms.io(request, data.clone())) {
            Some(Ok(io)) if agent.accepts(*key) => agent.submit(now, id, *key, io),
            Some(Ok(_)) => self.hold(now, id),
            _ => self.reply(now, id, Err(Errno::NoSpc)),
        }
    }
}
