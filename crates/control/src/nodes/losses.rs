//! What would be lost with a node. Revoking, expelling and removing all ask here first.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use baton_api as api;
use baton_plan::release::{Evidence, Others, is_replaceable};
use baton_proto::limits::{REPORT_INTERVAL, SILENCE};
use baton_proto::{NodeId, VolumeId};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::catalog::Catalog;
use crate::catalog::rows::Node;
use crate::deletions::Deletions;
use crate::failure::{Failure, Result};
use crate::members::Fleet;
use crate::nodes::stakes::{ASKED_AT_ONCE, Stake, Stakes};
use crate::part::part;
use crate::problems::named;
use crate::upkeep::write_offs::{Approvals, is_vouched_for};

/// How long one call waits for copies to be read through. The reading goes on without it.
const READING_WAIT: Duration = Duration::from_secs(2);
pub const READING_POLL: Duration = Duration::from_millis(50);

/// The volumes that wait for a node's vote, by the word of their only other voters.
#[derive(Default)]
pub struct Awaited {
    pub waiting: BTreeSet<VolumeId>,
    /// Those whose other voter is not whole.
    pub at_risk: BTreeSet<VolumeId>,
}

impl Awaited {
    fn of(fleet: &Fleet, node: NodeId) -> Self {
        let mut awaited = Self::default();
        for (_, sighting) in fleet.sightings() {
            let voters = sighting.report.awaited_voters.0.iter();
            for voter in voters.filter(|it| it.shard.node == node) {
                let volumes = voter.members.iter().map(|&(volume, _)| volume);
                awaited.at_risk.extend(volumes.clone().filter(|_| voter.may_have_last_copy));
                awaited.waiting.extend(volumes);
            }
        }
        awaited
    }
}

/// The voters that would each be a volume's only one without a node.
pub struct Survivors<'a> {
    fleet: &'a Fleet,
    node: NodeId,
    /// One says nothing for the first seconds in which it rereads its copy.
    silent_until: Instant,
}

impl<'a> Survivors<'a> {
    pub fn of(fleet: &'a Fleet, node: NodeId) -> Self {
        Self { fleet, node, silent_until: Instant::now() + 3 * REPORT_INTERVAL }
    }

    /// Whether the volume would go on from one copy, which has not been read through and found whole.
    pub async fn may_hide_rot(&self, volume: VolumeId, others: &Others) -> bool {
        if !others.has_heir_for(self.node) {
            return false;
        }
        loop {
            let Awaited { waiting, at_risk } = Awaited::of(self.fleet, self.node);
            if waiting.contains(&volume) || Instant::now() >= self.silent_until {
                return !waiting.contains(&volume) || at_risk.contains(&volume);
            }
            sleep(REPORT_INTERVAL / 2).await;
        }
    }
}

part! {
    pub struct Losses {
        catalog: Catalog,
        fleet: Arc<Fleet>,
        stakes: Arc<Stakes>,
        deletions: Arc<Deletions>,
        approvals: Arc<Approvals>,
    }
}

impl Losses {
    pub fn awaited(&self, node: &Node) -> Awaited {
        Awaited::of(&self.fleet, node.id())
    }

    /// The volumes whose voter on the node is still the one on a disk of its `former` machine. The present
    /// machine has helped to commit nothing of theirs.
    pub async fn left_with(&self, node: &Node, former: IpAddr) -> Result<BTreeSet<VolumeId>> {
        let (disks, mut left) = (&node.former_disks.0, BTreeSet::new());
        if disks.iter().all(|(address, _)| *address != former) {
            return Ok(left);
        }
        let sound = self.approvals.sound_beside(node).await;
        let if_left = async |stake: &Stake| {
            let (_, others) = self
                .approvals
                .copies(stake, node.id(), None, &sound, Evidence::Known, Duration::ZERO)
                .await;
            let (shard, voters) = others.sure_voter()?;
            let held = self.deletions.held(shard, stake.id).await.ok()?;
            let state = held.into_iter().find(|it| !it.is_remnant)?.state;
            let is_former = |id| {
                state.members.iter().any(|it| it.id == id && disks.contains(&(former, it.disk)))
            };
            let own = voters.iter().filter(|(_, on)| *on == node.id());
            // A voter that has missed a move knows nothing of what the later ones have done.
            let is_current =
                self.catalog.volume(stake.id).await.ok()??.placement == state.placement;
            (is_current && own.map(|&(id, _)| is_former(id)).min()?).then_some(stake.id)
        };
        for some in self.stakes.of(node).await?.chunks(ASKED_AT_ONCE) {
            left.extend(
                join_all(Vec::from_iter(some.iter().map(if_left))).await.into_iter().flatten(),
            );
        }
        Ok(left)
    }

