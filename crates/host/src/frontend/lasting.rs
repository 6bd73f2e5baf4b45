//! Which clients' connections [last](crate::lasting), and how those that an earlier agent has left go on.

use std::time::Duration;

use baton_core::agent::Agent;
use baton_proto::Time;
use mio::Token;
use tracing::{info, warn};

use super::{Frontend, READ_BYTES, ToAgent};
use crate::client::{Client, Loan, Resends, SETTLING_TIME};
use crate::devices;
use crate::lasting::Connection;

/// How long the memory of a burst stays in a record.
pub const TRIM_INTERVAL: Duration = Duration::from_secs(1);

impl Frontend {
    /// Call it once the exports are open, and before any client has been read from.
    pub fn recover(&mut self, now: Time, agent: &mut Agent, mut connections: Vec<Connection>) {
        // Only a device's write can have waited for another connection's, so all of the others' go first.
        connections.sort_by_key(Connection::is_device);
        for connection in connections {
            let token = self.next_token();
            let holder = self.holder.as_ref().expect("they came from it");
            let recovered = Client::recover(connection, holder, &self.registry, token);
            let recovered = recovered.inspect_err(|error| warn!(%error, "can't recover a client"));
            let Ok(Some((client, input))) = recovered else { continue };
            let generation = client.generation;
            let Some(door) = self.doors.get_mut(&generation) else { continue };
            let Some(disk) = door.disks.iter().find(|it| Some(it.volume) == client.volume()) else {
                continue;
            };
            let mut client = client.sharing(&door.shared);
            client.terms_mut().expect("it has a disk").size_bytes = disk.size_bytes;
            let intake = ToAgent::new(agent, &mut self.requests, now, token, &client);
            let unread_bytes_max = if client.is_device { READ_BYTES } else { 0 };
            if intake
                .feed(&mut client, |it, intake| it.replay(&input, unread_bytes_max, intake))
                .is_ok()
            {
                info!(%generation, disk = disk.name, "going on with a connection from before a crash");
                door.clients.push(token);
                self.clients.insert(token, client);
                self.with_input.push(token);
                self.with_output.push(token);
            }
        }
    }

    /// For a client that has just chosen its disk, or sent its first request.
    #[cold]
    pub(super) fn vet(&mut self, now: Time, token: Token) {
        let client = &self.clients[&token];
        let is_its_device =
            |it: &&Client| it.is_device && it.volume() == client.volume() && !it.has_hung_up();
        if client.is_device && client.is_unused() {
            // It is an offer, which the kernel is about to turn down.
            if self.clients_of(client.generation).filter(is_its_device).count() > 1 {
                return;
            }
            let link = self.disk_name(client).map(|it| self.sockets.link(client.generation, it));
            if let Some((device, count)) = link.and_then(|it| devices::writes_in_flight(&it)) {
                let client = self.clients.get_mut(&token).expect("it was just found");
                client.resends = Some(Box::new(Resends::new(now, device, count)));
                self.look_at_resends_at.get_or_insert(now + SETTLING_TIME);
            }
        }
        self.start_lasting(token);
    }

    /// Call it after a handover, whether that has failed or not.
    pub fn start_all_lasting(&mut self) {
        Vec::from_iter(self.clients.keys().copied())
            .into_iter()
            .for_each(|it| self.start_lasting(it));
    }

    /// A handover passes on more than a record has, and its successor may keep none.
    pub fn stop_all_lasting(&mut self) {
        self.clients.values_mut().for_each(Client::stop_lasting);
        self.with_output.extend(self.clients.keys());
    }

    pub(super) fn start_lasting(&mut self, token: Token) {
        let Some(export) =
            self.clients.get(&token).and_then(|it| self.disk_name(it)).map(str::to_owned)
        else {
            return;
        };
        let client = self.clients.get_mut(&token).expect("it was just found");
        client.is_vetted = true;
        if let Some(holder) = &self.holder
            && client.loan != Some(Loan::Lent)
            && (client.is_device || client.is_guest())
            && let Err(error) = client.start_lasting(holder, &export)
        {
            warn!(generation = %client.generation, %error, "a crash would close a client's connection");
        }
    }

    fn disk_name(&self, client: &Client) -> Option<&str> {
        let mut disks = self.doors.get(&client.generation)?.disks.iter();
        Some(&disks.find(|it| Some(it.volume) == client.volume())?.name)
    }

    #[cold]
    pub(super) fn trim_records(&mut self, now: Time) {
        let large = self.clients.values_mut().map(Client::trim_record).filter(|it| *it).count();
        self.trim_records_at = (large > 0).then(|| now + TRIM_INTERVAL);
    }

    /// Those requests are not the agent's yet, so they can't be handed over.
    pub fn awaits_resends(&self) -> bool {
        self.look_at_resends_at.is_some()
    }

    #[cold]
    pub(super) fn look_at_resends(&mut self, now: Time, agent: &mut Agent) {
        let waiting = self.clients.iter().filter(|it| it.1.resends.is_some());
        for token in Vec::from_iter(waiting.map(|it| *it.0)) {
            let client = self.clients.get_mut(&token).expect("it was just found");
            let intake = ToAgent::new(agent, &mut self.requests, now, token, client);
            if intake.feed(client, |it, intake| it.look_at_resends(now, intake)) {
                info!(generation = %client.generation, "a device has resent its requests");
                self.with_output.push(token);
                self.start_lasting(token);
            } else {
                self.look_at_resends_at = Some(now + SETTLING_TIME);
            }
        }
    }
}
