//! An NBD write waits while it overlaps an earlier, unanswered one that could land again on top of it.
//!
//! An unanswered write is carried out again after a crash, by a replay or a resend, and a device's after a lack of room.
//! So the agent is given no write of the same bytes from another connection until that one is answered.
//!
//! On one connection a later write seldom gets its answer first. It can if the earlier one is long, so it waits for
//! such a one too, unless the connection lasts and so [answers in order](crate::lasting::Record::must_wait).

use baton_core::agent::{Agent, DiskKey, Io};
use baton_proto::Time;
use baton_proto::limits::APPEND_BYTES_MAX;
use bytes::Bytes;
use mio::Token;
use rustc_hash::FxHashMap;

use super::{Frontend, Pending, Requests};
use crate::client::Client;
use crate::nbd::Request;
use crate::vhost_user::Backend;

/// A disk's clients are not read from while so many of its writes wait, or so much of their data.
const WAITING_MAX: usize = 256;
const WAITING_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Copy)]
struct Write {
    id: u64,
    client: Token,
    request: Request,
    /// Its own connection's later writes wait for it too.
    is_barrier: bool,
}

#[derive(Clone)]
struct Waiting {
    key: DiskKey,
    write: Write,
    io: Io,
    /// The last write that was found in its way.
    behind: u64,
}

#[derive(Clone, Default)]
pub struct Overlaps {
    /// Each disk's unanswered writes, in the order in which they came.
    writes: FxHashMap<DiskKey, Vec<Write>>,
    /// Those that the agent has not been given, in the same order.
    waiting: Vec<Waiting>,
}

impl Overlaps {
    /// Takes in a write. Gives `io` back unless it must wait.
    pub fn admit(&mut self, id: u64, pending: &Pending, is_lasting: bool, io: Io) -> Option<Io> {
        let write = self.add(id, pending, is_lasting);
        let Some(behind) = self.in_the_way_of(pending.key, &write, |_| false) else {
            return Some(io);
        };
        self.waiting.push(Waiting { key: pending.key, write, io, behind });
        None
    }

    fn add(&mut self, id: u64, pending: &Pending, is_lasting: bool) -> Write {
        let Pending { client, key, request, .. } = *pending;
        let is_barrier = !is_lasting && request.length as usize > APPEND_BYTES_MAX;
        let write = Write { id, client, request, is_barrier };
        self.writes.entry(key).or_default().push(write);
        write
    }

    /// The write of a client that has left is not carried out again.
    fn in_the_way_of(
        &self,
        key: DiskKey,
        write: &Write,
        has_left: impl Fn(Token) -> bool,
    ) -> Option<u64> {
        let is_in_the_way = |it: &&Write| {
            it.id < write.id
                && it.request.collides_with(&write.request)
                && (it.client != write.client || it.is_barrier || self.is_waiting(it.id))
                && !has_left(it.client)
        };
        self.writes.get(&key)?.iter().rfind(is_in_the_way).map(|it| it.id)
    }

    pub fn is_waiting(&self, id: u64) -> bool {
        self.waiting.binary_search_by_key(&id, |it| it.write.id).is_ok()
    }

    pub fn has_room(&self, key: DiskKey) -> bool {
        let waiting = || self.waiting.iter().filter(|it| it.key == key);
        let bytes = waiting().map(|it| it.write.request.payload_bytes());
        waiting().count() < WAITING_MAX && bytes.sum::<usize>() < WAITING_BYTES_MAX
    }

    pub fn note_answered(&mut self, id: u64, key: DiskKey) {
        if let Some(writes) = self.writes.get_mut(&key)
            && let Some(index) = writes.iter().position(|it| it.id == id)
        {
            writes.remove(index);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(DiskKey) -> bool) {
        self.writes.retain(|key, _| is_kept(*key));
        self.waiting.retain(|it| is_kept(it.key));
    }
}

impl Requests {
    /// For a handover. The writes that wait go as those that have lacked room, which any successor tries again.
    pub(super) fn to_saved(&self) -> Self {
        let mut saved = self.clone();
        for Waiting { write, io, .. } in std::mem::take(&mut saved.overlaps).waiting {
            let data = if let Io::Write { data, .. } = io { data } else { Bytes::new() };
            let pending = saved.pending.get_mut(&write.id).expect("it is unanswered");
            pending.again = Some(data);
            saved.retry_at.get_or_insert(pending.received_at);
            saved.held.push(write.id);
        }
        saved
    }
}

impl Frontend {
    /// Gives the agent the writes that need wait no longer. One that its client has left is among those, since the
    /// agent keeps such a write ahead of all later requests.
    pub(super) fn admit_waiting_writes(&mut self, now: Time, agent: &mut Agent) {
        let mut index = 0;
        while let Some(it) = self.requests.overlaps.waiting.get(index) {
            let behind = match self.has_left(it.write.client) {
                true => None,
                false if self.is_still_behind(it) => Some(it.behind),
                false => self
                    .requests
                    .overlaps
                    .in_the_way_of(it.key, &it.write, |client| self.has_left(client)),
            };
            let waiting = &mut self.requests.overlaps.waiting;
            if let Some(behind) = behind {
                waiting[index].behind = behind;
                index += 1;
            } else {
                let Waiting { key, write, io, .. } = waiting.remove(index);
                agent.submit(now, write.id, key, io);
            }
        }
    }

    /// A handover would drop those.
    pub fn has_writes_left_waiting(&self) -> bool {
        self.requests.overlaps.waiting.iter().any(|it| self.has_left(it.write.client))
    }

    pub(super) fn has_writes_to_admit(&self) -> bool {
        self.requests
            .overlaps
            .waiting
            .iter()
            .any(|it| self.has_left(it.write.client) || !self.is_still_behind(it))
    }

    fn has_left(&self, client: Token) -> bool {
        self.clients.get(&client).is_none_or(Client::has_disconnected)
    }

    fn is_still_behind(&self, waiting: &Waiting) -> bool {
        self.requests.pending.get(&waiting.behind).is_some_and(|it| !self.has_left(it.client))
    }

    /// Call it once a handover's requests are restored. It undoes [`Requests::to_saved`].
    pub(super) fn restore_overlaps(&mut self) {
        let Requests { pending, held, overlaps, .. } = &mut self.requests;
        let is_write =
            |it: &Pending| it.request.command.changes_data() && !Backend::owns(it.client);
        let mut writes = Vec::from_iter(pending.iter_mut().filter(|it| is_write(it.1)));
        writes.sort_unstable_by_key(|it| *it.0);
        for (&id, pending) in writes {
            let (key, write) = (pending.key, overlaps.add(id, pending, false));
            let Some(client) = self.clients.get_mut(&pending.client) else { continue };
            let behind = overlaps.in_the_way_of(key, &write, |_| false);
            if let Some(index) = held.iter().position(|it| *it == id)
                && (behind.is_some() || !client.is_device)
                && let Some((terms, data)) = client.terms_mut().zip(pending.again.clone())
                && let Ok(io) = terms.io(&pending.request, data)
            {
                held.remove(index);
                pending.again.take_if(|_| !client.is_device);
                // No request has the id 0.
                overlaps.waiting.push(Waiting { key, write, io, behind: behind.unwrap_or(0) });
            }
        }
    }
}
