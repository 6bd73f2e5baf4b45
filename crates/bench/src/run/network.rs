//! Lost packets and small links: nftables and `tc`, in a network namespace of the run's own.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};

use rustix::process::{getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::scratch::execute;
use crate::Error;
use crate::error::Doing;

/// The priority of the `tc` filters that [`exempt`] adds. Events' filters come after it.
pub const EXEMPT_PRIORITY: usize = 1;
/// A share of packets is drawn in these parts.
const PARTS: f64 = 1_000_000.0;

/// Moves this process, and so all that it starts, into a new network. The rules end with it.
pub fn isolate() -> Result<(), Error> {
    let (user, group) = (geteuid(), getegid());
    let action = "make the network namespace that faults of the network need";
    #[allow(unsafe_code)]
    // SAFETY: only unsharing the table of descriptors is unsafe, and these are namespaces.
    let unshare = |namespaces| unsafe { unshare_unsafe(namespaces) };
    if user.is_root() {
        unshare(UnshareFlags::NEWNET).doing(action)?;
    } else {
        unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNET).doing(action)?;
        fs::write("/proc/self/setgroups", "deny").doing(action)?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw())).doing(action)?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw())).doing(action)?;
    }
    ip("link set lo up")?;
    // Without nftables, fail now and not in mid-run.
    nft("list tables")
}

/// One event's rules, in a table of their own, so that events may overlap.
pub struct Filter {
    table: String,
}

impl Filter {
    /// Drops `percent` of what passes either way between `these` and `those`, or between `these`
    /// and anyone. A packet between two of `these` runs that risk once.
    /// The metrics port stays open: it is how the run watches, and the cluster makes no use of it.
    pub fn install(
        event: usize,
        these: &[Ipv4Addr],
        those: Option<&[Ipv4Addr]>,
        percent: f64,
        metrics_port: u16,
    ) -> Result<Self, Error> {
        let set = |addresses: &[Ipv4Addr]| {
            let addresses: Vec<_> = addresses.iter().map(Ipv4Addr::to_string).collect();
            format!("{{ {} }}", addresses.join(", "))
        };
        let (these, those) = (set(these), those.map_or("127.0.0.0/8".into(), set));
        let table = format!("event{event}");
        let spared = (PARTS * (1.0 - percent / 100.0)).round();
        // On the way in, since a sender whose packet is dropped on the way out is told so.
        nft(&format!(
            "table ip {table} {{
                chain lose {{
                    type filter hook input priority 0;
                    tcp dport {metrics_port} accept;
                    tcp sport {metrics_port} accept;
                    numgen random mod {PARTS} < {spared} accept;
                    ip saddr {these} ip daddr {those} drop;
                    ip saddr {those} ip daddr {these} drop;
                }};
            }}"
        ))?;
        Ok(Self { table })
    }

    pub fn remove(self) -> Result<(), Error> {
        nft(&format!("delete table ip {}", self.table))
    }
}

/// One event's limits on what reaches its nodes, or leaves them. Each node has a queue of its own, as at a switch.
pub struct Bottleneck {
    priority: usize,
}

impl Bottleneck {
    /// Of several on one node, that with the lowest `rank` holds. No two may have the same.
    pub fn install(
        rank: usize,
        nodes: &[Ipv4Addr],
        mbit_s: u32,
        outbound: bool,
        metrics_port: u16,
    ) -> Result<Self, Error> {
        static CLASSES: AtomicU16 = AtomicU16::new(1);
        /// Loopback's packets have up to 64 KiB.
        const QUEUE_PACKETS: u32 = 60;
        // It fails if an earlier event has added it. If for any other reason, so will the next.
        if tc("qdisc add dev lo root handle 1: htb").is_ok() {
            exempt("1:", metrics_port)?;
        }
        let priority = EXEMPT_PRIORITY + 1 + rank;
        let end = if outbound { "src" } else { "dst" };
        for node in nodes {
            let class = format!("1:{:x}", CLASSES.fetch_add(1, Ordering::Relaxed));
            let rate = format!("rate {mbit_s}mbit quantum 65536");
            tc(&format!("class add dev lo parent 1: classid {class} htb {rate}"))?;
            tc(&format!("qdisc add dev lo parent {class} pfifo limit {QUEUE_PACKETS}"))?;
            let rule = format!("u32 match ip {end} {node} flowid {class}");
            tc(&format!("filter add dev lo parent 1: protocol ip prio {priority} {rule}"))?;
        }
        Ok(Self { priority })
    }

    pub fn remove(self) -> Result<(), Error> {
        tc(&format!("filter del dev lo parent 1: prio {}", self.priority))
    }
}

/// Keeps a port's packets from the events' filters on a qdisc of loopback.
pub fn exempt(qdisc: &str, port: u16) -> Result<(), Error> {
    ["sport", "dport"].into_iter().try_for_each(|end| {
        let rule = format!("u32 match ip {end} {port} 0xffff flowid {qdisc}");
        tc(&format!("filter add dev lo parent {qdisc} protocol ip prio {EXEMPT_PRIORITY} {rule}"))
    })
}

pub fn ip(arguments: &str) -> Result<(), Error> {
    execute(Command::new("ip").args(arguments.split(' ')))
}

pub fn tc(arguments: &str) -> Result<(), Error> {
    execute(Command::new("tc").args(arguments.split(' ')))
}

fn nft(script: &str) -> Result<(), Error> {
    execute(Command::new("nft").arg(script))
}
