//! `baton top` and `baton why`

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::time::Duration;

use baton_api::{Client, DiskWaits, NodeSpeed, TopBy, TopOf, TopQuery, TopRow, Traffic, VmWaits};
use serde::de::DeserializeOwned;

use crate::error::Error;
use crate::output::{Output, columns, or_dash};
use crate::remote::Remote;

const REFRESH: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const NAMED_MAX: usize = 8;
const TRAFFIC: [&str; 5] = ["IOPS", "MIB/S", "READ P99", "WRITE P99", "THROTTLED"];
const STORAGE: [&str; 3] = ["STATE", "FLUSH", "SLOWEST DRIVE"];

const EXAMPLES: &str = "\
Examples:
  baton top
  baton top vms --by throttled
  baton top nodes --by p99 --once";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Top {
    /// volumes, vms, hosts or nodes
    #[arg(default_value = "volumes", value_parser = word::<TopOf>)]
    of: TopOf,
    /// iops, bandwidth, p99 or throttled
    #[arg(long, default_value = "iops", value_parser = word::<TopBy>)]
    by: TopBy,
    /// The most rows to show
    #[arg(long, default_value_t = 20)]
    limit: usize,
    /// Print one table and end, as it does with --json or into a pipe
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton why web")]
pub struct Why {
    /// The attachment's name
    vm: String,
    #[command(flatten)]
    remote: Remote,
}

fn word<T: DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.into())
}

impl Top {
    pub fn run(self) -> Result<(), Error> {
        self.remote.call(async |api, out| self.show(api, out).await)
    }

    async fn show(&self, api: &Client, out: Output) -> Result<(), Error> {
        let query = TopQuery { of: Some(self.of), by: Some(self.by), limit: Some(self.limit) };
        if self.once || out.json || !std::io::stdout().is_terminal() {
            return out.show(&api.top(&query).await?, |top| describe(top, self.of));
        }
        loop {
            let top = api.top(&query).await?;
            out.show(&top, |top| format!("{CLEAR_SCREEN}{}", describe(top, self.of)))?;
            tokio::time::sleep(REFRESH).await;
        }
    }
}

impl Why {
    pub fn run(self) -> Result<(), Error> {
        self.remote.call(async |api, out| {
            let mut waits = api.waits(&self.vm).await;
            // `top` lists volumes.
            if waits.as_ref().is_err_and(|it| it.code() == Some(baton_api::Code::NotFound))
                && let Ok(baton_api::Volume { attachment: Some(vm), .. }) =
                    api.volume(&self.vm).await
            {
                waits = api.waits(&vm).await;
            }
            out.show(&waits?, explain)
        })
    }
}

fn describe(top: &baton_api::Top, of: TopOf) -> String {
    let (rows, names, more): (_, &[&str], &[&str]) = match of {
        TopOf::Volumes => (&top.volumes, &["VOLUME", "VM", "HOST"], &[]),
        TopOf::Vms => (&top.vms, &["VM", "HOST"], &[]),
        TopOf::Hosts => (&top.hosts, &["HOST"], &[]),
        TopOf::Nodes => (&top.nodes, &["NODE"], &STORAGE),
    };
    let cells = |row: &TopRow| {
        let names = [&row.name].into_iter().chain(&row.attachment).chain(&row.host).cloned();
        names.chain(traffic(row.traffic)).chain(row.storage.iter().flat_map(storage)).collect()
    };
    let mut lines = vec![table(&[names, &TRAFFIC, more], rows.iter().map(cells))];
    if rows.is_empty() {
        lines.push("no requests in the last few seconds".into());
    }
    lines.extend(warnings(rows.iter().filter_map(|it| it.storage.as_ref())));
    if let count @ 1.. = top.silent_hosts.len() {
        let named = top.silent_hosts[..count.min(NAMED_MAX)].join(" ");
        lines.push(format!(
            "warning: {count} hosts did not answer, so their VMs are missing: {named}"
        ));
    }
    lines.join("\n")
}

fn explain(VmWaits { disks, .. }: &VmWaits) -> String {
    let verdicts =
        disks.iter().map(|it| format!("{} on {}: {}", it.volume, it.host, it.explanation));
    let verdicts = verdicts.chain(warnings(disks.iter().flat_map(|it| &it.replicas)));
    let disk = |it: &DiskWaits| {
        let names = [it.volume.clone(), it.host.clone(), it.waits_for.to_string()];
        names.into_iter().chain(traffic(it.traffic)).collect()
    };
    let replicas = disks.iter().flat_map(|disk| {
        disk.replicas.iter().enumerate().map(|(nth, it)| {
            let role = if nth == 0 { "target" } else { "follower" };
            [[disk.volume.clone(), it.node.clone(), role.into()], storage(it)].concat()
        })
    });
    let parts = [
        Vec::from_iter(verdicts).join("\n"),
        table(&[&["VOLUME", "HOST", "WAITS FOR"], &TRAFFIC], disks.iter().map(disk)),
        table(&[&["VOLUME", "NODE", "ROLE"], &STORAGE], replicas),
    ];
    parts.join("\n\n")
}

fn table(header: &[&[&str]], rows: impl Iterator<Item = Vec<String>>) -> String {
    let header = header.concat().into_iter().map(String::from).collect();
    columns([header].into_iter().chain(rows))
}

fn warnings<'a>(nodes: impl Iterator<Item = &'a NodeSpeed>) -> Vec<String> {
    let sick = BTreeMap::from_iter(nodes.filter_map(|it| Some((&it.node, it.sickness.as_ref()?))));
    sick.iter().map(|(node, why)| format!("warning: node {node} has had {why}")).collect()
}

fn traffic(it: Traffic) -> [String; TRAFFIC.len()] {
    [
        format!("{:.0}", it.iops),
        format!("{:.1}", it.mib_per_s),
        ms(it.read_p99_us),
        ms(it.write_p99_us),
        format!("{:.0}%", 100.0 * it.throttled_share),
    ]
}

fn storage(it: &NodeSpeed) -> [String; STORAGE.len()] {
    let state = match it.sickness {
        _ if !it.up => "down",
        Some(_) => "slow",
        None => "up",
    };
    let drive =
        it.slowest_drive.as_ref().map(|path| format!("{path} ({})", ms(it.drive_latency_us)));
    [state.into(), ms(it.flush_us), or_dash(drive)]
}

fn ms(time_us: u64) -> String {
    or_dash((time_us > 0).then(|| format!("{:.2} ms", time_us as f64 / 1e3)))
}
