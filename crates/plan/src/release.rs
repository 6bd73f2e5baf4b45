//! The one rule for letting a copy go: [`may_release`].
//!
//! A copy may go if another has every entry that it may have helped to commit, and can get every block
//! without it. The others are asked after the request was made, and only on nodes whose drives all work.
//! So of nodes that want to give up copies at once, none passes for another's stand-in, and the last one
//! with the data keeps it.
//!
//! A vote may go if the members that are left can still make a quorum: [`Others::keep_a_quorum`].

use std::collections::BTreeSet;

use baton_proto::admin::{Command, HeldReplica, LoggedCopy};
use baton_proto::limits::REPLICAS;
use baton_proto::peer::Want;
use baton_proto::{
    Index, Member, NodeId, Origin, ReplicaId, ShardId, Stamp, State, Version, VolumeCopy, VolumeId,
    may_regain_quorum,
};

use crate::salvage::Found;

/// How far another copy must have come to hold all that the released one may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bar {
    salvages: u16,
    entry: Stamp,
}

/// The copy that is to go.
#[derive(Clone, Copy, Debug)]
pub struct AtStake {
    node: NodeId,
    /// The end of its log, if its node runs and has described it.
    described: Option<Bar>,
    /// The last entry that its node may lose, if that has listed its copies or described them.
    listed: Option<Bar>,
    /// The member that its node runs, if that has described it.
    member: Option<ReplicaId>,
}

/// All that is known of a volume's other copies.
#[derive(Debug, Default)]
pub struct Others {
    /// The volume's own, then those of the volume that it fills from, and so on.
    lineage: Vec<Vec<Found>>,
    /// What its target has applied, which is all that has been acknowledged.
    served: Option<Bar>,
}

/// What the other copies' word rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// What their stores have found so far. They may have rotted since.
    Known,
    /// Each is read through, once for each cause. Until then it is not whole.
    Read { cause: u64 },
}

impl Evidence {
    /// The best that a cluster of this version can give.
    pub fn best(version: Version, cause: u64) -> Self {
        if version >= Version::REREADS { Self::Read { cause } } else { Self::Known }
    }

    /// Its answer is the shard's copies of the volume.
    pub fn question(self, volume: VolumeId) -> Command {
        match self {
            Self::Known => Command::Copies { volume },
            Self::Read { cause } => Command::Reread { volume, cause },
        }
    }
}

/// Why a copy must stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    /// Nothing shows how far it has come. A target could tell.
    Unknown,
    /// It may have the only copy of a write.
    Writes,
    /// The others have its entries, and lack some of its blocks.
    Blocks,
    /// It is one of only two voters. Its loss would stop the volume until an operator expelled it, and
    /// its node may yet start with all of its drives.
    Vote,
    /// The members that are left could make no quorum, so only a salvage would go on from them.
    Quorum,
    /// It is a remnant, for which no other copy stands in.
    Remnant,
    /// The others are still being read, in case they have rotted.
    Unread,
}

pub fn may_release(copy: AtStake, others: &Others) -> Result<(), Wait> {
    // A repair or a fill may yet meet rot, so any that can run is waited for.
    let is_stalled = others.lineage.iter().any(|found| members(found).any(|it| it.is_in_doubt));
    stands_in(copy, others, is_stalled)?;
    let found = others.found();
    let partners = latest(found).and_then(|it| partners(copy.node, it, found));
    let is_one_of_two = partners.is_some_and(|it| it.len() < REPLICAS - 1);
    if is_one_of_two && copy.described.is_none() { Err(Wait::Vote) } else { Ok(()) }
}

/// As [`may_release`], for an operator who gives up the whole node. A repair or a fill that needs only
/// other copies is not waited for.
///
/// That gives up a disk which is out of its bay, too. So a node that lacks one of its voters is no
/// better a witness than one that is down.
pub fn is_replaceable(copy: AtStake, others: &Others) -> Result<(), Wait> {
    let detail = latest(others.found()).and_then(|it| it.detail.0.as_ref());
    let mut voters = detail.iter().flat_map(|it| &it.voters).filter(|it| it.1 == copy.node);
    let has_its_voters = copy.member.is_some_and(|member| voters.all(|it| it.0 == member));
    let silent = AtStake { described: None, listed: None, ..copy };
    stands_in(if has_its_voters { copy } else { silent }, others, true)
}

