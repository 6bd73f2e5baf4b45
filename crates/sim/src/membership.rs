//! Members change while catalogs are lost, under the roster's real rules. Nothing else in a run
//! depends on who the members are, so this goes beside the [`World`](crate::World).
//!
//! A catalog that is lost may only be cut off, and goes on. Messages are late, lost or repeated.

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::roster::{self as plan, Muster};
use baton_proto::admin::Listing;
use baton_proto::roster::{Certified, Entry, MemberState, Register, Roster, SignedRoster};
use baton_proto::{Identity, NodeId, Role, Serial};

use crate::check::{Verdict, require};
use crate::dice::Dice;

const MACHINES: u64 = 7;
const STEPS: usize = 400;

/// Returns how many rosters were confirmed after a rebuild.
pub fn run(seed: u64) -> Verdict<usize> {
    run_with(Faults::OldDiskAndExpulsions, seed)?;
    run_with(Faults::OldDiskOrExpulsions, seed)
}

/// What a run has besides lost catalogs: a disk that goes back, and rebuilds that expel nodes.
#[derive(Clone, Copy, PartialEq)]
pub enum Faults {
    OldDiskOrExpulsions,
    /// A catalog that is lost, or a rebuild that another overtakes, does nothing more.
    OldDiskAndExpulsions,
    /// Both, while lost catalogs go on. That is the open bug K30.
    All,
}

pub fn run_with(faults: Faults, seed: u64) -> Verdict<usize> {
    let mut cluster = Cluster::new(faults, Dice::new(seed));
    for _ in 0..STEPS {
        cluster.step()?;
    }
    Ok(cluster.confirmed.iter().filter(|it| it.header.era.count > 0).count())
}

struct Cluster {
    dice: Dice,
    registers: BTreeMap<NodeId, Register>,
    catalogs: Vec<Catalog>,
    rebuilds: Vec<Rebuild>,
    /// Rosters on their way, each with its catalog and its node.
    in_flight: Vec<(usize, NodeId, Roster)>,
    faults: Faults,
    /// What node 0's disk may go back to.
    old_disk: Option<Register>,
    /// The nodes that have accepted a roster since their disks last went back.
    sure: BTreeSet<NodeId>,
    /// The catalogs before this one have stopped.
    first_running: usize,
    backup: Roster,
    confirmed: Vec<Roster>,
}

struct Catalog {
    latest: Roster,
    saved: BTreeSet<NodeId>,
    is_being_rebuilt: bool,
}

struct Rebuild {
    muster: Muster,
    shown: BTreeMap<NodeId, Register>,
    to_promise: BTreeSet<NodeId>,
}

impl Cluster {
    fn new(faults: Faults, mut dice: Dice) -> Self {
        let first =
            Roster { members: (0..dice.within(2..=5)).map(node).collect(), ..Roster::default() };
        let mut registers =
            BTreeMap::from_iter((0..MACHINES).map(|it| (NodeId(it), Register::default())));
        for (_, register) in registers.iter_mut().filter(|(id, _)| !first.is_expelled(**id)) {
            register.accept(signed(&first));
        }
        let catalog =
            Catalog { latest: first.clone(), saved: first.nodes(), is_being_rebuilt: false };
        Self {
            faults,
            sure: registers.keys().copied().collect(),
            first_running: 0,
            old_disk: (dice.percent(40) || faults != Faults::OldDiskOrExpulsions)
                .then(|| registers[&NodeId(0)].clone()),
            dice,
            registers,
            catalogs: vec![catalog],
            rebuilds: Vec::new(),
            in_flight: Vec::new(),
            backup: Roster::default(),
            confirmed: vec![first],
        }
    }

    fn step(&mut self) -> Verdict {
        // Mostly one of the last two.
        let span = if self.dice.percent(80) { 2 } else { usize::MAX }.min(self.catalogs.len());
        let catalog = self.catalogs.len() - 1 - self.dice.index(span);
        match self.dice.below(100) {
            0..10 => self.change(catalog),
            10..14 => self.send(catalog),
            14..18 => self.begin_rebuild(),
            18..36 => self.promise(),
            36..37 => self.backup = self.catalogs[catalog].latest.clone(),
            37..41 => {
                let register = self.registers.get_mut(&NodeId(0)).expect("it is a machine");
                match &mut self.old_disk {
                    Some(image) if self.dice.percent(50) => *image = register.clone(),
                    Some(image) => {
                        *register = image.clone();
                        self.note_reboot(NodeId(0));
                    }
                    None => {}
                }
            }
            _ => return self.deliver(),
        }
        Ok(())
    }

    fn note_reboot(&mut self, node: NodeId) {
        self.sure.remove(&node);
        // Its connections end. Only the rule for expulsions relies on that.
        if self.faults != Faults::OldDiskOrExpulsions {
            self.in_flight.retain(|(_, to, _)| *to != node);
        }
    }

