//! An exhaustive check of *grants of room*: a target logs a write only once a follower has set room aside for it.
//! It is not built, for the reasons that the tests show. See `journal/two-models-of-old-hangs.md`.
//!
//! One volume has three replicas, and each write takes one block. A new target can't withdraw the writes that it
//! has inherited, and serves nothing until a follower has them. A full follower can skip only those that are
//! known to be committed.

use stateright::{Checker, HasDiscoveries, Model, Property};

const NODES: usize = 3;
const WRITES_MAX: u8 = 3;
/// How many uncommitted writes a target may have.
const WINDOW: u8 = 2;

const SERVES: &str = "a new target can commit what it has inherited";
const WRITES: &str = "one full node stops no write";

#[derive(Clone, Copy, Default)]
struct Design {
    /// From how many followers a write needs a grant. Today it needs none.
    grants: usize,
    /// Each node keeps a window's room for inherited writes, which nothing else may take.
    has_reserve: bool,
    /// One node may die for good.
    nodes_die: bool,
    elections: u8,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    OthersTakeGrantedRoom,
    GrantsEndWithTheirEpoch,
    AnyWriteTakesTheReserve,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    free: u8,
    /// The room that it has set aside, with a bit for each write.
    granted: u8,
    reserve: u8,
    log: u8,
    /// How much of the log it knows to be committed.
    committed: u8,
    is_dead: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Volume {
    nodes: [Node; NODES],
    target: usize,
    inherited: u8,
    elections: u8,
}

impl Volume {
    fn followers(&self) -> impl Iterator<Item = usize> {
        (0..NODES).filter(|&it| it != self.target && !self.nodes[it].is_dead)
    }

    fn is_served(&self) -> bool {
        let target = self.nodes[self.target];
        !target.is_dead && target.committed >= self.inherited
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// It asks this follower for a grant first.
    Write(usize),
    Append(usize),
    OthersFill(usize),
    Die(usize),
    /// The same target again stands for its restart.
    Elect(usize),
}

impl Design {
    fn write(&self, volume: &mut Volume, first: usize) -> Option<()> {
        let Node { log, committed, free, .. } = volume.nodes[volume.target];
        (volume.is_served() && log < WRITES_MAX && log - committed < WINDOW).then_some(())?;
        let mut asked = Vec::from_iter(volume.followers());
        asked.sort_by_key(|&it| it != first);
        for &follower in asked.get(..self.grants)? {
            let node = &mut volume.nodes[follower];
            // A target's writes are stored in order, so a grant is worthless without the earlier ones.
            let lacks = |write: u8| node.granted >> write & 1 == 0;
            for write in Vec::from_iter((node.log.max(committed)..=log).filter(|&it| lacks(it))) {
                (node.free, node.granted) = (node.free.checked_sub(1)?, node.granted | 1 << write);
            }
        }
        let target = &mut volume.nodes[volume.target];
        (target.free, target.log) = (free.checked_sub(1)?, log + 1);
        Some(())
    }

    fn append(&self, volume: &mut Volume, follower: usize) -> Option<()> {
        let (target, inherited) = (volume.nodes[volume.target], volume.inherited);
        let node = &mut volume.nodes[follower];
        (!target.is_dead).then_some(())?;
        let next = node.log.max(target.committed);
        if next < target.log {
            let may_take = next < inherited || self.flaw == Some(Flaw::AnyWriteTakesTheReserve);
            if node.granted >> next & 1 == 1 {
                node.granted &= !(1 << next);
            } else if node.free > 0 {
                node.free -= 1;
            } else {
                node.reserve = node.reserve.checked_sub(1).filter(|_| may_take)?;
            }
        }
        (node.log, node.committed) = (target.log.min(next + 1), target.committed);
        volume.nodes[volume.target].committed = node.log.max(target.committed);
        Some(())
    }

    fn elect(&self, volume: &mut Volume, winner: usize) -> Option<()> {
        volume.elections = volume.elections.checked_sub(1)?;
        let Node { log, is_dead, .. } = volume.nodes[winner];
        // A rebooted replica backs no log that is shorter than one that it hears of.
        let is_longest = volume.nodes.iter().all(|it| it.is_dead || it.log <= log);
        (!is_dead && is_longest).then_some(())?;
        (volume.target, volume.inherited) = (winner, log);
        if self.flaw == Some(Flaw::GrantsEndWithTheirEpoch) {
            for node in &mut volume.nodes {
                node.free += std::mem::take(&mut node.granted).count_ones() as u8;
            }
        }
        Some(())
    }