fn stands_in(copy: AtStake, others: &Others, may_be_unfinished: bool) -> Result<(), Wait> {
    let found = others.found();
    // Each of these is at or past every write that was acknowledged with its help.
    let bars = [copy.described, others.served, bar_of_partners(copy, found)];
    let bar = bars.into_iter().flatten().min().ok_or(Wait::Unknown)?;
    let far_enough = || replicas(found).filter(|it| Bar::of_copy(it) >= bar);
    if far_enough()
        .any(|it| it.is_whole() || (may_be_unfinished && can_become_whole(it, &others.lineage)))
    {
        return Ok(());
    }
    Err(if far_enough().next().is_some() { Wait::Blocks } else { Wait::Writes })
}

impl Bar {
    fn of_copy(copy: &VolumeCopy) -> Self {
        Self { salvages: copy.id.salvages(), entry: copy.last }
    }
}

impl AtStake {
    /// `own` are the node's copies of the volume if it runs, and `held` is its list if it can't start.
    pub fn new(
        node: NodeId,
        volume: VolumeId,
        own: Option<&[VolumeCopy]>,
        held: Option<&[HeldReplica]>,
    ) -> Self {
        let described =
            own.into_iter().flatten().filter(|it| !it.is_remnant).map(Bar::of_copy).max();
        let listed = held.into_iter().flatten().filter(|it| it.volume == volume);
        let listed = listed.map(|it| Bar { salvages: it.salvages, entry: it.at_stake }).max();
        let is_known = own.is_some() || held.is_some();
        Self {
            node,
            described,
            listed: is_known.then(|| described.max(listed).unwrap_or_default()),
            member: own.into_iter().flatten().filter(|it| it.is_member).map(|it| it.id).min(),
        }
    }
}

impl Others {
    /// Takes in the volume's copies, and then those of each volume that this returns, with the shards to
    /// ask. Only a stalled volume's origin matters, but it may be the origin that is stalled.
    pub fn add(&mut self, found: Vec<Found>) -> Option<(VolumeId, BTreeSet<ShardId>)> {
        let unfilled = replicas(&found).filter(|it| it.unfilled_extents > 0);
        let source = unfilled.filter_map(origin).find_map(|it| it.source.clone());
        self.lineage.push(found);
        source.map(|(volume, placement)| (volume, placement.shards.into()))
    }

    /// Whether the volume has three voters, and those on other nodes all run. Then
    /// [`keep_a_quorum`](Self::keep_a_quorum) holds, and no log need be fetched for it.
    pub fn have_all_voters_but(&self, node: NodeId) -> bool {
        let found = self.found();
        let is_settled =
            |it: &VolumeCopy| it.detail.0.as_ref().is_some_and(|it| it.voters_as_of == 0);
        let runs = |id: &ReplicaId| members(found).any(|it| it.id == *id);
        members(found).all(is_settled)
            && latest(found).is_some_and(|latest| {
                let partners = partners(node, latest, found).unwrap_or_default();
                latest.voters.len() == REPLICAS
                    && partners.len() >= REPLICAS - 1
                    && partners.iter().all(runs)
            })
    }

    /// The member that has applied most, and so knows best who votes.
    pub fn latest_member(&self) -> Option<(ShardId, ReplicaId)> {
        let latest = latest(self.found())?;
        self.found().iter().find(|(_, it)| it == latest).map(|(shard, it)| (*shard, it.id))
    }

    /// Whether these members, and those that `may_return`, could commit an entry. A learner or a demoted
    /// member counts only if it could inherit a vote. `log` is the latest member's. A change of members
    /// at its end may be committed or not, so both sides must do.
    pub fn keep_a_quorum(&self, log: &LoggedCopy, may_return: impl Fn(&Member) -> bool) -> bool {
        let is_left = |member: &Member| {
            members(self.found()).any(|it| it.id == member.id) || may_return(member)
        };
        [&log.applied_members, &log.state.members]
            .into_iter()
            .all(|members| may_regain_quorum(members, &log.state.placement, is_left))
    }

