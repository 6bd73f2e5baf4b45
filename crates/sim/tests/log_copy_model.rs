//! An exhaustive check of *copying a log's end from any voter*, a design for replicas that have rebooted.
//! It is not built. See `journal/two-models-of-old-hangs.md`.
//!
//! Three voters never change. An election is one step, and so is a doubt's round of questions. One disk may go
//! back in time at a reboot, and one node may stop flushing while it still answers.

use stateright::{Checker, HasDiscoveries, Model, Property};

const NODES: usize = 3;
const EPOCHS_MAX: u8 = 3;
const ENTRIES_MAX: usize = 2;

const DURABLE: &str = "a target has every entry that was committed before its epoch";
const ELECTS: &str = "two nodes that flush can elect a target";

#[derive(Clone, Copy, Default)]
struct Design {
    copies: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// A longer log passes for a later one.
    GoesByLength,
    /// The logs are compared when the copy is asked for, and not when it arrives.
    ComparesTooEarly,
    BacksShorterLogs,
}

/// Each entry's epoch, and then zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([u8; ENTRIES_MAX]);

impl Log {
    fn len(self) -> usize {
        self.0.iter().filter(|&&it| it > 0).count()
    }

    fn last(self) -> (u8, usize) {
        (self.0.into_iter().max().unwrap_or_default(), self.len())
    }

    fn contains(self, prefix: Self) -> bool {
        self.0.starts_with(&prefix.0[..prefix.len()])
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    epoch: u8,
    log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    leads: bool,
    /// It has rebooted, and has yet to hear from both others.
    is_asking: bool,
    /// The longest log that it may have acknowledged before that.
    recovery_point: (u8, usize),
    is_stuck: bool,
}

impl Node {
    fn takes_part(self) -> bool {
        !self.is_asking && !self.is_stuck
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Volume {
    nodes: [Node; NODES],
    /// With the epoch in which its last entry was.
    committed: (Log, u8),
    /// A copy on its way, and to whom.
    copy: Option<(usize, Log)>,
    /// What one disk once held.
    backup: Option<(usize, Disk)>,
    has_gone_back: bool,
    reboots: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Elect { winner: usize, voter: usize },
    Write(usize),
    Append { target: usize, follower: usize },
    BackUp(usize),
    Reboot { node: usize, goes_back: bool },
    Ask(usize),
    Fetch { to: usize, from: usize },
    Merge,
}

impl Design {
    fn may_elect(&self, winner: Node, voter: Node) -> bool {
        let point = match self.flaw {
            Some(Flaw::BacksShorterLogs) => (0, 0),
            _ => winner.recovery_point.max(voter.recovery_point),
        };
        winner.takes_part()
            && voter.takes_part()
            && winner.disk.log.last() >= voter.disk.log.last().max(point)
    }

    fn is_later(&self, log: Log, than: Log) -> bool {
        match self.flaw {
            Some(Flaw::GoesByLength) => log.len() > than.len(),
            _ => log.last() > than.last(),
        }
    }

    /// Whether that takes only questions and copies, if the `stuck` node flushes nothing from now on.
    fn can_elect(&self, mut volume: Volume, stuck: usize) -> bool {
        volume.nodes[stuck].is_stuck = true;
        let asks = (0..NODES).map(Step::Ask);
        let copies = pairs().flat_map(|(to, from)| [Step::Merge, Step::Fetch { to, from }]);
        let steps = [Step::Merge].into_iter().chain(asks).chain(copies).chain([Step::Merge]);
        let Volume { nodes, .. } =
            steps.fold(volume, |volume, step| self.next_state(&volume, step).unwrap_or(volume));
        pairs().any(|(winner, voter)| self.may_elect(nodes[winner], nodes[voter]))
    }
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..NODES * NODES).map(|it| (it / NODES, it % NODES)).filter(|(a, b)| a != b)
}

impl Model for Design {
    type State = Volume;
    type Action = Step;

    fn init_states(&self) -> Vec<Volume> {
        vec![Volume { reboots: 2, ..Volume::default() }]
    }

    fn actions(&self, _: &Volume, steps: &mut Vec<Step>) {
        for (a, b) in pairs() {
            steps.push(Step::Elect { winner: a, voter: b });
            steps.push(Step::Append { target: a, follower: b });
            steps.push(Step::Fetch { to: a, from: b });
        }
        for node in 0..NODES {
            steps.extend([Step::Write(node), Step::Ask(node)]);
            steps.extend([false, true].map(|goes_back| Step::Reboot { node, goes_back }));
        }
        // The nodes are alike, so it is enough that one of them can go back.
        steps.extend([Step::BackUp(0), Step::Merge]);
    }