    fn can_serve(&self, volume: &Volume) -> bool {
        let catches_up = |follower| {
            let mut volume = *volume;
            (0..=WRITES_MAX).for_each(|_| _ = self.append(&mut volume, follower));
            volume.is_served()
        };
        volume.nodes[volume.target].is_dead || volume.followers().any(catches_up)
    }
}

impl Model for Design {
    type State = Volume;
    type Action = Step;

    fn init_states(&self) -> Vec<Volume> {
        let reserve = if self.has_reserve { WINDOW } else { 0 };
        let nodes = [Node { free: WRITES_MAX, reserve, ..Node::default() }; NODES];
        vec![Volume { nodes, target: 0, inherited: 0, elections: self.elections }]
    }

    fn actions(&self, volume: &Volume, steps: &mut Vec<Step>) {
        steps.extend(volume.followers().flat_map(|it| [Step::Write(it), Step::Append(it)]));
        steps.extend((0..NODES).flat_map(|it| [Step::OthersFill(it), Step::Elect(it)]));
        if self.nodes_die && volume.nodes.iter().all(|it| !it.is_dead) {
            steps.extend((0..NODES).map(Step::Die));
        }
    }

    fn next_state(&self, before: &Volume, step: Step) -> Option<Volume> {
        let mut volume = *before;
        match step {
            Step::Write(first) => self.write(&mut volume, first)?,
            Step::Append(follower) => self.append(&mut volume, follower)?,
            Step::Elect(winner) => self.elect(&mut volume, winner)?,
            Step::Die(node) => volume.nodes[node].is_dead = true,
            Step::OthersFill(node) => {
                volume.nodes[node].free = 0;
                if self.flaw == Some(Flaw::OthersTakeGrantedRoom) {
                    volume.nodes[node].granted = 0;
                }
            }
        }
        Some(volume)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SERVES, |design: &Self, volume: &Volume| design.can_serve(volume)),
            Property::always(WRITES, |design: &Self, volume: &Volume| {
                let target = volume.nodes[volume.target];
                let is_idle = volume.is_served() && target.log == target.committed;
                let has_room = target.log < WRITES_MAX
                    && target.free > 0
                    && volume.followers().any(|it| volume.nodes[it].free > 0);
                let writes = |first| design.write(&mut volume.clone(), first).is_some();
                !(is_idle && has_room) || volume.followers().any(writes)
            }),
        ]
    }
}

fn assert_holds(design: Design) {
    design.checker().spawn_bfs().join().assert_properties();
}

/// It prints the shortest way to that.
fn assert_breaks(design: Design, property: &'static str) {
    let checker = design.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let path = checker.spawn_bfs().join().assert_any_discovery(property);
    println!("{property}: {:?}", path.into_actions());
}

fn one_grant() -> Design {
    Design { grants: 1, elections: 3, ..Design::default() }
}

fn reserve() -> Design {
    Design { has_reserve: true, nodes_die: true, elections: 1, ..Design::default() }
}

/// H215.
#[test]
fn with_no_grants_a_volume_hangs_though_all_nodes_are_up() {
    assert_breaks(Design { grants: 0, ..one_grant() }, SERVES);
}

#[test]
fn one_grant_is_enough_while_all_nodes_are_up() {
    assert_holds(one_grant());
}

/// H216 and T100. The one that has granted the room is gone, or is the new target.
#[test]
fn it_is_not_once_a_node_has_died() {
    assert_breaks(Design { nodes_die: true, ..one_grant() }, SERVES);
}

#[test]
fn grants_from_both_followers_let_one_full_node_stop_all_writes() {
    assert_breaks(Design { grants: 2, ..one_grant() }, WRITES);
}

#[test]
fn a_reserve_of_one_window_needs_no_grants_and_outlasts_a_death_and_one_election() {
    assert_holds(reserve());
}

#[test]
fn it_does_not_outlast_a_second_election() {
    assert_breaks(Design { elections: 2, ..reserve() }, SERVES);
}

#[test]
fn each_planted_bug_is_caught() {
    for (flaw, design) in [
        (Flaw::OthersTakeGrantedRoom, one_grant()),
        (Flaw::GrantsEndWithTheirEpoch, one_grant()),
        (Flaw::AnyWriteTakesTheReserve, reserve()),
    ] {
        assert_breaks(Design { flaw: Some(flaw), ..design }, SERVES);
    }
}
