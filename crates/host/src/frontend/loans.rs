//! Lending a block device's connection to the process that grows it.

use std::os::unix::net::UnixStream;
use std::task::Poll;

use baton_core::agent::DiskKey;
use mio::Token;

use super::Frontend;
use crate::client::Loan;

impl Frontend {
    /// Takes no more of the device's requests, and gives its connection once the rest are answered. Call it until
    /// it is ready, and then [`end_loan`](Self::end_loan), even after an error.
    pub fn lend(&mut self, key: DiskKey, is_overdue: bool) -> Poll<Result<UnixStream, String>> {
        // Any later one is an offer, which the kernel is about to turn down.
        let is_open = |token: &Token| !self.clients[token].has_hung_up();
        let Some(token) = self.device_clients(key).into_iter().find(is_open) else {
            return Poll::Ready(Err("it has lost its connection".into()));
        };
        // The kernel would wait for that write, and its trims must get through.
        let is_its = |id| self.requests.pending.get(id).is_some_and(|it| it.client == token);
        if self.requests.held.iter().any(is_its) {
            return Poll::Ready(Err("it can grow only once its writes have room".into()));
        }
        let client = self.clients.get_mut(&token).expect("it was just found");
        // Those have yet to be read, and a connection that drains reads no more.
        if client.resends.is_some() {
            return Poll::Ready(Err("the kernel has yet to resend its requests".into()));
        }
        // The kernel may read no reply until it has sent its next request.
        if is_overdue && client.has_unsent() {
            return Poll::Ready(Err("the kernel is slow to read its replies".into()));
        }
        if !client.is_between_requests() {
            client.loan = Some(Loan::Draining);
            return Poll::Pending;
        }
        client.loan = Some(Loan::Lent);
        client.stop_lasting();
        Poll::Ready(client.clone_socket().map_err(|error| error.to_string()))
    }

    /// Unless it is intact, its place among the requests is unknown. It is then closed, and the kernel gets another.
    pub fn end_loan(&mut self, key: DiskKey, is_intact: bool) {
        for token in self.device_clients(key) {
            let client = self.clients.get_mut(&token).expect("it was just found");
            // It is still among those with input, if any has come.
            match client.loan.take() {
                Some(Loan::Lent) if is_intact => self.start_lasting(token),
                Some(Loan::Lent) => _ = self.clients.remove(&token),
                _ => {}
            }
        }
    }

    /// Oldest first.
    fn device_clients(&self, key: DiskKey) -> Vec<Token> {
        let tokens = self.doors.get(&key.generation).into_iter().flat_map(|door| &door.clients);
        let is_its = |token: &Token| {
            self.clients
                .get(token)
                .is_some_and(|it| it.is_device && it.volume() == Some(key.volume))
        };
        tokens.copied().filter(is_its).collect()
    }
}
