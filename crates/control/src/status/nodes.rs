//! What is wrong with nodes and their drives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_api::{self as api, Domain, DriveState, NodeMode, Problem};
use baton_proto::limits::REPLICAS;
use baton_proto::peer::Space;
use baton_proto::{Identity, NodeId, Party, Role};

use crate::catalog::rows::Node;
use crate::members::{Fleet, Links, Roster, Versions, WriteOffs};
use crate::nodes::views::Rebuild;
use crate::part::part;
use crate::problems::{STUCK_FLUSH_US, critical, list, warning};
use crate::settings::SharedUpkeep;

const SLOW_FLUSH_US: u64 = 40_000;
/// A node that has been away for less may have died since a peer last listed it as connected.
const START_S: u64 = 5;
const NEARLY_FULL_PERCENT: u64 = 85;

part! {
    pub struct NodeProblems {
        upkeep: SharedUpkeep,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        versions: Arc<Versions>,
        write_offs: Arc<WriteOffs>,
    }
}

impl NodeProblems {
    pub fn list(&self, status: &api::Status, rebuilds: &BTreeMap<NodeId, Rebuild>) -> Vec<Problem> {
        let (roster, nodes) = (self.fleet.roster(), &status.nodes);
        let mut problems: Vec<_> = nodes.iter().flat_map(|node| node.problems.clone()).collect();
        let in_use: Vec<_> = nodes.iter().filter(|node| node.mode != NodeMode::Removed).collect();
        if in_use.len() < REPLICAS {
            let message =
                format!("only {} nodes have joined, and a volume needs three", in_use.len());
            problems.push(critical(message, "Start more nodes."));
        } else if in_use.iter().filter(|node| node.up).count() < REPLICAS - 1
            && status.unavailable.count == 0
            && !status.waiting_for_reports
        {
            // To count the volumes takes the catalog, and some time.
            let message = "fewer than two nodes are up, so no volume can be served".into();
            problems.push(critical(message, "Start the nodes."));
        }
        let cramped: BTreeSet<_> = (self.fleet.sightings().into_iter())
            .filter(|(_, sighting)| sighting.report.health.space != Space::Ample)
            .map(|(shard, _)| roster.node_name(shard))
            .collect();
        for api::Node { name, up, mode, .. } in &in_use {
            if !up && let Some(node) = roster.nodes.get(&baton_proto::NodeId::named(name)) {
                // One that waits for a write-off is running, and is listed below.
                let is_absent = self.write_offs.of(node.id()).is_none();
                let rebuild = rebuilds.get(&node.id()).copied().unwrap_or_default();
                problems.extend(is_absent.then(|| self.absence(node, rebuild)));
            } else if *mode == NodeMode::Draining {
                let row = roster.nodes.get(&baton_proto::NodeId::named(name));
                let advice = match row.filter(|it| it.window_left_s() > 0) {
                    Some(it) => format!(
                        "Its window ends in {} s. After its maintenance: `baton {}`.",
                        it.window_left_s(),
                        undrain_command(it, &roster)
                    ),
                    None => format!("After its maintenance: `baton node undrain {name}`."),
                };
                problems.push(warning(format!("node {name} is drained"), advice));
            }
        }
        for node in in_use.iter().filter(|node| node.up) {
            let (name, more_room) = (&node.name, "Add drives or nodes, or delete or trim volumes.");
            if cramped.contains(name) {
                problems
                    .push(critical(format!("node {name} is full, and refuses writes"), more_room));
            } else if node.used_bytes / NEARLY_FULL_PERCENT > node.capacity_bytes / 100 {
                problems.push(warning(format!("node {name} is nearly full"), more_room));
            }
            problems.extend(node.drives.iter().filter_map(|drive| drive_problem(name, drive)));
            if node.flush_us > STUCK_FLUSH_US {
                let is_failing = node.drives.iter().any(|it| it.state == DriveState::Failing);
                let is_late = self.fleet.sightings().into_iter().any(|(shard, sighting)| {
                    sighting.report.waits_for_drive && roster.node_name(shard) == *name
                });
                let (reason, advice) = match cramped.contains(name) && !is_failing && !is_late {
                    true => ("it is out of space", more_room),
                    false => {
                        ("a drive fails its writes, or does not finish them", "Check its drives.")
                    }
                };
                let waited_s = node.flush_us / 1_000_000;
                let message =
                    format!("node {name} can't commit, for {waited_s} s so far: {reason}");
                problems.push(critical(message, advice));
            } else if let Some(api::Sickness { diagnosis, recovering, .. }) = &node.sickness {
                let tense = if *recovering { "was lately" } else { "is" };
                problems.push(warning(
                    format!("node {name} {tense} sick, with {diagnosis}"),
                    "Check its network, CPU or drives. Its targets leave by themselves, wherever \
                     both other replicas are well.",
                ));
            } else if node.flush_us > SLOW_FLUSH_US {
                let message = format!("node {name} takes {} ms to flush", node.flush_us / 1000);
                problems
                    .push(warning(message, "Check its disk. Its peers cover for it meanwhile."));
            }
        }
        problems.extend(self.cut_links());
        problems
    }

