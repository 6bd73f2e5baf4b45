//! The network of a fleet: every message takes one step, and is lost only with its connection.

use std::collections::BTreeMap;

use baton_proto::{Link, Message, Time};
use rustc_hash::FxHashMap;

use crate::dice::{Dice, ms};
use crate::network::{Input, Pid};

/// The two ends of a connection, the lower one first.
type Pair = (Pid, Pid);

pub struct Fabric {
    dice: Dice,
    /// Each pair that wants a connection, and whether it has one.
    links: FxHashMap<Pair, bool>,
    changes: BTreeMap<Time, Vec<(Pair, Link)>>,
    /// Receiver, sender, and what arrives in the next step.
    in_flight: Vec<(Pid, Pid, Input)>,
}

impl Fabric {
    pub fn new(dice: Dice) -> Self {
        Self { dice, links: FxHashMap::default(), changes: BTreeMap::new(), in_flight: Vec::new() }
    }

    pub fn connect(&mut self, from: Pid, to: Pid) {
        if *self.links.entry(pair(from, to)).or_insert(true) {
            self.in_flight.push((from, to, Input::Link(Link::Up)));
        }
    }

    pub fn send(&mut self, from: Pid, to: Pid, message: Message) {
        if self.links.get(&pair(from, to)) == Some(&true) {
            self.in_flight.push((to, from, Input::Message(message)));
        }
    }

    /// The connections that it `befalls` fall silent, and are soon given up. Those that `survive` are
    /// dialled again in their own time, once the glitch is over.
    pub fn glitch(
        &mut self,
        (now, until): (Time, Time),
        befalls: impl Fn(Pid) -> bool,
        survives: impl Fn(Pid) -> bool,
    ) {
        for (&(a, b), is_up) in
            self.links.iter_mut().filter(|(it, _)| befalls(it.0) || befalls(it.1))
        {
            *is_up = false;
            let down_at = now + ms(self.dice.within(300..=1200));
            self.changes.entry(down_at).or_default().push(((a, b), Link::Down));
            if survives(a) && survives(b) {
                let up_at = until + ms(self.dice.within(0..=328));
                self.changes.entry(up_at).or_default().push(((a, b), Link::Up));
            }
        }
    }

    pub fn step(&mut self, now: Time) -> Vec<(Pid, Pid, Input)> {
        for (_, changes) in self.changes.extract_if(..=now, |_, _| true) {
            for ((a, b), link) in changes {
                self.links.insert((a, b), link == Link::Up);
                self.in_flight.extend([(a, b, Input::Link(link)), (b, a, Input::Link(link))]);
            }
        }
        std::mem::take(&mut self.in_flight)
    }
}

fn pair(a: Pid, b: Pid) -> Pair {
    (a.min(b), a.max(b))
}
