//! Lost packets: nftables, in a network namespace of the run's own.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};

use super::scratch::execute;
use crate::Error;
use crate::error::Doing;

/// Moves this process, and so all that it starts, into a new network. The rules end with it.
pub fn isolate() -> Result<(), Error> {
    let (user, group) = (geteuid(), getegid());
    let action = "make the network namespace that glitch and cut need";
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

fn nft(script: &str) -> Result<(), Error> {
    execute(Command::new("nft").arg(script))
}
