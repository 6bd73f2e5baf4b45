//! Which copy a volume is salvaged from, where the new volume goes, and which volumes have given up
//! their names.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use baton_proto::limits::REPLICAS;
use baton_proto::planted::Bug;
use baton_proto::{CopyId, NodeId, Placement, RackId, ReplicaId, ShardId};
use baton_proto::{State, VolumeCopy, VolumeId, VolumeLabel};

use crate::placement::{NoPlace, Placer};

/// A copy, and the shard that holds it.
pub type Found = (ShardId, VolumeCopy);

/// The copies that an operator means. What is left out may be any.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Filter {
    pub volume: Option<VolumeId>,
    pub node: Option<NodeId>,
    pub copy: Option<ReplicaId>,
}

impl Filter {
    pub fn admits(&self, CopyId { volume, shard, copy }: CopyId) -> bool {
        self.volume.is_none_or(|id| id == volume)
            && self.node.is_none_or(|node| node == shard.node)
            && self.copy.is_none_or(|id| id == copy)
    }

    pub fn is_open(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The volume is served, and no other copy than its replicas was named.
    HasMajority,
    NoCopy,
    PartBuilt,
}

/// A salvage, and what the new volume would lack besides the writes that only absent replicas have.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The volume that these are copies of.
    pub volume: VolumeId,
    pub from: Found,
    /// The copies with entries that this one lacks, the latest first.
    pub ahead: Vec<Found>,
    /// The best copy of all, if the filter ruled it out.
    pub better: Option<Found>,
}

/// Picks the best copy that the filter admits. `lineage` has the copies of the volume itself, and then
/// those of each volume that it has replaced, the latest first.
pub fn choose(
    lineage: &[(VolumeId, Vec<Found>)],
    filter: Filter,
    is_served: bool,
) -> Result<Plan, Refusal> {
    let plan = |&(volume, ref copies): &(VolumeId, Vec<Found>)| {
        let is_at_work = is_served && volume == lineage[0].0;
        let usable = || copies.iter().filter(|(_, copy)| copy.is_remnant || !is_at_work);
        let order = |(shard, copy): &&Found| (rank(copy), *shard);
        let is_admitted =
            |it: &&Found| filter.admits(CopyId { volume, shard: it.0, copy: it.1.id });
        let from = usable().filter(is_admitted).max_by_key(order)?;
        let better = usable().filter(|(_, copy)| rank(copy) > rank(&from.1)).max_by_key(order);
        let mut ahead: Vec<_> =
            copies.iter().filter(|it| it.1.last > from.1.last).cloned().collect();
        ahead.sort_by_key(|(shard, copy)| (Reverse(copy.last), *shard));
        Some(Plan { volume, from: from.clone(), ahead, better: better.cloned() })
    };
    match is_served {
        true => {
            lineage.iter().find_map(plan).filter(|_| !filter.is_open()).ok_or(Refusal::HasMajority)
        }
        false => lineage.iter().find_map(plan).ok_or(Refusal::NoCopy),
    }
}

/// A whole copy is a disk as it once was, so the oldest of them beats any that is part-built. Of
/// those, the one that lacks least is best. What an origin has may still come from there, so among
/// copies that lack only that, the latest is best.
pub fn rank(copy: &VolumeCopy) -> impl Ord + use<> {
    let torn = copy.ahead_extents + if copy.has_gaps { copy.incomplete_extents.max(1) } else { 0 };
    let lacks = (copy.incomplete_extents + copy.unfilled_extents, copy.is_verifying);
    (Reverse((torn, copy.is_part_built())), copy.last, Reverse(lacks), copy.was_voter)
}

impl Plan {
    /// The copy to freeze.
    pub fn accept(&self, part_built: bool) -> Result<CopyId, Refusal> {
        let (shard, copy) = &self.from;
        if copy.is_part_built() && !part_built && !Bug::SalvageTakesPartBuilt.is_planted() {
            return Err(Refusal::PartBuilt);
        }
        Ok(CopyId { volume: self.volume, shard: *shard, copy: copy.id })
    }
}

