//! The one judge of every call that gives up a node or a drive. `baton_plan::release` has its rules.
//!
//! ```text
//!  revoke, expel, remove, join, write off, add a drive ──▶ the catalog ──┐
//!                                                                        ├──▶ Judge ──▶ Obstacles
//!  rebuild the catalog ─────────────────────────────────▶ a survey ─────┘
//! ```
//!
//! Of each volume it asks whether its data is whole elsewhere, and whether its other members keep a
//! quorum. Of the node it asks whether that has a remnant. A node that is down is no witness, so silence
//! counts as a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_plan::release::{AtStake, Evidence, Others, Wait, is_replaceable, may_release};
use baton_proto::admin::{Command, Done, LoggedCopy, WriteOff};
use baton_proto::limits::{REPORT_INTERVAL, SILENCE};
use baton_proto::{DiskId, Member, NodeId, Party, ShardId, State, VolumeId};
use futures_util::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::failure::Result;
use crate::members::{Fleet, Links};
use crate::nodes::drives::do_all_work;
use crate::nodes::stakes::{ASKED_AT_ONCE, Stake};

const READING_POLL: Duration = Duration::from_millis(50);

/// Who has what: the catalog, or the survey that a rebuild makes in its place.
pub trait Records: Sync {
    /// The shards of the nodes that are neither revoked nor expelled, each with its disk.
    fn shards_in_use(&self) -> BTreeMap<ShardId, DiskId>;
    fn stakes(&self, node: NodeId) -> impl Future<Output = Result<Vec<Stake>>> + Send;
    /// The volumes of which the node may have a remnant.
    fn remnants(&self, node: NodeId) -> impl Future<Output = Result<BTreeSet<VolumeId>>> + Send;
    /// Where the volume's members may be.
    fn shards_of(&self, volume: VolumeId) -> impl Future<Output = BTreeSet<ShardId>> + Send;
    /// What its target says, if it has one.
    fn served(&self, volume: VolumeId) -> impl Future<Output = Option<State>> + Send;
    /// One that has gone meanwhile, or has yet to be set up, has no data to lose.
    fn has_data(&self, volume: VolumeId) -> impl Future<Output = Result<bool>> + Send;
}

/// What is given up.
#[derive(Clone, Copy)]
pub enum Loss<'a> {
    /// The whole node, with any disk that is out of its bay.
    Node,
    /// The drives that the node asks to write off, with no operator's word.
    Drives(&'a WriteOff),
    /// The same, by an operator who expels the voters that volumes wait for.
    DrivesAndVotes(&'a WriteOff),
    /// What is still on a drive that has been written off. The node's other drives count as witnesses.
    FormerDrive,
}

impl<'a> Loss<'a> {
    fn write_off(self) -> Option<&'a WriteOff> {
        match self {
            Self::Drives(it) | Self::DrivesAndVotes(it) => Some(it),
            Self::Node | Self::FormerDrive => None,
        }
    }

    fn costs_votes(self) -> bool {
        self.write_off().map_or(matches!(self, Self::Node), |it| it.may_cost_votes)
    }

    fn rule(self) -> fn(AtStake, &Others) -> Result<(), Wait> {
        if self.write_off().is_some() { may_release } else { is_replaceable }
    }
}

/// The first volumes found that can't do without it, by the reason. It is empty if nothing is lost.
#[derive(Default)]
pub struct Obstacles(BTreeMap<Wait, BTreeSet<VolumeId>>);

impl Obstacles {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn volumes(&self) -> BTreeSet<VolumeId> {
        self.0.values().flatten().copied().collect()
    }

    pub fn of(&self, reasons: &[Wait]) -> BTreeSet<VolumeId> {
        reasons.iter().filter_map(|it| self.0.get(it)).flatten().copied().collect()
    }

    /// How many volumes are still being read, if nothing else is in the way.
    pub fn only_unread(&self) -> Option<usize> {
        self.0.get(&Wait::Unread).filter(|_| self.0.len() == 1).map(BTreeSet::len)
    }

    fn add(&mut self, wait: Wait, volume: VolumeId) {
        self.0.entry(wait).or_default().insert(volume);
    }

    fn are_final(&self) -> bool {
        !self.is_empty() && self.only_unread().is_none()
    }
}

/// The volumes that wait for a node's vote, by the word of their only other voters.
#[derive(Default)]
pub struct Awaited {
    pub waiting: BTreeSet<VolumeId>,
    /// Those whose other voter is not whole.
    pub at_risk: BTreeSet<VolumeId>,
}

