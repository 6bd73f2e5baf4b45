//! An exhaustive check of *reserve, then rejoin*, a design for replicas that are behind on a full node.
//! It is not built, for the reasons that the last four tests show. See `journal/reserve-then-rejoin.md`.
//!
//! Such a replica changes nothing until it has reserved all that it will need, and guests can't take that:
//!
//! - *in place*, the cost of the writes that it has missed, or the volume's size if that is less; or else
//! - *anew*, the size, with its own data counted as free. It then erases its data, if both other voters
//!   have read their copies and are whole.
//!
//! Room is counted in blocks. The other two voters have plenty, and keep no version that has been replaced.

use stateright::{Checker, HasDiscoveries, Model, Property};

const BLOCKS: usize = 2;

const NO_OVERFLOW: &str = "the node never overflows";
const FINISHES: &str = "a repair that has begun can finish";
const BEGINS: &str = "replicas that would fit can catch up";
const TWO_COPIES: &str = "an erasure leaves two good copies";

#[derive(Clone, Copy, Default)]
struct Design {
    has_snapshots: bool,
    members_change: bool,
    /// How many clones of one base the node has. With none it has one plain volume.
    clones: usize,
    /// The volume's guest goes on while its replica has gaps.
    writes_during_repair: bool,
    /// Another voter is away, so the replica must log trims, and each takes room in its map.
    is_needed_for_trims: bool,
    /// No reservation takes the node's last block, which stands for its room between 88% and 92%.
    has_headroom: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    GuestsTakeReservedRoom,
    ReservesNetGrowth,
    /// A write after a snapshot costs nothing if the block has been written before.
    CostIgnoresSnapshots,
    /// A new member passes for having read its copy.
    ReadsOutliveMembers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Block {
    #[default]
    Unwritten,
    Trimmed,
    Version(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Snapshot {
    #[default]
    NotYet,
    Kept,
    Deleted,
}

/// Each block, below the snapshot and above it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Data {
    blocks: [[Block; 2]; BLOCKS],
    snapshot: Snapshot,
}

impl Data {
    fn size(&self) -> i8 {
        self.blocks.iter().flatten().filter(|it| matches!(it, Block::Version(_))).count() as i8
    }

    fn top(&mut self, block: usize) -> &mut Block {
        &mut self.blocks[block][usize::from(self.snapshot == Snapshot::Kept)]
    }

    fn follow(&mut self, snapshot: Snapshot) {
        if snapshot == Snapshot::Deleted {
            for [below, above] in &mut self.blocks {
                if *above != Block::Unwritten {
                    *below = std::mem::take(above);
                }
            }
        }
        self.snapshot = snapshot;
    }

    fn inherits(&self, block: usize) -> bool {
        self.blocks[block][0] == Block::Unwritten
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Volume {
    /// As of each entry, on the other two voters. They can supply only the last.
    history: Vec<Data>,
    /// The cost of the writes since the replica last rejoined.
    missed: i8,
    copy: Data,
    gaps: [bool; BLOCKS],
    /// The blocks of the base that the replica keeps.
    keeps: [bool; BLOCKS],
    reserved: i8,
}

impl Volume {
    fn truth(&self) -> Data {
        *self.history.last().expect("it begins with one")
    }

    fn has_gaps(&self) -> bool {
        self.gaps.contains(&true)
    }

    fn is_whole_as_of_some_entry(&self) -> bool {
        !self.has_gaps() && self.history.contains(&self.copy)
    }

    fn is_current(&self) -> bool {
        !self.has_gaps() && self.copy == self.truth()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    volumes: Vec<Volume>,
    /// What other guests have left.
    capacity: i8,
    changes_left: u8,
    have_others_read: bool,
    has_unnoticed_rot: bool,
    has_erased_beside_rot: bool,
}

impl Node {
    fn used(&self) -> i8 {
        let base = (0..BLOCKS).filter(|&block| self.volumes.iter().any(|it| it.keeps[block]));
        base.count() as i8 + self.volumes.iter().map(|it| it.copy.size()).sum::<i8>()
    }

    fn free(&self) -> i8 {
        self.capacity - self.used() - self.volumes.iter().map(|it| it.reserved).sum::<i8>()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    OtherGuestsWrite,
    Write(usize, usize),
    Trim(usize, usize),
    Snapshot(usize, Snapshot),
    MemberIsReplaced,
    OthersRead,
    InPlace(usize),
    Anew(usize),
    Fetch(usize, usize),
}

impl Design {
    fn needs(&self, data: &Data) -> [bool; BLOCKS] {
        std::array::from_fn(|block| self.clones > 0 && data.inherits(block))
    }

    fn own_steps(node: &Node) -> impl Iterator<Item = Step> {
        let of_volume = |at| {
            let fetches = (0..BLOCKS).map(move |block| Step::Fetch(at, block));
            fetches.chain([Step::InPlace(at), Step::Anew(at)])
        };
        (0..node.volumes.len()).flat_map(of_volume).chain([Step::OthersRead])
    }

    /// Whether the node can get there by itself, if guests now do nothing more.
    fn can_reach(&self, node: &Node, goal: fn(&Volume) -> bool) -> bool {
        let (mut seen, mut at) = (vec![node.clone()], 0);
        while let Some(node) = seen.get(at).cloned() {
            if node.volumes.iter().all(goal) {
                return true;
            }
            for next in Self::own_steps(&node).filter_map(|step| self.next_state(&node, step)) {
                if !seen.contains(&next) {
                    seen.push(next);
                }
            }
            at += 1;
        }
        false
    }

    fn change(&self, node: &mut Node, at: usize, change: impl FnOnce(&mut Data)) -> Option<()> {
        let volume = &mut node.volumes[at];
        node.changes_left = node.changes_left.checked_sub(1)?;
        let mut data = volume.truth();
        change(&mut data);
        volume.history.push(data);
        (self.writes_during_repair || !volume.has_gaps()).then_some(())
    }

    fn rejoin(&self, before: &Node, at: usize, erases: bool) -> Option<Node> {
        let mut node = before.clone();
        let volume = &mut node.volumes[at];
        let truth = volume.truth();
        (!volume.is_current()).then_some(())?;
        if erases {
            before.have_others_read.then_some(())?;
            node.has_erased_beside_rot |= before.has_unnoticed_rot;
            (volume.copy, volume.keeps) = (Data::default(), self.needs(&truth));
            volume.reserved = truth.size();
        } else if self.flaw == Some(Flaw::ReservesNetGrowth) {
            volume.reserved = (truth.size() - volume.copy.size()).max(0);
        } else {
            volume.reserved = (volume.reserved + volume.missed).min(truth.size());
        }
        volume.copy.follow(truth.snapshot);
        volume.gaps = std::array::from_fn(|it| volume.copy.blocks[it] != truth.blocks[it]);
        volume.missed = 0;
        let least = if node.free() < before.free() { self.has_headroom.into() } else { 0 };
        (node.free() >= least).then_some(node)
    }

    /// Repair goes in order, and knows nothing of room.
    fn fetch(&self, node: &mut Node, at: usize, block: usize) -> Option<()> {
        let volume = &mut node.volumes[at];
        let (truth, size) = (volume.truth(), volume.copy.size());
        (volume.gaps.iter().position(|it| *it) == Some(block)).then_some(())?;
        (volume.copy.snapshot == truth.snapshot).then_some(())?;
        (volume.copy.blocks[block], volume.gaps[block]) = (truth.blocks[block], false);
        volume.keeps[block] = self.needs(&truth)[block];
        let growth = (volume.copy.size() - size).max(0);
        volume.reserved = if volume.has_gaps() { (volume.reserved - growth).max(0) } else { 0 };
        (node.used() <= node.capacity).then_some(())
    }
}

impl Model for Design {
    type State = Node;
    type Action = Step;

    fn init_states(&self) -> Vec<Node> {
        let starts = [[Block::Unwritten; 2], [Block::Version(0), Block::Unwritten]];
        let mut nodes = Vec::new();
        for (first, second, free) in (0..12).map(|it| (it % 2, it / 2 % 2, it / 4)) {
            let copy = Data { blocks: [starts[first], starts[second]], ..Data::default() };
            let keeps = self.needs(&copy);
            let volume = Volume { history: vec![copy], copy, keeps, ..Volume::default() };
            let node = Node {
                volumes: vec![volume; self.clones.max(1)],
                capacity: 0,
                changes_left: 4,
                have_others_read: false,
                has_unnoticed_rot: true,
                has_erased_beside_rot: false,
            };
            nodes.push(Node { capacity: node.used() + free as i8, ..node });
        }
        nodes
    }

    fn actions(&self, node: &Node, steps: &mut Vec<Step>) {
        steps.extend(Self::own_steps(node).chain([Step::OtherGuestsWrite]));
        steps.extend(self.members_change.then_some(Step::MemberIsReplaced));
        for (at, volume) in node.volumes.iter().enumerate() {
            steps.extend((0..BLOCKS).flat_map(|it| [Step::Write(at, it), Step::Trim(at, it)]));
            match volume.truth().snapshot {
                _ if !self.has_snapshots => {}
                Snapshot::NotYet => steps.push(Step::Snapshot(at, Snapshot::Kept)),
                Snapshot::Kept => steps.push(Step::Snapshot(at, Snapshot::Deleted)),
                Snapshot::Deleted => {}
            }
        }
    }

    fn next_state(&self, before: &Node, step: Step) -> Option<Node> {
        let mut node = before.clone();
        match step {
            Step::OtherGuestsWrite => {
                node.capacity -= 1;
                let may_take_any = self.flaw == Some(Flaw::GuestsTakeReservedRoom);
                (node.free() >= 0 || (may_take_any && node.used() <= node.capacity))
                    .then_some(())?;
            }
            Step::Write(at, block) => {
                let (mut truth, version) = (node.volumes[at].truth(), node.changes_left);
                let is_data = |it: &Block| matches!(it, Block::Version(_));
                let is_overwrite = is_data(truth.top(block))
                    || (self.flaw == Some(Flaw::CostIgnoresSnapshots)
                        && truth.blocks[block].iter().any(is_data));
                node.volumes[at].missed += i8::from(!is_overwrite);
                self.change(&mut node, at, |it| *it.top(block) = Block::Version(version))?;
            }
            Step::Trim(at, block) => {
                self.change(&mut node, at, |it| *it.top(block) = Block::Trimmed)?;
                let frees_none = !matches!(node.volumes[at].copy.top(block), Block::Version(_));
                node.capacity -= i8::from(self.is_needed_for_trims && frees_none);
            }
            Step::Snapshot(at, snapshot) => self.change(&mut node, at, |it| it.follow(snapshot))?,
            Step::MemberIsReplaced => {
                node.has_unnoticed_rot = true;
                node.have_others_read &= self.flaw == Some(Flaw::ReadsOutliveMembers);
            }
            Step::OthersRead => (node.have_others_read, node.has_unnoticed_rot) = (true, false),
            Step::InPlace(at) => return self.rejoin(before, at, false),
            Step::Anew(at) => return self.rejoin(before, at, true),
            Step::Fetch(at, block) => self.fetch(&mut node, at, block)?,
        }
        Some(node)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_OVERFLOW, |_, node: &Node| node.used() <= node.capacity),
            Property::always(TWO_COPIES, |_, node: &Node| !node.has_erased_beside_rot),
            Property::always(FINISHES, |design: &Self, node: &Node| {
                design.can_reach(node, Volume::is_whole_as_of_some_entry)
            }),
            Property::always(BEGINS, |design: &Self, node: &Node| {
                let mut caught_up = node.clone();
                for volume in &mut caught_up.volumes {
                    (volume.copy, volume.keeps) = (volume.truth(), design.needs(&volume.truth()));
                }
                caught_up.used() > node.capacity || design.can_reach(node, Volume::is_current)
            }),
        ]
    }
}

/// It prints the shortest way to that.
fn assert_breaks(design: Design, property: &'static str) {
    let checker = design.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let path = checker.spawn_bfs().join().assert_any_discovery(property);
    println!("{property}: {:?}", path.into_actions());
}

fn with_layers_and_moves() -> Design {
    Design { has_snapshots: true, members_change: true, ..Design::default() }
}

#[test]
fn it_holds_with_snapshots_changes_of_members_and_a_base_while_the_guest_waits_for_repair() {
    for clones in [0, 1] {
        Design { clones, ..with_layers_and_moves() }
            .checker()
            .spawn_bfs()
            .join()
            .assert_properties();
    }
}

#[test]
fn each_planted_bug_is_caught() {
    for (flaw, property) in [
        (Flaw::GuestsTakeReservedRoom, FINISHES),
        (Flaw::ReservesNetGrowth, FINISHES),
        (Flaw::CostIgnoresSnapshots, FINISHES),
        (Flaw::ReadsOutliveMembers, TWO_COPIES),
    ] {
        assert_breaks(Design { flaw: Some(flaw), ..with_layers_and_moves() }, property);
    }
}

/// The sources no longer have the state that was reserved for, and the present one is larger.
#[test]
fn a_guest_that_writes_during_the_repair_can_leave_it_no_whole_copy_for_good() {
    assert_breaks(Design { writes_during_repair: true, ..Design::default() }, FINISHES);
}

/// H28.
#[test]
fn trims_that_it_must_log_overflow_the_node_whatever_it_reserves() {
    let design = Design { is_needed_for_trims: true, ..Design::default() };
    assert_breaks(design, NO_OVERFLOW);
}

/// H373, for every missed write.
#[test]
fn a_node_whose_guests_still_have_room_stays_behind() {
    assert_breaks(Design { has_headroom: true, ..Design::default() }, BEGINS);
}

/// Neither frees any of the base alone.
#[test]
fn two_clones_of_one_base_can_stay_behind_though_both_would_fit() {
    assert_breaks(Design { clones: 2, ..Design::default() }, BEGINS);
}
