//! Moving targets off nodes that are drained.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use baton_proto::admin::Report;
use baton_proto::health::Verdict;
use baton_proto::{Op, ShardId, VolumeId};
use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::catalog::rows::{Move, Placed, Volume};
use crate::failure::Result;
use crate::members::{Fleet, Links};
use crate::part::part;

const DRAIN_INTERVAL: Duration = Duration::from_millis(250);
/// Each target transfer costs an election. With only a few at a time, the shard's other I/O flows on.
const HANDOVERS_AT_ONCE: usize = 16;
/// For so many rounds, a target is offered only to its healthiest heirs. A sick one would pass it on, but
/// is better than none if those keep refusing it.
const CHOOSY_ROUNDS: u32 = 12;

part! {
    pub struct Drains {
        catalog: Catalog,
        links: Arc<Links>,
        fleet: Arc<Fleet>,
    }
}

impl Drains {
    pub async fn run(&self) {
        let mut rounds = HashMap::<ShardId, u32>::new();
        loop {
            sleep(DRAIN_INTERVAL).await;
            let roster = self.fleet.roster();
            let mut shards = self.fleet.sightings();
            shards.retain(|(shard, sighting)| {
                !roster.is_active(*shard) && sighting.report.targets > 0
            });
            let next_round = |shard| rounds.get(&shard).map_or(0, |it| it.saturating_add(1));
            rounds = shards.iter().map(|&(shard, _)| (shard, next_round(shard))).collect();
            join_all(Vec::from_iter(
                shards.iter().map(|(shard, it)| self.drain(*shard, &it.report, rounds[shard])),
            ))
            .await;
        }
    }

    /// Asks each of the shard's targets to hand over.
    async fn drain(&self, shard: ShardId, report: &Report, round: u32) -> Result<()> {
        let placed = self.catalog.all::<Placed>(&format!("{shard}/")).await?;
        let mut held: Vec<_> = placed.into_iter().map(|it| (it.id, it.shards.to_vec())).collect();
        // A replica that is leaving may be the target until its move ends.
        let moves = self.catalog.all::<Move>("").await?.into_iter();
        for Move { id, name, from, .. } in moves.filter(|it| it.from.contains(&shard)) {
            let placed = self.catalog.get::<Volume>(&name).await?.map(|it| it.placement.shards);
            held.push((id, placed.into_iter().flatten().chain(from).collect()));
        }
        let targets = HashSet::<_>::from_iter(report.served.0.iter().map(|it| it.volume));
        held.retain(|(id, _)| targets.contains(id));
        for some in held.chunks(HANDOVERS_AT_ONCE) {
            let roster = self.fleet.roster();
            if roster.is_active(shard) {
                break;
            }
            let mut handovers = Vec::new();
            for (id, shards) in some {
                let mut heirs = shards.clone();
                heirs.retain(|&heir| roster.is_active(heir) && self.fleet.is_up(heir));
                let verdict = |heir| self.fleet.sighting(heir).map(|it| it.report.verdict);
                let heirs = best_heirs(heirs, round, |heir| verdict(heir).unwrap_or_default());
                let heir = heirs.choose(&mut rand::rng());
                handovers.extend(heir.map(|&heir| self.transfer(*id, shard, heir)));
            }
            join_all(handovers).await;
        }
        Ok(())
    }

    async fn transfer(&self, volume: VolumeId, from: ShardId, to: ShardId) {
        self.links.request(from, volume, Op::Transfer { to: Some(to) }, false).await;
    }
}

/// Those to which a target may be offered in this round of its shard's drain.
fn best_heirs(
    heirs: Vec<ShardId>,
    round: u32,
    verdict: impl Fn(ShardId) -> Verdict,
) -> Vec<ShardId> {
    if round >= CHOOSY_ROUNDS {
        return heirs;
    }
    let rank = |verdict: Verdict| (verdict.is_sick(), verdict != Verdict::Healthy);
    let ranked = Vec::from_iter(heirs.into_iter().map(|heir| (rank(verdict(heir)), heir)));
    let best = ranked.iter().map(|it| it.0).min();
    ranked.into_iter().filter(|it| Some(it.0) == best).map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use baton_proto::NodeId;
    use baton_proto::health::{Diagnosis, Symptom};

    use super::*;

    /// T880.
    #[test]
    fn a_target_is_offered_to_a_sick_heir_only_if_no_better_one_takes_it() {
        let slow = Diagnosis { symptom: Symptom::Cpu, latency_us: 90_000, peers_latency_us: 1000 };
        let (well, recovering, sick) =
            (Verdict::Healthy, Verdict::Recovering(slow), Verdict::Sick(slow));
        let offered = |verdicts: [Verdict; 2], round| {
            let heirs = [0, 1].map(|it| ShardId { node: NodeId(it), index: 0 });
            let best = best_heirs(heirs.into(), round, |it| verdicts[it.node.0 as usize]);
            Vec::from_iter(best.iter().map(|it| it.node.0))
        };
        for verdicts in [[sick, well], [recovering, well], [sick, recovering]] {
            assert_eq!(offered(verdicts, CHOOSY_ROUNDS - 1), [1], "{verdicts:?}");
            assert_eq!(offered(verdicts, CHOOSY_ROUNDS), [0, 1], "{verdicts:?}");
        }
        for alike in [well, sick] {
            assert_eq!(offered([alike; 2], 0), [0, 1]);
        }
    }
}