    fn change(&mut self, index: usize) {
        let (dice, catalog) = (&mut self.dice, &mut self.catalogs[index]);
        if catalog.is_being_rebuilt {
            return;
        }
        let nodes = catalog.latest.nodes();
        let confirmed = plan::is_confirmed(&catalog.latest, &catalog.saved).then_some(&nodes);
        let mut members = catalog.latest.members.clone();
        for _ in 0..dice.within(1..=3) {
            let (member, new) = match dice.percent(50) {
                true => node(dice.below(MACHINES)),
                false => (Identity::new(Role::Host, dice.below(8).to_string()), Entry::default()),
            };
            members.entry(member).and_modify(|entry| alter(dice, entry)).or_insert(new);
        }
        let next = plan::propose(&catalog.latest.header, confirmed, members, dice.entropy());
        if next.nodes().len() > 1 {
            (catalog.latest, catalog.saved) = (next, BTreeSet::new());
            self.send(index);
        }
    }

    fn send(&mut self, catalog: usize) {
        if catalog < self.first_running {
            return;
        }
        let roster = &self.catalogs[catalog].latest;
        let reached = plan::voters(roster).into_iter().filter(|_| self.dice.percent(75));
        self.in_flight.extend(reached.map(|node| (catalog, node, roster.clone())));
    }

    fn deliver(&mut self) -> Verdict {
        let Some(at) = self.dice.choose(0..self.in_flight.len()) else { return Ok(()) };
        let (catalog, node, roster) = self.in_flight.swap_remove(at);
        let catalog = &mut self.catalogs[catalog];
        let is_saved = self.registers.entry(node).or_default().accept(signed(&roster));
        if is_saved && catalog.latest == roster {
            catalog.saved.insert(node);
            if plan::is_confirmed(&roster, &catalog.saved) && !self.confirmed.contains(&roster) {
                catalog.is_being_rebuilt = false;
                return self.judge(roster);
            }
        }
        Ok(())
    }

    /// Of any two rosters of one incarnation that are confirmed, the later has all of the earlier.
    fn judge(&mut self, roster: Roster) -> Verdict {
        for other in &self.confirmed {
            let mut both = [other, &roster];
            both.sort_by_key(|it| (it.header.era, it.header.number));
            let [earlier, later] = both;
            require!(
                LastingMembers,
                earlier.header.incarnation != later.header.incarnation || later.covers(earlier),
                "{:?} lacks a change that was confirmed in {:?}",
                later.header,
                earlier.header
            );
        }
        self.confirmed.push(roster);
        Ok(())
    }

    fn begin_rebuild(&mut self) {
        let (dice, mut shown) = (&mut self.dice, self.registers.clone());
        let share = dice.pick(&[50, 80, 100]);
        shown.retain(|_, _| dice.percent(share));
        let absent = self.registers.keys().filter(|node| !shown.contains_key(node));
        let has_both = self.faults != Faults::OldDiskOrExpulsions;
        let expel = absent.copied().filter(|_| has_both || self.old_disk.is_none()).collect();
        let left = if dice.percent(50) { &self.backup } else { &Roster::default() };
        if let Ok(muster) = Muster::new(&shown, left, &expel, dice.entropy())
            && muster.absent.is_empty()
            // The operator accepts no loss, but that of a new incarnation.
            && (!has_both || muster.is_new_incarnation || muster.blind_spot(&self.sure).is_none())
        {
            if self.faults == Faults::OldDiskAndExpulsions {
                self.first_running = self.catalogs.len();
                self.rebuilds.clear();
            }
            let to_promise = &muster.roster.nodes() & &shown.keys().copied().collect();
            self.rebuilds.push(Rebuild { muster, shown, to_promise });
        }
    }

    fn promise(&mut self) {
        let Some(at) = self.dice.choose(0..self.rebuilds.len()) else { return };
        let mut rebuild = self.rebuilds.swap_remove(at);
        let Some(&node) = self.dice.choose(&rebuild.to_promise) else { return };
        rebuild.to_promise.remove(&node);
        let register = self.registers.entry(node).or_default();
        register.promise(rebuild.muster.roster.header.era);
        if !rebuild.muster.is_promised(&rebuild.shown[&node], register) {
            return;
        } else if !rebuild.to_promise.is_empty() {
            return self.rebuilds.push(rebuild);
        }
        let latest = rebuild.muster.roster;
        self.catalogs.push(Catalog { latest, saved: BTreeSet::new(), is_being_rebuilt: true });
        self.send(self.catalogs.len() - 1);
    }
}

/// Revokes a member, expels it, or gives its name to another machine.
fn alter(dice: &mut Dice, entry: &mut Entry) {
    match dice.below(5) {
        _ if entry.state == MemberState::Revoked => {}
        0 => entry.state = MemberState::Revoked,
        1 if entry.node.is_some() => entry.expel(),
        _ => {
            let serial = Serial(entry.enrolment.latest().0 + 1);
            entry.enrolment.join(Certified { key: dice.entropy().into(), serial });
            entry.enrolment.promote();
            entry.state = MemberState::Active;
        }
    }
}

fn node(number: u64) -> (Identity, Entry) {
    let listing = Listing {
        node: NodeId(number),
        node_name: number.to_string(),
        address: ([0; 4], 0).into(),
        site: Default::default(),
    };
    let entry =
        Entry { state: MemberState::Active, node: Some(listing.into()), ..Entry::default() };
    (Identity::new(Role::Node, number.to_string()), entry)
}

fn signed(roster: &Roster) -> SignedRoster {
    SignedRoster { roster: roster.clone(), ..SignedRoster::default() }
}