    pub fn add_served(&mut self, state: &State) {
        self.served = Some(Bar { salvages: state.salvages(), entry: state.applied });
    }

    /// Whether a voter has yet to make good what it may have forgotten in a reboot.
    pub fn has_voter_in_doubt(&self) -> bool {
        let voters = latest(self.found()).map_or(&[][..], |it| &it.voters);
        members(self.found()).any(|it| voters.contains(&it.id) && it.is_in_doubt)
    }

    /// Whether a voter runs, and is sure to have forgotten nothing.
    pub fn has_sure_voter(&self) -> bool {
        let voters = latest(self.found()).map_or(&[][..], |it| &it.voters);
        members(self.found()).any(|it| voters.contains(&it.id) && !it.is_in_doubt)
    }

    /// The latest member's shard, if that one is a whole voter, and sure to have forgotten nothing. With
    /// it come the voters that its log names.
    pub fn sure_voter(&self) -> Option<(ShardId, &[(ReplicaId, NodeId)])> {
        let is_sure =
            |it: &&VolumeCopy| it.is_whole() && !it.is_in_doubt && it.voters.contains(&it.id);
        let latest = latest(self.found()).filter(is_sure)?;
        let (shard, _) = self.found().iter().find(|(_, it)| it == latest)?;
        Some((*shard, &latest.detail.0.as_ref()?.voters))
    }

    /// Whether the node has one of only two voters, and a member in reach would inherit its vote.
    pub fn has_heir_for(&self, node: NodeId) -> bool {
        self.sure_voter().is_some_and(|(_, voters)| {
            voters.len() == 2
                && voters.iter().any(|(_, on)| *on == node)
                && members(self.found()).any(|it| voters.iter().all(|(id, _)| *id != it.id))
        })
    }

    /// Given answers to [`Evidence::Read`]: whether `copy` can be judged without rot that nobody has found.
    /// Copies that were read stand in for it, or all were read.
    pub fn are_read_enough(&self, copy: AtStake) -> bool {
        is_replaceable(copy, self).is_ok()
            || self.lineage.iter().all(|found| replicas(found).all(|it| !it.is_verifying))
    }

    fn found(&self) -> &[Found] {
        self.lineage.first().map_or(&[], Vec::as_slice)
    }
}

/// Every quorum has a voter on another node. So those have every acknowledged write between them, unless
/// one may have forgotten some in a reboot. Then the copy's own word is needed too.
fn bar_of_partners(copy: AtStake, found: &[Found]) -> Option<Bar> {
    let latest = latest(found)?;
    let partners = partners(copy.node, latest, found)?;
    let partners = partners.into_iter().map(|id| members(found).find(|it| it.id == id));
    let partners: Vec<_> = partners.collect::<Option<_>>()?;
    // The volume must be able to go on, whatever becomes of the copy. A demoted member will do for that.
    let nodes = BTreeSet::from_iter(found.iter().filter(|it| it.1.is_member).map(|it| it.0.node));
    let longest =
        partners.iter().copied().map(Bar::of_copy).max().filter(|_| nodes.len() >= REPLICAS - 1)?;
    match partners.iter().any(|it| it.is_in_doubt) {
        true => copy.listed.map(|listed| listed.max(longest)),
        false => Some(longest),
    }
}

fn latest(found: &[Found]) -> Option<&VolumeCopy> {
    members(found).max_by_key(|it| (it.id.salvages(), it.applied))
}

/// The voters on other nodes, and those that a change under way would add.
fn partners(node: NodeId, latest: &VolumeCopy, found: &[Found]) -> Option<BTreeSet<ReplicaId>> {
    let mut voters = latest.detail.0.as_ref()?.voters.clone();
    for detail in members(found).filter_map(|it| it.detail.0.as_ref()) {
        voters.extend(detail.voters.iter().filter(|_| detail.voters_as_of > latest.applied));
    }
    Some(voters.into_iter().filter(|&(_, on)| on != node).map(|(id, _)| id).collect())
}

