//! Says where most of a disk's time goes, from what its agent and its nodes have measured.

use baton_api::{NodeSpeed, WaitsFor};
use baton_proto::usage::{DiskWaits, PathState};

use super::ranking::traffic;

/// A request that takes less is not worth explaining.
const QUICK_US: u64 = 2000;
/// A limit that holds a disk for this share of the time is the first thing to change.
const THROTTLED_SHARE: f64 = 0.25;

/// The target is the first of `replicas`. `full` names those of their nodes that have no room at all.
pub fn judge(
    host: &str,
    disk: &DiskWaits,
    replicas: &[NodeSpeed],
    full: &[String],
) -> (WaitsFor, String) {
    let (Some(mean_us), Some(target)) = (disk.mean_us.map(u64::from), replicas.first()) else {
        return (WaitsFor::Nothing, "it has had no requests lately".into());
    };
    let PathState { is_stuck, is_paced, is_held, lacks_room, .. } = disk.path;
    let (trip_us, node) = (u64::from(disk.path.round_trip_us).min(mean_us), &target.node);
    let (share, mean) = (traffic(disk.figures).throttled_share, ms(mean_us));
    let down = Vec::from_iter(replicas.iter().filter(|it| !it.up).map(|it| it.node.as_str()));
    let (drive_us, awaited) = awaited_drive(disk, replicas).unwrap_or((0, target));
    let drive = || {
        let (path, node) = (awaited.slowest_drive.as_deref().unwrap_or("?"), &awaited.node);
        let why = format!(
            "requests take {mean}, and drive {path} of node {node} takes {}. It is slow, or other VMs \
             keep it busy: see `baton top`",
            ms(drive_us)
        );
        (WaitsFor::Drive, why)
    };
    let network_us = u64::from(disk.path.ping_us);
    let node_us = trip_us.saturating_sub(drive_us.saturating_add(network_us));
    if is_held {
        let why =
            "its writes wait for the migration's source to let go: see `baton migration list`";
        (WaitsFor::Migration, why.into())
    } else if lacks_room {
        (WaitsFor::Room, "its nodes are too full to take its writes: see `baton status`".into())
    } else if 2 * down.len() >= replicas.len() || (is_stuck && !down.is_empty()) {
        (WaitsFor::Node, format!("its replicas on {} are down", down.join(" and ")))
    } else if is_stuck && 2 * full.len() >= replicas.len() {
        (WaitsFor::Room, format!("nodes {} are full: see `baton status`", full.join(" and ")))
    } else if is_stuck && drive_us > crate::problems::STUCK_FLUSH_US {
        drive()
    } else if is_stuck {
        let why =
            format!("host {host} gets no answer from node {node}, though all its nodes are up");
        (WaitsFor::Network, why)
    } else if share >= THROTTLED_SHARE {
        let percent = 100.0 * share;
        (
            WaitsFor::Limit,
            format!("its limit held it {percent:.0}% of the time: see `baton volume limit`"),
        )
    } else if mean_us < QUICK_US {
        (WaitsFor::Nothing, format!("requests take only {mean}"))
    } else if trip_us >= QUICK_US && drive_us >= network_us.max(node_us) {
        drive()
    } else if is_paced {
        (WaitsFor::Host, format!("requests take {mean}, and host {host} is short of link or CPU"))
    } else if trip_us < QUICK_US && 2 * trip_us < mean_us {
        let queued = ms(mean_us - trip_us);
        (
            WaitsFor::Host,
            format!("requests take {mean}, of which {queued} in their queue on host {host}"),
        )
    } else if network_us >= node_us.max(drive_us) {
        let ping = ms(network_us);
        (
            WaitsFor::Network,
            format!("requests take {mean}, and a ping from {host} to {node} takes {ping}"),
        )
    } else if drive_us >= node_us {
        drive()
    } else {
        let cause =
            target.sickness.as_deref().unwrap_or("its CPU, or its links to the other replicas");
        (
            WaitsFor::Node,
            format!("requests take {mean}, of which {} at node {node}: {cause}", ms(node_us)),
        )
    }
}

/// For a disk whose guest an I/O error has paused.
pub fn of_paused(host: &str, full: &[String]) -> (WaitsFor, String) {
    let (paused, resume) =
        ("an I/O error has paused its guest", format!("`baton host resume {host}`"));
    match full.join(" and ").as_str() {
        "" => (WaitsFor::Host, format!("{paused}: see `baton status`, and then run {resume}")),
        full => (
            WaitsFor::Room,
            format!("{paused}, and nodes {full} are full: make room, and run {resume}"),
        ),
    }
}

/// A read waits for the target's drive, and a write for the second flush.
fn awaited_drive<'a>(disk: &DiskWaits, replicas: &'a [NodeSpeed]) -> Option<(u64, &'a NodeSpeed)> {
    if !disk.mostly_writes {
        return replicas.first().map(|it| (it.drive_latency_us, it));
    }
    let mut flushes =
        Vec::from_iter(replicas.iter().filter(|it| it.up).map(|it| (it.flush_us, it)));
    flushes.sort_by_key(|it| it.0);
    flushes.get(1).copied()
}

fn ms(time_us: u64) -> String {
    format!("{:.1} ms", time_us as f64 / 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a disk whose writes take 30 ms. A node with no flush time is down.
    fn verdict(path: PathState, flushes_us: [u64; 3], full: &[String]) -> (WaitsFor, String) {
        let replica = |(flush_us, node): (u64, &str)| NodeSpeed {
            node: node.into(),
            up: flush_us > 0,
            flush_us,
            ..NodeSpeed::default()
        };
        let replicas = Vec::from_iter(flushes_us.into_iter().zip(["n1", "n2", "n3"]).map(replica));
        let (volume, figures, shards) = Default::default();
        let disk =
            DiskWaits { volume, figures, mean_us: Some(30_000), mostly_writes: true, shards, path };
        judge("h1", &disk, &replicas, full)
    }

    /// W318.
    #[test]
    fn a_disk_that_is_stuck_on_two_full_nodes_waits_for_room() {
        let stuck = PathState { is_stuck: true, ..PathState::default() };
        let full = ["n2".to_owned(), "n3".to_owned()];
        assert_eq!(verdict(stuck, [100; 3], &full).0, WaitsFor::Room);
        assert_eq!(verdict(stuck, [100; 3], &full[1..]).0, WaitsFor::Network);
    }

    #[test]
    fn it_names_what_takes_most_of_the_time() {
        let slow = PathState { round_trip_us: 29_000, ..PathState::default() };
        for (path, flushes_us, expected, named) in [
            (slow, [100, 28_000, 40_000], WaitsFor::Drive, "n2"),
            (slow, [100, 0, 28_000], WaitsFor::Drive, "n3"),
            (slow, [100, 100, 28_000], WaitsFor::Node, "n1"),
            (slow, [100, 0, 0], WaitsFor::Node, "n2 and n3"),
            (PathState { ping_us: 27_000, ..slow }, [100; 3], WaitsFor::Network, "h1 to n1"),
            (PathState { is_stuck: true, ..slow }, [100; 3], WaitsFor::Network, "no answer"),
            (PathState { is_paced: true, ..slow }, [100; 3], WaitsFor::Host, "h1"),
            (PathState { round_trip_us: 300, ..slow }, [100; 3], WaitsFor::Host, "queue"),
            (PathState { is_held: true, ..slow }, [100; 3], WaitsFor::Migration, "source"),
        ] {
            let (found, why) = verdict(path, flushes_us, &[]);
            assert!(found == expected && why.contains(named), "{path:?} {flushes_us:?}: {why}");
        }
    }
}
