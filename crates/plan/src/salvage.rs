//! Which copy a volume is salvaged from, what that loses, and which copies are of no more use.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use baton_proto::planted::Bug;
use baton_proto::{Description, Generation, NodeId, Placement, ReplicaId, Salvage, ShardId};
use baton_proto::{State, VolumeCopy, VolumeId, VolumeLabel};

/// A copy, and the shard that holds it.
pub type Found = (ShardId, VolumeCopy);

/// The copies that an operator means. What is left out may be any.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filter {
    pub node: Option<NodeId>,
    pub copy: Option<ReplicaId>,
}

impl Filter {
    pub fn admits(&self, shard: ShardId, copy: ReplicaId) -> bool {
        self.node.is_none_or(|node| node == shard.node) && self.copy.is_none_or(|id| id == copy)
    }

    fn is_open(&self) -> bool {
        self.node.is_none() && self.copy.is_none()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The volume is served, and no copy that is set aside was named.
    HasMajority,
    NoCopy,
    PartBuilt,
}

/// A salvage, and what it would lose besides the writes that only lost replicas had.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub from: Found,
    /// The copies with entries that this one lacks, the latest first.
    pub ahead: Vec<Found>,
    /// The best copy of all, if the filter ruled it out.
    pub better: Option<Found>,
    /// The highest count of salvages, and the highest generation, that any copy has seen.
    salvages: u16,
    highest: Generation,
}

/// Picks the best copy that the filter admits. `served` is the volume's state if it has a target.
/// `None` means that this very salvage has been carried out already.
pub fn choose(
    copies: &[Found],
    filter: Filter,
    served: Option<&State>,
) -> Result<Option<Plan>, Refusal> {
    // A repeat must not go back to the replica that the first call set aside.
    if let Some(state) = served
        && state.salvaged_from.as_ref().is_some_and(|it| filter.admits(it.shard, it.copy))
        && (!filter.is_open() || state.members.iter().filter(|it| it.is_voter()).count() == 1)
    {
        return Ok(None);
    }
    let usable = || {
        copies.iter().filter(|(_, copy)| served.is_none() || copy.is_remnant && !filter.is_open())
    };
    let admitted = usable().filter(|(shard, copy)| filter.admits(*shard, copy.id));
    let Some(from) = admitted.max_by_key(|(shard, copy)| (rank(copy), *shard)) else {
        return Err(if served.is_some() { Refusal::HasMajority } else { Refusal::NoCopy });
    };
    let better = usable().filter(|(_, copy)| rank(copy) > rank(&from.1));
    let mut ahead: Vec<_> = copies.iter().filter(|it| it.1.last > from.1.last).cloned().collect();
    ahead.sort_by_key(|(shard, copy)| (Reverse(copy.last), *shard));
    Ok(Some(Plan {
        from: from.clone(),
        ahead,
        better: better.max_by_key(|(shard, copy)| (rank(copy), *shard)).cloned(),
        salvages: copies.iter().map(|(_, copy)| copy.id.salvages()).fold(0, Ord::max),
        highest: copies.iter().map(|(_, copy)| copy.highest).fold(Generation(0), Ord::max),
    }))
}

/// A whole copy is a disk as it once was, so the oldest of them beats any that is part-built. Of
/// those, the one that lacks least is best. What an origin has may still come from there, so among
/// copies that lack only that, the latest is best.
fn rank(copy: &VolumeCopy) -> impl Ord + use<> {
    let torn = copy.ahead_extents + if copy.has_gaps { copy.flawed_extents.max(1) } else { 0 };
    let lacks = (copy.flawed_extents + copy.unfilled_extents, copy.is_verifying);
    let unbuilt = (torn, copy.is_part_built());
    (Reverse(unbuilt), copy.id.salvages(), copy.last, Reverse(lacks), copy.was_voter)
}

