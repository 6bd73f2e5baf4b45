//! The nodes that others wait for, since they may have the last copy of a write, or a vote that is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_api::{self as api, Problem};
use baton_plan::release::Wait;
use baton_proto::NodeId;
use futures_util::future::join_all;

use crate::catalog::Catalog;
use crate::members::{Fleet, Links, Tally, Wanted, WriteOffs};
use crate::nodes::judge::{Loss, Obstacles};
use crate::nodes::losses::Losses;
use crate::part::part;
use crate::problems::{critical, list, named, or_else, warning};
use crate::upkeep::votes::Votes;
use crate::upkeep::write_offs::Approvals;

part! {
    pub struct Holdups {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
        write_offs: Arc<WriteOffs>,
        losses: Arc<Losses>,
        approvals: Arc<Approvals>,
        votes: Arc<Votes>,
    }
}

impl Holdups {
    pub async fn problems(&self) -> Vec<Problem> {
        let (roster, mut stuck) = (self.fleet.roster(), BTreeSet::new());
        let mut voters = BTreeMap::<_, BTreeSet<_>>::new();
        for (_, sighting) in self.fleet.sightings() {
            stuck.extend(sighting.report.stuck_peers.0.iter().map(|&it| roster.node_name(it)));
            // A lost catalog can neither name a node nor expel it.
            let awaited = sighting.report.awaited_voters.0.iter();
            for it in awaited.filter(|_| !roster.nodes.is_empty()) {
                let volumes = voters
                    .entry((roster.node_name(it.shard), it.is_lost, it.may_have_last_copy))
                    .or_default();
                volumes.extend(it.members.iter().map(|&(volume, _)| volume));
            }
        }
        let voters = voters.into_iter().map(|(node, volumes)| self.of_voter(node, volumes.into()));
        let write_offs = self.write_offs.all().into_iter().map(|it| self.of_write_off(it));
        let (voters, write_offs) =
            tokio::join!(join_all(Vec::from_iter(voters)), join_all(Vec::from_iter(write_offs)));
        stuck.into_iter().map(of_stuck_node).chain(voters).chain(write_offs).collect()
    }

    async fn of_voter(
        &self,
        (name, is_lost, is_at_risk): (String, bool, bool),
        volumes: Tally,
    ) -> Problem {
        let api::Sample { count, first } = named(&self.catalog, &volumes).await;
        let cost = match is_at_risk {
            true => {
                "but may lose data, since the other copy is damaged, behind, still being checked for \
                 rot, or has just rebooted"
                    .into()
            }
            false => self.cost_of_expelling(&name).await,
        };
        let what = if is_lost { "the replicas that were on node" } else { "node" };
        let effect = match (self.links.nodes().contains_key(&NodeId::named(&name)), is_lost) {
            (false, _) => {
                "If the node is gone for good, add --revoke, which gives up all its drives"
            }
            (true, true) => "The node stays, and keeps its other replicas",
            (true, false) => "The node is running, and stays. Only its failed drive is written off",
        };
        critical(
            format!(
                "{count} volumes wait for {what} {name}, with their I/O held, since their third replica \
                 was away or is being rebuilt, and has no vote: {}",
                list(&first)
            ),
            format!(
                "Bring back {what} {name}, and they go on by themselves. If that can't be done, \
                 `baton node expel {name}` passes its vote on, {cost}. {effect}."
            ),
        )
    }

    /// By the same check as the command's, which looks at all of the node's volumes.
    async fn cost_of_expelling(&self, name: &str) -> String {
        let plan = or_else(async { self.votes.plan_expulsion(name).await.ok() }, || None).await;
        match plan.map(|it| it.at_risk) {
            None => "and says first if that may lose data".into(),
            Some(api::Sample { count: 0, .. }) => {
                "and loses nothing that is known of, since the other copy is whole".into()
            }
            Some(at_risk) => format!("but may lose data in {}", list(&at_risk.first)),
        }
    }

    async fn of_write_off(&self, wanted: Wanted) -> Problem {
        let node = wanted.from.node;
        let judge = self.losses.judge(node, Loss::Drives(&wanted.write_off));
        let obstacles = or_else(async { judge.known().await.ok() }, || None).await;
        let (name, what) = (self.fleet.roster().node_name(wanted.from), &wanted.write_off.what);
        if obstacles.as_ref().is_some_and(Obstacles::is_empty)
            && !or_else(async { self.approvals.needs_operator(node).await != Ok(false) }, || true)
                .await
        {
            let must_wait = async {
                let roster = self.fleet.roster();
                self.approvals.must_wait_for_upgrade(roster.nodes.get(&node)?).await.ok()
            };
            let next = match or_else(must_wait, || None).await {
                Some(true) => {
                    "Bring back its drives if you can. Until the upgrade is finalised, the other \
                     copies of its volumes can't be"
                }
                _ => "Nothing: that follows once the other copies of its volumes have been",
            };
            return warning(
                format!("node {name} waits to write off {what}"),
                format!(
                    "{next} read, in case they have rotted. `baton node drive write-off {name} \
                     --accept-data-loss` ends the wait, and loses any block that has rotted in both."
                ),
            );
        }
        let reasons = [
            (&[Wait::Unknown, Wait::Writes][..], "writes to"),
            (&[Wait::Blocks], "blocks of"),
            (&[Wait::Remnant], "what a salvage has kept of"),
            (&[Wait::Vote, Wait::Quorum], "a vote that is needed by"),
        ];
        let (obstacles, mut at_stake) = (obstacles.unwrap_or_default(), Vec::new());
        for (kinds, what) in reasons {
            let names = named(&self.catalog, &obstacles.of(kinds).into()).await.first;
            at_stake.extend((!names.is_empty()).then(|| format!("{what} {}", list(&names))));
        }
        let at_stake =
            if at_stake.is_empty() { "something".into() } else { at_stake.join(", and of ") };
        warning(
            format!(
                "node {name} waits to write off {what}, which may hold the last copy of {at_stake}"
            ),
            format!(
                "Bring back its drives, or the other replicas' nodes, and it goes on by itself. \
                 If it has a copy from before a salvage, it needs its drives or your word. \
                 To go on without that data: `baton node drive write-off {name} --accept-data-loss`. \
                 Blocks that no other replica has then get EIO, and a volume that has lost two replicas \
                 needs a salvage."
            ),
        )
    }
}

fn of_stuck_node(name: String) -> Problem {
    critical(
        format!(
            "volumes wait after a reboot for node {name}, which can't flush, and may have the only copy \
             of their last writes"
        ),
        format!(
            "Mend its drives, and they go on by themselves. To go on without those writes, stop {name}, \
             and then run `baton node trust-disks`."
        ),
    )
}
