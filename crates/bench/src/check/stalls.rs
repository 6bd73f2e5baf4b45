//! P4's bound: a request is answered within 10 s, not counting time in which a fault left its host
//! no majority of the volume's replicas to talk to.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Case, Promise};
use crate::clock::{Micros, SECOND, seconds};
use crate::history::Outcome;

pub const STALL_MAX: Micros = 10 * SECOND;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub span: Range<Micros>,
    pub effect: Effect,
    pub hosts: Vec<usize>,
    pub nodes: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// The hosts and nodes do nothing, or hear nothing. A node with a failed drive counts as one:
    /// that is its one fault, and excuses a stall only while another replica is away too.
    Away,
    /// The hosts can't reach the nodes; with no hosts, the nodes can't reach each other.
    Cut,
    /// The nodes have lost their data. They count as away until their volumes report them rebuilt,
    /// which excuses a stall only while another replica is away too.
    Amnesia,
    /// Everything that I/O needs still works.
    Harmless,
}

pub(super) fn check(case: &mut Case) {
    let context = case.context;
    let replicas = context.replicas.get(&case.disk.volume);
    for (index, op) in case.disk.ops.iter().enumerate() {
        let span = op.sent..op.answered.min(context.ended);
        let is_unanswered = op.outcome == Outcome::Unanswered;
        if span.end.saturating_sub(span.start) <= STALL_MAX {
            continue;
        }
        let host = case.history.tenures[op.path.tenure as usize].host;
        let stall = longest_unexcused(span, host, replicas.map_or(&[], |it| it), &context.outages);
        if stall > STALL_MAX {
            let fate = if is_unanswered { "was never answered, in" } else { "stalled for" };
            let what = format!("a request {fate} {:.1} s with a majority in reach", seconds(stall));
            case.add(Promise::P4, what, &[case.exhibit(index)]);
        }
    }
}

fn longest_unexcused(
    span: Range<Micros>,
    host: usize,
    replicas: &[usize],
    outages: &[Outage],
) -> Micros {
    let edges = outages.iter().flat_map(|outage| [outage.span.start, outage.span.end]);
    let mut edges: Vec<_> = edges.filter(|edge| span.contains(edge)).collect();
    edges.extend([span.start, span.end]);
    edges.sort_unstable();
    let (mut longest, mut since) = (0, span.start);
    for piece in edges.windows(2) {
        let active: Vec<_> = outages.iter().filter(|it| it.span.contains(&piece[0])).collect();
        // With no fault there is no excuse, even if the run ended before it knew the replicas.
        if active.is_empty() || can_serve(host, replicas, &active) {
            longest = longest.max(piece[1] - since);
        } else {
            since = piece[1];
        }
    }
    longest
}

/// Whether some replica has a majority, and the host can reach it, if need be by way of another.
fn can_serve(host: usize, replicas: &[usize], active: &[&Outage]) -> bool {
    let with = |effect| active.iter().filter(move |outage| outage.effect == effect);
    let is_up = |node: &&usize| {
        !with(Effect::Away).chain(with(Effect::Amnesia)).any(|it| it.nodes.contains(node))
    };
    let linked = |a: &usize, b: &usize| {
        let mut among_nodes = with(Effect::Cut).filter(|cut| cut.hosts.is_empty());
        a == b || !among_nodes.any(|cut| cut.nodes.contains(a) && cut.nodes.contains(b))
    };
    let in_reach = |node: &usize| {
        !with(Effect::Cut).any(|cut| cut.hosts.contains(&host) && cut.nodes.contains(node))
    };
    let could_be_target = |target: &usize| {
        let in_touch = || replicas.iter().filter(is_up).filter(|other| linked(target, other));
        in_touch().count() > replicas.len() / 2 && in_touch().any(in_reach)
    };
    !with(Effect::Away).any(|outage| outage.hosts.contains(&host))
        && replicas.iter().filter(is_up).any(could_be_target)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_with_no_fault_counts_though_the_replicas_are_unknown() {
        assert_eq!(longest_unexcused(0..12 * SECOND, 0, &[], &[]), 12 * SECOND);
    }
}