/// A salvaged volume is placed like any other if it can be. Failing that, two nodes with room will do.
/// The third replica then waits where the old volume had one, on a node that is full or gone.
pub fn place(
    placer: &mut Placer,
    old: &Placement,
    full: &[NodeId],
    rack_of: impl Fn(ShardId) -> RackId,
) -> Result<[ShardId; REPLICAS], NoPlace> {
    let has_room = |shard: ShardId| !full.contains(&shard.node);
    placer.place_avoiding(full).or_else(|why_not| {
        let first = placer.replacement(&[], has_room).ok_or(why_not)?;
        let second = placer.replacement(&[first], has_room).ok_or(why_not)?;
        let taken = [first, second];
        let others = old.shards.into_iter().zip(old.racks);
        let others = others.filter(|(shard, _)| taken.iter().all(|it| it.node != shard.node));
        let third = others.min_by_key(|(_, rack)| taken.map(&rack_of).contains(rack));
        Ok([first, second, third.expect("the old volume was on three nodes").0])
    })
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
    use baton_proto::{DiskId, Epoch, Stamp};

    use super::*;
    use crate::placement::{Load, Site};

    const OLD: VolumeId = VolumeId(7);
    const NEW: VolumeId = VolumeId(9);

    fn shard(node: u64, index: u16) -> ShardId {
        ShardId { node: NodeId(node), index }
    }

    fn whole(id: u64, index: u64) -> VolumeCopy {
        let last = Stamp { epoch: Epoch(1), index };
        VolumeCopy { id: ReplicaId(id), last, ..VolumeCopy::default() }
    }

    fn part_built(id: u64, index: u64, incomplete_extents: u64) -> VolumeCopy {
        VolumeCopy { has_gaps: true, incomplete_extents, ..whole(id, index) }
    }

    fn on(node: u64) -> Filter {
        Filter { node: Some(NodeId(node)), ..Filter::default() }
    }

    fn unserved(copies: &[Found], filter: Filter) -> Result<Plan, Refusal> {
        choose(&[(OLD, copies.to_vec())], filter, false)
    }

    fn state() -> State {
        let mut state = State::new(1, [1, 2, 3].map(|n| (shard(n, 0), RackId(n), DiskId(n))));
        state.labels.volume.name = "db".into();
        state
    }

    #[test]
    fn a_whole_copy_beats_a_later_part_built_one_and_the_plan_says_what_is_left_behind() {
        let copies = [
            (shard(1, 0), whole(1, 5)),
            (shard(1, 1), part_built(4, 9, 1)),
            (shard(2, 0), whole(2, 7)),
        ];
        let plan = unserved(&copies, on(1)).unwrap();
        assert_eq!((&plan.from, &plan.ahead[..]), (&copies[0], &copies[1..]));
        assert_eq!(plan.better.as_ref(), Some(&copies[2]));
        let plan = unserved(&copies, Filter::default()).unwrap();
        assert_eq!((&plan.from, plan.better), (&copies[2], None));
        assert_eq!(unserved(&copies, on(3)), Err(Refusal::NoCopy));
    }

    #[test]
    fn the_least_part_built_copy_is_taken_only_with_its_flag() {
        let copies = [(shard(1, 0), part_built(4, 8, 200)), (shard(2, 0), part_built(5, 9, 300))];
        let plan = unserved(&copies, Filter::default()).unwrap();
        assert_eq!(plan.accept(false), Err(Refusal::PartBuilt));
        assert_eq!(plan.accept(true).map(|it| it.copy), Ok(ReplicaId(4)));
    }

    #[test]
    fn a_copy_that_is_unfilled_or_ahead_of_its_log_ranks_below_a_whole_one_and_needs_the_flag() {
        for copy in [
            VolumeCopy { unfilled_extents: 1, ..whole(2, 9) },
            VolumeCopy { ahead_extents: 1, ..whole(2, 9) },
        ] {
            let copies = [(shard(1, 0), whole(1, 5)), (shard(2, 0), copy)];
            assert_eq!(unserved(&copies, Filter::default()).unwrap().from, copies[0]);
            assert_eq!(unserved(&copies, on(2)).unwrap().accept(false), Err(Refusal::PartBuilt));
        }
    }

    #[test]
    fn a_served_volume_gives_way_only_to_a_named_copy_that_is_none_of_its_replicas() {
        let remnant = VolumeCopy { is_remnant: true, ..whole(1, 5) };
        let lineage = [
            (NEW, Vec::from_iter((1..=3).map(|n| (shard(n, 0), whole(n, 2))))),
            (OLD, vec![(shard(1, 0), remnant), (shard(2, 0), whole(2, 7))]),
        ];
        let from = |filter, is_served| Ok(choose(&lineage, filter, is_served)?.volume);
        assert_eq!(from(on(1), true), Ok(OLD));
        assert_eq!(from(on(2), true), Ok(OLD));
        assert_eq!(from(on(3), true), Err(Refusal::HasMajority));
        assert_eq!(from(Filter::default(), true), Err(Refusal::HasMajority));
        assert_eq!(from(on(2), false), Ok(NEW));
        assert_eq!(from(Filter { volume: Some(OLD), ..on(2) }, false), Ok(OLD));
    }

    #[test]
    fn a_salvaged_volume_needs_two_nodes_with_room_and_no_more() {
        let site = |n: u64| Site { node: NodeId(n), domain: n.to_string(), shards: 1 };
        let mut placer = Placer::new(&[1, 2, 3].map(site), 0);
        let up = Load { up: true, room: crate::room::Account::new(1 << 30, 0), ..Load::default() };
        let mut with = |node, load| {
            placer.set_load(shard(node, 0), load);
            place(&mut placer, &state().placement, &[], |it| RackId(it.node.0)).ok()
        };
        assert_eq!(with(1, Load { cramped: true, ..up }), None);
        assert_eq!(with(2, up), None);
        assert_eq!(with(3, up).map(|shards| shards[2]), Some(shard(1, 0)));
    }

    #[test]
    fn a_remnant_or_a_successor_is_enough_to_show_that_a_volume_has_given_up_its_name() {
        let (mut remnant, mut successor) = (state(), state());
        remnant.labels.volume.give_up_name(OLD);
        successor.labels.volume.lineage.0.replaces = vec![OLD];
        for (id, witness, name) in
            [(OLD, remnant, "db.v7"), (NEW, successor, "db.v7"), (NEW, state(), "db")]
        {
            let (mut replaced, mut label) = (Replaced::default(), state().labels.volume);
            replaced.note(OLD, &state());
            replaced.note(id, &witness);
            replaced.relabel(OLD, &mut label);
            assert_eq!(label.name, name);
        }
    }
}