impl Plan {
    /// The order for the copy's shard. The other arguments are what the catalog knows.
    pub fn order(
        &self,
        accept_part_built: bool,
        salvages: u16,
        size_blocks: u64,
        placement: &Placement,
    ) -> Result<Salvage, Refusal> {
        let (_, copy) = &self.from;
        if copy.is_part_built() && !accept_part_built && !Bug::SalvageTakesPartBuilt.is_planted() {
            return Err(Refusal::PartBuilt);
        }
        Ok(Salvage {
            copy: copy.id,
            count: salvages.max(self.salvages).saturating_add(1),
            size_blocks,
            placement: placement.clone(),
            highest: self.highest,
            pins: Vec::new(),
            snapshots: Vec::new(),
        })
    }
}

/// Whether a copy that is set aside may go without an operator's word. It must have nothing that
/// the salvaged copy lacked, and the volume must have three readable copies of all that.
pub fn is_redundant(copy: &VolumeCopy, volume: &Description) -> bool {
    let is_inherited = volume.state.salvaged_from.as_ref().is_some_and(|ancestor| {
        let mut ends = ancestor.epoch_ends.iter();
        ancestor.copy.salvages() == copy.id.salvages()
            && ends.any(|end| end.epoch == copy.last.epoch && end.index >= copy.last.index)
    });
    let is_safe = volume.is_whole() && volume.unreadable_extents == 0;
    copy.is_remnant && copy.is_whole() && is_inherited && is_safe
}

/// Finds, from the nodes' copies alone, the volumes that have given up their names. Such a volume's
/// own log says so only if it has had a majority since. Its remnant and its successor say so at once.
#[derive(Default)]
pub struct Replaced(BTreeMap<VolumeId, Option<VolumeLabel>>);

impl Replaced {
    /// Takes in any replica or remnant.
    pub fn note(&mut self, id: VolumeId, state: &State) {
        let label = &state.labels.volume;
        label.lineage.0.replaces.iter().for_each(|&old| _ = self.0.entry(old).or_default());
        if label.lineage.0.former_name.is_some() {
            let known = self.0.entry(id).or_default();
            known.take_if(|it| it.version < label.version);
            known.get_or_insert_with(|| label.clone());
        }
    }

