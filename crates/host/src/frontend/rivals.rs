//! The order among the clients of one disk.
//!
//! Whoever has hung up goes first, so that what it left can't land on top of a write that was sent
//! afterwards. Among several that have hung up, the earlier connection goes first.

use std::cell::OnceCell;

use baton_proto::VolumeId;
use mio::Token;
use rustc_hash::FxHashMap;

use crate::client::Client;

/// Tells those of these clients that have the volume that they are not alone. Says whether there are any.
pub fn tell_of_company(
    volume: VolumeId,
    tokens: &[Token],
    clients: &mut FxHashMap<Token, Client>,
) -> bool {
    let mut is_any = false;
    for token in tokens {
        if let Some(client) = clients.get_mut(token).filter(|it| it.volume() == Some(volume)) {
            (client.is_alone, is_any) = (false, true);
        }
    }
    is_any
}

/// A generation's other clients, as one of them sees them during one read of its socket.
pub struct Rivals<'a> {
    token: Token,
    is_gone: bool,
    tokens: &'a [Token],
    clients: &'a FxHashMap<Token, Client>,
    has_hang_up: OnceCell<bool>,
}

impl<'a> Rivals<'a> {
    pub fn of(
        token: Token,
        is_gone: bool,
        tokens: &'a [Token],
        clients: &'a FxHashMap<Token, Client>,
    ) -> Self {
        Self { token, is_gone, tokens, clients, has_hang_up: OnceCell::new() }
    }

    /// Whether one of them goes first, by the events so far.
    pub fn is_known_to_go_first(&self, volume: VolumeId) -> bool {
        self.on(volume).any(Client::is_gone)
    }

    /// The same, by the kernel's word. Call it after the read: a rival that had not hung up by then
    /// was still there when those requests were sent.
    pub fn goes_first(&self, volume: VolumeId) -> bool {
        *self.has_hang_up.get_or_init(|| self.on(volume).any(Client::has_hung_up))
    }

    fn on(&self, volume: VolumeId) -> impl Iterator<Item = &Client> {
        let may_go_first = |it: &&Token| **it < self.token || **it > self.token && !self.is_gone;
        let clients = self.tokens.iter().filter(may_go_first).filter_map(|it| self.clients.get(it));
        clients.filter(move |it| it.volume() == Some(volume))
    }
}
