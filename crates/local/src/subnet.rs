//! Loopback addresses and ports.
//!
//! Each cluster has a /20 of 127.0.0.0/8 to itself, and each process one address in it. A packet
//! filter can thus cut any path without touching another cluster, and every process can use the
//! same ports. They lie below the ephemeral range, so no connection takes one during a restart.

use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use serde::{Deserialize, Serialize};

use crate::{Error, Role};

/// Addresses end in 1 to 250.
const PER_OCTET: usize = 250;
const OCTETS: u8 = 16;
const FIRST_NODE_OCTET: usize = 1;
const FIRST_HOST_OCTET: usize = 5;
const FIRST_PORTS: std::ops::Range<u16> = 7400..32_000;
const PORTS: u16 = 100;
const FIRST_SHARD_PORT: u16 = 10;

pub const CONTROLLERS_MAX: usize = FIRST_NODE_OCTET * PER_OCTET;
pub const NODES_MAX: usize = (FIRST_HOST_OCTET - FIRST_NODE_OCTET) * PER_OCTET;
pub const HOSTS_MAX: usize = (OCTETS as usize - FIRST_HOST_OCTET) * PER_OCTET;
pub const CORES_MAX: usize = (PORTS - FIRST_SHARD_PORT) as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subnet {
    base: Ipv4Addr,
    first_port: u16,
}

/// Keeps other clusters out of a subnet, even while its processes are down. It is an abstract
/// socket, which like the addresses belongs to one network namespace, and never outlives us.
pub struct Reservation {
    _socket: UnixDatagram,
}

impl Subnet {
    /// The draw is random so that a cluster which is down for a while is unlikely to lose its own.
    pub fn draw() -> Result<(Self, Reservation), Error> {
        let candidates = FIRST_PORTS.step_by(PORTS.into()).map(|first_port| {
            let third = rand::random_range(0..=u8::MAX / OCTETS) * OCTETS;
            Self { base: Ipv4Addr::new(127, rand::random_range(1..255), third, 0), first_port }
        });
        candidates
            .filter(Self::has_free_ports)
            .find_map(|subnet| Some((subnet, subnet.reserve().ok()?)))
            .ok_or(Error::NoAddresses)
    }

    pub fn reserve(&self) -> Result<Reservation, Error> {
        SocketAddr::from_abstract_name(format!("baton-subnet-{}", self.base))
            .and_then(|name| UnixDatagram::bind_addr(&name))
            .map(|socket| Reservation { _socket: socket })
            .map_err(|_| Error::SubnetInUse(self.base))
    }

    /// A program that listens on all addresses takes its port from every subnet.
    fn has_free_ports(&self) -> bool {
        let address = self.address(Role::Control, 0);
        (0..PORTS).all(|offset| is_free(SocketAddrV4::new(address, self.first_port + offset)))
    }

    pub fn address(&self, role: Role, index: usize) -> Ipv4Addr {
        let first_octet = match role {
            Role::Control => 0,
            Role::Node => FIRST_NODE_OCTET,
            Role::Host => FIRST_HOST_OCTET,
        };
        let offset = (first_octet + index / PER_OCTET) * 256 + index % PER_OCTET + 1;
        Ipv4Addr::from_bits(self.base.to_bits() + offset as u32)
    }

    pub fn api_port(&self) -> u16 {
        self.first_port
    }

    /// Where controllers listen for nodes and hosts.
    pub fn members_port(&self) -> u16 {
        self.first_port + 1
    }

    pub fn metrics_port(&self) -> u16 {
        self.first_port + 2
    }

    pub fn shards_port(&self) -> u16 {
        self.first_port + FIRST_SHARD_PORT
    }
}

pub fn is_free(address: SocketAddrV4) -> bool {
    TcpListener::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn the_largest_cluster_fits_its_subnet_with_an_address_each() {
        let (subnet, _reservation) = Subnet::draw().unwrap();
        let roles =
            [(Role::Control, CONTROLLERS_MAX), (Role::Node, NODES_MAX), (Role::Host, HOSTS_MAX)];
        let mut seen = HashSet::new();
        for (role, count) in roles {
            for address in (0..count).map(|index| subnet.address(role, index)) {
                assert_eq!(address.to_bits() >> 12, subnet.base.to_bits() >> 12);
                assert!(seen.insert(address), "{address} was given twice");
            }
        }
    }

    #[test]
    fn a_subnet_is_reserved_until_its_reservation_is_dropped() {
        let (subnet, reservation) = Subnet::draw().unwrap();
        assert!(subnet.reserve().is_err());
        drop(reservation);
        assert!(subnet.reserve().is_ok());
    }
}