impl Awaited {
    pub fn of(fleet: &Fleet, node: NodeId) -> Self {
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

pub struct Judge<'a, R> {
    links: &'a Links,
    fleet: &'a Fleet,
    records: &'a R,
    node: NodeId,
    loss: Loss<'a>,
    exempt: BTreeSet<VolumeId>,
    patience: Duration,
}

/// The other nodes, as of one look at all volumes.
pub struct Witnesses {
    /// The shards that stay, each with its disk.
    staying: BTreeMap<ShardId, DiskId>,
    /// The nodes that answer, and whose drives all work. A clone's origin may be on any.
    sound: BTreeSet<NodeId>,
    awaited: Awaited,
    /// A voter says nothing for the first seconds in which it rereads its copy.
    silent_until: Instant,
}

/// What the shards hold of one volume.
pub struct Findings {
    copy: AtStake,
    pub others: Others,
    /// The witnesses that have answered, each with whether it has a copy of any kind.
    answers: BTreeMap<ShardId, bool>,
}

impl<'a, R: Records> Judge<'a, R> {
    pub fn new(
        links: &'a Links,
        fleet: &'a Fleet,
        records: &'a R,
        node: NodeId,
        loss: Loss<'a>,
    ) -> Self {
        Self { links, fleet, records, node, loss, exempt: BTreeSet::new(), patience: SILENCE }
    }

    /// The node has no voter of these volumes.
    pub fn but_for(self, exempt: BTreeSet<VolumeId>) -> Self {
        Self { exempt, ..self }
    }

    /// How long a volume's target is given to answer.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// By what the stores have found so far. Rot may hide a loss.
    pub async fn known(&self) -> Result<Obstacles> {
        self.look(Evidence::Known).await
    }

    /// The same, and the other copies are then read, for up to `wait`. The reading goes on without
    /// the call. Nothing is read for what is refused in any case.
    pub async fn surely(&self, evidence: Evidence, wait: Duration) -> Result<Obstacles> {
        let known = self.known().await?;
        if !known.is_empty() || evidence == Evidence::Known {
            return Ok(known);
        }
        let deadline = Instant::now() + wait;
        loop {
            let obstacles = self.look(evidence).await?;
            if obstacles.only_unread().is_none() || Instant::now() >= deadline {
                return Ok(obstacles);
            }
            sleep(READING_POLL).await;
        }
    }

    async fn look(&self, evidence: Evidence) -> Result<Obstacles> {
        let mut stakes = self.records.stakes(self.node).await?;
        stakes.retain(|it| !self.exempt.contains(&it.id));
        let (witnesses, mut obstacles) = (self.witnesses().await, Obstacles::default());
        for &volume in witnesses.awaited.at_risk.difference(&self.exempt) {
            obstacles.add(Wait::Blocks, volume);
        }
        let judge = async |stake: &Stake| -> Result<_> {
            Ok(match self.verdict(stake, &witnesses, evidence).await {
                Ok(()) => None,
                Err(Wait::Unread) => Some((Wait::Unread, stake.id)),
                Err(wait) => self.records.has_data(stake.id).await?.then_some((wait, stake.id)),
            })
        };
        for some in stakes.chunks(ASKED_AT_ONCE) {
            let verdicts = try_join_all(Vec::from_iter(some.iter().map(judge))).await?;
            verdicts.into_iter().flatten().for_each(|(wait, volume)| obstacles.add(wait, volume));
            if obstacles.are_final() {
                break;
            }
        }
        // This comes last, since a salvage may just have frozen a copy.
        for volume in self.records.remnants(self.node).await? {
            obstacles.add(Wait::Remnant, volume);
        }
        Ok(obstacles)
    }

    async fn verdict(
        &self,
        stake: &Stake,
        witnesses: &Witnesses,
        evidence: Evidence,
    ) -> Result<(), Wait> {
        // The only other voter of such a volume has all that was committed, and has read its copy by itself.
        let is_awaited = witnesses.awaited.waiting.contains(&stake.id);
        let evidence = if is_awaited { Evidence::Known } else { evidence };
        let findings = self.find(stake, witnesses, evidence).await;
        let Findings { copy, others, .. } = &findings;
        if evidence != Evidence::Known && !others.are_read_enough(*copy) {
            return Err(Wait::Unread);
        }
        let costs_vote = self.loss.costs_votes();
        // A survivor counts itself whole until a read has met its failing drive, and it may have rebooted
        // since its report.
        let is_sound = |it: &ShardId| it.node == self.node || witnesses.sound.contains(&it.node);
        let is_vouched_for =
            is_awaited && others.has_sure_voter() && stake.shards.iter().all(is_sound);
        match self.loss.rule()(*copy, others) {
            Err(Wait::Vote) if is_awaited || !costs_vote => {}
            Err(Wait::Unknown) if is_vouched_for => {}
            data => data?,
        }
        if matches!(self.loss, Loss::Node)
            && !is_awaited
            && self.may_hide_rot(stake, others, witnesses).await
        {
            return Err(Wait::Blocks);
        }
        match costs_vote && !self.keeps_a_quorum(stake.id, &findings, witnesses).await {
            true => Err(Wait::Quorum),
            false => Ok(()),
        }
    }