    /// The first volumes found that can't do without the node. It has a remnant of theirs, or no copy
    /// in reach is shown to have all that its own may, or only a salvage could go on from the rest.
    /// A node that is down is no witness, so silence counts as a loss.
    pub async fn without(&self, node: &Node) -> Result<api::Sample> {
        self.without_but_for(node, &BTreeSet::new()).await
    }

    /// As [`without_but_for`](Self::without_but_for), and rot can't hide a loss: the other copies are read first.
    pub async fn surely_without(
        &self,
        node: &Node,
        exempt: &BTreeSet<VolumeId>,
    ) -> Result<api::Sample> {
        let at_risk = self.without_but_for(node, exempt).await?;
        if at_risk.count > 0 {
            return Ok(at_risk);
        }
        let evidence = self.approvals.evidence_for(node.id().0);
        match self.await_reading(node, evidence, exempt).await?.len() {
            0 => self.judge(node, exempt, evidence).await,
            unread => Err(Failure::Rereading(node.name.clone(), unread)),
        }
    }

    /// Waits a moment for the other copies of the node's volumes to be read. Returns the volumes that are not.
    pub async fn await_reading(
        &self,
        node: &Node,
        evidence: Evidence,
        exempt: &BTreeSet<VolumeId>,
    ) -> Result<BTreeSet<VolumeId>> {
        let deadline = Instant::now() + READING_WAIT;
        loop {
            // The survivor of each of those has read its copy by itself.
            let waiting = self.awaited(node).waiting;
            let unread = self.approvals.unread(node, evidence, &(&waiting | exempt)).await?;
            if unread.is_empty() || Instant::now() >= deadline {
                return Ok(unread);
            }
            sleep(READING_POLL).await;
        }
    }

    /// The same as `without`, where the node has no voter of the `exempt` volumes.
    pub async fn without_but_for(
        &self,
        node: &Node,
        exempt: &BTreeSet<VolumeId>,
    ) -> Result<api::Sample> {
        self.judge(node, exempt, Evidence::Known).await
    }

    async fn judge(
        &self,
        node: &Node,
        exempt: &BTreeSet<VolumeId>,
        evidence: Evidence,
    ) -> Result<api::Sample> {
        let Awaited { waiting, mut at_risk } = self.awaited(node);
        at_risk.retain(|it| !exempt.contains(it));
        let mut stakes = self.stakes.of(node).await?;
        stakes.retain(|it| !exempt.contains(&it.id));
        let sound = self.approvals.sound_beside(node).await;
        let is_down = !node.running_shards().all(|shard| self.fleet.is_up(shard));
        let survivors = Survivors::of(&self.fleet, node.id());
        let can_do_without = async |stake: &Stake| -> Result<bool> {
            let evidence = if waiting.contains(&stake.id) { Evidence::Known } else { evidence };
            let (copy, others) =
                self.approvals.copies(stake, node.id(), None, &sound, evidence, SILENCE).await;
            // One that has gone meanwhile, or has yet to be set up, has no data to lose.
            let volume = self.catalog.volume(stake.id).await?.filter(|it| it.founders.is_none());
            let Some(volume) = volume else { return Ok(true) };
            let is_elsewhere = is_replaceable(copy, &others).err().is_none_or(|wait| {
                is_vouched_for(wait, stake, &others, node.id(), &waiting, &sound)
            });
            let is_unreported = is_down && !waiting.contains(&stake.id);
            Ok(is_elsewhere
                && !(is_unreported && survivors.may_hide_rot(stake.id, &others).await)
                && (others.can_go_on()
                    || !self.deletions.would_end_without(&volume, node.id()).await))
        };
        for some in stakes.chunks(ASKED_AT_ONCE) {
            let verdicts = join_all(some.iter().map(can_do_without).collect::<Vec<_>>()).await;
            for (stake, verdict) in some.iter().zip(verdicts) {
                at_risk.extend((!verdict?).then_some(stake.id));
            }
            if !at_risk.is_empty() {
                break;
            }
        }
        // This comes last, since a salvage may just have frozen a copy.
        at_risk.extend(self.stakes.remnants_on(node).await?);
        Ok(named(&self.catalog, &at_risk.into()).await)
    }
}
