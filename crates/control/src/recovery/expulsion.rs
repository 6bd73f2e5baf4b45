//! Whether a rebuild of the catalog may give up the nodes that it is to expel.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_plan::rebuild::{Contents, Obstacle, Standing};
use baton_plan::release::{AtStake, Evidence, Others, is_replaceable};
use baton_proto::admin::Done;
use baton_proto::{NodeId, Party, ShardId, Version, VolumeId};
use tokio::time::{Instant, sleep};

use super::survey::{ask, in_turn};
use crate::members::{Fleet, Links};
use crate::nodes::losses::{READING_POLL, Survivors};

/// How long one try waits for copies to be read through. The reading goes on without it. A volume
/// that has no target begins only after three seconds.
const READING_WAIT: Duration = Duration::from_secs(5);

pub struct Expulsion<'a> {
    links: &'a Links,
    contents: &'a Contents,
    survivors: BTreeMap<NodeId, Survivors<'a>>,
}

/// What becomes of a volume without one node.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Whole,
    Unread,
    AtRisk,
}

impl<'a> Expulsion<'a> {
    pub fn new(
        links: &'a Links,
        fleet: &'a Fleet,
        contents: &'a Contents,
        nodes: &BTreeSet<NodeId>,
    ) -> Self {
        let survivors = nodes.iter().map(|&it| (it, Survivors::of(fleet, it))).collect();
        Self { links, contents, survivors }
    }

    /// `None` if each volume that has a member on one of the nodes can get all of its data elsewhere.
    pub async fn obstacle(&self, version: Version) -> Option<Obstacle> {
        // Nothing is read for an expulsion that is refused in any case.
        if let Some(obstacle) = self.obstacle_by(|_| Evidence::Known).await {
            return Some(obstacle);
        }
        let deadline = Instant::now() + READING_WAIT;
        loop {
            match self.obstacle_by(|node| Evidence::best(version, node.0)).await {
                Some(Obstacle::Unread(..)) if Instant::now() < deadline => {
                    sleep(READING_POLL).await
                }
                obstacle => return obstacle,
            }
        }
    }

    async fn obstacle_by(&self, evidence: impl Fn(NodeId) -> Evidence) -> Option<Obstacle> {
        let (nodes, mut checks) = (BTreeSet::from_iter(self.survivors.keys().copied()), Vec::new());
        let founded =
            self.contents.volumes.iter().filter(|it| it.1.standing != Standing::Unfounded);
        for (&id, _) in founded {
            let holders = self.shards_of(id).into_iter().filter(|it| nodes.contains(&it.node));
            checks.extend(holders.map(|it| self.judge(id, it.node, evidence(it.node))));
        }
        let verdicts = in_turn(checks).await;
        match verdicts.iter().filter(|it| **it == Verdict::Unread).count() {
            _ if verdicts.contains(&Verdict::AtRisk) => Some(Obstacle::LastCopies(nodes)),
            0 => None,
            unread => Some(Obstacle::Unread(nodes, unread)),
        }
    }

    async fn judge(&self, id: VolumeId, node: NodeId, evidence: Evidence) -> Verdict {
        let mut others = self.others(id, Evidence::Known).await;
        if self.contents.volumes[&id].standing == Standing::Ended
            || self.survivors[&node].may_hide_rot(id, &others).await
        {
            return Verdict::AtRisk;
        }
        let copy = AtStake::new(node, id, None, None);
        // A volume's last voter has read its copy by itself.
        if evidence != Evidence::Known && !others.has_heir_for(node) {
            others = self.others(id, evidence).await;
            if !others.are_read_enough(copy) {
                return Verdict::Unread;
            }
        }
        if is_replaceable(copy, &others).is_ok() { Verdict::Whole } else { Verdict::AtRisk }
    }

    /// The volume's copies on the nodes that stay.
    async fn others(&self, id: VolumeId, evidence: Evidence) -> Others {
        let (mut others, mut next) = (Others::default(), Some((id, BTreeSet::new())));
        while let Some((volume, mut shards)) = next {
            shards.extend(self.shards_of(volume));
            let mut found = Vec::new();
            for shard in shards.into_iter().filter(|it| !self.survivors.contains_key(&it.node)) {
                let answer = ask(self.links, Party::Shard(shard), evidence.question(volume)).await;
                if let Some(Done::Copies(copies)) = answer {
                    found.extend(copies.into_iter().map(|copy| (shard, copy)));
                }
            }
            next = others.add(found);
        }
        let volume = &self.contents.volumes[&id];
        if volume.standing == Standing::Served {
            others.add_served(&volume.state);
        }
        others
    }

    fn shards_of(&self, id: VolumeId) -> BTreeSet<ShardId> {
        let volume = self.contents.volumes.get(&id).into_iter();
        volume.flat_map(|it| it.leaving.iter().copied().chain(it.state.placement.shards)).collect()
    }
}