    /// Whether the volume would go on from one copy, which has not been read through and found whole.
    async fn may_hide_rot(&self, stake: &Stake, others: &Others, witnesses: &Witnesses) -> bool {
        let is_down = |it: &ShardId| it.node == self.node && !self.fleet.is_up(*it);
        if !others.has_heir_for(self.node) || !stake.shards.iter().any(is_down) {
            return false;
        }
        loop {
            let Awaited { waiting, at_risk } = Awaited::of(self.fleet, self.node);
            if waiting.contains(&stake.id) || Instant::now() >= witnesses.silent_until {
                return !waiting.contains(&stake.id) || at_risk.contains(&stake.id);
            }
            sleep(REPORT_INTERVAL / 2).await;
        }
    }

    /// Only members that answer count. A silent one may be back with a blank drive, or after a reboot.
    async fn keeps_a_quorum(
        &self,
        volume: VolumeId,
        Findings { others, answers, .. }: &Findings,
        witnesses: &Witnesses,
    ) -> bool {
        // A voter that has rebooted needs an answer from each other one, which a revoked node never gives.
        if matches!(self.loss, Loss::Node) && others.has_voter_in_doubt() {
            return false;
        }
        if others.have_all_voters_but(self.node) {
            return true;
        }
        let Some(log) = self.latest_log(volume, others).await else { return false };
        others.keep_a_quorum(&log, |member: &Member| {
            witnesses.staying.get(&member.shard) == Some(&member.disk)
                // Any member can set up a founder that has missed the creation.
                && answers.get(&member.shard) == Some(&false)
                && log.state.founding_run(member.id).is_some()
        })
    }

    async fn latest_log(&self, volume: VolumeId, others: &Others) -> Option<LoggedCopy> {
        let (shard, id) = others.latest_member()?;
        let question = Command::Inventory { after: VolumeId(volume.0.saturating_sub(1)) };
        let answer = self.links.command_if_alive(Party::Shard(shard), question).await;
        let Done::Inventory { copies, .. } = answer?.ok()? else { return None };
        copies.into_iter().find(|it| (it.volume, it.id) == (volume, id))
    }

    pub async fn witnesses(&self) -> Witnesses {
        let mut staying = self.records.shards_in_use();
        staying.retain(|it, _| it.node != self.node || matches!(self.loss, Loss::FormerDrive));
        let nodes = BTreeSet::from_iter(staying.keys().map(|it| it.node));
        let if_sound = async |node: NodeId| do_all_work(self.links, node).await.then_some(node);
        let sound = join_all(Vec::from_iter(nodes.into_iter().map(if_sound))).await;
        let awaited = match self.loss {
            Loss::Node | Loss::DrivesAndVotes(_) => Awaited::of(self.fleet, self.node),
            Loss::Drives(_) | Loss::FormerDrive => Awaited::default(),
        };
        let silent_until = Instant::now() + 3 * REPORT_INTERVAL;
        Witnesses { staying, sound: sound.into_iter().flatten().collect(), awaited, silent_until }
    }

    /// The node's copy of a volume, and what the sound nodes have in its place.
    pub async fn find(&self, stake: &Stake, witnesses: &Witnesses, evidence: Evidence) -> Findings {
        let held = self.loss.write_off().and_then(|it| it.held.as_deref());
        let on_node = stake.shards.iter().filter(|shard| shard.node == self.node);
        let own: Vec<_> = on_node.map(|&shard| self.links.copies_on(shard, stake.id)).collect();
        let own: Option<Vec<_>> = join_all(own).await.into_iter().collect();
        let copy = AtStake::new(self.node, stake.id, own.map(|it| it.concat()).as_deref(), held);

        let (mut others, mut answers) = (Others::default(), BTreeMap::new());
        let mut next = Some((stake.id, stake.shards.clone()));
        while let Some((volume, shards)) = next {
            let mut found = Vec::new();
            for shard in shards.into_iter().filter(|it| witnesses.sound.contains(&it.node)) {
                if let Some(copies) = self.links.copies_by(evidence, shard, volume).await {
                    answers.extend((volume == stake.id).then_some((shard, !copies.is_empty())));
                    found.extend(copies.into_iter().map(|copy| (shard, copy)));
                }
            }
            next = others.add(found);
            // A clone that has no target can't hear that its source has moved.
            if let Some((source, shards)) = &mut next {
                shards.extend(self.records.shards_of(*source).await);
            }
        }
        if self.loss.rule()(copy, &others) == Err(Wait::Unknown)
            && let Ok(Some(state)) = timeout(self.patience, self.records.served(stake.id)).await
        {
            others.add_served(&state);
        }
        Findings { copy, others, answers }
    }
}
