//! Controllers that are named in DNS. A lookup can take many seconds, so each has a thread of its own.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fmt, io};

use baton_proto::Time;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use crate::NEVER;

/// The least time between lookups of one name. Thousands of machines ask while a controller is down.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(3);
/// How often a lookup under way is looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Where a config says that a controller is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    Fixed(SocketAddr),
    /// A name may stand for several controllers.
    Named(String, u16),
}

#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a controller's address or name with its port, such as \"10.0.0.1:7401\" or \"baton.example.com:7401\""
)]
pub struct BadAddress(String);

impl Address {
    /// What a machine at `from` can dial. It waits for the resolver.
    pub fn look_up(&self, from: IpAddr) -> io::Result<BTreeSet<SocketAddr>> {
        let found = match self {
            Self::Fixed(address) => return Ok([*address].into()),
            Self::Named(name, port) => (name.as_str(), *port).to_socket_addrs()?,
        };
        let found: BTreeSet<_> = found.filter(|it| it.is_ipv4() == from.is_ipv4()).collect();
        match found.is_empty() {
            true => Err(io::Error::other(format!("it has no address that {from} can dial"))),
            false => Ok(found),
        }
    }

    pub fn fixed(&self) -> Option<SocketAddr> {
        if let Self::Fixed(address) = self { Some(*address) } else { None }
    }
}

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let named = || {
            let (name, port) = text.rsplit_once(':')?;
            // This refuses a mistyped address too, such as 10.0.1, which a resolver would complete.
            rustls::pki_types::DnsName::try_from(name).ok()?;
            Some(Self::Named(name.into(), port.parse().ok()?))
        };
        text.parse().ok().map(Self::Fixed).or_else(named).ok_or_else(|| BadAddress(text.into()))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed(address) => address.fmt(f),
            Self::Named(name, port) => write!(f, "{name}:{port}"),
        }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::Fixed(address)
    }
}

impl TryFrom<String> for Address {
    type Error = BadAddress;

    fn try_from(text: String) -> Result<Self, BadAddress> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

/// What each of a machine's controllers was last found to be. A failed lookup changes nothing.
pub(crate) struct Names {
    from: IpAddr,
    entries: Vec<Entry>,
}

struct Entry {
    address: Address,
    found: BTreeSet<SocketAddr>,
    lookup: Option<JoinHandle<io::Result<BTreeSet<SocketAddr>>>>,
    may_ask_at: Time,
    has_failed: bool,
}

impl Names {
    pub fn new(from: IpAddr, addresses: &[Address]) -> Self {
        let entry = |address: &Address| Entry {
            address: address.clone(),
            found: address.fixed().into_iter().collect(),
            lookup: None,
            may_ask_at: address.fixed().map_or(Time(0), |_| NEVER),
            has_failed: false,
        };
        Self { from, entries: addresses.iter().map(entry).collect() }
    }

    pub fn addresses(&self) -> BTreeSet<SocketAddr> {
        self.entries.iter().flat_map(|it| &it.found).copied().collect()
    }

    /// Takes in the lookups that have ended. Says whether an address has changed.
    pub fn collect(&mut self) -> bool {
        let mut has_changed = false;
        for Entry { address, found, lookup, has_failed, .. } in &mut self.entries {
            let Some(ended) = lookup.take_if(|it| it.is_finished()) else { continue };
            let result = ended.join().expect("a lookup does not panic");
            let had_failed = std::mem::replace(has_failed, result.is_err());
            match result {
                Ok(new) if new != *found => {
                    info!(name = %address, addresses = ?new, "found controllers");
                    (*found, has_changed) = (new, true);
                }
                Err(error) if !had_failed => {
                    warn!(name = %address, %error, "can't look a controller up")
                }
                _ => {}
            }
        }
        has_changed
    }

    /// Asks about the names that have no address, or one that is failing. Returns when to call again.
    pub fn ask(&mut self, now: Time, is_failing: impl Fn(&SocketAddr) -> bool) -> Time {
        let mut next = NEVER;
        for entry in &mut self.entries {
            let is_wanted = entry.found.is_empty() || entry.found.iter().any(&is_failing);
            if is_wanted && entry.lookup.is_none() && entry.may_ask_at <= now {
                let (address, from) = (entry.address.clone(), self.from);
                entry.lookup = thread::Builder::new()
                    .name("lookup".into())
                    .spawn(move || address.look_up(from))
                    .ok();
                entry.may_ask_at = now + LOOKUP_INTERVAL;
            }
            if entry.lookup.is_some() {
                next = next.min(now + POLL_INTERVAL);
            } else if is_wanted {
                next = next.min(entry.may_ask_at);
            }
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_or_a_name_needs_a_port_and_nothing_else() {
        for good in ["10.0.0.1:7401", "[::1]:7401", "localhost:7401", "c-1.Example.com.:1"] {
            assert_eq!(good.parse::<Address>().unwrap().to_string(), good);
        }
        for bad in [
            "",
            "c1",
            "10.0.0.1",
            "10.0.1:7401",
            "::1:7401",
            "https://c1:7401",
            "c 1:7401",
            "c1:74010",
        ] {
            assert!(bad.parse::<Address>().is_err(), "{bad}");
        }
    }
}