    fn next_state(&self, before: &Volume, step: Step) -> Option<Volume> {
        let (mut volume, old) = (*before, before.nodes);
        let nodes = &mut volume.nodes;
        match step {
            Step::Elect { winner, voter } => {
                let epoch = old[winner].disk.epoch.max(old[voter].disk.epoch) + 1;
                (epoch <= EPOCHS_MAX && self.may_elect(old[winner], old[voter])).then_some(())?;
                for node in [winner, voter] {
                    (nodes[node].disk.epoch, nodes[node].leads) = (epoch, node == winner);
                }
            }
            Step::Write(node) => {
                let Disk { epoch, log } = old[node].disk;
                (old[node].leads && old[node].takes_part()).then_some(())?;
                *nodes[node].disk.log.0.get_mut(log.len())? = epoch;
            }
            Step::Append { target, follower } => {
                let (sent, own) = (old[target].disk, old[follower].disk);
                let follows = old[follower].takes_part() && own.epoch <= sent.epoch;
                // A target logs an entry of its own before it sends anything.
                (old[target].leads && sent.log.last().0 == sent.epoch && follows).then_some(())?;
                // A follower drops only entries that conflict with the target's.
                let log = if own.log.contains(sent.log) { own.log } else { sent.log };
                (nodes[follower].disk, nodes[follower].leads) = (Disk { log, ..sent }, false);
                if sent.log.len() > before.committed.0.len() {
                    volume.committed = (sent.log, sent.epoch);
                }
            }
            Step::BackUp(node) => {
                (before.backup.is_none() && !before.has_gone_back).then_some(())?;
                volume.backup = Some((node, old[node].disk));
            }
            Step::Reboot { node, goes_back } => {
                volume.reboots = before.reboots.checked_sub(1)?;
                let mut disk = old[node].disk;
                if goes_back {
                    disk = volume.backup.take_if(|it| it.0 == node)?.1;
                    volume.has_gone_back = true;
                }
                nodes[node] = Node { disk, is_asking: true, ..Node::default() };
                volume.copy.take_if(|it| it.0 == node);
            }
            Step::Ask(node) => {
                // It goes on asking, since the longest log may go back in its turn.
                let is_in_doubt = old[node].is_asking || old[node].recovery_point > (0, 0);
                (is_in_doubt && !old[node].is_stuck).then_some(())?;
                nodes[node].is_asking = false;
                nodes[node].disk.epoch = old.iter().map(|it| it.disk.epoch).max()?;
                nodes[node].recovery_point = old.iter().map(|it| it.disk.log.last()).max()?;
            }
            Step::Fetch { to, from } => {
                let is_wanted = self.is_later(old[from].disk.log, old[to].disk.log);
                (self.copies && is_wanted && old[to].takes_part()).then_some(())?;
                volume.copy = Some((to, old[from].disk.log));
            }
            Step::Merge => {
                let (to, log) = volume.copy.take()?;
                let is_wanted = self.flaw == Some(Flaw::ComparesTooEarly)
                    || self.is_later(log, old[to].disk.log);
                if is_wanted && old[to].takes_part() {
                    let epoch = old[to].disk.epoch.max(log.last().0);
                    (nodes[to].disk, nodes[to].leads) = (Disk { epoch, log }, false);
                }
            }
        }
        for node in &mut volume.nodes {
            // Its doubt has ended.
            if node.disk.log.last() >= node.recovery_point {
                node.recovery_point = (0, 0);
            }
        }
        Some(volume)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, volume: &Volume| {
                let (committed, epoch) = volume.committed;
                let mut later = volume.nodes.iter().filter(|it| it.leads && it.disk.epoch >= epoch);
                later.all(|it| it.disk.log.contains(committed))
            }),
            Property::always(ELECTS, |design: &Self, volume: &Volume| {
                (0..NODES).all(|stuck| design.can_elect(*volume, stuck))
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

/// T126.
#[test]
fn without_copies_a_reboot_waits_for_a_longer_log_that_cannot_be_flushed() {
    assert_breaks(Design::default(), ELECTS);
}

#[test]
fn with_copies_it_does_not_and_no_write_is_lost() {
    let checker = Design { copies: true, flaw: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_planted_bug_is_caught() {
    for flaw in [Flaw::GoesByLength, Flaw::ComparesTooEarly, Flaw::BacksShorterLogs] {
        assert_breaks(Design { copies: true, flaw: Some(flaw) }, DURABLE);
    }
}
