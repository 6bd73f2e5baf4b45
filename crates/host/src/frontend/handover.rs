//! The sockets, the clients and their unanswered requests, for the agent's next process.

use std::collections::BTreeMap;
use std::io;

use baton_proto::{Generation, Time};
use mio::Token;
use mio::net::UnixListener;
use serde::{Deserialize, Serialize};

use super::{Frontend, Pending, Requests};
use crate::client::{self, Client, Loan};
use crate::handover::{Descriptor, Incoming, Outgoing};
use crate::nbd::Request;

/// That of a request whose client was closed before the handover.
const NO_CLIENT: Token = Token(usize::MAX);

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// A client that connects during the handover waits in one of these, and is not refused.
    listeners: Vec<(Generation, Descriptor)>,
    written_at: Vec<(Generation, Time)>,
    /// In the order in which they came, each with its token.
    clients: BTreeMap<usize, client::Saved>,
    requests: Requests,
}

/// How a [`Pending`]'s client is saved.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Token")]
pub struct SavedToken(usize);

impl Saved {
    /// Takes in what [`Frontend::replayed`] has said.
    pub fn add_replayed(&mut self, mut replayed: BTreeMap<usize, Vec<Request>>) {
        for (token, client) in &mut self.clients {
            client.replayed = replayed.remove(token).unwrap_or_default();
        }
    }

    pub fn take_listeners(
        &mut self,
        descriptors: &mut Incoming,
    ) -> io::Result<BTreeMap<Generation, UnixListener>> {
        self.listeners.drain(..).map(|(its, it)| Ok((its, descriptors.take(it)?))).collect()
    }
}

impl Frontend {
    /// The writes that may have landed before a crash, by their clients' tokens.
    pub fn replayed(&self) -> BTreeMap<usize, Vec<Request>> {
        let clients = self.clients.iter().filter(|it| !it.1.replayed.is_empty());
        clients.map(|(token, it)| (token.0, it.replayed.clone())).collect()
    }

    pub fn save<'a>(&'a self, descriptors: &mut Outgoing<'a>) -> Saved {
        let doors = || self.doors.iter().map(|(generation, door)| (*generation, door));
        let listeners = doors().filter_map(|(its, door)| Some((its, door.listener.as_ref()?)));
        Saved {
            listeners: listeners.map(|(its, listener)| (its, descriptors.add(listener))).collect(),
            written_at: doors().map(|(its, door)| (its, door.shared.written_at.get())).collect(),
            clients: self
                .clients
                .iter()
                // Such a device's closes, once any resizer has ended, and the kernel is then given another.
                .filter(|(_, it)| it.loan != Some(Loan::Lent) && it.resends.is_none())
                .map(|(token, it)| (token.0, it.save(descriptors)))
                .collect(),
            requests: self.requests.to_saved(),
        }
    }

    /// Call it once the exports are open, and before any client has come. The agent has the requests, by the same ids.
    pub fn restore(&mut self, saved: Saved, descriptors: &mut Incoming) -> io::Result<()> {
        assert!(self.clients.is_empty() && self.requests.last_id == 0, "it has served nobody");
        for (generation, time) in saved.written_at {
            self.doors[&generation].shared.written_at.set(time);
        }
        let mut tokens = BTreeMap::new();
        for (old, client) in saved.clients {
            let token = self.next_token();
            let client = Client::restore(client, descriptors, &self.registry, token)?;
            let door = self.doors.get_mut(&client.generation).expect("it came through a door");
            let has_hung_up = client.has_hung_up();
            self.with_input.extend(client.has_input().then_some(token));
            self.with_output.push(token);
            self.clients.insert(token, client.sharing(&door.shared));
            door.clients.push(token);
            tokens.insert(old, token);
            // That news must come before any of its input is read.
            if has_hung_up {
                self.handle_hang_up(token);
            }
        }
        self.requests = saved.requests;
        for Pending { client, request, .. } in self.requests.pending.values_mut() {
            *client = tokens.get(&client.0).copied().unwrap_or(NO_CLIENT);
            if let Some(client) = self.clients.get_mut(client) {
                client.restore_unanswered(request);
            }
        }
        self.restore_overlaps();
        Ok(())
    }
}
