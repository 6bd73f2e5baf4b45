//! Lost packets and small links: nftables and `tc`, in a network namespace of the run's own.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};

use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};

use super::scratch::execute;
use crate::Error;
use crate::error::Doing;

/// Moves this process, and so all that it starts, into a new network. The rules end with it.
pub fn isolate() -> Result<(), Error> {
    let (user, group) = (geteuid(), getegid());
    let action = "make the network namespace that glitch, cut and slow_link need";
    if user.is_root() {
        unshare(CloneFlags::CLONE_NEWNET).doing(action)?;
    } else {
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET).doing(action)?;
        fs::write("/proc/self/setgroups", "deny").doing(action)?;
        fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw())).doing(action)?;
        fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw())).doing(action)?;
    }
    execute(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    // Without nftables, fail now and not in mid-run.
    nft("list tables")
}

/// One event's rules, in a table of their own, so that events may overlap.
pub struct Filter {
    table: String,
}

impl Filter {
    /// Drops what passes either way between `these` and `those`, or between `these` and anyone.
    /// The metrics port stays open: it is how the run watches, and the cluster makes no use of it.
    pub fn install(
        event: usize,
        these: &[Ipv4Addr],
        those: Option<&[Ipv4Addr]>,
        metrics_port: u16,
    ) -> Result<Self, Error> {
        let set = |addresses: &[Ipv4Addr]| {
            let addresses: Vec<_> = addresses.iter().map(Ipv4Addr::to_string).collect();
            format!("{{ {} }}", addresses.join(", "))
        };
        let (these, those) = (set(these), those.map_or("127.0.0.0/8".into(), set));
        let table = format!("event{event}");
        // On the way in, since a sender whose packet is dropped on the way out is told so.
        nft(&format!(
            "table ip {table} {{
                chain lose {{
                    type filter hook input priority 0;
                    tcp dport {metrics_port} accept;
                    tcp sport {metrics_port} accept;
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

/// One event's limits on what reaches its nodes. Each node has a queue of its own, as at a switch.
pub struct Bottleneck {
    priority: usize,
}

impl Bottleneck {
    pub fn install(event: usize, nodes: &[Ipv4Addr], mbit_s: u32) -> Result<Self, Error> {
        static CLASSES: AtomicU16 = AtomicU16::new(1);
        /// Loopback's packets have up to 64 KiB.
        const QUEUE_PACKETS: u32 = 60;
        // It fails if an earlier event has added it. If for any other reason, so will the next.
        let _ = tc("qdisc add dev lo root handle 1: htb");
        let priority = event + 1;
        for node in nodes {
            let class = format!("1:{:x}", CLASSES.fetch_add(1, Ordering::Relaxed));
            let rate = format!("rate {mbit_s}mbit quantum 65536");
            tc(&format!("class add dev lo parent 1: classid {class} htb {rate}"))?;
            tc(&format!("qdisc add dev lo parent {class} pfifo limit {QUEUE_PACKETS}"))?;
            let rule = format!("u32 match ip dst {node} flowid {class}");
            tc(&format!("filter add dev lo parent 1: protocol ip prio {priority} {rule}"))?;
        }
        Ok(Self { priority })
    }

    pub fn remove(self) -> Result<(), Error> {
        tc(&format!("filter del dev lo parent 1: prio {}", self.priority))
    }
}

fn tc(arguments: &str) -> Result<(), Error> {
    execute(Command::new("tc").args(arguments.split(' ')))
}

fn nft(script: &str) -> Result<(), Error> {
    execute(Command::new("nft").arg(script))
}
