//! `baton status`

use std::time::Duration;

use baton_api::{Client, NodeMode, Percentiles, Sample, Status, Zones};

use crate::error::Error;
use crate::output::{Output, fields, table};
use crate::{drive, size};

pub const EXAMPLES: &str = "\
Examples:
  baton status --dir demo
  baton status --json | jq -r .health";

/// How many volumes of each kind are named.
const NAMES_MAX: usize = 5;

pub async fn show(api: &Client, out: Output) -> Result<(), Error> {
    out.show(&api.status().await?, describe)
}

fn describe(status: &Status) -> String {
    let nodes = &status.nodes;
    let in_use = || nodes.iter().filter(|node| node.mode != NodeMode::Removed);
    let up = in_use().filter(|node| node.up).count();
    let used = size::show(in_use().map(|node| node.used_bytes).sum());
    let capacity = size::show(in_use().map(|node| node.capacity_bytes).sum());
    // Only a volume's target tells of its snapshots.
    let at_least = if status.unavailable.count > 0 { "at least " } else { "" };
    let summary = [
        ("health", status.health.to_string()),
        ("version", status.versions.cluster.to_string()),
        ("nodes", format!("{up} of {} up", in_use().count())),
        ("hosts", format!("{} of {} up", status.hosts_up, status.hosts)),
        ("space", format!("{used} of {capacity}")),
        ("volumes", format!("{} served", status.volumes)),
        (
            "snapshots",
            format!(
                "{at_least}{} of volumes; {} filling from one",
                status.snapshots, status.filling
            ),
        ),
    ];
    let latency = [("reads", status.latency.reads), ("writes", status.latency.writes)];
    let latency = latency.into_iter().filter_map(|(kind, it)| Some((kind, spell_waits(it?))));
    let troubled = [
        ("unavailable", &status.unavailable),
        ("unreadable", &status.unreadable),
        ("with remnants", &status.set_aside),
        ("degraded", &status.degraded),
        ("stranded", &status.stranded),
        ("rebuilding", &status.rebuilding),
    ];
    let troubled = troubled.into_iter().filter(|(_, sample)| sample.count > 0);
    let troubled = troubled.map(|(kind, sample)| (kind, name_some(sample)));
    let left = status.rebuild_left_s.map(|seconds| ("time left", spell_time(seconds)));
    let marked = Some(&status.hosts_under_maintenance).filter(|it| !it.is_empty());
    let marked = marked.map(|it| ("maintenance", it.join(" ")));
    let zones = status.zones.as_ref().map(|it| ("zones", spell_zones(it)));
    let mut parts = vec![fields(
        summary.into_iter().chain(zones).chain(marked).chain(latency).chain(troubled).chain(left),
    )];
    for problem in &status.problems {
        parts.push(format!("{}: {}\n  {}", problem.severity, problem.message, problem.advice));
    }
    parts.extend([table(nodes), table(&drive::of_all(nodes)), table(&status.versions.groups)]);
    if !status.migrations.is_empty() {
        parts.push(table(&status.migrations));
    }
    if status.more_migrations > 0 {
        parts.push(format!("and {} more: see `baton migration list`", status.more_migrations));
    }
    parts.join("\n\n")
}

fn spell_zones(Zones { names, in_force, unspread }: &Zones) -> String {
    let state = match unspread {
        _ if !in_force => "not in force until there are three, and every node has one".into(),
        None => "counting the volumes that are not in three".into(),
        Some(Sample { count: 0, .. }) => "every volume is in three".into(),
        Some(Sample { count, .. }) => format!("{count} volumes are not in three yet"),
    };
    format!("{}; {state}", names.join(", "))
}

fn spell_waits(Percentiles { p50_us, p99_us, max_us }: Percentiles) -> String {
    let [p50, p99, max] = [p50_us, p99_us, max_us].map(|us| us as f64 / 1000.0);
    format!("p50 {p50:.2} ms, p99 {p99:.2} ms, longest {max:.2} ms")
}

fn spell_time(seconds: u64) -> String {
    format!("about {} of copying", indicatif::HumanDuration(Duration::from_secs(seconds)))
}

fn name_some(Sample { count, first }: &Sample) -> String {
    let named = &first[..first.len().min(NAMES_MAX)];
    let more = if *count > named.len() as u64 { " …" } else { "" };
    format!("{count}: {}{more}", named.join(" "))
}
