//! P1: where a write's flushed copies are when it is acknowledged, and whether a volume could lose
//! any one node, rack or zone at each step of a move.
//!
//! It goes by what the stores have flushed and applied, and by where the shards really are. It asks
//! no target, and shares no code with the replicas' rules.

use std::collections::{BTreeMap, BTreeSet};

use baton_proto::limits::REPLICAS;
use baton_proto::{Index, Member, Stamp, State, VolumeId};
use rustc_hash::FxHashMap;

use super::{Verdict, require};
use crate::layout::Layout;
use crate::network::Pid;

pub struct Copies {
    layout: Layout,
    /// Every shard that has ever flushed each entry. One that has been wiped since still counts,
    /// as no target can know of that at once. A snapshot is no copy: it is taken after the commit.
    flushed: FxHashMap<(VolumeId, Stamp), Vec<Pid>>,
    /// Each volume's members and placement, by the index from which they hold.
    steps: BTreeMap<VolumeId, BTreeMap<Index, Step>>,
    causes: FxHashMap<(VolumeId, Stamp), Causes>,
}

/// Why a change of members could leave a voter out, at the moment when it was proposed.
#[derive(Debug, Default)]
pub struct Causes {
    /// The shards that had lost their members.
    pub lost: Vec<Pid>,
    /// The members that it keeps, and that every remaining voter was missing.
    pub missed: Vec<Pid>,
}

#[derive(Debug)]
struct Step {
    /// The old voters and the new, which differ only in a joint configuration.
    sides: [Vec<Pid>; 2],
    /// The last entry that had been applied.
    entry: Stamp,
    /// The widest kind of domain that the voters have been in three of, as has every placement since.
    spread: Kind,
    placement_version: u64,
}

/// A kind of failure domain. Where there are no zones, each rack counts as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Node,
    Rack,
    Zone,
}

impl Copies {
    pub fn new(layout: Layout) -> Self {
        let (flushed, steps, causes) = Default::default();
        Self { layout, flushed, steps, causes }
    }

    /// The first to log an entry has proposed it.
    pub fn note_causes(&mut self, volume: VolumeId, entry: Stamp, causes: Causes) {
        self.causes.entry((volume, entry)).or_insert(causes);
    }

    pub fn note_flushed(&mut self, shard: Pid, volume: VolumeId, entry: Stamp) {
        self.flushed.entry((volume, entry)).or_default().push(shard);
    }

    /// Some store has this state. The first to reach each one does so in the order of the log.
    pub fn note_state(&mut self, volume: VolumeId, state: &State) {
        let (layout, index) = (self.layout, state.applied.index);
        let side = |votes: fn(&Member) -> bool| -> Vec<Pid> {
            state.members.iter().filter(|it| votes(it)).map(|it| layout.pid_of(it.shard)).collect()
        };
        let sides = [side(Member::is_old_voter), side(Member::is_new_voter)];
        let placed = state.placement.shards.map(|shard| layout.pid_of(shard));
        let before = self.step(volume, index);
        let is_spread = |&kind: &Kind| {
            let are_spread = sides.iter().all(|side| self.count(kind, side) == REPLICAS);
            self.count(kind, &placed) == REPLICAS
                && (are_spread || before.is_some_and(|it| it.spread >= kind))
        };
        let step = Step {
            spread: [Kind::Zone, Kind::Rack].into_iter().find(is_spread).unwrap_or(Kind::Node),
            placement_version: state.placement.version,
            entry: state.applied,
            sides,
        };
        self.steps.entry(volume).or_default().entry(index).or_insert(step);
    }

    /// A target says that this entry, a write, is committed.
    pub fn check_acknowledgement(&self, volume: VolumeId, entry: Stamp) -> Verdict {
        let step =
            self.step(volume, entry.index).expect("a volume is founded before it is written");
        let copies = self.flushed.get(&(volume, entry)).map_or(&[][..], Vec::as_slice);
        require!(
            Durable,
            self.count(step.spread, copies) >= 2,
            "{entry:?} of {volume} was acknowledged with copies on {copies:?} alone, in {step:?}"
        );
        Ok(())
    }

    /// Whether the volume has come to this placement, and must survive the loss of any zone, or rack if there are none.
    pub fn is_spread(&self, volume: VolumeId, placement_version: u64) -> bool {
        self.step(volume, Index::MAX).is_some_and(|step| {
            step.spread == Kind::Zone && step.placement_version == placement_version
        })
    }

    /// Judges every step that a volume took. It may drop a voter and be left with fewer than three
    /// only for one of the [`Causes`]. A demotion must leave two failure domains.
    ///
    /// This waits for the end of a run, or it would hide every write that such a step puts at risk.
    pub fn conclude(&self, volumes: &[VolumeId]) -> Verdict {
        for (volume, steps) in self.steps.iter().filter(|(it, _)| volumes.contains(it)) {
            let mut before: &[Pid] = &[];
            for (index, step) in steps {
                let failure = format_args!("at {index}, {volume} can't spare a node or rack");
                for side in step.sides.iter().filter(|side| side.len() >= REPLICAS) {
                    let is_safe = self.can_spare_any_one(side, step.spread);
                    require!(SpareDomain, is_safe, "{failure}: {step:?}");
                }
                let voters = &step.sides[1];
                let mut dropped = before.iter().filter(|voter| !voters.contains(voter));
                let domains = self.count(step.spread, voters);
                let causes = self.causes.get(&(*volume, step.entry));
                let is_excused = dropped.all(|voter| {
                    causes.is_some_and(|it| {
                        it.lost.contains(voter) || (it.missed.contains(voter) && domains == 2)
                    })
                });
                require!(
                    SpareDomain,
                    voters.len() >= REPLICAS || is_excused,
                    "{failure}: {step:?}, after {before:?} and for {causes:?}"
                );
                before = voters;
            }
        }
        Ok(())
    }

    fn can_spare_any_one(&self, voters: &[Pid], kind: Kind) -> bool {
        let domain = |shard| self.domain(kind, shard);
        voters.iter().all(|&lost| {
            2 * voters.iter().filter(|&&it| domain(it) != domain(lost)).count() > voters.len()
        })
    }

    fn step(&self, volume: VolumeId, index: Index) -> Option<&Step> {
        Some(self.steps.get(&volume)?.range(..=index).next_back()?.1)
    }

    fn count(&self, kind: Kind, shards: &[Pid]) -> usize {
        BTreeSet::from_iter(shards.iter().map(|&it| self.domain(kind, it))).len()
    }

    fn domain(&self, kind: Kind, shard: Pid) -> usize {
        match kind {
            Kind::Node => self.layout.machine_of(shard),
            Kind::Rack => self.layout.rack_of(shard),
            Kind::Zone => self.layout.domain_of(shard),
        }
    }
}