    /// Renames the volume if it is one of them, after all copies have been noted.
    pub fn relabel(&self, id: VolumeId, label: &mut VolumeLabel) {
        match self.0.get(&id) {
            Some(Some(new)) => {
                (label.name, label.lineage) = (new.name.clone(), new.lineage.clone())
            }
            Some(None) => label.give_up_name(id),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_proto::{Ancestor, Condition, DiskId, Epoch, RackId, Stamp};

    use super::*;

    fn shard(node: u64, index: u16) -> ShardId {
        ShardId { node: NodeId(node), index }
    }

    fn stamp(epoch: u64, index: u64) -> Stamp {
        Stamp { epoch: Epoch(epoch), index }
    }

    fn whole(id: u64, last: Stamp) -> VolumeCopy {
        VolumeCopy { id: ReplicaId(id), last, ..VolumeCopy::default() }
    }

    fn part_built(id: u64, last: Stamp, flawed_extents: u64) -> VolumeCopy {
        VolumeCopy { has_gaps: true, flawed_extents, ..whole(id, last) }
    }

    fn set_aside(id: u64, last: Stamp) -> VolumeCopy {
        VolumeCopy { is_remnant: true, ..whole(id, last) }
    }

    fn on(node: u64) -> Filter {
        Filter { node: Some(NodeId(node)), copy: None }
    }

    /// A volume that has healed since it was salvaged from node 1.
    fn healed() -> Description {
        let mut state = State::new(1, [1, 2, 3].map(|n| (shard(n, 0), RackId(n), DiskId(n))));
        let epoch_ends = vec![stamp(1, 10), stamp(3, 20)];
        state.salvaged_from =
            Some(Box::new(Ancestor { shard: shard(1, 0), copy: ReplicaId(1), epoch_ends }));
        let replicas = state.members.iter().map(|member| (*member, Condition::Current)).collect();
        Description {
            state,
            replicas,
            used_bytes: 0,
            unreadable_extents: 0,
            is_reshaped: true,
            are_copies_whole: true,
            is_fill_stalled: false,
            footprint_bytes: Default::default(),
        }
    }

    #[test]
    fn a_whole_copy_beats_a_later_part_built_one_and_the_plan_says_what_is_left_behind() {
        let copies = [
            (shard(1, 0), whole(1, stamp(1, 5))),
            (shard(1, 1), part_built(4, stamp(1, 9), 1)),
            (shard(2, 0), whole(2, stamp(1, 7))),
        ];
        let plan = choose(&copies, on(1), None).unwrap().unwrap();
        assert_eq!((&plan.from, &plan.ahead[..]), (&copies[0], &copies[1..]));
        assert_eq!(plan.better.as_ref(), Some(&copies[2]));
        let plan = choose(&copies, Filter::default(), None).unwrap().unwrap();
        assert_eq!((&plan.from, plan.better), (&copies[2], None));
        assert_eq!(choose(&copies, on(3), None), Err(Refusal::NoCopy));
    }

    #[test]
    fn a_part_built_copy_is_ordered_only_with_its_flag_and_past_every_history_in_sight() {
        let copies = [
            (shard(1, 0), part_built(4, stamp(1, 9), 200)),
            (shard(2, 0), part_built(5 << 32, stamp(1, 8), 300)),
        ];
        let plan = choose(&copies, Filter::default(), None).unwrap().unwrap();
        let order = |flag| plan.order(flag, 0, 1, &healed().state.placement);
        assert_eq!(order(false), Err(Refusal::PartBuilt));
        assert_eq!(order(true).map(|it| (it.copy, it.count)), Ok((ReplicaId(4), 6)));
    }

    #[test]
    fn a_copy_that_is_unfilled_or_ahead_of_its_log_ranks_below_a_whole_one_and_needs_the_flag() {
        let later = whole(2, stamp(1, 9));
        for copy in [
            VolumeCopy { unfilled_extents: 1, ..later.clone() },
            VolumeCopy { ahead_extents: 1, ..later },
        ] {
            let copies = [(shard(1, 0), whole(1, stamp(1, 5))), (shard(2, 0), copy)];
            let plan = |filter| choose(&copies, filter, None).unwrap().unwrap();
            assert_eq!(plan(Filter::default()).from, copies[0]);
            let order = plan(on(2)).order(false, 0, 1, &healed().state.placement);
            assert_eq!(order, Err(Refusal::PartBuilt));
        }
    }

    #[test]
    fn a_served_volume_goes_back_only_to_a_copy_that_is_named_and_a_repeat_does_nothing() {
        let copies = [
            (shard(1, 0), set_aside(7, stamp(1, 5))),
            (shard(2, 0), set_aside(2, stamp(1, 7))),
            (shard(2, 0), whole(8, stamp(9, 9))),
            (shard(3, 0), whole(9, stamp(9, 9))),
        ];
        let state = healed().state;
        let from = |filter| Ok(choose(&copies, filter, Some(&state))?.map(|it| it.from.1.id.0));
        assert_eq!(from(on(2)), Ok(Some(2)));
        assert_eq!(from(on(1)), Ok(None));
        assert_eq!(from(Filter { copy: Some(ReplicaId(7)), ..on(1) }), Ok(Some(7)));
        assert_eq!(from(on(3)), Err(Refusal::HasMajority));
        assert_eq!(from(Filter::default()), Err(Refusal::HasMajority));
    }

    #[test]
    fn a_copy_is_redundant_only_if_the_healed_volume_surely_has_all_of_it() {
        let copy = set_aside(2, stamp(1, 10));
        assert!(is_redundant(&copy, &healed()));
        for last in [stamp(1, 11), stamp(2, 11), stamp(3, 21), stamp(4, 15)] {
            assert!(!is_redundant(&set_aside(2, last), &healed()), "{last:?}");
        }
        assert!(!is_redundant(&VolumeCopy { ahead_extents: 1, ..copy.clone() }, &healed()));
        assert!(!is_redundant(&copy, &Description { unreadable_extents: 1, ..healed() }));
        assert!(!is_redundant(&copy, &Description { are_copies_whole: false, ..healed() }));
        let mut healing = healed();
        healing.replicas[2].1 = Condition::CatchingUp;
        assert!(!is_redundant(&copy, &healing));
    }
}