    fn cut_links(&self) -> Option<Problem> {
        let cuts = Vec::from_iter(self.fleet.lasting_cuts().iter().map(|it| it.join(" and ")));
        (!cuts.is_empty()).then(|| {
            warning(
                format!("some nodes can't reach each other: {}", list(&cuts)),
                "Check the network between them. A volume that is on both needs its third node.",
            )
        })
    }

    fn absence(&self, node: &Node, rebuild: Rebuild) -> Problem {
        let name = &node.name;
        let obstacle = match rebuild {
            Rebuild::Whole | Rebuild::Partial => None,
            Rebuild::NoPlace => Some(format!(
                "No other node can take its replicas: add a node or make room, in {} or in one \
                 that its volumes don't use.",
                self.fleet.roster().domain_name(node)
            )),
            Rebuild::Held => {
                Some("A replica can be rebuilt only while its volume has a majority, and the catalog is in use.".into())
            }
        };
        if self.fleet.roster().is_revoked(node) {
            return warning(
                format!("node {name} in rack {} is revoked, and can't return", node.rack),
                format!(
                    "{} `baton node remove {name}` waits for the rebuild, and ends this warning.",
                    obstacle.as_deref().unwrap_or(
                        "Its replicas are rebuilt at once, as far as other nodes can take them."
                    )
                ),
            );
        }
        let away_s = node
            .running_shards()
            .filter_map(|s| self.fleet.away_for(s))
            .max()
            .unwrap_or_default()
            .as_secs();
        // A shard says nothing until it has made a commit. One that has frozen or lost power since
        // it spoke is still linked, for as long as its connection seems open.
        let is_starting = away_s >= START_S
            && self.versions.is_connected(&Identity::new(Role::Node, name))
            && node.running_shards().any(|shard| !self.links.is_up(Party::Shard(shard)));
        if !is_starting && self.fleet.is_awaited(node) {
            return warning(
                format!("waiting for reports from node {name} in rack {}", node.rack),
                "This controller has just started. Ask again in a few seconds.",
            );
        }
        let (state, remedy) = match is_starting {
            true => (
                "has connected, but has not reported",
                "It has yet to read its logs and make a first commit: check its drives, and their \
                 free space.",
            ),
            false => ("has been down", "Start it."),
        };
        let window_s = Some(node.window_left_s()).filter(|&it| it > 0);
        let remedy = match window_s.filter(|_| node.mode == NodeMode::Draining) {
            Some(window_s) => format!(
                "It is drained, and its window ends in {window_s} s. {remedy} Then run `baton {}`.",
                undrain_command(node, &self.fleet.roster())
            ),
            None => remedy.into(),
        };
        let left_s = self.upkeep.get().grace_s.checked_sub(away_s).max(window_s);
        let left_s = left_s.filter(|_| node.mode != NodeMode::Removing);
        let some = if rebuild == Rebuild::Whole { "" } else { "some of " };
        let advice = match (obstacle, left_s) {
            (Some(obstacle), _) => format!("{remedy} {obstacle}"),
            (None, Some(left_s)) => format!(
                "{remedy} Otherwise {some}its replicas are rebuilt elsewhere in {left_s} s, \
                 or at once after `baton node remove {name}`."
            ),
            (None, None) => format!(
                "{remedy} Its replicas are rebuilt as far as other nodes can take them. If it is gone \
                 for good: `baton node remove {name}`."
            ),
        };
        warning(format!("node {name} in rack {} {state} for {away_s} s", node.rack), advice)
    }
}

/// For the widest domain of the node's that is drained whole.
fn undrain_command(node: &Node, roster: &Roster) -> String {
    let whole = [Domain::Zone, Domain::Rack].into_iter().find_map(|kind| {
        let name = kind.of(node.zone(), &node.rack)?;
        let mut nodes =
            roster.nodes_in_use().filter(|it| kind.of(it.zone(), &it.rack) == Some(name));
        nodes.all(|it| it.mode == NodeMode::Draining).then_some((kind.noun(), name))
    });
    let (noun, name) = whole.unwrap_or(("node", &node.name));
    format!("{noun} undrain {name}")
}

fn drive_problem(node: &str, drive: &api::Drive) -> Option<Problem> {
    let api::Drive { path, state, problem, .. } = drive;
    let why = problem.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
    let (what, advice) = match state {
        DriveState::Failed => (
            format!("has failed{why}"),
            format!(
                "What it held is rebuilt from other nodes, as far as there is room. Replace it, and then \
                 `baton node drive add {node} {path}`; or `baton node drive remove {node} {path}`."
            ),
        ),
        DriveState::Failing => (
            format!("is failing every operation{why}"),
            "Check it. If this lasts it is written off, once its volumes are whole elsewhere."
                .into(),
        ),
        DriveState::Drained => (
            "is drained".into(),
            format!("`baton node drive remove {node} {path}`, or `undrain` it."),
        ),
        DriveState::Active | DriveState::Draining => (
            format!("can't grow: {}", problem.as_ref()?),
            "Free some room there, or add drives.".into(),
        ),
    };
    Some(warning(format!("drive {path} of node {node} {what}"), advice))
}