/// Whether repair from one other member, and a fill from the origin, would leave it lacking nothing.
fn can_become_whole(copy: &VolumeCopy, lineage: &[Vec<Found>]) -> bool {
    let Some((found, sources)) = lineage.split_first() else { return false };
    let can_fill = |it: &VolumeCopy| {
        let is_ours = |its: &&Origin| origin(copy).is_some_and(|ours| ours.version == its.version);
        it.unfilled_extents == 0
            || origin(it).filter(is_ours).is_some_and(|it| is_kept(it, sources))
    };
    let is_usable =
        |it: &VolumeCopy| it.is_member && !it.is_verifying && it.ahead_extents == 0 && can_fill(it);
    is_usable(copy)
        && (copy.incomplete_extents == 0
            || members(found).any(|it| is_usable(it) && can_mend(it, copy)))
}

/// A reverted volume's origin is among its own layers.
fn is_kept(origin: &Origin, lineage: &[Vec<Found>]) -> bool {
    let Some((_, placement)) = &origin.source else { return true };
    let Some(found) = lineage.first() else { return false };
    if let Some(shard) = placement.remnant() {
        let remnants = found.iter().filter(|(on, it)| *on == shard && it.is_remnant);
        return remnants.map(|(_, it)| it.is_whole()).min() == Some(true);
    }
    // After a power cut, no member may know that the snapshot's entry is committed.
    let longest =
        members(found).map(|it| it.last).max().filter(|_| members(found).count() >= REPLICAS - 1);
    let has_snapshot = |it: &VolumeCopy| {
        it.applied >= origin.index || (Some(it.last) == longest && it.last.index >= origin.index)
    };
    members(found).any(|it| has_snapshot(it) && can_become_whole(it, lineage))
}

/// Whether `source` has all that the missing blocks of `copy` stand for.
fn can_mend(source: &VolumeCopy, copy: &VolumeCopy) -> bool {
    let needed = copy.gaps_end.map_or(copy.last.index, |end| end.saturating_sub(1));
    let are_missing_blocks_apart =
        missing_blocks(source).zip(missing_blocks(copy)).is_some_and(|(theirs, ours)| {
            !ours.iter().any(|ours| theirs.iter().any(|theirs| may_overlap(ours, theirs)))
        });
    source.id.salvages() == copy.id.salvages()
        && needed <= agreed_up_to(source, copy)
        && (source.incomplete_extents == 0 || are_missing_blocks_apart)
}

/// A gap may stand for any block, and a damaged block may be of any version.
fn may_overlap(a: &Want, b: &Want) -> bool {
    let hides = |a: &Want, b: &Want| !a.gaps.is_empty() && !b.damaged.is_empty();
    a.extent == b.extent
        && (hides(a, b)
            || hides(b, a)
            || a.damaged.iter().any(|block| b.damaged.contains(block))
            || a.gaps.iter().any(|x| b.gaps.iter().any(|y| x.start < y.end && y.start < x.end)))
}

/// The last entry of `source` that is committed, or is in the other's log too. Two logs with an entry of
/// the same index and epoch are the same up to there.
fn agreed_up_to(source: &VolumeCopy, copy: &VolumeCopy) -> Index {
    let ends =
        |it: &VolumeCopy| it.detail.0.as_ref().map_or(vec![it.last], |it| it.epoch_ends.clone());
    let (theirs, ours) = (ends(source), ends(copy));
    let shared = theirs
        .iter()
        .filter_map(|end| Some(ours.iter().find(|it| it.epoch == end.epoch)?.index.min(end.index)));
    shared.fold(source.applied, Index::max)
}

fn replicas(found: &[Found]) -> impl Iterator<Item = &VolumeCopy> {
    found.iter().map(|(_, copy)| copy).filter(|it| !it.is_remnant)
}

fn members(found: &[Found]) -> impl Iterator<Item = &VolumeCopy> {
    replicas(found).filter(|it| it.is_member)
}

fn origin(copy: &VolumeCopy) -> Option<&Origin> {
    copy.detail.0.as_ref()?.origin.as_ref()
}

fn missing_blocks(copy: &VolumeCopy) -> Option<&[Want]> {
    copy.detail.0.as_ref()?.missing_blocks.as_deref()
}

#[cfg(test)]
mod tests;
